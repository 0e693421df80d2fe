//! What a job needs besides its openings when the randomness is dealt. `docs/dealing.md` describes
//! the protocol.
//!
//! With PRSS a party derives any mask at any time. Here it must take each stage's segment from the
//! job's stock (`supply`), keep the masks of its checkpoint (`slots`), complete a peer's checkpoint
//! with its own masks (`handoff`), and start another attempt when too few parties can use the
//! current segment (`epochs`).

mod epochs;
mod handoff;
mod masks;
mod slots;
mod supply;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::epochs::Epoch;
use self::handoff::Handoff;
pub use self::masks::MaskChunk;
pub use self::slots::{Slots, list_snapshot_names};
use super::Job;
use crate::context::Context;
use crate::dealing::PairwiseKeys;
use crate::engine::error::AttemptError;
use crate::engine::progress::Mark;
use crate::engine::shared::Shared;
use crate::engine::stock::{Decision, Stock};
use crate::ids::{Digest, PartyId, PartySet};

/// The number of an attempt is `retry * EPOCHS_PER_RETRY + epoch`. A retry follows corrupted data
/// and starts from the inputs. An epoch follows lost randomness and starts from a checkpoint.
pub const EPOCHS_PER_RETRY: u32 = 1 << 12;

/// A message about the recovery of masks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DealtBody {
    /// Asks the receiver, as one of these helpers, for its piece of the sender's share.
    RequestMask(MaskChunk, PartySet),
    /// The payload is the answer to `RequestMask`.
    MaskPiece(MaskChunk, PartySet),
}

/// The state of a job that only dealt randomness needs.
pub struct Dealt {
    keys: Arc<PairwiseKeys>,
    /// The decided base of each attempt.
    bases: BTreeMap<u32, Option<Mark>>,
    epoch: Epoch,
    stock: Stock,
    handoff: Handoff,
}

impl Dealt {
    pub fn new(keys: Arc<PairwiseKeys>, job: Digest) -> Self {
        Self {
            stock: Stock::new(job, keys.clone()),
            keys,
            bases: BTreeMap::new(),
            epoch: Epoch::default(),
            handoff: Handoff::default(),
        }
    }

    /// Drops the state of the attempt that has stopped.
    pub fn stop_attempt(&mut self) {
        self.epoch = Epoch::default();
    }

    /// Prepares `attempt`, whose execution starts at `base_layer`.
    pub fn start_attempt(&mut self, attempt: u32, base_layer: u32) {
        self.stop_attempt();
        self.epoch.lacks_base = base_layer == 0 && !attempt.is_multiple_of(EPOCHS_PER_RETRY);
    }
}

impl Job {
    /// Applies the decision of one of the job's registers. A base is for the decided plan only.
    pub fn handle_decision(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        decision: Decision,
    ) {
        let Some(dealt) = &mut self.dealt else { return };
        let attempt = match decision {
            Decision::Base { attempt, mark } => {
                (dealt.bases).extend(self.assignment.is_final.then_some((attempt, mark)));
                attempt
            }
            Decision::Claim { claim, .. } => claim.attempt,
        };
        if self.assignment.is_final {
            self.follow_attempt(context, shared, attempt);
        }
        self.mark_snapshots_changed();
    }

    pub(super) fn handle_dealt_message(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        sender: PartyId,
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
        self.advance_stock(context, shared)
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
        self.run_stock_timers(context, shared);
        self.advance_epoch(context, shared, is_first);
    }
}
