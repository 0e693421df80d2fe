//! Identities, rosters, signatures and sealing.

use std::collections::BTreeMap;

use ed25519_dalek::Signer;
use quorate_math::SharingParameters;
use quorate_types::identity::Identity;
use quorate_types::ids::{BankId, Digest, MemberId, PartyId, encode_value};
use quorate_types::roster::{Member, Roles, Roster, RosterError};
use quorate_types::sealing::{Sealed, SealingError};
use quorate_types::signed::{Signable, Signed};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::Serialize;

#[derive(Clone, Serialize)]
struct Vote(u8);

impl Signable for Vote {
    const CONTEXT: &'static str = "test vote";
}

fn generate_roster() -> (Roster, Vec<Identity>) {
    let parameters = SharingParameters::new(3, 1).expect("the parameters are allowed");
    Roster::generate_local(parameters, &mut ChaCha20Rng::seed_from_u64(1))
}

#[test]
fn key_derivation_and_fingerprint_match_their_snapshots() {
    let keys = Identity::from_secret_bytes(&[7; 32]).get_public_keys();
    assert_eq!(
        hex::encode(keys.signing_key),
        "c05998011155db3949dfed80caec2cdd6d7d6a82cbed65cc1b4e0e7dbbd600c9"
    );
    assert_eq!(
        hex::encode(keys.sealing_key),
        "b6d7fd9563be470d3b2134b06f3a399a3aef6f0bfeb33bde28de9b314714aa0d"
    );
    assert_eq!(
        generate_roster().0.get_fingerprint().to_string(),
        "ee2233882615624c7abca3f0cfe0c2a3acaa8f5cb2d28377f90e914a68d47b74"
    );
}

#[test]
fn an_exported_identity_is_restored_and_never_printed() {
    let identity = &generate_roster().1[0];
    let secret = identity.to_secret_bytes();
    let restored = Identity::from_secret_bytes(&secret);
    assert_eq!(restored.get_public_keys(), identity.get_public_keys());
    assert!(!format!("{identity:?}").contains(&hex::encode(*secret)));
}

#[test]
fn a_signature_is_bound_to_its_signer_value_and_context() {
    let (roster, identities) = generate_roster();
    let signed = Signed::new(&roster, &identities[1], MemberId(1), Vote(5));
    assert!(signed.verify_signature(&roster).is_ok());
    for signer in [MemberId(0), MemberId(99)] {
        assert!(
            Signed {
                signer,
                ..signed.clone()
            }
            .verify_signature(&roster)
            .is_err()
        );
    }
    assert!(
        Signed {
            value: Vote(6),
            ..signed.clone()
        }
        .verify_signature(&roster)
        .is_err()
    );
    let content = (signed.signer, &signed.value);
    let result = roster.verify_value(signed.signer, "other", &content, &signed.signature);
    assert!(result.is_err());
}

#[test]
fn a_signature_is_bound_to_its_roster() {
    let (roster, identities) = generate_roster();
    let mut members = roster.list_members();
    members[0].name = "other".to_owned();
    let other = Roster::new(roster.get_parameters(), members).unwrap();
    let signed = Signed::new(&roster, &identities[1], MemberId(1), Vote(5));
    assert!(signed.verify_stored_signature(&roster).is_ok());
    assert!(signed.verify_signature(&other).is_err());
    assert!(signed.verify_stored_signature(&other).is_err());
}

#[test]
fn each_signature_version_keeps_its_message_and_version_1_counts_only_for_a_stored_value() {
    let (roster, identities) = generate_roster();
    let mut signed = Signed::new(&roster, &identities[1], MemberId(1), Vote(5));
    let key = identities[1].get_signing_key();
    let v1_message = blake3::derive_key(Vote::CONTEXT, &[1, 5]);
    let content = [roster.get_fingerprint().0, v1_message];
    let v2_message = blake3::derive_key("quorate v2 signature", content.as_flattened());
    assert_eq!(signed.signature, key.sign(&v2_message));
    signed.signature = key.sign(&v1_message);
    assert!(signed.verify_signature(&roster).is_err());
    assert!(signed.verify_stored_signature(&roster).is_ok());
}

#[test]
fn a_sealed_value_opens_only_for_its_recipient_and_context() {
    let (_, identities) = generate_roster();
    let context = Digest::from_bytes(b"context");
    let recipient = identities[0].get_public_keys();
    let mut random = ChaCha20Rng::seed_from_u64(2);
    let sealed = Sealed::seal_plaintext(&recipient, context, b"secret", &mut random).unwrap();
    assert_eq!(
        *sealed.open_ciphertext(&identities[0], context).unwrap(),
        b"secret"
    );
    let expected = Err(SealingError::InvalidCiphertext);
    assert_eq!(sealed.open_ciphertext(&identities[1], context), expected);
    assert_eq!(
        sealed.open_ciphertext(&identities[0], Digest::default()),
        expected
    );
}

#[test]
fn a_roster_survives_encoding() {
    let (roster, _) = generate_roster();
    assert_eq!(postcard::from_bytes(&encode_value(&roster)), Ok(roster));
}

#[test]
fn invalid_member_lists_are_refused() {
    let (roster, _) = generate_roster();
    let get_error = |change: fn(&mut Vec<_>)| {
        let mut members = roster.list_members();
        change(&mut members);
        Roster::new(roster.get_parameters(), members).unwrap_err()
    };
    assert!(matches!(
        get_error(|members| members.truncate(2)),
        RosterError::MemberCount { .. }
    ));
    assert_eq!(
        get_error(|members| members[2].keys = members[0].keys),
        RosterError::Duplicate("bank-03".into())
    );
    assert_eq!(
        get_error(|members| members[1].name = "../bank".into()),
        RosterError::InvalidName("../bank".into())
    );
    assert_eq!(
        get_error(|members| members[0].keys.signing_key = [0; 32]),
        RosterError::InvalidKey("bank-01".into())
    );
    assert_eq!(
        get_error(|members| members[0].keys.sealing_key = [0; 32]),
        RosterError::InvalidKey("bank-01".into())
    );
}

#[test]
fn a_sealing_key_of_any_small_order_is_refused() {
    let mut member = generate_roster().0.list_members().remove(0);
    for digits in [
        "0100000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000080",
        "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
        "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ] {
        hex::decode_to_slice(digits, &mut member.keys.sealing_key).unwrap();
        assert_eq!(
            x25519_dalek::x25519([1; 32], member.keys.sealing_key),
            [0; 32]
        );
        assert!(member.validate_fields().is_err(), "{digits}");
    }
}

#[test]
fn a_roster_of_release_0_3_0_keeps_its_fingerprint_and_its_ids() {
    let (roster, _) = generate_roster();
    let content = encode_value(&(roster.get_parameters(), roster.list_members()));
    assert_eq!(
        roster.get_fingerprint().0,
        blake3::derive_key("quorate v1 roster", &content)
    );
    let party_count = roster.get_parties().len();
    for (index, (id, _)) in roster.iter_members().enumerate() {
        let expected = (index < party_count).then_some(index);
        assert_eq!(usize::from(id.0), index);
        assert_eq!(roster.get_bank(id).map(BankId::to_index), expected);
        assert_eq!(
            roster.get_party(id).map(|party| party.to_share_index().0),
            expected
        );
    }
}

#[test]
fn members_keep_their_ids_when_the_first_bank_leaves() {
    let (old, identities) = generate_roster();
    let members = BTreeMap::from_iter(
        old.iter_members()
            .skip(1)
            .map(|(id, member)| (id, member.clone())),
    );
    let parameters = SharingParameters::new(3, 1).unwrap();
    let build_roster = |banks: &[u16], parties: &[u16]| {
        let [banks, parties] =
            [banks, parties].map(|ids| ids.iter().copied().map(MemberId).collect());
        Roster::with_roles(parameters, members.clone(), Roles { banks, parties })
    };
    let new = build_roster(&[3, 2], &[1, 2, 3]).unwrap();
    assert_eq!(
        new.find_by_keys(&identities[3].get_public_keys()),
        Some(MemberId(3))
    );
    assert_eq!(new.get_member(MemberId(0)), None);
    assert_eq!(new.get_bank_party(BankId(0)), Some(PartyId(2)));
    assert_eq!(new.get_party_bank(PartyId(0)), None);
    let content = [
        encode_value(&(parameters, &members)),
        vec![2, 3, 2, 3, 1, 2, 3],
    ]
    .concat();
    assert_eq!(
        new.get_fingerprint().0,
        blake3::derive_key("quorate v2 roster", &content)
    );
    assert_eq!(postcard::from_bytes(&encode_value(&new)), Ok(new));
    for (banks, parties) in [
        (&[][..], &[1, 2, 3][..]),
        (&[0], &[1, 2, 3]),
        (&[2, 2], &[1, 2, 3]),
        (&[2], &[1, 2]),
        (&[2], &[1, 2, 2]),
    ] {
        assert!(matches!(
            build_roster(banks, parties),
            Err(RosterError::Role { .. })
        ));
    }
}

#[test]
fn a_roster_holds_1500_banks_and_their_clients() {
    let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let members = (0..1700).map(|id| {
        let (name, keys) = (
            format!("member-{id}"),
            Identity::generate_keys(random).get_public_keys(),
        );
        (MemberId(id), Member { name, keys })
    });
    let roles = Roles {
        banks: (200..1700).map(MemberId).collect(),
        parties: [0, 200, 1699].map(MemberId).into(),
    };
    let roster = Roster::with_roles(
        SharingParameters::new(3, 1).unwrap(),
        members.collect(),
        roles,
    )
    .unwrap();
    assert_eq!(roster.get_banks().len(), 1500);
    assert_eq!(roster.get_bank_party(BankId(1499)), Some(PartyId(2)));
    assert_eq!(roster.get_bank_party(BankId(2)), None);
}
