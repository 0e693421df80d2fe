//! Following a series and comparing its reports, across failures and restarts.

use std::time::Duration;

use quorate_client::{ResultCursor, Series};

use crate::cluster::{Cluster, build_parameters, sleep_seconds};

const PERIOD: Duration = Duration::from_secs(60);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(7);

#[tokio::test(start_paused = true)]
async fn a_follower_outlasts_its_timeout_and_changes_skip_a_failed_occurrence() {
    let cluster = Cluster::start_default().await;
    let mut parameters = build_parameters("hourly");
    parameters.series = Some(Series::new(PERIOD, PERIOD).with_start_at_creation());
    let first = cluster.create_job(&parameters).await.unwrap();
    let desk = &cluster.desk;
    let run_series = async {
        cluster.submit_inputs(&first, 0..4, 1).await;
        sleep_seconds(30).await;
        cluster.stop_parties(1..4);
        sleep_seconds(60).await;
        cluster.start_parties(1..4);
        sleep_seconds(30).await;
        cluster
            .submit_inputs(&first.with_occurrence(3).unwrap(), 0..4, 3)
            .await;
        sleep_seconds(30).await;
        desk.cancel_job(&parameters.id, cluster.get_deadline())
            .await
            .unwrap();
    };
    let follow_series = async {
        let mut cursor = ResultCursor::new(parameters.id.clone(), None);
        let mut lines = Vec::new();
        while let Some(outcome) = desk
            .wait_for_next_result(&mut cursor, REQUEST_TIMEOUT)
            .await
            .unwrap()
        {
            lines.push(match outcome {
                Ok(result) => {
                    let comparison = desk
                        .compare_with_previous(result, cluster.get_deadline())
                        .await;
                    let changes = comparison.unwrap().compute_changes();
                    format!(
                        "{} {:?} {:?}",
                        changes.job_id, changes.previous_job_id, changes.rows[0].difference
                    )
                }
                Err(failure) => format!("{} failed", failure.job_id),
            });
        }
        lines
    };
    let expected = [
        "hourly@1 None None",
        "hourly@2 failed",
        r#"hourly@3 Some("hourly@1") Some("0.08")"#,
        "hourly@4 failed",
    ];
    assert_eq!(tokio::join!(follow_series, run_series).0, expected);

    cluster.stop_parties(0..4);
    let mut cursor = ResultCursor::new(first.get_id(), None);
    let error = desk
        .wait_for_next_result(&mut cursor, REQUEST_TIMEOUT)
        .await
        .unwrap_err();
    assert_eq!(error.get_exit_status(), 3);
}
