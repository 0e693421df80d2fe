//! A sample of rows at secret uniform indices, and the comparison of all rows with one of its draws.
//!
//! An index has three digits. A draw past the last row has the total zero, and so ranks below all rows.

use std::ops::RangeInclusive;

use super::shape::{COMPARISON_COST, GATE_COST};
use crate::Builder;
use crate::gadgets::{compare_for_product, count_bits, encode_one_hot, pack_planes, sample_planes};
use crate::integer::multiply_matrix;
use crate::report::keys::{KeyTable, compare_rows};
use crate::report::query::Partitions;
use crate::report::tuning::count_pairs;
use crate::report::variables::{SAMPLE_BITS, SAMPLE_CANDIDATES, SAMPLE_LOW_RESULTS, VariableArray};
use crate::stage::{NodeId, Term};

/// The two low digits select one candidate per value of the high digit. A candidate costs as much as
/// `2^CANDIDATE_BIT_COUNT` values of the low digits.
pub(super) const CANDIDATE_BIT_COUNT: usize = 6;

/// The high digit is a quotient of a random integer with this many further bits, so that it rarely
/// reaches its radix.
const SPARE_BIT_COUNT: usize = 4;

/// A binomial distribution whose first term underflows has a negligible mass up to this rank.
const MAX_PIVOT_RANK: usize = 400;

/// The dimensions of a sample.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub draw_count: usize,
    /// The least significant first.
    pub digits: [Digit; 3],
}

/// A digit whose values below `radix` are equally likely. Otherwise it equals `radix`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Digit {
    radix: usize,
    pub random_bit_count: usize,
}

impl Digit {
    fn get_divisor(self) -> usize {
        (1 << self.random_bit_count) / self.radix
    }

    /// Returns the bits `[row][draw]` of `predicate(row, digit)`, from the one-hot random integers.
    pub fn evaluate_predicate(
        self,
        builder: &mut Builder,
        one_hot: NodeId,
        row_count: usize,
        predicate: impl Fn(usize, usize) -> bool,
    ) -> NodeId {
        let value_count = 1 << self.random_bit_count;
        let entries = (0..row_count * value_count).map(|index| {
            let digit = (index % value_count / self.get_divisor()).min(self.radix);
            u8::from(predicate(index / value_count, digit))
        });
        let matrix = builder.create_literal(entries.collect());
        multiply_matrix(builder, matrix, value_count, one_hot)
    }
}

impl Sample {
    /// A value of the high digit costs as much as `2^block_bit_count` values of the low digits.
    pub fn new(row_count: usize, draw_count: usize, block_bit_count: usize) -> Self {
        let low_bit_count = (count_bits(row_count as u128) + block_bit_count) / 2;
        let create_digit = |bit_count: usize| Digit {
            radix: 1 << bit_count,
            random_bit_count: bit_count,
        };
        let radix = row_count.div_ceil(1 << low_bit_count);
        let digits = [
            create_digit(low_bit_count / 2),
            create_digit(low_bit_count.div_ceil(2)),
            Digit {
                radix,
                random_bit_count: count_bits(radix as u128) + SPARE_BIT_COUNT,
            },
        ];
        Self { draw_count, digits }
    }

    /// Returns the probability that a draw hits a given row.
    pub fn get_row_probability(&self) -> f64 {
        let bit_count: usize = self.digits.iter().map(|digit| digit.random_bit_count).sum();
        self.digits[2].get_divisor() as f64 / (1u64 << bit_count) as f64
    }

    /// Returns the least number of draws above a pivot that leaves fewer survivors than `counts` with
    /// `probability` at most.
    pub fn find_pivot_rank(
        &self,
        counts: RangeInclusive<usize>,
        probability: f64,
    ) -> Option<usize> {
        if counts.start() >= counts.end() {
            return None;
        }
        (self.iter_distribution(*counts.start()).take(MAX_PIVOT_RANK))
            .position(|sum| sum >= 1.0 - probability)
    }

    /// Returns the least of `counts` that the survivors exceed with `probability` at most.
    pub fn bound_survivors(
        &self,
        pivot_rank: usize,
        counts: RangeInclusive<usize>,
        probability: f64,
    ) -> Option<usize> {
        let is_bound = |count: usize| {
            (self.iter_distribution(count + 1).nth(pivot_rank))
                .is_some_and(|sum| sum <= probability)
        };
        let (mut count, mut max_count) = counts.into_inner();
        if !is_bound(max_count) {
            return None;
        }
        while count < max_count {
            let middle = count.midpoint(max_count);
            match is_bound(middle) {
                true => max_count = middle,
                false => count = middle + 1,
            }
        }
        Some(count)
    }

    /// Yields the probability that at most 0, 1, .. draws hit the top `row_count` rows, all of which then survive
    /// a pivot of that rank. It uses only operations that IEEE 754 rounds exactly, so all parties get the same values.
    fn iter_distribution(&self, row_count: usize) -> impl Iterator<Item = f64> {
        let (draw_count, probability) = (
            self.draw_count,
            row_count as f64 * self.get_row_probability(),
        );
        let first_mass =
            (0..=draw_count.ilog2())
                .rev()
                .fold(1.0, |mass, bit| match draw_count >> bit & 1 {
                    0 => mass * mass,
                    _ => mass * mass * (1.0 - probability),
                });
        let odds = probability / (1.0 - probability);
        (0..draw_count).scan((0.0, first_mass), move |(sum, mass), count| {
            *sum += *mass;
            *mass *= odds * (draw_count - count) as f64 / (count + 1) as f64;
            Some(*sum)
        })
    }

    /// Returns the traffic of the draws and of their order, in the units of [`GATE_COST`].
    pub fn estimate_cost(&self) -> usize {
        let gate_count = self.get_block_size() + (self.digits[2].radix << CANDIDATE_BIT_COUNT);
        self.draw_count * gate_count * GATE_COST + count_pairs(self.draw_count) * COMPARISON_COST
    }

    /// Draws the indices and compares them. One layer after the bit planes of the `totals`, it stores
    /// those that match the low digits.
    pub fn draw_candidates(&self, builder: &mut Builder, totals: &[NodeId]) {
        let draw_count = self.draw_count;
        let planes =
            (self.digits).map(|digit| sample_planes(builder, digit.random_bit_count, draw_count));
        let mut complemented_bits = Vec::new();
        for (index, digit) in self.digits.into_iter().enumerate() {
            let one_hot = encode_one_hot(builder, &planes[index]);
            let reaches =
                digit.evaluate_predicate(builder, one_hot, digit.radix + 1, |bound, value| {
                    value >= bound
                });
            builder.store_variable(VariableArray::SampleDigits.get_id(index), reaches);
            let bit_count = count_bits(digit.radix as u128).min(digit.random_bit_count);
            complemented_bits.extend((0..bit_count).map(|bit| {
                digit.evaluate_predicate(builder, one_hot, 1, |_, value| value >> bit & 1 == 0)
            }));
        }
        let pairs = Partitions::list_all_pairs(draw_count);
        let low_results = compare_rows(builder, &complemented_bits, &pairs, None);
        builder.store_variable(SAMPLE_LOW_RESULTS, low_results);

        let padded_count = self.digits[2].radix * self.get_block_size();
        let padding = builder.create_constant(0, padded_count - builder.get_length(totals[0]));
        let parts = (pack_planes(builder, totals).into_iter()).flat_map(|plane| [plane, padding]);
        let bytes = builder.concatenate_values(&Vec::from_iter(parts));
        let selector = encode_one_hot(builder, &planes[..2].concat());
        // `[byte][high digit][draw]`.
        let candidates = multiply_matrix(builder, bytes, self.get_block_size(), selector);
        let candidates = builder.unpack_bytes(candidates);
        builder.store_variable(SAMPLE_CANDIDATES, candidates);
    }

    /// Keeps the variables of [`Self::draw_candidates`] for a later stage.
    pub fn retain_candidates(&self, builder: &mut Builder) {
        self.retain_digits(builder);
        builder.retain_variable(SAMPLE_LOW_RESULTS);
        builder.retain_variable(SAMPLE_CANDIDATES);
    }

    /// Keeps the variables of [`Self::reveal_order`] for a later stage.
    pub fn retain_draws(&self, builder: &mut Builder) {
        self.retain_digits(builder);
        builder.retain_variable(SAMPLE_BITS);
    }

    fn retain_digits(&self, builder: &mut Builder) {
        for index in 0..self.digits.len() {
            builder.retain_variable(VariableArray::SampleDigits.get_id(index));
        }
    }

    /// Returns the size of the output of [`Self::reveal_order`].
    pub fn get_order_size_bytes(&self) -> usize {
        count_pairs(self.draw_count).div_ceil(8)
    }

    /// Completes the draws of the previous stage, and reveals the results of all their pairs.
    pub fn reveal_order(&self, builder: &mut Builder, total_bit_count: usize) {
        let (draw_count, table) = (self.draw_count, self.get_table(total_bit_count));
        let (radix, size_bytes) = (self.digits[2].radix, table.get_key_size_bytes());
        let candidates = builder.read_bits(SAMPLE_CANDIDATES, radix * table.get_length());
        let reaches = self.read_digit(builder, 2);
        let bounds = [0, draw_count]
            .map(|offset| builder.gather_strided(reaches, offset, &[(radix * draw_count, 1)]));
        let one_hot = builder.add_values(&bounds);
        let one_hot = builder.gather_strided(one_hot, 0, &[(radix * draw_count, 1), (8, 0)]);
        let length = 8 * draw_count;
        let terms = Vec::from_iter((0..radix).map(|value| {
            let [left, right] =
                [(candidates, radix * length), (one_hot, 0)].map(|(bits, stride)| {
                    builder.gather_strided(
                        bits,
                        value * length,
                        &[(size_bytes, stride), (length, 1)],
                    )
                });
            Term::Product(left, right)
        }));
        let totals = builder.sum_terms(table.get_length(), terms);
        let totals = builder.open_sum(totals);
        builder.store_variable(SAMPLE_BITS, totals);
        self.retain_digits(builder);

        let planes = table.load_all_rows(builder, totals);
        let low_results = builder.read_bits(SAMPLE_LOW_RESULTS, count_pairs(draw_count));
        let pairs = Partitions::list_all_pairs(draw_count);
        let results = compare_rows(builder, &planes, &pairs, Some(low_results));
        builder.reveal_value(results);
    }

    /// Returns whether each row ranks above `draw`, in the stage after [`Self::reveal_order`].
    ///
    /// The index of a row is public, so each of its digits takes one position in the comparison.
    pub fn flag_greater_rows(
        &self,
        builder: &mut Builder,
        totals: &[NodeId],
        draw: usize,
    ) -> NodeId {
        let (row_count, table) = (builder.get_length(totals[0]), self.get_table(totals.len()));
        let (mut rows, mut pivot, mut weight) = (Vec::new(), Vec::new(), 1);
        for (index, Digit { radix, .. }) in self.digits.into_iter().enumerate() {
            let reaches = self.read_digit(builder, index);
            let axes = [
                (row_count.div_ceil(radix * weight), 0),
                (radix, self.draw_count),
                (weight, 0),
            ];
            let [reaches_row, exceeds_row] = [draw, self.draw_count + draw].map(|offset| {
                let padded = builder.gather_strided(reaches, offset, &axes);
                builder.gather_strided(padded, 0, &[(row_count, 1)])
            });
            rows.push(exceeds_row);
            pivot.push(builder.complement_bits(reaches_row));
            weight *= radix;
        }
        let sample_bits = builder.read_bits(SAMPLE_BITS, table.get_length());
        rows.extend(totals);
        pivot.extend(table.broadcast_row(builder, sample_bits, draw, row_count));
        compare_for_product(builder, &rows[1..], &pivot[1..], rows[0])
    }

    pub fn get_block_count(&self) -> usize {
        self.digits[2].radix
    }

    /// Returns the number of rows with one value of the high digit.
    pub fn get_block_size(&self) -> usize {
        self.digits[0].radix * self.digits[1].radix
    }

    fn get_table(&self, total_bit_count: usize) -> KeyTable {
        KeyTable {
            row_count: self.draw_count,
            block_size: self.draw_count,
            key_bit_count: total_bit_count,
        }
    }

    /// Returns the bits `[bound][draw]`: whether the digit reaches each bound up to its radix.
    fn read_digit(&self, builder: &mut Builder, index: usize) -> NodeId {
        let length = (self.digits[index].radix + 1) * self.draw_count;
        builder.read_bits(VariableArray::SampleDigits.get_id(index), length)
    }
}
