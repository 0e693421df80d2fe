//! Process-wide settings of a party.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::storage::{StorageError, WithPath, lock_file};

const PANIC_MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Keeps this process's memory, which holds keys, shares or amounts, out of core dumps.
pub fn disable_core_dumps() -> io::Result<()> {
    // Linux does not enforce `RLIMIT_CORE` if `core_pattern` is a pipe to a crash reporter.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    let limit = Rlimit {
        current: Some(0),
        maximum: Some(0),
    };
    Ok(setrlimit(Resource::Core, limit)?)
}

/// Keeps the kernel from zeroing a huge page for each thread's first objects. For a short command, that
/// is two thirds of its memory (`journal/submissions.md`).
pub fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot disable transparent huge pages");
    }
}

/// Makes a panic on any thread end the process, and raises the limit of open files.
pub(crate) fn configure_process() -> io::Result<()> {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        // Printing blocks if nobody reads standard error.
        let _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(PANIC_MESSAGE_TIMEOUT);
            std::process::abort()
        });
        print_panic(information);
        std::process::abort();
    }));
    disable_core_dumps()?;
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::{DumpableBehavior, dumpable_behavior};

    use super::*;

    #[test]
    fn core_dumps_are_disabled_for_files_and_for_pipes() -> io::Result<()> {
        disable_core_dumps()?;
        assert_eq!(getrlimit(Resource::Core).maximum, Some(0));
        assert_eq!(dumpable_behavior()?, DumpableBehavior::NotDumpable);
        Ok(())
    }
}
