//! A thread pool that runs the task with the lowest priority value first.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

type Task = Box<dyn FnOnce() + Send>;

/// Runs tasks in order of priority, and in order of submission within one priority.
///
/// Dropping the pool discards the queued tasks and does not wait for the running ones.
pub(crate) struct PriorityPool {
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    queue_changed: Condvar,
}

#[derive(Default)]
struct Queue {
    tasks: BTreeMap<(u64, u64), Task>,
    submitted_count: u64,
    is_closed: bool,
}

impl PriorityPool {
    /// Starts `thread_count` threads called `name`.
    pub(crate) fn new(name: &str, thread_count: usize) -> io::Result<Self> {
        let pool = Self {
            shared: Arc::default(),
        };
        for _ in 0..thread_count {
            let shared = Arc::clone(&pool.shared);
            std::thread::Builder::new()
                .name(name.to_owned())
                .spawn(move || {
                    while let Some(task) = shared.take_task() {
                        task();
                    }
                })?;
        }
        Ok(pool)
    }

    /// Queues `task`.
    pub(crate) fn spawn_task(&self, priority: u64, task: impl FnOnce() + Send + 'static) {
        let mut queue = self.shared.queue.lock();
        queue.submitted_count += 1;
        let key = (priority, queue.submitted_count);
        queue.tasks.insert(key, Box::new(task));
        drop(queue);
        self.shared.queue_changed.notify_one();
    }
}

impl Shared {
    fn take_task(&self) -> Option<Task> {
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            if let Some((_, task)) = queue.tasks.pop_first() {
                return Some(task);
            }
            self.queue_changed.wait(&mut queue);
        }
        None
    }
}

impl Drop for PriorityPool {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closed = true;
        self.shared.queue_changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn tasks_run_by_priority_then_by_submission() {
        let pool = PriorityPool::new("test", 1).unwrap();
        let (release_sender, release_receiver) = mpsc::channel();
        pool.spawn_task(0, move || release_receiver.recv().unwrap());
        let (sender, receiver) = mpsc::channel();
        for (index, priority) in [5, 2, 5, 1].into_iter().enumerate() {
            let sender = sender.clone();
            pool.spawn_task(priority, move || sender.send(index).unwrap());
        }
        release_sender.send(()).unwrap();
        assert_eq!(receiver.iter().take(4).collect::<Vec<_>>(), [3, 1, 0, 2]);
    }
}
