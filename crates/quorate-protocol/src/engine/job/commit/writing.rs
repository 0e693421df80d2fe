//! Writing snapshots to disk behind the computation, and serving them to peers and recipients.

use std::time::Duration;

use quorate_math::Field;

use crate::context::Context;
use crate::engine::EngineEvent;
use crate::engine::corroboration::Corroboration;
use crate::engine::error::AttemptError;
use crate::engine::job::Job;
use crate::engine::message::Body;
use crate::engine::progress::{Mark, Progress};
use crate::engine::round::compute_result_shares;
use crate::engine::shared::Shared;
use crate::engine::task::JobOutput;
use crate::ids::{PartyId, PartySet};
use crate::storage::{BlobName, WriteError, WriteId};

/// The delay before a failed write or release is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A write that takes longer marks this party as slow, so that a standby joins its committees.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(1500);
/// A committed result stays in memory for this long after its last use.
const CACHE_DURATION: Duration = Duration::from_secs(3);

impl Job {
    /// Queues a release for the time at which the result is durable here.
    pub fn request_release(&mut self, view: usize, token: u64) {
        self.commit.waiting_releases.push((view, token));
        // Parties that lack the result, or hold that of another attempt, learn of this one.
        self.announced = None;
    }

    /// Returns whether `id` is the write of this job's snapshot or of its abandonment.
    pub fn is_writing(&self, id: WriteId) -> bool {
        self.commit.write.is_some_and(|(own_id, ..)| own_id == id) || self.outcome.is_writing(id)
    }

    /// Applies the outcome of the write `id`.
    pub fn handle_written(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        id: WriteId,
        outcome: &Result<(), WriteError>,
    ) {
        if self.outcome.is_writing(id) {
            return self.outcome.handle_written(context.now, outcome.is_ok());
        }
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
                self.commit.next_write_at = context.now + RETRY_DELAY;
            }
        }
    }

    pub(in crate::engine::job) fn serve_snapshot(
        &mut self,
        receiver: PartyId,
        has_preparation: bool,
    ) {
        if self.commit.get_certified().is_some() {
            self.commit.waiting_peers.insert(receiver, has_preparation);
        }
    }

    /// Passes on the shares of a release. After an error, repeats it with the result from the disk.
    pub(in crate::engine::job) fn handle_release(
        &mut self,
        context: &Context,
        shared: &mut Shared,
        (view, token): (usize, u64),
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
            Err(error) => {
                tracing::error!(?plan, %error, "the release failed and will be repeated");
                self.commit.cache.take_if(|cache| {
                    Some(cache.snapshot.mark) == self.commit.stored && self.run.is_none()
                });
                self.commit.waiting_releases.push((view, token));
                self.commit.next_release_at = context.now + RETRY_DELAY;
            }
        }
    }

    /// Writes the latest snapshot, skipping those that it superseded, and answers waiting requests.
    pub(in crate::engine::job) fn advance_commit(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
    ) {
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
        let is_withheld = mark.is_result && !self.outcome.may_release();
        if !is_stored
            && !is_withheld
            && !self.assignment.is_preparation()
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
        for (receiver, has_preparation) in std::mem::take(&mut self.commit.waiting_peers) {
            self.send_catch_up(
                context,
                shared,
                receiver,
                Some(mark.layer),
                Body::Snapshot,
                certified.encode_for_peer(has_preparation),
            );
        }
        if mark.is_result && is_stored && !is_withheld && context.now >= self.commit.next_release_at
        {
            for (view, token) in std::mem::take(&mut self.commit.waiting_releases) {
                let (assignment, snapshot) = (self.assignment.clone(), certified.snapshot.clone());
                self.spawn_task(context, move || {
                    let shares = compute_result_shares(&assignment, &snapshot, view);
                    JobOutput::Release {
                        request: (view, token),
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

    pub(in crate::engine::job) fn update_committed_layer(
        &mut self,
        context: &mut Context,
        shared: &Shared,
    ) {
        let peer_marks = self
            .iterate_peers(context.peers)
            .map(|(_, progress)| progress.stored);
        let mut marks: Vec<_> = peer_marks.chain([self.commit.stored]).flatten().collect();
        marks.sort_unstable_by(|left, right| right.cmp(left));
        let was_committed = self.commit.is_result_committed();
        let quorum_mark = marks.get(shared.parameters.get_quorum_size() - 1).copied();
        // If t+1 peers report the result as committed, this party needs no count of its own.
        let reported = self
            .iterate_peers(context.peers)
            .filter(|(_, progress)| progress.is_result_committed);
        let reported_mark = Corroboration::new(shared.parameters)
            .find_greatest(reported.filter_map(|(peer, progress)| Some((peer, progress.stored?))));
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
                || self.find_peers(holders, is_reported).len() > shared.parameters.threshold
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

    pub(in crate::engine::job) fn detect_slow_disk(&self, context: &Context, shared: &mut Shared) {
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

    pub(super) fn set_stored(&mut self, context: &mut Context, shared: &mut Shared, mark: Mark) {
        self.commit.stored = Some(mark);
        if mark.is_result {
            shared.statistics.finished_job_count += u64::from(self.commit.finished_at.is_none());
            self.commit
                .finished_at
                .get_or_insert(context.get_wall_time());
            shared.events.push_back(EngineEvent::Ended {
                plan: self.assignment.plan,
            });
        }
        self.write_summary(context);
        self.update_committed_layer(context, shared);
    }
}
