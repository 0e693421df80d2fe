//! The cost model that chooses the network and the pivots of a shuffle of all rows.
//!
//! Costs are counted in comparisons. `journal/top-k.md` has the simulations.

use super::clos::ClosNetwork;

/// The cost of the four rounds of one more comparison stage.
const STAGE_COST: usize = 100_000;

/// The limit of a stage's comparisons, unless `MIN_PIVOT_COUNT` pivots per bucket exceed it. A dealt
/// segment takes 100 bytes per comparison, and a party holds several, with a margin.
const MAX_PRSS_COMPARISON_COUNT: usize = 1_000_000;
const MAX_DEALT_COMPARISON_COUNT: usize = 400_000;

/// A network whose matrices exceed this size per bank is chosen only if every network's do.
const MAX_MATRIX_BYTES: u64 = 32 << 20;

const MIN_PIVOT_COUNT: usize = 3;

/// Returns the network with the lowest cost, in bytes that a party transfers at n=11.
pub(super) fn choose_network(row_count: usize) -> ClosNetwork {
    // Four permutations of 9-byte keys in coded form, and two rounds.
    let stage_cost = 103 * row_count as u64 + 2_000_000;
    // Inputs travel before the job is due, so only the expansion of four of them counts.
    let estimate_cost = |network: &ClosNetwork| {
        let input_bytes = network.get_matrix_bit_count() / 8;
        let cost = network.get_stage_count() as u64 * stage_cost + 5 * input_bytes;
        (input_bytes > MAX_MATRIX_BYTES, cost)
    };
    let [first, others @ ..] =
        ClosNetwork::STAGE_COUNTS.map(|count| ClosNetwork::new(row_count, count));
    others.into_iter().fold(first, |best, network| {
        std::cmp::min_by_key(best, network, estimate_cost)
    })
}

pub(super) fn count_pairs(row_count: usize) -> usize {
    row_count * row_count.saturating_sub(1) / 2
}

/// Returns the pivot count that minimizes the cost of a partition of `row_count` rows followed by
/// all pairs of one bucket, whose expected number is `3 * (row_count / pivot_count)^2`.
fn find_partition_size(row_count: usize) -> usize {
    (1..)
        .find(|count| count * count * count >= 6 * row_count)
        .unwrap_or(1)
}

/// Returns the pivot count of each bucket, given as `(row count, rows that must be ordered)`.
/// A bucket whose rows are all pivots is sorted by one stage.
pub(super) fn choose_pivot_counts(buckets: &[(usize, usize)], is_dealt: bool) -> Vec<usize> {
    let max_comparison_count = match is_dealt {
        true => MAX_DEALT_COMPARISON_COUNT,
        false => MAX_PRSS_COMPARISON_COUNT,
    };
    let total_row_count: usize = buckets.iter().map(|&(row_count, _)| row_count).sum();
    let max_pivot_count = (max_comparison_count / total_row_count.max(1)).max(MIN_PIVOT_COUNT);
    let (mut pair_count, mut partition_cost) = (0, STAGE_COST);
    let choose_pivot_count = |&(row_count, ordered_count): &(usize, usize)| {
        // A few more pivots than the cheapest count halve the chance of a further stage.
        let pivot_count = find_partition_size(row_count * 5 / 3)
            .max(ordered_count.isqrt())
            .min(max_pivot_count);
        pair_count += count_pairs(row_count);
        partition_cost += 3 * row_count * pivot_count / 2;
        if row_count <= 2 * pivot_count {
            row_count
        } else {
            pivot_count
        }
    };
    let pivot_counts = buckets.iter().map(choose_pivot_count).collect();
    if pair_count > partition_cost.min(max_comparison_count) {
        return pivot_counts;
    }
    buckets.iter().map(|&(row_count, _)| row_count).collect()
}
