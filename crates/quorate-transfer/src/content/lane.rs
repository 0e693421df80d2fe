//! The queue and the windows of one kind of traffic: repair, or blobs that jobs need.

use std::collections::BTreeSet;

use quorate_types::ids::{Digest, PartyId, PartySet};

use super::{RequestWindow, Urgency};

const MAX_REQUEST_COUNT: usize = 512;
/// If this party's own link is slow, every window becomes minimal, and this bounds their sum.
pub(super) const MAX_SLOW_SOURCE_COUNT: usize = 2;

/// Orders blobs by urgency, and then by a sequence number.
pub(super) type QueueKey = (Urgency, u64, Digest);

pub(super) struct Lane {
    /// The blobs that have unrequested chunks and are not delayed.
    pub(super) queue: BTreeSet<QueueKey>,
    /// The total size and the number of the open requests.
    pub(super) requested_bytes: u64,
    pub(super) request_count: usize,
    max_requested_bytes: u64,
    initial_window: RequestWindow,
    windows: Vec<RequestWindow>,
}

impl Lane {
    pub(super) fn new(max_requested_bytes: u64, initial_window_bytes: u64) -> Self {
        Self {
            queue: BTreeSet::new(),
            requested_bytes: 0,
            request_count: 0,
            max_requested_bytes,
            initial_window: RequestWindow::new(initial_window_bytes, 4 * initial_window_bytes),
            windows: Vec::new(),
        }
    }

    pub(super) fn is_full(&self) -> bool {
        self.requested_bytes >= self.max_requested_bytes || self.request_count >= MAX_REQUEST_COUNT
    }

    pub(super) fn get_window_mut(&mut self, peer: PartyId) -> &mut RequestWindow {
        if self.windows.len() <= peer.to_index() {
            (self.windows).resize(peer.to_index() + 1, self.initial_window.clone());
        }
        &mut self.windows[peer.to_index()]
    }

    pub(super) fn iter_windows_mut(&mut self) -> impl Iterator<Item = &mut RequestWindow> {
        self.windows.iter_mut()
    }

    /// Returns the least loaded of the `candidates` whose window has room. One with a minimal window
    /// is chosen only if all have one. `rotation` breaks ties, which spreads the load.
    pub(super) fn choose_source(&self, candidates: PartySet, rotation: u64) -> Option<PartyId> {
        let get_window =
            |peer: PartyId| (self.windows.get(peer.to_index())).unwrap_or(&self.initial_window);
        let is_busy_and_slow = |window: &&RequestWindow| window.is_minimal() && !window.is_idle();
        let accepts_slow = candidates.iter().all(|peer| get_window(peer).is_minimal())
            && self.windows.iter().filter(is_busy_and_slow).count() < MAX_SLOW_SOURCE_COUNT;
        let offset = rotation.checked_rem(candidates.len() as u64)? as usize;
        (candidates.iter().skip(offset))
            .chain(candidates.iter().take(offset))
            .filter(|&peer| accepts_slow || !get_window(peer).is_minimal())
            .filter(|&peer| get_window(peer).count_free_chunks() > 0)
            .min_by_key(|&peer| get_window(peer).compute_load())
    }
}
