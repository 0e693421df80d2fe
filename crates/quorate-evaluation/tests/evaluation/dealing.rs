//! Segments, explicit input shares and share recovery.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_api::bundle::BundleError;
use quorate_api::dealt_bundle::{DealtBundle, DealtHeader};
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::{InputKind, InputPart};
use quorate_evaluation::dealing::{Demand, Section, Segment, SegmentId, ShareRecovery};
use quorate_math::{
    Field, ShareIndex, SharingParameters, check_degree, index_shares, reconstruct_checked,
    share_vector,
};
use quorate_types::continuity::ContinuityValue;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, JobDigest, MemberId, PartyId, PartySet};
use quorate_types::roster::Roster;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const PARTY_COUNT: usize = 16;
const THRESHOLD: usize = 5;
const BANK: MemberId = MemberId(13);
const BINDING: Digest = Digest([9; 32]);
const LAYOUT: [InputPart; 2] = [
    InputPart {
        kind: InputKind::Bits,
        length: 16,
        is_bank_randomness: false,
    },
    InputPart {
        kind: InputKind::Integers,
        length: 2,
        is_bank_randomness: false,
    },
];

struct Cluster {
    roster: Roster,
    identities: Vec<Identity>,
    keys: Vec<PairwiseKeys>,
}

impl Cluster {
    fn new() -> Self {
        let parameters =
            SharingParameters::new(PARTY_COUNT, THRESHOLD).expect("the pair is allowed");
        let (roster, identities) =
            Roster::generate_local(parameters, &mut ChaCha8Rng::seed_from_u64(1));
        let keys = (roster.get_parties().iter().zip(&identities))
            .map(|(party, identity)| PairwiseKeys::new(&roster, identity, party))
            .collect();
        Self {
            roster,
            identities,
            keys,
        }
    }

    fn deal_segment(&self, id: SegmentId) -> Vec<Segment> {
        self.deal_parts(id, (3..14).map(PartyId).collect(), 1)
    }

    fn deal_parts(&self, id: SegmentId, dealers: PartySet, part_count: usize) -> Vec<Segment> {
        let extract = |keys: &PairwiseKeys| {
            let receivers = PartySet::from_iter([keys.party]);
            let deal_part = |index| {
                let deal = |dealer: PartyId| {
                    let dealer_keys = &self.keys[dealer.to_index()];
                    let mut dealing = id.get_part(index).deal_corrections(dealer_keys, receivers);
                    Some((dealer, dealing.remove(&keys.party)?))
                };
                dealers.iter().filter_map(deal).collect()
            };
            id.extract_segment(
                keys,
                dealers,
                &Vec::from_iter((0..part_count).map(deal_part)),
            )
        };
        self.keys.iter().map(extract).collect()
    }

    fn create_bundle(&self) -> DealtBundle {
        let values = [
            vec![0b101, 0x80],
            Field::Prime.encode_elements(&[7, 1 << 60]),
        ];
        let (identity, random) = (
            &self.identities[usize::from(BANK.0)],
            &mut ChaCha8Rng::seed_from_u64(2),
        );
        DealtBundle::share_values(
            &self.roster,
            identity,
            BANK,
            BINDING,
            &LAYOUT,
            &values,
            random,
        )
        .expect("the layout fits")
    }
}

fn build_id(field: Field) -> SegmentId {
    let bit_bytes = if field == Field::Binary { 999 } else { 0 };
    let demand = Demand {
        field,
        element_bytes: 800,
        bit_bytes,
        zero_bytes: 48,
    };
    SegmentId {
        job: JobDigest(Digest([1; 32])),
        continuity: ContinuityValue::from_bytes([1; 16]),
        generation: 0,
        stage_index: 0,
        demand,
        absent_parties: PartySet::default(),
    }
}

fn open_section(
    field: Field,
    degree: usize,
    segments: &[Segment],
    size_bytes: usize,
    section: fn(&Segment) -> &Section,
) -> Vec<u8> {
    let copy_shares = |segment| section(segment).get_shares(0..size_bytes).to_buffer();
    let buffers: Vec<_> = segments.iter().map(copy_shares).collect();
    let shares: Vec<_> = buffers
        .iter()
        .map(|buffer| &buffer[..])
        .enumerate()
        .map(|(index, share)| (ShareIndex(index), share))
        .collect();
    reconstruct_checked(field, degree, &shares).expect("the shares are consistent")
}

/// Returns every third party.
fn select_parties(count: u8) -> PartySet {
    (0..count).map(|index| PartyId(3 * index)).collect()
}

#[test]
fn the_present_parties_of_a_bare_quorum_get_the_fewest_corrections() {
    let (parameters, absent_parties) = (Cluster::new().roster.get_parameters(), select_parties(5));
    let part = SegmentId {
        absent_parties,
        ..build_id(Field::Prime)
    }
    .get_part(0);
    let present_parties = PartySet::with_all(PARTY_COUNT) - absent_parties;
    for dealer in present_parties.iter() {
        let receivers = present_parties.without_party(dealer).iter();
        let has_correction =
            |&party: &PartyId| part.get_correction_size_bytes(parameters, dealer, party) > 0;
        assert_eq!(receivers.filter(has_correction).count(), THRESHOLD - 1);
    }
}

#[test]
fn a_segment_has_elements_bits_and_zeros() {
    let cluster = Cluster::new();
    let cases = [
        (Field::Binary, 0),
        (Field::Prime, 0),
        (Field::Binary, 5),
        (Field::Prime, 4),
        (Field::Prime, 6),
    ];
    for (field, absent_count) in cases {
        let absent_parties = select_parties(absent_count);
        let (id, degree) = (
            SegmentId {
                absent_parties,
                ..build_id(field)
            },
            2 * THRESHOLD,
        );
        let segments = cluster.deal_segment(id);
        let elements = open_section(field, THRESHOLD, &segments, 800, |segment| {
            &segment.elements
        });
        assert_eq!(elements.len(), 800);
        if field == Field::Binary {
            let bits = open_section(field, THRESHOLD, &segments, 999, |segment| &segment.bits);
            assert!(bits.len() == 999 && bits.iter().all(|&bit| bit <= 1));
        }
        assert_eq!(
            open_section(field, degree, &segments, 48, |segment| &segment.zeros),
            [0; 48]
        );
    }
}

#[test]
fn every_number_of_parts_fills_a_segment_with_distinct_sharings() {
    const SIZE_BYTES: usize = 100_000;
    let (cluster, field) = (Cluster::new(), Field::Binary);
    let demand = Demand {
        field,
        element_bytes: SIZE_BYTES,
        bit_bytes: SIZE_BYTES,
        zero_bytes: SIZE_BYTES,
    };
    let id = SegmentId {
        demand,
        ..build_id(field)
    };
    let dealer_counts = id.list_dealer_counts(cluster.roster.get_parameters());
    assert_eq!(dealer_counts, [15, 13, 11]);
    // Two parts with the same stream would repeat a window.
    let has_distinct_windows =
        |bytes: &[u8]| BTreeSet::from_iter(bytes.windows(64)).len() == SIZE_BYTES - 63;
    for (index, dealer_count) in dealer_counts.into_iter().enumerate() {
        let segments = cluster.deal_parts(id, PartySet::with_all(dealer_count), index + 1);
        let open = |degree, section| open_section(field, degree, &segments, SIZE_BYTES, section);
        assert!(has_distinct_windows(
            &open(THRESHOLD, |segment| &segment.elements)
        ));
        let bits = open(THRESHOLD, |segment| &segment.bits);
        assert!(has_distinct_windows(&bits) && bits.iter().all(|&bit| bit <= 1));
        assert!(open(2 * THRESHOLD, |segment| &segment.zeros) == [0; SIZE_BYTES]);
        assert!(has_distinct_windows(
            &segments[0].zeros.get_shares(0..SIZE_BYTES).to_buffer()
        ));
    }
}

#[test]
fn a_segment_is_repeatable_and_every_field_of_its_id_changes_it() {
    let (cluster, id) = (Cluster::new(), build_id(Field::Prime));
    let open_prefix = |id| {
        open_section(
            Field::Prime,
            THRESHOLD,
            &cluster.deal_segment(id),
            8,
            |segment| &segment.elements,
        )
    };
    assert_eq!(open_prefix(id), open_prefix(id));
    for other in [
        SegmentId {
            job: JobDigest(Digest([2; 32])),
            ..id
        },
        SegmentId {
            continuity: ContinuityValue::from_bytes([2; 16]),
            ..id
        },
        SegmentId {
            generation: 1,
            ..id
        },
        SegmentId {
            stage_index: 1,
            ..id
        },
        SegmentId {
            absent_parties: PartySet::with_all(1),
            ..id
        },
        SegmentId {
            demand: Demand {
                zero_bytes: 56,
                ..id.demand
            },
            ..id
        },
    ] {
        assert_ne!(open_prefix(id), open_prefix(other));
    }
}

/// A segment is named by its job alone, and a job's definition is valid in any roster with its creator.
#[test]
fn a_new_roster_with_the_same_identities_deals_other_shares() {
    let cluster = Cluster::new();
    let mut members = cluster.roster.list_members();
    members[PARTY_COUNT].name = "auditor".to_owned();
    let other_roster = Roster::new(cluster.roster.get_parameters(), members).unwrap();
    let deal_corrections = |roster: &Roster| {
        let keys = PairwiseKeys::new(roster, &cluster.identities[0], PartyId(0));
        build_id(Field::Binary)
            .get_part(0)
            .deal_corrections(&keys, roster.get_parties())
    };
    assert!(deal_corrections(&cluster.roster) != deal_corrections(&other_roster));
}

#[test]
fn dealing_and_bundle_match_their_snapshots() {
    let cluster = Cluster::new();
    let corrections = build_id(Field::Binary)
        .get_part(0)
        .deal_corrections(&cluster.keys[0], cluster.roster.get_parties());
    let digests = [
        Digest::from_value("test", &corrections),
        Digest::from_bytes(&cluster.create_bundle().header),
    ];
    assert_eq!(
        format!("{digests:?}"),
        "[a7e3580f5307e90d, 937cb6b1e3cee42f]"
    );
}

/// The bank's party has the bank's identity, which must not give it the other parties' shares.
#[test]
fn the_shares_of_an_input_do_not_depend_on_the_identity_of_its_bank() {
    let mut cluster = Cluster::new();
    let bundle = cluster.create_bundle();
    cluster.identities[usize::from(BANK.0)] = Identity::from_secret_bytes(&[7; 32]);
    assert_eq!(cluster.create_bundle().corrections, bundle.corrections);
}

#[test]
fn a_header_whose_signer_is_no_bank_is_refused() {
    let cluster = Cluster::new();
    let mut header = cluster.create_bundle().header.to_vec();
    header[0] |= 0x40;
    let parts = DealtHeader::decode_parts(&header, &cluster.roster, PartyId(0));
    assert!(parts.is_err());
}

#[test]
fn explicit_input_shares_open_to_the_input_and_are_stored_encrypted() {
    let cluster = Cluster::new();
    let bundle = cluster.create_bundle();
    assert_eq!(
        bundle
            .corrections
            .iter()
            .filter(|parts| parts.is_empty())
            .count(),
        THRESHOLD
    );
    let expected_bits = [1, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1];
    for (index, field, expected) in [
        (0, Field::Binary, &expected_bits[..]),
        (1, Field::Prime, &[7, 1 << 60]),
    ] {
        let decrypt = |(keys, corrections): (&PairwiseKeys, &Vec<Bytes>)| {
            let part = DealtHeader::decode_parts(&bundle.header, &cluster.roster, keys.party)
                .unwrap()[index];
            let share = part
                .decrypt_share(
                    keys,
                    corrections.get(index).map(|correction| &correction[..]),
                )
                .unwrap()
                .data;
            assert_ne!(Some(&share), corrections.get(index));
            assert_eq!(
                part.restore_correction(keys, &share).unzip().1.as_ref(),
                corrections.get(index)
            );
            assert_eq!(part.restore_correction(keys, &[0; 16]), None);
            share
        };
        let shares: Vec<_> = cluster
            .keys
            .iter()
            .zip(&bundle.corrections)
            .map(decrypt)
            .collect();
        let shares = index_shares(&shares);
        assert_eq!(
            field.decode_elements(&reconstruct_checked(field, THRESHOLD, &shares).unwrap()),
            expected
        );
        assert!(check_degree(field, THRESHOLD - 1, &shares).is_err());
    }
}

#[test]
fn an_upload_must_have_the_right_bank_binding_and_corrections() {
    let cluster = Cluster::new();
    let bundle = cluster.create_bundle();
    let verify = |bank, binding, owner: usize| {
        DealtHeader::verify_upload(
            &bundle.header,
            &cluster.roster,
            (bank, &cluster.keys[5]),
            binding,
            &LAYOUT,
            &bundle.corrections[owner],
        )
        .map(drop)
    };
    assert_eq!(verify(BANK, BINDING, 5), Ok(()));
    assert_eq!(
        verify(MemberId(0), BINDING, 5),
        Err(BundleError::WrongSigner("bank-01".to_owned()))
    );
    assert_eq!(
        verify(BANK, Digest::default(), 5),
        Err(BundleError::WrongBinding)
    );
    assert_eq!(verify(BANK, BINDING, 6), Err(BundleError::WrongParts));
}

#[test]
fn recovery_yields_the_receivers_share_and_masks_each_piece() {
    let (cluster, random) = (Cluster::new(), &mut ChaCha8Rng::seed_from_u64(3));
    let (receiver, helpers) = (
        PartyId(4),
        [0, 2, 3, 9, 10, 15].map(PartyId).into_iter().collect(),
    );
    let (parameters, receiver_keys) = (cluster.roster.get_parameters(), &cluster.keys[4]);
    for field in [Field::Binary, Field::Prime] {
        let shares = share_vector(
            field,
            &field.sample_vector(5000, random),
            THRESHOLD,
            PARTY_COUNT,
            random,
        );
        let recovery = ShareRecovery::new(parameters, &"item", field, receiver, helpers).unwrap();
        let compute_piece = |helper: PartyId, share: &[u8]| {
            (
                helper,
                recovery.compute_piece(&cluster.keys[helper.to_index()], share),
            )
        };
        let pieces: BTreeMap<_, _> = (helpers.iter())
            .map(|helper| compute_piece(helper, &shares[helper.to_index()]))
            .collect();
        assert_eq!(
            recovery.combine_pieces(receiver_keys, &pieces)[..],
            shares[4]
        );

        // With zero shares, the receiver decrypts each piece to the sum of its helper's pads. The
        // pads have full rank apart from their sum, so they hide everything but the share.
        let decrypt_pads = |helper| {
            let piece = BTreeMap::from([compute_piece(helper, &[0; 128])]);
            field.decode_elements(&recovery.combine_pieces(receiver_keys, &piece))
        };
        assert_eq!(
            field.compute_rank(helpers.iter().map(decrypt_pads)),
            THRESHOLD
        );
    }
    for invalid_helpers in [
        PartySet::with_all(THRESHOLD + 1),
        helpers.without_party(PartyId(0)),
    ] {
        assert!(
            ShareRecovery::new(parameters, &"item", Field::Prime, receiver, invalid_helpers)
                .is_none()
        );
    }
}
