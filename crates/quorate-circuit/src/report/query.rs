//! The comparisons of one stage.

use std::ops::Range;

use super::tuning::count_pairs;

/// Buckets of rows, each of which starts with its pivots. A stage reveals whether each pivot is greater than
/// each row after it in its bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Partitions {
    /// The rows of all buckets.
    pub rows: Vec<u32>,
    /// Each bucket's range of `rows`, and its number of pivots.
    pub buckets: Vec<(Range<usize>, usize)>,
}

impl Partitions {
    /// Returns all pairs of the rows below `row_count`.
    pub fn list_all_pairs(row_count: usize) -> Self {
        Self {
            rows: (0..row_count as u32).collect(),
            buckets: vec![(0..row_count, row_count)],
        }
    }

    /// Returns whether every row is a pivot, so that the results sort each bucket.
    pub fn is_sorting(&self) -> bool {
        self.buckets
            .iter()
            .all(|(range, pivot_count)| range.len() == *pivot_count)
    }

    /// Returns the number of results.
    pub fn count_comparisons(&self) -> usize {
        let count_bucket = |(range, pivot_count): &(Range<usize>, usize)| {
            count_pairs(range.len()) - count_pairs(range.len() - pivot_count)
        };
        self.buckets.iter().map(count_bucket).sum()
    }

    /// Returns the left and the right operand of each comparison, as indices into `rows`.
    pub fn list_operands(&self) -> [Vec<u32>; 2] {
        let [mut left, mut right] = [(); 2].map(|()| Vec::with_capacity(self.count_comparisons()));
        for (range, pivot_count) in &self.buckets {
            for pivot in range.start..range.start + pivot_count {
                right.extend(pivot as u32 + 1..range.end as u32);
                left.resize(right.len(), pivot as u32);
            }
        }
        [left, right]
    }

    /// Returns the packed results for cleartext keys of the rows.
    pub fn evaluate_cleartext(&self, keys: &[u32]) -> Vec<u8> {
        let get_key = |index: u32| keys[self.rows[index as usize] as usize];
        let [left, right] = self.list_operands();
        let results = Vec::from_iter(
            left.into_iter()
                .zip(right)
                .map(|(left, right)| get_key(left) > get_key(right)),
        );
        let pack_byte = |bits: &[bool]| {
            bits.iter()
                .rev()
                .fold(0, |byte, &bit| byte << 1 | u8::from(bit))
        };
        results.chunks(8).map(pack_byte).collect()
    }
}
