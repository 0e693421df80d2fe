//! Hands plans to the engine, and records their outcomes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::{Phase, Program, ProgramContext};

use super::Directory;
use super::job::HashedPlan;
use super::job_id::JobId;
use super::job_id::JobRegisters;
use super::plan::JobFailure;
use super::slot::Certainty;
use super::specification::SpecificationError;
use super::task::{CLIENT_PRIORITY, Computed, spawn_task};
use crate::context::Context;
use crate::engine::{Assignment, Engine, RandomnessSource, RunState};
use crate::ids::{Digest, encode_value};
use crate::preparation::PreparedProgram;

impl Directory {
    /// Starts the decided plan, or the probable one while the job closes.
    pub(super) fn start_run(&mut self, context: &mut Context, engine: &mut Engine, id: &JobId) {
        let Some(job) = self.jobs.get(id) else {
            return;
        };
        if !job.is_closing || job.is_started_final || job.ended_at.is_some() {
            return;
        }
        let is_final = job.get_decided_plan().is_some();
        let plan = job.plan.clone();
        let Some(plan) = plan.or_else(|| job.build_plan(Certainty::Probable).map(HashedPlan::from))
        else {
            return;
        };
        let is_started = self.started_plans.contains_key(&plan.digest);
        if is_started && !is_final {
            return;
        }
        let program = job.program.clone();
        let job_digest = job.digest;
        let threshold = self.roster.get_parameters().threshold;
        let key_epoch = match job.failure.clone() {
            Some(failure) => Err(failure),
            None => plan.value.check_runnable(threshold),
        };
        if !is_started {
            self.stop_run(context, engine, id);
        }
        let source = key_epoch.and_then(|epoch| self.find_randomness(job_digest, epoch));

        let Some(job) = self.jobs.get_mut(id) else {
            return;
        };
        match (source, program) {
            (Err(failure), _) if is_final => {
                tracing::info!(job = %id, %failure, "the job failed");
                job.failure = Some(failure);
                job.ended_at = Some(context.now);
                self.discard_stock(context, engine, id);
            }
            (Ok(Some(randomness)), Some(program)) => {
                job.started_plan = Some(plan.clone());
                job.is_started_final = is_final;
                let assignment = self.assign_plan(&plan, program, randomness, is_final);
                self.started_plans.insert(plan.digest, id.clone());
                engine.start_job(context, assignment);
                for (key, value) in self.registers.iter_group(&id.to_group()) {
                    self.pass_decision(context, engine, key, value);
                }
                // The result may be on disk already, or have arrived before the plan's decision.
                self.end_job(context, engine, plan.digest);
            }
            _ => {}
        }
    }

    /// Returns the randomness of `job`, or `None` if the keys of `key_epoch` are not known yet.
    pub(super) fn find_randomness(
        &self,
        job: Digest,
        key_epoch: u64,
    ) -> Result<Option<RandomnessSource>, JobFailure> {
        if let Some(inputs) = &self.dealt_inputs {
            return Ok(Some(RandomnessSource::Dealt(inputs.keys.clone(), job)));
        }
        let keys = self.keys.find_keys(&self.registers, key_epoch)?;
        Ok(keys.map(RandomnessSource::Prss))
    }

    fn assign_plan(
        &self,
        plan: &HashedPlan,
        program: Arc<Program>,
        randomness: RandomnessSource,
        is_final: bool,
    ) -> Assignment {
        let parameters = self.roster.get_parameters();
        let due_at = plan.value.get_due_time();

        let included_banks = plan.value.get_included_banks();
        let bit_layout = program.get_bit_input_layout();
        let is_bit_input = |&bank: &usize| {
            (plan.value.inputs[bank].as_ref().zip(bit_layout.as_ref()))
                .is_some_and(|(record, layout)| record.bundle.has_bit_layout(layout, parameters))
        };
        let bit_input_banks = Vec::from_iter(included_banks.iter().copied().filter(is_bit_input));
        let v1_preparation = (bit_input_banks.first())
            .and_then(|_| plan.value.find_v1_preparation(parameters.threshold));
        let needs_dealers = program.get_dealer_count(parameters) > 0 || !bit_input_banks.is_empty();
        Assignment {
            plan: plan.digest,
            due_at,
            program_context: ProgramContext {
                included_banks,
                bit_input_banks,
                phase: match needs_dealers && !parameters.is_dealt {
                    true => Phase::Remainder,
                    false => Phase::Whole,
                },
                ..program.create_context(parameters)
            },
            program,
            randomness,
            needs_dealers,
            v1_preparation,
            is_final,
        }
    }

    /// Removes the job's plan from the engine.
    pub(super) fn stop_run(&mut self, context: &mut Context, engine: &mut Engine, id: &JobId) {
        if let Some(plan) = self
            .jobs
            .get_mut(id)
            .and_then(|job| job.started_plan.take())
        {
            self.started_plans.remove(&plan.digest);
            self.cancel_input_loads(plan.digest);
            if let Some(inputs) = &mut self.dealt_inputs {
                inputs.remove_readers(plan.digest);
            }
            engine.remove_job(context, plan.digest);
        }
    }

    /// Records the outcome of `plan`, if it is decided and has one.
    pub(super) fn end_job(&mut self, context: &Context, engine: &Engine, plan: Digest) {
        let Some(id) = self.started_plans.get(&plan) else {
            return;
        };
        let (Some(job), Some(status)) = (self.jobs.get_mut(id), engine.get_status(context, plan))
        else {
            return;
        };
        job.failure = match status.state {
            RunState::Failed(cause) if job.is_started_final => Some(JobFailure::Execution(cause)),
            RunState::Finished if job.is_started_final => None,
            _ => return,
        };
        tracing::info!(job = %id, failure = ?job.failure, "the job ended");
        if job.ended_at.is_some() {
            self.requests.restart_requests(id);
        }
        job.ended_at.get_or_insert(context.now);
        self.changed_jobs.insert(id.clone());
        self.cancel_input_loads(plan);
    }

    /// Decodes a program once for all waiting jobs that validate it against the same fields.
    pub(super) fn decode_programs(&mut self, context: &mut Context, digest: Digest, data: &Bytes) {
        let mut groups = BTreeMap::new();
        for id in self.program_loads.remove(&digest).unwrap_or_default() {
            if let Some(job) = self.jobs.get(&id) {
                let specification = job.instance.get_specification();
                let key = encode_value(&(&specification.recipients, specification.suppliers));
                let (_, ids) = groups.entry(key).or_insert((specification, Vec::new()));
                ids.push(id);
            }
        }
        for (specification, ids) in groups.into_values() {
            let (specification, roster, data) =
                (specification.clone(), self.roster.clone(), data.clone());
            spawn_task(context, CLIENT_PRIORITY, move || {
                Computed::Program(ids, specification.decode_program(&roster, &data))
            });
        }
    }

    pub(super) fn install_program(
        &mut self,
        ids: Vec<JobId>,
        program: Result<Program, SpecificationError>,
    ) {
        let program = program.map(Arc::new);
        let prepared_program = (program.as_ref().ok())
            .and_then(|program| PreparedProgram::new(program, self.roster.get_parameters()));
        for id in ids {
            let Some(job) = self.jobs.get_mut(&id) else {
                continue;
            };
            job.prepared_program = prepared_program.clone();
            match &program {
                Ok(program) => job.program = Some(program.clone()),
                Err(error) => job.failure = Some(JobFailure::Execution(error.to_string())),
            }
            self.changed_jobs.insert(id);
        }
    }
}
