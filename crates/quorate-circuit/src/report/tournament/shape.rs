//! The sizes of a tournament, from a model of its traffic with dealt randomness.
//!
//! They depend only on the report's parameters. The release of a stored result replays its selection
//! with them, so a change to this model takes a new [`crate::report::TopKAlgorithm`].

use super::cells::CellShuffle;
use super::groups::Groups;
use crate::report::parameters::ReportParameters;
use crate::report::tuning::count_pairs;

/// What a party receives for one product of bits, in half bytes.
pub(super) const GATE_COST: usize = 5;
/// The same for one product of bytes.
pub(super) const BYTE_COST: usize = 12;
pub(super) const COMPARISON_COST: usize = 110 * GATE_COST;
pub(super) const ROUND_COST: usize = 3 << 20;
/// The size of a key of the main job.
pub(super) const KEY_SIZE_BYTES: usize = 10;

/// The time of a shuffle is quadratic in its rows.
pub(in crate::report) const MAX_SHUFFLED_ROW_COUNT: usize = 1 << 16;

const MAX_LEVEL_COUNT: usize = 5;
const MAX_ARITY: usize = 4;

/// The first stages of a selection compare each row with this many pivots, on average. The first pass
/// has no third stage, and so takes one more.
const PIVOT_COUNT: usize = 6;
const PARTITION_STAGE_COUNT: usize = 2;
/// The limit of the later stages, which covers all pairs of 157 rows.
const MIN_COMPARISON_LIMIT: usize = 12 << 10;

/// The passes of a report: one over the maxima of `groups`, if there are any, and one over rows.
#[derive(Clone, Debug)]
pub(in crate::report) struct Shape {
    pub(super) groups: Option<Groups>,
    pub(super) passes: Vec<Pass>,
}

/// A shuffle, and a selection by revealed comparisons of the shuffled keys.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pass {
    pub shuffle: CellShuffle,
    /// The number of selected keys, which include the top k.
    pub selected_count: usize,
    pub is_sorted: bool,
    pub is_last: bool,
}

impl Shape {
    /// Returns the cheapest shape, or `None` if each shuffles over [`MAX_SHUFFLED_ROW_COUNT`] rows.
    pub fn new(parameters: &ReportParameters) -> Option<Self> {
        let mut sequences = vec![Vec::new()];
        let mut index = 0;
        while let Some(arities) = sequences
            .get(index)
            .filter(|arities| arities.len() < MAX_LEVEL_COUNT)
            .cloned()
        {
            let next_arities = arities.last().copied().unwrap_or(2)..=MAX_ARITY;
            sequences.extend(next_arities.map(|arity| [&arities[..], &[arity]].concat()));
            index += 1;
        }
        let is_feasible = |pass: &Pass| pass.shuffle.row_count <= MAX_SHUFFLED_ROW_COUNT;
        (sequences.into_iter())
            .filter_map(|arities| Self::with_arities(parameters, arities))
            .filter(|shape| shape.passes.iter().all(is_feasible))
            .min_by_key(Self::estimate_cost)
    }

    /// Returns the number of rows, padding included.
    pub fn get_row_count(&self) -> usize {
        self.passes[0].shuffle.row_count * self.groups.as_ref().map_or(1, Groups::get_member_count)
    }

    /// Returns `None` if all groups would be selected.
    fn with_arities(parameters: &ReportParameters, arities: Vec<usize>) -> Option<Self> {
        let (mut row_count, top_count) = (
            parameters.counterparty_count,
            parameters.get_result_row_count(),
        );
        let groups = (!arities.is_empty()).then(|| Groups::new(row_count, arities));
        let mut passes = Vec::new();
        if let Some(groups) = &groups {
            // With these spare groups, two stages usually find a pivot at an acceptable rank.
            let selected_count = top_count + groups.group_count / 36;
            if selected_count >= groups.group_count {
                return None;
            }
            passes.push(Pass {
                shuffle: CellShuffle::new(0, groups.group_count),
                selected_count,
                is_sorted: false,
                is_last: false,
            });
            row_count = selected_count * groups.get_member_count();
        }
        passes.push(Pass {
            shuffle: CellShuffle::new(passes.len(), row_count),
            selected_count: top_count,
            is_sorted: parameters.is_sorted_by_parties(),
            is_last: true,
        });
        Some(Self { groups, passes })
    }

    fn estimate_cost(&self) -> usize {
        let group_costs =
            (self.groups.iter()).map(|groups| groups.estimate_cost(self.passes[0].selected_count));
        (self
            .passes
            .iter()
            .map(Pass::estimate_cost)
            .chain(group_costs))
        .sum()
    }
}

impl Pass {
    /// Returns the most comparisons of the zero-based comparison stage `step`.
    pub fn get_comparison_limit(&self, step: usize) -> usize {
        let row_count = self.shuffle.row_count;
        let is_large = step < PARTITION_STAGE_COUNT || self.is_sorted;
        let pivot_count = match is_large {
            true => PIVOT_COUNT + usize::from(!self.is_last),
            false => 1,
        };
        ((pivot_count * row_count).max(MIN_COMPARISON_LIMIT)).min(count_pairs(row_count))
    }

    /// Returns the number of comparison stages that usually suffice, and that are dealt ahead.
    pub fn get_planned_step_count(&self) -> usize {
        let pair_count = count_pairs(self.shuffle.row_count);
        match self.get_comparison_limit(0) == pair_count {
            true => pair_count.min(1),
            false => PARTITION_STAGE_COUNT + usize::from(self.is_last),
        }
    }

    fn estimate_cost(&self) -> usize {
        let step_costs = (0..self.get_planned_step_count())
            .map(|step| self.get_comparison_limit(step) * COMPARISON_COST + 4 * ROUND_COST);
        self.shuffle.estimate_cost() + 3 * ROUND_COST + step_costs.sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::SliceRandom;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::report::query::Query;
    use crate::report::selection::Selection;

    #[test]
    fn the_planned_stages_of_the_main_job_usually_suffice() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for pass in Shape::new(&ReportParameters::new(40_000, 200))
            .unwrap()
            .passes
        {
            let rows = Vec::from_iter(0..pass.shuffle.row_count as u32);
            let (mut keys, mut run_counts) = (rows.clone(), [0; 8]);
            for _ in 0..1000 {
                keys.shuffle(&mut rng);
                let mut selection =
                    Selection::with_rows(rows.clone(), 200..=pass.selected_count, false);
                let mut step = 0;
                while !selection.is_finished() {
                    let partitions = selection.limit_partitions(pass.get_comparison_limit(step));
                    assert!(partitions.count_comparisons() <= pass.get_comparison_limit(step));
                    let results =
                        Query::Partitions(partitions.clone()).evaluate_cleartext(&keys, &[]);
                    selection.apply_partitions(&partitions, &results).unwrap();
                    step += 1;
                }
                run_counts[step] += 1;
            }
            let late_count: usize = run_counts[pass.get_planned_step_count() + 1..].iter().sum();
            assert!(late_count < 60, "runs by stage count: {run_counts:?}");
        }
    }
}
