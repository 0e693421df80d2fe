//! A party's side of the transfers: it grants and assembles ranges, and has its own copies stored.

mod forwarding;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_TRANSFER_BYTES;
use quorate_api::refusal::Refusal;
use quorate_api::request::{Response, ResponseBody};
use quorate_api::statement::{BundleRefused, sign_statement};
use quorate_api::trace::Usage;
use quorate_api::transfer::timeouts::{COPY_QUEUE_DELAY, EVIDENCE_LIFETIME, REPORT_INTERVAL};
use quorate_api::transfer::{
    Message, Purpose, Rank, Sender, SignedRefusal, StorageOutcome, TransferId, TransferRange,
    TransferStatus,
};
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{BankId, ClientId, PartyId};
use quorate_types::roster::LiveRoster;
use quorate_types::time::Timestamp;

use self::forwarding::compute_report_interval;
use super::context::{Action, Context};
use super::grants::{GrantQueue, MIN_GRANT_BYTES, WindowLimits};
use super::incoming::{Incoming, Source, Stage, Transfer, Upstream};
use super::ledger::MemoryLimits;
use super::limits::{
    ArrivalRate, COPY_COUNT, FAST_WINDOW_BYTES, HostLoad, MIN_WINDOW_BYTES, TransferLimits,
};

const MAX_TRANSFER_COUNT_PER_BANK: usize = 2048;
/// No peer gets more than one such part of the window, so a silent one leaves the rest to the others.
const WINDOW_PART_COUNT: u64 = 4;

/// The indices of the queues. Each has its own memory, so that storing never waits for forwarding.
const COPIES: usize = 0;
const OWN_UPLOADS: usize = 1;
const FOREIGN_UPLOADS: usize = 2;
const PURPOSES: [Purpose; 3] = [Purpose::Store, Purpose::Forward, Purpose::Forward];

/// Work that the owner of a [`Receiver`] does off the event loop.
pub enum Task {
    /// Verifies and stores this party's copy. [`Receiver::handle_outcome`] follows.
    Store(TransferId, Bytes),
    /// Splits an upload into copies. [`Receiver::handle_copies`] follows.
    Split(TransferId, Bytes),
}

/// The bundles that are arriving at a party or passing through it.
pub struct Receiver {
    party: PartyId,
    /// The bank that runs this party.
    own_bank: Option<BankId>,
    roster: LiveRoster,
    identity: Arc<Identity>,
    transfers: BTreeMap<Rank, Transfer>,
    /// By bank and job.
    ranks: BTreeMap<BankId, BTreeMap<JobId, Vec<Rank>>>,
    transfer_count: u64,
    queues: [GrantQueue<Source>; 3],
    limits: TransferLimits,
    arrival_rate: ArrivalRate,
    host_load: HostLoad,
    sender: Sender,
    tasks: VecDeque<Task>,
    /// The statuses of this party's own copies, on their way to `sender`.
    local_statuses: VecDeque<(TransferId, TransferStatus)>,
    next_sweep_at: Timestamp,
    receiving_until: Timestamp,
    received_bytes: u64,
    uploaded_bytes: u64,
}

impl Receiver {
    /// Creates the receiver of `party`.
    pub fn new(party: PartyId, roster: LiveRoster, identity: Arc<Identity>) -> Self {
        Self {
            party,
            own_bank: roster.get_party_bank(party),
            roster,
            identity,
            transfers: BTreeMap::new(),
            ranks: BTreeMap::new(),
            transfer_count: 0,
            queues: [COPY_COUNT, 1, 1].map(GrantQueue::new),
            limits: TransferLimits::default(),
            arrival_rate: ArrivalRate::default(),
            host_load: HostLoad::default(),
            sender: Sender::new(Some(party)),
            tasks: VecDeque::new(),
            local_statuses: VecDeque::new(),
            next_sweep_at: Timestamp::default(),
            receiving_until: Timestamp::default(),
            received_bytes: 0,
            uploaded_bytes: 0,
        }
    }

    /// Returns whether the bank's uploads fill a slow link, which other traffic should leave to them.
    pub fn is_link_saturated(&self, now: Timestamp) -> bool {
        self.sender.is_link_saturated(now) && !self.host_load.excludes_slow_link()
    }

    /// Returns when an upload last showed a fast link.
    pub fn get_fast_sample_time(&self) -> Timestamp {
        self.sender.get_fast_sample_time()
    }

    /// Returns the size of the ranges that have come straight over another bank's link.
    pub fn get_uploaded_bytes(&self) -> u64 {
        self.uploaded_bytes
    }

    /// Returns the memory of the bundles in transit. A copy to store counts with its unpacked form.
    pub fn get_buffered_bytes(&self) -> u64 {
        self.queues.iter().map(GrantQueue::get_buffered_bytes).sum()
    }

    /// Applies `limits` to all later grants.
    pub fn set_limits(&mut self, limits: TransferLimits) {
        self.limits = limits;
    }

    /// Records what the process has used since its start.
    pub fn record_usage(&mut self, usage: Usage) {
        self.host_load.record_usage(usage);
    }

    /// Returns whether a range has arrived in the last seconds.
    pub fn is_receiving(&self) -> bool {
        self.receiving_until > self.next_sweep_at
    }

    /// Returns the transfers whose copies a responsive party has announced or is sending, and that so need no repair.
    pub fn iter_expected_copies(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = &TransferId> + use<'_> {
        let parties = context.get_responsive_parties();
        (self.queues[COPIES].iter_expected_ranks(context.now))
            .filter(move |(_, source)| matches!(source, Source::Peer(party) if parties.contains(*party)))
            .map(|(rank, _)| &self.transfers[&rank].id)
    }

    /// Takes the next task.
    pub fn poll_task(&mut self) -> Option<Task> {
        self.tasks.pop_front()
    }

    /// Applies this party's outcome. Without one, the copy is offered again shortly.
    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        id: &TransferId,
        outcome: Option<Result<Signature, Refusal>>,
    ) {
        let outcome = outcome.map(|outcome| outcome.map_err(|cause| self.sign_refusal(id, cause)));
        let Some(rank) = self.find_rank(id) else {
            return;
        };
        if let Some(outcome) = outcome {
            self.end_copy(context, rank, outcome);
            self.flush_outputs(context);
        } else if let Some(copy) = self.get_incoming(rank, Purpose::Store)
            && let Stage::Processing(payload) = &copy.stage
        {
            copy.stage = Stage::Postponed(payload.clone());
        }
    }

    /// Frees this party's copy, and reports its `outcome`.
    fn end_copy(&mut self, context: &mut Context, rank: Rank, outcome: StorageOutcome) {
        self.queues[COPIES].remove_entry(rank);
        let Some(transfer) = self.transfers.get_mut(&rank) else {
            return;
        };
        let (id, mut upstreams) = (transfer.id.clone(), Vec::new());
        if let Some(copy) = &mut transfer.copy {
            copy.stage = Stage::Ended;
            upstreams.extend(copy.upstreams.keys());
        }
        // The receipt also bypasses a relay, which may freeze before it has returned it.
        if let Some(bank) = self.roster.get_bank_party(id.bank).map(Upstream::Peer)
            && outcome.is_ok()
            && !upstreams.contains(&bank)
        {
            upstreams.push(bank);
        }
        let outcomes = vec![(self.party, outcome)];
        self.record_outcomes(context, rank, &outcomes);
        let status = TransferStatus {
            outcomes,
            ..self.build_status(context, rank, Purpose::Store)
        };
        for upstream in upstreams {
            self.send_status(context, upstream, &id, status.clone());
        }
    }

    fn sign_refusal(&self, id: &TransferId, refusal: Refusal) -> SignedRefusal {
        let statement = BundleRefused {
            id,
            refusal: &refusal,
        };
        let signature = sign_statement(&self.roster, &self.identity, &statement);
        SignedRefusal { refusal, signature }
    }

    /// Applies a range of a job with `rank_time`, if that is known. The caller has checked that a client belongs to the
    /// transfer's bank.
    pub fn handle_range(
        &mut self,
        context: &mut Context,
        upstream: Upstream,
        range: TransferRange,
        rank_time: Option<Timestamp>,
    ) -> Result<(), Refusal> {
        if range.size_bytes > MAX_TRANSFER_BYTES || range.get_end() > range.size_bytes {
            return Err(Refusal::InvalidRequest(format!(
                "a range ends at byte {} of an upload of {} bytes; the limit is {MAX_TRANSFER_BYTES} bytes",
                range.get_end(),
                range.size_bytes
            )));
        }
        let (id, size_bytes) = (&range.id, range.data.len() as u64);
        if self.roster.is_bank_removed(id.bank)
            || id.bank.to_index() >= self.roster.get_bank_count()
        {
            return Err(Refusal::NotBank);
        }
        if !upstream.is_client() || Some(id.bank) != self.own_bank {
            self.arrival_rate.record_bytes(context.now, size_bytes);
        }
        let bank_party = self.roster.get_bank_party(id.bank);
        if Some(id.bank) != self.own_bank
            && (upstream.is_client() || bank_party.map(Upstream::Peer) == Some(upstream))
        {
            self.uploaded_bytes += size_bytes;
        }
        self.update_limits(context);
        self.apply_range(context, upstream, range, rank_time);
        self.flush_outputs(context);
        Ok(())
    }

    fn apply_range(
        &mut self,
        context: &mut Context,
        upstream: Upstream,
        range: TransferRange,
        rank_time: Option<Timestamp>,
    ) {
        let (now, id, purpose) = (context.now, &range.id, range.purpose);
        let rank = match purpose {
            Purpose::Measure => {
                let status = TransferStatus {
                    sequence: range.sequence,
                    ..self.build_status(context, Rank::default(), purpose)
                };
                return self.send_status(context, upstream, id, status);
            }
            Purpose::Withdraw => return self.withdraw_transfer(upstream, id),
            Purpose::Store | Purpose::Forward => self.open_transfer(now, &range, rank_time),
        };
        let queue = &mut self.queues[select_queue(rank, purpose)];
        let transfer = self.transfers.get_mut(&rank);
        let Some(incoming) = transfer.and_then(|entry| entry.get_incoming(purpose).as_mut()) else {
            return;
        };
        incoming.record_upstream(now, upstream);
        let (previous_bytes, is_query) = (incoming.get_received_bytes(), range.data.is_empty());
        let mut is_misaligned = is_query && range.offset > previous_bytes;
        if let Stage::Arriving(assembly) = &mut incoming.stage {
            let bank = (id.bank, self.roster.get_bank_party(id.bank).is_some());
            queue.request_grant(now, rank, upstream.to_source(), bank, range.size_bytes);
            if is_query {
            } else if queue.admit_data(now, rank) {
                assembly.insert_range(range.offset, range.data.clone());
                queue.record_arrival(now, rank, assembly.get_received_bytes());
                self.received_bytes += assembly.get_received_bytes() - previous_bytes;
                self.receiving_until = now + EVIDENCE_LIFETIME;
                incoming.has_successors = range.has_successors;
            } else {
                is_misaligned = true;
            }
            if let Some(payload) = assembly.take_payload() {
                incoming.stage = Stage::Processing(payload.clone());
                self.tasks.push_back(match purpose {
                    Purpose::Forward => Task::Split(id.clone(), payload),
                    _ => Task::Store(id.clone(), payload),
                });
            } else if purpose == Purpose::Forward && rank.is_foreign {
                forwarding::probe_uplink(&mut self.sender, &self.roster, now, id, assembly);
            }
        }
        let is_ended = incoming.is_ended();
        let is_granted = self.issue_grants(context, Some((rank, purpose, upstream)));
        // A client learns of its progress from the reports.
        let is_reported = upstream.is_client() && purpose == Purpose::Forward;
        if is_query || is_misaligned || is_granted || is_ended || !is_reported {
            let outcomes = self.transfers[&rank].outcomes.iter();
            let outcomes = outcomes.filter(|&(&party, _)| {
                (is_query || range.offset == 0)
                    && (purpose == Purpose::Forward || party == self.party)
            });
            let status = TransferStatus {
                sequence: range.sequence,
                is_misaligned,
                outcomes: outcomes
                    .map(|(&party, outcome)| (party, outcome.clone()))
                    .collect(),
                ..self.build_status(context, rank, purpose)
            };
            // The announcement of a copy is answered by its grant.
            let is_silent = purpose == Purpose::Store
                && !upstream.is_client()
                && range.get_end() == 0
                && status.granted_bytes == 0
                && status.outcomes.is_empty();
            if !is_silent {
                self.send_status(context, upstream, id, status);
            }
        }
    }

    /// Applies a message from `peer`. `get_rank_time` returns that of a known job.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        message: Message,
        get_rank_time: impl FnOnce(&JobId) -> Option<Timestamp>,
    ) {
        match message {
            Message::Range(range) => {
                let rank_time = get_rank_time(&range.id.job);
                let outcome = self.handle_range(context, Upstream::Peer(peer), *range, rank_time);
                if let Err(refusal) = outcome {
                    tracing::warn!(%peer, %refusal, "a forwarded range is invalid");
                }
            }
            Message::Status(id, mut status) => {
                (status.outcomes).retain(|(party, _)| context.peers.contains(*party));
                self.sender.handle_status(context.now, peer, &id, &status);
                if let Some(rank) = self.find_rank(&id) {
                    self.record_outcomes(context, rank, &status.outcomes);
                }
                self.flush_outputs(context);
            }
        }
    }

    fn withdraw_transfer(&mut self, upstream: Upstream, id: &TransferId) {
        let Some(rank) = self.find_rank(id) else {
            return;
        };
        for purpose in [Purpose::Store, Purpose::Forward] {
            if let Some(incoming) = self.get_incoming(rank, purpose)
                && incoming.upstreams.remove(&upstream).is_some()
                && incoming.upstreams.is_empty()
            {
                let is_abandoned = purpose == Purpose::Forward && !incoming.is_arriving();
                match is_abandoned && !incoming.is_ended() {
                    true => self.remove_incoming(rank, purpose),
                    false => self.queues[select_queue(rank, purpose)].withdraw_request(rank),
                }
            }
        }
    }

    /// Stops reporting to `client`. Its complete uploads continue, and another client can resume the others.
    pub fn handle_client_closed(&mut self, client: ClientId) {
        let jobs = (self.roster.get_bank(client.member)).and_then(|bank| self.ranks.get(&bank));
        for rank in Vec::from_iter(
            jobs.into_iter()
                .flat_map(BTreeMap::values)
                .flatten()
                .copied(),
        ) {
            for purpose in [Purpose::Store, Purpose::Forward] {
                if let Some(incoming) = self.get_incoming(rank, purpose) {
                    (incoming.upstreams).retain(
                        |other, _| !matches!(other, Upstream::Client(id, _) if *id == client),
                    );
                    if incoming.upstreams.is_empty() && incoming.is_arriving() {
                        self.queues[select_queue(rank, purpose)].withdraw_request(rank);
                    }
                }
            }
        }
    }

    /// Finds out what `peer` has missed.
    pub fn handle_peer_returned(&mut self, peer: PartyId) {
        self.sender.handle_reconnection(peer);
    }

    /// Runs the timers, and refuses the transfers for which `is_closed` holds.
    pub fn handle_tick(&mut self, context: &mut Context, is_closed: impl Fn(&TransferId) -> bool) {
        self.sender
            .handle_tick(context.now, forwarding::list_peers(context));
        (self.queues.iter_mut()).for_each(|queue| queue.end_turns(context.now));
        self.update_limits(context);
        if context.now >= self.next_sweep_at {
            self.next_sweep_at = context.now + REPORT_INTERVAL;
            self.arrival_rate.decay_peak();
            (0..self.queues.len()).for_each(|index| self.sweep_queue(context, index, &is_closed));
            // No queue counts the ranges after a gap once their transfer has lost its memory.
            for (&rank, transfer) in &mut self.transfers {
                for purpose in [Purpose::Store, Purpose::Forward] {
                    if let Some(Incoming {
                        stage: Stage::Arriving(assembly),
                        ..
                    }) = transfer.get_incoming(purpose)
                        && assembly.has_early_ranges()
                        && !self.queues[select_queue(rank, purpose)].is_arriving(rank)
                    {
                        assembly.discard_early_ranges();
                    }
                }
            }
            let expired =
                (self.transfers.iter()).filter(|(_, entry)| entry.is_expired(context.now));
            for rank in Vec::from_iter(expired.map(|(&rank, _)| rank)) {
                self.remove_transfer(rank);
            }
        }
        self.flush_outputs(context);
    }

    fn sweep_queue(
        &mut self,
        context: &mut Context,
        index: usize,
        is_closed: impl Fn(&TransferId) -> bool,
    ) {
        let (now, purpose) = (context.now, PURPOSES[index]);
        for rank in self.queues[index].sweep_entries(now) {
            self.remove_incoming(rank, purpose);
        }
        let ranks = Vec::from_iter(self.queues[index].iter_active_ranks());
        for (position, rank) in ranks.into_iter().enumerate() {
            let Some(transfer) = self.transfers.get_mut(&rank) else {
                continue;
            };
            let id = transfer.id.clone();
            let Some(incoming) = transfer.get_incoming(purpose) else {
                continue;
            };
            if is_closed(&id) {
                let refusal = Err(self.sign_refusal(&id, Refusal::JobClosed(id.job.clone())));
                match purpose {
                    Purpose::Forward => self.refuse_upload(context, rank, refusal),
                    _ => self.end_copy(context, rank, refusal),
                }
            } else if let Stage::Postponed(payload) = &incoming.stage {
                self.tasks.push_back(Task::Store(id, payload.clone()));
                incoming.stage = Stage::Processing(payload.clone());
                if !rank.is_job_known() {
                    self.queues[index].record_blocked_transfer(now, rank);
                }
            } else if incoming.is_arriving() && !incoming.has_sender(now) {
                self.queues[index].withdraw_request(rank);
            } else if purpose == Purpose::Forward && now >= incoming.report_at {
                incoming.report_interval = compute_report_interval(position);
                self.report_upload(context, rank);
            }
        }
    }

    fn update_limits(&mut self, context: &Context) {
        let idle_bytes = self.limits.get_idle_bytes(context.peers.len() + 1);
        self.sender.set_lingering_limit(2 * idle_bytes);
        let reserved_sizes =
            (self.queues.each_ref()).map(|queue| queue.ledger.get_reserved_bytes());
        let sizes = self.limits.divide_memory(reserved_sizes);
        for (queue, reserved_bytes) in self.queues.iter_mut().zip(sizes) {
            queue.ledger.limits = MemoryLimits {
                reserved_bytes,
                held_bytes: u64::MAX,
                idle_bytes,
                min_count: 1,
            };
        }
        // One large copy arrives, one is verified and one written.
        self.queues[COPIES].ledger.limits.min_count = 3;
        let capacity_bytes = self.sender.compute_capacity(COPY_QUEUE_DELAY);
        self.queues[FOREIGN_UPLOADS].ledger.limits.held_bytes = MIN_WINDOW_BYTES + capacity_bytes;

        // Others can store and compute in this party's stead, but only it has its bank's inputs.
        let substitutes = context.responsive_peers - context.peer_view.self_suspects;
        let is_yielding = self.sender.is_link_needed(context.now)
            && !self.host_load.excludes_slow_link()
            && substitutes.len() >= self.get_quorum_size();
        let window_bytes = self.arrival_rate.get_window_bytes();
        let unlimited = WindowLimits {
            window_bytes: u64::MAX,
            source_bytes: u64::MAX,
            transfer_bytes: u64::MAX,
            has_probes: false,
        };
        self.queues[OWN_UPLOADS].limits = unlimited;
        self.queues[COPIES].limits = WindowLimits {
            window_bytes: if is_yielding { 0 } else { window_bytes },
            source_bytes: window_bytes / WINDOW_PART_COUNT,
            transfer_bytes: MIN_GRANT_BYTES,
            has_probes: window_bytes < FAST_WINDOW_BYTES
                && !is_yielding
                && !self.sender.is_link_slow(),
        };
        self.queues[FOREIGN_UPLOADS].limits = WindowLimits {
            window_bytes: if is_yielding { 0 } else { u64::MAX },
            source_bytes: MIN_GRANT_BYTES,
            ..unlimited
        };
    }

    /// Sends the grants that are due. Returns whether one is for `answered`, whose status the caller sends.
    fn issue_grants(
        &mut self,
        context: &mut Context,
        answered: Option<(Rank, Purpose, Upstream)>,
    ) -> bool {
        let mut is_answered = false;
        for (index, purpose) in PURPOSES.into_iter().enumerate() {
            for rank in self.queues[index].issue_grants(context.now) {
                for upstream in self.list_upstreams(rank, purpose) {
                    if answered == Some((rank, purpose, upstream)) {
                        is_answered = true;
                    } else {
                        let status = self.build_status(context, rank, purpose);
                        self.send_status(
                            context,
                            upstream,
                            &self.transfers[&rank].id.clone(),
                            status,
                        );
                    }
                }
            }
        }
        is_answered
    }

    fn find_rank(&self, id: &TransferId) -> Option<Rank> {
        let ranks = self.ranks.get(&id.bank)?.get(&id.job)?;
        (ranks.iter().copied()).find(|rank| self.transfers[rank].id == *id)
    }

    /// Returns the rank of the transfer of `range`, which then has an [`Incoming`] for it.
    fn open_transfer(
        &mut self,
        now: Timestamp,
        range: &TransferRange,
        rank_time: Option<Timestamp>,
    ) -> Rank {
        let (id, purpose) = (&range.id, range.purpose);
        let rank = (self.find_rank(id)).unwrap_or_else(|| self.add_transfer(now, range, rank_time));
        let (party, quorum_size) = (self.party, self.get_quorum_size());
        let transfer =
            (self.transfers.entry(rank)).or_insert_with(|| Transfer::new(now, id.clone()));
        transfer.contacted_at = now;
        let has_failed = match purpose {
            Purpose::Forward => transfer.count_receipts() < quorum_size,
            _ => !transfer.outcomes.get(&party).is_some_and(Result::is_ok),
        };
        let is_current = |incoming: &Incoming| match incoming.stage {
            Stage::Arriving(_) => incoming.size_bytes == range.size_bytes,
            // A refusal holds for one attempt only.
            Stage::Ended => range.offset > 0 || !has_failed,
            _ => true,
        };
        if !transfer
            .get_incoming(purpose)
            .as_ref()
            .is_some_and(is_current)
        {
            (transfer.outcomes).retain(|&signer, outcome| {
                outcome.is_ok() || (purpose == Purpose::Store && signer != party)
            });
            let queue = &mut self.queues[select_queue(rank, purpose)];
            queue.remove_entry(rank);
            let interval = compute_report_interval(queue.count_entries());
            *transfer.get_incoming(purpose) = Some(Incoming::new(range.size_bytes, interval));
        }
        rank
    }

    fn add_transfer(
        &mut self,
        now: Timestamp,
        range: &TransferRange,
        rank_time: Option<Timestamp>,
    ) -> Rank {
        let id = &range.id;
        let ranks = self
            .ranks
            .get(&id.bank)
            .into_iter()
            .flat_map(BTreeMap::values);
        if ranks.clone().map(Vec::len).sum::<usize>() >= MAX_TRANSFER_COUNT_PER_BANK
            && let Some(&oldest) =
                (ranks.flatten()).min_by_key(|rank| self.transfers[rank].contacted_at)
        {
            self.remove_transfer(oldest);
        }
        let ranks = (self.ranks.entry(id.bank).or_default().entry(id.job.clone())).or_default();
        self.transfer_count += 1;
        let mut rank = Rank::new(self.party, id, rank_time, range.size_bytes, ranks.len());
        (rank.is_foreign, rank.serial_number) =
            (Some(id.bank) != self.own_bank, self.transfer_count);
        ranks.push(rank);
        self.transfers.insert(rank, Transfer::new(now, id.clone()));
        rank
    }

    fn remove_incoming(&mut self, rank: Rank, purpose: Purpose) {
        self.queues[select_queue(rank, purpose)].remove_entry(rank);
        if let Some(transfer) = self.transfers.get_mut(&rank) {
            *transfer.get_incoming(purpose) = None;
            if purpose == Purpose::Forward {
                self.sender.remove_transfer(&transfer.id);
            }
        }
    }

    fn remove_transfer(&mut self, rank: Rank) {
        self.remove_incoming(rank, Purpose::Store);
        self.remove_incoming(rank, Purpose::Forward);
        if let Some(Transfer { id, .. }) = self.transfers.remove(&rank)
            && let Some(jobs) = self.ranks.get_mut(&id.bank)
            && let Some(ranks) = jobs.get_mut(&id.job)
        {
            ranks.retain(|other| *other != rank);
            if ranks.is_empty() {
                jobs.remove(&id.job);
            }
        }
    }

    /// Returns the status of the transfer `rank`, without outcomes.
    fn build_status(&self, context: &Context, rank: Rank, purpose: Purpose) -> TransferStatus {
        let incoming = self
            .transfers
            .get(&rank)
            .and_then(|transfer| match purpose {
                Purpose::Forward => transfer.upload.as_ref(),
                _ => transfer.copy.as_ref(),
            });
        let received_bytes = incoming.map_or(0, Incoming::get_received_bytes);
        let granted_bytes = self.queues[select_queue(rank, purpose)].get_granted_bytes(rank);
        TransferStatus {
            purpose,
            time: context.now,
            received_bytes,
            granted_bytes: granted_bytes.max(received_bytes),
            is_uplink_slow: self.sender.is_link_slow(),
            forwarding: (purpose != Purpose::Store).then(|| self.build_report(context, rank)),
            ..TransferStatus::default()
        }
    }

    fn send_status(
        &mut self,
        context: &mut Context,
        upstream: Upstream,
        id: &TransferId,
        status: TransferStatus,
    ) {
        match upstream {
            Upstream::Client(client, id) => {
                let body = ResponseBody::Transfer(status.into());
                let response = Response { id, body };
                (context.outbox).push_action(Action::Respond { client, response });
            }
            Upstream::Peer(peer) if peer == self.party => {
                self.local_statuses.push_back((id.clone(), status))
            }
            Upstream::Peer(peer) => {
                (context.outbox).send_control(peer, Message::Status(id.clone(), status.into()))
            }
        }
    }

    fn get_incoming(&mut self, rank: Rank, purpose: Purpose) -> Option<&mut Incoming> {
        self.transfers
            .get_mut(&rank)?
            .get_incoming(purpose)
            .as_mut()
    }

    fn list_upstreams(&mut self, rank: Rank, purpose: Purpose) -> Vec<Upstream> {
        let incoming = self.get_incoming(rank, purpose);
        incoming.map_or_else(Vec::new, |entry| entry.upstreams.keys().copied().collect())
    }

    fn get_quorum_size(&self) -> usize {
        self.roster.get_parameters().get_quorum_size()
    }
}

fn select_queue(rank: Rank, purpose: Purpose) -> usize {
    match (purpose, rank.is_foreign) {
        (Purpose::Forward, false) => OWN_UPLOADS,
        (Purpose::Forward, true) => FOREIGN_UPLOADS,
        _ => COPIES,
    }
}
