//! The largest elements and the order statistics of each row of a matrix.
//!
//! A few long rows take one radix select each. Otherwise all rows pass together through the [`Network`].

use super::MAX_RANKED_COUNT;
use super::merge_network::Network;
use crate::planner::{Planner, Vector};

/// The most rows that take a radix select, and the most thresholds of all of them. Each has its own vectors.
const MAX_SELECT_COUNT: usize = 64;
const MAX_THRESHOLD_COUNT: usize = 128;

/// Rows up to this length always take the network.
const MAX_SHORT_LENGTH: usize = 32;

// The costs are opened bytes, for about 50 bits.
const ROUND_COST: usize = 1 << 20;
const CONVERSION_COST: usize = 170;
const EXCHANGE_COST: usize = 20;
const EXCHANGE_ROUND_COUNT: usize = 4;
/// A radix select costs this much per element, and per element and threshold.
const SELECT_COST: usize = 1500;
const THRESHOLD_COST: usize = 170;
const SELECT_ROUND_COUNT: usize = 50;

/// A row-major matrix whose elements are within `range`, at most [`super::MAX_DIFFERENCE`] apart.
#[derive(Clone, Copy)]
pub(crate) struct Rows {
    pub values: Vector,
    pub row_length: usize,
    pub range: [i64; 2],
}

impl Rows {
    pub(super) fn count_rows(&self) -> usize {
        self.values.length / self.row_length
    }
}

impl Planner {
    /// Returns `[row][count]`: the largest values in descending order, and with `has_indices` their indices. Of
    /// equal values, the earlier one comes first.
    pub fn sort_largest_in_rows(
        &mut self,
        rows: Rows,
        count: usize,
        has_indices: bool,
    ) -> Vec<Vector> {
        let network = Network {
            rows,
            positions: (0..count).collect(),
            has_indices,
        };
        if count > MAX_RANKED_COUNT || !self.prefers_selects(&network, 1, count * count / 2) {
            return self.run_network(&network);
        }
        let results = Vec::from_iter(self.split_rows(rows).into_iter().map(|row| {
            let ranking = self.rank_largest(row, rows.range, count, false);
            self.sort_ranking(ranking).to_vec()
        }));
        self.concatenate_columns(&results)
    }

    /// Returns `[row][rank]`: the element at each of the `ranks` in ascending order.
    pub fn select_ranks(&mut self, rows: Rows, ranks: &[usize]) -> Vector {
        let length = rows.row_length;
        let descending_ranks = Vec::from_iter(ranks.iter().map(|rank| length - 1 - rank));
        // The network sorts from the end that is nearer to the ranks.
        let is_negated = ranks.iter().max() < descending_ranks.iter().max();
        let mut network = Network {
            rows,
            positions: if is_negated { ranks } else { &descending_ranks }.into(),
            has_indices: false,
        };
        if self.prefers_selects(&network, ranks.len(), 0) {
            let counts = Vec::from_iter(ranks.iter().map(|rank| length - rank));
            let elements = Vec::from_iter(
                (self.split_rows(rows).into_iter())
                    .map(|row| self.select_thresholds(row, rows.range, &counts)),
            );
            return self.concatenate_vectors(&elements);
        }
        if !is_negated {
            return self.run_network(&network)[0];
        }
        network.rows.values = self.combine_vectors(&[(-1, rows.values)], 0);
        network.rows.range = [-rows.range[1], -rows.range[0]];
        let elements = self.run_network(&network)[0];
        self.combine_vectors(&[(-1, elements)], 0)
    }

    /// Returns whether a radix select of `threshold_count` thresholds and `pair_count` comparisons per row should
    /// replace `network`.
    fn prefers_selects(
        &mut self,
        network: &Network,
        threshold_count: usize,
        pair_count: usize,
    ) -> bool {
        let (rows, [level_count, comparison_count]) = (network.rows, network.count_comparisons());
        let network_cost = rows.values.length * CONVERSION_COST
            + comparison_count * EXCHANGE_COST
            + level_count * EXCHANGE_ROUND_COUNT * ROUND_COST;
        let select_cost = rows.values.length * (SELECT_COST + threshold_count * THRESHOLD_COST)
            + rows.count_rows() * pair_count * CONVERSION_COST
            + SELECT_ROUND_COUNT * ROUND_COST;
        rows.row_length > MAX_SHORT_LENGTH
            && rows.count_rows() <= MAX_SELECT_COUNT
            && rows.count_rows() * threshold_count <= MAX_THRESHOLD_COUNT
            && (select_cost <= network_cost || !self.should_convert(comparison_count))
    }

    fn split_rows(&mut self, rows: Rows) -> Vec<Vector> {
        let starts = (0..rows.values.length).step_by(rows.row_length);
        Vec::from_iter(
            starts.map(|start| self.slice_vector(rows.values, start..start + rows.row_length)),
        )
    }
}
