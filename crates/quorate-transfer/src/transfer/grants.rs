//! Decides which announced bytes may travel: in the order of their ranks, within a window, a cap per source and memory.
//!
//! The queue knows only ranks and sizes, so it can schedule any download.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::transfer::Rank;
use quorate_api::transfer::timeouts::{EVIDENCE_LIFETIME, QUERY_INTERVAL, TURN_TIMEOUT};
use quorate_types::ids::BankId;
use quorate_types::time::Timestamp;

/// No grant is smaller, unless it completes its transfer.
pub(super) const MIN_GRANT_BYTES: u64 = 512 << 10;
/// Transfers that arrive for longer than a turn would hold the memory for minutes, so they have this much of their own.
const MAX_SLOW_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Default)]
pub(super) struct GrantLimits {
    /// No transfer is admitted once this much is reserved. So one of any size gets its turn.
    pub memory_bytes: u64,
    /// Deferred transfers get half of that, but this many at any size.
    pub min_large_count: u64,
    /// The limit for the complete transfers alone.
    pub held_bytes: u64,
    /// The limit for granted bytes that have not arrived.
    pub window_bytes: u64,
    /// The same for one source, unless it has delivered more in the last second.
    pub source_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// No sender waits, and only what has arrived is in memory.
    Idle,
    Waiting,
    /// The whole size has been reserved since this time.
    Admitted(Timestamp),
    /// The same, in the memory of [`MAX_SLOW_BYTES`].
    Slow,
    /// It has arrived, and is in memory until its owner removes it.
    Held,
}

#[derive(Clone, Copy)]
struct Entry<Source> {
    bank: BankId,
    source: Source,
    state: State,
    size_bytes: u64,
    received_bytes: u64,
    granted_bytes: u64,
    /// When it last grew or got a grant, or else was asked for.
    active_at: Timestamp,
}

impl<Source> Entry<Source> {
    fn is_arriving(&self) -> bool {
        matches!(self.state, State::Admitted(_) | State::Slow)
    }

    /// Returns the index of the candidates that it belongs to. Within a lane, started transfers go first.
    fn find_class(&self, rank: Rank) -> Option<usize> {
        let is_candidate = self.state == State::Waiting
            || (self.is_arriving() && self.granted_bytes < self.size_bytes);
        is_candidate.then(|| 2 * usize::from(rank.is_deferred) + usize::from(!self.is_arriving()))
    }
}

#[derive(Clone, Copy, Default)]
struct SourceState {
    outstanding_bytes: u64,
    /// Decays so that it is about what arrived in the last second.
    recent_bytes: u64,
    /// Until this time the source has one grant at a time, because it has left one unused.
    distrusted_until: Timestamp,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Totals {
    /// By lane.
    reserved_bytes: [u64; 2],
    /// The transfers that the second of those counts.
    large_count: u64,
    reserved_count: u64,
    held_bytes: u64,
    slow_bytes: u64,
    idle_bytes: u64,
    buffered_bytes: u64,
    outstanding_bytes: u64,
}

pub(super) struct GrantQueue<Source> {
    pub limits: GrantLimits,
    entries: BTreeMap<Rank, Entry<Source>>,
    candidates: [BTreeSet<Rank>; 4],
    sources: BTreeMap<Source, SourceState>,
    totals: Totals,
    /// The same for each bank that has any.
    bank_totals: BTreeMap<BankId, Totals>,
}

impl<Source: Copy + Ord> GrantQueue<Source> {
    pub(super) fn new() -> Self {
        Self {
            limits: GrantLimits::default(),
            entries: BTreeMap::new(),
            candidates: Default::default(),
            sources: BTreeMap::new(),
            totals: Totals::default(),
            bank_totals: BTreeMap::new(),
        }
    }

    /// Adds `entry` to all summaries, or removes it from them.
    fn count_entry(&mut self, rank: Rank, entry: Entry<Source>, is_added: bool) {
        let count = |total: &mut u64, size_bytes| match is_added {
            true => *total += size_bytes,
            false => *total -= size_bytes,
        };
        let bank_totals = self.bank_totals.entry(entry.bank).or_default();
        for totals in [&mut self.totals, &mut *bank_totals] {
            let reserved_bytes = &mut totals.reserved_bytes[usize::from(rank.is_deferred)];
            match entry.state {
                State::Idle | State::Waiting => count(&mut totals.idle_bytes, entry.received_bytes),
                State::Admitted(_) => count(reserved_bytes, entry.size_bytes),
                State::Slow => count(&mut totals.slow_bytes, entry.size_bytes),
                State::Held => {
                    count(reserved_bytes, entry.size_bytes);
                    count(
                        &mut totals.held_bytes,
                        entry.size_bytes * u64::from(!rank.is_deferred),
                    );
                }
            }
            let is_reserved = matches!(entry.state, State::Admitted(_) | State::Held);
            count(
                &mut totals.large_count,
                u64::from(is_reserved && rank.is_deferred),
            );
            count(&mut totals.reserved_count, is_reserved.into());
            count(&mut totals.buffered_bytes, entry.received_bytes);
        }
        if *bank_totals == Totals::default() {
            self.bank_totals.remove(&entry.bank);
        }
        let outstanding_bytes = entry.granted_bytes.saturating_sub(entry.received_bytes);
        if outstanding_bytes > 0 {
            count(&mut self.totals.outstanding_bytes, outstanding_bytes);
            let source = self.sources.entry(entry.source).or_default();
            count(&mut source.outstanding_bytes, outstanding_bytes);
        }
        match entry.find_class(rank) {
            Some(class) if is_added => self.candidates[class].insert(rank),
            Some(class) => self.candidates[class].remove(&rank),
            None => false,
        };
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

    /// Records that `source` offers the transfer `rank`. A bank that `has_party` always gets memory for one small transfer.
    pub(super) fn request_grant(
        &mut self,
        now: Timestamp,
        rank: Rank,
        source: Source,
        (bank, has_party): (BankId, bool),
        size_bytes: u64,
    ) {
        self.entries.entry(rank).or_insert(Entry {
            bank,
            source,
            state: State::Idle,
            size_bytes,
            received_bytes: 0,
            granted_bytes: 0,
            active_at: now,
        });
        self.update_entry(rank, |entry| {
            entry.source = source;
            if matches!(entry.state, State::Idle | State::Waiting) {
                (entry.state, entry.active_at) = (State::Waiting, now);
            }
        });
        let has_none = self.get_bank_totals(bank).reserved_bytes[0] == 0;
        if has_party
            && has_none
            && !rank.is_deferred
            && self.is_waiting(rank)
            && !self.has_room(rank, Totals::default())
        {
            self.update_entry(rank, |entry| entry.state = State::Admitted(now));
        }
    }

    /// Records that no sender offers the transfer any longer. What has arrived stays.
    pub(super) fn withdraw_request(&mut self, rank: Rank) {
        self.update_entry(rank, |entry| {
            if entry.state != State::Held {
                (entry.state, entry.granted_bytes) = (State::Idle, entry.received_bytes);
            }
        });
    }

    pub(super) fn remove_entry(&mut self, rank: Rank) {
        if let Some(entry) = self.entries.remove(&rank) {
            self.count_entry(rank, entry, false);
        }
    }

    fn get_bank_totals(&self, bank: BankId) -> Totals {
        self.bank_totals.get(&bank).copied().unwrap_or_default()
    }

    /// Returns the bank that has reserved the most, if several of its transfers take over half of a limit.
    fn find_largest_bank(&self) -> Option<(BankId, Totals)> {
        let sum_bytes = |totals: &Totals| totals.reserved_bytes.iter().sum::<u64>();
        let (&bank, &totals) = self
            .bank_totals
            .iter()
            .max_by_key(|entry| sum_bytes(entry.1))?;
        let limit_bytes = self.limits.memory_bytes.min(self.limits.held_bytes);
        (totals.reserved_count > 1 && sum_bytes(&totals) > limit_bytes / 2)
            .then_some((bank, totals))
    }

    /// Returns whether the transfer fits. What the `largest` bank holds delays only that bank.
    fn has_memory(&self, rank: Rank, largest: Option<(BankId, Totals)>) -> bool {
        let other = largest.filter(|(bank, _)| self.entries[&rank].bank != *bank);
        self.has_room(
            rank,
            other.map_or_else(Totals::default, |(_, totals)| totals),
        )
    }

    /// Returns whether the lane of `rank` is below its limits, without `excluded`.
    fn has_room(&self, rank: Rank, excluded: Totals) -> bool {
        let (limits, totals) = (self.limits, self.totals);
        let [small_bytes, large_bytes] =
            [0, 1].map(|lane| totals.reserved_bytes[lane] - excluded.reserved_bytes[lane]);
        match rank.is_deferred {
            true => {
                large_bytes < limits.memory_bytes / 2
                    || totals.large_count - excluded.large_count < limits.min_large_count
            }
            false => {
                (small_bytes + large_bytes < limits.memory_bytes
                    || small_bytes < limits.memory_bytes / 2)
                    && totals.held_bytes - excluded.held_bytes < limits.held_bytes
            }
        }
    }

    /// Returns whether data of the transfer has memory. Data without a grant takes memory that no other transfer waits for.
    pub(super) fn admit_data(&mut self, now: Timestamp, rank: Rank) -> bool {
        if self.is_waiting(rank)
            && (self.has_room(rank, Totals::default())
                || self.has_memory(rank, self.find_largest_bank()))
        {
            self.update_entry(rank, |entry| entry.state = State::Admitted(now));
        }
        self.is_arriving(rank)
    }

    /// Records that a prefix of `received_bytes` has arrived.
    pub(super) fn record_arrival(&mut self, now: Timestamp, rank: Rank, received_bytes: u64) {
        let Some(entry) = self.entries.get(&rank) else {
            return;
        };
        if received_bytes > entry.received_bytes {
            let source = self.sources.entry(entry.source).or_default();
            source.recent_bytes += received_bytes - entry.received_bytes;
            source.distrusted_until = Timestamp::default();
            self.update_entry(rank, |entry| {
                (entry.received_bytes, entry.active_at) = (received_bytes, now);
                entry.granted_bytes = entry.granted_bytes.max(received_bytes);
                if received_bytes == entry.size_bytes {
                    entry.state = State::Held;
                }
            });
        }
    }

    /// Changes the memory of a complete transfer to `size_bytes`.
    pub(super) fn set_held_bytes(&mut self, rank: Rank, size_bytes: u64) {
        self.update_entry(rank, |entry| {
            (entry.size_bytes, entry.received_bytes, entry.granted_bytes) =
                (size_bytes, size_bytes, size_bytes);
        });
    }

    /// Grants what the limits allow, and returns the transfers whose grants have grown.
    pub(super) fn issue_grants(&mut self, now: Timestamp) -> Vec<Rank> {
        let mut ranks = Vec::new();
        for class in 0..self.candidates.len() {
            let mut start = std::ops::Bound::Unbounded;
            while self.totals.outstanding_bytes < self.limits.window_bytes
                && let Some((rank, room_bytes)) = self.find_candidate(now, class, start)
            {
                self.update_entry(rank, |entry| {
                    if !entry.is_arriving() {
                        entry.state = State::Admitted(now);
                    }
                    let end = (entry.granted_bytes).saturating_add(room_bytes.max(MIN_GRANT_BYTES));
                    (entry.granted_bytes, entry.active_at) = (end.min(entry.size_bytes), now);
                });
                ranks.push(rank);
                start = std::ops::Bound::Excluded(rank);
            }
        }
        ranks
    }

    /// Returns the first transfer of `class` after `start` that may get a grant, and the size of that.
    fn find_candidate(
        &self,
        now: Timestamp,
        class: usize,
        start: std::ops::Bound<Rank>,
    ) -> Option<(Rank, u64)> {
        let ranks = self.candidates[class].range((start, std::ops::Bound::Unbounded));
        let window_bytes = self.limits.window_bytes - self.totals.outstanding_bytes;
        let largest = std::cell::LazyCell::new(|| self.find_largest_bank());
        let has_room = |rank| {
            self.has_room(rank, Totals::default())
                || largest.is_some_and(|(_, totals)| self.has_room(rank, totals))
        };
        let ranks = (ranks.take_while(|&&rank| class.is_multiple_of(2) || has_room(rank))).filter(
            |&&rank| {
                class.is_multiple_of(2)
                    || self.has_room(rank, Totals::default())
                    || self.has_memory(rank, *largest)
            },
        );
        ranks.copied().find_map(|rank| {
            let source = self.sources.get(&self.entries[&rank].source);
            let source = source.copied().unwrap_or_default();
            let cap_bytes = match now < source.distrusted_until {
                true => 1,
                false => self.limits.source_bytes.max(source.recent_bytes),
            };
            let room_bytes = cap_bytes.saturating_sub(source.outstanding_bytes);
            (room_bytes > 0).then_some((rank, room_bytes.min(window_bytes)))
        })
    }

    /// Ends the turns that are over, and returns the idle transfers that it has removed for their memory.
    pub(super) fn sweep_entries(&mut self, now: Timestamp) -> Vec<Rank> {
        self.sources.retain(|_, source| {
            source.recent_bytes -= source.recent_bytes.div_ceil(4);
            source.outstanding_bytes + source.recent_bytes > 0 || now < source.distrusted_until
        });
        let is_overdue = |entry: &Entry<Source>| match entry.state {
            State::Admitted(time) => now - time >= TURN_TIMEOUT,
            State::Slow => now - entry.active_at >= TURN_TIMEOUT,
            State::Idle | State::Waiting => entry.received_bytes > 0,
            State::Held => false,
        };
        let overdue = self.entries.iter().filter(|(_, entry)| is_overdue(entry));
        let mut overdue = Vec::from_iter(overdue.map(|(&rank, &entry)| (rank, entry)));
        overdue.sort_by_key(|(_, entry)| entry.active_at);
        let mut evicted_ranks = Vec::new();
        for (rank, entry) in overdue {
            let is_stalled = now - entry.active_at >= TURN_TIMEOUT;
            let bank_totals = self.get_bank_totals(entry.bank);
            if matches!(entry.state, State::Idle | State::Waiting) {
                let is_abandoned =
                    entry.state == State::Idle && now - entry.active_at >= EVIDENCE_LIFETIME;
                if (is_abandoned && self.totals.idle_bytes > self.limits.memory_bytes)
                    || bank_totals.idle_bytes - entry.received_bytes > self.limits.memory_bytes
                {
                    self.remove_entry(rank);
                    evicted_ranks.push(rank);
                }
            } else if is_stalled {
                self.withdraw_request(rank);
                if entry.granted_bytes > entry.received_bytes {
                    let source = self.sources.entry(entry.source).or_default();
                    source.distrusted_until = now + EVIDENCE_LIFETIME;
                }
            } else if self.totals.slow_bytes < MAX_SLOW_BYTES
                && bank_totals.slow_bytes < MAX_SLOW_BYTES / 4
            {
                self.update_entry(rank, |entry| entry.state = State::Slow);
            }
        }
        evicted_ranks
    }

    pub(super) fn is_arriving(&self, rank: Rank) -> bool {
        self.entries.get(&rank).is_some_and(Entry::is_arriving)
    }

    pub(super) fn is_waiting(&self, rank: Rank) -> bool {
        (self.entries.get(&rank)).is_some_and(|entry| entry.state == State::Waiting)
    }

    pub(super) fn get_granted_bytes(&self, rank: Rank) -> u64 {
        self.entries
            .get(&rank)
            .map_or(0, |entry| entry.granted_bytes)
    }

    /// Returns the transfers that wait, arrive or are held, in their order.
    pub(super) fn iter_active_ranks(&self) -> impl Iterator<Item = Rank> {
        let entries = (self.entries.iter()).filter(|(_, entry)| entry.state != State::Idle);
        entries.map(|(&rank, _)| rank)
    }

    /// Returns the transfers that wait only for this queue or are arriving in good time, with their sources.
    pub(super) fn iter_expected_ranks(
        &self,
        now: Timestamp,
    ) -> impl Iterator<Item = (Rank, Source)> {
        let is_expected = move |entry: &Entry<Source>| match entry.state {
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

    pub(super) fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn get_buffered_bytes(&self) -> u64 {
        self.totals.buffered_bytes
    }

    /// Returns the sizes of the admitted transfers.
    pub(super) fn get_reserved_bytes(&self) -> u64 {
        self.totals.reserved_bytes.iter().sum::<u64>() + self.totals.slow_bytes
    }
}
