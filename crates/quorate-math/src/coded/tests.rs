use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::layout::PAD_COUNT;
use super::{BlockLayout, CodedScheme, ELEMENT_BYTES, FIELD, TagHashes};
use crate::{MAX_PARTY_COUNT, ShareIndex, SharingParameters, list_subsets};

fn iter_parameters(max_party_count: usize) -> impl Iterator<Item = SharingParameters> {
    (3..=max_party_count).flat_map(|party_count| {
        (1..party_count)
            .filter_map(move |threshold| SharingParameters::new(party_count, threshold).ok())
    })
}

/// The random and the secret elements of one input, as vectors.
struct Model {
    scheme: CodedScheme,
    layout: BlockLayout,
    /// The parties that hold each seed.
    holders: Vec<Vec<usize>>,
}

impl Model {
    fn new(parameters: SharingParameters, row_count: usize) -> Self {
        let (scheme, parties) = (CodedScheme::new(parameters), 0..parameters.party_count);
        let holders = match scheme.get_seed_subsets() {
            [] => Vec::from_iter(parties.map(|party| vec![party])),
            subsets => Vec::from_iter(subsets.iter().map(|subset| {
                Vec::from_iter(parties.clone().filter(|&party| !subset.contains(party)))
            })),
        };
        let layout = scheme.get_layout(row_count);
        Self {
            scheme,
            layout,
            holders,
        }
    }

    fn get_share_bytes(&self) -> usize {
        self.scheme.count_share_blocks() * self.layout.get_block_bytes()
    }

    /// Returns the mask share of each party for the `keystreams` of all seeds.
    fn compute_mask_shares(&self, keystreams: &[u8]) -> Vec<Vec<u8>> {
        Vec::from_iter((0..self.scheme.get_parameters().party_count).map(|party| {
            let held = (keystreams
                .chunks_exact(self.get_share_bytes())
                .zip(&self.holders))
            .filter_map(|(keystream, holders)| holders.contains(&party).then_some(keystream));
            let mut share = vec![0; self.get_share_bytes()];
            let weights = self.scheme.list_seed_weights(ShareIndex(party));
            FIELD.write_combination(&mut share, &weights, &Vec::from_iter(held));
            share
        }))
    }

    /// Returns the public vector and the tags of the header.
    fn encode_blocks(&self, blocks: &[u8], masks: &[Vec<u8>], challenge: u8) -> (Vec<u8>, Vec<u8>) {
        let masks = Vec::from_iter(masks.iter().map(Vec::as_slice));
        let public =
            (self.scheme).mask_blocks(blocks, &masks[..self.scheme.count_masking_parties()]);
        let hashes = TagHashes::new(self.layout, &[challenge]);
        let mask_tags = masks.iter().map(|mask| hashes.compute_tags(mask));
        let tags = self
            .scheme
            .join_tags(&hashes.compute_tags(&public), mask_tags);
        (public, tags)
    }

    /// Returns whether the randomness that `coalition` lacks spans the effect of every row on the public vector
    /// and on the tags under each of `challenges`.
    fn is_private(&self, coalition: &[usize], challenges: &[u8], has_pads: bool) -> bool {
        let block_length = self.layout.get_block_bytes() / ELEMENT_BYTES;
        let (data_length, share_length) = (
            self.layout.block_count * block_length,
            self.get_share_bytes() / ELEMENT_BYTES,
        );
        let compute_view = |index: usize| {
            let mut unit =
                vec![0; (data_length + self.holders.len() * share_length) * ELEMENT_BYTES];
            FIELD.write_element(&mut unit, index, 1);
            let (blocks, keystreams) = unit.split_at(data_length * ELEMENT_BYTES);
            let masks = self.compute_mask_shares(keystreams);
            let views = challenges
                .iter()
                .map(|&challenge| self.encode_blocks(blocks, &masks, challenge));
            FIELD.decode_elements(
                &Vec::from_iter(views.flat_map(|(public, tags)| [public, tags])).concat(),
            )
        };
        let (pads, rows): (Vec<_>, Vec<_>) =
            (0..data_length).partition(|index| index % block_length >= block_length - PAD_COUNT);
        let hidden_elements = (self.holders.iter().enumerate())
            .filter(|(_, holders)| !holders.iter().any(|party| coalition.contains(party)))
            .flat_map(|(seed, _)| {
                (0..share_length).map(move |index| data_length + seed * share_length + index)
            });
        let random_elements = pads.into_iter().filter(|_| has_pads).chain(hidden_elements);
        let random_views = Vec::from_iter(random_elements.map(compute_view));
        let all_views = random_views
            .iter()
            .cloned()
            .chain(rows.into_iter().map(compute_view));
        FIELD.compute_rank(all_views) == FIELD.compute_rank(random_views.iter().cloned())
    }
}

#[test]
fn any_t_parties_lack_a_seed_that_has_all_but_2t_parties_as_holders() {
    for parameters in iter_parameters(13) {
        let model = Model::new(parameters, 1);
        let holder_count = parameters.party_count - 2 * parameters.threshold;
        assert!(
            model
                .holders
                .iter()
                .all(|holders| holders.len() == holder_count),
            "{parameters:?}"
        );
        for coalition in list_subsets(parameters) {
            let is_hidden =
                |holders: &Vec<usize>| !holders.iter().any(|&party| coalition.contains(party));
            assert!(
                model.holders.iter().any(is_hidden),
                "{parameters:?} {coalition:?}"
            );
        }
    }
}

#[test]
fn the_pieces_of_a_saved_input_outlast_lost_disks_failures_and_rollbacks() {
    for parameters in iter_parameters(MAX_PARTY_COUNT) {
        let SharingParameters {
            party_count,
            threshold,
            ..
        } = parameters;
        let quorum_size = parameters.get_quorum_size();
        let dimension = CodedScheme::new(parameters).get_dimension();
        let loss_counts = [
            threshold,
            party_count - quorum_size,
            4 * threshold + 1 - party_count,
        ];
        assert!(dimension >= 1, "{parameters:?}");
        assert_eq!(
            Some(quorum_size - dimension),
            loss_counts.into_iter().max(),
            "{parameters:?}"
        );
    }
}

#[test]
fn rows_keep_their_values_across_ranges() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let range_row_count = BlockLayout::RANGE_ROW_COUNT;
    for row_count in [
        0,
        1,
        33,
        35,
        range_row_count,
        range_row_count + 1,
        2 * range_row_count + 77,
    ] {
        for block_count in [1, 3, 34] {
            let layout = BlockLayout {
                row_count,
                block_count,
            };
            let rows = FIELD.sample_vector(row_count, random);
            let (mut blocks, mut copy) = (
                vec![1; block_count * layout.get_block_bytes()],
                vec![0; rows.len()],
            );
            layout.write_blocks(&rows, &mut blocks, random);
            layout.write_rows(&blocks, &mut copy);
            assert!(copy == rows, "{layout:?}");
        }
    }
}

#[test]
fn every_element_of_a_block_changes_only_the_tags_of_its_range() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let layout = BlockLayout {
        row_count: BlockLayout::RANGE_ROW_COUNT + 1000,
        block_count: 3,
    };
    let hashes = TagHashes::new(layout, b"challenge");
    for range in 0..2 {
        let segment = layout.locate_segment(range);
        let (start, end) = (segment.start / ELEMENT_BYTES, segment.end / ELEMENT_BYTES);
        let samples = Vec::from_iter((0..20).map(|_| random.random_range(start..end)));
        for index in [start, end - 1]
            .into_iter()
            .chain(samples)
            .chain(end..end + PAD_COUNT)
        {
            let mut block = vec![0; layout.get_block_bytes()];
            FIELD.write_element(&mut block, index, 1);
            let tags = hashes.compute_tags(&block);
            for (position, tag) in FIELD.decode_elements(&tags).into_iter().enumerate() {
                let is_affected = position / PAD_COUNT == range
                    && (index < end || index - end == position % PAD_COUNT);
                assert_eq!(tag != 0, is_affected, "element {index}, tag {position}");
            }
            assert!(
                TagHashes::with_checksum(layout)
                    .has_tags(&block, &TagHashes::select_checksums(&tags))
            );
        }
    }
}

#[test]
fn any_quorum_opens_the_blocks_from_any_d_pieces() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let dealt = iter_parameters(7).filter_map(|parameters| parameters.with_dealt_randomness().ok());
    let large = [31, 100].map(|count| SharingParameters::with_default_threshold(count).unwrap());
    for parameters in iter_parameters(17).chain(dealt).chain(large) {
        let model = Model::new(parameters, 70);
        let (scheme, layout) = (&model.scheme, model.layout);
        let blocks = FIELD.sample_vector(
            layout.block_count * layout.get_block_bytes() / ELEMENT_BYTES,
            random,
        );
        let keystreams = FIELD.sample_vector(
            model.holders.len() * model.get_share_bytes() / ELEMENT_BYTES,
            random,
        );
        let masks = model.compute_mask_shares(&keystreams);
        let (public, tags) = model.encode_blocks(&blocks, &masks, 1);
        let (pieces, hashes) = (scheme.encode_pieces(&public), TagHashes::new(layout, &[1]));
        assert!(
            hashes.has_tags(&blocks, &scheme.open_tags(&tags)),
            "{parameters:?}"
        );

        let mut parties = Vec::from_iter((0..parameters.party_count).map(ShareIndex));
        parties.shuffle(random);
        let shares = Vec::from_iter(parties.clone().into_iter().map(|party| {
            assert!(hashes.has_tags(&pieces[party.0], &scheme.derive_piece_tags(&tags, party)));
            assert!(hashes.has_tags(&masks[party.0], &scheme.derive_mask_tags(&tags, party)));
            parties.shuffle(random);
            let sources = Vec::from_iter(
                (parties[..scheme.get_dimension()].iter())
                    .map(|&source| (source, &*pieces[source.0])),
            );
            let fragments = Vec::from_iter((sources.iter()).filter_map(|&(source, piece)| {
                Some((
                    source,
                    piece
                        .chunks(layout.get_block_bytes())
                        .nth(scheme.locate_fragment(party)?)?,
                ))
            }));
            let mut share = vec![0; model.get_share_bytes()];
            scheme
                .write_public_part(party, &fragments, &mut share)
                .unwrap();
            FIELD.add_vector(&mut share, &masks[party.0]);
            assert!(hashes.has_tags(&share, &scheme.derive_share_tags(&tags, party)));
            (party, share)
        }));
        let shares = Vec::from_iter(
            shares
                .iter()
                .map(|(party, share)| (*party, share.as_slice())),
        );
        let mut opened = vec![0; blocks.len()];
        scheme.write_opened_blocks(&shares, &mut opened).unwrap();
        assert_eq!(opened, blocks, "{parameters:?}");
    }
}

#[test]
fn the_public_vector_and_the_tags_hide_the_rows_from_any_t_of_eleven_parties() {
    let parameters = SharingParameters::new(11, 3).unwrap();
    let model = Model::new(parameters, 5);
    for coalition in list_subsets(parameters) {
        assert!(
            model.is_private(&Vec::from_iter(coalition.iter_members()), &[1], true),
            "{coalition:?}"
        );
    }
}

#[test]
fn the_public_vector_and_the_tags_hide_the_rows_from_t_parties_of_every_table() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for parameters in iter_parameters(16) {
        let model = Model::new(parameters, 2 * parameters.threshold + 1);
        let mut parties = Vec::from_iter(0..parameters.party_count);
        for _ in 0..3 {
            assert!(
                model.is_private(&parties[..parameters.threshold], &[1], true),
                "{parameters:?} {parties:?}"
            );
            parties.shuffle(random);
        }
    }
}

#[test]
fn the_rows_leak_without_pads_under_two_challenges_and_to_the_holders_of_all_seeds() {
    for party_count in [11, 16] {
        let parameters = SharingParameters::with_default_threshold(party_count).unwrap();
        let model = Model::new(parameters, 11);
        let coalition = Vec::from_iter(0..parameters.threshold);
        assert!(!model.is_private(&coalition, &[1], false));
        assert!(!model.is_private(&coalition, &[1, 2], true));
        assert!(!model.is_private(&Vec::from_iter(0..=2 * parameters.threshold), &[1], true));
    }
}
