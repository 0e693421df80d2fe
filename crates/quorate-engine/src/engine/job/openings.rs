//! Exchanges the pieces of one attempt's layers with the other members.

use std::ops::Range;

use quorate_component::peers::timeouts::MAX_LAG_LAYER_COUNT;
use quorate_types::delivery::MIN_PACED_BYTES;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::coding::find_senders;
use super::layers::Layers;
use super::state::JobView;
use crate::engine::error::AttemptError;
use crate::engine::message::{Body, LayerHeader, Piece, PieceKind};
use crate::engine::opening::OwnShares;
use crate::engine::resources::{CatchUpItem, JobContext};
use crate::engine::task::JobOutput;

const ALL_LAYERS: Range<u32> = 0..u32::MAX;

/// The layers since the last certified snapshot, and their traffic.
pub(crate) struct Openings {
    layers: Layers,
    /// The last layer for which this party sent its shares, and when.
    last_sent: Option<(u32, Timestamp)>,
    /// Whether pieces go to the members that only a relay reaches.
    is_relayed: bool,
}

impl Openings {
    pub(crate) fn new(first_layer: u32) -> Self {
        Self {
            layers: Layers::new(first_layer),
            last_sent: None,
            is_relayed: false,
        }
    }

    pub(crate) fn get_layers(&self) -> &Layers {
        &self.layers
    }

    /// Returns the size of the retained pieces and values.
    pub(crate) fn get_size_bytes(&self) -> usize {
        let openings = self.layers.iter_openings(ALL_LAYERS);
        openings.map(|(_, opening)| opening.get_size_bytes()).sum()
    }

    /// Drops the layers that a snapshot at `layer` supersedes.
    pub(crate) fn discard_before(&mut self, layer: u32) {
        self.layers.discard_before(layer);
    }

    /// Drops the value and the pieces of `layer`, so that it is opened again.
    pub(crate) fn discard_layer(&mut self, layer: u32) {
        self.layers.discard_layer(layer);
    }

    /// Drops the shares that `excluded_peers` sent before their exclusion.
    pub(crate) fn discard_shares(&mut self, excluded_peers: PartySet) {
        if !excluded_peers.is_empty() {
            self.layers.discard_shares(excluded_peers);
        }
    }

    /// Adds a piece of `sender`, which may be this party, and starts the work that it allows.
    pub(crate) fn add_piece(
        &mut self,
        context: &mut JobContext,
        job: &JobView,
        sender: PartyId,
        piece: Piece,
    ) -> Result<(), AttemptError> {
        let (header, kind, layer) = (piece.header, piece.kind, piece.header.layer);
        let (now, party, parameters) = (context.now, context.party, job.parameters);
        if layer < self.layers.get_first_layer() {
            return Ok(());
        }
        let mut opening = self.layers.take_opening(header, parameters);
        let is_new_value = kind == PieceKind::Value && opening.get_value().is_none();
        if let Err(error) = opening.add_piece(now, sender, &header, kind, piece.payload) {
            // A peer's malformed piece counts as lost.
            self.layers.insert_opening(opening, party, parameters);
            return if sender == party { Err(error) } else { Ok(()) };
        }
        if is_new_value {
            context.engine.statistics.opened_bytes += header.size_bytes as u64;
            context.engine.statistics.hop_count += opening.get_hop_count();
        }
        let majority_time = opening.get_first_majority_time();
        let works: Vec<_> = std::iter::from_fn(|| opening.poll_work(party)).collect();
        self.layers.insert_opening(opening, party, parameters);
        if (self.layers).is_contradicted(layer, party, parameters.threshold) {
            return Err(AttemptError::TranscriptMismatch { layer });
        }
        if kind == PieceKind::Value {
            tracing::debug!(plan = ?job.channel.plan, layer, source = %sender, "layer opened");
            let sent = self.last_sent.take_if(|(sent, _)| *sent == layer);
            // A hop that spans a freeze of this process says nothing about the links.
            if let Some(((_, sent_at), majority_time)) = sent.zip(majority_time)
                && sent_at >= context.peer_view.resumed_at
            {
                context
                    .engine
                    .health
                    .record_hop_time(majority_time - sent_at);
            }
            let key = (job.channel.plan, CatchUpItem::Value(layer));
            context.engine.catch_up.finish_request(now, &key, sender);
            self.layers.update_opened_count();
            self.cancel_obsolete_pieces(context, job);
        }
        let channel = job.channel.with_next_layer(self.layers.get_opened_count());
        for (kind, work) in works {
            channel.spawn_task(context, move || {
                JobOutput::Piece(Piece::new(header, kind, work()))
            });
        }
        Ok(())
    }

    /// Adds a symbol or a value that this party has opened, and broadcasts a symbol.
    pub(crate) fn add_own_piece(
        &mut self,
        context: &mut JobContext,
        job: &JobView,
        piece: Piece,
    ) -> Result<(), AttemptError> {
        if let PieceKind::Symbol(symbol) = piece.kind {
            // A frozen peer later decodes the symbols in its socket buffers, and needs only 2t+1.
            let receivers = match symbol == context.party {
                true => self.get_receivers(context, job),
                false => self.get_receivers(context, job) & context.responsive_peers,
            };
            send_piece(context, job, receivers, piece.clone());
        }
        self.add_piece(context, job, context.party, piece)
    }

    /// Sends this party's shares of a layer to the responsive members. The others get them when they
    /// return, if the layer is still unopened.
    pub(crate) fn send_shares(
        &mut self,
        context: &mut JobContext,
        job: &JobView,
        header: LayerHeader,
        shares: OwnShares,
    ) -> Result<(), AttemptError> {
        let (now, party) = (context.now, context.party);
        tracing::debug!(plan = ?job.channel.plan, layer = header.layer, "shares sent");
        for (_, kind, payload) in shares.select_pieces(PartySet::from_iter([party])) {
            if kind == PieceKind::Shares {
                (context.engine.faults).add_shares(now, party, header, &payload);
            }
            self.add_piece(context, job, party, Piece::new(header, kind, payload))?;
        }
        let receivers = self.get_receivers(context, job) & context.responsive_peers;
        for (receivers, kind, payload) in shares.select_pieces(receivers) {
            send_piece(context, job, receivers, Piece::new(header, kind, payload));
        }
        if let Some(opening) = self.layers.get_opening_mut(header.layer) {
            opening.own_shares = Some(shares);
            self.last_sent = Some((header.layer, now));
        }
        Ok(())
    }

    /// Sends the pieces of all unopened layers to those of `peers` that get pieces without a request.
    pub(crate) fn repeat_pieces(&self, context: &mut JobContext, job: &JobView, peers: PartySet) {
        let receivers = peers & self.get_receivers(context, job);
        self.resend_pieces(context, job, receivers, ALL_LAYERS);
    }

    /// Answers a blocked party, also through a relay.
    pub(crate) fn serve_pieces(
        &self,
        context: &mut JobContext,
        job: &JobView,
        peer: PartyId,
        layer: u32,
    ) {
        let receivers = PartySet::from_iter([peer]);
        self.resend_pieces(context, job, receivers, layer..layer.saturating_add(1));
    }

    pub(crate) fn serve_value(
        &self,
        context: &mut JobContext,
        job: &JobView,
        peer: PartyId,
        layer: u32,
    ) {
        if let Some((header, value)) = self.layers.get_value(layer) {
            let body = Body::Piece(header, PieceKind::Value);
            (job.channel).send_catch_up(context, peer, Some(layer), body, value);
        }
    }

    /// Sends pieces through relays only while the job has no quorum without them. A congested link
    /// delays heartbeats and then looks like a cut one, and a relay would feed the same queue. A
    /// member without the pieces pulls the opened values, at the rate that its link allows.
    pub(crate) fn update_relaying(&mut self, context: &mut JobContext, job: &JobView) {
        let relaying = context.peer_view.relaying;
        // The first layer starts before the members have announced themselves.
        let members = match job.get_leading_layer(context.responsive_peers) {
            0 => job.receivers | PartySet::from_iter([context.party]),
            _ => job.serving_members,
        };
        let has_direct_quorum = !context.engine.mode.always_relays
            && context.is_quorum(relaying.clique & context.peer_view.healthy_parties & members);
        let is_relayed = !relaying.relayed_peers.is_empty() && !has_direct_quorum;
        if !std::mem::replace(&mut self.is_relayed, is_relayed) && is_relayed {
            let receivers = job.receivers & relaying.relayed_peers;
            self.resend_pieces(context, job, receivers, ALL_LAYERS);
        }
    }

    /// Returns the peers that get pieces without a request.
    fn get_receivers(&self, context: &JobContext, job: &JobView) -> PartySet {
        match self.is_relayed {
            true => job.receivers,
            false => job.receivers - context.peer_view.relaying.relayed_peers,
        }
    }

    /// Sends this party's pieces of the unopened layers among `layers` again, in place of any that
    /// are still queued.
    fn resend_pieces(
        &self,
        context: &mut JobContext,
        job: &JobView,
        receivers: PartySet,
        layers: Range<u32>,
    ) {
        for (layer, opening) in self.layers.iter_openings(layers) {
            let (header, channel) = (opening.header, job.channel);
            if opening.own_shares.is_some() || opening.iter_own_symbols().next().is_some() {
                let end = channel.get_sequence(layer.saturating_add(1));
                channel.cancel_pieces(context, receivers, channel.get_sequence(layer)..end);
            }
            let shares = (opening.own_shares.iter()).flat_map(|own| own.select_pieces(receivers));
            let symbols = (opening.iter_own_symbols())
                .map(|(symbol, payload)| (receivers, PieceKind::Symbol(symbol), payload.clone()));
            for (receivers, kind, payload) in shares.chain(symbols) {
                send_piece(context, job, receivers, Piece::new(header, kind, payload));
            }
        }
    }

    fn cancel_obsolete_pieces(&self, context: &mut JobContext, job: &JobView) {
        let (peers, absent_peers) = (context.peers, context.peers - context.responsive_peers);
        let sequence = (job.channel).get_sequence(self.layers.get_opened_count().saturating_sub(1));
        // A peer that is two layers behind pulls the value, which is smaller than the pieces.
        // One that is a layer behind needs no more shares of its symbol, since 2t+1 symbols exist.
        job.channel.cancel_pieces(context, peers, 0..sequence + 1);
        // A peer that returns pulls every value, and queued symbols would only delay that.
        (job.channel).cancel_pieces(context, absent_peers, 0..sequence + 2);
    }
}

/// Sends `piece` to those of `receivers` that can use it. A relay cannot drop what has become
/// useless, so it carries pieces only to peers that keep up.
fn send_piece(context: &mut JobContext, job: &JobView, receivers: PartySet, piece: Piece) {
    let (attempt, layer) = (job.channel.attempt, piece.header.layer);
    let finished_peers = job.reports.find_peers(receivers, |peer| {
        peer.attempt == attempt && peer.layer > layer && !job.is_locating_fault
    });
    let lagging_peers = (job.reports)
        .find_peers(context.peer_view.relaying.relayed_peers, |peer| {
            peer.attempt == attempt && peer.is_lagging(layer)
        });
    let (channel, receivers) = (job.channel, receivers - finished_peers - lagging_peers);
    // If jobs run strictly in order, an offset could pass the rank of the next job.
    if piece.payload.len() < MIN_PACED_BYTES || channel.rank_per_layer == 0 {
        return channel.send_piece(context, receivers, piece, 0);
    }
    let (senders, quorum_size) = (
        find_senders(context, job, layer),
        context.parameters.get_quorum_size(),
    );
    for receiver in receivers.iter() {
        // The copies that complete a quorum go first. Spare ones yield to the next layers of other jobs.
        let margin = (context.engine.latencies).compute_margin(
            (context.party, receiver),
            senders,
            quorum_size,
        );
        let spare_offset =
            u64::from(margin < 0) * u64::from(MAX_LAG_LAYER_COUNT) * channel.rank_per_layer;
        let rank_offset = spare_offset + u64::from(margin.unsigned_abs());
        channel.send_piece(
            context,
            PartySet::from_iter([receiver]),
            piece.clone(),
            rank_offset,
        );
    }
}
