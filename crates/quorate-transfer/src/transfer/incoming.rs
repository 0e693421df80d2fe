//! One bundle at a party that receives it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use quorate_api::transfer::{RateSample, StorageOutcome, TransferRange, TransferStatus};
use quorate_component::peers::timeouts::{TRANSFER_EVICTION_TIMEOUT, TRANSFER_TURN_TIMEOUT};
use quorate_types::ids::{ClientId, PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::admission::COPY_COUNT;
use super::assembly::Assembly;
use super::receiver::Upstream;

/// How long an interrupted transfer can be resumed.
const PARTIAL_LIFETIME: Duration = Duration::from_secs(600);
/// How long any other transfer is remembered after its last range.
const IDLE_LIFETIME: Duration = Duration::from_secs(60);
/// A sender that is probing names the targets only after the data.
const PAYLOAD_LIFETIME: Duration = Duration::from_secs(2);
/// A peer that waits for admission repeats its query every second, until it ends the transfer.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(2500);
const MAX_UPSTREAM_COUNT: usize = 32;

enum State {
    /// A sender has asked for the status.
    Announced,
    /// A sender has waited for admission since this time.
    Queued(Timestamp),
    Receiving(Assembly),
    Complete(Bytes),
    /// A quorum of other parties stores the bundle. Only its unpacked copy remains, until it is written.
    Unwritten,
    /// The payload is no longer needed.
    Released,
}

pub(super) struct Incoming {
    size_bytes: u64,
    state: State,
    /// Since when a stalled transfer has waited for the memory to continue.
    suspended_at: Option<Timestamp>,
    rate: RateSample,
    upstreams: BTreeSet<Upstream>,
    requested_targets: PartySet,
    started_targets: PartySet,
    is_verifying: bool,
    outcomes: BTreeMap<PartyId, StorageOutcome>,
    /// The former values of `outcomes`, which peers may still be relaying.
    replaced_outcomes: Vec<(PartyId, StorageOutcome)>,
    contacted_at: Timestamp,
    progressed_at: Timestamp,
    admitted_at: Timestamp,
}

impl Incoming {
    pub(super) fn new(now: Timestamp, size_bytes: u64) -> Self {
        Self {
            size_bytes,
            state: State::Announced,
            suspended_at: None,
            rate: RateSample::default(),
            upstreams: BTreeSet::new(),
            requested_targets: PartySet::default(),
            started_targets: PartySet::default(),
            is_verifying: false,
            outcomes: BTreeMap::new(),
            replaced_outcomes: Vec::new(),
            contacted_at: now,
            progressed_at: now,
            admitted_at: now,
        }
    }

    /// Returns whether `range` starts the transfer anew. A refusal holds for one attempt only.
    pub(super) fn is_superseded_by(&self, range: &TransferRange) -> bool {
        range.size_bytes != self.size_bytes
            || (range.offset == 0 && self.outcomes.values().any(Result::is_err))
    }

    pub(super) fn is_admitted(&self) -> bool {
        !matches!(self.state, State::Announced | State::Queued(_)) && self.suspended_at.is_none()
    }

    /// Returns whether the whole size is reserved. A stalled transfer keeps only what has arrived.
    pub(super) fn is_active(&self, now: Timestamp) -> bool {
        match self.state {
            State::Receiving(_) => now - self.progressed_at < TRANSFER_TURN_TIMEOUT,
            State::Complete(_) => true,
            _ => false,
        }
    }

    /// Returns whether the transfer makes progress, but has been arriving for longer than a turn.
    pub(super) fn is_slow(&self, now: Timestamp) -> bool {
        matches!(self.state, State::Receiving(_))
            && self.is_active(now)
            && now - self.admitted_at >= TRANSFER_TURN_TIMEOUT
    }

    /// Returns whether further data needs a reservation.
    pub(super) fn needs_admission(&self, now: Timestamp) -> bool {
        !self.is_active(now) && !matches!(self.state, State::Unwritten | State::Released)
    }

    /// Returns whether a sender has asked this party to forward the bundle.
    pub(super) fn may_forward(&self) -> bool {
        !self.requested_targets.is_empty()
    }

    /// Returns since when a sender that is still present has waited for admission.
    pub(super) fn get_queue_time(&self, now: Timestamp) -> Option<Timestamp> {
        let time = match self.state {
            State::Queued(time) => Some(time),
            _ => self.suspended_at,
        };
        time.filter(|_| self.has_client() || now - self.contacted_at < QUEUE_TIMEOUT)
    }

    pub(super) fn get_contact_time(&self) -> Timestamp {
        self.contacted_at
    }

    pub(super) fn get_received_bytes(&self) -> u64 {
        match &self.state {
            State::Announced | State::Queued(_) => 0,
            State::Receiving(assembly) => assembly.get_received_bytes(),
            State::Complete(_) | State::Unwritten | State::Released => self.size_bytes,
        }
    }

    pub(super) fn get_missing_bytes(&self) -> u64 {
        self.size_bytes - self.get_received_bytes()
    }

    /// Returns the size that is in memory, averaged over the [`COPY_COUNT`] copies.
    pub(super) fn get_buffered_bytes(&self) -> u64 {
        match self.state {
            State::Released => 0,
            State::Unwritten => self.size_bytes / COPY_COUNT,
            _ => self.get_received_bytes(),
        }
    }

    pub(super) fn get_reserved_bytes(&self, now: Timestamp) -> u64 {
        match self.is_active(now) {
            true => self.size_bytes,
            false => self.get_buffered_bytes(),
        }
    }

    /// Returns what a client is about to send.
    pub(super) fn get_expected_bytes(&self, now: Timestamp) -> u64 {
        let is_active = self.is_admitted()
            && self.has_client()
            && now - self.progressed_at < TRANSFER_TURN_TIMEOUT;
        u64::from(is_active) * self.get_missing_bytes()
    }

    /// Returns whether a client may be waiting for the transfer.
    pub(super) fn is_pending(&self) -> bool {
        !matches!(
            self.state,
            State::Announced | State::Unwritten | State::Released
        )
    }

    pub(super) fn is_expired(&self, now: Timestamp) -> bool {
        let is_partial = matches!(self.state, State::Receiving(_));
        now - self.contacted_at
            > if is_partial {
                PARTIAL_LIFETIME
            } else {
                IDLE_LIFETIME
            }
    }

    /// Returns whether the transfer is incomplete, has stalled, and has no sender that waits for admission.
    pub(super) fn is_evictable(&self, now: Timestamp) -> bool {
        matches!(self.state, State::Receiving(_))
            && self.get_queue_time(now).is_none()
            && now - self.progressed_at > TRANSFER_EVICTION_TIMEOUT
    }

    pub(super) fn iter_upstreams(&self) -> impl Iterator<Item = Upstream> {
        self.upstreams.iter().copied()
    }

    pub(super) fn remove_client(&mut self, client: ClientId) {
        (self.upstreams)
            .retain(|upstream| !matches!(upstream, Upstream::Client(id, _) if *id == client));
    }

    /// Records everything in `range` except its data.
    pub(super) fn record_request(
        &mut self,
        now: Timestamp,
        upstream: Upstream,
        range: &TransferRange,
    ) {
        self.contacted_at = now;
        if !self.upstreams.contains(&upstream) {
            if self.upstreams.len() >= MAX_UPSTREAM_COUNT {
                self.upstreams.pop_first();
            }
            self.upstreams.insert(upstream);
        }
        // A client that only asks for the status has stopped waiting for admission.
        let is_query = range.data.is_empty() && !range.awaits_admission;
        if upstream.is_client() && is_query && matches!(self.state, State::Queued(_)) {
            (self.state, self.requested_targets) = (State::Announced, self.started_targets);
        }
        self.requested_targets = self.requested_targets | range.targets;
        if matches!(self.state, State::Unwritten | State::Released) && self.has_new_targets() {
            self.state = State::Announced;
        }
        if matches!(self.state, State::Announced) && range.awaits_admission {
            self.state = State::Queued(now);
        }
    }

    pub(super) fn admit_transfer(&mut self, now: Timestamp) {
        if !matches!(self.state, State::Receiving(_)) {
            self.state = State::Receiving(Assembly::new(self.size_bytes));
            self.admitted_at = now;
        }
        (self.suspended_at, self.progressed_at) = (None, now);
    }

    /// Makes the transfer wait for admission, with what has arrived.
    pub(super) fn queue_transfer(&mut self, now: Timestamp) {
        match self.state {
            State::Announced => self.state = State::Queued(now),
            State::Receiving(_) => self.suspended_at = self.suspended_at.or(Some(now)),
            _ => {}
        }
    }

    /// Adds the data of a range, if the transfer is admitted and incomplete.
    pub(super) fn insert_range(&mut self, now: Timestamp, offset: u64, data: Bytes) {
        let (State::Receiving(assembly), None) = (&mut self.state, self.suspended_at) else {
            return;
        };
        let previous_bytes = assembly.get_received_bytes();
        assembly.insert_range(now, offset, data);
        if assembly.get_received_bytes() > previous_bytes {
            (self.rate, self.progressed_at) = (assembly.get_rate(), now);
        }
        if let Some(payload) = assembly.take_payload() {
            self.state = State::Complete(payload);
        }
    }

    /// Returns the payload, if `party` has yet to verify and store it.
    pub(super) fn start_verification(&mut self, party: PartyId) -> Option<Bytes> {
        let State::Complete(payload) = &self.state else {
            return None;
        };
        let is_due =
            !self.outcomes.contains_key(&party) && !std::mem::replace(&mut self.is_verifying, true);
        is_due.then(|| payload.clone())
    }

    /// Makes the verification due again.
    pub(super) fn postpone_verification(&mut self) {
        self.is_verifying = false;
        if self.is_unwritten() {
            self.state = State::Announced;
        }
    }

    /// Returns whether only this party's disk keeps the bundle in memory.
    pub(super) fn is_unwritten(&self) -> bool {
        matches!(self.state, State::Unwritten)
    }

    /// Returns whether this party has started to forward the bundle.
    pub(super) fn is_forwarded(&self) -> bool {
        !self.started_targets.is_empty()
    }

    /// Drops the payload if `quorum_size` parties store the bundle, and `party` has no outcome yet. Unless
    /// its verification has started, `party` then lacks the bundle, and takes it from any sender.
    pub(super) fn release_replicated_payload(&mut self, party: PartyId, quorum_size: usize) {
        if matches!(self.state, State::Complete(_))
            && !self.outcomes.contains_key(&party)
            && self.outcomes.values().flatten().count() >= quorum_size
        {
            self.state = match self.is_verifying {
                true => State::Unwritten,
                false => State::Announced,
            };
        }
    }

    /// Frees the memory of the unpacked copy, once this party has its outcome.
    pub(super) fn finish_verification(&mut self) {
        if self.is_unwritten() {
            self.state = State::Released;
        }
    }

    /// Returns the payload and all of its targets, if there are new ones.
    pub(super) fn start_forwarding(&mut self) -> Option<(Bytes, PartySet)> {
        let (State::Complete(payload), true) = (&self.state, self.has_new_targets()) else {
            return None;
        };
        self.started_targets = self.requested_targets;
        Some((payload.clone(), self.started_targets))
    }

    /// Returns whether the outcome is new.
    pub(super) fn record_outcome(&mut self, party: PartyId, outcome: &StorageOutcome) -> bool {
        // Mutual upstreams would relay two outcomes of one party forever. So a replaced outcome is
        // recorded again only if it is a receipt that replaces a refusal.
        if let Some(current) = self.outcomes.get(&party) {
            let was_replaced = self.replaced_outcomes.contains(&(party, outcome.clone()));
            if current == outcome || (was_replaced && (outcome.is_err() || current.is_ok())) {
                return false;
            }
            self.replaced_outcomes.push((party, current.clone()));
        }
        self.outcomes.insert(party, outcome.clone());
        true
    }

    /// Drops the payload if `party` has its outcome and no target is to be expected. The targets follow
    /// the data by the `round_trip_time` to the sender.
    pub(super) fn release_payload(
        &mut self,
        now: Timestamp,
        party: PartyId,
        round_trip_time: Duration,
    ) {
        let lifetime = PAYLOAD_LIFETIME.max(2 * round_trip_time);
        let may_be_probe = self.rate.size_bytes > 0 && now - self.progressed_at < lifetime;
        if matches!(self.state, State::Complete(_))
            && self.outcomes.contains_key(&party)
            && !may_be_probe
        {
            self.state = State::Released;
        }
    }

    /// Returns whether the payload is in memory, although `party` has its outcome.
    pub(super) fn is_lingering(&self, party: PartyId) -> bool {
        matches!(self.state, State::Complete(_)) && self.outcomes.contains_key(&party)
    }

    /// Drops what has arrived. Later ranges are answered as if the bundle were complete.
    pub(super) fn discard_payload(&mut self) {
        (self.state, self.started_targets) = (State::Released, self.requested_targets);
        self.suspended_at = None;
    }

    /// Returns the status, without outcomes and without what depends on other transfers.
    pub(super) fn build_status(&self, forwarded_fraction: Option<f64>) -> TransferStatus {
        let fraction = forwarded_fraction.unwrap_or(f64::from(self.is_forwarded()));
        TransferStatus {
            received_bytes: self.get_received_bytes(),
            rate: self.rate,
            is_admitted: self.is_admitted(),
            forwarded_bytes: (fraction * self.size_bytes as f64) as u64,
            ..TransferStatus::default()
        }
    }

    pub(super) fn list_outcomes(&self) -> Vec<(PartyId, StorageOutcome)> {
        self.outcomes.clone().into_iter().collect()
    }

    fn has_new_targets(&self) -> bool {
        self.requested_targets != self.started_targets
    }

    pub(super) fn has_client(&self) -> bool {
        self.upstreams.iter().any(Upstream::is_client)
    }
}
