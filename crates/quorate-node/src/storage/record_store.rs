//! Commits of records, and detection of a log that lacks acknowledged commits.
//!
//! The write counter names only commits that are durable in the log. A log behind the counter was
//! therefore lost, restored or corrupted. Without a counter nothing is known, which is damage too.
//!
//! A commit is acknowledged once it is durable in the log, and the state file durably counts it or has a
//! copy of it. The copy lets both files be synced at once. A start appends the copies that the log lacks.
//! Those that the log refuses stay in the state file, and precede the next commit.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use quorate_component::storage::{
    BOOTSTRAP_KEY, BlobName, COPIED_STATE_KEY, DiskCondition, StoredState, UNCHECKED_FILES_KEY,
    UNSYNCED_COPY_KEY,
};
use quorate_protocol::host::has_only_first_mark;

use super::blob_files::get_snapshot_directory;
use super::data_stamp::{DataStamp, DirectoryId, SnapshotListing};
use super::error::{StorageError, WithPath};
use super::record_log::{AppendedCommit, LogPosition, RecordLog};
use super::state_file::{MAX_PENDING_COMMIT_COUNT, PartyState, StateFile};
use super::sync_pool::{PendingSync, SyncPool};
use super::{RecordChanges, StorageConfig, StorageStatistics, StoreOwner, state_slots};
use crate::clock::read_wall_time;

pub(super) const LOG_FILE_NAME: &str = "records.log";

/// The log and the state file, opened for one commit. The kernel reports a write error once per open
/// file, so commits that overlap must not share them.
pub(super) type SyncHandles = (Arc<File>, Arc<File>);

/// A commit whose syncs are in progress.
pub(super) struct PendingCommit {
    commit: AppendedCommit,
    is_marked_intact: bool,
    log_sync: PendingSync,
    /// The sync of the copy in the state file, if the commit has one.
    copy_sync: Option<PendingSync>,
}

impl PendingCommit {
    /// Returns whether the syncs have ended, after waiting at most `timeout` for each.
    pub(super) fn wait_for_syncs(&mut self, timeout: Duration) -> bool {
        (self.copy_sync.iter_mut().chain([&mut self.log_sync]))
            .all(|sync| sync.wait_for_end(timeout))
    }
}

/// The record log and the state file.
pub(super) struct RecordStore {
    pub log: RecordLog,
    state_file: StateFile,
    sync_pool: SyncPool,
    state: PartyState,
    sequence: u64,
    /// The copies that the log has refused at the start, oldest first.
    unlogged_copies: VecDeque<AppendedCommit>,
    /// Whether the state file still has the copies of an earlier incarnation.
    has_earlier_copies: bool,
    /// Whether neither file had any content when the store was opened.
    is_new: bool,
    /// The directory of the snapshots, once it has been compared with the stamp. Each commit then renews that.
    directory: Option<DirectoryId>,
    /// Whether the stamp has revealed a restore, and no commit has recorded that yet.
    is_restored: bool,
    statistics: Arc<StorageStatistics>,
}

impl RecordStore {
    /// Loads the records, judges their condition and takes a new incarnation.
    pub(super) fn open_directory(
        config: &StorageConfig,
        owner: StoreOwner,
        statistics: Arc<StorageStatistics>,
    ) -> Result<(Self, StoredState), StorageError> {
        let (directory, state_path) = (&config.data_directory, &config.state_file);
        let mut slots = state_slots::read_slots(state_path, owner.member)?;
        slots.retain(|slot| slot.store.epoch_version >= owner.store.epoch_version);
        let is_latest = slots.is_empty();
        let (mut state_file, mut loaded, copies) = StateFile::open_file(state_path, owner)?;
        let mut log = RecordLog::open_file(
            directory.join(LOG_FILE_NAME),
            owner.store.digest,
            Arc::clone(&statistics),
        )?;
        let mut unlogged_copies = VecDeque::new();
        if let Some(state) = loaded.as_mut()
            && is_complete(*state, log.get_position(), &copies)
        {
            unlogged_copies = select_copies(log.get_position(), copies);
            if let Err(error) = append_copies(&mut log, &mut unlogged_copies) {
                tracing::warn!(%error, "cannot append the last commit to the record log");
            }
            state.position = log.get_position();
            // With `is_latest`, the state comes from a separate file, which the backups of release 0.4.0 include.
            let is_copied = |stamp: DataStamp| {
                !stamp.matches_directory(&get_snapshot_directory(config))
                    || (state_slots::get_separate_path(state_path, owner))
                        .is_some_and(|path| stamp.precedes_file(&path))
            };
            if is_latest && !state.is_damaged && state_file.stamp.is_some_and(is_copied) {
                append_copies(&mut log, &mut unlogged_copies)
                    .and_then(|()| mark_copied_state(&mut log, state))
                    .with_path(directory)?;
            }
        }
        let state = derive_start_state(loaded, log.get_position());
        state_file.write_all_slots(state).with_path(state_path)?;
        state_slots::mark_first_region(state_path, owner.member)?;
        if unlogged_copies.is_empty() {
            state_file.remove_copies().with_path(state_path)?;
        }
        let mut records = log.get_records().clone();
        for (key, value) in unlogged_copies.iter().flat_map(|copy| &copy.changes) {
            match value {
                Some(value) => records.insert(key.clone(), value.clone()),
                None => records.remove(key),
            };
        }
        state_slots::remove_separate_file(state_path, owner)?;
        statistics
            .is_damaged
            .store(state.is_damaged, Ordering::Relaxed);

        let is_new = loaded.is_none() && log.get_position() == LogPosition::default();
        // The counter never falls, and a damaged store syncs it before it acknowledges a commit.
        // The damage flag ends with a later commit than the mark, and the store announces nothing before that.
        let is_only_marked = state.is_damaged
            && state.position == log.get_position()
            && has_only_first_mark(&records);
        let is_unwritten = (state.position == LogPosition::default() || is_only_marked)
            && (slots.iter())
                .all(|slot| slot.store == owner.store && slot.state.position <= state.position);
        let stored = StoredState {
            spool_files: Default::default(),
            is_new: if is_latest { is_new } else { is_unwritten },
            condition: if state.is_damaged {
                DiskCondition::Damaged
            } else {
                DiskCondition::Intact
            },
            incarnation: state.incarnation,
            records,
            ..StoredState::default()
        };
        let store = Self {
            is_new,
            directory: None,
            is_restored: false,
            log,
            state_file,
            sync_pool: SyncPool::new(2 * MAX_PENDING_COMMIT_COUNT).with_path(directory)?,
            state,
            sequence: 0,
            has_earlier_copies: !unlogged_copies.is_empty(),
            unlogged_copies,
            statistics,
        };
        Ok((store, stored))
    }

    /// Marks the files of `stored` as unchecked if `listing` shows that they were restored.
    pub(super) fn compare_stamp(
        &mut self,
        (listing, stored): (&SnapshotListing, &mut StoredState),
        is_final_snapshot: impl Fn(BlobName) -> bool,
    ) {
        self.directory = Some(listing.directory);
        self.is_restored = (self.state_file.stamp)
            .is_some_and(|stamp| stamp.detect_restore((listing, stored), is_final_snapshot));
        if self.is_restored {
            tracing::warn!("another program has changed the data directory: checking all files");
            (stored.records).insert(UNCHECKED_FILES_KEY.into(), Bytes::new());
        } else if listing.has_renamed_files && self.state_file.stamp.is_some() {
            // The next start must not take these renames for a restore. After an error it only checks all files.
            self.renew_stamp();
            let _ = self.state_file.write_state(self.state);
        }
    }

    /// Returns whether a party has run on this store.
    pub(super) fn is_used(&self) -> bool {
        let records = self.log.get_records();
        let is_unused = self.is_new || records.keys().eq([&BOOTSTRAP_KEY]);
        !is_unused && (self.state.is_damaged || !records.is_empty())
    }

    /// Durably applies `changes`, and declares the records complete if `is_marked_intact`.
    pub(super) fn commit_changes(
        &mut self,
        changes: RecordChanges,
        is_marked_intact: bool,
    ) -> io::Result<()> {
        let commit = self.start_commit(changes, is_marked_intact, None)?;
        self.finish_commit(commit)
    }

    /// Tests whether the volumes of both files accept writes.
    pub(super) fn probe_files(&self) -> io::Result<()> {
        self.log.probe_file()?;
        self.state_file.probe_file()
    }

    /// Returns the handles for a commit that overlaps the pending ones, or `None` if it has to wait for them.
    pub(super) fn open_sync_handles(&self) -> Option<SyncHandles> {
        let log = self.log.open_sync_handle()?;
        Some((log.into(), self.state_file.open_sync_handle().ok()?.into()))
    }

    /// Writes `changes` and starts their syncs. While another commit is pending, it needs `handles`.
    pub(super) fn start_commit(
        &mut self,
        mut changes: RecordChanges,
        is_marked_intact: bool,
        handles: Option<SyncHandles>,
    ) -> io::Result<PendingCommit> {
        if self.has_earlier_copies {
            append_copies(&mut self.log, &mut self.unlogged_copies)?;
            self.state.position = self.log.get_position();
            self.state_file.write_all_slots(self.state)?;
            self.state_file.remove_copies()?;
            self.has_earlier_copies = false;
        }
        if self.is_restored {
            changes.insert(0, (UNCHECKED_FILES_KEY.into(), Some(Bytes::new())));
        }
        self.sequence += 1;
        let position = LogPosition {
            incarnation: self.state.incarnation,
            sequence: self.sequence,
        };
        let (commit, log_file) = self.log.append_commit(position, changes)?;
        // Failing commits would overwrite all earlier copies.
        let may_copy = !(self.is_restored
            || self.state.is_damaged
            || self.statistics.health.has_commit_error());
        let state_file = may_copy.then(|| {
            self.renew_stamp();
            self.state_file.write_copy(self.state, &commit)
        });
        let start_sync = |handle: Option<Arc<File>>, file| {
            (self.sync_pool).start_sync(move || handle.unwrap_or(file).sync_data())
        };
        let (log_handle, state_handle) = handles.unzip();
        Ok(PendingCommit {
            commit,
            is_marked_intact,
            log_sync: start_sync(log_handle, log_file),
            copy_sync: (state_file.flatten()).map(|file| start_sync(state_handle, file)),
        })
    }

    /// Waits until the oldest pending commit may be acknowledged.
    pub(super) fn finish_commit(&mut self, pending: PendingCommit) -> io::Result<()> {
        let position = pending.commit.position;
        let copy_result = pending.copy_sync.map(PendingSync::wait_for_result);
        (self.log).finish_commit(pending.commit, pending.log_sync.wait_for_result())?;
        self.is_restored = false;
        self.renew_stamp();
        self.state.position = position;
        self.state.is_damaged &= !pending.is_marked_intact;
        // A copy is useless if that of a failed commit before it is missing.
        if matches!(copy_result, Some(Ok(()))) && !self.statistics.health.has_commit_error() {
            self.state_file.write_unsynced_state(self.state);
        } else {
            self.state_file.write_state(self.state)?;
        }

        let statistics = &self.statistics;
        (statistics.is_damaged).store(self.state.is_damaged, Ordering::Relaxed);
        statistics.commit_count.fetch_add(1, Ordering::Relaxed);
        let written_bytes = self.state_file.take_written_bytes();
        (statistics.written_bytes).fetch_add(written_bytes, Ordering::Relaxed);
        Ok(())
    }

    fn renew_stamp(&mut self) {
        if let Some(directory) = self.directory {
            self.state_file.stamp = Some(DataStamp {
                directory,
                committed_at: read_wall_time(),
            });
        }
    }
}

/// Returns whether a log at `log_position` has every commit that `state` counts.
fn is_complete(state: PartyState, log_position: LogPosition, copies: &[AppendedCommit]) -> bool {
    // Only a crash of the last run leaves the log ahead, by its own commits or by appended copies. Another log of
    // another incarnation is a backup, even if a wrong clock has made its incarnation greater.
    let is_of_last_run = log_position.incarnation == state.incarnation
        || copies.iter().any(|copy| copy.position == log_position);
    log_position == state.position || (log_position > state.position && is_of_last_run)
}

/// Returns the `copies` that continue a log at `position`, in their order.
fn select_copies(
    mut position: LogPosition,
    mut copies: Vec<AppendedCommit>,
) -> VecDeque<AppendedCommit> {
    // A commit that has failed has the same predecessor as the next one.
    copies.sort_by_key(|copy| (copy.previous_position, Reverse(copy.position)));
    copies.retain(|copy| {
        let is_next = copy.previous_position == position;
        if is_next {
            position = copy.position;
        }
        is_next
    });
    copies.into()
}

/// Moves `copies` to `log`, up to the first that it refuses.
fn append_copies(log: &mut RecordLog, copies: &mut VecDeque<AppendedCommit>) -> io::Result<()> {
    while let Some(copy) = copies.front() {
        log.commit_changes(copy.position, copy.changes.clone())?;
        copies.pop_front();
    }
    Ok(())
}

/// Commits the records of a copied store, and marks `state` as damaged. The commit belongs to the incarnation of
/// `state`, so that the log is still complete if the process ends before it has written the state.
fn mark_copied_state(log: &mut RecordLog, state: &mut PartyState) -> io::Result<()> {
    let position = LogPosition {
        incarnation: state.incarnation,
        sequence: log.get_position().sequence + 1,
    };
    let value = Bytes::copy_from_slice(&state.incarnation.to_le_bytes());
    let records = [(COPIED_STATE_KEY, value), (UNSYNCED_COPY_KEY, Bytes::new())];
    let changes = records.map(|(key, value)| (key.into(), Some(value)));
    log.commit_changes(position, changes.into())?;
    (state.position, state.is_damaged) = (position, true);
    Ok(())
}

/// The counter of `loaded` equals `log_position` if the log is complete.
fn derive_start_state(loaded: Option<PartyState>, log_position: LogPosition) -> PartyState {
    let previous = loaded.unwrap_or_default();
    // The clock keeps incarnations increasing when the state file is lost together with the data.
    let clock_ms = read_wall_time().as_millis();
    PartyState {
        incarnation: (previous.incarnation.max(log_position.incarnation) + 1).max(clock_ms as u64),
        position: previous.position.max(log_position),
        is_damaged: previous.is_damaged || loaded.is_none() || previous.position != log_position,
    }
}
