//! Detects files that were copied from a backup, although the log has every acknowledged commit.
//!
//! A backup of a running party can pair the summary of a result with an earlier snapshot. A restore either
//! creates another directory, or changes files after the last commit. No program can set the creation time
//! or the change time of a file.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use quorate_component::storage::{BlobName, StoredState};
use quorate_engine::engine::has_result_summary;
use serde::{Deserialize, Serialize};

use super::result_aliases::has_snapshot;

/// Distinguishes a directory from its copies. The device number can change with a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DirectoryId {
    inode: u64,
    created_at: Option<Duration>,
}

impl DirectoryId {
    pub(super) fn new(metadata: &Metadata) -> Self {
        let created_at = metadata.created().ok();
        Self {
            inode: metadata.ino(),
            created_at: created_at.and_then(|time| time.duration_since(UNIX_EPOCH).ok()),
        }
    }
}

/// What a start finds in the directories of the snapshots and the results.
pub(super) struct SnapshotListing {
    pub directory: DirectoryId,
    /// The name of each snapshot and each result, and its change time since the Unix epoch before this start.
    pub change_times: Vec<(BlobName, Duration)>,
    /// Whether this start has completed an interrupted write, which sets the file's change time.
    pub has_renamed_files: bool,
}

/// The directory of the snapshots at the last commit, and the wall time of that commit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct DataStamp {
    pub directory: DirectoryId,
    pub committed_at: Duration,
}

impl DataStamp {
    /// Returns whether `path` is the stamped directory, and not a copy.
    pub(super) fn matches_directory(&self, path: &Path) -> bool {
        (path.metadata()).is_ok_and(|metadata| DirectoryId::new(&metadata) == self.directory)
    }

    /// Returns whether the file at `path` was created after the stamped commit, so that it is a copy if it has the stamp.
    pub(super) fn precedes_file(&self, path: &Path) -> bool {
        let created_at = path.metadata().and_then(|metadata| metadata.created());
        created_at.is_ok_and(|time| time > UNIX_EPOCH + self.committed_at)
    }

    /// Returns whether another program may have written a file of `listing` that `stored` takes for a result.
    ///
    /// The party itself writes a result's snapshot before the commit of its summary. It changes only a file that
    /// `is_final_snapshot` after that, by the removal of its link, and leaves no link without a snapshot.
    pub(super) fn detect_restore(
        &self,
        (listing, stored): (&SnapshotListing, &StoredState),
        is_final_snapshot: impl Fn(BlobName) -> bool,
    ) -> bool {
        let is_changed_result = |&(name, changed_at): &(BlobName, Duration)| match name {
            _ if changed_at <= self.committed_at => false,
            BlobName::Checkpoint(slot) => {
                has_result_summary(stored, slot) && !is_final_snapshot(name)
            }
            BlobName::Result(plan) => !has_snapshot(&stored.blobs, plan) && is_final_snapshot(name),
            BlobName::Content(_) => false,
        };
        listing.directory != self.directory || listing.change_times.iter().any(is_changed_result)
    }
}

/// Returns the change time of a file since the Unix epoch.
pub(super) fn get_change_time(metadata: &Metadata) -> Duration {
    Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32)
}
