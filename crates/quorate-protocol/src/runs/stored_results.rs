//! Tells the result store what this party must keep, supplies its shares, and deletes what they replace.
//!
//! The engine serves a result from its snapshot until the result is *final*: its job is archived or cannot
//! run here, or another compiler version has made it. From then on only the store serves and repairs it.

use quorate_api::job_id::JobId;
use quorate_component::peers::timeouts::FULL_ANNOUNCEMENT_INTERVAL;
use quorate_engine::engine::{Engine, ResultShares, RunStatus};
use quorate_types::ids::PlanDigest;

use super::{Resources, Runs};
use crate::context::Context;
use crate::directory::{Job, ProgramLoader};
use crate::migration::results::Conversion;
use crate::results::{DerivedViews, Requirement, ResultEvent, RunSummary};

impl Runs {
    pub(crate) fn is_result_final(&self, resources: &Resources, plan: PlanDigest) -> bool {
        // The parties converge on the sharing of their files, so a file takes precedence over a snapshot.
        let find_compiler_version = || {
            (resources.results.get_compiler_version(plan))
                .or_else(|| resources.engine.get_result_compiler_version(plan))
        };
        (resources.directory.get_archive().find_result_owner(plan)).is_some()
            || self.inherited_results.contains(&plan)
            || self.unrunnable_results.contains(&plan)
            || (!self.recomputed_plans.contains(&plan)
                && find_compiler_version()
                    .is_some_and(|version| version != resources.directory.get_compiler_version()))
    }

    /// Returns the job or the set that has the decided `plan`.
    fn find_owner(&self, resources: &Resources, plan: PlanDigest) -> Option<JobId> {
        let id = (resources.directory.get_archive().find_result_owner(plan))
            .or(self
                .get_job_id(plan)
                .filter(|id| self.get_started_decision(id).is_some()))
            .or(self.backlog.get_job_id(plan))?;
        Some(id.with_report(None))
    }

    /// The one definition of what a result needs, for repair, retention and the count of missing data.
    fn find_requirement(&self, resources: &Resources, plan: PlanDigest) -> Option<Requirement> {
        let (id, directory) = (self.find_owner(resources, plan)?, &resources.directory);
        let (due_at, is_inherited) = match directory.get_archive().get_entry(&id) {
            Some(entry) => (entry.list_results().contains(&plan)).then(|| {
                (
                    entry.summary.due_at,
                    directory.is_inherited_run(&entry.closing),
                )
            })?,
            None => {
                let plan = &directory.get_job(&id)?.get_plan()?.value;
                (
                    plan.get_due_time(directory.get_roster()),
                    directory.is_inherited_run(&plan.closing),
                )
            }
        };
        Some(Requirement {
            due_at,
            is_inherited,
            has_snapshot: resources.engine.may_have_snapshot(plan),
            is_final: self.is_result_final(resources, plan),
        })
    }

    /// Makes the store settle the result of `plan`, which is committed, archived or missing.
    pub(crate) fn require_result(&self, resources: &mut Resources, plan: PlanDigest) {
        if resources.results.is_settled(plan) && !resources.engine.may_have_snapshot(plan) {
            resources.directory.release_key_epoch(plan);
        } else if let Some(requirement) = self.find_requirement(resources, plan) {
            resources.results.require_result(plan, requirement);
        }
    }

    /// Like [`Self::require_result`], ahead of the queue.
    pub(crate) fn check_result(
        &self,
        context: &Context,
        resources: &mut Resources,
        plan: PlanDigest,
        is_requested: bool,
    ) {
        if let Some(requirement) = self
            .find_requirement(resources, plan)
            .filter(|result| result.is_final)
        {
            (resources.results).check_result(context.now, (plan, requirement), is_requested);
        }
    }

    /// Moves the results of the job `id`, which has been archived, from the engine to the store.
    pub(crate) fn require_archived_results(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) {
        let entry = resources.directory.get_archive().get_entry(id);
        for plan in entry.iter().flat_map(|entry| entry.list_results()) {
            if let Some(id) = self.get_job_id(plan).cloned() {
                self.hand_over_job(context, resources, &id);
            }
            self.require_result(resources, plan);
        }
    }

    /// Ends the job `id` without the engine if its result is final, and returns whether it is.
    pub(super) fn hand_over_job(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        id: &JobId,
    ) -> bool {
        let job = (resources.directory.get_job(id)).filter(|job| job.get_failure().is_none());
        let has_ended = job.is_some_and(Job::has_ended);
        let plan = job.and_then(Job::get_plan);
        let Some(plan) = plan
            .filter(|plan| self.is_result_final(resources, plan.digest))
            .cloned()
        else {
            return false;
        };
        // An outcome is provisional until the program is decoded, and is then recorded again.
        if !has_ended {
            resources.directory.record_outcome(context.now, id, None);
        }
        let digest = plan.digest;
        if !self.jobs_by_plan.contains_key(&digest) {
            self.stop_run(context, resources, id);
        } else if !resources.engine.is_started(digest) {
            return true;
        }
        self.started_plans.insert(id.clone(), plan);
        self.jobs_by_plan.insert(digest, id.clone());
        self.result_check.remove_plan(digest);
        resources.cancel_input_requests(digest);
        resources.inputs.handle_run_ended(digest);
        resources.engine.unload_job(context, digest);
        self.randomness.stop_dealing(context, resources, id);

        self.require_result(resources, digest);
        resources.results.report_changed_shares(digest);
        true
    }

    /// Passes the engine's `shares` of all views of `plan` to the store.
    pub(crate) fn store_shares(
        context: &mut Context,
        resources: &mut Resources,
        plan: PlanDigest,
        shares: ResultShares,
    ) {
        let views = DerivedViews {
            snapshot: shares.snapshot,
            compiler_version: resources.directory.get_compiler_version(),
            layer_count: shares.layer_count,
            format: shares.format,
            views: shares.views,
            run: summarize_run(context, &resources.engine, plan),
        };
        resources
            .results
            .finish_derivation(context, plan, Some(views));
    }

    pub(super) fn advance_results(&mut self, context: &mut Context, resources: &mut Resources) {
        let directory = &mut resources.directory;
        self.migration.handle_tick(
            context,
            (directory, &resources.engine),
            &mut resources.content,
        );
        let digest = directory.get_registers().get_incarnation_digest();
        if std::mem::replace(&mut self.incarnation_digest, digest) != digest {
            resources.results.handle_restart(context.now);
        }
        let has_quorum = directory.is_in_contact(context);
        if has_quorum && context.now >= self.next_result_check_at {
            self.next_result_check_at = context.now + FULL_ANNOUNCEMENT_INTERVAL;
            // The query of a check tells a peer that still computes a plan that its result is final.
            let plans = Vec::from_iter(resources.engine.iter_requested_plans());
            for plan in plans
                .into_iter()
                .chain(resources.results.poll_scrub(context))
            {
                self.check_result(context, resources, plan, false);
            }
        }
        let paused_urgency = resources.content.get_paused_urgency(context.now);
        resources
            .results
            .handle_tick(context, has_quorum, paused_urgency);
    }

    /// Returns the job whose recipients have to be sent their shares again, if any.
    pub(crate) fn handle_result_event(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        event: ResultEvent,
    ) -> Option<&JobId> {
        let plan = match event {
            ResultEvent::DerivationNeeded(plan, priority) => {
                self.derive_shares(context, resources, plan, priority);
                return None;
            }
            ResultEvent::Missing(plan) => {
                self.require_result(resources, plan);
                return None;
            }
            ResultEvent::Unavailable(plan) => {
                self.start_recomputation(resources, plan);
                return None;
            }
            ResultEvent::Written(plan) => {
                let id = self.find_owner(resources, plan)?;
                resources.directory.record_result_write(context.now, &id);
                return None;
            }
            ResultEvent::Settled(plan) => {
                let was_recomputed = self.recomputed_plans.remove(&plan);
                if !self.is_result_final(resources, plan) {
                    // The party has recovered the shares of its peers' recomputation, and needs its snapshot too.
                    if !resources.engine.is_started(plan) {
                        self.restart_run(resources, plan);
                    }
                    if was_recomputed && !resources.engine.has_committed_result(plan) {
                        self.recomputed_plans.insert(plan);
                    }
                    return None;
                }
                self.delete_snapshot(context, resources, plan);
                plan
            }
            ResultEvent::Lost(plan) => {
                tracing::error!(job = ?self.find_owner(resources, plan), ?plan, "too few parties hold a result");
                plan
            }
            ResultEvent::SharesLoaded(plan) | ResultEvent::SharesChanged(plan) => {
                self.is_result_final(resources, plan).then_some(plan)?
            }
        };
        let id = self.get_job_id(plan).or(self.backlog.get_job_id(plan))?;
        resources.directory.mark_changed([id.clone()]);
        matches!(event, ResultEvent::SharesChanged(_)).then_some(id)
    }

    fn derive_shares(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        plan: PlanDigest,
        priority: u64,
    ) {
        if resources.engine.is_started(plan) && resources.engine.has_committed_result(plan) {
            resources.engine.request_all_shares(context, plan);
        } else if let Some(id) = self.find_owner(resources, plan) {
            let run = summarize_run(context, &resources.engine, plan);
            let needs_download = resources.results.may_download_snapshots
                && !resources.engine.may_have_snapshot(plan);
            let conversion = (plan, Conversion { id, run, priority });
            (self.migration).start_conversion(context, conversion, needs_download);
        }
    }

    /// Deletes the snapshot of the settled result of `plan`, which is final.
    fn delete_snapshot(
        &mut self,
        context: &mut Context,
        resources: &mut Resources,
        plan: PlanDigest,
    ) {
        if resources.results.get_record(plan).is_none() {
            debug_assert!(false, "the settled result of {plan:?} has no file");
            return tracing::error!(?plan, "the deletion of a needed snapshot was refused");
        }
        if let Some(id) = self.get_job_id(plan).cloned() {
            self.hand_over_job(context, resources, &id);
        }
        if resources.engine.may_have_snapshot(plan) {
            resources.engine.remove_job(context, plan);
        }
        resources.directory.release_key_epoch(plan);
    }

    /// Returns a job of another compiler version to the engine, if it still has its inputs. Too few parties may
    /// have finished it before the upgrade, and the others cannot compute it without them.
    fn start_recomputation(&mut self, resources: &mut Resources, plan: PlanDigest) -> Option<()> {
        let id = self.get_job_id(plan)?.clone();
        let requirement = self.find_requirement(resources, plan)?;
        if requirement.is_final
            && !self.inherited_results.contains(&plan)
            && !self.unrunnable_results.contains(&plan)
            && !resources.directory.get_archive().contains_job(&id)
        {
            tracing::info!(job = %id, "too few parties hold the result, so it is computed again");
            let requirement = Requirement {
                has_snapshot: true,
                is_final: false,
                ..requirement
            };
            resources.results.require_result(plan, requirement);
            self.restart_run(resources, plan);
        }
        Some(())
    }

    /// Undoes [`Self::hand_over_job`], so that the engine gets the job of `plan`.
    fn restart_run(&mut self, resources: &mut Resources, plan: PlanDigest) {
        if let Some(id) = self.jobs_by_plan.remove(&plan) {
            self.recomputed_plans.insert(plan);
            self.started_plans.remove(&id);
            ProgramLoader::new(&mut resources.directory).restore_program(&id);
            resources.directory.mark_changed([id]);
        }
    }
}

fn summarize_run(context: &Context, engine: &Engine, plan: PlanDigest) -> RunSummary {
    let status = engine.get_stored_status(context, plan);
    status.map_or_else(RunSummary::default, |status| RunSummary {
        finished_at: (status.finished_at).filter(|&time| time != RunStatus::UNKNOWN_TIME),
        committee: status.committee,
        handoff_counts: status.handoff_counts,
    })
}
