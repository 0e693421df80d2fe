//! A series that has ended has no further occurrences, in any answer.

use quorate_api::refusal::Refusal;
use quorate_client::{AmendmentOptions, JobState, Series};
use quorate_protocol::message::Message;

use super::{PERIOD, build_aligned_parameters, sleep_until};
use crate::cluster::{Cluster, build_parameters, get_refusal, sleep_seconds};
use crate::packet_filter::has_job_register;

#[tokio::test(start_paused = true)]
async fn an_ended_series_cannot_be_created_amended_or_read_beyond_its_end() {
    let cluster = &Cluster::start_default().await;
    let (desk, parameters) = (&cluster.desk, build_aligned_parameters(PERIOD));
    let (id, first) = (
        &parameters.id,
        cluster.create_job(&parameters).await.unwrap(),
    );
    desk.cancel_job(id, cluster.get_deadline()).await.unwrap();
    let expected = Refusal::SeriesEnded(id.clone());
    assert_eq!(get_refusal(cluster.create_job(&parameters).await), expected);
    let amendment = desk.amend_series(
        id,
        AmendmentOptions::default(),
        None,
        cluster.get_deadline(),
    );
    assert_eq!(get_refusal(amendment.await), expected);

    let second_id = id.with_occurrence(Some(2));
    for id in [&second_id, id] {
        let outcome = desk.get_job(id, cluster.get_deadline()).await;
        assert_eq!(get_refusal(outcome), Refusal::UnknownJob(second_id.clone()));
        tokio::time::sleep(PERIOD).await;
    }
    desk.get_job(&first.get_id(), cluster.get_deadline())
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_occurrence_that_ends_a_lagging_series_fails_before_its_opening_time() {
    let (cluster, period) = (&Cluster::start_default().await, 60 * PERIOD);
    let mut parameters = build_parameters("hourly");
    parameters.deadline = PERIOD;
    parameters.series = Some(Series::new(period, period).with_start_at_creation());
    let series = cluster.create_job(&parameters).await.unwrap();
    let [second, third] = [2, 3].map(|occurrence| series.with_occurrence(occurrence).unwrap());
    cluster.stop_parties(0..4);
    sleep_until(cluster, second.instance.get_deadline() + PERIOD).await;

    let is_held_back = |_, _, message: &Message| has_job_register(message, "hourly@1");
    let cancel_series = async {
        cluster.start_parties(0..4);
        (cluster
            .desk
            .cancel_job(&parameters.id, cluster.get_deadline()))
        .await
    };
    let cancellation = cluster.run_with_drops(is_held_back, cancel_series);
    cancellation.await.unwrap();
    sleep_seconds(30).await;
    let (id, deadline) = (third.get_id(), cluster.get_deadline());
    let status = cluster.desk.get_status(&id, deadline).await.unwrap();
    assert_eq!(
        (status.state, status.is_cancelled),
        (JobState::Failed, true)
    );
}
