//! Answers `job trace`: when the banks submitted, and what the process has used.

use std::collections::{BTreeMap, VecDeque};

use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_ACTIVE_JOB_COUNT;
use quorate_api::plan::SlotValue;
use quorate_api::refusal::Refusal;
use quorate_api::request::ResponseBody;
use quorate_api::trace::{BankTrace, PartyTrace, Usage};
use quorate_engine::decided_plan::Certainty;
use quorate_types::ids::{BankId, MemberId};
use quorate_types::time::Timestamp;

use super::reads::Outcome;
use super::status::read_status;
use crate::context::Context;
use crate::directory::Directory;
use crate::runs::{Resources, Runs};

/// The oldest jobs are forgotten beyond this many submissions, which take about 10 MB.
const MAX_SUBMISSION_COUNT: usize = 1 << 17;
/// Beyond this many samples, the older half is thinned out.
const MAX_SAMPLE_COUNT: usize = 8192;

/// The recent submissions and usage. Neither outlasts a restart.
#[derive(Default)]
pub(crate) struct Tracer {
    /// By job and bank index, each with the number of its decided inputs.
    submissions: BTreeMap<JobId, BTreeMap<usize, (BankTrace, usize)>>,
    order: VecDeque<JobId>,
    submission_count: usize,
    /// In the order of their wall times.
    samples: Vec<(Timestamp, Usage)>,
}

impl Tracer {
    /// Records that `member` has asked for its slot in the job `id`.
    pub(super) fn record_request(
        &mut self,
        context: &Context,
        directory: &Directory,
        (id, member): (&JobId, MemberId),
    ) {
        if let Some(bank) = directory.get_roster().get_bank(member)
            && directory
                .get_job(id)
                .is_some_and(|job| job.get_plan().is_none())
        {
            let (trace, _) = self.get_submission(id, bank);
            trace.requested_at.get_or_insert(context.get_wall_time());
        }
    }

    /// Records a change of the slot of `bank` in the job `id`.
    pub(crate) fn record_slot(
        &mut self,
        context: &Context,
        directory: &Directory,
        (id, bank): (&JobId, BankId),
    ) {
        let slot = (directory.get_job(id)).and_then(|job| job.get_slots().get(bank.to_index()));
        let values = (0..).map_while(|position| slot?.get_value(position, Certainty::Decided));
        let input_count = values
            .filter(|value| matches!(value, SlotValue::Fresh(_)))
            .count();
        // The decisions of a sync are older than their arrival.
        if input_count > 0 && directory.is_synced() {
            let (trace, known_count) = self.get_submission(id, bank);
            if std::mem::replace(known_count, input_count) < input_count {
                trace.saved_at = Some(context.get_wall_time());
            }
        }
    }

    /// Records the process's `usage` at the wall time `now`.
    pub(crate) fn record_usage(&mut self, now: Timestamp, usage: Usage) {
        // The clock may have stepped back.
        (self.samples).truncate(self.samples.partition_point(|&(time, _)| time < now));
        self.samples.push((now, usage));
        if self.samples.len() > MAX_SAMPLE_COUNT {
            let mut indices = 0..;
            let is_kept = |index| index % 2 == 0 || index > MAX_SAMPLE_COUNT / 2;
            self.samples.retain(|_| indices.next().is_some_and(is_kept));
        }
    }

    /// Returns the usage at each of `times`, by linear interpolation between the samples.
    pub(super) fn read_usage(&self, times: &[Timestamp]) -> ResponseBody {
        let interpolate = |&time: &Timestamp| {
            let index = self.samples.partition_point(|&(other, _)| other <= time);
            let Some(&(start, earlier)) = self.samples[..index].last() else {
                return Usage::default();
            };
            self.samples.get(index).map_or(earlier, |&(end, later)| {
                earlier + (later - earlier) * (time - start).div_duration_f64(end - start)
            })
        };
        ResponseBody::Usage(
            times
                .iter()
                .take(MAX_ACTIVE_JOB_COUNT)
                .map(interpolate)
                .collect(),
        )
    }

    /// Returns the trace of the jobs `ids` together.
    pub(super) fn read_trace(
        &self,
        context: &Context,
        (resources, runs): (&Resources, &Runs),
        ids: &[JobId],
    ) -> Outcome {
        let (directory, mut trace) = (&resources.directory, PartyTrace::default());
        for id in ids.iter().take(MAX_ACTIVE_JOB_COUNT) {
            let view = match read_status(context, resources, runs, id)? {
                Some(ResponseBody::Status(view)) => view,
                None if directory.is_synced() => return Err(Refusal::UnknownJob(id.clone())),
                _ => return Ok(Some(ResponseBody::Busy)),
            };
            let started_ids = directory.iter_reports(&view.id).map(|job| job.get_id());
            let plans = match directory.get_archive().get_entry(&view.id) {
                Some(entry) => entry.list_results(),
                None => (started_ids.chain([view.id.clone()]))
                    .filter_map(|id| Some(runs.get_started_plan(&id)?.digest))
                    .collect(),
            };
            for run in
                (plans.into_iter()).filter_map(|plan| resources.engine.get_trace(context, plan))
            {
                trace.run.merge_trace(run);
            }
            for (&bank, &(submission, _)) in self.submissions.get(&view.id).into_iter().flatten() {
                trace.banks.entry(bank).or_default().merge_trace(submission);
            }
        }
        Ok(Some(ResponseBody::Trace(Box::new(trace))))
    }

    fn get_submission(&mut self, id: &JobId, bank: BankId) -> &mut (BankTrace, usize) {
        while self.submission_count > MAX_SUBMISSION_COUNT
            && let Some(oldest) = self.order.pop_front()
        {
            self.submission_count -= self.submissions.remove(&oldest).map_or(0, |job| job.len());
        }
        let job = self.submissions.entry(id.clone()).or_insert_with(|| {
            self.order.push_back(id.clone());
            BTreeMap::new()
        });
        job.entry(bank.to_index()).or_insert_with(|| {
            self.submission_count += 1;
            Default::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_is_interpolated_also_after_old_samples_are_thinned_out() {
        let mut tracer = Tracer::default();
        for time in 100..10 * MAX_SAMPLE_COUNT as u64 {
            let usage = Usage {
                sent_bytes: 4.0 * time as f64,
                ..Usage::default()
            };
            tracer.record_usage(Timestamp(2 * time), usage);
        }
        assert!(tracer.samples.len() <= MAX_SAMPLE_COUNT);
        let times = [0, 1001, u64::MAX].map(Timestamp);
        let ResponseBody::Usage(usages) = tracer.read_usage(&times) else {
            panic!("the answer has no usage");
        };
        let sent_bytes = usages.iter().map(|usage| usage.sent_bytes.round() as usize);
        assert!(sent_bytes.eq([0, 2002, 40 * MAX_SAMPLE_COUNT - 4]));
    }
}
