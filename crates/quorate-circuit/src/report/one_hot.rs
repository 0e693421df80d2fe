//! Assertions that a dealer's one-hot arrays are well formed.
//!
//! With any other array the shuffle would add keys to each other, and the revealed
//! comparisons would depend on the amounts.

use quorate_math::{Field, MatrixShape};

use crate::Builder;
use crate::checksum::{WeightStream, generate_weights};
use crate::stage::NodeId;

/// The number of pseudorandom rows that test a permutation matrix.
const PROBE_COUNT: usize = 4;

/// Asserts that each row and each column of `matrices`, an array `[block][size][size]`, has odd weight.
pub(super) fn assert_odd_lines(builder: &mut Builder, matrices: NodeId, size: usize) {
    assert_odd_weight(builder, matrices, size, 1);
    assert_odd_weight(builder, matrices, size, size);
}

/// Asserts that `matrices` preserve the inner products of pseudorandom rows, as they do if every cell
/// is hit by exactly one source.
///
/// Four flipped bits at the corners of a rectangle preserve all parities. Unless they give another
/// permutation, they pass this test with probability 2^-24.
pub(super) fn assert_orthogonal(builder: &mut Builder, matrices: NodeId, size: usize) {
    let row_count = builder.get_length(matrices) / size;
    let block_count = row_count / size;
    let probes = generate_weights(Field::Binary, WeightStream::Probe, PROBE_COUNT * size);
    let probes = builder.create_literal(probes);
    let repeated = builder.gather_strided(probes, 0, &[(block_count, 0), (PROBE_COUNT * size, 1)]);
    let shape = MatrixShape {
        batch_count: block_count,
        row_count: PROBE_COUNT,
        inner_count: size,
        column_count: size,
    };
    let images = builder.multiply_matrices(repeated, matrices, shape);
    let mut sums = vec![sum_inner_products(builder, images, size)];
    if block_count % 2 == 1 {
        sums.push(sum_inner_products(builder, probes, size));
    }
    let difference = builder.add_values(&sums);
    builder.assert_zero(difference);
}

/// Returns the inner product of each pair of probes, summed over the blocks of `[block][probe][size]`.
fn sum_inner_products(builder: &mut Builder, probes: NodeId, size: usize) -> NodeId {
    let inner_count = builder.get_length(probes) / PROBE_COUNT;
    let [block, probe, cell] = [
        (inner_count / size, PROBE_COUNT * size),
        (PROBE_COUNT, size),
        (size, 1),
    ];
    let [left, right] = [[probe, block, cell], [block, cell, probe]]
        .map(|axes| builder.gather_strided(probes, 0, &axes));
    let shape = MatrixShape {
        batch_count: 1,
        row_count: PROBE_COUNT,
        inner_count,
        column_count: PROBE_COUNT,
    };
    builder.multiply_matrices(left, right, shape)
}

/// Asserts that `bits`, as an array `[outer][count][inner]`, sums to one over the middle axis.
fn assert_odd_weight(builder: &mut Builder, bits: NodeId, count: usize, inner: usize) {
    let sums = builder.sum_axis(bits, count, inner);
    let difference = builder.complement_bits(sums);
    builder.assert_zero(difference);
}
