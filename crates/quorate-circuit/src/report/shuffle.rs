//! The shuffle: one layer for the permutation of a PRSS key, if there is one, then one layer of
//! matrix products per dealer and network stage.

use std::collections::BTreeMap;
use std::ops::Range;

use quorate_math::{MatrixShape, PermutationShape, Subset};

use super::contributors::Contributor;
use super::layout::{SHUFFLE_PART, ShuffleLayout};
use super::one_hot::{assert_odd_lines, assert_orthogonal};
use crate::Builder;
use crate::stage::{InputId, NodeId};

/// The factor of one layer.
#[derive(Clone, Copy)]
enum Layer {
    /// The permutation that is hidden from this subset.
    Permutation(Subset),
    /// The matrices of one network stage of a dealer.
    Matrices { dealer: usize, stage: usize },
}

/// The layers that permute the keys.
///
/// A layer's operand and result are arrays `[block][byte][row in block]`, with the blocks of the
/// layer's network stage.
pub(super) struct Shuffle<'a> {
    pub layout: &'a ShuffleLayout,
    layers: Vec<Layer>,
    /// By layer, the matrices that this stage has checked. Any other layer checks its own.
    loaded: BTreeMap<usize, NodeId>,
}

impl<'a> Shuffle<'a> {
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
            loaded: BTreeMap::new(),
        }
    }

    /// Checks all matrices, and returns the shuffle that multiplies by the same nodes. So their shares are
    /// expanded once, but are all in memory together.
    pub fn load_matrices(mut self, builder: &mut Builder) -> Self {
        for (index, &layer) in self.layers.iter().enumerate() {
            if let Layer::Matrices { dealer, stage } = layer {
                let size = self.layout.network.get_block_size(stage);
                let matrices = self.read_matrices(builder, dealer, stage);
                assert_odd_lines(builder, matrices, size);
                assert_orthogonal(builder, matrices, size);
                self.loaded.insert(index, matrices);
            }
        }
        self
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
        layers.fold(keys, |keys, layer| self.apply_layer(builder, keys, layer))
    }

    fn apply_layer(&self, builder: &mut Builder, keys: NodeId, layer: usize) -> NodeId {
        let network = &self.layout.network;
        let (row_count, block_size) = (network.get_row_count(), network.get_block_size(0));
        let loaded = self.loaded.get(&layer).copied();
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
                if loaded.is_none() {
                    assert_odd_lines(builder, matrices, network.get_block_size(stage));
                    // This test is in the first round. A node of its own is freed after that round.
                    let copy = self.read_matrices(builder, dealer, stage);
                    assert_orthogonal(builder, copy, network.get_block_size(stage));
                }
                (matrices, stage)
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
