//! Checks that a stage or a release is well formed, so that evaluation cannot panic.

use std::collections::{BTreeMap, BTreeSet};

use quorate_math::Field;

use crate::stage::{
    Encoding, Indices, InputId, Node, NodeId, Opening, OpeningId, Operation, PRIME_BIT_COUNT,
    Release, Stage, Term,
};

/// Why a [`Stage`] or a [`Release`] is malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StageError {
    /// The node with this index is malformed.
    #[error("node {0}: {1}")]
    Node(usize, Defect),
    /// The opening with this index is malformed.
    #[error("opening {0}: {1}")]
    Opening(usize, Defect),
    /// A zero assertion, output, retained variable or view is malformed.
    #[error("assertions, outputs or views: {0}")]
    Output(Defect),
    /// The stage has no opening.
    #[error("the stage has no opening")]
    NoOpening,
    /// The release has no view with this index.
    #[error("view {0} does not exist")]
    UndefinedView(usize),
}

/// What is wrong with one element of a stage.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Defect {
    /// An operand is not an earlier node.
    #[error("node {0} is not defined before its use")]
    UndefinedNode(u32),
    /// The stage has no opening with this index.
    #[error("opening {0} does not exist")]
    UndefinedOpening(u32),
    /// Two lengths that must be equal differ.
    #[error("length is {actual}, expected {expected}")]
    Length {
        /// The length that was found.
        actual: usize,
        /// The length that the operation requires.
        expected: usize,
    },
    /// A gather reads past the end of its source, which has this length.
    #[error("an index exceeds the source length {0}")]
    IndexOutOfRange(usize),
    /// A scalar is not reduced.
    #[error("scalar {0} is not an element of the field")]
    Scalar(u64),
    /// A local product would have degree 2t.
    #[error("both operands of a local product are secret")]
    SecretProduct,
    /// A function is malformed, or its operand is secret or over the binary field.
    #[error("a function needs valid parameters and a public operand over the prime field")]
    Function,
    /// A translation is malformed, or its offsets are secret, or the field is not binary.
    #[error("a translation needs valid parameters and public offsets over the binary field")]
    Translation,
    /// The node with this index is secret or over the prime field, but is read as public bytes.
    #[error("node {0} is not a public vector of the binary field")]
    PublicBytes(u32),
    /// The opening with this index is revealed, so it has no mask.
    #[error("opening {0} is revealed and has no mask")]
    RevealedMask(u32),
    /// A term of an opening depends on the result of this round, which is not an earlier one.
    #[error("a term depends on the result of round {0}")]
    RoundDependency(usize),
    /// Rounds do not start at zero and ascend in steps of one.
    #[error("round {0} is out of sequence")]
    RoundOrder(usize),
    /// A bit encoding is used in the prime field.
    #[error("encoding {0:?} requires the binary field")]
    Encoding(Encoding),
    /// A permutation is applied in the prime field.
    #[error("a permutation requires the binary field")]
    PermutationField,
    /// A bit plane or a random vector does not exist in the field of the stage, or with that length.
    #[error("the vector is not defined for this field, bit index or length")]
    UndefinedVector,
    /// A checkpoint would have two variables with this ID.
    #[error("variable {0} is kept twice")]
    DuplicateVariable(u32),
    /// The input part is absent, too short or over another field.
    #[error("{0:?} is missing or has another shape")]
    MissingInput(InputId),
    /// The previous checkpoint has no variable with this ID and shape.
    #[error("variable {0} is missing or has another shape")]
    MissingVariable(u32),
    /// A release reads an input.
    #[error("a release cannot read an input")]
    InputInRelease,
}

impl Stage {
    /// Checks shapes, round dependencies and the degree of every local product.
    pub fn validate_graph(&self) -> Result<(), StageError> {
        if self.openings.is_empty() {
            return Err(StageError::NoOpening);
        }
        let validator = Validator::validate_nodes(self.field, &self.nodes, &self.openings)?;
        let mut allowed_rounds = 0..=0;
        for (index, opening) in self.openings.iter().enumerate() {
            let result = match allowed_rounds.contains(&opening.round) {
                true => validator.validate_opening(opening),
                false => Err(Defect::RoundOrder(opening.round)),
            };
            result.map_err(|defect| StageError::Opening(index, defect))?;
            allowed_rounds = opening.round..=opening.round + 1;
        }
        validator.validate_outputs(self).map_err(StageError::Output)
    }
}

impl Release {
    /// Checks shapes and the degree of every product.
    pub fn validate_graph(&self) -> Result<(), StageError> {
        let is_input = |node: &Node| {
            matches!(
                node.operation,
                Operation::Input { .. }
                    | Operation::Permutation(_)
                    | Operation::SubsetRandomness(..)
                    | Operation::PreparedMask { .. }
                    | Operation::MaskSummand(_)
            )
        };
        if let Some(index) = self.nodes.iter().position(is_input) {
            return Err(StageError::Node(index, Defect::InputInRelease));
        }
        let validator = Validator::validate_nodes(self.field, &self.nodes, &[])?;
        for &view in &self.views {
            validator.get_facts(view).map_err(StageError::Output)?;
        }
        Ok(())
    }
}

/// What is statically known about a node or a term.
#[derive(Clone, Copy, Default)]
struct Facts {
    length: usize,
    /// In multiples of t: 0 if public, 1 if shared, 2 for a product of sharings.
    degree: u8,
    /// The number of rounds that must have been opened.
    ready_round: usize,
}

impl Facts {
    fn merge_summand(&mut self, summand: Self) {
        self.degree = self.degree.max(summand.degree);
        self.ready_round = self.ready_round.max(summand.ready_round);
    }
}

struct Validator<'a> {
    field: Field,
    openings: &'a [Opening],
    facts: Vec<Facts>,
    /// By address, because the bit planes of a value share one index list.
    largest_indices: BTreeMap<*const u32, u32>,
}

impl<'a> Validator<'a> {
    fn validate_nodes(
        field: Field,
        nodes: &[Node],
        openings: &'a [Opening],
    ) -> Result<Self, StageError> {
        let mut validator = Self {
            field,
            openings,
            facts: Vec::with_capacity(nodes.len()),
            largest_indices: BTreeMap::new(),
        };
        for (index, node) in nodes.iter().enumerate() {
            let facts = validator.validate_node(node);
            let facts = facts.map_err(|defect| StageError::Node(index, defect))?;
            validator.facts.push(facts);
        }
        Ok(validator)
    }

    fn validate_node(&mut self, node: &Node) -> Result<Facts, Defect> {
        let mut facts = Facts {
            length: node.length,
            ..Facts::default()
        };
        match &node.operation {
            Operation::Constant(scalar) => self.validate_scalar(*scalar)?,
            Operation::Literal(bytes) => {
                let size_bytes = node
                    .length
                    .saturating_mul(self.field.get_element_size_bytes());
                require_length(bytes.len(), size_bytes)?;
            }
            Operation::Input { .. }
            | Operation::Variable { .. }
            | Operation::Permutation(_)
            | Operation::PreparedMask { .. } => facts.degree = 1,
            Operation::PublicVariable(_) | Operation::PublicBits(_) => {}
            Operation::MaskSummand(summand) => {
                if self.field != Field::Binary || summand.group_index >= summand.group_count {
                    return Err(Defect::UndefinedVector);
                }
                require_length(node.length, summand.get_length())?;
                facts.degree = 2;
            }
            Operation::Unpack(source) => {
                let source = self.get_public_bytes(*source)?;
                require_length(node.length, source.length.saturating_mul(8))?;
                facts.merge_summand(source);
            }
            &Operation::SumByKey {
                source,
                keys,
                radix,
                width,
            } => {
                let (source, keys) = (self.get_facts(source)?, self.get_public_bytes(keys)?);
                let row_count = source.length.checked_div(width).unwrap_or(0);
                if row_count == 0 || !radix.is_power_of_two() {
                    return Err(Defect::UndefinedVector);
                }
                let list_count = keys.length / row_count;
                require_length(source.length, row_count * width)?;
                require_length(keys.length, list_count * row_count)?;
                require_length(node.length, multiply_counts([radix, list_count, width]))?;
                facts.merge_summand(source);
                facts.merge_summand(keys);
            }
            Operation::PublicBitPlane { bit, .. } => {
                if self.field != Field::Binary || *bit >= PRIME_BIT_COUNT {
                    return Err(Defect::UndefinedVector);
                }
            }
            Operation::SubsetRandomness(_, vector) => {
                if vector.get_field() != self.field || !vector.is_valid() {
                    return Err(Defect::UndefinedVector);
                }
                facts.degree = 1;
            }
            Operation::Mask(id) => {
                require_length(node.length, self.get_masked_opening(*id)?.get_mask_length())?;
                facts.degree = 1;
            }
            Operation::Opened(id) => {
                let opening = self.get_opening(*id)?;
                require_length(node.length, opening.get_mask_length())?;
                facts.ready_round = opening.round.saturating_add(1);
            }
            Operation::Sum(terms) => {
                facts = self.validate_sum(terms, node.length)?;
                if facts.degree > 1 {
                    return Err(Defect::SecretProduct);
                }
            }
            Operation::Gather { source, indices } => {
                let source = self.get_facts(*source)?;
                self.validate_indices(indices, node.length, source.length)?;
                facts.merge_summand(source);
            }
            Operation::Map { source, function } => {
                facts = self.get_facts(*source)?;
                require_length(facts.length, node.length)?;
                if facts.degree > 0 || self.field != Field::Prime || !function.is_valid() {
                    return Err(Defect::Function);
                }
            }
            Operation::Translate {
                table,
                offsets,
                translation,
            } => {
                let (table, offsets) = (self.get_facts(*table)?, self.get_facts(*offsets)?);
                let is_valid = translation.is_valid(table.length, offsets.length, node.length);
                if offsets.degree > 0 || self.field != Field::Binary || !is_valid {
                    return Err(Defect::Translation);
                }
                facts.merge_summand(table);
                facts.merge_summand(offsets);
            }
            Operation::Concatenate(parts) => {
                let mut total_length = 0usize;
                for &part in parts {
                    let part = self.get_facts(part)?;
                    total_length = total_length.saturating_add(part.length);
                    facts.merge_summand(part);
                }
                require_length(node.length, total_length)?;
            }
            Operation::SumAxis {
                source,
                count,
                inner,
            } => {
                let source = self.get_facts(*source)?;
                require_length(source.length, node.length.saturating_mul(*count))?;
                let outer = node.length.checked_div(*inner).unwrap_or(0);
                require_length(node.length, outer * inner)?;
                facts.merge_summand(source);
            }
        }
        Ok(facts)
    }

    fn validate_indices(
        &mut self,
        indices: &Indices,
        length: usize,
        source_length: usize,
    ) -> Result<(), Defect> {
        let (index_count, largest_index) = match indices {
            Indices::Strided { offset, axes } => (
                multiply_counts(axes.iter().map(|&(count, _)| count)),
                axes.iter().fold(*offset, |index, &(count, stride)| {
                    index.saturating_add(count.saturating_sub(1).saturating_mul(stride))
                }),
            ),
            Indices::List(list) => {
                let find_largest = || list.iter().fold(0, |largest, &index| largest.max(index));
                let entry = self.largest_indices.entry(list.as_ptr());
                (list.len(), *entry.or_insert_with(find_largest) as usize)
            }
        };
        require_length(length, index_count)?;
        match length == 0 || largest_index < source_length {
            true => Ok(()),
            false => Err(Defect::IndexOutOfRange(source_length)),
        }
    }

    fn validate_sum(&self, terms: &[Term], length: usize) -> Result<Facts, Defect> {
        let mut sum = Facts {
            length,
            ..Facts::default()
        };
        for term in terms {
            let summand = self.validate_term(*term)?;
            require_length(summand.length, length)?;
            sum.merge_summand(summand);
        }
        Ok(sum)
    }

    fn validate_term(&self, term: Term) -> Result<Facts, Defect> {
        let (left, right, [left_length, right_length, length]) = match term {
            Term::Scaled(scalar, node) => {
                self.validate_scalar(scalar)?;
                return self.get_facts(node);
            }
            Term::Product(left, right) => (left, right, [self.get_facts(left)?.length; 3]),
            Term::MatrixProduct(left, right, shape) => {
                let lengths = [
                    [shape.batch_count, shape.row_count, shape.inner_count],
                    [shape.batch_count, shape.inner_count, shape.column_count],
                    [shape.batch_count, shape.row_count, shape.column_count],
                ];
                (left, right, lengths.map(multiply_counts))
            }
            Term::Permuted(..) if self.field != Field::Binary => {
                return Err(Defect::PermutationField);
            }
            Term::Permuted(left, right, shape) => {
                let length = shape.get_length();
                (left, right, [length, shape.get_share_length(), length])
            }
        };
        let (left, right) = (self.get_facts(left)?, self.get_facts(right)?);
        require_length(left.length, left_length)?;
        require_length(right.length, right_length)?;
        Ok(Facts {
            length,
            degree: left.degree + right.degree,
            ready_round: left.ready_round.max(right.ready_round),
        })
    }

    fn validate_opening(&self, opening: &Opening) -> Result<(), Defect> {
        if self.field != Field::Binary && opening.encoding != Encoding::Elements {
            return Err(Defect::Encoding(opening.encoding));
        }
        let sum = self.validate_sum(&opening.terms, opening.length)?;
        if sum.degree > 2 {
            return Err(Defect::SecretProduct);
        }
        if sum.ready_round > opening.round {
            return Err(Defect::RoundDependency(sum.ready_round - 1));
        }
        Ok(())
    }

    fn validate_outputs(&self, stage: &Stage) -> Result<(), Defect> {
        for &node in &stage.zero_assertions {
            self.get_facts(node)?;
        }
        for &(_, opening) in &stage.outputs {
            self.get_masked_opening(opening)?;
        }
        let mut variables = BTreeSet::new();
        let outputs = stage.outputs.iter().map(|(variable, _)| variable);
        match outputs
            .chain(&stage.retained)
            .find(|&&variable| !variables.insert(variable))
        {
            Some(variable) => Err(Defect::DuplicateVariable(variable.0)),
            None => Ok(()),
        }
    }

    fn validate_scalar(&self, scalar: u64) -> Result<(), Defect> {
        match scalar < self.field.get_order() {
            true => Ok(()),
            false => Err(Defect::Scalar(scalar)),
        }
    }

    fn get_facts(&self, node: NodeId) -> Result<Facts, Defect> {
        let facts = self.facts.get(node.0 as usize);
        facts.copied().ok_or(Defect::UndefinedNode(node.0))
    }

    fn get_public_bytes(&self, node: NodeId) -> Result<Facts, Defect> {
        let facts = self.get_facts(node)?;
        match facts.degree == 0 && self.field == Field::Binary {
            true => Ok(facts),
            false => Err(Defect::PublicBytes(node.0)),
        }
    }

    fn get_opening(&self, id: OpeningId) -> Result<&Opening, Defect> {
        let opening = self.openings.get(id.0 as usize);
        opening.ok_or(Defect::UndefinedOpening(id.0))
    }

    fn get_masked_opening(&self, id: OpeningId) -> Result<&Opening, Defect> {
        let opening = self.get_opening(id)?;
        match opening.is_revealed() {
            true => Err(Defect::RevealedMask(id.0)),
            false => Ok(opening),
        }
    }
}

fn multiply_counts(counts: impl IntoIterator<Item = usize>) -> usize {
    counts.into_iter().fold(1, usize::saturating_mul)
}

fn require_length(actual: usize, expected: usize) -> Result<(), Defect> {
    match actual == expected {
        true => Ok(()),
        false => Err(Defect::Length { actual, expected }),
    }
}
