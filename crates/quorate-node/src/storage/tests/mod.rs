//! Tests of the storage on real files.

mod blobs;
mod epochs;
mod health;
mod new_stores;
mod overlapping_syncs;
mod power_loss;
mod records;
mod restored_files;
mod result_aliases;
mod segments;
mod versions;

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use quorate_types::ids::Digest;

use super::*;

const OWNER: Digest = Digest([7; 32]);

/// The files of one party.
struct Disk {
    root: tempfile::TempDir,
    config: StorageConfig,
}

/// One run of the party.
struct OpenDisk {
    storage: Storage,
    stored: StoredState,
    events: mpsc::Receiver<StorageEvent>,
}

impl Disk {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let config = StorageConfig {
            spool_directory: None,
            data_directory: root.path().join("data"),
            state_file: root.path().join("party.state"),
            reserve_bytes: 0,
            quota_bytes: None,
        };
        Storage::declare_intact(&config, OWNER, IntactReason::NewCluster).unwrap();
        Self { root, config }
    }

    fn open_storage(&self) -> OpenDisk {
        self.open_store(OWNER.into())
    }

    fn open_store(&self, owner: StoreOwner) -> OpenDisk {
        let (sender, events) = mpsc::channel();
        let (storage, stored) =
            Storage::open_directory(&self.config, owner, move |event| drop(sender.send(event)))
                .unwrap();
        OpenDisk {
            storage,
            stored,
            events,
        }
    }

    fn get_log_path(&self) -> PathBuf {
        self.config.data_directory.join("records.log")
    }
}

impl OpenDisk {
    fn receive_event(&self) -> StorageEvent {
        self.events.recv_timeout(Duration::from_secs(120)).unwrap()
    }

    fn write_record(&self, key: &str, value: &str) {
        self.storage.write_records(
            WriteId(1),
            vec![(key.into(), Some(value.to_owned().into()))],
        );
        assert_eq!(
            self.receive_event(),
            StorageEvent::Written(WriteId(1), Ok(()))
        );
    }

    fn get_record(&self, key: &str) -> Option<&str> {
        self.stored
            .records
            .get(key.as_bytes())
            .map(|value| str::from_utf8(value).unwrap())
    }
}

fn flip_bit(path: &Path, offset: usize) {
    let mut content = std::fs::read(path).unwrap();
    content[offset] ^= 0x10;
    std::fs::write(path, content).unwrap();
}
