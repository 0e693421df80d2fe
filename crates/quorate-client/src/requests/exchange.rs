//! One request to many parties, repeated until each has answered.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::{Channel, ChannelEvent, Environment};
use crate::requests::relay::Relay;

pub(crate) const BUSY_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A transient refusal is followed by another request after this delay plus [`estimate_upload_time`].
/// It exceeds a round trip, so that no request is under way when a quorum's refusal ends the exchange.
const REFUSAL_RETRY_DELAY: Duration = Duration::from_secs(2);
/// An unanswered request is repeated after this time plus [`estimate_upload_time`], because an
/// overflowing send queue drops messages without closing the connection.
const RESEND_INTERVAL: Duration = Duration::from_secs(10);
/// While a response is arriving, an overdue repetition is postponed by this time.
const RESEND_POSTPONEMENT: Duration = Duration::from_secs(1);
const SLOW_LINK_BYTES_PER_MILLISECOND: u64 = 2_000;
/// Another party is dialed or used once the bank's own party has not answered for this long.
pub(crate) const OWN_PARTY_TIMEOUT: Duration = Duration::from_millis(600);
/// One is also dialed once a request that it has relayed takes this long.
const RELAYED_REQUEST_TIMEOUT: Duration = Duration::from_millis(1800);
/// A request asks for a further gateway whenever its age has doubled, and at least at this interval.
const MAX_GATEWAY_INTERVAL: Duration = Duration::from_secs(8);
const FULL_PARTIES_ACTIVITY: &str = "waiting for a party that has capacity for a further client";

pub(crate) struct Exchange<'a, E: Environment> {
    client: &'a Client<E>,
    channel: E::Channel,
    body: RequestBody,
    /// A smaller request, and the parties that get it because they have not asked for `body`.
    offer: Option<(RequestBody, PartySet)>,
    /// The requests that single parties get in place of `body`.
    individual_bodies: BTreeMap<PartyId, RequestBody>,
    activity: &'static str,
    deadline: Timestamp,
    /// The parties that owe a final answer, with the time at which the request is repeated.
    resend_times: BTreeMap<PartyId, Timestamp>,
    /// The parties to which the request was repeated after a delay.
    repeated_parties: PartySet,
    /// The parties whose last answer was discarded, so that no other one is under way.
    retried_parties: PartySet,
    /// The parties that have sent a result share since their last request.
    share_senders: PartySet,
    answered_parties: PartySet,
    refusals: BTreeMap<PartyId, Refusal>,
    /// The parties whose answers the caller has, and that were asked again. Only their refusals count.
    rechecked_parties: PartySet,
    recheck_at: Option<Timestamp>,
    unreachable_parties: PartySet,
    relay: Relay,
    /// When a further gateway is requested, unless all parties are dialed.
    dial_at: Option<Timestamp>,
    started_at: Timestamp,
    /// Whether a party has refused the connection for lack of capacity, and none has answered since.
    is_party_full: bool,
    /// When the request is relayed once its timeouts have started.
    deferred_relay_at: Option<Timestamp>,
}

impl<'a, E: Environment> Exchange<'a, E> {
    /// Prepares the request without sending it. `activity` names it in a timeout error.
    pub(crate) fn new(
        client: &'a Client<E>,
        activity: &'static str,
        body: RequestBody,
        deadline: Timestamp,
    ) -> Self {
        client.progress.report_wait(activity);
        Self {
            client,
            started_at: client.environment.get_time(),
            is_party_full: false,
            channel: client.environment.open_channel(),
            body,
            offer: None,
            individual_bodies: BTreeMap::new(),
            activity,
            deadline: client.progress.extend_deadline(deadline),
            resend_times: BTreeMap::new(),
            repeated_parties: PartySet::default(),
            retried_parties: PartySet::default(),
            share_senders: PartySet::default(),
            answered_parties: PartySet::default(),
            refusals: BTreeMap::new(),
            rechecked_parties: PartySet::default(),
            recheck_at: None,
            unreachable_parties: PartySet::default(),
            relay: Relay::new(client.environment.get_time()),
            deferred_relay_at: None,
            dial_at: (client.environment.is_dialing_deferred())
                .then(|| client.compute_fallback_deadline(OWN_PARTY_TIMEOUT)),
        }
    }

    /// Sends the request to all parties.
    pub(crate) fn start_request(
        client: &'a Client<E>,
        activity: &'static str,
        body: RequestBody,
        deadline: Timestamp,
    ) -> Self {
        let mut exchange = Self::new(client, activity, body, deadline);
        exchange.send_request(client.roster.get_parties());
        exchange
    }

    /// Sends the request to the connected parties, and neither dials another nor relays it.
    pub(crate) fn start_without_dialing(
        client: &'a Client<E>,
        activity: &'static str,
        body: RequestBody,
        deadline: Timestamp,
    ) -> Self {
        let mut exchange = Self::new(client, activity, body, deadline);
        (exchange.dial_at, exchange.relay.next_attempt_at) = (None, Timestamp(u64::MAX));
        exchange.send_request(client.environment.get_connected_parties());
        exchange
    }

    /// Sends a request whose answers wait for an upload. [`Self::relay_once`] must follow, and [`Self::start_timeouts`] after that upload.
    pub(crate) fn start_without_timeouts(
        client: &'a Client<E>,
        activity: &'static str,
        body: RequestBody,
    ) -> Self {
        let never = Timestamp(u64::MAX);
        let mut exchange = Self::start_request(client, activity, body, never);
        exchange.dial_at = None;
        exchange
    }

    /// Relays the request to the unconnected parties, through the upload's `gateway` if it has one.
    pub(crate) fn relay_once(&mut self, gateway: Option<PartyId>) {
        if let Some(party) = gateway {
            self.relay.select_relay(party);
        }
        self.relay_request();
        let never = Timestamp(u64::MAX);
        self.deferred_relay_at = Some(std::mem::replace(&mut self.relay.next_attempt_at, never));
    }

    /// Sets the `deadline`, and starts to relay the request again and to add gateways in time.
    pub(crate) fn start_timeouts(&mut self, deadline: Timestamp) {
        if let Some(time) = self.deferred_relay_at.take() {
            self.deadline = self.client.progress.extend_deadline(deadline);
            self.relay.next_attempt_at = time;
            self.started_at = self.client.environment.get_time();
            self.client.progress.report_wait(self.activity);
            self.dial_at = (self.client.environment.is_dialing_deferred()).then(|| {
                self.client
                    .compute_fallback_deadline(RELAYED_REQUEST_TIMEOUT)
            });
        }
    }

    /// Sends `body` in place of the request to all parties that owe a final answer.
    pub(crate) fn replace_request(&mut self, body: RequestBody) {
        self.body = body;
        self.send_request(self.resend_times.keys().copied().collect());
        self.relay_request();
    }

    fn relay_request(&mut self) {
        let parties = (self.resend_times.keys().copied())
            .filter(|party| !self.individual_bodies.contains_key(party))
            .collect();
        let refusing_parties = self.refusals.keys().copied().collect();
        self.relay.relay_request(
            self.client,
            &mut self.channel,
            (parties, refusing_parties),
            &self.body,
        );
    }

    /// Sends `offer` in place of the request, until a party answers with `ListNeeded`.
    pub(crate) fn set_offer(&mut self, offer: RequestBody) {
        self.offer = Some((offer, self.client.roster.get_parties()));
    }

    /// Lets the bank's own party pass the request on at once, if the others have not been dialed.
    pub(crate) fn relay_to_undialed_parties(&mut self) {
        if self.dial_at.is_some() && !self.relay.has_started() {
            self.relay.next_attempt_at = self.client.environment.get_time();
            self.dial_at = Some(
                self.client
                    .compute_fallback_deadline(RELAYED_REQUEST_TIMEOUT),
            );
        }
    }

    /// Records that an answer is arriving, which may extend the deadline.
    pub(crate) fn record_progress(&mut self) {
        (self.client.progress).record_activity(self.client.environment.get_time());
        self.deadline = self.client.progress.extend_deadline(self.deadline);
    }

    pub(crate) fn get_deadline(&self) -> Timestamp {
        self.deadline
    }

    pub(crate) fn send_request(&mut self, parties: PartySet) {
        self.rechecked_parties = self.rechecked_parties - parties;
        self.transmit_request(parties);
    }

    fn transmit_request(&mut self, mut parties: PartySet) {
        self.retried_parties = self.retried_parties - parties;
        self.share_senders = self.share_senders - parties;
        let upload_time = estimate_upload_time(self.client, &self.body);
        let resend_at = self.client.compute_deadline(RESEND_INTERVAL + upload_time);
        self.resend_times
            .extend(parties.iter().map(|party| (party, resend_at)));
        if let Some((offer, receivers)) = &self.offer {
            self.channel.send_request(parties & *receivers, offer);
            parties = parties - *receivers;
        }
        for (&party, body) in &self.individual_bodies {
            if parties.contains(party) {
                let target = PartySet::from_iter([party]);
                if (self.client.environment.get_connected_parties()).contains(party) {
                    self.channel.send_request(target, body);
                } else {
                    let parties = (self.resend_times.keys().copied().collect(), target);
                    (self.relay).forward_request(self.client, &mut self.channel, parties, body);
                }
                parties = parties.without_party(party);
            }
        }
        if !parties.is_empty() {
            self.channel.send_request(parties, &self.body);
        }
    }

    /// Replaces the request to `party` by `body`. It is relayed whenever it is sent without a connection.
    pub(crate) fn send_individual_request(&mut self, party: PartyId, body: RequestBody) {
        self.individual_bodies.insert(party, body);
        self.send_request(PartySet::from_iter([party]));
    }

    /// Stops repeating the request to `party`, and ignores its further answers.
    pub(crate) fn end_request(&mut self, party: PartyId) {
        self.resend_times.remove(&party);
    }

    fn add_gateway(&mut self) {
        let environment = &self.client.environment;
        environment.add_gateway();
        let interval = (environment.get_time() - self.started_at).min(MAX_GATEWAY_INTERVAL);
        self.dial_at =
            (environment.is_dialing_deferred()).then(|| self.client.compute_deadline(interval));
    }

    /// Lets the new gateway `party` pass the request on, because the previous one may have failed.
    fn relay_through_gateway(&mut self, party: PartyId) {
        if self.client.environment.is_dialing_deferred() && self.relay.select_relay(party) {
            let next_attempt_at = self.relay.next_attempt_at;
            self.relay_request();
            if self.deferred_relay_at.is_some() {
                self.relay.next_attempt_at = next_attempt_at;
            }
        }
    }

    /// Relays the request again if an upload has moved to `gateway` since.
    pub(crate) fn follow_gateway(&mut self, gateway: PartyId) {
        if self.relay.last_relay != Some(gateway) {
            self.relay_through_gateway(gateway);
        }
    }

    /// Discards the answer of `party`, and asks it again after `delay`.
    pub(crate) fn repeat_request(&mut self, party: PartyId, delay: Duration) {
        self.rechecked_parties = self.rechecked_parties.without_party(party);
        self.schedule_request(party, delay);
    }

    fn schedule_request(&mut self, party: PartyId, delay: Duration) {
        if self.dial_at.is_some() {
            self.relay.reset_backoff();
        }
        self.retried_parties.insert(party);
        self.answered_parties = self.answered_parties.without_party(party);
        self.resend_times
            .insert(party, self.client.compute_deadline(delay));
    }

    /// Returns the next answer. Fails at the deadline, or when the refusals are conclusive.
    pub(crate) async fn receive_answer(&mut self) -> Result<(PartyId, ResponseBody), ClientError> {
        let answer = self.receive_answer_before(Timestamp(u64::MAX)).await?;
        answer.ok_or_else(|| self.build_timeout_error())
    }

    /// Like [`Self::receive_answer`], but returns `None` at `time` or at the deadline.
    pub(crate) async fn receive_answer_before(
        &mut self,
        time: Timestamp,
    ) -> Result<Option<(PartyId, ResponseBody)>, ClientError> {
        let until = time;
        loop {
            let time = until.min(self.deadline);
            let wake_at = self
                .resend_times
                .values()
                .copied()
                .chain(self.dial_at)
                .chain(self.recheck_at)
                .fold(time.min(self.relay.next_attempt_at), Timestamp::min);
            match self.channel.receive_event(wake_at).await {
                Some(event) => {
                    if let Some(event) = self.relay.unwrap_event(self.client, event)
                        && let Some(answer) = self.handle_event(event)?
                    {
                        return Ok(Some(answer));
                    }
                }
                None if wake_at == time => return Ok(None),
                None if Some(wake_at) == self.dial_at => self.add_gateway(),
                None if Some(wake_at) == self.recheck_at => self.recheck_answers(),
                None if wake_at == self.relay.next_attempt_at => self.relay_request(),
                None => self.resend_overdue_requests(wake_at),
            }
        }
    }

    /// Returns whether `refusal` can supersede the answers that other parties have given before they learned its cause.
    /// A proposal that one party has confirmed has taken effect, so only the end of its job supersedes that.
    fn may_supersede_answers(&self, refusal: &Refusal) -> bool {
        match self.body {
            RequestBody::CancelJob(..) => matches!(refusal, Refusal::UnknownJob(_)),
            RequestBody::GetDefinition(_)
            | RequestBody::GetOccurrence { .. }
            | RequestBody::GetAmendmentRegister(_)
            | RequestBody::GetSlot(_)
            | RequestBody::GetLateSlot(_)
            | RequestBody::InspectLateSlot(_)
            | RequestBody::GetNewestInputs(_)
            | RequestBody::GetStatus(_) => true,
            _ => false,
        }
    }

    /// Asks the parties that have answered again, while others refuse. Otherwise neither side might reach a quorum.
    fn recheck_answers(&mut self) {
        let is_superseding = |refusal| self.may_supersede_answers(refusal);
        self.recheck_at = (self.refusals.values().any(is_superseding))
            .then(|| self.client.compute_deadline(REFUSAL_RETRY_DELAY));
        let busy_parties = self.resend_times.keys().chain(self.refusals.keys());
        let parties = self.answered_parties - busy_parties.copied().collect();
        if self.recheck_at.is_some() && !parties.is_empty() {
            self.rechecked_parties = self.rechecked_parties | parties;
            self.transmit_request(parties);
            self.relay_request();
        }
    }

    /// Repeats the requests that are overdue at `time`, unless the answer may be arriving or queued behind another
    /// one. A party would send a further copy, which would delay the other shares and the next request.
    fn resend_overdue_requests(&mut self, time: Timestamp) {
        let mut postponed_parties = self.client.environment.get_sending_parties();
        if !postponed_parties.is_empty() {
            postponed_parties = (postponed_parties | self.share_senders) - self.retried_parties;
        }
        let postponed_time = self.client.compute_deadline(RESEND_POSTPONEMENT);
        let mut parties = PartySet::default();
        for (&party, resend_at) in &mut self.resend_times {
            if *resend_at <= time && postponed_parties.contains(party) {
                *resend_at = postponed_time;
            } else if *resend_at <= time {
                parties.insert(party);
            }
        }
        self.repeated_parties = self.repeated_parties | parties;
        self.transmit_request(parties);
    }

    /// Returns the first 2t+1 answers for which `accept` returns a value.
    pub(crate) async fn collect_quorum<T>(
        &mut self,
        mut accept: impl FnMut(PartyId, ResponseBody) -> Option<T>,
    ) -> Result<Vec<(PartyId, T)>, ClientError> {
        let mut values = Vec::new();
        while values.len() < self.client.get_quorum_size() {
            let (party, answer) = self.receive_answer().await?;
            values.extend(accept(party, answer).map(|value| (party, value)));
        }
        Ok(values)
    }

    /// Returns accepted answers until there are `count` of them, or until the time that
    /// `get_grace_period` returns has passed since the first. There is at least one.
    pub(crate) async fn collect_available<T>(
        &mut self,
        count: usize,
        mut accept: impl FnMut(ResponseBody) -> Option<T>,
        get_grace_period: impl Fn(&[(PartyId, T)]) -> Duration,
    ) -> Result<Vec<(PartyId, T)>, ClientError> {
        let mut values = Vec::new();
        while values.is_empty() {
            let (party, answer) = self.receive_answer().await?;
            values.extend(accept(answer).map(|value| (party, value)));
        }
        let started_at = self.client.environment.get_time();
        while values.len() < count && !self.resend_times.is_empty() {
            let time = started_at + get_grace_period(&values);
            let Some((party, answer)) = self.receive_answer_before(time).await? else {
                break;
            };
            values.extend(accept(answer).map(|value| (party, value)));
        }
        Ok(values)
    }

    pub(crate) fn build_timeout_error(&self) -> ClientError {
        ClientError::Timeout {
            activity: match self.is_party_full {
                true => FULL_PARTIES_ACTIVITY,
                false => self.activity,
            },
            answer_count: self.answered_parties.len(),
            refusal: find_common_refusal(&self.refusals),
            is_disconnected: self.answered_parties.is_empty()
                && !self.is_party_full
                && self.client.environment.get_connected_parties().is_empty(),
        }
    }

    /// Returns whether `refusal`, the most frequent one, ends an exchange that `required_count` parties can refuse.
    fn is_conclusive(&self, refusal: &Refusal, required_count: usize) -> bool {
        let final_count = (self.refusals.values())
            .filter(|other| !other.is_transient())
            .count();
        let is_credible =
            !refusal.is_transient() && final_count > self.client.roster.get_parameters().threshold;
        // Only the caller can remove these causes, by uploading and reserving again.
        let needs_new_attempt = matches!(refusal, Refusal::ContentMissing | Refusal::NotReserved)
            && matches!(
                self.body,
                RequestBody::CreateJob(_) | RequestBody::AmendSeries { .. }
            );
        count_supporting_refusals(&self.refusals, refusal) >= required_count
            || (self.refusals.len() >= required_count && (is_credible || needs_new_attempt))
    }

    fn handle_event(
        &mut self,
        event: ChannelEvent,
    ) -> Result<Option<(PartyId, ResponseBody)>, ClientError> {
        let quorum_size = self.client.get_quorum_size();
        let blocking_count = self.client.roster.get_parties().len() + 1 - quorum_size;
        if matches!(event, ChannelEvent::Response(..)) && std::mem::take(&mut self.is_party_full) {
            self.client.progress.report_wait(self.activity);
        }
        match event {
            ChannelEvent::Full { has_progressed } => {
                if self.client.environment.get_connected_parties().is_empty() {
                    self.is_party_full = true;
                    self.client.progress.report_wait(FULL_PARTIES_ACTIVITY);
                    if has_progressed {
                        self.record_progress();
                    }
                }
            }
            ChannelEvent::Refused(party, reason) => {
                self.unreachable_parties.insert(party);
                if self.unreachable_parties.len() >= blocking_count {
                    return Err(ClientError::ConnectionRefused(reason));
                }
            }
            ChannelEvent::Connected(party) => {
                if self.resend_times.contains_key(&party) {
                    self.unreachable_parties = self.unreachable_parties.without_party(party);
                    self.transmit_request(PartySet::from_iter([party]));
                }
                self.relay_through_gateway(party);
            }
            ChannelEvent::Response(party, _) if !self.resend_times.contains_key(&party) => {}
            ChannelEvent::Response(party, ResponseBody::Busy | ResponseBody::Moved) => {
                let delay = BUSY_RETRY_DELAY
                    + estimate_transfer_time(self.body.get_upload_size_bytes() as u64) / 10;
                self.schedule_request(party, delay);
            }
            ChannelEvent::Response(party, ResponseBody::Roster(view))
                if !matches!(self.body, RequestBody::Roster(_)) =>
            {
                if let RequestBody::CreateJob(definition)
                | RequestBody::ReserveJobs {
                    definition: Some(definition),
                    ..
                } = &self.body
                {
                    let version = definition.value.specification.roster_version;
                    self.client.adopt_links(version, &view.links);
                    if self.client.roster.get_version() > version {
                        return Err(ClientError::OutdatedRoster);
                    }
                }
                self.schedule_request(party, BUSY_RETRY_DELAY);
            }
            ChannelEvent::Response(party, ResponseBody::ListNeeded) => {
                if let Some((_, receivers)) = &mut self.offer
                    && receivers.contains(party)
                {
                    *receivers = receivers.without_party(party);
                    self.transmit_request(PartySet::from_iter([party]));
                }
            }
            // A tombstone is final. The parties that answered before it reached them never refuse.
            ChannelEvent::Response(_, ResponseBody::Refused(refusal @ Refusal::DeletedJob(_))) => {
                return Err(refusal.into());
            }
            ChannelEvent::Response(party, ResponseBody::Refused(refusal)) => {
                self.relay_to_undialed_parties();
                // A quorum may need the party's answer once the cause has passed.
                if refusal.is_transient() {
                    let delay = match refusal {
                        Refusal::UnknownJob(_) | Refusal::ContentMissing | Refusal::NotReserved => {
                            BUSY_RETRY_DELAY
                        }
                        _ => REFUSAL_RETRY_DELAY + estimate_upload_time(self.client, &self.body),
                    };
                    self.schedule_request(party, delay);
                } else {
                    self.resend_times.remove(&party);
                }
                if self.recheck_at.is_none() && self.may_supersede_answers(&refusal) {
                    self.recheck_at = Some(self.client.compute_deadline(REFUSAL_RETRY_DELAY));
                }
                self.refusals.insert(party, refusal);
                // An upload needs a quorum. Any other request can take effect through one party,
                // and a lagging party may refuse it wrongly, so only a quorum's refusal counts.
                let required_count = if self.body.is_upload() {
                    blocking_count
                } else {
                    quorum_size
                };
                if let Some(refusal) = find_common_refusal(&self.refusals)
                    .filter(|refusal| self.is_conclusive(refusal, required_count))
                {
                    return Err(refusal.into());
                }
            }
            ChannelEvent::Response(party, _) if self.rechecked_parties.contains(party) => {
                self.resend_times.remove(&party);
                self.refusals.remove(&party);
                self.answered_parties.insert(party);
            }
            // Further chunks follow, and show that the request has not been lost.
            ChannelEvent::Response(party, answer @ ResponseBody::Content(..)) => {
                let resend_at = self.client.compute_deadline(RESEND_INTERVAL);
                self.resend_times.insert(party, resend_at);
                self.refusals.remove(&party);
                self.answered_parties.insert(party);
                return Ok(Some((party, answer)));
            }
            ChannelEvent::Response(party, answer) => {
                if matches!(answer, ResponseBody::ResultShare(_)) {
                    self.share_senders.insert(party);
                    let resend_at = self.client.compute_deadline(RESEND_INTERVAL);
                    self.resend_times.insert(party, resend_at);
                }
                if !matches!(
                    answer,
                    ResponseBody::Unfinished
                        | ResponseBody::InputMissing
                        | ResponseBody::InputHeld
                        | ResponseBody::ResultShare(_)
                ) {
                    self.resend_times.remove(&party);
                }
                self.refusals.remove(&party);
                if !matches!(answer, ResponseBody::InputMissing) {
                    self.answered_parties.insert(party);
                }
                return Ok(Some((party, answer)));
            }
        }
        Ok(None)
    }
}

impl<E: Environment> Drop for Exchange<'_, E> {
    fn drop(&mut self) {
        if self.body.is_upload() {
            // On a slow link the further copies would delay the next upload. A cancellation before the
            // answer would also drop the first copy, which then might never arrive.
            self.channel.cancel_uploads(self.repeated_parties);
        } else {
            let parties = self.resend_times.keys().copied().collect();
            self.channel.send_request(parties, &RequestBody::Withdraw);
        }
    }
}

/// Returns the most frequent one of `refusals`, unless one says that the job is closed. That makes the
/// others irrelevant. In a tie, a final refusal precedes a transient one.
pub(crate) fn find_common_refusal(refusals: &BTreeMap<PartyId, Refusal>) -> Option<Refusal> {
    let count_equal =
        |refusal: &&Refusal| refusals.values().filter(|other| other == refusal).count();
    let get_rank = |refusal: &&Refusal| {
        let is_closed = matches!(refusal, Refusal::JobClosed(_));
        (is_closed, count_equal(refusal), !refusal.is_transient())
    };
    refusals.values().max_by_key(get_rank).cloned()
}

/// Returns the number of `refusals` that are final or have the cause of `refusal`. Another transient cause
/// says nothing about that one, and may pass first.
pub(crate) fn count_supporting_refusals(
    refusals: &BTreeMap<PartyId, Refusal>,
    refusal: &Refusal,
) -> usize {
    let is_supporting =
        |other: &&Refusal| !other.is_transient() || discriminant(*other) == discriminant(refusal);
    refusals.values().filter(is_supporting).count()
}

/// Returns how long `size_bytes` take on a slow link.
pub(crate) fn estimate_transfer_time(size_bytes: u64) -> Duration {
    Duration::from_millis(size_bytes / SLOW_LINK_BYTES_PER_MILLISECOND)
}

/// Returns how long a copy of `body` for each party takes on a slow link.
pub(crate) fn estimate_upload_time<E: Environment>(
    client: &Client<E>,
    body: &RequestBody,
) -> Duration {
    let size_bytes = body.get_upload_size_bytes() * client.roster.get_parties().len();
    estimate_transfer_time(size_bytes as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closed_job_is_reported_before_full_disks() {
        let closed = Refusal::JobClosed("daily".parse().unwrap());
        let full = Refusal::Storage("the disk is full".to_owned());
        for full_count in 1..3 {
            let refusals = (0..=full_count).map(|index| {
                (
                    PartyId(index),
                    [&full, &closed][usize::from(index == 0)].clone(),
                )
            });
            assert_eq!(
                find_common_refusal(&refusals.collect()),
                Some(closed.clone())
            );
        }
    }
}
