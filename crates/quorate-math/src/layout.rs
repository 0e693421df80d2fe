//! Rearranging elements, and converting between bits and bytes.

use crate::Field;
use crate::kernel::get_kernels;

/// Computes `output[i] = sum_j alpha^j * bits[8 * i + j]` in GF(2^8), with missing bits zero.
///
/// For shares of bits the result is a share of the byte whose bit `j` is element `8 * i + j`.
/// `output.len()` must be `bits.len().div_ceil(8)`.
pub fn pack_bits(output: &mut [u8], bits: &[u8]) {
    output.fill(0);
    add_packed_bits(output, bits);
}

/// Like [`pack_bits`], but adds to `output`.
pub fn add_packed_bits(output: &mut [u8], bits: &[u8]) {
    get_kernels().add_packed_bits(output, bits);
}

/// Sets `output[i]` to bit `i % 8` of the public byte `packed[i / 8]`.
///
/// `packed.len()` must be `output.len().div_ceil(8)`.
pub fn unpack_bits(output: &mut [u8], packed: &[u8]) {
    get_kernels().expand_bit_planes(output, [1], [packed]);
}

/// Transposes each consecutive row-major `row_count` x `column_count` matrix of `input`.
pub fn transpose_elements(
    field: Field,
    output: &mut [u8],
    input: &[u8],
    row_count: usize,
    column_count: usize,
) {
    assert_eq!(output.len(), input.len(), "output size");
    if input.is_empty() {
        return;
    }
    let matrix_bytes = row_count * column_count * field.get_element_size_bytes();
    assert_eq!(
        input.len() % matrix_bytes,
        0,
        "input size modulo the matrix size"
    );
    for (output, input) in output
        .chunks_exact_mut(matrix_bytes)
        .zip(input.chunks_exact(matrix_bytes))
    {
        if field == Field::Binary {
            get_kernels().transpose_bytes(output, input, row_count, column_count);
            continue;
        }
        for (column, output) in output
            .chunks_exact_mut(matrix_bytes / column_count)
            .enumerate()
        {
            gather_strided(field, output, input, column, column_count);
        }
    }
}

/// Sets `output[i] = input[start + i * stride]`, with indices counted in elements.
pub fn gather_strided(field: Field, output: &mut [u8], input: &[u8], start: usize, stride: usize) {
    fn gather_elements<T: Copy>(output: &mut [T], input: &[T], start: usize, stride: usize) {
        for (index, element) in output.iter_mut().enumerate() {
            *element = input[start + index * stride];
        }
    }
    match field {
        Field::Binary => gather_elements(output, input, start, stride),
        Field::Prime => gather_elements(
            output.as_chunks_mut::<8>().0,
            input.as_chunks().0,
            start,
            stride,
        ),
    }
}
