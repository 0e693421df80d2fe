//! The linear maps between the blocks, shares, pieces and tags of a coded input.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use super::seed_table::list_seed_subsets;
use super::{BlockLayout, ELEMENT_BYTES, FIELD};
use crate::packing::iter_lane_points;
use crate::prss::PrimeSum;
use crate::shamir::{
    compute_interpolation_matrix, index_shares, interpolate_points, validate_shares,
};
use crate::{PrssSeed, ReedSolomon, ShareIndex, SharingError, SharingParameters, Subset};

/// How one cluster shares and encodes inputs.
///
/// | | PRSS | dealt randomness |
/// | --- | --- | --- |
/// | blocks of an input | d | t+1, as the lanes of one packed sharing |
/// | blocks of a share | d | 1 |
/// | mask shares | a sharing of degree 2t | independent keystreams |
/// | public vector | the blocks minus the mask | the shares from party t on, minus their keystreams |
/// | public part of a party | the whole public vector | its own block, or none below t |
#[derive(Clone, Debug)]
pub struct CodedScheme {
    parameters: SharingParameters,
    seed_subsets: Vec<Subset>,
    code: ReedSolomon,
    /// For each party, the weights of the first 2t+1 shares in its own.
    share_weights: OnceLock<Vec<u64>>,
}

impl CodedScheme {
    /// Returns the scheme of a cluster.
    pub fn new(parameters: SharingParameters) -> Self {
        Self {
            parameters,
            seed_subsets: list_seed_subsets(parameters),
            share_weights: OnceLock::new(),
            code: ReedSolomon::with_counts(
                FIELD,
                Self::compute_dimension(parameters),
                parameters.party_count,
            ),
        }
    }

    /// Returns n and t.
    pub fn get_parameters(&self) -> SharingParameters {
        self.parameters
    }

    /// Returns d, the number of pieces that determine the public vector.
    pub fn get_dimension(&self) -> usize {
        Self::compute_dimension(self.parameters)
    }

    /// Returns d. Of the 2t+1 parties that have signed a receipt, this many keep their pieces after t lost disks,
    /// after n-(2t+1) failures, and after the 4t+1-n rollbacks that a register tolerates.
    pub fn compute_dimension(parameters: SharingParameters) -> usize {
        let SharingParameters {
            party_count,
            threshold,
            ..
        } = parameters;
        (threshold + 1)
            .min(4 * threshold + 2 - party_count)
            .min(party_count - 2 * threshold)
    }

    /// Returns the layout of an input of `row_count` elements.
    pub fn get_layout(&self, row_count: usize) -> BlockLayout {
        BlockLayout {
            row_count,
            block_count: self.count_lanes() * self.count_share_blocks(),
        }
    }

    /// Returns the parties that lack each seed, or nothing if each party has one seed of its own.
    pub fn get_seed_subsets(&self) -> &[Subset] {
        &self.seed_subsets
    }

    /// Returns the number of blocks of a share or a mask share.
    pub fn count_share_blocks(&self) -> usize {
        match self.parameters.is_dealt {
            true => 1,
            false => self.get_dimension(),
        }
    }

    /// Returns the number of blocks of the public vector.
    pub fn count_public_blocks(&self) -> usize {
        match self.parameters.is_dealt {
            true => self.parameters.party_count - self.parameters.threshold,
            false => self.get_dimension(),
        }
    }

    /// Returns the number of blocks of a piece.
    pub fn count_piece_blocks(&self) -> usize {
        self.count_public_blocks().div_ceil(self.get_dimension())
    }

    /// Returns the number of blocks whose tags a header has: the public vector, and then the shares of the first
    /// 2t+1 parties. All other tags follow from these, so any header describes a codeword and a sharing.
    pub fn count_tagged_blocks(&self) -> usize {
        self.count_public_blocks() + self.parameters.get_quorum_size() * self.count_share_blocks()
    }

    /// Returns the number of parties, from the first, whose mask shares [`Self::mask_blocks`] needs.
    pub fn count_masking_parties(&self) -> usize {
        match self.parameters.is_dealt {
            true => self.parameters.party_count,
            false => self.parameters.get_quorum_size(),
        }
    }

    /// Adds the mask share of `party` to `output`. `seeds` has those that it holds, in the order of the table.
    pub fn add_mask_share(&self, party: ShareIndex, seeds: &[PrssSeed], output: &mut [u8]) {
        let weights = self.list_seed_weights(party);
        assert_eq!(seeds.len(), weights.len(), "seed count");
        PrimeSum::new(seeds, &weights, 1).add_elements(0, 0, output);
    }

    /// Returns the public vector of `blocks`.
    pub fn mask_blocks(&self, blocks: &[u8], mask_shares: &[&[u8]]) -> Vec<u8> {
        assert_eq!(
            mask_shares.len(),
            self.count_masking_parties(),
            "mask share count"
        );
        let SharingParameters {
            party_count,
            threshold,
            ..
        } = self.parameters;
        if !self.parameters.is_dealt {
            let weights = compute_interpolation_matrix(FIELD, &self.list_first_quorum(), [0]);
            let weights = Vec::from_iter(
                weights
                    .into_iter()
                    .map(|weight| FIELD.negate_element(weight)),
            );
            let mut public = blocks.to_vec();
            FIELD.add_combination(&mut public, &weights, mask_shares);
            return public;
        }
        let (seeded_shares, other_masks) = mask_shares.split_at(threshold);
        let block_bytes = blocks.len() / self.count_lanes();
        let points = iter_lane_points(FIELD, self.count_lanes()).chain(iter_points(0..threshold));
        let matrix = interpolate_points(
            FIELD,
            &Vec::from_iter(points),
            iter_points(threshold..party_count),
        );
        let inputs = Vec::from_iter(
            blocks
                .chunks_exact(block_bytes)
                .chain(seeded_shares.iter().copied()),
        );
        let mut public = vec![0; other_masks.len() * block_bytes];
        let mut outputs = Vec::from_iter(public.chunks_exact_mut(block_bytes));
        FIELD.write_combinations(&mut outputs, &matrix, &inputs);
        for (output, mask) in outputs.into_iter().zip(other_masks) {
            FIELD.subtract_vector(output, mask);
        }
        public
    }

    /// Returns the tags of a header, from those of the public vector and of the first 2t+1 mask shares.
    pub fn join_tags(
        &self,
        public_tags: &[u8],
        mask_tags: impl IntoIterator<Item = Vec<u8>>,
    ) -> Vec<u8> {
        let mut tags = public_tags.to_vec();
        for (party, mut share_tags) in self.list_first_quorum().into_iter().zip(mask_tags) {
            if let Some(part) = self.select_public_part(party, public_tags) {
                FIELD.add_vector(&mut share_tags, part);
            }
            tags.extend(share_tags);
        }
        tags
    }

    /// Returns the tags of the piece of `party`, from the `tags` of a header.
    pub fn derive_piece_tags(&self, tags: &[u8], party: ShareIndex) -> Vec<u8> {
        self.encode_piece(self.split_tags(tags).0, party)
    }

    /// Returns [`Self::derive_piece_tags`] of each party.
    pub fn derive_all_piece_tags<'a>(&self, tags: &'a [u8]) -> Vec<Cow<'a, [u8]>> {
        self.encode_pieces(self.split_tags(tags).0)
    }

    /// Returns the tags of the share of `party`, from the `tags` of a header.
    pub fn derive_share_tags(&self, tags: &[u8], party: ShareIndex) -> Vec<u8> {
        let weights = self.share_weights.get_or_init(|| {
            let points = iter_points(0..self.parameters.party_count);
            compute_interpolation_matrix(FIELD, &self.list_first_quorum(), points)
        });
        let (count, shares) = (
            self.parameters.get_quorum_size(),
            self.list_share_tags(tags),
        );
        let mut output = vec![0; shares[0].len()];
        FIELD.write_combination(&mut output, &weights[party.0 * count..][..count], &shares);
        output
    }

    /// Returns the tags of the shares of the first 2t+1 parties, among the `tags` of a header.
    pub fn select_share_tags<'a>(&self, tags: &'a [u8]) -> &'a [u8] {
        self.split_tags(tags).1
    }

    /// Returns the tags of the mask share of `party`, from the `tags` of a header.
    pub fn derive_mask_tags(&self, tags: &[u8], party: ShareIndex) -> Vec<u8> {
        let mut mask_tags = self.derive_share_tags(tags, party);
        if let Some(part) = self.select_public_part(party, self.split_tags(tags).0) {
            FIELD.subtract_vector(&mut mask_tags, part);
        }
        mask_tags
    }

    /// Returns the tags of the input's own blocks, from the `tags` of a header.
    pub fn open_tags(&self, tags: &[u8]) -> Vec<u8> {
        let shares = self.list_share_tags(tags);
        let mut output = vec![0; self.count_lanes() * shares[0].len()];
        (self.write_opened_blocks(&index_shares(&shares), &mut output))
            .expect("the tags have 2t+1 shares of one size");
        output
    }

    /// Returns the piece of each party.
    pub fn encode_pieces<'a>(&self, public: &'a [u8]) -> Vec<Cow<'a, [u8]>> {
        self.align_code(public.len() / self.count_public_blocks())
            .encode_symbols(public)
    }

    /// Returns the piece of `party`.
    pub fn encode_piece(&self, public: &[u8], ShareIndex(party): ShareIndex) -> Vec<u8> {
        let code = self.align_code(public.len() / self.count_public_blocks());
        code.encode_symbol(public, party).into_owned()
    }

    /// Returns the index of the *fragment* for `receiver`: the block of every piece from which it decodes its public
    /// part, if it has one.
    pub fn locate_fragment(&self, receiver: ShareIndex) -> Option<usize> {
        Some(self.locate_public_part(receiver)?.start % self.count_piece_blocks())
    }

    /// Overwrites `output` with the public part of `receiver`, from its `fragments` of d pieces.
    pub fn write_public_part(
        &self,
        receiver: ShareIndex,
        fragments: &[(ShareIndex, &[u8])],
        output: &mut [u8],
    ) -> Result<(), SharingError> {
        let Some(blocks) = self.locate_public_part(receiver) else {
            output.fill(0);
            return Ok(());
        };
        let stripes = blocks.map(|block| block / self.count_piece_blocks());
        write_values(
            self.get_dimension(),
            fragments,
            iter_points(stripes),
            output,
        )
    }

    /// Overwrites `output` with the blocks of an input, from 2t+1 of its `shares`.
    ///
    /// The map is linear, so a party that applies it to its shares of those shares gets its share of the blocks.
    pub fn write_opened_blocks(
        &self,
        shares: &[(ShareIndex, &[u8])],
        output: &mut [u8],
    ) -> Result<(), SharingError> {
        let lanes = iter_lane_points(FIELD, self.count_lanes());
        write_values(self.parameters.get_quorum_size(), shares, lanes, output)
    }

    /// Returns the weight of each keystream of `party` in its mask share.
    pub(super) fn list_seed_weights(&self, party: ShareIndex) -> Vec<u64> {
        if self.seed_subsets.is_empty() {
            return vec![1];
        }
        let point = FIELD.get_evaluation_point(party);
        (self.seed_subsets.iter())
            .filter(|subset| !subset.contains(party.0))
            .map(|subset| subset.compute_random_coefficient(FIELD, point))
            .collect()
    }

    fn select_public_part<'a>(&self, party: ShareIndex, public: &'a [u8]) -> Option<&'a [u8]> {
        let (blocks, block_bytes) = (
            self.locate_public_part(party)?,
            public.len() / self.count_public_blocks(),
        );
        Some(&public[blocks.start * block_bytes..blocks.end * block_bytes])
    }

    /// Returns the indices of the blocks of the public vector that `party` adds to its mask share.
    fn locate_public_part(&self, ShareIndex(party): ShareIndex) -> Option<Range<usize>> {
        match self.parameters.is_dealt {
            true => (party.checked_sub(self.parameters.threshold)).map(|index| index..index + 1),
            false => Some(0..self.get_dimension()),
        }
    }

    fn count_lanes(&self) -> usize {
        match self.parameters.is_dealt {
            true => self.parameters.threshold + 1,
            false => 1,
        }
    }

    fn list_first_quorum(&self) -> Vec<ShareIndex> {
        (0..self.parameters.get_quorum_size())
            .map(ShareIndex)
            .collect()
    }

    /// Returns the code whose symbols are whole blocks of `block_bytes`.
    fn align_code(&self, block_bytes: usize) -> ReedSolomon {
        self.code
            .clone()
            .with_interleaved_lanes(block_bytes / ELEMENT_BYTES)
    }

    fn split_tags<'a>(&self, tags: &'a [u8]) -> (&'a [u8], &'a [u8]) {
        tags.split_at(tags.len() / self.count_tagged_blocks() * self.count_public_blocks())
    }

    fn list_share_tags<'a>(&self, tags: &'a [u8]) -> Vec<&'a [u8]> {
        let share_tags = self.split_tags(tags).1;
        Vec::from_iter(
            share_tags.chunks_exact(share_tags.len() / self.parameters.get_quorum_size()),
        )
    }
}

fn iter_points(parties: impl Iterator<Item = usize>) -> impl Iterator<Item = u64> {
    parties.map(|party| FIELD.get_evaluation_point(ShareIndex(party)))
}

/// Overwrites `output` with the values at `targets` of the polynomials through the first `count` of `shares`.
fn write_values(
    count: usize,
    shares: &[(ShareIndex, &[u8])],
    targets: impl IntoIterator<Item = u64>,
    output: &mut [u8],
) -> Result<(), SharingError> {
    let size_bytes = validate_shares(FIELD, count, shares)?;
    let (parties, inputs): (Vec<_>, Vec<_>) = shares[..count].iter().copied().unzip();
    let matrix = compute_interpolation_matrix(FIELD, &parties, targets);
    let expected_bytes = output.len() / (matrix.len() / count);
    if size_bytes != expected_bytes {
        return Err(SharingError::WrongSize {
            party: parties[0].0,
            expected_bytes,
            actual_bytes: size_bytes,
        });
    }
    FIELD.write_combinations(
        &mut Vec::from_iter(output.chunks_exact_mut(size_bytes)),
        &matrix,
        &inputs,
    );
    Ok(())
}
