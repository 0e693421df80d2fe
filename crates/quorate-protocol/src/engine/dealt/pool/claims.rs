//! The registers that give each segment to one attempt, and the segment that a stage consumes.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::SegmentPool;
use crate::context::Context;
use crate::dealing::{Demand, SegmentId};
use crate::engine::EngineEvent;
use crate::engine::attempt::{Attempt, AttemptNumbering, EPOCHS_PER_RETRY};
use crate::engine::progress::Position;
use crate::ids::{Digest, JobDigest, PartySet, encode_value};
use crate::register::ContinuityValue;

/// Register `number * REGISTER_STRIDE` decides the base of attempt `number`. The registers after it
/// decide the claims of generation `number`, by stage.
const REGISTER_STRIDE: u32 = 1 << 16;
/// The most stages that have registers. The directory uses bits 12 to 15 of an index.
pub(crate) const MAX_STAGE_COUNT: u32 = (1 << 12) - 1;

/// The decision about one generation of one stage.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// The only attempt that may consume the segment.
    pub attempt: Attempt,
    pub demand: Demand,
    /// Their number is one of [`SegmentId::list_dealer_counts`].
    pub dealers: PartySet,
}

/// The value of one of a job's registers. The variant index is the format version. The
/// proposer's continuity value follows its encoding, except in decisions of release 0.1.0.
#[derive(Serialize, Deserialize)]
pub(crate) enum Decision {
    /// The attempt starts from the inputs, or in release 0.1.0 from the snapshot at `position`.
    Base {
        attempt: Attempt,
        position: Option<Position>,
    },
    Claim {
        stage_index: u32,
        generation: u32,
        claim: Claim,
    },
    /// A base with the digest of its snapshot. After a rollback, two snapshots can have one position.
    NamedBase {
        attempt: Attempt,
        position: Position,
        digest: Digest,
    },
}

impl Decision {
    /// Decodes the value of a register.
    pub(super) fn decode_value(value: &[u8]) -> postcard::Result<(Self, Option<ContinuityValue>)> {
        match postcard::take_from_bytes(value)? {
            (decision, []) => Ok((decision, None)),
            (decision, rest) => Ok((decision, Some(postcard::from_bytes(rest)?))),
        }
    }

    pub(crate) fn get_attempt(&self) -> Attempt {
        match self {
            Self::Base { attempt, .. } | Self::NamedBase { attempt, .. } => *attempt,
            Self::Claim { claim, .. } => claim.attempt,
        }
    }

    /// Returns the event that proposes this value for its register of `job`.
    pub(crate) fn to_proposal(&self, job: JobDigest, continuity: ContinuityValue) -> EngineEvent {
        let index = match *self {
            Self::Base { attempt, .. } | Self::NamedBase { attempt, .. } => {
                attempt.0 * REGISTER_STRIDE
            }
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

/// The decided claims and their continuity values, by stage index and generation.
#[derive(Default)]
pub(super) struct Claims(BTreeMap<(u32, u32), (Claim, Option<ContinuityValue>)>);

impl Claims {
    /// Returns whether the stage and generation of `id` have a claim, which may be of another segment.
    pub(crate) fn is_decided(&self, id: SegmentId) -> bool {
        self.0.contains_key(&(id.stage_index, id.generation))
    }

    /// Returns the claim of exactly the segment `id`.
    pub(crate) fn get_claim(&self, id: SegmentId) -> Option<Claim> {
        let &(claim, continuity) = self.0.get(&(id.stage_index, id.generation))?;
        (claim.demand == id.demand && continuity == Some(id.continuity)).then_some(claim)
    }

    /// Returns the dealers of `id`, if it is claimed.
    pub(crate) fn find_dealers(&self, id: SegmentId) -> Option<PartySet> {
        Some(self.get_claim(id)?.dealers)
    }
}

impl SegmentPool {
    /// Applies a decision that names `continuity`. [`Self::advance_state`] must follow.
    pub(super) fn record_decision(
        &mut self,
        context: &mut Context,
        decision: &Decision,
        continuity: Option<ContinuityValue>,
    ) {
        (self.continuity).record_decision(decision.get_attempt(), continuity);
        self.is_changed = true;
        let &Decision::Claim {
            stage_index,
            generation,
            claim,
        } = decision
        else {
            return;
        };
        let key = (stage_index, generation);
        if self.claims.0.insert(key, (claim, continuity)).is_some() {
            return;
        }
        tracing::debug!(job = ?self.job, stage_index, generation, attempt = claim.attempt.0, "segment claimed");
        let Some(id) = (self.build_segment_id(stage_index, generation, claim.demand))
            .filter(|id| continuity == Some(id.continuity))
        else {
            return;
        };
        let Some(entry) = self.entries.get_mut(&id) else {
            return;
        };
        if !claim.dealers.contains(context.party) && entry.selection.is_dealer_late(context.party) {
            self.late_at.get_or_insert(context.now);
        }
        let part_count = entry.parts.len();
        entry.set_dealers(claim.dealers);
        let used_count = entry.parts.len() * usize::from(claim.dealers.contains(context.party));
        self.cancel_corrections(context, context.peers, id, used_count..part_count);
    }

    /// Returns the first generation of `stage_index` that is unclaimed, or that the current attempt
    /// has claimed. With `is_exact`, a claim that does not cover `demand` is skipped.
    ///
    /// Claims never change, and no unknown one is skipped. All parties that get a claimed segment
    /// for the same attempt and exact `demand` therefore get the same one. An attempt under another
    /// continuity value gets none, and selects the generation that the next epoch will claim.
    pub(super) fn select_segment(
        &self,
        stage_index: u32,
        demand: Demand,
        is_exact: bool,
    ) -> Option<SegmentId> {
        let first_generation = self.get_first_generation();
        (first_generation..first_generation + EPOCHS_PER_RETRY).find_map(|generation| {
            let demand = match self.claims.0.get(&(stage_index, generation)) {
                None => demand,
                Some((claim, _)) if !self.is_own_claim(claim) => return None,
                Some((claim, _)) if is_exact && !claim.demand.covers_demand(demand) => return None,
                Some((claim, _)) => claim.demand,
            };
            self.build_segment_id(stage_index, generation, demand)
        })
    }

    /// Returns the segments of `stages` that the current attempt has claimed.
    pub(super) fn list_own_claims(
        &self,
        stages: Range<u32>,
    ) -> impl DoubleEndedIterator<Item = SegmentId> {
        (self.claims.0.range((stages.start, 0)..(stages.end, 0)))
            .filter(|(_, (claim, _))| self.is_own_claim(claim))
            .filter_map(|(&(stage_index, generation), (claim, _))| {
                self.build_segment_id(stage_index, generation, claim.demand)
            })
    }

    /// Each retry has its own generations, because a dealing may be what was corrupted.
    pub(super) fn get_first_generation(&self) -> u32 {
        (AttemptNumbering::WITH_EPOCHS.get_first_epoch(self.consumer.attempt)).0
    }

    fn is_own_claim(&self, claim: &Claim) -> bool {
        claim.attempt == self.consumer.attempt && self.continuity.is_current(claim.attempt)
    }

    fn build_segment_id(
        &self,
        stage_index: u32,
        generation: u32,
        demand: Demand,
    ) -> Option<SegmentId> {
        Some(SegmentId {
            job: self.job,
            continuity: self.get_continuity()?,
            stage_index,
            generation,
            demand,
        })
    }
}
