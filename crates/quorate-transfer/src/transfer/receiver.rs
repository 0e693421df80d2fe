//! A party's side of the transfers: it admits, assembles and forwards bundles, and reports on them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::limits::MAX_TRANSFER_BYTES;
use quorate_api::refusal::Refusal;
use quorate_api::request::{Response, ResponseBody};
use quorate_api::statement::{BundleRefused, sign_statement};
use quorate_api::transfer::{
    BundleData, Message, Output, PROBE_PADDING, ROUTE_LIFETIME, RateSample, Sender, SignedRefusal,
    StorageOutcome, Strategy, TransferId, TransferRange, TransferStatus,
};
use quorate_types::delivery::{Delivery, RANGE_PRIORITY, SendTag, TrafficClass};
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{BankId, ClientId, PartyId, PartySet};
use quorate_types::roster::LiveRoster;
use quorate_types::time::Timestamp;

use super::admission::{BankTransfers, COPY_COUNT, TransferLimits};
use super::assembly::Assembly;
use super::incoming::Incoming;
use super::pool::Pool;
use super::uplink_sample::{UplinkSample, is_sample};
use crate::transfer::context::{Action, Context};

/// The period of the timers, and of the statuses that waiting clients get.
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
const MAX_TRANSFER_COUNT_PER_BANK: usize = 2048;
/// A bank's clients are admitted while they have less to send than this, or than in the last second.
const MIN_ALLOWANCE_BYTES: u64 = 512 << 10;

/// The sender of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Upstream {
    /// A client of the bank, with its request ID.
    Client(ClientId, u64),
    /// A party that forwards the bundle.
    Peer(PartyId),
}

impl Upstream {
    pub(super) fn is_client(&self) -> bool {
        matches!(self, Self::Client(..))
    }
}

/// The bundles that are arriving at a party or passing through it.
pub struct Receiver {
    party: PartyId,
    /// The bank that runs this party.
    own_bank: Option<BankId>,
    roster: LiveRoster,
    identity: Arc<Identity>,
    quorum_size: usize,
    banks: Vec<BankTransfers>,
    limits: TransferLimits,
    pool: Pool,
    /// The banks that wait for the pool, in the order of their arrival.
    pool_queue: VecDeque<BankId>,
    /// Carries the bundles of this party's bank, whose clients share its link.
    own_sender: Sender,
    /// Carries the bundles of banks that chose this party for its fast link.
    foreign_sender: Sender,
    /// Until this time, `foreign_sender` yields the link to `own_sender`, because it has saturated it.
    yields_until: Timestamp,
    uplink_sample: UplinkSample,
    /// The latest probe of each peer, and its latest sample.
    probes: BTreeMap<(PartyId, bool), Assembly>,
    /// The peers, nearest first.
    peer_order: Vec<PartyId>,
    complete_bundles: VecDeque<(TransferId, Bytes)>,
    next_sweep_at: Timestamp,
    next_closing_check_at: Timestamp,
    uploaded_bytes: u64,
}

impl Receiver {
    /// Creates the receiver of `party`, which forwards its own bank's bundles with `strategy`.
    pub fn new(
        party: PartyId,
        roster: LiveRoster,
        identity: Arc<Identity>,
        strategy: Strategy,
    ) -> Self {
        let parties = roster.get_parties();
        Self {
            party,
            own_bank: roster.get_party_bank(party),
            quorum_size: roster.get_parameters().get_quorum_size(),
            banks: (0..roster.get_bank_count())
                .map(|_| BankTransfers::default())
                .collect(),
            identity,
            limits: TransferLimits::default(),
            pool: Pool::default(),
            pool_queue: VecDeque::new(),
            own_sender: Sender::new(strategy),
            foreign_sender: Sender::new(Strategy::Direct),
            yields_until: Timestamp::default(),
            uplink_sample: UplinkSample::default(),
            probes: BTreeMap::new(),
            peer_order: parties.without_party(party).iter().collect(),
            complete_bundles: VecDeque::new(),
            next_sweep_at: Timestamp::default(),
            next_closing_check_at: Timestamp::default(),
            uploaded_bytes: 0,
            roster,
        }
    }

    /// Returns whether the bank's uploads fill a slow link, which other traffic should leave to them.
    pub fn is_link_saturated(&self, now: Timestamp) -> bool {
        self.own_sender.is_link_saturated(now)
    }

    /// Returns when an upload of the bank last showed a fast link.
    pub fn get_fast_sample_time(&self) -> Timestamp {
        self.own_sender.get_fast_sample_time()
    }

    /// Returns the size of the ranges that have come straight over another bank's link.
    pub fn get_uploaded_bytes(&self) -> u64 {
        self.uploaded_bytes
    }

    /// Returns the memory of the bundles in transit, each with its unpacked copy.
    pub fn get_buffered_bytes(&self) -> u64 {
        let transfers = self.banks.iter().flat_map(|bank| bank.transfers.values());
        COPY_COUNT * transfers.map(Incoming::get_buffered_bytes).sum::<u64>()
    }

    /// Applies `limits` to all later ranges.
    pub fn set_limits(&mut self, limits: TransferLimits) {
        self.limits = limits;
        for sender in [&mut self.own_sender, &mut self.foreign_sender] {
            sender.set_lingering_limit(limits.get_lingering_bytes(self.roster.get_parties().len()));
        }
    }

    /// Returns whether a range has arrived in the last seconds.
    pub fn is_receiving(&self) -> bool {
        self.banks.iter().any(|bank| bank.recent_bytes > 0)
    }

    /// Takes an encoded [`BundleData`] to verify and store. Answer with [`Self::handle_outcome`].
    pub fn poll_bundle(&mut self) -> Option<(TransferId, Bytes)> {
        self.complete_bundles.pop_front()
    }

    /// Applies this party's outcome. Without one, the bundle is offered again shortly.
    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        id: &TransferId,
        outcome: Option<Result<Signature, Refusal>>,
    ) {
        let outcome = outcome.map(|outcome| outcome.map_err(|cause| self.sign_refusal(id, cause)));
        match (outcome, self.get_transfer(id)) {
            (Some(outcome), transfer) => {
                if let Some(transfer) = transfer {
                    transfer.finish_verification();
                }
                let party = self.party;
                self.get_sender(id)
                    .record_outcome(context.now, party, id, &outcome);
                self.send_receipt_to_bank(context, id, &outcome);
                self.publish_outcomes(context, id, vec![(party, outcome)]);
                self.advance_transfer(context, id);
                self.admit_queued_transfers(context, id.bank);
            }
            (None, Some(transfer)) => transfer.postpone_verification(),
            (None, None) => {}
        }
    }

    fn sign_refusal(&self, id: &TransferId, refusal: Refusal) -> SignedRefusal {
        let signature = sign_statement(
            &self.roster,
            &self.identity,
            &BundleRefused {
                id,
                refusal: &refusal,
            },
        );
        SignedRefusal { refusal, signature }
    }

    /// Stops receiving and forwarding the bundles for which `is_closed` holds, and tells their senders.
    pub fn refuse_closed_transfers(
        &mut self,
        context: &mut Context,
        is_closed: impl Fn(&TransferId) -> bool,
    ) {
        if context.now < self.next_closing_check_at {
            return;
        }
        self.next_closing_check_at = context.now + SWEEP_INTERVAL;
        let transfers = self.banks.iter_mut().flat_map(|bank| &mut bank.transfers);
        let mut ids = Vec::new();
        for (id, transfer) in transfers.filter(|(id, entry)| entry.is_pending() && is_closed(id)) {
            transfer.discard_payload();
            ids.push(id.clone());
        }
        for id in ids {
            self.get_sender(&id).remove_transfer(&id);
            let refusal = Err(self.sign_refusal(&id, Refusal::JobClosed(id.job.clone())));
            self.publish_outcomes(context, &id, vec![(self.party, refusal)]);
        }
    }

    /// Applies a range. The caller has checked that a client belongs to the transfer's bank.
    pub fn handle_range(
        &mut self,
        context: &mut Context,
        upstream: Upstream,
        mut range: TransferRange,
    ) -> Result<(), Refusal> {
        let (now, id) = (context.now, &range.id.clone());
        if range.size_bytes > MAX_TRANSFER_BYTES || range.get_end() > range.size_bytes {
            return Err(Refusal::InvalidRequest(format!(
                "a range ends at byte {} of an upload of {} bytes; the limit is {MAX_TRANSFER_BYTES} bytes",
                range.get_end(),
                range.size_bytes
            )));
        }
        if id.is_probe() {
            self.handle_probe(context, upstream, range);
            return Ok(());
        }
        let is_from_other_bank = Some(id.bank) != self.own_bank
            && (upstream.is_client() || self.get_bank_upstream(id).as_ref() == Some(&upstream));
        if is_from_other_bank {
            self.uploaded_bytes += range.data.len() as u64;
        }
        range.targets = range.targets & context.peers;
        let transfer = self.open_transfer(now, &range).ok_or(Refusal::NotBank)?;
        transfer.record_request(now, upstream, &range);
        let is_dropped = transfer.needs_admission(now)
            && !range.data.is_empty()
            && !self.admit_transfer(context, id);
        let bank = &mut self.banks[id.bank.to_index()];
        let Some(transfer) = bank.transfers.get_mut(id) else {
            return Ok(());
        };
        let (previous_bytes, is_query) = (transfer.get_received_bytes(), range.data.is_empty());
        if is_dropped {
            transfer.queue_transfer(now);
        }
        let is_misaligned = is_dropped
            || range.get_end() < previous_bytes
            || (is_query && range.offset > previous_bytes);
        transfer.insert_range(now, range.offset, range.data);
        let added_bytes = transfer.get_received_bytes() - previous_bytes;
        bank.received_bytes += added_bytes;
        bank.recent_bytes += added_bytes;
        let is_last = previous_bytes + added_bytes == range.size_bytes;
        let outcomes = if is_query || range.offset == 0 {
            transfer.list_outcomes()
        } else {
            Vec::new()
        };
        if range.awaits_admission || (upstream.is_client() && is_last) {
            self.admit_queued_transfers(context, id.bank);
        }
        let mut status = TransferStatus {
            misaligned_generation: is_misaligned.then_some(range.generation),
            outcomes,
            ..self.build_status(context, id)
        };
        // The sender selects another forwarder, and does not wait for the memory of this one.
        status.can_forward &=
            status.is_admitted || range.targets.is_empty() || upstream.is_client();
        // A sender that is probing names the targets only after the data.
        if is_from_other_bank && added_bytes > 0 && !is_last {
            self.sample_uplink(context, id, status.rate);
        }
        send_status(context, upstream, id, status);
        self.advance_transfer(context, id);
        self.flush_senders(context);
        Ok(())
    }

    /// Starts a sample if the bundle `id`, which this party may have to forward, arrives at a slow `rate`.
    /// Copies in flight would distort it.
    fn sample_uplink(&mut self, context: &mut Context, id: &TransferId, rate: RateSample) {
        if !self.uplink_sample.is_due(context.now, rate)
            || self.foreign_sender.has_unsent_bundle()
            || self.is_link_saturated(context.now)
        {
            return;
        }
        let view = &context.peer_view;
        let peers = (self.list_reachable_peers(context).into_iter())
            .filter(|&peer| Some(peer) != self.roster.get_bank_party(id.bank))
            .filter(|&peer| !view.self_suspects.contains(peer))
            .map(|peer| (peer, view.get_round_trip_time(peer)));
        let (receivers, ranges) =
            (self.uplink_sample).start_sample(context.now, id, &Vec::from_iter(peers));
        for range in ranges {
            perform_output(context, Output::Send(receivers, range));
        }
    }

    /// Tells the senders that have asked this party to forward that its uplink is slow.
    fn report_slow_uplink(&self, context: &mut Context) {
        let transfers = self.banks.iter().flat_map(|bank| &bank.transfers);
        for (id, transfer) in
            transfers.filter(|(_, entry)| entry.is_pending() && entry.may_forward())
        {
            for upstream in transfer.iter_upstreams() {
                let status = self.build_status(context, id);
                send_status(context, upstream, id, status);
            }
        }
    }

    /// Starts a probe for a client of this party's bank, or reports the rate of a peer's. Neither takes memory.
    fn handle_probe(&mut self, context: &mut Context, upstream: Upstream, range: TransferRange) {
        match (
            upstream,
            PROBE_PADDING.get(range.offset as usize..range.get_end() as usize),
        ) {
            (Upstream::Client(..), _) if Some(range.id.bank) == self.own_bank => {
                (self.own_sender).start_probe(
                    context.now,
                    range.id,
                    self.party,
                    context.peers,
                    self.quorum_size,
                );
                self.flush_senders(context);
            }
            (Upstream::Peer(peer), Some(data))
                if is_sample(&range.id) || self.get_bank_upstream(&range.id) == Some(upstream) =>
            {
                let key = (peer, is_sample(&range.id));
                if range.offset == 0 {
                    self.probes.remove(&key);
                }
                let assembly = (self.probes.entry(key))
                    .or_insert_with(|| Assembly::new(PROBE_PADDING.len() as u64));
                assembly.insert_range(context.now, range.offset, Bytes::from_static(data));
                let status = TransferStatus {
                    received_bytes: assembly.get_received_bytes(),
                    rate: assembly.get_rate(),
                    is_admitted: true,
                    ..match is_sample(&range.id) {
                        true => TransferStatus::default(),
                        false => self.build_status(context, &range.id),
                    }
                };
                send_status(context, upstream, &range.id, status);
            }
            _ => {}
        }
    }

    /// Applies a message from `peer`.
    pub fn handle_message(&mut self, context: &mut Context, peer: PartyId, message: Message) {
        match message {
            Message::Range(range) => {
                if let Err(refusal) = self.handle_range(context, Upstream::Peer(peer), *range) {
                    tracing::warn!(%peer, %refusal, "a forwarded range is invalid");
                }
            }
            Message::Status(id, status) if is_sample(&id) => {
                self.uplink_sample.record_rate(status.rate)
            }
            Message::Status(id, mut status) => {
                self.get_sender(&id)
                    .handle_status(context.now, peer, &id, &status);
                // This party may have corrupted the bundle itself, so its sender has to try another.
                status.outcomes.retain(|(party, outcome)| {
                    context.peers.contains(*party)
                        && !matches!(outcome, Err(signed) if matches!(signed.refusal, Refusal::InvalidRequest(_)))
                });
                let has_outcomes = !status.outcomes.is_empty();
                self.publish_outcomes(context, &id, status.outcomes);
                if has_outcomes && self.get_transfer(&id).is_some() {
                    self.admit_queued_transfers(context, id.bank);
                }
                self.flush_senders(context);
            }
        }
    }

    /// Stops reporting to `client`. Its transfers continue, and another client can resume them.
    pub fn handle_client_closed(&mut self, client: ClientId) {
        if let Some(bank) = self.roster.get_bank(client.member)
            && let Some(bank) = self.banks.get_mut(bank.to_index())
        {
            (bank.transfers.values_mut()).for_each(|transfer| transfer.remove_client(client));
        }
    }

    /// Finds out what `peer` has missed.
    pub fn handle_peer_returned(&mut self, peer: PartyId) {
        self.own_sender.handle_reconnection(peer);
        self.foreign_sender.handle_reconnection(peer);
    }

    /// Runs the timers. `round_trip_times` is indexed by party.
    pub fn handle_tick(&mut self, context: &mut Context, round_trip_times: &[Option<Duration>]) {
        self.refill_pool(context);
        if self.uplink_sample.poll_failure(context.now) {
            self.report_slow_uplink(context);
        }
        if context.peer_view.is_link_congested {
            self.own_sender.record_congestion(context.now);
        }
        if context.now >= self.next_sweep_at {
            self.next_sweep_at = context.now + SWEEP_INTERVAL;
            self.own_sender.set_round_trip_times(round_trip_times);
            // Among equally near peers each party prefers its successors, which spreads the load.
            self.peer_order.sort_by_key(|&peer| {
                let time = round_trip_times.get(peer.to_index()).copied().flatten();
                (
                    time.map_or(u128::MAX, |time| time.as_millis() / 5),
                    peer < self.party,
                    peer,
                )
            });
            for bank in (0..self.banks.len()).map(BankId::from_index) {
                self.sweep_transfers(context, bank);
            }
        }
        self.flush_senders(context);
    }

    fn sweep_transfers(&mut self, context: &mut Context, bank: BankId) {
        let (now, state) = (context.now, &mut self.banks[bank.to_index()]);
        state.recent_bytes -= state.recent_bytes.div_ceil(4);
        let is_due = |transfer: &Incoming| transfer.is_pending() || transfer.is_expired(now);
        let due_transfers = state
            .transfers
            .iter()
            .filter(|(_, transfer)| is_due(transfer));
        for id in Vec::from_iter(due_transfers.map(|(id, _)| id.clone())) {
            if self
                .get_transfer(&id)
                .is_some_and(|transfer| transfer.is_expired(now))
            {
                self.remove_transfer(&id);
            } else {
                self.advance_transfer(context, &id);
                self.report_status(context, &id, Vec::new());
            }
        }
        self.admit_queued_transfers(context, bank);
    }

    /// Returns the transfer of `range`, or `None` if its bank is not in the roster.
    fn open_transfer(&mut self, now: Timestamp, range: &TransferRange) -> Option<&mut Incoming> {
        if self.roster.is_bank_removed(range.id.bank) {
            return None;
        }
        (self.banks).resize_with(self.roster.get_bank_count(), BankTransfers::default);
        let transfers = &self.banks.get(range.id.bank.to_index())?.transfers;
        let obsolete = match transfers.get_key_value(&range.id) {
            None if transfers.len() >= MAX_TRANSFER_COUNT_PER_BANK => {
                (transfers.iter()).min_by_key(|(_, transfer)| transfer.get_contact_time())
            }
            entry => entry.filter(|(_, transfer)| transfer.is_superseded_by(range)),
        };
        if let Some(id) = obsolete.map(|(id, _)| id.clone()) {
            self.remove_transfer(&id);
        }
        let entry = self.banks[range.id.bank.to_index()]
            .transfers
            .entry(range.id.clone());
        Some(entry.or_insert_with(|| Incoming::new(now, range.size_bytes)))
    }

    fn remove_transfer(&mut self, id: &TransferId) {
        self.banks[id.bank.to_index()].transfers.remove(id);
        self.get_sender(id).remove_transfer(id);
    }

    /// Reserves the memory of a transfer, and returns whether there was any.
    fn admit_transfer(&mut self, context: &Context, id: &TransferId) -> bool {
        let now = context.now;
        let share_count = self.roster.get_parties().len();
        if self.roster.get_bank_party(id.bank).is_none() {
            let bank = &mut self.banks[id.bank.to_index()];
            let limit_bytes = self.limits.get_pool_bytes();
            if !(bank.transfers.get(id))
                .is_some_and(|transfer| self.pool.reserve_memory(transfer, limit_bytes))
            {
                if !std::mem::replace(&mut bank.awaits_pool, true) {
                    self.pool_queue.push_back(id.bank);
                }
                return false;
            }
        } else if !self.limits.has_memory(now, &self.banks, share_count, id) {
            self.reclaim_memory(context, Some(id));
            if !self.limits.has_memory(now, &self.banks, share_count, id) {
                return false;
            }
        }
        (self
            .get_transfer(id)
            .map(|transfer| transfer.admit_transfer(now)))
        .is_some()
    }

    /// Returns the memory of the ended transfers to the pool, and gives it to the banks that have waited longest.
    /// That takes a pass over all transfers, so only a tick does it.
    fn refill_pool(&mut self, context: &mut Context) {
        if self.pool.needs_reclaiming(self.limits.get_pool_bytes()) {
            self.reclaim_memory(context, None);
        }
        let transfers =
            (self.banks.iter().flat_map(|bank| &bank.transfers)).filter(|(id, transfer)| {
                transfer.get_reserved_bytes(context.now) > 0
                    && self.roster.get_bank_party(id.bank).is_none()
            });
        self.pool = Pool::from_transfers(context.now, transfers.map(|(_, transfer)| transfer));
        for bank in std::mem::take(&mut self.pool_queue) {
            self.banks[bank.to_index()].awaits_pool = false;
            self.admit_queued_transfers(context, bank);
        }
    }

    /// Evicts stalled transfers except `waiting_id`, and leaves the bundles that have their receipts to
    /// the senders, which have a limit of their own.
    fn reclaim_memory(&mut self, context: &Context, waiting_id: Option<&TransferId>) {
        (self.limits).evict_stalled_transfers(
            context.now,
            &mut self.banks,
            self.roster.get_parties().len(),
            waiting_id,
        );
        let mut lingering_ids = Vec::new();
        for (id, transfer) in self.banks.iter_mut().flat_map(|bank| &mut bank.transfers) {
            transfer.release_replicated_payload(context.party, self.quorum_size);
            if transfer.is_lingering(context.party) {
                lingering_ids.push(id.clone());
            }
        }
        for id in lingering_ids {
            if !self.get_sender(&id).lacks_receipts(&id)
                && let Some(transfer) = self.get_transfer(&id)
            {
                transfer.discard_payload();
            }
        }
    }

    /// Admits the bank's waiting transfers in their order. Only a few of its clients send at a time,
    /// so that on a slow link they finish in turn.
    fn admit_queued_transfers(&mut self, context: &mut Context, bank: BankId) {
        for may_forward in [false, true] {
            while let Some(id) = self.find_queued_transfer(context.now, bank, may_forward)
                && self.admit_transfer(context, &id)
            {
                let status = self.build_status(context, &id);
                for upstream in self.banks[bank.to_index()].transfers[&id].iter_upstreams() {
                    send_status(context, upstream, &id, status.clone());
                }
            }
        }
    }

    fn find_queued_transfer(
        &self,
        now: Timestamp,
        bank: BankId,
        may_forward: bool,
    ) -> Option<TransferId> {
        let state = &self.banks[bank.to_index()];
        let queue = (state.transfers.iter())
            .filter_map(|(id, transfer)| Some((transfer.get_queue_time(now)?, id, transfer)))
            .filter(|(.., transfer)| transfer.may_forward() == may_forward);
        let (_, id, transfer) = queue.min_by_key(|&(time, ..)| time)?;
        let sizes = (state.transfers.values()).map(|transfer| transfer.get_expected_bytes(now));
        (!transfer.has_client() || sizes.sum::<u64>() < state.recent_bytes.max(MIN_ALLOWANCE_BYTES))
            .then(|| id.clone())
    }

    /// Takes the steps that a complete bundle allows: forwarding, verification and release.
    fn advance_transfer(&mut self, context: &mut Context, id: &TransferId) {
        let (now, party, party_count) = (context.now, self.party, self.roster.get_parties().len());
        let sender = if Some(id.bank) == self.own_bank {
            &mut self.own_sender
        } else {
            &mut self.foreign_sender
        };
        let bank = &mut self.banks[id.bank.to_index()];
        let Some(transfer) = bank.transfers.get_mut(id) else {
            return;
        };
        if let Some((payload, targets)) = transfer.start_forwarding()
            && let Some(payloads) = BundleData::split_payload(payload, party_count)
        {
            let targets = if Some(id.bank) == self.own_bank {
                context.peers
            } else {
                targets
            };
            sender.add_transfer(
                id.clone(),
                self.roster.get_bank_party(id.bank),
                payloads,
                targets,
                self.quorum_size.min(targets.len() + 1),
            );
            for (party, outcome) in transfer.list_outcomes() {
                sender.record_outcome(now, party, id, &outcome);
            }
        }
        if sender.is_delivered(id, context.responsive_peers) {
            let round_trip_time = (self.roster.get_bank_party(id.bank))
                .map(|peer| context.peer_view.get_round_trip_time(peer));
            transfer.release_payload(now, party, round_trip_time.unwrap_or_default());
        }
        if let Some(payload) = bank.start_verification(id, party) {
            self.complete_bundles.push_back((id.clone(), payload));
        }
    }

    /// Lets the receipt for a forwarded bundle bypass the forwarder, which may freeze before it has
    /// returned it.
    fn send_receipt_to_bank(
        &self,
        context: &mut Context,
        id: &TransferId,
        outcome: &StorageOutcome,
    ) {
        let Some(bank) = self.get_bank_upstream(id) else {
            return;
        };
        let transfer = self.banks[id.bank.to_index()].transfers.get(id);
        let mut upstreams = transfer.into_iter().flat_map(Incoming::iter_upstreams);
        if outcome.is_ok()
            && Some(id.bank) != self.own_bank
            && upstreams.all(|upstream| !upstream.is_client() && upstream != bank)
        {
            let status = TransferStatus {
                can_forward: true,
                outcomes: vec![(self.party, outcome.clone())],
                ..TransferStatus::default()
            };
            send_status(context, bank, id, status);
        }
    }

    /// Records `outcomes`, and passes the new ones to the senders of the transfer.
    fn publish_outcomes(
        &mut self,
        context: &mut Context,
        id: &TransferId,
        mut outcomes: Vec<(PartyId, StorageOutcome)>,
    ) {
        if let Some(transfer) = self.get_transfer(id) {
            outcomes.retain(|(party, outcome)| transfer.record_outcome(*party, outcome));
            if !outcomes.is_empty() {
                self.report_status(context, id, outcomes);
            }
        }
    }

    /// Sends the status to the transfer's clients, and to its peers if there are `outcomes`.
    fn report_status(
        &self,
        context: &mut Context,
        id: &TransferId,
        outcomes: Vec<(PartyId, StorageOutcome)>,
    ) {
        let status = TransferStatus {
            outcomes,
            ..self.build_status(context, id)
        };
        let transfer = self.banks[id.bank.to_index()].transfers.get(id);
        for upstream in transfer.into_iter().flat_map(Incoming::iter_upstreams) {
            if upstream.is_client() || !status.outcomes.is_empty() {
                send_status(context, upstream, id, status.clone());
            }
        }
    }

    fn build_status(&self, context: &Context, id: &TransferId) -> TransferStatus {
        let (bank, is_own) = (
            &self.banks[id.bank.to_index()],
            Some(id.bank) == self.own_bank,
        );
        let sender = if is_own {
            &self.own_sender
        } else {
            &self.foreign_sender
        };
        let status = bank
            .transfers
            .get(id)
            .map(|transfer| transfer.build_status(sender.get_progress(id)));
        let is_link_saturated = !is_own && self.is_link_saturated(context.now);
        TransferStatus {
            is_link_saturated,
            is_uplink_slow: self.uplink_sample.is_uplink_slow(context.now),
            can_forward: self.list_reachable_peers(context).len() + 1 >= self.quorum_size
                && !is_link_saturated,
            queued_bytes: u64::from(is_own) * sender.get_queued_bytes(id),
            activity_bytes: match self.roster.get_bank_party(id.bank) {
                Some(_) => bank.received_bytes + u64::from(is_own) * sender.get_confirmed_bytes(),
                None => self.uploaded_bytes + sender.get_confirmed_bytes(),
            },
            ..status.unwrap_or_default()
        }
    }

    fn flush_senders(&mut self, context: &mut Context) {
        if self.own_sender.is_idle() && self.foreign_sender.is_idle() {
            return;
        }
        let peers = self.list_reachable_peers(context);
        let now = context.now;
        let own_outputs = self.own_sender.poll_outputs(now, &peers);
        let is_saturated = self.foreign_sender.is_link_saturated(now);
        if is_saturated {
            self.yields_until = now + ROUTE_LIFETIME;
        }
        // Other parties can forward a foreign bundle, but only this one has the input of its bank.
        let is_yielding = self.own_sender.has_unsent_bundle()
            && (now < self.yields_until || self.is_link_saturated(now));
        if is_yielding {
            self.foreign_sender.cancel_ranges();
        }
        if is_saturated || is_yielding {
            for (parties, query) in self.foreign_sender.take_outcome_queries() {
                let message = Message::Range(Box::new(query));
                (context.outbox).send_message(parties, message, Delivery::Control);
            }
        }
        let foreign_peers = if is_yielding { &[] } else { &peers[..] };
        let foreign_outputs = self.foreign_sender.poll_outputs(now, foreign_peers);
        for output in own_outputs.into_iter().chain(foreign_outputs) {
            perform_output(context, output);
        }
    }

    /// Returns the responsive peers, nearest first, and then those that have responded recently.
    fn list_reachable_peers(&self, context: &Context) -> Vec<PartyId> {
        let (mut peers, silent_peers): (Vec<_>, Vec<_>) =
            (self.peer_order.iter()).partition(|&&peer| context.responsive_peers.contains(peer));
        let is_reachable = |peer: &PartyId| context.peer_view.recent_peers.contains(*peer);
        peers.extend(silent_peers.into_iter().filter(is_reachable));
        peers
    }

    fn get_bank_upstream(&self, id: &TransferId) -> Option<Upstream> {
        self.roster.get_bank_party(id.bank).map(Upstream::Peer)
    }

    fn get_transfer(&mut self, id: &TransferId) -> Option<&mut Incoming> {
        self.banks
            .get_mut(id.bank.to_index())?
            .transfers
            .get_mut(id)
    }

    fn get_sender(&mut self, id: &TransferId) -> &mut Sender {
        if Some(id.bank) == self.own_bank {
            &mut self.own_sender
        } else {
            &mut self.foreign_sender
        }
    }
}

fn perform_output(context: &mut Context, output: Output) {
    // The prefix itself tags the header when a peer fetches it as a blob.
    let get_group = |id: &TransferId| !id.header.to_prefix() ^ (u64::from(id.attempt) << 32);
    match output {
        Output::Send(parties, range) => {
            let delivery = Delivery::Bulk {
                class: TrafficClass::CatchUp,
                priority: RANGE_PRIORITY,
                tag: Some(SendTag {
                    group: get_group(&range.id),
                    sequence: 0,
                }),
            };
            (context.outbox).send_message(parties, Message::Range(Box::new(range)), delivery);
        }
        Output::Cancel(party, id) => context.outbox.push_action(Action::CancelSends {
            receivers: PartySet::from_iter([party]),
            group: get_group(&id),
            sequences: 0..1,
        }),
    }
}

fn send_status(context: &mut Context, upstream: Upstream, id: &TransferId, status: TransferStatus) {
    let status = Box::new(status);
    match upstream {
        Upstream::Client(client, id) => context.outbox.push_action(Action::Respond {
            client,
            response: Response {
                id,
                body: ResponseBody::Transfer(status),
            },
        }),
        Upstream::Peer(peer) => {
            (context.outbox).send_control(peer, Message::Status(id.clone(), status))
        }
    }
}
