//! Queues, resends and cancels the pieces of a job's openings, and answers requests for them.

use std::ops::Range;

use bytes::Bytes;

use super::Job;
use crate::action::{Action, Delivery, SendTag, TrafficClass};
use crate::context::Context;
use crate::engine::message::{Body, LayerHeader, PieceKind};
use crate::engine::opening::OwnShares;
use crate::engine::progress::Progress;
use crate::engine::shared::Shared;
use crate::ids::{PartyId, PartySet};

impl Job {
    /// Sends this party's pieces of the unopened layers among `layers` again, in place of any that
    /// are still queued.
    pub(super) fn resend_pieces(
        &self,
        context: &mut Context,
        shared: &Shared,
        receivers: PartySet,
        layers: Range<u32>,
    ) {
        let Some(run) = &self.run else { return };
        for (layer, opening) in run.layers.iter_openings(layers) {
            if opening.own_shares.is_some() || opening.iter_own_symbols().next().is_some() {
                self.cancel_pieces(
                    context,
                    receivers,
                    self.get_sequence(layer)..self.get_sequence(layer.saturating_add(1)),
                );
            }
            if let Some(shares) = &opening.own_shares {
                self.send_own_shares(context, shared, receivers, opening.header, shares);
            }
            for (symbol, payload) in opening.iter_own_symbols() {
                self.send_piece(
                    context,
                    shared,
                    receivers,
                    opening.header,
                    PieceKind::Symbol(symbol),
                    payload.clone(),
                );
            }
        }
    }

    /// Answers a blocked party, also through a relay.
    pub(super) fn serve_pieces(
        &self,
        context: &mut Context,
        shared: &Shared,
        receiver: PartyId,
        layer: u32,
    ) {
        let receivers = PartySet::from_iter([receiver]);
        self.resend_pieces(context, shared, receivers, layer..layer.saturating_add(1));
    }

    pub(super) fn serve_value(
        &self,
        context: &mut Context,
        shared: &mut Shared,
        receiver: PartyId,
        layer: u32,
    ) {
        if let Some((header, value)) = self
            .run
            .as_ref()
            .and_then(|run| run.layers.get_value(layer))
        {
            self.send_catch_up(
                context,
                shared,
                receiver,
                Some(layer),
                Body::Piece(header, PieceKind::Value),
                value,
            );
        }
    }

    /// Answers a lagging party. A snapshot after `layer` cancels the answer.
    pub(super) fn send_catch_up(
        &self,
        context: &mut Context,
        shared: &mut Shared,
        receiver: PartyId,
        layer: Option<u32>,
        body: Body,
        payload: Bytes,
    ) {
        shared.statistics.catch_up_sent_bytes += payload.len() as u64;
        let delivery = Delivery::Bulk {
            class: TrafficClass::CatchUp,
            priority: self.get_rank(),
            tag: layer.map(|layer| SendTag {
                group: self.get_catch_up_group(),
                sequence: layer.into(),
            }),
        };
        self.send_body(
            context,
            PartySet::from_iter([receiver]),
            body,
            payload,
            delivery,
        );
    }

    /// Drops the queued values and snapshots that the snapshot before `layer` supersedes.
    pub(super) fn cancel_catch_up(&self, context: &mut Context, layer: u32) {
        context.outbox.push_action(Action::CancelSends {
            receivers: context.peers,
            group: self.get_catch_up_group(),
            sequences: 0..layer.into(),
        });
    }

    fn get_catch_up_group(&self) -> u64 {
        !self.assignment.plan.to_prefix()
    }

    /// Drops the queued pieces of the layers that `peer` has opened without them.
    pub(super) fn cancel_delivered_pieces(
        &self,
        context: &mut Context,
        peer: PartyId,
        previous: Option<Progress>,
        progress: Progress,
    ) {
        let has_advanced = previous.is_none_or(|previous| previous.layer < progress.layer);
        if has_advanced && progress.attempt == self.attempt && self.run.is_some() {
            self.cancel_pieces(
                context,
                PartySet::from_iter([peer]),
                0..self.get_sequence(progress.layer),
            );
        }
    }

    pub(super) fn cancel_pieces(
        &self,
        context: &mut Context,
        receivers: PartySet,
        sequences: Range<u64>,
    ) {
        let group = self.assignment.plan.to_prefix();
        context.outbox.push_action(Action::CancelSends {
            receivers,
            group,
            sequences,
        });
    }

    /// Returns the sequence number of the first-hop pieces of `layer`. Its other pieces have the next.
    pub(super) fn get_sequence(&self, layer: u32) -> u64 {
        u64::from(self.attempt) << 33 | u64::from(layer) << 1
    }

    pub(super) fn send_own_shares(
        &self,
        context: &mut Context,
        shared: &Shared,
        receivers: PartySet,
        header: LayerHeader,
        shares: &OwnShares,
    ) {
        for (receivers, kind, payload) in shares.select_pieces(receivers) {
            self.send_piece(context, shared, receivers, header, kind, payload);
        }
    }

    pub(super) fn send_piece(
        &self,
        context: &mut Context,
        shared: &Shared,
        receivers: PartySet,
        header: LayerHeader,
        kind: PieceKind,
        payload: Bytes,
    ) {
        // A relay cannot drop what has become useless, so it carries pieces only to peers that keep up.
        let is_current = |peer: &Progress| peer.attempt == self.attempt;
        let finished_peers = self.find_peers(receivers, |peer| {
            is_current(peer) && peer.layer > header.layer && !self.is_locating_fault(shared)
        });
        let lagging_peers = self.find_peers(shared.relaying.relayed_peers, |peer| {
            is_current(peer) && peer.layer + 2 < header.layer
        });
        let receivers = receivers - finished_peers - lagging_peers;
        let tag = SendTag {
            group: self.assignment.plan.to_prefix(),
            sequence: self.get_sequence(header.layer)
                + u64::from(!matches!(kind, PieceKind::SymbolShares(_))),
        };
        let delivery = Delivery::Bulk {
            class: TrafficClass::Live,
            priority: self.get_layer_rank(header.layer),
            tag: Some(tag),
        };
        self.send_body(
            context,
            receivers,
            Body::Piece(header, kind),
            payload,
            delivery,
        );
    }
}
