//! The repair of old results takes no memory, link or rank from a job that someone waits for.

use quorate_client::{Job, JobOptions};
use quorate_engine::engine::{Body, EngineConfig, Message as EngineMessage};
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_protocol::party::Party;
use quorate_protocol::results::{PartId, ResultMessage};
use quorate_types::ids::PlanDigest;

use super::{get_missing_count, start_archiving_cluster, wait_until_complete};
use crate::cluster::{Cluster, sleep_seconds};

const OLD_JOB_COUNT: usize = 6;

/// Runs a report that needs a preparation, and returns it with its plan.
async fn run_top_job(cluster: &Cluster, name: &str) -> (Job, PlanDigest) {
    let mut options = JobOptions {
        top: Some(1),
        ..JobOptions::default()
    };
    let list = options
        .parse_list("list", b"counterparty_id\nC0\nC1\nC2\n")
        .unwrap();
    let parameters = options.build_report(name.parse().unwrap(), list).unwrap();
    let job = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    let plan = check_result(cluster, &job).await;
    (job, plan)
}

async fn check_result(cluster: &Cluster, job: &Job) -> PlanDigest {
    let result = cluster.wait_for_result(job).await.unwrap();
    assert_eq!(result.to_report().unwrap().rows[0].total_exposure, Some(4));
    result.certificate.plan.compute_digest()
}

/// Runs jobs while party 3 is down, and gives it room for one preparation and one request at a time.
/// Returns the jobs with their plans.
async fn run_old_jobs(cluster: &Cluster) -> Vec<(Job, PlanDigest)> {
    cluster.stop_parties([3]);
    let mut jobs = Vec::new();
    for index in 0..OLD_JOB_COUNT {
        jobs.push(run_top_job(cluster, &format!("old-{index}")).await);
    }
    sleep_seconds(15).await;
    cluster.lock_world().nodes[3].config.engine = EngineConfig {
        memory_budget_bytes: 1,
        catch_up_window_bytes: 1,
        ..EngineConfig::default()
    };
    jobs
}

fn is_result_of(message: &Message, jobs: &[(Job, PlanDigest)]) -> bool {
    matches!(message, Message::Engine(EngineMessage::Job { plan, body: Body::Snapshot, .. })
        | Message::Directory(DirectoryMessage::Results(ResultMessage::Piece(PartId { plan, .. }, ..)))
        if jobs.iter().any(|(_, other)| other == plan))
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_party_that_lacks_old_results_runs_a_new_job_on_a_bare_quorum() {
    for (is_dealt, archive_delay_seconds) in [(false, 1), (false, 3600), (true, 1), (true, 3600)] {
        let cluster = &start_archiving_cluster(is_dealt, archive_delay_seconds).await;
        let jobs = run_old_jobs(cluster).await;
        let run_new_job = async {
            cluster.start_parties([3]);
            sleep_seconds(10).await;
            let party = cluster.lock_world().nodes[3]
                .party
                .as_ref()
                .map(Party::get_statistics);
            assert_eq!(party.unwrap().engine.budgeted_bytes, 0);
            cluster.stop_parties([2]);
            run_top_job(cluster, "new").await;
            assert!(get_missing_count(cluster, 3).await >= OLD_JOB_COUNT);
        };
        let is_dropped = |_, _, message: &Message| is_result_of(message, &jobs);
        cluster.run_with_drops(is_dropped, run_new_job).await;
        cluster.start_parties([2]);
        sleep_seconds(30).await;
        wait_until_complete(cluster).await;
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_requested_result_is_fetched_before_older_and_newer_ones() {
    for is_dealt in [false, true] {
        let cluster = &start_archiving_cluster(is_dealt, 1).await;
        let mut jobs = run_old_jobs(cluster).await;
        let (job, _) = jobs.remove(OLD_JOB_COUNT / 2);
        let request_result = async {
            cluster.start_parties([3]);
            sleep_seconds(2).await;
            cluster.stop_parties([2]);
            check_result(cluster, &job).await;
        };
        let is_dropped = |_, _, message: &Message| is_result_of(message, &jobs);
        cluster.run_with_drops(is_dropped, request_result).await;
        cluster.stop_parties(0..4);
    }
}

/// The dropped snapshots stand for spare copies in a long queue, which make the requests' timeouts grow.
#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_requested_result_waits_for_no_timeout_of_an_earlier_request() {
    for (delay_seconds, index) in [
        (20, 0),
        (40, OLD_JOB_COUNT - 1),
        (70, OLD_JOB_COUNT - 1),
        (70, 2),
    ] {
        let cluster = &start_archiving_cluster(false, 1).await;
        let mut jobs = run_old_jobs(cluster).await;
        let wait_for_timeouts = async {
            cluster.start_parties([3]);
            sleep_seconds(delay_seconds).await;
        };
        let is_dropped = |_, _, message: &Message| is_result_of(message, &jobs);
        cluster.run_with_drops(is_dropped, wait_for_timeouts).await;
        let (job, _) = jobs.remove(index);
        cluster.stop_parties([2]);
        let started_at = tokio::time::Instant::now();
        let is_dropped = |_, _, message: &Message| is_result_of(message, &jobs);
        (cluster.run_with_drops(is_dropped, check_result(cluster, &job))).await;
        let seconds = started_at.elapsed().as_secs_f64();
        assert!(
            seconds < 2.0,
            "delay_seconds={delay_seconds}, seconds={seconds}"
        );
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_lost_answer_for_a_requested_result_costs_no_timeout_of_the_earlier_requests() {
    for (is_dealt, archive_delay_seconds) in [(false, 1), (false, 3600), (true, 3600)] {
        let cluster = &start_archiving_cluster(is_dealt, archive_delay_seconds).await;
        let mut jobs = run_old_jobs(cluster).await;
        let wait_for_timeouts = async {
            cluster.start_parties([3]);
            sleep_seconds(70).await;
        };
        let is_dropped = |_, _, message: &Message| is_result_of(message, &jobs);
        cluster.run_with_drops(is_dropped, wait_for_timeouts).await;
        let requested = [jobs.remove(2)];
        cluster.stop_parties([2]);
        let started_at = tokio::time::Instant::now();
        let is_dropped = |_, _, message: &Message| {
            is_result_of(message, &jobs)
                || (is_result_of(message, &requested) && started_at.elapsed().as_secs() < 1)
        };
        (cluster.run_with_drops(is_dropped, check_result(cluster, &requested[0].0))).await;
        let seconds = started_at.elapsed().as_secs_f64();
        assert!(seconds < 5.0, "is_dealt={is_dealt}, seconds={seconds}");
        cluster.stop_parties(0..4);
    }
}
