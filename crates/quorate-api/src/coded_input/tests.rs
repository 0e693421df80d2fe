use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_math::{
    BlockLayout, CodedScheme, PrssDealer, PrssKeys, ShareIndex, SharingParameters, TagHashes,
    compute_lagrange_coefficients, reconstruct_checked,
};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId, PartyId, PartySet};
use quorate_types::roster::Roster;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::sum::{MASK_SHARE, PIECE};
use super::upload::Draft;
use super::*;
use crate::bundle::BundleError;
use crate::content_id::ContentId;
use crate::pairwise_keys::PairwiseKeys;

const ROW_COUNT: usize = 200;
const BINDING: Digest = Digest([1; 32]);
const OWNER: MemberId = MemberId(0);

type Fragments = BTreeMap<PartyId, Fragment>;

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
            Draft::new(
                &self.roster,
                (OWNER, BINDING),
                &rows,
                &mut self.random,
                PartySet::default(),
            ),
            rows,
        )
    }

    fn sign_draft(&self, draft: Draft) -> Input {
        let CodedUpload { header, public } =
            draft.sign_header(&self.roster, &self.identities[0], OWNER);
        let decoded = CodedInput::decode_header(&header, &self.roster, &self.scheme).unwrap();
        let pieces = CodedInput::split_public_vector(&header, &self.scheme, &public).unwrap();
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

    fn open_term(&self, party: usize, input: &Input) -> Result<CodedTerm, BundleError> {
        self.parties[party].open_term(
            Digest::from_bytes(&input.header),
            &input.header,
            &input.pieces[party],
        )
    }

    /// Adds up `plan`, after adding and subtracting `replaced`.
    fn sum_inputs(&self, party: usize, plan: &[Input], replaced: &[Input]) -> CodedSum {
        let mut sum = CodedAccumulator::default();
        let terms = (replaced.iter().chain(plan).map(|input| (input, false)))
            .chain(replaced.iter().map(|input| (input, true)));
        terms.for_each(|(input, is_negative)| {
            sum.apply_term(&self.open_term(party, input).unwrap(), is_negative)
        });
        sum.copy_sum().unwrap()
    }

    fn sum_at_all_parties(&self, plan: &[Input], replaced: &[Input]) -> Vec<CodedSum> {
        Vec::from_iter((0..self.parties.len()).map(|party| self.sum_inputs(party, plan, replaced)))
    }

    /// Returns the fragments of `range` that `holders` have for `receiver`.
    fn collect_fragments(
        &self,
        sums: &[CodedSum],
        range: usize,
        receiver: usize,
        holders: &[usize],
    ) -> Result<Fragments, Fault> {
        let holders = holders[..self.parties[receiver].count_needed_fragments()].iter();
        Result::from_iter(holders.map(|&holder| {
            let mut fragments = self.parties[holder].cut_fragments(&sums[holder], range)?;
            Ok((
                PartyId(holder as u8),
                fragments.swap_remove(receiver).unwrap(),
            ))
        }))
    }

    /// Returns the rows that the shares of degree 2t of `quorum` open to.
    fn open_total(
        &self,
        sums: &[CodedSum],
        quorum: &[usize],
        holders: &[usize],
    ) -> Result<Vec<u8>, Fault> {
        let mut total = Vec::new();
        for range in 0..self.layout.count_ranges() {
            let shares: Vec<_> = Result::from_iter(quorum.iter().map(|&party| {
                let fragments = self.collect_fragments(sums, range, party, holders)?;
                let share = self.parties[party].decode_share(&sums[party], range, &fragments)?;
                Ok((
                    ShareIndex(party),
                    self.parties[party].copy_blocks(&share).unwrap(),
                ))
            }))?;
            let (shares, layout) = (
                Vec::from_iter(shares.iter().map(|(party, blocks)| (*party, &blocks[..]))),
                self.layout.select_range(range),
            );
            let (mut blocks, mut rows) = (
                vec![0; layout.block_count * layout.get_block_bytes()],
                vec![0; layout.row_count * ELEMENT_BYTES],
            );
            self.scheme
                .write_opened_blocks(&shares, &mut blocks)
                .unwrap();
            layout.write_rows(&blocks, &mut rows);
            total.extend(rows);
        }
        Ok(total)
    }

    /// Returns each party's keys for the opening of `sum`.
    fn derive_opening_keys(&self, sum: &CodedSum) -> Vec<PrssKeys> {
        let dealer = PrssDealer::generate_seeds(
            self.scheme.get_parameters(),
            &mut ChaCha8Rng::seed_from_u64(1),
        )
        .unwrap();
        Vec::from_iter((0..self.parties.len()).map(|party| {
            sum.derive_opening(&dealer.build_party_keys(party).unwrap())
                .1
        }))
    }

    /// Returns the shares of each party's symbol of `range` that `senders` compute.
    fn collect_symbols(
        &self,
        (sums, keys): (&[CodedSum], &[PrssKeys]),
        range: usize,
        senders: &[usize],
    ) -> Result<Vec<Fragments>, Fault> {
        let mut shares = vec![Fragments::new(); self.parties.len()];
        for &sender in senders {
            let symbols =
                self.parties[sender].compute_symbols((&sums[sender], &keys[sender]), range)?;
            shares
                .iter_mut()
                .zip(symbols)
                .for_each(|(shares, symbol)| _ = shares.insert(PartyId(sender as u8), symbol));
        }
        Ok(shares)
    }

    /// Opens the masked sum with `quorum`, and returns the rows that all parties' shares of degree t open to.
    fn reduce_total(
        &self,
        sums: &[CodedSum],
        quorum: &[usize],
        holders: &[usize],
    ) -> Result<Vec<u8>, Fault> {
        let (keys, mut total) = (self.derive_opening_keys(&sums[0]), Vec::new());
        for range in 0..self.layout.count_ranges() {
            let symbols = self.collect_symbols((sums, &keys), range, quorum)?;
            let pieces = Result::from_iter(holders[..self.scheme.get_dimension()].iter().map(
                |&holder| {
                    Ok((
                        PartyId(holder as u8),
                        self.parties[holder].open_symbol(&sums[holder], range, &symbols[holder])?,
                    ))
                },
            ))?;
            let shares: Vec<_> = Result::from_iter(
                (self.parties.iter().zip(&keys))
                    .map(|(party, keys)| party.unmask_rows((self.layout, keys), range, &pieces)),
            )?;
            let threshold = self.scheme.get_parameters().threshold;
            total.extend(
                reconstruct_checked(FIELD, threshold, &quorate_math::index_shares(&shares))
                    .unwrap(),
            );
        }
        Ok(total)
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
                cluster.open_total(&sums, &quorum, &holders) == Ok(total.clone()),
                "{party_count} parties"
            );
            assert!(
                party_count > 13
                    || cluster.reduce_total(&sums, &quorum, &holders) == Ok(total.clone()),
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
        CodedInput::split_public_vector(&input.header, &cluster.scheme, &input.pieces[0]).is_err()
    );
}

#[test]
fn a_signed_piece_that_no_repair_would_reproduce_is_refused() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let mut draft = cluster.draw_draft().0;
    // Piece 0 starts with the public vector.
    let word = FIELD.read_element(&draft.public, 0) + quorate_math::PRIME_MODULUS;
    draft.public[..ELEMENT_BYTES].copy_from_slice(&word.to_le_bytes());
    draft.commitment.piece_digests[0] =
        Digest::from_bytes(&cluster.scheme.encode_piece(&draft.public, ShareIndex(0)));
    let input = cluster.sign_draft(draft);
    assert_eq!(cluster.list_refusing_parties(&input), [0]);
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
                .open_term(Digest::from_bytes(&header), &changed, &input.pieces[0])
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
        assert_eq!(
            cluster.open_term(victim, &input).err(),
            Some(BundleError::WrongParts)
        );

        let dimension = cluster.scheme.get_dimension();
        for (first_source, is_valid) in
            [(victim - dimension, true), (victim + 1 - dimension, false)]
        {
            let sources = first_source..first_source + dimension;
            let weights = compute_lagrange_coefficients(
                FIELD,
                &Vec::from_iter(sources.clone().map(ShareIndex)),
                1,
            );
            let mut rebuilt = vec![0; input.pieces[0].len()];
            FIELD.write_combination(
                &mut rebuilt,
                &weights,
                &Vec::from_iter(sources.map(|party| &input.pieces[party][..])),
            );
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
    let header = Digest::from_bytes(&input.header);
    let sum = cluster.sum_inputs(victim, &[input], &[]);
    assert_eq!(sum.invalid_headers, [header]);
    assert_eq!(
        cluster.parties[victim]
            .decode_share(&sum, 0, &Fragments::new())
            .err(),
        Some(Fault::OwnSum)
    );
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
            // The refusing parties get shares too.
            assert!(
                cluster.reduce_total(&cluster.sum_at_all_parties(&plan, &[]), &others, &others)
                    == Ok(rows)
            );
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
        for trial in 0..60 {
            let (quorum, index) = (cluster.draw_quorum(), trial % 3);
            let [first, old] = [&plan[0], &replaced[0]].map(|input| {
                cluster
                    .open_term(quorum[0], input)
                    .unwrap()
                    .vectors
                    .unwrap()[index]
                    .data
                    .clone()
            });
            let sum = &mut sums[quorum[0]].vectors.as_mut().unwrap()[index].data;
            match trial % 5 {
                0 => {
                    sum[8 * cluster.random.random_range(0..first.len() / 8)] ^=
                        1 << cluster.random.random_range(0..8)
                }
                1 => sum.fill(0),
                2 => FIELD.subtract_vector(sum, &first),
                3 => FIELD.add_vector(sum, &first),
                _ => FIELD.add_combination(sum, &[FIELD.negate_element(1), 1], &[&first, &old]),
            }
            assert_eq!(
                cluster.open_total(&sums, &quorum, &quorum),
                Err(Fault::OwnSum),
                "trial {trial}"
            );
            assert!(
                party_count > 13
                    || cluster.reduce_total(&sums, &quorum, &quorum) == Err(Fault::OwnSum),
                "trial {trial}"
            );
            sums[quorum[0]] = cluster.sum_inputs(quorum[0], &plan, &[]);
        }
    }
}

#[test]
fn a_sum_names_its_terms_in_any_order_and_detects_a_repeated_one() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let (plan, mut sum) = (cluster.draw_plan(3).0, CodedAccumulator::default());
    for (index, is_negative) in [(1, false), (2, true), (0, false), (2, false)] {
        sum.apply_term(&cluster.open_term(0, &plan[index]).unwrap(), is_negative);
    }
    let (mut repeated, sum) = (sum.clone(), sum.copy_sum().unwrap());
    repeated.apply_term(&cluster.open_term(0, &plan[0]).unwrap(), false);
    assert!(cluster.parties[0].cut_fragments(&sum, 0).is_ok());
    assert!(
        cluster.parties[0]
            .cut_fragments(&repeated.copy_sum().unwrap(), 0)
            .is_err()
    );
    assert_eq!(
        [1, 2, 3].map(|count| cluster.sum_inputs(5, &plan[..count], &[]).id == sum.id),
        [false, true, false]
    );
}

/// The last client gives the sum of party 0's pieces the checksum zero, so the signed tags accept zeros in its place.
#[test]
fn a_zeroed_sum_with_a_cancelled_checksum_is_detected_at_every_step() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let (mut plan, mut draft) = (cluster.draw_plan(2).0, cluster.draw_draft().0);
    let hashes = TagHashes::with_checksum(cluster.layout);
    let copy_pieces = |sum: &CodedSum| sum.vectors.as_ref().unwrap()[PIECE].data.clone();
    let checksum = FIELD.read_element(
        &hashes.compute_tags(&copy_pieces(&cluster.sum_inputs(0, &plan, &[]))),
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
    let pieces = copy_pieces(&sums[0]);
    assert!(hashes.has_tags(&pieces, &[0; 8]));

    let (receiver, quorum) = (&cluster.parties[5], [0, 1, 2, 3, 4, 5, 6]);
    let mut fragments = cluster.collect_fragments(&sums, 0, 5, &quorum).unwrap();
    let mut share = receiver.decode_share(&sums[5], 0, &fragments).unwrap();
    FIELD.subtract_vector(&mut share.blocks.data[..pieces.len()], &pieces);
    assert!(receiver.copy_blocks(&share).is_none(), "after the decoding");
    fragments.get_mut(&PartyId(0)).unwrap().data = vec![0; pieces.len()].into();
    let fault = Fault::Senders(PartySet::with_all(1));
    assert_eq!(
        receiver.decode_share(&sums[5], 0, &fragments).err(),
        Some(fault),
        "in transit"
    );
    sums[0].vectors.as_mut().unwrap()[PIECE].data.fill(0);
    assert_eq!(
        cluster.open_total(&sums, &quorum, &quorum),
        Err(Fault::OwnSum),
        "at the sender"
    );
    assert_eq!(
        cluster.reduce_total(&sums, &quorum, &quorum),
        Err(Fault::OwnSum),
        "before the mask"
    );
}

#[test]
fn a_fragment_of_other_inputs_or_of_another_sender_is_replaced() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let plan = cluster.draw_plan(2).0;
    let sums = cluster.sum_at_all_parties(&plan, &[]);
    for (sender, input_count) in [(0, 1), (1, 2)] {
        let mut fragments = cluster.collect_fragments(&sums, 0, 5, &[0, 2, 3]).unwrap();
        let wrong = cluster.parties[sender]
            .cut_fragments(&cluster.sum_inputs(sender, &plan[..input_count], &[]), 0);
        fragments.insert(PartyId(0), wrong.unwrap().swap_remove(5).unwrap());
        let fault = Fault::Senders(PartySet::with_all(1));
        assert_eq!(
            cluster.parties[5]
                .decode_share(&sums[5], 0, &fragments)
                .err(),
            Some(fault)
        );
        fragments.extend(cluster.collect_fragments(&sums, 0, 5, &[2, 3, 4]).unwrap());
        assert!(
            cluster.parties[5]
                .decode_share(&sums[5], 0, &fragments)
                .is_ok()
        );
    }
}

#[test]
fn a_symbol_opens_without_up_to_t_senders_that_have_other_keys_or_sums() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let plan = cluster.draw_plan(2).0;
    let (mut sums, parties) = (
        cluster.sum_at_all_parties(&plan, &[]),
        Vec::from_iter(0..11),
    );
    let mut keys = cluster.derive_opening_keys(&sums[0]);
    let open_symbol = |sums: &[CodedSum], keys: &[PrssKeys], sender_count: usize| {
        let shares = cluster
            .collect_symbols((sums, keys), 0, &parties[..sender_count])
            .unwrap();
        cluster.parties[10]
            .open_symbol(&sums[10], 0, &shares[10])
            .map(|piece| piece.data)
    };
    let expected = open_symbol(&sums, &keys, 7).unwrap();
    keys[0] = keys[0].derive_keys(b"other");
    keys[4] = keys[4].derive_keys(b"other");
    sums[6] = cluster.sum_inputs(6, &plan[..1], &[]);
    assert_eq!(
        open_symbol(&sums, &keys, 9),
        Err(Fault::Senders(PartySet::with_all(9)))
    );
    assert_eq!(open_symbol(&sums, &keys, 10), Ok(expected));
}

/// The review's attack: two tentative plans differ in one late bank.
#[test]
fn the_openings_of_two_sums_or_ranges_have_independent_masks() {
    let mut cluster = Cluster::new(11, 2 * BlockLayout::RANGE_ROW_COUNT);
    let (plan, quorum) = (cluster.draw_plan(2).0, Vec::from_iter(0..7));
    let masks = [(1, 0), (2, 0), (2, 1)].map(|(input_count, range)| {
        let sums = cluster.sum_at_all_parties(&plan[..input_count], &[]);
        let keys = cluster.derive_opening_keys(&sums[0]);
        let symbols = cluster
            .collect_symbols((&sums, &keys), range, &quorum)
            .unwrap();
        // Piece 0 starts with the first row of the range.
        let piece = cluster.parties[0]
            .open_symbol(&sums[0], range, &symbols[0])
            .unwrap();
        let total = cluster.open_total(&sums, &quorum, &quorum).unwrap();
        FIELD.subtract_elements(
            FIELD.read_element(&total, range * BlockLayout::RANGE_ROW_COUNT),
            FIELD.read_element(&piece.data, 0),
        )
    });
    assert!(
        !masks.contains(&0) && masks[0] != masks[1] && masks[1] != masks[2],
        "{masks:?}"
    );
}

/// Without the sharing of zero, the shares of a symbol would differ from the mask shares by a polynomial of degree t.
#[test]
fn the_shares_of_a_symbol_hide_the_mask_shares_with_degree_2t() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let plan = cluster.draw_plan(1).0;
    let sums = cluster.sum_at_all_parties(&plan, &[]);
    let symbols = cluster
        .collect_symbols(
            (&sums, &cluster.derive_opening_keys(&sums[0])),
            0,
            &Vec::from_iter(0..11),
        )
        .unwrap();
    let masks = Vec::from_iter(symbols[0].values().zip(&sums).map(|(share, sum)| {
        let mut mask = share.data.to_vec();
        FIELD.subtract_vector(
            &mut mask,
            &sum.vectors.as_ref().unwrap()[MASK_SHARE].data[..share.data.len()],
        );
        mask
    }));
    let has_degree =
        |degree| reconstruct_checked(FIELD, degree, &quorate_math::index_shares(&masks)).is_ok();
    assert_eq!([5, 6].map(has_degree), [false, true]);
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

/// The piece of party 0 is the first block, so it verifies only the first of its checksums.
#[test]
fn a_piece_with_a_wrong_checksum_of_another_block_does_not_hide_the_correct_pieces() {
    let mut cluster = Cluster::new(11, ROW_COUNT);
    let plan = cluster.draw_plan(2).0;
    let sums = cluster.sum_at_all_parties(&plan, &[]);
    let (keys, parties) = (cluster.derive_opening_keys(&sums[0]), Vec::from_iter(0..11));
    let symbols = cluster
        .collect_symbols((&sums, &keys), 0, &parties)
        .unwrap();
    let mut pieces = Fragments::from_iter(parties.iter().map(|&party| {
        let piece = cluster.parties[party].open_symbol(&sums[party], 0, &symbols[party]);
        (PartyId(party as u8), piece.unwrap())
    }));
    let unmask_rows = |pieces: &Fragments| {
        let rows = cluster.parties[5].unmask_rows((cluster.layout, &keys[5]), 0, pieces);
        rows.map(|rows| Digest::from_bytes(&rows))
    };
    let (expected, piece) = (unmask_rows(&pieces).unwrap(), &pieces[&PartyId(0)]);
    let mut checksums = piece.checksums.to_vec();
    checksums[ELEMENT_BYTES] ^= 1;
    let corrupted = Fragment::new(piece.data.clone(), checksums.into());
    pieces.insert(PartyId(0), corrupted);
    assert_eq!(unmask_rows(&pieces), Ok(expected));
}

/// At 3 parties d is 1, so one copy serves all.
#[test]
fn a_party_gets_the_same_blobs_from_an_upload_and_from_its_copy() {
    use crate::transfer::BundleData;

    for (party_count, copy_count) in [(3, 1), (11, 11), (16, 16)] {
        let mut cluster = Cluster::new(party_count, ROW_COUNT);
        let (draft, _) = cluster.draw_draft();
        let upload = draft.sign_header(&cluster.roster, &cluster.identities[0], OWNER);
        let pieces =
            CodedInput::split_public_vector(&upload.header, &cluster.scheme, &upload.public)
                .unwrap();
        let header = upload.header.clone();
        let payload = crate::input_upload::InputUpload::from(upload)
            .data
            .into_payloads()
            .remove(0);
        let copies =
            BundleData::split_payload(payload.clone(), cluster.roster.get_parameters()).unwrap();
        assert_eq!(copies.len(), copy_count);
        for (party, piece) in cluster.roster.get_parties().iter().zip(pieces) {
            for payload in [&payload, &copies[party.to_index() % copy_count]] {
                let blobs = BundleData::from_payload(payload)
                    .unwrap()
                    .to_blobs(&cluster.scheme, party);
                assert_eq!(blobs, [header.clone(), piece.clone()]);
            }
        }
    }
}
