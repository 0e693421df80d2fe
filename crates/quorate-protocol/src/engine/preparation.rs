//! Runs the preparation that a due job reads, and passes its result on.
//!
//! A preparation is a job of its own, with its own plan digest and labels. It has one attempt, so
//! all parties that hold its result hold shares of one polynomial. It is never written to disk:
//! a party that lacks it fetches it from a peer, or the parties compute it again.

use std::time::Duration;

use super::job::{Job, PreparationNeed};
use super::{Assignment, Engine};
use crate::context::Context;
use crate::ids::Digest;
use crate::time::Timestamp;

/// How much earlier than its due job a preparation ranks, in layers. It covers the preparation's
/// own layers and size, so that the jobs with the most layers left go first.
const RANK_LEAD_LAYER_COUNT: u32 = 10;

impl Engine {
    /// Starts, hands over or drops the preparation of the job `plan`, as that job requires.
    pub(super) fn advance_preparation(&mut self, context: &mut Context, plan: Digest) {
        let Some(job) = self.jobs.get(&plan) else {
            return;
        };
        if let Some(dependent) = job.dependent.filter(|_| !job.is_running()) {
            return self.advance_preparation(context, dependent);
        }
        let Some(preparation) = job.assignment.preparation.clone() else {
            return;
        };
        match job.get_preparation_need(context) {
            PreparationNeed::Undecided => {}
            PreparationNeed::Obsolete => self.stop_job(context, preparation.plan),
            PreparationNeed::Optional => {
                let outcome = self
                    .jobs
                    .get(&preparation.plan)
                    .and_then(Job::get_preparation_outcome);
                self.stop_job(context, preparation.plan);
                if let Some(outcome @ Ok(_)) = outcome {
                    self.update_job(context, plan, |job, context, shared| {
                        job.accept_preparation(context, shared, outcome)
                    });
                }
            }
            PreparationNeed::Missing => {
                let layer_rank = Duration::from_millis(self.shared.config.layer_rank_ms.into());
                let lead_us = (layer_rank * RANK_LEAD_LAYER_COUNT).as_micros() as u64;
                let due_at = Timestamp(job.assignment.due_at.0.saturating_sub(lead_us));
                self.await_preparation(context, plan, &preparation, due_at);
            }
        }
    }

    /// Ranks `preparation` at `due_at`, and gives its outcome to `dependent` once it has one.
    fn await_preparation(
        &mut self,
        context: &mut Context,
        dependent: Digest,
        preparation: &Assignment,
        due_at: Timestamp,
    ) {
        if !self.jobs.contains_key(&preparation.plan) {
            let assignment = Assignment {
                due_at,
                ..preparation.clone()
            };
            self.start_job(context, assignment);
        }
        let Some(job) = self.jobs.get_mut(&preparation.plan) else {
            return;
        };
        (job.dependent, job.assignment.due_at) = (Some(dependent), due_at);
        if let Some(outcome) = job.get_preparation_outcome() {
            self.update_job(context, dependent, |job, context, shared| {
                job.accept_preparation(context, shared, outcome)
            });
        }
    }
}
