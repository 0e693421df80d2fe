//! The client requests that read a job's definition, content or slot.

use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::request::ResponseBody;

use crate::action::CLIENT_PRIORITY;
use crate::context::Context;
use crate::directory::{Directory, JobRegister, JobRegisters};
use crate::ids::{Digest, MemberId, PartyId};
use crate::roster::Roster;
use crate::runs::Resources;
use crate::time::Timestamp;

/// A response, or `None` if the request has to wait for a change of its job.
pub(super) type Outcome = Result<Option<ResponseBody>, Refusal>;

pub(super) fn get_bank(roster: &Roster, member: MemberId) -> Result<PartyId, Refusal> {
    roster.get_party(member).ok_or(Refusal::NotBank)
}

pub(super) fn read_definition(directory: &Directory, id: &JobId) -> Outcome {
    directory.check_not_deleted(id)?;
    if let Some(definition) = directory.get_definition(id) {
        return Ok(Some(ResponseBody::Definition(Box::new(definition))));
    }
    let key = id
        .with_occurrence(None)
        .to_register_key(JobRegister::Definition);
    if directory.is_synced() && directory.get_registers().get_probable(&key).is_none() {
        return Err(Refusal::UnknownJob(id.clone()));
    }
    Ok(None)
}

pub(super) fn load_content(
    context: &mut Context,
    resources: &mut Resources,
    id: &JobId,
    digest: Digest,
    is_started: &mut bool,
) -> Outcome {
    let directory = &resources.directory;
    directory.check_not_deleted(id)?;
    let Some(definition) = directory.get_definition(id) else {
        return Ok(None);
    };
    let table = match (id.get_report(), directory.get_job(id)) {
        (Some(_), None) => return Ok(None),
        (_, job) => job.map(|job| job.get_program_blob()),
    };
    if !(definition.value.specification.iter_content().chain(table))
        .any(|blob| blob.digest == digest)
    {
        let cause = format!("job {id} has no content {digest}");
        return Err(Refusal::InvalidRequest(cause));
    }
    // The blob is referenced once the job, or any occurrence of its series, exists.
    let is_referenced =
        directory.get_jobs().contains_key(id) || directory.iter_occurrences(id).next().is_some();
    if is_referenced && !std::mem::replace(is_started, true) {
        resources
            .content
            .load_blob(context, digest, CLIENT_PRIORITY);
    }
    Ok(None)
}

pub(super) fn read_slot(
    resources: &Resources,
    now: Timestamp,
    member: MemberId,
    id: &JobId,
) -> Outcome {
    let directory = &resources.directory;
    let bank = get_bank(directory.get_roster(), member)?;
    let job = directory.find_opened_job(now, id)?;
    let status = job.and_then(|job| {
        let mut status = job.get_slots().get(bank.to_index())?.get_settled_status()?;
        // The client must upload equal amounts again, instead of confirming the lost input.
        if !status.is_closed && resources.find_lost_banks(job).contains(bank) {
            status.amounts_tag = None;
        }
        Some(status)
    });
    Ok(status.map(ResponseBody::Slot))
}
