//! Collects and retains the openings of a job's layers.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use quorate_math::SharingParameters;

use super::Job;
use crate::context::Context;
use crate::engine::catch_up::CatchUpItem;
use crate::engine::error::AttemptError;
use crate::engine::message::{LayerHeader, PieceKind};
use crate::engine::opening::{Opening, OwnShares};
use crate::engine::shared::Shared;
use crate::engine::task::JobOutput;
use crate::ids::{PartyId, PartySet};
use crate::time::Timestamp;

/// The openings since the last certified snapshot.
pub struct Layers {
    openings: BTreeMap<u32, Opening>,
    /// Openings whose header differs from the one in `openings`, because either is corrupted.
    conflicting_openings: VecDeque<Opening>,
    first_layer: u32,
    /// The first layer whose value is unknown.
    opened_count: u32,
    /// The last layer for which this party sent its shares, and when.
    last_sent: Option<(u32, Timestamp)>,
    /// Whether pieces go to the members that only a relay reaches.
    pub is_relayed: bool,
}

impl Layers {
    pub fn new(first_layer: u32) -> Self {
        Self {
            openings: BTreeMap::new(),
            conflicting_openings: VecDeque::new(),
            first_layer,
            opened_count: first_layer,
            last_sent: None,
            is_relayed: false,
        }
    }

    pub fn get_opened_count(&self) -> u32 {
        self.opened_count
    }

    pub fn get_opening(&self, layer: u32) -> Option<&Opening> {
        self.openings.get(&layer)
    }

    pub fn iter_openings(&self, layers: Range<u32>) -> impl Iterator<Item = (u32, &Opening)> {
        (self.openings.range(layers)).map(|(&layer, opening)| (layer, opening))
    }

    pub fn get_value(&self, layer: u32) -> Option<(LayerHeader, Bytes)> {
        let opening = self.openings.get(&layer)?;
        Some((opening.header, opening.get_value()?.clone()))
    }

    /// Returns whether a value is known after the first unknown one, which proves a gap.
    pub fn has_gap(&self) -> bool {
        self.openings
            .range(self.opened_count..)
            .any(|(_, opening)| opening.get_value().is_some())
    }

    /// Drops the layers that a snapshot at `layer` supersedes.
    pub fn discard_before(&mut self, layer: u32) {
        self.openings = self.openings.split_off(&layer);
        (self.conflicting_openings).retain(|opening| opening.header.layer >= layer);
        self.first_layer = self.first_layer.max(layer);
        self.opened_count = self.opened_count.max(layer);
        self.update_opened_count();
    }

    /// Removes the opening with `header`, or creates it.
    fn take_opening(&mut self, header: LayerHeader, parameters: SharingParameters) -> Opening {
        let has_header = |opening: &Opening| opening.header == header;
        let opening = match self.conflicting_openings.iter().position(has_header) {
            Some(index) => self.conflicting_openings.remove(index),
            None if self.get_opening(header.layer).is_some_and(has_header) => {
                self.openings.remove(&header.layer)
            }
            None => None,
        };
        opening.unwrap_or_else(|| Opening::new(header, parameters))
    }

    /// Inserts `opening`. Among those of its layer, the one with a value is used, or else the one
    /// with the shares of `party`, which is this party.
    fn insert_opening(
        &mut self,
        mut opening: Opening,
        party: PartyId,
        parameters: SharingParameters,
    ) {
        let layer = opening.header.layer;
        let Some(preferred) = self.openings.get_mut(&layer) else {
            self.openings.insert(layer, opening);
            return;
        };
        let get_rank = |opening: &Opening| {
            let senders = opening.get_share_senders();
            (
                opening.get_value().is_some(),
                senders.contains(party),
                senders.len(),
            )
        };
        if get_rank(&opening) > get_rank(preferred) {
            std::mem::swap(preferred, &mut opening);
        }
        self.conflicting_openings.push_front(opening);
        self.conflicting_openings.truncate(parameters.party_count);
    }

    /// Returns whether more than `threshold` parties sent `layer` with another header than `party`.
    fn is_contradicted(&self, layer: u32, party: PartyId, threshold: usize) -> bool {
        let other_senders: PartySet = (self.conflicting_openings.iter())
            .filter(|opening| opening.header.layer == layer)
            .flat_map(|opening| opening.get_share_senders().iter())
            .collect();
        other_senders.len() > threshold
            && (self.get_opening(layer)).is_some_and(|own| own.get_share_senders().contains(party))
    }

    fn update_opened_count(&mut self) {
        while self
            .get_opening(self.opened_count)
            .is_some_and(|opening| opening.get_value().is_some())
        {
            self.opened_count += 1;
        }
    }
}

impl Job {
    /// Returns the size of the retained pieces and values.
    pub fn get_buffered_bytes(&self) -> usize {
        self.run
            .iter()
            .flat_map(|run| run.layers.openings.values())
            .map(Opening::get_size_bytes)
            .sum::<usize>()
            + self.get_stock_sizes_bytes().1
    }

    /// Returns whether the job needs `layer` now or next, so that its pieces are worth memory.
    /// Faster members send the next layer before this party has opened the current one.
    pub fn is_waiting_for(&self, layer: u32) -> bool {
        self.is_admitted
            && self
                .run
                .as_ref()
                .is_some_and(|run| layer.wrapping_sub(run.layers.opened_count) <= 1)
    }

    /// Adds a piece of `sender`, which may be this party, and starts the work that it allows.
    pub(super) fn add_piece(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        sender: PartyId,
        header: LayerHeader,
        kind: PieceKind,
        payload: Bytes,
    ) -> Result<(), AttemptError> {
        let is_excluded = kind != PieceKind::Value && self.is_excluded(context, shared, sender);
        let Some(run) = self.run.as_mut().filter(|_| !is_excluded) else {
            return Ok(());
        };
        let layers = &mut run.layers;
        if header.layer < layers.first_layer {
            return Ok(());
        }
        let mut opening = layers.take_opening(header, shared.parameters);
        let is_new_value = kind == PieceKind::Value && opening.get_value().is_none();
        if let Err(error) = opening.add_piece(context.now, sender, &header, kind, payload) {
            // A peer's malformed piece counts as lost.
            layers.insert_opening(opening, context.party, shared.parameters);
            return if sender == context.party {
                Err(error)
            } else {
                Ok(())
            };
        }
        if is_new_value {
            shared.statistics.opened_bytes += header.size_bytes as u64;
            shared.statistics.hop_count += opening.get_hop_count();
        }
        let majority_time = opening.get_first_majority_time();
        let works: Vec<_> = std::iter::from_fn(|| opening.poll_work(context.party)).collect();
        layers.insert_opening(opening, context.party, shared.parameters);
        if layers.is_contradicted(header.layer, context.party, shared.parameters.threshold) {
            return Err(AttemptError::TranscriptMismatch {
                layer: header.layer,
            });
        }
        if kind == PieceKind::Value {
            tracing::debug!(plan = ?self.assignment.plan, layer = header.layer, source = %sender, "layer opened");
            if let Some(((_, sent_at), majority_time)) = layers
                .last_sent
                .take_if(|(layer, _)| *layer == header.layer)
                .zip(majority_time)
            {
                shared.health.record_hop_time(sent_at, majority_time);
            }
            let key = (self.assignment.plan, CatchUpItem::Value(header.layer));
            shared.catch_up.finish_request(context.now, key, sender);
            layers.update_opened_count();
            // A peer that is two layers behind pulls the value, which is smaller than the pieces.
            // One that is a layer behind needs no more shares of its symbol, since 2t+1 symbols exist.
            let last_opened = layers.opened_count.saturating_sub(1);
            self.cancel_pieces(
                context,
                context.peers,
                0..self.get_sequence(last_opened) + 1,
            );
            // A peer that returns pulls every value, and queued symbols would only delay that.
            self.cancel_pieces(
                context,
                context.peers - context.responsive_peers,
                0..self.get_sequence(last_opened) + 2,
            );
        }
        for (kind, work) in works {
            self.spawn_task(context, move || JobOutput::Piece {
                header,
                kind,
                payload: work(),
            });
        }
        Ok(())
    }

    /// Adds a symbol or a value that this party has opened, and broadcasts a symbol.
    pub(super) fn add_own_piece(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        header: LayerHeader,
        kind: PieceKind,
        payload: Bytes,
    ) -> Result<(), AttemptError> {
        if let PieceKind::Symbol(symbol) = kind
            && self.run.is_some()
        {
            // A frozen peer later decodes the symbols in its socket buffers, and needs only 2t+1.
            let receivers = match symbol == context.party {
                true => self.get_piece_receivers(shared),
                false => self.get_piece_receivers(shared) & context.responsive_peers,
            };
            self.send_piece(context, shared, receivers, header, kind, payload.clone());
        }
        self.add_piece(context, shared, context.party, header, kind, payload)
    }

    /// Sends this party's shares of a layer to the responsive members. The others get them when they
    /// return, if the layer is still unopened.
    pub(super) fn send_shares(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        header: LayerHeader,
        shares: OwnShares,
    ) -> Result<(), AttemptError> {
        tracing::debug!(plan = ?self.assignment.plan, layer = header.layer, "shares sent");
        for (_, kind, payload) in shares.select_pieces(PartySet::from_iter([context.party])) {
            if kind == PieceKind::Shares {
                (shared.health.audit).add_shares(context.now, context.party, header, &payload);
            }
            self.add_piece(context, shared, context.party, header, kind, payload)?;
        }
        let receivers = self.get_piece_receivers(shared) & context.responsive_peers;
        self.send_own_shares(context, shared, receivers, header, &shares);
        if let Some(run) = &mut self.run
            && let Some(opening) = run.layers.openings.get_mut(&header.layer)
        {
            opening.own_shares = Some(shares);
            run.layers.last_sent = Some((header.layer, context.now));
        }
        Ok(())
    }
}
