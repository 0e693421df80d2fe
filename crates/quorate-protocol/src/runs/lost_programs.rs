//! Ends the jobs whose program or compared lists no party holds, and which the engine thus never gets.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_engine::engine::Outcome;
use quorate_types::delivery::Delivery;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::time::Timestamp;

use super::Resources;
use crate::context::Context;
use crate::directory::{Announcement, Announcements, EndTimes, Job, MAX_ANNOUNCED_ITEM_COUNT};

const FAILURE_CAUSE: &str = "the program of the job is lost: no party still holds it";
const LOST_LIST_CAUSE: &str = "a carried input cannot be mapped: a counterparty list is lost";

/// Yields the blobs that `job` waits for before the engine can get it.
fn iter_awaited_blobs<'a>(
    resources: &'a Resources,
    job: &Job,
) -> impl Iterator<Item = Digest> + 'a {
    let program = (job.get_program().is_none()).then(|| job.get_program_blob().digest);
    (program.into_iter()).chain(resources.directory.iter_awaited_lists(job.get_id()))
}

/// Returns the decided failure of a job that lacks its program or a list, or that of the set of a report.
/// It overrides a committed result only if the program is lost. The reports of a set that has failed without its
/// program keep their results when that returns, and the others stay failed.
pub(super) fn find_decided_failure(resources: &Resources, job: &Job) -> Option<JobFailure> {
    let directory = &resources.directory;
    let own_id = iter_awaited_blobs(resources, job)
        .next()
        .map(|_| job.get_id());
    let set_id = (job.get_report().is_some() || job.get_report_set().is_some())
        .then(|| job.instance.get_id());
    own_id
        .into_iter()
        .chain(set_id)
        .find_map(|id| match resources.find_outcome(&id)? {
            Outcome::Failed(cause) => {
                let failed_job = directory.get_job(&id)?;
                let owner = match EndTimes::new(directory).has_decided_success(&id) {
                    true => failed_job,
                    false => job,
                };
                (resources
                    .content
                    .is_lost(failed_job.get_program_blob().digest)
                    || !resources.has_any_result(owner))
                .then_some(JobFailure::Execution(cause))
            }
            Outcome::Finished => None,
        })
}

/// Returns whether this party knows that `job` has had all of its results, and has one of them.
fn has_stored_success(resources: &Resources, job: &Job) -> bool {
    let (directory, id) = (&resources.directory, job.get_id());
    // Only the program tells how many reports a set has, so its stored results prove nothing.
    (job.get_plan()).is_some_and(|plan| resources.has_result(plan.digest))
        || ((EndTimes::new(directory).has_decided_success(&id)
            || EndTimes::new(directory).has_local_success(&id))
            && resources.has_any_result(job))
}

/// Ends those of the unended jobs `ids` that had finished before their program or a list became unavailable.
pub(super) fn end_stored_jobs<'a>(
    now: Timestamp,
    resources: &mut Resources,
    ids: impl Iterator<Item = &'a JobId>,
) {
    for id in ids {
        let (directory, content) = (&resources.directory, &resources.content);
        let is_blocked = |job: &&Job| {
            iter_awaited_blobs(resources, job).any(|digest| content.is_unavailable(digest))
        };
        let Some(job) = directory.get_job(id).filter(is_blocked) else {
            continue;
        };
        // Until the retirement, an inherited job ends only with the results that have to move.
        let is_moving = content.has_predecessor() && directory.find_inherited_plan(job).is_some();
        let has_finished = job.get_failure().is_none() && has_stored_success(resources, job);
        if has_finished && !is_moving {
            resources.directory.record_provisional_success(now, id);
        }
        if has_finished || is_moving {
            resources.directory.mark_changed([id.clone()]);
        }
    }
}

/// The jobs that each peer can neither run nor serve.
#[derive(Default)]
pub(super) struct LostPrograms(Announcements<JobId>);

impl LostPrograms {
    pub(super) fn record_jobs(&mut self, now: Timestamp, peer: PartyId, ids: BTreeSet<JobId>) {
        self.0.record_items(now, peer, ids);
    }

    /// Announces those of the unended jobs `ids` whose program or list is lost, and proposes the failure of
    /// those that 2t peers have announced too. A job that has finished is left to [`end_stored_jobs`].
    pub(super) fn propose_failures<'a>(
        &self,
        context: &mut Context,
        resources: &mut Resources,
        ids: impl Iterator<Item = &'a JobId>,
    ) {
        let (directory, content) = (&resources.directory, &resources.content);
        let find_cause = |id: &JobId| {
            let job = directory.get_job(id)?;
            let blob = iter_awaited_blobs(resources, job).find(|&blob| content.is_lost(blob))?;
            let may_fail = job.get_plan().is_some()
                && directory.find_inherited_plan(job).is_none()
                && (!resources.has_any_result(job)
                    || (resources.has_unlisted_reports(job)
                        && !has_stored_success(resources, job)));
            let cause = match blob == job.get_program_blob().digest {
                true => FAILURE_CAUSE,
                false => LOST_LIST_CAUSE,
            };
            may_fail.then(|| (id.clone(), cause))
        };
        let lost = BTreeMap::from_iter(ids.filter_map(find_cause).take(MAX_ANNOUNCED_ITEM_COUNT));
        let quorum_size = resources
            .directory
            .get_roster()
            .get_parameters()
            .get_quorum_size();
        let now = context.now;
        for (id, cause) in lost
            .iter()
            .filter(|(id, _)| self.0.count_supporters(now, id) + 1 >= quorum_size)
        {
            let (directory, outcomes) = (&mut resources.directory, &mut resources.outcomes);
            let failure = Outcome::Failed((*cause).to_owned());
            let decision = outcomes.propose_outcome(context, directory, id, failure);
            directory.mark_changed(decision.map(|_| id.clone()));
        }
        if !lost.is_empty() {
            let message = Announcement::LostPrograms(lost.into_keys().collect()).into();
            (context.outbox).send_message(context.responsive_peers, message, Delivery::Control);
        }
    }
}
