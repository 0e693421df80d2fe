//! The two sides of a preparation: the job that computes it, and the due job that reads it.

use std::sync::Arc;

use super::Job;
use crate::context::Context;
use crate::engine::error::AttemptError;
use crate::engine::shared::Shared;
use crate::evaluation::{Checkpoint, PreparedMasks};

/// The masks of finished preparations take at most this fraction of the memory budget.
const MASK_BUDGET_DIVISOR: usize = 3;

/// What a preparation gives to its due job.
pub struct PreparedState {
    checkpoint: Checkpoint,
    masks: Option<Arc<PreparedMasks>>,
}

/// What a due job requires of its preparation.
pub enum PreparationNeed {
    /// The job cannot start without it.
    Missing,
    /// The job has it or does not compute yet, but this party or a peer may still need it.
    Undecided,
    /// The job is fetching a snapshot, which is smaller if this party holds the preparation's result.
    Optional,
    /// The job is past its first stage, or in an attempt that does not read it.
    Obsolete,
}

impl Job {
    /// Returns whether this is a preparation that no due job waits for.
    pub fn is_background(&self) -> bool {
        self.assignment.is_preparation() && self.dependent.is_none()
    }

    /// Returns what this job, which has a preparation in its assignment, requires of it.
    pub fn get_preparation_need(&self, context: &Context) -> PreparationNeed {
        if !self.is_running() || self.attempt > 0 || self.commit.get_certified().is_some() {
            PreparationNeed::Obsolete
        } else if !self.is_evaluating() && self.is_acquiring_snapshot(context) {
            match self.lacks_preparation() {
                true => PreparationNeed::Optional,
                false => PreparationNeed::Obsolete,
            }
        } else if self.lacks_preparation()
            && self.committee.is_member()
            && !self.commit.is_reading()
        {
            PreparationNeed::Missing
        } else {
            PreparationNeed::Undecided
        }
    }

    /// Keeps the masks that this finished preparation has derived, if they fit the budget.
    pub(super) fn keep_prepared_masks(&mut self, shared: &mut Shared) {
        let Some(randomness) = self.run.as_ref().and_then(|run| run.randomness.as_ref()) else {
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

    /// Lets the first stage start, or continues in the next attempt, which reads no preparation.
    pub fn accept_preparation(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        outcome: Result<PreparedState, AttemptError>,
    ) {
        let outcome = outcome.map(|state| {
            if let Some(run) = &mut self.run {
                run.execution.prepared_state = Some(state.checkpoint);
                if let Some((randomness, masks)) = run.randomness.as_ref().zip(state.masks) {
                    randomness.set_prepared_masks(masks);
                }
            }
        });
        self.handle_outcome(context, shared, outcome);
    }

    /// Returns the accepted result of the preparation, until the first stage has ended.
    pub(super) fn get_prepared_state(&self) -> Option<&Checkpoint> {
        self.run.as_ref()?.execution.prepared_state.as_ref()
    }

    /// Drops a prepared state that may be corrupted, so that the next snapshot is fetched whole.
    pub(super) fn discard_prepared_state(&mut self, shared: &mut Shared) {
        if let Some(run) = &mut self.run
            && run.execution.prepared_state.take().is_some()
        {
            self.set_admitted(shared, false);
        }
    }

    /// Returns whether the current stage reads a preparation that has not been accepted yet.
    pub(super) fn lacks_preparation(&self) -> bool {
        self.assignment.get_preparation(self.attempt).is_some()
            && self.run.as_ref().is_some_and(|run| {
                run.execution.get_base_layer() == 0 && run.execution.prepared_state.is_none()
            })
    }
}
