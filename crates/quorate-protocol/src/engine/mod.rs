//! Job execution: openings, checkpoints, commit and handoff.
//!
//! This file starts and removes jobs. `dispatch` passes events to them, and `scheduling` holds what
//! concerns all jobs together.

mod api;
mod catch_up;
mod certificate;
mod config;
mod corroboration;
mod dispatch;
mod early;
mod error;
mod health;
mod job;
mod latency;
mod message;
mod opening;
mod outcome;
mod preparation;
mod progress;
mod queries;
mod round;
mod scheduling;
mod shared;
mod snapshot;
mod stock;
mod task;
mod wire_form;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quorate_circuit::stage::InputId;

pub use self::api::{
    Assignment, EngineEvent, EngineStatistics, OpenJob, RandomnessSource, RunState, RunStatus,
};
use self::catch_up::CatchUpBudget;
pub use self::config::EngineConfig;
use self::early::EarlyMessages;
use self::health::PeerHealth;
pub use self::job::{DealtBody, PreparationGrant, list_snapshot_names};
use self::job::{Job, Summary, get_summary_key};
use self::latency::LatencyMatrix;
pub use self::message::{Body, LayerHeader, Message, PieceKind};
pub use self::outcome::Outcome;
use self::outcome::{OutcomeAgreement, get_abandonment_key, list_abandoned_plans};
pub use self::queries::ReportedState;
use self::shared::Shared;
use self::stock::OpenJobs;
pub use self::stock::StockBody;
pub use self::task::TaskOutput;
use self::wire_form::LinkLoad;
use crate::action::Action;
use crate::context::Context;
use crate::dealing::{RecoveryRequests, SegmentId};
use crate::evaluation::InputShares;
use crate::identity::Identity;
use crate::ids::{Digest, PartySet};
use crate::peers::Relaying;
use crate::roster::Roster;
use crate::storage::{BlobName, StoredState};
use crate::time::Timestamp;

/// Runs the due jobs of one party.
pub struct Engine {
    shared: Shared,
    jobs: BTreeMap<Digest, Job>,
    /// The jobs that are not idle.
    active_jobs: BTreeSet<Digest>,
    /// The snapshots found at start whose jobs have not been assigned yet.
    stored_jobs: BTreeMap<Digest, Option<Summary>>,
    /// The plans that this party abandoned before it started.
    abandoned_plans: BTreeSet<Digest>,
    open_jobs: OpenJobs,
    early_messages: EarlyMessages,
    announced_suspects: PartySet,
    next_full_announcement_at: Timestamp,
    next_layer_announcement_at: Timestamp,
}

impl Engine {
    /// Creates an engine without jobs.
    pub fn new(
        config: EngineConfig,
        roster: Arc<Roster>,
        identity: Arc<Identity>,
        stored: &StoredState,
    ) -> Self {
        let parameters = roster.get_parameters();
        let party_count = parameters.party_count;
        let stored_jobs = stored.blobs.iter().filter_map(|name| {
            let BlobName::Checkpoint(plan) = *name else {
                return None;
            };
            let names = list_snapshot_names(plan);
            let record = names
                .into_iter()
                .find_map(|name| stored.records.get(&get_summary_key(name)));
            Some((
                plan,
                record.and_then(|record| postcard::from_bytes(record).ok()),
            ))
        });
        Self {
            shared: Shared {
                committee_size: config
                    .committee_size
                    .unwrap_or(party_count)
                    .clamp(parameters.get_quorum_size(), party_count),
                events: VecDeque::new(),
                health: PeerHealth::new(party_count, parameters.threshold),
                catch_up: CatchUpBudget::new(party_count, config.catch_up_window_bytes),
                mask_recovery: RecoveryRequests::new(parameters, config.catch_up_window_bytes),
                statistics: EngineStatistics::default(),
                preparation_count: 0,
                prepared_masks: Vec::new(),
                execution_count: 0,
                relaying: Relaying::default(),
                latencies: LatencyMatrix::new(party_count),
                link_load: LinkLoad::default(),
                config,
                roster,
                identity,
                parameters,
            },
            jobs: BTreeMap::new(),
            active_jobs: BTreeSet::new(),
            stored_jobs: stored_jobs.collect(),
            abandoned_plans: list_abandoned_plans(stored).collect(),
            open_jobs: OpenJobs::default(),
            early_messages: EarlyMessages::default(),
            announced_suspects: PartySet::default(),
            next_full_announcement_at: Timestamp::default(),
            next_layer_announcement_at: Timestamp::default(),
        }
    }

    /// Starts a job, or resumes it from the disk. A repeated call can only make the plan final.
    pub fn start_job(&mut self, context: &mut Context, assignment: Assignment) {
        let plan = assignment.plan;
        if self.jobs.contains_key(&plan) {
            self.update_job(context, plan, |job, _, _| {
                job.assignment.is_final |= assignment.is_final
            });
            return;
        }
        self.shared.preparation_count += usize::from(assignment.is_preparation());
        let mut job = Job::new(context, &mut self.shared, assignment);
        if self.abandoned_plans.contains(&plan) {
            job.outcome = OutcomeAgreement::from_record();
        }
        let [first, second] = list_snapshot_names(plan).map(|name| self.stored_jobs.remove(&name));
        match first.or(second) {
            Some(Some(summary)) => job.restore_summary(summary),
            Some(None) => job.read_snapshot(context),
            None => {}
        }
        let job_digest =
            (job.get_stock_mut()).map(|stock| self.open_jobs.hand_over_stock(stock, plan));
        self.jobs.insert(plan, job);
        for digest in job_digest.into_iter().chain([plan]) {
            self.dispatch_early_messages(context, digest);
        }
        let healthy_parties = self.shared.health.get_healthy_parties(context);
        self.update_job(context, plan, |job, context, shared| {
            job.update_committee(context, shared, healthy_parties, false)
        });
    }

    /// Stops a job and deletes what is stored of it, also if it was never started.
    pub fn remove_job(&mut self, context: &mut Context, plan: Digest) {
        self.stop_job(context, plan);
        self.shared
            .mask_recovery
            .cancel_requests(|(other, _)| *other == plan);
        let slot_count = 1 + usize::from(self.shared.parameters.is_dealt);
        for name in list_snapshot_names(plan).into_iter().take(slot_count) {
            self.stored_jobs.remove(&name);
            let keys = [get_summary_key(name), get_abandonment_key(name)];
            (context.outbox).write_records(keys.map(|key| (key, None)).into());
            context
                .outbox
                .push_action(Action::DeleteBlob(BlobName::Checkpoint(name)));
        }
    }

    /// Applies the `value` of the outcome register of the decided `plan`, after [`Self::start_job`].
    pub fn handle_outcome(&mut self, context: &mut Context, plan: Digest, value: &[u8]) {
        let Ok(outcome) = postcard::from_bytes(value) else {
            return tracing::error!(?plan, "the value of the outcome register does not decode");
        };
        self.update_job(context, plan, |job, context, shared| {
            job.apply_outcome(context, shared, outcome)
        });
    }

    /// Answers an [`EngineEvent::InputNeeded`].
    pub fn provide_input(
        &mut self,
        context: &mut Context,
        plan: Digest,
        input: InputId,
        shares: Arc<InputShares>,
    ) {
        self.update_job(context, plan, |job, _, _| job.provide_input(input, shares));
    }

    /// Asks for an [`EngineEvent::ReleaseReady`] as soon as the result is durable at this party.
    pub fn request_release(
        &mut self,
        context: &mut Context,
        plan: Digest,
        view: usize,
        token: u64,
    ) {
        self.update_job(context, plan, |job, _, _| job.request_release(view, token));
    }

    /// Returns this party's view of a job that has been started.
    pub fn get_status(&self, context: &Context, plan: Digest) -> Option<RunStatus> {
        Some(self.jobs.get(&plan)?.get_status(context, &self.shared))
    }

    /// Returns whether the job's status is unknown until its stored snapshot has been read.
    pub fn is_restoring(&self, plan: Digest) -> bool {
        (list_snapshot_names(plan).iter()).any(|name| self.stored_jobs.contains_key(name))
            || self.jobs.get(&plan).is_some_and(Job::is_restoring)
    }

    /// Returns the statistics for monitoring.
    pub fn get_statistics(&self) -> EngineStatistics {
        let running_jobs = self
            .active_jobs
            .iter()
            .map(|plan| &self.jobs[plan])
            .filter(|job| job.is_running() && !job.assignment.is_preparation());
        EngineStatistics {
            running_job_count: running_jobs.count(),
            randomness_stock_bytes: (self.active_jobs.iter())
                .map(|plan| self.jobs[plan].get_stock_sizes_bytes().0)
                .chain([self.open_jobs.get_stock_bytes()])
                .sum(),
            ..self.shared.statistics.clone()
        }
    }

    /// Returns the current attempt of `plan`, and the segment that it has consumed last.
    pub fn get_consumed_segment(&self, plan: Digest) -> Option<(u32, SegmentId)> {
        self.jobs.get(&plan)?.get_consumed_segment()
    }

    /// Returns the part of the memory budget that neither admitted jobs nor prepared masks need.
    pub fn get_free_budget_bytes(&self) -> usize {
        let shared = &self.shared;
        (shared.config.memory_budget_bytes)
            .saturating_sub(shared.statistics.admitted_bytes + shared.count_prepared_mask_bytes())
    }

    /// Returns the next event for the directory.
    pub fn poll_event(&mut self) -> Option<EngineEvent> {
        self.shared.events.pop_front()
    }

    /// Sets where messages need a relay.
    pub fn set_relaying(&mut self, relaying: Relaying) {
        self.shared.relaying = relaying;
    }

    /// Sets the measured round-trip time to each party.
    pub fn set_round_trip_times(&mut self, round_trip_times: Vec<Option<Duration>>) {
        self.shared.latencies.set_measured(round_trip_times);
    }

    /// Applies `change` to a job, if it exists, and starts what has become possible.
    fn update_job(
        &mut self,
        context: &mut Context,
        plan: Digest,
        change: impl FnOnce(&mut Job, &mut Context, &mut Shared),
    ) {
        let Some(job) = self.jobs.get_mut(&plan) else {
            return;
        };
        let memory_demand_bytes = job.get_memory_demand_bytes(context);
        change(job, context, &mut self.shared);
        job.advance_state(context, &mut self.shared);
        if !job.is_idle(context) {
            self.active_jobs.insert(plan);
        }
        if job.get_memory_demand_bytes(context) != memory_demand_bytes {
            self.update_admission(context);
        }
        self.advance_preparation(context, plan);
    }

    /// Stops a job or a preparation, and drops what it holds in memory.
    pub fn stop_job(&mut self, context: &mut Context, plan: Digest) {
        if let Some(mut job) = self.jobs.remove(&plan) {
            job.stop_run(context, &mut self.shared);
            self.active_jobs.remove(&plan);
            self.shared.preparation_count -= usize::from(job.assignment.is_preparation());
            if let Some(stock) = job.into_stock() {
                self.open_jobs.return_stock(stock);
            }
        }
    }

    /// Returns the jobs that are not idle, by rank.
    fn get_active_plans(&self) -> Vec<Digest> {
        let mut plans: Vec<_> = self.active_jobs.iter().copied().collect();
        plans.sort_by_cached_key(|plan| self.jobs[plan].get_rank());
        plans
    }
}
