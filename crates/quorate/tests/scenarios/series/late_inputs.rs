//! An input that has missed its occurrence is saved for the following ones.

mod attempts;
mod order;
mod reports;

use std::time::Duration;

use quorate_api::plan::JobFailure;
use quorate_api::refusal::Refusal;
use quorate_api::request::{InputProposal, ResponseBody};
use quorate_client::{
    AmendmentOptions, AuditDocument, ClientError, InputReceipt, InputUsage, Job, JobState,
    ListSource, Series, SubmitOptions, ValueReader,
};
use quorate_files::Exposures;
use quorate_protocol::directory::DirectoryConfig;
use quorate_types::time::Timestamp;

use super::{PERIOD, create_series, wait_for_occurrence};
use crate::amendments::choose_parameters;
use crate::cluster::{
    Cluster, build_parameters, build_values, get_refusal, get_total, sleep_seconds,
};
use crate::completeness::wipe_each_disk;

const LATE_BANK: usize = 3;
const CONFIG: DirectoryConfig = DirectoryConfig {
    compiler_version: quorate_circuit::COMPILER_VERSION,
    retention: Duration::from_secs(3600),
    archive_delay: Duration::from_secs(1),
    key_rotation_period: None,
};

async fn submit_late(
    cluster: &Cluster,
    job: &Job,
    amount: i64,
    is_replacement: bool,
) -> Result<InputReceipt, ClientError> {
    let options = SubmitOptions {
        is_replacement,
        needs_proof: false,
        amendment_reader: None,
        late_reader: Some(ValueReader::new(move |_| Ok(build_values(amount).into()))),
    };
    let bank = &cluster.banks[LATE_BANK];
    (bank.submit_input(job, build_values(amount), options, cluster.get_deadline())).await
}

/// Runs `occurrence` with the amount 1 of each other bank. Returns its total, and whether a bank is stale.
async fn run_occurrence(cluster: &Cluster, series: &Job, occurrence: u32) -> (i128, bool) {
    let job = wait_for_occurrence(cluster, series, occurrence).await;
    cluster.submit_inputs(&job, 0..LATE_BANK, 1).await;
    let result = cluster.wait_for_result(&job).await.unwrap();
    (get_total(&result), !result.stale_banks.is_empty())
}

async fn list_expiry_times(cluster: &Cluster, series: &Job) -> Vec<Timestamp> {
    let id = series.get_id().with_occurrence(None);
    let status = cluster.desk.get_status(&id, cluster.get_deadline()).await;
    Vec::from_iter(
        status
            .unwrap()
            .expiring_inputs
            .iter()
            .map(|input| input.expires_at),
    )
}

fn get_opening_time(series: &Job, occurrence: u32) -> Timestamp {
    let job = series.with_occurrence(occurrence).unwrap();
    job.instance.get_opening_time()
}

#[tokio::test(start_paused = true)]
async fn a_late_input_survives_lost_disks_and_ages_from_the_missed_occurrence() {
    for is_dealt in [false, true] {
        let cluster = &Cluster::start_with_parameters(choose_parameters(is_dealt), CONFIG).await;
        let series = create_series(cluster, 2 * PERIOD).await;
        cluster.submit_inputs(&series, 0..4, 100).await;
        assert_eq!(list_expiry_times(cluster, &series).await, []);
        assert_eq!(run_occurrence(cluster, &series, 2).await, (103, true));
        assert_eq!(
            list_expiry_times(cluster, &series).await,
            [get_opening_time(&series, 4)]
        );

        let missed = series.with_occurrence(2).unwrap();
        let refusal = get_refusal(cluster.submit_input(&missed, LATE_BANK, 200).await);
        assert_eq!(refusal, Refusal::JobClosed(missed.get_id()));
        cluster.stop_parties([LATE_BANK]);
        let receipt = submit_late(cluster, &missed, 200, false).await.unwrap();
        receipt.verify(&cluster.roster).unwrap();
        assert_eq!(
            (receipt.job.occurrence, receipt.record.missed_occurrence),
            (Some(3), Some(2))
        );
        assert_eq!(
            list_expiry_times(cluster, &series).await,
            [get_opening_time(&series, 5)]
        );
        cluster.start_parties([LATE_BANK]);
        for (occurrence, expected) in [(3, (203, true)), (4, (203, true)), (5, (3, false))] {
            assert_eq!(run_occurrence(cluster, &series, occurrence).await, expected);
            let party = occurrence as usize - 3;
            cluster.lock_world().wipe_disk(party);
            cluster.start_parties([party]);
        }
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn an_occurrence_with_a_late_input_waits_for_the_timely_one() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    for (occurrence, amount) in [(2, 300), (4, 200)] {
        let missed = wait_for_occurrence(cluster, &series, occurrence - 1).await;
        sleep_seconds(6).await;
        submit_late(cluster, &missed, 200, false).await.unwrap();
        let job = wait_for_occurrence(cluster, &series, occurrence).await;
        cluster.submit_inputs(&job, 0..LATE_BANK, 1).await;
        sleep_seconds(1).await;
        let status = cluster
            .desk
            .get_status(&job.get_id(), cluster.get_deadline())
            .await;
        let status = status.unwrap();
        assert_eq!(
            (status.state, status.stale_banks.len()),
            (JobState::Collecting, 1)
        );

        cluster.submit_input(&job, LATE_BANK, amount).await.unwrap();
        let result = cluster.wait_for_result(&job).await.unwrap();
        assert_eq!(
            (get_total(&result), result.stale_banks.len()),
            (i128::from(amount) + 3, 0)
        );
        assert!(cluster.lock_world().now < job.instance.get_deadline());
        assert_eq!(list_expiry_times(cluster, &series).await, []);
        let refusal = get_refusal(submit_late(cluster, &missed, 200, true).await);
        assert_eq!(refusal, Refusal::NewerInput(job.get_id()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_input_does_not_count_as_fresh() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    sleep_seconds(6).await;
    submit_late(cluster, &series, 200, false).await.unwrap();
    let job = wait_for_occurrence(cluster, &series, 2).await;
    cluster.submit_inputs(&job, 0..2, 1).await;
    assert!(matches!(
        cluster.wait_for_result(&job).await,
        Err(ClientError::JobFailed(
            _,
            JobFailure::TooFewFreshInputs { count: 2, .. }
        ))
    ));
    assert_eq!(run_occurrence(cluster, &series, 3).await, (203, true));
}

#[tokio::test(start_paused = true)]
async fn other_amounts_for_one_occurrence_need_a_replacement_and_the_last_one_counts() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    cluster.submit_inputs(&series, 0..LATE_BANK, 1).await;
    let timely = submit_late(cluster, &series, 100, false).await.unwrap();
    assert_eq!(timely.record.missed_occurrence, None);
    assert_eq!(cluster.wait_for_total(&series).await, 103);
    let repeated = submit_late(cluster, &series, 100, false).await.unwrap();
    assert_eq!(repeated.record, timely.record);
    let refusal = get_refusal(submit_late(cluster, &series, 200, false).await);
    assert_eq!(refusal, Refusal::AlreadySubmitted(series.get_id()));

    let late = submit_late(cluster, &series, 200, true).await.unwrap();
    assert_eq!(
        submit_late(cluster, &series, 200, true)
            .await
            .unwrap()
            .record,
        late.record
    );
    let early = series.with_occurrence(2).unwrap();
    let refusal = get_refusal(cluster.submit_input(&early, 0, 1).await);
    assert_eq!(refusal, Refusal::NotOpen(early.get_id()));
    let last = submit_late(cluster, &series, 300, true).await.unwrap();
    assert_eq!(run_occurrence(cluster, &series, 2).await, (303, true));
    let result = cluster
        .wait_for_result(&series.with_occurrence(2).unwrap())
        .await
        .unwrap();
    let documents =
        [&late, &last].map(|receipt| AuditDocument::from_receipt(&cluster.roster, receipt));
    let certificate = AuditDocument::from_certificate(&cluster.roster, &result.certificate);
    let documents = [&documents[..], &[certificate]].concat();
    assert!(matches!(
        documents[0].find_input_usage(&documents),
        Some(InputUsage::Replaced(_))
    ));
    submit_late(cluster, &series, 100, true).await.unwrap();
    assert_eq!(run_occurrence(cluster, &series, 3).await, (103, true));
}

#[tokio::test(start_paused = true)]
async fn a_late_input_passes_cancelled_occurrences() {
    let cluster = &Cluster::start_with(4, 1, CONFIG).await;
    let series = create_series(cluster, 10 * PERIOD).await;
    cancel_job(cluster, "hourly@2").await;
    sleep_seconds(6).await;
    let receipt = submit_late(cluster, &series, 200, false).await.unwrap();
    assert_eq!(receipt.job.occurrence, Some(3));
    cancel_job(cluster, "hourly@3").await;
    assert_eq!(run_occurrence(cluster, &series, 4).await, (203, true));
    cancel_job(cluster, "hourly").await;
    let missed = series.with_occurrence(4).unwrap();
    let refusal = get_refusal(submit_late(cluster, &missed, 300, false).await);
    assert_eq!(refusal, Refusal::SeriesEnded("hourly".parse().unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_late_input_that_the_end_of_its_series_has_discarded_cannot_be_repeated() {
    for cancelled_ids in [&["hourly"][..], &["hourly@2", "hourly"]] {
        let cluster = &Cluster::start_default().await;
        let mut parameters = build_parameters("hourly");
        parameters.deadline = PERIOD;
        parameters.series = Some(Series::new(24 * PERIOD, 72 * PERIOD).with_start_at_creation());
        let series = cluster.create_job(&parameters).await.unwrap();
        cluster.submit_inputs(&series, 0..4, 100).await;
        cluster.wait_for_result(&series).await.unwrap();
        submit_late(cluster, &series, 200, true).await.unwrap();
        for id in cancelled_ids {
            cancel_job(cluster, id).await;
        }
        let refusal = get_refusal(submit_late(cluster, &series, 200, true).await);
        assert_eq!(refusal, Refusal::SeriesEnded("hourly".parse().unwrap()));
    }
}

async fn cancel_job(cluster: &Cluster, id: &str) {
    let id = id.parse().unwrap();
    (cluster.desk.cancel_job(&id, cluster.get_deadline()).await).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_restores_the_late_input_that_a_timely_one_has_replaced() {
    for is_dealt in [false, true] {
        let cluster = &Cluster::start_with_parameters(choose_parameters(is_dealt), CONFIG).await;
        let mut parameters = build_parameters("hourly");
        parameters.deadline = 12 * PERIOD;
        parameters.series = Some(Series::new(24 * PERIOD, 72 * PERIOD).with_start_at_creation());
        let series = cluster.create_job(&parameters).await.unwrap();
        cluster.submit_inputs(&series, 0..4, 100).await;
        cluster.wait_for_result(&series).await.unwrap();
        submit_late(cluster, &series, 200, true).await.unwrap();
        let job = wait_for_occurrence(cluster, &series, 2).await;
        cluster.submit_input(&job, LATE_BANK, 300).await.unwrap();
        wipe_each_disk(cluster).await;
        cancel_job(cluster, "hourly@2").await;
        wipe_each_disk(cluster).await;
        let job = wait_for_occurrence(cluster, &series, 3).await;
        cluster.submit_inputs(&job, 0..LATE_BANK, 1).await;
        tokio::time::sleep(parameters.deadline).await;
        assert_eq!(cluster.wait_for_total(&job).await, 203);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_discarded_input_neither_refuses_nor_stands_for_a_late_one() {
    for (missed_occurrence, amount) in [(1, 200), (2, 300), (2, 400)] {
        let cluster = &Cluster::start_default().await;
        let series = create_series(cluster, 10 * PERIOD).await;
        let job = wait_for_occurrence(cluster, &series, 2).await;
        cluster.submit_input(&job, LATE_BANK, 300).await.unwrap();
        cancel_job(cluster, "hourly@2").await;
        let missed = series.with_occurrence(missed_occurrence).unwrap();
        let receipt = submit_late(cluster, &missed, amount, false).await.unwrap();
        assert_eq!(receipt.job.occurrence, Some(3));
        let expected = (i128::from(amount) + 3, true);
        assert_eq!(run_occurrence(cluster, &series, 3).await, expected);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_late_input_refuses_an_older_one() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    let missed = wait_for_occurrence(cluster, &series, 2).await;
    sleep_seconds(6).await;
    submit_late(cluster, &missed, 200, false).await.unwrap();
    let job = wait_for_occurrence(cluster, &series, 3).await;
    cluster.submit_input(&job, LATE_BANK, 300).await.unwrap();
    cancel_job(cluster, "hourly@3").await;
    let refusal = get_refusal(submit_late(cluster, &series, 100, true).await);
    assert_eq!(refusal, Refusal::NewerInput(missed.get_id()));
    let refusal = get_refusal(submit_late(cluster, &missed, 400, false).await);
    assert_eq!(refusal, Refusal::AlreadySubmitted(job.get_id()));
    submit_late(cluster, &missed, 400, true).await.unwrap();
    assert_eq!(run_occurrence(cluster, &series, 4).await, (403, true));
}

#[tokio::test(start_paused = true)]
async fn a_restored_late_input_is_repeated_without_a_replacement() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    let missed = wait_for_occurrence(cluster, &series, 2).await;
    sleep_seconds(6).await;
    submit_late(cluster, &missed, 200, false).await.unwrap();
    let job = wait_for_occurrence(cluster, &series, 3).await;
    cluster.submit_input(&job, LATE_BANK, 300).await.unwrap();
    cancel_job(cluster, "hourly@3").await;
    let outcome = submit_late(cluster, &missed, 200, false).await;
    outcome.expect("the repetition is refused");
    assert_eq!(run_occurrence(cluster, &series, 4).await, (203, true));
}

#[tokio::test(start_paused = true)]
async fn a_late_input_beyond_the_maximum_age_is_refused_and_blocks_no_amendment() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, PERIOD / 2).await;
    sleep_seconds(6).await;
    let [missed_id, next_id] = [1, 2].map(|number| series.get_id().with_occurrence(Some(number)));
    let refusal = get_refusal(submit_late(cluster, &series, 200, false).await);
    assert_eq!(refusal, Refusal::ExpiredInput(missed_id));
    let amend_age = async |max_input_age| {
        let options = AmendmentOptions {
            max_input_age: Some(max_input_age),
            ..AmendmentOptions::default()
        };
        let id = series.get_id().with_occurrence(None);
        let amendment = (cluster.desk).amend_series(&id, options, None, cluster.get_deadline());
        amendment.await.unwrap().instance.occurrence
    };
    assert_eq!(amend_age(PERIOD).await, Some(2));
    let mut record = submit_late(cluster, &series, 200, false)
        .await
        .unwrap()
        .record;
    assert_eq!(
        list_expiry_times(cluster, &series).await,
        [get_opening_time(&series, 3)]
    );
    assert_eq!(amend_age(3 * PERIOD).await, Some(3));
    assert_eq!(
        list_expiry_times(cluster, &series).await,
        [get_opening_time(&series, 5)]
    );

    for missed_occurrence in [0, 2] {
        record.missed_occurrence = Some(missed_occurrence);
        let request = cluster.build_commit(
            LATE_BANK,
            (next_id.clone(), 1),
            InputProposal::Input(record.clone()),
            false,
        );
        let response = cluster.send_request(LATE_BANK, request).await;
        assert!(matches!(
            response,
            ResponseBody::Refused(Refusal::InvalidRequest(_))
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_input_is_read_for_the_list_of_the_occurrence_that_takes_it() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    let list = ListSource::File("list".to_owned(), "counterparty_id\nC1\nC0\nC2\n".into());
    let (id, options) = (
        series.get_id().with_occurrence(None),
        AmendmentOptions::default(),
    );
    let amendment = (cluster.desk).amend_series(&id, options, Some(list), cluster.get_deadline());
    amendment.await.unwrap();
    sleep_seconds(6).await;
    let exposures = Exposures::from_rows("input", [("C0", "2"), ("C1", "-2")]).unwrap();
    let values = series.compute_values(&exposures).unwrap();
    let options = SubmitOptions {
        is_replacement: false,
        needs_proof: false,
        amendment_reader: None,
        late_reader: Some(ValueReader::new(move |job| {
            Ok(job.compute_values(&exposures)?.into())
        })),
    };
    let bank = &cluster.banks[LATE_BANK];
    (bank
        .submit_input(&series, values, options, cluster.get_deadline())
        .await)
        .unwrap();
    let job = wait_for_occurrence(cluster, &series, 2).await;
    cluster.submit_inputs(&job, 0..LATE_BANK, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 197);
}

#[tokio::test(start_paused = true)]
async fn an_input_that_races_the_deadline_is_in_its_occurrence_or_the_next() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 100 * PERIOD).await;
    let (mut previous_amount, mut late_count) = (0, 0);
    for (occurrence, lead_ms) in (1..).zip([500, 160, 80, 40, 20, 10, 5, 0, 500]) {
        let job = wait_for_occurrence(cluster, &series, occurrence).await;
        cluster.submit_inputs(&job, 0..LATE_BANK, 1).await;
        let now = cluster.lock_world().now;
        tokio::time::sleep(job.instance.get_deadline() - now - Duration::from_millis(lead_ms))
            .await;
        let amount = 100 * i64::from(occurrence);
        let receipt = submit_late(cluster, &job, amount, false).await.unwrap();
        let is_late = receipt.record.missed_occurrence.is_some();
        let expected = if is_late { previous_amount } else { amount };
        assert_eq!(
            cluster.wait_for_total(&job).await,
            i128::from(expected) + 3,
            "{lead_ms} ms"
        );
        (previous_amount, late_count) = (amount, late_count + u32::from(is_late));
    }
    assert!((2..8).contains(&late_count), "{late_count}");
}

#[tokio::test(start_paused = true)]
async fn a_late_input_is_repaired_before_its_occurrence_opens() {
    for is_dealt in [false, true] {
        let cluster = &Cluster::start_with_parameters(choose_parameters(is_dealt), CONFIG).await;
        let mut parameters = build_parameters("hourly");
        parameters.deadline = PERIOD / 2;
        parameters.series = Some(Series::new(12 * PERIOD, 24 * PERIOD).with_start_at_creation());
        let series = cluster.create_job(&parameters).await.unwrap();
        sleep_seconds(6).await;
        cluster.stop_parties([LATE_BANK]);
        submit_late(cluster, &series, 200, false).await.unwrap();
        cluster.start_parties([LATE_BANK]);
        wipe_each_disk(cluster).await;
        assert!(cluster.lock_world().now < get_opening_time(&series, 2));
        assert_eq!(run_occurrence(cluster, &series, 2).await, (203, true));
        cluster.stop_parties(0..4);
    }
}
