//! Sends bundles in the order of their ranks, within the receivers' grants and the window of its own link.

mod copies;
mod relays;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use self::copies::Backlog;
use super::link::{Link, PROBE_BYTES, Peers};
use super::message::{Purpose, StorageOutcome, TransferId, TransferRange, TransferStatus};
use super::outgoing::{Outgoing, Payloads};
use super::rank::Rank;
use super::timeouts::{
    EVIDENCE_LIFETIME, QUERY_INTERVAL, RELAY_QUEUE_DELAY, REPORT_INTERVAL, TURN_TIMEOUT,
};

/// Probes belong to no transfer's queue.
const PROBE_SERIAL_NUMBER: u64 = u64::MAX;
/// A client's upload has about this many ranges, whose arrival shows a slow link's progress.
const UPLOAD_RANGE_COUNT: u64 = 64;
const MIN_UPLOAD_RANGE_BYTES: u64 = 16 << 10;
const MAX_UPLOAD_RANGE_BYTES: u64 = 64 << 10;

/// What the owner of a [`Sender`] has to do.
#[derive(Debug)]
pub enum Output {
    /// Queues the range for the party. Those that end after offset 0 must share a FIFO queue.
    Send(PartyId, TransferRange),
    /// Drops the queued ranges of the transfer for the party.
    Cancel(PartyId, TransferId),
    /// The transfer has started to leave, or its outcomes have decided it.
    Changed(TransferId),
}

/// The link, and the ranges that are put on it.
#[derive(Default)]
struct Wire {
    link: Link,
    /// The party whose ranges do not cross the link.
    local_party: Option<PartyId>,
    range_count: u64,
    /// The bytes that occupy the window, during a poll.
    in_flight_bytes: u64,
    probed_at: Option<Timestamp>,
    outputs: Vec<Output>,
}

impl Wire {
    fn send_range(
        &mut self,
        now: Timestamp,
        party: PartyId,
        serial_number: u64,
        mut range: TransferRange,
    ) {
        self.range_count += 1;
        range.sequence = self.range_count;
        if Some(party) != self.local_party && range.get_end() > 0 {
            let sizes = (range.data.len() as u64, self.in_flight_bytes);
            (self.link).record_range(now, party, (range.sequence, serial_number), sizes);
            self.in_flight_bytes += sizes.0;
        }
        self.outputs.push(Output::Send(party, range));
    }

    fn cancel_ranges(&mut self, party: PartyId, rank: Rank, id: &TransferId) {
        if self.link.remove_ranges(party, rank.serial_number) {
            self.outputs.push(Output::Cancel(party, id.clone()));
        }
    }

    /// Cancels the ranges for `party`, and tells it that no further ones follow.
    fn withdraw_transfer(&mut self, party: PartyId, rank: Rank, id: &TransferId) {
        self.cancel_ranges(party, rank, id);
        let range = TransferRange {
            purpose: Purpose::Withdraw,
            ..TransferRange::new_query(id.clone(), 0)
        };
        self.outputs.push(Output::Send(party, range));
    }

    fn needs_probe(&self) -> bool {
        !self.link.is_measured() && self.probed_at.is_none()
    }

    /// Near peers often share a slow region, so the probes go to two at other distances.
    fn probe_link(&mut self, now: Timestamp, id: &TransferId, data: &Bytes, excluded: PartySet) {
        if !self.needs_probe() {
            return;
        }
        self.probed_at = Some(now);
        let peers = self.link.peers.round_trip_times.iter();
        let peers = Vec::from_iter((peers.map(|entry| entry.0)).filter(|&p| !excluded.contains(p)));
        let parties = [1, 2].map(|thirds| peers.get(peers.len() * thirds / 3).copied());
        for party in PartySet::from_iter(parties.into_iter().flatten()).iter() {
            let range = TransferRange {
                purpose: Purpose::Measure,
                data: data.slice(..data.len().min(PROBE_BYTES)),
                ..TransferRange::new_query(id.clone(), data.len() as u64)
            };
            self.send_range(now, party, PROBE_SERIAL_NUMBER, range);
        }
    }

    /// Returns the parties that can get ranges.
    fn get_receivers(&self) -> PartySet {
        self.link.reachable_parties | PartySet::from_iter(self.local_party)
    }
}

/// The outgoing transfers of a client or party.
#[derive(Default)]
pub struct Sender {
    wire: Wire,
    transfers: BTreeMap<Rank, Outgoing>,
    ranks: BTreeMap<TransferId, Rank>,
    backlog: Backlog,
    /// The relays that have failed, with the time, and whether they have declared themselves unfit.
    failed_relays: BTreeMap<PartyId, (Timestamp, bool)>,
    /// The parties whose last status had [`TransferStatus::is_uplink_slow`].
    slow_parties: PartySet,
    lingering_limit_bytes: u64,
    confirmed_bytes: u64,
    /// The first and the last time of the latest period in which the own bank's bytes waited for the window.
    own_wait: Option<(Timestamp, Timestamp)>,
    /// Whether the copies were last sent in the order for a slow link.
    was_slow: bool,
}

impl Sender {
    /// Creates a sender without transfers. Ranges for `local_party` take none of its link.
    pub fn new(local_party: Option<PartyId>) -> Self {
        let mut sender = Self::default();
        (sender.wire.local_party, sender.lingering_limit_bytes) = (local_party, u64::MAX);
        sender
    }

    /// Queues a bundle until `quorum.1` of the parties `quorum.0` store it. Unless it `is_prompt`, its copies wait for grants.
    pub fn add_transfer(
        &mut self,
        now: Timestamp,
        (id, rank): (TransferId, Rank),
        payloads: Payloads,
        quorum: (PartySet, usize),
        is_prompt: bool,
    ) {
        self.remove_transfer(&id);
        self.ranks.insert(id.clone(), rank);
        let mut transfer = Outgoing::new(now, id, payloads, quorum, is_prompt);
        transfer.is_direct = transfer.upload.is_none();
        self.transfers.insert(rank, transfer);
        self.backlog.needs_announcements = true;
    }

    /// Ends a transfer, and withdraws it from the receivers that still work on it.
    pub fn remove_transfer(&mut self, id: &TransferId) {
        let Some(rank) = self.ranks.remove(id) else {
            return;
        };
        self.close_streams(rank, self.transfers[&rank].opened_parties);
        if let Some(transfer) = self.transfers.remove(&rank) {
            for (&party, stream) in &transfer.upload_streams {
                // A relay with the whole upload still serves the parties that the quorum did not need.
                match transfer.missing_count == 0 && stream.is_confirmed() {
                    true => self.wire.cancel_ranges(party, rank, id),
                    false => self.wire.withdraw_transfer(party, rank, id),
                }
            }
        }
    }

    /// Limits the memory of the saved bundles whose spare copies are still being sent.
    pub fn set_lingering_limit(&mut self, limit_bytes: u64) {
        self.lingering_limit_bytes = limit_bytes;
    }

    fn get_transfer(&self, id: &TransferId) -> Option<&Outgoing> {
        self.transfers.get(self.ranks.get(id)?)
    }

    /// Returns whether there is neither a transfer nor an output.
    pub fn is_idle(&self) -> bool {
        self.transfers.is_empty() && self.wire.outputs.is_empty()
    }

    /// Returns the fraction of the transfer that has crossed the sender's link, unless it has been removed.
    pub fn get_progress(&self, id: &TransferId) -> Option<f64> {
        self.get_transfer(id).map(Outgoing::get_progress)
    }

    /// Returns whether the outcomes have yet to decide the transfer.
    pub fn is_undecided(&self, id: &TransferId) -> bool {
        (self.get_transfer(id)).is_some_and(|transfer| transfer.ended_at.is_none())
    }

    /// Returns whether all bytes that the quorum needs have been sent, and no relay keeps them waiting.
    pub fn is_leaving(&self, id: &TransferId) -> bool {
        (self.get_transfer(id)).is_some_and(|transfer| transfer.is_leaving)
    }

    /// Returns whether a further transfer would wait for earlier ones.
    pub fn has_backlog(&self) -> bool {
        (self.transfers.values()).any(|transfer| !transfer.is_leaving && transfer.missing_count > 0)
    }

    /// Returns the bytes that receivers have confirmed since the sender was created.
    pub fn get_confirmed_bytes(&self) -> u64 {
        self.confirmed_bytes
    }

    /// Returns the bytes that the link has been shown to carry in `duration`.
    pub fn compute_capacity(&self, duration: Duration) -> u64 {
        self.wire.link.compute_capacity(duration)
    }

    /// Returns whether the link has been measured as slow.
    pub fn is_link_slow(&self) -> bool {
        self.wire.link.is_slow()
    }

    /// Returns the reachable peers that report a slow link or host.
    pub fn get_slow_parties(&self) -> PartySet {
        (self.slow_parties | self.wire.link.peers.suspects) & self.wire.link.reachable_parties
    }

    /// Returns whether the own bank's bundles fill a slow link.
    pub fn is_link_saturated(&self, now: Timestamp) -> bool {
        let link = &self.wire.link;
        link.is_probably_slow()
            && self.own_wait.is_some_and(|(started_at, ended_at)| {
                ended_at - started_at >= 2 * RELAY_QUEUE_DELAY
                    && now - ended_at.max(link.resumed_at) < QUERY_INTERVAL
            })
    }

    /// Returns whether the own bank's bundles fill a link that is not known to be fast.
    pub fn is_link_needed(&self, now: Timestamp) -> bool {
        let is_waiting = (self.own_wait).is_some_and(|(_, time)| now - time < REPORT_INTERVAL);
        (is_waiting && !self.wire.link.is_proven_fast()) || self.is_link_saturated(now)
    }

    /// Returns when a sample last showed a fast link.
    pub fn get_fast_sample_time(&self) -> Timestamp {
        self.wire.link.fast_sample_at
    }

    /// Returns whether [`Self::probe_link`] would send anything.
    pub fn needs_probe(&self) -> bool {
        self.wire.needs_probe()
    }

    /// Measures an unmeasured link with the start of `data`, at two peers outside `excluded`.
    pub fn probe_link(
        &mut self,
        now: Timestamp,
        id: &TransferId,
        data: &Bytes,
        excluded: PartySet,
    ) {
        self.wire.probe_link(now, id, data, excluded);
    }

    /// Applies a status from `party`.
    pub fn handle_status(
        &mut self,
        now: Timestamp,
        party: PartyId,
        id: &TransferId,
        status: &TransferStatus,
    ) {
        self.wire.link.observe_time(now);
        let is_needed = status.purpose == Purpose::Measure || self.is_undecided(id);
        (self.wire.link).record_answer(now, party, status, is_needed);
        self.slow_parties = self.slow_parties.without_party(party);
        if status.is_uplink_slow {
            self.slow_parties.insert(party);
        }
        let Some(&rank) = self.ranks.get(id) else {
            return;
        };
        match status.purpose {
            Purpose::Store => self.apply_copy_status(now, party, rank, status),
            Purpose::Forward => self.apply_upload_status(now, party, rank, status),
            Purpose::Measure | Purpose::Withdraw => {}
        }
        for (party, outcome) in &status.outcomes {
            self.record_outcome(now, *party, id, outcome);
        }
    }

    /// Counts the outcome of `party`, which then needs no further range.
    pub fn record_outcome(
        &mut self,
        now: Timestamp,
        party: PartyId,
        id: &TransferId,
        outcome: &StorageOutcome,
    ) {
        let Some(&rank) = self.ranks.get(id) else {
            return;
        };
        let Some(transfer) = self.transfers.get_mut(&rank) else {
            return;
        };
        if !transfer.record_outcome(party, outcome) {
            return;
        }
        if let Some(delegation) = &mut transfer.delegation {
            delegation.progressed_at = now;
        }
        let possible_count = (transfer.pending_parties & self.wire.get_receivers()).len();
        let is_decided = transfer.missing_count == 0
            || (transfer.has_refusal
                && possible_count < transfer.missing_count
                && !transfer.copies.is_empty());
        if is_decided && transfer.ended_at.is_none() {
            transfer.ended_at = Some(now);
            self.wire.outputs.push(Output::Changed(id.clone()));
        }
        self.close_streams(rank, PartySet::from_iter([party]));
    }

    /// Asks `party` what it has, because messages in either direction may have been lost.
    pub fn handle_reconnection(&mut self, party: PartyId) {
        for transfer in self.transfers.values_mut() {
            for streams in [&mut transfer.copy_streams, &mut transfer.upload_streams] {
                if let Some(stream) = streams.get_mut(&party) {
                    stream.query_at = Timestamp::default();
                }
            }
        }
    }

    /// Runs the timers with the current `peers`. [`Self::poll_outputs`] follows.
    pub fn handle_tick(&mut self, now: Timestamp, peers: Peers) {
        self.wire.link.observe_time(now);
        if (self
            .wire
            .probed_at
            .take_if(|time| now - *time > TURN_TIMEOUT))
        .is_some()
        {
            for party in self.wire.link.late_parties.iter() {
                self.wire.link.remove_ranges(party, PROBE_SERIAL_NUMBER);
            }
        }
        let late_parties = self.wire.link.late_parties;
        let is_idle = self
            .transfers
            .values()
            .all(|transfer| transfer.ended_at.is_some());
        if self.wire.link.handle_tick(now, peers, is_idle) {
            self.failed_relays.clear();
            self.select_routes(true);
        }
        for party in (self.wire.link.late_parties - late_parties).iter() {
            self.handle_reconnection(party);
        }
        (self.failed_relays).retain(|_, (time, _)| now - *time < EVIDENCE_LIFETIME);
        self.remove_lingering_transfers(now);
        self.backlog.needs_announcements = true;
        self.check_relays(now);
        self.wire.in_flight_bytes = self.wire.link.sum_in_flight_bytes();
        for (rank, transfer) in &mut self.transfers {
            // A spare copy is not worth a further message on a slow link.
            let receivers = match transfer.ended_at {
                Some(_) => self.wire.get_receivers() - self.wire.link.peers.suspects,
                None => self.wire.get_receivers(),
            };
            let delegate = transfer.delegation.as_ref().map(|entry| entry.party);
            let uploads =
                (transfer.upload_streams.iter_mut()).filter(|(party, _)| Some(**party) == delegate);
            for (&party, stream) in transfer.copy_streams.iter_mut().chain(uploads) {
                if now >= stream.query_at && receivers.contains(party) {
                    let query = stream.take_range(now, &transfer.id, 0);
                    self.wire.send_range(now, party, rank.serial_number, query);
                }
            }
        }
    }

    /// A decided transfer continues while a spare copy grows or its party may return, and there is memory.
    fn remove_lingering_transfers(&mut self, now: Timestamp) {
        let (mut lingering_bytes, mut ids) = (0, Vec::new());
        for transfer in self.transfers.values().rev() {
            let Some(ended_at) = transfer.ended_at else {
                continue;
            };
            let streams = transfer.copy_streams.values();
            let changed_at = streams.fold(ended_at, |time, stream| time.max(stream.changed_at));
            let lifetime = match (transfer.pending_parties & self.wire.get_receivers()).is_empty() {
                true => TURN_TIMEOUT,
                false => EVIDENCE_LIFETIME,
            };
            if !transfer.is_direct
                || transfer.pending_parties.is_empty()
                || now - changed_at > lifetime
                || lingering_bytes > self.lingering_limit_bytes
            {
                ids.push(transfer.id.clone());
            } else {
                lingering_bytes += transfer.get_total_bytes();
            }
        }
        ids.iter().for_each(|id| self.remove_transfer(id));
    }

    /// Returns what to send. The own bank's bundles go first, and on a slow link their spare copies go last.
    pub fn poll_outputs(&mut self, now: Timestamp) -> Vec<Output> {
        if !self.transfers.is_empty() {
            self.wire.link.observe_time(now);
            self.wire.in_flight_bytes = self.wire.link.sum_in_flight_bytes();
            self.send_to_gateways(now);
            self.select_routes(false);
            self.open_copy_streams(now);
            let is_own_waiting = self.send_to_relays(now) | self.send_own_copies(now);
            if is_own_waiting {
                let period = (self.own_wait).filter(|&(_, time)| {
                    now - time.max(self.wire.link.resumed_at) < QUERY_INTERVAL
                });
                self.own_wait = Some((period.map_or(now, |(time, _)| time), now));
            }
            self.send_other_copies(now, is_own_waiting);
        }
        std::mem::take(&mut self.wire.outputs)
    }

    /// A gateway's grants alone pace a client, since only the gateway sees all processes of its bank.
    fn send_to_gateways(&mut self, now: Timestamp) {
        let transfers = self
            .transfers
            .range_mut(..Rank::FIRST_FOREIGN)
            .map(|entry| entry.1);
        for transfer in transfers.filter(|transfer| transfer.copies.is_empty()) {
            for (&party, stream) in &mut transfer.upload_streams {
                let max_bytes = (stream.get_size_bytes() / UPLOAD_RANGE_COUNT)
                    .clamp(MIN_UPLOAD_RANGE_BYTES, MAX_UPLOAD_RANGE_BYTES);
                while stream.is_sendable() {
                    self.wire.range_count += 1;
                    let range = TransferRange {
                        sequence: self.wire.range_count,
                        ..stream.take_range(now, &transfer.id, max_bytes)
                    };
                    self.wire.outputs.push(Output::Send(party, range));
                }
            }
            update_leaving_flag(transfer, &mut self.wire);
        }
    }
}

fn update_leaving_flag(transfer: &mut Outgoing, wire: &mut Wire) {
    if !transfer.is_leaving && transfer.has_sent_enough() {
        transfer.is_leaving = true;
        wire.outputs.push(Output::Changed(transfer.id.clone()));
    }
}
