//! Outages, lost disks, repair and retention.

use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_client::JobState;
use quorate_component::storage::BlobName;
use quorate_protocol::directory::DirectoryConfig;

use crate::cluster::{
    Cluster, build_parameters, build_values, get_refusal, get_total, sleep_seconds,
};

async fn start_with_inputs_at_seven_parties() -> (Cluster, quorate_client::Job) {
    let cluster = Cluster::start_with(11, 3, DirectoryConfig::default()).await;
    cluster.stop_parties(7..11);
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    cluster.submit_inputs(&job, 0..10, 1).await;
    (cluster, job)
}

#[tokio::test(start_paused = true)]
async fn inputs_at_seven_parties_survive_three_lost_disks() {
    let (cluster, job) = start_with_inputs_at_seven_parties().await;
    (0..3).for_each(|index| cluster.lock_world().wipe_disk(index));
    cluster.start_parties((0..3).chain(7..11));
    assert_eq!(cluster.wait_for_total(&job).await, 10);
    sleep_seconds(10).await;
    assert_eq!(cluster.count_blobs(), [cluster.count_blobs()[3]; 11]);
}

#[tokio::test(start_paused = true)]
async fn a_job_runs_when_four_holders_leave_and_the_other_four_parties_return() {
    let (cluster, job) = start_with_inputs_at_seven_parties().await;
    cluster.stop_parties(0..4);
    cluster.start_parties(7..11);
    cluster.submit_input(&job, 10, 1).await.unwrap();
    assert_eq!(cluster.wait_for_total(&job).await, 11);
}

#[tokio::test(start_paused = true)]
async fn a_due_job_pauses_below_quorum_and_a_result_survives_a_full_restart() {
    let cluster = Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    cluster.submit_inputs(&job, 0..3, 2).await;
    cluster.stop_parties(0..4);
    cluster.start_parties(0..2);
    for expected in [JobState::Collecting, JobState::Paused] {
        assert_eq!(
            cluster
                .desk
                .get_status(&job.get_id(), cluster.get_deadline())
                .await
                .unwrap()
                .state,
            expected
        );
        sleep_seconds(10).await;
    }
    let (total, ()) = tokio::join!(cluster.wait_for_total(&job), async {
        sleep_seconds(5).await;
        cluster.start_parties([2]);
    });
    assert_eq!(total, 6);
    cluster.stop_parties(0..3);
    cluster.start_parties(1..4);
    let job = cluster
        .desk
        .get_job(&job.get_id(), cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(
        get_total(
            &cluster
                .desk
                .get_result(&job, false, cluster.get_deadline())
                .await
                .unwrap()
        ),
        6
    );
}

#[tokio::test(start_paused = true)]
async fn missed_and_corrupted_blobs_are_repaired() {
    let cluster = Cluster::start_default().await;
    cluster.lock_world().nodes[3].ignores_clients = true;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    cluster.submit_inputs(&job, 0..3, 1).await;
    sleep_seconds(6).await;
    let expected = cluster.count_blobs()[0];
    assert_eq!(cluster.count_blobs(), [expected; 4]);
    assert_eq!(cluster.wait_for_total(&job).await, 3);
    // The job's record is a further blob.
    let expected = expected + 1;
    // The storage layer reports a blob with a wrong checksum as missing.
    cluster.lock_world().nodes[0]
        .blobs
        .retain(|name, _| !matches!(name, BlobName::Content(_)));
    sleep_seconds(6 * expected as u64).await;
    assert_eq!(cluster.count_blobs(), [expected; 4]);
}

#[tokio::test(start_paused = true)]
async fn retention_deletes_a_job_everywhere_and_its_id_is_never_reused() {
    let config = DirectoryConfig {
        retention: Duration::from_secs(5),
        ..DirectoryConfig::default()
    };
    let cluster = Cluster::start_with(4, 1, config).await;
    let parameters = build_parameters("daily");
    let job = cluster.create_job(&parameters).await.unwrap();
    cluster.banks[0]
        .store_input(&job, build_values(9), false, cluster.get_deadline())
        .await
        .unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
    cluster.stop_parties([0]);
    sleep_seconds(20).await;
    cluster.lock_world().wipe_disk(1);
    cluster.start_parties([0, 1]);
    sleep_seconds(20).await;
    // Only the program and the counterparty list may remain, for an hour after their upload.
    assert!(
        cluster
            .lock_world()
            .nodes
            .iter()
            .all(|node| node.blobs.len() <= 2)
    );
    cluster.stop_parties([2]);
    let deleted = Refusal::DeletedJob(job.get_id());
    assert_eq!(get_refusal(cluster.create_job(&parameters).await), deleted);
    assert_eq!(get_refusal(cluster.wait_for_result(&job).await), deleted);
    assert_eq!(get_refusal(cluster.submit_input(&job, 0, 1).await), deleted);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_is_reported_although_no_quorum_refuses() {
    let config = DirectoryConfig {
        retention: Duration::from_secs(5),
        ..DirectoryConfig::default()
    };
    let cluster = Cluster::start_with(4, 1, config).await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    sleep_seconds(20).await;
    cluster.stop_parties([0, 1]);
    assert_eq!(
        get_refusal(cluster.wait_for_result(&job).await),
        Refusal::DeletedJob(job.get_id())
    );
}

#[tokio::test(start_paused = true)]
async fn a_storage_receipt_holds_across_restarts_until_the_job_closes() {
    let config = DirectoryConfig {
        retention: Duration::from_secs(2),
        ..DirectoryConfig::default()
    };
    let cluster = Cluster::start_with(4, 1, config).await;
    let mut parameters = build_parameters("daily");
    parameters.deadline = Duration::from_secs(60);
    let job = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&job, 1..4, 1).await;
    let input = cluster.banks[0]
        .store_input(&job, build_values(9), false, cluster.get_deadline())
        .await
        .unwrap();
    sleep_seconds(20).await;
    cluster.stop_parties(0..4);
    cluster.start_parties(0..4);
    sleep_seconds(20).await;
    cluster.banks[0]
        .commit_input(input, cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(cluster.wait_for_total(&job).await, 12);
}

#[tokio::test(start_paused = true)]
async fn one_party_with_a_short_retention_deletes_nothing() {
    let cluster = Cluster::start_default().await;
    cluster.lock_world().nodes[0].config.directory.retention = Duration::from_secs(1);
    cluster.start_parties([0]);
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    sleep_seconds(20).await;
    cluster.stop_parties([1]);
    assert_eq!(cluster.wait_for_total(&job).await, 4);
}

#[tokio::test(start_paused = true)]
async fn clients_that_reach_one_party_of_a_quorum_work_through_it() {
    let cluster = Cluster::start_default().await;
    cluster.stop_parties([3]);
    for node in &mut cluster.lock_world().nodes[..2] {
        node.ignores_clients = true;
    }
    let mut parameters = build_parameters("daily");
    parameters.deadline = Duration::from_secs(27);
    let job = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&job, 0..3, 2).await;
    assert_eq!(
        get_refusal(cluster.submit_input(&job, 0, 3).await),
        Refusal::AlreadySubmitted(job.get_id())
    );
    assert_eq!(cluster.wait_for_total(&job).await, 6);
    let delay = cluster.lock_world().now - job.instance.get_deadline();
    assert!(
        delay < Duration::from_secs(1),
        "the result needed a resend: {delay:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn an_upload_replaces_a_copy_that_was_lost_unnoticed() {
    let cluster = Cluster::start_default().await;
    cluster
        .create_job(&build_parameters("first"))
        .await
        .unwrap();
    sleep_seconds(1).await;
    let expected = cluster.count_blobs();
    cluster.lock_world().nodes[0].blobs.clear();
    cluster.stop_parties([1]);
    cluster
        .create_job(&build_parameters("second"))
        .await
        .unwrap();
    assert_eq!(cluster.count_blobs(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_corrupted_header_is_read_again_with_backoff() {
    let cluster = Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let job_blobs = cluster.lock_world().nodes[0].blobs.clone();
    cluster.submit_input(&job, 0, 1).await.unwrap();
    // Party 0 is needed for the quorum, and the mock disk verifies no checksum.
    cluster.stop_parties([3]);
    let mut input_blobs = cluster.lock_world().nodes[0].blobs.clone();
    input_blobs.retain(|name, _| !job_blobs.contains_key(name));
    let corrupted_blobs =
        (input_blobs.iter()).map(|(name, data)| (*name, vec![0; data.len()].into()));
    cluster.lock_world().nodes[0].blobs.extend(corrupted_blobs);
    cluster.submit_inputs(&job, 1..4, 1).await;
    sleep_seconds(10).await;

    cluster.lock_world().nodes[0].blob_read_count = 0;
    sleep_seconds(20).await;
    let read_count = cluster.lock_world().nodes[0].blob_read_count;
    assert!((1..50).contains(&read_count), "read_count is {read_count}");
    cluster.lock_world().nodes[0].blobs.extend(input_blobs);
    assert_eq!(cluster.wait_for_total(&job).await, 4);
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_wiped_party_fetches_retained_results_in_a_window_and_counts_none_as_active() {
    const JOB_COUNT: u64 = 300;
    let cluster = std::sync::Arc::new(Cluster::start_default().await);
    let mut runs = tokio::task::JoinSet::new();
    for index in 0..JOB_COUNT {
        let (cluster, parameters) = (cluster.clone(), build_parameters(&format!("job-{index}")));
        runs.spawn(async move {
            let job = cluster.create_job(&parameters).await.unwrap();
            cluster.submit_inputs(&job, 0..4, 1).await;
            cluster.wait_for_total(&job).await;
            job
        });
    }
    let jobs = runs.join_all().await;
    sleep_seconds(20).await;
    cluster.create_job(&build_parameters("open")).await.unwrap();
    cluster.lock_world().wipe_disk(0);
    cluster.start_parties([0]);
    let deadline = cluster.get_deadline();
    loop {
        let response = cluster.send_request(0, RequestBody::GetPartyStatus).await;
        let ResponseBody::PartyStatus(status) = response else {
            panic!("expected a status, got {response:?}");
        };
        assert!(
            !status.is_ready || status.active_job_count == 1,
            "{status:?}"
        );
        let world = cluster.lock_world();
        let statistics = world.nodes[0]
            .party
            .as_ref()
            .unwrap()
            .get_statistics()
            .engine;
        assert!(statistics.running_job_count <= 256, "{statistics:?}");
        assert!(world.now < deadline, "{statistics:?}");
        if statistics.finished_job_count == JOB_COUNT {
            break;
        }
    }
    cluster.stop_parties([1]);
    for job in jobs.iter().step_by(50) {
        assert_eq!(cluster.wait_for_total(job).await, 4);
    }
}
