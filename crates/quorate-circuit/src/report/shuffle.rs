//! The shuffle: one layer for the permutation of a PRSS key, if there is one, then one layer of
//! matrix products per dealer and network stage.

use std::collections::BTreeMap;
use std::ops::Range;

use quorate_math::{MatrixShape, PermutationShape, Subset};

use super::contributors::Contributor;
use super::layout::{SHUFFLE_PART, ShuffleLayout};
use super::one_hot::{assert_odd_lines, assert_orthogonal};
use super::preparation::PreparationPlan;
use super::variables::VariableArray;
use crate::Builder;
use crate::stage::{InputId, NodeId, VariableId};

/// The factor of one layer.
#[derive(Clone, Copy)]
enum Layer {
    /// The permutation that is hidden from this subset.
    Permutation(Subset),
    /// The matrices of one network stage of a dealer.
    Matrices { dealer: usize, stage: usize },
    /// The prepared product of the last matrices of one dealer and the first matrices of the next,
    /// which have the same blocks.
    MergedMatrices {
        variable: VariableId,
        dealers: [usize; 2],
    },
}

/// Where the layers get their matrices.
enum MatrixSource {
    /// From the bundles. Each layer asserts that they are permutations.
    Unchecked,
    /// From the bundles and the variables of a preparation, which has checked them.
    Prepared,
    /// From these values of the current stage, by layer.
    Loaded(BTreeMap<usize, NodeId>),
}

/// The layers that permute the keys.
///
/// A layer's operand and result are arrays `[block][byte][row in block]`, with the blocks of the
/// layer's network stage.
pub(super) struct Shuffle<'a> {
    pub layout: &'a ShuffleLayout,
    layers: Vec<Layer>,
    /// The number of prepared mask products. With product `i`, the operand `x` of layer `2i` is
    /// published as `c = x + r` for a prepared mask `r`, and that layer with the factor `M` is the
    /// local `cM + rM`. Without it, the compiler opens `rM` in the round of `c`.
    product_count: usize,
    source: MatrixSource,
}

impl<'a> Shuffle<'a> {
    /// Returns the shuffle that reads nothing of a preparation.
    pub fn new(layout: &'a ShuffleLayout, contributors: &[Contributor]) -> Self {
        let list_layers = |&contributor: &Contributor| match contributor {
            Contributor::Key(subset) => vec![Layer::Permutation(subset)],
            Contributor::Dealer(dealer) => (0..layout.network.get_stage_count())
                .map(|stage| Layer::Matrices { dealer, stage })
                .collect(),
        };
        Self {
            layout,
            layers: contributors.iter().flat_map(list_layers).collect(),
            product_count: 0,
            source: MatrixSource::Unchecked,
        }
    }

    /// Returns the same permutation, computed from the results of `plan` for its `dealers`.
    pub fn with_preparation(mut self, plan: PreparationPlan, dealers: &[usize]) -> Self {
        for (index, &dealers) in (0..plan.merge_count).zip(dealers.array_windows()) {
            let layer = 1 + (index + 1) * (self.layout.network.get_stage_count() - 1);
            let variable = VariableArray::MergedMatrices.get_id(index);
            self.layers.splice(
                layer..layer + 2,
                [Layer::MergedMatrices { variable, dealers }],
            );
        }
        self.product_count = plan.product_count;
        self.source = MatrixSource::Prepared;
        self
    }

    /// Checks all matrices and stores the merged ones. Returns the shuffle for the rest of this
    /// preparation, which reads no prepared mask.
    ///
    /// The layers are spread over `round_count` rounds, and all products of a matrix are in the same
    /// one. So its shares are expanded once, and few are in memory at a time.
    pub fn prepare_matrices(&self, builder: &mut Builder, round_count: usize) -> Self {
        let last_stage = self.layout.network.get_stage_count() - 1;
        let mut loaded = BTreeMap::new();
        for (index, &layer) in self.layers.iter().enumerate() {
            let round = loaded.len() * round_count / round_count.max(self.layers.len() - 1);
            let mut load_matrices = |dealer, stage, round| {
                let size = self.layout.network.get_block_size(stage);
                let matrices = self.read_matrices(builder, dealer, stage);
                let matrices = builder.delay_value(matrices, round);
                assert_odd_lines(builder, matrices, size);
                assert_orthogonal(builder, matrices, size);
                matrices
            };
            let matrices = match layer {
                Layer::Permutation(_) => continue,
                Layer::Matrices { dealer, stage } => load_matrices(dealer, stage, round),
                Layer::MergedMatrices { variable, dealers } => {
                    let left = load_matrices(dealers[0], last_stage, round.saturating_sub(1));
                    let right = load_matrices(dealers[1], 0, round.saturating_sub(1));
                    let product = self.multiply_blocks(builder, left, right, 0);
                    let product = builder.open_sum(product);
                    builder.store_variable(variable, product);
                    builder.delay_value(product, round)
                }
            };
            loaded.insert(index, matrices);
        }
        Self {
            layout: self.layout,
            layers: self.layers.clone(),
            product_count: 0,
            source: MatrixSource::Loaded(loaded),
        }
    }

    pub fn get_layer_count(&self) -> usize {
        self.layers.len()
    }

    /// Converts one plane per key byte to the operand of layer 0.
    pub fn arrange_blocks(&self, builder: &mut Builder, byte_planes: &[NodeId]) -> NodeId {
        let (row_count, size) = (
            self.layout.network.get_row_count(),
            self.layout.network.get_block_size(0),
        );
        let keys = builder.concatenate_values(byte_planes);
        let axes = [
            (row_count / size, size),
            (byte_planes.len(), row_count),
            (size, 1),
        ];
        builder.gather_strided(keys, 0, &axes)
    }

    /// Applies `layers` to the result of the layer before them.
    pub fn apply_layers(
        &self,
        builder: &mut Builder,
        keys: NodeId,
        layers: Range<usize>,
    ) -> NodeId {
        layers.fold(keys, |keys, layer| {
            let keys = self.apply_layer(builder, keys, layer);
            let (length, index) = (builder.get_length(keys), layer.div_ceil(2));
            if index >= self.product_count {
                keys
            } else if layer % 2 == 1 {
                let mask = builder.read_prepared_mask(index as u32, length, false);
                builder.publish_masked(keys, mask)
            } else {
                let product =
                    builder.read_elements(VariableArray::MaskProducts.get_id(index), length);
                builder.add_values(&[keys, product])
            }
        })
    }

    /// Returns the mask product with `index`. `first_mask` is that of the operand of layer 0.
    pub fn compute_product(
        &self,
        builder: &mut Builder,
        first_mask: NodeId,
        index: usize,
    ) -> NodeId {
        let mask = match index {
            0 => first_mask,
            _ => builder.read_prepared_mask(index as u32, builder.get_length(first_mask), false),
        };
        self.apply_layer(builder, mask, 2 * index)
    }

    fn apply_layer(&self, builder: &mut Builder, keys: NodeId, layer: usize) -> NodeId {
        let network = &self.layout.network;
        let (row_count, block_size) = (network.get_row_count(), network.get_block_size(0));
        let loaded = match &self.source {
            MatrixSource::Loaded(matrices) => matrices.get(&layer).copied(),
            MatrixSource::Unchecked | MatrixSource::Prepared => None,
        };
        let (matrices, stage) = match self.layers[layer] {
            Layer::Permutation(subset) => {
                let shape = PermutationShape {
                    block_count: row_count / block_size,
                    row_length: self.get_row_length(builder, keys),
                    block_size,
                };
                return builder.permute_rows(keys, subset, shape);
            }
            Layer::Matrices { dealer, stage } => {
                let matrices = loaded.unwrap_or_else(|| self.read_matrices(builder, dealer, stage));
                if let MatrixSource::Unchecked = self.source {
                    assert_odd_lines(builder, matrices, network.get_block_size(stage));
                    // This test is in the first round. A node of its own is freed after that round.
                    let copy = self.read_matrices(builder, dealer, stage);
                    assert_orthogonal(builder, copy, network.get_block_size(stage));
                }
                (matrices, stage)
            }
            Layer::MergedMatrices { variable, .. } => (
                loaded.unwrap_or_else(|| builder.read_bits(variable, row_count * block_size)),
                network.get_stage_count() - 1,
            ),
        };
        // A dealer's first stage has the blocks of the previous dealer's last stage.
        let previous_digit = network.get_digit(stage.saturating_sub(1));
        let keys = self.transpose_blocks(builder, keys, previous_digit, network.get_digit(stage));
        self.multiply_blocks(builder, keys, matrices, stage)
    }

    fn read_matrices(&self, builder: &mut Builder, dealer: usize, stage: usize) -> NodeId {
        let size = self.layout.network.get_block_size(stage);
        let source = InputId::from_dealer(dealer, SHUFFLE_PART);
        let offset = self.layout.matrix_offsets[stage];
        let length = self.layout.network.get_row_count() * size;
        builder.read_input(source, offset, length)
    }

    fn multiply_blocks(
        &self,
        builder: &mut Builder,
        keys: NodeId,
        matrices: NodeId,
        stage: usize,
    ) -> NodeId {
        let size = self.layout.network.get_block_size(stage);
        let shape = MatrixShape {
            batch_count: self.layout.network.get_row_count() / size,
            row_count: self.get_row_length(builder, keys),
            inner_count: size,
            column_count: size,
        };
        builder.multiply_matrices(keys, matrices, shape)
    }

    /// Returns the number of elements that `keys` has per row.
    fn get_row_length(&self, builder: &Builder, keys: NodeId) -> usize {
        builder.get_length(keys) / self.layout.network.get_row_count()
    }

    /// Regroups blocks that vary in `from_digit` into blocks that vary in `to_digit`.
    fn transpose_blocks(
        &self,
        builder: &mut Builder,
        keys: NodeId,
        from_digit: usize,
        to_digit: usize,
    ) -> NodeId {
        // The byte is one more axis, after the digits.
        let counts = [
            self.layout.network.get_radices(),
            &[self.get_row_length(builder, keys)],
        ]
        .concat();
        let byte_axis = counts.len() - 1;
        let list_axes = |digit| {
            (0..byte_axis)
                .rev()
                .filter(move |&other| other != digit)
                .chain([byte_axis, digit])
        };
        let mut strides = vec![0; counts.len()];
        list_axes(from_digit).rev().fold(1, |stride, axis| {
            strides[axis] = stride;
            stride * counts[axis]
        });
        let axes: Vec<_> = list_axes(to_digit)
            .map(|axis| (counts[axis], strides[axis]))
            .collect();
        builder.gather_strided(keys, 0, &axes)
    }
}
