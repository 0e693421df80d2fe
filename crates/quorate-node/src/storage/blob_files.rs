//! One file per blob, except for those of inputs in [segments](super::segments): `magic || version: u32 LE || checksum || data`.
//!
//! A write syncs a temporary file and its directory at once, and then renames the file without a further
//! sync. A start repeats the renames that a crash has undone.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_component::storage::{BlobName, ReadError, ReadResult, WriteError};
use quorate_engine::engine::{find_final_plan, is_result_snapshot, list_snapshot_names};
use quorate_types::ids::{Digest, PlanDigest};
use rustix::fs::StatVfs;

use super::data_stamp::{DirectoryId, SnapshotListing, get_change_time};
use super::directory_watch::DirectoryWatch;
use super::error::{StorageError, WithPath, to_write_error};
use super::result_aliases::{Aliases, is_copy};
use super::segments::{SEGMENT_EXTENSION, Segments};
use super::sync_pool::SyncPool;
use super::{StorageConfig, StorageStatistics, files};

const MAGIC: &[u8; 4] = b"QBLB";
const BLOB_FORMAT_VERSION: u32 = 1;
pub(super) const HEADER_SIZE_BYTES: usize = 40;
/// The number of concurrent writes of snapshots, and that of other blobs. They mostly wait for their syncs.
pub(super) const MAX_WRITE_COUNT: usize = 32;
/// Each kind of blob has its own directory.
const BLOB_KINDS: [fn(Digest) -> BlobName; 3] = [
    BlobName::Content,
    |digest| BlobName::Checkpoint(PlanDigest(digest)),
    |digest| BlobName::Result(PlanDigest(digest)),
];

/// A durable temporary file that has yet to replace its blob.
pub(super) struct StagedBlob {
    path: PathBuf,
    size_bytes: u64,
    /// The plan whose last snapshot this is, if any.
    final_plan: Option<PlanDigest>,
}

/// Blocking operations on blob files. The caller serializes those on each name, except for [`Self::stage_blob`].
pub(super) struct BlobFiles {
    config: StorageConfig,
    pub statistics: Arc<StorageStatistics>,
    pub segments: Segments,
    pub directory_syncs: SyncPool,
    /// In the order of [`BLOB_KINDS`].
    watches: [DirectoryWatch; 3],
    /// The blobs whose deletion has failed, and that the party has neither written nor read since.
    failed_deletions: Mutex<BTreeSet<BlobName>>,
    /// The temporary files of failed writes that could not be removed.
    undeleted_files: Mutex<Vec<PathBuf>>,
    /// It stays locked during a change of such a file, which is not serialized with the operations on its name.
    pub aliases: Mutex<Aliases>,
}

impl BlobFiles {
    /// Completes or removes the temporary files of interrupted writes, and lists the blobs.
    pub(super) fn open_directory(
        config: &StorageConfig,
        statistics: Arc<StorageStatistics>,
    ) -> Result<(Self, BTreeSet<BlobName>, SnapshotListing), StorageError> {
        let (mut names, mut change_times) = (BTreeSet::new(), Vec::new());
        let mut has_renamed_files = false;
        let get_directory = |name| config.data_directory.join(split_name(name).0);
        let watches = BLOB_KINDS
            .map(|to_name| DirectoryWatch::new(get_directory(to_name(Digest::default()))));
        for (to_name, watch) in BLOB_KINDS.into_iter().zip(&watches) {
            let directory = get_directory(to_name(Digest::default()));
            files::create_directory(&directory).with_path(&directory)?;
            let earlier_times = finish_interrupted_writes(&directory, to_name)?;
            for (digest, size_bytes, changed_at) in list_blobs(&directory).with_path(&directory)? {
                names.insert(to_name(digest));
                if let name @ (BlobName::Checkpoint(_) | BlobName::Result(_)) = to_name(digest) {
                    let earlier_time = earlier_times.get(&digest).copied();
                    has_renamed_files |=
                        earlier_time.is_some() && matches!(name, BlobName::Checkpoint(_));
                    change_times.push((name, earlier_time.unwrap_or(changed_at)));
                }
                statistics
                    .blob_bytes
                    .fetch_add(size_bytes, Ordering::Relaxed);
                watch.record_blob();
            }
            watch.detect_loss().with_path(&directory)?;
        }
        let directory = get_directory(BlobName::Content(Digest::default()));
        let segments = Segments::open_directory(directory, statistics.clone())?;
        names.extend(segments.list_blobs().into_iter().map(BlobName::Content));
        let directory = get_snapshot_directory(config);
        let listing = SnapshotListing {
            directory: DirectoryId::new(&fs::metadata(&directory).with_path(&directory)?),
            change_times,
            has_renamed_files,
        };
        Ok((
            Self {
                config: config.clone(),
                aliases: Mutex::default(),
                segments,
                statistics,
                directory_syncs: SyncPool::new(2 * MAX_WRITE_COUNT).with_path(&directory)?,
                watches,
                failed_deletions: Mutex::default(),
                undeleted_files: Mutex::default(),
            },
            names,
            listing,
        ))
    }

    /// Durably writes `data` to a temporary file. `sequence` orders the writes of one name.
    pub(super) fn stage_blob(
        &self,
        name: BlobName,
        sequence: u64,
        data: &[u8],
    ) -> Result<StagedBlob, WriteError> {
        let _operation = self.statistics.health.start_operation();
        let path = self.get_path(name);
        let size_bytes = (HEADER_SIZE_BYTES + data.len()) as u64;
        self.reserve_bytes(
            size_bytes,
            get_file_size(&path),
            self.get_allowance_bytes(name, data),
        )
        .map_err(|error| self.record_write_failure(name, size_bytes, &error))?;
        let staged = StagedBlob {
            path: path.with_extension(format!("{sequence}.{}", files::TEMPORARY_EXTENSION)),
            size_bytes,
            final_plan: find_final_plan(data),
        };
        let file = files::open_private_file(&staged.path).map_err(|error| {
            self.release_bytes(size_bytes);
            self.record_write_failure(name, size_bytes, &error)
        })?;
        match self.write_file(name, (file, &staged.path), data) {
            Ok(()) => Ok(staged),
            Err(error) => Err(self.discard_blob(name, staged, &error)),
        }
    }

    /// Creates or replaces the blob `name` with the result of [`Self::stage_blob`].
    pub(super) fn publish_blob(
        &self,
        name: BlobName,
        staged: Result<StagedBlob, WriteError>,
    ) -> Result<(), WriteError> {
        let _operation = self.statistics.health.start_operation();
        self.failed_deletions.lock().remove(&name);
        let (staged, path, watch) = (staged?, self.get_path(name), self.get_watch(name));
        let old_size_bytes = get_file_size(&path);
        let rename = || watch.run_write(|| fs::rename(&staged.path, &path));
        let outcome = (self.remove_undeleted_files(&path))
            .and_then(|()| match (name, staged.final_plan) {
                (BlobName::Checkpoint(_), None) => self.remove_aliases(name),
                _ => Ok(()),
            })
            .and_then(|()| self.replace_path(name, rename));
        match outcome {
            Ok(was_link) => self.release_bytes(if was_link { 0 } else { old_size_bytes }),
            Err(error) => return Err(self.discard_blob(name, staged, &error)),
        }
        watch.record_blob();
        if let (BlobName::Checkpoint(name), Some(plan)) = (name, staged.final_plan) {
            self.link_snapshot(name, plan);
        }
        (self.statistics.written_bytes).fetch_add(staged.size_bytes, Ordering::Relaxed);
        Ok(())
    }

    /// Returns the verified content of a blob. A file is deleted only if two reads return the same
    /// invalid content, because faulty memory may corrupt the copy of an intact file.
    pub(super) fn read_own_file(&self, name: BlobName) -> ReadResult {
        let first_content = self.read_file(name)?;
        if self.is_alias(name) {
            return Err(ReadError::Missing);
        }
        self.failed_deletions.lock().remove(&name);
        if let Some(data) = verify_content(name, &first_content) {
            return Ok(data);
        }
        let second_content = self.read_file(name)?;
        if let Some(data) = verify_content(name, &second_content) {
            return Ok(data);
        }
        if first_content != second_content {
            return Err(self.record_read_failure(name, "two reads of the file differ".into()));
        }
        if let Some((version, _)) = split_version(&first_content)
            && version != BLOB_FORMAT_VERSION
        {
            let cause = format!("the file has the unknown format version {version}");
            return Err(self.record_read_failure(name, cause));
        }
        tracing::warn!(?name, "deleting a blob with an invalid checksum");
        self.statistics
            .corrupted_blob_count
            .fetch_add(1, Ordering::Relaxed);
        self.delete_blob(name);
        Err(ReadError::Corrupted)
    }

    /// Records that [`Self::run_queued_deletion`] will be called.
    pub(super) fn record_queued_deletion(&self, name: BlobName) {
        if let BlobName::Checkpoint(_) = name {
            (self.statistics.pending_snapshot_deletion_count).fetch_add(1, Ordering::SeqCst);
        }
    }

    /// Deletes a blob. A converted snapshot is replaced with a copy of its result.
    pub(super) fn run_queued_deletion(&self, name: BlobName) {
        if let BlobName::Content(digest) = name {
            self.segments.delete_blob(digest);
        }
        let BlobName::Checkpoint(plan) = name else {
            return self.delete_blob(name);
        };
        if self.replace_converted_snapshot(plan).is_none() {
            self.delete_blob(name);
        }
        (self.statistics.pending_snapshot_deletion_count).fetch_sub(1, Ordering::SeqCst);
    }

    fn is_alias(&self, name: BlobName) -> bool {
        !matches!(name, BlobName::Content(_)) && self.aliases.lock().contains_path(name)
    }

    /// Deletes a blob. A power loss may undo the deletion.
    fn delete_blob(&self, name: BlobName) {
        if let Err(error) = self.remove_file(name) {
            tracing::warn!(?name, %error, "blob deletion failed, and will be repeated");
            self.failed_deletions.lock().insert(name);
        }
    }

    /// Returns up to `max_count` failed deletions after `previous`.
    pub(super) fn list_failed_deletions(
        &self,
        previous: Option<BlobName>,
        max_count: usize,
    ) -> Vec<BlobName> {
        let start = previous.map_or(Bound::Unbounded, Bound::Excluded);
        let names = self.failed_deletions.lock();
        Vec::from_iter(
            names
                .range((start, Bound::Unbounded))
                .take(max_count)
                .copied(),
        )
    }

    /// Repeats the failed deletion of a blob, unless the party has used that blob since.
    pub(super) fn repeat_deletion(&self, name: BlobName) {
        let has_failed = self.failed_deletions.lock().contains(&name);
        if has_failed && self.remove_file(name).is_ok() {
            self.failed_deletions.lock().remove(&name);
        }
    }

    fn remove_file(&self, name: BlobName) -> io::Result<()> {
        let _operation = self.statistics.health.start_operation();
        if self.is_alias(name) {
            return Ok(());
        }
        self.remove_aliases(name)?;
        self.release_bytes(self.remove_path(name)?);
        // The copy of a result may have been written meanwhile.
        self.remove_aliases(name)
    }

    /// Removes the file at the path of `name`, and returns its size.
    pub(super) fn remove_path(&self, name: BlobName) -> io::Result<u64> {
        let path = self.get_path(name);
        let size_bytes = get_file_size(&path);
        (self.get_watch(name)).run_deletion(|| files::remove_if_present(&path))?;
        Ok(size_bytes)
    }

    /// Records whether a blob could be written now. It writes files and reads them back only after a failed write or read,
    /// or if the volume reports no free inode. Some volumes report that although they accept files.
    pub(super) fn probe_directory(&self) {
        let _operation = self.statistics.health.start_operation();
        for name in BLOB_KINDS.map(|to_name| to_name(Digest::default())) {
            // The probe below reports a directory that cannot be read.
            if self.get_watch(name).detect_loss().unwrap_or(false) {
                let change = format!("replaced or emptied `{}/`", split_name(name).0);
                self.statistics.health.record_foreign_change(&change);
            }
        }
        let is_quota_full = Cell::new(false);
        let probe = |size_bytes, has_failed_write| {
            is_quota_full.set(false);
            let file_system = self.check_free_space(size_bytes, self.config.reserve_bytes)?;
            let used_bytes = self.statistics.blob_bytes.load(Ordering::Relaxed);
            if (self.config.quota_bytes)
                .is_some_and(|quota_bytes| used_bytes + size_bytes > quota_bytes)
            {
                is_quota_full.set(true);
                return Err(io::ErrorKind::StorageFull.into());
            }
            for name in BLOB_KINDS.map(|to_name| to_name(Digest::default())) {
                let path = (self.get_path(name)).with_extension(files::TEMPORARY_EXTENSION);
                // Opening `.` needs the permissions both to search and to read the directory.
                fs::File::open(path.with_file_name(".")).map_err(|error| {
                    let message = format!("cannot open `{}/`: {error}", split_name(name).0);
                    io::Error::new(error.kind(), message)
                })?;
                if has_failed_write || lacks_inodes(&file_system) {
                    files::replace_file(&path, &[&vec![0; size_bytes as usize]])?;
                    let outcome = files::sync_parent(&path).and_then(|()| fs::read(&path));
                    fs::remove_file(&path)?;
                    outcome?;
                }
            }
            fs::File::open(&self.config.data_directory).map(drop)
        };
        self.statistics
            .health
            .run_probe(|size_bytes, has_failed_write| {
                probe(size_bytes, has_failed_write).map_err(|error| {
                    (self.statistics.health).record_quota_state(is_quota_full.get());
                    to_write_error(&error)
                })
            });
    }

    fn read_file(&self, name: BlobName) -> ReadResult {
        let path = self.get_path(name);
        match fs::read(&path) {
            Ok(content) => Ok(content.into()),
            Err(error) if files::is_missing(&path, &error) => Err(ReadError::Missing),
            Err(error) => Err(self.record_read_failure(name, error.to_string())),
        }
    }

    pub(super) fn record_read_failure(&self, name: BlobName, error: String) -> ReadError {
        tracing::warn!(?name, %error, "blob read failed");
        // The next probe shows whether the error concerns more than this file.
        self.statistics.health.record_failed_blob(0);
        self.statistics
            .failed_read_count
            .fetch_add(1, Ordering::Relaxed);
        ReadError::Failed(error)
    }

    fn write_file(
        &self,
        name: BlobName,
        (mut file, path): (fs::File, &Path),
        data: &[u8],
    ) -> io::Result<()> {
        let path = path.to_owned();
        let directory_sync = (self.directory_syncs).start_sync(move || files::sync_parent(&path));
        let checksum = match name {
            BlobName::Content(digest) => digest,
            BlobName::Checkpoint(_) | BlobName::Result(_) => compute_checksum(name, data),
        };
        let result = (file.write_all(&encode_header(checksum)))
            .and_then(|()| file.write_all(data))
            .and_then(|()| file.sync_all());
        result.and(directory_sync.wait_for_result())
    }

    fn discard_blob(&self, name: BlobName, staged: StagedBlob, error: &io::Error) -> WriteError {
        if files::remove_if_present(&staged.path).is_err() {
            self.undeleted_files.lock().push(staged.path);
        }
        self.release_bytes(staged.size_bytes);
        self.record_write_failure(name, staged.size_bytes, error)
    }

    /// Removes the temporary files of the failed writes of `path`, which a start would prefer to a later write.
    fn remove_undeleted_files(&self, path: &Path) -> io::Result<()> {
        let is_for_path = |other: &PathBuf| other.with_extension("").with_extension("") == path;
        let mut paths = self.undeleted_files.lock();
        for other in paths.iter().filter(|other| is_for_path(other)) {
            files::remove_if_present(other)?;
        }
        paths.retain(|other| !is_for_path(other));
        Ok(())
    }

    pub(super) fn record_write_failure(
        &self,
        name: BlobName,
        size_bytes: u64,
        error: &io::Error,
    ) -> WriteError {
        tracing::warn!(?name, size_bytes, %error, "blob write failed");
        self.statistics.health.record_failed_blob(size_bytes);
        (self.statistics.failed_write_count).fetch_add(1, Ordering::Relaxed);
        to_write_error(error)
    }

    fn check_free_space(&self, size_bytes: u64, reserve_bytes: u64) -> io::Result<StatVfs> {
        let file_system = rustix::fs::statvfs(&self.config.data_directory)?;
        let free_bytes = file_system.f_bavail.saturating_mul(file_system.f_frsize);

        if free_bytes.saturating_sub(size_bytes) < reserve_bytes {
            return Err(build_full_error(format!(
                "{free_bytes} bytes are free and reserve_bytes is {reserve_bytes}"
            )));
        }
        Ok(file_system)
    }

    /// Returns how much of the reserve, and beyond the quota, the blob `name` may use. The shares of a result
    /// let the party delete its snapshot and inputs, so a full disk must not refuse them.
    fn get_allowance_bytes(&self, name: BlobName, data: &[u8]) -> u64 {
        let has_snapshot = |name| self.get_path(BlobName::Checkpoint(name)).exists();
        match name {
            BlobName::Result(plan) if list_snapshot_names(plan).into_iter().any(has_snapshot) => {
                self.config.reserve_bytes / 2
            }
            BlobName::Checkpoint(_) if is_copy(data) => self.config.reserve_bytes / 2,
            _ => 0,
        }
    }

    pub(super) fn reserve_bytes(
        &self,
        size_bytes: u64,
        replaced_bytes: u64,
        allowance_bytes: u64,
    ) -> io::Result<()> {
        self.check_free_space(size_bytes, self.config.reserve_bytes - allowance_bytes)?;
        let quota_bytes = self.config.quota_bytes.unwrap_or(u64::MAX);
        self.statistics
            .blob_bytes
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |used_bytes| {
                Some(used_bytes + size_bytes).filter(|total| {
                    total.saturating_sub(replaced_bytes + allowance_bytes) <= quota_bytes
                })
            })
            .map(drop)
            .map_err(|used_bytes| {
                build_full_error(format!(
                    "{used_bytes} bytes are used and quota_bytes is {quota_bytes}"
                ))
            })
    }

    pub(super) fn release_bytes(&self, size_bytes: u64) {
        self.statistics.release_blob_bytes(size_bytes);
    }

    pub(super) fn get_watch(&self, name: BlobName) -> &DirectoryWatch {
        &self.watches[match name {
            BlobName::Content(_) => 0,
            BlobName::Checkpoint(_) => 1,
            BlobName::Result(_) => 2,
        }]
    }

    pub(super) fn get_path(&self, name: BlobName) -> PathBuf {
        let (directory_name, digest) = split_name(name);
        self.config
            .data_directory
            .join(directory_name)
            .join(digest.to_string())
    }
}

/// Returns the directory and the file name of a blob.
pub(super) fn split_name(name: BlobName) -> (&'static str, Digest) {
    match name {
        BlobName::Content(digest) => ("content", digest),
        BlobName::Checkpoint(digest) => ("checkpoints", digest.0),
        BlobName::Result(digest) => ("results", digest.0),
    }
}

pub(super) fn get_result_directory(config: &StorageConfig) -> PathBuf {
    let name = BlobName::Result(PlanDigest(Digest::default()));
    config.data_directory.join(split_name(name).0)
}

pub(super) fn get_snapshot_directory(config: &StorageConfig) -> PathBuf {
    let name = BlobName::Checkpoint(PlanDigest(Digest::default()));
    config.data_directory.join(split_name(name).0)
}

/// Returns the names of the directories of a store that hold blobs.
pub(super) fn list_directory_names() -> [&'static str; 3] {
    BLOB_KINDS.map(|to_name| split_name(to_name(Digest::default())).0)
}

/// Returns whether `path` has the name of a blob, of a temporary file of one, or of a segment.
pub(super) fn is_blob_file(path: &Path) -> bool {
    let is_digest =
        |name: &std::ffi::OsStr| blake3::Hash::from_hex(name.as_encoded_bytes()).is_ok();
    path.file_prefix().is_some_and(is_digest)
        && (path.extension()).is_none_or(|extension| {
            extension == files::TEMPORARY_EXTENSION || extension == SEGMENT_EXTENSION
        })
}

/// Renames the whole temporary files in the order of their writes, and removes the others.
/// Returns the change time that each renamed file had before, or zero for a last snapshot, which cannot be outdated.
fn finish_interrupted_writes(
    directory: &Path,
    to_name: fn(Digest) -> BlobName,
) -> Result<BTreeMap<Digest, Duration>, StorageError> {
    let parse_stem = |path: &Path| {
        let (digest, sequence) = path.file_stem()?.to_str()?.split_once('.')?;
        let digest = Digest(blake3::Hash::from_hex(digest).ok()?.into());
        Some((sequence.parse::<u64>().ok()?, digest))
    };
    let (mut writes, mut change_times) = (BTreeSet::new(), BTreeMap::new());
    for entry in fs::read_dir(directory).with_path(directory)? {
        let path = entry.with_path(directory)?.path();
        if is_blob_file(&path) && path.extension() == Some(files::TEMPORARY_EXTENSION.as_ref()) {
            writes.insert((parse_stem(&path), path));
        }
    }
    for (write, path) in writes {
        let mut finish_write = || match write {
            Some((_, digest))
                if let Some(data) = verify_content(to_name(digest), &fs::read(&path)?.into()) =>
            {
                // A killed process may have left the content in the page cache only.
                fs::File::open(&path)?.sync_all()?;
                let changed_at = match to_name(digest) {
                    BlobName::Checkpoint(_) if is_result_snapshot(&data) => Duration::ZERO,
                    _ => get_change_time(&fs::metadata(&path)?),
                };
                change_times.insert(digest, changed_at);
                fs::rename(&path, directory.join(digest.to_string()))
            }
            _ => fs::remove_file(&path),
        };
        finish_write().with_path(&path)?;
    }
    Ok(change_times)
}

/// Returns the name, the size and the change time of each file.
fn list_blobs(directory: &Path) -> io::Result<Vec<(Digest, u64, Duration)>> {
    let mut blobs = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if let Ok(hash) = blake3::Hash::from_hex(entry.file_name().as_encoded_bytes()) {
            let metadata = entry.metadata()?;
            blobs.push((
                Digest(hash.into()),
                metadata.len(),
                get_change_time(&metadata),
            ));
        }
    }
    // A killed process may have renamed a file without syncing the directory.
    fs::File::open(directory)?.sync_all()?;
    Ok(blobs)
}

/// A volume without a limit of inodes reports a total of 0.
pub(super) fn lacks_inodes(file_system: &StatVfs) -> bool {
    file_system.f_files > 0 && file_system.f_favail == 0
}

fn build_full_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::StorageFull, message)
}

pub(super) fn get_file_size(path: &Path) -> u64 {
    fs::metadata(path).map_or(0, |metadata| metadata.len())
}

/// Returns the version in the `content` of a file, and the bytes after it.
fn split_version(content: &[u8]) -> Option<(u32, &[u8])> {
    let (version, rest) = content.strip_prefix(MAGIC)?.split_first_chunk()?;
    Some((u32::from_le_bytes(*version), rest))
}

/// Returns the data in the `content` of a file, if its checksum is valid. That proves the data
/// intact even if the version is corrupted.
pub(super) fn verify_content(name: BlobName, content: &Bytes) -> Option<Bytes> {
    let (checksum, data) = split_version(content)?.1.split_first_chunk()?;
    (*checksum == compute_checksum(name, data).0 && !is_misnamed(name, checksum))
        .then(|| content.slice(HEADER_SIZE_BYTES..))
}

fn compute_checksum(name: BlobName, data: &[u8]) -> Digest {
    match name {
        BlobName::Content(_) => Digest::from_bytes(data),
        BlobName::Checkpoint(plan) | BlobName::Result(plan) => {
            Digest(blake3::keyed_hash(&plan.0.0, data).into())
        }
    }
}

fn is_misnamed(name: BlobName, checksum: &[u8; 32]) -> bool {
    matches!(name, BlobName::Content(digest) if *checksum != digest.0)
}

fn encode_header(checksum: Digest) -> Vec<u8> {
    [MAGIC, &BLOB_FORMAT_VERSION.to_le_bytes()[..], &checksum.0].concat()
}
