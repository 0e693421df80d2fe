//! Schedules blob operations: in order for one name, concurrently for different names.
//!
//! Reads, checkpoint writes and content writes have threads of their own, so none waits for another.
//! A write stages its file at once, and only its rename waits for the earlier operations on the name.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_component::storage::{BlobName, WriteError, WriteId};

use super::blob_files::{BlobFiles, MAX_WRITE_COUNT, StagedBlob};
use super::segments::{CommitQueue, Location, MAX_SEGMENT_BLOB_BYTES, QueuedWrite};
use super::{EventSink, StorageEvent};
use crate::pool::PriorityPool;

const READ_THREAD_COUNT: usize = 2;
/// A write is refused while this much data of its kind waits for the disk.
const MAX_QUEUED_BYTES: usize = 2 << 30;
/// Each probe repeats this many failed deletions.
const MAX_REPEATED_DELETION_COUNT: usize = 256;

/// An operation on one blob.
pub(super) enum BlobOperation {
    /// The write with this sequence number, until its file is staged.
    Stage(u64),
    Publish(WriteId, StagedWrite),
    Read,
    Delete,
    RepeatDeletion,
}

/// The outcome of a write, which has yet to take effect.
pub(super) enum StagedWrite {
    OwnFile(Result<StagedBlob, WriteError>),
    Segment(Result<Location, WriteError>),
}

/// The queued operations and their threads.
pub(super) struct BlobQueue {
    files: BlobFiles,
    sink: EventSink,
    /// Has an entry for each name with an unfinished operation.
    queues: Mutex<BTreeMap<BlobName, NameQueue>>,
    write_count: AtomicU64,
    inputs: CommitQueue,
    /// The failed deletion after which the next probe continues.
    last_repeated_deletion: Mutex<Option<BlobName>>,
    readers: PriorityPool,
    content_writers: Writers,
    checkpoint_writers: Writers,
}

#[derive(Default)]
struct NameQueue {
    operations: VecDeque<BlobOperation>,
    /// Whether an operation before those is in progress.
    is_running: bool,
}

impl NameQueue {
    fn finish_operation(&mut self) {
        self.is_running = false;
    }
}

struct Writers {
    pool: PriorityPool,
    queued_bytes: AtomicUsize,
}

impl BlobQueue {
    /// Starts the threads.
    pub(super) fn start_threads(files: BlobFiles, sink: EventSink) -> io::Result<Arc<Self>> {
        files.probe_directory();
        let start_writers = |name| {
            PriorityPool::new(name, MAX_WRITE_COUNT).map(|pool| Writers {
                pool,
                queued_bytes: AtomicUsize::new(0),
            })
        };
        Ok(Arc::new(Self {
            files,
            sink,
            queues: Mutex::default(),
            write_count: AtomicU64::new(0),
            inputs: CommitQueue::default(),
            last_repeated_deletion: Mutex::default(),
            readers: PriorityPool::new("blob-read", READ_THREAD_COUNT)?,
            content_writers: start_writers("blob-content")?,
            checkpoint_writers: start_writers("blob-checkpoint")?,
        }))
    }

    /// Runs `operation` after the earlier operations on `name`.
    pub(super) fn submit_operation(self: &Arc<Self>, name: BlobName, operation: BlobOperation) {
        self.update_queue(name, |queue| queue.operations.push_back(operation));
    }

    /// Deletes a blob after the earlier operations on `name`.
    pub(super) fn submit_deletion(self: &Arc<Self>, name: BlobName) {
        self.files.record_queued_deletion(name);
        self.submit_operation(name, BlobOperation::Delete);
    }

    /// Writes a blob, which takes effect after the earlier operations on `name`.
    pub(super) fn submit_write(
        self: &Arc<Self>,
        id: WriteId,
        name: BlobName,
        data: Bytes,
        priority: u8,
    ) {
        let Some(sequence) = self.queue_write(id, name, data.len()) else {
            return;
        };
        let this = Arc::clone(self);
        // Deletions go first, because they free the space that writes may need.
        (self.get_writers(name).pool).spawn_task(1 + u64::from(priority), move || {
            let staged = StagedWrite::OwnFile(this.files.stage_blob(name, sequence, &data));
            this.finish_staging(
                name,
                sequence,
                data.len(),
                BlobOperation::Publish(id, staged),
            );
        });
    }

    /// Like [`Self::submit_write`], but a small content blob goes into a segment.
    pub(super) fn submit_input(
        self: &Arc<Self>,
        id: WriteId,
        name: BlobName,
        data: Bytes,
        priority: u8,
    ) {
        let (BlobName::Content(digest), 1..=MAX_SEGMENT_BLOB_BYTES) = (name, data.len()) else {
            return self.submit_write(id, name, data, priority);
        };
        if let Some(sequence) = self.queue_write(id, name, data.len()) {
            let write = QueuedWrite {
                id,
                sequence,
                digest,
                data,
            };
            if self.inputs.push_write(priority, write) {
                self.spawn_commit();
            }
        }
    }

    fn spawn_commit(self: &Arc<Self>) {
        let this = Arc::clone(self);
        self.content_writers.pool.spawn_task(1, move || {
            let (writes, has_further_writes) = this.inputs.start_commit();
            if has_further_writes {
                this.spawn_commit();
            }
            let outcomes = this.files.stage_inputs(&writes);
            this.inputs.end_commit();
            for (write, outcome) in writes.into_iter().zip(outcomes) {
                let operation = BlobOperation::Publish(write.id, StagedWrite::Segment(outcome));
                let name = BlobName::Content(write.digest);
                this.finish_staging(name, write.sequence, write.data.len(), operation);
            }
        });
    }

    /// Returns the sequence number of a new write, or refuses it.
    fn queue_write(
        self: &Arc<Self>,
        id: WriteId,
        name: BlobName,
        size_bytes: usize,
    ) -> Option<u64> {
        let queued_bytes = &self.get_writers(name).queued_bytes;
        if queued_bytes.load(Ordering::Relaxed) > MAX_QUEUED_BYTES {
            let cause = format!("more than {MAX_QUEUED_BYTES} bytes wait for the disk");
            (self.sink)(StorageEvent::Written(id, Err(WriteError::Failed(cause))));
            return None;
        }
        queued_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let sequence = self.write_count.fetch_add(1, Ordering::Relaxed);
        self.submit_operation(name, BlobOperation::Stage(sequence));
        Some(sequence)
    }

    /// Replaces the write `sequence` in the queue of `name` with `publication`.
    fn finish_staging(
        self: &Arc<Self>,
        name: BlobName,
        sequence: u64,
        size_bytes: usize,
        publication: BlobOperation,
    ) {
        (self.get_writers(name).queued_bytes).fetch_sub(size_bytes, Ordering::Relaxed);
        self.update_queue(name, |queue| {
            let operation = (queue.operations.iter_mut())
                .find(|other| matches!(other, BlobOperation::Stage(other) if *other == sequence));
            *operation.expect("the write is queued") = publication;
        });
    }

    /// Tests in the background whether a blob could be written, and repeats failed deletions.
    pub(super) fn start_probe(self: &Arc<Self>) {
        let queue = Arc::clone(self);
        (self.content_writers.pool).spawn_task(0, move || {
            queue.repeat_deletions();
            queue.files.probe_segments();
            queue.files.probe_directory()
        });
    }

    fn repeat_deletions(self: &Arc<Self>) {
        let mut previous = self.last_repeated_deletion.lock();
        let names = (self.files).list_failed_deletions(*previous, MAX_REPEATED_DELETION_COUNT);
        *previous = names.get(MAX_REPEATED_DELETION_COUNT - 1).copied();
        for name in names {
            self.update_queue(name, |queue| {
                if !queue.is_running && queue.operations.is_empty() {
                    queue.operations.push_back(BlobOperation::RepeatDeletion);
                }
            });
        }
    }

    /// Applies `change` to the queue of `name`, and starts its first operation if that has become possible.
    fn update_queue(self: &Arc<Self>, name: BlobName, change: impl FnOnce(&mut NameQueue)) {
        let mut next_operation = self.take_operation(name, change);
        // Only a storage thread can find a staged write at the head of a queue.
        while let Some(operation @ BlobOperation::Publish(..)) = next_operation {
            self.run_operation(name, operation);
            next_operation = self.take_operation(name, NameQueue::finish_operation);
        }
        if let Some(operation) = next_operation {
            let pool = match operation {
                BlobOperation::Read => &self.readers,
                _ => &self.get_writers(name).pool,
            };
            let this = Arc::clone(self);
            pool.spawn_task(0, move || {
                this.run_operation(name, operation);
                this.update_queue(name, NameQueue::finish_operation);
            });
        }
    }

    /// Applies `change` to the queue of `name`, and returns the operation that the caller has to run.
    fn take_operation(
        &self,
        name: BlobName,
        change: impl FnOnce(&mut NameQueue),
    ) -> Option<BlobOperation> {
        let mut queues = self.queues.lock();
        let queue = queues.entry(name).or_default();
        change(queue);
        let operation = (queue.operations)
            .pop_front_if(|first| !queue.is_running && !matches!(first, BlobOperation::Stage(_)));
        queue.is_running |= operation.is_some();
        if !queue.is_running && queue.operations.is_empty() {
            queues.remove(&name);
        }
        operation
    }

    fn run_operation(&self, name: BlobName, operation: BlobOperation) {
        match operation {
            BlobOperation::Stage(_) => unreachable!("a write stays queued until it is staged"),
            BlobOperation::Publish(id, staged) => {
                let result = match staged {
                    StagedWrite::OwnFile(staged) => self.files.publish_blob(name, staged),
                    StagedWrite::Segment(location) => {
                        location.map(|location| self.files.publish_input(name, location))
                    }
                };
                (self.sink)(StorageEvent::Written(id, result))
            }
            BlobOperation::Read => {
                (self.sink)(StorageEvent::Read(name, self.files.read_blob(name)))
            }
            BlobOperation::Delete => self.files.run_queued_deletion(name),
            BlobOperation::RepeatDeletion => self.files.repeat_deletion(name),
        }
    }

    fn get_writers(&self, name: BlobName) -> &Writers {
        match name {
            BlobName::Content(_) | BlobName::Result(_) => &self.content_writers,
            BlobName::Checkpoint(_) => &self.checkpoint_writers,
        }
    }
}
