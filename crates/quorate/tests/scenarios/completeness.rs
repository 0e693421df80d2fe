//! A party repairs whatever it must keep, and counts it as missing until it has it.

mod archive_size;
mod conflicts;
mod lost_amendments;
mod lost_content;
mod lost_lists;
pub mod lost_snapshots;
mod old_results;
mod result_files;
mod returned_holders;
mod unknown_needs;
mod waiting;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_client::{Job, PartyHealth, Policy};
use quorate_component::storage::{BlobName, DiskCondition};
use quorate_engine::engine::Body;
use quorate_protocol::directory::DirectoryConfig;
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_protocol::results::ResultMessage;

use crate::amendments::{
    choose_parameters, create_series, format_rows, restate_occurrence, submit_input, submit_inputs,
};
use crate::cluster::{Cluster, JOB_DEADLINE, build_parameters, sleep_seconds};
use crate::world::LATENCY;

/// Waits until every running party is ready and reports no missing blob.
pub async fn wait_until_complete(cluster: &Cluster) {
    let deadline = cluster.get_deadline();
    let is_complete = |party: &PartyHealth| {
        !party.is_responsive || (party.is_ready && party.missing_blob_count == Some(0))
    };
    loop {
        let status = cluster.desk.get_cluster_status(deadline).await.unwrap();
        if status.parties.iter().all(is_complete) {
            return;
        }
        let now = cluster.desk.compute_deadline(Duration::from_secs(1));
        assert!(now < deadline, "{status:?}");
    }
}

/// Wipes each disk in turn, as soon as all parties report that they are complete.
pub async fn wipe_each_disk(cluster: &Cluster) {
    for index in 0..cluster.banks.len() {
        wait_until_complete(cluster).await;
        cluster.lock_world().wipe_disk(index);
        cluster.start_parties([index]);
    }
    wait_until_complete(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_record_that_all_disks_have_refused_is_written_while_a_party_is_down() {
    let cluster = &start_archiving_cluster(false, 3600).await;
    let set_disks_full = |is_full| {
        (cluster.lock_world().nodes.iter_mut()).for_each(|node| node.is_disk_full = is_full)
    };
    cluster.stop_parties([3]);
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    cluster.submit_inputs(&job, 0..3, 1).await;
    set_disks_full(true);
    tokio::time::sleep(JOB_DEADLINE + Duration::from_secs(3)).await;
    set_disks_full(false);
    assert_eq!(cluster.wait_for_total(&job).await, 3);
    wait_until_complete(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn approved_wipes_keep_the_dealt_inputs_of_a_restatable_occurrence() {
    let mut cluster =
        Cluster::start_with_parameters(choose_parameters(true), DirectoryConfig::default()).await;
    let policy = Policy {
        restatement_window_seconds: 3600,
        ..Policy::default()
    };
    (0..4).for_each(|bank| cluster.set_policy(bank, policy.clone()));
    let series = create_series(&cluster, None).await;
    for occurrence in 1..=2 {
        submit_inputs(&cluster, &series, occurrence, 0..4).await;
    }
    sleep_seconds(5).await;
    let expected = format_rows(&cluster, "hourly@1", None).await;
    let list_blobs = |index: usize| cluster.lock_world().nodes[index].blobs.clone();
    let initial_blobs = [0, 1, 2, 3].map(list_blobs);

    wipe_each_disk(&cluster).await;
    for (index, initial) in initial_blobs.iter().enumerate() {
        let blobs = list_blobs(index);
        let mut contents = (initial.keys()).filter(|name| matches!(name, BlobName::Content(_)));
        assert!(contents.all(|name| blobs.contains_key(name)), "{index}");
    }
    let job = restate_occurrence(&cluster, "hourly@1", "fix").await;
    let job = job.unwrap().with_restatement_consent(true);
    submit_input(&cluster, &job, 0, 1).await.unwrap();
    assert_eq!(format_rows(&cluster, "fix", None).await, expected);
}

async fn start_archiving_cluster(is_dealt: bool, archive_delay_seconds: u64) -> Cluster {
    let config = DirectoryConfig {
        archive_delay: Duration::from_secs(archive_delay_seconds),
        ..DirectoryConfig::default()
    };
    Cluster::start_with_parameters(choose_parameters(is_dealt), config).await
}

/// Runs a job whose total is 4.
async fn run_job(cluster: &Cluster, name: &str) -> Job {
    let job = cluster.create_job(&build_parameters(name)).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
    job
}

fn list_result_files(cluster: &Cluster, index: usize) -> BTreeMap<BlobName, Bytes> {
    let mut blobs = cluster.lock_world().nodes[index].blobs.clone();
    blobs.retain(|name, _| !matches!(name, BlobName::Content(_)));
    blobs
}

/// Counts the files from which a party serves results: its shares once the jobs are archived, or else its snapshots.
fn count_served_results(cluster: &Cluster, index: usize) -> usize {
    let is_archived = cluster.count_archived_jobs()[index] > 0;
    let files = list_result_files(cluster, index).into_iter();
    files
        .filter(|(name, data)| {
            matches!(name, BlobName::Result(_)) == is_archived && !data.is_empty()
        })
        .count()
}

fn delete_result_files(cluster: &Cluster, index: usize) {
    (cluster.lock_world().nodes[index].blobs)
        .retain(|name, _| matches!(name, BlobName::Content(_)));
}

async fn get_missing_count(cluster: &Cluster, index: usize) -> usize {
    let status = cluster.desk.get_cluster_status(cluster.get_deadline());
    (status.await.unwrap().parties[index].missing_blob_count).unwrap()
}

fn is_result_transfer(message: &Message) -> bool {
    use quorate_engine::engine::Message::Job;
    matches!(
        message,
        Message::Engine(Job {
            body: Body::Snapshot,
            ..
        }) | Message::Directory(DirectoryMessage::Results(ResultMessage::Piece(..)))
    )
}

#[tokio::test(start_paused = true)]
async fn a_restored_party_is_complete_only_after_it_has_read_every_file() {
    for (is_dealt, archive_delay_seconds) in [(true, 1), (true, 3600), (false, 1)] {
        let cluster = &start_archiving_cluster(is_dealt, archive_delay_seconds).await;
        for index in 0..4 {
            run_job(cluster, &format!("job-{index}")).await;
        }
        sleep_seconds(8).await;
        let expected = cluster.lock_world().nodes[0].blobs.clone();

        // The records and file names are complete, and no result is what its summary describes.
        cluster.stop_parties([0]);
        {
            let node = &mut cluster.lock_world().nodes[0];
            node.stored.condition = DiskCondition::Damaged;
            let results =
                (node.blobs.iter_mut()).filter(|(name, _)| !matches!(name, BlobName::Content(_)));
            results.for_each(|(_, data)| data.clear());
        }
        // A restart follows as soon as the registers have recovered.
        cluster.start_parties([0]);
        while cluster.lock_world().nodes[0].stored.condition == DiskCondition::Damaged {
            tokio::time::sleep(LATENCY).await;
        }
        cluster.start_parties([0]);
        wait_until_complete(cluster).await;
        assert_eq!(count_served_results(cluster, 0), 4);

        // The check is not repeated.
        sleep_seconds(1).await;
        cluster.lock_world().nodes[0].blob_read_count = 0;
        cluster.start_parties([0]);
        wait_until_complete(cluster).await;
        assert!(cluster.lock_world().nodes[0].blob_read_count < expected.len());
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_discarded_result_counts_as_missing_until_it_is_replaced() {
    for (is_dealt, archive_delay_seconds) in [(false, 1), (false, 3600), (true, 1), (true, 3600)] {
        let cluster = &start_archiving_cluster(is_dealt, archive_delay_seconds).await;
        let job = run_job(cluster, "daily").await;
        sleep_seconds(8).await;
        delete_result_files(cluster, 0);
        let observe_party = async {
            assert_eq!(cluster.wait_for_total(&job).await, 4);
            sleep_seconds(1).await;
            assert_eq!(get_missing_count(cluster, 0).await, 1);
        };
        let is_dropped =
            |_, receiver, message: &Message| receiver == 0 && is_result_transfer(message);
        cluster.run_with_drops(is_dropped, observe_party).await;
        wait_until_complete(cluster).await;
        assert_eq!(count_served_results(cluster, 0), 1);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn an_archived_result_counts_as_missing_while_its_holders_are_silent() {
    let cluster = &start_archiving_cluster(false, 1).await;
    run_job(cluster, "daily").await;
    sleep_seconds(8).await;
    cluster.stop_parties(0..4);
    // Party 2 keeps its shares, which restore nothing by themselves.
    (0..2).for_each(|index| delete_result_files(cluster, index));
    cluster.start_parties(0..3);
    sleep_seconds(700).await;
    assert_eq!(get_missing_count(cluster, 0).await, 1);
    cluster.start_parties([3]);
    wait_until_complete(cluster).await;
    assert!((0..4).all(|index| list_result_files(cluster, index).len() == 1));
}

#[tokio::test(start_paused = true)]
async fn a_lost_result_gives_an_error_and_occupies_no_party_until_a_backup_restores_it() {
    for is_dealt in [false, true] {
        let cluster = &start_archiving_cluster(is_dealt, 1).await;
        let job = run_job(cluster, "old").await;
        sleep_seconds(8).await;
        let backup = list_result_files(cluster, 3);
        cluster.stop_parties(0..4);
        // One share restores nothing.
        (1..4).for_each(|index| delete_result_files(cluster, index));
        cluster.start_parties(0..4);
        wait_until_complete(cluster).await;
        let error = cluster.wait_for_result(&job).await.unwrap_err().to_string();
        assert!(error.contains("its result is lost"), "{error}");
        sleep_seconds(5).await;
        for party in (cluster.lock_world().nodes.iter()).flat_map(|node| &node.party) {
            assert_eq!(party.get_statistics().engine.budgeted_bytes, 0);
        }
        run_job(cluster, "new").await;

        cluster.lock_world().nodes[3].blobs.extend(backup);
        cluster.start_parties([3]);
        sleep_seconds(70).await;
        assert_eq!(cluster.wait_for_total(&job).await, 4);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_that_returns_from_a_partition_is_incomplete_until_its_registers_have_caught_up() {
    let cluster = &Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    wait_until_complete(cluster).await;
    cluster.lock_world().nodes[3].ignores_clients = true;
    let is_cut = |sender, receiver, _: &Message| sender == 3 || receiver == 3;
    let submit_input = async {
        sleep_seconds(3).await;
        cluster.submit_input(&job, 0, 1).await.unwrap();
    };
    cluster.run_with_drops(is_cut, submit_input).await;
    cluster.lock_world().nodes[3].ignores_clients = false;
    let is_register =
        |_, receiver, message: &Message| receiver == 3 && matches!(message, Message::Register(_));
    let observe_status = async {
        sleep_seconds(3).await;
        let status = cluster
            .desk
            .get_cluster_status(cluster.get_deadline())
            .await
            .unwrap();
        assert!(
            status.parties[3].is_ready && !status.parties[0].is_safe_to_stop,
            "{status:?}"
        );
    };
    cluster.run_with_drops(is_register, observe_status).await;
    wait_until_complete(cluster).await;
}
