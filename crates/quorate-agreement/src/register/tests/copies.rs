//! Disks that have either moved or been restored from a backup of the last run.

use bytes::Bytes;
use quorate_component::storage::UNSYNCED_COPY_KEY;

use crate::register::Registers;
use crate::register::testing::{Cluster, INPUT, OTHER_INPUT, build_key};

fn mark_copies(cluster: &mut Cluster, parties: impl IntoIterator<Item = usize>) {
    for party in parties {
        (cluster.nodes[party].disk.records).insert(UNSYNCED_COPY_KEY.into(), Bytes::new());
    }
}

#[test]
fn restored_copies_wait_for_the_only_party_that_has_the_decision() {
    // Party 2 misses the decision, and has an intact disk or a copied one.
    for copy_count in [2, 3] {
        let mut cluster = Cluster::start_cluster(4, 1);
        cluster.crash_parties([2]);
        let backups = [0, 1].map(|party| cluster.nodes[party].disk.clone());
        cluster.propose_value([0], 0, INPUT);
        cluster.wait_for_decision(0);
        cluster.run_for(1000);
        cluster.crash_parties(0..4);
        for (node, backup) in cluster.nodes.iter_mut().zip(backups) {
            node.disk = backup;
        }
        mark_copies(&mut cluster, 0..copy_count);
        cluster.start_parties(0..3);
        cluster.propose_value(0..3, 0, OTHER_INPUT);
        cluster.run_for(10_000);
        assert!(!cluster.iter_running().any(Registers::is_synced));

        cluster.start_parties([3]);
        cluster.wait_until(Registers::is_synced);
        cluster.wait_until(|registers| registers.get_decision(&build_key(0)) == Some(&INPUT));
    }
}

#[test]
fn a_moved_cluster_syncs_with_all_parties_and_then_with_any_quorum() {
    let mut cluster = Cluster::start_cluster(7, 2);
    cluster.crash_parties(0..7);
    cluster.wipe_parties([6]);
    mark_copies(&mut cluster, 0..6);
    cluster.start_parties(0..6);
    cluster.run_for(10_000);
    assert!(!cluster.iter_running().any(Registers::is_synced));
    cluster.start_parties([6]);
    cluster.wait_until(Registers::is_synced);
    cluster.run_for(1000);
    cluster.crash_parties(0..7);
    cluster.start_parties(0..5);
    cluster.wait_until(Registers::is_synced);
}

#[test]
fn a_copy_syncs_with_a_bare_quorum_of_enough_intact_disks() {
    let mut cluster = Cluster::start_cluster(4, 1);
    cluster.crash_parties(0..4);
    mark_copies(&mut cluster, [0]);
    cluster.start_parties(0..3);
    cluster.wait_until(Registers::is_synced);
}

#[test]
fn copies_replace_no_more_sources_than_they_are() {
    let mut cluster = Cluster::start_cluster(4, 1);
    cluster.wipe_parties(1..4);
    mark_copies(&mut cluster, [0]);
    cluster.start_parties(0..4);
    cluster.run_for(10_000);
    assert!(!cluster.iter_running().any(Registers::is_synced));
}
