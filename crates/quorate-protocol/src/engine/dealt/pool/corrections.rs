//! Deals, collects corrections, asks for lost ones and extracts segments.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::entry::{Entry, Part};
use super::{PoolBody, PoolOutput, SegmentPool};
use crate::action::{Action, Delivery, SendTag, TrafficClass};
use crate::context::Context;
use crate::dealing::{PartId, SegmentId};
use crate::engine::resources::JobContext;
use crate::ids::{Digest, PartyId, PartySet};
use crate::peers::timeouts::{CORRECTION_TIMEOUT, LATE_DEALING_TIMEOUT, MAX_RETRY_INTERVAL};
use crate::retry::Backoff;

impl SegmentPool {
    /// Asks `peer` for the corrections that may have been lost on its link.
    pub(crate) fn request_lost_corrections(&self, context: &mut Context, peer: PartyId) {
        for (&id, entry) in self
            .entries
            .iter()
            .filter(|(_, entry)| entry.has_received())
        {
            for (part, missing) in list_missing_corrections(id, entry, context.peers) {
                if missing.contains(peer) {
                    let body = PoolBody::RequestCorrection(part);
                    self.send_control(context, PartySet::from_iter([peer]), body);
                }
            }
        }
    }

    pub(super) fn add_correction(
        &mut self,
        context: &JobContext,
        dealer: PartyId,
        id: PartId,
        correction: Bytes,
    ) {
        let is_over_budget = context.engine.memory.is_buffer_full();
        let is_awaited = self.consumer.is_admitted
            || self
                .consumer
                .handoff_stages
                .contains(&id.segment.stage_index)
            || dealer == context.party;
        if (is_awaited || !is_over_budget)
            && let Some(entry) = self.open_entry(id.segment)
            && entry.dealers.is_none_or(|dealers| dealers.contains(dealer))
            && let Some(part) = entry.parts.get_mut(id.index)
            && correction.len()
                == id.get_correction_size_bytes(context.parameters, dealer, context.party)
            && part.held.insert(dealer)
        {
            part.corrections.insert(dealer, correction);
            if id.index == 0 && part.held.len() <= context.parameters.get_quorum_size() {
                entry.collection.get_or_insert(context.now..context.now).end = context.now;
            }
            if dealer != context.party {
                entry.received_at = context.now;
            }
            (self.active_at, self.is_changed) = (context.now, true);
        }
    }

    /// Deals to `receiver` again. A claimed segment is served even if this party does not need it.
    pub(super) fn queue_correction(&mut self, receiver: PartyId, id: PartId) {
        let is_claimed =
            id.segment.job == self.job && self.claims.find_dealers(id.segment).is_some();
        if (is_claimed || self.is_usable(id.segment))
            && let Some(part) = self.insert_entry(id.segment).parts.get_mut(id.index)
        {
            self.is_changed |= part.requesters.insert(receiver);
        }
    }

    /// Like [`Self::queue_correction`], unless the correction is still to come or may be in flight.
    pub(super) fn queue_old_correction(
        &mut self,
        context: &JobContext,
        receiver: PartyId,
        id: PartId,
    ) {
        let part = (self.entries.get(&id.segment)).and_then(|entry| entry.parts.get(id.index));
        let is_old = match part.filter(|part| !part.served.is_empty()) {
            Some(part) => (part.dealt_at).is_some_and(|time| {
                context.now - time >= context.engine.health.get_timeout(CORRECTION_TIMEOUT)
            }),
            None => self.claims.find_dealers(id.segment).is_some(),
        };
        if is_old {
            self.queue_correction(receiver, id);
        }
    }

    /// Deals the earliest part that a party lacks. Standbys get it too, so that replacing a dead
    /// or slow member does not depend on that member's dealing.
    pub(super) fn start_dealing(&mut self, context: &mut JobContext) {
        if self.is_dealing {
            return;
        }
        let parties = context.peers | PartySet::from_iter([context.party]);
        let due = self.entries.iter_mut().find_map(|(&id, entry)| {
            let is_open = entry.dealers.is_none()
                && ((self.consumer.is_admitted && self.window.contains(&id))
                    || (self.consumer.lacks_base && entry.has_received()));
            let parts = entry.parts[..entry.active_part_count].iter_mut();
            parts.enumerate().find_map(|(index, part)| {
                if !is_open && entry.dealers.is_none() && part.served.is_empty() {
                    return None;
                }
                let repeated = std::mem::take(&mut part.requesters);
                let receivers = match is_open {
                    true => repeated | (parties - part.served),
                    false => repeated,
                };
                let is_first = index == 0 && part.served.is_empty() && !receivers.is_empty();
                if is_first && !is_open && id.stage_index >= self.consumer.stage_index {
                    context.engine.statistics.repeated_dealing_count += 1;
                }
                part.served = part.served | receivers;
                (!receivers.is_empty()).then_some((
                    id.get_part(index),
                    receivers,
                    repeated & context.peers,
                ))
            })
        });
        let Some((id, receivers, repeated)) = due else {
            return;
        };
        self.is_dealing = true;
        if !repeated.is_empty() {
            self.cancel_corrections(context, repeated, id.segment, id.index..id.index + 1);
        }
        let keys = self.keys.clone();
        self.spawn_task(context, move || {
            let corrections = (id.deal_corrections(&keys, receivers).into_iter()).map(
                |(receiver, correction)| (receiver, (crc32fast::hash(&correction), correction)),
            );
            PoolOutput::Corrections(id, corrections.collect())
        });
    }

    pub(super) fn send_corrections(
        &mut self,
        context: &mut JobContext,
        id: PartId,
        corrections: BTreeMap<PartyId, (u32, Bytes)>,
    ) {
        self.is_dealing = false;
        let segment = id.segment;
        let is_dealer = match self.claims.find_dealers(segment) {
            Some(dealers) => {
                dealers.contains(context.party)
                    && dealers.len() <= segment.list_dealer_counts(context.parameters)[id.index]
            }
            None => !self.claims.is_decided(segment) && self.entries.contains_key(&segment),
        };
        if !is_dealer {
            return;
        }
        if let Some(entry) = self.entries.get_mut(&segment) {
            entry.parts[id.index].dealt_at.get_or_insert(context.now);
        }
        // The openings of the job go first.
        let delivery = Delivery::Bulk {
            class: TrafficClass::Live,
            priority: self.consumer.rank.saturating_add(1),
            tag: Some(SendTag {
                group: self.job.0.to_prefix(),
                sequence: compute_sequence(segment) + id.index as u64,
            }),
        };
        for (receiver, (checksum, correction)) in corrections {
            if receiver == context.party {
                self.add_correction(context, receiver, id, correction);
                continue;
            }
            context.engine.statistics.dealt_sent_bytes += correction.len() as u64;
            let (receivers, body) = (
                PartySet::from_iter([receiver]),
                PoolBody::Correction(id, checksum),
            );
            self.send_body(context, receivers, body, correction, delivery);
        }
    }

    pub(super) fn start_extractions(&mut self, context: &mut Context) {
        let mut extractions = Vec::new();
        for (&id, entry) in &mut self.entries {
            if let Some(dealers) = entry.dealers
                && id.stage_index >= self.consumer.stage_index
                && entry.get_missing_dealers().is_empty()
                && !std::mem::replace(&mut entry.is_extracted, true)
            {
                let corrections = entry
                    .parts
                    .iter_mut()
                    .map(|part| std::mem::take(&mut part.corrections));
                extractions.push((id, dealers, Vec::from_iter(corrections)));
            }
        }
        for (id, dealers, corrections) in extractions {
            let keys = self.keys.clone();
            self.spawn_task(context, move || {
                PoolOutput::Segment(id, id.extract_segment(&keys, dealers, &corrections))
            });
        }
    }

    /// Asks for the corrections of the needed segments when none has arrived for a while, and at
    /// once for those that were dealt before this party could keep them.
    pub(super) fn request_corrections(&mut self, context: &mut JobContext) {
        let now = context.now;
        let is_extracting = |entry: &Entry| entry.is_extracted && entry.segment.is_none();
        // The peers have as much to compute as this party.
        if self.is_dealing || self.entries.values().any(is_extracting) {
            self.active_at = now;
        }
        // The answers would compete with the bank's clients for a slow link.
        if context.peer_view.standbys.contains(context.party) {
            return;
        }
        let mut requests = Vec::new();
        for (&id, entry) in &mut self.entries {
            let last_part = &entry.parts[entry.active_part_count - 1];
            let has_enough_dealers = entry.dealers.is_none()
                && !self.window[..self.claimed_count].contains(&id)
                && entry.list_holdings()[entry.active_part_count - 1].len()
                    >= last_part.dealer_count;
            let is_needed =
                (self.consumer.is_admitted && self.window.contains(&id) && !has_enough_dealers)
                    || (entry.dealers.is_some()
                        && id.stage_index >= self.consumer.stage_index
                        && self.consumer.handoff_stages.contains(&id.stage_index));
            let missing = list_missing_corrections(id, entry, context.peers);
            if !is_needed || missing.is_empty() {
                continue;
            }
            if !entry.is_obtainable(context) && !std::mem::replace(&mut entry.is_counted, true) {
                context.engine.statistics.incomplete_segment_count += 1;
            }
            let is_missed = entry.dealers.is_some()
                && !entry.has_received()
                && entry.selection.request_count == 0;
            let selection = &mut entry.selection;
            let is_new = selection.waiting_since.is_none();
            let waiting_since = *selection.waiting_since.get_or_insert(now);
            let timeout = Backoff::from_failure_count(selection.request_count).get_delay(
                context.engine.health.get_timeout(CORRECTION_TIMEOUT)..=MAX_RETRY_INTERVAL,
            );
            let is_overdue = is_missed || now - self.active_at.max(waiting_since) >= timeout;
            if is_overdue {
                selection.waiting_since = Some(now);
                selection.request_count += 1;
            }
            // A party that has just started finds its peers one after another.
            let new_peers = context.responsive_peers - entry.seen_peers;
            entry.seen_peers = entry.seen_peers | new_peers;
            for (id, dealers) in missing {
                if is_overdue {
                    requests.push((PoolBody::RequestCorrection(id), dealers));
                } else if is_new && now - entry.received_at >= timeout {
                    requests.push((PoolBody::RequestOldCorrection(id), dealers));
                } else if !is_new && !(dealers & new_peers).is_empty() {
                    requests.push((PoolBody::RequestOldCorrection(id), dealers & new_peers));
                }
                let part = &mut entry.parts[id.index];
                if dealers.contains(context.party) && !part.served.contains(context.party) {
                    self.is_changed |= part.requesters.insert(context.party);
                }
            }
        }
        for (request, dealers) in requests {
            let receivers = dealers & context.responsive_peers;
            self.send_control(context, receivers, request);
        }
    }

    /// Frees a slow link of the dealings that no claim depends on. Receivers that need them ask again.
    pub(super) fn cancel_late_corrections(&mut self, context: &mut Context) {
        if (self
            .late_at
            .take_if(|time| context.now - *time >= LATE_DEALING_TIMEOUT))
        .is_some()
        {
            for (&id, entry) in self
                .entries
                .iter()
                .filter(|(_, entry)| entry.dealers.is_none())
            {
                let is_old = |part: &&Part| {
                    part.dealt_at
                        .is_some_and(|time| context.now - time >= LATE_DEALING_TIMEOUT / 2)
                };
                let old_count = entry.parts.iter().take_while(is_old).count();
                self.cancel_corrections(context, context.peers, id, 0..old_count);
            }
        }
    }

    pub(super) fn cancel_corrections(
        &self,
        context: &mut Context,
        receivers: PartySet,
        id: SegmentId,
        part_indices: Range<usize>,
    ) {
        if !part_indices.is_empty() {
            let sequence = compute_sequence(id);
            let sequences =
                sequence + part_indices.start as u64..sequence + part_indices.end as u64;
            self.cancel_sends(context, receivers, sequences);
        }
    }

    pub(super) fn cancel_sends(
        &self,
        context: &mut Context,
        receivers: PartySet,
        sequences: Range<u64>,
    ) {
        context.outbox.push_action(Action::CancelSends {
            receivers,
            group: self.job.0.to_prefix(),
            sequences,
        });
    }
}

/// Returns the active parts of `id` that lack corrections, each with the dealers of those.
fn list_missing_corrections(
    id: SegmentId,
    entry: &Entry,
    peers: PartySet,
) -> Vec<(PartId, PartySet)> {
    let dealers = entry.dealers.unwrap_or(peers);
    (entry.parts[..entry.active_part_count].iter().enumerate())
        .map(|(index, part)| (id.get_part(index), dealers - part.held))
        .filter(|(_, missing)| !missing.is_empty())
        .collect()
}

/// Returns the sequence number in the tag of the first part of `id`, which is below 2^63.
fn compute_sequence(id: SegmentId) -> u64 {
    Digest::from_value("quorate v1 correction tag", &id).to_prefix() >> 1
}
