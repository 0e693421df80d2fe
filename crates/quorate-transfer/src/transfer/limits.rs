//! The memory and the windows that the grants of a party may use.

use quorate_api::trace::Usage;
use quorate_api::transfer::timeouts::{COPY_QUEUE_DELAY, RELAY_QUEUE_DELAY};
use quorate_types::time::Timestamp;

/// A bundle is in memory as its payload, and unpacked until it is written.
pub(super) const COPY_COUNT: u64 = 2;
/// With less in a queue, small bundles would leave even a slow link idle between their receipts.
const MIN_QUEUE_BYTES: u64 = 256 << 10;
/// The eighths of the memory that the copies, the own bank's uploads and those of other banks get whatever the others hold.
const GUARANTEED_EIGHTHS: [u64; 3] = [3, 1, 1];
/// For each party, this much of interrupted transfers can be resumed at any limit.
const MIN_IDLE_BYTES: u64 = 512 << 10;
const MAX_MEMORY_BYTES: u64 = 512 << 20;
/// What a party grants before it has seen anything arrive.
pub(super) const MIN_WINDOW_BYTES: u64 = 2 << 20;
/// A second of a link of 500 Mbit/s.
const MAX_WINDOW_BYTES: u64 = 64 << 20;
/// The window at 64 Mbit/s. With a smaller one, the senders may be slower than this party's link.
pub(super) const FAST_WINDOW_BYTES: u64 = 5 << 20;
/// The window covers this many periods of [`RELAY_QUEUE_DELAY`], and so grows by this factor per round trip.
const WINDOW_GAIN: u64 = 8;
/// The event loop of a party that waits for a slow link has a far lower load, and one that lacks CPU time about 0.6.
const MIN_BUSY_FRACTION: f64 = 0.4;
/// 50 Mbit/s, which is twice the rate of a slow link.
const MIN_FAST_RATE: f64 = 6_250_000.0;

/// The memory that bundles in transit may take, with all their copies.
#[derive(Clone, Copy)]
pub struct TransferLimits {
    /// What they get whatever else the party holds.
    pub guaranteed_bytes: u64,
    /// What the rest of the budget leaves.
    pub available_bytes: u64,
}

impl Default for TransferLimits {
    fn default() -> Self {
        Self {
            guaranteed_bytes: 0,
            available_bytes: COPY_COUNT * MAX_MEMORY_BYTES,
        }
    }
}

impl TransferLimits {
    /// Returns the limit for the sizes of all payloads.
    fn get_payload_bytes(self) -> u64 {
        (self.available_bytes.max(self.guaranteed_bytes) / COPY_COUNT).min(MAX_MEMORY_BYTES)
    }

    /// Returns the limit for each queue, from what each has `reserved_sizes`. A queue may use what the others leave.
    pub(super) fn divide_memory(self, reserved_sizes: [u64; 3]) -> [u64; 3] {
        let total_bytes = self.get_payload_bytes();
        let min_sizes = GUARANTEED_EIGHTHS.map(|count| total_bytes / 8 * count);
        let sizes: [_; 3] =
            std::array::from_fn(|index| min_sizes[index].max(reserved_sizes[index]));
        std::array::from_fn(|index| {
            let other_bytes = sizes.iter().sum::<u64>() - sizes[index];
            (total_bytes
                .saturating_sub(other_bytes)
                .max(min_sizes[index]))
            .max(MIN_QUEUE_BYTES)
        })
    }

    /// Returns the limit for the payloads that no quorum waits for: interrupted transfers, or spare copies.
    pub(super) fn get_idle_bytes(self, party_count: usize) -> u64 {
        (self.get_payload_bytes() / 2).max(party_count as u64 * MIN_IDLE_BYTES)
    }
}

/// What the process has used in about the last second.
#[derive(Default)]
pub(super) struct HostLoad {
    last_usage: Usage,
    per_second: Usage,
}

impl HostLoad {
    pub(super) fn record_usage(&mut self, usage: Usage) {
        let added = usage - std::mem::replace(&mut self.last_usage, usage);
        let period_seconds = COPY_QUEUE_DELAY.as_secs_f64();
        self.per_second = (self.per_second * period_seconds + added)
            * (period_seconds + added.elapsed_seconds).recip();
    }

    /// The event loop's time includes its waits for a core, and the connections take the rest of a saturated thread.
    pub(super) fn is_loop_busy(&self) -> bool {
        self.per_second.event_loop_seconds >= MIN_BUSY_FRACTION
    }

    /// Returns whether the party does more than a slow link allows. Late answers then have another cause.
    pub(super) fn excludes_slow_link(&self) -> bool {
        self.is_loop_busy() || self.per_second.sent_bytes >= MIN_FAST_RATE
    }
}

/// Sizes the window by the rate at which ranges arrive. It covers a fixed time, so a longer queue does not widen it.
#[derive(Default)]
pub(super) struct ArrivalRate {
    period_started_at: Timestamp,
    period_bytes: u64,
    peak_bytes: u64,
}

impl ArrivalRate {
    pub(super) fn record_bytes(&mut self, now: Timestamp, size_bytes: u64) {
        if now - self.period_started_at > RELAY_QUEUE_DELAY {
            (self.period_started_at, self.period_bytes) = (now, 0);
        }
        self.period_bytes += size_bytes;
        self.peak_bytes = self.peak_bytes.max(self.period_bytes);
    }

    /// Lowers the peak, so that it is forgotten after some seconds of calls.
    pub(super) fn decay_peak(&mut self) {
        self.peak_bytes -= self.peak_bytes.div_ceil(4);
    }

    pub(super) fn get_window_bytes(&self) -> u64 {
        (WINDOW_GAIN * self.peak_bytes).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }
}
