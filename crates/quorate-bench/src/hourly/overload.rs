//! The rate of saved inputs at the cluster's capacity, and at ten times that load.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::task::block_in_place;

use super::batch::{Batch, BatchShape};
use super::commands::CommandCluster;
use super::cost::CostSample;
use crate::measurement::Measurement;
use crate::options::Options;
use crate::testbed::copy_logs;

const DEFAULT_JOB_COUNT: usize = 10;
const LOAD_FACTOR: usize = 10;
/// The other jobs lack their last input, so only submissions compete for the cluster.
const CHECKED_JOB_COUNT: usize = 2;

/// A burst of submissions measures the capacity. A new cluster with the same links is then offered
/// [`LOAD_FACTOR`] times as many, within the time that the burst took.
pub(super) async fn run_overload(options: &Options, seed: u64) -> anyhow::Result<Measurement> {
    let job_count = options.jobs.map_or(DEFAULT_JOB_COUNT, usize::from);
    let reference = run_load(options, job_count, Duration::ZERO, seed).await?;
    let overload = run_load(options, LOAD_FACTOR * job_count, reference.duration, seed).await?;
    let (capacity, rate) = (reference.saved_per_second, overload.saved_per_second);
    let mut measurement = overload.measurement;
    measurement.merge_failures(reference.measurement);
    measurement.add_to_mean("capacity_inputs_per_second", [capacity]);
    measurement.add_to_mean("overload_inputs_per_second", [rate]);
    measurement.add_to_mean("overload_rate_ratio", [rate / capacity]);
    Ok(measurement)
}

struct LoadOutcome {
    /// From the start of the submissions to the end of the last one.
    duration: Duration,
    saved_per_second: f64,
    measurement: Measurement,
}

async fn run_load(
    options: &Options,
    job_count: usize,
    spread: Duration,
    seed: u64,
) -> anyhow::Result<LoadOutcome> {
    let cluster = Arc::new(CommandCluster::start_cluster(options, seed).await?);
    let shape = BatchShape {
        job_count,
        bank_count: cluster.get_banks().len(),
        counterparty_count: options.counterparties,
        is_uneven: false,
        min_holder_count: options.hourly.min_holders,
        spread,
        has_manifests: false,
        set: None,
    };
    let (input_directory, mut random) = (
        cluster.get_directory().join("inputs"),
        ChaCha8Rng::seed_from_u64(seed),
    );
    let mut batch =
        block_in_place(|| Batch::generate_batch(shape, None, &input_directory, &mut random))?;
    batch.create_jobs(&cluster, None).await?;
    tokio::time::sleep(options.lead_time).await;

    let mut measurement = Measurement::default();
    let before_submissions = CostSample::sample_cluster(&cluster);
    let started_at = Instant::now();
    let saved_count = batch
        .submit_without_last_bank(&cluster, &mut measurement)
        .await?;
    let duration = started_at.elapsed();
    CostSample::sample_cluster(&cluster).measure_cost(
        &before_submissions,
        job_count,
        &mut measurement,
    );

    // Every bank but the last repeats a saved input, which changes nothing.
    batch.truncate_jobs(CHECKED_JOB_COUNT);
    let mut results = batch.run_jobs(&cluster, Instant::now()).await;
    measurement.job_seconds = std::mem::take(&mut results.job_seconds);
    measurement.merge_failures(results);
    if let Some(directory) = &options.log_directory {
        copy_logs(
            &cluster,
            &directory.join(format!("{seed}-{job_count}-jobs")),
        )?;
    }
    Ok(LoadOutcome {
        duration,
        saved_per_second: saved_count as f64 / duration.as_secs_f64(),
        measurement,
    })
}
