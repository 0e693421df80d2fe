//! Periodic timers with a common phase.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, Interval, MissedTickBehavior};

/// The origin of all ticks and keepalive timestamps of this process.
pub(crate) static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Returns a timer that ticks at once, and then at the multiples of `period` since an origin that
/// the whole process shares. Timers whose periods divide each other therefore share their wake-ups.
/// Missed ticks are skipped.
pub fn create_ticker(period: Duration) -> Interval {
    let mut ticker = tokio::time::interval_at(find_period_start(period), period);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticker
}

/// Returns the latest multiple of `period` since [`EPOCH`], or the current time if `period` is zero.
pub(crate) fn find_period_start(period: Duration) -> Instant {
    let elapsed = EPOCH.elapsed();
    let phase_ns = elapsed.as_nanos().checked_rem(period.as_nanos());
    *EPOCH + (elapsed - Duration::from_nanos(phase_ns.unwrap_or(0) as u64))
}
