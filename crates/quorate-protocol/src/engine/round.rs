//! The computations of a job that run off the event loop.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::stage::{Stage, Step};
use quorate_math::{Field, SharingParameters};

use super::Assignment;
use super::error::AttemptError;
use super::message::LayerHeader;
use super::opening::{Coding, OwnShares};
use super::progress::Mark;
use super::snapshot::Snapshot;
use super::task::{Evaluated, StageCosts};
use crate::evaluation::{Checkpoint, JobRandomness, StageEvaluator, compute_release};
use crate::ids::Digest;

/// Applies opened values, and computes the shares of the next layer or the next checkpoint.
pub struct RoundTask {
    pub assignment: Assignment,
    pub parameters: SharingParameters,
    /// The form of the layer after `values`.
    pub coding: Coding,
    /// The snapshot before `stage`.
    pub base: Arc<Snapshot>,
    pub stage: Arc<Stage>,
    /// The layer that the evaluator waits for, or `None` for a new evaluator.
    pub header: Option<LayerHeader>,
    /// The values of consecutive layers from there on, each with the header of its pieces.
    pub values: Vec<(LayerHeader, Bytes)>,
}

impl RoundTask {
    pub fn evaluate_rounds(
        mut self,
        mut evaluator: Box<StageEvaluator>,
    ) -> Result<Evaluated, AttemptError> {
        let first_layer = self.base.mark.layer;
        let end_layer = first_layer + self.stage.get_round_count() as u32;
        let mut header = self.header.unwrap_or_else(|| {
            self.build_header(first_layer, self.base.get_digest(self.assignment.plan))
        });
        for (value_header, value) in std::mem::take(&mut self.values) {
            if value_header != header {
                return Err(AttemptError::TranscriptMismatch {
                    layer: header.layer,
                });
            }
            evaluator.apply_opened(value.clone());
            if header.layer + 1 == end_layer {
                return self.finish_stage(evaluator, end_layer);
            }
            let transcript = Digest::from_value(
                "quorate v1 transcript",
                &(header.transcript, Digest::from_bytes(&value)),
            );
            header = self.build_header(header.layer + 1, transcript);
        }
        let shares = OwnShares::new(
            &header,
            self.parameters,
            evaluator.compute_shares().into(),
            &self.coding,
        );
        Ok(Evaluated::Round {
            evaluator,
            header,
            shares: Some(shares),
        })
    }

    fn build_header(&self, layer: u32, transcript: Digest) -> LayerHeader {
        let size_bytes = self
            .stage
            .get_round_size_bytes((layer - self.base.mark.layer) as usize);
        LayerHeader {
            layer,
            transcript,
            field: self.stage.field,
            size_bytes,
        }
    }

    fn finish_stage(
        &self,
        evaluator: Box<StageEvaluator>,
        layer: u32,
    ) -> Result<Evaluated, AttemptError> {
        let checkpoint = evaluator.get_checkpoint();
        // The variables keep their hashes, which the event loop needs next.
        checkpoint.get_digest();
        let next_stage = build_stage(&self.assignment, &self.base, &checkpoint)?;
        let context = self.assignment.get_program_context(&self.base);
        let needs_dealers = self.assignment.is_preparation()
            || (next_stage.is_some()
                && self
                    .assignment
                    .program
                    .needs_dealers(&context, &checkpoint.revealed));
        let mark = Mark {
            attempt: self.base.mark.attempt,
            layer,
            is_result: next_stage.is_none(),
        };
        let masks = evaluator.select_masks(&checkpoint);
        Ok(Evaluated::Checkpoint {
            evaluator,
            snapshot: Arc::new(Snapshot {
                mark,
                checkpoint,
                masks,
                preparation: self.base.preparation,
                needs_dealers,
            }),
            next_stage: next_stage.map(|stage| {
                (
                    stage.clone(),
                    StageCosts::from_stage(&stage, self.parameters),
                )
            }),
        })
    }
}

/// Returns the stage after `checkpoint` in the attempt of `base`, or `None` if it is the result.
pub fn build_stage(
    assignment: &Assignment,
    base: &Snapshot,
    checkpoint: &Checkpoint,
) -> Result<Option<Arc<Stage>>, AttemptError> {
    let context = assignment.get_program_context(base);
    let step = assignment
        .program
        .build_step(&context, &checkpoint.revealed);
    Ok(match step.map_err(AttemptError::from_evaluation)? {
        Step::Stage(stage) => Some(Arc::new(stage)),
        Step::Release(_) => None,
    })
}

/// Returns the stage with index `stage_index`, which precedes `checkpoint`.
pub fn build_earlier_stage(
    assignment: &Assignment,
    checkpoint: &Checkpoint,
    stage_index: u32,
) -> Option<Stage> {
    let revealed = checkpoint.revealed.get(..stage_index as usize)?;
    match assignment
        .program
        .build_step(&assignment.program_context, revealed)
    {
        Ok(Step::Stage(stage)) => Some(stage),
        _ => None,
    }
}

/// Returns this party's degree-t shares of one view of `result`.
pub fn compute_result_shares(
    assignment: &Assignment,
    result: &Snapshot,
    view: usize,
) -> Result<(Field, Vec<u8>), AttemptError> {
    let (plan, attempt) = (assignment.plan, result.mark.attempt);
    let (context, checkpoint) = (&assignment.program_context, &result.checkpoint);
    let get_length = |variable| checkpoint.get_variable_length(variable);
    let release = (assignment.program).build_release(context, &checkpoint.revealed, get_length);
    let release = release.map_err(AttemptError::from_evaluation)?;
    let randomness = assignment.derive_randomness(result).unwrap_or_else(|| {
        JobRandomness::with_dealt_shares(plan, attempt, result.masks.clone(), None)
    });
    let shares = compute_release(&release, view, &randomness, &result.checkpoint);
    Ok((
        release.field,
        shares.map_err(AttemptError::from_evaluation)?,
    ))
}
