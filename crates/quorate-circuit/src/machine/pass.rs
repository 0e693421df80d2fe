//! Splits openings and zero assertions into passes: sums that are evaluated tile by tile.

use super::gather::StridedView;
use super::graph::{Graph, Kind, iter_term_operands};
use super::{Secret, Subject};
use crate::stage::{Encoding, Masking, NodeId, Opening, OpeningId, Stage, Term};

/// Some of the summands of an opening or an assertion.
pub(super) struct Pass {
    pub subject: Subject,
    pub timing: Timing,
    pub role: Role,
    pub length: usize,
    /// Terms of degree t at most, or a summand of a mask.
    pub linear_terms: Vec<Term>,
    /// Products of two sharings.
    pub secret_products: Vec<Term>,
    /// The number of operands of the secret products of earlier passes.
    pub first_operand_index: usize,
}

/// Where the linear terms of a pass go. No degree check covers a [`Secret::MaskSummand`], so the check
/// has a copy of its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    SharesAndCheck,
    SummandShares,
    SummandCheck,
}

/// When a pass can run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Timing {
    /// Part of the shares of this round, and independent of the previous round's result.
    Early(usize),
    /// Part of the shares of this round, and dependent on the previous round's result.
    Critical(usize),
    /// Only part of the check.
    CheckOnly,
}

impl Pass {
    pub fn iter_terms(&self) -> impl Iterator<Item = &Term> + Clone {
        self.linear_terms.iter().chain(&self.secret_products)
    }

    pub fn iter_operands(&self) -> impl DoubleEndedIterator<Item = NodeId> {
        iter_term_operands(&self.linear_terms).chain(iter_term_operands(&self.secret_products))
    }

    fn new_assertion(graph: &Graph, subject: Subject, value: NodeId) -> Self {
        Self {
            subject,
            timing: Timing::CheckOnly,
            role: Role::SharesAndCheck,
            length: graph.get_value(value).length,
            linear_terms: vec![Term::Scaled(1, value)],
            secret_products: Vec::new(),
            first_operand_index: 0,
        }
    }
}

/// Returns the passes of `stage`. Those of one subject sum to zero in a correct execution.
pub(super) fn build_passes(graph: &mut Graph, stage: &Stage) -> Vec<Pass> {
    let mut passes = Vec::new();
    for (index, opening) in stage.openings.iter().enumerate() {
        split_opening(graph, OpeningId(index as u32), opening, &mut passes);
    }
    for (index, &node) in stage.zero_assertions.iter().enumerate() {
        let subject = Subject::Assertion(index as u32);
        passes.push(Pass::new_assertion(
            graph,
            subject,
            graph.resolve_node(node),
        ));
    }
    let mut operand_count = 0;
    for pass in &mut passes {
        pass.first_operand_index = operand_count;
        operand_count += 2 * pass.secret_products.len();
    }
    passes
}

fn split_opening(graph: &mut Graph, id: OpeningId, opening: &Opening, passes: &mut Vec<Pass>) {
    let values = &graph.opening_values[id.0 as usize];
    let (mut mask, wire, mut opened) = (values.mask, values.wire, values.opened);
    if opening.encoding == Encoding::BytesToBits {
        (mask, opened) = (graph.push_value(opening.length, Kind::Pack(mask)), wire);
    }
    let mut terms = graph.resolve_terms(&opening.terms);
    terms.retain(|&term| {
        let Term::Scaled(scalar, value) = term else {
            return true;
        };
        let Kind::Secret(secret @ Secret::MaskSummand(_)) = graph.get_value(value).kind else {
            return true;
        };
        passes.extend([Role::SummandShares, Role::SummandCheck].map(|role| {
            let copy = graph.push_value(opening.length, Kind::Secret(secret));
            Pass {
                timing: Timing::Early(opening.round),
                role,
                linear_terms: vec![Term::Scaled(scalar, copy)],
                ..Pass::new_assertion(graph, Subject::Opening(id), copy)
            }
        }));
        false
    });
    let minus_one = graph.field.negate_element(1);
    terms.extend((opening.masking == Masking::Fresh).then_some(Term::Scaled(1, mask)));
    let (critical_terms, early_terms): (Vec<_>, Vec<_>) = terms
        .into_iter()
        .partition(|&term| opening.round > 0 && graph.get_ready_round(term) == opening.round);
    let negated_result = vec![Term::Scaled(minus_one, opened)];
    for (timing, terms) in [
        (Timing::Early(opening.round), early_terms),
        (Timing::Critical(opening.round), critical_terms),
        (Timing::CheckOnly, negated_result),
    ] {
        if terms.is_empty() {
            continue;
        }
        let (secret_products, linear_terms) = terms
            .into_iter()
            .partition(|&term| graph.is_secret_product(term));
        passes.push(Pass {
            subject: Subject::Opening(id),
            timing,
            role: Role::SharesAndCheck,
            length: opening.length,
            linear_terms,
            secret_products,
            first_operand_index: 0,
        });
    }
    let padding_length = opening.length.next_multiple_of(8) - opening.length;
    if opening.encoding == Encoding::Bits && padding_length > 0 {
        let bits = graph.push_value(opening.length + padding_length, Kind::Unpack(wire));
        let view = StridedView::new(opening.length, &[(padding_length, 1)]);
        let padding = graph.push_value(padding_length, Kind::Strided(bits, view));
        passes.push(Pass::new_assertion(graph, Subject::Padding(id), padding));
    }
}
