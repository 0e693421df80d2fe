//! The monotonic clock of the timers, and the host's wall clock.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use quorate_types::time::Timestamp;

/// Starts at the wall time, and follows no later step of it.
pub(crate) struct Clock {
    start_instant: Instant,
    start_time: Timestamp,
}

impl Clock {
    pub(crate) fn new() -> Self {
        Self {
            start_instant: Instant::now(),
            start_time: Timestamp::default() + read_wall_time(),
        }
    }

    /// Returns the monotonic time.
    pub(crate) fn read_time(&self) -> Timestamp {
        self.start_time + self.start_instant.elapsed()
    }
}

/// Returns the wall time since the Unix epoch.
pub(crate) fn read_wall_time() -> Duration {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
}
