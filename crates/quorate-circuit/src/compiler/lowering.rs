//! Turns products of secrets into openings, two layers per round.
//!
//! Round `r` opens layer `2r + 1`. A value `a` of that layer is `a_new + a_old`: the public result
//! of the round, plus a sharing that the parties hold before the round. So a product in layer
//! `2r + 2` is
//!
//! ```text
//! a * b = a_new * b + a_old * b_new + a_old * b_old
//! ```
//!
//! The first two terms are local. The third does not depend on round `r`, which therefore opens it
//! too. The number of openings is the same as with one layer per round.

use quorate_math::Field;

use super::graph::{Expression, Graph, Vertex, get_expansion, visit_operation, visit_terms};
use crate::stage::{
    Encoding, Masking, Node, NodeId, Opening, OpeningId, Operation, PublicFunction, Term,
};

/// The nodes of one vertex. Every form is emitted, and pruning drops those that nothing reads.
#[derive(Clone, Copy)]
struct Forms {
    whole: NodeId,
    /// In an odd layer, the public part that the layer's round produces. Otherwise `whole`.
    new: NodeId,
    /// In an odd layer, `whole - new`. Otherwise `whole`.
    old: NodeId,
    /// The opening of an `Open` or `Publish` vertex, or of `RandomBits` in the prime field.
    opening: OpeningId,
}

impl Forms {
    /// The forms of dead and revealed vertices, which validation rejects if they are ever used.
    const UNDEFINED: Self = Self::from_node(NodeId(u32::MAX));

    const fn from_node(whole: NodeId) -> Self {
        Self {
            whole,
            new: whole,
            old: whole,
            opening: OpeningId(u32::MAX),
        }
    }
}

/// The terms of the forms of a sum.
#[derive(Default)]
struct SumForms {
    whole: Vec<Term>,
    new: Vec<Term>,
    old: Vec<Term>,
}

pub(super) struct Lowering<'a> {
    graph: &'a Graph,
    forms: Vec<Forms>,
    pub nodes: Vec<Node>,
    /// In the order of the vertices, not yet of the rounds.
    pub openings: Vec<Opening>,
    pub zero_assertions: Vec<NodeId>,
}

impl<'a> Lowering<'a> {
    pub fn lower_graph(graph: &'a Graph, is_live: &[bool]) -> Self {
        let mut lowering = Self {
            graph,
            forms: Vec::new(),
            nodes: Vec::new(),
            openings: Vec::new(),
            zero_assertions: Vec::new(),
        };
        for (vertex, &is_live) in graph.vertices.iter().zip(is_live) {
            let forms = match &vertex.expression {
                _ if !is_live => Forms::UNDEFINED,
                Expression::Operation(Operation::Sum(terms)) => lowering.lower_sum(vertex, terms),
                Expression::Operation(operation) => lowering.lower_linear_map(vertex, operation),
                Expression::Open {
                    terms,
                    encoding,
                    is_revealed,
                } => lowering.lower_open(vertex, terms, *encoding, *is_revealed),
                Expression::Publish { terms, residual } => {
                    lowering.lower_publication(vertex, terms, *residual)
                }
                Expression::Delay { source, .. } => Forms::from_node(lowering.get_node(*source)),
                Expression::RandomBits => lowering.lower_random_bits(vertex),
            };
            lowering.forms.push(forms);
        }
        lowering
    }

    pub fn get_node(&self, value: NodeId) -> NodeId {
        self.get_forms(value).whole
    }

    pub fn get_opening(&self, value: NodeId) -> OpeningId {
        self.get_forms(value).opening
    }

    fn get_forms(&self, value: NodeId) -> Forms {
        self.forms[value.0 as usize]
    }

    /// Returns the part of `value` that the round of the odd `layer` produces.
    fn get_new_part(&self, value: NodeId, layer: usize) -> Option<NodeId> {
        (self.graph.get_vertex(value).layer == layer).then(|| self.get_forms(value).new)
    }

    /// Returns the part of `value` that precedes the round of the odd `layer`.
    fn get_old_part(&self, value: NodeId, layer: usize) -> NodeId {
        let forms = self.get_forms(value);
        if self.graph.get_vertex(value).layer == layer {
            forms.old
        } else {
            forms.whole
        }
    }

    fn lower_linear_map(&mut self, vertex: &Vertex, operation: &Operation) -> Forms {
        let whole = self.push_mapped(vertex, operation, |this, id| this.get_node(id));
        let layer = vertex.layer;
        if layer.is_multiple_of(2) {
            return Forms::from_node(whole);
        }
        let new = self.push_mapped(vertex, operation, |this, id| {
            let length = this.graph.get_vertex(id).length;
            this.get_new_part(id, layer)
                .unwrap_or_else(|| this.push_sum(Vec::new(), length))
        });
        let old = self.push_mapped(vertex, operation, |this, id| this.get_old_part(id, layer));
        Forms {
            new,
            old,
            ..Forms::from_node(whole)
        }
    }

    fn lower_open(
        &mut self,
        vertex: &Vertex,
        terms: &[Term],
        encoding: Encoding,
        is_revealed: bool,
    ) -> Forms {
        let opening = self.push_opening(Opening {
            round: vertex.layer / 2,
            length: vertex.length / get_expansion(encoding),
            terms: terms
                .iter()
                .map(|&term| map_term(term, |id| self.get_node(id)))
                .collect(),
            encoding,
            masking: match is_revealed {
                true => Masking::Revealed,
                false => Masking::Fresh,
            },
        });
        if is_revealed {
            return Forms::UNDEFINED;
        }
        let mut sum = SumForms::default();
        self.add_opening_result(&mut sum, opening, vertex);
        Forms {
            opening,
            ..self.push_sum_forms(sum, vertex)
        }
    }

    fn lower_publication(
        &mut self,
        vertex: &Vertex,
        terms: &[Term],
        residual: Option<NodeId>,
    ) -> Forms {
        let residual = residual.map(|id| self.get_node(id));
        let terms = terms
            .iter()
            .map(|&term| map_term(term, |id| self.get_node(id)));
        let mut terms: Vec<Term> = terms.collect();
        let opening = OpeningId(self.openings.len() as u32);
        let [_, opened] = self.push_self_referring_opening(vertex, Masking::Published, |mask| {
            terms.extend(residual.map(|residual| Term::Product(residual, mask)));
            terms
        });
        Forms {
            opening,
            ..Forms::from_node(opened)
        }
    }

    /// Opens `r * r + r` for the opening's own mask `r`, which gives `(2r + 1)^2` and hides the sign
    /// of `2r + 1`. The bit is `(r + 1/2) / sqrt((2r + 1)^2) + 1/2`. If the square is zero, which
    /// has the probability 2^-61, the integrity check fails and the attempt is repeated.
    ///
    /// In the binary field the mask itself is the bit, which `r * r + r = 0` proves.
    fn lower_random_bits(&mut self, vertex: &Vertex) -> Forms {
        let (field, length) = (self.graph.field, vertex.length);
        let opening = OpeningId(self.openings.len() as u32);
        let [mask, opened] = self.push_self_referring_opening(vertex, Masking::Fresh, |mask| {
            vec![Term::Product(mask, mask)]
        });
        if field == Field::Binary {
            self.zero_assertions.push(opened);
            return Forms::from_node(mask);
        }
        let one = self.push_node(Operation::Constant(1), length);
        let half = Term::Scaled(field.invert_element(2), one);
        let square = self.push_sum(vec![Term::Scaled(4, opened), Term::Scaled(1, one)], length);
        let inverse_root = Operation::Map {
            source: square,
            function: PublicFunction::InverseSquareRoot,
        };
        let inverse_root = self.push_node(inverse_root, length);
        let root = self.push_sum(vec![Term::Product(inverse_root, square)], length);
        let residual = vec![
            Term::Product(inverse_root, root),
            Term::Scaled(field.negate_element(1), one),
        ];
        let residual = self.push_sum(residual, length);
        self.zero_assertions.push(residual);
        let shifted_mask = self.push_sum(vec![Term::Scaled(1, mask), half], length);
        let bits = self.push_sum(
            vec![Term::Product(inverse_root, shifted_mask), half],
            length,
        );
        Forms {
            opening,
            ..Forms::from_node(bits)
        }
    }

    /// Adds an opening whose terms depend on its own mask, and returns its mask and its result.
    fn push_self_referring_opening(
        &mut self,
        vertex: &Vertex,
        masking: Masking,
        build_terms: impl FnOnce(NodeId) -> Vec<Term>,
    ) -> [NodeId; 2] {
        let (round, length) = (vertex.layer / 2 - 1, vertex.length);
        let mask = self.push_node(
            Operation::Mask(OpeningId(self.openings.len() as u32)),
            length,
        );
        let opening = self.push_opening(Opening {
            round,
            length,
            terms: build_terms(mask),
            encoding: vertex.get_encoding(),
            masking,
        });
        [mask, self.push_node(Operation::Opened(opening), length)]
    }

    fn lower_sum(&mut self, vertex: &Vertex, terms: &[Term]) -> Forms {
        // The odd layer whose round opens the products.
        let opened_layer = self
            .graph
            .get_product_layer(terms)
            .map(|layer| (layer - 1) | 1);
        let mut sum = SumForms::default();
        let mut opened_terms = Vec::new();
        for &term in terms {
            let operand_layer = self.graph.get_operand_layer(term);
            match (opened_layer, self.graph.get_secret_factors(term)) {
                (Some(layer), _) if operand_layer < layer => {
                    opened_terms.push(map_term(term, |id| self.get_node(id)));
                }
                (Some(layer), Some([left, right])) => {
                    opened_terms.push(map_term(term, |id| self.get_old_part(id, layer)));
                    let cross_factors = [
                        self.get_new_part(left, layer)
                            .map(|new| [new, self.get_node(right)]),
                        self.get_new_part(right, layer)
                            .map(|new| [self.get_old_part(left, layer), new]),
                    ];
                    for factors in cross_factors.into_iter().flatten() {
                        let cross_term = replace_factors(term, factors);
                        sum.whole.push(cross_term);
                        sum.old.push(cross_term);
                    }
                }
                _ => {
                    let layer = vertex.layer;
                    sum.whole.push(map_term(term, |id| self.get_node(id)));
                    sum.old
                        .push(map_term(term, |id| self.get_old_part(id, layer)));
                    if operand_layer == layer {
                        let get_part =
                            |id| self.get_new_part(id, layer).unwrap_or(self.get_node(id));
                        sum.new.push(map_term(term, get_part));
                    }
                }
            }
        }
        if let Some(layer) = opened_layer {
            let opening = self.push_opening(Opening {
                round: layer / 2,
                length: vertex.length,
                terms: opened_terms,
                encoding: vertex.get_encoding(),
                masking: Masking::Fresh,
            });
            self.add_opening_result(&mut sum, opening, vertex);
        }
        self.push_sum_forms(sum, vertex)
    }

    /// Adds `Opened - Mask` to the forms of `vertex`.
    fn add_opening_result(&mut self, sum: &mut SumForms, opening: OpeningId, vertex: &Vertex) {
        let opened = Term::Scaled(1, self.push_node(Operation::Opened(opening), vertex.length));
        let mask = self.push_node(Operation::Mask(opening), vertex.length);
        let mask = Term::Scaled(self.graph.field.negate_element(1), mask);
        sum.whole.extend([opened, mask]);
        sum.old.push(mask);
        if self.openings[opening.0 as usize].round == vertex.layer / 2 {
            sum.new.push(opened);
        } else {
            sum.old.push(opened);
        }
    }

    fn push_sum_forms(&mut self, sum: SumForms, vertex: &Vertex) -> Forms {
        let mut forms = Forms::from_node(self.push_sum(sum.whole, vertex.length));
        if !vertex.layer.is_multiple_of(2) {
            forms.new = self.push_sum(sum.new, vertex.length);
            forms.old = self.push_sum(sum.old, vertex.length);
        }
        forms
    }

    fn push_sum(&mut self, terms: Vec<Term>, length: usize) -> NodeId {
        match terms[..] {
            [] => self.push_node(Operation::Constant(0), length),
            [Term::Scaled(1, node)] => node,
            _ => self.push_node(Operation::Sum(terms), length),
        }
    }

    fn push_mapped(
        &mut self,
        vertex: &Vertex,
        operation: &Operation,
        map: impl Fn(&mut Self, NodeId) -> NodeId,
    ) -> NodeId {
        let mut operation = operation.clone();
        visit_operation(&mut operation, &mut |id| *id = map(self, *id));
        self.push_node(operation, vertex.length)
    }

    fn push_node(&mut self, operation: Operation, length: usize) -> NodeId {
        self.nodes.push(Node { length, operation });
        NodeId(self.nodes.len() as u32 - 1)
    }

    fn push_opening(&mut self, opening: Opening) -> OpeningId {
        self.openings.push(opening);
        OpeningId(self.openings.len() as u32 - 1)
    }
}

fn map_term(term: Term, map: impl Fn(NodeId) -> NodeId) -> Term {
    let mut terms = [term];
    visit_terms(&mut terms, &mut |id| *id = map(*id));
    terms[0]
}

fn replace_factors(product: Term, [left, right]: [NodeId; 2]) -> Term {
    match product {
        Term::MatrixProduct(_, _, shape) => Term::MatrixProduct(left, right, shape),
        Term::Permuted(_, _, shape) => Term::Permuted(left, right, shape),
        _ => Term::Product(left, right),
    }
}
