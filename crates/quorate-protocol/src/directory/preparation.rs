//! Decides which inputs of a job are worked on before it is due.
//!
//! No agreement is needed. A plan determines the preparation that it reads, and a party that still
//! waits for one input starts the preparation that the plan will most likely name.

use std::sync::Arc;
use std::time::Duration;

use quorate_circuit::{Phase, Program, ProgramContext};

use super::Directory;
use super::job::{HashedPlan, Job};
use super::job_id::JobId;
use super::plan::{Closing, Participation, Plan};
use super::slot::Certainty;
use crate::context::Context;
use crate::engine::{Assignment, Engine, RandomnessSource};
use crate::ids::Digest;
use crate::time::Timestamp;

/// A plan reads a preparation only if its early inputs were proposed this long before it became
/// due. With less, one sum of all inputs ends sooner (`journal/preparation.md`). The value is part
/// of the plan's format, because it selects the first stage.
const MIN_LEAD_DURATION: Duration = Duration::from_millis(750);
/// Bounds the results that are held for jobs that are not due. Other jobs prepare once they are due.
const MAX_HELD_BYTES: usize = 128 << 20;
/// How long after its job's deadline a preparation ranks, which is after every due job.
const RANK_DELAY: Duration = Duration::from_secs(24 * 3600);

impl Plan {
    /// Returns the plan of the preparation that this plan reads: the same plan without its last or
    /// late input. It has the `threshold` + 2 fresh inputs that the permutations are chosen from.
    pub(super) fn find_preparation(&self, threshold: usize) -> Option<Self> {
        let mut early_banks = self.find_banks(&[Participation::Fresh]);
        let get_time = |&bank: &usize| self.inputs[bank].as_ref().map(|input| input.committed_at);
        early_banks.sort_by_key(get_time);
        let supplier_count = self.job.get_specification().suppliers.len();
        if early_banks.len() + 1 < supplier_count {
            return None;
        }
        early_banks.truncate(supplier_count - 1);
        let lead = self.get_due_time() - early_banks.last().and_then(get_time)?;
        (lead >= MIN_LEAD_DURATION && early_banks.len() >= threshold + 2).then(|| Self {
            inputs: (self.inputs.iter().enumerate())
                .map(|(bank, input)| input.clone().filter(|_| early_banks.contains(&bank)))
                .collect(),
            ..self.clone()
        })
    }
}

impl Job {
    /// Returns the preparation of the plan in which the one supplier without an input is late.
    fn predict_preparation(&self, key_epoch: u64, threshold: usize) -> Option<Plan> {
        let ends = (self.slots.iter()).map(|slot| slot.find_end(Certainty::Probable));
        let plan = Plan {
            job: self.instance.clone(),
            closing: Closing::Run { key_epoch },
            inputs: ends.map(|end| end.record.cloned()).collect(),
        };
        plan.find_preparation(threshold)
    }
}

impl Directory {
    /// Starts the preparation of a job that is collecting inputs, if one input is missing.
    pub(super) fn prepare_job(&mut self, context: &mut Context, engine: &mut Engine, id: &JobId) {
        let Some(job) = self.jobs.get(id).filter(|job| !job.is_closing) else {
            return;
        };
        let Some((program, key_epoch)) = job.program.clone().zip(self.keys.get_latest_epoch())
        else {
            return;
        };
        let (Some(size_bytes), Ok(Some(randomness))) = (
            job.preparation_bytes,
            self.find_randomness(job.digest, key_epoch),
        ) else {
            return;
        };
        let rank = job.instance.get_deadline() + RANK_DELAY;
        let plan = job.predict_preparation(key_epoch, self.roster.get_parameters().threshold);
        let plan = plan.filter(|_| self.count_held_bytes(id) + size_bytes <= MAX_HELD_BYTES);
        if let Some(plan) = self.set_preparation(context, engine, id, plan) {
            engine.start_job(
                context,
                self.assign_preparation(&plan, program, randomness, rank),
            );
        }
    }

    /// Replaces the preparation of a job, and returns the new one with its digest.
    pub(super) fn set_preparation(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        id: &JobId,
        plan: Option<Plan>,
    ) -> Option<HashedPlan> {
        let plan = plan.map(|plan| HashedPlan {
            digest: Digest::from_value("quorate v1 preparation", &plan),
            value: Arc::new(plan),
        });
        let digest = plan.as_ref().map(|plan| plan.digest);
        let previous = std::mem::replace(&mut self.jobs.get_mut(id)?.preparation, plan.clone());
        if let Some(previous) = previous.filter(|previous| Some(previous.digest) != digest) {
            self.preparations.remove(&previous.digest);
            self.cancel_input_loads(previous.digest);
            engine.stop_job(context, previous.digest);
        }
        self.preparations
            .extend(digest.map(|digest| (digest, id.clone())));
        plan
    }

    pub(super) fn assign_preparation(
        &self,
        plan: &HashedPlan,
        program: Arc<Program>,
        randomness: RandomnessSource,
        due_at: Timestamp,
    ) -> Assignment {
        let threshold = self.roster.get_parameters().threshold;
        Assignment {
            plan: plan.digest,
            due_at,
            program,
            program_context: ProgramContext {
                phase: Phase::Preparation,
                ..ProgramContext::with_fresh_banks(threshold, plan.value.get_included_banks())
            },
            randomness,
            preparation: None,
            is_final: true,
        }
    }

    /// Returns the size of the preparations of the open jobs other than `id`.
    fn count_held_bytes(&self, id: &JobId) -> usize {
        let others = self.open_jobs.iter().filter(|other| *other != id);
        (others.filter_map(|other| self.jobs.get(other)))
            .filter(|job| job.preparation.is_some())
            .filter_map(|job| job.preparation_bytes)
            .sum()
    }
}
