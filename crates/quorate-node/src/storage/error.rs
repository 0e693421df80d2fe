//! Storage errors.

use std::io;
use std::path::{Path, PathBuf};

use quorate_component::storage::WriteError;

use super::FORMAT_VERSION;

/// Why the storage cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The operating system reported an error.
    #[error("cannot access {}: {cause}", path.display())]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The error.
        cause: io::Error,
    },
    /// Another process holds the lock.
    #[error("{} is locked: another process runs this party", .0.display())]
    Locked(PathBuf),
    /// The file was written by another party, or in another cluster.
    #[error("{} belongs to another party or another cluster", .0.display())]
    ForeignOwner(PathBuf),
    /// The file was written in another format.
    #[error("{} has format version {version}; this release reads versions 1 to {FORMAT_VERSION}", path.display())]
    UnsupportedVersion {
        /// The file.
        path: PathBuf,
        /// Its version.
        version: u32,
    },
    /// The data is from after a change of the parties that the roster lacks.
    #[error(
        "{} belongs to an epoch after version {known_version} of the roster, the last one that this party knows. Replace roster.toml with that of a member that has the later versions",
        path.display()
    )]
    UnknownEpoch {
        /// The directory of the store.
        path: PathBuf,
        /// The last known version of the roster.
        known_version: u32,
    },
    /// A restored backup would include the state file and could not be detected.
    #[error("state_file {} must be outside data_directory", .0.display())]
    StateInsideData(PathBuf),
    /// Only the storage of a party that has never run can be bootstrapped.
    #[error(
        "a party has already run on {}. In an existing cluster it needs no bootstrap. If the cluster has never been ready, stop all parties, delete data_directory and state_file at those that started without a bootstrap, and repeat the command there",
        .0.display()
    )]
    AlreadyUsed(PathBuf),
}

impl StorageError {
    /// Returns whether the volume lacks space or inodes.
    pub(crate) fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if to_write_error(cause) == WriteError::DiskFull)
    }
}

/// Attaches a path to an I/O error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T, StorageError>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T, StorageError> {
        self.map_err(|cause| StorageError::Io {
            path: path.to_owned(),
            cause,
        })
    }
}

/// Classifies the error of a write for the state machine.
pub(super) fn to_write_error(error: &io::Error) -> WriteError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => WriteError::DiskFull,
        _ => WriteError::Failed(error.to_string()),
    }
}
