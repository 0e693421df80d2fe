//! Syncs files on other threads, so that the syncs of one write overlap (`journal/slow-disks.md`).

use std::io;
use std::time::Duration;

use flume::Receiver;

use crate::pool::PriorityPool;

/// Threads that wait for the disk.
pub(super) struct SyncPool(PriorityPool);

/// A sync in progress.
pub(super) struct PendingSync {
    receiver: Receiver<io::Result<()>>,
    result: Option<io::Result<()>>,
}

impl SyncPool {
    /// Creates a pool for up to `max_sync_count` concurrent syncs.
    pub(super) fn new(max_sync_count: usize) -> io::Result<Self> {
        PriorityPool::new("sync", max_sync_count).map(Self)
    }

    /// Starts `sync`.
    pub(super) fn start_sync(
        &self,
        sync: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> PendingSync {
        let (sender, receiver) = flume::bounded(1);
        self.0.spawn_task(0, move || drop(sender.send(sync())));
        PendingSync {
            receiver,
            result: None,
        }
    }
}

impl PendingSync {
    /// Returns whether the sync has ended, after waiting for at most `timeout`.
    pub(super) fn wait_for_end(&mut self, timeout: Duration) -> bool {
        self.result = (self.result.take()).or_else(|| self.receiver.recv_timeout(timeout).ok());
        self.result.is_some()
    }

    /// Waits for the result.
    pub(super) fn wait_for_result(self) -> io::Result<()> {
        (self.result).unwrap_or_else(|| self.receiver.recv().map_err(io::Error::other)?)
    }
}
