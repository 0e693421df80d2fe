//! What a job asks of the preparations.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::Program;
use quorate_math::SharingParameters;
use quorate_transfer::content::Urgency;
use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;

use super::bundle::BundleScheme;
use super::claim::{Claim, GenerationId, PreparationId};
use super::packed_stage::PackedProgress;
use crate::job_order::{JobPosition, Priority, compute_size_delay};
use crate::spool::Binding;

impl Priority {
    /// That of a bundle which is needed only if another does not arrive.
    pub(super) const SPARE: Self = Self::Upcoming(Timestamp(u64::MAX));

    /// Returns the urgency of a bundle of `program`. `order_rank` breaks ties between jobs, and is `None`
    /// if they interleave.
    pub(super) fn to_urgency(self, program: &Program, order_rank: Option<u64>) -> Urgency {
        let rank = self.to_rank().0.saturating_add(order_rank.unwrap_or(0));
        match self {
            // The rank must equal that of the job's openings, which has no size delay.
            Self::Due(_) if order_rank.is_some() => {
                let size_delay_us = compute_size_delay(program).as_micros() as u64;
                Urgency::InJobOrder(rank.saturating_sub(size_delay_us))
            }
            Self::Due(_) => Urgency::Needed(rank),
            _ => Urgency::Ahead(rank),
        }
    }
}

/// A program that needs dealers.
#[derive(Clone)]
pub struct PreparedProgram {
    /// The program that reads the bundles. A plan's can differ from its job's.
    pub program: Arc<Program>,
    /// About the memory that one preparation takes.
    pub size_bytes: usize,
    /// Covers the compiler version, the number of dealers and the parts of their bundles.
    pub layout_digest: Digest,
    /// See [`Program::find_packable_mask_length`].
    pub(super) packable_mask_length: Option<usize>,
}

impl PreparedProgram {
    /// Returns `None` if `program` needs no dealers.
    pub fn new(
        program: &Arc<Program>,
        parameters: SharingParameters,
        scheme: &dyn BundleScheme,
        compiler_version: u32,
    ) -> Option<Self> {
        let dealer_count = Some(program.get_dealer_count(parameters)).filter(|&count| count > 0)?;
        let layout = program.get_dealer_layout(parameters.threshold, parameters.is_dealt);
        let packable_mask_length = program.find_packable_mask_length();
        let content = (
            compiler_version,
            dealer_count,
            &layout,
            packable_mask_length,
        );
        Some(Self {
            layout_digest: Digest::from_value("quorate v4 bundle layout", &content),
            size_bytes: dealer_count * scheme.estimate_size_bytes(&layout)
                + program.estimate_preparation_bytes(parameters).unwrap_or(0),
            program: program.clone(),
            packable_mask_length,
        })
    }
}

/// Where a job stands that has no checkpoint after its last use of a preparation.
#[derive(Clone, Copy, Debug, Default)]
pub struct AttemptState {
    /// The current attempt.
    pub attempt: u32,
    /// The preparation that the attempt has started from.
    pub preparation: Option<PreparationId>,
    /// The attempt may start from the same bundles as the attempts from this one on.
    pub first_reusable_attempt: u32,
    /// Whether a snapshot that is being read or fetched may make a preparation unnecessary.
    pub is_restoring: bool,
}

/// Encodes the certified result of a preparation. It must run off the event loop.
pub type ResultEncoder = Arc<dyn Fn() -> Bytes + Send + Sync>;

/// One job that needs a preparation.
pub struct Demand<'a> {
    /// What the job computes.
    pub program: PreparedProgram,
    /// The job's priority, and its digest, which all of its plans share.
    pub position: JobPosition,
    /// The key epoch that its plan has, or is expected to have.
    pub key_epoch: u64,
    /// A claim is usable only under the job's continuity value that it was dealt for.
    pub continuity: Option<ContinuityValue>,
    /// With PRSS, what the spool must record for the decided plan to use a claim of an earlier value.
    pub binding: Option<Binding>,
    /// The decided claim of its latest attempt that has one.
    pub claim: Option<&'a Claim>,
    /// Whether this party knows of a submission to the job.
    pub has_inputs: bool,
    /// The default until the job is due.
    pub state: AttemptState,
    /// That of the stage of the claim, if it is packed.
    pub packed_progress: PackedProgress,
    /// The result of the stage of the claim, once that is certified.
    pub result: Option<ResultEncoder>,
    /// The job's deadline, which orders its file in the spool.
    pub deadline: Timestamp,
}

impl Demand<'_> {
    /// Returns whether the job can continue with the preparation `id` of its latest claim.
    pub(super) fn accepts_claim(&self, claim: &Claim, id: PreparationId) -> bool {
        match self.state.preparation {
            Some(current) => current == id || claim.attempt > self.state.attempt,
            None => claim.attempt >= self.state.attempt,
        }
    }

    /// Returns the unpacked generation of the attempt that gets the next claim.
    pub(super) fn build_next_generation(&self) -> Option<GenerationId> {
        Some(GenerationId {
            job: self.position.job,
            layout_digest: self.program.layout_digest,
            attempt: self.find_next_attempt(),
            key_epoch: self.key_epoch,
            continuity: self.continuity?,
            lane_count: 1,
        })
    }

    fn find_next_attempt(&self) -> u32 {
        let first_attempt = self.state.attempt + u32::from(self.state.preparation.is_some());
        (self.claim).map_or(first_attempt, |claim| first_attempt.max(claim.attempt + 1))
    }
}

#[cfg(test)]
mod tests {
    use quorate_circuit::report::ReportParameters;
    use quorate_types::delivery::{Delivery, TrafficClass};

    use super::*;

    #[test]
    fn the_bundle_of_a_due_dealt_job_has_the_class_and_rank_of_its_openings() {
        let program = Program::Report(ReportParameters::new(4000, 20));
        let priority = Priority::from_due_time(Timestamp(1_000_000), &program);
        let delivery = priority.to_urgency(&program, Some(6)).to_delivery(0, 0);
        let Delivery::Bulk {
            class, priority, ..
        } = delivery
        else {
            panic!("expected a bulk delivery, got {delivery:?}");
        };
        assert_eq!((class, priority), (TrafficClass::Live, 1_000_006));
    }
}
