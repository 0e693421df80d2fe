//! Gives a party its missing share of a degree-t sharing, and nothing else.
//!
//! The receiver names t+1 helpers. Helper `i` sends `w_i * s_i + sum_k ±p_ik`, encrypted to the
//! receiver: `w_i` is its Lagrange weight for the receiver's point, and `p_ik` is a pad that it has
//! in common with helper `k`. The pads cancel in the sum. A coalition that contains the receiver
//! misses at least two helpers, whose pieces are uniform apart from their sum.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::machine::Buffer;
use quorate_math::{Field, SharingParameters, compute_lagrange_coefficients};
use quorate_types::ids::{Digest, PartyId, PartySet};
use serde::Serialize;

use super::deal_twice;

const TILE_BYTES: usize = 4096;

/// The recovery of one share from one set of helpers.
#[derive(Clone, Copy)]
pub struct ShareRecovery {
    label: Digest,
    field: Field,
    receiver: PartyId,
    helpers: PartySet,
}

impl ShareRecovery {
    /// Returns `None` unless `helpers` are t+1 parties other than `receiver`. `item` must name one
    /// sharing among all that are ever recovered.
    pub fn new(
        parameters: SharingParameters,
        item: &impl Serialize,
        field: Field,
        receiver: PartyId,
        helpers: PartySet,
    ) -> Option<Self> {
        let candidates = PartySet::with_all(parameters.party_count).without_party(receiver);
        (helpers.len() == parameters.threshold + 1 && (helpers - candidates).is_empty()).then(
            || Self {
                label: Digest::from_value("quorate v1 share recovery", &(item, receiver, helpers)),
                field,
                receiver,
                helpers,
            },
        )
    }

    /// Returns the piece of a helper that holds `share`.
    pub fn compute_piece(&self, keys: &PairwiseKeys, share: &[u8]) -> Bytes {
        let field = self.field;
        let indices: Vec<_> = self.helpers.iter().map(PartyId::to_share_index).collect();
        let point = field.get_evaluation_point(self.receiver.to_share_index());
        let mut coefficients = compute_lagrange_coefficients(field, &indices, point);
        let mut pads = Vec::new();
        for (helper, coefficient) in self.helpers.iter().zip(&mut coefficients) {
            pads.push((helper != keys.party).then(|| {
                *coefficient = if helper < keys.party {
                    1
                } else {
                    field.negate_element(1)
                };
                keys.derive_keystream(helper, self.label)
            }));
        }
        let mut piece = vec![0; share.len()];
        let mut buffer = Buffer::new(pads.len() * TILE_BYTES);
        for (index, output) in piece.chunks_mut(TILE_BYTES).enumerate() {
            let start = index * TILE_BYTES;
            let inputs: Vec<_> = (pads.iter().zip(buffer.chunks_exact_mut(TILE_BYTES)))
                .map(|(pad, tile)| match pad {
                    Some(pad) => {
                        pad.write_share(0, start, None, &mut tile[..output.len()]);
                        &tile[..output.len()]
                    }
                    None => &share[start..start + output.len()],
                })
                .collect();
            field.write_combination(output, &coefficients, &inputs);
        }
        keys.derive_keystream(self.receiver, self.label)
            .add_bytes(0, 0, &mut piece);
        piece.into()
    }

    /// Returns [`Self::compute_piece`] and its CRC-32, or nothing if two runs differ. A wrong sum does not show which
    /// of t+1 pieces was wrong, whereas a helper without a valid checksum is replaced alone.
    pub fn compute_checked_piece(&self, keys: &PairwiseKeys, share: &[u8]) -> Bytes {
        let checked = deal_twice(
            || self.compute_piece(keys, share),
            |piece| crc32fast::hash(piece),
        );
        checked.map_or_else(Bytes::new, |(piece, checksum)| {
            [&piece[..], &checksum.to_le_bytes()].concat().into()
        })
    }

    /// Returns the piece in the output of [`Self::compute_checked_piece`], if it matches its checksum.
    pub fn verify_piece(data: &Bytes) -> Option<Bytes> {
        let (piece, checksum) = data.split_last_chunk()?;
        (crc32fast::hash(piece).to_le_bytes() == *checksum).then(|| data.slice_ref(piece))
    }

    /// Returns the receiver's share, given the equally long `pieces` of all helpers.
    pub fn combine_pieces(&self, keys: &PairwiseKeys, pieces: &BTreeMap<PartyId, Bytes>) -> Buffer {
        let size_bytes = pieces.values().next().map_or(0, Bytes::len);
        let (mut share, mut summand) = (Buffer::new(size_bytes), Buffer::new(size_bytes));
        for (&helper, piece) in pieces {
            keys.derive_keystream(helper, self.label)
                .write_share(0, 0, Some(piece), &mut summand);
            self.field.add_vector(&mut share, &summand);
        }
        share
    }
}
