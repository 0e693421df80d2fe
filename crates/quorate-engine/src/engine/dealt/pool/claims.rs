//! The registers that give each segment to one attempt, and the segment that a stage consumes.

use std::collections::BTreeMap;
use std::ops::Range;

use quorate_evaluation::dealing::{Demand, SegmentId};
use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{Digest, JobDigest, PartySet, encode_value};
use serde::{Deserialize, Serialize};

use super::continuity::ContinuityGuard;
use crate::engine::EngineEvent;
use crate::engine::attempt::{Attempt, AttemptNumbering, EPOCHS_PER_RETRY};
use crate::engine::progress::Position;

/// Register `number * REGISTER_STRIDE` decides the base of attempt `number`. The registers after it
/// decide the claims of generation `number`, by stage.
const REGISTER_STRIDE: u32 = 1 << 16;
/// The most stages that have registers. The directory uses bits 12 to 15 of an index.
pub(crate) const MAX_STAGE_COUNT: u32 = (1 << 12) - 1;

/// The decision about one generation of one stage.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Claim {
    /// The only attempt that may consume the segment.
    pub attempt: Attempt,
    pub demand: Demand,
    pub absent_parties: PartySet,
    /// Their number is one of [`SegmentId::list_dealer_counts`].
    pub dealers: PartySet,
}

/// The value of one of a job's registers. The proposer's continuity value follows its encoding.
/// Each compiler version has its own registers, and so its own format.
#[derive(Serialize, Deserialize)]
pub enum Decision {
    /// The attempt starts from the inputs, or from the `snapshot` with this position and digest. After a
    /// rollback, two snapshots can have one position.
    Base {
        attempt: Attempt,
        snapshot: Option<(Position, Digest)>,
    },
    Claim {
        stage_index: u32,
        generation: u32,
        claim: Claim,
    },
}

impl Decision {
    pub(crate) fn get_attempt(&self) -> Attempt {
        match self {
            Self::Base { attempt, .. } => *attempt,
            Self::Claim { claim, .. } => claim.attempt,
        }
    }

    /// Returns the event that proposes this value for its register of `job`.
    pub(crate) fn to_proposal(&self, job: JobDigest, continuity: ContinuityValue) -> EngineEvent {
        let index = match *self {
            Self::Base { attempt, .. } => attempt.0 * REGISTER_STRIDE,
            Self::Claim {
                stage_index,
                generation,
                ..
            } => generation * REGISTER_STRIDE + stage_index + 1,
        };
        let value = encode_value(&(self, continuity)).into();
        EngineEvent::Proposal { job, index, value }
    }
}

/// The decided claims of one job.
pub(super) struct Claims {
    job: JobDigest,
    pub continuity: ContinuityGuard,
    /// Those of the unclaimed segments that this party deals.
    pub absent_parties: PartySet,
    /// Each claim and its continuity value, by stage index and generation.
    decided: BTreeMap<(u32, u32), (Claim, ContinuityValue)>,
}

impl Claims {
    pub(super) fn new(job: JobDigest) -> Self {
        Self {
            job,
            continuity: ContinuityGuard::default(),
            absent_parties: PartySet::default(),
            decided: BTreeMap::new(),
        }
    }

    /// Returns whether the stage and generation of `id` have a claim, which may be of another segment.
    pub(crate) fn is_decided(&self, id: SegmentId) -> bool {
        self.decided.contains_key(&(id.stage_index, id.generation))
    }

    /// Returns the claim of exactly the segment `id`.
    fn get_claim(&self, id: SegmentId) -> Option<Claim> {
        let &(claim, continuity) = self.decided.get(&(id.stage_index, id.generation))?;
        ((claim.demand, claim.absent_parties, continuity)
            == (id.demand, id.absent_parties, id.continuity))
            .then_some(claim)
    }

    /// Returns the dealers of `id`, if it is claimed.
    pub(crate) fn find_dealers(&self, id: SegmentId) -> Option<PartySet> {
        Some(self.get_claim(id)?.dealers)
    }

    /// Returns the dealers in the claims of `attempt`, under any continuity value.
    pub(super) fn collect_dealers(&self, attempt: Attempt) -> PartySet {
        (self.decided.values())
            .filter(|(claim, _)| claim.attempt == attempt)
            .fold(PartySet::default(), |dealers, (claim, _)| {
                dealers | claim.dealers
            })
    }

    /// Returns whether `attempt` or a later epoch can consume the segment `id`.
    pub(super) fn is_usable(&self, attempt: Attempt, id: SegmentId) -> bool {
        let is_own = |claim: Claim| claim.attempt >= attempt;
        id.job == self.job
            && Some(id.continuity) == self.continuity.get_value()
            && id.generation >= get_first_generation(attempt)
            && (!self.is_decided(id) || self.get_claim(id).is_some_and(is_own))
    }

    /// Applies a decision that names `continuity`. Returns the segment and the dealers of a new claim
    /// under the current continuity value.
    pub(super) fn record_decision(
        &mut self,
        decision: &Decision,
        continuity: ContinuityValue,
    ) -> Option<(SegmentId, PartySet)> {
        (self.continuity).record_decision(decision.get_attempt(), continuity);
        let &Decision::Claim {
            stage_index,
            generation,
            claim,
        } = decision
        else {
            return None;
        };
        let key = (stage_index, generation);
        if self.decided.insert(key, (claim, continuity)).is_some() {
            return None;
        }
        tracing::debug!(job = ?self.job, stage_index, generation, attempt = claim.attempt.0, dealers = ?claim.dealers, "segment claimed");
        let id = self.build_segment_id(
            stage_index,
            generation,
            (claim.demand, claim.absent_parties),
        )?;
        (continuity == id.continuity).then_some((id, claim.dealers))
    }

    /// Returns the first generation of `stage_index` that is unclaimed, or that `attempt`
    /// has claimed. With `is_exact`, a claim that does not cover `demand` is skipped.
    ///
    /// Claims never change, and no unknown one is skipped. All parties that get a claimed segment
    /// for the same attempt and exact `demand` therefore get the same one. An attempt under another
    /// continuity value gets none, and selects the generation that the next epoch will claim.
    pub(super) fn select_segment(
        &self,
        attempt: Attempt,
        stage_index: u32,
        demand: Demand,
        is_exact: bool,
    ) -> Option<SegmentId> {
        let first_generation = get_first_generation(attempt);
        (first_generation..first_generation + EPOCHS_PER_RETRY).find_map(|generation| {
            let shape = match self.decided.get(&(stage_index, generation)) {
                None => (demand, self.absent_parties),
                Some((claim, _)) if !self.is_own_claim(attempt, claim) => return None,
                Some((claim, _)) if is_exact && !claim.demand.covers_demand(demand) => return None,
                Some((claim, _)) => (claim.demand, claim.absent_parties),
            };
            self.build_segment_id(stage_index, generation, shape)
        })
    }

    /// Returns the segments of `stages` that `attempt` has claimed.
    pub(super) fn list_own_claims(
        &self,
        attempt: Attempt,
        stages: Range<u32>,
    ) -> impl DoubleEndedIterator<Item = SegmentId> {
        (self.decided.range((stages.start, 0)..(stages.end, 0)))
            .filter(move |(_, (claim, _))| self.is_own_claim(attempt, claim))
            .filter_map(|(&(stage_index, generation), (claim, _))| {
                self.build_segment_id(
                    stage_index,
                    generation,
                    (claim.demand, claim.absent_parties),
                )
            })
    }

    fn is_own_claim(&self, attempt: Attempt, claim: &Claim) -> bool {
        claim.attempt == attempt && self.continuity.is_current(claim.attempt)
    }

    fn build_segment_id(
        &self,
        stage_index: u32,
        generation: u32,
        (demand, absent_parties): (Demand, PartySet),
    ) -> Option<SegmentId> {
        Some(SegmentId {
            job: self.job,
            continuity: self.continuity.get_value()?,
            stage_index,
            generation,
            demand,
            absent_parties,
        })
    }
}

/// Each retry has its own generations, because a dealing may be what was corrupted.
fn get_first_generation(attempt: Attempt) -> u32 {
    AttemptNumbering::WITH_EPOCHS.get_first_epoch(attempt).0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::dealt::pool::fixture::{CONTINUITY, DEMAND, JOB, SEGMENT, build_claim};

    fn create_claims() -> Claims {
        let mut claims = Claims::new(JOB);
        claims.continuity.set_value(Some(CONTINUITY));
        claims
    }

    fn select_generation(claims: &Claims, attempt: u32, demand: Demand, is_exact: bool) -> u32 {
        let id = claims.select_segment(Attempt(attempt), 0, demand, is_exact);
        id.unwrap().generation
    }

    #[test]
    fn claimed_segment_is_selected_only_by_its_attempt() {
        let (mut claims, claim) = (create_claims(), build_claim(0, 0));
        let expected = Some((SEGMENT, PartySet::with_all(3)));
        assert_eq!(claims.record_decision(&claim, CONTINUITY), expected);
        assert_eq!(claims.record_decision(&claim, CONTINUITY), None);
        assert_eq!(select_generation(&claims, 0, DEMAND, true), 0);
        assert_eq!(select_generation(&claims, 2, DEMAND, true), 1);
        assert_eq!(
            Vec::from_iter(claims.list_own_claims(Attempt(0), 0..1)),
            [SEGMENT]
        );
        assert_eq!(claims.list_own_claims(Attempt(2), 0..1).count(), 0);
        assert!(claims.is_usable(Attempt(0), SEGMENT) && !claims.is_usable(Attempt(2), SEGMENT));
    }

    #[test]
    fn claim_that_is_too_small_is_skipped_only_for_an_exact_demand() {
        let mut claims = create_claims();
        claims.record_decision(&build_claim(0, 0), CONTINUITY);
        let demand = DEMAND.scale_counts(2);
        assert_eq!(select_generation(&claims, 0, demand, false), 0);
        assert_eq!(select_generation(&claims, 0, demand, true), 1);
    }

    #[test]
    fn unclaimed_segment_outlives_an_epoch_but_not_a_retry() {
        let (claims, retry) = (create_claims(), EPOCHS_PER_RETRY);
        assert!(claims.is_usable(Attempt(1), SEGMENT));
        assert!(!claims.is_usable(Attempt(retry), SEGMENT));
        assert_eq!(select_generation(&claims, retry, DEMAND, true), retry);
    }

    #[test]
    fn claim_under_another_continuity_value_gives_no_segment() {
        let continuity = ContinuityValue::from_bytes([2; 16]);
        let mut claims = create_claims();
        assert_eq!(claims.record_decision(&build_claim(0, 0), continuity), None);
        assert_eq!(claims.find_dealers(SEGMENT), None);
        assert!(!claims.is_usable(Attempt(0), SEGMENT));
        assert_eq!(select_generation(&claims, 0, DEMAND, true), 1);
    }
}
