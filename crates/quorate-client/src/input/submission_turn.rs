//! Limits how many of a host's submissions are in progress at a time.
//!
//! The others have no connection, no roster and no parsed file, so their wait costs neither the parties nor the host anything.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use quorate_api::statement::InputReceipt;
use quorate_types::ids::{Digest, MemberId};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use tokio::sync::Semaphore;

use crate::error::ClientError;
use crate::host::disk_cache::{DiskCache, find_cache_directory};
use crate::host::local_steps::run_blocking;
use crate::input::extra_turns::{read_extra_count, record_submission};
use crate::input::late::SubmitOptions;
use crate::input::submission::InputValues;
use crate::network::NetworkClient;
use crate::state::job::Job;

const MAX_TURN_COUNT: usize = 64;
const MIN_TURN_COUNT: usize = 4;
/// The banks without a party share this many turns. A link of 1 Gbit/s carries their inputs of 40,000 rows in 5 s.
const CLUSTER_TURN_COUNT: usize = 2048;
/// The further turns are taken only while the host has spare CPU time.
const SATURATED_TURN_COUNT: usize = 6;
/// The processes that have the turns may be frozen, so a stall of this length adds one turn.
const EXTRA_TURN_INTERVAL: Duration = Duration::from_secs(15);
/// This many yields take longer than [`MAX_YIELD_DURATION`] if several threads wait for each core.
const YIELD_COUNT: usize = 4;
const MAX_YIELD_DURATION: Duration = Duration::from_millis(25);
/// The first waiting process tries the turns at this interval.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// So do the others at this one, because the first may be frozen.
const QUEUED_POLL_INTERVAL: Duration = Duration::from_secs(5);
const QUEUE_LOCK_NAME: &str = "queue";
/// The shares of an input take memory in proportion to its values, so a larger one counts as several.
const VALUES_PER_PERMIT: usize = 40_000;

/// Returns how many inputs `member` may have in progress while all banks submit.
pub(crate) fn count_turns(roster: &Roster, member: MemberId) -> usize {
    match roster.get_party(member) {
        Some(_) => MAX_TURN_COUNT,
        None => (CLUSTER_TURN_COUNT / roster.get_bank_count().max(1))
            .clamp(MIN_TURN_COUNT, MAX_TURN_COUNT),
    }
}

/// Returns how many inputs `member` may have in progress now.
pub(crate) fn count_current_turns(roster: &Roster, member: MemberId) -> usize {
    open_cache().map_or(MAX_TURN_COUNT, |cache| {
        add_extra_turns(&cache, count_turns(roster, member))
    })
}

fn add_extra_turns(cache: &DiskCache, turn_count: usize) -> usize {
    match turn_count {
        MAX_TURN_COUNT => turn_count,
        _ => (turn_count.saturating_add(read_extra_count(cache))).min(MAX_TURN_COUNT),
    }
}

/// Returns whether `member` is one of many banks without a party.
pub(crate) fn is_crowded(roster: &Roster, member: MemberId) -> bool {
    count_turns(roster, member) < MAX_TURN_COUNT
}

/// Lets a process submit an input until it is dropped.
#[derive(Default)]
pub struct SubmissionTurn {
    lock: Option<File>,
    index: usize,
    has_waited: bool,
    started_at: Option<Instant>,
}

impl SubmissionTurn {
    /// Ends the turn of a submission of `client` that has succeeded. Its duration shows whether the cluster is busy.
    pub fn finish_submission(self, client: &NetworkClient) {
        let max_count = MAX_TURN_COUNT - count_turns(client.get_roster(), client.member);
        if let Some((cache, time)) = open_cache().zip(self.started_at).filter(|_| max_count > 0) {
            record_submission(&cache, time.elapsed(), max_count);
        }
    }

    /// Returns a number that differs among the host's concurrent submissions, unless this one started alone.
    pub fn get_spread_index(&self) -> Option<usize> {
        (self.index > 0 || self.has_waited).then_some(self.index)
    }

    /// Blocks until few processes of this user have a turn, but at most for about `max_wait`. Their number is the one
    /// that the last [`crate::ClientSetup::publish_turn_count`] for the `client.toml` at `config_path` has stored.
    pub fn wait_for_turn(config_path: &Path, max_wait: Duration) -> Self {
        let (Some(cache), name) = (open_cache(), format_count_name(config_path)) else {
            return Self::default();
        };
        Self::wait_in_queue(&cache, || read_turn_count(&cache, &name), max_wait)
    }

    /// The processes queue for one lock in the kernel, and so start about in the order of their arrival.
    fn wait_in_queue(
        cache: &DiskCache,
        count_turns: impl Fn() -> usize,
        max_wait: Duration,
    ) -> Self {
        let started_at = Instant::now();
        let poll_turn = |stall| match started_at.elapsed() < max_wait {
            true => Self::poll_turn(cache, count_turns(), stall),
            false => Some(Self::default()),
        };
        if let Some(turn) = poll_turn(Duration::ZERO) {
            return turn;
        }
        let ((sender, receiver), queue) = (mpsc::channel(), cache.clone());
        // After a failure to start the thread, the process polls as if it were the first.
        let _ = std::thread::Builder::new()
            .spawn(move || sender.send(queue.wait_for_lock(QUEUE_LOCK_NAME)));
        let (mut _queue_lock, mut stall) = (None, Duration::ZERO);
        loop {
            let (polled_at, marker) = (Instant::now(), cache.read_progress_marker(QUEUE_LOCK_NAME));
            let timeout = QUEUED_POLL_INTERVAL.min(max_wait.saturating_sub(started_at.elapsed()));
            match receiver.recv_timeout(timeout) {
                Ok(lock) => _queue_lock = Some(lock.inspect(DiskCache::update_modification_time)),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => std::thread::sleep(POLL_INTERVAL),
            }
            // A queue that moves adds no turn, however long it is.
            if cache.read_progress_marker(QUEUE_LOCK_NAME) == marker {
                stall += polled_at.elapsed();
            }
            if let Some(mut turn) = poll_turn(stall) {
                turn.has_waited = true;
                return turn;
            }
        }
    }

    /// Returns a free turn, for a process whose queue has not moved for `stall` in all.
    fn poll_turn(cache: &DiskCache, turn_count: usize, stall: Duration) -> Option<Self> {
        let turn_count = add_extra_turns(cache, turn_count);
        Self::take_turn(cache, turn_count, stall, is_host_saturated)
    }

    /// Takes the first free turn. A cache without locks limits nothing.
    fn take_turn(
        cache: &DiskCache,
        turn_count: usize,
        stall: Duration,
        is_saturated: impl Fn() -> bool,
    ) -> Option<Self> {
        let extra_count = stall.div_duration_f32(EXTRA_TURN_INTERVAL) as usize;
        (0..turn_count + extra_count)
            .take_while(|&index| index != SATURATED_TURN_COUNT + extra_count || !is_saturated())
            .map(|index| (index, cache.try_lock(&index.to_string())))
            .find(|(_, outcome)| !matches!(outcome, Err(TryLockError::WouldBlock)))
            .map(|(index, outcome)| Self {
                lock: outcome.ok(),
                index,
                has_waited: false,
                started_at: Some(Instant::now()),
            })
    }
}

fn open_cache() -> Option<DiskCache> {
    let directory = find_cache_directory()?.join("submissions");
    // Removing the file of a lock would add a turn.
    Some(DiskCache::new(directory, 16 * MAX_TURN_COUNT))
}

fn format_count_name(config_path: &Path) -> String {
    let path = std::path::absolute(config_path).unwrap_or_default();
    Digest::from_bytes(path.as_os_str().as_encoded_bytes()).to_string()
}

fn read_turn_count(cache: &DiskCache, name: &str) -> usize {
    let count = cache.read_file(name).and_then(|data| data.first().copied());
    usize::from(count.unwrap_or_default()).clamp(MIN_TURN_COUNT, MAX_TURN_COUNT)
}

/// Stores `turn_count` for the processes with `config_path`. Thousands can wait on one host, and the roster of 1,500 banks
/// would take each 30 ms and 20 MB.
pub(crate) fn write_turn_count(config_path: &Path, turn_count: usize) {
    let name = format_count_name(config_path);
    if let Some(cache) = open_cache().filter(|cache| read_turn_count(cache, &name) != turn_count) {
        cache.write_file(&name, &[turn_count as u8]);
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
        Self(Arc::new(Semaphore::new(MAX_TURN_COUNT)))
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
        let turn_count = count_turns(client.get_roster(), client.member);
        let turn = self.wait_for_turn(values.values.len(), turn_count, max_wait);
        let activity = "waiting for earlier submissions";
        client.progress.report_wait(activity);
        let (turn, _permits) = (client.run_local_step(activity, turn_deadline, turn)).await?;
        let receipt = client.submit_input(job, values, options, deadline).await?;
        turn.finish_submission(client);
        Ok(receipt)
    }

    /// `max_wait` bounds only the wait for other processes, which may be frozen.
    async fn wait_for_turn(
        &self,
        value_count: usize,
        turn_count: usize,
        max_wait: Duration,
    ) -> (SubmissionTurn, impl Sized) {
        let started_at = Instant::now();
        let permit_count = (value_count.div_ceil(VALUES_PER_PERMIT)).clamp(1, MAX_TURN_COUNT);
        let permits = self.0.acquire_many(permit_count as u32).await;
        let poll_turn = move || match open_cache().filter(|_| started_at.elapsed() < max_wait) {
            Some(cache) => SubmissionTurn::poll_turn(&cache, turn_count, started_at.elapsed()),
            None => Some(SubmissionTurn::default()),
        };
        loop {
            match run_blocking(poll_turn).await {
                Some(turn) => return (turn, permits),
                None => tokio::time::sleep(POLL_INTERVAL.max(started_at.elapsed() / 50)).await,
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
        let wait_for_turn =
            |value_count| queue.wait_for_turn(value_count, MAX_TURN_COUNT, Duration::ZERO);
        let turns = [
            wait_for_turn(1_000_000).await,
            wait_for_turn(1_000_000).await,
        ];
        let mut third = std::pin::pin!(wait_for_turn(1_000_000));
        assert!(
            tokio::time::timeout(POLL_INTERVAL, &mut third)
                .await
                .is_err()
        );
        drop(turns);
        drop(third.await);
        drop(wait_for_turn(usize::MAX).await);
    }

    #[test]
    fn queued_processes_never_exceed_the_turn_count() -> std::io::Result<()> {
        let directory = tempfile::tempdir()?;
        let cache = DiskCache::new(directory.path().join("submissions"), MAX_TURN_COUNT);
        let permits = Semaphore::new(2);
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    let _turn = SubmissionTurn::wait_in_queue(&cache, || 2, Duration::MAX);
                    let permit = permits.try_acquire();
                    assert!(permit.is_ok(), "a third process has a turn");
                    std::thread::sleep(POLL_INTERVAL);
                });
            }
        });
        Ok(())
    }

    #[test]
    fn saturated_host_has_few_turns_and_a_long_wait_adds_one() -> std::io::Result<()> {
        let directory = tempfile::tempdir()?;
        let cache = DiskCache::new(directory.path().join("submissions"), MAX_TURN_COUNT);
        let take_turns = |elapsed, is_saturated| {
            Vec::from_iter(std::iter::from_fn(|| {
                SubmissionTurn::take_turn(&cache, MAX_TURN_COUNT, elapsed, || is_saturated)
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
