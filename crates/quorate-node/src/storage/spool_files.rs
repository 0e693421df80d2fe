//! The files of the spool. They can be recomputed, so no write is synced, no error stops the party, and
//! they yield their space to durable data.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io};

use quorate_component::spool::{SpoolEvent, SpoolKey, SpoolOperation};
use quorate_types::ids::{Digest, JobDigest};

use super::{EventSink, StorageConfig, StorageEvent, files};
use crate::pool::PriorityPool;

const READ_THREAD_COUNT: usize = 4;
/// A write leaves this much free space beyond `reserve_bytes`. Below half of it, files are deleted.
const HEADROOM_BYTES: u64 = 2 << 30;

/// Performs the operations on one spool directory in the background.
pub(super) struct SpoolFiles {
    directory: Arc<SpoolDirectory>,
    writer: PriorityPool,
    readers: PriorityPool,
}

struct SpoolDirectory {
    path: PathBuf,
    reserve_bytes: u64,
    sink: EventSink,
    /// Whether the last write or read has failed, so that further errors are not logged.
    is_failing: AtomicBool,
}

impl SpoolFiles {
    /// Returns the spool of `config`, and the size of each of its files.
    pub(super) fn open_directory(
        config: &StorageConfig,
        sink: EventSink,
    ) -> io::Result<(Self, BTreeMap<SpoolKey, u64>)> {
        let path = config.get_spool_directory();
        let sizes = list_files(&path);
        let spool = Self {
            directory: Arc::new(SpoolDirectory {
                path,
                reserve_bytes: config.reserve_bytes,
                sink,
                is_failing: AtomicBool::new(false),
            }),
            writer: PriorityPool::new("spool-write", 1)?,
            readers: PriorityPool::new("spool-read", READ_THREAD_COUNT)?,
        };
        Ok((spool, sizes))
    }

    pub(super) fn submit_operation(&self, operation: SpoolOperation) {
        let pool = match operation {
            SpoolOperation::Read(_) => &self.readers,
            _ => &self.writer,
        };
        let directory = self.directory.clone();
        pool.spawn_task(0, move || directory.run_operation(operation));
    }

    /// Deletes files while the volume is nearly full.
    pub(super) fn start_probe(&self) {
        let directory = self.directory.clone();
        self.writer.spawn_task(0, move || directory.release_space());
    }
}

impl SpoolDirectory {
    fn run_operation(&self, operation: SpoolOperation) {
        let (key, event) = match operation {
            SpoolOperation::Write(key, encode) => (key, self.write_file(key, &encode())),
            SpoolOperation::Read(key) => {
                let data = fs::read(get_path(&self.path, key));
                (key, data.map(|data| SpoolEvent::Read(key, data.into())))
            }
            SpoolOperation::Delete(key) => return delete_file(&self.path, key),
        };
        let was_failing = self.is_failing.swap(event.is_err(), Ordering::Relaxed);
        (self.sink)(StorageEvent::Spool(event.unwrap_or_else(|error| {
            if !was_failing {
tracing::warn!(path = %self.path.display(), %error, "the spool is unusable, so open jobs may be prepared later; check `spool_directory` and its free space");
}
            delete_file(&self.path, key);
            SpoolEvent::Lost(key)
        })));
    }

    fn write_file(&self, key: SpoolKey, data: &[u8]) -> io::Result<SpoolEvent> {
        let size_bytes = data.len() as u64;
        files::create_directory(&self.path)?;
        if !self.has_free_bytes(HEADROOM_BYTES + size_bytes)? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let path = get_path(&self.path, key);
        files::remove_if_present(&path)?;
        files::open_private_file(&path)?.write_all(data)?;
        Ok(SpoolEvent::Written(key, size_bytes))
    }

    fn has_free_bytes(&self, size_bytes: u64) -> io::Result<bool> {
        let volume = rustix::fs::statvfs(&self.path)?;
        Ok(volume.f_bavail.saturating_mul(volume.f_frsize)
            >= size_bytes.saturating_add(self.reserve_bytes))
    }

    fn release_space(&self) {
        let is_full = || matches!(self.has_free_bytes(HEADROOM_BYTES / 2), Ok(false));
        if is_full() {
            for key in list_files(&self.path).into_keys().take_while(|_| is_full()) {
                delete_file(&self.path, key);
                (self.sink)(StorageEvent::Spool(SpoolEvent::Lost(key)));
            }
        }
    }
}

/// Deletes the spool files of `config`, and their directory unless it has others.
pub(super) fn erase_directory(config: &StorageConfig) {
    let directory = config.get_spool_directory();
    list_files(&directory)
        .into_keys()
        .for_each(|key| delete_file(&directory, key));
    let _ = fs::remove_dir(directory);
}

fn delete_file(directory: &Path, key: SpoolKey) {
    if let Err(error) = files::remove_if_present(&get_path(directory, key)) {
        tracing::debug!(%error, "a spool file was not deleted");
    }
}

fn get_path(directory: &Path, key: SpoolKey) -> PathBuf {
    directory.join(format!("{}.{}.{}", key.job.0, key.slot, key.content))
}

fn parse_name(name: &str) -> Option<SpoolKey> {
    let parse_digest = |text| Some(Digest(blake3::Hash::from_hex(text).ok()?.into()));
    let (job, rest) = name.split_once('.')?;
    let (slot, content) = rest.split_once('.')?;
    Some(SpoolKey {
        job: JobDigest(parse_digest(job)?),
        slot: slot.parse().ok()?,
        content: parse_digest(content)?,
    })
}

/// An unreadable directory counts as empty.
fn list_files(directory: &Path) -> BTreeMap<SpoolKey, u64> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let read_entry = |entry: fs::DirEntry| {
        Some((
            parse_name(entry.file_name().to_str()?)?,
            entry.metadata().ok()?.len(),
        ))
    };
    entries.filter_map(read_entry).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use bytes::Bytes;

    use super::*;

    const KEY: SpoolKey = SpoolKey {
        job: JobDigest(Digest([1; 32])),
        slot: 2,
        content: Digest([3; 32]),
    };
    const DATA: Bytes = Bytes::from_static(b"data");

    /// Opens the spool in `directory`. Returns its files, and the event after `start`.
    fn run_spool(
        directory: &Path,
        reserve_bytes: u64,
        start: impl FnOnce(&SpoolFiles),
    ) -> (Vec<(SpoolKey, u64)>, StorageEvent) {
        let config = StorageConfig {
            data_directory: directory.join("data"),
            reserve_bytes,
            ..StorageConfig::default()
        };
        let (sender, receiver) = mpsc::channel();
        let sink = Arc::new(move |event| sender.send(event).unwrap());
        let (spool, sizes) = SpoolFiles::open_directory(&config, sink).unwrap();
        start(&spool);
        (Vec::from_iter(sizes), receiver.recv().unwrap())
    }

    fn write_data(spool: &SpoolFiles) {
        spool.submit_operation(SpoolOperation::Write(KEY, Box::new(|| DATA)));
    }

    fn read_data(spool: &SpoolFiles) {
        spool.submit_operation(SpoolOperation::Read(KEY));
    }

    #[test]
    fn file_outlives_a_restart_outside_the_data_directory_until_the_volume_is_full() {
        let directory = tempfile::tempdir().unwrap();
        let (path, lost) = (directory.path(), || {
            StorageEvent::Spool(SpoolEvent::Lost(KEY))
        });
        assert_eq!(
            run_spool(path, 0, write_data),
            (vec![], StorageEvent::Spool(SpoolEvent::Written(KEY, 4)))
        );
        assert!(!path.join("data").exists());
        assert_eq!(
            run_spool(path, 0, read_data),
            (
                vec![(KEY, 4)],
                StorageEvent::Spool(SpoolEvent::Read(KEY, DATA))
            )
        );
        assert_eq!(
            run_spool(path, u64::MAX, SpoolFiles::start_probe),
            (vec![(KEY, 4)], lost())
        );
        assert_eq!(run_spool(path, u64::MAX, write_data), (vec![], lost()));
        assert_eq!(run_spool(path, 0, read_data), (vec![], lost()));
    }

    #[test]
    fn unusable_directory_fails_only_the_writes() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("data.spool"), "").unwrap();
        assert_eq!(
            run_spool(directory.path(), 0, write_data),
            (vec![], StorageEvent::Spool(SpoolEvent::Lost(KEY)))
        );
    }
}
