//! Derives jobs and keys from the registers, from their creation to their deletion.
//!
//! All durable state is in write-once registers and content blobs. Everything else is derived
//! from them, at start and after every decision. `docs/design/jobs.md` describes the lifecycle.

mod amendments;
mod announcements;
mod archive;
mod archiver;
mod archiving;
mod carried_inputs;
mod claimed_values;
mod closing;
mod closing_window;
mod deadlines;
mod end_times;
#[cfg(test)]
pub(crate) mod fixture;
mod follow_ups;
mod history;
mod inheritance;
mod input_refusals;
mod job;
mod job_id;
mod key_retirement;
mod keys;
mod lifecycle;
mod list_changes;
mod local_end_times;
mod log_position;
mod members;
mod needs;
mod open_jobs;
mod programs;
mod queries;
mod readable_inputs;
mod removal_rules;
mod retention;
mod retention_period;
mod revised_outcomes;
mod roster_changes;
mod saved_policies;
mod slots;
#[cfg(test)]
pub(crate) mod tests;
mod timers;
mod unknown_needs;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use quorate_agreement::register::{RegisterEvent, Registers};
use quorate_api::plan::{BundleId, Closing};
use quorate_engine::decided_plan::Certainty;
use quorate_engine::preparation::BundleScheme;
use quorate_transfer::content::Content;
use quorate_types::ids::{BankId, Digest, MemberId, PartyId, PlanDigest};
use quorate_types::roster::LiveRoster;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

pub(crate) use self::amendments::{Cancellation, Cancellations, MissedOccurrences, SeriesProposer};
use self::amendments::{ChainEnds, SkippedQueue};
pub use self::announcements::Announcement;
pub(crate) use self::announcements::{Announcements, MAX_ANNOUNCED_ITEM_COUNT};
pub(crate) use self::archive::ArchiveEntry;
use self::archive::{Archive, ArchiveLoads, PlanSummary};
pub(crate) use self::archiver::Archiver;
pub(crate) use self::carried_inputs::CarriedInputs;
pub(crate) use self::claimed_values::{needs_directory_witnesses, select_directory_requirement};
use self::closing_window::ClosingWindow;
use self::deadlines::PassedDeadlines;
use self::end_times::EndTimeProposals;
pub(crate) use self::end_times::EndTimes;
use self::follow_ups::WaitingFollowUps;
pub(crate) use self::follow_ups::{FollowUps, Payment};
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
pub(crate) use self::key_retirement::select_unused_key_epochs;
pub(crate) use self::keys::KeyEpochs;
use self::list_changes::ListChanges;
pub(crate) use self::list_changes::{ComparedLists, InputMaps};
use self::local_end_times::LocalEndTimes;
pub(crate) use self::log_position::LogPosition;
use self::members::is_roster_key;
pub(crate) use self::members::{Members, PartyPrepared, verify_late_approval};
use self::needs::OccurrenceNeeds;
use self::open_jobs::OpenJobs;
pub(crate) use self::programs::{DecodedProgram, InputLayouts, ProgramLoader, Programs};
pub(crate) use self::readable_inputs::{
    ReadableInput, list_awaited_approvers, list_readable_inputs,
};
pub(crate) use self::removal_rules::REMOVAL_RULES;
pub(crate) use self::retention::Retention;
pub(crate) use self::retention_period::{RetentionPeriod, RetentionSetting};
pub(crate) use self::saved_policies::SavedPolicies;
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
    /// How long the inputs of an ended job are kept after its end, and after its windows for restatements and follow-ups.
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
    skipped_queue: SkippedQueue,
    local_end_times: LocalEndTimes,
    end_time_proposals: EndTimeProposals,
    open_jobs: OpenJobs,
    /// The jobs that are not in `jobs`, although they have a decided input or a decision to run.
    unopened_jobs: BTreeSet<JobId>,
    /// The jobs whose state or requests must be evaluated before the current event ends.
    changed_jobs: BTreeSet<JobId>,
    /// The slots of which the same holds. Their evaluation does not depend on the number of banks.
    changed_slots: BTreeSet<(JobId, BankId)>,
    deadlines: PassedDeadlines,
    closing_window: ClosingWindow,
    programs: Programs,
    compiler_version: u32,
    list_changes: ListChanges,
    needs: OccurrenceNeeds,
    position: LogPosition,
    /// The jobs that must be removed, because an amendment or an archive entry replaces them.
    superseded_jobs: BTreeSet<JobId>,
    chain_ends: ChainEnds,
    waiting_follow_ups: WaitingFollowUps,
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
            deadlines: PassedDeadlines::default(),
            closing_window: ClosingWindow::default(),
            jobs: BTreeMap::new(),
            archive: Archive::default(),
            loads: ArchiveLoads::default(),
            history: History::default(),
            skipped_queue: SkippedQueue::default(),
            local_end_times: LocalEndTimes::default(),
            end_time_proposals: EndTimeProposals::default(),
            open_jobs: OpenJobs::default(),
            unopened_jobs: BTreeSet::new(),
            programs: Programs::new(members.get_roster().clone(), bundles, compiler_version),
            list_changes: ListChanges::default(),
            needs: OccurrenceNeeds::default(),
            position: LogPosition::default(),
            superseded_jobs: BTreeSet::new(),
            chain_ends: ChainEnds::new(members.get_roster().get_version()),
            waiting_follow_ups: WaitingFollowUps::default(),
            early_jobs: BTreeSet::new(),
            roster: members.get_roster().clone(),
            members,
            registers,
            keys,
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

        (self.programs).decode_programs(context, &self.jobs, digest, data);
        self.list_changes
            .handle_blob(context, content, digest, data);
        self.open_archived_job(context, content, (digest, data));
    }

    /// Returns the version that all labels and claims of this party cover.
    pub(crate) fn get_compiler_version(&self) -> u32 {
        self.compiler_version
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
        (self.changed_jobs).extend(self.waiting_follow_ups.take_follow_ups(id));
        if job.has_ended() && !self.archive.contains_job(id) {
            let has_failed = job.get_failure().is_some();
            if has_failed || id.get_report().is_none() {
                self.local_end_times.add_job(id.clone(), has_failed, now);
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
                let window_end = (plan.get_restatement_deadline().filter(|_| is_run)).max(
                    plan.get_follow_up_deadline()
                        .filter(|_| is_run && !has_failed),
                );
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
        self.local_end_times.store_times(context);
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
                        self.local_end_times.remove_job(context, &id);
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
        if !open_jobs.map(|(id, _)| id).eq(self.open_jobs.iter_jobs()) {
            return Err("open_jobs differs from the jobs without a decided plan".to_owned());
        }
        for (id, job) in &self.jobs {
            let is_cancelled = self.is_cancelled_early(id, job);
            if job.get_plan().is_none() && !self.open_jobs.is_up_to_date(id, job, is_cancelled) {
                return Err(format!("open_jobs has outdated keys of job {id}"));
            }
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
