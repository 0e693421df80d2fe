//! 32-byte vectors, with nibble tables for GF(2^8).

use std::arch::x86_64::*;

use super::simd::{Simd, implement_operations};
use crate::binary;

/// For each factor, its products with the 16 low nibbles and with the 16 high nibbles.
static NIBBLE_PRODUCTS: [[[u8; 16]; 2]; 256] = {
    let mut products = [[[0; 16]; 2]; 256];
    let mut index = 0;
    while index < 256 * 16 {
        let (factor, nibble) = (index / 16, index % 16);
        products[factor][0][nibble] = binary::multiply_elements(factor as u8, nibble as u8);
        products[factor][1][nibble] = binary::multiply_elements(factor as u8, (nibble as u8) << 4);
        index += 1;
    }
    products
};

#[derive(Clone, Copy)]
pub(super) struct Avx2<const HAS_VAES: bool>(());

impl Avx2<false> {
    #[target_feature(enable = "avx2,aes")]
    pub(super) fn new() -> Self {
        Self(())
    }
}

impl Avx2<true> {
    #[target_feature(enable = "avx2,aes,vaes")]
    pub(super) fn new() -> Self {
        Self(())
    }
}

/// Applies an AES round to both halves of `$state`.
macro_rules! run_round {
    ($wide:ident, $narrow:ident, $state:expr, $key:expr, $get_high_key:expr) => {
        if HAS_VAES {
            $wide($state, $key)
        } else {
            let low = $narrow(_mm256_castsi256_si128($state), _mm256_castsi256_si128($key));
            let high_key = $get_high_key($key);
            _mm256_set_m128i(
                $narrow(_mm256_extracti128_si256::<1>($state), high_key),
                low,
            )
        }
    };
}

impl<const HAS_VAES: bool> Simd for Avx2<HAS_VAES> {
    type Vector = __m256i;
    type ByteFactor = [__m256i; 2];
    const BYTES: usize = 32;
    const HAS_BYTE_PRODUCTS: bool = false;

    #[inline(always)]
    fn load_partial(self, source: &[u8]) -> __m256i {
        let mut padded = [0; 32];
        padded[..source.len()].copy_from_slice(source);
        self.load(&padded)
    }

    #[inline(always)]
    fn store_partial(self, destination: &mut [u8], value: __m256i) {
        let mut padded = [0; 32];
        self.store(&mut padded, value);
        destination.copy_from_slice(&padded[..destination.len()]);
    }

    #[inline(always)]
    fn prepare_byte_factor(self, factor: u8) -> [__m256i; 2] {
        let [low, high] = &NIBBLE_PRODUCTS[usize::from(factor)];
        [self.broadcast_block(low), self.broadcast_block(high)]
    }

    implement_operations! {
        fn load(self, source: &[u8]) -> __m256i { _mm256_loadu_si256(source[..32].as_ptr().cast()) }
        fn store(self, destination: &mut [u8], value: __m256i) {
            _mm256_storeu_si256(destination[..32].as_mut_ptr().cast(), value)
        }
        fn broadcast_word(self, word: u64) -> __m256i { _mm256_set1_epi64x(word as i64) }
        fn broadcast_half(self, half: i32) -> __m256i {
            _mm256_set1_epi32(half)
        }
        fn broadcast_block(self, block: &[u8; 16]) -> __m256i {
            _mm256_broadcastsi128_si256(_mm_loadu_si128(block.as_ptr().cast()))
        }
        fn xor(self, left: __m256i, right: __m256i) -> __m256i { _mm256_xor_si256(left, right) }
        fn and(self, left: __m256i, right: __m256i) -> __m256i { _mm256_and_si256(left, right) }
        fn add_words(self, left: __m256i, right: __m256i) -> __m256i {
            _mm256_add_epi64(left, right)
        }
        fn shift_words_left(self, value: __m256i, bit_count: u64) -> __m256i {
            _mm256_sllv_epi64(value, self.broadcast_word(bit_count))
        }
        fn shift_words_right(self, value: __m256i, bit_count: u64) -> __m256i {
            _mm256_srlv_epi64(value, self.broadcast_word(bit_count))
        }
        fn multiply_unsigned_halves(self, left: __m256i, right: __m256i) -> __m256i {
            _mm256_mul_epu32(left, right)
        }
        fn multiply_signed_halves(self, left: __m256i, right: __m256i) -> __m256i {
            _mm256_mul_epi32(left, right)
        }
        fn scale_bytes(self, factor: [__m256i; 2], value: __m256i) -> __m256i {
            let nibble_mask = _mm256_set1_epi8(0x0f);
            let low = self.and(value, nibble_mask);
            let high = self.and(_mm256_srli_epi16::<4>(value), nibble_mask);
            self.xor(_mm256_shuffle_epi8(factor[0], low), _mm256_shuffle_epi8(factor[1], high))
        }
        fn multiply_bytes(self, left: __m256i, right: __m256i) -> __m256i {
            if let Some(product) = super::subfield::multiply_elements(left, right) {
                return product;
            }
            // Horner's rule over the bits of `right`, from the top.
            let zero = _mm256_setzero_si256();
            let (mut product, mut bits) = (zero, right);
            for _ in 0..8 {
                let reduction = self.and(_mm256_cmpgt_epi8(zero, product), _mm256_set1_epi8(0x1b));
                let term = self.and(_mm256_cmpgt_epi8(zero, bits), left);
                product = self.xor(self.xor(_mm256_add_epi8(product, product), term), reduction);
                bits = _mm256_add_epi8(bits, bits);
            }
            product
        }
        fn split_nibbles(self, nibbles: __m256i) -> [__m256i; 2] {
            super::nibbles::split_nibbles(nibbles)
        }
        fn scale_nibbles(self, factor: u8, elements: __m256i) -> __m256i {
            let products = &super::subfield::PRODUCTS[0][usize::from(factor)];
            _mm256_shuffle_epi8(self.broadcast_block(products), elements)
        }
        fn interleave_bytes(self, vectors: [__m256i; 2]) -> [__m256i; 2] {
            let low = _mm256_unpacklo_epi8(vectors[0], vectors[1]);
            let high = _mm256_unpackhi_epi8(vectors[0], vectors[1]);
            [
                _mm256_permute2x128_si256::<0x20>(low, high),
                _mm256_permute2x128_si256::<0x31>(low, high),
            ]
        }
        fn extract_low_bytes(self, value: __m256i) -> u64 {
            let pairs = _mm256_shuffle_epi8(value, _mm256_set1_epi16(0x0800));
            let high = _mm256_extracti128_si256::<1>(pairs);
            let bytes = _mm_unpacklo_epi16(_mm256_castsi256_si128(pairs), high);
            u64::from(_mm_cvtsi128_si32(bytes) as u32)
        }
        fn select_bytes(self, mask: u64, value: __m256i) -> __m256i {
            const ONES: i64 = 0x0101_0101_0101_0101;
            let byte_indices = _mm256_setr_epi64x(0, ONES, 2 * ONES, 3 * ONES);
            let spread = _mm256_shuffle_epi8(_mm256_set1_epi32(mask as i32), byte_indices);
            let bits = self.broadcast_word(0x8040_2010_0804_0201);
            self.and(_mm256_cmpeq_epi8(self.and(spread, bits), bits), value)
        }
        fn run_aes_round(self, state: __m256i, key: __m256i) -> __m256i {
            run_round!(_mm256_aesenc_epi128, _mm_aesenc_si128, state, key, _mm256_castsi256_si128)
        }
        fn run_last_aes_round(self, state: __m256i, key: __m256i) -> __m256i {
            run_round!(_mm256_aesenclast_epi128, _mm_aesenclast_si128, state, key, _mm256_extracti128_si256::<1>)
        }
    }
}
