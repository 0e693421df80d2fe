//! Sums that a party protects with a linear hash under a secret key.
//!
//! A client knows the checksum, so it can give any piece, mask share or sum the checksum zero. A party that omitted or
//! zeroed that vector would then cause an undetected wrong total. The secret hash has no such inputs.

use std::collections::BTreeMap;

use quorate_circuit::machine::Buffer;
use quorate_math::LinearHash;
use quorate_types::ids::Digest;

use super::{ELEMENT_BYTES, FIELD};

/// Blocks, with the secret hash that each should have. Every linear map is applied to both.
#[derive(Clone, Debug, Default)]
pub struct HashedBlocks {
    pub(super) data: Buffer,
    pub(super) hashes: Buffer,
}

impl HashedBlocks {
    /// Hashes `data`. The caller verifies it *afterwards*, so that no fault falls between the two.
    pub(super) fn new(hash: &LinearHash, data: Buffer, block_count: usize) -> Self {
        let hashes = hash_blocks(hash, &data, block_count);
        Self { data, hashes }
    }

    /// Returns whether the blocks have their hashes.
    pub(super) fn is_intact(&self, hash: &LinearHash) -> bool {
        *hash_blocks(hash, &self.data, self.hashes.len() / ELEMENT_BYTES) == *self.hashes
    }
}

fn hash_blocks(hash: &LinearHash, data: &[u8], block_count: usize) -> Buffer {
    let blocks = data.chunks(data.len().div_ceil(block_count.max(1)).max(1));
    Buffer::from(Vec::from_iter(blocks.flat_map(|block| {
        let mut hash = hash.clone();
        hash.absorb_vector(0, 0, block);
        hash.compute_hash()
    })))
}

/// The sum of one vector of each input. The order of the terms does not affect it.
#[derive(Default)]
pub struct BlockSum {
    data: Buffer,
    /// The secret hashes of each term, by the digest of its header.
    term_hashes: BTreeMap<Digest, Buffer>,
}

impl BlockSum {
    /// Returns whether the input with `header` is a term.
    pub fn contains(&self, header: Digest) -> bool {
        self.term_hashes.contains_key(&header)
    }

    /// Adds `term`, unless the input with `header` is in the sum or has another size than the other terms.
    pub fn add_term(&mut self, header: Digest, term: &HashedBlocks) {
        if self.term_hashes.is_empty() {
            self.data = Buffer::new(term.data.len());
        }
        if !self.contains(header) && term.data.len() == self.data.len() {
            FIELD.add_vector(&mut self.data, &term.data);
            self.term_hashes.insert(header, term.hashes.clone());
        }
    }

    /// Reverts [`Self::add_term`].
    pub fn subtract_term(&mut self, header: Digest, term: &HashedBlocks) {
        if term.data.len() == self.data.len() && self.term_hashes.remove(&header).is_some() {
            FIELD.subtract_vector(&mut self.data, &term.data);
        }
    }

    /// Returns a copy of the sum, with the hashes that the inputs with `headers` add up to. It is intact only if
    /// exactly those are its terms.
    pub fn copy_total(&self, headers: impl IntoIterator<Item = Digest>) -> Option<HashedBlocks> {
        let mut term_hashes = headers
            .into_iter()
            .map(|header| self.term_hashes.get(&header));
        let mut hashes = term_hashes.next()??.clone();
        for term in term_hashes {
            FIELD.add_vector(&mut hashes, term?);
        }
        Some(HashedBlocks {
            data: self.data.clone(),
            hashes,
        })
    }
}
