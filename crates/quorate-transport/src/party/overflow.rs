//! Finds out whether a connection overflows the queue of a slow link.
//!
//! BBR ignores loss, and keeps twice the path's capacity in flight. Two such connections keep a short queue full, so
//! that it drops most heartbeats. Reno does not, but would be slow on a link that loses packets at random.

use std::time::{Duration, Instant};

use crate::connection::{BATCH_DURATION, KEEPALIVE_INTERVAL};
use crate::tcp_statistics::{PathStatistics, TcpStatistics};

/// Retransmissions are counted for at least this time. With too few segments, that extends up to the second.
pub(super) const MIN_PERIOD: Duration = BATCH_DURATION.saturating_mul(20);
const MAX_PERIOD: Duration = KEEPALIVE_INTERVAL.saturating_mul(2);
const MIN_SEGMENT_COUNT: u32 = 16;
/// One retransmission per this many segments is far above any random loss.
const SEGMENTS_PER_RETRANSMISSION: u32 = 5;
/// A connection that sends 4 Mbit/s is not on a slow link.
const MIN_FAST_BYTES_PER_SECOND: f64 = 500_000.0;
/// A queue that stays short for this long while data waits is not what limits the connection.
const MAX_UNDERUSE_DURATION: Duration = KEEPALIVE_INTERVAL.saturating_mul(5);
/// An overflow holds while data waits for this long. Only BBR shows whether the link is still slow.
const MAX_OVERFLOW_DURATION: Duration = MAX_UNDERUSE_DURATION.saturating_mul(2);

pub(super) struct OverflowDetector {
    /// Whether the connection needs a congestion control that reacts to loss.
    pub(super) is_overflowing: bool,
    /// The start of the current period, with the counts of sent and of retransmitted segments.
    period_start: (Instant, u32, u32),
    underuse_duration: Duration,
    /// For how long data has waited since the last evidence of an overflow.
    waiting_duration: Duration,
}

impl OverflowDetector {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            is_overflowing: false,
            period_start: (now, 0, 0),
            underuse_duration: Duration::ZERO,
            waiting_duration: Duration::ZERO,
        }
    }

    pub(super) fn apply_sample(&mut self, now: Instant, tcp: TcpStatistics, path: PathStatistics) {
        let (started_at, first_sent_count, first_retransmission_count) = self.period_start;
        let duration = now - started_at;
        let sent_count = path.sent_segment_count.wrapping_sub(first_sent_count);
        if duration < MIN_PERIOD || (sent_count < MIN_SEGMENT_COUNT && duration < MAX_PERIOD) {
            return;
        }
        self.period_start = (now, path.sent_segment_count, tcp.retransmission_count);
        let retransmission_count =
            (tcp.retransmission_count).wrapping_sub(first_retransmission_count);
        let sent_bytes = f64::from(sent_count) * f64::from(path.segment_bytes);
        if path.unsent_bytes > 0 {
            self.waiting_duration += duration.min(MAX_PERIOD);
        }
        if has_long_queue(tcp, path) {
            self.underuse_duration = Duration::ZERO;
            if sent_count >= MIN_SEGMENT_COUNT
                && retransmission_count >= sent_count.div_ceil(SEGMENTS_PER_RETRANSMISSION)
            {
                self.record_overflow();
            }
        } else if path.unsent_bytes > 0 {
            self.underuse_duration += duration.min(MAX_PERIOD);
        }
        self.is_overflowing &= self.underuse_duration < MAX_UNDERUSE_DURATION
            && self.waiting_duration < MAX_OVERFLOW_DURATION
            && sent_bytes < MIN_FAST_BYTES_PER_SECOND * duration.as_secs_f64();
    }

    /// Records the losses on a link that the receiver has reserved, whose throttled connection sends too few
    /// segments for a period. Half the usual share suffices, since only unrepaired ones count.
    pub(super) fn record_reserved_loss(&mut self, tcp: TcpStatistics, path: PathStatistics) {
        if has_long_queue(tcp, path)
            && tcp.lost_bytes > u64::from(path.segment_bytes)
            && 2 * u64::from(SEGMENTS_PER_RETRANSMISSION) * tcp.lost_bytes
                >= tcp.unacknowledged_bytes
        {
            self.record_overflow();
        }
    }

    fn record_overflow(&mut self) {
        self.is_overflowing = true;
        (self.underuse_duration, self.waiting_duration) = (Duration::ZERO, Duration::ZERO);
    }
}

fn has_long_queue(tcp: TcpStatistics, path: PathStatistics) -> bool {
    tcp.round_trip_time > path.min_round_trip_time + 2 * BATCH_DURATION
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sent and the retransmitted segments of one [`MIN_PERIOD`], and the queueing delay in ms.
    type Period = (u32, u32, u64);

    const OVERFLOW: Period = (40, 12, 90);

    /// Returns the verdict after `periods`, in which data is waiting.
    fn is_overflowing(periods: &[Period]) -> bool {
        let mut now = Instant::now();
        let (mut detector, mut tcp) = (OverflowDetector::new(now), TcpStatistics::default());
        let mut path = PathStatistics {
            sent_segment_count: 0,
            segment_bytes: 1448,
            unsent_bytes: 30_000,
            min_round_trip_time: Duration::from_millis(200),
        };
        for &(sent_count, retransmission_count, delay_ms) in periods {
            now += MIN_PERIOD;
            path.sent_segment_count += sent_count;
            tcp.retransmission_count += retransmission_count;
            tcp.round_trip_time = path.min_round_trip_time + Duration::from_millis(delay_ms);
            detector.apply_sample(now, tcp, path);
        }
        detector.is_overflowing
    }

    #[test]
    fn only_heavy_loss_behind_a_long_queue_at_a_low_rate_is_an_overflow() {
        assert!(is_overflowing(&[OVERFLOW]));
        assert!(is_overflowing(&[(5, 2, 90); 4]));
        for period in [(40, 2, 90), (40, 12, 10), (400, 120, 90), (1, 1, 90)] {
            assert!(!is_overflowing(&[period; 20]), "{period:?}");
        }
    }

    #[test]
    fn an_overflow_ends_once_the_queue_stays_short_or_the_rate_is_high() {
        let is_continued = |periods: &[Period]| is_overflowing(&[&[OVERFLOW], periods].concat());
        assert!(is_continued(&[(30, 0, 70); 19]));
        assert!(is_continued(&[(30, 0, 5); 9]) && !is_continued(&[(30, 0, 5); 10]));
        assert!(!is_continued(&[(400, 0, 70)]));
    }

    /// After a rise in latency the queue seems long for good, and random loss keeps the rate of Reno low.
    #[test]
    fn an_overflow_ends_without_new_evidence_and_returns_with_it() {
        let periods = [&[OVERFLOW][..], &[(30, 0, 100); 20]].concat();
        assert!(!is_overflowing(&periods));
        assert!(is_overflowing(&[&periods[..], &[OVERFLOW]].concat()));
    }

    #[test]
    fn random_loss_on_a_reserved_link_is_no_overflow() {
        let path = PathStatistics {
            sent_segment_count: 0,
            segment_bytes: 1448,
            unsent_bytes: 0,
            min_round_trip_time: Duration::from_millis(80),
        };
        for (lost_count, window_count, expected) in [(1, 4, false), (5, 500, false), (3, 20, true)]
        {
            let tcp = TcpStatistics {
                lost_bytes: lost_count * 1448,
                unacknowledged_bytes: window_count * 1448,
                round_trip_time: Duration::from_millis(180),
                ..TcpStatistics::default()
            };
            let mut detector = OverflowDetector::new(Instant::now());
            detector.record_reserved_loss(tcp, path);
            assert_eq!(
                detector.is_overflowing, expected,
                "{lost_count} of {window_count}"
            );
        }
    }
}
