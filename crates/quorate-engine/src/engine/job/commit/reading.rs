//! Taking snapshots into memory, from the disk and from elsewhere.

use std::sync::Arc;

use quorate_component::storage::{BlobName, ReadError, ReadResult};
use quorate_types::ids::PlanDigest;
use quorate_types::time::Timestamp;

use super::{Commit, MAX_FAILED_READ_COUNT, Summary, get_summary_key};
use crate::engine::attempt::Attempt;
use crate::engine::context::{Action, Context};
use crate::engine::progress::Position;
use crate::engine::snapshot::CertifiedSnapshot;

/// What a job learns from reading its disk.
#[derive(Default)]
pub(crate) struct DiskContent {
    /// Whether the stored result is gone, so that the job has to run again.
    pub is_result_lost: bool,
    /// The latest attempt with private masks on the disk.
    pub latest_attempt: Option<Attempt>,
}

impl Commit {
    /// Restores a result that was committed before the party started.
    pub(crate) fn restore_summary(&mut self, summary: &Summary) {
        (self.stored, self.committed) = (Some(summary.position), Some(summary.position));
        self.finished_at = Some(summary.finished_at);
        self.summarized_result = self.stored;
    }

    /// Returns whether the first read of the disk after a start is in progress.
    pub(crate) fn is_restoring(&self) -> bool {
        (self.is_reading || self.has_unreadable_snapshot()) && self.stored.is_none()
    }

    /// Reads the snapshots on this party's disk.
    pub(crate) fn start_read(&mut self, context: &mut Context, plan: PlanDigest) {
        if !std::mem::replace(&mut self.is_reading, true) {
            for name in self.slots.start_read(plan) {
                (context.outbox).push_action(Action::ReadBlob(BlobName::Checkpoint(name)));
            }
        }
    }

    /// Drops the result from memory, and keeps its file, until [`Self::set_cache`] sets another or the same one.
    pub(crate) fn start_recomputation(&mut self, context: &mut Context, plan: PlanDigest) {
        // The summary of a result does not name its slot, which must not be overwritten.
        if self.is_result_committed() {
            self.replaced_result_layer = Some(self.get_committed_layer());
            self.start_read(context, plan);
        }
        (self.cache, self.is_recomputing) = (None, true);
    }

    /// Returns whether `result` ends the read of `slot`. A failed read is followed by further results.
    pub(crate) fn record_read(&mut self, slot: usize, result: &ReadResult) -> bool {
        let failure_count = &mut self.failed_read_counts[slot];
        *failure_count = match result {
            Err(ReadError::Failed(_)) => failure_count.saturating_add(1),
            _ => 0,
        };
        self.read_errors[slot] |= *failure_count > 0;
        matches!(*failure_count, 0 | MAX_FAILED_READ_COUNT)
    }

    /// Applies the verified content of `slot`, which is `None` if it is missing or corrupted.
    pub(crate) fn finish_read(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        (slot, certified): (usize, Option<&CertifiedSnapshot>),
        is_running: bool,
    ) -> DiskContent {
        self.read_errors[slot] = self.failed_read_counts[slot] > 0;
        let (content, is_writing) = ((slot, certified), self.write.is_some());
        let Some(content) = (self.slots).finish_read(content, self.stored, is_writing, is_running)
        else {
            return DiskContent::default();
        };
        self.is_reading = false;
        let is_result_lost = content.is_stored_missing && self.discard_result(context, plan);
        self.stored = content.replacement.unwrap_or(self.stored);
        DiskContent {
            is_result_lost,
            latest_attempt: content.latest_attempt,
        }
    }

    /// Replaces the snapshot in memory. Without `used_at`, a result is evicted once it is committed.
    pub(crate) fn set_cache(&mut self, certified: CertifiedSnapshot, used_at: Option<Timestamp>) {
        self.is_recomputing &= !certified.snapshot.position.is_result;
        self.cache = Some(Arc::new(certified));
        self.last_used_at = used_at.unwrap_or(self.last_used_at);
    }

    /// Deletes the snapshot at `position` from the memory and the disk.
    pub(crate) fn delete_snapshot(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        position: Position,
    ) {
        (self.cache).take_if(|cache| cache.snapshot.position == position);
        self.stored.take_if(|stored| *stored == position);
        (self.slots).delete_snapshots(context, plan, &|stored| stored == position);
    }

    /// Forgets a result that was only on the disk, and returns whether there was one. A result that
    /// is only unreadable keeps its summary.
    fn discard_result(&mut self, context: &mut Context, plan: PlanDigest) -> bool {
        if self.cache.is_some() || self.stored.take_if(|stored| stored.is_result).is_none() {
            return false;
        }
        tracing::warn!(
            ?plan,
            "the stored result is missing, corrupted or unreadable"
        );
        if !self.has_unreadable_snapshot() {
            (self.finished_at, self.summarized_result) = (None, None);
            (context.outbox).write_records(vec![(get_summary_key(plan), None)]);
        }
        true
    }
}
