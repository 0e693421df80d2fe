//! The client requests that read a job's definition, content or slot.

use std::ops::Range;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::request::{CONTENT_CHUNK_BYTES, ResponseBody, SlotStatus};
use quorate_component::action::CLIENT_PRIORITY;
use quorate_engine::decided_plan::Certainty;
use quorate_transfer::content::BlobCache;
use quorate_types::ids::{BankId, Digest, MemberId};
use quorate_types::roster::Roster;

use super::Requester;
use crate::context::Context;
use crate::directory::{
    CarriedInputs, Directory, Job, JobRegister, JobRegisters, SavedPolicies, SeriesProposer,
};
use crate::runs::Resources;

/// A response, or `None` if the request has to wait for a change of its job.
pub(super) type Outcome = Result<Option<ResponseBody>, Refusal>;

pub(super) fn get_bank(roster: &Roster, member: MemberId) -> Result<BankId, Refusal> {
    roster.get_bank(member).ok_or(Refusal::NotBank)
}

pub(super) fn read_definition(directory: &Directory, id: &JobId) -> Outcome {
    directory.check_not_deleted(id)?;
    if let Some(definition) = directory.get_definition(id) {
        return Ok(Some(ResponseBody::Definition(Box::new(definition))));
    }
    let key = id
        .with_occurrence(None)
        .to_register_key(JobRegister::Definition);
    // After the seal, the next epoch may have the job.
    let registers = directory.get_registers();
    if directory.has_recovered_decisions()
        && !registers.is_sealed()
        && registers.get_probable(&key).is_none()
    {
        return Err(Refusal::UnknownJob(id.clone()));
    }
    Ok(None)
}

pub(super) fn read_occurrence(directory: &Directory, id: &JobId, requires_final: bool) -> Outcome {
    read_definition(directory, id)?;
    directory.find_job(id)?;
    let found = (directory.find_instance(id)).filter(|&(_, is_final)| {
        is_final || (!requires_final && directory.has_recovered_decisions())
    });
    Ok(found.map(|(instance, _)| ResponseBody::Definition(Box::new(instance.definition))))
}

/// Returns the blob `digest` of the job `id` if it is in `cache`, and otherwise starts to load it.
pub(super) fn load_content(
    context: &mut Context,
    resources: &mut Resources,
    cache: &mut BlobCache,
    (id, digest): (&JobId, Digest),
    is_started: &mut bool,
) -> Result<Option<Bytes>, Refusal> {
    let directory = &resources.directory;
    directory.check_not_deleted(id)?;
    let Some((instance, is_final)) = directory.find_instance(id) else {
        return Ok(None);
    };
    let table = match (id.get_report(), directory.get_job(id)) {
        (Some(_), None) if !directory.is_series_blob(id, digest) => return Ok(None),
        (_, job) => job.map(|job| job.get_program_blob()),
    };
    if !(instance.get_specification().iter_content().chain(table)).any(|blob| blob.digest == digest)
        && !resources.content.is_list_chunk(digest)
        && !directory.is_series_blob(id, digest)
    {
        // The party may not have learned an amendment or the chunks of a list yet.
        if !is_final || resources.content.has_unread_lists() {
            return Ok(None);
        }
        let cause = format!("job {id} has no content {digest}");
        return Err(Refusal::InvalidRequest(cause));
    }
    let data = cache.get_blob(context.now, digest);
    if data.is_none() && resources.content.is_lost(digest) {
        return Err(Refusal::ContentMissing);
    }
    if data.is_none() && !std::mem::replace(is_started, true) {
        resources
            .content
            .load_blob(context, digest, CLIENT_PRIORITY);
    }
    Ok(data)
}

/// Sends the chunks of `data` that have these `indices`, and returns their total size.
pub(super) fn send_chunks(
    context: &mut Context,
    requester: Requester,
    data: &Bytes,
    indices: Range<u32>,
) -> usize {
    let chunk_count = data.len().div_ceil(CONTENT_CHUNK_BYTES).max(1);
    let send_chunk = |index: u32| {
        let start = index as usize * CONTENT_CHUNK_BYTES;
        let chunk = data.slice(start..data.len().min(start + CONTENT_CHUNK_BYTES));
        let size_bytes = chunk.len();
        requester.send_response(context, ResponseBody::Content(index, chunk));
        size_bytes
    };
    (indices.start..indices.end.min(chunk_count as u32))
        .map(send_chunk)
        .sum()
}

pub(super) fn read_slot(
    context: &Context,
    resources: &mut Resources,
    (id, member): (&JobId, MemberId),
    is_late: bool,
) -> Outcome {
    let directory = &resources.directory;
    let bank = get_bank(directory.get_roster(), member)?;
    let job = match is_late {
        true => directory.find_final_job(id)?,
        // A fast clock would end the chain of amendments of an occurrence that has not opened.
        false
            if context.wall_clock.is_unconfirmed
                && directory.get_job(id).is_some_and(Job::is_amendable) =>
        {
            return Ok(Some(ResponseBody::Busy));
        }
        false => directory.find_opened_job(context.get_wall_time(), id)?,
    };
    let job = job.filter(|_| !directory.get_registers().is_sealed());
    let slot = job.map(|job| job.get_slot(bank)).transpose()?;
    let is_cancelled = job.is_some_and(Job::is_cancelled);
    let status = slot.and_then(|slot| slot.get_settled_status(is_cancelled));

    let status = status.map(|status| {
        let record = (slot.filter(|_| status.revision_count > 0))
            .and_then(|slot| slot.find_end(Certainty::Decided).record);
        let saved_policy = (record
            .filter(|record| CarriedInputs::new(directory).may_carry_input(id, bank, record)))
        .and_then(|record| SavedPolicies::new(directory).build_saved_policy(bank, record))
        // An open slot can still take the policy that also covers added banks.
        .map(|policy| match status.is_closed {
            true => SavedPolicies::new(directory).generalize_bank_count(policy),
            false => policy,
        });
        let next_occurrence =
            job.and_then(|job| CarriedInputs::new(directory).find_next_occurrence(job, bank));
        let (bank, position) = (bank.to_index(), status.position);
        let key = id.to_register_key(JobRegister::Slot { bank, position });
        let has_undecided_input = directory
            .get_registers()
            .iter_stored_values(&key)
            .next()
            .is_some();
        SlotStatus {
            has_undecided_input,
            may_have_earlier_key: (job.zip(record)).is_some_and(|(job, record)| {
                record.may_have_earlier_key(directory.get_roster(), &job.instance, member)
            }),
            saved_policy: saved_policy.map(Box::new),
            next_occurrence,
            approved_version: get_approved_version(directory, member),
            slot_count: job.map_or(0, |job| job.get_bank_count()),
            may_be_sealed: !context.peer_view.is_roster_confirmed(context.now),
            ..status
        }
    });
    match is_late {
        true => SeriesProposer::new(&mut resources.directory).request_end_of_amendments(id),
        false => SeriesProposer::new(&mut resources.directory).request_final_definition(id),
    }
    Ok(status.map(|status| ResponseBody::Slot(status.into())))
}

/// Like [`read_slot`] for a late input, but ends no chain of amendments.
pub(super) fn inspect_late_slot(
    context: &Context,
    resources: &mut Resources,
    (id, member): (&JobId, MemberId),
) -> Outcome {
    let directory = &resources.directory;
    get_bank(directory.get_roster(), member)?;
    let Some(job) = directory.find_job(id)? else {
        return Ok(None);
    };
    if job.has_final_definition() || directory.is_cancelled(id) {
        return read_slot(context, resources, (id, member), true);
    }
    let status = SlotStatus {
        slot_count: job.get_bank_count(),
        approved_version: get_approved_version(directory, member),
        ..SlotStatus::default()
    };
    let is_current = directory.is_current();
    Ok(is_current.then(|| ResponseBody::Slot(status.into())))
}

fn get_approved_version(directory: &Directory, member: MemberId) -> u32 {
    (directory.get_members()).get_approved_version(directory.get_registers(), member)
}
