//! Measures how long a condition has held, without the freezes of this party.

use std::time::Duration;

use quorate_types::time::Timestamp;

#[derive(Default)]
pub(super) struct Stopwatch {
    started_at: Option<Timestamp>,
    polled_at: Timestamp,
}

impl Stopwatch {
    /// Returns the elapsed time, or resets it unless the stopwatch `is_running`. `resumed_at` is the end of the last freeze.
    pub(super) fn poll_elapsed_time(
        &mut self,
        (now, resumed_at): (Timestamp, Timestamp),
        is_running: bool,
    ) -> Option<Duration> {
        let polled_at = std::mem::replace(&mut self.polled_at, now);
        if resumed_at > polled_at {
            self.started_at = self.started_at.map(|time| time + (now - polled_at));
        }
        self.started_at = is_running.then(|| self.started_at.unwrap_or(now));
        self.started_at.map(|time| now - time)
    }
}
