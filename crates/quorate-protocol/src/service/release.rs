//! Seals this party's share of a result to the recipients that wait for it.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody, ResultShare};
use quorate_api::statement::{PlanFinished, sign_statement};
use quorate_circuit::OutputFormat;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId, PlanDigest};
use quorate_types::sealing::Sealed;

use super::ServiceOutput;
use super::pending::PendingRequests;
use super::reads::Outcome;
use crate::context::Context;
use crate::directory::Directory;
use crate::runs::{Resources, Runs};

/// This party's share of one view of a result.
pub(crate) struct ViewShare {
    pub plan: PlanDigest,
    pub view: usize,
    pub snapshot: Digest,
    pub format: OutputFormat,
    pub data: Bytes,
}

pub(super) struct Releases {
    identity: Arc<Identity>,
    random: Entropy,
    /// The views of each job that the engine is computing.
    requested_views: BTreeSet<(JobId, usize)>,
    /// The shares from the result store that requests have just found in memory.
    loaded_shares: Vec<(JobId, ViewShare)>,
    /// The jobs whose requests wait until the peers confirm the roster, in which a recipient's key may be outdated.
    deferred_jobs: BTreeSet<JobId>,
}

impl Releases {
    pub(crate) fn new(identity: Arc<Identity>, random: Entropy) -> Self {
        Self {
            identity,
            random,
            requested_views: BTreeSet::new(),
            loaded_shares: Vec::new(),
            deferred_jobs: BTreeSet::new(),
        }
    }

    pub(crate) fn remove_job(&mut self, id: &JobId) {
        self.requested_views.retain(|(other, _)| other != id);
    }

    /// Returns the jobs whose requests have to be served again, once the roster is confirmed.
    pub(crate) fn take_deferred_jobs(&mut self, context: &Context) -> BTreeSet<JobId> {
        match context.peer_view.is_roster_confirmed(context.now) {
            true => std::mem::take(&mut self.deferred_jobs),
            false => BTreeSet::new(),
        }
    }

    /// Asks the engine or the store for the member's view. The request stays pending after its share is sent,
    /// because the party may later adopt the result of another attempt.
    pub(crate) fn request_result(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        runs: &mut Runs,
        member: MemberId,
        id: &JobId,
        has_share: bool,
    ) -> Outcome {
        let Some(job) = resources.directory.find_job(id)? else {
            return Ok(None);
        };
        if job.get_report_set().is_some() {
            return Err(Refusal::ReportRequired(id.clone()));
        }
        let view = job.find_view(member);
        let view = view.ok_or_else(|| Refusal::NotRecipient(id.clone()))?;
        if let Some(failure) = job.get_failure() {
            return Ok(Some(ResponseBody::Failed(failure.clone())));
        }
        let Some(plan) = (job.get_plan().map(|plan| plan.digest)).filter(|_| !has_share) else {
            return Ok(None);
        };
        runs.prioritize_plan(context, resources, plan);
        if !runs.is_result_final(resources, plan) {
            if runs.get_started_decision(id).is_some()
                && self.requested_views.insert((id.clone(), view))
            {
                resources.engine.request_release(context, plan, view);
            }
            return Ok(None);
        }
        self.requested_views.remove(&(id.clone(), view));
        if let Some(shares) = resources.results.load_shares(context, plan)
            && let Some(data) = shares.get_view(view)
        {
            let (snapshot, format) = (shares.record.sharing.snapshot, shares.record.sharing.format);
            self.loaded_shares.push((
                id.clone(),
                ViewShare {
                    plan,
                    view,
                    snapshot,
                    format,
                    data,
                },
            ));
        } else if resources.results.is_lost(plan) {
            let cause = "its result is lost: too few parties still hold it".to_owned();
            return Ok(Some(ResponseBody::Failed(JobFailure::Execution(cause))));
        }
        Ok(None)
    }

    /// Seals the shares that [`Self::request_result`] has found, once its request is pending.
    pub(crate) fn release_loaded_shares(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        requests: &mut PendingRequests,
    ) {
        for (id, share) in std::mem::take(&mut self.loaded_shares) {
            self.release_share(context, directory, requests, &id, share);
        }
    }

    pub(crate) fn release_share(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        requests: &mut PendingRequests,
        id: &JobId,
        share: ViewShare,
    ) {
        let ViewShare {
            plan,
            view,
            snapshot,
            format,
            data: share,
        } = share;
        let Some(job) = directory.get_job(id) else {
            return;
        };
        self.requested_views.remove(&(id.clone(), view));
        let Some(decided) = job.get_plan().filter(|decided| decided.digest == plan) else {
            return;
        };
        if !context.peer_view.is_roster_confirmed(context.now) {
            self.deferred_jobs.insert(id.clone());
            return;
        }
        let sealing_context =
            ResultShare::compute_sealing_context(plan, (snapshot, format), view, context.party);
        for requester in requests.find_requesters(id) {
            let member = requester.origin.client.member;
            let (Some(request), Some(recipient)) = (
                requests.get_request(requester),
                directory.get_roster().get_member(member),
            ) else {
                continue;
            };
            let is_waiting = matches!(&request.body, RequestBody::GetResult(job) if job == id)
                && job.find_view(member) == Some(view);
            if !is_waiting || std::mem::replace(&mut request.is_started, true) {
                continue;
            }
            let (identity, keys) = (self.identity.clone(), recipient.keys);
            let (share, decided) = (share.clone(), decided.value.clone());
            let roster = directory.get_roster().clone();
            let mut random = self.random.create_generator();
            context.outbox.spawn_task(CLIENT_PRIORITY, move || {
                let body = match Sealed::seal_plaintext(&keys, sealing_context, &share, &mut random)
                {
                    Ok(share) => ResponseBody::ResultShare(Box::new(ResultShare {
                        signature: sign_statement(
                            &roster,
                            &identity,
                            &PlanFinished {
                                plan: decided.compute_digest(),
                            },
                        ),
                        plan: Arc::unwrap_or_clone(decided),
                        snapshot,
                        format,
                        share,
                    })),
                    Err(error) => ResponseBody::Refused(Refusal::InvalidRequest(error.to_string())),
                };
                ServiceOutput::Response(requester, body)
            });
        }
    }
}
