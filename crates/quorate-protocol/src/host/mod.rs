//! The parties of one organization in all live roster epochs, as one state machine.
//!
//! The caller keeps one store and one endpoint per [`Role`], and one connection per [`HandoverLink`] and remote
//! party. After [`HostAction::UpdateLayout`] it opens, closes and erases those to match.

mod abandoned_chains;
mod activation;
mod chain;
mod confirmations;
mod links;
mod mesh;
mod recovery;
mod routes;
#[cfg(test)]
mod tests;
mod witness;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quorate_api::request::{RequestBody, Response, ResponseBody};
use quorate_component::peers::timeouts::{MAX_RETRY_INTERVAL, PULL_INTERVAL, REGISTER_LAG_TIMEOUT};
use quorate_component::storage::{DiskCondition, StoredState};
use quorate_engine::engine::EngineConfig;
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, DisplayNames, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use rand::Rng;

use self::activation::{Activation, WRITE_ID, build_recovery_end, precedes_later_epochs};
pub use self::activation::{
    has_only_first_mark, has_stored_retirement, has_stored_seal, is_from_after_retirement,
    is_store_active,
};
pub use self::chain::{Chain, ChainUpdate};
pub use self::confirmations::ChainAnswer;
use self::confirmations::RetirementEvidence;
pub use self::links::HandoverLink;
use self::mesh::Mesh;
pub use self::mesh::{LinkFrame, LinkId};
use self::recovery::Recovery;
pub use self::routes::Side;
use self::witness::RetirementWitness;
use crate::action::Action;
use crate::directory::DirectoryConfig;
use crate::party::{Party, PartyConfig, PartyEvent, PartyStatistics};

/// An effect for the caller to perform.
pub enum HostAction {
    /// An action on the store or the endpoint of this epoch.
    Party(Digest, Action),
    /// Queues a frame for these parties of a [`HandoverLink`].
    SendFrame(LinkId, PartySet, LinkFrame),
    /// Asks this party of this roster for the [`ChainAnswer`] to the chain's version, for [`Host::handle_chain_answer`].
    FetchChain(Roster, PartyId),
    /// The chain has changed, and with it perhaps the roles and the links.
    UpdateLayout,
}

/// The party of this organization in one epoch.
#[derive(Clone)]
pub struct Role {
    /// The last known version of the epoch.
    pub roster: Roster,
    /// The party's index in it.
    pub party: PartyId,
    /// Its keys.
    pub identity: Arc<Identity>,
}

struct HostedEpoch {
    epoch: Digest,
    role: Role,
    names: DisplayNames,
    activation: Option<Activation>,
    party: Option<Party>,
    recovery: Recovery,
    witness: RetirementWitness,
}

/// The state machine of one process.
pub struct Host {
    engine: EngineConfig,
    directory: DirectoryConfig,
    identities: Vec<Arc<Identity>>,
    create_entropy: Box<dyn FnMut() -> Entropy>,
    chain: Chain,
    /// The live epochs and the candidates in which this organization has a party, in the order of their versions.
    epochs: Vec<HostedEpoch>,
    /// The last statistics of each party that this process has stopped.
    stopped_parties: Vec<PartyStatistics>,
    /// By successor, and by the side of the local party.
    meshes: BTreeMap<(Digest, Side), Mesh>,
    actions: VecDeque<HostAction>,
    /// Whether a party has had an intact store, or has synced. A new party's roster file has no certificate of a
    /// retirement, so its process may start an empty party of a retired epoch.
    has_run_party: bool,
    /// The first version of an epoch whose store has proven that no later epoch had a store on another disk.
    unsealed_version: Option<u32>,
    /// When the party of each epoch was last in contact with its quorum, if that was recently.
    contact_times: BTreeMap<Digest, Timestamp>,
    /// Since when this process has had no intact party, and has heard no peer.
    isolated_since: Option<Timestamp>,
    evidence: RetirementEvidence,
    next_fetch_at: Timestamp,
    fetch_count: usize,
}

impl Host {
    /// Starts a process that has the keys `identities`. Outside tests, `create_entropy` returns [`Entropy::System`].
    pub fn new(
        (engine, directory): (EngineConfig, DirectoryConfig),
        chain: Chain,
        identities: Vec<Arc<Identity>>,
        create_entropy: impl FnMut() -> Entropy + 'static,
    ) -> Self {
        let mut host = Self {
            engine,
            directory,
            identities,
            create_entropy: Box::new(create_entropy),
            chain,
            epochs: Vec::new(),
            stopped_parties: Vec::new(),
            meshes: BTreeMap::new(),
            actions: VecDeque::new(),
            has_run_party: false,
            unsealed_version: None,
            contact_times: BTreeMap::new(),
            isolated_since: None,
            evidence: RetirementEvidence::default(),
            next_fetch_at: Timestamp::default(),
            fetch_count: 0,
        };
        host.update_roles();
        host
    }

    /// Returns the chain, which the caller stores before it erases an epoch, and serves to others.
    pub fn get_chain(&self) -> &Chain {
        &self.chain
    }

    /// Yields the roles that need a store and an endpoint, the earlier one first.
    pub fn iter_roles(&self) -> impl Iterator<Item = &Role> {
        (self.epochs.iter().map(|hosted| &hosted.role))
            .filter(|role| role.roster.get_version() <= self.chain.get_roster().get_version())
    }

    /// Returns whether the last epoch in which this process has run a party has retired.
    pub fn is_removed(&self) -> bool {
        self.has_run_party && self.epochs.is_empty()
    }

    /// Returns whether a party has synced, hears a quorum, and has the retirement of its predecessor in its log.
    /// An epoch that continues from an accepted loss of that decision has not taken over the retired stores.
    pub fn has_recovered_retirement(&self) -> bool {
        (self.iter_parties()).any(|party| party.is_in_contact() && party.has_decided_retirement())
    }

    /// Returns whether such a party has run since before the last retirement. One that has only fetched that decision
    /// cannot tell whether its epoch has lost data since.
    pub fn has_witnessed_retirement(&self) -> bool {
        self.epochs.iter().any(|hosted| {
            hosted.witness.has_witnessed()
                && self.is_predecessor_retired(&hosted.role)
                && (hosted.party.as_ref())
                    .is_some_and(|party| party.is_in_contact() && party.has_decided_retirement())
        })
    }

    /// Returns whether a party that has recovered the retirement also holds all that its log needs. The retirement proves only
    /// that its epoch held them once: after an accepted loss of data, the restored stores of a retired epoch may have the only shares.
    pub fn check_recovered_shares(&mut self, now: Timestamp) -> bool {
        self.iter_parties_mut().any(|party| {
            party.is_in_contact() && party.has_decided_retirement() && party.check_all_items(now)
        })
    }

    /// Returns whether the store of an epoch after the first would start as damaged.
    pub fn is_recovering(&self) -> bool {
        (self.epochs.iter()).any(|hosted| hosted.recovery != Recovery::Ended)
    }

    /// Yields the parties that have started, the earlier one first.
    pub fn iter_parties(&self) -> impl DoubleEndedIterator<Item = &Party> {
        self.epochs
            .iter()
            .filter_map(|hosted| hosted.party.as_ref())
    }

    /// Returns the statistics of every party that this process runs or has run.
    pub fn list_party_statistics(&self) -> Vec<PartyStatistics> {
        let running = self.iter_parties().map(Party::get_statistics);
        Vec::from_iter(self.stopped_parties.iter().cloned().chain(running))
    }

    /// Like [`Self::iter_parties`], to pass them measurements.
    pub fn iter_parties_mut(&mut self) -> impl Iterator<Item = &mut Party> {
        self.epochs
            .iter_mut()
            .filter_map(|hosted| hosted.party.as_mut())
    }

    /// Yields the proposed and decided roles that wait for the seal of their predecessor, or for its log.
    pub fn iter_pending_roles(&self) -> impl Iterator<Item = &Role> {
        (self.epochs.iter())
            .filter(|hosted| hosted.activation.is_some())
            .map(|hosted| &hosted.role)
    }

    /// Sets the size of the blobs that the store of the pending role in `epoch` would accept, which is 0 if it
    /// cannot be written. The role is not ready without that.
    pub fn set_free_bytes(&mut self, epoch: Digest, size_bytes: u64) {
        if let Some(index) = self.find_epoch(epoch)
            && let Some(activation) = &mut self.epochs[index].activation
        {
            activation.free_bytes = Some(size_bytes);
        }
    }

    /// Passes what the store of the epoch that starts at `epoch_version` holds. The caller does so before it erases
    /// a retired store that it has not opened.
    pub fn inspect_store(&mut self, epoch_version: u32, stored: &StoredState) {
        if precedes_later_epochs(stored) {
            self.unsealed_version.get_or_insert(epoch_version);
        }
    }

    /// Replaces the keys of the organization, which may have generated new ones. The key of a role stays
    /// until its epoch retires, so a missing key never counts as a removal.
    pub fn set_identities(&mut self, mut identities: Vec<Arc<Identity>>) {
        let get_keys = |identity: &Arc<Identity>| identity.get_public_keys();
        for Role { identity, .. } in self.iter_roles() {
            if !(identities.iter()).any(|other| get_keys(other) == get_keys(identity)) {
                identities.push(identity.clone());
            }
        }
        if !identities
            .iter()
            .map(get_keys)
            .eq(self.identities.iter().map(get_keys))
        {
            self.identities = identities;
            self.update_roles();
        }
    }

    /// Passes what the store of `epoch` holds, once the caller has opened it and the endpoint.
    pub fn handle_opened_store(&mut self, now: Timestamp, epoch: Digest, stored: StoredState) {
        let Some(index) = self.find_epoch(epoch) else {
            return;
        };
        self.next_fetch_at = now + REGISTER_LAG_TIMEOUT;
        self.inspect_store(self.epochs[index].role.roster.get_epoch_version(), &stored);
        match &mut self.epochs[index].activation {
            Some(activation) => activation.stored = Some(stored),
            None => self.start_party(now, index, stored),
        }
        self.advance_epochs(now);
    }

    /// Applies an event of the store, the endpoint or a task of `epoch`.
    pub fn handle_event(&mut self, now: Timestamp, epoch: Digest, event: PartyEvent) {
        let Some(hosted) = self.epochs.iter_mut().find(|hosted| hosted.epoch == epoch) else {
            return;
        };
        match (&mut hosted.party, &mut hosted.activation, event) {
            (Some(_), _, PartyEvent::Written(WRITE_ID, outcome)) => {
                hosted.recovery.handle_written(now, outcome.is_ok())
            }
            (Some(party), _, event) => hosted.names.run_in_scope(|| party.handle_event(now, event)),
            (_, Some(activation), PartyEvent::Written(_, outcome)) => {
                activation.handle_written(now, outcome.is_ok())
            }
            (.., PartyEvent::Request(client, request))
                if !matches!(request.body, RequestBody::Withdraw) =>
            {
                let (id, body) = (request.id, ResponseBody::Busy);
                let response = Response { id, body };
                self.actions.push_back(HostAction::Party(
                    epoch,
                    Action::Respond { client, response },
                ));
            }
            _ => {}
        }
        self.advance_epochs(now);
    }

    /// Runs the timers. Call it every [`quorate_types::time::TICK_INTERVAL`].
    pub fn handle_tick(&mut self, now: Timestamp) {
        let (mut has_changed, mut earlier_bytes, mut is_in_contact) = (false, 0, false);
        let has_several_parties = self.iter_parties().count() > 1;
        // The log of a new party can have the retirement of an abandoned chain too.
        let previous_chain = has_several_parties.then(|| self.chain.clone());
        for hosted in &mut self.epochs {
            let Some(party) = &mut hosted.party else {
                continue;
            };
            if hosted.recovery.poll_retry(now) {
                (self.actions).push_back(HostAction::Party(hosted.epoch, build_recovery_end()));
            }
            (hosted.names).run_in_scope(|| party.adopt_chain(now, self.chain.get_roster()));
            // The jobs of the earlier epoch are all due, and so precede those of the later one.
            party.set_other_epoch_bytes(earlier_bytes);
            hosted.names.run_in_scope(|| party.handle_tick(now));
            if has_several_parties {
                earlier_bytes += party.get_budgeted_bytes();
            }
            let (retirement, members) = (party.take_retirement(), party.get_members());
            self.has_run_party |= party.is_in_contact();
            if party.is_in_contact() {
                let is_retired = party.has_decided_retirement();
                (hosted.witness).record_contact(now, is_retired, || party.get_caught_up_time());
            }
            if party.is_unsealed() {
                (self.unsealed_version).get_or_insert(hosted.role.roster.get_epoch_version());
            }
            let candidates = party.is_in_contact().then(|| members.list_successors());
            has_changed |= (self.chain).advance_to(&members.get_chain(), retirement, candidates);
            has_changed |=
                party.has_seen_start(self.chain.get_roster()) && self.chain.record_seal();
            is_in_contact |= hosted.epoch == self.chain.get_roster().get_epoch()
                && party.is_in_contact()
                && !party.has_outdated_roster();
        }
        self.update_contact_times(now);
        if let Some(previous_chain) = previous_chain.filter(|_| has_changed) {
            let chain = std::mem::replace(&mut self.chain, previous_chain);
            self.admit_chain(chain);
        } else if has_changed {
            self.update_roles();
        }
        self.fetch_chain(now, is_in_contact);
        self.meshes
            .values_mut()
            .for_each(|mesh| mesh.handle_tick(now));
        self.advance_epochs(now);
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<HostAction> {
        if let Some(action) = self.actions.pop_front() {
            return Some(action);
        }
        let (hosted, mut action) = (self.epochs.iter_mut()).find_map(|hosted| {
            let action = hosted.party.as_mut()?.poll_action()?;
            Some((hosted, action))
        })?;
        if matches!(action, Action::MarkDiskIntact) && hosted.role.roster.get_epoch_version() > 0 {
            let mark = std::mem::replace(&mut action, build_recovery_end());
            self.actions
                .push_back(HostAction::Party(hosted.epoch, mark));
        }
        Some(HostAction::Party(hosted.epoch, action))
    }

    /// Asks the parties in turn, unless this one `is_in_contact` with the latest epoch and awaits no confirmation.
    fn fetch_chain(&mut self, now: Timestamp, is_in_contact: bool) {
        let (evidence, head) = (&self.evidence, self.chain.get_roster());
        if is_in_contact && !evidence.is_incomplete && evidence.refused_roster.is_none() {
            self.next_fetch_at = now + REGISTER_LAG_TIMEOUT;
        } else if now >= self.next_fetch_at {
            // A confirmation may never come.
            let round_count = self.fetch_count / head.get_parties().len();
            let delay = match is_in_contact {
                true => {
                    (PULL_INTERVAL.saturating_mul(1 + round_count as u32)).min(MAX_RETRY_INTERVAL)
                }
                false => PULL_INTERVAL,
            };
            (self.next_fetch_at, self.fetch_count) = (now + delay, self.fetch_count + 1);
            let mut rosters = vec![head.clone()];
            if let Some(refused) = &evidence.refused_roster {
                // Both of its last epochs may be live.
                let later_epochs = (refused.iter_epochs().take(2))
                    .take_while(|roster| roster.get_epoch() != head.get_epoch());
                rosters.extend(later_epochs);
                rosters.extend(self.chain.iter_live_epochs().skip(1));
            }
            for roster in rosters {
                let party = PartyId((self.fetch_count % roster.get_parties().len()) as u8);
                self.actions
                    .push_back(HostAction::FetchChain(roster, party));
            }
        }
    }

    fn find_epoch(&self, epoch: Digest) -> Option<usize> {
        self.epochs.iter().position(|hosted| hosted.epoch == epoch)
    }

    fn find_role(&self, roster: Roster) -> Option<Role> {
        let (party, identity) = self.identities.iter().find_map(|identity| {
            let member = roster.find_by_keys(&identity.get_public_keys())?;
            Some((roster.get_party(member)?, identity.clone()))
        })?;
        Some(Role {
            roster,
            party,
            identity,
        })
    }

    fn update_roles(&mut self) {
        self.update_evidence();
        let rosters =
            (self.chain.iter_live_epochs()).chain(self.chain.list_candidates().iter().cloned());
        let mut roles = Vec::from_iter(rosters.filter_map(|roster| self.find_role(roster)));
        roles.sort_by_key(|role| role.roster.get_version());
        let mut previous_epochs = std::mem::take(&mut self.epochs);
        for role in roles {
            let epoch = role.roster.get_epoch();
            let witness = (previous_epochs.iter().find(|hosted| hosted.epoch == epoch))
                .map_or_else(RetirementWitness::default, |hosted| hosted.witness);
            let (activation, mut party, recovery) = match previous_epochs
                .iter_mut()
                .find(|hosted| hosted.epoch == epoch)
            {
                Some(hosted) => (
                    hosted.activation.take(),
                    hosted.party.take(),
                    hosted.recovery,
                ),
                None if role.roster.get_epoch_version() == 0 => (None, None, Recovery::Ended),
                None => {
                    let nonce = Digest((self.create_entropy)().random());
                    (Activation::new(&role, nonce), None, Recovery::Ended)
                }
            };
            if let Some(party) = party
                .as_mut()
                .filter(|_| self.is_predecessor_retired(&role))
            {
                party.retire_predecessor();
            }
            let names = role.roster.build_display_names();
            self.epochs.push(HostedEpoch {
                epoch,
                role,
                names,
                activation,
                party,
                recovery,
                witness,
            });
        }
        let stopped = (previous_epochs.iter()).filter_map(|hosted| hosted.party.as_ref());
        (self.stopped_parties).extend(stopped.map(Party::get_statistics));
        self.update_meshes();
        self.actions.push_back(HostAction::UpdateLayout);
    }

    fn is_predecessor_retired(&self, role: &Role) -> bool {
        (self.chain.iter_live_epochs().last()).is_some_and(|oldest| oldest == role.roster)
    }

    fn start_party(&mut self, now: Timestamp, index: usize, stored: StoredState) {
        let HostedEpoch { role, names, .. } = &self.epochs[index];
        let (mut engine, parameters) = (self.engine.clone(), role.roster.get_parameters());
        engine.committee_size = (engine.committee_size)
            .map(|size| size.clamp(parameters.get_quorum_size(), parameters.party_count));
        let config = PartyConfig {
            party: role.party,
            roster: role.roster.clone().into(),
            identity: role.identity.clone(),
            engine,
            directory: self.directory,
        };
        let entropy = (self.create_entropy)();
        self.has_run_party |= stored.condition == DiskCondition::Intact;
        let is_recovering =
            stored.condition == DiskCondition::Damaged && role.roster.get_epoch_version() > 0;
        let mut party = names.run_in_scope(|| Party::new(config, stored, now, entropy));
        if self.is_predecessor_retired(role) {
            party.retire_predecessor();
        }
        let hosted = &mut self.epochs[index];
        (hosted.party, hosted.activation) = (Some(party), None);
        if is_recovering {
            hosted.recovery = Recovery::Pending;
        }
    }

    /// Advances the activations and routes the messages between epochs, until none is left.
    fn advance_epochs(&mut self, now: Timestamp) {
        let mut index = 0;
        while index < self.epochs.len() {
            self.advance_activation(now, index);
            let hosted = &mut self.epochs[index];
            let envelope = match (&mut hosted.party, &mut hosted.activation) {
                (Some(party), _) => party.poll_handover_message(),
                (_, activation) => activation
                    .as_mut()
                    .and_then(|activation| activation.predecessor.outbox.0.pop_front()),
            };
            let has_sent = envelope.map(|envelope| self.route_envelope(envelope));
            index = match has_sent.or_else(|| self.route_frame(now)) {
                Some(()) => 0,
                None => index + 1,
            };
        }
    }

    fn advance_activation(&mut self, now: Timestamp, index: usize) -> Option<()> {
        self.epochs[index].activation.as_ref()?;
        let is_predecessor_retired = self.is_predecessor_retired(&self.epochs[index].role);
        let hosted = &mut self.epochs[index];
        let activation = hosted.activation.as_mut()?;
        activation.has_unsealed_store = (self.unsealed_version)
            .is_some_and(|version| version < hosted.role.roster.get_epoch_version());
        let linked_peers = self
            .meshes
            .get(&(hosted.epoch, Side::New))
            .map(Mesh::list_linked_peers);
        let stored = activation.advance_state(
            now,
            is_predecessor_retired,
            linked_peers.unwrap_or_default(),
        );
        (self.actions).extend(
            activation
                .actions
                .drain(..)
                .map(|action| HostAction::Party(hosted.epoch, action)),
        );
        self.start_party(now, index, stored?);
        Some(())
    }
}
