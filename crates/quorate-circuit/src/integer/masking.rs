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

use super::{combine_values, compute_coefficients, compute_monomials, encode_integer};
use crate::Builder;
use crate::stage::{NodeId, PublicFunction, Term};

/// The number of bits of the modulus, and so of a mask.
pub(super) const MASK_BIT_COUNT: usize = 61;

/// The digit width that opens the fewest elements.
pub(super) const NARROW_DIGIT_BIT_COUNT: usize = 2;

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
        let bits = builder.sample_bits(MASK_BIT_COUNT * length);
        let mask_bits: Vec<_> = (0..MASK_BIT_COUNT)
            .map(|index| builder.gather_strided(bits, index * length, &[(length, 1)]))
            .collect();
        let mask = compose_bits(builder, &mask_bits);
        Self {
            length,
            masked: builder.publish_masked(value, mask),
            mask_bits,
        }
    }

    /// Returns `x` as `c - r`, which saves a second opening if `x` was a sum of products.
    pub fn compute_value(&self, builder: &mut Builder) -> NodeId {
        let mask = compose_bits(builder, &self.mask_bits);
        combine_values(builder, &[(1, self.masked), (-1, mask)], 0)
    }

    /// Returns `floor(x / 2^shift)`, for `0 <= x < 2^60` and `1 <= shift <= 60`.
    pub fn shift_right(
        &self,
        builder: &mut Builder,
        shift: usize,
        digit_bit_count: usize,
    ) -> NodeId {
        let wrap = self.compute_wrap(builder);
        let mut orderings = vec![Ordering {
            is_greater: combine_values(builder, &[(-1, wrap)], 1),
            is_equal: builder.create_constant(0, self.length),
        }];
        for digit in self.split_digits(builder, 0..shift, digit_bit_count) {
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
        let mut digits = self.split_digits(builder, 0..bit_count, NARROW_DIGIT_BIT_COUNT);
        digits.push(self.get_top_digit(builder));
        let orderings: Vec<_> = digits
            .iter()
            .map(|digit| digit.compare_with_mask(builder))
            .collect();
        merge_orderings(builder, &orderings).is_equal
    }

    /// Returns the bits of `x`, the least significant first, for `0 <= x < 2^bit_count <= 2^60`.
    ///
    /// The borrow ripples through one digit per layer, which opens the fewest elements.
    pub fn decompose_bits(&self, builder: &mut Builder, bit_count: usize) -> Vec<NodeId> {
        let mut borrow = self.compute_wrap(builder);
        let mut bits = Vec::with_capacity(bit_count + 1);
        for digit in self.split_digits(builder, 0..bit_count, NARROW_DIGIT_BIT_COUNT) {
            // The bit above a digit's difference is its sign, and so the next borrow.
            for index in 0..=digit.bits.len() {
                let get_bit = |difference: i64| difference >> index & 1;
                let base = digit.evaluate_function(builder, get_bit);
                let change = digit.evaluate_function(builder, |difference| {
                    get_bit(difference - 1) - get_bit(difference)
                });
                bits.push(builder.multiply_and_add(borrow, change, base));
            }
            borrow = bits.pop().unwrap_or(borrow);
        }
        bits
    }

    fn compute_wrap(&self, builder: &mut Builder) -> NodeId {
        self.get_top_digit(builder)
            .evaluate_function(builder, |difference| (difference < 0).into())
    }

    fn get_top_digit(&self, builder: &mut Builder) -> Digit {
        self.get_digit(builder, MASK_BIT_COUNT - 1..MASK_BIT_COUNT)
    }

    fn split_digits(
        &self,
        builder: &mut Builder,
        bits: Range<usize>,
        digit_bit_count: usize,
    ) -> Vec<Digit> {
        let starts = bits.clone().step_by(digit_bit_count);
        starts
            .map(|start| self.get_digit(builder, start..bits.end.min(start + digit_bit_count)))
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
        is_greater: builder.multiply_and_add(high.is_equal, low.is_greater, high.is_greater),
        is_equal: builder.multiply_values(high.is_equal, low.is_equal),
    }
}

fn compose_bits(builder: &mut Builder, bits: &[NodeId]) -> NodeId {
    let summands: Vec<_> = bits
        .iter()
        .enumerate()
        .map(|(index, &bit)| (1 << index, bit))
        .collect();
    combine_values(builder, &summands, 0)
}
