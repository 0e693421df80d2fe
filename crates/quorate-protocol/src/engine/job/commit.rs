//! Adopting certified snapshots, writing them to disk behind the computation, and serving them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_math::Field;
use serde::{Deserialize, Serialize};

use super::Job;
use super::dealt::Slots;
use super::execution::Execution;
use crate::action::Action;
use crate::context::Context;
use crate::engine::EngineEvent;
use crate::engine::catch_up::CatchUpItem;
use crate::engine::error::AttemptError;
use crate::engine::message::Body;
use crate::engine::progress::{Mark, Progress};
use crate::engine::round::compute_result_shares;
use crate::engine::shared::Shared;
use crate::engine::snapshot::CertifiedSnapshot;
use crate::engine::task::{JobOutput, SnapshotSource};
use crate::ids::{Digest, PartyId, PartySet, encode_value};
use crate::storage::{BlobName, RecordKey, WriteError, WriteId};
use crate::time::Timestamp;

const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A write that takes longer marks this party as slow, so that a standby joins its committees.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(1500);
/// A committed result stays in memory for this long after its last use.
const CACHE_DURATION: Duration = Duration::from_secs(3);

/// Returns the key of a job's [`Summary`]: the module's prefix, the format version and the plan.
pub fn get_summary_key(plan: Digest) -> RecordKey {
    [&[b'e', 1], &plan.0[..]].concat()
}

/// The record of a job whose result is committed. It lets a party start without reading results.
#[derive(Serialize, Deserialize)]
pub struct Summary {
    mark: Mark,
    finished_at: Timestamp,
    committee: PartySet,
    handoff_counts: Vec<u32>,
}

/// The certified snapshot of a job, in memory and on disk.
#[derive(Default)]
pub struct Commit {
    /// `None` with a stored result means that the result is read on demand.
    cache: Option<Arc<CertifiedSnapshot>>,
    last_used_at: Timestamp,
    stored: Option<Mark>,
    write: Option<(WriteId, Mark, Timestamp)>,
    next_write_at: Timestamp,
    is_reading: bool,
    /// The greatest mark that 2t+1 parties have reported as stored.
    committed: Option<Mark>,
    finished_at: Option<Timestamp>,
    waiting_peers: PartySet,
    /// The view and the token of each requested release.
    waiting_releases: Vec<(usize, u64)>,
    /// Present with dealt randomness. Then `stored` is the snapshot that was last in use, and a
    /// greater mark does not stand in for a smaller one.
    pub(super) slots: Option<Slots>,
}

impl Commit {
    pub fn new(is_dealt: bool) -> Self {
        Self {
            slots: is_dealt.then(Slots::default),
            ..Self::default()
        }
    }

    pub fn get_cache(&self) -> Option<&Arc<CertifiedSnapshot>> {
        self.cache.as_ref()
    }

    /// Returns the snapshot in memory, and keeps it there for a while.
    pub fn use_cache(&mut self, now: Timestamp) -> Option<Arc<CertifiedSnapshot>> {
        self.last_used_at = now;
        self.cache.clone()
    }

    pub fn get_retained(&self) -> Option<Mark> {
        self.slots.as_ref()?.get_other_mark(self.stored)
    }

    /// Returns whether the snapshot at `mark` needs no write.
    pub fn is_on_disk(&self, mark: Mark) -> bool {
        self.slots
            .as_ref()
            .map_or(self.stored >= Some(mark), |slots| slots.contains(mark))
    }

    pub fn take_loaded_snapshots(&mut self) -> Vec<CertifiedSnapshot> {
        (self.slots.as_mut()).map_or_else(Vec::new, |slots| std::mem::take(&mut slots.loaded))
    }

    pub fn get_certified(&self) -> Option<Mark> {
        let cached = self.cache.as_ref().map(|certified| certified.snapshot.mark);
        let is_final = self.slots.is_none() || self.is_result_committed();
        cached.or(self.stored.filter(|mark| mark.is_result && is_final))
    }

    pub fn get_stored(&self) -> Option<Mark> {
        self.stored
    }

    pub fn get_committed_layer(&self) -> u32 {
        self.committed.map_or(0, |mark| mark.layer)
    }

    pub fn get_finished_at(&self) -> Option<Timestamp> {
        self.finished_at
    }

    pub fn has_pending_write(&self) -> bool {
        self.write.is_some()
    }

    pub fn is_reading(&self) -> bool {
        self.is_reading
    }

    /// Returns whether the result on this party's disk is known to be durable at 2t+1 parties.
    pub fn is_result_committed(&self) -> bool {
        let is_committed = match self.slots {
            Some(_) => self.committed == self.stored,
            None => self.committed >= self.stored,
        };
        self.stored.is_some_and(|mark| mark.is_result) && is_committed
    }

    /// Returns whether the result is committed and no longer in use.
    pub fn is_settled(&self) -> bool {
        self.is_result_committed() && self.cache.is_none() && !self.is_reading
    }

    /// Forgets the checkpoint of an attempt that has stopped.
    pub fn discard_checkpoint(&mut self) {
        self.cache = None;
    }
}

impl Job {
    /// Restores a job whose result was committed before the party started.
    pub fn restore_summary(&mut self, summary: Summary) {
        self.run = None;
        self.attempt = summary.mark.attempt;
        self.commit.stored = Some(summary.mark);
        self.commit.committed = Some(summary.mark);
        self.commit.finished_at = Some(summary.finished_at);
        self.committee
            .restore_history(summary.committee, &summary.handoff_counts);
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

    /// Queues a release for the time at which the result is durable here.
    pub fn request_release(&mut self, view: usize, token: u64) {
        self.commit.waiting_releases.push((view, token));
        // Parties that lack the result, or hold that of another attempt, learn of this one.
        self.announced = None;
    }

    /// Returns whether `id` is the write of this job's snapshot.
    pub fn is_writing(&self, id: WriteId) -> bool {
        self.commit.write.is_some_and(|(own_id, ..)| own_id == id)
    }

    /// Applies the outcome of the write of this job's snapshot.
    pub fn handle_written(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        outcome: &Result<(), WriteError>,
    ) {
        let Some((_, mark, _)) = self.commit.write.take() else {
            return;
        };
        match outcome {
            Ok(()) => {
                if let Some(slots) = &mut self.commit.slots {
                    slots.finish_write(mark);
                }
                self.set_stored(context, shared, mark);
            }
            Err(error) => {
                tracing::warn!(plan = ?self.assignment.plan, %error, "checkpoint not written");
                self.commit.next_write_at = context.now + WRITE_RETRY_DELAY;
            }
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
        self.spawn_task(context, move || {
            let snapshot = match CertifiedSnapshot::decode_verified(encoded, plan, &roster) {
                Some(snapshot) if matches!(source, SnapshotSource::Disk(_)) => {
                    snapshot.with_stored_masks(&randomness)
                }
                snapshot => snapshot,
            };
            JobOutput::Snapshot { source, snapshot }
        });
    }

    /// Applies the `marks` that were found in the slots.
    pub(super) fn finish_slot_read(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        marks: [Option<Mark>; 2],
    ) {
        self.commit.is_reading = false;
        if self.commit.stored.is_none() || !marks.contains(&self.commit.stored) {
            if self.commit.cache.is_none() && self.run.is_none() {
                self.forget_stored_result(context, shared);
            }
            self.commit.stored = marks.into_iter().flatten().max();
        }
    }

    pub(super) fn handle_snapshot(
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
            SnapshotSource::Disk(_) => {
                self.commit.is_reading = false;
                if self.commit.cache.is_none() && self.commit.stored != mark {
                    self.forget_stored_result(context, shared);
                }
            }
            _ => {}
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

    pub(super) fn serve_snapshot(&mut self, receiver: PartyId) {
        if self.commit.get_certified().is_some() {
            self.commit.waiting_peers.insert(receiver);
        }
    }

    pub(super) fn handle_release(
        &self,
        shared: &mut Shared,
        token: u64,
        attempt: u32,
        shares: Result<(Field, Vec<u8>), AttemptError>,
    ) {
        let plan = self.assignment.plan;
        match shares {
            Ok((field, shares)) => shared.events.push_back(EngineEvent::ReleaseReady {
                plan,
                token,
                attempt,
                field,
                shares,
            }),
            Err(error) => tracing::error!(?plan, %error, "result not released"),
        }
    }

    /// Writes the latest snapshot, skipping those that it superseded, and answers waiting requests.
    pub(super) fn advance_commit(&mut self, context: &mut Context, shared: &mut Shared) {
        let commit = &mut self.commit;
        let Some(certified) = commit.cache.clone() else {
            let is_requested =
                !commit.waiting_peers.is_empty() || !commit.waiting_releases.is_empty();
            if is_requested && commit.get_certified().is_some() {
                self.read_snapshot(context);
            }
            return;
        };
        let mark = certified.snapshot.mark;
        let (plan, is_stored) = (self.assignment.plan, commit.is_on_disk(mark));
        let is_disk_free = commit.write.is_none() && !(commit.is_reading && commit.slots.is_some());
        if !is_stored
            && is_disk_free
            && context.now >= commit.next_write_at
            && let Some(data) = certified.disk_form.clone()
        {
            let name = commit
                .slots
                .as_mut()
                .map_or(plan, |slots| slots.start_write(plan, commit.committed));
            let id = context.outbox.write_blob(BlobName::Checkpoint(name), data);
            commit.write = Some((id, mark, context.now));
        } else if is_stored && is_disk_free && commit.slots.is_some() {
            self.use_stored_slot(context, shared, mark);
        }
        for receiver in std::mem::take(&mut self.commit.waiting_peers).iter() {
            self.send_catch_up(
                context,
                shared,
                receiver,
                Body::Snapshot,
                certified.encoded.clone(),
            );
        }
        if mark.is_result && is_stored {
            for (view, token) in std::mem::take(&mut self.commit.waiting_releases) {
                let (assignment, snapshot) = (self.assignment.clone(), certified.snapshot.clone());
                self.spawn_task(context, move || {
                    let shares = compute_result_shares(&assignment, &snapshot, view);
                    JobOutput::Release {
                        token,
                        attempt: mark.attempt,
                        shares,
                    }
                });
            }
            if self.commit.is_result_committed()
                && context.now - self.commit.last_used_at > CACHE_DURATION
            {
                self.commit.cache = None;
            }
        }
    }

    pub(super) fn update_committed_layer(&mut self, context: &mut Context, shared: &Shared) {
        let peer_marks = self
            .iterate_peers(context.peers)
            .map(|(_, progress)| progress.stored);
        let mut marks: Vec<_> = peer_marks.chain([self.commit.stored]).flatten().collect();
        marks.sort_unstable_by(|left, right| right.cmp(left));
        let was_committed = self.commit.is_result_committed();
        let quorum_mark = marks.get(shared.parameters.get_quorum_size() - 1).copied();
        // A peer that has seen the result committed spares this party from counting again.
        let reported = self
            .iterate_peers(context.peers)
            .filter(|(_, progress)| progress.is_result_committed);
        let reported_mark = reported.filter_map(|(_, progress)| progress.stored).max();
        self.commit.committed = match self.commit.slots {
            Some(_) => self.find_committed_slot(context, shared, quorum_mark),
            None => self.commit.committed.max(quorum_mark).max(reported_mark),
        };
        if !was_committed {
            self.write_summary(context);
        }
    }

    /// Returns the committed snapshot with dealt randomness, which 2t+1 parties must have as such.
    fn find_committed_slot(
        &self,
        context: &Context,
        shared: &Shared,
        quorum_mark: Option<Mark>,
    ) -> Option<Mark> {
        let is_committed = |&mark: &Mark| {
            let is_reported =
                |peer: &Progress| peer.is_result_committed && peer.stored == Some(mark);
            let holders = self.find_peers(context.peers, |peer| {
                [peer.stored, peer.retained].contains(&Some(mark))
            });
            self.commit.committed == Some(mark)
                || holders.len() + usize::from(self.commit.is_on_disk(mark))
                    >= shared.parameters.get_quorum_size()
                || !self.find_peers(holders, is_reported).is_empty()
        };
        let own_mark = self.commit.stored.filter(is_committed);
        let greatest_mark = own_mark
            .max(quorum_mark.filter(is_committed))
            .max(self.commit.committed);
        own_mark.filter(|mark| mark.is_result).or(greatest_mark)
    }

    /// Makes the slot with `mark` the one in use, and frees the other if `mark` is committed.
    fn use_stored_slot(&mut self, context: &mut Context, shared: &mut Shared, mark: Mark) {
        if self.commit.stored != Some(mark) || (mark.is_result && self.commit.finished_at.is_none())
        {
            self.set_stored(context, shared, mark);
        }
        if self.commit.is_result_committed()
            && let Some(slots) = &mut self.commit.slots
        {
            slots.delete_other(context, self.assignment.plan, mark);
        }
    }

    pub(super) fn detect_slow_disk(&self, context: &Context, shared: &mut Shared) {
        let is_slow = self
            .commit
            .write
            .is_some_and(|(.., started_at)| context.now - started_at > SLOW_WRITE_DURATION);
        if is_slow || self.commit.next_write_at > context.now {
            shared
                .health
                .suspect_parties(context.now, PartySet::from_iter([context.party]));
        }
    }

    pub(super) fn adopt_snapshot(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        source: SnapshotSource,
        certified: CertifiedSnapshot,
    ) {
        let (plan, mark) = (self.assignment.plan, certified.snapshot.mark);
        // Only the parties of a decided plan vote.
        self.assignment.is_final = true;
        if mark.is_result {
            self.stop_run(context, shared);
            (self.attempt, self.failure) = (mark.attempt, None);
            self.committee
                .add_final_voters(certified.certificate.votes.keys().copied().collect());
        } else if mark.attempt > self.attempt {
            self.stop_run(context, shared);
            self.start_run(shared, certified.snapshot.clone());
        }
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
                run.recovery.expect_gap(context.now);
                if matches!(source, SnapshotSource::Peer(_)) {
                    tracing::info!(?plan, layer = mark.layer, "took over from a checkpoint");
                    self.committee.count_handoff(shared);
                }
            }
        }
        self.commit.cache = Some(Arc::new(certified));
        self.commit.last_used_at = context.now;
    }

    fn set_stored(&mut self, context: &mut Context, shared: &mut Shared, mark: Mark) {
        self.commit.stored = Some(mark);
        if mark.is_result {
            shared.statistics.finished_job_count += u64::from(self.commit.finished_at.is_none());
            self.commit.finished_at.get_or_insert(context.now);
            shared.events.push_back(EngineEvent::Ended {
                plan: self.assignment.plan,
            });
        }
        self.write_summary(context);
        self.update_committed_layer(context, shared);
    }

    fn write_summary(&self, context: &mut Context) {
        if let Some((mark, finished_at)) = self.commit.stored.zip(self.commit.finished_at)
            && self.commit.is_result_committed()
        {
            let committee = self.committee.get_serving_members();
            let summary = Summary {
                mark,
                finished_at,
                committee,
                handoff_counts: self.committee.get_handoff_counts(),
            };
            let record = (
                get_summary_key(self.assignment.plan),
                Some(encode_value(&summary).into()),
            );
            context.outbox.write_records(vec![record]);
        }
    }

    /// Runs the job again, from the peers' copies if there are any, after its result was lost.
    fn forget_stored_result(&mut self, context: &mut Context, shared: &mut Shared) {
        if self.commit.stored.take_if(|mark| mark.is_result).is_some() {
            tracing::warn!(plan = ?self.assignment.plan, "the stored result is missing or corrupted");
            self.commit.finished_at = None;
            context
                .outbox
                .write_records(vec![(get_summary_key(self.assignment.plan), None)]);
            self.start_empty_run(shared);
        }
    }
}
