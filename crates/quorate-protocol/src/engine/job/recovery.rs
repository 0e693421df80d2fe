//! How a blocked or lagging party gets what it lacks. The receiver pulls, within one budget.

use std::time::Duration;

use super::Job;
use crate::context::Context;
use crate::engine::catch_up::CatchUpItem;
use crate::engine::message::Body;
use crate::engine::progress::{Mark, Progress};
use crate::engine::shared::Shared;
use crate::ids::{PartyId, PartySet};
use crate::time::Timestamp;

/// After pieces are known to have been missed, values are pulled without delay for this long.
const GAP_DURATION: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(12);
/// The size that a request counts as when the program does not tell it yet.
const ASSUMED_SIZE_BYTES: usize = 384 << 10;
/// The most values of one job that are requested at a time.
const MAX_REQUESTED_LAYER_COUNT: usize = 64;

/// The timers of one attempt.
#[derive(Default)]
pub struct Recovery {
    /// The pieces of the layers before this one were missed, so their values are pulled without delay.
    pub missed_layer_count: u32,
    /// Set once a repeated request has gone unanswered, so that no party is excluded any longer.
    pub needs_all_parties: bool,
    gap_until: Timestamp,
    /// The peers whose pieces may have been lost in a reconnect, and until when that matters.
    reset_peers: PartySet,
    reset_until: Timestamp,
    /// Runs while a peer has the value that this party needs next.
    lag: Wait,
    /// Runs while at most t peers report that they have it.
    pieces: Wait,
    certificate: Wait,
}

impl Recovery {
    /// Records that the pieces of recent layers were not sent to this party or were lost.
    pub fn expect_gap(&mut self, now: Timestamp) {
        self.gap_until = now + GAP_DURATION;
    }

    fn record_link_reset(&mut self, now: Timestamp, peer: PartyId) {
        self.reset_peers = self.get_reset_peers(now) | PartySet::from_iter([peer]);
        self.reset_until = now + GAP_DURATION;
    }

    fn get_reset_peers(&self, now: Timestamp) -> PartySet {
        if now < self.reset_until {
            self.reset_peers
        } else {
            PartySet::default()
        }
    }
}

/// The time spent waiting for one layer.
#[derive(Default)]
struct Wait {
    layer: Option<u32>,
    since: Timestamp,
    retry_count: u32,
}

impl Wait {
    fn measure_duration(&mut self, now: Timestamp, layer: Option<u32>) -> Duration {
        if self.layer != layer || layer.is_none() {
            *self = Self {
                layer,
                since: now,
                retry_count: 0,
            };
        }
        now - self.since
    }

    /// Returns `layer` after `timeout`, and again at doubling intervals.
    fn poll_retry(&mut self, now: Timestamp, layer: Option<u32>, timeout: Duration) -> Option<u32> {
        let duration = self.measure_duration(now, layer);
        if duration < (timeout * (1 << self.retry_count.min(8))).min(MAX_RETRY_INTERVAL) {
            return None;
        }
        (self.since, self.retry_count) = (now, self.retry_count + 1);
        layer
    }
}

impl Job {
    /// Repeats what `peer` may have lost, and prepares for what this party may have lost.
    pub fn handle_link_reset(&mut self, context: &mut Context, shared: &Shared, peer: PartyId) {
        self.request_lost_corrections(context, peer);
        let Some(run) = &mut self.run else { return };
        run.recovery.record_link_reset(context.now, peer);
        self.repeat_messages(context, shared, peer);
    }

    /// Sends `peer` this party's pending vote and its pieces of the unopened layers.
    pub(super) fn repeat_messages(&self, context: &mut Context, shared: &Shared, peer: PartyId) {
        if let Some(layer) = (self.run.as_ref()).and_then(|run| run.checks.get_pending_layer()) {
            self.serve_certificate(context, peer, layer);
        }
        self.handle_peer_returned(context, shared, peer);
    }

    /// Sends `peer` the pieces of the unopened layers.
    pub fn handle_peer_returned(&self, context: &mut Context, shared: &Shared, peer: PartyId) {
        self.resend_pieces(
            context,
            shared,
            self.get_piece_receivers(shared) & PartySet::from_iter([peer]),
            0..u32::MAX,
        );
    }

    /// Returns whether the party continues from a snapshot that it does not hold yet.
    pub(super) fn is_acquiring_snapshot(&self, context: &Context) -> bool {
        self.get_handoff_target().is_some() || self.find_awaited_mark(context).is_some()
    }

    /// With PRSS, returns the peers' snapshot that replaces this party's own work.
    fn find_awaited_mark(&self, context: &Context) -> Option<Mark> {
        let own_mark = self.commit.get_certified();
        self.find_corroborated_mark(context, |&mark| {
            self.dealt.is_none() && Some(mark) > own_mark
        })
        .filter(|&mark| self.is_snapshot_needed(mark))
    }

    /// Returns the peers whose snapshot is the fastest way forward. If too few peers report one, it
    /// is fetched while this party computes.
    fn find_snapshot_sources(&self, context: &Context) -> PartySet {
        if self.dealt.is_some() {
            return self.find_target_sources(context);
        }
        let awaited_mark = self.find_awaited_mark(context);
        self.find_peers(context.responsive_peers, |peer| {
            peer.certified > self.commit.get_certified()
                && peer.certified >= awaited_mark
                && (peer.certified).is_some_and(|mark| self.is_snapshot_needed(mark))
        })
    }

    /// Returns whether taking the snapshot at `mark` is faster than computing it.
    pub(super) fn is_snapshot_needed(&self, mark: Mark) -> bool {
        match &self.run {
            Some(run) if mark.attempt == self.attempt => {
                let base_layer = run.execution.get_base_layer();
                let can_replay =
                    run.layers.get_opened_count() >= mark.layer && run.execution.is_evaluating();
                let is_certified = run.checks.get_certified_layer() >= mark.layer;
                let is_behind = if base_layer < mark.layer {
                    !can_replay
                } else {
                    mark.is_result && !is_certified
                };
                is_behind && (mark.is_result || self.committee.is_member())
            }
            _ => mark.is_result,
        }
    }

    pub(super) fn request_missing_data(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        healthy_parties: PartySet,
    ) {
        let is_standby =
            !self.committee.is_member() && shared.health.is_standby(context.now, healthy_parties);
        if self.commit.is_reading() || is_standby {
            return;
        }
        // After a freeze of this party, old heartbeats make a peer that has stopped since then look
        // responsive. The reports of the others show that it is not.
        let preferred_sources = healthy_parties - shared.relaying.late_peers;
        let sources = self.find_snapshot_sources(context);
        // The values after the snapshot are fetched at the same time.
        let first_layer = (self
            .get_handoff_target()
            .or(self.find_awaited_mark(context)))
        .map_or(0, |mark| if mark.is_result { u32::MAX } else { mark.layer });
        if sources.is_empty() {
            shared
                .catch_up
                .cancel_requests(self.assignment.plan, |item| item == CatchUpItem::Snapshot);
        } else {
            self.request_item(
                context,
                shared,
                CatchUpItem::Snapshot,
                ASSUMED_SIZE_BYTES,
                sources,
                preferred_sources,
            );
        }
        if self.committee.is_member() && !self.lacks_base() {
            self.request_values(context, shared, first_layer, preferred_sources);
            self.request_certificate(context, shared);
        }
    }

    fn request_values(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        first_layer: u32,
        preferred_sources: PartySet,
    ) {
        let front_layer = self.get_front_layer(context.responsive_peers);
        let is_degraded = self.is_degraded(context, shared, front_layer);
        let reset_peers = (self.run.as_ref())
            .map(|run| run.recovery.get_reset_peers(context.now))
            .unwrap_or_default();
        // After a reconnect, a peer repeats its pieces of only the layers that it has not opened.
        let lost_layer = self.get_front_layer(reset_peers & context.responsive_peers);
        let own_layer = self.get_progress().layer;
        let advanced_peers = self.find_peers(context.responsive_peers, |peer| {
            peer.attempt == self.attempt && peer.layer > own_layer
        });
        let Some(run) = &mut self.run else { return };
        if context.now < run.recovery.gap_until || shared.health.is_thawing(context.now) {
            run.recovery.missed_layer_count = front_layer;
        }
        let lost_layer = lost_layer.max(run.recovery.missed_layer_count.min(front_layer));
        let next_layer = run.layers.get_opened_count();
        let lag_count = front_layer - next_layer;
        let lag_duration = run
            .recovery
            .lag
            .measure_duration(context.now, (lag_count > 0).then_some(next_layer));
        let is_blocked = advanced_peers.len() <= shared.parameters.threshold
            && run.layers.get_opening(next_layer).is_some();
        let timeout = shared.health.get_timeout(1000, 6);
        if let Some(layer) =
            run.recovery
                .pieces
                .poll_retry(context.now, is_blocked.then_some(next_layer), timeout)
        {
            run.recovery.needs_all_parties |= run.recovery.pieces.retry_count > 1;
            let senders = run
                .layers
                .get_opening(layer)
                .map(|opening| opening.get_pending_hop().0);
            let missing_parties = context.responsive_peers - senders.unwrap_or_default();
            if lag_count > 0 || !self.leave_stalled_attempt(context, shared) {
                self.send_control(context, missing_parties, Body::RequestPieces(layer));
            }
            return;
        }

        // The pieces of the layer just behind the front are usually in flight. Senders drop older ones.
        let has_gap = run.layers.has_gap() || lag_count > 2;
        // Without slack, the next layer waits for this party, and a peer may have opened this one
        // with the last pieces of a party that has stopped.
        let is_late = lag_duration > shared.health.get_timeout(100, 1);
        let end_layer =
            if (is_late && is_degraded) || lag_duration > shared.health.get_timeout(300, 3) {
                front_layer
            } else if has_gap || is_late {
                lost_layer.max(front_layer.saturating_sub(1))
            } else {
                lost_layer
            };
        let missing_layers: Vec<_> = (next_layer.max(first_layer)..end_layer)
            .filter(|&layer| run.layers.get_value(layer).is_none())
            .take(MAX_REQUESTED_LAYER_COUNT)
            .map(|layer| {
                (
                    layer,
                    run.execution
                        .get_value_size_bytes(layer)
                        .unwrap_or(ASSUMED_SIZE_BYTES),
                )
            })
            .collect();
        for (layer, size_bytes) in missing_layers {
            let sources = self.find_peers(context.responsive_peers, |peer| {
                peer.has_value(self.attempt, layer)
            });
            self.request_item(
                context,
                shared,
                CatchUpItem::Value(layer),
                size_bytes,
                sources,
                preferred_sources,
            );
        }
    }

    fn request_certificate(&mut self, context: &mut Context, shared: &mut Shared) {
        let Some(run) = &mut self.run else { return };
        let pending_layer = run.checks.get_pending_layer();
        let attempt = self.attempt;
        let is_certified = |peer: &Progress| {
            peer.certified
                .is_some_and(|mark| mark.attempt == attempt && Some(mark.layer) >= pending_layer)
        };
        let is_certified_elsewhere = self.peers.iter().flatten().any(is_certified);
        let timeout = shared
            .health
            .get_timeout(if is_certified_elsewhere { 100 } else { 1000 }, 2);
        if let Some(layer) =
            run.recovery
                .certificate
                .poll_retry(context.now, pending_layer, timeout)
        {
            run.recovery.needs_all_parties |=
                run.recovery.certificate.retry_count > 1 && !is_certified_elsewhere;
            if !is_certified_elsewhere && self.leave_stalled_attempt(context, shared) {
                return;
            }
            self.send_control(
                context,
                context.responsive_peers,
                Body::RequestCertificate(layer),
            );
        }
    }

    fn request_item(
        &self,
        context: &mut Context,
        shared: &mut Shared,
        item: CatchUpItem,
        size_bytes: usize,
        sources: PartySet,
        preferred_sources: PartySet,
    ) {
        let key = (self.assignment.plan, item);
        if let Some(source) =
            shared
                .catch_up
                .start_request(context.now, key, size_bytes, sources, preferred_sources)
        {
            tracing::debug!(plan = ?key.0, ?item, %source, "requested");
            let body = match item {
                CatchUpItem::Snapshot => Body::RequestSnapshot {
                    has_preparation: self.get_prepared_state().is_some(),
                },
                CatchUpItem::Value(layer) => Body::RequestValue(layer),
            };
            self.send_control(context, PartySet::from_iter([source]), body);
        }
    }
}
