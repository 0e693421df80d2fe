//! Lets a series that is behind its schedule skip all elapsed periods in one agreement, and end early.
//!
//! The end of one chain declares a range of occurrences missed. Amendments and inputs are proposed only
//! by a party that knows all earlier chains, so the later occurrences of the range get none, and their
//! chain registers are ignored. Each passes the range on, also in its tombstone. The end of a series is
//! proposed at most one occurrence beyond the known chains, so only the first two can have it.
//!
//! Once those have closed, the occurrence after the range opens, and carries what the range would pass
//! on. The skipped ones open in order, a window at a time, and each decides its own plan.

use quorate_api::job_filter::JobFilter;
use quorate_api::job_id::JobId;
use quorate_api::specification::JobInstance;
use quorate_types::ids::encode_value;
use quorate_types::time::Timestamp;

use super::{AmendmentChain, append_version, split_version};
use crate::directory::{Directory, Job};

/// The most skipped occurrences of one range that are decided at once.
const MAX_WINDOW_COUNT: usize = 32;
/// No further one opens early while the skipped occurrences of all series have this many undecided
/// input slots. A report counts like an occurrence.
const MAX_WINDOW_SLOT_COUNT: usize = 1024;

/// Consecutive occurrences whose periods had elapsed when the chain of the first one ended.
#[derive(Clone, Copy)]
pub(in crate::directory) struct MissedRange {
    pub first: u32,
    pub last: u32,
    /// See [`AmendmentChain::roster_version`].
    roster_version: u32,
}

impl MissedRange {
    pub(in crate::directory) fn new(first: u32, last: u32, roster_version: u32) -> Self {
        let last = last.max(first);
        Self {
            first,
            last,
            roster_version,
        }
    }

    /// Returns the form in a tombstone.
    pub(super) fn encode_bytes(self) -> Vec<u8> {
        append_version(encode_value(&(self.first, self.last)), self.roster_version)
    }

    pub(in crate::directory) fn decode_bytes(data: &[u8]) -> Option<Self> {
        let ((first, last), roster_version) = split_version(data)?;
        Some(Self::new(first, last, roster_version))
    }

    /// Returns the chain of a skipped occurrence.
    pub(in crate::directory) fn to_chain(self) -> AmendmentChain {
        AmendmentChain {
            last: None,
            position: 0,
            has_ended: true,
            awaits_banks: false,
            roster_version: self.roster_version,
            missed_range: Some(self),
        }
    }
}

/// Finds the occurrences of a missed range, and which of them may open.
#[derive(Clone, Copy)]
pub(crate) struct MissedOccurrences<'a> {
    pub(super) directory: &'a Directory,
}

impl<'a> MissedOccurrences<'a> {
    pub(crate) fn new(directory: &'a Directory) -> Self {
        Self { directory }
    }

    /// Returns the predecessor of `id`. If that is skipped and has not opened, returns the last
    /// occurrence of its range that has.
    pub(in crate::directory) fn find_preceding_job(&self, id: &JobId) -> Option<&'a Job> {
        let predecessor = id.get_predecessor()?;
        self.directory.find_latest_job(&predecessor).filter(|job| {
            let last = (job.missed_range.map(|range| range.last)).or(job.instance.occurrence);
            predecessor.get_occurrence() <= last
        })
    }

    /// Returns the occurrences that can wait for the missed `job`, besides its successor: the first one
    /// of its range that has not opened, and the one after the range.
    pub(in crate::directory) fn list_range_successors(&self, job: &Job) -> Vec<JobId> {
        let Some(range) = job.missed_range.filter(|_| job.get_report().is_none()) else {
            return Vec::new();
        };
        let last = job.get_id().with_occurrence(Some(range.last));
        let opened = self.directory.find_latest_job(&last).map(Job::get_id);
        (opened.iter().chain([&last]))
            .filter_map(JobId::get_successor)
            .collect()
    }

    /// Returns whether the occurrence `id` opens although the closing of its predecessor is undecided.
    pub(in crate::directory) fn can_open_early(&self, id: &JobId) -> bool {
        let Some((job, range)) = (self.find_preceding_job(id))
            .and_then(|job| Some((job, job.missed_range?)))
            .filter(|(job, range)| job.instance.occurrence > range.first.checked_add(1))
        else {
            return false;
        };
        if id.get_occurrence() > Some(range.last) {
            return true;
        }
        let window = id.with_occurrence(Some(range.first))..id.clone();
        Some(job.get_id()) == id.get_predecessor()
            && (self.directory.precedes_unopened_job(id, range.last)
                || (self.directory.open_jobs.count_jobs(window) < MAX_WINDOW_COUNT
                    && self.has_window_capacity()))
    }

    /// Returns whether the skipped jobs of all series are below [`MAX_WINDOW_SLOT_COUNT`].
    pub(super) fn has_window_capacity(&self) -> bool {
        let jobs = self
            .directory
            .iter_open_jobs()
            .filter(|(_, job)| job.is_skipped());
        jobs.count() * self.directory.roster.get_bank_count() < MAX_WINDOW_SLOT_COUNT
    }

    /// Returns whether an occurrence with the ID and within the times of `filter` has opened by its schedule at
    /// the wall time `now`, while this party is still at an earlier one.
    pub(crate) fn lacks_scheduled_occurrence(&self, now: Timestamp, filter: &JobFilter) -> bool {
        let series = filter.id.as_ref().map(|id| id.with_occurrence(None));
        let is_lagging = |(id, job): (&JobId, &Job)| {
            let number = job.instance.occurrence?.checked_add(1)?;
            let find_number = |time| job.instance.definition.value.find_occurrence(time);
            let selected_number = filter.id.as_ref().and_then(JobId::get_occurrence);
            let first = selected_number.max(filter.since.and_then(find_number));
            let first = first.map_or(number, |first| first.max(number));
            // The occurrence whose period contains `since` can have opened before that time.
            let is_missing = |number| {
                let occurrence = Some(number);
                let definition = job.instance.definition.clone();
                let opened_at = JobInstance {
                    definition,
                    occurrence,
                }
                .get_opening_time();
                opened_at <= now
                    && selected_number.is_none_or(|selected| selected == number)
                    && filter.is_in_range(opened_at, &id.with_occurrence(occurrence))
            };
            Some(
                find_number(now) >= Some(number)
                    && series
                        .as_ref()
                        .is_none_or(|series| *series == id.with_occurrence(None))
                    && self.directory.iter_occurrences(id).next_back()?.0 == id
                    && !self.directory.has_series_ended(id)
                    && (first..=first.saturating_add(1)).any(is_missing),
            )
        };
        self.directory
            .iter_open_jobs()
            .any(|entry| is_lagging(entry) == Some(true))
    }
}
