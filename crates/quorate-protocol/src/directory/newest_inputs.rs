//! The newest input of each bank to a series, and when it expires.

use quorate_api::job_id::JobId;
use quorate_api::plan::{Closing, InputRecord, SlotValue};
use quorate_api::request::InputLifetime;
use quorate_api::specification::JobInstance;
use quorate_engine::decided_plan::Certainty;
use quorate_types::ids::BankId;
use quorate_types::time::Timestamp;

use super::{Directory, Job, SeriesOutcomes};

impl Directory {
    /// Returns [`Self::list_saved_inputs`] as an occurrence with any recipients would carry them.
    pub(crate) fn list_newest_inputs(&self, series: &JobId) -> Vec<Option<InputRecord>> {
        (self.list_saved_inputs(series).into_iter().enumerate())
            .map(|(bank, record)| {
                Some(self.add_all_approved_recipients(bank, record?.into_carried()))
            })
            .collect()
    }

    /// Returns by bank the input that the last occurrence of `series` in memory has, or would carry or keep.
    fn list_saved_inputs(&self, series: &JobId) -> Vec<Option<InputRecord>> {
        let Some(job) = self.find_last_occurrence(series) else {
            return Vec::new();
        };
        let suppliers = job.get_suppliers();
        let find_input = |bank: usize| {
            let record = job.get_slots()[bank].find_end(Certainty::Decided).record;
            (record.cloned()).or_else(|| self.find_earlier_input(job, bank))
        };
        (0..job.get_slots().len())
            .map(|bank| {
                suppliers
                    .contains(BankId::from_index(bank))
                    .then(|| find_input(bank))?
            })
            .collect()
    }

    /// Returns the input of `bank` that `job` would carry or keep.
    fn find_earlier_input(&self, job: &Job, bank: usize) -> Option<InputRecord> {
        match self.find_carried_value(&job.instance, bank)? {
            SlotValue::Carried(record) | SlotValue::Expired(record) => Some(record),
            _ => None,
        }
    }

    /// Returns the input that would take the place of the timely one of `bank` after a cancellation of the last
    /// occurrence of `series`, unless that has decided to run.
    fn find_restorable_input(&self, series: &JobId, bank: usize) -> Option<InputRecord> {
        let job = (self.find_last_occurrence(series))
            .filter(|job| !matches!(job.get_decided_closing(), Some(Closing::Run { .. })))?;
        let slot = job.get_slots().get(bank)?;
        let end = slot.find_end(Certainty::Decided);
        let timely = end.record.filter(|_| end.has_timely_input())?;
        (slot.find_replaced_late_record().cloned())
            .or_else(|| self.find_earlier_input(job, bank))
            .filter(|record| !self.has_stricter_terms(bank, timely, record))
    }

    /// Returns the lifetime of each of [`Self::list_saved_inputs`], under the amendments that this party knows.
    pub(crate) fn list_input_lifetimes(&self, series: &JobId) -> Vec<Option<InputLifetime>> {
        let Some(job) = self.find_last_occurrence(series) else {
            return Vec::new();
        };
        let instances = Vec::from_iter(self.iter_chains(job).map(|(instance, _)| instance));
        let describe_input = |record: Option<InputRecord>| {
            let record = record?;
            let source = record.get_source_occurrence()?;
            Some(InputLifetime {
                saved_at: record.committed_at,
                amendment_number: instances.last()?.get_specification().get_amendment_number(),
                is_carried: record.missed_occurrence.is_some()
                    || source.checked_add(1) < job.instance.occurrence,
                expires_at: find_expiry_time(&instances, source)?,
            })
        };
        Vec::from_iter(
            self.list_saved_inputs(series)
                .into_iter()
                .map(describe_input),
        )
    }

    /// Returns false once the series of `id` has ended, or has an input of `bank` for a later period than `record`,
    /// and no cancellation can restore `record`.
    pub(crate) fn may_carry_input(&self, id: &JobId, bank: BankId, record: &InputRecord) -> bool {
        let series = id.with_occurrence(None);
        let inputs = self.list_saved_inputs(&series);
        let restorable = self.find_restorable_input(&series, bank.to_index());
        let newest = (restorable.as_ref()).or_else(|| inputs.get(bank.to_index())?.as_ref());
        !self.has_series_ended(&series)
            && newest.is_none_or(|newest| {
                newest.get_source_occurrence() <= record.get_source_occurrence()
            })
    }

    /// Returns the outcomes of the single jobs and of each series.
    pub(crate) fn summarize_outcomes(&self) -> Vec<SeriesOutcomes> {
        let mut summaries = self.history.summarize_outcomes();
        for summary in &mut summaries {
            let lifetimes =
                (summary.series.iter()).flat_map(|series| self.list_input_lifetimes(series));
            summary.expiry_times = ((0..).map(BankId).zip(lifetimes))
                .filter_map(|(bank, lifetime)| {
                    Some((
                        bank,
                        lifetime.filter(|lifetime| lifetime.is_carried)?.expires_at,
                    ))
                })
                .collect();
        }
        summaries
    }

    fn find_last_occurrence(&self, series: &JobId) -> Option<&Job> {
        let (id, job) = self.iter_occurrences(series).next_back()?;
        (!self.archive.contains_job(id) && !self.has_series_ended(series)).then_some(job)
    }
}

/// Returns when the first occurrence opens that cannot carry an input to `source`. Each of `instances` has
/// the definition of the occurrences up to the next one.
fn find_expiry_time(instances: &[JobInstance], source: u32) -> Option<Timestamp> {
    instances.iter().enumerate().find_map(|(index, instance)| {
        let earliest = instance.occurrence.filter(|_| index > 0);
        let occurrence = Some(instance.find_expiry_occurrence(source)?).max(earliest);
        let has_definition =
            (instances.get(index + 1)).is_none_or(|next| occurrence < next.occurrence);
        let job = JobInstance {
            occurrence,
            ..instance.clone()
        };
        has_definition.then(|| job.get_opening_time())
    })
}
