//! Passes the own bank's uploads to relays, one after another, until the link has proven fast.

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::copies::SMALL_COPY_BYTES;
use super::{Sender, update_leaving_flag};
use crate::transfer::link::{FIRST_FLIGHT_BYTES, Link};
use crate::transfer::message::{TransferRange, TransferStatus};
use crate::transfer::outgoing::Outgoing;
use crate::transfer::rank::Rank;
use crate::transfer::timeouts::{
    MAX_INTERVAL, QUERY_INTERVAL, REPORT_INTERVAL, STALL_TIMEOUT, TURN_TIMEOUT,
};

/// Returns whether the sender chooses between the copies of `transfer` and a relay.
fn has_choice(transfer: &Outgoing) -> bool {
    transfer.upload.is_some() && !transfer.copies.is_empty() && transfer.ended_at.is_none()
}

impl Sender {
    pub(super) fn apply_upload_status(
        &mut self,
        now: Timestamp,
        party: PartyId,
        rank: Rank,
        status: &TransferStatus,
    ) {
        let Some(transfer) = self.transfers.get_mut(&rank) else {
            return;
        };
        let Some(stream) = transfer.upload_streams.get_mut(&party) else {
            return;
        };
        let previous_bytes = stream.confirmed_bytes;
        if stream.apply_status(now, status, self.wire.range_count + 1) {
            self.wire.cancel_ranges(party, rank, &transfer.id);
            if transfer.copies.is_empty() {
                (self.wire.outputs).push(super::Output::Cancel(party, transfer.id.clone()));
            }
        }
        let added_bytes = stream.confirmed_bytes.saturating_sub(previous_bytes);
        self.confirmed_bytes += added_bytes;
        // A gateway reports by itself, so a client that waits for its grant need not ask.
        if transfer.copies.is_empty() && status.granted_bytes == 0 && stream.sent_bytes == 0 {
            stream.query_at = now + 2 * MAX_INTERVAL;
        }
        // The silence of a relay that has the whole upload was a false alarm.
        if added_bytes > 0
            && stream.is_confirmed()
            && !transfer.copies.is_empty()
            && !transfer
                .get_upload_stream()
                .is_some_and(|(_, stream)| stream.is_confirmed())
        {
            transfer.delegate_upload(now, party, 0);
        }
        if let Some(report) = status.forwarding
            && let Some(delegation) = &mut transfer.delegation
            && delegation.party == party
        {
            let previous = std::mem::replace(&mut delegation.status, report);
            if added_bytes > 0
                || report.forwarded_bytes > previous.forwarded_bytes
                || report.activity_bytes > previous.activity_bytes
            {
                delegation.progressed_at = now;
            }
            update_leaving_flag(transfer, &mut self.wire);
        }
    }

    /// Takes each upload from a relay that is gone, unfit, silent or stuck.
    pub(super) fn check_relays(&mut self, now: Timestamp) {
        let link = &self.wire.link;
        let mut withdrawals = Vec::new();
        for (&rank, transfer) in self
            .transfers
            .range_mut(..Rank::FIRST_FOREIGN)
            .filter(|entry| has_choice(entry.1))
        {
            let Some(delegation) = &transfer.delegation else {
                continue;
            };
            let (party, status) = (delegation.party, delegation.status);
            let stream = &transfer.upload_streams[&party];
            // Once the copies have arrived, only the disks are awaited.
            let timeout = match status.forwarded_bytes > stream.get_size_bytes() / 2 {
                true => STALL_TIMEOUT,
                // Direct copies cost a fast link little.
                false if link.is_fast() => REPORT_INTERVAL,
                false => QUERY_INTERVAL + status.get_report_interval(),
            };
            let timeout = timeout * (1 + transfer.failure_count / 4)
                + 2 * (link.get_round_trip_time(party) + link.peers.queueing_delay);
            let is_stuck = !stream.is_sendable()
                && stream.sent_bytes == stream.confirmed_bytes
                && now - delegation.progressed_at.max(link.resumed_at) > timeout;
            let is_unfit = !status.can_forward || status.is_ended;
            let is_silent = (link.silent_parties.contains(party)
                && !link.is_delivering(now, party))
                || (is_stuck && link.late_parties.contains(party));
            let is_stuck = is_stuck && !is_silent;
            if (link.reachable_parties.contains(party) && !is_unfit)
                && (link.peers.is_congested || !(is_stuck || is_silent))
            {
                continue;
            }
            tracing::debug!(%party, is_unfit, is_silent, is_stuck, "an upload leaves its relay");
            self.failed_relays.insert(party, (now, is_unfit));
            (transfer.delegation, transfer.failure_count) = (None, transfer.failure_count + 1);
            if is_unfit || is_stuck {
                transfer.upload_streams.remove(&party);
                withdrawals.push((party, rank, transfer.id.clone()));
            } else if is_silent {
                transfer.deferred_until = now + TURN_TIMEOUT;
            }
        }
        for (party, rank, id) in withdrawals {
            self.wire.withdraw_transfer(party, rank, &id);
        }
    }

    /// Decides for each upload that has not left whether its copies leave from here. A link that `has_collapsed` was fast before.
    pub(super) fn select_routes(&mut self, has_collapsed: bool) {
        let link = &self.wire.link;
        let is_open = |transfer: &&Outgoing| has_choice(transfer) && !transfer.is_direct;
        let is_alone = self
            .transfers
            .range(..Rank::FIRST_FOREIGN)
            .map(|entry| entry.1)
            .filter(is_open)
            .nth(1)
            .is_none();
        let is_fast = link.is_proven_fast() || (link.is_fast() && is_alone);
        // A timeout does not count, since the sender's own link may cause it, and would carry the copies far slower.
        let unfit_relays = self
            .failed_relays
            .values()
            .filter(|(_, is_unfit)| *is_unfit);
        let has_relays = 2 * unfit_relays.count() <= link.reachable_parties.len();
        let mut changed_ranks = Vec::new();
        for (&rank, transfer) in self
            .transfers
            .range(..Rank::FIRST_FOREIGN)
            .filter(|entry| has_choice(entry.1))
        {
            let upload_bytes = transfer
                .upload
                .as_ref()
                .map_or(0, |upload| upload.len() as u64);
            let is_cheap = || {
                (upload_bytes <= SMALL_COPY_BYTES && !link.is_slow())
                    || transfer.count_needed_bytes() <= upload_bytes
            };
            let is_changed = match (transfer.is_direct, transfer.get_upload_stream()) {
                (true, _) => {
                    (has_collapsed || link.is_slow())
                        && has_relays
                        && upload_bytes > SMALL_COPY_BYTES
                        && !is_cheap()
                }
                (false, Some((_, stream))) => is_fast && stream.get_unsent_bytes() > 0,
                (false, None) => {
                    is_fast || !has_relays || (transfer.failure_count == 0 && is_cheap())
                }
            };
            changed_ranks.extend(is_changed.then_some(rank));
        }
        for rank in changed_ranks {
            self.close_streams(rank, self.wire.link.reachable_parties);
            let Some(transfer) = self.transfers.get_mut(&rank) else {
                continue;
            };
            transfer.is_direct ^= true;
            self.backlog.needs_announcements = true;
            (transfer.delegation, transfer.is_prompt) = (None, transfer.is_prompt && is_alone);
            for (party, stream) in std::mem::take(&mut transfer.upload_streams) {
                if stream.get_unsent_bytes() > 0 {
                    self.wire.withdraw_transfer(party, rank, &transfer.id);
                }
            }
        }
    }

    /// Sends the uploads to their relays, a started one first. Returns whether any waits for the window.
    pub(super) fn send_to_relays(&mut self, now: Timestamp) -> bool {
        let has_unsent_bytes = |transfer: &Outgoing| {
            has_choice(transfer)
                && !transfer.is_direct
                && (transfer.get_upload_stream())
                    .is_none_or(|(_, stream)| stream.get_unsent_bytes() > 0)
        };
        let mut queue = Vec::from_iter(
            (self
                .transfers
                .range(..Rank::FIRST_FOREIGN)
                .filter(|entry| has_unsent_bytes(entry.1)))
            .map(|(&rank, transfer)| {
                let lane = (now < transfer.deferred_until, rank.is_deferred);
                (lane, transfer.delegation.is_none(), rank)
            }),
        );
        queue.sort_unstable();
        let allowance_bytes = self.get_unscheduled_bytes();
        // A relay that keeps one upload waiting gets no further one.
        let (mut busy_parties, mut is_late) = (self.wire.link.late_parties, false);
        for (index, &(.., rank)) in queue.iter().enumerate() {
            let Some(transfer) = self.transfers.get_mut(&rank) else {
                continue;
            };
            let link = &self.wire.link;
            let failed_parties = PartySet::from_iter(self.failed_relays.keys().copied());
            let excluded = match (link.reachable_parties - failed_parties).is_empty() {
                true => busy_parties,
                false => busy_parties | failed_parties,
            };
            let delegate = transfer.delegation.as_ref().map(|entry| entry.party);
            let Some(party) = delegate.or_else(|| select_relay(link, transfer, excluded)) else {
                is_late = !link.late_parties.is_empty();
                continue;
            };
            if link.is_paused(now) {
                return true;
            }
            if !link.has_room(now, party, self.wire.in_flight_bytes) {
                match link.late_parties.contains(party) {
                    true => is_late = true,
                    false => return true,
                }
                continue;
            }
            // A relay whose own bank needs its link grants nothing, and gets only the first flight.
            let unscheduled_bytes = match link.is_slow() || link.is_fast() {
                true => allowance_bytes,
                false => FIRST_FLIGHT_BYTES,
            };
            if delegate.is_none() {
                transfer.delegate_upload(now, party, unscheduled_bytes);
            } else if link.is_slow()
                && let Some(stream) = transfer.upload_streams.get_mut(&party)
            {
                stream.raise_unscheduled_limit(unscheduled_bytes);
            }
            // The probes go first, so that the delay that they cause counts for the upload's ranges.
            if let Some(upload) = &transfer.upload {
                (self.wire).probe_link(now, &transfer.id, upload, PartySet::from_iter([party]));
            }
            let Some(stream) = transfer.upload_streams.get_mut(&party) else {
                continue;
            };
            while stream.is_sendable()
                && !self.wire.link.is_paused(now)
                && (self.wire.link).has_room(now, party, self.wire.in_flight_bytes)
            {
                let max_bytes = self.wire.link.compute_range_bytes(stream.sent_bytes);
                let range = TransferRange {
                    has_successors: index + 1 < queue.len(),
                    ..stream.take_range(now, &transfer.id, max_bytes)
                };
                self.wire.send_range(now, party, rank.serial_number, range);
            }
            // The answer to the first flight brings the grant for the rest.
            let is_waiting = stream.get_unsent_bytes() > 0
                && (stream.is_sendable() || stream.sent_bytes > stream.confirmed_bytes)
                && !self.wire.link.late_parties.contains(party);
            if stream.get_unsent_bytes() > 0 {
                busy_parties.insert(party);
            }
            update_leaving_flag(transfer, &mut self.wire);
            if is_waiting {
                return true;
            }
        }
        is_late
    }
}

/// Returns a relay that has a part of the upload and answers again, or else the nearest one outside `excluded`.
/// After a failure it has a medium distance, because near peers often share a slow region.
fn select_relay(link: &Link, transfer: &Outgoing, excluded: PartySet) -> Option<PartyId> {
    let answering = link.reachable_parties - link.late_parties;
    let streams = (transfer.upload_streams.iter()).filter(|(party, _)| answering.contains(**party));
    if let Some((&party, _)) = streams.max_by_key(|(_, stream)| stream.confirmed_bytes) {
        return Some(party);
    }
    let peers = link.peers.round_trip_times.iter().map(|entry| entry.0);
    let (suspects, others): (Vec<_>, Vec<_>) = (peers.filter(|&party| !excluded.contains(party)))
        .partition(|&party| link.peers.suspects.contains(party));
    let candidates = if others.is_empty() { suspects } else { others };
    let index = usize::from(transfer.failure_count > 0) * candidates.len() / 2;
    candidates.get(index).copied()
}
