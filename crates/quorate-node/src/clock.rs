//! A clock that never decreases and follows the wall clock.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use quorate_protocol::time::Timestamp;

/// A wall clock that is further ahead than this, as after a suspension, is adopted at once.
const STEP_THRESHOLD: Duration = Duration::from_secs(1);
/// Other differences are corrected by at most this fraction of the elapsed time.
const SLEW_DIVISOR: u32 = 8;

/// Advances with the monotonic clock, corrected toward the wall clock.
pub(crate) struct Clock {
    last_instant: Instant,
    since_epoch: Duration,
}

impl Clock {
    /// Starts at the wall time.
    pub(crate) fn new() -> Self {
        Self {
            last_instant: Instant::now(),
            since_epoch: read_wall_time(),
        }
    }

    /// Returns the current time.
    pub(crate) fn read_time(&mut self) -> Timestamp {
        let instant = Instant::now();
        self.since_epoch = advance_time(
            self.since_epoch,
            instant - self.last_instant,
            read_wall_time(),
        );
        self.last_instant = instant;
        Timestamp::default() + self.since_epoch
    }
}

/// Returns the wall time since the Unix epoch.
pub(crate) fn read_wall_time() -> Duration {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
}

fn advance_time(previous: Duration, elapsed: Duration, wall_time: Duration) -> Duration {
    let estimate = previous + elapsed;
    let max_correction = elapsed / SLEW_DIVISOR;
    if wall_time > estimate + STEP_THRESHOLD {
        wall_time
    } else {
        wall_time.clamp(estimate - max_correction, estimate + max_correction)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_slews_toward_the_wall_clock_and_steps_only_forward() {
        let advance_ms = |wall_ms| {
            let [previous, elapsed, wall_time] = [10_000, 80, wall_ms].map(Duration::from_millis);
            advance_time(previous, elapsed, wall_time).as_millis()
        };
        assert_eq!(
            [0, 10_083, 10_500, 60_000].map(advance_ms),
            [10_070, 10_083, 10_090, 60_000]
        );
    }
}
