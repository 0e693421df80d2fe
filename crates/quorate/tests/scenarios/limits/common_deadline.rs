//! Many jobs of many banks reach one deadline.

use std::time::Duration;

use quorate_client::{Job, JobParameters, JobState};
use quorate_math::SharingParameters;
use quorate_protocol::directory::DirectoryConfig;
use quorate_protocol::message::Message;
use quorate_types::roster::Roster;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tokio::task::JoinSet;

use crate::cluster::{Cluster, JOB_DEADLINE, build_parameters, sleep_seconds};

const BANK_COUNT: usize = 500;
const JOB_COUNT: usize = 60;
/// The window of 8,192 registers, its last job, and the first job in the order.
const MAX_VOTE_COUNT: usize = 8192 + 2 * (BANK_COUNT + 1);

async fn start_cluster() -> Cluster {
    let (parameters, random) = (
        SharingParameters::new(4, 1).unwrap(),
        &mut ChaCha20Rng::seed_from_u64(0),
    );
    let (roster, identities) = Roster::generate_with_banks(parameters, BANK_COUNT, random);
    Cluster::start_roster(roster, identities, DirectoryConfig::default()).await
}

async fn create_jobs(cluster: &Cluster, prefix: &str, count: usize, delay: Duration) -> Vec<Job> {
    let mut creations = JoinSet::new();
    for index in 0..count {
        let (desk, deadline) = (cluster.desk.clone(), cluster.get_deadline());
        let parameters = JobParameters {
            deadline: delay,
            ..build_parameters(&format!("{prefix}-{index}"))
        };
        creations.spawn(async move { desk.create_job(&parameters, deadline).await.unwrap() });
    }
    creations.join_all().await
}

fn count_records(cluster: &Cluster, party: usize) -> usize {
    cluster.lock_world().nodes[party].stored.records.len()
}

/// Lets `JOB_DEADLINE` pass while no register can be decided, and returns the number of new votes at party 0.
async fn count_undecided_votes(cluster: &Cluster) -> usize {
    sleep_seconds(JOB_DEADLINE.as_secs() - 1).await;
    let record_count = count_records(cluster, 0);
    let is_dropped = |_, _, message: &Message| matches!(message, Message::Register(_));
    cluster.run_with_drops(is_dropped, sleep_seconds(2)).await;
    count_records(cluster, 0) - record_count
}

async fn assert_jobs_failed(cluster: &Cluster, jobs: &[Job]) {
    for job in jobs {
        let id = job.get_id();
        let status = cluster.desk.get_status(&id, cluster.get_deadline()).await;
        assert_eq!(status.unwrap().state, JobState::Failed, "id={id}");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn jobs_with_one_deadline_wait_for_a_window_of_registers_and_all_close() {
    let cluster = &start_cluster().await;
    let jobs = create_jobs(cluster, "job", JOB_COUNT, JOB_DEADLINE).await;
    let vote_count = count_undecided_votes(cluster).await;
    assert!(
        (MAX_VOTE_COUNT / 2..=MAX_VOTE_COUNT).contains(&vote_count),
        "vote_count={vote_count}"
    );
    sleep_seconds(5).await;
    assert_jobs_failed(cluster, &jobs).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_bare_quorum_closes_the_waiting_jobs_after_a_restart_with_a_full_window() {
    let cluster = &start_cluster().await;
    // The first jobs by ID have the later deadline, so a restarted party fills its window with other jobs.
    let (late_jobs, early_jobs) = tokio::join!(
        create_jobs(cluster, "a", 20, JOB_DEADLINE + Duration::from_millis(300)),
        create_jobs(cluster, "b", 20, JOB_DEADLINE),
    );
    count_undecided_votes(cluster).await;
    cluster.stop_parties([2, 3]);
    sleep_seconds(1).await;
    cluster.start_parties([2]);
    sleep_seconds(10).await;
    assert_jobs_failed(cluster, &[early_jobs, late_jobs].concat()).await;
}
