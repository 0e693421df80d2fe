//! What the status says while a check or a job waits for a repair.

use std::time::Duration;

use quorate_client::{Job, JobParameters};
use quorate_protocol::content::{self, Urgency};
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_protocol::storage::BlobName;

use super::{start_archiving_cluster, wait_until_complete};
use crate::cluster::{Cluster, build_parameters, sleep_seconds};

async fn create_open_job(cluster: &Cluster, name: &str) -> Job {
    let parameters = JobParameters {
        deadline: Duration::from_secs(3600),
        ..build_parameters(name)
    };
    cluster.create_job(&parameters).await.unwrap()
}

/// Saves an input of the first bank, whose upload does not reach party 3.
async fn submit_without_last_party(cluster: &Cluster, job: &Job) {
    cluster.lock_world().nodes[3].ignores_clients = true;
    cluster.submit_input(job, 0, 1).await.unwrap();
    cluster.lock_world().nodes[3].ignores_clients = false;
}

/// Returns whether a link that uploads have reserved keeps `message` from party 3.
fn is_blocked(sender: usize, receiver: usize, message: &Message) -> bool {
    match message {
        Message::Directory(DirectoryMessage::Transfer(_)) => receiver == 3,
        Message::Directory(DirectoryMessage::Content(content::Message::Fetch(.., urgency))) => {
            sender == 3 && !matches!(urgency, Urgency::Needed(_))
        }
        _ => false,
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_check_passes_under_steady_submissions_once_the_earlier_inputs_are_repaired() {
    let cluster = &start_archiving_cluster(false, 60).await;
    let mut jobs = Vec::new();
    for index in 0..30 {
        jobs.push(create_open_job(cluster, &format!("job-{index}")).await);
    }
    wait_until_complete(cluster).await;
    let run_check = async {
        submit_without_last_party(cluster, &jobs[0]).await;
        let started_at = cluster.desk.compute_deadline(Duration::ZERO);
        let initial_count = cluster.count_blobs()[0];
        for job in &jobs[1..] {
            submit_without_last_party(cluster, job).await;
            sleep_seconds(1).await;
            let status = (cluster.desk).recheck_cluster_status(started_at, cluster.get_deadline());
            let parties = status.await.unwrap().parties;
            assert!(parties[3].missing_blob_count > Some(0));
            if parties[0].is_safe_to_stop {
                return assert!(cluster.count_blobs()[3] >= initial_count);
            }
        }
        panic!("the check has not passed");
    };
    cluster.run_with_drops(is_blocked, run_check).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_names_the_inputs_that_only_unresponsive_parties_can_restore() {
    for is_dealt in [false, true] {
        let cluster = &start_archiving_cluster(is_dealt, 60).await;
        let job = create_open_job(cluster, "daily").await;
        sleep_seconds(1).await;
        let initial_blobs = cluster.lock_world().nodes[0].blobs.clone();
        let receipt = cluster.submit_input(&job, 0, 1).await.unwrap();
        sleep_seconds(1).await;
        cluster.stop_parties(0..4);
        // Each party keeps the header, from which t parties derive their dealt shares.
        let header = BlobName::Content(receipt.record.bundle.header.digest);
        for node in &mut cluster.lock_world().nodes[..3] {
            (node.blobs).retain(|name, _| *name == header || initial_blobs.contains_key(name));
        }
        cluster.start_parties(0..3);
        cluster.submit_inputs(&job, 1..4, 1).await;
        let id = job.get_id();
        let get_status = async || {
            cluster
                .desk
                .get_status(&id, cluster.get_deadline())
                .await
                .unwrap()
        };
        sleep_seconds(10).await;
        let status = get_status().await;
        assert_eq!(
            (status.unavailable_banks, status.lost_banks),
            (vec!["bank-01".to_owned()], vec![])
        );
        cluster.start_parties([3]);
        assert_eq!(cluster.wait_for_total(&job).await, 4);
        assert!(get_status().await.unavailable_banks.is_empty());
        cluster.stop_parties(0..4);
    }
}
