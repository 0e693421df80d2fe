//! Packing, unpacking and transposing.

use std::arch::x86_64::*;

use super::simd::Simd;
use super::subfield::{VECTOR_BYTES, load_vector, store_vector};
use crate::kernel::portable;

/// Folds each 8 bytes in three steps: `x[j] += alpha^d * x[j + d]` for d = 1, 2, 4.
#[inline(always)]
pub(super) fn add_packed_bits<S: Simd>(simd: S, output: &mut [u8], bits: &[u8]) {
    let whole_bytes = bits.len() - bits.len() % S::BYTES;
    for (sums, bits) in output
        .chunks_exact_mut(S::BYTES / 8)
        .zip(bits.chunks_exact(S::BYTES))
    {
        let mut value = simd.load(bits);
        for distance in [1, 2, 4] {
            let shifted = simd.shift_words_right(value, 8 * distance);
            value = simd.xor(
                value,
                simd.scale_bytes(simd.prepare_byte_factor(1 << distance), shifted),
            );
        }
        let packed = read_word(sums) ^ simd.extract_low_bytes(value);
        sums.copy_from_slice(&packed.to_le_bytes()[..S::BYTES / 8]);
    }
    portable::add_packed_bits(&mut output[whole_bytes / 8..], &bits[whole_bytes..]);
}

/// Like [`add_packed_bits`] for whole blocks of 256 bits, by a transposition and Horner's rule, which
/// needs no multiplication. Returns the number of bytes added to.
#[target_feature(enable = "avx2")]
pub(super) fn add_packed_blocks(output: &mut [u8], bits: &[u8]) -> usize {
    let (blocks, _) = bits.as_chunks::<{ 8 * VECTOR_BYTES }>();
    let pair_order = _mm256_broadcastsi128_si256(_mm_setr_epi8(
        0, 8, 1, 9, 2, 10, 3, 11, 4, 12, 5, 13, 6, 14, 7, 15,
    ));
    for (sums, block) in output.chunks_exact_mut(VECTOR_BYTES).zip(blocks) {
        // Word `j` of each lane holds bit `j` of two bytes, and the high lanes the last 16 bytes.
        let mut rows = [_mm256_setzero_si256(); 8];
        for row in 0..8 {
            let [low, high] = [0, 8].map(|first| load_up_to_16(&block[16 * (first + row)..]));
            rows[row] = _mm256_shuffle_epi8(_mm256_set_m128i(high, low), pair_order);
        }
        for _ in 0..3 {
            let previous = rows;
            for row in 0..4 {
                rows[2 * row] = _mm256_unpacklo_epi16(previous[row], previous[row + 4]);
                rows[2 * row + 1] = _mm256_unpackhi_epi16(previous[row], previous[row + 4]);
            }
        }
        let mut packed = rows[7];
        for row in (0..7).rev() {
            let is_overflowing = _mm256_cmpgt_epi8(_mm256_setzero_si256(), packed);
            let reduction = _mm256_and_si256(is_overflowing, _mm256_set1_epi8(0x1b));
            let sum = _mm256_xor_si256(_mm256_add_epi8(packed, packed), rows[row]);
            packed = _mm256_xor_si256(sum, reduction);
        }
        store_vector(sums, 0, _mm256_xor_si256(load_vector(sums, 0), packed));
    }
    blocks.len() * VECTOR_BYTES
}

#[inline(always)]
pub(super) fn expand_bit_planes<S: Simd, const COUNT: usize>(
    simd: S,
    output: &mut [u8],
    weights: [u8; COUNT],
    planes: [&[u8]; COUNT],
) {
    let whole_bytes = output.len() - output.len() % S::BYTES;
    for (index, sums) in output.chunks_exact_mut(S::BYTES).enumerate() {
        let mut sum = simd.broadcast_word(0);
        for plane in 0..COUNT {
            let mask = read_word(&planes[plane][index * (S::BYTES / 8)..][..S::BYTES / 8]);
            let weight = simd.broadcast_word(u64::from_le_bytes([weights[plane]; 8]));
            sum = simd.xor(sum, simd.select_bytes(mask, weight));
        }
        simd.store(sums, sum);
    }
    portable::expand_bit_planes(
        &mut output[whole_bytes..],
        weights,
        planes.map(|plane| &plane[whole_bytes / 8..]),
    );
}

#[inline(always)]
fn read_word(bytes: &[u8]) -> u64 {
    let mut word = [0; 8];
    word[..bytes.len()].copy_from_slice(bytes);
    u64::from_le_bytes(word)
}

/// Transposes in blocks of 16 x 16; the last block of each dimension overlaps its predecessor.
///
/// With fewer than 16 columns, loads run into the next input row and the excess is discarded. With
/// fewer than 16 rows, stores run into the next output row, which is written afterwards.
#[target_feature(enable = "avx2")]
pub(crate) fn transpose_bytes(
    output: &mut [u8],
    input: &[u8],
    row_count: usize,
    column_count: usize,
) {
    let (block_rows, block_columns) = (row_count.min(16), column_count.min(16));
    for column in (0..column_count).step_by(16) {
        let column = column.min(column_count - block_columns);
        for row in (0..row_count).step_by(16) {
            let row = row.min(row_count - block_rows);
            let mut block = [_mm_setzero_si128(); 16];
            for index in 0..16 {
                if index < block_rows {
                    block[index] = load_up_to_16(&input[(row + index) * column_count + column..]);
                }
            }
            for _ in 0..4 {
                let previous = block;
                for index in 0..8 {
                    block[2 * index] = _mm_unpacklo_epi8(previous[index], previous[index + 8]);
                    block[2 * index + 1] = _mm_unpackhi_epi8(previous[index], previous[index + 8]);
                }
            }
            for index in 0..16 {
                if index < block_columns {
                    store_up_to_16(
                        &mut output[(column + index) * row_count + row..],
                        block[index],
                    );
                }
            }
        }
    }
}

#[inline(always)]
fn load_up_to_16(source: &[u8]) -> __m128i {
    #[cold]
    fn pad_block(source: &[u8]) -> [u8; 16] {
        std::array::from_fn(|index| source.get(index).copied().unwrap_or(0))
    }
    bytemuck::cast(
        source
            .first_chunk()
            .copied()
            .unwrap_or_else(|| pad_block(source)),
    )
}

#[inline(always)]
fn store_up_to_16(destination: &mut [u8], value: __m128i) {
    #[cold]
    fn store_prefix(destination: &mut [u8], bytes: [u8; 16]) {
        destination.copy_from_slice(&bytes[..destination.len()]);
    }
    match destination.first_chunk_mut::<16>() {
        Some(whole) => *whole = bytemuck::cast(value),
        None => store_prefix(destination, bytemuck::cast(value)),
    }
}
