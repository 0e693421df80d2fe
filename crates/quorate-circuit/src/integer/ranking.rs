//! Extracts the largest elements of a vector, with their indices and their order.

use crate::planner::{Planner, Vector};

/// The most elements that are put in order. All pairs of them are compared.
pub(crate) const MAX_RANKED_COUNT: usize = 1024;

/// The largest elements of a vector, in the order of their indices.
#[derive(Clone, Copy)]
pub(crate) struct Ranking {
    pub values: Vector,
    pub indices: Vector,
    /// Zero for the largest element. Of equal elements, the earlier one has the lower rank.
    pub ranks: Vector,
}

impl Planner {
    /// Returns the `count` largest elements of `value`. `count` must be from 1 to the length, and
    /// the elements within `range`. They are at most [`super::MAX_DIFFERENCE`] apart or, with
    /// `compares_signs`, at most that far from zero.
    pub fn rank_largest(
        &mut self,
        value: Vector,
        range: [i64; 2],
        count: usize,
        compares_signs: bool,
    ) -> Ranking {
        let [values, indices] = if count == value.length {
            [value, self.create_matrix(count, 1, |index, _| index as i64)]
        } else {
            let flags = self.mark_largest(value, range, count);
            self.compact_flagged(flags, value, count)
        };
        let ranks = if compares_signs {
            let magnitude = range[0].unsigned_abs().max(range[1].unsigned_abs());
            let signs = self.test_non_negative(values, magnitude);
            self.compute_ranks(values, magnitude, Some(signs))
        } else {
            self.compute_ranks(values, range[1].abs_diff(range[0]), None)
        };
        Ranking {
            values,
            indices,
            ranks,
        }
    }

    /// Returns the values and the indices of `ranking` in the order of the ranks.
    pub fn sort_ranking(&mut self, ranking: Ranking) -> [Vector; 2] {
        let count = ranking.ranks.length;
        let ones = self.create_constant(1, count);
        let bits = self.decompose_bits(ranking.ranks, 0, count as u64 - 1);
        let has_rank = self.encode_one_hot(ones, &bits);
        let permutation = self.slice_vector(has_rank, 0..count * count);
        [ranking.values, ranking.indices]
            .map(|column| self.multiply_matrices(permutation, column, [1, count, count, 1]))
    }

    /// Returns `length` flags, of which those at the distinct `indices` are set.
    pub fn mark_indices(&mut self, indices: Vector, length: usize) -> Vector {
        let [(low, low_radix), (high, high_radix)] = self.encode_digits(indices, length);
        let low = self.transpose_matrix(low, low_radix);
        let flags = self.multiply_matrices(high, low, [1, high_radix, indices.length, low_radix]);
        self.slice_vector(flags, 0..length)
    }

    /// Returns `[row][count]`: the elements of each row of `table` at that row's secret `indices`, which
    /// must be below `row_length`.
    ///
    /// A row is a grid. The high digit of an index selects a line of it, and the low digit an element.
    pub fn look_up_elements(
        &mut self,
        table: Vector,
        row_length: usize,
        indices: Vector,
    ) -> Vector {
        let row_count = table.length / row_length;
        let [(low, low_radix), (high, high_radix)] = (self.encode_digits(indices, row_length))
            .map(|(flags, radix)| (self.transpose_matrix(flags, radix), radix));
        let columns = self.transpose_matrix(table, row_count);
        let columns = self.pad_vector(columns, high_radix * low_radix * row_count);
        let grids = self.transpose_matrix(columns, high_radix * low_radix);
        let counts = [row_count, indices.length / row_count, high_radix, low_radix];
        let lines = self.multiply_matrices(high, grids, counts);
        self.multiply_matrices(lines, low, [indices.length, 1, low_radix, 1])
    }

    /// Returns the one-hot form and the radix of the low and of the high digit of `indices` below `length`.
    fn encode_digits(&mut self, indices: Vector, length: usize) -> [(Vector, usize); 2] {
        let ones = self.create_constant(1, indices.length);
        let bits = self.decompose_bits(indices, 0, length as u64 - 1);
        let digits: [_; 2] = bits.split_at(bits.len() / 2).into();
        digits.map(|bits| (self.encode_one_hot(ones, bits), 1 << bits.len()))
    }

    /// Returns `[value][element]`: whether the element with these `bits` has that value. `ones` has a 1
    /// for each element.
    fn encode_one_hot(&mut self, ones: Vector, bits: &[Vector]) -> Vector {
        bits.iter().fold(ones, |has_value, &bit| {
            let axes = [(has_value.length / ones.length, 0), (ones.length, 1)];
            let bits = self.gather_strided(bit, 0, &axes);
            let with_bit = self.multiply_vectors(has_value, bits);
            let without_bit = self.combine_vectors(&[(1, has_value), (-1, with_bit)], 0);
            self.concatenate_vectors(&[without_bit, with_bit])
        })
    }

    /// With `signs`, which are 1 for the non-negative values, `max_difference` bounds only pairs of one sign.
    fn compute_ranks(
        &mut self,
        values: Vector,
        max_difference: u64,
        signs: Option<Vector>,
    ) -> Vector {
        let count = values.length;
        let zero = self.create_constant(0, 1);
        if count == 1 {
            return zero;
        }
        let get_pair_index = |earlier: usize, later: usize| later * (later - 1) / 2 + earlier;
        let pair_count = get_pair_index(0, count);
        let gather_pairs = |planner: &mut Self, elements| {
            let earlier = planner.gather_list(elements, pair_count, move || {
                (1..count).flat_map(|later| 0..later)
            });
            let later = planner.gather_list(elements, pair_count, move || {
                (1..count).flat_map(|later| std::iter::repeat_n(later, later))
            });
            (earlier, later)
        };
        let (earlier, later) = gather_pairs(self, values);
        let mut earlier_wins = self.test_at_least(earlier, later, max_difference);
        if let Some(signs) = signs {
            // If the signs differ, the earlier one's replaces the comparison, which may have wrapped around.
            let (earlier, later) = gather_pairs(self, signs);
            let difference = self.combine_vectors(&[(1, earlier), (-1, later)], 0);
            let is_different = self.multiply_vectors(difference, difference);
            let correction = self.combine_vectors(&[(1, earlier), (-1, earlier_wins)], 0);
            let correction = self.multiply_vectors(is_different, correction);
            earlier_wins = self.combine_vectors(&[(1, earlier_wins), (1, correction)], 0);
        }
        let later_wins = self.combine_vectors(&[(-1, earlier_wins)], 1);
        let outcomes = self.concatenate_vectors(&[earlier_wins, later_wins, zero]);
        // `[rival][element]`: whether the rival precedes the element.
        let rival_wins = self.gather_list(outcomes, count * count, move || {
            (0..count * count).map(move |entry| {
                let (rival, element) = (entry / count, entry % count);
                match rival.cmp(&element) {
                    std::cmp::Ordering::Less => get_pair_index(rival, element),
                    std::cmp::Ordering::Greater => pair_count + get_pair_index(element, rival),
                    std::cmp::Ordering::Equal => 2 * pair_count,
                }
            })
        });
        self.sum_axis(rival_wins, count, count)
    }
}
