//! A job with a lost input ends if too few parties hold its result to restore that.

use quorate_client::{JobOptions, JobState};
use quorate_component::storage::BlobName;
use quorate_math::SharingParameters;
use quorate_protocol::message::Message;

use super::wait_until_complete;
use crate::cluster::{Cluster, build_parameters, get_total, sleep_seconds};

/// Returns a cluster whose job has finished, and in which only party 0 has the inputs and only the first
/// `holder_count` parties have the result. All parties are stopped.
async fn lose_inputs(parameters: SharingParameters, holder_count: usize) -> Cluster {
    let parameters = parameters.with_dealt_randomness().unwrap();
    let cluster = Cluster::start_with_parameters(parameters, Default::default()).await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    sleep_seconds(1).await;
    let backup = cluster.lock_world().nodes[1].blobs.clone();
    cluster
        .submit_inputs(&job, 0..parameters.party_count, 1)
        .await;
    cluster.wait_for_total(&job).await;
    sleep_seconds(1).await;
    cluster.stop_parties(0..parameters.party_count);
    for (index, node) in cluster.lock_world().nodes.iter_mut().enumerate().skip(1) {
        let keeps_result = index < holder_count;
        node.blobs.retain(|name, _| {
            backup.contains_key(name) || (keeps_result && matches!(name, BlobName::Checkpoint(_)))
        });
        // The first byte of a key names its module, here the engine.
        (node.stored.records).retain(|key, _| keeps_result || key[0] != b'e');
    }
    cluster
}

async fn get_state(cluster: &Cluster) -> (JobState, String) {
    sleep_seconds(50).await;
    let id = "job".parse().unwrap();
    let status = cluster
        .desk
        .get_status(&id, cluster.get_deadline())
        .await
        .unwrap();
    (status.state, status.failure.unwrap_or_default())
}

#[tokio::test(start_paused = true)]
async fn a_dealt_job_with_a_lost_input_and_at_most_t_results_fails() {
    for (party_count, threshold) in [(4, 1), (7, 2), (3, 1), (5, 2)] {
        let parameters = SharingParameters::new(party_count, threshold).unwrap();
        let cluster = &lose_inputs(parameters, threshold).await;
        cluster.start_parties(0..party_count);
        let (state, failure) = get_state(cluster).await;
        assert!(
            state == JobState::Failed && failure.contains("are lost"),
            "{party_count}: {state:?}, {failure}"
        );
        wait_until_complete(cluster).await;
        cluster.stop_parties(0..party_count);
    }
}

#[tokio::test(start_paused = true)]
async fn wiped_parties_learn_a_failure_from_its_signatures_alone() {
    let cluster = &lose_inputs(SharingParameters::new(4, 1).unwrap(), 1).await;
    cluster.start_parties(0..4);
    let (desk, id) = (&cluster.desk, "job".parse().unwrap());
    let (state, expected) = get_state(cluster).await;
    assert_eq!(state, JobState::Failed);
    let steps = async {
        for party in 0..3 {
            cluster.lock_world().wipe_disk(party);
            cluster.start_parties([party]);
            sleep_seconds(3).await;
        }
        cluster.stop_parties([3]);
        desk.get_status(&id, cluster.get_deadline()).await.unwrap()
    };
    // Without the reports of its peers, no party can observe the failure again.
    let is_report = |_, _, message: &Message| matches!(message, Message::Engine(_));
    let status = cluster.run_with_drops(is_report, steps).await;
    assert_eq!(cluster.count_archived_jobs(), [0; 3]);
    assert_eq!(status.failure, Some(expected));
}

#[tokio::test(start_paused = true)]
async fn a_dealt_job_fails_although_its_only_holder_restarts_after_abandoning_it() {
    let cluster = &lose_inputs(SharingParameters::new(4, 1).unwrap(), 1).await;
    {
        // An engine record's key has two bytes for its kind, and then the plan's digest.
        let records = &mut cluster.lock_world().nodes[0].stored.records;
        let is_job_key = |key: &&Vec<u8>| key[0] == b'e' && key.len() >= 34;
        let plan = &records.keys().find(is_job_key).unwrap()[2..34];
        records.insert([b"ea", plan].concat(), vec![1].into());
    }
    cluster.start_parties(0..4);
    // Without the reports of its peers, no party can propose the failure.
    let is_report = |_, _, message: &Message| matches!(message, Message::Engine(_));
    cluster.run_with_drops(is_report, sleep_seconds(10)).await;
    assert_eq!(get_state(cluster).await.0, JobState::Failed);
    wait_until_complete(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_dealt_job_with_a_lost_input_waits_for_a_stopped_holder_of_its_result() {
    let cluster = &lose_inputs(SharingParameters::new(7, 2).unwrap(), 3).await;
    cluster.start_parties([0, 1, 3, 4, 5, 6]);
    assert_ne!(get_state(cluster).await.0, JobState::Failed);
    cluster.start_parties([2]);
    let id = "job".parse().unwrap();
    let result = cluster
        .desk
        .get_result_by_id(&id, true, cluster.get_deadline())
        .await;
    assert_eq!(get_total(&result.unwrap()), 7);
}

#[tokio::test(start_paused = true)]
async fn a_dealt_job_with_a_lost_input_waits_for_holders_with_read_errors() {
    for (party_count, threshold, failing_parties) in
        [(4, 1, 1..2), (3, 1, 1..2), (7, 2, 2..3), (4, 1, 0..2)]
    {
        let parameters = SharingParameters::new(party_count, threshold).unwrap();
        let cluster = &lose_inputs(parameters, threshold + 1).await;
        let set_read_errors = |has_error| {
            (cluster.lock_world().nodes[failing_parties.clone()].iter_mut())
                .for_each(|node| node.has_result_read_error = has_error)
        };
        set_read_errors(true);
        cluster.start_parties(0..party_count);
        let (state, failure) = get_state(cluster).await;
        assert_ne!(state, JobState::Failed, "{party_count}: {failure}");
        set_read_errors(false);
        sleep_seconds(30).await;
        let id = "job".parse().unwrap();
        let result = (cluster.desk).get_result_by_id(&id, true, cluster.get_deadline());
        assert_eq!(get_total(&result.await.unwrap()) as usize, party_count);
        cluster.stop_parties(0..party_count);
    }
}

/// How the parties that are no holders lose a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ResultLoss {
    /// All parties stop, and the files are deleted.
    DeletedFiles,
    /// The holders keep running, and the files and the engine's records of the others are deleted.
    DeletedRecords,
    /// All parties keep running, and the files are deleted.
    Undetected,
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_dealt_job_with_intact_inputs_and_at_most_t_results_is_computed_again() {
    use ResultLoss::*;
    let mut failures = Vec::new();
    let clusters = [
        (3, 1, 1, 0),
        (3, 1, 0, 0),
        (4, 1, 1, 0),
        (4, 1, 1, 1),
        (5, 2, 2, 0),
        (6, 2, 2, 0),
        (7, 2, 4, 2),
        (14, 5, 6, 1),
    ];
    let cases = [DeletedFiles, DeletedRecords, Undetected]
        .map(|loss| clusters.map(|cluster| (cluster, loss)));
    for ((party_count, threshold, holder_count, stopped_count), loss) in cases.concat() {
        let parameters = SharingParameters::new(party_count, threshold).unwrap();
        let parameters = parameters.with_dealt_randomness().unwrap();
        let cluster = &Cluster::start_with_parameters(parameters, Default::default()).await;
        let job = cluster.create_job(&build_parameters("job")).await.unwrap();
        cluster.submit_inputs(&job, 0..party_count, 1).await;
        cluster.wait_for_total(&job).await;
        sleep_seconds(5).await;
        let restarted = match loss {
            DeletedFiles => 0..party_count,
            DeletedRecords => holder_count..party_count,
            Undetected => 0..0,
        };
        cluster.stop_parties(restarted.clone());
        for node in &mut cluster.lock_world().nodes[holder_count..] {
            (node.blobs).retain(|name, _| !matches!(name, BlobName::Checkpoint(_)));
            (node.stored.records).retain(|key, _| loss != DeletedRecords || key[0] != b'e');
        }
        cluster.start_parties(restarted);
        let stopped = match holder_count > threshold {
            true => 0..stopped_count,
            false => party_count - stopped_count..party_count,
        };
        cluster.stop_parties(stopped.clone());
        let total = cluster
            .wait_for_result(&job)
            .await
            .map(|result| get_total(&result));
        let case = (party_count, holder_count, stopped_count, loss);
        if total.is_ok_and(|total| total == party_count as i128) {
            cluster.start_parties(stopped);
            wait_until_complete(cluster).await;
            // The quorum now needs the returned parties, which may hold the earlier result.
            cluster.stop_parties(parameters.get_quorum_size()..party_count);
            assert_eq!(cluster.wait_for_total(&job).await as usize, party_count);
        } else {
            failures.push(case);
        }
        cluster.stop_parties(0..party_count);
    }
    assert_eq!(failures, []);
}

/// Leaves the results of a cluster of 4 parties only at party 0, and stops party 3.
pub fn strand_results(cluster: &Cluster) {
    cluster.stop_parties(1..4);
    for node in &mut cluster.lock_world().nodes[1..] {
        (node.blobs).retain(|name, _| !matches!(name, BlobName::Checkpoint(_)));
        (node.stored.records).retain(|key, _| key[0] != b'e');
    }
    cluster.start_parties(1..3);
}

#[tokio::test(start_paused = true)]
async fn a_job_stays_finished_while_its_result_is_computed_again() {
    let parameters = SharingParameters::new(4, 1).unwrap();
    let parameters = parameters.with_dealt_randomness().unwrap();
    let cluster = &Cluster::start_with_parameters(parameters, Default::default()).await;
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    cluster.wait_for_total(&job).await;
    sleep_seconds(5).await;
    let read_progress = async || {
        let (id, deadline) = (job.get_id(), cluster.get_deadline());
        let status = cluster.desk.get_status(&id, deadline).await.unwrap();
        (status.state, status.committed_layer, status.finished_at)
    };
    let expected = read_progress().await;
    assert_eq!(expected.0, JobState::Finished);
    strand_results(cluster);
    // A full disk keeps the new result from being committed.
    cluster.lock_world().nodes[2].is_disk_full = true;
    assert!(cluster.wait_for_result(&job).await.is_err());
    assert_eq!(read_progress().await, expected);
    cluster.lock_world().nodes[2].is_disk_full = false;
    assert_eq!(cluster.wait_for_total(&job).await, 4);
}

/// The number of layers depends on the randomness of the attempt.
#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_result_that_is_computed_again_keeps_its_committed_layer() {
    let parameters = SharingParameters::new(4, 1).unwrap();
    let parameters = parameters.with_dealt_randomness().unwrap();
    let cluster = &Cluster::start_with_parameters(parameters, Default::default()).await;
    let mut jobs = Vec::new();
    for index in 0..16 {
        let mut options = JobOptions {
            top: Some(200),
            ..JobOptions::default()
        };
        let rows = String::from_iter((0..3000).map(|row| format!("C{row}\n")));
        let list = format!("counterparty_id\n{rows}");
        let list = options.parse_list("list", list.as_bytes()).unwrap();
        let parameters = options.build_report(format!("job-{index}").parse().unwrap(), list);
        let job = cluster.create_job(&parameters.unwrap()).await.unwrap();
        for bank in &cluster.banks {
            let amounts = Vec::from_iter(0..3000_i64);
            let submission = bank.submit_input(&job, amounts, false, cluster.get_deadline());
            submission.await.unwrap();
        }
        jobs.push(job);
    }
    let read_layers = async || {
        let mut layers = Vec::new();
        for job in &jobs {
            cluster.wait_for_result(job).await.unwrap();
            let (id, deadline) = (job.get_id(), cluster.get_deadline());
            let status = cluster.desk.get_status(&id, deadline).await.unwrap();
            layers.push(status.committed_layer);
        }
        layers
    };
    let earlier = read_layers().await;
    strand_results(cluster);
    read_layers().await;
    sleep_seconds(5).await;
    cluster.stop_parties(0..3);
    cluster.start_parties(0..3);
    let later = read_layers().await;
    assert!(
        earlier
            .iter()
            .zip(&later)
            .all(|(earlier, later)| earlier <= later),
        "committed_layer has fallen from {earlier:?} to {later:?}"
    );
}
