//! The components that runs and client requests act on.

use quorate_api::job_id::JobId;
use quorate_api::names::get_bank_names;
use quorate_api::plan::{BundleId, InputRecord};
use quorate_component::spool::SpoolEvent;
use quorate_engine::decided_plan::Certainty;
use quorate_engine::engine::{Engine, RunState, RunStatus};
use quorate_engine::preparation::Preparations;
use quorate_transfer::content::Content;
use quorate_types::ids::{BankId, BankSet, Digest, PlanDigest};
use quorate_types::names::summarize_banks;
use serde::Serialize;

use super::Outcomes;
use crate::context::Context;
use crate::directory::{Directory, Job, JobRegister};
use crate::inputs::{InputStore, InputSums, Reductions};
use crate::results::{ResultRecord, Results};

/// None of these components holds another.
pub(crate) struct Resources {
    pub(crate) directory: Directory,
    pub content: Content,
    pub(crate) inputs: Box<dyn InputStore>,
    pub(crate) sums: InputSums,
    pub(crate) reductions: Reductions,
    pub preparations: Preparations,
    pub engine: Engine,
    pub results: Results,
    pub(crate) outcomes: Outcomes,
}

/// See [`Resources::get_run_status`].
pub(crate) fn find_run_status(
    context: &Context,
    (engine, results): (&Engine, &Results),
    plan: PlanDigest,
) -> Option<RunStatus> {
    engine.get_stored_status(context, plan).or_else(|| {
        let ResultRecord { sharing, run, .. } = results.get_record(plan)?;
        Some(RunStatus {
            state: RunState::Finished,
            layer: sharing.layer_count,
            committed_layer: sharing.layer_count,
            committee: run.committee,
            handoff_counts: run.handoff_counts,
            finished_at: Some(run.finished_at.unwrap_or(RunStatus::UNKNOWN_TIME)),
        })
    })
}

impl Resources {
    /// Proposes `value` for a register of a job, on the request of a client or a dealer.
    pub(crate) fn propose_value(
        &mut self,
        context: &Context,
        register: (&JobId, JobRegister),
        value: &impl Serialize,
    ) {
        (self.directory).propose_value(context, &mut self.content, register, value);
    }

    pub(crate) fn handle_spool_event(&mut self, context: &mut Context, event: SpoolEvent) {
        self.preparations.mark_changed();
        if let Some(file) = self.engine.handle_spool_event(context, event) {
            self.preparations.handle_spool_file(context, file);
        }
    }

    /// Returns whether this party has the committed result of `plan`, as a snapshot or as shares.
    pub(crate) fn has_result(&self, plan: PlanDigest) -> bool {
        self.engine.has_committed_result(plan) || self.results.get_record(plan).is_some()
    }

    /// Returns this party's view of the run of `plan`, if that is started or has a result.
    pub(crate) fn get_run_status(&self, context: &Context, plan: PlanDigest) -> Option<RunStatus> {
        find_run_status(context, (&self.engine, &self.results), plan)
    }

    /// Deletes the snapshots and the result of `plan`, which the job `id` has had, if any. No archive entry may
    /// list it, and no job that is neither archived nor deleted may have decided it.
    pub(crate) fn delete_plan(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        id: Option<&JobId>,
    ) {
        let (directory, archive) = (&self.directory, self.directory.get_archive());
        let is_decided = |id| {
            (directory.get_job(id).and_then(Job::get_plan)).is_some_and(|own| own.digest == plan)
                && !archive.contains_job(id)
                && directory.check_not_deleted(id).is_ok()
        };
        if archive.find_result_owner(plan).is_some() || id.is_some_and(is_decided) {
            debug_assert!(false, "the result of {plan:?} of job {id:?} is needed");
            return tracing::error!(job = ?id, ?plan, "the deletion of a needed result was refused");
        }
        self.engine.remove_job(context, plan);
        self.results.remove_result(context, plan);
    }

    /// Returns whether the referenced `bundle` is proven to be gone.
    pub(crate) fn is_input_lost(&self, bundle: &BundleId) -> bool {
        (bundle.iter_content()).any(|id| self.content.is_lost(id.digest))
            || self.inputs.is_lost(&self.content, bundle.header.digest)
    }

    /// Discards the peers' denials of `bundle`, which may precede its upload to them.
    pub(crate) fn restart_loss_proof(&mut self, bundle: &BundleId) {
        (bundle.iter_content()).for_each(|id| self.content.restart_loss_proof(id.digest));
        self.inputs.restart_loss_proof(bundle.header.digest);
    }

    /// Returns the banks whose saved inputs to an unended `job` are proven to be gone or unusable.
    pub(crate) fn find_lost_banks(&self, job: &Job) -> BankSet {
        let invalid_inputs = self.reductions.list_invalid_inputs();
        // A plan reads one sharing of a sum, so the inputs cannot replace that.
        let mut sharings = (job.get_plan().into_iter())
            .flat_map(|plan| self.reductions.iter_awaited_sharings(plan.digest));
        let has_lost_sum = sharings.any(|header| self.inputs.is_lost(&self.content, header));
        self.find_banks(job, |bundle| {
            has_lost_sum
                || self.is_input_lost(bundle)
                || invalid_inputs.contains(&bundle.header.digest)
        })
    }

    /// Returns the banks whose saved inputs to an unended `job` this party lacks, and can get only
    /// with the help of parties that are unresponsive.
    pub(crate) fn find_unavailable_banks(&self, context: &Context, job: &Job) -> BankSet {
        let stalling_inputs =
            (self.reductions).list_stalling_inputs(context.get_responsive_parties());
        self.find_banks(job, |bundle| {
            let is_unavailable = (bundle.iter_content())
                .any(|id| self.content.is_unavailable(id.digest))
                || self.inputs.is_unavailable(bundle.header.digest)
                || stalling_inputs.contains(&bundle.header.digest);
            is_unavailable && self.directory.has_quorum(context) && !self.is_input_lost(bundle)
        })
    }

    /// Returns the banks whose saved inputs to an unended `job` have yet to move from the previous epoch.
    pub(crate) fn find_moving_banks(&self, job: &Job) -> BankSet {
        let inputs = self.inputs.get_reshared();
        self.find_banks(job, |bundle| {
            inputs.is_some_and(|inputs| inputs.is_moving(bundle.header.digest))
        })
    }

    /// Returns the cause of the failure of an unended `job`, if it has inputs that may not move to this epoch, or
    /// whose seeds are wrong.
    pub(super) fn describe_unusable_inputs(&self, job: &Job) -> Option<String> {
        let describe_inputs = |is_selected: &dyn Fn(Digest) -> bool, cause: &str| {
            let banks = self.find_banks(job, |bundle| is_selected(bundle.header.digest));
            let names = get_bank_names(
                self.directory.get_roster(),
                banks.iter().map(BankId::to_index),
            );
            (!names.is_empty())
                .then(|| format!("the saved inputs of {} {cause}", summarize_banks(&names)))
        };
        let (reshared, invalid_inputs) = (
            self.inputs.get_reshared(),
            self.reductions.list_invalid_inputs(),
        );
        describe_inputs(
            &|header| reshared.is_some_and(|inputs| inputs.is_unapproved(header)),
            "cannot move to the current parties without their `quorate roster approve`",
        )
        .or_else(|| describe_inputs(
            &|header| invalid_inputs.contains(&header),
            "are unusable: so many parties report wrong seeds for them that no quorum can add them up",
        ))
    }

    fn find_banks(&self, job: &Job, is_selected: impl Fn(&BundleId) -> bool) -> BankSet {
        let is_selected = |record: &InputRecord| is_selected(&record.bundle);
        let records = (self.directory.get_input_owner(job).get_slots().iter())
            .map(|slot| slot.find_end(Certainty::Decided).record);
        ((0..).zip(records))
            .filter(|(_, record)| !job.has_ended() && record.is_some_and(is_selected))
            .map(|(bank, _)| BankId(bank))
            .collect()
    }
}
