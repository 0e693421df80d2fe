//! Runs one stage round by round, and computes the shares of a release.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::input_shares::InputShares;
use quorate_circuit::machine::{Machine, ScheduledStage, StageError, evaluate_view};
use quorate_circuit::stage::{InputId, Masking, Operation, Release};
use quorate_types::ids::PartyId;

use super::backend::{CheckpointShares, StageBackend};
use super::check::{CheckAccumulator, CheckShare, HashShare};
use super::checkpoint::{Checkpoint, MaskedVariable};
use super::dealt::MaskShares;
use super::label::{Label, Purpose, StageIdentity};
use super::lanes::OpenedLanes;
use super::randomness::JobRandomness;
use super::value_check::{TAG_BYTES, ValueCheck};

/// Why a step cannot be evaluated. The cause is the same at every party.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvaluationError {
    /// The step is malformed, or does not fit the inputs or the checkpoint.
    #[error("invalid step: {0}")]
    Step(#[from] StageError),
    /// The program has more stages than labels can address.
    #[error("the program exceeds {} stages", Label::MAX_STAGE_COUNT)]
    TooManyStages,
}

/// An opened value does not match its tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WrongValue;

/// One party's evaluation of one stage.
///
/// Each round opens `sum(terms) + mask + Z`. Only [`Self::apply_opened`] is required per round:
/// the other methods first do whatever work has been left out.
pub struct StageEvaluator {
    machine: Machine,
    /// One per subgraph of `machine`. They differ only in their checks.
    backends: Vec<StageBackend>,
    /// The hashes of the terms of the current round, once its shares are computed.
    round_sums: Option<[HashShare; 2]>,
    /// Present if the sharings are packed.
    lanes: Option<OpenedLanes>,
}

impl StageEvaluator {
    /// Prepares the `stage` that follows `checkpoint`. `inputs` must cover [`Stage::get_inputs`].
    pub fn new(
        stage: impl Into<ScheduledStage>,
        randomness: Arc<JobRandomness>,
        checkpoint: Checkpoint,
        mut inputs: BTreeMap<InputId, Arc<InputShares>>,
    ) -> Result<Self, EvaluationError> {
        if checkpoint.revealed.len() >= Label::MAX_STAGE_COUNT {
            return Err(EvaluationError::TooManyStages);
        }
        let stage: ScheduledStage = stage.into();
        let read_inputs = stage.get_inputs();
        inputs.retain(|id, _| read_inputs.contains(id));
        let labels = stage.nodes.iter().filter_map(|node| match node.operation {
            Operation::Variable { id, .. } => Some(checkpoint.variables.get(&id)?.label),
            _ => None,
        });
        randomness.mask_cache.retain_labels(&labels.collect());
        let seed = randomness.get_check_seed(checkpoint.revealed.len() as u32);
        let lanes = (randomness.packed_party)
            .map(|party| OpenedLanes::new(&stage, randomness.lane_count, party.to_share_index()));
        let backend = StageBackend {
            check: CheckAccumulator::new(stage.field, &seed),
            stage: Arc::clone(&stage),
            randomness,
            checkpoint: checkpoint.into(),
            inputs,
        };
        let machine = Machine::new(&stage, &backend)?;
        if cfg!(debug_assertions) {
            register_labels(&backend);
        }
        Ok(Self {
            backends: vec![backend; machine.get_subgraph_count()],
            machine,
            round_sums: None,
            lanes,
        })
    }

    /// Returns the index of the current round, which is the number of opened rounds.
    pub(crate) fn get_round(&self) -> usize {
        self.machine.get_round()
    }

    /// Returns this party's degree-2t shares of all openings of the current round.
    pub fn compute_shares(&mut self) -> Vec<u8> {
        let shares = self.machine.compute_shares(&mut self.backends);
        // Deferred work adds other terms to the check.
        if self.round_sums.is_none() {
            self.round_sums = Some(self.add_sums(CheckAccumulator::compute_round_sums));
        }
        shares
    }

    /// Returns what `party` sends: [`Self::compute_shares`], followed by its share of the round's tag.
    pub fn compute_tagged_shares(&mut self, party: PartyId, threshold: usize) -> Vec<u8> {
        let mut shares = self.compute_shares();
        let [operands, mut tag] = self.round_sums.unwrap_or_default();
        (self.get_value_check()).add_public_terms(&mut tag, &operands, party, threshold);
        let (randomness, field) = (&self.backends[0].randomness, self.backends[0].stage.field);
        let label = randomness.get_label(
            self.backends[0].get_stage_index(),
            self.get_round() as u32 + 1,
        );
        randomness.add_zero_sharing(label, Purpose::CheckZero, field, &mut tag);
        shares.reserve_exact(TAG_BYTES);
        shares.extend(tag);
        shares
    }

    /// Returns the check of the value of the current round.
    pub fn get_value_check(&self) -> ValueCheck {
        ValueCheck {
            stage: Arc::clone(&self.backends[0].stage),
            round: self.get_round(),
            lane_count: self.backends[0].randomness.lane_count,
            seed: (self.backends[0].randomness).get_check_seed(self.backends[0].get_stage_index()),
        }
    }

    /// Calls [`Self::apply_opened`] with the value in `tagged`, if it matches the tag after it.
    pub fn apply_tagged_value(&mut self, tagged: &Bytes) -> Result<(), WrongValue> {
        if !self.get_value_check().accepts_value(tagged) {
            return Err(WrongValue);
        }
        self.apply_opened(
            tagged.slice(..tagged.len() - self.backends[0].randomness.lane_count * TAG_BYTES),
        );
        Ok(())
    }

    /// Does the work that needs no further opened value: the check of the values opened so far,
    /// and the masks, inputs and known terms of the next shares.
    pub fn run_deferred_work(&mut self) {
        self.machine.run_deferred_work(&mut self.backends);
        if !self.backends[0].inputs.is_empty() {
            let remaining = self.machine.get_remaining_inputs();
            for backend in &mut self.backends {
                backend.inputs.retain(|id, _| remaining.contains(id));
            }
        }
    }

    /// Records the opened value of the current round and advances to the next, without computing.
    pub fn apply_opened(&mut self, opened: Bytes) {
        self.machine.apply_opened(match &mut self.lanes {
            Some(lanes) => lanes.push_round(&self.backends[0].stage, opened),
            None => opened,
        });
        self.round_sums = None;
    }

    /// Returns the checkpoint that ends the stage. Panics unless every round is opened.
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.assert_all_opened();
        let mut checkpoint = Checkpoint::clone(&self.backends[0].checkpoint);
        let retained = BTreeSet::from_iter(&self.backends[0].stage.retained);
        checkpoint.variables.retain(|id, _| retained.contains(id));
        for (id, opening, mut masked) in self.machine.get_outputs() {
            if let Some(lanes) = &self.lanes {
                masked.data = lanes.copy_result(&self.backends[0].stage, opening);
                masked.length *= self.backends[0].randomness.lane_count;
            }
            let mut label = self.backends[0].get_label(opening);
            if self.backends[0].stage.openings[opening.0 as usize].masking == Masking::Published {
                label.opening_index = Label::PUBLISHED_INDEX;
            }
            let variable = MaskedVariable::new(label, masked);
            checkpoint.variables.insert(id, Arc::new(variable));
        }
        checkpoint.revealed.push(self.machine.get_revealed());
        checkpoint
    }

    /// Returns this party's dealt shares of the masks of [`Self::get_checkpoint`].
    pub fn select_masks(&self, checkpoint: &Checkpoint) -> MaskShares {
        self.backends[0].randomness.select_masks(checkpoint)
    }

    /// Completes the check of the stage. Panics unless every round is opened.
    pub fn finish_check(mut self) -> CheckShare {
        self.assert_all_opened();
        self.run_deferred_work();
        let (backend, sums) = (
            &self.backends[0],
            self.add_sums(CheckAccumulator::compute_sums),
        );
        (backend.check).finish_share(sums, &backend.randomness, backend.get_stage_index())
    }

    /// Adds up the `compute_sums` of the checks of all subgraphs.
    fn add_sums(
        &self,
        compute_sums: impl Fn(&CheckAccumulator) -> [HashShare; 2],
    ) -> [HashShare; 2] {
        let mut sums = [HashShare::default(); 2];
        for backend in &self.backends {
            let summands = compute_sums(&backend.check);
            (backend.stage.field).add_vector(sums.as_flattened_mut(), summands.as_flattened());
        }
        sums
    }

    fn assert_all_opened(&self) {
        let round_count = self.backends[0].stage.get_round_count();
        assert_eq!(self.get_round(), round_count, "opened round count");
    }
}

/// Returns this party's degree-t shares of `view` of the result that `checkpoint` masks.
pub fn compute_release(
    release: &Release,
    view: usize,
    randomness: &JobRandomness,
    checkpoint: &Checkpoint,
) -> Result<Vec<u8>, EvaluationError> {
    let mut shares = CheckpointShares {
        checkpoint,
        randomness,
        retained: &[],
    };
    Ok(evaluate_view(release, view, &mut shares)?)
}

fn register_labels(backend: &StageBackend) {
    let mut hasher = DefaultHasher::new();
    backend.stage.hash(&mut hasher);
    for id in backend.stage.get_inputs() {
        backend.inputs[&id].compute_fingerprint().hash(&mut hasher);
    }
    let identity = StageIdentity {
        checkpoint: backend.checkpoint.get_digest(),
        fingerprint: hasher.finish(),
    };
    let counts = (
        backend.stage.openings.len(),
        backend.stage.get_round_count(),
    );
    backend
        .randomness
        .register_stage(backend.get_stage_index(), counts, identity);
}
