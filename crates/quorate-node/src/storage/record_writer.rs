//! The thread that commits record writes in groups.
//!
//! A group waits for the commit before it, unless that is slow. Commits then overlap, and are
//! acknowledged in order.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Duration;

use flume::{Receiver, RecvTimeoutError, Sender};
use quorate_component::storage::WriteId;
use quorate_types::time::TICK_INTERVAL;

use super::error::to_write_error;
use super::health::DiskOperation;
use super::record_store::{LOG_FILE_NAME, PendingCommit, RecordStore, SyncHandles};
use super::state_file::MAX_PENDING_COMMIT_COUNT;
use super::{EventSink, RecordChanges, StorageEvent, StorageStatistics};

/// Submitting blocks while this many commands wait for the disk.
const MAX_QUEUED_COMMAND_COUNT: usize = 16_384;
/// Without a command for this long, a probe shows whether the disk has begun to hang or to fail.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// A request to the writer thread.
pub(super) enum RecordCommand {
    Write(WriteId, RecordChanges),
    MarkIntact,
}

/// The thread that owns the [`RecordStore`]. Dropping it completes the queued commands.
pub(super) struct RecordWriter {
    running: Option<(Sender<RecordCommand>, JoinHandle<()>)>,
}

struct WriterState<'a> {
    store: RecordStore,
    commands: Receiver<RecordCommand>,
    sink: EventSink,
    statistics: &'a StorageStatistics,
    /// The commits in progress, oldest first.
    groups: VecDeque<Group<'a>>,
    /// It stays set, so that every later commit repeats it if one fails.
    is_marked_intact: bool,
    last_commit_duration: Duration,
}

struct Group<'a> {
    ids: Vec<WriteId>,
    commit: io::Result<PendingCommit>,
    operation: DiskOperation<'a>,
}

impl RecordWriter {
    /// Starts the thread.
    pub(super) fn start_thread(
        store: RecordStore,
        statistics: Arc<StorageStatistics>,
        sink: EventSink,
    ) -> io::Result<Self> {
        let (sender, commands) = flume::bounded(MAX_QUEUED_COMMAND_COUNT);
        let run_commands = move || {
            let state = WriterState {
                store,
                commands,
                sink,
                statistics: &statistics,
                groups: VecDeque::new(),
                is_marked_intact: false,
                last_commit_duration: Duration::ZERO,
            };
            state.run_commands()
        };
        let builder = std::thread::Builder::new().name("records".to_owned());
        Ok(Self {
            running: Some((sender, builder.spawn(run_commands)?)),
        })
    }

    /// Queues `command` for the next group commit.
    pub(super) fn submit_command(&self, command: RecordCommand) {
        if let Some((sender, _)) = &self.running {
            sender
                .send(command)
                .expect("the writer thread runs until the sender is dropped");
        }
    }
}

impl Drop for RecordWriter {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.running.take() {
            drop(sender);
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
    }
}

impl WriterState<'_> {
    fn run_commands(mut self) {
        loop {
            let first = match self.commands.recv_timeout(IDLE_PROBE_INTERVAL) {
                Ok(command) => Some(command),
                Err(RecvTimeoutError::Timeout) if self.probe_files() => continue,
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            self.start_group(first, None);
            while !self.groups.is_empty() {
                self.advance_groups();
            }
            let _operation = self.statistics.health.start_operation();
            if let Err(error) = self.store.log.compact_if_needed() {
                tracing::warn!(%error, "record log compaction failed");
            }
        }
    }

    /// Returns whether the disk is known to accept writes. After an error, only a commit shows that.
    fn probe_files(&self) -> bool {
        let _operation = self.statistics.health.start_operation();
        self.detect_replaced_log();
        !self.statistics.health.has_commit_error() && self.store.probe_files().is_ok()
    }

    fn detect_replaced_log(&self) {
        if self.store.log.is_replaced() {
            let change = format!("replaced, changed or deleted `{LOG_FILE_NAME}`");
            self.statistics.health.record_foreign_change(&change);
        }
    }

    /// Finishes the oldest commit, or starts a further one if that is slow.
    fn advance_groups(&mut self) {
        let interval =
            (self.last_commit_duration / MAX_PENDING_COMMIT_COUNT as u32).max(TICK_INTERVAL);
        let has_ended = |group: &mut Group| {
            (group.commit.iter_mut()).all(|commit| commit.wait_for_syncs(interval))
        };
        if let Some(group) = self.groups.pop_front_if(has_ended) {
            self.finish_group(group);
        } else if self.groups.len() < MAX_PENDING_COMMIT_COUNT
            && !self.commands.is_empty()
            && let Some(handles) = self.store.open_sync_handles()
        {
            self.start_group(None, Some(handles));
        }
    }

    fn start_group(&mut self, first: Option<RecordCommand>, handles: Option<SyncHandles>) {
        let operation = self.statistics.health.start_operation();
        self.detect_replaced_log();
        let (mut ids, mut changes) = (Vec::new(), Vec::new());
        let queued_commands = self.commands.try_iter().take(self.commands.len());
        for command in first.into_iter().chain(queued_commands) {
            match command {
                RecordCommand::Write(id, command_changes) => {
                    ids.push(id);
                    changes.extend(command_changes);
                }
                RecordCommand::MarkIntact => self.is_marked_intact = true,
            }
        }
        let commit = (self.store).start_commit(changes, self.is_marked_intact, handles);
        self.groups.push_back(Group {
            ids,
            commit,
            operation,
        });
    }

    fn finish_group(&mut self, group: Group) {
        let write_count = group.ids.len();
        let result = (group.commit)
            .and_then(|commit| self.store.finish_commit(commit))
            .map_err(|error| {
                tracing::warn!(%error, write_count, "record commit failed");
                (self.statistics.failed_write_count)
                    .fetch_add(write_count as u64, Ordering::Relaxed);
                to_write_error(&error)
            });
        self.last_commit_duration = group.operation.get_duration();
        self.statistics.health.record_commit(&result);
        for id in group.ids {
            (self.sink)(StorageEvent::Written(id, result.clone()));
        }
    }
}
