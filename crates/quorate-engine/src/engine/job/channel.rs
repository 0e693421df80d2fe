//! Addresses and ranks the messages and tasks of one attempt.

use std::ops::Range;

use bytes::Bytes;
use quorate_types::delivery::{Delivery, SendTag, TrafficClass};
use quorate_types::ids::{PartyId, PartySet, PlanDigest};

use crate::engine::attempt::Attempt;
use crate::engine::context::{Action, Context};
use crate::engine::dealt::RecoveryBody;
use crate::engine::message::{Body, Message, Piece, PieceKind};
use crate::engine::resources::JobContext;
use crate::engine::task::{JobOutput, Output, spawn_task};

/// A job's address and its position in the job order, at the time of one event.
#[derive(Clone, Copy)]
pub(crate) struct Channel {
    pub plan: PlanDigest,
    pub attempt: Attempt,
    /// The virtual deadline of layer 0, in microseconds.
    pub first_rank: u64,
    pub rank_per_layer: u64,
    /// The first layer of the current stage.
    pub base_layer: u32,
    /// The first layer whose value is unknown.
    pub next_layer: u32,
}

impl Channel {
    /// Returns the position of the current stage in the order that all parties share.
    pub(crate) fn get_rank(self) -> u64 {
        self.get_layer_rank(self.base_layer)
    }

    /// Returns the virtual deadline of `layer`. Jobs that are due together advance together, which
    /// keeps the links busy until the last of them ends.
    pub(crate) fn get_layer_rank(self, layer: u32) -> u64 {
        (self.first_rank).saturating_add(u64::from(layer) * self.rank_per_layer)
    }

    pub(crate) fn with_next_layer(self, next_layer: u32) -> Self {
        Self { next_layer, ..self }
    }

    /// Runs a computation at the rank of the next layer.
    pub(crate) fn spawn_task(
        self,
        context: &mut Context,
        run: impl FnOnce() -> JobOutput + Send + 'static,
    ) {
        spawn_task(context, self.get_layer_rank(self.next_layer), move || {
            Output::Job(self.plan, self.attempt, run())
        });
    }

    pub(crate) fn send_control(self, context: &mut Context, receivers: PartySet, body: Body) {
        (self.build_message(body, Bytes::new())).send_to(context, receivers, Delivery::Control);
    }

    /// Sends `piece` at the rank of its layer plus `rank_offset`.
    pub(crate) fn send_piece(
        self,
        context: &mut Context,
        receivers: PartySet,
        piece: Piece,
        rank_offset: u64,
    ) {
        let is_first_hop = matches!(piece.kind, PieceKind::SymbolShares(_));
        let delivery = Delivery::Bulk {
            class: TrafficClass::Live,
            priority: self
                .get_layer_rank(piece.header.layer)
                .saturating_add(rank_offset),
            tag: Some(SendTag {
                group: self.plan.0.to_prefix(),
                sequence: self.get_sequence(piece.header.layer) + u64::from(!is_first_hop),
            }),
        };
        let message = self.build_message(Body::Piece(piece.header, piece.kind), piece.payload);
        message.send_to(context, receivers, delivery);
    }

    /// Returns the sequence number of the first-hop pieces of `layer`. Its other pieces have the next.
    pub(crate) fn get_sequence(self, layer: u32) -> u64 {
        u64::from(self.attempt.0) << 33 | u64::from(layer) << 1
    }

    pub(crate) fn cancel_pieces(
        self,
        context: &mut Context,
        receivers: PartySet,
        sequences: Range<u64>,
    ) {
        context.outbox.push_action(Action::CancelSends {
            receivers,
            group: self.plan.0.to_prefix(),
            sequences,
        });
    }

    /// Answers a lagging party. A snapshot after `layer` cancels the answer.
    pub(crate) fn send_catch_up(
        self,
        context: &mut JobContext,
        receiver: PartyId,
        layer: Option<u32>,
        body: Body,
        payload: Bytes,
    ) {
        context.engine.statistics.catch_up_sent_bytes += payload.len() as u64;
        let delivery = Delivery::Bulk {
            class: TrafficClass::CatchUp,
            priority: self.get_rank(),
            tag: match body {
                Body::Recovery(RecoveryBody::MaskPiece(request)) => {
                    Some(request.compute_tag(self.plan))
                }
                _ => layer.map(|layer| SendTag {
                    group: !self.plan.0.to_prefix(),
                    sequence: layer.into(),
                }),
            },
        };
        let message = self.build_message(body, payload);
        message.send_to(context, PartySet::from_iter([receiver]), delivery);
    }

    /// Drops the queued values and snapshots that the snapshot before `layer` supersedes.
    pub(crate) fn cancel_catch_up(self, context: &mut Context, layer: u32) {
        context.outbox.push_action(Action::CancelSends {
            receivers: context.peers,
            group: !self.plan.0.to_prefix(),
            sequences: 0..layer.into(),
        });
    }

    fn build_message(self, body: Body, payload: Bytes) -> Message {
        Message::Job {
            plan: self.plan,
            attempt: self.attempt,
            body,
            payload,
        }
    }
}
