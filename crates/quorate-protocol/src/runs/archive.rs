//! Loads the archived jobs whose results this party or a peer lacks, and unloads unused ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_types::ids::{Digest, PlanDigest};
use quorate_types::time::Timestamp;

use super::Resources;
use crate::context::Context;
use crate::directory::Job;
use crate::peers::timeouts::{ARCHIVE_FETCH_TIMEOUT, ARCHIVE_IDLE_TIMEOUT, LOSS_RETRY_DELAY};

/// Jobs are loaded for their repair while fewer results are being fetched.
const WINDOW_RESULT_COUNT: usize = 384;

/// One result is read per interval, so that corruption is found while peers have copies.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

/// Loads the jobs that peers ask about, and unloads those that nothing uses.
pub(super) fn update_loaded_jobs(context: &mut Context, resources: &mut Resources) {
    let (directory, engine) = (&mut resources.directory, &resources.engine);
    for plan in engine.iter_requested_plans() {
        if let Some(id) = directory.get_archive().find_result_owner(plan).cloned() {
            _ = directory.load_job(context, &mut resources.content, &id);
        }
    }
    let is_idle = |job: &Job| {
        job.has_ended()
            && (job.get_plan()).is_some_and(|plan| engine.is_job_idle(context, plan.digest))
    };
    let is_unused = |&(id, used_at): &(&JobId, Timestamp)| {
        context.now - used_at >= ARCHIVE_FETCH_TIMEOUT
            || (context.now - used_at >= ARCHIVE_IDLE_TIMEOUT
                && directory.get_job(id).is_some_and(is_idle)
                && directory.iter_reports(id).all(is_idle))
    };
    let unused = directory.iter_loaded_jobs().filter(is_unused);
    for id in Vec::from_iter(unused.map(|(id, _)| id.clone())) {
        directory.unload_job(id);
    }
}

/// The archived jobs of which this party lacks a result.
#[derive(Default)]
pub(super) struct ArchiveRepair {
    /// By due time. The last one is loaded next.
    queue: BTreeSet<(Timestamp, JobId)>,
    /// The loaded jobs, with the plans whose results are missing.
    window: BTreeMap<JobId, Vec<PlanDigest>>,
    /// The jobs that seem lost, with the time of their next repair.
    retries: VecDeque<(Timestamp, JobId)>,
    next_scrub_at: Timestamp,
    /// The result that is read once its job is loaded.
    scrubbed_plan: Option<PlanDigest>,
    last_scrubbed_plan: Option<PlanDigest>,
}

fn list_missing_results(resources: &Resources, id: &JobId) -> Option<(Timestamp, Vec<PlanDigest>)> {
    let entry = resources.directory.get_archive().get_entry(id)?;
    let mut plans = entry.list_results();
    plans.retain(|&plan| !resources.engine.has_committed_result(plan));
    (!plans.is_empty()).then_some((entry.summary.due_at, plans))
}

impl ArchiveRepair {
    /// Queues the archived job `id` if a result of it is missing.
    pub(super) fn add_job(&mut self, resources: &Resources, id: &JobId) {
        let missing = list_missing_results(resources, id);
        (self.queue).extend(missing.map(|(due_at, _)| (due_at, id.clone())));
    }

    /// Returns the number of jobs with a missing result that the party can still get.
    pub(super) fn count_jobs(&self) -> usize {
        self.queue.len() + self.window.len()
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context, resources: &mut Resources) {
        let (engine, directory) = (&resources.engine, &resources.directory);
        let mut fetched_count = 0;
        self.window.retain(|id, plans| {
            plans.retain(|&plan| !engine.has_committed_result(plan));
            let Some(entry) = (directory.get_archive().get_entry(id)).filter(|_| !plans.is_empty())
            else {
                return false;
            };
            let is_lost = resources.content.is_lost(entry.record.digest)
                || (directory.get_job(id))
                    .is_some_and(|job| job.get_failure() != entry.failure.as_ref())
                || !(plans.iter()).any(|&plan| engine.may_lack_result(context, plan));
            if is_lost {
                (self.retries).push_back((context.now + LOSS_RETRY_DELAY, id.clone()));
            } else if !directory.is_job_loaded(id) {
                self.queue.insert((Timestamp::default(), id.clone()));
            } else {
                fetched_count += plans.len();
                return true;
            }
            false
        });
        while let Some((_, id)) = (self.retries).pop_front_if(|(time, _)| context.now >= *time) {
            self.add_job(resources, &id);
        }
        if !directory.is_synced() || !directory.has_quorum(context) {
            return;
        }
        self.scrub_job(context, resources);
        while fetched_count < WINDOW_RESULT_COUNT
            && let Some((_, id)) = self.queue.pop_last()
        {
            if let Some((_, plans)) = list_missing_results(resources, &id) {
                _ = (resources.directory).load_job(context, &mut resources.content, &id);
                fetched_count += plans.len();
                self.window.insert(id, plans);
            }
        }
    }

    /// Each start of the party begins at another result, so that frequent restarts skip none for good.
    fn scrub_job(&mut self, context: &mut Context, resources: &mut Resources) {
        if context.now >= self.next_scrub_at {
            self.next_scrub_at = context.now + SCRUB_INTERVAL;
            let start =
                Digest::from_value("quorate scrub start", &context.get_wall_time()).to_prefix();
            let position = self
                .last_scrubbed_plan
                .map_or(start, |plan| plan.0.to_prefix());
            if let Some((plan, id)) = resources.directory.get_archive().find_next_result(position) {
                _ = (resources.directory).load_job(context, &mut resources.content, &id);
                (self.last_scrubbed_plan, self.scrubbed_plan) = (Some(plan), Some(plan));
            }
        }
        (self.scrubbed_plan).take_if(|plan| resources.engine.verify_result(context, *plan));
    }
}
