//! Gives the processes of one user a limited number of turns, in the order of their jobs.
//!
//! A turn is the lock of a numbered file. A waiting process locks a *ticket*, a file that is named after its position, and
//! sleeps on the lock of the ticket before it. So only the first one polls, and the wait costs the host nothing.

use std::fs::{File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use quorate_api::job_id::{JobId, NAME_RANK_COUNT};
use tempfile::NamedTempFile;

use crate::host::disk_cache::create_private_directory;

/// A process passes only those that have arrived in the same period, so none waits for good.
const ARRIVAL_PERIOD: Duration = Duration::from_secs(60);
/// The period in which a process behind the first one checks whether the queue moves.
const QUEUED_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// After this time without a change of the queue, its first process may be frozen.
const MIN_STALL: Duration = Duration::from_secs(5);
/// The processes that have the turns may be frozen, so stalls of this total length add one turn.
const EXTRA_TURN_INTERVAL: Duration = Duration::from_secs(15);

/// Returns the position of a process that arrives now with an input for `job`.
pub(super) fn compute_position(job: &JobId) -> u64 {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    time.as_secs() / ARRIVAL_PERIOD.as_secs() * NAME_RANK_COUNT + job.compute_name_rank()
}

/// Lasts until it is dropped.
#[derive(Default)]
pub(super) struct Turn {
    lock: Option<File>,
    pub index: usize,
    pub has_waited: bool,
}

impl Drop for Turn {
    fn drop(&mut self) {
        // A forked process shares the lock, so closing the file would not release it.
        let _ = self.lock.as_ref().map(File::unlock);
    }
}

struct Ticket(NamedTempFile);

impl Drop for Ticket {
    fn drop(&mut self) {
        let _ = self.0.as_file().unlock();
    }
}

/// The files of one queue. Without them, nothing is limited.
pub(super) struct TurnQueue {
    pub directory: PathBuf,
    /// The period in which the first waiting process tries the turns.
    pub poll_interval: Duration,
}

impl TurnQueue {
    /// Blocks until the process at `position` has a turn, but at most for `max_wait` and until it `is_cancelled`.
    pub(super) fn wait_for_turn(
        &self,
        position: u64,
        count_turns: impl Fn() -> usize,
        max_wait: Duration,
        is_cancelled: impl Fn() -> bool,
    ) -> Turn {
        let started_at = Instant::now();
        let get_remaining_time = || match is_cancelled() {
            true => Duration::ZERO,
            false => max_wait.saturating_sub(started_at.elapsed()),
        };
        (self.join_queue(position, count_turns, get_remaining_time)).unwrap_or_else(|error| {
            tracing::debug!(directory = ?self.directory, %error, "cannot wait for a turn");
            Turn::default()
        })
    }

    fn join_queue(
        &self,
        position: u64,
        count_turns: impl Fn() -> usize,
        get_remaining_time: impl Fn() -> Duration,
    ) -> io::Result<Turn> {
        let directory = self.directory.with_extension("queue");
        create_private_directory(&self.directory)?;
        create_private_directory(&directory)?;
        let prefix = format!("{position:016x}");
        let create_ticket = || {
            tempfile::Builder::new()
                .prefix(&prefix)
                .tempfile_in(&directory)
        };
        let mut ticket: Option<Ticket> = None;
        let (mut stalls, mut has_waited, mut release) = (Stalls::default(), false, None);
        while !get_remaining_time().is_zero() {
            let own_path = (ticket.as_ref())
                .map_or(directory.join(format!("{prefix}~")), |ticket| {
                    ticket.0.path().to_owned()
                });
            let is_stalled = stalls.observe_queue(&directory)?;
            let mut predecessors = Vec::new();
            if release.is_none() || is_stalled {
                let paths = directory.read_dir()?.flatten().map(|entry| entry.path());
                predecessors.extend(paths.filter(|path| *path < own_path));
                if (predecessors.is_empty() || is_stalled)
                    && let Some(mut turn) = self.take_turn(position, count_turns(), stalls.total)?
                {
                    // They have left a turn unused. Without their tickets, no further process waits for them.
                    (predecessors.iter()).for_each(|path| drop(std::fs::remove_file(path)));
                    turn.has_waited = has_waited;
                    return Ok(turn);
                }
            }
            // A successor may have taken the ticket for that of a dead or frozen process.
            if ticket.is_none() || !own_path.exists() {
                let file = create_ticket()?;
                file.as_file().lock()?;
                ticket = Some(Ticket(file));
                continue;
            }
            has_waited = true;
            if release.is_none() {
                release = (predecessors.into_iter().max().map(watch_ticket)).transpose()?;
            }
            let timeout = QUEUED_POLL_INTERVAL.min(get_remaining_time());
            match release
                .as_ref()
                .map(|release| release.recv_timeout(timeout))
            {
                None => std::thread::sleep(self.poll_interval.min(timeout)),
                Some(Err(mpsc::RecvTimeoutError::Timeout)) => {}
                Some(result) => {
                    release = result.map_err(io::Error::other).flatten().map(|()| None)?
                }
            }
        }
        Ok(Turn::default())
    }

    /// Takes the first free turn. Processes at later positions count only toward twice the limit, because the parties
    /// serve them after this one's job.
    fn take_turn(
        &self,
        position: u64,
        turn_count: usize,
        stall: Duration,
    ) -> io::Result<Option<Turn>> {
        let extra_count = stall.div_duration_f32(EXTRA_TURN_INTERVAL) as usize;
        let mut earlier_count = 0;
        for index in 0..2 * turn_count + extra_count {
            if earlier_count >= turn_count + extra_count {
                break;
            }
            let path = self.directory.join(format!("{index}.lock"));
            let mut file = (File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false))
            .open(path)?;
            match file.try_lock() {
                Ok(()) => {
                    // On a full disk, the holder counts as an earlier one.
                    let _ = file.write_all_at(&position.to_be_bytes(), 0);
                    let (lock, has_waited) = (Some(file), false);
                    return Ok(Some(Turn {
                        lock,
                        index,
                        has_waited,
                    }));
                }
                Err(TryLockError::WouldBlock) => {
                    let mut bytes = [0; 8];
                    let is_later =
                        file.read_exact(&mut bytes).is_ok() && u64::from_be_bytes(bytes) > position;
                    earlier_count += usize::from(!is_later);
                }
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
        Ok(None)
    }
}

/// Returns a channel that gets a message once the ticket at `path` is released and removed.
fn watch_ticket(path: PathBuf) -> io::Result<mpsc::Receiver<io::Result<()>>> {
    let (sender, receiver) = mpsc::channel();
    let wait_for_release = move || {
        let result = File::open(&path).and_then(|file| file.lock_shared());
        sender.send(match result.and_then(|()| std::fs::remove_file(&path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        })
    };
    std::thread::Builder::new().spawn(wait_for_release)?;
    Ok(receiver)
}

/// The periods in which a queue has not changed. A queue that moves adds no turn, however long it is.
#[derive(Default)]
struct Stalls {
    /// The queue's modification time, and when that was first seen.
    last_change: Option<(SystemTime, Instant)>,
    /// The length of the stalls before it, and with the current one.
    earlier: Duration,
    total: Duration,
}

impl Stalls {
    /// Returns whether the queue in `directory` is stalled.
    fn observe_queue(&mut self, directory: &Path) -> io::Result<bool> {
        let modified_at = directory.metadata()?.modified()?;
        if (self.last_change.take_if(|(time, _)| *time != modified_at)).is_some() {
            self.earlier = self.total;
        }
        let duration = (self
            .last_change
            .get_or_insert((modified_at, Instant::now()))
            .1)
            .elapsed();
        if duration >= MIN_STALL {
            self.total = self.earlier + duration;
        }
        Ok(duration >= MIN_STALL)
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    fn create_queue(directory: &tempfile::TempDir) -> TurnQueue {
        TurnQueue {
            directory: directory.path().join("turns"),
            poll_interval: Duration::from_millis(1),
        }
    }

    fn wait_for_turn(queue: &TurnQueue, position: u64, count: usize) -> Turn {
        queue.wait_for_turn(position, || count, Duration::MAX, || false)
    }

    fn count_tickets(queue: &TurnQueue) -> usize {
        (queue.directory.with_extension("queue").read_dir()).map_or(0, Iterator::count)
    }

    #[test]
    fn waiting_processes_get_the_turn_in_the_order_of_their_positions() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let (queue, positions) = (&create_queue(&directory), &Mutex::new(Vec::new()));
        let first_turn = wait_for_turn(queue, 0, 1);
        // A killed process has left its ticket.
        File::create(
            queue
                .directory
                .with_extension("queue")
                .join("0000000000000002"),
        )?;
        std::thread::scope(|scope| {
            for position in [5, 8, 1, 7, 4, 6, 3] {
                scope.spawn(move || {
                    let _turn = wait_for_turn(queue, position, 1);
                    positions.lock().push(position);
                });
                let prefix = format!("{position:016x}");
                let has_ticket = || {
                    let entries = queue.directory.with_extension("queue").read_dir();
                    (entries.into_iter().flatten().flatten())
                        .any(|entry| entry.file_name().to_string_lossy().starts_with(&prefix))
                };
                while !has_ticket() {
                    std::thread::yield_now();
                }
            }
            drop(first_turn);
        });
        assert_eq!(*positions.lock(), [1, 3, 4, 5, 6, 7, 8]);
        assert_eq!(count_tickets(queue), 0);
        Ok(())
    }

    #[test]
    fn queued_processes_never_exceed_the_turn_count() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let (queue, permits) = (create_queue(&directory), tokio::sync::Semaphore::new(2));
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    let _turn = wait_for_turn(&queue, 0, 2);
                    let permit = permits.try_acquire();
                    assert!(permit.is_ok(), "a third process has a turn");
                    std::thread::sleep(Duration::from_millis(20));
                });
            }
        });
        Ok(())
    }

    #[test]
    fn a_stall_or_an_earlier_job_adds_turns() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let queue = create_queue(&directory);
        create_private_directory(&queue.directory)?;
        let take_turns = |position, stall| {
            Vec::from_iter(std::iter::from_fn(|| {
                queue.take_turn(position, 4, stall).ok()?
            }))
        };
        let turns = [
            take_turns(9, Duration::ZERO),
            take_turns(9, EXTRA_TURN_INTERVAL),
            take_turns(8, Duration::ZERO),
            take_turns(7, Duration::ZERO),
        ];
        assert_eq!(turns.each_ref().map(Vec::len), [4, 1, 3, 0]);
        drop(turns);
        assert_eq!(take_turns(9, Duration::ZERO).len(), 4);
        Ok(())
    }
}
