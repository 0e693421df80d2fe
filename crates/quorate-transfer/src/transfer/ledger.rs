//! Decides which transfers of a queue get memory, so that no bank can keep it from the others.

use std::collections::BTreeMap;

use quorate_api::transfer::timeouts::EVIDENCE_LIFETIME;
use quorate_types::ids::BankId;
use quorate_types::time::Timestamp;

/// Transfers that take longer than a turn would hold the memory for minutes, so they have this much of their own.
const MAX_SLOW_BYTES: u64 = 256 << 20;
/// What one bank gets of that, and keeps in partial transfers.
const MAX_BANK_BYTES: u64 = MAX_SLOW_BYTES / 4;

#[derive(Clone, Copy, Default)]
pub(super) struct MemoryLimits {
    /// For the sizes of the admitted transfers. The deferred ones get half, and the others always have half.
    pub reserved_bytes: u64,
    /// For the complete transfers alone.
    pub held_bytes: u64,
    /// For the prefixes of abandoned transfers.
    pub idle_bytes: u64,
    /// This many banks get a transfer at any size, and this many deferred transfers fit at any size.
    pub min_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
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

/// The memory of one transfer.
#[derive(Clone, Copy)]
pub(super) struct Allocation {
    pub bank: BankId,
    pub is_deferred: bool,
    pub state: State,
    /// Whether it was admitted as the only transfer of a bank without an overdue one.
    pub is_first: bool,
    pub size_bytes: u64,
    pub received_bytes: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct LaneTotals {
    reserved_bytes: u64,
    reserved_count: u64,
    arriving_count: u64,
    first_count: u64,
    slow_count: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Totals {
    /// The prompt transfers, and the deferred ones.
    lanes: [LaneTotals; 2],
    held_bytes: u64,
    slow_bytes: u64,
    /// The prefixes of the transfers without a reservation, and of those of them that wait for one.
    idle_bytes: u64,
    waiting_bytes: u64,
}

/// Whether a waiting transfer gets memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Admission {
    Fits,
    /// That of another bank may.
    BankIsFull,
    /// No later transfer of the lane may pass it, or else a large one would wait for good.
    LaneIsFull,
}

#[derive(Default)]
pub(super) struct Ledger {
    pub limits: MemoryLimits,
    totals: Totals,
    /// The same for each bank that has any.
    bank_totals: BTreeMap<BankId, Totals>,
    /// When a transfer of each bank last exceeded its turn.
    overdue_times: BTreeMap<BankId, Timestamp>,
}

/// Adds `amount` to `total`, or subtracts it.
pub(super) fn adjust_total(total: &mut u64, amount: u64, is_added: bool) {
    match is_added {
        true => *total += amount,
        false => *total -= amount,
    }
}

impl Ledger {
    /// Adds `allocation` to all totals, or removes it from them.
    pub(super) fn count_allocation(&mut self, allocation: Allocation, is_added: bool) {
        let Allocation {
            state, size_bytes, ..
        } = allocation;
        let count = |total: &mut u64, amount| adjust_total(total, amount, is_added);
        let bank_totals = self.bank_totals.entry(allocation.bank).or_default();
        for totals in [&mut self.totals, &mut *bank_totals] {
            let lane = &mut totals.lanes[usize::from(allocation.is_deferred)];
            if matches!(state, State::Admitted(_) | State::Held) {
                count(&mut lane.reserved_bytes, size_bytes);
                count(&mut lane.reserved_count, 1);
                count(&mut lane.first_count, allocation.is_first.into());
            }
            match state {
                State::Idle => count(&mut totals.idle_bytes, allocation.received_bytes),
                State::Waiting => {
                    count(&mut totals.idle_bytes, allocation.received_bytes);
                    count(&mut totals.waiting_bytes, allocation.received_bytes);
                }
                State::Admitted(_) => count(&mut lane.arriving_count, 1),
                State::Slow => {
                    count(&mut lane.slow_count, 1);
                    count(&mut totals.slow_bytes, size_bytes);
                }
                State::Held if allocation.is_deferred => {}
                State::Held => count(&mut totals.held_bytes, size_bytes),
            }
        }
        if *bank_totals == Totals::default() {
            self.bank_totals.remove(&allocation.bank);
        }
    }

    fn get_bank_totals(&self, bank: BankId) -> Totals {
        self.bank_totals.get(&bank).copied().unwrap_or_default()
    }

    /// Returns whether the bank of `allocation` has no memory in its lane.
    pub(super) fn is_only_transfer(&self, allocation: Allocation) -> bool {
        let lane = self.get_bank_totals(allocation.bank).lanes[usize::from(allocation.is_deferred)];
        lane.reserved_count + lane.slow_count == 0
    }

    /// Returns the value for [`Allocation::is_first`].
    pub(super) fn is_first_transfer(&self, allocation: Allocation) -> bool {
        self.is_only_transfer(allocation) && !self.overdue_times.contains_key(&allocation.bank)
    }

    /// Returns whether the bank must complete its partial transfers before it starts the one of `allocation`.
    pub(super) fn has_many_prefixes(&self, allocation: Allocation) -> bool {
        allocation.received_bytes == 0
            && self.get_bank_totals(allocation.bank).waiting_bytes > self.limits.reserved_bytes / 2
    }

    /// The last quarter of a lane is for the banks that have no transfer arriving or overdue.
    pub(super) fn check_admission(&self, allocation: Allocation) -> Admission {
        let (limits, index) = (self.limits, usize::from(allocation.is_deferred));
        let lane = self.totals.lanes[index];
        let bank_lane = self.get_bank_totals(allocation.bank).lanes[index];
        let is_overdue = self.overdue_times.contains_key(&allocation.bank);
        let fits_limit = |limit_bytes: u64| {
            let size_bytes = lane.reserved_bytes + allocation.size_bytes;
            size_bytes <= limit_bytes / 2
                || (!allocation.is_deferred
                    && size_bytes + self.totals.lanes[1].reserved_bytes <= limit_bytes)
        };
        let has_room = fits_limit(limits.reserved_bytes)
            && (allocation.is_deferred || self.totals.held_bytes < limits.held_bytes);
        let has_spare_count = lane.first_count < limits.min_count;
        let min_count = match allocation.is_deferred && !is_overdue {
            true => limits.min_count,
            false => (bank_lane.slow_count == 0).into(),
        };
        if self.has_many_prefixes(allocation) {
            Admission::BankIsFull
        } else if lane.reserved_count < min_count
            || (has_spare_count && self.is_first_transfer(allocation))
        {
            Admission::Fits
        } else if !has_room {
            match has_spare_count || is_overdue {
                true => Admission::BankIsFull,
                false => Admission::LaneIsFull,
            }
        } else if (is_overdue || bank_lane.arriving_count > 0)
            && !fits_limit(limits.reserved_bytes / 4 * 3)
        {
            Admission::BankIsFull
        } else {
            Admission::Fits
        }
    }

    /// Records that a transfer of `bank` has exceeded its turn, and returns whether it may continue as [`State::Slow`].
    pub(super) fn record_overdue_transfer(&mut self, now: Timestamp, bank: BankId) -> bool {
        self.overdue_times.insert(bank, now);
        self.totals.slow_bytes < MAX_SLOW_BYTES
            && self.get_bank_totals(bank).slow_bytes < MAX_BANK_BYTES
    }

    pub(super) fn remove_expired_records(&mut self, now: Timestamp) {
        (self.overdue_times).retain(|_, time| now - *time < EVIDENCE_LIFETIME);
    }

    /// Returns whether the prefix of a transfer without a reservation must be dropped.
    pub(super) fn should_evict(&self, allocation: Allocation, is_abandoned: bool) -> bool {
        let other_bytes =
            self.get_bank_totals(allocation.bank).idle_bytes - allocation.received_bytes;
        (is_abandoned && self.totals.idle_bytes > self.limits.idle_bytes)
            || other_bytes > MAX_BANK_BYTES
    }

    /// Returns the sizes of the admitted transfers, without the slow ones.
    pub(super) fn get_reserved_bytes(&self) -> u64 {
        (self.totals.lanes.iter().map(|lane| lane.reserved_bytes)).sum()
    }

    pub(super) fn get_slow_bytes(&self) -> u64 {
        self.totals.slow_bytes
    }
}
