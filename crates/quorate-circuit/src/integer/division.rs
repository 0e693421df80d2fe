//! Exact floor division by an array of public or secret divisors.
//!
//! For a dividend `a`, a public factor `f`, a divisor `d >= 1` and a radix `B` whose square exceeds the
//! range of `a`, long division gives the reciprocal once per divisor:
//!
//! ```text
//! floor(f * B^2 / d) = r2 * B^2 + r1 * B + r0        a = a1 * B + a0
//! estimate = a * r2 + a1 * r1 + floor((a1 * r0 + a0 * r1 + min(a1)) / B)
//! ```
//!
//! The reciprocal's rounding together with `min(a1) <= 0`, the omitted `a0 * r0` and the floor each lose
//! less than 1. So `a * f - estimate * d` is from 0 to `3d - 1` even if both products wrap around the
//! modulus, and two comparisons give the quotient.

use std::sync::Arc;

use super::{MAX_DIFFERENCE, count_bits};
use crate::planner::{Planner, Vector};

/// The largest absolute dividend. Its range fits in two limbs of 29 bits.
pub(crate) const MAX_DIVIDEND: u64 = (1 << 57) - 1;

/// The largest absolute divisor. Twice its value can still be compared.
pub(crate) const MAX_ARRAY_DIVISOR: u64 = (1 << 58) - 1;

/// A step of long division finds more bits at once while it takes at most this many comparisons.
const MAX_STEP_COMPARISON_COUNT: usize = 4096;
const MAX_STEP_BIT_COUNT: usize = 6;

/// Returns the bits that one step of long division finds for each of `length` elements.
pub(super) fn choose_step_bit_count(length: usize) -> usize {
    ((MAX_STEP_COMPARISON_COUNT / length + 1).ilog2() as usize).clamp(1, MAX_STEP_BIT_COUNT)
}

/// The public parameters of `floor(dividend * factor / divisor)`.
#[derive(Clone, Copy)]
pub(crate) struct Division {
    pub dividend_range: [i64; 2],
    pub divisor_range: [i64; 2],
    pub factor: i64,
    /// The absolute value at which the quotient saturates.
    pub limit: Option<i64>,
}

/// What a division needs of its divisors. A zero has the sign 0 and the magnitude 1.
#[derive(Clone, Copy)]
pub(crate) struct Divisor {
    sign: Vector,
    magnitude: Vector,
    is_at_most_factor: Vector,
    /// The least significant first.
    reciprocal_limbs: [Vector; 3],
}

impl Division {
    /// Returns the bounds of the quotient before it saturates.
    pub fn compute_bounds(&self) -> [i128; 2] {
        let [low, high] = self.divisor_range;
        let divisors = [low, -1, 0, 1, high].into_iter();
        let quotients =
            (divisors.filter(|divisor| (low..=high).contains(divisor))).flat_map(|divisor| {
                self.dividend_range.map(|dividend| {
                    (i128::from(dividend * divisor.signum()) * i128::from(self.factor))
                        .div_euclid(divisor.abs().max(1).into())
                })
            });
        quotients.fold([i128::MAX, i128::MIN], |[low, high], quotient| {
            [low.min(quotient), high.max(quotient)]
        })
    }

    /// Returns the limit if the quotient could be too large to compare with it. The dividend is then
    /// clamped to the limit wherever the divisor is at most the factor, which changes no result.
    pub fn get_dividend_limit(&self) -> Option<i64> {
        let [low, high] = self.compute_bounds();
        (self.limit).filter(|&limit| high.max(-low) + i128::from(limit) > MAX_DIFFERENCE.into())
    }

    /// Returns the range of the dividend times the divisor's sign, extended to zero.
    fn get_signed_range(&self) -> [i64; 2] {
        let [low, high] = self.dividend_range;
        let [first, last] = self.divisor_range.map(i64::signum);
        let corners = [low * first, low * last, high * first, high * last];
        [i64::min, i64::max].map(|select| corners.into_iter().fold(0, select))
    }

    fn get_magnitude_range(&self) -> [i64; 2] {
        let [low, high] = self.divisor_range;
        [low.max(-high).max(1), high.max(-low).max(1)]
    }

    fn count_limb_bits(&self) -> usize {
        let [low, high] = self.get_signed_range();
        let bit_count = count_bits(high.max(-low).unsigned_abs()) + usize::from(low < 0);
        bit_count.div_ceil(2)
    }

    /// Returns the dividend of the reciprocal.
    fn get_scaled_factor(&self) -> u128 {
        (self.factor as u128) << (2 * self.count_limb_bits())
    }
}

impl Divisor {
    /// Applies `rearrange` to each vector.
    pub fn map_vectors(self, mut rearrange: impl FnMut(Vector) -> Vector) -> Self {
        Self {
            sign: rearrange(self.sign),
            magnitude: rearrange(self.magnitude),
            is_at_most_factor: rearrange(self.is_at_most_factor),
            reciprocal_limbs: self.reciprocal_limbs.map(rearrange),
        }
    }
}

impl Planner {
    /// Prepares a division by the public `values`, without any opening.
    pub fn invert_public(&mut self, values: &Arc<[i64]>, division: Division) -> Divisor {
        let (scaled_factor, bit_count) = (division.get_scaled_factor(), division.count_limb_bits());
        let compute_fields = move |value: i64| {
            let magnitude = value.abs().max(1);
            let reciprocal = scaled_factor / magnitude as u128;
            [
                value.signum(),
                magnitude,
                (magnitude <= division.factor).into(),
                (reciprocal % (1 << bit_count)) as i64,
                ((reciprocal >> bit_count) % (1 << bit_count)) as i64,
                (reciprocal >> (2 * bit_count)) as i64,
            ]
        };
        let [sign, magnitude, is_at_most_factor, reciprocal_limbs @ ..]: [_; 6] =
            std::array::from_fn(|field| {
                let values = Arc::clone(values);
                self.create_matrix(values.len(), 1, move |row, _| {
                    compute_fields(values[row])[field]
                })
            });
        Divisor {
            sign,
            magnitude,
            is_at_most_factor,
            reciprocal_limbs,
        }
    }

    /// Prepares a division by the secret `value`. A plan omits the parts that nothing reads.
    pub fn invert_secret(&mut self, value: Vector, division: Division) -> Divisor {
        let [low, high] = division.divisor_range;
        let max_magnitude = division.get_magnitude_range()[1];
        let [is_positive, is_negative] =
            [(1, low, high), (-1, -high, -low)].map(|(sign, low, high)| {
                if low > 0 || high <= 0 {
                    return self.create_constant((low > 0).into(), value.length);
                }
                let excess = self.combine_vectors(&[(sign, value)], -1);
                self.test_non_negative(excess, max_magnitude as u64)
            });
        let sign = self.combine_vectors(&[(1, is_positive), (-1, is_negative)], 0);
        let absolute = self.multiply_vectors(sign, value);
        let magnitude =
            self.combine_vectors(&[(1, absolute), (-1, is_positive), (-1, is_negative)], 1);
        let slack = self.combine_vectors(&[(-1, magnitude)], division.factor);
        Divisor {
            sign,
            magnitude,
            is_at_most_factor: self
                .test_non_negative(slack, max_magnitude.max(division.factor) as u64),
            reciprocal_limbs: self.compute_reciprocal(magnitude, division),
        }
    }

    /// Returns the saturated quotient, and the remainder of a division without a limit, which has the
    /// sign of the divisor. Both are zero where the divisor is.
    pub fn divide_elements(
        &mut self,
        mut dividend: Vector,
        divisor: Divisor,
        division: Division,
    ) -> [Vector; 2] {
        let apply_sign = |planner: &mut Self, vector| match division.divisor_range[0] > 0 {
            true => vector,
            false => planner.multiply_vectors(vector, divisor.sign),
        };
        dividend = apply_sign(self, dividend);
        let (range, mut bounds) = (division.get_signed_range(), division.compute_bounds());
        if let Some(limit) = division.get_dividend_limit() {
            let clamped = self.clamp_vector(dividend, range, limit);
            dividend = self.select_elements(divisor.is_at_most_factor, clamped, dividend);
            let magnitude = i128::from((limit * division.factor).max(range[1]).max(-range[0]));
            bounds = bounds.map(|bound| bound.clamp(-magnitude, magnitude));
            bounds = [bounds[0].min(0), bounds[1].max(0)];
        }
        let subtract_multiple = |planner: &mut Self, quotient| {
            let multiple = planner.multiply_vectors(quotient, divisor.magnitude);
            planner.combine_vectors(&[(division.factor, dividend), (-1, multiple)], 0)
        };
        let estimate = self.estimate_quotient(dividend, divisor.reciprocal_limbs, division);
        let excess = subtract_multiple(self, estimate);
        let correction = self.count_multiples(excess, divisor.magnitude, 2, division);
        let quotient = self.combine_vectors(&[(1, estimate), (1, correction)], 0);
        let remainder = subtract_multiple(self, quotient);
        let saturated = division.limit.map_or(quotient, |limit| {
            self.clamp_vector(quotient, bounds.map(|bound| bound as i64), limit)
        });
        [saturated, apply_sign(self, remainder)]
    }

    /// Returns the quotient minus 0, 1 or 2.
    fn estimate_quotient(
        &mut self,
        dividend: Vector,
        limbs: [Vector; 3],
        division: Division,
    ) -> Vector {
        let (range, radix) = (division.get_signed_range(), 1 << division.count_limb_bits());
        let high = self.divide_vector(dividend, range, radix);
        let low = self.combine_vectors(&[(1, dividend), (-radix, high)], 0);
        let [min_high, max_high] = range.map(|bound| bound.div_euclid(radix));
        let products = [(high, 0), (low, 1), (high, 1), (dividend, 2)]
            .map(|(vector, limb)| (1, self.multiply_vectors(vector, limbs[limb])));
        let middle = self.combine_vectors(&products[..2], min_high);
        let carry = self.divide_vector(
            middle,
            [min_high * radix, (max_high + radix) * radix],
            radix,
        );
        self.combine_vectors(&[(1, carry), products[2], products[3]], 0)
    }

    /// Divides the scaled factor by `magnitude`, from the most significant possible bit on.
    fn compute_reciprocal(&mut self, magnitude: Vector, division: Division) -> [Vector; 3] {
        let [minimum, maximum] = division.get_magnitude_range();
        let step_bit_count = choose_step_bit_count(magnitude.length)
            .min(count_bits(MAX_DIFFERENCE) - count_bits(maximum as u64))
            .max(1);
        let dividend = division.get_scaled_factor();
        let mut shift = crate::gadgets::count_bits(dividend / minimum as u128);
        let mut remainder = self.create_constant((dividend >> shift) as i64, magnitude.length);
        let mut limbs = [self.create_constant(0, magnitude.length); 3];
        for (index, limb) in limbs.iter_mut().enumerate().rev() {
            let limb_shift = index * division.count_limb_bits();
            while shift > limb_shift {
                let bit_count = step_bit_count.min(shift - limb_shift);
                shift -= bit_count;
                let radix = 1i64 << bit_count;
                let next_bits = (dividend >> shift) as i64 & (radix - 1);
                remainder = self.combine_vectors(&[(radix, remainder)], next_bits);
                let digit = self.count_multiples(remainder, magnitude, radix - 1, division);
                let multiple = self.multiply_vectors(digit, magnitude);
                remainder = self.combine_vectors(&[(1, remainder), (-1, multiple)], 0);
                *limb = self.combine_vectors(&[(radix, *limb), (1, digit)], 0);
            }
        }
        limbs
    }

    /// Returns `floor(value / magnitude)`, which must be from 0 to `max_count`.
    fn count_multiples(
        &mut self,
        value: Vector,
        magnitude: Vector,
        max_count: i64,
        division: Division,
    ) -> Vector {
        let (count, length) = (max_count as usize, value.length);
        let operands = self.concatenate_vectors(&[value, magnitude]);
        let weights = self.create_matrix(count, 2, |row, column| [1, -1 - row as i64][column]);
        let excesses = self.multiply_matrices(weights, operands, [1, count, 2, length]);
        let max_excess = max_count * division.get_magnitude_range()[1] - 1;
        let is_reached = self.test_non_negative(excesses, max_excess as u64);
        self.sum_axis(is_reached, count, length)
    }

    /// Limits `value`, whose elements are from `low` to `high`, to `limit` in absolute value.
    fn clamp_vector(&mut self, value: Vector, [low, high]: [i64; 2], limit: i64) -> Vector {
        let mut summands = vec![(1, value)];
        for (sign, bound) in [(1, high), (-1, -low)] {
            if bound > limit {
                let excess = self.combine_vectors(&[(sign, value)], -limit);
                let is_reached = self.test_non_negative(excess, (high.max(-low) + limit) as u64);
                summands.push((-sign, self.multiply_vectors(is_reached, excess)));
            }
        }
        self.combine_vectors(&summands, 0)
    }
}
