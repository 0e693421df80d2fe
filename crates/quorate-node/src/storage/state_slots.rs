//! The layout of the state file.
//!
//! It has one region for each of the two epochs that can be live, so that the one file stands for all stores
//! of a party when an operator deletes it, moves it or omits it from a backup. A region has two slots that are
//! overwritten alternately, a slot that is never synced, and a ring of slots that also hold a commit.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use quorate_component::storage::WriteError;
use quorate_types::ids::Digest;

use super::data_stamp::DataStamp;
use super::error::{StorageError, WithPath, to_write_error};
use super::owner::{StoreId, StoreOwner};
use super::record_log::AppendedCommit;
use super::state_file::{MAX_PENDING_COMMIT_COUNT, PartyState};
use super::{files, frame};

/// Each slot has a page of its own.
pub(super) const SLOT_SIZE_BYTES: usize = 4096;
pub(super) const SLOT_COUNT: usize = 2;
pub(super) const UNSYNCED_SLOT_OFFSET: usize = SLOT_COUNT * SLOT_SIZE_BYTES;
/// With this many, a copy is overwritten only after the counter in a durable slot has reached it.
pub(super) const COPY_SLOT_COUNT: usize = 2 * MAX_PENDING_COMMIT_COUNT;
/// Only the pages in use are written.
pub(super) const COPY_SLOT_SIZE_BYTES: usize = 128 << 10;
const REGION_COUNT: usize = 2;
const REGION_SIZE_BYTES: usize = get_copy_offset(COPY_SLOT_COUNT);
/// The format version from which a slot names its store.
const FIRST_VERSION_WITH_REGIONS: u32 = 4;

/// The content of a valid slot.
pub(super) struct Slot {
    pub store: StoreId,
    /// From the start of the slot's region.
    pub offset: usize,
    pub write_count: u64,
    pub state: PartyState,
    pub stamp: Option<DataStamp>,
    pub copy: Option<AppendedCommit>,
}

pub(super) const fn get_copy_offset(index: usize) -> usize {
    UNSYNCED_SLOT_OFFSET + SLOT_SIZE_BYTES + index * COPY_SLOT_SIZE_BYTES
}

pub(super) fn get_region_offset(owner: StoreOwner) -> usize {
    owner.epoch_index % REGION_COUNT * REGION_SIZE_BYTES
}

/// Returns the valid slots of all stores in the state file at `path`, which must belong to `member`.
pub(super) fn read_slots(path: &Path, member: Digest) -> Result<Vec<Slot>, StorageError> {
    read_file(path, StoreOwner::from(member).store)
}

/// Returns the highest format version of the alternating slots in the state file at `path`, whoever owns it.
pub(super) fn read_format_version(path: &Path) -> Result<Option<u32>, StorageError> {
    let content = read_content(path)?;
    let slots = (content.chunks(REGION_SIZE_BYTES))
        .flat_map(|region| region.chunks(SLOT_SIZE_BYTES).take(SLOT_COUNT));
    let decode_version = |mut slot| {
        frame::decode_frame(&mut slot, &mut frame::FIRST_KEY.clone())
            .map(|(version, _): (u32, Digest)| version)
    };
    Ok(slots.filter_map(decode_version).max())
}

fn read_content(path: &Path) -> Result<Vec<u8>, StorageError> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        outcome => outcome.with_path(path),
    }
}

/// Returns the valid slots of the store of `owner`.
pub(super) fn read_store_slots(path: &Path, owner: StoreOwner) -> Result<Vec<Slot>, StorageError> {
    let mut slots = read_slots(path, owner.member)?;
    // Once the state file has this epoch or a later one, a separate file can only come from a backup.
    if (slots.iter()).all(|slot| slot.store.epoch_version < owner.store.epoch_version) {
        return read_separate_slots(path, owner);
    }
    slots.retain(|slot| slot.store == owner.store);
    Ok(slots)
}

/// Returns the slots of the separate state file that release 0.4.0 keeps for each epoch but the first.
fn read_separate_slots(path: &Path, owner: StoreOwner) -> Result<Vec<Slot>, StorageError> {
    match get_separate_path(path, owner).map(|path| read_file(&path, owner.store)) {
        // The deletion of an earlier cluster's `party.state` leaves such a file behind.
        None | Some(Err(StorageError::ForeignOwner(_))) => Ok(Vec::new()),
        Some(outcome) => outcome,
    }
}

pub(super) fn get_separate_path(path: &Path, owner: StoreOwner) -> Option<PathBuf> {
    let version = owner.store.epoch_version;
    (version > 0).then(|| path.with_added_extension(version.to_string()))
}

/// Deletes the separate state file of release 0.4.0, if it belongs to `owner`.
pub(super) fn remove_separate_file(path: &Path, owner: StoreOwner) -> Result<(), StorageError> {
    match get_separate_path(path, owner) {
        Some(separate_path) if !read_separate_slots(path, owner)?.is_empty() => {
            fs::remove_file(&separate_path).with_path(&separate_path)
        }
        _ => Ok(()),
    }
}

/// Every header must have the digest of `first_store`. A slot that names no store belongs to that one.
fn read_file(path: &Path, first_store: StoreId) -> Result<Vec<Slot>, StorageError> {
    let content = read_content(path)?;
    let mut slots = Vec::new();
    for region in content.chunks(REGION_SIZE_BYTES) {
        let offsets = ((0..=UNSYNCED_SLOT_OFFSET).step_by(SLOT_SIZE_BYTES))
            .chain((0..COPY_SLOT_COUNT).map(get_copy_offset));
        for offset in offsets {
            let input = &mut region.get(offset..).unwrap_or_default();
            if let Some((version, mut chain)) =
                frame::decode_header(input, first_store.digest, path)?
                && let Some(store) = match version {
                    FIRST_VERSION_WITH_REGIONS.. => frame::decode_frame(input, &mut chain),
                    _ => Some(first_store),
                }
                && let Some((write_count, state)) = frame::decode_frame(input, &mut chain)
            {
                slots.push(Slot {
                    store,
                    offset,
                    write_count,
                    state,
                    stamp: frame::decode_frame(input, &mut chain),
                    copy: frame::decode_frame(input, &mut chain),
                });
            }
        }
    }
    Ok(slots)
}

/// Overwrites the region of `owner` with zeros from `first_offset` on. It writes only pages with content, and so needs no free block.
pub(super) fn clear_region(file: &File, owner: StoreOwner, first_offset: usize) -> io::Result<()> {
    let region_offset = get_region_offset(owner);
    let end_offset = (file.metadata()?.len() as usize).min(region_offset + REGION_SIZE_BYTES);
    let mut page = [0; SLOT_SIZE_BYTES];
    for offset in (region_offset + first_offset..end_offset).step_by(SLOT_SIZE_BYTES) {
        let page = &mut page[..SLOT_SIZE_BYTES.min(end_offset - offset)];
        file.read_exact_at(page, offset as u64)?;
        if *page != [0; SLOT_SIZE_BYTES][..page.len()] {
            page.fill(0);
            file.write_all_at(page, offset as u64)?;
        }
    }
    Ok(())
}

/// Writes a header to the first region of the state file at `path`, if only the second one is in use. Releases up to
/// 0.4.0 read only the first, and would truncate a file in which they find no later version.
pub(super) fn mark_first_region(path: &Path, member: Digest) -> Result<(), StorageError> {
    let content = read_content(path)?;
    let has_header = |offset: usize| {
        let mut slot = content.get(offset..).unwrap_or_default();
        matches!(frame::decode_header(&mut slot, member, path), Ok(Some(_)))
    };
    let is_used = |offset| has_header(offset) || has_header(offset + SLOT_SIZE_BYTES);
    if is_used(0) || !is_used(REGION_SIZE_BYTES) {
        return Ok(());
    }
    let (header, _) = frame::encode_header(member);
    (files::open_private_file(path))
        .and_then(|file| {
            file.write_all_at(&header, 0)
                .and_then(|()| file.sync_data())
        })
        .or_else(|error| match to_write_error(&error) {
            // The party must start all the same, and the next start repeats the write.
            WriteError::DiskFull => Ok(()),
            _ => Err(error),
        })
        .with_path(path)
}
