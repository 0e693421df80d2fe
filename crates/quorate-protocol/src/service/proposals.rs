//! The creation and the cancellation of a job, each of which proposes a register value.

use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_CLOCK_SKEW;
use quorate_api::plan::{Closing, JobFailure};
use quorate_api::refusal::Refusal;
use quorate_api::request::{ReservationState, ResponseBody};
use quorate_api::specification::{Definition, JobInstance};
use quorate_types::identity::Signature;
use quorate_types::ids::MemberId;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::capacity::Reservations;
use super::corrections::{check_restatement, reserve_restatement};

use super::reads::{Outcome, read_definition};
use crate::context::Context;
use crate::directory::{
    Cancellation, Cancellations, Directory, FollowUps, JobRegister, Payment, SeriesProposer,
};
use crate::runs::{Resources, Runs};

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
            None if !resources.directory.has_recovered_decisions() => return Ok(None),
            None if check_creation(context, &resources.directory, member, definition)? => {
                if let Payment::Unknown = check_payment(context, &resources.directory, definition)?
                {
                    resources
                        .directory
                        .request_payment(definition, Payment::Unknown);
                    return Ok(None);
                }
            }
            _ => return Ok(Some(ResponseBody::Busy)),
        }
    }
    let directory = &resources.directory;
    let reserve = || reservations.reserve_jobs(context.now, (directory, runs), id, job_count);
    Ok(directory
        .has_recovered_decisions()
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
    if !directory.has_recovered_decisions() || std::mem::replace(is_started, true) {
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
    let payment = check_payment(context, &resources.directory, definition)?;
    if !matches!(payment, Payment::Paid) {
        resources.directory.request_payment(definition, payment);
        *is_started = false;
        return Ok(None);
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
    if let Some(source) = specification.get_source()
        && !(resources.directory).load_job(context, &mut resources.content, source)?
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
        Ok(roster) => Some(directory.build_roster_answer(member, roster.get_version())),
        Err(_) => Some(ResponseBody::Busy),
    })
}

/// Checks a new `definition`. Returns false while the clock is unconfirmed or the occurrence that it restates is running.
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
    if context.wall_clock.is_unconfirmed {
        return Ok(false);
    }
    let (created_at, now) = (definition.value.created_at, context.get_wall_time());
    if (created_at - now).max(now - created_at) > MAX_CLOCK_SKEW {
        return Err(Refusal::ClockSkew);
    }
    check_restatement(directory, now, member, specification)
}

fn check_payment(
    context: &Context,
    directory: &Directory,
    definition: &Signed<Definition>,
) -> Result<Payment, Refusal> {
    FollowUps::new(directory).check_creation(definition, context.get_wall_time())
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
    let may_cancel = definition.signer == member
        || Cancellations::new(directory).is_successor(definition.signer, member);
    if !may_cancel || !Cancellations::new(directory).has_signed_request(member, id, signature) {
        return Err(Refusal::NotCreator(id.clone()));
    }
    let is_series = definition.value.specification.series.is_some();
    let ends_series = is_series && id.get_occurrence().is_none();
    let cancellation = &Cancellation::new(ends_series, signature);
    let (directory, now) = (&mut resources.directory, context.get_confirmed_time());
    let requested_at = context.wall_clock.offset.to_wall_time(received_at);
    if ends_series
        && SeriesProposer::new(directory).end_lagging_series((requested_at, now), id, cancellation)
            == Some(true)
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
    let Some(job) = job.filter(|_| directory.has_recovered_decisions()) else {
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
            SeriesProposer::new(&mut resources.directory).request_final_definition(&id);
            Ok(None)
        }
        // One proposal suffices, so a slow clock would cancel a job that is due.
        None if context.wall_clock.is_unconfirmed => Ok(Some(ResponseBody::Busy)),
        None => {
            // This party may have endorsed running the job because of a partial upload.
            if job.is_collecting() && !job.should_close(context.get_wall_time()) {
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
    if context.wall_clock.is_unconfirmed || !directory.has_recovered_decisions() {
        return Ok(Some(ResponseBody::Busy));
    }
    SeriesProposer::new(directory).propose_early_cancellation(id, cancellation);
    Ok(None)
}
