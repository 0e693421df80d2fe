//! What a job needs besides its openings when the randomness is dealt. `docs/dealing.md` describes
//! the protocol.
//!
//! With PRSS a party derives any mask at any time. Here it must collect each stage's segment
//! (`supply`, `dealers`), keep the masks of its checkpoint (`slots`), complete a peer's checkpoint
//! with its own masks (`handoff`), and move to fresh segments when too few parties can use the
//! current ones (`epochs`).

mod dealers;
mod epochs;
mod handoff;
mod masks;
mod slots;
mod stock;
mod supply;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::epochs::Epoch;
use self::handoff::Handoff;
pub use self::masks::MaskChunk;
pub use self::slots::{Slots, list_snapshot_names};
use self::stock::Stock;
use super::Job;
use crate::context::Context;
use crate::dealing::{Demand, PairwiseKeys, Segment, SegmentId};
use crate::engine::EngineEvent;
use crate::engine::error::AttemptError;
use crate::engine::progress::Mark;
use crate::engine::shared::Shared;
use crate::engine::snapshot::CertifiedSnapshot;
use crate::ids::{PartyId, PartySet, encode_value};

/// The number of an attempt is `retry * EPOCHS_PER_RETRY + epoch`. A retry follows corrupted data
/// and starts from the inputs. An epoch follows lost randomness and starts from a checkpoint.
pub const EPOCHS_PER_RETRY: u32 = 1 << 12;
/// An attempt has one register for its base, and one for the dealers of each stage.
const REGISTERS_PER_ATTEMPT: u32 = 1 << 16;

/// A message about the randomness of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DealtBody {
    /// The payload is the sender's correction for the segment of this stage.
    Correction(u32, Demand),
    /// For each of these stages, the dealers whose dealings the sender has.
    Holdings(Vec<(u32, Demand, PartySet)>),
    /// Asks for the receiver's correction for the segment of this stage.
    RequestCorrection(u32),
    /// Asks the receiver, as one of these helpers, for its piece of the sender's share.
    RequestMask(MaskChunk, PartySet),
    /// The payload is the answer to `RequestMask`.
    MaskPiece(MaskChunk, PartySet),
}

/// The output of a task.
pub enum DealtOutput {
    /// The demands of consecutive stages from this one on.
    Demands(u32, Vec<Demand>),
    Corrections(SegmentId, BTreeMap<PartyId, Bytes>),
    Segment(SegmentId, Segment),
    /// The snapshot with this party's masks, or `None` if they do not match its certificate.
    Completed(Mark, Option<CertifiedSnapshot>),
}

/// The value of a register. The variant index is the format version.
#[derive(Serialize, Deserialize)]
enum Decision {
    /// The snapshot that an epoch starts from, or `None` for the inputs.
    Base(Option<Mark>),
    /// The size and the 2t+1 dealers of a segment.
    Dealers(Demand, PartySet),
}

/// The state of a job that only dealt randomness needs.
pub struct Dealt {
    keys: Arc<PairwiseKeys>,
    /// The decided base of each attempt.
    bases: BTreeMap<u32, Option<Mark>>,
    /// The decided dealers of each attempt and stage.
    dealers: BTreeMap<(u32, u32), (Demand, PartySet)>,
    epoch: Epoch,
    stock: Stock,
    handoff: Handoff,
}

impl Dealt {
    pub fn new(keys: Arc<PairwiseKeys>) -> Self {
        Self {
            keys,
            bases: BTreeMap::new(),
            dealers: BTreeMap::new(),
            epoch: Epoch::default(),
            stock: Stock::default(),
            handoff: Handoff::default(),
        }
    }

    /// Drops the segments of the attempt that has stopped.
    pub fn stop_attempt(&mut self) {
        self.stock = Stock::default();
        self.epoch = Epoch::default();
    }

    /// Prepares `attempt`, whose execution starts at `base_layer`.
    pub fn start_attempt(&mut self, attempt: u32, base_layer: u32) {
        self.stop_attempt();
        self.epoch.lacks_base = base_layer == 0 && !attempt.is_multiple_of(EPOCHS_PER_RETRY);
        let decided = self.dealers.range((attempt, 0)..=(attempt, u32::MAX));
        for (&(_, stage_index), &(demand, dealers)) in decided {
            self.stock
                .set_dealers(&self.keys, stage_index, demand, dealers);
        }
    }
}

impl Job {
    /// Applies the decision of one of the job's registers.
    pub fn handle_decision(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        index: u32,
        value: &[u8],
    ) {
        let (attempt, position) = (index / REGISTERS_PER_ATTEMPT, index % REGISTERS_PER_ATTEMPT);
        self.follow_attempt(context, shared, attempt);
        self.mark_snapshots_changed();
        let Some(dealt) = &mut self.dealt else { return };
        match (postcard::from_bytes(value), position.checked_sub(1)) {
            (Ok(Decision::Base(base)), None) => drop(dealt.bases.insert(attempt, base)),
            (Ok(Decision::Dealers(demand, dealers)), Some(stage_index)) => {
                dealt
                    .dealers
                    .insert((attempt, stage_index), (demand, dealers));
                if attempt == self.attempt && self.run.is_some() {
                    dealt
                        .stock
                        .set_dealers(&dealt.keys, stage_index, demand, dealers);
                    if !dealers.contains(context.party) {
                        self.cancel_corrections(context, context.peers, stage_index);
                    }
                }
            }
            _ => {
                tracing::error!(plan = ?self.assignment.plan, index, "a register value does not decode")
            }
        }
    }

    pub(super) fn handle_dealt_message(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        (sender, attempt): (PartyId, u32),
        body: DealtBody,
        payload: Bytes,
    ) {
        match body {
            DealtBody::RequestMask(chunk, helpers) => {
                self.queue_mask_request(sender, chunk, helpers)
            }
            DealtBody::MaskPiece(chunk, helpers) => {
                self.add_mask_piece(context, shared, sender, chunk, helpers, payload);
            }
            _ if attempt != self.attempt || self.run.is_none() => {}
            DealtBody::Correction(stage_index, demand) => {
                self.add_correction(context, shared, sender, stage_index, demand, payload);
            }
            DealtBody::Holdings(holdings) => self.record_holdings(context.now, sender, holdings),
            DealtBody::RequestCorrection(stage_index) => self.queue_correction(sender, stage_index),
        }
    }

    pub(super) fn handle_dealt_output(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        attempt: u32,
        output: DealtOutput,
    ) {
        match output {
            DealtOutput::Completed(mark, snapshot) => {
                self.handle_completion(context, shared, mark, snapshot)
            }
            _ if attempt != self.attempt || self.run.is_none() => {}
            DealtOutput::Demands(first_stage_index, demands) => {
                self.set_demands(first_stage_index, demands)
            }
            DealtOutput::Corrections(id, corrections) => {
                self.send_corrections(context, shared, id, corrections)
            }
            DealtOutput::Segment(id, segment) => self.add_segment(id, segment),
        }
    }

    /// Starts everything that the last event has made possible.
    pub(super) fn advance_dealt(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), AttemptError> {
        if self.dealt.is_none() {
            return Ok(());
        }
        self.advance_handoff(context, shared);
        self.serve_mask_requests(context, shared);
        self.advance_stock(context)
    }

    pub(super) fn run_dealt_timers(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        is_first: bool,
    ) {
        if self.dealt.is_none() {
            return;
        }
        self.mark_snapshots_changed();
        self.collect_masks(context, shared);
        self.select_dealers(context, shared);
        self.request_corrections(context, shared);
        self.advance_epoch(context, shared, is_first);
    }

    /// Proposes the dealers of a stage, or the base for `None`.
    fn propose_decision(&self, shared: &mut Shared, stage_index: Option<u32>, decision: &Decision) {
        shared.events.push_back(EngineEvent::Proposal {
            plan: self.assignment.plan,
            index: self.attempt * REGISTERS_PER_ATTEMPT + stage_index.map_or(0, |index| index + 1),
            value: encode_value(decision).into(),
        });
    }
}

/// Returns how many of `candidates` propose before `party`. Proposals are staggered, so that a
/// register is rarely contested, in an order that `seed` rotates.
fn get_proposer_rank(candidates: PartySet, party: PartyId, seed: u64) -> u32 {
    let candidates = candidates | PartySet::from_iter([party]);
    let position = candidates.iter().take_while(|&other| other < party).count();
    ((position as u64 + seed % 1024) % candidates.len() as u64) as u32
}
