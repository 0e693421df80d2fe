//! Write-once registers: leaderless single-decree Paxos with recovery from lost disks.
//!
//! The owner passes events to the `handle_*` methods, proposes values, and ends each of its own
//! handlers by calling [`Registers::poll_event`] until it returns `None`. `docs/design/registers.md`
//! describes the protocol and its fault limits.

mod catch_up;
mod conflicts;
mod context;
mod continuity;
mod exchange;
mod handover;
mod incarnation;
mod instance;
mod key;
mod log;
mod message;
mod page_streams;
mod quorums;
mod receipts;
mod records;
mod removal;
mod retirement;
mod rotation;
mod seal;
mod sync;
#[doc(hidden)]
pub mod testing;
#[cfg(test)]
mod tests;
mod unproven;
mod value_versions;
mod vote;
mod vote_batch;
mod vote_delay;
mod vote_tally;
mod voters;
mod voting;
mod witnesses;
mod writer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use quorate_component::storage::{
    ACCEPTED_LOSS_KEY, DiskCondition, StoredState, UNSYNCED_COPY_KEY,
};
use quorate_types::continuity::ContinuityValue;
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{PartyId, PartySet, PlanDigest};
use quorate_types::roster::Roster;
use rand::Rng;

use self::catch_up::CatchUp;
use self::conflicts::Conflicts;
use self::continuity::Continuity;
pub use self::handover::{LogCopy, LogPage, LogPosition};
use self::incarnation::{Incarnation, Incarnations};
pub use self::key::{IndexMigration, ProposeError, RegisterIndex, RegisterKey};
use self::log::DecisionLog;
pub use self::message::Message;
use self::quorums::Quorums;
use self::records::RecordName;
pub use self::records::{has_stored_decisions, has_stored_register};
use self::removal::Removals;
pub use self::removal::predecessor::{HeldRemovals, UnprovenRemovals};
pub use self::removal::{RemovalKind, RemovalRules, RemovalStatement};
use self::retirement::Retirement;
pub use self::retirement::UsableEpochs;
use self::seal::Seal;
pub use self::seal::SealRules;
use self::sync::SyncProgress;
use self::unproven::UnprovenValues;
pub use self::unproven::{ProofRequirement, ProofRule};
use self::value_versions::ValueVersions;
pub use self::value_versions::VersionedValues;
use self::vote::{Proposal, ProposalKind};
use self::vote_delay::VoteDelay;
pub use self::voting::MAX_UNDECIDED_COUNT;
use self::voting::{MAX_OPTIONAL_COUNT, OpenRegister};
use self::witnesses::Inquiries;
pub use self::witnesses::WitnessRule;
use self::writer::Writer;
use crate::register::context::Context;

/// A change that the owner of the registers reacts to. Stored decisions cause no event at start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RegisterEvent {
    /// The party has caught up and votes. It repeats if a peer reveals a rollback of this party.
    Synced,
    /// [`Registers::has_recovered_decisions`] has become true later than `Synced`.
    Recovered,
    /// This party votes for `value`, which is decided unless the register is contested.
    Probable {
        /// The register.
        key: RegisterKey,
        /// The value, which a later event may replace.
        value: Bytes,
        /// Whether this party has accepted the value. The register is then decided soon, and rarely otherwise.
        is_accepted: bool,
    },
    /// [`Registers::iter_stored_values`] has changed for a register that is still undecided.
    StoredValuesChanged {
        /// The register.
        key: RegisterKey,
    },
    /// Peers have stated values that the owner must verify. See [`Registers::list_unproven_values`].
    ValuesClaimed {
        /// The group of their registers.
        group: Bytes,
    },
    /// A register is decided. Decisions arrive in any order, also before `Synced`.
    Decided {
        /// The register.
        key: RegisterKey,
        /// Its final value.
        value: Bytes,
    },
    /// The parties have deleted a group.
    Deleted {
        /// The group.
        group: Bytes,
        /// The permanent record of the group.
        tombstone: Bytes,
        /// The decisions that this party has removed.
        decisions: Vec<(RegisterKey, Bytes)>,
    },
    /// The parties have replaced the decisions of a group with an archive entry.
    Archived {
        /// The group.
        group: Bytes,
        /// The entry.
        value: Bytes,
    },
    /// [`Registers::get_job_continuity`] has changed for some jobs. No earlier binding holds under a new value.
    ContinuityChanged,
    /// A job is bound to the plan that this party has requested.
    Bound {
        /// The group of the job.
        group: Bytes,
    },
}

/// All registers at one party.
pub struct Registers {
    quorums: Quorums,
    entropy: Entropy,
    incarnation: Incarnation,
    incarnations: Incarnations,
    /// The party has forgotten no vote, as far as it can tell.
    is_source: bool,
    /// Until its sync, the party may have been rolled back without any sign of it.
    is_copy: bool,
    /// Present until this incarnation may vote.
    sync: Option<SyncProgress>,
    /// The registers that had an accepted value at the end of the sync. Decided ones are removed lazily.
    recovering_keys: Vec<RegisterKey>,
    open_registers: BTreeMap<RegisterKey, OpenRegister>,
    /// The open registers to which the voting rules must be applied again.
    changed_keys: BTreeSet<RegisterKey>,
    /// The [voters](voters::select_voters) of the last tick.
    last_voters: Option<PartySet>,
    log: DecisionLog,
    catch_up: CatchUp,
    writer: Writer,
    vote_delay: VoteDelay,
    continuity: Continuity,
    retirement: Retirement,
    value_versions: ValueVersions,
    removals: Removals,
    seal: Seal,
    unproven: UnprovenValues,
    inquiries: Inquiries,
    events: VecDeque<RegisterEvent>,
    conflicts: Conflicts,
}

impl Registers {
    /// Loads the registers and starts their sync.
    pub fn new(
        context: &mut Context,
        (roster, identity): (Arc<Roster>, Arc<Identity>),
        rules: RemovalRules,
        stored: &StoredState,
        migrate_index: IndexMigration,
        mut entropy: Entropy,
    ) -> Self {
        let threshold = roster.get_parameters().threshold;
        let quorums = Quorums::new(context.peers.len() + 1, threshold);
        let mut registers = Self {
            quorums,
            entropy: entropy.fork_source(),
            incarnation: Incarnation::default(),
            incarnations: Incarnations::default(),
            is_source: false,
            is_copy: stored.records.contains_key(&UNSYNCED_COPY_KEY[..]),
            sync: None,
            recovering_keys: Vec::new(),
            open_registers: BTreeMap::new(),
            conflicts: Conflicts::new(),
            changed_keys: BTreeSet::new(),
            log: DecisionLog::default(),
            catch_up: CatchUp::default(),
            last_voters: None,
            vote_delay: VoteDelay::default(),
            writer: Writer::default(),
            continuity: Continuity::new(context, quorums, entropy),
            retirement: Retirement::default(),
            value_versions: ValueVersions::default(),
            removals: Removals::new(roster, identity, rules),
            seal: Seal::default(),
            unproven: UnprovenValues::default(),
            inquiries: Inquiries::default(),
            events: VecDeque::new(),
        };
        registers.load_records(stored, migrate_index);
        registers.log.open_segment(registers.entropy.random());
        registers.log_stored_retirement();
        registers.writer.is_disk_damaged = stored.condition == DiskCondition::Damaged;
        if stored.records.contains_key(&ACCEPTED_LOSS_KEY[..]) {
            registers.writer.has_accepted_loss_record = true;
            registers.removals.claims.trusted_holders = context.peers;
        }
        registers.writer.has_copy_record = registers.is_copy;
        registers.writer.mark_dirty(RecordName::Cursors);
        registers.start_incarnation(context, stored.incarnation);
        registers
    }

    /// Proposes `value`. One party's call suffices, and it has no effect on a decided register.
    /// The proposal survives a crash of this party once its vote is durable.
    pub fn propose_value(&mut self, key: RegisterKey, value: Bytes) -> Result<(), ProposeError> {
        let proposal = Proposal::new(value, ProposalKind::Ordinary);
        self.add_proposal(key, proposal, MAX_UNDECIDED_COUNT)
            .map(drop)
    }

    /// Proposes `value` because this party's clock has passed a deadline. A default is decided only
    /// after t+1 parties have made this call, with any values, and a contested ballot prefers an
    /// ordinary proposal.
    pub fn propose_default(&mut self, key: RegisterKey, value: Bytes) -> Result<(), ProposeError> {
        let proposal = Proposal::new(value, ProposalKind::Default);
        self.add_proposal(key, proposal, MAX_UNDECIDED_COUNT)
            .map(drop)
    }

    /// Proposes `value` in place of any stored value, which a contested ballot prefers. It is decided only
    /// after some party has made this call with `is_permitted`. Calls without it collect the endorsements
    /// in advance, so that the decision then takes one hop.
    pub fn propose_end(
        &mut self,
        key: RegisterKey,
        value: Bytes,
        is_permitted: bool,
    ) -> Result<(), ProposeError> {
        let max_count = match is_permitted {
            true => MAX_UNDECIDED_COUNT,
            false => MAX_OPTIONAL_COUNT,
        };
        let proposal = Proposal::new(value, ProposalKind::End);
        if let Some(register) = self.add_proposal(key, proposal, max_count)? {
            register.instance.is_end_permitted |= is_permitted;
        }
        Ok(())
    }

    /// Iterates over the archived groups, with their entries.
    pub fn iter_archive_entries(&self) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.log.iter_archive_entries()
    }

    /// Returns whether the party has caught up since its start, so that it votes.
    pub fn is_synced(&self) -> bool {
        self.sync.is_none()
    }

    /// Returns whether the party knows every decision that was made before its start, so that it may answer
    /// clients. A power loss at all parties can leave only the votes of a decision.
    pub fn has_recovered_decisions(&self) -> bool {
        self.is_synced() && self.recovering_keys.is_empty()
    }

    /// Returns the continuity value, or `None` while this party recovers it.
    pub fn get_continuity(&self) -> Option<ContinuityValue> {
        self.continuity.get_value()
    }

    /// Returns the continuity value that the randomness of the job of `group` names in its current binding round.
    pub fn get_job_continuity(&self, group: &[u8]) -> Option<ContinuityValue> {
        self.continuity.get_job_value(group)
    }

    /// Returns [`Self::get_job_continuity`] if the job of `group` is bound to `plan` under it. Otherwise
    /// [`RegisterEvent::Bound`] follows. No party ever gets the same value for another plan.
    pub fn bind_decided_plan(&mut self, group: &[u8], plan: PlanDigest) -> Option<ContinuityValue> {
        self.continuity.bind_plan(group, plan, true)
    }

    /// Starts the binding of `plan` before its decision. If another plan is decided, the
    /// job may need another binding round.
    pub fn endorse_probable_plan(&mut self, group: &[u8], plan: PlanDigest) {
        self.continuity.bind_plan(group, plan, false);
    }

    /// Returns whether the disk was intact at start, or the party has since recovered its state.
    pub fn has_intact_state(&self) -> bool {
        self.is_source
    }

    /// Returns whether this party knows a proposal or a vote for `key`, but no decision.
    pub fn is_pending(&self, key: &RegisterKey) -> bool {
        self.open_registers.contains_key(key)
    }

    /// Returns the decision of `key`, if this party has learned it.
    pub fn get_decision(&self, key: &RegisterKey) -> Option<&Bytes> {
        self.log.get_decision(key)
    }

    /// Returns the decision of `key`, or else the value of its last `Probable` event.
    pub fn get_probable(&self, key: &RegisterKey) -> Option<&Bytes> {
        match self.open_registers.get(key) {
            Some(register) => register.probable_value.as_ref().map(|(value, _)| value),
            None => self.get_decision(key),
        }
    }

    /// Returns the tombstone of `group`, if it was deleted.
    pub fn get_tombstone(&self, group: &[u8]) -> Option<&Bytes> {
        self.log.get_tombstone(Bytes::copy_from_slice(group))
    }

    /// Iterates over the decisions of `group`, in index order.
    pub fn iter_group<'a>(
        &'a self,
        group: &'a [u8],
    ) -> impl Iterator<Item = (&'a RegisterKey, &'a Bytes)> {
        let decisions = self.iter_decisions(group);
        decisions.take_while(move |(key, _)| key.group == group)
    }

    /// Iterates over the decisions of `group` whose indices have this `kind`.
    pub fn iter_kind<'a>(
        &'a self,
        group: &'a [u8],
        kind: u8,
    ) -> impl Iterator<Item = (&'a RegisterKey, &'a Bytes)> {
        let decisions =
            (self.log).iter_decisions(RegisterKey::new(group, RegisterIndex::from_kind(kind)));
        decisions.take_while(move |(key, _)| key.group == group && key.index.kind == kind)
    }

    /// Iterates over the undecided registers of `group`, each with the value of its last `Probable` event
    /// and whether that was accepted.
    pub fn iter_pending<'a>(
        &'a self,
        group: &'a [u8],
    ) -> impl Iterator<Item = (&'a RegisterKey, Option<(Bytes, bool)>)> {
        let [keys, _] = RegisterKey::list_group_ranges(group);
        (self.open_registers.range(keys))
            .map(|(key, register)| (key, register.probable_value.clone()))
    }

    /// Iterates over the decisions of all groups that start with `prefix`, in key order.
    pub fn iter_decisions<'a>(
        &'a self,
        prefix: &'a [u8],
    ) -> impl Iterator<Item = (&'a RegisterKey, &'a Bytes)> {
        let decisions = self
            .log
            .iter_decisions(RegisterKey::new(prefix, RegisterIndex::FIRST));
        decisions.take_while(|(key, _)| key.group.starts_with(prefix))
    }

    /// Iterates over the deleted groups that start with `prefix`, with their tombstones.
    pub fn iter_tombstones<'a>(
        &'a self,
        prefix: &'a [u8],
    ) -> impl Iterator<Item = (&'a Bytes, &'a Bytes)> {
        let tombstones = self.log.iter_tombstones(Bytes::copy_from_slice(prefix));
        tombstones.take_while(|(group, _)| group.starts_with(prefix))
    }

    /// Runs the timers.
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.writer.record_tick();
        self.resume_verification();
        self.finish_proven_reads(context);
        self.poll_sync_timer(context);
        self.apply_seal(context);
        self.update_voters(context);
        self.poll_voting_timers(context);
        self.poll_pull_timer(context);
        self.poll_review_timer(context);
        self.poll_inquiry_timers(context);
        self.poll_holder_certification(context);
        let is_pending = |key: &RegisterKey| self.open_registers.contains_key(key);
        let votes = self
            .vote_delay
            .take_due_keys(context, self.quorums.vote_count, is_pending)
            .into_iter()
            .filter_map(|key| {
                let vote = self
                    .open_registers
                    .get(&key)?
                    .instance
                    .durable_votes
                    .get(&context.party)?;
                Some((key, vote.clone()))
            });
        let votes = votes.collect();
        let peers = context.peers;
        self.send_votes(context, peers, votes, false);
        (self.continuity).handle_tick(context, self.incarnations.get_vector());
    }

    /// Until `time`, sends a vote only if its register stays undecided. A standby also leaves the peers'
    /// background pulls to the other parties.
    pub fn delay_votes_until(&mut self, time: quorate_types::time::Timestamp) {
        self.vote_delay.activate_until(time);
    }

    /// Repeats the exchanges with `peer`, because messages to or from it may have been lost.
    pub fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        let is_full = !self.has_vote_backlog(context);
        self.resend_votes(context, peer, is_full);
        self.send_pull_request(context, peer);
        self.continuity.handle_peer_returned(peer);
    }

    /// Repeats the exchanges with all responsive peers after a time without a quorum. Their links have lost
    /// nothing, so a backlog of votes is not repeated.
    pub fn handle_quorum_returned(&mut self, context: &mut Context) {
        for peer in context.responsive_peers.iter() {
            if !self.has_vote_backlog(context) {
                self.resend_votes(context, peer, true);
            }
            self.send_pull_request(context, peer);
            self.continuity.handle_peer_returned(peer);
        }
    }

    /// Returns the next event. When none is left, it starts one write for all changes so far.
    pub fn poll_event(&mut self, context: &mut Context) -> Option<RegisterEvent> {
        if self.events.is_empty() {
            self.advance_review(context);
        }
        if self.events.is_empty()
            && !self.changed_keys.is_empty()
            && self.writer.is_batch_due(context.now)
        {
            self.advance_registers(context);
            self.apply_seal(context);
        }
        self.events.extend(self.continuity.poll_event());
        if self.events.is_empty() {
            self.advance_recovery();
        }
        if self.events.is_empty() {
            self.start_write(context);
            self.answer_pull_requests(context);
            self.start_inquiries(context);
            self.send_continuity_messages(context);
        }
        self.events.pop_front()
    }
}
