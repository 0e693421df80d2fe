//! Deletes jobs, blobs and keys that are no longer needed.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use quorate_agreement::register::RemovalKind;
use quorate_api::plan::Closing;
use quorate_circuit::report::MAX_REPORT_COUNT;
use quorate_component::peers::ClockOffset;
use quorate_component::storage::{BlobName, StoredState};
use quorate_transfer::content::Content;
use quorate_types::ids::PlanDigest;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::announcements::{MAX_ANNOUNCED_ITEM_COUNT, MAX_SCANNED_JOB_COUNT, SCAN_INTERVAL};
use super::key_retirement::{delete_unused_key_epochs, retire_key_epochs};
use super::{CarriedInputs, Directory, Job, JobRegisters, Knowledge};
use crate::context::Context;

/// How long a party must have been part of a quorum before it deletes anything, and how long a blob
/// outlives its last reference. Both give late decisions time to arrive.
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(60);
/// How long a result stays available at least, even if the job ended long after it became due.
const MAX_RESULT_GRACE_PERIOD: Duration = Duration::from_secs(3600);

/// What remains of a job for good.
#[derive(Serialize, Deserialize)]
pub(super) struct Tombstone(pub(super) Closing);

#[derive(Default)]
pub(crate) struct Retention {
    pub period: Duration,
    next_scan_at: Timestamp,
    /// Since when the party has been synchronized and in contact with a quorum, without a clock step.
    connected_since: Option<Timestamp>,
    clock_offset: ClockOffset,
    has_pinned_stored_blobs: bool,
    /// The plans that had a checkpoint or a result at start, until the first scan.
    stored_plans: Vec<PlanDigest>,
}

impl Retention {
    pub(crate) fn new(period: Duration, stored: &StoredState) -> Self {
        let plans = stored.blobs.iter().filter_map(|name| match name {
            BlobName::Checkpoint(plan) | BlobName::Result(plan) => Some(*plan),
            BlobName::Content(_) => None,
        });
        Self {
            period,
            stored_plans: plans.collect(),
            ..Self::default()
        }
    }

    /// Returns the monotonic time one grace period ago, if a scan is due.
    pub(crate) fn poll_scan(
        &mut self,
        context: &Context,
        directory: &Directory,
    ) -> Option<Timestamp> {
        let now = context.now;
        let offset = context.wall_clock.offset;
        let has_stepped = std::mem::replace(&mut self.clock_offset, offset).differs_from(offset);
        if has_stepped || !directory.is_in_contact(context) {
            self.connected_since = None;
            return None;
        }
        let grace_period = self.period.min(MAX_GRACE_PERIOD);
        let connected_since = *self.connected_since.get_or_insert(now);
        if now < self.next_scan_at.max(connected_since + grace_period) {
            return None;
        }
        self.next_scan_at = now + SCAN_INTERVAL;
        Some(Timestamp::default() + (now - (Timestamp::default() + grace_period)))
    }

    /// Supports the deletion of this party's expired jobs.
    /// Key epochs that were superseded before `cutoff` are deleted once they are proven unused.
    pub(crate) fn delete_agreed_groups(
        &mut self,
        context: &mut Context,
        directory: &mut Directory,
        cutoff: Timestamp,
    ) {
        retire_key_epochs(context, directory, cutoff);
        delete_unused_key_epochs(context, directory);
        let groups = (self.find_expired_jobs(context, directory).into_iter())
            .map(|(group, tombstone)| (group.into(), tombstone.into()));
        (directory.registers).support_group_removals(context, RemovalKind::Expiry, groups);
    }

    /// Returns the checkpoints that were on disk at start and belong to no job, once this party knows
    /// every plan that can have one. `list_plans` returns the plans that a checkpoint can belong to.
    pub(crate) fn take_orphaned_plans(
        &mut self,
        directory: &Directory,
        content: &Content,
        list_plans: fn(PlanDigest) -> [PlanDigest; 2],
    ) -> Vec<PlanDigest> {
        if self.stored_plans.is_empty()
            || directory.registers.get_caught_up_time().is_none()
            || directory.iter_open_jobs().any(|(_, job)| job.is_closing())
            || !directory.knows_needs(content, Knowledge::Jobs)
        {
            return Vec::new();
        }
        let mut plans = BTreeSet::new();
        for job in directory.jobs.values() {
            // Without its program, a job may be a set with any number of reports.
            let report_count = MAX_REPORT_COUNT as u8 * u8::from(job.get_program().is_none());
            if let Some(plan) = job.get_plan() {
                let reports = (0..report_count).map(Some).chain([None]);
                plans.extend(reports.map(|report| plan.digest.derive_report(report)));
            }
        }
        let has_job =
            |plan| plans.contains(&plan) || directory.archive.find_result_owner(plan).is_some();
        let mut names = std::mem::take(&mut self.stored_plans);
        names.retain(|&name| !list_plans(name).into_iter().any(has_job));
        names
    }

    /// An uploaded bundle is pinned until the deadline of its job. The horizon stays before the
    /// deadline of every job without a plan, so a storage receipt holds until the plan is decided.
    /// It also stays before the time up to which this party has read a quorum's decisions.
    pub(crate) fn sweep_blobs(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        content: &mut Content,
        cutoff: Timestamp,
    ) {
        let Some(caught_up_at) = directory.registers.get_caught_up_time() else {
            return;
        };
        let cutoff = context
            .wall_clock
            .offset
            .to_wall_time(cutoff.min(caught_up_at));
        let iter_deadlines = || directory.open_jobs.iter_deadlines().map(|(time, _)| time);
        // The pins of bundles are not durable: a blob from before the start may belong to any open job.
        if !std::mem::replace(&mut self.has_pinned_stored_blobs, true) {
            let last_deadline = iter_deadlines().next_back().unwrap_or_default();
            content.pin_unreferenced(last_deadline.max(context.get_wall_time()));
        }
        let horizon = iter_deadlines()
            .next()
            .map_or(cutoff, |time| time.min(cutoff));
        let has_unknown_needs = !directory.knows_needs(content, Knowledge::Final);
        content.sweep_blobs(context, horizon, has_unknown_needs);
    }

    /// Returns the register group and the tombstone of each job that is due for deletion.
    fn find_expired_jobs(
        &self,
        context: &Context,
        directory: &Directory,
    ) -> Vec<(Vec<u8>, Vec<u8>)> {
        let (history, archive) = (&directory.history, &directory.archive);
        let has_elapsed = |time, duration| context.get_wall_time() >= time + duration;
        let oldest = (history.iter_oldest_jobs())
            .map_while(|(opened_at, id)| has_elapsed(opened_at, self.period).then_some(id));
        // These can expire by the monotonic clock.
        let candidates = history.iter_candidates(Timestamp(u64::MAX));
        let ids =
            (oldest.take(MAX_SCANNED_JOB_COUNT)).chain(candidates.take(MAX_ANNOUNCED_ITEM_COUNT));
        let mut deletions = Vec::new();
        for id in ids.unique() {
            if deletions.len() >= MAX_ANNOUNCED_ITEM_COUNT {
                break;
            }
            if let Some(entry) = archive.get_entry(id) {
                let retained_since = match entry.closing {
                    Closing::Run { .. } => entry.summary.due_at,
                    Closing::Cancelled { .. } => entry.summary.due_at.min(entry.ended_at),
                };
                let is_expired = has_elapsed(retained_since, self.period)
                    && has_elapsed(entry.ended_at, self.period.min(MAX_RESULT_GRACE_PERIOD));
                deletions.extend(is_expired.then(|| (id.to_group(), entry.tombstone)));
                continue;
            }
            let job = &directory.jobs[id];
            let Some(closing) = (self.find_expired_closing(context, job))
                .filter(|_| directory.has_signed_definition(id, job))
            else {
                continue;
            };
            let tombstone = super::amendments::encode_tombstone(job, closing);
            if closing.is_end_of_series() {
                let mut archived = archive.iter_range(id.with_occurrence(None)..=id.clone());
                if directory.iter_occurrences(id).nth(1).is_none() && archived.next().is_none() {
                    deletions.push((id.with_occurrence(None).to_group(), tombstone.clone()));
                    deletions.push((id.to_group(), tombstone));
                }
                continue;
            }
            if !CarriedInputs::new(directory).is_carry_source(id) {
                deletions.push((id.to_group(), tombstone));
            }
        }
        deletions
    }

    fn find_expired_closing(&self, context: &Context, job: &Job) -> Option<Closing> {
        let (plan, retention) = (&job.get_plan()?.value, self.period);
        let is_expired = context.now
            >= job.get_end_time()? + retention.min(MAX_RESULT_GRACE_PERIOD)
            && (context.get_wall_time() >= plan.get_due_time(job.get_roster()) + retention
                || context.now >= job.get_end_time()? + retention);
        is_expired.then_some(plan.closing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::action::Outbox;
    use crate::directory::fixture::{create_context, create_resources, decide_plan, get_job_id};

    const PERIOD: Duration = Duration::from_secs(24 * 3600);

    #[test]
    fn job_that_ends_after_its_retention_period_is_kept_for_the_grace_period() {
        let (mut outbox, id) = (Outbox::default(), get_job_id());
        let context = &mut create_context(&mut outbox);
        let resources = &mut create_resources(context);
        let (retention, closing) = (
            Retention::new(PERIOD, &StoredState::default()),
            Closing::Run {
                key_epoch: 0,
                roster: None,
            },
        );
        decide_plan(context, resources, closing);
        let (directory, ended_at) = (&mut resources.directory, context.now + 10 * PERIOD);
        context.now = ended_at;
        assert_eq!(
            retention.find_expired_closing(context, &directory.jobs[&id]),
            None
        );
        directory.record_outcome(ended_at, &id, None);
        for (age, expected) in [
            (MAX_RESULT_GRACE_PERIOD / 2, None),
            (MAX_RESULT_GRACE_PERIOD, Some(closing)),
        ] {
            context.now = ended_at + age;
            assert_eq!(
                retention.find_expired_closing(context, &directory.jobs[&id]),
                expected
            );
        }
    }

    #[test]
    fn party_that_has_not_synced_never_scans() {
        let mut outbox = Outbox::default();
        let context = &mut create_context(&mut outbox);
        let directory = create_resources(context).directory;
        let mut retention = Retention::new(PERIOD, &StoredState::default());
        for _ in 0..3 {
            assert_eq!(retention.poll_scan(context, &directory), None);
            context.now = context.now + PERIOD;
        }
    }
}
