//! Limits how many of a host's submissions are connected to the cluster at a time.
//!
//! A connected process runs timers, and dials all parties once its own is slow. On a saturated host
//! that slows the party further, until no submission ends (`journal/overload.md`).

use std::fs::{File, TryLockError};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_api::statement::InputReceipt;
use quorate_types::time::Timestamp;
use tokio::sync::Semaphore;

use crate::error::ClientError;
use crate::host::disk_cache::{DiskCache, find_cache_directory};
use crate::host::local_steps::run_blocking;
use crate::input::late::SubmitOptions;
use crate::input::submission::InputValues;
use crate::network::NetworkClient;
use crate::state::job::Job;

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
/// The shares of an input take memory in proportion to its values, so a larger one counts as several.
const VALUES_PER_PERMIT: usize = 40_000;

/// Lets a process submit an input until it is dropped.
pub struct SubmissionTurn {
    lock: Option<File>,
}

impl SubmissionTurn {
    /// Blocks until few processes of this user have a turn, but at most for about `max_wait`.
    pub fn wait_for_turn(max_wait: Duration) -> Self {
        let started_at = Instant::now();
        loop {
            match Self::poll_turn(started_at, max_wait) {
                Ok(turn) => return turn,
                Err(interval) => std::thread::sleep(interval),
            }
        }
    }

    /// Returns a turn, or the time until the next attempt.
    fn poll_turn(started_at: Instant, max_wait: Duration) -> Result<Self, Duration> {
        let elapsed = started_at.elapsed();
        let Some(directory) = find_cache_directory().filter(|_| elapsed < max_wait) else {
            return Ok(Self { lock: None });
        };
        let cache = DiskCache::new(directory.join("submissions"), TURN_COUNT);
        Self::take_turn(&cache, elapsed, is_host_saturated)
            .ok_or((elapsed / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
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
            .map(|outcome| Self { lock: outcome.ok() })
    }
}

impl Drop for SubmissionTurn {
    fn drop(&mut self) {
        // A forked process shares the lock, so closing the file would not release it.
        let _ = self.lock.as_ref().map(File::unlock);
    }
}

/// Admits the submissions of a process that makes many, in the order of arrival. Clones share the queue.
#[derive(Clone)]
pub struct SubmissionQueue(Arc<Semaphore>);

impl Default for SubmissionQueue {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(TURN_COUNT)))
    }
}

impl SubmissionQueue {
    /// Calls [`NetworkClient::submit_input`] once the process has memory for the shares, and a
    /// [`SubmissionTurn`]. The wait does not count toward a progress timeout.
    pub async fn submit_input(
        &self,
        client: &NetworkClient,
        job: &Job,
        values: InputValues,
        options: impl Into<SubmitOptions>,
        deadline: Timestamp,
    ) -> Result<InputReceipt, ClientError> {
        let turn_deadline = match client.progress.has_timeout() {
            true => Timestamp(u64::MAX),
            false => deadline,
        };
        let max_wait = client.compute_remaining_time(turn_deadline) / 2;
        let turn = self.wait_for_turn(values.values.len(), max_wait);
        let _turn =
            (client.run_local_step("waiting for earlier submissions", turn_deadline, turn)).await?;
        client.submit_input(job, values, options, deadline).await
    }

    /// `max_wait` bounds only the wait for other processes, which may be frozen.
    async fn wait_for_turn(&self, value_count: usize, max_wait: Duration) -> impl Sized {
        let started_at = Instant::now();
        let permit_count = value_count.div_ceil(VALUES_PER_PERMIT).clamp(1, TURN_COUNT);
        let permits = self.0.acquire_many(permit_count as u32).await;
        loop {
            match run_blocking(move || SubmissionTurn::poll_turn(started_at, max_wait)).await {
                Ok(turn) => return (turn, permits),
                Err(interval) => tokio::time::sleep(interval).await,
            }
        }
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

    #[tokio::test]
    async fn a_queue_admits_fewer_large_inputs() {
        let queue = SubmissionQueue::default();
        let wait_for_turn = |value_count| queue.wait_for_turn(value_count, Duration::ZERO);
        let turns = [
            wait_for_turn(1_000_000).await,
            wait_for_turn(1_000_000).await,
        ];
        let mut third = std::pin::pin!(wait_for_turn(1_000_000));
        assert!(
            tokio::time::timeout(MIN_POLL_INTERVAL, &mut third)
                .await
                .is_err()
        );
        drop(turns);
        drop(third.await);
        drop(wait_for_turn(usize::MAX).await);
    }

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
