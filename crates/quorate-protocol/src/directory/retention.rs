//! Deletes jobs, blobs and keys that are no longer needed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::job::Job;
use super::job_id::JobId;
use super::job_id::JobRegisters;
use super::plan::Closing;
use super::{Directory, Message};
use crate::action::Delivery;
use crate::context::Context;
use crate::engine::{Engine, list_snapshot_names};
use crate::ids::{Digest, PartyId, encode_value};
use crate::message;
use crate::peers::ClockOffset;
use crate::storage::{BlobName, StoredState};
use crate::time::Timestamp;

const SCAN_INTERVAL: Duration = Duration::from_secs(1);
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(5);
const MAX_ANNOUNCED_GROUP_COUNT: usize = 256;
/// How long a party must have been part of a quorum before it deletes anything, and how long a blob
/// outlives its last reference. Both give late decisions time to arrive.
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(60);
/// How long a result stays available at least, even if the job ended long after it became due.
const MAX_RESULT_GRACE_PERIOD: Duration = Duration::from_secs(3600);

/// What remains of a job for good.
#[derive(Serialize, Deserialize)]
pub(super) struct Tombstone(pub(super) Closing);

pub(super) struct Retention {
    next_scan_at: Timestamp,
    /// Since when the party has been synchronized and in contact with a quorum, without a clock step.
    connected_since: Option<Timestamp>,
    clock_offset: ClockOffset,
    has_pinned_stored_blobs: bool,
    /// The plans that had a checkpoint at start, until the first scan.
    stored_plans: BTreeSet<Digest>,
    /// The register groups that each peer last reported as expired.
    announcements: BTreeMap<PartyId, (Timestamp, BTreeSet<Vec<u8>>)>,
}

impl Retention {
    pub(super) fn new(stored: &StoredState) -> Self {
        let plans = stored.blobs.iter().filter_map(|name| match name {
            BlobName::Checkpoint(plan) => Some(*plan),
            _ => None,
        });
        Self {
            next_scan_at: Timestamp::default(),
            connected_since: None,
            clock_offset: ClockOffset::default(),
            has_pinned_stored_blobs: false,
            stored_plans: plans.collect(),
            announcements: BTreeMap::new(),
        }
    }

    pub(super) fn record_announcement(
        &mut self,
        now: Timestamp,
        peer: PartyId,
        groups: BTreeSet<Vec<u8>>,
    ) {
        if groups.len() <= MAX_ANNOUNCED_GROUP_COUNT {
            self.announcements.insert(peer, (now, groups));
        }
    }
}

impl Directory {
    pub(super) fn get_tombstone(&self, id: &JobId) -> Option<Tombstone> {
        postcard::from_bytes(self.registers.get_tombstone(&id.to_group())?).ok()
    }

    pub(super) fn apply_retention(&mut self, context: &mut Context, engine: &mut Engine) {
        let now = context.now;
        let offset = context.wall_clock.offset;
        let has_stepped =
            std::mem::replace(&mut self.retention.clock_offset, offset).differs_from(offset);
        if has_stepped || !(self.registers.is_synced() && self.has_quorum(context)) {
            self.retention.connected_since = None;
            return;
        }
        let grace_period = self.config.retention.min(MAX_GRACE_PERIOD);
        let connected_since = *self.retention.connected_since.get_or_insert(now);
        if now
            < self
                .retention
                .next_scan_at
                .max(connected_since + grace_period)
        {
            return;
        }
        self.retention.next_scan_at = now + SCAN_INTERVAL;
        let cutoff = Timestamp::default() + (now - (Timestamp::default() + grace_period));
        if !(self.dealt_inputs.as_ref()).is_some_and(|inputs| inputs.is_loading(&self.content)) {
            self.sweep_blobs(context, offset.to_wall_time(cutoff));
        }
        self.remove_orphaned_checkpoints(context, engine);
        let mut deletions = self.find_expired_jobs(context);
        let key_groups = self
            .keys
            .find_expired_groups(&self.find_used_epochs(), cutoff);
        deletions.extend(key_groups.into_iter().map(|group| (group, Vec::new())));
        deletions.truncate(MAX_ANNOUNCED_GROUP_COUNT);
        self.delete_agreed_groups(context, deletions);
    }

    /// Announces this party's expired groups, and deletes those that t peers have announced too.
    /// A deletion spreads to every party, so one wrong clock or setting must not cause it.
    fn delete_agreed_groups(&mut self, context: &mut Context, deletions: Vec<(Vec<u8>, Vec<u8>)>) {
        let announcements = &mut self.retention.announcements;
        announcements
            .retain(|_, (received_at, _)| context.now - *received_at <= ANNOUNCEMENT_LIFETIME);
        let mut undeleted_groups = BTreeSet::new();
        for (group, tombstone) in deletions {
            let supporters = announcements
                .values()
                .filter(|(_, groups)| groups.contains(&group));
            if supporters.count() < self.roster.get_parameters().threshold {
                undeleted_groups.insert(group);
            } else if let Err(error) = self.registers.delete_group(group.into(), tombstone.into()) {
                tracing::warn!(%error, "a deletion was refused");
            }
        }
        if !undeleted_groups.is_empty() {
            let message = message::Message::Directory(Message::Expired(undeleted_groups));
            context
                .outbox
                .send_message(context.responsive_peers, message, Delivery::Control);
        }
    }

    /// Removes the checkpoints of jobs that were deleted before the engine got their plans again.
    fn remove_orphaned_checkpoints(&mut self, context: &mut Context, engine: &mut Engine) {
        let mut plans = std::mem::take(&mut self.retention.stored_plans);
        for plan in self.jobs.values().filter_map(|job| job.plan.as_ref()) {
            for name in list_snapshot_names(plan.digest) {
                plans.remove(&name);
            }
        }
        for plan in plans {
            engine.remove_job(context, plan);
        }
    }

    /// An uploaded bundle is pinned until the deadline of its job. The horizon stays before the
    /// deadline of every job without a plan, so a storage receipt holds until the plan is decided.
    fn sweep_blobs(&mut self, context: &mut Context, cutoff: Timestamp) {
        let open_jobs = self.open_jobs.iter().filter_map(|id| self.jobs.get(id));
        let deadlines = open_jobs.map(|job| job.instance.get_deadline());
        // Pins are not durable: a blob from before the start may belong to any open job.
        if !std::mem::replace(&mut self.retention.has_pinned_stored_blobs, true) {
            (self.content).pin_unreferenced(
                deadlines
                    .clone()
                    .fold(context.get_wall_time(), Timestamp::max),
            );
        }
        self.content
            .sweep_blobs(context, deadlines.fold(cutoff, Timestamp::min));
    }

    /// Returns the register group and the tombstone of each job that is due for deletion.
    fn find_expired_jobs(&self, context: &Context) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut deletions = Vec::new();
        for (id, job) in &self.jobs {
            let Some(closing) = self.find_expired_closing(context, job) else {
                continue;
            };
            let tombstone = encode_value(&Tombstone(closing));
            if closing.is_end_of_series() {
                if self.iter_occurrences(id).count() == 1 {
                    deletions.push((id.with_occurrence(None).to_group(), tombstone.clone()));
                    deletions.push((id.to_group(), tombstone));
                }
                continue;
            }
            if !self.is_carry_source(id) {
                deletions.push((id.to_group(), tombstone));
            }
        }
        deletions
    }

    fn find_expired_closing(&self, context: &Context, job: &Job) -> Option<Closing> {
        let (plan, retention) = (&job.plan.as_ref()?.value, self.config.retention);
        let is_expired = context.now >= job.ended_at? + retention.min(MAX_RESULT_GRACE_PERIOD)
            && (context.get_wall_time() >= plan.get_due_time() + retention
                || context.now >= job.ended_at? + retention);
        is_expired.then_some(plan.closing)
    }

    fn find_used_epochs(&self) -> BTreeSet<u64> {
        (self.jobs.values())
            .filter_map(
                |job| match job.closing.as_ref().map(|closing| closing.value) {
                    Some(Closing::Run { key_epoch }) => Some(key_epoch),
                    Some(Closing::Cancelled { .. }) => None,
                    None => Some(job.claim.as_ref()?.get_key_epoch()),
                },
            )
            .collect()
    }
}
