//! A party's disk: operations take time, and only completed ones are sure to survive a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use quorate_component::spool::{SpoolEvent, SpoolKey};
use quorate_component::storage::{
    BlobName, DiskCondition, ReadError, ReadResult, RecordKey, StoredState, WriteError, WriteId,
};
use quorate_protocol::party::PartyEvent;
use quorate_types::ids::{Digest, PartyId};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::config::{ClusterConfig, PlantedBug};
use crate::event::{Event, EventQueue};
use crate::process::ProcessEvent;

const MAX_LATENCY: Duration = Duration::from_millis(10);
const MAX_SLOW_LATENCY: Duration = Duration::from_secs(2);
const IO_ERROR_MESSAGE: &str = "too many open files";

/// The durable content of a disk.
#[derive(Clone, Default)]
pub struct DiskImage {
    pub condition: DiskCondition,
    pub records: BTreeMap<RecordKey, Bytes>,
    /// Whether the state file counts a commit of this store.
    has_commits: bool,
    /// `None` is a file whose checksum does not match.
    pub blobs: BTreeMap<BlobName, Option<Bytes>>,
    /// Backups include the spool, although they need not.
    pub spool_files: BTreeMap<SpoolKey, Bytes>,
    /// By its first version, the store of each roster epoch after the first.
    pub later_stores: BTreeMap<u32, DiskImage>,
}

impl DiskImage {
    /// Returns the image with all its stores damaged.
    pub fn mark_damaged(mut self) -> Self {
        (self.later_stores.values_mut()).for_each(|store| store.condition = DiskCondition::Damaged);
        self.condition = DiskCondition::Damaged;
        self
    }

    pub fn clear_spools(&mut self) {
        self.spool_files.clear();
        self.later_stores.values_mut().for_each(Self::clear_spools);
    }

    /// Returns the store of the epoch with the first version `store`, if it exists.
    pub fn get_store(&self, store: u32) -> Option<&Self> {
        match store {
            0 => Some(self),
            _ => self.later_stores.get(&store),
        }
    }

    fn open_store(&mut self, store: u32) -> &mut Self {
        match store {
            0 => self,
            _ => (self.later_stores.entry(store)).or_insert_with(|| Self::default().mark_damaged()),
        }
    }
}

/// The fingerprint and the first version of the epoch that an operation belongs to.
pub type StoreId = (Digest, u32);

pub enum DiskOperation {
    WriteRecords(WriteId, Vec<(RecordKey, Option<Bytes>)>),
    MarkIntact,
    WriteBlob(WriteId, BlobName, Bytes),
    ReadBlob(BlobName),
    DeleteBlob(BlobName),
    WriteSpool(SpoolKey, Bytes),
    ReadSpool(SpoolKey),
    DeleteSpool(SpoolKey),
}

/// Operations with the same key complete in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum OrderingKey {
    Records,
    Blob(BlobName),
    Spool(SpoolKey),
}

impl DiskOperation {
    fn get_ordering_key(&self) -> OrderingKey {
        match *self {
            Self::WriteRecords(..) | Self::MarkIntact => OrderingKey::Records,
            Self::WriteBlob(_, name, _) | Self::ReadBlob(name) | Self::DeleteBlob(name) => {
                OrderingKey::Blob(name)
            }
            Self::WriteSpool(key, _) | Self::ReadSpool(key) | Self::DeleteSpool(key) => {
                OrderingKey::Spool(key)
            }
        }
    }

    /// Returns the ID under which a write is acknowledged.
    pub fn get_write_id(&self) -> Option<WriteId> {
        match *self {
            Self::WriteRecords(id, _) | Self::WriteBlob(id, ..) => Some(id),
            _ => None,
        }
    }
}

pub struct Disk {
    pub image: DiskImage,
    /// Every blob that has ever been durable here.
    pub written_blobs: BTreeSet<BlobName>,
    /// The number of active faults that make the disk slow.
    pub slow_count: u32,
    /// The number of active faults that make it refuse blobs; from two on, also records.
    pub full_count: u32,
    /// The number of active faults that make reads and writes of blobs fail.
    pub error_count: u32,
    /// The blobs whose reads take longer, where `None` selects all, and by how much.
    pub read_delay: (Option<Vec<BlobName>>, Duration),
    /// See [`ClusterConfig::slow_read_delay`].
    slow_read_delay: Duration,
    party: PartyId,
    planted_bug: Option<PlantedBug>,
    random: ChaCha8Rng,
    pending: BTreeMap<u64, (Duration, StoreId, DiskOperation)>,
    operation_count: u64,
}

impl Disk {
    pub fn new(party: PartyId, config: &ClusterConfig, random: ChaCha8Rng) -> Self {
        Self {
            image: DiskImage::default(),
            written_blobs: BTreeSet::new(),
            slow_count: 0,
            full_count: 0,
            error_count: 0,
            read_delay: (None, Duration::ZERO),
            slow_read_delay: config.slow_read_delay,
            party,
            planted_bug: config.planted_bug,
            random,
            pending: BTreeMap::new(),
            operation_count: 0,
        }
    }

    pub fn load_state(&mut self, store: u32, incarnation: u64) -> StoredState {
        let is_new = store > 0 && !self.image.open_store(store).has_commits;
        let image = self.image.open_store(store);
        StoredState {
            is_new,
            condition: image.condition,
            incarnation,
            records: image.records.clone(),
            blobs: image.blobs.keys().copied().collect(),
            spool_files: image
                .spool_files
                .iter()
                .map(|(&key, data)| (key, data.len() as u64))
                .collect(),
        }
    }

    /// Returns the size of the blobs that a store accepts.
    pub fn get_free_bytes(&self) -> u64 {
        match self.full_count + self.error_count {
            0 => u64::MAX,
            _ => 0,
        }
    }

    pub fn erase_store(&mut self, store: u32) {
        self.pending.retain(|_, (_, (_, other), _)| *other != store);
        self.image.later_stores.remove(&store);
        if store == 0 {
            (self.image.records, self.image.blobs, self.image.spool_files) = Default::default();
            self.image.condition = DiskCondition::Damaged;
        }
    }

    /// Queues `operation`, and returns an acknowledgement if the planted bug gives one at once.
    pub fn start_operation(
        &mut self,
        queue: &mut EventQueue,
        store: StoreId,
        operation: DiskOperation,
    ) -> Option<ProcessEvent> {
        let early_id = operation
            .get_write_id()
            .filter(|_| self.is_acknowledging_early());
        let is_slow = (self.slow_count > 0 && self.slow_read_delay.is_zero()) || early_id.is_some();
        let max_latency = if is_slow {
            MAX_SLOW_LATENCY
        } else {
            MAX_LATENCY
        };
        let (delayed_blobs, delay) = &self.read_delay;
        let is_delayed = matches!(&operation, DiskOperation::ReadBlob(name)
            if delayed_blobs.as_ref().is_none_or(|names| names.contains(name)));
        let is_slow_read = self.slow_count > 0 && matches!(operation, DiskOperation::ReadBlob(_));
        let start_time = queue.get_time()
            + *delay * u32::from(is_delayed)
            + self.slow_read_delay * u32::from(is_slow_read);
        let own_time = start_time + self.random.random_range(Duration::ZERO..max_latency);
        let time = (self.pending.values())
            .filter(|(_, other, earlier)| {
                *other == store && earlier.get_ordering_key() == operation.get_ordering_key()
            })
            .fold(own_time, |time, &(earlier_time, ..)| time.max(earlier_time));
        self.operation_count += 1;
        self.pending
            .insert(self.operation_count, (time, store, operation));
        queue.schedule_at(time, Event::Disk(self.party, self.operation_count));
        early_id.map(|id| ProcessEvent::Party(store.0, PartyEvent::Written(id, Ok(())).into()))
    }

    /// Applies an operation that no crash has dropped, and returns what the party learns.
    pub fn complete_operation(&mut self, operation_id: u64) -> Option<ProcessEvent> {
        let (_, (epoch, store), operation) = self.pending.remove(&operation_id)?;
        if let DiskOperation::ReadBlob(name) = operation {
            return Some(ProcessEvent::Party(
                epoch,
                PartyEvent::Read(name, self.read_blob(store, name)).into(),
            ));
        }
        if let OrderingKey::Spool(_) = operation.get_ordering_key() {
            let event = self.access_spool(store, operation)?;
            return Some(ProcessEvent::Party(epoch, PartyEvent::Spool(event).into()));
        }
        let write_id = operation
            .get_write_id()
            .filter(|_| !self.is_acknowledging_early());
        let outcome = self.apply_operation(store, operation);
        Some(ProcessEvent::Party(
            epoch,
            PartyEvent::Written(write_id?, outcome).into(),
        ))
    }

    /// Keeps a random prefix of each sequence of unfinished operations. The write that is torn
    /// fails its checksum, and is lost like those after it.
    pub fn interrupt_operations(&mut self) {
        let mut torn_keys = BTreeSet::new();
        for (_, (_, store), operation) in std::mem::take(&mut self.pending).into_values() {
            let key = (store, operation.get_ordering_key());
            if torn_keys.contains(&key)
                || self.random.random_bool(0.5)
                || self.apply_operation(store, operation).is_err()
            {
                torn_keys.insert(key);
            }
        }
    }

    /// Makes about half of the blobs of the latest store unreadable, and perhaps some records. Damages the spool too.
    pub fn corrupt_files(&mut self) {
        self.damage_spool();
        let last_store = self.image.later_stores.keys().last().copied();
        let image = self.image.open_store(last_store.unwrap_or(0));
        for blob in image.blobs.values_mut() {
            blob.take_if(|_| self.random.random_bool(0.5));
        }
        if self.random.random_bool(0.5) {
            image.records.retain(|_, _| self.random.random_bool(0.8));
            image.condition = DiskCondition::Damaged;
        }
    }

    /// Gives each spool file of the latest store the content of another, truncates it or leaves it.
    pub fn damage_spool(&mut self) {
        let last_store = self.image.later_stores.keys().last().copied();
        let files = &mut self.image.open_store(last_store.unwrap_or(0)).spool_files;
        let contents = Vec::from_iter(files.values().cloned());
        for (data, other) in files.values_mut().zip(contents.iter().cycle().skip(1)) {
            match self.random.random_range(0..3) {
                0 => *data = other.clone(),
                1 => data.truncate(self.random.random_range(0..=data.len())),
                _ => {}
            }
        }
    }

    fn access_spool(&mut self, store: u32, operation: DiskOperation) -> Option<SpoolEvent> {
        let (is_full, is_failing) = (self.full_count > 0, self.error_count > 0);
        let files = &mut self.image.open_store(store).spool_files;
        match operation {
            DiskOperation::WriteSpool(key, data) if !is_full && !is_failing => {
                let size_bytes = data.len() as u64;
                files.insert(key, data);
                Some(SpoolEvent::Written(key, size_bytes))
            }
            DiskOperation::ReadSpool(key) if !is_failing && let Some(data) = files.get(&key) => {
                Some(SpoolEvent::Read(key, data.clone()))
            }
            DiskOperation::WriteSpool(key, _) | DiskOperation::ReadSpool(key) => {
                Some(SpoolEvent::Lost(key))
            }
            DiskOperation::DeleteSpool(key) => files.remove(&key).and(None),
            _ => None,
        }
    }

    fn read_blob(&mut self, store: u32, name: BlobName) -> ReadResult {
        if self.error_count > 0 {
            return Err(ReadError::Failed(IO_ERROR_MESSAGE.into()));
        }
        let image = self.image.open_store(store);
        let data = image.blobs.get(&name).ok_or(ReadError::Missing)?;
        data.clone().ok_or_else(|| {
            image.blobs.remove(&name);
            ReadError::Corrupted
        })
    }

    fn apply_operation(&mut self, store: u32, operation: DiskOperation) -> Result<(), WriteError> {
        let is_discarding_blobs = self.is_discarding_blobs();
        let image = self.image.open_store(store);
        match operation {
            DiskOperation::WriteRecords(..) | DiskOperation::MarkIntact if self.full_count > 1 => {
                return Err(WriteError::DiskFull);
            }
            DiskOperation::WriteBlob(..) if self.full_count > 0 => {
                return Err(WriteError::DiskFull);
            }
            DiskOperation::WriteBlob(..) if self.error_count > 0 => {
                return Err(WriteError::Failed(IO_ERROR_MESSAGE.into()));
            }
            DiskOperation::WriteRecords(_, records) => {
                image.has_commits = true;
                for (key, value) in records {
                    match value {
                        Some(value) => image.records.insert(key, value),
                        None => image.records.remove(&key),
                    };
                }
            }
            DiskOperation::MarkIntact => image.condition = DiskCondition::Intact,
            DiskOperation::WriteBlob(..) if is_discarding_blobs => {}
            DiskOperation::WriteBlob(_, name, data) => {
                self.written_blobs.insert(name);
                image.blobs.insert(name, Some(data));
            }
            DiskOperation::DeleteBlob(name) => {
                image.blobs.remove(&name);
            }
            // A crash tears a spool file, which is written in place.
            DiskOperation::WriteSpool(key, data) => {
                _ = image.spool_files.insert(key, data.slice(..data.len() / 2))
            }
            DiskOperation::ReadBlob(_)
            | DiskOperation::ReadSpool(_)
            | DiskOperation::DeleteSpool(_) => {}
        }
        Ok(())
    }

    fn is_acknowledging_early(&self) -> bool {
        self.planted_bug == Some(PlantedBug::AcknowledgeBeforeFsync)
    }

    fn is_discarding_blobs(&self) -> bool {
        self.planted_bug == Some(PlantedBug::QuorumOfTwoT) && self.party == PartyId(0)
    }
}
