//! What a job does or waits for.

use quorate_api::trace::{Activity, Milestone};

use super::Job;
use super::state::RunPhase;
use crate::engine::trace::Observation;

impl Job {
    fn is_reading_spool(&self) -> bool {
        (self.state.grant.as_ref()).is_some_and(|grant| grant.preparation.is_loading)
            || self.mode.get_pool().is_some_and(|pool| pool.is_loading())
    }

    /// Returns the state that the job's trace records.
    pub(super) fn observe_state(&self) -> Observation {
        let state = &self.state;
        let (milestone, activity) = match &state.phase {
            _ if state.commit.get_finished_at().is_some() => (Milestone::Stored, None),
            RunPhase::Finished => (Milestone::Computed, Some(Activity::Disk)),
            RunPhase::Prepared(_) => (Milestone::Computed, None),
            RunPhase::Failed(_) => (Milestone::Started, None),
            RunPhase::Running(run) => {
                let is_decided = state.assignment.is_decided();
                let activity = match run.executor.get_activity() {
                    _ if state.commit.is_reading() => Activity::Disk,
                    _ if !state.committee.is_member() => Activity::Standby,
                    Some(Activity::Computing) => Activity::Computing,
                    _ if state.waiting_since.is_some() => Activity::Memory,
                    Some(Activity::Votes) if !is_decided => Activity::Agreement,
                    Some(Activity::Randomness) | None if self.is_reading_spool() => Activity::Disk,
                    Some(activity) => activity,
                    None => Activity::Randomness,
                };
                let milestone = match is_decided {
                    true => Milestone::PlanDecided,
                    false => Milestone::Started,
                };
                (milestone, Some(activity))
            }
        };
        Observation {
            activity,
            milestone,
            preparation: state
                .grant
                .as_ref()
                .map(|grant| grant.preparation.id.digest),
        }
    }
}
