//! Notices a slow downlink while the party fetches, and limits the fetches that nobody waits for.
//!
//! Those of open jobs would otherwise keep the link's queue full until the bank submits. Its uploads
//! then lose seconds to late acknowledgements (`journal/slow-downlink.md`).

use std::time::Duration;

use quorate_api::transfer::timeouts::{RELAY_QUEUE_DELAY, REPORT_INTERVAL};
use quorate_api::transfer::{MIN_RATE, SLOW_RATE};
use quorate_component::peers::timeouts::SUSPICION_DURATION;
use quorate_component::retry::CHUNK_BYTES;
use quorate_types::time::{TICK_INTERVAL, Timestamp};

/// This many consecutive intervals with a queue at a low rate show a slow link.
const MIN_QUEUED_COUNT: u32 = 3;
const MAX_WINDOW_BYTES: u64 = 64 << 20;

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
    was_idle: bool,
}

#[derive(Default)]
pub(super) struct Downlink {
    received_bytes: u64,
    ticked_at: Timestamp,
    interval: Interval,
    queued_count: u32,
    slow_until: Timestamp,
    /// `None` until the link has been slow for an interval.
    window_bytes: Option<u64>,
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

    /// Returns the limit for the requested bytes that nobody waits for, if the link is slow.
    pub(super) fn get_window_bytes(&self) -> Option<u64> {
        self.window_bytes
    }

    /// Records the typical `queueing_delay` of heartbeats. `is_slow` tells whether other evidence shows a slow link.
    pub(super) fn handle_tick(
        &mut self,
        now: Timestamp,
        queueing_delay: Duration,
        (is_fetching, is_slow): (bool, bool),
    ) {
        let interval = &mut self.interval;
        let tick_delay =
            (now - std::mem::replace(&mut self.ticked_at, now)).saturating_sub(TICK_INTERVAL);
        interval.max_tick_delay = interval.max_tick_delay.max(tick_delay);
        interval.tick_count += 1;
        interval.total_queueing_delay += queueing_delay;
        interval.was_idle |= !is_fetching;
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
        let rate = size_bytes as f64 / duration.as_secs_f64();
        let has_queue = interval.total_queueing_delay / interval.tick_count
            > RELAY_QUEUE_DELAY / 2 + 2 * interval.max_tick_delay;
        let is_limiting =
            has_queue && !interval.was_idle && (MIN_RATE / 2.0..SLOW_RATE).contains(&rate);
        self.queued_count = (self.queued_count + 1) * u32::from(is_limiting);
        if rate > 2.0 * SLOW_RATE {
            self.slow_until = Timestamp::default();
        } else if self.queued_count >= MIN_QUEUED_COUNT || (is_limiting && now < self.slow_until) {
            self.slow_until = now + SUSPICION_DURATION;
        }
        // The window follows the queue, so that it also finds a link that has become fast.
        let window_bytes = match self.window_bytes {
            None if interval.was_idle || !has_queue => MAX_WINDOW_BYTES.min(4 * size_bytes),
            None => size_bytes,
            Some(window_bytes) if has_queue => (window_bytes * 3 / 4).min(2 * size_bytes),
            Some(window_bytes) if interval.was_idle => window_bytes,
            Some(window_bytes) => (window_bytes * 3 / 2).min(MAX_WINDOW_BYTES),
        };
        self.window_bytes =
            (is_slow || now < self.slow_until).then_some(window_bytes.max(CHUNK_BYTES));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP_SECONDS: f64 = 0.1;

    /// A party that always has blobs to fetch, behind a first-in, first-out queue.
    #[derive(Default)]
    struct Model {
        downlink: Downlink,
        now: Timestamp,
        received_bytes: f64,
        queueing_delay: Duration,
    }

    impl Model {
        /// Runs `tick_count` ticks of `tick_duration`, and returns the longest delay in the second half of them.
        fn run_ticks(&mut self, mbit: f64, tick_duration: Duration, tick_count: u32) -> Duration {
            let (rate, mut max_delay) = (mbit * MIN_RATE, Duration::ZERO);
            for index in 0..tick_count {
                let window_bytes = self.downlink.get_window_bytes().unwrap_or(12 << 20) as f64;
                let seconds = (window_bytes / rate).max(ROUND_TRIP_SECONDS);
                self.queueing_delay = Duration::from_secs_f64(seconds - ROUND_TRIP_SECONDS);
                self.received_bytes += window_bytes / seconds * tick_duration.as_secs_f64();
                self.now = self.now + tick_duration;
                self.downlink.set_received_bytes(self.received_bytes as u64);
                (self.downlink).handle_tick(self.now, self.queueing_delay, (true, false));
                if index > tick_count / 2 {
                    max_delay = max_delay.max(self.queueing_delay);
                }
            }
            max_delay
        }

        fn is_slow(&self) -> bool {
            self.now < self.downlink.get_slow_link_end()
        }
    }

    #[test]
    fn a_slow_link_keeps_a_short_queue_until_it_becomes_fast() {
        for mbit in [3.0, 10.0, 20.0] {
            let mut model = Model::default();
            model.run_ticks(mbit, TICK_INTERVAL, 60);
            assert!(model.is_slow(), "{mbit}");
            let received_bytes = model.received_bytes;
            let max_delay = model.run_ticks(mbit, TICK_INTERVAL, 1000);
            assert!(model.is_slow() && max_delay < Duration::from_millis(150));
            assert!(model.received_bytes - received_bytes > 0.9 * 20.0 * mbit * MIN_RATE);
            model.run_ticks(1000.0, TICK_INTERVAL, 150);
            assert!(!model.is_slow() && model.downlink.get_window_bytes().is_none());
        }
    }

    #[test]
    fn neither_a_full_fast_link_nor_a_lack_of_cpu_time_counts_as_slow() {
        let mut model = Model::default();
        model.run_ticks(100.0, TICK_INTERVAL, 500);
        assert!(!model.is_slow() && model.queueing_delay > RELAY_QUEUE_DELAY);

        let (mut downlink, delay) = (Downlink::default(), Duration::from_millis(100));
        for index in 1..100 {
            downlink.set_received_bytes(100_000 * u64::from(index));
            downlink.handle_tick(Timestamp(0) + delay * index, delay, (true, false));
        }
        assert_eq!(downlink.get_slow_link_end(), Timestamp::default());
    }
}
