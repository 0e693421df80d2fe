//! What members can do with a job whose list, input or table no party holds.

use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::specification::get_table_id;
use quorate_circuit::Program;
use quorate_client::{Job, JobOptions, JobParameters, JobState, ResultCursor};
use quorate_component::storage::BlobName;

use super::{run_job, start_archiving_cluster};
use crate::amendments::{REPORTS, submit_input};
use crate::cluster::{Cluster, build_parameters, get_refusal, sleep_seconds};

async fn create_open_job(cluster: &Cluster) -> (JobParameters, Job) {
    let mut parameters = build_parameters("daily");
    parameters.deadline *= 100;
    let job = cluster.create_job(&parameters).await.unwrap();
    sleep_seconds(1).await;
    (parameters, job)
}

/// Deletes the blobs for which `is_lost` holds from every disk, and waits for the proof of their loss.
pub(super) async fn lose_blobs(cluster: &Cluster, is_lost: impl Fn(&BlobName) -> bool) {
    sleep_seconds(1).await;
    cluster.stop_parties(0..4);
    for node in &mut cluster.lock_world().nodes {
        node.blobs.retain(|name, _| !is_lost(name));
    }
    cluster.start_parties(0..4);
    sleep_seconds(30).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_submission_restores_a_lost_input() {
    for is_dealt in [false, true] {
        let cluster = &start_archiving_cluster(is_dealt, 60).await;
        let (_, job) = create_open_job(cluster).await;
        let initial_blobs = cluster.lock_world().nodes[0].blobs.clone();
        cluster.submit_input(&job, 0, 5).await.unwrap();
        lose_blobs(cluster, |name| !initial_blobs.contains_key(name)).await;
        let refusal = get_refusal(cluster.submit_input(&job, 0, 6).await);
        assert_eq!(refusal, Refusal::AlreadySubmitted(job.get_id()));
        cluster.submit_input(&job, 0, 5).await.unwrap();
        cluster.submit_inputs(&job, 1..4, 1).await;
        assert_eq!(cluster.wait_for_total(&job).await, 8);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_list_is_an_error_until_the_creation_is_repeated() {
    let cluster = &start_archiving_cluster(false, 60).await;
    let (parameters, job) = create_open_job(cluster).await;
    let list = job.instance.get_specification().counterparties.unwrap();
    lose_blobs(cluster, |name| *name == BlobName::Content(list.digest)).await;
    let id = job.get_id();
    let get_job = async || cluster.banks[0].get_job(&id, cluster.get_deadline()).await;
    assert_eq!(get_refusal(get_job().await), Refusal::ContentMissing);
    cluster.create_job(&parameters).await.unwrap();
    get_job().await.unwrap();
}

/// Returns `set` or `set@1` with the name of the table of its report `parents`.
async fn create_set(cluster: &Cluster, is_series: bool) -> (JobParameters, Job, BlobName) {
    let mut options = JobOptions {
        top: Some(3),
        // A failed job is archived only after its deadline.
        deadline: Some(Duration::from_secs(100)),
        every: is_series.then_some(Duration::from_secs(3600)),
        reports: Some(REPORTS.to_owned()),
        ..JobOptions::default()
    };
    let list = options.parse_list("list", b"counterparty_id,parent\nC1,P\nC2,P\nC3,Q\nC4,R\n");
    let parameters = (options.build_report("set".parse().unwrap(), list.unwrap())).unwrap();
    let job = cluster.create_job(&parameters).await.unwrap();
    let Program::ReportSet(set) = &*job.program else {
        panic!("the program is not a report set");
    };
    let report = set.reports.iter().find(|report| report.name == "parents");
    let table = BlobName::Content(get_table_id(report.unwrap()).digest);
    (parameters, job, table)
}

async fn submit_set_inputs(cluster: &Cluster, job: &Job) {
    for bank in 0..4 {
        submit_input(cluster, job, bank, 1).await.unwrap();
    }
}

async fn start_set(cluster: &Cluster) -> (JobParameters, Job, BlobName) {
    let set = create_set(cluster, true).await;
    submit_set_inputs(cluster, &set.1).await;
    set
}

async fn finish_set(cluster: &Cluster) -> (JobParameters, Job, BlobName) {
    let set = start_set(cluster).await;
    sleep_seconds(10).await;
    set
}

pub(super) fn get_program_name(job: &Job) -> BlobName {
    BlobName::Content(job.instance.get_specification().program.digest)
}

async fn assert_finished(cluster: &Cluster, id: &JobId) {
    let status = cluster.desk.get_status(id, cluster.get_deadline()).await;
    let status = status.unwrap();
    assert_eq!(status.state, JobState::Finished);
    assert!(status.has_quorum && status.finished_at.is_some());
}

async fn fetch_report(cluster: &Cluster, id: &JobId, name: &str) -> Vec<u8> {
    let result = (cluster.desk).get_named_result(id, Some(name), true, cluster.get_deadline());
    result.await.unwrap().output.to_vec()
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_finished_set_keeps_its_status_after_a_table_is_lost() {
    for (is_dealt, is_table) in [(false, true), (true, true), (false, false), (true, false)] {
        let cluster = &start_archiving_cluster(is_dealt, 3600).await;
        let (parameters, job, table) = finish_set(cluster).await;
        let id = job.get_id();
        let expected = fetch_report(cluster, &id, "parents").await;
        let lost_blob = if is_table {
            table
        } else {
            get_program_name(&job)
        };
        lose_blobs(cluster, |name| *name == lost_blob).await;
        assert_finished(cluster, &id).await;
        let last_id =
            (cluster.desk).find_last_finished(&parameters.id, None, cluster.get_deadline());
        assert_eq!(last_id.await.unwrap(), id);

        cluster.create_job(&parameters).await.unwrap();
        assert_eq!(fetch_report(cluster, &id, "parents").await, expected);
        assert_finished(cluster, &id).await;
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_finished_job_keeps_its_status_while_only_a_stopped_party_has_its_program() {
    for is_dealt in [false, true] {
        let cluster = &start_archiving_cluster(is_dealt, 3600).await;
        let job = run_job(cluster, "daily").await;
        sleep_seconds(1).await;
        cluster.stop_parties(0..4);
        for node in &mut cluster.lock_world().nodes[..3] {
            node.blobs.remove(&get_program_name(&job)).unwrap();
        }
        cluster.start_parties(0..3);
        sleep_seconds(30).await;
        assert_finished(cluster, &job.get_id()).await;
        cluster.start_parties(3..4);
        assert_eq!(cluster.wait_for_total(&job).await, 4);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_continues_after_a_report_whose_table_is_lost() {
    let cluster = &start_archiving_cluster(false, 3600).await;
    let (_, job, table) = finish_set(cluster).await;
    lose_blobs(cluster, |name| *name == table).await;
    let mut cursor = ResultCursor::new(job.get_id(), None);
    let mut get_next = async || {
        let outcome = (cluster.desk).wait_for_next_result(&mut cursor, Duration::from_secs(10));
        outcome.await.unwrap().unwrap()
    };
    assert_eq!(get_next().await.unwrap().get_report_name(), Some("all"));
    let failed = get_next().await.unwrap_err();
    assert_eq!(failed.report.as_deref(), Some("parents"));
    assert_eq!(failed.failure, Refusal::ContentMissing.to_string());
}

async fn lose_program_now(cluster: &Cluster, job: &Job) {
    cluster.stop_parties(0..4);
    for node in &mut cluster.lock_world().nodes {
        node.blobs.remove(&get_program_name(job)).unwrap();
    }
    cluster.start_parties(0..4);
    sleep_seconds(120).await;
}

async fn fetch_state(cluster: &Cluster, id: &JobId) -> JobState {
    let status = cluster.desk.get_status(id, cluster.get_deadline()).await;
    let status = status.unwrap();
    assert!(status.has_quorum, "the set has no outcome");
    status.state
}

#[tokio::test(start_paused = true)]
async fn a_set_that_loses_its_program_before_its_end_time_is_decided_ends() {
    // At first, the parties have not recorded that these are all results.
    for (delay, min_state) in [
        (Duration::ZERO, JobState::Failed),
        (Duration::from_millis(500), JobState::Finished),
    ] {
        let cluster = &start_archiving_cluster(false, 3600).await;
        let (_, job, _) = start_set(cluster).await;
        let id = job.get_id();
        for name in ["all", "parents"] {
            fetch_report(cluster, &id, name).await;
        }
        tokio::time::sleep(delay).await;
        lose_program_now(cluster, &job).await;
        assert!(fetch_state(cluster, &id).await >= min_state);
        cluster.stop_parties(0..4);
    }
}

/// The report `parents` lacks its table, and either fails for that or still waits for a party that may have it.
#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_set_that_loses_its_program_with_some_results_fails_and_keeps_them() {
    for (is_dealt, has_failed_report) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let cluster = &start_archiving_cluster(is_dealt, 10).await;
        let (parameters, job, table) = create_set(cluster, false).await;
        let id = job.get_id();
        lose_blobs(cluster, |name| *name == table).await;
        if !has_failed_report {
            cluster.stop_parties(0..4);
            cluster.start_parties(0..3);
        }
        submit_set_inputs(cluster, &job).await;
        let expected = fetch_report(cluster, &id, "all").await;
        sleep_seconds(6).await;
        let status = cluster.desk.get_status(&id, cluster.get_deadline()).await;
        assert_eq!(status.unwrap().state == JobState::Failed, has_failed_report);
        if !has_failed_report {
            cluster.start_parties(3..4);
        }

        lose_program_now(cluster, &job).await;
        assert_eq!(fetch_state(cluster, &id).await, JobState::Failed);
        cluster.create_job(&parameters).await.unwrap();
        for _ in 0..2 {
            assert_eq!(fetch_report(cluster, &id, "all").await, expected);
            assert_eq!(fetch_state(cluster, &id).await, JobState::Failed);
            sleep_seconds(60).await;
        }
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn an_archived_set_without_its_results_has_its_layers_and_a_report_says_that_it_lacks_them() {
    let cluster = &start_archiving_cluster(false, 1).await;
    let (_, job, _) = create_set(cluster, false).await;
    submit_set_inputs(cluster, &job).await;
    fetch_report(cluster, &job.get_id(), "all").await;
    sleep_seconds(1).await;
    let (id, desk) = (job.get_id(), &cluster.desk);
    let expected = desk.get_status(&id, cluster.get_deadline()).await.unwrap();
    sleep_seconds(30).await;
    assert!(cluster.count_archived_jobs()[0] > 0);
    lose_blobs(cluster, |name| {
        matches!(name, BlobName::Result(_) | BlobName::Checkpoint(_))
    })
    .await;
    let status = desk.get_status(&id, cluster.get_deadline()).await.unwrap();
    assert!(status.has_quorum && status.committed_layer > 0);
    assert_eq!(status.committed_layer, expected.committed_layer);
    let report_id = id.with_report(Some(0));
    let status = desk
        .get_status(&report_id, cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(
        (status.state, status.has_quorum),
        (JobState::Finished, false)
    );
}
