//! Derives one job per report of a set. Its plan is that of the set.
//!
//! The set has the input slots, the closing and the binding of the plan, and the engine never gets
//! it. A report has its own digests and register group, and so its own preparation, labels and result.

use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;

use super::{Directory, Job};
use crate::content::Content;
use crate::time::Timestamp;

impl Directory {
    /// Yields the reports of the set `id`.
    pub(crate) fn iter_reports<'a>(
        &'a self,
        id: &JobId,
    ) -> impl Iterator<Item = &'a Job> + use<'a> {
        let end = id.get_report().map_or(u8::MAX, |_| 0);
        (self
            .jobs
            .range(id.with_report(Some(0))..id.with_report(Some(end))))
        .map(|(_, job)| job)
    }

    /// Returns the job whose slots hold the inputs of `job`: its set, or itself.
    pub(crate) fn get_input_owner<'a>(&'a self, job: &'a Job) -> &'a Job {
        (job.get_report()
            .and_then(|_| self.jobs.get(&job.instance.get_id())))
        .unwrap_or(job)
    }

    /// Returns the job of the report `id`, if its set has that report.
    pub(super) fn build_report_job(
        &self,
        now: Timestamp,
        content: &mut Content,
        id: &JobId,
    ) -> Option<Job> {
        let set = self.jobs.get(&id.with_report(None))?;
        let mut neighbors = [id.get_predecessor(), id.get_successor()]
            .into_iter()
            .flatten();
        let neighbor = neighbors.find_map(|set| self.jobs.get(&set.with_report(id.get_report())));
        set.derive_report(now, content, id.get_report()?, neighbor)
    }

    /// Moves the report `id` to the phase of its set.
    pub(super) fn follow_set(&mut self, id: &JobId) {
        let mut jobs = self.jobs.range_mut(id.with_report(None)..=id.clone());
        if let (Some((_, set)), Some((_, report))) = (jobs.next(), jobs.next_back()) {
            report.follow_set(set);
        }
    }

    /// Passes a change of a set on to its reports, and ends a set with its last report.
    pub(crate) fn advance_set(&mut self, now: Timestamp, id: &JobId) -> Option<()> {
        let set_id = id.with_report(None);
        let job = self.jobs.get(&set_id)?;
        let (mut has_ended, mut failure) = (true, None);
        for (index, report) in (0..).zip(&job.get_report_set()?.reports) {
            let report_id = id.with_report(Some(index));
            match self.jobs.get(&report_id) {
                Some(member) if member.has_ended() => {
                    let describe_failure =
                        |cause| JobFailure::Execution(format!("report {}: {cause}", report.name));
                    failure = failure.or_else(|| member.get_failure().map(describe_failure));
                }

                member => {
                    has_ended = false;
                    if *id == set_id && (member.is_none() || !job.is_collecting()) {
                        self.changed_jobs.insert(report_id);
                    }
                }
            }
        }
        if has_ended && job.get_plan().is_some() && !job.has_ended() {
            self.record_outcome(now, &set_id, failure);
            self.changed_jobs.insert(set_id);
        }
        Some(())
    }
}
