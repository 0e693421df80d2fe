//! What the status says while a check or a job waits for a repair.

use std::ops::Range;
use std::time::Duration;

use quorate_circuit::Program;
use quorate_circuit::custom::{
    Array, BinaryOperator, Definition, Input, Notation, Operation, Output,
};
use quorate_client::{Job, JobParameters};
use quorate_component::storage::BlobName;
use quorate_protocol::directory::DirectoryConfig;
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_transfer::content::{self, Urgency};

use super::{is_result_transfer, start_archiving_cluster, wait_until_complete};
use crate::cluster::{Cluster, build_parameters, sleep_seconds};

async fn create_open_job(cluster: &Cluster, name: &str) -> Job {
    let parameters = JobParameters {
        deadline: Duration::from_secs(3600),
        ..build_parameters(name)
    };
    cluster.create_job(&parameters).await.unwrap()
}

/// Starts seven parties with threshold 2, which archive a job after 1 s.
async fn start_seven_parties() -> Cluster {
    let config = DirectoryConfig {
        archive_delay: Duration::from_secs(1),
        ..DirectoryConfig::default()
    };
    Cluster::start_with(7, 2, config).await
}

/// Saves an input of the first bank, whose upload does not reach the parties with these `indices`.
async fn submit_without_parties(cluster: &Cluster, job: &Job, indices: Range<usize>) {
    let set_isolation = |is_isolated| {
        (cluster.lock_world().nodes[indices.clone()].iter_mut())
            .for_each(|node| node.ignores_clients = is_isolated);
    };
    set_isolation(true);
    cluster.submit_input(job, 0, 1).await.unwrap();
    set_isolation(false);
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

/// Creates an open job whose decoded program exceeds what the parties keep before its first input.
async fn create_job_with_deferred_program(cluster: &Cluster) {
    const ADDITION_COUNT: usize = 1000;
    cluster.stop_parties(0..4);
    for node in &mut cluster.lock_world().nodes[..4] {
        node.config.engine.memory_budget_bytes = 1 << 20;
    }
    cluster.start_parties(0..4);
    let banks = cluster.desk.get_bank_names();
    let input = Operation::Input(Input::new("x", [1], 0..=9).with_bank(&banks[0]));
    let additions = (0..ADDITION_COUNT).map(|index| Operation::Binary {
        operator: BinaryOperator::Add,
        left: Array(index),
        right: Array(0),
    });
    let definition = Definition {
        banks,
        operations: std::iter::once(input).chain(additions).collect(),
        outputs: vec![Output {
            name: "y".to_owned(),
            array: Array(ADDITION_COUNT),
            recipients: vec!["risk-desk".to_owned()],
            notation: Notation::INTEGER,
        }],
    };
    let program = Program::Custom(definition.try_into().unwrap());
    let mut parameters = JobParameters::new("deferred".parse().unwrap(), program);
    parameters.deadline = Duration::from_secs(3600);
    cluster.create_job(&parameters).await.unwrap();
    sleep_seconds(1).await;
    let world = cluster.lock_world();
    let party = world.nodes[3].party.as_ref().unwrap();
    assert_eq!(party.get_statistics().program_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn a_waiting_check_passes_under_steady_submissions_once_the_earlier_inputs_are_repaired() {
    run_waiting_check(&start_seven_parties().await, 1).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the check has not passed")]
async fn a_waiting_check_passes_under_steady_submissions_if_the_quorum_needs_the_slow_party() {
    run_waiting_check(&start_archiving_cluster(false, 60).await, 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_waiting_check_passes_while_the_program_of_an_open_job_is_deferred() {
    let cluster = &start_seven_parties().await;
    create_job_with_deferred_program(cluster).await;
    run_waiting_check(cluster, 1).await;
}

/// Asserts that a waiting check reaches `expected_slack`, although party 3 always lacks the newest input.
async fn run_waiting_check(cluster: &Cluster, expected_slack: isize) {
    let mut jobs = Vec::new();
    for index in 0..30 {
        jobs.push(create_open_job(cluster, &format!("job-{index}")).await);
    }
    wait_until_complete(cluster).await;
    let run_check = async {
        submit_without_parties(cluster, &jobs[0], 3..4).await;
        let started_at = cluster.desk.compute_deadline(Duration::ZERO);
        let initial_count = cluster.count_blobs()[0];
        for job in &jobs[1..] {
            submit_without_parties(cluster, job, 3..4).await;
            sleep_seconds(1).await;
            let status = (cluster.desk).recheck_cluster_status(started_at, cluster.get_deadline());
            let parties = status.await.unwrap().parties;
            assert!(parties[3].missing_blob_count > Some(0));
            if parties[0].is_safe_to_stop && parties[0].slack_after_stop == expected_slack {
                return assert!(cluster.count_blobs()[3] >= initial_count);
            }
        }
        panic!("the check has not passed");
    };
    cluster.run_with_drops(is_blocked, run_check).await;
}

/// Returns whether `message` would give an input to party 5 or 6.
fn is_repair(sender: usize, receiver: usize, message: &Message) -> bool {
    match message {
        Message::Directory(DirectoryMessage::Transfer(_)) => receiver >= 5,
        Message::Directory(DirectoryMessage::Content(content::Message::Fetch(..))) => sender >= 5,
        _ => false,
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_check_covers_the_inputs_that_were_saved_after_its_start() {
    for stops_holder in [false, true] {
        let cluster = &start_seven_parties().await;
        let job = create_open_job(cluster, "daily").await;
        sleep_seconds(10).await;
        let started_at = cluster.desk.compute_deadline(Duration::ZERO);
        let is_safe_to_stop = async || {
            let status = (cluster.desk).recheck_cluster_status(started_at, cluster.get_deadline());
            status.await.unwrap().parties[1].is_safe_to_stop
        };
        sleep_seconds(10).await;
        let observe_check = async {
            submit_without_parties(cluster, &job, 5..7).await;
            sleep_seconds(1).await;
            cluster.stop_parties(stops_holder.then_some(0));
            for _ in 0..5 {
                assert!(!is_safe_to_stop().await, "parties 5 and 6 lack the input");
                sleep_seconds(2).await;
            }
        };
        cluster.run_with_drops(is_repair, observe_check).await;
        sleep_seconds(30).await;
        assert!(is_safe_to_stop().await);
        cluster.stop_parties(0..7);
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_check_covers_a_recovering_holder_that_is_wiped_between_two_polls() {
    let cluster = &start_seven_parties().await;
    let old_job = cluster.create_job(&build_parameters("old")).await.unwrap();
    cluster.submit_inputs(&old_job, 0..7, 1).await;
    let job = create_open_job(cluster, "daily").await;
    sleep_seconds(10).await;
    let wipe_party = async || {
        cluster.lock_world().wipe_disk(0);
        cluster.start_parties([0]);
        sleep_seconds(10).await;
    };
    let observe_check = async {
        wipe_party().await;
        let started_at = cluster.desk.compute_deadline(Duration::ZERO);
        let get_parties = async || {
            let status = (cluster.desk).recheck_cluster_status(started_at, cluster.get_deadline());
            status.await.unwrap().parties
        };
        let parties = get_parties().await;
        assert!(parties[0].is_ready && parties[0].missing_blob_count > Some(0));
        sleep_seconds(10).await;
        submit_without_parties(cluster, &job, 5..7).await;
        wipe_party().await;
        let parties = get_parties().await;
        assert!(parties[0].is_ready && !parties[1].is_safe_to_stop);
    };
    // Party 0 never gets the archived result.
    let is_dropped = |sender, receiver, message: &Message| {
        is_repair(sender, receiver, message) || (receiver == 0 && is_result_transfer(message))
    };
    cluster.run_with_drops(is_dropped, observe_check).await;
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
