//! Durable storage of one party: a record log, blob files, and a state file outside the data
//! directory that detects a lost or restored disk. `docs/design/storage.md` describes the formats.

mod blob_files;
mod blob_queue;
mod compaction;
mod data_stamp;
mod directory_watch;
mod epochs;
mod erasure;
mod error;
mod files;
mod frame;
mod health;
mod input_blobs;
mod owner;
mod record_log;
mod record_store;
mod record_writer;
mod result_aliases;
mod segments;
mod spool_files;
mod state_file;
mod state_slots;
mod sync_pool;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use blob_files::BlobFiles;
use blob_queue::{BlobOperation, BlobQueue};
use bytes::Bytes;
pub(crate) use epochs::{PartyStores, encode_chain};
pub use error::StorageError;
pub(crate) use error::WithPath;
pub use files::create_directory;
pub(crate) use files::{lock_file, write_durably};
pub use health::DiskHealth;
pub(crate) use health::OPERATION_TIMEOUT;
pub use owner::StoreOwner;
use quorate_component::spool::{SpoolEvent, SpoolOperation};
use quorate_component::storage::{
    ACCEPTED_LOSS_KEY, BOOTSTRAP_KEY, BlobName, COPIED_STATE_KEY, DiskCondition, FORCED_SEAL_KEY,
    ReadResult, RecordKey, StoredState, UNCHECKED_FILES_KEY, UNSYNCED_COPY_KEY, WriteError,
    WriteId,
};
pub use record_log::read_records;
use record_store::RecordStore;
use record_writer::{RecordCommand, RecordWriter};
pub use segments::ContentListing;
use serde::{Deserialize, Serialize};
use spool_files::SpoolFiles;

/// The version of the record log and of the state file. It stands for all data of a party, so it must
/// rise whenever an earlier release would misread a record or a blob, and thus delete it as unused.
pub const FORMAT_VERSION: u32 = 5;

/// Where a party stores its data, and how much. The `[storage]` table of `party.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// Holds the records and the blobs.
    pub data_directory: PathBuf,
    /// Holds the incarnation and the write counter of each live epoch. It must not be part of a backup of
    /// `data_directory`.
    pub state_file: PathBuf,
    /// Holds prepared randomness, which needs no backup. The default is `data_directory` with the extension `.spool`.
    pub spool_directory: Option<PathBuf>,
    /// A blob is refused if it would leave less free space than this, so that records still fit.
    pub reserve_bytes: u64,
    /// A blob is refused if it would take the size of all blobs above this.
    pub quota_bytes: Option<u64>,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            data_directory: "data".into(),
            state_file: "party.state".into(),
            spool_directory: None,
            reserve_bytes: 64 << 20,
            quota_bytes: None,
        }
    }
}

/// Why an operator declares the records of a stopped party complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IntactReason {
    /// The cluster is new, so the party has never voted.
    NewCluster,
    /// The operator says so. The store stays damaged until the peers have confirmed it.
    UnconfirmedBootstrap,
    /// Too few disks are intact for a recovery, and the loss of what they lack is accepted.
    AcceptedDataLoss,
    /// The same for an epoch with a certified successor, which may have started after the backup.
    AcceptedDataLossBeforeRetirement,
}

/// The completion of a storage operation.
#[derive(Debug, PartialEq, Eq)]
pub enum StorageEvent {
    /// A write is durable, or has failed.
    Written(WriteId, Result<(), WriteError>),
    /// A read has ended.
    Read(BlobName, ReadResult),
    /// The outcome of an operation on the spool.
    Spool(SpoolEvent),
}

/// Counters since the start of the process.
#[derive(Debug, Default)]
pub struct StorageStatistics {
    /// Bytes written to all files.
    pub written_bytes: AtomicU64,
    /// The current size of all blob files.
    pub blob_bytes: AtomicU64,
    /// Group commits of the record log.
    pub commit_count: AtomicU64,
    /// Writes that were refused or failed.
    pub failed_write_count: AtomicU64,
    /// Reads that ended with an error of the operating system.
    pub failed_read_count: AtomicU64,
    /// Blobs whose checksum did not match when they were read.
    pub corrupted_blob_count: AtomicU64,
    /// The deletions of snapshots that are queued, and the copies that have replaced converted ones.
    pub pending_snapshot_deletion_count: AtomicU64,
    /// Whether the records are not known to be complete.
    pub is_damaged: AtomicBool,
    /// Whether the disk accepts writes.
    pub health: DiskHealth,
}

impl StorageStatistics {
    /// Saturates, because a file may have been changed by another program.
    fn release_blob_bytes(&self, size_bytes: u64) {
        let subtract = |used_bytes: u64| used_bytes.saturating_sub(size_bytes);
        (self.blob_bytes).update(Ordering::Relaxed, Ordering::Relaxed, subtract);
    }
}

type EventSink = Arc<dyn Fn(StorageEvent) + Send + Sync>;
type RecordChanges = Vec<(RecordKey, Option<Bytes>)>;

/// The open storage. Operations return at once and complete on background threads.
///
/// Dropping it completes the queued record writes.
pub struct Storage {
    records: RecordWriter,
    blobs: Arc<BlobQueue>,
    spool: SpoolFiles,
    statistics: Arc<StorageStatistics>,
    _directory_lock: File,
    _stores: PartyStores,
}

impl Storage {
    /// Locks and loads the storage, and durably takes a new incarnation.
    ///
    /// `owner` selects the epoch, and files of another owner are refused.
    /// `handle_event` is called on the storage threads and must not block.
    pub fn open_directory(
        config: &StorageConfig,
        owner: impl Into<StoreOwner>,
        handle_event: impl Fn(StorageEvent) + Send + Sync + 'static,
    ) -> Result<(Self, StoredState), StorageError> {
        Self::open_store(
            &PartyStores::lock_files(config)?,
            owner.into(),
            handle_event,
        )
    }

    /// Like [`Self::open_directory`], for a process that may have several stores.
    pub(crate) fn open_store(
        stores: &PartyStores,
        owner: StoreOwner,
        handle_event: impl Fn(StorageEvent) + Send + Sync + 'static,
    ) -> Result<(Self, StoredState), StorageError> {
        let config = &stores.config.select_version(owner.store.epoch_version);
        let directory = &config.data_directory;
        let directory_lock = lock_directory(directory)?;
        let sink: EventSink = Arc::new(handle_event);
        let statistics = Arc::<StorageStatistics>::default();
        let (mut record_store, mut stored) =
            RecordStore::open_directory(config, owner, Arc::clone(&statistics))?;
        let (blob_files, blob_names, listing) =
            BlobFiles::open_directory(config, Arc::clone(&statistics))?;
        stored.blobs = blob_names;
        record_store.compare_stamp((&listing, &mut stored), |name| {
            blob_files.is_final_snapshot(name)
        });
        let (spool, spool_files) =
            SpoolFiles::open_directory(config, Arc::clone(&sink)).with_path(directory)?;
        stored.spool_files = spool_files;
        let is_restored = stored.has_unchecked_files();
        blob_files.load_aliases(&mut stored.blobs, is_restored);
        let storage = Self {
            spool,
            records: RecordWriter::start_thread(
                record_store,
                Arc::clone(&statistics),
                Arc::clone(&sink),
            )
            .with_path(directory)?,
            blobs: BlobQueue::start_threads(blob_files, sink).with_path(directory)?,
            statistics,
            _directory_lock: directory_lock,
            _stores: stores.clone(),
        };
        Ok((storage, stored))
    }

    /// Ends the damaged condition of a storage that is not open, and creates it if it is missing.
    pub fn declare_intact(
        config: &StorageConfig,
        owner: impl Into<StoreOwner>,
        reason: IntactReason,
    ) -> Result<(), StorageError> {
        Self::declare_store_intact(&PartyStores::lock_files(config)?, owner.into(), reason)
    }

    /// Like [`Self::declare_intact`], for a process that has locked `stores`.
    pub(crate) fn declare_store_intact(
        stores: &PartyStores,
        owner: StoreOwner,
        reason: IntactReason,
    ) -> Result<(), StorageError> {
        let config = &stores.config.select_version(owner.store.epoch_version);
        let directory = &config.data_directory;
        let _directory_lock = lock_directory(directory)?;
        let (mut store, stored) = RecordStore::open_directory(config, owner, Arc::default())?;
        if matches!(
            reason,
            IntactReason::NewCluster | IntactReason::UnconfirmedBootstrap
        ) && store.is_used()
        {
            return Err(StorageError::AlreadyUsed(directory.clone()));
        }
        let copy_keys = ([COPIED_STATE_KEY, UNSYNCED_COPY_KEY].into_iter())
            .filter(|key| stored.records.contains_key(&key[..]));
        let deletions = Vec::from_iter(copy_keys.map(|key| (key.into(), None)));
        // The party starts as intact, so only these records make it check the files of a backup, and
        // accept a removal of which one copy is left.
        let keys = match reason {
            IntactReason::NewCluster => &[][..],
            IntactReason::UnconfirmedBootstrap => &[BOOTSTRAP_KEY],
            IntactReason::AcceptedDataLoss => &[UNCHECKED_FILES_KEY, ACCEPTED_LOSS_KEY],
            IntactReason::AcceptedDataLossBeforeRetirement => match stored.condition {
                DiskCondition::Intact if deletions.is_empty() => return Ok(()),
                _ => &[UNCHECKED_FILES_KEY, ACCEPTED_LOSS_KEY, FORCED_SEAL_KEY],
            },
        };
        let markers = keys.iter().map(|key| (key.into(), Some(Bytes::new())));
        let is_marked_intact = reason != IntactReason::UnconfirmedBootstrap;
        (store.commit_changes(markers.chain(deletions).collect(), is_marked_intact))
            .with_path(directory)
    }

    /// Atomically applies `changes` after all earlier ones; `None` deletes a record.
    pub fn write_records(&self, id: WriteId, changes: RecordChanges) {
        self.records
            .submit_command(RecordCommand::Write(id, changes));
    }

    /// Ends the damaged condition after all earlier record writes, as soon as the disk accepts a write.
    /// The writes of the recovery must have succeeded.
    pub fn mark_intact(&self) {
        self.records.submit_command(RecordCommand::MarkIntact);
    }

    /// Creates or atomically replaces a blob.
    pub fn write_blob(&self, id: WriteId, name: BlobName, data: Bytes, priority: u8) {
        self.blobs.submit_write(id, name, data, priority);
    }

    /// Like [`Self::write_blob`], for a blob of an input, which may share its file and its sync with others.
    pub fn write_input_blob(&self, id: WriteId, name: BlobName, data: Bytes, priority: u8) {
        self.blobs.submit_input(id, name, data, priority);
    }

    /// Reads and verifies a blob.
    pub fn read_blob(&self, name: BlobName) {
        self.blobs.submit_operation(name, BlobOperation::Read);
    }

    /// Deletes a blob, if it exists.
    pub fn delete_blob(&self, name: BlobName) {
        self.blobs.submit_deletion(name);
    }

    /// Reads, writes or deletes a spool file.
    pub fn access_spool(&self, operation: SpoolOperation) {
        self.spool.submit_operation(operation);
    }

    /// Returns whether a backup that is in progress may have a deleted snapshot of a release up to 0.3.0.
    pub fn has_deferred_snapshots(&self) -> bool {
        (self.statistics.pending_snapshot_deletion_count).load(Ordering::SeqCst) > 0
    }

    /// Updates [`StorageStatistics::health`] in the background.
    pub fn probe_disk(&self) {
        if self.statistics.health.schedule_probe() {
            self.blobs.start_probe();
            self.spool.start_probe();
        }
    }

    /// Returns the live counters.
    pub fn get_statistics(&self) -> Arc<StorageStatistics> {
        Arc::clone(&self.statistics)
    }
}

fn lock_directory(directory: &Path) -> Result<File, StorageError> {
    files::create_directory(directory).with_path(directory)?;
    let lock = File::open(directory).with_path(directory)?;
    lock_file(&lock, directory)?;
    Ok(lock)
}
