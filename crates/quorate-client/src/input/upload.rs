//! Uploads one bundle until 2t+1 parties have signed that they store it.
//!
//! The bank's own party is asked to carry the bundle: its connections are open, and it orders the
//! uploads of all the bank's processes. If it is down, silent or stuck, the client sends the bundle itself.
//! A bank without a party asks the first party that answers, and changes to another one only if that is silent or stuck.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_BUNDLE_BYTES;
use quorate_api::plan::BundleId;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::specification::JobInstance;
use quorate_api::statement::{BundleRefused, BundleStored, verify_statement};
use quorate_api::transfer::{
    BundleData, Output, Sender, SignedRefusal, StorageOutcome, Strategy, TransferId, TransferRange,
    TransferStatus, compute_confirmation_timeout,
};
use quorate_types::identity::Signature;
use quorate_types::ids::{BankId, Digest, JobDigest, PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::{Channel, ChannelEvent, Environment};
use crate::requests::exchange::{
    Exchange, OWN_PARTY_TIMEOUT, count_supporting_refusals, estimate_transfer_time,
    find_common_refusal,
};

const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The period at which parties that have not answered are asked again.
const QUERY_INTERVAL: Duration = Duration::from_secs(2);
/// A party reports on a pending transfer four times per second.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(700);
/// The timeout grows by the time that the uploads ahead take at this rate. The clients of a frozen
/// party then take over one by one, and most of them not at all after a short freeze.
const QUEUE_BYTES_PER_MILLISECOND: u64 = 1250;
/// The longest pause in the progress of all the bank's uploads at one party.
const STALL_TIMEOUT: Duration = Duration::from_secs(6);
/// Explicit shares go to all parties at once, so each party lengthens the pauses on a slow link.
const DEALT_STALL_TIMEOUT_PER_PARTY: Duration = Duration::from_millis(300);
/// How often an upload returns to an own party that had been silent.
const MAX_RETURN_COUNT: usize = 3;
/// How often a bundle that the parties call invalid is sent again, before that refusal counts.
const MAX_RESTART_COUNT: u32 = 2;
/// The own party is not asked to hold more explicit shares than this in memory.
const MAX_DELEGATED_SHARE_BYTES: u64 = 32 << 20;
/// The pause before another attempt doubles from [`QUERY_INTERVAL`] up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);
/// The period at which the slot of a job that may have closed is read.
const SLOT_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The input is proposed once this much of the bank's uploads has yet to leave its link. The proposal has
/// the time of the input, which must not precede the end of a long upload by much.
const PROPOSAL_LEAD_BYTES: u64 = 512 << 10;

/// How far a caller runs an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UploadGoal {
    /// Until a proposal would reach the parties about when the bundle does.
    Proposal,
    /// Like `Proposal`, and until a party has verified the bundle. An invalid range proof is then not proposed,
    /// so its refusal is final.
    VerifiedProposal,
    /// Until 2t+1 parties have stored the bundle.
    Quorum,
}

/// The party that admits the upload, and that forwards it if the client does not send it itself.
struct Gateway {
    party: PartyId,
    silent_at: Timestamp,
    active_at: Timestamp,
    activity_bytes: u64,
}

enum Phase {
    /// The first party to answer becomes the gateway.
    Selecting,
    /// The gateway admits the bank's uploads a few at a time.
    Queued(Gateway),
    /// The gateway forwards the bundle.
    Delegated(Gateway),
    /// The client has sent the bundle itself since this time.
    Sending(Timestamp),
}

pub(crate) struct Upload<'a, E: Environment> {
    client: &'a Client<E>,
    channel: E::Channel,
    id: TransferId,
    /// The party that the bank runs.
    own_party: Option<PartyId>,
    job: JobDigest,
    job_deadline: Timestamp,
    bundle: BundleId,
    /// What the bank's slot shows if this bundle is its input.
    amounts_tag: Digest,
    /// One for all parties, or one for each.
    payloads: Vec<Bytes>,
    /// The parties that have answered since `sender` was created, nearest first.
    responders: Vec<PartyId>,
    next_query_at: Timestamp,
    sender: Sender,
    /// The party that `sender` delegates to, with the size of its payload.
    delegation: Option<(PartyId, u64)>,
    delegation_count: usize,
    /// The number of attempts that have ended with too few receipts.
    retry_count: u32,
    /// When this attempt last got a receipt or a confirmation of further bytes.
    progressed_at: Timestamp,
    /// Whether the own party may still forward the bundle, after a freeze.
    is_own_party_silent: bool,
    /// Whether the first party that answers is to carry the bundle, in place of an own party.
    needs_gateway: bool,
    /// The gateways that were silent or stalled, or could not forward.
    failed_gateways: PartySet,
    phase: Phase,
    /// Only bytes beyond these are progress, so attempts that repeat each other end at the deadline.
    max_received_bytes: BTreeMap<PartyId, u64>,
    receipts: BTreeMap<PartyId, Signature>,
    refusals: BTreeMap<PartyId, Refusal>,
    /// What the gateway has yet to forward of this bundle and of those before it.
    unforwarded_bytes: u64,
    /// Whether the input may be decided, so that no party's refusal is final.
    is_proposed: bool,
    /// The calls of [`Self::restart_transfer`].
    restart_count: u32,
}

impl<'a, E: Environment> Upload<'a, E> {
    pub(crate) fn new(
        client: &'a Client<E>,
        job: &JobInstance,
        bank: BankId,
        bundle: BundleId,
        amounts_tag: Digest,
        payloads: Vec<Bytes>,
        attempt: u32,
    ) -> Self {
        let mut upload = Self {
            client,
            channel: client.environment.open_channel(),
            id: TransferId {
                header: bundle.header.digest,
                bank,
                job: job.get_id(),
                attempt,
            },
            own_party: client.roster.get_bank_party(bank),
            job: job.compute_digest(),
            job_deadline: job.get_deadline(),
            bundle,
            amounts_tag,
            payloads,
            responders: Vec::new(),
            next_query_at: Timestamp::default(),
            sender: Sender::new(Strategy::Direct),
            delegation: None,
            delegation_count: 0,
            retry_count: 0,
            restart_count: 0,
            progressed_at: Timestamp::default(),
            is_own_party_silent: false,
            needs_gateway: false,
            failed_gateways: PartySet::default(),
            phase: Phase::Selecting,
            max_received_bytes: BTreeMap::new(),
            receipts: BTreeMap::new(),
            refusals: BTreeMap::new(),
            unforwarded_bytes: u64::MAX,
            is_proposed: false,
        };
        let connected = client.environment.get_connected_parties();
        let can_delegate =
            upload.payloads.len() == 1 || upload.get_total_bytes() <= MAX_DELEGATED_SHARE_BYTES;
        upload.needs_gateway = can_delegate && upload.own_party.is_none();
        match connected.iter().next() {
            Some(party) if upload.needs_gateway && client.environment.is_dialing_deferred() => {
                upload.select_gateway(party)
            }
            _ => upload.start_attempt(
                (upload.own_party).filter(|&party| can_delegate && connected.contains(party)),
            ),
        }
        upload
    }

    /// Runs the upload until it has reached `goal`. After an error, nothing more is sent.
    pub(crate) async fn advance_to_goal(
        &mut self,
        goal: UploadGoal,
        deadline: Timestamp,
    ) -> Result<(), ClientError> {
        let should_stop = |upload: &Self| {
            let may_propose = match goal {
                UploadGoal::Proposal => true,
                UploadGoal::VerifiedProposal => !upload.receipts.is_empty(),
                UploadGoal::Quorum => false,
            };
            upload.may_job_be_closed() || (may_propose && upload.is_nearly_delivered())
        };
        let mut outcome = self.advance_until(deadline, should_stop).await;
        if outcome.is_ok() && !self.has_quorum() && self.may_job_be_closed() {
            outcome = self.advance_until_closed(deadline).await;
        }
        if outcome.is_err() {
            (self.channel).cancel_uploads(self.client.roster.get_parties());
        } else if self.has_quorum() {
            self.client.upload_seeds.remove_seed(self.job, self.id.bank);
            self.client.progress.report_fraction(1.0);
        }
        outcome
    }

    /// Runs the upload of a proposed input until it has 2t+1 receipts. Copies in transit can complete a
    /// quorum after any refusals, so those leave the outcome unknown.
    pub(crate) async fn finish_after_proposal(
        &mut self,
        deadline: Timestamp,
    ) -> Result<(), ClientError> {
        self.is_proposed = true;
        match self.advance_to_goal(UploadGoal::Quorum, deadline).await {
            Err(ClientError::Refused(refusal))
                if !matches!(refusal, Refusal::JobClosed(_) | Refusal::DeletedJob(_)) =>
            {
                Err(self.build_timeout_error(Some(refusal)))
            }
            outcome => outcome,
        }
    }

    fn has_quorum(&self) -> bool {
        self.receipts.len() >= self.client.get_quorum_size()
    }

    /// Returns whether the bundle is about to reach the parties, and none has refused it. The own party
    /// answers within the time that the others need to store it.
    fn is_nearly_delivered(&self) -> bool {
        let max_payload_bytes = self.payloads.iter().map(Bytes::len).max();
        let has_crossed_link = |&party: &PartyId| {
            Some(party) != self.own_party
                && Some(self.get_payload(party).len()) == max_payload_bytes
        };
        let remaining_bytes = match &self.phase {
            _ if self.receipts.keys().any(has_crossed_link) => 0,
            Phase::Delegated(Gateway { party, .. })
                if Some(*party) != self.own_party || self.receipts.contains_key(party) =>
            {
                self.unforwarded_bytes
            }
            Phase::Sending(_) => {
                let progress = self.sender.get_progress(&self.id).unwrap_or(1.0);
                (self.get_total_bytes() as f64 * (1.0 - progress)) as u64
            }
            _ => u64::MAX,
        };
        self.refusals.is_empty() && remaining_bytes <= PROPOSAL_LEAD_BYTES
    }

    fn build_timeout_error(&self, refusal: Option<Refusal>) -> ClientError {
        ClientError::Timeout {
            is_disconnected: false,
            activity: "storing the input",
            answer_count: self.receipts.len(),
            refusal,
        }
    }

    /// Runs the upload until it has 2t+1 receipts. Fails once the bank's slot is closed, unless it has
    /// this bundle and the parties still take that. The job of a party that does not has ended.
    async fn advance_until_closed(&mut self, deadline: Timestamp) -> Result<(), ClientError> {
        let (client, job) = (self.client, self.id.job.clone());
        let final_tag = tokio::select! {
            biased;
            outcome = self.advance_until(deadline, |_| false) => return outcome,
            tag = wait_for_final_tag(client, &job) => tag,
        };
        if final_tag == Some(self.amounts_tag) {
            (self.advance_until(deadline, Self::has_closed_refusal)).await?;
        }
        match self.has_quorum() {
            true => Ok(()),
            false => Err(Refusal::JobClosed(job).into()),
        }
    }

    fn may_job_be_closed(&self) -> bool {
        self.client.get_wall_time() >= self.job_deadline || self.has_closed_refusal()
    }

    fn has_closed_refusal(&self) -> bool {
        (self.refusals.values()).any(|refusal| matches!(refusal, Refusal::JobClosed(_)))
    }

    /// Runs the upload until it has 2t+1 receipts, or until `should_stop` holds.
    async fn advance_until(
        &mut self,
        deadline: Timestamp,
        should_stop: impl Fn(&Self) -> bool,
    ) -> Result<(), ClientError> {
        let quorum_size = self.client.get_quorum_size();
        let spare_count = self.client.roster.get_parties().len() - quorum_size;
        while !self.has_quorum() && !should_stop(self) {
            // An upload whose ranges wait behind those of others gets no status.
            if self.refusals.is_empty() {
                self.client.progress.adopt_upload_activity();
            }
            let refusals = self.select_credible_refusals();
            match find_common_refusal(&refusals) {
                Some(refusal @ (Refusal::DeletedJob(_) | Refusal::UnprovenRange(_))) => {
                    return Err(refusal.into());
                }
                Some(Refusal::InvalidRequest(_))
                    if refusals.len() > spare_count && self.restart_count < MAX_RESTART_COUNT =>
                {
                    self.restart_transfer();
                }
                Some(refusal)
                    if refusals.len() > spare_count
                        && !self.should_retry(&refusal)
                        && (!refusal.is_transient()
                            || count_supporting_refusals(&refusals, &refusal) > spare_count) =>
                {
                    return Err(refusal.into());
                }
                refusal if self.get_time() >= self.client.progress.extend_deadline(deadline) => {
                    return Err(self.build_timeout_error(refusal));
                }
                _ => self.advance_upload().await,
            }
        }
        Ok(())
    }

    /// Returns whether the upload continues until its deadline, although `refusal` prevents a quorum. A full
    /// disk is no final answer, because the proposal of an earlier command can still be decided.
    fn should_retry(&self, refusal: &Refusal) -> bool {
        refusal.is_transient() && (self.is_proposed || matches!(refusal, Refusal::Storage(_)))
    }

    /// Sends the bundle from its first byte, under a new ID. The parties may have refused bytes that a
    /// forwarder with faulty memory had sent before this client resumed the transfer.
    fn restart_transfer(&mut self) {
        self.restart_count += 1;
        self.id.attempt = self.id.attempt.wrapping_add(1);
        self.refusals.clear();
        self.max_received_bytes.clear();
        self.start_attempt(None);
    }

    /// Returns the refusals of the range proof if t+1 parties have sent one, and otherwise the other
    /// refusals. Up to t parties may have verified a valid proof in faulty memory.
    fn select_credible_refusals(&self) -> BTreeMap<PartyId, Refusal> {
        let (of_proof, others): (BTreeMap<_, _>, _) = (self.refusals.clone().into_iter())
            .partition(|(_, refusal)| matches!(refusal, Refusal::UnprovenRange(_)));
        match of_proof.len() > self.client.roster.get_parameters().threshold {
            true => of_proof,
            false => others,
        }
    }

    /// Serves the slower parties until the future is dropped.
    pub(crate) async fn serve_remaining_parties(&mut self) {
        while matches!(self.phase, Phase::Sending(_)) && !self.sender.is_idle() {
            self.advance_upload().await;
        }
    }

    /// Sends what is due, and handles one event.
    async fn advance_upload(&mut self) {
        let now = self.get_time();
        self.update_phase(now);
        self.send_requests(now);
        match self.channel.receive_event(now + TICK_INTERVAL).await {
            Some(ChannelEvent::Response(party, ResponseBody::Transfer(status))) => {
                self.handle_status(party, *status)
            }
            Some(ChannelEvent::Response(party, ResponseBody::Refused(refusal)))
                if !self.receipts.contains_key(&party) =>
            {
                self.refusals.insert(party, refusal);
            }
            Some(ChannelEvent::Connected(party)) => {
                self.sender.handle_reconnection(party);
                if self.delegation.is_none() && !self.responders.contains(&party) {
                    self.send_query(party, false);
                }
            }
            _ => {}
        }
    }

    /// Lets `party` carry the bundle of a bank that has no party.
    fn select_gateway(&mut self, party: PartyId) {
        self.start_attempt(Some(party));
        self.needs_gateway = false;
    }

    /// Starts to send through `delegate`, or else to the parties themselves. Both resume what they have.
    fn start_attempt(&mut self, delegate: Option<PartyId>) {
        let (now, parties) = (self.get_time(), self.client.roster.get_parties());
        self.channel.cancel_uploads(parties);
        let (strategy, payloads) = match delegate {
            Some(party) => (
                Strategy::Through(party),
                vec![BundleData::join_payloads(&self.payloads)],
            ),
            None if self.payloads.len() == 1 => (Strategy::Adaptive, self.payloads.clone()),
            None => (Strategy::Direct, self.payloads.clone()),
        };
        self.delegation = delegate.map(|party| (party, payloads[0].len() as u64));
        self.sender = Sender::new(strategy);
        (self.sender).add_transfer(
            self.id.clone(),
            self.own_party,
            payloads,
            parties,
            self.client.get_quorum_size(),
        );
        for (&party, &signature) in &self.receipts {
            self.sender
                .record_outcome(now, party, &self.id, &Ok(signature));
        }
        (self.phase, self.responders, self.next_query_at) = (Phase::Selecting, Vec::new(), now);
        match delegate {
            Some(party) => self.request_admission(now, party),
            None => self.client.environment.dial_all_parties(),
        }
    }

    fn request_admission(&mut self, now: Timestamp, party: PartyId) {
        self.send_query(party, true);
        self.phase = Phase::Queued(Gateway {
            party,
            silent_at: self
                .client
                .compute_fallback_deadline(if Some(party) == self.own_party {
                    OWN_PARTY_TIMEOUT
                } else {
                    SILENCE_TIMEOUT
                }),
            active_at: now,
            activity_bytes: 0,
        });
    }

    fn update_phase(&mut self, now: Timestamp) {
        let connected = self.client.environment.get_connected_parties();
        self.responders.retain(|&party| connected.contains(party));
        let is_dealt = self.payloads.len() > 1;
        match &self.phase {
            Phase::Queued(gateway) | Phase::Delegated(gateway) => {
                let stall_timeout =
                    compute_gateway_timeout(&self.payloads, self.client.get_quorum_size());
                if now > gateway.silent_at
                    || now - gateway.active_at > stall_timeout
                    || !connected.contains(gateway.party)
                {
                    self.is_own_party_silent |= Some(gateway.party) == self.own_party
                        && now > gateway.silent_at
                        && self.delegation_count < MAX_RETURN_COUNT;
                    self.leave_gateway(now);
                }
            }
            // Too few parties answer, and the sender has no forwarder to reach the others with.
            &Phase::Sending(started_at)
                if (1..self.client.get_quorum_size()).contains(&self.responders.len())
                    && (is_dealt || self.responders == self.own_party.as_slice())
                    && now - started_at > QUERY_INTERVAL
                    && self.get_total_bytes() <= MAX_BUNDLE_BYTES =>
            {
                self.delegate_to_next_responder()
            }
            &Phase::Sending(started_at) if self.is_stalled(now, started_at) => {
                self.retry_count += 1;
                // A forwarder may reach the parties that the client does not.
                if (1..self.client.roster.get_parties().len()).contains(&self.responders.len())
                    && self.get_total_bytes() <= MAX_BUNDLE_BYTES
                {
                    self.delegate_to_next_responder();
                } else {
                    self.start_attempt(None);
                }
            }
            Phase::Selecting if now >= self.next_query_at && !self.responders.is_empty() => {
                self.phase = Phase::Sending(now);
            }
            _ => {}
        }
    }

    fn delegate_to_next_responder(&mut self) {
        self.delegation_count += 1;
        let party = self.responders[self.delegation_count % self.responders.len()];
        self.start_attempt(Some(party));
    }

    /// Returns whether the attempt that has been sending since `started_at` needs a party that has
    /// refused it, or one that the client does not reach. An attempt asks each party only once.
    fn is_stalled(&self, now: Timestamp, started_at: Timestamp) -> bool {
        let quorum_size = self.client.get_quorum_size();
        let responders = PartySet::from_iter(self.responders.iter().copied());
        let refusing_parties = PartySet::from_iter(self.refusals.keys().copied());
        let timeout = if self.receipts.len() >= quorum_size {
            return false;
        } else if (responders - refusing_parties).len() < quorum_size {
            if refusing_parties.is_empty() {
                return false;
            }
            Duration::ZERO
        } else if responders != self.client.roster.get_parties() || !refusing_parties.is_empty() {
            // A responder that has the bundle but returns no outcome may have a hung disk.
            STALL_TIMEOUT
        } else {
            return false;
        };
        let retry_delay = QUERY_INTERVAL.saturating_mul(2u32.saturating_pow(self.retry_count));
        now - started_at.max(self.progressed_at)
            > timeout
                + retry_delay.min(MAX_RETRY_DELAY)
                + DEALT_STALL_TIMEOUT_PER_PARTY * (self.payloads.len() as u32 - 1)
                + estimate_transfer_time(self.get_total_bytes())
    }

    fn leave_gateway(&mut self, now: Timestamp) {
        match self.delegation {
            Some((party, _)) => {
                tracing::debug!(%party, "the party does not carry the upload");
                self.failed_gateways.insert(party);
                self.needs_gateway = self.own_party.is_none()
                    && self.failed_gateways.len() <= self.client.roster.get_parameters().threshold;
                self.start_attempt(None)
            }
            None => self.phase = Phase::Sending(now),
        }
    }

    fn send_requests(&mut self, now: Timestamp) {
        if self.delegation.is_none() && now >= self.next_query_at {
            self.next_query_at = now + QUERY_INTERVAL;
            let responders = self.responders.iter().copied().collect();
            for party in (self.client.roster.get_parties() - responders).iter() {
                self.send_query(party, false);
            }
        }
        let outputs = match &self.phase {
            Phase::Selecting | Phase::Queued(_) => Vec::new(),
            Phase::Delegated(gateway) => self.sender.poll_outputs(now, &[gateway.party]),
            Phase::Sending(_) => self.sender.poll_outputs(now, &self.responders),
        };
        for output in outputs {
            match output {
                Output::Send(parties, range) => {
                    (self.channel).send_request(parties, &RequestBody::Transfer(Box::new(range)))
                }
                Output::Cancel(party, _) => {
                    self.channel.cancel_uploads(PartySet::from_iter([party]))
                }
            }
        }
    }

    fn send_query(&mut self, party: PartyId, awaits_admission: bool) {
        let payload = self.get_payload(party);
        let size_bytes = self
            .delegation
            .map_or(payload.len() as u64, |(_, size_bytes)| size_bytes);
        let targets = (self.delegation).map(|_| self.client.roster.get_parties());
        let query = TransferRange {
            awaits_admission,
            targets: targets.unwrap_or_default(),
            ..TransferRange::new_query(self.id.clone(), size_bytes)
        };
        (self.channel).send_request(
            PartySet::from_iter([party]),
            &RequestBody::Transfer(Box::new(query)),
        );
    }

    fn handle_status(&mut self, party: PartyId, mut status: TransferStatus) {
        let (now, progress) = (self.get_time(), &self.client.progress);
        // Two senders would share the link.
        if Some(party) == self.own_party
            && status.can_forward
            && std::mem::take(&mut self.is_own_party_silent)
            && self
                .sender
                .get_progress(&self.id)
                .is_some_and(|fraction| fraction < 1.0)
        {
            self.delegation_count += 1;
            self.start_attempt(Some(party));
        }
        if !self.responders.contains(&party) {
            self.responders.push(party);
        }
        let previous_totals = (self.receipts.len(), self.sender.get_confirmed_bytes());
        status
            .outcomes
            .retain(|(party, outcome)| self.record_outcome(*party, outcome));
        self.sender.handle_status(now, party, &self.id, &status);
        if (self.receipts.len(), self.sender.get_confirmed_bytes()) != previous_totals {
            self.progressed_at = now;
        }
        let max_bytes = self.max_received_bytes.entry(party).or_default();
        let mut is_active = status.received_bytes > *max_bytes;
        *max_bytes = status.received_bytes.max(*max_bytes);
        if is_active {
            progress.record_uploaded_bytes(now);
        }
        match std::mem::replace(&mut self.phase, Phase::Selecting) {
            Phase::Selecting if self.needs_gateway && self.failed_gateways.contains(party) => {}
            Phase::Selecting if self.needs_gateway && status.can_forward => {
                self.select_gateway(party)
            }
            Phase::Selecting if Some(party) != self.own_party => self.request_admission(now, party),
            Phase::Queued(mut gateway) | Phase::Delegated(mut gateway)
                if gateway.party == party =>
            {
                let queue_time =
                    Duration::from_millis(status.queued_bytes / QUEUE_BYTES_PER_MILLISECOND);
                gateway.silent_at = self.client.compute_fallback_deadline(SILENCE_TIMEOUT)
                    + queue_time.min(STALL_TIMEOUT);
                if status.activity_bytes > gateway.activity_bytes {
                    is_active |= gateway.activity_bytes > 0 && self.retry_count == 0;
                    (gateway.activity_bytes, gateway.active_at) = (status.activity_bytes, now);
                }
                match (self.delegation, status.is_admitted) {
                    (Some(_), _) if !status.can_forward => self.leave_gateway(now),
                    (_, false) => self.phase = Phase::Queued(gateway),
                    (Some(_), true) => self.phase = Phase::Delegated(gateway),
                    (None, true) => self.phase = Phase::Sending(now),
                }
            }
            phase => self.phase = phase,
        }
        if is_active {
            progress.record_activity(now);
        }
        if let Some((_, size_bytes)) = self.delegation {
            let unforwarded_bytes = size_bytes.saturating_sub(status.forwarded_bytes);
            self.unforwarded_bytes = unforwarded_bytes.saturating_add(status.queued_bytes);
        }
        progress.report_fraction(match self.delegation {
            _ if self.has_quorum() => 1.0,
            Some((_, size_bytes)) => status.forwarded_bytes as f64 / size_bytes as f64,
            None => self.sender.get_progress(&self.id).unwrap_or(1.0),
        });
    }

    /// Returns whether `outcome` is valid.
    fn record_outcome(&mut self, party: PartyId, outcome: &StorageOutcome) -> bool {
        let statement = BundleStored {
            job: self.job,
            bank: self.id.bank,
            bundle: &self.bundle,
        };
        match outcome {
            _ if self.receipts.contains_key(&party) => return outcome.is_ok(),
            Ok(signature) => {
                if verify_statement(&self.client.roster, party, &statement, signature).is_err() {
                    return false;
                }
                self.refusals.remove(&party);
                self.receipts.insert(party, *signature);
            }
            Err(SignedRefusal { refusal, signature }) => {
                let statement = BundleRefused {
                    id: &self.id,
                    refusal,
                };
                if verify_statement(&self.client.roster, party, &statement, signature).is_err() {
                    return false;
                }
                self.refusals.insert(party, refusal.clone());
            }
        }
        true
    }

    fn get_payload(&self, party: PartyId) -> &Bytes {
        &self.payloads[party.to_index() % self.payloads.len()]
    }

    fn get_total_bytes(&self) -> u64 {
        self.payloads
            .iter()
            .map(|payload| payload.len() as u64)
            .sum()
    }

    fn get_time(&self) -> Timestamp {
        self.client.environment.get_time()
    }
}

/// Returns the amounts tag of the bank's input to `job`, once its slot is closed.
async fn wait_for_final_tag<E: Environment>(client: &Client<E>, job: &JobId) -> Option<Digest> {
    let mut absence_witnesses = PartySet::default();
    loop {
        let deadline = client.compute_deadline(MAX_RETRY_DELAY);
        let request = RequestBody::GetSlot(job.clone());
        let mut exchange =
            Exchange::start_request(client, "reading the input slot", request, deadline);
        while let Ok((party, answer)) = exchange.receive_answer().await {
            match answer {
                ResponseBody::Slot(slot) if !slot.is_closed => {
                    exchange.repeat_request(party, SLOT_POLL_INTERVAL)
                }
                ResponseBody::Slot(slot) if slot.revision_count > 0 => return slot.amounts_tag,
                // No t parties can close an empty slot.
                ResponseBody::Slot(slot) => {
                    absence_witnesses.insert(party);
                    if absence_witnesses.len() > client.roster.get_parameters().threshold {
                        return slot.amounts_tag;
                    }
                }
                _ => {}
            }
        }
        client.sleep_until(deadline).await;
    }
}

/// Returns the longest pause in a gateway's progress. With dealt randomness, a gateway on a slow link
/// interleaves the smallest `payloads` that complete `quorum_size` receipts.
fn compute_gateway_timeout(payloads: &[Bytes], quorum_size: usize) -> Duration {
    let mut sizes = Vec::from_iter(payloads.iter().map(|payload| payload.len() as u64));
    sizes.sort_unstable();
    sizes.truncate(quorum_size - 1);
    (STALL_TIMEOUT + DEALT_STALL_TIMEOUT_PER_PARTY * (payloads.len() as u32 - 1)).max(
        compute_confirmation_timeout(payloads.len(), sizes.into_iter()),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the timeout for 3t+1 parties, of which `threshold` get only a header.
    fn compute_dealt_timeout(threshold: usize, share_bytes: usize) -> Duration {
        let mut payloads = vec![Bytes::from(vec![0; share_bytes]); 3 * threshold + 1];
        payloads[..threshold].fill(Bytes::from_static(b"header"));
        compute_gateway_timeout(&payloads, 2 * threshold + 1)
    }

    #[test]
    fn a_gateway_keeps_a_dealt_upload_for_a_round_of_ranges_on_a_slow_link() {
        // At 49 parties, 16 ranges of 196 KiB take 25.7 s at 1 Mbit/s, and 36 s beside other traffic.
        assert!(compute_dealt_timeout(16, 320_000) > Duration::from_secs(36));
        assert_eq!(
            compute_dealt_timeout(16, 1000),
            Duration::from_millis(20_400)
        );
        assert_eq!(
            compute_dealt_timeout(5, 320_000),
            Duration::from_millis(10_500)
        );
        assert_eq!(
            compute_gateway_timeout(&[vec![0; 320_000].into()], 7),
            STALL_TIMEOUT
        );
    }
}
