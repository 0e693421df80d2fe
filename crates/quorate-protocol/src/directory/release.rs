//! Seals this party's share of a result to the recipients that wait for it.

use std::sync::Arc;

use quorate_math::Field;
use zeroize::Zeroizing;

use super::Directory;
use super::job::Job;
use super::job_id::JobId;
use super::refusal::Refusal;
use super::request::{RequestBody, ResponseBody, ResultShare};
use super::serving::Outcome;
use super::statement::{PlanFinished, sign_statement};
use super::task::{CLIENT_PRIORITY, Computed, spawn_task};
use crate::context::Context;
use crate::engine::{Engine, RunState};
use crate::ids::{Digest, MemberId};
use crate::sealing::Sealed;

impl Directory {
    /// Asks the engine for the member's view. The request stays pending after its share is sent,
    /// because the party may later adopt the result of another attempt.
    pub(super) fn request_result(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        member: MemberId,
        id: &JobId,
        has_share: bool,
    ) -> Outcome {
        self.find_job(id)?;
        let Some(job) = self.jobs.get_mut(id) else {
            return Ok(None);
        };
        let view = job.instance.get_specification().find_view(member);
        let view = view.ok_or_else(|| Refusal::NotRecipient(id.clone()))?;
        if let Some(failure) = &job.failure {
            return Ok(Some(ResponseBody::Failed(failure.clone())));
        }
        if let Some(plan) = &job.plan {
            self.backlog.prioritize_job(plan.digest);
        }
        if let Some(plan) = job.plan.as_ref().filter(|_| job.is_started_final)
            && !has_share
            && job.requested_views.insert(view)
        {
            engine.request_release(context, plan.digest, view, view as u64);
        }
        Ok(None)
    }

    /// Returns whether the job has not ended. After a start, that is unknown for a moment.
    pub(super) fn is_unfinished(&self, context: &Context, engine: &Engine, id: &JobId) -> bool {
        let is_active = |job: &Job| {
            let run = (job.plan.as_ref()).map(|plan| engine.get_status(context, plan.digest));
            run.is_none_or(|run| {
                run.is_some_and(|run| matches!(run.state, RunState::Running | RunState::Paused))
            })
        };
        self.registers.is_synced() && self.jobs.get(id).is_none_or(is_active)
    }

    pub(super) fn release_share(
        &mut self,
        context: &mut Context,
        plan: Digest,
        view: usize,
        attempt: u32,
        field: Field,
        share: Vec<u8>,
    ) {
        let share = Arc::new(Zeroizing::new(share));
        let Some(id) = self.started_plans.get(&plan) else {
            return;
        };
        let Some(job) = self.jobs.get_mut(id) else {
            return;
        };
        job.requested_views.remove(&view);
        let Some(decided) = job.plan.as_ref().filter(|decided| decided.digest == plan) else {
            return;
        };
        let sealing_context =
            ResultShare::compute_sealing_context(plan, attempt, view, context.party);
        for requester in self.requests.find_requesters(id) {
            let member = requester.origin.client.member;
            let (Some(request), Some(recipient)) = (
                self.requests.get_request(requester),
                self.roster.get_member(member),
            ) else {
                continue;
            };
            let is_waiting = matches!(&request.body, RequestBody::GetResult(job) if job == id)
                && job.instance.get_specification().find_view(member) == Some(view);
            if !is_waiting || std::mem::replace(&mut request.is_started, true) {
                continue;
            }
            let (identity, keys) = (self.identity.clone(), recipient.keys);
            let (share, decided) = (share.clone(), decided.value.clone());
            let mut random = self.random.create_generator();
            spawn_task(context, CLIENT_PRIORITY, move || {
                let body = match Sealed::seal_plaintext(&keys, sealing_context, &share, &mut random)
                {
                    Ok(share) => ResponseBody::ResultShare(Box::new(ResultShare {
                        plan: Arc::unwrap_or_clone(decided),
                        signature: sign_statement(&identity, &PlanFinished { plan }),
                        attempt,
                        field,
                        share,
                    })),
                    Err(error) => ResponseBody::Refused(Refusal::InvalidRequest(error.to_string())),
                };
                Computed::Response(requester, body)
            });
        }
    }
}
