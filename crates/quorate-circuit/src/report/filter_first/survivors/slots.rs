//! Encodes the *slot* of a flagged row: the number of flags before it, modulo [`SLOT_COUNT`].
//!
//! A power of the counter's masks maps GF(2^16) to the subgroup of that order in GF(2^8), in which a
//! public factor turns a boundary's mask into `w^-prefix`. The code of a row is the difference of its two
//! boundaries for several powers of this element, so it is zero unless the row is flagged. The codes of the
//! slots are linearly independent over GF(2), and a sum of codes therefore decodes to one bit per slot.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use quorate_math::Field;

use super::super::extension::{GROUP_ORDER, compute_norms, get_power};
use super::counter::MaskedCounts;
use crate::Builder;
use crate::report::namespace::Namespace;
use crate::stage::{NodeId, Term};

pub(super) const SLOT_COUNT: usize = 51;

/// The number of bytes of a code.
pub(super) const CODE_SIZE_BYTES: usize = EXPONENTS.len();

/// One exponent of each nonzero cyclotomic coset modulo [`SLOT_COUNT`]. Each is a power of two plus an
/// earlier one.
const EXPONENTS: [usize; 7] = [1, 3, 5, 9, 11, 19, 17];

/// The last power lies in GF(4), so its byte also holds the flag times this element, for the exponent 0.
const FLAG_FACTOR: u8 = 2;

/// Variable `i` holds the power with exponent `i` of each draw: the first as bits, the others as bytes.
const NAMESPACE: Namespace = Namespace::SURVIVORS.get_child(1);

/// The matrix `[slot][byte][bit]` that maps a sum of codes to the parity of each slot.
pub(super) static DECODER: LazyLock<Bytes> = LazyLock::new(|| {
    let mut rows = Vec::from_iter((0..SLOT_COUNT).map(|slot| {
        let mut code = [0; size_of::<u64>()];
        for (byte, exponent) in code.iter_mut().zip(EXPONENTS) {
            *byte = get_factor(exponent, slot) ^ get_factor(exponent, slot + 1);
        }
        code[CODE_SIZE_BYTES - 1] ^= FLAG_FACTOR;
        (u64::from_le_bytes(code), 1u64 << slot)
    }));
    // After Gauss-Jordan elimination, each sum of codes is the only one that has its lowest bit.
    for index in 0..SLOT_COUNT {
        let (code, slots) = std::mem::take(&mut rows[index]);
        for row in rows
            .iter_mut()
            .filter(|row| row.0 >> code.trailing_zeros() & 1 == 1)
        {
            *row = (row.0 ^ code, row.1 ^ slots);
        }
        rows[index] = (code, slots);
    }
    let mut columns = [0; 8 * CODE_SIZE_BYTES];
    for (code, slots) in rows {
        columns[code.trailing_zeros() as usize] = slots;
    }
    ((0..SLOT_COUNT).flat_map(|slot| columns.map(|slots| (slots >> slot & 1) as u8))).collect()
});

/// Returns `w^-(exponent * count)`.
fn get_factor(exponent: usize, count: usize) -> u8 {
    get_power(GROUP_ORDER / SLOT_COUNT * (SLOT_COUNT - exponent * count % SLOT_COUNT))[0]
}

/// Stores the powers of the counter's `masks`.
pub(super) fn prepare_powers(builder: &mut Builder, masks: [NodeId; 2]) {
    // The norm is the power 257, and `GROUP_ORDER / SLOT_COUNT` is 5 times that.
    let norms = compute_norms(builder, masks);
    let bits = builder.unpack_bytes(norms);
    let conjugates = list_conjugates(builder, bits);
    let base = builder.multiply_values(conjugates[0], conjugates[2]);
    let bits = builder.unpack_bytes(base);
    builder.store_variable(NAMESPACE.get_variable(1), bits);
    let conjugates = list_conjugates(builder, bits);
    let mut powers = [conjugates[0]; SLOT_COUNT];
    for &exponent in &EXPONENTS[1..] {
        let bit = exponent.ilog2() as usize;
        let power = builder.multiply_values(conjugates[bit], powers[exponent - (1 << bit)]);
        powers[exponent] = builder.open_sum(power);
        builder.store_variable(NAMESPACE.get_variable(exponent), powers[exponent]);
    }
}

/// Keeps the variables of [`prepare_powers`] for the next stage.
pub(super) fn retain_powers(builder: &mut Builder) {
    for exponent in EXPONENTS {
        builder.retain_variable(NAMESPACE.get_variable(exponent));
    }
}

/// The variables of [`prepare_powers`], as bytes.
pub(super) struct MaskPowers([NodeId; CODE_SIZE_BYTES]);

impl MaskPowers {
    pub fn read_variables(builder: &mut Builder, draw_count: usize) -> Self {
        Self(EXPONENTS.map(|exponent| {
            let variable = NAMESPACE.get_variable(exponent);
            if exponent > 1 {
                return builder.read_elements(variable, draw_count);
            }
            let bits = builder.read_bits(variable, 8 * draw_count);
            list_conjugates(builder, bits)[0]
        }))
    }

    /// Returns the codes `[byte][position]` of `positions`, which have `flags`.
    pub fn encode_slots(
        &self,
        builder: &mut Builder,
        counts: &MaskedCounts,
        positions: Range<usize>,
        flags: NodeId,
    ) -> NodeId {
        let boundaries =
            (positions.start..positions.end + 1).map(|index| counts.get_boundary(index));
        let draws: Arc<[u32]> = boundaries.clone().map(|(draw, _)| draw).collect();
        let residues = Vec::from_iter(boundaries.map(|(_, exponent)| exponent % SLOT_COUNT));
        let mut codes =
            Vec::from_iter(self.0.into_iter().zip(EXPONENTS).map(|(powers, exponent)| {
                let factors: [u8; SLOT_COUNT] =
                    std::array::from_fn(|count| get_factor(exponent, count));
                let factors = builder
                    .create_literal(residues.iter().map(|&residue| factors[residue]).collect());
                let powers = builder.gather_list(powers, draws.clone());
                let powers = builder.multiply_values(factors, powers);
                let sides = [0, 1]
                    .map(|side| builder.gather_strided(powers, side, &[(positions.len(), 1)]));
                builder.add_values(&sides)
            }));
        let last = &mut codes[CODE_SIZE_BYTES - 1];
        let terms = [
            Term::Scaled(1, *last),
            Term::Scaled(FLAG_FACTOR.into(), flags),
        ];
        *last = builder.sum_terms(positions.len(), terms);
        builder.concatenate_values(&codes)
    }
}

/// Returns the powers 1, 2, 4, 8 and 16 of the bytes with the `bits` `[byte][bit]`, which are linear.
fn list_conjugates(builder: &mut Builder, bits: NodeId) -> [NodeId; 5] {
    let length = builder.get_length(bits) / 8;
    let mut terms = Vec::from_iter(
        (0..8).map(|bit| (1 << bit, builder.gather_strided(bits, bit, &[(length, 8)]))),
    );
    [(); 5].map(|()| {
        let square_factor = |(factor, plane): &mut (u64, NodeId)| {
            let square = Field::Binary.multiply_elements(*factor, *factor);
            Term::Scaled(std::mem::replace(factor, square), *plane)
        };
        builder.sum_terms(length, terms.iter_mut().map(square_factor))
    })
}
