//! AVX2 kernels that are faster on elements of the subfield GF(16), and exact on any bytes.
//!
//! With at most 15 parties the shares of bits lie in the subfield. The XOR of the two nibbles of
//! such an element, its *index*, determines it, so a product takes one table lookup instead of two.
//! Any byte is the subfield element with its index plus a *residue*, a multiple of 0x11. The kernels
//! branch on whether a whole vector has no residue, which depends on the type of a value only.

use std::arch::x86_64::*;

use super::nibbles::exchange_bits;
use crate::binary::{self, SUBFIELD_ELEMENTS, get_subfield_index};
use crate::kernel::{Combination, portable};

pub(super) const VECTOR_BYTES: usize = 32;
/// The indices of this many inputs are converted at a time, and stay in the L1 cache.
const CHUNK_INPUT_COUNT: usize = 64;
/// A block of 3 outputs by 4 vectors fills 12 of the 16 registers.
const MAX_ROW_COUNT: usize = 3;
const MAX_WIDTH: usize = 4;

type Table = [u8; 16];

/// The powers of a generator of the subfield, and the exponent of the element with each index.
/// That of zero saturates every sum of exponents.
pub(super) const POWERS_AND_EXPONENTS: [Table; 2] = {
    const GENERATOR: u8 = 0xe0;
    let (mut powers, mut exponents) = ([1; 16], [u8::MAX; 16]);
    let mut exponent = 0;
    while exponent < 15 {
        exponents[get_subfield_index(powers[exponent])] = exponent as u8;
        powers[exponent + 1] = binary::multiply_elements(powers[exponent], GENERATOR);
        exponent += 1;
    }
    [powers, exponents]
};

/// For each factor, its products with the 16 subfield elements, then those with the 16 residues.
pub(super) static PRODUCTS: [[Table; 256]; 2] = {
    let mut products = [[[0; 16]; 256]; 2];
    let mut entry = 0;
    while entry < 256 * 16 {
        let (factor, index) = (entry / 16, entry % 16);
        products[0][factor][index] =
            binary::multiply_elements(factor as u8, SUBFIELD_ELEMENTS[index]);
        products[1][factor][index] = binary::multiply_elements(factor as u8, index as u8 * 0x11);
        entry += 1;
    }
    products
};

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn look_up(table: &Table, indices: __m256i) -> __m256i {
    _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(bytemuck::cast(*table)), indices)
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn keep_low_nibbles(value: __m256i) -> __m256i {
    _mm256_and_si256(value, _mm256_set1_epi8(0x0f))
}

/// Returns the indices and the residues of `value`.
#[inline]
#[target_feature(enable = "avx2")]
fn split_elements(value: __m256i) -> [__m256i; 2] {
    let indices = keep_low_nibbles(_mm256_xor_si256(value, _mm256_srli_epi16::<4>(value)));
    [
        indices,
        _mm256_xor_si256(value, look_up(&SUBFIELD_ELEMENTS, indices)),
    ]
}

#[inline(always)]
pub(super) fn load_vector(bytes: &[u8], offset: usize) -> __m256i {
    bytemuck::pod_read_unaligned(&bytes[offset..offset + VECTOR_BYTES])
}

#[inline(always)]
pub(super) fn store_vector(bytes: &mut [u8], offset: usize, value: __m256i) {
    bytes[offset..offset + VECTOR_BYTES].copy_from_slice(bytemuck::bytes_of(&value));
}

/// Multiplies byte by byte, or returns `None` if a byte is outside the subfield.
#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn multiply_elements(left: __m256i, right: __m256i) -> Option<__m256i> {
    let [powers, exponents] = &POWERS_AND_EXPONENTS;
    let (left, right) = (split_elements(left), split_elements(right));
    let residues = _mm256_or_si256(left[1], right[1]);
    if _mm256_testz_si256(residues, residues) == 0 {
        return None;
    }
    let exponent = add_exponents(look_up(exponents, left[0]), look_up(exponents, right[0]));
    Some(look_up(powers, exponent))
}

/// Adds modulo 15. With the exponent of zero, the result has its top bit set and looks up zero.
#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn add_exponents(left: __m256i, right: __m256i) -> __m256i {
    let sum = _mm256_adds_epu8(left, right);
    _mm256_min_epu8(sum, _mm256_sub_epi8(sum, _mm256_set1_epi8(15)))
}

/// Returns whether enough products share each conversion for [`add_combination`] to gain.
pub(super) fn is_combination_large(outputs: &[&mut [u8]], combination: Combination) -> bool {
    combination.is_accumulating
        && combination.inputs.len() >= 16
        && outputs.len() >= MAX_ROW_COUNT
        && outputs[0].len() >= VECTOR_BYTES
}

/// Adds a binary `combination` for which [`is_combination_large`] holds.
///
/// # Safety
///
/// All outputs and inputs have one size, and all coefficients exist.
#[target_feature(enable = "avx2")]
pub(super) unsafe fn add_combination(outputs: &mut [&mut [u8]], combination: Combination) {
    let size_bytes = outputs[0].len();
    let mut nibbles = [_mm256_setzero_si256(); CHUNK_INPUT_COUNT * MAX_WIDTH];
    for (index, inputs) in combination.inputs.chunks(CHUNK_INPUT_COUNT).enumerate() {
        let first_coefficient = index * CHUNK_INPUT_COUNT * combination.input_stride;
        let chunk = Combination {
            coefficients: &combination.coefficients[first_coefficient..],
            inputs,
            ..combination
        };
        let mut start = 0;
        while start < size_bytes {
            // Even widths keep an overlapping last vector in the block of its predecessor.
            let vector_count = (size_bytes - start).div_ceil(VECTOR_BYTES);
            let width = vector_count / vector_count.div_ceil(MAX_WIDTH);
            // SAFETY: `chunk` is a part of `combination`.
            unsafe {
                match width {
                    1 => add_columns::<1>(outputs, chunk, start, &mut nibbles),
                    2 => add_columns::<2>(outputs, chunk, start, &mut nibbles),
                    3 => add_columns::<3>(outputs, chunk, start, &mut nibbles),
                    _ => add_columns::<4>(outputs, chunk, start, &mut nibbles),
                }
            }
            start += width * VECTOR_BYTES;
        }
    }
}

/// Adds `WIDTH` vectors from byte `start` on. The last one is moved back to end within the outputs.
///
/// # Safety
///
/// As for [`add_combination`]. Only the last vector passes the end, and the size is at least a vector.
#[inline]
#[target_feature(enable = "avx2")]
unsafe fn add_columns<const WIDTH: usize>(
    outputs: &mut [&mut [u8]],
    combination: Combination,
    start: usize,
    nibbles: &mut [__m256i],
) {
    let mut offsets: [usize; WIDTH] = std::array::from_fn(|column| start + column * VECTOR_BYTES);
    offsets[WIDTH - 1] = offsets[WIDTH - 1].min(outputs[0].len() - VECTOR_BYTES);
    let nibbles = &mut nibbles.as_chunks_mut::<WIDTH>().0[..combination.inputs.len()];
    for (part, products) in PRODUCTS.iter().enumerate() {
        let mut any_residues = _mm256_setzero_si256();
        for (nibbles, input) in nibbles.iter_mut().zip(combination.inputs) {
            for column in 0..WIDTH {
                // SAFETY: inputs are as long as outputs.
                let value =
                    unsafe { _mm256_loadu_si256(input.as_ptr().add(offsets[column]).cast()) };
                let [indices, residues] = split_elements(value);
                any_residues = _mm256_or_si256(any_residues, residues);
                nibbles[column] = match part {
                    0 => indices,
                    _ => keep_low_nibbles(residues),
                };
            }
        }
        for (index, rows) in outputs.chunks_mut(MAX_ROW_COUNT).enumerate() {
            let first_coefficient = index * MAX_ROW_COUNT * combination.output_stride;
            let combination = Combination {
                coefficients: &combination.coefficients[first_coefficient..],
                ..combination
            };
            // SAFETY: `combination` has the coefficients of `rows`, and `nibbles` one entry per input.
            unsafe {
                match rows.len() {
                    1 => add_block::<1, WIDTH>(rows, combination, offsets, nibbles, products),
                    2 => add_block::<2, WIDTH>(rows, combination, offsets, nibbles, products),
                    _ => add_block::<3, WIDTH>(rows, combination, offsets, nibbles, products),
                }
            }
        }
        if _mm256_testz_si256(any_residues, any_residues) != 0 {
            return;
        }
    }
}

/// # Safety
///
/// `combination` has a coefficient for each of `ROWS` outputs and each entry of `nibbles`.
#[inline]
#[target_feature(enable = "avx2")]
unsafe fn add_block<const ROWS: usize, const WIDTH: usize>(
    outputs: &mut [&mut [u8]],
    combination: Combination,
    offsets: [usize; WIDTH],
    nibbles: &[[__m256i; WIDTH]],
    products: &[Table; 256],
) {
    let mut sums = [[_mm256_setzero_si256(); WIDTH]; ROWS];
    for row in 0..ROWS {
        for column in 0..WIDTH {
            sums[row][column] = load_vector(outputs[row], offsets[column]);
        }
    }
    for (input, nibbles) in nibbles.iter().enumerate() {
        for row in 0..ROWS {
            let index = row * combination.output_stride + input * combination.input_stride;
            // SAFETY: guaranteed by the caller.
            let factor = unsafe { *combination.coefficients.get_unchecked(index) };
            for column in 0..WIDTH {
                let product = look_up(&products[usize::from(factor)], nibbles[column]);
                sums[row][column] = _mm256_xor_si256(sums[row][column], product);
            }
        }
    }
    for row in 0..ROWS {
        for column in 0..WIDTH {
            store_vector(outputs[row], offsets[column], sums[row][column]);
        }
    }
}

/// Computes `output[i] = sum_k weights[k] * (bit i of planes[k])` for four planes, in blocks of
/// 256 elements, and returns the number of elements written.
#[target_feature(enable = "avx2")]
pub(super) fn write_plane_sums(output: &mut [u8], weights: &[u8], planes: &[&[u8]]) -> usize {
    let table: Table = std::array::from_fn(|bits| {
        (0..4).fold(0, |sum, plane| {
            sum ^ (weights[plane] * (bits >> plane & 1) as u8)
        })
    });
    let (blocks, _) = output.as_chunks_mut::<{ 8 * VECTOR_BYTES }>();
    for (index, block) in blocks.iter_mut().enumerate() {
        let mut rows = [0, 1, 2, 3].map(|plane| load_vector(planes[plane], index * VECTOR_BYTES));
        // Afterwards byte `b` of row `j` holds elements `8 * b + j` and `8 * b + j + 4`.
        exchange_bits::<1>(&mut rows, [[0, 1], [2, 3]], 0x55);
        exchange_bits::<2>(&mut rows, [[0, 2], [1, 3]], 0x33);
        let pairs = [
            _mm256_unpacklo_epi8(rows[0], rows[1]),
            _mm256_unpacklo_epi8(rows[2], rows[3]),
            _mm256_unpackhi_epi8(rows[0], rows[1]),
            _mm256_unpackhi_epi8(rows[2], rows[3]),
        ];
        let quarters = [
            _mm256_unpacklo_epi16(pairs[0], pairs[1]),
            _mm256_unpackhi_epi16(pairs[0], pairs[1]),
            _mm256_unpacklo_epi16(pairs[2], pairs[3]),
            _mm256_unpackhi_epi16(pairs[2], pairs[3]),
        ];
        for quarter in 0..4 {
            let low = look_up(&table, keep_low_nibbles(quarters[quarter]));
            let high = _mm256_srli_epi16::<4>(quarters[quarter]);
            let high = look_up(&table, keep_low_nibbles(high));
            let first = _mm256_unpacklo_epi32(low, high);
            let second = _mm256_unpackhi_epi32(low, high);
            let low_lanes = _mm256_permute2x128_si256::<0x20>(first, second);
            let high_lanes = _mm256_permute2x128_si256::<0x31>(first, second);
            store_vector(block, quarter * VECTOR_BYTES, low_lanes);
            store_vector(block, (quarter + 4) * VECTOR_BYTES, high_lanes);
        }
    }
    blocks.as_flattened().len()
}

#[target_feature(enable = "avx2")]
pub(crate) fn pack_nibbles(output: &mut [u8], elements: &[u8]) {
    let (blocks, tail) = elements.as_chunks::<{ 2 * VECTOR_BYTES }>();
    let (whole, output_tail) = output.split_at_mut(blocks.len() * VECTOR_BYTES);
    for (output, block) in whole.chunks_exact_mut(VECTOR_BYTES).zip(blocks) {
        let [first, second] = [0, VECTOR_BYTES].map(|offset| {
            let [indices, _] = split_elements(load_vector(block, offset));
            _mm256_maddubs_epi16(indices, _mm256_set1_epi16(0x1001))
        });
        let pairs = _mm256_packus_epi16(first, second);
        store_vector(output, 0, _mm256_permute4x64_epi64::<0b11_01_10_00>(pairs));
    }
    portable::pack_nibbles(output_tail, tail);
}

#[target_feature(enable = "avx2")]
pub(crate) fn unpack_nibbles(output: &mut [u8], nibbles: &[u8]) {
    let (blocks, tail) = output.as_chunks_mut::<{ 2 * VECTOR_BYTES }>();
    let (whole, nibble_tail) = nibbles.split_at(blocks.len() * VECTOR_BYTES);
    for (block, nibbles) in blocks.iter_mut().zip(whole.chunks_exact(VECTOR_BYTES)) {
        let pairs = _mm256_permute4x64_epi64::<0b11_01_10_00>(load_vector(nibbles, 0));
        let even = look_up(&SUBFIELD_ELEMENTS, keep_low_nibbles(pairs));
        let odd = look_up(
            &SUBFIELD_ELEMENTS,
            keep_low_nibbles(_mm256_srli_epi16::<4>(pairs)),
        );
        store_vector(block, 0, _mm256_unpacklo_epi8(even, odd));
        store_vector(block, VECTOR_BYTES, _mm256_unpackhi_epi8(even, odd));
    }
    portable::unpack_nibbles(tail, nibble_tail);
}
