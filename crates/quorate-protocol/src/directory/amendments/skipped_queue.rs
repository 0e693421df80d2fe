//! Limits the rate and the memory at which the skipped occurrences of all series open and fail.
//!
//! A report counts like an occurrence. A party opens an occurrence regardless of the limits if its peers
//! have begun to close it, so parties that serve different ranges first still agree.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use quorate_api::job_filter::JobFilter;
use quorate_api::job_id::JobId;
use quorate_api::specification::{Definition, JobInstance};
use quorate_circuit::report::MAX_REPORT_COUNT;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::{MissedOccurrences, MissedRange};
use crate::context::Context;
use crate::directory::{Directory, Job, JobRegister, JobRegisters};

/// The most skipped jobs that are in memory, until they are archived.
const MAX_UNARCHIVED_COUNT: usize = 8192;
/// Each job counts as one input slot per party.
const MAX_SLOTS_PER_SECOND: u32 = 1024;
/// How much unused time the rate limit accumulates.
const MAX_BURST_DURATION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(in crate::directory) struct SkippedQueue {
    /// The ranges that have unopened occurrences, by the first of those.
    ranges: BTreeMap<JobId, (Signed<Definition>, MissedRange)>,
    /// The number of skipped occurrences and reports in memory.
    job_count: usize,
    /// The monotonic time from which the rate limit admits another occurrence.
    next_opening_at: Timestamp,
}

impl SkippedQueue {
    pub(in crate::directory) fn add_job(&mut self, job: &Job) {
        self.job_count += usize::from(job.is_skipped());
    }

    pub(in crate::directory) fn remove_job(&mut self, job: &Job) {
        self.job_count -= usize::from(job.is_skipped());
    }

    fn has_capacity(&self, now: Timestamp) -> bool {
        self.job_count < MAX_UNARCHIVED_COUNT && now >= self.next_opening_at
    }
}

impl Directory {
    /// Returns whether the occurrence `id` opens at the monotonic time `now`. Queues a skipped one that does not.
    pub(in crate::directory) fn admit_occurrence(&mut self, now: Timestamp, id: &JobId) -> bool {
        let can_open =
            self.is_chain_continued(id) || MissedOccurrences::new(self).can_open_early(id);
        let Some(range) = MissedOccurrences::new(self).find_limited_range(id) else {
            return can_open;
        };
        let key = id.to_register_key(JobRegister::Closing);
        // The search for a carried input needs an unarchived job of the range.
        let is_unarchived = |id| self.jobs.contains_key(&id) && !self.archive.contains_job(&id);
        let is_exempt = self.registers.is_pending(&key)
            || self.registers.get_decision(&key).is_some()
            || self.precedes_unopened_job(id, range.1.last)
            || !id.get_predecessor().is_some_and(is_unarchived);
        if !(can_open && (is_exempt || self.skipped_queue.has_capacity(now))) {
            self.skipped_queue.ranges.insert(id.clone(), range);
            return false;
        }
        let slot_count = (1 + MissedOccurrences::new(self)
            .estimate_report_count(id, &range.0.value))
            * self.roster.get_bank_count();
        let queue = &mut self.skipped_queue;
        let earliest = Timestamp::default() + (now - (Timestamp::default() + MAX_BURST_DURATION));
        queue.next_opening_at = queue.next_opening_at.clamp(earliest, now)
            + Duration::from_secs(slot_count as u64) / MAX_SLOTS_PER_SECOND;
        queue.ranges.remove(id);
        true
    }

    /// Continues the range that has opened the fewest occurrences, if the limits allow it.
    pub(crate) fn advance_skipped_queue(&mut self, context: &Context) {
        let mut ranges = std::mem::take(&mut self.skipped_queue.ranges);
        ranges.retain(|id, _| MissedOccurrences::new(self).is_unopened(id));
        // A sealed epoch closes no occurrence, so its limits would never admit another.
        for (id, (_, range)) in &ranges {
            if self.precedes_unopened_job(id, range.last) {
                self.changed_jobs.insert(id.clone());
            }
        }
        if !ranges.is_empty() && self.skipped_queue.has_capacity(context.now) {
            let has_window_capacity = MissedOccurrences::new(self).has_window_capacity();
            let next_id = (ranges.iter())
                .sorted_by_key(|(id, (_, range))| Some(id.get_occurrence()? - range.first))
                .map(|(id, _)| id)
                .find(|id| {
                    self.is_chain_continued(id)
                        || (has_window_capacity && MissedOccurrences::new(self).can_open_early(id))
                });
            self.changed_jobs.extend(next_id.cloned());
        }
        self.skipped_queue.ranges = ranges;
    }
}

impl<'a> MissedOccurrences<'a> {
    /// Returns the unopened skipped occurrences with the ID and within the times of `filter`, in the order of a page.
    pub(crate) fn iter_queued_occurrences(
        self,
        filter: &'a JobFilter,
    ) -> impl Iterator<Item = JobInstance> + 'a {
        let selected_series = filter.id.as_ref().map(|id| id.with_occurrence(None));
        let selected_number = filter.id.as_ref().and_then(JobId::get_occurrence);
        let after = filter.after.as_ref().map(|(time, _)| *time);
        let end_time = filter.until.into_iter().chain(after).min();
        (self.directory.skipped_queue.ranges.iter())
            .filter(move |(id, _)| {
                (selected_series.as_ref()).is_none_or(|series| *series == id.with_occurrence(None))
            })
            .map(move |(id, (definition, range))| {
                let find_number = |time: Option<_>| definition.value.find_occurrence(time?);
                let first = [
                    id.get_occurrence(),
                    selected_number,
                    find_number(filter.since),
                ];
                let last = [selected_number, find_number(end_time)];
                let numbers = first.into_iter().flatten().fold(range.first, u32::max)
                    ..=last.into_iter().flatten().fold(range.last, u32::min);
                (numbers.rev().map(Some))
                    .filter(move |&occurrence| self.is_unopened(&id.with_occurrence(occurrence)))
                    .map(|occurrence| JobInstance {
                        definition: definition.clone(),
                        occurrence,
                    })
                    .map(|job| ((Reverse(job.get_opening_time()), job.get_id()), job))
                    .filter(move |((time, id), _)| filter.is_in_range(time.0, id))
            })
            .kmerge_by(|left, right| left.0 < right.0)
            // Archive entries that arrive out of order split a range.
            .dedup_by(|left, right| left.0 == right.0)
            .map(|(_, job)| job)
    }

    fn is_unopened(&self, id: &JobId) -> bool {
        !self.directory.jobs.contains_key(id)
            && !self.directory.archive.contains_job(id)
            && self.directory.check_not_deleted(id).is_ok()
    }

    /// Returns the definition and the range of `id`, if it is skipped and its predecessor has opened. The
    /// first three of a range have no limit, because the occurrence after the range waits for them.
    fn find_limited_range(&self, id: &JobId) -> Option<(Signed<Definition>, MissedRange)> {
        let has_opened = |id: &JobId| {
            self.directory.jobs.contains_key(id) || self.directory.find_closing(id).is_some()
        };
        id.get_predecessor().filter(has_opened)?;
        let (definition, range) = self.directory.find_inheritance(id)?;
        let range = range?;
        let numbers = range.first.checked_add(3)?..=range.last;
        (numbers.contains(&id.get_occurrence()?)).then_some((definition, range))
    }

    /// Returns the number of reports that `definition` gives the occurrence `id`, or an upper bound.
    fn estimate_report_count(&self, id: &JobId, definition: &Definition) -> usize {
        let program = definition.specification.program;
        (self.directory.iter_occurrences(id))
            .find(|(_, job)| job.is_program_known() && job.get_program_blob() == program)
            .map_or(MAX_REPORT_COUNT, |(_, job)| {
                job.get_report_set().map_or(0, |set| set.reports.len())
            })
    }
}
