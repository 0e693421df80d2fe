//! Following a series and comparing its reports, across failures and restarts.

use std::time::Duration;

use quorate_client::{AmendmentOptions, Job, JobResult, ListSource, ResultCursor, Series};
use quorate_protocol::directory::DirectoryConfig;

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

async fn create_hourly_series(cluster: &Cluster) -> Job {
    let mut parameters = build_parameters("hourly");
    parameters.series = Some(Series::new(PERIOD, PERIOD).with_start_at_creation());
    let first = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&first, 0..4, 1).await;
    first
}

/// Waits until the second occurrence has opened, and returns its result.
async fn run_second_occurrence(cluster: &Cluster, second: &Job) -> JobResult {
    let now = cluster.desk.compute_deadline(Duration::ZERO);
    tokio::time::sleep(second.instance.get_opening_time() - now + Duration::from_secs(1)).await;
    cluster.submit_inputs(second, 0..4, 2).await;
    cluster.wait_for_result(second).await.unwrap()
}

async fn amend_series(cluster: &Cluster, options: AmendmentOptions) -> Job {
    let id = "hourly".parse().unwrap();
    let list = (options.reports.as_ref())
        .map(|_| ListSource::File("list".to_owned(), "counterparty_id\nC0\nC1\nC2\n".into()));
    (cluster
        .desk
        .amend_series(&id, options, list, cluster.get_deadline())
        .await)
        .unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_follower_compares_across_a_lost_quorum() {
    let cluster = Cluster::start_default().await;
    let second = create_hourly_series(&cluster)
        .await
        .with_occurrence(2)
        .unwrap();
    let result = run_second_occurrence(&cluster, &second).await;
    cluster.stop_parties(2..4);
    let restore_quorum = async {
        tokio::time::sleep(3 * REQUEST_TIMEOUT).await;
        cluster.start_parties(2..4);
    };
    let comparison = cluster
        .desk
        .wait_for_comparison(result.clone(), REQUEST_TIMEOUT);
    let comparison = tokio::join!(comparison, restore_quorum).0.unwrap();
    assert_eq!(comparison.previous.unwrap().job_id, "hourly@1");

    cluster.stop_parties(0..4);
    let outcome = cluster
        .desk
        .wait_for_comparison(result, REQUEST_TIMEOUT)
        .await;
    assert_eq!(outcome.err().unwrap().get_exit_status(), 3);
}

#[tokio::test(start_paused = true)]
async fn the_first_changes_of_a_new_recipient_are_entries() {
    let cluster = Cluster::start_default().await;
    create_hourly_series(&cluster).await;
    let options = AmendmentOptions {
        recipients: vec![cluster.desk.get_name().to_owned(), "bank-01".to_owned()],
        ..AmendmentOptions::default()
    };
    let second = amend_series(&cluster, options).await;
    run_second_occurrence(&cluster, &second).await;
    let (bank, deadline) = (&cluster.banks[0], cluster.get_deadline());
    let result = bank.get_result(&second, true, deadline).await.unwrap();
    let comparison = bank.compare_with_previous(result, deadline).await.unwrap();
    assert!(comparison.previous.is_none());
}

#[tokio::test(start_paused = true)]
async fn changes_ignore_a_deleted_predecessor_that_a_cut_off_party_lists() {
    let config = DirectoryConfig {
        retention: Duration::from_secs(100),
        archive_delay: Duration::from_secs(1),
        ..DirectoryConfig::default()
    };
    let cluster = Cluster::start_with(4, 1, config).await;
    let first = create_hourly_series(&cluster).await;
    let result = run_second_occurrence(&cluster, &first.with_occurrence(2).unwrap()).await;
    let compare_after_deletion = async {
        while cluster.wait_for_result(&first).await.is_ok() {
            sleep_seconds(1).await;
        }
        sleep_seconds(5).await;
        (cluster
            .desk
            .compare_with_previous(result, cluster.get_deadline()))
        .await
    };
    let is_cut_off = |sender, receiver, _: &_| sender == 0 || receiver == 0;
    let comparison = cluster
        .run_with_drops(is_cut_off, compare_after_deletion)
        .await;
    assert!(comparison.unwrap().previous.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_follower_of_one_report_continues_after_an_occurrence_that_lacks_it() {
    let cluster = Cluster::start_default().await;
    create_hourly_series(&cluster).await;
    for name in ["top", "other", "top"] {
        let options = AmendmentOptions {
            reports: Some(format!("[[report]]\nname = '{name}'\ntop = 3\n")),
            top: Some(3),
            recipients: vec![cluster.desk.get_name().to_owned()],
            ..AmendmentOptions::default()
        };
        let job = amend_series(&cluster, options).await;
        let now = cluster.desk.compute_deadline(Duration::ZERO);
        tokio::time::sleep(job.instance.get_opening_time() - now + Duration::from_secs(1)).await;
        cluster.submit_inputs(&job, 0..4, 2).await;
    }
    let create_cursor =
        |name: &str| ResultCursor::new("hourly@2".parse().unwrap(), Some(name.to_owned()));
    let mut cursor = create_cursor("top");
    for expected in [Ok("hourly@2"), Err("hourly@3"), Ok("hourly@4")] {
        let outcome = cluster
            .desk
            .wait_for_next_result(&mut cursor, REQUEST_TIMEOUT)
            .await;
        let id = (outcome.unwrap().unwrap())
            .map(|result| result.job.get_id().to_string())
            .map_err(|failure| failure.job_id.to_string());
        assert_eq!(id.as_deref().map_err(String::as_str), expected);
    }
    let mut cursor = create_cursor("misspelled");
    let outcome = cluster
        .desk
        .wait_for_next_result(&mut cursor, REQUEST_TIMEOUT)
        .await;
    assert_eq!(outcome.unwrap_err().get_exit_status(), 2);
}
