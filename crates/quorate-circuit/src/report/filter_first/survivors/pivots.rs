//! The number of comparison stages after the shuffle, and the pairs of each.
//!
//! Each *partition* stage has the same number of pairs. The *sorting* stage then compares all pairs in the
//! buckets that remain.

use crate::report::pairs::PairBatch;
use crate::report::query::Partitions;
use crate::report::tuning::count_pairs;

/// Up to this many pairs are cheaper than a partition before them.
const MIN_COMPARISON_LIMIT: usize = 4096;

/// A further partition must save this many pairs.
const STAGE_COST: usize = 150_000;

/// A comparator has seven batches.
const MAX_PARTITION_COUNT: usize = 5;

/// The sorting stage has masks for this many times the pairs of the mean last bucket.
const LAST_BUCKET_FACTOR: usize = 12;

/// The distribution of the number of rows that are ranked.
#[derive(Clone, Copy, Debug)]
pub(in crate::report) struct SurvivorCounts {
    pub median: usize,
    /// More rows than this take a larger shuffle, of which less is prepared.
    pub typical: usize,
    pub capacity: usize,
}

/// The comparison stages of one job.
#[derive(Clone, Debug)]
pub(super) struct ComparisonPlan {
    median: MeanRun,
    /// Those of the partitions, of the sorting stage, and of a rare stage after it. Each allows one pivot
    /// per bucket.
    pub batches: Vec<PairBatch>,
}

impl ComparisonPlan {
    /// The order of the `sorted_count` greatest rows is needed.
    pub fn new(counts: SurvivorCounts, sorted_count: usize) -> Self {
        let plan_run = |partition_count| MeanRun::new(counts.median, sorted_count, partition_count);
        let median = ((2..=MAX_PARTITION_COUNT).map(plan_run)).fold(plan_run(1), |best, run| {
            std::cmp::min_by_key(best, run, MeanRun::estimate_cost)
        });
        let [typical, largest] =
            [counts.typical, counts.capacity].map(|count| median.with_row_count(count));
        let create_batch = |prepared_count: usize, capacity: usize| PairBatch {
            prepared_count: prepared_count.next_multiple_of(8),
            capacity: (capacity.max(counts.capacity).max(MIN_COMPARISON_LIMIT))
                .min(count_pairs(counts.capacity))
                .max(prepared_count.next_multiple_of(8)),
        };
        let partition = create_batch(
            median.count_partition_pairs(),
            largest.count_partition_pairs(),
        );
        let mut batches = vec![partition; median.partition_count];
        if largest.pivot_count < counts.capacity {
            let size = typical.get_bucket_size();
            let capacity = LAST_BUCKET_FACTOR * count_pairs(size) + sorted_count * size;
            batches.extend([
                create_batch(median.count_sorting_pairs() * 2 / 3, capacity),
                create_batch(0, 0),
            ]);
        }
        Self { median, batches }
    }

    pub fn get_comparison_limit(&self, step: usize, row_count: usize) -> usize {
        match self.batches.get(step) {
            Some(batch) if step < self.median.partition_count => (self
                .median
                .with_row_count(row_count)
                .count_partition_pairs())
            .clamp(batch.prepared_count, batch.capacity),
            Some(batch) => batch.capacity,
            None => row_count.max(MIN_COMPARISON_LIMIT),
        }
    }

    /// Returns one bucket per stage, with about the mean number of pairs.
    pub fn predict_partitions(&self, row_count: usize) -> Vec<Partitions> {
        let run = self.median.with_row_count(row_count);
        let last_size = (2 * run.count_sorting_pairs()).isqrt().min(row_count);
        let sizes = std::iter::repeat_n((row_count, run.pivot_count), run.partition_count);
        let create_partitions = |(size, pivot_count): (usize, usize)| Partitions {
            buckets: vec![(0..size, pivot_count)],
            ..Partitions::list_all_pairs(size)
        };
        (sizes
            .chain([(last_size, last_size)])
            .filter(|&(size, _)| size > 1)
            .map(create_partitions))
        .collect()
    }
}

/// A run in which each bucket has its mean size.
#[derive(Clone, Copy, Debug)]
struct MeanRun {
    row_count: usize,
    sorted_count: usize,
    partition_count: usize,
    /// Of the first partition.
    pivot_count: usize,
}

impl MeanRun {
    /// Returns the run with the cheapest number of pivots.
    fn new(row_count: usize, sorted_count: usize, partition_count: usize) -> Self {
        let create_run = |pivot_count| Self {
            row_count,
            sorted_count,
            partition_count,
            pivot_count,
        };
        ((1..=row_count.min(2 * row_count.isqrt()))
            .map(create_run)
            .min_by_key(Self::estimate_cost))
        .filter(|_| count_pairs(row_count) > MIN_COMPARISON_LIMIT)
        .unwrap_or(create_run(row_count))
    }

    fn with_row_count(&self, row_count: usize) -> Self {
        Self::new(row_count, self.sorted_count, self.partition_count)
    }

    fn count_partition_pairs(&self) -> usize {
        count_pairs(self.row_count) - count_pairs(self.row_count - self.pivot_count)
    }

    /// Returns the mean size of a given row's bucket after the partitions.
    fn get_bucket_size(&self) -> usize {
        (0..self.partition_count).fold(self.row_count, |size, _| {
            let active_count = (size + self.sorted_count).clamp(1, self.row_count);
            let pivot_count = size.min(self.pivot_count * self.row_count / active_count);
            2 * (size - pivot_count) / (pivot_count + 1)
        })
    }

    fn count_sorting_pairs(&self) -> usize {
        let size = self.get_bucket_size();
        (3 * size + 2 * self.sorted_count) * size / 4
    }

    fn estimate_cost(&self) -> usize {
        self.partition_count * (self.count_partition_pairs() + STAGE_COST)
            + self.count_sorting_pairs()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::SliceRandom;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::report::selection::Selection;

    #[test]
    fn no_stage_exceeds_its_batch_and_few_runs_continue_after_the_sorting_stage() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (median, top_count, is_sorted, stage_count) in [
            (60, 60, true, 2),
            (300, 10, false, 2),
            (1250, 200, false, 2),
            (1250, 200, true, 2),
            (2900, 1000, false, 2),
            (6000, 200, false, 3),
            (12_000, 10_000, true, 4),
        ] {
            let (typical, capacity, run_count) =
                (median * 3 / 2, 3 * median, 300.min(400_000 / median));
            let counts = SurvivorCounts {
                median,
                typical,
                capacity,
            };
            let plan = ComparisonPlan::new(counts, top_count * usize::from(is_sorted));
            let mut count_stages = |row_count: usize| {
                let mut keys = Vec::from_iter(0..row_count as u32);
                keys.shuffle(&mut rng);
                let (mut selection, mut step) =
                    (Selection::new(row_count, top_count, is_sorted), 0);
                while !selection.is_finished() {
                    let partitions =
                        selection.limit_partitions(plan.get_comparison_limit(step, row_count));
                    let batch = plan.batches.get(step);
                    assert!(
                        batch.is_none_or(|batch| partitions.count_comparisons() <= batch.capacity)
                    );
                    let results = partitions.evaluate_cleartext(&keys);
                    selection.apply_partitions(&partitions, &results).unwrap();
                    step += 1;
                }
                step
            };
            let row_counts = [top_count, typical, capacity]
                .into_iter()
                .chain(std::iter::repeat_n(median, run_count));
            let long_count = row_counts
                .filter(|&row_count| count_stages(row_count) > stage_count)
                .count();
            assert!(
                long_count <= 2 + run_count / 100,
                "{long_count} of {run_count}: {plan:?}"
            );
        }
    }
}
