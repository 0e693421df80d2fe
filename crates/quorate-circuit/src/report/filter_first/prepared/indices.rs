//! The secret, uniform and independent row indices of the sample.
//!
//! The rows form an array `[block][offset]`. A draw may have no block, or an offset past the last row. It then has
//! the total zero and a later index than every row, so it ranks below all rows.

use super::tables::Tables;
use crate::Builder;
use crate::gadgets::{combine_digit_orders, encode_one_hot, sum_prefixes};
use crate::integer::multiply_matrix;
use crate::report::filter_first::pivot::Sample;
use crate::report::namespace::Namespace;
use crate::report::query::Partitions;
use crate::stage::NodeId;

const TABLES: Namespace = Namespace::FILTER.get_child(2);

/// The one-hot indices of the draws.
pub(super) struct DrawIndices {
    tables: Tables,
    pub sample: Sample,
    /// The bit planes of the two digits of each offset.
    offset_planes: [Vec<NodeId>; 2],
    /// The array `[offset][draw]`.
    pub offsets: NodeId,
    /// The array `[block][draw]`.
    pub blocks: NodeId,
}

impl DrawIndices {
    pub fn new(builder: &mut Builder, sample: Sample, is_preparation: bool) -> Self {
        let mut tables = Tables::new(TABLES, is_preparation);
        let [low, middle, high] = (sample.digits)
            .map(|digit| tables.read_masks(builder, digit.random_bit_count, sample.draw_count));
        let offset_planes = [low, middle];
        let offsets = encode_one_hot(builder, &offset_planes.concat());
        let integers = encode_one_hot(builder, &high);
        let block_count = sample.get_block_count();
        let blocks =
            sample.digits[2].evaluate_predicate(builder, integers, block_count, |block, value| {
                block == value
            });
        Self {
            sample,
            offset_planes,
            offsets: tables.keep_bits(builder, offsets),
            blocks: tables.keep_bits(builder, blocks),
            tables,
        }
    }

    pub fn retain_variables(&self, builder: &mut Builder) {
        self.tables.retain_variables(builder);
    }

    /// Returns the array `[block][plane][offset]` of `planes`, with zeros past the last row.
    pub fn arrange_planes(&self, builder: &mut Builder, planes: &[NodeId]) -> NodeId {
        let (block_count, block_size) =
            (self.sample.get_block_count(), self.sample.get_block_size());
        let padded_count = block_count * block_size;
        let padding = builder.create_constant(0, padded_count - builder.get_length(planes[0]));
        let parts = Vec::from_iter(planes.iter().flat_map(|&plane| [plane, padding]));
        let padded = builder.concatenate_values(&parts);
        let axes = [
            (block_count, block_size),
            (planes.len(), padded_count),
            (block_size, 1),
        ];
        builder.gather_strided(padded, 0, &axes)
    }

    /// Returns, for all pairs of draws, whether the first has the earlier index.
    pub fn compare_pairs(&self, builder: &mut Builder) -> NodeId {
        let draw_count = self.sample.draw_count;
        let [left, right] = Partitions::list_all_pairs(draw_count).list_operands();
        let triangles: [std::sync::Arc<[u32]>; 2] =
            [(&left, &right), (&right, &left)].map(|(rows, columns)| {
                (rows.iter().zip(columns))
                    .map(|(row, column)| row * draw_count as u32 + column)
                    .collect()
            });
        let [low, middle] =
            (self.offset_planes.each_ref()).map(|planes| encode_one_hot(builder, planes));
        let orders = [low, middle, self.blocks].map(|one_hot| {
            let one_hot = builder.delay_value(one_hot, 0);
            let radix = builder.get_length(one_hot) / draw_count;
            let rows = builder.gather_strided(one_hot, 0, &[(draw_count, 1), (radix, draw_count)]);
            let exceeds = test_bounds(builder, one_hot, draw_count);
            let is_earlier = multiply_matrix(builder, rows, radix, exceeds);
            (triangles.clone()).map(|cells| builder.gather_list(is_earlier, cells))
        });
        combine_digit_orders(builder, &orders)
    }

    /// Returns whether each of `row_count` rows precedes that of `draw`, in layer 1.
    pub fn flag_earlier_rows(
        &self,
        builder: &mut Builder,
        draw: usize,
        row_count: usize,
    ) -> NodeId {
        let (block_count, block_size) =
            (self.sample.get_block_count(), self.sample.get_block_size());
        let [block, offset] =
            [(self.blocks, block_count), (self.offsets, block_size)].map(|(one_hot, radix)| {
                builder.gather_strided(one_hot, draw, &[(radix, self.sample.draw_count)])
            });
        let columns = [
            (test_bounds(builder, block, 1), 1),
            (block, 1),
            (test_bounds(builder, offset, 1), 0),
        ];
        let [is_earlier_block, is_same_block, is_earlier_offset] =
            columns.map(|(column, stride)| {
                let padded = builder.gather_strided(
                    column,
                    0,
                    &[(block_count, stride), (block_size, 1 - stride)],
                );
                builder.gather_strided(padded, 0, &[(row_count, 1)])
            });
        builder.multiply_and_add(is_same_block, is_earlier_offset, is_earlier_block)
    }
}

/// Returns whether each digit of `one_hot`, an array `[value][digit]`, exceeds each value. So does one without a value.
fn test_bounds(builder: &mut Builder, one_hot: NodeId, digit_count: usize) -> NodeId {
    let is_at_most = sum_prefixes(builder, one_hot, digit_count);
    builder.complement_bits(is_at_most)
}
