//! Indexes all undeleted jobs, so that lists, metrics and retention never scan them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use quorate_api::job_filter::JobFilter;
use quorate_api::job_id::JobId;
use quorate_api::plan::Closing;
use quorate_types::ids::{BankId, BankSet};
use quorate_types::time::Timestamp;

use super::archive::PlanSummary;

/// The outcomes of the retained jobs of one series. Cancelled jobs do not count, and a cancelled series has
/// no consecutive failures, and no stale or absent banks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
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
    pub stale_banks: BankSet,
    /// The banks without an input in the latest job.
    pub absent_banks: BankSet,
    /// When each input that the series carries now expires.
    pub expiry_times: Vec<(BankId, Timestamp)>,
}

/// The opening time and the ID of a job.
type PageKey = (Reverse<Timestamp>, Option<JobId>);

/// The due time and the ID of an ended job.
type DueKey = (Timestamp, JobId);

#[derive(Default)]
struct OutcomeIndex {
    last_success: Option<DueKey>,
    /// The latest job, with its stale and its absent banks.
    latest: Option<(DueKey, BankSet, BankSet)>,
    failure_times: BTreeMap<JobId, Timestamp>,
    consecutive_failures: BTreeSet<DueKey>,
}

/// It has no reports of sets. Every insertion may be repeated.
#[derive(Default)]
pub(crate) struct History {
    /// In the order of a page.
    jobs: BTreeSet<PageKey>,
    /// The follow-ups among them, with their sources.
    follow_ups: BTreeMap<PageKey, JobId>,
    /// By series.
    outcomes: BTreeMap<Option<JobId>, OutcomeIndex>,
    /// By cancelled series, the occurrence that has ended it.
    final_occurrences: BTreeMap<Option<JobId>, JobId>,

    /// The ended jobs that are not archived, with the earliest time at which they can be.
    candidate_times: BTreeMap<JobId, Timestamp>,
    candidates: BTreeSet<(Timestamp, JobId)>,
}

fn get_series(id: &JobId) -> Option<JobId> {
    id.get_occurrence().map(|_| id.with_occurrence(None))
}

fn find_page_start(filter: &JobFilter) -> (Bound<PageKey>, Bound<PageKey>) {
    let until = (filter.until).map(|time| (Reverse(Timestamp(time.0.saturating_sub(1))), None));
    let after = (filter.after.clone()).map(|(time, id)| (Reverse(time), Some(id)));
    let start = until.max(after).map_or(Bound::Unbounded, Bound::Excluded);
    (start, Bound::Unbounded)
}

fn select_job<'a>(filter: &JobFilter, (time, id): &'a PageKey) -> Option<&'a JobId> {
    id.as_ref().filter(|id| filter.is_in_range(time.0, id))
}

impl History {
    pub(super) fn insert_job(&mut self, id: &JobId, opened_at: Timestamp, source: Option<&JobId>) {
        let key = (Reverse(opened_at), Some(id.clone()));
        (self.follow_ups).extend(source.map(|source| (key.clone(), source.clone())));
        self.jobs.insert(key);
    }

    pub(super) fn record_outcome(
        &mut self,
        id: &JobId,
        summary: &PlanSummary,
        closing: Closing,
        has_failed: bool,
    ) {
        let (series, key) = (get_series(id), (summary.due_at, id.clone()));
        if series.is_some() && closing.is_end_of_series() {
            self.final_occurrences.insert(series.clone(), id.clone());
        }
        if matches!(closing, Closing::Cancelled { .. }) {
            return;
        }
        let index = self.outcomes.entry(series).or_default();
        if index
            .latest
            .as_ref()
            .is_none_or(|(latest, ..)| *latest < key)
        {
            index.latest = Some((
                key.clone(),
                summary.stale_banks.clone(),
                summary.absent_banks.clone(),
            ));
        }
        let is_after_success = index.last_success.as_ref() < Some(&key);
        if has_failed {
            index.failure_times.insert(id.clone(), summary.due_at);
            (index.consecutive_failures).extend(is_after_success.then_some(key));
            return;
        }
        index.failure_times.remove(id);
        if is_after_success {
            index.consecutive_failures = index.consecutive_failures.split_off(&key);
            index.consecutive_failures.remove(&key);
            index.last_success = Some(key);
        }
    }

    /// Removes a deleted job. The jobs that became due before it are expected to be deleted too.
    pub(super) fn remove_job(&mut self, id: &JobId, opened_at: Timestamp) {
        let key = (Reverse(opened_at), Some(id.clone()));
        self.jobs.remove(&key);
        self.follow_ups.remove(&key);
        self.remove_candidate(id);
        if self.final_occurrences.get(&get_series(id)) == Some(id) {
            self.final_occurrences.remove(&get_series(id));
        }
        let Some(index) = self.outcomes.get_mut(&get_series(id)) else {
            return;
        };
        index.last_success.take_if(|(_, other)| other == id);
        index.latest.take_if(|((_, other), ..)| other == id);
        if let Some(due_at) = index.failure_times.remove(id) {
            index.consecutive_failures.remove(&(due_at, id.clone()));
        }
        if index.last_success.is_none() && index.failure_times.is_empty() {
            self.outcomes.remove(&get_series(id));
        }
    }

    /// Adds an ended job that can be archived from the wall time `time` on.
    pub(super) fn insert_candidate(&mut self, id: &JobId, time: Timestamp) {
        self.remove_candidate(id);
        self.candidate_times.insert(id.clone(), time);
        self.candidates.insert((time, id.clone()));
    }

    pub(super) fn remove_candidate(&mut self, id: &JobId) {
        if let Some(time) = self.candidate_times.remove(id) {
            self.candidates.remove(&(time, id.clone()));
        }
    }

    /// Returns the candidates whose time is before `time`, in an order that all parties share.
    pub(super) fn iter_candidates(&self, time: Timestamp) -> impl Iterator<Item = &JobId> {
        (self.candidates.iter()).map_while(move |(earliest, id)| (*earliest <= time).then_some(id))
    }

    /// Returns all jobs with their opening times, oldest first.
    pub(super) fn iter_oldest_jobs(&self) -> impl Iterator<Item = (Timestamp, &JobId)> {
        (self.jobs.iter().rev()).filter_map(|(time, id)| Some((time.0, id.as_ref()?)))
    }

    /// Returns the jobs within the times of `filter`, in the order of a page.
    pub(super) fn iter_page(&self, filter: &JobFilter) -> impl Iterator<Item = &JobId> {
        (self.jobs.range(find_page_start(filter))).map_while(|key| select_job(filter, key))
    }

    /// Like [`Self::iter_page`], for the follow-ups of the jobs that `filter` names.
    pub(super) fn iter_follow_ups(&self, filter: &JobFilter) -> impl Iterator<Item = &JobId> {
        (self.follow_ups.range(find_page_start(filter)))
            .map_while(|(key, source)| Some((select_job(filter, key)?, source)))
            .filter_map(|(id, source)| filter.has_id(source).then_some(id))
    }

    /// Returns the outcomes of the single jobs and of each series.
    pub(crate) fn summarize_outcomes(&self) -> Vec<SeriesOutcomes> {
        let summarize_index = |(series, index): (&Option<JobId>, &OutcomeIndex)| {
            let is_active = !self.final_occurrences.contains_key(series);
            let banks = (index.latest.clone()).map(|(_, stale, absent)| (stale, absent));
            let (stale_banks, absent_banks) = banks.filter(|_| is_active).unwrap_or_default();
            SeriesOutcomes {
                series: series.clone(),
                last_success_at: index.last_success.as_ref().map(|(due_at, _)| *due_at),
                failure_count: index.failure_times.len(),
                consecutive_failure_count: match is_active {
                    true => index.consecutive_failures.len(),
                    false => 0,
                },
                stale_banks,
                absent_banks,
                expiry_times: Vec::new(),
            }
        };
        self.outcomes.iter().map(summarize_index).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUN: Closing = Closing::Run {
        key_epoch: 0,
        roster: None,
    };

    fn record_occurrence(history: &mut History, number: u64, closing: Closing, has_failed: bool) {
        let summary = PlanSummary {
            due_at: Timestamp(number),
            ..PlanSummary::default()
        };
        let id = format!("hourly@{number}").parse().unwrap();
        history.record_outcome(&id, &summary, closing, has_failed);
    }

    fn get_counts(history: &History) -> (Option<Timestamp>, usize, usize) {
        let [outcomes] = &history.summarize_outcomes()[..] else {
            panic!("expected one series");
        };
        (
            outcomes.last_success_at,
            outcomes.failure_count,
            outcomes.consecutive_failure_count,
        )
    }

    #[test]
    fn outcomes_do_not_depend_on_the_order_or_the_repetition_of_insertions() {
        for order in [[1, 2, 3, 4, 2], [4, 3, 1, 2, 3], [2, 4, 1, 3, 1]] {
            let mut history = History::default();
            for number in order {
                record_occurrence(&mut history, number, RUN, number != 2);
            }
            assert_eq!(get_counts(&history), (Some(Timestamp(2)), 3, 2));
            for id in ["hourly@1", "hourly@2", "hourly@3"] {
                history.remove_job(&id.parse().unwrap(), Timestamp(0));
            }
            assert_eq!(get_counts(&history), (None, 1, 1));
        }
    }

    #[test]
    fn a_page_has_exactly_the_jobs_in_the_range_of_its_filter() {
        let mut history = History::default();
        let jobs = [(3, "a"), (2, "b"), (2, "c"), (1, "d"), (0, "e")]
            .map(|(time, id)| (Timestamp(time), id.parse::<JobId>().unwrap()));
        jobs.iter()
            .for_each(|(time, id)| history.insert_job(id, *time, None));
        let list_times = || (0..5).map(|time| Some(Timestamp(time))).chain([None]);
        for after in jobs.iter().cloned().map(Some).chain([None]) {
            for (since, until) in
                list_times().flat_map(|since| list_times().map(move |until| (since, until)))
            {
                let filter = JobFilter {
                    since,
                    until,
                    after: after.clone(),
                    ..JobFilter::default()
                };
                let expected = (jobs.iter()).filter(|(time, id)| filter.is_in_range(*time, id));
                assert!(history.iter_page(&filter).eq(expected.map(|(_, id)| id)));
            }
        }
    }
}
