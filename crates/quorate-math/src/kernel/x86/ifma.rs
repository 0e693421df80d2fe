//! Large matrices modulo 2^61-1 with AVX-512 IFMA: five instructions per product, and one
//! reduction per output.
//!
//! A value is `v0 + 2^43 v1`. For a coefficient `c = c0 + 2^52 c1` with `c 2^43 = d0 + 2^31 d1`, the
//! product is `v0 c0 + 2^52 v0 c1 + v1 d0 + 2^31 v1 d1`. Only `v0 c0` exceeds 52 bits.

use std::arch::x86_64::*;

use crate::PRIME_MODULUS;
use crate::kernel::Combination;

const ROW_COUNT: usize = 4;
const WIDTH: usize = 2;
const VECTOR_BYTES: usize = 64;
/// The sums of this many products stay below 2^60.
const MAX_INPUT_COUNT: usize = 128;

/// `[c0, c1, d0, d1]`.
type Factor = [i64; 4];
/// `[v0, v1]` of each column.
type Limbs = [[__m512i; 2]; WIDTH];

/// Returns whether [`combine_vectors`] can run, and repays the preparation of its coefficients.
pub(crate) fn is_suitable(outputs: &[&mut [u8]], combination: &Combination) -> bool {
    outputs.len() >= ROW_COUNT
        && outputs[0].len() >= 8 * VECTOR_BYTES
        && (4..=MAX_INPUT_COUNT).contains(&combination.inputs.len())
        && is_x86_feature_detected!("avx512ifma")
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub(crate) fn combine_vectors(outputs: &mut [&mut [u8]], combination: Combination) {
    let (size_bytes, inputs) = (outputs[0].len(), combination.inputs);
    let factors = prepare_factors(outputs.len(), &combination);
    let mut limbs: Vec<Limbs> = vec![[[_mm512_setzero_si512(); 2]; WIDTH]; inputs.len()];
    for start in (0..size_bytes).step_by(WIDTH * VECTOR_BYTES) {
        let ranges: [_; WIDTH] = std::array::from_fn(|column| {
            let get_offset = |column| size_bytes.min(start + column * VECTOR_BYTES);
            get_offset(column)..get_offset(column + 1)
        });
        for (limbs, input) in limbs.iter_mut().zip(inputs) {
            for column in 0..WIDTH {
                let value = load_elements(&input[ranges[column].clone()]);
                let low = _mm512_and_si512(value, _mm512_set1_epi64((1 << 43) - 1));
                limbs[column] = [low, _mm512_srli_epi64::<43>(value)];
            }
        }
        for (outputs, factors) in outputs
            .chunks_mut(ROW_COUNT)
            .zip(factors.chunks_exact(inputs.len()))
        {
            let sums = multiply_block(&limbs, factors);
            for (output, sums) in outputs.iter_mut().zip(sums) {
                for column in 0..WIDTH {
                    let output = &mut output[ranges[column].clone()];
                    let addend = match combination.is_accumulating {
                        true => load_elements(output),
                        false => _mm512_setzero_si512(),
                    };
                    store_elements(output, reduce_sums(sums[column], addend));
                }
            }
        }
    }
    limbs.fill([[_mm512_setzero_si512(); 2]; WIDTH]);
    std::hint::black_box(&limbs);
}

/// Returns the factors of each block of rows, input by input. Missing rows are zero.
fn prepare_factors(row_count: usize, combination: &Combination) -> Vec<[Factor; ROW_COUNT]> {
    let input_count = combination.inputs.len();
    let mut factors =
        vec![[Factor::default(); ROW_COUNT]; row_count.div_ceil(ROW_COUNT) * input_count];
    for row in 0..row_count {
        for (input, block) in factors[row / ROW_COUNT * input_count..][..input_count]
            .iter_mut()
            .enumerate()
        {
            let coefficient = combination.get_prime_coefficient(row, input);
            let shifted = (coefficient << 43 & PRIME_MODULUS) | coefficient >> 18;
            block[row % ROW_COUNT] = [
                coefficient & ((1 << 52) - 1),
                coefficient >> 52,
                shifted & ((1 << 31) - 1),
                shifted >> 31,
            ]
            .map(u64::cast_signed);
        }
    }
    factors
}

/// Returns the parts of each sum with the weights 1, 2^52 and 2^31.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn multiply_block(
    limbs: &[Limbs],
    factors: &[[Factor; ROW_COUNT]],
) -> [[[__m512i; 3]; WIDTH]; ROW_COUNT] {
    let mut sums = [[[_mm512_setzero_si512(); 3]; WIDTH]; ROW_COUNT];
    for (limbs, factors) in limbs.iter().zip(factors) {
        for row in 0..ROW_COUNT {
            let [c0, c1, d0, d1] = factors[row];
            for column in 0..WIDTH {
                let ([v0, v1], sums) = (limbs[column], &mut sums[row][column]);
                sums[0] = _mm512_madd52lo_epu64(sums[0], v0, _mm512_set1_epi64(c0));
                sums[1] = _mm512_madd52hi_epu64(sums[1], v0, _mm512_set1_epi64(c0));
                sums[2] = _mm512_madd52lo_epu64(sums[2], v1, _mm512_set1_epi64(d1));
                sums[0] = _mm512_madd52lo_epu64(sums[0], v1, _mm512_set1_epi64(d0));
                sums[1] = _mm512_madd52lo_epu64(sums[1], v0, _mm512_set1_epi64(c1));
            }
        }
    }
    sums
}

/// Returns the canonical sum. Multiplying by a power of two rotates the 61 bits.
#[inline]
#[target_feature(enable = "avx512f")]
fn reduce_sums([low, high, middle]: [__m512i; 3], addend: __m512i) -> __m512i {
    let modulus = _mm512_set1_epi64(PRIME_MODULUS.cast_signed());
    let mut sum = low;
    for (kept, wrapped) in [
        (_mm512_slli_epi64::<52>(high), _mm512_srli_epi64::<9>(high)),
        (
            _mm512_slli_epi64::<31>(middle),
            _mm512_srli_epi64::<30>(middle),
        ),
        (addend, _mm512_srli_epi64::<61>(addend)),
    ] {
        sum = _mm512_add_epi64(
            sum,
            _mm512_add_epi64(_mm512_and_si512(kept, modulus), wrapped),
        );
    }
    let folded = _mm512_add_epi64(_mm512_and_si512(sum, modulus), _mm512_srli_epi64::<61>(sum));
    _mm512_min_epu64(folded, _mm512_sub_epi64(folded, modulus))
}

fn build_element_mask(size_bytes: usize) -> u8 {
    ((1u32 << (size_bytes / 8).min(8)) - 1) as u8
}

/// Loads up to 8 elements, padded with zeros.
#[inline]
#[target_feature(enable = "avx512f")]
fn load_elements(source: &[u8]) -> __m512i {
    // SAFETY: the mask covers only bytes of `source`.
    unsafe { _mm512_maskz_loadu_epi64(build_element_mask(source.len()), source.as_ptr().cast()) }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn store_elements(destination: &mut [u8], value: __m512i) {
    let mask = build_element_mask(destination.len());
    // SAFETY: the mask covers only bytes of `destination`.
    unsafe { _mm512_mask_storeu_epi64(destination.as_mut_ptr().cast(), mask, value) }
}
