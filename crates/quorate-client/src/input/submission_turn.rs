//! Limits how many of a host's submissions are in progress at a time.
//!
//! The others have no connection, no roster and no parsed file, so their wait costs neither the parties nor the host anything.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_api::job_id::JobId;
use quorate_api::statement::InputReceipt;
use quorate_types::ids::{Digest, MemberId};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use tokio::sync::Semaphore;

use crate::error::ClientError;
use crate::host::disk_cache::{DiskCache, find_cache_directory};
use crate::host::local_steps::run_blocking;
use crate::input::extra_turns::{read_extra_count, write_extra_count};
use crate::input::late::SubmitOptions;
use crate::input::submission::InputValues;
use crate::input::turn_queue::{Turn, TurnQueue, compute_position};
use crate::network::NetworkClient;
use crate::state::job::Job;

const MAX_TURN_COUNT: usize = 64;
const MIN_TURN_COUNT: usize = 4;
/// The banks without a party share this many turns. A link of 1 Gbit/s carries their inputs of 40,000 rows in 5 s.
const CLUSTER_TURN_COUNT: usize = 2048;
const DIRECTORY_NAME: &str = "submissions";
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The shares of an input take memory in proportion to its values, so a larger one counts as several.
const VALUES_PER_PERMIT: usize = 40_000;

/// Returns how many inputs `member` may have in progress while all banks submit.
pub(crate) fn count_turns(roster: &Roster, member: MemberId) -> usize {
    match roster.get_party(member) {
        Some(_) => MAX_TURN_COUNT,
        None => divide_turns(roster.get_bank_count()),
    }
}

fn divide_turns(bank_count: usize) -> usize {
    (CLUSTER_TURN_COUNT / bank_count.max(1)).clamp(MIN_TURN_COUNT, MAX_TURN_COUNT)
}

/// Adds the turns that the other banks leave to `member`, if `sender_count` of them upload through one party.
pub(crate) fn record_gateway_load(roster: &Roster, member: MemberId, sender_count: usize) {
    let turn_count = divide_turns(sender_count.saturating_mul(roster.get_parties().len()));
    if let Some(cache) = open_cache().filter(|_| count_turns(roster, member) < MAX_TURN_COUNT) {
        write_extra_count(
            &cache,
            turn_count.saturating_sub(count_turns(roster, member)),
        );
    }
}

/// Returns how many inputs `member` may have in progress now.
pub(crate) fn count_current_turns(roster: &Roster, member: MemberId) -> usize {
    let turn_count = count_turns(roster, member);
    open_cache().map_or(turn_count, |cache| add_extra_turns(&cache, turn_count))
}

fn add_extra_turns(cache: &DiskCache, turn_count: usize) -> usize {
    match turn_count {
        MAX_TURN_COUNT => turn_count,
        _ => (turn_count.saturating_add(read_extra_count(cache))).min(MAX_TURN_COUNT),
    }
}

/// Returns whether `member` is one of many banks without a party, and the others may be submitting.
pub(crate) fn is_crowded(roster: &Roster, member: MemberId) -> bool {
    count_current_turns(roster, member) < MAX_TURN_COUNT
}

/// Lets a process submit an input until it is dropped.
#[derive(Default)]
pub struct SubmissionTurn {
    turn: Turn,
}

impl SubmissionTurn {
    /// Returns a number that differs among the host's concurrent submissions, unless this one started alone.
    pub fn get_spread_index(&self) -> Option<usize> {
        (self.turn.index > 0 || self.turn.has_waited).then_some(self.turn.index)
    }

    /// Blocks until few processes of this user with jobs before `job` have a turn, but at most for about `max_wait`. Their
    /// number is the one that the last [`crate::ClientSetup::publish_turn_count`] for the `client.toml` at `config_path` has stored.
    pub fn wait_for_turn(config_path: &Path, job: &JobId, max_wait: Duration) -> Self {
        let name = format_count_name(config_path);
        Self::wait_in_queue(
            job,
            |cache| read_turn_count(cache, &name),
            max_wait,
            || false,
        )
    }

    fn wait_in_queue(
        job: &JobId,
        count_turns: impl Fn(&DiskCache) -> usize,
        max_wait: Duration,
        is_cancelled: impl Fn() -> bool,
    ) -> Self {
        let Some((cache, directory)) = open_cache().zip(find_cache_directory()) else {
            return Self::default();
        };
        let queue = TurnQueue {
            directory: directory.join(DIRECTORY_NAME),
            poll_interval: POLL_INTERVAL,
        };
        let count_turns = || add_extra_turns(&cache, count_turns(&cache));
        Self {
            turn: queue.wait_for_turn(compute_position(job), count_turns, max_wait, is_cancelled),
        }
    }
}

fn open_cache() -> Option<DiskCache> {
    let directory = find_cache_directory()?.join(DIRECTORY_NAME);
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
        let turn = self.wait_for_turn(job.get_id(), values.values.len(), turn_count, max_wait);
        let activity = "waiting for earlier submissions";
        client.progress.report_wait(activity);
        let (_turn, _permits) = (client.run_local_step(activity, turn_deadline, turn)).await?;
        client.submit_input(job, values, options, deadline).await
    }

    /// `max_wait` bounds only the wait for other processes, which may be frozen.
    async fn wait_for_turn(
        &self,
        job: JobId,
        value_count: usize,
        turn_count: usize,
        max_wait: Duration,
    ) -> (SubmissionTurn, impl Sized) {
        let started_at = Instant::now();
        let permit_count = (value_count.div_ceil(VALUES_PER_PERMIT)).clamp(1, MAX_TURN_COUNT);
        let permits = self.0.acquire_many(permit_count as u32).await;
        // The thread outlasts a caller that is cancelled.
        let (sender, _receiver) = tokio::sync::oneshot::channel::<()>();
        let max_wait = max_wait.saturating_sub(started_at.elapsed());
        let wait_in_queue = move || {
            SubmissionTurn::wait_in_queue(&job, |_| turn_count, max_wait, || sender.is_closed())
        };
        (run_blocking(wait_in_queue).await, permits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_queue_admits_fewer_large_inputs() {
        let queue = SubmissionQueue::default();
        let wait_for_turn = |value_count| {
            queue.wait_for_turn(
                "job".parse().unwrap(),
                value_count,
                MAX_TURN_COUNT,
                Duration::ZERO,
            )
        };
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
}
