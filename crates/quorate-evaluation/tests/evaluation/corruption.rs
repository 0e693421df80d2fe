//! Hooks that corrupt the shares of up to t parties.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::stage::{Node, NodeId, OpeningId, Operation, Stage, Term};
use quorate_math::Field;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::cluster::{Cluster, Hooks};

#[derive(Clone, Copy, Debug)]
pub enum Location {
    /// A byte of the shares that a party sends in this round.
    Sent(usize),
    /// A byte of a party's copy of the result of this round.
    Opened(usize),
    /// An element of this node, for all of its readers.
    Node(usize),
    /// An element of this opening's mask, in the opening and in all later readers.
    Mask(usize),
}

#[derive(Debug)]
pub struct Corruption {
    pub location: Location,
    /// Index of the byte or element.
    pub index: usize,
    /// Each faulty party with its nonzero error.
    pub errors: Vec<(usize, u8)>,
}

impl Corruption {
    /// Corrupts 1 to t parties, half of the time all in the same way.
    pub fn draw_errors(
        cluster: &Cluster,
        location: Location,
        index: usize,
        rng: &mut impl Rng,
    ) -> Self {
        let count = rng.random_range(1..=cluster.parameters.threshold);
        let common_error = rng.random_bool(0.5).then(|| rng.random_range(1..=255));
        let parties = cluster.parties.choose_multiple(rng, count);
        let errors = parties.map(|party| {
            (
                party.index,
                common_error.unwrap_or(rng.random_range(1..=255)),
            )
        });
        Self {
            location,
            index,
            errors: errors.collect(),
        }
    }

    fn get_error(&self, party: usize) -> u8 {
        self.errors
            .iter()
            .find(|&&(faulty, _)| faulty == party)
            .map_or(0, |&(_, error)| error)
    }

    fn build_literal(&self, field: Field, length: usize, party: usize) -> Node {
        let mut elements = vec![0; length];
        elements[self.index] = self.get_error(party).into();
        Node {
            length,
            operation: Operation::Literal(field.encode_elements(&elements).into()),
        }
    }

    fn corrupt_node(&self, stage: &mut Stage, index: usize, party: usize) {
        let length = stage.nodes[index].length;
        let terms = [0, 1].map(|offset| Term::Scaled(1, NodeId(index as u32 + offset)));
        shift_node_ids(stage, index, 2);
        let sum = Node {
            length,
            operation: Operation::Sum(terms.to_vec()),
        };
        stage.nodes.splice(
            index + 1..index + 1,
            [self.build_literal(stage.field, length, party), sum],
        );
    }
}

impl Hooks for Corruption {
    fn get_stage(&self, party: usize, stage: &Arc<Stage>) -> Arc<Stage> {
        let mut stage = Stage::clone(stage);
        match self.location {
            Location::Node(index) => self.corrupt_node(&mut stage, index, party),
            Location::Mask(index) => {
                let id = OpeningId(index as u32);
                let is_mask =
                    |node: &Node| matches!(node.operation, Operation::Mask(mask) if mask == id);
                if let Some(mask) = stage.nodes.iter().position(is_mask) {
                    self.corrupt_node(&mut stage, mask, party);
                }
                let error = Term::Scaled(1, NodeId(stage.nodes.len() as u32));
                stage.nodes.push(self.build_literal(
                    stage.field,
                    stage.openings[index].length,
                    party,
                ));
                stage.openings[index].terms.push(error);
            }
            Location::Sent(_) | Location::Opened(_) => {}
        }
        Arc::new(stage)
    }

    fn intercept_sent(&self, party: usize, round: usize, shares: &mut [u8]) {
        if matches!(self.location, Location::Sent(faulty_round) if faulty_round == round) {
            shares[self.index] ^= self.get_error(party);
        }
    }

    fn intercept_opened(&self, party: usize, round: usize, opened: &mut Bytes) {
        if matches!(self.location, Location::Opened(faulty_round) if faulty_round == round) {
            let mut copy = opened.to_vec();
            copy[self.index] ^= self.get_error(party);
            *opened = copy.into();
        }
    }
}

/// Adds `distance` to every reference to a node from index `start` on.
fn shift_node_ids(stage: &mut Stage, start: usize, distance: u32) {
    let shift = |id: &mut NodeId| id.0 += if id.0 as usize >= start { distance } else { 0 };
    let shift_term = |term: &mut Term| match term {
        Term::Scaled(_, id) => shift(id),
        Term::Product(left, right)
        | Term::MatrixProduct(left, right, _)
        | Term::Permuted(left, right, _) => [left, right].into_iter().for_each(shift),
    };
    for node in &mut stage.nodes {
        match &mut node.operation {
            Operation::Sum(terms) => terms.iter_mut().for_each(shift_term),
            Operation::Gather { source, .. }
            | Operation::SumAxis { source, .. }
            | Operation::Unpack(source)
            | Operation::Map { source, .. } => shift(source),
            Operation::Translate { table, offsets, .. } => {
                [table, offsets].into_iter().for_each(shift)
            }
            Operation::SumByKey { source, keys, .. } => [source, keys].into_iter().for_each(shift),
            Operation::Concatenate(parts) => parts.iter_mut().for_each(shift),
            _ => {}
        }
    }
    stage
        .openings
        .iter_mut()
        .flat_map(|opening| &mut opening.terms)
        .for_each(shift_term);
    stage.zero_assertions.iter_mut().for_each(shift);
}
