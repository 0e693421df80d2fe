//! Random faults under continuous load, with the clients' history checked against the promises.

mod check;
mod dealing;
mod disks;
mod episodes;
mod gate;
mod injector;
mod input_copies;
mod load;
mod members;
mod no_fault_times;
mod options;
mod programs;
mod recording;
mod references;
mod seal_pause;
mod series;
mod storage_outage;
mod submissions;

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::task::{block_in_place, spawn_blocking};
use tokio_util::task::TaskTracker;

use crate::measurement::Summary;
use crate::options::Options;
use crate::testbed::{Testbed, copy_logs};
use dealing::DealingCounts;
use gate::SubmissionGate;
use injector::Injector;
use load::JobTable;
pub use options::ChaosOptions;
use recording::{Recorder, Recording};
use references::ReferenceQueue;
use storage_outage::StorageOutage;

const DEFAULT_JOB_COUNT: u16 = 30;
/// Short, so that deletion runs under faults and the disks stay small.
const RETENTION: Duration = Duration::from_secs(15);
const ARCHIVE_DELAY: Duration = Duration::from_secs(2);
const KEY_ROTATION_PERIOD: Duration = Duration::from_secs(45);

/// What the clients, the fault injector and the disk search share.
struct Run {
    options: Options,
    testbed: Testbed,
    recorder: Recorder,
    injector: Injector,
    dealing: DealingCounts,
    jobs: JobTable,
    gate: SubmissionGate,
    members: members::MembershipState,
    references: ReferenceQueue,
    storage_outage: StorageOutage,
    /// Client calls, which may outlive their job.
    tasks: TaskTracker,
    is_stopping: AtomicBool,
}

impl Run {
    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    /// Returns a generator that depends only on the run's seed and on `stream`.
    fn create_random(&self, stream: u64) -> ChaCha8Rng {
        let mut random = ChaCha8Rng::seed_from_u64(self.options.seed);
        random.set_stream(stream);
        random
    }
}

/// Records a run, or reads a saved one, and checks it.
pub async fn run_chaos(options: &Options) -> anyhow::Result<Summary> {
    let recording = match &options.chaos.check_history {
        Some(path) => read_recording(path).with_context(|| path.display().to_string())?,
        None => record_run(options.clone()).await?,
    };
    if let Some(path) = &options.chaos.history {
        write_recording(path, &recording).with_context(|| path.display().to_string())?;
    }
    Ok(
        check::check_recording(recording, options.chaos.expect_seal_pause)
            .build_summary(options.scenario),
    )
}

async fn record_run(mut options: Options) -> anyhow::Result<Recording> {
    let default_settings = [
        ("retention", RETENTION),
        ("archive_delay", ARCHIVE_DELAY),
        ("key_rotation_period", KEY_ROTATION_PERIOD),
    ]
    .map(|(key, duration)| format!("directory.{key}=\"{}s\"", duration.as_secs()));
    options.settings.splice(..0, default_settings);
    let testbed = Testbed::start_cluster(&options, Some(options.bandwidth_mbit), options.seed)?;
    let run = Arc::new(Run {
        recorder: Recorder::new(
            testbed.cluster.get_roster().get_parameters(),
            testbed.get_bank_count(),
        ),
        injector: Injector::default(),
        dealing: DealingCounts::default(),
        jobs: JobTable::default(),
        gate: SubmissionGate::default(),
        members: Default::default(),
        references: ReferenceQueue::default(),
        storage_outage: StorageOutage::default(),
        tasks: TaskTracker::new(),
        is_stopping: AtomicBool::new(false),
        options,
        testbed,
    });
    for _ in 0..run.options.jobs.unwrap_or(DEFAULT_JOB_COUNT) {
        run.tasks.spawn(load::run_jobs(run.clone()));
    }
    run.tasks.spawn(series::run_series(run.clone()));
    let search = spawn_blocking({
        let run = run.clone();
        move || disks::search_disks(&run)
    });
    let member_changes = tokio::spawn(members::change_members(run.clone()));
    let outcome = block_in_place(|| episodes::run_episodes(&run));
    run.members.stop.cancel();
    member_changes.await?;
    if let Err(error) = outcome.and_then(|()| block_in_place(|| references::run_references(&run))) {
        run.recorder.report_anomaly(format!("{error:#}"));
    }
    run.is_stopping.store(true, Ordering::Relaxed);
    run.tasks.close();
    run.tasks.wait().await;
    search.await??;
    if let Some(output_directory) = &run.options.log_directory {
        copy_logs(&run.testbed.cluster, output_directory)?;
    }
    Ok(run.recorder.finish_recording())
}

fn read_recording(path: &Path) -> anyhow::Result<Recording> {
    let recording: Recording = serde_json::from_reader(BufReader::new(File::open(path)?))?;
    anyhow::ensure!(
        recording.version == recording::FORMAT_VERSION,
        "the format version is {}; expected {}",
        recording.version,
        recording::FORMAT_VERSION
    );
    Ok(recording)
}

fn write_recording(path: &Path, recording: &Recording) -> anyhow::Result<()> {
    let mut writer = BufWriter::new(File::create(path)?);
    serde_json::to_writer(&mut writer, recording)?;
    Ok(writer.flush()?)
}
