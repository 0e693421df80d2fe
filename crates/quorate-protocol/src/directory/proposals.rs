//! The client requests that propose a register value: creation, input and cancellation.

use super::Directory;
use super::job::Job;
use super::job_id::{JobId, JobRegister};
use super::lifecycle::ProposalKind;
use super::limits::{MAX_ACTIVE_JOB_COUNT, MAX_CLOCK_SKEW, MAX_SUBMISSION_COUNT};
use super::plan::{Closing, JobFailure, SlotValue};
use super::refusal::Refusal;
use super::request::{InputProposal, ResponseBody};
use super::serving::Outcome;
use super::slot::ProposalState;
use super::specification::Definition;
use super::statement::{BundleStored, InputSaved, sign_statement};
use crate::context::Context;
use crate::ids::{MemberId, PartyId};
use crate::signed::Signed;

impl Directory {
    pub(super) fn create_job(
        &mut self,
        context: &Context,
        member: MemberId,
        definition: &Signed<Definition>,
        is_started: &mut bool,
    ) -> Outcome {
        let specification = &definition.value.specification;
        let id = &specification.id;
        if self.roster.get_party(member).is_some() {
            return Err(Refusal::BankAsCreator);
        }
        self.check_not_deleted(id)?;
        if let Some(decided) = self.get_definition(id) {
            return Ok(Some(ResponseBody::Definition(Box::new(decided))));
        }
        if !self.registers.is_synced() || std::mem::replace(is_started, true) {
            return Ok(None);
        }
        if definition.signer != member || definition.verify_signature(&self.roster).is_err() {
            return Err(Refusal::NotCreator(id.clone()));
        }
        definition.value.validate_fields(&self.roster)?;
        let created_at = definition.value.created_at;
        if (created_at - context.get_wall_time()).max(context.get_wall_time() - created_at)
            > MAX_CLOCK_SKEW
        {
            return Err(Refusal::ClockSkew);
        }
        if self.count_active_jobs() >= MAX_ACTIVE_JOB_COUNT {
            return Err(Refusal::TooManyJobs);
        }
        self.propose_value(
            context,
            id,
            JobRegister::Definition,
            definition,
            ProposalKind::Requested,
        );
        Ok(None)
    }

    /// Answers once the register at `position` of the member's slot is decided.
    pub(super) fn commit_input(
        &mut self,
        context: &Context,
        member: MemberId,
        id: &JobId,
        position: u32,
        proposal: &InputProposal,
        is_started: &mut bool,
    ) -> Outcome {
        let bank = self.get_bank(member)?;
        if position > MAX_SUBMISSION_COUNT {
            return Err(Refusal::TooManyRevisions);
        }
        let Some(job) = self.find_opened_job(context.get_wall_time(), id)? else {
            return Ok(None);
        };
        let value = match proposal {
            InputProposal::Input(record, _) => SlotValue::Fresh(record.clone()),
            &InputProposal::Confirmation { nonce } => SlotValue::Confirmed { nonce },
        };
        match job.slots[bank.to_index()].get_proposal_state(position, &value) {
            ProposalState::Accepted { revision, record } => {
                let statement = InputSaved {
                    job: job.digest,
                    bank,
                    revision,
                    record,
                };
                let signature = sign_statement(&self.identity, &statement);
                let record = Box::new(record.clone());
                return Ok(Some(ResponseBody::InputSaved(record, signature)));
            }
            ProposalState::Superseded => return Ok(Some(ResponseBody::Superseded)),
            ProposalState::Premature => return Ok(None),
            ProposalState::Undecided => {}
        }
        // A closing party still supports an input that a peer has proposed, through the register.
        if job.is_closing
            || job.should_close(context.get_wall_time())
            || std::mem::replace(is_started, true)
        {
            return Ok(None);
        }
        self.check_proposal(job, bank, position, proposal)
            .map_err(Refusal::InvalidRequest)?;
        let bank = bank.to_index();
        let register = JobRegister::Slot { bank, position };
        self.propose_value(context, id, register, &value, ProposalKind::Requested);
        Ok(None)
    }

    fn check_proposal(
        &self,
        job: &Job,
        bank: PartyId,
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
            InputProposal::Input(record, receipts) => {
                let statement = BundleStored {
                    job: job.digest,
                    bank,
                    bundle: &record.bundle,
                };
                (receipts.verify_quorum(&self.roster, &statement))
                    .map_err(|error| format!("storage receipts: {error}"))
            }
        }
    }

    /// Cancels a job or an occurrence. For a series, cancels its first occurrence that is not due.
    pub(super) fn cancel_job(
        &mut self,
        context: &Context,
        member: MemberId,
        id: &JobId,
    ) -> Outcome {
        let Some(ResponseBody::Definition(definition)) = self.read_definition(id)? else {
            return Ok(None);
        };
        if definition.signer != member {
            return Err(Refusal::NotCreator(id.clone()));
        }
        let is_series = definition.value.specification.series.is_some();
        let ends_series = is_series && id.get_occurrence().is_none();
        let job = match self.find_job(id) {
            _ if ends_series => self.iter_occurrences(id).next_back().map(|(_, job)| job),
            Ok(None) if !is_series => return Err(Refusal::UnknownJob(id.clone())),
            Ok(None) => self.find_opened_job(context.get_wall_time(), id)?,
            found => found?,
        };
        let Some(job) = job.filter(|_| self.registers.is_synced()) else {
            return Ok(None);
        };
        match job.get_decided_closing() {
            Some(closing) if ends_series => {
                Ok(closing.is_end_of_series().then_some(ResponseBody::Done))
            }
            Some(Closing::Cancelled { .. }) => Ok(Some(ResponseBody::Done)),
            // A job whose program is invalid has never run and never will.
            Some(Closing::Run { .. })
                if job.program.is_none()
                    && matches!(job.failure, Some(JobFailure::Execution(_))) =>
            {
                Ok(Some(ResponseBody::Done))
            }
            Some(Closing::Run { .. }) => Err(Refusal::AlreadyDue(id.clone())),
            None => {
                if job.closing.is_none() && !job.should_close(context.get_wall_time()) {
                    let (id, closing) = (job.instance.get_id(), Closing::Cancelled { ends_series });
                    self.propose_value(
                        context,
                        &id,
                        JobRegister::Closing,
                        &closing,
                        ProposalKind::Requested,
                    );
                }
                Ok(None)
            }
        }
    }
}
