//! The open jobs that still need work on their preparations, in the order of their deadlines.
//!
//! A pass over the preparations reviews only the jobs that have changed, a few others in turn, and as many of
//! this queue as fit the memory. So its cost does not grow with the number of open jobs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use quorate_api::job_id::JobId;
use quorate_types::ids::JobDigest;
use quorate_types::time::Timestamp;

use crate::directory::{Directory, Job};

/// Each pass reviews this many unchanged jobs, for the changes that no event reports.
const REVIEWED_JOB_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct PreparationQueue {
    changed_ids: BTreeSet<JobId>,
    /// The ID and the opening time of each queued job, by its deadline and digest.
    queue: BTreeMap<(Timestamp, JobDigest), (JobId, Timestamp)>,
    /// The jobs that have left the queue because their preparations are spooled.
    idle_ids: BTreeMap<JobDigest, JobId>,
    last_reviewed_id: Option<JobId>,
    /// The due jobs that wait for the memory of their programs.
    queued_program_ids: BTreeSet<JobId>,
    pub next_sweep_at: Timestamp,
}

/// Returns the time that orders the open `job`. With PRSS it is that of the uploads. With dealt randomness, that order
/// made a restarted party deal again in the wait (`journal/burst-bytes.md`).
pub(super) fn get_ranked_deadline(job: &Job) -> Timestamp {
    let time = match job.get_roster().get_parameters().is_dealt {
        true => job.instance.get_deadline(),
        false => job.instance.compute_rank_time(),
    };
    time + job.get_rank_offset()
}

impl PreparationQueue {
    pub(super) fn mark_changed(&mut self, id: &JobId) {
        self.changed_ids.insert(id.clone());
    }

    /// Returns whether a due job waits for the memory of its program. It must precede [`Self::take_reviewed_ids`].
    pub(super) fn poll_queued_programs(&mut self, directory: &Directory) -> bool {
        let is_queued = |id: &JobId| directory.get_job(id).is_some_and(Job::is_program_queued);
        self.queued_program_ids.retain(is_queued);
        (self.queued_program_ids)
            .extend(self.changed_ids.iter().filter(|id| is_queued(id)).cloned());
        !self.queued_program_ids.is_empty()
    }

    /// Returns the changed jobs, the idle ones among `needed_jobs`, and the next few of `active_ids`.
    pub(super) fn take_reviewed_ids(
        &mut self,
        needed_jobs: impl Iterator<Item = JobDigest>,
        active_ids: &BTreeSet<JobId>,
    ) -> BTreeSet<JobId> {
        let mut ids = std::mem::take(&mut self.changed_ids);
        ids.extend(needed_jobs.filter_map(|job| self.idle_ids.remove(&job)));
        let start = self
            .last_reviewed_id
            .take()
            .map_or(Bound::Unbounded, Bound::Excluded);
        let next_ids = Vec::from_iter(
            active_ids
                .range((start, Bound::Unbounded))
                .take(REVIEWED_JOB_COUNT)
                .cloned(),
        );
        self.last_reviewed_id = next_ids.get(REVIEWED_JOB_COUNT - 1).cloned();
        ids.extend(next_ids);
        ids
    }

    pub(super) fn add_job(&mut self, id: JobId, job: &Job) {
        self.idle_ids.remove(&job.digest);
        self.queue.insert(
            (get_ranked_deadline(job), job.digest),
            (id, job.instance.get_opening_time()),
        );
    }

    /// Takes `job` out of the queue until it changes or a peer needs it.
    pub(super) fn suspend_job(&mut self, id: JobId, job: &Job) {
        self.remove_job((get_ranked_deadline(job), job.digest));
        self.idle_ids.insert(job.digest, id);
    }

    pub(super) fn remove_job(&mut self, key: (Timestamp, JobDigest)) {
        self.queue.remove(&key);
    }

    /// Returns the keys of the queue in the job order at the wall time `now`.
    pub(super) fn list_keys(&self, now: Timestamp) -> Vec<(Timestamp, JobDigest)> {
        let select = |is_open| {
            (self.queue.iter())
                .filter(move |(_, (_, opening_time))| (now >= *opening_time) == is_open)
        };
        select(true)
            .chain(select(false))
            .map(|(&key, _)| key)
            .collect()
    }

    pub(super) fn get_id(&self, key: (Timestamp, JobDigest)) -> Option<&JobId> {
        Some(&self.queue.get(&key)?.0)
    }

    pub(super) fn retain_idle_jobs(&mut self, is_kept: impl Fn(JobDigest) -> bool) {
        self.idle_ids.retain(|&job, _| is_kept(job));
    }
}
