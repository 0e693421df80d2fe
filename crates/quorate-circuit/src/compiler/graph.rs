//! The expression graph between the builder and the compiler.

use quorate_math::Field;

use crate::stage::{Encoding, NodeId, Operation, Term};

/// How a vertex is computed. A [`NodeId`] in it is an index into [`Graph::vertices`].
#[derive(Clone, Debug)]
pub(super) enum Expression {
    /// An operation other than `Mask` and `Opened`. A sum may have products of two secrets.
    Operation(Operation),
    /// A sum that is opened whole, so that a checkpoint can keep it or its bytes become bits.
    Open {
        terms: Vec<Term>,
        encoding: Encoding,
        is_revealed: bool,
    },
    /// A sum that has a uniformly random summand, and so becomes public without a further mask.
    /// The opening's own mask, times `residual`, is one more summand.
    Publish {
        terms: Vec<Term>,
        residual: Option<NodeId>,
    },
    /// Secret random integers that are 0 or 1.
    RandomBits,
    /// A value that its readers use no earlier than after this many rounds.
    Delay { source: NodeId, round_count: usize },
}

#[derive(Clone, Debug)]
pub(super) struct Vertex {
    pub expression: Expression,
    pub length: usize,
    pub is_public: bool,
    /// Whether the elements are bits, and so are the public part and the mask of the vertex.
    pub is_bits: bool,
    /// Layer `2r + 1` is opened in round `r`, and layer `2r + 2` is local after that round.
    pub layer: usize,
}

#[derive(Debug)]
pub(super) struct Graph {
    pub field: Field,
    /// Whether products have odd layers only. An even one multiplies a sharing by an opened value, which would
    /// raise the degree of a packed sharing.
    pub is_packed: bool,
    pub vertices: Vec<Vertex>,
}

impl Vertex {
    /// Returns the cheapest encoding in which the vertex can be opened.
    pub fn get_encoding(&self) -> Encoding {
        if self.is_bits {
            Encoding::Bits
        } else {
            Encoding::Elements
        }
    }
}

/// Returns the number of mask elements per element of an opened sum.
pub(super) fn get_expansion(encoding: Encoding) -> usize {
    if encoding == Encoding::BytesToBits {
        8
    } else {
        1
    }
}

impl Expression {
    pub fn get_terms(&self) -> Option<&[Term]> {
        match self {
            Self::Operation(Operation::Sum(terms))
            | Self::Open { terms, .. }
            | Self::Publish { terms, .. } => Some(terms),
            Self::Operation(_) | Self::RandomBits | Self::Delay { .. } => None,
        }
    }

    pub fn get_terms_mut(&mut self) -> Option<&mut Vec<Term>> {
        match self {
            Self::Operation(Operation::Sum(terms))
            | Self::Open { terms, .. }
            | Self::Publish { terms, .. } => Some(terms),
            Self::Operation(_) | Self::RandomBits | Self::Delay { .. } => None,
        }
    }

    pub fn visit_operands(&mut self, visit: &mut impl FnMut(&mut NodeId)) {
        match self {
            Self::Operation(operation) => visit_operation(operation, visit),
            Self::Open { terms, .. } => visit_terms(terms, visit),
            Self::Publish { terms, residual } => {
                visit_terms(terms, visit);
                residual.iter_mut().for_each(visit);
            }
            Self::Delay { source, .. } => visit(source),
            Self::RandomBits => {}
        }
    }
}

/// Calls `visit` on each operand of `operation`.
pub(crate) fn visit_operation(operation: &mut Operation, visit: &mut impl FnMut(&mut NodeId)) {
    match operation {
        Operation::Sum(terms) => visit_terms(terms, visit),
        Operation::Gather { source, .. }
        | Operation::SumAxis { source, .. }
        | Operation::Unpack(source)
        | Operation::Map { source, .. } => visit(source),
        Operation::Translate { table, offsets, .. } => [table, offsets].into_iter().for_each(visit),
        Operation::SumByKey { source, keys, .. } => [source, keys].into_iter().for_each(visit),
        Operation::Concatenate(parts) => parts.iter_mut().for_each(visit),
        Operation::Constant(_)
        | Operation::Literal(_)
        | Operation::Input { .. }
        | Operation::Variable { .. }
        | Operation::Permutation(_)
        | Operation::PublicVariable(_)
        | Operation::PublicBits(_)
        | Operation::PublicBitPlane { .. }
        | Operation::SubsetRandomness(..)
        | Operation::MaskSummand(_)
        | Operation::PreparedMask { .. }
        | Operation::Mask(_)
        | Operation::Opened(_) => {}
    }
}

/// Calls `visit` on each operand of `terms`.
pub(super) fn visit_terms(terms: &mut [Term], visit: &mut impl FnMut(&mut NodeId)) {
    for term in terms {
        match term {
            Term::Scaled(_, node) => visit(node),
            Term::Product(left, right)
            | Term::MatrixProduct(left, right, _)
            | Term::Permuted(left, right, _) => {
                visit(left);
                visit(right);
            }
        }
    }
}

impl Graph {
    pub fn get_vertex(&self, id: NodeId) -> &Vertex {
        &self.vertices[id.0 as usize]
    }

    pub fn get_constant(&self, id: NodeId) -> Option<u64> {
        match self.get_vertex(id).expression {
            Expression::Operation(Operation::Constant(scalar)) => Some(scalar),
            _ => None,
        }
    }

    pub fn push_vertex(&mut self, vertex: Vertex) -> NodeId {
        self.vertices.push(vertex);
        NodeId(self.vertices.len() as u32 - 1)
    }

    /// Returns the operands of `term` if it is a product of two secrets.
    pub fn get_secret_factors(&self, term: Term) -> Option<[NodeId; 2]> {
        let (Term::Product(left, right)
        | Term::MatrixProduct(left, right, _)
        | Term::Permuted(left, right, _)) = term
        else {
            return None;
        };
        let is_local = self.get_vertex(left).is_public || self.get_vertex(right).is_public;
        (!is_local).then_some([left, right])
    }

    /// Returns the highest layer of an operand of `term`.
    pub fn get_operand_layer(&self, term: Term) -> usize {
        let mut layer = 0;
        visit_terms(&mut [term], &mut |id| {
            layer = layer.max(self.get_vertex(*id).layer)
        });
        layer
    }

    /// Returns the layer of the secret products among `terms`, if there are any.
    pub fn get_product_layer(&self, terms: &[Term]) -> Option<usize> {
        let products = terms
            .iter()
            .filter(|&&term| self.get_secret_factors(term).is_some());
        products
            .map(|&term| (self.get_operand_layer(term) + 1) | usize::from(self.is_packed))
            .max()
    }

    /// Derives a vertex's properties from its operands. A vertex without any counts as public bits.
    pub fn analyze_expression(&self, mut expression: Expression, length: usize) -> Vertex {
        let (mut is_public, mut is_bits, mut layer) = (true, self.field == Field::Binary, 0);
        expression.visit_operands(&mut |id| {
            let operand = self.get_vertex(*id);
            is_public &= operand.is_public;
            is_bits &= operand.is_bits;
            layer = layer.max(operand.layer);
        });
        let terms = expression.get_terms().unwrap_or_default();
        is_bits &= terms
            .iter()
            .all(|term| !matches!(term, Term::Scaled(2.., _)));
        match expression {
            Expression::Open { encoding, .. } => {
                (is_public, is_bits) = (false, encoding != Encoding::Elements);
                layer = (layer + 1) | 1;
            }
            // Functions of these values are not linear in the round's result, so the layer is even.
            Expression::Publish { .. } => (is_public, layer) = (true, ((layer + 1) | 1) + 1),
            Expression::RandomBits => (is_public, layer) = (false, 2),
            Expression::Delay { round_count, .. } => {
                layer = layer.next_multiple_of(2).max(2 * round_count)
            }
            Expression::Operation(
                Operation::Translate { table, .. } | Operation::SumByKey { source: table, .. },
            ) => is_bits = self.get_vertex(table).is_bits,
            Expression::Operation(Operation::Unpack(_)) => is_bits = true,
            Expression::Operation(_) => {
                layer = layer.max(self.get_product_layer(terms).unwrap_or(0))
            }
        }
        Vertex {
            expression,
            length,
            is_public,
            is_bits,
            layer,
        }
    }

    /// Folds products with constants, and merges the multiples of each vertex.
    pub fn simplify_terms(&self, terms: impl IntoIterator<Item = Term>) -> Vec<Term> {
        let (mut products, mut multiples) = (Vec::new(), Vec::new());
        for term in terms {
            match term {
                Term::Scaled(scalar, id) => multiples.push((id, scalar)),
                Term::Product(left, right) => {
                    match (self.get_constant(left), self.get_constant(right)) {
                        (Some(scalar), _) => multiples.push((right, scalar)),
                        (_, Some(scalar)) => multiples.push((left, scalar)),
                        _ => products.push(term),
                    }
                }
                Term::MatrixProduct(..) | Term::Permuted(..) => products.push(term),
            }
        }
        multiples.sort_unstable();
        for run in multiples.chunk_by(|left, right| left.0 == right.0) {
            let scalar = run
                .iter()
                .fold(0, |sum, &(_, scalar)| self.field.add_elements(sum, scalar));
            if scalar != 0 && self.get_constant(run[0].0) != Some(0) {
                products.push(Term::Scaled(scalar, run[0].0));
            }
        }
        products
    }
}
