//! A thread pool that runs the task with the lowest priority value first.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use quorate_component::action::LONG_TASK_PRIORITY;

type Task = Box<dyn FnOnce() + Send>;

/// Runs the tasks with [`LONG_TASK_PRIORITY`] on additional threads. A pool cannot preempt a task, so
/// each layer of a job could otherwise wait for one of them.
pub(crate) struct ComputePool {
    short_tasks: PriorityPool,
    long_tasks: PriorityPool,
}

impl ComputePool {
    /// Creates a pool of up to `thread_count` threads for short tasks, and as many for long ones.
    pub(crate) fn new(thread_count: usize) -> io::Result<Self> {
        Ok(Self {
            short_tasks: PriorityPool::new("compute", thread_count)?,
            long_tasks: PriorityPool::new("compute-long", thread_count)?,
        })
    }

    /// Queues `task`.
    pub(crate) fn spawn_task(&self, priority: u64, task: impl FnOnce() + Send + 'static) {
        match priority {
            LONG_TASK_PRIORITY => self.long_tasks.spawn_task(priority, task),
            _ => self.short_tasks.spawn_task(priority, task),
        }
    }
}

/// Runs tasks in order of priority, and in order of submission within one priority.
///
/// A task wakes the idle thread with the lowest index. A light load therefore stays on a few
/// threads, whose caches and allocator heaps are warm (`journal/cpu.md`). The others start on demand.
///
/// Dropping the pool discards the queued tasks and does not wait for the running ones.
pub(crate) struct PriorityPool {
    name: String,
    state: Arc<PoolState>,
}

struct PoolState {
    queue: Mutex<Queue>,
    /// One for each thread.
    wakers: Vec<Condvar>,
}

#[derive(Default)]
struct Queue {
    tasks: BTreeMap<(u64, u64), Task>,
    idle_threads: BTreeSet<usize>,
    started_thread_count: usize,
    submitted_count: u64,
    is_closed: bool,
}

impl PriorityPool {
    /// Creates a pool of up to `thread_count` threads called `name`.
    pub(crate) fn new(name: &str, thread_count: usize) -> io::Result<Self> {
        let wakers = (0..thread_count).map(|_| Condvar::new()).collect();
        let pool = Self {
            name: name.to_owned(),
            state: Arc::new(PoolState {
                queue: Mutex::default(),
                wakers,
            }),
        };
        pool.start_thread(&mut pool.state.queue.lock())?;
        Ok(pool)
    }

    fn start_thread(&self, queue: &mut Queue) -> io::Result<()> {
        let (state, thread_index) = (Arc::clone(&self.state), queue.started_thread_count);
        let builder = std::thread::Builder::new().name(self.name.clone());
        builder.spawn(move || {
            while let Some(task) = state.take_task(thread_index) {
                task();
            }
        })?;
        queue.started_thread_count += 1;
        Ok(())
    }

    /// Queues `task`.
    pub(crate) fn spawn_task(&self, priority: u64, task: impl FnOnce() + Send + 'static) {
        let mut queue = self.state.queue.lock();
        queue.submitted_count += 1;
        let key = (priority, queue.submitted_count);
        queue.tasks.insert(key, Box::new(task));
        let idle_thread = queue.idle_threads.pop_first();
        if idle_thread.is_none()
            && queue.started_thread_count < self.state.wakers.len()
            && let Err(error) = self.start_thread(&mut queue)
        {
            tracing::debug!(%error, pool = self.name, "cannot start a further thread");
        }
        drop(queue);
        if let Some(thread_index) = idle_thread {
            self.state.wakers[thread_index].notify_one();
        }
    }
}

impl PoolState {
    fn take_task(&self, thread_index: usize) -> Option<Task> {
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            if let Some((_, task)) = queue.tasks.pop_first() {
                return Some(task);
            }
            queue.idle_threads.insert(thread_index);
            self.wakers[thread_index].wait(&mut queue);
        }
        None
    }
}

impl Drop for PriorityPool {
    fn drop(&mut self) {
        self.state.queue.lock().is_closed = true;
        for waker in &self.state.wakers {
            waker.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn long_tasks_leave_the_thread_of_short_tasks_free() {
        let pool = ComputePool::new(1).unwrap();
        let [long_thread, short_thread] = [LONG_TASK_PRIORITY, 0].map(|priority| {
            let (sender, receiver) = mpsc::channel();
            pool.spawn_task(priority, move || {
                sender.send(std::thread::current().id()).unwrap()
            });
            receiver.recv().unwrap()
        });
        assert_ne!(long_thread, short_thread);
    }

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
