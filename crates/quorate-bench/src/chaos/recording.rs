//! The record of a run, which is all that the checker sees.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_math::SharingParameters;
use quorate_sim::history::{Event, EventKind, History};
use serde::{Deserialize, Serialize};

use super::programs::JobShape;

pub const FORMAT_VERSION: u32 = 4;
/// A party counts as recovering for this long after its fault. A silent link is redialed within it.
pub const RECOVERY_TIME: Duration = Duration::from_secs(5);

/// The content of a history file.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recording {
    pub version: u32,
    pub history: History,
    /// The program of each job, by ID.
    pub shapes: BTreeMap<String, JobShape>,
    /// The jobs that ran after the last fault to give a no-fault time.
    pub reference_jobs: BTreeSet<String>,
    /// The latest date of each job's inputs, which is its `due_at` once every bank has submitted.
    pub input_times: BTreeMap<String, Duration>,
    /// Answers that the command-line contract forbids, and parties that exited or did not recover.
    pub anomalies: Vec<String>,
    /// The largest `data/` of any party.
    pub peak_disk_bytes: u64,
}

/// Collects a [`Recording`] from any thread.
pub struct Recorder {
    started_at: Instant,
    recording: Mutex<Recording>,
}

impl Recording {
    pub fn new(parameters: SharingParameters, bank_count: usize) -> Self {
        Self {
            version: FORMAT_VERSION,
            history: History {
                parameters,
                bank_count,
                recovery_time: RECOVERY_TIME,
                events: Vec::new(),
            },
            shapes: BTreeMap::new(),
            reference_jobs: BTreeSet::new(),
            input_times: BTreeMap::new(),
            anomalies: Vec::new(),
            peak_disk_bytes: 0,
        }
    }
}

impl Recorder {
    pub fn new(parameters: SharingParameters, bank_count: usize) -> Self {
        Self {
            started_at: Instant::now(),
            recording: Mutex::new(Recording::new(parameters, bank_count)),
        }
    }

    /// Returns the time since the start of the run.
    pub fn get_time(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub fn record_event(&self, kind: EventKind) {
        self.record_numbered_event(|_| kind);
    }

    /// Passes `build_kind` an ID that is unique within the history, and returns that ID.
    pub fn record_numbered_event(&self, build_kind: impl FnOnce(u64) -> EventKind) -> u64 {
        let events = &mut self.recording.lock().history.events;
        let id = events.len() as u64;
        events.push(Event {
            time: self.get_time(),
            kind: build_kind(id),
        });
        id
    }

    pub fn record_shape(&self, job: String, shape: JobShape) {
        self.recording.lock().shapes.insert(job, shape);
    }

    pub fn record_reference(&self, job: String) {
        self.recording.lock().reference_jobs.insert(job);
    }

    pub fn record_input_time(&self, job: String, time: Duration) {
        let mut recording = self.recording.lock();
        let latest_time = recording.input_times.entry(job).or_default();
        *latest_time = time.max(*latest_time);
    }

    pub fn record_disk_size(&self, size_bytes: u64) {
        let mut recording = self.recording.lock();
        recording.peak_disk_bytes = recording.peak_disk_bytes.max(size_bytes);
    }

    pub fn report_anomaly(&self, description: String) {
        self.print_progress(&description);
        let anomaly = format!("at {:.1?}: {description}", self.get_time());
        self.recording.lock().anomalies.push(anomaly);
    }

    /// Prints `message` with the time of the run, and with the wall time that the parties log.
    pub fn print_progress(&self, message: &str) {
        let wall_time = humantime::format_rfc3339_millis(std::time::SystemTime::now());
        eprintln!(
            "{wall_time} {:7.1} s {message}",
            self.get_time().as_secs_f64()
        );
    }

    pub fn get_recording(&self) -> Recording {
        self.recording.lock().clone()
    }

    pub fn finish_recording(&self) -> Recording {
        self.record_event(EventKind::RunEnded);
        self.get_recording()
    }
}
