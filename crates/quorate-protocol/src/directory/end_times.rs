//! When a job ended, and after how many layers. A register keeps both until the archive entry has them.
//!
//! A party sees the end later after an absence or a lost disk, and uses only a confirmed clock.
//! Its own time is therefore an upper bound, so the parties with the earliest times propose first.
//! Clients show only the decided time.

use std::collections::BTreeSet;
use std::time::Duration;

use quorate_agreement::register::Registers;
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_CLOCK_SKEW;
use quorate_types::ids::{Digest, PlanDigest, encode_value};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Directory, Job, JobRegister, JobRegisters, LocalEndTimes};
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
    /// The layers of the result, or of the longest report. A result that is computed again can have another number.
    /// It is 0 after a failure, and in a value of release 0.4.0 or earlier, which omits it.
    layer_count: u32,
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

    /// Queues the job `id`, which ended `age` ago, for this party's turn. The order of the parties varies with the job.
    fn schedule_job(&mut self, context: &Context, id: JobId, age: Duration) {
        let offset = usize::from(Digest::from_bytes(&id.to_group()).0[0]);
        let rank = (context.party.to_index() + offset) % (context.peers.len() + 1);
        let delay = (PROPOSAL_DELAY * (rank as u32 + 1)).saturating_sub(age);
        (self.queue).insert((context.now + delay, id));
    }

    fn pop_due_job(&mut self, now: Timestamp) -> Option<JobId> {
        self.queue.first().filter(|(time, _)| *time <= now)?;
        Some(self.queue.pop_first()?.1)
    }
}

/// Reads when and how jobs have ended.
pub(crate) struct EndTimes<'a> {
    registers: &'a Registers,
    local_times: &'a LocalEndTimes,
}

impl<'a> EndTimes<'a> {
    pub(crate) fn new(directory: &'a Directory) -> Self {
        Self {
            registers: &directory.registers,
            local_times: &directory.local_end_times,
        }
    }

    /// Returns whether this party has recorded that it had every result of the job `id`, also before it started.
    pub(crate) fn has_local_success(&self, id: &JobId) -> bool {
        self.local_times.get_time(id, false).is_some()
    }

    /// Returns whether this party has recorded a failure of the job `id`, also before it started.
    pub(crate) fn has_local_failure(&self, id: &JobId) -> bool {
        self.local_times.get_time(id, true).is_some()
    }

    /// Returns the wall time at which `job` ended, without regard to the times of its stored results.
    pub(crate) fn find_end_time(&self, context: &Context, job: &Job) -> Option<Timestamp> {
        let (id, has_failed) = (job.get_id(), job.get_failure().is_some());
        let seen_at = context.wall_clock.offset.to_wall_time(job.get_end_time()?);
        let local_time = (self.local_times.get_time(&id, has_failed))
            .or((!context.wall_clock.is_unconfirmed).then_some(seen_at));
        // A peer can claim any decision, and a time in the future would postpone the job's deletion.
        let decided_time = (self.find_decided_time(&id, has_failed)).filter(|&time| {
            context.wall_clock.is_unconfirmed || time <= context.get_wall_time() + MAX_CLOCK_SKEW
        });
        match id.get_report() {
            None => decided_time.or(local_time),
            Some(_) => local_time.into_iter().chain(decided_time).min(),
        }
    }

    /// Returns the decided end time of the job `id` or of its set, unless its proposer saw the other outcome.
    pub(crate) fn find_decided_time(&self, id: &JobId, has_failed: bool) -> Option<Timestamp> {
        let end = self.get_decided_end(id)?;
        (end.has_failed == has_failed).then_some(end.time)
    }

    /// Returns the decided number of layers of the finished job `id`. A report has none.
    pub(crate) fn find_decided_layer_count(&self, id: &JobId) -> Option<u32> {
        let end = self
            .get_decided_end(id)
            .filter(|_| id.get_report().is_none())?;
        (end.layer_count > 0).then_some(end.layer_count)
    }

    /// Returns whether the register of the end time of the job `id`, or of its set, is decided.
    pub(crate) fn is_decided(&self, id: &JobId) -> bool {
        let key = id.with_report(None).to_register_key(JobRegister::EndTime);
        self.registers.get_decision(&key).is_some()
    }

    /// Returns whether a party has recorded that it had every committed result of the job `id`, or of its set.
    pub(crate) fn has_decided_success(&self, id: &JobId) -> bool {
        self.get_decided_end(id).is_some_and(|end| !end.has_failed)
    }

    fn get_decided_end(&self, id: &JobId) -> Option<EndTime> {
        let key = id.with_report(None).to_register_key(JobRegister::EndTime);
        // The appended byte stands for an omitted `layer_count`.
        postcard::from_bytes(&[&self.registers.get_decision(&key)?[..], &[0]].concat()).ok()
    }
}

impl Directory {
    /// Proposes that the job `id` has ended at `time`, unless its register has a proposal. A job without
    /// a `layer_count` has failed.
    pub(crate) fn propose_end_time(
        &mut self,
        id: &JobId,
        time: Timestamp,
        layer_count: Option<u32>,
    ) {
        let key = id.to_register_key(JobRegister::EndTime);
        let value = encode_value(&EndTime {
            time,
            has_failed: layer_count.is_none(),
            layer_count: layer_count.unwrap_or(0),
        });
        if !self.registers.is_pending(&key)
            && let Err(error) = self.registers.propose_value(key, value.into())
        {
            tracing::debug!(job = %id, %error, "the end time was refused");
        }
    }

    /// Proposes the end times that no other party has. `get_result` returns when this party
    /// stored the committed result of a plan, if it has, and the number of its layers.
    pub(crate) fn propose_end_times(
        &mut self,
        context: &Context,
        get_result: impl Fn(&Context, PlanDigest) -> Option<(Timestamp, u32)>,
    ) {
        if context.wall_clock.is_unconfirmed || !self.is_in_contact(context) {
            return;
        }
        for id in std::mem::take(&mut self.end_time_proposals.new_jobs) {
            let ended_at = (self.jobs.get(&id))
                .and_then(|job| EndTimes::new(self).find_end_time(context, job));
            let age = ended_at.map_or(Duration::ZERO, |time| context.get_wall_time() - time);
            self.end_time_proposals.schedule_job(context, id, age);
        }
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
                && let Some((time, layer_count)) = self.build_end_time(context, job, &get_result)
            {
                proposal_count += 1;
                self.propose_end_time(&id, time, layer_count);
            }
            (self.end_time_proposals.queue).insert((context.now + RETRY_DELAY, id));
        }
    }

    /// Returns the arguments of [`Self::propose_end_time`], or `None` while this party lacks a committed result of the finished `job`.
    fn build_end_time(
        &self,
        context: &Context,
        job: &Job,
        get_result: impl Fn(&Context, PlanDigest) -> Option<(Timestamp, u32)>,
    ) -> Option<(Timestamp, Option<u32>)> {
        let time = EndTimes::new(self).find_end_time(context, job)?;
        if job.get_failure().is_some() {
            return Some((time, None));
        }
        let mut reports = self.iter_reports(&job.get_id()).peekable();
        let single_job = reports.peek().is_none().then_some(job);
        let (mut latest_time, mut max_layer_count) = (Timestamp::default(), 0);
        for report in reports.chain(single_job) {
            let (stored_at, layer_count) = get_result(context, report.get_plan()?.digest)?;
            latest_time = latest_time.max(stored_at);
            max_layer_count = max_layer_count.max(layer_count);
        }
        Some((time.min(latest_time), Some(max_layer_count)))
    }
}
