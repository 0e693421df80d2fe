//! The jobs that run in another roster epoch.

use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_api::request::{JobState, JobView, StoredProgress};
use quorate_component::peers::timeouts::ANNOUNCEMENT_LIFETIME;
use quorate_types::ids::PartySet;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Resources, Runs};
use crate::context::Context;
use crate::directory::{EndTimes, InheritedOutcome};

/// The fields of an old party's [`JobView`] that no later status may fall behind.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RunProgress {
    layer: u32,
    committed_layer: u32,
    stored_progress: Option<StoredProgress>,
    is_finished: bool,
    /// Whether an old party reports a failure. This epoch shows that only once it has decided the outcome.
    has_failed: bool,
    finished_at: Option<Timestamp>,
}

impl RunProgress {
    pub(crate) fn from_view(view: &JobView) -> Self {
        Self {
            layer: view.layer,
            committed_layer: view.committed_layer,
            stored_progress: Some(view.stored_progress)
                .filter(|&progress| progress != StoredProgress::Unknown),
            is_finished: view.state == JobState::Finished,
            has_failed: view.state == JobState::Failed,
            finished_at: view
                .finished_at
                .filter(|_| view.state == JobState::Finished),
        }
    }

    /// Returns whether the old party knows what it has stored.
    pub(crate) fn is_known(self) -> bool {
        self.stored_progress.is_some()
    }

    pub(crate) fn merge_progress(&mut self, other: Self) {
        self.layer = self.layer.max(other.layer);
        self.committed_layer = self.committed_layer.max(other.committed_layer);
        self.stored_progress = self.stored_progress.max(other.stored_progress);
        self.is_finished |= other.is_finished;
        self.has_failed |= other.has_failed;
        self.finished_at = self.finished_at.into_iter().chain(other.finished_at).min();
    }

    /// A finished job is reported as such before its result has moved.
    fn update_view(self, view: &mut JobView) {
        (view.layer, view.committed_layer) = (self.layer, self.committed_layer);
        let committed = StoredProgress::Layer(self.committed_layer);
        view.stored_progress = self
            .stored_progress
            .map_or(committed, |stored| stored.max(committed));
        if self.is_finished {
            (view.state, view.finished_at) = (JobState::Finished, self.finished_at);
        } else if self.has_failed {
            view.stored_progress = StoredProgress::Unknown;
        }
    }
}

/// How far the previous epoch has computed an inherited job whose status a client has requested.
#[derive(Default)]
pub(crate) struct InheritedProgress {
    /// The greatest progress that the old parties have reported.
    pub run: RunProgress,
    /// The time of the client's last request.
    pub requested_at: Timestamp,
    /// The time of the last query to the old parties, and those that have answered it.
    pub query: Option<(Timestamp, PartySet)>,
    /// The time of the last query that a quorum has answered.
    pub confirmed_at: Timestamp,
    /// The parties that have answered `query` without knowing what they have stored.
    pub restoring_parties: PartySet,
    /// Whether the query of `confirmed_at` had so many such answers that `run` may lack a committed layer.
    pub is_inconclusive: bool,
}

impl Runs {
    /// Returns whether a status should wait for the previous epoch's progress. A party learns that the old parties
    /// lack a quorum only after its own sync, so it waits for that sync no longer than a start takes.
    pub(crate) fn expects_inherited_progress(&self, now: Timestamp, resources: &Resources) -> bool {
        let is_starting =
            (self.queries_started_at).is_none_or(|time| now - time <= ANNOUNCEMENT_LIFETIME);
        self.missing_old_party_count == 0
            && (is_starting || resources.directory.has_recovered_decisions())
    }

    /// Adds the previous epoch's progress to `view`, if its job is inherited. Returns false until a quorum of
    /// that epoch has reported after `requested_at`, because a status must not fall behind an earlier one.
    pub(crate) fn add_inherited_progress(
        &mut self,
        resources: &Resources,
        view: &mut JobView,
        requested_at: Timestamp,
    ) -> bool {
        let (directory, is_due) = (
            &resources.directory,
            matches!(view.state, JobState::Running | JobState::Paused),
        );
        if !is_due
            || directory
                .get_job(&view.id)
                .is_none_or(|job| directory.find_inherited_plan(job).is_none())
        {
            return true;
        }
        let progress = self.inherited_progress.entry(view.id.clone()).or_default();
        progress.requested_at = progress.requested_at.max(requested_at);
        progress.run.update_view(view);
        if progress.is_inconclusive && view.state != JobState::Finished {
            view.stored_progress = StoredProgress::Unknown;
        }
        if view.state == JobState::Finished && view.id.get_report().is_none() {
            view.finished_at =
                (EndTimes::new(directory).find_decided_time(&view.id, false)).or(view.finished_at);
        }
        progress.confirmed_at >= requested_at
    }

    /// Returns whether the engine must not get the job `id`, because the previous epoch has its plan or the next
    /// one will. Applies the outcome of an inherited plan, which nothing else ends.
    pub(super) fn advance_foreign_job(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) -> bool {
        let directory = &resources.directory;
        let Some(job) = directory.get_job(id) else {
            return false;
        };
        if self.has_moved && job.get_plan().is_none() {
            self.stop_run(context, resources, id);
            self.randomness.stop_dealing(context, resources, id);
            return true;
        }
        let Some(plan) = directory.find_inherited_plan(job) else {
            return false;
        };
        // The reports of a set can end before its own outcome is decided.
        if job.has_ended() && (job.get_report_set().is_none() || job.get_failure().is_some()) {
            return true;
        }
        // The archive entry has replaced the outcome's register, and the job has loaded its failure from it.
        if directory.get_archive().contains_job(id) {
            if let Some(failure) = job.get_failure().cloned() {
                (resources.directory).record_outcome(context.now, id, Some(failure));
            }
            return true;
        }
        let is_undecodable =
            job.is_program_rejected() || resources.content.is_lost(job.get_program_blob().digest);
        let (is_single, is_set) = (
            job.is_single() || resources.has_result(plan),
            job.get_report_set().is_some(),
        );
        let outcome = directory.find_inherited_outcome(id, plan);
        let directory = &mut resources.directory;
        // A rejection of the program under this epoch's parameters says nothing about the previous epoch's run.
        directory.revoke_failure(context, id);
        match outcome {
            // Release 0.4.0 has decided such a failure also for a set with results, which only the program names.
            Some(InheritedOutcome::Failed(JobFailure::Execution(_), _))
                if !(is_single || is_set || is_undecodable) => {}
            Some(InheritedOutcome::Failed(failure, _)) => {
                directory.record_outcome(context.now, id, Some(failure))
            }
            // A set ends with its reports. A peer can claim any outcome, so the program takes precedence.
            Some(outcome)
                if !is_set
                    && (is_single
                        || (is_undecodable && matches!(outcome, InheritedOutcome::OwnResult))) =>
            {
                directory.record_own_result(id);
                self.inherited_results.insert(plan);
            }
            _ => {}
        }
        true
    }
}
