//! The opened values of a stage on packed sharings. Each has the interleaved wire forms of all lanes.

use bytes::Bytes;
use quorate_circuit::stage::{Encoding, OpeningId, Stage};
use quorate_math::{ShareIndex, compute_lane_weights, split_lanes, write_public_bit_shares};

/// The values of the rounds so far, at one party.
pub(super) struct OpenedLanes {
    /// The weight of each lane in this party's share of a public value.
    weights: Vec<u64>,
    rounds: Vec<Bytes>,
}

impl OpenedLanes {
    pub(super) fn new(stage: &Stage, lane_count: usize, party: ShareIndex) -> Self {
        Self {
            weights: compute_lane_weights(stage.field, lane_count, party),
            rounds: Vec::new(),
        }
    }

    /// Records the `value` of the next round, and returns this party's shares of it in the form of
    /// [`quorate_circuit::machine::BitShares::Packed`]. Panics if it has the wrong size.
    pub(super) fn push_round(&mut self, stage: &Stage, value: Bytes) -> Bytes {
        let (field, round) = (stage.field, self.rounds.len());
        let size_bytes = stage.get_round_size_bytes(round);
        assert_eq!(value.len(), self.weights.len() * size_bytes, "value size");
        let lanes = split_lanes(field, self.weights.len(), &value);
        let (mut shares, mut start) = (vec![0; 8 * size_bytes], 0);
        for (_, opening) in stage.get_round_openings(round) {
            let range = start..start + opening.get_size_bytes(field);
            let inputs = Vec::from_iter(lanes.chunks(size_bytes).map(|lane| &lane[range.clone()]));
            let output = &mut shares[8 * start..];
            match opening.encoding {
                Encoding::Elements => {
                    field.write_combination(&mut output[..range.len()], &self.weights, &inputs)
                }
                Encoding::Bits | Encoding::BytesToBits => {
                    write_public_bit_shares(&mut output[..8 * range.len()], &self.weights, &inputs)
                }
            }
            start = range.end;
        }
        self.rounds.push(value);
        shares.into()
    }

    /// Returns the interleaved results of the opening `id`, whose round is opened.
    pub(super) fn copy_result(&self, stage: &Stage, id: OpeningId) -> Bytes {
        let opening = &stage.openings[id.0 as usize];
        let earlier = stage
            .get_round_openings(opening.round)
            .take_while(|&(other, _)| other < id);
        let start: usize = earlier
            .map(|(_, other)| other.get_size_bytes(stage.field))
            .sum();
        let [start, size_bytes] =
            [start, opening.get_size_bytes(stage.field)].map(|count| self.weights.len() * count);
        Bytes::copy_from_slice(&self.rounds[opening.round][start..][..size_bytes])
    }
}
