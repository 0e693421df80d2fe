//! The `retention` scenario: what many archived jobs cost a party, and how long their repair takes.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use quorate::dataset::Dataset;
use quorate_client::{JobId, JobParameters, ListOptions, ReportOptions};
use quorate_files::CounterpartyList;
use quorate_types::ids::{PartyId, PartySet};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::jobs::CALL_TIMEOUT;
use crate::measurement::{Measurement, Summary};
use crate::options::Options;
use crate::testbed::Testbed;
use crate::usage::{MEGA, MEMORY_BYTES, PEAK_MEMORY_BYTES, Usage};

pub const ARCHIVE_SETTING: &str = "directory.archive_delay=\"1s\"";
const CONCURRENT_JOB_COUNT: usize = 100;
const VERIFIED_JOB_COUNT: usize = 20;
const MEASURED_PARTY: PartyId = PartyId(0);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const WAIT_TIMEOUT: Duration = Duration::from_secs(3600);
const IDLE_DURATION: Duration = Duration::from_secs(5);
const EVENT_LOOP_SECONDS: &str = "quorate_event_loop_seconds_total";

/// Runs small jobs on loopback, and measures one party whenever their number is one of `retained_jobs`.
/// The job times are those of reading an archived result.
pub async fn run_retention(options: &Options) -> anyhow::Result<Summary> {
    let mut options = options.clone();
    (options.settings).insert(0, ARCHIVE_SETTING.to_owned());
    let testbed = &Testbed::start_on_loopback(&options)?;
    let (mut measurement, mut first_number) = (Measurement::default(), 0);
    for &job_count in &options.retained_jobs {
        archive_jobs(testbed, first_number..job_count).await?;
        first_number = job_count;
        for (name, value) in measure_party(testbed).await? {
            eprintln!("{job_count} jobs: {name} = {value:.2}");
            measurement.add_to_maximum(&format!("{name}_at_{job_count}"), [value]);
        }
        (measurement.job_seconds).extend(verify_results(testbed, job_count).await?);
    }
    Ok(measurement.build_summary(options.scenario))
}

/// Runs the small jobs with `numbers`, and waits until they and all earlier ones are archived.
pub async fn archive_jobs(testbed: &Testbed, numbers: Range<usize>) -> anyhow::Result<()> {
    stream::iter(numbers.clone())
        .map(|number| run_job(testbed, number))
        .buffer_unordered(CONCURRENT_JOB_COUNT)
        .try_collect::<()>()
        .await?;
    wait_for_metric(testbed, "quorate_archived_job_count", numbers.end as f64).await
}

/// Checks the result of the job with `number`, and returns the time to read it.
pub async fn verify_result(testbed: &Testbed, number: usize) -> anyhow::Result<Duration> {
    let (started_at, deadline) = (Instant::now(), testbed.desk.compute_deadline(CALL_TIMEOUT));
    let result = (testbed
        .desk
        .get_named_result(&build_job_id(number)?, None, false, deadline))
    .await?;
    let total = result.to_report()?.rows[0].total_exposure;
    let expected = (number * testbed.get_bank_count()) as i128;
    ensure!(
        total == Some(expected),
        "job-{number} has the total {total:?}; expected {expected}"
    );
    Ok(started_at.elapsed())
}

fn build_job_id(number: usize) -> anyhow::Result<JobId> {
    Ok(format!("job-{number}").parse()?)
}

/// Every bank submits `number` for the first of two counterparties.
async fn run_job(testbed: &Testbed, number: usize) -> anyhow::Result<()> {
    let text = Dataset::from_fn(1, 2, |_, _| 0).format_counterparties();
    let list = CounterpartyList::parse_bytes("counterparties", text.as_bytes())?;
    let parameters =
        JobParameters::new_report(build_job_id(number)?, list, &ReportOptions::default())?;
    let deadline = testbed.desk.compute_deadline(CALL_TIMEOUT);
    let job = testbed.desk.create_job(&parameters, deadline).await?;
    let submit_input = async |index| {
        let (bank, job) = (testbed.get_bank(index)?.clone(), job.clone());
        let values = vec![number as i64, -1];
        let task =
            tokio::spawn(async move { bank.submit_input(&job, values, false, deadline).await });
        anyhow::Ok(task.await??)
    };
    try_join_all((0..testbed.get_bank_count()).map(submit_input)).await?;
    testbed.desk.get_result(&job, true, deadline).await?;
    Ok(())
}

/// Restarts the measured party with its data, and then without.
async fn measure_party(testbed: &Testbed) -> anyhow::Result<Vec<(&'static str, f64)>> {
    let (cluster, desk) = (&testbed.cluster, &testbed.desk);
    let get_metric = |name| read_metric(testbed, name).context("the party has no metrics");
    let mut figures = Vec::new();
    block_in_place(|| cluster.kill_party(MEASURED_PARTY))?;
    let started_at = start_party(testbed).await?;
    figures.push(("restart_seconds", started_at.elapsed().as_secs_f64()));
    let busy_seconds = get_metric(EVENT_LOOP_SECONDS)?;
    sleep(IDLE_DURATION).await;
    let busy_seconds = get_metric(EVENT_LOOP_SECONDS)? - busy_seconds;
    figures.extend([
        (
            "idle_event_loop_percent",
            100.0 * busy_seconds / IDLE_DURATION.as_secs_f64(),
        ),
        ("memory_megabytes", get_metric(MEMORY_BYTES)? / MEGA),
    ]);
    let (started_at, deadline) = (Instant::now(), desk.compute_deadline(CALL_TIMEOUT));
    desk.list_job_page(&ListOptions::default(), deadline)
        .await?;
    figures.push(("page_seconds", started_at.elapsed().as_secs_f64()));

    block_in_place(|| cluster.kill_party(MEASURED_PARTY))?;
    block_in_place(|| cluster.wipe_party(MEASURED_PARTY))?;
    let started_at = start_party(testbed).await?;
    figures.push(("wiped_ready_seconds", started_at.elapsed().as_secs_f64()));
    loop {
        let status = desk
            .get_cluster_status(desk.compute_deadline(CALL_TIMEOUT))
            .await?;
        let party = &status.parties[MEASURED_PARTY.to_index()];
        if party.is_ready && party.missing_blob_count == Some(0) {
            break;
        }
        ensure!(started_at.elapsed() < WAIT_TIMEOUT, "the repair timed out");
        sleep(POLL_INTERVAL).await;
    }
    figures.push(("repair_seconds", started_at.elapsed().as_secs_f64()));
    let disk_bytes = measure_directory(&cluster.get_data_directory(MEASURED_PARTY))?;
    figures.extend([
        (
            "repair_peak_megabytes",
            get_metric(PEAK_MEMORY_BYTES)? / MEGA,
        ),
        ("disk_megabytes", disk_bytes as f64 / MEGA),
    ]);
    Ok(figures)
}

/// Returns when the party was started, once it is ready.
async fn start_party(testbed: &Testbed) -> anyhow::Result<Instant> {
    let started_at = Instant::now();
    block_in_place(|| testbed.cluster.start_party(MEASURED_PARTY))?;
    wait_for_metric(testbed, "quorate_is_ready", 1.0).await?;
    Ok(started_at)
}

/// Reads results of all ages from a quorum that needs the repaired party, and returns the times.
async fn verify_results(testbed: &Testbed, job_count: usize) -> anyhow::Result<Vec<f64>> {
    let cluster = &testbed.cluster;
    let quorum = PartySet::with_all(cluster.get_roster().get_parameters().get_quorum_size());
    block_in_place(|| cluster.kill_parties(cluster.get_parties() - quorum))?;
    let mut seconds = Vec::new();
    for number in (0..job_count).step_by(job_count.div_ceil(VERIFIED_JOB_COUNT).max(1)) {
        seconds.push(verify_result(testbed, number).await?.as_secs_f64());
    }
    block_in_place(|| cluster.start_cluster(WAIT_TIMEOUT))?;
    Ok(seconds)
}

fn read_metric(testbed: &Testbed, name: &str) -> Option<f64> {
    let usage = Usage::sample_parties(&testbed.cluster, PartySet::from_iter([MEASURED_PARTY]));
    usage.get_values(name).pop()
}

/// Waits until the metric `name` of one party has reached `expected`.
pub async fn wait_for_metric(testbed: &Testbed, name: &str, expected: f64) -> anyhow::Result<()> {
    let started_at = Instant::now();
    while read_metric(testbed, name) < Some(expected) {
        ensure!(
            started_at.elapsed() < WAIT_TIMEOUT,
            "{name} did not reach {expected}"
        );
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns the allocated size of all files below `directory`.
fn measure_directory(directory: &Path) -> std::io::Result<u64> {
    let measure_entry = |entry: std::io::Result<std::fs::DirEntry>| {
        let entry = entry?;
        match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
            metadata => Ok(metadata.map_or(0, |metadata| 512 * metadata.blocks())),
        }
    };
    std::fs::read_dir(directory)?.map(measure_entry).sum()
}
