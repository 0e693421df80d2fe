//! The sizes of the filter and of the selection, from a model of their traffic with dealt randomness.
//!
//! They depend only on the program.

use super::cells::CellShuffle;
use super::compaction::{Compaction, MAX_SLOT_COUNT};
use super::pivot::{CANDIDATE_BIT_COUNT, Sample};
use crate::report::tuning::count_pairs;

/// What a party receives for one product of bits, in half bytes.
pub(super) const GATE_COST: usize = 5;
/// The same for one product of bytes.
pub(super) const BYTE_COST: usize = 12;
pub(super) const COMPARISON_COST: usize = 90 * GATE_COST;
const ROUND_COST: usize = 4 << 20;
/// The size of a key of the main job.
pub(super) const KEY_SIZE_BYTES: usize = 10;

/// The time of a shuffle is quadratic in its rows.
pub(crate) const MAX_SHUFFLED_ROW_COUNT: usize = 1 << 16;

/// The rounds of the sample, the filter and the compaction.
const FILTER_ROUND_COUNT: usize = 10;
pub(super) const SAMPLE_SIZES: [usize; 10] = [64, 96, 128, 160, 192, 224, 256, 384, 512, 768];
/// The limit of the probability of too few survivors, and of that of too many.
const RESAMPLING_PROBABILITY: f64 = 0.002;

/// The first two stages of a selection compare each row with at least this many pivots, on average.
const PIVOT_COUNT: usize = 6;
/// In a list of up to [`MAX_SHORT_ROW_COUNT`] rows, the first stage takes enough pivots that the second
/// can usually compare all pairs that remain.
const SHORT_PIVOT_COUNT: usize = 12;
const MAX_SHORT_ROW_COUNT: usize = 4096;
/// The least limit of the first two stages, which covers all pairs of 157 rows.
const MIN_COMPARISON_LIMIT: usize = 12 << 10;

/// How the `top_count` greatest of `row_count` rows are found.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shape {
    pub(super) row_count: usize,
    pub(super) top_count: usize,
    /// `None` if all rows are shuffled.
    pub(super) filter: Option<Filter>,
    pub(super) shuffle: CellShuffle,
    pub(super) is_sorted: bool,
}

/// The *survivors* of a filter are the rows above the draw with `pivot_rank` in the sample.
#[derive(Clone, Copy, Debug)]
pub(super) struct Filter {
    pub sample: Sample,
    /// The number of greater draws.
    pub pivot_rank: usize,
    pub compaction: Compaction,
}

impl Shape {
    /// Returns the cheapest shape, or `None` if each shuffles over [`MAX_SHUFFLED_ROW_COUNT`] rows.
    pub fn new(row_count: usize, top_count: usize, is_sorted: bool) -> Option<Self> {
        let unfiltered = (row_count <= MAX_SHUFFLED_ROW_COUNT).then(|| Self {
            row_count,
            top_count,
            filter: None,
            shuffle: CellShuffle::new(row_count),
            is_sorted,
        });
        let filtered = SAMPLE_SIZES
            .map(|draw_count| Self::with_sample(row_count, top_count, is_sorted, draw_count));
        ([unfiltered].into_iter().chain(filtered).flatten()).min_by_key(Self::estimate_cost)
    }

    /// Returns whether the list is so short that its selection usually ends with all pairs in the second
    /// stage.
    pub(super) fn is_short(&self) -> bool {
        self.shuffle.capacity <= MAX_SHORT_ROW_COUNT
    }

    /// Returns the most comparisons of the zero-based comparison stage `step`.
    pub(super) fn get_comparison_limit(&self, step: usize) -> usize {
        let row_count = self.shuffle.capacity;
        let limit = match step {
            0 if self.is_short() => (SHORT_PIVOT_COUNT * row_count).max(MIN_COMPARISON_LIMIT),
            2.. if !self.is_sorted => row_count.max(MIN_COMPARISON_LIMIT / 4),
            _ => (PIVOT_COUNT * row_count).max(MIN_COMPARISON_LIMIT),
        };
        limit.min(count_pairs(row_count))
    }

    /// Returns the number of stages, from the conversion on, that are dealt ahead.
    pub fn count_planned_stages(&self) -> usize {
        2 + 2 * usize::from(self.filter.is_some()) + self.get_planned_step_count()
    }

    /// Returns the number of comparison stages that are dealt ahead.
    pub(super) fn get_planned_step_count(&self) -> usize {
        let pair_count = count_pairs(self.shuffle.capacity);
        match self.get_comparison_limit(0) == pair_count {
            true => pair_count.min(1),
            false => 3,
        }
    }

    /// Returns `None` if a sample of `draw_count` rows cannot bound the survivors.
    fn with_sample(
        row_count: usize,
        top_count: usize,
        is_sorted: bool,
        draw_count: usize,
    ) -> Option<Self> {
        let sample = Sample::new(row_count, draw_count, CANDIDATE_BIT_COUNT);
        let counts = top_count..=MAX_SLOT_COUNT.min(row_count * 3 / 5);
        let pivot_rank = sample.find_pivot_rank(counts.clone(), RESAMPLING_PROBABILITY)?;
        let capacity = sample.bound_survivors(pivot_rank, counts, RESAMPLING_PROBABILITY)?;
        Some(Self {
            row_count,
            top_count,
            filter: Some(Filter {
                sample,
                pivot_rank,
                compaction: Compaction::new(row_count),
            }),
            shuffle: CellShuffle::new(capacity),
            is_sorted,
        })
    }

    fn estimate_cost(&self) -> usize {
        let filter_cost = self.filter.map_or(0, |filter| {
            filter.sample.estimate_cost()
                + filter.compaction.get_row_count() * COMPARISON_COST
                + filter.compaction.estimate_cost(self.shuffle.capacity)
                + FILTER_ROUND_COUNT * ROUND_COST
        });
        let step_costs = (0..self.get_planned_step_count())
            .map(|step| self.get_comparison_limit(step) * COMPARISON_COST + 4 * ROUND_COST);
        filter_cost + self.shuffle.estimate_cost() + step_costs.sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::report::selection::Selection;

    fn draw_survivor_count(shape: Shape, rng: &mut ChaCha8Rng) -> usize {
        let filter = shape.filter.unwrap();
        let draw_rank = |_| (rng.random::<f64>() / filter.sample.get_row_probability()) as usize;
        let mut ranks = Vec::from_iter((0..filter.sample.draw_count).map(draw_rank));
        *ranks.select_nth_unstable(filter.pivot_rank).1
    }

    #[test]
    fn a_second_sample_is_rare() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (row_count, top_count) in [(9001, 1), (40_000, 200), (40_000, 5000), (900_000, 200)] {
            let shape = Shape::new(row_count, top_count, false).unwrap();
            let counts = (0..10_000).map(|_| draw_survivor_count(shape, &mut rng));
            let usable_counts = top_count..=shape.shuffle.capacity;
            let count = counts
                .filter(|count| !usable_counts.contains(count))
                .count();
            assert!((5..65).contains(&count), "{count} of 10,000: {shape:?}");
        }
    }

    #[test]
    fn the_main_job_usually_ends_with_all_pairs_in_its_second_comparison_stage() {
        let shape = Shape::new(40_000, 200, false).unwrap();
        let (mut rng, mut run_counts) = (ChaCha8Rng::seed_from_u64(1), [0; 8]);
        for _ in 0..2000 {
            let row_count = draw_survivor_count(shape, &mut rng).clamp(200, shape.shuffle.capacity);
            let mut keys = Vec::from_iter(0..row_count as u32);
            keys.shuffle(&mut rng);
            let (mut selection, mut step) = (Selection::new(row_count, 200, false), 0);
            while !selection.is_finished() {
                let partitions = selection.limit_partitions(shape.get_comparison_limit(step));
                assert!(partitions.count_comparisons() <= shape.get_comparison_limit(step));
                let results = partitions.evaluate_cleartext(&keys);
                selection.apply_partitions(&partitions, &results).unwrap();
                step += 1;
            }
            run_counts[step] += 1;
        }
        assert!(
            run_counts[3] < 200 && run_counts[4..].iter().sum::<usize>() < 10,
            "runs by stage count: {run_counts:?}"
        );
    }
}
