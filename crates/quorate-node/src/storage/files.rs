//! Durable file system operations.

use std::fs::{self, DirBuilder, File, FileTimes, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use super::error::{StorageError, WithPath};

/// The extension of a file that has not been renamed to its final name.
pub(super) const TEMPORARY_EXTENSION: &str = "tmp";

/// A killed process holds its locks until the kernel has released its memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Locks `file`, which was opened from `path`, exclusively until it is closed.
pub(crate) fn lock_file(file: &File, path: &Path) -> Result<(), StorageError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(()),
            Err(TryLockError::Error(error)) => return Err(error).with_path(path),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_RETRY_INTERVAL);
            }
            Err(TryLockError::WouldBlock) => return Err(StorageError::Locked(path.to_owned())),
        }
    }
}

/// Opens `path` for reading and writing. A new file is private to its owner.
pub(super) fn open_private_file(path: &Path) -> io::Result<File> {
    OpenOptions::new()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)
}

/// Durably creates a directory and its missing ancestors, private to their owner, unless it exists.
pub fn create_directory(path: &Path) -> io::Result<()> {
    if let Some(parent) = std::path::absolute(path)?.parent()
        && !parent.exists()
    {
        create_directory(parent)?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_parent(path)
}

/// Makes the directory entry of `path` durable, which `fsync` of the file itself does not.
pub(super) fn sync_parent(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}

/// Makes a write reach the disk without changing the content of `file`, which a backup may be reading.
pub(super) fn probe_file(file: &File) -> io::Result<()> {
    file.set_times(FileTimes::new().set_accessed(SystemTime::now()))?;
    file.sync_all()
}

/// Returns whether `error` shows that no file is at `path`. Without its directory, the volume may only be unmounted.
pub(super) fn is_missing(path: &Path, error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound && path.parent().is_some_and(Path::is_dir)
}

/// Removes the file at `path`, unless it is known to be missing.
pub(super) fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if is_missing(path, &error) => Ok(()),
        result => result,
    }
}

/// Atomically replaces `path` with the concatenation of `pieces`, and returns the open file.
///
/// The replacement is durable after [`sync_parent`]. On an error `path` is unchanged.
pub(super) fn replace_file(path: &Path, pieces: &[&[u8]]) -> io::Result<File> {
    let temporary_path = path.with_extension(TEMPORARY_EXTENSION);
    let write_and_rename = || {
        let mut file = open_private_file(&temporary_path)?;
        file.set_len(0)?;
        pieces.iter().try_for_each(|piece| file.write_all(piece))?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)?;
        Ok(file)
    };
    write_and_rename().inspect_err(|_| {
        // A remaining temporary file is reused by the next attempt.
        let _ = fs::remove_file(&temporary_path);
    })
}

/// Atomically and durably makes `data` the content of `path`. It needs no free space if the file has that content.
pub(crate) fn write_durably(path: &Path, data: &[u8]) -> io::Result<()> {
    if !fs::read(path).is_ok_and(|content| content == data) {
        replace_file(path, &[data])?;
    }
    sync_parent(path)
}
