//! Job execution: openings, snapshots, commit and handoff. `docs/design/architecture.md` has an overview.
//!
//! This file starts and removes jobs, and `dispatch` passes events to them.

mod announcer;
mod api;
mod attempt;
mod certificate;
mod chunked;
mod config;
mod context;
mod corroboration;
mod dealt;
mod dispatch;
mod early;
mod error;
mod faults;
mod final_snapshot;
mod job;
mod memory;
mod message;
mod mode;
mod opening;
mod outcome;
mod preparation;
mod progress;
mod prss;
mod rejoining;
mod resources;
mod round;
mod scheduler;
mod slots;
mod snapshot;
mod source;
mod stored;
mod task;
#[cfg(test)]
mod tests;
mod trace;
mod wire_form;
mod withheld;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::input_shares::InputShares;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::stage::InputId;
use quorate_component::storage::{BlobName, StoredState};
use quorate_evaluation::dealing::SegmentId;
use quorate_types::identity::Identity;
use quorate_types::ids::{BankSet, Digest, JobDigest, PartySet, PlanDigest};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use self::announcer::Announcer;
pub use self::api::{
    Assignment, EngineEvent, EngineStatistics, OpenJob, ResultShares, RunState, RunStatus,
};
pub use self::attempt::{Attempt, EPOCHS_PER_RETRY};
use self::chunked::Offers;
pub use self::config::EngineConfig;
use self::dealt::OpenJobs;
pub use self::dealt::{DealtSource, PROPERTIES as DEALT_PROPERTIES, PoolBody};
use self::early::EarlyMessages;
pub use self::early::ReportedState;
pub use self::final_snapshot::{find_final_plan, open_final_shares};
pub use self::job::PreparationGrant;
use self::job::{Job, get_summary_key};
pub use self::message::{Body, Message, PieceKind};
pub use self::mode::ModeProperties;
pub use self::outcome::Outcome;
use self::outcome::{OutcomeAgreement, get_abandonment_key, list_abandoned_plans};
pub use self::prss::PROPERTIES as PRSS_PROPERTIES;
use self::resources::{JobContext, Resources};
use self::scheduler::Scheduler;
pub use self::slots::list_snapshot_names;
pub use self::snapshot::is_result_snapshot;
pub use self::source::RandomnessSource;
use self::stored::StoredJobs;
pub use self::stored::has_result_summary;
pub use self::task::TaskOutput;
pub use self::withheld::Withheld;
use crate::engine::context::{Action, Context};

/// Runs the due jobs of one party.
pub struct Engine {
    resources: Resources,
    scheduler: Scheduler,
    announcer: Announcer,
    /// The jobs that deal before they have a plan.
    pub open_jobs: OpenJobs,
    early_messages: EarlyMessages,
    /// The large payloads that this party sends in chunks.
    pub offers: Offers,
    stored_jobs: StoredJobs,
    /// The plans that this party abandoned before it started.
    abandoned_plans: BTreeSet<PlanDigest>,
    /// See [`Self::count_rejoining_jobs`].
    rejoining_plans: Option<BTreeSet<PlanDigest>>,
    /// The other jobs that count there: those that the peers had not begun when this party started.
    rejoining_jobs: BTreeSet<JobDigest>,
    /// When [`Self::update_rejoining_jobs`] was first called.
    rejoining_started_at: Timestamp,
}

impl Engine {
    /// Creates an engine without jobs. `spool_keys` must be those of the compiler version, which no segment's ID names.
    pub fn new(
        config: EngineConfig,
        mode: &'static ModeProperties,
        roster: Arc<Roster>,
        (spool_keys, identity): (Arc<PairwiseKeys>, Arc<Identity>),
        stored: &StoredState,
    ) -> Self {
        Self {
            resources: Resources::new(
                config,
                mode,
                roster,
                (spool_keys, identity),
                &stored.spool_files,
            ),
            scheduler: Scheduler::default(),
            announcer: Announcer::default(),
            open_jobs: OpenJobs::default(),
            early_messages: EarlyMessages::default(),
            offers: Offers::default(),
            stored_jobs: StoredJobs::new(stored),
            abandoned_plans: list_abandoned_plans(stored).collect(),
            rejoining_plans: None,
            rejoining_jobs: BTreeSet::new(),
            rejoining_started_at: Timestamp::default(),
        }
    }

    /// Starts a job, or resumes it from the disk. A repeated call can only make the plan decided.
    pub fn start_job(&mut self, context: &mut Context, assignment: Assignment) {
        self.start_job_from(context, assignment, None);
    }

    /// Like [`Self::start_job`]. A preparation takes its `spooled_result` instead of computing it.
    fn start_job_from(
        &mut self,
        context: &mut Context,
        assignment: Assignment,
        spooled_result: Option<Bytes>,
    ) {
        let plan = assignment.plan;
        if self.scheduler.get_job(plan).is_some() {
            return self.update_job(context, plan, |job, _| {
                let known = &mut job.state.assignment;
                known.decided_plan = known.decided_plan.or(assignment.decided_plan);
            });
        }
        let mut job = Job::new(&mut self.resources.extend_context(context), assignment);
        if let Some(data) = spooled_result {
            job.restore_result(&mut self.resources.extend_context(context), data);
        }
        if self.abandoned_plans.contains(&plan) {
            job.state.outcome = OutcomeAgreement::from_record();
        }
        let [first, second] =
            list_snapshot_names(plan).map(|name| self.stored_jobs.remove_snapshot(name));
        match first.or(second) {
            Some(Some(summary))
                if summary.compiler_version == job.state.assignment.compiler_version =>
            {
                job.restore_summary(&summary)
            }
            Some(_) => job.state.commit.start_read(context, plan),
            None => {}
        }
        let job_digest =
            (job.mode.get_pool_mut()).map(|pool| self.open_jobs.hand_over_pool(pool, plan));
        self.scheduler.insert_job(job);
        for digest in job_digest
            .into_iter()
            .map(|job| PlanDigest(job.0))
            .chain([plan])
        {
            self.dispatch_early_messages(context, digest);
        }
        self.update_job(context, plan, |job, context| {
            job.update_members(context, false)
        });
    }

    /// Stops a job or a preparation, and drops what it holds in memory.
    pub(crate) fn stop_job(&mut self, context: &mut Context, plan: PlanDigest) {
        if let Some(mut job) = self.scheduler.remove_job(plan) {
            job.cancel_traffic(&mut self.resources.extend_context(context));
            self.announcer.forget_progress(plan);
            if let Some(pool) = job.mode.get_pool_mut() {
                self.open_jobs.return_pool(pool);
            }
            (self.scheduler).update_admission(&mut self.resources.extend_context(context));
        }
    }

    /// Drops a job from memory, so that [`Self::start_job`] finds it as after a start of the party.
    pub fn unload_job(&mut self, context: &mut Context, plan: PlanDigest) {
        if let Some(job) = self.scheduler.get_job(plan) {
            self.stored_jobs.insert_job(&job.state);
        }
        self.stop_job(context, plan);
        (self.resources.mask_recovery).cancel_requests(|(other, _), _| *other == plan);
    }

    /// Stops a job and deletes what is stored of it, also if it was never started.
    pub fn remove_job(&mut self, context: &mut Context, plan: PlanDigest) {
        self.unload_job(context, plan);
        let slot_count = self.resources.mode.snapshot_slot_count;
        for name in list_snapshot_names(plan).into_iter().take(slot_count) {
            self.stored_jobs.remove_snapshot(name);
            let keys = [get_summary_key(name), get_abandonment_key(name)];
            (context.outbox).write_records(keys.map(|key| (key, None)).into());
            (context.outbox).push_action(Action::DeleteBlob(BlobName::Checkpoint(name)));
        }
    }

    /// Applies the decided `outcome` of `plan`, after [`Self::start_job`].
    pub fn handle_outcome(&mut self, context: &mut Context, plan: PlanDigest, outcome: Outcome) {
        self.update_job(context, plan, |job, context| {
            job.apply_outcome(context, outcome)
        });
    }

    /// Answers an [`EngineEvent::InputNeeded`].
    pub fn provide_input(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        input: InputId,
        shares: Arc<InputShares>,
    ) {
        self.update_job(context, plan, |job, _| {
            if let Some(run) = job.state.phase.get_run_mut() {
                run.executor.provide_input(input, shares);
            }
        });
    }

    /// Abandons `plan` if it cannot go on without the inputs of `banks`, which no party can restore.
    pub fn handle_lost_inputs(&mut self, context: &mut Context, plan: PlanDigest, banks: BankSet) {
        self.update_job(context, plan, |job, context| {
            job.handle_lost_inputs(context, banks)
        });
    }

    /// Asks for an [`EngineEvent::SharesReady`] with all views, behind the work of all running jobs.
    pub fn request_all_shares(&mut self, context: &mut Context, plan: PlanDigest) {
        self.update_job(context, plan, |job, _| job.state.commit.queue_release(None));
    }

    /// Asks for an [`EngineEvent::SharesReady`] as soon as the result is durable at this party.
    pub fn request_release(&mut self, context: &mut Context, plan: PlanDigest, view: usize) {
        // Parties that lack the result, or hold that of another attempt, learn of this one.
        self.announcer.forget_progress(plan);
        let is_background_repair = |plan| {
            (self.scheduler.get_job(plan)).is_some_and(|job| job.is_background_repair(context))
        };
        let is_promoted = is_background_repair(plan);
        if is_promoted {
            // These requests are answered last, and would fill the windows until their timeouts.
            (self.resources.catch_up).cancel_requests(|key, _| is_background_repair(key.0));
            // Their delays say nothing about an answer that overtakes them.
            self.resources.catch_up.reset_timeouts();
        }
        self.update_job(context, plan, |job, _| {
            job.state.commit.queue_release(Some(view))
        });
        if is_promoted {
            // A peer ranks its answer by this report, so that must precede the next request.
            let peers = context.peers;
            self.send_progress(context, peers, &[plan]);
        }
    }

    /// Returns the public digest of the PRSS keys of `plan`.
    pub fn get_key_digest(&self, plan: PlanDigest) -> Option<Digest> {
        let job = self.scheduler.get_job(plan)?;
        job.state.assignment.get_key_digest()
    }

    /// Returns this party's view of a job that has been started.
    pub fn get_status(&self, context: &Context, plan: PlanDigest) -> Option<RunStatus> {
        let has_quorum = context.responsive_peers.len() + 1 >= self.get_quorum_size();
        Some((self.scheduler.get_job(plan)?).get_status(context.peers, has_quorum))
    }

    /// Like [`Self::get_status`], also for a committed result whose job is not started.
    pub fn get_stored_status(&self, context: &Context, plan: PlanDigest) -> Option<RunStatus> {
        (self.stored_jobs.get_status(plan)).or_else(|| self.get_status(context, plan))
    }

    /// Returns whether this party has stored the result of `plan` that is durable at 2t+1 parties.
    pub fn has_committed_result(&self, plan: PlanDigest) -> bool {
        self.stored_jobs.get_summary(plan).is_some()
            || (self.scheduler.get_job(plan))
                .is_some_and(|job| job.state.commit.is_result_committed())
    }

    /// Reads the stored result of `plan`, so that a corrupted one is replaced. Returns whether the job is started.
    pub fn verify_result(&mut self, context: &mut Context, plan: PlanDigest) -> bool {
        self.update_job(context, plan, |job, context| {
            if job.state.commit.is_settled() {
                job.state.commit.start_read(context, plan);
            }
        });
        self.scheduler.get_job(plan).is_some()
    }

    /// Returns the plans that this party has not started, and of which a peer lacks the committed result.
    pub fn iter_requested_plans(&self) -> impl Iterator<Item = PlanDigest> {
        self.early_messages.iter_requested_plans()
    }

    /// Returns whether the job's status is unknown until its stored snapshot has been read.
    pub fn is_restoring(&self, plan: PlanDigest) -> bool {
        let is_restoring = |job: &Job| job.state.commit.is_restoring() && !job.state.has_failed();
        self.stored_jobs.contains_job(plan)
            || self.scheduler.get_job(plan).is_some_and(is_restoring)
    }

    /// Returns whether peers may have a result of `plan`, which has not ended at this party.
    pub fn may_lack_result(&self, context: &Context, plan: PlanDigest) -> bool {
        self.scheduler.get_job(plan).is_none_or(|job| {
            let list_reports = || job.state.reports.iter_progress(context.peers);
            list_reports().count() <= self.resources.roster.get_parameters().threshold
                || list_reports().any(|(_, peer)| peer.get_result().is_some())
        })
    }

    /// Reports to `peers` that this party has nothing of `plans`. Those at which a job has ended answer with
    /// their progress, and the others announce theirs periodically.
    pub fn query_plans(&self, context: &mut Context, peers: PartySet, plans: &[PlanDigest]) {
        self.send_progress(context, peers, plans);
    }

    /// Returns the plans that peers have mentioned and that this party has not started.
    pub fn iter_reported_plans(&self) -> impl Iterator<Item = (PlanDigest, ReportedState)> {
        self.early_messages.iter_plans(self.get_quorum_size())
    }

    /// Returns the statistics for monitoring.
    pub fn get_statistics(&self) -> EngineStatistics {
        let list_jobs = || self.scheduler.iter_active_jobs().map(|(_, job)| job);
        let admission = self.resources.memory.get_admission();
        EngineStatistics {
            running_job_count: list_jobs()
                .filter(|job| job.state.is_running() && !job.state.assignment.is_preparation())
                .count(),
            admitted_job_count: admission.job_count,
            admitted_bytes: admission.admitted_bytes,
            budgeted_bytes: self.resources.memory.get_used_bytes(),
            buffered_bytes: self.resources.memory.get_buffered_bytes(),
            spool_bytes: self.resources.spool.get_size_bytes(),
            randomness_stock_bytes: list_jobs()
                .filter_map(|job| Some(job.mode.get_pool()?.get_sizes_bytes().0))
                .chain([self.open_jobs.get_pool_bytes()])
                .sum(),
            ..self.resources.statistics.clone()
        }
    }

    /// Returns the parties whose shares t+1 parties have found wrong.
    pub fn get_faulty_parties(&self) -> PartySet {
        self.resources.faults.get_faulty_parties()
    }

    /// Returns the current attempt of `plan`, and the segment that it has consumed last.
    pub fn get_consumed_segment(&self, plan: PlanDigest) -> Option<(u32, SegmentId)> {
        let job = self.scheduler.get_job(plan)?;
        Some((job.state.attempt.0, job.mode.get_consumed_segment()?))
    }

    /// Returns the next event for the directory.
    pub fn poll_event(&mut self) -> Option<EngineEvent> {
        self.resources.events.pop_front()
    }

    /// Keeps this party out of new jobs until `time`, while the others are a quorum without it.
    pub fn reserve_link_until(&mut self, context: &Context, time: Timestamp) {
        (self.resources.health).suspect_until(PartySet::from_iter([context.party]), time);
    }

    /// Ends [`Self::reserve_link_until`]. A slow disk renews the suspicion at the next tick.
    pub fn release_link(&mut self, context: &Context) {
        self.resources.health.end_suspicion(context.party);
    }

    /// Returns the parties that have recently delayed a job, which may include this one.
    pub fn get_slow_parties(&self, now: Timestamp) -> PartySet {
        self.resources.health.get_slow_parties(now)
    }

    /// Panics if the state of the engine contradicts itself.
    pub fn check_invariants(&self) {
        self.scheduler.check_invariants();
    }

    fn get_quorum_size(&self) -> usize {
        self.resources.roster.get_parameters().get_quorum_size()
    }

    /// Applies `change` to a job, if it exists, and starts what has become possible.
    fn update_job(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        change: impl FnOnce(&mut Job, &mut JobContext),
    ) {
        (self.scheduler).update_job(&mut self.resources.extend_context(context), plan, change);
    }
}
