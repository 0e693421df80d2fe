//! Files that the client processes of one user share. Nothing depends on them, so errors are only logged.

use std::collections::VecDeque;
use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;

/// The newest file stays in memory also beyond this total size.
const MAX_MEMORY_BYTES: usize = 64 << 20;

/// The total size of a directory. It holds the largest list.
const MAX_DISK_BYTES: u64 = 2 << 30;

/// Names and contents, oldest first.
type MemoryFiles = VecDeque<(String, Vec<u8>)>;

/// One directory of the cache, in which the least recently used files give way to new ones.
#[derive(Clone, Debug)]
pub(crate) struct DiskCache {
    directory: PathBuf,
    max_file_count: usize,
    /// If present, it takes the writes, and the directory gets only empty lock files.
    memory_files: Option<Arc<Mutex<MemoryFiles>>>,
}

/// Returns systemd's `CacheDirectory=`, or `quorate` in the user's cache directory.
pub(crate) fn find_cache_directory() -> Option<PathBuf> {
    let get_path = |name| {
        std::env::var_os(name)
            .map(PathBuf::from)
            .filter(|path| path.is_absolute())
    };
    let user_directory =
        get_path("XDG_CACHE_HOME").or_else(|| Some(get_path("HOME")?.join(".cache")));
    get_path("CACHE_DIRECTORY").or_else(|| Some(user_directory?.join("quorate")))
}

/// Creates `path` and its parents with mode 0700, unless it exists.
pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

impl DiskCache {
    pub(crate) fn new(directory: PathBuf, max_file_count: usize) -> Self {
        Self {
            directory,
            max_file_count,
            memory_files: None,
        }
    }

    pub(crate) fn redirect_writes_to_memory(&mut self) {
        self.memory_files.get_or_insert_default();
    }

    pub(crate) fn writes_to_memory(&self) -> bool {
        self.memory_files.is_some()
    }

    pub(crate) fn has_file(&self, name: &str) -> bool {
        self.directory.join(name).exists()
    }

    pub(crate) fn read_file(&self, name: &str) -> Option<Vec<u8>> {
        let read_memory = |files: &Arc<Mutex<MemoryFiles>>| {
            let files = files.lock();
            let (_, data) = files.iter().find(|(file_name, _)| file_name == name)?;
            Some(data.clone())
        };
        let read_disk = || {
            let (mut file, mut data) = (File::open(self.directory.join(name)).ok()?, Vec::new());
            file.read_to_end(&mut data).ok()?;
            Self::update_modification_time(&file);
            Some(data)
        };
        (self.memory_files.as_ref().and_then(read_memory)).or_else(read_disk)
    }

    /// Replaces the file atomically, with mode 0600.
    pub(crate) fn write_file(&self, name: &str, data: &[u8]) {
        if let Some(files) = &self.memory_files {
            let mut files = files.lock();
            files.retain(|(file_name, _)| file_name != name);
            let count_bytes =
                |files: &MemoryFiles| files.iter().map(|(_, data)| data.len()).sum::<usize>();
            while !files.is_empty()
                && (files.len() >= self.max_file_count
                    || count_bytes(&files) + data.len() > MAX_MEMORY_BYTES)
            {
                files.pop_front();
            }
            files.push_back((name.to_owned(), data.to_vec()));
            return;
        }
        let write = || {
            create_private_directory(&self.directory)?;
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            file.write_all(data)?;
            file.persist(self.directory.join(name))?;
            self.remove_oldest_files()
        };
        if let Err(error) = write() {
            tracing::debug!(directory = ?self.directory, %error, "cannot write to the cache");
        }
    }

    pub(crate) fn remove_file(&self, name: &str) {
        if let Err(error) = std::fs::remove_file(self.directory.join(name)) {
            tracing::debug!(directory = ?self.directory, %error, "cannot remove a cached file");
        }
    }

    /// Takes the lock for `name`, which lasts until the file is dropped or its process ends.
    pub(crate) fn try_lock(&self, name: &str) -> Result<File, TryLockError> {
        let file = self.open_lock_file(name).map_err(TryLockError::Error)?;
        file.try_lock().map(|()| file)
    }

    fn open_lock_file(&self, name: &str) -> io::Result<File> {
        let path = self.get_lock_path(name);
        File::open(&path).or_else(|_| {
            create_private_directory(&self.directory).and_then(|()| File::create(&path))
        })
    }

    /// Marks `file` as used. For a lock, that shows the waiting processes that its holder makes progress.
    pub(crate) fn update_modification_time(file: &File) {
        if let Err(error) = file.set_modified(SystemTime::now()) {
            tracing::debug!(%error, "cannot set the modification time of a cached file");
        }
    }

    /// Returns a value that changes while the holder of the lock for `name` makes progress.
    pub(crate) fn read_progress_marker(&self, name: &str) -> Option<SystemTime> {
        self.get_lock_path(name).metadata().ok()?.modified().ok()
    }

    fn get_lock_path(&self, name: &str) -> PathBuf {
        self.directory.join(format!("{name}.lock"))
    }

    fn remove_oldest_files(&self) -> io::Result<()> {
        let entries = self.directory.read_dir()?.flatten();
        let mut files = Vec::from_iter(entries.filter_map(|entry| {
            let metadata = entry.metadata().ok()?;
            Some((metadata.modified().ok(), entry.path(), metadata.len()))
        }));
        files.sort_unstable();
        let mut total_bytes = 0;
        for (index, (_, path, size_bytes)) in files.iter().rev().enumerate() {
            total_bytes += size_bytes;
            if index >= self.max_file_count || total_bytes > MAX_DISK_BYTES {
                std::fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_is_bounded_and_a_lock_has_one_holder() {
        let directory = tempfile::tempdir().unwrap();
        let cache = DiskCache::new(directory.path().join("lists"), 2);
        let names = ["a", "b", "c", "d"];
        names
            .iter()
            .for_each(|name| cache.write_file(name, b"data"));
        assert_eq!(
            names
                .iter()
                .filter_map(|name| cache.read_file(name))
                .count(),
            2
        );
        let lock = cache.try_lock("a").unwrap();
        assert!(matches!(cache.try_lock("a"), Err(TryLockError::WouldBlock)));
        drop(lock);
        assert!(cache.try_lock("a").is_ok());
    }
}
