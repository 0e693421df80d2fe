//! A series that has missed many periods becomes current, and can be cancelled before that.

use std::time::Duration;

use quorate_client::{Job, Series};
use quorate_protocol::message::Message;

use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::packet_filter::has_job_register;
use crate::world::LATENCY;

const PERIOD: Duration = Duration::from_secs(2);

/// Returns a series whose first occurrence has all inputs, once the parties have returned from missing `period_count`.
async fn miss_periods(cluster: &Cluster, period_count: u32) -> Job {
    let mut parameters = build_parameters("hourly");
    parameters.deadline = PERIOD;
    parameters.series = Some(Series::new(PERIOD, 100_000 * PERIOD).with_start_at_creation());
    let series = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&series, 0..4, 100).await;
    cluster.stop_parties(0..4);
    tokio::time::sleep(period_count * PERIOD).await;
    cluster.start_parties(0..3);
    series
}

#[tokio::test(start_paused = true)]
async fn a_series_reports_with_its_carried_input_soon_after_many_missed_periods() {
    let (cluster, missed_count) = (&Cluster::start_default().await, 600);
    let series = miss_periods(cluster, missed_count).await;
    let job = series.with_occurrence(missed_count + 10).unwrap();
    super::sleep_until(cluster, job.instance.get_opening_time()).await;
    cluster.submit_inputs(&job, 0..3, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 103);
    assert!(cluster.lock_world().now < job.instance.get_deadline() + PERIOD);
}

#[tokio::test(start_paused = true)]
async fn a_series_can_be_cancelled_while_it_is_behind() {
    let cluster = &Cluster::start_default().await;
    let series = miss_periods(cluster, 20).await;
    let id = series.get_id().with_occurrence(None);
    let is_held_back = |_, _, message: &Message| has_job_register(message, "hourly@5");
    let cancellation = cluster.desk.cancel_job(&id, cluster.get_deadline());
    cluster
        .run_with_drops(is_held_back, cancellation)
        .await
        .unwrap();
    sleep_seconds(30).await;
    let jobs = cluster
        .desk
        .list_jobs(cluster.get_deadline())
        .await
        .unwrap();
    let last = jobs[0].id.get_occurrence().unwrap();
    assert!((21..=23).contains(&last), "{last}");
    assert!(jobs[0].failure.as_ref().unwrap().contains("cancelled"));
}

/// The time to catch up still grows with the outage.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the series is not current")]
async fn a_series_is_current_within_30_seconds_of_any_outage_on_slow_links() {
    let (cluster, missed_count) = (&Cluster::start_default().await, 5000);
    let id = miss_periods(cluster, missed_count)
        .await
        .get_id()
        .with_occurrence(None);
    // Messages arrive in batches, after at most 500 ms.
    tokio::time::sleep(LATENCY / 2).await;
    let mut held_packets = Vec::new();
    for tick in 0..Duration::from_secs(30).div_duration_f64(LATENCY) as u32 {
        held_packets.extend(cluster.lock_world().packets.drain(..));
        if tick % 25 == 24 {
            cluster.lock_world().packets.extend(held_packets.drain(..));
        }
        tokio::time::sleep(LATENCY).await;
    }
    let status = cluster.desk.get_status(&id, cluster.get_deadline()).await;
    let occurrence = status.unwrap().id.get_occurrence().unwrap();
    assert!(
        occurrence > missed_count,
        "the series is not current: {occurrence}"
    );
}
