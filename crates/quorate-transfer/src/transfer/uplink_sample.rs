//! Measures the uplink of a party that a sender on a slow link may choose as its forwarder.
//!
//! That sender cannot measure it, and would learn of a slow forwarder only after a whole copy. The verdict
//! only steers the sender to another party.

use std::time::Duration;

use bytes::Bytes;
use quorate_api::transfer::{PROBE_PADDING, ROUTE_LIFETIME, RateSample, TransferId, TransferRange};
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

/// Distinguishes a sample from the probe of a route, which can be in flight at the same time.
const SAMPLE_ATTEMPT: u32 = u32::MAX;
/// One receiver could be slow itself.
const RECEIVER_COUNT: usize = 3;
/// The receiver measures the time between these ranges, which fit TCP's initial window.
const RANGES: [std::ops::Range<usize>; 2] = [0..1000, 1000..13_000];
/// A sender and a forwarder are slow below this rate.
const MIN_FAST_MBIT: u64 = 12;
/// A fast link's sample is confirmed within a round trip and this time.
const CONFIRMATION_MARGIN: Duration = Duration::from_millis(200);

#[derive(Default)]
enum Verdict {
    #[default]
    Fast,
    /// The uplink is slow unless a fast confirmation arrives by this time.
    Pending(Timestamp),
    Slow,
}

/// The latest measurement.
#[derive(Default)]
pub(super) struct UplinkSample {
    verdict: Verdict,
    expires_at: Timestamp,
}

impl UplinkSample {
    /// Returns whether a bundle that arrives at `rate` calls for a new sample.
    pub(super) fn is_due(&self, now: Timestamp, rate: RateSample) -> bool {
        now >= self.expires_at && rate.size_bytes > 0 && !is_fast(rate)
    }

    /// Returns the receivers and the ranges of a sample for the bundle `id`. `peers` have their round-trip
    /// times, nearest first.
    pub(super) fn start_sample(
        &mut self,
        now: Timestamp,
        id: &TransferId,
        peers: &[(PartyId, Duration)],
    ) -> (PartySet, [TransferRange; 2]) {
        // Near peers often share a slow region, and the farthest may have a fault.
        let step = (peers.len() / (RECEIVER_COUNT + 1)).max(1);
        let receivers = (peers.iter().skip(step - 1).step_by(step)).take(RECEIVER_COUNT);
        let round_trip_time = receivers.clone().map(|&(_, time)| time).max();
        self.expires_at = now + ROUTE_LIFETIME;
        self.verdict = round_trip_time.map_or(Verdict::Fast, |time| {
            Verdict::Pending(now + time + CONFIRMATION_MARGIN)
        });
        let id = TransferId {
            header: TransferId::PROBE_HEADER,
            attempt: SAMPLE_ATTEMPT,
            ..id.clone()
        };
        let ranges = RANGES.map(|range| TransferRange {
            offset: range.start as u64,
            data: Bytes::from_static(&PROBE_PADDING[range]),
            ..TransferRange::new_query(id.clone(), PROBE_PADDING.len() as u64)
        });
        (receivers.map(|&(peer, _)| peer).collect(), ranges)
    }

    /// Records the `rate` at which a receiver got the sample.
    pub(super) fn record_rate(&mut self, rate: RateSample) {
        if rate.size_bytes > 0 && is_fast(rate) {
            self.verdict = Verdict::Fast;
        }
    }

    /// Returns true once, when the sample has failed.
    pub(super) fn poll_failure(&mut self, now: Timestamp) -> bool {
        let has_failed = matches!(self.verdict, Verdict::Pending(time) if now >= time);
        if has_failed {
            self.verdict = Verdict::Slow;
        }
        has_failed
    }

    pub(super) fn is_uplink_slow(&self, now: Timestamp) -> bool {
        matches!(self.verdict, Verdict::Slow) && now < self.expires_at
    }
}

/// Returns whether `id` names a sample.
pub(super) fn is_sample(id: &TransferId) -> bool {
    id.is_probe() && id.attempt == SAMPLE_ATTEMPT
}

fn is_fast(rate: RateSample) -> bool {
    rate.duration <= Duration::from_micros(rate.size_bytes.saturating_mul(8) / MIN_FAST_MBIT)
}
