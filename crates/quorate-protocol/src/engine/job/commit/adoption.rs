//! Reading, verifying and adopting certified snapshots from the disk and from peers.

use std::sync::Arc;

use bytes::Bytes;

use super::{MAX_FAILED_READ_COUNT, get_summary_key};
use crate::action::Action;
use crate::context::Context;
use crate::engine::catch_up::CatchUpItem;
use crate::engine::job::Job;
use crate::engine::job::execution::Execution;
use crate::engine::progress::Mark;
use crate::engine::shared::Shared;
use crate::engine::snapshot::CertifiedSnapshot;
use crate::engine::task::{JobOutput, SnapshotSource};
use crate::storage::{BlobName, ReadError, ReadResult};

impl Job {
    /// Returns whether the first read of the disk after a start is in progress.
    pub fn is_restoring(&self) -> bool {
        (self.commit.is_reading || self.commit.has_unreadable_snapshot())
            && self.commit.stored.is_none()
            && self.failure.is_none()
    }

    /// Reads the snapshot on this party's disk.
    pub fn read_snapshot(&mut self, context: &mut Context) {
        if std::mem::replace(&mut self.commit.is_reading, true) {
            return;
        }
        let plan = self.assignment.plan;
        let names = (self.commit.slots.as_mut())
            .map_or(vec![plan], |slots| slots.start_read(plan).to_vec());
        for name in names {
            context
                .outbox
                .push_action(Action::ReadBlob(BlobName::Checkpoint(name)));
        }
    }

    /// Applies the result of reading `slot`. A failed read is followed by further results.
    pub fn handle_read(
        &mut self,
        context: &mut Context,
        shared: &Shared,
        slot: usize,
        result: ReadResult,
    ) {
        let failure_count = &mut self.commit.failed_read_counts[slot];
        *failure_count = match result {
            Err(ReadError::Failed(_)) => failure_count.saturating_add(1),
            _ => 0,
        };
        if matches!(*failure_count, 0 | MAX_FAILED_READ_COUNT) {
            self.verify_snapshot(
                context,
                shared,
                SnapshotSource::Disk(slot),
                result.unwrap_or_default(),
            );
        }
    }

    /// Decodes and verifies a snapshot from a peer or from the disk.
    pub fn verify_snapshot(
        &self,
        context: &mut Context,
        shared: &Shared,
        source: SnapshotSource,
        encoded: Bytes,
    ) {
        let (plan, roster) = (self.assignment.plan, shared.roster.clone());
        let randomness = self.assignment.randomness.clone();
        let prepared_state = self.get_prepared_state().cloned();
        let needs_dealers = self.assignment.needs_dealers;
        self.spawn_task(context, move || {
            let snapshot = match CertifiedSnapshot::decode_verified(
                encoded,
                plan,
                &roster,
                prepared_state.as_ref(),
            ) {
                Some(snapshot) if matches!(source, SnapshotSource::Disk(_)) => {
                    snapshot.with_stored_masks(&randomness)
                }
                snapshot => snapshot,
            };
            // Version 0.1 stored checkpoints of other stages, from which no attempt can continue.
            let snapshot = snapshot.filter(|CertifiedSnapshot { snapshot, .. }| {
                snapshot.mark.is_result || snapshot.preparation.is_some() == needs_dealers
            });
            JobOutput::Snapshot { source, snapshot }
        });
    }

    /// Applies the `marks` that were found in the slots.
    pub(in crate::engine::job) fn finish_slot_read(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        marks: [Option<Mark>; 2],
    ) {
        self.commit.is_reading = false;
        if self.commit.stored.is_none() || !marks.contains(&self.commit.stored) {
            if self.commit.cache.is_none() && self.run.is_none() {
                self.discard_stored_result(context, shared);
            }
            self.commit.stored = marks.into_iter().flatten().max();
        }
    }

    pub(in crate::engine::job) fn handle_snapshot(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        source: SnapshotSource,
        certified: Option<CertifiedSnapshot>,
    ) {
        let plan = self.assignment.plan;
        let mark = certified.as_ref().map(|certified| certified.snapshot.mark);
        match source {
            // An invalid copy leaves the request to time out, which selects another source.
            SnapshotSource::Peer(sender) if mark.is_some() => {
                shared
                    .catch_up
                    .finish_request(context.now, (plan, CatchUpItem::Snapshot), sender);
            }
            SnapshotSource::Peer(_) => self.require_whole_snapshots(),
            SnapshotSource::Disk(_) => {
                self.commit.is_reading = false;
                if self.commit.cache.is_none() && self.commit.stored != mark {
                    self.discard_stored_result(context, shared);
                }
            }
            SnapshotSource::OwnExecution => {}
        }
        let Some((certified, mark)) = certified.zip(mark) else {
            return;
        };
        let is_current = mark.is_result || (mark.attempt >= self.attempt && self.run.is_some());
        let is_reload = self.commit.cache.is_none() && self.commit.stored == Some(mark);
        if is_current && (Some(mark) > self.commit.get_certified() || is_reload) {
            self.adopt_snapshot(context, shared, source, certified);
            if matches!(source, SnapshotSource::Disk(_))
                && self.commit.write.is_none()
                && self.commit.stored < Some(mark)
            {
                self.set_stored(context, shared, mark);
            }
        }
    }

    pub(in crate::engine::job) fn adopt_snapshot(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        source: SnapshotSource,
        certified: CertifiedSnapshot,
    ) {
        let (plan, mark) = (self.assignment.plan, certified.snapshot.mark);
        // Only the parties of a decided plan vote.
        self.assignment.is_final = true;
        self.cancel_catch_up(context, mark.layer);
        if mark.is_result {
            if self.assignment.is_preparation() {
                tracing::info!(?plan, "the preparation is complete");
                shared.statistics.prepared_job_count += 1;

                self.keep_prepared_masks(shared);
            }
            self.stop_run(context, shared);
            (self.attempt, self.failure) = (mark.attempt, None);
            self.committee
                .add_final_voters(certified.certificate.votes.keys().copied().collect());
        } else if mark.attempt > self.attempt {
            self.stop_run(context, shared);
            self.start_run(shared, certified.snapshot.clone());
        }
        let front_layer = self.get_front_layer(context.responsive_peers);
        if let Some(run) = &mut self.run {
            run.checks.set_certificate(certified.certificate.clone());
            run.layers.discard_before(mark.layer);
            shared.catch_up.cancel_requests(
                plan,
                |item| matches!(item, CatchUpItem::Value(layer) if layer < mark.layer),
            );
            if run.execution.get_base_layer() < mark.layer {
                run.execution =
                    Execution::new(shared, certified.snapshot.move_to_attempt(self.attempt));
                run.recovery.missed_layer_count = front_layer;
                if matches!(source, SnapshotSource::Peer(_)) {
                    tracing::info!(?plan, layer = mark.layer, "took over from a checkpoint");
                    self.committee.count_handoff(shared);
                }
            }
        }
        self.commit.cache = Some(Arc::new(certified));
        // A quorum already serves a committed result, so a fetched copy leaves memory once it is stored.
        let is_committed_copy = matches!(source, SnapshotSource::Peer(_))
            && !self
                .find_peers(context.peers, |peer| peer.is_result_committed)
                .is_empty();
        if !is_committed_copy {
            self.commit.last_used_at = context.now;
        }
    }

    /// Runs the job again, from the peers' copies if there are any, after its result was lost.
    /// A result that is only unreadable keeps its summary.
    fn discard_stored_result(&mut self, context: &mut Context, shared: &mut Shared) {
        if self.commit.stored.take_if(|mark| mark.is_result).is_some() {
            let plan = self.assignment.plan;
            tracing::warn!(
                ?plan,
                "the stored result is missing, corrupted or unreadable"
            );
            if !self.commit.has_unreadable_snapshot() {
                self.commit.finished_at = None;
                (context.outbox).write_records(vec![(get_summary_key(plan), None)]);
            }
            self.start_empty_run(shared);
        }
    }
}
