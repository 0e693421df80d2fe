//! The state file, which is kept outside the data directory.
//!
//! It has two slots that are overwritten alternately, so a torn write leaves the previous state.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use quorate_types::ids::Digest;
use serde::{Deserialize, Serialize};

use super::data_stamp::DataStamp;
use super::error::{StorageError, WithPath};
use super::record_log::LogPosition;
use super::{files, frame};

/// Each slot has a page of its own.
pub(super) const SLOT_SIZE_BYTES: usize = 4096;
const SLOT_COUNT: usize = 2;

/// What must survive the loss of the data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PartyState {
    /// The incarnation of the latest start.
    pub incarnation: u64,
    /// The write counter: no commit after this position was acknowledged.
    pub position: LogPosition,
    /// Whether the party has yet to recover from a lost, restored or corrupted disk.
    pub is_damaged: bool,
}

/// The open and locked state file.
pub(super) struct StateFile {
    file: File,
    owner: Digest,
    write_count: u64,
    /// It follows the state in each slot. Earlier releases wrote none.
    pub stamp: Option<DataStamp>,
}

impl StateFile {
    /// Opens or creates the file at `path`, and returns the content of its latest valid slot.
    pub(super) fn open_file(
        path: &Path,
        owner: Digest,
    ) -> Result<(Self, Option<PartyState>), StorageError> {
        let mut file = files::open_private_file(path).with_path(path)?;
        files::lock_file(&file, path)?;
        files::sync_parent(path).with_path(path)?;
        let mut content = Vec::new();
        file.read_to_end(&mut content).with_path(path)?;

        let mut slots: Vec<(u64, PartyState, Option<DataStamp>)> = Vec::new();
        for mut slot in content.chunks(SLOT_SIZE_BYTES) {
            if let Some((_, mut chain)) = frame::decode_header(&mut slot, owner, path)?
                && let Some((write_count, state)) = frame::decode_frame(&mut slot, &mut chain)
            {
                slots.push((
                    write_count,
                    state,
                    frame::decode_frame(&mut slot, &mut chain),
                ));
            }
        }
        let latest = slots.into_iter().max_by_key(|slot| slot.0);
        let state_file = Self {
            file,
            owner,
            write_count: latest.map_or(0, |(write_count, ..)| write_count),
            stamp: latest.and_then(|(.., stamp)| stamp),
        };
        Ok((state_file, latest.map(|(_, state, _)| state)))
    }

    /// Durably overwrites the older slot.
    ///
    /// After an error the next call writes the same slot in full, so nothing depends on a page that
    /// the kernel dropped when `fdatasync` failed.
    pub(super) fn write_state(&mut self, state: PartyState) -> io::Result<()> {
        let (mut slot, mut chain) = frame::encode_header(self.owner);
        frame::encode_frame(&mut slot, &mut chain, &(self.write_count + 1, state));
        if let Some(stamp) = &self.stamp {
            frame::encode_frame(&mut slot, &mut chain, stamp);
        }
        slot.resize(SLOT_SIZE_BYTES, 0);
        let slot_index = self.write_count % SLOT_COUNT as u64;
        self.file
            .write_all_at(&slot, slot_index * SLOT_SIZE_BYTES as u64)?;
        self.file.sync_data()?;
        self.write_count += 1;
        Ok(())
    }

    /// Tests whether the file's volume accepts writes.
    pub(super) fn probe_file(&self) -> io::Result<()> {
        files::probe_file(&self.file)
    }

    /// Writes `state` to every slot, so that it survives the corruption of one.
    pub(super) fn write_all_slots(&mut self, state: PartyState) -> io::Result<()> {
        (0..SLOT_COUNT).try_for_each(|_| self.write_state(state))
    }
}
