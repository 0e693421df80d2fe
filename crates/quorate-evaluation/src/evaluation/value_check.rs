//! The check of one opened value, which a party passes before it computes with that value.
//!
//! A share that follows from a wrong value differs from the right one by a multiple of a share of a
//! secret. So each round also opens a *tag*. With the terms of [`super::check`] over that round alone,
//! and without the opened value, the party with the point `x` sends
//!
//! ```text
//! h(L) + h(P) + q(x) * (h(L) + h(operands of P)) + c + Z     q: public, of degree t, with q(0) = 0
//! ```
//!
//! Right shares open to `h(value) + c`, and `Z` hides everything else. A share that is corrupted after it
//! was hashed changes only the value. One that follows from a corrupted operand changes the value and
//! `h(P)` alike, but the tag also changes by `q(x)` times the hash of the operand's error. Without the
//! public constant `c`, erased memory would pass as the value zero.
//!
//! With packed sharings, each lane has its own tag, and `q` has their degree and is zero in every lane.

use std::sync::Arc;

use quorate_circuit::machine::Subject;
use quorate_circuit::stage::{Encoding, Stage};
use quorate_math::{
    LinearHash, compute_lane_weights, split_lanes, unpack_bits, write_public_zero_share,
};
use quorate_types::ids::{Digest, PartyId, encode_value};

use super::check::{HashShare, get_weight_stream};

/// The size of the tag that follows the value of each round.
pub const TAG_BYTES: usize = LinearHash::OUTPUT_SIZE_BYTES;

/// Packed bits are hashed in tiles of this many bits.
const TILE_LENGTH: usize = 16 << 10;

/// Tests a value of one round against its tag. It holds no secret.
#[derive(Clone)]
pub struct ValueCheck {
    pub(super) stage: Arc<Stage>,
    pub(super) round: usize,
    pub(super) lane_count: usize,
    /// The seed of the weights of the stage's check.
    pub(super) seed: Vec<u8>,
}

impl ValueCheck {
    /// Returns whether `tagged` is a value of the round, followed by its tag, in each of its interleaved lanes.
    pub fn accepts_value(&self, tagged: &[u8]) -> bool {
        let lane_bytes = self.stage.get_round_size_bytes(self.round) + TAG_BYTES;
        tagged.len() == self.lane_count * lane_bytes
            && match self.lane_count {
                1 => self.accepts_lane(tagged),
                lane_count => (split_lanes(self.stage.field, lane_count, tagged)
                    .chunks(lane_bytes))
                .all(|lane| self.accepts_lane(lane)),
            }
    }

    fn accepts_lane(&self, tagged: &[u8]) -> bool {
        let field = self.stage.field;
        let (mut hash, mut remaining) = (LinearHash::new(field, &self.seed), tagged);
        let mut tile = [0; TILE_LENGTH];
        for (id, opening) in self.stage.get_round_openings(self.round) {
            let stream = get_weight_stream(Subject::Opening(id));
            let (value, rest) = remaining.split_at(opening.get_size_bytes(field));
            remaining = rest;
            if opening.encoding != Encoding::Bits {
                hash.absorb_vector(stream, 0, value);
                continue;
            }
            // The unused bits of the last byte are hashed too, so they must be zero.
            for (index, packed) in value.chunks(TILE_LENGTH / 8).enumerate() {
                let bits = &mut tile[..8 * packed.len()];
                unpack_bits(bits, packed);
                hash.absorb_vector(stream, index * TILE_LENGTH, bits);
            }
        }
        let mut expected = hash.compute_hash();
        self.add_constant(&mut expected);
        expected == remaining
    }

    fn add_constant(&self, tag: &mut [u8]) {
        let constant = Digest::from_value("quorate v3 tag constant", &(&self.seed, self.round));
        (self.stage.field).add_vector(tag, &constant.0[..TAG_BYTES]);
    }

    /// Adds `q(x) * operands + c` to the `tag` of `party`. Each element of the tag has its own `q`.
    pub(super) fn add_public_terms(
        &self,
        tag: &mut HashShare,
        operands: &HashShare,
        party: PartyId,
        threshold: usize,
    ) {
        let field = self.stage.field;
        let (seed, mut weights) = (
            encode_value(&(&self.seed, self.round)),
            HashShare::default(),
        );
        write_public_zero_share(
            field,
            &seed,
            threshold,
            party.to_share_index(),
            &mut weights,
        );
        // The weight of the first lane is zero in the others.
        let factor = compute_lane_weights(field, self.lane_count, party.to_share_index())[0];
        let mut products = HashShare::default();
        field.add_products(&mut products, &weights, operands);
        field.add_scaled(tag, factor, &products);
        self.add_constant(tag);
    }
}
