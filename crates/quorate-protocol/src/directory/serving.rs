//! Dispatches client requests, and answers the ones that only read.

use std::time::Duration;

use bytes::Bytes;

use super::Directory;
use super::job::Job;
use super::job_id::JobRegisters;
use super::job_id::{JobId, JobRegister};
use super::pending::{PendingRequest, Requester};
use super::plan::Closing;
use super::refusal::Refusal;
use super::relay::forward_request;
use super::request::{RequestBody, ResponseBody};
use super::specification::JobInstance;
use super::task::CLIENT_PRIORITY;
use crate::context::Context;
use crate::engine::Engine;
use crate::ids::{Digest, MemberId, PartyId};
use crate::time::Timestamp;

/// How much earlier than its timer tolerance an occurrence accepts inputs, for clock differences.
const OPENING_TOLERANCE: Duration = Duration::from_secs(5);

/// A response, or `None` if the request has to wait for a change of its job.
pub(super) type Outcome = Result<Option<ResponseBody>, Refusal>;

impl Directory {
    pub(super) fn accept_request(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        requester: Requester,
        body: RequestBody,
    ) {
        // A relayed copy shares its ID with the request that this party itself has to answer.
        if !matches!(body, RequestBody::Relay(..)) {
            self.requests.remove_request(requester);
        }
        let job = match &body {
            RequestBody::Withdraw => return,
            RequestBody::Relay(targets, request) => {
                return forward_request(context, requester, *targets, request.clone());
            }
            RequestBody::StoreContent(_) | RequestBody::Transfer(_) => {
                let outcome = self.accept_upload(context, requester, body);
                send_outcome(context, requester, outcome);
                return;
            }
            RequestBody::ListJobs { .. } | RequestBody::GetStatus(_)
                if !self.registers.has_intact_state() =>
            {
                return requester.send_response(context, ResponseBody::Busy);
            }
            RequestBody::ListJobs {
                id,
                is_last_finished,
            } => {
                let jobs = self.list_jobs(context, engine, id.as_ref(), *is_last_finished);
                return requester.send_response(context, jobs);
            }
            RequestBody::GetPartyStatus => {
                return requester.send_response(context, self.get_party_status(context, engine));
            }
            _ if !self.requests.has_capacity(requester.origin) => {
                return requester.send_response(context, ResponseBody::Busy);
            }
            RequestBody::CreateJob(definition) => definition.value.specification.id.clone(),
            RequestBody::GetDefinition(job)
            | RequestBody::GetContent(job, _)
            | RequestBody::GetSlot(job)
            | RequestBody::CommitInput { job, .. }
            | RequestBody::CancelJob(job)
            | RequestBody::GetResult(job)
            | RequestBody::GetStatus(job) => job.clone(),
        };
        let request = PendingRequest {
            job,
            body,
            is_started: false,
            is_acknowledged: false,
        };
        self.serve_request(context, engine, requester, request);
    }

    pub(super) fn serve_job_requests(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        id: &JobId,
    ) {
        for requester in self.requests.find_requesters(id) {
            if let Some(request) = self.requests.remove_request(requester) {
                self.serve_request(context, engine, requester, request);
            }
        }
    }

    /// Answers the requests for the blob `digest`.
    pub(super) fn send_content(&mut self, context: &mut Context, digest: Digest, data: &Bytes) {
        let requesters: Vec<_> = (self.requests.iter_requests())
            .filter(|(_, request)| {
                request.is_started
                    && matches!(request.body, RequestBody::GetContent(_, blob) if blob == digest)
            })
            .map(|(requester, _)| requester)
            .collect();
        for requester in requesters {
            self.requests.remove_request(requester);
            requester.send_response(context, ResponseBody::Content(data.clone()));
        }
    }

    /// Returns the job, or `None` if this party has not learned of it yet.
    pub(super) fn find_job(&self, id: &JobId) -> Result<Option<&Job>, Refusal> {
        if let Some(job) = self.jobs.get(id) {
            return Ok(Some(job));
        }
        self.check_not_deleted(id)?;
        let last_closing =
            (self.iter_occurrences(id).next_back()).and_then(|(_, job)| job.get_decided_closing());
        if last_closing.is_some_and(Closing::is_end_of_series) {
            return Err(Refusal::UnknownJob(id.clone()));
        }
        Ok(None)
    }

    /// Like [`Self::find_job`], for a request that needs a synchronized party and an opened job.
    pub(super) fn find_opened_job(
        &self,
        now: Timestamp,
        id: &JobId,
    ) -> Result<Option<&Job>, Refusal> {
        let job = self.find_job(id)?;
        let instance = (self.get_definition(id))
            .and_then(|definition| JobInstance::resolve_id(definition, id, now));
        let is_early = |instance: JobInstance| {
            let definition = &instance.definition.value;
            let latest_opening = now + definition.get_timer_tolerance() + OPENING_TOLERANCE;
            instance.get_opening_time() > latest_opening.max(definition.created_at)
        };
        if instance.is_some_and(is_early) {
            return Err(Refusal::NotOpen(id.clone()));
        }
        Ok(job.filter(|_| self.registers.is_synced()))
    }

    pub(super) fn check_not_deleted(&self, id: &JobId) -> Result<(), Refusal> {
        let series = id.with_occurrence(None);
        match self
            .get_tombstone(id)
            .or_else(|| self.get_tombstone(&series))
        {
            Some(_) => Err(Refusal::DeletedJob(id.clone())),
            None => Ok(()),
        }
    }

    pub(super) fn get_bank(&self, member: MemberId) -> Result<PartyId, Refusal> {
        self.roster.get_party(member).ok_or(Refusal::NotBank)
    }

    pub(super) fn read_definition(&self, id: &JobId) -> Outcome {
        self.check_not_deleted(id)?;
        if let Some(definition) = self.get_definition(id) {
            return Ok(Some(ResponseBody::Definition(Box::new(definition))));
        }
        let key = id
            .with_occurrence(None)
            .to_register_key(JobRegister::Definition);
        if self.registers.is_synced() && self.registers.get_probable(&key).is_none() {
            return Err(Refusal::UnknownJob(id.clone()));
        }
        Ok(None)
    }

    fn serve_request(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        requester: Requester,
        mut request: PendingRequest,
    ) {
        let member = requester.origin.client.member;
        let PendingRequest {
            job: id,
            body,
            is_started,
            is_acknowledged,
        } = &mut request;
        let outcome = match body {
            RequestBody::CreateJob(definition) => {
                self.create_job(context, member, definition, is_started)
            }
            RequestBody::GetDefinition(_) => self.read_definition(id),
            RequestBody::GetContent(_, digest) => {
                self.load_content(context, id, *digest, is_started)
            }
            RequestBody::GetSlot(_) => self.read_slot(context.get_wall_time(), member, id),
            RequestBody::CommitInput {
                position, proposal, ..
            } => self.commit_input(context, member, id, *position, proposal, is_started),
            RequestBody::CancelJob(_) => self.cancel_job(context, member, id),
            RequestBody::GetStatus(_) => self.read_status(context, engine, id),
            RequestBody::GetResult(_) => {
                let outcome = self.request_result(context, engine, member, id, *is_started);
                if outcome.is_ok() && !*is_acknowledged && self.is_unfinished(context, engine, id) {
                    *is_acknowledged = true;
                    requester.send_response(context, ResponseBody::Unfinished);
                }
                outcome
            }
            _ => return,
        };
        if !send_outcome(context, requester, outcome) {
            self.requests.insert_request(requester, request);
        }
    }

    fn load_content(
        &mut self,
        context: &mut Context,
        id: &JobId,
        digest: Digest,
        is_started: &mut bool,
    ) -> Outcome {
        self.check_not_deleted(id)?;
        let Some(definition) = self.get_definition(id) else {
            return Ok(None);
        };
        if !(definition.value.specification.iter_content()).any(|blob| blob.digest == digest) {
            let cause = format!("job {id} has no content {digest}");
            return Err(Refusal::InvalidRequest(cause));
        }
        // The blob is referenced once the job, or any occurrence of its series, exists.
        let is_referenced =
            self.jobs.contains_key(id) || self.iter_occurrences(id).next().is_some();
        if is_referenced && !std::mem::replace(is_started, true) {
            self.content.load_blob(context, digest, CLIENT_PRIORITY);
        }
        Ok(None)
    }

    fn read_slot(&self, now: Timestamp, member: MemberId, id: &JobId) -> Outcome {
        let bank = self.get_bank(member)?;
        let job = self.find_opened_job(now, id)?;
        let status = job.and_then(|job| {
            let mut status = job.slots.get(bank.to_index())?.get_settled_status()?;
            // The client must upload equal amounts again, instead of confirming the lost input.
            if !status.is_closed && self.find_lost_banks(job).contains(bank) {
                status.amounts_tag = None;
            }
            Some(status)
        });
        Ok(status.map(ResponseBody::Slot))
    }
}

/// Sends the response or refusal, and returns whether there was one.
fn send_outcome(context: &mut Context, requester: Requester, outcome: Outcome) -> bool {
    let response = outcome.unwrap_or_else(|refusal| Some(ResponseBody::Refused(refusal)));
    (response.map(|body| requester.send_response(context, body))).is_some()
}
