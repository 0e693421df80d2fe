//! Signed shares of a stage's integrity check. Any 2t+1 that pass the check are a certificate,
//! which every party can verify without having run the stage.

use std::collections::BTreeMap;

use quorate_evaluation::evaluation::{CheckShare, StateShare, verify_packed_check};
use quorate_math::{Field, SharingParameters, check_degree};
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{Digest, PartyId, PlanDigest};
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};

use super::Assignment;
use super::attempt::Attempt;
use super::error::AttemptError;
use super::withheld::Withheld;

const SIGNATURE_CONTEXT: &str = "quorate v1 check vote";

/// The statement that a stage ends in a given snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckClaim {
    /// The first layer after the stage.
    pub layer: u32,
    /// The digest of the snapshot.
    pub digest: Digest,
    /// The field of the check shares.
    pub field: Field,
}

/// One party's share of a check. A party sends it only once the previous stage is certified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckVote {
    share: CheckShare,
    /// Present with dealt randomness.
    state_share: Option<StateShare>,
    signature: Signature,
}

impl CheckVote {
    /// Signs `share` for `claim`.
    pub(crate) fn sign_share(
        (roster, identity): (&Roster, &Identity),
        plan: PlanDigest,
        attempt: Attempt,
        claim: CheckClaim,
        share: CheckShare,
        state_share: Option<StateShare>,
    ) -> Withheld<Self> {
        let signature = identity.sign_value(
            roster,
            SIGNATURE_CONTEXT,
            &(plan, attempt, claim, &share, state_share),
        );
        Withheld::new(Self {
            share,
            state_share,
            signature,
        })
    }

    /// Returns whether `voter` has signed this vote for `claim`.
    pub(crate) fn is_signed(
        &self,
        roster: &Roster,
        voter: PartyId,
        (plan, attempt): (PlanDigest, Attempt),
        claim: CheckClaim,
    ) -> bool {
        let value = (plan, attempt, claim, &self.share, self.state_share);

        roster.get_party_member(voter).is_some_and(|signer| {
            (roster.verify_value(signer, SIGNATURE_CONTEXT, &value, &self.signature)).is_ok()
        })
    }
}

/// The votes for one claim. It proves the claim once it has 2t+1 votes that pass the check.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certificate {
    /// The claim.
    pub claim: CheckClaim,
    /// The votes.
    pub votes: BTreeMap<PartyId, CheckVote>,
}

impl Certificate {
    /// Opens the check from exactly a quorum of votes.
    pub(crate) fn run_check(
        &self,
        job: &Assignment,
        parameters: SharingParameters,
    ) -> Result<(), AttemptError> {
        let shares: Vec<_> = self
            .votes
            .iter()
            .map(|(party, vote)| (party.to_share_index(), vote.share))
            .collect();
        verify_packed_check(
            self.claim.field,
            parameters.get_degree(),
            parameters.lane_count,
            &shares,
        )
        .map_err(|error| AttemptError::CheckFailed {
            layer: self.claim.layer,
            cause: error.to_string(),
        })?;
        if !job.randomness.has_consistent_voters(self) {
            return Err(AttemptError::WrongMasks);
        }
        Ok(())
    }

    /// Returns whether the state shares of the votes, with `own` in place of its party's, lie on one
    /// polynomial of degree t. Its field is that of the snapshot's masks, which the claim does not name.
    pub(crate) fn has_consistent_states(
        &self,
        parameters: SharingParameters,
        own: Option<(PartyId, StateShare)>,
    ) -> bool {
        let votes = self
            .votes
            .iter()
            .filter_map(|(&party, vote)| Some((party, vote.state_share?)));
        let shares: BTreeMap<_, _> = votes.chain(own).collect();
        let shares: Vec<_> = shares
            .iter()
            .map(|(party, share)| (party.to_share_index(), &share[..]))
            .collect();
        shares.len() >= parameters.get_quorum_size()
            && [Field::Binary, Field::Prime]
                .into_iter()
                .any(|field| check_degree(field, parameters.threshold, &shares).is_ok())
    }

    /// Verifies a certificate that was assembled elsewhere.
    pub(crate) fn is_valid(&self, job: &Assignment, attempt: Attempt, roster: &Roster) -> bool {
        let is_signed = |(&party, vote): (&PartyId, &CheckVote)| {
            vote.is_signed(roster, party, (job.plan, attempt), self.claim)
        };
        let parameters = job.get_parameters(roster.get_parameters());
        self.votes.len() == parameters.get_quorum_size()
            && self.votes.iter().all(is_signed)
            && self.run_check(job, parameters).is_ok()
    }
}
