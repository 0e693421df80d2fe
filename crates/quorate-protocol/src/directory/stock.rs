//! Connects the engine's stocks of dealt randomness to jobs and their registers.

use bytes::Bytes;
use quorate_circuit::ProgramContext;

use super::Directory;
use super::job_id::JobRegisters;
use super::job_id::{FIRST_ENGINE_INDEX, JobId};
use super::outcome::OUTCOME_INDEX;
use crate::context::Context;
use crate::engine::{Engine, OpenJob};
use crate::ids::Digest;
use crate::register::RegisterKey;

impl Directory {
    /// Lets the engine deal for the job, in the expectation that every supplier submits.
    pub(super) fn open_stock(&mut self, context: &mut Context, engine: &mut Engine, id: &JobId) {
        if let Some(inputs) = &self.dealt_inputs
            && let Some(job) = self.jobs.get(id).filter(|job| job.ended_at.is_none())
            && let Some(program) = job.program.clone()
            && self.stocked_jobs.insert(job.digest, id.clone()).is_none()
        {
            let suppliers = job.instance.get_specification().suppliers.iter();
            let banks = suppliers.map(|bank| bank.to_index());

            engine.open_stock(OpenJob {
                job: job.digest,
                opening_time: job.instance.get_opening_time(),
                deadline: job.instance.get_deadline(),
                program_context: ProgramContext {
                    included_banks: banks.collect(),
                    ..program.create_context(self.roster.get_parameters())
                },
                program,
                keys: inputs.keys.clone(),
            });
            for (key, value) in self.registers.iter_group(&id.to_group()) {
                self.pass_decision(context, engine, key, value);
            }
        }
    }

    /// Discards the stock of a job that is deleted or cannot run, after its plan was removed.
    pub(super) fn discard_stock(&mut self, context: &mut Context, engine: &mut Engine, id: &JobId) {
        if let Some(job) = self.jobs.get(id).filter(|job| job.started_plan.is_none())
            && self.stocked_jobs.remove(&job.digest).is_some()
        {
            engine.discard_stock(context, job.digest);
        }
    }

    /// Passes the decision of a register that belongs to the engine on.
    pub(super) fn pass_decision(
        &self,
        context: &mut Context,
        engine: &mut Engine,
        key: &RegisterKey,
        value: &[u8],
    ) {
        if key.index >= FIRST_ENGINE_INDEX
            && let Some(job) = JobId::from_group(&key.group).and_then(|id| self.jobs.get(&id))
        {
            if key.index != OUTCOME_INDEX {
                engine.handle_decision(context, job.digest, value);
            } else if let Some(plan) = &job.plan {
                engine.handle_outcome(context, plan.digest, value);
            }
        }
    }

    pub(super) fn propose_for_engine(&mut self, job: Digest, index: u32, value: Bytes) {
        if let Some(id) = self.stocked_jobs.get(&job) {
            let key = RegisterKey::new(&id.to_group(), FIRST_ENGINE_INDEX | index);
            if let Err(error) = self.registers.propose_value(key, value) {
                tracing::warn!(job = %id, index, %error, "a proposal of the engine was refused");
            }
        }
    }
}
