//! Whether a job's bundles are packed, and when it falls back to unpacked ones. None of it affects safety.

use std::ops::RangeInclusive;
use std::time::Duration;

use quorate_component::peers::timeouts::SLOW_DEALER_TIMEOUTS;
use quorate_math::{MAX_LANE_COUNT, SharingParameters};
use quorate_types::time::{Timestamp, scale_timeout};

/// A shorter mask saves too little for the further rounds. A longer one takes too much memory in one stage.
const PACKED_MASK_LENGTHS: RangeInclusive<usize> = 1 << 14..=1 << 17;
/// Two lanes save no traffic (`journal/packed-preparation.md`).
const MIN_LANE_COUNT: usize = 3;
/// A packed quorum leaves out at least n divided by this number of parties.
const SLACK_DIVISOR: usize = 8;
/// The first open job in the order is packed only if no submission follows its creation within this time.
pub(super) const FIRST_INPUT_TIMEOUT: Duration = Duration::from_secs(2);
/// Nobody waits for an open job, so it lags this many times as long as a due one before it falls back.
const OPEN_JOB_TIMEOUT_FACTOR: u32 = 4;
/// The time without a lag extends the timeout up to this multiple.
const MAX_TIMEOUT_FACTOR: u32 = 4;

/// Returns the parameters with which `cluster` prepares a mask of `mask_length` integers, if those are packed.
/// `lane_count` is the engine's setting `packed_lane_count`.
pub(super) fn choose_packed_parameters(
    cluster: SharingParameters,
    mask_length: usize,
    lane_count: Option<usize>,
) -> Option<SharingParameters> {
    let max_quorum_size = cluster.party_count - cluster.party_count.div_ceil(SLACK_DIVISOR);
    let iter_parameters =
        |counts: RangeInclusive<usize>| counts.filter_map(|count| cluster.with_lane_count(count));
    match lane_count {
        _ if !cluster.is_dealt || mask_length > *PACKED_MASK_LENGTHS.end() => None,
        Some(count) => iter_parameters(2..=count.min(MAX_LANE_COUNT)).next_back(),
        None => iter_parameters(MIN_LANE_COUNT..=MAX_LANE_COUNT)
            .rfind(|parameters| parameters.get_quorum_size() <= max_quorum_size)
            .filter(|_| PACKED_MASK_LENGTHS.contains(&mask_length)),
    }
}

/// Limits how long a packed generation *lags*: 2t+1 parties have done a step, and wait for the rest of a packed quorum.
///
/// Load slows the first 2t+1 parties too, so the time that they take extends the timeout.
#[derive(Default)]
pub(super) struct FallbackTimer {
    /// The time of the last poll, and how long the generation could still lag then.
    remaining: Option<(Timestamp, Duration)>,
}

impl FallbackTimer {
    /// Records whether the generation has lagged since the last call. An interval in which a freeze of this party
    /// has ended, at `resumed_at`, does not count.
    pub(super) fn record_lag(
        &mut self,
        (now, resumed_at): (Timestamp, Timestamp),
        is_lagging: bool,
        is_due: bool,
        party_count: usize,
    ) {
        let timeout = scale_timeout(*SLOW_DEALER_TIMEOUTS.start(), party_count);
        let (polled_at, remaining) = self.remaining.unwrap_or((now, timeout));
        let remaining = match (is_lagging || self.is_expired(), is_due) {
            _ if resumed_at > polled_at => remaining,
            (false, _) => (remaining + (now - polled_at)).min(timeout * MAX_TIMEOUT_FACTOR),
            (true, true) => remaining.saturating_sub(now - polled_at),
            (true, false) => remaining.saturating_sub((now - polled_at) / OPEN_JOB_TIMEOUT_FACTOR),
        };
        self.remaining = Some((now, remaining));
    }

    /// An expiry is final.
    pub(super) fn is_expired(&self) -> bool {
        self.remaining
            .is_some_and(|(_, remaining)| remaining.is_zero())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose_lane_count(
        party_count: usize,
        mask_length: usize,
        lane_count: Option<usize>,
    ) -> usize {
        let cluster = SharingParameters::with_default_threshold(party_count).unwrap();
        choose_packed_parameters(cluster, mask_length, lane_count)
            .map_or(1, |packing| packing.lane_count)
    }

    #[test]
    fn lanes_grow_with_the_cluster_and_need_a_mask_of_a_usual_length() {
        let counts = [11, 16, 22, 31, 64, 100]
            .map(|party_count| choose_lane_count(party_count, 40_000, None));
        assert_eq!(counts, [1, 1, 3, 4, 7, 8]);
        assert_eq!(
            [1000, 1 << 20].map(|length| choose_lane_count(100, length, None)),
            [1, 1]
        );
    }

    #[test]
    fn a_configured_lane_count_is_limited_by_the_cluster() {
        let counts = [0, 1, 2, 3, usize::MAX].map(|count| choose_lane_count(16, 10, Some(count)));
        assert_eq!(counts, [1, 1, 2, 3, 3]);
        assert_eq!(choose_lane_count(13, 10, Some(2)), 1);
    }

    /// Returns the seconds of lag after which the timer of 31 parties expires.
    fn measure_timeout_s(progress_s: u64, is_due: bool) -> u64 {
        let mut timer = FallbackTimer::default();
        let expiry_s = (0..).find(|&time_s| {
            timer.record_lag(
                (Timestamp(time_s * 1_000_000), Timestamp(0)),
                time_s > progress_s,
                is_due,
                31,
            );
            timer.is_expired()
        });
        timer.record_lag((Timestamp(u64::MAX), Timestamp(0)), false, is_due, 31);
        assert!(timer.is_expired());
        expiry_s.unwrap() - progress_s
    }

    #[test]
    fn a_freeze_of_this_party_is_no_lag() {
        let mut timer = FallbackTimer::default();
        let results = [(0, 0), (60, 60), (62, 60)].map(|times_s: (u64, u64)| {
            let times = (
                Timestamp(times_s.0 * 1_000_000),
                Timestamp(times_s.1 * 1_000_000),
            );
            timer.record_lag(times, true, true, 31);
            timer.is_expired()
        });
        assert_eq!(results, [false, false, true]);
    }

    #[test]
    fn the_time_without_a_lag_extends_the_timeout_up_to_a_limit() {
        assert_eq!(
            [0, 3, 100].map(|progress_s| measure_timeout_s(progress_s, true)),
            [2, 5, 8]
        );
        assert_eq!(measure_timeout_s(0, false), 8);
    }
}
