//! Archived results of release 0.3.0 whose snapshots, or whose keys, few parties have.

use std::time::Duration;

use quorate_component::storage::{ACCEPTED_LOSS_KEY, DiskCondition};

use super::results::{count_files, delete_snapshots, start_upgrade};
use super::{BANK_COUNT, UpgradedCluster, check_finished_reports};
use crate::cluster::sleep_seconds;

const ARCHIVE: &str = "0.3.0-prss";

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn one_snapshot_gives_all_parties_their_shares_under_prss() {
    for archive in ["0.2.0-prss", ARCHIVE] {
        let (upgraded, names) = &start_upgrade(archive, |world, names| {
            (1..BANK_COUNT).for_each(|index| delete_snapshots(world, index, names));
        });
        sleep_seconds(40).await;
        for index in 0..BANK_COUNT {
            let share_count = count_files(&upgraded.cluster, index, names)[1];
            assert_eq!(share_count, names.len() / 2, "{archive}, party {index}");
        }
        upgraded.cluster.stop_parties([0]);
        check_finished_reports(upgraded).await;
        upgraded.cluster.stop_parties(0..BANK_COUNT);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_backup_from_after_the_deletion_of_the_keys_leaves_earlier_backups_readable() {
    let mut backups = Vec::new();
    // All jobs of this snapshot have ended, so none keeps the key epoch.
    let upgraded = &UpgradedCluster::load_snapshot(ARCHIVE, "ended", |world| {
        for node in &mut world.nodes {
            node.config.directory.key_rotation_period = Some(Duration::from_secs(60));
            backups.push((node.stored.records.clone(), node.blobs.clone()));
        }
    });
    let cluster = &upgraded.cluster;
    sleep_seconds(300).await;
    cluster.stop_parties(0..BANK_COUNT);
    for (index, backup) in backups.into_iter().enumerate() {
        let node = &mut cluster.lock_world().nodes[index];
        node.stored.condition = DiskCondition::Damaged;
        if index < 3 {
            (node.stored.records, node.blobs) = backup;
        }
    }
    cluster.start_parties(0..BANK_COUNT);
    sleep_seconds(10).await;
    for node in &mut cluster.lock_world().nodes[..2] {
        node.stored.condition = DiskCondition::Intact;
        (node.stored.records).insert(ACCEPTED_LOSS_KEY.into(), Default::default());
    }
    cluster.start_parties(0..BANK_COUNT);
    upgraded.verify_report("finished").await;

    sleep_seconds(60).await;
    for node in &cluster.lock_world().nodes {
        assert!(node.stored.records.keys().all(|key| key[0] != b'm'));
    }
    cluster.stop_parties(0..BANK_COUNT);
}
