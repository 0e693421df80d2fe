//! A party's view of its jobs and of the cluster. It is served below quorum too.

use super::Directory;
use super::job::Job;
use super::job_id::JobId;
use super::limits::MAX_LISTED_JOB_COUNT;
use super::plan::Participation;
use super::refusal::Refusal;
use super::request::{JobState, JobView, PartyStatus, ResponseBody};
use super::serving::Outcome;
use super::slot::Certainty;
use crate::context::Context;
use crate::engine::{Engine, RunState};
use crate::ids::PartySet;

impl Directory {
    /// Reports a job; for a series, the occurrence that opened last.
    pub(super) fn read_status(&self, context: &Context, engine: &Engine, id: &JobId) -> Outcome {
        let Some(ResponseBody::Definition(definition)) = self.read_definition(id)? else {
            return Ok(None);
        };
        let job = match (definition.value.specification.series, id.get_occurrence()) {
            (None, Some(_)) => return Err(Refusal::UnknownJob(id.clone())),
            (Some(_), None) => {
                let jobs = || self.iter_occurrences(id).map(|(_, job)| job);
                let has_opened =
                    |job: &&Job| job.instance.get_opening_time() <= context.get_wall_time();
                jobs().rfind(has_opened).or_else(|| jobs().next())
            }
            _ => match self.find_job(id)? {
                None => self.find_opened_job(context.get_wall_time(), id)?,
                job => job,
            },
        };
        if job
            .filter(|job| job.ended_at.is_none())
            .and_then(|job| job.plan.as_ref())
            .is_some_and(|plan| engine.is_restoring(plan.digest))
        {
            return Ok(Some(ResponseBody::Busy));
        }
        Ok(job.map(|job| ResponseBody::Status(Box::new(self.build_view(context, engine, job)))))
    }

    pub(super) fn list_jobs(
        &self,
        context: &Context,
        engine: &Engine,
        id: Option<&JobId>,
        is_last_finished: bool,
    ) -> ResponseBody {
        let candidates = match id {
            None => self.jobs.range::<JobId, _>(..),
            Some(id) => {
                let last = id.with_occurrence(id.get_occurrence().or(Some(u32::MAX)));
                self.jobs.range(id.clone()..=last)
            }
        };
        let is_listed = |job: &&Job| {
            let has_opened = job.instance.occurrence <= Some(1)
                || job.instance.get_opening_time() <= context.get_wall_time();
            (job.ended_at.is_some() && job.failure.is_none()) || (has_opened && !is_last_finished)
        };
        let mut jobs: Vec<&Job> = candidates.map(|(_, job)| job).filter(is_listed).collect();
        jobs.sort_by_cached_key(|job| std::cmp::Reverse(job.instance.get_opening_time()));
        let max_count = if is_last_finished {
            1
        } else {
            MAX_LISTED_JOB_COUNT
        };
        let newest = jobs.into_iter().take(max_count);
        ResponseBody::Jobs(
            newest
                .map(|job| self.build_view(context, engine, job))
                .collect(),
        )
    }

    pub(super) fn get_party_status(&self, context: &Context, engine: &Engine) -> ResponseBody {
        ResponseBody::PartyStatus(Box::new(PartyStatus {
            is_ready: self.is_ready(),
            responsive_peers: context.responsive_peers,
            key_epoch: self.keys.get_latest_epoch(),
            active_job_count: self.count_active_jobs(),
            missing_blob_count: self.count_missing_blobs(context, engine),
            disk_error: self.disk_error.clone(),
            faulty_parties: engine.get_faulty_parties(),
            links: self.links.clone(),
        }))
    }

    fn build_view(&self, context: &Context, engine: &Engine, job: &Job) -> JobView {
        let run =
            (job.started_plan.as_ref()).and_then(|plan| engine.get_status(context, plan.digest));
        let state = match run.as_ref().map(|run| &run.state) {
            _ if job.failure.is_some() => JobState::Failed,
            _ if job.ended_at.is_some() => JobState::Finished,
            _ if !job.is_closing && !job.should_close(context.get_wall_time()) => {
                JobState::Collecting
            }
            Some(RunState::Paused) => JobState::Paused,
            _ if self.has_quorum(context) => JobState::Running,
            _ => JobState::Paused,
        };
        let deadline_at = job.instance.get_deadline();
        let known_plan = job.plan.as_ref().or(job.started_plan.as_ref());
        let due_at = known_plan.map_or(deadline_at, |plan| plan.value.get_due_time());
        let is_due = due_at < deadline_at || deadline_at <= context.get_wall_time();
        let participation = (job.slots.iter())
            .map(|slot| match slot.find_end(Certainty::Decided) {
                end if end.fresh_count > 0 => Participation::Fresh,
                end if end.record.is_some() => Participation::Stale,
                _ => Participation::Absent,
            })
            .collect();
        JobView {
            id: job.instance.get_id(),
            state,
            failure: job.failure.clone(),
            plan: job.plan.as_ref().map(|plan| plan.digest),
            layer: run.as_ref().map_or(0, |run| run.layer),
            committed_layer: run.as_ref().map_or(0, |run| run.committed_layer),
            committee: run
                .as_ref()
                .map_or(PartySet::default(), |run| run.committee),
            participation,
            lost_banks: self.find_lost_banks(job),
            opened_at: job.instance.get_opening_time(),
            deadline_at,
            due_at: is_due.then_some(due_at),
            finished_at: run
                .as_ref()
                .and_then(|run| run.finished_at)
                .or((job.ended_at).map(|time| context.wall_clock.offset.to_wall_time(time))),
            handoff_counts: run.map(|run| run.handoff_counts).unwrap_or_default(),
        }
    }
}
