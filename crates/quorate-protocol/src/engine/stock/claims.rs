//! The registers that give each segment to one attempt, and the segment that a stage consumes.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Stock;
use crate::context::Context;
use crate::dealing::{Demand, SegmentId};
use crate::engine::EngineEvent;
use crate::engine::job::EPOCHS_PER_RETRY;
use crate::engine::progress::Mark;
use crate::ids::{Digest, PartySet, encode_value};

/// Register `number * REGISTER_STRIDE` decides the base of attempt `number`. The registers after it
/// decide the claims of generation `number`, by stage.
const REGISTER_STRIDE: u32 = 1 << 16;
/// The most stages that have registers.
pub const MAX_STAGE_COUNT: u32 = REGISTER_STRIDE - 1;

/// The decision about one generation of one stage.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Claim {
    /// The only attempt that may consume the segment.
    pub attempt: u32,
    pub demand: Demand,
    /// 2t+1 parties.
    pub dealers: PartySet,
}

/// The value of one of a job's registers. The variant index is the format version.
#[derive(Serialize, Deserialize)]
pub enum Decision {
    /// The snapshot that an attempt starts from, or `None` for the inputs.
    Base { attempt: u32, mark: Option<Mark> },
    Claim {
        stage_index: u32,
        generation: u32,
        claim: Claim,
    },
}

impl Decision {
    /// Returns the event that proposes this value for its register of `job`.
    pub fn to_proposal(&self, job: Digest) -> EngineEvent {
        let index = match *self {
            Self::Base { attempt, .. } => attempt * REGISTER_STRIDE,
            Self::Claim {
                stage_index,
                generation,
                ..
            } => generation * REGISTER_STRIDE + stage_index + 1,
        };
        let value = encode_value(self).into();
        EngineEvent::Proposal { job, index, value }
    }
}

/// The decided claims, by stage index and generation.
#[derive(Default)]
pub(super) struct Claims(BTreeMap<(u32, u32), Claim>);

impl Claims {
    /// Returns the claim of the stage and generation of `id`, which may have another demand.
    pub fn get_claim(&self, id: SegmentId) -> Option<Claim> {
        self.0.get(&(id.stage_index, id.generation)).copied()
    }

    /// Returns the dealers of `id`, if it is claimed.
    pub fn find_dealers(&self, id: SegmentId) -> Option<PartySet> {
        let claim = self.get_claim(id)?;
        (claim.demand == id.demand).then_some(claim.dealers)
    }
}

impl Stock {
    /// Applies a decided claim. [`Self::advance_state`] must follow.
    pub fn record_claim(
        &mut self,
        context: &mut Context,
        stage_index: u32,
        generation: u32,
        claim: Claim,
    ) {
        if self
            .claims
            .0
            .insert((stage_index, generation), claim)
            .is_some()
        {
            return;
        }
        tracing::debug!(job = ?self.job, stage_index, generation, claim.attempt, "segment claimed");
        self.is_changed = true;
        let id = self.build_segment_id(stage_index, generation, claim.demand);
        let Some(entry) = self.entries.get_mut(&id) else {
            return;
        };
        entry.dealers = Some(claim.dealers);
        (entry.corrections).retain(|dealer, _| claim.dealers.contains(*dealer));
        entry.selection.clear_holdings();
        if !claim.dealers.contains(context.party) {
            self.cancel_corrections(context, context.peers, id);
        }
    }

    /// Returns the first generation of `stage_index` that is unclaimed, or that the current attempt
    /// has claimed. With `is_exact`, a claim that does not cover `demand` is skipped.
    ///
    /// Claims never change, and no unknown one is skipped. All parties that get a claimed segment
    /// for the same attempt and exact `demand` therefore get the same one.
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
                Some(claim) if claim.attempt != self.consumer.attempt => return None,
                Some(claim) if is_exact && !claim.demand.covers_demand(demand) => return None,
                Some(claim) => claim.demand,
            };
            Some(self.build_segment_id(stage_index, generation, demand))
        })
    }

    /// Returns the segments of `stages` that the current attempt has claimed.
    pub(super) fn list_own_claims(
        &self,
        stages: Range<u32>,
    ) -> impl DoubleEndedIterator<Item = SegmentId> {
        (self.claims.0.range((stages.start, 0)..(stages.end, 0)))
            .filter(|(_, claim)| claim.attempt == self.consumer.attempt)
            .map(|(&(stage_index, generation), claim)| {
                self.build_segment_id(stage_index, generation, claim.demand)
            })
    }

    /// Each retry has its own generations, because a dealing may be what was corrupted.
    pub(super) fn get_first_generation(&self) -> u32 {
        self.consumer.attempt / EPOCHS_PER_RETRY * EPOCHS_PER_RETRY
    }

    fn build_segment_id(&self, stage_index: u32, generation: u32, demand: Demand) -> SegmentId {
        SegmentId {
            job: self.job,
            stage_index,
            generation,
            demand,
        }
    }
}
