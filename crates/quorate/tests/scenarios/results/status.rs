//! What status and lists report, and when parties do not answer.

use std::time::Duration;

use quorate_api::limits::MAX_LISTED_JOB_COUNT;
use quorate_client::{JobState, ListOptions, Series};
use quorate_component::storage::DiskCondition;

use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::packet_filter::has_job_register;

#[tokio::test(start_paused = true)]
async fn a_restored_party_reports_no_status_until_it_has_recovered() {
    let cluster = Cluster::start_default().await;
    let parameters = build_parameters("daily");
    let job = cluster.create_job(&parameters).await.unwrap();
    sleep_seconds(1).await;
    let backup = cluster.lock_world().nodes[0].stored.records.clone();
    cluster.submit_inputs(&job, 0..4, 1).await;
    cluster.wait_for_total(&job).await;
    cluster.stop_parties(0..4);
    {
        let stored = &mut cluster.lock_world().nodes[0].stored;
        (stored.records, stored.condition) = (backup, DiskCondition::Damaged);
    }
    cluster.start_parties([0]);
    let (desk, id) = (&cluster.desk, &parameters.id);
    let error = desk
        .get_status(id, cluster.get_deadline())
        .await
        .unwrap_err();
    assert_eq!(error.get_exit_status(), 3);
    let error = desk.list_jobs(cluster.get_deadline()).await.unwrap_err();
    assert_eq!(error.get_exit_status(), 3);
    for (parties, has_quorum) in [(1..2, false), (2..4, true)] {
        cluster.start_parties(parties);
        let status = desk.get_status(id, cluster.get_deadline()).await.unwrap();
        assert_eq!(
            (status.state, status.has_quorum),
            (JobState::Finished, has_quorum)
        );
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_series_is_found_behind_more_newer_jobs_than_a_list_holds() {
    let cluster = Cluster::start_default().await;
    let period = Duration::from_secs(60);
    let mut parameters = build_parameters("series");
    parameters.series = Some(Series::new(period, period).with_start_at_creation());
    let first = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&first, 0..4, 1).await;
    tokio::time::sleep(period).await;
    let cluster = std::sync::Arc::new(cluster);
    let mut creations = tokio::task::JoinSet::new();
    for index in 0..MAX_LISTED_JOB_COUNT {
        let (cluster, parameters) = (cluster.clone(), build_parameters(&format!("job-{index}")));
        creations.spawn(async move { cluster.create_job(&parameters).await.unwrap() });
    }
    creations.join_all().await;
    let (desk, id, deadline) = (&cluster.desk, &parameters.id, cluster.get_deadline());
    assert_eq!(
        desk.find_last_finished(id, None, deadline).await.unwrap(),
        first.get_id()
    );
    let options = ListOptions {
        series: Some(id.clone()),
        ..ListOptions::default()
    };
    let statuses = desk.list_job_page(&options, deadline).await.unwrap();
    let ids = Vec::from_iter(statuses.iter().map(|status| status.id.to_string()));
    assert_eq!(ids, ["series@2", "series@1"]);

    // Jobs with equal opening times span the page boundaries.
    let mut options = ListOptions {
        limit: Some(400),
        ..ListOptions::default()
    };
    let mut listed_ids = std::collections::BTreeSet::new();
    for expected_count in [400, 400, 202, 0] {
        let page = desk.list_job_page(&options, deadline).await.unwrap();
        assert_eq!(page.len(), expected_count);
        options.after = page.last().map(|status| status.id.clone());
        listed_ids.extend(page.into_iter().map(|status| status.id));
    }
    assert_eq!(listed_ids.len(), MAX_LISTED_JOB_COUNT + 2);
}

/// The cancellation is confirmed some hops before the slots of the job are decided.
#[tokio::test(start_paused = true)]
async fn a_job_is_cancelled_as_soon_as_its_cancellation_is_confirmed() {
    let cluster = Cluster::start_default().await;
    let parameters = build_parameters("daily");
    cluster.create_job(&parameters).await.unwrap();
    let (desk, id) = (&cluster.desk, &parameters.id);
    desk.cancel_job(id, cluster.get_deadline()).await.unwrap();
    let read_status = desk.get_status(id, cluster.get_deadline());
    let status = cluster
        .run_with_drops(
            |_, _, message| has_job_register(message, "daily"),
            read_status,
        )
        .await
        .unwrap();
    assert_eq!(status.plan_digest, None);
    assert_eq!(
        (status.state, status.is_cancelled),
        (JobState::Failed, true)
    );
}
