//! Keys: how the totals become keys, and how stored keys are read and compared.
//!
//! A key is the offset total above the complemented row index. So keys are distinct, and the
//! earlier row wins a tie. Padding rows have the total zero and later indices, so they rank last.

use std::ops::Range;
use std::sync::Arc;

use super::layout::Layout;
use super::query::Partitions;
use super::variables::KEY_BITS;
use crate::Builder;
use crate::gadgets::{extend_comparison, pack_planes};
use crate::stage::NodeId;

/// Returns one plane per byte of the keys of `row_count` rows, padding included, from the bit planes
/// of the counterparties' `totals`.
pub(super) fn pack_keys(
    builder: &mut Builder,
    layout: &Layout,
    totals: &[NodeId],
    row_count: usize,
) -> Vec<NodeId> {
    pack_key_range(builder, layout, totals, 0..row_count)
}

/// Like [`pack_keys`], for the `rows` of a longer list. The `totals` start with that of the first one.
pub(super) fn pack_key_range(
    builder: &mut Builder,
    layout: &Layout,
    totals: &[NodeId],
    rows: Range<usize>,
) -> Vec<NodeId> {
    let mut byte_planes = pack_totals(builder, layout, totals, rows.len());
    for (byte, plane) in (0..layout.index_bit_count.div_ceil(8)).zip(&mut byte_planes) {
        let indices = create_index_plane(builder, layout, byte, rows.clone());
        *plane = builder.add_values(&[*plane, indices]);
    }
    byte_planes
}

/// Like [`pack_keys`], with zeros instead of the indices.
pub(super) fn pack_totals(
    builder: &mut Builder,
    layout: &Layout,
    totals: &[NodeId],
    row_count: usize,
) -> Vec<NodeId> {
    let counterparty_count = builder.get_length(totals[0]);
    let mut planes = vec![builder.create_constant(0, counterparty_count); layout.index_bit_count];
    planes.extend(totals);
    let padding = builder.create_constant(0, row_count - counterparty_count);
    (pack_planes(builder, &planes).into_iter())
        .map(|plane| builder.concatenate_values(&[plane, padding]))
        .collect()
}

/// Returns the byte with index `byte` of each row's complemented index.
pub(super) fn create_index_plane(
    builder: &mut Builder,
    layout: &Layout,
    byte: usize,
    rows: Range<usize>,
) -> NodeId {
    let indices = rows.map(|row| (layout.complement_index(row) >> (8 * byte)) as u8);
    builder.create_literal(indices.collect())
}

/// The shape of an array of key bits `[block][byte][row in block][bit in byte]`.
#[derive(Clone, Copy, Debug)]
pub(super) struct KeyTable {
    pub row_count: usize,
    pub block_size: usize,
    pub key_bit_count: usize,
}

impl KeyTable {
    pub fn get_key_size_bytes(&self) -> usize {
        self.key_bit_count.div_ceil(8)
    }

    /// Returns the number of elements of the array.
    pub fn get_length(&self) -> usize {
        8 * self.get_key_size_bytes() * self.row_count
    }

    /// Returns the bit planes of all rows.
    pub fn load_all_rows(&self, builder: &mut Builder, bits: NodeId) -> Vec<NodeId> {
        let axes = [
            (
                self.row_count / self.block_size,
                self.get_row_offset(self.block_size),
            ),
            (self.block_size, 8),
        ];
        (0..self.key_bit_count)
            .map(|bit| builder.gather_strided(bits, self.get_bit_offset(bit), &axes))
            .collect()
    }

    /// Returns the bit planes of `count` copies of one row.
    pub fn broadcast_row(
        &self,
        builder: &mut Builder,
        bits: NodeId,
        row: usize,
        count: usize,
    ) -> Vec<NodeId> {
        let offsets =
            (0..self.key_bit_count).map(|bit| self.get_row_offset(row) + self.get_bit_offset(bit));
        offsets
            .map(|offset| builder.gather_strided(bits, offset, &[(count, 0)]))
            .collect()
    }

    /// Returns the bit planes of `rows` of [`KEY_BITS`].
    pub fn load_stored_rows(&self, builder: &mut Builder, rows: &[u32]) -> Vec<NodeId> {
        let bits = builder.read_bits(KEY_BITS, self.get_length());
        self.load_rows(builder, bits, rows)
    }

    /// Returns the bit planes of `rows`.
    pub fn load_rows(&self, builder: &mut Builder, bits: NodeId, rows: &[u32]) -> Vec<NodeId> {
        // One index list per plane reads the least, but the lists take 4 bytes per bit.
        if rows.len() > self.row_count / 8 {
            let planes = self.load_all_rows(builder, bits);
            return gather_planes(builder, &planes, rows.into());
        }
        let row_offsets: Vec<usize> = rows
            .iter()
            .map(|&row| self.get_row_offset(row as usize))
            .collect();
        let load_plane = |bit| {
            let bit_offset = self.get_bit_offset(bit);
            builder.gather_list(
                bits,
                row_offsets
                    .iter()
                    .map(|offset| (offset + bit_offset) as u32)
                    .collect(),
            )
        };
        (0..self.key_bit_count).map(load_plane).collect()
    }

    fn get_row_offset(&self, row: usize) -> usize {
        8 * (row / self.block_size * self.block_size * self.get_key_size_bytes()
            + row % self.block_size)
    }

    fn get_bit_offset(&self, bit: usize) -> usize {
        bit / 8 * 8 * self.block_size + bit % 8
    }
}

/// Returns the results of `partitions`, whose rows have the bit planes `planes`. `low_results` has
/// those for the less significant key bits, if `planes` omits any.
pub(super) fn compare_rows(
    builder: &mut Builder,
    planes: &[NodeId],
    partitions: &Partitions,
    low_results: Option<NodeId>,
) -> NodeId {
    let [left, right] = partitions
        .list_operands()
        .map(|indices| gather_planes(builder, planes, indices.into()));
    extend_comparison(builder, &left, &right, low_results)
}

fn gather_planes(builder: &mut Builder, planes: &[NodeId], indices: Arc<[u32]>) -> Vec<NodeId> {
    planes
        .iter()
        .map(|&plane| builder.gather_list(plane, indices.clone()))
        .collect()
}
