//! Whether the disk would accept a write now.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_component::storage::WriteError;

/// A disk counts as full unless it has room for the last refused blob, within these bounds.
pub(super) const MIN_HEADROOM_BYTES: u64 = 1 << 20;
const MAX_HEADROOM_BYTES: u64 = 16 << 20;
/// A disk counts as failing while an operation has been in progress for longer than this.
pub(crate) const OPERATION_TIMEOUT: Duration = Duration::from_secs(10);

/// The outcomes of the latest record commit and of the latest probe of the blob directory, and the
/// operations that have no outcome yet.
#[derive(Debug, Default)]
pub struct DiskHealth {
    /// Set once the party has lost files that it still counts as held. Only a start lists them again.
    foreign_change: OnceLock<WriteError>,
    commit_error: Mutex<Option<WriteError>>,
    probe_error: Mutex<Option<WriteError>>,
    /// The size of the last blob whose write failed, or 0 after a successful probe.
    failed_blob_bytes: AtomicU64,
    is_probing: AtomicBool,
    /// Whether the last failed probe has found space on the volume, but none within `quota_bytes`.
    is_quota_full: AtomicBool,
    /// The start time of each operation in progress, oldest first.
    operation_start_times: Mutex<Vec<Instant>>,
    /// The total time with an operation in progress, and when that was last updated.
    busy_time: Mutex<(Duration, Option<Instant>)>,
}

/// An operation on the disk, which is in progress until this is dropped.
pub(super) struct DiskOperation<'a> {
    health: &'a DiskHealth,
    started_at: Instant,
}

impl DiskOperation<'_> {
    pub(super) fn get_duration(&self) -> Duration {
        self.started_at.elapsed()
    }
}

impl Drop for DiskOperation<'_> {
    fn drop(&mut self) {
        let mut start_times = self.health.operation_start_times.lock();
        self.health.update_busy_time(&start_times);
        if let Ok(index) = start_times.binary_search(&self.started_at) {
            start_times.remove(index);
        }
    }
}

impl DiskHealth {
    /// Returns the error that a write would get.
    pub fn get_error(&self) -> Option<WriteError> {
        let error =
            (self.foreign_change.get().cloned()).or_else(|| self.commit_error.lock().clone());
        (error.or_else(|| self.probe_error.lock().clone())).or_else(|| {
            let started_at = *self.operation_start_times.lock().first()?;
            (started_at.elapsed() > OPERATION_TIMEOUT).then(|| {
                WriteError::Failed(format!(
                    "an operation has not completed within {OPERATION_TIMEOUT:?}"
                ))
            })
        })
    }

    /// Returns whether a write would fail for lack of space that another store could free. `quota_bytes` is per store.
    pub(crate) fn is_volume_full(&self) -> bool {
        self.get_error() == Some(WriteError::DiskFull)
            && !self.is_quota_full.load(Ordering::Relaxed)
    }

    pub(super) fn record_quota_state(&self, is_full: bool) {
        self.is_quota_full.store(is_full, Ordering::Relaxed);
    }

    pub(super) fn start_operation(&self) -> DiskOperation<'_> {
        let mut start_times = self.operation_start_times.lock();
        let started_at = Instant::now();
        self.update_busy_time(&start_times);
        start_times.push(started_at);
        DiskOperation {
            health: self,
            started_at,
        }
    }

    /// Returns the total time in which an operation has been in progress.
    pub(crate) fn get_busy_time(&self) -> Duration {
        self.update_busy_time(&self.operation_start_times.lock())
    }

    /// It must precede each change of `start_times`.
    fn update_busy_time(&self, start_times: &[Instant]) -> Duration {
        let (total, updated_at) = &mut *self.busy_time.lock();
        let now = Instant::now();
        if let Some(previous) = updated_at.replace(now).filter(|_| !start_times.is_empty()) {
            *total += now - previous;
        }
        *total
    }

    pub(super) fn has_commit_error(&self) -> bool {
        self.commit_error.lock().is_some()
    }

    pub(super) fn record_commit(&self, result: &Result<(), WriteError>) {
        *self.commit_error.lock() = result.clone().err();
    }

    /// Records that another program has made `change` to the data directory.
    pub(super) fn record_foreign_change(&self, change: &str) {
        self.foreign_change.get_or_init(|| {
            let message = format!(
                "another program has {change}; restart the party, which then repairs its data"
            );
            tracing::error!("{message}");
            WriteError::Failed(message)
        });
    }

    pub(super) fn record_failed_blob(&self, size_bytes: u64) {
        let size_bytes = size_bytes.clamp(MIN_HEADROOM_BYTES, MAX_HEADROOM_BYTES);
        self.failed_blob_bytes.store(size_bytes, Ordering::Relaxed);
    }

    /// Returns false if a probe is queued already.
    pub(super) fn schedule_probe(&self) -> bool {
        !self.is_probing.swap(true, Ordering::Relaxed)
    }

    /// Calls `probe` with the required free bytes, and with whether a write has failed.
    pub(super) fn run_probe(&self, probe: impl FnOnce(u64, bool) -> Result<(), WriteError>) {
        let failed_bytes = self.failed_blob_bytes.swap(0, Ordering::Relaxed);
        let error = probe(failed_bytes.max(MIN_HEADROOM_BYTES), failed_bytes > 0).err();
        if error.is_some() {
            self.failed_blob_bytes
                .fetch_max(failed_bytes, Ordering::Relaxed);
        }
        match (
            std::mem::replace(&mut *self.probe_error.lock(), error.clone()),
            error,
        ) {
            (None, Some(error)) => tracing::warn!(%error, "the disk does not accept blobs"),
            (Some(_), None) => tracing::info!("the disk accepts blobs again"),
            _ => {}
        }
        self.is_probing.store(false, Ordering::Relaxed);
    }
}
