//! The file of the [`ReleaseRecord`], beside the state file.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use quorate_release::{ReleaseRecord, get_own_release};
use quorate_types::roster::Roster;

use crate::storage::{StorageConfig, StorageError, WithPath, write_durably};

pub(super) fn build_record_path(state_file: &Path) -> PathBuf {
    state_file.with_added_extension("release.json")
}

/// Returns `None` for a missing or corrupted file, whose content the peers have.
pub(super) fn read_record(path: &Path) -> Result<Option<ReleaseRecord>, StorageError> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => Ok(serde_json::from_slice(&outcome.with_path(path)?).ok()),
    }
}

/// Returns the record, unless it is left from another cluster than that of `roster`.
pub(super) fn load_record(
    storage: &StorageConfig,
    roster: &Roster,
) -> Result<Option<ReleaseRecord>, StorageError> {
    let record = read_record(&build_record_path(&storage.state_file))?;
    Ok(record.filter(|record| record.has_cluster(roster)))
}

/// Makes the process write the storage format of the final release, if that is an earlier one.
pub(crate) fn select_written_format(
    storage: &StorageConfig,
    roster: &Roster,
) -> Result<(), StorageError> {
    if let Some(record) = load_record(storage, roster)?
        && record.decision.final_release < *get_own_release()
    {
        StorageConfig::limit_written_format(record.format_version);
    }
    Ok(())
}

pub(super) fn write_record(path: &Path, record: &ReleaseRecord) -> Result<(), StorageError> {
    (serde_json::to_vec(record).map_err(io::Error::from))
        .and_then(|data| write_durably(path, &data))
        .with_path(path)
}
