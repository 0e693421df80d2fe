//! A series whose carried input was made for a list that no party holds.

use quorate_client::JobState;
use quorate_component::storage::BlobName;

use super::lost_content::lose_blobs;
use super::start_archiving_cluster;
use crate::amendments::{REPORTS, amend_list, create_series, format_rows, submit_inputs};
use crate::cluster::sleep_seconds;

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_lost_list_fails_only_the_occurrences_without_a_result_until_it_is_restored() {
    for (is_dealt, reports) in [(false, None), (true, Some(REPORTS))] {
        let cluster = &start_archiving_cluster(is_dealt, 3600).await;
        let (series, report) = (
            create_series(cluster, reports).await,
            reports.and(Some("all")),
        );
        submit_inputs(cluster, &series, 1, 0..4).await;
        amend_list(cluster, 0..101).await;
        submit_inputs(cluster, &series, 2, 0..3).await;
        let expected = format_rows(cluster, "hourly@2", report).await;
        let list = series.instance.get_specification().counterparties.unwrap();
        let name = BlobName::Content(list.digest);
        let data = cluster.lock_world().nodes[0].blobs[&name].clone();

        let submissions = submit_inputs(cluster, &series, 3, 0..3);
        tokio::join!(lose_blobs(cluster, |other| *other == name), submissions);
        let get_status = async |id: &str| {
            let (id, deadline) = (id.parse().unwrap(), cluster.get_deadline());
            cluster.desk.get_status(&id, deadline).await.unwrap()
        };
        assert_eq!(get_status("hourly@2").await.state, JobState::Finished);
        let failure = get_status("hourly@3").await.failure.unwrap();
        assert!(failure.contains("a counterparty list is lost"), "{failure}");

        // Only one party restarts, so the others have to resume their comparisons of the lists.
        cluster.stop_parties([0]);
        cluster.lock_world().nodes[0].blobs.insert(name, data);
        cluster.start_parties([0]);
        sleep_seconds(10).await;
        assert_eq!(format_rows(cluster, "hourly@2", report).await, expected);
        submit_inputs(cluster, &series, 5, 0..3).await;
        assert_eq!(format_rows(cluster, "hourly@5", report).await, expected);
        assert_eq!(get_status("hourly@3").await.state, JobState::Failed);
        cluster.stop_parties(0..4);
    }
}
