//! Comparison, division and bit decomposition of vectors of any length.

use super::masking::{DIGIT_BIT_COUNT, MASK_BIT_COUNT, MaskedIntegers};
use super::{combine_values, count_bits, test_outside_range};
use crate::Builder;
use crate::planner::{Planner, TaskCost, Vector};
use crate::stage::NodeId;

/// The largest absolute difference of two integers that are compared.
pub(crate) const MAX_DIFFERENCE: u64 = (1 << 59) - 1;

/// The largest non-negative integer that is divided or decomposed.
pub(crate) const MAX_SPAN: u64 = (1 << 60) - 1;

/// The most elements that one task masks, so that the task fits in one stage.
const MAX_CHUNK_LENGTH: usize = 50_000;

/// The product of two integers of this many bits can still be truncated.
const FACTOR_BIT_COUNT: usize = 30;

impl Planner {
    /// Returns whether each element of `value` is at least zero. The elements must be from
    /// `-max_magnitude - 1` to `max_magnitude`, which must not exceed [`MAX_DIFFERENCE`].
    pub fn test_non_negative(&mut self, value: Vector, max_magnitude: u64) -> Vector {
        let bit_count = count_bits(max_magnitude);
        if self.should_convert(value.length) {
            let planes = self.convert_to_planes(value, 1 << bit_count, bit_count + 1);
            return self.convert_bits(planes[bit_count]);
        }
        self.shift_right(value, 1 << bit_count, bit_count)
    }

    /// Returns whether `left >= right`, for a difference up to `max_difference` in absolute value.
    pub fn test_at_least(&mut self, left: Vector, right: Vector, max_difference: u64) -> Vector {
        let difference = self.combine_vectors(&[(1, left), (-1, right)], 0);
        self.test_non_negative(difference, max_difference)
    }

    /// Returns whether each element of `value`, up to `max_magnitude` in absolute value, is zero.
    pub fn test_zero(&mut self, value: Vector, max_magnitude: u64) -> Vector {
        let bit_count = count_bits(max_magnitude);
        if self.should_convert(value.length) {
            let planes = self.convert_to_planes(value, 1 << bit_count, bit_count + 1);
            let is_zero = self.test_zero_planes(&planes[..bit_count]);
            return self.convert_bits(is_zero);
        }
        self.map_masked(
            value,
            0,
            1,
            get_tree_cost(bit_count),
            move |builder, masked| vec![masked.test_zero(builder, bit_count)],
        )[0]
    }

    /// Returns one element: whether any element of `value` is outside `minimum..=maximum`. The
    /// elements are arbitrary, and the bounds at most [`MAX_SPAN`] and at least `2^44` apart.
    ///
    /// For any `x`, [`Self::shift_right`] gives a `q` of at most `2^(61 - shift)` in absolute value,
    /// such that `x - q * 2^shift` is from 0 to `2^shift - 1` modulo the prime. So `q` is zero exactly
    /// if `x` has `shift` bits, and the sum of the squares does not wrap around.
    pub fn test_any_outside(&mut self, value: Vector, [minimum, maximum]: [i64; 2]) -> Vector {
        let distances = [(1, -minimum), (-1, maximum)]
            .map(|(sign, offset)| self.combine_vectors(&[(sign, value)], offset));
        let distances = self.concatenate_vectors(&distances);
        let quotients = self.shift_right(distances, 0, count_bits(maximum.abs_diff(minimum)));
        let square_sum = self.multiply_matrices(quotients, quotients, [1, 1, quotients.length, 1]);
        let is_inside = self.test_zero(square_sum, MAX_DIFFERENCE);
        self.combine_vectors(&[(-1, is_inside)], 1)
    }

    /// Returns one element: whether every element of `value` is within `range`, which must exclude some field element.
    pub fn test_all_inside(&mut self, value: Vector, range: [i64; 2]) -> Vector {
        let shift_cost = get_tree_cost(count_bits(MAX_SPAN));
        let cost = TaskCost::new(
            3 * shift_cost.layer_count,
            2 * shift_cost.intermediate_count,
        );
        let is_outside = self.join_chunks(&[value], MAX_CHUNK_LENGTH / 2, |planner, chunks| {
            planner.add_task(chunks, &[1], cost, move |builder, nodes| {
                vec![test_outside_range(builder, nodes[0], range)]
            })
        })[0];
        let count = self.sum_axis(is_outside, is_outside.length, 1);
        self.test_zero(count, is_outside.length as u64)
    }

    /// Returns the bits of `value + offset`, the least significant first. That sum must be from 0
    /// to `maximum`, which must not exceed [`MAX_SPAN`].
    pub fn decompose_bits(&mut self, value: Vector, offset: i64, maximum: u64) -> Vec<Vector> {
        let bit_count = count_bits(maximum);
        if let (0, Some(bits)) = (offset, self.find_decomposition(value, bit_count)) {
            return bits;
        }
        if self.should_convert(value.length) {
            let planes = self.convert_to_planes(value, offset, bit_count);
            return self.convert_each_plane(&planes, bit_count * value.length);
        }
        let cost = TaskCost::new(
            MaskedIntegers::count_decomposition_layers(bit_count),
            MASK_BIT_COUNT + 2 * bit_count,
        );
        self.map_masked(value, offset, bit_count, cost, move |builder, masked| {
            masked.decompose_bits(builder, bit_count)
        })
    }

    /// Returns `floor(value / divisor)` for elements from `minimum` to `maximum`. The distance from
    /// `maximum` down to the first multiple of `divisor` at or below `minimum` must not exceed
    /// [`MAX_SPAN`].
    pub fn divide_vector(
        &mut self,
        value: Vector,
        [minimum, maximum]: [i64; 2],
        divisor: i64,
    ) -> Vector {
        let least_quotient = minimum.div_euclid(divisor);
        let offset = -least_quotient * divisor;
        let (mut bound, modulus) = ((maximum + offset).unsigned_abs(), divisor.unsigned_abs());
        if modulus > 1 && self.should_convert(value.length) {
            let quotient = self.divide_in_binary(value, offset, bound, modulus);
            return self.combine_vectors(&[(1, quotient)], least_quotient);
        }
        if modulus.is_power_of_two() {
            let quotient = self.shift_right(value, offset, modulus.ilog2() as usize);
            return self.combine_vectors(&[(1, quotient)], least_quotient);
        }
        let mut remainder = self.combine_vectors(&[(1, value)], offset);
        let mut quotients = Vec::new();
        while bound >= 2 * modulus {
            let quotient;
            (quotient, bound) = self.underestimate_quotient(remainder, bound, modulus);
            remainder = self.combine_vectors(&[(1, remainder), (-divisor, quotient)], 0);
            quotients.push((1, quotient));
        }
        // The remainder is below twice the divisor, so this adds at most one.
        let excess = self.combine_vectors(&[(1, remainder)], -divisor);
        quotients.push((1, self.test_non_negative(excess, modulus - 1)));
        self.combine_vectors(&quotients, least_quotient)
    }

    /// Returns `floor((value + offset) / divisor)`. That sum must be from 0 to `bound`.
    fn divide_in_binary(&mut self, value: Vector, offset: i64, bound: u64, divisor: u64) -> Vector {
        if bound < divisor {
            return self.create_constant(0, value.length);
        }
        let planes = self.convert_to_planes(value, offset, count_bits(bound));
        if !divisor.is_power_of_two() {
            let quotient = self.divide_planes_by_constant(&planes, divisor, bound / divisor);
            return self.convert_from_planes(&quotient, false);
        }
        // Each plane that is converted back takes an opened integer.
        let (low, high) = planes.split_at(divisor.ilog2() as usize);
        if high.len() <= low.len() {
            return self.convert_from_planes(high, false);
        }
        let remainder = self.convert_from_planes(low, false);
        let multiple = self.combine_vectors(&[(1, value), (-1, remainder)], offset);
        self.combine_vectors(&[(1 << (MASK_BIT_COUNT - low.len()), multiple)], 0)
    }

    /// Multiplies the leading bits of `value`, which is from 0 to `bound`, by those of the
    /// reciprocal. Returns the quotient, and a bound of the remainder of about
    /// `divisor + bound / 2^27`.
    fn underestimate_quotient(&mut self, value: Vector, bound: u64, divisor: u64) -> (Vector, u64) {
        let value_shift = count_bits(bound).saturating_sub(FACTOR_BIT_COUNT);
        let product_shift = (FACTOR_BIT_COUNT + divisor.ilog2() as usize) - value_shift;
        let reciprocal = (1u128 << (value_shift + product_shift)) / u128::from(divisor);
        let leading_bits = self.shift_right(value, 0, value_shift);
        let product = self.combine_vectors(&[(reciprocal as i64, leading_bits)], 0);
        let reciprocal_error =
            (u128::from(bound >> value_shift) * u128::from(divisor)) >> product_shift;
        let remainder_bound = (1 << value_shift) - 1 + reciprocal_error as u64 + divisor;
        (self.shift_right(product, 0, product_shift), remainder_bound)
    }

    /// Returns `floor((value + offset) / 2^shift)`. That sum must be from 0 to [`MAX_SPAN`].
    fn shift_right(&mut self, value: Vector, offset: i64, shift: usize) -> Vector {
        if shift == 0 {
            return self.combine_vectors(&[(1, value)], offset);
        }
        self.map_masked(
            value,
            offset,
            1,
            get_tree_cost(shift),
            move |builder, masked| vec![masked.shift_right(builder, shift)],
        )[0]
    }

    /// Applies `function` to `value + offset` in masked form, in one task per chunk.
    fn map_masked(
        &mut self,
        value: Vector,
        offset: i64,
        result_count: usize,
        cost: TaskCost,
        function: impl Fn(&mut Builder, MaskedIntegers) -> Vec<NodeId> + Copy + Send + Sync + 'static,
    ) -> Vec<Vector> {
        self.map_chunks(
            &[value],
            MAX_CHUNK_LENGTH,
            result_count,
            cost,
            move |builder, nodes| {
                let value = combine_values(builder, &[(1, nodes[0])], offset);
                let masked = MaskedIntegers::open_value(builder, value);
                function(builder, masked)
            },
        )
    }
}

/// Returns the cost of comparing `bit_count` bits of a masked integer with its mask.
fn get_tree_cost(bit_count: usize) -> TaskCost {
    let digit_count = bit_count.div_ceil(DIGIT_BIT_COUNT);
    TaskCost::new(
        2 + count_bits(digit_count as u64),
        MASK_BIT_COUNT + 3 * digit_count,
    )
}
