//! Supplies the machine with one party's shares.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_circuit::machine::{Backend, CheckTerm, Secret, SecretSource, WireVector};
use quorate_circuit::stage::{Encoding, InputId, OpeningId, Stage, VariableId};

use super::check::CheckAccumulator;
use super::checkpoint::Checkpoint;
use super::input::InputShares;
use super::label::{Label, Purpose};
use super::randomness::JobRandomness;

/// The shares of the variables of a checkpoint.
pub(super) struct CheckpointShares<'a> {
    pub checkpoint: &'a Checkpoint,
    pub randomness: &'a JobRandomness,
}

impl SecretSource for CheckpointShares<'_> {
    fn get_input(&self, _: InputId) -> Option<&WireVector> {
        None
    }

    fn get_variable(&self, id: VariableId) -> Option<&WireVector> {
        Some(&self.checkpoint.variables.get(&id)?.masked)
    }

    fn write_secret(&mut self, secret: Secret, output: &mut [u8]) {
        let Secret::Variable(id) = secret else {
            unreachable!("a checkpoint has only variables");
        };
        let variable = &self.checkpoint.variables[&id];
        let (label, masked) = (variable.label, &variable.masked);
        let mut mask = quorate_circuit::machine::Buffer::new(output.len());
        self.randomness.add_mask(
            label,
            Purpose::OpeningMask,
            masked.field,
            masked.is_packed,
            &mut mask,
        );
        masked.write_elements(0, output);
        masked.field.subtract_vector(output, &mask);
    }
}

/// The inputs, variables, randomness and check of one stage.
pub(super) struct StageBackend {
    pub stage: Arc<Stage>,
    pub randomness: Arc<JobRandomness>,
    /// The checkpoint that the stage starts from.
    pub checkpoint: Checkpoint,
    pub inputs: BTreeMap<InputId, Arc<InputShares>>,
    pub check: CheckAccumulator,
}

impl StageBackend {
    pub fn get_stage_index(&self) -> u32 {
        self.checkpoint.revealed.len() as u32
    }

    pub fn get_label(&self, opening: OpeningId) -> Label {
        self.randomness.get_label(self.get_stage_index(), opening.0)
    }
}

impl SecretSource for StageBackend {
    fn get_input(&self, id: InputId) -> Option<&WireVector> {
        Some(self.inputs.get(&id)?.get_masked())
    }

    fn get_variable(&self, id: VariableId) -> Option<&WireVector> {
        Some(&self.checkpoint.variables.get(&id)?.masked)
    }

    fn write_secret(&mut self, secret: Secret, output: &mut [u8]) {
        match secret {
            Secret::Input { source, offset } => self.inputs[&source].write_shares(offset, output),
            Secret::Variable(_) => {
                let mut shares = CheckpointShares {
                    checkpoint: &self.checkpoint,
                    randomness: &self.randomness,
                };
                shares.write_secret(secret, output);
            }
            Secret::Mask(id) => {
                let is_bits = self.stage.openings[id.0 as usize].encoding != Encoding::Elements;
                let (label, field) = (self.get_label(id), self.stage.field);
                output.fill(0);
                self.randomness
                    .add_mask(label, Purpose::OpeningMask, field, is_bits, output);
            }
        }
    }
}

impl Backend for StageBackend {
    fn add_zero_sharing(&mut self, opening: OpeningId, shares: &mut [u8]) {
        let (label, field) = (self.get_label(opening), self.stage.field);
        self.randomness
            .add_zero_sharing(label, Purpose::OpeningZero, field, shares);
    }

    fn absorb_term(&mut self, term: CheckTerm, offset: usize, elements: &[u8]) {
        self.check.absorb_term(term, offset, elements);
    }
}
