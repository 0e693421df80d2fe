//! Builds one stage, or a release, from operations on whole vectors.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_math::{Field, MatrixShape, PermutationShape, Subset};

use super::graph::{Expression, Graph, Vertex, get_expansion};
use super::{fusion, lowering::Lowering, pruning};
use crate::stage::{
    Encoding, Indices, InputId, MaskSummand, NodeId, Operation, PublicFunction, RandomVector,
    Release, Stage, Term, Translation, VariableId,
};

/// The numbers of the variables and of the prepared masks of one scope have this many bits.
const SCOPE_BIT_COUNT: u32 = 23;

/// Records vector operations and compiles them.
///
/// A [`NodeId`] from a builder is valid only as an argument to the same builder. The builder does
/// not check lengths; [`Stage::validate_graph`] and [`Release::validate_graph`] check what it compiles.
#[derive(Debug)]
pub struct Builder {
    graph: Graph,
    constants: BTreeMap<(u64, usize), NodeId>,
    outputs: Vec<(VariableId, NodeId)>,
    reveals: Vec<NodeId>,
    zero_assertions: Vec<NodeId>,
    retained: Vec<VariableId>,
    /// See [`Self::set_scope`].
    scope: u32,
}

impl Builder {
    /// Starts an empty stage or release.
    pub fn new(field: Field) -> Self {
        Self {
            graph: Graph {
                field,
                is_packed: false,
                vertices: Vec::new(),
            },
            constants: BTreeMap::new(),
            outputs: Vec::new(),
            reveals: Vec::new(),
            zero_assertions: Vec::new(),
            retained: Vec::new(),
            scope: 0,
        }
    }

    /// Starts a binary stage for [`crate::machine::BitShares::Packed`], whose rounds have one layer each.
    pub fn with_packed_sharings() -> Self {
        let mut builder = Self::new(Field::Binary);
        builder.graph.is_packed = true;
        builder
    }

    /// Returns the field of all vectors.
    pub fn get_field(&self) -> Field {
        self.graph.field
    }

    /// Returns the number of elements of `value`.
    pub fn get_length(&self, value: NodeId) -> usize {
        self.graph.get_vertex(value).length
    }

    /// Returns an upper bound of the multiplicative depth of `value`. A stage of `r` rounds can
    /// store or reveal values up to layer `2r - 1`.
    pub fn get_layer(&self, value: NodeId) -> usize {
        self.graph.get_vertex(value).layer
    }

    /// Returns whether `value` is known to be the constant zero.
    pub fn is_zero(&self, value: NodeId) -> bool {
        self.graph.get_constant(value) == Some(0)
    }

    /// Returns a public vector with `scalar` in every element.
    pub fn create_constant(&mut self, scalar: u64, length: usize) -> NodeId {
        if let Some(&constant) = self.constants.get(&(scalar, length)) {
            return constant;
        }
        let constant = self.push_leaf(Operation::Constant(scalar), length, true, scalar <= 1);
        self.constants.insert((scalar, length), constant);
        constant
    }

    /// Returns a public vector of little-endian elements.
    pub fn create_literal(&mut self, elements: Bytes) -> NodeId {
        let length = elements.len() / self.graph.field.get_element_size_bytes();
        let is_bits = elements.iter().all(|&byte| byte <= 1);
        self.push_leaf(Operation::Literal(elements), length, true, is_bits)
    }

    /// Returns elements of an input part, which are bits in the binary field.
    pub fn read_input(&mut self, source: InputId, offset: usize, length: usize) -> NodeId {
        self.push_leaf(Operation::Input { source, offset }, length, false, true)
    }

    /// Makes later calls name the variables, the prepared masks and the subsets' randomness of `scope`, so that a
    /// gadget can run several times in one program. The initial scope is 0.
    pub(crate) fn set_scope(&mut self, scope: usize) {
        assert!(scope < 1 << (u32::BITS - SCOPE_BIT_COUNT));
        self.scope = scope as u32;
        // A shared constant would prevent the machine from evaluating the scopes on different threads.
        self.constants.clear();
    }

    fn resolve_index(&self, index: u32) -> u32 {
        assert!(self.scope == 0 || index < 1 << SCOPE_BIT_COUNT);
        index + (self.scope << SCOPE_BIT_COUNT)
    }

    fn resolve_variable(&self, variable: VariableId) -> VariableId {
        VariableId(self.resolve_index(variable.0))
    }

    /// Returns a variable of the previous checkpoint that holds arbitrary field elements.
    pub fn read_elements(&mut self, variable: VariableId, length: usize) -> NodeId {
        self.read_variable(variable, length, false)
    }

    /// Returns a variable of the previous checkpoint that holds bits.
    pub fn read_bits(&mut self, variable: VariableId, length: usize) -> NodeId {
        self.read_variable(variable, length, true)
    }

    fn read_variable(&mut self, id: VariableId, length: usize, is_bits: bool) -> NodeId {
        let id = self.resolve_variable(id);
        self.push_leaf(Operation::Variable { id, is_bits }, length, false, is_bits)
    }

    /// Returns a variable of the previous checkpoint that holds a result of [`Self::publish_masked`].
    pub fn read_published(&mut self, variable: VariableId, length: usize) -> NodeId {
        let variable = self.resolve_variable(variable);
        self.push_leaf(Operation::PublicVariable(variable), length, true, false)
    }

    /// Like [`Self::read_published`], for published bits.
    pub fn read_published_plane(&mut self, variable: VariableId, length: usize) -> NodeId {
        let variable = self.resolve_variable(variable);
        self.push_leaf(Operation::PublicBits(variable), length, true, true)
    }

    /// Returns the bit with index `bit` of each integer that a stage of the prime field has published
    /// in `variable`.
    pub fn read_published_bits(
        &mut self,
        variable: VariableId,
        bit: usize,
        length: usize,
    ) -> NodeId {
        let id = self.resolve_variable(variable);
        let operation = Operation::PublicBitPlane { id, bit };
        self.push_leaf(operation, length, true, true)
    }

    /// Returns the bit planes of `summand`, at the cost of opening them.
    pub fn open_mask_summand(&mut self, mut summand: MaskSummand) -> Vec<NodeId> {
        summand.variable = self.resolve_variable(summand.variable);
        let length = summand.get_length();
        let bits = self.push_leaf(Operation::MaskSummand(summand), length, false, true);
        let bits = self.open_sum(bits);
        let offsets = (0..length).step_by(summand.get_plane_stride());
        Vec::from_iter(
            offsets.map(|offset| self.gather_strided(bits, offset, &[(summand.element_count, 1)])),
        )
    }

    /// Returns the result of [`Self::sample_bits`] in the prime field that [`Self::store_published`] has kept.
    /// The variable is the square of the opening's mask, from which the bits follow as in their own stage.
    pub fn read_sampled_bits(&mut self, variable: VariableId, length: usize) -> NodeId {
        let opened = self.read_published(variable, length);
        let mask_square = self.read_elements(variable, length);
        let (field, one) = (self.graph.field, self.create_constant(1, length));
        let half = Term::Scaled(field.invert_element(2), one);
        let square = self.sum_terms(length, [Term::Scaled(4, opened), Term::Scaled(1, one)]);
        let inverse_root = self.map_public(square, PublicFunction::InverseSquareRoot);
        let negated_square = Term::Scaled(field.negate_element(1), mask_square);
        let shifted_mask = self.sum_terms(length, [Term::Scaled(1, opened), negated_square, half]);
        self.sum_terms(length, [Term::Product(inverse_root, shifted_mask), half])
    }

    /// Returns the [`RandomVector`] with `bit` that only `subset` does not know.
    pub fn read_subset_randomness(
        &mut self,
        subset: Subset,
        bit: Option<u8>,
        length: usize,
    ) -> NodeId {
        let scope = self.scope;
        let vector = RandomVector { scope, bit };
        self.push_leaf(
            Operation::SubsetRandomness(subset, vector),
            length,
            false,
            true,
        )
    }

    /// Returns the prepared mask with `index`: uniform bytes, or uniform bits if `is_bits`.
    pub fn read_prepared_mask(&mut self, index: u32, length: usize, is_bits: bool) -> NodeId {
        let index = self.resolve_index(index);
        self.push_leaf(
            Operation::PreparedMask { index, is_bits },
            length,
            false,
            is_bits,
        )
    }

    /// Returns the sum of `terms`. All its products of two secrets together cost one opening.
    pub fn sum_terms(&mut self, length: usize, terms: impl IntoIterator<Item = Term>) -> NodeId {
        let terms = self.graph.simplify_terms(terms);
        let field = self.graph.field;
        let constant = terms.iter().try_fold(0, |sum, &term| match term {
            Term::Scaled(scalar, id) => Some(field.add_elements(
                sum,
                field.multiply_elements(scalar, self.graph.get_constant(id)?),
            )),
            _ => None,
        });
        match (constant, terms.as_slice()) {
            (Some(scalar), _) => self.create_constant(scalar, length),
            (None, &[Term::Scaled(1, value)]) => value,
            (None, _) => self.push_operation(Operation::Sum(terms), length),
        }
    }

    /// Returns the element-wise sum of `values`, which is XOR for bits.
    pub fn add_values(&mut self, values: &[NodeId]) -> NodeId {
        let length = values.first().map_or(0, |&value| self.get_length(value));
        self.sum_terms(length, values.iter().map(|&value| Term::Scaled(1, value)))
    }

    /// Returns `1 - bits`, in either field.
    pub fn complement_bits(&mut self, bits: NodeId) -> NodeId {
        let (length, minus_one) = (self.get_length(bits), self.graph.field.negate_element(1));
        let one = self.create_constant(1, length);
        self.sum_terms(
            length,
            [Term::Scaled(minus_one, bits), Term::Scaled(1, one)],
        )
    }

    /// Returns the element-wise product, which is AND for bits.
    pub fn multiply_values(&mut self, left: NodeId, right: NodeId) -> NodeId {
        self.sum_terms(self.get_length(left), [Term::Product(left, right)])
    }

    /// Returns `left * right + addend`, element by element.
    pub fn multiply_and_add(&mut self, left: NodeId, right: NodeId, addend: NodeId) -> NodeId {
        self.sum_terms(
            self.get_length(left),
            [Term::Product(left, right), Term::Scaled(1, addend)],
        )
    }

    /// Returns a batch of matrix products, at the cost of opening the results.
    pub fn multiply_matrices(&mut self, left: NodeId, right: NodeId, shape: MatrixShape) -> NodeId {
        let length = shape.batch_count * shape.row_count * shape.column_count;
        self.sum_terms(length, [Term::MatrixProduct(left, right, shape)])
    }

    /// Returns the rows of `values` in a uniform order that only `subset` does not know, at the cost
    /// of opening the result. All calls with one subset and row count use the same order.
    pub fn permute_rows(
        &mut self,
        values: NodeId,
        subset: Subset,
        shape: PermutationShape,
    ) -> NodeId {
        assert_eq!(self.scope, 0, "all scopes would share the permutation");
        let operation = Operation::Permutation(subset);
        let permutation = self.push_leaf(operation, shape.get_share_length(), false, false);
        self.sum_terms(
            shape.get_length(),
            [Term::Permuted(values, permutation, shape)],
        )
    }

    /// Returns a strided view of `source`; `axes` has `(count, stride)`, the outermost axis first.
    pub fn gather_strided(
        &mut self,
        source: NodeId,
        offset: usize,
        axes: &[(usize, usize)],
    ) -> NodeId {
        let length = axes.iter().map(|&(count, _)| count).product();
        if offset == 0 && count_contiguous_elements(axes) == Some(self.get_length(source)) {
            return source;
        }
        self.gather_elements(
            source,
            Indices::Strided {
                offset,
                axes: axes.to_vec(),
            },
            length,
        )
    }

    /// Returns the elements of `source` at `indices`.
    pub fn gather_list(&mut self, source: NodeId, indices: Arc<[u32]>) -> NodeId {
        let length = indices.len();
        self.gather_elements(source, Indices::List(indices), length)
    }

    /// Returns the array `[value][column]` of [`Operation::Translate`], in an even layer.
    pub fn translate_columns(
        &mut self,
        table: NodeId,
        offsets: NodeId,
        translation: Translation,
    ) -> NodeId {
        let length = translation.columns.len() << translation.bits.len();
        let operation = Operation::Translate {
            // The result is not linear in `offsets`, so it cannot be split like a value of an odd layer.
            table: self.delay_value(table, 0),
            offsets,
            translation,
        };
        self.push_operation(operation, length)
    }

    /// Returns the elements of `parts`, one part after another.
    pub fn concatenate_values(&mut self, parts: &[NodeId]) -> NodeId {
        let mut parts = parts.to_vec();
        parts.retain(|&part| self.get_length(part) > 0);
        let length = parts.iter().map(|&part| self.get_length(part)).sum();
        match parts[..] {
            [part] => part,
            _ => self.push_operation(Operation::Concatenate(parts), length),
        }
    }

    /// Sums `source`, as an array `[outer][count][inner]`, over the middle axis.
    pub fn sum_axis(&mut self, source: NodeId, count: usize, inner: usize) -> NodeId {
        let length = self.get_length(source).checked_div(count).unwrap_or(0);
        self.push_operation(
            Operation::SumAxis {
                source,
                count,
                inner,
            },
            length,
        )
    }

    /// Returns the array `[key][list][width]` of [`Operation::SumByKey`], in an even layer.
    pub fn sum_by_key(
        &mut self,
        source: NodeId,
        keys: NodeId,
        radix: usize,
        width: usize,
    ) -> NodeId {
        let list_count = self.get_length(keys) * width / self.get_length(source);
        let operation = Operation::SumByKey {
            source: self.delay_value(source, 0),
            keys,
            radix,
            width,
        };
        self.push_operation(operation, radix * list_count * width)
    }

    /// Like [`Self::unpack_bytes`], for a public `value`, which takes no opening.
    pub fn unpack_public_bytes(&mut self, value: NodeId) -> NodeId {
        self.push_operation(Operation::Unpack(value), 8 * self.get_length(value))
    }

    /// Returns eight bits per byte of `value`, the least significant first. If `value` is a sum of
    /// products, the conversion shares its opening.
    pub fn unpack_bytes(&mut self, value: NodeId) -> NodeId {
        self.push_opening(value, Encoding::BytesToBits, false)
    }

    /// Returns secret elements that are 0 or 1, uniformly and independently. Each costs one opened
    /// element, or one bit in the binary field, in the first round.
    pub fn sample_bits(&mut self, length: usize) -> NodeId {
        self.push_expression(Expression::RandomBits, length)
    }

    /// Returns `value + mask` as a public vector.
    ///
    /// `mask` must be uniform, and hide no other value. If an earlier stage has sampled it, every attempt
    /// must compute the same `value`.
    pub fn publish_masked(&mut self, value: NodeId, mask: NodeId) -> NodeId {
        self.push_publication(value, mask, None)
    }

    /// Returns `value` as a public vector, without any mask. It must depend on no input.
    pub fn publish_random(&mut self, value: NodeId) -> NodeId {
        let zero = self.create_constant(0, self.get_length(value));
        self.publish_masked(value, zero)
    }

    /// Like [`Self::publish_masked`], for a `mask` that is intact only if the one element of `residual`
    /// is zero. Otherwise the result is independent of `value`, and the integrity check fails.
    pub fn publish_if_zero(&mut self, value: NodeId, mask: NodeId, residual: NodeId) -> NodeId {
        self.assert_zero(residual);
        let residual = self.gather_strided(residual, 0, &[(self.get_length(value), 0)]);
        self.push_publication(value, mask, Some(residual))
    }

    fn push_publication(
        &mut self,
        value: NodeId,
        mask: NodeId,
        residual: Option<NodeId>,
    ) -> NodeId {
        let mut terms = self.list_terms(value);
        terms.push(Term::Scaled(1, mask));
        self.push_expression(
            Expression::Publish { terms, residual },
            self.get_length(value),
        )
    }

    /// Returns `value`, whose products are opened no earlier than in the zero-based `round`. By
    /// default every product is opened as early as possible. Each earlier round needs an opening.
    pub fn delay_value(&mut self, value: NodeId, round: usize) -> NodeId {
        let expression = Expression::Delay {
            source: value,
            round_count: round,
        };
        self.push_expression(expression, self.get_length(value))
    }

    /// Returns `function` of each element of the public `source`.
    pub fn map_public(&mut self, source: NodeId, function: PublicFunction) -> NodeId {
        self.push_operation(Operation::Map { source, function }, self.get_length(source))
    }

    /// Returns `value` as the result of an opening of its own, which a checkpoint can keep and
    /// later layers can read without a second opening.
    pub fn open_sum(&mut self, value: NodeId) -> NodeId {
        match self.graph.get_vertex(value).expression {
            Expression::Open { .. } => value,
            _ => self.push_opening(value, self.get_encoding(value), false),
        }
    }

    /// Keeps `value` in the next checkpoint.
    pub fn store_variable(&mut self, variable: VariableId, value: NodeId) {
        let opening = self.open_sum(value);
        self.outputs
            .push((self.resolve_variable(variable), opening));
    }

    /// Keeps a result of [`Self::publish_masked`] in the next checkpoint, for [`Self::read_published`], or one of
    /// [`Self::sample_bits`]. That takes no further opening.
    pub fn store_published(&mut self, variable: VariableId, published: NodeId) {
        self.outputs
            .push((self.resolve_variable(variable), published));
    }

    /// Keeps a variable of the previous checkpoint in the next one.
    pub fn retain_variable(&mut self, variable: VariableId) {
        self.retained.push(self.resolve_variable(variable));
    }

    /// Appends `value` to the public output of the stage, which its last round opens.
    pub fn reveal_value(&mut self, value: NodeId) {
        let opening = self.push_opening(value, self.get_encoding(value), true);
        self.reveals.push(opening);
    }

    /// Makes the integrity check fail unless every element of `value` is zero.
    pub fn assert_zero(&mut self, value: NodeId) {
        self.zero_assertions.push(value);
    }

    /// Compiles what the stored, revealed and asserted values depend on.
    pub fn compile_stage(mut self) -> Stage {
        let stored = self.outputs.iter().map(|(_, value)| value);
        let roots: Vec<NodeId> = stored
            .chain(&self.reveals)
            .chain(&self.zero_assertions)
            .copied()
            .collect();
        let is_live = fusion::fuse_sums(&mut self.graph, &roots);
        let lowering = Lowering::lower_graph(&self.graph, &is_live);
        let outputs = self
            .outputs
            .iter()
            .map(|&(variable, value)| (variable, lowering.get_opening(value)));
        let mut stage = Stage {
            field: self.graph.field,
            outputs: outputs.collect(),
            zero_assertions: self
                .zero_assertions
                .iter()
                .map(|&value| lowering.get_node(value))
                .chain(lowering.zero_assertions.iter().copied())
                .collect(),
            retained: self.retained,
            nodes: lowering.nodes,
            openings: lowering.openings,
        };
        pruning::sort_openings(&mut stage);
        pruning::prune_nodes(
            &mut stage.nodes,
            &mut stage.openings,
            &mut stage.zero_assertions,
        );
        stage
    }

    /// Compiles `views`, which must be linear in the variables, as a release.
    pub fn compile_release(mut self, views: &[NodeId]) -> Release {
        let is_live = fusion::fuse_sums(&mut self.graph, views);
        let lowering = Lowering::lower_graph(&self.graph, &is_live);
        let mut views: Vec<NodeId> = views.iter().map(|&view| lowering.get_node(view)).collect();
        let mut nodes = lowering.nodes;
        pruning::prune_nodes(&mut nodes, &mut [], &mut views);
        Release {
            field: self.graph.field,
            nodes,
            views,
            format: crate::OutputFormat::Arrays(self.graph.field),
        }
    }

    fn get_encoding(&self, value: NodeId) -> Encoding {
        self.graph.get_vertex(value).get_encoding()
    }

    fn gather_elements(&mut self, source: NodeId, indices: Indices, length: usize) -> NodeId {
        match self.graph.get_constant(source) {
            Some(scalar) => self.create_constant(scalar, length),
            None => self.push_operation(Operation::Gather { source, indices }, length),
        }
    }

    fn push_leaf(
        &mut self,
        operation: Operation,
        length: usize,
        is_public: bool,
        is_bits: bool,
    ) -> NodeId {
        self.graph.push_vertex(Vertex {
            expression: Expression::Operation(operation),
            length,
            is_public,
            is_bits: is_bits && self.graph.field == Field::Binary,
            layer: 0,
        })
    }

    fn push_operation(&mut self, operation: Operation, length: usize) -> NodeId {
        self.push_expression(Expression::Operation(operation), length)
    }

    fn push_expression(&mut self, expression: Expression, length: usize) -> NodeId {
        let vertex = self.graph.analyze_expression(expression, length);
        self.graph.push_vertex(vertex)
    }

    /// Returns terms with the sum `value`. An opening that takes them over has its exact layer before fusion.
    fn list_terms(&self, value: NodeId) -> Vec<Term> {
        match &self.graph.get_vertex(value).expression {
            Expression::Operation(Operation::Sum(terms)) => terms.clone(),
            _ => vec![Term::Scaled(1, value)],
        }
    }

    fn push_opening(&mut self, value: NodeId, encoding: Encoding, is_revealed: bool) -> NodeId {
        let (terms, length) = (
            self.list_terms(value),
            self.get_length(value) * get_expansion(encoding),
        );
        self.push_expression(
            Expression::Open {
                terms,
                encoding,
                is_revealed,
            },
            length,
        )
    }
}

/// Returns the length of the strided view with these `axes`, if its elements are consecutive.
pub(crate) fn count_contiguous_elements(axes: &[(usize, usize)]) -> Option<usize> {
    let mut inner_axes = axes.iter().rev().filter(|&&(count, _)| count != 1);
    inner_axes.try_fold(1, |run, &(count, stride)| {
        (stride == run).then_some(run * count)
    })
}
