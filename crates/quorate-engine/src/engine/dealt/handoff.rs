//! Which snapshot a party continues from, and how it comes to hold it.
//!
//! A party *holds* a snapshot if it has the public part and its own shares of the masks. The public
//! part comes from any one peer, and `masks` supplies the rest.

use std::collections::{BTreeMap, BTreeSet};

use quorate_math::Field;
use quorate_types::ids::{PartyId, PartySet};

use super::epoch::{Base, Epochs, find_probable_base};
use super::masks::{MaskChunk, MaskCollector, RecoveryOutput, cancel_mask_pieces};
use super::pool::SegmentPool;
use crate::engine::context::Context;
use crate::engine::job::JobState;
use crate::engine::progress::{Position, Progress, Readiness};
use crate::engine::resources::JobContext;
use crate::engine::snapshot::CertifiedSnapshot;

/// The acquisition of a snapshot that this party has not computed in its current run.
#[derive(Default)]
pub(crate) struct Handoff {
    target: Target,
    /// Whether the target may have changed since it was selected. Every tick sets it.
    is_invalidated: bool,
    /// The base that the attempt will probably get. It is collected during the decision.
    probable_base: Option<Position>,
    pending: Option<PendingSnapshot>,
    collector: MaskCollector,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Target {
    #[default]
    None,
    Snapshot(Position),
    /// The party needs a snapshot that too few responsive parties hold.
    Unobtainable,
}

/// The public part of a snapshot whose masks this party is collecting.
struct PendingSnapshot {
    certified: CertifiedSnapshot,
    source: PartyId,
    /// The stages of this attempt whose segments this party asks their dealers for.
    needed_stages: BTreeSet<u32>,
    phase: MaskPhase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum MaskPhase {
    /// Every mask is in this party's snapshots or segments, or in a segment that can still arrive.
    Local,
    /// Some mask must be recovered from peers.
    Recovering,
    /// That is deferred, because it is expensive and the job has enough members.
    Deferred,
    /// A task checks the masks against the certificate.
    Verifying,
}

impl Handoff {
    pub(crate) fn get_target(&self) -> Option<Position> {
        match self.target {
            Target::Snapshot(position) => Some(position),
            Target::None | Target::Unobtainable => None,
        }
    }

    pub(crate) fn is_target_unobtainable(&self) -> bool {
        self.target == Target::Unobtainable
    }

    /// Makes the next event select the target again.
    pub(crate) fn invalidate_target(&mut self) {
        self.is_invalidated = true;
    }

    /// Returns the stages whose segments the pending snapshot waits for.
    pub(crate) fn list_needed_stages(&self) -> BTreeSet<u32> {
        let pending = (self.pending.iter()).filter(|pending| pending.phase != MaskPhase::Deferred);
        (pending.flat_map(|pending| pending.needed_stages.iter().copied())).collect()
    }

    /// Returns the field of the masks of the pending snapshot.
    pub(crate) fn get_pending_field(&self) -> Option<Field> {
        Some(self.pending.as_ref()?.certified.get_mask_field())
    }

    /// Returns the peers to ask for the public part of the target.
    pub(crate) fn find_sources(&self, context: &Context, job: &JobState) -> PartySet {
        (self.get_target())
            .filter(|&target| self.get_phase(target).is_none() && !job.commit.is_on_disk(target))
            .map_or_else(PartySet::default, |target| {
                find_holders(context, job, target)
            })
    }

    /// Applies a verified snapshot from `source`, which lacks the masks.
    pub(crate) fn add_public_part(
        &mut self,
        context: &mut JobContext,
        job: &JobState,
        pool: &SegmentPool,
        source: PartyId,
        certified: CertifiedSnapshot,
    ) {
        let position = certified.snapshot.position;
        // The sender may have moved on since the request.
        let is_useful = |target: Position| {
            let is_later =
                position.attempt == job.attempt && !target.is_result && position > target;
            target == position || is_later
        };
        if self.get_target().is_some_and(is_useful) && self.get_phase(position).is_none() {
            self.target = Target::Snapshot(position);
            self.pending = Some(PendingSnapshot {
                certified,
                source,
                needed_stages: BTreeSet::new(),
                phase: MaskPhase::Local,
            });
            self.collect_masks(context, job, pool);
        }
    }

    /// Requests the missing masks of the pending snapshot, or completes it.
    pub(crate) fn collect_masks(
        &mut self,
        context: &mut JobContext,
        job: &JobState,
        pool: &SegmentPool,
    ) {
        let pending = self.pending.as_mut();
        let Some(pending) = pending.filter(|pending| pending.phase != MaskPhase::Verifying) else {
            return;
        };
        let (snapshot, quorum_size) = (
            &pending.certified.snapshot,
            context.parameters.get_quorum_size(),
        );
        let (position, sources) = (
            snapshot.position,
            self.collector.find_sources(context, job, pool, snapshot),
        );
        let other_members = (job.committee.get_serving_members()).without_party(context.party);
        let has_slack =
            other_members.len() > quorum_size + (context.engine.committee_size - quorum_size) / 3;
        let is_optional = has_slack && position.attempt == job.attempt && !position.is_result;
        let window_bytes = context.engine.config.catch_up_window_bytes;
        pending.phase = match sources.get_missing_bytes() * (context.parameters.threshold + 1) {
            0 => MaskPhase::Local,
            traffic_bytes if is_optional && traffic_bytes > window_bytes => MaskPhase::Deferred,
            _ => MaskPhase::Recovering,
        };
        let next_stage = (!position.is_result).then_some(snapshot.checkpoint.revealed.len() as u32);
        pending.needed_stages = sources.iter_awaited_stages().chain(next_stage).collect();
        match pending.phase {
            _ if self.target != Target::Snapshot(position) => {}
            MaskPhase::Local if self.probable_base == Some(position) => {}
            MaskPhase::Local if sources.iter_awaited_stages().next().is_none() => {
                pending.phase = MaskPhase::Verifying;
                sources.start_completion(context, job, pending.certified.clone());
            }
            MaskPhase::Recovering => self.collector.request_chunks(
                context,
                job,
                sources,
                find_holders(context, job, position),
            ),
            _ => {}
        }
    }

    /// Records that `chunk` needs no further request.
    pub(crate) fn record_arrival(&mut self, chunk: MaskChunk) {
        self.collector.record_arrival(chunk);
    }

    /// Applies the output of a task. Returns the target and its source once its masks are verified.
    pub(crate) fn handle_output(
        &mut self,
        context: &mut JobContext,
        job: &JobState,
        output: RecoveryOutput,
    ) -> Option<(PartyId, Box<CertifiedSnapshot>)> {
        match output {
            RecoveryOutput::Share(request, share) => {
                context.engine.statistics.recovered_share_bytes += share.len() as u64;
                self.collector.add_share(request, share);
            }
            RecoveryOutput::Completed(position, certified) => {
                self.get_phase(position)?;
                let pending = self.pending.as_mut()?;
                pending.phase = MaskPhase::Local;
                if let Some(certified) = certified {
                    let is_target = self.target == Target::Snapshot(position);
                    return is_target.then_some((pending.source, certified));
                }
                tracing::warn!(plan = ?job.assignment.plan, "the collected masks do not match the certificate");
                self.collector.discard_masks(context);
            }
        }
        None
    }

    /// Selects the target again if it is invalidated. Returns it if this party has it in memory.
    pub(crate) fn update_target(
        &mut self,
        context: &mut JobContext,
        job: &mut JobState,
        epochs: &mut Epochs,
    ) -> Option<Box<CertifiedSnapshot>> {
        if job.commit.is_reading() || !std::mem::take(&mut self.is_invalidated) {
            return None;
        }
        let mut loaded = job.commit.take_loaded_snapshots();
        for own in (loaded.iter()).chain(job.commit.get_cache().map(|cache| &**cache)) {
            epochs.record_own_snapshot(own);
        }
        let base = epochs.get_base(job.attempt).filter(|_| epochs.lacks_base());
        if base.is_some()
            && !job.commit.has_pending_write()
            && let Some(position) = epochs.take_conflicting_position(job.attempt)
        {
            tracing::warn!(plan = ?job.assignment.plan, "this party's snapshot differs from the decided base");
            job.commit
                .delete_snapshot(context, job.assignment.plan, position);
            loaded.retain(|own| own.snapshot.position != position);
        }
        if (self.pending.iter())
            .any(|pending| epochs.is_conflicting(job.attempt, &pending.certified))
        {
            self.reset_state(context, job);
        }
        self.probable_base = (epochs.lacks_base() && base.is_none())
            .then(|| find_probable_base(context, job))
            .flatten()
            .filter(|&base| {
                base.attempt < job.attempt && job.list_own_positions().all(|own| own != base)
            });
        let position = base.and_then(Base::get_position).or(self.probable_base);
        self.target = self.select_target(context, job, position);
        if base == Some(Base::Inputs) {
            epochs.accept_base();
        }
        if self.target == Target::None && self.pending.is_some() {
            self.reset_state(context, job);
        }
        // A committed result that was read on demand is the only snapshot that is not a target.
        let cache = job.commit.get_cache().map(|cache| &**cache);
        let evicted_result = job.commit.get_certified().filter(|_| cache.is_none());
        let position = self.get_target().or(evicted_result)?;
        let own = (cache.into_iter().chain(&loaded)).find(|own| own.snapshot.position == position);
        let own = own.cloned().map(Box::new);
        if own.is_none() && self.get_target().is_some() && job.commit.is_on_disk(position) {
            job.commit.start_read(context, job.assignment.plan);
        }
        own
    }

    /// Ends the handoff if the job has reached its target by adopting `position`.
    pub(crate) fn record_adoption(
        &mut self,
        context: &mut JobContext,
        job: &JobState,
        position: Position,
    ) {
        if self.get_target() <= Some(position) {
            self.reset_state(context, job);
        }
    }

    fn reset_state(&mut self, context: &mut JobContext, job: &JobState) {
        let requests =
            (context.engine.mask_recovery).cancel_requests(|key, _| key.0 == job.assignment.plan);
        cancel_mask_pieces(context, requests);
        *self = Self::default();
        self.invalidate_target();
    }

    /// Returns the phase of the snapshot at `position`, if that is the pending one.
    fn get_phase(&self, position: Position) -> Option<MaskPhase> {
        let pending = self.pending.as_ref()?;
        (pending.certified.snapshot.position == position).then_some(pending.phase)
    }

    /// `base` is the decided or probable base of the attempt, if the executor lacks it.
    fn select_target(
        &self,
        context: &JobContext,
        job: &JobState,
        base: Option<Position>,
    ) -> Target {
        let run = match (find_viable_result(context, job), job.phase.get_run()) {
            (None, Some(run)) => run,
            (Some(result), run) if run.is_some() || job.commit.get_certified() != Some(result) => {
                return Target::Snapshot(result);
            }
            _ => return Target::None,
        };
        let is_current = |position: &Position| position.attempt == job.attempt;
        let is_needed =
            |position: &Position| is_current(position) && job.is_snapshot_needed(*position);
        // Peers return to a base on their disks, but not to an earlier snapshot of this attempt.
        let is_obtainable = |&position: &Position| {
            self.get_phase(position) != Some(MaskPhase::Recovering)
                || find_holders(context, job, position).len() > context.parameters.threshold
        };
        // A snapshot that is being completed stays the target, or the party would never finish one.
        let pending = (self.pending.as_ref()).map(|pending| pending.certified.snapshot.position);
        let own = (job.list_own_positions().filter(is_current))
            .filter(|own| own.layer > run.executor.get_base_layer());
        let latest = job.reports.find_corroborated_position(context, is_current);
        let target = if let Some(position) =
            (pending.filter(is_needed).filter(is_obtainable)).or(own.max())
        {
            Some(position)
        } else if latest.as_ref().is_some_and(is_needed) {
            latest.filter(is_obtainable)
        } else if let Some(base) = base.filter(|_| job.committee.is_member()) {
            (list_viable_positions(context, job).chain(job.list_own_positions()))
                .find(|&position| position == base)
        } else {
            return Target::None;
        };
        target.map_or(Target::Unobtainable, Target::Snapshot)
    }
}

/// Returns the responsive peers that serve the snapshot at `position` and its masks.
fn find_holders(context: &Context, job: &JobState, position: Position) -> PartySet {
    let is_holder = |peer: &Progress| peer.certified == Some(position);
    job.reports.find_peers(context.responsive_peers, is_holder)
}

/// Returns the snapshots that t+1 responsive parties hold.
pub(crate) fn list_viable_positions(
    context: &JobContext,
    job: &JobState,
) -> impl Iterator<Item = Position> + use<> {
    let mut holder_counts = BTreeMap::<Position, usize>::new();
    for position in job.list_all_positions(context) {
        *holder_counts.entry(position).or_default() += 1;
    }
    holder_counts.retain(|_, count| *count > context.parameters.threshold);
    holder_counts.into_keys()
}

/// Returns the result that all parties converge on: a committed one, or else the earliest.
pub(crate) fn find_viable_result(context: &JobContext, job: &JobState) -> Option<Position> {
    let own = job.get_progress(Readiness::Ready);
    let results = list_viable_positions(context, job).filter(|position| position.is_result);
    results.max_by_key(|&result| {
        let is_reporter =
            |party: &Progress| party.is_result_committed && party.stored == Some(result);
        let reporters = job.reports.find_parties(context, own, is_reporter);
        (!reporters.is_empty(), result)
    })
}
