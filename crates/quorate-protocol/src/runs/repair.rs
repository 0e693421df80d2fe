//! Repairs the inputs of unended jobs first, and ends jobs with lost inputs.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_api::names::get_bank_names;
use quorate_api::plan::SlotValue;
use quorate_component::peers::timeouts::LOSS_ANNOUNCEMENT_DURATION;
use quorate_types::delivery::Delivery;
use quorate_types::ids::{BankId, BankSet, Digest};
use quorate_types::names::summarize_banks;
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::Resources;
use super::backlog::Backlog;
use super::lost_programs::{LostPrograms, end_stored_jobs};
use crate::context::Context;
use crate::directory::{CarriedInputs, Directory, Job};
use crate::inputs::{InputGroups, ResharedInputs};

const SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// A party with an empty disk sees every retained job as unended, so a scan has a bound. It applies to the open jobs and
/// to the others separately, so that neither displace the others.
const MAX_SCANNED_JOB_COUNT: usize = 1024;

/// The sender has found that the inputs of these banks to a due job are lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostInputs(JobId, BankSet);

/// Open jobs by deadline, then the others from the newest to the oldest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Open(Timestamp),
    Planned(Reverse<Timestamp>),
}

struct UnendedJob {
    rank: Rank,
    /// The banks whose inputs any party has reported as lost. It only words a failure.
    reported_banks: BankSet,
    /// Since when this party has had proof of a loss.
    lost_since: Option<Timestamp>,
    /// When this party learned the plan.
    planned_at: Option<Timestamp>,
}

/// The unended jobs, in the order of their repair.
#[derive(Default)]
pub(super) struct RepairOrder {
    jobs: BTreeMap<JobId, UnendedJob>,
    order: BTreeSet<(Rank, JobId)>,
    next_scan_at: Timestamp,
    /// Whether anything was missing at the last scan, which may thus have found a loss.
    had_missing_items: bool,
    pub(super) lost_programs: LostPrograms,
}

impl RepairOrder {
    /// Applies a change of the job `id`, which may have been deleted.
    pub(crate) fn update_job(&mut self, now: Timestamp, resources: &Resources, id: &JobId) {
        if let Some(job) = self.jobs.get(id) {
            self.order.remove(&(job.rank, id.clone()));
        }
        let job = resources.directory.get_job(id);
        // An archived job has no inputs, and the archive repair counts its results.
        let is_archived = resources.directory.get_archive().contains_job(id);
        let Some(job) = job.filter(|job| !job.has_ended() && !is_archived) else {
            self.jobs.remove(id);
            return;
        };
        let rank = match job.get_plan() {
            None => Rank::Open(job.instance.get_deadline()),
            Some(_) => Rank::Planned(Reverse(job.instance.get_opening_time())),
        };
        let new_job = UnendedJob {
            rank,
            reported_banks: BankSet::default(),
            lost_since: None,
            planned_at: None,
        };
        let entry = self.jobs.entry(id.clone()).or_insert(new_job);
        entry.rank = rank;
        entry.planned_at = entry.planned_at.or(job.get_plan().map(|_| now));
        self.order.insert((rank, id.clone()));
    }

    /// Yields the jobs with a plan, in their order.
    fn iter_planned_ids(&self) -> impl Iterator<Item = &JobId> + Clone {
        let planned = (self.order.iter()).skip_while(|(rank, _)| matches!(rank, Rank::Open(_)));
        planned.map(|(_, id)| id)
    }

    fn iter_scanned_ids(&self) -> impl Iterator<Item = &JobId> + Clone {
        let open =
            (self.order.iter()).map_while(|(rank, id)| matches!(rank, Rank::Open(_)).then_some(id));
        (open.take(MAX_SCANNED_JOB_COUNT))
            .chain(self.iter_planned_ids().take(MAX_SCANNED_JOB_COUNT))
    }

    fn iter_scanned_jobs<'a>(&self, directory: &'a Directory) -> impl Iterator<Item = &'a Job> {
        self.iter_scanned_ids()
            .filter_map(|id| directory.get_job(id))
    }

    pub(crate) fn handle_message(&mut self, LostInputs(id, banks): LostInputs) {
        if let Some(job) = self.jobs.get_mut(&id) {
            job.reported_banks = &job.reported_banks | &banks;
        }
    }

    /// Returns whether the job's inputs have been lost for [`LOSS_ANNOUNCEMENT_DURATION`].
    fn update_loss(&mut self, now: Timestamp, id: &JobId, lost_banks: &BankSet) -> bool {
        self.jobs.get_mut(id).is_some_and(|job| {
            job.reported_banks = &job.reported_banks | lost_banks;
            job.lost_since = (!lost_banks.is_empty()).then(|| job.lost_since.unwrap_or(now));
            job.lost_since
                .is_some_and(|time| now - time >= LOSS_ANNOUNCEMENT_DURATION)
        })
    }

    /// Returns the jobs whose inputs a scan has found lost.
    pub(crate) fn handle_tick(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        backlog: &Backlog,
    ) -> Vec<JobId> {
        let mut lost_input_ids = Vec::new();
        if context.now >= self.next_scan_at {
            self.next_scan_at = context.now + SCAN_INTERVAL;
            // Only a missing item can be repaired or lost, so a complete party examines no job.
            let has_missing_items = resources.content.iter_missing_blobs().next().is_some()
                || (resources.inputs.get_reshared())
                    .is_some_and(ResharedInputs::has_unmoved_inputs)
                || !resources.reductions.list_invalid_inputs().is_empty();
            resources.query_failures(context);
            if std::mem::replace(&mut self.had_missing_items, has_missing_items)
                || has_missing_items
            {
                self.prioritize_blobs(context, resources, backlog);
                for id in Vec::from_iter(self.iter_scanned_ids().cloned()) {
                    self.detect_loss(context, resources, id.clone());
                    lost_input_ids.extend(self.jobs[&id].lost_since.map(|_| id));
                }
                end_stored_jobs(context.now, resources, self.iter_scanned_ids());
                (self.lost_programs).propose_failures(context, resources, self.iter_scanned_ids());
            }
            if resources.inputs.get_reshared().is_some() && !resources.content.has_predecessor() {
                let ids = self.iter_planned_ids().take(MAX_SCANNED_JOB_COUNT);
                ids.for_each(|id| resources.directory.propose_missing_outcome(id));
            }
        }
        lost_input_ids
    }

    pub(super) fn iter_pending_results(
        &self,
        context: &Context,
        resources: &Resources,
    ) -> impl Iterator<Item = Timestamp> {
        let may_lack_result = |job: &Job| {
            job.get_report_set().is_none()
                && (job.get_plan())
                    .is_some_and(|plan| resources.engine.may_lack_result(context, plan.digest))
        };
        (self.iter_planned_ids())
            .filter(move |id| resources.directory.get_job(id).is_some_and(may_lack_result))
            .map(|id| self.jobs[id].planned_at.unwrap_or_default())
    }

    /// Returns the cause of the failure of the job `id`, if inputs of it were reported as lost.
    pub(crate) fn describe_lost_inputs(&self, roster: &Roster, id: &JobId) -> Option<String> {
        let banks =
            &self.jobs.get(id)?.reported_banks & &BankSet::with_all(roster.get_bank_count());
        let names = get_bank_names(roster, banks.iter().map(BankId::to_index));
        (!names.is_empty()).then(|| {
            format!(
                "the saved inputs of {} are lost: too few parties still hold them",
                summarize_banks(&names)
            )
        })
    }

    /// Returns the input blobs that an unended job may read, each with the position of the first such
    /// job. This only orders the repair: the other retained inputs follow them.
    fn rank_input_blobs(&self, directory: &Directory, backlog: &Backlog) -> BTreeMap<Digest, u64> {
        let mut ranks = BTreeMap::new();
        for (rank, job) in (0..).zip(self.iter_scanned_jobs(directory)) {
            // Such a job only waits for its result. A set is in the backlog only by an unknown program.
            if job.get_report_set().is_none()
                && (job.get_plan()).is_some_and(|plan| backlog.contains_job(plan.digest))
            {
                continue;
            }
            for digest in (job.iter_input_blobs()).chain(list_carried_blobs(directory, job)) {
                ranks.entry(digest).or_insert(rank);
            }
        }
        ranks
    }

    fn prioritize_blobs(
        &self,
        context: &mut Context,
        resources: &mut Resources,
        backlog: &Backlog,
    ) {
        let (directory, content) = (&resources.directory, &mut resources.content);
        let ranks = LazyCell::new(|| self.rank_input_blobs(directory, backlog));
        // Before the sync, ended jobs look open.
        if directory.is_synced() && content.iter_missing_blobs().any(|blob| !blob.is_lost) {
            for (rank, job) in (0..).zip(self.iter_scanned_jobs(directory)) {
                for id in job.instance.get_specification().iter_content() {
                    content.prioritize_repair(id.digest, rank);
                }
            }
            for (&digest, &rank) in ranks.iter() {
                content.prioritize_repair(digest, rank);
            }
        }
        (resources.inputs).find_missing_shares(context, content, &ranks);
    }

    fn detect_loss(&mut self, context: &mut Context, resources: &mut Resources, id: JobId) {
        let Some((job, plan)) =
            (resources.directory.get_job(&id)).and_then(|job| Some((job, job.get_plan()?)))
        else {
            return;
        };
        let mut lost_banks = resources.find_lost_banks(job);

        if !lost_banks.is_empty() {
            let message = LostInputs(id.clone(), lost_banks.clone()).into();
            (context.outbox).send_message(context.responsive_peers, message, Delivery::Control);
        }
        if self.update_loss(context.now, &id, &lost_banks) {
            if job.has_summed_inputs() {
                lost_banks = InputGroups::from_plan(job, &plan.value).add_first_banks(&lost_banks);
            }
            (resources.engine).handle_lost_inputs(context, plan.digest, lost_banks);
        }
    }
}

/// Returns the blobs of the inputs that an open occurrence of a series may carry forward.
fn list_carried_blobs(directory: &Directory, job: &Job) -> Vec<Digest> {
    let mut digests = Vec::new();
    if job.get_plan().is_none() && job.instance.occurrence.is_some() {
        for bank in 0..job.get_slots().len() {
            if let Some(SlotValue::Carried(record)) =
                CarriedInputs::new(directory).find_carried_value(&job.instance, bank)
            {
                digests.extend(record.bundle.iter_content().map(|id| id.digest));
            }
        }
    }
    digests
}

#[cfg(test)]
mod tests {
    use quorate_api::plan::Closing;

    use super::*;
    use crate::action::Outbox;
    use crate::directory::fixture::{create_context, create_resources, decide_plan, get_job_id};

    #[test]
    fn job_is_scanned_once_until_it_ends() {
        let (mut outbox, id) = (Outbox::default(), get_job_id());
        let context = &mut create_context(&mut outbox);
        let resources = &mut create_resources(context);
        let mut order = RepairOrder::default();
        let mut count_jobs = |resources: &mut Resources| {
            order.update_job(Timestamp::default(), resources, &id);
            order.iter_scanned_jobs(&resources.directory).count()
        };
        assert_eq!(count_jobs(resources), 1);
        decide_plan(
            context,
            resources,
            Closing::Run {
                key_epoch: 0,
                roster: None,
            },
        );
        assert_eq!(count_jobs(resources), 1);
        resources.directory.record_outcome(context.now, &id, None);
        assert_eq!(count_jobs(resources), 0);
    }

    #[test]
    fn loss_is_final_only_after_an_uninterrupted_announcement() {
        let (mut outbox, id) = (Outbox::default(), get_job_id());
        let context = &mut create_context(&mut outbox);
        let resources = &mut create_resources(context);
        let (mut order, lost) = (RepairOrder::default(), BankSet::from_indices([1]));
        order.update_job(context.now, resources, &id);
        let verdicts = [&lost, &BankSet::default(), &lost, &lost].map(|banks| {
            context.now = context.now + LOSS_ANNOUNCEMENT_DURATION;
            order.update_loss(context.now, &id, banks)
        });
        assert_eq!(verdicts, [false, false, false, true]);
        // Bank 9 is not in the roster.
        order.handle_message(LostInputs(id.clone(), BankSet::from_indices([2, 9])));
        let cause = order.describe_lost_inputs(resources.directory.get_roster(), &id);
        assert!(cause.unwrap().contains("of bank-02, bank-03 are lost"));
    }
}
