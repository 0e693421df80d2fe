//! Cancelling an occurrence skips it, also before its predecessor has closed.

use quorate_api::refusal::Refusal;
use quorate_client::{AmendmentOptions, Job};
use quorate_protocol::directory::DirectoryConfig;

use super::{PERIOD, create_series, sleep_until, wait_for_occurrence};
use crate::amendments::choose_parameters;
use crate::cluster::{Cluster, build_parameters, get_refusal, sleep_seconds};

async fn cancel_occurrence(cluster: &Cluster, series: &Job, occurrence: u32) {
    let id = series.get_id().with_occurrence(Some(occurrence));
    let outcome = cluster.desk.cancel_job(&id, cluster.get_deadline()).await;
    outcome.unwrap();
}

async fn is_cancelled(cluster: &Cluster, series: &Job, occurrence: u32) -> bool {
    let id = series.get_id().with_occurrence(Some(occurrence));
    let status = cluster.desk.get_status(&id, cluster.get_deadline()).await;
    status.unwrap().is_cancelled
}

/// Runs `occurrence` with an input of 1 from each bank but the last, and returns its total.
async fn run_occurrence(cluster: &Cluster, series: &Job, occurrence: u32) -> i128 {
    let job = wait_for_occurrence(cluster, series, occurrence).await;
    cluster.submit_inputs(&job, 0..3, 1).await;
    cluster.wait_for_total(&job).await
}

#[tokio::test(start_paused = true)]
async fn future_occurrences_are_skipped_and_inputs_are_carried_past_them() {
    for is_dealt in [false, true] {
        let (parameters, config) = (choose_parameters(is_dealt), DirectoryConfig::default());
        let cluster = &Cluster::start_with_parameters(parameters, config).await;
        let series = create_series(cluster, 10 * PERIOD).await;
        for occurrence in [5, 2, 4, 5] {
            cancel_occurrence(cluster, &series, occurrence).await;
        }
        cluster.submit_input(&series, 3, 100).await.unwrap();
        assert_eq!(run_occurrence(cluster, &series, 1).await, 103);
        cluster.stop_parties(0..4);
        cluster.start_parties(0..4);
        let second = wait_for_occurrence(cluster, &series, 2).await;
        let refusal = get_refusal(cluster.submit_input(&second, 3, 7).await);
        assert_eq!(refusal, Refusal::JobClosed(second.get_id()));
        for occurrence in [3, 6] {
            assert_eq!(run_occurrence(cluster, &series, occurrence).await, 103);
        }
        for occurrence in [2, 4, 5] {
            assert!(is_cancelled(cluster, &series, occurrence).await);
        }
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn the_repetition_of_an_input_that_a_cancellation_has_discarded_is_refused() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    let single = cluster.create_job(&build_parameters("daily")).await;
    for job in [&series, &single.unwrap()] {
        let id = job.get_id();
        cluster.submit_input(job, 3, 100).await.unwrap();
        (cluster.desk.cancel_job(&id, cluster.get_deadline()).await).unwrap();
        for outcome in [
            cluster.submit_input(job, 3, 100).await,
            cluster.replace_input(job, 3, 100).await,
        ] {
            let error = outcome.unwrap_err();
            assert_eq!(error.get_exit_status(), 1, "{error}");
            assert!(error.to_string().contains("was cancelled"), "{error}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_amendment_starts_with_the_next_occurrence_that_is_not_cancelled() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    let amend_series = async |min_banks| {
        let options = AmendmentOptions {
            min_banks: Some(min_banks),
            ..AmendmentOptions::default()
        };
        let (id, deadline) = (
            series.get_id().with_occurrence(None),
            cluster.get_deadline(),
        );
        let job = cluster.desk.amend_series(&id, options, None, deadline);
        job.await.unwrap().instance.occurrence
    };
    cancel_occurrence(cluster, &series, 4).await;
    assert_eq!(amend_series(4).await, Some(2));
    cancel_occurrence(cluster, &series, 2).await;
    assert_eq!(amend_series(4).await, Some(3));
    cancel_occurrence(cluster, &series, 3).await;
    assert_eq!(amend_series(4).await, Some(5));
    let fifth = wait_for_occurrence(cluster, &series, 5).await;
    assert_eq!(fifth.instance.get_specification().min_bank_count, 4);
    cluster.submit_inputs(&fifth, 0..4, 1).await;
    assert_eq!(cluster.wait_for_total(&fifth).await, 4);
}

#[tokio::test(start_paused = true)]
async fn cancellations_within_and_after_an_outage_hold() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 20 * PERIOD).await;
    for occurrence in [3, 6, 9] {
        cancel_occurrence(cluster, &series, occurrence).await;
    }
    cluster.submit_input(&series, 3, 100).await.unwrap();
    assert_eq!(run_occurrence(cluster, &series, 1).await, 103);
    cluster.stop_parties(0..4);
    let ninth = series.with_occurrence(9).unwrap();
    sleep_until(cluster, ninth.instance.get_opening_time()).await;
    cluster.start_parties(0..4);
    assert_eq!(run_occurrence(cluster, &series, 10).await, 103);
    for occurrence in 2..10 {
        let expected = occurrence % 3 == 0;
        assert_eq!(is_cancelled(cluster, &series, occurrence).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_series_with_skipped_future_occurrences_can_be_ended() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, PERIOD).await;
    for occurrence in [2, 5] {
        cancel_occurrence(cluster, &series, occurrence).await;
    }
    cluster.submit_inputs(&series, 0..4, 1).await;
    let (desk, id) = (&cluster.desk, series.get_id().with_occurrence(None));
    desk.cancel_job(&id, cluster.get_deadline()).await.unwrap();
    sleep_seconds(8 * PERIOD.as_secs()).await;
    assert!(is_cancelled(cluster, &series, 3).await);
    let jobs = desk.list_jobs(cluster.get_deadline()).await.unwrap();
    assert_eq!(jobs.len(), 3);
    let later = id.with_occurrence(Some(20));
    let refusal = get_refusal(desk.cancel_job(&later, cluster.get_deadline()).await);
    assert_eq!(refusal, Refusal::UnknownJob(later));
}
