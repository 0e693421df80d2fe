//! Members without a party join, change their keys and leave under 30 series, with n-(2t+1) parties down.

use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::try_join_all;
use quorate_client::{Job, JobParameters, NetworkClient, Series};
use quorate_types::ids::BankId;
use quorate_types::roster::RosterChange;
use tokio::task::block_in_place;

use crate::measurement::{Measurement, Summary};
use crate::members::{build_client_addition, build_removal};
use crate::options::Options;
use crate::testbed::Testbed;
use crate::workload::{ReportWorkload, Workload};

const DEFAULT_SERIES_COUNT: u16 = 30;
const PERIOD: Duration = Duration::from_secs(25);
const DEADLINE: Duration = Duration::from_secs(15);
const RECIPIENT_NAME: &str = "supervisor";

/// Makes one change per occurrence, during the submissions. `change` is the time from the start of the last
/// approval until a client knows that the change is in effect.
pub async fn run_roster_change(options: &Options) -> anyhow::Result<Summary> {
    let testbed = &Testbed::start_cluster(options, Some(options.bandwidth_mbit), options.seed)?;
    let quorum_size = testbed
        .cluster
        .get_roster()
        .get_parameters()
        .get_quorum_size();
    for party in testbed.cluster.get_parties().iter().skip(quorum_size) {
        block_in_place(|| testbed.cluster.kill_party(party))?;
    }
    let bank_count = testbed.get_bank_count();
    let workload = &*ReportWorkload::generate_workload(
        options,
        bank_count + 1,
        options.counterparties,
        options.seed,
    );
    let series = create_series(
        testbed,
        workload,
        options.jobs.unwrap_or(DEFAULT_SERIES_COUNT),
    )
    .await?;

    let new_bank = BankId::from_index(bank_count);
    let (addition, config_path) = testbed.create_bank_files(new_bank)?;
    let build_rekeying = |name: &str| RosterChange {
        replaced_keys: build_client_addition(name).added_clients,
        ..RosterChange::default()
    };
    let changes = [
        addition,
        build_client_addition(RECIPIENT_NAME),
        build_rekeying(&new_bank.to_string()),
        build_removal(&new_bank.to_string()),
        build_rekeying(RECIPIENT_NAME),
        build_removal(RECIPIENT_NAME),
    ];
    let (operators, mut measurement) = (testbed.list_operators()?, Measurement::default());
    for (change, occurrence) in changes.iter().zip(1..) {
        // The new bank submits to occurrence 2. Its input is carried into 3, and it leaves while 4 waits for it.
        let new_client = (occurrence == 2)
            .then(|| NetworkClient::connect_from_file(&config_path))
            .transpose()?;
        let expected_banks =
            Vec::from_iter(0..bank_count + usize::from((2..=3).contains(&occurrence)));
        let jobs = Vec::from_iter(
            series
                .iter()
                .filter_map(|job| job.with_occurrence(occurrence)),
        );
        let opening_time = jobs
            .first()
            .context("no series")?
            .instance
            .get_opening_time();
        let deadline = testbed.desk.compute_deadline(3 * PERIOD);
        let roster = testbed.desk.propose_roster_change(change, deadline).await?;
        let approve_change = |index: usize| {
            operators[index].approve_roster_change(roster.get_fingerprint(), deadline)
        };
        try_join_all((1..quorum_size).map(approve_change)).await?;
        tokio::time::sleep(opening_time - testbed.desk.get_wall_time()).await;
        let complete_change = async {
            let started_at = Instant::now();
            approve_change(0).await?;
            testbed
                .desk
                .wait_for_roster(&[roster.get_fingerprint()], deadline)
                .await?;
            Ok(started_at.elapsed())
        };
        let run_job =
            |job| run_occurrence(testbed, workload, job, new_client.as_ref(), &expected_banks);
        let (change_time, outcomes) =
            tokio::try_join!(complete_change, try_join_all(jobs.iter().map(run_job)))?;
        measurement.add_duration("change", change_time);
        outcomes
            .into_iter()
            .for_each(|outcome| measurement.merge_round(outcome));
    }
    Ok(measurement.build_summary(options.scenario))
}

async fn create_series(
    testbed: &Testbed,
    workload: &dyn Workload,
    count: u16,
) -> anyhow::Result<Vec<Job>> {
    let series =
        Series::new(PERIOD, 10 * PERIOD).with_start_time(testbed.desk.get_wall_time() + PERIOD);
    let create_job = async |index| {
        let parameters = JobParameters {
            series: Some(series),
            deadline: DEADLINE,
            ..workload.build_parameters(format!("series-{index}").parse()?)?
        };
        anyhow::Ok(
            testbed
                .desk
                .create_job(&parameters, testbed.desk.compute_deadline(PERIOD))
                .await?,
        )
    };
    try_join_all((0..count).map(create_job)).await
}

/// Submits for all first banks and any `new_bank`, and measures the time from due to the checked result.
async fn run_occurrence(
    testbed: &Testbed,
    workload: &dyn Workload,
    job: &Job,
    new_bank: Option<&NetworkClient>,
    expected_banks: &[usize],
) -> anyhow::Result<Measurement> {
    let (bank_count, deadline) = (
        testbed.get_bank_count(),
        testbed.desk.compute_deadline(3 * PERIOD),
    );
    let submit_input = async |index| {
        let submit = |client: NetworkClient| async move {
            client
                .submit_input(job, workload.get_values(index), false, deadline)
                .await
        };
        match new_bank.filter(|_| index == bank_count) {
            Some(client) => Ok(submit(client.clone()).await?),
            None => testbed.run_with_bank(index, submit).await,
        }
    };
    try_join_all((0..bank_count + usize::from(new_bank.is_some())).map(submit_input)).await?;
    let result = testbed.desk.get_result(job, true, deadline).await?;
    let mut measurement = Measurement::default();
    let job_time = testbed.desk.get_wall_time() - result.certificate.plan.get_due_time();
    measurement.job_seconds.push(job_time.as_secs_f64());
    measurement.wrong_count = usize::from(workload.verify_result(&result, expected_banks).is_err());
    Ok(measurement)
}
