//! Ended jobs lose their inputs and registers, and keep their results, receipts and status.

mod cancelled_series;
pub(crate) mod hot_backups;
mod input_deletion;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::refusal::Refusal;
use quorate_client::{InputReceipt, Job, ListOptions, Policy};
use quorate_component::storage::BlobName;
use quorate_protocol::directory::DirectoryConfig;
use quorate_types::ids::encode_value;

use crate::amendments::*;
use crate::cluster::{Cluster, build_parameters, get_refusal, sleep_seconds};

/// Covers the default `archive_delay`, the agreement, and the grace period of released blobs.
const INPUT_DELETION_SECONDS: u64 = 130;

async fn start_cluster(is_dealt: bool, config: DirectoryConfig) -> Cluster {
    let config = DirectoryConfig {
        key_rotation_period: Some(Duration::from_secs(30)),
        ..config
    };
    Cluster::start_with_parameters(choose_parameters(is_dealt), config).await
}

fn build_short_delay() -> DirectoryConfig {
    DirectoryConfig {
        archive_delay: Duration::from_secs(1),
        ..DirectoryConfig::default()
    }
}

fn count_holders(cluster: &Cluster, receipt: &InputReceipt) -> usize {
    let name = BlobName::Content(receipt.record.bundle.header.digest);
    let world = cluster.lock_world();
    (world
        .nodes
        .iter()
        .filter(|node| node.blobs.contains_key(&name)))
    .count()
}

fn count_results(cluster: &Cluster, index: usize) -> usize {
    let is_result = |name: &&BlobName| matches!(name, BlobName::Result(_));
    (cluster.lock_world().nodes[index]
        .blobs
        .keys()
        .filter(is_result))
    .count()
}

/// Removes the record of `job` from `blobs`. Release 0.4.0 stores it only for the archiving.
fn remove_record(blobs: &mut BTreeMap<BlobName, Bytes>, job: &Job) {
    let (instance, blob_count) = (encode_value(&job.instance), blobs.len());
    blobs.retain(|_, data| !data[1..].starts_with(&instance));
    assert_eq!(blobs.len(), blob_count - 1);
}

fn restart_without_record(cluster: &Cluster, job: &Job) {
    cluster.stop_parties(0..4);
    (cluster.lock_world().nodes.iter_mut()).for_each(|node| remove_record(&mut node.blobs, job));
    cluster.start_parties(0..4);
}

/// Replaces every disk in turn, so that all data afterwards comes from repairs.
async fn replace_all_disks(cluster: &Cluster) {
    for index in 0..4 {
        let expected = count_results(cluster, index);
        cluster.lock_world().wipe_disk(index);
        cluster.start_parties([index]);
        sleep_seconds(4).await;
        assert_eq!(count_results(cluster, index), expected);
    }
    let status = cluster
        .desk
        .get_cluster_status(cluster.get_deadline())
        .await
        .unwrap();
    assert!(
        status
            .parties
            .iter()
            .all(|party| party.missing_blob_count == Some(0)),
        "{status:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn by_default_a_job_loses_its_inputs_and_keeps_its_result_status_and_receipts() {
    for is_dealt in [false, true] {
        let cluster = &start_cluster(is_dealt, DirectoryConfig::default()).await;
        let parameters = build_parameters("daily");
        let job = cluster.create_job(&parameters).await.unwrap();
        let failed = cluster
            .create_job(&build_parameters("failed"))
            .await
            .unwrap();
        cluster.submit_inputs(&job, 0..3, 1).await;
        let receipt = cluster.replace_input(&job, 0, 7).await.unwrap();
        cluster.submit_inputs(&job, [3], 1).await;
        let unused = cluster.submit_input(&failed, 0, 1).await.unwrap();
        let expected_failure = cluster
            .wait_for_result(&failed)
            .await
            .unwrap_err()
            .to_string();
        let certificate = cluster.wait_for_result(&job).await.unwrap().certificate;
        let list_jobs = async || {
            let options = ListOptions::default();
            let jobs = cluster
                .desk
                .list_job_page(&options, cluster.get_deadline())
                .await;
            Vec::from_iter(
                jobs.unwrap()
                    .into_iter()
                    .map(|job| (job.state, job.due_at, job.layer, job.submitted_banks)),
            )
        };
        let expected_jobs = list_jobs().await;

        sleep_seconds(INPUT_DELETION_SECONDS).await;
        assert_eq!(cluster.count_archived_jobs(), [2; 4]);
        replace_all_disks(cluster).await;
        assert_eq!(
            [&receipt, &unused].map(|input| count_holders(cluster, input)),
            [0; 2]
        );
        // The program, the list and two records.
        assert_eq!(cluster.count_blobs(), [4; 4]);

        cluster.stop_parties(0..4);
        cluster.start_parties(1..4);
        let result = (cluster.desk.get_result(&job, false, cluster.get_deadline()))
            .await
            .unwrap();
        result.certificate.verify(&cluster.roster).unwrap();
        assert_eq!(result.certificate.plan, certificate.plan);
        assert_eq!(list_jobs().await, expected_jobs);
        // Each request finds the job unloaded.
        sleep_seconds(10).await;
        assert_eq!(cluster.wait_for_total(&job).await, 10);
        sleep_seconds(10).await;
        for party in (cluster.lock_world().nodes.iter()).flat_map(|node| &node.party) {
            assert_eq!(party.get_statistics().program_bytes, 0);
        }
        let repeated = cluster.submit_input(&job, 0, 7).await.unwrap();
        repeated.verify(&cluster.roster).unwrap();
        assert_eq!((repeated.revision, repeated.record), (1, receipt.record));
        sleep_seconds(10).await;
        assert_eq!(
            get_refusal(cluster.replace_input(&job, 0, 8).await),
            Refusal::JobClosed(job.get_id())
        );
        sleep_seconds(10).await;
        assert_eq!(
            cluster.create_job(&parameters).await.unwrap().instance,
            job.instance
        );
        assert_error(cluster.wait_for_result(&failed).await, &[&expected_failure]);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn inputs_stay_until_a_quorum_has_stored_the_record_and_the_result() {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let receipt = cluster.submit_input(&job, 3, 1).await.unwrap();
    cluster.submit_inputs(&job, 0..3, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
    cluster.stop_parties([0]);
    cluster.lock_world().nodes[1].is_disk_full = true;
    cluster.lock_world().nodes[1].is_log_full = true;
    sleep_seconds(INPUT_DELETION_SECONDS).await;
    assert_eq!(count_holders(cluster, &receipt), 4);
    cluster.lock_world().nodes[1].is_disk_full = false;
    cluster.lock_world().nodes[1].is_log_full = false;
    sleep_seconds(10).await;
    cluster.start_parties([0]);
    sleep_seconds(INPUT_DELETION_SECONDS).await;
    assert_eq!(count_holders(cluster, &receipt), 0);
    cluster.stop_parties([3]);
    assert_eq!(cluster.wait_for_total(&job).await, 4);
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_series_keeps_only_the_inputs_that_a_carry_or_a_restatement_can_need() {
    for (is_dealt, reports) in [(false, None), (false, Some(REPORTS)), (true, Some(REPORTS))] {
        let mut cluster = start_cluster(is_dealt, build_short_delay()).await;
        let (series, name) = (
            create_series(&cluster, reports).await,
            reports.and(Some("all")),
        );
        for (occurrence, restatement_window_seconds) in [(1, 170), (2, 0)] {
            let policy = Policy {
                restatement_window_seconds,
                ..Policy::new_for_local_cluster()
            };
            (0..4).for_each(|bank| cluster.set_policy(bank, policy.clone()));
            submit_inputs(&cluster, &series, occurrence, 0..4).await;
        }
        let cluster = &cluster;
        amend_list(cluster, (0..100).chain([500_000])).await;
        for occurrence in 3..=8 {
            submit_inputs(cluster, &series, occurrence, 0..3).await;
        }
        sleep_seconds(12).await;
        assert_eq!(cluster.count_archived_jobs(), [6; 4]);
        let expected = "C500000=1500000 bank-04 C99=99297 C98=98294";
        assert_eq!(format_rows(cluster, "hourly@8", name).await, expected);
        assert_error(
            restate_occurrence(cluster, "hourly@2", "fix").await,
            &["restatement_window_seconds"],
        );
        let job = restate_occurrence(cluster, "hourly@1", "fix")
            .await
            .unwrap();
        submit_input(cluster, &job.with_restatement_consent(true), 0, 8)
            .await
            .unwrap();
        let id = series.get_id().with_occurrence(None);
        cluster
            .desk
            .cancel_job(&id, cluster.get_deadline())
            .await
            .unwrap();
        sleep_seconds(30).await;
        assert_eq!(cluster.count_archived_jobs(), [9; 4]);

        replace_all_disks(cluster).await;
        assert_eq!(format_rows(cluster, "hourly@4", name).await, expected);
        assert!(
            format_rows(cluster, "hourly@1", name)
                .await
                .starts_with("C99=99297")
        );
        assert!(
            format_rows(cluster, "fix", name)
                .await
                .starts_with("C99=99990")
        );
        let options = ListOptions {
            after: Some(id.with_occurrence(Some(5))),
            series: Some(id),
            limit: Some(3),
            ..ListOptions::default()
        };
        let page = cluster
            .desk
            .list_job_page(&options, cluster.get_deadline())
            .await
            .unwrap();
        let page = page
            .iter()
            .map(|job| (job.id.get_occurrence().unwrap(), job.stale_banks.len()));
        assert_eq!(Vec::from_iter(page), [(4, 1), (3, 1), (2, 0)]);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn an_amended_series_continues_from_archived_occurrences_on_replaced_disks() {
    let cluster = &start_cluster(false, build_short_delay()).await;
    let series = create_series(cluster, None).await;
    submit_inputs(cluster, &series, 1, 0..4).await;
    amend_list(cluster, 0..99).await;
    for occurrence in 2..=3 {
        submit_inputs(cluster, &series, occurrence, 0..3).await;
    }
    sleep_seconds(12).await;
    assert_eq!(cluster.count_archived_jobs(), [2; 4]);
    replace_all_disks(cluster).await;
    cluster.stop_parties(0..4);
    cluster.start_parties(0..4);
    submit_inputs(cluster, &series, 5, 0..3).await;
    assert!(
        format_rows(cluster, "hourly@5", None)
            .await
            .starts_with("C98=98294")
    );
    let outcomes = cluster.lock_world().nodes[0]
        .party
        .as_ref()
        .unwrap()
        .summarize_outcomes();
    assert_eq!(
        (outcomes[0].failure_count, outcomes[0].stale_banks.len()),
        (1, 1)
    );
}

#[tokio::test(start_paused = true)]
async fn a_lost_file_of_an_archived_result_is_repaired_and_expiry_deletes_it() {
    for is_dealt in [false, true] {
        let config = DirectoryConfig {
            retention: Duration::from_secs(200),
            ..build_short_delay()
        };
        let cluster = &start_cluster(is_dealt, config).await;
        let parameters = build_parameters("daily");
        let job = cluster.create_job(&parameters).await.unwrap();
        cluster.submit_inputs(&job, 0..4, 1).await;
        sleep_seconds(20).await;
        assert_eq!(cluster.count_archived_jobs(), [1; 4]);
        let delete_results = |index: usize| {
            (cluster.lock_world().nodes[index].blobs)
                .retain(|name, _| matches!(name, BlobName::Content(_)));
        };
        delete_results(0);
        sleep_seconds(130).await;
        assert_eq!(count_results(cluster, 0), 1);
        delete_results(1);
        cluster.stop_parties([3]);
        assert_eq!(cluster.wait_for_total(&job).await, 4);

        sleep_seconds(60).await;
        cluster.start_parties([3]);
        sleep_seconds(5).await;
        assert_eq!(cluster.count_archived_jobs(), [0; 4]);
        assert!((0..4).all(|index| count_results(cluster, index) == 0));
        assert_eq!(
            get_refusal(cluster.create_job(&parameters).await),
            Refusal::DeletedJob(job.get_id())
        );
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_survives_a_backup_that_has_the_entry_of_its_job_without_the_record() {
    for is_dealt in [false, true] {
        let parameters = choose_parameters(is_dealt);
        let cluster = &Cluster::start_with_parameters(parameters, Default::default()).await;
        let job = cluster.create_job(&build_parameters("job")).await.unwrap();
        cluster.submit_inputs(&job, 0..4, 1).await;
        let total = cluster.wait_for_total(&job).await;
        sleep_seconds(5).await;
        let backups = Vec::from_iter(
            (cluster.lock_world().nodes.iter())
                .map(|node| (node.blobs.clone(), node.stored.records.clone())),
        );
        sleep_seconds(INPUT_DELETION_SECONDS).await;
        assert_eq!(cluster.count_archived_jobs(), [1; 4]);
        cluster.stop_parties(0..4);
        for (index, (blobs, records)) in backups.into_iter().enumerate() {
            let node = &mut cluster.lock_world().nodes[index];
            node.blobs = blobs;
            remove_record(&mut node.blobs, &job);
            // The backup of party 0 has reached the log after the archiving.
            if index > 0 {
                node.stored.records = records;
            }
        }
        cluster.start_parties(0..4);
        sleep_seconds(5).await;
        assert_eq!(cluster.count_archived_jobs(), [1; 4]);
        cluster.start_parties(0..4);
        assert_eq!(cluster.wait_for_total(&job).await, total);
        cluster.stop_parties(0..4);
    }
}
