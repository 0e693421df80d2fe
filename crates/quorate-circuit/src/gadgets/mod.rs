//! Arithmetic on vectors of unsigned integers in the binary field.
//!
//! An integer vector is a slice of bit planes, the least significant first.

mod adder;
mod carry;
mod comparator;

pub use adder::{divide_by_constant, sum_columns};
pub use comparator::compare_greater;

use crate::Builder;
use crate::stage::{NodeId, Term};

/// Returns one byte plane per eight bit planes. Packing is local.
pub fn pack_planes(builder: &mut Builder, planes: &[NodeId]) -> Vec<NodeId> {
    let pack_byte = |bits: &[NodeId]| {
        let terms = bits
            .iter()
            .enumerate()
            .map(|(bit, &plane)| Term::Scaled(1 << bit, plane));
        builder.sum_terms(builder.get_length(bits[0]), terms)
    };
    planes.chunks(8).map(pack_byte).collect()
}

/// Returns the number of binary digits of `value`.
pub fn count_bits(value: u128) -> usize {
    (u128::BITS - value.leading_zeros()) as usize
}
