//! The file of the [`ReleaseRecord`], beside the state file.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use quorate_release::{Release, ReleaseRecord, get_own_release};
use quorate_types::roster::Roster;

use crate::storage::{FORMAT_VERSION, StorageConfig, StorageError, WithPath, write_durably};

/// The format of the first release to which a trial can return.
const MIN_WRITTEN_FORMAT: u32 = 5;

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

/// Makes the process write a storage format that the final release reads.
pub(crate) fn select_written_format(storage: &StorageConfig, roster: &Roster) {
    // The opening of the stores reports an error of the state file.
    let stored_format = storage.read_stored_format().ok().flatten();
    let record = load_record(storage, roster);
    let own_versions = (get_own_release(), FORMAT_VERSION);
    StorageConfig::set_written_format(select_format(record.as_ref(), stored_format, own_versions));
}

/// Without a `record`, as when it joins or has lost its files, a party cannot know whether its release is final.
fn select_format(
    record: Option<&ReleaseRecord>,
    stored_format: Option<u32>,
    (own_release, own_format): (&Release, u32),
) -> u32 {
    let format = match record {
        Some(record) if record.decision.final_release >= *own_release => own_format,
        Some(record) => record.format_version,
        None => MIN_WRITTEN_FORMAT,
    };
    format.max(stored_format.unwrap_or(0)).min(own_format)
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
    fn only_a_party_that_knows_its_release_as_final_raises_the_format() {
        let own_versions = (&Release::new(3, 0, 0), 8);
        for (final_major, stored_format, expected) in [
            (None, None, MIN_WRITTEN_FORMAT),
            (None, Some(4), MIN_WRITTEN_FORMAT),
            (None, Some(7), 7),
            (Some(2), None, 6),
            (Some(2), Some(7), 7),
            (Some(3), Some(6), 8),
        ] {
            let record = final_major.map(|major| ReleaseRecord {
                cluster: [0; 32],
                decision: quorate_release::Decision::new(Release::new(major, 0, 0)),
                certificate: None,
                format_version: 6,
                trial_start_count: 0,
            });
            assert_eq!(
                select_format(record.as_ref(), stored_format, own_versions),
                expected
            );
        }
    }

    #[test]
    fn an_unreadable_record_counts_as_missing() -> io::Result<()> {
        assert_eq!(read_record(tempfile::tempdir()?.path()), None);
        Ok(())
    }
}
