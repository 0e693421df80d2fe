//! The two sides of a preparation: the job that computes it, and the due job that reads it.

use std::sync::Arc;

use quorate_circuit::Phase;

use super::Job;
use crate::context::Context;
use crate::engine::Assignment;
use crate::engine::error::AttemptError;
use crate::engine::shared::Shared;
use crate::engine::snapshot::Snapshot;
use crate::evaluation::{Checkpoint, JobRandomness, PreparedMasks};
use crate::ids::Digest;
use crate::preparation::{AttemptState, Preparation, PreparationId};

/// The masks of finished preparations take at most this fraction of the memory budget.
const MASK_BUDGET_DIVISOR: usize = 3;

/// A preparation, and what one plan may do with it.
pub struct PreparationGrant {
    /// The preparation.
    pub preparation: Arc<Preparation>,
    /// Whether no other plan can ever use it. Until then the plan computes, but sends no share.
    pub is_bound: bool,
}

/// What a preparation gives to its due job.
pub struct PreparedState {
    checkpoint: Checkpoint,
    masks: Option<Arc<PreparedMasks>>,
}

/// What the stages of one attempt read besides the inputs and their checkpoints.
pub struct AttemptSource {
    preparation: Option<PreparationId>,
    /// With PRSS, the randomness of all stages.
    randomness: Option<Arc<JobRandomness>>,
    /// The result of `preparation`, while snapshots can contain its variables.
    prepared_state: Option<Checkpoint>,
    /// Whether a peer's snapshot was invalid with the variables of `prepared_state`.
    needs_whole_snapshots: bool,
}

impl AttemptSource {
    pub fn new(assignment: &Assignment, base: &Snapshot) -> Self {
        let is_known = base.preparation.is_some() || !assignment.needs_dealers;
        let randomness = is_known.then(|| assignment.derive_randomness(base));
        Self {
            preparation: base.preparation,
            randomness: randomness.flatten().map(Arc::new),
            prepared_state: None,
            needs_whole_snapshots: false,
        }
    }

    pub fn get_randomness(&self) -> Option<Arc<JobRandomness>> {
        self.randomness.clone()
    }

    /// Returns the state that the stage after `base` starts from.
    pub fn get_checkpoint<'a>(&'a self, base: &'a Snapshot) -> &'a Checkpoint {
        (self
            .prepared_state
            .as_ref()
            .filter(|_| base.mark.layer == 0))
        .unwrap_or(&base.checkpoint)
    }
}

impl Job {
    /// Returns whether this is a preparation that no due job waits for.
    pub fn is_background(&self) -> bool {
        self.assignment.is_preparation() && self.dependent.is_none()
    }

    /// Returns the digest of the preparation that the current attempt of this due job uses.
    pub fn get_used_preparation(&self) -> Option<Digest> {
        let id = self.run.as_ref()?.source.preparation?;
        (!self.assignment.is_preparation()).then_some(id.digest)
    }

    /// Returns whether the last attempt has failed.
    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// Returns where this due job stands, unless it has no further use for a preparation.
    pub fn get_attempt_state(&self, context: &Context) -> Option<AttemptState> {
        let base = self.run.as_ref()?.execution.get_base();
        let is_shuffled = |snapshot: &Snapshot| snapshot.mark.layer > 0 && !snapshot.needs_dealers;
        let is_certified =
            (self.commit.get_cache()).is_some_and(|cache| is_shuffled(&cache.snapshot));
        let is_reader = self.assignment.needs_dealers && !self.assignment.is_preparation();
        (is_reader && !(is_shuffled(base) && is_certified)).then(|| AttemptState {
            attempt: self.attempt,
            preparation: base.preparation,
            // With PRSS the prepared masks have one attempt. A retry replaces a corrupted bundle.
            first_reusable_attempt: match self.dealt {
                Some(_) => self.count_retries(self.attempt) * self.get_attempts_per_retry(),
                None => self.attempt,
            },
            is_restoring: self.commit.is_reading()
                || self.is_acquiring_snapshot(context)
                || self.is_stage_unknown(context),
        })
    }

    /// Follows the granted preparation to its attempt, and starts that attempt from it.
    pub(super) fn apply_preparation(&mut self, context: &mut Context, shared: &mut Shared) {
        let granted = (self.grant.as_ref()).map(|PreparationGrant { preparation, .. }| match self
            .assignment
            .is_preparation()
        {
            true => (0, preparation.id),
            false => (preparation.attempt, preparation.id),
        });
        if let Some((attempt, _)) = granted {
            self.follow_attempt(context, shared, attempt);
        }
        let is_unstarted = self.lacks_dealers() && !self.lacks_base();
        let Some(run) = &mut self.run else {
            self.grant = None;
            return;
        };
        if let Some((_, id)) =
            granted.filter(|&(attempt, _)| is_unstarted && attempt == self.attempt)
        {
            run.execution.set_preparation(id);
        }
        let base = run.execution.get_base();
        if run.source.preparation != base.preparation {
            run.source = AttemptSource::new(&self.assignment, base);
        }
        if granted.is_none() && base.mark.layer > 0 {
            run.source.prepared_state = None;
        }
    }

    /// Returns whether the attempt needs a preparation and has none yet.
    pub(super) fn lacks_dealers(&self) -> bool {
        self.assignment.needs_dealers
            && (self.run.as_ref()).is_some_and(|run| run.execution.get_base().preparation.is_none())
    }

    /// Returns whether the current stage may send shares. Once a layer is open, 2t+1 parties have
    /// found the plan bound.
    pub(super) fn may_use_preparation(&self) -> bool {
        self.run.as_ref().is_some_and(|run| {
            let base = run.execution.get_base();
            let bound = (self.grant.as_ref()).filter(|grant| grant.is_bound);
            base.mark.layer > 0 || base.preparation == bound.map(|grant| grant.preparation.id)
        })
    }

    /// Keeps the masks that this finished preparation has derived, if they fit the budget.
    pub(super) fn keep_prepared_masks(&mut self, shared: &mut Shared) {
        let Some(randomness) = self
            .run
            .as_ref()
            .and_then(|run| run.source.get_randomness())
        else {
            return;
        };
        let masks = Arc::new(randomness.take_prepared_masks());
        shared.prepared_masks.retain(|held| held.strong_count() > 0);
        let total_bytes = shared.count_prepared_mask_bytes() + masks.get_size_bytes();
        if total_bytes <= shared.config.memory_budget_bytes / MASK_BUDGET_DIVISOR {
            shared.prepared_masks.push(Arc::downgrade(&masks));
            self.prepared_masks = Some(masks);
        }
    }

    /// Returns the state that this preparation has produced, or why it has none. Returns `None`
    /// while it runs.
    pub fn get_preparation_outcome(&self) -> Option<Result<PreparedState, AttemptError>> {
        match (&self.failure, self.commit.get_cache()) {
            (Some(cause), _) => Some(Err(cause.clone())),
            (None, result) => Some(Ok(PreparedState {
                checkpoint: result?.snapshot.checkpoint.to_prepared_state(),
                masks: self.prepared_masks.clone(),
            })),
        }
    }

    /// Returns the digest of the granted preparation, if the attempt reads its result and lacks it.
    pub fn get_awaited_preparation(&self) -> Option<Digest> {
        let (source, id) = (
            &self.run.as_ref()?.source,
            self.grant.as_ref()?.preparation.id,
        );
        let is_awaited = self.assignment.program_context.phase == Phase::Remainder
            && source.preparation == Some(id)
            && source.prepared_state.is_none();
        is_awaited.then_some(id.digest)
    }

    /// Lets the first stage start, or continues in the next attempt, which has other dealers.
    pub fn accept_preparation(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        outcome: Result<PreparedState, AttemptError>,
    ) {
        let outcome = outcome.map(|state| {
            if let Some(run) = &mut self.run {
                run.source.prepared_state = Some(state.checkpoint);
                if let Some((randomness, masks)) = run.source.randomness.as_ref().zip(state.masks) {
                    randomness.set_prepared_masks(masks);
                }
            }
        });
        self.handle_outcome(context, shared, outcome);
    }

    /// Returns the prepared variables that a peer may omit from a snapshot.
    pub(super) fn get_prepared_state(&self) -> Option<&Checkpoint> {
        let source = &self.run.as_ref()?.source;
        (source.prepared_state.as_ref()).filter(|_| !source.needs_whole_snapshots)
    }

    /// Fetches snapshots whole from now on, because the prepared state may be corrupted.
    pub(super) fn require_whole_snapshots(&mut self) {
        if let Some(run) = &mut self.run {
            run.source.needs_whole_snapshots = true;
        }
    }

    /// Returns whether the current stage starts from a preparation's result that has not arrived.
    pub(super) fn lacks_preparation(&self) -> bool {
        self.assignment.program_context.phase == Phase::Remainder
            && self.run.as_ref().is_some_and(|run| {
                run.execution.get_base_layer() == 0 && run.source.prepared_state.is_none()
            })
    }
}
