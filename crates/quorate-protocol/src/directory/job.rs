//! What a party knows about one job. Only the directory changes it.

use std::sync::Arc;
use std::time::Duration;

use quorate_api::content_id::ContentId;
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_AMENDMENT_COUNT;
use quorate_api::plan::{Closing, JobFailure, SlotValue};
use quorate_api::refusal::Refusal;
use quorate_api::specification::{JobInstance, get_table_id};
use quorate_circuit::Program;
use quorate_circuit::report::{ReportSet, SetReport};
use quorate_engine::decided_plan::{Candidate, Certainty, HashedPlan, Slot};
use quorate_engine::preparation::{Claim, PreparedProgram};
use quorate_transfer::content::Content;
use quorate_types::ids::{BankId, BankSet, Digest, JobDigest, MemberId};
use quorate_types::roster::{LiveRoster, Roster};
use quorate_types::time::Timestamp;

use super::amendments::{AmendmentChain, MissedRange};
use super::archive::JobRecord;
use super::closing::{EndSupport, Ends};
use super::input_refusals::InputRefusals;
use super::needs::JobNeeds;
use super::programs::ProgramNeed;
use super::slots::Slots;
use super::{InputLayouts, JobRegister};

/// The lifecycle of a job at one party. A job only moves to a later variant.
#[derive(Clone)]
enum JobPhase {
    Collecting,
    /// The job is due, at least by this party's clock.
    Closing,
    Running(HashedPlan),
    /// With the monotonic time of the end.
    Ended(HashedPlan, Timestamp),
}

/// Why a job may lack a program that is valid.
#[derive(Clone, Copy, Default)]
struct ProgramState {
    /// The program was dropped after its validation, until the job needs it more than this.
    deferred_need: Option<ProgramNeed>,
    /// Whether it has been validated. It is then no set.
    was_deferred: bool,
    /// Whether the due job has reached the part of the job order that gets its programs.
    is_admitted: bool,
    /// Whether the job has finished by its stored result, without the program or a list. It runs again with that.
    is_outcome_provisional: bool,
    /// Whether this party's validation has rejected the program.
    is_rejected: bool,
    /// Whether the plan itself has a result, which that of a set never has.
    has_own_result: bool,
}

pub(crate) struct Job {
    pub instance: JobInstance,
    /// Names the job in the engine. It covers `bank_count`, on which the circuit depends.
    pub digest: JobDigest,
    /// [`JobInstance::compute_digest`], which inputs are bound to.
    pub input_digest: JobDigest,
    roster: LiveRoster,
    /// The number of slots of the job or of its set.
    bank_count: usize,
    /// How many of them are for banks that have joined since the definition.
    added_bank_count: usize,
    /// Whether an amendment or an added bank may still replace the job. Until then, it takes no timely input and does not close.
    pub(super) is_amendable: bool,
    /// See [`AmendmentChain::awaits_banks`].
    pub(super) awaits_banks: bool,
    /// The missed occurrences that include this one. It then takes no input, and closes at once.
    pub(super) missed_range: Option<MissedRange>,
    /// The index and the definition of a report of a set. Such a job has no slots.
    report: Option<(u8, Arc<SetReport>)>,
    phase: JobPhase,
    slots: Slots,
    pub(super) ends: Ends,
    /// When this process last wrote a result file of the job, or of one of its reports.
    pub(super) result_written_at: Option<Timestamp>,
    closing: Option<Candidate<Closing>>,
    claim: Option<Claim>,
    program: Option<(Arc<Program>, Option<PreparedProgram>)>,
    program_state: ProgramState,
    /// Known once the program has been validated.
    pub input_layouts: Option<Arc<InputLayouts>>,
    pub input_refusals: InputRefusals,
    /// An invalid program sets it before the job ends.
    failure: Option<JobFailure>,
    pub(super) needs: JobNeeds,
}

impl Job {
    pub(super) fn new(roster: &LiveRoster, instance: JobInstance, bank_count: usize) -> Self {
        let input_digest = instance.compute_digest();
        let added_bank_count = (instance.get_specification().find_roster(roster))
            .map_or(0, |defined| {
                bank_count.saturating_sub(defined.get_bank_count())
            });
        Self {
            digest: match added_bank_count {
                0 => input_digest,
                count => JobDigest(Digest::from_value(
                    "quorate v4 added banks",
                    &(input_digest, count),
                )),
            },
            input_digest,
            roster: roster.clone(),
            bank_count,
            added_bank_count,
            slots: Slots::new(vec![Slot::default(); bank_count]),
            instance,
            is_amendable: false,
            awaits_banks: false,
            missed_range: None,
            report: None,
            phase: JobPhase::Collecting,
            ends: Ends::default(),
            result_written_at: None,
            closing: None,
            claim: None,
            program: None,
            program_state: ProgramState::default(),
            input_layouts: None,
            input_refusals: InputRefusals::default(),
            failure: None,
            needs: JobNeeds::default(),
        }
    }

    /// Returns an archived job. It needs no input.
    pub(super) fn from_record(roster: &LiveRoster, record: JobRecord) -> Self {
        let bank_count = record.slots.len();
        Self {
            slots: Slots::new(record.slots.into_iter().map(Slot::from_chain).collect()),
            closing: Some(Candidate {
                value: record.closing,
                certainty: Certainty::Decided,
            }),
            ..Self::new(roster, record.instance, bank_count)
        }
    }

    /// Returns the record of a job with a decided plan.
    pub(super) fn build_record(&self) -> Option<JobRecord> {
        Some(JobRecord {
            closing: self.get_plan()?.value.closing,
            instance: self.instance.clone(),
            slots: self.get_slots().iter().map(Slot::to_chain).collect(),
        })
    }

    /// Returns the job of this set's report with `index`. If `previous` has the same definition and bank count, they
    /// share one decoded table.
    pub(super) fn derive_report(&self, index: u8, previous: Option<&Self>) -> Option<Self> {
        let report = self.get_report_set()?.reports.get(usize::from(index))?;
        let previous = previous
            .filter(|job| job.get_report() == Some(report) && job.bank_count == self.bank_count);
        Some(Self {
            digest: self.digest.derive_report(Some(index)),
            missed_range: self.missed_range,
            report: Some((index, report.clone())),
            program: previous.and_then(|job| job.program.clone()),
            input_layouts: previous.and_then(|job| job.input_layouts.clone()),
            bank_count: self.bank_count,
            added_bank_count: self.added_bank_count,
            ..Self::new(&self.roster, self.instance.clone(), 0)
        })
    }

    /// Copies the closing and the plan of `set` to its report, which has no decided plan yet.
    pub(super) fn follow_set(&mut self, set: &Self) {
        self.closing = set.closing.clone();
        if let Some(plan) = set.get_plan() {
            self.phase = JobPhase::Running(plan.derive_report(self.get_id().get_report()));
        } else if set.is_closing() {
            self.phase = JobPhase::Closing;
        }
    }

    /// Returns the ID, with the index of a report.
    pub(crate) fn get_id(&self) -> JobId {
        self.instance
            .get_id()
            .with_report(self.report.as_ref().map(|(index, _)| *index))
    }

    pub(crate) fn get_report(&self) -> Option<&Arc<SetReport>> {
        Some(&self.report.as_ref()?.1)
    }

    /// Returns what is added to the times that rank this job. The reports of a set then have one
    /// order in the preparations, the dealing and the engine.
    pub(crate) fn get_rank_offset(&self) -> Duration {
        Duration::from_micros(self.report.as_ref().map_or(0, |&(index, _)| index.into()))
    }

    /// Returns the program, if it is known and is a set.
    pub(crate) fn get_report_set(&self) -> Option<&ReportSet> {
        match &*self.program.as_ref()?.0 {
            Program::ReportSet(set) => Some(set),
            _ => None,
        }
    }

    /// Returns the blob that the program is decoded from.
    pub(crate) fn get_program_blob(&self) -> ContentId {
        (self.get_report()).map_or(self.instance.get_specification().program, |report| {
            get_table_id(report)
        })
    }

    /// Returns the view that `member` gets, if it is a recipient.
    pub(crate) fn find_view(&self, member: MemberId) -> Option<usize> {
        let is_listed =
            (self.get_report()).is_none_or(|report| report.recipients.contains(&member.0.into()));
        self.instance
            .get_specification()
            .find_view(member)
            .filter(|_| is_listed)
    }

    pub(crate) fn is_amendable(&self) -> bool {
        self.is_amendable
    }

    pub(super) fn follow_amendments(&mut self, chain: &AmendmentChain) {
        self.is_amendable = !chain.has_ended || chain.awaits_banks;
        (self.awaits_banks, self.missed_range) = (chain.awaits_banks, chain.missed_range);
    }

    /// Returns whether no amendment can replace the job, so that it takes late inputs.
    pub(crate) fn has_final_definition(&self) -> bool {
        !self.is_amendable || self.awaits_banks
    }

    /// Returns whether an earlier occurrence has declared this one missed.
    pub(crate) fn is_skipped(&self) -> bool {
        (self.missed_range).is_some_and(|range| Some(range.first) < self.instance.occurrence)
    }

    pub(crate) fn is_collecting(&self) -> bool {
        matches!(self.phase, JobPhase::Collecting)
    }

    pub(crate) fn is_closing(&self) -> bool {
        matches!(self.phase, JobPhase::Closing)
    }

    pub(crate) fn has_ended(&self) -> bool {
        matches!(self.phase, JobPhase::Ended(..))
    }

    /// Returns the decided plan.
    pub(crate) fn get_plan(&self) -> Option<&HashedPlan> {
        match &self.phase {
            JobPhase::Collecting | JobPhase::Closing => None,
            JobPhase::Running(plan) | JobPhase::Ended(plan, _) => Some(plan),
        }
    }

    pub(crate) fn get_end_time(&self) -> Option<Timestamp> {
        match self.phase {
            JobPhase::Ended(_, time) => Some(time),
            _ => None,
        }
    }

    /// Returns whether the job is known to be a report or a set, whose stages read sums of inputs.
    pub(crate) fn has_summed_inputs(&self) -> bool {
        (self.input_layouts.as_ref()).is_some_and(|layouts| layouts.summand_bytes.is_some())
    }

    pub(crate) fn get_slots(&self) -> &[Slot] {
        self.slots.as_slice()
    }

    /// Returns the slot of `bank`, which a bank lacks if it has joined after the job's opening.
    pub(crate) fn get_slot(&self, bank: BankId) -> Result<&Slot, Refusal> {
        (self.get_slots().get(bank.to_index())).ok_or_else(|| Refusal::JoinedLater(self.get_id()))
    }

    pub(crate) fn get_bank_count(&self) -> usize {
        self.bank_count
    }

    pub(crate) fn get_roster(&self) -> &Roster {
        &self.roster
    }

    /// Returns the suppliers of the plan. Until that is decided, they are those that the roster still has.
    pub(crate) fn get_suppliers(&self) -> BankSet {
        match self.get_plan() {
            Some(plan) => plan.value.get_suppliers(),
            None => {
                &self
                    .instance
                    .get_specification()
                    .list_suppliers(self.bank_count)
                    & &self.roster.get_banks()
            }
        }
    }

    pub(crate) fn get_submitters(&self) -> BankSet {
        (self.instance.get_specification()).select_submitters(self.get_suppliers())
    }

    /// Distinguishes the jobs that supersede each other under one ID, so that each has its own claims.
    pub(crate) fn get_revision(&self) -> u32 {
        self.instance.count_own_amendments()
            + (MAX_AMENDMENT_COUNT + 1) * self.added_bank_count as u32
    }

    /// Returns the decided claim of the latest attempt that has one.
    pub(crate) fn get_claim(&self) -> Option<&Claim> {
        self.claim.as_ref()
    }

    pub(crate) fn get_program(&self) -> Option<Arc<Program>> {
        Some(self.program.as_ref()?.0.clone())
    }

    /// Returns whether the program is decoded, or is known never to run. Only it tells whether the job
    /// has reports, and so which tables and results belong to the job.
    pub(crate) fn is_program_known(&self) -> bool {
        self.program.is_some()
            || self.program_state.was_deferred
            || self.program_state.has_own_result
            || (matches!(self.failure, Some(JobFailure::Execution(_)))
                && !self.is_outcome_provisional())
    }

    /// Returns whether the job is known to be no set.
    pub(crate) fn is_single(&self) -> bool {
        match self.program {
            Some(_) => self.get_report_set().is_none(),
            None => {
                self.report.is_some()
                    || self.program_state.was_deferred
                    || self.program_state.has_own_result
            }
        }
    }

    pub(crate) fn is_program_rejected(&self) -> bool {
        self.program_state.is_rejected
    }

    pub(super) fn get_program_need(&self, roster: &Roster) -> ProgramNeed {
        match self.get_plan() {
            Some(plan) if plan.value.check_runnable(roster).is_ok() => {
                match self.program_state.is_admitted || self.has_ended() {
                    true => ProgramNeed::Plan,
                    false => ProgramNeed::Input,
                }
            }
            None if self.slots.get_summary().has_any_input => ProgramNeed::Input,
            _ => ProgramNeed::None,
        }
    }

    /// Drops the program until the need for it exceeds `need`.
    pub(super) fn defer_program(&mut self, need: ProgramNeed) {
        self.program = None;
        let state = &mut self.program_state;
        (state.deferred_need, state.was_deferred) = (Some(need), true);
    }

    /// Returns whether the job has a plan, and its program was dropped for lack of memory.
    pub(crate) fn is_program_queued(&self) -> bool {
        self.program_state.deferred_need == Some(ProgramNeed::Input)
            && !self.program_state.is_admitted
            && self.get_plan().is_some()
    }

    /// Lets the due job keep its program at any size.
    pub(super) fn admit_program(&mut self) {
        self.program_state.is_admitted = true;
    }

    /// Lets an ended job load its dropped program again. Returns whether it has to.
    pub(super) fn restore_program(&mut self) -> bool {
        let need = &mut self.program_state.deferred_need;
        let is_dropped = *need == Some(ProgramNeed::Plan);
        if is_dropped {
            *need = Some(ProgramNeed::None);
        }
        is_dropped
    }

    /// Returns whether the deferred program has to be decoded again now. It returns true only once.
    pub(super) fn poll_program_load(&mut self, roster: &Roster) -> bool {
        let deferred_need = self.program_state.deferred_need;
        let is_due = deferred_need.is_some_and(|need| need < self.get_program_need(roster));
        self.program_state.deferred_need.take_if(|_| is_due);
        is_due
    }

    /// Returns the program if it is known and needs dealers.
    pub(crate) fn get_prepared_program(&self) -> Option<&PreparedProgram> {
        self.program.as_ref()?.1.as_ref()
    }

    pub(crate) fn get_failure(&self) -> Option<&JobFailure> {
        self.failure.as_ref()
    }

    pub(crate) fn get_decided_closing(&self) -> Option<Closing> {
        let closing = self.closing.as_ref()?;
        (closing.certainty == Certainty::Decided).then_some(closing.value)
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        matches!(self.get_decided_closing(), Some(Closing::Cancelled { .. }))
    }

    /// Returns whether the job has stopped collecting inputs at time `now`.
    pub(crate) fn should_close(&self, now: Timestamp) -> bool {
        now >= self.instance.get_deadline()
            || self.missed_range.is_some()
            || self.get_decided_closing().is_some()
            || self.get_input_support() == EndSupport::Permitted
    }

    /// Returns the support that the inputs give to closing the job before its deadline.
    fn get_input_support(&self) -> EndSupport {
        match self.slots.get_summary().input_certainty {
            _ if self.instance.get_specification().waits_for_deadline => EndSupport::None,
            None => EndSupport::None,
            Some(Certainty::Probable) => EndSupport::Endorsed,
            Some(Certainty::Accepted | Certainty::Decided) => EndSupport::Permitted,
        }
    }

    pub(super) fn get_end_support(&self, register: JobRegister) -> EndSupport {
        match register {
            JobRegister::Slot { bank, position } if self.slots.is_absence(bank, position) => {
                self.ends.absence_support
            }
            _ => self.ends.closing_support,
        }
    }

    /// Returns whether the undecided `register` gets a decision without any client.
    pub(crate) fn is_end_permitted(&self, register: JobRegister) -> bool {
        self.get_end_support(register) == EndSupport::Permitted
    }

    /// Returns whether every slot ends with values of this `certainty`.
    pub(super) fn has_ended_slots(&self, certainty: Certainty) -> bool {
        self.slots.get_summary().end_certainty >= Some(certainty)
    }

    /// Returns the plan if every register that it depends on has a value of this `certainty`.
    pub(crate) fn build_plan(&self, certainty: Certainty) -> Option<HashedPlan> {
        let closing = (self.closing.as_ref()).filter(|_| self.has_ended_slots(certainty))?;
        HashedPlan::from_registers(
            &self.roster,
            &self.instance,
            closing,
            self.get_slots(),
            certainty,
        )
    }

    /// Records the `value` of `register`, and returns whether the job as a whole may take a step.
    pub(super) fn record_value(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        register: JobRegister,
        value: &[u8],
        certainty: Certainty,
    ) -> Result<bool, postcard::Error> {
        match register {
            JobRegister::Preparation {
                amendment_count,
                attempt,
                ..
            } if certainty == Certainty::Decided
                && amendment_count == self.get_revision()
                && self.claim.as_ref().map(Claim::get_attempt) < Some(attempt) =>
            {
                self.claim = Some(postcard::from_bytes(value)?);
            }
            JobRegister::Closing if self.get_decided_closing().is_none() => {
                let value = postcard::from_bytes(value)?;
                let previous = self.closing.replace(Candidate { value, certainty });
                // A pending cancellation repeats its proposal upon every change of the job.
                return Ok(previous.is_none_or(|previous| {
                    (previous.value, previous.certainty) != (value, certainty)
                }));
            }
            JobRegister::Slot { bank, position } if self.get_plan().is_none() => {
                let value: SlotValue = postcard::from_bytes(value)?;
                if let Some(record) = value.get_record().or(value.get_expired_record()) {
                    self.keep_input(now, content, record);
                }
                return Ok(self
                    .slots
                    .record_value(bank, position, Candidate { value, certainty }));
            }
            _ => {}
        }
        Ok(true)
    }

    /// Moves a job without a decided plan to the phase that its deadline and its registers imply.
    pub(super) fn advance_phase(&mut self, deadline_support: EndSupport) {
        if let Some(plan) = self.build_plan(Certainty::Decided) {
            (self.phase, self.ends) = (JobPhase::Running(plan), Ends::default());
            return;
        }
        self.slots.set_submitters(self.get_submitters());
        let closing = self.get_decided_closing();
        let takes_no_input = self.missed_range.is_some() || self.is_cancelled();
        let absence_support = match takes_no_input {
            true => EndSupport::Permitted,
            false => deadline_support.max(self.ends.absence_support),
        };
        let closing_support = closing.map_or(self.get_input_support(), |_| EndSupport::Permitted);
        self.ends.absence_support = absence_support;
        self.ends.closing_support = (self.ends.closing_support)
            .max(closing_support)
            .max(absence_support);
        self.ends.has_refusal = false;
        if closing_support == EndSupport::Permitted || absence_support > EndSupport::None {
            self.phase = JobPhase::Closing;
        }
    }

    pub(super) fn set_program(&mut self, program: Arc<Program>, prepared: Option<PreparedProgram>) {
        self.program = Some((program, prepared));
        self.revoke_provisional_outcome();
    }

    pub(super) fn revoke_provisional_outcome(&mut self) {
        if self.program_state.is_outcome_provisional {
            self.revoke_outcome();
        }
    }

    /// Reverts [`Self::record_outcome`], and the failure of [`Self::reject_program`].
    pub(super) fn revoke_outcome(&mut self) {
        (self.failure, self.program_state.is_outcome_provisional) = (None, false);
        if let JobPhase::Ended(plan, _) = &self.phase {
            self.phase = JobPhase::Running(plan.clone());
        }
    }

    pub(super) fn mark_outcome_provisional(&mut self) {
        self.program_state.is_outcome_provisional = true;
    }

    pub(super) fn record_own_result(&mut self) {
        self.program_state.has_own_result = true;
    }

    /// Returns whether the job has ended with a result but without its program or a list, so that the engine does not have it.
    pub(crate) fn is_outcome_provisional(&self) -> bool {
        self.program_state.is_outcome_provisional
    }

    /// A job that has finished keeps its result. Any other job fails with `cause`.
    pub(super) fn reject_program(&mut self, cause: String) {
        if !self.has_ended() || self.failure.is_some() {
            self.failure = Some(JobFailure::Execution(cause));
        }
        self.program_state.is_rejected = true;
    }

    /// Records the outcome of the decided plan. A repeated call keeps the time of the first.
    pub(super) fn record_outcome(&mut self, now: Timestamp, failure: Option<JobFailure>) {
        self.failure = failure;
        if let JobPhase::Running(plan) = &self.phase {
            self.phase = JobPhase::Ended(plan.clone(), now);
            self.program_state.is_outcome_provisional = self.program.is_none();
        }
        self.program_state.is_outcome_provisional &= self.failure.is_none();
    }
}
