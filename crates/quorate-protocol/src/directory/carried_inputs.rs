//! Which input a job takes from an earlier one, which is the newest of each bank, and when that expires.

use quorate_api::job_id::JobId;
use quorate_api::plan::{Closing, InputRecord, SlotValue};
use quorate_api::refusal::Refusal;
use quorate_api::request::InputLifetime;
use quorate_api::specification::JobInstance;
use quorate_engine::decided_plan::Certainty;
use quorate_types::ids::BankId;
use quorate_types::time::Timestamp;

use super::{Directory, FollowUps, Job, MissedOccurrences, SavedPolicies, SeriesOutcomes};

/// The most occurrences that one request passes over.
const MAX_SCAN_COUNT: usize = 1024;

/// Derives the inputs that pass from job to job.
pub(crate) struct CarriedInputs<'a> {
    directory: &'a Directory,
    policies: SavedPolicies<'a>,
}

impl<'a> CarriedInputs<'a> {
    pub(crate) fn new(directory: &'a Directory) -> Self {
        let policies = SavedPolicies::new(directory);
        Self {
            directory,
            policies,
        }
    }

    /// Returns the slot value of a `bank` that has no fresh input in `instance`: its last input that
    /// no cancellation has discarded, carried or expired, or else absence. It is also absence if the last discarded
    /// input has stricter terms. Returns `None` until that is decided.
    pub(crate) fn find_carried_value(
        &self,
        instance: &JobInstance,
        bank: usize,
    ) -> Option<SlotValue> {
        if instance.get_specification().get_follow_up().is_some() {
            return FollowUps::new(self.directory).find_slot_value(&instance.definition, bank);
        }
        if let Some(restatement) = instance.get_specification().get_restatement() {
            if restatement.bank.to_index() == bank
                || self
                    .directory
                    .check_not_deleted(&restatement.source)
                    .is_err()
                || self.directory.archive.contains_job(&restatement.source)
            {
                return Some(SlotValue::Closed);
            }
            let input = self
                .directory
                .jobs
                .get(&restatement.source)?
                .get_plan()?
                .value
                .inputs
                .get(bank);
            return Some(
                input
                    .cloned()
                    .flatten()
                    .map_or(SlotValue::Closed, SlotValue::Carried),
            );
        }
        let id = instance.get_id();
        let (mut current, mut is_plan_missing) = (id.clone(), false);
        let mut last_discarded = None;
        while let Some(predecessor) =
            MissedOccurrences::new(self.directory).find_preceding_job(&current)
        {
            current = predecessor.get_id();
            if predecessor.get_plan().is_none() && predecessor.missed_range.is_some() {
                is_plan_missing = true;
                continue;
            }
            let plan = &predecessor.get_plan()?.value;
            if bank >= plan.inputs.len() || plan.excluded_banks.contains(BankId::from_index(bank)) {
                return Some(SlotValue::Excluded);
            }
            let slot = predecessor.get_slots().get(bank)?;
            let mut record = (plan.inputs.get(bank)?.as_ref()).or(slot.get_expired_record());
            // Release 0.1.0 carried the inputs of cancelled occurrences. Once used, such an input stays.
            let is_discarded = |record: &InputRecord| {
                let closing = self
                    .directory
                    .find_closing(&id.with_occurrence(record.occurrence));
                record.missed_occurrence.is_none()
                    && matches!(closing, Some(Closing::Cancelled { .. }))
            };
            if predecessor.is_cancelled() && record.is_none_or(is_discarded) {
                last_discarded = last_discarded.or(record);
                record = slot.find_replaced_late_record();
                if record.is_none() {
                    continue;
                }
            }
            let record = record.filter(|record| {
                last_discarded
                    .is_none_or(|later| !self.policies.has_stricter_terms(bank, later, record))
            });
            return Some(match record.cloned() {
                Some(record) if instance.can_carry_from(record.get_source_occurrence()) => {
                    let recipients = instance.get_specification().recipients.iter();
                    let members = recipients.map(|entry| entry.member);
                    SlotValue::Carried(self.policies.add_approved_recipients(
                        members,
                        bank,
                        record.into_carried(),
                    ))
                }
                Some(record) if record.allows_higher_age(instance) => SlotValue::Expired(record),
                _ => SlotValue::Closed,
            });
        }
        // Other parties know the plan of a job whose source is gone, and a skipped one has yet to open.
        let is_final = |source| !is_plan_missing && self.directory.find_closing(&source).is_some();
        (current.get_predecessor().is_none_or(is_final))
            .then(|| self.find_initial_value(&id, bank))?
    }

    /// Returns the slot value of a `bank` that has no input in any earlier occurrence of `id`.
    fn find_initial_value(&self, id: &JobId, bank: usize) -> Option<SlotValue> {
        let member = self
            .directory
            .roster
            .get_bank_member(BankId::from_index(bank))?;
        let version = self.directory.roster.get_joining_version(member)?;
        Some(
            match version == 0
                || version
                    <= self
                        .directory
                        .get_definition(id)?
                        .value
                        .specification
                        .roster_version
            {
                true => SlotValue::Closed,
                false => SlotValue::Excluded,
            },
        )
    }

    /// Returns whether an undecided job may still take carried inputs from the plan of `id`.
    pub(super) fn is_carry_source(&self, id: &JobId) -> bool {
        if self.directory.open_jobs.is_source(id) {
            return true;
        }
        for successor in std::iter::successors(id.get_successor(), JobId::get_successor) {
            let Some(job) = self.directory.jobs.get(&successor) else {
                return self.directory.find_closing(&successor).is_none();
            };
            match job.get_plan().map(|plan| plan.value.closing) {
                Some(Closing::Cancelled { ends_series: false }) => {}
                closing => return closing.is_none(),
            }
        }
        false
    }

    /// Refuses `record` for the next register in the slot of `bank` in `job`, if the input that it would replace
    /// refers to a later occurrence. Returns false while that input is unknown.
    pub(crate) fn check_input_order(
        &self,
        job: &Job,
        bank: BankId,
        record: &InputRecord,
    ) -> Result<bool, Refusal> {
        if record.missed_occurrence.is_none() {
            return Ok(true);
        }
        let replaced_source = match job.get_slot(bank)?.find_end(Certainty::Decided).record {
            Some(saved) => saved.get_source_occurrence(),
            None => match self.find_carried_value(&job.instance, bank.to_index()) {
                Some(value) => (value.get_record().or(value.get_expired_record()))
                    .and_then(InputRecord::get_source_occurrence),
                None => return Ok(false),
            },
        };
        match replaced_source > record.missed_occurrence {
            true => Err(Refusal::NewerInput(
                job.get_id().with_occurrence(replaced_source),
            )),
            false => Ok(true),
        }
    }

    /// Returns [`quorate_api::request::SlotStatus::next_occurrence`] for the slot of `bank` in `job`.
    pub(crate) fn find_next_occurrence(&self, job: &Job, bank: BankId) -> Option<u32> {
        job.get_decided_closing()?;
        let (mut id, bank) = (job.get_id().get_successor()?, bank.to_index());
        // An archive entry shows a late input only by its time, which a carried one keeps.
        let mut carried_time = (job
            .get_slots()
            .get(bank)?
            .find_end(Certainty::Decided)
            .record)
            .map(|record| record.committed_at);
        let mut has_no_input = |id: &JobId| {
            if let Some(entry) = self.directory.archive.get_entry(id) {
                let time = entry.summary.input_times.get(bank).copied().flatten();
                return Some(time.is_none() || time == carried_time);
            }
            let job = self
                .directory
                .jobs
                .get(id)
                .filter(|job| job.get_plan().is_some())?;
            let end = job.get_slots().get(bank)?.find_end(Certainty::Decided);
            carried_time = end.record.map(|record| record.committed_at);
            Some(end.fresh_count == 0)
        };
        for _ in 0..MAX_SCAN_COUNT {
            if has_no_input(&id) != Some(true) {
                break;
            }
            id = id.get_successor()?;
        }
        id.get_occurrence()
    }

    /// Returns [`Self::list_saved_inputs`] as an occurrence with any recipients would carry them.
    pub(crate) fn list_newest_inputs(&self, series: &JobId) -> Vec<Option<InputRecord>> {
        (self.list_saved_inputs(series).into_iter().enumerate())
            .map(|(bank, record)| {
                Some(
                    self.policies
                        .add_all_approved_recipients(bank, record?.into_carried()),
                )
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
            .filter(|record| !self.policies.has_stricter_terms(bank, timely, record))
    }

    /// Returns the lifetime of each of [`Self::list_saved_inputs`], under the amendments that this party knows.
    pub(crate) fn list_input_lifetimes(&self, series: &JobId) -> Vec<Option<InputLifetime>> {
        let Some(job) = self.find_last_occurrence(series) else {
            return Vec::new();
        };
        let instances = Vec::from_iter(
            self.directory
                .iter_chains(job)
                .map(|(instance, _)| instance),
        );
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
        !self.directory.has_series_ended(&series)
            && newest.is_none_or(|newest| {
                newest.get_source_occurrence() <= record.get_source_occurrence()
            })
    }

    /// Returns the outcomes of the single jobs and of each series.
    pub(crate) fn summarize_outcomes(&self) -> Vec<SeriesOutcomes> {
        let mut summaries = self.directory.history.summarize_outcomes();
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
        let (id, job) = self.directory.iter_occurrences(series).next_back()?;
        (!self.directory.archive.contains_job(id) && !self.directory.has_series_ended(series))
            .then_some(job)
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
