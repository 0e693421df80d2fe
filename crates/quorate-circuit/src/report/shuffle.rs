//! The shuffle: one layer for the permutation of a PRSS key, if there is one, then one layer of
//! matrix products per dealer and network stage.

use std::ops::Range;

use quorate_math::{MatrixShape, PermutationShape, Subset};

use super::contributors::Contributor;
use super::layout::{SHUFFLE_PART, ShuffleLayout};
use super::one_hot::{assert_odd_lines, assert_orthogonal};
use super::preparation::PreparationPlan;
use super::variables::VariableArray;
use crate::Builder;
use crate::stage::{InputId, NodeId};

/// The factor of one layer.
#[derive(Clone, Copy)]
enum Layer {
    /// The permutation that is hidden from this subset.
    Permutation(Subset),
    /// The matrices of one network stage of a dealer.
    Matrices { dealer: usize, stage: usize },
    /// The prepared product of the last matrices of the dealer with this index and the first
    /// matrices of the next one, which have the same blocks.
    MergedMatrices(usize),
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
    /// Whether [`Self::assert_permutations`] covers the matrices, so that the layers need not.
    has_checked_matrices: bool,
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
            has_checked_matrices: false,
        }
    }

    /// Returns the same permutation, computed from the results of `plan`.
    pub fn with_preparation(mut self, plan: PreparationPlan) -> Self {
        for index in 0..plan.merge_count {
            let layer = 1 + (index + 1) * (self.layout.network.get_stage_count() - 1);
            self.layers
                .splice(layer..layer + 2, [Layer::MergedMatrices(index)]);
        }
        self.product_count = plan.product_count;
        self.has_checked_matrices = true;
        self
    }

    /// Asserts that the matrices of all layers are permutations.
    pub fn assert_permutations(&mut self, builder: &mut Builder) {
        self.has_checked_matrices = true;
        for &layer in &self.layers {
            if let Layer::Matrices { dealer, stage } = layer {
                let size = self.layout.network.get_block_size(stage);
                let matrices = self.read_matrices(builder, dealer, stage);
                assert_odd_lines(builder, matrices, size);
                assert_orthogonal(builder, matrices, size);
            }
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

    /// Returns the last matrices of the first of `dealers` times the first matrices of the second.
    pub fn merge_matrices(&self, builder: &mut Builder, dealers: [usize; 2]) -> NodeId {
        let last_stage = self.layout.network.get_stage_count() - 1;
        let left = self.read_matrices(builder, dealers[0], last_stage);
        let right = self.read_matrices(builder, dealers[1], 0);
        self.multiply_blocks(builder, left, right, 0)
    }

    fn apply_layer(&self, builder: &mut Builder, keys: NodeId, layer: usize) -> NodeId {
        let network = &self.layout.network;
        let (row_count, block_size) = (network.get_row_count(), network.get_block_size(0));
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
                (self.read_matrices(builder, dealer, stage), stage)
            }
            Layer::MergedMatrices(index) => {
                let variable = VariableArray::MergedMatrices.get_id(index);
                (
                    builder.read_bits(variable, row_count * block_size),
                    network.get_stage_count() - 1,
                )
            }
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
        let matrices = builder.read_input(source, offset, length);
        if !self.has_checked_matrices {
            assert_odd_lines(builder, matrices, size);
            // This test runs in the first round. With a node of its own, it frees the shares at once.
            let copy = builder.read_input(source, offset, length);
            assert_orthogonal(builder, copy, size);
        }
        matrices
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
