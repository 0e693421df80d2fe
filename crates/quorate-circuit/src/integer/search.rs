//! Finds the n-th set flag of a vector obliviously, by descending through blocks of flags.

use crate::planner::{Planner, Vector};

/// Opened elements per comparison of counts, relative to the two per element of a selected block.
const COMPARISON_COST_RATIO: usize = 50;

/// Fewer blocks per level would save few openings and add rounds.
const MIN_BLOCK_COUNT: usize = 16;

/// One level of several simultaneous searches.
struct Level {
    block_count: usize,
    block_length: usize,
    /// `[search][block]`: whether the block starts at or before the flag that is searched.
    is_reached: Vector,
    /// `[search][block]`: whether the block contains that flag.
    is_chosen: Vector,
    /// Per search, the one-based ordinal of that flag within its block.
    ordinals: Vector,
}

impl Planner {
    /// Returns `flags` with all but the first `count` set flags cleared. `count` is one secret
    /// element from 1 to the number of set flags.
    pub(super) fn keep_first_flags(&mut self, flags: Vector, count: Vector) -> Vector {
        let length = flags.length;
        let rows = self.search_level(flags, length, length.isqrt().max(2), count);
        let (row_count, column_count) = (rows.block_count, rows.block_length);
        let row_flags = self.select_blocks(&rows, flags, length);
        let columns =
            self.search_level(row_flags, column_count, column_count.max(2), rows.ordinals);
        let is_column_reached = self.slice_vector(columns.is_reached, 0..column_count);
        let in_chosen_row = self.multiply_matrices(
            rows.is_chosen,
            is_column_reached,
            [1, row_count, 1, column_count],
        );
        let is_earlier_row = self.combine_vectors(&[(1, rows.is_reached), (-1, rows.is_chosen)], 0);
        let in_earlier_row =
            self.gather_strided(is_earlier_row, 0, &[(row_count, 1), (column_count, 0)]);
        let is_kept = self.combine_vectors(&[(1, in_earlier_row), (1, in_chosen_row)], 0);
        let is_kept = self.slice_vector(is_kept, 0..length);
        self.multiply_vectors(flags, is_kept)
    }

    /// Returns the elements of `values` whose flags are set, and their indices, in the order of the
    /// indices. Exactly `count` flags must be set.
    pub(super) fn compact_flagged(
        &mut self,
        mut flags: Vector,
        mut values: Vector,
        count: usize,
    ) -> [Vector; 2] {
        let mut length = flags.length;
        let mut ordinals = self.create_matrix(count, 1, |search, _| search as i64 + 1);
        let (mut index_summands, mut index_offset) = (Vec::new(), 0);
        while length > 1 {
            let block_count = (length / COMPARISON_COST_RATIO)
                .isqrt()
                .max(MIN_BLOCK_COUNT);
            let level = self.search_level(flags, length, block_count.min(length), ordinals);
            flags = self.select_blocks(&level, flags, length);
            values = self.select_blocks(&level, values, length);
            (length, ordinals) = (level.block_length, level.ordinals);
            index_summands.push((
                length as i64,
                self.sum_axis(level.is_reached, level.block_count, 1),
            ));
            index_offset -= length as i64;
        }
        [values, self.combine_vectors(&index_summands, index_offset)]
    }

    /// Finds the block of the set flag with each of the one-based `ordinals`. `flags` has `length`
    /// elements for all searches together, or for each one. `block_count` must be at least 2.
    fn search_level(
        &mut self,
        flags: Vector,
        length: usize,
        block_count: usize,
        ordinals: Vector,
    ) -> Level {
        let (search_count, row_count) = (ordinals.length, flags.length / length);
        let block_length = length.div_ceil(block_count);
        let flags = self.pad_rows(flags, length, block_count * block_length);
        let counts = self.sum_axis(flags, block_length, 1);
        let is_earlier = self.create_matrix(block_count, block_count, |earlier, block| {
            (earlier < block).into()
        });
        let earlier_counts =
            self.multiply_matrices(counts, is_earlier, [1, row_count, block_count, block_count]);
        let row_stride = if row_count == 1 { 0 } else { block_count };
        let earlier_counts = self.gather_strided(
            earlier_counts,
            0,
            &[(search_count, row_stride), (block_count, 1)],
        );
        let repeated_ordinals =
            self.gather_strided(ordinals, 0, &[(search_count, 1), (block_count, 0)]);
        let later_counts =
            self.combine_vectors(&[(1, repeated_ordinals), (-1, earlier_counts)], -1);
        let is_reached = self.test_non_negative(later_counts, length as u64);

        let axes = [(search_count, block_count), (block_count - 1, 1)];
        let is_next_reached = self.gather_strided(is_reached, 1, &axes);
        let is_next_reached = self.pad_rows(is_next_reached, block_count - 1, block_count);
        let is_chosen = self.combine_vectors(&[(1, is_reached), (-1, is_next_reached)], 0);
        let later_counts =
            self.multiply_matrices(is_chosen, later_counts, [search_count, 1, block_count, 1]);
        let ordinals = self.combine_vectors(&[(1, later_counts)], 1);
        Level {
            block_count,
            block_length,
            is_reached,
            is_chosen,
            ordinals,
        }
    }

    /// Returns `[search][element]`: the chosen block of `data`, which has the layout of the flags.
    fn select_blocks(&mut self, level: &Level, data: Vector, length: usize) -> Vector {
        let (search_count, row_count) = (level.ordinals.length, data.length / length);
        let data = self.pad_rows(data, length, level.block_count * level.block_length);
        let counts = [
            row_count,
            search_count / row_count,
            level.block_count,
            level.block_length,
        ];
        self.multiply_matrices(level.is_chosen, data, counts)
    }

    /// Appends zeros to each row of `length` elements, up to `padded_length`.
    fn pad_rows(&mut self, rows: Vector, length: usize, padded_length: usize) -> Vector {
        let row_count = rows.length / length;
        let columns = self.transpose_matrix(rows, row_count);
        let columns = self.pad_vector(columns, row_count * padded_length);
        self.transpose_matrix(columns, padded_length)
    }
}
