//! What a sender has sent of one bundle, and what each receiver has confirmed.
//!
//! No timer repeats data, because a slow link would then carry it twice. A timer only queues an empty
//! range behind the data, from which the receiver can tell whether anything was lost.

use std::time::Duration;

use bytes::Bytes;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::message::{StorageOutcome, TransferId, TransferRange, TransferStatus};
use super::share_order::Selection;

const MIN_QUERY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(4);
/// How long the second copy of a bundle at a silent forwarder yields to the first copies of others.
const DEFERRAL_DURATION: Duration = Duration::from_secs(3);

/// Whether a receiver has memory for its copy.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Admission {
    /// Data is sent without a round trip for the answer.
    #[default]
    Assumed,
    /// Only queries are sent.
    Awaited,
    Granted,
}

/// The state of the copy for one receiver.
#[derive(Clone, Default)]
struct CopyState {
    sent_bytes: u64,
    confirmed_bytes: u64,
    generation: u32,
    admission: Admission,
    targets: PartySet,
    /// When the first range with data was queued, after any cancellation.
    started_at: Timestamp,
    /// Set by a range with data, and cleared by a cancellation.
    is_started: bool,
    /// When the copy was last confirmed to grow, or got its targets.
    changed_at: Timestamp,
    query_at: Timestamp,
    query_interval: Duration,
}

/// One bundle at its sender.
pub(super) struct Outgoing {
    id: TransferId,
    /// The party that the bank runs, whose copy does not cross the bank's link.
    pub own_party: Option<PartyId>,
    /// One for all receivers, or one for each party.
    payloads: Vec<Bytes>,
    receivers: PartySet,
    required_count: usize,
    /// Indexed by party.
    copies: Vec<CopyState>,
    storing_parties: PartySet,
    refusing_parties: PartySet,
    finished_at: Option<Timestamp>,
    /// The number of transfers that the sender had started before this one.
    sequence_number: u64,
    /// Set once a silent forwarder has kept its copy. Until this time, later transfers go first.
    deferred_until: Option<Timestamp>,
    pub selection: Selection,
    /// Whether [`super::Sender::take_outcome_queries`] has asked the receivers.
    pub is_queried: bool,
}

impl Outgoing {
    pub(super) fn new(
        id: TransferId,
        own_party: Option<PartyId>,
        payloads: Vec<Bytes>,
        receivers: PartySet,
        required_count: usize,
        sequence_number: u64,
    ) -> Self {
        let copy_count = (receivers.iter().last()).map_or(0, |party| party.to_index() + 1);
        Self {
            id,
            own_party,
            payloads,
            receivers,
            required_count,
            copies: vec![CopyState::default(); copy_count],
            storing_parties: PartySet::default(),
            refusing_parties: PartySet::default(),
            finished_at: None,
            sequence_number,
            deferred_until: None,
            selection: Selection::default(),
            is_queried: false,
        }
    }

    pub(super) fn get_id(&self) -> &TransferId {
        &self.id
    }

    pub(super) fn get_receivers(&self) -> PartySet {
        self.receivers
    }

    /// Returns the receivers that have no outcome.
    pub(super) fn get_pending_receivers(&self) -> PartySet {
        self.receivers - self.storing_parties - self.refusing_parties
    }

    pub(super) fn get_required_count(&self) -> usize {
        self.required_count
    }

    pub(super) fn get_receipt_count(&self) -> usize {
        (self.storing_parties & self.receivers).len()
    }

    pub(super) fn count_missing_receipts(&self) -> usize {
        (self.required_count).saturating_sub(self.storing_parties.len())
    }

    /// Returns whether `parties` can complete the required receipts.
    pub(super) fn can_finish_with(&self, parties: PartySet) -> bool {
        (self.storing_parties | (self.get_pending_receivers() & parties)).len()
            >= self.required_count
    }

    /// Returns when the required receipts had arrived, or could no longer arrive.
    pub(super) fn get_finish_time(&self) -> Option<Timestamp> {
        self.finished_at
    }

    pub(super) fn is_finished(&self) -> bool {
        self.finished_at.is_some()
    }

    /// Returns whether the transfer lacks receipts, and one of `reachable_parties` without an outcome lacks bytes.
    pub(super) fn needs_link(&self, reachable_parties: PartySet) -> bool {
        let lacks_bytes = |party| self.get_missing_bytes(party) > 0;
        !self.is_finished()
            && (self.get_pending_receivers() & reachable_parties)
                .iter()
                .any(lacks_bytes)
    }

    /// Returns whether any one copy serves every party.
    pub(super) fn is_shared(&self) -> bool {
        self.payloads.len() == 1
    }

    /// Returns the number of different copies.
    pub(super) fn get_payload_count(&self) -> usize {
        self.payloads.len()
    }

    /// Returns the size of the largest copy.
    pub(super) fn get_size_bytes(&self) -> u64 {
        self.payloads.iter().map(Bytes::len).max().unwrap_or(0) as u64
    }

    /// Returns the size of the copies for all receivers.
    pub(super) fn get_total_bytes(&self) -> u64 {
        let payloads = self.receivers.iter().map(|party| self.get_payload(party));
        payloads.map(|payload| payload.len() as u64).sum()
    }

    pub(super) fn get_confirmed_bytes(&self, party: PartyId) -> u64 {
        (self.copies.get(party.to_index())).map_or(0, |copy| copy.confirmed_bytes)
    }

    /// Returns the bytes of its copy that the receiver `party` has not confirmed.
    pub(super) fn get_missing_bytes(&self, party: PartyId) -> u64 {
        self.get_payload(party).len() as u64 - self.get_confirmed_bytes(party)
    }

    /// Returns whether the copy for `party` has about the largest size.
    fn has_large_copy(&self, party: PartyId) -> bool {
        self.get_payload(party).len() as u64 > self.get_size_bytes() / 2
    }

    /// Returns the large copies that have crossed the link.
    fn iter_complete_copies(&self) -> impl Iterator<Item = &CopyState> {
        ((self.receivers - PartySet::from_iter(self.own_party)).iter())
            .filter(|&party| self.get_missing_bytes(party) == 0 && self.has_large_copy(party))
            .map(|party| &self.copies[party.to_index()])
    }

    /// Returns the first time after `start_time` at which a large copy had crossed the link.
    pub(super) fn find_first_completion(&self, start_time: Timestamp) -> Option<Timestamp> {
        self.iter_complete_copies()
            .map(|copy| copy.changed_at)
            .filter(|&time| time > start_time)
            .min()
    }

    /// Returns the shortest time that a large copy took to cross the link.
    pub(super) fn find_shortest_copy_duration(&self) -> Option<Duration> {
        self.iter_complete_copies()
            .map(|copy| copy.changed_at - copy.started_at)
            .min()
    }

    pub(super) fn get_unconfirmed_bytes(&self, party: PartyId) -> u64 {
        let copy = self.copies.get(party.to_index());
        copy.map_or(0, |copy| copy.sent_bytes - copy.confirmed_bytes)
    }

    /// Returns when the copy for `party` started, if it has unconfirmed bytes.
    pub(super) fn get_backlog_start(&self, party: PartyId) -> Option<Timestamp> {
        (self.get_unconfirmed_bytes(party) > 0).then(|| self.copies[party.to_index()].started_at)
    }

    /// Returns the confirmed fraction of what has to cross the sender's link.
    pub(super) fn get_progress(&self) -> f64 {
        let sizes = self.copies.iter().map(|copy| copy.confirmed_bytes);
        match self.is_shared() {
            true => sizes.max().unwrap_or(0) as f64 / self.get_size_bytes().max(1) as f64,
            false => sizes.sum::<u64>() as f64 / self.get_total_bytes().max(1) as f64,
        }
    }

    pub(super) fn get_last_change_time(&self) -> Timestamp {
        let times = self.copies.iter().map(|copy| copy.changed_at);
        times.max().unwrap_or_default()
    }

    /// Returns since when `party` has had both the whole bundle and targets for it.
    pub(super) fn get_forwarding_start(&self, party: PartyId) -> Option<Timestamp> {
        let copy = self.copies.get(party.to_index())?;
        let is_complete = copy.confirmed_bytes == self.get_payload(party).len() as u64;
        (is_complete && !copy.targets.is_empty()).then_some(copy.changed_at)
    }

    /// Returns whether `party` has targets, and every range for it is queued or has arrived.
    pub(super) fn is_delegated_to(&self, party: PartyId) -> bool {
        self.copies.get(party.to_index()).is_some_and(|copy| {
            !copy.targets.is_empty() && copy.sent_bytes == self.get_payload(party).len() as u64
        })
    }

    /// Lets later transfers go first, because a forwarder that is only frozen completes this one.
    pub(super) fn defer_transfer(&mut self, now: Timestamp) {
        self.deferred_until.get_or_insert(now + DEFERRAL_DURATION);
    }

    pub(super) fn was_deferred(&self) -> bool {
        self.deferred_until.is_some()
    }

    /// Returns the key by which the transfers share a link.
    pub(super) fn get_sort_key(&self, now: Timestamp) -> (bool, u64) {
        (Some(now) < self.deferred_until, self.sequence_number)
    }

    /// Asks the receiver `party` to forward the bundle to the receivers that have no outcome.
    pub(super) fn request_forwarding(&mut self, now: Timestamp, party: PartyId) {
        let targets = self.get_pending_receivers().without_party(party);
        let copy = &mut self.copies[party.to_index()];
        if copy.targets.is_empty() && !targets.is_empty() {
            (copy.targets, copy.changed_at, copy.query_at) = (targets, now, now);
        }
    }

    /// Makes the next range for `party` due at once, even if it is empty.
    pub(super) fn schedule_query(&mut self, party: PartyId) {
        if let Some(copy) = self.copies.get_mut(party.to_index()) {
            copy.query_at = Timestamp::default();
        }
    }

    /// Returns whether the receiver `party` has no memory for its copy yet.
    pub(super) fn awaits_admission(&self, party: PartyId) -> bool {
        self.copies[party.to_index()].admission == Admission::Awaited
    }

    /// Makes the copy for the receiver `party` wait for admission, unless it has started.
    pub(super) fn require_admission(&mut self, party: PartyId) {
        let copy = &mut self.copies[party.to_index()];
        if copy.admission == Admission::Assumed && copy.sent_bytes == 0 {
            copy.admission = Admission::Awaited;
        }
    }

    /// Treats the unconfirmed ranges for `party` as unsent, and returns whether there were any.
    pub(super) fn rewind_copy(&mut self, party: PartyId) -> bool {
        self.copies.get_mut(party.to_index()).is_some_and(|copy| {
            copy.targets = PartySet::default();
            let has_unconfirmed_bytes = copy.sent_bytes > copy.confirmed_bytes;
            if has_unconfirmed_bytes {
                (copy.sent_bytes, copy.is_started) = (copy.confirmed_bytes, false);
            }
            has_unconfirmed_bytes
        })
    }

    /// Applies the progress in `status`. Returns whether the queued ranges for `party` are obsolete.
    pub(super) fn apply_status(
        &mut self,
        now: Timestamp,
        party: PartyId,
        status: &TransferStatus,
    ) -> bool {
        if !self.receivers.contains(party) {
            return false;
        }
        let received_bytes = (status.received_bytes).min(self.get_payload(party).len() as u64);
        let copy = &mut self.copies[party.to_index()];
        if received_bytes > copy.confirmed_bytes {
            (copy.confirmed_bytes, copy.changed_at) = (received_bytes, now);
            copy.sent_bytes = copy.sent_bytes.max(received_bytes);
            copy.query_interval = Duration::ZERO;
        }
        let is_misaligned = status.misaligned_generation == Some(copy.generation);
        if is_misaligned {
            (copy.sent_bytes, copy.confirmed_bytes) = (received_bytes, received_bytes);
            copy.generation += 1;
        }
        if status.is_admitted {
            copy.admission = Admission::Granted;
        } else if is_misaligned {
            (copy.admission, copy.query_at) = (Admission::Awaited, now);
        }
        is_misaligned
    }

    pub(super) fn record_outcome(
        &mut self,
        now: Timestamp,
        party: PartyId,
        outcome: &StorageOutcome,
    ) {
        match outcome {
            Ok(_) => self.storing_parties.insert(party),
            Err(_) => self.refusing_parties.insert(party),
        };
        let possible_count = (self.storing_parties | self.get_pending_receivers()).len();
        if self.storing_parties.len() >= self.required_count
            // The sender's own receipt may still come.
            || possible_count + 1 < self.required_count
            || self.get_pending_receivers().is_empty()
        {
            self.finished_at.get_or_insert(now);
        }
    }

    /// Returns the next range for the receiver `party`, or an empty one if a query is due.
    /// `get_limit_bytes` maps an offset to the largest size of a range there.
    pub(super) fn take_range(
        &mut self,
        now: Timestamp,
        party: PartyId,
        get_limit_bytes: impl FnOnce(u64) -> u64,
    ) -> Option<TransferRange> {
        let size_bytes = self.get_payload(party).len() as u64;
        let copy = &mut self.copies[party.to_index()];
        let offset = copy.sent_bytes;
        if copy.admission == Admission::Awaited {
            return (now >= copy.query_at).then(|| {
                copy.query_at = now + MIN_QUERY_INTERVAL;
                TransferRange {
                    offset,
                    generation: copy.generation,
                    targets: copy.targets,
                    awaits_admission: true,
                    ..TransferRange::new_query(self.id.clone(), size_bytes)
                }
            });
        }
        copy.sent_bytes = size_bytes.min(offset + get_limit_bytes(offset));
        if copy.sent_bytes == offset {
            if offset == 0 || now < copy.query_at {
                return None;
            }
            copy.query_interval =
                (copy.query_interval + MIN_QUERY_INTERVAL).min(MAX_QUERY_INTERVAL);
        } else if !copy.is_started {
            (copy.is_started, copy.started_at) = (true, now);
        }
        copy.query_at = now + copy.query_interval.max(MIN_QUERY_INTERVAL);
        let (end, generation, targets) = (copy.sent_bytes, copy.generation, copy.targets);
        Some(TransferRange {
            offset,
            generation,
            targets,
            data: self.get_payload(party).slice(offset as usize..end as usize),
            ..TransferRange::new_query(self.id.clone(), size_bytes)
        })
    }

    fn get_payload(&self, party: PartyId) -> &Bytes {
        &self.payloads[if self.is_shared() {
            0
        } else {
            party.to_index()
        }]
    }
}
