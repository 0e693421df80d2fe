//! The part of the state file that belongs to one store. The file is kept outside the data directory.
//!
//! Two slots are overwritten alternately, so a torn write leaves the previous state. The other
//! [slots](super::state_slots) are in use only while the party runs.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::data_stamp::DataStamp;
use super::error::{StorageError, WithPath};
use super::record_log::{AppendedCommit, LogPosition};
use super::state_slots::{
    self, COPY_SLOT_COUNT, COPY_SLOT_SIZE_BYTES, SLOT_COUNT, SLOT_SIZE_BYTES, UNSYNCED_SLOT_OFFSET,
    get_copy_offset,
};
use super::{StoreOwner, files, frame};

/// The number of commits that may overlap.
pub(super) const MAX_PENDING_COMMIT_COUNT: usize = 8;

/// What must survive the loss of the data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PartyState {
    /// The incarnation of the latest start.
    pub incarnation: u64,
    /// The write counter: the log was durable up to this position.
    pub position: LogPosition,
    /// Whether the party has yet to recover from a lost, restored or corrupted disk.
    pub is_damaged: bool,
}

/// The open state file. [`super::PartyStores`] holds its lock.
pub(super) struct StateFile {
    file: Arc<File>,
    path: PathBuf,
    owner: StoreOwner,
    write_count: u64,
    next_slot_index: usize,
    copy_count: usize,
    /// The size of the content of each slot of the ring.
    copy_sizes_bytes: [usize; COPY_SLOT_COUNT],
    written_bytes: u64,
    /// It follows the state in each slot. Earlier releases wrote none.
    pub stamp: Option<DataStamp>,
}

impl StateFile {
    /// Opens or creates the file at `path`, and returns the state in its latest valid slot and all copies of commits.
    pub(super) fn open_file(
        path: &Path,
        owner: StoreOwner,
    ) -> Result<(Self, Option<PartyState>, Vec<AppendedCommit>), StorageError> {
        let file = files::open_private_file(path).with_path(path)?;
        files::sync_parent(path).with_path(path)?;
        let slots = state_slots::read_store_slots(path, owner)?;
        let latest = slots.iter().max_by_key(|slot| slot.write_count);
        let state_file = Self {
            file: file.into(),
            path: path.to_owned(),
            owner,
            next_slot_index: usize::from(latest.is_some_and(|slot| slot.offset == 0)),
            copy_count: 0,
            copy_sizes_bytes: [0; COPY_SLOT_COUNT],
            written_bytes: 0,
            write_count: latest.map_or(0, |slot| slot.write_count),
            stamp: latest.and_then(|slot| slot.stamp),
        };
        let state = latest.map(|slot| slot.state);
        let copies = slots.into_iter().filter_map(|slot| slot.copy);
        Ok((state_file, state, copies.collect()))
    }

    /// Durably overwrites the older slot.
    ///
    /// After an error the next call writes the same slot in full, so nothing depends on a page that
    /// the kernel dropped when `fdatasync` failed.
    pub(super) fn write_state(&mut self, state: PartyState) -> io::Result<()> {
        let slot = self.encode_slot(state, None);
        self.write_slot(
            slot,
            SLOT_SIZE_BYTES,
            self.next_slot_index * SLOT_SIZE_BYTES,
        )?;
        self.file.sync_data()?;
        self.next_slot_index = (self.next_slot_index + 1) % SLOT_COUNT;
        Ok(())
    }

    /// Lets a start detect a log without the commits of `state`, instead of completing it from their copies.
    /// The blobs may then be from a backup too. A failure or a power loss only leaves an earlier counter.
    pub(super) fn write_unsynced_state(&mut self, state: PartyState) {
        let slot = self.encode_slot(state, None);
        let _ = self.write_slot(slot, SLOT_SIZE_BYTES, UNSYNCED_SLOT_OFFSET);
    }

    /// Writes `state` with a copy of the later `commit`, and returns the file to sync. Returns `None` if the
    /// copy does not fit a slot or the disk.
    pub(super) fn write_copy(
        &mut self,
        state: PartyState,
        commit: &AppendedCommit,
    ) -> Option<Arc<File>> {
        let slot = self.encode_slot(state, Some(commit));
        if self.stamp.is_none() || slot.len() > COPY_SLOT_SIZE_BYTES {
            return None;
        }
        let index = self.copy_count % COPY_SLOT_COUNT;
        // No part of the previous copy stays, since its records may be deleted later.
        let previous_bytes = std::mem::replace(&mut self.copy_sizes_bytes[index], slot.len());
        let size_bytes = (slot.len().max(previous_bytes)).next_multiple_of(SLOT_SIZE_BYTES);
        self.write_slot(slot, size_bytes, get_copy_offset(index))
            .ok()?;
        self.copy_count += 1;
        Some(Arc::clone(&self.file))
    }

    /// Opens the file for the sync of a further copy.
    pub(super) fn open_sync_handle(&self) -> io::Result<File> {
        File::open(&self.path)
    }

    fn encode_slot(&mut self, state: PartyState, commit: Option<&AppendedCommit>) -> Vec<u8> {
        self.write_count += 1;
        let (mut slot, mut chain) = frame::encode_header(self.owner.member);
        frame::encode_frame(&mut slot, &mut chain, &self.owner.store);
        frame::encode_frame(&mut slot, &mut chain, &(self.write_count, state));
        if let Some(stamp) = &self.stamp {
            frame::encode_frame(&mut slot, &mut chain, stamp);
        }
        if let Some(commit) = commit {
            frame::encode_frame(&mut slot, &mut chain, commit);
        }
        slot
    }

    fn write_slot(
        &mut self,
        mut slot: Vec<u8>,
        size_bytes: usize,
        offset: usize,
    ) -> io::Result<()> {
        slot.resize(size_bytes, 0);
        self.written_bytes += size_bytes as u64;
        let offset = state_slots::get_region_offset(self.owner) + offset;
        self.file.write_all_at(&slot, offset as u64)
    }

    /// Returns the number of bytes written since the previous call.
    pub(super) fn take_written_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.written_bytes)
    }

    /// Tests whether the file's volume accepts writes.
    pub(super) fn probe_file(&self) -> io::Result<()> {
        files::probe_file(&self.file)
    }

    /// Writes `state` to both alternating slots, so that it survives the corruption of one.
    pub(super) fn write_all_slots(&mut self, state: PartyState) -> io::Result<()> {
        (0..SLOT_COUNT).try_for_each(|_| self.write_state(state))
    }

    /// Clears all slots but the alternating ones.
    pub(super) fn remove_copies(&self) -> io::Result<()> {
        state_slots::clear_region(&self.file, self.owner, UNSYNCED_SLOT_OFFSET)
    }
}
