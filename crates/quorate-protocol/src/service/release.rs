//! Seals this party's share of a result to the recipients that wait for it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::plan::{JobFailure, Plan};
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody, ResultShare};
use quorate_api::statement::{PlanFinished, sign_statement};
use quorate_circuit::OutputFormat;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId, PlanDigest, encode_value};
use quorate_types::sealing::Sealed;

use super::ServiceOutput;
use super::pending::PendingRequests;
use super::reads::Outcome;
use crate::context::Context;
use crate::directory::Directory;
use crate::flag_keys::FlagKeys;
use crate::runs::{Resources, Runs};

/// The most jobs whose flag shares are kept for further reports and recipients.
const MAX_CACHED_JOB_COUNT: usize = 64;

/// The encoded [`quorate_api::skip_flag::FlagShares`] of a plan, unless it has no encrypted flag. The first task computes them.
type LazyFlagShares = Arc<LazyLock<Option<Vec<u8>>, Box<dyn FnOnce() -> Option<Vec<u8>> + Send>>>;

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
    /// From the oldest to the newest.
    flag_shares: VecDeque<(JobId, LazyFlagShares)>,
}

impl Releases {
    pub(crate) fn new(identity: Arc<Identity>, random: Entropy) -> Self {
        Self {
            identity,
            random,
            requested_views: BTreeSet::new(),
            loaded_shares: Vec::new(),
            deferred_jobs: BTreeSet::new(),
            flag_shares: VecDeque::new(),
        }
    }

    pub(crate) fn remove_job(&mut self, id: &JobId) {
        self.requested_views.retain(|(other, _)| other != id);
        self.flag_shares.retain(|(other, _)| other != id);
    }

    /// Returns the flag shares of the job `id`, which has `plan`, unless they wait for a key. Their computation
    /// starts with the first call, and so overlaps the job.
    fn prepare_flag_shares(
        &mut self,
        context: &mut Context,
        flag_keys: &FlagKeys,
        (id, plan): (&JobId, &Arc<Plan>),
    ) -> Option<LazyFlagShares> {
        let id = id.with_report(None);
        if let Some((_, shares)) = self.flag_shares.iter().find(|(other, _)| *other == id) {
            return Some(shares.clone());
        }
        let (keys, plan) = (flag_keys.find_plan_keys(plan)?.clone(), plan.clone());
        let shares: LazyFlagShares = Arc::new(LazyLock::new(Box::new(move || {
            plan.iter_encrypted_flags().flatten().next()?;
            let find_share = |version| Some(&keys.get(&version)?.as_ref()?.1);
            Some(encode_value(&plan.compute_flag_shares(find_share)))
        })));
        if self.flag_shares.len() == MAX_CACHED_JOB_COUNT {
            self.flag_shares.pop_front();
        }
        self.flag_shares.push_back((id, shares.clone()));
        let task_shares = shares.clone();
        context.outbox.spawn_task(CLIENT_PRIORITY, move || {
            LazyLock::force(&task_shares);
            ServiceOutput::FlagSharesComputed
        });
        Some(shares)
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
        (runs, flag_keys): (&mut Runs, &FlagKeys),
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
        let Some(decided) = job.get_plan().filter(|_| !has_share) else {
            return Ok(None);
        };
        let plan = decided.digest;
        self.prepare_flag_shares(context, flag_keys, (id, &decided.value));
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
        sources: (&Directory, &FlagKeys),
        requests: &mut PendingRequests,
    ) {
        for (id, share) in std::mem::take(&mut self.loaded_shares) {
            self.release_share(context, sources, requests, &id, share);
        }
    }

    pub(crate) fn release_share(
        &mut self,
        context: &mut Context,
        (directory, flag_keys): (&Directory, &FlagKeys),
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
        let Some(flag_shares) = self.prepare_flag_shares(context, flag_keys, (id, &decided.value))
        else {
            return;
        };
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
            let (roster, flag_shares) = (directory.get_roster().clone(), flag_shares.clone());
            let mut random = self.random.create_generator();
            context.outbox.spawn_task(CLIENT_PRIORITY, move || {
                let mut seal_plaintext = |context, plaintext: &[u8]| {
                    Sealed::seal_plaintext(&keys, context, plaintext, &mut random)
                };
                let sealed = seal_plaintext(sealing_context, &share).and_then(|share| {
                    let context = ResultShare::compute_flag_context(sealing_context);
                    let flag_shares =
                        (flag_shares.as_deref()).map(|data| seal_plaintext(context, data));
                    Ok((share, flag_shares.transpose()?))
                });
                let body = match sealed {
                    Ok((share, flag_shares)) => ResponseBody::ResultShare(Box::new(ResultShare {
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
                        flag_shares,
                    })),
                    Err(error) => ResponseBody::Refused(Refusal::InvalidRequest(error.to_string())),
                };
                ServiceOutput::Response(requester, body)
            });
        }
    }
}
