//! Recurring jobs: opening on time, carrying inputs forward, and ending.

use std::time::Duration;

use quorate_client::{ClientError, Job, JobState, Series};
use quorate_protocol::directory::{Closing, DirectoryConfig, JobFailure, Refusal};

use crate::cluster::{Cluster, build_parameters, get_refusal, get_total, sleep_seconds};

const PERIOD: Duration = Duration::from_secs(10);

async fn create_series(cluster: &Cluster, max_input_age: Duration) -> Job {
    let mut parameters = build_parameters("hourly");
    parameters.deadline = PERIOD / 2;
    parameters.min_bank_count = Some(3);
    parameters.series = Some(Series {
        period: PERIOD,
        max_input_age,
    });
    cluster.create_job(&parameters).await.unwrap()
}

/// Waits until `occurrence` opens, and returns it as a bank finds it by the name of the series.
async fn wait_for_occurrence(cluster: &Cluster, series: &Job, occurrence: u32) -> Job {
    let expected = series.with_occurrence(occurrence).unwrap();
    let now = cluster.lock_world().now;
    tokio::time::sleep(expected.instance.get_opening_time() - now).await;
    let id = series.get_id().with_occurrence(None);
    let job = cluster.banks[0]
        .get_job(&id, cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(job.get_id(), expected.get_id());
    job
}

#[tokio::test(start_paused = true)]
async fn a_late_banks_input_is_carried_forward_until_its_maximum_age() {
    let cluster = Cluster::start_default().await;
    let series = create_series(&cluster, 2 * PERIOD).await;
    cluster.submit_input(&series, 3, 100).await.unwrap();
    let early = series.with_occurrence(2).unwrap();
    assert_eq!(
        get_refusal(cluster.submit_input(&early, 0, 1).await),
        Refusal::NotOpen(early.get_id())
    );
    for (occurrence, expected_total, stale_count, absent_count) in [
        (1, 103, 0, 0),
        (2, 106, 1, 0),
        (3, 109, 1, 0),
        (4, 12, 0, 1),
    ] {
        let job = wait_for_occurrence(&cluster, &series, occurrence).await;
        cluster.submit_inputs(&job, 0..3, occurrence.into()).await;
        let result = cluster.wait_for_result(&job).await.unwrap();
        assert_eq!(
            (
                get_total(&result),
                result.stale_banks.len(),
                result.absent_banks.len()
            ),
            (expected_total, stale_count, absent_count)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn by_default_no_report_of_a_series_omits_a_bank() {
    let cluster = Cluster::start_default().await;
    let mut parameters = build_parameters("hourly");
    parameters.set_period(PERIOD, Some(PERIOD));
    let series = cluster.create_job(&parameters).await.unwrap();
    // The last bank has not joined, is fresh, is stale, has expired, and is fresh again.
    for (occurrence, fresh_count, expected_total) in [
        (1, 3, None),
        (2, 4, Some(4)),
        (3, 3, Some(4)),
        (4, 3, None),
        (5, 4, Some(4)),
    ] {
        let job = wait_for_occurrence(&cluster, &series, occurrence).await;
        cluster.submit_inputs(&job, 0..fresh_count, 1).await;
        let total = match cluster.wait_for_result(&job).await {
            Err(ClientError::JobFailed(_, JobFailure::TooFewBanks { count: 3, .. })) => None,
            outcome => Some(get_total(&outcome.unwrap())),
        };
        assert_eq!(total, expected_total, "occurrence {occurrence}");
    }
}

#[tokio::test(start_paused = true)]
async fn carried_inputs_do_not_count_as_fresh_and_pass_through_failed_occurrences() {
    let cluster = Cluster::start_default().await;
    let series = create_series(&cluster, 100 * PERIOD).await;
    cluster.submit_inputs(&series, 0..4, 100).await;
    let second = wait_for_occurrence(&cluster, &series, 2).await;
    cluster.submit_inputs(&second, 2..4, 10).await;
    let outcome = cluster.wait_for_result(&second).await;
    assert!(matches!(
        outcome,
        Err(ClientError::JobFailed(
            _,
            JobFailure::TooFewFreshInputs { count: 2, .. }
        ))
    ));
    cluster.stop_parties(0..4);
    sleep_seconds(50).await;
    cluster.start_parties(0..3);
    let job = wait_for_occurrence(&cluster, &series, 8).await;
    cluster.submit_inputs(&job, 0..3, 1).await;
    let result = cluster.wait_for_result(&job).await.unwrap();
    assert_eq!(
        (get_total(&result), result.stale_banks),
        (13, vec!["bank-04".to_owned()])
    );
}

#[tokio::test(start_paused = true)]
async fn a_series_stays_flat_through_restarts_lost_disks_and_key_rotation() {
    let config = DirectoryConfig {
        retention: PERIOD / 2,
        key_rotation_period: Some(4 * PERIOD),
    };
    let cluster = Cluster::start_with(4, 1, config).await;
    let series = create_series(&cluster, 100 * PERIOD).await;
    cluster.submit_input(&series, 3, 1000).await.unwrap();
    let mut key_epochs = Vec::new();
    for occurrence in 1..=24 {
        let job = wait_for_occurrence(&cluster, &series, occurrence).await;
        let party = occurrence as usize / 2 % 4;
        match occurrence % 6 {
            0 => cluster.lock_world().wipe_disk(party),
            2 | 4 => cluster.stop_parties([party]),
            _ => {}
        }
        cluster.submit_inputs(&job, 0..3, occurrence.into()).await;
        let result = cluster.wait_for_result(&job).await.unwrap();
        assert_eq!(get_total(&result), 1000 + 3 * i128::from(occurrence));
        if let Closing::Run { key_epoch } = result.certificate.plan.closing {
            key_epochs.push(key_epoch);
        }
        cluster.start_parties((occurrence % 2 == 0).then_some(party));
        assert!(
            cluster.count_blobs().iter().all(|&count| count < 50),
            "{:?}",
            cluster.count_blobs()
        );
    }
    key_epochs.dedup();
    assert!(key_epochs.len() >= 6, "{key_epochs:?}");
    assert_eq!(
        get_refusal(cluster.wait_for_result(&series).await),
        Refusal::DeletedJob(series.get_id())
    );
}

#[tokio::test(start_paused = true)]
async fn cancelling_an_occurrence_skips_it_and_cancelling_the_series_ends_it() {
    let config = DirectoryConfig {
        retention: 4 * PERIOD,
        ..DirectoryConfig::default()
    };
    let cluster = Cluster::start_with(4, 1, config).await;
    let series = create_series(&cluster, PERIOD).await;
    let id = series.get_id().with_occurrence(None);
    cluster
        .desk
        .cancel_job(&series.get_id(), cluster.get_deadline())
        .await
        .unwrap();
    let second = wait_for_occurrence(&cluster, &series, 2).await;
    cluster.submit_inputs(&second, 0..4, 1).await;
    for _ in 0..2 {
        cluster
            .desk
            .cancel_job(&id, cluster.get_deadline())
            .await
            .unwrap();
    }
    assert_eq!(cluster.wait_for_total(&second).await, 4);
    let fourth = wait_for_occurrence(&cluster, &series, 4).await;
    assert_eq!(
        get_refusal(cluster.submit_input(&fourth, 0, 1).await),
        Refusal::UnknownJob(fourth.get_id())
    );
    let jobs = cluster
        .desk
        .list_jobs(cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(
        Vec::from_iter(jobs.iter().map(|job| job.state)),
        [JobState::Failed, JobState::Finished, JobState::Failed]
    );
    sleep_seconds(40).await;
    assert_eq!(
        get_refusal(cluster.desk.get_status(&id, cluster.get_deadline()).await),
        Refusal::DeletedJob(id)
    );
    assert_eq!(
        cluster
            .desk
            .list_jobs(cluster.get_deadline())
            .await
            .unwrap(),
        []
    );
}
