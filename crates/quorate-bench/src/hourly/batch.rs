//! The jobs of one hour: their files, their submissions and their results.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, FutureExt, Shared, join_all, try_join_all};
use quorate::dataset::{Dataset, DatasetFiles, RowSelection};
use quorate_files::Report;
use quorate_sim::report_set::GeneratedSet;
use quorate_types::ids::{BankId, BankSet};
use rand::Rng;
use tokio::time::{sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::commands::{CommandCluster, SavedInput};
use crate::measurement::Measurement;
use crate::workload::TOP_COUNT;

pub const WAIT: &str = "wait";
pub const SUBMISSION: &str = "submission";
/// How long a job may take after a failed submission. Its deadline is 10 minutes away.
const FAILED_SUBMISSION_TIMEOUT: Duration = Duration::from_secs(20);

/// The lengths of the lists of `uneven`, relative to the longest. They repeat after ten jobs.
const UNEVEN_ROW_PERMILLE: [usize; 10] = [250, 25, 1000, 3, 100, 500, 10, 250, 50, 250];

/// Jobs whose inputs are submitted together.
pub struct Batch {
    jobs: Vec<BatchJob>,
    has_manifests: bool,
}

/// The process that submits all inputs of one bank, and their times by job.
type ManifestSubmission =
    Shared<BoxFuture<'static, Result<Arc<BTreeMap<String, SavedInput>>, String>>>;

struct BatchJob {
    /// The ID that the banks submit to.
    id: String,
    /// The ID with the occurrence of a series.
    full_id: String,
    dataset: Dataset,
    selection: RowSelection,
    files: DatasetFiles,
    /// The reports of a set, and the path of their file.
    set: Option<(GeneratedSet, PathBuf)>,
    /// For each bank, the time from the start of the batch to the start of its submission.
    delays: Vec<Duration>,
    /// The banks that do not submit. `dataset` has their carried amounts.
    late_banks: BankSet,
}

/// The size and the arrival pattern of a [`Batch`].
#[derive(Clone, Copy)]
pub struct BatchShape {
    pub job_count: usize,
    pub bank_count: usize,
    pub counterparty_count: usize,
    /// Whether the lists have the sizes of [`UNEVEN_ROW_PERMILLE`].
    pub is_uneven: bool,
    pub min_holder_count: usize,
    pub spread: Duration,
    pub has_manifests: bool,
    pub set: Option<GeneratedSet>,
}

impl BatchShape {
    /// Returns the length of the list of the job with `index`.
    pub fn count_rows(&self, index: usize) -> usize {
        match self.is_uneven {
            true => (self.counterparty_count
                * UNEVEN_ROW_PERMILLE[index % UNEVEN_ROW_PERMILLE.len()])
            .div_ceil(1000),
            false => self.counterparty_count,
        }
    }
}

impl Batch {
    /// Generates the data, and writes its files below `output_directory`.
    pub fn generate_batch(
        shape: BatchShape,
        occurrence: Option<u32>,
        output_directory: &Path,
        random: &mut impl Rng,
    ) -> anyhow::Result<Self> {
        anyhow::ensure!(
            shape.set.is_none() || shape.min_holder_count == 0,
            "the set has group_by, which excludes --min-holders"
        );
        let jobs = (0..shape.job_count).map(|index| {
            let id = format!("job-{index}");
            let full_id = occurrence.map_or(id.clone(), |number| format!("{id}@{number}"));
            let dataset = Dataset::generate_exposures(
                shape.bank_count,
                shape.count_rows(index),
                random.random(),
            );
            let files = dataset.write_files(&output_directory.join(&full_id))?;
            let set =
                (shape.set).map(|set| (set, files.counterparties.with_file_name("reports.toml")));
            if let Some((set, path)) = &set {
                std::fs::write(&files.counterparties, set.format_list())?;
                std::fs::write(path, set.format_definitions())?;
            }
            anyhow::Ok(BatchJob {
                selection: RowSelection {
                    top_count: TOP_COUNT,
                    min_holder_count: shape.min_holder_count,
                },
                files,
                set,
                delays: (0..shape.bank_count)
                    .map(|_| shape.spread.mul_f64(random.random()))
                    .collect(),
                id,
                full_id,
                late_banks: BankSet::default(),
                dataset,
            })
        });
        Ok(Self {
            jobs: jobs.collect::<Result<_, _>>()?,
            has_manifests: shape.has_manifests,
        })
    }

    /// Makes `late_percent` of the banks miss each job, which then has their inputs to `previous`.
    pub fn carry_inputs(&mut self, previous: &Self, late_percent: u8, random: &mut impl Rng) {
        for (job, previous) in self.jobs.iter_mut().zip(&previous.jobs) {
            let late_count = (job.delays.len() * usize::from(late_percent)).div_ceil(100);
            for index in rand::seq::index::sample(random, job.delays.len(), late_count) {
                job.late_banks.insert(BankId::from_index(index));
                job.dataset.amounts[index].clone_from(&previous.dataset.amounts[index]);
            }
        }
    }

    /// Creates all jobs, or with `period` their series.
    pub async fn create_jobs(
        &self,
        cluster: &CommandCluster,
        period: Option<Duration>,
    ) -> anyhow::Result<()> {
        let creations = (self.jobs.iter()).map(|job| {
            let reports_path = job.set.as_ref().map(|(_, path)| path.as_path());
            cluster.create_job(
                &job.id,
                &job.files.counterparties,
                reports_path,
                job.selection,
                period,
            )
        });
        try_join_all(creations).await.map(drop)
    }

    /// Returns the IDs of the jobs, with their occurrences.
    pub fn iter_ids(&self) -> impl Iterator<Item = &str> {
        self.jobs.iter().map(|job| job.full_id.as_str())
    }

    /// Returns the time until the last deadline of the jobs.
    pub async fn get_time_to_deadline(&self, cluster: &CommandCluster) -> anyhow::Result<Duration> {
        let queries = (self.jobs.iter()).map(|job| cluster.get_deadline(&job.full_id));
        let deadline = try_join_all(queries).await?.into_iter().max();
        let now = std::time::SystemTime::now();
        (deadline.and_then(|deadline| deadline.duration_since(now).ok()))
            .ok_or_else(|| anyhow::anyhow!("the first occurrence took longer than its period"))
    }

    /// Submits the inputs of all other banks, and returns how many were saved.
    pub async fn submit_without_last_bank(
        &self,
        cluster: &Arc<CommandCluster>,
        measurement: &mut Measurement,
    ) -> anyhow::Result<usize> {
        let (start_at, mut submissions) = (Instant::now(), Vec::new());
        for job in &self.jobs {
            let delays = &job.delays[..job.delays.len() - 1];
            for (bank, &delay) in cluster.get_banks().iter().zip(delays) {
                let time = start_at + delay;
                submissions.push((job, time, job.start_submission(cluster, bank, time)));
            }
        }
        let mut saved_count = 0;
        for (job, started_at, submission) in submissions {
            match submission.await? {
                Ok(input) => {
                    saved_count += 1;
                    measurement.add_duration(SUBMISSION, input.exited_at - started_at);
                }
                Err(error) => (measurement.violations).push(format!("{}: {error}", job.full_id)),
            }
        }
        Ok(saved_count)
    }

    /// Keeps the first `job_count` jobs, whose later submissions start without a delay.
    pub fn truncate_jobs(&mut self, job_count: usize) {
        self.jobs.truncate(job_count);
        (self.jobs.iter_mut()).for_each(|job| job.delays.fill(Duration::ZERO));
    }

    /// Submits all inputs from `start_at` on, and checks and times the results.
    pub async fn run_jobs(&self, cluster: &Arc<CommandCluster>, start_at: Instant) -> Measurement {
        let banks = cluster.get_banks().iter().filter(|_| self.has_manifests);
        let manifests =
            Vec::from_iter(banks.map(|bank| self.start_manifest(cluster, bank, start_at)));
        let runs = self.jobs.iter().map(async |job| {
            let mut measurement = Measurement::default();
            if let Err(error) = job
                .run_job(cluster, start_at, &manifests, &mut measurement)
                .await
            {
                (measurement.violations).push(format!("{}: {error:#}", job.full_id));
            }
            measurement
        });
        let mut measurement = Measurement::default();
        for job_measurement in join_all(runs).await {
            measurement.merge_round(job_measurement);
        }
        measurement
    }

    fn start_manifest(
        &self,
        cluster: &Arc<CommandCluster>,
        bank: BankId,
        start_at: Instant,
    ) -> ManifestSubmission {
        let jobs = (self.jobs.iter()).filter(|job| !job.late_banks.contains(bank));
        let inputs = Vec::from_iter(
            jobs.map(|job| (job.id.clone(), job.files.inputs[bank.to_index()].clone())),
        );
        let cluster = cluster.clone();
        let submit_inputs = async move {
            sleep_until(start_at.into()).await;
            let times = cluster.submit_manifest(bank, &inputs).await;
            times.map(Arc::new).map_err(|error| error.to_string())
        };
        submit_inputs.boxed().shared()
    }
}

impl BatchJob {
    async fn run_job(
        &self,
        cluster: &Arc<CommandCluster>,
        start_at: Instant,
        manifests: &[ManifestSubmission],
        measurement: &mut Measurement,
    ) -> anyhow::Result<()> {
        let names =
            (self.set.as_ref()).map_or(vec![None], |(set, _)| set.iter_names().map(Some).collect());
        let reports = try_join_all(names.into_iter().map(|name| {
            let (cluster, id) = (cluster.clone(), self.full_id.clone());
            let task =
                spawn_task(async move { cluster.wait_for_report(&id, name.as_deref()).await });
            async { task.await? }
        }));
        let submissions: Vec<_> = (cluster.get_banks().iter().zip(&self.delays))
            .filter(|&(bank, _)| !self.late_banks.contains(bank))
            .map(|(bank, &delay)| {
                let submission = match manifests.get(bank.to_index()).cloned() {
                    Some(manifest) => {
                        let id = self.id.clone();
                        spawn_task(
                            async move { Ok(manifest.await.map_err(anyhow::Error::msg)?[&id]) },
                        )
                    }
                    None => self.start_submission(cluster, bank, start_at + delay),
                };
                (submission, delay)
            })
            .collect();
        let (mut last_started_at, mut due_at) = (start_at, start_at);
        for (submission, delay) in submissions {
            last_started_at = last_started_at.max(start_at + delay);
            match submission.await? {
                Ok(input) => {
                    due_at = due_at.max(input.saved_at);
                    measurement.add_duration(SUBMISSION, input.exited_at - (start_at + delay));
                }
                Err(error) => (measurement.violations).push(format!("{}: {error}", self.full_id)),
            }
        }
        let reports = if measurement.violations.is_empty() {
            reports.await?
        } else {
            let reports = timeout(FAILED_SUBMISSION_TIMEOUT, reports).await;
            reports.map_err(|_| anyhow::anyhow!("no result after a failed submission"))??
        };
        let (reports, times): (Vec<_>, Vec<_>) = reports.into_iter().unzip();
        let finished_at = times.into_iter().fold(start_at, Instant::max);
        if !self.late_banks.is_empty() {
            let deadline = cluster.get_deadline(&self.full_id).await?;
            due_at = Instant::now() - deadline.elapsed()?;
        }
        measurement.add_duration(WAIT, finished_at - last_started_at);
        (measurement.job_seconds).push((finished_at - due_at).as_secs_f64());

        self.verify_reports(&reports)
            .inspect_err(|_| measurement.wrong_count += 1)?;
        let stale_banks = &reports[0].stale_banks;
        anyhow::ensure!(
            self.late_banks
                .iter()
                .map(|bank| bank.to_string())
                .eq(stale_banks.iter().cloned()),
            "the inputs of {stale_banks:?} are stale"
        );
        Ok(())
    }

    fn verify_reports(&self, reports: &[Report]) -> anyhow::Result<()> {
        let Some((set, _)) = &self.set else {
            let bank_indices = Vec::from_iter(0..self.delays.len());
            return Ok(self
                .dataset
                .verify_report(&reports[0], &bank_indices, self.selection)?);
        };
        for (report, expected) in reports
            .iter()
            .zip(set.compute_reports(&self.dataset.amounts))
        {
            let rows = report
                .rows
                .iter()
                .map(|row| (row.counterparty_id.clone(), row.total_exposure));
            anyhow::ensure!(
                rows.eq(expected),
                "a report of the set differs from the cleartext result"
            );
        }
        Ok(())
    }

    /// Each submission is a task of its own, so that the processes are spawned in parallel.
    fn start_submission(
        &self,
        cluster: &Arc<CommandCluster>,
        bank: BankId,
        start_at: Instant,
    ) -> AbortOnDropHandle<anyhow::Result<SavedInput>> {
        let (cluster, id) = (cluster.clone(), self.id.clone());
        let input_path = self.files.inputs[bank.to_index()].clone();
        spawn_task(async move {
            sleep_until(start_at.into()).await;
            cluster.submit_input(bank, &id, &input_path).await
        })
    }
}

/// Runs `future` in parallel, until the handle is dropped.
pub fn spawn_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> AbortOnDropHandle<T> {
    AbortOnDropHandle::new(tokio::spawn(future))
}
