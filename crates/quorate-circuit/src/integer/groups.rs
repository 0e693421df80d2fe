//! Reduces the top-k of a long vector to that of the maxima of its groups of consecutive elements.
//!
//! The k largest elements lie in the k groups with the largest maxima, also if ties go to the earlier element and
//! to the earlier group.

use super::MAX_RANKED_COUNT;
use crate::planner::{Planner, Vector};

/// A vector whose elements are within `range`, in groups of `group_size`.
#[derive(Clone, Copy)]
pub(crate) struct Groups {
    pub values: Vector,
    pub range: [i64; 2],
    pub group_size: usize,
}

impl Planner {
    /// Returns the elements of `groups` as `[position][group]`. The last group is padded with the least value.
    pub fn arrange_groups(&mut self, groups: Groups) -> Vector {
        let (values, group_count) = (
            groups.values,
            groups.values.length.div_ceil(groups.group_size),
        );
        let padding = self.create_constant(
            groups.range[0],
            group_count * groups.group_size - values.length,
        );
        let padded = self.concatenate_vectors(&[values, padding]);
        self.transpose_matrix(padded, group_count)
    }

    /// Returns as many of the largest values and their indices as there are `top_groups`: the indices of the groups
    /// with the largest maxima.
    pub fn sort_top_groups(&mut self, groups: Groups, top_groups: Vector) -> [Vector; 2] {
        let (count, group_size) = (top_groups.length, groups.group_size);
        let table = self.arrange_groups(groups);
        let group_count = table.length / group_size;
        // The candidates must be in the order of their indices, which breaks their ties.
        let negated = self.combine_vectors(&[(-1, top_groups)], 0);
        let ranking = self.rank_largest(negated, [-(group_count as i64), 0], count, false);
        let [negated, _] = self.sort_ranking(ranking);
        let ascending = self.combine_vectors(&[(-1, negated)], 0);
        let repeated = self.gather_strided(ascending, 0, &[(group_size, 0), (count, 1)]);
        let candidates = self.look_up_elements(table, group_count, repeated);
        let candidates = self.transpose_matrix(candidates, group_size);
        let repeated = self.transpose_matrix(repeated, group_size);
        let positions = self.create_matrix(count, group_size, |_, position| position as i64);
        let indices = self.combine_vectors(&[(group_size as i64, repeated), (1, positions)], 0);

        // Comparing all pairs of a few candidates saves the rounds of a radix select.
        let are_all_ranked = candidates.length <= MAX_RANKED_COUNT;
        let ranked_count = if are_all_ranked {
            candidates.length
        } else {
            count
        };
        let mut ranking = self.rank_largest(candidates, groups.range, ranked_count, false);
        ranking.indices = match are_all_ranked {
            true => indices,
            false => self.look_up_elements(indices, indices.length, ranking.indices),
        };
        (self.sort_ranking(ranking)).map(|column| self.slice_vector(column, 0..count))
    }
}
