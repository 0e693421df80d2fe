//! Catching up with a long log, over links of limited bandwidth.

use bytes::Bytes;
use quorate_types::time::Timestamp;

use crate::register::log::{Entry, Subject};
use crate::register::testing::{Cluster, HOP_MS};
use crate::register::{RegisterIndex, RegisterKey, Registers};

/// 1 Mbit/s.
const BYTES_PER_MS: u64 = 125;
const ENTRY_BYTES: u64 = 20_000;
const ENTRY_COUNT: u64 = 100;
const TRANSFER_MS: u64 = ENTRY_COUNT * ENTRY_BYTES / BYTES_PER_MS;

fn add_entries(registers: &mut Registers, group: &[u8], count: u64) {
    registers.learn_entries((0..count as u32).map(|index| Entry {
        subject: Subject::Register(RegisterKey::new(group, RegisterIndex::from_number(index))),
        value: Bytes::from(vec![0; ENTRY_BYTES as usize]),
    }));
}

fn has_all_entries(registers: &Registers) -> bool {
    registers.is_synced() && registers.iter_group(b"old").count() as u64 == ENTRY_COUNT
}

/// Returns 11 parties, of which party 0 is cut off and lacks a log of 2 MB.
fn start_lagging_cluster() -> Cluster {
    let mut cluster = Cluster::start_cluster(11, 3);
    cluster.partition_network([0]);
    cluster.run_for(200);
    cluster.call_parties(1..11, |registers| {
        add_entries(registers, b"old", ENTRY_COUNT)
    });
    cluster.run_for(1000);
    cluster
}

#[test]
fn party_on_a_slow_link_catches_up_at_the_speed_of_that_link() {
    for is_disk_lost in [false, true] {
        let mut cluster = start_lagging_cluster();
        cluster.nodes[0].bytes_per_ms = Some(BYTES_PER_MS);
        cluster.heal_links();
        cluster.wipe_parties(is_disk_lost.then_some(0));
        cluster.start_parties(is_disk_lost.then_some(0));
        let elapsed_ms = cluster.wait_until(has_all_entries);
        assert!(elapsed_ms < TRANSFER_MS * 3 / 2, "{elapsed_ms}");
    }
}

#[test]
fn slow_or_dead_source_does_not_pace_the_catch_up() {
    for is_dead in [false, true] {
        let mut cluster = start_lagging_cluster();
        cluster.heal_links();
        cluster.start_parties([0]);
        // Party 1 has answered first, and is asked for the first page.
        cluster.run_for(110);
        cluster.nodes[1].bytes_per_ms = Some(BYTES_PER_MS);
        cluster.crash_parties(is_dead.then_some(1));
        let elapsed_ms = cluster.wait_until(has_all_entries);
        assert!(elapsed_ms < TRANSFER_MS / 5, "{elapsed_ms}");
    }
}

#[test]
fn logs_that_all_differ_are_read_in_parallel_over_a_fast_link() {
    let mut cluster = Cluster::start_cluster(31, 10);
    cluster.crash_parties([0]);
    for party in 1..31 {
        cluster.nodes[party].cut_links = (1..31).map(quorate_types::ids::PartyId).collect();
        cluster.call_parties([party], |registers| {
            add_entries(registers, &[party as u8], 1)
        });
    }
    cluster.start_parties([0]);
    let elapsed_ms = cluster.wait_until(Registers::is_synced);
    assert!(elapsed_ms < 800, "{elapsed_ms}");
}

#[test]
fn party_is_caught_up_only_to_a_time_whose_entries_it_has() {
    let mut cluster = start_lagging_cluster();
    let healed_at = Some(Timestamp(cluster.now_ms * 1000));
    cluster.nodes[0].bytes_per_ms = Some(BYTES_PER_MS);
    cluster.heal_links();
    cluster.wait_until(|registers| {
        let is_caught_up = registers.get_caught_up_time() >= healed_at;
        assert!(!is_caught_up || has_all_entries(registers));
        is_caught_up
    });
}

#[test]
fn growing_logs_of_a_large_cluster_are_pulled_less_often() {
    const STEP_COUNT: usize = 120;
    let mut cluster = Cluster::start_cluster(49, 16);
    cluster.run_for(1000);
    cluster.reset_counters();
    for step in 0..STEP_COUNT {
        cluster.call_parties(0..49, |registers| {
            let key = RegisterKey::new(b"new", RegisterIndex::from_number(step as u32));
            let (subject, value) = (Subject::Register(key), Bytes::from_static(b"value"));
            registers.learn_entries([Entry { subject, value }]);
        });
        cluster.run_for(HOP_MS);
    }
    // A party starts one pull and answers one per 2 s, in place of one per 0.5 s.
    let message_count: usize = (cluster.nodes.iter().map(|node| node.sent_message_count)).sum();
    assert!(
        (49 * 4..=49 * 8).contains(&message_count),
        "{message_count}"
    );
}
