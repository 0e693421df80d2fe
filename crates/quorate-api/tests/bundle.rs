//! Input bundles from the bank's client to the parties' shares.

use quorate_api::bundle::{Bundle, BundleError, VerifiedHeader};
use quorate_api::dealt_bundle::DealtBundle;
use quorate_circuit::{InputKind, InputPart};
use quorate_math::{
    Field, PRIME_MODULUS, ShareIndex, SharingParameters, index_shares, pack_bits,
    reconstruct_checked,
};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId, PartyId};
use quorate_types::roster::Roster;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

const BANK: MemberId = MemberId(2);
const BINDING: Digest = Digest([1; 32]);
const BITS: InputPart = InputPart {
    kind: InputKind::Bits,
    length: 256,
    is_bank_randomness: false,
};
const LAYOUT: [InputPart; 4] = [
    BITS,
    BITS,
    InputPart {
        kind: InputKind::Integers,
        length: 3,
        is_bank_randomness: false,
    },
    InputPart {
        is_bank_randomness: true,
        ..BITS
    },
];

fn get_values() -> [Vec<u8>; 4] {
    let integers = Field::Prime.encode_elements(&[0, 5, PRIME_MODULUS - 1]);
    [vec![0xa5; 32], vec![0xa5; 32], integers, vec![0xa5; 32]]
}

fn create_bundle() -> (Roster, Vec<Identity>, Bundle) {
    let mut random = ChaCha20Rng::seed_from_u64(1);
    let parameters = SharingParameters::new(11, 3).expect("the parameters are allowed");
    let (roster, identities) = Roster::generate_local(parameters, &mut random);
    let identity = &identities[usize::from(BANK.0)];
    let bundle = Bundle::mask_values(
        &roster,
        identity,
        BANK,
        BINDING,
        &LAYOUT,
        &get_values(),
        &mut random,
    );
    (
        roster,
        identities,
        bundle.expect("the values fit the layout"),
    )
}

#[test]
fn the_shares_of_all_parties_are_a_sharing_of_the_input() {
    let (roster, identities, bundle) = create_bundle();
    let header =
        VerifiedHeader::decode_header(&bundle.encode_header(), &roster, BANK, BINDING, &LAYOUT)
            .unwrap();
    for (index, layout) in LAYOUT.iter().enumerate() {
        let is_bits = layout.kind == InputKind::Bits;
        let field = if is_bits { Field::Binary } else { Field::Prime };
        let compute_shares = |party: PartyId| {
            let opened = header
                .open_seeds(&roster, &identities[party.to_index()], party)
                .unwrap();
            let part = opened
                .open_part(index, bundle.parts[index].clone())
                .unwrap();
            let mut shares = vec![0; layout.length * field.get_element_size_bytes()];
            part.write_shares(0, &mut shares);
            shares
        };
        let shares: Vec<_> = roster.get_parties().iter().map(compute_shares).collect();
        let shares = index_shares(&shares);
        let mut actual = reconstruct_checked(field, 3, &shares).unwrap();
        if is_bits {
            let bits = std::mem::replace(&mut actual, vec![0; layout.get_size_bytes()]);
            pack_bits(&mut actual, &bits);
        }
        assert_eq!(actual, get_values()[index]);
    }
}

#[test]
fn equal_parts_get_different_masks() {
    let (_, _, bundle) = create_bundle();
    assert_ne!(bundle.parts[0], bundle.parts[1]);
    assert_ne!(bundle.parts[0], get_values()[0]);
}

#[test]
fn a_header_is_refused_for_another_bank_binding_or_layout() {
    let (roster, _, bundle) = create_bundle();
    let header = bundle.encode_header();
    let get_error = |bank, binding, layout| {
        VerifiedHeader::decode_header(&header, &roster, bank, binding, layout).err()
    };
    assert_eq!(get_error(BANK, BINDING, &LAYOUT), None);
    assert_eq!(
        get_error(MemberId(0), BINDING, &LAYOUT),
        Some(BundleError::WrongSigner("bank-01".to_owned()))
    );
    assert_eq!(
        get_error(BANK, Digest::default(), &LAYOUT),
        Some(BundleError::WrongBinding)
    );
    assert_eq!(
        get_error(BANK, BINDING, &LAYOUT[..2]),
        Some(BundleError::WrongLayout)
    );
}

#[test]
fn a_corrupted_header_is_refused() {
    let (roster, _, bundle) = create_bundle();
    let header = bundle.encode_header();
    for index in (0..header.len()).step_by(97) {
        let mut corrupted = header.to_vec();
        corrupted[index] ^= 1;
        assert!(
            VerifiedHeader::decode_header(&corrupted, &roster, BANK, BINDING, &LAYOUT).is_err()
        );
    }
}

/// The header covers the sealed seeds and the digests of the masked parts.
#[test]
fn the_header_matches_its_snapshot() {
    let header = create_bundle().2.encode_header();
    assert_eq!(
        Digest::from_bytes(&header).to_string(),
        "6521b830ebe25de589d8e6c6ebf106b16eab71bb8129d0d90521e6820f2a77e5"
    );
}

/// A known issue: a party with an empty disk must open its seeds with its identity alone.
#[test]
#[should_panic(expected = "the identity keys have decrypted the input")]
fn a_stored_input_stays_secret_from_a_thief_of_more_than_t_identity_keys() {
    let (roster, identities, bundle) = create_bundle();
    let header =
        VerifiedHeader::decode_header(&bundle.encode_header(), &roster, BANK, BINDING, &LAYOUT)
            .unwrap();
    let shares = [4, 5, 6, 7].map(|index| {
        let opened = header.open_seeds(&roster, &identities[index], PartyId(index as u8));
        let part = opened.unwrap().open_part(2, bundle.parts[2].clone());
        let mut shares = vec![0; bundle.parts[2].len()];
        part.unwrap().write_shares(0, &mut shares);
        (index, shares)
    });
    let shares = shares
        .each_ref()
        .map(|(index, shares)| (ShareIndex(*index), &shares[..]));
    assert_ne!(
        quorate_math::reconstruct_vector(Field::Prime, 3, &shares).unwrap(),
        get_values()[2],
        "the identity keys have decrypted the input"
    );
}

/// A known issue: a client holds the corrections of all parties at once.
#[test]
#[should_panic(expected = "the client holds")]
fn the_size_of_a_dealt_bundle_in_memory_is_independent_of_the_party_count() {
    let [small_bytes, large_bytes] = [16, 31].map(|party_count| {
        let random = &mut ChaCha20Rng::seed_from_u64(1);
        let parameters = SharingParameters::with_default_threshold(party_count).unwrap();
        let (roster, identities) = Roster::generate_local(parameters, random);
        let (identity, values) = (&identities[usize::from(BANK.0)], get_values());
        let bundle =
            DealtBundle::share_values(&roster, identity, BANK, BINDING, &LAYOUT, &values, random);
        let corrections = bundle.unwrap().corrections.into_iter().flatten();
        corrections
            .map(|correction| correction.len())
            .sum::<usize>()
    });
    assert!(
        large_bytes <= small_bytes,
        "the client holds {small_bytes} bytes at 16 parties, and {large_bytes} at 31"
    );
}
