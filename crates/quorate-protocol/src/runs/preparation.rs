//! Connects the preparations to the jobs, their registers and the engine.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_api::job_id::JobId;
use quorate_api::plan::{Closing, Plan};
use quorate_circuit::{Phase, ProgramContext};
use quorate_engine::engine::{Assignment, PreparationGrant, RandomnessSource};
use quorate_engine::job_order::{JobPosition, Priority};
use quorate_engine::preparation::{
    AttemptState, Demand, Event, PackedProgress, Preparation, PreparedProgram,
};
use quorate_types::ids::JobDigest;
use quorate_types::time::Timestamp;

use super::plan_program::find_plan_program;
use super::randomness::{bind_decided_plan, get_job_continuity};
use super::{Resources, Runs};
use crate::context::Context;
use crate::directory::{Directory, Job, JobRegister};

/// Returns what the dealers prepare for `job`, or for its `plan` if that is known.
fn find_prepared_program(
    directory: &Directory,
    job: &Job,
    plan: Option<&Plan>,
) -> Option<PreparedProgram> {
    let program = job.get_program()?;
    match plan.and_then(|plan| find_plan_program(&program, plan, directory.get_roster())) {
        Some(program) => directory.get_programs().build_prepared_program(&program),
        None => job.get_prepared_program().cloned(),
    }
}

fn build_demand<'a>(
    directory: &Directory,
    job: &'a Job,
    plan: Option<&Plan>,
    now: Timestamp,
    expected_key_epoch: u64,
    state: AttemptState,
) -> Option<Demand<'a>> {
    let deadline = job.instance.get_deadline() + job.get_rank_offset();
    let priority = match plan {
        Some(plan) => Priority::from_due_time(
            plan.get_due_time(job.get_roster()) + job.get_rank_offset(),
            &*job.get_program()?,
        ),
        None if now < job.instance.get_opening_time() => Priority::Upcoming(deadline),
        None => Priority::Open(deadline),
    };
    Some(Demand {
        program: find_prepared_program(directory, job, plan)?,
        position: JobPosition {
            priority,
            job: job.digest,
        },
        key_epoch: match plan.map(|plan| plan.closing) {
            Some(Closing::Run { key_epoch, .. }) => key_epoch,
            _ => expected_key_epoch,
        },
        continuity: get_job_continuity(directory, &job.get_id()),
        claim: job.get_claim(),
        has_inputs: job.iter_input_blobs().next().is_some(),
        state,
        packed_progress: PackedProgress::default(),
    })
}

impl Runs {
    /// Tells the preparations which jobs need one, and carries out their events.
    pub(crate) fn advance_preparations(&self, context: &mut Context, resources: &mut Resources) {
        // A job needs its program before it can have a preparation.
        self.admit_queued_programs(resources);
        if !resources.preparations.should_advance(context.now) {
            return;
        }
        let parameters = resources.directory.get_roster().get_parameters();
        let is_waiting = |&(id, job): &(&JobId, &Job)| {
            !self.has_moved
                && !self.started_plans.contains_key(id)
                && job
                    .get_program()
                    .is_some_and(|program| program.get_dealer_count(parameters) > 0)
        };
        let open_jobs = (resources.directory.iter_open_jobs().filter(is_waiting))
            .map(|(id, job)| (id, resources.engine.open_jobs.get_attempt_state(job.digest)));
        let due_jobs = (resources.engine.list_unshuffled_plans(context).into_iter())
            .filter_map(|(plan, state)| Some((self.get_job_id(plan)?, state)));
        let mut ids: BTreeMap<JobDigest, JobId> = BTreeMap::new();
        let mut demands = Vec::new();
        for (id, state) in open_jobs.chain(due_jobs) {
            let job = &resources.directory.get_jobs()[id];
            let Some(key_epoch) = resources.directory.choose_key_epoch(id) else {
                continue;
            };
            let digest =
                (resources.preparations.get_preparation(job.digest)).map(|known| known.id.digest);
            if digest.is_some_and(|digest| resources.engine.has_unused_preparation_failed(digest)) {
                resources.preparations.reject_preparation(job.digest);
            }
            ids.insert(job.digest, id.clone());
            let plan = self.get_started_plan(id).map(|plan| &*plan.value);
            let now = context.get_wall_time();
            if let Some(mut demand) =
                build_demand(&resources.directory, job, plan, now, key_epoch, state)
            {
                demand.program.size_bytes = resources.preparations.estimate_size_bytes(&demand);
                demand.packed_progress = digest
                    .map(|digest| resources.engine.get_packed_progress(digest))
                    .unwrap_or_default();
                demands.push(demand);
            }
        }
        (resources.engine).admit_preparations(
            context.now,
            &mut demands,
            resources.sums.get_size_bytes(),
        );

        (resources.preparations).advance_jobs(context, &mut resources.content, &demands);
        for demand in &demands {
            (resources.engine).predict_preparation(
                &resources.preparations,
                demand.position.job,
                &demand.program,
            );
        }
        while let Some(event) = resources.preparations.poll_event() {
            match event {
                Event::Proposal(job, claim) => {
                    let register = JobRegister::Preparation {
                        compiler_version: resources.directory.get_compiler_version(),
                        amendment_count: resources.directory.get_jobs()[&ids[&job]].get_revision(),
                        attempt: claim.get_attempt(),
                    };
                    resources.propose_value(context, (&ids[&job], register), &claim);
                }
                Event::Changed { job, revoked } => {
                    if let Some(revoked) = revoked {
                        resources.engine.revoke_preparation(context, revoked);
                    }
                    resources.directory.mark_changed(ids.get(&job).cloned());
                }
            }
        }
    }

    /// Returns the randomness and the inputs of the stage of `preparation`, if that is a job of its own and can start.
    fn find_early_work(
        &self,
        directory: &Directory,
        job: &Job,
        preparation: &Arc<Preparation>,
    ) -> Option<(Arc<dyn RandomnessSource>, Arc<Preparation>)> {
        if let Some(shares) = &preparation.packed_shares {
            let granted = Preparation {
                inputs: Some(shares.inputs.clone()),
                ..Preparation::clone(preparation)
            };
            return Some((Arc::new(Arc::downgrade(shares)), granted.into()));
        }
        preparation.inputs.as_ref()?;
        let randomness = self
            .randomness
            .find_source(directory, job, preparation.key_epoch)
            .ok()??;
        randomness
            .can_prepare_early()
            .then(|| (randomness, preparation.clone()))
    }

    /// Lets the engine compute the job's preparation, and use it for the job's plan.
    pub(super) fn grant_preparation(
        &self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) {
        let directory = &resources.directory;
        let plan = self.get_started_plan(id).map(|plan| &*plan.value);
        let Some((job, prepared)) = (directory.get_job(id))
            .and_then(|job| Some((job, find_prepared_program(directory, job, plan)?)))
        else {
            return;
        };
        resources.preparations.mark_changed();
        (resources.engine).predict_preparation(&resources.preparations, job.digest, &prepared);
        let Some(preparation) = (resources.preparations.get_preparation(job.digest).cloned())
            .filter(|preparation| preparation.layout_digest == prepared.layout_digest)
        else {
            return;
        };
        if (prepared.program.has_phases() || preparation.packed_shares.is_some())
            && let Some((randomness, granted)) = self.find_early_work(directory, job, &preparation)
        {
            let priority = Priority::Open(job.instance.get_deadline() + job.get_rank_offset());
            let assignment = Assignment {
                plan: preparation.id.digest,
                position: JobPosition {
                    priority,
                    job: job.digest,
                },
                due_at: priority.to_rank(),
                program: prepared.program.into(),
                program_context: ProgramContext {
                    phase: Phase::Preparation,
                    bank_count: job.get_bank_count(),
                    dealers: Vec::from_iter(
                        preparation
                            .id
                            .dealers
                            .iter()
                            .map(|dealer| dealer.to_index()),
                    ),
                    ..ProgramContext::from_cluster(directory.get_roster().get_parameters())
                },
                randomness,
                needs_dealers: true,
                compiler_version: directory.get_compiler_version(),
                decided_plan: None,
            };
            resources
                .engine
                .start_preparation(context, assignment, granted);
        }
        let key_epoch = Some(preparation.key_epoch);
        if let Some(plan) = (self.get_started_plan(id))
            .filter(|plan| plan.value.closing.get_key_epoch() == key_epoch)
        {
            let plan = plan.digest;
            let is_bound = self.get_started_decision(id).is_some()
                && bind_decided_plan(&mut resources.directory, id) == Some(preparation.continuity);
            resources.engine.set_preparation(
                context,
                plan,
                Some(PreparationGrant {
                    preparation,
                    is_bound,
                }),
            );
        }
    }
}
