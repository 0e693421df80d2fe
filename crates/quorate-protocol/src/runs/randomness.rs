//! Gives each job its source of randomness, and binds that to one plan under the continuity value.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_api::job_id::JobId;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_api::plan::JobFailure;
use quorate_circuit::ProgramContext;
use quorate_engine::decided_plan::Certainty;
use quorate_engine::engine::{Attempt, DealtSource, Engine, OpenJob, RandomnessSource};
use quorate_engine::preparation::find_absent_parties;
use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{JobDigest, PartySet};

use super::Resources;
use super::preparation_queue::get_ranked_deadline;
use crate::context::Context;
use crate::directory::{Directory, Job, JobRegister, JobRegisters};

/// Where the masks of all jobs come from.
pub(crate) enum Randomness {
    /// The PRSS keys of each plan's key epoch.
    Prss,
    /// The keys of the dealing, and the jobs that the engine deals for, by their digests.
    Dealt(Arc<PairwiseKeys>, BTreeMap<JobDigest, JobId>),
}

impl Randomness {
    /// Returns the randomness of `job`, or `None` if the keys of `key_epoch` are not known yet.
    pub(super) fn find_source(
        &self,
        directory: &Directory,
        job: &Job,
        key_epoch: u64,
    ) -> Result<Option<Arc<dyn RandomnessSource>>, JobFailure> {
        Ok(match self {
            Self::Prss => directory.find_keys(key_epoch)?.map(|keys| keys as _),
            Self::Dealt(keys, _) => Some(Arc::new(DealtSource(keys.clone(), job.digest))),
        })
    }

    /// Returns the ID of the job with the digest `job`, if the engine deals for it.
    pub(super) fn get_job_id(&self, job: JobDigest) -> Option<&JobId> {
        match self {
            Self::Prss => None,
            Self::Dealt(_, jobs) => jobs.get(&job),
        }
    }

    /// Lets the engine deal for the job, in the expectation that every supplier submits.
    pub(super) fn start_dealing(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        engine: &mut Engine,
        job: &Job,
    ) {
        if let Self::Dealt(keys, jobs) = self
            && job.get_report_set().is_none()
            && let Some(program) = job.get_program()
            && jobs.insert(job.digest, job.get_id()).is_none()
        {
            let suppliers = job.get_suppliers().iter();
            let banks = suppliers.map(|bank| bank.to_index());

            engine.open_jobs.create_pool(
                OpenJob {
                    job: job.digest,
                    opening_time: job.instance.get_opening_time(),
                    deadline: job.instance.get_deadline() + job.get_rank_offset(),
                    rank_time: get_ranked_deadline(job),
                    program_context: ProgramContext {
                        summed_banks: (banks.clone().skip(1))
                            .filter(|_| job.has_summed_inputs())
                            .collect(),
                        included_banks: banks.collect(),
                        ..program.create_context(
                            directory.get_roster().get_parameters(),
                            job.get_bank_count(),
                        )
                    },
                    program: directory.get_programs().borrow_program(job, program),
                    keys: keys.clone(),
                },
                get_job_continuity(directory, &job.get_id()),
            );
            pass_decisions(context, directory, engine, job);
        }
        let attempt = Attempt(job.get_claim().map_or(0, |claim| claim.get_attempt()));
        if let Some(pool) = engine.find_pool(job.digest) {
            pool.update_open_job(attempt, job.get_plan().is_some());
            let awaits_claim = job.is_collecting()
                && job.get_prepared_program().is_some()
                && job.iter_input_blobs().next().is_none()
                && !find_absent_parties(context, directory.get_roster().get_parameters())
                    .is_empty();
            let absent_parties = job.get_claim().map(|claim| claim.absent_parties);
            pool.set_absent_parties(absent_parties.or((!awaits_claim).then(PartySet::default)));
        }
    }

    /// Discards what was dealt for a job that is deleted or cannot run, after its plan was removed.
    pub(super) fn stop_dealing(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) {
        if let Self::Dealt(_, jobs) = self
            && let Some(job) = resources.directory.get_job(id)
            && jobs.remove(&job.digest).is_some()
        {
            resources.engine.open_jobs.discard_pool(context, job.digest);
        }
    }

    /// Moves the dealt randomness of each job to its current continuity value.
    pub(super) fn update_continuity(&self, resources: &mut Resources) {
        let Self::Dealt(_, jobs) = self else {
            return;
        };
        for (&job, id) in jobs {
            if let Some(value) = get_job_continuity(&resources.directory, id)
                && resources.engine.set_continuity(job, value)
            {
                resources.directory.mark_changed([id.clone()]);
            }
        }
    }
}

/// Returns the continuity value that the randomness of the job `id` names. A report has that of its set.
pub(super) fn get_job_continuity(directory: &Directory, id: &JobId) -> Option<ContinuityValue> {
    (directory.get_registers()).get_job_continuity(&id.with_report(None).to_group())
}

/// Passes the decisions of the dealing registers of `job` to the engine.
pub(super) fn pass_decisions(
    context: &mut Context,
    directory: &Directory,
    engine: &mut Engine,
    job: &Job,
) {
    let group = job.get_id().to_group();
    for (key, value) in directory.get_registers().iter_group(&group) {
        if let Some(register) =
            JobRegister::from_own_index(key.index, directory.get_compiler_version())
        {
            pass_decision(context, engine, job, register, value);
        }
    }
}

pub(super) fn pass_decision(
    context: &mut Context,
    engine: &mut Engine,
    job: &Job,
    register: JobRegister,
    value: &[u8],
) {
    // Another count belongs to a definition that an amendment has superseded.
    if let JobRegister::Dealing {
        amendment_count, ..
    } = register
        && amendment_count == job.get_revision()
    {
        engine.handle_decision(context, job.digest, value);
    }
}

/// Returns the continuity value whose randomness the decided plan of the job may consume. After
/// `None`, the job is advanced when its plan is bound.
pub(super) fn bind_decided_plan(directory: &mut Directory, id: &JobId) -> Option<ContinuityValue> {
    // The plan of a report is a function of its set's, so one binding covers all.
    let id = &id.with_report(None);
    let plan = directory.get_job(id)?.get_plan()?.digest;
    (directory.get_registers_mut()).bind_decided_plan(&id.to_group(), plan)
}

/// Lets the decided plan of the job consume its dealt randomness, once it is bound.
pub(super) fn bind_dealt_randomness(context: &mut Context, resources: &mut Resources, id: &JobId) {
    if let Some(job) = resources.directory.get_job(id)
        && let Some(plan) = job.get_plan().map(|plan| plan.digest)
        && (resources.engine.find_pool(job.digest)).is_some_and(|pool| pool.needs_binding())
        && let Some(value) = bind_decided_plan(&mut resources.directory, id)
    {
        resources.engine.record_binding(context, plan, value);
    }
}

/// Endorses the plan of a closing job once this party has accepted all of its registers, so
/// that the binding completes in the same hop as the decision.
pub(super) fn endorse_plan(directory: &mut Directory, id: &JobId) {
    let Some(job) = directory.get_job(id) else {
        return;
    };
    let group = id.to_group();
    if job.get_plan().is_some() {
        bind_decided_plan(directory, id);
    } else if let Some(plan) = job.build_plan(Certainty::Accepted) {
        (directory.get_registers_mut()).endorse_probable_plan(&group, plan.digest);
    }
}
