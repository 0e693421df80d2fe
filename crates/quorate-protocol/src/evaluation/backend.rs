//! Supplies the machine with one party's shares.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_circuit::machine::{
    Backend, BitInput, BitShares, Buffer, CheckTerm, Secret, SecretSource, WireVector,
};
use quorate_circuit::stage::{Encoding, InputId, OpeningId, Stage, VariableId};

use super::check::CheckAccumulator;
use super::checkpoint::Checkpoint;
use super::input::InputShares;
use super::label::{Label, Purpose};
use super::mask_cache::MaskKey;
use super::randomness::JobRandomness;

/// The shares of the variables of a checkpoint.
pub(super) struct CheckpointShares<'a> {
    pub checkpoint: &'a Checkpoint,
    pub randomness: &'a JobRandomness,
    /// The variables whose masks a later stage needs again.
    pub retained: &'a [VariableId],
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
        let (field, is_bits) = (masked.field, masked.is_packed);
        let key = MaskKey {
            label,
            is_bits,
            length: masked.length,
            size_bytes: output.len(),
        };
        let mask = self
            .randomness
            .mask_cache
            .take_mask(key)
            .unwrap_or_else(|| {
                let mut mask = Buffer::new(output.len());
                self.randomness.write_mask(
                    label,
                    Purpose::OpeningMask,
                    field,
                    is_bits,
                    0,
                    &mut mask,
                );
                mask
            });
        masked.write_elements(0, output);
        field.subtract_vector(output, &mask);
        if !self.randomness.is_dealt() && self.retained.contains(&id) {
            self.randomness.mask_cache.insert_mask(key, mask);
        }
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
    /// The parts so far of the mask of an output variable, which is cached once it is complete.
    pub output_mask: Buffer,
}

impl StageBackend {
    pub fn get_stage_index(&self) -> u32 {
        self.checkpoint.revealed.len() as u32
    }

    pub fn get_label(&self, opening: OpeningId) -> Label {
        self.randomness.get_label(self.get_stage_index(), opening.0)
    }

    fn is_output(&self, id: OpeningId) -> bool {
        self.stage.outputs.iter().any(|&(_, opening)| opening == id)
    }

    fn write_mask(&mut self, id: OpeningId, offset: usize, output: &mut [u8]) {
        let (field, opening) = (self.stage.field, &self.stage.openings[id.0 as usize]);
        let (label, is_bits) = (self.get_label(id), opening.encoding != Encoding::Elements);
        self.randomness
            .write_mask(label, Purpose::OpeningMask, field, is_bits, offset, output);
        if !self.randomness.is_dealt() && self.is_output(id) {
            let length = opening.get_mask_length();
            let size_bytes = length * field.get_element_size_bytes();
            if offset == 0 {
                self.output_mask = Buffer::new(size_bytes);
            }
            self.output_mask[offset..][..output.len()].copy_from_slice(output);
            if offset + output.len() == size_bytes {
                let key = MaskKey {
                    label,
                    is_bits,
                    length,
                    size_bytes,
                };
                let mask = std::mem::take(&mut self.output_mask);
                self.randomness.mask_cache.insert_mask(key, mask);
            }
        }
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
                    retained: &self.stage.retained,
                };
                shares.write_secret(secret, output);
            }
            Secret::PreparedMask { index, is_bits } => {
                self.randomness.write_prepared_mask(index, is_bits, output)
            }
            Secret::Permutation(subset) => self.randomness.write_permutation(subset, output),
            Secret::Mask { id, offset } => {
                self.write_mask(id, offset, output);
                // No other identity shows that a dealer's bits of such a mask are bits.
                if self.randomness.is_dealt()
                    && self.stage.openings[id.0 as usize].encoding == Encoding::BytesToBits
                {
                    self.check.absorb_bits(id, output);
                }
            }
        }
    }

    fn try_write_nibbles(&mut self, secret: Secret, nibbles: &mut [u8]) -> bool {
        match secret {
            Secret::Input { source, offset } if offset.is_multiple_of(8) => {
                self.inputs[&source].write_nibbles(offset, nibbles);
                true
            }
            // The mask of an output is cached with one share per byte.
            Secret::Mask { id, offset } if !self.is_output(id) => {
                (self.randomness).try_write_mask_nibbles(self.get_label(id), offset, nibbles)
            }
            _ => false,
        }
    }
}

impl Backend for StageBackend {
    fn get_bit_shares(&self) -> BitShares {
        let mut inputs = self.inputs.values();
        match self.randomness.is_dealt() || inputs.any(|input| !input.get_masked().is_packed) {
            true => BitShares::Bytes,
            false => BitShares::Subfield,
        }
    }

    fn get_bit_input(&self, id: InputId) -> Arc<dyn BitInput> {
        Arc::<InputShares>::clone(&self.inputs[&id])
    }

    fn add_zero_sharing(&mut self, opening: OpeningId, shares: &mut [u8]) {
        let (label, field) = (self.get_label(opening), self.stage.field);
        self.randomness
            .add_zero_sharing(label, Purpose::OpeningZero, field, shares);
    }

    fn absorb_nibbles(&mut self, term: CheckTerm, offset: usize, nibbles: &[u8]) {
        self.check.absorb_nibbles(term, offset, nibbles);
    }

    fn absorb_term(&mut self, term: CheckTerm, offset: usize, elements: &[u8]) {
        self.check.absorb_term(term, offset, elements);
    }
}
