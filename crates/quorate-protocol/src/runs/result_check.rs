//! Reads the last snapshot of every finished job on a restored disk once.
//!
//! A backup of a running party can pair the summary of a result with an earlier snapshot of its job.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use quorate_component::peers::timeouts::RECORD_WRITE_RETRY_DELAY;
use quorate_component::storage::{BlobName, StoredState, UNCHECKED_FILES_KEY, WriteId};
use quorate_engine::engine::{Engine, list_snapshot_names};
use quorate_types::ids::PlanDigest;
use quorate_types::time::Timestamp;

use crate::context::Context;

/// Bounds the memory of the check, and the delay that it adds to other reads.
const MAX_CONCURRENT_READ_COUNT: usize = 8;

/// The record that makes the next start repeat the check. The disk counts as intact long before it ends.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Marker {
    #[default]
    Absent,
    /// It is written at this time.
    Unwritten(Timestamp),
    Written(WriteId),
}

#[derive(Default)]
pub(crate) struct ResultCheck {
    /// The names of the snapshots that have not been read.
    unchecked_names: BTreeSet<PlanDigest>,
    /// The started plans with such a snapshot.
    queue: VecDeque<PlanDigest>,
    reads: Vec<PlanDigest>,
    marker: Marker,
}

impl ResultCheck {
    pub(super) fn new(context: &mut Context, stored: &StoredState) -> Self {
        if !stored.has_unchecked_files() {
            return Self::default();
        }
        let names = stored.blobs.iter().filter_map(|name| match name {
            BlobName::Checkpoint(plan) => Some(*plan),
            BlobName::Content(_) | BlobName::Result(_) => None,
        });
        Self {
            unchecked_names: names.collect(),
            marker: write_marker(context),
            ..Self::default()
        }
    }

    pub(super) fn is_unchecked(&self, plan: PlanDigest) -> bool {
        (list_snapshot_names(plan).iter()).any(|name| self.unchecked_names.contains(name))
    }

    pub(super) fn has_checked_result(&self, engine: &Engine, plan: PlanDigest) -> bool {
        engine.has_committed_result(plan) && !self.is_unchecked(plan)
    }

    /// Returns the number of started plans whose snapshots are unchecked.
    pub(super) fn count_plans(&self) -> usize {
        self.queue.len() + self.reads.len()
    }

    pub(crate) fn has_marker(&self) -> bool {
        self.marker != Marker::Absent
    }

    /// Queues the check of `plan`, which the engine has started.
    pub(super) fn add_plan(&mut self, plan: PlanDigest) {
        self.queue.extend(self.is_unchecked(plan).then_some(plan));
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context, engine: &mut Engine) {
        if matches!(self.marker, Marker::Unwritten(time) if context.now >= time) {
            self.marker = write_marker(context);
        }
        let ended = (self.reads).extract_if(.., |plan| !engine.is_reading(*plan));
        for name in ended.flat_map(list_snapshot_names) {
            self.unchecked_names.remove(&name);
        }
        while self.reads.len() < MAX_CONCURRENT_READ_COUNT
            && let Some(plan) = self.queue.pop_front()
        {
            if self.is_unchecked(plan) && engine.verify_result(context, plan) {
                self.reads.push(plan);
            }
        }
    }

    /// Drops the read of `plan`, which the engine no longer has. Its next start queues it again.
    pub(super) fn remove_plan(&mut self, plan: PlanDigest) {
        self.reads.retain(|&other| other != plan);
    }

    /// Repeats the write of the marker if `write` is that, and has failed.
    pub(super) fn handle_failed_write(&mut self, now: Timestamp, write: WriteId) {
        if self.marker == Marker::Written(write) {
            self.marker = Marker::Unwritten(now + RECORD_WRITE_RETRY_DELAY);
        }
    }

    /// Deletes the marker, because the party is complete. After a failure it only checks again.
    pub(crate) fn delete_marker(&mut self, context: &mut Context) {
        self.marker = Marker::Absent;
        (context.outbox).write_records(vec![(UNCHECKED_FILES_KEY.into(), None)]);
    }
}

fn write_marker(context: &mut Context) -> Marker {
    let record = (UNCHECKED_FILES_KEY.into(), Some(Bytes::new()));
    Marker::Written(context.outbox.write_records(vec![record]))
}
