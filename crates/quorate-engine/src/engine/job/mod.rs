//! One job at one party.
//!
//! [`Job`] connects the components in its [`JobState`] with a [`RandomnessMode`]. `events` passes
//! events to them, `transitions` changes the attempt and the phase, and this file has the queries.

mod activity;
mod catch_up;
mod certifier;
mod channel;
mod coding;
mod commit;
mod committee;
mod events;
mod executor;
mod layers;
mod openings;
mod preparation;
mod reopening;
mod reports;
mod run;
mod state;
mod transitions;

use std::time::Duration;

use quorate_circuit::Phase;
use quorate_types::ids::PartySet;

pub(crate) use self::commit::{Summary, get_summary_key};
pub use self::preparation::PreparationGrant;
pub(crate) use self::reports::PeerReports;
pub(crate) use self::state::JobState;
use super::memory::MemoryDemand;
use super::mode::RandomnessMode;
use super::progress::{Progress, Readiness};
use super::resources::JobContext;
use super::snapshot::Snapshot;
use super::{Assignment, Attempt, RunState, RunStatus};
use crate::engine::context::Context;
use crate::job_order::compute_size_delay;
use crate::preparation::AttemptState;

/// The most that one job adds to the backlog, so that a few long lists are none.
const MAX_JOB_BACKLOG: Duration = Duration::from_secs(1);

/// One plan or one preparation.
pub(crate) struct Job {
    pub state: JobState,
    pub mode: Box<dyn RandomnessMode>,
}

impl Job {
    /// Creates a job that starts from its inputs.
    pub(crate) fn new(context: &mut JobContext, assignment: Assignment) -> Self {
        Self {
            mode: assignment.randomness.create_mode(),
            state: JobState::new(context, assignment),
        }
    }

    /// Returns what the peers are told about this job.
    pub(crate) fn get_progress(&self) -> Progress {
        (self.state).get_progress(self.mode.get_readiness(&self.state))
    }

    /// Returns this party's view of the job.
    pub(crate) fn get_status(&self, peers: PartySet, has_quorum: bool) -> RunStatus {
        let (state, finished_at) = (&self.state, self.state.commit.get_finished_at());
        let leading_layer = state.reports.get_leading_layer(peers, self.get_progress());
        let possible_bases = (state.list_own_positions()).filter(|_| self.mode.lacks_base());
        // With PRSS the job resumes from its committed snapshot once any holder can read it.
        let committed_layer = state.commit.get_committed_layer();
        let min_layer = committed_layer * u32::from(!state.reports.is_dealt());
        RunStatus {
            state: match state.outcome.get_failure() {
                Some(cause) => RunState::Failed(cause.to_owned()),
                None if finished_at.is_some() => RunState::Finished,
                None if has_quorum => RunState::Running,
                None => RunState::Paused,
            },
            layer: (possible_bases.map(|base| base.layer))
                .fold(leading_layer.max(min_layer), u32::max),
            committed_layer,
            committee: state.committee.get_serving_members(),
            handoff_counts: state.committee.get_handoff_counts(),
            finished_at,
        }
    }

    /// Returns whether the job needs neither ticks nor periodic announcements.
    pub(crate) fn is_idle(&self, context: &Context) -> bool {
        let state = &self.state;
        // Only an active job gets the outcome of a write. A read can commit the result meanwhile.
        if state.commit.has_pending_write() {
            return false;
        }
        if state.outcome.get_failure().is_some() {
            return true;
        }
        // A stored result can become committed after this party has started the next epoch.
        !state.is_running()
            && (state.assignment.is_preparation() || state.commit.is_settled())
            && !self.is_superseded(context)
            && !state.needs_recomputation(context)
            // Only a tick ends this state.
            && self.mode.get_readiness(state) != Readiness::Blocked
    }

    /// Returns whether the job only repairs a result for which no recipient waits.
    pub(crate) fn is_background_repair(&self, context: &Context) -> bool {
        self.state.is_repair(context) && !self.state.commit.is_awaited()
    }

    /// Returns whether the job needs `layer` now or next. Faster members send the next layer before
    /// this party has opened the current one.
    pub(crate) fn is_waiting_for(&self, layer: u32) -> bool {
        let run = self.state.phase.get_run();
        self.state.is_admitted
            && run.is_some_and(|run| layer.wrapping_sub(run.get_opened_count()) <= 1)
    }

    /// Returns whether a responsive peer has a snapshot that this party lacks.
    pub(crate) fn needs_snapshot(&self, context: &Context) -> bool {
        !self.state.is_verifying_snapshot
            && !(self.mode.find_snapshot_sources(context, &self.state)).is_empty()
    }

    /// Returns whether the job is in `attempt`, and lacks the value of `layer`.
    pub(crate) fn needs_value(&self, attempt: Attempt, layer: u32) -> bool {
        let run = self.state.phase.get_run();
        attempt == self.state.attempt
            && run.is_some_and(|run| {
                layer >= run.get_opened_count()
                    && run.openings.get_layers().get_value(layer).is_none()
            })
    }

    /// Returns the size of the retained pieces, values and corrections.
    pub(crate) fn get_buffered_bytes(&self) -> usize {
        (self.state.phase.get_run()).map_or(0, |run| run.openings.get_size_bytes())
            + (self.mode.get_pool()).map_or(0, |pool| pool.get_sizes_bytes().1)
    }

    /// Returns what a due job adds to the backlog: its size, as the job order counts it.
    pub(crate) fn estimate_backlog(&self) -> Duration {
        let assignment = &self.state.assignment;
        match self.state.is_running() && !assignment.is_preparation() {
            true => compute_size_delay(&assignment.program).min(MAX_JOB_BACKLOG),
            false => Duration::ZERO,
        }
    }

    /// Returns the size of the job's checkpoint and segments, which a preemption does not free. The
    /// size of its preparation covers a checkpoint that has prepared variables.
    pub(crate) fn get_held_bytes(&self) -> usize {
        let base = (self.state.phase.get_run()).map(|run| run.executor.get_base());
        (base.filter(|base| !base.needs_dealers)).map_or(0, |base| base.checkpoint.get_size_bytes())
            + self.get_segment_bytes()
    }

    /// Returns the memory that the job needs to compute, or `None` if it cannot compute.
    pub(crate) fn get_memory_demand(&self, context: &JobContext) -> Option<MemoryDemand> {
        let (state, run) = (&self.state, self.state.phase.get_run()?);
        let lacks_preparation = state.assignment.program_context.phase == Phase::Remainder
            && run.executor.get_base_layer() == 0
            && !run.source.has_prepared_state();
        let position = state.assignment.position;
        let is_waiting = state.commit.is_reading()
            || lacks_preparation
            || context.engine.memory.is_preparation_waiting(position.job);
        let demand = MemoryDemand {
            position,
            size_bytes: run.executor.get_memory_bytes()? + self.get_reserved_bytes(),
            is_evaluating: run.executor.is_evaluating(),
        };
        let is_skipped = !demand.is_evaluating && self.is_superseded(context);
        (state.committee.is_member() && !is_waiting && !is_skipped).then_some(demand)
    }

    /// Admits or preempts the job.
    pub(crate) fn set_admitted(&mut self, context: &mut JobContext, is_admitted: bool) {
        self.state.is_admitted = is_admitted;
        let (channel, mut demand) = (self.state.get_channel(), None);
        match self.state.phase.get_run_mut() {
            Some(run) if is_admitted => {
                demand = run.executor.get_demand(channel, channel.base_layer)
            }
            Some(run) => run.executor.preempt_stage(context),
            None => {}
        }
        context.engine.link_load.set_layer(channel.plan, demand);
    }

    /// Returns where this due job stands, unless it has no further use for a preparation.
    pub(crate) fn get_attempt_state(&self, context: &Context) -> Option<AttemptState> {
        let (state, base) = (&self.state, self.state.phase.get_run()?.executor.get_base());
        let is_shuffled = |base: &Snapshot| base.position.layer > 0 && !base.needs_dealers;
        let is_certified = (state.commit.get_cache()).is_some_and(|own| is_shuffled(&own.snapshot));
        let is_reader = state.assignment.needs_dealers
            && !state.assignment.is_preparation()
            && !state.is_repair(context);
        (is_reader && !(is_shuffled(base) && is_certified)).then(|| AttemptState {
            attempt: state.attempt.0,
            preparation: base.preparation,
            // Masks that are derived in a preparation have one attempt. A retry replaces a
            // corrupted bundle.
            first_reusable_attempt: match state.assignment.program_context.phase {
                Phase::Remainder => state.attempt.0,
                _ => state.numbering.get_first_epoch(state.attempt).0,
            },
            is_restoring: state.commit.is_reading()
                || self.is_superseded(context)
                || (self.mode.lacks_base() && !self.mode.may_execute(context, state)),
        })
    }

    /// Returns the size of the segments and corrections that the job holds.
    pub(crate) fn get_segment_bytes(&self) -> usize {
        let sizes = self.mode.get_pool().map(|pool| pool.get_sizes_bytes());
        sizes.map_or(0, |(ready_bytes, correction_bytes)| {
            ready_bytes + correction_bytes
        })
    }

    /// Returns the size of the segments that the admitted job deals, including those that it holds.
    pub(crate) fn get_reserved_bytes(&self) -> usize {
        (self.mode.get_pool()).map_or(0, |pool| pool.get_reserved_bytes())
    }

    /// Returns whether a snapshot of the peers replaces this party's own work.
    pub(crate) fn is_superseded(&self, context: &Context) -> bool {
        self.mode.find_target(context, &self.state).is_some()
    }
}
