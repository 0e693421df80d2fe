//! The `many-jobs` scenario: what open jobs cost a further one, and how fast their results are exported.

use std::time::{Duration, Instant};

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt, stream};
use quorate_client::ExportOptions;

use crate::jobs::{BenchJob, CALL_TIMEOUT};
use crate::measurement::{Measurement, Summary};
use crate::options::Options;
use crate::retention::wait_for_metric;
use crate::testbed::Testbed;
use crate::workload::ReportWorkload;

const CONCURRENT_JOB_COUNT: usize = 100;
/// The number of jobs that run one after another for each figure.
const SAMPLE_COUNT: usize = 3;
/// It outlasts the scenario.
const DEADLINE: Duration = Duration::from_secs(3600);

/// Times a job alone and beside `--jobs` open ones. Then runs those, and times the export of all results.
pub async fn run_many_jobs(options: &Options) -> anyhow::Result<Summary> {
    let testbed = Testbed::start_cluster(options, Some(options.bandwidth_mbit), options.seed)?;
    let (run, job_count) = (
        Run { options, testbed },
        options.jobs.map_or(0, usize::from),
    );
    let mut measurement = Measurement::default();
    let mut add_figure = |name: &str, value: f64| {
        eprintln!("{name} = {value:.2}");
        measurement.add_to_mean(name, [value]);
    };
    let alone_seconds = run.measure_wait_seconds(job_count).await?;
    add_figure("wait_alone_seconds", alone_seconds);

    let started_at = Instant::now();
    let jobs: Vec<_> = (stream::iter(0..job_count).map(|number| run.create_job(number)))
        .buffered(CONCURRENT_JOB_COUNT)
        .try_collect()
        .await?;
    let seconds = run.measure_wait_seconds(job_count + SAMPLE_COUNT).await?;
    add_figure("slowdown_beside_preparations", seconds / alone_seconds);
    let prepared_count = (job_count + 2 * SAMPLE_COUNT) as f64;
    wait_for_metric(&run.testbed, "quorate_prepared_jobs_total", prepared_count).await?;
    add_figure(
        "prepared_jobs_per_second",
        compute_rate(job_count, started_at),
    );
    let seconds = run
        .measure_wait_seconds(job_count + 2 * SAMPLE_COUNT)
        .await?;
    add_figure("slowdown_beside_open_jobs", seconds / alone_seconds);

    let started_at = Instant::now();
    let job_seconds = (stream::iter(&jobs).map(|job| run.finish_job(job)))
        .buffer_unordered(CONCURRENT_JOB_COUNT)
        .try_collect()
        .await?;
    add_figure(
        "finished_jobs_per_second",
        compute_rate(job_count, started_at),
    );
    let rate = run
        .measure_export_rate(job_count + 3 * SAMPLE_COUNT)
        .await?;
    add_figure("exported_jobs_per_second", rate);
    measurement.job_seconds = job_seconds;
    Ok(measurement.build_summary(options.scenario))
}

/// Returns the jobs per second since `started_at`.
fn compute_rate(job_count: usize, started_at: Instant) -> f64 {
    job_count as f64 / started_at.elapsed().as_secs_f64()
}

struct Run<'a> {
    options: &'a Options,
    testbed: Testbed,
}

impl Run<'_> {
    async fn create_job(&self, number: usize) -> anyhow::Result<BenchJob> {
        let (options, bank_count) = (self.options, self.testbed.get_bank_count());
        let seed = options
            .seed
            .wrapping_mul(1 << 20)
            .wrapping_add(number as u64);
        let workload =
            ReportWorkload::generate_workload(options, bank_count, options.counterparties, seed);
        let (name, banks) = (format!("job-{number}"), Vec::from_iter(0..bank_count));
        BenchJob::create_job(
            &self.testbed,
            &name,
            workload,
            banks,
            Duration::ZERO,
            Some(DEADLINE),
        )
        .await
    }

    /// Submits all inputs, checks the result, and returns the seconds from the end of the submissions to the result.
    async fn finish_job(&self, job: &BenchJob) -> anyhow::Result<f64> {
        job.submit_inputs(&self.testbed, true).await?;
        let finished = job.wait_for_result(&self.testbed, Instant::now()).await?;
        job.verify_result(&finished.result)?;
        Ok((finished.finished_at - finished.due_at).as_secs_f64())
    }

    /// Returns the mean time from the creation to the result of new jobs, whose numbers start at `first_number`.
    async fn measure_wait_seconds(&self, first_number: usize) -> anyhow::Result<f64> {
        let started_at = Instant::now();
        for number in first_number..first_number + SAMPLE_COUNT {
            self.finish_job(&self.create_job(number).await?).await?;
        }
        Ok(started_at.elapsed().as_secs_f64() / SAMPLE_COUNT as f64)
    }

    /// Returns the results per second of an export, without its initial wait for the parties' clocks.
    async fn measure_export_rate(&self, job_count: usize) -> anyhow::Result<f64> {
        let options = ExportOptions {
            since: "2000-01-01T00:00:00Z".to_owned(),
            until: None,
            series: None,
        };
        let export = (self.testbed.desk.start_export(&options, CALL_TIMEOUT)).await?;
        let started_at = Instant::now();
        let path = self.testbed.cluster.get_directory().join("export.jsonl");
        let result_count = export.write_file(&path).await?.result_count;
        ensure!(
            result_count == job_count,
            "the export has result_count={result_count}; expected {job_count}"
        );
        Ok(compute_rate(job_count, started_at))
    }
}
