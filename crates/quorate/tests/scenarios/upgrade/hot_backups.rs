//! Backups that copy `results/` before the conversion of the results of release 0.3.0, and the log after it.

use std::time::Duration;

use quorate_component::storage::BlobName;
use quorate_protocol::party::PartyEvent;

use super::{BANK_COUNT, UpgradedCluster};
use crate::archive::hot_backups::{Entry, copy_disks, restore_backups};
use crate::cluster::{Cluster, sleep_seconds};

fn report_deferred_snapshots(cluster: &Cluster, has_snapshots: bool) {
    let world = &mut *cluster.lock_world();
    for party in world.nodes.iter_mut().flat_map(|node| &mut node.party) {
        party.handle_event(world.now, PartyEvent::DeferredSnapshots(has_snapshots));
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn the_log_has_the_keys_of_converted_snapshots_while_those_are_on_the_disk() {
    for archive in ["0.3.0-prss", "0.3.0-dealt"] {
        // All jobs of this snapshot have ended, so none keeps the key epoch.
        let upgraded = &UpgradedCluster::load_snapshot(archive, "ended", |world| {
            for node in &mut world.nodes {
                node.config.directory.key_rotation_period = Some(Duration::from_secs(60));
            }
        });
        let cluster = &upgraded.cluster;
        report_deferred_snapshots(cluster, true);
        let early_copies = copy_disks(cluster);
        let count_snapshots =
            || cluster.count_selected_blobs(|name| matches!(name, BlobName::Checkpoint(_)));
        sleep_seconds(300).await;
        assert_eq!(count_snapshots(), [0; BANK_COUNT]);

        // A restart undoes the deferred deletions.
        for (node, (blobs, _)) in cluster.lock_world().nodes.iter_mut().zip(&early_copies) {
            let snapshots = blobs.clone().into_iter();
            (node.blobs)
                .extend(snapshots.filter(|(name, _)| matches!(name, BlobName::Checkpoint(_))));
        }
        cluster.start_parties(0..BANK_COUNT);
        tokio::time::sleep(crate::world::LATENCY).await;
        report_deferred_snapshots(cluster, true);
        sleep_seconds(100).await;
        assert_eq!(count_snapshots(), [0; BANK_COUNT]);

        restore_backups(cluster, early_copies, &[Entry::Results, Entry::Checkpoints]).await;
        upgraded.verify_report("finished").await;
        sleep_seconds(60).await;
        for node in &cluster.lock_world().nodes {
            assert!(node.stored.records.keys().all(|key| key[0] != b'm'));
        }
        cluster.stop_parties(0..BANK_COUNT);
    }
}
