//! When a job ended. A register keeps that time until the archive entry has it.
//!
//! A party sees the end later after an absence or a lost disk, and uses only a confirmed clock.
//! Every time that it knows is therefore an upper bound, and the earliest one applies.

use std::collections::BTreeSet;
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_types::ids::{Digest, PlanDigest, encode_value};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Directory, Job, JobRegister, JobRegisters};
use crate::context::Context;

/// The delay before the first party proposes, and from each party to the next.
const PROPOSAL_DELAY: Duration = Duration::from_secs(1);
/// A job is examined again after this time, until its register is decided.
const RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_PROPOSALS_PER_TICK: usize = 8;

/// The value of [`JobRegister::EndTime`].
#[derive(Serialize, Deserialize)]
struct EndTime {
    time: Timestamp,
    /// A party can fail alone, before the others finish.
    has_failed: bool,
}

/// The ended jobs whose registers may be undecided.
#[derive(Default)]
pub(super) struct EndTimeProposals {
    new_jobs: BTreeSet<JobId>,
    /// By the monotonic time of the next step.
    queue: BTreeSet<(Timestamp, JobId)>,
}

impl EndTimeProposals {
    pub(super) fn add_job(&mut self, id: JobId) {
        self.new_jobs.insert(id);
    }

    /// Queues the added jobs for this party's turn. The order of the parties varies with the job.
    fn schedule_jobs(&mut self, context: &Context) {
        for id in std::mem::take(&mut self.new_jobs) {
            let offset = usize::from(Digest::from_bytes(&id.to_group()).0[0]);
            let rank = (context.party.to_index() + offset) % (context.peers.len() + 1);
            (self.queue).insert((context.now + PROPOSAL_DELAY * (rank as u32 + 1), id));
        }
    }

    fn pop_due_job(&mut self, now: Timestamp) -> Option<JobId> {
        self.queue.first().filter(|(time, _)| *time <= now)?;
        Some(self.queue.pop_first()?.1)
    }
}

impl Directory {
    /// Returns the wall time at which `job` ended, without regard to the times of its stored results.
    pub(crate) fn find_end_time(&self, context: &Context, job: &Job) -> Option<Timestamp> {
        let (id, has_failed) = (job.get_id(), job.get_failure().is_some());
        let seen_at = context.wall_clock.offset.to_wall_time(job.get_end_time()?);
        let local_time = (self.failure_times.get_time(&id).filter(|_| has_failed))
            .or((!context.wall_clock.is_unconfirmed).then_some(seen_at));
        let decided_time = (self.get_decided_end(&id))
            .filter(|end| end.has_failed == has_failed)
            .map(|end| end.time);
        local_time.into_iter().chain(decided_time).min()
    }

    /// Returns whether a party has recorded that it had every committed result of the job `id`, or of its set.
    pub(crate) fn has_recorded_success(&self, id: &JobId) -> bool {
        self.get_decided_end(id).is_some_and(|end| !end.has_failed)
    }

    fn get_decided_end(&self, id: &JobId) -> Option<EndTime> {
        let key = id.with_report(None).to_register_key(JobRegister::EndTime);
        postcard::from_bytes(self.registers.get_decision(&key)?).ok()
    }

    /// Proposes the end times that no other party has. `get_result_time` returns when this party
    /// stored the committed result of a plan, if it has.
    pub(crate) fn propose_end_times(
        &mut self,
        context: &Context,
        get_result_time: impl Fn(&Context, PlanDigest) -> Option<Timestamp>,
    ) {
        if context.wall_clock.is_unconfirmed || !self.is_synced() || !self.has_quorum(context) {
            return;
        }
        self.end_time_proposals.schedule_jobs(context);
        let mut proposal_count = 0;
        while proposal_count < MAX_PROPOSALS_PER_TICK
            && let Some(id) = self.end_time_proposals.pop_due_job(context.now)
        {
            let key = id.to_register_key(JobRegister::EndTime);
            let Some(job) = (self.jobs.get(&id)).filter(|_| {
                !self.archive.contains_job(&id) && self.registers.get_decision(&key).is_none()
            }) else {
                continue;
            };
            if !self.registers.is_pending(&key)
                && let Some(end) = self.build_end_time(context, job, &get_result_time)
            {
                proposal_count += 1;
                if let Err(error) = self.registers.propose_value(key, encode_value(&end).into()) {
                    tracing::debug!(job = %id, %error, "the end time was refused");
                }
            }
            (self.end_time_proposals.queue).insert((context.now + RETRY_DELAY, id));
        }
    }

    /// Returns `None` while this party lacks a committed result of the finished `job`.
    fn build_end_time(
        &self,
        context: &Context,
        job: &Job,
        get_result_time: impl Fn(&Context, PlanDigest) -> Option<Timestamp>,
    ) -> Option<EndTime> {
        let mut time = self.find_end_time(context, job)?;
        let has_failed = job.get_failure().is_some();
        if !has_failed {
            let mut reports = self.iter_reports(&job.get_id()).peekable();
            let single_job = reports.peek().is_none().then_some(job);
            let mut latest_time = Timestamp::default();
            for report in reports.chain(single_job) {
                latest_time = latest_time.max(get_result_time(context, report.get_plan()?.digest)?);
            }
            time = time.min(latest_time);
        }
        Some(EndTime { time, has_failed })
    }
}
