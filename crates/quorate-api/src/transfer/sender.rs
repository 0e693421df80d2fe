//! Sends bundles to the parties, oldest first.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::message::{PROBE_PADDING, StorageOutcome, TransferId, TransferRange, TransferStatus};
use super::outgoing::Outgoing;
use super::route::{
    Route, RouteSelector, SAMPLE_BYTES, SATURATION_MBIT, Strategy, compute_forwarding_timeout,
    compute_transmission_time,
};
use super::share_order::{ShareOrder, compute_share_range_bytes};

/// On a link that may be slow, ranges grow from the first size to the second.
const FIRST_RANGE_BYTES: u64 = 4 << 10;
const SLOW_RANGE_BYTES: u64 = 16_000;
const SLOW_WINDOW_BYTES: u64 = 1 << 20;
const FAST_RANGE_BYTES: u64 = 512 << 10;
const FAST_WINDOW_BYTES: u64 = 32 << 20;
/// What all banks together may have in flight to one party, which is less than it can reserve.
const TOTAL_SHARE_WINDOW_BYTES: u64 = 128 << 20;
/// Explicit shares saturate a link once together they fall this far behind [`SATURATION_MBIT`].
const SHARE_RATE_TOLERANCE: Duration = Duration::from_millis(500);
/// The largest limit of [`Sender::set_lingering_limit`].
const MAX_LINGERING_BYTES: u64 = 512 << 20;
/// Explicit shares are expensive to repair, so they are sent until no copy has grown for this long.
const SHARE_LINGER_DURATION: Duration = Duration::from_secs(10);
/// A party's report of a saturated link holds for this long.
const SATURATION_REPORT_LIFETIME: Duration = Duration::from_secs(2);

/// What the owner of a [`Sender`] has to do. The ranges for one party must share a FIFO queue.
#[derive(Debug)]
pub enum Output {
    /// Queues the range for these parties.
    Send(PartySet, TransferRange),
    /// Drops the queued ranges of the transfer for this party.
    Cancel(PartyId, TransferId),
}

/// The outgoing transfers of a client or party.
pub struct Sender {
    strategy: Strategy,
    selector: RouteSelector,
    route: Route,
    share_order: ShareOrder,
    transfers: Vec<Outgoing>,
    lingering_limit_bytes: u64,
    started_count: u64,
    confirmed_bytes: u64,
    /// While explicit shares lack receipts, when their confirmed bytes no longer prove a fast link.
    saturated_at: Option<Timestamp>,
    /// The parties that have reported a saturated link, with the time of the report.
    saturated_parties: BTreeMap<PartyId, Timestamp>,
    reachable_parties: PartySet,
    outputs: Vec<Output>,
}

impl Sender {
    /// Creates a sender without transfers.
    pub fn new(strategy: Strategy) -> Self {
        Self {
            strategy,
            selector: RouteSelector::new(Timestamp::default()),
            route: Route::Probe(PartySet::default()),
            share_order: ShareOrder::default(),
            transfers: Vec::new(),
            lingering_limit_bytes: MAX_LINGERING_BYTES,
            started_count: 0,
            confirmed_bytes: 0,
            saturated_at: None,
            saturated_parties: BTreeMap::new(),
            reachable_parties: PartySet::default(),
            outputs: Vec::new(),
        }
    }

    /// Queues a bundle until `required_count` parties store it. `payloads` has one entry for all
    /// `receivers`, or with [`Strategy::Direct`] one for each party. The bank runs `own_party`.
    pub fn add_transfer(
        &mut self,
        id: TransferId,
        own_party: Option<PartyId>,
        payloads: Vec<Bytes>,
        receivers: PartySet,
        required_count: usize,
    ) {
        self.remove_transfer(&id);
        let transfer = Outgoing::new(
            id,
            own_party,
            payloads,
            receivers,
            required_count,
            self.started_count,
        );
        self.transfers.push(transfer);
        self.started_count += 1;
    }

    /// Measures the link with the probe `id`, unless the route is known. The parameters are those that
    /// [`Self::add_transfer`] will get.
    pub fn start_probe(
        &mut self,
        now: Timestamp,
        id: TransferId,
        own_party: PartyId,
        receivers: PartySet,
        required_count: usize,
    ) {
        if self.strategy == Strategy::Adaptive
            && self.transfers.is_empty()
            && !self.selector.has_recent_route(now)
        {
            let payloads = vec![Bytes::from_static(&PROBE_PADDING)];
            self.add_transfer(id, Some(own_party), payloads, receivers, required_count);
        }
    }

    /// Ends the oldest finished transfer of explicit shares while all of them exceed `limit_bytes`.
    pub fn set_lingering_limit(&mut self, limit_bytes: u64) {
        self.lingering_limit_bytes = limit_bytes.min(MAX_LINGERING_BYTES);
    }

    /// Sets the measured round-trip times to the peers. Their median is due to the sender's own link, so no
    /// party counts as silent or slow for it.
    pub fn set_round_trip_times(&mut self, times: &[Option<Duration>]) {
        let mut times = Vec::from_iter(times.iter().flatten().copied());
        times.sort_unstable();
        if let Some(&median) = times.get(times.len().saturating_sub(1) / 2) {
            self.selector.set_round_trip_time(median);
        }
    }

    /// Ends a transfer and cancels its queued ranges.
    pub fn remove_transfer(&mut self, id: &TransferId) {
        self.remove_transfers(|transfer| transfer.get_id() == id);
    }

    /// Returns whether there is neither a transfer nor an output.
    pub fn is_idle(&self) -> bool {
        self.transfers.is_empty() && self.outputs.is_empty()
    }

    /// Returns the fraction of the transfer that has crossed the sender's link, unless it has ended.
    pub fn get_progress(&self, id: &TransferId) -> Option<f64> {
        let transfer = self.transfers.iter().find(|entry| entry.get_id() == id);
        transfer.map(Outgoing::get_progress)
    }

    /// Returns whether the transfer still waits for its required receipts.
    pub fn lacks_receipts(&self, id: &TransferId) -> bool {
        (self.transfers.iter()).any(|entry| entry.get_id() == id && !entry.is_finished())
    }

    /// Returns whether a bundle without its receipts has yet to cross the sender's link.
    pub fn has_unsent_bundle(&self) -> bool {
        (self.transfers.iter()).any(|entry| {
            !entry.is_finished() && !entry.get_id().is_probe() && entry.get_progress() < 1.0
        })
    }

    /// Cancels all queued ranges. [`Self::poll_outputs`] repeats them for the parties that it is given.
    pub fn cancel_ranges(&mut self) {
        for transfer in &mut self.transfers {
            let receivers = transfer.get_receivers();
            cancel_copies(transfer, receivers, &mut self.outputs);
        }
    }

    /// Returns one query per transfer, which may overtake its ranges. A receiver that gets the bundle from
    /// another sender then reports its outcome, which cancels its copy.
    pub fn take_outcome_queries(&mut self) -> Vec<(PartySet, TransferRange)> {
        let transfers = (self.transfers.iter_mut()).filter(|entry| entry.is_shared());
        let take_query = |transfer: &mut Outgoing| {
            (!std::mem::replace(&mut transfer.is_queried, true)).then(|| {
                let query = TransferRange {
                    // No copy has this generation, so the answer rewinds none.
                    generation: u32::MAX,
                    ..TransferRange::new_query(transfer.get_id().clone(), transfer.get_size_bytes())
                };
                (transfer.get_pending_receivers(), query)
            })
        };
        transfers.filter_map(take_query).collect()
    }

    /// Returns the bytes that must cross a slow link before the transfer starts.
    pub fn get_queued_bytes(&self, id: &TransferId) -> u64 {
        let earlier = self
            .transfers
            .iter()
            .take_while(|entry| entry.get_id() != id);
        let unfinished =
            earlier.filter(|entry| self.route != Route::Direct && !entry.is_finished());
        unfinished
            .map(|entry| (entry.get_size_bytes() as f64 * (1.0 - entry.get_progress())) as u64)
            .sum()
    }

    /// Returns the bytes that receivers have confirmed since the sender was created.
    pub fn get_confirmed_bytes(&self) -> u64 {
        self.confirmed_bytes
    }

    /// Returns whether the transfers fill a slow link.
    pub fn is_link_saturated(&self, now: Timestamp) -> bool {
        match self.strategy {
            Strategy::Direct => {
                self.saturated_at.is_some_and(|time| now >= time)
                    && self
                        .transfers
                        .iter()
                        .any(|entry| entry.needs_link(self.reachable_parties))
            }
            _ => self.selector.is_link_saturated(now),
        }
    }

    /// Returns when the rate of a copy last changed the route to direct copies.
    pub fn get_fast_sample_time(&self) -> Timestamp {
        self.selector.fast_sample_at
    }

    /// Returns whether the transfer has ended, or has its receipts and has reached all but a few of
    /// the `responsive_parties`. It then need not delay the bank's next one.
    pub fn is_delivered(&self, id: &TransferId, responsive_parties: PartySet) -> bool {
        let transfer = self.transfers.iter().find(|entry| entry.get_id() == id);
        transfer.is_none_or(|transfer| {
            let lagging_count = (transfer.get_pending_receivers() & responsive_parties).len();
            !transfer.is_shared()
                && transfer.is_finished()
                && lagging_count <= transfer.get_payload_count() / 8
        })
    }

    /// Applies a status from `party`.
    pub fn handle_status(
        &mut self,
        now: Timestamp,
        party: PartyId,
        id: &TransferId,
        status: &TransferStatus,
    ) {
        self.selector.record_answer(now, party, status);
        if status.is_link_saturated {
            self.saturated_parties.entry(party).or_insert(now);
        } else {
            self.saturated_parties.remove(&party);
        }
        let Some(transfer) = self.transfers.iter_mut().find(|entry| entry.get_id() == id) else {
            return;
        };
        let previous_bytes = transfer.get_confirmed_bytes(party);
        let is_obsolete = transfer.is_queried
            && transfer.get_unconfirmed_bytes(party) > 0
            && status.received_bytes >= transfer.get_size_bytes();
        if transfer.apply_status(now, party, status) || is_obsolete {
            self.outputs.push(Output::Cancel(party, id.clone()));
        }
        let confirmed_bytes = transfer.get_confirmed_bytes(party);
        let added_bytes = confirmed_bytes.saturating_sub(previous_bytes);
        self.confirmed_bytes += added_bytes;
        // The copy for the bank's own party does not cross the bank's link.
        if added_bytes > 0 && Some(party) != transfer.own_party {
            let is_complete = confirmed_bytes == transfer.get_size_bytes();
            if let Some(time) = &mut self.saturated_at {
                let credit = compute_transmission_time(added_bytes, SATURATION_MBIT);
                *time = (*time + credit).min(now + SHARE_RATE_TOLERANCE);
            }
            self.share_order.record_confirmation(now, added_bytes);
            self.selector.record_confirmed_bytes(now, added_bytes);
            self.selector
                .record_rate(now, party, status.rate, is_complete);
        }
        for (party, outcome) in &status.outcomes {
            transfer.record_outcome(now, *party, outcome);
        }
    }

    /// Counts an outcome that no status carries, such as that of the sending party.
    pub fn record_outcome(
        &mut self,
        now: Timestamp,
        party: PartyId,
        id: &TransferId,
        outcome: &StorageOutcome,
    ) {
        if let Some(transfer) = self.transfers.iter_mut().find(|entry| entry.get_id() == id) {
            transfer.record_outcome(now, party, outcome);
        }
    }

    /// Records that the messages of most parties are late, which the sender's own link explains best.
    pub fn record_congestion(&mut self, now: Timestamp) {
        if self.transfers.iter().any(|entry| !entry.is_finished()) {
            self.selector.record_congestion(now);
        }
    }

    /// Asks `party` what it has, because messages in either direction may have been lost.
    pub fn handle_reconnection(&mut self, party: PartyId) {
        (self.transfers.iter_mut()).for_each(|transfer| transfer.schedule_query(party));
    }

    /// Runs the timers and returns what to send. `reachable_parties` are ordered nearest first.
    pub fn poll_outputs(&mut self, now: Timestamp, reachable_parties: &[PartyId]) -> Vec<Output> {
        self.remove_transfers(|transfer| is_expired(now, transfer));
        self.limit_lingering_transfers();
        self.update_route(now, reachable_parties);
        if !matches!(self.route, Route::Probe(_)) {
            self.remove_transfers(|transfer| transfer.get_id().is_probe());
        }
        self.transfers.sort_by_key(|entry| entry.get_sort_key(now));
        let reachable: PartySet = reachable_parties.iter().copied().collect();
        self.reachable_parties = reachable;
        let saturated: PartySet = (self.saturated_parties.iter())
            .filter_map(|(&party, &time)| {
                (now - time < SATURATION_REPORT_LIFETIME).then_some(party)
            })
            .collect();
        let oldest_index = (self.transfers.iter())
            .position(|entry| !entry.is_finished() && !entry.get_id().is_probe());
        self.saturated_at = oldest_index.map(|_| {
            let time = self.saturated_at.unwrap_or(now + SHARE_RATE_TOLERANCE);
            // The deficit is bounded, so that a link that has recovered soon counts as fast.
            time + (now - time).saturating_sub(SHARE_RATE_TOLERANCE)
        });
        let has_shares = self.transfers.iter().all(|entry| !entry.is_shared());
        let first_receivers = (has_shares && self.is_link_saturated(now)).then(|| {
            (self.share_order).select_receivers(now, &mut self.transfers, reachable_parties)
        });
        // A party that has no memory for one copy would drop the later ones too.
        let mut full_parties = PartySet::default();
        let mut window_usage = [0; u8::MAX as usize + 1];
        for (index, transfer) in self.transfers.iter_mut().enumerate() {
            let selected = first_receivers.as_ref().map(|receivers| receivers[index]);
            if let Some(parties) = selected {
                let others = transfer.get_pending_receivers() - parties;
                let others = others - PartySet::from_iter(transfer.own_party);
                cancel_copies(transfer, others, &mut self.outputs);
            }
            let mut parties = match self.route {
                Route::Direct
                    if transfer.is_shared() && transfer.can_finish_with(reachable - saturated) =>
                {
                    transfer.get_pending_receivers() - saturated
                }
                Route::Direct | Route::Fallback => {
                    selected.unwrap_or(transfer.get_pending_receivers())
                }
                Route::Probe(parties) if Some(index) == oldest_index => parties,
                // The confirmations of the padding in flight still count once a bundle has replaced it.
                Route::Probe(parties) if transfer.get_id().is_probe() => match oldest_index {
                    Some(_) => {
                        cancel_copies(transfer, parties, &mut self.outputs);
                        PartySet::default()
                    }
                    None => parties,
                },
                Route::Through(party) if transfer.is_finished() && transfer.was_deferred() => {
                    cancel_copies(transfer, PartySet::from_iter([party]), &mut self.outputs);
                    PartySet::default()
                }
                Route::Through(party)
                    if !transfer.is_finished() || transfer.get_confirmed_bytes(party) > 0 =>
                {
                    transfer.request_forwarding(now, party);
                    PartySet::from_iter([party])
                }
                _ => PartySet::default(),
            };
            if let Some(party) = transfer.own_party
                && transfer.get_pending_receivers().contains(party)
            {
                parties.insert(party);
            }
            let sampled_parties = match self.route {
                Route::Through(_) if Some(index) == oldest_index => {
                    self.selector.get_sampled_parties() - parties
                }
                _ => PartySet::default(),
            };
            let mut ranges = Vec::new();
            for party in ((parties | sampled_parties) & reachable & transfer.get_receivers()).iter()
            {
                if full_parties.contains(party) {
                    transfer.require_admission(party);
                } else if transfer.awaits_admission(party) {
                    full_parties.insert(party);
                }
                let used_bytes = &mut window_usage[party.to_index()];
                let end = if parties.contains(party) {
                    u64::MAX
                } else {
                    SAMPLE_BYTES
                };
                fill_window(
                    now,
                    self.route,
                    transfer,
                    (party, end),
                    used_bytes,
                    &mut ranges,
                );
            }
            let sends = ranges
                .into_iter()
                .map(|(parties, range)| Output::Send(parties, range));
            self.outputs.extend(sends);
        }
        std::mem::take(&mut self.outputs)
    }

    fn update_route(&mut self, now: Timestamp, reachable_parties: &[PartyId]) {
        let Some(newest) = self.transfers.last() else {
            return;
        };
        let (own_party, receivers) = (newest.own_party, newest.get_receivers());
        let route = match self.strategy {
            Strategy::Direct => Route::Direct,
            Strategy::Through(party) => Route::Through(party),
            Strategy::Adaptive => {
                // A party is no receiver of its own bank's bundles, but stores them too.
                let count = reachable_parties.len()
                    + usize::from(own_party.is_some_and(|party| !receivers.contains(party)));
                let has_quorum = count >= newest.get_required_count();
                let mut candidates = reachable_parties.to_vec();
                candidates.retain(|&party| Some(party) != own_party);
                (self.selector).select_route(now, &self.transfers, &candidates, has_quorum)
            }
        };
        let get_parties = |route| match route {
            Route::Direct | Route::Fallback => receivers - PartySet::from_iter(own_party),
            Route::Probe(parties) => parties,
            Route::Through(party) => PartySet::from_iter([party]),
        };
        let previous = std::mem::replace(&mut self.route, route);
        if route == previous {
            return;
        }
        if self.strategy == Strategy::Adaptive {
            tracing::debug!(?route, "the route of the uploads changed");
        }
        if let (Route::Through(party), Route::Through(_)) = (previous, route)
            && let Some(buffered_bytes) = self.selector.estimate_buffered_bytes(now, party)
        {
            return self.leave_silent_forwarder(now, party, buffered_bytes);
        }
        let stopped_parties = match previous {
            // Its ranges are too large to measure a slow link with.
            Route::Direct => get_parties(previous),
            _ => get_parties(previous) - get_parties(route),
        };
        for transfer in &mut self.transfers {
            cancel_copies(transfer, stopped_parties, &mut self.outputs);
            if let Route::Probe(parties) = route {
                parties
                    .iter()
                    .for_each(|party| transfer.schedule_query(party));
            }
        }
    }

    /// Completes the copies of which `party` has probably got half, and cancels its others.
    /// `buffered_bytes` have crossed the link without a confirmation.
    fn leave_silent_forwarder(&mut self, now: Timestamp, party: PartyId, buffered_bytes: u64) {
        let mut unconfirmed_bytes = 0;
        for transfer in &mut self.transfers {
            unconfirmed_bytes += transfer.get_unconfirmed_bytes(party);
            if transfer.is_delegated_to(party)
                && unconfirmed_bytes <= buffered_bytes + transfer.get_size_bytes() / 2
            {
                transfer.defer_transfer(now);
            } else {
                cancel_copies(transfer, PartySet::from_iter([party]), &mut self.outputs);
            }
        }
    }

    fn limit_lingering_transfers(&mut self) {
        let mut lingering =
            (self.transfers.iter()).filter(|entry| entry.is_finished() && !entry.is_shared());
        if lingering
            .clone()
            .map(Outgoing::get_total_bytes)
            .sum::<u64>()
            > self.lingering_limit_bytes
            && let (Some(oldest), Some(_)) = (lingering.next(), lingering.next())
        {
            self.remove_transfer(&oldest.get_id().clone());
        }
    }

    fn remove_transfers(&mut self, is_removed: impl Fn(&Outgoing) -> bool) {
        for mut transfer in self.transfers.extract_if(.., |entry| is_removed(entry)) {
            let receivers = transfer.get_receivers();
            cancel_copies(&mut transfer, receivers, &mut self.outputs);
        }
    }
}

/// A finished transfer continues for a while. The parties that are slower fetch the bundle later.
fn is_expired(now: Timestamp, transfer: &Outgoing) -> bool {
    transfer
        .get_finish_time()
        .is_some_and(|time| match transfer.is_shared() {
            _ if transfer.get_pending_receivers().is_empty() => true,
            true => now - time > compute_forwarding_timeout(transfer),
            false => now - time.max(transfer.get_last_change_time()) > SHARE_LINGER_DURATION,
        })
}

fn cancel_copies(transfer: &mut Outgoing, parties: PartySet, outputs: &mut Vec<Output>) {
    for party in parties.iter() {
        if transfer.rewind_copy(party) {
            outputs.push(Output::Cancel(party, transfer.get_id().clone()));
        }
    }
}

/// Adds the ranges for `party` that start before `end` to `ranges`, in which parties share equal ones.
/// `used_bytes` counts the unconfirmed bytes of this transfer and the older ones.
fn fill_window(
    now: Timestamp,
    route: Route,
    transfer: &mut Outgoing,
    (party, end): (PartyId, u64),
    used_bytes: &mut u64,
    ranges: &mut Vec<(PartySet, TransferRange)>,
) {
    let is_shared = transfer.is_shared();
    let payload_count = transfer.get_payload_count() as u64;
    let window_bytes = match route {
        Route::Direct => FAST_WINDOW_BYTES.min(TOTAL_SHARE_WINDOW_BYTES / payload_count),
        _ => SLOW_WINDOW_BYTES.max(transfer.get_size_bytes() / 4),
    };
    let share_range_bytes = compute_share_range_bytes(transfer.get_payload_count());
    *used_bytes += transfer.get_unconfirmed_bytes(party);
    while let Some(range) = transfer.take_range(now, party, |offset| match route {
        _ if *used_bytes >= window_bytes || offset >= end => 0,
        Route::Direct if is_shared => FAST_RANGE_BYTES,
        Route::Direct => share_range_bytes,
        _ => offset.clamp(FIRST_RANGE_BYTES, SLOW_RANGE_BYTES),
    }) {
        *used_bytes += range.data.len() as u64;
        let get_key = |range: &TransferRange| {
            (
                range.offset,
                range.data.len(),
                range.generation,
                range.targets,
            )
        };
        if is_shared
            && route == Route::Direct
            && let Some(entry) = ranges
                .iter_mut()
                .find(|entry| get_key(&entry.1) == get_key(&range))
        {
            entry.0.insert(party);
        } else {
            ranges.push((PartySet::from_iter([party]), range));
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::identity::Signature;
    use quorate_types::ids::{BankId, Digest};

    use super::*;

    const START: Timestamp = Timestamp(1_000_000);
    const PARTIES: [PartyId; 4] = [PartyId(0), PartyId(1), PartyId(2), PartyId(3)];

    fn start_transfer(payload_count: usize) -> (Sender, TransferId) {
        let id = TransferId {
            attempt: 0,
            header: Digest::default(),
            bank: BankId(0),
            job: "job".parse().unwrap(),
        };
        let mut sender = Sender::new(Strategy::Direct);
        let payloads = vec![Bytes::from_static(b"data"); payload_count];
        sender.add_transfer(
            id.clone(),
            Some(PartyId(0)),
            payloads,
            PartySet::from_iter(PARTIES),
            3,
        );
        (sender, id)
    }

    #[test]
    fn a_saturated_party_gets_a_copy_only_if_the_quorum_may_need_it() {
        let is_served = |delay, reachable_parties| {
            let (mut sender, id) = start_transfer(1);
            let status = TransferStatus {
                is_link_saturated: true,
                ..TransferStatus::default()
            };
            sender.handle_status(START, PARTIES[3], &id, &status);
            (sender.poll_outputs(START + delay, reachable_parties).iter()).any(
                |output| matches!(output, Output::Send(parties, _) if parties.contains(PARTIES[3])),
            )
        };
        assert!(!is_served(Duration::ZERO, &PARTIES[..]));
        assert!(is_served(Duration::ZERO, &PARTIES[1..]));
        assert!(is_served(SATURATION_REPORT_LIFETIME, &PARTIES[..]));
    }

    #[test]
    fn no_failure_during_an_outage_affects_the_route_after_it() {
        let (mut sender, id) = start_transfer(1);
        sender.strategy = Strategy::Adaptive;
        sender.poll_outputs(START, &PARTIES);
        assert_eq!(sender.route, Route::Direct);
        sender.handle_status(START, PARTIES[1], &id, &TransferStatus::default());
        sender.poll_outputs(START, &PARTIES[..2]);
        assert_ne!(sender.route, Route::Direct);
        sender.poll_outputs(START, &PARTIES);
        assert_eq!(sender.route, Route::Direct);
    }

    #[test]
    fn shares_for_unreachable_parties_do_not_saturate_the_link() {
        let (mut sender, id) = start_transfer(PARTIES.len());
        let later = START + 2 * SHARE_RATE_TOLERANCE;
        sender.poll_outputs(START, &PARTIES[..3]);
        assert!(sender.is_link_saturated(later));
        let status = TransferStatus {
            received_bytes: 4,
            ..TransferStatus::default()
        };
        for &party in &PARTIES[..3] {
            sender.handle_status(START, party, &id, &status);
        }
        assert!(!sender.is_link_saturated(later));
    }

    /// Party 1 has its copy before the link counts as saturated, party 2 is slow, and party 3 starts late.
    #[test]
    fn a_returning_party_gets_its_share_while_the_selected_party_is_slow() {
        const COPY_BYTES: u64 = 8 << 20;
        const STEP: Duration = Duration::from_millis(100);
        /// 1 Mbit/s.
        const SLOW_BYTES_PER_STEP: u64 = 12_500;
        let receipt = Signature::from_bytes(&[0; 64]);
        let find_first_send_step = |return_step| {
            let (mut sender, id) = start_transfer(PARTIES.len());
            let payloads = vec![Bytes::from(vec![0; COPY_BYTES as usize]); PARTIES.len()];
            sender.add_transfer(
                id.clone(),
                Some(PartyId(0)),
                payloads,
                PartySet::from_iter(PARTIES),
                3,
            );
            let build_status = |received_bytes| TransferStatus {
                received_bytes,
                ..TransferStatus::default()
            };
            (0..600).find(|&step| {
                let now = START + STEP * step;
                if step == 3 {
                    for &party in &PARTIES[..2] {
                        sender.handle_status(now, party, &id, &build_status(COPY_BYTES));
                        sender.record_outcome(now, party, &id, &Ok(receipt));
                    }
                }
                let status = build_status(SLOW_BYTES_PER_STEP * u64::from(step));
                sender.handle_status(now, PARTIES[2], &id, &status);
                let reachable_parties = &PARTIES[..if step < return_step { 3 } else { 4 }];
                (sender.poll_outputs(now, reachable_parties).iter()).any(
                    |output| matches!(output, Output::Send(parties, _) if parties.contains(PARTIES[3])),
                )
            })
        };
        assert_eq!(find_first_send_step(80), Some(80));
        // Party 2 is selected at 0.9 s, and has the 0.3 s of the fastest copy plus 1 s.
        assert_eq!(find_first_send_step(10), Some(22));
    }

    /// Returns when all 3t+1 parties get their copies, if the `threshold` selected ones confirm a range
    /// every `confirmation_interval`. The link interleaves their copies, so their ranges end together.
    fn find_fallback_time(threshold: u8, confirmation_interval: Duration) -> Option<Duration> {
        const STEP: Duration = Duration::from_millis(100);
        let parties = Vec::from_iter((0..=3 * threshold).map(PartyId));
        let (last_party, required_count) = (PartyId(3 * threshold), usize::from(threshold) + 1);
        let (mut sender, id) = start_transfer(parties.len());
        let range_bytes = compute_share_range_bytes(parties.len());
        let payloads = vec![Bytes::from(vec![0; 5 * range_bytes as usize]); parties.len()];
        let receivers = PartySet::from_iter(parties.clone());
        sender.add_transfer(
            id.clone(),
            Some(PartyId(0)),
            payloads,
            receivers,
            required_count,
        );
        let times = (0..).map(|step| STEP * step);
        times.take_while(|&time| time < 4 * confirmation_interval).find(|&time| {
            for &party in &parties[..required_count] {
    // The last chunks of the ranges cross the link one after another.
    let party_time = time.saturating_sub(STEP * u32::from(party.0));
    let range_count = party_time.div_duration_f64(confirmation_interval) as u64;
    let status = TransferStatus { received_bytes: range_bytes * range_count, ..TransferStatus::default() };
    sender.handle_status(START + time, party, &id, &status);
}
let outputs = sender.poll_outputs(START + time, &parties);
            !time.is_zero() && outputs.iter().any(
                |output| matches!(output, Output::Send(receivers, range) if receivers.contains(last_party) && !range.data.is_empty()),
            )
        })
    }

    #[test]
    fn a_round_of_ranges_on_a_slow_link_is_no_silence() {
        // At 1 Mbit/s a round takes 2.6 s with 16 parties and 25.7 s with 49, without other traffic.
        assert_eq!(find_fallback_time(5, Duration::from_secs(4)), None);
        assert_eq!(find_fallback_time(16, Duration::from_secs(36)), None);
        let silent_time = find_fallback_time(5, Duration::from_secs(3600));
        assert!(silent_time.is_some_and(|time| time < Duration::from_secs(7)));
    }
}
