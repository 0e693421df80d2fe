//! The types that the engine exchanges with the job directory.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::stage::InputId;
use quorate_circuit::{Phase, Program, ProgramContext};
use quorate_math::Field;
use quorate_math::PrssKeys;
use serde::{Deserialize, Serialize};

use super::Outcome;
use super::snapshot::Snapshot;
use crate::dealing::PairwiseKeys;
use crate::decided_plan::DecidedPlan;
use crate::evaluation::JobRandomness;
use crate::ids::{Digest, JobDigest, PartyId, PartySet, PlanDigest};
use crate::preparation::PreparationId;
use crate::time::Timestamp;

/// A job that is due, or the preparation of a job.
#[derive(Clone)]
pub struct Assignment {
    /// The digest of the plan, which determines all other fields except `decided_plan`.
    pub plan: PlanDigest,
    /// The position of the job in the order that all parties share.
    pub due_at: Timestamp,
    /// What is computed.
    pub program: Arc<Program>,
    /// Whose inputs it is computed on.
    pub program_context: ProgramContext,
    /// Where its masks come from.
    pub randomness: RandomnessSource,
    /// Whether every attempt starts from a preparation, which `Engine::set_preparation` supplies.
    pub needs_dealers: bool,
    /// The preparation whose masks a result of version 0.1 has.
    pub v1_preparation: Option<PlanDigest>,
    /// Present once the plan is decided. Until then only masked values are opened, and nothing is
    /// certified or stored.
    pub decided_plan: Option<DecidedPlan>,
}

impl Assignment {
    pub(super) fn is_preparation(&self) -> bool {
        self.program_context.phase == Phase::Preparation
    }

    pub(super) fn is_decided(&self) -> bool {
        self.decided_plan.is_some()
    }

    /// With PRSS, returns the digest of the key epoch's contributions. After a rollback, parties can
    /// have different ones for the epoch that the plan names.
    pub(super) fn get_key_digest(&self) -> Option<Digest> {
        match &self.randomness {
            RandomnessSource::Prss(keys) => Some(Digest(keys.get_setup_digest())),
            RandomnessSource::Dealt(..) => None,
        }
    }

    /// Returns whether the attempt of `base` needs a preparation and has none yet.
    pub(super) fn lacks_dealers(&self, base: &Snapshot) -> bool {
        self.needs_dealers && base.preparation.is_none()
    }

    /// Returns the randomness of the stages after `base`, unless it is dealt.
    pub(super) fn derive_randomness(&self, base: &Snapshot) -> Option<JobRandomness> {
        let RandomnessSource::Prss(keys) = &self.randomness else {
            return None;
        };
        let Some(PreparationId { digest, .. }) = base.preparation else {
            let randomness = JobRandomness::new(keys, self.plan, base.position.attempt.0);
            return Some(match self.v1_preparation {
                Some(digest) => randomness.with_preparation(keys, digest),
                None => randomness,
            });
        };
        // After a rollback of all disks, one attempt of one plan can get a second preparation.
        let label = match self.is_preparation() {
            true => digest,
            false => PlanDigest(Digest::from_value(
                "quorate v2 prepared plan",
                &(self.plan, digest),
            )),
        };
        Some(
            JobRandomness::new(keys, label, base.position.attempt.0).with_preparation(keys, digest),
        )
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

/// The keys from which a job's randomness is derived.
#[derive(Clone)]
pub enum RandomnessSource {
    /// The PRSS keys of the plan's key epoch.
    Prss(Arc<PrssKeys>),
    /// The keys with which the parties deal to each other, and the digest of the [`OpenJob`].
    Dealt(Arc<PairwiseKeys>, JobDigest),
}

/// A job with dealt randomness whose specification is decided.
#[derive(Clone)]
pub(crate) struct OpenJob {
    /// The digest of the job, which at most one decided plan ever has.
    pub job: JobDigest,
    /// When the job starts to collect inputs. Nothing is dealt earlier.
    pub opening_time: Timestamp,
    /// When the job becomes due at the latest.
    pub deadline: Timestamp,
    /// What is computed.
    pub program: Arc<Program>,
    /// The banks that are expected to submit.
    pub program_context: ProgramContext,
    /// The keys with which the parties deal to each other.
    pub keys: Arc<PairwiseKeys>,
}

/// What the engine tells the directory.
pub(crate) enum EngineEvent {
    /// A stage waits for `Engine::provide_input`. The event may repeat.
    InputNeeded {
        /// The job.
        plan: PlanDigest,
        /// The part of a bundle.
        input: InputId,
        /// The lowest value is the most urgent.
        priority: u64,
    },
    /// The answer to `Engine::request_release`.
    ReleaseReady {
        /// The job.
        plan: PlanDigest,
        /// The token of the request.
        token: u64,
        /// Shares of different attempts lie on different polynomials.
        attempt: u32,
        /// The field of the shares.
        field: Field,
        /// This party's degree-t shares of the requested view.
        shares: Vec<u8>,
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
pub(crate) enum RunState {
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
pub(crate) struct RunStatus {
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
    /// When the result became durable at this party.
    pub finished_at: Option<Timestamp>,
}

/// Statistics of job execution, for monitoring.
#[derive(Clone, Debug, Default, Serialize)]
pub struct EngineStatistics {
    /// Due jobs that have no result yet.
    pub running_job_count: usize,
    /// The jobs and preparations that fit the memory budget.
    pub admitted_job_count: usize,
    /// The memory that the admitted jobs and preparations are expected to need.
    pub admitted_bytes: usize,
    /// The size of the retained pieces and opened values.
    pub buffered_bytes: usize,
    /// Results that became durable at this party since it started.
    pub finished_job_count: u64,
    /// Preparations whose result this party has held since it started.
    pub prepared_job_count: u64,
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

#[cfg(test)]
mod tests {
    use quorate_circuit::Builder;
    use quorate_circuit::report::ReportParameters;
    use quorate_circuit::stage::VariableId;
    use quorate_math::{
        Field, PermutationShape, PrssDealer, SharingParameters, Subset, reconstruct_vector,
    };
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::evaluation::{Checkpoint, StageEvaluator};

    /// Opens the PRSS permutation of the plan with the digest byte `plan`, or of its preparation if
    /// `plan` equals `preparation`. Returns it with a masked copy.
    fn open_permutation(plan: u8, preparation: u8) -> (Vec<u8>, Vec<u8>) {
        let parameters = SharingParameters::new(3, 1).unwrap();
        let dealer =
            PrssDealer::generate_seeds(parameters, &mut ChaCha8Rng::seed_from_u64(1)).unwrap();
        let mut builder = Builder::new(Field::Binary);
        let rows = builder.create_literal((0..64).collect());
        let shape = PermutationShape {
            block_count: 1,
            row_length: 1,
            block_size: 64,
        };
        let permuted = builder.permute_rows(rows, Subset::from_members([0]), shape);
        builder.reveal_value(permuted);
        builder.store_variable(VariableId(0), permuted);
        let stage = Arc::new(builder.compile_stage());
        let shares = [0, 1, 2].map(|party| {
            let keys = Arc::new(dealer.build_party_keys(party).unwrap());
            let assignment = Assignment {
                plan: PlanDigest(Digest([plan; 32])),
                due_at: Timestamp::default(),
                program: Arc::new(Program::Report(ReportParameters::new(64, 1))),
                program_context: ProgramContext {
                    phase: match plan == preparation {
                        true => Phase::Preparation,
                        false => Phase::Remainder,
                    },
                    ..ProgramContext::from_cluster(parameters)
                },
                randomness: RandomnessSource::Prss(keys),
                needs_dealers: true,
                v1_preparation: None,
                decided_plan: None,
            };
            let base =
                Snapshot::with_no_layers(Default::default()).with_preparation(PreparationId {
                    digest: PlanDigest(Digest([preparation; 32])),
                    dealers: PartySet::with_all(1),
                });
            let randomness = Arc::new(assignment.derive_randomness(&base).unwrap());
            let evaluator =
                StageEvaluator::new(stage.clone(), randomness, Checkpoint::default(), [].into());
            evaluator.unwrap().compute_shares()
        });
        let shares = Vec::from_iter(shares.iter().map(|share| &share[..]).enumerate());
        let mut permutation = reconstruct_vector(Field::Binary, 2, &shares).unwrap();
        let mut masked = permutation.split_off(64);
        if !stage.openings[0].is_revealed {
            std::mem::swap(&mut permutation, &mut masked);
        }
        (permutation, masked)
    }

    #[test]
    fn a_plan_has_the_permutation_of_its_preparation() {
        let (prepared, _) = open_permutation(1, 1);
        assert_eq!(prepared, open_permutation(2, 1).0);
        assert_ne!(prepared, open_permutation(2, 3).0);
    }

    #[test]
    fn one_attempt_of_one_plan_has_other_masks_under_another_preparation() {
        let [first, second] = [1, 3].map(|preparation| {
            let (value, mut mask) = open_permutation(2, preparation);
            Field::Binary.subtract_vector(&mut mask, &value);
            mask
        });
        assert_ne!(first, second);
    }
}
