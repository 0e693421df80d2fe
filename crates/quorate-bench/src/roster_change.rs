//! Members and parties join, change their keys and leave under 30 series, with n-(2t+1) parties down.

use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::try_join_all;
use quorate::cluster::MemberChanges;
use quorate_client::{Job, JobParameters, NetworkClient, Series};
use quorate_types::ids::{BankId, PartySet};
use quorate_types::roster::RosterChange;
use tokio::task::block_in_place;

use crate::measurement::{Measurement, Summary};
use crate::members::{build_client_addition, build_removal};
use crate::options::Options;
use crate::testbed::Testbed;
use crate::workload::{ReportWorkload, Workload};

pub const DEFAULT_SERIES_COUNT: u16 = 30;
pub const PERIOD: Duration = Duration::from_secs(25);
const DEADLINE: Duration = Duration::from_secs(15);
/// During a change of the parties, the series start their submissions evenly over this time, which includes the seal.
pub const SUBMISSION_SPREAD: Duration = Duration::from_secs(8);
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
        (PERIOD, Duration::ZERO),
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
        let run_job = |job| {
            run_occurrence(
                testbed,
                workload,
                job,
                (bank_count, new_client.as_ref()),
                &expected_banks,
            )
        };
        let (change_time, outcomes) =
            tokio::try_join!(complete_change, try_join_all(jobs.iter().map(run_job)))?;
        measurement.add_duration("change", change_time);
        outcomes
            .into_iter()
            .for_each(|outcome| measurement.merge_round(outcome));
    }
    let first_occurrence = changes.len() as u32 + 1;
    measurement.merge_round(change_parties(testbed, workload, &series, first_occurrence).await?);
    Ok(measurement.build_summary(options.scenario))
}

/// Makes one change of the parties in every second occurrence. The last bank submits to none, so its carried input moves.
/// `submission_across_seal` is the time of the submissions to a job during which the parties change, and `resharing`
/// that from the proposal until the old stores are erased.
async fn change_parties(
    testbed: &Testbed,
    workload: &dyn Workload,
    series: &[Job],
    first_occurrence: u32,
) -> anyhow::Result<Measurement> {
    let bank_count = testbed.get_bank_count();
    let list_name = |index| vec![BankId::from_index(index).to_string()];
    let changes = [
        MemberChanges {
            add_party: list_name(bank_count + 1),
            ..MemberChanges::default()
        },
        MemberChanges {
            rekey: list_name(0),
            ..MemberChanges::default()
        },
        MemberChanges {
            remove: list_name(bank_count + 1),
            ..MemberChanges::default()
        },
    ];
    let (banks, mut measurement) = (Vec::from_iter(0..bank_count), Measurement::default());
    let running_parties = PartySet::with_all(
        testbed
            .cluster
            .get_roster()
            .get_parameters()
            .get_quorum_size(),
    );
    let run_job = async |(index, occurrence): (usize, u32)| {
        let delay = SUBMISSION_SPREAD * index as u32 / series.len() as u32;
        let job = wait_for_opening(testbed, &series[index], occurrence, delay).await?;
        run_occurrence(testbed, workload, &job, (bank_count - 1, None), &banks).await
    };
    for (change, occurrence) in changes.iter().zip((first_occurrence..).step_by(2)) {
        let complete_change = async {
            wait_for_opening(testbed, &series[0], occurrence, Duration::ZERO).await?;
            let started_at = Instant::now();
            let roster = testbed.change_members(change, 3 * PERIOD).await?;
            let change_time = started_at.elapsed();
            testbed
                .wait_for_retirement(&roster, running_parties, 10 * PERIOD)
                .await?;
            Ok((change_time, started_at.elapsed()))
        };
        let jobs =
            (0..series.len()).flat_map(|index| [(index, occurrence), (index, occurrence + 1)]);
        let (times, outcomes) =
            tokio::try_join!(complete_change, try_join_all(jobs.map(&run_job)))?;
        measurement.add_duration("party_change", times.0);
        measurement.add_duration("resharing", times.1);
        outcomes
            .into_iter()
            .for_each(|outcome| measurement.merge_round(outcome));
    }
    Ok(measurement)
}

/// Returns `occurrence` of `series`, `delay` after it has opened.
pub async fn wait_for_opening(
    testbed: &Testbed,
    series: &Job,
    occurrence: u32,
    delay: Duration,
) -> anyhow::Result<Job> {
    let job = series
        .with_occurrence(occurrence)
        .context("the job is no series")?;
    tokio::time::sleep(job.instance.get_opening_time() + delay - testbed.desk.get_wall_time())
        .await;
    Ok(job)
}

/// Creates `count` series with this `period`, whose openings are spread over `opening_spread`.
pub async fn create_series(
    testbed: &Testbed,
    workload: &dyn Workload,
    count: u16,
    (period, opening_spread): (Duration, Duration),
) -> anyhow::Result<Vec<Job>> {
    let start_time = testbed.desk.get_wall_time() + period;
    let create_job = async |index| {
        let offset =
            Duration::from_secs(opening_spread.as_secs() * u64::from(index) / u64::from(count));
        let parameters = JobParameters {
            series: Some(Series::new(period, 10 * period).with_start_time(start_time + offset)),
            deadline: DEADLINE.mul_f64(period.div_duration_f64(PERIOD)),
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

/// Submits for the first `bank_count` banks and any `new_bank`, and measures the time from due to the checked result.
pub async fn run_occurrence(
    testbed: &Testbed,
    workload: &dyn Workload,
    job: &Job,
    (bank_count, new_bank): (usize, Option<&NetworkClient>),
    expected_banks: &[usize],
) -> anyhow::Result<Measurement> {
    let (started_at, deadline) = (Instant::now(), testbed.desk.compute_deadline(3 * PERIOD));
    let first_epoch = testbed.desk.get_chain().get_epoch();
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
    let mut measurement = Measurement::default();
    let has_new_parties = testbed.desk.get_chain().get_epoch() != first_epoch;
    let name = match has_new_parties {
        true => "submission_across_seal",
        false => "submission",
    };
    measurement.add_duration(name, started_at.elapsed());
    let result = testbed.desk.get_result(job, true, deadline).await?;
    let job_time = testbed.desk.get_wall_time()
        - result
            .certificate
            .plan
            .get_due_time(&testbed.desk.get_chain());
    measurement.job_seconds.push(job_time.as_secs_f64());
    measurement.wrong_count = usize::from(workload.verify_result(&result, expected_banks).is_err());
    Ok(measurement)
}
