//! Derives jobs and keys from the registers, from their creation to their deletion.
//!
//! All durable state is in write-once registers and content blobs. Everything else is derived
//! from them, at start and after every decision. `docs/jobs.md` describes the lifecycle.

mod amendments;
mod announcements;
mod approved_recipients;
mod archive;
mod archiver;
mod archiving;
mod claimed_slots;
mod claimed_values;
mod closing;
mod closing_window;
mod end_times;
mod expiry;
mod failure_times;
#[cfg(test)]
pub(crate) mod fixture;
mod history;
mod inheritance;
mod input_refusals;
mod job;
mod job_id;
mod key_retirement;
mod keys;
mod late_inputs;
mod lifecycle;
mod list_changes;
mod log_position;
mod members;
mod needed_inputs;
mod needs;
mod newest_inputs;
mod programs;
mod queries;
mod removal_rules;
mod retention;
mod retention_period;
mod revised_outcomes;
mod roster_changes;
mod slots;
#[cfg(test)]
pub(crate) mod tests;
mod unknown_needs;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_agreement::register::{RegisterEvent, Registers};
use quorate_api::plan::{BundleId, Closing};
use quorate_circuit::Program;
use quorate_engine::decided_plan::Certainty;
use quorate_engine::lazy_program::LazyProgram;
use quorate_engine::preparation::{BundleScheme, PreparedProgram};
use quorate_transfer::content::Content;
use quorate_types::ids::{BankId, Digest, MemberId, PartyId, PlanDigest};
use quorate_types::roster::LiveRoster;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

pub(crate) use self::amendments::Cancellation;
use self::amendments::ChainEnds;
pub use self::announcements::Announcement;
pub(crate) use self::announcements::{Announcements, MAX_ANNOUNCED_ITEM_COUNT};
pub(crate) use self::archive::ArchiveEntry;
use self::archive::{Archive, ArchiveLoads, PlanSummary};
pub(crate) use self::archiver::Archiver;
pub(crate) use self::claimed_values::{needs_directory_witnesses, select_directory_requirement};
use self::closing_window::ClosingWindow;
use self::end_times::EndTimeProposals;
use self::expiry::Expiry;
use self::failure_times::{FAILURE_PREFIX, LocalEndTimes, SUCCESS_PREFIX};
use self::history::History;
pub use self::history::SeriesOutcomes;
pub(crate) use self::inheritance::{
    InheritedFailure, InheritedOutcome, build_drop_key, build_input_key, is_drop_key,
    is_handed_over, list_input_markers,
};
pub use self::input_refusals::InputRefusal;
pub(crate) use self::job::Job;
use self::job_id::GROUP_PREFIX;
pub(crate) use self::job_id::{FIRST_ENGINE_INDEX, JobId, JobRegister, JobRegisters};
pub(crate) use self::keys::KeyEpochs;
use self::list_changes::ListChanges;
pub(crate) use self::list_changes::{ComparedLists, InputMaps};
use self::log_position::LogPosition;
use self::members::is_roster_key;
pub(crate) use self::members::{Members, PartyPrepared, verify_late_approval};
pub(crate) use self::needed_inputs::NeededInput;
use self::needs::OccurrenceNeeds;
pub(crate) use self::programs::{DecodedProgram, InputLayouts};
use self::programs::{ProgramLoads, ProgramNeed, SharedPrograms};
pub(crate) use self::removal_rules::REMOVAL_RULES;
pub(crate) use self::retention::Retention;
pub(crate) use self::retention_period::{RetentionPeriod, RetentionSetting};
pub(crate) use self::unknown_needs::Knowledge;
use crate::context::Context;
use crate::key_setup;

/// The settings of a directory. All parties of a cluster should use the same ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DirectoryConfig {
    /// How long the results of a job are kept after it became due. The default yields to a longer period of the cluster.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// How long the inputs of an ended job are kept after its end, and after its restatement window.
    #[serde(with = "humantime_serde")]
    pub archive_delay: Duration,
    /// How often the PRSS keys are replaced; `None` keeps the first keys.
    #[serde(with = "humantime_serde")]
    pub key_rotation_period: Option<Duration>,
    /// No setting changes it. The simulator does, to stand for an upgrade.
    #[serde(skip)]
    pub compiler_version: u32,
}

impl Default for DirectoryConfig {
    fn default() -> Self {
        const DAY: Duration = Duration::from_secs(24 * 3600);
        Self {
            retention: 365 * DAY + DAY / 4,
            archive_delay: Duration::from_secs(60),
            compiler_version: quorate_circuit::COMPILER_VERSION,
            key_rotation_period: Some(DAY),
        }
    }
}

/// What the party must do after a change of the registers, besides advancing the changed jobs.
pub(crate) enum Command {
    /// The party has synchronized or has new keys, so every active job may take a step.
    AdvanceAllJobs,
    /// The roster has changed, and has removed these members or replaced their keys.
    RevokeMembers(BTreeSet<MemberId>),
    /// The continuity value has changed.
    UpdateContinuity,
    /// A register of this job that belongs to the engine, with this index, is decided.
    PassDecision(JobId, JobRegister, Bytes),
    /// A slot has decided this fresh input, so 2t+1 parties have stored it.
    RestartLossProof(BundleId),
    /// These jobs were deleted, superseded by an amendment, or unloaded.
    RemoveJobs(Vec<JobId>),
    /// This job was archived, and the party may lack its results.
    RepairResults(JobId),
    /// The archived job with the results of these plans was deleted.
    DeleteResults(Vec<PlanDigest>),
}

/// The jobs and keys of one party.
pub(crate) struct Directory {
    roster: LiveRoster,
    members: Members,
    /// The jobs that name a version of the roster which this party has yet to learn.
    early_jobs: BTreeSet<JobId>,
    registers: Registers,
    keys: KeyEpochs,
    /// The jobs that are not archived, and the archived ones that are loaded.
    jobs: BTreeMap<JobId, Job>,
    archive: Archive,
    loads: ArchiveLoads,
    history: History,
    failure_times: LocalEndTimes,
    success_times: LocalEndTimes,
    end_time_proposals: EndTimeProposals,
    /// The jobs without a decided plan.
    open_jobs: BTreeSet<JobId>,
    /// The jobs that are not in `jobs`, although they have a decided input or a decision to run.
    unopened_jobs: BTreeSet<JobId>,
    /// The jobs whose programs have never been decoded.
    undecoded_jobs: BTreeSet<JobId>,
    /// The jobs whose state or requests must be evaluated before the current event ends.
    changed_jobs: BTreeSet<JobId>,
    /// The slots of which the same holds. Their evaluation does not depend on the number of banks.
    changed_slots: BTreeSet<(JobId, BankId)>,
    expiry: Expiry,
    closing_window: ClosingWindow,
    programs: ProgramLoads,
    shared_programs: SharedPrograms,
    bundles: &'static dyn BundleScheme,
    compiler_version: u32,
    list_changes: ListChanges,
    needs: OccurrenceNeeds,
    position: LogPosition,
    /// The jobs that must be removed, because an amendment or an archive entry replaces them.
    superseded_jobs: BTreeSet<JobId>,
    chain_ends: ChainEnds,
}

impl Directory {
    /// Restores the keys in `registers`, and marks every job that they may imply as changed.
    pub(crate) fn new(
        now: Timestamp,
        mut members: Members,
        mut registers: Registers,
        mut keys: KeyEpochs,
        bundles: &'static dyn BundleScheme,
        compiler_version: u32,
    ) -> Self {
        registers.set_epoch_replacer(key_retirement::replace_key_epoch);
        registers.set_versioned_values(Box::new(roster_changes::RosterValues(
            members.get_roster().clone(),
        )));
        keys.restore_epochs(now, &registers);
        members.advance_chain(&mut registers);
        let decisions = registers.iter_decisions(GROUP_PREFIX);
        let groups = BTreeSet::from_iter(decisions.map(|(key, _)| &key.group[..]));
        Self {
            changed_jobs: groups.into_iter().filter_map(JobId::from_group).collect(),
            changed_slots: BTreeSet::new(),
            expiry: Expiry::default(),
            closing_window: ClosingWindow::default(),
            jobs: BTreeMap::new(),
            archive: Archive::default(),
            loads: ArchiveLoads::default(),
            history: History::default(),
            failure_times: LocalEndTimes::new(&Default::default(), FAILURE_PREFIX),
            success_times: LocalEndTimes::new(&Default::default(), SUCCESS_PREFIX),
            end_time_proposals: EndTimeProposals::default(),
            open_jobs: BTreeSet::new(),
            unopened_jobs: BTreeSet::new(),
            undecoded_jobs: BTreeSet::new(),
            programs: ProgramLoads::default(),
            shared_programs: SharedPrograms::default(),
            list_changes: ListChanges::default(),
            needs: OccurrenceNeeds::default(),
            position: LogPosition::default(),
            superseded_jobs: BTreeSet::new(),
            chain_ends: ChainEnds::new(members.get_roster().get_version()),
            early_jobs: BTreeSet::new(),
            roster: members.get_roster().clone(),
            members,
            registers,
            keys,
            bundles,
            compiler_version,
        }
    }

    /// Returns the registers for their own events, and for the proposals of the engine.
    pub(crate) fn get_registers_mut(&mut self) -> &mut Registers {
        &mut self.registers
    }

    pub(crate) fn handle_key_message(&mut self, peer: PartyId, message: key_setup::Message) {
        self.keys.handle_message(peer, message);
    }

    /// Handles key rotation, deadlines and refused proposals.
    pub(crate) fn handle_tick(&mut self, context: &mut Context) {
        if self.registers.is_synced() {
            self.keys.handle_tick(context);
            self.members.handle_tick(&mut self.registers);
        }
        let now = context.get_confirmed_time();
        let open_jobs = self.open_jobs.iter().map(|id| (id, &self.jobs[id]));
        self.chain_ends
            .propose_due_ends(now, &mut self.registers, open_jobs);
        // An occurrence can be cancelled while its chain is open, and that job needs its definition.
        let is_cancelled_early =
            |(id, job): &(&JobId, &Job)| job.is_amendable && self.is_cancelled(id);
        let cancelled_jobs = self.iter_open_jobs().filter(is_cancelled_early);
        for id in Vec::from_iter(cancelled_jobs.map(|(id, _)| id.clone())) {
            self.request_final_definition(&id);
        }
        self.announce_passed_deadline(context);
        self.mark_late_jobs(context);
        self.admit_closing_jobs();
    }

    pub(crate) fn handle_blob(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        digest: Digest,
        data: &Bytes,
    ) {
        // A copy that was corrupted in memory would fail its jobs, or run another program.
        if (self.programs.is_awaited(digest) || self.loads.is_awaited(digest))
            && Digest::from_bytes(data) != digest
        {
            return content.load_blob(context, digest, quorate_component::action::CLIENT_PRIORITY);
        }

        (self.programs).decode_programs(
            context,
            self.roster.get_snapshot(),
            &self.jobs,
            digest,
            data,
        );
        self.list_changes
            .handle_blob(context, content, digest, data);
        self.open_archived_job(context, content, (digest, data));
    }

    /// Passes a program to its jobs. Those that do not need it yet keep it within a part of `budget_bytes`.
    pub(crate) fn install_program(
        &mut self,
        DecodedProgram(ids, program): DecodedProgram,
        budget_bytes: usize,
    ) {
        let mut prepared_program = None;
        let layouts = (program.as_ref().ok())
            .map(|(program, _)| Arc::new(InputLayouts::from_program(program, &self.roster)));
        for (id, digest) in ids {
            let Some(job) = self.jobs.get_mut(&id).filter(|job| job.digest == digest) else {
                continue;
            };
            job.input_layouts.clone_from(&layouts);
            if program.is_ok() {
                self.undecoded_jobs.remove(&id);
            }
            let need = job.get_program_need(&self.roster);
            let demand = (&*job, need);
            let admit_program =
                |program| (self.shared_programs).admit_program(demand, program, budget_bytes);
            match program.as_ref().map(admit_program) {
                Ok(Some(program)) => {
                    let prepared = prepared_program.get_or_insert_with(|| {
                        PreparedProgram::new(
                            &program,
                            self.roster.get_parameters(),
                            self.bundles,
                            self.compiler_version,
                        )
                    });
                    job.set_program(program, prepared.clone())
                }
                Ok(None) => job.defer_program(need),
                Err(cause) => job.reject_program(cause.clone()),
            }
            self.changed_jobs.insert(id);
        }
    }

    /// Returns the version that all labels and claims of this party cover.
    pub(crate) fn get_compiler_version(&self) -> u32 {
        self.compiler_version
    }

    /// Returns what the dealers prepare for `program`.
    pub(crate) fn build_prepared_program(&self, program: &Arc<Program>) -> Option<PreparedProgram> {
        PreparedProgram::new(
            program,
            self.roster.get_parameters(),
            self.bundles,
            self.compiler_version,
        )
    }

    /// Decodes the program of the job `id` again, if it was dropped and is now needed.
    pub(crate) fn load_needed_program(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
    ) {
        if let Some(job) = self.jobs.get_mut(id)
            && job.poll_program_load(&self.roster)
        {
            let digest = job.get_program_blob().digest;
            self.programs.add_job(digest, id.clone());
            content.load_blob(context, digest, quorate_component::action::CLIENT_PRIORITY);
        }
    }

    /// Returns `program`, which is that of `job`, in a form that does not keep a large one decoded.
    pub(crate) fn borrow_program(&self, job: &Job, program: Arc<Program>) -> LazyProgram {
        let Some(decoder) = self.shared_programs.find_decoder(job) else {
            return program.into();
        };
        let program = Arc::downgrade(&program);
        LazyProgram::from_decoder(Arc::new(move || {
            program.upgrade().unwrap_or_else(&*decoder)
        }))
    }

    /// Returns whether ended jobs have to drop their decoded programs.
    pub(crate) fn check_program_excess(&mut self, budget_bytes: usize) -> bool {
        self.shared_programs.check_excess(budget_bytes)
    }

    /// Drops the decoded program of the ended job `id`, if it is large. Returns its replacement.
    pub(crate) fn drop_program(&mut self, id: &JobId) -> Option<LazyProgram> {
        let job = (self.jobs.get_mut(id)).filter(|job| job.has_ended())?;
        job.get_program()
            .filter(|_| job.get_report_set().is_none())?;
        let decoder = self.shared_programs.find_decoder(job)?;
        job.defer_program(ProgramNeed::Plan);
        Some(LazyProgram::from_decoder(decoder))
    }

    /// Decodes the dropped program of the ended job `id` again, for the preparation of another run.
    pub(crate) fn restore_program(&mut self, id: &JobId) {
        if self.jobs.get_mut(id).is_some_and(Job::restore_program) {
            self.changed_jobs.insert(id.clone());
        }
    }

    /// Returns the estimated memory of all decoded programs.
    pub(crate) fn get_program_bytes(&self) -> usize {
        self.shared_programs.get_size_bytes()
    }

    pub(crate) fn record_outcome(
        &mut self,
        now: Timestamp,
        id: &JobId,
        failure: Option<quorate_api::plan::JobFailure>,
    ) {
        let Some(job) = self.jobs.get_mut(id) else {
            return;
        };
        job.record_outcome(now, failure);
        if job.has_ended() && !self.archive.contains_job(id) {
            match (job.get_failure(), id.get_report()) {
                (Some(_), _) => self.failure_times.add_job(id.clone(), now),
                (None, None) => self.success_times.add_job(id.clone(), now),
                (None, Some(_)) => {}
            }
        }
        let Some(plan) = job.get_plan().filter(|_| id.get_report().is_none()) else {
            return;
        };
        let (plan, has_failed) = (&plan.value, job.get_failure().is_some());
        if !self.archive.contains_job(id) {
            self.end_time_proposals.add_job(id.clone());
            (self.history).record_outcome(
                id,
                &PlanSummary::from_plan(plan, &self.roster),
                plan.closing,
                has_failed,
            );
            // The last occurrence stays in memory, and stands for its series.
            if !plan.closing.is_end_of_series() {
                let is_run = matches!(plan.closing, Closing::Run { .. });
                let window_end = plan.get_restatement_deadline().filter(|_| is_run);
                (self.history).insert_candidate(id, window_end.unwrap_or_default());
            }
        }
    }

    pub(crate) fn mark_changed(&mut self, ids: impl IntoIterator<Item = JobId>) {
        self.changed_jobs.extend(ids);
    }

    pub(crate) fn take_changed_jobs(&mut self) -> BTreeSet<JobId> {
        std::mem::take(&mut self.changed_jobs)
    }

    pub(crate) fn mark_slot_changed(&mut self, id: JobId, bank: BankId) {
        self.changed_slots.insert((id, bank));
    }

    pub(crate) fn take_changed_slots(&mut self) -> BTreeSet<(JobId, BankId)> {
        std::mem::take(&mut self.changed_slots)
    }

    pub(crate) fn install_list_change(&mut self, lists: ComparedLists) {
        for id in self.list_changes.install_change(lists) {
            if let Some(job) = self.jobs.get_mut(&id) {
                job.revoke_provisional_outcome();
            }
            self.changed_jobs.insert(id);
        }
    }

    /// Yields the blobs of the lists that the job `id` waits for, to map its carried inputs.
    pub(crate) fn iter_awaited_lists(&self, id: JobId) -> impl Iterator<Item = Digest> {
        self.list_changes.iter_awaited_blobs(id)
    }

    /// Lets the requests end that wait for an archive record that no party holds.
    pub(crate) fn detect_lost_blobs(&mut self, content: &Content) {
        let lost =
            (self.loads.iter_awaited_records()).filter(|(record, _)| content.is_lost(**record));
        self.changed_jobs.extend(lost.map(|(_, id)| id.clone()));
    }

    pub(crate) fn flush_key_outputs(&mut self, context: &mut Context) {
        self.keys.flush_outputs(context, &mut self.registers);
    }

    /// Applies the events of the registers until one needs a step of another component.
    pub(crate) fn poll_command(
        &mut self,
        context: &mut Context,
        content: &mut Content,
    ) -> Option<Command> {
        self.failure_times.store_times(context);
        self.success_times.store_times(context);
        if let Some(id) = self.superseded_jobs.pop_first() {
            return Some(Command::RemoveJobs(self.list_dependent_jobs(id)));
        }
        loop {
            match self.registers.poll_event(context)? {
                RegisterEvent::Synced | RegisterEvent::Recovered => {
                    return Some(Command::AdvanceAllJobs);
                }
                RegisterEvent::ContinuityChanged => return Some(Command::UpdateContinuity),
                RegisterEvent::Decided { key, .. } if is_roster_key(&key) => {
                    if let Some(members) = self.advance_roster() {
                        return Some(Command::RevokeMembers(members));
                    }
                }
                RegisterEvent::Probable { key, .. } if key.index >= FIRST_ENGINE_INDEX => {}
                RegisterEvent::StoredValuesChanged { key } => {
                    _ = self.update_undecided_bundles(context, content, &key)
                }
                RegisterEvent::ValuesClaimed { group } => self.review_values(context, &group),
                RegisterEvent::Bound { group } => self.mark_changed(JobId::from_group(&group)),
                RegisterEvent::Decided { key, value } if key.index >= FIRST_ENGINE_INDEX => {
                    if let Some(id) = JobId::from_group(&key.group)
                        && let Some(register) =
                            JobRegister::from_own_index(key.index, self.compiler_version)
                    {
                        return Some(Command::PassDecision(id, register, value));
                    }
                }
                RegisterEvent::Probable {
                    key,
                    value,
                    is_accepted,
                } => self.record_value(
                    context,
                    content,
                    &key,
                    &value,
                    Certainty::from_vote(is_accepted),
                ),
                RegisterEvent::Decided { key, value } => {
                    inheritance::apply_input_marker(context, content, (&key, &value));
                    if self.keys.handle_decision(context.now, &key, &value) {
                        return Some(Command::AdvanceAllJobs);
                    }
                    self.record_value(context, content, &key, &value, Certainty::Decided);
                    if (self.update_undecided_bundles(context, content, &key)).is_some()
                        && let Some(bundle) = lifecycle::decode_bundle(&value)
                    {
                        return Some(Command::RestartLossProof(bundle));
                    }
                }
                RegisterEvent::Deleted { group, .. } => {
                    self.keys.handle_deletion(&group);
                    if let Some(id) = JobId::from_group(&group) {
                        self.needs.release_uploads(context, content, &id);
                        self.failure_times.remove_job(context, &id);
                        self.success_times.remove_job(context, &id);
                        let Some(plans) = self.remove_archived_job(context, content, &id) else {
                            return Some(Command::RemoveJobs(self.list_dependent_jobs(id)));
                        };
                        self.unload_job(id);
                        return Some(Command::DeleteResults(plans));
                    }
                }
                RegisterEvent::Archived { group, value } => {
                    if let Some(id) = JobId::from_group(&group) {
                        self.insert_archived_job(context, content, &id, value);
                        self.mark_changed(id.get_successor().into_iter().chain([id.clone()]));
                        return Some(Command::RepairResults(id));
                    }
                }
            }
        }
    }

    /// Returns the first violated invariant. The time is linear in the number of jobs.
    pub(crate) fn check_invariants(&self) -> Result<(), String> {
        let open_jobs = self.jobs.iter().filter(|(_, job)| job.get_plan().is_none());
        if !open_jobs.map(|(id, _)| id).eq(&self.open_jobs) {
            return Err("open_jobs differs from the jobs without a decided plan".to_owned());
        }
        for (id, job) in &self.jobs {
            let closing = job.get_decided_closing();
            let is_consistent = match job.get_plan() {
                Some(plan) => plan.decision.is_some() && closing == Some(plan.value.closing),
                // Decisions arrive in any order, so the closing can precede the end of the amendments.
                None if self.get_input_owner(job).is_amendable => job.is_collecting(),
                None => closing.is_none() || job.is_closing(),
            };
            if !is_consistent {
                return Err(format!("the phase of job {id} contradicts {closing:?}"));
            }
        }
        Ok(())
    }
}
