//! Marks the largest elements of a vector by an oblivious radix select.
//!
//! The threshold is the smallest value that is selected. Its digits are found from the most
//! significant one on, and stay secret. An element is *active* while its digits equal the
//! threshold's, and *above* once one of them is greater. The cost is linear in the length, and
//! depends neither on the number of selected elements nor on the number of parties.

use super::counting::MaskedCounts;
use super::{
    combine_values, compute_coefficients, compute_monomials, count_bits, create_matrix,
    multiply_matrix,
};
use crate::Builder;
use crate::planner::{Planner, TaskCost, Vector};
use crate::stage::NodeId;

/// A digit has a high and a low half. Its histogram is the matrix of inner products of their
/// indicator vectors, so no element needs an indicator for each value of the whole digit.
const HIGH_BIT_COUNT: usize = 2;
const LOW_BIT_COUNT: usize = 3;

const DIGIT_BIT_COUNT: usize = HIGH_BIT_COUNT + LOW_BIT_COUNT;

/// A digit takes three rounds, and the first one of a stage waits two more for its masks.
const DIGIT_LAYER_COUNT: usize = 6;
const MASK_LAYER_COUNT: usize = 3;
/// Intermediate vectors per digit, with an allowance for comparing the counts.
const DIGIT_VECTOR_COUNT: usize = 48;

/// One task processes several digits, so that fewer of them are the first of a stage. These are
/// the limits of its digits, and of their elements together.
const MAX_TASK_DIGIT_COUNT: usize = 6;
const MAX_TASK_ELEMENT_COUNT: usize = 300_000;

impl Planner {
    /// Returns 1 for the `count` largest elements of `value` and 0 for the others. Of equal
    /// elements, the earlier ones are selected. `count` must be from 1 to the length, and the
    /// elements from `minimum` to `maximum`, at most [`super::MAX_SPAN`] apart.
    pub fn mark_largest(&mut self, value: Vector, range: [i64; 2], count: usize) -> Vector {
        if count == value.length {
            return self.create_constant(1, count);
        }
        let [is_tied, is_above, remaining_count] = self.compare_with_threshold(value, range, count);
        let is_selected_tie = self.keep_first_flags(is_tied, remaining_count);
        self.combine_vectors(&[(1, is_above), (1, is_selected_tie)], 0)
    }

    /// Returns one element: the smallest of those that [`Self::mark_largest`] selects.
    pub(super) fn select_threshold(
        &mut self,
        value: Vector,
        range: [i64; 2],
        count: usize,
    ) -> Vector {
        let [is_tied, ..] = self.compare_with_threshold(value, range, count);
        let one = self.create_constant(1, 1);
        let is_first_tie = self.keep_first_flags(is_tied, one);
        self.multiply_matrices(is_first_tie, value, [1, 1, value.length, 1])
    }

    /// Returns the fields of the [`Selection`] after the last digit.
    fn compare_with_threshold(
        &mut self,
        value: Vector,
        [minimum, maximum]: [i64; 2],
        count: usize,
    ) -> [Vector; 3] {
        let length = value.length;
        let bits = self.decompose_bits(value, -minimum, maximum.abs_diff(minimum));
        let mut state = vec![
            self.create_constant(1, length),
            self.create_constant(0, length),
            self.create_constant(count as i64, 1),
        ];
        let digit_count = (MAX_TASK_ELEMENT_COUNT / length).clamp(1, MAX_TASK_DIGIT_COUNT);
        for task_bits in bits.rchunks(digit_count * DIGIT_BIT_COUNT) {
            let digit_count = task_bits.len().div_ceil(DIGIT_BIT_COUNT);
            let cost = TaskCost::new(
                MASK_LAYER_COUNT + digit_count * DIGIT_LAYER_COUNT,
                digit_count * DIGIT_VECTOR_COUNT,
            );
            let operands = [&state, task_bits].concat();
            state = self.add_task(&operands, &[length, length, 1], cost, |builder, nodes| {
                let mut selection = Selection {
                    is_active: nodes[0],
                    is_above: nodes[1],
                    remaining_count: nodes[2],
                };
                for (index, digit_bits) in nodes[3..].rchunks(DIGIT_BIT_COUNT).enumerate() {
                    // The products of a digit's bits are opened just before their use, so that they
                    // overlap the latency of many rounds instead of enlarging the first.
                    let round = index * DIGIT_LAYER_COUNT / 2;
                    let delay_bit = |&bit| builder.delay_value(bit, round);
                    let digit_bits: Vec<_> = digit_bits.iter().map(delay_bit).collect();
                    selection = selection.process_digit(builder, &digit_bits);
                }
                vec![
                    selection.is_active,
                    selection.is_above,
                    selection.remaining_count,
                ]
            });
        }
        [state[0], state[1], state[2]]
    }
}

/// The state between two digits.
struct Selection {
    is_active: NodeId,
    is_above: NodeId,
    /// How many of the active elements will be selected; at least one.
    remaining_count: NodeId,
}

impl Selection {
    /// Finds the threshold's next digit from the elements' `bits`, the least significant first.
    fn process_digit(&self, builder: &mut Builder, bits: &[NodeId]) -> Self {
        let length = builder.get_length(self.is_active);
        let (low_bits, high_bits) = bits.split_at(bits.len().min(LOW_BIT_COUNT));
        let (low_radix, high_radix) = (1 << low_bits.len(), 1 << high_bits.len());
        let radix = low_radix * high_radix;

        // `[u][element]`: active with the high half `u`. `[v][element]`: the low half is at least `v`.
        let mut monomials = compute_monomials(builder, high_bits, length);
        for monomial in &mut monomials {
            *monomial = builder.multiply_values(self.is_active, *monomial);
        }
        let high_equals = compute_indicators(builder, &monomials, |half, u| half == u);
        let monomials = compute_monomials(builder, low_bits, length);
        let low_reaches = compute_indicators(builder, &monomials, |half, v| half >= v);

        // Per digit `(u, v)`, the number of active elements that reach it, minus `remaining_count`.
        let transposed =
            builder.gather_strided(low_reaches, 0, &[(length, 1), (low_radix, length)]);
        let equal_counts = multiply_matrix(builder, high_equals, length, transposed);
        let high_counts = builder.sum_axis(high_equals, length, 1);
        let greater_counts = apply_matrix(builder, radix, high_counts, |digit, u| {
            (u > digit / low_radix).into()
        });
        let remaining_counts = builder.gather_strided(self.remaining_count, 0, &[(radix, 0)]);
        let count_bit_count = count_bits(length as u64);
        let bias = 1 << count_bit_count;
        let summands = [
            (1, equal_counts),
            (1, greater_counts),
            (-1, remaining_counts),
        ];
        let surpluses = combine_values(builder, &summands, bias);
        let surpluses = MaskedCounts::open_value(builder, surpluses);
        let threshold_reaches = surpluses.shift_right(builder, count_bit_count);

        // Returns `function(row, digit)` of the threshold's digit, for each of `row_count` rows.
        let mut evaluate_at_threshold = |row_count, function: &dyn Fn(usize, usize) -> i64| {
            apply_matrix(builder, row_count, threshold_reaches, |row, digit| {
                function(row, digit)
                    - digit
                        .checked_sub(1)
                        .map_or(0, |previous| function(row, previous))
            })
        };
        let is_next_digit =
            evaluate_at_threshold(radix + 1, &|next, digit| (next == digit + 1).into());
        let equal_high_weights =
            evaluate_at_threshold(high_radix, &|u, digit| (u == digit / low_radix).into());
        let greater_high_weights =
            evaluate_at_threshold(high_radix, &|u, digit| (u > digit / low_radix).into());
        let get_greater_weight = |v: usize, digit: usize| i64::from(v == digit % low_radix + 1);
        let greater_low_weights = evaluate_at_threshold(low_radix, &get_greater_weight);
        let equal_low_weights = evaluate_at_threshold(low_radix, &|v, digit| {
            i64::from(v == digit % low_radix) - get_greater_weight(v, digit)
        });

        let has_equal_high = multiply_matrix(builder, equal_high_weights, high_radix, high_equals);
        let has_greater_high =
            multiply_matrix(builder, greater_high_weights, high_radix, high_equals);
        let has_equal_low = multiply_matrix(builder, equal_low_weights, low_radix, low_reaches);
        let has_greater_low = multiply_matrix(builder, greater_low_weights, low_radix, low_reaches);
        let is_above = builder.add_values(&[self.is_above, has_greater_high]);
        // The deficit of the digit after the threshold's is what the next digits must supply.
        let deficits = combine_values(builder, &[(-1, surpluses.value)], bias);
        let deficits = builder.concatenate_values(&[deficits, self.remaining_count]);
        Self {
            is_active: builder.multiply_values(has_equal_high, has_equal_low),
            is_above: builder.multiply_and_add(has_equal_high, has_greater_low, is_above),
            remaining_count: multiply_matrix(builder, is_next_digit, radix + 1, deficits),
        }
    }
}

/// Returns `[row][element]`: whether `predicate(half, row)` holds for the element's half digit.
fn compute_indicators(
    builder: &mut Builder,
    monomials: &[NodeId],
    predicate: impl Fn(usize, usize) -> bool,
) -> NodeId {
    let bit_count = monomials.len().ilog2() as usize;
    let compute_row = |row| {
        let coefficients = compute_coefficients(bit_count, |half| predicate(half, row).into());
        let summands: Vec<_> = coefficients
            .into_iter()
            .zip(monomials.iter().copied())
            .collect();
        combine_values(builder, &summands, 0)
    };
    let rows: Vec<_> = (0..monomials.len()).map(compute_row).collect();
    builder.concatenate_values(&rows)
}

/// Returns the product of a public matrix of `row_count` rows and the column vector `value`.
fn apply_matrix(
    builder: &mut Builder,
    row_count: usize,
    value: NodeId,
    get_entry: impl Fn(usize, usize) -> i64,
) -> NodeId {
    let column_count = builder.get_length(value);
    let matrix = create_matrix(builder, row_count, column_count, get_entry);
    multiply_matrix(builder, matrix, column_count, value)
}
