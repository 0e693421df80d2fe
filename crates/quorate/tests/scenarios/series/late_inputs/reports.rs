//! What results and statuses say about a late or carried input.

use quorate_client::JobStatus;
use quorate_protocol::message::Message;

use super::*;
use crate::packet_filter::has_job_register;

async fn get_status(cluster: &Cluster, job: &Job) -> JobStatus {
    let id = job.get_id();
    let status = cluster.desk.get_status(&id, cluster.get_deadline());
    status.await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_age_of_a_late_input_counts_from_the_missed_occurrence() {
    let cluster = &Cluster::start_with(4, 1, CONFIG).await;
    let series = create_series(cluster, 10 * PERIOD).await;
    let job = wait_for_occurrence(cluster, &series, 4).await;
    submit_late(cluster, &series, 200, false).await.unwrap();
    cluster.submit_inputs(&job, 0..LATE_BANK, 1).await;
    let stale_inputs = cluster.wait_for_result(&job).await.unwrap().stale_inputs;
    assert_eq!(stale_inputs[0].age_seconds, 35);
    assert_eq!(get_status(cluster, &job).await.stale_inputs, stale_inputs);
    wait_for_occurrence(cluster, &series, 7).await;
    assert!(
        cluster
            .count_archived_jobs()
            .iter()
            .all(|&count| count >= 4)
    );
    assert_eq!(get_status(cluster, &job).await.stale_inputs, stale_inputs);
}

#[tokio::test(start_paused = true)]
async fn a_late_input_lacks_the_rows_that_were_added_after_the_missed_occurrence() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    let amend_list = async |ids: &str| {
        let text = format!("counterparty_id\n{}\n", ids.replace(' ', "\n"));
        let list = ListSource::File("list".to_owned(), text.into());
        let (id, options) = ("hourly".parse().unwrap(), AmendmentOptions::default());
        let amendment =
            (cluster.desk).amend_series(&id, options, Some(list), cluster.get_deadline());
        amendment.await.unwrap()
    };
    let second = amend_list("C0 NEW C1 C2").await;
    sleep_seconds(6).await;
    let exposures = Exposures::from_rows("input", [("C0", "2")]).unwrap();
    let values = series.compute_values(&exposures).unwrap();
    let options = SubmitOptions {
        late_reader: Some(ValueReader::new(move |job| {
            Ok(job.compute_values(&exposures)?.into())
        })),
        ..SubmitOptions::default()
    };
    let bank = &cluster.banks[LATE_BANK];
    let submission = bank.submit_input(&series, values, options, cluster.get_deadline());
    submission.await.unwrap();
    let third = amend_list("C0 C1 NEWER C2 NEW").await;
    for (job, expected_ids) in [(second, vec!["NEW"]), (third, vec!["NEW", "NEWER"])] {
        let job = wait_for_occurrence(cluster, &series, job.instance.occurrence.unwrap()).await;
        let exposures = Exposures::from_rows("input", [("NEW", "1")]).unwrap();
        for bank in &cluster.banks[..LATE_BANK] {
            let values = job.compute_values(&exposures).unwrap();
            let submission = bank.submit_input(&job, values, false, cluster.get_deadline());
            submission.await.unwrap();
        }
        let result = cluster.wait_for_result(&job).await.unwrap();
        let report = result.to_report().unwrap();
        let rows = (report.rows.iter()).filter(|row| row.missing_banks == ["bank-04"]);
        let ids = Vec::from_iter(rows.map(|row| &row.counterparty_id));
        assert_eq!(ids, expected_ids);
        let note = format!("lacks {} of all rows", expected_ids.len());
        let notes = report.list_notes();
        assert!(notes.iter().any(|text| text.contains(&note)), "{notes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lagging_party_does_not_make_the_bank_of_a_replaced_late_input_stale() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    sleep_seconds(6).await;
    submit_late(cluster, &series, 200, false).await.unwrap();
    let job = wait_for_occurrence(cluster, &series, 2).await;
    let is_dropped =
        |_, receiver, message: &Message| receiver == 0 && has_job_register(message, "hourly@2");
    let read_status = async {
        cluster.submit_inputs(&job, 0..4, 1).await;
        assert_eq!(cluster.wait_for_total(&job).await, 4);
        get_status(cluster, &job).await
    };
    let status = cluster.run_with_drops(is_dropped, read_status).await;
    assert_eq!(status.submitted_banks.len(), 4);
    assert_eq!((status.stale_banks, status.stale_inputs), (vec![], vec![]));
}

#[tokio::test(start_paused = true)]
async fn the_age_of_an_input_to_the_first_occurrence_counts_from_its_opening() {
    let cluster = &Cluster::start_default().await;
    let mut parameters = build_parameters("hourly");
    let start_time = Timestamp(cluster.lock_world().now.0 - 25_000_000);
    parameters.deadline = PERIOD / 2;
    parameters.min_bank_count = Some(3);
    parameters.series = Some(Series::new(3 * PERIOD, PERIOD).with_start_time(start_time));
    let series = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&series, 0..4, 100).await;
    assert_eq!(run_occurrence(cluster, &series, 2).await, (103, true));
    let expiry_times = list_expiry_times(cluster, &series).await;
    assert_eq!(expiry_times, [get_opening_time(&series, 3)]);
    assert_eq!(run_occurrence(cluster, &series, 3).await, (3, false));
}

#[tokio::test(start_paused = true)]
async fn only_recipients_learn_that_a_late_file_exceeds_the_missed_list() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    let list = ListSource::File(
        "list".to_owned(),
        "counterparty_id\nC0\nNEW\nC1\nC2\n".into(),
    );
    let (id, options) = ("hourly".parse().unwrap(), AmendmentOptions::default());
    let amendment = (cluster.desk).amend_series(&id, options, Some(list), cluster.get_deadline());
    let occurrence = amendment.await.unwrap().instance.occurrence.unwrap();
    sleep_seconds(6).await;
    let values = quorate_client::InputValues {
        skipped_ids: vec!["NEW".to_owned()],
        ..vec![1; 3].into()
    };
    let options = SubmitOptions {
        late_reader: Some(ValueReader::new(|_| Ok(vec![1; 4].into()))),
        ..SubmitOptions::default()
    };
    let bank = &cluster.banks[LATE_BANK];
    let submission = bank.submit_input(&series, values, options, cluster.get_deadline());
    let record = submission.await.unwrap().record;
    // These are the terms of a file that fits the missed list.
    let terms = record.get_terms().unwrap().late.as_ref().unwrap();
    assert!(terms.has_missing_rows());
    let job = wait_for_occurrence(cluster, &series, occurrence).await;
    for bank in &cluster.banks[..LATE_BANK] {
        let submission = bank.submit_input(&job, vec![1; 4], false, cluster.get_deadline());
        submission.await.unwrap();
    }
    let result = cluster.wait_for_result(&job).await.unwrap();
    let report = result.to_report().unwrap();
    assert_eq!(report.stale_banks, ["bank-04"]);
    assert!(report.rows.iter().all(|row| row.missing_banks.is_empty()));
}
