//! How a bank's client encodes its amounts.

use bytes::Bytes;
use quorate_circuit::machine::Buffer;
use quorate_math::{CodedScheme, TagHashes};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use rand::{CryptoRng, Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use super::ELEMENT_BYTES;
use super::header::{
    CodedHeader, Commitment, build_key_tree, compute_context, encode_header, expand_seeds,
    read_party_key,
};
use crate::pairwise_keys::PairwiseKeys;
use crate::sealed_seeds::{Seeds, select_held};

/// An input as the bank's client uploads it.
pub struct CodedUpload {
    /// The encoded and signed header.
    pub header: Bytes,
    /// The vector that [`super::CodedInput::split_public_vector`] cuts into pieces.
    pub public: Bytes,
}

/// How a client deviates, for the tests of the parties' checks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Alterations {
    /// The parties that derive other seeds than the client has used.
    pub wrong_seeds: PartySet,
    /// The parties for whose pieces the header has `piece_name`.
    pub misnamed_pieces: PartySet,
    /// Any digest.
    pub piece_name: Digest,
}

/// An input before its challenge.
pub(super) struct Draft {
    pub scheme: CodedScheme,
    pub commitment: Commitment,
    pub public: Vec<u8>,
    /// Those of the first parties, which are at least 2t+1.
    pub mask_shares: Vec<Buffer>,
}

impl CodedUpload {
    /// Encodes `rows`, which are whole elements modulo 2^61-1, as the input of the bank `owner`.
    pub fn encode_rows(
        roster: &Roster,
        identity: &Identity,
        (owner, binding): (MemberId, Digest),
        rows: &[u8],
        random: &mut impl CryptoRng,
    ) -> Self {
        Self::encode_altered_rows(
            roster,
            identity,
            (owner, binding),
            rows,
            random,
            Alterations::default(),
        )
    }

    /// Like [`Self::encode_rows`], as a crafting client would.
    pub fn encode_altered_rows(
        roster: &Roster,
        identity: &Identity,
        (owner, binding): (MemberId, Digest),
        rows: &[u8],
        random: &mut impl CryptoRng,
        alterations: Alterations,
    ) -> Self {
        let mut draft = Draft::new(
            roster,
            (owner, binding),
            rows,
            random,
            alterations.wrong_seeds,
        );
        for party in alterations.misnamed_pieces.iter() {
            draft.commitment.piece_digests[party.to_index()] = alterations.piece_name;
        }
        draft.sign_header(roster, identity, owner)
    }
}

impl Draft {
    pub(super) fn new(
        roster: &Roster,
        (owner, binding): (MemberId, Digest),
        rows: &[u8],
        random: &mut impl CryptoRng,
        wrong_seeds: PartySet,
    ) -> Self {
        let (scheme, context) = (
            CodedScheme::new(roster.get_parameters()),
            compute_context(roster, owner, binding),
        );
        let layout = scheme.get_layout(rows.len() / ELEMENT_BYTES);
        // The challenge is a function of these values too. Equal pads under two challenges would expose a linear
        // function of the amounts, even if `random` repeats.
        let mut hasher = blake3::Hasher::new_keyed(&Zeroizing::new(random.random()));
        let random =
            &mut ChaCha20Rng::from_seed(hasher.update(&context.0).update(rows).finalize().into());

        // The bank's own party could derive every seed from the bank's identity, so the key is ephemeral.
        let ephemeral = Identity::generate_keys(random);
        let keystreams =
            PairwiseKeys::new(roster, &ephemeral, PartyId(0)).derive_keystreams(context);
        let mut party_keys = Seeds::new(Vec::from_iter(
            keystreams
                .iter()
                .map(|keystream| *read_party_key(keystream)),
        ));
        (wrong_seeds.iter()).for_each(|party| party_keys[party.to_index()][0] ^= 1);
        let (seeds, seed_corrections) = build_key_tree(&scheme, context)
            .map(|tree| tree.build_seeds(&party_keys))
            .unzip();
        let mask_shares = Vec::from_iter((0..scheme.count_masking_parties()).map(|party| {
            let held_seeds = Seeds::new(match &seeds {
                Some(seeds) => select_held(scheme.get_seed_subsets(), seeds, party)
                    .copied()
                    .collect(),
                None => vec![party_keys[party]],
            });
            expand_seeds(&scheme, layout, PartyId(party as u8), &held_seeds)
        }));

        let mut blocks = Buffer::new(layout.block_count * layout.get_block_bytes());
        layout.write_blocks(rows, &mut blocks, random);
        let public = scheme.mask_blocks(
            &blocks,
            &Vec::from_iter(mask_shares.iter().map(Buffer::as_ref)),
        );
        let commitment = Commitment {
            binding,
            row_count: layout.row_count,
            ephemeral_key: ephemeral.get_public_keys().sealing_key,
            seed_corrections: seed_corrections.unwrap_or_default(),
            piece_digests: scheme
                .encode_pieces(&public)
                .iter()
                .map(|piece| Digest::from_bytes(piece))
                .collect(),
        };
        Self {
            scheme,
            commitment,
            public,
            mask_shares,
        }
    }

    pub(super) fn sign_header(
        self,
        roster: &Roster,
        identity: &Identity,
        owner: MemberId,
    ) -> CodedUpload {
        let Self {
            scheme,
            commitment,
            public,
            mask_shares,
        } = self;
        let challenge =
            commitment.compute_challenge(compute_context(roster, owner, commitment.binding));
        let hashes = TagHashes::new(scheme.get_layout(commitment.row_count), &challenge.0);
        let mask_tags = mask_shares.iter().map(|share| hashes.compute_tags(share));
        let tags = scheme
            .join_tags(&hashes.compute_tags(&public), mask_tags)
            .into();
        CodedUpload {
            header: encode_header(&Signed::new(
                roster,
                identity,
                owner,
                CodedHeader { commitment, tags },
            )),
            public: public.into(),
        }
    }
}
