use std::sync::Arc;

use bytes::Bytes;
use quorate_math::{BlockLayout, CodedScheme, SharingParameters, TagHashes};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId, PartyId};
use quorate_types::roster::Roster;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::upload::Draft;
use super::*;
use crate::bundle::BundleError;
use crate::content_id::ContentId;
use crate::pairwise_keys::PairwiseKeys;

const ROW_COUNT: usize = 200;
const BINDING: Digest = Digest([1; 32]);
const OWNER: MemberId = MemberId(0);

struct Cluster {
    roster: Roster,
    identities: Vec<Identity>,
    parties: Vec<CodedParty>,
    scheme: CodedScheme,
    layout: BlockLayout,
    random: ChaCha8Rng,
}

struct Input {
    header: Bytes,
    decoded: CodedInput,
    pieces: Vec<Bytes>,
}

/// One party's sums.
struct Sums {
    headers: HeaderTerms,
    pieces: HashedBlocks,
}

impl Cluster {
    fn new(party_count: usize, row_count: usize) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(party_count as u64);
        let parameters = SharingParameters::with_default_threshold(party_count).unwrap();
        let (roster, identities) = Roster::generate_local(parameters, &mut random);
        let parties = Vec::from_iter(roster.get_parties().iter().map(|party| {
            let keys = PairwiseKeys::new(&roster, &identities[party.to_index()], party);
            CodedParty::new(Arc::new(keys), &mut random)
        }));
        let scheme = CodedScheme::new(parameters);
        let layout = scheme.get_layout(row_count);
        Self {
            roster,
            identities,
            parties,
            scheme,
            layout,
            random,
        }
    }

    fn draw_draft(&mut self) -> (Draft, Vec<u8>) {
        let rows = FIELD.sample_vector(self.layout.row_count, &mut self.random);
        (
            Draft::new(&self.roster, (OWNER, BINDING), &rows, &mut self.random),
            rows,
        )
    }

    fn sign_draft(&self, draft: Draft) -> Input {
        let CodedUpload { header, public } =
            draft.sign_header(&self.roster, &self.identities[0], OWNER);
        let decoded = CodedInput::decode_header(&header, &self.roster, &self.scheme).unwrap();
        let pieces = decoded.split_public_vector(&self.scheme, &public).unwrap();
        Input {
            header,
            decoded,
            pieces,
        }
    }

    /// Returns `count` inputs and their total.
    fn draw_plan(&mut self, count: usize) -> (Vec<Input>, Vec<u8>) {
        let mut total = vec![0; self.layout.row_count * ELEMENT_BYTES];
        let inputs = Vec::from_iter((0..count).map(|_| {
            let (draft, rows) = self.draw_draft();
            FIELD.add_vector(&mut total, &rows);
            self.sign_draft(draft)
        }));
        (inputs, total)
    }

    fn verify_upload(&self, input: &Input, party: usize) -> Result<(), BundleError> {
        let piece = (
            ContentId::from_bytes(&input.pieces[party]),
            &input.pieces[party][..],
        );
        let expected = (OWNER, BINDING, self.layout.row_count);
        (input.decoded).verify_upload(
            (&self.roster, &self.scheme),
            expected,
            &self.parties[party].keys,
            piece,
        )
    }

    fn list_refusing_parties(&self, input: &Input) -> Vec<usize> {
        Vec::from_iter(
            (0..self.parties.len()).filter(|&party| self.verify_upload(input, party).is_err()),
        )
    }

    fn open_terms(&self, party: usize, input: &Input) -> [HashedBlocks; 3] {
        let terms = self.parties[party]
            .open_header(Digest::from_bytes(&input.header), &input.header)
            .unwrap();
        let expected = input
            .decoded
            .select_piece(&self.scheme, PartyId(party as u8));
        let piece = self.parties[party]
            .open_piece(&expected, &input.pieces[party])
            .unwrap();
        [terms.checksums, terms.mask_share, piece]
    }

    /// Adds up `plan`, after adding and subtracting `replaced`.
    fn sum_inputs(&self, party: usize, plan: &[Input], replaced: &[Input]) -> Sums {
        let mut sums: [BlockSum; 3] = Default::default();
        for input in replaced.iter().chain(plan) {
            (sums.iter_mut().zip(self.open_terms(party, input)))
                .for_each(|(sum, term)| sum.add_term(Digest::from_bytes(&input.header), &term));
        }
        for input in replaced {
            (sums.iter_mut().zip(self.open_terms(party, input))).for_each(|(sum, term)| {
                sum.subtract_term(Digest::from_bytes(&input.header), &term)
            });
        }
        let headers = || plan.iter().map(|input| Digest::from_bytes(&input.header));
        let [checksums, mask_share, pieces] = sums.map(|sum| sum.copy_total(headers()).unwrap());
        Sums {
            headers: HeaderTerms {
                checksums,
                mask_share,
            },
            pieces,
        }
    }

    /// Returns the share of `receiver`, from the pieces of `holders`, unless any check fails.
    fn decode_share(
        &self,
        sums: &[Sums],
        receiver: usize,
        holders: &[usize],
    ) -> Option<CodedShare> {
        let (party, headers) = (&self.parties[receiver], &sums[receiver].headers);
        let mut fragments = Vec::new();
        for &holder in &holders[..party.count_needed_fragments()] {
            let index = self
                .scheme
                .locate_fragment(party.keys.party.to_share_index())?;
            let fragment = &self.parties[holder].cut_fragments(&sums[holder].pieces)?[index];
            let sender = PartyId(holder as u8);
            fragments.push((
                sender,
                party.open_fragment((self.layout, &headers.checksums), sender, fragment)?,
            ));
        }
        let fragments = Vec::from_iter(fragments.iter().map(|(sender, block)| (*sender, block)));
        party.decode_share((self.layout, headers), &fragments)
    }

    fn open_total(&self, sums: &[Sums], quorum: &[usize], holders: &[usize]) -> Option<Vec<u8>> {
        let shares: Vec<_> = Option::from_iter(quorum.iter().map(|&party| {
            let blocks =
                self.parties[party].copy_blocks(&self.decode_share(sums, party, holders)?)?;
            Some((PartyId(party as u8).to_share_index(), blocks))
        }))?;
        let shares = Vec::from_iter(shares.iter().map(|(party, blocks)| (*party, &blocks[..])));
        let mut blocks = vec![0; self.layout.block_count * self.layout.get_block_bytes()];
        self.scheme
            .write_opened_blocks(&shares, &mut blocks)
            .unwrap();
        let mut rows = vec![0; self.layout.row_count * ELEMENT_BYTES];
        self.layout.write_rows(&blocks, &mut rows);
        Some(rows)
    }

    fn sum_at_all_parties(&self, plan: &[Input], replaced: &[Input]) -> Vec<Sums> {
        Vec::from_iter((0..self.parties.len()).map(|party| self.sum_inputs(party, plan, replaced)))
    }

    /// Returns a bare quorum in random order.
    fn draw_quorum(&mut self) -> Vec<usize> {
        let mut parties = Vec::from_iter(0..self.parties.len());
        parties.shuffle(&mut self.random);
        parties[..self.scheme.get_parameters().get_quorum_size()].to_vec()
    }

    /// Changes the checksum pad of the first block of `blocks`, so that its checksum becomes `checksum`.
    fn set_checksum(&self, blocks: &mut [u8], checksum: u64) {
        let tags = TagHashes::with_checksum(self.layout).compute_tags(blocks);
        let index = self.layout.row_count.div_ceil(self.layout.block_count);
        let change = FIELD.subtract_elements(checksum, FIELD.read_element(&tags, 0));
        FIELD.write_element(
            blocks,
            index,
            FIELD.add_elements(FIELD.read_element(blocks, index), change),
        );
    }

    /// Returns `blocks` with an error that leaves their checksums unchanged.
    fn add_hidden_error(&self, blocks: &[u8]) -> Vec<u8> {
        let (mut changed, tags) = (
            blocks.to_vec(),
            TagHashes::with_checksum(self.layout).compute_tags(blocks),
        );
        changed[0] ^= 1;
        self.set_checksum(&mut changed, FIELD.read_element(&tags, 0));
        assert!(TagHashes::with_checksum(self.layout).has_tags(&changed, &tags));
        changed
    }
}

#[test]
fn any_quorum_gets_the_total_after_a_replacement() {
    let long_row_count = BlockLayout::RANGE_ROW_COUNT + 5;
    for (party_count, row_count) in [
        (3, 1),
        (4, 9),
        (9, 50),
        (11, long_row_count),
        (13, 50),
        (14, 1),
        (16, long_row_count),
        (31, 50),
    ] {
        let mut cluster = Cluster::new(party_count, row_count);
        let ((plan, total), (replaced, _)) = (cluster.draw_plan(3), cluster.draw_plan(1));
        assert_eq!(cluster.list_refusing_parties(&plan[0]), [0; 0]);
        let sums = cluster.sum_at_all_parties(&plan, &replaced);
        for _ in 0..3 {
            let (quorum, holders) = (cluster.draw_quorum(), cluster.draw_quorum());
            assert!(
                cluster.open_total(&sums, &quorum, &holders) == Some(total.clone()),
                "{party_count} parties"
            );
        }
    }
}

#[test]
fn the_format_is_stable_and_its_sizes_follow_the_dimension() {
    let summaries = [11, 100].map(|party_count| {
        let mut cluster = Cluster::new(party_count, 40_000);
        let input = cluster.draw_plan(1).0.remove(0);
        assert!(CodedInput::is_coded(&input.header));
        assert_eq!(cluster.verify_upload(&input, party_count - 1), Ok(()));
        let public_bytes = cluster.scheme.count_public_blocks() * cluster.layout.get_block_bytes();
        let digest = Digest::from_bytes(&input.header).to_string();
        format!(
            "{} {} {public_bytes} {}",
            &digest[..16],
            input.header.len(),
            input.pieces[0].len()
        )
    });
    assert_eq!(
        summaries,
        [
            "39261a8db113d781 2092 320136 106712",
            "02a16e789e2e6dd0 8700 633552 18912"
        ]
    );
}

#[test]
fn an_upload_is_refused_for_another_signer_binding_size_or_piece() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let mut input = cluster.draw_plan(1).0.remove(0);
    let piece = (
        ContentId::from_bytes(&input.pieces[0]),
        &input.pieces[0][..],
    );
    let verify_upload = |expected| {
        (input.decoded).verify_upload(
            (&cluster.roster, &cluster.scheme),
            expected,
            &cluster.parties[0].keys,
            piece,
        )
    };
    assert!(matches!(
        verify_upload((MemberId(1), BINDING, ROW_COUNT)),
        Err(BundleError::WrongSigner(_))
    ));
    assert_eq!(
        verify_upload((OWNER, Digest::default(), ROW_COUNT)),
        Err(BundleError::WrongBinding)
    );
    assert_eq!(
        verify_upload((OWNER, BINDING, ROW_COUNT + 1)),
        Err(BundleError::WrongLayout)
    );
    // The client knows all five hashes by now, so only the digest refuses a piece in their kernel.
    input.pieces.swap(0, 1);
    assert_eq!(
        cluster.verify_upload(&input, 0),
        Err(BundleError::WrongParts)
    );
    assert!(
        input
            .decoded
            .split_public_vector(&cluster.scheme, &input.pieces[0])
            .is_err()
    );
}

#[test]
fn no_changed_or_truncated_header_is_accepted() {
    let mut cluster = Cluster::new(4, 3);
    let mut input = cluster.draw_plan(1).0.remove(0);
    let header = input.header.to_vec();
    let flipped = (0..header.len()).map(|index| {
        let mut copy = header.clone();
        copy[index] ^= 1 << (index % 8);
        copy
    });
    let resized = (0..header.len())
        .map(|size| header[..size].to_vec())
        .chain([[&header[..], &[0]].concat()]);
    for changed in flipped.chain(resized) {
        if let Ok(decoded) = CodedInput::decode_header(&changed, &cluster.roster, &cluster.scheme) {
            input.decoded = decoded;
            assert!(cluster.verify_upload(&input, 0).is_err());
        }
        assert!(
            cluster.parties[0]
                .open_header(Digest::from_bytes(&header), &changed)
                .is_err()
        );
    }
}

#[test]
fn a_signed_piece_outside_the_codeword_is_refused_and_repairs_no_other() {
    for party_count in [11, 16] {
        let mut cluster = Cluster::new(party_count, ROW_COUNT);
        let (mut draft, victim) = (cluster.draw_draft().0, party_count - 1);
        let wrong_piece =
            cluster.add_hidden_error(&cluster.scheme.encode_pieces(&draft.public)[victim]);
        draft.commitment.piece_digests[victim] = Digest::from_bytes(&wrong_piece);
        let mut input = cluster.sign_draft(draft);
        input.pieces[victim] = wrong_piece.into();
        assert_eq!(cluster.list_refusing_parties(&input), [victim]);
        let expected = input
            .decoded
            .select_piece(&cluster.scheme, PartyId(victim as u8));
        assert!(
            cluster.parties[victim]
                .open_piece(&expected, &input.pieces[victim])
                .is_err()
        );

        let dimension = cluster.scheme.get_dimension();
        for (first_source, is_valid) in
            [(victim - dimension, true), (victim + 1 - dimension, false)]
        {
            let sources = Vec::from_iter((first_source..party_count).map(|party| {
                (
                    PartyId(party as u8).to_share_index(),
                    &input.pieces[party][..],
                )
            }));
            let mut rebuilt = vec![0; input.pieces[0].len()];
            cluster
                .scheme
                .write_piece(PartyId(0).to_share_index(), &sources, &mut rebuilt)
                .unwrap();
            assert_eq!(
                input
                    .decoded
                    .select_piece(&cluster.scheme, PartyId(0))
                    .accepts_piece(&rebuilt),
                is_valid
            );
        }
    }
}

#[test]
fn a_mask_share_that_contradicts_the_tags_is_refused_although_its_checksum_matches() {
    let mut cluster = Cluster::new(16, ROW_COUNT);
    let mut draft = cluster.draw_draft().0;
    // The public vector and all tags are those of another mask share of the last party.
    let (victim, block_bytes) = (15, cluster.layout.get_block_bytes());
    let start = draft.public.len() - block_bytes;
    let changed = cluster.add_hidden_error(&draft.public[start..]);
    draft.public[start..].copy_from_slice(&changed);
    let pieces = cluster.scheme.encode_pieces(&draft.public);
    draft.commitment.piece_digests = pieces
        .iter()
        .map(|piece| Digest::from_bytes(piece))
        .collect();
    let input = cluster.sign_draft(draft);
    assert_eq!(cluster.list_refusing_parties(&input), [victim]);
    let terms =
        cluster.parties[victim].open_header(Digest::from_bytes(&input.header), &input.header);
    assert_eq!(terms.err(), Some(BundleError::InvalidProof));
}

#[test]
fn every_party_with_a_wrong_seed_refuses_and_all_others_lie_on_one_polynomial() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let mut opened_count = 0;
    for index in 0..cluster.draw_draft().0.commitment.seed_corrections.len() {
        let (mut draft, rows) = cluster.draw_draft();
        draft.commitment.seed_corrections[index][0] ^= 1;
        let plan = [cluster.sign_draft(draft)];
        let refusing_parties = cluster.list_refusing_parties(&plan[0]);
        assert_ne!(refusing_parties, [0; 0]);
        let others = Vec::from_iter((0..11).filter(|party| !refusing_parties.contains(party)));
        if others.len() >= 7 {
            let sums = Vec::from_iter((0..11).map(|party| {
                cluster.sum_inputs(
                    if others.contains(&party) {
                        party
                    } else {
                        others[0]
                    },
                    &plan,
                    &[],
                )
            }));
            assert!(cluster.open_total(&sums, &others, &others) == Some(rows));
            opened_count += 1;
        }
    }
    assert!(opened_count > 0);
}

#[test]
fn every_corrupted_sum_of_a_bare_quorum_is_detected() {
    for party_count in [11, 16] {
        let mut cluster = Cluster::new(party_count, ROW_COUNT);
        let ((plan, _), (replaced, _)) = (cluster.draw_plan(3), cluster.draw_plan(1));
        let mut sums = cluster.sum_at_all_parties(&plan, &[]);
        for trial in 0..100 {
            let (quorum, kind) = (cluster.draw_quorum(), 1 + trial % 2);
            let [first, old] = [&plan[0], &replaced[0]]
                .map(|input| cluster.open_terms(quorum[0], input)[kind].data.clone());
            let Sums { headers, pieces } = &mut sums[quorum[0]];
            let sum = if kind == 1 {
                &mut headers.mask_share.data
            } else {
                &mut pieces.data
            };
            let intact = sum.clone();
            match trial % 5 {
                0 => {
                    sum[8 * cluster.random.random_range(0..intact.len() / 8)] ^=
                        1 << cluster.random.random_range(0..8)
                }
                1 => sum.fill(0),
                2 => FIELD.subtract_vector(sum, &first),
                3 => FIELD.add_vector(sum, &first),
                _ => FIELD.add_combination(sum, &[FIELD.negate_element(1), 1], &[&first, &old]),
            }
            assert_eq!(
                cluster.open_total(&sums, &quorum, &quorum),
                None,
                "trial {trial}"
            );
            sums[quorum[0]] = cluster.sum_inputs(quorum[0], &plan, &[]);
        }
    }
}

#[test]
fn a_sum_is_intact_only_for_exactly_its_terms() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let (plan, mut sum) = (cluster.draw_plan(3).0, BlockSum::default());
    let headers = Vec::from_iter(plan.iter().map(|input| Digest::from_bytes(&input.header)));
    for index in [0, 1, 1] {
        sum.add_term(headers[index], &cluster.open_terms(0, &plan[index])[2]);
    }
    let is_intact = |count: usize| {
        (sum.copy_total(headers[..count].to_vec()))
            .is_some_and(|total| cluster.parties[0].cut_fragments(&total).is_some())
    };
    assert_eq!([1, 2, 3].map(is_intact), [false, true, false]);
}

/// The last client gives the sum of party 0's pieces the checksum zero, so the signed tags accept zeros in its place.
#[test]
fn a_zeroed_sum_with_a_cancelled_checksum_is_detected_at_every_step() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let (mut plan, mut draft) = (cluster.draw_plan(2).0, cluster.draw_draft().0);
    let hashes = TagHashes::with_checksum(cluster.layout);
    let checksum = FIELD.read_element(
        &hashes.compute_tags(&cluster.sum_inputs(0, &plan, &[]).pieces.data),
        0,
    );
    cluster.set_checksum(&mut draft.public, FIELD.negate_element(checksum));
    let pieces = cluster.scheme.encode_pieces(&draft.public);
    draft.commitment.piece_digests = pieces
        .iter()
        .map(|piece| Digest::from_bytes(piece))
        .collect();
    plan.push(cluster.sign_draft(draft));
    assert_eq!(cluster.list_refusing_parties(&plan[2]), [0; 0]);
    let mut sums = cluster.sum_at_all_parties(&plan, &[]);
    assert!(hashes.has_tags(&sums[0].pieces.data, &[0; 8]));

    let (receiver, headers) = (&cluster.parties[5], &sums[5].headers);
    let open_fragment = |sender: usize, fragment: &Fragment| {
        receiver.open_fragment(
            (cluster.layout, &headers.checksums),
            PartyId(sender as u8),
            fragment,
        )
    };
    let mut fragments = [0, 1, 2].map(|sender| {
        cluster.parties[sender]
            .cut_fragments(&sums[sender].pieces)
            .unwrap()
            .remove(0)
    });
    let mut blocks = [0, 1, 2].map(|sender| open_fragment(sender, &fragments[sender]).unwrap());
    let decode_share = |blocks: &[HashedBlocks; 3]| {
        receiver.decode_share(
            (cluster.layout, headers),
            &[0, 1, 2].map(|sender| (PartyId(sender), &blocks[usize::from(sender)])),
        )
    };
    let mut share = decode_share(&blocks).unwrap();

    FIELD.subtract_vector(
        &mut share.blocks.data[..blocks[0].data.len()],
        &blocks[0].data,
    );
    assert!(receiver.copy_blocks(&share).is_none(), "after the decoding");
    blocks[0].data.fill(0);
    assert!(decode_share(&blocks).is_none(), "at the receiver");
    fragments[0].data = vec![0; blocks[0].data.len()].into();
    assert!(open_fragment(0, &fragments[0]).is_none(), "in transit");
    sums[0].pieces.data.fill(0);
    assert!(
        cluster.parties[0].cut_fragments(&sums[0].pieces).is_none(),
        "at the sender"
    );
}

#[test]
fn a_fragment_of_other_inputs_or_of_another_sender_is_refused() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let plan = cluster.draw_plan(2).0;
    let checksums = cluster.sum_inputs(5, &plan, &[]).headers.checksums;
    for (sender, input_count, is_accepted) in [(0, 2, true), (0, 1, false), (1, 2, false)] {
        let fragments = cluster.parties[sender]
            .cut_fragments(&cluster.sum_inputs(sender, &plan[..input_count], &[]).pieces);
        let block = cluster.parties[5].open_fragment(
            (cluster.layout, &checksums),
            PartyId(0),
            &fragments.unwrap()[0],
        );
        assert_eq!(block.is_some(), is_accepted);
    }
}

/// With rows of zeros, the tags of the input's own blocks are its pads.
#[test]
fn a_repeated_generator_gives_other_pads_and_seeds_under_any_other_challenge() {
    let cluster = Cluster::new(11, ROW_COUNT);
    let encode_rows = |owner: u16, binding: u8, rows: &[u8]| {
        let (context, random) = (
            (MemberId(owner), Digest([binding; 32])),
            &mut ChaCha8Rng::seed_from_u64(1),
        );
        let header = CodedUpload::encode_rows(
            &cluster.roster,
            &cluster.identities[0],
            context,
            rows,
            random,
        )
        .header;
        let header = CodedInput::decode_header(&header, &cluster.roster, &cluster.scheme)
            .unwrap()
            .signed
            .value;
        let tags = FIELD.decode_elements(&cluster.scheme.open_tags(&header.tags));
        (tags, header.commitment.ephemeral_key)
    };
    let (pads, key) = encode_rows(0, 0, &[0; 48]);
    assert_eq!(encode_rows(0, 0, &[0; 48]), (pads.clone(), key));
    let changed_rows = [[0; 40].as_slice(), &[1; 8]].concat();
    for (other_pads, other_key) in [
        encode_rows(1, 0, &[0; 48]),
        encode_rows(0, 1, &[0; 48]),
        encode_rows(0, 0, &[0; 56]),
        encode_rows(0, 0, &changed_rows),
    ] {
        assert!(other_key != key && !other_pads.iter().any(|pad| pads.contains(pad)));
    }
}
