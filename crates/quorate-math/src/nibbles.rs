//! Vectors of the subfield GF(16), stored two elements to a byte, the earlier one in the low half.
//!
//! The stored form of an element is the XOR of its nibbles, so stored forms add by XOR too.

use crate::binary::SUBFIELD_ELEMENTS;
use crate::kernel::{NibbleProduct, get_kernels};
use crate::{Field, MatrixShape};

/// Stores `elements` of the subfield GF(16), two to a byte. Other bytes do not survive this.
///
/// `output.len()` must be `elements.len().div_ceil(2)`.
pub fn pack_nibbles(output: &mut [u8], elements: &[u8]) {
    get_kernels().pack_nibbles(output, elements);
}

/// Overwrites `output` with the elements that [`pack_nibbles`] stored, from index `start` on.
pub fn unpack_nibbles(output: &mut [u8], nibbles: &[u8], start: usize) {
    let (head, tail) = output.split_at_mut(output.len().min(start % 2));
    if let [element] = head {
        *element = SUBFIELD_ELEMENTS[usize::from(nibbles[start / 2] >> 4)];
    }
    get_kernels().unpack_nibbles(
        tail,
        &nibbles[start.div_ceil(2)..][..tail.len().div_ceil(2)],
    );
}

/// Like [`Field::add_products`], with all three vectors packed.
pub fn add_nibble_products(output: &mut [u8], left: &[u8], right: &[u8]) {
    get_kernels().add_nibble_products(output, left, right);
}

/// Like [`crate::add_packed_bits`], for packed shares of bits.
pub fn add_packed_nibbles(output: &mut [u8], nibbles: &[u8]) {
    get_kernels().add_packed_nibbles(output, nibbles);
}

/// Like [`crate::unpack_bits`], with a packed result of four bytes per byte of `bits`.
pub fn spread_bits(nibbles: &mut [u8], bits: &[u8]) {
    get_kernels().spread_bits(nibbles, bits);
}

/// Returns whether [`add_nibble_matrix_products`] takes `shape`: rows must be whole bytes, and fill
/// a vector of every level.
pub fn has_nibble_rows(shape: MatrixShape) -> bool {
    shape.column_count.is_multiple_of(2) && shape.column_count >= NibbleProduct::MIN_COLUMN_COUNT
}

/// Like [`Field::add_matrix_products`] in GF(2^8), with a packed `right` operand.
///
/// Panics unless [`has_nibble_rows`] holds and no dimension is zero.
pub fn add_nibble_matrix_products(
    output: &mut [u8],
    left: &[u8],
    right: &[u8],
    shape: MatrixShape,
) {
    let sizes_bytes = [
        shape.row_count * shape.column_count,
        shape.row_count * shape.inner_count,
        shape.inner_count * shape.column_count / 2,
    ];
    assert_eq!(
        [output.len(), left.len(), right.len()],
        sizes_bytes.map(|size| size * shape.batch_count),
        "operand sizes for {shape:?}"
    );
    let operands = (left.chunks_exact(sizes_bytes[1])).zip(right.chunks_exact(sizes_bytes[2]));
    for (output, (left, right)) in output.chunks_exact_mut(sizes_bytes[0]).zip(operands) {
        let product = NibbleProduct {
            left,
            row_stride: shape.inner_count,
            inner_stride: 1,
            right,
            column_count: shape.column_count,
        };
        get_kernels().add_nibble_matrix_product(output, product);
    }
}

/// Returns whether [`write_nibble_axis_sums`] takes these dimensions: rows must be whole bytes.
pub fn has_nibble_axis(axis_count: usize, inner_count: usize) -> bool {
    match inner_count {
        1 => axis_count.is_multiple_of(2),
        _ => inner_count.is_multiple_of(2),
    }
}

/// Computes `output[o][i] = sum_a input[o][a][i]` from a packed `input`, where `a < axis_count` and
/// `i < inner_count`. Panics unless [`has_nibble_axis`] holds.
pub fn write_nibble_axis_sums(
    output: &mut [u8],
    input: &[u8],
    axis_count: usize,
    inner_count: usize,
) {
    assert!(has_nibble_axis(axis_count, inner_count), "odd row length");
    let mut sums = zeroize::Zeroizing::new(vec![0; output.len()]);
    if inner_count == 1 {
        Field::Binary.add_axis_sums(&mut sums, input, axis_count / 2, 1);
        for (element, sum) in output.iter_mut().zip(&*sums) {
            *element = SUBFIELD_ELEMENTS[usize::from((sum ^ sum >> 4) & 0x0f)];
        }
    } else {
        let sums = &mut sums[..output.len() / 2];
        Field::Binary.add_axis_sums(sums, input, axis_count, inner_count / 2);
        unpack_nibbles(output, sums, 0);
    }
}
