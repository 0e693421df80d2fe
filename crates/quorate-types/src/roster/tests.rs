//! Changes of a roster, and the chain that certifies them.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::ids::encode_value;

/// Four parties, `risk-desk` with ID 4, and `bank-05` without a party.
fn generate_roster() -> (Roster, Vec<Identity>) {
    let parameters = SharingParameters::new(4, 1).unwrap();
    Roster::generate_with_banks(parameters, 5, &mut ChaCha8Rng::seed_from_u64(1))
}

fn derive_identity(seed: u8) -> Identity {
    Identity::from_secret_bytes(&[seed; 32])
}

fn build_keys(name: &str, seed: u8) -> BTreeMap<String, PublicKeys> {
    [(name.to_owned(), derive_identity(seed).get_public_keys())].into()
}

fn build_addition(name: &str, seed: u8) -> RosterChange {
    RosterChange {
        added_banks: build_keys(name, seed),
        ..RosterChange::default()
    }
}

fn build_rekeying(name: &str, seed: u8) -> RosterChange {
    RosterChange {
        replaced_keys: build_keys(name, seed),
        ..RosterChange::default()
    }
}

fn build_removal(name: &str) -> RosterChange {
    RosterChange {
        removed_members: [name.to_owned()].into(),
        ..RosterChange::default()
    }
}

fn sign_version(roster: &Roster, identities: &[Identity], count: usize) -> Vec<LinkSignature> {
    let parent = roster.get_parent().unwrap();
    let sign_as = |party| {
        let identity = &identities[usize::from(parent.expect_party_member(party).0)];
        parent.sign_successor(identity, party, roster.get_fingerprint())
    };
    parent
        .get_parties()
        .iter()
        .take(count)
        .map(sign_as)
        .collect()
}

fn certify_change(parent: &Roster, identities: &[Identity], change: RosterChange) -> Roster {
    let roster = parent.apply_change(change).unwrap();
    let signatures = sign_version(&roster, identities, 3);
    roster.with_signatures(signatures).unwrap()
}

#[test]
fn ids_stay_and_no_id_name_or_key_is_reused() {
    let (first, _) = generate_roster();
    let removed = first.apply_change(build_removal("bank-05")).unwrap();
    let added = removed.apply_change(build_addition("bank-06", 1)).unwrap();
    assert_eq!(added.find_by_name("bank-06"), Some(MemberId(6)));
    assert_eq!(added.get_banks(), BankSet::from_indices([0, 1, 2, 3, 5]));
    assert_eq!(
        (added.get_member(MemberId(5)), added.get_bank(MemberId(5))),
        (None, None)
    );
    assert_eq!(added.get_name(MemberId(5)), Some("bank-05"));
    assert_eq!(
        (added.get_epoch(), added.get_version()),
        (first.get_fingerprint(), 2)
    );
    let ancestor = added.find_version(first.get_fingerprint()).unwrap();
    assert_eq!(
        (ancestor.list_members(), ancestor.get_roles()),
        (first.list_members(), first.get_roles())
    );
    assert_eq!(ancestor.find_version(added.get_fingerprint()), None);

    let rekeyed = added.apply_change(build_rekeying("bank-06", 2)).unwrap();
    for (change, expected) in [
        (
            build_addition("bank-05", 3),
            RosterError::Duplicate("bank-05".into()),
        ),
        (
            build_rekeying("bank-06", 1),
            RosterError::Duplicate("bank-06".into()),
        ),
        (
            build_removal("bank-05"),
            RosterError::NotMember("bank-05".into()),
        ),
        (RosterChange::default(), RosterError::EmptyChange),
    ] {
        assert_eq!(rekeyed.apply_change(change), Err(expected));
    }
    // A fork of an ancestor has nothing of the later versions.
    let fork = ancestor.apply_change(build_addition("bank-06", 1)).unwrap();
    assert_eq!(fork.get_banks(), BankSet::with_all(6));
    assert_ne!(fork, added);
}

#[test]
fn only_a_change_of_the_parties_their_keys_or_the_threshold_starts_an_epoch() {
    let (first, _) = generate_roster();
    let fifth_party = RosterChange {
        added_parties: [("bank-05".to_owned(), "host:1".to_owned())].into(),
        ..RosterChange::default()
    };
    for (change, expected) in [
        (build_rekeying("risk-desk", 1), (0, 4, 1)),
        (build_rekeying("bank-01", 1), (1, 4, 1)),
        (build_removal("bank-01"), (1, 3, 1)),
        (fifth_party, (1, 5, 2)),
    ] {
        let roster = first.apply_change(change).unwrap();
        let parameters = roster.get_parameters();
        assert_eq!(
            (
                roster.get_epoch_version(),
                parameters.party_count,
                parameters.threshold
            ),
            expected
        );
    }
}

#[test]
fn a_replaced_or_removed_key_verifies_only_stored_values() {
    let (first, identities) = generate_roster();
    let changes = [
        build_rekeying("bank-05", 1),
        build_removal("bank-01"),
        build_removal("bank-05"),
        build_rekeying("bank-02", 2),
    ];
    let old_signature = identities[5].sign_value(&first, "test", &7);
    let mut roster = first.clone();
    for change in changes {
        roster = roster.apply_change(change).unwrap();
        assert!(
            roster
                .verify_value(MemberId(5), "test", &7, &old_signature)
                .is_err()
        );
        assert!(
            roster
                .verify_stored_value(MemberId(5), "test", &7, &old_signature)
                .is_ok()
        );
        assert!(
            roster
                .verify_stored_value(MemberId(5), "test", &8, &old_signature)
                .is_err()
        );
    }
    // The first key never belonged to the second epoch.
    let second_epoch = roster.get_ancestor(2).unwrap();
    for (identity, expected) in [(&identities[5], false), (&derive_identity(1), true)] {
        let signature = identity.sign_value(&second_epoch, "test", &7);
        assert_eq!(
            roster
                .verify_stored_value(MemberId(5), "test", &7, &signature)
                .is_ok(),
            expected
        );
    }
}

#[test]
fn a_chain_needs_a_quorum_at_its_end_and_at_the_end_of_each_epoch() {
    let (first, identities) = generate_roster();
    let added = first.apply_change(build_addition("bank-06", 1)).unwrap();
    let second_epoch = certify_change(&added, &identities, build_removal("bank-01"));
    let last = certify_change(&second_epoch, &identities, build_removal("bank-05"));
    assert_eq!(added.get_certified_ancestor(), first);
    assert_eq!(postcard::from_bytes(&encode_value(&last)), Ok(last.clone()));
    let extend_chain = |alter: &dyn Fn(&mut Vec<RosterLink>)| {
        let mut links = Vec::from_iter(last.iter_links(0).cloned());
        alter(&mut links);
        first.extend_chain(links).err()
    };
    let uncertified = |version| Some(RosterError::Uncertified(version));
    assert_eq!(extend_chain(&|_| {}), None);
    assert_eq!(extend_chain(&|links| links.truncate(1)), uncertified(1));
    assert_eq!(
        extend_chain(&|links| links[0].change = build_addition("bank-06", 2)),
        uncertified(2)
    );
    assert_eq!(
        extend_chain(&|links| links[1].signatures.clear()),
        uncertified(2)
    );
    assert_eq!(
        extend_chain(&|links| links[2].signatures.truncate(2)),
        uncertified(3)
    );
    assert_eq!(
        extend_chain(&|links| links[2].signatures[0] = links[2].signatures[1]),
        uncertified(3)
    );
}

#[test]
fn a_live_roster_follows_only_its_own_chain_and_epoch() {
    let (first, _) = generate_roster();
    let added = first.apply_change(build_addition("bank-06", 1)).unwrap();
    let fork = (first.apply_change(build_removal("bank-05")).unwrap())
        .apply_change(build_addition("bank-07", 2));
    let live = LiveRoster::new(first.clone().into());
    assert!(
        live.clone()
            .advance_to(&added.apply_change(build_removal("bank-01")).unwrap())
    );
    assert!(!live.advance_to(&fork.unwrap()) && !live.advance_to(&first));
    assert_eq!(*live, added);
}

#[test]
fn an_added_party_raises_the_threshold_as_far_as_dealt_randomness_requires() {
    let parameters = SharingParameters::new(7, 2).unwrap();
    let parameters = parameters.with_dealt_randomness().unwrap();
    let (roster, _) = Roster::generate_with_banks(parameters, 8, &mut rand::rng());
    let change = RosterChange {
        added_parties: [("bank-08".to_owned(), "host:1".to_owned())].into(),
        ..RosterChange::default()
    };
    let parameters = roster.apply_change(change).unwrap().get_parameters();
    assert_eq!((parameters.threshold, parameters.is_dealt), (3, true));
}

#[test]
fn the_list_of_small_orders_matches_a_multiplication_by_the_cofactor() {
    let near_modulus = (0..=u8::MAX).flat_map(|low_byte| {
        [(0, 0), (0xff, 0x7f)].map(|(middle_byte, high_byte)| {
            let mut key = [middle_byte; 32];
            (key[0], key[31]) = (low_byte, high_byte);
            key
        })
    });
    let mut small_count = 0;
    for mut key in near_modulus.chain(EIGHT_TORSION.map(|point| point.to_montgomery().0)) {
        for _ in 0..2 {
            let product = MontgomeryPoint(key).mul_bits_be([true, false, false, false].into_iter());
            assert_eq!(has_small_order(&key), product.0 == [0; 32], "{key:?}");
            small_count += usize::from(has_small_order(&key));
            key[31] ^= 0x80;
        }
    }
    assert_eq!(small_count, 2 * (5 + 8));
}
