//! The integer square root, a few bits at a time from the most significant one.

use super::count_bits;
use super::division::choose_step_bit_count;
use crate::planner::{Planner, Vector};

/// The largest operand. The square of any candidate can still be compared with it.
pub(crate) const MAX_RADICAND: i64 = (1 << 58) - 1;

/// Three comparisons for two bits halve the rounds of one comparison per bit.
const MIN_STEP_BIT_COUNT: usize = 2;

impl Planner {
    /// Returns the square root, rounded down, of elements from 0 to `maximum`.
    pub fn compute_square_root(&mut self, value: Vector, maximum: i64) -> Vector {
        let (length, bit_count) = (value.length, count_bits(maximum.unsigned_abs().isqrt()));
        let step_bit_count = choose_step_bit_count(length).max(MIN_STEP_BIT_COUNT);
        let ones = self.create_constant(1, length);
        let (mut root, mut rest, mut shift) = (self.create_constant(0, length), value, bit_count);
        while shift > 0 {
            let max_excess = (1 << (bit_count + bit_count.min(shift + 1))) - 1;
            let count = (1 << step_bit_count.min(shift)) - 1;
            shift = shift.saturating_sub(step_bit_count);
            // Each row is `value - (root + increment)^2`.
            let weights = self.create_matrix(count, 3, move |row, column| {
                let increment = (row as i64 + 1) << shift;
                [1, -2 * increment, -increment * increment][column]
            });
            let operands = self.concatenate_vectors(&[rest, root, ones]);
            let excesses = self.multiply_matrices(weights, operands, [1, count, 3, length]);
            let is_reached = self.test_non_negative(excesses, max_excess);
            let digit = self.sum_axis(is_reached, count, length);
            root = self.combine_vectors(&[(1, root), (1 << shift, digit)], 0);
            let square = self.multiply_vectors(root, root);
            rest = self.combine_vectors(&[(1, value), (-1, square)], 0);
        }
        root
    }
}
