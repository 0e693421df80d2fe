//! Receipts as votes. Most schedules are counterexamples of `tests/models` to a weakened rule.

use bytes::Bytes;
use quorate_component::storage::DiskCondition;
use quorate_types::ids::{PartyId, PartySet};

use crate::register::receipts::MAX_RECEIPT_COUNT;
use crate::register::testing::{ABSENT, Cluster, HOP_MS, INPUT, OTHER_INPUT, WRITE_MS, build_key};
use crate::register::{ProposeError, Registers};

const LONG_WAIT_MS: u64 = 60_000;

fn add_receipt(cluster: &mut Cluster, parties: impl IntoIterator<Item = usize>, value: Bytes) {
    cluster.call_parties(parties, |registers| {
        registers
            .add_receipt(build_key(0), value.clone(), false)
            .unwrap()
    });
}

fn propose_end(
    cluster: &mut Cluster,
    parties: impl IntoIterator<Item = usize>,
    is_permitted: bool,
) {
    cluster.call_parties(parties, |registers| {
        registers
            .propose_end(build_key(0), ABSENT, is_permitted)
            .unwrap()
    });
}

fn replace_disks(cluster: &mut Cluster, parties: impl IntoIterator<Item = usize>) {
    for party in parties {
        cluster.wipe_parties([party]);
        cluster.start_parties([party]);
        cluster.wait_until(Registers::is_synced);
        cluster.run_for(HOP_MS);
    }
}

fn count_missed_values(cluster: &Cluster, party: usize) -> usize {
    cluster.get_registers(party).iter_missed_values().count()
}

#[track_caller]
fn assert_undecided(cluster: &mut Cluster) {
    cluster.run_for(LONG_WAIT_MS);
    assert_eq!(cluster.decisions.get(&build_key(0)), None);
}

#[track_caller]
fn assert_decision(cluster: &mut Cluster, expected: Bytes) {
    cluster.wait_for_decision(0);
    assert_eq!(cluster.decisions[&build_key(0)], expected);
}

#[test]
fn a_quorum_of_receipts_decides_in_two_hops_also_at_the_parties_without_the_data() {
    let cluster = &mut Cluster::start_cluster(11, 3);
    cluster.call_parties(7..11, |registers| {
        registers.expect_value(&build_key(0), INPUT)
    });
    add_receipt(cluster, 0..7, INPUT);
    assert_eq!(cluster.wait_for_decision(0), 2 * (HOP_MS + WRITE_MS));
}

#[test]
fn a_party_without_the_value_asks_for_it_and_learns_the_decision_one_hop_later() {
    let cluster = &mut Cluster::start_cluster(11, 3);
    add_receipt(cluster, 0..7, INPUT);
    assert_eq!(cluster.wait_for_decision(0), 3 * HOP_MS + WRITE_MS);
}

#[test]
fn votes_that_precede_their_value_count_once_it_arrives() {
    let cluster = &mut Cluster::start_cluster(3, 1);
    add_receipt(cluster, 0..2, INPUT);
    cluster.run_for(2 * HOP_MS);
    add_receipt(cluster, [2], INPUT);
    assert_eq!(cluster.wait_for_decision(0), 2 * (HOP_MS + WRITE_MS));
}

#[test]
fn a_partial_upload_starts_no_ballot_and_does_not_block_the_end() {
    let cluster = &mut Cluster::start_cluster(4, 1);
    add_receipt(cluster, 0..2, INPUT);
    assert_undecided(cluster);
    let write_counts = Vec::from_iter(cluster.nodes.iter().map(|node| node.write_count));
    assert_eq!(write_counts, [1, 1, 0, 0]);
    cluster.crash_parties([2]);
    propose_end(cluster, 0..4, true);
    assert_decision(cluster, ABSENT);
}

#[test]
fn a_ballot_chooses_the_value_with_a_quorum_of_receipts() {
    let cluster = &mut Cluster::start_cluster(4, 1);
    add_receipt(cluster, 0..2, INPUT);
    propose_end(cluster, [2], false);
    add_receipt(cluster, 2..4, OTHER_INPUT);
    assert_undecided(cluster);
    add_receipt(cluster, [1], OTHER_INPUT);
    assert_decision(cluster, OTHER_INPUT);
}

#[test]
fn an_endorsed_end_is_decided_one_hop_after_its_permission_and_never_before() {
    let cluster = &mut Cluster::start_cluster(4, 1);
    propose_end(cluster, 0..4, false);
    assert_undecided(cluster);
    propose_end(cluster, 0..4, true);
    assert_eq!(cluster.wait_for_decision(0), HOP_MS + WRITE_MS);
}

#[test]
fn an_end_without_permission_yields_to_receipts_and_to_an_ordinary_proposal() {
    for has_receipts in [false, true] {
        let cluster = &mut Cluster::start_cluster(4, 1);
        propose_end(cluster, 0..4, false);
        cluster.run_for(2 * HOP_MS);
        match has_receipts {
            true => add_receipt(cluster, 0..3, INPUT),
            false => cluster.propose_value([0], 0, INPUT),
        }
        assert_decision(cluster, INPUT);
    }
}

#[test]
fn the_receipt_of_a_lost_disk_completes_no_quorum_with_later_ones() {
    let cluster = &mut Cluster::start_cluster(4, 1);
    add_receipt(cluster, 0..2, INPUT);
    cluster.run_for(2 * HOP_MS);
    replace_disks(cluster, [0]);
    add_receipt(cluster, [2], INPUT);
    assert_undecided(cluster);
    add_receipt(cluster, [0], INPUT);
    assert_decision(cluster, INPUT);
}

#[test]
fn a_receipt_survives_a_restart_but_not_a_restored_backup() {
    for condition in [DiskCondition::Intact, DiskCondition::Damaged] {
        let cluster = &mut Cluster::start_cluster(4, 1);
        add_receipt(cluster, 0..2, INPUT);
        cluster.run_for(2 * HOP_MS);
        cluster.crash_parties([0]);
        cluster.nodes[0].disk.condition = condition;
        cluster.start_parties([0]);
        cluster.wait_until(Registers::is_synced);
        add_receipt(cluster, [2], INPUT);
        cluster.run_for(LONG_WAIT_MS);
        let is_damaged = condition == DiskCondition::Damaged;
        assert_eq!(cluster.decisions.is_empty(), is_damaged);
        assert_eq!(count_missed_values(cluster, 0), usize::from(is_damaged));
    }
}

#[test]
fn a_lost_disk_misses_a_value_that_its_peers_hold_without_endorsing_it() {
    let cluster = &mut Cluster::start_cluster(3, 1);
    propose_end(cluster, 1..3, false);
    cluster.run_for(2 * HOP_MS);
    add_receipt(cluster, 1..3, INPUT);
    replace_disks(cluster, [0]);
    cluster.start_parties([0]);
    assert_undecided(cluster);
    assert_eq!(count_missed_values(cluster, 0), 1);
    propose_end(cluster, 0..3, true);
    assert_decision(cluster, ABSENT);
    assert_eq!(count_missed_values(cluster, 0), 0);
}

#[test]
fn a_value_is_missed_until_n_minus_2t_peers_deny_it() {
    for (holders, expected_count) in [(1..2, 0), (1..3, 1)] {
        let cluster = &mut Cluster::start_cluster(4, 1);
        add_receipt(cluster, holders, INPUT);
        replace_disks(cluster, [0]);
        assert_eq!(count_missed_values(cluster, 0), 1);
        assert_undecided(cluster);
        assert_eq!(count_missed_values(cluster, 0), expected_count);
    }
}

#[test]
fn a_peer_does_not_deny_a_value_that_it_misses() {
    let cluster = &mut Cluster::start_cluster(7, 2);
    cluster.restrict_votes(PartySet::default());
    add_receipt(cluster, 0..5, INPUT);
    replace_disks(cluster, 0..2);
    assert_undecided(cluster);
    assert_eq!(
        [0, 1].map(|party| count_missed_values(cluster, party)),
        [1, 1]
    );
}

#[test]
fn a_peer_denies_a_value_only_after_it_has_recorded_the_incarnation() {
    let cluster = &mut Cluster::start_cluster(4, 1);
    add_receipt(cluster, 0..2, INPUT);
    cluster.nodes[3].is_disk_full = true;
    replace_disks(cluster, [0]);
    for expected_count in [1, 0] {
        assert_undecided(cluster);
        assert_eq!(count_missed_values(cluster, 0), expected_count);
        cluster.nodes[3].is_disk_full = false;
    }
}

#[test]
fn a_sync_lists_missed_values() {
    let cluster = &mut Cluster::start_cluster(11, 3);
    cluster.restrict_votes(PartySet::default());
    add_receipt(cluster, 0..7, INPUT);
    replace_disks(cluster, 0..2);
    cluster.crash_parties(3..7);
    replace_disks(cluster, [2]);
    assert_eq!(count_missed_values(cluster, 2), 1);
}

#[test]
fn a_reserved_receipt_counts_only_once_it_is_added_and_then_needs_no_write() {
    let cluster = &mut Cluster::start_cluster(3, 1);
    cluster.call_parties(0..3, |registers| {
        registers.reserve_receipt(build_key(0), INPUT)
    });
    assert_undecided(cluster);
    add_receipt(cluster, 0..3, INPUT);
    assert_eq!(cluster.wait_for_decision(0), 2 * HOP_MS + WRITE_MS);
}

#[test]
fn a_receipt_waits_for_the_write_of_its_reservation() {
    let cluster = &mut Cluster::start_cluster(3, 1);
    cluster.call_parties(0..3, |registers| {
        registers.reserve_receipt(build_key(0), INPUT)
    });
    add_receipt(cluster, 0..3, INPUT);
    assert_eq!(cluster.wait_for_decision(0), 2 * (HOP_MS + WRITE_MS));
}

#[test]
fn a_party_that_crashes_after_an_unwritten_receipt_misses_the_value() {
    let cluster = &mut Cluster::start_cluster(3, 1);
    cluster.call_parties([0], |registers| {
        registers.reserve_receipt(build_key(0), INPUT)
    });
    cluster.run_for(HOP_MS);
    add_receipt(cluster, [0], INPUT);
    cluster.start_parties([0]);
    assert_eq!(count_missed_values(cluster, 0), 1);
}

#[test]
fn the_receipts_of_one_register_are_limited() {
    let cluster = &mut Cluster::start_cluster(3, 1);
    cluster.call_parties([0], |registers| {
        let mut add_receipt =
            |number: usize| registers.add_receipt(build_key(0), number.to_string().into(), false);
        (0..MAX_RECEIPT_COUNT)
            .try_for_each(&mut add_receipt)
            .unwrap();
        let expected = ProposeError::TooManyReceipts(MAX_RECEIPT_COUNT);
        assert_eq!(
            [0, MAX_RECEIPT_COUNT].map(add_receipt),
            [Ok(()), Err(expected)]
        );
    });
}

#[test]
fn the_votes_on_an_input_and_its_end_take_100_bytes_per_peer_at_any_size() {
    const SLOT_COUNT: u32 = 1000;
    let cluster = &mut Cluster::start_cluster(4, 1);
    // The next background pull follows the decisions.
    cluster.run_for(4 * HOP_MS);
    cluster.reset_counters();
    cluster.call_parties(0..4, |registers| {
        for index in 0..SLOT_COUNT {
            let value = Bytes::from(index.to_le_bytes().repeat(100));
            registers
                .add_receipt(build_key(index), value, false)
                .unwrap();
            registers
                .propose_end(build_key(SLOT_COUNT + index), ABSENT, true)
                .unwrap();
        }
    });
    cluster.wait_until(|registers| registers.open_registers.is_empty());
    let size_bytes = cluster.nodes[0].sent_bytes / (3 * SLOT_COUNT as usize);
    assert!(size_bytes <= 100, "{size_bytes}");
}

#[test]
fn large_bare_quorum_repeats_few_votes_while_its_last_party_lags() {
    const REGISTER_COUNT: u32 = 1000;
    let cluster = &mut Cluster::start_cluster(40, 13);
    let add_receipts = |registers: &mut Registers| {
        for index in 0..REGISTER_COUNT {
            let value = Bytes::from(vec![1; 150]);
            (registers.add_receipt(build_key(index), value, false)).unwrap();
        }
    };
    cluster.crash_parties(27..40);
    cluster.call_parties(0..26, add_receipts);
    cluster.run_for(200);
    let initial_bytes = cluster.nodes[0].sent_bytes;
    cluster.reset_counters();
    cluster.call_party(0, |registers, context| {
        registers.handle_quorum_returned(context);
        registers.handle_peer_returned(context, PartyId(26));
    });
    cluster.run_for(4000);
    let repeated_bytes = cluster.nodes[0].sent_bytes;
    assert!(
        repeated_bytes < initial_bytes,
        "{repeated_bytes} >= {initial_bytes}"
    );
    cluster.call_parties([26], add_receipts);
    assert!(cluster.wait_for_decision(REGISTER_COUNT - 1) < 4 * HOP_MS);
}
