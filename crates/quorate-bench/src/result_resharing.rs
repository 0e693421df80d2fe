//! The `roster-change-results` scenario: many retained results move to new parties, under due jobs and reads.

use std::time::{Duration, Instant};

use anyhow::Context;
use quorate::cluster::{LinkChange, LinkSelection, Links, MemberChanges};
use quorate_types::ids::BankId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio_util::sync::CancellationToken;

use crate::jobs::CALL_TIMEOUT;
use crate::measurement::{Measurement, Summary, compute_mean, find_maximum};
use crate::options::Options;
use crate::retention::{ARCHIVE_SETTING, archive_jobs, verify_result};
use crate::roster_change::run_occurrence;
use crate::testbed::Testbed;
use crate::workload::ReportWorkload;

const REFERENCE_JOB_COUNT: usize = 5;
const RETIREMENT_TIMEOUT: Duration = Duration::from_secs(1800);

/// Replaces one party's key. `resharing` is the time from the proposal until the old stores are erased. The job times are
/// those of the reports meanwhile, and the ratios compare them with the mean before the change.
pub async fn run_result_resharing(options: &Options) -> anyhow::Result<Summary> {
    let mut options = options.clone();
    options.settings.insert(0, ARCHIVE_SETTING.to_owned());
    let testbed = &Testbed::start_cluster(&options, Some(options.bandwidth_mbit), options.seed)?;
    let result_count = options.retained_jobs.iter().copied().fold(1, usize::max);
    archive_without_latency(testbed, result_count).await?;
    let banks = Vec::from_iter(0..testbed.get_bank_count());
    let workload = &*ReportWorkload::generate_workload(
        &options,
        banks.len(),
        options.counterparties,
        options.seed,
    );
    let run_report = async |name: String| {
        let (parameters, desk) = (workload.build_parameters(name.parse()?)?, &testbed.desk);
        let job = desk
            .create_job(&parameters, desk.compute_deadline(CALL_TIMEOUT))
            .await?;
        run_occurrence(testbed, workload, &job, (banks.len(), None), &banks).await
    };
    let (mut reference, mut measurement) = (Measurement::default(), Measurement::default());
    for index in 0..REFERENCE_JOB_COUNT {
        reference.merge_round(run_report(format!("reference-{index}")).await?);
    }

    let changes = MemberChanges {
        rekey: vec![BankId(0).to_string()],
        ..MemberChanges::default()
    };
    let (started_at, retirement) = (Instant::now(), CancellationToken::new());
    let complete_change = async {
        let roster = testbed.change_members(&changes, RETIREMENT_TIMEOUT).await?;
        testbed
            .wait_for_retirement(&roster, roster.get_parties(), RETIREMENT_TIMEOUT)
            .await?;
        retirement.cancel();
        anyhow::Ok(started_at.elapsed())
    };
    let run_reports = async {
        while !retirement.is_cancelled() {
            let name = format!("report-{}", measurement.job_seconds.len());
            measurement.merge_round(run_report(name).await?);
        }
        Ok(())
    };
    let read_results = async {
        let (mut random, mut reads) = (
            ChaCha8Rng::seed_from_u64(options.seed),
            Measurement::default(),
        );
        while !retirement.is_cancelled() {
            reads.add_duration(
                "read",
                verify_result(testbed, random.random_range(0..result_count)).await?,
            );
        }
        Ok(reads)
    };
    let (resharing_time, (), reads) = tokio::try_join!(complete_change, run_reports, read_results)?;
    verify_result(testbed, 0).await?;
    let (seconds, reference_seconds) = (
        measurement.job_seconds.clone(),
        compute_mean(&reference.job_seconds),
    );
    measurement.add_to_maximum(
        "mean_job_ratio",
        [compute_mean(&seconds) / reference_seconds],
    );
    measurement.add_to_maximum(
        "max_job_ratio",
        [find_maximum(&seconds) / reference_seconds],
    );
    measurement.add_duration("resharing", resharing_time);
    measurement.merge_round(reads);
    measurement.merge_failures(reference);
    Ok(measurement.build_summary(options.scenario))
}

async fn archive_without_latency(testbed: &Testbed, job_count: usize) -> anyhow::Result<()> {
    let path = testbed
        .cluster
        .get_links_path()
        .context("no link emulation")?;
    let (wide_area_links, mut links) = (Links::read_file(&path)?, Links::read_file(&path)?);
    for (member, _) in testbed.cluster.get_roster().iter_members() {
        let selection = LinkSelection {
            member,
            peer: None,
            is_one_way: false,
        };
        links.apply_change(selection, LinkChange::LatencyMs(0.0))?;
    }
    links.write_file(&path)?;
    archive_jobs(testbed, 0..job_count).await?;
    eprintln!("{job_count} jobs are archived");
    Ok(wide_area_links.write_file(&path)?)
}
