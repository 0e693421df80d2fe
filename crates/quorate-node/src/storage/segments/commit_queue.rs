//! Groups the writes to segments into commits.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use quorate_component::storage::WriteId;
use quorate_types::ids::Digest;

/// A larger blob has its own file, which costs little beside its data.
pub(in crate::storage) const MAX_SEGMENT_BLOB_BYTES: usize = 4 << 20;
/// A commit takes no further blob at this size, so that the priorities apply on a slow disk.
const MAX_COMMIT_BYTES: usize = 4 << 20;
const MAX_COMMIT_BLOB_COUNT: usize = 128;
/// A commit starts this long after the previous one, and as much later for each that is still running.
/// On a slow disk the commits then overlap, and a write waits for about one sync.
const COMMIT_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RUNNING_COUNT: u32 = 8;

/// A write that waits for its commit.
pub(in crate::storage) struct QueuedWrite {
    pub id: WriteId,
    /// Orders all writes of the store.
    pub sequence: u64,
    pub digest: Digest,
    pub data: Bytes,
}

#[derive(Default)]
struct QueueState {
    /// By priority and sequence.
    writes: BTreeMap<(u8, u64), QueuedWrite>,
    /// Whether a task is about to take writes.
    has_task: bool,
    running_count: u32,
    started_at: Option<Instant>,
}

/// The writes that no commit has taken.
#[derive(Default)]
pub(in crate::storage) struct CommitQueue {
    state: Mutex<QueueState>,
    commit_ended: Condvar,
}

impl CommitQueue {
    /// Queues `write`, and returns whether the caller has to start a task that calls [`Self::start_commit`].
    pub(in crate::storage) fn push_write(&self, priority: u8, write: QueuedWrite) -> bool {
        let mut state = self.state.lock();
        state.writes.insert((priority, write.sequence), write);
        !std::mem::replace(&mut state.has_task, true)
    }

    /// Blocks until the next commit is due. Returns its writes, and whether the caller has to start a further task.
    pub(in crate::storage) fn start_commit(&self) -> (Vec<QueuedWrite>, bool) {
        let mut state = self.state.lock();
        while let Some(started_at) = state.started_at {
            let due_at = started_at + COMMIT_INTERVAL * (1 + state.running_count);
            if state.running_count >= MAX_RUNNING_COUNT {
                self.commit_ended.wait(&mut state);
            } else if self.commit_ended.wait_until(&mut state, due_at).timed_out() {
                break;
            }
        }
        let (mut writes, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < MAX_COMMIT_BYTES
            && writes.len() < MAX_COMMIT_BLOB_COUNT
            && let Some((_, write)) = state.writes.pop_first()
        {
            size_bytes += write.data.len();
            writes.push(write);
        }
        state.has_task = !state.writes.is_empty();
        state.running_count += 1;
        // A full commit gains nothing by waiting.
        let is_backlogged = state.has_task && state.running_count < MAX_RUNNING_COUNT / 2;
        state.started_at = (!is_backlogged).then(Instant::now);
        (writes, state.has_task)
    }

    /// Ends a commit of [`Self::start_commit`].
    pub(in crate::storage) fn end_commit(&self) {
        self.state.lock().running_count -= 1;
        self.commit_ended.notify_one();
    }
}
