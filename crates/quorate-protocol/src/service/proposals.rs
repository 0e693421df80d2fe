//! The client requests that propose a register value: creation, input and cancellation.

use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_api::limits::{MAX_CLOCK_SKEW, MAX_SUBMISSION_COUNT};
use quorate_api::plan::{Closing, JobFailure, SlotValue};
use quorate_api::refusal::Refusal;
use quorate_api::request::{InputProposal, ReservationState, ResponseBody};
use quorate_api::specification::{Definition, JobInstance};
use quorate_api::statement::{BundleStored, InputSaved, sign_statement};
use quorate_engine::decided_plan::{Certainty, ProposalState};
use quorate_math::SharingParameters;
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{BankId, MemberId, PartyId, encode_value};
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::capacity::Reservations;
use super::corrections::{check_restatement, reserve_restatement};
use super::held_inputs::{AwaitedInputs, Holding};
use super::reads::{Outcome, get_bank, read_definition};
use crate::context::Context;
use crate::directory::{Cancellation, Directory, Job, JobRegister, JobRegisters};
use crate::runs::{Resources, Runs};

/// The average number of storage receipts that a party verifies per relayed input.
const RECEIPT_CHECK_COUNT: usize = 11;
/// How far the time of an input may be ahead of this party's. The parties' own times differ by less.
const MAX_INPUT_TIME_LEAD: Duration = Duration::from_secs(5);
/// How far it may be behind. It includes the queues of a slow link and of a busy party.
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(30);

/// Checks a creation or an amendment before any party proposes it, so that a refusal is final.
pub(super) fn reserve_jobs(
    context: &mut Context,
    resources: &mut Resources,
    (runs, reservations): (&Runs, &mut Reservations),
    (id, member, job_count): (&JobId, MemberId, usize),
    definition: Option<&Signed<Definition>>,
) -> Outcome {
    if resources.directory.get_roster().get_bank(member).is_some() {
        return Err(Refusal::BankAsCreator);
    }
    if let Some(definition) = definition {
        match read_creation(context, resources, member, definition)? {
            Some(ResponseBody::Definition(_)) => {
                return Ok(Some(ResponseBody::Reservation(ReservationState::Granted)));
            }
            Some(roster @ ResponseBody::Roster(_)) => return Ok(Some(roster)),
            None if !resources.directory.is_synced() => return Ok(None),
            None if check_creation(context, &resources.directory, member, definition)? => {}
            _ => return Ok(Some(ResponseBody::Busy)),
        }
    }
    let directory = &resources.directory;
    let reserve = || reservations.reserve_jobs(context.now, (directory, runs), id, job_count);
    Ok(directory
        .is_synced()
        .then(reserve)
        .map(ResponseBody::Reservation))
}

pub(super) fn create_job(
    context: &mut Context,
    resources: &mut Resources,
    reservations: &mut Reservations,
    member: MemberId,
    definition: &Signed<Definition>,
    is_started: &mut bool,
) -> Outcome {
    if let Some(answer) = read_creation(context, resources, member, definition)? {
        return Ok(Some(answer));
    }
    let (directory, specification) = (&resources.directory, &definition.value.specification);
    if !directory.is_synced() || std::mem::replace(is_started, true) {
        return Ok(None);
    }
    if !check_creation(context, directory, member, definition)? {
        return Ok(Some(ResponseBody::Busy));
    }
    if !reservations.admit_job(context.now, &specification.id) {
        return Err(Refusal::NotReserved);
    }
    if !reserve_restatement(context, resources, specification)? {
        return Ok(Some(ResponseBody::Busy));
    }
    resources.propose_value(
        context,
        (&specification.id, JobRegister::Definition),
        definition,
    );
    Ok(None)
}

/// Returns the answer to a creation whose ID is decided, whose source is still being loaded, or whose
/// version of the roster has other banks than this party's.
fn read_creation(
    context: &mut Context,
    resources: &mut Resources,
    member: MemberId,
    definition: &Signed<Definition>,
) -> Outcome {
    let specification = &definition.value.specification;
    if let Some(restatement) = specification.get_restatement()
        && !(resources.directory).load_job(context, &mut resources.content, &restatement.source)?
    {
        return Ok(Some(ResponseBody::Busy));
    }
    let (directory, id) = (&resources.directory, &specification.id);
    if directory.get_roster().get_bank(member).is_some() {
        return Err(Refusal::BankAsCreator);
    }
    directory.check_not_deleted(id)?;
    if directory.has_series_ended(id) {
        return Err(Refusal::SeriesEnded(id.clone()));
    }
    if let Some(decided) = directory.get_definition(id) {
        return Ok(Some(ResponseBody::Definition(Box::new(decided))));
    }
    // A job under an earlier version would omit an added bank, and so disclose it to any creator.
    Ok(match specification.find_roster(directory.get_roster()) {
        Ok(roster) if roster.get_banks() == directory.get_roster().get_banks() => None,
        Ok(roster) => Some(ResponseBody::Roster(Box::new(
            (directory.get_members()).build_view(
                directory.get_registers(),
                member,
                roster.get_version(),
            ),
        ))),
        Err(_) => Some(ResponseBody::Busy),
    })
}

/// Checks a new `definition`. Returns false while the occurrence that it restates is running.
fn check_creation(
    context: &Context,
    directory: &Directory,
    member: MemberId,
    definition: &Signed<Definition>,
) -> Result<bool, Refusal> {
    let (roster, specification) = (directory.get_roster(), &definition.value.specification);
    if definition.signer != member || definition.verify_signature(roster).is_err() {
        return Err(Refusal::NotCreator(specification.id.clone()));
    }
    definition.value.validate_fields(roster)?;
    let (created_at, now) = (definition.value.created_at, context.get_wall_time());
    if (created_at - now).max(now - created_at) > MAX_CLOCK_SKEW {
        return Err(Refusal::ClockSkew);
    }
    check_restatement(directory, now, member, specification)
}

/// Returns whether `party` checks and proposes an input that `relay` passes on for the first time.
/// The other parties vote for the proposal of these, and propose only if the request is repeated.
pub(super) fn is_first_proposer(
    parameters: SharingParameters,
    relay: PartyId,
    party: PartyId,
) -> bool {
    let party_count = parameters.party_count;
    let distance = (party.to_index() + party_count - relay.to_index()) % party_count;
    distance * parameters.get_quorum_size() < RECEIPT_CHECK_COUNT * party_count
}

/// Answers once the register at `position` of the member's slot is decided and this party holds the
/// input. The answer `InputMissing` leaves the request pending.
pub(super) fn commit_input(
    context: &mut Context,
    resources: &mut Resources,
    (identity, awaited_inputs): (&Identity, &mut AwaitedInputs),
    (id, member, position): (&JobId, MemberId, u32),
    proposal: &InputProposal,
    is_started: &mut bool,
) -> Outcome {
    let directory = &resources.directory;
    let bank = get_bank(directory.get_roster(), member)?;
    if position > MAX_SUBMISSION_COUNT {
        return Err(Refusal::TooManyRevisions);
    }
    let Some(job) = directory.find_opened_job(context.get_wall_time(), id)? else {
        return Ok(None);
    };
    if (job.instance.get_specification().get_restatement())
        .is_some_and(|restatement| restatement.bank != bank)
    {
        return Err(Refusal::NotCorrectingBank(id.clone()));
    }
    let value = match proposal {
        InputProposal::Input(record, _) => SlotValue::Fresh(record.clone()),
        &InputProposal::Confirmation { nonce } => SlotValue::Confirmed { nonce },
    };
    let slot = job.get_slot(bank)?;
    match slot.get_proposal_state(position, &value) {
        ProposalState::Accepted { revision, record } => {
            let (digest, record) = (job.input_digest, Box::new(record.clone()));
            // Only the client that made the bundle can upload it to a closed slot.
            let is_final = slot.find_end(Certainty::Decided).is_closed
                && matches!(proposal, InputProposal::Confirmation { .. });
            match awaited_inputs.watch_bundle(context, resources, id, &record.bundle) {
                Holding::Held => {}
                Holding::Pending => return Ok(None),
                Holding::Lost if is_final => return Err(Refusal::JobClosed(id.clone())),
                Holding::Missing | Holding::Lost => return Ok(Some(ResponseBody::InputMissing)),
            }
            let statement = InputSaved {
                job: digest,
                bank,
                revision,
                record: &record,
            };
            let signature = sign_statement(resources.directory.get_roster(), identity, &statement);
            return Ok(Some(ResponseBody::InputSaved(record, signature)));
        }
        ProposalState::Superseded => return Ok(Some(ResponseBody::Superseded)),
        ProposalState::Premature => return Ok(None),
        ProposalState::Undecided => {}
    }
    // A closing party still supports an input that a peer has proposed, through the register.
    if !job.is_collecting() || job.should_close(context.get_wall_time()) {
        return Ok(None);
    }
    let was_started = std::mem::replace(is_started, true);
    let register = JobRegister::Slot {
        bank: bank.to_index(),
        position,
    };
    // A peer has checked the proposal that this party votes for.
    let probable = directory
        .get_registers()
        .get_probable(&id.to_register_key(register));
    if probable.is_some_and(|probable| *probable == encode_value(&value)) {
        return Ok(None);
    }
    if let InputProposal::Input(record, _) = proposal {
        if context.wall_clock.is_unconfirmed {
            return Ok(Some(ResponseBody::Busy));
        }
        if !is_time_plausible(directory, job, record.committed_at, context.get_wall_time()) {
            return Ok(Some(ResponseBody::WrongTime));
        }
    }
    if was_started {
        return Ok(None);
    }
    check_proposal(directory.get_roster(), job, bank, position, proposal)
        .map_err(Refusal::InvalidRequest)?;
    // The disks of the storage receipts may be gone, and a slot must not decide an input that no party has.
    if let InputProposal::Input(record, _) = proposal
        && !resources.content.is_stored(record.bundle.header.digest)
    {
        return Ok(Some(ResponseBody::InputMissing));
    }
    resources.propose_value(context, (id, register), &value);
    Ok(None)
}

/// Returns whether an input to `job` that arrives at the wall time `now` may have the time `committed_at`.
fn is_time_plausible(
    directory: &Directory,
    job: &Job,
    committed_at: Timestamp,
    now: Timestamp,
) -> bool {
    // A correction is late by its own time, so that must not precede a window that has elapsed.
    let source = (job.instance.get_specification().get_restatement())
        .and_then(|restatement| directory.get_job(&restatement.source)?.get_plan());
    let precedes_elapsed_window = source.is_some_and(|plan| {
        plan.value.find_closed_windows(committed_at).len()
            < plan.value.find_closed_windows(now).len()
    });
    committed_at - now <= MAX_INPUT_TIME_LEAD
        && now - committed_at <= MAX_COMMIT_DELAY
        && !precedes_elapsed_window
}

fn check_proposal(
    roster: &Roster,
    job: &Job,
    bank: BankId,
    position: u32,
    proposal: &InputProposal,
) -> Result<(), String> {
    match proposal {
        InputProposal::Confirmation { .. } if position == 0 => {
            Err("the slot has no input to confirm".to_owned())
        }
        InputProposal::Confirmation { .. } => Ok(()),
        InputProposal::Input(record, _) if record.occurrence != job.instance.occurrence => {
            Err("the input names another occurrence".to_owned())
        }
        InputProposal::Input(record, _) if !record.has_valid_terms(roster, &job.instance, bank) => {
            Err("the terms are not those of this input".to_owned())
        }
        InputProposal::Input(record, receipts) => {
            let statement = BundleStored {
                job: job.input_digest,
                bank,
                bundle: &record.bundle,
            };
            (receipts.verify_quorum(roster, &statement))
                .map_err(|error| format!("storage receipts: {error}"))
        }
    }
}

/// Cancels a job or an occurrence. For a series, cancels its first occurrence that is not due.
pub(super) fn cancel_job(
    context: &Context,
    resources: &mut Resources,
    (member, received_at): (MemberId, Timestamp),
    (id, signature): (&JobId, Signature),
) -> Outcome {
    let directory = &resources.directory;
    let Some(ResponseBody::Definition(definition)) = read_definition(directory, id)? else {
        return Ok(None);
    };
    // The jobs of a removed creator continue, so any other creator can cancel them.
    let roster = directory.get_roster();
    let is_successor = roster.get_member(definition.signer).is_none()
        && roster.get_name(definition.signer).is_some()
        && roster.get_bank(member).is_none();
    if definition.signer != member && !is_successor {
        return Err(Refusal::NotCreator(id.clone()));
    }
    let is_series = definition.value.specification.series.is_some();
    let ends_series = is_series && id.get_occurrence().is_none();
    let cancellation = &Cancellation::new(ends_series, signature);
    let (directory, now) = (&mut resources.directory, context.get_confirmed_time());
    let requested_at = context.wall_clock.offset.to_wall_time(received_at);
    if ends_series
        && directory.end_lagging_series((requested_at, now), id, cancellation) == Some(true)
    {
        return Ok(Some(ResponseBody::Done));
    }
    let opens_at = JobInstance {
        definition: *definition,
        occurrence: id.get_occurrence(),
    }
    .get_opening_time();
    let directory = &resources.directory;
    let job = match directory.find_job(id) {
        _ if ends_series => directory
            .iter_occurrences(id)
            .next_back()
            .map(|(_, job)| job),
        Ok(None) if !is_series => return Err(Refusal::UnknownJob(id.clone())),
        Ok(None) if id.get_report().is_none() && now < opens_at => {
            return skip_future_occurrence(context, &mut resources.directory, id, cancellation);
        }
        Ok(None) => None,
        found => found?,
    };
    let Some(job) = job.filter(|_| directory.is_synced()) else {
        return Ok(None);
    };
    match job.get_decided_closing() {
        Some(closing) if ends_series => {
            Ok(closing.is_end_of_series().then_some(ResponseBody::Done))
        }
        Some(Closing::Cancelled { .. }) => Ok(Some(ResponseBody::Done)),
        // A job whose program is invalid has never run and never will.
        Some(Closing::Run { .. })
            if job.input_layouts.is_none()
                && matches!(job.get_failure(), Some(JobFailure::Execution(_))) =>
        {
            Ok(Some(ResponseBody::Done))
        }
        Some(Closing::Run { .. }) => Err(Refusal::AlreadyDue(id.clone())),
        None if job.is_amendable() => {
            let id = job.get_id();
            resources.directory.request_final_definition(&id);
            Ok(None)
        }
        None => {
            if job.get_closing().is_none() && !job.should_close(context.get_wall_time()) {
                let id = job.instance.get_id();
                resources.propose_value(context, (&id, JobRegister::Closing), cancellation);
            }
            Ok(None)
        }
    }
}

/// Cancels the occurrence `id`, which has not opened and whose predecessor has not closed.
fn skip_future_occurrence(
    context: &Context,
    directory: &mut Directory,
    id: &JobId,
    cancellation: &Cancellation,
) -> Outcome {
    if directory.is_cancelled(id) {
        return Ok(Some(ResponseBody::Done));
    }
    if context.wall_clock.is_unconfirmed || !directory.is_synced() {
        return Ok(Some(ResponseBody::Busy));
    }
    directory.propose_early_cancellation(id, cancellation);
    Ok(None)
}
