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
