//! The certified snapshot of a job: what is in memory, what is on disk and what is committed.

mod reading;
mod summary;
mod writing;

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_component::storage::WriteId;
use quorate_types::ids::PartyId;
use quorate_types::time::Timestamp;

pub(crate) use self::summary::{Summary, get_summary_key};
use crate::engine::progress::Position;
use crate::engine::slots::Slots;
use crate::engine::snapshot::CertifiedSnapshot;

/// After this many failures of one read, the job continues as if the snapshot were missing.
const MAX_FAILED_READ_COUNT: u32 = 5;

/// The state of a [`Summary`] that is not durable yet.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SummaryWrite {
    Pending(WriteId),
    /// It is repeated at this time.
    Failed(Timestamp),
}

/// The certified snapshot of a job, in memory and on disk.
pub struct Commit {
    /// `None` with a stored result means that the result is read on demand.
    cache: Option<Arc<CertifiedSnapshot>>,
    last_used_at: Timestamp,
    stored: Option<Position>,
    write: Option<(WriteId, Position, Timestamp)>,
    next_write_at: Timestamp,
    summary_write: Option<SummaryWrite>,
    /// The result whose summary is written or being written, and whose commit is reported.
    summarized_result: Option<Position>,
    is_reading: bool,
    /// For each slot, how often its current read has failed. The party repeats it.
    failed_read_counts: [u32; 2],
    /// For each slot, whether a read has failed and the content of no later one has been verified.
    read_errors: [bool; 2],
    /// The greatest position that 2t+1 parties have reported as stored.
    committed: Option<Position>,
    /// Whether the job is computed again, so that its stored result is neither served nor reported as committed.
    is_recomputing: bool,
    /// The layer of a committed result that a recomputation replaces. The job counts as finished meanwhile.
    replaced_result_layer: Option<u32>,
    finished_at: Option<Timestamp>,
    /// The peers that have asked for the snapshot, and whether each holds the job's preparation.
    waiting_peers: BTreeMap<PartyId, bool>,
    /// The view of each requested release. `None` stands for all views, for which no recipient waits.
    waiting_releases: Vec<Option<usize>>,
    next_release_at: Timestamp,
    final_snapshot: Option<writing::FinalSnapshot>,
    slots: Box<dyn Slots>,
}

impl Commit {
    pub(crate) fn new(slots: Box<dyn Slots>) -> Self {
        Self {
            cache: None,
            last_used_at: Timestamp::default(),
            stored: None,
            write: None,
            next_write_at: Timestamp::default(),
            summary_write: None,
            summarized_result: None,
            is_reading: false,
            failed_read_counts: [0; 2],
            read_errors: [false; 2],
            committed: None,
            is_recomputing: false,
            replaced_result_layer: None,
            finished_at: None,
            waiting_peers: BTreeMap::new(),
            waiting_releases: Vec::new(),
            next_release_at: Timestamp::default(),
            final_snapshot: None,
            slots,
        }
    }

    pub(crate) fn get_cache(&self) -> Option<&Arc<CertifiedSnapshot>> {
        self.cache.as_ref()
    }

    /// Returns the snapshot in memory, and postpones its eviction.
    pub(crate) fn use_cache(&mut self, now: Timestamp) -> Option<Arc<CertifiedSnapshot>> {
        self.last_used_at = now;
        self.cache.clone()
    }

    pub(crate) fn get_retained(&self) -> Option<Position> {
        self.slots.get_other_position(self.stored)
    }

    /// Returns whether the snapshot at `position` needs no write.
    pub(crate) fn is_on_disk(&self, position: Position) -> bool {
        self.slots.contains(self.stored, position)
    }

    pub(crate) fn take_loaded_snapshots(&mut self) -> Vec<CertifiedSnapshot> {
        self.slots.take_loaded_snapshots()
    }

    pub(crate) fn get_certified(&self) -> Option<Position> {
        let cached = self
            .cache
            .as_ref()
            .map(|certified| certified.snapshot.position);
        let is_final = !self.slots.allows_rollback() || self.is_result_committed();
        cached.or(self
            .stored
            .filter(|position| position.is_result && is_final))
    }

    pub(crate) fn get_stored(&self) -> Option<Position> {
        self.stored
    }

    pub(crate) fn get_committed_layer(&self) -> u32 {
        let layer = self.committed.map(|position| position.layer);
        layer.max(self.replaced_result_layer).unwrap_or(0)
    }

    /// Returns whether the result is committed, or was before a recomputation started.
    pub(crate) fn has_finished(&self) -> bool {
        self.is_result_committed() || self.replaced_result_layer.is_some()
    }

    /// Returns whether a result is stored, and the party does not compute another.
    pub(crate) fn has_current_result(&self) -> bool {
        self.stored.is_some_and(|position| position.is_result) && !self.is_recomputing
    }

    pub(crate) fn get_finished_at(&self) -> Option<Timestamp> {
        self.finished_at
    }

    pub(crate) fn has_pending_write(&self) -> bool {
        self.write.is_some()
    }

    pub(crate) fn is_reading(&self) -> bool {
        self.is_reading
    }

    /// Returns whether the content of a slot is unknown because of a failed read.
    pub(crate) fn has_read_error(&self) -> bool {
        self.read_errors.contains(&true)
    }

    /// Returns whether the disk may hold an intact snapshot that cannot be read now.
    fn has_unreadable_snapshot(&self) -> bool {
        (self.failed_read_counts.iter()).any(|&count| count >= MAX_FAILED_READ_COUNT)
    }

    /// Returns whether the result on this party's disk is known to be durable at 2t+1 parties.
    pub(crate) fn is_result_committed(&self) -> bool {
        self.has_current_result() && self.slots.covers_position(self.committed, self.stored)
    }

    /// Returns whether a recipient waits for the result.
    pub(crate) fn is_awaited(&self) -> bool {
        self.waiting_releases.iter().any(Option::is_some)
    }

    /// Returns whether a peer or a release waits for the snapshot.
    pub(crate) fn is_requested(&self) -> bool {
        !self.waiting_peers.is_empty() || !self.waiting_releases.is_empty()
    }

    /// Returns whether the result is committed and no longer in use.
    pub(crate) fn is_settled(&self) -> bool {
        self.is_result_committed()
            && self.cache.is_none()
            && !self.is_reading
            && self.summary_write.is_none()
    }

    /// Drops the result from memory, and forgets that it was durable at 2t+1 parties.
    pub(crate) fn revoke_result(&mut self) {
        (self.cache, self.committed) = (None, None);
    }

    /// Drops the snapshot of an attempt that has stopped.
    pub(crate) fn discard_snapshot(&mut self) {
        self.cache = None;
    }
}
