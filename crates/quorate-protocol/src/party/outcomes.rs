//! Summarizes the outcomes of the retained jobs for monitoring.

use std::collections::BTreeMap;

use quorate_api::job_id::JobId;
use quorate_api::plan::{JobFailure, Participation};

use crate::directory::Directory;
use crate::ids::{PartyId, PartySet};
use crate::time::Timestamp;

/// The outcomes of the retained jobs of one series. Cancelled jobs do not count.
#[derive(Clone, Debug, Default)]
pub struct SeriesOutcomes {
    /// The series, or `None` for all single jobs together.
    pub series: Option<JobId>,
    /// When the latest job with a result became due.
    pub last_success_at: Option<Timestamp>,
    /// The number of failed jobs.
    pub failure_count: usize,
    /// The number of those that became due after `last_success_at`.
    pub consecutive_failure_count: usize,
    /// The banks with a carried input in the latest job.
    pub stale_banks: PartySet,
    /// The banks without an input in the latest job.
    pub absent_banks: PartySet,
}

pub(super) fn summarize_outcomes(directory: &Directory) -> Vec<SeriesOutcomes> {
    let mut jobs_by_series = BTreeMap::<_, Vec<_>>::new();
    for (id, job) in directory.get_jobs() {
        if id.get_report().is_none()
            && job.has_ended()
            && job.get_failure() != Some(&JobFailure::Cancelled)
            && let Some(plan) = job.get_plan()
        {
            let series = id.get_occurrence().map(|_| id.with_occurrence(None));
            let entry = (plan.value.get_due_time(), job.get_failure().is_some(), plan);
            jobs_by_series.entry(series).or_default().push(entry);
        }
    }
    let mut outcomes = Vec::new();
    for (series, mut jobs) in jobs_by_series {
        jobs.sort_by_key(|&(due_at, ..)| std::cmp::Reverse(due_at));
        let success_index = jobs.iter().position(|&(_, has_failed, _)| !has_failed);
        let (.., latest_plan) = jobs[0];
        let find_banks = |kind| {
            let banks = latest_plan.value.find_banks(&[kind]).into_iter();
            banks.map(|bank| PartyId(bank as u8)).collect()
        };
        outcomes.push(SeriesOutcomes {
            series,
            last_success_at: success_index.map(|index| jobs[index].0),
            failure_count: jobs.iter().filter(|(_, has_failed, _)| *has_failed).count(),
            consecutive_failure_count: success_index.unwrap_or(jobs.len()),
            stale_banks: find_banks(Participation::Stale),
            absent_banks: find_banks(Participation::Absent),
        });
    }
    outcomes
}
