//! One party's way from a stored input to its share of a sum, of degree 2t, range by range.
//!
//! ```text
//! header -> checksums, mask share --- sum ------------------------------+-> share
//! piece ----------------------------- sum -> fragments -> d of the peers' +
//! ```
//!
//! Signed tags, the secret hash or a digest cover each vector at all times. Each step starts the next protection
//! before it checks the previous one.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::machine::Buffer;
use quorate_math::{BlockLayout, CodedScheme, LinearHash, ShareIndex, TagHashes};
use quorate_types::ids::{Digest, PartyId, PartySet};
use rand::{CryptoRng, Rng};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::hashed_blocks::{HashedBlocks, copy_range_tags};
use super::sum::{CHECKSUMS, MASK_SHARE, PIECE};
use super::{CodedInput, CodedSum, CodedTerm, ELEMENT_BYTES, FIELD};
use crate::bundle::BundleError;
use crate::pairwise_keys::PairwiseKeys;

/// What a party needs to read coded inputs.
pub struct CodedParty {
    /// The scheme of the party's epoch.
    pub scheme: CodedScheme,
    /// The party's keys.
    pub keys: Arc<PairwiseKeys>,
    /// Its key exists only in this process.
    pub(super) secret_hash: LinearHash,
}

/// One block of one range, which a party derives from its sum for a peer.
#[derive(Clone, derive_more::Debug, Serialize, Deserialize)]
#[debug("Fragment({digest})")]
pub struct Fragment {
    /// The field elements.
    pub data: Bytes,
    /// The checksums that the receiver cannot derive from the headers.
    pub(super) checksums: Bytes,
    digest: Digest,
}

/// Why a step has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// This party's sum is corrupted, and must be computed again from the stored inputs.
    OwnSum,
    /// The fragments of these senders are corrupted, and the others are too few.
    Senders(PartySet),
}

/// A party's share of one range of a sum, of degree 2t.
#[derive(Debug)]
pub struct CodedShare {
    /// The layout of the range.
    pub layout: BlockLayout,
    /// The sum of the checksums that the banks have signed. It is public, and equal at all parties.
    pub checksums: Vec<u8>,
    pub(super) blocks: HashedBlocks,
}

/// A copy of one range of a party's sum. Only `checksums` has been verified.
pub(super) struct SumRange {
    pub layout: BlockLayout,
    pub checksums: Vec<u8>,
    pub blocks: HashedBlocks,
}

impl Fragment {
    pub(super) fn new(data: Bytes, checksums: Bytes) -> Self {
        let digest = compute_digest(&data, &checksums);
        Self {
            data,
            checksums,
            digest,
        }
    }

    /// Returns the size of the elements and the checksums.
    pub fn get_size_bytes(&self) -> usize {
        self.data.len() + self.checksums.len()
    }

    /// Returns whether the fragment is unchanged since its sender has verified it.
    pub fn is_intact(&self) -> bool {
        compute_digest(&self.data, &self.checksums) == self.digest
    }
}

fn compute_digest(data: &[u8], checksums: &[u8]) -> Digest {
    Digest(
        blake3::Hasher::new()
            .update(data)
            .update(checksums)
            .finalize()
            .into(),
    )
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

    /// Returns the term of a stored input, if `header` has this `digest`, and this party's `piece` matches it.
    pub fn open_term(
        &self,
        digest: Digest,
        header: &[u8],
        piece: &[u8],
    ) -> Result<CodedTerm, BundleError> {
        let input = CodedInput::decode_header(header, &self.keys.roster, &self.scheme)?;
        let hash_blocks = |data| HashedBlocks::new(&self.secret_hash, Some(input.layout), data);
        let checksums = TagHashes::select_checksums(&input.signed.value.tags);
        let checksums = HashedBlocks::new(&self.secret_hash, None, checksums.into());
        if Digest::from_bytes(header) != digest {
            return Err(BundleError::Malformed);
        }
        let piece = hash_blocks(piece.to_vec().into());
        if !input
            .select_piece(&self.scheme, self.keys.party)
            .accepts_piece(&piece.data)
        {
            return Err(BundleError::WrongParts);
        }
        let open_mask_share = || {
            let share = hash_blocks(input.expand_mask_share(&self.scheme, &self.keys).ok()?);
            (input
                .verify_mask_share(&self.scheme, self.keys.party, &share.data)
                .ok())
            .map(|()| share)
        };
        // A second failure is due to the client, unless the decoded header is corrupted.
        let mask_share = open_mask_share().or_else(open_mask_share);
        if mask_share.is_none() && Digest::from_bytes(&input.encode_header()) != digest {
            return Err(BundleError::Malformed);
        }
        Ok(CodedTerm {
            header: digest,
            layout: input.layout,
            vectors: mask_share.map(|mask_share| [checksums, mask_share, piece]),
        })
    }

    /// Returns the fragment of this party's sum of pieces for each party that has a public part.
    pub fn cut_fragments(
        &self,
        sum: &CodedSum,
        range: usize,
    ) -> Result<Vec<Option<Fragment>>, Fault> {
        let SumRange { layout, blocks, .. } = self.copy_range(sum, PIECE, range)?;
        let data = blocks
            .data
            .chunks(layout.get_block_bytes())
            .map(Bytes::copy_from_slice);
        let fragments = Vec::from_iter(data.map(|data| Fragment::new(data, Bytes::new())));
        let data = Vec::from_iter(fragments.iter().map(|fragment| &fragment.data[..]))
            .concat()
            .into();
        self.verify_hashes(layout, &HashedBlocks { data, ..blocks })?;
        let receivers = (0..self.keys.parameters.party_count).map(ShareIndex);
        Ok(Vec::from_iter(receivers.map(|receiver| {
            Some(fragments[self.scheme.locate_fragment(receiver)?].clone())
        })))
    }

    /// Returns the number of fragments that [`Self::decode_share`] needs.
    pub fn count_needed_fragments(&self) -> usize {
        (self.scheme.locate_fragment(self.get_share_index()))
            .map_or(0, |_| self.scheme.get_dimension())
    }

    /// Returns this party's share of one `range` of `sum`, from its [`Self::cut_fragments`] of enough parties.
    pub fn decode_share(
        &self,
        sum: &CodedSum,
        range: usize,
        fragments: &BTreeMap<PartyId, Fragment>,
    ) -> Result<CodedShare, Fault> {
        let SumRange {
            layout,
            checksums,
            blocks: mask,
        } = self.copy_range(sum, MASK_SHARE, range)?;
        let hashes = TagHashes::with_checksum(layout);
        let piece_tags = self.scheme.derive_all_piece_tags(&checksums);
        let index = self
            .scheme
            .locate_fragment(self.get_share_index())
            .unwrap_or_default();
        let blocks = select_fragments(
            self.count_needed_fragments(),
            fragments,
            |sender, fragment| {
                let block = HashedBlocks::new(
                    &self.secret_hash,
                    Some(layout),
                    fragment.data.to_vec().into(),
                );
                let tag = piece_tags
                    .get(sender.to_index())?
                    .chunks(ELEMENT_BYTES)
                    .nth(index)?;
                (hashes.has_tags(&block.data, tag)
                    && compute_digest(&block.data, &[]) == fragment.digest)
                    .then_some(block)
            },
        )?;
        let decode_vector = |select_vector: fn(&HashedBlocks) -> &Buffer| {
            let symbols = blocks
                .iter()
                .map(|(sender, block)| (*sender, &**select_vector(block)));
            let mut share = Buffer::new(select_vector(&mask).len());
            (self.scheme.write_public_part(
                self.get_share_index(),
                &Vec::from_iter(symbols),
                &mut share,
            ))
            .map_err(|_| Fault::OwnSum)?;
            FIELD.add_vector(&mut share, select_vector(&mask));
            Ok(share)
        };
        let blocks = HashedBlocks {
            data: decode_vector(|blocks| &blocks.data)?,
            hashes: decode_vector(|blocks| &blocks.hashes)?,
        };
        let share = CodedShare {
            layout,
            checksums,
            blocks,
        };
        self.copy_blocks(&share).map(|_| share).ok_or(Fault::OwnSum)
    }

    /// Returns a copy of the blocks of `share`, if that copy matches the secret hash and the signed checksums.
    pub fn copy_blocks(&self, share: &CodedShare) -> Option<Buffer> {
        let copy = share.blocks.clone();
        let tags = self
            .scheme
            .derive_share_tags(&share.checksums, self.get_share_index());
        self.verify_hashes(share.layout, &copy).ok()?;
        TagHashes::with_checksum(share.layout)
            .has_tags(&copy.data, &tags)
            .then_some(copy.data)
    }

    /// Copies one `range` of the checksums of `sum`, and of its vector with `index`.
    pub(super) fn copy_range(
        &self,
        sum: &CodedSum,
        index: usize,
        range: usize,
    ) -> Result<SumRange, Fault> {
        let vectors = sum.vectors.as_ref().ok_or(Fault::OwnSum)?;
        let copy = SumRange {
            layout: sum.layout.select_range(range),
            checksums: copy_range_tags(&vectors[CHECKSUMS].data, sum.layout, range),
            blocks: vectors[index].copy_range(sum.layout, range),
        };
        (vectors[CHECKSUMS]
            .is_intact(&self.secret_hash, None)
            .then_some(copy))
        .ok_or(Fault::OwnSum)
    }

    pub(super) fn verify_hashes(
        &self,
        layout: BlockLayout,
        blocks: &HashedBlocks,
    ) -> Result<(), Fault> {
        (blocks
            .is_intact(&self.secret_hash, Some(layout))
            .then_some(()))
        .ok_or(Fault::OwnSum)
    }

    pub(super) fn get_share_index(&self) -> ShareIndex {
        self.keys.party.to_share_index()
    }
}

/// Returns the values that `open_fragment` gives for the first `count` of `fragments` that it accepts.
pub(super) fn select_fragments<'a, Value>(
    count: usize,
    fragments: &'a BTreeMap<PartyId, Fragment>,
    open_fragment: impl Fn(PartyId, &'a Fragment) -> Option<Value>,
) -> Result<Vec<(ShareIndex, Value)>, Fault> {
    let mut rejected_senders = PartySet::default();
    let values = fragments.iter().filter_map(|(&sender, fragment)| {
        let value = open_fragment(sender, fragment);
        if value.is_none() {
            rejected_senders.insert(sender);
        }
        Some((sender.to_share_index(), value?))
    });
    let values = Vec::from_iter(values.take(count));
    (values.len() == count)
        .then_some(values)
        .ok_or(Fault::Senders(rejected_senders))
}
