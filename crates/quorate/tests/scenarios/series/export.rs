//! The export of a period whose occurrences are archived.

use std::time::Duration;

use quorate_client::{ExportOptions, format_time, verify_files};
use quorate_protocol::directory::DirectoryConfig;
use serde_json::{Value, json};

use super::{PERIOD, create_series, wait_for_occurrence};
use crate::cluster::Cluster;

#[tokio::test(start_paused = true)]
async fn an_export_has_each_occurrence_of_its_period_once() {
    let config = DirectoryConfig {
        archive_delay: Duration::from_secs(1),
        ..DirectoryConfig::default()
    };
    let cluster = &Cluster::start_with(4, 1, config).await;
    let series = create_series(cluster, PERIOD).await;
    // Every third occurrence has no input, and fails.
    for occurrence in (1..=20).filter(|occurrence| occurrence % 3 > 0) {
        let job = wait_for_occurrence(cluster, &series, occurrence).await;
        cluster
            .submit_inputs(&job, 0..4, 100 * i64::from(occurrence))
            .await;
    }
    assert!(cluster.count_archived_jobs()[0] > 16);
    cluster.stop_parties([0]);
    let format_middle = |occurrence| {
        let job = series.with_occurrence(occurrence).unwrap();
        format_time(job.instance.get_opening_time() + PERIOD / 2)
    };
    // The first period fills one batch exactly.
    for (first, last) in [(3, 18), (2, 19)] {
        let options = ExportOptions {
            since: format_middle(first - 1),
            until: Some(format_middle(last)),
            series: Some("hourly".parse().unwrap()),
        };
        let mut export = cluster
            .desk
            .start_export(&options, 3 * PERIOD)
            .await
            .unwrap();
        let mut text = String::new();
        while let Some(lines) = export.read_lines().await.unwrap() {
            text += &lines;
        }
        let verdicts = verify_files(&cluster.roster, [Ok(text.as_bytes())], None);
        assert_eq!(verdicts[0].error, None);
        let summarize_line = |line| {
            let statement = &serde_json::from_str::<Value>(line).unwrap()["statement"];
            let job = statement.get("result").or(statement.get("no_result"))?;
            Some(json!([
                job["job_id"],
                job["content"]["rows"][0]["total_exposure"]
            ]))
        };
        let expected = (first..=last).rev().map(|occurrence| {
            let total = (occurrence % 3 > 0).then(|| format!("{}.00", 4 * occurrence));
            json!([format!("hourly@{occurrence}"), total])
        });
        assert_eq!(
            Vec::from_iter(text.lines().filter_map(summarize_line)),
            Vec::from_iter(expected)
        );
    }
}
