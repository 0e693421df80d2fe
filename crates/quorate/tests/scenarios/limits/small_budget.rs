//! One party has a much smaller memory budget than the others.

use std::time::Duration;

use quorate_client::{JobParameters, ReportOptions};
use quorate_files::{Counterparty, CounterpartyList};
use quorate_protocol::message::Message;
use tokio::task::JoinSet;

use super::large_payloads::start_cluster;
use crate::cluster::{Cluster, build_parameters, get_total, sleep_seconds};

const JOB_COUNT: usize = 16;

/// Restarts the parties with `indices` with `budget_bytes`.
pub async fn set_budget(cluster: &Cluster, indices: std::ops::Range<usize>, budget_bytes: usize) {
    cluster.stop_parties(indices.clone());
    for node in &mut cluster.lock_world().nodes[indices.clone()] {
        node.config.engine.memory_budget_bytes = budget_bytes;
    }
    cluster.start_parties(indices);
    let readiness = (cluster.desk).wait_until_parties_ready(4, cluster.get_deadline());
    readiness.await.unwrap();
}

/// Returns the time from the last submissions, before which `stopped_parties` stop, to the last result.
async fn measure_jobs(cluster: &Cluster, name: &str, stopped_parties: &[usize]) -> Duration {
    let mut jobs = Vec::new();
    for index in 0..JOB_COUNT {
        let mut parameters = build_parameters(&format!("{name}-{index}"));
        parameters.deadline = Duration::from_secs(3600);
        let job = cluster.create_job(&parameters).await.unwrap();
        cluster.submit_inputs(&job, 1..4, 1).await;
        jobs.push(job);
    }
    cluster.stop_parties(stopped_parties.iter().copied());
    sleep_seconds(1).await;
    let (started_at, mut totals) = (tokio::time::Instant::now(), JoinSet::new());
    for job in jobs {
        let (bank, desk) = (cluster.banks[0].clone(), cluster.desk.clone());
        let deadline = cluster.get_deadline();
        totals.spawn(async move {
            let submission = bank.submit_input(&job, vec![1, -1, 0], false, deadline);
            submission.await.unwrap();
            get_total(&desk.get_result(&job, true, deadline).await.unwrap())
        });
    }
    assert_eq!(totals.join_all().await, [4; JOB_COUNT]);
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "exceeds 3 times the reference")]
#[ignore = "second tier"]
async fn a_quorum_that_needs_a_party_with_a_small_budget_stays_within_three_times_the_job_time() {
    for is_dealt in [false, true] {
        let cluster = start_cluster(is_dealt).await;
        set_budget(&cluster, 3..4, 1).await;
        let reference = measure_jobs(&cluster, "reference", &[]).await;
        let duration = measure_jobs(&cluster, "fault", &[1]).await;
        assert!(
            duration <= 3 * reference,
            "is_dealt={is_dealt}: {duration:?} exceeds 3 times the reference of {reference:?}"
        );
    }
}

fn build_report(name: &str, row_count: usize) -> JobParameters {
    let counterparties = (0..row_count).map(|index| Counterparty {
        id: format!("C{index}"),
        name: String::new(),
        group_id: None,
    });
    let list = CounterpartyList::new(counterparties.collect()).unwrap();
    JobParameters {
        deadline: Duration::from_secs(3600),
        ..JobParameters::new_report(name.parse().unwrap(), list, &ReportOptions::default()).unwrap()
    }
}

/// Like [`measure_jobs`], with reports that rank their rows, and so have a preparation and many layers.
async fn measure_ranking_jobs(
    cluster: &Cluster,
    name: &str,
    stopped_parties: &[usize],
) -> Duration {
    const ROW_COUNT: usize = 500;
    let mut jobs = Vec::new();
    for index in 0..JOB_COUNT {
        let parameters = build_report(&format!("{name}-{index}"), ROW_COUNT);
        let job = cluster.create_job(&parameters).await.unwrap();
        for bank in &cluster.banks[1..4] {
            let deadline = cluster.get_deadline();
            let submission = bank.submit_input(&job, vec![1; ROW_COUNT], false, deadline);
            submission.await.unwrap();
        }
        jobs.push(job);
    }
    cluster.stop_parties(stopped_parties.iter().copied());
    sleep_seconds(1).await;
    let (started_at, mut results) = (tokio::time::Instant::now(), JoinSet::new());
    for job in jobs {
        let (bank, desk) = (cluster.banks[0].clone(), cluster.desk.clone());
        let deadline = cluster.get_deadline();
        results.spawn(async move {
            let submission = bank.submit_input(&job, vec![1; ROW_COUNT], false, deadline);
            submission.await.unwrap();
            desk.get_result(&job, true, deadline).await.unwrap();
        });
    }
    results.join_all().await;
    started_at.elapsed()
}

/// A known issue. With PRSS, the jobs of [`measure_jobs`] are too short to show it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "exceeds 3 times the reference")]
#[ignore = "second tier"]
async fn rankings_with_prss_stay_within_three_times_the_job_time_despite_a_small_budget() {
    let cluster = start_cluster(false).await;
    set_budget(&cluster, 3..4, 1).await;
    let reference = measure_ranking_jobs(&cluster, "reference", &[]).await;
    let duration = measure_ranking_jobs(&cluster, "fault", &[1]).await;
    assert!(
        duration <= JOB_COUNT as u32 * reference,
        "{duration:?} is longer than running the jobs one by one, with a reference of {reference:?}"
    );
    assert!(
        duration <= 3 * reference,
        "{duration:?} exceeds 3 times the reference of {reference:?}"
    );
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn uploads_that_fill_the_heap_displace_preparations_and_every_job_still_ends() {
    const ROW_COUNT: usize = 2_000;
    for is_dealt in [false, true] {
        let cluster = &start_cluster(is_dealt).await;
        let mut jobs = Vec::new();
        for index in 0..4 {
            let parameters = build_report(&format!("job-{index}"), ROW_COUNT);
            jobs.push(cluster.create_job(&parameters).await.unwrap());
        }
        let measure_budget = async |heap_bytes| {
            for node in &mut cluster.lock_world().nodes {
                node.party.as_mut().unwrap().set_heap_bytes(heap_bytes);
            }
            sleep_seconds(15).await;
            let world = cluster.lock_world();
            let party = world.nodes[0].party.as_ref().unwrap();
            party.get_statistics().engine.budgeted_bytes
        };
        let submit_input = async |job, bank: usize| {
            let (values, deadline) = (vec![1; ROW_COUNT], cluster.get_deadline());
            let submission = cluster.banks[bank].submit_input(job, values, false, deadline);
            submission.await.unwrap();
        };
        let prepared_bytes = measure_budget(0).await;
        assert_eq!(measure_budget(usize::MAX).await, prepared_bytes);
        submit_input(&jobs[0], 0).await;
        let displaced_bytes = measure_budget(usize::MAX).await;
        assert!(displaced_bytes < prepared_bytes, "is_dealt={is_dealt}");
        // The last job becomes due while its preparation is displaced.
        for bank in 0..4 {
            submit_input(&jobs[3], bank).await;
        }
        cluster.wait_for_result(&jobs[3]).await.unwrap();
        submit_input(&jobs[0], 1).await;
        let displaced_bytes = measure_budget(usize::MAX).await;
        assert!(
            measure_budget(0).await > displaced_bytes,
            "is_dealt={is_dealt}"
        );
        for (index, job) in jobs[..3].iter().enumerate() {
            for bank in 2 * usize::from(index == 0)..4 {
                submit_input(job, bank).await;
            }
            cluster.wait_for_result(job).await.unwrap();
        }
    }
}

/// A party that has not learned of a job keeps its bundles in memory, like one whose disk is slow.
#[tokio::test(start_paused = true)]
async fn uploads_that_wait_at_a_party_stay_within_its_budget() {
    const BUDGET_BYTES: usize = 1 << 20;
    const ROW_COUNT: usize = 20_000;
    let cluster = &start_cluster(false).await;
    set_budget(cluster, 3..4, BUDGET_BYTES).await;
    let is_held_back =
        |_, receiver, message: &Message| receiver == 3 && matches!(message, Message::Register(_));
    let submit_inputs = async {
        let mut submissions = JoinSet::new();
        let mut jobs = Vec::new();
        for index in 0..4 {
            let parameters = build_report(&format!("job-{index}"), ROW_COUNT);
            jobs.push(cluster.create_job(&parameters).await.unwrap());
        }
        let blob_count = cluster.count_blobs()[3];
        for (job, bank) in
            (jobs.iter()).flat_map(|job| cluster.banks[..3].iter().map(move |bank| (job, bank)))
        {
            let (job, bank, deadline) = (job.clone(), bank.clone(), cluster.get_deadline());
            submissions.spawn(async move {
                let submission = bank.submit_input(&job, vec![1; ROW_COUNT], false, deadline);
                submission.await.unwrap();
            });
        }
        submissions.join_all().await;
        sleep_seconds(1).await;
        assert_eq!(cluster.count_blobs()[3], blob_count);
    };
    cluster.run_with_drops(is_held_back, submit_inputs).await;
    let world = cluster.lock_world();
    let statistics = world.nodes[3].party.as_ref().unwrap().get_statistics();
    drop(world);
    let size_bytes = statistics.received_upload_bytes as usize;
    assert!(
        size_bytes <= BUDGET_BYTES,
        "received_upload_bytes={size_bytes} exceeds BUDGET_BYTES"
    );
}
