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
    let elapsed = EPOCH.elapsed();
    let phase = Duration::from_nanos((elapsed.as_nanos() % period.as_nanos()) as u64);
    let mut ticker = tokio::time::interval_at(*EPOCH + (elapsed - phase), period);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticker
}
