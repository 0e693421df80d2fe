//! Dealer-free setup of the PRSS keys of an epoch.
//!
//! A *contribution* of party `c` has a fresh seed for every t-subset that does not contain `c`,
//! sealed to the parties outside that subset. A proposer collects t+1 contributions from its peers
//! (a quorum has 2t of them) and offers them to the epoch's write-once register. The key of subset `T` is the hash of all decided
//! seeds for `T`.
//!
//! - At least one of t+1 contributors is outside `T`, so the coalition `T` lacks a seed of its key.
//! - A contributor draws seeds only for keys that it holds anyway.
//! - The register's value is the contributions themselves, so a party that has recovered its
//!   registers needs nothing else but its identity. Contributors keep no state.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::sealed_seeds::{OpenSeeds, SealedSeedLists, SealedSeeds, SeedError, Seeds};
use quorate_component::peers::timeouts::KEY_SETUP_RETRY_INTERVAL;
use quorate_component::retry::ProposerDelay;
use quorate_math::{PrssError, PrssKeys, Subset, list_held_subsets};
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartyId, PartySet, encode_value};
use quorate_types::roster::{Roster, SignatureError};
use quorate_types::signed::{Signable, Signed};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

/// A party collects after this delay per responsive party with a lower index, which keeps
/// proposals from competing.
const PROPOSER_DELAY: ProposerDelay = ProposerDelay(Duration::from_secs(2));

/// One party's seeds for one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contribution<Format = SealedSeeds> {
    epoch: u64,
    seeds: Format,
}

impl Signable for Contribution {
    const CONTEXT: &'static str = "quorate v2 key contribution";
}

impl Signable for Contribution<SealedSeedLists> {
    const CONTEXT: &'static str = "quorate v1 key contribution";
}

/// The value of an epoch's register. The variant index is the format version.
#[derive(Serialize, Deserialize)]
enum EpochValue {
    /// Only in the registers that releases up to 0.3.0 have written.
    V1(Vec<Signed<Contribution<SealedSeedLists>>>),
    V2(Vec<Signed<Contribution>>),
}

/// A message between the key setup components of two parties.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Asks for a contribution.
    Request {
        /// The epoch that the sender is about to propose keys for.
        epoch: u64,
    },
    /// Answers a request.
    Contribution(Box<Signed<Contribution>>),
}

/// What the owner of a [`KeySetup`] has to do.
#[derive(Debug)]
pub enum Output {
    /// Sends a message, which may be lost.
    Send {
        /// The receivers, never including this party.
        receivers: PartySet,
        /// The message.
        message: Message,
    },
    /// Proposes a value, and later passes the decision to [`KeySetup::install_epoch`].
    Propose {
        /// Names the register.
        epoch: u64,
        /// The contributions.
        value: Bytes,
    },
}

/// Why an epoch's value gives this party no keys.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeySetupError {
    /// The value is not a list of contributions to this epoch from t+1 different parties.
    #[error("the value is not t+1 key contributions to this epoch")]
    Malformed,
    /// A contribution was altered.
    #[error(transparent)]
    Signature(#[from] SignatureError),
    /// This party cannot read a contribution.
    #[error(transparent)]
    Seeds(#[from] SeedError),
    /// The cluster cannot use PRSS.
    #[error(transparent)]
    Prss(#[from] PrssError),
}

/// The contributions that this party collects for one proposal.
struct Collection {
    epoch: u64,
    started_at: Timestamp,
    next_request_at: Timestamp,
    contributions: BTreeMap<PartyId, Signed<Contribution>>,
}

/// The PRSS keys of one party by epoch, and the protocol that creates them.
pub struct KeySetup {
    party: PartyId,
    roster: Arc<Roster>,
    identity: Arc<Identity>,
    entropy: Entropy,
    collection: Option<Collection>,
    /// The newest epoch whose register is known to be decided.
    decided_epoch: Option<u64>,
    keys: BTreeMap<u64, Arc<PrssKeys>>,
    outputs: VecDeque<Output>,
}

impl KeySetup {
    /// Starts with no keys.
    pub fn new(
        party: PartyId,
        roster: Arc<Roster>,
        identity: Arc<Identity>,
        entropy: impl Into<Entropy>,
    ) -> Self {
        Self {
            party,
            roster,
            identity,
            entropy: entropy.into(),
            collection: None,
            decided_epoch: None,
            keys: BTreeMap::new(),
            outputs: VecDeque::new(),
        }
    }

    /// Works toward a proposal for `epoch`, in place of any other, unless it or a later one is decided.
    pub fn request_epoch(&mut self, now: Timestamp, epoch: u64) {
        let requested_epoch = self.collection.as_ref().map(|collection| collection.epoch);
        if Some(epoch) != requested_epoch && Some(epoch) > self.decided_epoch {
            self.collection = Some(Collection {
                epoch,
                started_at: now,
                next_request_at: now,
                contributions: BTreeMap::new(),
            });
        }
    }

    /// Stops working toward a proposal.
    pub(crate) fn cancel_request(&mut self) {
        self.collection = None;
    }

    /// Requests the missing contributions when it is this party's turn.
    pub fn handle_tick(&mut self, now: Timestamp, responsive_peers: PartySet) {
        let threshold = self.roster.get_parameters().threshold;
        let Some(collection) = &mut self.collection else {
            return;
        };
        let delay =
            PROPOSER_DELAY.compute_delay((responsive_peers, responsive_peers), self.party, 0);
        if collection.contributions.len() > threshold
            || responsive_peers.len() < 2 * threshold
            || now < collection.next_request_at
            || now < collection.started_at + delay
        {
            return;
        }
        collection.next_request_at = now + KEY_SETUP_RETRY_INTERVAL;
        let epoch = collection.epoch;
        let contributors = collection.contributions.keys().copied().collect();
        self.outputs.push_back(Output::Send {
            receivers: self.roster.get_parties().without_party(self.party) - contributors,
            message: Message::Request { epoch },
        });
    }

    /// Handles a message from the party `from`.
    pub fn handle_message(&mut self, from: PartyId, message: Message) {
        let result = match message {
            Message::Request { epoch } => self.send_contribution(from, epoch),
            Message::Contribution(contribution) => self.collect_contribution(*contribution),
        };
        if let Err(error) = result {
            tracing::warn!(%from, %error, "key setup message rejected");
        }
    }

    /// Takes the oldest output.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Derives the keys of `epoch` from the decided `value` of its register.
    pub fn install_epoch(&mut self, epoch: u64, value: &[u8]) -> Result<(), KeySetupError> {
        self.decided_epoch = self.decided_epoch.max(Some(epoch));
        self.collection
            .take_if(|collection| collection.epoch <= epoch);
        let keys = self.open_keys(epoch, value)?;
        self.keys.insert(epoch, Arc::new(keys));
        Ok(())
    }

    /// Returns this party's keys in the decided `value` of `epoch`, without installing them.
    pub fn open_keys(&self, epoch: u64, value: &[u8]) -> Result<PrssKeys, KeySetupError> {
        let keys = match postcard::from_bytes(value).map_err(|_| KeySetupError::Malformed)? {
            EpochValue::V1(contributions) => self.derive_keys(epoch, &contributions)?,
            EpochValue::V2(contributions) => self.derive_keys(epoch, &contributions)?,
        };
        Ok(keys.with_setup_digest(Digest::from_bytes(value).0))
    }

    /// Returns the keys of an installed epoch.
    pub fn get_keys(&self, epoch: u64) -> Option<Arc<PrssKeys>> {
        self.keys.get(&epoch).cloned()
    }

    /// Returns the newest installed epoch.
    pub fn get_latest_epoch(&self) -> Option<u64> {
        self.keys.keys().next_back().copied()
    }

    /// Drops the keys of an epoch that no job uses any more.
    pub(crate) fn remove_epoch(&mut self, epoch: u64) {
        self.keys.remove(&epoch);
    }

    fn send_contribution(&mut self, receiver: PartyId, epoch: u64) -> Result<(), KeySetupError> {
        let subsets = self.list_subsets(self.party);
        let context = self.compute_context(epoch, self.party);
        let (seeds, _) =
            SealedSeeds::generate_seeds(&self.roster, &subsets, context, &mut self.entropy)?;
        let contribution = Signed::new(
            &self.roster,
            &self.identity,
            self.roster.expect_party_member(self.party),
            Contribution { epoch, seeds },
        );
        self.outputs.push_back(Output::Send {
            receivers: PartySet::from_iter([receiver]),
            message: Message::Contribution(Box::new(contribution)),
        });
        Ok(())
    }

    fn collect_contribution(&mut self, signed: Signed<Contribution>) -> Result<(), KeySetupError> {
        let threshold = self.roster.get_parameters().threshold;
        let epoch = signed.value.epoch;
        let is_needed = |collection: &Collection| {
            collection.epoch == epoch && collection.contributions.len() <= threshold
        };
        if !self.collection.as_ref().is_some_and(is_needed) {
            return Ok(());
        }
        let (contributor, _) = self.open_contribution(epoch, &signed)?;
        let Some(collection) = &mut self.collection else {
            return Ok(());
        };
        collection.contributions.insert(contributor, signed);
        if collection.contributions.len() > threshold {
            let value = EpochValue::V2(collection.contributions.values().cloned().collect());
            self.outputs.push_back(Output::Propose {
                epoch,
                value: encode_value(&value).into(),
            });
        }
        Ok(())
    }

    /// Returns the contributor, and its seeds for the subsets that contain neither it nor this party.
    fn open_contribution<Format: OpenSeeds>(
        &self,
        epoch: u64,
        signed: &Signed<Contribution<Format>>,
    ) -> Result<(PartyId, Seeds), KeySetupError>
    where
        Contribution<Format>: Signable,
    {
        // The sealed seeds bind a contribution of any release to its roster.
        let contribution = signed.verify_stored_signature(&self.roster)?;
        let contributor = self.roster.get_party(signed.signer);
        let contributor = contributor.ok_or(KeySetupError::Malformed)?;
        let subsets = self.list_subsets(contributor);
        let context = self.compute_context(epoch, contributor);
        let seeds = contribution.seeds.open_seeds(
            &self.roster,
            &self.identity,
            self.party,
            &subsets,
            context,
        )?;
        Ok((contributor, seeds))
    }

    fn derive_keys<Format: OpenSeeds>(
        &self,
        epoch: u64,
        contributions: &[Signed<Contribution<Format>>],
    ) -> Result<PrssKeys, KeySetupError>
    where
        Contribution<Format>: Signable,
    {
        let parameters = self.roster.get_parameters();
        if contributions.len() != parameters.threshold + 1
            || !(contributions
                .iter()
                .map(|signed| self.roster.get_party(signed.signer)))
            .is_sorted_by(|first, second| first < second)
        {
            return Err(KeySetupError::Malformed);
        }
        let subsets = self.list_subsets(self.party);
        let mut keys: Seeds = Zeroizing::new(vec![Default::default(); subsets.len()]);
        for signed in contributions {
            let (contributor, seeds) = self.open_contribution(epoch, signed)?;
            let shared_keys = (keys.iter_mut().zip(&subsets))
                .filter(|(_, subset)| !subset.contains(contributor.to_index()));
            for ((key, _), seed) in shared_keys.zip(seeds.iter()) {
                let mut material = [*key, *seed];
                let hash = blake3::derive_key("quorate v1 epoch key", material.as_flattened());
                *key = hash.as_chunks().0[0];
                material.zeroize();
            }
        }
        Ok(PrssKeys::new(
            parameters,
            self.party.to_share_index(),
            &keys,
        )?)
    }

    fn list_subsets(&self, holder: PartyId) -> Vec<Subset> {
        list_held_subsets(self.roster.get_parameters(), holder.to_index())
    }

    fn compute_context(&self, epoch: u64, contributor: PartyId) -> Digest {
        let content = (self.roster.get_epoch(), epoch, contributor);
        Digest::from_value("quorate v1 key contribution seeds", &content)
    }
}
