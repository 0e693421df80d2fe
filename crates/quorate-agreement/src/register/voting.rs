//! Drives the undecided registers: votes in, votes out, timers and decisions.

use std::collections::{BTreeMap, btree_map};
use std::time::Duration;

use bytes::Bytes;
use quorate_component::peers::timeouts::{
    BALLOT_ANSWER_TIMEOUT, BALLOT_QUEUEING_TIME, BALLOT_TIMEOUT, RETRANSMISSION_TIMEOUTS,
};
use quorate_component::retry::RetryTimer;
use quorate_types::delivery::{Delivery, TrafficClass};
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::{Timestamp, scale_timeout};
use rand::Rng;

use super::instance::Instance;
use super::key::{ProposeError, RegisterKey, check_lengths};
use super::log::{Entry, Subject};
use super::message::{Body, split_pages};
use super::records::RecordName;
use super::rotation::{BallotSchedule, PromiseCounter};
use super::vote::{MOVED, Proposal, ProposalKind, Vote};
use super::vote_batch::{ShortVote, build_batch};
use super::vote_delay::{get_standby_delay, list_spared_parties};
use super::vote_tally::VoteTally;
use super::voters::select_voters;
use super::{RegisterEvent, Registers};
use crate::register::context::Context;

/// Above this number of undecided registers, the caller cannot open another. A job has two per bank.
pub const MAX_UNDECIDED_COUNT: usize = 1 << 18;

/// Above this number, the caller opens no register that may stay undecided until a deadline without need.
pub(super) const MAX_OPTIONAL_COUNT: usize = MAX_UNDECIDED_COUNT / 2;

/// Peers' votes have a higher limit, so that registers opened elsewhere can still be decided.
const MAX_UNDECIDED_COUNT_FOR_PEERS: usize = 4 * MAX_UNDECIDED_COUNT;

/// The timeout grows linearly with the round, up to this factor.
const MAX_BALLOT_TIMEOUT_FACTOR: u32 = 5;

/// A party starts no ballot within this many times its last write after a new vote. A peer's next vote can wait for
/// two writes, and on an equal disk each can take twice as long.
const MIN_BALLOT_WRITE_COUNT: u32 = 4;

/// Timeouts are extended by the time to broadcast the value at this rate.
const MIN_BYTES_PER_SECOND: f64 = 2.5e6;

/// Above this number of peers, repeating all open votes would overload the slowest party, for which they wait.
const MAX_FULLY_REPEATED_PEER_COUNT: usize = 15;

/// What each open register adds to every retransmission timeout, per peer above that number.
const REPETITION_DELAY_PER_VOTE: Duration = Duration::from_micros(200);
const MAX_REPETITION_DELAY: Duration = Duration::from_secs(30);

/// A message with a longer value stays off the control connection.
const MAX_CONTROL_VALUE_BYTES: usize = 16 << 10;

/// An undecided register and its timers.
#[derive(Default)]
pub(super) struct OpenRegister {
    pub instance: Instance,
    /// The value of the last `Probable` event, and whether it was accepted.
    pub probable_value: Option<(Bytes, bool)>,
    /// The value of the last [`Registers::expect_value`], with its digest.
    pub expected_value: Option<(Digest, Bytes)>,
    /// The last vote of each peer that names an unknown value by its digest.
    pub unresolved_votes: BTreeMap<PartyId, ShortVote>,
    /// The digest of the value of [`Registers::reserve_receipt`]. Every record with that reservation has the value.
    pub reserved_receipt: Option<Digest>,
    pub has_urgent_receipt: bool,
    /// By digest, the peers that have denied each missed value.
    pub deniers: BTreeMap<Digest, PartySet>,
    /// Cleared by every new vote, and started by the next tick.
    timers: Option<Timers>,
    /// Since when the peers' votes have kept the ballot timer from expiring.
    postponed_since: Option<Timestamp>,
    pub promise_counter: PromiseCounter,
    tally: VoteTally,
}

impl OpenRegister {
    /// Returns whether a crash that leaves `earlier` on the disk in place of this party's vote is harmless.
    fn is_vote_covered_by(&self, earlier: &Vote) -> bool {
        (self.reserved_receipt)
            .is_some_and(|digest| self.instance.vote.completes_reservation(earlier, digest))
    }

    /// Returns the value that this party votes for, and whether it has accepted it. A value that a sync
    /// has copied from a peer's receipt may never reach this party.
    fn find_probable_value(&self) -> Option<(Bytes, bool)> {
        let vote = &self.instance.vote;
        let is_copied = vote.get_endorsement().is_some_and(|(proposal, state)| {
            proposal.kind == ProposalKind::Stored && !state.is_supporting()
        });
        let value = vote
            .get_value()
            .filter(|value| **value != MOVED)
            .filter(|_| !is_copied || self.reserved_receipt.is_some())?;
        Some((value.clone(), vote.get_accepted_ballot().is_some()))
    }

    /// Returns whether the register only has an expected value.
    fn is_unused(&self) -> bool {
        let instance = &self.instance;
        instance.durable_votes.is_empty()
            && instance.vote == Vote::default()
            && instance.proposal.is_none()
            && instance.stored_values.is_empty()
            && self.unresolved_votes.is_empty()
    }
}

struct Timers {
    retry: RetryTimer,
    started_at: Timestamp,
    ballot_at: Timestamp,
}

impl Registers {
    /// Adds `proposal` if fewer than `max_count` registers are open, and returns its register unless it is decided.
    pub(super) fn add_proposal(
        &mut self,
        key: RegisterKey,
        proposal: Proposal,
        max_count: usize,
    ) -> Result<Option<&mut OpenRegister>, ProposeError> {
        self.changed_keys.insert(key.clone());
        let Some(register) = self.open_own_register(&key, &proposal.value, max_count)? else {
            return Ok(None);
        };
        register.instance.add_proposal(proposal);
        self.admit_proven_values(&key);
        Ok(self.open_registers.get_mut(&key))
    }

    /// Returns the register `key` for the caller's `value`, or `None` if it is decided or sealed.
    pub(super) fn open_own_register(
        &mut self,
        key: &RegisterKey,
        value: &[u8],
        max_count: usize,
    ) -> Result<Option<&mut OpenRegister>, ProposeError> {
        check_lengths(&key.group, value)?;
        let outcome = (!self.is_pending(key)).then(|| self.log.find_outcome(key));
        match outcome.flatten().map(|entry| entry.subject) {
            Some(Subject::Register(_)) => Ok(None),
            Some(_) => Err(ProposeError::Deleted),
            None if self.seal.covers_key(key) && self.is_sealed() => Ok(None),
            None => (self.open_register(key.clone(), max_count).map(Some))
                .ok_or(ProposeError::TooManyUndecided(max_count)),
        }
    }

    /// Returns the register `key`, which has no outcome, for a vote.
    pub(super) fn open_peer_register(&mut self, key: RegisterKey) -> Option<&mut OpenRegister> {
        self.open_register(key, MAX_UNDECIDED_COUNT_FOR_PEERS)
    }

    /// Counts the repeated `votes` of the peer `from`, and answers with the outcomes that this party knows.
    pub(super) fn handle_votes(
        &mut self,
        context: &mut Context,
        from: PartyId,
        votes: Vec<(RegisterKey, Vote)>,
    ) {
        let mut outcomes = BTreeMap::new();
        for (key, vote) in votes {
            let outcome = if self.is_pending(&key) {
                None
            } else {
                self.log.find_outcome(&key)
            };
            match outcome {
                Some(outcome) => _ = outcomes.insert(outcome.subject, outcome.value),
                None if !self.screen_ballot(context, &key, &vote) => {}
                None => self.record_peer_vote(key, from, vote),
            }
        }
        let outcomes = (outcomes.into_iter())
            .map(|(subject, value)| self.log.attach_certificate(Entry { subject, value }));
        for page in split_pages(outcomes.collect()) {
            let receivers = PartySet::from_iter([from]);
            let delivery = select_delivery(page.iter().map(|outcome| outcome.entry.value.len()));
            self.send_body(context, receivers, Body::Outcomes(page), delivery);
        }
    }

    /// Counts a durable vote on a register that has no outcome.
    pub(super) fn record_vote(&mut self, key: RegisterKey, party: PartyId, vote: Vote) {
        let quorum_size = self.quorums.vote_count;
        if let Some(register) = self.open_peer_register(key.clone())
            && let may_apply_rule =
                register
                    .tally
                    .add_vote(&register.instance, party, &vote, quorum_size)
            && register.instance.record_vote(party, vote)
        {
            register.timers = None;
            if may_apply_rule {
                self.changed_keys.insert(key);
            }
        }
    }

    /// Stops counting the votes of `party`, which has a new incarnation.
    pub(super) fn discard_votes(&mut self, party: PartyId) {
        for register in self.open_registers.values_mut() {
            register.instance.durable_votes.remove(&party);
            register.unresolved_votes.remove(&party);
        }
        self.unproven.discard_votes(party);
    }

    /// Applies the voting rules to every register that has changed.
    pub(super) fn advance_registers(&mut self, context: &mut Context) {
        let mut covered_votes = Vec::new();
        let is_synced = self.is_synced();
        let is_sealed = !self.changed_keys.is_empty() && self.is_sealed();
        let voters = select_voters(context, &self.quorums);
        for key in std::mem::take(&mut self.changed_keys) {
            let Some(register) = self.open_registers.get_mut(&key) else {
                continue;
            };
            let instance = &mut register.instance;
            if let Some(value) = instance.find_decision(&self.quorums).cloned() {
                let subject = Subject::Register(key);
                self.learn_entries([Entry { subject, value }]);
            } else if is_synced {
                let previous_vote = instance.vote.clone();
                instance.is_sealed = is_sealed && self.seal.covers_key(&key);
                instance.is_end_outdated = (instance.find_endorsed_end(&self.quorums))
                    .is_some_and(|value| self.value_versions.precedes_own_version(&key, value));
                instance.advance_vote(
                    &self.quorums,
                    self.incarnation.nonce,
                    &|value| {
                        let value = self.retirement.replace_retired_epoch(&key, value);
                        self.value_versions.raise_version(&key, value)
                    },
                    &|party, value| {
                        self.seal.refuses_value(party, &key, value)
                            || self.retirement.has_peer_retired(party, &key, value)
                            || self.value_versions.refuses_value(party, &key, value)
                    },
                );
                if voters.is_some_and(|voters| {
                    instance.needs_ballot(&self.quorums, voters, &self.incarnations)
                }) || self.unproven.blocks_ballot(&key, &instance.vote)
                {
                    let schedule = BallotSchedule::new(context, &self.incarnations);
                    register.start_ballot(&self.quorums, self.incarnation.nonce, &schedule);
                }
                (register.promise_counter).record_promise(register.instance.vote.promised);
                let (instance, mut reserved_vote) = (&register.instance, previous_vote.clone());
                (reserved_vote.receipts)
                    .retain(|&digest| Some(digest) != register.reserved_receipt);
                let durable_vote = instance.durable_votes.get(&context.party);
                if register.is_vote_covered_by(&reserved_vote) {
                    (self.writer).defer_write(RecordName::Subject(Subject::Register(key.clone())));
                } else if instance.vote != previous_vote {
                    self.writer.mark_vote_dirty(key.clone());
                }
                if durable_vote.is_some_and(|vote| register.is_vote_covered_by(vote)) {
                    covered_votes.push((key.clone(), instance.vote.clone()));
                }
                let probable_value = register.find_probable_value();
                if probable_value != register.probable_value
                    && let Some((value, is_accepted)) = probable_value.clone()
                {
                    register.probable_value = probable_value;
                    let event = RegisterEvent::Probable {
                        key,
                        value,
                        is_accepted,
                    };
                    self.events.push_back(event);
                }
            }
        }
        if !covered_votes.is_empty() {
            self.publish_votes(context, covered_votes);
            self.advance_registers(context);
        }
    }

    /// Counts and broadcasts this party's durable `votes`.
    pub(super) fn publish_votes(
        &mut self,
        context: &mut Context,
        mut votes: Vec<(RegisterKey, Vote)>,
    ) {
        votes.retain(|(key, vote)| {
            let Some(register) = self.open_registers.get_mut(key) else {
                return true;
            };
            let is_known = register.instance.durable_votes.get(&context.party) == Some(vote);
            register.postponed_since = None;
            // The receipt follows, and the reservation alone tells the peers nothing.
            let is_reservation = register.reserved_receipt.is_some() && vote.is_only_reserved();
            self.record_vote(key.clone(), context.party, vote.clone());
            self.changed_keys.extend((!is_known).then(|| key.clone()));
            !is_known && !is_reservation
        });
        let peers = context.peers;
        self.send_votes(context, peers, votes, false);
    }

    /// Retransmits votes and starts ballots on the registers that make no progress.
    pub(super) fn poll_voting_timers(&mut self, context: &mut Context) {
        if !self.is_synced() {
            return;
        }
        let has_quorum = context.get_responsive_parties().len() >= self.quorums.vote_count;
        let queueing_time = scale_timeout(BALLOT_QUEUEING_TIME, context.peers.len() + 1)
            - BALLOT_QUEUEING_TIME
            + get_standby_delay(context);
        let write_timeout =
            (self.writer.last_write_duration * MIN_BALLOT_WRITE_COUNT).min(BALLOT_ANSWER_TIMEOUT);
        let repetition_delay = self.compute_repetition_delay(context);
        let (mut retries, mut missed_names) = (Vec::new(), Vec::new());
        for (key, register) in &mut self.open_registers {
            if register.is_unused() {
                continue;
            }
            let (instance, timers) = (&mut register.instance, &mut register.timers);
            let factor = instance
                .vote
                .promised
                .round
                .clamp(1, MAX_BALLOT_TIMEOUT_FACTOR);
            let broadcast_bytes = get_value_length(&instance.vote) * context.peers.len();
            let transfer_time = queueing_time
                + Duration::from_secs_f64(broadcast_bytes as f64 / MIN_BYTES_PER_SECOND);
            let timeout = BALLOT_TIMEOUT * factor + transfer_time;
            let mut draw_ballot_time =
                || context.now + self.entropy.random_range(timeout..timeout * 2);
            let timers = timers.get_or_insert_with(|| Timers {
                retry: RetryTimer::new(context.now + transfer_time + repetition_delay),
                started_at: context.now,
                ballot_at: draw_ballot_time(),
            });
            let durable_vote = instance.durable_votes.get(&context.party);
            if timers.retry.poll_expiry(context.now) {
                timers
                    .retry
                    .postpone_expiry(transfer_time + repetition_delay);
                // An empty vote asks for the outcome.
                retries.push((key.clone(), durable_vote.cloned().unwrap_or_default()));
                missed_names.extend(
                    (instance.iter_missed_values()).map(|(digest, _)| (key.clone(), digest)),
                );
            }
            let postponed_since = *register.postponed_since.get_or_insert(context.now);
            let is_overdue = context.now - postponed_since >= timeout * 2 + BALLOT_ANSWER_TIMEOUT;
            if context.now >= timers.ballot_at || is_overdue {
                (timers.ballot_at, register.postponed_since) = (draw_ballot_time(), None);
                let answer_timeout = BALLOT_ANSWER_TIMEOUT * instance.vote.promised.round.max(1);
                let idle_time = context.now - timers.started_at;
                let is_waiting = (idle_time < answer_timeout
                    && instance.awaits_votes(&self.quorums))
                    || (!is_overdue && idle_time < write_timeout);
                if has_quorum && !is_waiting && durable_vote == Some(&instance.vote) {
                    let schedule = BallotSchedule::new(context, &self.incarnations);
                    register.start_ballot(&self.quorums, self.incarnation.nonce, &schedule);
                    let instance = &register.instance;
                    if instance.durable_votes.get(&context.party) != Some(&instance.vote) {
                        self.writer.mark_vote_dirty(key.clone());
                    }
                }
            }
        }
        let responsive_peers = context.responsive_peers;
        self.send_votes(context, responsive_peers, retries, true);
        self.send_receipt_queries(context, missed_names);
    }

    /// Returns the extension of the retransmission timeout that bounds the rate of repeated votes in a large cluster.
    fn compute_repetition_delay(&self, context: &Context) -> Duration {
        let peer_count = (context.peers.len()).saturating_sub(MAX_FULLY_REPEATED_PEER_COUNT);
        (REPETITION_DELAY_PER_VOTE * (peer_count * self.open_registers.len()) as u32)
            .min(MAX_REPETITION_DELAY)
    }

    /// Returns whether so many registers are open that repeating their votes in full takes noticeable time.
    pub(super) fn has_vote_backlog(&self, context: &Context) -> bool {
        self.compute_repetition_delay(context) > *RETRANSMISSION_TIMEOUTS.start()
    }

    /// Sends all durable votes of this incarnation to `peer`. Unless `is_full`, they name their values by digest.
    pub(super) fn resend_votes(&mut self, context: &mut Context, peer: PartyId, is_full: bool) {
        let votes = self.open_registers.iter().filter_map(|(key, register)| {
            let vote = register.instance.durable_votes.get(&context.party)?;
            Some((key.clone(), vote.clone()))
        });
        let votes = votes.collect();
        self.send_votes(context, PartySet::from_iter([peer]), votes, is_full);
    }

    pub(super) fn send_votes(
        &mut self,
        context: &mut Context,
        receivers: PartySet,
        mut votes: Vec<(RegisterKey, Vote)>,
        is_retry: bool,
    ) {
        votes.retain(|(key, vote)| {
            let is_urgent = || {
                vote.get_accepted_ballot().is_none()
                    && (self.open_registers.get(key))
                        .is_some_and(|register| register.has_urgent_receipt)
            };
            !self.vote_delay.delay_vote(context.now, key) || is_urgent()
        });
        let receivers = match is_retry {
            true => receivers,
            false => receivers - list_spared_parties(context),
        };
        for votes in split_pages(votes) {
            let delivery = select_delivery(votes.iter().map(|(_, vote)| get_value_length(vote)));
            let shorten_vote = |(key, vote)| match self.open_registers.get(&key) {
                Some(register) => (key, register.shorten_vote(vote)),
                None => (key, ShortVote::Whole(vote)),
            };
            let body = match is_retry {
                true => Body::RepeatedVotes(votes),
                false => Body::Votes(build_batch(votes.into_iter().map(shorten_vote).collect())),
            };
            self.send_body(context, receivers, body, delivery);
        }
    }

    /// Adds the new ones among `entries` to the log, and discards the state that they supersede.
    /// The caller has a proof of each removal.
    pub(super) fn learn_entries(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            if self.log.is_settled(&entry.subject) {
                continue;
            }
            let Entry { subject, value } = entry.clone();
            self.append_entry(entry);
            self.removals.claims.remove_settled(&self.log, &subject);
            match subject {
                Subject::Register(key) => {
                    self.open_registers.remove(&key);
                    self.discard_statements(&key, &value);
                    if value != MOVED {
                        self.events.push_back(RegisterEvent::Decided { key, value });
                    }
                }
                Subject::Group(group) => {
                    self.remove_entry(Subject::Archive(group.clone()));
                    let decisions = self.remove_group(&group);
                    self.events.push_back(RegisterEvent::Deleted {
                        group,
                        tombstone: value,
                        decisions,
                    });
                }
                Subject::Archive(group) => {
                    self.remove_group(&group);
                    self.events
                        .push_back(RegisterEvent::Archived { group, value });
                }
                Subject::Retirement(usable_epochs) => self.apply_retirement(&usable_epochs),
            }
        }
    }

    /// Removes the registers of `group` and of its subgroups, and returns their decisions.
    pub(super) fn remove_group(&mut self, group: &[u8]) -> Vec<(RegisterKey, Bytes)> {
        self.continuity.cancel_binding(group);
        self.unproven.discard_group(group);
        let mut decisions = Vec::new();
        for range in RegisterKey::list_group_ranges(group) {
            let decided = (self.log.iter_decisions(range.start.clone()))
                .take_while(|(key, _)| range.contains(key));
            decisions.extend(decided.map(|(key, value)| (key.clone(), value.clone())));
            for (key, _) in self.open_registers.extract_if(range, |_, _| true) {
                self.writer.mark_vote_dirty(key);
            }
        }
        for (key, _) in &decisions {
            self.remove_entry(Subject::Register(key.clone()));
        }
        decisions
    }

    pub(super) fn remove_entry(&mut self, subject: Subject) {
        self.log.remove_entry(&subject);
        self.writer.mark_dirty(RecordName::Subject(subject));
    }

    fn append_entry(&mut self, entry: Entry) {
        let name = RecordName::Subject(entry.subject.clone());
        self.writer.mark_dirty(name);
        self.log.insert_entry(self.log.get_end().sequence, entry);
    }

    fn open_register(&mut self, key: RegisterKey, max_count: usize) -> Option<&mut OpenRegister> {
        let has_capacity = self.open_registers.len() < max_count;
        match self.open_registers.entry(key) {
            btree_map::Entry::Vacant(_) if !has_capacity => None,
            entry => Some(entry.or_default()),
        }
    }
}

fn get_value_length(vote: &Vote) -> usize {
    vote.get_value().map_or(0, Bytes::len)
}

fn select_delivery(mut value_lengths: impl Iterator<Item = usize>) -> Delivery {
    if value_lengths.all(|length| length <= MAX_CONTROL_VALUE_BYTES) {
        return Delivery::Control;
    }
    Delivery::Bulk {
        class: TrafficClass::Live,
        priority: 0,
        tag: None,
    }
}
