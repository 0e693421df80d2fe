//! Arithmetic on vectors of unsigned integers in the binary field.
//!
//! An integer vector is a slice of bit planes, the least significant first.

mod adder;
mod carry;
mod comparator;
mod mersenne;
#[cfg(test)]
mod tests;

pub(crate) use adder::compute_chain_states;
pub use adder::{
    SumReader, add_three_planes, divide_by_constant, sum_columns, sum_columns_with_carry,
};
pub(crate) use carry::AffineMap;
pub use comparator::{
    combine_digit_orders, compare_for_product, compare_greater, extend_comparison,
};
pub(crate) use mersenne::decode_revealed_planes;
pub use mersenne::{
    add_modulo_prime, compress_columns_modulo_prime, compress_difference, reduce_summands,
    sum_columns_modulo_prime,
};

use crate::Builder;
use crate::stage::{NodeId, Term};

/// An opening of fewer bits takes as much PRSS keystream as one of this length.
const MIN_EFFICIENT_LENGTH: usize = 4096;

/// Applies the element-wise `gadget` to each list of `operands`. Short planes are concatenated first, so that
/// their products share openings.
pub(crate) fn apply_to_each(
    builder: &mut Builder,
    operands: &[Vec<NodeId>],
    mut gadget: impl FnMut(&mut Builder, &[NodeId]) -> Vec<NodeId>,
) -> Vec<Vec<NodeId>> {
    let length = builder.get_length(operands[0][0]);
    if length >= MIN_EFFICIENT_LENGTH {
        return operands
            .iter()
            .map(|planes| gadget(builder, planes))
            .collect();
    }
    let joined = Vec::from_iter((0..operands[0].len()).map(|index| {
        builder.concatenate_values(&Vec::from_iter(operands.iter().map(|planes| planes[index])))
    }));
    let results = gadget(builder, &joined);
    let split_results = |index: usize| {
        Vec::from_iter(
            results
                .iter()
                .map(|&result| builder.gather_strided(result, index * length, &[(length, 1)])),
        )
    };
    (0..operands.len()).map(split_results).collect()
}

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

/// Returns the bit planes of `length` secret uniform integers of `plane_count` bits.
pub fn sample_planes(builder: &mut Builder, plane_count: usize, length: usize) -> Vec<NodeId> {
    (0..plane_count)
        .map(|_| builder.sample_bits(length))
        .collect()
}

/// Returns the one-hot array `[value][element]` of the integers with the bit planes `planes`, of
/// which there is at least one.
pub fn encode_one_hot(builder: &mut Builder, planes: &[NodeId]) -> NodeId {
    let length = builder.get_length(planes[0]);
    if let [plane] = *planes {
        let complement = builder.complement_bits(plane);
        return builder.concatenate_values(&[complement, plane]);
    }
    let (low, high) = planes.split_at(planes.len() / 2);
    let (low_count, high_count) = (1 << low.len(), 1 << high.len());
    let [low, high] = [low, high].map(|half| encode_one_hot(builder, half));
    let low = builder.gather_strided(low, 0, &[(high_count, 0), (low_count * length, 1)]);
    let high = builder.gather_strided(
        high,
        0,
        &[(high_count, length), (low_count, 0), (length, 1)],
    );
    builder.multiply_values(low, high)
}

/// Returns the inclusive prefix sums of `values`, an array `[index][inner]`, over its first axis.
pub fn sum_prefixes(builder: &mut Builder, mut values: NodeId, inner: usize) -> NodeId {
    let (length, mut distance) = (builder.get_length(values), inner);
    while distance < length {
        let parts = [
            builder.create_constant(0, distance),
            builder.gather_strided(values, 0, &[(length - distance, 1)]),
        ];
        let shifted = builder.concatenate_values(&parts);
        values = builder.add_values(&[values, shifted]);
        distance *= 2;
    }
    values
}

/// Returns the product of each subset of `bits`, at the index whose bits name the subset.
pub fn compute_monomials(builder: &mut Builder, bits: &[NodeId], length: usize) -> Vec<NodeId> {
    let one = builder.create_constant(1, length);
    combine_subsets(one, bits, |left, right| {
        builder.multiply_values(left, right)
    })
}

/// Like [`compute_monomials`], with the constant `one` and the given product.
pub(crate) fn combine_subsets(
    one: NodeId,
    bits: &[NodeId],
    mut multiply: impl FnMut(NodeId, NodeId) -> NodeId,
) -> Vec<NodeId> {
    let mut monomials = vec![one];
    for subset in 1..1usize << bits.len() {
        // Two halves of equal degree make the depth logarithmic.
        let high = (0..subset.count_ones() / 2).fold(subset, |rest, _| rest & (rest - 1));
        monomials.push(match high == subset {
            true => bits[subset.trailing_zeros() as usize],
            false => multiply(monomials[high], monomials[subset ^ high]),
        });
    }
    monomials
}

/// Returns the number of binary digits of `value`.
pub fn count_bits(value: u128) -> usize {
    (u128::BITS - value.leading_zeros()) as usize
}
