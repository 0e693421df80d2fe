//! Orders the CPU work of the submissions that a bank's timer starts together.
//!
//! Processes that share the cores all finish late, while the link is idle. A few at a time keep it busy.

use std::time::Duration;

use quorate_api::job_id::JobId;

use crate::host::disk_cache::find_cache_directory;
use crate::input::turn_queue::{Turn, TurnQueue, compute_position};

/// This many processes produce inputs faster than 1 Gbit/s carries their copies.
const TURN_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The processes that have the turns may be frozen.
const MAX_WAIT: Duration = Duration::from_millis(1500);

/// Lets a process parse its input file until it is dropped.
pub struct ParsingTurn {
    _turn: Option<Turn>,
}

impl ParsingTurn {
    /// Waits until few processes of this user with jobs before `job` have a turn, but at most 1.5 s or about `max_wait`.
    pub fn wait_for_turn(job: &JobId, max_wait: Duration) -> Self {
        let queue = find_cache_directory().map(|directory| TurnQueue {
            directory: directory.join("turns"),
            poll_interval: POLL_INTERVAL,
        });
        let (position, max_wait) = (compute_position(job), max_wait.min(MAX_WAIT));
        Self {
            _turn: queue
                .map(|queue| queue.wait_for_turn(position, || TURN_COUNT, max_wait, || false)),
        }
    }
}
