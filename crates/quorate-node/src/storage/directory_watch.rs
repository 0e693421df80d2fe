//! Detects that another program has replaced or emptied a blob directory while the party runs.
//!
//! The party lists its files only at its start, so it would still count the lost ones as held.

use std::ffi::OsString;
use std::fs;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;

use super::data_stamp::DirectoryId;

const MAX_SAMPLE_SIZE: usize = 256;
/// The periodic reads find fewer lost files within seconds.
pub(super) const MIN_LOST_FILE_COUNT: usize = 4;

/// One blob directory, and what the last check has found in it.
pub(super) struct DirectoryWatch {
    path: PathBuf,
    has_held_blobs: AtomicBool,
    deletions: OperationCounter,
    writes: OperationCounter,
    sample: Mutex<Option<Sample>>,
}

/// The party's own operations of one kind.
#[derive(Default)]
struct OperationCounter {
    started_count: AtomicUsize,
    finished_count: AtomicUsize,
}

impl OperationCounter {
    fn run_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        self.started_count.fetch_add(1, Ordering::SeqCst);
        let result = operation();
        self.finished_count.fetch_add(1, Ordering::SeqCst);
        result
    }

    fn get_finished_count(&self) -> usize {
        self.finished_count.load(Ordering::SeqCst)
    }

    /// Returns how many operations may have taken effect after the first `finished_count`.
    fn count_later_operations(&self, finished_count: usize) -> usize {
        self.started_count.load(Ordering::SeqCst) - finished_count
    }
}

struct Sample {
    directory: DirectoryId,
    file_names: Vec<OsString>,
    /// The party's own deletions and writes that had finished before the files were listed.
    deletion_count: usize,
    write_count: usize,
}

impl DirectoryWatch {
    pub(super) fn new(path: PathBuf) -> Self {
        Self {
            path,
            has_held_blobs: AtomicBool::new(false),
            deletions: OperationCounter::default(),
            writes: OperationCounter::default(),
            sample: Mutex::default(),
        }
    }

    /// Records that the party has found or written a blob in the directory.
    pub(super) fn record_blob(&self) {
        self.has_held_blobs.store(true, Ordering::SeqCst);
    }

    /// Runs `delete`, with which the party itself removes one file.
    pub(super) fn run_deletion<T>(&self, delete: impl FnOnce() -> T) -> T {
        self.deletions.run_operation(delete)
    }

    /// Runs `write`, with which the party itself creates or replaces one file.
    pub(super) fn run_write<T>(&self, write: impl FnOnce() -> T) -> T {
        self.writes.run_operation(write)
    }

    /// Returns whether the directory was replaced or emptied since the last successful call.
    pub(super) fn detect_loss(&self) -> io::Result<bool> {
        let mut previous = self.sample.lock();
        let directory = DirectoryId::new(&fs::metadata(&self.path)?);
        let is_replaced = previous.as_ref().is_some_and(|sample| {
            sample.directory != directory && self.has_held_blobs.load(Ordering::SeqCst)
        });
        if is_replaced
            || previous
                .as_ref()
                .map_or(Ok(false), |sample| self.is_emptied(sample))?
        {
            return Ok(true);
        }
        let deletion_count = self.deletions.get_finished_count();
        let write_count = self.writes.get_finished_count();
        let mut file_names = Vec::new();
        for entry in fs::read_dir(&self.path)?.take(MAX_SAMPLE_SIZE) {
            let entry = entry?;
            if entry.path().extension().is_none() {
                file_names.push(entry.file_name());
            }
        }
        *previous = Some(Sample {
            directory,
            file_names,
            deletion_count,
            write_count,
        });
        Ok(false)
    }

    /// Returns whether no more files of `sample` exist than the party may have written again, and its own
    /// deletions do not explain that.
    fn is_emptied(&self, sample: &Sample) -> io::Result<bool> {
        let mut existing_count = 0;
        for name in &sample.file_names {
            existing_count += usize::from(self.path.join(name).try_exists()?);
            if existing_count > self.writes.count_later_operations(sample.write_count) {
                return Ok(false);
            }
        }
        // Without the directory, the volume may only be unmounted.
        fs::metadata(&self.path)?;
        let own_count = self.deletions.count_later_operations(sample.deletion_count);
        Ok(sample.file_names.len() - existing_count >= own_count + MIN_LOST_FILE_COUNT)
    }
}
