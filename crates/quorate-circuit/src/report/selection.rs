//! The public state of the selection: which comparisons come next, given the revealed ones.
//!
//! Rows are positions after the shuffle. Their keys are distinct and in uniformly random order, so
//! everything here has the same distribution for all inputs.

use std::ops::Range;

use super::query::Partitions;
use super::tuning::{self, count_pairs};

/// A partial order of the rows: `order` descends, except inside the `buckets`.
#[derive(Clone, Debug)]
pub(super) struct Selection {
    top_count: usize,
    is_sorted: bool,
    order: Vec<u32>,
    /// The unordered ranges of `order` that affect the result.
    buckets: Vec<Range<usize>>,
}

impl Selection {
    /// Starts to find the `top_count` greatest rows, and with `is_sorted` their order too.
    pub fn new(row_count: usize, top_count: usize, is_sorted: bool) -> Self {
        Self::with_rows((0..row_count as u32).collect(), top_count, is_sorted)
    }

    /// Like [`Self::new`], for the rows in `order`.
    pub fn with_rows(order: Vec<u32>, top_count: usize, is_sorted: bool) -> Self {
        let row_count = order.len();
        let mut selection = Self {
            top_count,
            is_sorted,
            order,
            buckets: Vec::new(),
        };
        selection.add_bucket(0..row_count);
        selection
    }

    /// Returns whether the result is known.
    pub fn is_finished(&self) -> bool {
        self.buckets.is_empty()
    }

    /// Returns the selected rows of a finished selection.
    pub fn get_top_rows(&self) -> &[u32] {
        &self.order[..self.top_count]
    }

    /// Returns the partitions with the most pivots per bucket, at least one, that take at most
    /// `max_comparison_count` comparisons.
    pub fn limit_partitions(&self, max_comparison_count: usize) -> Partitions {
        let sizes = || self.buckets.iter().map(Range::len);
        let mut comparison_count = 0;
        let affordable = (1..=sizes().max().unwrap_or(0)).take_while(|&pivot_count| {
            comparison_count += sizes()
                .map(|size| size.saturating_sub(pivot_count))
                .sum::<usize>();
            comparison_count <= max_comparison_count
        });
        let pivot_count = affordable.count().max(1);
        self.list_partitions(sizes().map(|size| size.min(pivot_count)).collect())
    }

    /// Applies the packed results of `partitions` of the current buckets. Returns `None` if `revealed`
    /// has the wrong length.
    pub fn apply_partitions(&mut self, partitions: &Partitions, revealed: &[u8]) -> Option<()> {
        let mut bits = read_bits(revealed, partitions.count_comparisons())?;
        let buckets = std::mem::take(&mut self.buckets);
        for (bucket, &(_, pivot_count)) in buckets.into_iter().zip(&partitions.buckets) {
            let ranks = rank_rows(bucket.len(), pivot_count, &mut bits);
            // A pivot follows the other rows that have as many greater pivots.
            let mut rows: Vec<(usize, bool, u32)> = (0..bucket.len())
                .map(|index| {
                    (
                        ranks[index],
                        index < pivot_count,
                        self.order[bucket.start + index],
                    )
                })
                .collect();
            rows.sort_unstable();
            for (slot, &(_, _, row)) in self.order[bucket.clone()].iter_mut().zip(&rows) {
                *slot = row;
            }
            let mut start = bucket.start;
            for run in rows.chunk_by(|left, right| left.0 == right.0 && !right.1) {
                self.add_bucket(start..start + run.len());
                start += run.len();
            }
        }
        Some(())
    }

    /// Keeps `bucket` if its order affects the result.
    fn add_bucket(&mut self, bucket: Range<usize>) {
        let is_relevant = bucket.len() > 1
            && bucket.start < self.top_count
            && (self.is_sorted || bucket.end > self.top_count);
        if is_relevant {
            self.buckets.push(bucket);
        }
    }

    /// Returns the partitions with the pivots of the cost model.
    pub fn choose_partitions(&self, is_dealt: bool) -> Partitions {
        let measure_bucket = |bucket: &Range<usize>| {
            let top_row_count = bucket.end.min(self.top_count) - bucket.start;
            (bucket.len(), if self.is_sorted { top_row_count } else { 0 })
        };
        let sizes: Vec<_> = self.buckets.iter().map(measure_bucket).collect();
        self.list_partitions(tuning::choose_pivot_counts(&sizes, is_dealt))
    }

    fn list_partitions(&self, pivot_counts: Vec<usize>) -> Partitions {
        let mut partitions = Partitions::default();
        for (bucket, pivot_count) in self.buckets.iter().zip(pivot_counts) {
            let start = partitions.rows.len();
            partitions
                .rows
                .extend_from_slice(&self.order[bucket.clone()]);
            partitions
                .buckets
                .push((start..partitions.rows.len(), pivot_count));
        }
        partitions
    }
}

/// Returns the draws of a sample, the greatest first, from the results of all their pairs. Returns `None`
/// if `revealed` has the wrong length.
pub(super) fn order_draws(sample_size: usize, revealed: &[u8]) -> Option<Vec<usize>> {
    let mut bits = read_bits(revealed, count_pairs(sample_size))?;
    let ranks = rank_rows(sample_size, sample_size, &mut bits);
    let mut draws: Vec<usize> = (0..sample_size).collect();
    draws.sort_by_key(|&draw| ranks[draw]);
    Some(draws)
}

/// Returns, per row, the number of greater pivots, from the results of [`Partitions::list_operands`].
/// Of two equal draws, the later one counts as greater.
fn rank_rows(
    row_count: usize,
    pivot_count: usize,
    bits: &mut impl Iterator<Item = bool>,
) -> Vec<usize> {
    let mut ranks = vec![0; row_count];
    for pivot in 0..pivot_count {
        let mut greater_count = 0;
        for (row, is_pivot_greater) in (pivot + 1..row_count).zip(&mut *bits) {
            ranks[row] += usize::from(is_pivot_greater);
            greater_count += usize::from(!is_pivot_greater & (row < pivot_count));
        }
        ranks[pivot] += greater_count;
    }
    ranks
}

/// Returns the bits of a revealed opening, or `None` if `packed` has the wrong length.
pub(super) fn read_bits(packed: &[u8], bit_count: usize) -> Option<impl Iterator<Item = bool>> {
    let bits = (0..bit_count).map(|index| packed[index / 8] >> (index % 8) & 1 == 1);
    (packed.len() == bit_count.div_ceil(8)).then_some(bits)
}

/// Returns the indices of the ones of [`read_bits`], or `None` unless there are `one_count` of them.
pub(super) fn list_set_bits(packed: &[u8], bit_count: usize, one_count: usize) -> Option<Vec<u32>> {
    let bits = (0..).zip(read_bits(packed, bit_count)?);
    let indices = Vec::from_iter(bits.filter_map(|(index, is_set)| is_set.then_some(index)));
    (indices.len() == one_count).then_some(indices)
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_partitions_select_the_greatest_rows() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..300 {
            let row_count = 1 + (rng.random_range(0..5_000) >> rng.random_range(0..8));
            let (top_count, is_sorted) = (rng.random_range(1..=row_count), rng.random());
            let mut keys = Vec::from_iter(1..=row_count as u32);
            keys.shuffle(&mut rng);
            let mut selection = Selection::new(row_count, top_count, is_sorted);
            while !selection.is_finished() {
                let partitions = selection.choose_partitions(rng.random());
                selection
                    .apply_partitions(&partitions, &partitions.evaluate_cleartext(&keys))
                    .unwrap();
            }
            let mut selected: Vec<u32> = selection
                .get_top_rows()
                .iter()
                .map(|&row| keys[row as usize])
                .collect();
            if !is_sorted {
                selected.sort_unstable_by(|left, right| right.cmp(left));
            }
            assert!(
                selected
                    .into_iter()
                    .eq((1..=row_count as u32).rev().take(top_count))
            );
        }
    }
}
