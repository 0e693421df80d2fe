//! Serves clients: dispatches their requests, and keeps those that wait for a change of a job.

mod capacity;
mod corrections;
mod end_times;
mod follow_ups;
mod held_content;
mod held_inputs;
mod input_commit;
mod listing;
mod pending;
mod proposals;
mod reads;
mod receipts;
mod relay;
mod release;
mod status;
#[cfg(test)]
mod tests;
mod trace;
mod upload;
mod upload_quota;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_LISTED_JOB_COUNT;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::transfer::TransferId;
use quorate_transfer::content::BlobCache;
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{BankId, ClientId, Digest, MemberId, PartyId};
use quorate_types::roster::{LiveRoster, Roster};

use self::capacity::Reservations;
use self::corrections::{amend_series, read_amendment_register, read_newest_inputs};
use self::end_times::decide_end_times;
use self::follow_ups::{read_allowance, read_source_plan};
use self::held_content::lacks_content;
use self::held_inputs::AwaitedInputs;
use self::input_commit::commit_input;
use self::listing::PageRequests;
pub(crate) use self::pending::Requester;
use self::pending::{Origin, PendingRequest, PendingRequests};
use self::proposals::{cancel_job, create_job, reserve_jobs};
use self::reads::{
    Outcome, inspect_late_slot, load_content, read_definition, read_occurrence, read_slot,
    send_chunks,
};
use self::receipts::ReceiptSigner;
pub(crate) use self::relay::RelayMessage;
use self::relay::{Relay, forward_request};
use self::release::Releases;
pub(crate) use self::release::ViewShare;
pub(crate) use self::status::{HostStatus, read_status};
use self::status::{get_party_status, is_unfinished};
use self::trace::Tracer;
use self::upload::{Uploads, VerifiedUpload};
use crate::context::Context;
use crate::directory::Directory;
use crate::flag_keys::FlagKeys;
use crate::runs::{Resources, Runs};

/// The output of a task of the service.
pub enum ServiceOutput {
    Upload(VerifiedUpload),
    /// The copies of an upload that this party forwards, unless it is malformed.
    Copies(TransferId, Option<Vec<bytes::Bytes>>),
    Response(Requester, ResponseBody),
    Receipts(Vec<(Requester, ResponseBody)>),
    RelayedRequest(Requester, RequestBody),
    FlagSharesComputed,
}

/// The client-facing state of one party.
pub(crate) struct Service {
    pub flag_keys: FlagKeys,
    pub receipts: ReceiptSigner,
    requests: PendingRequests,
    page_requests: PageRequests,
    relay: Relay,
    uploads: Uploads,
    awaited_inputs: AwaitedInputs,
    releases: Releases,
    reservations: Reservations,
    /// The blobs that clients are downloading in several requests.
    downloaded_blobs: BlobCache,
    host: HostStatus,
    pub tracer: Tracer,
}

impl Service {
    pub(crate) fn new(
        party: PartyId,
        roster: LiveRoster,
        identity: Arc<Identity>,
        mut random: Entropy,
    ) -> Self {
        let first_roster = Arc::new(Roster::clone(&roster));
        Self {
            flag_keys: FlagKeys::new(party, first_roster, identity.clone(), random.fork_source()),
            receipts: ReceiptSigner::new(roster.clone(), identity.clone()),
            requests: PendingRequests::default(),
            page_requests: PageRequests::default(),
            relay: Relay::new(party, roster.clone(), identity.clone()),
            uploads: Uploads::new(party, roster, identity.clone()),
            awaited_inputs: AwaitedInputs::default(),
            releases: Releases::new(identity, random),
            downloaded_blobs: BlobCache::default(),
            reservations: Reservations::default(),
            host: HostStatus::default(),
            tracer: Tracer::default(),
        }
    }

    pub(crate) fn get_host_mut(&mut self) -> &mut HostStatus {
        &mut self.host
    }

    pub(crate) fn get_uploads(&self) -> &Uploads {
        &self.uploads
    }

    pub(crate) fn get_uploads_mut(&mut self) -> &mut Uploads {
        &mut self.uploads
    }

    /// Drops the unanswered requests of `client`. Its uploads and proposals continue.
    pub(crate) fn handle_client_closed(&mut self, client: ClientId) {
        self.uploads.handle_client_closed(client);
        let relay = None;
        self.requests.remove_origin(Origin { client, relay });
    }

    /// Drops the unanswered requests of `members`, whose keys are no longer valid.
    pub(crate) fn drop_requests(&mut self, members: &BTreeSet<MemberId>) {
        let origins = self
            .requests
            .iter_requests()
            .map(|(requester, _)| requester.origin);
        for origin in
            BTreeSet::from_iter(origins.filter(|origin| members.contains(&origin.client.member)))
        {
            self.requests.remove_origin(origin);
        }
    }

    pub(crate) fn handle_relay_message(
        &self,
        context: &mut Context,
        peer: PartyId,
        message: RelayMessage,
    ) {
        self.relay.handle_message(context, peer, message);
    }

    pub(crate) fn handle_tick(&mut self, context: &mut Context, resources: &mut Resources) {
        (self.uploads).handle_tick(context, resources);
        self.downloaded_blobs.expire_blobs(context.now);
        self.page_requests.remove_expired_requests(context.now);
        self.awaited_inputs.handle_tick(context, resources);
        for origin in self.relay.take_expired_origins(context.now) {
            self.requests.remove_origin(origin);
        }
    }

    /// Returns the jobs, without their occurrences, that requests wait for.
    pub(crate) fn iter_awaited_jobs(&self) -> impl Iterator<Item = &JobId> {
        self.requests.iter_job_names()
    }

    /// Makes the requests for the job `id` repeat their one-time step.
    pub(crate) fn restart_requests(&mut self, id: &JobId) {
        self.requests.restart_requests(id);
    }

    pub(crate) fn release_share(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        id: &JobId,
        share: ViewShare,
    ) {
        let sources = (directory, &self.flag_keys);
        (self.releases).release_share(context, sources, &mut self.requests, id, share);
    }

    pub(crate) fn accept_request(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        runs: &mut Runs,
        requester: Requester,
        body: RequestBody,
    ) {
        if requester.origin.relay.is_some() {
            self.relay.renew_origin(context.now, requester.origin);
        }
        // A relayed copy shares its ID with the request that this party itself has to answer.
        let previous_time = (!matches!(body, RequestBody::Relay(..)))
            .then(|| self.requests.remove_request(requester))
            .and_then(|request| Some(request?.received_at));
        let member = requester.origin.client.member;
        let job = match &body {
            // Only the process knows the retired stores, and it answers before the party.
            RequestBody::Withdraw | RequestBody::GetBackupStatus => return,
            RequestBody::GetIncarnation(party) => {
                let registers = resources.directory.get_registers();
                let response = ResponseBody::Incarnation {
                    counter: registers.get_incarnation_counter(*party),
                    is_intact: registers.has_intact_state(),
                };
                return requester.send_response(context, response);
            }
            _ if runs.has_moved => return requester.send_response(context, ResponseBody::Moved),
            _ if resources
                .directory
                .get_roster()
                .get_member(member)
                .is_none() =>
            {
                return requester.send_response(context, ResponseBody::Refused(Refusal::NotMember));
            }
            RequestBody::Roster(request) => {
                let mut outcome = resources.directory.serve_roster_request(member, request);
                if let Ok(ResponseBody::Roster(view)) = &mut outcome {
                    view.is_predecessor_retired = !self.host.has_predecessor;
                }
                send_outcome(context, requester, outcome.map(Some));
                return;
            }
            RequestBody::Relay(targets, request) => {
                return forward_request(context, requester, *targets, request.clone());
            }
            RequestBody::StoreContent(_)
            | RequestBody::OfferList(..)
            | RequestBody::Transfer(_) => {
                let outcome = (self.uploads).accept_upload(context, resources, requester, body);
                send_outcome(context, requester, outcome);
                return;
            }
            RequestBody::ListJobs(_)
            | RequestBody::GetStatus(_)
            | RequestBody::FindDeletedJobs(_)
                if !resources.directory.get_registers().has_intact_state() =>
            {
                return requester.send_response(context, ResponseBody::Busy);
            }
            RequestBody::ListJobs(filter) => {
                let state = (&*resources, runs, self.host.has_predecessor);
                let jobs = (self.page_requests).answer_request(context, state, requester, filter);
                return requester.send_response(context, jobs);
            }
            RequestBody::FindDeletedJobs(ids) => {
                let is_deleted = |id: &&JobId| resources.directory.check_not_deleted(id).is_err();
                let ids = ids.iter().take(MAX_LISTED_JOB_COUNT).filter(is_deleted);
                let body = ResponseBody::DeletedJobs(ids.cloned().collect());
                return requester.send_response(context, body);
            }
            RequestBody::DecideEndTimes(times) => {
                let state = (resources, runs, self.host.has_predecessor);
                let body = decide_end_times(context, state, times);
                return requester.send_response(context, body);
            }
            RequestBody::GetTrace(ids) => {
                let outcome = self.tracer.read_trace(context, (resources, runs), ids);
                send_outcome(context, requester, outcome);
                return;
            }
            RequestBody::GetUsage(times) => {
                return requester.send_response(context, self.tracer.read_usage(times));
            }
            RequestBody::GetTime => {
                let time = (!context.wall_clock.is_unconfirmed).then(|| context.get_wall_time());
                return requester.send_response(context, ResponseBody::Time(time));
            }
            RequestBody::GetPartyStatus | RequestBody::ExpediteRepair => {
                if matches!(body, RequestBody::ExpediteRepair) {
                    resources.content.expedite_repair();
                    resources
                        .inputs
                        .expedite_repair(context.now, &resources.content);
                }
                let status = get_party_status(context, resources, runs, &self.host);
                return requester.send_response(context, status);
            }
            _ if !self.requests.has_capacity(requester.origin) => {
                return requester.send_response(context, ResponseBody::Busy);
            }
            RequestBody::CreateJob(definition) => definition.value.specification.id.clone(),
            RequestBody::GetOccurrence { job, .. }
            | RequestBody::AmendSeries { job, .. }
            | RequestBody::GetAmendmentRegister(job)
            | RequestBody::ReserveJobs { job, .. }
            | RequestBody::GetDefinition(job)
            | RequestBody::GetContent(job, ..)
            | RequestBody::GetSlot(job)
            | RequestBody::GetLateSlot(job)
            | RequestBody::InspectLateSlot(job)
            | RequestBody::GetNewestInputs(job)
            | RequestBody::GetSourcePlan(job)
            | RequestBody::GetAllowance(job)
            | RequestBody::CommitInput { job, .. }
            | RequestBody::CancelJob(job, _)
            | RequestBody::GetResult(job)
            | RequestBody::GetStatus(job) => job.clone(),
        };
        if matches!(
            body,
            RequestBody::GetSlot(_) | RequestBody::CommitInput { .. }
        ) {
            (self.tracer).record_request(context, &resources.directory, (&job, member));
        }
        let is_read = matches!(
            body,
            RequestBody::GetResult(_) | RequestBody::GetContent(..) | RequestBody::GetStatus(_)
        );
        if job.get_report().is_some() && !is_read {
            return requester
                .send_response(context, ResponseBody::Refused(Refusal::UnknownJob(job)));
        }
        let request = PendingRequest {
            job,
            body,
            received_at: previous_time.unwrap_or(context.now),
            is_started: false,
            interim_response: None,
        };
        self.serve_request(context, resources, runs, requester, request);
    }

    /// Evaluates the requests for the job `id`, which has changed or was deleted.
    pub(crate) fn serve_job_requests(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        runs: &mut Runs,
        id: &JobId,
    ) {
        let job = resources.directory.get_job(id);
        if job.is_none_or(|job| job.get_plan().is_some()) {
            self.uploads.remove_job(id);
        }
        if job.is_none() {
            self.releases.remove_job(id);
        }
        for requester in self.requests.find_requesters(id) {
            let is_affected = id.get_report().is_none()
                || self
                    .requests
                    .get_request(requester)
                    .is_some_and(|request| request.job == *id);
            if is_affected && let Some(request) = self.requests.remove_request(requester) {
                self.serve_request(context, resources, runs, requester, request);
            }
        }
    }

    /// Evaluates the requests for results that have waited for a confirmation of the roster.
    pub(crate) fn serve_deferred_requests(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        runs: &mut Runs,
    ) {
        for id in self.releases.take_deferred_jobs(context) {
            self.serve_job_requests(context, resources, runs, &id);
        }
    }

    /// Evaluates the requests for slots and results, which may have waited for a flag key.
    pub(crate) fn serve_flag_requests(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        runs: &mut Runs,
    ) {
        let requests = self.requests.iter_requests();
        for id in BTreeSet::from_iter(requests.map(|(_, request)| request.job.clone())) {
            self.serve_job_requests(context, resources, runs, &id);
        }
    }

    /// Answers all pending requests with `Moved`. Only the next epoch knows which keys are still valid.
    pub(crate) fn redirect_requests(&mut self, context: &mut Context) {
        for requester in Vec::from_iter(
            self.requests
                .iter_requests()
                .map(|(requester, _)| requester),
        ) {
            self.requests.remove_request(requester);
            requester.send_response(context, ResponseBody::Moved);
        }
    }

    /// Evaluates the requests of `bank` for the job `id`, in which its slot has changed.
    pub(crate) fn serve_slot_requests(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        runs: &mut Runs,
        (id, bank): (&JobId, BankId),
    ) -> Option<()> {
        (self.tracer).record_slot(context, &resources.directory, (id, bank));
        let member = resources.directory.get_roster().get_bank_member(bank)?;
        for requester in self.requests.find_member_requesters(id, member) {
            if let Some(request) = self.requests.remove_request(requester) {
                self.serve_request(context, resources, runs, requester, request);
            }
        }
        Some(())
    }

    /// Answers the requests for the blob `digest`.
    pub(crate) fn send_content(&mut self, context: &mut Context, digest: Digest, data: &Bytes) {
        for requester in self.requests.find_blob_requesters(digest) {
            if let Some(request) = self.requests.remove_request(requester)
                && let RequestBody::GetContent(_, _, indices) = request.body
                && send_chunks(context, requester, data, indices) < data.len()
                && self
                    .downloaded_blobs
                    .get_blob(context.now, digest)
                    .is_none()
            {
                (self.downloaded_blobs).insert_blob(context.now, digest, data.clone());
            }
        }
    }

    fn serve_request(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        runs: &mut Runs,
        requester: Requester,
        mut request: PendingRequest,
    ) {
        let member = requester.origin.client.member;
        let PendingRequest {
            job: id,
            body,
            received_at,
            is_started,
            interim_response,
        } = &mut request;
        let mut send_interim_response = |context: &mut Context, body| {
            let kind = Some(std::mem::discriminant(&body));
            if std::mem::replace(interim_response, kind) != kind {
                requester.send_response(context, body);
            }
        };
        let (directory, content) = (&mut resources.directory, &mut resources.content);
        let is_loaded = match body {
            RequestBody::GetStatus(_) => Ok(true),
            RequestBody::GetResult(_) if *is_started => Ok(true),
            RequestBody::GetDefinition(_) => {
                directory.load_job(context, content, &id.with_occurrence(None))
            }
            _ => directory.load_job(context, content, id),
        };
        let outcome = match body {
            _ if is_loaded != Ok(true) => is_loaded.map(|_| None),
            _ if lacks_content(context, &mut resources.content, body) => {
                Err(Refusal::ContentMissing)
            }
            RequestBody::CreateJob(definition) => {
                let reservations = &mut self.reservations;
                create_job(
                    context,
                    resources,
                    reservations,
                    member,
                    definition,
                    is_started,
                )
            }
            RequestBody::ReserveJobs {
                job_count,
                definition,
                ..
            } => {
                let (capacity, request) =
                    ((&*runs, &mut self.reservations), (&*id, member, *job_count));
                reserve_jobs(context, resources, capacity, request, definition.as_deref())
            }
            RequestBody::AmendSeries {
                position, request, ..
            } => amend_series(
                context,
                resources,
                (id, member, *position),
                request,
                is_started,
            ),
            RequestBody::GetAmendmentRegister(_) => {
                read_amendment_register(context, &mut resources.directory, member, id)
            }
            RequestBody::GetOccurrence { requires_final, .. } => {
                read_occurrence(&resources.directory, id, *requires_final)
            }
            RequestBody::GetDefinition(_) => read_definition(&resources.directory, id),
            RequestBody::GetContent(_, digest, indices) => {
                let cache = &mut self.downloaded_blobs;
                match load_content(context, resources, cache, (id, *digest), is_started) {
                    Ok(Some(data)) => {
                        send_chunks(context, requester, &data, indices.clone());
                        return;
                    }
                    // No change of the job would resume the request.
                    Ok(None) if !*is_started && resources.content.has_unread_lists() => {
                        Ok(Some(ResponseBody::Busy))
                    }
                    outcome => outcome.map(|_| None),
                }
            }
            RequestBody::GetSlot(_) => read_slot(context, resources, (id, member), false),
            RequestBody::GetLateSlot(_) => read_slot(context, resources, (id, member), true),
            RequestBody::InspectLateSlot(_) => inspect_late_slot(context, resources, (id, member)),
            RequestBody::GetNewestInputs(_) => read_newest_inputs(&resources.directory, member, id),
            RequestBody::GetSourcePlan(_) => read_source_plan(&resources.directory, member, id),
            RequestBody::GetAllowance(_) => {
                read_allowance(context, &resources.directory, member, id)
            }
            RequestBody::CommitInput {
                position,
                proposal,
                signature,
                reports_holding,
                ..
            } => {
                let register = (&*id, member, *position);
                let mut receipt = None;
                let state = (&mut receipt, &mut self.awaited_inputs, &self.uploads);
                let proposal = (&**proposal, *signature, requester.origin.relay.is_some());
                let outcome =
                    commit_input(context, resources, state, register, proposal, is_started);
                if let Some(receipt) = receipt {
                    return self.receipts.queue_receipt(context, requester, receipt);
                }
                match outcome {
                    Ok(Some(body @ (ResponseBody::InputMissing | ResponseBody::InputHeld))) => {
                        if *reports_holding {
                            send_interim_response(context, body);
                        }
                        Ok(None)
                    }
                    outcome => outcome,
                }
            }
            RequestBody::CancelJob(_, signature) => {
                cancel_job(context, resources, (member, *received_at), (id, *signature))
            }
            RequestBody::GetStatus(_) => match read_status(context, resources, runs, id) {
                Ok(Some(ResponseBody::Status(mut view))) => {
                    let is_current = !self.host.has_predecessor
                        || runs.add_inherited_progress(resources, &mut view, *received_at);
                    Ok(match is_current && resources.directory.is_current() {
                        true => Some(ResponseBody::Status(view)),
                        false => (is_current
                            || !runs.expects_inherited_progress(context.now, resources))
                        .then(|| ResponseBody::ProvisionalJobs(vec![*view])),
                    })
                }
                outcome => outcome,
            },
            RequestBody::GetResult(_) => {
                let outcome = (self.releases).request_result(
                    context,
                    resources,
                    (runs, &self.flag_keys),
                    member,
                    id,
                    *is_started,
                );
                if outcome.is_ok() && is_unfinished(context, resources, id) {
                    send_interim_response(context, ResponseBody::Unfinished);
                }
                outcome
            }
            _ => return,
        };
        let outcome = outcome.map(|response| match response? {
            ResponseBody::Slot(mut status) => {
                status.flag_key = Some(self.flag_keys.get_current_key()?);
                Some(ResponseBody::Slot(status))
            }
            response => Some(response),
        });
        if !send_outcome(context, requester, outcome) {
            self.requests.insert_request(requester, request);
        }
        let sources = (&resources.directory, &self.flag_keys);
        (self.releases).release_loaded_shares(context, sources, &mut self.requests);
    }
}

/// Sends the response or refusal, and returns whether there was one.
fn send_outcome(context: &mut Context, requester: Requester, outcome: Outcome) -> bool {
    let response = outcome.unwrap_or_else(|refusal| Some(ResponseBody::Refused(refusal)));
    (response.map(|body| requester.send_response(context, body))).is_some()
}
