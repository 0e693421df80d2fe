//! 64-byte vectors with GFNI and VAES.

use std::arch::x86_64::*;

use super::simd::{Simd, implement_operations};

#[derive(Clone, Copy)]
pub(super) struct Avx512(());

impl Avx512 {
    #[target_feature(enable = "vaes,avx512f,avx512bw,gfni")]
    pub(super) fn new() -> Self {
        Self(())
    }
}

#[inline(always)]
fn build_prefix_mask(size_bytes: usize) -> u64 {
    !(u64::MAX << size_bytes.min(63))
}

impl Simd for Avx512 {
    type Vector = __m512i;
    type ByteFactor = __m512i;
    const BYTES: usize = 64;
    const HAS_BYTE_PRODUCTS: bool = true;

    implement_operations! {
        fn load(self, source: &[u8]) -> __m512i {
            _mm512_loadu_si512(source[..64].as_ptr().cast())
        }
        fn store(self, destination: &mut [u8], value: __m512i) {
            _mm512_storeu_si512(destination[..64].as_mut_ptr().cast(), value)
        }
        fn load_partial(self, source: &[u8]) -> __m512i {
            _mm512_maskz_loadu_epi8(build_prefix_mask(source.len()), source.as_ptr().cast())
        }
        fn store_partial(self, destination: &mut [u8], value: __m512i) {
            let mask = build_prefix_mask(destination.len());
            _mm512_mask_storeu_epi8(destination.as_mut_ptr().cast(), mask, value)
        }
        fn broadcast_word(self, word: u64) -> __m512i { _mm512_set1_epi64(word as i64) }
        fn broadcast_half(self, half: i32) -> __m512i {
            _mm512_set1_epi32(half)
        }
        fn broadcast_block(self, block: &[u8; 16]) -> __m512i {
            _mm512_broadcast_i32x4(_mm_loadu_si128(block.as_ptr().cast()))
        }
        fn xor(self, left: __m512i, right: __m512i) -> __m512i { _mm512_xor_si512(left, right) }
        fn and(self, left: __m512i, right: __m512i) -> __m512i { _mm512_and_si512(left, right) }
        fn add_words(self, left: __m512i, right: __m512i) -> __m512i {
            _mm512_add_epi64(left, right)
        }
        fn shift_words_left(self, value: __m512i, bit_count: u64) -> __m512i {
            _mm512_sllv_epi64(value, self.broadcast_word(bit_count))
        }
        fn shift_words_right(self, value: __m512i, bit_count: u64) -> __m512i {
            _mm512_srlv_epi64(value, self.broadcast_word(bit_count))
        }
        fn multiply_unsigned_halves(self, left: __m512i, right: __m512i) -> __m512i {
            _mm512_mul_epu32(left, right)
        }
        fn multiply_signed_halves(self, left: __m512i, right: __m512i) -> __m512i {
            _mm512_mul_epi32(left, right)
        }
        fn prepare_byte_factor(self, factor: u8) -> __m512i { _mm512_set1_epi8(factor as i8) }
        fn scale_bytes(self, factor: __m512i, value: __m512i) -> __m512i {
            _mm512_gf2p8mul_epi8(factor, value)
        }
        fn multiply_bytes(self, left: __m512i, right: __m512i) -> __m512i {
            _mm512_gf2p8mul_epi8(left, right)
        }
        fn split_nibbles(self, nibbles: __m512i) -> [__m512i; 2] {
            let table = self.broadcast_block(&crate::binary::SUBFIELD_ELEMENTS);
            let mask = _mm512_set1_epi8(0x0f);
            [
                _mm512_shuffle_epi8(table, self.and(nibbles, mask)),
                _mm512_shuffle_epi8(table, self.and(_mm512_srli_epi16::<4>(nibbles), mask)),
            ]
        }
        fn scale_nibbles(self, factor: u8, elements: __m512i) -> __m512i {
            _mm512_gf2p8mul_epi8(self.prepare_byte_factor(factor), elements)
        }
        fn interleave_bytes(self, vectors: [__m512i; 2]) -> [__m512i; 2] {
            let low = _mm512_unpacklo_epi8(vectors[0], vectors[1]);
            let high = _mm512_unpackhi_epi8(vectors[0], vectors[1]);
            [
                _mm512_permutex2var_epi64(low, _mm512_setr_epi64(0, 1, 8, 9, 2, 3, 10, 11), high),
                _mm512_permutex2var_epi64(low, _mm512_setr_epi64(4, 5, 12, 13, 6, 7, 14, 15), high),
            ]
        }
        fn extract_low_bytes(self, value: __m512i) -> u64 {
            _mm_cvtsi128_si64(_mm512_cvtepi64_epi8(value)) as u64
        }
        fn select_bytes(self, mask: u64, value: __m512i) -> __m512i {
            _mm512_maskz_mov_epi8(mask, value)
        }
        fn run_aes_round(self, state: __m512i, key: __m512i) -> __m512i {
            _mm512_aesenc_epi128(state, key)
        }
        fn run_last_aes_round(self, state: __m512i, key: __m512i) -> __m512i {
            _mm512_aesenclast_epi128(state, key)
        }
    }
}
