//! Derives jobs from the registers: opening, closing and the chain of a series.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::Serialize;

use super::Directory;
use super::job::Job;
use super::job_id::JobRegisters;
use super::job_id::{FIRST_ENGINE_INDEX, GROUP_PREFIX, JobId, JobRegister};
use super::plan::{Closing, SlotValue};
use super::retention::Tombstone;
use super::slot::Certainty;
use super::specification::{Definition, JobInstance};
use super::task::CLIENT_PRIORITY;
use crate::context::Context;
use crate::engine::Engine;
use crate::ids::encode_value;
use crate::register::RegisterKey;
use crate::signed::Signed;
use crate::time::Timestamp;

impl Directory {
    /// Marks every job that the stored registers may imply.
    pub(super) fn restore_jobs(&mut self) {
        let decisions = self.registers.iter_decisions(GROUP_PREFIX);
        let groups: BTreeSet<&Bytes> = decisions.map(|(key, _)| &key.group).collect();
        (self.changed_jobs).extend(
            groups
                .into_iter()
                .filter_map(|group| JobId::from_group(group)),
        );
    }

    pub(super) fn get_definition(&self, id: &JobId) -> Option<Signed<Definition>> {
        let key = id
            .with_occurrence(None)
            .to_register_key(JobRegister::Definition);
        postcard::from_bytes(self.registers.get_decision(&key)?).ok()
    }

    /// Returns the undeleted occurrences of the series with the name of `id`, oldest first.
    pub(super) fn iter_occurrences(
        &self,
        id: &JobId,
    ) -> impl DoubleEndedIterator<Item = (&JobId, &Job)> {
        (self.jobs).range(id.with_occurrence(Some(1))..=id.with_occurrence(Some(u32::MAX)))
    }

    pub(super) fn record_value(
        &mut self,
        context: &Context,
        key: &RegisterKey,
        value: &[u8],
        is_decided: bool,
    ) {
        let Some(id) = JobId::from_group(&key.group) else {
            return;
        };
        if let Some(job) = self.jobs.get_mut(&id) {
            let register = JobRegister::from_index(key.index);
            let outcome =
                job.record_value(context.now, &mut self.content, register, value, is_decided);
            if let Err(error) = outcome {
                tracing::error!(job = %id, ?register, %error, "a register value does not decode");
            }
        }
        self.changed_jobs.insert(id);
    }

    pub(super) fn detect_deadlines(&mut self, now: Timestamp) {
        let is_late = |job: &Job| {
            job.has_refused_default || (!job.is_closing && now >= job.instance.get_deadline())
        };
        let open_jobs = self.open_jobs.iter();
        let late_jobs = open_jobs.filter(|id| self.jobs.get(id).is_some_and(is_late));
        self.changed_jobs.extend(late_jobs.cloned());
    }

    /// Takes every step that the current register values allow for the job.
    pub(super) fn advance_job(&mut self, context: &mut Context, engine: &mut Engine, id: &JobId) {
        if !self.jobs.contains_key(id) {
            self.open_job(context, id);
        }
        let Some(job) = self.jobs.get_mut(id) else {
            return;
        };
        if job.plan.is_none() {
            job.has_refused_default = false;
            job.is_closing |= job.should_close(context.get_confirmed_time());
            if job.get_decided_closing().is_some() {
                self.changed_jobs.extend(id.get_successor());
            }
            if let Some(plan) = job.build_plan(Certainty::Decided) {
                tracing::info!(job = %id, "the plan is decided");
                job.fix_plan(context, &mut self.content, plan);
                self.open_jobs.remove(id);
                self.defer_old_job(context, engine, id);
            } else if job.is_closing {
                self.propose_closing(context, id);
            }
        }

        self.activate_job(context, engine, id);
    }

    /// Removes a job whose registers were deleted.
    pub(super) fn remove_job(&mut self, context: &mut Context, engine: &mut Engine, id: JobId) {
        self.stop_run(context, engine, &id);
        self.discard_stock(context, engine, &id);
        self.deactivate_job(&id);

        if let Some(job) = self.jobs.remove(&id) {
            tracing::info!(job = %id, "the job is deleted");
            job.release_blobs(context, &mut self.content);
        }
        self.open_jobs.remove(&id);
        if id.get_occurrence().is_none() {
            let occurrences: Vec<_> = self
                .iter_occurrences(&id)
                .map(|(id, _)| id.clone())
                .collect();
            for occurrence in occurrences {
                self.remove_job(context, engine, occurrence);
            }
        }
        self.changed_jobs.extend(id.get_successor());
        self.changed_jobs.insert(id);
    }

    /// Proposes `value`, and treats it as probable unless the register has a probable value.
    pub(super) fn propose_value(
        &mut self,
        context: &Context,
        id: &JobId,
        register: JobRegister,
        value: &impl Serialize,
        kind: ProposalKind,
    ) {
        let key = id.to_register_key(register);
        let value = Bytes::from(encode_value(value));
        let outcome = match kind {
            ProposalKind::Requested => self.registers.propose_value(key.clone(), value.clone()),
            ProposalKind::Default => self.registers.propose_default(key.clone(), value.clone()),
        };
        if let Err(error) = outcome {
            // The next tick proposes a refused default again.
            if let Some(job) = self.jobs.get_mut(id) {
                job.has_refused_default |= job.defaulted_registers.remove(&register);
            }
            return tracing::warn!(job = %id, ?register, %error, "a proposal was refused");
        }
        let probable = self.registers.get_probable(&key).cloned().unwrap_or(value);
        self.record_value(context, &key, &probable, false);
    }

    fn open_job(&mut self, context: &mut Context, id: &JobId) {
        let Some(definition) = self.get_definition(id) else {
            return;
        };
        let is_series = definition.value.specification.series.is_some();
        if is_series && id.get_occurrence().is_none() {
            return self.mark_series_changed(id);
        }
        if is_series != id.get_occurrence().is_some()
            || self.get_tombstone(id).is_some()
            || !self.is_chain_continued(id)
        {
            return;
        }
        let program = definition.value.specification.program.digest;
        let instance = JobInstance {
            definition,
            occurrence: id.get_occurrence(),
        };
        let bank_count = self.roster.get_parties().len();
        let job = Job::new(context.now, &mut self.content, instance, bank_count);
        self.jobs.insert(id.clone(), job);
        self.open_jobs.insert(id.clone());
        let decisions: Vec<_> = (self.registers.iter_group(&id.to_group()))
            .take_while(|(key, _)| key.index < FIRST_ENGINE_INDEX)
            .map(|(key, value)| (key.clone(), value.clone()))
            .collect();
        for (key, value) in decisions {
            self.record_value(context, &key, &value, true);
        }
        self.program_loads
            .entry(program)
            .or_default()
            .push(id.clone());
        self.content.load_blob(context, program, CLIENT_PRIORITY);
    }

    /// Marks the occurrences that start a run of undeleted ones, unless the series has a job.
    fn mark_series_changed(&mut self, series: &JobId) {
        if self.iter_occurrences(series).next().is_some() {
            return;
        }
        let prefix = [series.to_group(), b"@".to_vec()].concat();
        let successors = (self.registers.iter_tombstones(&prefix))
            .filter_map(|(group, _)| JobId::from_group(group)?.get_successor())
            .chain([series.with_occurrence(Some(1))])
            .filter(|id| self.registers.get_tombstone(&id.to_group()).is_none());
        self.changed_jobs.extend(successors);
    }

    /// Returns whether the predecessor, if any, has closed without ending the series.
    fn is_chain_continued(&self, id: &JobId) -> bool {
        let Some(predecessor) = id.get_predecessor() else {
            return true;
        };
        (self.find_closing(&predecessor)).is_some_and(|closing| !closing.is_end_of_series())
    }

    /// Returns the decided closing of a job, also after its deletion.
    fn find_closing(&self, id: &JobId) -> Option<Closing> {
        match self.jobs.get(id) {
            Some(job) => job.get_decided_closing(),
            None => self.get_tombstone(id).map(|Tombstone(closing)| closing),
        }
    }

    /// Proposes the value that ends each open register of the job.
    fn propose_closing(&mut self, context: &Context, id: &JobId) {
        if let Some(key_epoch) = self.choose_key_epoch(id).filter(|_| self.is_ready()) {
            self.propose_default(
                context,
                id,
                JobRegister::Closing,
                &Closing::Run { key_epoch },
            );
        }
        for bank in 0..self.roster.get_parties().len() {
            if let Some((position, value)) = self.find_slot_default(id, bank) {
                self.propose_default(context, id, JobRegister::Slot { bank, position }, &value);
            }
        }
    }

    fn find_slot_default(&self, id: &JobId, bank: usize) -> Option<(u32, SlotValue)> {
        let job = self.jobs.get(id)?;
        let slot = job.slots.get(bank)?;
        if slot.find_end(Certainty::Decided).is_closed {
            return None;
        }
        let end = slot.find_end(Certainty::Probable);
        if end.is_at_limit() {
            return None;
        }
        match end.position {
            0 => Some((0, self.find_carried_value(&job.instance, bank)?)),
            position => Some((position, SlotValue::Closed)),
        }
    }

    /// Returns the slot value of a `bank` that has no fresh input in `instance`: its last input to an
    /// occurrence that was not cancelled, or else absence. Returns `None` until that is decided.
    pub(super) fn find_carried_value(
        &self,
        instance: &JobInstance,
        bank: usize,
    ) -> Option<SlotValue> {
        let id = instance.get_id();
        let predecessors = std::iter::successors(id.get_predecessor(), JobId::get_predecessor);
        for predecessor in predecessors.map_while(|id| self.jobs.get(&id)) {
            let Some(Some(record)) = predecessor.plan.as_ref()?.value.inputs.get(bank) else {
                break;
            };
            if !instance.can_carry_from(record.occurrence) {
                break;
            }
            let closing = self.find_closing(&id.with_occurrence(record.occurrence));
            if !matches!(closing, Some(Closing::Cancelled { .. })) {
                return Some(SlotValue::Carried(record.clone()));
            }
        }
        Some(SlotValue::Closed)
    }

    /// Returns whether an undecided occurrence may still take carried inputs from the plan of `id`.
    pub(super) fn is_carry_source(&self, id: &JobId) -> bool {
        for successor in std::iter::successors(id.get_successor(), JobId::get_successor) {
            let Some(job) = self.jobs.get(&successor) else {
                return self.get_tombstone(&successor).is_none();
            };
            match job.plan.as_ref().map(|plan| plan.value.closing) {
                Some(Closing::Cancelled { ends_series: false }) => {}
                closing => return closing.is_none(),
            }
        }
        false
    }

    fn propose_default(
        &mut self,
        context: &Context,
        id: &JobId,
        register: JobRegister,
        value: &impl Serialize,
    ) {
        if (self.jobs.get_mut(id)).is_some_and(|job| job.defaulted_registers.insert(register)) {
            self.propose_value(context, id, register, value, ProposalKind::Default);
        }
    }
}

/// The origin of a proposal.
#[derive(Clone, Copy)]
pub(super) enum ProposalKind {
    /// A client. One party's proposal suffices.
    Requested,
    /// This party, because the job closes. It takes effect when t+1 parties agree.
    Default,
}
