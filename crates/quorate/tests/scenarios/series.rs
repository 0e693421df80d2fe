//! Recurring jobs: opening on time, carrying inputs forward, and ending.

mod carry;
mod catch_up;
mod clocks;
mod ending;
mod export;
mod late_creation;
mod late_inputs;
mod skipping;

use std::time::Duration;

use quorate_api::plan::{Closing, JobFailure};
use quorate_api::refusal::Refusal;
use quorate_client::{ClientError, Job, JobParameters, JobState, Series, format_time};
use quorate_protocol::directory::DirectoryConfig;
use quorate_types::time::Timestamp;

use crate::cluster::{Cluster, build_parameters, get_refusal, get_total, sleep_seconds};

pub const PERIOD: Duration = Duration::from_secs(10);

async fn create_series(cluster: &Cluster, max_input_age: Duration) -> Job {
    let mut parameters = build_parameters("hourly");
    parameters.deadline = PERIOD / 2;
    parameters.min_bank_count = Some(3);
    parameters.series = Some(Series::new(PERIOD, max_input_age).with_start_at_creation());
    cluster.create_job(&parameters).await.unwrap()
}

/// Waits until `occurrence` opens, and returns it as a bank finds it by the name of the series.
pub async fn wait_for_occurrence(cluster: &Cluster, series: &Job, occurrence: u32) -> Job {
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
#[ignore = "second tier"]
async fn a_series_stays_flat_through_restarts_lost_disks_and_key_rotation() {
    let config = DirectoryConfig {
        retention: PERIOD / 2,
        key_rotation_period: Some(4 * PERIOD),
        ..DirectoryConfig::default()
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
        if let Closing::Run { key_epoch, .. } = result.certificate.plan.closing {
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
    let fourth = series.with_occurrence(4).unwrap();
    sleep_until(&cluster, fourth.instance.get_opening_time()).await;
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

#[tokio::test(start_paused = true)]
async fn inputs_of_cancelled_occurrences_are_not_carried_forward() {
    let config = DirectoryConfig {
        retention: PERIOD / 2,
        ..DirectoryConfig::default()
    };
    let cluster = Cluster::start_with(4, 1, config).await;
    let series = create_series(&cluster, 3 * PERIOD).await;
    cluster.submit_inputs(&series, 0..4, 100).await;
    for (cancelled, reported, expected_total) in [(2..4, 4, 103), (5..6, 6, 3)] {
        for occurrence in cancelled {
            let job = wait_for_occurrence(&cluster, &series, occurrence).await;
            cluster.submit_input(&job, 3, 5000).await.unwrap();
            let (id, deadline) = (job.get_id(), cluster.get_deadline());
            cluster.desk.cancel_job(&id, deadline).await.unwrap();
        }
        let job = wait_for_occurrence(&cluster, &series, reported).await;
        cluster.submit_inputs(&job, 0..3, 1).await;
        assert_eq!(cluster.wait_for_total(&job).await, expected_total);
    }
}

fn build_aligned_parameters(period: Duration) -> JobParameters {
    let mut parameters = build_parameters("hourly");
    parameters.set_period(period, None);
    parameters
}

async fn sleep_until(cluster: &Cluster, time: Timestamp) {
    let now = cluster.lock_world().now;
    tokio::time::sleep(time - now).await;
}

#[tokio::test(start_paused = true)]
async fn timers_at_or_shortly_before_a_boundary_reach_the_occurrence_that_opens_there() {
    let cluster = Cluster::start_default().await;
    let period_us = 20_000_000;
    let parameters = build_aligned_parameters(Duration::from_micros(period_us));
    let start_us = cluster.lock_world().now.0.next_multiple_of(period_us);
    sleep_until(&cluster, Timestamp(start_us + 700_000)).await;
    let first = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&first, 0..4, 1).await;
    for (occurrence, lead_us) in [(2_u32, 0), (3, 300_000), (4, 4_950_000)] {
        let boundary_us = start_us + u64::from(occurrence - 1) * period_us;
        sleep_until(&cluster, Timestamp(boundary_us - lead_us)).await;
        let (id, deadline) = (&parameters.id, cluster.get_deadline());
        let submit_inputs = async {
            let job = cluster.banks[0].get_job(id, deadline).await.unwrap();
            assert_eq!(job.instance.get_opening_time(), Timestamp(boundary_us));
            cluster.submit_inputs(&job, 0..4, occurrence.into()).await;
        };
        let (result, ()) = tokio::join!(
            cluster.desk.get_result_by_id(id, true, deadline),
            submit_inputs
        );
        let result = result.unwrap();
        assert_eq!(result.job.instance.occurrence, Some(occurrence));
        assert_eq!(get_total(&result), 4 * i128::from(occurrence));
    }
}

#[tokio::test(start_paused = true)]
async fn a_series_opens_at_its_start_time_and_an_as_of_time_selects_the_occurrence() {
    let cluster = Cluster::start_default().await;
    let start_at = Timestamp(cluster.lock_world().now.0.next_multiple_of(1_000_000)) + 3 * PERIOD;
    let mut parameters = build_aligned_parameters(PERIOD);
    parameters.series = parameters
        .series
        .map(|series| series.with_start_time(start_at));
    let first = cluster.create_job(&parameters).await.unwrap();
    let refusal = get_refusal(cluster.submit_input(&first, 0, 1).await);
    assert_eq!(refusal, Refusal::NotOpen(first.get_id()));
    sleep_until(&cluster, start_at).await;
    cluster.submit_inputs(&first, 0..4, 1).await;
    assert_eq!(cluster.wait_for_total(&first).await, 4);
    for (id, as_of, expected) in [
        ("hourly", start_at, Ok(1)),
        ("hourly", start_at + 2 * PERIOD, Ok(3)),
        ("hourly@3", start_at + 2 * PERIOD, Ok(3)),
        ("hourly@2", start_at, Err(2)),
        ("hourly", Timestamp(0), Err(2)),
    ] {
        let (id, as_of) = (id.parse().unwrap(), format_time(as_of));
        let job = cluster.banks[0].get_job_as_of(&id, Some(&as_of), cluster.get_deadline());
        let occurrence = job.await.map(|job| job.instance.occurrence.unwrap());
        assert_eq!(
            occurrence.map_err(|error| error.get_exit_status()),
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_as_of_time_with_a_fraction_is_matched_by_its_printed_form() {
    let cluster = Cluster::start_default().await;
    let as_of = Timestamp(1_700_000_000_250_000);
    let series = JobParameters {
        as_of: Some(as_of),
        ..build_aligned_parameters(PERIOD)
    };
    let single = JobParameters {
        as_of: Some(as_of),
        ..build_parameters("single")
    };
    for (parameters, last_occurrence) in [(series, Some(2)), (single, None)] {
        let first = cluster
            .create_job(&parameters)
            .await
            .unwrap()
            .instance
            .occurrence;
        let last_as_of = as_of + PERIOD * u32::from(last_occurrence.is_some());
        for (text, expected) in [
            (format_time(as_of), Some(first)),
            (format_time(as_of).replace('Z', ".25Z"), Some(first)),
            (format_time(last_as_of), Some(last_occurrence)),
            (format_time(as_of).replace('Z', ".5Z"), None),
            (format_time(as_of + Duration::from_secs(1)), None),
        ] {
            let job =
                cluster.banks[0].get_job_as_of(&parameters.id, Some(&text), cluster.get_deadline());
            assert_eq!(
                job.await.ok().map(|job| job.instance.occurrence),
                expected,
                "{text}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn creating_an_unaligned_series_again_with_default_options_keeps_its_schedule() {
    let cluster = Cluster::start_default().await;
    let parameters = build_aligned_parameters(PERIOD);
    let mut unaligned = parameters.clone();
    unaligned.series = parameters.series.map(Series::with_start_at_creation);
    let stored = cluster.create_job(&unaligned).await.unwrap();
    let repeated = cluster.create_job(&parameters).await.unwrap();
    assert_eq!(repeated.instance, stored.instance);
}
