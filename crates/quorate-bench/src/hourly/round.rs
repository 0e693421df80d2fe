//! One round on a new cluster: the jobs are created, the faults start, and the banks submit.

use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use quorate::cluster::LinkChange;
use quorate_sim::report_set::GeneratedSet;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::task::block_in_place;
use tokio::time::{sleep, sleep_until};

use super::batch::{Batch, BatchShape};
use super::commands::CommandCluster;
use super::cost::CostSample;
use super::slow_disk;
use crate::faults::{Faults, SLOW_LINK_MBIT, change_party_links, draw_fault_targets, get_slack};
use crate::floors;
use crate::measurement::Measurement;
use crate::options::{Options, Scenario};
use crate::scenarios::BURST_JOB_COUNT;
use crate::testbed::{copy_logs, find_executable};
use crate::workload::TOP_COUNT;

/// The faults of `hourly-faults` start this long before the submissions.
pub const FAULT_LEAD_TIME: Duration = Duration::from_secs(1);
/// The size of one masked amount.
const AMOUNT_BYTES: usize = 8;

/// Runs one round. With `slow_bank_mbit`, one bank has that cap from before the jobs' creation.
pub async fn run_round(
    options: &Options,
    job_count: usize,
    slow_bank_mbit: Option<f64>,
    seed: u64,
) -> anyhow::Result<Measurement> {
    let cluster = Arc::new(CommandCluster::start_cluster(options, seed).await?);
    let mut round = Round {
        options,
        shape: BatchShape {
            job_count,
            bank_count: cluster.get_banks().len(),
            counterparty_count: options.counterparties,
            is_uneven: options.scenario == Scenario::Uneven,
            min_holder_count: options.hourly.min_holders,
            spread: options.hourly.spread,
            has_manifests: options.hourly.manifest,
            set: (options.scenario == Scenario::HourlySet).then_some(GeneratedSet {
                report_count: BURST_JOB_COUNT,
                counterparty_count: options.counterparties,
                top_count: TOP_COUNT,
            }),
        },
        cluster,
        random: ChaCha8Rng::seed_from_u64(seed),
        measurement: Measurement::default(),
    };
    let outcome = round.measure_batch(slow_bank_mbit).await;
    if let Some(directory) = &options.log_directory {
        let suffix = slow_bank_mbit.map_or(String::new(), |cap| format!("-{cap}-mbit"));
        copy_logs(&round.cluster, &directory.join(format!("{seed}{suffix}")))?;
    }
    outcome.map(|()| round.measurement)
}

struct Round<'a> {
    options: &'a Options,
    shape: BatchShape,
    cluster: Arc<CommandCluster>,
    random: ChaCha8Rng,
    measurement: Measurement,
}

/// Jobs that exist, and the time at which the banks start to submit.
struct ScheduledBatch {
    batch: Batch,
    start_at: Instant,
    /// The sample before the jobs' creation. A series has none: its cost is that of one period.
    before_creation: Option<CostSample>,
}

impl Round<'_> {
    async fn measure_batch(&mut self, slow_bank_mbit: Option<f64>) -> anyhow::Result<()> {
        let cluster = self.cluster.clone();
        let targets = draw_fault_targets(&cluster, &mut self.random);
        if let Some(cap_mbit) = slow_bank_mbit {
            change_party_links(&cluster, targets[0], LinkChange::BandwidthMbit(cap_mbit))?;
            self.measure_slow_link_floor(cap_mbit);
        }
        if self.options.scenario == Scenario::SlowDisk {
            let (executable, delay) = (
                find_executable(self.options)?,
                self.options.hourly.sync_delay,
            );
            block_in_place(|| slow_disk::start_faults(&cluster, &executable, &targets, delay))?;
        }
        let faults = if matches!(
            self.options.scenario,
            Scenario::HourlyFaults | Scenario::Uneven
        ) {
            self.measure_slow_link_floor(SLOW_LINK_MBIT);
            Faults::Stalls {
                slow_and_killed: (get_slack(&cluster) >= 2).then(|| [targets[0], targets[1]]),
                random: Box::new(self.random.clone()),
            }
        } else {
            Faults::None
        };
        let scheduled = if self.options.hourly.series {
            self.create_series().await?
        } else {
            self.create_jobs().await?
        };

        let hourly = &self.options.hourly;
        if let Some(network) = &cluster.network
            && let Some((block, delay)) = hourly.block_udp.zip(hourly.block_udp_after)
        {
            network.block_udp(block, scheduled.start_at + delay);
        }
        sleep_until((scheduled.start_at - FAULT_LEAD_TIME).into()).await;
        let before_submissions = CostSample::sample_cluster(&cluster);
        let jobs = scheduled
            .batch
            .run_jobs(&cluster, scheduled.start_at.max(Instant::now()));
        let (jobs, _) = faults.inject_during(&cluster, jobs).await?;
        let (measurement, job_count) = (&mut self.measurement, self.shape.job_count);
        measurement.merge_round(jobs);
        if let Some(network) = &cluster.network {
            network.measure_packets(measurement);
        }
        let after_results = CostSample::sample_cluster(&cluster);
        let run_count = job_count * self.shape.set.map_or(1, |set| set.report_count);
        after_results.measure_floors(&before_submissions, &cluster, run_count, measurement)?;

        // The total cost includes what the slow party fetches afterwards.
        change_party_links(&cluster, targets[0], LinkChange::Heal)?;
        let first_sample = scheduled.before_creation.unwrap_or(before_submissions);
        let last_sample = CostSample::sample_idle_cluster(&cluster).await;
        last_sample.measure_cost(&first_sample, job_count, measurement);
        if hourly.trace {
            eprintln!("{}", cluster.read_trace(scheduled.batch.iter_ids()).await?);
        }
        Ok(())
    }

    async fn create_jobs(&mut self) -> anyhow::Result<ScheduledBatch> {
        let batch = self.generate_batch(None)?;
        let before_creation = Some(CostSample::sample_cluster(&self.cluster));
        batch.create_jobs(&self.cluster, None).await?;
        let lead_time = match self.options.scenario {
            Scenario::HourlyCold => Duration::ZERO,
            _ => self.options.lead_time,
        };
        Ok(ScheduledBatch {
            batch,
            start_at: Instant::now() + lead_time,
            before_creation,
        })
    }

    /// Runs the first occurrences, and schedules the submissions for the opening of the second.
    async fn create_series(&mut self) -> anyhow::Result<ScheduledBatch> {
        let (first, mut second) = (self.generate_batch(Some(1))?, self.generate_batch(Some(2))?);
        second.carry_inputs(&first, self.options.hourly.late_percent, &mut self.random);
        // Periods align with the clock, so only a series created at a boundary has a whole first one.
        let period_seconds = (self.options.hourly.period + self.shape.spread).as_secs();
        let elapsed_seconds = UNIX_EPOCH.elapsed()?.as_secs() % period_seconds;
        sleep(Duration::from_secs(period_seconds - elapsed_seconds)).await;
        let period = Duration::from_secs(period_seconds);
        first.create_jobs(&self.cluster, Some(period)).await?;
        let jobs = first.run_jobs(&self.cluster, Instant::now()).await;
        self.measurement.merge_failures(jobs);
        // With so short a period, an occurrence's default deadline is the opening of the next.
        let remaining = first.get_time_to_deadline(&self.cluster).await?;
        Ok(ScheduledBatch {
            batch: second,
            start_at: Instant::now() + remaining,
            before_creation: None,
        })
    }

    fn generate_batch(&mut self, occurrence: Option<u32>) -> anyhow::Result<Batch> {
        let directory = self.cluster.get_directory().join("inputs");
        block_in_place(|| {
            Batch::generate_batch(self.shape, occurrence, &directory, &mut self.random)
        })
    }

    /// Records the time in which a link of `cap_mbit` carries one copy of a bank's amounts, and an ordinary link those of all.
    fn measure_slow_link_floor(&mut self, cap_mbit: f64) {
        let row_count: usize = (0..self.shape.job_count)
            .map(|index| self.shape.count_rows(index))
            .sum();
        let size_bytes = (row_count * AMOUNT_BYTES) as f64;
        let seconds = floors::compute_transfer_seconds(size_bytes, cap_mbit);
        (self.measurement).add_to_mean("floor_slow_link_seconds", [seconds]);
        let all_bytes = size_bytes * self.shape.bank_count as f64;
        let seconds = floors::compute_transfer_seconds(all_bytes, self.options.bandwidth_mbit);
        (self.measurement).add_to_mean("floor_all_inputs_seconds", [seconds]);
    }
}
