//! Deals, collects corrections, asks for lost ones and extracts segments.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use quorate_component::peers::timeouts::{
    CORRECTION_TIMEOUT, LATE_DEALING_TIMEOUT, MAX_RETRY_INTERVAL,
};
use quorate_component::retry::Backoff;
use quorate_evaluation::dealing::{PartId, SegmentId};
use quorate_types::delivery::{Delivery, SendTag, TrafficClass};
use quorate_types::ids::{Digest, PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;

use super::entry::{Entry, Part};
use super::{PoolBody, PoolOutput, PoolState};
use crate::engine::attempt::Attempt;
use crate::engine::context::{Action, Context};
use crate::engine::resources::JobContext;

/// This party's requests for the corrections of one segment.
#[derive(Default)]
pub(super) struct Requests {
    /// Since when this party has needed the segment, or when it last asked for corrections.
    waiting_since: Option<Timestamp>,
    count: u32,
    /// When the last correction of a peer arrived.
    received_at: Timestamp,
    /// The peers that have been responsive while the segment was needed.
    seen_peers: PartySet,
    /// Whether the statistics count the segment as incomplete.
    is_counted: bool,
    /// Whether the segment was claimed when its dealers were last queried for a suspected loss.
    was_claimed_at_query: Option<bool>,
}

impl Requests {
    pub(super) fn get_arrival_time(&self) -> Timestamp {
        self.received_at
    }

    pub(super) fn reset_backoff(&mut self) {
        (self.waiting_since, self.count) = (None, 0);
    }
}

/// Computes and sends this party's corrections for one job, and asks for those of its peers.
#[derive(Default)]
pub(super) struct CorrectionExchange {
    /// The part that a task deals, and its receivers. With one at a time, the earliest segment is ready first.
    dealing: Option<(PartId, PartySet)>,
    /// When a claim was decided before a quorum had this party's dealing.
    late_at: Option<Timestamp>,
}

impl CorrectionExchange {
    /// Returns whether a task is computing the correction of `id` for `receiver`.
    pub(super) fn is_dealing_to(&self, receiver: PartyId, id: PartId) -> bool {
        (self.dealing).is_some_and(|(part, receivers)| part == id && receivers.contains(receiver))
    }

    /// Drops and cancels the corrections of `id` that the claim of `dealers` does not use.
    pub(super) fn apply_claim(
        &mut self,
        pool: &mut PoolState,
        context: &mut Context,
        (id, dealers): (SegmentId, PartySet),
    ) {
        let parameters = pool.keys.parameters;
        if let Some(count) = &mut pool.unhealthy_count
            && id.list_dealer_counts(parameters).len() > 1
        {
            *count = (parameters.party_count - dealers.len()).max(*count);
        }
        let Some(entry) = pool.entries.get_mut(&id) else {
            return;
        };
        if !dealers.contains(context.party) && entry.selection.is_dealer_late(context.party) {
            self.late_at.get_or_insert(context.now);
        }
        let part_count = entry.parts.len();
        if part_count > 1 {
            let omitted = PartySet::with_all(parameters.party_count) - dealers;
            let is_late = |&dealer: &PartyId| entry.selection.is_dealer_late(dealer);
            pool.late_dealers = omitted.iter().filter(is_late).collect();
        }
        entry.set_dealers(dealers);
        let used_count = entry.parts.len() * usize::from(dealers.contains(context.party));
        let peers = context.peers;
        cancel_corrections(pool, context, peers, id, used_count..part_count);
    }

    /// Deals the earliest part that a party lacks. Standbys get it too, so that replacing a dead
    /// or slow member does not depend on that member's dealing.
    pub(super) fn start_dealing(&mut self, pool: &mut PoolState, context: &mut JobContext) {
        if self.dealing.is_some() {
            return;
        }
        let parties = context.peers | PartySet::from_iter([context.party]);
        let responsive_parties = context.get_responsive_parties();
        let due = pool.entries.iter_mut().find_map(|(&id, entry)| {
            let is_open = entry.dealers.is_none()
                && !entry.spooling.is_unread()
                && ((pool.consumer.is_admitted && pool.window.get_segments().contains(&id))
                    || (pool.consumer.lacks_base && entry.has_received()));
            let parts = entry.parts[..entry.active_part_count].iter_mut();
            parts.enumerate().find_map(|(index, part)| {
                if !is_open && entry.dealers.is_none() && part.served.is_empty() {
                    return None;
                }
                let repeated = std::mem::take(&mut part.requesters);
                let receivers = match is_open {
                    true => {
                        repeated
                            | (parties - (id.absent_parties - responsive_parties) - part.served)
                    }
                    false => repeated,
                };
                let is_first = index == 0 && part.served.is_empty() && !receivers.is_empty();
                if is_first && !is_open && id.stage_index >= pool.consumer.stage_index {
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
        self.dealing = Some((id, receivers));
        if !repeated.is_empty() {
            cancel_corrections(pool, context, repeated, id.segment, id.index..id.index + 1);
        }
        let keys = pool.keys.clone();
        pool.spawn_task(context, move || {
            PoolOutput::Corrections(id, id.deal_checked_corrections(&keys, receivers))
        });
    }

    pub(super) fn send_corrections(
        &mut self,
        pool: &mut PoolState,
        context: &mut JobContext,
        id: PartId,
        corrections: BTreeMap<PartyId, (u32, Bytes)>,
    ) {
        self.dealing = None;
        let segment = id.segment;
        let is_dealer = match pool.claims.find_dealers(segment) {
            Some(dealers) => {
                dealers.contains(context.party)
                    && dealers.len() <= segment.list_dealer_counts(context.parameters)[id.index]
            }
            None => !pool.claims.is_decided(segment) && pool.entries.contains_key(&segment),
        };
        if !is_dealer {
            return;
        }
        if let Some(entry) = pool.entries.get_mut(&segment) {
            entry.parts[id.index].dealt_at.get_or_insert(context.now);
        }
        let delivery = build_delivery(pool, id);
        for (receiver, (checksum, correction)) in corrections {
            if receiver == context.party {
                add_correction(pool, context, receiver, id, correction);
                continue;
            }
            context.engine.statistics.dealt_sent_bytes += correction.len() as u64;
            let (receivers, body) = (
                PartySet::from_iter([receiver]),
                PoolBody::Correction(id, checksum),
            );
            pool.send_body(context, receivers, body, correction, delivery);
        }
    }

    /// Queries the dealers of the needed segments when no correction has arrived for a while, and asks
    /// at once for those that were dealt before this party could keep them.
    pub(super) fn request_corrections(&self, pool: &mut PoolState, context: &mut JobContext) {
        let now = context.now;
        let is_extracting = |entry: &Entry| {
            entry.is_extracted && entry.segment.is_none() && !entry.spooling.is_spooled()
        };
        // The peers have as much to compute as this party.
        if self.dealing.is_some() || pool.entries.values().any(is_extracting) {
            pool.active_at = now;
        }
        // The answers would compete with the bank's clients for a slow link.
        if context.peer_view.standbys.contains(context.party) {
            return;
        }
        let mut requests = Vec::new();
        for (&id, entry) in &mut pool.entries {
            let last_part = &entry.parts[entry.active_part_count - 1];
            // A claim names only responsive and proven dealers.
            let has_enough_dealers = entry.dealers.is_none()
                && !pool.window.is_claimable(id)
                && (entry.list_holdings()[entry.active_part_count - 1]
                    & (context.get_responsive_parties() | entry.spooling.proven_dealers))
                    .len()
                    >= last_part.dealer_count;
            let is_needed = (pool.consumer.is_admitted
                && pool.window.get_segments().contains(&id)
                && !has_enough_dealers)
                || (entry.dealers.is_some()
                    && id.stage_index >= pool.consumer.stage_index
                    && pool.consumer.handoff_stages.contains(&id.stage_index));
            if !is_needed
                || entry.spooling.is_unread()
                || (entry.spooling.is_dormant() && pool.consumer.limit_bytes.is_some())
            {
                continue;
            }
            let missing = list_missing_corrections(id, entry, context.peers);
            if missing.is_empty() {
                continue;
            }
            if !entry.is_obtainable(context)
                && !std::mem::replace(&mut entry.requests.is_counted, true)
            {
                context.engine.statistics.incomplete_segment_count += 1;
            }
            let is_missed =
                entry.dealers.is_some() && !entry.has_received() && entry.requests.count == 0;
            let timer = &mut entry.requests;
            let is_new = timer.waiting_since.is_none();
            let waiting_since = *timer.waiting_since.get_or_insert(now);
            let timeout = Backoff::from_failure_count(timer.count).get_delay(
                context.engine.health.get_timeout(CORRECTION_TIMEOUT)..=MAX_RETRY_INTERVAL,
            );
            let is_overdue = is_missed || now - pool.active_at.max(waiting_since) >= timeout;
            if is_overdue {
                timer.waiting_since = Some(now);
                timer.count += 1;
            }
            // A party that has just started finds its peers one after another.
            let new_peers = context.responsive_peers - timer.seen_peers;
            timer.seen_peers = timer.seen_peers | new_peers;
            // A restart loses the corrections of all segments, and a party that was past the base of an epoch has
            // dropped the first ones for it. Any other dealing postpones `is_overdue`.
            pool.has_lost_corrections |= is_missed;
            let is_claimed = entry.dealers.is_some();
            let is_loss_suspected = (pool.has_lost_corrections
                || (is_claimed && pool.consumer.attempt > Attempt::default()))
                && timer.was_claimed_at_query.replace(is_claimed) != Some(is_claimed);
            for (id, dealers) in missing {
                let part = &mut entry.parts[id.index];
                let dropped_dealers = std::mem::take(&mut part.dropped_dealers) & dealers;
                if dealers.contains(context.party) && !part.served.contains(context.party) {
                    pool.is_changed |= part.requesters.insert(context.party);
                }
                let queried_dealers = (dealers - dropped_dealers)
                    & match is_new {
                        _ if is_overdue || is_loss_suspected => dealers,
                        true if now - timer.received_at >= timeout => dealers,
                        true => PartySet::default(),
                        false => new_peers,
                    };
                // A segment that was claimed without any correction here was dealt before this process started.
                let (lost_dealers, queried_dealers) = match is_missed {
                    true => (dealers, PartySet::default()),
                    false => (dropped_dealers, queried_dealers),
                };
                part.queried_dealers = (part.queried_dealers | queried_dealers) - lost_dealers;
                requests.push((PoolBody::RequestCorrection(id), lost_dealers));
                requests.push((PoolBody::QueryCorrection(id), queried_dealers));
            }
        }
        for (request, dealers) in requests {
            send_request(pool, context, dealers, request);
        }
    }

    /// Frees a slow link of the dealings that no claim depends on. Receivers that need them ask again.
    pub(super) fn cancel_late_corrections(&mut self, pool: &PoolState, context: &mut Context) {
        if (self
            .late_at
            .take_if(|time| context.now - *time >= LATE_DEALING_TIMEOUT))
        .is_some()
        {
            for (&id, entry) in pool
                .entries
                .iter()
                .filter(|(_, entry)| entry.dealers.is_none())
            {
                let is_old = |part: &&Part| {
                    part.dealt_at
                        .is_some_and(|time| context.now - time >= LATE_DEALING_TIMEOUT / 2)
                };
                let old_count = entry.parts.iter().take_while(is_old).count();
                let peers = context.peers;
                cancel_corrections(pool, context, peers, id, 0..old_count);
            }
        }
    }
}

/// Asks `peer` for the corrections that may have been lost on its link.
pub(crate) fn request_lost_corrections(pool: &PoolState, context: &mut Context, peer: PartyId) {
    for (&id, entry) in pool
        .entries
        .iter()
        .filter(|(_, entry)| entry.has_received() && !entry.spooling.is_spooled())
    {
        for (part, missing) in list_missing_corrections(id, entry, context.peers) {
            if missing.contains(peer) {
                let body = PoolBody::RequestCorrection(part);
                pool.send_control(context, PartySet::from_iter([peer]), body);
            }
        }
    }
}

pub(super) fn add_correction(
    pool: &mut PoolState,
    context: &JobContext,
    dealer: PartyId,
    id: PartId,
    correction: Bytes,
) {
    let is_over_budget = context.engine.memory.is_buffer_full();
    let is_awaited = pool.consumer.is_admitted
        || pool
            .consumer
            .handoff_stages
            .contains(&id.segment.stage_index)
        || dealer == context.party;
    let is_dormant = pool.consumer.limit_bytes.is_some()
        && pool
            .entries
            .get(&id.segment)
            .is_some_and(|entry| entry.spooling.is_dormant());
    if (is_over_budget && !is_awaited) || (is_dormant && dealer != context.party) {
        let entry = pool.open_entry(id.segment);
        if let Some(part) = entry.and_then(|entry| entry.parts.get_mut(id.index)) {
            part.dropped_dealers.insert(dealer);
        }
    } else if let Some(entry) = pool.open_entry(id.segment)
        && entry.dealers.is_none_or(|dealers| dealers.contains(dealer))
        && let Some(part) = entry.parts.get_mut(id.index)
        && correction.len()
            == id.get_correction_size_bytes(context.parameters, dealer, context.party)
        && part.received_dealers.insert(dealer)
    {
        part.corrections.insert(dealer, correction);
        entry.spooling.mark_outdated();
        if id.index == 0 && part.received_dealers.len() <= context.parameters.get_quorum_size() {
            entry.collection.get_or_insert(context.now..context.now).end = context.now;
        }
        if dealer != context.party {
            entry.requests.received_at = context.now;
        }
        (pool.active_at, pool.is_changed) = (context.now, true);
    }
}

/// Deals to `receiver` again. A claimed segment is served even if this party does not need it.
pub(super) fn queue_correction(pool: &mut PoolState, receiver: PartyId, id: PartId) {
    let is_claimed = id.segment.job == pool.job && pool.claims.find_dealers(id.segment).is_some();
    if (is_claimed || pool.is_usable(id.segment))
        && let Some(part) = pool.insert_entry(id.segment).parts.get_mut(id.index)
    {
        pool.is_changed |= part.requesters.insert(receiver);
    }
}

/// Deals to `receiver` if this process has not done so yet, and otherwise confirms that it has.
pub(super) fn answer_query(
    pool: &mut PoolState,
    context: &mut Context,
    receiver: PartyId,
    id: PartId,
) {
    let part = (pool.entries.get(&id.segment)).and_then(|entry| entry.parts.get(id.index));
    // The entries of passed stages are dropped, although their corrections may be in flight.
    if part.is_some_and(|part| part.served.contains(receiver))
        || id.segment.stage_index < pool.consumer.stage_index
    {
        if part.is_none_or(|part| !part.requesters.contains(receiver)) {
            let (receivers, body) = (
                PartySet::from_iter([receiver]),
                PoolBody::CorrectionSent(id),
            );
            pool.send_body(
                context,
                receivers,
                body,
                Bytes::new(),
                build_delivery(pool, id),
            );
        }
    } else {
        queue_correction(pool, receiver, id);
    }
}

/// Asks for the correction that `dealer` has sent before its answer to a query, unless it has arrived.
/// A restart loses the later parts too, and a claim may use them before this party activates them.
pub(super) fn request_sent_correction(
    pool: &mut PoolState,
    context: &mut JobContext,
    dealer: PartyId,
    id: PartId,
) {
    let entry = pool.entries.get(&id.segment);
    let Some(parts @ [first, ..]) = entry.and_then(|entry| entry.parts.get(id.index..)) else {
        return;
    };
    if !first.queried_dealers.contains(dealer) {
        return;
    }
    let is_lost = !first.received_dealers.contains(dealer);
    let part_count = if is_lost { parts.len() } else { 1 };
    pool.has_lost_corrections |= is_lost;
    for index in id.index..id.index + part_count {
        let part = &mut pool.insert_entry(id.segment).parts[index];
        // The answers to repeated queries arrive together.
        part.queried_dealers = part.queried_dealers.without_party(dealer);
        let dealers = PartySet::from_iter([dealer]) - part.received_dealers;
        let request = PoolBody::RequestCorrection(id.segment.get_part(index));
        send_request(pool, context, dealers, request);
    }
}

/// Sends `request` to the responsive `dealers`, except those whose correction is arriving in chunks.
fn send_request(pool: &PoolState, context: &mut JobContext, dealers: PartySet, request: PoolBody) {
    let active_dealers = (context.engine.downloads).find_sources(PlanDigest(pool.job.0));
    let receivers = (dealers & context.responsive_peers) - active_dealers;
    pool.send_control(context, receivers, request);
}

/// Returns the queue position of the corrections of `id`, which is after the openings of their job.
fn build_delivery(pool: &PoolState, id: PartId) -> Delivery {
    Delivery::Bulk {
        class: TrafficClass::Live,
        priority: pool.consumer.rank.saturating_add(1),
        tag: Some(SendTag {
            group: pool.job.0.to_prefix(),
            sequence: compute_sequence(id.segment).saturating_add(id.index as u64),
        }),
    }
}

pub(super) fn start_extractions(pool: &mut PoolState, context: &mut Context) {
    let mut extractions = Vec::new();
    for (&id, entry) in &mut pool.entries {
        if let Some(dealers) = entry.dealers
            && id.stage_index >= pool.consumer.stage_index
            && entry.get_missing_dealers().is_empty()
            && !entry.spooling.is_spooled()
            && !std::mem::replace(&mut entry.is_extracted, true)
        {
            let corrections = entry
                .parts
                .iter_mut()
                .map(|part| part.corrections.take_all());
            extractions.push((id, dealers, Vec::from_iter(corrections)));
        }
    }
    for (id, dealers, corrections) in extractions {
        let keys = pool.keys.clone();
        pool.spawn_task(context, move || {
            PoolOutput::Segment(id, id.extract_segment(&keys, dealers, &corrections))
        });
    }
}

pub(super) fn cancel_corrections(
    pool: &PoolState,
    context: &mut Context,
    receivers: PartySet,
    id: SegmentId,
    part_indices: Range<usize>,
) {
    if !part_indices.is_empty() {
        let sequence = compute_sequence(id);
        let sequences = sequence + part_indices.start as u64..sequence + part_indices.end as u64;
        cancel_sends(pool, context, receivers, sequences);
    }
}

pub(super) fn cancel_sends(
    pool: &PoolState,
    context: &mut Context,
    receivers: PartySet,
    sequences: Range<u64>,
) {
    context.outbox.push_action(Action::CancelSends {
        receivers,
        group: pool.job.0.to_prefix(),
        sequences,
    });
}

/// Returns the active parts of `id` that lack corrections, each with the dealers of those.
fn list_missing_corrections(
    id: SegmentId,
    entry: &Entry,
    peers: PartySet,
) -> Vec<(PartId, PartySet)> {
    let dealers = entry.dealers.unwrap_or(peers);
    (entry.parts[..entry.active_part_count].iter().enumerate())
        .map(|(index, part)| (id.get_part(index), dealers - part.received_dealers))
        .filter(|(_, missing)| !missing.is_empty())
        .collect()
}

/// Returns the sequence number in the tag of the first part of `id`, which is below 2^63.
fn compute_sequence(id: SegmentId) -> u64 {
    Digest::from_value("quorate v1 correction tag", &id).to_prefix() >> 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::dealt::pool::fixture::{
        CONTINUITY, SEGMENT, build_claim, run_pool_test, take_messages,
    };

    fn count_tasks(context: &mut JobContext) -> usize {
        let actions = std::iter::from_fn(|| context.outbox.poll_action());
        actions
            .filter(|action| matches!(action, Action::Compute(_)))
            .count()
    }

    #[test]
    fn segment_is_extracted_once_all_claimed_corrections_have_the_right_size() {
        run_pool_test(|pool, context| {
            let claim = pool.claims.record_decision(&build_claim(0, 0), CONTINUITY);
            CorrectionExchange::default().apply_claim(pool, context, claim.unwrap());
            let id = SEGMENT.get_part(0);
            for (excess_bytes, expected_task_count) in [(1, 0), (0, 1), (0, 0)] {
                for dealer in PartySet::with_all(3).iter() {
                    let size_bytes =
                        id.get_correction_size_bytes(context.parameters, dealer, context.party);
                    let correction = vec![0; size_bytes + excess_bytes].into();
                    add_correction(pool, context, dealer, id, correction);
                }
                start_extractions(pool, context);
                assert_eq!(count_tasks(context), expected_task_count);
            }
        });
    }

    #[test]
    fn requested_correction_is_dealt_again_after_the_running_dealing() {
        run_pool_test(|pool, context| {
            let (mut exchange, id) = (CorrectionExchange::default(), SEGMENT.get_part(0));
            exchange.start_dealing(pool, context);
            queue_correction(pool, PartyId(1), id);
            exchange.start_dealing(pool, context);
            assert_eq!(count_tasks(context), 1);
            for expected_task_count in [1, 0] {
                let corrections = [(PartyId(1), (7, Bytes::new()))].into();
                exchange.send_corrections(pool, context, id, corrections);
                assert!(matches!(
                    take_messages(context)[..],
                    [(_, PoolBody::Correction(_, 7))]
                ));
                exchange.start_dealing(pool, context);
                assert_eq!(count_tasks(context), expected_task_count);
            }
        });
    }

    #[test]
    fn a_correction_that_a_full_buffer_has_dropped_is_requested_once_on_admission() {
        run_pool_test(|pool, context| {
            let (exchange, id) = (CorrectionExchange::default(), SEGMENT.get_part(0));
            let entry = pool.insert_entry(SEGMENT);
            entry.requests.received_at = context.now;
            entry.parts[0].received_dealers = PartySet::with_all(2);
            pool.consumer.is_admitted = false;
            context.engine.memory.add_buffered_bytes(usize::MAX);
            add_correction(pool, context, PartyId(3), id, Bytes::new());
            exchange.request_corrections(pool, context);
            assert!(take_messages(context).is_empty());
            pool.consumer.is_admitted = true;
            for _ in 0..2 {
                exchange.request_corrections(pool, context);
            }
            let [(receivers, PoolBody::RequestCorrection(_))] = take_messages(context)[..] else {
                panic!("expected exactly one request");
            };
            assert_eq!(receivers, PartySet::from_iter([PartyId(3)]));
        });
    }

    #[test]
    fn missing_corrections_are_queried_after_the_timeout_and_requested_once_they_are_lost() {
        run_pool_test(|pool, context| {
            let (exchange, entry) = (CorrectionExchange::default(), pool.insert_entry(SEGMENT));
            entry.requests.received_at = context.now;
            entry.parts[0].received_dealers = PartySet::with_all(3);
            exchange.request_corrections(pool, context);
            assert!(take_messages(context).is_empty());
            context.now = context.now + MAX_RETRY_INTERVAL;
            for _ in 0..2 {
                exchange.request_corrections(pool, context);
            }
            let [(receivers, PoolBody::QueryCorrection(id))] = take_messages(context)[..] else {
                panic!("expected exactly one query");
            };
            assert_eq!(receivers, PartySet::from_iter([PartyId(3)]));
            for dealer in [2, 3, 3].map(PartyId) {
                request_sent_correction(pool, context, dealer, id);
            }
            let [(dealers, PoolBody::RequestCorrection(_))] = take_messages(context)[..] else {
                panic!("expected exactly one request");
            };
            assert_eq!(dealers, receivers);
        });
    }

    #[test]
    fn a_lost_correction_is_requested_with_its_later_parts() {
        run_pool_test(|pool, context| {
            let parts = &mut pool.insert_entry(SEGMENT).parts;
            parts.push(Part::default());
            parts[0].received_dealers = PartySet::default();
            parts[0].queried_dealers = context.peers;
            request_sent_correction(pool, context, PartyId(3), SEGMENT.get_part(0));
            let read_index = |(_, body): (_, PoolBody)| match body {
                PoolBody::RequestCorrection(id) => Some(id.index),
                _ => None,
            };
            let indices = Vec::from_iter(take_messages(context).into_iter().map(read_index));
            assert_eq!(indices, [Some(0), Some(1)]);
        });
    }

    /// Returns the number of queries in two ticks, while corrections of other dealers have just arrived.
    fn count_queries(pool: &mut PoolState, context: &mut JobContext) -> usize {
        let entry = pool.insert_entry(SEGMENT);
        entry.requests.received_at = context.now;
        entry.parts[0].received_dealers = PartySet::with_all(2);
        entry.parts[0].corrections.insert(PartyId(1), Bytes::new());
        for _ in 0..2 {
            CorrectionExchange::default().request_corrections(pool, context);
        }
        let is_query = |(_, body): &&(_, PoolBody)| matches!(body, PoolBody::QueryCorrection(_));
        take_messages(context).iter().filter(is_query).count()
    }

    #[test]
    fn a_known_loss_causes_a_query_without_a_timeout() {
        run_pool_test(|pool, context| {
            assert_eq!(count_queries(pool, context), 0);
            pool.insert_entry(SEGMENT).parts[0].queried_dealers = context.peers;
            request_sent_correction(pool, context, PartyId(3), SEGMENT.get_part(0));
            assert_eq!(count_queries(pool, context), 1);
        });
    }

    #[test]
    fn a_claim_of_a_later_epoch_causes_a_query_without_a_timeout() {
        run_pool_test(|pool, context| {
            pool.insert_entry(SEGMENT)
                .set_dealers(PartySet::with_all(3));
            assert_eq!(count_queries(pool, context), 0);
            pool.consumer.attempt = Attempt(1);
            assert_eq!(count_queries(pool, context), 1);
        });
    }

    #[test]
    fn an_open_job_asks_for_a_spare_correction_once_one_of_its_dealers_is_unresponsive() {
        run_pool_test(|pool, context| {
            pool.consumer.limit_bytes = Some(usize::MAX);
            (pool.window).select_segments(
                &pool.consumer,
                &pool.claims,
                &pool.entries,
                context.parameters,
            );
            pool.insert_entry(SEGMENT).parts[0].received_dealers = PartySet::with_all(3);
            let exchange = CorrectionExchange::default();
            exchange.request_corrections(pool, context);
            assert!(take_messages(context).is_empty());
            context.responsive_peers = context.peers.without_party(PartyId(1));
            exchange.request_corrections(pool, context);
            let [(receivers, PoolBody::QueryCorrection(_))] = take_messages(context)[..] else {
                panic!("expected exactly one query");
            };
            assert_eq!(receivers, PartySet::from_iter([PartyId(3)]));
        });
    }

    #[test]
    fn query_for_a_sent_correction_is_answered_without_dealing() {
        run_pool_test(|pool, context| {
            let (mut exchange, id) = (CorrectionExchange::default(), SEGMENT.get_part(0));
            exchange.start_dealing(pool, context);
            assert_eq!(count_tasks(context), 1);
            assert!(exchange.is_dealing_to(PartyId(1), id));
            exchange.send_corrections(pool, context, id, BTreeMap::new());
            answer_query(pool, context, PartyId(1), id);
            assert!(matches!(
                take_messages(context)[..],
                [(_, PoolBody::CorrectionSent(_))]
            ));
            exchange.start_dealing(pool, context);
            assert_eq!(count_tasks(context), 0);
        });
    }
}
