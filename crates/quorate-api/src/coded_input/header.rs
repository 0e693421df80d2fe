//! The signed header of a coded input, and the checks of pieces and mask shares against it.

use bytes::Bytes;
use quorate_circuit::machine::Buffer;
use quorate_math::{BlockLayout, CodedScheme, Keystream, PRIME_MODULUS, PrssSeed, TagHashes};
use quorate_types::ids::{Digest, MemberId, PartyId, append_encoding};
use quorate_types::roster::Roster;
use quorate_types::signed::{Signable, Signed};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{ELEMENT_BYTES, FIELD};
use crate::bundle::BundleError;
use crate::content_id::ContentId;
use crate::limits::MAX_BUNDLE_BYTES;
use crate::names::get_member_name;
use crate::pairwise_keys::PairwiseKeys;
use crate::sealed_seeds::{KeyTree, SeedError, Seeds};

/// The other forms start with a member's ID, whose encoding these bytes cannot be. The last is the format version.
const PREFIX: [u8; 4] = [0xff, 0xff, 0xff, 1];

/// Determines every piece and mask share, and so precedes the challenge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Commitment {
    /// The digest of the specification or series policy under which the input may be used.
    pub binding: Digest,
    pub row_count: usize,
    /// The X25519 key whose agreement with a party gives that party's key.
    pub ephemeral_key: [u8; 32],
    /// Those of the [`KeyTree`] from the parties' keys to the seeds that several parties hold.
    pub seed_corrections: Vec<PrssSeed>,
    pub piece_digests: Vec<Digest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CodedHeader {
    pub commitment: Commitment,
    /// See [`CodedScheme::count_tagged_blocks`].
    pub tags: Bytes,
}

impl Signable for CodedHeader {
    const CONTEXT: &'static str = "quorate v6 coded input header";
}

impl Commitment {
    pub(super) fn compute_challenge(&self, context: Digest) -> Digest {
        Digest::from_value("quorate v6 coded input challenge", &(context, self))
    }
}

/// A header whose sizes fit its cluster.
#[derive(Clone, Debug)]
pub struct CodedInput {
    pub(super) signed: Signed<CodedHeader>,
    pub(super) layout: BlockLayout,
    context: Digest,
    challenge: Digest,
}

/// What verifies one party's piece without the header.
#[derive(Clone, Copy, Debug)]
pub struct CodedPiece {
    /// The name of the piece that the bank has signed. It binds only uploads: a client can sign a wrong piece.
    pub id: ContentId,
    layout: BlockLayout,
    challenge: Digest,
    tags_digest: Digest,
}

impl CodedPiece {
    /// Returns whether `piece` lies on the input's codeword. That is so for every piece that passes, if it was fixed
    /// before the challenge, or comes from parties that have verified theirs.
    pub fn accepts_piece(&self, piece: &[u8]) -> bool {
        let hashes = TagHashes::new(self.layout, &self.challenge.0);
        piece.len() as u64 == self.id.size_bytes
            && hash_tags(&hashes.compute_tags(piece)) == self.tags_digest
    }
}

impl CodedInput {
    /// Returns whether the encoded `header` of an input of any form is that of a coded one.
    pub fn is_coded(header: &[u8]) -> bool {
        header.starts_with(&PREFIX)
    }

    /// Decodes a header of the epoch of `roster`, whose scheme is `scheme`. It does not verify the signature.
    pub fn decode_header(
        encoded: &[u8],
        roster: &Roster,
        scheme: &CodedScheme,
    ) -> Result<Self, BundleError> {
        let (signed, layout) = decode_signed(encoded, scheme)?;
        let commitment = &signed.value.commitment;
        let context = compute_context(roster, signed.signer, commitment.binding);
        Ok(Self {
            challenge: commitment.compute_challenge(context),
            context,
            layout,
            signed,
        })
    }

    pub(super) fn encode_header(&self) -> Bytes {
        encode_header(&self.signed)
    }

    /// Verifies that `owner` has signed an input with this `binding` and `row_count`, and that `piece` and the mask
    /// share of the party with `keys` match it. `piece_id` must be the name of `piece`.
    pub fn verify_upload(
        &self,
        (roster, scheme): (&Roster, &CodedScheme),
        (owner, binding, row_count): (MemberId, Digest, usize),
        keys: &PairwiseKeys,
        (piece_id, piece): (ContentId, &[u8]),
    ) -> Result<(), BundleError> {
        if self.signed.signer != owner {
            return Err(BundleError::WrongSigner(get_member_name(roster, owner)));
        }
        let commitment = &self.signed.verify_signature(roster)?.commitment;
        let expected = self.select_piece(scheme, keys.party);
        if commitment.binding != binding {
            Err(BundleError::WrongBinding)
        } else if commitment.row_count != row_count {
            Err(BundleError::WrongLayout)
        } else if piece_id != expected.id || !is_canonical(piece) {
            Err(BundleError::WrongParts)
        } else if !expected.accepts_piece(piece) {
            Err(BundleError::InvalidProof)
        } else {
            self.verify_mask_share(scheme, keys.party, &self.expand_mask_share(scheme, keys)?)
        }
    }

    /// Returns the piece of each party for the input with the encoded `header`. The parties verify them.
    pub fn split_public_vector(
        header: &[u8],
        scheme: &CodedScheme,
        public: &Bytes,
    ) -> Result<Vec<Bytes>, BundleError> {
        check_public_size(header, scheme, public)?;
        let pieces = scheme
            .encode_pieces(public)
            .into_iter()
            .map(|piece| match piece {
                std::borrow::Cow::Borrowed(stripe) => public.slice_ref(stripe),
                std::borrow::Cow::Owned(symbol) => symbol.into(),
            });
        Ok(pieces.collect())
    }

    /// Like [`Self::split_public_vector`], for one `party`.
    pub fn cut_piece(
        header: &[u8],
        scheme: &CodedScheme,
        public: &[u8],
        party: PartyId,
    ) -> Result<Bytes, BundleError> {
        check_public_size(header, scheme, public)?;
        Ok(scheme.encode_piece(public, party.to_share_index()).into())
    }

    /// Returns what verifies the piece of `party`.
    pub fn select_piece(&self, scheme: &CodedScheme, party: PartyId) -> CodedPiece {
        let CodedHeader { commitment, tags } = &self.signed.value;
        CodedPiece {
            id: ContentId {
                digest: commitment.piece_digests[party.to_index()],
                size_bytes: (scheme.count_piece_blocks() * self.layout.get_block_bytes()) as u64,
            },
            layout: self.layout,
            challenge: self.challenge,
            tags_digest: hash_tags(&scheme.derive_piece_tags(tags, party.to_share_index())),
        }
    }

    /// Returns the unverified mask share of the party with `keys`.
    pub(super) fn expand_mask_share(
        &self,
        scheme: &CodedScheme,
        keys: &PairwiseKeys,
    ) -> Result<Buffer, BundleError> {
        let commitment = &self.signed.value.commitment;
        let key = read_party_key(
            &keys.derive_ephemeral_keystream(commitment.ephemeral_key, self.context),
        );
        let seeds = match build_key_tree(scheme, self.context) {
            Some(tree) => {
                tree.derive_seeds(keys.party.to_index(), &key, &commitment.seed_corrections)
            }
            None => commitment
                .seed_corrections
                .is_empty()
                .then(|| Seeds::new(vec![*key])),
        };
        Ok(expand_seeds(
            scheme,
            self.layout,
            keys.party,
            &seeds.ok_or(SeedError::WrongCount)?,
        ))
    }

    pub(super) fn verify_mask_share(
        &self,
        scheme: &CodedScheme,
        party: PartyId,
        share: &[u8],
    ) -> Result<(), BundleError> {
        let tags = scheme.derive_mask_tags(&self.signed.value.tags, party.to_share_index());
        let hashes = TagHashes::new(self.layout, &self.challenge.0);
        (hashes.has_tags(share, &tags).then_some(())).ok_or(BundleError::InvalidProof)
    }
}

fn check_public_size(
    header: &[u8],
    scheme: &CodedScheme,
    public: &[u8],
) -> Result<(), BundleError> {
    let (_, layout) = decode_signed(header, scheme)?;
    (public.len() == scheme.count_public_blocks() * layout.get_block_bytes())
        .then_some(())
        .ok_or(BundleError::WrongLayout)
}

fn decode_signed(
    encoded: &[u8],
    scheme: &CodedScheme,
) -> Result<(Signed<CodedHeader>, BlockLayout), BundleError> {
    let signed: Signed<CodedHeader> =
        match encoded.strip_prefix(&PREFIX).map(postcard::take_from_bytes) {
            // A header has one encoding, so that its digest also verifies a decoded copy.
            Some(Ok((signed, []))) if encode_header(&signed) == encoded => signed,
            _ => return Err(BundleError::Malformed),
        };
    let CodedHeader { commitment, tags } = &signed.value;
    let layout = scheme.get_layout(commitment.row_count);
    if commitment.row_count > MAX_BUNDLE_BYTES as usize / ELEMENT_BYTES
        || commitment.piece_digests.len() != scheme.get_parameters().party_count
        || tags.len() != scheme.count_tagged_blocks() * TagHashes::get_size_bytes(layout)
    {
        return Err(BundleError::WrongLayout);
    }
    Ok((signed, layout))
}

pub(super) fn encode_header(signed: &Signed<CodedHeader>) -> Bytes {
    append_encoding(&PREFIX, signed).into()
}

/// Separates the keys, the seeds and the challenge of one input.
pub(super) fn compute_context(roster: &Roster, owner: MemberId, binding: Digest) -> Digest {
    Digest::from_value(
        "quorate v6 coded input",
        &(roster.get_epoch(), owner, binding),
    )
}

/// Returns `None` if each party's key is its only seed.
pub(super) fn build_key_tree(scheme: &CodedScheme, context: Digest) -> Option<KeyTree> {
    let subsets = Some(scheme.get_seed_subsets()).filter(|subsets| !subsets.is_empty())?;
    Some(KeyTree::new(
        scheme.get_parameters().party_count,
        subsets,
        context,
    ))
}

pub(super) fn read_party_key(keystream: &Keystream) -> Zeroizing<PrssSeed> {
    let mut key = Zeroizing::new(PrssSeed::default());
    keystream.add_bytes(0, 0, &mut *key);
    key
}

pub(super) fn expand_seeds(
    scheme: &CodedScheme,
    layout: BlockLayout,
    party: PartyId,
    seeds: &[PrssSeed],
) -> Buffer {
    let mut share = Buffer::new(scheme.count_share_blocks() * layout.get_block_bytes());
    scheme.add_mask_share(party.to_share_index(), seeds, &mut share);
    share
}

/// A repaired piece is canonical, and must have the name that the header gives it.
fn is_canonical(piece: &[u8]) -> bool {
    let words = piece
        .as_chunks()
        .0
        .iter()
        .map(|&word| u64::from_le_bytes(word));
    words.max().is_none_or(|word| word < PRIME_MODULUS)
}

fn hash_tags(tags: &[u8]) -> Digest {
    Digest::from_bytes(&FIELD.encode_elements(&FIELD.decode_elements(tags)))
}
