//! A job that is created, or ends, after the export of the period in which it opens.

use std::time::Duration;

use quorate_api::request::RequestBody;
use quorate_client::{Client, Environment, ExportOptions, Series, format_time, verify_files};
use quorate_protocol::message::Message;
use serde_json::Value;

use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::world::Packet;

/// Exports the period from `since` to the present. Returns its `until`, and the jobs that have a result.
async fn export_results(cluster: &Cluster, since: String) -> (String, Vec<String>) {
    export_results_as(cluster, &cluster.desk, since).await
}

/// Like [`export_results`], with another `client`.
pub(super) async fn export_results_as(
    cluster: &Cluster,
    client: &Client<impl Environment>,
    since: String,
) -> (String, Vec<String>) {
    let options = ExportOptions {
        since,
        until: None,
        series: None,
    };
    let export = client.start_export(&options, Duration::from_secs(30));
    let (mut export, mut text) = (export.await.unwrap(), String::new());
    while let Some(lines) = export.read_lines().await.unwrap() {
        text += &lines;
    }
    let verdicts = verify_files(&cluster.roster, [Ok(text.as_bytes())], None);
    assert_eq!(verdicts[0].error, None);
    let lines = text.lines().map(|line| serde_json::from_str(line).unwrap());
    let lines: Vec<Value> = lines.collect();
    let read_field = |line: &Value, kind: &str, name: &str| {
        Some(line["statement"][kind][name].as_str()?.to_owned())
    };
    let ids = (lines.iter()).filter_map(|line| read_field(line, "result", "job_id"));
    (
        read_field(&lines[0], "start", "until").unwrap(),
        ids.collect(),
    )
}

#[tokio::test(start_paused = true)]
async fn a_job_whose_creation_is_decided_after_an_export_is_in_the_next_one() {
    let period = Duration::from_secs(3600);
    let series = Series::new(period, period).with_start_at_creation();
    for (series, expected_id) in [(None, "late"), (Some(series), "late@1")] {
        let cluster = &Cluster::start_default().await;
        let since = format_time(cluster.desk.get_wall_time());
        let earlier = cluster
            .create_job(&build_parameters("early"))
            .await
            .unwrap();
        cluster.submit_inputs(&earlier, 0..4, 1).await;
        cluster.wait_for_result(&earlier).await.unwrap();
        let mut parameters = build_parameters("late");
        (parameters.series, parameters.deadline) = (series, period);
        let drop_creation = |packet| match &packet {
            Packet::Request(_, _, request) if matches!(request.body, RequestBody::CreateJob(_)) => {
                Vec::new()
            }
            _ => vec![packet],
        };
        let first_export = cluster.run_with_edits(drop_creation, async {
            sleep_seconds(3).await;
            export_results(cluster, since).await
        });
        let (job, (until, ids)) = tokio::join!(cluster.create_job(&parameters), first_export);
        assert_eq!(ids, ["early"]);
        let job = job.unwrap();
        assert!(
            job.instance.get_opening_time() + Duration::from_secs(5) < cluster.desk.get_wall_time()
        );
        cluster.submit_inputs(&job, 0..4, 1).await;
        cluster.wait_for_result(&job).await.unwrap();
        let (until, ids) = export_results(cluster, until).await;
        assert_eq!(ids, [expected_id]);
        assert_eq!(export_results(cluster, until).await.1, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_occurrence_that_is_open_during_an_export_is_in_the_next_one() {
    // The occurrence is archived only after the longer delay.
    for delay_seconds in [1, 600] {
        let cluster = &Cluster::start_default().await;
        let since = format_time(cluster.desk.get_wall_time());
        let (mut parameters, period) = (build_parameters("hourly"), Duration::from_secs(3600));
        let series = Series::new(period, period).with_start_at_creation();
        (parameters.series, parameters.deadline) = (Some(series), period);
        let first = cluster.create_job(&parameters).await.unwrap();
        cluster.submit_inputs(&first, 0..4, 1).await;
        cluster.wait_for_result(&first).await.unwrap();
        sleep_seconds(3610).await;
        let (until, ids) = export_results(cluster, since).await;
        assert_eq!(ids, ["hourly@1"]);
        let second = first.with_occurrence(2).unwrap();
        cluster.submit_inputs(&second, 0..4, 2).await;
        cluster.wait_for_result(&second).await.unwrap();
        sleep_seconds(delay_seconds).await;
        let (until, ids) = export_results(cluster, until).await;
        assert_eq!(ids, ["hourly@2"]);
        assert_eq!(export_results(cluster, until).await.1, [""; 0]);
    }
}

/// A party that is cut off may have finished such a job, and its end time would precede the next period.
#[tokio::test(start_paused = true)]
async fn an_export_waits_for_a_job_that_became_due_in_its_period() {
    let cluster = &Cluster::start_default().await;
    let since = format_time(cluster.desk.get_wall_time());
    let job = cluster.create_job(&build_parameters("job")).await.unwrap();
    let drop_pieces = |packet| match &packet {
        Packet::Message(_, _, Message::Engine(_)) => Vec::new(),
        _ => vec![packet],
    };
    let submission = async {
        cluster.submit_inputs(&job, 0..4, 1).await;
        sleep_seconds(1).await;
    };
    cluster.run_with_edits(drop_pieces, submission).await;
    let outage = cluster.run_with_edits(drop_pieces, sleep_seconds(10));
    let ((_, ids), ()) = tokio::join!(export_results(cluster, since), outage);
    assert_eq!(ids, ["job"]);
}
