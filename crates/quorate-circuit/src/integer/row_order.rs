//! The largest elements and the order statistics of each row of a matrix.
//!
//! A few long rows take one radix select each. Otherwise all rows pass together through a bitonic merge
//! network, whose sorted blocks stop growing once they hold the requested count.

use super::MAX_DIFFERENCE;
use crate::planner::{Planner, Vector};

/// The most radix selects of one operation. Each has its own tasks.
const MAX_SELECT_COUNT: usize = 64;

/// Rows up to this length always take the network.
const MAX_SHORT_LENGTH: usize = 32;

/// A row-major matrix whose elements are within `range`, at most [`MAX_DIFFERENCE`] apart.
#[derive(Clone, Copy)]
pub(crate) struct Rows {
    pub values: Vector,
    pub row_length: usize,
    pub range: [i64; 2],
}

/// The values and their indices, each as `[block][position][row]`.
type Wires = [Vector; 2];

impl Rows {
    fn count_rows(&self) -> usize {
        self.values.length / self.row_length
    }

    fn prefers_selects(&self, selects_per_row: usize) -> bool {
        self.row_length > MAX_SHORT_LENGTH
            && self.count_rows() * selects_per_row <= MAX_SELECT_COUNT
    }
}

impl Planner {
    /// Returns `[row][count]`: the largest values in descending order, and their indices. Of equal
    /// values, the earlier one comes first.
    pub fn sort_largest_in_rows(&mut self, rows: Rows, count: usize) -> [Vector; 2] {
        if !rows.prefers_selects(1) {
            return self.merge_largest(rows, count, true);
        }
        let results = Vec::from_iter(self.split_rows(rows).into_iter().map(|row| {
            let ranking = self.rank_largest(row, rows.range, count, false);
            self.sort_ranking(ranking)
        }));
        [0, 1].map(|column| {
            self.concatenate_vectors(&Vec::from_iter(results.iter().map(|result| result[column])))
        })
    }

    /// Returns `[row][rank]`: the element at each of the `ranks` in ascending order.
    pub fn select_ranks(&mut self, rows: Rows, ranks: &[usize]) -> Vector {
        let length = rows.row_length;
        if rows.prefers_selects(ranks.len()) {
            let mut elements = Vec::new();
            for row in self.split_rows(rows) {
                let select_rank = |rank| self.select_threshold(row, rows.range, length - rank);
                elements.extend(ranks.iter().map(select_rank));
            }
            return self.concatenate_vectors(&elements);
        }
        // The network sorts from the end that is nearer to the ranks.
        let count_sorted = |ranks: &[usize]| ranks.iter().max().map_or(1, |rank| rank + 1);
        let descending_ranks = Vec::from_iter(ranks.iter().map(|rank| length - 1 - rank));
        let [low, high] = rows.range;
        let (sign, range, ranks) = match count_sorted(ranks) < count_sorted(&descending_ranks) {
            true => (-1, [-high, -low], ranks.to_vec()),
            false => (1, [low, high], descending_ranks),
        };
        let values = self.combine_vectors(&[(sign, rows.values)], 0);
        let (count, result_length) = (count_sorted(&ranks), rows.count_rows() * ranks.len());
        let [sorted, _] = self.merge_largest(
            Rows {
                values,
                range,
                ..rows
            },
            count,
            false,
        );
        let elements = self.gather_list(sorted, result_length, move || {
            let ranks = ranks.clone();
            (0..result_length)
                .map(move |index| index / ranks.len() * count + ranks[index % ranks.len()])
        });
        self.combine_vectors(&[(sign, elements)], 0)
    }

    fn split_rows(&mut self, rows: Rows) -> Vec<Vector> {
        let starts = (0..rows.values.length).step_by(rows.row_length);
        Vec::from_iter(
            starts.map(|start| self.slice_vector(rows.values, start..start + rows.row_length)),
        )
    }

    /// Runs the network. Without `is_stable`, the order of equal values is arbitrary.
    fn merge_largest(&mut self, rows: Rows, count: usize, is_stable: bool) -> [Vector; 2] {
        let (length, row_count) = (rows.row_length, rows.count_rows());
        let indices = self.create_matrix(length, 1, |index, _| index as i64);
        let mut wires = [
            self.transpose_matrix(rows.values, row_count),
            self.gather_strided(indices, 0, &[(length, 1), (row_count, 0)]),
        ];
        // The padding loses against every element.
        let padding = [rows.range[0], length as i64];
        let mut block_length = row_count;
        while wires[0].length > block_length {
            let is_growing = block_length < count * row_count;
            let [left, mut right, mut unpaired] = self.pair_blocks(wires, block_length);
            // Blocks of one position are in the order of their indices.
            let is_single = block_length == row_count;
            if !is_single {
                right = right.map(|vector| self.reverse_blocks(vector, block_length, row_count));
            }
            let halves = self.exchange_wires(left, right, rows, is_stable && !is_single);
            wires = match is_growing {
                true => self.interleave_blocks(halves, block_length),
                false => halves[0],
            };
            let mut distance = block_length;
            while distance > row_count {
                distance /= 2;
                let [left, right, _] = self.pair_blocks(wires, distance);
                let halves = self.exchange_wires(left, right, rows, is_stable);
                wires = self.interleave_blocks(halves, distance);
            }
            if unpaired[0].length > 0 {
                if is_growing {
                    let padding = padding.map(|value| self.create_constant(value, block_length));
                    unpaired = self.concatenate_wires([unpaired, padding]);
                }
                wires = self.concatenate_wires([wires, unpaired]);
            }
            block_length <<= usize::from(is_growing);
        }
        wires.map(|vector| self.gather_strided(vector, 0, &[(row_count, 1), (count, row_count)]))
    }

    /// Returns the larger and the smaller of each pair. A tie goes to the lower index with
    /// `compares_indices`, and otherwise to `left`.
    fn exchange_wires(
        &mut self,
        left: Wires,
        right: Wires,
        rows: Rows,
        compares_indices: bool,
    ) -> [Wires; 2] {
        let (span, length) = (
            rows.range[1].abs_diff(rows.range[0]),
            rows.row_length as u64,
        );
        let differences =
            [0, 1].map(|column| self.combine_vectors(&[(1, left[column]), (-1, right[column])], 0));
        let key_span = span.saturating_mul(length + 1).saturating_add(length);
        let is_left_larger = if !compares_indices {
            self.test_non_negative(differences[0], span)
        } else if key_span <= MAX_DIFFERENCE {
            let summands = [(length as i64 + 1, differences[0]), (-1, differences[1])];
            let key_difference = self.combine_vectors(&summands, 0);
            self.test_non_negative(key_difference, key_span)
        } else {
            let is_left_later = self.test_non_negative(differences[1], length);
            self.test_at_least(differences[0], is_left_later, span)
        };
        let changes =
            differences.map(|difference| self.multiply_vectors(is_left_larger, difference));
        [(right, 1), (left, -1)].map(|(base, sign)| {
            [0, 1].map(|column| {
                self.combine_vectors(&[(1, base[column]), (sign, changes[column])], 0)
            })
        })
    }

    /// Returns the first and the second block of each pair, and the unpaired block, which may be empty.
    fn pair_blocks(&mut self, wires: Wires, block_length: usize) -> [Wires; 3] {
        let pair_count = wires[0].length / (2 * block_length);
        let axes = [(pair_count, 2 * block_length), (block_length, 1)];
        let [left, right] = [0, block_length]
            .map(|offset| wires.map(|vector| self.gather_strided(vector, offset, &axes)));
        let unpaired =
            wires.map(|vector| self.slice_vector(vector, 2 * left[0].length..vector.length));
        [left, right, unpaired]
    }

    fn interleave_blocks(&mut self, halves: [Wires; 2], block_length: usize) -> Wires {
        let length = halves[0][0].length;
        let axes = [
            (length / block_length, block_length),
            (2, length),
            (block_length, 1),
        ];
        (self.concatenate_wires(halves)).map(|vector| self.gather_strided(vector, 0, &axes))
    }

    fn concatenate_wires(&mut self, [first, second]: [Wires; 2]) -> Wires {
        [0, 1].map(|column| self.concatenate_vectors(&[first[column], second[column]]))
    }

    fn reverse_blocks(&mut self, vector: Vector, block_length: usize, row_count: usize) -> Vector {
        // The positions per block are a power of two, so an XOR reverses them.
        let mask = block_length / row_count - 1;
        self.gather_list(vector, vector.length, move || {
            (0..vector.length / row_count).flat_map(move |position| {
                let start = (position ^ mask) * row_count;
                start..start + row_count
            })
        })
    }
}
