//! Groups of rows: the maximum of each, and the rows of secretly selected groups.
//!
//! The rows form an array `[member][group]`, so the earlier member wins a tie within a group. The key
//! of a group is its largest total above the complements of that member's digits and of the group's
//! index. These keys have the same order as the keys of those rows.

use quorate_math::MatrixShape;

use super::shape::{BYTE_COST, COMPARISON_COST, GATE_COST, KEY_SIZE_BYTES, ROUND_COST};
use crate::Builder;
use crate::gadgets::{compare_greater, count_bits, encode_one_hot};
use crate::integer::multiply_matrix;
use crate::report::tuning::count_pairs;
use crate::stage::{NodeId, Term};

/// One matrix product selects among the groups that differ in this many low bits of their index.
const MAX_SELECTOR_BIT_COUNT: usize = 12;

const LEVEL_ROUND_COUNT: usize = 5;

/// The division of the padded rows into groups.
#[derive(Clone, Debug)]
pub(super) struct Groups {
    pub group_count: usize,
    /// Per level of the tournament, the number of candidates of one match.
    arities: Vec<usize>,
}

impl Groups {
    pub fn new(row_count: usize, arities: Vec<usize>) -> Self {
        Self {
            group_count: row_count.div_ceil(arities.iter().product()),
            arities,
        }
    }

    pub fn get_member_count(&self) -> usize {
        self.arities.iter().product()
    }

    /// Returns the number of low key bits that hold the complemented index of the group.
    pub fn get_index_bit_count(&self) -> usize {
        count_bits(self.group_count as u128 - 1)
    }

    /// Returns the number of key bits below the total.
    pub fn get_position_bit_count(&self) -> usize {
        let digit_bit_counts = self
            .arities
            .iter()
            .map(|&arity| count_bits(arity as u128 - 1));
        self.get_index_bit_count() + digit_bit_counts.sum::<usize>()
    }

    /// Returns the cost of the maxima and of the rows of `selected_count` groups.
    pub fn estimate_cost(&self, selected_count: usize) -> usize {
        let mut match_count = self.group_count * self.get_member_count();
        let level_costs = self.arities.iter().map(|&arity| {
            match_count /= arity;
            match_count * (count_pairs(arity) * COMPARISON_COST + 8 * KEY_SIZE_BYTES * GATE_COST)
                + LEVEL_ROUND_COUNT * ROUND_COST
        });
        let radix = 1 << self.get_index_bit_count().min(MAX_SELECTOR_BIT_COUNT);
        let candidate_count = self.group_count.div_ceil(radix) * self.get_member_count();
        level_costs.sum::<usize>()
            + selected_count * (radix * GATE_COST + candidate_count * KEY_SIZE_BYTES * BYTE_COST)
    }

    /// Returns the bit planes of the groups' keys, from those of the `totals`.
    pub fn compute_keys(&self, builder: &mut Builder, totals: &[NodeId]) -> Vec<NodeId> {
        let padded_count = self.group_count * self.get_member_count();
        let padding = builder.create_constant(0, padded_count - builder.get_length(totals[0]));
        let pad_plane = |&plane: &NodeId| builder.concatenate_values(&[plane, padding]);
        let mut planes = Vec::from_iter(totals.iter().map(pad_plane));
        for &arity in &self.arities {
            planes = self.select_winners(builder, &planes, totals.len(), arity);
        }
        let create_index_plane = |bit| {
            let bits = (0..self.group_count).map(|group| (!group >> bit & 1) as u8);
            builder.create_literal(bits.collect())
        };
        ((0..self.get_index_bit_count())
            .map(create_index_plane)
            .chain(planes))
        .collect()
    }

    /// Returns the keys `[selected group][member][byte]`, from one plane per byte of all padded rows'
    /// keys and the low `key_planes` of the selected groups.
    pub fn fetch_rows(
        &self,
        builder: &mut Builder,
        byte_planes: &[NodeId],
        key_planes: &[NodeId],
    ) -> NodeId {
        let (group_count, member_count) = (self.group_count, self.get_member_count());
        let selected_count = builder.get_length(key_planes[0]);
        let index_planes = &key_planes[..self.get_index_bit_count()];
        let index_planes = Vec::from_iter(
            index_planes
                .iter()
                .map(|&bits| builder.complement_bits(bits)),
        );
        let (low_planes, high_planes) =
            index_planes.split_at(index_planes.len().min(MAX_SELECTOR_BIT_COUNT));
        let transpose_selector = |builder: &mut Builder, one_hot, value_count| {
            builder.gather_strided(
                one_hot,
                0,
                &[(selected_count, 1), (value_count, selected_count)],
            )
        };
        let (keys, radix) = (
            builder.concatenate_values(byte_planes),
            1 << low_planes.len(),
        );
        let low = encode_one_hot(builder, low_planes);
        let candidates = Vec::from_iter((0..group_count).step_by(radix).map(|start| {
            let count = radix.min(group_count - start);
            let axes = [
                (count, 1),
                (member_count, group_count),
                (byte_planes.len(), member_count * group_count),
            ];
            let table = builder.gather_strided(keys, start, &axes);
            let selector = transpose_selector(builder, low, count);
            multiply_matrix(builder, selector, count, table)
        }));
        if let [rows] = candidates[..] {
            return rows;
        }
        let shape = MatrixShape {
            batch_count: selected_count,
            row_count: 1,
            inner_count: candidates.len(),
            column_count: member_count * byte_planes.len(),
        };
        let axes = [
            (selected_count, shape.column_count),
            (shape.inner_count, selected_count * shape.column_count),
            (shape.column_count, 1),
        ];
        let candidates = builder.concatenate_values(&candidates);
        let candidates = builder.gather_strided(candidates, 0, &axes);
        let high = encode_one_hot(builder, high_planes);
        let selector = transpose_selector(builder, high, shape.inner_count);
        builder.multiply_matrices(selector, candidates, shape)
    }

    /// Replaces each `arity` consecutive members by the greatest. The last `total_bit_count` of the
    /// `planes` are its total, and the complement of its position is inserted below them.
    fn select_winners(
        &self,
        builder: &mut Builder,
        planes: &[NodeId],
        total_bit_count: usize,
        arity: usize,
    ) -> Vec<NodeId> {
        let (group_count, length) = (self.group_count, builder.get_length(planes[0]) / arity);
        let axes = [
            (length / group_count, arity * group_count),
            (group_count, 1),
        ];
        let candidates = Vec::from_iter((0..arity).map(|position| {
            let load_plane = |&plane| builder.gather_strided(plane, position * group_count, &axes);
            Vec::from_iter(planes.iter().map(load_plane))
        }));
        let total_start = planes.len() - total_bit_count;
        let mut outcomes = vec![Vec::new(); arity];
        for later in 1..arity {
            for earlier in 0..later {
                let [left, right] = [later, earlier].map(|index| &candidates[index][total_start..]);
                let is_later_greater = compare_greater(builder, left, right);
                outcomes[later].push(is_later_greater);
                outcomes[earlier].push(builder.complement_bits(is_later_greater));
            }
        }
        // The last candidate wins unless another does, and the complement of its position is zero.
        let last = arity - 1;
        let wins = Vec::from_iter(
            outcomes[..last]
                .iter()
                .map(|bits| multiply_all(builder, bits)),
        );
        let mut winners = Vec::from_iter((0..planes.len()).map(|bit| {
            let mut terms = vec![Term::Scaled(1, candidates[last][bit])];
            for (candidate, &is_winner) in candidates.iter().zip(&wins) {
                let difference = builder.add_values(&[candidate[bit], candidates[last][bit]]);
                terms.push(Term::Product(is_winner, difference));
            }
            builder.sum_terms(length, terms)
        }));
        let digit = (0..count_bits(last as u128)).map(|bit| {
            let positions = (0..last).filter(|position| (last - position) >> bit & 1 == 1);
            builder.add_values(&Vec::from_iter(positions.map(|position| wins[position])))
        });
        winners.splice(total_start..total_start, digit);
        winners
    }
}

/// Returns the product of at least one of `factors`, by a balanced tree.
fn multiply_all(builder: &mut Builder, factors: &[NodeId]) -> NodeId {
    if let [factor] = *factors {
        return factor;
    }
    let (first, second) = factors.split_at(factors.len() / 2);
    let [left, right] = [first, second].map(|half| multiply_all(builder, half));
    builder.multiply_values(left, right)
}
