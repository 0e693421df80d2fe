//! Uploads one bundle until 2t+1 parties have signed that they store it.
//!
//! The client hands the bundle to one gateway: the bank's own party, or else the first that answers. Only explicit
//! shares that are too large for a gateway's memory go to each party from here.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_BUNDLE_BYTES;
use quorate_api::plan::BundleId;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::specification::JobInstance;
use quorate_api::statement::{BundleRefused, BundleStored, verify_statement};
use quorate_api::transfer::timeouts::{EVIDENCE_LIFETIME, REPORT_INTERVAL, SILENCE_TIMEOUT};
use quorate_api::transfer::{
    BundleData, Output, Payloads, Peers, Purpose, Rank, Sender, SignedRefusal, StorageOutcome,
    TransferId, TransferRange, TransferStatus,
};
use quorate_types::identity::Signature;
use quorate_types::ids::{BankId, Digest, JobDigest, PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::{Channel, ChannelEvent, Environment};
use crate::input::gateway::GatewaySelector;
use crate::requests::exchange::{Exchange, count_supporting_refusals, find_common_refusal};

/// How often a bundle that the parties call invalid is sent again at least, before that refusal counts.
const MIN_RESTART_COUNT: usize = 2;
/// A gateway is asked to hold more explicit shares than this only after direct copies have stalled.
const MAX_DELEGATED_SHARE_BYTES: u64 = 32 << 20;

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

pub(crate) struct Upload<'a, E: Environment> {
    client: &'a Client<E>,
    channel: E::Channel,
    id: TransferId,
    job: JobDigest,
    job_deadline: Timestamp,
    bundle: BundleId,
    /// What the bank's slot shows if this bundle is its input.
    amounts_tag: Digest,
    /// One for all parties, or one for each.
    payloads: Vec<Bytes>,
    sender: Sender,
    next_tick_at: Timestamp,
    selector: GatewaySelector,
    /// While the client sends the copies itself, when they last made progress.
    direct_progress_at: Option<Timestamp>,
    /// Only bytes beyond these are progress, so attempts that repeat each other end at the deadline.
    max_received_bytes: BTreeMap<PartyId, u64>,
    receipts: BTreeMap<PartyId, Signature>,
    refusals: BTreeMap<PartyId, Refusal>,
    /// Whether a party has said that the job has no use for the bundle, even one that had stored it.
    has_closed_refusal: bool,
    /// Whether the input may be decided, so that no party's refusal is final.
    is_proposed: bool,
    /// The calls of [`Self::restart_transfer`].
    restart_count: usize,
    has_reported_load: bool,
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
            job: job.compute_digest(),
            job_deadline: job.get_deadline(),
            bundle,
            amounts_tag,
            payloads,
            sender: Sender::new(client.roster.get_bank_party(bank)),
            next_tick_at: Timestamp::default(),
            selector: GatewaySelector::default(),
            direct_progress_at: None,
            restart_count: 0,
            has_reported_load: false,
            max_received_bytes: BTreeMap::new(),
            receipts: BTreeMap::new(),
            refusals: BTreeMap::new(),
            has_closed_refusal: false,
            is_proposed: false,
        };
        if upload.payloads.len() > 1 && upload.get_total_bytes() > MAX_DELEGATED_SHARE_BYTES {
            upload.start_transfer(None);
        } else if let Some(party) = GatewaySelector::find_first_gateway(client) {
            upload.start_transfer(Some(party));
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
            self.sender.remove_transfer(&self.id);
            self.send_outputs();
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

    /// Returns the party that forwards the upload, which is the likeliest to be responsive.
    pub(crate) fn get_gateway(&self) -> Option<PartyId> {
        self.selector.gateway.as_ref().map(|entry| entry.party)
    }

    fn has_quorum(&self) -> bool {
        self.receipts.len() >= self.client.get_quorum_size()
    }

    /// Returns whether the bundle is about to reach the parties, and none has refused it. The own party
    /// answers within the time that the others need to store it.
    fn is_nearly_delivered(&self) -> bool {
        let is_local = self.get_gateway() == self.client.roster.get_bank_party(self.id.bank);
        self.refusals.is_empty()
            && self.sender.is_leaving(&self.id)
            && !(is_local && self.receipts.is_empty())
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
            (self.advance_until(deadline, |upload| upload.has_closed_refusal)).await?;
        }
        match self.has_quorum() {
            true => Ok(()),
            false => Err(Refusal::JobClosed(job).into()),
        }
    }

    fn may_job_be_closed(&self) -> bool {
        self.client.get_wall_time() >= self.job_deadline || self.has_closed_refusal
    }

    /// Runs the upload until it has 2t+1 receipts, or until `should_stop` holds.
    async fn advance_until(
        &mut self,
        deadline: Timestamp,
        should_stop: impl Fn(&Self) -> bool,
    ) -> Result<(), ClientError> {
        let quorum_size = self.client.get_quorum_size();
        let spare_count = self.client.roster.get_parties().len() - quorum_size;
        let max_restart_count =
            (self.client.roster.get_parameters().threshold).max(MIN_RESTART_COUNT);
        self.client.progress.report_wait("storing the input");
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
                    if refusals.len() > spare_count && self.restart_count < max_restart_count =>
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
        self.sender.remove_transfer(&self.id);
        self.id.attempt = self.id.attempt.wrapping_add(1);
        self.refusals.clear();
        self.max_received_bytes.clear();
        self.selector.leave_gateway();
        if self.direct_progress_at.is_some() {
            self.start_transfer(None);
        }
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
        while self.direct_progress_at.is_some() && !self.sender.is_idle() {
            self.advance_upload().await;
        }
    }

    /// Sends what is due, and handles one event.
    async fn advance_upload(&mut self) {
        let now = self.get_time();
        if now >= self.next_tick_at {
            self.next_tick_at = now + REPORT_INTERVAL;
            self.handle_tick(now);
        }
        self.send_outputs();
        match self.channel.receive_event(self.next_tick_at).await {
            Some(ChannelEvent::Response(party, ResponseBody::Transfer(status))) => {
                self.handle_status(party, *status)
            }
            Some(ChannelEvent::Response(party, ResponseBody::Refused(refusal))) => {
                self.selector.record_refusal(party);
                self.record_refusal(party, refusal);
            }
            Some(ChannelEvent::Connected(party)) => {
                self.sender.handle_reconnection(party);
                self.next_tick_at = now;
                if self.direct_progress_at.is_none() && self.selector.needs_gateway(self.client) {
                    self.ask_candidates(PartySet::from_iter([party]));
                }
            }
            _ => {}
        }
        self.send_outputs();
    }

    fn handle_tick(&mut self, now: Timestamp) {
        if let Some(time) = self.direct_progress_at {
            if now - time > EVIDENCE_LIFETIME && !self.has_quorum() {
                // A gateway may reach the parties that the client does not.
                match self.get_total_bytes() <= MAX_BUNDLE_BYTES {
                    true => self.direct_progress_at = None,
                    false => self.start_transfer(None),
                }
            }
        } else {
            let candidates = self.selector.poll_candidates(self.client);
            self.ask_candidates(candidates);
        }
        let parties = self.client.environment.get_connected_parties().iter();
        let peers = Peers {
            round_trip_times: parties.map(|party| (party, SILENCE_TIMEOUT)).collect(),
            ..Peers::default()
        };
        self.sender.handle_tick(now, peers);
    }

    /// Asks `parties` whether they would forward the upload.
    fn ask_candidates(&mut self, parties: PartySet) {
        if !parties.is_empty() {
            let query = TransferRange {
                purpose: Purpose::Measure,
                ..TransferRange::new_query(self.id.clone(), 0)
            };
            (self.channel).send_request(parties, &RequestBody::Transfer(query.into()));
        }
    }

    /// Starts to send to `gateway`, or else to the parties themselves. They continue after what they have.
    fn start_transfer(&mut self, gateway: Option<PartyId>) {
        let (now, client) = (self.get_time(), self.client);
        self.sender.remove_transfer(&self.id);
        self.channel.cancel_uploads(client.roster.get_parties());
        let payloads = match gateway {
            Some(party) => {
                tracing::debug!(%party, "the upload has a new gateway");
                self.selector.select_gateway(client, party);
                Payloads::Upload(party, BundleData::join_payloads(&self.payloads))
            }
            None => {
                client.environment.dial_all_parties();
                Payloads::Copies(self.payloads.clone(), None)
            }
        };
        (self.direct_progress_at, self.next_tick_at) = (gateway.is_none().then_some(now), now);
        let quorum = (client.roster.get_parties(), client.get_quorum_size());
        (self.sender).add_transfer(
            now,
            (self.id.clone(), Rank::default()),
            payloads,
            quorum,
            true,
        );
        for (&party, &signature) in &self.receipts {
            (self.sender).record_outcome(now, party, &self.id, &Ok(signature));
        }
    }

    fn send_outputs(&mut self) {
        for output in self.sender.poll_outputs(self.get_time()) {
            match output {
                Output::Send(party, range) => {
                    let request = RequestBody::Transfer(range.into());
                    (self.channel).send_request(PartySet::from_iter([party]), &request)
                }
                Output::Cancel(party, _) => {
                    (self.channel).cancel_uploads(PartySet::from_iter([party]))
                }
                Output::Changed(_) => {}
            }
        }
    }

    fn handle_status(&mut self, party: PartyId, mut status: TransferStatus) {
        let (now, client) = (self.get_time(), self.client);
        if status.purpose == Purpose::Measure {
            if status.forwarding.is_some_and(|report| report.can_forward)
                && self.direct_progress_at.is_none()
                && self.selector.needs_gateway(client)
            {
                self.start_transfer(Some(party));
            }
            return;
        }
        let previous_totals = (self.receipts.len(), self.sender.get_confirmed_bytes());
        (status.outcomes).retain(|(party, outcome)| self.record_outcome(*party, outcome));
        self.sender.handle_status(now, party, &self.id, &status);
        if (self.receipts.len(), self.sender.get_confirmed_bytes()) != previous_totals {
            self.selector.record_progress(now);
            self.direct_progress_at = self.direct_progress_at.map(|_| now);
        }
        let max_bytes = self.max_received_bytes.entry(party).or_default();
        let has_new_bytes = status.received_bytes > *max_bytes;
        *max_bytes = status.received_bytes.max(*max_bytes);
        if has_new_bytes {
            client.progress.record_uploaded_bytes(now);
        }
        if let Some((observer, report)) = (client.progress.load_observer.as_ref())
            .zip(status.forwarding)
            .filter(|_| !std::mem::replace(&mut self.has_reported_load, true))
        {
            observer(report.sender_count as usize);
        }
        let has_progressed = self.selector.apply_status(client, party, &status)
            || self.receipts.len() > previous_totals.0;
        // Attempts that the parties keep refusing must not extend the deadline.
        let is_retry = self.selector.failure_count > 0 && !self.refusals.is_empty();
        if (has_new_bytes || has_progressed) && !is_retry {
            client.progress.record_activity(now);
        }
        client
            .progress
            .report_fraction(match &self.selector.gateway {
                _ if self.has_quorum() => 1.0,
                Some(gateway) => {
                    (gateway.status.forwarded_bytes as f64 / self.get_total_bytes() as f64).min(1.0)
                }
                None => self.sender.get_progress(&self.id).unwrap_or(0.0),
            });
    }

    fn record_refusal(&mut self, party: PartyId, refusal: Refusal) {
        self.has_closed_refusal |= matches!(refusal, Refusal::JobClosed(_));
        if !self.receipts.contains_key(&party) {
            self.refusals.insert(party, refusal);
        }
    }

    /// Returns whether `outcome` is valid.
    fn record_outcome(&mut self, party: PartyId, outcome: &StorageOutcome) -> bool {
        let statement = BundleStored {
            job: self.job,
            bank: self.id.bank,
            bundle: &self.bundle,
        };
        match outcome {
            Ok(_) if self.receipts.contains_key(&party) => {}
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
                self.record_refusal(party, refusal.clone());
            }
        }
        true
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
        let deadline = client.compute_deadline(EVIDENCE_LIFETIME);
        let request = RequestBody::GetSlot(job.clone());
        let mut exchange =
            Exchange::start_request(client, "reading the input slot", request, deadline);
        while let Ok((party, answer)) = exchange.receive_answer().await {
            match answer {
                ResponseBody::Slot(slot) if !slot.is_closed => {
                    exchange.repeat_request(party, SILENCE_TIMEOUT)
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
