//! The shuffle: one layer for the permutation of a PRSS key, if there is one, then one layer of
//! matrix products per permuting bank and network stage.

use std::ops::Range;

use quorate_math::{MatrixShape, PermutationShape};

use super::layout::{SHUFFLE_PART, ShuffleLayout};
use super::permuters::Permuters;
use super::stages::FIRST_PRODUCT;
use crate::Builder;
use crate::stage::{InputId, NodeId, VariableId};

/// The layers that permute keys of `key_size_bytes` bytes.
///
/// A layer's operand and result are arrays `[block][byte][row in block]`, with the blocks of the
/// layer's network stage.
pub(super) struct Shuffle<'a> {
    pub layout: &'a ShuffleLayout,
    pub permuters: &'a Permuters,
    pub key_size_bytes: usize,
    /// The number of prepared mask products. With product `i`, layer `2i + 1` publishes its result
    /// `x` as `c = x + r` for the prepared mask `r`, and layer `2i + 2` with the matrices `M` is the
    /// local `cM + rM`. Without it, the compiler opens `rM` in the round of `c`.
    pub product_count: usize,
}

impl Shuffle<'_> {
    pub fn get_layer_count(&self) -> usize {
        usize::from(self.permuters.subset.is_some())
            + self.permuters.banks.len() * self.layout.network.get_stage_count()
    }

    /// Converts keys `[byte][row]` to the operand of layer 0.
    pub fn arrange_blocks(&self, builder: &mut Builder, keys: NodeId) -> NodeId {
        let (row_count, size) = (
            self.layout.network.get_row_count(),
            self.layout.network.get_block_size(0),
        );
        builder.gather_strided(
            keys,
            0,
            &[
                (row_count / size, size),
                (self.key_size_bytes, row_count),
                (size, 1),
            ],
        )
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
            let length = builder.get_length(keys);
            let index = layer.checked_sub(1).map(|layer| layer / 2);
            match index.filter(|&index| index < self.product_count) {
                Some(index) if layer % 2 == 1 => {
                    let mask = builder.read_prepared_mask(index as u32, length);
                    builder.publish_masked(keys, mask)
                }
                Some(index) => {
                    let product = builder.read_elements(get_product_id(index), length);
                    builder.add_values(&[keys, product])
                }
                None => keys,
            }
        })
    }

    /// Computes the mask products, in a preparation.
    pub fn store_products(&self, builder: &mut Builder) {
        let length = self.layout.network.get_row_count() * self.key_size_bytes;
        for index in 0..self.product_count {
            let mask = builder.read_prepared_mask(index as u32, length);
            let product = self.apply_layer(builder, mask, 2 * index + 2);
            builder.store_variable(get_product_id(index), product);
        }
    }

    /// Passes the mask products on to the next stage.
    pub fn retain_products(&self, builder: &mut Builder) {
        (0..self.product_count).for_each(|index| builder.retain_variable(get_product_id(index)));
    }

    fn apply_layer(&self, builder: &mut Builder, keys: NodeId, layer: usize) -> NodeId {
        match (self.permuters.subset, layer) {
            (Some(subset), 0) => {
                let block_size = self.layout.network.get_block_size(0);
                let shape = PermutationShape {
                    block_count: self.layout.network.get_row_count() / block_size,
                    row_length: self.key_size_bytes,
                    block_size,
                };
                builder.permute_rows(keys, subset, shape)
            }
            (Some(_), _) => self.apply_matrices(builder, keys, layer - 1),
            (None, _) => self.apply_matrices(builder, keys, layer),
        }
    }

    /// Applies the layer with index `layer` among those of the banks.
    fn apply_matrices(&self, builder: &mut Builder, keys: NodeId, layer: usize) -> NodeId {
        let network = &self.layout.network;
        let stage = layer % network.get_stage_count();
        // A bank's first stage has the blocks of the previous bank's last stage.
        let previous_digit = network.get_digit(stage.saturating_sub(1));
        let keys = self.transpose_blocks(builder, keys, previous_digit, network.get_digit(stage));
        let size = network.get_block_size(stage);
        let source = InputId {
            bank: self.permuters.banks[layer / network.get_stage_count()],
            part: SHUFFLE_PART,
        };
        let matrices = builder.read_input(
            source,
            self.layout.matrix_offsets[stage],
            network.get_row_count() * size,
        );
        assert_odd_weight(builder, matrices, size, 1);
        assert_odd_weight(builder, matrices, size, size);
        let shape = MatrixShape {
            batch_count: network.get_row_count() / size,
            row_count: self.key_size_bytes,
            inner_count: size,
            column_count: size,
        };
        builder.multiply_matrices(keys, matrices, shape)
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
        let counts = [self.layout.network.get_radices(), &[self.key_size_bytes]].concat();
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

fn get_product_id(index: usize) -> VariableId {
    VariableId(FIRST_PRODUCT.0 + index as u32)
}

/// Asserts that `bits`, as an array `[outer][count][inner]`, sums to one over the middle axis.
pub(super) fn assert_odd_weight(builder: &mut Builder, bits: NodeId, count: usize, inner: usize) {
    let sums = builder.sum_axis(bits, count, inner);
    let ones = builder.create_constant(1, builder.get_length(sums));
    let difference = builder.add_values(&[sums, ones]);
    builder.assert_zero(difference);
}
