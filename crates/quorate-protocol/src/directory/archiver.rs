//! Agrees with the peers on the jobs to archive.
//!
//! Archiving deletes the inputs, so a result can no longer be computed again. It therefore takes
//! 2t+1 parties that have stored the job's record and every result, as saving an input does.

use std::collections::BTreeSet;
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_types::ids::{Digest, PartyId, PlanDigest};
use quorate_types::time::Timestamp;

use super::announcements::{
    Announcement, Announcements, MAX_ANNOUNCED_ITEM_COUNT, MAX_SCANNED_JOB_COUNT, SCAN_INTERVAL,
};
use super::archive::encode_versioned;
use super::{Directory, Job, JobRegisters};
use crate::action::Delivery;
use crate::content::Content;
use crate::context::Context;

/// How long a record outlives the announcement of its job, for the entry to arrive.
const RECORD_PIN_DURATION: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct Archiver {
    delay: Duration,
    next_scan_at: Timestamp,
    votes: Announcements<Digest>,
}

impl Archiver {
    pub(crate) fn new(delay: Duration) -> Self {
        Self {
            delay,
            ..Self::default()
        }
    }

    pub(crate) fn record_votes(&mut self, now: Timestamp, peer: PartyId, votes: BTreeSet<Digest>) {
        self.votes.record_items(now, peer, votes);
    }

    /// Announces the jobs that this party can archive, and archives those that 2t peers have announced
    /// too. `has_result` tells whether this party has stored the committed result of a plan.
    pub(crate) fn handle_tick(
        &mut self,
        context: &mut Context,
        directory: &mut Directory,
        content: &mut Content,
        has_result: impl Fn(PlanDigest) -> bool,
    ) {
        if context.now < self.next_scan_at || !directory.is_synced() {
            return;
        }
        self.next_scan_at = context.now + SCAN_INTERVAL;
        let window_end = Timestamp::default()
            + (context.get_confirmed_time() - (Timestamp::default() + self.delay));
        let entries = (directory.history.iter_candidates(window_end))
            .take(MAX_SCANNED_JOB_COUNT)
            .filter_map(|id| Some((id, directory.get_job(id)?)))
            .filter(|(id, job)| self.is_unused(context, directory, id, job))
            .filter_map(|(id, job)| {
                Some((id.to_group(), directory.build_archive_entry(context, job)?))
            })
            .filter(|(_, (entry, _))| entry.list_results().into_iter().all(&has_result))
            .take(MAX_ANNOUNCED_ITEM_COUNT);
        let quorum_size = directory.roster.get_parameters().get_quorum_size();
        let mut own_votes = BTreeSet::new();
        for (group, (entry, record)) in Vec::from_iter(entries) {
            let (digest, vote) = (entry.record.digest, entry.compute_vote());
            let pinned_until = context.get_wall_time() + RECORD_PIN_DURATION;
            if !content.is_durable(digest) {
                content.store_blob(context, digest, record, pinned_until);
                continue;
            }
            content.pin_blob(digest, pinned_until);
            own_votes.insert(vote);
            if self.votes.count_supporters(context.now, &vote) + 1 >= quorum_size
                && let Err(error) =
                    (directory.registers).archive_group(group.into(), encode_versioned(&entry))
            {
                tracing::warn!(%error, "an archive entry was refused");
            }
        }
        if !own_votes.is_empty() {
            let message = Announcement::Archivable(own_votes).into();
            (context.outbox).send_message(context.responsive_peers, message, Delivery::Control);
        }
    }

    /// Returns whether `job` ended `delay` ago, and no other job can take an input from it.
    fn is_unused(&self, context: &Context, directory: &Directory, id: &JobId, job: &Job) -> bool {
        let wall_time = context.get_confirmed_time();
        let successor = id.get_successor().and_then(|id| directory.get_job(&id));
        (job.get_end_time()).is_some_and(|time| context.now >= time + self.delay)
            // An archived job expires by the wall time alone.
            && (job.get_plan()).is_some_and(|plan| plan.value.get_due_time() <= wall_time)
            // The plain ID of a series names an occurrence until the next one opens.
            && successor.is_none_or(|job| job.instance.get_opening_time() <= wall_time)
            && !directory.is_carry_source(id)
    }
}
