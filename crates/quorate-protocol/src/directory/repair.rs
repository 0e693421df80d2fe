//! Repairs the inputs of unended jobs first, counts what is missing, and ends jobs with lost inputs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::job::Job;
use super::plan::{InputRecord, JobFailure, SlotValue};
use super::slot::Certainty;
use super::{Directory, JobId, Message};
use crate::action::Delivery;
use crate::context::Context;
use crate::engine::Engine;
use crate::ids::{Digest, PartyId, PartySet};
use crate::message;
use crate::time::Timestamp;

const SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// A party with an empty disk sees every retained job as unended, so a scan has a bound.
const MAX_SCANNED_JOB_COUNT: usize = 1024;
/// How long a party announces a loss before it abandons the job, so that all know the cause.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(3);

/// Open jobs by deadline, then the others from the newest to the oldest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Open(Timestamp),
    Planned(Reverse<Timestamp>),
}

struct UnendedJob {
    rank: Rank,
    /// The banks whose inputs any party has reported as lost. It only words a failure.
    reported_banks: PartySet,
    /// Since when this party has had proof of a loss.
    lost_since: Option<Timestamp>,
}

/// The unended jobs, in the order of their repair.
#[derive(Default)]
pub(super) struct RepairOrder {
    jobs: BTreeMap<JobId, UnendedJob>,
    order: BTreeSet<(Rank, JobId)>,
    next_scan_at: Timestamp,
}

impl RepairOrder {
    fn set_rank(&mut self, id: &JobId, rank: Option<Rank>) {
        if let Some(job) = self.jobs.get(id) {
            self.order.remove(&(job.rank, id.clone()));
        }
        let Some(rank) = rank else {
            self.jobs.remove(id);
            return;
        };
        let new_job = UnendedJob {
            rank,
            reported_banks: PartySet::default(),
            lost_since: None,
        };
        self.jobs.entry(id.clone()).or_insert(new_job).rank = rank;
        self.order.insert((rank, id.clone()));
    }

    fn iter_scanned_jobs(&self) -> impl Iterator<Item = &JobId> {
        self.order
            .iter()
            .take(MAX_SCANNED_JOB_COUNT)
            .map(|(_, id)| id)
    }

    /// Records that a party has found the inputs of `banks` to the job `id` lost.
    pub(super) fn record_lost_inputs(&mut self, id: &JobId, banks: PartySet) {
        if let Some(job) = self.jobs.get_mut(id) {
            job.reported_banks = job.reported_banks | banks;
        }
    }

    /// Returns whether the job's inputs have been lost for [`ANNOUNCEMENT_DURATION`].
    fn update_loss(&mut self, now: Timestamp, id: &JobId, lost_banks: PartySet) -> bool {
        self.record_lost_inputs(id, lost_banks);
        self.jobs.get_mut(id).is_some_and(|job| {
            job.lost_since = (!lost_banks.is_empty()).then(|| job.lost_since.unwrap_or(now));
            job.lost_since
                .is_some_and(|time| now - time >= ANNOUNCEMENT_DURATION)
        })
    }
}

impl Directory {
    /// Applies a change of the job `id`, which may have been deleted.
    pub(super) fn track_repair(&mut self, id: &JobId) {
        let job = self.jobs.get(id);
        if let Some(inputs) = &mut self.dealt_inputs {
            inputs.add_headers(job.into_iter().flat_map(Job::iter_input_blobs));
        }
        let rank = job
            .filter(|job| job.ended_at.is_none())
            .map(|job| match &job.plan {
                None => Rank::Open(job.instance.get_deadline()),
                Some(_) => Rank::Planned(Reverse(job.instance.get_opening_time())),
            });
        self.repair_order.set_rank(id, rank);
    }

    pub(super) fn advance_repair(&mut self, context: &mut Context, engine: &mut Engine) {
        if context.now >= self.repair_order.next_scan_at {
            self.repair_order.next_scan_at = context.now + SCAN_INTERVAL;
            self.prioritize_blobs(context);
            for id in Vec::from_iter(self.repair_order.iter_scanned_jobs().cloned()) {
                self.detect_loss(context, engine, id);
            }
        }
        if let Some(inputs) = &mut self.dealt_inputs {
            inputs.handle_tick(context, &mut self.content, self.registers.is_synced());
        }
    }

    /// Returns the number of blobs, input shares and results that the party lacks and can still get.
    pub(super) fn count_missing_blobs(&self, context: &Context, engine: &Engine) -> usize {
        let jobs = || {
            self.repair_order
                .iter_scanned_jobs()
                .filter_map(|id| self.jobs.get(id))
        };
        let lacks_result = |job: &&Job| {
            (job.plan.as_ref()).is_some_and(|plan| engine.may_lack_result(context, plan.digest))
        };
        let share_count = self.dealt_inputs.as_ref().map_or(0, |inputs| {
            inputs.count_missing_shares(&self.content, self.rank_input_blobs().into_keys())
        });
        self.content.get_missing_count()
            + share_count
            + jobs().filter(lacks_result).count()
            + self
                .repair_order
                .jobs
                .len()
                .saturating_sub(MAX_SCANNED_JOB_COUNT)
    }

    /// Returns the banks whose saved inputs to an unended `job` are proven to be gone.
    pub(super) fn find_lost_banks(&self, job: &Job) -> PartySet {
        let has_lost_shares = |record: &InputRecord| {
            (self.dealt_inputs.as_ref())
                .is_some_and(|inputs| inputs.is_lost(&self.content, record.bundle.header.digest))
        };
        let is_lost = |record: &InputRecord| {
            (record.bundle.iter_content()).any(|id| self.content.is_lost(id.digest))
                || has_lost_shares(record)
        };
        let slots = (0..)
            .map(PartyId)
            .zip(&job.slots)
            .filter(|_| job.ended_at.is_none());
        slots
            .filter(|(_, slot)| {
                slot.find_end(Certainty::Decided)
                    .record
                    .is_some_and(is_lost)
            })
            .map(|(bank, _)| bank)
            .collect()
    }

    /// Returns the cause of the failure of the job `id`, if inputs of it were reported as lost.
    pub(super) fn describe_lost_inputs(&self, id: &JobId) -> Option<String> {
        let banks = self.repair_order.jobs.get(id)?.reported_banks & self.roster.get_parties();
        let members = self.roster.get_members();
        let names: Vec<_> = banks
            .iter()
            .map(|bank| members[bank.to_index()].name.as_str())
            .collect();
        (!names.is_empty()).then(|| {
            format!(
                "the saved inputs of {} are lost: too few parties still hold them",
                names.join(", ")
            )
        })
    }

    /// Returns the input blobs that a job may still read, each with the position of the first such job.
    fn rank_input_blobs(&self) -> BTreeMap<Digest, u64> {
        let mut ranks = BTreeMap::new();
        for (rank, id) in (0..).zip(self.repair_order.iter_scanned_jobs()) {
            let Some(job) = self.jobs.get(id) else {
                continue;
            };
            // Such a job only waits for its result.
            if (job.plan.as_ref()).is_some_and(|plan| self.backlog.contains_job(plan.digest)) {
                continue;
            }
            for digest in job.iter_input_blobs().chain(self.list_carried_blobs(job)) {
                ranks.entry(digest).or_insert(rank);
            }
        }
        ranks
    }

    /// Returns the blobs of the inputs that an open occurrence of a series may carry forward.
    fn list_carried_blobs(&self, job: &Job) -> Vec<Digest> {
        let mut digests = Vec::new();
        if job.plan.is_none() && job.instance.occurrence.is_some() {
            for bank in 0..job.slots.len() {
                if let Some(SlotValue::Carried(record)) =
                    self.find_carried_value(&job.instance, bank)
                {
                    digests.extend(record.bundle.iter_content().map(|id| id.digest));
                }
            }
        }
        digests
    }

    fn prioritize_blobs(&mut self, context: &mut Context) {
        if self.dealt_inputs.is_none() && self.content.get_missing_count() == 0 {
            return;
        }
        let ranks = self.rank_input_blobs();
        // Before the sync, ended jobs look open.
        if self.registers.is_synced() {
            let jobs = self
                .repair_order
                .iter_scanned_jobs()
                .filter_map(|id| self.jobs.get(id));
            for (rank, job) in (0..).zip(jobs) {
                for id in job.instance.get_specification().iter_content() {
                    self.content.prioritize_repair(id.digest, rank);
                }
            }
            for (&digest, &rank) in &ranks {
                self.content.prioritize_repair(digest, rank);
            }
        }
        if let Some(inputs) = &mut self.dealt_inputs {
            inputs.find_missing_shares(context, &mut self.content, &ranks);
        }
    }

    fn detect_loss(&mut self, context: &mut Context, engine: &mut Engine, id: JobId) {
        let Some((job, plan)) =
            (self.jobs.get(&id)).and_then(|job| Some((job, job.plan.as_ref()?.digest)))
        else {
            return;
        };
        let lost_banks = self.find_lost_banks(job);
        let program = job.instance.get_specification().program.digest;
        if !lost_banks.is_empty() {
            let message = message::Message::Directory(Message::LostInputs(id.clone(), lost_banks));
            (context.outbox).send_message(context.responsive_peers, message, Delivery::Control);
        }
        if self.repair_order.update_loss(context.now, &id, lost_banks) {
            engine.handle_lost_inputs(context, plan, lost_banks);
        }
        // Without the program, no party can start the plan or serve a result of it.
        if self.content.is_lost(program)
            && let Some(job) = self.jobs.get_mut(&id)
            && job.program.is_none()
        {
            let cause = "the program of the job is lost: no party still holds it";
            job.failure = Some(JobFailure::Execution(cause.to_owned()));
            self.changed_jobs.insert(id);
        }
    }
}
