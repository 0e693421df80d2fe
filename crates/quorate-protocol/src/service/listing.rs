//! A party's pages of jobs, and whether it can confirm them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use quorate_api::job_filter::{JobFilter, StateFilter};
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_LISTED_JOB_COUNT;
use quorate_api::request::{JobState, JobView, ResponseBody, StoredProgress};
use quorate_component::peers::timeouts::ANNOUNCEMENT_LIFETIME;
use quorate_types::time::Timestamp;

use super::Requester;
use super::status::{build_archived_view, build_queued_view, build_view, is_progress_unknown};
use crate::context::Context;
use crate::directory::{Job, MissedOccurrences};
use crate::runs::{Resources, Runs};

/// The monotonic times of the first and of the last copy of each request whose page has inherited jobs.
/// Its client repeats it until the previous epoch has reported their progress.
#[derive(Default)]
pub(super) struct PageRequests(BTreeMap<Requester, (Timestamp, Timestamp)>);

impl PageRequests {
    pub(super) fn remove_expired_requests(&mut self, now: Timestamp) {
        (self.0).retain(|_, (_, repeated_at)| now - *repeated_at <= ANNOUNCEMENT_LIFETIME);
    }

    /// Returns the page of `filter`. `has_predecessor` tells whether inherited jobs can still run.
    pub(super) fn answer_request(
        &mut self,
        context: &Context,
        (resources, runs, has_predecessor): (&Resources, &mut Runs, bool),
        requester: Requester,
        filter: &JobFilter,
    ) -> ResponseBody {
        let mut views = list_jobs(context, resources, runs, filter);
        if has_predecessor {
            let now = context.now;
            let (requested_at, repeated_at) = self.0.entry(requester).or_insert((now, now));
            *repeated_at = now;
            for view in &mut views {
                // No later report changes a finished job.
                if !runs.add_inherited_progress(resources, view, *requested_at)
                    && view.state != JobState::Finished
                {
                    view.stored_progress = StoredProgress::Unknown;
                }
            }
        }
        let directory = &resources.directory;
        // An occurrence that has not opened has no result.
        let needs_schedule = matches!(filter.state, StateFilter::Any | StateFilter::Collecting)
            && !filter.selects_follow_ups;
        let is_incomplete = !directory.is_current()
            || (needs_schedule
                && MissedOccurrences::new(directory)
                    .lacks_scheduled_occurrence(context.get_wall_time(), filter));
        match is_incomplete {
            true => ResponseBody::ProvisionalJobs(views),
            false => ResponseBody::Jobs(views),
        }
    }
}

/// Returns the jobs of `filter` that collect inputs, in the order of a page.
fn list_collecting_jobs(
    context: &Context,
    resources: &Resources,
    runs: &Runs,
    filter: &JobFilter,
) -> Vec<JobView> {
    let is_selected = |(id, job): &(&JobId, &Job)| {
        id.get_report().is_none()
            && filter.has_id(id)
            && !filter.selects_follow_ups
            && filter.is_in_range(job.instance.get_opening_time(), id)
            && has_opened(context, job)
    };
    let mut views: Vec<_> = (resources.directory.iter_open_jobs().filter(is_selected))
        .map(|(_, job)| build_view(context, resources, runs, job))
        .filter(|view| view.state == JobState::Collecting)
        .collect();
    views.sort_by_key(|view| Reverse(view.opened_at));
    views
}

/// The first occurrence of a series, and the one whose cancellation has ended it, are listed before they open.
fn has_opened(context: &Context, job: &Job) -> bool {
    job.instance.occurrence <= Some(1)
        || (job.get_decided_closing()).is_some_and(|closing| closing.is_end_of_series())
        || job.instance.get_opening_time() <= context.get_wall_time()
}

fn list_jobs(
    context: &Context,
    resources: &Resources,
    runs: &Runs,
    filter: &JobFilter,
) -> Vec<JobView> {
    let directory = &resources.directory;
    let max_count = (filter.max_count.unwrap_or(usize::MAX)).min(MAX_LISTED_JOB_COUNT);
    if filter.state == StateFilter::Collecting {
        let mut views = list_collecting_jobs(context, resources, runs, filter);
        views.truncate(max_count);
        return views;
    }
    let is_listed = |has_opened, has_failed: bool, may_have_ended| {
        (may_have_ended && !has_failed)
            || match filter.state {
                StateFilter::Any => has_opened,
                StateFilter::NotFailed => has_opened && !has_failed,
                StateFilter::Finished | StateFilter::Collecting => false,
            }
    };
    let has_ended_earlier =
        |time: Option<Timestamp>| time.is_some() && time < filter.backdated_ends_since;
    let ids = (directory.iter_page(filter))
        .filter(|id| !has_ended_earlier(directory.get_archive().get_end_time(id)));
    // A set has failed if any report has, and the others have results.
    let views = ids.filter_map(|id| {
        if let Some(entry) = directory.get_archive().get_entry(id) {
            let has_failed = entry.failure.is_some() && entry.list_results().is_empty();
            return is_listed(true, has_failed, true)
                .then(|| build_archived_view(context, resources, id, entry));
        }
        let job = directory.get_job(id)?;
        let has_report = (directory.iter_reports(id))
            .any(|report| report.has_ended() && report.get_failure().is_none());
        let may_have_ended = job.has_ended()
            || has_report
            || is_progress_unknown(resources, job)
            || directory.find_inherited_plan(job).is_some();
        let has_failed = job.get_failure().is_some() && !has_report;
        is_listed(has_opened(context, job), has_failed, may_have_ended)
            .then(|| build_view(context, resources, runs, job))
            .filter(|view| !has_ended_earlier(view.finished_at))
    });
    // A skipped occurrence cannot get a result, so the other filters omit it.
    let queued_jobs = (filter.state == StateFilter::Any
        && filter.backdated_ends_since.is_none()
        && !filter.selects_follow_ups)
        .then(|| MissedOccurrences::new(directory).iter_queued_occurrences(filter));
    let queued_views =
        (queued_jobs.into_iter().flatten()).map(|job| build_queued_view(context, directory, &job));
    let views = views.merge_by(queued_views, |left, right| {
        (Reverse(left.opened_at), &left.id) < (Reverse(right.opened_at), &right.id)
    });
    views.take(max_count).collect()
}
