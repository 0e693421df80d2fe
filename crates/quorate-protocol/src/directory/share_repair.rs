//! Restores this party's missing shares of inputs from t+1 parties that hold theirs.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_circuit::machine::WireVector;
use quorate_math::SharingParameters;
use serde::{Deserialize, Serialize};

use super::dealt_inputs::{BACKGROUND_PRIORITY, PIN_DURATION, PartId, Reader};
use super::task::{Computed, spawn_task};
use super::{Directory, Message};
use crate::action::{Delivery, TrafficClass};
use crate::context::Context;
use crate::dealing::{DealtPart, PairwiseKeys, RecoveryRequests, ShareRecovery};
use crate::ids::{Digest, PartyId, PartySet};
use crate::message;
use crate::time::Timestamp;

const WINDOW_BYTES: usize = 48 << 20;
/// How long the bank's upload may still be in flight, if a job waits for it and if none does.
const URGENT_DELAY: Duration = Duration::from_millis(400);
const BACKGROUND_DELAY: Duration = Duration::from_secs(5);
/// The most parts whose holders are looked for at a time.
const MAX_QUERIED_PART_COUNT: usize = 256;

/// A message about the repair of an input share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RepairMessage {
    /// Asks which of these parts the receiver holds.
    Query(Vec<PartId>),
    /// The answer to `Query`.
    Offer(Vec<PartId>),
    /// Asks the receiver, as one of these helpers, for its piece.
    Request(PartId, PartySet),
    /// The answer to `Request`.
    Piece(PartId, PartySet, Bytes),
}

struct MissingPart {
    part: DealtPart,
    priority: u64,
    missing_since: Timestamp,
    /// The peers that have offered the part since it was last requested.
    holders: PartySet,
}

pub(super) struct ShareRepair {
    missing_parts: BTreeMap<PartId, MissingPart>,
    requests: RecoveryRequests<PartId>,
}

impl ShareRepair {
    pub(super) fn new(parameters: SharingParameters) -> Self {
        Self {
            missing_parts: BTreeMap::new(),
            requests: RecoveryRequests::new(parameters, WINDOW_BYTES),
        }
    }

    /// Replaces the parts to repair, each with its priority, and looks for their holders.
    pub(super) fn set_missing_parts(
        &mut self,
        context: &mut Context,
        parts: BTreeMap<PartId, (DealtPart, u64)>,
    ) {
        self.missing_parts.retain(|id, _| parts.contains_key(id));
        self.requests.cancel_requests(|id| !parts.contains_key(id));
        for (id, (part, priority)) in parts {
            let missing = MissingPart {
                part,
                priority,
                missing_since: context.now,
                holders: PartySet::default(),
            };
            self.missing_parts.entry(id).or_insert(missing).priority = priority;
        }
        let mut ids = self.list_unrequested_parts(context.now);
        ids.truncate(MAX_QUERIED_PART_COUNT);
        if !ids.is_empty() {
            send_message(context, context.responsive_peers, RepairMessage::Query(ids));
        }
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context) {
        self.requests.expire_requests(context);
        if !self.requests.has_capacity() {
            return;
        }
        for id in self.list_unrequested_parts(context.now) {
            if let Some(missing) = self.missing_parts.get_mut(&id)
                && let Some(helpers) = (self.requests).start_request(
                    context,
                    id,
                    missing.part.get_size_bytes(),
                    missing.holders,
                )
            {
                missing.holders = PartySet::default();
                send_message(context, helpers, RepairMessage::Request(id, helpers));
            }
        }
    }

    /// Returns the overdue parts, the most urgent first.
    fn list_unrequested_parts(&self, now: Timestamp) -> Vec<PartId> {
        let mut parts: Vec<_> = (self.missing_parts.iter())
            .filter(|(id, missing)| {
                let delay = if missing.priority == BACKGROUND_PRIORITY {
                    BACKGROUND_DELAY
                } else {
                    URGENT_DELAY
                };
                now - missing.missing_since >= delay && !self.requests.is_requested(id)
            })
            .map(|(&id, missing)| (missing.priority, id))
            .collect();
        parts.sort_unstable();
        parts.into_iter().map(|(_, id)| id).collect()
    }
}

impl Directory {
    pub(super) fn handle_repair_message(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        message: RepairMessage,
    ) {
        let Some(inputs) = &mut self.dealt_inputs else {
            return;
        };
        match message {
            RepairMessage::Query(mut ids) => {
                ids.retain(|&id| inputs.has_share(&self.content, id));
                if !ids.is_empty() {
                    send_message(
                        context,
                        PartySet::from_iter([peer]),
                        RepairMessage::Offer(ids),
                    );
                }
            }
            RepairMessage::Offer(ids) => {
                for id in ids {
                    if let Some(missing) = inputs.repair.missing_parts.get_mut(&id) {
                        missing.holders.insert(peer);
                    }
                }
            }
            RepairMessage::Request(id, helpers) if inputs.has_share(&self.content, id) => {
                let reader = Reader::Peer(peer, helpers);
                inputs.read_share(context, &mut self.content, id, reader, BACKGROUND_PRIORITY);
            }
            RepairMessage::Request(..) => {}
            RepairMessage::Piece(id, helpers, piece) => {
                let repair = &mut inputs.repair;
                if let Some(pieces) =
                    repair
                        .requests
                        .add_piece(context.now, peer, &id, helpers, piece)
                    && let Some(missing) = repair.missing_parts.remove(&id)
                {
                    let (keys, part) = (inputs.keys.clone(), missing.part);
                    spawn_task(context, missing.priority, move || {
                        let recovery = ShareRecovery::new(
                            keys.parameters,
                            &id,
                            part.get_field(),
                            keys.party,
                            helpers,
                        );
                        let correction = recovery.and_then(|recovery| {
                            part.restore_correction(&keys, &recovery.combine_pieces(&keys, &pieces))
                        });
                        Computed::Correction(helpers, part.correction.zip(correction))
                    });
                }
            }
        }
    }

    /// Stores a restored correction. `None` means that one of `helpers` sent a wrong piece.
    pub(super) fn store_correction(
        &mut self,
        context: &mut Context,
        helpers: PartySet,
        correction: Option<(Digest, Bytes)>,
    ) {
        if let Some((digest, data)) = correction {
            self.content
                .store_blob(context, digest, data, context.now + PIN_DURATION);
        } else if let Some(inputs) = &mut self.dealt_inputs {
            tracing::warn!(
                ?helpers,
                "a recovered input share does not match its digest"
            );
            inputs.repair.requests.demote_helpers(context.now, helpers);
        }
    }
}

/// Computes a helper's piece from its `share`.
pub(super) fn compute_piece(
    keys: &PairwiseKeys,
    id: PartId,
    share: &WireVector,
    receiver: PartyId,
    helpers: PartySet,
) -> Computed {
    let recovery = ShareRecovery::new(keys.parameters, &id, share.field, receiver, helpers);
    let piece = recovery.map(|recovery| recovery.compute_piece(keys, &share.data));
    Computed::RepairPiece(
        receiver,
        RepairMessage::Piece(id, helpers, piece.unwrap_or_default()),
    )
}

pub(super) fn send_message(context: &mut Context, receivers: PartySet, message: RepairMessage) {
    let delivery = match message {
        RepairMessage::Piece(..) => Delivery::Bulk {
            class: TrafficClass::CatchUp,
            priority: BACKGROUND_PRIORITY,
            tag: None,
        },
        _ => Delivery::Control,
    };
    let message = message::Message::Directory(Message::Repair(message));
    context.outbox.send_message(receivers, message, delivery);
}
