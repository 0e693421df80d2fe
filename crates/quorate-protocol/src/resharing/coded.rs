//! The resharing of coded inputs, whose shares have degree 2t and so no parity checks.
//!
//! A chunk is one range of rows. The new parties interpolate the blocks from their pieces, and keep the rows. The
//! checksums that the banks have signed give each dealer's share a public *tag* `H(s_i)`, and check i is
//! `H(g_i) - H(s_i)`. It has degree t' and the secret zero, so opening it tells t' new parties nothing.

use bytes::Bytes;
use quorate_api::coded_input::{CodedParty, CodedShare};
use quorate_circuit::machine::Buffer;
use quorate_math::{
    CodedScheme, Field, LinearHash, ShareIndex, SharingParameters, TagHashes,
    compute_interpolation_matrix,
};
use quorate_types::ids::PartySet;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::OldShare;
use super::algebra::list_indices;

const FIELD: Field = Field::Prime;
const ELEMENT_BYTES: usize = FIELD.get_element_size_bytes();

/// What the new parties need to know about a sum of coded inputs, whose headers they may never get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CodedSharing {
    /// The size of a share of the first range.
    pub(super) chunk_bytes: usize,
    parameters: SharingParameters,
    row_count: usize,
    /// The tags of the first 2t+1 old parties.
    tags: Bytes,
}

impl OldShare {
    /// Returns the share of `party` that has these `ranges`, if they match its secret hash and the signed checksums.
    pub(crate) fn from_coded(
        party: &CodedParty,
        ranges: &[&CodedShare],
        descriptor: Bytes,
    ) -> Option<Self> {
        let chunks: Vec<_> = ranges
            .iter()
            .map(|range| party.copy_blocks(range))
            .collect::<Option<_>>()?;
        let parameters = party.keys.parameters;
        let mut tags = vec![0; parameters.get_quorum_size() * ELEMENT_BYTES];
        for (index, range) in ranges.iter().enumerate() {
            let checksums = party.scheme.select_share_tags(&range.checksums);
            let checksums = checksums.chunks(party.scheme.count_share_blocks() * ELEMENT_BYTES);
            FIELD.add_vector(&mut tags, &hash_checksums(index, checksums));
        }
        Some(Self {
            field: FIELD,
            descriptor,
            annotation: Bytes::new(),
            coded: Some(CodedSharing {
                chunk_bytes: chunks.first()?.len(),
                parameters,
                row_count: ranges.iter().map(|range| range.layout.row_count).sum(),
                tags: tags.into(),
            }),
            data: Bytes::from_owner(Buffer::from(
                Vec::from_iter(chunks.iter().map(Buffer::as_ref)).concat(),
            )),
        })
    }
}

impl CodedSharing {
    /// Like [`super::algebra::combine_pieces`]. Returns `None` if the sizes do not fit.
    pub(super) fn combine_pieces(
        &self,
        (dealers, pieces): (PartySet, &[&[u8]]),
        index: usize,
    ) -> Option<(Zeroizing<Vec<u8>>, Vec<u8>)> {
        let (scheme, dealers) = (CodedScheme::new(self.parameters), list_indices(dealers));
        let layout = scheme.get_layout(self.row_count).select_range(index);
        (pieces[0].len() == scheme.count_share_blocks() * layout.get_block_bytes()
            && self.tags.len() == dealers.len() * ELEMENT_BYTES)
            .then_some(())?;
        let mut blocks = Buffer::new(layout.block_count * layout.get_block_bytes());
        let shares = Vec::from_iter(dealers.iter().copied().zip(pieces.iter().copied()));
        scheme.write_opened_blocks(&shares, &mut blocks).ok()?;
        let mut rows = Zeroizing::new(vec![0; layout.row_count * ELEMENT_BYTES]);
        layout.write_rows(&blocks, &mut rows);

        let hashes = TagHashes::with_checksum(layout);
        let mut checks =
            hash_checksums(index, pieces.iter().map(|piece| hashes.compute_tags(piece)));
        if index == 0 {
            let first_quorum = Vec::from_iter((0..dealers.len()).map(ShareIndex));
            let tags = Vec::from_iter(self.tags.chunks(ELEMENT_BYTES));
            let points = dealers
                .iter()
                .map(|&dealer| FIELD.get_evaluation_point(dealer));
            let mut dealer_tags = vec![0; checks.len()];
            let matrix = compute_interpolation_matrix(FIELD, &first_quorum, points);
            FIELD.write_combinations(
                &mut Vec::from_iter(dealer_tags.chunks_mut(ELEMENT_BYTES)),
                &matrix,
                &tags,
            );
            FIELD.subtract_vector(&mut checks, &dealer_tags);
        }
        Some((rows, checks))
    }
}

/// Returns, for each share's `checksums` of the range with `index`, that range's term of the share's tag.
fn hash_checksums(index: usize, checksums: impl Iterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let empty_hash = LinearHash::new(FIELD, b"quorate v6 coded resharing");
    Vec::from_iter(checksums.flat_map(|checksums| {
        let mut hash = empty_hash.clone();
        hash.absorb_vector(index as u64, 0, checksums.as_ref());
        hash.compute_hash()
    }))
}
