//! Finds out from TCP's retransmissions whether a link loses packets.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::connection::{BATCH_DURATION, KEEPALIVE_INTERVAL};
use crate::tcp_statistics::{TcpStatistics, read_statistics};

/// A link counts as lossy for this many packets after a loss. At 0.2% of loss it nearly always does.
const CLEAN_PACKET_COUNT: u64 = 4000;
/// Over a shorter round trip, a retransmission delays a message less than a batch does.
const MIN_ROUND_TRIP_TIME: Duration = BATCH_DURATION
    .checked_div(2)
    .expect("the divisor is not zero");
const SAMPLE_INTERVAL: Duration = BATCH_DURATION.saturating_mul(4);
/// The payload of a packet at the usual MTU.
const PACKET_BYTES: usize = 1400;

/// What the connections to one peer have found out about the outbound link.
#[derive(Default)]
pub(crate) struct LinkState {
    /// How many more packets must arrive until the link no longer counts as lossy.
    remaining_packet_count: watch::Sender<u64>,
    /// When a batch last needed several packets.
    busy_at: Mutex<Option<Instant>>,
}

impl LinkState {
    /// Records sent packets, and whether any packet was lost since the previous call.
    pub(crate) fn record_packets(&self, packet_count: u64, has_loss: bool) {
        self.remaining_packet_count.send_if_modified(|count| {
            let was_lossy = *count > 0;
            *count = match has_loss {
                true => CLEAN_PACKET_COUNT,
                false => count.saturating_sub(packet_count),
            };
            was_lossy != (*count > 0)
        });
    }

    /// Waits until whether the link counts as lossy equals `is_lossy`.
    pub(super) async fn wait_for_state(&self, is_lossy: bool) {
        let mut receiver = self.remaining_packet_count.subscribe();
        // The only error is a dropped sender.
        let _ = receiver.wait_for(|count| (*count > 0) == is_lossy).await;
    }

    /// Records a batch, and returns whether the link has recently carried more than heartbeats.
    pub(super) fn record_batch(&self, now: Instant, size_bytes: usize) -> bool {
        let mut busy_at = self.busy_at.lock();
        if size_bytes > PACKET_BYTES {
            *busy_at = Some(now);
        }
        busy_at.is_some_and(|time| now - time < 2 * KEEPALIVE_INTERVAL)
    }
}

/// Watches the retransmissions of one TCP socket.
pub(super) struct LossDetector {
    socket: Arc<OwnedFd>,
    statistics: TcpStatistics,
    min_round_trip_time: Duration,
    sampled_at: Instant,
    unreported_packet_count: u64,
}

impl LossDetector {
    pub(super) fn new(socket: Arc<OwnedFd>) -> Self {
        Self {
            socket,
            statistics: TcpStatistics::default(),
            min_round_trip_time: Duration::MAX,
            sampled_at: Instant::now(),
            unreported_packet_count: 0,
        }
    }

    /// Returns TCP's congestion window.
    pub(super) fn get_window_bytes(&self) -> u64 {
        self.statistics.window_bytes
    }

    /// Records a write to the socket, and reports to `link` at most once per [`SAMPLE_INTERVAL`].
    pub(super) fn record_write(&mut self, now: Instant, size_bytes: usize, link: &LinkState) {
        self.unreported_packet_count += size_bytes.div_ceil(PACKET_BYTES) as u64;
        if now - self.sampled_at >= SAMPLE_INTERVAL
            && let Some(statistics) = read_statistics(&self.socket)
        {
            self.sampled_at = now;
            let has_loss = self.apply_sample(statistics);
            link.record_packets(std::mem::take(&mut self.unreported_packet_count), has_loss);
        }
    }

    /// Returns whether a packet was lost while the queues were short. Parity would only add to congestion.
    fn apply_sample(&mut self, statistics: TcpStatistics) -> bool {
        let previous = std::mem::replace(&mut self.statistics, statistics);
        self.min_round_trip_time = self.min_round_trip_time.min(statistics.round_trip_time);
        statistics.retransmission_count != previous.retransmission_count
            && self.min_round_trip_time >= MIN_ROUND_TRIP_TIME
            && statistics.round_trip_time <= self.min_round_trip_time + 2 * BATCH_DURATION
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    fn create_detector() -> LossDetector {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        LossDetector::new(Arc::new(
            TcpStream::connect(listener.local_addr().unwrap())
                .unwrap()
                .into(),
        ))
    }

    #[test]
    fn a_new_socket_has_a_window_and_no_retransmission() {
        let statistics = read_statistics(&create_detector().socket).unwrap();
        assert_eq!(statistics.retransmission_count, 0);
        assert!(statistics.window_bytes >= 5000, "{statistics:?}");
    }

    #[test]
    fn only_a_retransmission_on_a_long_path_without_a_queue_is_a_loss() {
        let samples = [
            (0, 100, false),
            (1, 110, true),
            (1, 100, false),
            (9, 200, false),
            (10, 1, false),
        ];
        let mut detector = create_detector();
        for (retransmission_count, time_ms, expected) in samples {
            let statistics = TcpStatistics {
                retransmission_count,
                round_trip_time: Duration::from_millis(time_ms),
                ..TcpStatistics::default()
            };
            assert_eq!(
                detector.apply_sample(statistics),
                expected,
                "{statistics:?}"
            );
        }
    }
}
