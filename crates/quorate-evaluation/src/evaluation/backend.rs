//! Supplies the machine with one party's shares.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_api::input_shares::InputShares;
use quorate_circuit::machine::{
    Backend, BitInput, BitShares, Buffer, CheckTerm, Secret, SecretSource, WireVector,
};
use quorate_circuit::stage::{Encoding, InputId, OpeningId, Stage, VariableId};
use quorate_math::{Field, unpack_nibbles};

use super::check::{CheckAccumulator, HashShare};
use super::checkpoint::Checkpoint;
use super::label::{Label, Purpose};
use super::mask_cache::MaskKey;
use super::randomness::JobRandomness;

/// A due job derives a longer mask of a prepared variable again, such as that of merged matrices.
const MAX_PREPARED_MASK_LENGTH: usize = 4 << 20;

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
        let Secret::Variable { id, .. } = secret else {
            unreachable!("a checkpoint has only variables");
        };
        self.write_variable(id, false, output);
    }
}

impl CheckpointShares<'_> {
    /// Overwrites `output` with the shares of the variable `id`, two to a byte if `is_compact`.
    fn write_variable(&self, id: VariableId, is_compact: bool, output: &mut [u8]) {
        let variable = &self.checkpoint.variables[&id];
        let masked = &variable.masked;
        let key = MaskKey {
            label: variable.label,
            field: masked.field,
            is_bits: masked.is_packed,
            length: masked.length,
        };
        let subtract_mask = |mask: &[u8]| {
            if is_compact {
                masked.write_nibbles(0, output);
            } else if self.randomness.is_compact(key) {
                return unmask_bits(masked, mask, output);
            } else {
                masked.write_elements(0, output);
            }
            key.field.subtract_vector(output, mask);
        };
        (self.randomness).visit_mask(key, self.retained.contains(&id), subtract_mask);
    }
}

/// Overwrites `output` with `masked - mask`, one share per byte, for a `mask` with two per byte.
fn unmask_bits(masked: &WireVector, mask: &[u8], output: &mut [u8]) {
    const TILE_LENGTH: usize = 16 << 10;
    let mut tile = Buffer::new(TILE_LENGTH / 2);
    let tiles = output
        .chunks_mut(TILE_LENGTH)
        .zip(mask.chunks(TILE_LENGTH / 2));
    for (index, (elements, mask)) in tiles.enumerate() {
        let nibbles = &mut tile[..mask.len()];
        masked.write_nibbles(index * TILE_LENGTH, nibbles);
        masked.field.subtract_vector(nibbles, mask);
        unpack_nibbles(elements, nibbles, 0);
    }
}

/// The inputs, variables, randomness and check of one subgraph of a stage.
#[derive(Clone)]
pub(super) struct StageBackend {
    pub stage: Arc<Stage>,
    pub randomness: Arc<JobRandomness>,
    /// The checkpoint that the stage starts from.
    pub checkpoint: Arc<Checkpoint>,
    pub inputs: BTreeMap<InputId, Arc<InputShares>>,
    pub check: CheckAccumulator,
}

impl StageBackend {
    pub(crate) fn get_stage_index(&self) -> u32 {
        self.checkpoint.revealed.len() as u32
    }

    pub(crate) fn get_label(&self, opening: OpeningId) -> Label {
        self.randomness.get_label(self.get_stage_index(), opening.0)
    }

    /// Returns whether the mask of the opening `id` is cached for the next stage.
    fn is_kept(&self, id: OpeningId) -> bool {
        let is_too_long = self.randomness.is_preparation()
            && self.stage.openings[id.0 as usize].get_mask_length() > MAX_PREPARED_MASK_LENGTH;
        self.randomness.properties.caches_masks
            && !is_too_long
            && self.stage.outputs.iter().any(|&(_, opening)| opening == id)
    }

    /// Overwrites `output` with `secret`, with two shares per byte if `is_compact`.
    fn write_shares(&mut self, secret: Secret, is_compact: bool, output: &mut [u8]) {
        let field = self.stage.field;
        match secret {
            Secret::Input { source, offset } if is_compact => {
                self.inputs[&source].write_nibbles(offset, output)
            }
            Secret::Input { source, offset } => self.inputs[&source].write_shares(offset, output),
            Secret::Variable { id, .. } => {
                let shares = CheckpointShares {
                    checkpoint: &self.checkpoint,
                    randomness: &self.randomness,
                    retained: &self.stage.retained,
                };
                shares.write_variable(id, is_compact, output);
            }
            Secret::Permutation(subset) => self.randomness.write_permutation(subset, output),
            Secret::SubsetRandomness(subset, vector) => self
                .randomness
                .write_subset_randomness(subset, vector, output),
            Secret::MaskSummand(summand) => {
                let mut integers = Buffer::new(summand.element_count * size_of::<u64>());
                let mut witness = HashShare::default();
                let label = self.checkpoint.variables[&summand.variable].label;
                let factor = (self.randomness).write_mask_summand(
                    label,
                    summand,
                    &mut integers,
                    &mut witness,
                );
                self.check.absorb_witness(&witness);
                summand.write_share(&integers, factor as u8, is_compact, output);
            }
            Secret::PreparedMask { index, is_bits } => {
                let length = match (is_compact, is_bits) {
                    (true, _) => 2 * output.len(),
                    (false, true) => output.len().next_multiple_of(2),
                    (false, false) => output.len(),
                };
                let key = MaskKey {
                    label: Label::from_prepared_mask(index, is_bits),
                    field: Field::Binary,
                    is_bits,
                    length,
                };
                self.copy_mask(key, self.randomness.is_preparation(), is_compact, output);
            }
            Secret::Mask(id) => {
                let opening = &self.stage.openings[id.0 as usize];
                let key = MaskKey {
                    label: self.get_label(id),
                    field,
                    is_bits: opening.encoding != Encoding::Elements,
                    length: opening.get_mask_length(),
                };
                if self.is_kept(id) || is_compact != self.randomness.is_compact(key) {
                    self.copy_mask(key, self.is_kept(id), is_compact, output);
                } else {
                    self.randomness
                        .write_mask(key, Purpose::OpeningMask, output);
                }
            }
        }
    }

    fn copy_mask(&self, key: MaskKey, is_kept: bool, is_compact: bool, output: &mut [u8]) {
        let has_same_form = is_compact == self.randomness.is_compact(key);
        self.randomness
            .visit_mask(key, is_kept, |shares| match has_same_form {
                true => output.copy_from_slice(shares),
                false => unpack_nibbles(output, shares, 0),
            });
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
        self.write_shares(secret, false, output);
        // No other identity shows that a dealer's bits of such a mask are bits.
        if let Secret::Mask(id) = secret
            && self.randomness.properties.needs_bit_check
            && self.stage.openings[id.0 as usize].encoding == Encoding::BytesToBits
        {
            self.check.absorb_bits(id, output);
        }
    }

    fn try_write_nibbles(&mut self, secret: Secret, nibbles: &mut [u8]) -> bool {
        let is_direct = match secret {
            Secret::Input { offset, .. } => offset.is_multiple_of(8),
            Secret::SubsetRandomness(..) => false,
            _ => true,
        };
        if is_direct {
            self.write_shares(secret, true, nibbles);
        }
        is_direct
    }
}

impl Backend for StageBackend {
    fn get_bit_shares(&self) -> BitShares {
        let mut inputs = self.inputs.values();
        match self.randomness.properties.bit_shares {
            BitShares::Subfield if inputs.any(|input| !input.get_masked().is_packed) => {
                BitShares::Bytes
            }
            bit_shares => bit_shares,
        }
    }

    fn get_bit_input(&self, id: InputId) -> Arc<dyn BitInput> {
        Arc::<InputShares>::clone(&self.inputs[&id])
    }

    fn begin_round(&mut self) {
        self.check.begin_round();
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
