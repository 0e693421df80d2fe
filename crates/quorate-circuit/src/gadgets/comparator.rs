//! Comparison with the fewest openings that the smallest number of rounds allows.

use super::carry::{AffineMap, build_carry_chain, measure_chain};
use crate::Builder;
use crate::stage::NodeId;

/// Returns the bits `left > right`: the carry out of `left + !right`.
///
/// Both operands have the same number of planes. The result is in an odd layer at most, which is
/// where a stage can reveal or store it.
pub fn compare_greater(builder: &mut Builder, left: &[NodeId], right: &[NodeId]) -> NodeId {
    extend_comparison(builder, left, right, None)
}

/// Like [`compare_greater`], but equal operands give `low_result`: the result for less significant planes.
pub fn extend_comparison(
    builder: &mut Builder,
    left: &[NodeId],
    right: &[NodeId],
    low_result: Option<NodeId>,
) -> NodeId {
    let chain = build_comparison_chain(builder, left, right, low_result);
    evaluate_chain(builder, &chain, |layer| layer | 1)
}

/// Like [`extend_comparison`], with the result in an even layer at most, for a product in the next round.
pub fn compare_for_product(
    builder: &mut Builder,
    left: &[NodeId],
    right: &[NodeId],
    low_result: NodeId,
) -> NodeId {
    let chain = build_comparison_chain(builder, left, right, Some(low_result));
    evaluate_chain(builder, &chain, |layer| layer.next_multiple_of(2))
}

fn build_comparison_chain(
    builder: &mut Builder,
    left: &[NodeId],
    right: &[NodeId],
    low_result: Option<NodeId>,
) -> Vec<AffineMap> {
    let compute_propagate = |(&left, &right)| {
        let one = builder.create_constant(1, builder.get_length(left));
        builder.add_values(&[left, right, one])
    };
    let propagates: Vec<NodeId> = left.iter().zip(right).map(compute_propagate).collect();
    build_carry_chain(builder, left, &propagates, low_result)
}

/// Returns `left > right` from the bits `left > right` and `left < right` of each digit, the least
/// significant digit first.
pub fn combine_digit_orders(builder: &mut Builder, orders: &[[NodeId; 2]]) -> NodeId {
    let create_map = |&[is_greater, is_less]: &[NodeId; 2]| {
        let one = builder.create_constant(1, builder.get_length(is_greater));
        AffineMap {
            factor: builder.add_values(&[is_greater, is_less, one]),
            offset: is_greater,
        }
    };
    let chain: Vec<AffineMap> = orders.iter().map(create_map).collect();
    evaluate_chain(builder, &chain, |layer| layer | 1)
}

/// Returns the image of zero under all maps of `chain`, in `round_layer` of the earliest layer possible.
fn evaluate_chain(
    builder: &mut Builder,
    chain: &[AffineMap],
    round_layer: fn(usize) -> usize,
) -> NodeId {
    let (layer, depth) = measure_chain(builder, chain);
    let depth = round_layer(layer + depth) - layer;
    TreePlan::new(chain.len(), depth)
        .compose_maps(builder, chain, depth, true)
        .offset
}

/// The cheapest tree for one length and depth.
#[derive(Clone, Copy)]
struct Split {
    opening_count: usize,
    first_length: usize,
}

/// The best splits, by depth, by length, and by whether the range is a prefix of the chain.
///
/// A composition opens its factor unless it is a prefix, and the offset of its first operand unless
/// that is a single map. So deep, left-leaning trees are cheaper than balanced ones.
struct TreePlan(Vec<Vec<[Split; 2]>>);

impl TreePlan {
    fn new(chain_length: usize, max_depth: usize) -> Self {
        let leaf = [Split {
            opening_count: 0,
            first_length: 0,
        }; 2];
        let mut table = vec![vec![leaf; 2]];
        for depth in 1..=max_depth {
            let children = &table[depth - 1];
            let max_child_length = children.len() - 1;
            let find_split = |length: usize, is_prefix: bool| {
                let first_lengths = length.saturating_sub(max_child_length).max(1)
                    ..length.min(max_child_length + 1);
                let splits = first_lengths.map(|first_length| Split {
                    opening_count: children[first_length][usize::from(is_prefix)].opening_count
                        + children[length - first_length][0].opening_count
                        + usize::from(first_length > 1)
                        + usize::from(!is_prefix),
                    first_length,
                });
                splits
                    .min_by_key(|split| split.opening_count)
                    .unwrap_or(leaf[0])
            };
            let lengths = 0..=chain_length.min(2 * max_child_length);
            table.push(
                lengths
                    .map(|length| [find_split(length, false), find_split(length, true)])
                    .collect(),
            );
        }
        Self(table)
    }

    fn compose_maps(
        &self,
        builder: &mut Builder,
        maps: &[AffineMap],
        depth: usize,
        is_prefix: bool,
    ) -> AffineMap {
        if let [map] = maps {
            return *map;
        }
        let (first, second) =
            maps.split_at(self.0[depth][maps.len()][usize::from(is_prefix)].first_length);
        let first = self.compose_maps(builder, first, depth - 1, is_prefix);
        self.compose_maps(builder, second, depth - 1, false)
            .compose_after(builder, first)
    }
}
