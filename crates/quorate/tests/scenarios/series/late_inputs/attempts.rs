//! A late file that is refused or repeated changes nothing, and an old one takes no longer than a recent one.

use quorate_api::limits::MAX_REVISION_COUNT;
use quorate_client::Policy;

use super::*;

/// Returns the first occurrence that has the amendment.
async fn amend_top_count(cluster: &Cluster, top_count: usize) -> Option<u32> {
    let options = AmendmentOptions {
        top: Some(top_count),
        ..AmendmentOptions::default()
    };
    let id = "hourly".parse().unwrap();
    let amendment = (cluster.desk).amend_series(&id, options, None, cluster.get_deadline());
    amendment.await.unwrap().instance.occurrence
}

async fn create_slow_series(cluster: &Cluster) -> Job {
    let mut parameters = build_parameters("hourly");
    parameters.deadline = 3 * PERIOD;
    parameters.series = Some(Series::new(6 * PERIOD, 60 * PERIOD).with_start_at_creation());
    cluster.create_job(&parameters).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_refused_late_file_blocks_no_amendment() {
    let mut cluster = Cluster::start_default().await;
    let policy = Policy {
        max_report_top_count: Some(300),
        ..Policy::new_for_local_cluster()
    };
    cluster.set_policy(LATE_BANK, policy);
    let cluster = &cluster;
    let series = create_slow_series(cluster).await;
    sleep_seconds(31).await;
    let options = SubmitOptions {
        late_reader: Some(ValueReader::new(|job| {
            Err(ClientError::InvalidCounterparties(job.get_id()))
        })),
        ..SubmitOptions::default()
    };
    let bank = &cluster.banks[LATE_BANK];
    let outcome = bank.submit_input(&series, build_values(1), options, cluster.get_deadline());
    assert!(matches!(
        outcome.await,
        Err(ClientError::InvalidCounterparties(_))
    ));
    assert_eq!(amend_top_count(cluster, 301).await, Some(2));
    let outcome = submit_late(cluster, &series, 200, false).await;
    assert!(
        matches!(outcome, Err(ClientError::Policy(..))),
        "{outcome:?}"
    );
    assert_eq!(amend_top_count(cluster, 300).await, Some(2));
    let receipt = submit_late(cluster, &series, 200, false).await.unwrap();
    assert_eq!(receipt.job.occurrence, Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_replacement_of_a_timely_input_saves_no_late_copy() {
    let cluster = &Cluster::start_default().await;
    let series = create_slow_series(cluster).await;
    cluster.submit_inputs(&series, 0..LATE_BANK, 1).await;
    let first = submit_late(cluster, &series, 200, true).await.unwrap();
    assert_eq!(cluster.wait_for_total(&series).await, 203);
    let repeated = submit_late(cluster, &series, 200, true).await.unwrap();
    assert_eq!(repeated.record, first.record);
    assert_eq!(amend_top_count(cluster, 3).await, Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_slot_at_its_limit_is_not_taken_for_a_closed_occurrence() {
    let cluster = &Cluster::start_default().await;
    let series = create_slow_series(cluster).await;
    let last_amount = i64::from(MAX_REVISION_COUNT);
    for amount in (1..=last_amount).chain([last_amount]) {
        let receipt = submit_late(cluster, &series, amount, true).await.unwrap();
        assert_eq!(receipt.record.missed_occurrence, None);
    }
    let refusal = get_refusal(submit_late(cluster, &series, 100, true).await);
    assert_eq!(refusal, Refusal::TooManyRevisions);
}

#[tokio::test(start_paused = true)]
async fn the_requests_for_a_late_file_do_not_grow_with_its_age() {
    let cluster = &Cluster::start_with(4, 1, CONFIG).await;
    let series = create_series(cluster, 100 * PERIOD).await;
    let mut request_counts = Vec::new();
    for (missed_occurrence, occurrence) in [(1, 2), (3, 15)] {
        wait_for_occurrence(cluster, &series, occurrence).await;
        cluster.lock_world().request_log = Some(Vec::new());
        let missed = series.with_occurrence(missed_occurrence).unwrap();
        let receipt = submit_late(cluster, &missed, 200, false).await.unwrap();
        assert_eq!(receipt.job.occurrence, Some(occurrence));
        request_counts.push(cluster.lock_world().request_log.take().unwrap().len());
    }
    assert!(request_counts[1] <= request_counts[0], "{request_counts:?}");

    // The repetition finds the input in an archived occurrence.
    wait_for_occurrence(cluster, &series, 19).await;
    let missed = series.with_occurrence(3).unwrap();
    let receipt = submit_late(cluster, &missed, 200, false).await.unwrap();
    assert_eq!(receipt.job.occurrence, Some(15));
}

#[tokio::test(start_paused = true)]
async fn a_late_correction_is_repeated_without_a_replacement() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 100 * PERIOD).await;
    cluster.submit_inputs(&series, 0..4, 100).await;
    cluster.wait_for_result(&series).await.unwrap();
    assert_eq!(
        get_refusal(submit_late(cluster, &series, 200, false).await),
        Refusal::AlreadySubmitted(series.get_id())
    );
    let correction = submit_late(cluster, &series, 200, true).await.unwrap();
    for occurrence in [2, 3, 4] {
        let repetition = submit_late(cluster, &series, 200, false).await.unwrap();
        assert_eq!(repetition.record, correction.record);
        assert_eq!(
            get_refusal(submit_late(cluster, &series, 300, false).await),
            Refusal::AlreadySubmitted(correction.job.get_id())
        );
        assert_eq!(
            run_occurrence(cluster, &series, occurrence).await,
            (203, true)
        );
    }
}
