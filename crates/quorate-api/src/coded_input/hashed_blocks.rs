//! Vectors that a party protects with a linear hash under a secret key.
//!
//! A client knows the checksum, so it can give any piece, mask share or sum the checksum zero. A party that omitted or
//! zeroed that vector would then cause an undetected wrong total. The secret hash has no such inputs.

use std::ops::Range;

use quorate_circuit::machine::Buffer;
use quorate_math::{BlockLayout, LinearHash};

use super::ELEMENT_BYTES;

/// Blocks, with the secret hash that each segment should have. Every linear map is applied to both.
#[derive(Clone, Debug, Default)]
pub(super) struct HashedBlocks {
    pub data: Buffer,
    /// An array `[block][range]`.
    pub hashes: Buffer,
}

impl HashedBlocks {
    /// Hashes `data`, as one segment if it has no `layout`. The caller verifies it *afterwards*, so that no fault
    /// falls between the two.
    pub(super) fn new(hash: &LinearHash, layout: Option<BlockLayout>, data: Buffer) -> Self {
        let hashes = hash_segments(hash, layout, &data);
        Self { data, hashes }
    }

    /// Returns whether the segments have their hashes.
    pub(super) fn is_intact(&self, hash: &LinearHash, layout: Option<BlockLayout>) -> bool {
        *hash_segments(hash, layout, &self.data) == *self.hashes
    }

    /// Returns a copy of the blocks of the range with `index`.
    pub(super) fn copy_range(&self, layout: BlockLayout, index: usize) -> Self {
        Self {
            data: copy_columns(
                &self.data,
                layout.get_block_bytes(),
                layout.locate_range(index),
            )
            .into(),
            hashes: copy_range_tags(&self.hashes, layout, index).into(),
        }
    }
}

/// Returns the elements of the range with `index` in `tags`, an array `[block][range]`.
pub(super) fn copy_range_tags(tags: &[u8], layout: BlockLayout, index: usize) -> Vec<u8> {
    let columns = index * ELEMENT_BYTES..(index + 1) * ELEMENT_BYTES;
    copy_columns(tags, layout.count_ranges() * ELEMENT_BYTES, columns)
}

fn copy_columns(matrix: &[u8], row_bytes: usize, columns: Range<usize>) -> Vec<u8> {
    Vec::from_iter(
        matrix
            .chunks_exact(row_bytes)
            .map(|row| &row[columns.clone()]),
    )
    .concat()
}

fn hash_segments(hash: &LinearHash, layout: Option<BlockLayout>, data: &[u8]) -> Buffer {
    let segments = match layout {
        Some(layout) => Vec::from_iter(data.chunks_exact(layout.get_block_bytes()).flat_map(
            |block| (0..layout.count_ranges()).map(move |index| &block[layout.locate_range(index)]),
        )),
        None => vec![data],
    };
    Buffer::from(Vec::from_iter(segments.into_iter().flat_map(|segment| {
        let mut hash = hash.clone();
        hash.absorb_vector(0, 0, segment);
        hash.compute_hash()
    })))
}
