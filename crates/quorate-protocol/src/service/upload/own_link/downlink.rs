//! Notices a slow downlink, and finds the rate of bulk data that keeps its queue short.
//!
//! Preparations, spare copies and results would otherwise fill it from all peers at once. Heartbeats are then lost, and
//! the bank's next uploads lose seconds to late acknowledgements (`journal/slow-downlink.md`).

use std::time::Duration;

use quorate_api::transfer::timeouts::{RELAY_QUEUE_DELAY, REPORT_INTERVAL};
use quorate_api::transfer::{MIN_RATE, SLOW_RATE};
use quorate_types::time::{TICK_INTERVAL, Timestamp};

/// An idle link shows nothing, and would be flooded again at the next hour's jobs. Their traffic ends this early on a fast link.
const SLOW_LINK_LIFETIME: Duration = Duration::from_secs(2 * 3600);
/// This many intervals with a queue at a low rate show a slow link.
const MIN_QUEUED_COUNT: u32 = 3;
/// The factors of the limit: at a queue, per interval near the capacity, and per interval beyond it.
const BACKOFF_FACTOR: f64 = 0.75;
const PROBING_FACTOR: f64 = 1.04;
const GROWTH_FACTOR: f64 = 1.25;

/// What the party has observed since [`Interval::started_at`].
#[derive(Default)]
struct Interval {
    started_at: Timestamp,
    /// The total of the received bytes at that time.
    first_received_bytes: u64,
    tick_count: u32,
    total_queueing_delay: Duration,
    /// A party that lacks CPU time reads its heartbeats late, whatever its link is.
    max_tick_delay: Duration,
}

/// Rates are in bytes per second.
#[derive(Default)]
pub(super) struct Downlink {
    received_bytes: u64,
    ticked_at: Timestamp,
    interval: Interval,
    /// The number and the total rate of the intervals since the queue was last short.
    queued_intervals: (u32, f64),
    slow_until: Timestamp,
    /// The rate at which the link last had a queue.
    capacity: f64,
    limit: Option<f64>,
}

impl Downlink {
    /// Records the total size of all that the process has received.
    pub(super) fn set_received_bytes(&mut self, received_bytes: u64) {
        self.received_bytes = received_bytes;
    }

    /// Returns the time until which the downlink counts as slow.
    pub(super) fn get_slow_link_end(&self) -> Timestamp {
        self.slow_until
    }

    /// Returns the bytes per second of bulk data that all peers together may send, if the link is slow.
    pub(super) fn get_rate_limit(&self) -> Option<u64> {
        self.limit.map(|rate| rate as u64)
    }

    /// Records the typical `queueing_delay` of heartbeats. `is_slow` tells whether other evidence shows a slow link.
    pub(super) fn handle_tick(&mut self, now: Timestamp, queueing_delay: Duration, is_slow: bool) {
        let interval = &mut self.interval;
        let tick_delay =
            (now - std::mem::replace(&mut self.ticked_at, now)).saturating_sub(TICK_INTERVAL);
        interval.max_tick_delay = interval.max_tick_delay.max(tick_delay);
        interval.tick_count += 1;
        interval.total_queueing_delay += queueing_delay;
        let duration = now - interval.started_at;
        if duration < REPORT_INTERVAL {
            return;
        }
        let next_interval = Interval {
            started_at: now,
            first_received_bytes: self.received_bytes,
            ..Interval::default()
        };
        let interval = std::mem::replace(interval, next_interval);
        let size_bytes = (self.received_bytes).saturating_sub(interval.first_received_bytes);
        let has_queue = interval.total_queueing_delay / interval.tick_count
            > RELAY_QUEUE_DELAY / 2 + 2 * interval.max_tick_delay;
        let rate = size_bytes as f64 / duration.as_secs_f64();
        self.update_limit(now, (rate, has_queue), is_slow);
    }

    fn update_limit(&mut self, now: Timestamp, (rate, has_queue): (f64, bool), is_slow: bool) {
        let (count, total_rate) = self.queued_intervals;
        self.queued_intervals = match has_queue {
            true => (count + 1, total_rate + rate),
            false => (0, 0.0),
        };
        // Lost packets make the arrivals bursty.
        let mean_rate = (total_rate + rate) / f64::from(count + 1);
        if has_queue
            && (MIN_RATE / 2.0..SLOW_RATE).contains(&mean_rate)
            && (count + 1 >= MIN_QUEUED_COUNT || self.limit.is_some())
        {
            (self.slow_until, self.capacity) = (now + SLOW_LINK_LIFETIME, mean_rate);
            let limit = BACKOFF_FACTOR * self.limit.unwrap_or(mean_rate);
            self.limit = Some(limit.clamp(mean_rate / 2.0, BACKOFF_FACTOR * mean_rate));
        } else if let Some(limit) = &mut self.limit {
            if mean_rate > SLOW_RATE && *limit > 2.0 * SLOW_RATE {
                self.slow_until = Timestamp::default();
            }
            *limit *= match *limit < 1.25 * self.capacity {
                _ if rate < *limit / 2.0 => 1.0,
                true => PROBING_FACTOR,
                false => GROWTH_FACTOR,
            };
        } else if is_slow {
            self.capacity = SLOW_RATE / 4.0;
            self.limit = Some(self.capacity);
        }
        self.limit.take_if(|_| !is_slow && now >= self.slow_until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A party to which its peers have data to send, behind a first-in, first-out queue of 150 ms.
    #[derive(Default)]
    struct Model {
        downlink: Downlink,
        now: Timestamp,
        received_bytes: f64,
        queued_bytes: f64,
        dropped_bytes: f64,
        is_idle: bool,
    }

    impl Model {
        fn run_for(&mut self, mbit: f64, duration_seconds: u32) {
            let (rate, seconds) = (mbit * MIN_RATE, TICK_INTERVAL.as_secs_f64());
            for _ in 0..50 * duration_seconds {
                let limit = (self.is_idle.then_some(0)).or(self.downlink.get_rate_limit());
                self.queued_bytes += limit.map_or(2.0 * rate, |limit| limit as f64) * seconds;
                let size_bytes = self.queued_bytes.min(rate * seconds);
                self.received_bytes += size_bytes;
                let excess_bytes = (self.queued_bytes - size_bytes - 0.15 * rate).max(0.0);
                self.queued_bytes -= size_bytes + excess_bytes;
                self.dropped_bytes += excess_bytes;
                self.now = self.now + TICK_INTERVAL;
                self.downlink.set_received_bytes(self.received_bytes as u64);
                let delay = Duration::from_secs_f64(self.queued_bytes.max(0.0) / rate);
                self.downlink.handle_tick(self.now, delay, false);
            }
        }

        fn is_slow(&self) -> bool {
            self.now < self.downlink.get_slow_link_end()
        }
    }

    #[test]
    fn a_slow_link_is_used_without_loss_until_it_becomes_fast() {
        for mbit in [1.0, 10.0, 20.0] {
            let mut model = Model::default();
            model.run_for(mbit, 2);
            assert!(model.is_slow(), "{mbit}");
            model.dropped_bytes = 0.0;
            let received_bytes = model.received_bytes;
            model.run_for(mbit, 60);
            assert!(model.is_slow() && model.dropped_bytes == 0.0, "{mbit}");
            assert!(model.received_bytes - received_bytes > 0.75 * 60.0 * mbit * MIN_RATE);
            model.is_idle = true;
            model.run_for(mbit, 3600);
            assert!(model.is_slow(), "{mbit}");
            model.is_idle = false;
            model.run_for(1000.0, 12);
            assert!(!model.is_slow() && model.downlink.get_rate_limit().is_none());
        }
    }

    #[test]
    #[should_panic(expected = "the link still counts as slow")]
    fn a_link_that_has_become_fast_is_noticed_without_traffic() {
        let mut model = Model::default();
        model.run_for(10.0, 2);
        model.is_idle = true;
        model.run_for(1000.0, 60);
        assert!(!model.is_slow(), "the link still counts as slow");
    }

    #[test]
    fn neither_a_full_fast_link_nor_a_lack_of_cpu_time_counts_as_slow() {
        let mut model = Model::default();
        model.run_for(100.0, 10);
        assert!(!model.is_slow() && model.dropped_bytes > 0.0);

        let (mut downlink, delay) = (Downlink::default(), Duration::from_millis(100));
        for index in 1..100 {
            downlink.set_received_bytes(100_000 * u64::from(index));
            downlink.handle_tick(Timestamp(0) + delay * index, delay, false);
        }
        assert_eq!(downlink.get_slow_link_end(), Timestamp::default());
    }
}
