//! The time that the caller passes into the state machine.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The period at which the caller invokes `Party::handle_tick`.
pub const TICK_INTERVAL: Duration = Duration::from_millis(20);

/// Scales `timeout`, after which work is repeated, to a cluster of `party_count` parties. The
/// queueing delay of a busy party and the cost of the repetition both grow with that count.
pub fn scale_timeout(timeout: Duration, party_count: usize) -> Duration {
    timeout * party_count.div_ceil(16) as u32
}

/// A time in microseconds. A wall time counts from the Unix epoch. A monotonic time, which timers
/// use and parameters call `now`, counts from an arbitrary origin and has no meaning in another process.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub u64);

impl std::ops::Add<Duration> for Timestamp {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(
            self.0
                .saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)),
        )
    }
}

/// The difference saturates at zero.
impl std::ops::Sub for Timestamp {
    type Output = Duration;
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}
