//! The jobs without a decided plan, indexed by what a timer may have to do for them, so that a tick scans none.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use quorate_api::job_id::JobId;
use quorate_api::specification::JobInstance;
use quorate_types::time::Timestamp;

use super::Job;
use super::closing::EndSupport;

/// The entries of one job in the indexes.
#[derive(PartialEq, Eq)]
struct IndexKeys {
    deadline: Timestamp,
    /// No amendment chain has to end for the job before this wall time.
    chain_end_at: Option<Timestamp>,
    is_ending: bool,
    source: Option<JobId>,
}

impl IndexKeys {
    fn from_job(job: &Job, is_cancelled: bool) -> Self {
        let (instance, specification) = (&job.instance, job.instance.get_specification());
        // The own chain ends first, and then that of the successor.
        let find_chain_end = |number: u32| {
            let instance = JobInstance {
                definition: instance.definition.clone(),
                occurrence: Some(number.saturating_add((!job.is_amendable).into())),
            };
            (instance.get_amendment_deadline().filter(|_| !is_cancelled)).unwrap_or_default()
        };
        Self {
            deadline: instance.get_deadline(),
            chain_end_at: (instance.occurrence.filter(|_| job.get_report().is_none()))
                .map(find_chain_end),
            is_ending: job.ends.closing_support > EndSupport::None,
            source: specification.get_source().cloned(),
        }
    }
}

#[derive(Default)]
pub(super) struct OpenJobs {
    jobs: BTreeMap<JobId, IndexKeys>,
    deadlines: BTreeSet<(Timestamp, JobId)>,
    chain_ends: BTreeSet<(Timestamp, JobId)>,
    ending_jobs: BTreeSet<JobId>,
    /// By source, the number of its open restatements and follow-ups.
    source_counts: BTreeMap<JobId, usize>,
}

impl OpenJobs {
    /// Adds `job`, or applies its changes. `is_cancelled` tells whether it has been cancelled while its chain is open.
    pub(super) fn update_job(&mut self, id: &JobId, job: &Job, is_cancelled: bool) {
        let keys = IndexKeys::from_job(job, is_cancelled);
        if self.jobs.get(id) == Some(&keys) {
            return;
        }
        self.remove_job(id);
        self.deadlines.insert((keys.deadline, id.clone()));
        (self.chain_ends).extend(keys.chain_end_at.map(|time| (time, id.clone())));
        self.ending_jobs.extend(keys.is_ending.then(|| id.clone()));
        if let Some(source) = &keys.source {
            *self.source_counts.entry(source.clone()).or_default() += 1;
        }
        self.jobs.insert(id.clone(), keys);
    }

    pub(super) fn remove_job(&mut self, id: &JobId) -> Option<()> {
        let keys = self.jobs.remove(id)?;
        self.deadlines.remove(&(keys.deadline, id.clone()));
        (self.chain_ends).remove(&(keys.chain_end_at.unwrap_or_default(), id.clone()));
        self.ending_jobs.remove(id);
        let (source, count) = self.source_counts.remove_entry(&keys.source?)?;
        (self.source_counts).extend((count > 1).then_some((source, count - 1)));
        Some(())
    }

    pub(super) fn iter_jobs(&self) -> impl Iterator<Item = &JobId> + Clone {
        self.jobs.keys()
    }

    pub(super) fn count_jobs(&self, range: Range<JobId>) -> usize {
        self.jobs.range(range).count()
    }

    /// Yields the jobs with their deadlines, the earliest first.
    pub(super) fn iter_deadlines(&self) -> impl DoubleEndedIterator<Item = (Timestamp, &JobId)> {
        self.deadlines.iter().map(|(deadline, id)| (*deadline, id))
    }

    /// Yields the occurrences whose own chain, or that of their successor, may have to end at the wall time `now`.
    pub(super) fn iter_due_chains(&self, now: Timestamp) -> impl Iterator<Item = &JobId> {
        (self.chain_ends.iter()).map_while(move |(time, id)| (*time <= now).then_some(id))
    }

    /// Yields the jobs for which this party supports the ends of their registers.
    pub(super) fn iter_ending_jobs(&self) -> impl Iterator<Item = &JobId> {
        self.ending_jobs.iter()
    }

    /// Returns whether an open job takes its inputs from the job `id`.
    pub(super) fn is_source(&self, id: &JobId) -> bool {
        self.source_counts.contains_key(id)
    }

    /// Returns whether the indexes have the present state of `job`. See [`Self::update_job`].
    pub(super) fn is_up_to_date(&self, id: &JobId, job: &Job, is_cancelled: bool) -> bool {
        self.jobs.get(id) == Some(&IndexKeys::from_job(job, is_cancelled))
    }
}
