//! A bank's uploads through its own party, on fast and slow links.

mod memory;
mod network;
mod order;
mod routes;
mod slow_parties;

use std::time::Duration;

use bytes::Bytes;
use quorate_api::transfer::timeouts::TURN_TIMEOUT;
use quorate_api::transfer::{BundleData, Message, Purpose, TransferRange};
use quorate_types::ids::{BankId, PartyId, PartySet};
use quorate_types::time::Timestamp;

use self::network::*;
use super::*;

#[test]
fn a_fast_link_gives_each_party_its_own_copy() {
    let mut network = Network::new(FAST_MBIT);
    network.start_transfers(30);
    network.run_for(Duration::from_millis(1200));
    assert_eq!(network.count_replicated_transfers(), 30);
    assert!(network.count_sent_copies(OWN_PARTY) < 301.0);
    // A relay forwards the uploads that prove the link fast.
    let relayed_bytes: usize = network.nodes[1..].iter().map(|node| node.sent_bytes).sum();
    assert!(relayed_bytes < 19 * PART_BYTES, "{relayed_bytes}");
}

#[test]
fn a_slow_link_carries_one_copy_of_each_bundle_in_order() {
    for (bandwidth_mbit, count) in [(10, 30), (1, 3)] {
        let mut network = Network::new(bandwidth_mbit);
        network.start_transfers(count);
        let is_saturated = |network: &Network| {
            network.nodes[0]
                .receiver
                .is_link_saturated(Timestamp(network.now_us))
        };
        network.run_for(Duration::from_secs(4));
        assert!(is_saturated(&network));
        assert!(network.count_replicated_transfers() as u64 >= count / 3);
        network.run_for(Duration::from_secs(6));
        assert_eq!(network.list_saved_transfers(), Vec::from_iter(0..count));
        assert!((network.nodes.iter()).all(|node| node.stored_indices == Vec::from_iter(0..count)));
        assert_eq!(network.count_replicated_transfers() as u64, count);
        assert!(network.count_sent_copies(OWN_PARTY) < count as f64 + 0.5);
        assert!(!is_saturated(&network));
    }
}

#[test]
fn frozen_slow_or_cut_off_neighbours_do_not_hold_up_a_bank() {
    let faults: [fn(&mut Node); 3] = [
        |node| node.is_frozen = true,
        |node| node.bandwidth_mbit = 1,
        |node| node.drops_ranges = true,
    ];
    for (fault_index, apply_fault) in faults.into_iter().enumerate() {
        for (bandwidth_mbit, faulty_count, limit_seconds) in [
            (FAST_MBIT, 1, 1),
            (10, 1, 4),
            (FAST_MBIT, 4, 15),
            (10, 4, 15),
        ] {
            let mut network = Network::new(bandwidth_mbit);
            network.nodes[1..=faulty_count]
                .iter_mut()
                .for_each(apply_fault);
            network.start_transfers(3);
            network.run_for(Duration::from_secs(limit_seconds));
            let stored_count = network.list_saved_transfers().len();
            assert_eq!(
                stored_count, 3,
                "fault {fault_index} at {faulty_count} parties, {bandwidth_mbit} Mbit/s"
            );
        }
    }
}

#[test]
fn slow_neighbours_are_not_taken_for_a_slow_link_of_the_bank() {
    for slow_count in 2..=4 {
        let mut network = Network::new(FAST_MBIT);
        (network.nodes[1..=slow_count].iter_mut()).for_each(|node| node.bandwidth_mbit = 1);
        network.start_transfers(1);
        // One copy for a slow party takes 2.7 s.
        network.run_for(Duration::from_millis(1500));
        assert_eq!(network.list_saved_transfers(), [0], "{slow_count}");
    }
}

#[test]
fn a_transfer_continues_after_lost_ranges_without_repeating_the_received_ones() {
    let mut network = Network::new(1);
    network.start_transfers(1);
    network.run_for(Duration::from_secs(2));
    network.in_flight.clear();
    network.nodes[0]
        .queues
        .iter_mut()
        .for_each(|queue| queue.clear());
    network.run_for(Duration::from_secs(12));
    assert_eq!(network.list_saved_transfers(), [0]);
    let copy_count = network.count_sent_copies(OWN_PARTY);
    assert!(copy_count < 1.4, "{copy_count}");
}

#[test]
fn a_link_that_becomes_slow_changes_to_one_copy() {
    let mut network = Network::new(FAST_MBIT);
    network.start_transfers(30);
    network.run_for(Duration::from_millis(300));
    network.nodes[0].bandwidth_mbit = 10;
    network.run_for(Duration::from_secs(9));
    assert_eq!(network.list_saved_transfers().len(), 30);
}

#[test]
fn a_cluster_in_which_every_link_is_slow_stores_the_bundles() {
    let mut network = Network::new(10);
    network
        .nodes
        .iter_mut()
        .for_each(|node| node.bandwidth_mbit = 10);
    network.start_transfers(3);
    network.run_for(Duration::from_secs(12));
    assert_eq!(network.list_saved_transfers().len(), 3);
}

#[test]
fn the_burst_at_a_resumed_forwarder_is_not_taken_for_a_fast_link() {
    for freeze_ms in [400, 2000] {
        let mut network = Network::new(10);
        network.start_transfers(30);
        network.run_for(Duration::from_millis(2000));
        network.nodes[1].downlink_free_us = network.now_us + 1000 * freeze_ms;
        network.run_for(Duration::from_millis(8500));
        assert_eq!(network.list_saved_transfers().len(), 30);
        let copy_count = network.count_sent_copies(OWN_PARTY);
        assert!(copy_count < 34.5, "{copy_count}");
    }
}

#[test]
fn frozen_forwarders_cost_neither_idle_time_nor_a_second_copy() {
    for first_freeze_ms in [1000, 1090, 1180] {
        let mut network = Network::new(10);
        network.start_transfers(30);
        network.run_for(Duration::from_millis(first_freeze_ms));
        // The first forwarder is chosen again after its freeze.
        for index in [1, 2, 1] {
            network.nodes[index].is_frozen = true;
            network.run_for(Duration::from_secs(2));
            network.nodes[index].is_frozen = false;
        }
        // 30 copies take 8,160 ms.
        network.run_for(Duration::from_millis(2800 - first_freeze_ms));
        assert_eq!(network.list_saved_transfers().len(), 30);
        let copy_count = network.count_sent_copies(OWN_PARTY);
        assert!(copy_count < 32.0, "{copy_count}");
    }
}

#[test]
fn bundles_at_a_forwarder_that_never_returns_do_not_wait_for_all_others() {
    let mut network = Network::new(10);
    network.start_transfers(30);
    network.run_for(Duration::from_secs(1));
    network.nodes[1].is_frozen = true;
    network.run_for(Duration::from_millis(5500));
    let stored = network.list_saved_transfers();
    assert!((0..15).all(|index| stored.contains(&index)), "{stored:?}");
}

#[test]
fn a_congested_downlink_causes_no_change_of_the_forwarder() {
    for congestion_start_ms in [0, 1000] {
        let mut network = Network::new(10);
        network.start_transfers(12);
        network.run_for(Duration::from_millis(congestion_start_ms));
        network.nodes[0].is_congested = true;
        network.run_for(Duration::from_secs(3));
        assert!(
            network.nodes[0]
                .receiver
                .is_link_saturated(Timestamp(network.now_us))
        );
        network.nodes[0].is_congested = false;
        network.run_for(Duration::from_secs(5));
        assert_eq!(network.list_saved_transfers().len(), 12);
        let copy_count = network.count_sent_copies(OWN_PARTY);
        assert!(copy_count < 13.1, "{copy_count}");
    }
}

#[test]
fn a_lone_upload_waits_for_no_grant() {
    let mut network = Network::new(FAST_MBIT);
    network.run_for(Duration::from_millis(20));
    network.start_transfers(1);
    // One round trip to the nearest peer measures the link. The sixth peer is 50 ms away, and ten copies take 28 ms.
    let duration_ms = network.wait_until_saved(0);
    assert!(duration_ms <= 50 + 2 * 50 + 30, "{duration_ms}");
}

#[test]
fn a_slow_party_grants_no_copy_while_its_own_bank_fills_the_link() {
    let mut network = Network::new(10);
    network.start_transfers(30);
    for (party, index) in
        (1..PARTY_COUNT as u8).flat_map(|party| (0..10).map(move |index| (party, index)))
    {
        let index = 100 * u64::from(party) + index;
        network.send_to_party(PartyId(party), index, build_upload(party.into(), index));
    }
    network.run_for(Duration::from_secs(7));
    let received_bytes = network.nodes[0].received_bytes;
    assert!(received_bytes < 4 * PART_BYTES, "{received_bytes}");
    // 30 copies take 8,160 ms.
    network.run_for(Duration::from_millis(1600));
    assert_eq!(network.list_saved_transfers().len(), 130);
}
