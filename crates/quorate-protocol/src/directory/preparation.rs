//! Connects the preparations to the jobs, their registers and the engine.

use std::collections::BTreeMap;

use quorate_circuit::{Phase, ProgramContext};

use super::job::Job;
use super::job_id::{JobId, JobRegister};
use super::lifecycle::ProposalKind;
use super::plan::Closing;
use super::task::Computed;
use super::{Directory, TaskOutput};
use crate::context::Context;
use crate::engine::{Assignment, Engine, PreparationGrant, RandomnessSource};
use crate::ids::Digest;
use crate::preparation::{self, AttemptState, ClusterView, Demand, Event, Priority};
use crate::time::Timestamp;

impl From<preparation::TaskOutput> for TaskOutput {
    fn from(output: preparation::TaskOutput) -> Self {
        Self(Box::new(Computed::Preparation(output)))
    }
}

impl Job {
    fn build_demand(
        &self,
        now: Timestamp,
        expected_key_epoch: u64,
        state: AttemptState,
    ) -> Option<Demand<'_>> {
        let plan = self.started_plan.as_ref().map(|plan| &plan.value);
        let deadline = self.instance.get_deadline();
        Some(Demand {
            job: self.digest,
            program: self.prepared_program.as_ref()?,
            priority: match plan {
                Some(plan) => Priority::Due(plan.get_due_time()),
                None if now < self.instance.get_opening_time() => Priority::Upcoming(deadline),
                None => Priority::Open(deadline),
            },
            key_epoch: match plan.map(|plan| plan.closing) {
                Some(Closing::Run { key_epoch }) => key_epoch,
                _ => expected_key_epoch,
            },
            claim: self.claim.as_ref(),
            state,
        })
    }
}

impl Directory {
    /// Returns the key epoch that the job closes with. A rotation does not cost it its preparation.
    pub(super) fn choose_key_epoch(&self, id: &JobId) -> Option<u64> {
        let claimed = self
            .jobs
            .get(id)?
            .claim
            .as_ref()
            .map(|claim| claim.get_key_epoch());
        let has_keys =
            |&epoch: &u64| matches!(self.keys.find_keys(&self.registers, epoch), Ok(Some(_)));
        claimed.filter(has_keys).or(self.find_key_epoch())
    }

    /// Tells the preparations which jobs need one, and carries out their events.
    pub(super) fn advance_preparations(&mut self, context: &mut Context, engine: &mut Engine) {
        if !self.preparations.should_advance(context.now) {
            return;
        }
        let parameters = self.roster.get_parameters();
        let is_waiting = |job: &Job| {
            job.started_plan.is_none()
                && (job.program.as_ref())
                    .is_some_and(|program| program.get_dealer_count(parameters) > 0)
        };
        let open_jobs = (self.open_jobs.iter())
            .filter(|id| self.jobs.get(id).is_some_and(is_waiting))
            .map(|id| (id, AttemptState::default()));
        let due_jobs = (engine.list_unshuffled_plans(context).into_iter())
            .filter_map(|(plan, state)| Some((self.started_plans.get(&plan)?, state)));
        let mut ids: BTreeMap<Digest, JobId> = BTreeMap::new();
        let mut demands = Vec::new();
        for (id, state) in open_jobs.chain(due_jobs) {
            let (job, Some(key_epoch)) = (&self.jobs[id], self.choose_key_epoch(id)) else {
                continue;
            };
            if let Some(digest) =
                (self.preparations.get_preparation(job.digest)).map(|known| known.id.digest)
                && engine.has_unused_preparation_failed(digest)
            {
                self.preparations.reject_preparation(job.digest);
            }
            ids.insert(job.digest, id.clone());
            demands.extend(job.build_demand(context.get_wall_time(), key_epoch, state));
        }
        let view = ClusterView {
            continuity: self.get_continuity(),
            preferred_dealers: engine.get_preferred_dealers(context),
            budget_bytes: engine.get_memory_budget_bytes(),
        };
        (self.preparations).advance_jobs(context, &mut self.content, &view, demands);
        while let Some(event) = self.preparations.poll_event() {
            match event {
                Event::Proposal(job, claim) => {
                    let register = JobRegister::Preparation {
                        attempt: claim.get_attempt(),
                    };
                    self.propose_value(
                        context,
                        &ids[&job],
                        register,
                        &claim,
                        ProposalKind::Requested,
                    );
                }
                Event::Changed { job, revoked } => {
                    if let Some(revoked) = revoked {
                        engine.revoke_preparation(context, revoked);
                    }
                    self.changed_jobs.extend(ids.get(&job).cloned());
                }
            }
        }
    }

    /// Lets the engine compute the job's preparation, and use it for the job's plan.
    pub(super) fn grant_preparation(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        id: &JobId,
    ) {
        let Some(job) = self
            .jobs
            .get(id)
            .filter(|job| job.prepared_program.is_some())
        else {
            return;
        };
        self.preparations.mark_changed();
        let Some(preparation) = self.preparations.get_preparation(job.digest).cloned() else {
            return;
        };
        if preparation.inputs.is_some()
            && let Some(program) = job.program.clone()
            && let Ok(Some(randomness @ RandomnessSource::Prss(_))) =
                self.find_randomness(job.digest, preparation.key_epoch)
        {
            let assignment = Assignment {
                plan: preparation.id.digest,
                due_at: Priority::Open(job.instance.get_deadline()).to_rank(),
                program,
                program_context: ProgramContext {
                    phase: Phase::Preparation,
                    ..ProgramContext::from_cluster(self.roster.get_parameters())
                },
                randomness,
                needs_dealers: true,
                v1_preparation: None,
                is_final: true,
            };
            engine.start_preparation(context, assignment, preparation.clone());
        }
        let closing = Closing::Run {
            key_epoch: preparation.key_epoch,
        };
        if let Some(plan) = job
            .started_plan
            .as_ref()
            .filter(|plan| plan.value.closing == closing)
        {
            let plan = plan.digest;
            let is_bound =
                job.is_started_final && self.bind_decided_plan(id) == Some(preparation.continuity);
            engine.set_preparation(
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
