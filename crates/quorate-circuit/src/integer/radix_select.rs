//! Marks the largest elements of a vector, or finds its order statistics, by an oblivious radix select.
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

/// From this many thresholds on, a digit has only a low half, of this many bits. Its indicators serve all
/// thresholds, each of which then opens two integers per element and digit.
const MIN_SHARING_THRESHOLD_COUNT: usize = 2;
const SHARED_BIT_COUNT: usize = 4;
/// The intermediate vectors of each threshold per digit.
const THRESHOLD_VECTOR_COUNT: usize = 3;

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

    /// Returns, for each of the `counts`, the smallest of the elements that [`Self::mark_largest`] selects.
    pub(super) fn select_thresholds(
        &mut self,
        value: Vector,
        [minimum, maximum]: [i64; 2],
        counts: &[usize],
    ) -> Vector {
        let length = value.length;
        let bits = self.decompose_bits(value, -minimum, maximum.abs_diff(minimum));
        let [ones, zero] =
            [(1, length), (0, 1)].map(|(value, length)| self.create_constant(value, length));
        let mut state = Vec::from_iter(
            (counts.iter()).flat_map(|&count| [ones, self.create_constant(count as i64, 1), zero]),
        );
        let lengths = Vec::from_iter(state.iter().map(|vector| vector.length));
        let widths = match counts.len() < MIN_SHARING_THRESHOLD_COUNT {
            true => [DIGIT_BIT_COUNT, LOW_BIT_COUNT],
            false => [SHARED_BIT_COUNT; 2],
        };
        let vector_count = DIGIT_VECTOR_COUNT + THRESHOLD_VECTOR_COUNT * (counts.len() - 1);
        for (task_bits, cost) in split_tasks(&bits, widths[0], vector_count) {
            let state_count = state.len();
            state = self.add_task(
                &[&state, task_bits].concat(),
                &lengths,
                cost,
                move |builder, nodes| {
                    let is_above = builder.create_constant(0, length);
                    let selections = nodes[..state_count].chunks(3).map(|state| Selection {
                        is_active: state[0],
                        is_above,
                        remaining_count: state[1],
                        threshold: state[2],
                    });
                    let selections = process_digits(
                        builder,
                        selections.collect(),
                        &nodes[state_count..],
                        widths,
                    );
                    Vec::from_iter(selections.iter().flat_map(|selection| {
                        [
                            selection.is_active,
                            selection.remaining_count,
                            selection.threshold,
                        ]
                    }))
                },
            );
        }
        let thresholds =
            self.concatenate_vectors(&Vec::from_iter(state.chunks(3).map(|state| state[2])));
        self.combine_vectors(&[(1, thresholds)], minimum)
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
        for (task_bits, cost) in split_tasks(&bits, DIGIT_BIT_COUNT, DIGIT_VECTOR_COUNT) {
            let operands = [&state, task_bits].concat();
            state = self.add_task(&operands, &[length, length, 1], cost, |builder, nodes| {
                let selection = Selection {
                    is_active: nodes[0],
                    is_above: nodes[1],
                    remaining_count: nodes[2],
                    threshold: builder.create_constant(0, 1),
                };
                let widths = [DIGIT_BIT_COUNT, LOW_BIT_COUNT];
                let selection = &process_digits(builder, vec![selection], &nodes[3..], widths)[0];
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

/// Yields the bits and the cost of each task, the most significant first. A digit has `vector_count` intermediate vectors.
fn split_tasks(
    bits: &[Vector],
    digit_bit_count: usize,
    vector_count: usize,
) -> impl Iterator<Item = (&[Vector], TaskCost)> {
    let element_count = MAX_TASK_ELEMENT_COUNT * DIGIT_VECTOR_COUNT / vector_count;
    let digit_count = (element_count / bits[0].length).clamp(1, MAX_TASK_DIGIT_COUNT);
    bits.rchunks(digit_count * digit_bit_count)
        .map(move |bits| {
            let digit_count = bits.len().div_ceil(digit_bit_count);
            let layer_count = MASK_LAYER_COUNT + digit_count * DIGIT_LAYER_COUNT;
            (bits, TaskCost::new(layer_count, digit_count * vector_count))
        })
}

/// Advances all `selections` over `bits`, the least significant first. The widths are those of a digit and of its low half.
fn process_digits(
    builder: &mut Builder,
    mut selections: Vec<Selection>,
    bits: &[NodeId],
    [digit_bit_count, low_bit_count]: [usize; 2],
) -> Vec<Selection> {
    let length = builder.get_length(bits[0]);
    for (index, bits) in bits.rchunks(digit_bit_count).enumerate() {
        // The products of a digit's bits are opened just before their use, so that they
        // overlap the latency of many rounds instead of enlarging the first.
        let round = index * DIGIT_LAYER_COUNT / 2;
        let bits = Vec::from_iter(bits.iter().map(|&bit| builder.delay_value(bit, round)));
        let (low_bits, high_bits) = bits.split_at(bits.len().min(low_bit_count));
        let [low_monomials, high_monomials] =
            [low_bits, high_bits].map(|bits| compute_monomials(builder, bits, length));
        let low_reaches = compute_indicators(builder, &low_monomials, |half, v| half >= v);
        let axes = [(length, 1), (low_monomials.len(), length)];
        let digit = Digit {
            high_monomials,
            low_reaches,
            transposed_reaches: builder.gather_strided(low_reaches, 0, &axes),
        };
        for selection in &mut selections {
            *selection = selection.process_digit(builder, &digit);
        }
    }
    selections
}

/// One digit of all elements.
struct Digit {
    /// The products of the bits of the high half.
    high_monomials: Vec<NodeId>,
    /// `[v][element]`: the low half is at least `v`.
    low_reaches: NodeId,
    transposed_reaches: NodeId,
}

/// The state between two digits.
struct Selection {
    is_active: NodeId,
    is_above: NodeId,
    /// How many of the active elements will be selected; at least one.
    remaining_count: NodeId,
    /// One element: the digits that have been found.
    threshold: NodeId,
}

impl Selection {
    /// Finds the threshold's next digit.
    fn process_digit(&self, builder: &mut Builder, digit: &Digit) -> Self {
        let (length, low_reaches) = (builder.get_length(self.is_active), digit.low_reaches);
        let (low_radix, high_radix) = (
            builder.get_length(low_reaches) / length,
            digit.high_monomials.len(),
        );
        let radix = low_radix * high_radix;

        // `[u][element]`: active with the high half `u`.
        let monomials = Vec::from_iter(
            (digit.high_monomials.iter())
                .map(|&monomial| builder.multiply_values(self.is_active, monomial)),
        );
        let high_equals = compute_indicators(builder, &monomials, |half, u| half == u);

        // Per digit `(u, v)`, the number of active elements that reach it, minus `remaining_count`.
        let equal_counts = multiply_matrix(builder, high_equals, length, digit.transposed_reaches);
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
        let threshold_digit = evaluate_at_threshold(1, &|_, digit| digit as i64);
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

        let has_equal_high = match high_radix {
            1 => self.is_active,
            _ => multiply_matrix(builder, equal_high_weights, high_radix, high_equals),
        };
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
            threshold: combine_values(
                builder,
                &[(radix as i64, self.threshold), (1, threshold_digit)],
                0,
            ),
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
