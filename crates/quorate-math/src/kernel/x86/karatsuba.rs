//! Large matrices modulo 2^61-1 without IFMA: three 32-bit multiplications per product, and one
//! reduction per [`GROUP_INPUT_COUNT`] products.
//!
//! A value is `v0 + 2^31 v1`, with `v0` in `-2^30..2^30` and `v1` in `-2^29..2^29`. Since `2^62 = 2`,
//!
//! ```text
//! v c = v0 c0 + 2 v1 c1 + 2^31 (v0 c0 + v1 c1 + (v0 - v1) (c1 - c0))
//! ```
//!
//! The sum of the third products may wrap around 2^64, because the outer parenthesis does not.

use super::arithmetic::{Arithmetic, PrimeArithmetic};
use super::simd::Simd;
use crate::kernel::Combination;
use crate::{PRIME_MODULUS, prime};

/// The 12 sums of a block, and their operands, fit the 16 registers of AVX2.
const ROW_COUNT: usize = 2;
const WIDTH: usize = 2;
/// The sums of this many products, plus [`BIASES`], are unsigned 64-bit integers.
const GROUP_INPUT_COUNT: usize = 8;
/// The initial sums, all multiples of the modulus. The first two also bias the parenthesis.
const BIASES: [u64; 3] = [
    4 * PRIME_MODULUS,
    PRIME_MODULUS,
    PRIME_MODULUS.wrapping_neg(),
];
/// The offsets that make the limbs of a value non-negative.
const LIMB_OFFSETS: [u64; 2] = [1 << 30, 1 << 29];
const VALUE_OFFSET: u64 = LIMB_OFFSETS[0] + (LIMB_OFFSETS[1] << 31);

/// `[c0, c1, c1 - c0]` of each row.
type Factors = [[i32; ROW_COUNT]; 3];
/// `[v0, v1, v0 - v1]` of each column.
type Limbs<S> = [[<S as Simd>::Vector; WIDTH]; 3];
type Block<S> = [[<S as Simd>::Vector; WIDTH]; ROW_COUNT];

/// Returns whether [`combine_vectors`] repays the preparation of its coefficients and limbs.
pub(super) fn is_suitable(outputs: &[&mut [u8]], combination: &Combination) -> bool {
    outputs.len() >= 4 && outputs[0].len() >= 256 && combination.inputs.len() >= 4
}

#[inline(always)]
pub(super) fn combine_vectors<S: Simd>(
    simd: S,
    outputs: &mut [&mut [u8]],
    combination: Combination,
) {
    let (size_bytes, inputs) = (outputs[0].len(), combination.inputs);
    let (arithmetic, zero) = (PrimeArithmetic(simd), simd.broadcast_word(0));
    let factors = prepare_factors(outputs.len(), &combination);
    let mut limbs: Vec<Limbs<S>> = vec![[[zero; WIDTH]; 3]; inputs.len()];
    for start in (0..size_bytes).step_by(WIDTH * S::BYTES) {
        let mut offsets = [0; WIDTH];
        for column in 0..WIDTH {
            offsets[column] = size_bytes.min(start + column * S::BYTES);
        }
        for (limbs, input) in limbs.iter_mut().zip(inputs) {
            for column in 0..WIDTH {
                let parts = split_value(simd, load_prefix(simd, &input[offsets[column]..]));
                for limb in 0..3 {
                    limbs[limb][column] = parts[limb];
                }
            }
        }
        let blocks = outputs.chunks_mut(ROW_COUNT);
        for (outputs, factors) in blocks.zip(factors.chunks_exact(inputs.len())) {
            let mut totals = [[zero; WIDTH]; ROW_COUNT];
            let groups = limbs.chunks(GROUP_INPUT_COUNT);
            for (limbs, factors) in groups.zip(factors.chunks(GROUP_INPUT_COUNT)) {
                add_group(simd, &mut totals, limbs, factors);
            }
            for (output, totals) in outputs.iter_mut().zip(totals) {
                for column in 0..WIDTH {
                    let (output, mut total) = (&mut output[offsets[column]..], totals[column]);
                    if combination.is_accumulating {
                        let addend = arithmetic.open_sum(load_prefix(simd, output));
                        total = arithmetic.open_sum(simd.add_words(total, addend));
                    }
                    match output.len() < S::BYTES {
                        true => simd.store_partial(output, arithmetic.close_sum(total)),
                        false => simd.store(output, arithmetic.close_sum(total)),
                    }
                }
            }
        }
    }
    limbs.fill([[zero; WIDTH]; 3]);
    std::hint::black_box(&limbs);
}

/// Returns the factors of each block of rows, input by input. Missing rows are zero.
fn prepare_factors(row_count: usize, combination: &Combination) -> Vec<Factors> {
    let input_count = combination.inputs.len();
    let mut factors = vec![Factors::default(); row_count.div_ceil(ROW_COUNT) * input_count];
    for row in 0..row_count {
        let blocks = &mut factors[row / ROW_COUNT * input_count..][..input_count];
        for (input, block) in blocks.iter_mut().enumerate() {
            let shifted =
                prime::add_elements(combination.get_prime_coefficient(row, input), VALUE_OFFSET);
            let low = (shifted & ((1 << 31) - 1)).wrapping_sub(LIMB_OFFSETS[0]) as i32;
            let high = (shifted >> 31).wrapping_sub(LIMB_OFFSETS[1]) as i32;
            for (limbs, limb) in block.iter_mut().zip([low, high, high - low]) {
                limbs[row % ROW_COUNT] = limb;
            }
        }
    }
    factors
}

#[inline(always)]
fn split_value<S: Simd>(simd: S, value: S::Vector) -> [S::Vector; 3] {
    let arithmetic = PrimeArithmetic(simd);
    let offset = simd.broadcast_word(VALUE_OFFSET);
    let shifted = simd.add_words(arithmetic.open_sum(value), offset);
    let shifted = arithmetic.close_sum(arithmetic.open_sum(shifted));
    let low = simd.add_words(
        arithmetic.keep_low_bits(shifted, 31),
        simd.broadcast_word(LIMB_OFFSETS[0].wrapping_neg()),
    );
    let high = simd.add_words(
        simd.shift_words_right(shifted, 31),
        simd.broadcast_word(LIMB_OFFSETS[1].wrapping_neg()),
    );
    let complement = simd.xor(high, simd.broadcast_word(u64::MAX));
    let negated_high = simd.add_words(complement, simd.broadcast_word(1));
    [low, high, simd.add_words(low, negated_high)]
}

/// Adds the products of up to [`GROUP_INPUT_COUNT`] inputs to the open sums `totals`.
#[inline(always)]
fn add_group<S: Simd>(simd: S, totals: &mut Block<S>, limbs: &[Limbs<S>], factors: &[Factors]) {
    let arithmetic = PrimeArithmetic(simd);
    let mut sums: [Block<S>; 3] = [*totals; 3];
    for limb in 0..3 {
        sums[limb] = [[simd.broadcast_word(BIASES[limb]); WIDTH]; ROW_COUNT];
    }
    for (limbs, factors) in limbs.iter().zip(factors) {
        for limb in 0..3 {
            for row in 0..ROW_COUNT {
                let factor = simd.broadcast_half(factors[limb][row]);
                for column in 0..WIDTH {
                    let product = simd.multiply_signed_halves(factor, limbs[limb][column]);
                    sums[limb][row][column] = simd.add_words(sums[limb][row][column], product);
                }
            }
        }
    }
    for row in 0..ROW_COUNT {
        for column in 0..WIDTH {
            let (low, high) = (sums[0][row][column], sums[1][row][column]);
            let middle = simd.add_words(simd.add_words(low, high), sums[2][row][column]);
            // The summands are at most 2^63 and three times 2^61 + 2^34.
            let outer = simd.add_words(arithmetic.open_sum(low), simd.add_words(high, high));
            let sum = simd.add_words(outer, arithmetic.rotate_middle(middle));
            totals[row][column] = arithmetic.open_sum(simd.add_words(totals[row][column], sum));
        }
    }
}

/// Loads the first vector of `source`, padded with zeros.
#[inline(always)]
fn load_prefix<S: Simd>(simd: S, source: &[u8]) -> S::Vector {
    match source.len() < S::BYTES {
        true => simd.load_partial(source),
        false => simd.load(source),
    }
}
