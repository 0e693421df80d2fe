//! Linear checksums, which a dealer computes in cleartext and the parties recompute on shares.
//!
//! The vector is padded to a matrix of [`COLUMN_COUNT`] columns, and multiplied by fixed pseudorandom
//! weights. An error that does not depend on the weights passes with probability 2^-48 at most.

use bytes::Bytes;
use quorate_math::{Field, Keystream, MatrixShape};

use crate::Builder;
use crate::machine::Buffer;
use crate::stage::NodeId;

const COLUMN_COUNT: usize = 64;

/// Independent sequences of weights.
#[derive(Clone, Copy)]
pub(crate) enum WeightStream {
    /// For the rows of a checksum's matrix.
    Checksum,
    /// For the elements of the difference of two checksums.
    Residual,
    /// For the rows of a permutation matrix.
    Probe,
}

/// Returns the number of field elements of a checksum.
pub(crate) fn count_checksum_elements(field: Field) -> usize {
    get_shape(field, 0).row_count * COLUMN_COUNT
}

/// Returns `count` fixed pseudorandom elements.
pub(crate) fn generate_weights(field: Field, stream: WeightStream, count: usize) -> Bytes {
    let mut words = vec![0; count * field.get_element_size_bytes()];
    Keystream::new(*b"quorate weights1").add_bytes(stream as u64, 0, &mut words);
    let mut weights = vec![0; words.len()];
    field.add_vector(&mut weights, &words);
    weights.into()
}

/// Overwrites `output` with the checksum of the cleartext `elements`.
pub(crate) fn write_checksum(field: Field, output: &mut [u8], elements: &[u8]) {
    let element_size_bytes = field.get_element_size_bytes();
    let shape = get_shape(field, elements.len() / element_size_bytes);
    let mut matrix = Buffer::from(vec![
        0;
        shape.inner_count * COLUMN_COUNT * element_size_bytes
    ]);
    matrix[..elements.len()].copy_from_slice(elements);
    let weights = generate_weights(
        field,
        WeightStream::Checksum,
        shape.row_count * shape.inner_count,
    );
    output.fill(0);
    field.add_matrix_products(output, &weights, &matrix, shape);
}

/// Returns the checksum of the elements of `parts`, one part after another. It is local.
pub(crate) fn compute_checksum(builder: &mut Builder, field: Field, parts: &[NodeId]) -> NodeId {
    compute_lane_checksums(builder, field, parts, 1)
}

/// Like [`compute_checksum`], for each of `lane_count` interleaved vectors. The checksums are interleaved too.
pub(crate) fn compute_lane_checksums(
    builder: &mut Builder,
    field: Field,
    parts: &[NodeId],
    lane_count: usize,
) -> NodeId {
    let length: usize = parts.iter().map(|&part| builder.get_length(part)).sum();
    let shape = MatrixShape {
        column_count: lane_count * COLUMN_COUNT,
        ..get_shape(field, length / lane_count)
    };
    let padding = builder.create_constant(0, shape.inner_count * shape.column_count - length);
    let matrix = builder.concatenate_values(&[parts, &[padding]].concat());
    let weights = generate_weights(
        field,
        WeightStream::Checksum,
        shape.row_count * shape.inner_count,
    );
    let weights = builder.create_literal(weights);
    builder.multiply_matrices(weights, matrix, shape)
}

fn get_shape(field: Field, length: usize) -> MatrixShape {
    MatrixShape {
        batch_count: 1,
        row_count: match field {
            Field::Binary => 6,
            Field::Prime => 1,
        },
        inner_count: length.div_ceil(COLUMN_COUNT),
        column_count: COLUMN_COUNT,
    }
}
