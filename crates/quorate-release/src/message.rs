//! What all releases exchange and store, as JSON. A later release may only add fields that a reader can ignore,
//! and none to a [`Decision`], which is signed.

use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};

use crate::{Decision, Release};

const SIGNATURE_CONTEXT: &str = "quorate v1 release decision";
/// A trial that has started this often without becoming stable counts as crashing.
const MAX_TRIAL_START_COUNT: u32 = 3;

/// What a dialer sends. The answer is a [`Report`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The report of a dialer that is a party.
    pub report: Option<Report>,
    /// An operator's request.
    pub activation: Option<ActivationRequest>,
}

/// Asks for an activation before every party has installed the release. It expires unless it is repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivationRequest {
    /// The release to activate.
    pub release: Release,
    /// The number of the trial, so that the request does not repeat one that fails.
    pub trial_number: u32,
    /// How many parties beyond a quorum must be ready and have installed the release.
    pub min_slack: usize,
}

/// The releases of one party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The release of the process.
    pub running_release: Release,
    /// The latest release that its bank has installed, and that has passed its check.
    pub installed_release: Release,
    /// Why the installed executable has failed its check.
    pub installation_error: Option<String>,
    /// Whether it serves clients, in contact with a quorum.
    pub is_ready: bool,
    /// Whether it has done so for the stall timeout, and has finished a job or has none.
    pub is_stable: bool,
    /// Whether it has itself seen that enough parties have `installed_release`.
    pub is_activation_due: bool,
    /// How many further members must request an activation that leaves no slack, or that has failed repeatedly.
    pub missing_request_count: usize,
    /// The greatest decision that it knows.
    pub decision: Option<Decision>,
    /// The proof of `decision`. The release with which a cluster began has none.
    pub certificate: Option<Certificate>,
    /// Its own signature of a greater decision.
    pub proposal: Option<Certificate>,
}

impl Report {
    /// Returns the report of a process of `release` that knows nothing yet.
    pub fn new(release: Release) -> Self {
        Self {
            installed_release: release.clone(),
            running_release: release,
            installation_error: None,
            is_ready: false,
            is_stable: false,
            is_activation_due: false,
            missing_request_count: 0,
            decision: None,
            certificate: None,
            proposal: None,
        }
    }
}

/// A decision with signatures of the parties of one roster epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The signed value.
    pub decision: Decision,
    /// The roster version that starts the epoch.
    pub epoch_version: u32,
    /// At most one per party.
    pub votes: Vec<Vote>,
}

/// One signature of a [`Certificate`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    party: u8,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

impl Certificate {
    /// Returns `decision` with the signature of `party` alone.
    pub fn sign_decision(
        decision: Decision,
        roster: &Roster,
        party: PartyId,
        identity: &Identity,
    ) -> Self {
        let signature = identity.sign_value(roster, SIGNATURE_CONTEXT, &decision);
        Self {
            decision,
            epoch_version: roster.get_epoch_version(),
            votes: vec![Vote {
                party: party.0,
                signature: signature.to_bytes(),
            }],
        }
    }

    /// Returns the signers and the quorum of their epoch in `chain`, unless a signature is invalid or repeated.
    pub(crate) fn verify_votes(&self, chain: &Roster) -> Option<(PartySet, usize)> {
        let (roster, mut signers) = (chain.get_ancestor(self.epoch_version)?, PartySet::default());
        for vote in &self.votes {
            let party = PartyId(vote.party);
            let member = (roster.get_party_member(party)).filter(|_| !signers.contains(party))?;
            let signature = Signature::from_bytes(&vote.signature);
            (roster.verify_value(member, SIGNATURE_CONTEXT, &self.decision, &signature)).ok()?;
            signers.insert(party);
        }
        Some((signers, roster.get_parameters().get_quorum_size()))
    }

    /// Returns whether 2t+1 parties of an epoch of `chain` have signed the decision.
    pub fn is_valid(&self, chain: &Roster) -> bool {
        (self.verify_votes(chain)).is_some_and(|(signers, size)| signers.len() >= size)
    }
}

/// What a party stores. The installed executable reads it to select the release that runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseRecord {
    /// The fingerprint of the cluster's first roster.
    #[serde(with = "hex")]
    pub cluster: [u8; 32],
    /// The greatest decision that the party knows.
    pub decision: Decision,
    /// See [`Report::certificate`].
    pub certificate: Option<Certificate>,
    /// The storage format of the last final release that this party has run.
    pub format_version: u32,
    /// The starts of the active trial since it was last stable.
    pub trial_start_count: u32,
}

impl ReleaseRecord {
    /// Returns the one of the `available` releases that the party runs.
    pub fn select_release<'a>(&self, available: &'a [Release]) -> Option<&'a Release> {
        let is_crashing = self.trial_start_count >= MAX_TRIAL_START_COUNT;
        self.decision.select_release(available, is_crashing)
    }

    /// Returns whether the record belongs to the cluster of `roster`.
    pub fn has_cluster(&self, roster: &Roster) -> bool {
        Digest(self.cluster) == roster.get_first_fingerprint()
    }
}
