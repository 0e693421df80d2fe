//! Orders the CPU work of the submissions that a bank's timer starts together.
//!
//! Processes that share the cores all finish late, while the link is idle. A few at a time keep it busy.

use std::fs::{File, TryLockError};
use std::time::Duration;

use crate::host::disk_cache::{DiskCache, find_cache_directory};

/// This many processes produce inputs faster than 1 Gbit/s carries their copies.
const TURN_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The processes that have the turns may be frozen.
const MAX_POLL_COUNT: usize = 60;

/// Lets a process parse its input file until it is dropped.
pub struct ParsingTurn {
    _lock: Option<File>,
}

impl ParsingTurn {
    /// Waits until few processes of this user have a turn, but at most 1.5 s or about `max_wait`.
    pub fn wait_for_turn(max_wait: Duration) -> Self {
        let cache = find_cache_directory()
            .map(|directory| DiskCache::new(directory.join("turns"), TURN_COUNT));
        for _ in 0..MAX_POLL_COUNT.min(max_wait.div_duration_f32(POLL_INTERVAL) as usize) {
            for index in 0..TURN_COUNT {
                match cache
                    .as_ref()
                    .map(|cache| cache.try_lock(&index.to_string()))
                {
                    Some(Err(TryLockError::WouldBlock)) => {}
                    outcome => {
                        return Self {
                            _lock: outcome.and_then(Result::ok),
                        };
                    }
                }
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Self { _lock: None }
    }
}
