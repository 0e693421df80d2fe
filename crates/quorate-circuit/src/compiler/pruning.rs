//! Brings lowered nodes and openings into their final order.

use super::graph::{visit_operation, visit_terms};
use crate::stage::{Node, NodeId, Opening, OpeningId, Operation, Stage};

/// Moves revealed openings to the last round, and sorts the openings by round.
///
/// A revealed opening waits for the checks of earlier stages, which so get the most time.
pub(super) fn sort_openings(stage: &mut Stage) {
    let last_round = stage
        .openings
        .iter()
        .map(|opening| opening.round)
        .max()
        .unwrap_or(0);
    let mut openings: Vec<(usize, Opening)> = stage.openings.drain(..).enumerate().collect();
    for (_, opening) in openings
        .iter_mut()
        .filter(|(_, opening)| opening.is_revealed())
    {
        opening.round = last_round;
    }
    openings.sort_by_key(|(_, opening)| opening.round);
    let mut new_ids = vec![OpeningId(0); openings.len()];
    for (old_index, opening) in openings {
        new_ids[old_index] = OpeningId(stage.openings.len() as u32);
        stage.openings.push(opening);
    }
    let node_ids = stage
        .nodes
        .iter_mut()
        .filter_map(|node| match &mut node.operation {
            Operation::Mask(id) | Operation::Opened(id) => Some(id),
            _ => None,
        });
    for id in node_ids.chain(stage.outputs.iter_mut().map(|(_, id)| id)) {
        *id = new_ids[id.0 as usize];
    }
}

/// Removes the nodes that neither `openings` nor `roots` depend on.
pub(super) fn prune_nodes(nodes: &mut Vec<Node>, openings: &mut [Opening], roots: &mut [NodeId]) {
    let mut is_live = vec![false; nodes.len()];
    visit_roots(openings, roots, &mut |id| is_live[id.0 as usize] = true);
    for (index, node) in nodes.iter_mut().enumerate().rev() {
        if is_live[index] {
            visit_operation(&mut node.operation, &mut |id| is_live[id.0 as usize] = true);
        }
    }
    let mut new_ids = Vec::with_capacity(nodes.len());
    let mut live_count = 0;
    nodes.retain_mut(|node| {
        let is_retained = is_live[new_ids.len()];
        new_ids.push(NodeId(live_count));
        live_count += u32::from(is_retained);
        visit_operation(&mut node.operation, &mut |id| *id = new_ids[id.0 as usize]);
        is_retained
    });
    visit_roots(openings, roots, &mut |id| *id = new_ids[id.0 as usize]);
}

fn visit_roots(
    openings: &mut [Opening],
    roots: &mut [NodeId],
    visit: &mut impl FnMut(&mut NodeId),
) {
    for opening in openings {
        visit_terms(&mut opening.terms, visit);
    }
    roots.iter_mut().for_each(visit);
}
