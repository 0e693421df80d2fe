//! Defers the deletion of converted PRSS snapshots, for the backups that are in progress.
//!
//! A result of a release up to 0.3.0 moves from `checkpoints/` to `results/`. A backup that has copied `results/`
//! before that needs the snapshot. To the party such a snapshot is deleted, and a restart undoes its deletion.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use quorate_component::storage::BlobName;

use super::StorageStatistics;

/// How long a snapshot stays after the write of its result file.
pub(super) const DELETION_DELAY: Duration = Duration::from_hours(24);

/// The snapshots whose deletion is deferred.
pub(super) struct DeferredSnapshots {
    deadlines: BTreeMap<BlobName, Instant>,
    order: BTreeSet<(Instant, BlobName)>,
    statistics: Arc<StorageStatistics>,
}

impl DeferredSnapshots {
    pub(super) fn new(statistics: Arc<StorageStatistics>) -> Self {
        Self {
            deadlines: BTreeMap::new(),
            order: BTreeSet::new(),
            statistics,
        }
    }

    pub(super) fn contains_snapshot(&self, name: BlobName) -> bool {
        self.deadlines.contains_key(&name)
    }

    /// Adds `name`, unless it has a deadline already.
    pub(super) fn insert_snapshot(&mut self, name: BlobName, deadline: Instant) {
        if !self.contains_snapshot(name) {
            self.deadlines.insert(name, deadline);
            self.order.insert((deadline, name));
            (self.statistics.pending_snapshot_deletion_count).fetch_add(1, Ordering::SeqCst);
        }
    }

    pub(super) fn remove_snapshot(&mut self, name: BlobName) {
        if let Some(deadline) = self.deadlines.remove(&name) {
            self.order.remove(&(deadline, name));
            (self.statistics.pending_snapshot_deletion_count).fetch_sub(1, Ordering::SeqCst);
        }
    }

    /// Returns the earliest deadline and its snapshot.
    pub(super) fn get_first_snapshot(&self) -> Option<(Instant, BlobName)> {
        self.order.first().copied()
    }
}
