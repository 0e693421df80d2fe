//! Hands plans to the engine, and handles its events.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_circuit::{Phase, Program, ProgramContext};
use quorate_engine::decided_plan::{Certainty, HashedPlan};
use quorate_engine::engine::{Assignment, Outcome, RandomnessSource, RunState};
use quorate_engine::job_order::{JobPosition, Priority};
use quorate_transfer::content::Content;
use quorate_types::ids::{JobDigest, PartyId, PlanDigest};

use super::lost_programs::find_decided_failure;
use super::plan_program::find_plan_program;
use super::randomness::{bind_dealt_randomness, pass_decision, pass_decisions};
use super::{FailureVote, Resources, Runs};
use crate::context::Context;
use crate::directory::{Directory, InputMaps, Job, JobRegister, JobRegisters, ProgramLoader};
use crate::inputs::InputGroups;
use crate::migration::holder_rule::check_earlier_rule;

impl Runs {
    /// Lets the due jobs that wait for memory load their programs, in the job order.
    pub(super) fn admit_queued_programs(&self, resources: &mut Resources) {
        let (directory, engine) = (&mut resources.directory, &resources.engine);
        let is_queued = |id| directory.get_job(id).is_some_and(Job::is_program_queued);
        if !self.active_jobs.iter().any(is_queued) {
            return;
        }
        // Jobs that only read or fetch a result have their own order, so that they delay no other job.
        let (mut finished_ids, mut running_ids) = (Vec::new(), Vec::new());
        for id in &self.active_jobs {
            let Some(plan) = directory.get_job(id).and_then(Job::get_plan) else {
                continue;
            };
            if directory.get_archive().contains_job(id) {
                // A client or the repair has opened it.
                ProgramLoader::new(directory).admit_queued_program(id);
            } else if self.backlog.contains_job(plan.digest)
                || engine.has_committed_result(plan.digest)
            {
                finished_ids.push(id);
            } else {
                running_ids.push(id);
            }
        }
        for ids in [running_ids, finished_ids] {
            ProgramLoader::new(directory)
                .admit_due_programs(&ids, engine.get_memory_budget_bytes());
        }
    }

    /// Starts the decided plan, or the probable one while the job closes.
    pub(super) fn start_run(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) -> Option<()> {
        let job = resources.directory.get_job(id)?;
        // A failure that is decided later replaces a provisional outcome.
        let has_ended = !self.needs_engine(job) && !job.is_outcome_provisional();
        if job.is_collecting() || has_ended || self.get_started_decision(id).is_some() {
            return None;
        }
        let plan = (job.get_plan().cloned()).or_else(|| {
            let plan = resources
                .directory
                .get_input_owner(job)
                .build_plan(Certainty::Probable)?;
            Some(plan.derive_report(id.get_report()))
        })?;
        if !self.jobs_by_plan.contains_key(&plan.digest) {
            self.stop_run(context, resources, id);
        } else if plan.decision.is_none() {
            return None;
        }
        let decided_failure = find_decided_failure(resources, resources.directory.get_job(id)?);
        // Only the engine derives this party's shares from its snapshot.
        let needs_derivation = resources.engine.has_committed_result(plan.digest)
            && resources.results.get_record(plan.digest).is_none();
        let directory = &mut resources.directory;
        let job = directory.get_job(id)?;
        let key_epoch = match job.get_failure().cloned().or(decided_failure) {
            Some(failure) => Err(failure),
            None => (plan.value.check_runnable(directory.get_roster())).or_else(|failure| {
                (plan.value.closing.get_key_epoch())
                    .filter(|_| needs_derivation)
                    .ok_or(failure)
            }),
        };
        let input_maps = (key_epoch.clone())
            .and_then(|_| directory.admit_inputs(context, &mut resources.content, id, &plan.value));
        // The failure may have been decided before this party began to wait for the lists.
        let input_maps = match input_maps {
            Ok(None) => find_decided_failure(resources, resources.directory.get_job(id)?)
                .map_or(Ok(None), Err),
            input_maps => input_maps,
        };
        let (directory, engine) = (&resources.directory, &mut resources.engine);
        let job = directory.get_job(id)?;
        let find_source = |maps| {
            if let Some(report) = job.get_program().as_deref().and_then(Program::get_report) {
                (plan.value).check_bounds(directory.get_roster(), report, id.get_report())?;
                if id.get_report().is_some() {
                    check_earlier_rule(&plan.value, report)?;
                }
            }
            Ok((
                self.randomness.find_source(directory, job, key_epoch?)?,
                maps,
            ))
        };
        match input_maps.and_then(find_source) {
            Ok(_) if job.get_report_set().is_some() => {}
            Ok((source, input_maps)) => {
                let assignment = assign_plan(
                    (directory, &resources.content),
                    job,
                    &plan,
                    job.get_program()?,
                    source?,
                    input_maps?,
                );
                self.started_plans.insert(id.clone(), plan.clone());
                self.jobs_by_plan.insert(plan.digest, id.clone());
                engine.start_job(context, assignment);
                self.result_check.add_plan(plan.digest);
                pass_decisions(context, directory, engine, job);
                pass_outcome(context, resources, id);
                if resources.engine.has_committed_result(plan.digest) {
                    self.require_result(resources, plan.digest);
                }
                // The result may be on disk already, or have arrived before the plan's decision.
                self.end_job(context, resources, plan.digest);
            }
            Err(failure) if plan.decision.is_some() => {
                if self.keep_committed_result(context, resources, id) {
                    return Some(());
                }
                tracing::info!(job = %id, %failure, "the job failed");
                let job = resources.directory.get_job(id)?;
                match resources.has_unlisted_reports(job) && !job.is_program_rejected() {
                    true => {
                        (resources.directory).record_provisional_failure(context.now, id, failure)
                    }
                    false => (resources.directory).record_outcome(context.now, id, Some(failure)),
                }
                if !self.started_plans.contains_key(id) {
                    self.randomness.stop_dealing(context, resources, id);
                }
            }
            Err(_) => {}
        }
        Some(())
    }

    /// Removes the job's plan from the engine.
    pub(super) fn stop_run(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) {
        if let Some(plan) = self.started_plans.remove(id) {
            self.jobs_by_plan.remove(&plan.digest);
            self.recomputed_plans.remove(&plan.digest);
            self.inherited_results.remove(&plan.digest);
            self.unrunnable_results.remove(&plan.digest);
            resources.cancel_input_requests(plan.digest);
            self.result_check.remove_plan(plan.digest);
            match resources
                .directory
                .get_archive()
                .find_result_owner(plan.digest)
            {
                Some(_) => resources.engine.unload_job(context, plan.digest),
                None => resources.delete_plan(context, plan.digest, Some(id)),
            }
        }
    }

    /// Records the outcome of `plan`, if it is decided and has one. Returns its job if that had
    /// ended before, because the party has then adopted the result of another attempt.
    pub(crate) fn end_job(
        &self,
        context: &Context,
        resources: &mut Resources,
        plan: PlanDigest,
    ) -> Option<&JobId> {
        let id = self.get_job_id(plan)?;
        self.get_started_decision(id)?;
        let failure = match resources.engine.get_status(context, plan)?.state {
            RunState::Failed(cause) => Some(JobFailure::Execution(cause)),
            RunState::Finished => None,
            RunState::Running | RunState::Paused => return None,
        };
        if !resources.directory.get_archive().contains_job(id) {
            tracing::info!(job = %id, ?failure, "the job ended");
        }
        let had_ended = resources.directory.get_job(id)?.has_ended();
        resources.directory.record_outcome(context.now, id, failure);
        resources.directory.mark_changed([id.clone()]);
        resources.inputs.handle_run_ended(plan);
        had_ended.then_some(id)
    }

    /// Handles the decision of the register `index` of the job `id`, which belongs to the engine.
    pub(crate) fn handle_decision(
        context: &mut Context,
        resources: &mut Resources,
        (id, register): (&JobId, JobRegister),
        value: &[u8],
    ) {
        if let Some(job) = resources.directory.get_job(id) {
            pass_decision(context, &mut resources.engine, job, register, value);
        }
        if register == JobRegister::Outcome {
            pass_outcome(context, resources, id);
            resources.directory.mark_changed([id.clone()]);
        }
        bind_dealt_randomness(context, resources, id);
    }

    /// Records the `vote` of `peer`, which may complete the evidence for a decided failure.
    pub(crate) fn handle_failure_vote(
        context: &mut Context,
        resources: &mut Resources,
        peer: PartyId,
        vote: FailureVote,
    ) {
        let id = vote.id.clone();
        if resources.find_outcome(&id).is_none() {
            (resources.outcomes).record_vote(&mut resources.directory, peer, vote);
            pass_outcome(context, resources, &id);
            let changed_id = resources.find_outcome(&id).map(|_| id);
            resources.directory.mark_changed(changed_id);
        }
    }

    /// Proposes `value` for the dealing register `index` of the job with the digest `job`.
    pub(crate) fn propose_dealing(
        &self,
        directory: &mut Directory,
        job: JobDigest,
        index: u32,
        value: Bytes,
    ) {
        if let Some(id) = self.randomness.get_job_id(job)
            && let Some(job) = directory.get_job(id)
        {
            let key = id.to_register_key(JobRegister::Dealing {
                compiler_version: directory.get_compiler_version(),
                amendment_count: job.get_revision(),
                index,
            });
            if let Err(error) = directory.get_registers_mut().propose_value(key, value) {
                tracing::warn!(job = %id, index, %error, "a proposal of the engine was refused");
            }
        }
    }

    /// Proposes the `outcome` of `plan`. A failure takes effect once t+1 parties propose it.
    pub(crate) fn propose_outcome(
        &self,
        context: &mut Context,
        resources: &mut Resources,
        plan: PlanDigest,
        outcome: &Outcome,
    ) {
        let Some(id) = self.jobs_by_plan.get(&plan) else {
            return;
        };
        let refusal = (resources.directory.get_job(id))
            .and_then(|job| resources.describe_unusable_inputs(job));
        let Resources {
            directory,
            engine,
            outcomes,
            ..
        } = resources;
        let loss = refusal
            .or_else(|| (self.repair_order).describe_lost_inputs(directory.get_roster(), id));
        let outcome = match (outcome, loss) {
            (Outcome::Failed(_), Some(cause)) => Outcome::Failed(cause),
            _ => outcome.clone(),
        };
        if let Some(decision) = outcomes.propose_outcome(context, directory, id, outcome) {
            engine.handle_outcome(context, plan, decision);
        }
    }
}

/// Passes the decided outcome of the job `id`, if it has one, to the engine.
fn pass_outcome(context: &mut Context, resources: &mut Resources, id: &JobId) {
    // A failure finds a committed result only until that is abandoned as unrecoverable, and the
    // proposal that follows passes the decision again.
    if let Some(plan) = resources.directory.get_job(id).and_then(Job::get_plan)
        && let Some(outcome) = resources.find_outcome(id)
        && (outcome == Outcome::Finished || !resources.engine.has_committed_result(plan.digest))
    {
        (resources.engine).handle_outcome(context, plan.digest, outcome);
    }
}

fn assign_plan(
    (directory, content): (&Directory, &Content),
    job: &Job,
    plan: &HashedPlan,
    program: Arc<Program>,
    randomness: Arc<dyn RandomnessSource>,
    input_maps: InputMaps,
) -> Assignment {
    let due_at = plan.value.get_due_time(directory.get_roster()) + job.get_rank_offset();
    let included_banks = plan.value.get_included_banks();
    let parameters = directory.get_roster().get_parameters();
    let program =
        find_plan_program(&program, &plan.value, directory.get_roster()).unwrap_or(program);
    let needs_dealers = program.get_dealer_count(parameters) > 0;
    Assignment {
        plan: plan.digest,
        position: JobPosition {
            priority: Priority::from_due_time(due_at, &program),
            job: job.digest,
        },
        due_at,
        program_context: ProgramContext {
            included_banks,
            summed_banks: match job.has_summed_inputs() {
                true => InputGroups::from_plan(job, &plan.value).list_summed_banks(),
                false => Vec::new(),
            },
            input_maps,
            unproven_banks: Vec::from_iter((plan.value.inputs.iter().enumerate()).filter_map(
                |(bank, input)| input.as_ref()?.predates_range_proofs().then_some(bank),
            )),
            reshared_banks: (plan.value.inputs.iter())
                .positions(|input| {
                    (input.iter()).any(|record| content.is_foreign(record.bundle.header.digest))
                })
                .collect(),
            phase: match needs_dealers && randomness.can_prepare_early() && program.has_phases() {
                true => Phase::Remainder,
                false => Phase::Whole,
            },
            ..program.create_context(parameters, plan.value.inputs.len())
        },
        program: program.into(),
        randomness,
        needs_dealers,
        compiler_version: directory.get_compiler_version(),
        decided_plan: plan.decision,
    }
}
