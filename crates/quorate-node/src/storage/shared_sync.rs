//! Lets concurrent writes share the sync of their directory (`journal/burst-profile.md`).

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use super::sync_pool::SyncPool;

/// Runs one sync for all requests that precede its start.
pub(super) struct SharedSync {
    sync: Box<dyn Fn() -> io::Result<()> + Send + Sync>,
    /// A sync waits at most this long for the earlier ones, so those of a slow disk overlap.
    max_delay: Duration,
    state: Mutex<State>,
    sync_ended: Condvar,
}

#[derive(Default)]
struct State {
    /// The result of the sync that is requested and has not started.
    next_result: Option<Arc<OnceLock<io::Result<()>>>>,
    running_count: usize,
}

/// A request for a sync.
pub(super) struct SyncRequest(Arc<OnceLock<io::Result<()>>>);

impl SharedSync {
    pub(super) fn new(
        max_delay: Duration,
        sync: impl Fn() -> io::Result<()> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            sync: Box::new(sync),
            max_delay,
            state: Mutex::default(),
            sync_ended: Condvar::new(),
        })
    }

    /// Requests a sync that starts after this call, on a thread of `pool`.
    pub(super) fn request_sync(self: &Arc<Self>, pool: &SyncPool) -> SyncRequest {
        let mut state = self.state.lock();
        let result = state.next_result.get_or_insert_with(|| {
            let (this, result) = (Arc::clone(self), Arc::new(OnceLock::new()));
            let task_result = Arc::clone(&result);
            pool.spawn_task(move || drop(task_result.set(this.run_next_sync())));
            result
        });
        SyncRequest(Arc::clone(result))
    }

    fn run_next_sync(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        let is_busy = |state: &mut State| state.running_count > 0;
        (self.sync_ended).wait_while_for(&mut state, is_busy, self.max_delay);
        state.next_result = None;
        state.running_count += 1;
        drop(state);
        let result = (self.sync)();
        self.state.lock().running_count -= 1;
        self.sync_ended.notify_one();
        result
    }
}

impl SyncRequest {
    /// Waits for the result, which all requests of the sync get.
    pub(super) fn wait_for_result(self) -> io::Result<()> {
        let copy_error = |error: &io::Error| io::Error::new(error.kind(), error.to_string());
        self.0.wait().as_ref().copied().map_err(copy_error)
    }
}

#[cfg(test)]
mod tests {
    use flume::{Receiver, Sender};

    use super::*;

    /// Returns a sync that sends, at each start, the channel from which it takes its result.
    fn create_sync(max_delay: Duration) -> (Arc<SharedSync>, Receiver<Sender<io::Result<()>>>) {
        let (start_sender, starts) = flume::unbounded();
        let sync = SharedSync::new(max_delay, move || {
            let (sender, receiver) = flume::bounded(1);
            start_sender.send(sender).unwrap();
            receiver.recv().unwrap()
        });
        (sync, starts)
    }

    #[test]
    fn requests_during_a_sync_share_the_next_one_and_its_error() {
        let (pool, (sync, starts)) = (
            SyncPool::new(4).unwrap(),
            create_sync(Duration::from_secs(3600)),
        );
        let first_request = sync.request_sync(&pool);
        let first_sync = starts.recv().unwrap();
        let later_requests = [(); 3].map(|()| sync.request_sync(&pool));
        first_sync.send(Ok(())).unwrap();
        first_request.wait_for_result().unwrap();

        let error = io::ErrorKind::StorageFull;
        starts.recv().unwrap().send(Err(error.into())).unwrap();
        for request in later_requests {
            assert_eq!(request.wait_for_result().unwrap_err().kind(), error);
        }
        assert!(starts.is_empty());
    }

    #[test]
    fn a_request_does_not_wait_for_the_end_of_a_slow_sync() {
        let (pool, (sync, starts)) = (
            SyncPool::new(4).unwrap(),
            create_sync(Duration::from_millis(1)),
        );
        let [first, second] = [(); 2].map(|()| (sync.request_sync(&pool), starts.recv().unwrap()));
        for (request, result_sender) in [second, first] {
            result_sender.send(Ok(())).unwrap();
            request.wait_for_result().unwrap();
        }
    }
}
