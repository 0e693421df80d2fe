//! Process-wide settings of a party.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::path::Path;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::storage::{StorageError, WithPath, lock_file};

/// Makes a panic on any thread end the process, disables core dumps, which would hold keys, and
/// raises the limit of open files.
pub(crate) fn configure_process() -> io::Result<()> {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        std::process::abort();
    }));
    setrlimit(
        Resource::Core,
        Rlimit {
            current: Some(0),
            maximum: Some(0),
        },
    )?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!(%error, "cannot raise the limit of open files");
    }
    Ok(())
}

/// Locks the file at `path` and writes the process ID to it.
///
/// The lock lasts as long as the returned file is open, and proves that the ID is current.
pub(crate) fn lock_pid_file(path: &Path) -> Result<File, StorageError> {
    let mut file = OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)
        .with_path(path)?;
    lock_file(&file, path)?;
    // Overwriting before truncating needs no new block on a full disk.
    let line = format!("{}\n", std::process::id());
    file.write_all(line.as_bytes())
        .and_then(|()| file.set_len(line.len() as u64))
        .with_path(path)?;
    Ok(file)
}
