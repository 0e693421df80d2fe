//! Limits how many of a host's submissions are connected to the cluster at a time.
//!
//! A connected process runs timers, and dials all parties once its own is slow. On a saturated host
//! that slows the party further, until no submission ends (`journal/overload.md`).

use std::fs::{File, TryLockError};
use std::time::{Duration, Instant};

use crate::disk_cache::{DiskCache, find_cache_directory};

const TURN_COUNT: usize = 64;
/// The further turns are taken only while the host has spare CPU time.
const SATURATED_TURN_COUNT: usize = 6;
/// The processes that have the turns may be frozen, so a wait of this length adds one turn.
const EXTRA_TURN_INTERVAL: Duration = Duration::from_secs(15);
/// This many yields take longer than [`MAX_YIELD_DURATION`] if several threads wait for each core.
const YIELD_COUNT: usize = 4;
const MAX_YIELD_DURATION: Duration = Duration::from_millis(25);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Lets a process submit an input until it is dropped.
pub struct SubmissionTurn {
    _lock: Option<File>,
}

impl SubmissionTurn {
    /// Blocks until few processes of this user have a turn, but at most for about `max_wait`.
    pub fn wait_for_turn(max_wait: Duration) -> Self {
        let started_at = Instant::now();
        let cache = find_cache_directory()
            .map(|directory| DiskCache::new(directory.join("submissions"), TURN_COUNT));
        while let Some(cache) = cache.as_ref().filter(|_| started_at.elapsed() < max_wait) {
            if let Some(turn) = Self::take_turn(cache, started_at.elapsed(), is_host_saturated) {
                return turn;
            }
            let interval = (started_at.elapsed() / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
            std::thread::sleep(interval);
        }
        Self { _lock: None }
    }

    /// Takes the first free turn. A cache without locks limits nothing.
    fn take_turn(
        cache: &DiskCache,
        elapsed: Duration,
        is_saturated: impl Fn() -> bool,
    ) -> Option<Self> {
        let extra_count = elapsed.div_duration_f32(EXTRA_TURN_INTERVAL) as usize;
        (0..TURN_COUNT + extra_count)
            .take_while(|&index| index != SATURATED_TURN_COUNT + extra_count || !is_saturated())
            .map(|index| cache.try_lock(&index.to_string()))
            .find(|outcome| !matches!(outcome, Err(TryLockError::WouldBlock)))
            .map(|outcome| Self {
                _lock: outcome.ok(),
            })
    }
}

/// Unlike the load average, this reacts at once, and only to the cores that the process may use.
fn is_host_saturated() -> bool {
    let started_at = Instant::now();
    (0..YIELD_COUNT).any(|_| {
        std::thread::yield_now();
        started_at.elapsed() > MAX_YIELD_DURATION
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saturated_host_has_few_turns_and_a_long_wait_adds_one() -> std::io::Result<()> {
        let directory = tempfile::tempdir()?;
        let cache = DiskCache::new(directory.path().join("submissions"), TURN_COUNT);
        let take_turns = |elapsed, is_saturated| {
            Vec::from_iter(std::iter::from_fn(|| {
                SubmissionTurn::take_turn(&cache, elapsed, || is_saturated)
            }))
        };
        let turns = [
            take_turns(Duration::ZERO, true),
            take_turns(EXTRA_TURN_INTERVAL, true),
            take_turns(Duration::ZERO, false),
        ];
        assert_eq!(turns.each_ref().map(Vec::len), [6, 1, 57]);
        drop(turns);
        assert_eq!(take_turns(Duration::ZERO, true).len(), SATURATED_TURN_COUNT);
        Ok(())
    }
}
