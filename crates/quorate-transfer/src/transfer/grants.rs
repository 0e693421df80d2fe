//! Decides which announced bytes may travel: in the order of their ranks, within a window, a cap per source and memory.
//!
//! The queue knows only ranks and sizes, so it can schedule any download.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use quorate_api::transfer::Rank;
use quorate_api::transfer::timeouts::{
    EVIDENCE_LIFETIME, QUERY_INTERVAL, REPORT_INTERVAL, TURN_TIMEOUT,
};
use quorate_types::ids::BankId;
use quorate_types::time::Timestamp;

use super::ledger::{Admission, Allocation, Ledger, State, adjust_total};

/// No grant within the window is smaller, unless it completes its transfer.
pub(super) const MIN_GRANT_BYTES: u64 = 512 << 10;
/// The smallest grant beyond the window.
const PROBE_GRANT_BYTES: u64 = 32 << 10;

#[derive(Clone, Copy, Default)]
pub(super) struct WindowLimits {
    /// For granted bytes that have not arrived.
    pub window_bytes: u64,
    /// The same for one source, unless it delivers more in a second.
    pub source_bytes: u64,
    /// The same for one transfer.
    pub transfer_bytes: u64,
    /// Whether slow senders may be filling the window. Every source then gets one grant beyond it.
    pub has_probes: bool,
}

#[derive(Clone, Copy)]
struct Entry<Source> {
    allocation: Allocation,
    source: Source,
    granted_bytes: u64,
    /// What it has in memory.
    buffered_bytes: u64,
    /// When it last grew or got a grant, or else was asked for.
    active_at: Timestamp,
}

/// The order of the grants: by lane, and within a lane the admitted transfers first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    is_deferred: bool,
    is_waiting: bool,
    rank: Rank,
}

impl<Source> Entry<Source> {
    fn is_arriving(&self) -> bool {
        matches!(self.allocation.state, State::Admitted(_) | State::Slow)
            && self.allocation.received_bytes < self.allocation.size_bytes
    }

    fn get_outstanding_bytes(&self) -> u64 {
        (self.granted_bytes).saturating_sub(self.allocation.received_bytes)
    }

    fn to_candidate(&self, rank: Rank) -> Option<Candidate> {
        let is_waiting = self.allocation.state == State::Waiting;
        (is_waiting || (self.is_arriving() && self.granted_bytes < self.allocation.size_bytes))
            .then_some(Candidate {
                is_deferred: rank.is_deferred,
                is_waiting,
                rank,
            })
    }
}

#[derive(Default)]
struct SourceState {
    candidates: BTreeSet<Candidate>,
    outstanding_bytes: u64,
    /// Decays so that it is about what arrived in the last second.
    recent_bytes: u64,
    /// The first and the last arrival of the current burst.
    burst: (Timestamp, Timestamp),
    /// Until this time the source has one grant at a time, because it has left one unused.
    distrusted_until: Timestamp,
}

impl SourceState {
    /// Returns what the source delivers in a second, also in the first second of a burst.
    fn estimate_rate(&self, now: Timestamp) -> u64 {
        let duration = (now - self.burst.0).clamp(REPORT_INTERVAL, QUERY_INTERVAL);
        (self.recent_bytes as f64 / duration.as_secs_f64()) as u64
    }
}

pub(super) struct GrantQueue<Source> {
    pub limits: WindowLimits,
    pub ledger: Ledger,
    /// How many times an arrived byte is in memory.
    copy_count: u64,
    entries: BTreeMap<Rank, Entry<Source>>,
    sources: BTreeMap<Source, SourceState>,
    /// The first candidate of each source, so that a source at its cap costs one step however many transfers it has.
    heads: BTreeMap<Candidate, Source>,
    /// The transfers that have a turn.
    arriving_ranks: BTreeSet<Rank>,
    outstanding_bytes: u64,
    buffered_bytes: u64,
}

impl<Source: Copy + Ord> GrantQueue<Source> {
    pub(super) fn new(copy_count: u64) -> Self {
        Self {
            limits: WindowLimits::default(),
            ledger: Ledger::default(),
            copy_count,
            entries: BTreeMap::new(),
            sources: BTreeMap::new(),
            heads: BTreeMap::new(),
            arriving_ranks: BTreeSet::new(),
            outstanding_bytes: 0,
            buffered_bytes: 0,
        }
    }

    /// Adds `entry` to all summaries, or removes it from them.
    fn count_entry(&mut self, rank: Rank, entry: Entry<Source>, is_added: bool) {
        self.ledger.count_allocation(entry.allocation, is_added);
        let source = self.sources.entry(entry.source).or_default();
        for total in [&mut self.outstanding_bytes, &mut source.outstanding_bytes] {
            adjust_total(total, entry.get_outstanding_bytes(), is_added);
        }
        adjust_total(&mut self.buffered_bytes, entry.buffered_bytes, is_added);
        match is_added && entry.is_arriving() {
            true => self.arriving_ranks.insert(rank),
            false => self.arriving_ranks.remove(&rank),
        };
        if let Some(candidate) = entry.to_candidate(rank) {
            if let Some(head) = source.candidates.first() {
                self.heads.remove(head);
            }
            match is_added {
                true => source.candidates.insert(candidate),
                false => source.candidates.remove(&candidate),
            };
            (self.heads).extend(source.candidates.first().map(|&head| (head, entry.source)));
        }
    }

    fn update_entry(&mut self, rank: Rank, update: impl FnOnce(&mut Entry<Source>)) {
        if let Some(entry) = self.entries.get_mut(&rank) {
            let previous = *entry;
            update(entry);
            let current = *entry;
            self.count_entry(rank, previous, false);
            self.count_entry(rank, current, true);
        }
    }

    fn find_waiting_allocation(&self, rank: Rank) -> Option<Allocation> {
        let allocation = self.entries.get(&rank)?.allocation;
        (allocation.state == State::Waiting).then_some(allocation)
    }

    /// Reserves the memory of the transfer if it is waiting and `should_admit` holds.
    fn admit_transfer(
        &mut self,
        now: Timestamp,
        rank: Rank,
        should_admit: impl FnOnce(&Ledger, Allocation) -> bool,
    ) {
        if let Some(allocation) = self.find_waiting_allocation(rank)
            && should_admit(&self.ledger, allocation)
        {
            let is_first = self.ledger.is_first_transfer(allocation);
            self.update_entry(rank, |entry| {
                (entry.allocation.state, entry.allocation.is_first) =
                    (State::Admitted(now), is_first);
            });
        }
    }

    /// Records that `source` offers the transfer `rank`. A bank that `has_party` always gets memory for one small transfer.
    pub(super) fn request_grant(
        &mut self,
        now: Timestamp,
        rank: Rank,
        source: Source,
        (bank, has_party): (BankId, bool),
        size_bytes: u64,
    ) {
        let entry = self.entries.entry(rank).or_insert(Entry {
            allocation: Allocation {
                bank,
                is_deferred: rank.is_deferred,
                state: State::Idle,
                is_first: false,
                size_bytes,
                received_bytes: 0,
            },
            source,
            granted_bytes: 0,
            buffered_bytes: 0,
            active_at: now,
        });
        if entry.is_arriving() && entry.source == source {
            return;
        }
        self.update_entry(rank, |entry| {
            entry.source = source;
            if matches!(entry.allocation.state, State::Idle | State::Waiting) {
                (entry.allocation.state, entry.active_at) = (State::Waiting, now);
            }
        });
        self.admit_transfer(now, rank, |ledger, allocation| {
            (has_party && !rank.is_deferred && ledger.is_only_transfer(allocation))
                && !ledger.has_many_prefixes(allocation)
                && ledger.check_admission(allocation) != Admission::Fits
        });
    }

    /// Records that no sender offers the transfer any longer. What has arrived stays.
    pub(super) fn withdraw_request(&mut self, rank: Rank) {
        self.update_entry(rank, |entry| {
            let allocation = &mut entry.allocation;
            if allocation.state == State::Waiting
                || allocation.received_bytes < allocation.size_bytes
            {
                (allocation.state, entry.granted_bytes) = (State::Idle, allocation.received_bytes);
            }
        });
    }

    pub(super) fn remove_entry(&mut self, rank: Rank) {
        if let Some(entry) = self.entries.remove(&rank) {
            self.count_entry(rank, entry, false);
        }
    }

    /// Returns whether data of the transfer has memory. Data without a grant takes memory that no other transfer waits for.
    pub(super) fn admit_data(&mut self, now: Timestamp, rank: Rank) -> bool {
        self.admit_transfer(now, rank, |ledger, allocation| {
            ledger.check_admission(allocation) == Admission::Fits
        });
        self.is_arriving(rank)
    }

    /// Records that a prefix of `received_bytes` has arrived.
    pub(super) fn record_arrival(&mut self, now: Timestamp, rank: Rank, received_bytes: u64) {
        let Some(entry) = self.entries.get(&rank) else {
            return;
        };
        if received_bytes > entry.allocation.received_bytes {
            let source = self.sources.entry(entry.source).or_default();
            source.recent_bytes += received_bytes - entry.allocation.received_bytes;
            source.distrusted_until = Timestamp::default();
            if now - std::mem::replace(&mut source.burst.1, now) > QUERY_INTERVAL {
                source.burst.0 = now;
            }
            let buffered_bytes = self.copy_count * received_bytes;
            self.update_entry(rank, |entry| {
                (entry.allocation.received_bytes, entry.active_at) = (received_bytes, now);
                entry.granted_bytes = entry.granted_bytes.max(received_bytes);
                entry.buffered_bytes = buffered_bytes;
                if received_bytes == entry.allocation.size_bytes {
                    entry.allocation.state = State::Held;
                }
            });
        }
    }

    /// Changes the reservation of a complete transfer to `size_bytes`, and its memory to `buffered_bytes`.
    pub(super) fn set_held_bytes(&mut self, rank: Rank, size_bytes: u64, buffered_bytes: u64) {
        self.update_entry(rank, |entry| {
            (entry.allocation.size_bytes, entry.allocation.received_bytes) =
                (size_bytes, size_bytes);
            (entry.granted_bytes, entry.buffered_bytes) = (size_bytes, buffered_bytes);
        });
    }

    /// Records that the complete transfer `rank` waits for something that its bank controls. That ends its turn in time.
    pub(super) fn record_blocked_transfer(&mut self, now: Timestamp, rank: Rank) {
        if let Some(entry) = self.entries.get(&rank)
            && now - entry.active_at >= TURN_TIMEOUT
            && (self.ledger).record_overdue_transfer(now, entry.allocation.bank)
        {
            self.update_entry(rank, |entry| entry.allocation.state = State::Slow);
        }
    }

    /// Grants what the limits allow, and returns the transfers whose grants have grown.
    pub(super) fn issue_grants(&mut self, now: Timestamp) -> Vec<Rank> {
        let mut ranks = Vec::new();
        // The candidates behind a source's head, which has got no grant.
        let mut successors = BTreeMap::new();
        let (mut start, mut full_lanes) = (Unbounded, [false; 2]);
        while self.outstanding_bytes < self.limits.window_bytes || self.limits.has_probes {
            let head = self.heads.range((start, Unbounded)).next();
            let successor = successors.range((start, Unbounded)).next();
            let Some((&candidate, &source)) = head.into_iter().chain(successor).min() else {
                break;
            };
            start = Excluded(candidate);
            let Some(room_bytes) = self.compute_source_room(now, source) else {
                continue;
            };
            let (rank, lane) = (candidate.rank, usize::from(candidate.is_deferred));
            let admission = match self.find_waiting_allocation(rank) {
                Some(_) if full_lanes[lane] => Admission::LaneIsFull,
                Some(allocation) => self.ledger.check_admission(allocation),
                None => Admission::Fits,
            };
            let mut skipped = candidate;
            match admission {
                Admission::Fits => {
                    self.admit_transfer(now, rank, |_, _| true);
                    ranks.extend(self.extend_grant(now, rank, room_bytes).then_some(rank));
                }
                Admission::BankIsFull => {}
                Admission::LaneIsFull => (full_lanes[lane], skipped.rank) = (true, Rank::LAST),
            }
            let mut later =
                (self.sources[&source].candidates).range((Excluded(skipped), Unbounded));
            successors.extend(later.next().map(|&next| (next, source)));
        }
        ranks
    }

    /// Returns the size of the next grant for `source`, if it may get one.
    fn compute_source_room(&self, now: Timestamp, source: Source) -> Option<u64> {
        let source = &self.sources[&source];
        let cap_bytes = match now < source.distrusted_until {
            true => 1,
            false => self.limits.source_bytes.max(source.estimate_rate(now)),
        };
        let window_bytes = (self.limits.window_bytes).saturating_sub(self.outstanding_bytes);
        match window_bytes.min(cap_bytes.saturating_sub(source.outstanding_bytes)) {
            0 => {
                (source.outstanding_bytes == 0).then(|| source.recent_bytes.max(PROBE_GRANT_BYTES))
            }
            room_bytes => Some(room_bytes.max(MIN_GRANT_BYTES)),
        }
    }

    /// Grants up to `room_bytes` more, and returns false if the transfer is at its cap.
    fn extend_grant(&mut self, now: Timestamp, rank: Rank, room_bytes: u64) -> bool {
        let entry = &self.entries[&rank];
        let cap_bytes =
            (self.limits.transfer_bytes).max(self.sources[&entry.source].estimate_rate(now));
        let added_bytes = match cap_bytes.saturating_sub(entry.get_outstanding_bytes()) {
            0 => return false,
            size_bytes => size_bytes.max(MIN_GRANT_BYTES).min(room_bytes),
        };
        self.update_entry(rank, |entry| {
            let end = entry.granted_bytes.saturating_add(added_bytes);
            (entry.granted_bytes, entry.active_at) = (end.min(entry.allocation.size_bytes), now);
        });
        true
    }

    /// Takes the memory from the transfers that have stalled for a turn, and moves those that are slow.
    pub(super) fn end_turns(&mut self, now: Timestamp) {
        let is_overdue = |rank: &&Rank| match self.entries[rank].allocation.state {
            State::Admitted(time) => now - time >= TURN_TIMEOUT,
            _ => true,
        };
        for rank in Vec::from_iter(self.arriving_ranks.iter().filter(is_overdue).copied()) {
            let entry = self.entries[&rank];
            let may_continue = (self.ledger).record_overdue_transfer(now, entry.allocation.bank);
            if now - entry.active_at >= TURN_TIMEOUT {
                self.withdraw_request(rank);
                if entry.get_outstanding_bytes() > 0 {
                    let source = self.sources.entry(entry.source).or_default();
                    source.distrusted_until = now + EVIDENCE_LIFETIME;
                }
            } else if may_continue && entry.allocation.state != State::Slow {
                self.update_entry(rank, |entry| entry.allocation.state = State::Slow);
            }
        }
    }

    /// Ages the measurements, and returns the partial transfers that it has removed for their memory.
    pub(super) fn sweep_entries(&mut self, now: Timestamp) -> Vec<Rank> {
        self.sources.retain(|_, source| {
            source.recent_bytes -= source.recent_bytes.div_ceil(4);
            source.outstanding_bytes + source.recent_bytes > 0
                || now < source.distrusted_until
                || !source.candidates.is_empty()
        });
        self.ledger.remove_expired_records(now);
        let partial = self.entries.iter().filter(|(_, entry)| {
            matches!(entry.allocation.state, State::Idle | State::Waiting)
                && entry.allocation.received_bytes > 0
        });
        let mut partial = Vec::from_iter(partial.map(|(&rank, &entry)| (rank, entry)));
        partial.sort_by_key(|(_, entry)| entry.active_at);
        let mut evicted_ranks = Vec::new();
        for (rank, entry) in partial {
            let is_abandoned =
                entry.allocation.state == State::Idle && now - entry.active_at >= EVIDENCE_LIFETIME;
            if self.ledger.should_evict(entry.allocation, is_abandoned) {
                self.remove_entry(rank);
                evicted_ranks.push(rank);
            }
        }
        evicted_ranks
    }

    pub(super) fn is_arriving(&self, rank: Rank) -> bool {
        self.arriving_ranks.contains(&rank)
    }

    pub(super) fn get_granted_bytes(&self, rank: Rank) -> u64 {
        self.entries
            .get(&rank)
            .map_or(0, |entry| entry.granted_bytes)
    }

    /// Returns the transfers that wait, arrive or are held, in their order.
    pub(super) fn iter_active_ranks(&self) -> impl Iterator<Item = Rank> {
        let entries = self.entries.iter();
        entries.filter_map(|(&rank, entry)| (entry.allocation.state != State::Idle).then_some(rank))
    }

    /// Returns the transfers that wait only for this queue or are arriving in good time, with their sources.
    pub(super) fn iter_expected_ranks(
        &self,
        now: Timestamp,
    ) -> impl Iterator<Item = (Rank, Source)> {
        let is_expected = move |entry: &Entry<Source>| match entry.allocation.state {
            State::Waiting => (self.sources.get(&entry.source))
                .is_none_or(|source| source.outstanding_bytes == 0 || source.recent_bytes > 0),
            State::Admitted(_) => now - entry.active_at < QUERY_INTERVAL,
            State::Held => true,
            State::Idle | State::Slow => false,
        };
        let entries = self
            .entries
            .iter()
            .filter(move |(_, entry)| is_expected(entry));
        entries.map(|(&rank, entry)| (rank, entry.source))
    }

    /// Returns the number of sources that wait, or have sent in the last seconds.
    pub(super) fn count_sources(&self) -> usize {
        self.sources.len()
    }

    pub(super) fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn get_buffered_bytes(&self) -> u64 {
        self.buffered_bytes
    }
}
