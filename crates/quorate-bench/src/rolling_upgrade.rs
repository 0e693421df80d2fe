//! Every bank in turn installs a later release under 30 series. The clients keep the first release.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use quorate::cluster::{DEFAULT_START_TIMEOUT, LocalCluster, write_stamped_executable};
use quorate_client::{ClientSetup, UpgradeStatus};
use quorate_release::{Release, get_own_release};
use quorate_types::time::Timestamp;
use tokio::task::spawn_blocking;

use crate::measurement::{Measurement, Summary, find_maximum};
use crate::options::Options;
use crate::roster_change::{
    DEFAULT_SERIES_COUNT, PERIOD, SUBMISSION_SPREAD, create_series, run_occurrence,
    wait_for_opening,
};
use crate::testbed::{Testbed, copy_logs, find_executable};
use crate::workload::ReportWorkload;

const MAX_PAUSE: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The submissions are spread, so that the switch has to wait for a gap, or with `--staggered` meets running jobs. `switch` is the time from the last
/// bank's restart until all running parties are ready with the release. `pause_seconds` is the longest time of any
/// job beyond the longest one before the first installation.
pub async fn run_rolling_upgrade(options: &Options) -> anyhow::Result<Summary> {
    let testbed = &Testbed::start_cluster(options, Some(options.bandwidth_mbit), options.seed)?;
    let outcome = measure_upgrade(options, testbed).await;
    if let Some(directory) = &options.log_directory {
        copy_logs(&testbed.cluster, directory)?;
    }
    Ok(outcome?.build_summary(options.scenario))
}

async fn measure_upgrade(options: &Options, testbed: &Testbed) -> anyhow::Result<Measurement> {
    let bank_count = testbed.get_bank_count();
    let banks = Vec::from_iter(0..bank_count);
    let workload = &*ReportWorkload::generate_workload(
        options,
        bank_count,
        options.counterparties,
        options.seed,
    );
    let (opening_spread, submission_spread) = match options.staggered {
        true => (options.series_period, Duration::ZERO),
        false => (
            Duration::ZERO,
            SUBMISSION_SPREAD.mul_f64(options.series_period.div_duration_f64(PERIOD)),
        ),
    };
    let series = create_series(
        testbed,
        workload,
        options.jobs.unwrap_or(DEFAULT_SERIES_COUNT),
        (options.series_period, opening_spread),
    )
    .await?;
    let run_job = async |index: usize, occurrence| {
        let delay = submission_spread * index as u32 / series.len() as u32;
        let job = wait_for_opening(testbed, &series[index], occurrence, delay).await?;
        run_occurrence(testbed, workload, &job, (bank_count, None), &banks).await
    };
    let run_jobs = async |occurrence| {
        let outcomes =
            try_join_all((0..series.len()).map(|index| run_job(index, occurrence))).await?;
        let mut measurement = Measurement::default();
        outcomes
            .into_iter()
            .for_each(|outcome| measurement.merge_round(outcome));
        anyhow::Ok(measurement)
    };

    let has_switched = Cell::new(false);
    let run_series = async {
        let mut measurement = Measurement::default();
        // Banks submit by the clock, also while an earlier occurrence has no result.
        let mut occurrences = FuturesUnordered::new();
        for occurrence in 2.. {
            let opening = wait_for_opening(testbed, &series[0], occurrence, Duration::ZERO);
            tokio::pin!(opening);
            loop {
                tokio::select! {
                    Some(outcome) = occurrences.next() => measurement.merge_round(outcome?),
                    job = &mut opening => break drop(job?),
                }
            }
            occurrences.push(run_jobs(occurrence));
            if has_switched.get() {
                break;
            }
        }
        while let Some(outcome) = occurrences.next().await {
            measurement.merge_round(outcome?);
        }
        anyhow::Ok(measurement)
    };
    let upgrade = async {
        let measurement = run_jobs(1).await?;
        let first_job = series[0]
            .with_occurrence(1)
            .context("the job is no series")?;
        let switch_time =
            upgrade_parties(options, testbed, first_job.instance.get_opening_time()).await?;
        has_switched.set(true);
        Ok((measurement, switch_time))
    };
    let (later_jobs, (mut measurement, switch_time)) = tokio::try_join!(run_series, upgrade)?;
    let reference_seconds = find_maximum(&measurement.job_seconds);
    measurement.merge_round(later_jobs);
    measurement.add_duration("switch", switch_time);
    let pause_seconds = find_maximum(&measurement.job_seconds) - reference_seconds;
    measurement.add_to_maximum("pause_seconds", [pause_seconds]);
    if pause_seconds > MAX_PAUSE.as_secs_f64() {
        (measurement.violations).push(format!(
            "a job paused for {pause_seconds:.1} s, expected at most {MAX_PAUSE:?}"
        ));
    }
    Ok(measurement)
}

/// The last bank restarts as an occurrence opens. Returns the time from then until the switch is complete.
async fn upgrade_parties(
    options: &Options,
    testbed: &Testbed,
    mut opening_time: Timestamp,
) -> anyhow::Result<Duration> {
    let cluster: &LocalCluster = &testbed.cluster;
    let executable = match &options.next_executable {
        Some(path) => path.clone(),
        None => {
            let path = cluster.get_directory().join("next-release");
            let release = Release::new(get_own_release().major + 1, 0, 0);
            write_stamped_executable(&find_executable(options)?, &release, &path)?;
            path
        }
    };
    let upgrade_party = async |party| {
        let (cluster, executable) = (cluster.clone(), executable.clone());
        anyhow::Ok(
            spawn_blocking(move || {
                cluster.upgrade_party(party, &executable, DEFAULT_START_TIMEOUT)
            })
            .await??,
        )
    };
    let parties = Vec::from_iter(cluster.get_parties().iter());
    let (&last_party, other_parties) = parties.split_last().context("no party")?;
    for &party in other_parties {
        upgrade_party(party).await?;
    }
    while opening_time < testbed.desk.get_wall_time() {
        opening_time = opening_time + options.series_period;
    }
    tokio::time::sleep(opening_time - testbed.desk.get_wall_time()).await;
    let started_at = Instant::now();
    let release = upgrade_party(last_party).await?;
    let failed_parties = other_parties.iter().copied().take(options.failed_parties);
    cluster.kill_parties(failed_parties.collect())?;

    let setup = ClientSetup::load_files(&cluster.get_client_config_path(cluster.get_risk_desk()))?;
    loop {
        let status = UpgradeStatus::fetch_status(setup.get_membership(), None, PERIOD).await?;
        let mut parties = status.parties.iter().skip(options.failed_parties);
        if parties.all(|party| party.is_ready && party.running_release.as_ref() == Some(&release)) {
            return Ok(started_at.elapsed());
        }
        ensure!(
            started_at.elapsed() < DEFAULT_START_TIMEOUT,
            "the parties have not switched: {status:?}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
