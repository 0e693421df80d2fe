//! Seed-compressed Shamir sharings from one dealer, and extraction from those of many dealers.
//!
//! The dealer has one keystream in common with each party. The parties that follow the dealer in
//! cyclic order, except those that are known to be absent, are *seeded*: their keystream is their share, which
//! fixes the polynomial. Every other party gets a *correction*, its share XOR its keystream, so a correction is a ciphertext.

use zeroize::Zeroizing;

use crate::ShareIndex;
use crate::keystream::Keystream;
use crate::packing::iter_lane_points;
use crate::shamir::{compute_interpolation_matrix, interpolate_points};
use crate::{Field, SharingParameters, transpose_elements};

/// With 100 vectors of this size, the operands of one kernel call stay in the L2 cache.
const TILE_BYTES: usize = 4096;

/// The polynomials of a dealing. With k lanes, each has k secrets, and t+k-1 replaces t in its degree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharingKind {
    /// Degree t, with a uniform secret.
    Random,
    /// Degree t, with a secret that the dealer chooses.
    Chosen,
    /// Degree 2t, with the secret zero.
    Zero,
}

/// One dealer's sharings of one kind.
#[derive(Clone, Copy, Debug)]
pub struct Dealing {
    /// The field of the shares.
    pub field: Field,
    /// n, t and the number of lanes.
    pub parameters: SharingParameters,
    /// The polynomials.
    pub kind: SharingKind,
    /// The index of the dealer.
    pub dealer: usize,
    /// A bit for each party that is not seeded. It must leave enough others, and the keystreams must depend on it:
    /// t parties recover a secret that is dealt with equal keystreams under two sets.
    pub absent_parties: u128,
    /// The stream of each keystream that the dealing uses. It must serve nothing else.
    pub stream: u64,
}

impl Dealing {
    /// Returns whether `party` needs a correction. The dealer does.
    pub fn has_correction(&self, ShareIndex(party): ShareIndex) -> bool {
        let count_present =
            |end: usize| (!self.absent_parties & ((1 << end) - 1)).count_ones() as usize;
        let wrapped_count =
            count_present(self.parameters.party_count) * usize::from(party <= self.dealer);
        let position = wrapped_count + count_present(party) - count_present(self.dealer + 1);
        self.absent_parties >> party & 1 == 1 || position >= self.get_seeded_count()
    }

    /// Overwrites each output with the correction of its party, for which
    /// [`Self::has_correction`] must hold. The outputs have one size.
    ///
    /// `keystreams` has one entry per party. For [`SharingKind::Chosen`], `write_secrets`
    /// overwrites its second argument with the secrets from the byte offset in its first. With k lanes,
    /// the secrets are interleaved, and have k times the size of an output.
    pub fn write_corrections(
        &self,
        keystreams: &[Keystream],
        mut write_secrets: impl FnMut(usize, &mut [u8]),
        outputs: &mut [(ShareIndex, &mut [u8])],
    ) {
        let field = self.field;
        let seeded_parties: Vec<_> = (1..self.parameters.party_count)
            .map(|distance| (self.dealer + distance) % self.parameters.party_count)
            .filter(|&party| !self.has_correction(ShareIndex(party)))
            .collect();
        assert_eq!(
            seeded_parties.len(),
            self.get_seeded_count(),
            "seeded party count"
        );
        let mut points: Vec<_> = seeded_parties
            .iter()
            .map(|&party| field.get_evaluation_point(ShareIndex(party)))
            .collect();
        let lane_count = self.parameters.lane_count;
        if self.kind != SharingKind::Random {
            points.extend(iter_lane_points(field, lane_count));
        }
        let targets = outputs
            .iter()
            .map(|&(party, _)| field.get_evaluation_point(party));
        let matrix = interpolate_points(field, &points, targets);

        let size_bytes = outputs.first().map_or(0, |(_, output)| output.len());
        let tile_bytes = TILE_BYTES.min(size_bytes).max(1);
        let mut buffer = Zeroizing::new(vec![0; points.len() * tile_bytes]);
        let mut interleaved = Zeroizing::new(Vec::new());
        for start in (0..size_bytes).step_by(tile_bytes) {
            let range = start..size_bytes.min(start + tile_bytes);
            let buffer = &mut buffer[..points.len() * range.len()];
            let (shares, lanes) = buffer.split_at_mut(seeded_parties.len() * range.len());
            for (&party, tile) in seeded_parties
                .iter()
                .zip(shares.chunks_exact_mut(range.len()))
            {
                keystreams[party].write_share(self.stream, start, None, tile);
            }
            match self.kind {
                SharingKind::Chosen if lane_count == 1 => write_secrets(start, lanes),
                SharingKind::Chosen => {
                    interleaved.resize(lanes.len(), 0);
                    write_secrets(lane_count * start, &mut interleaved);
                    let length = range.len() / field.get_element_size_bytes();
                    transpose_elements(field, lanes, &interleaved, length, lane_count);
                }
                SharingKind::Random | SharingKind::Zero => lanes.fill(0),
            }
            let inputs = Vec::from_iter(buffer.chunks_exact(range.len()));
            let mut tiles: Vec<_> = outputs
                .iter_mut()
                .map(|(_, output)| &mut output[range.clone()])
                .collect();
            field.write_combinations(&mut tiles, &matrix, &inputs);
            for (party, output) in outputs.iter_mut() {
                keystreams[party.0].add_bytes(self.stream, start, &mut output[range.clone()]);
            }
        }
    }

    fn get_seeded_count(&self) -> usize {
        let (threshold, degree) = (self.parameters.threshold, self.parameters.get_degree());
        match self.kind {
            SharingKind::Random => degree + 1,
            SharingKind::Chosen => threshold,
            SharingKind::Zero => degree + threshold,
        }
    }
}

/// Overwrites `outputs` with one party's shares of m vectors that any t dealers know nothing about.
///
/// `dealings` has the keystream and the correction from each of t+m dealers. Each has the
/// size of one output, which must be a multiple of 8 bytes. The map is the systematic
/// generator matrix of a Reed-Solomon code, any m columns of which are invertible.
///
/// With `is_bits`, each 8 sharings of bits count as one element of GF(2^8). Every output is then
/// a plain sum of dealt sharings, so it is a sharing of a bit.
pub fn extract_sharings(
    field: Field,
    is_bits: bool,
    stream: u64,
    dealings: &[(&Keystream, Option<&[u8]>)],
    outputs: &mut [&mut [u8]],
) {
    let (output_count, size_bytes) = (outputs.len(), outputs[0].len());
    assert!(dealings.len() > output_count, "dealing count");
    assert_eq!(size_bytes % 8, 0, "output size modulo 8");
    if size_bytes == 0 {
        return;
    }
    let (systematic, parity) = dealings.split_at(output_count);
    let matrix = &build_parity_matrix(field, output_count, parity.len());
    let tile_bytes = TILE_BYTES.min(size_bytes);
    let mut buffer = Zeroizing::new(vec![0; parity.len() * tile_bytes]);
    for start in (0..size_bytes).step_by(tile_bytes) {
        let range = start..size_bytes.min(start + tile_bytes);
        let write_tile = |&(keystream, correction): &(&Keystream, _), tile: &mut [u8]| {
            keystream.write_share(stream, start, correction, tile);
            if is_bits {
                transpose_bit_blocks(tile);
            }
        };
        let mut inputs = Vec::with_capacity(parity.len());
        for (dealing, tile) in parity.iter().zip(buffer.chunks_exact_mut(tile_bytes)) {
            write_tile(dealing, &mut tile[..range.len()]);
            inputs.push(&tile[..range.len()]);
        }
        let mut tiles = Vec::with_capacity(output_count);
        for (dealing, row) in systematic.iter().zip(outputs.iter_mut()) {
            write_tile(dealing, &mut row[range.clone()]);
            tiles.push(&mut row[range.clone()]);
        }
        field.add_combinations(&mut tiles, matrix, &inputs);
        if is_bits {
            tiles.into_iter().for_each(transpose_bit_blocks);
        }
    }
}

/// Returns the row-major parity part of the generator matrix.
fn build_parity_matrix(field: Field, row_count: usize, column_count: usize) -> Vec<u64> {
    let rows: Vec<_> = (0..row_count).map(ShareIndex).collect();
    let targets =
        (0..column_count).map(|column| field.get_evaluation_point(ShareIndex(row_count + column)));
    let transposed = &compute_interpolation_matrix(field, &rows, targets);
    rows.into_iter()
        .flat_map(|row| (0..column_count).map(move |column| transposed[column * row_count + row.0]))
        .collect()
}

/// Transposes each 8 bytes as an 8 x 8 bit matrix (Hacker's Delight, section 7-3).
fn transpose_bit_blocks(bytes: &mut [u8]) {
    for block in bytes.as_chunks_mut().0 {
        let mut word = u64::from_le_bytes(*block);
        for (shift, mask) in [
            (7, 0x00aa_00aa_00aa_00aa),
            (14, 0x0000_cccc_0000_cccc),
            (28, 0x0000_0000_f0f0_f0f0),
        ] {
            let swapped = (word ^ word >> shift) & mask;
            word ^= swapped ^ swapped << shift;
        }
        *block = word.to_le_bytes();
    }
}
