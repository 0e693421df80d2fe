//! What a party does as a gateway or relay: it sends the copies of an upload, and reports on them.

use std::time::Duration;

use bytes::Bytes;
use quorate_api::refusal::Refusal;
use quorate_api::transfer::timeouts::{
    MAX_INTERVAL, REPORT_INTERVAL, SILENCE_TIMEOUT, STALL_TIMEOUT,
};
use quorate_api::transfer::{
    ForwardingStatus, Message, Output, PROBE_BYTES, Payloads, Peers, Purpose, Rank, Sender,
    StorageOutcome, TransferId, TransferRange, TransferStatus,
};
use quorate_types::delivery::{Delivery, RANGE_PRIORITY, SendTag, TrafficClass};
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use super::{FOREIGN_UPLOADS, Receiver, select_queue};
use crate::transfer::assembly::Assembly;
use crate::transfer::context::{Action, Context};
use crate::transfer::grants::MIN_GRANT_BYTES;
use crate::transfer::incoming::{Stage, Upstream};
use crate::transfer::limits::COPY_COUNT;

impl Receiver {
    /// Starts to send the `copies` of an upload: one for all parties, or one for each. A malformed upload has none.
    pub fn handle_copies(
        &mut self,
        context: &mut Context,
        id: &TransferId,
        copies: Option<Vec<Bytes>>,
    ) {
        let (now, quorum_size) = (context.now, self.get_quorum_size());
        let Some(rank) = self.find_rank(id) else {
            return;
        };
        let Some(incoming) = self.get_incoming(rank, Purpose::Forward) else {
            return;
        };
        let Stage::Processing(upload) = &incoming.stage else {
            return;
        };
        let Some(copies) = copies else {
            let refusal = Refusal::InvalidRequest("the upload is malformed".to_owned());
            self.refuse_upload(context, rank, Err(self.sign_refusal(id, refusal)));
            return self.flush_outputs(context);
        };
        let (upload, is_prompt) = (upload.clone(), !incoming.has_successors);
        incoming.stage = Stage::Forwarding;
        // A party that has passed on an upload stores its own copy.
        let senders = (incoming.upstreams.keys()).filter_map(|upstream| match upstream {
            Upstream::Peer(party) => Some(*party),
            Upstream::Client(..) => None,
        });
        let senders = PartySet::from_iter(senders);
        // A copy for all parties is the upload itself, and only the own bank's upload is kept beside its copies.
        let copy_bytes: usize = copies.iter().map(Bytes::len).sum();
        let keeps_upload = copies.len() > 1 && !rank.is_foreign;
        let buffered_bytes = (copy_bytes + usize::from(keeps_upload) * upload.len()) as u64;
        let held_bytes = (buffered_bytes / COPY_COUNT).max(upload.len() as u64);
        (self.queues[select_queue(rank, Purpose::Forward)]).set_held_bytes(
            rank,
            held_bytes,
            buffered_bytes,
        );
        let payloads = Payloads::Copies(copies, (!rank.is_foreign).then_some(upload));
        let receivers = self.roster.get_parties() - senders;
        let quorum = (receivers, quorum_size.saturating_sub(senders.len()));
        let is_prompt = is_prompt && !self.sender.has_backlog();
        (self.sender).add_transfer(now, (id.clone(), rank), payloads, quorum, is_prompt);
        for (&party, outcome) in &self.transfers[&rank].outcomes {
            if outcome.is_ok() {
                self.sender.record_outcome(now, party, id, outcome);
            }
        }
        self.flush_outputs(context);
    }

    /// Ends the upload `rank` with this party's `refusal`.
    pub(super) fn refuse_upload(
        &mut self,
        context: &mut Context,
        rank: Rank,
        refusal: StorageOutcome,
    ) {
        if let Some(transfer) = self.transfers.get_mut(&rank) {
            self.sender.remove_transfer(&transfer.id);
            (transfer.outcomes.entry(self.party)).or_insert(refusal.clone());
            transfer.unreported_outcomes.push((self.party, refusal));
            self.end_upload(rank);
            self.report_upload(context, rank);
        }
    }

    fn end_upload(&mut self, rank: Rank) {
        self.queues[select_queue(rank, Purpose::Forward)].remove_entry(rank);
        if let Some(upload) = self.get_incoming(rank, Purpose::Forward) {
            upload.stage = Stage::Ended;
        }
    }

    /// Records `outcomes`. The upload's senders get a refusal and the first receipt at once, and the other receipts together.
    pub(super) fn record_outcomes(
        &mut self,
        context: &mut Context,
        rank: Rank,
        outcomes: &[(PartyId, StorageOutcome)],
    ) {
        let Some(transfer) = self.transfers.get_mut(&rank) else {
            return;
        };
        let mut is_urgent = false;
        for (party, outcome) in outcomes {
            let known = transfer.outcomes.get(party);
            if known.is_some_and(|known| known.is_ok() || known == outcome) {
                continue;
            }
            is_urgent |= outcome.is_err() || transfer.count_receipts() == 0;
            transfer.outcomes.insert(*party, outcome.clone());
            if let Some(upload) = &transfer.upload {
                transfer.unreported_outcomes.push((*party, outcome.clone()));
                // A relay's sender may lack its own receipt, which the relay has counted.
                is_urgent |= upload.is_ended() && !upload.upstreams.keys().all(Upstream::is_client);
            }
        }
        if is_urgent {
            self.report_upload(context, rank);
        }
    }

    /// Sends the status of the upload `rank` to its senders.
    pub(super) fn report_upload(&mut self, context: &mut Context, rank: Rank) {
        let Some(transfer) = self.transfers.get_mut(&rank) else {
            return;
        };
        let Some(upload) = &mut transfer.upload else {
            return;
        };
        // The sweeps are further apart than their interval.
        upload.report_at = context.now + (upload.report_interval - REPORT_INTERVAL);
        if upload.upstreams.keys().any(Upstream::is_client) && !upload.is_ended() {
            transfer.contacted_at = context.now;
        }
        let id = transfer.id.clone();
        let status = TransferStatus {
            outcomes: std::mem::take(&mut transfer.unreported_outcomes),
            ..self.build_status(context, rank, Purpose::Forward)
        };
        for upstream in self.list_upstreams(rank, Purpose::Forward) {
            self.send_status(context, upstream, &id, status.clone());
        }
    }

    pub(super) fn build_report(&self, context: &Context, rank: Rank) -> ForwardingStatus {
        let reachable_count = (context.responsive_peers | context.peer_view.recent_peers).len() + 1;
        let mut report = ForwardingStatus {
            can_forward: reachable_count >= self.get_quorum_size() && !self.lacks_cpu_time(context),
            sender_count: self.queues[FOREIGN_UPLOADS].count_sources() as u32,
            ..ForwardingStatus::default()
        };
        let transfer = self.transfers.get(&rank);
        if rank.is_foreign || transfer.is_none() {
            report.can_forward &= !self.is_slower_than_peers(context);
        }
        let Some((id, upload)) =
            transfer.and_then(|entry| Some((&entry.id, entry.upload.as_ref()?)))
        else {
            return report;
        };
        let queue = &self.queues[select_queue(rank, Purpose::Forward)];
        (report.is_ended, report.report_interval) = (upload.is_ended(), upload.report_interval);
        report.is_leaving = match upload.stage {
            Stage::Forwarding => self.sender.is_leaving(id),
            Stage::Ended => false,
            _ => {
                rank.is_foreign
                    && queue.get_granted_bytes(rank) == upload.size_bytes
                    && upload.size_bytes - upload.get_received_bytes() <= MIN_GRANT_BYTES
                    && !self.sender.has_backlog()
            }
        };
        let fraction = self.sender.get_progress(id).unwrap_or(0.0);
        report.forwarded_bytes = (fraction * upload.size_bytes as f64) as u64;
        // An upload that has left waits for no other, so their progress must not keep its sender here.
        if !report.is_leaving && !report.is_ended {
            report.activity_bytes = self.received_bytes + self.sender.get_confirmed_bytes();
        }
        report
    }

    /// Returns whether this party lags because of its host and not its link, and a quorum does not. Its own bank
    /// then gains from any other gateway, which costs the host one copy in place of n and their answers.
    fn lacks_cpu_time(&self, context: &Context) -> bool {
        let view = &context.peer_view;
        self.host_load.is_loop_busy()
            && view.queueing_delay >= SILENCE_TIMEOUT
            && (context.peers - view.self_suspects).len() >= self.get_quorum_size()
    }

    /// Returns whether uploads of other banks would wait for this party's slow link, and a quorum has faster ones.
    fn is_slower_than_peers(&self, context: &Context) -> bool {
        let quorum_size = self.get_quorum_size();
        let ledger = &self.queues[FOREIGN_UPLOADS].ledger;
        let queued_bytes =
            (ledger.get_reserved_bytes() + ledger.get_slow_bytes()) * quorum_size as u64;
        let is_slow = self.is_link_saturated(context.now)
            || (self.sender.is_link_slow()
                && queued_bytes > self.sender.compute_capacity(STALL_TIMEOUT));
        is_slow
            && self.sender.get_slow_parties().len() + quorum_size < self.roster.get_parties().len()
    }

    /// Sends the ranges and the grants that are due. This party gets its own copy like any other.
    pub(super) fn flush_outputs(&mut self, context: &mut Context) {
        loop {
            while let Some((id, status)) = self.local_statuses.pop_front() {
                (self.sender).handle_status(context.now, self.party, &id, &status);
            }
            let mut has_local_range = false;
            for output in self.sender.poll_outputs(context.now) {
                match output {
                    Output::Send(party, range) if party == self.party => {
                        has_local_range = true;
                        self.apply_range(context, Upstream::Peer(party), range, None);
                    }
                    Output::Send(party, range) => send_range(context, party, range),
                    Output::Cancel(party, id) => context.outbox.push_action(Action::CancelSends {
                        receivers: PartySet::from_iter([party]),
                        group: get_send_group(&id),
                        sequences: 0..1,
                    }),
                    Output::Changed(id) => {
                        if let Some(rank) = self.find_rank(&id) {
                            if !self.sender.is_undecided(&id) {
                                self.end_upload(rank);
                            }
                            self.report_upload(context, rank);
                        }
                    }
                }
            }
            self.update_limits(context);
            self.issue_grants(context, None);
            if !has_local_range && self.local_statuses.is_empty() {
                return;
            }
        }
    }
}

/// The reports are rarer further back in the queue. So waiting adds little load, and a frozen gateway's clients leave one by one.
pub(super) fn compute_report_interval(position: usize) -> Duration {
    (REPORT_INTERVAL.saturating_mul(1 + position as u32)).min(MAX_INTERVAL)
}

/// Measures an unknown uplink while an upload arrives, because its sender cannot, and would lose a whole upload to a slow one.
pub(super) fn probe_uplink(
    sender: &mut Sender,
    roster: &Roster,
    now: Timestamp,
    id: &TransferId,
    assembly: &Assembly,
) {
    let prefix = assembly.get_prefix();
    if 3 * prefix.len() >= 2 * PROBE_BYTES && sender.needs_probe() {
        let data = Bytes::copy_from_slice(&prefix[..prefix.len().min(PROBE_BYTES)]);
        sender.probe_link(
            now,
            id,
            &data,
            PartySet::from_iter(roster.get_bank_party(id.bank)),
        );
    }
}

/// Returns the responsive peers, nearest first, and then those that have responded recently.
pub(super) fn list_peers(context: &Context) -> Peers {
    let view = &context.peer_view;
    let peers = (context.responsive_peers | view.recent_peers).iter();
    let mut round_trip_times =
        Vec::from_iter(peers.map(|peer| (peer, view.get_round_trip_time(peer))));
    // Among equally near peers each party prefers its successors, which spreads the load.
    round_trip_times.sort_by_key(|&(peer, time)| {
        let is_silent = !context.responsive_peers.contains(peer);
        (is_silent, time.as_millis() / 5, peer < context.party, peer)
    });
    let is_estimated =
        |peer: &PartyId| (view.round_trip_times.get(peer.to_index())).is_none_or(Option::is_none);
    Peers {
        round_trip_times,
        estimated_parties: context.peers.iter().filter(is_estimated).collect(),
        suspects: view.self_suspects | (context.peers - context.responsive_peers),
        queueing_delay: view.queueing_delay,
        is_congested: view.is_link_congested,
    }
}

/// The prefix itself tags the header when a peer fetches it as a blob.
fn get_send_group(id: &TransferId) -> u64 {
    !id.header.to_prefix() ^ (u64::from(id.attempt) << 32)
}

/// An announcement overtakes the data of other transfers, and passes a reserved link.
fn send_range(context: &mut Context, party: PartyId, range: TransferRange) {
    let delivery = match range.get_end() {
        0 => Delivery::Control,
        _ => Delivery::Bulk {
            class: TrafficClass::CatchUp,
            priority: RANGE_PRIORITY,
            tag: Some(SendTag {
                group: get_send_group(&range.id),
                sequence: u64::from(range.purpose == Purpose::Measure),
            }),
        },
    };
    let parties = PartySet::from_iter([party]);
    (context.outbox).send_message(parties, Message::Range(Box::new(range)), delivery);
}
