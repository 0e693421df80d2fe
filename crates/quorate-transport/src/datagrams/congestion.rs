//! A congestion control that tolerates random loss, and yields to queues and to heavy loss.
//!
//! Those of quinn shrink their window at every loss, or not at all (`journal/packet-loss.md`).

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

use super::MAX_WINDOW_BYTES;
use crate::connection::BATCH_DURATION;

const MIN_WINDOW_BYTES: u64 = 12_000;
/// That of quinn's BBR.
const MIN_INITIAL_WINDOW_BYTES: u64 = 240_000;
/// A smaller window ends the connection. It takes at least two reductions, and stays small if the path limits
/// the rate of UDP, or if its latency has grown since the minimum was measured.
pub(super) const MIN_USABLE_WINDOW_BYTES: u64 = MIN_INITIAL_WINDOW_BYTES / 4;
/// quinn spreads a window over a round trip, so a burst leaves quickly only from a window of several times its size.
const BURST_FACTOR: u64 = 8;
/// A round is congested if it loses more than this share of its bytes, plus two packets.
const MAX_RANDOM_LOSS_PERCENT: u64 = 8;

/// The acknowledgements and losses of about one round trip.
#[derive(Clone, Copy)]
struct Round {
    started_at: Instant,
    delivered_bytes: u64,
    lost_bytes: u64,
    /// Whether a router has marked a packet with ECN instead of dropping it, which is never random.
    is_marked: bool,
    min_round_trip_time: Duration,
}

impl Round {
    fn new(started_at: Instant) -> Self {
        Self {
            started_at,
            delivered_bytes: 0,
            lost_bytes: 0,
            is_marked: false,
            min_round_trip_time: Duration::MAX,
        }
    }
}

/// Adjusts the window once per round trip.
#[derive(Clone)]
pub(super) struct DelayController {
    initial_window_bytes: u64,
    window_bytes: u64,
    /// Below this size the window doubles per round, and above it grows by an eighth.
    threshold_bytes: u64,
    round: Round,
    /// Whether the packets of `round` were sent before the last reduction.
    is_recovering: bool,
}

impl DelayController {
    /// Starts from `tcp_window_bytes`, which the same path has carried.
    pub(super) fn new(now: Instant, tcp_window_bytes: u64) -> Self {
        let window_bytes =
            tcp_window_bytes.clamp(MIN_INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES as u64);
        Self {
            initial_window_bytes: window_bytes,
            window_bytes,
            threshold_bytes: u64::MAX,
            round: Round::new(now),
            is_recovering: false,
        }
    }

    fn record_delivery(
        &mut self,
        now: Instant,
        sent_at: Instant,
        size_bytes: u64,
        path_time: Duration,
    ) {
        self.round.delivered_bytes += size_bytes;
        self.round.min_round_trip_time = self.round.min_round_trip_time.min(now - sent_at);
        let Round {
            delivered_bytes,
            lost_bytes,
            ..
        } = self.round;
        let max_time = path_time + 2 * BATCH_DURATION;
        let is_congested = self.round.is_marked
            || self.round.min_round_trip_time > max_time
            || lost_bytes
                > MIN_WINDOW_BYTES / 4
                    + (delivered_bytes + lost_bytes) * MAX_RANDOM_LOSS_PERCENT / 100;
        if !is_congested
            && !self.is_recovering
            && now - sent_at <= max_time
            && self.window_bytes < BURST_FACTOR * delivered_bytes
        {
            let divisor = if self.window_bytes < self.threshold_bytes {
                1
            } else {
                8
            };
            self.window_bytes =
                (self.window_bytes + size_bytes / divisor).min(MAX_WINDOW_BYTES as u64);
        }
        if sent_at >= self.round.started_at {
            self.round = Round::new(now);
            // A few packets cannot have filled a queue, and their acknowledgements may be delayed.
            self.is_recovering = is_congested
                && !self.is_recovering
                && delivered_bytes + lost_bytes > MIN_WINDOW_BYTES;
            if self.is_recovering {
                let used_bytes = self.window_bytes.min(BURST_FACTOR / 2 * delivered_bytes);
                let factor = max_time.div_duration_f64(now - sent_at).min(0.7);
                self.window_bytes = ((used_bytes as f64 * factor) as u64)
                    .max(self.window_bytes / 4)
                    .max(MIN_WINDOW_BYTES);
                self.threshold_bytes = self.window_bytes;
            }
        }
    }
}

impl Controller for DelayController {
    fn on_ack(
        &mut self,
        now: Instant,
        sent_at: Instant,
        size_bytes: u64,
        _is_idle: bool,
        estimator: &RttEstimator,
    ) {
        self.record_delivery(now, sent_at, size_bytes, estimator.min());
    }

    fn on_congestion_event(
        &mut self,
        _now: Instant,
        _sent_at: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        // quinn reports an ECN mark as an event without lost bytes.
        self.round.is_marked |= lost_bytes == 0;
        if is_persistent {
            self.window_bytes = MIN_WINDOW_BYTES;
        }
        self.round.lost_bytes += lost_bytes;
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        self.window_bytes
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.initial_window_bytes
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for DelayController {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const PATH_TIME: Duration = Duration::from_millis(200);
    const PACKET_BYTES: u64 = 1250;

    /// Sends for a minute through a bottleneck with 1% of random loss. Returns the used share of its
    /// capacity, the share of the packets that its queue has dropped, and their mean time in that queue.
    fn fill_bottleneck(bandwidth_mbit: u32, max_queue_time: Duration) -> (f64, f64, Duration) {
        let (started_at, duration) = (Instant::now(), Duration::from_secs(60));
        let packet_time = Duration::from_millis(10) / bandwidth_mbit;
        let mut controller = DelayController::new(started_at, 0);
        let mut random = ChaCha8Rng::seed_from_u64(1);
        // When the outcome of each packet is known, when it was sent, and whether it is lost.
        let mut in_flight = VecDeque::<(Instant, Instant, bool)>::new();
        let (mut now, mut free_at) = (started_at, started_at);
        let (mut passed_count, mut dropped_count, mut queue_time) = (0, 0, Duration::ZERO);
        while now - started_at < duration {
            now += PATH_TIME.mul_f64(0.8 * PACKET_BYTES as f64 / controller.window() as f64);
            while let Some((time, sent_at, is_lost)) =
                in_flight.pop_front_if(|entry| entry.0 <= now)
            {
                match is_lost {
                    true => controller.on_congestion_event(time, sent_at, false, PACKET_BYTES),
                    false => controller.record_delivery(time, sent_at, PACKET_BYTES, PATH_TIME),
                }
            }
            if in_flight.len() as u64 * PACKET_BYTES >= controller.window() {
                continue;
            }
            let is_dropped = free_at - now > max_queue_time;
            if is_dropped {
                dropped_count += 1;
            } else {
                (passed_count, queue_time) = (passed_count + 1, queue_time + (free_at - now));
                free_at = free_at.max(now) + packet_time;
            }
            in_flight.push_back((
                free_at + PATH_TIME,
                now,
                is_dropped || random.random_bool(0.01),
            ));
        }
        (
            (packet_time * passed_count).div_duration_f64(duration),
            f64::from(dropped_count) / f64::from(passed_count + dropped_count),
            queue_time / passed_count,
        )
    }

    #[test]
    fn an_ecn_mark_and_persistent_congestion_shrink_the_window() {
        let measure_window = |event: Option<(bool, u64)>| {
            let started_at = Instant::now();
            let mut controller = DelayController::new(started_at, 0);
            let now = started_at + PATH_TIME;
            if let Some((is_persistent, lost_bytes)) = event {
                controller.on_congestion_event(now, started_at, is_persistent, lost_bytes);
            }
            controller.record_delivery(now, started_at, 100 * PACKET_BYTES, PATH_TIME);
            controller.window()
        };
        assert_eq!(
            measure_window(Some((false, PACKET_BYTES))),
            measure_window(None)
        );
        assert!(measure_window(Some((false, 0))) < MIN_INITIAL_WINDOW_BYTES);
        assert!(measure_window(Some((true, PACKET_BYTES))) < MIN_INITIAL_WINDOW_BYTES);
    }

    #[test]
    fn a_lossy_bottleneck_is_used_without_a_long_queue_or_many_drops() {
        for bandwidth_mbit in [2, 10, 100] {
            for max_queue_time in [5, 100, 2000].map(Duration::from_millis) {
                let outcome @ (usage, drop_rate, queue_time) =
                    fill_bottleneck(bandwidth_mbit, max_queue_time);
                assert!(
                    usage > 0.75 && drop_rate < 0.15 && queue_time < PATH_TIME / 2,
                    "{bandwidth_mbit} Mbit/s, {max_queue_time:?}: {outcome:?}"
                );
            }
        }
    }
}
