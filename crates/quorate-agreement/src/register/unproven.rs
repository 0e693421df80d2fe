//! The values that peers vote for or report as decided, until this party has a proof that they are legitimate.
//!
//! The owner's [`ProofRule`] selects the values that need one. A value is proven at this party if it has
//! proposed or supported that value itself, if its owner has admitted it, or if it has t+1 *witnesses*, one of
//! which has had a proof. Until then:
//!
//! - An endorsement counts only as a reservation, which no party copies.
//! - An acceptance or a decision is deferred like a delayed message. Its sender's log does not count as read,
//!   under the rules for an [unproven removal](super::removal).
//!
//! In some registers, a decision also needs [witnesses](super::witnesses) of its own.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use quorate_component::peers::timeouts::PULL_INTERVAL;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::{TICK_INTERVAL, Timestamp, scale_timeout};
use rand::seq::IteratorRandom;

use super::context::Context;
use super::log::{Entry, Subject};
use super::vote::{MOVED, ProposalKind, Vote};
use super::{RegisterEvent, RegisterKey, Registers};

/// No further votes or entries are read from a peer whose deferred ones have this size.
const MAX_BYTES_PER_PEER: usize = 64 << 20;
/// The memory of a deferred vote or decision besides its value.
const OVERHEAD_BYTES: usize = 400;

/// In which of a peer's statements a value needs a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofRequirement {
    /// In none.
    Never,
    /// In all but the endorsement of an end, which spreads only after t+1 parties.
    ExceptEndorsedEnd,
    /// In all but the endorsement of a stored value, which no party copies.
    ExceptEndorsedReceipt,
    /// In all.
    Always,
}

/// Returns the requirement for a value in a register.
pub type ProofRule = fn(&RegisterKey, &[u8]) -> ProofRequirement;

/// What a peer has stated about one register.
#[derive(Clone)]
enum Statement {
    Decision(Bytes),
    DurableVote(Vote),
    /// A vote in a sync answer, which may not be durable.
    SyncVote(Vote),
}

impl Statement {
    fn get_vote(&self) -> Option<&Vote> {
        match self {
            Self::Decision(_) => None,
            Self::DurableVote(vote) | Self::SyncVote(vote) => Some(vote),
        }
    }

    fn get_value(&self) -> Option<&Bytes> {
        match self {
            Self::Decision(value) => Some(value),
            _ => self.get_vote()?.get_value(),
        }
    }

    fn is_endorsement(&self) -> bool {
        (self.get_vote()).is_some_and(|vote| vote.get_endorsement().is_some())
    }

    /// Returns whether this statement replaces the `earlier` one of the same peer.
    fn supersedes(&self, earlier: &Self) -> bool {
        match (self.get_vote(), earlier.get_vote()) {
            (Some(vote), Some(earlier_vote)) => {
                vote.is_newer_than(earlier_vote)
                    || (vote == earlier_vote && matches!(self, Self::DurableVote(_)))
            }
            (vote, _) => vote.is_none(),
        }
    }
}

/// The deferred statements of one peer.
#[derive(Default)]
struct PeerUsage {
    size_bytes: usize,
    /// The number of its acceptances and decisions.
    blocking_count: usize,
}

#[derive(Default)]
pub(super) struct UnprovenValues {
    rule: Option<ProofRule>,
    statements: BTreeMap<(RegisterKey, PartyId), Statement>,
    usage_by_peer: BTreeMap<PartyId, PeerUsage>,
    /// The groups that get a [`RegisterEvent::ValuesClaimed`].
    unreviewed_groups: BTreeSet<Bytes>,
    is_full_review_due: bool,
    next_review_at: Timestamp,
    /// The end of the pause after all of `unreviewed_groups` were last reviewed.
    paused_until: Timestamp,
    has_new_decisions: bool,
    has_released_any: bool,
}

impl UnprovenValues {
    /// Returns the peers that have a deferred acceptance or decision.
    pub(super) fn list_holders(&self) -> PartySet {
        (self.usage_by_peer.iter())
            .filter_map(|(&peer, usage)| (usage.blocking_count > 0).then_some(peer))
            .collect()
    }

    pub(super) fn has_capacity(&self, peer: PartyId) -> bool {
        (self.usage_by_peer.get(&peer)).is_none_or(|usage| usage.size_bytes < MAX_BYTES_PER_PEER)
    }

    /// Returns whether the classic ballot that `own_vote` has promised has an unproven value, so that this
    /// party need not wait for it.
    pub(super) fn blocks_ballot(&self, key: &RegisterKey, own_vote: &Vote) -> bool {
        own_vote.promised.round > 0
            && own_vote.get_acceptance().is_none()
            && (self.iter_statements(key))
                .filter_map(|(_, statement)| statement.get_vote()?.get_accepted_ballot())
                .any(|ballot| ballot == own_vote.promised)
    }

    /// Drops the votes of `peer`, which has a new incarnation.
    pub(super) fn discard_votes(&mut self, peer: PartyId) {
        let names = (self.statements.iter())
            .filter(|((_, sender), statement)| *sender == peer && statement.get_vote().is_some());
        for name in Vec::from_iter(names.map(|(name, _)| name.clone())) {
            self.remove_statement(&name);
        }
    }

    /// Drops the statements about `group` and its subgroups.
    pub(super) fn discard_group(&mut self, group: &[u8]) {
        for keys in RegisterKey::list_group_ranges(group) {
            let names = (self.statements).range((keys.start, PartyId(0))..(keys.end, PartyId(0)));
            for name in Vec::from_iter(names.map(|(name, _)| name.clone())) {
                self.remove_statement(&name);
            }
        }
    }

    fn iter_statements(&self, key: &RegisterKey) -> impl Iterator<Item = (PartyId, &Statement)> {
        (self.statements)
            .range((key.clone(), PartyId(0))..=(key.clone(), PartyId(u8::MAX)))
            .map(|((_, peer), statement)| (*peer, statement))
    }

    /// Returns whether `statement` is kept.
    fn insert_statement(&mut self, key: &RegisterKey, peer: PartyId, statement: Statement) -> bool {
        let name = (key.clone(), peer);
        let is_kept =
            (self.statements.get(&name)).is_none_or(|earlier| statement.supersedes(earlier));
        if is_kept {
            self.remove_statement(&name);
            self.update_usage(peer, &statement, 1);
            self.unreviewed_groups.insert(key.group.clone());
            self.statements.insert(name, statement);
        }
        is_kept
    }

    fn remove_statement(&mut self, name: &(RegisterKey, PartyId)) -> Option<Statement> {
        let statement = self.statements.remove(name)?;
        self.update_usage(name.1, &statement, -1);
        Some(statement)
    }

    /// Removes and returns the statements about `key` for which `is_selected` holds.
    fn take_statements(
        &mut self,
        key: &RegisterKey,
        is_selected: impl Fn(&Statement) -> bool,
    ) -> Vec<(PartyId, Statement)> {
        if self.statements.is_empty() {
            return Vec::new();
        }
        let peers = (self.iter_statements(key)).filter(|(_, statement)| is_selected(statement));
        let peers = Vec::from_iter(peers.map(|(peer, _)| peer));
        self.has_released_any |= !peers.is_empty();
        (peers.into_iter())
            .filter_map(|peer| Some((peer, self.remove_statement(&(key.clone(), peer))?)))
            .collect()
    }

    fn update_usage(&mut self, peer: PartyId, statement: &Statement, increment: isize) {
        let usage = self.usage_by_peer.entry(peer).or_default();
        let receipt_bytes = (statement.get_vote()).map_or(0, |vote| size_of_val(&*vote.receipts));
        let size_bytes = statement.get_value().map_or(0, Bytes::len) + receipt_bytes;
        usage.size_bytes = (usage.size_bytes)
            .wrapping_add_signed(increment * (size_bytes + OVERHEAD_BYTES) as isize);
        if !statement.is_endorsement() {
            usage.blocking_count = usage.blocking_count.wrapping_add_signed(increment);
        }
    }
}

impl Registers {
    /// Defines which values need a proof. The owner calls it before the first event.
    pub fn set_proof_rule(&mut self, rule: ProofRule) {
        self.unproven.rule = Some(rule);
    }

    /// Returns the values in `group` that peers have stated, and that lack a proof.
    pub fn list_unproven_values(&self, group: &[u8]) -> Vec<(RegisterKey, Bytes)> {
        let mut values = self.list_deferred_values(group);
        values.retain(|(_, value)| *value != MOVED);
        values
    }

    /// Returns whether a peer has accepted or decided the unproven `value` in the register `key`. Unlike an
    /// endorsement, that can block a sync, so its proof must not depend on a synced quorum.
    pub(super) fn has_deferred_acceptance(&self, key: &RegisterKey, value: &[u8]) -> bool {
        self.unproven.iter_statements(key).any(|(_, statement)| {
            !statement.is_endorsement() && statement.get_value().is_some_and(|other| other == value)
        })
    }

    /// Counts the peers' statements of `value` in the register `key`, which the owner has verified.
    /// A decision that needs witnesses is then only plausible.
    pub fn admit_value(&mut self, key: &RegisterKey, value: &Bytes) {
        let needs_witnesses = self.needs_witnesses(key, value);
        self.release_statements(key, value, !needs_witnesses);
        if needs_witnesses {
            self.review_decision(key, value, PartySet::default());
            self.admit_plausible_value(key, value);
        }
    }

    /// Returns the peers with a deferred decision of `value` in the register `key`, and the parties whose
    /// known votes have accepted it.
    pub(super) fn list_known_witnesses(
        &self,
        key: &RegisterKey,
        value: &Bytes,
    ) -> (PartySet, PartySet) {
        let (mut deciders, mut acceptors) = (PartySet::default(), PartySet::default());
        let counted_votes = (self.open_registers.get(key).into_iter())
            .flat_map(|register| &register.instance.durable_votes)
            .map(|(&party, vote)| (party, Some(vote)));
        let statements = (self.unproven.iter_statements(key))
            .filter(|(_, statement)| statement.get_value() == Some(value))
            .map(|(peer, statement)| (peer, statement.get_vote()));
        for (party, vote) in counted_votes.chain(statements) {
            match vote {
                None => _ = deciders.insert(party),
                Some(vote) if vote.get_accepted_value() == Some(value) => {
                    _ = acceptors.insert(party)
                }
                Some(_) => {}
            }
        }
        (deciders, acceptors)
    }

    /// Counts the deferred votes for `value` in the register `key`, and with `includes_decisions` its decisions.
    pub(super) fn release_statements(
        &mut self,
        key: &RegisterKey,
        value: &Bytes,
        includes_decisions: bool,
    ) {
        let is_released = |statement: &Statement| {
            statement.get_value() == Some(value)
                && (includes_decisions || statement.get_vote().is_some())
        };
        for (peer, statement) in self.unproven.take_statements(key, is_released) {
            match statement {
                _ if self.log.find_outcome(key).is_some() => {}
                Statement::Decision(value) => {
                    let subject = Subject::Register(key.clone());
                    self.learn_entries([Entry { subject, value }]);
                }
                Statement::DurableVote(vote) => {
                    self.recover_vote(key, &vote);
                    self.record_vote(key.clone(), peer, vote);
                }
                Statement::SyncVote(vote) => self.recover_vote(key, &vote),
            }
        }
    }

    /// Repeats [`RegisterEvent::ValuesClaimed`] for all groups, because the owner can now verify more values.
    pub fn review_unproven_values(&mut self) {
        self.unproven.is_full_review_due = true;
    }

    /// Returns whether this party has proposed a value for the undecided register `key`, or supports one.
    pub fn has_own_value(&self, key: &RegisterKey) -> bool {
        self.open_registers.get(key).is_some_and(|register| {
            let instance = &register.instance;
            instance.proposal.is_some() || instance.vote.get_supported_value().is_some()
        })
    }

    /// Counts the durable `vote` of `peer` on a register that has no outcome, as far as it is proven.
    pub(super) fn record_peer_vote(&mut self, key: RegisterKey, peer: PartyId, vote: Vote) {
        if let Some(vote) = self.filter_vote(&key, peer, vote, Statement::DurableVote) {
            self.record_vote(key.clone(), peer, vote);
            self.admit_proven_values(&key);
        }
    }

    /// Returns the proven part of a `vote` in the sync answer of `peer`, which includes its promise.
    pub(super) fn filter_sync_vote(
        &mut self,
        key: &RegisterKey,
        peer: PartyId,
        vote: Vote,
    ) -> Vote {
        let promise = Vote {
            promised: vote.promised,
            ..Vote::default()
        };
        (self.filter_vote(key, peer, vote, Statement::SyncVote)).unwrap_or(promise)
    }

    /// Learns the decision that `peer` reports, or defers it.
    pub(super) fn learn_peer_decision(&mut self, context: &Context, peer: PartyId, entry: Entry) {
        let Subject::Register(key) = &entry.subject else {
            return;
        };
        if self.log.is_settled(&entry.subject) {
            return;
        }
        let needs_witnesses = self.needs_witnesses(key, &entry.value);
        if (!needs_witnesses && self.get_requirement(key, &entry.value) == ProofRequirement::Never)
            || self.removals.claims.trusted_holders.contains(peer)
        {
            return self.learn_entries([entry]);
        }
        let statement = Statement::Decision(entry.value.clone());
        // An inquiry asks the other peers without reading their logs.
        self.unproven.has_new_decisions |=
            self.unproven.insert_statement(key, peer, statement) && !needs_witnesses;
        self.review_value(key, &entry.value, self.list_lost_witnesses(context.party));
    }

    /// Admits `value` in the register `key` if it is proven. Returns false if it needs the owner's verification.
    fn review_value(
        &mut self,
        key: &RegisterKey,
        value: &Bytes,
        damaged_parties: PartySet,
    ) -> bool {
        let is_proven = self.get_requirement(key, value) == ProofRequirement::Never
            || self.is_proven(key, value, damaged_parties);
        if is_proven {
            self.admit_value(key, value);
        }
        if self.needs_witnesses(key, value) {
            self.review_decision(key, value, damaged_parties);
        }
        is_proven
    }

    /// Drops the statements about `key`, which has decided `value`.
    pub(super) fn discard_statements(&mut self, key: &RegisterKey, value: &Bytes) {
        for (peer, statement) in self.unproven.take_statements(key, |_| true) {
            if matches!(statement, Statement::Decision(other) if other != value) {
                self.record_conflict(peer, key);
            }
        }
    }

    /// Admits the values in the register `key` that need no verification by the owner.
    pub(super) fn admit_proven_values(&mut self, key: &RegisterKey) {
        if self.unproven.statements.is_empty() {
            return;
        }
        let values = (self.unproven.iter_statements(key))
            .filter_map(|(_, statement)| statement.get_value())
            .dedup()
            .unique()
            .filter(|value| self.is_proven(key, value, PartySet::default()));
        for value in Vec::from_iter(values.cloned()) {
            self.admit_value(key, &value);
        }
    }

    /// Schedules the periodic review, and asks further peers to witness the new decisions.
    pub(super) fn poll_review_timer(&mut self, context: &mut Context) {
        let unproven = &mut self.unproven;
        let has_new_decisions = std::mem::take(&mut unproven.has_new_decisions);
        if unproven.statements.is_empty() {
            return;
        }
        if context.now >= unproven.next_review_at {
            (unproven.next_review_at, unproven.is_full_review_due) =
                (context.now + PULL_INTERVAL, true);
        }
        let holders = unproven.list_holders();
        if has_new_decisions
            && !holders.is_empty()
            && self.is_synced()
            && !self.catch_up.streams.is_streaming()
        {
            let peers = (context.responsive_peers - holders).iter();
            for peer in peers.choose_multiple(&mut self.entropy, self.quorums.default_count) {
                self.send_pull_request(context, peer);
            }
        }
    }

    /// Admits the proven values in the groups that need a review, until one of them needs the owner. A review reads
    /// all statements of a group, and each message adds some, so a large cluster pauses between two.
    pub(super) fn advance_review(&mut self, context: &mut Context) {
        let unproven = &mut self.unproven;
        if unproven.unreviewed_groups.is_empty() && std::mem::take(&mut unproven.is_full_review_due)
        {
            let groups = unproven.statements.keys().map(|(key, _)| &key.group);
            unproven.unreviewed_groups = groups.dedup().cloned().collect();
        }
        while self.events.is_empty()
            && context.now >= self.unproven.paused_until
            && let Some(group) = self.unproven.unreviewed_groups.pop_first()
        {
            if self.unproven.unreviewed_groups.is_empty() {
                let pause = scale_timeout(TICK_INTERVAL, context.peers.len() + 1) - TICK_INTERVAL;
                self.unproven.paused_until = context.now + pause;
            }
            let (damaged_parties, mut needs_owner) =
                (self.list_lost_witnesses(context.party), false);
            for (key, value) in self.list_deferred_values(&group) {
                needs_owner |= !self.review_value(&key, &value, damaged_parties);
            }
            (self.events).extend(needs_owner.then_some(RegisterEvent::ValuesClaimed { group }));
        }
        if self.events.is_empty() && std::mem::take(&mut self.unproven.has_released_any) {
            self.finish_proven_reads(context);
        }
    }

    fn list_deferred_values(&self, group: &[u8]) -> Vec<(RegisterKey, Bytes)> {
        if self.unproven.statements.is_empty() {
            return Vec::new();
        }
        let [keys, _] = RegisterKey::list_group_ranges(group);
        (self.unproven.statements)
            .range((keys.start, PartyId(0))..(keys.end, PartyId(0)))
            .filter_map(|((key, _), statement)| Some((key, statement.get_value()?)))
            .dedup()
            .unique()
            .map(|(key, value)| (key.clone(), value.clone()))
            .collect()
    }

    fn get_requirement(&self, key: &RegisterKey, value: &Bytes) -> ProofRequirement {
        match self.unproven.rule {
            None => ProofRequirement::Never,
            Some(_) if *value == MOVED => ProofRequirement::Always,
            Some(rule) => rule(key, value),
        }
    }

    /// Defers `vote` if it lacks a proof, and returns the part of it that counts now.
    fn filter_vote(
        &mut self,
        key: &RegisterKey,
        peer: PartyId,
        vote: Vote,
        build_statement: fn(Vote) -> Statement,
    ) -> Option<Vote> {
        let kind = vote.get_endorsement().map(|(proposal, _)| proposal.kind);
        let needs_proof = |value: &&Bytes| match self.get_requirement(key, value) {
            ProofRequirement::Never => false,
            ProofRequirement::ExceptEndorsedEnd if kind == Some(ProposalKind::End) => false,
            ProofRequirement::ExceptEndorsedReceipt if kind == Some(ProposalKind::Stored) => false,
            _ => !self.is_proven(key, value, PartySet::default()),
        };
        let Some(value) = vote.get_value().filter(needs_proof).cloned() else {
            return Some(vote);
        };
        // A deferred acceptance in a sync answer is within the limit that admitted its message.
        let statement = build_statement(vote.clone());
        if matches!(statement, Statement::SyncVote(_)) || self.unproven.has_capacity(peer) {
            self.unproven.insert_statement(key, peer, statement);
        }
        if self.is_proven(key, &value, PartySet::default()) {
            self.admit_value(key, &value);
            return None;
        }
        vote.restrict_unproven()
    }

    /// Returns whether `value` is proven in the register `key`. Each of `damaged_parties` beyond t may have
    /// been a witness of which no other is left.
    pub(super) fn is_proven(
        &self,
        key: &RegisterKey,
        value: &Bytes,
        damaged_parties: PartySet,
    ) -> bool {
        let instance = self
            .open_registers
            .get(key)
            .map(|register| &register.instance);
        let is_supporting = |vote: &Vote| vote.get_supported_value() == Some(value);
        if instance.is_some_and(|instance| {
            is_supporting(&instance.vote)
                || (instance.proposal.as_ref()).is_some_and(|proposal| proposal.value == value)
        }) || (*value == MOVED && self.seal.covers_key(key) && self.is_sealed())
        {
            return true;
        }
        let digest = std::cell::LazyCell::new(|| Digest::from_bytes(value));
        let has_receipt =
            |vote: &Vote| !vote.receipts.is_empty() && vote.receipts.contains(&digest);
        if instance.is_some_and(|instance| has_receipt(&instance.vote)) {
            return true;
        }
        let voters = (instance.iter().flat_map(|instance| &instance.durable_votes)).filter_map(
            |(&party, vote)| (is_supporting(vote) || has_receipt(vote)).then_some(party),
        );
        let claimants = self.unproven.iter_statements(key).filter(|(_, statement)| {
            statement.get_value() == Some(value) && statement.get_vote().is_none_or(is_supporting)
        });
        let witnesses = PartySet::from_iter(voters.chain(claimants.map(|(peer, _)| peer)));
        witnesses.len() >= self.quorums.default_count
            || (!witnesses.is_empty()
                && (witnesses | damaged_parties).len() >= self.quorums.vote_count)
    }

    /// Applies a peer's admitted `vote` as its sync answer would have. After the sync, only its ballots matter.
    fn recover_vote(&mut self, key: &RegisterKey, vote: &Vote) {
        let is_synced = self.is_synced();
        let Some(register) = self.open_peer_register(key.clone()) else {
            return;
        };
        let (earlier_vote, own_vote) =
            (register.instance.vote.clone(), &mut register.instance.vote);
        match is_synced {
            true => own_vote.adopt_ballots(vote),
            false => own_vote.recover_from(vote),
        }
        if is_synced && *own_vote != earlier_vote {
            self.writer.mark_vote_dirty(key.clone());
            self.changed_keys.insert(key.clone());
        }
    }
}
