//! A host whose party is alone, with a fake clock.

use quorate_agreement::register::LogPosition;
use quorate_component::peers::timeouts::SUSPICION_DURATION;
use quorate_math::SharingParameters;
use quorate_types::roster::RosterChange;
use rand::SeedableRng;

use super::activation::StoreState;
use super::chain::tests::certify_change;
use super::*;
use crate::handover::message::{Answer, Status};

const START_TIME: Timestamp = Timestamp(1 << 40);

/// Returns the certified roster that removes the last of 4 parties, and the keys of the first.
fn remove_last_party() -> (Roster, Arc<Identity>) {
    let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (first, mut identities) =
        Roster::generate_local(SharingParameters::new(4, 1).unwrap(), random);
    let change = RosterChange {
        removed_parties: ["bank-04".to_owned()].into(),
        ..RosterChange::default()
    };
    let roster = certify_change(&first, change, &identities);
    (roster, identities.remove(0).into())
}

#[test]
fn a_wiped_party_takes_an_uploaded_change_only_after_its_peers_have_had_time_to_connect() {
    let (roster, identity) = remove_last_party();
    let first = roster.get_parent().unwrap();
    let (epoch, chain) = (first.get_epoch(), Chain::new(first));
    let mut host = Host::new(Default::default(), chain, vec![identity], || [1; 32].into());
    let stored = StoredState {
        condition: DiskCondition::Damaged,
        ..StoredState::default()
    };
    host.handle_opened_store(START_TIME, epoch, stored);
    for (now, expected_version) in [(START_TIME, 0), (START_TIME + SUSPICION_DURATION, 1)] {
        host.handle_tick(now);
        host.handle_uploaded_roster(now, roster.clone());
        assert_eq!(
            host.get_chain().get_roster().get_version(),
            expected_version
        );
    }
}

#[test]
fn a_store_that_is_marked_as_the_first_is_damaged_if_another_nonce_is_decided() {
    let (roster, identity) = remove_last_party();
    let role = Role {
        roster,
        party: PartyId(0),
        identity,
    };
    let [own_nonce, other_nonce] = [1, 2].map(|byte| Digest([byte; 32]));
    for (decision, is_retired, expected_state) in [
        (Some(other_nonce), false, Some(StoreState::Recovering)),
        (Some(other_nonce), true, Some(StoreState::Recovering)),
        // The store waits for the log.
        (None, false, None),
        (None, true, Some(StoreState::Active)),
        (Some(own_nonce), true, Some(StoreState::Active)),
    ] {
        let mut activation = Activation::new(&role, Digest([3; 32])).unwrap();
        activation.stored = Some(StoredState {
            condition: DiskCondition::Intact,
            records: [StoreState::First(own_nonce).encode_record()].into(),
            ..StoredState::default()
        });
        for party in [1, 2] {
            let status = Status {
                log_end: LogPosition::default(),
                blob_bytes: 0,
                nonce: Some(decision),
                report: None,
                retirement: None,
                prepared_retirement: None,
            };
            activation.handle_answer(START_TIME, PartyId(party), Answer::Status(status.into()));
        }
        activation.advance_state(START_TIME, is_retired, PartySet::default());
        let record = activation.actions.pop().and_then(|action| match action {
            Action::WriteRecords { mut records, .. } => records.pop()?.1,
            _ => None,
        });
        let expected_record = expected_state.map(|state| state.encode_record().1);
        assert_eq!(
            record, expected_record,
            "{decision:?}, is_retired={is_retired}"
        );
    }
}

/// Returns the roster after `changes` of a cluster of 4 parties, and all keys in the order of their creation. A change
/// has the banks that get a party with a new key, and the banks whose parties it removes.
fn certify_changes(changes: &[(&[&str], &[&str])]) -> (Roster, Vec<Arc<Identity>>) {
    let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (mut roster, mut identities) =
        Roster::generate_local(SharingParameters::new(4, 1).unwrap(), random);
    for &(keyed_banks, removed_banks) in changes {
        let mut change = RosterChange {
            removed_parties: removed_banks.iter().map(|&name| name.to_owned()).collect(),
            ..RosterChange::default()
        };
        for &name in keyed_banks {
            let identity = Identity::generate_keys(random);
            let keys = match roster.find_by_name(name) {
                Some(_) => &mut change.replaced_keys,
                None => &mut change.added_banks,
            };
            keys.insert(name.to_owned(), identity.get_public_keys());
            (change.added_parties).insert(name.to_owned(), format!("{name}.example:7000"));
            identities.push(identity);
        }
        roster = certify_change(&roster, change, &identities);
    }
    (roster, identities.into_iter().map(Arc::new).collect())
}

/// Starts a process in the first epoch of `roster`. Its store is intact if it has a party there.
fn start_in_first_epoch(roster: &Roster, identities: &[Arc<Identity>]) -> Host {
    let first = roster.get_ancestor(0).unwrap();
    let (epoch, chain) = (first.get_epoch(), Chain::new(first));
    let mut host = Host::new(Default::default(), chain, identities.to_vec(), || {
        [1; 32].into()
    });
    let stored = StoredState {
        condition: DiskCondition::Intact,
        ..StoredState::default()
    };
    host.handle_opened_store(START_TIME, epoch, stored);
    host
}

/// Passes the answer of the party of `sender`, which has `chain`.
fn deliver_chain(host: &mut Host, sender: &str, chain: &Chain) {
    let sender = chain.get_roster().find_by_name(sender).unwrap();
    host.handle_chain_answer(sender, chain.build_answer(0));
}

/// Returns the chain of `roster` with a confirmation of the retirement of its first epoch.
fn build_confirmed_chain(roster: &Roster) -> Chain {
    let mut chain = Chain::new(roster.clone());
    (chain.confirmations).insert(roster.get_ancestor(1).unwrap().get_epoch());
    chain
}

#[test]
fn a_party_that_missed_a_change_joins_the_live_epoch_although_a_further_change_removes_it() {
    for (added_banks, removed_banks, expected_version) in [
        (&["bank-05", "bank-06"][..], &["bank-01", "bank-02"][..], 2),
        // Each quorum with this party has a signer.
        (&["bank-05"], &["bank-01"], 0),
    ] {
        let (roster, identities) =
            certify_changes(&[(added_banks, removed_banks), (&["bank-07"], &["bank-04"])]);
        let host = &mut start_in_first_epoch(&roster, &identities[3..4]);
        deliver_chain(host, "bank-05", &Chain::new(roster.clone()));
        let chain = host.get_chain();
        assert_eq!(chain.get_roster().get_version(), expected_version);
        assert!(!chain.permits_erasure(&roster.get_ancestor(0).unwrap(), PartyId(3)));
    }
}

#[test]
fn a_process_passes_on_a_confirmation_only_if_it_had_a_key_of_the_retired_epoch() {
    let (roster, identities) =
        certify_changes(&[(&["bank-04"], &[]), (&["bank-05"], &["bank-01"])]);
    let first = roster.get_ancestor(0).unwrap();
    let (old_key, new_key) = (&identities[3], &identities[identities.len() - 2]);
    for (keys, is_confirmation_expected) in [
        (vec![old_key.clone(), new_key.clone()], true),
        (vec![new_key.clone()], false),
    ] {
        let host = &mut start_in_first_epoch(&roster, &keys);
        deliver_chain(host, "bank-02", &build_confirmed_chain(&roster));
        // A process without the key may have a store of the retired epoch.
        assert!(host.get_chain().permits_erasure(&first, PartyId(3)));
        assert!(!host.evidence.is_incomplete);

        let mut stored_chain = Chain::new(first.clone());
        stored_chain.apply_stored_answer(host.get_chain().build_answer(0));
        let keys = vec![new_key.clone()];
        let restarted_host = Host::new(Default::default(), stored_chain, keys, || [1; 32].into());
        for chain in [host.get_chain(), restarted_host.get_chain()] {
            let peer = &mut start_in_first_epoch(&roster, &identities[..1]);
            deliver_chain(peer, "bank-04", chain);
            let may_erase = peer.get_chain().permits_erasure(&first, PartyId(0));
            assert_eq!(may_erase, is_confirmation_expected);
        }
    }
}

#[test]
fn parties_that_earlier_changes_have_added_confirm_a_retirement_only_together() {
    let (roster, identities) = certify_changes(&[
        (&["bank-05", "bank-06"], &["bank-03", "bank-04"]),
        (&["bank-07"], &["bank-06"]),
        (&["bank-08"], &["bank-07"]),
    ]);
    let [retired, successor] = [1, 2].map(|version| roster.get_ancestor(version).unwrap());
    for (senders, is_confirmation_expected) in [
        (&["bank-05", "bank-05"][..], false),
        // The second one has had no party in the retired epoch.
        (&["bank-05", "bank-07"], false),
        (&["bank-05", "bank-06"], true),
        (&["bank-02"], true),
    ] {
        let (chain, keys) = (Chain::new(retired.clone()), identities[..1].to_vec());
        let host = &mut Host::new(Default::default(), chain, keys, || [1; 32].into());
        for &sender in senders {
            let mut chain = match sender {
                "bank-02" => build_confirmed_chain(&roster),
                _ => Chain::new(roster.clone()),
            };
            chain.confirmations.insert(successor.get_epoch());
            deliver_chain(host, sender, &chain);
        }
        let may_erase = host.get_chain().permits_erasure(&retired, PartyId(0));
        assert_eq!(may_erase, is_confirmation_expected, "{senders:?}");
    }
}
