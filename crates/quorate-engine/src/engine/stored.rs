//! The jobs that the engine knows only by their stored snapshots, and which results this party has.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::request::StoredProgress;
use quorate_component::storage::{BlobName, StoredState};
use quorate_types::identity::Identity;
use quorate_types::ids::PlanDigest;

use super::context::Context;
use super::job::{JobState, Summary, get_summary_key};
use super::progress::Position;
use super::{Engine, RunState, RunStatus, list_snapshot_names};

use crate::lazy_program::LazyProgram;

/// The names of the snapshots whose jobs are not started, each with the summary of a committed result.
pub(super) struct StoredJobs(BTreeMap<PlanDigest, Option<Summary>>);

fn convert_position(position: Option<Position>) -> StoredProgress {
    match position {
        Some(position) if position.is_result => StoredProgress::Result,
        position => StoredProgress::Layer(position.map_or(0, |position| position.layer)),
    }
}

fn find_summary_record(stored: &StoredState, name: PlanDigest) -> Option<&Bytes> {
    let mut names = list_snapshot_names(name).into_iter();
    names.find_map(|name| stored.records.get(&get_summary_key(name)))
}

/// Returns whether a party that starts from `stored` takes the snapshot `name` for a result without reading it.
pub fn has_result_summary(stored: &StoredState, name: PlanDigest) -> bool {
    find_summary_record(stored, name).is_some()
}

impl Engine {
    /// Returns the identity that opens the shares in this party's last snapshots.
    pub fn get_identity(&self) -> &Arc<Identity> {
        &self.resources.identity
    }

    /// Returns whether the job of `plan` is started.
    pub fn is_started(&self, plan: PlanDigest) -> bool {
        self.scheduler.get_job(plan).is_some()
    }

    /// Returns whether this party has a snapshot of `plan`, or a job that may write one.
    pub fn may_have_snapshot(&self, plan: PlanDigest) -> bool {
        self.is_started(plan) || self.stored_jobs.contains_job(plan)
    }

    /// Returns the version of the compiler that has made this party's committed result of `plan`, if it has one.
    pub fn get_result_compiler_version(&self, plan: PlanDigest) -> Option<u32> {
        let stored_version =
            (self.stored_jobs.get_summary(plan)).map(|summary| summary.compiler_version);
        let job = (self.scheduler.get_job(plan)).filter(|_| self.has_finished(plan));
        stored_version.or(job.map(|job| job.state.assignment.compiler_version))
    }

    /// Like [`Self::has_committed_result`], but also true while that result is computed again.
    pub fn has_finished(&self, plan: PlanDigest) -> bool {
        self.has_committed_result(plan)
            || (self.scheduler.get_job(plan)).is_some_and(|job| job.state.commit.has_finished())
    }

    /// Returns what this party has stored of a started or committed `plan`.
    pub fn get_stored_progress(&self, plan: PlanDigest) -> StoredProgress {
        let job = self.scheduler.get_job(plan);
        match job.and_then(|job| job.state.commit.get_stored()) {
            None if self.has_committed_result(plan) => StoredProgress::Result,
            position => convert_position(position),
        }
    }

    /// Returns the most that an earlier process of this party can have contributed to a commit of `plan`. Its disk
    /// may have lost that since, but then one of any 2t peers has it.
    pub fn get_max_progress(&self, context: &Context, plan: PlanDigest) -> StoredProgress {
        let own_progress = self.get_stored_progress(plan);
        let Some(job) = self.scheduler.get_job(plan) else {
            return own_progress;
        };
        let list_reports = || job.state.reports.iter_progress(context.peers);
        if own_progress != StoredProgress::Result
            && list_reports().count() + 1 < self.get_quorum_size()
        {
            return StoredProgress::Unknown;
        }
        (list_reports().map(|(_, peer)| convert_position(peer.stored))).fold(own_progress, Ord::max)
    }

    /// Replaces the program of `plan` with an equal one.
    pub fn replace_program(&mut self, plan: PlanDigest, program: LazyProgram) {
        if let Some(job) = self.scheduler.get_job_mut(plan) {
            job.state.assignment.program = program;
        }
    }

    /// Returns whether a job waits for the repetition of a failed read of the snapshot `name`.
    pub fn has_read_error(&self, name: PlanDigest) -> bool {
        let jobs = list_snapshot_names(name).map(|plan| self.scheduler.get_job(plan));
        jobs.iter()
            .flatten()
            .any(|job| job.state.commit.has_read_error())
    }

    /// Returns whether the snapshots of `plan` are being read.
    pub fn is_reading(&self, plan: PlanDigest) -> bool {
        (self.scheduler.get_job(plan)).is_some_and(|job| job.state.commit.is_reading())
    }

    /// Returns the started plans of which this party has stored no result or computes another, and that have not failed.
    pub fn iter_unfinished_plans(&self) -> impl Iterator<Item = PlanDigest> {
        let is_unfinished = |job: &JobState| {
            !job.commit.has_current_result() && job.outcome.get_failure().is_none()
        };
        (self.scheduler.iter_active_jobs())
            .filter_map(move |(plan, job)| is_unfinished(&job.state).then_some(plan))
    }
}

impl StoredJobs {
    pub(super) fn new(stored: &StoredState) -> Self {
        let snapshots = stored.blobs.iter().filter_map(|name| {
            let BlobName::Checkpoint(plan) = *name else {
                return None;
            };
            let record = find_summary_record(stored, plan);
            Some((
                plan,
                record.and_then(|record| Summary::decode_record(record)),
            ))
        });
        Self(snapshots.collect())
    }

    /// Records what `job` has stored, if anything.
    pub(super) fn insert_job(&mut self, job: &JobState) {
        let commit = &job.commit;
        if commit.get_stored().is_some() || commit.is_restoring() || commit.has_pending_write() {
            let result = (commit.get_stored().zip(commit.get_finished_at()))
                .filter(|_| commit.is_result_committed());
            let summary = result.map(|(position, finished_at)| Summary {
                position,
                finished_at,
                committee: job.committee.get_serving_members(),
                handoff_counts: job.committee.get_handoff_counts(),
                compiler_version: job.assignment.compiler_version,
            });
            self.0.insert(job.assignment.plan, summary);
        }
    }

    /// Returns `None` if no snapshot has `name`, and otherwise its summary, if it has one.
    pub(super) fn remove_snapshot(&mut self, name: PlanDigest) -> Option<Option<Summary>> {
        self.0.remove(&name)
    }

    pub(super) fn contains_job(&self, plan: PlanDigest) -> bool {
        (list_snapshot_names(plan).iter()).any(|name| self.0.contains_key(name))
    }

    pub(super) fn get_summary(&self, plan: PlanDigest) -> Option<&Summary> {
        (list_snapshot_names(plan).iter()).find_map(|name| self.0.get(name)?.as_ref())
    }

    /// Returns the status of `plan`, if its result is committed.
    pub(super) fn get_status(&self, plan: PlanDigest) -> Option<RunStatus> {
        self.get_summary(plan).map(|summary| RunStatus {
            state: RunState::Finished,
            layer: summary.position.layer,
            committed_layer: summary.position.layer,
            committee: summary.committee,
            handoff_counts: summary.handoff_counts.clone(),
            finished_at: Some(summary.finished_at),
        })
    }
}

#[cfg(test)]
mod tests {
    use quorate_component::peers::timeouts::COMMIT_RETRY_DELAY;
    use quorate_component::storage::WriteError;
    use quorate_types::ids::{Attempt, Digest, PartySet, encode_value};
    use quorate_types::time::Timestamp;

    use super::*;
    use crate::engine::context::Action;
    use crate::engine::progress::Position;
    use crate::engine::tests::components::run_test;
    use crate::engine::tests::tentative_plan::Mode;

    fn build_summary() -> Summary {
        Summary {
            position: Position {
                attempt: Attempt(0),
                layer: 4,
                is_result: true,
            },
            finished_at: Timestamp(9),
            committee: PartySet::with_all(3),
            handoff_counts: Vec::new(),
            compiler_version: quorate_circuit::COMPILER_VERSION,
        }
    }

    #[test]
    fn failed_write_of_a_summary_is_repeated() {
        run_test(Mode::Prss, |job, context| {
            let (summary, key) = (build_summary(), get_summary_key(job.state.assignment.plan));
            job.restore_summary(&summary);
            let (view, _, commit, committee) = job.state.borrow_components(context);
            commit.set_stored(context, &view, committee, summary.position);
            for outcome in [Err(WriteError::DiskFull), Ok(())] {
                assert!(!job.is_idle(context));
                let mut actions = std::iter::from_fn(|| context.outbox.poll_action());
                let write = actions.find_map(|action| match action {
                    Action::WriteRecords { id, records } if records[0].0 == key => Some(id),
                    _ => None,
                });
                job.handle_written(context, write.unwrap(), &outcome);
                context.now = context.now + COMMIT_RETRY_DELAY;
                job.advance_state(context);
            }
            assert!(job.is_idle(context));
        });
    }

    #[test]
    fn snapshot_in_either_slot_is_finished_only_with_a_summary() {
        let plan = PlanDigest(Digest([1; 32]));
        let summary = build_summary();
        for name in list_snapshot_names(plan) {
            let mut stored = StoredState::default();
            stored.blobs.extend([BlobName::Checkpoint(name)]);
            let jobs = StoredJobs::new(&stored);
            assert!(jobs.contains_job(plan) && jobs.get_status(plan).is_none());

            (stored.records).insert(get_summary_key(plan), encode_value(&summary).into());
            let mut jobs = StoredJobs::new(&stored);
            assert_eq!(jobs.get_status(plan).unwrap().committed_layer, 4);
            assert!(jobs.remove_snapshot(name).is_some() && !jobs.contains_job(plan));
        }
    }
}
