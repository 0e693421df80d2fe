//! The results of each release become output shares, whatever happens to the parties meanwhile.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use quorate_component::storage::BlobName;
use quorate_engine::engine::{Message as EngineMessage, has_result_summary, list_snapshot_names};
use quorate_protocol::directory::DirectoryConfig;
use quorate_protocol::message::Message;
use quorate_types::ids::PlanDigest;

use super::{BANK_COUNT, UpgradedCluster, check_finished_reports};
use crate::amendments::{choose_parameters, create_series, format_rows, submit_inputs};
use crate::cluster::{Cluster, sleep_seconds};
use crate::completeness::wait_until_complete;
use crate::world::{LATENCY, World};

const ARCHIVES: [&str; 6] = [
    "0.1.0-prss",
    "0.1.0-dealt",
    "0.2.0-prss",
    "0.2.0-dealt",
    "0.3.0-prss",
    "0.3.0-dealt",
];

/// Starts the parties after `change_disks`, without a step of time. Returns both names of each old result too.
pub(super) fn start_upgrade(
    archive: &str,
    change_disks: impl FnOnce(&mut World, &BTreeSet<PlanDigest>),
) -> (UpgradedCluster, BTreeSet<PlanDigest>) {
    let mut names = BTreeSet::new();
    let upgraded = UpgradedCluster::load_snapshot(archive, "unfinished", |world| {
        let stored = &world.nodes[0].stored;
        for name in &stored.blobs {
            if let BlobName::Checkpoint(name) = *name
                && has_result_summary(stored, name)
            {
                names.extend(list_snapshot_names(name));
            }
        }
        change_disks(world, &names);
    });
    assert!(names.len() >= 6);
    (upgraded, names)
}

/// Returns how many of the old results `names` the party `index` has as snapshots, and as shares.
pub(super) fn count_files(
    cluster: &Cluster,
    index: usize,
    names: &BTreeSet<PlanDigest>,
) -> [usize; 2] {
    let blobs = &cluster.lock_world().nodes[index].blobs;
    [BlobName::Checkpoint, BlobName::Result].map(|to_blob| {
        names
            .iter()
            .filter(|&&name| blobs.contains_key(&to_blob(name)))
            .count()
    })
}

fn assert_converted(
    cluster: &Cluster,
    indices: impl IntoIterator<Item = usize>,
    names: &BTreeSet<PlanDigest>,
) {
    for index in indices {
        assert_eq!(
            count_files(cluster, index, names),
            [0, names.len() / 2],
            "party {index}"
        );
    }
}

/// Runs `steps`, and asserts that none of the first three parties computes one of the old results `names` again.
async fn run_without_recomputation(
    cluster: &Cluster,
    names: &BTreeSet<PlanDigest>,
    steps: impl Future<Output = ()>,
) {
    let check_message = |sender, _, message: &Message| {
        assert!(
            sender == 3
                || !matches!(message, Message::Engine(EngineMessage::Job { plan, .. }) if names.contains(plan))
        );
        false
    };
    cluster.run_with_drops(check_message, steps).await;
}

pub(super) fn delete_snapshots(world: &mut World, index: usize, names: &BTreeSet<PlanDigest>) {
    (world.nodes[index].blobs)
        .retain(|name, _| !matches!(name, BlobName::Checkpoint(name) if names.contains(name)));
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn parties_that_are_killed_after_any_step_complete_the_conversion() {
    for archive in ARCHIVES {
        let (upgraded, names) = &start_upgrade(archive, |_, _| {});
        let cluster = &upgraded.cluster;
        let steps = async {
            let old_files = cluster.lock_world().nodes[0].blobs.clone();
            for tick_count in 1..30 {
                tokio::time::sleep(LATENCY * tick_count).await;
                // One party survives every second kill, and so gets ahead of the others.
                let killed = tick_count as usize % 2..BANK_COUNT;
                cluster.lock_world().packets.clear();
                // The last party loses the records of its files, which it writes after them.
                (cluster.lock_world().nodes[3].stored.records).retain(|key, _| key[0] != b'o');
                cluster.start_parties(killed);
            }
            sleep_seconds(5).await;
            assert_converted(cluster, 0..BANK_COUNT, names);
            // A power loss undoes deletions.
            for name in names.iter().copied().map(BlobName::Checkpoint) {
                (cluster.lock_world().nodes[0].blobs)
                    .extend(old_files.get(&name).map(|file| (name, file.clone())));
            }
            cluster.start_parties([0]);
            sleep_seconds(5).await;
            assert_converted(cluster, [0], names);
            check_finished_reports(upgraded).await;
        };
        run_without_recomputation(cluster, names, steps).await;
        cluster.stop_parties(0..BANK_COUNT);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_party_returns_after_the_others_have_converted_their_results_and_deleted_the_keys() {
    for archive in ARCHIVES {
        let (upgraded, names) = &start_upgrade(archive, |world, _| {
            for node in &mut world.nodes {
                node.config.directory.key_rotation_period = Some(Duration::from_secs(60));
            }
        });
        let cluster = &upgraded.cluster;
        cluster.stop_parties([3]);
        check_finished_reports(upgraded).await;
        sleep_seconds(150).await;
        assert_converted(cluster, 0..3, names);
        assert_eq!(count_files(cluster, 3, names), [names.len() / 2, 0]);
        cluster.start_parties([3]);
        cluster.stop_parties([0]);
        check_finished_reports(upgraded).await;
        sleep_seconds(5).await;
        assert_converted(cluster, [3], names);
        cluster.stop_parties(0..BANK_COUNT);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn snapshots_and_keys_serve_the_results_until_a_quorum_has_stored_its_shares() {
    for archive in ARCHIVES {
        let (upgraded, names) = &start_upgrade(archive, |world, _| {
            for (index, node) in world.nodes.iter_mut().enumerate() {
                node.config.directory.key_rotation_period = Some(Duration::from_secs(60));
                node.is_disk_full = index >= 2;
            }
        });
        let cluster = &upgraded.cluster;
        sleep_seconds(200).await;

        check_finished_reports(upgraded).await;
        assert_eq!(count_files(cluster, 0, names), [names.len() / 2; 2]);
        let status = cluster
            .desk
            .get_cluster_status(cluster.get_deadline())
            .await
            .unwrap();
        assert!(status.parties[2].missing_blob_count >= Some(names.len() / 2));
        cluster.lock_world().nodes[2].is_disk_full = false;
        sleep_seconds(15).await;
        assert_converted(cluster, 0..3, names);
        cluster.stop_parties(0..BANK_COUNT);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn the_snapshots_of_t_plus_one_parties_restore_each_result() {
    for archive in ARCHIVES {
        let (upgraded, names) = &start_upgrade(archive, |world, names| {
            (2..BANK_COUNT).for_each(|index| delete_snapshots(world, index, names));
        });
        let cluster = &upgraded.cluster;
        sleep_seconds(20).await;
        wait_until_complete(cluster).await;
        assert!(
            (0..BANK_COUNT).all(|index| count_files(cluster, index, names)[1] == names.len() / 2)
        );
        cluster.stop_parties([0]);
        check_finished_reports(upgraded).await;
        cluster.stop_parties(0..BANK_COUNT);
    }
}

/// No job of 0.1.0 is archived, so all have their inputs.
#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn the_only_responsive_holder_of_a_result_helps_to_compute_it_again() {
    for archive in &ARCHIVES[..2] {
        let (upgraded, _) = &start_upgrade(archive, |world, names| {
            (1..3).for_each(|index| delete_snapshots(world, index, names));
        });
        let cluster = &upgraded.cluster;
        cluster.stop_parties([3]);
        check_finished_reports(upgraded).await;
        // This party has the old snapshots, whose shares fit no others.
        cluster.start_parties([3]);
        cluster.stop_parties([1]);
        check_finished_reports(upgraded).await;
        cluster.stop_parties(0..BANK_COUNT);
    }
}

/// Starts party 3 of an upgraded 0.1.0 cluster `delay` after the others, which compute the results again because
/// `lacking_indices` have no snapshots. Every quorum must then release each result, although no job is archived.
async fn check_late_holder(lacking_indices: Range<usize>, delay: Duration) {
    for archive in &ARCHIVES[..2] {
        let (upgraded, _) = &start_upgrade(archive, |world, names| {
            (lacking_indices.clone()).for_each(|index| delete_snapshots(world, index, names));
            for node in &mut world.nodes {
                node.config.directory.archive_delay = Duration::from_secs(7 * 24 * 3600);
            }
        });
        let cluster = &upgraded.cluster;
        cluster.stop_parties([3]);
        tokio::time::sleep(delay).await;
        cluster.start_parties([3]);
        for index in 0..BANK_COUNT {
            sleep_seconds(5).await;
            wait_until_complete(cluster).await;
            cluster.stop_parties([index]);
            check_finished_reports(upgraded).await;
            cluster.start_parties([index]);
        }
        assert_eq!(cluster.count_archived_jobs(), [0; BANK_COUNT]);
        cluster.stop_parties(0..BANK_COUNT);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_late_holder_releases_the_result_that_the_others_have_computed_again() {
    check_late_holder(1..3, Duration::from_secs(40)).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn all_parties_release_one_sharing_if_a_holder_returns_during_the_recomputation() {
    for delay_ms in [500, 1000, 1500, 2000, 3000, 6000] {
        check_late_holder(2..3, Duration::from_millis(delay_ms)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_bare_quorum_computes_the_finished_reports_of_a_set_again() {
    for is_dealt in [false, true] {
        let (parameters, config) = (choose_parameters(is_dealt), DirectoryConfig::default());
        let cluster = &Cluster::start_with_parameters(parameters, config).await;
        let reports = "[[report]]\nname = 'one'\ntop = 1\n[[report]]\nname = 'two'\ntop = 2";
        let series = create_series(cluster, Some(reports)).await;
        cluster.stop_parties([0]);
        submit_inputs(cluster, &series, 1, 0..BANK_COUNT).await;
        let expected = format_rows(cluster, "hourly@1", Some("two")).await;
        sleep_seconds(1).await;
        cluster.stop_parties(0..BANK_COUNT);
        // The upgrade precedes the storage of the shares.
        for node in &mut cluster.lock_world().nodes {
            node.config.directory.compiler_version += 1;
            (node.blobs).retain(|name, _| !matches!(name, BlobName::Result(_)));
        }
        cluster.start_parties(0..3);
        assert_eq!(
            format_rows(cluster, "hourly@1", Some("two")).await,
            expected
        );
        cluster.stop_parties(0..BANK_COUNT);
    }
}
