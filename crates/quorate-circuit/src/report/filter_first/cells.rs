//! A shuffle without dealers: each row moves to a secret, uniformly drawn cell of a sparse table.
//!
//! The parties draw more cells than there are rows, and reveal a secret random tag of each drawn cell.
//! The first draws with distinct tags have distinct cells. Given the set of these cells, which is
//! revealed too, their assignment to the rows is uniform.

use std::collections::BTreeSet;
use std::sync::Arc;

use quorate_math::MatrixShape;

use super::shape::{BYTE_COST, GATE_COST, KEY_SIZE_BYTES};
use crate::Builder;
use crate::gadgets::{encode_one_hot, pack_planes, sample_planes};
use crate::integer::multiply_matrix;
use crate::report::keys::KeyTable;
use crate::report::selection::list_set_bits;
use crate::report::variables::{KEY_BITS, VariableArray};
use crate::stage::{NodeId, Term};

/// Equal tags of different cells only waste a draw.
const TAG_SIZE_BYTES: usize = 3;

/// The dimensions of one shuffle.
#[derive(Clone, Copy, Debug)]
pub(super) struct CellShuffle {
    /// The most rows.
    pub capacity: usize,
    draw_count: usize,
    /// The radices of the high and of the low digit of a cell.
    radices: [usize; 2],
}

impl CellShuffle {
    /// Returns a shuffle whose draws have too few distinct tags with probability below 2^-40.
    pub fn new(capacity: usize) -> Self {
        // The margin covers Azuma's bound of 3.73 * sqrt(draw_count), and the collisions of tags.
        let mean_count = capacity + 5 * capacity.isqrt() + 40 + (capacity.pow(2) >> 23);
        let min_cell_count = (mean_count * 4).div_ceil(3).next_power_of_two();
        let iter_candidates = |cell_count: usize| {
            // -ln(1 - x) <= x / sqrt(1 - x).
            let squared_count = (mean_count as u128).pow(2) * cell_count as u128
                / (cell_count - mean_count) as u128;
            (1..cell_count.ilog2()).map(move |low_bit_count| Self {
                capacity,
                draw_count: squared_count.isqrt() as usize + 1,
                radices: [cell_count >> low_bit_count, 1 << low_bit_count],
            })
        };
        (iter_candidates(min_cell_count).chain(iter_candidates(2 * min_cell_count)))
            .min_by_key(Self::estimate_cost)
            .expect("there are at least 64 cells")
    }

    /// Returns the traffic in the units of [`GATE_COST`].
    pub fn estimate_cost(&self) -> usize {
        let [high_radix, low_radix] = self.radices;
        self.draw_count * (high_radix * GATE_COST + low_radix * TAG_SIZE_BYTES * BYTE_COST)
            + self.capacity * low_radix * KEY_SIZE_BYTES * BYTE_COST
            + self.get_cell_count() * 8 * KEY_SIZE_BYTES * GATE_COST
    }

    pub fn get_cell_count(&self) -> usize {
        self.radices[0] * self.radices[1]
    }

    /// Returns the shape of the table that [`Self::scatter_rows`] stores. An empty cell is zero.
    pub fn get_table(&self, key_bit_count: usize) -> KeyTable {
        KeyTable {
            row_count: self.get_cell_count(),
            block_size: 1,
            key_bit_count,
        }
    }

    /// Returns the size of the output of [`Self::draw_cells`].
    pub fn get_tags_size_bytes(&self) -> usize {
        TAG_SIZE_BYTES * self.draw_count
    }

    /// Stores the one-hot digits `[value][draw]` of uniform cells, and reveals their tags `[byte][draw]`.
    pub fn draw_cells(&self, builder: &mut Builder) {
        let draw_count = self.draw_count;
        let [high, low] = [0, 1].map(|digit| {
            let planes = sample_planes(builder, self.radices[digit].ilog2() as usize, draw_count);
            let one_hot = encode_one_hot(builder, &planes);
            let one_hot = builder.open_sum(one_hot);
            builder.store_variable(VariableArray::CellDigits.get_id(digit), one_hot);
            one_hot
        });
        let [high_radix, low_radix] = self.radices;
        let planes = sample_planes(builder, 8, self.get_cell_count() * TAG_SIZE_BYTES);
        let cell_tags = pack_planes(builder, &planes)[0];
        // `[low digit][byte][draw]`.
        let candidates = multiply_matrix(builder, cell_tags, high_radix, high);
        let length = self.get_tags_size_bytes();
        let terms = Vec::from_iter((0..low_radix).map(|value| {
            let axes = [(TAG_SIZE_BYTES, 0), (draw_count, 1)];
            Term::Product(
                builder.gather_strided(candidates, value * length, &[(length, 1)]),
                builder.gather_strided(low, value * draw_count, &axes),
            )
        }));
        let tags = builder.sum_terms(length, terms);
        builder.reveal_value(tags);
    }

    /// Returns the draw of each row, or `None` if too few of the `tags` are distinct.
    pub fn assign_draws(&self, tags: &[u8], row_count: usize) -> Option<Arc<[u32]>> {
        let mut seen_tags = BTreeSet::new();
        let is_first = |&draw: &u32| {
            let bytes = tags.iter().skip(draw as usize).step_by(self.draw_count);
            seen_tags.insert(bytes.fold(0, |tag, &byte| tag << 8 | u32::from(byte)))
        };
        let draws: Arc<[u32]> =
            ((0..self.draw_count as u32).filter(is_first).take(row_count)).collect();
        (draws.len() == row_count).then_some(draws)
    }

    /// Moves the `keys` `[row][byte]` to the cells of `draws`, stores the bits of the table, and reveals
    /// which cells are occupied.
    pub fn scatter_rows(&self, builder: &mut Builder, keys: NodeId, draws: &Arc<[u32]>) {
        let (row_count, draw_count) = (draws.len(), self.draw_count);
        let [high, low] = [0, 1].map(|digit| {
            let radix = self.radices[digit];
            let one_hot =
                builder.read_bits(VariableArray::CellDigits.get_id(digit), radix * draw_count);
            let planes = Vec::from_iter((0..radix).map(|value| {
                let plane = builder.gather_strided(one_hot, value * draw_count, &[(draw_count, 1)]);
                builder.gather_list(plane, draws.clone())
            }));
            builder.concatenate_values(&planes)
        });
        let low = builder.gather_strided(low, 0, &[(row_count, 1), (self.radices[1], row_count)]);
        let shape = MatrixShape {
            batch_count: row_count,
            row_count: self.radices[1],
            inner_count: 1,
            column_count: builder.get_length(keys) / row_count,
        };
        let spread_keys = builder.multiply_matrices(low, keys, shape);
        let table = multiply_matrix(builder, high, row_count, spread_keys);
        let bits = builder.unpack_bytes(table);
        builder.store_variable(KEY_BITS, bits);
        let is_occupied = multiply_matrix(builder, high, row_count, low);
        builder.reveal_value(is_occupied);
    }

    /// Returns the occupied cells, or `None` unless the `output` of [`Self::scatter_rows`] has one per row.
    pub fn list_occupied_cells(&self, output: &[u8], row_count: usize) -> Option<Vec<u32>> {
        list_set_bits(output, self.get_cell_count(), row_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::filter_first::shape::MAX_SHUFFLED_ROW_COUNT;

    /// The count of distinct tags is a martingale with steps in a range of 1.
    #[test]
    fn too_few_distinct_tags_have_a_probability_below_two_to_the_minus_40() {
        for row_count in 1..=MAX_SHUFFLED_ROW_COUNT {
            let shuffle = CellShuffle::new(row_count);
            let count_distinct = |draws: f64, values: f64| values * (1.0 - (-draws / values).exp());
            let draw_count = shuffle.draw_count as f64;
            let mean_count = count_distinct(draw_count, shuffle.get_cell_count() as f64)
                - draw_count.powi(2) / f64::from(2 << (8 * TAG_SIZE_BYTES));
            let deviation = (draw_count * 40.0 * std::f64::consts::LN_2 / 2.0).sqrt();
            assert!(mean_count - deviation >= row_count as f64, "{shuffle:?}");
        }
    }
}
