//! The sizes of the sample and of the shuffle, from a model of their opened bytes with PRSS.

use crate::report::filter_first::MAX_SHUFFLED_ROW_COUNT;
use crate::report::filter_first::pivot::Sample;
use crate::report::filter_first::survivors::{PreparedCompaction, SurvivorCounts};
use crate::report::tuning::count_pairs;

/// The limit of the probability of too few survivors, and of that of too many. Either repeats the whole job.
const RETRY_PROBABILITY: f64 = 5e-7;

/// The share of the jobs whose shuffle may take one more round.
const SLOW_SHUFFLE_PROBABILITY: f64 = 0.05;

/// A block of the rows costs a draw as many prepared bits as `2^BLOCK_BIT_COUNT` offsets.
pub(in crate::report::filter_first) const BLOCK_BIT_COUNT: usize = 8;

pub(in crate::report::filter_first) const SAMPLE_SIZES: [usize; 17] = [
    32, 48, 64, 96, 128, 160, 192, 256, 320, 384, 512, 640, 768, 1024, 1536, 2048, 3072,
];

// The costs are prepared bytes. A byte that the due job opens counts twice.
const PAIR_COST: usize = 9;
const DRAW_COST: usize = 700;
const FILTERED_ROW_COST: usize = 55;
/// The four rounds of the filter, the count and the compaction.
const FILTER_ROUNDS_COST: usize = 400_000;

/// Returns the cost of the draws of `sample` and of their pairs.
pub(in crate::report::filter_first) fn estimate_sample_cost(sample: Sample) -> usize {
    let index_bit_count = sample.get_block_size() + (sample.get_block_count() << BLOCK_BIT_COUNT);
    count_pairs(sample.draw_count) * PAIR_COST
        + sample.draw_count * (DRAW_COST + index_bit_count / 8)
}

/// How the greatest rows are found.
#[derive(Clone, Copy, Debug)]
pub(in crate::report::filter_first) struct PreparedShape {
    /// The sample and the number of draws above the pivot, or `None` if all rows are shuffled.
    pub filter: Option<(Sample, usize)>,
    pub counts: SurvivorCounts,
}

impl PreparedShape {
    /// Returns the cheapest shape, or `None` if each shuffles too many rows.
    pub fn new(row_count: usize, top_count: usize) -> Option<Self> {
        let unfiltered = (row_count <= MAX_SHUFFLED_ROW_COUNT).then_some(Self {
            filter: None,
            counts: SurvivorCounts {
                median: row_count,
                typical: row_count,
                capacity: row_count,
            },
        });
        let filtered = (SAMPLE_SIZES
            .into_iter()
            .take_while(|&draw_count| draw_count < row_count / 8))
        .filter_map(|draw_count| Self::with_sample(row_count, top_count, draw_count));
        (unfiltered.into_iter().chain(filtered)).min_by_key(|shape| shape.estimate_cost(row_count))
    }

    fn with_sample(row_count: usize, top_count: usize, draw_count: usize) -> Option<Self> {
        let sample = Sample::new(row_count, draw_count, BLOCK_BIT_COUNT);
        let counts = top_count..=PreparedCompaction::MAX_CAPACITY.min(row_count * 3 / 5);
        let pivot_rank = sample.find_pivot_rank(counts.clone(), RETRY_PROBABILITY)?;
        let bound_count =
            |probability| sample.bound_survivors(pivot_rank, counts.clone(), probability);
        Some(Self {
            filter: Some((sample, pivot_rank)),
            counts: SurvivorCounts {
                capacity: bound_count(RETRY_PROBABILITY)?,
                typical: bound_count(SLOW_SHUFFLE_PROBABILITY)?,
                median: bound_count(0.5)?,
            },
        })
    }

    fn estimate_cost(&self, row_count: usize) -> usize {
        let filter_cost = self.filter.map_or(0, |(sample, _)| {
            estimate_sample_cost(sample) + row_count * FILTERED_ROW_COST + FILTER_ROUNDS_COST
        });
        let SurvivorCounts {
            typical, capacity, ..
        } = self.counts;
        filter_cost + typical * (330 + (typical / 8).min(7 * typical.isqrt())) + 110 * capacity
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the probability that one of `hit_counts` draws are among `row_count` given rows.
    fn sum_masses(sample: Sample, row_count: usize, hit_counts: std::ops::Range<usize>) -> f64 {
        let (probability, draw_count) = (
            row_count as f64 * sample.get_row_probability(),
            sample.draw_count,
        );
        let compute_mass = |count: usize| {
            let binomial: f64 = (0..count)
                .map(|index| ((draw_count - index) as f64 / (index + 1) as f64).ln())
                .sum();
            (binomial
                + count as f64 * probability.ln()
                + (draw_count - count) as f64 * (-probability).ln_1p())
            .exp()
        };
        hit_counts.map(compute_mass).sum()
    }

    #[test]
    fn one_job_in_a_million_at_most_needs_a_second_sample() {
        for row_count in [5000, 9001, 40_000, 65_537, 400_000, 1_000_000, 5_000_000] {
            for top_count in [1, 10, 200, (row_count / 20).min(10_000_000_000 / row_count)] {
                let shape = PreparedShape::new(row_count, top_count).unwrap();
                let (sample, rank) = shape.filter.unwrap();
                let probability = sum_masses(
                    sample,
                    top_count,
                    rank + 1..sample.draw_count.min(rank + 200),
                ) + sum_masses(sample, shape.counts.capacity + 1, 0..rank + 1);
                assert!(
                    (3e-7..1.01e-6).contains(&probability),
                    "{probability}: {shape:?}"
                );
            }
        }
    }
}
