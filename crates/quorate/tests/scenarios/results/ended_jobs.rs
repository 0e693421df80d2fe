//! The status of an ended job does not change through repairs, wrong clocks or archiving.

use std::time::Duration;

use quorate_client::{Job, JobOptions, JobState, JobStatus, Policy, Series};
use quorate_component::storage::BlobName;
use quorate_engine::engine::list_snapshot_names;
use quorate_protocol::directory::DirectoryConfig;
use quorate_types::ids::PlanDigest;
use quorate_types::time::Timestamp;

use crate::amendments::{choose_parameters, restate_occurrence};
use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::completeness::wipe_each_disk;

const ARCHIVE_DELAY: Duration = Duration::from_secs(200);

async fn start_cluster(is_dealt: bool) -> Cluster {
    let config = DirectoryConfig {
        archive_delay: ARCHIVE_DELAY,
        ..DirectoryConfig::default()
    };
    Cluster::start_with_parameters(choose_parameters(is_dealt), config).await
}

async fn fetch_status(cluster: &Cluster, job: &Job) -> JobStatus {
    let (id, deadline) = (job.get_id(), cluster.get_deadline());
    cluster.desk.get_status(&id, deadline).await.unwrap()
}

/// Returns a finished and a cancelled job.
async fn create_ended_jobs(cluster: &Cluster) -> [Job; 2] {
    let finished = cluster.create_job(&build_parameters("a")).await.unwrap();
    cluster.submit_inputs(&finished, 0..4, 1).await;
    cluster.wait_for_total(&finished).await;
    let cancelled = cluster.create_job(&build_parameters("b")).await.unwrap();
    let (id, deadline) = (cancelled.get_id(), cluster.get_deadline());
    cluster.desk.cancel_job(&id, deadline).await.unwrap();
    sleep_seconds(1).await;
    [finished, cancelled]
}

async fn fetch_end_times(cluster: &Cluster, jobs: &[Job; 2]) -> [Timestamp; 2] {
    let first = fetch_status(cluster, &jobs[0]).await;
    let second = fetch_status(cluster, &jobs[1]).await;
    [first, second].map(|status| status.finished_at.unwrap())
}

/// Checks that `jobs` have the `expected` end times, up to the differences between the parties.
async fn check_end_times(cluster: &Cluster, jobs: &[Job; 2], expected: [Timestamp; 2]) {
    for (delay, archived_count) in [(Duration::ZERO, 0), (2 * ARCHIVE_DELAY, 2)] {
        tokio::time::sleep(delay).await;
        assert_eq!(cluster.count_archived_jobs(), [archived_count; 4]);
        let times = fetch_end_times(cluster, jobs).await;
        for (time, expected) in times.into_iter().zip(expected) {
            let error = (time - expected).max(expected - time);
            assert!(error < Duration::from_millis(500), "{error:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn replacing_every_disk_keeps_the_end_times() {
    for is_dealt in [false, true] {
        let cluster = &start_cluster(is_dealt).await;
        let jobs = create_ended_jobs(cluster).await;
        let expected = fetch_end_times(cluster, &jobs).await;
        sleep_seconds(10).await;
        wipe_each_disk(cluster).await;
        check_end_times(cluster, &jobs, expected).await;
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unconfirmed_clock_sets_no_end_time() {
    let cluster = &start_cluster(false).await;
    let jobs = create_ended_jobs(cluster).await;
    let expected = fetch_end_times(cluster, &jobs).await;
    cluster.stop_parties(2..4);
    cluster.lock_world().wipe_disk(0);
    sleep_seconds(20).await;
    cluster.start_parties([0]);
    {
        let mut world = cluster.lock_world();
        let (now, party) = (world.now, world.nodes[0].party.as_mut().unwrap());
        party.set_wall_time(now, Timestamp(now.0 - 86_400_000_000));
    }
    sleep_seconds(5).await;
    cluster.start_parties(2..4);
    sleep_seconds(5).await;
    check_end_times(cluster, &jobs, expected).await;
}

#[tokio::test(start_paused = true)]
async fn a_finished_set_has_the_layers_of_its_deepest_report() {
    let cluster = &start_cluster(false).await;
    let reports =
        "[[report]]\nname = 'all'\ntop = 3\n[[report]]\nname = 'parents'\ngroup_by = 'parent'\n";
    let mut options = JobOptions {
        reports: Some(reports.to_owned()),
        ..JobOptions::default()
    };
    let rows = String::from_iter((0..100).map(|index| format!("C{index},P{}\n", index % 2)));
    let list = format!("counterparty_id,parent\n{rows}");
    let list = options.parse_list("list", list.as_bytes()).unwrap();
    let parameters = options.build_report("set".parse().unwrap(), list).unwrap();
    let job = cluster.create_job(&parameters).await.unwrap();
    for bank in &cluster.banks {
        let deadline = cluster.get_deadline();
        let outcome = bank.submit_input(&job, vec![1; 100], false, deadline).await;
        outcome.unwrap();
    }
    sleep_seconds(20).await;
    let status = fetch_status(cluster, &job).await;
    assert_eq!(status.state, JobState::Finished);
    let expected = status.committed_layer;
    // Each party fetches the result of one report again, after all others.
    for report in 0..2 {
        let plan = PlanDigest(status.plan_digest.as_ref().unwrap().parse().unwrap());
        let names = list_snapshot_names(plan.derive_report(Some(report)));
        for index in 0..4 {
            cluster.stop_parties([index]);
            for name in names.map(BlobName::Checkpoint) {
                cluster.lock_world().nodes[index].blobs.remove(&name);
            }
            cluster.start_parties([index]);
            sleep_seconds(10).await;
        }
        assert_eq!(fetch_status(cluster, &job).await.committed_layer, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn archiving_adds_no_absent_bank_to_a_restatement() {
    let mut cluster = Cluster::start_default().await;
    let policy = Policy {
        restatement_window_seconds: 30,
        ..Policy::new_for_local_cluster()
    };
    (0..4).for_each(|bank| cluster.set_policy(bank, policy.clone()));
    let (cluster, period) = (&cluster, Duration::from_secs(3600));
    let mut parameters = build_parameters("hourly");
    parameters.min_bank_count = Some(3);
    parameters.series = Some(Series::new(period, period).with_start_at_creation());
    let source = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&source, 0..3, 1).await;
    cluster.wait_for_total(&source).await;
    let job = restate_occurrence(cluster, "hourly@1", "fix").await;
    let job = job.unwrap().with_restatement_consent(true);
    cluster.submit_input(&job, 0, 9).await.unwrap();
    assert_eq!(cluster.wait_for_total(&job).await, 11);
    for (seconds, archived_count) in [(0, 0), (120, 1)] {
        sleep_seconds(seconds).await;
        assert_eq!(cluster.count_archived_jobs(), [archived_count; 4]);
        assert_eq!(fetch_status(cluster, &job).await.absent_banks, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unconfirmed_slow_clock_does_not_void_a_decided_end_time() {
    let cluster = &start_cluster(false).await;
    let job = cluster.create_job(&build_parameters("a")).await.unwrap();
    cluster.stop_parties([0]);
    let (id, deadline) = (job.get_id(), cluster.get_deadline());
    cluster.desk.cancel_job(&id, deadline).await.unwrap();
    let expected = fetch_status(cluster, &job).await.finished_at;
    sleep_seconds(10).await;
    cluster.start_parties([0]);
    sleep_seconds(10).await;
    cluster.stop_parties(0..4);
    cluster.start_parties([0]);
    {
        let mut world = cluster.lock_world();
        let (now, party) = (world.now, world.nodes[0].party.as_mut().unwrap());
        party.set_wall_time(now, Timestamp(now.0 - 86_400_000_000));
    }
    assert!(expected.is_some());
    assert_eq!(fetch_status(cluster, &job).await.finished_at, expected);
}
