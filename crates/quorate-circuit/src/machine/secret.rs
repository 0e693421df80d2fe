//! The secret vectors that enter a stage from outside.

use bytes::Bytes;
use quorate_math::{Field, Subset, spread_bits, unpack_bits};
use serde::{Deserialize, Serialize};

use super::{Defect, StageError};
use crate::InputKind;
use crate::stage::{InputId, MaskSummand, Node, OpeningId, Operation, RandomVector, VariableId};

/// A secret vector that the machine does not compute itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Secret {
    /// Elements of an input part, from element `offset` on.
    Input {
        /// The input part that holds the elements.
        source: InputId,
        /// Index of the first element.
        offset: usize,
    },
    /// An [`Operation::Variable`].
    Variable {
        /// The variable of the previous checkpoint.
        id: VariableId,
        /// Whether the elements are bits.
        is_bits: bool,
    },
    /// The permutation that is hidden from this subset.
    Permutation(Subset),
    /// An [`Operation::SubsetRandomness`].
    SubsetRandomness(Subset, RandomVector),
    /// An [`Operation::MaskSummand`]. It is written twice: for the shares, and for their check.
    MaskSummand(MaskSummand),
    /// An [`Operation::PreparedMask`].
    PreparedMask {
        /// Distinguishes the masks of one preparation.
        index: u32,
        /// Whether the elements are bits.
        is_bits: bool,
    },
    /// The mask of an opening, one element per bit unless its encoding is `Elements`.
    Mask(OpeningId),
}

/// Supplies secret vectors, as cleartext values or as one party's shares.
pub trait SecretSource {
    /// Returns the masked or cleartext input part `id`.
    fn get_input(&self, id: InputId) -> Option<&WireVector>;

    /// Returns the masked variable `id` of the previous checkpoint.
    fn get_variable(&self, id: VariableId) -> Option<&WireVector>;

    /// Overwrites `output` with `secret`. Inputs and variables exist and have the right shape.
    fn write_secret(&mut self, secret: Secret, output: &mut [u8]);

    /// Overwrites `nibbles` with `secret` in the form of [`quorate_math::pack_nibbles`], if the source
    /// can do so directly. Returns whether it did. It is called only for shares in GF(16).
    fn try_write_nibbles(&mut self, _secret: Secret, _nibbles: &mut [u8]) -> bool {
        false
    }
}

/// An input part of bits, whose shares lie in GF(16).
pub trait BitInput: Send + Sync {
    /// Overwrites `nibbles` with the shares from element `offset` on, a multiple of 8, in the form of
    /// [`quorate_math::pack_nibbles`].
    fn write_nibbles(&self, offset: usize, nibbles: &mut [u8]);
}

impl BitInput for WireVector {
    fn write_nibbles(&self, offset: usize, nibbles: &mut [u8]) {
        let bits = &self.data[offset / 8..];
        let (whole, tail) = nibbles.split_at_mut(nibbles.len() / 4 * 4);
        spread_bits(whole, &bits[..whole.len() / 4]);
        if !tail.is_empty() {
            let mut group = [0; 4];
            spread_bits(&mut group, &bits[whole.len() / 4..][..1]);
            tail.copy_from_slice(&group[..tail.len()]);
        }
    }
}

/// A vector in the form in which it travels and is stored.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, derive_more::Debug)]
#[debug("WireVector({field:?}, {length} elements)")]
pub struct WireVector {
    /// The field of the elements.
    pub field: Field,
    /// Whether the elements are bits, eight to a byte.
    pub is_packed: bool,
    /// Number of elements.
    pub length: usize,
    /// The encoded elements.
    pub data: Bytes,
}

impl WireVector {
    /// Wraps the packed input part `data`.
    pub fn from_input(kind: InputKind, data: Bytes) -> Self {
        let (field, length) = match kind {
            InputKind::Bits => (Field::Binary, data.len() * 8),
            InputKind::Integers => (Field::Prime, data.len() / 8),
        };
        Self {
            field,
            is_packed: kind == InputKind::Bits,
            length,
            data,
        }
    }

    /// Overwrites `output` with the elements from index `offset` on.
    pub fn write_elements(&self, offset: usize, output: &mut [u8]) {
        if self.is_packed {
            unpack_range(output, &self.data[offset / 8..], offset % 8);
        } else {
            let start = offset * self.field.get_element_size_bytes();
            output.copy_from_slice(&self.data[start..start + output.len()]);
        }
    }

    /// Like [`Self::write_elements`] from the start, in `field`. Bits are elements of either field.
    pub(super) fn write_in_field(&self, field: Field, output: &mut [u8]) {
        if field == self.field {
            return self.write_elements(0, output);
        }
        for (index, element) in output.as_chunks_mut().0.iter_mut().enumerate() {
            *element = u64::from(self.data[index / 8] >> (index % 8) & 1).to_le_bytes();
        }
    }

    /// Returns whether this is a vector over `field` whose data holds `length` elements.
    fn is_valid_in(&self, field: Field) -> bool {
        let capacity = match (self.is_packed, field) {
            (true, Field::Binary) => self.data.len().saturating_mul(8),
            (true, Field::Prime) => return false,
            (false, _) => self.data.len() / field.get_element_size_bytes(),
        };
        self.field == field && self.length <= capacity
    }
}

/// Overwrites `output` with the bits of `packed` from bit `first_bit` (below 8) on.
pub(super) fn unpack_range(output: &mut [u8], packed: &[u8], first_bit: usize) {
    let (head, tail) = output.split_at_mut(output.len().min((8 - first_bit) % 8));
    let tail_bytes = &packed[usize::from(!head.is_empty())..][..tail.len().div_ceil(8)];
    for (shift, bit) in (first_bit..).zip(head) {
        *bit = packed[0] >> shift & 1;
    }
    unpack_bits(tail, tail_bytes);
}

/// Checks that `source` has every input and variable that `nodes` read.
pub(super) fn validate_secrets(
    field: Field,
    nodes: &[Node],
    source: &impl SecretSource,
) -> Result<(), StageError> {
    for (index, node) in nodes.iter().enumerate() {
        let requires_bits = match node.operation {
            Operation::Variable { is_bits, .. } => is_bits && field == Field::Binary,
            Operation::PublicBits(_) => true,
            _ => false,
        };
        let (vector, allowed_lengths, defect) = match node.operation {
            Operation::Input { source: id, offset } => (
                source.get_input(id),
                offset.saturating_add(node.length)..=usize::MAX,
                Defect::MissingInput(id),
            ),
            Operation::Variable { id, .. }
            | Operation::PublicVariable(id)
            | Operation::PublicBits(id)
            | Operation::PublicBitPlane { id, .. } => (
                source
                    .get_variable(id)
                    .filter(|vector| vector.is_packed || !requires_bits),
                node.length..=node.length,
                Defect::MissingVariable(id.0),
            ),
            Operation::MaskSummand(summand) => (
                source.get_variable(summand.variable),
                summand.element_count..=summand.element_count,
                Defect::MissingVariable(summand.variable.0),
            ),
            _ => continue,
        };
        let field = match node.operation {
            Operation::PublicBitPlane { .. } | Operation::MaskSummand(_) => Field::Prime,
            Operation::PublicBits(_) => Field::Binary,
            _ => field,
        };
        if !vector.is_some_and(|vector| {
            vector.is_valid_in(field) && allowed_lengths.contains(&vector.length)
        }) {
            return Err(StageError::Node(index, defect));
        }
    }
    Ok(())
}
