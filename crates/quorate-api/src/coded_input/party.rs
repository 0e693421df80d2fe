//! One party's way from stored pieces to its share of a sum of coded inputs.
//!
//! ```text
//! header -> checksums, mask share --- sum ------------------------------+-> share of degree 2t
//! piece ----------------------------- sum -> fragments -> d of the peers' +
//! ```
//!
//! Signed tags, the secret hash or a digest cover each vector at all times. Each step starts the next protection
//! before it checks the previous one.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::machine::Buffer;
use quorate_math::{BlockLayout, CodedScheme, LinearHash, ShareIndex, TagHashes};
use quorate_types::ids::{Digest, PartyId};
use rand::{CryptoRng, Rng};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{CodedInput, CodedPiece, ELEMENT_BYTES, FIELD, HashedBlocks};
use crate::bundle::BundleError;
use crate::pairwise_keys::PairwiseKeys;

/// What a party needs to read coded inputs.
pub struct CodedParty {
    /// The scheme of the party's epoch.
    pub scheme: CodedScheme,
    /// The party's keys.
    pub keys: Arc<PairwiseKeys>,
    /// Its key exists only in this process.
    secret_hash: LinearHash,
}

/// What a header adds to a sum, or the sum of that over several inputs.
#[derive(Clone, Debug)]
pub struct HeaderTerms {
    /// The checksums among its tags, as one block.
    pub checksums: HashedBlocks,
    /// The party's mask share.
    pub mask_share: HashedBlocks,
}

/// The block of a sum of pieces that its receiver needs. It is public.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    /// The field elements.
    pub data: Bytes,
    pub(super) digest: Digest,
}

/// A party's share of a sum of inputs, of degree 2t.
#[derive(Debug)]
pub struct CodedShare {
    /// The layout of the inputs.
    pub layout: BlockLayout,
    /// The sum of the checksums that the banks have signed. It is public, and equal at all parties.
    pub checksums: Bytes,
    pub(super) blocks: HashedBlocks,
}

impl CodedParty {
    /// Draws the secret hash of the party with `keys`.
    pub fn new(keys: Arc<PairwiseKeys>, random: &mut impl CryptoRng) -> Self {
        Self {
            scheme: CodedScheme::new(keys.parameters),
            secret_hash: LinearHash::new(FIELD, &*Zeroizing::new(random.random::<[u8; 32]>())),
            keys,
        }
    }

    /// Returns the terms of the stored `header` that has this `digest`, if this party's mask share matches it.
    pub fn open_header(&self, digest: Digest, header: &[u8]) -> Result<HeaderTerms, BundleError> {
        let input = CodedInput::decode_header(header, &self.keys.roster, &self.scheme)?;
        let checksums = TagHashes::select_checksums(&input.signed.value.tags);
        let mask_share = input.expand_mask_share(&self.scheme, &self.keys)?;
        let terms = HeaderTerms {
            checksums: HashedBlocks::new(&self.secret_hash, checksums.into(), 1),
            mask_share: HashedBlocks::new(
                &self.secret_hash,
                mask_share,
                self.scheme.count_share_blocks(),
            ),
        };
        if Digest::from_bytes(header) != digest {
            return Err(BundleError::Malformed);
        }
        input.verify_mask_share(&self.scheme, self.keys.party, &terms.mask_share.data)?;
        Ok(terms)
    }

    /// Returns the term of this party's `piece`, if `expected` accepts it.
    pub fn open_piece(
        &self,
        expected: &CodedPiece,
        piece: &[u8],
    ) -> Result<HashedBlocks, BundleError> {
        let term = HashedBlocks::new(
            &self.secret_hash,
            piece.to_vec().into(),
            self.scheme.count_piece_blocks(),
        );
        (expected.accepts_piece(&term.data).then_some(term)).ok_or(BundleError::InvalidProof)
    }

    /// Returns the fragments of this party's `piece_sum`, or `None` if that is corrupted.
    /// [`CodedScheme::locate_fragment`] selects one for each receiver.
    pub fn cut_fragments(&self, piece_sum: &HashedBlocks) -> Option<Vec<Fragment>> {
        let block_bytes = piece_sum.data.len() / self.scheme.count_piece_blocks();
        let blocks =
            (piece_sum.data.chunks(block_bytes)).zip(piece_sum.hashes.chunks(ELEMENT_BYTES));
        Option::from_iter(blocks.map(|(block, hash)| {
            let data = Bytes::copy_from_slice(block);
            let digest = Digest::from_bytes(&data);
            let copy = HashedBlocks::new(&self.secret_hash, data.to_vec().into(), 1);
            (*copy.hashes == *hash).then_some(Fragment { data, digest })
        }))
    }

    /// Returns the `fragment` of `sender`, if it has its digest and matches the summed `checksums` of inputs with `layout`.
    pub fn open_fragment(
        &self,
        (layout, checksums): (BlockLayout, &HashedBlocks),
        sender: PartyId,
        fragment: &Fragment,
    ) -> Option<HashedBlocks> {
        let index = self.scheme.locate_fragment(self.get_share_index())?;
        (fragment.data.len() == layout.get_block_bytes()).then_some(())?;
        let block = HashedBlocks::new(&self.secret_hash, fragment.data.to_vec().into(), 1);
        let piece_tags = self
            .scheme
            .derive_piece_tags(&checksums.data, sender.to_share_index());
        let tags = piece_tags
            .chunks(layout.count_ranges() * ELEMENT_BYTES)
            .nth(index)?;
        (TagHashes::with_checksum(layout).has_tags(&block.data, tags)
            && Digest::from_bytes(&block.data) == fragment.digest)
            .then_some(block)
    }

    /// Returns the number of fragments that [`Self::decode_share`] needs.
    pub fn count_needed_fragments(&self) -> usize {
        (self.scheme.locate_fragment(self.get_share_index()))
            .map_or(0, |_| self.scheme.get_dimension())
    }

    /// Returns whether the `sums` of headers are those of the inputs that they were copied for.
    pub fn has_intact_sums(&self, sums: &HeaderTerms) -> bool {
        [&sums.checksums, &sums.mask_share]
            .iter()
            .all(|sum| sum.is_intact(&self.secret_hash))
    }

    /// Returns this party's share of the inputs whose headers have these `sums`, from the opened `fragments` of their
    /// pieces. Returns `None` if those are too few, or if any vector is corrupted.
    pub fn decode_share(
        &self,
        (layout, sums): (BlockLayout, &HeaderTerms),
        fragments: &[(PartyId, &HashedBlocks)],
    ) -> Option<CodedShare> {
        let decode_vector = |select_vector: fn(&HashedBlocks) -> &Buffer| {
            let symbols = fragments
                .iter()
                .map(|(sender, block)| (sender.to_share_index(), &**select_vector(block)));
            let mask = select_vector(&sums.mask_share);
            let mut share = Buffer::new(mask.len());
            (self.scheme.write_public_part(
                self.get_share_index(),
                &Vec::from_iter(symbols),
                &mut share,
            ))
            .ok()?;
            FIELD.add_vector(&mut share, mask);
            Some(share)
        };
        let share = CodedShare {
            layout,
            checksums: FIELD
                .encode_elements(&FIELD.decode_elements(&sums.checksums.data))
                .into(),
            blocks: HashedBlocks {
                data: decode_vector(|blocks| &blocks.data)?,
                hashes: decode_vector(|blocks| &blocks.hashes)?,
            },
        };
        self.copy_blocks(&share).map(|_| share)
    }

    /// Returns a copy of the blocks of `share`, if that copy matches the secret hash and the signed checksums.
    pub fn copy_blocks(&self, share: &CodedShare) -> Option<Buffer> {
        let copy = share.blocks.clone();
        let tags = self
            .scheme
            .derive_share_tags(&share.checksums, self.get_share_index());
        (TagHashes::with_checksum(share.layout).has_tags(&copy.data, &tags)
            && copy.is_intact(&self.secret_hash))
        .then_some(copy.data)
    }

    fn get_share_index(&self) -> ShareIndex {
        self.keys.party.to_share_index()
    }
}
