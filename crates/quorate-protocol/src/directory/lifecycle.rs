//! Derives jobs from the registers: opening, closing, the chain of a series and the reports of a set.
//!
//! A set has the input slots, the closing and the binding of the plan, and the engine never gets it.
//! A report has its own digests and register group, and so its own preparation, labels and result.

use bytes::Bytes;
use quorate_agreement::register::RegisterKey;
use quorate_api::job_id::JobId;
use quorate_api::plan::{BundleId, JobFailure, Plan, SlotValue};
use quorate_api::request::AmendmentProposal;
use quorate_api::specification::{JobInstance, Origin, get_table_id};
use quorate_engine::decided_plan::Certainty;
use quorate_transfer::content::Content;
use quorate_types::ids::{BankId, encode_value};
use quorate_types::time::Timestamp;
use serde::Serialize;

use super::amendments::{AmendmentChain, encode_closing, read_amendments};

use super::list_changes::InputMaps;
use super::{
    Cancellations, Directory, FIRST_ENGINE_INDEX, Job, JobRegister, JobRegisters, MissedOccurrences,
};
use crate::context::Context;

impl Directory {
    pub(super) fn record_value(
        &mut self,
        context: &Context,
        content: &mut Content,
        key: &RegisterKey,
        value: &[u8],
        certainty: Certainty,
    ) {
        let Some(id) = JobId::from_group(&key.group) else {
            return;
        };
        if let Some(job) = self.jobs.get_mut(&id)
            && let Some(register) = JobRegister::from_own_index(key.index, self.compiler_version)
        {
            let outcome = job.record_value(context.now, content, register, value, certainty);
            if let JobRegister::Slot { bank, .. } = register {
                self.mark_slot_changed(id.clone(), BankId::from_index(bank));
            }
            match outcome {
                Ok(false) => return,
                Ok(true) => {}
                Err(error) => {
                    tracing::error!(job = %id, ?register, %error, "a register value does not decode")
                }
            }
        }
        self.changed_jobs.insert(id);
    }

    /// Lets the job of `key` keep the bundles that this party has a receipt for, or misses, in that register.
    pub(super) fn update_undecided_bundles(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        key: &RegisterKey,
    ) -> Option<()> {
        let JobRegister::Slot { bank, position } = JobRegister::from_index(key.index)? else {
            return None;
        };
        let id = JobId::from_group(&key.group)?;
        let bundles = Vec::from_iter(
            self.registers
                .iter_stored_values(key)
                .filter_map(decode_bundle),
        );
        (self.jobs.get_mut(&id)?).keep_receipts(context, content, (bank, position), &bundles);
        self.mark_slot_changed(id, BankId::from_index(bank));
        Some(())
    }

    /// Returns the undecided inputs for which an earlier disk of this party may have given a receipt.
    pub(crate) fn iter_missed_bundles(&self) -> impl Iterator<Item = BundleId> {
        (self.registers.iter_missed_values())
            .filter(|(key, _)| key.group.starts_with(super::GROUP_PREFIX))
            .filter_map(|(_, value)| decode_bundle(value))
    }

    /// Takes every step that the register values allow. Returns whether one decided the job's plan.
    pub(crate) fn advance_job(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
    ) -> bool {
        let is_decided = self.take_steps(context, content, id);
        self.index_open_job(id);
        (self.changed_jobs).extend(self.waiting_follow_ups.take_follow_ups(id));
        if let Some(job) = self.jobs.get(id).filter(|job| job.get_plan().is_none())
            && let Some(follow_up) = job.instance.get_specification().get_follow_up()
            && job.instance.occurrence.is_none()
        {
            self.waiting_follow_ups.add_follow_up(&follow_up.source, id);
        }
        is_decided
    }

    fn take_steps(&mut self, context: &mut Context, content: &mut Content, id: &JobId) -> bool {
        self.update_unopened_job(id);
        let is_archived = self.archive.contains_job(id);
        if is_archived && !self.jobs.contains_key(&id.with_report(None)) {
            return false;
        }
        self.apply_amendments(context.now, content, id);
        if !self.jobs.contains_key(id) {
            self.open_job(context, content, id);
        }
        let passed_times = self.find_passed_times(context);
        let Some(job) = self
            .jobs
            .get_mut(id)
            .filter(|job| job.get_plan().is_none() && !job.is_amendable)
        else {
            return false;
        };
        let has_closing = job.get_decided_closing().is_some() || job.is_skipped();
        match id.get_report() {
            Some(_) => self.follow_set(id),
            None => {
                let previous_support = job.ends.closing_support;
                job.advance_phase(passed_times.get_end_support(job));
                self.closing_window.record_permission(job, previous_support);
            }
        }
        let job = &self.jobs[id];
        let is_decided = job.get_plan().is_some();
        // A successor that has voted in every slot needs nothing from an undecided job.
        let has_all_votes =
            |job: &Job| job.is_closing() && job.has_ended_slots(Certainty::Probable);
        let is_waiting = |id: &JobId| is_decided || !self.jobs.get(id).is_some_and(has_all_votes);
        let successors = (id.get_successor().into_iter())
            .chain(MissedOccurrences::new(self).list_range_successors(job));
        let successors = Vec::from_iter(successors.filter(|id| has_closing && is_waiting(id)));
        self.changed_jobs.extend(successors);
        if let Some(plan) = job.get_plan() {
            let slots = if is_archived { &[] } else { job.get_slots() };
            (self.needs).keep_lists(context.now, content, id, (&plan.value, slots));
            let is_signed = Cancellations::new(self).has_signed_cancellation(job);
            if let Some(job) = self.jobs.get_mut(id).filter(|_| !is_archived) {
                tracing::info!(job = %id, "the plan is decided");
                job.keep_planned_inputs(context, content, is_signed);
                job.keep_record(context, content);
            }
        } else {
            self.propose_ends(context, content, id);
            self.review_values(context, &id.to_group());
        }
        is_decided
    }

    /// Returns `id` and the jobs that are deleted with it.
    pub(super) fn list_dependent_jobs(&self, id: JobId) -> Vec<JobId> {
        let mut ids = vec![id.clone()];
        if id == id.with_occurrence(None) {
            ids.extend(self.iter_occurrences(&id).map(|(id, _)| id.clone()));
        }
        let reports = ids.iter().flat_map(|id| self.iter_reports(id));
        reports.map(Job::get_id).chain(ids.clone()).collect()
    }

    /// Removes a job whose registers were deleted.
    pub(crate) fn remove_job(&mut self, context: &mut Context, content: &mut Content, id: JobId) {
        self.needs.release_superseded_job(context, content, &id);
        if let Some(job) = self.jobs.remove(&id) {
            let is_archived = self.archive.contains_job(&id);
            if !is_archived {
                tracing::info!(job = %id, "the job is removed");
                self.history
                    .remove_job(&id, job.instance.get_opening_time());
            } else if id.get_report().is_none() {
                self.needs.release_uploads(context, content, &id);
            }
            self.skipped_queue.remove_job(&job);
            let opens_again =
                job.is_amendable && !is_archived && self.check_not_deleted(&id).is_ok();
            self.needs.remove_job(context, content, job, opens_again);
        }
        self.loads.remove_job(&id);
        self.open_jobs.remove_job(&id);
        self.programs.remove_job(&id);
        self.list_changes.remove_job(&id);
        self.changed_jobs.extend(id.get_successor());
        self.changed_jobs.insert(id);
    }

    /// Proposes `value` on the request of a client or a dealer.
    pub(crate) fn propose_value(
        &mut self,
        context: &Context,
        content: &mut Content,
        (id, register): (&JobId, JobRegister),
        value: &impl Serialize,
    ) {
        let value = Bytes::from(match (register, self.jobs.get(id)) {
            (JobRegister::Closing, Some(job)) => encode_closing(job, encode_value(value)),
            _ => encode_value(value),
        });
        let key = id.to_register_key(register);
        match self.registers.propose_value(key.clone(), value.clone()) {
            Ok(()) => self.record_proposal(context, content, &key, &value),
            Err(error) => tracing::warn!(job = %id, ?register, %error, "a proposal was refused"),
        }
    }

    /// Treats this party's proposal of `value` as probable, unless the register `key` has a probable value.
    /// A proposal that the seal has voided changes nothing, because its request would repeat it without end.
    pub(super) fn record_proposal(
        &mut self,
        context: &Context,
        content: &mut Content,
        key: &RegisterKey,
        value: &[u8],
    ) {
        if self.registers.is_pending(key) && self.registers.get_probable(key).is_none() {
            self.record_value(context, content, key, value, Certainty::Probable);
        }
    }

    fn open_job(&mut self, context: &mut Context, content: &mut Content, id: &JobId) {
        if id.get_report().is_some() {
            if let Some(job) = self.build_report_job(id) {
                self.insert_job(context, content, id, job);
            }
            return;
        }
        let Some(definition) = self.get_definition(id) else {
            return;
        };
        let is_series = definition.value.specification.series.is_some();
        if is_series && id.get_occurrence().is_none() {
            return self.mark_series_changed(id);
        }
        if is_series != id.get_occurrence().is_some()
            || self.get_tombstone(id).is_some()
            || !self.admit_occurrence(context.now, id)
        {
            return;
        }

        let Some((instance, chain)) = self.build_instance(id) else {
            return;
        };
        let Some(bank_count) = self.count_slots(&instance, &chain) else {
            return;
        };
        let mut job = Job::new(&self.roster, instance, bank_count);
        job.follow_amendments(&chain);
        self.insert_job(context, content, id, job);
    }

    /// Adds a new job with the decisions of its registers, and loads its program.
    pub(super) fn insert_job(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
        mut job: Job,
    ) {
        if let Some(entry) = self.archive.get_entry(id) {
            job.record_outcome(context.now, entry.get_failure(id.get_report()).cloned());
        } else if id.get_report().is_none() {
            let follow_up = job.instance.get_specification().get_follow_up();
            let source = follow_up.map(|follow_up| &follow_up.source);
            (self.history).insert_job(id, job.instance.get_opening_time(), source);
        }
        job.keep_definition(context.now, content);
        self.skipped_queue.add_job(&job);
        self.jobs.insert(id.clone(), job);
        self.index_open_job(id);
        self.unopened_jobs.remove(id);
        let group = id.to_group();
        let decisions = (self.registers.iter_group(&group))
            .map(|(key, value)| (key.clone(), Some((value.clone(), Certainty::Decided))));
        let votes = self.registers.iter_pending(&group).map(|(key, vote)| {
            let vote = vote.map(|(value, is_accepted)| (value, Certainty::from_vote(is_accepted)));
            (key.clone(), vote)
        });
        let values = decisions
            .chain(votes)
            .filter(|(key, _)| key.index < FIRST_ENGINE_INDEX);
        for (key, value) in Vec::from_iter(values) {
            if let Some((value, certainty)) = value {
                self.record_value(context, content, &key, &value, certainty);
            }
            if self.registers.is_pending(&key) {
                self.update_undecided_bundles(context, content, &key);
            }
        }
        self.needs.release_superseded_job(context, content, id);
        if self.jobs[id].get_program().is_none() {
            self.programs.load_program(context, content, &self.jobs[id]);
        }
    }

    /// Marks the occurrences that follow a deleted or archived one, unless the series has another job.
    fn mark_series_changed(&mut self, series: &JobId) {
        if (self.iter_occurrences(series).rev()).any(|(id, _)| !self.archive.contains_job(id)) {
            return;
        }
        let prefix = [series.to_group(), b"@".to_vec()].concat();
        let archived =
            (self.archive).iter_range(series.clone()..=series.with_occurrence(Some(u32::MAX)));
        let successors = (self.registers.iter_tombstones(&prefix))
            .filter_map(|(group, _)| JobId::from_group(group)?.get_successor())
            .chain(archived.filter_map(JobId::get_successor))
            .chain([series.with_occurrence(Some(1))])
            .filter(|id| !self.archive.contains_job(id))
            .filter(|id| self.registers.get_tombstone(&id.to_group()).is_none());
        self.changed_jobs.extend(successors);
    }

    /// Returns whether the predecessor, if any, has closed without ending the series.
    pub(super) fn is_chain_continued(&self, id: &JobId) -> bool {
        let Some(predecessor) = id.get_predecessor() else {
            return true;
        };
        (self.find_closing(&predecessor)).is_some_and(|closing| !closing.is_end_of_series())
    }

    /// Returns the job of the report `id`, if its set has that report.
    fn build_report_job(&self, id: &JobId) -> Option<Job> {
        let set = self.jobs.get(&id.with_report(None))?;
        let mut neighbors = [id.get_predecessor(), id.get_successor()]
            .into_iter()
            .flatten();
        let neighbor = neighbors.find_map(|set| self.jobs.get(&set.with_report(id.get_report())));
        set.derive_report(id.get_report()?, neighbor)
    }

    /// Moves the report `id` to the phase of its set.
    fn follow_set(&mut self, id: &JobId) {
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

    /// Returns the instance that the job `id` opens with, and its chain.
    pub(super) fn build_instance(&self, id: &JobId) -> Option<(JobInstance, AmendmentChain)> {
        let (definition, missed_range) = self.find_inheritance(id)?;
        let mut instance = JobInstance {
            definition,
            occurrence: id.get_occurrence(),
        };
        let chain = match missed_range.filter(|range| instance.occurrence <= Some(range.last)) {
            Some(range) => range.to_chain(),
            None => read_amendments(&self.registers, &instance),
        };
        if let Some(amendment) = &chain.last {
            instance.definition = amendment.definition.clone();
        }
        Some((instance, chain))
    }

    /// Keeps the blobs of the last amendment of `id`. A job that it or an added bank supersedes is removed,
    /// and opens again.
    fn apply_amendments(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        id: &JobId,
    ) -> Option<()> {
        let occurrence = Some(id.get_occurrence().filter(|_| id.get_report().is_none())?);
        if self.jobs.get(id).is_some_and(|job| !job.is_amendable) {
            return None;
        }
        let definition = self.get_definition(id)?;
        let chain = read_amendments(
            &self.registers,
            &JobInstance {
                definition,
                occurrence,
            },
        );
        if let Some(AmendmentProposal { definition, tables }) = chain.last.clone() {
            let blobs = definition.value.specification.iter_content().chain(tables);
            self.needs.keep_uploads(now, content, id, blobs);
            let replaced = &self.jobs.get(id)?.instance;
            if replaced.definition != definition {
                // A client may be about to download them, and no earlier job has those of the first occurrence.
                let blobs = replaced.get_specification().iter_content();
                self.needs.keep_uploads(now, content, id, blobs);
                self.superseded_jobs.insert(id.clone());
                return None;
            }
        }
        let instance = self.jobs.get(id)?.instance.clone();
        if self.count_slots(&instance, &chain)? != self.jobs[id].get_bank_count() {
            let blobs = instance.get_specification().iter_content();
            let tables = self.jobs[id]
                .get_report_set()
                .into_iter()
                .flat_map(|set| &set.reports);
            self.needs.keep_uploads(
                now,
                content,
                id,
                blobs.chain(tables.map(|report| get_table_id(report))),
            );
            self.superseded_jobs.insert(id.clone());
            return None;
        }
        let job = self.jobs.get_mut(id)?;
        job.follow_amendments(&chain);
        Some(())
    }

    /// Checks the terms of every input of `plan`, and returns the maps of those that have another list.
    /// After `None`, the job `id` is advanced when the lists are compared.
    pub(crate) fn admit_inputs(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
        plan: &Plan,
    ) -> Result<Option<InputMaps>, JobFailure> {
        if plan.job.get_specification().origin == Origin::Creation {
            return Ok(Some(InputMaps::new()));
        }
        // No bank's client has checked this definition for the inputs that it takes from other jobs.
        if (self.jobs.get(id)).is_some_and(|job| !self.has_signed_definition(id, job)) {
            return Err(JobFailure::Execution(
                "the definition of the job has no valid signature".to_owned(),
            ));
        }
        let Some(program) = self
            .jobs
            .get(&id.with_report(None))
            .and_then(|job| job.get_program())
        else {
            return Ok(None);
        };
        self.needs.keep_lists(context.now, content, id, (plan, &[]));
        let Some(roster) = plan.closing.find_roster(&self.roster) else {
            return Ok(None);
        };
        self.list_changes
            .map_inputs(context, content, &roster, id, plan, &program)
    }
}

pub(super) fn decode_bundle(value: &Bytes) -> Option<BundleId> {
    match postcard::from_bytes(value) {
        Ok(SlotValue::Fresh(record)) => Some(record.bundle),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use quorate_agreement::register::MAX_UNDECIDED_COUNT;
    use quorate_api::plan::Closing;
    use quorate_api::specification::Restatement;
    use quorate_types::ids::PartyId;

    use super::*;
    use crate::action::Outbox;
    use crate::directory::fixture::*;
    use crate::runs::Resources;

    #[test]
    fn a_job_closes_at_its_deadline_and_runs_only_with_decided_registers() {
        let (mut outbox, id) = (Outbox::default(), get_job_id());
        let context = &mut create_context(&mut outbox);
        let mut resources = create_resources(context);
        let directory = &mut resources.directory;
        assert!(!directory.advance_job(context, &mut resources.content, &id));
        assert!(directory.jobs[&id].is_collecting());

        context.now = directory.jobs[&id].instance.get_deadline();
        assert!(!directory.advance_job(context, &mut resources.content, &id));
        let closing = Closing::Run {
            key_epoch: 0,
            roster: None,
        };
        resources.propose_value(context, (&id, JobRegister::Closing), &closing);
        let job = &resources.directory.jobs[&id];
        let probable = job.build_plan(Certainty::Probable).unwrap();
        assert!(job.is_closing() && probable.decision.is_none());
        assert!(job.build_plan(Certainty::Decided).is_none());

        decide_plan(context, &mut resources, closing);
        let directory = &mut resources.directory;
        let decision = directory.jobs[&id].get_plan().unwrap().decision.unwrap();
        assert_eq!(decision.get_digest(), probable.digest);
        assert_eq!(directory.check_invariants(), Ok(()));
        directory
            .open_jobs
            .update_job(&id, &directory.jobs[&id], false);
        assert!(directory.check_invariants().is_err());
    }

    #[test]
    fn a_restatement_without_a_valid_signature_gets_no_input() {
        let (mut outbox, id) = (Outbox::default(), get_job_id());
        let context = &mut create_context(&mut outbox);
        let Resources {
            directory, content, ..
        } = &mut create_resources(context);
        let mut plan = crate::directory::tests::build_plan();
        plan.job.definition.value.specification.origin = Origin::Restatement(Restatement {
            source: id.clone(),
            bank: BankId(0),
        });
        assert!(
            directory
                .admit_inputs(context, content, &id, &plan)
                .is_err()
        );
    }

    #[test]
    fn a_refused_closing_default_is_proposed_again_on_the_next_tick() {
        let (mut outbox, id) = (Outbox::default(), get_job_id());
        let context = &mut create_context(&mut outbox);
        let Resources {
            directory, content, ..
        } = &mut create_resources(context);
        for position in 0..MAX_UNDECIDED_COUNT as u32 {
            let key = RegisterKey::new(b"other", JobRegister::Amendment { position }.to_index());
            directory
                .registers
                .propose_value(key, Bytes::new())
                .unwrap();
        }
        context.now = directory.jobs[&id].instance.get_deadline();
        directory.record_passed_deadline(context, PartyId(1), context.now);
        let key = id.to_register_key(JobRegister::Slot {
            bank: 0,
            position: 0,
        });
        for has_capacity in [false, false, true] {
            if has_capacity {
                directory.registers = create_resources(context).directory.registers;
            }
            directory.handle_tick(context);
            assert_eq!(directory.take_changed_jobs(), [id.clone()].into());
            directory.advance_job(context, content, &id);
            assert_eq!(directory.registers.is_pending(&key), has_capacity);
            directory.take_changed_jobs();
        }
        directory.handle_tick(context);
        assert_eq!(directory.take_changed_jobs(), [].into());
    }
}
