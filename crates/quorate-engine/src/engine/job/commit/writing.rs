//! Writing snapshots to disk behind the computation, and serving them to peers and recipients.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_component::peers::timeouts::{COMMIT_RETRY_DELAY, SLOW_WRITE_DURATION};
use quorate_component::storage::{BlobName, WriteId};
use quorate_types::ids::{Digest, PartyId};
use quorate_types::time::Timestamp;

use super::{Commit, Summary, SummaryWrite, get_summary_key};
use crate::engine::final_snapshot::encode_final_snapshot;
use crate::engine::job::committee::Committee;
use crate::engine::job::state::JobView;
use crate::engine::message::Body;
use crate::engine::progress::Position;
use crate::engine::resources::JobContext;
use crate::engine::round::compute_result_shares;
use crate::engine::slots::KnownPositions;
use crate::engine::snapshot::CertifiedSnapshot;
use crate::engine::task::JobOutput;
use crate::engine::{EngineEvent, ResultShares, RunStatus};

/// A committed result stays in memory for this long after its last use.
const CACHE_DURATION: Duration = Duration::from_secs(3);

/// What a task has derived from the last snapshot with `digest`.
pub(super) struct FinalSnapshot {
    digest: Digest,
    is_pending: bool,
    /// Until its write starts.
    file: Option<Bytes>,
    /// The shares in the file, which the first releases take.
    shares: Option<ResultShares>,
}

impl Commit {
    /// Returns the file of `certified`. That of a result is built in a task, anew for each write.
    fn take_file(
        &mut self,
        context: &mut JobContext,
        job: &JobView,
        certified: &Arc<CertifiedSnapshot>,
    ) -> Option<Bytes> {
        let (data, digest) = (
            certified.disk_form.clone()?,
            certified.certificate.claim.digest,
        );
        if !certified.snapshot.position.is_result {
            return Some(data);
        }
        if let Some(last) = (self.final_snapshot.as_mut())
            .filter(|last| last.digest == digest && (last.is_pending || last.file.is_some()))
        {
            return last.file.take();
        }
        let (is_pending, file, shares) = (true, None, None);
        self.final_snapshot = Some(FinalSnapshot {
            digest,
            is_pending,
            file,
            shares,
        });
        let (assignment, result) = (job.assignment.clone(), certified.snapshot.clone());
        let identity = context.engine.identity.clone();
        job.channel.spawn_task(context, move || {
            // After an error the snapshot is written alone, and the release reports the cause.
            let shares = compute_result_shares(&assignment, &result, None).ok();
            let scope = (assignment.plan, assignment.compiler_version);
            let file = (shares.as_ref())
                .and_then(|shares| encode_final_snapshot(&identity, scope, shares, &data));
            JobOutput::FinalSnapshot(digest, file.unwrap_or(data), shares)
        });
        None
    }

    /// Applies the output of the task of [`Self::take_file`].
    pub(crate) fn set_final_snapshot(
        &mut self,
        digest: Digest,
        file: Bytes,
        shares: Option<ResultShares>,
    ) {
        if let Some(last) = (self.final_snapshot.as_mut()).filter(|last| last.digest == digest) {
            (last.is_pending, last.file, last.shares) = (false, Some(file), shares);
        }
    }

    /// Takes the shares of `view` that were derived for the file of the snapshot with `digest`. A repeated release
    /// derives them again.
    fn take_shares(&mut self, digest: Digest, view: usize) -> Option<ResultShares> {
        let last = (self.final_snapshot.as_mut()).filter(|last| last.digest == digest)?;
        let shares = last.shares.as_mut()?;
        let elements = std::mem::take(shares.views.get_mut(view)?);
        (!elements.is_empty()).then(|| ResultShares {
            views: vec![elements],
            ..*shares
        })
    }

    /// Queues a release for the time at which the result is durable here.
    pub(crate) fn queue_release(&mut self, view: Option<usize>) {
        if !self.waiting_releases.contains(&view) {
            self.waiting_releases.push(view);
        }
    }

    /// Queues a failed release again, for the result from the disk.
    pub(crate) fn repeat_release(&mut self, now: Timestamp, view: Option<usize>) {
        let result = self.stored.filter(|stored| stored.is_result);
        (self.cache).take_if(|cache| Some(cache.snapshot.position) == result);
        self.queue_release(view);
        self.next_release_at = now + COMMIT_RETRY_DELAY;
    }

    pub(crate) fn queue_peer(&mut self, peer: PartyId, has_preparation: bool) {
        if self.get_certified().is_some() {
            self.waiting_peers.insert(peer, has_preparation);
        }
    }

    pub(crate) fn is_writing(&self, id: WriteId) -> bool {
        self.write.is_some_and(|(own_id, ..)| own_id == id)
            || self.summary_write == Some(SummaryWrite::Pending(id))
    }

    /// Ends the write of the summary, and returns whether `id` is that write.
    pub(crate) fn finish_summary_write(
        &mut self,
        now: Timestamp,
        id: WriteId,
        is_durable: bool,
    ) -> bool {
        let is_summary = self.summary_write == Some(SummaryWrite::Pending(id));
        if is_summary {
            self.summary_write =
                (!is_durable).then_some(SummaryWrite::Failed(now + COMMIT_RETRY_DELAY));
        }
        is_summary
    }

    pub(crate) fn is_disk_slow(&self, now: Timestamp) -> bool {
        self.next_write_at > now
            || (self.write).is_some_and(|(.., started_at)| now - started_at > SLOW_WRITE_DURATION)
    }

    /// Ends the write. Returns the position for [`Self::set_stored`] if the snapshot `is_durable`.
    pub(crate) fn finish_write(&mut self, now: Timestamp, is_durable: bool) -> Option<Position> {
        let (_, position, _) = self.write.take()?;
        if !is_durable {
            self.next_write_at = now + COMMIT_RETRY_DELAY;
        } else {
            self.slots.finish_write(position);
        }
        is_durable.then_some(position)
    }

    /// Writes the latest snapshot, skipping those that it superseded, and answers waiting requests.
    pub(crate) fn advance_state(
        &mut self,
        context: &mut JobContext,
        job: &JobView,
        members: &Committee,
        is_read_needed: bool,
    ) {
        let (now, plan) = (context.now, job.channel.plan);
        let is_due = |write: &mut _| matches!(*write, SummaryWrite::Failed(time) if now >= time);
        // A result can become committed while it is recomputed or unreadable, and counts as such only afterwards.
        if self.summary_write.take_if(is_due).is_some() || self.summarized_result != self.stored {
            self.write_summary(context, job, members);
        }
        let Some(certified) = self.cache.clone() else {
            if is_read_needed && self.get_certified().is_some() {
                self.start_read(context, plan);
            }
            return;
        };
        let position = certified.snapshot.position;
        let is_stored = self.is_on_disk(position);
        let is_disk_free =
            self.write.is_none() && !(self.is_reading && self.slots.allows_rollback());
        // Recipients wait for the result, so its write overlaps that of an earlier snapshot, whose outcome
        // is then ignored. The disk applies them in order.
        let supersedes_write = position.is_result
            && !self.slots.allows_rollback()
            && self.write.is_some_and(|(_, other, _)| !other.is_result);
        let is_withheld = position.is_result && !job.may_release;
        if !(is_stored || is_withheld || job.assignment.is_preparation())
            && (is_disk_free || supersedes_write)
            && now >= self.next_write_at
            && let Some(data) = self.take_file(context, job, &certified)
        {
            let name = self.slots.start_write(plan, self.committed);
            let id = context.outbox.write_blob(BlobName::Checkpoint(name), data);
            self.write = Some((id, position, now));
        } else if is_stored && is_disk_free && self.slots.allows_rollback() {
            // The slot with `position` becomes the one in use.
            if self.stored != Some(position) || (position.is_result && self.finished_at.is_none()) {
                self.set_stored(context, job, members, position);
            }
            if self.is_result_committed() {
                self.slots
                    .delete_snapshots(context, plan, &|other| other != position);
            }
        }
        for (peer, has_preparation) in std::mem::take(&mut self.waiting_peers) {
            let certified = certified.clone();
            job.channel.spawn_task(context, move || {
                let data = certified.encode_for_peer(has_preparation);
                JobOutput::Answer(peer, Some(position.layer), Body::Snapshot, data)
            });
        }
        if position.is_result && is_stored && !is_withheld && now >= self.next_release_at {
            for view in std::mem::take(&mut self.waiting_releases) {
                let digest = certified.certificate.claim.digest;
                if let Some(shares) = view.and_then(|view| self.take_shares(digest, view)) {
                    context.push_event(EngineEvent::SharesReady { plan, view, shares });
                    continue;
                }
                let (assignment, result) = (job.assignment.clone(), certified.snapshot.clone());
                job.channel.spawn_task(context, move || {
                    JobOutput::Shares(view, compute_result_shares(&assignment, &result, view))
                });
            }
            if self.is_result_committed() && now - self.last_used_at > CACHE_DURATION {
                (self.cache, self.final_snapshot) = (None, None);
            }
        }
    }

    /// Records that the snapshot at `position` is on the disk.
    pub(crate) fn set_stored(
        &mut self,
        context: &mut JobContext,
        job: &JobView,
        members: &Committee,
        position: Position,
    ) {
        self.stored = Some(position);
        if position.is_result {
            context.engine.statistics.finished_job_count += u64::from(self.finished_at.is_none());
            let time = match context.wall_clock.is_unconfirmed {
                true => RunStatus::UNKNOWN_TIME,
                false => context.get_wall_time(),
            };
            self.finished_at.get_or_insert(time);
            let plan = job.channel.plan;
            context.push_event(EngineEvent::Ended { plan });
        }
        self.write_summary(context, job, members);
        self.count_copies(context, job, members);
    }

    /// Updates the committed snapshot from what the parties have stored.
    pub(crate) fn count_copies(
        &mut self,
        context: &mut JobContext,
        job: &JobView,
        members: &Committee,
    ) {
        let stored = (job.reports.iter_progress(context.peers)).filter_map(|(_, peer)| peer.stored);
        let mut positions = Vec::from_iter(stored.chain(self.stored));
        positions.sort_unstable_by(|left, right| right.cmp(left));
        let known = KnownPositions {
            stored: self.stored,
            committed: self.committed,
            quorum: (positions.get(context.parameters.get_quorum_size() - 1)).copied(),
        };
        let was_committed = self.is_result_committed();
        self.committed = self.slots.find_committed(context, job.reports, known);
        if !was_committed {
            self.write_summary(context, job, members);
        }
    }

    fn write_summary(&mut self, context: &mut JobContext, job: &JobView, members: &Committee) {
        if let Some((position, finished_at)) = self.stored.zip(self.finished_at)
            && self.is_result_committed()
        {
            let record = Summary::encode_record(&Summary {
                position,
                finished_at,
                committee: members.get_serving_members(),
                handoff_counts: members.get_handoff_counts(),
                compiler_version: job.assignment.compiler_version,
            });
            let key = get_summary_key(job.channel.plan);
            let id = (context.outbox).write_records(vec![(key, Some(record.into()))]);
            self.summary_write = Some(SummaryWrite::Pending(id));
            self.summarized_result = Some(position);
            context.push_event(EngineEvent::Committed {
                plan: job.channel.plan,
            });
        }
    }
}
