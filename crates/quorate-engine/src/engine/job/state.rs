//! The components of one job, and the queries that span several of them.

use std::sync::Arc;
use std::time::Duration;

use quorate_circuit::Phase;
use quorate_component::retry::Backoff;
use quorate_evaluation::evaluation::PreparedMasks;
use quorate_math::SharingParameters;
use quorate_types::ids::{PartySet, PlanDigest};
use quorate_types::time::Timestamp;

use super::channel::Channel;
use super::commit::Commit;
use super::committee::Committee;
use super::preparation::{PreparationGrant, PreparedState};
use super::reports::PeerReports;
use super::run::Run;
use crate::engine::Assignment;
use crate::engine::attempt::{Attempt, AttemptNumbering, FIRST_WAITING_RETRY, MAX_RETRY_COUNT};
use crate::engine::context::Context;
use crate::engine::error::AttemptError;
use crate::engine::outcome::OutcomeAgreement;
use crate::engine::progress::{Position, Progress, Readiness};
use crate::engine::resources::JobContext;
use crate::engine::scheduler::TIME_SHARING_DELAY;
use crate::engine::snapshot::CertifiedSnapshot;
use crate::job_order::compute_order_rank;
use crate::preparation::PackedProgress;

/// In the job order, a stage of this size counts as much as one layer. A large stage therefore
/// yields to smaller ones, but only to those that are due a bounded time after it.
const RANK_BYTES_PER_LAYER: u64 = 1 << 20;

/// A party that starts a job later than this after its due time has prepared nothing for it.
const OLD_JOB_AGE: Duration = Duration::from_secs(10);

/// A retry opens this many wrong values again before it ends.
const MAX_REOPENING_COUNT: usize = 2;

/// Where the computation of a job stands at this party.
pub enum RunPhase {
    /// The current attempt computes, or waits for something that it needs.
    Running(Box<Run>),
    /// The result is certified. [`Commit`] knows where it is stored.
    Finished,
    /// The result of a preparation is certified. Its due job need not derive these masks again.
    Prepared(Option<Arc<PreparedMasks>>),
    /// The last attempt has failed. Only the [`OutcomeAgreement`] makes that final.
    Failed(AttemptError),
}

/// The part of a job that is the same in every randomness mode. Only [`super::Job`] changes
/// `attempt` and `phase`.
pub struct JobState {
    pub assignment: Assignment,
    pub numbering: AttemptNumbering,
    pub attempt: Attempt,
    pub phase: RunPhase,
    pub reports: PeerReports,
    pub committee: Committee,
    pub commit: Commit,
    pub outcome: OutcomeAgreement,
    /// Whether the job fits the memory budget and may compute.
    pub is_admitted: bool,
    /// Whether a task verifies a peer's snapshot, so that no further copy is needed.
    pub is_verifying_snapshot: bool,
    /// Whether this preparation takes its result from the spool, and so joins no committee.
    pub is_restoring_result: bool,
    /// See [`Progress::has_joined`].
    pub has_joined: bool,
    /// The time from which the job has waited for memory without interruption.
    pub waiting_since: Option<Timestamp>,

    /// Whether the job was due long before this party started it.
    is_old: bool,
    /// The latest usable preparation of the job.
    pub grant: Option<PreparationGrant>,
    /// For a preparation, the due job that waits for it.
    pub dependent: Option<PlanDigest>,
    rank_per_layer: u64,
    /// The delay before each repetition of the last attempt.
    pub(super) repetition_backoff: Backoff,
    /// No stage is evaluated before this time.
    pub(super) paused_until: Timestamp,
    /// The error that has set [`Progress::is_contradicted`].
    pub(super) own_fault: Option<AttemptError>,
}

/// What a component may read about the rest of its job.
pub(crate) struct JobView<'a> {
    pub assignment: &'a Assignment,
    /// Those of the cluster, with the lanes of the job's sharings.
    pub parameters: SharingParameters,
    pub reports: &'a PeerReports,
    pub grant: Option<&'a PreparationGrant>,
    pub channel: Channel,
    /// The attempt in the labels of the masks and in the certified snapshots. It is that of `channel`,
    /// unless a retry has kept the masks of an earlier one.
    pub mask_attempt: Attempt,
    pub progress: Progress,
    pub receivers: PartySet,
    pub serving_members: PartySet,
    /// The number of members without faults, up to the configured one.
    pub committee_size: usize,
    pub is_admitted: bool,
    pub is_background: bool,
    /// Whether the attempt follows corrupted data that no known faulty party explains. Every party
    /// then sends all its shares to all others, which can compare them.
    pub is_locating_fault: bool,
    pub may_release: bool,
}

/// Returns whether t faulty parties would leave no quorum among the responsive ones.
fn may_lack_quorum(context: &JobContext) -> bool {
    let parameters = context.parameters;
    context.get_responsive_parties().len() < parameters.get_quorum_size() + parameters.threshold
}

impl RunPhase {
    pub(crate) fn get_run(&self) -> Option<&Run> {
        match self {
            Self::Running(run) => Some(run),
            _ => None,
        }
    }

    pub(crate) fn get_run_mut(&mut self) -> Option<&mut Run> {
        match self {
            Self::Running(run) => Some(run),
            _ => None,
        }
    }
}

impl JobView<'_> {
    /// Returns the greatest layer that this party or one of `peers` has reached in this attempt.
    pub(crate) fn get_leading_layer(&self, peers: PartySet) -> u32 {
        self.reports.get_leading_layer(peers, self.progress)
    }
}

impl JobState {
    /// Creates the state of a job that starts from its inputs.
    pub(crate) fn new(context: &mut JobContext, assignment: Assignment) -> Self {
        let (mode, attempt) = (context.engine.mode, Attempt::default());
        let has_epochs = mode.always_has_epochs || assignment.needs_dealers;
        let numbering = AttemptNumbering::new(has_epochs, !assignment.is_preparation());
        let layer_rank_us = u64::from(context.engine.config.layer_rank_ms) * 1000;
        Self {
            numbering,
            attempt,
            phase: RunPhase::Running(Run::from_inputs(context, &assignment, attempt)),
            reports: PeerReports::new(assignment.get_parameters(context.parameters), numbering),
            committee: Committee::new(context, &assignment),
            commit: Commit::new(assignment.randomness.create_slots()),
            outcome: OutcomeAgreement::default(),
            is_admitted: false,
            is_verifying_snapshot: false,
            is_restoring_result: false,
            has_joined: false,
            waiting_since: None,

            is_old: context.get_wall_time() - assignment.due_at > OLD_JOB_AGE,
            grant: None,
            dependent: None,
            rank_per_layer: layer_rank_us * u64::from(mode.interleaves_jobs),
            repetition_backoff: Backoff::default(),
            paused_until: Timestamp::default(),
            own_fault: None,
            assignment,
        }
    }

    /// Returns the current view, and the components that may change while it is read.
    pub(crate) fn borrow_components(
        &mut self,
        context: &JobContext,
    ) -> (JobView<'_>, Option<&mut Run>, &mut Commit, &mut Committee) {
        let packing = self.assignment.find_packed_parameters();
        let max_committee_size =
            packing.map_or(context.engine.committee_size, |packing| packing.party_count);
        let view = JobView {
            parameters: packing.unwrap_or(context.parameters),
            assignment: &self.assignment,
            reports: &self.reports,
            grant: self.grant.as_ref(),
            channel: self.get_channel(),
            mask_attempt: self.get_mask_attempt(),
            progress: self.get_progress(Readiness::Ready),
            receivers: self.committee.get_receivers(),
            serving_members: self.committee.get_serving_members(),
            committee_size: (self.committee.get_size()).min(max_committee_size),
            is_admitted: self.is_admitted,
            is_background: self.is_background(),
            is_locating_fault: self.is_locating_fault(context),
            may_release: self.outcome.may_release(),
        };
        let run = self.phase.get_run_mut();
        (view, run, &mut self.commit, &mut self.committee)
    }

    /// Returns whether a wrong value is opened again instead of ending the attempt. That gives all parties
    /// the time to send the shares that locate the fault. If retries have not helped, and t faulty parties
    /// would leave no quorum among the responsive ones, the job waits in this way without a limit.
    pub(crate) fn may_reopen_layer(&self, context: &JobContext) -> bool {
        let count =
            (self.phase.get_run()).map_or(0, |run| run.catch_up.reopening.get_wrong_value_count());
        (self.is_locating_fault(context) && count < MAX_REOPENING_COUNT)
            || (self.count_retries() >= FIRST_WAITING_RETRY && may_lack_quorum(context))
    }

    /// Returns whether the last attempt is repeated after `cause`, because a faulty party that the quorum
    /// needs can explain it.
    pub(crate) fn may_repeat_attempt(&self, context: &JobContext, cause: &AttemptError) -> bool {
        (cause.is_own_fault() || cause.is_failed_check())
            && self.is_running()
            && self.count_retries() + 1 == MAX_RETRY_COUNT
            && may_lack_quorum(context)
            // The preparation has failed instead of repeating its own attempt.
            && self.get_awaited_preparation().is_none()
    }

    fn is_locating_fault(&self, context: &JobContext) -> bool {
        self.count_retries() > u32::from(!context.engine.faults.get_faulty_parties().is_empty())
    }

    /// Returns how often the due job has found corrupted data.
    fn count_retries(&self) -> u32 {
        self.numbering.count_retries(match &self.grant {
            Some(grant) if self.assignment.is_preparation() => Attempt(grant.preparation.attempt),
            _ => self.attempt,
        })
    }

    /// Ranks a job that has waited for memory until `now` from that time on. Otherwise its first layers
    /// would go before the last layers of the jobs that were admitted long before it.
    pub(crate) fn postpone_rank(&mut self, now: Timestamp) {
        let is_unstarted = (self.phase.get_run()).is_some_and(|run| run.get_opened_count() == 0);
        if is_unstarted && self.rank_per_layer > 0 {
            self.assignment.due_at = self.assignment.due_at.max(now);
        }
    }

    /// Returns whether the job waits behind others, and does not merely share their memory in turns.
    pub(crate) fn is_queued(&self, now: Timestamp) -> bool {
        (self.waiting_since).is_some_and(|time| now - time >= TIME_SHARING_DELAY)
    }

    pub(crate) fn get_channel(&self) -> Channel {
        let run = self.phase.get_run();
        let stage_bytes = run.map_or(0, |run| run.executor.get_stage_size_bytes() as u64);
        let size_rank = stage_bytes * self.rank_per_layer / RANK_BYTES_PER_LAYER;
        // Jobs that do not interleave keep their order also if they are due at the same time.
        let order_rank = match self.rank_per_layer {
            0 => compute_order_rank(self.assignment.position.job),
            _ => 0,
        };
        Channel {
            plan: self.assignment.plan,
            attempt: self.attempt,
            first_rank: match self.is_spare_copy() {
                true => u64::MAX,
                false => self
                    .assignment
                    .due_at
                    .0
                    .saturating_add(size_rank + order_rank),
            },
            // No deadline is near, so preparations finish one after another and free their memory early.
            rank_per_layer: self.rank_per_layer * u64::from(!self.is_background()),
            base_layer: run.map_or(0, |run| run.executor.get_base_layer()),
            next_layer: run.map_or(0, Run::get_opened_count),
        }
    }

    pub(crate) fn get_progress(&self, readiness: Readiness) -> Progress {
        let certified = self.commit.get_certified();
        let may_report = self.assignment.is_preparation() || self.outcome.may_report_failure();
        Progress {
            attempt: self.attempt,
            has_failed: self.has_failed() && may_report,
            is_contradicted: self.own_fault.is_some(),
            layer: match self.phase.get_run() {
                Some(run) => run.get_opened_count(),
                None => certified.map_or(0, |position| position.layer),
            },
            certified,
            stored: self.commit.get_stored(),
            has_read_error: self.commit.has_read_error(),
            is_result_committed: self.commit.is_result_committed(),
            is_awaited: self.commit.is_awaited(),
            is_member: self.committee.is_member(),
            handoff_count: self.committee.get_own_handoff_count(),
            retained: self.commit.get_retained(),
            readiness,
            has_joined: self.has_joined,
            transfer_peers: PartySet::default(),
        }
    }

    /// Returns each snapshot that this party has in memory or on disk, once.
    pub(crate) fn list_own_positions(&self) -> impl Iterator<Item = Position> + use<> {
        self.get_progress(Readiness::Ready).list_positions()
    }

    /// Returns the snapshots of all responsive parties, once for each party that has them.
    pub(crate) fn list_all_positions(&self, context: &Context) -> impl Iterator<Item = Position> {
        let peers = self.reports.iter_progress(context.responsive_peers);
        (peers.flat_map(|(_, peer)| peer.list_positions())).chain(self.list_own_positions())
    }

    pub(crate) fn is_running(&self) -> bool {
        matches!(self.phase, RunPhase::Running(_))
    }

    pub(crate) fn has_failed(&self) -> bool {
        matches!(self.phase, RunPhase::Failed(_))
    }

    /// Returns whether the job is old, and only has to fetch its committed result.
    pub(crate) fn is_repair(&self, context: &Context) -> bool {
        self.is_running() && self.is_old && self.has_result_holders(context)
    }

    /// Returns whether t+1 responsive peers report a committed result.
    pub(crate) fn has_result_holders(&self, context: &Context) -> bool {
        self.reports.is_result_committed(context.responsive_peers)
    }

    /// Returns whether this party's stored dealt result has too few responsive holders.
    pub(crate) fn needs_recomputation(&self, context: &Context) -> bool {
        let result = self.commit.get_stored().filter(|own| own.is_result);
        result.is_some_and(|result| self.reports.needs_recomputation(context, result))
    }

    /// Returns whether the job only serves or checks a committed result, and no recipient waits for
    /// it at any party.
    fn is_spare_copy(&self) -> bool {
        self.commit.is_result_committed()
            && !self.commit.is_awaited()
            && !self.reports.is_result_awaited()
    }

    /// Returns whether this is a preparation that no due job waits for.
    pub(crate) fn is_background(&self) -> bool {
        self.assignment.is_preparation() && self.dependent.is_none()
    }

    /// Returns whether the attempt needs a preparation and has none yet.
    pub(crate) fn lacks_dealers(&self) -> bool {
        let base = self.phase.get_run().map(|run| run.executor.get_base());
        base.is_some_and(|base| self.assignment.lacks_dealers(base))
    }

    /// Returns whether the admitted job waits for bundles of its granted preparation.
    pub(crate) fn lacks_bundles(&self) -> bool {
        let is_waiting =
            |run: &Run| run.executor.is_loading() && run.executor.get_base().needs_dealers;
        self.is_admitted
            && self.phase.get_run().is_some_and(is_waiting)
            && (self.grant.iter()).any(|grant| grant.preparation.inputs.is_none())
    }

    /// Returns whether taking the snapshot at `position` is faster than computing it.
    pub(crate) fn is_snapshot_needed(&self, position: Position) -> bool {
        match self.phase.get_run() {
            Some(run) if position.attempt == self.get_mask_attempt() => {
                run.is_behind(position) && (position.is_result || self.committee.is_member())
            }
            Some(_) if !position.is_result => {
                self.committee.is_member()
                    && (position.attempt == self.attempt || self.is_resumable(position))
            }
            _ => position.is_result,
        }
    }

    /// Returns [`JobView::mask_attempt`].
    pub(crate) fn get_mask_attempt(&self) -> Attempt {
        (self.phase.get_run()).map_or(self.attempt, |run| run.executor.get_base().position.attempt)
    }

    /// Returns whether `certified` is of an earlier retry, and `attempt` may continue from it. A snapshot
    /// that is not written to disk needs the bundles, which a retry replaces.
    pub(crate) fn may_resume_from(&self, certified: &CertifiedSnapshot, attempt: Attempt) -> bool {
        let position = certified.snapshot.position;
        certified.disk_form.is_some()
            && !position.is_result
            && self.numbering.may_resume(position.attempt, attempt)
    }

    /// Returns whether [`Self::may_resume_from`] holds for the snapshot in memory.
    pub(crate) fn has_resumable_cache(&self, attempt: Attempt) -> bool {
        (self.commit.get_cache()).is_some_and(|cache| self.may_resume_from(cache, attempt))
    }

    /// Returns whether the progress of any party shows that [`Self::may_resume_from`] holds for the
    /// snapshot at `position` and the current attempt.
    pub(crate) fn is_resumable(&self, position: Position) -> bool {
        let is_kept = |party: Progress| {
            [party.stored, party.retained].contains(&Some(position))
                || (party.certified == Some(position)
                    && self.numbering.may_resume(position.attempt, party.attempt))
        };
        self.numbering.may_resume(position.attempt, self.attempt)
            && (is_kept(self.get_progress(Readiness::Ready))
                || self.reports.iter_all_progress().any(is_kept))
    }

    /// Returns the digest of the granted preparation, if the attempt reads its result and lacks it.
    pub(crate) fn get_awaited_preparation(&self) -> Option<PlanDigest> {
        let (run, preparation) = (self.phase.get_run()?, &self.grant.as_ref()?.preparation);
        let lacks_result = match self.assignment.program_context.phase {
            Phase::Remainder => !run.source.has_prepared_state(),
            Phase::Whole => preparation.packed_shares.is_some(),
            Phase::Preparation => false,
        };
        (lacks_result && run.source.get_preparation() == Some(preparation.id))
            .then_some(preparation.id.digest)
    }

    /// Returns where this packed preparation stands, in a cluster whose unpacked layers take `quorum_size` parties.
    pub(crate) fn get_packed_progress(&self, quorum_size: usize) -> PackedProgress {
        let is_lagging = |run: &Run| {
            let round_count = run
                .executor
                .get_stage()
                .map(|stage| stage.get_round_count());
            let lacks_votes = run.executor.get_base().position.is_result
                || round_count == Some(run.get_opened_count() as usize);
            lacks_votes || run.get_piece_senders().len() >= quorum_size
        };
        match (&self.phase, self.commit.get_cache()) {
            (RunPhase::Prepared(_), Some(result)) => {
                PackedProgress::Finished(result.snapshot.checkpoint.clone())
            }
            (RunPhase::Running(run), _) if !is_lagging(run) => PackedProgress::Running,
            _ => PackedProgress::Lagging,
        }
    }

    /// Returns the state that this preparation has produced, or why it has none. Returns `None`
    /// while it runs.
    pub(crate) fn get_preparation_outcome(&self) -> Option<Result<PreparedState, AttemptError>> {
        match &self.phase {
            RunPhase::Failed(cause) => Some(Err(cause.clone())),
            // Its result reaches the due job as the inputs of its grant.
            RunPhase::Prepared(_) if self.assignment.find_packed_parameters().is_some() => None,
            RunPhase::Prepared(masks) => Some(Ok(PreparedState {
                checkpoint: (self.commit.get_cache()?.snapshot.checkpoint).to_prepared_state(),
                masks: masks.clone(),
            })),
            RunPhase::Running(_) | RunPhase::Finished => None,
        }
    }

    /// Panics if the components contradict each other.
    pub(crate) fn check_invariants(&self) {
        let (plan, certified) = (self.assignment.plan, self.commit.get_certified());
        let check = |condition: bool, rule: &str| assert!(condition, "plan {plan:?}: {rule}");
        match self.assignment.decided_plan {
            Some(decided) => check(decided.get_digest() == plan, "another plan is decided"),
            None => check(self.commit.get_cache().is_none(), "certified but tentative"),
        }
        let is_consistent = self.outcome.get_failure().is_none() || self.has_failed();
        check(is_consistent, "the job continues after its decided failure");
        check(self.attempt < self.numbering.get_end(), "attempt too large");
        if let Some(run) = self.phase.get_run() {
            let base = run.executor.get_base().position;
            let is_resumed = self.numbering.may_resume(base.attempt, self.attempt);
            check(
                base.attempt == self.attempt || is_resumed,
                "the base has another attempt",
            );
            check(base.layer <= run.get_opened_count(), "unopened base");
            let is_within_budget = self.is_admitted || !run.executor.is_evaluating();
            check(is_within_budget, "a stage is evaluated without admission");
            let is_ahead = |own: Position| !own.is_result && own > base;
            check(!certified.is_some_and(is_ahead), "the base is superseded");
        }
    }
}
