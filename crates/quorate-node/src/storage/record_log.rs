//! The record log: a header frame, then one frame per commit.
//!
//! Loading stops at the first invalid frame. Whatever happened to the file, the result is therefore
//! the exact state after some earlier commit, and its position says after which.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use quorate_component::storage::RecordKey;
use quorate_types::ids::Digest;
use serde::{Deserialize, Serialize};

use super::compaction::Compaction;
use super::error::{StorageError, WithPath};
use super::frame::{self, Checksum};
use super::{RecordChanges, StorageStatistics, files};

/// The log is compacted when it exceeds twice the size of the live records by this much.
pub(super) const COMPACTION_SLACK_BYTES: u64 = 4 << 20;

/// A log of this age is compacted if it has superseded records, since those can hold deleted keys.
const MAX_FILE_AGE: Duration = Duration::from_secs(24 * 3600);

/// Orders all commits that a party ever made, across lost and restored disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct LogPosition {
    /// The incarnation that made the commit.
    pub incarnation: u64,
    /// Increases with each commit of that incarnation.
    pub sequence: u64,
}

/// A commit whose frame is written.
#[derive(Serialize, Deserialize)]
pub(super) struct AppendedCommit {
    /// The position of the frame before it.
    pub previous_position: LogPosition,
    pub position: LogPosition,
    pub changes: RecordChanges,
}

/// The records and their file.
pub(super) struct RecordLog {
    path: PathBuf,
    owner: Digest,
    statistics: Arc<StorageStatistics>,
    /// A compaction shares the map, which then lacks `deferred_commits`.
    records: Arc<BTreeMap<RecordKey, Bytes>>,
    compaction: Option<Compaction>,
    /// The durable commits since the start of `compaction`.
    deferred_commits: Vec<(LogPosition, RecordChanges)>,
    live_bytes: u64,
    /// When the file was created, or a compaction last started.
    compacted_at: SystemTime,
    /// Whether a record was replaced or deleted since then.
    has_superseded_records: bool,
    position: LogPosition,
    /// The position of the last frame, while it is not known to be durable.
    unsynced_position: Option<LogPosition>,
    /// `None` if the file must be rewritten from `records` before the next commit.
    tail: Option<Tail>,
}

/// Where the next frame goes.
pub(super) struct Tail {
    pub file: Arc<File>,
    pub chain: Checksum,
    pub used_bytes: u64,
}

/// Returns the records in the log at `path`, which a running party may be writing. It checks no owner.
pub fn read_records(path: &Path) -> io::Result<BTreeMap<RecordKey, Bytes>> {
    let (content, mut chain) = (std::fs::read(path)?, frame::FIRST_KEY);
    let (input, mut records) = (&mut content.as_slice(), BTreeMap::new());
    frame::decode_frame::<(u32, Digest)>(input, &mut chain);
    while let Some((_, changes)) =
        frame::decode_frame::<(LogPosition, RecordChanges)>(input, &mut chain)
    {
        for (key, value) in changes {
            match value {
                Some(value) => records.insert(key, value),
                None => records.remove(&key),
            };
        }
    }
    Ok(records)
}

impl RecordLog {
    /// Loads the longest valid prefix of the log at `path`, and makes it durable.
    pub(super) fn open_file(
        path: PathBuf,
        owner: Digest,
        statistics: Arc<StorageStatistics>,
    ) -> Result<Self, StorageError> {
        let mut file = files::open_private_file(&path).with_path(&path)?;
        let mut content = Vec::new();
        file.read_to_end(&mut content).with_path(&path)?;
        let mut input = content.as_slice();
        let header = frame::decode_header(&mut input, owner, &path)?;
        let mut log = Self {
            path,
            owner,
            statistics,
            records: Arc::default(),
            compaction: None,
            deferred_commits: Vec::new(),
            live_bytes: 0,
            compacted_at: (file.metadata().and_then(|metadata| metadata.created()))
                .unwrap_or(SystemTime::UNIX_EPOCH),
            has_superseded_records: false,
            position: LogPosition::default(),
            unsynced_position: None,
            tail: None,
        };
        if let Some((version, mut chain)) = header {
            while let Some((position, changes)) = frame::decode_frame(&mut input, &mut chain) {
                log.apply_changes(position, changes);
            }
            let used_bytes = (content.len() - input.len()) as u64;
            // If a torn commit is written again, a whole frame behind it would become valid.
            if !input.is_empty() {
                file.set_len(used_bytes).with_path(&log.path)?;
            }
            // A killed process may have left its last commit in the page cache only.
            file.sync_all()
                .and_then(|()| files::sync_parent(&log.path))
                .with_path(&log.path)?;
            log.tail = if version >= frame::get_written_version() {
                Some(Tail {
                    file: file.into(),
                    chain,
                    used_bytes,
                })
            } else {
                // An earlier release must refuse the data from now on. After an error, the next
                // commit rewrites the file.
                log.rewrite_file().ok()
            };
        }
        Ok(log)
    }

    /// Returns the records after the last commit before any compaction in progress.
    pub(super) fn get_records(&self) -> &BTreeMap<RecordKey, Bytes> {
        &self.records
    }

    /// Returns the position of the last commit.
    pub(super) fn get_position(&self) -> LogPosition {
        self.position
    }

    /// Atomically and durably applies `changes`.
    pub(super) fn commit_changes(
        &mut self,
        position: LogPosition,
        changes: RecordChanges,
    ) -> io::Result<()> {
        let (commit, file) = self.append_commit(position, changes)?;
        self.finish_commit(commit, file.sync_data())
    }

    /// Opens the log for the sync of a further commit. Returns `None` if the file has to be replaced first,
    /// which needs all commits to be finished.
    pub(super) fn open_sync_handle(&self) -> Option<File> {
        let is_oversized = self.tail.as_ref()?.used_bytes > self.get_limit_bytes();
        (!is_oversized).then(|| File::open(&self.path).ok())?
    }

    /// Writes the frame of `changes`, and returns the file to sync before [`Self::finish_commit`].
    pub(super) fn append_commit(
        &mut self,
        position: LogPosition,
        changes: RecordChanges,
    ) -> io::Result<(AppendedCommit, Arc<File>)> {
        let tail = match self.tail.take() {
            Some(tail) => tail,
            None => match self.finish_compaction() {
                Some(tail) => {
                    tail.and_then(|tail| files::sync_parent(&self.path).map(|()| tail))?
                }
                None => self.rewrite_file()?,
            },
        };
        let (mut encoded, mut chain) = (Vec::new(), tail.chain);
        frame::encode_frame(&mut encoded, &mut chain, &(position, &changes));
        let end_bytes = tail.used_bytes + encoded.len() as u64;
        if let Err(error) = tail.file.write_all_at(&encoded, tail.used_bytes) {
            // The partial frame is invalid, and the next commit overwrites it.
            self.tail = Some(tail);
            return Err(error);
        }
        self.count_written_bytes(encoded.len());
        let file = Arc::clone(&tail.file);
        self.tail = Some(Tail {
            chain,
            used_bytes: end_bytes,
            ..tail
        });
        let commit = AppendedCommit {
            previous_position: (self.unsynced_position.replace(position)).unwrap_or(self.position),
            position,
            changes,
        };
        Ok((commit, file))
    }

    /// Applies the oldest unfinished commit if `sync_result` is a success, and no commit before it has failed.
    pub(super) fn finish_commit(
        &mut self,
        commit: AppendedCommit,
        sync_result: io::Result<()>,
    ) -> io::Result<()> {
        let (position, changes) = (commit.position, commit.changes);
        self.unsynced_position.take_if(|last| *last == position);
        if commit.previous_position != self.position {
            return Err(io::Error::other("an overlapping commit has failed"));
        }
        // After a failed `fdatasync` the kernel may drop the dirty pages and report the next call as
        // a success, so the file is rewritten.
        sync_result.inspect_err(|_| self.tail = None)?;
        self.position = position;
        match self.compaction {
            Some(_) => self.deferred_commits.push((position, changes)),
            None => self.apply_changes(position, changes),
        }
        Ok(())
    }

    /// Starts to rewrite the file without superseded records if they dominate it or it is old, or completes that
    /// rewrite. It waits for the rewrite only if the file has reached twice its limit meanwhile. All commits
    /// must be finished.
    pub(super) fn compact_if_needed(&mut self) -> io::Result<()> {
        let limit_bytes = self.get_limit_bytes();
        let used_bytes = self.tail.as_ref().map_or(0, |tail| tail.used_bytes);
        let is_old = (self.compacted_at.elapsed().ok()).is_none_or(|age| age >= MAX_FILE_AGE);
        match &self.compaction {
            Some(compaction) if compaction.is_finished() || used_bytes > 2 * limit_bytes => {
                self.wait_for_compaction()?
            }
            None if used_bytes > limit_bytes || (is_old && self.has_superseded_records) => {
                (self.compacted_at, self.has_superseded_records) = (SystemTime::now(), false);
                let (owner, position, records) = (self.owner, self.position, self.records.clone());
                let encode = move || encode_snapshot(owner, position, &records);
                self.compaction = Some(Compaction::start_thread(&self.path, encode)?);
            }
            _ => {}
        }
        Ok(())
    }

    fn get_limit_bytes(&self) -> u64 {
        2 * self.live_bytes + COMPACTION_SLACK_BYTES
    }

    /// Completes the compaction in progress, if any, and continues in its file.
    fn wait_for_compaction(&mut self) -> io::Result<()> {
        if let Some(tail) = self.finish_compaction().transpose()? {
            let previous_tail = self.tail.take();
            files::sync_parent(&self.path)?;
            self.tail = Some(tail);
            // Closing the replaced file frees all its blocks. Without a thread, that happens here.
            drop(std::thread::Builder::new().spawn(move || drop(previous_tail)));
        }
        Ok(())
    }

    /// Ends the compaction in progress, if any. Returns the file that has replaced the log, whose
    /// directory is not synced yet.
    fn finish_compaction(&mut self) -> Option<io::Result<Tail>> {
        let commits = std::mem::take(&mut self.deferred_commits);
        let tail = self.compaction.take()?.replace_log(&self.path, &commits);
        for (position, changes) in commits {
            self.apply_changes(position, changes);
        }
        Some(tail.inspect(|tail| self.count_written_bytes(tail.used_bytes as usize)))
    }

    /// Returns whether the file at the log's path is not the open one, or has lost its last commit.
    pub(super) fn is_replaced(&self) -> bool {
        let Some(tail) = &self.tail else {
            return false;
        };
        let is_moved = |own: Metadata| match self.path.metadata() {
            Ok(other) => other.ino() != own.ino(),
            Err(error) => own.nlink() == 0 || files::is_missing(&self.path, &error),
        };
        let mut checksum = Checksum::default();
        let offset = tail.used_bytes - checksum.len() as u64;
        let is_overwritten = match tail.file.read_exact_at(&mut checksum, offset) {
            Ok(()) => checksum != tail.chain,
            Err(error) => error.kind() == io::ErrorKind::UnexpectedEof,
        };
        is_overwritten || tail.file.metadata().is_ok_and(is_moved)
    }

    /// Tests whether the file's volume accepts writes.
    pub(super) fn probe_file(&self) -> io::Result<()> {
        (self.tail.as_ref()).map_or(Ok(()), |tail| files::probe_file(&tail.file))
    }

    fn rewrite_file(&self) -> io::Result<Tail> {
        let tail = self.write_snapshot()?;
        files::sync_parent(&self.path)?;
        Ok(tail)
    }

    fn write_snapshot(&self) -> io::Result<Tail> {
        let (content, chain) = encode_snapshot(self.owner, self.position, &self.records);
        let file = files::replace_file(&self.path, &[&content])?;
        self.count_written_bytes(content.len());
        Ok(Tail {
            file: file.into(),
            chain,
            used_bytes: content.len() as u64,
        })
    }

    fn apply_changes(&mut self, position: LogPosition, changes: RecordChanges) {
        self.position = position;
        let records = Arc::make_mut(&mut self.records);
        for (key, value) in changes {
            if let Some(old_value) = records.remove(&key) {
                self.live_bytes -= (key.len() + old_value.len()) as u64;
                self.has_superseded_records = true;
            }
            if let Some(value) = value {
                self.live_bytes += (key.len() + value.len()) as u64;
                // The copy keeps a slice from retaining the larger buffer that it points into.
                records.insert(key, Bytes::copy_from_slice(&value));
            }
        }
    }

    fn count_written_bytes(&self, size_bytes: usize) {
        self.statistics
            .written_bytes
            .fetch_add(size_bytes as u64, Ordering::Relaxed);
    }
}

impl Drop for RecordLog {
    /// Leaves the file within its limit, and no thread that writes after the directory is unlocked.
    fn drop(&mut self) {
        let steps = [
            Self::wait_for_compaction,
            Self::compact_if_needed,
            Self::wait_for_compaction,
        ];
        for error in steps.into_iter().filter_map(|step| step(self).err()) {
            tracing::warn!(%error, "record log compaction failed");
        }
    }
}

/// Returns a log with `records` as its only commit, and its last checksum.
fn encode_snapshot(
    owner: Digest,
    position: LogPosition,
    records: &BTreeMap<RecordKey, Bytes>,
) -> (Vec<u8>, Checksum) {
    let (mut content, mut chain) = frame::encode_header(owner);
    let changes = Vec::from_iter(records.iter().map(|(key, value)| (key, Some(value))));
    frame::encode_frame(&mut content, &mut chain, &(position, changes));
    (content, chain)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deleted_record_leaves_the_file_within_a_day() {
        const SECRET: &[u8] = b"sealed seeds";
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("records.log");
        let mut log = RecordLog::open_file(path.clone(), Digest([1; 32]), Arc::default()).unwrap();
        for (sequence, value) in [(1, Some(SECRET.into())), (2, None)] {
            let position = LogPosition {
                incarnation: 1,
                sequence,
            };
            (log.commit_changes(position, vec![(vec![b'k'], value)])).unwrap();
        }
        for (age, expected) in [(MAX_FILE_AGE / 2, true), (MAX_FILE_AGE, false)] {
            log.compacted_at = SystemTime::now() - age;
            log.compact_if_needed().unwrap();
            log.wait_for_compaction().unwrap();
            let content = std::fs::read(&path).unwrap();
            let has_secret = content.windows(SECRET.len()).any(|window| window == SECRET);
            assert_eq!(has_secret, expected, "{age:?}");
        }
    }
}
