//! Divides a large stage into subgraphs that share no value, so that each can run on its own thread.
//!
//! The shares and the check of a stage do not depend on the division, but its memory estimate does. Parties select
//! algorithms by that estimate, so the division depends only on the stage.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::graph::{Graph, Kind};
use super::pass::Pass;
use super::placement::Usage;
use super::{Secret, Subject};
use crate::stage::NodeId;

const MAX_SUBGRAPH_COUNT: usize = 8;

/// The least size of all stored values of a subgraph. A smaller one ends sooner than a hop.
pub(super) const MIN_SUBGRAPH_BYTES: usize = 16 << 20;

/// Returns the index of the subgraph of each pass. Each subgraph stores about `min_size_bytes` at least.
pub(super) fn assign_subgraphs(
    graph: &Graph,
    passes: &[Pass],
    usages: &[Usage],
    min_size_bytes: usize,
) -> Vec<usize> {
    let ids = (0..usages.len() as u32).map(NodeId);
    let ids = ids.filter(|id| usages[id.0 as usize].reader_count > 0);
    let stored_ids = ids.clone().filter(|id| usages[id.0 as usize].is_stored);
    let total_bytes: usize = stored_ids.clone().map(|id| graph.get_size_bytes(id)).sum();
    // The check numbers the witnesses of summands in their order.
    let has_summand = (graph.values.iter())
        .any(|value| matches!(value.kind, Kind::Secret(Secret::MaskSummand(_))));
    if total_bytes < 2 * min_size_bytes || has_summand {
        return vec![0; passes.len()];
    }

    let mut components = Components((0..usages.len() as u32).map(NodeId).collect());
    for id in ids {
        components.join_values(id, graph.get_value(id).kind.iter_operands());
    }
    let anchors = Vec::from_iter(passes.iter().map(|pass| match pass.subject {
        Subject::Opening(id) | Subject::Padding(id) => graph.opening_values[id.0 as usize].wire,
        Subject::Assertion(_) => pass.iter_operands().next().unwrap_or(NodeId(0)),
    }));
    for (pass, &anchor) in passes.iter().zip(&anchors) {
        components.join_values(anchor, pass.iter_operands());
    }
    let mut sizes_bytes = BTreeMap::<NodeId, usize>::new();
    for id in stored_ids {
        *sizes_bytes.entry(components.find_root(id)).or_default() += graph.get_size_bytes(id);
    }

    // More subgraphs than this would all wait for the largest component.
    let largest_bytes = sizes_bytes.values().copied().max().unwrap_or(0);
    let count = (total_bytes + largest_bytes / 2) / largest_bytes.max(min_size_bytes).max(1);
    let mut loads_bytes = vec![0; count.clamp(1, MAX_SUBGRAPH_COUNT)];
    let mut sizes_bytes = Vec::from_iter(sizes_bytes);
    sizes_bytes.sort_by_key(|&(_, size_bytes)| Reverse(size_bytes));
    let subgraphs = BTreeMap::from_iter(sizes_bytes.into_iter().map(|(root, size_bytes)| {
        let index = (0..loads_bytes.len()).min_by_key(|&index| loads_bytes[index]);
        let index = index.unwrap_or(0);
        loads_bytes[index] += size_bytes;
        (root, index)
    }));
    let find_subgraph = |anchor| subgraphs.get(&components.find_root(anchor)).copied();
    Vec::from_iter((anchors.into_iter().map(find_subgraph)).map(|index| index.unwrap_or(0)))
}

/// The parent of each value in a disjoint-set forest.
struct Components(Vec<NodeId>);

impl Components {
    fn find_root(&mut self, mut id: NodeId) -> NodeId {
        while self.0[id.0 as usize] != id {
            let grandparent = self.0[self.0[id.0 as usize].0 as usize];
            self.0[id.0 as usize] = grandparent;
            id = grandparent;
        }
        id
    }

    fn join_values(&mut self, id: NodeId, others: impl Iterator<Item = NodeId>) {
        for other in others {
            let roots = [id, other].map(|id| self.find_root(id));
            self.0[roots[0].max(roots[1]).0 as usize] = roots[0].min(roots[1]);
        }
    }
}
