//! The file of the [`ReleaseRecord`], beside the state file.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use quorate_release::{ReleaseRecord, get_own_release};
use quorate_types::roster::Roster;

use crate::storage::{StorageConfig, StorageError, WithPath, write_durably};

pub(super) fn build_record_path(state_file: &Path) -> PathBuf {
    state_file.with_added_extension("release.json")
}

/// Returns `None` for a missing, unreadable or corrupted file, whose content the peers have.
pub(super) fn read_record(path: &Path) -> Option<ReleaseRecord> {
    (std::fs::read(path).and_then(|data| Ok(serde_json::from_slice(&data)?)))
        .inspect_err(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(path = %path.display(), %error, "cannot read the active release");
            }
        })
        .ok()
}

/// Returns the record, unless it is left from another cluster than that of `roster`.
pub(super) fn load_record(storage: &StorageConfig, roster: &Roster) -> Option<ReleaseRecord> {
    read_record(&build_record_path(&storage.state_file)).filter(|record| record.has_cluster(roster))
}

/// Makes the process write the storage format of the final release, if that is an earlier one.
pub(crate) fn select_written_format(storage: &StorageConfig, roster: &Roster) {
    if let Some(record) = load_record(storage, roster)
        && record.decision.final_release < *get_own_release()
    {
        StorageConfig::limit_written_format(record.format_version);
    }
}

pub(super) fn write_record(path: &Path, record: &ReleaseRecord) -> Result<(), StorageError> {
    (serde_json::to_vec(record).map_err(io::Error::from))
        .and_then(|data| write_durably(path, &data))
        .with_path(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unreadable_record_counts_as_missing() -> io::Result<()> {
        assert_eq!(read_record(tempfile::tempdir()?.path()), None);
        Ok(())
    }
}
