//! What t parties cannot cause, and what any quorum can still learn.

use std::ops::Range;

use quorate_component::storage::{ACCEPTED_LOSS_KEY, DiskCondition};
use quorate_types::ids::{PartySet, encode_value};

use super::*;
use crate::register::testing::{ABSENT, Cluster, INPUT, OTHER_INPUT, build_key};
use crate::register::{RegisterKey, UsableEpochs};

const JOB: &[u8] = b"job";
const FORGERS: Range<usize> = 0..3;
const HONEST_PARTIES: Range<usize> = 3..11;

/// An archive entry is one byte, which is its end time.
const TIMED_RULES: RemovalRules = RemovalRules {
    is_epoch_group: |group| group == b"keys",
    describe_archive_entry: |value| {
        let (digest, ended_at) = (Digest([0; 32]), Timestamp(value[0].into()));
        Some(RemovalStatement { digest, ended_at })
    },
    replace_end_time: |_, time| Some(vec![time.0 as u8].into()),
};

/// Returns a cluster in which one register of `JOB` is decided.
fn start_cluster(party_count: usize, threshold: usize) -> Cluster {
    let mut cluster = Cluster::new(party_count, threshold, 0);
    cluster.rules = TIMED_RULES;
    cluster.start_parties(0..party_count);
    cluster.propose_value(0..party_count, 0, INPUT);
    cluster.wait_for_decision(0);
    cluster
}

/// Adds `entry` to the logs of `parties` without a proof, as a forger or an earlier release does.
fn insert_entry(cluster: &mut Cluster, parties: Range<usize>, entry: &Entry) {
    cluster.call_parties(parties, |registers| {
        registers.learn_entries([entry.clone()])
    });
    cluster.run_for(10);
}

fn build_tombstone() -> Entry {
    RemovalKind::Expiry.build_entry(JOB.into(), ABSENT)
}

fn build_epochs(first_epoch: u64) -> UsableEpochs {
    UsableEpochs {
        first_epoch,
        ..Default::default()
    }
}

fn build_retirement(first_epoch: u64) -> Entry {
    let (subject, value) = (Subject::Retirement(build_epochs(first_epoch)), Bytes::new());
    Entry { subject, value }
}

fn count_holders(cluster: &Cluster, entry: &Entry) -> usize {
    cluster
        .iter_running()
        .filter(|registers| registers.log.is_settled(&entry.subject))
        .count()
}

#[track_caller]
fn wait_for_entry(cluster: &mut Cluster, entry: &Entry) {
    cluster
        .wait_until(|registers| registers.is_synced() && registers.log.is_settled(&entry.subject));
}

#[test]
fn each_kind_needs_exactly_its_number_of_supporters_also_on_a_bare_quorum() {
    use RemovalKind::*;
    for (kind, entry, required_count) in [
        (Expiry, build_tombstone(), 4),
        (Retirement, build_retirement(5), 4),
        (Archiving, Archiving.build_entry(JOB.into(), INPUT), 7),
        (
            EpochDeletion,
            EpochDeletion.build_entry("keys".into(), Bytes::new()),
            7,
        ),
    ] {
        let mut cluster = start_cluster(11, 3);
        cluster.crash_parties(7..11);
        for (supporter_count, expected) in [(required_count - 1, 0), (required_count, 7)] {
            for party in 0..supporter_count {
                cluster.call_party(party, |registers, context| {
                    registers.support_removals(context, kind, [entry.clone()])
                });
                cluster.run_for(100);
            }
            cluster.run_for(10_000);
            assert_eq!(count_holders(&cluster, &entry), expected, "{kind:?}");
        }
        // One holder convinces the parties that were away, also after its restart.
        cluster.crash_parties(1..7);
        cluster.start_parties([0, 7, 8, 9, 10]);
        cluster.run_for(1000);
        assert_eq!(count_holders(&cluster, &entry), 5, "{kind:?}");
    }
}

#[test]
fn support_of_an_earlier_incarnation_does_not_count() {
    let mut cluster = start_cluster(4, 1);
    cluster.support_removal([1], RemovalKind::Expiry, (JOB, ABSENT));
    cluster.start_parties([1]);
    cluster.run_for(500);
    cluster.support_removal([0], RemovalKind::Expiry, (JOB, ABSENT));
    assert_eq!(count_holders(&cluster, &build_tombstone()), 0);
}

#[test]
fn removal_by_t_parties_spreads_through_no_pull_vote_or_sync() {
    let archive_entry = RemovalKind::Archiving.build_entry(JOB.into(), INPUT);
    for entry in [build_tombstone(), archive_entry, build_retirement(5)] {
        let mut cluster = start_cluster(11, 3);
        insert_entry(&mut cluster, FORGERS, &entry);
        // The forgers answer this repeated vote with their entry.
        cluster.pass_deadline([3], 1);
        cluster.wipe_parties(9..11);
        cluster.start_parties(8..11);
        cluster.run_for(20_000);
        assert_eq!(count_holders(&cluster, &entry), FORGERS.len());
        for registers in HONEST_PARTIES.map(|party| cluster.get_registers(party)) {
            assert!(registers.is_synced() && !registers.removals.claims.list_holders().is_empty());
            assert_eq!(registers.get_decision(&build_key(0)), Some(&INPUT));
            assert_eq!(*registers.get_usable_epochs(), UsableEpochs::default());
        }
    }
}

#[test]
fn certificate_proves_only_its_own_removal_and_only_with_all_signatures() {
    let mut cluster = start_cluster(4, 1);
    cluster.remove_group([0], RemovalKind::Expiry, (JOB, ABSENT));
    let entry = build_tombstone();
    let valid = cluster
        .get_registers(0)
        .log
        .get_certificate(&entry.subject)
        .unwrap()
        .to_vec();
    let mut signatures: Vec<(PartyId, certificate::SignedSupport)> =
        postcard::from_bytes(&valid).unwrap();
    signatures[1].1 = signatures[0].1;
    for (entry, certificate, expected) in [
        (entry.clone(), valid.clone(), 4),
        (entry.clone(), encode_value(&signatures), 1),
        (entry.clone(), encode_value(&vec![signatures[0]]), 1),
        (entry.clone(), encode_value(&vec![signatures[0]; 2]), 1),
        (
            RemovalKind::Expiry.build_entry(JOB.into(), INPUT),
            valid.clone(),
            1,
        ),
        (
            RemovalKind::Expiry.build_entry("other".into(), ABSENT),
            valid.clone(),
            1,
        ),
    ] {
        let mut cluster = start_cluster(4, 1);
        cluster.call_parties([0], |registers| {
            registers.apply_removal(
                entry.clone(),
                EndTimes::new(),
                Some(certificate.clone().into()),
            )
        });
        cluster.run_for(10_000);
        assert_eq!(count_holders(&cluster, &entry), expected);
    }
}

#[test]
fn t_parties_cannot_advance_the_end_time_of_an_archive_entry() {
    let mut cluster = start_cluster(11, 3);
    for (party, time) in [0, 0, 0, 50, 51, 52, 53].into_iter().enumerate() {
        cluster.support_removal([party], RemovalKind::Archiving, (JOB, vec![time].into()));
        cluster.run_for(100);
    }
    cluster.wait_until(|registers| {
        registers
            .iter_archive_entries()
            .any(|(_, value)| value[..] == [50])
    });
}

#[test]
fn removals_without_certificates_reach_wiped_parties_before_they_vote() {
    for entry in [build_tombstone(), build_retirement(5)] {
        // In the last two clusters, only t holders are left.
        for (party_count, threshold, wiped_count) in [(11, 3, 6), (3, 1, 2), (5, 2, 3)] {
            let mut cluster = start_cluster(party_count, threshold);
            insert_entry(&mut cluster, 0..party_count, &entry);
            cluster.wipe_parties(0..wiped_count);
            cluster.start_parties(0..wiped_count);
            cluster.wait_until(Registers::is_synced);
            assert_eq!(count_holders(&cluster, &entry), party_count);
        }
    }
}

#[test]
fn parties_whose_loss_is_accepted_trust_the_only_holder_until_they_have_read_its_log() {
    let (mut cluster, entry) = (start_cluster(4, 1), build_tombstone());
    insert_entry(&mut cluster, 0..4, &entry);
    cluster.crash_parties([3]);
    cluster.wipe_parties(0..3);
    for node in &mut cluster.nodes[..3] {
        node.disk.condition = DiskCondition::Intact;
        (node.disk.records).insert(ACCEPTED_LOSS_KEY.into(), Bytes::new());
    }
    cluster.start_parties(0..3);
    cluster.wait_until(Registers::is_synced);
    cluster.start_parties([3]);
    cluster.run_for(60_000);
    assert_eq!(count_holders(&cluster, &entry), 4);

    let forged_entry = build_retirement(5);
    insert_entry(&mut cluster, 3..4, &forged_entry);
    for _ in 0..2 {
        cluster.run_for(60_000);
        assert_eq!(count_holders(&cluster, &forged_entry), 1);
        cluster.start_parties(0..3);
    }
}

#[test]
fn archive_entry_that_one_party_had_before_an_upgrade_completes_with_the_support_of_the_others() {
    let mut cluster = start_cluster(3, 1);
    let entry = RemovalKind::Archiving.build_entry(JOB.into(), INPUT);
    insert_entry(&mut cluster, 0..1, &entry);
    cluster.wipe_parties([2]);
    cluster.start_parties(0..3);
    cluster.wait_until(Registers::is_synced);
    cluster.wait_until(|registers| registers.get_caught_up_time().is_some());
    for party in [1, 2] {
        assert_eq!(count_holders(&cluster, &entry), 1);
        cluster.support_removal([party], RemovalKind::Archiving, (JOB, INPUT));
        cluster.run_for(100);
    }
    wait_for_entry(&mut cluster, &entry);
}

#[test]
fn removal_that_no_other_party_can_confirm_blocks_no_recovery() {
    let mut cluster = start_cluster(3, 1);
    let entry = RemovalKind::Expiry.build_entry("unknown".into(), ABSENT);
    insert_entry(&mut cluster, 0..1, &entry);
    cluster.wipe_parties([2]);
    cluster.start_parties([2]);
    cluster
        .wait_until(|registers| registers.is_synced() && registers.get_caught_up_time().is_some());
    assert_eq!(count_holders(&cluster, &entry), 1);
}

#[test]
fn unproven_claim_is_read_again_after_a_restart() {
    let (mut cluster, entry) = (start_cluster(4, 1), build_tombstone());
    insert_entry(&mut cluster, 0..1, &entry);
    cluster.run_for(10_000);
    // Any write stores the cursors.
    cluster.start_parties([2]);
    cluster.run_for(1000);
    cluster.start_parties([3]);
    cluster.run_for(1000);
    let holders = cluster.get_registers(3).removals.claims.list_holders();
    assert_eq!(holders, PartySet::with_all(1));
}

#[test]
fn old_certificates_are_dropped_once_every_quorum_has_t_plus_one_holders() {
    let (mut cluster, entry) = (start_cluster(11, 3), build_tombstone());
    cluster.crash_parties(7..11);
    cluster.call_parties([0], |registers| {
        registers.removals.retention.retained_bytes = 0
    });
    cluster.remove_group([0], RemovalKind::Expiry, (JOB, ABSENT));
    cluster.run_for(60_000);
    assert!(
        cluster
            .get_registers(0)
            .log
            .get_certificate(&entry.subject)
            .is_some()
    );
    cluster.start_parties([7]);
    cluster.run_for(60_000);
    assert_eq!(cluster.get_registers(0).log.get_certificate_bytes(), 0);
    cluster.start_parties([0]);
    assert_eq!(cluster.get_registers(0).log.get_certificate_bytes(), 0);
    assert_eq!(count_holders(&cluster, &entry), 8);
}

#[test]
fn wiped_party_reads_a_large_archive_from_one_peer_and_only_digests_from_others() {
    const ENTRY_COUNT: usize = 20_000;
    const ENTRY_BYTES: usize = 1000;
    let mut cluster = start_cluster(11, 3);
    let value = Bytes::from(vec![1; ENTRY_BYTES]);
    let build_entry =
        |index| RemovalKind::Archiving.build_entry(format!("hourly@{index}").into(), value.clone());
    cluster.call_parties(0..11, |registers| {
        registers.learn_entries((0..ENTRY_COUNT).map(build_entry))
    });
    cluster.run_for(100);
    cluster.wipe_parties([0]);
    cluster.reset_counters();
    cluster.start_parties([0]);
    let duration_ms = cluster.wait_until(Registers::is_synced);
    assert_eq!(
        cluster.get_registers(0).iter_archive_entries().count(),
        ENTRY_COUNT
    );
    let sent_bytes: usize = cluster.nodes.iter().map(|node| node.sent_bytes).sum();
    assert!(
        sent_bytes < ENTRY_COUNT * ENTRY_BYTES * 3 / 2,
        "{sent_bytes} bytes in {duration_ms} ms"
    );
}

#[test]
fn returning_parties_verify_more_certificates_than_fit_into_one_tick_before_they_vote() {
    let mut cluster = start_cluster(11, 3);
    cluster.crash_parties(3..11);
    for index in 0..200 {
        cluster.remove_group(0..3, RemovalKind::Expiry, (&[b'x', index], ABSENT));
    }
    cluster.start_parties(7..11);
    cluster.wait_until(Registers::is_synced);
    assert!(
        cluster
            .iter_running()
            .all(|registers| registers.iter_tombstones(b"x").count() == 200)
    );
}

#[test]
fn claimed_retirement_changes_no_value_but_keeps_the_promise_from_counting() {
    let mut cluster = start_cluster(4, 1);
    let replace_epoch = |epochs: &UsableEpochs, _: &RegisterKey, value: &[u8]| {
        (epochs.first_epoch > 0 && value != ABSENT).then_some(ABSENT)
    };
    cluster.call_parties(1..4, |registers| {
        registers.set_epoch_replacer(replace_epoch)
    });
    insert_entry(&mut cluster, 0..1, &build_retirement(5));
    cluster.run_for(5000);
    cluster.propose_value(0..2, 1, INPUT);
    cluster.propose_value(2..4, 1, OTHER_INPUT);
    cluster.wait_for_decision(1);
    assert_ne!(cluster.decisions[&build_key(1)], ABSENT);

    // Every quorum now has party 0, which may have supported the deletion of the epoch.
    cluster.call_parties([0], |registers| registers.set_epoch_replacer(replace_epoch));
    cluster.crash_parties([3]);
    for index in 2..10 {
        cluster.propose_value([1], index, INPUT);
        cluster.propose_value([2], index, OTHER_INPUT);
        cluster.wait_for_decision(index);
        assert_eq!(cluster.decisions[&build_key(index)], ABSENT);
    }
}

#[test]
fn invented_incarnation_does_not_silence_a_party_for_good() {
    let mut cluster = start_cluster(4, 1);
    let incarnation = crate::register::Incarnation {
        counter: u64::MAX,
        nonce: u64::MAX,
    };
    cluster.call_parties([0], |registers| {
        _ = registers.incarnations.merge_vector(
            &[(PartyId(1), incarnation)].into(),
            &[(PartyId(1), [0; 64].into())].into(),
        )
    });
    cluster.run_for(5000);
    cluster.crash_parties([0]);
    cluster.propose_value([1], 1, INPUT);
    cluster.wait_for_decision(1);
}

/// Returns a cluster whose `holders` have inherited `entries` from another roster epoch. The others have not started.
fn inherit_entries(
    (party_count, threshold): (usize, usize),
    holders: Range<usize>,
    entries: &[Entry],
) -> Cluster {
    let mut cluster = Cluster::new(party_count, threshold, 0);
    cluster.rules = TIMED_RULES;
    let entries = entries
        .iter()
        .map(|entry| (entry.subject.clone(), entry.value.clone()));
    let records = crate::register::records::encode_log(entries, 1, PartySet::default());
    for node in &mut cluster.nodes[holders.clone()] {
        node.disk.records.extend(records.clone());
    }
    cluster.start_parties(holders);
    cluster.run_for(1000);
    cluster
}

/// More than a page of each kind.
fn build_inherited_entries() -> Vec<Entry> {
    Vec::from_iter((0..300u32).map(|index| {
        let kind = [RemovalKind::Expiry, RemovalKind::Archiving][index as usize % 2];
        kind.build_entry(format!("job-{index}").into(), vec![7].into())
    }))
}

#[track_caller]
fn assert_entries_spread(cluster: &mut Cluster, entries: &[Entry]) {
    cluster.run_for(10_000);
    for registers in cluster.iter_running() {
        let is_held = |entry: &&Entry| {
            (registers.log.get_entry(&entry.subject))
                .is_some_and(|(_, value)| *value == entry.value)
        };
        assert_eq!(entries.iter().filter(is_held).count(), entries.len());
        assert!(registers.is_synced());
    }
}

#[test]
fn inherited_removals_reach_a_quorum_that_has_only_t_holders() {
    let entries = build_inherited_entries();
    let mut cluster = inherit_entries((8, 2), 0..5, &entries);
    cluster.crash_parties(0..5);
    cluster.start_parties(3..8);
    assert_entries_spread(&mut cluster, &entries);
}

#[test]
fn a_wiped_party_gets_inherited_removals_from_their_only_running_holder() {
    let entries = build_inherited_entries();
    let mut cluster = inherit_entries((4, 1), 0..3, &entries);
    cluster.crash_parties(1..3);
    cluster.wipe_parties([1]);
    cluster.start_parties([1, 3]);
    assert_entries_spread(&mut cluster, &entries);
}

#[test]
fn t_holders_get_no_certificate_for_their_removal() {
    let (mut cluster, entry) = (start_cluster(11, 3), build_tombstone());
    cluster.crash_parties(7..11);
    insert_entry(&mut cluster, FORGERS, &entry);
    cluster.run_for(10_000);
    assert!((cluster.iter_running()).all(|registers| registers.log.get_certificate_bytes() == 0));
    cluster.start_parties(7..11);
    cluster.run_for(10_000);
    assert_eq!(count_holders(&cluster, &entry), FORGERS.len());
}

#[test]
fn the_signatures_of_t_plus_one_supporters_are_no_certificate_of_holders() {
    let cluster = start_cluster(4, 1);
    let entry = RemovalKind::Archiving.build_entry(JOB.into(), vec![7].into());
    let removals = &cluster.get_registers(0).removals;
    let statement = removals.describe_entry(&entry).unwrap();
    let is_certificate = |digest| {
        let signatures = [0, 1].map(|party| {
            let identity = &cluster.get_registers(party.into()).removals.identity;
            let statement = RemovalStatement {
                digest,
                ..statement
            };
            (PartyId(party), removals.sign_statement(identity, statement))
        });
        let encoding = certificate::Certificate(signatures.into())
            .encode_signatures(2)
            .unwrap();
        (removals.verify_certificate(&entry.subject, statement.digest, &encoding)).is_some()
    };
    assert!(is_certificate(holder_certificates::compute_holder_digest(
        statement.digest
    )));
    assert!(!is_certificate(statement.digest));
}

#[test]
fn no_certificate_is_made_while_every_party_runs() {
    let cluster = inherit_entries((4, 1), 0..4, &build_inherited_entries());
    assert!((cluster.iter_running()).all(|registers| registers.log.get_certificate_bytes() == 0));
}

/// A known issue: the parties that return cannot tell the t holders from forgers.
#[test]
#[should_panic(expected = "the returning parties lack the removal")]
fn unsigned_removal_reaches_a_quorum_that_has_only_t_holders() {
    let (mut cluster, entry) = (start_cluster(11, 3), build_tombstone());
    cluster.crash_parties(7..11);
    insert_entry(&mut cluster, 0..7, &entry);
    cluster.crash_parties(0..4);
    cluster.start_parties(7..11);
    cluster.run_for(30_000);
    let holder_count = count_holders(&cluster, &entry);
    assert_eq!(holder_count, 7, "the returning parties lack the removal");
}
