//! The computations of a job that run off the event loop.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::machine::{BitShares, ScheduledStage};
use quorate_circuit::stage::{Stage, Step};
use quorate_evaluation::dealing::SegmentId;
use quorate_evaluation::evaluation::{
    Checkpoint, JobRandomness, StageEvaluator, TAG_BYTES, compute_release,
};
use quorate_math::SharingParameters;
use quorate_types::ids::{Digest, PartyId};

use super::error::AttemptError;
use super::message::LayerHeader;
use super::opening::{Coding, OwnShares};
use super::progress::Position;
use super::snapshot::Snapshot;
use super::withheld::Withheld;
use super::{Assignment, ResultShares};

/// The output of an executor's task.
pub(crate) enum Evaluated {
    /// The stage after the executor's base snapshot.
    Stage(CompiledStage),
    Round(WaitingRound),
    /// The stage is complete. Another one follows unless the snapshot is the result.
    Snapshot(Box<StageEvaluator>, Arc<Snapshot>, Option<CompiledStage>),
}

/// An evaluator that waits for the value of `header`.
pub(crate) struct WaitingRound {
    pub evaluator: Box<StageEvaluator>,
    pub header: LayerHeader,
    pub unsent_shares: Option<LayerShares>,
    pub has_deferred_work: bool,
}

/// This party's shares of a layer.
pub(crate) enum LayerShares {
    /// Every value has a mask of this plan alone.
    Masked(OwnShares),
    /// The stage starts from a preparation, which all plans of the job share.
    Prepared(Withheld<OwnShares>),
    /// The shares can reveal a secret unless the state before the stage has passed its check.
    Revealing(Withheld<OwnShares>),
}

/// A stage, and what scheduling needs to know about it.
pub(crate) struct CompiledStage {
    pub stage: ScheduledStage,
    /// The size of all opened values.
    pub size_bytes: usize,
    /// For each round, and for the end of the stage, the peak memory from there on.
    pub memory_bytes: Vec<usize>,
}

impl WaitingRound {
    pub(crate) fn run_deferred_work(mut self) -> Evaluated {
        self.evaluator.run_deferred_work();
        self.has_deferred_work = false;
        Evaluated::Round(self)
    }
}

impl CompiledStage {
    /// Returns the stage after `checkpoint` in the attempt of `base`, or `None` if it is the result.
    pub(crate) fn build_next(
        assignment: &Assignment,
        base: &Snapshot,
        checkpoint: &Checkpoint,
        bit_shares: BitShares,
    ) -> Result<Option<Self>, AttemptError> {
        let context = assignment.get_program_context(base);
        let step = (assignment.program).build_step(&context, &checkpoint.revealed);
        let Step::Stage(stage) = step.map_err(AttemptError::from_evaluation)? else {
            return Ok(None);
        };
        let stage = ScheduledStage::from(Arc::new(stage));
        let rounds = 0..stage.get_round_count();
        let bit_shares = assignment
            .find_packed_parameters()
            .map_or(bit_shares, |_| BitShares::Packed);
        let mut memory_bytes =
            stage.estimate_remaining_memory_bytes(bit_shares, &context.reshared_banks);
        // A malformed stage has no estimate. It is admitted, and its evaluator reports the cause.
        memory_bytes.resize(rounds.len() + 1, 0);
        Ok(Some(Self {
            size_bytes: rounds.map(|round| stage.get_round_size_bytes(round)).sum(),
            memory_bytes,
            stage,
        }))
    }
}

/// Applies opened values, and computes the shares of the next layer or the next checkpoint.
pub(crate) struct RoundTask {
    pub assignment: Assignment,
    pub party: PartyId,
    pub parameters: SharingParameters,
    pub bit_shares: BitShares,
    /// The form of the layer after `values`.
    pub coding: Coding,
    /// The dealt segment of `stage`. After a rollback, parties can have different ones.
    pub segment: Option<SegmentId>,
    /// The snapshot before `stage`.
    pub base: Arc<Snapshot>,
    pub stage: Arc<Stage>,
    /// The layer that the evaluator waits for, or `None` for a new evaluator.
    pub header: Option<LayerHeader>,
    /// The values of consecutive layers from there on, each with the header of its pieces.
    pub values: Vec<(LayerHeader, Bytes)>,
}

impl RoundTask {
    pub(crate) fn evaluate_rounds(
        mut self,
        mut evaluator: Box<StageEvaluator>,
    ) -> Result<Evaluated, AttemptError> {
        let first_layer = self.base.position.layer;
        let end_layer = first_layer + self.stage.get_round_count() as u32;
        let mut header = self.header.unwrap_or_else(|| {
            let digest = self.base.get_digest(&self.assignment);
            let hash_segment = |id| Digest::from_value("quorate v2 dealt stage", &(digest, id));
            self.build_header(first_layer, self.segment.map_or(digest, hash_segment))
        });
        for (value_header, value) in std::mem::take(&mut self.values) {
            if value_header != header {
                return Err(AttemptError::TranscriptMismatch {
                    layer: header.layer,
                });
            }
            let layer = header.layer;
            (evaluator.apply_tagged_value(&value))
                .map_err(|_| AttemptError::WrongValue { layer })?;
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
            (evaluator.compute_tagged_shares(self.party, self.parameters.threshold)).into(),
            &self.coding,
        );
        let shares = if self.stage.has_reveal((header.layer - first_layer) as usize) {
            LayerShares::Revealing(Withheld::new(shares))
        } else if first_layer == 0 && self.base.preparation.is_some() {
            LayerShares::Prepared(Withheld::new(shares))
        } else {
            LayerShares::Masked(shares)
        };
        Ok(Evaluated::Round(WaitingRound {
            evaluator,
            header,
            unsent_shares: Some(shares),
            has_deferred_work: true,
        }))
    }

    fn build_header(&self, layer: u32, transcript: Digest) -> LayerHeader {
        let size_bytes = self
            .stage
            .get_round_size_bytes((layer - self.base.position.layer) as usize);
        LayerHeader {
            layer,
            transcript,
            field: self.stage.field,
            size_bytes: self.parameters.lane_count * (size_bytes + TAG_BYTES),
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
        let next_stage =
            CompiledStage::build_next(&self.assignment, &self.base, &checkpoint, self.bit_shares)?;
        let context = self.assignment.get_program_context(&self.base);
        let needs_dealers = self.assignment.is_preparation()
            || (next_stage.is_some()
                && self
                    .assignment
                    .program
                    .needs_dealers(&context, &checkpoint.revealed));
        let position = Position {
            attempt: self.base.position.attempt,
            layer,
            is_result: next_stage.is_none(),
        };
        let snapshot = Arc::new(Snapshot {
            position,
            masks: evaluator.select_masks(&checkpoint),
            checkpoint,
            preparation: self.base.preparation,
            needs_dealers,
        });
        Ok(Evaluated::Snapshot(evaluator, snapshot, next_stage))
    }
}

/// Returns the stage with index `stage_index`, which precedes `snapshot`.
pub(crate) fn build_earlier_stage(
    assignment: &Assignment,
    snapshot: &Snapshot,
    stage_index: u32,
) -> Option<Stage> {
    let revealed = snapshot.checkpoint.revealed.get(..stage_index as usize)?;
    let context = assignment.get_program_context(snapshot);
    match assignment.program.build_step(&context, revealed) {
        Ok(Step::Stage(stage)) => Some(stage),
        _ => None,
    }
}

/// Returns this party's degree-t shares of one `view` of `result`, or of all its views.
pub(crate) fn compute_result_shares(
    assignment: &Assignment,
    result: &Snapshot,
    view: Option<usize>,
) -> Result<ResultShares, AttemptError> {
    let (plan, attempt) = (assignment.plan, result.position.attempt);
    let (context, checkpoint) = (&assignment.get_program_context(result), &result.checkpoint);
    let step = (assignment.program).build_step(context, &checkpoint.revealed);
    let Step::Release(release) = step.map_err(AttemptError::from_evaluation)? else {
        return Err(AttemptError::from_evaluation(
            quorate_circuit::ProgramError::Unfinished,
        ));
    };
    let randomness = assignment.derive_randomness(result).unwrap_or_else(|| {
        JobRandomness::with_dealt_shares(plan, attempt, result.masks.clone(), None)
    });
    let views = view.map_or(0..release.views.len(), |view| view..view + 1);
    let views =
        views.map(|view| compute_release(&release, view, &randomness, checkpoint).map(Into::into));
    Ok(ResultShares {
        snapshot: result.get_digest(assignment),
        layer_count: result.position.layer,
        format: release.format,
        views: views
            .collect::<Result<_, _>>()
            .map_err(AttemptError::from_evaluation)?,
    })
}
