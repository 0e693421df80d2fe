//! The types that the engine exchanges with the job directory.

use std::sync::Arc;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::stage::InputId;
use quorate_circuit::{OutputFormat, Phase, ProgramContext};
use quorate_evaluation::evaluation::JobRandomness;
use quorate_math::SharingParameters;
use quorate_types::ids::{Digest, JobDigest, PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::snapshot::Snapshot;
use super::{Outcome, RandomnessSource};
use crate::decided_plan::DecidedPlan;
use crate::job_order::JobPosition;
use crate::lazy_program::LazyProgram;

/// A job that is due, or the preparation of a job.
#[derive(Clone)]
pub struct Assignment {
    /// The digest of the plan, which determines all other fields except `decided_plan`.
    pub plan: PlanDigest,
    /// The position of the job in the order in which jobs get memory.
    pub position: JobPosition,
    /// The time from which its tasks and messages are ranked.
    pub due_at: Timestamp,
    /// What is computed.
    pub program: LazyProgram,
    /// Whose inputs it is computed on.
    pub program_context: ProgramContext,
    /// Where its masks come from.
    pub randomness: Arc<dyn RandomnessSource>,
    /// Whether every attempt starts from a preparation, which `Engine::set_preparation` supplies.
    pub needs_dealers: bool,
    /// The version of the compiler of its stages. Its labels and its snapshots' digests cover this.
    pub compiler_version: u32,
    /// Present once the plan is decided. Until then only masked values are opened, and nothing is
    /// certified or stored.
    pub decided_plan: Option<DecidedPlan>,
}

impl Assignment {
    pub(super) fn is_preparation(&self) -> bool {
        self.program_context.phase == Phase::Preparation
    }

    /// Returns the parameters of the sharings, if this is a packed preparation.
    pub(super) fn find_packed_parameters(&self) -> Option<SharingParameters> {
        self.is_preparation()
            .then(|| self.program_context.find_packed_parameters())?
    }

    /// Returns the parameters of the job's sharings in `cluster`.
    pub(super) fn get_parameters(&self, cluster: SharingParameters) -> SharingParameters {
        self.find_packed_parameters().unwrap_or(cluster)
    }

    pub(super) fn is_decided(&self) -> bool {
        self.decided_plan.is_some()
    }

    pub(super) fn get_key_digest(&self) -> Option<Digest> {
        self.randomness.get_key_digest()
    }

    /// Returns whether the attempt of `base` needs a preparation and has none yet.
    pub(super) fn lacks_dealers(&self, base: &Snapshot) -> bool {
        self.needs_dealers && base.preparation.is_none()
    }

    /// Returns the randomness of the stages after `base`, unless it is dealt.
    pub(super) fn derive_randomness(&self, base: &Snapshot) -> Option<JobRandomness> {
        self.randomness.derive_randomness(self, base)
    }

    /// Returns the context that the stages after `base` are built with.
    pub(super) fn get_program_context(&self, base: &Snapshot) -> ProgramContext {
        let mut context = self.program_context.clone();
        if let Some(preparation) = base.preparation {
            context.dealers = preparation.dealers.iter().map(PartyId::to_index).collect();
        }
        context
    }
}

/// A job with dealt randomness whose specification is decided.
#[derive(Clone)]
pub struct OpenJob {
    /// The digest of the job, which at most one decided plan ever has.
    pub job: JobDigest,
    /// When the job starts to collect inputs. Until then it deals only while no job is due.
    pub opening_time: Timestamp,
    /// When the job becomes due at the latest.
    pub deadline: Timestamp,
    /// Orders the open jobs.
    pub rank_time: Timestamp,
    /// What is computed.
    pub program: LazyProgram,
    /// The banks that are expected to submit.
    pub program_context: ProgramContext,
    /// The keys with which the parties deal to each other.
    pub keys: Arc<PairwiseKeys>,
}

/// This party's degree-t shares of views of a result.
pub struct ResultShares {
    /// The digest of the last snapshot. Shares of different ones lie on different polynomials.
    pub snapshot: Digest,
    /// The number of layers before that snapshot.
    pub layer_count: u32,
    /// The field and the layout of the views.
    pub format: OutputFormat,
    /// The elements of each view.
    pub views: Vec<Zeroizing<Vec<u8>>>,
}

/// What the engine tells the directory.
pub enum EngineEvent {
    /// A stage waits for `Engine::provide_input`. The event may repeat.
    InputNeeded {
        /// The job.
        plan: PlanDigest,
        /// The part of a bundle.
        input: InputId,
        /// The lowest value is the most urgent.
        priority: u64,
    },
    /// The answer to `Engine::request_release` and to `Engine::request_all_shares`.
    SharesReady {
        /// The job.
        plan: PlanDigest,
        /// The view that a recipient waits for, or `None` for all views.
        view: Option<usize>,
        /// The shares of these views.
        shares: ResultShares,
    },
    /// The result on this party's disk is durable at 2t+1 parties. The event may repeat.
    Committed {
        /// The job.
        plan: PlanDigest,
    },
    /// Proposes a value for one of the job's registers. `Engine::handle_decision` takes the outcome.
    Proposal {
        /// The digest of the [`OpenJob`].
        job: JobDigest,
        /// The register, below 2^31.
        index: u32,
        /// The value.
        value: Bytes,
    },
    /// Proposes a value for the job's outcome register. `Engine::handle_outcome` takes the decision.
    OutcomeProposal {
        /// The job.
        plan: PlanDigest,
        /// The value.
        outcome: Outcome,
    },
    /// The result is durable at this party, or the job has failed. The event repeats if the party
    /// adopts the result of an earlier attempt.
    Ended {
        /// The job.
        plan: PlanDigest,
    },
}

/// The state of a due job at one party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunState {
    /// The job is computing or waits for its turn.
    Running,
    /// Fewer than 2t+1 parties are responsive.
    Paused,
    /// The result is durable at this party.
    Finished,
    /// The parties have agreed that every attempt has failed, for the given cause. This is final.
    Failed(String),
}

/// One party's view of a due job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunStatus {
    /// The state.
    pub state: RunState,
    /// Number of layers that some party has opened.
    pub layer: u32,
    /// Number of layers before the last checkpoint that 2t+1 parties have stored.
    pub committed_layer: u32,
    /// The healthy parties that hold the live state.
    pub committee: PartySet,
    /// For each party, how often it took over the job's state from a checkpoint.
    pub handoff_counts: Vec<u32>,
    /// When the result became durable at this party, or [`Self::UNKNOWN_TIME`].
    pub finished_at: Option<Timestamp>,
}

impl RunStatus {
    /// The time of a result that was stored while the clock was unconfirmed. It follows all others.
    pub const UNKNOWN_TIME: Timestamp = Timestamp(u64::MAX);
}

/// Statistics of job execution, for monitoring.
#[derive(Clone, Debug, Default)]
pub struct EngineStatistics {
    /// Due jobs that have no result yet.
    pub running_job_count: usize,
    /// The jobs and preparations that fit the memory budget.
    pub admitted_job_count: usize,
    /// The memory that the stages of the admitted jobs and preparations are expected to need.
    pub admitted_bytes: usize,
    /// Everything that counts toward `memory_budget_bytes`, which includes `admitted_bytes`.
    pub budgeted_bytes: usize,
    /// The size of the retained pieces and opened values.
    pub buffered_bytes: usize,
    /// Results that became durable at this party since it started.
    pub finished_job_count: u64,
    /// Preparations whose result this party has held since it started.
    pub prepared_job_count: u64,
    /// Those of them that came from the spool.
    pub loaded_preparation_count: u64,
    /// The size of the values that this party has learned since it started.
    pub opened_bytes: u64,
    /// The hops that those values took: one for each direct layer, and two for each coded one.
    pub hop_count: u64,
    /// Times that this party took over a job's state from a checkpoint since it started.
    pub handoff_count: u64,
    /// Attempts that were stopped because of corrupted data since the party started.
    pub stopped_attempt_count: u64,
    /// Times that a job was preempted and discarded a stage's state.
    pub preemption_count: u64,
    /// Bytes of opened values and snapshots that this party sent to lagging peers.
    pub catch_up_sent_bytes: u64,
    /// The size of the dealt randomness that is ready and belongs to open jobs or unfinished stages.
    pub randomness_stock_bytes: usize,
    /// The size of the spool's files.
    pub spool_bytes: u64,
    /// The time that admitted jobs have waited for dealt randomness, summed over jobs.
    pub randomness_wait_ms: u64,
    /// Times that a due job discarded segments that were ready, since the party started.
    pub randomness_discard_count: u64,
    /// Segments that became ready before their job was due.
    pub early_segment_count: u64,
    /// Bytes of dealt randomness that this party sent.
    pub dealt_sent_bytes: u64,
    /// Times that a job moved to fresh dealt randomness since the party started.
    pub epoch_change_count: u64,
    /// Those of them that ended an epoch in which no layer had been opened yet.
    pub interrupted_epoch_count: u64,
    /// Claimed segments for which this party lacked a correction of an unresponsive dealer.
    pub incomplete_segment_count: u64,
    /// Claimed segments that this party dealt before a restart, and has dealt again.
    pub repeated_dealing_count: u64,
    /// Bytes of its own shares of checkpoints that this party recovered from peers.
    pub recovered_share_bytes: u64,
}
