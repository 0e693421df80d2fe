//! This party's shares of the keys to which banks encrypt their [skip flags](quorate_api::skip_flag).
//!
//! Each roster epoch generates one key, and inherits those of all earlier epochs. One register per key decides t+1
//! dealings: random ones of the epoch's own parties, or those of the previous parties' shares. A party that has
//! recovered its registers needs nothing else but its identity, and dealers keep no state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quorate_agreement::register::{RegisterIndex, RegisterKey, Registers};
use quorate_api::plan::Plan;
use quorate_api::skip_flag::FlagKey;
use quorate_component::peers::timeouts::KEY_SETUP_RETRY_INTERVAL;
use quorate_component::retry::ProposerDelay;
use quorate_types::delivery::Delivery;
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{PartyId, PartySet, encode_value};
use quorate_types::roster::Roster;
use quorate_types::threshold::{Dealing, EncryptionKey, KeyShare};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::context::Context;

const GROUP: &[u8] = b"f";
/// A party collects after this delay per responsive party with a lower index.
const PROPOSER_DELAY: ProposerDelay = ProposerDelay(Duration::from_millis(500));

/// The value of a key's register. The variant index is the format version.
#[derive(Serialize, Deserialize)]
enum KeyValue {
    /// Each dealing has its dealer. There is none if the key's epoch has ended under release 0.5.0 or earlier.
    V1(Vec<(PartyId, Dealing)>),
}

/// A message about the key of the parties' own epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FlagKeyMessage {
    /// Asks for a dealing.
    Request,
    /// Answers a request.
    Dealing(Box<Dealing>),
}

/// An old party's answer to a query for the key with `epoch_version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InheritedDealing {
    epoch_version: u32,
    /// The key, and the dealing of the sender's share. `None` if the key does not exist.
    dealing: Option<(EncryptionKey, Dealing)>,
}

/// The dealings for one register, by dealer. Those of an inherited key name that key.
struct Collection {
    next_request_at: Timestamp,
    dealings: BTreeMap<PartyId, Option<(Option<EncryptionKey>, Dealing)>>,
}

/// The decided keys by [`FlagKey::epoch_version`]. `None` if an epoch has no key.
pub(crate) type DecidedKeys = BTreeMap<u32, Option<(EncryptionKey, KeyShare)>>;

pub(crate) struct FlagKeys {
    party: PartyId,
    roster: Arc<Roster>,
    identity: Arc<Identity>,
    random: Entropy,
    keys: Arc<DecidedKeys>,
    /// By epoch version, the keys whose registers are undecided.
    collections: BTreeMap<u32, Collection>,
    /// Since when this party could propose.
    quorum_since: Option<Timestamp>,
}

fn build_register_key(epoch_version: u32) -> RegisterKey {
    let (kind, fields) = (0, [epoch_version, 0, 0]);
    RegisterKey::new(GROUP, RegisterIndex { kind, fields })
}

fn propose_dealings(
    registers: &mut Registers,
    epoch_version: u32,
    dealings: Vec<(PartyId, Dealing)>,
) {
    let value = encode_value(&KeyValue::V1(dealings));
    if let Err(error) = registers.propose_value(build_register_key(epoch_version), value.into()) {
        tracing::debug!(%error, epoch_version, "the proposal of a flag key was refused");
    }
}

impl FlagKeys {
    pub(crate) fn new(
        party: PartyId,
        roster: Arc<Roster>,
        identity: Arc<Identity>,
        random: Entropy,
    ) -> Self {
        let create_collection = |epoch: Roster| {
            let collection = Collection {
                next_request_at: Timestamp::default(),
                dealings: BTreeMap::new(),
            };
            (epoch.get_epoch_version(), collection)
        };
        Self {
            party,
            collections: roster.iter_epochs().map(create_collection).collect(),
            roster,
            identity,
            random,
            keys: Arc::default(),
            quorum_since: None,
        }
    }

    /// Returns the key for new inputs, once its register is decided. After an invalid decision nobody can decrypt
    /// their flags, which blocks no submission.
    pub(crate) fn get_current_key(&self) -> Option<FlagKey> {
        let epoch_version = self.roster.get_epoch_version();
        let key = (self.keys.get(&epoch_version)?.as_ref())
            .map_or(EncryptionKey::UNUSABLE, |&(key, _)| key);
        Some(FlagKey { epoch_version, key })
    }

    /// Returns the decided keys, unless a flag of `plan` needs an undecided one.
    pub(crate) fn find_plan_keys(&self, plan: &Plan) -> Option<&Arc<DecidedKeys>> {
        (plan.iter_encrypted_flags().flatten())
            .all(|flag| !self.collections.contains_key(&flag.epoch_version))
            .then_some(&self.keys)
    }

    /// Returns whether the registers of all earlier epochs' keys are decided.
    pub(crate) fn has_inherited_keys(&self) -> bool {
        (self.collections.keys()).all(|&version| version == self.roster.get_epoch_version())
    }

    /// Opens the keys that have been decided since the last call, and returns whether there are any.
    pub(crate) fn install_keys(&mut self, registers: &Registers) -> bool {
        let undecided_count = self.collections.len();
        self.collections.retain(|&version, _| {
            let Some(value) = registers.get_decision(&build_register_key(version)) else {
                return true;
            };
            let key = postcard::from_bytes(value).ok().and_then(|value| {
                let KeyValue::V1(dealings) = value;
                dealings.first()?;
                let share = KeyShare::from_dealings(&dealings, self.party, &self.identity)?;
                Some((EncryptionKey::from_dealings(&dealings)?, share))
            });
            Arc::make_mut(&mut self.keys).insert(version, key);
            false
        });
        self.collections.len() < undecided_count
    }

    /// Requests the missing dealings when it is this party's turn. Returns the keys to ask the previous parties for.
    pub(crate) fn handle_tick(
        &mut self,
        context: &mut Context,
        registers: &mut Registers,
        has_predecessor: bool,
    ) -> Vec<u32> {
        let (now, peers) = (context.now, context.responsive_peers);
        let has_quorum = peers.len() >= 2 * self.roster.get_parameters().threshold;
        self.quorum_since = has_quorum.then(|| self.quorum_since.unwrap_or(now));
        let delay = PROPOSER_DELAY.compute_delay((peers, peers), self.party, 0);
        let mut queries = Vec::new();
        if self.quorum_since.is_none_or(|time| now < time + delay) {
            return queries;
        }
        for (&version, collection) in &mut self.collections {
            if now < collection.next_request_at
                || registers.has_own_value(&build_register_key(version))
            {
                continue;
            }
            if version == self.roster.get_epoch_version() {
                let receivers = self.roster.get_parties().without_party(self.party)
                    - PartySet::from_iter(collection.dealings.keys().copied());
                let message = FlagKeyMessage::Request.into();
                (context.outbox).send_message(receivers, message, Delivery::Control);
            } else if has_predecessor {
                queries.push(version);
            } else {
                // A retirement follows the decision of each key that exists, so this value cannot replace one.
                propose_dealings(registers, version, Vec::new());
            }
            collection.next_request_at = now + KEY_SETUP_RETRY_INTERVAL;
        }
        queries
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        registers: &mut Registers,
        peer: PartyId,
        message: FlagKeyMessage,
    ) -> Option<()> {
        let roster = self.roster.clone();
        match message {
            FlagKeyMessage::Request => {
                let secret = KeyShare::generate_secret(&mut self.random);
                let message = FlagKeyMessage::Dealing(self.deal_twice(&secret, &roster)?.into());
                let receivers = PartySet::from_iter([peer]);
                (context.outbox).send_message(receivers, message.into(), Delivery::Control);
                Some(())
            }
            FlagKeyMessage::Dealing(dealing) => {
                dealing.has_valid_commitment().then_some(())?;
                let register = (registers, roster.get_epoch_version());
                self.collect_dealing(register, (&roster, peer), Some((None, *dealing)))
            }
        }
    }

    /// Deals this party's share of a key to the parties of `successor`, once its register is decided.
    pub(crate) fn deal_inherited_key(
        &mut self,
        epoch_version: u32,
        successor: &Roster,
    ) -> Option<InheritedDealing> {
        let dealing = match self.keys.get(&epoch_version)?.clone() {
            Some((key, share)) => Some((key, self.deal_twice(&share, successor)?)),
            None => None,
        };
        Some(InheritedDealing {
            epoch_version,
            dealing,
        })
    }

    /// Handles the `answer` of `dealer`, a party of `predecessor`.
    pub(crate) fn handle_inherited_dealing(
        &mut self,
        registers: &mut Registers,
        (predecessor, dealer): (&Roster, PartyId),
        answer: InheritedDealing,
    ) -> Option<()> {
        (answer.epoch_version < self.roster.get_epoch_version()).then_some(())?;
        let dealing = answer.dealing.map(|(key, dealing)| (Some(key), dealing));
        let register = (registers, answer.epoch_version);
        self.collect_dealing(register, (predecessor, dealer), dealing)
    }

    /// Returns a dealing only if two runs agree on it, which detects faulty memory.
    fn deal_twice(&mut self, secret: &KeyShare, roster: &Roster) -> Option<Dealing> {
        let mut random = self.random.create_generator();
        let dealing = secret.deal_shares(roster, &mut random.clone());
        (dealing == secret.deal_shares(roster, &mut random)).then_some(dealing)
    }

    /// Proposes a value once t+1 parties of `dealers` have dealt the same key, or have denied it.
    ///
    /// An inherited key may contradict its shares, and must not block the retirement. So if no t+1 consecutive dealings
    /// give it after 2t+1 answers, the first ones are proposed, and its flags stay unknown.
    fn collect_dealing(
        &mut self,
        (registers, version): (&mut Registers, u32),
        (dealers, dealer): (&Roster, PartyId),
        dealing: Option<(Option<EncryptionKey>, Dealing)>,
    ) -> Option<()> {
        (!registers.has_own_value(&build_register_key(version))).then_some(())?;
        let dealings = &mut self.collections.get_mut(&version)?.dealings;
        let claim = dealing.as_ref().map(|(key, _)| *key);
        dealings.insert(dealer, dealing);
        let matching = Vec::from_iter(
            (dealings.iter()).filter(|(_, dealing)| dealing.as_ref().map(|(key, _)| *key) == claim),
        );
        let parameters = dealers.get_parameters();
        (matching.len() > parameters.threshold).then_some(())?;
        let select_window = |start| {
            let window = matching.iter().cycle().skip(start);
            Vec::from_iter(
                (window.take(parameters.threshold + 1))
                    .filter_map(|&(&dealer, dealing)| Some((dealer, dealing.as_ref()?.1.clone()))),
            )
        };
        let has_claimed_key = |value: &Vec<_>| {
            (claim.flatten()).is_none_or(|key| EncryptionKey::from_dealings(value) == Some(key))
        };
        let has_quorum = dealings.len() >= parameters.get_quorum_size();
        let value = ((0..matching.len()).map(select_window).find(has_claimed_key))
            .or_else(|| has_quorum.then(|| select_window(0)))?;
        propose_dealings(registers, version, value);
        Some(())
    }
}
