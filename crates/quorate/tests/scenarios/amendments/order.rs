//! A successful amendment is ordered after every earlier one, also if it changes nothing.

use std::time::Duration;

use quorate_api::limits::MAX_AMENDMENT_COUNT;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_circuit::Program;
use quorate_client::{AmendmentOptions, ClientError, Job, Series, SubmitOptions, ValueReader};
use quorate_files::Exposures;

use super::{amend_list, create_series, format_rows, submit_inputs};
use crate::cluster::{Cluster, build_parameters, sleep_seconds};
use crate::world::{LATENCY, Packet};

async fn amend_top_count(cluster: &Cluster, top_count: usize) -> Result<Job, ClientError> {
    let options = AmendmentOptions {
        top: Some(top_count),
        ..AmendmentOptions::default()
    };
    let id = "hourly".parse().unwrap();
    (cluster.desk)
        .amend_series(&id, options, None, cluster.get_deadline())
        .await
}

async fn read_top_count(cluster: &Cluster, id: &str) -> usize {
    let id = id.parse().unwrap();
    let job = cluster.desk.get_job(&id, cluster.get_deadline()).await;
    match &*job.unwrap().program {
        Program::Report(report) => report.top_count,
        _ => panic!("expected a report"),
    }
}

/// Abandons an amendment to `top_count`, and returns its proposals before any party has them.
async fn intercept_amendment(cluster: &Cluster, top_count: usize) -> Vec<Packet> {
    let is_proposal = |packet: &Packet| {
        matches!(packet, Packet::Request(_, _, request)
            if matches!(request.body, RequestBody::AmendSeries { .. }))
    };
    let mut amendment = Box::pin(amend_top_count(cluster, top_count));
    loop {
        let outcome = tokio::time::timeout(LATENCY / 4, &mut amendment).await;
        assert!(outcome.is_err(), "expected a proposal");
        let packets = &mut cluster.lock_world().packets;
        let (proposals, others): (Vec<_>, Vec<_>) = packets.drain(..).partition(is_proposal);
        packets.extend(others);
        if !proposals.is_empty() {
            return proposals;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_revert_applies_although_the_next_occurrence_is_final_and_has_its_values() {
    let cluster = &Cluster::start_default().await;
    create_series(cluster, None).await;
    let skipped_id = "hourly@2".parse().unwrap();
    sleep_seconds(11).await;
    (cluster.desk.cancel_job(&skipped_id, cluster.get_deadline()))
        .await
        .unwrap();
    for top_count in [1, 3] {
        let job = amend_top_count(cluster, top_count).await.unwrap();
        assert_eq!(job.instance.occurrence, Some(3));
        assert_eq!(read_top_count(cluster, "hourly@3").await, top_count);
    }
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_amendment_cannot_override_a_later_one_that_changes_nothing() {
    let cluster = &Cluster::start_default().await;
    create_series(cluster, None).await;
    let proposals = intercept_amendment(cluster, 1).await;
    amend_top_count(cluster, 3).await.unwrap();
    cluster.lock_world().packets.extend(proposals);
    sleep_seconds(30).await;
    for id in ["hourly@2", "hourly@3"] {
        assert_eq!(read_top_count(cluster, id).await, 3);
    }
}

#[tokio::test(start_paused = true)]
async fn repetitions_do_not_count_toward_the_amendments_of_an_occurrence() {
    let cluster = &Cluster::start_default().await;
    create_series(cluster, None).await;
    for _ in 0..=MAX_AMENDMENT_COUNT {
        let job = amend_top_count(cluster, 3).await.unwrap();
        assert_eq!(job.instance.count_own_amendments(), 0);
    }
    cluster.stop_parties(0..4);
    cluster.start_parties(0..4);
    let job = amend_top_count(cluster, 2).await.unwrap();
    assert_eq!(job.instance.occurrence, Some(2));
    sleep_seconds(20).await;
    assert_eq!(read_top_count(cluster, "hourly@2").await, 2);
}

#[tokio::test(start_paused = true)]
async fn the_first_definition_can_be_downloaded_after_the_first_occurrence_is_amended() {
    let (cluster, period) = (&Cluster::start_default().await, Duration::from_secs(3600));
    let mut parameters = build_parameters("hourly");
    let start_at = cluster.desk.compute_deadline(period);
    parameters.series = Some(Series::new(period, period).with_start_time(start_at));
    let first = cluster.create_job(&parameters).await.unwrap();
    assert_eq!(
        amend_top_count(cluster, 1).await.unwrap().get_id(),
        first.get_id()
    );
    let program = first.instance.get_specification().program;
    let answer = cluster.send_request(
        4,
        RequestBody::GetContent(first.get_id(), program.digest, 0..1),
    );
    assert!(matches!(answer.await, ResponseBody::Content(..)));
}

#[tokio::test(start_paused = true)]
async fn a_submission_that_an_amendment_overtakes_uses_the_new_list() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, None).await;
    submit_inputs(cluster, &series, 1, 0..4).await;
    let (bank, id) = (&cluster.banks[3], "hourly@2".parse().unwrap());
    let outdated = bank.get_job(&id, cluster.get_deadline()).await.unwrap();
    amend_list(cluster, (0..101).rev()).await;
    submit_inputs(cluster, &series, 2, 0..3).await;
    let exposures = Exposures::from_rows("input", [("C1", "5000")]).unwrap();
    let reader = ValueReader::new(move |job| Ok(job.compute_values(&exposures)?.into()));
    let values = reader.read_values(&outdated).unwrap();
    let options = SubmitOptions {
        amendment_reader: Some(reader),
        ..SubmitOptions::default()
    };
    let submission = bank.submit_input(&outdated, values, options, cluster.get_deadline());
    assert_eq!(submission.await.unwrap().job.occurrence, Some(2));
    let rows = format_rows(cluster, "hourly@2", None).await;
    assert_eq!(rows, "C1=5003 C100=300 C99=297");
}
