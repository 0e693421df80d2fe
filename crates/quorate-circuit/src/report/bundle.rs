//! The dealer's side: fresh randomness becomes the parts of a bundle.

use rand::CryptoRng;
use rand::seq::SliceRandom;
use zeroize::Zeroizing;

use super::filter_first::{PreparedRanking, chunked};
use super::layout::{Layout, SHUFFLE_PART, ShuffleLayout};
use super::parameters::{ReportParameters, TopKAlgorithm};
use super::{contributors, filter_first};
use crate::InputPart;
use crate::dealt_mask::DealtMask;

impl ReportParameters {
    /// See [`crate::Program::get_dealer_count`].
    pub(crate) fn count_dealers(&self, threshold: usize, is_dealt: bool) -> usize {
        match self.algorithm {
            _ if !self.has_comparisons() => 0,
            TopKAlgorithm::Shuffle => contributors::count_dealers(threshold, is_dealt),
            TopKAlgorithm::RadixSelect => 0,
            TopKAlgorithm::FilterFirst => {
                filter_first::count_dealers(threshold, is_dealt || self.has_wide_keys())
            }
            TopKAlgorithm::ChunkedFilter => {
                chunked::count_dealers(self.top_count, threshold, is_dealt)
            }
        }
    }

    /// Returns the contents of a dealer's bundle, or `None` if the algorithm has none or cannot run.
    pub(crate) fn find_bundle_layout(
        &self,
        threshold: usize,
        is_dealt: bool,
    ) -> Option<BundleLayout> {
        match self.algorithm {
            TopKAlgorithm::RadixSelect => None,
            TopKAlgorithm::ChunkedFilter => (self.find_chunk_shape(is_dealt)?)
                .get_bundle_layout(threshold)
                .ok(),
            _ if self.is_filtered_first() => (self.get_filter_first_dimensions().ok()?)
                .get_bundle_layout(threshold, is_dealt)
                .ok(),
            TopKAlgorithm::Shuffle | TopKAlgorithm::FilterFirst => {
                let layout = Layout::new(self);
                Some(BundleLayout {
                    masks: vec![layout.get_mask()],
                    shuffle: layout.shuffle,
                    ranking: None,
                })
            }
        }
    }
}

/// The contents of a dealer's bundle.
pub(crate) struct BundleLayout {
    /// The conversion mask, or one for each chunk of a long list.
    masks: Vec<DealtMask>,
    /// The permutation of all rows.
    shuffle: Option<ShuffleLayout>,
    /// The permutations of a filter's survivors.
    ranking: Option<PreparedRanking>,
}

impl BundleLayout {
    pub(super) fn new(mask: DealtMask, ranking: Option<PreparedRanking>) -> Self {
        Self::from_masks(vec![mask], ranking)
    }

    /// The part of `ranking` follows the first of `masks`.
    pub(super) fn from_masks(masks: Vec<DealtMask>, ranking: Option<PreparedRanking>) -> Self {
        Self {
            masks,
            shuffle: None,
            ranking,
        }
    }

    pub fn list_parts(&self) -> Vec<InputPart> {
        let shuffle_parts = self.shuffle.iter().map(ShuffleLayout::get_part);
        let ranking_parts = (self.ranking.iter()).flat_map(PreparedRanking::iter_dealer_parts);
        join_parts(
            self.masks.iter().flat_map(|mask| mask.get_parts()),
            shuffle_parts.chain(ranking_parts),
        )
    }

    /// See [`crate::Program::list_filled_sizes_bytes`].
    pub fn list_filled_sizes_bytes(&self) -> Vec<usize> {
        join_parts(
            (self.masks.iter()).flat_map(|mask| [size_of::<u64>() * mask.length, 0]),
            self.ranking.as_ref().map(|_| 0),
        )
    }

    /// See [`crate::Program::build_dealer_parts`].
    pub fn build_parts<Generator: CryptoRng>(
        &self,
        rng: &mut Generator,
        mut fill_integers: impl FnMut(&mut Generator, usize, &mut [u8]),
    ) -> Vec<Zeroizing<Vec<u8>>> {
        let masks = Vec::from_iter(self.masks.iter().flat_map(|mask| {
            mask.build_parts(|integers| fill_integers(rng, mask.first_part, integers))
        }));
        let shuffle = (self.shuffle.as_ref()).map(|shuffle| draw_shuffle(shuffle, rng));
        let ranking = (self.ranking.as_ref()).map(|ranking| ranking.draw_dealer_part(rng));
        join_parts(masks, shuffle.or(ranking))
    }
}

/// Returns the parts of the masks, with that of the permutations at [`SHUFFLE_PART`].
fn join_parts<Part>(
    masks: impl IntoIterator<Item = Part>,
    permutations: impl IntoIterator<Item = Part>,
) -> Vec<Part> {
    let mut parts = Vec::from_iter(masks);
    parts.splice(SHUFFLE_PART..SHUFFLE_PART, permutations);
    parts
}

fn draw_shuffle(layout: &ShuffleLayout, rng: &mut impl CryptoRng) -> Zeroizing<Vec<u8>> {
    let mut part = Zeroizing::new(vec![0; layout.bit_count / 8]);
    layout.draw_matrices(rng, &mut part);
    part
}

impl ShuffleLayout {
    /// Sets the bits of a uniform permutation in `part`.
    pub fn draw_matrices(&self, rng: &mut impl CryptoRng, part: &mut [u8]) {
        let network = &self.network;
        let mut destinations = Zeroizing::new(Vec::from_iter(0..network.get_row_count() as u32));
        destinations.shuffle(rng);
        network.route_permutation(&destinations, &mut |stage, block, from, to| {
            let size = network.get_block_size(stage);
            set_bit(
                part,
                self.matrix_offsets[stage] + (block * size + from) * size + to,
            );
        });
    }
}

fn set_bit(part: &mut [u8], index: usize) {
    part[index / 8] |= 1 << (index % 8);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use quorate_math::Field;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::report::contributors::Contributor;
    use crate::report::shuffle::Shuffle;
    use crate::stage::{InputId, NodeId};
    use crate::testing::evaluate_value;
    use crate::{Builder, InputKind};

    const DEALERS: [Contributor; 2] = [Contributor::Dealer(0), Contributor::Dealer(1)];

    /// Evaluates `build` on fresh parts of dealers 0 and 1, of which only `honest_dealer` changes, and
    /// asserts that the outcomes are `outcome_count` different ones with equal frequencies.
    fn assert_uniform(
        part: usize,
        draw_part: impl Fn(&mut ChaCha8Rng) -> Zeroizing<Vec<u8>>,
        outcome_count: usize,
        build: impl Fn(&mut Builder) -> NodeId,
    ) {
        for honest_dealer in 0..2 {
            let mut rng = ChaCha8Rng::seed_from_u64(1);
            let mut parts = [(); 2].map(|()| draw_part(&mut rng));
            let mut counts = BTreeMap::new();
            for _ in 0..100 * outcome_count {
                parts[honest_dealer] = draw_part(&mut rng);
                let inputs = [0, 1].map(|dealer| {
                    (
                        InputId::from_dealer(dealer, part),
                        InputKind::Bits,
                        &parts[dealer][..],
                    )
                });
                let mut builder = Builder::new(Field::Binary);
                let value = build(&mut builder);
                *counts
                    .entry(evaluate_value(builder, value, &inputs).0)
                    .or_insert(0) += 1;
            }
            assert_eq!(counts.len(), outcome_count);
            // The bounds are four standard deviations from the mean.
            assert!(
                counts.values().all(|count| (60..140).contains(count)),
                "{counts:?}"
            );
        }
    }

    #[test]
    fn one_honest_dealer_makes_the_shuffle_uniform() {
        let parameters = ReportParameters {
            shuffle_stage_count: Some(3),
            ..ReportParameters::new(4, 1)
        };
        let layout = Layout::new(&parameters).shuffle.unwrap();
        let shuffle = Shuffle::new(&layout, &DEALERS);
        assert_uniform(
            SHUFFLE_PART,
            |rng| draw_shuffle(&layout, rng),
            24,
            |builder| {
                let keys = builder.create_literal(vec![2, 3, 4, 5].into());
                shuffle.apply_layers(builder, keys, 0..shuffle.get_layer_count())
            },
        );
    }

    struct ScriptedWords(std::vec::IntoIter<u32>);

    impl rand::RngCore for ScriptedWords {
        fn next_u32(&mut self) -> u32 {
            self.0.next().unwrap()
        }

        fn next_u64(&mut self) -> u64 {
            rand::rand_core::impls::next_u64_via_u32(self)
        }

        fn fill_bytes(&mut self, output: &mut [u8]) {
            rand::rand_core::impls::fill_bytes_via_next(self, output);
        }
    }

    /// As a binary fraction the words exceed 1/3, which only the third one shows. Without its
    /// feature `unbiased`, `rand` stops after two words and returns 0.
    #[test]
    fn a_range_is_sampled_without_bias() {
        let mut words = ScriptedWords(vec![0x5555_5555, 0x5555_5555, u32::MAX].into_iter());
        assert_eq!(rand::Rng::random_range(&mut words, 0..3u32), 1);
    }
}
