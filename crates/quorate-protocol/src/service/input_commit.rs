//! A bank's proposal for a register of its slot.

use std::time::Duration;

use bytes::Bytes;
use quorate_agreement::register::ProposeError;
use quorate_api::job_id::JobId;
use quorate_api::limits::{MAX_BUNDLE_PART_COUNT, MAX_SUBMISSION_COUNT};
use quorate_api::plan::{InputRecord, SlotValue, is_earlier_tag};
use quorate_api::refusal::Refusal;
use quorate_api::request::{InputProposal, RequestBody, ResponseBody};
use quorate_api::statement::SlotProposed;
use quorate_engine::decided_plan::{Certainty, ProposalState};
use quorate_types::identity::Signature;
use quorate_types::ids::{BankId, MemberId, encode_value};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use super::held_inputs::AwaitedInputs;
use super::reads::{Outcome, get_bank};
use super::receipts::UnsignedReceipt;
use super::upload::{BundleState, Uploads};
use crate::context::Context;
use crate::directory::{CarriedInputs, Directory, Job, JobRegister, JobRegisters};
use crate::inventory::InputState;
use crate::runs::Resources;

/// How far the time of an input may be ahead of this party's. The parties' own times differ by less.
const MAX_INPUT_TIME_LEAD: Duration = Duration::from_secs(5);
/// How far it may be behind. It includes the queues of a slow link and of a busy party.
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(30);

/// Sets `receipt` once the register at `position` of the member's slot is decided and this party holds the
/// input. The answers `InputMissing` and `InputHeld` leave the request pending. A request that `is_relayed` has
/// passed [`verify_commit_request`].
pub(super) fn commit_input(
    context: &mut Context,
    resources: &mut Resources,
    (receipt, awaited_inputs, uploads): (
        &mut Option<UnsignedReceipt>,
        &mut AwaitedInputs,
        &Uploads,
    ),
    (id, member, position): (&JobId, MemberId, u32),
    (proposal, bank_signature, is_relayed): (&InputProposal, Signature, bool),
    is_started: &mut bool,
) -> Outcome {
    let directory = &resources.directory;
    let bank = get_bank(directory.get_roster(), member)?;
    if position > MAX_SUBMISSION_COUNT {
        return Err(Refusal::TooManyRevisions);
    }
    // Before its opening, an occurrence has only late inputs to confirm.
    let job = match proposal {
        InputProposal::Input(record) if record.missed_occurrence.is_none() => {
            directory.find_opened_job(context.get_wall_time(), id)?
        }
        _ => directory.find_final_job(id)?,
    };
    let Some(job) = job else {
        return Ok(None);
    };
    if job.instance.get_specification().get_follow_up().is_some() {
        return Err(Refusal::FollowUpInput(id.clone()));
    }
    if (job.instance.get_specification().get_restatement())
        .is_some_and(|restatement| restatement.bank != bank)
    {
        return Err(Refusal::NotCorrectingBank(id.clone()));
    }
    let value = proposal.to_slot_value();
    let slot = job.get_slot(bank)?;
    match slot.get_proposal_state(position, &value) {
        ProposalState::Accepted { revision, record } => {
            let (digest, record) = (job.input_digest, Box::new(record.clone()));
            // Only the client that made the bundle can upload it to a closed slot.
            let is_final = slot.find_end(Certainty::Decided).is_closed
                && matches!(proposal, InputProposal::Confirmation { .. });
            // The previous epoch runs such a job with its own shares.
            let holding = match directory.find_inherited_plan(job) {
                Some(_) => InputState::Held,
                None => awaited_inputs.watch_bundle(context, resources, (id, bank), &record.bundle),
            };
            match holding {
                InputState::Held | InputState::Released => {}
                InputState::Pending => return Ok(None),
                InputState::Lost if is_final => return Err(Refusal::JobClosed(id.clone())),
                InputState::Missing | InputState::Lost => {
                    return Ok(Some(ResponseBody::InputMissing));
                }
            }
            *receipt = Some(UnsignedReceipt {
                job: digest,
                bank,
                revision,
                record,
            });
            return Ok(None);
        }
        ProposalState::Superseded => return Ok(Some(ResponseBody::Superseded)),
        ProposalState::Premature => return Ok(None),
        ProposalState::Undecided => {}
    }
    let register = JobRegister::Slot {
        bank: bank.to_index(),
        position,
    };
    // A peer that has only this party's word for the value needs the signature.
    let signed_value = (&value, bank_signature);
    if !*is_started {
        if !is_relayed {
            let statement = SlotProposed {
                job: id,
                position,
                value: &value,
            };
            verify_proposal(directory.get_roster(), bank, &statement, &bank_signature)?;
        }
        check_proposal(directory.get_roster(), job, bank, position, proposal)
            .map_err(|cause| Refusal::InvalidRequest(cause.to_owned()))?;
        if let InputProposal::Input(record) = proposal
            && !CarriedInputs::new(directory).check_input_order(job, bank, record)?
        {
            // The plan that it waits for need not change this job.
            return Ok(Some(ResponseBody::Busy));
        }
        *is_started = true;
        match proposal {
            InputProposal::Input(_) => (resources.directory.get_registers_mut()).expect_value(
                &id.to_register_key(register),
                encode_value(&signed_value).into(),
            ),
            InputProposal::Confirmation { .. } if job.is_end_permitted(register) => {}
            InputProposal::Confirmation { .. } => {
                resources.propose_value(context, (id, register), &signed_value)
            }
        }
    }
    let InputProposal::Input(record) = proposal else {
        return Ok(None);
    };
    let state = uploads.get_bundle_state(&resources.content, (id, bank), &record.bundle);
    let value = encode_value(&signed_value).into();
    vote_for_input(
        context,
        &mut resources.directory,
        (id, bank, register),
        (record, value),
        state,
    )
}

/// Verifies the bank's signatures if `body` is a proposal of `member`. The task that verifies a relayed request
/// calls it, which spares the event loop all but a gateway's share of the verifications.
pub(super) fn verify_commit_request(
    roster: &Roster,
    member: MemberId,
    body: &RequestBody,
) -> Result<(), Refusal> {
    let RequestBody::CommitInput {
        job,
        position,
        proposal,
        signature,
        ..
    } = body
    else {
        return Ok(());
    };
    let statement = SlotProposed {
        job,
        position: *position,
        value: &proposal.to_slot_value(),
    };
    verify_proposal(roster, get_bank(roster, member)?, &statement, signature)
}

fn verify_proposal(
    roster: &Roster,
    bank: BankId,
    statement: &SlotProposed,
    signature: &Signature,
) -> Result<(), Refusal> {
    let has_signed_terms = |record: &InputRecord| {
        (record.terms.as_ref()).is_none_or(|terms| terms.verify_signature(roster).is_ok())
    };
    let cause = match statement.value {
        _ if !statement.is_signed_by(roster, bank, signature) => {
            "the proposal has no valid signature of the bank"
        }
        SlotValue::Fresh(record) if !has_signed_terms(record) => "the terms are not validly signed",
        _ => return Ok(()),
    };
    Err(Refusal::InvalidRequest(cause.to_owned()))
}

/// Adds this party's receipt for the input `record`, whose encoded slot value is `value`.
fn vote_for_input(
    context: &Context,
    directory: &mut Directory,
    (id, bank, register): (&JobId, BankId, JobRegister),
    (record, value): (&InputRecord, Bytes),
    state: BundleState,
) -> Outcome {
    let (key, registers) = (id.to_register_key(register), directory.get_registers());
    if registers.has_own_receipt(&key, &value) {
        return Ok(Some(ResponseBody::InputHeld));
    }
    // After its deadline, a party endorses the end first. Its clock may be fast, so a ballot still gets its receipt.
    let is_open = |job: &&Job| {
        let deadline = job.instance.get_deadline();
        let is_in_time = context.get_wall_time() < deadline + context.wall_clock.deadline_delay
            || (record.committed_at < deadline && registers.get_probable(&key).is_some());
        is_in_time && !job.is_end_permitted(register)
    };
    let Some(job) = directory.get_job(id).filter(is_open) else {
        return Ok(None);
    };
    if state == BundleState::Missing {
        return Ok(Some(ResponseBody::InputMissing));
    }
    // The first party with a receipt has checked the time.
    if !registers.has_any_receipt(&key, &value) {
        if context.wall_clock.is_unconfirmed {
            return Ok(Some(ResponseBody::Busy));
        }
        if !is_time_plausible(directory, job, record.committed_at, context.get_wall_time()) {
            return Ok(Some(ResponseBody::WrongTime));
        }
    }
    // A slow link carries explicit shares only for a quorum that includes the bank's own party.
    let roster = directory.get_roster();
    let is_urgent =
        roster.get_parameters().is_dealt && roster.get_bank_party(bank) == Some(context.party);
    let registers = directory.get_registers_mut();
    if state == BundleState::Verified {
        registers.reserve_receipt(key, value);
        return Ok(None);
    }
    match registers.add_receipt(key, value, is_urgent) {
        Ok(()) => Ok(Some(ResponseBody::InputHeld)),
        Err(ProposeError::TooManyReceipts(_)) => Err(Refusal::TooManyUploads),
        Err(_) => Ok(Some(ResponseBody::Busy)),
    }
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
) -> Result<(), &'static str> {
    match proposal {
        InputProposal::Confirmation { .. } if position == 0 => {
            Err("the slot has no input to confirm")
        }
        InputProposal::Input(record) if record.occurrence != job.instance.occurrence => {
            Err("the input names another occurrence")
        }
        InputProposal::Input(InputRecord {
            missed_occurrence: missed @ Some(_),
            ..
        }) if *missed >= job.instance.occurrence || !job.instance.can_carry_from(*missed) => {
            Err("the job cannot carry an input from the occurrence that the late input names")
        }
        // An input with such a tag is in no sum, and a coded one can be read only in a sum.
        InputProposal::Input(record)
            if job.instance.get_specification().has_coded_inputs
                && is_earlier_tag(record.amounts_tag) =>
        {
            Err("the amounts tag has the format of an earlier release")
        }
        InputProposal::Input(record) if record.bundle.parts.len() > MAX_BUNDLE_PART_COUNT => {
            Err("the input has too many parts")
        }
        InputProposal::Input(record) if !record.has_own_terms(roster, &job.instance, bank) => {
            Err("the terms are not those of this input")
        }
        _ => Ok(()),
    }
}
