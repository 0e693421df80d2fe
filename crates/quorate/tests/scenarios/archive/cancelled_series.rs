//! The outcome metrics of a cancelled series.

use super::{build_short_delay, start_cluster};
use crate::amendments::{create_series, submit_inputs};
use crate::cluster::{Cluster, sleep_seconds};

/// Asserts at each party the numbers of failures, consecutive failures, and stale or absent banks.
#[track_caller]
fn assert_counts(cluster: &Cluster, expected: [usize; 3]) {
    for node in &cluster.lock_world().nodes {
        let outcomes = &node.party.as_ref().unwrap().summarize_outcomes()[0];
        let counts = [
            outcomes.failure_count,
            outcomes.consecutive_failure_count,
            outcomes.stale_banks.len() + outcomes.absent_banks.len(),
        ];
        assert_eq!(counts, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_ends_the_alerts_of_a_series_also_after_a_restart() {
    let cluster = &start_cluster(false, build_short_delay()).await;
    let series = create_series(cluster, None).await;
    submit_inputs(cluster, &series, 1, 0..1).await;
    sleep_seconds(10).await;
    assert_counts(cluster, [1, 1, 3]);

    let id = series.get_id().with_occurrence(None);
    (cluster.desk.cancel_job(&id, cluster.get_deadline()).await).unwrap();
    sleep_seconds(1).await;
    assert_counts(cluster, [1, 0, 0]);

    sleep_seconds(30).await;
    cluster.stop_parties(0..4);
    cluster.start_parties(0..4);
    sleep_seconds(5).await;
    assert_counts(cluster, [1, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_series_that_is_cancelled_between_occurrences_is_listed_as_ended() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, None).await;
    submit_inputs(cluster, &series, 1, 0..4).await;
    cluster.wait_for_result(&series).await.unwrap();
    let id = series.get_id().with_occurrence(None);
    (cluster.desk.cancel_job(&id, cluster.get_deadline()).await).unwrap();
    let jobs = (cluster.desk.list_jobs(cluster.get_deadline()).await).unwrap();
    let ends = Vec::from_iter(
        jobs.iter()
            .map(|job| (job.id.to_string(), job.is_end_of_series)),
    );
    let expected = [2, 1].map(|number| (format!("{id}@{number}"), number == 2));
    assert_eq!(ends, expected);
}
