//! Kernels on vectors of the subfield GF(16) that are stored two elements to a byte.

use std::arch::x86_64::*;

use super::simd::Simd;
use super::subfield::{
    POWERS_AND_EXPONENTS, PRODUCTS, VECTOR_BYTES, add_exponents, keep_low_nibbles, load_vector,
    look_up, store_vector,
};
pub(crate) use super::subfield::{pack_nibbles, unpack_nibbles};
use crate::binary::get_subfield_index;
use crate::kernel::{NibbleProduct, portable};

/// Adds `product` to `output` in blocks of rows by one vector of nibbles, whose sums stay in
/// registers. A row of the right operand must fill a vector.
///
/// # Safety
///
/// The operands have the sizes that `product` describes.
#[inline(always)]
pub(super) unsafe fn add_nibble_matrix_product<S: Simd>(
    simd: S,
    output: &mut [u8],
    product: NibbleProduct,
) {
    let max_row_count = if S::BYTES == 64 { 10 } else { 6 };
    let row_count = output.len() / product.column_count;
    let block_row_count = row_count.div_ceil(row_count.div_ceil(max_row_count));
    let blocks = output.chunks_mut(block_row_count * product.column_count);
    for (index, rows) in blocks.enumerate() {
        let product = NibbleProduct {
            left: &product.left[index * block_row_count * product.row_stride..],
            ..product
        };
        // SAFETY: the constant is the number of `rows`, and `product` has their coefficients.
        unsafe {
            match rows.len() / product.column_count {
                1 => add_rows::<S, 1>(simd, rows, product),
                2 => add_rows::<S, 2>(simd, rows, product),
                3 => add_rows::<S, 3>(simd, rows, product),
                4 => add_rows::<S, 4>(simd, rows, product),
                6 => add_rows::<S, 6>(simd, rows, product),
                7 if S::BYTES == 64 => add_rows::<S, 7>(simd, rows, product),
                8 if S::BYTES == 64 => add_rows::<S, 8>(simd, rows, product),
                9 if S::BYTES == 64 => add_rows::<S, 9>(simd, rows, product),
                10 if S::BYTES == 64 => add_rows::<S, 10>(simd, rows, product),
                _ => add_rows::<S, 5>(simd, rows, product),
            }
        }
    }
}

/// # Safety
///
/// `product.left` has a coefficient for each of `ROWS` rows and each row of `product.right`, which
/// consists of whole rows of at least one vector.
#[inline(always)]
unsafe fn add_rows<S: Simd, const ROWS: usize>(simd: S, output: &mut [u8], product: NibbleProduct) {
    let row_bytes = product.column_count / 2;
    for start in (0..row_bytes).step_by(S::BYTES) {
        // The last vector is moved back to end with the row, and its overlap is discarded.
        let offset = start.min(row_bytes - S::BYTES);
        let mut sums = [[simd.broadcast_word(0); 2]; ROWS];
        let mut factors = product.left.as_ptr();
        let mut nibbles = product.right.as_ptr().wrapping_add(offset);
        let end = nibbles.wrapping_add(product.right.len());
        while nibbles != end {
            // The caller's next matrix usually follows in memory. A prefetch never faults.
            // SAFETY: SSE is part of x86-64.
            unsafe {
                _mm_prefetch::<_MM_HINT_T1>(nibbles.wrapping_add(product.right.len()).cast())
            };
            // SAFETY: the vector ends within its row.
            let vector = unsafe { std::slice::from_raw_parts(nibbles, S::BYTES) };
            let operands = simd.split_nibbles(simd.load(vector));
            for row in 0..ROWS {
                // SAFETY: guaranteed by the caller.
                let factor = unsafe { *factors.add(row * product.row_stride) };
                for half in 0..2 {
                    let term = simd.scale_nibbles(factor, operands[half]);
                    sums[row][half] = simd.xor(sums[row][half], term);
                }
            }
            factors = factors.wrapping_add(product.inner_stride);
            nibbles = nibbles.wrapping_add(row_bytes);
        }
        for row in 0..ROWS {
            let output = &mut output[row * product.column_count + 2 * offset..];
            let elements = simd.interleave_bytes(sums[row]);
            for half in 0..2 {
                let overlap_bytes = (2 * (start - offset)).saturating_sub(half * S::BYTES);
                let mask = u64::MAX.unbounded_shl(overlap_bytes as u32);
                let term = simd.select_bytes(mask, elements[half]);
                let output = &mut output[half * S::BYTES..];
                simd.store(output, simd.xor(simd.load(output), term));
            }
        }
    }
}

/// Sets bit `k` of nibble `i` to bit `i` of `planes[k]`, in blocks of 256 nibbles.
#[target_feature(enable = "avx2")]
pub(crate) fn interleave_planes(output: &mut [u8], planes: [&[u8]; 4]) {
    let (blocks, tail) = output.as_chunks_mut::<{ 4 * VECTOR_BYTES }>();
    for (index, block) in blocks.iter_mut().enumerate() {
        let mut rows = planes.map(|plane| load_vector(plane, index * VECTOR_BYTES));
        exchange_bits::<1>(&mut rows, [[0, 1], [2, 3]], 0x55);
        exchange_bits::<2>(&mut rows, [[0, 2], [1, 3]], 0x33);
        exchange_bits::<4>(&mut rows, [[0, 1], [2, 3]], 0x0f);
        // Byte `b` of rows 0, 2, 1 and 3 now holds bytes `4 * b..4 * b + 4` of the output.
        let pairs = [
            _mm256_unpacklo_epi8(rows[0], rows[2]),
            _mm256_unpacklo_epi8(rows[1], rows[3]),
            _mm256_unpackhi_epi8(rows[0], rows[2]),
            _mm256_unpackhi_epi8(rows[1], rows[3]),
        ];
        for half in 0..2 {
            let first = _mm256_unpacklo_epi16(pairs[2 * half], pairs[2 * half + 1]);
            let second = _mm256_unpackhi_epi16(pairs[2 * half], pairs[2 * half + 1]);
            let low_lanes = _mm256_permute2x128_si256::<0x20>(first, second);
            let high_lanes = _mm256_permute2x128_si256::<0x31>(first, second);
            store_vector(block, half * VECTOR_BYTES, low_lanes);
            store_vector(block, (half + 2) * VECTOR_BYTES, high_lanes);
        }
    }
    let start = blocks.len() * VECTOR_BYTES;
    portable::interleave_planes(tail, planes.map(|plane| &plane[start..]));
}

/// In each pair of rows, swaps the bits `mask << DISTANCE` of the first with the bits `mask` of the second.
#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn exchange_bits<const DISTANCE: i32>(
    rows: &mut [__m256i; 4],
    pairs: [[usize; 2]; 2],
    mask: i8,
) {
    for [first, second] in pairs {
        let difference = _mm256_xor_si256(_mm256_srli_epi16::<DISTANCE>(rows[first]), rows[second]);
        let difference = _mm256_and_si256(difference, _mm256_set1_epi8(mask));
        rows[first] = _mm256_xor_si256(rows[first], _mm256_slli_epi16::<DISTANCE>(difference));
        rows[second] = _mm256_xor_si256(rows[second], difference);
    }
}

/// XORs all bytes of each row of `rows` into one byte of `output`.
#[target_feature(enable = "avx2")]
pub(crate) fn add_row_sums(output: &mut [u8], rows: &[u8], row_bytes: usize) {
    if row_bytes < VECTOR_BYTES {
        return portable::add_row_sums(output, rows, row_bytes);
    }
    let tail_start = VECTOR_BYTES - row_bytes % VECTOR_BYTES;
    let tail_mask: [u8; VECTOR_BYTES] =
        std::array::from_fn(|index| 0xff * u8::from(index >= tail_start));
    for (sum, row) in output.iter_mut().zip(rows.chunks_exact(row_bytes)) {
        let tail = load_vector(row, row_bytes - VECTOR_BYTES);
        let mut lanes = _mm256_and_si256(tail, bytemuck::cast(tail_mask));
        for vector in row.chunks_exact(VECTOR_BYTES) {
            lanes = _mm256_xor_si256(lanes, load_vector(vector, 0));
        }
        let words: [u64; 4] = bytemuck::cast(lanes);
        let word = words[0] ^ words[1] ^ words[2] ^ words[3];
        *sum ^= [32, 16, 8]
            .iter()
            .fold(word, |word, shift| word ^ word >> shift) as u8;
    }
}

#[target_feature(enable = "avx2")]
pub(crate) fn add_nibble_products(output: &mut [u8], left: &[u8], right: &[u8]) {
    let [powers, exponents] = &POWERS_AND_EXPONENTS;
    let tables = [0, 4].map(|shift| powers.map(|power| (get_subfield_index(power) << shift) as u8));
    let whole_bytes = output.len() - output.len() % VECTOR_BYTES;
    for offset in (0..whole_bytes).step_by(VECTOR_BYTES) {
        let (left, right) = (
            split_nibbles(load_vector(left, offset)),
            split_nibbles(load_vector(right, offset)),
        );
        let mut sum = load_vector(output, offset);
        for half in 0..2 {
            let exponent = add_exponents(
                look_up(exponents, left[half]),
                look_up(exponents, right[half]),
            );
            sum = _mm256_xor_si256(sum, look_up(&tables[half], exponent));
        }
        store_vector(output, offset, sum);
    }
    portable::add_nibble_products(
        &mut output[whole_bytes..],
        &left[whole_bytes..],
        &right[whole_bytes..],
    );
}

/// Transposes blocks of 32 groups of four bytes, so that each vector has one power of alpha per half.
#[target_feature(enable = "avx2")]
pub(crate) fn add_packed_nibbles(output: &mut [u8], nibbles: &[u8]) {
    let (blocks, tail) = nibbles.as_chunks::<{ 4 * VECTOR_BYTES }>();
    let byte_order = _mm256_broadcastsi128_si256(_mm_setr_epi8(
        0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15,
    ));
    for (index, block) in blocks.iter().enumerate() {
        let mut rows = [0, 1, 2, 3]
            .map(|row| _mm256_shuffle_epi8(load_vector(block, row * VECTOR_BYTES), byte_order));
        for _ in 0..2 {
            rows = [
                _mm256_unpacklo_epi32(rows[0], rows[2]),
                _mm256_unpackhi_epi32(rows[0], rows[2]),
                _mm256_unpacklo_epi32(rows[1], rows[3]),
                _mm256_unpackhi_epi32(rows[1], rows[3]),
            ];
        }
        let mut sum = _mm256_setzero_si256();
        for bit in 0..8 {
            let elements = split_nibbles(rows[bit / 2])[bit % 2];
            sum = _mm256_xor_si256(sum, look_up(&PRODUCTS[0][1 << bit], elements));
        }
        let sum = _mm256_permutevar8x32_epi32(sum, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
        let sum = _mm256_xor_si256(sum, load_vector(output, index * VECTOR_BYTES));
        store_vector(output, index * VECTOR_BYTES, sum);
    }
    portable::add_packed_nibbles(&mut output[blocks.len() * VECTOR_BYTES..], tail);
}

#[target_feature(enable = "avx2")]
pub(crate) fn spread_bits(nibbles: &mut [u8], bits: &[u8]) {
    let tables = [0, 2].map(|shift| {
        std::array::from_fn(|index| (index as u8 >> shift & 1) | (index as u8 >> shift & 2) << 3)
    });
    let (blocks, tail) = nibbles.as_chunks_mut::<{ 4 * VECTOR_BYTES }>();
    for (index, block) in blocks.iter_mut().enumerate() {
        // Unpacking stays within each half of a vector, so the halves get alternate words.
        let order = _mm256_setr_epi32(0, 2, 4, 6, 1, 3, 5, 7);
        let words = _mm256_permutevar8x32_epi32(load_vector(bits, index * VECTOR_BYTES), order);
        let [low, high] = split_nibbles(words);
        let groups = [
            _mm256_unpacklo_epi8(low, high),
            _mm256_unpackhi_epi8(low, high),
        ];
        for half in 0..2 {
            let (first, second) = (
                look_up(&tables[0], groups[half]),
                look_up(&tables[1], groups[half]),
            );
            store_vector(
                block,
                2 * half * VECTOR_BYTES,
                _mm256_unpacklo_epi8(first, second),
            );
            store_vector(
                block,
                (2 * half + 1) * VECTOR_BYTES,
                _mm256_unpackhi_epi8(first, second),
            );
        }
    }
    portable::spread_bits(tail, &bits[blocks.len() * VECTOR_BYTES..]);
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn split_nibbles(nibbles: __m256i) -> [__m256i; 2] {
    [
        keep_low_nibbles(nibbles),
        keep_low_nibbles(_mm256_srli_epi16::<4>(nibbles)),
    ]
}
