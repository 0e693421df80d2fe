//! Non-linear functions of a secret integer `x`, from one opening of `c = x + r`.
//!
//! The mask `r` consists of 61 secret random bits, so `c` is uniform whatever `x` is. For
//! `0 <= x < 2^60`, the sum wraps around the modulus exactly if `w = (1 - c_60) * r_60` is 1, and
//!
//! ```text
//! x = c - r - w + w * 2^61
//! ```
//!
//! holds over the integers. What remains is a binary subtraction with a public minuend. It runs on
//! digits: once the products of a digit's mask bits are shared, any function of that digit of `c`
//! and of `r` is local.

use std::ops::Range;

use quorate_math::Field;

use super::{combine_values, compute_coefficients, compute_monomials, encode_integer};
use crate::Builder;
use crate::stage::{NodeId, PublicFunction, Term};

/// The number of bits of the modulus, and so of a mask.
pub(super) const MASK_BIT_COUNT: usize = 61;

/// The digit width that opens the fewest elements.
pub(super) const DIGIT_BIT_COUNT: usize = 2;

/// Mask bits are sampled in vectors up to this length, whose intermediate values stay in the cache
/// and are freed one by one.
const MAX_SAMPLE_LENGTH: usize = 1 << 15;

/// A decomposition passes the borrow through two pairs of digits in each layer.
const PAIR_DIGIT_COUNT: usize = 2;
const GROUP_DIGIT_COUNT: usize = 2 * PAIR_DIGIT_COUNT;

/// A secret vector whose sum with a bitwise shared mask is public.
pub(super) struct MaskedIntegers {
    length: usize,
    /// `c`.
    masked: NodeId,
    /// The bits of `r`, the least significant first.
    mask_bits: Vec<NodeId>,
}

/// Consecutive bits of `c` and of `r`.
struct Digit {
    masked: NodeId,
    bits: Range<usize>,
    mask_monomials: Vec<NodeId>,
}

/// How some digits of `c` compare with those of `r`.
#[derive(Clone, Copy)]
struct Ordering {
    is_greater: NodeId,
    is_equal: NodeId,
}

impl MaskedIntegers {
    /// Samples a mask and opens its sum with `value`.
    pub fn open_value(builder: &mut Builder, value: NodeId) -> Self {
        let length = builder.get_length(value);
        let mask_bits = sample_mask_bits(builder, length);
        let mask = compose_bits(builder, &mask_bits);
        Self {
            length,
            masked: builder.publish_masked(value, mask),
            mask_bits,
        }
    }

    /// Returns `floor(x / 2^shift)`, for `0 <= x < 2^60` and `1 <= shift <= 60`.
    pub fn shift_right(&self, builder: &mut Builder, shift: usize) -> NodeId {
        let wrap = self.compute_wrap(builder);
        let mut orderings = vec![Ordering {
            is_greater: builder.complement_bits(wrap),
            is_equal: builder.create_constant(0, self.length),
        }];
        for digit in self.split_digits(builder, 0..shift) {
            orderings.push(digit.compare_with_mask(builder));
        }
        let has_no_borrow = merge_orderings(builder, &orderings).is_greater;
        let masked_high = builder.map_public(self.masked, PublicFunction::ShiftRight(shift as u32));
        let mask_high = compose_bits(builder, &self.mask_bits[shift..]);
        let summands = [
            (1, masked_high),
            (-1, mask_high),
            (1 << (MASK_BIT_COUNT - shift), wrap),
            (1, has_no_borrow),
        ];
        combine_values(builder, &summands, -1)
    }

    /// Returns whether `x` is zero, for `|x| < 2^bit_count <= 2^59`.
    ///
    /// Without a wrap-around the low bits of `c` and `r` decide; with one, their top bits differ.
    pub fn test_zero(&self, builder: &mut Builder, bit_count: usize) -> NodeId {
        let mut digits = self.split_digits(builder, 0..bit_count);
        digits.push(self.get_top_digit(builder));
        compare_digits(builder, &digits).is_equal
    }

    /// Returns the bits of `x`, the least significant first, for `0 <= x < 2^bit_count <= 2^60`.
    ///
    /// The borrow skips from group to group. Within a pair of digits it is linear in the bits of
    /// the first digit, and so costs no opening.
    pub fn decompose_bits(&self, builder: &mut Builder, bit_count: usize) -> Vec<NodeId> {
        let digits = self.split_digits(builder, 0..bit_count);
        // The ordering of a pair is known one layer before that of a group.
        let (first_pair, rest) = digits.split_at(digits.len().min(PAIR_DIGIT_COUNT));
        let wrap = self.compute_wrap(builder);
        let mut carry = builder.complement_bits(wrap);
        let mut bits = Vec::with_capacity(bit_count);
        for group in std::iter::once(first_pair).chain(rest.chunks(GROUP_DIGIT_COUNT)) {
            let mut orderings = Vec::<Ordering>::new();
            for pair in group.chunks(PAIR_DIGIT_COUNT) {
                let mut pair_carry = match orderings.first() {
                    Some(ordering) => ordering.propagate_carry(builder, carry),
                    None => carry,
                };
                for digit in pair {
                    pair_carry = digit.subtract_mask(builder, pair_carry, &mut bits);
                }
                orderings.push(compare_digits(builder, pair));
            }
            carry = merge_orderings(builder, &orderings).propagate_carry(builder, carry);
        }
        bits
    }

    /// Returns the multiplicative depth of [`Self::open_value`] and [`Self::decompose_bits`].
    pub fn count_decomposition_layers(bit_count: usize) -> usize {
        8 + bit_count.div_ceil(GROUP_DIGIT_COUNT * DIGIT_BIT_COUNT)
    }

    fn compute_wrap(&self, builder: &mut Builder) -> NodeId {
        self.get_top_digit(builder)
            .evaluate_function(builder, |difference| (difference < 0).into())
    }

    fn get_top_digit(&self, builder: &mut Builder) -> Digit {
        self.get_digit(builder, MASK_BIT_COUNT - 1..MASK_BIT_COUNT)
    }

    fn split_digits(&self, builder: &mut Builder, bits: Range<usize>) -> Vec<Digit> {
        let starts = bits.clone().step_by(DIGIT_BIT_COUNT);
        starts
            .map(|start| self.get_digit(builder, start..bits.end.min(start + DIGIT_BIT_COUNT)))
            .collect()
    }

    fn get_digit(&self, builder: &mut Builder, bits: Range<usize>) -> Digit {
        Digit {
            masked: self.masked,
            mask_monomials: compute_monomials(builder, &self.mask_bits[bits.clone()], self.length),
            bits,
        }
    }
}

impl Digit {
    fn compare_with_mask(&self, builder: &mut Builder) -> Ordering {
        Ordering {
            is_greater: self.evaluate_function(builder, |difference| (difference > 0).into()),
            is_equal: self.evaluate_function(builder, |difference| (difference == 0).into()),
        }
    }

    /// Appends the bits of the digit of `c - r` to `bits`, and returns the next carry. A carry is
    /// one minus the borrow.
    fn subtract_mask(
        &self,
        builder: &mut Builder,
        carry: NodeId,
        bits: &mut Vec<NodeId>,
    ) -> NodeId {
        let radix = 1 << self.bits.len();
        let base = self.evaluate_function(builder, |difference| difference - 1 + radix);
        let mut summands = vec![(1, base), (1, carry)];
        for index in 0..self.bits.len() {
            let get_bit = |difference: i64| difference >> index & 1;
            let base = self.evaluate_function(builder, |difference| get_bit(difference - 1));
            let change = self.evaluate_function(builder, |difference| {
                get_bit(difference) - get_bit(difference - 1)
            });
            let bit = builder.multiply_and_add(carry, change, base);
            let bit = builder.open_sum(bit);
            bits.push(bit);
            summands.push((-(1 << index), bit));
        }
        let scaled_carry = combine_values(builder, &summands, 0);
        let term = Term::Scaled(Field::Prime.invert_element(radix as u64), scaled_carry);
        builder.sum_terms(builder.get_length(carry), [term])
    }

    /// Returns `function` of the digit of `c` minus the digit of `r`, without an opening.
    fn evaluate_function(&self, builder: &mut Builder, function: impl Fn(i64) -> i64) -> NodeId {
        let polynomials: Vec<_> = (0..self.mask_monomials.len() as i64)
            .map(|masked| {
                compute_coefficients(self.bits.len(), |mask| function(masked - mask as i64))
            })
            .collect();
        let mut terms = Vec::new();
        for (subset, &monomial) in self.mask_monomials.iter().enumerate() {
            let table: Vec<u64> = polynomials
                .iter()
                .map(|polynomial| encode_integer(polynomial[subset]))
                .collect();
            terms.push(if table.iter().all(|&entry| entry == table[0]) {
                Term::Scaled(table[0], monomial)
            } else {
                let lookup = PublicFunction::Lookup {
                    shift: self.bits.start as u32,
                    table: table.into(),
                };
                Term::Product(builder.map_public(self.masked, lookup), monomial)
            });
        }
        builder.sum_terms(builder.get_length(self.masked), terms)
    }
}

impl Ordering {
    /// Returns the carry out of these digits of `c - r`, given the `carry` into them.
    fn propagate_carry(self, builder: &mut Builder, carry: NodeId) -> NodeId {
        builder.multiply_and_add(self.is_equal, carry, self.is_greater)
    }
}

/// Returns the ordering of consecutive `digits`, the least significant first.
fn compare_digits(builder: &mut Builder, digits: &[Digit]) -> Ordering {
    let orderings: Vec<_> = digits
        .iter()
        .map(|digit| digit.compare_with_mask(builder))
        .collect();
    merge_orderings(builder, &orderings)
}

/// Returns the ordering of whole numbers from those of their digits, the least significant first.
fn merge_orderings(builder: &mut Builder, orderings: &[Ordering]) -> Ordering {
    if let [ordering] = orderings {
        return *ordering;
    }
    let (low, high) = orderings.split_at(orderings.len().div_ceil(2));
    let (low, high) = (
        merge_orderings(builder, low),
        merge_orderings(builder, high),
    );
    Ordering {
        is_greater: high.propagate_carry(builder, low.is_greater),
        is_equal: builder.multiply_values(high.is_equal, low.is_equal),
    }
}

/// Returns the bits of `length` uniform masks, the least significant first.
pub(super) fn sample_mask_bits(builder: &mut Builder, length: usize) -> Vec<NodeId> {
    let mut mask_bits = Vec::with_capacity(MASK_BIT_COUNT);
    while mask_bits.len() < MASK_BIT_COUNT {
        let count = (MAX_SAMPLE_LENGTH / length.max(1)).clamp(1, MASK_BIT_COUNT - mask_bits.len());
        let bits = builder.sample_bits(count * length);
        let get_bit = |index| builder.gather_strided(bits, index * length, &[(length, 1)]);
        mask_bits.extend((0..count).map(get_bit));
    }
    mask_bits
}

/// Returns the integers with these `bits`, the least significant first.
pub(super) fn compose_bits(builder: &mut Builder, bits: &[NodeId]) -> NodeId {
    let summands: Vec<_> = bits
        .iter()
        .enumerate()
        .map(|(index, &bit)| (1 << index, bit))
        .collect();
    combine_values(builder, &summands, 0)
}
