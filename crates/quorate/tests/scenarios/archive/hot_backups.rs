//! Backups of running parties that begin after the release of a result, and end after the archiving of its job.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_client::ExportOptions;
use quorate_component::storage::{ACCEPTED_LOSS_KEY, BlobName, RecordKey, UNCHECKED_FILES_KEY};
use quorate_protocol::directory::DirectoryConfig;
use quorate_protocol::message::{DirectoryMessage, Message};

use super::INPUT_DELETION_SECONDS;
use crate::amendments::{REPORTS, choose_parameters, create_series, format_rows, submit_inputs};
use crate::cluster::{Cluster, build_parameters, sleep_seconds};

/// The entries of the data directory.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Entry {
    Checkpoints,
    Content,
    Log,
    Results,
}

fn get_entry(name: &BlobName) -> Entry {
    match name {
        BlobName::Checkpoint(_) => Entry::Checkpoints,
        BlobName::Content(_) => Entry::Content,
        BlobName::Result(_) => Entry::Results,
    }
}

type DiskCopy = (BTreeMap<BlobName, Bytes>, BTreeMap<RecordKey, Bytes>);

pub(crate) fn copy_disks(cluster: &Cluster) -> Vec<DiskCopy> {
    Vec::from_iter(
        (cluster.lock_world().nodes.iter())
            .map(|node| (node.blobs.clone(), node.stored.records.clone())),
    )
}

/// All parties copy `early_entries` before the archiving and the others after it, restore them, and accept the loss.
async fn back_up_and_restore(cluster: &Cluster, early_entries: &[Entry]) {
    sleep_seconds(1).await;
    let early_copies = copy_disks(cluster);
    sleep_seconds(INPUT_DELETION_SECONDS).await;
    assert!(!cluster.count_archived_jobs().contains(&0));
    restore_backups(cluster, early_copies, early_entries).await;
}

/// All parties restore `early_entries` from `early_copies`, keep the others, and accept the loss.
pub(crate) async fn restore_backups(
    cluster: &Cluster,
    early_copies: Vec<DiskCopy>,
    early_entries: &[Entry],
) {
    cluster.stop_parties(0..4);
    for (index, (mut blobs, records)) in early_copies.into_iter().enumerate() {
        let node = &mut cluster.lock_world().nodes[index];
        let is_early = |name: &BlobName| early_entries.contains(&get_entry(name));
        blobs.retain(|name, _| is_early(name));
        node.blobs.retain(|name, _| !is_early(name));
        node.blobs.extend(blobs);
        if early_entries.contains(&Entry::Log) {
            node.stored.records = records;
        }
        let markers = [UNCHECKED_FILES_KEY, ACCEPTED_LOSS_KEY];
        (node.stored.records).extend(markers.map(|key| (key.into(), Default::default())));
    }
    cluster.start_parties(0..4);
    // A proof of a loss takes less time.
    sleep_seconds(30).await;
}

async fn check_backups(is_dealt: bool, early_entries: &[Entry]) {
    let parameters = choose_parameters(is_dealt);
    let cluster = &Cluster::start_with_parameters(parameters, Default::default()).await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
    back_up_and_restore(cluster, early_entries).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4, "{early_entries:?}");
    sleep_seconds(INPUT_DELETION_SECONDS).await;
    assert_eq!(cluster.count_archived_jobs(), [1; 4], "{early_entries:?}");
    assert_eq!(cluster.wait_for_total(&job).await, 4, "{early_entries:?}");
    cluster.stop_parties(0..4);
}

#[tokio::test(start_paused = true)]
async fn a_result_survives_backups_that_copy_the_content_before_the_log() {
    check_backups(false, &[Entry::Checkpoints, Entry::Content]).await;
}

#[tokio::test(start_paused = true)]
async fn a_result_survives_backups_that_copy_the_log_before_the_directories() {
    check_backups(false, &[Entry::Log]).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_result_survives_backups_in_any_order() {
    use Entry::*;
    for (is_dealt, mask) in (1..15).flat_map(|mask| [(false, mask), (true, mask)]) {
        let entries = [Checkpoints, Content, Log, Results].into_iter().enumerate();
        let early = entries.filter_map(|(index, entry)| (mask >> index & 1 == 1).then_some(entry));
        check_backups(is_dealt, &Vec::from_iter(early)).await;
    }
}

/// The backups begin 50 s after the release, before any party has written its file, and take `duration_seconds`.
async fn check_late_file(is_dealt: bool, early_entries: &[Entry], duration_seconds: u64) {
    let parameters = choose_parameters(is_dealt);
    let config = DirectoryConfig {
        key_rotation_period: Some(Duration::from_secs(60)),
        ..Default::default()
    };
    let cluster = &Cluster::start_with_parameters(parameters, config).await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    let is_about_files = |_, _, message: &Message| {
        matches!(message, Message::Directory(DirectoryMessage::Results(_)))
    };
    let release_result = async {
        cluster.submit_inputs(&job, 0..4, 1).await;
        assert_eq!(cluster.wait_for_total(&job).await, 4);
        sleep_seconds(50).await;
    };
    cluster.run_with_drops(is_about_files, release_result).await;
    let count_files = || cluster.count_selected_blobs(|name| matches!(name, BlobName::Result(_)));
    assert_eq!(count_files(), [0; 4]);
    let early_copies = copy_disks(cluster);
    sleep_seconds(duration_seconds).await;
    assert_eq!(count_files(), [1; 4]);
    restore_backups(cluster, early_copies, early_entries).await;
    if let Err(error) = cluster.wait_for_result(&job).await {
        panic!("{error}: is_dealt={is_dealt}, early_entries={early_entries:?}");
    }
    assert_eq!(cluster.wait_for_total(&job).await, 4);
    sleep_seconds(INPUT_DELETION_SECONDS).await;
    assert_eq!(cluster.count_archived_jobs(), [1; 4]);
    cluster.stop_parties(0..4);
}

#[tokio::test(start_paused = true)]
async fn a_result_with_a_late_file_survives_backups_that_are_shorter_than_the_archive_delay() {
    for is_dealt in [false, true] {
        check_late_file(is_dealt, &[Entry::Results], 59).await;
        check_late_file(is_dealt, &[Entry::Results, Entry::Checkpoints], 59).await;
    }
}

/// The storage restores the snapshot from an early copy of `results/`, so either order has it.
#[tokio::test(start_paused = true)]
async fn a_result_with_a_late_file_survives_backups_of_any_duration() {
    use Entry::*;
    for is_dealt in [false, true] {
        for entries in [&[Results, Checkpoints][..], &[Results, Checkpoints, Log]] {
            check_late_file(is_dealt, entries, INPUT_DELETION_SECONDS).await;
        }
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_result_with_a_late_file_survives_backups_that_outlast_its_keys() {
    check_late_file(false, &[Entry::Results, Entry::Checkpoints], 600).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn the_reports_of_an_occurrence_survive_backups_in_both_orders() {
    let orders = [&[Entry::Checkpoints, Entry::Content][..], &[Entry::Log]];
    for (is_dealt, early_entries) in orders
        .into_iter()
        .flat_map(|order| [(false, order), (true, order)])
    {
        let parameters = choose_parameters(is_dealt);
        let cluster = &Cluster::start_with_parameters(parameters, Default::default()).await;
        let series = create_series(cluster, Some(REPORTS)).await;
        // The second occurrence carries no input of the first.
        for occurrence in 1..=2 {
            submit_inputs(cluster, &series, occurrence, 0..4).await;
        }
        let expected = format_rows(cluster, "hourly@1", Some("all")).await;
        back_up_and_restore(cluster, early_entries).await;
        let rows = format_rows(cluster, "hourly@1", Some("all")).await;
        assert_eq!(rows, expected, "{early_entries:?}");
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_job_survives_backups_that_copy_the_content_before_the_log() {
    let cluster = &Cluster::start_with(4, 1, Default::default()).await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    let (desk, id) = (&cluster.desk, job.instance.get_id());
    desk.cancel_job(&id, cluster.get_deadline()).await.unwrap();
    back_up_and_restore(cluster, &[Entry::Checkpoints, Entry::Content]).await;
    desk.get_job(&id, cluster.get_deadline()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_export_names_a_lost_record_and_has_the_other_results() {
    let cluster = &Cluster::start_with(4, 1, Default::default()).await;
    let mut backups = Vec::new();
    for id in ["early", "late"] {
        backups =
            Vec::from_iter((cluster.lock_world().nodes.iter()).map(|node| node.blobs.clone()));
        let job = cluster.create_job(&build_parameters(id)).await.unwrap();
        cluster.submit_inputs(&job, 0..4, 1).await;
        sleep_seconds(INPUT_DELETION_SECONDS).await;
    }
    cluster.stop_parties(0..4);
    for (node, blobs) in cluster.lock_world().nodes.iter_mut().zip(backups) {
        node.blobs = blobs;
    }
    cluster.start_parties(0..4);
    let options = ExportOptions {
        since: "1970-01-01T00:00:00Z".to_owned(),
        until: None,
        series: None,
    };
    let timeout = std::time::Duration::from_secs(120);
    let mut export = cluster.desk.start_export(&options, timeout).await.unwrap();
    let text = export.read_lines().await.unwrap().unwrap();
    let parse_line = |line| serde_json::from_str::<serde_json::Value>(line).unwrap();
    let lines = Vec::from_iter(text.lines().map(parse_line));
    assert_eq!(
        lines[1]["statement"]["no_result"]["cause"],
        "the record of job late is lost: no party still holds it"
    );
    assert_eq!(lines[2]["statement"]["result"]["job_id"], "early");
}
