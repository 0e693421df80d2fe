//! The events of a history, grouped by job.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_types::ids::{BankId, Digest, PlanDigest};

use super::removed_banks::collect_removals;
use crate::history::{EventKind, History, InputSeed, Submission, SubmitOutcome};
use crate::list_variant::ListVariant;

pub(super) type Jobs<'a> = BTreeMap<&'a str, JobRecord<'a>>;

#[derive(Default)]
pub(super) struct JobRecord<'a> {
    pub created_at: Option<Duration>,
    pub deadline: Duration,
    pub no_fault_time: Option<Duration>,
    pub excluded_closing_time: Duration,
    /// By submission ID.
    pub submissions: BTreeMap<u64, SubmissionRecord<'a>>,
    /// The distinct pairs of included banks and output.
    pub results: BTreeSet<(&'a [BankId], Digest)>,
    /// The job that each stale bank's input was submitted to.
    pub input_sources: BTreeMap<BankId, &'a str>,
    /// The occurrence that each late input of the result has missed.
    pub missed_jobs: BTreeMap<BankId, &'a str>,
    /// The late file of each bank for this occurrence, with the occurrence that is known to have saved it.
    pub late_files: BTreeMap<BankId, (InputSeed, Option<&'a str>)>,
    /// The maximum input age in periods, if the history states it.
    pub max_age_period_count: Option<u32>,
    /// The fewest inputs that the creator has signed, or 0.
    pub signed_minimum: usize,
    pub plans: BTreeSet<PlanDigest>,
    pub lists: BTreeSet<ListVariant>,
    /// The source and the correcting bank of a restatement.
    pub restatement: Option<(&'a str, BankId)>,
    /// The source of a follow-up.
    pub followed_job: Option<&'a str>,
    /// The added banks that the job waits for, each with the time of its removal.
    pub added_banks: BTreeMap<BankId, Option<Duration>>,
    pub may_be_cancelled: bool,
    pub is_cancelled: bool,
    pub failure: Option<&'a str>,
    /// When a client first learned that the plan is decided.
    pub closed_at: Option<Duration>,
    /// When the first result or failure reached a client.
    pub ended_at: Option<Duration>,
}

pub(super) struct SubmissionRecord<'a> {
    pub submission: &'a Submission,
    pub started_at: Duration,
    pub ended_at: Duration,
    pub outcome: SubmitOutcome,
}

impl JobRecord<'_> {
    /// Returns when each bank was first told that its input is saved.
    pub fn get_saved_times(&self) -> BTreeMap<BankId, Duration> {
        let mut times = BTreeMap::new();
        for record in self.submissions.values() {
            if record.outcome == SubmitOutcome::Saved {
                let time = times
                    .entry(record.submission.bank)
                    .or_insert(record.ended_at);
                *time = record.ended_at.min(*time);
            }
        }
        times
    }

    /// Returns when the job was both due and awaited, if it was created.
    pub fn get_due_time(&self, bank_count: usize) -> Option<Duration> {
        let due_at = self
            .get_completion_time(bank_count)
            .unwrap_or(self.deadline);
        Some(due_at.max(self.created_at?))
    }

    /// Returns the event from which the no-fault time counts. If that excludes the agreement on the
    /// last input, so does the time of a job that a fault has left open until its deadline.
    pub fn get_start_time(&self, bank_count: usize) -> Option<Duration> {
        let closed_at = self.deadline + self.excluded_closing_time;
        let saved_at = self.get_last_saved_time(bank_count).unwrap_or(closed_at);
        Some(saved_at.min(closed_at).max(self.created_at?))
    }

    /// Returns when the last of `bank_count` inputs was saved, if that was before the deadline.
    fn get_completion_time(&self, bank_count: usize) -> Option<Duration> {
        (self.get_last_saved_time(bank_count)).filter(|&last| last < self.deadline)
    }

    fn get_last_saved_time(&self, bank_count: usize) -> Option<Duration> {
        let mut saved_times = self.get_saved_times();
        let added_banks = self
            .added_banks
            .iter()
            .filter(|_| self.restatement.is_none());
        for (&bank, &removed_at) in added_banks {
            let time = saved_times
                .get(&bank)
                .copied()
                .into_iter()
                .chain(removed_at)
                .min()?;
            saved_times.insert(bank, time);
        }
        let bank_count = self
            .restatement
            .map_or(bank_count + self.added_banks.len(), |_| 1);
        let last = saved_times.values().copied().max();
        last.filter(|_| saved_times.len() == bank_count)
    }
}

pub(super) fn collect_jobs(history: &History) -> Jobs<'_> {
    let (mut jobs, removals) = (Jobs::new(), collect_removals(history));
    for event in &history.events {
        if let EventKind::PlanReported { job, .. }
        | EventKind::StatusReceived { job, .. }
        | EventKind::ResultReceived { job, .. }
        | EventKind::JobFailed { job, .. } = &event.kind
        {
            jobs.entry(job)
                .or_default()
                .closed_at
                .get_or_insert(event.time);
        }
        match &event.kind {
            EventKind::JobCreated {
                job,
                deadline,
                no_fault_time,
            } => {
                let record = jobs.entry(job).or_default();
                record.created_at.get_or_insert(event.time);
                record.deadline = *deadline;
                record.no_fault_time = *no_fault_time;
            }
            EventKind::ClosingTimeExcluded { job, closing_time } => {
                jobs.entry(job).or_default().excluded_closing_time = *closing_time;
            }
            EventKind::SubmitStarted(submission) => {
                let record = SubmissionRecord {
                    submission,
                    started_at: event.time,
                    ended_at: Duration::MAX,
                    outcome: SubmitOutcome::Unknown,
                };
                let job = jobs.entry(&submission.job).or_default();
                job.submissions.insert(submission.id, record);
            }
            EventKind::SubmitEnded(submission, outcome) => {
                let job = jobs.entry(&submission.job).or_default();
                if let Some(record) = job.submissions.get_mut(&submission.id) {
                    record.ended_at = event.time;
                    record.outcome = *outcome;
                }
            }
            EventKind::ResultReceived {
                job,
                included_banks,
                output,
                ..
            } => {
                let record = jobs.entry(job).or_default();
                record.results.insert((included_banks, *output));
                record.ended_at.get_or_insert(event.time);
            }
            EventKind::InputCarried {
                job,
                bank,
                source_job,
            } => {
                jobs.entry(job)
                    .or_default()
                    .input_sources
                    .insert(*bank, source_job);
            }
            EventKind::MinimumSigned { job, bank_count } => {
                jobs.entry(job).or_default().signed_minimum = *bank_count;
            }
            EventKind::InputAgeLimited { job, period_count } => {
                jobs.entry(job).or_default().max_age_period_count = Some(*period_count);
            }
            EventKind::LateSubmitStarted { job, bank, input } => {
                (jobs.entry(job).or_default().late_files).insert(*bank, (*input, None));
            }
            EventKind::LateInputSaved {
                job,
                bank,
                saving_job,
            } => {
                if let Some(file) = jobs.entry(job).or_default().late_files.get_mut(bank) {
                    file.1 = Some(saving_job);
                }
            }
            EventKind::LateInputUsed {
                job,
                bank,
                missed_job,
            } => {
                (jobs.entry(job).or_default().missed_jobs).insert(*bank, missed_job);
            }
            EventKind::SuppliersReported { job, banks } => {
                let added_banks = banks
                    .iter()
                    .filter(|bank| bank.to_index() >= history.bank_count);
                jobs.entry(job).or_default().added_banks = added_banks
                    .map(|&bank| {
                        (
                            bank,
                            removals.get(&bank).and_then(|removal| removal.effective_at),
                        )
                    })
                    .collect();
            }
            EventKind::PlanReported { job, plan } => {
                jobs.entry(job).or_default().plans.insert(*plan);
            }
            EventKind::ListReceived { job, list } => {
                jobs.entry(job).or_default().lists.insert(*list);
            }
            EventKind::FollowUpCreated { job, source_job } => {
                jobs.entry(job).or_default().followed_job = Some(source_job);
            }
            EventKind::OccurrenceRestated {
                job,
                source_job,
                bank,
            } => jobs.entry(job).or_default().restatement = Some((source_job, *bank)),
            EventKind::CancelStarted { job } => {
                jobs.entry(job).or_default().may_be_cancelled = true
            }
            EventKind::JobCancelled { job } => jobs.entry(job).or_default().is_cancelled = true,
            EventKind::JobFailed { job, reason } => {
                let record = jobs.entry(job).or_default();
                record.failure = Some(reason);
                record.ended_at.get_or_insert(event.time);
            }
            _ => {}
        }
    }
    jobs
}

/// What made a job due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DueCause {
    /// The last bank was told that its input is saved. The parties start about three hops earlier.
    LastInput,
    /// The deadline passed.
    Deadline,
}

/// Returns what made each job due, or will make it due without further submissions.
pub fn find_due_causes(history: &History) -> BTreeMap<String, DueCause> {
    let get_cause = |job: JobRecord| match job.get_completion_time(history.bank_count) {
        Some(_) => DueCause::LastInput,
        None => DueCause::Deadline,
    };
    let jobs = collect_jobs(history).into_iter();
    jobs.map(|(id, job)| (id.to_owned(), get_cause(job)))
        .collect()
}

/// Returns the time from due to result of each job that has a result.
pub fn measure_job_times(history: &History) -> BTreeMap<String, Duration> {
    collect_jobs(history)
        .into_iter()
        .filter(|(_, job)| !job.results.is_empty())
        .filter_map(|(id, job)| {
            let due_at = job.get_due_time(history.bank_count)?;
            Some((id.to_owned(), job.ended_at?.saturating_sub(due_at)))
        })
        .collect()
}
