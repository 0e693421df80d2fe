//! How many bytes a party may request from one source, and how long it waits for them.

use std::time::Duration;

use quorate_types::time::Timestamp;

use super::{Backoff, CHUNK_BYTES, DelayRange};
use crate::peers::timeouts::{
    MAX_QUEUE_DELAY, MAX_ROUND_TRIP_TIME, MEASUREMENT_LIFETIME, TARGET_QUEUE_DELAY,
};

const MAX_BACKOFF_FACTOR: u32 = 32;

/// The state of a [`RequestWindow`] when a request was sent, or when its timeout was last extended.
#[derive(Clone, Copy)]
pub struct RequestStart {
    time: Timestamp,
    delivered_bytes: u64,
    timeout: Duration,
    was_minimal: bool,
    is_extended: bool,
}

/// Limits the requested bytes to what the source delivers in about a second.
#[derive(Clone)]
pub struct RequestWindow {
    initial_bytes: u64,
    max_bytes: u64,
    size_bytes: u64,
    requested_bytes: u64,
    delivered_bytes: u64,
    round_trip_time: Option<Duration>,
    backoff: Backoff,
    used_at: Timestamp,
}

impl RequestWindow {
    /// Creates a window of `initial_bytes` that may grow to `max_bytes`.
    pub fn new(initial_bytes: u64, max_bytes: u64) -> Self {
        Self {
            initial_bytes,
            max_bytes,
            size_bytes: initial_bytes.max(CHUNK_BYTES),
            requested_bytes: 0,
            delivered_bytes: 0,
            round_trip_time: None,
            backoff: Backoff::default(),
            used_at: Timestamp::default(),
        }
    }

    /// Returns the number of chunks that may be requested now.
    pub fn count_free_chunks(&self) -> u32 {
        (self.size_bytes.saturating_sub(self.requested_bytes)).div_ceil(CHUNK_BYTES) as u32
    }

    /// Returns the requested bytes, with one more chunk, in millionths of the window.
    pub fn compute_load(&self) -> u64 {
        (self.requested_bytes + CHUNK_BYTES) * 1_000_000 / self.size_bytes
    }

    pub(crate) fn get_requested_bytes(&self) -> u64 {
        self.requested_bytes
    }

    /// Returns the expected delay of a further request. An eighth of the window counts as a round trip.
    pub(crate) fn estimate_delay(&self, round_trip_time: Duration) -> Duration {
        round_trip_time.mul_f64(1.0 + self.compute_load() as f64 * 8e-6)
    }

    /// Returns whether timeouts have reduced the window to one chunk.
    pub fn is_minimal(&self) -> bool {
        self.size_bytes == CHUNK_BYTES
    }

    /// Returns whether no request is outstanding.
    pub fn is_idle(&self) -> bool {
        self.requested_bytes == 0
    }

    /// Restores the initial size of a window that has not been used for a long time.
    pub fn expire_measurements(&mut self, now: Timestamp) {
        if self.is_idle() && now - self.used_at > MEASUREMENT_LIFETIME {
            *self = Self::new(self.initial_bytes, self.max_bytes);
        }
    }

    pub(super) fn reset_timeout(&mut self) {
        self.backoff = Backoff::default();
    }

    fn get_timeouts(&self) -> DelayRange {
        let timeout = self.round_trip_time.unwrap_or_default() + MAX_QUEUE_DELAY;
        timeout..=timeout * MAX_BACKOFF_FACTOR
    }

    /// Counts a request for `size_bytes` as outstanding from `now`.
    pub fn start_request(&mut self, now: Timestamp, size_bytes: u64) -> RequestStart {
        self.requested_bytes += size_bytes;
        self.used_at = now;
        RequestStart {
            time: now,
            delivered_bytes: self.delivered_bytes,
            timeout: self.backoff.get_delay(self.get_timeouts()),
            was_minimal: self.is_minimal(),
            is_extended: false,
        }
    }

    /// Records that `size_bytes` of the request with this `start` have arrived.
    pub fn record_delivery(&mut self, now: Timestamp, start: RequestStart, size_bytes: u64) {
        let delay = now - start.time;
        let round_trip_time = delay.min(self.round_trip_time.unwrap_or(MAX_ROUND_TRIP_TIME));
        // The start of an extended request says nothing about its delay.
        if !start.is_extended {
            self.round_trip_time = Some(round_trip_time);
            if delay < start.timeout / 4 {
                self.backoff.record_success();
            }
            if delay < round_trip_time + TARGET_QUEUE_DELAY
                && 2 * self.requested_bytes >= self.size_bytes
            {
                self.size_bytes = (self.size_bytes + size_bytes).min(self.max_bytes);
            }
        }
        self.delivered_bytes += size_bytes;
        self.used_at = now;
        self.release_bytes(size_bytes);
    }

    /// Records that `size_bytes` of a request are no longer expected.
    pub fn release_bytes(&mut self, size_bytes: u64) {
        self.requested_bytes -= size_bytes;
    }

    /// Returns whether the request with this `start` must be withdrawn. At its timeout the window
    /// shrinks to the measured rate, and the timeout is extended if that rate empties it soon.
    pub fn check_timeout(&mut self, now: Timestamp, start: &mut RequestStart) -> bool {
        if now - start.time < start.timeout {
            return false;
        }
        let delivered_bytes = self.delivered_bytes - start.delivered_bytes;
        let has_current_timeout = start.timeout >= self.start_request(now, 0).timeout;
        if delivered_bytes == 0 && start.was_minimal && has_current_timeout {
            self.backoff.record_failure(self.get_timeouts());
        }
        self.size_bytes = (delivered_bytes / 2).clamp(CHUNK_BYTES, self.size_bytes);
        *start = RequestStart {
            is_extended: true,
            ..self.start_request(now, 0)
        };
        self.requested_bytes > 2 * delivered_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Timestamp = Timestamp(0);

    #[test]
    fn a_timeout_shrinks_the_window_to_the_measured_rate_until_it_expires() {
        let mut window = RequestWindow::new(100 * CHUNK_BYTES, u64::MAX);
        let mut start = window.start_request(START, 40 * CHUNK_BYTES);
        window.record_delivery(START, start, 8 * CHUNK_BYTES);
        assert!(!window.check_timeout(START + MAX_QUEUE_DELAY / 2, &mut start));
        assert!(window.check_timeout(START + MAX_QUEUE_DELAY, &mut start));
        window.release_bytes(32 * CHUNK_BYTES);
        assert_eq!(window.count_free_chunks(), 4);
        window.expire_measurements(START + 2 * MEASUREMENT_LIFETIME);
        assert_eq!(window.count_free_chunks(), 100);
    }

    #[test]
    fn a_request_that_is_nearly_complete_is_extended_while_it_makes_progress() {
        let mut window = RequestWindow::new(100 * CHUNK_BYTES, u64::MAX);
        let mut start = window.start_request(START, 40 * CHUNK_BYTES);
        window.record_delivery(START, start, 20 * CHUNK_BYTES);
        assert!(!window.check_timeout(START + MAX_QUEUE_DELAY, &mut start));
        assert!(window.check_timeout(START + 2 * MAX_QUEUE_DELAY, &mut start));
    }

    #[test]
    fn the_timeout_doubles_while_not_even_one_chunk_arrives() {
        let (mut window, mut now) = (RequestWindow::new(100 * CHUNK_BYTES, u64::MAX), START);
        for factor in [1, 1, 2, 4] {
            let mut start = window.start_request(now, CHUNK_BYTES);
            assert_eq!(start.timeout, factor * MAX_QUEUE_DELAY);
            now = now + start.timeout;
            assert!(window.check_timeout(now, &mut start));
            window.release_bytes(CHUNK_BYTES);
        }
    }
}
