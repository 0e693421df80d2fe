//! Lowers the nodes of a stage to the values that the machine evaluates.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use quorate_math::Field;

use super::Secret;
use super::gather::StridedView;
use super::index_list::IndexList;
use crate::stage::{
    Encoding, Indices, Node, NodeId, Opening, OpeningId, Operation, PRIME_BIT_COUNT,
    PublicFunction, Term, Translation, VariableId,
};

/// A tile has whole bytes of bits, which takes at most this many matrices.
const MAX_TILE_MATRIX_COUNT: usize = 8;

/// Values in topological order. A [`NodeId`] inside the graph is an index into `values`.
pub(super) struct Graph {
    pub field: Field,
    pub values: Vec<Value>,
    /// The value of each node of the stage.
    node_values: Vec<NodeId>,
    /// The values of each opening of the stage.
    pub opening_values: Vec<OpeningValues>,
    /// The [`Kind::PublicPlanes`] of each variable.
    public_planes: BTreeMap<VariableId, NodeId>,
}

pub(super) struct OpeningValues {
    wire_range: Range<usize>,
    pub mask: NodeId,
    /// The wire form of the result.
    pub wire: NodeId,
    /// The result with one element per element of the mask.
    pub opened: NodeId,
}

pub(super) struct Value {
    pub length: usize,
    pub kind: Kind,
    pub is_secret: bool,
    /// Whether its shares are known to lie in GF(16).
    pub is_in_subfield: bool,
    /// Whether its buffer, if it has one, holds two elements per byte.
    pub is_compact: bool,
    /// The length of one matrix, if the value is an input that `stream` expands tile by tile.
    pub streamed_matrix_length: Option<usize>,
    /// The number of rounds that must have been opened.
    pub ready_round: usize,
}

pub(super) enum Kind {
    Constant(u64),
    Literal(Bytes),
    Wire {
        round: usize,
        offset_bytes: usize,
    },
    PublicVariable(VariableId),
    /// The packed form of a public variable of bits.
    PackedVariable(VariableId),
    /// The packed bit planes of a public variable of the prime field, each padded to whole words.
    PublicPlanes(VariableId),
    Secret(Secret),
    /// One element per bit of the source.
    Unpack(NodeId),
    /// One element per eight bits of the source.
    Pack(NodeId),
    Sum(Vec<Term>),
    Strided(NodeId, StridedView),
    List(NodeId, IndexList),
    Map(NodeId, PublicFunction),
    /// The table and the offsets.
    Translate([NodeId; 2], Translation),
    SumByKey {
        /// The source and the keys.
        operands: [NodeId; 2],
        radix: usize,
        width: usize,
    },
    /// Each part with the index of its first element.
    Concatenate(Vec<(usize, NodeId)>),
    SumAxis {
        source: NodeId,
        count: usize,
        inner: usize,
    },
}

impl Kind {
    pub fn iter_operands(&self) -> impl DoubleEndedIterator<Item = NodeId> {
        let (sources, terms, parts): (&[NodeId], &[Term], &[(usize, NodeId)]) = match self {
            Self::Constant(_)
            | Self::Literal(_)
            | Self::Wire { .. }
            | Self::PublicVariable(_)
            | Self::PackedVariable(_)
            | Self::PublicPlanes(_)
            | Self::Secret(_) => (&[], &[], &[]),
            Self::Unpack(source)
            | Self::Pack(source)
            | Self::Strided(source, _)
            | Self::List(source, _)
            | Self::Map(source, _)
            | Self::SumAxis { source, .. } => (std::slice::from_ref(source), &[], &[]),
            Self::Translate(operands, _) | Self::SumByKey { operands, .. } => (operands, &[], &[]),
            Self::Sum(terms) => (&[], terms, &[]),
            Self::Concatenate(parts) => (&[], &[], parts),
        };
        let parts = parts.iter().map(|&(_, part)| part);
        iter_term_operands(terms)
            .chain(sources.iter().copied())
            .chain(parts)
    }
}

pub(super) fn iter_term_operands(terms: &[Term]) -> impl DoubleEndedIterator<Item = NodeId> {
    terms.iter().flat_map(|term| match *term {
        Term::Scaled(_, source) => [source; 2].into_iter().take(1),
        Term::Product(left, right)
        | Term::MatrixProduct(left, right, _)
        | Term::Permuted(left, right, _) => [left, right].into_iter().take(2),
    })
}

impl Graph {
    /// Lowers `nodes` and `openings`, which must have been validated. The result of a round has
    /// `result_expansion` times the size of its shares. Above 1, it has one element per bit.
    pub fn new(
        field: Field,
        nodes: &[Node],
        openings: &[Opening],
        result_expansion: usize,
    ) -> Self {
        let mut graph = Self {
            field,
            values: Vec::new(),
            node_values: Vec::with_capacity(nodes.len()),
            opening_values: Vec::with_capacity(openings.len()),
            public_planes: BTreeMap::new(),
        };
        let (mut round, mut offset_bytes) = (0, 0);
        for (index, opening) in openings.iter().enumerate() {
            if opening.round != round {
                (round, offset_bytes) = (opening.round, 0);
            }
            graph.lower_opening(
                OpeningId(index as u32),
                opening,
                offset_bytes,
                result_expansion,
            );
            offset_bytes += opening.get_size_bytes(field);
        }
        // By address, because the bit planes of a value share one index list.
        let mut lists = BTreeMap::new();
        for node in nodes {
            let value = graph.lower_node(node, &mut lists);
            graph.node_values.push(value);
        }
        graph
    }

    pub fn get_value(&self, id: NodeId) -> &Value {
        &self.values[id.0 as usize]
    }

    /// Returns the size of the buffer of the value `id`, or of its tile if it is streamed.
    pub fn get_size_bytes(&self, id: NodeId) -> usize {
        let value = self.get_value(id);
        if let Some(matrix_length) = value.streamed_matrix_length {
            return value.length.min(MAX_TILE_MATRIX_COUNT * matrix_length) / 2;
        }
        match value.is_compact {
            true => value.length.div_ceil(2),
            false => value.length * self.field.get_element_size_bytes(),
        }
    }

    /// Returns the byte range of `opening` within the wire form of its round.
    pub fn get_wire_range(&self, opening: OpeningId) -> Range<usize> {
        self.opening_values[opening.0 as usize].wire_range.clone()
    }

    /// Translates the ID of a node of the stage.
    pub fn resolve_node(&self, node: NodeId) -> NodeId {
        self.node_values[node.0 as usize]
    }

    /// Translates terms of the stage, and drops the matrix products that have no elements.
    pub fn resolve_terms(&self, terms: &[Term]) -> Vec<Term> {
        let resolve = |node| self.resolve_node(node);
        let terms = terms.iter().filter_map(|term| match *term {
            Term::Scaled(scalar, source) => Some(Term::Scaled(scalar, resolve(source))),
            Term::Product(left, right) => Some(Term::Product(resolve(left), resolve(right))),
            Term::MatrixProduct(left, right, shape) => {
                let (left, right) = (resolve(left), resolve(right));
                let is_empty = self.get_size_bytes(left) == 0 || self.get_size_bytes(right) == 0;
                (!is_empty).then_some(Term::MatrixProduct(left, right, shape))
            }
            Term::Permuted(left, right, shape) => {
                Some(Term::Permuted(resolve(left), resolve(right), shape))
            }
        });
        terms.collect()
    }

    /// Returns the number of rounds that must have been opened to evaluate `term`.
    pub fn get_ready_round(&self, term: Term) -> usize {
        iter_term_operands(&[term]).fold(0, |round, id| round.max(self.get_value(id).ready_round))
    }

    /// Returns whether `term` multiplies two sharings.
    pub fn is_secret_product(&self, term: Term) -> bool {
        iter_term_operands(&[term])
            .filter(|&id| self.get_value(id).is_secret)
            .count()
            == 2
    }

    pub fn push_value(&mut self, length: usize, kind: Kind) -> NodeId {
        let kind = if length == 0 { Kind::Constant(0) } else { kind };
        let mut is_secret = matches!(kind, Kind::Secret(_));
        let mut ready_round = match kind {
            Kind::Wire { round, .. } => round + 1,
            _ => 0,
        };
        for operand in kind.iter_operands() {
            let operand = self.get_value(operand);
            is_secret |= operand.is_secret;
            ready_round = ready_round.max(operand.ready_round);
        }
        self.values.push(Value {
            length,
            kind,
            is_secret,
            is_in_subfield: false,
            is_compact: false,
            streamed_matrix_length: None,
            ready_round,
        });
        NodeId(self.values.len() as u32 - 1)
    }

    fn lower_opening(
        &mut self,
        id: OpeningId,
        opening: &Opening,
        offset_bytes: usize,
        result_expansion: usize,
    ) {
        let (round, mask_length) = (opening.round, opening.get_mask_length());
        let mask = match opening.is_revealed() {
            true => Kind::Constant(0),
            false => Kind::Secret(Secret::Mask(id)),
        };
        let mask = self.push_value(mask_length, mask);
        let wire = Kind::Wire {
            round,
            offset_bytes: result_expansion * offset_bytes,
        };
        let [wire, opened] = if opening.encoding == Encoding::Elements || result_expansion > 1 {
            [self.push_value(mask_length, wire); 2]
        } else {
            let wire = self.push_value(opening.get_wire_length(), wire);
            [wire, self.push_value(mask_length, Kind::Unpack(wire))]
        };
        self.opening_values.push(OpeningValues {
            wire_range: offset_bytes..offset_bytes + opening.get_size_bytes(self.field),
            mask,
            wire,
            opened,
        });
    }

    /// All bit planes of a variable are slices of one transposition.
    fn lower_bit_plane(&mut self, id: VariableId, bit: usize, length: usize) -> Kind {
        let stride_bytes = length.next_multiple_of(64) / 8;
        let planes = (self.public_planes.get(&id).copied()).unwrap_or_else(|| {
            self.push_value(PRIME_BIT_COUNT * stride_bytes, Kind::PublicPlanes(id))
        });
        self.public_planes.insert(id, planes);
        let view = StridedView::new(bit * stride_bytes, &[(stride_bytes, 1)]);
        Kind::Unpack(self.push_value(stride_bytes, Kind::Strided(planes, view)))
    }

    fn lower_node(&mut self, node: &Node, lists: &mut BTreeMap<*const u32, IndexList>) -> NodeId {
        let kind = match node.operation {
            Operation::Mask(id) => return self.opening_values[id.0 as usize].mask,
            Operation::Opened(id) => return self.opening_values[id.0 as usize].opened,
            Operation::Constant(scalar) => Kind::Constant(scalar),
            Operation::Literal(ref bytes) => Kind::Literal(bytes.clone()),
            Operation::Input { source, offset } => Kind::Secret(Secret::Input { source, offset }),
            Operation::Variable { id, is_bits } => Kind::Secret(Secret::Variable { id, is_bits }),
            Operation::Permutation(subset) => Kind::Secret(Secret::Permutation(subset)),
            Operation::PublicVariable(id) => Kind::PublicVariable(id),
            Operation::PublicBits(id) if self.field == Field::Prime => Kind::PublicVariable(id),
            Operation::MaskSummand(summand) => Kind::Secret(Secret::MaskSummand(summand)),
            Operation::PublicBits(id) => {
                Kind::Unpack(self.push_value(node.length.div_ceil(8), Kind::PackedVariable(id)))
            }
            Operation::Unpack(source) => Kind::Unpack(self.resolve_node(source)),
            Operation::SumByKey {
                source,
                keys,
                radix,
                width,
            } => Kind::SumByKey {
                operands: [source, keys].map(|node| self.resolve_node(node)),
                radix,
                width,
            },
            Operation::PublicBitPlane { id, bit } => self.lower_bit_plane(id, bit, node.length),
            Operation::SubsetRandomness(subset, vector) => {
                Kind::Secret(Secret::SubsetRandomness(subset, vector))
            }
            Operation::PreparedMask { index, is_bits } => {
                Kind::Secret(Secret::PreparedMask { index, is_bits })
            }
            Operation::Sum(ref terms) => Kind::Sum(self.resolve_terms(terms)),
            Operation::Gather {
                source,
                ref indices,
            } => {
                let source = self.resolve_node(source);
                match indices {
                    Indices::Strided { offset, axes } => {
                        Kind::Strided(source, StridedView::new(*offset, axes))
                    }
                    Indices::List(list) => {
                        let entry = lists.entry(list.as_ptr());
                        let list = entry.or_insert_with(|| IndexList::new(self.field, list));
                        Kind::List(source, list.clone())
                    }
                }
            }
            Operation::Concatenate(ref parts) => {
                let parts = parts.iter().scan(0, |end, &part| {
                    let (start, part) = (*end, self.resolve_node(part));
                    *end += self.get_value(part).length;
                    Some((start, part))
                });
                Kind::Concatenate(parts.collect())
            }
            Operation::Map {
                source,
                ref function,
            } => Kind::Map(self.resolve_node(source), function.clone()),
            Operation::Translate {
                table,
                offsets,
                ref translation,
            } => Kind::Translate(
                [table, offsets].map(|node| self.resolve_node(node)),
                translation.clone(),
            ),
            Operation::SumAxis { count: 0, .. } => Kind::Constant(0),
            Operation::SumAxis {
                source,
                count,
                inner,
            } => Kind::SumAxis {
                source: self.resolve_node(source),
                count,
                inner,
            },
        };
        self.push_value(node.length, kind)
    }
}
