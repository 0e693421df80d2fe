//! Finds out from TCP's retransmissions whether a link loses packets.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

use super::congestion::MIN_USABLE_WINDOW_BYTES;
use crate::connection::{BATCH_DURATION, KEEPALIVE_INTERVAL};
use crate::connector::HANDSHAKE_TIMEOUT;
use crate::tcp_statistics::{TcpStatistics, read_statistics};

/// A link counts as lossy for this many packets after a loss. At 0.2% of loss it nearly always does.
const CLEAN_PACKET_COUNT: u64 = 4000;
/// Over a shorter round trip, a retransmission delays a message less than a batch does.
const MIN_ROUND_TRIP_TIME: Duration = BATCH_DURATION
    .checked_div(2)
    .expect("the divisor is not zero");
const SAMPLE_INTERVAL: Duration = BATCH_DURATION.saturating_mul(4);
/// A loss counts only if the queues are still short after this time. The first losses of an overflowing
/// queue precede the rise of the smoothed round-trip time.
const CONFIRMATION_DURATION: Duration = KEEPALIVE_INTERVAL;
/// The share of retransmissions is taken over at least this time and this many packets.
const CONGESTION_WINDOW: (Duration, u64) = (KEEPALIVE_INTERVAL, 32);
/// One retransmission per this many packets is far above any random loss.
const CONGESTED_PACKETS_PER_RETRANSMISSION: u64 = 5;
/// A congested link carries no datagrams for this long, unless TCP finds it fast. That spans the pause between
/// hourly jobs.
const CONGESTION_HOLD_DURATION: Duration = Duration::from_secs(2 * 3600);
/// A link is fast while TCP's window allows this rate, 8 Mbit/s, and would be usable for QUIC.
const MIN_FAST_BYTES_PER_MICROSECOND: u128 = 1;
/// The minimum round-trip time covers one to two such periods, so that it follows a change of the path.
const MIN_ROUND_TRIP_PERIOD: Duration = HANDSHAKE_TIMEOUT;
/// The payload of a packet at the usual MTU.
const PACKET_BYTES: usize = 1400;

/// What the connections to one peer have found out about the outbound link.
#[derive(Default)]
pub(crate) struct LinkState {
    /// How many more packets must arrive until the link no longer counts as lossy.
    remaining_packet_count: watch::Sender<u64>,
    /// When a batch last needed several packets.
    busy_at: Mutex<Option<Instant>>,
    /// When the link was last congested, unless it has been fast since.
    congested_at: Mutex<Option<Instant>>,
    /// When a TCP connection last had the window of a fast link.
    fast_at: Mutex<Option<Instant>>,
}

impl LinkState {
    /// Records sent packets, and whether any packet was lost since the previous call.
    pub(crate) fn record_packets(&self, packet_count: u64, has_loss: bool) {
        let has_loss = has_loss && !self.is_congested(Instant::now());
        self.remaining_packet_count.send_if_modified(|count| {
            let was_lossy = *count > 0;
            *count = match has_loss {
                true => CLEAN_PACKET_COUNT,
                false => count.saturating_sub(packet_count),
            };
            was_lossy != (*count > 0)
        });
    }

    /// Ends the use of datagrams. Their windows and handshakes would multiply the load of a slow link.
    fn record_congestion(&self, now: Instant) {
        *self.congested_at.lock() = Some(now);
        self.record_packets(CLEAN_PACKET_COUNT, false);
    }

    /// Records that one end has reserved the link. A fast link is reserved for a moment too.
    pub(super) fn record_reservation(&self, now: Instant) {
        if (self.fast_at.lock()).is_none_or(|time| now - time > 2 * KEEPALIVE_INTERVAL) {
            self.record_congestion(now);
        }
    }

    fn is_congested(&self, now: Instant) -> bool {
        (self.congested_at.lock()).is_some_and(|time| now - time < CONGESTION_HOLD_DURATION)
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
    /// The minimum of the current period, and that of the previous one.
    min_round_trip_times: [Duration; 2],
    period_started_at: Instant,
    sampled_at: Instant,
    unreported_packet_count: u64,
    /// The time of the first loss that has not been reported.
    lost_at: Option<Instant>,
    /// The start of the [`CONGESTION_WINDOW`], with the retransmission count of that time.
    window_start: (Instant, u32),
    window_packet_count: u64,
}

impl LossDetector {
    pub(super) fn new(socket: Arc<OwnedFd>) -> Self {
        Self {
            socket,
            statistics: TcpStatistics::default(),
            min_round_trip_times: [Duration::MAX; 2],
            period_started_at: Instant::now(),
            lost_at: None,
            window_start: (Instant::now(), 0),
            window_packet_count: 0,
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
            self.report_sample(now, statistics, link);
        }
    }

    fn report_sample(&mut self, now: Instant, statistics: TcpStatistics, link: &LinkState) {
        self.sampled_at = now;
        if now - self.period_started_at >= MIN_ROUND_TRIP_PERIOD {
            self.period_started_at = now;
            self.min_round_trip_times = [Duration::MAX, self.min_round_trip_times[0]];
        }
        if self.apply_sample(statistics) {
            self.lost_at.get_or_insert(now);
        }
        let packet_count = std::mem::take(&mut self.unreported_packet_count);
        if self.detect_congestion(now, packet_count) {
            link.record_congestion(now);
        } else if is_fast(statistics) {
            (*link.fast_at.lock(), *link.congested_at.lock()) = (Some(now), None);
        }
        if link.is_congested(now) {
            self.lost_at = None;
        }
        let has_short_queues = self.has_short_queues();
        let loss =
            (self.lost_at).take_if(|time| has_short_queues && now - *time >= CONFIRMATION_DURATION);
        link.record_packets(packet_count, loss.is_some());
    }

    /// Adds `packet_count` to the window. Returns whether that ends it, with few packets and many retransmissions.
    fn detect_congestion(&mut self, now: Instant, packet_count: u64) -> bool {
        self.window_packet_count += packet_count;
        let (started_at, previous_count) = self.window_start;
        let count = self.statistics.retransmission_count;
        let retransmission_count = u64::from(count.wrapping_sub(previous_count));
        if now - started_at < CONGESTION_WINDOW.0
            || self.window_packet_count + retransmission_count < CONGESTION_WINDOW.1
        {
            return false;
        }
        self.window_start = (now, count);
        let packet_count = std::mem::take(&mut self.window_packet_count);
        packet_count < CLEAN_PACKET_COUNT / 8
            && retransmission_count * CONGESTED_PACKETS_PER_RETRANSMISSION > packet_count
    }

    fn get_min_round_trip_time(&self) -> Duration {
        self.min_round_trip_times[0].min(self.min_round_trip_times[1])
    }

    fn has_short_queues(&self) -> bool {
        self.statistics.round_trip_time <= self.get_min_round_trip_time() + 2 * BATCH_DURATION
    }

    /// Returns whether a packet was lost while the queues were short. Parity would only add to congestion.
    fn apply_sample(&mut self, statistics: TcpStatistics) -> bool {
        let previous = std::mem::replace(&mut self.statistics, statistics);
        self.min_round_trip_times[0] = self.min_round_trip_times[0].min(statistics.round_trip_time);
        statistics.retransmission_count != previous.retransmission_count
            && self.get_min_round_trip_time() >= MIN_ROUND_TRIP_TIME
            && self.has_short_queues()
    }
}

fn is_fast(statistics: TcpStatistics) -> bool {
    let min_bytes = statistics.round_trip_time.as_micros() * MIN_FAST_BYTES_PER_MICROSECOND;
    u128::from(statistics.window_bytes) >= min_bytes.max(MIN_USABLE_WINDOW_BYTES.into())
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

    /// Writes one packet every 100 ms. `get_sample` maps the number of such steps to the total of the
    /// retransmissions and the round-trip time in ms. Returns whether the link is lossy after each step.
    fn run_detector(step_count: u32, get_sample: impl Fn(u32) -> (u32, u64)) -> Vec<bool> {
        let (mut detector, link, start) = (create_detector(), LinkState::default(), Instant::now());
        let run_step = |step| {
            let (retransmission_count, time_ms) = get_sample(step);
            let statistics = TcpStatistics {
                retransmission_count,
                round_trip_time: Duration::from_millis(time_ms),
                ..TcpStatistics::default()
            };
            detector.unreported_packet_count = 1;
            detector.report_sample(start + Duration::from_millis(100) * step, statistics, &link);
            *link.remaining_packet_count.borrow() > 0
        };
        (0..step_count).map(run_step).collect()
    }

    #[test]
    fn a_loss_counts_after_a_lasting_rise_of_the_latency() {
        for first_time_ms in [1, 40] {
            let states = run_detector(200, |step| {
                (step / 150, if step < 10 { first_time_ms } else { 200 })
            });
            assert!(!states[149] && states[199], "{first_time_ms}");
        }
    }

    #[test]
    fn an_overflowing_queue_enables_no_datagrams() {
        let states = run_detector(300, |step| {
            let flood_step = step.saturating_sub(50);
            (flood_step / 2, 100 + u64::from(flood_step.min(10)) * 10)
        });
        assert!(!states.contains(&true));
    }

    #[test]
    fn congestion_ends_the_use_of_datagrams() {
        let states = run_detector(200, |step| {
            (step.min(1) + step.saturating_sub(100) / 2, 100)
        });
        assert!(states[100] && !states[199]);
    }

    #[test]
    fn a_reserved_link_carries_no_datagrams_until_tcp_finds_it_fast() {
        let (mut detector, link, now) = (create_detector(), LinkState::default(), Instant::now());
        let mut is_lossy_at_window = |window_bytes| {
            link.record_reservation(now);
            let statistics = TcpStatistics {
                round_trip_time: Duration::from_millis(300),
                window_bytes,
                ..TcpStatistics::default()
            };
            detector.report_sample(now, statistics, &link);
            link.record_packets(1, true);
            link.record_reservation(now);
            *link.remaining_packet_count.borrow() > 0
        };
        assert!(!is_lossy_at_window(100_000));
        assert!(is_lossy_at_window(400_000));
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
