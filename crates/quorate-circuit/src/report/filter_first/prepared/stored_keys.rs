//! Rows that earlier stages have computed as bits: the candidates of a long list.
//!
//! Their keys are published under a prepared mask. The preparation stores the products within each digit of that
//! mask, and its drawn rows, so the digits and the drawn keys take no more rounds than those of converted totals.

use super::indices::DrawIndices;
use super::rows::{DIGIT_BIT_COUNT, RADIX};
use super::tables::Tables;
use crate::Builder;
use crate::gadgets::{combine_subsets, pack_planes};
use crate::integer::multiply_matrix;
use crate::report::namespace::Namespace;
use crate::stage::{NodeId, Term, VariableId};

const TABLES: Namespace = Namespace::FILTER.get_child(6);
const NAMESPACE: Namespace = Namespace::FILTER.get_child(7);
/// The public bytes `[byte][row]` of the masked keys.
pub(super) const MASKED_KEYS: VariableId = NAMESPACE.get_variable(0);
/// The bits `[byte][draw][bit]` of the mask's drawn rows.
pub(super) const DRAWN_MASKS: VariableId = NAMESPACE.get_variable(1);

/// The dimensions of the keys.
#[derive(Clone, Copy)]
pub(super) struct StoredKeys {
    pub row_count: usize,
    pub bit_count: usize,
}

impl StoredKeys {
    /// Publishes the bytes `[byte][row]` of `keys`.
    pub fn publish_keys(self, builder: &mut Builder, keys: NodeId) {
        let mask = self.read_mask_bytes(builder);
        let mask = builder.concatenate_values(&mask);
        let published = builder.publish_masked(keys, mask);
        builder.store_published(MASKED_KEYS, published);
    }

    /// Returns the number of prepared bits per row.
    pub fn count_table_bits(self) -> usize {
        self.bit_count.div_ceil(DIGIT_BIT_COUNT) * (RADIX - 1 - DIGIT_BIT_COUNT)
    }

    /// Returns the monomials of each digit of the mask, and their tables, which a preparation stores.
    pub fn read_monomials(
        self,
        builder: &mut Builder,
        is_preparation: bool,
    ) -> (Vec<Vec<NodeId>>, Tables) {
        let (mut tables, planes) = (
            Tables::new(TABLES, is_preparation),
            self.read_mask_planes(builder),
        );
        let one = builder.create_constant(1, self.row_count);
        let monomials = Vec::from_iter(planes.chunks(DIGIT_BIT_COUNT).map(|bits| {
            combine_subsets(one, bits, |left, right| {
                let product = builder.multiply_values(left, right);
                tables.keep_bits(builder, product)
            })
        }));
        (monomials, tables)
    }

    /// Stores [`DRAWN_MASKS`].
    pub fn prepare_draws(self, builder: &mut Builder, indices: &DrawIndices) {
        let mask = self.read_mask_bytes(builder);
        let bits = select_rows(builder, indices, &mask);
        builder.store_variable(DRAWN_MASKS, bits);
    }

    /// Returns the bits `[bit][draw]` of the keys at `indices`, in layer 2.
    pub fn fetch_keys(self, builder: &mut Builder, indices: &DrawIndices) -> NodeId {
        let (published, draw_count) = (self.read_published(builder), indices.sample.draw_count);
        let bytes = Vec::from_iter((0..self.bit_count.div_ceil(8)).map(|byte| {
            builder.gather_strided(published, byte * self.row_count, &[(self.row_count, 1)])
        }));
        let masked = select_rows(builder, indices, &bytes);
        let mask = builder.read_bits(DRAWN_MASKS, builder.get_length(masked));
        let bits = builder.add_values(&[masked, mask]);
        let planes = self.split_planes(builder, bits, draw_count);
        builder.concatenate_values(&planes)
    }

    /// Returns the [`RADIX`] monomials of the complement of each digit. A bit above the key has the complement 1.
    pub fn compute_complements(self, builder: &mut Builder) -> Vec<Vec<NodeId>> {
        let (mut digits, _) = self.read_monomials(builder, false);
        let published = self.read_published_planes(builder);
        for (monomials, planes) in digits.iter_mut().zip(published.chunks(DIGIT_BIT_COUNT)) {
            for (bit, &plane) in planes.iter().enumerate() {
                let public = builder.complement_bits(plane);
                for subset in (0..monomials.len()).filter(|subset| subset >> bit & 1 == 1) {
                    let others = monomials[subset - (1 << bit)];
                    monomials[subset] = builder.multiply_and_add(public, others, monomials[subset]);
                }
            }
            *monomials = monomials.repeat(RADIX / monomials.len());
        }
        digits
    }

    /// Returns the bit planes of the keys.
    pub fn compute_planes(self, builder: &mut Builder) -> Vec<NodeId> {
        let (published, masks) = (
            self.read_published_planes(builder),
            self.read_mask_planes(builder),
        );
        (published.into_iter().zip(masks))
            .map(|(published, mask)| builder.add_values(&[published, mask]))
            .collect()
    }

    fn read_published(self, builder: &mut Builder) -> NodeId {
        builder.read_published(MASKED_KEYS, self.bit_count.div_ceil(8) * self.row_count)
    }

    fn read_published_planes(self, builder: &mut Builder) -> Vec<NodeId> {
        let bytes = self.read_published(builder);
        let bits = builder.unpack_public_bytes(bytes);
        self.split_planes(builder, bits, self.row_count)
    }

    /// Returns the planes of `bits`, an array `[byte][row][bit]` of `row_count` rows.
    fn split_planes(self, builder: &mut Builder, bits: NodeId, row_count: usize) -> Vec<NodeId> {
        let offsets = (0..self.bit_count).map(|bit| bit / 8 * 8 * row_count + bit % 8);
        offsets
            .map(|offset| builder.gather_strided(bits, offset, &[(row_count, 8)]))
            .collect()
    }

    fn read_mask_planes(self, builder: &mut Builder) -> Vec<NodeId> {
        let read_plane = |bit| NAMESPACE.read_mask_bits(builder, bit, self.row_count);
        (0..self.bit_count).map(read_plane).collect()
    }

    fn read_mask_bytes(self, builder: &mut Builder) -> Vec<NodeId> {
        let planes = self.read_mask_planes(builder);
        pack_planes(builder, &planes)
    }
}

/// Returns the bits `[byte][draw][bit]` of the rows of `byte_planes` at `indices`. A draw past the last row is zero.
fn select_rows(builder: &mut Builder, indices: &DrawIndices, byte_planes: &[NodeId]) -> NodeId {
    let (sample, size_bytes) = (indices.sample, byte_planes.len());
    let (draw_count, length) = (sample.draw_count, size_bytes * sample.draw_count);
    let rows = indices.arrange_planes(builder, byte_planes);
    let candidates = multiply_matrix(builder, rows, sample.get_block_size(), indices.offsets);
    let terms = Vec::from_iter((0..sample.get_block_count()).map(|block| {
        let axes = [(size_bytes, 0), (draw_count, 1)];
        Term::Product(
            builder.gather_strided(candidates, block * length, &[(length, 1)]),
            builder.gather_strided(indices.blocks, block * draw_count, &axes),
        )
    }));
    let bytes = builder.sum_terms(length, terms);
    builder.unpack_bytes(bytes)
}
