//! Merges sums into the sums that read them, which saves memory passes and openings.

use super::graph::{Expression, Graph};
use crate::stage::{NodeId, Operation, Term};

/// A sum with several readers is copied into them only up to this many terms.
const MAX_COPIED_TERM_COUNT: usize = 8;

/// A sum with one reader is merged up to this many terms, which keeps long chains linear in time.
const MAX_MERGED_TERM_COUNT: usize = 256;

/// How the live vertices read one vertex.
#[derive(Clone, Copy, Default)]
struct Usage {
    /// Number of reads, as a summand or otherwise.
    read_count: usize,
    /// Number of reads as a summand.
    summand_count: usize,
    /// Whether a summand has a scalar other than one, which a product term cannot carry.
    is_scaled: bool,
    /// Whether a reader has no opening that could take over products.
    has_linear_reader: bool,
    /// Whether a reader would open bits as whole bytes.
    has_byte_reader: bool,
}

/// Rewrites `graph` and returns, per vertex, whether `roots` still depend on it.
pub(super) fn fuse_sums(graph: &mut Graph, roots: &[NodeId]) -> Vec<bool> {
    let usages = count_usages(graph, roots);
    let mut is_merged = vec![false; usages.len()];
    for (index, usage) in usages.iter().enumerate() {
        let vertex = &graph.vertices[index];
        if usage.read_count == 0 || vertex.layer == 0 && vertex.expression.get_terms().is_none() {
            continue;
        }
        let (mut expression, length) = (vertex.expression.clone(), vertex.length);
        if let Some(terms) = expression.get_terms_mut() {
            let expanded_terms = expand_terms(graph, terms, &is_merged);
            for term in std::mem::replace(terms, expanded_terms) {
                // Otherwise every sum of a chain would keep a copy of all earlier terms.
                if let Term::Scaled(_, NodeId(id)) = term
                    && is_merged[id as usize]
                    && usages[id as usize].read_count == 1
                    && let Some(merged_terms) =
                        graph.vertices[id as usize].expression.get_terms_mut()
                {
                    *merged_terms = Vec::new();
                }
            }
        }
        graph.vertices[index] = graph.analyze_expression(expression, length);
        is_merged[index] = is_mergeable(graph, index, usage);
    }
    count_usages(graph, roots)
        .iter()
        .map(|usage| usage.read_count > 0)
        .collect()
}

fn count_usages(graph: &mut Graph, roots: &[NodeId]) -> Vec<Usage> {
    let mut usages = vec![Usage::default(); graph.vertices.len()];
    for root in roots {
        usages[root.0 as usize].read_count += 1;
    }
    for index in (0..usages.len()).rev() {
        if usages[index].read_count == 0 {
            continue;
        }
        graph.vertices[index]
            .expression
            .visit_operands(&mut |id| usages[id.0 as usize].read_count += 1);
        let reader = &graph.vertices[index];
        let terms = reader.expression.get_terms().unwrap_or_default();
        let is_opened = matches!(
            reader.expression,
            Expression::Open { .. } | Expression::Publish { .. }
        ) || graph.get_product_layer(terms).is_some();
        for &term in terms {
            if let Term::Scaled(scalar, id) = term {
                let usage = &mut usages[id.0 as usize];
                usage.summand_count += 1;
                usage.is_scaled |= scalar != 1;
                usage.has_linear_reader |= !is_opened;
                usage.has_byte_reader |= !reader.is_bits;
            }
        }
    }
    usages
}

fn is_mergeable(graph: &Graph, index: usize, usage: &Usage) -> bool {
    let vertex = &graph.vertices[index];
    let Expression::Operation(Operation::Sum(terms)) = &vertex.expression else {
        return false;
    };
    let has_product = terms.iter().any(|term| !matches!(term, Term::Scaled(..)));
    let is_opened = graph.get_product_layer(terms).is_some();
    if usage.summand_count < usage.read_count
        || has_product && usage.is_scaled
        || is_opened && vertex.is_bits && usage.has_byte_reader
    {
        return false;
    }
    match usage.read_count {
        1 => terms.len() <= MAX_MERGED_TERM_COUNT,
        _ => is_opened && !usage.has_linear_reader && terms.len() <= MAX_COPIED_TERM_COUNT,
    }
}

fn expand_terms(graph: &Graph, terms: &[Term], is_merged: &[bool]) -> Vec<Term> {
    let mut expanded = Vec::with_capacity(terms.len());
    for &term in terms {
        match term {
            Term::Scaled(scalar, id) if is_merged[id.0 as usize] => {
                let inner_terms = graph
                    .get_vertex(id)
                    .expression
                    .get_terms()
                    .unwrap_or_default();
                expanded.extend(inner_terms.iter().map(|&inner| match inner {
                    Term::Scaled(factor, id) => {
                        Term::Scaled(graph.field.multiply_elements(scalar, factor), id)
                    }
                    product => product,
                }));
            }
            _ => expanded.push(term),
        }
    }
    graph.simplify_terms(expanded)
}

#[cfg(test)]
mod tests {
    use quorate_math::Field;

    use super::*;

    #[test]
    fn a_chain_of_sums_keeps_each_term_once() {
        const SUM_COUNT: usize = 1000;
        let mut graph = Graph {
            field: Field::Prime,
            is_packed: false,
            vertices: Vec::new(),
        };
        let mut push_expression =
            |expression| graph.push_vertex(graph.analyze_expression(expression, 1));
        let mut sum = push_expression(Expression::RandomBits);
        for _ in 0..SUM_COUNT {
            let terms =
                [sum, push_expression(Expression::RandomBits)].map(|id| Term::Scaled(1, id));
            sum = push_expression(Expression::Operation(Operation::Sum(terms.into())));
        }
        fuse_sums(&mut graph, &[sum]);
        let terms = graph
            .vertices
            .iter()
            .filter_map(|vertex| vertex.expression.get_terms());
        assert!((SUM_COUNT..2 * SUM_COUNT).contains(&terms.flatten().count()));
    }
}
