//! AVX-512 kernels on vectors of the subfield GF(16) that are stored two elements to a byte.
//!
//! The index of an element is linear over GF(2), so one affine instruction converts in either direction.
//! The AVX2 kernels take the last partial vector.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{nibbles, subfield};
use crate::binary::{SUBFIELD_ELEMENTS, multiply_by_x};

/// Select the element in the low and in the high half of a byte.
const UNPACKING: [i64; 2] = [
    build_unpacking([true, false]),
    build_unpacking([false, true]),
];
/// Write the index of an element to the low and to the high half of a byte.
const PACKING: [i64; 2] = [
    build_matrix([1, 2, 4, 8, 1, 2, 4, 8]),
    build_matrix([16, 32, 64, 128, 16, 32, 64, 128]),
];
/// Returns the low element plus alpha times the high one.
const PAIR_SUM: i64 = build_unpacking([true, true]);
/// Moves even bits to bit 0, and odd bits to bit 4.
const SPREADING: i64 = build_matrix([1, 16, 1, 16, 1, 16, 1, 16]);

/// Returns the operand of `gf2p8affineqb` that maps bit `i` to `images[i]`.
const fn build_matrix(images: [u8; 8]) -> i64 {
    let (mut rows, mut cell) = ([0; 8], 0);
    while cell < 64 {
        rows[cell / 8] |= (images[cell % 8] >> (cell / 8) & 1) << (cell % 8);
        cell += 1;
    }
    i64::from_be_bytes(rows)
}

/// Returns the matrix that evaluates, at alpha, the polynomial whose coefficients are the selected halves.
const fn build_unpacking([has_low, has_high]: [bool; 2]) -> i64 {
    let (mut images, mut bit) = ([0; 8], 0);
    while bit < 4 {
        let mut element = SUBFIELD_ELEMENTS[1 << bit];
        if has_low {
            (images[bit], element) = (element, multiply_by_x(element));
        }
        if has_high {
            images[4 + bit] = element;
        }
        bit += 1;
    }
    build_matrix(images)
}

#[inline]
#[target_feature(enable = "avx512bw,gfni")]
fn map_bytes(matrix: i64, bytes: __m512i) -> __m512i {
    _mm512_gf2p8affine_epi64_epi8::<0>(bytes, _mm512_set1_epi64(matrix))
}

#[target_feature(enable = "avx512bw,gfni")]
pub(crate) fn add_nibble_products(output: &mut [u8], left: &[u8], right: &[u8]) {
    let (sums, tail) = output.as_chunks_mut::<64>();
    let ((left, left_tail), (right, right_tail)) =
        (left.as_chunks::<64>(), right.as_chunks::<64>());
    for ((sum, &left), &right) in sums.iter_mut().zip(left).zip(right) {
        for half in 0..2 {
            let matrix = UNPACKING[half];
            let product = _mm512_gf2p8mul_epi8(
                map_bytes(matrix, cast(left)),
                map_bytes(matrix, cast(right)),
            );
            *sum = cast(_mm512_xor_si512(
                cast(*sum),
                map_bytes(PACKING[half], product),
            ));
        }
    }
    nibbles::add_nibble_products(tail, left_tail, right_tail);
}

#[target_feature(enable = "avx512bw,gfni")]
pub(crate) fn add_packed_nibbles(output: &mut [u8], nibbles: &[u8]) {
    let ((sums, output_tail), (blocks, tail)) =
        (output.as_chunks_mut::<16>(), nibbles.as_chunks::<64>());
    for (sum, &block) in sums.iter_mut().zip(blocks) {
        let terms = _mm512_gf2p8mul_epi8(
            map_bytes(PAIR_SUM, cast(block)),
            _mm512_set1_epi32(0x4010_0401),
        );
        let terms = _mm512_xor_si512(terms, _mm512_srli_epi32::<16>(terms));
        let terms = _mm512_xor_si512(terms, _mm512_srli_epi32::<8>(terms));
        *sum = cast(_mm_xor_si128(cast(*sum), _mm512_cvtepi32_epi8(terms)));
    }
    nibbles::add_packed_nibbles(output_tail, tail);
}

#[target_feature(enable = "avx512bw,gfni")]
pub(crate) fn spread_bits(nibbles: &mut [u8], bits: &[u8]) {
    let ((outputs, output_tail), (blocks, tail)) =
        (nibbles.as_chunks_mut::<64>(), bits.as_chunks::<16>());
    let sources: [u8; 64] = std::array::from_fn(|index| index as u8 / 4);
    for (output, &block) in outputs.iter_mut().zip(blocks) {
        let copies = _mm512_shuffle_epi8(_mm512_broadcast_i32x4(cast(block)), cast(sources));
        let pairs = _mm512_and_si512(copies, _mm512_set1_epi32(0xc030_0c03_u32.cast_signed()));
        *output = cast(map_bytes(SPREADING, pairs));
    }
    nibbles::spread_bits(output_tail, tail);
}

#[target_feature(enable = "avx512bw,gfni")]
pub(crate) fn pack_nibbles(output: &mut [u8], elements: &[u8]) {
    let (blocks, tail) = elements.as_chunks::<64>();
    let (outputs, output_tail) = output.split_at_mut(32 * blocks.len());
    for (output, &block) in outputs.as_chunks_mut::<32>().0.iter_mut().zip(blocks) {
        let pairs = _mm512_maddubs_epi16(
            map_bytes(PACKING[0], cast(block)),
            _mm512_set1_epi16(0x1001),
        );
        *output = cast(_mm512_cvtepi16_epi8(pairs));
    }
    subfield::pack_nibbles(output_tail, tail);
}

#[target_feature(enable = "avx512bw,gfni")]
pub(crate) fn unpack_nibbles(output: &mut [u8], nibbles: &[u8]) {
    let (outputs, output_tail) = output.as_chunks_mut::<64>();
    let (blocks, tail) = nibbles.split_at(32 * outputs.len());
    for (output, &block) in outputs.iter_mut().zip(blocks.as_chunks::<32>().0) {
        let pairs = _mm512_cvtepu8_epi16(cast(block));
        *output = cast(map_bytes(
            UNPACKING[0],
            _mm512_or_si512(pairs, _mm512_slli_epi16::<4>(pairs)),
        ));
    }
    subfield::unpack_nibbles(output_tail, tail);
}
