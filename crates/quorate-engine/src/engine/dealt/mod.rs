//! Dealt randomness. `docs/design/dealing.md` describes the protocol.
//!
//! A party takes each stage's segment from the job's `pool`, chooses the snapshot to continue from
//! (`handoff`), completes a peer's snapshot with its own masks (`masks`), and starts another attempt
//! when too few parties can use the current segment (`epoch`).

mod epoch;
mod handoff;
mod masks;
mod pool;
mod slots;
mod source;

use std::sync::Arc;
use std::time::Duration;

use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::machine::BitShares;
use quorate_evaluation::dealing::SegmentId;
use quorate_evaluation::evaluation::{JobRandomness, SegmentLayout};
use quorate_types::ids::{JobDigest, PartySet};
use quorate_types::time::TICK_INTERVAL;

use self::epoch::Epochs;
use self::handoff::{Handoff, find_viable_result};
use self::masks::MaskServer;
pub(crate) use self::masks::{MaskChunk, RecoveryBody, RecoveryOutput, cancel_mask_pieces};
pub use self::pool::PoolBody;
use self::pool::{Consumer, Forecast, MAX_STAGE_COUNT, forecast_stages};
pub(crate) use self::pool::{Decision, OpenJobs, PoolOutput, SegmentPool};
pub use self::source::DealtSource;
use super::error::AttemptError;
use super::job::JobState;
use super::mode::{ModeEvent, ModeProperties, RandomnessMode, Transition};
use super::progress::{Position, Readiness};
use super::resources::JobContext;
use super::task::SnapshotSource;
use crate::engine::context::Context;

/// The constants of dealt randomness.
pub const PROPERTIES: ModeProperties = ModeProperties {
    always_has_epochs: true,
    keeps_masks: false,
    snapshot_slot_count: 2,
    // A member may lack the masks of a stage.
    always_relays: true,
    // A job that yields keeps its segments in memory.
    interleaves_jobs: false,
    // This keeps the rate of messages constant as the cluster grows.
    layer_announcement_interval: Duration::from_millis(5),
    bit_shares: BitShares::Bytes,
};

/// The state of a job that only dealt randomness needs.
pub(crate) struct DealtMode {
    pool: SegmentPool,
    epochs: Epochs,
    handoff: Handoff,
    server: MaskServer,
    supply: Supply,
}

/// What the current attempt has taken from the pool.
#[derive(Default)]
struct Supply {
    /// Whether the executor has a stage whose segment is not ready.
    lacks_segment: bool,
    /// The stage from which the demands were last forecast.
    forecast_index: Option<u32>,
    /// The pool's lane count at that time.
    forecast_lane_count: Option<usize>,
    consumed_segment: Option<SegmentId>,
}

impl DealtMode {
    /// Creates the state of a plan of the job with the digest `job`.
    pub(crate) fn new(keys: Arc<PairwiseKeys>, job: JobDigest) -> Self {
        Self {
            pool: SegmentPool::new(job, keys),
            epochs: Epochs::default(),
            handoff: Handoff::default(),
            server: MaskServer::default(),
            supply: Supply::default(),
        }
    }

    fn handle_tick(
        &mut self,
        context: &mut JobContext,
        job: &JobState,
        is_first: bool,
    ) -> Option<Transition> {
        self.handoff.invalidate_target();
        self.handoff.collect_masks(context, job, &self.pool);
        if let Some(run) = job.phase.get_run() {
            if self.supply.lacks_segment && run.executor.is_loading() {
                context.engine.statistics.randomness_wait_ms += TICK_INTERVAL.as_millis() as u64;
            }
            self.pool.handle_tick(context);
        }
        self.epochs.set_blocked(self.is_blocked(context, job));
        let attempt = self.epochs.handle_tick(
            context,
            job,
            &self.pool,
            self.handoff.get_target(),
            is_first,
        );
        attempt.map(Transition::Restart)
    }

    /// Returns whether this party keeps up with the job, and has everything claimed that only a dealer could send.
    /// A party that a smaller `committee_size` leaves out needs only the bundles.
    fn can_compute(&self, context: &JobContext, job: &JobState) -> bool {
        let Some(run) = job.phase.get_run() else {
            return false;
        };
        let own = job.get_progress(Readiness::Ready);
        let has_bundles = (job.grant.as_ref()).map(|grant| grant.preparation.inputs.is_some());
        if !own.is_member {
            return job.committee.get_serving_members().len() >= job.committee.get_size()
                && has_bundles != Some(false);
        }
        self.supply.consumed_segment.is_some()
            && !self.lacks_base()
            && !self.pool.lacks_claimed_corrections()
            && !own.is_lagging(job.reports.get_leading_layer(context.responsive_peers, own))
            && (has_bundles == Some(true) || !run.executor.get_base().needs_dealers)
    }

    /// Returns whether only another epoch lets this party count toward a quorum.
    fn is_blocked(&self, context: &JobContext, job: &JobState) -> bool {
        if self.handoff.get_target().is_some() {
            return false;
        }
        if !job.is_running() {
            // Too few parties may hold this party's result to extend it to a quorum.
            let lacks_holders =
                !job.commit.is_result_committed() || job.needs_recomputation(context);
            return !job.has_failed()
                && lacks_holders
                && find_viable_result(context, job).is_none();
        }
        let needs_segment = job.assignment.is_decided() && !self.lacks_base();
        self.handoff.is_target_unobtainable() || (needs_segment && self.pool.is_blocked(context))
    }
}

impl RandomnessMode for DealtMode {
    fn handle_event(
        &mut self,
        context: &mut JobContext,
        job: &mut JobState,
        event: ModeEvent,
    ) -> Option<Transition> {
        let (handoff, pool) = (&mut self.handoff, &self.pool);
        match event {
            ModeEvent::Tick { is_first } => {
                // A restarted peer cannot rejoin a queued job, so it must not wait for that.
                job.has_joined = !job.is_queued(context.now)
                    && (job.has_joined || self.can_compute(context, job));
                return self.handle_tick(context, job, is_first);
            }
            ModeEvent::EpochEnding => self.epochs.count_change(context, job),
            ModeEvent::RunChanged => {
                self.epochs.reset_attempt(job);
                self.supply = Supply::default();
            }
            ModeEvent::PeerSnapshotsChanged => handoff.invalidate_target(),
            ModeEvent::Snapshot(source, attempt, certified) => {
                handoff.invalidate_target();
                if let SnapshotSource::Peer(peer) = source {
                    handoff.add_public_part(context, job, pool, peer, *certified?);
                } else if source == SnapshotSource::OwnExecution
                    && attempt == job.attempt
                    && job.is_running()
                {
                    let Some(certified) = certified else {
                        return Some(Transition::Retry(AttemptError::WrongMasks));
                    };
                    let previous = job.commit.get_certified().filter(|own| !own.is_result);
                    let is_new = Some(certified.snapshot.position) > previous;
                    return is_new.then_some(Transition::Adopt(source, certified));
                }
            }
            ModeEvent::Adopted(position) => {
                self.epochs.accept_base();
                handoff.record_adoption(context, job, position);
            }
            ModeEvent::Decision(decision) => {
                handoff.invalidate_target();
                // A base is for the decided plan only.
                job.assignment.decided_plan?;
                self.epochs.record_decision(&decision);
                return Some(Transition::Follow(decision.get_attempt()));
            }
            ModeEvent::RecoveryMessage(peer, RecoveryBody::RequestMask(request), _) => {
                self.server.queue_request(peer, request)
            }
            ModeEvent::RecoveryMessage(peer, RecoveryBody::CancelMask(request), _) => {
                (self.server).cancel_request(context, job.assignment.plan, (peer, request))
            }
            ModeEvent::RecoveryMessage(peer, RecoveryBody::MaskPiece(request), piece) => {
                let sharing = (pool.get_keys(), handoff.get_pending_field());
                let chunk = masks::add_mask_piece(context, job, sharing, (peer, request), piece)?;
                handoff.record_arrival(chunk);
            }
            ModeEvent::RecoveryOutput(output) => {
                let (peer, certified) = handoff.handle_output(context, job, output)?;
                return (self.epochs).check_adoption(job, SnapshotSource::Peer(peer), certified);
            }
        }
        None
    }

    fn find_target(&self, _: &Context, _: &JobState) -> Option<Position> {
        self.handoff.get_target()
    }

    fn find_snapshot_sources(&self, context: &Context, job: &JobState) -> PartySet {
        self.handoff.find_sources(context, job)
    }

    /// While no party reports a snapshot, the base can only be the inputs, so the first segments are
    /// dealt during its decision.
    fn may_execute(&self, context: &Context, job: &JobState) -> bool {
        !self.lacks_base() || job.list_all_positions(context).next().is_none()
    }

    fn lacks_base(&self) -> bool {
        self.epochs.lacks_base()
    }

    fn get_readiness(&self, job: &JobState) -> Readiness {
        self.epochs.get_readiness(job)
    }

    fn poll_transition(
        &mut self,
        context: &mut JobContext,
        job: &mut JobState,
    ) -> Option<Transition> {
        if job.is_running() && job.attempt < self.pool.get_open_attempt() {
            return Some(Transition::Follow(self.pool.get_open_attempt()));
        }
        let certified = self.handoff.update_target(context, job, &mut self.epochs)?;
        (self.epochs).check_adoption(job, SnapshotSource::OwnExecution, certified)
    }

    fn supply_masks(
        &mut self,
        context: &mut JobContext,
        job: &mut JobState,
    ) -> Result<(), AttemptError> {
        let (lacks_base, pool, supply) = (self.lacks_base(), &mut self.pool, &mut self.supply);
        self.server.serve_requests(context, job, pool.get_keys());
        let (rank, assignment) = (job.get_channel().get_rank(), &job.assignment);
        let Some(executor) = job.phase.get_run_mut().map(|run| &mut run.executor) else {
            pool.clear(context);
            return Ok(());
        };
        // An undecided base is probably this party's latest snapshot, so dealing overlaps the decision.
        let latest = (job.commit.get_cache().map(|cache| &cache.snapshot)).filter(|_| lacks_base);
        let base = latest.unwrap_or(executor.get_base()).clone();
        let stage_index = base.checkpoint.revealed.len() as u32;
        if stage_index >= MAX_STAGE_COUNT {
            return Err(AttemptError::from_evaluation("it has too many stages"));
        }
        let stage = (executor.get_stage()).filter(|_| !lacks_base && !executor.has_randomness());
        let awaited_forecast = stage.map(|stage| Forecast::from_stage(stage));
        if let Some(forecast) = awaited_forecast {
            pool.set_forecast(stage_index, forecast);
        }
        let consumer = Consumer {
            attempt: job.attempt,
            stage_index,
            rank,
            // A job without a base has no stage to be admitted for, and keeps its admission.
            is_admitted: job.is_admitted || (lacks_base && pool.is_admitted()),
            lacks_base,
            may_claim: assignment.is_decided() || job.attempt == pool.get_open_attempt(),
            members: job.committee.get_receivers(),
            lagging_parties: (context.peers | PartySet::from_iter([context.party]))
                - job.committee.get_serving_members(),
            handoff_stages: self.handoff.list_needed_stages(),
            limit_bytes: None,
        };
        pool.advance_state(context, consumer);
        let is_exact =
            pool.is_forecast_exact(stage_index) && pool.is_forecast_exact(stage_index + 1);
        let lacks_dealers = assignment.lacks_dealers(&base);
        if (executor.get_stage().is_some() || pool.is_admitted())
            && (pool.lane_count.is_some() || !lacks_dealers)
            && (supply.forecast_lane_count != pool.lane_count
                || (supply.forecast_index).is_none_or(|index| index != stage_index && !is_exact))
        {
            (supply.forecast_index, supply.forecast_lane_count) =
                (Some(stage_index), pool.lane_count);
            let (program, revealed) =
                (assignment.program.clone(), base.checkpoint.revealed.clone());
            let mut program_context = assignment.get_program_context(&base);
            if let Some(lane_count) = pool.lane_count.filter(|_| lacks_dealers) {
                program_context.set_lane_count(lane_count);
            }
            pool.start_forecast(context, move || {
                forecast_stages(&program, &program_context, revealed)
            });
        }
        // A claim names no plan. Only the decided one consumes segments, once the job is bound to it.
        let is_unbound = assignment.is_decided() && !pool.may_consume(assignment.plan);
        let segment = (awaited_forecast.filter(|_| !is_unbound))
            .and_then(|forecast| pool.find_segment(stage_index, forecast.demand));
        supply.lacks_segment = awaited_forecast.is_some() && segment.is_none();
        if let (Some((id, segment)), Some(stage), Some(decided_plan)) =
            (segment, stage, &assignment.decided_plan)
        {
            let (plan, masks) = (assignment.plan, base.masks.clone());
            let segment = segment.release_value(decided_plan);
            let shares = Some((SegmentLayout::new(stage), segment));
            let randomness = JobRandomness::with_dealt_shares(plan, job.attempt, masks, shares);
            executor.set_randomness(id, randomness);
            tracing::debug!(?plan, stage_index, id.generation, "segment consumed");
            supply.consumed_segment = Some(id);
        }
        Ok(())
    }

    fn get_consumed_segment(&self) -> Option<SegmentId> {
        self.supply.consumed_segment
    }

    fn get_pool(&self) -> Option<&SegmentPool> {
        Some(&self.pool)
    }

    fn get_pool_mut(&mut self) -> Option<&mut SegmentPool> {
        Some(&mut self.pool)
    }
}
