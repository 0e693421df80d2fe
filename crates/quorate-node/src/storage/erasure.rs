//! Erases the store of a retired epoch.
//!
//! Only files that a party writes are deleted. A directory may be a mount point or a link to another volume, and
//! may hold files of the operator or of the file system, such as `lost+found`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use quorate_component::storage::BlobName;
use quorate_protocol::host::{has_stored_retirement, is_store_active};

use super::blob_files::{
    get_result_directory, is_blob_file, list_directory_names, split_name, verify_content,
};
use super::epochs::CHAIN_FILE_NAME;
use super::record_store::LOG_FILE_NAME;
use super::segments::ContentListing;
use super::state_slots::{self, SLOT_SIZE_BYTES};
use super::{
    PartyStores, StorageConfig, StorageError, StoreOwner, WithPath, files, frame, read_records,
};

/// The empty file that is in the directory of a store from the first step of its erasure to the last.
const ERASURE_MARK_NAME: &str = "erasing";

impl StorageConfig {
    /// Returns whether the store of the epoch that starts at `epoch_version` has any blob.
    pub(super) fn has_blobs(&self, epoch_version: u32) -> Result<bool, StorageError> {
        let config = self.select_version(epoch_version);
        for name in list_directory_names() {
            let path = config.data_directory.join(name);
            if !list_blob_files(&path).with_path(&path)?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl PartyStores {
    /// Returns whether the store of `owner` has blobs although the state file does not count it as intact, as
    /// after the restore of a backup.
    pub(crate) fn has_restored_blobs(&self, owner: StoreOwner) -> Result<bool, StorageError> {
        let slots = state_slots::read_store_slots(&self.config.state_file, owner)?;
        let latest = slots.iter().max_by_key(|slot| slot.write_count);
        Ok(latest.is_none_or(|slot| slot.state.is_damaged) && self.has_blobs(owner)?)
    }

    /// Returns whether the store of `owner` has blobs although no later store is intact, active, from after the
    /// retirement and has taken over results, as after its restore with the state file or after a missed change.
    pub(crate) fn has_unreplaced_blobs(&self, owner: StoreOwner) -> Result<bool, StorageError> {
        let slots = state_slots::read_slots(&self.config.state_file, owner.member)?;
        let latest = (slots.iter())
            .filter(|slot| slot.store.epoch_version > owner.store.epoch_version)
            .max_by_key(|slot| (slot.store.epoch_version, slot.write_count));
        // The state file counts a store as intact before that has taken over or recovered anything.
        let successor = latest.filter(|slot| {
            let log_path = self.config.get_log_path(slot.store.epoch_version);
            !slot.state.is_damaged
                && read_records(&log_path).is_ok_and(|records| {
                    is_store_active(&records) && has_stored_retirement(records)
                })
        });
        let is_replaced = successor.map_or(Ok(false), |slot| {
            self.has_taken_over_results(slot.store.epoch_version, owner)
        })?;
        Ok(!is_replaced && self.has_blobs(owner)?)
    }

    /// Returns whether the store of the epoch that starts at `later_version` has a result, unless that of `owner`
    /// has none. A store that has only learned its log from a peer's backup has no result.
    pub(crate) fn has_taken_over_results(
        &self,
        later_version: u32,
        owner: StoreOwner,
    ) -> Result<bool, StorageError> {
        let has_results = |version| {
            let path = get_result_directory(&self.config.select_version(version));
            list_blob_files(&path)
                .with_path(&path)
                .map(|files| !files.is_empty())
        };
        Ok(has_results(later_version)? || !has_results(owner.store.epoch_version)?)
    }

    /// Yields those of `names` that have no readable file with a valid checksum in the store of the epoch that starts at `epoch_version`.
    pub(crate) fn iter_invalid_files(
        &self,
        epoch_version: u32,
        names: &[BlobName],
    ) -> impl Iterator<Item = (BlobName, StorageError)> {
        let directory = self.config.select_version(epoch_version).data_directory;
        let listing = ContentListing::read_directory(&directory).unwrap_or_default();
        names.iter().filter_map(move |&name| {
            let (directory_name, digest) = split_name(name);
            if matches!(name, BlobName::Content(_)) && listing.has_valid_entry(digest) {
                return None;
            }
            let path = directory.join(directory_name).join(digest.to_string());
            let outcome = fs::read(&path).and_then(|content| {
                verify_content(name, &content.into()).ok_or_else(|| {
                    io::Error::new(ErrorKind::InvalidData, "its checksum is invalid")
                })
            });
            Some((name, outcome.with_path(&path).err()?))
        })
    }

    /// Returns whether the store of `owner` has blobs, and no erasure of it has begun.
    pub(crate) fn has_unmarked_blobs(&self, owner: StoreOwner) -> Result<bool, StorageError> {
        let config = self.config.select_version(owner.store.epoch_version);
        Ok(!config.data_directory.join(ERASURE_MARK_NAME).exists() && self.has_blobs(owner)?)
    }

    /// Returns whether the store of `owner` has any blob.
    pub(crate) fn has_blobs(&self, owner: StoreOwner) -> Result<bool, StorageError> {
        self.config.has_blobs(owner.store.epoch_version)
    }

    /// Durably deletes the closed store of `owner`, if it exists. A store that is locked or has another owner stays unchanged.
    pub(crate) fn erase_store(&self, owner: StoreOwner) -> Result<(), StorageError> {
        let config = self.config.select_version(owner.store.epoch_version);
        let (directory, state_path) = (&config.data_directory, &config.state_file);
        let slots = state_slots::read_slots(state_path, owner.member)?;
        if let Some(lock) = ignore_missing(File::open(directory)).with_path(directory)? {
            files::lock_file(&lock, directory)?;
            erase_directory(directory, owner)?;
            super::spool_files::erase_directory(&config);
        }
        if slots.iter().any(|slot| slot.store == owner.store) {
            let clear_region = |file: File| {
                state_slots::clear_region(&file, owner, 0).and_then(|()| file.sync_data())
            };
            (files::open_private_file(state_path).and_then(clear_region)).with_path(state_path)?;
            state_slots::mark_first_region(state_path, owner.member)?;
        }
        state_slots::remove_separate_file(state_path, owner)
    }
}

/// The log goes last, because it names the owner. A file that cannot be deleted keeps no other blob.
fn erase_directory(directory: &Path, owner: StoreOwner) -> Result<(), StorageError> {
    let log_path = directory.join(LOG_FILE_NAME);
    let mark_path = directory.join(ERASURE_MARK_NAME);
    if let Some(log) = ignore_missing(File::open(&log_path)).with_path(&log_path)? {
        let mut header = Vec::new();
        (log.take(SLOT_SIZE_BYTES as u64).read_to_end(&mut header)).with_path(&log_path)?;
        frame::decode_header(&mut header.as_slice(), owner.store.digest, &log_path)?;
        // Without the mark, as on a full volume, an interrupted erasure resumes once the party holds all shares.
        let _ = files::open_private_file(&mark_path).and_then(|_| sync_directory(directory));
    }
    (list_directory_names().into_iter())
        .map(|name| erase_blob_directory(&directory.join(name)))
        .fold(Ok(()), Result::and)?;
    remove_file(&mark_path).with_path(&mark_path)?;
    for path in [directory.join(CHAIN_FILE_NAME), log_path] {
        for path in [path.with_extension(files::TEMPORARY_EXTENSION), path] {
            remove_file(&path).with_path(&path)?;
        }
    }
    sync_directory(directory).with_path(directory)?;
    if owner.store.epoch_version > 0 {
        remove_empty_directory(directory);
    }
    Ok(())
}

fn erase_blob_directory(directory: &Path) -> Result<(), StorageError> {
    let outcome = (list_blob_files(directory).with_path(directory)?.iter())
        .map(|path| remove_file(path).with_path(path))
        .fold(Ok(()), Result::and);
    outcome.and(sync_directory(directory).with_path(directory))?;
    remove_empty_directory(directory);
    Ok(())
}

fn list_blob_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in ignore_missing(fs::read_dir(directory))?
        .into_iter()
        .flatten()
    {
        paths.extend(Some(entry?.path()).filter(|path| is_blob_file(path)));
    }
    Ok(paths)
}

/// Deletes the file at `path`, and its target if it is a link.
fn remove_file(path: &Path) -> io::Result<()> {
    if path.is_symlink()
        && let Some(target) = ignore_missing(path.canonicalize())?
    {
        fs::remove_file(&target)?;
        files::sync_parent(&target)?;
    }
    ignore_missing(fs::remove_file(path)).map(drop)
}

/// A link, a mount point and a directory with other files stay. They hold nothing of the store.
fn remove_empty_directory(path: &Path) {
    let _ = fs::remove_dir(path);
}

fn sync_directory(path: &Path) -> io::Result<()> {
    ignore_missing(File::open(path))?.map_or(Ok(()), |directory| directory.sync_all())
}

fn ignore_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
