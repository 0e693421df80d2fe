//! The sizes of the chunks and of their filters. They depend only on the program and the randomness mode.

use std::ops::{Range, RangeInclusive};

use super::are_prepared;
use crate::report::filter_first::compaction::{Compaction, MAX_SLOT_COUNT};
use crate::report::filter_first::pivot::{CANDIDATE_BIT_COUNT, Sample};
use crate::report::filter_first::prepared::{self, PreparedShape};
use crate::report::filter_first::shape::{COMPARISON_COST, SAMPLE_SIZES, Shape};
use crate::report::filter_first::survivors::PreparedCompaction;

/// The most rows of a prepared chunk. Each chunk of a stage can have its own thread.
const MAX_PREPARED_ROW_COUNT: usize = 1 << 18;
/// The same for an unprepared one with PRSS.
const MAX_PRSS_ROW_COUNT: usize = 1 << 19;
/// The same with dealt randomness, where a party also holds the segments of two stages.
const MAX_DEALT_ROW_COUNT: usize = 1 << 16;

/// A list that fits one chunk takes this algorithm only if its specification names it. It then fills the pipeline.
const SHORT_LIST_CHUNK_COUNT: usize = 5;

/// The limit of the probability that any chunk has too few survivors, and of that of too many.
const RETRY_PROBABILITY: f64 = 3e-7;
/// The survivors of all chunks exceed their bound with probability `e^-TAIL_EXPONENT` at most.
const TAIL_EXPONENT: usize = 15;

/// A row of the final selection is stored, compared and compacted, and none of that overlaps other work.
const UNPREPARED_CANDIDATE_COST: usize = 6 * COMPARISON_COST;
/// The same after prepared chunks, in the unit of [`prepared::estimate_sample_cost`].
const PREPARED_CANDIDATE_COST: usize = 300;

/// How a long list is reduced to *candidates*: the survivors of all chunks, followed by zeros.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ChunkShape {
    pub(super) row_count: usize,
    pub(super) chunk_count: usize,
    pub(super) is_dealt: bool,
    pub(super) is_prepared: bool,
    pub(super) sample: Sample,
    /// The number of draws above a chunk's pivot.
    pub(super) pivot_rank: usize,
    /// The most survivors of one chunk.
    pub(super) capacity: usize,
    /// The selection among the candidates.
    pub(super) selection: Shape,
}

impl ChunkShape {
    /// Returns the cheapest shape, or `None` if no filter of a chunk can bound its survivors.
    pub fn new(
        row_count: usize,
        top_count: usize,
        is_sorted: bool,
        is_dealt: bool,
    ) -> Option<Self> {
        let is_prepared = are_prepared(top_count, is_dealt);
        let max_row_count = match is_dealt {
            true => MAX_DEALT_ROW_COUNT,
            false if is_prepared => MAX_PREPARED_ROW_COUNT,
            false => MAX_PRSS_ROW_COUNT,
        };
        let chunk_count = match row_count.div_ceil(max_row_count) {
            ..=1 => SHORT_LIST_CHUNK_COUNT,
            chunk_count => chunk_count,
        };
        let chunk_row_count = row_count.div_ceil(chunk_count);
        let (draw_counts, block_bit_count, max_capacity) = match is_prepared {
            false => (&SAMPLE_SIZES[..], CANDIDATE_BIT_COUNT, MAX_SLOT_COUNT),
            true => (
                &prepared::SAMPLE_SIZES[..],
                prepared::BLOCK_BIT_COUNT,
                PreparedCompaction::MAX_CAPACITY,
            ),
        };
        let counts = top_count..=max_capacity.min(row_count / chunk_count * 3 / 5);
        let bounds = draw_counts.iter().filter_map(|&draw_count| {
            let sample = Sample::new(chunk_row_count, draw_count, block_bit_count);
            Bounds::new(sample, chunk_count, counts.clone())
        });
        let bounds = bounds.min_by_key(|bounds| {
            let (sample, candidate_count) = (bounds.sample, bounds.candidate_count);
            if is_prepared {
                return chunk_count * prepared::estimate_sample_cost(sample)
                    + candidate_count * PREPARED_CANDIDATE_COST;
            }
            let chunk_cost = sample.estimate_cost()
                + Compaction::new(chunk_row_count).estimate_cost(candidate_count / chunk_count);
            chunk_count * chunk_cost + candidate_count * UNPREPARED_CANDIDATE_COST
        })?;
        if is_prepared {
            PreparedShape::new(bounds.candidate_count, top_count)?;
        }
        Some(Self {
            row_count,
            chunk_count,
            is_dealt,
            is_prepared,
            sample: bounds.sample,
            pivot_rank: bounds.pivot_rank,
            capacity: bounds.capacity,
            selection: Shape::new(bounds.candidate_count, top_count, is_sorted)?,
        })
    }

    /// Returns the length of the list that the chunks leave.
    pub fn get_candidate_count(&self) -> usize {
        self.selection.row_count
    }

    /// Returns the rows of `chunks`. The lengths of two chunks differ by one at most.
    pub(super) fn get_rows(&self, chunks: Range<usize>) -> Range<usize> {
        let get_start = |chunk: usize| chunk * self.row_count / self.chunk_count;
        get_start(chunks.start)..get_start(chunks.end)
    }
}

/// A pivot, with the bounds of its survivors in one chunk and in all.
struct Bounds {
    sample: Sample,
    pivot_rank: usize,
    capacity: usize,
    candidate_count: usize,
}

impl Bounds {
    /// Returns `None` unless the survivors of `sample` are almost always within `counts`.
    fn new(sample: Sample, chunk_count: usize, counts: RangeInclusive<usize>) -> Option<Self> {
        let probability = RETRY_PROBABILITY / chunk_count as f64;
        let pivot_rank = sample.find_pivot_rank(counts.clone(), probability)?;
        let capacity = sample.bound_survivors(pivot_rank, counts, probability)?;
        // The share of a chunk between two draws above the pivot is at most an exponential variable divided
        // by `draw_count - pivot_rank`. Bernstein's inequality bounds the sum of those variables.
        let gap_count = chunk_count * (pivot_rank + 1);
        let sum = gap_count + (2 * gap_count * TAIL_EXPONENT).isqrt() + 1 + TAIL_EXPONENT;
        let rate = (sample.draw_count - pivot_rank) as f64 * sample.get_row_probability();
        Some(Self {
            sample,
            pivot_rank,
            capacity,
            candidate_count: ((sum as f64 / rate) as usize).min(chunk_count * capacity),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the probability that at most `pivot_rank` draws hit the top `row_count` rows, all of which
    /// then survive.
    fn compute_survival_probability(filter: ChunkShape, row_count: usize) -> f64 {
        let probability = (row_count as f64 * filter.sample.get_row_probability()).min(1.0);
        let draw_count = filter.sample.draw_count as i32;
        let compute_mass = |count: i32| {
            let factors =
                (0..count).map(|index| f64::from(draw_count - index) / f64::from(index + 1));
            factors.map(|factor| factor * probability).product::<f64>()
                * (1.0 - probability).powi(draw_count - count)
        };
        (0..=filter.pivot_rank as i32).map(compute_mass).sum()
    }

    #[test]
    fn one_job_in_a_million_at_most_needs_other_samples() {
        for (row_count, top_count) in [
            (3000, 20),
            (300_000, 1),
            (1_000_000, 200),
            (5_000_000, 1000),
        ] {
            for is_dealt in [false, true] {
                let shape = ChunkShape::new(row_count, top_count, false, is_dealt).unwrap();
                let survive = |count| compute_survival_probability(shape, count);
                let chunk_probability = 1.0 - survive(top_count) + survive(shape.capacity + 1);
                // The distribution of the sum, with each chunk's survivors rounded up to a multiple of `unit`.
                let unit = shape.capacity.div_ceil(400);
                let masses = Vec::from_iter((0..=400).map(|index: usize| {
                    survive((index * unit + 1).saturating_sub(unit)) - survive(index * unit + 1)
                }));
                let sums = (0..shape.chunk_count).fold(vec![1.0], |sums, _| {
                    let mut next_sums = vec![0.0; sums.len() + masses.len()];
                    for (offset, sum) in sums.iter().enumerate() {
                        (next_sums[offset..].iter_mut().zip(&masses))
                            .for_each(|(next_sum, mass)| *next_sum += sum * mass);
                    }
                    next_sums
                });
                let sum_probability: f64 =
                    sums[shape.get_candidate_count() / unit + 1..].iter().sum();
                let probability = shape.chunk_count as f64 * chunk_probability + sum_probability;
                assert!(
                    (2e-7..1e-6).contains(&probability),
                    "{probability}: {shape:?}"
                );
            }
        }
    }
}
