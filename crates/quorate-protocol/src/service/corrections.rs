//! The requests that amend a series or restate an occurrence.

use quorate_api::job_id::JobId;
use quorate_api::limits::{MAX_AMENDMENT_REQUEST_COUNT, MAX_RESTATEMENT_COUNT};
use quorate_api::names::get_bank_names;
use quorate_api::refusal::Refusal;
use quorate_api::request::{AmendmentProposal, AmendmentRegister, AmendmentRequest, ResponseBody};
use quorate_api::specification::{Definition, Restatement, Specification};
use quorate_circuit::report::MAX_REPORT_COUNT;
use quorate_types::ids::{BankId, BankSet, MemberId, encode_value};
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::reads::{Outcome, read_definition};
use crate::context::Context;
use crate::directory::{CarriedInputs, Directory, JobRegister, JobRegisters, SeriesProposer};
use crate::runs::Resources;

/// Returns the definition that `member` has created the series `id` with, once this party knows it.
fn find_own_series(
    directory: &Directory,
    member: MemberId,
    id: &JobId,
) -> Result<Option<Signed<Definition>>, Refusal> {
    let series = id.with_occurrence(None);
    let Some(ResponseBody::Definition(first)) = read_definition(directory, &series)? else {
        return Ok(None);
    };
    if first.signer != member {
        return Err(Refusal::NotCreator(series));
    }
    if first.value.specification.series.is_none() {
        return Err(Refusal::NotSeries(series));
    }
    Ok(Some(*first))
}

/// Returns whether this party would propose a value for `register` now.
fn is_register_open(
    context: &Context,
    directory: &Directory,
    register: &AmendmentRegister,
) -> bool {
    directory.has_recovered_decisions()
        && register.job.get_amendment_deadline() > Some(context.get_wall_time())
}

/// Answers once the first undecided amendment register of the series `id` can still be won.
pub(super) fn read_amendment_register(
    context: &Context,
    directory: &mut Directory,
    member: MemberId,
    id: &JobId,
) -> Outcome {
    if find_own_series(directory, member, id)?.is_none() {
        return Ok(None);
    }
    if id.get_occurrence().is_some() {
        return Err(Refusal::NotSeries(id.clone()));
    }
    if directory.has_series_ended(id) {
        return Err(Refusal::SeriesEnded(id.clone()));
    }
    if context.wall_clock.is_unconfirmed {
        return Ok(Some(ResponseBody::Busy));
    }
    Ok((directory.find_amendment_register(id))
        .filter(|register| is_register_open(context, directory, register))
        .filter(|register| !SeriesProposer::new(directory).await_earlier_banks(&register.job))
        .filter(|register| !SeriesProposer::new(directory).end_cancelled_chain(&register.job))
        .map(|register| ResponseBody::AmendmentRegister(Box::new(register))))
}

pub(super) fn read_newest_inputs(directory: &Directory, member: MemberId, id: &JobId) -> Outcome {
    let is_known =
        find_own_series(directory, member, id)?.is_some() && directory.has_recovered_decisions();
    Ok(is_known
        .then(|| ResponseBody::NewestInputs(CarriedInputs::new(directory).list_newest_inputs(id))))
}

/// Answers once the register at `position` in the chain of the occurrence `id` is decided, or the chain has ended.
pub(super) fn amend_series(
    context: &Context,
    resources: &mut Resources,
    (id, member, position): (&JobId, MemberId, u32),
    request: &AmendmentRequest,
    is_started: &mut bool,
) -> Outcome {
    let directory = &resources.directory;
    let Some(first) = find_own_series(directory, member, id)? else {
        return Ok(None);
    };
    let build_refusal = || Refusal::InvalidRequest("the amendment is malformed".to_owned());
    let occurrence = (id.get_occurrence())
        .filter(|_| position < MAX_AMENDMENT_REQUEST_COUNT)
        .ok_or_else(build_refusal)?;
    match directory.has_request_won(id, position, request) {
        Some(true) => return Ok(Some(ResponseBody::Done)),
        Some(false) => return Ok(Some(ResponseBody::Superseded)),
        None if directory.has_series_ended(id) => return Ok(Some(ResponseBody::Superseded)),
        None => {}
    }
    let Some(next) = directory.find_amendment_register(id) else {
        return Ok(None);
    };
    // No register is proposed before all earlier ones of the series are decided.
    let order = (next.job.occurrence, next.position).cmp(&(Some(occurrence), position));
    if order.is_gt() {
        return Ok(Some(ResponseBody::Superseded));
    }
    if context.wall_clock.is_unconfirmed {
        return Ok(Some(ResponseBody::Busy));
    }
    if order.is_lt()
        || !is_register_open(context, directory, &next)
        || std::mem::replace(is_started, true)
    {
        return Ok(None);
    }
    if let Some(AmendmentProposal { definition, tables }) = &request.amendment {
        let roster = directory.get_roster();
        if definition.value.specification.roster_version > roster.get_version() {
            return Ok(Some(ResponseBody::Busy));
        }
        if definition.signer != member
            || definition.verify_signature(roster).is_err()
            || definition.value.specification.origin
                != next.job.get_specification().build_next_origin(occurrence)
            || tables.len() > MAX_REPORT_COUNT
        {
            return Err(build_refusal());
        }
        first.value.validate_amendment(roster, &definition.value)?;
    }
    SeriesProposer::new(&mut resources.directory).propose_request(id, position, request);
    Ok(None)
}

/// Checks a new job against the occurrence that it restates, if any. Returns false while that is running.
pub(super) fn check_restatement(
    directory: &Directory,
    now: Timestamp,
    member: MemberId,
    specification: &Specification,
) -> Result<bool, Refusal> {
    let Some(Restatement { source, bank }) = specification.get_restatement() else {
        return Ok(true);
    };
    let build_refusal = || Refusal::NotRestatable(source.clone());
    let job = (directory.find_job(source)?)
        .filter(|job| job.instance.occurrence.is_some() && job.get_failure().is_none())
        .filter(|job| job.instance.get_specification().is_report())
        .ok_or_else(build_refusal)?;
    let plan = &job.get_plan().ok_or_else(build_refusal)?.value;
    if job.instance.definition.signer != member {
        return Err(Refusal::NotCreator(source.clone()));
    }
    let roster = &specification.find_roster(directory.get_roster())?;
    let included_banks: BankSet = plan
        .get_included_banks()
        .into_iter()
        .map(BankId::from_index)
        .collect();
    let is_removed = |bank| !roster.get_banks().contains(bank);
    let has_removed_bank = included_banks.iter().chain([*bank]).any(is_removed);
    let expected = job.instance.build_restatement(
        roster,
        specification.id.clone(),
        *bank,
        included_banks,
        specification.deadline,
    );
    if *specification != expected || has_removed_bank {
        return Err(Refusal::InvalidRequest(format!(
            "the job differs from {source}"
        )));
    }
    let banks = get_bank_names(roster, plan.find_closed_windows(now));
    if !banks.is_empty() {
        return Err(Refusal::RestatementWindow(source.clone(), banks));
    }
    Ok(job.has_ended())
}

/// Returns false until a register of the occurrence that a new job restates, if any, names that job.
pub(super) fn reserve_restatement(
    context: &Context,
    resources: &mut Resources,
    specification: &Specification,
) -> Result<bool, Refusal> {
    let Some(Restatement { source, .. }) = specification.get_restatement() else {
        return Ok(true);
    };
    for position in 0..MAX_RESTATEMENT_COUNT {
        let register = JobRegister::Restatement { position };
        let registers = resources.directory.get_registers();
        match registers.get_decision(&source.to_register_key(register)) {
            Some(id) if *id == encode_value(&specification.id) => return Ok(true),
            Some(_) => {}
            None => {
                resources.propose_value(context, (source, register), &specification.id);
                return Ok(false);
            }
        }
    }
    Err(Refusal::TooManyRestatements(source.clone()))
}
