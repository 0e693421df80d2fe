//! The jobs that the engine knows only by their stored snapshots.

use std::collections::BTreeMap;

use quorate_types::ids::PlanDigest;

use super::job::{JobState, Summary, get_summary_key};
use super::{RunState, RunStatus, list_snapshot_names};
use crate::storage::{BlobName, StoredState};

/// The names of the snapshots whose jobs are not started, each with the summary of a committed result.
pub(super) struct StoredJobs(BTreeMap<PlanDigest, Option<Summary>>);

impl StoredJobs {
    pub(super) fn new(stored: &StoredState) -> Self {
        let snapshots = stored.blobs.iter().filter_map(|name| {
            let BlobName::Checkpoint(plan) = *name else {
                return None;
            };
            let mut names = list_snapshot_names(plan).into_iter();
            let record = names.find_map(|name| stored.records.get(&get_summary_key(name)));
            let summary = record.and_then(|record| postcard::from_bytes(record).ok());
            Some((plan, summary))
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
    use quorate_types::ids::{Attempt, Digest, PartySet, encode_value};
    use quorate_types::time::Timestamp;

    use super::*;
    use crate::engine::progress::Position;

    #[test]
    fn snapshot_in_either_slot_is_finished_only_with_a_summary() {
        let plan = PlanDigest(Digest([1; 32]));
        let summary = Summary {
            position: Position {
                attempt: Attempt(0),
                layer: 4,
                is_result: true,
            },
            finished_at: Timestamp(9),
            committee: PartySet::with_all(3),
            handoff_counts: Vec::new(),
        };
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
