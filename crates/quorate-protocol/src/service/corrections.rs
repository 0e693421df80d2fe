//! The requests that amend a series or restate an occurrence.

use quorate_api::limits::MAX_RESTATEMENT_COUNT;
use quorate_api::names::get_bank_names;
use quorate_api::refusal::Refusal;
use quorate_api::request::{AmendmentProposal, ResponseBody};
use quorate_api::specification::{Restatement, Specification};
use quorate_circuit::report::MAX_REPORT_COUNT;
use quorate_types::ids::{MemberId, PartyId, encode_value};
use quorate_types::time::Timestamp;

use super::reads::{Outcome, read_definition};
use crate::context::Context;
use crate::directory::{Directory, JobRegister, JobRegisters};
use crate::runs::Resources;

/// Answers once the amendment's register is decided, or the chain of its occurrence has ended.
pub(super) fn amend_series(
    context: &Context,
    resources: &mut Resources,
    member: MemberId,
    proposal: &AmendmentProposal,
    is_started: &mut bool,
) -> Outcome {
    let (directory, amended) = (&resources.directory, &proposal.definition);
    let specification = &amended.value.specification;
    let Some(ResponseBody::Definition(first)) = read_definition(directory, &specification.id)?
    else {
        return Ok(None);
    };
    if first.signer != member || amended.signer != member {
        return Err(Refusal::NotCreator(specification.id.clone()));
    }
    if first.value.specification.series.is_none() {
        return Err(Refusal::NotSeries(specification.id.clone()));
    }
    let build_refusal = || Refusal::InvalidRequest("the amendment is malformed".to_owned());
    let amendment = (specification.get_amendment())
        .filter(|amendment| {
            amendment.first_occurrence > 0 && proposal.tables.len() <= MAX_REPORT_COUNT
        })
        .ok_or_else(build_refusal)?;
    let id = specification
        .id
        .with_occurrence(Some(amendment.first_occurrence));
    directory.find_job(&id)?;
    // An amendment of the predecessor must not be decided after this one.
    let is_known = directory.is_synced() && directory.find_inherited_definition(&id).is_some();
    let Some((current, is_final)) = directory.find_instance(&id).filter(|_| is_known) else {
        return Ok(None);
    };
    if current.get_specification().get_amendment_number() >= amendment.number {
        return Ok(Some(ResponseBody::Definition(Box::new(current.definition))));
    }
    if is_final {
        return Ok(Some(ResponseBody::Superseded));
    }
    if specification.origin
        != current
            .get_specification()
            .build_next_origin(amendment.first_occurrence)
        || current.get_amendment_deadline() <= Some(context.get_wall_time())
        || std::mem::replace(is_started, true)
    {
        return Ok(None);
    }
    let roster = directory.get_roster();
    amended
        .verify_signature(roster)
        .map_err(|_| build_refusal())?;
    first.value.validate_amendment(roster, &amended.value)?;
    let register = JobRegister::Amendment {
        position: amendment.position,
    };
    resources.propose_value(context, (&id, register), &Some(proposal));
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
        .filter(|job| job.instance.get_specification().counterparties.is_some())
        .ok_or_else(build_refusal)?;
    let plan = &job.get_plan().ok_or_else(build_refusal)?.value;
    if job.instance.definition.signer != member {
        return Err(Refusal::NotCreator(source.clone()));
    }
    let roster = directory.get_roster();
    let included_banks = plan
        .get_included_banks()
        .into_iter()
        .map(|bank| PartyId(bank as u8))
        .collect();
    let expected = job.instance.build_restatement(
        specification.id.clone(),
        *bank,
        included_banks,
        specification.deadline,
    );
    if *specification != expected || !roster.get_parties().contains(*bank) {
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
