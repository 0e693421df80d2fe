//! Connects the preparations to the jobs, their registers and the engine.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use quorate_api::job_id::JobId;
use quorate_api::plan::{Closing, Plan};
use quorate_circuit::{Phase, ProgramContext};
use quorate_component::peers::timeouts::IDLE_REPEAT_INTERVAL;
use quorate_engine::decided_plan::HashedPlan;
use quorate_engine::engine::{Assignment, Engine, PreparationGrant, RandomnessSource};
use quorate_engine::job_order::{JobPosition, Priority};
use quorate_engine::preparation::{
    Activity, AttemptState, Demand, Event, Preparation, Preparations, PreparedProgram,
};
use quorate_evaluation::packed_bundle::PackedShares;
use quorate_types::ids::JobDigest;
use quorate_types::time::Timestamp;

use super::plan_program::find_plan_program;
use super::preparation_queue::get_ranked_deadline;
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

/// The components that one pass over the preparations reads and changes.
struct Pass<'a, 'b> {
    directory: &'a Directory,
    engine: &'b mut Engine,
    preparations: &'b mut Preparations,
    /// The due jobs whose preparations cannot fit behind those of the earlier ones.
    queued_jobs: Vec<JobDigest>,
}

impl<'a> Pass<'a, '_> {
    /// Returns what the job `id` asks of the preparations, with its `plan` if the engine has one, and whether they
    /// have to work on that. Returns `None` while the keys are missing.
    fn review_job(
        &mut self,
        context: &Context,
        id: &JobId,
        plan: Option<&HashedPlan>,
        state: AttemptState,
    ) -> Option<(Demand<'a>, Activity)> {
        let binding = plan.and_then(|plan| self.engine.build_binding(plan.digest));
        let plan = plan.map(|plan| &*plan.value);
        let (directory, job) = (self.directory, self.directory.get_job(id)?);
        let (deadline, expected_key_epoch) =
            (get_ranked_deadline(job), directory.choose_key_epoch(id)?);
        let priority = match plan {
            Some(plan) => Priority::from_due_time(
                plan.get_due_time(job.get_roster()) + job.get_rank_offset(),
                &*job.get_program()?,
            ),
            None if context.get_wall_time() < job.instance.get_opening_time() => {
                Priority::Upcoming(deadline)
            }
            None => Priority::Open(deadline),
        };
        let digest = (self.preparations.get_preparation(job.digest)).map(|known| known.id.digest);
        if digest.is_some_and(|digest| self.engine.has_unused_preparation_failed(digest)) {
            self.preparations.reject_preparation(job.digest);
        }
        let mut demand = Demand {
            program: find_prepared_program(directory, job, plan)?,
            position: JobPosition {
                priority,
                job: job.digest,
            },
            key_epoch: match plan.map(|plan| plan.closing) {
                Some(Closing::Run { key_epoch, .. }) => key_epoch,
                _ => expected_key_epoch,
            },
            continuity: get_job_continuity(directory, id),
            binding,
            claim: job.get_claim(),
            has_inputs: job.iter_input_blobs().next().is_some(),
            state,
            packed_progress: digest
                .map(|digest| self.engine.get_packed_progress(digest))
                .unwrap_or_default(),
            result: digest.and_then(|digest| self.engine.get_prepared_result(digest)),
            deadline,
        };
        let activity =
            (self.preparations).review_demand(context, self.engine.get_spool_mut(), &demand);
        demand.program.size_bytes = self.preparations.estimate_size_bytes(&demand);
        Some((demand, activity))
    }

    fn review_open_job(
        &mut self,
        context: &Context,
        id: &JobId,
        job: &Job,
    ) -> Option<(Demand<'a>, Activity)> {
        let state = self.engine.open_jobs.get_attempt_state(job.digest);
        self.review_job(context, id, None, state)
    }

    fn suspend_job(&mut self, demand: &Demand) {
        self.preparations.suspend_job(demand);
        (self.engine).predict_preparation(self.preparations, demand.position.job, &demand.program);
    }
}

impl Runs {
    /// Returns the job `id` if it needs a preparation, and the engine has no plan of it.
    fn find_waiting_job<'a>(&self, directory: &'a Directory, id: &JobId) -> Option<&'a Job> {
        let job = directory.get_job(id)?;
        let parameters = directory.get_roster().get_parameters();
        let is_waiting = !self.has_moved
            && job.get_plan().is_none()
            && !self.started_plans.contains_key(id)
            && job.get_program()?.get_dealer_count(parameters) > 0;
        is_waiting.then_some(job)
    }

    /// Updates the queue for the open jobs that may have changed.
    fn review_changed_jobs(&mut self, context: &Context, pass: &mut Pass) {
        let needed_jobs = pass.preparations.take_needed_jobs();
        for id in (self.preparation_queue).take_reviewed_ids(needed_jobs, &self.active_jobs) {
            match self.find_waiting_job(pass.directory, &id) {
                Some(job) => match pass.review_open_job(context, &id, job) {
                    Some((demand, Activity::Idle)) => {
                        pass.suspend_job(&demand);
                        self.preparation_queue.suspend_job(id, job);
                    }
                    _ => self.preparation_queue.add_job(id, job),
                },
                None => {
                    let jobs = pass.directory.get_job(&id).into_iter();
                    jobs.for_each(|job| pass.preparations.resume_job(job.digest));
                }
            }
        }
    }

    /// Returns the demands of the jobs that may fit the memory, with the IDs of their jobs.
    fn list_demands<'a>(
        &mut self,
        context: &Context,
        pass: &mut Pass<'a, '_>,
    ) -> (Vec<Demand<'a>>, BTreeMap<JobDigest, JobId>) {
        let (mut demands, mut ids) = (Vec::new(), BTreeMap::new());
        let (mut total_bytes, mut served_bytes) = (0, 0);
        for (plan, job, state) in pass.engine.list_unshuffled_plans(context) {
            if pass.engine.exceeds_preparation_limit(total_bytes)
                && !pass.preparations.has_memory(job)
            {
                pass.queued_jobs.push(job);
            } else if let Some(id) = self.get_job_id(plan) {
                let plan = self.get_started_plan(id);
                if let Some((demand, _)) = pass.review_job(context, id, plan, state) {
                    total_bytes += demand.program.size_bytes;
                    ids.insert(job, id.clone());
                    demands.push(demand);
                }
            }
        }
        for key in self.preparation_queue.list_keys(context.get_wall_time()) {
            if pass.engine.exceeds_preparation_limit(total_bytes)
                && !pass.preparations.has_memory(key.1)
            {
                continue;
            }
            let Some((id, job)) = (self.preparation_queue.get_id(key))
                .and_then(|id| Some((id.clone(), self.find_waiting_job(pass.directory, id)?)))
                .filter(|(_, job)| (get_ranked_deadline(job), job.digest) == key)
            else {
                self.preparation_queue.remove_job(key);
                continue;
            };
            let Some((demand, activity)) = pass.review_open_job(context, &id, job) else {
                continue;
            };
            let size_bytes = demand.program.size_bytes;
            match activity {
                Activity::Idle => {
                    pass.suspend_job(&demand);
                    self.preparation_queue.suspend_job(id, job);
                }
                Activity::Serving if !pass.engine.may_serve_preparation(served_bytes) => {
                    pass.suspend_job(&demand)
                }
                // Only a job that a bank has accepted may exceed the limit, since every bank's policy may refuse it.
                _ if !demand.has_inputs && pass.engine.exceeds_preparation_limit(size_bytes) => {}
                _ => {
                    total_bytes += size_bytes;
                    served_bytes += size_bytes * usize::from(activity == Activity::Serving);
                    ids.insert(job.digest, id);
                    demands.push(demand);
                }
            }
        }
        (demands, ids)
    }

    /// Deletes the spool files of the jobs that have ended.
    fn sweep_spool(&mut self, context: &Context, pass: &mut Pass) {
        let queue = &mut self.preparation_queue;
        let is_due = context.now >= queue.next_sweep_at;
        // After a start, the jobs of a set exist only once its program is decoded.
        let is_synced = pass.directory.is_synced() && queue.next_sweep_at != Timestamp::default();
        if is_due || !is_synced {
            queue.next_sweep_at = context.now + IDLE_REPEAT_INTERVAL;
        }
        if !is_due || !is_synced {
            return;
        }
        let jobs = self
            .active_jobs
            .iter()
            .filter_map(|id| pass.directory.get_job(id));
        let deadlines = BTreeMap::from_iter(jobs.filter_map(|job| match job.get_plan() {
            Some(_) => Some((job.digest, Timestamp::default())),
            None => (!self.has_moved).then(|| (job.digest, get_ranked_deadline(job))),
        }));
        pass.engine.get_spool_mut().retain_jobs(&deadlines);
        pass.preparations
            .retain_spooled_jobs(|job| deadlines.contains_key(&job));
        queue.retain_idle_jobs(|job| deadlines.contains_key(&job));
    }

    /// Tells the preparations which jobs need one, and carries out their events.
    pub(crate) fn advance_preparations(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
    ) {
        // A job needs its program before it can have a preparation.
        if (self.preparation_queue).poll_queued_programs(&resources.directory) {
            self.admit_queued_programs(resources);
        }
        if !resources.preparations.should_advance(context.now) {
            return;
        }
        let mut pass = Pass {
            directory: &resources.directory,
            engine: &mut resources.engine,
            preparations: &mut resources.preparations,
            queued_jobs: Vec::new(),
        };
        self.sweep_spool(context, &mut pass);
        self.review_changed_jobs(context, &mut pass);
        let (mut demands, ids) = self.list_demands(context, &mut pass);
        let Pass {
            engine,
            preparations,
            queued_jobs,
            ..
        } = pass;
        engine.admit_preparations(
            context.now,
            preparations,
            (&mut demands, &queued_jobs),
            resources.sums.get_size_bytes() + resources.reductions.get_size_bytes(),
        );
        preparations.advance_jobs(
            context,
            (&mut resources.content, engine.get_spool_mut()),
            &demands,
        );
        for demand in &demands {
            engine.predict_preparation(preparations, demand.position.job, &demand.program);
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
        (preparation, has_result): (&Arc<Preparation>, bool),
    ) -> Option<(Arc<dyn RandomnessSource>, Arc<Preparation>)> {
        if let Some(shares) = &preparation.packed_shares {
            let granted = Preparation {
                inputs: Some(shares.inputs.clone()),
                ..Preparation::clone(preparation)
            };
            return Some((Arc::new(Arc::downgrade(shares)), granted.into()));
        }
        preparation.inputs.as_ref()?;
        if has_result && directory.get_roster().get_parameters().is_dealt {
            // The job only serves the spooled result of a packed stage.
            return Some((Arc::new(Weak::<PackedShares>::new()), preparation.clone()));
        }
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
        // A load ends before the next pass publishes its inputs, without which the result would be dropped.
        let result = (preparation.inputs.as_ref())
            .and_then(|_| resources.preparations.take_spooled_result(job.digest));
        if (prepared.program.has_phases()
            || preparation.packed_shares.is_some()
            || result.is_some())
            && let Some((randomness, granted)) =
                self.find_early_work(directory, job, (&preparation, result.is_some()))
        {
            let priority = Priority::Open(get_ranked_deadline(job));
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
                .start_preparation(context, assignment, granted, result);
        }
        let key_epoch = Some(preparation.key_epoch);
        if let Some(plan) = (self.get_started_plan(id))
            .filter(|plan| plan.value.closing.get_key_epoch() == key_epoch)
        {
            let plan = plan.digest;
            let mut is_bound = self.get_started_decision(id).is_some()
                && bind_decided_plan(&mut resources.directory, id) == Some(preparation.continuity);
            if let Some(binding) = resources.engine.build_binding(plan) {
                let spool = resources.engine.get_spool_mut();
                match is_bound {
                    true => spool.record_binding(context.now, binding, preparation.id.digest),
                    false => is_bound = spool.has_binding(binding, preparation.id.digest),
                }
            }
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
