//! Chooses between a copy for each party and one copy for a forwarder.
//!
//! The first bundle goes to the two nearest parties. If either receives it fast, so is the sender's
//! link. If neither does, the link that they have in common is taken to be slow, unless a short sample
//! reaches another party much faster. Padding can take the place of that bundle until it is ready.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::message::{RateSample, TransferStatus};
use super::outgoing::Outgoing;

const PROBE_PARTY_COUNT: usize = 2;
/// How long a probe continues after its last party has first answered.
const PROBE_DURATION: Duration = Duration::from_millis(80);
/// A probe that takes longer is competing with other traffic for a slow link.
const MAX_FAST_PROBE_DURATION: Duration = Duration::from_millis(400);
/// A bundle of up to this size is too small to measure a rate with.
const MAX_UNPROBED_BYTES: u64 = 32 << 10;
/// A smaller sample of an incomplete copy may be a burst after a retransmission.
const MIN_SAMPLE_BYTES: u64 = 256 << 10;
/// While a forwarder receives below this rate, further parties get a sample of a large bundle.
const MAX_SAMPLED_FORWARDER_MBIT: u64 = 4;
const MIN_SAMPLED_BUNDLE_BYTES: u64 = 128 << 10;
/// With the probed parties, these are more than the four that may be slow among eleven.
const SAMPLED_PARTY_COUNT: usize = 3;
/// A sample ends with the range that crosses this offset.
pub(super) const SAMPLE_BYTES: u64 = 32_000;
/// One copy that arrives at this rate selects direct copies.
const FAST_COPY_MBIT: u64 = 64;
/// Direct copies end when together they fall [`DIRECT_TOLERANCE`] behind this rate.
const MIN_DIRECT_MBIT: u64 = 100;
const DIRECT_TOLERANCE: Duration = Duration::from_millis(1200);
/// How long direct copies last once every forwarder has failed.
const FALLBACK_DURATION: Duration = Duration::from_secs(5);
/// A link is saturated while a sample of [`MIN_SATURATION_DURATION`] is below this rate.
pub(super) const SATURATION_MBIT: u64 = 25;
const MIN_SATURATION_DURATION: Duration = Duration::from_millis(150);
const SATURATION_HOLD_DURATION: Duration = Duration::from_millis(1500);
/// A silent party is replaced after this time, which doubles until a bundle is stored.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(450);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(8);
/// The timeout grows by the time that this much takes at the party's measured rate.
const PAUSE_BYTES: f64 = 128_000.0;
/// On a very slow link, this stands for the rate of a party that has not been measured.
const SLOWEST_LINK_MBIT: u64 = 1;
/// A forwarder gets this time for the receipts, plus that of its copies at [`FORWARDER_MBIT`].
const FORWARDING_TIMEOUT: Duration = Duration::from_millis(1200);
const FORWARDER_MBIT: u64 = 100;
/// A forwarder that has returned others' receipts is probably waiting for a slow target.
const PROVEN_FORWARDER_FACTOR: u32 = 4;
/// The timeouts allow for round trips of up to this time, and grow for longer ones.
const MAX_USUAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(300);
/// A longer gap between two polls means that this process was frozen.
const FREEZE_DURATION: Duration = Duration::from_millis(400);
/// What is known about the link is forgotten after this time without a transfer.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// How a [`super::Sender`] reaches the receivers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strategy {
    /// Each gets its own copy.
    Direct,
    /// This party forwards every bundle.
    Through(PartyId),
    /// The measured rate decides, and a forwarder that fails is replaced.
    Adaptive,
}

enum Mode {
    Direct {
        /// When the confirmed bytes no longer justify this mode.
        expires_at: Timestamp,
    },
    Probing {
        started_at: Timestamp,
        /// With the time of each party's first answer.
        parties: BTreeMap<PartyId, Option<Timestamp>>,
    },
    Forwarding(PartyId),
    /// Every forwarder has failed, and is tried again at this time.
    Fallback(Timestamp),
}

/// Who gets data now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    Direct,
    /// Like `Direct`, over a link that may be slow.
    Fallback,
    /// These parties get the oldest unfinished bundle.
    Probe(PartySet),
    Through(PartyId),
}

/// The state of [`Strategy::Adaptive`].
pub(super) struct RouteSelector {
    mode: Mode,
    failed_forwarders: PartySet,
    /// The parties that are no candidates until they return the receipt of another party.
    silent_parties: PartySet,
    /// The parties whose latest status has [`TransferStatus::is_uplink_slow`].
    slow_parties: PartySet,
    /// When each party last answered, or owed no answer.
    heard_at: BTreeMap<PartyId, Timestamp>,
    rates: BTreeMap<PartyId, RateSample>,
    /// The parties whose samples are incomplete, once they have been chosen.
    sampled_parties: Option<PartySet>,
    /// When they were chosen.
    sampled_at: Timestamp,
    /// The rate of the forwarder while it shared the link with the other probed party.
    probe_rate: RateSample,
    silence_timeout: Duration,
    /// What the timeouts allow for the sender's own link, if it exceeds [`MAX_USUAL_ROUND_TRIP_TIME`].
    excess_delay: Duration,
    fast_copy_mbit: u64,
    saturated_until: Timestamp,
    /// When the sender's own link was last congested, unless it has carried direct copies since.
    congested_at: Option<Timestamp>,
    pub(super) fast_sample_at: Timestamp,
    lacks_quorum: bool,
    active_at: Option<Timestamp>,
    /// The end of the last freeze.
    resumed_at: Timestamp,
    /// The start of the last freeze. A pause between two transfers looks the same.
    paused_at: Timestamp,
    started_at: Timestamp,
}

impl RouteSelector {
    pub(super) fn new(now: Timestamp) -> Self {
        Self {
            mode: start_probe(now),
            failed_forwarders: PartySet::default(),
            silent_parties: PartySet::default(),
            slow_parties: PartySet::default(),
            heard_at: BTreeMap::new(),
            rates: BTreeMap::new(),
            sampled_parties: None,
            sampled_at: now,
            probe_rate: RateSample::default(),
            silence_timeout: MIN_SILENCE_TIMEOUT,
            excess_delay: Duration::ZERO,
            fast_copy_mbit: FAST_COPY_MBIT,
            saturated_until: Timestamp::default(),
            congested_at: None,
            fast_sample_at: Timestamp::default(),
            lacks_quorum: false,
            active_at: None,
            started_at: now,
            resumed_at: Timestamp::default(),
            paused_at: Timestamp::default(),
        }
    }

    pub(super) fn set_round_trip_time(&mut self, time: Duration) {
        // Some timeouts leave less than the usual time, so a much longer round trip is added in full.
        self.excess_delay = (2 * time.saturating_sub(MAX_USUAL_ROUND_TRIP_TIME)).min(time);
    }

    pub(super) fn has_recent_route(&self, now: Timestamp) -> bool {
        self.active_at
            .is_some_and(|time| now - time <= IDLE_TIMEOUT)
    }

    pub(super) fn is_link_saturated(&self, now: Timestamp) -> bool {
        let is_resuming = self.saturated_until > self.paused_at
            && now - self.resumed_at < SATURATION_HOLD_DURATION;
        (now < self.saturated_until || is_resuming)
            && match self.mode {
                Mode::Direct { .. } => false,
                Mode::Probing { .. } => now - self.started_at > MAX_FAST_PROBE_DURATION,
                Mode::Forwarding(_) | Mode::Fallback(_) => true,
            }
    }

    /// Records that the sender's own link delays what most parties send. Their silence then says
    /// nothing about them.
    pub(super) fn record_congestion(&mut self, now: Timestamp) {
        if !matches!(self.mode, Mode::Direct { .. }) {
            (self.congested_at, self.saturated_until) = (Some(now), now + SATURATION_HOLD_DURATION);
            self.heard_at.values_mut().for_each(|time| *time = now);
        }
    }

    pub(super) fn record_answer(
        &mut self,
        now: Timestamp,
        party: PartyId,
        status: &TransferStatus,
    ) {
        self.heard_at.insert(party, now);
        if status.outcomes.iter().any(|(signer, _)| *signer != party) {
            self.silent_parties = self.silent_parties.without_party(party);
        }
        if status.received_bytes >= SAMPLE_BYTES && self.get_sampled_parties().contains(party) {
            self.record_sample(now, party, status.rate);
        }
        if !status.can_forward && !self.is_saturation_transient(now, status) {
            self.failed_forwarders.insert(party);
        }
        if status.is_uplink_slow {
            self.slow_parties.insert(party);
        } else if status.received_bytes > 0 {
            self.slow_parties = self.slow_parties.without_party(party);
        }
        if let Mode::Probing { parties, .. } = &mut self.mode
            && let Some(answered_at) = parties.get_mut(&party)
            && status.received_bytes > 0
        {
            answered_at.get_or_insert(now);
        }
    }

    /// Returns whether the receiver's own uploads probably end before a copy has crossed this very slow link. A fast
    /// link counts as saturated for a moment when TCP starts slowly. A slow one fails its uplink sample.
    fn is_saturation_transient(&self, now: Timestamp, status: &TransferStatus) -> bool {
        status.is_link_saturated && !status.is_uplink_slow && self.is_link_very_slow(now)
    }

    fn is_link_very_slow(&self, now: Timestamp) -> bool {
        now < self.saturated_until
            && (self.congested_at.is_some() || self.rates.values().any(is_very_slow))
    }

    /// Returns the parties that get the first [`SAMPLE_BYTES`] of the oldest unfinished bundle.
    pub(super) fn get_sampled_parties(&self) -> PartySet {
        self.sampled_parties.unwrap_or_default()
    }

    /// A fast sample shows that the slow copies were limited by their receivers, which must not forward.
    /// One that is confirmed after more than a round trip has waited for a retransmission, and was read at once.
    fn record_sample(&mut self, now: Timestamp, party: PartyId, rate: RateSample) {
        let mut remaining_parties = self.get_sampled_parties().without_party(party);
        if rate.size_bytes >= SAMPLE_BYTES / 2
            && now - self.sampled_at <= MIN_SILENCE_TIMEOUT + self.excess_delay
            && rate.duration <= compute_transmission_time(rate.size_bytes, SATURATION_MBIT)
        {
            let slow_rates = self.rates.iter().filter(|(_, rate)| is_very_slow(rate));
            self.failed_forwarders =
                self.failed_forwarders | slow_rates.map(|(&party, _)| party).collect();
            remaining_parties = PartySet::default();
        }
        self.sampled_parties = Some(remaining_parties);
    }

    /// Chooses the sampled parties, spread over all distances, if the forwarder may limit the rate.
    /// Congestion has shown that the sender's own link does.
    fn start_sampling(&mut self, now: Timestamp, transfer: &Outgoing, candidates: &[PartyId]) {
        if let Mode::Forwarding(forwarder) = self.mode
            && self.sampled_parties.is_none()
            && self.congested_at.is_none()
            && transfer.get_size_bytes() >= MIN_SAMPLED_BUNDLE_BYTES
            && self.may_forwarder_limit_rate(forwarder)
        {
            let mut parties = candidates.to_vec();
            parties.retain(|&party| self.is_usable(party) && !self.rates.contains_key(&party));
            let step = (parties.len() / SAMPLED_PARTY_COUNT).max(1);
            let spread = parties.into_iter().rev().step_by(step);
            self.sampled_parties = Some(spread.take(SAMPLED_PARTY_COUNT).collect());
            self.sampled_at = now;
        }
    }

    /// Returns whether `forwarder` receives very slowly, and alone has not got the rate that the probed
    /// parties had together. It would have if the sender's link limited them.
    fn may_forwarder_limit_rate(&self, forwarder: PartyId) -> bool {
        let total = self.rates.get(&forwarder).copied().unwrap_or_default();
        let rate = RateSample {
            size_bytes: total.size_bytes.saturating_sub(self.probe_rate.size_bytes),
            duration: total.duration.saturating_sub(self.probe_rate.duration),
        };
        // A missing sample proves nothing, so it counts as fast.
        let to_speed = |rate: &RateSample| match rate.size_bytes {
            0 => f64::INFINITY,
            size_bytes => size_bytes as f64 / rate.duration.as_secs_f64(),
        };
        let others = self.rates.iter().filter(|(party, _)| **party != forwarder);
        let other_speed = others.map(|(_, rate)| to_speed(rate)).reduce(f64::max);
        let probe_speed = to_speed(&self.probe_rate) + other_speed.unwrap_or(f64::INFINITY);
        rate.size_bytes >= SAMPLE_BYTES
            && is_very_slow(&rate)
            && probe_speed > 1.5 * to_speed(&rate)
    }

    /// Records the rate of a copy that has grown.
    pub(super) fn record_rate(
        &mut self,
        now: Timestamp,
        party: PartyId,
        rate: RateSample,
        is_complete: bool,
    ) {
        // A party reads its socket buffer at once when it resumes, or when TCP has filled a gap. That looks
        // like a fast link. In the first probe, a slow sample may be due to its receiver.
        let is_saturated = now < self.saturated_until;
        let may_be_burst = match &self.mode {
            Mode::Probing {
                parties,
                started_at,
            } => {
                !parties.contains_key(&party)
                    || (is_saturated
                        && self.congested_at.is_some()
                        && *started_at > self.started_at)
            }
            Mode::Forwarding(forwarder) => *forwarder != party || is_saturated,
            Mode::Fallback(_) => is_saturated && self.congested_at.is_some(),
            Mode::Direct { .. } => false,
        };
        // On a saturated link, such a sample would shorten the timeout below the time of one range.
        if rate.size_bytes > 0 && !(is_saturated && rate.duration < MIN_SATURATION_DURATION) {
            self.rates.insert(party, rate);
        }
        let is_slower_than =
            |mbit| rate.duration > compute_transmission_time(rate.size_bytes, mbit);
        let min_bytes = if is_complete {
            MAX_UNPROBED_BYTES / 2
        } else {
            MIN_SAMPLE_BYTES
        };
        if is_complete {
            self.silence_timeout = MIN_SILENCE_TIMEOUT;
        }
        if rate.duration >= MIN_SATURATION_DURATION && is_slower_than(SATURATION_MBIT) {
            self.saturated_until = now + SATURATION_HOLD_DURATION;
        } else if rate.size_bytes >= min_bytes
            && !may_be_burst
            && !is_slower_than(self.fast_copy_mbit)
            && !matches!(self.mode, Mode::Direct { .. })
        {
            (self.congested_at, self.fast_sample_at) = (None, now);
            self.mode = Mode::Direct {
                expires_at: now + DIRECT_TOLERANCE,
            };
        }
    }

    pub(super) fn record_confirmed_bytes(&mut self, now: Timestamp, size_bytes: u64) {
        if let Mode::Direct { expires_at } = &mut self.mode {
            let extended = *expires_at + compute_transmission_time(size_bytes, MIN_DIRECT_MBIT);
            *expires_at = extended.min(now + DIRECT_TOLERANCE).max(*expires_at);
        }
    }

    /// Returns what the link has carried to `party` since its last answer, if it is silent.
    pub(super) fn estimate_buffered_bytes(&self, now: Timestamp, party: PartyId) -> Option<u64> {
        let (rate, heard_at) = self.rates.get(&party).zip(self.heard_at.get(&party))?;
        let sample_count = (now - *heard_at).div_duration_f64(rate.duration);
        let size_bytes = (rate.size_bytes as f64 * sample_count) as u32;
        (self.silent_parties.contains(party)).then_some(size_bytes.into())
    }

    /// Returns the route for `transfers`, oldest first. `candidates` are reachable, nearest first.
    pub(super) fn select_route(
        &mut self,
        now: Timestamp,
        transfers: &[Outgoing],
        candidates: &[PartyId],
        has_direct_quorum: bool,
    ) -> Route {
        let unfinished = transfers.iter().find(|transfer| !transfer.is_finished());
        if let Some(oldest) = unfinished.or(transfers.last()) {
            // Every party fails while there is no quorum, which says nothing about the links.
            let has_outage_ended =
                std::mem::replace(&mut self.lacks_quorum, !has_direct_quorum) && has_direct_quorum;
            if has_outage_ended || !self.has_recent_route(now) {
                *self = Self {
                    excess_delay: self.excess_delay,
                    lacks_quorum: self.lacks_quorum,
                    ..Self::new(now)
                };
                if oldest.get_size_bytes() <= MAX_UNPROBED_BYTES {
                    self.mode = Mode::Direct {
                        expires_at: now + DIRECT_TOLERANCE,
                    };
                }
            }
            if let Some(time) = self.active_at.replace(now)
                && now - time > FREEZE_DURATION
            {
                self.paused_at = time;
                self.restart_timers(now);
            }
            // Without confirmations there are no samples, although the link is as slow as before.
            let is_unconfirmed = |party| {
                transfers
                    .iter()
                    .any(|entry| entry.get_unconfirmed_bytes(party) > 0)
            };
            if self.congested_at.is_some()
                && (self.heard_at.iter()).any(|(&party, &time)| {
                    now - time > MIN_SILENCE_TIMEOUT + self.excess_delay && is_unconfirmed(party)
                })
            {
                self.saturated_until = now + SATURATION_HOLD_DURATION;
            }
            self.replace_slow_forwarder(now, oldest, candidates);
            if self.has_mode_failed(now, transfers, candidates, has_direct_quorum) {
                let successor = self.find_successor(now, candidates);
                self.heard_at.extend(successor.map(|party| (party, now)));
                self.mode = successor.map_or(start_probe(now), Mode::Forwarding);
            }
            self.advance_probe(now, oldest, candidates);
            self.start_sampling(now, oldest, candidates);
        }
        match &self.mode {
            Mode::Direct { .. } => Route::Direct,
            Mode::Fallback(_) => Route::Fallback,
            Mode::Probing { parties, .. } => Route::Probe(parties.keys().copied().collect()),
            Mode::Forwarding(party) => Route::Through(*party),
        }
    }

    /// Leaves a forwarder that reports a slow uplink, unless more parties have failed than the quorum of
    /// `transfer` can spare. The successor has a medium distance, because near peers often share a slow region.
    fn replace_slow_forwarder(
        &mut self,
        now: Timestamp,
        transfer: &Outgoing,
        candidates: &[PartyId],
    ) {
        if let Mode::Forwarding(forwarder) = self.mode
            && self.slow_parties.contains(forwarder)
            && !transfer.is_finished()
            && self.failed_forwarders.len() + transfer.get_required_count() <= candidates.len()
        {
            let mut parties = candidates.to_vec();
            parties.retain(|&party| self.is_usable(party) && !self.slow_parties.contains(party));
            if let Some(&successor) = parties.get(parties.len() / 2) {
                self.failed_forwarders.insert(forwarder);
                self.heard_at.insert(successor, now);
                self.mode = Mode::Forwarding(successor);
            }
        }
    }

    /// Returns the party that replaces a silent forwarder without a probe, which would send two copies
    /// over a link that is known to be slow. The second failure in a row starts a probe.
    fn find_successor(&self, now: Timestamp, candidates: &[PartyId]) -> Option<PartyId> {
        let is_first_silence = self.silence_timeout <= 2 * MIN_SILENCE_TIMEOUT
            && matches!(self.mode, Mode::Forwarding(party) if self.silent_parties.contains(party));
        let successor = (candidates.iter().copied()).find(|&party| self.is_usable(party));
        successor.filter(|_| is_first_silence && now < self.saturated_until)
    }

    fn is_congested(&self, now: Timestamp) -> bool {
        self.congested_at
            .is_some_and(|time| now - time <= MIN_SILENCE_TIMEOUT)
    }

    fn is_usable(&self, party: PartyId) -> bool {
        !(self.failed_forwarders | self.silent_parties).contains(party)
    }

    /// The answers that arrived during a freeze of this process may not have been read yet.
    fn restart_timers(&mut self, now: Timestamp) {
        self.resumed_at = now;
        self.heard_at.values_mut().for_each(|time| *time = now);
        if let Mode::Direct { expires_at } = &mut self.mode {
            *expires_at = now + DIRECT_TOLERANCE;
        }
    }

    fn has_mode_failed(
        &mut self,
        now: Timestamp,
        transfers: &[Outgoing],
        candidates: &[PartyId],
        has_direct_quorum: bool,
    ) -> bool {
        let iter_unfinished = || transfers.iter().filter(|transfer| !transfer.is_finished());
        let is_backlogged =
            |party| iter_unfinished().any(|transfer| transfer.get_unconfirmed_bytes(party) > 0);
        match &mut self.mode {
            Mode::Direct { expires_at } => {
                // A backlog toward a minority is due to their links. It counts from its oldest copy, because
                // small bundles that overlap keep bytes in flight on a link of any rate.
                let find_backlog_start = |&party| {
                    (iter_unfinished().filter_map(|transfer| transfer.get_backlog_start(party)))
                        .fold(now, Timestamp::min)
                };
                let mut start_times = Vec::from_iter(candidates.iter().map(find_backlog_start));
                start_times.sort_unstable();
                let started_at = *start_times.get(candidates.len() / 2).unwrap_or(&now);
                *expires_at = (started_at + DIRECT_TOLERANCE).max(*expires_at);
                let is_expired = now > *expires_at + self.excess_delay;
                if is_expired {
                    self.fast_copy_mbit = 2 * MIN_DIRECT_MBIT;
                }
                is_expired || !has_direct_quorum
            }
            Mode::Probing { .. } => false,
            Mode::Fallback(time) => now > *time + self.excess_delay,
            Mode::Forwarding(_) if now - self.resumed_at < FREEZE_DURATION => false,
            &mut Mode::Forwarding(party) => {
                if !is_backlogged(party) {
                    self.heard_at.insert(party, now);
                }
                // Within a copy, the next confirmation needs no round trip. A false alarm wastes
                // little, because the copy is not cancelled.
                let is_within_copy = iter_unfinished().any(|transfer| {
                    transfer.is_delegated_to(party)
                        && transfer.get_confirmed_bytes(party) > 0
                        && transfer.get_unconfirmed_bytes(party) > 0
                });
                let timeout = self.silence_timeout / if is_within_copy { 3 } else { 1 };
                self.exclude_silent_parties(now, PartySet::from_iter([party]), timeout);
                if !self.is_congested(now)
                    && iter_unfinished().any(|transfer| {
                        is_forwarding_overdue(now, transfer, party, self.excess_delay)
                    })
                {
                    self.failed_forwarders.insert(party);
                }
                !self.is_usable(party) || !candidates.contains(&party)
            }
        }
    }

    fn exclude_silent_parties(&mut self, now: Timestamp, parties: PartySet, min_timeout: Duration) {
        let estimate_pause = |rate: &RateSample| {
            rate.duration
                .min(MAX_SILENCE_TIMEOUT)
                .mul_f64(PAUSE_BYTES / rate.size_bytes as f64)
        };
        // The first confirmation may follow a probe's padding and a retransmission.
        let unmeasured_pause = match self.is_link_very_slow(now) {
            true => compute_transmission_time(PAUSE_BYTES as u64, SLOWEST_LINK_MBIT),
            false => MIN_SILENCE_TIMEOUT,
        };
        let is_silent = |party: &PartyId| {
            let rate = (self.rates.get(party)).filter(|rate| {
                rate.size_bytes >= SAMPLE_BYTES || rate.duration >= MIN_SATURATION_DURATION
            });
            let timeout = min_timeout + rate.map_or(unmeasured_pause, estimate_pause);
            (self.heard_at.get(party)).is_some_and(|&time| {
                now - time > timeout.min(MAX_SILENCE_TIMEOUT) + self.excess_delay
            })
        };
        let silent_parties: PartySet = parties.iter().filter(is_silent).collect();
        if !silent_parties.is_empty() {
            // The missing samples do not mean that the link has become free.
            if matches!(self.mode, Mode::Forwarding(_)) && now < self.saturated_until {
                self.saturated_until = now + SATURATION_HOLD_DURATION;
            }
            self.silent_parties = self.silent_parties | silent_parties;
            self.silence_timeout = (self.silence_timeout * 2).min(MAX_SILENCE_TIMEOUT);
        }
    }

    fn advance_probe(&mut self, now: Timestamp, transfer: &Outgoing, candidates: &[PartyId]) {
        let Mode::Probing {
            started_at,
            parties,
        } = &mut self.mode
        else {
            return;
        };
        let (started_at, mut parties) = (*started_at, std::mem::take(parties));
        let is_complete = |party| transfer.get_confirmed_bytes(party) == transfer.get_size_bytes();
        let awaited = (parties.iter())
            .filter(|&(&party, answered_at)| answered_at.is_none() || !is_complete(party));
        let awaited = awaited.map(|(&party, _)| party).collect();
        self.exclude_silent_parties(now, awaited, self.silence_timeout);
        let mut usable = candidates.to_vec();
        usable.retain(|&party| self.is_usable(party));
        if usable.is_empty() && !candidates.is_empty() {
            // A congested link may have caused the silences, and would carry a copy for each party far slower.
            self.mode = match self.congested_at.is_some()
                && 2 * self.silent_parties.len() > candidates.len()
            {
                true => start_probe(now),
                false => Mode::Fallback(now + FALLBACK_DURATION),
            };
            (self.failed_forwarders, self.silent_parties) = Default::default();
            return;
        }
        parties.retain(|party, _| usable.contains(party));
        usable.sort_by_key(|&party| std::cmp::Reverse(transfer.get_confirmed_bytes(party)));
        for party in usable {
            if parties.len() < PROBE_PARTY_COUNT && !parties.contains_key(&party) {
                parties.insert(party, None);
                self.heard_at.insert(party, now);
            }
        }
        let is_measured = |(&party, answered_at): (&PartyId, &Option<Timestamp>)| {
            answered_at.is_some_and(|time| is_complete(party) || now - time >= PROBE_DURATION)
        };
        let is_decided = parties.iter().all(is_measured)
            && (parties.len() == PROBE_PARTY_COUNT || now - started_at >= MIN_SILENCE_TIMEOUT);
        let is_congested = self.is_congested(now) && now - started_at > MAX_FAST_PROBE_DURATION;
        let leader = parties.keys().copied().max_by_key(|party| {
            let duration = self.rates.get(party).map(|rate| rate.duration);
            (
                transfer.get_confirmed_bytes(*party),
                std::cmp::Reverse(duration),
            )
        });
        self.mode = match leader.filter(|_| is_decided || is_congested) {
            Some(party) => {
                self.heard_at.insert(party, now);
                self.probe_rate = self.rates.get(&party).copied().unwrap_or_default();
                Mode::Forwarding(party)
            }
            None => Mode::Probing {
                started_at,
                parties,
            },
        };
    }
}

fn is_very_slow(rate: &RateSample) -> bool {
    rate.duration > compute_transmission_time(rate.size_bytes, MAX_SAMPLED_FORWARDER_MBIT)
}

fn start_probe(now: Timestamp) -> Mode {
    Mode::Probing {
        started_at: now,
        parties: BTreeMap::new(),
    }
}

fn is_forwarding_overdue(
    now: Timestamp,
    transfer: &Outgoing,
    party: PartyId,
    delay: Duration,
) -> bool {
    let mut timeout = compute_forwarding_timeout(transfer);
    if transfer.get_receipt_count() > PROBE_PARTY_COUNT + 1 {
        timeout *= PROVEN_FORWARDER_FACTOR;
    }
    (transfer.get_forwarding_start(party)).is_some_and(|time| now - time > timeout + delay)
}

/// Returns how long a party with a fast link may take to send a copy to every receiver.
pub(super) fn compute_forwarding_timeout(transfer: &Outgoing) -> Duration {
    FORWARDING_TIMEOUT + compute_transmission_time(transfer.get_total_bytes(), FORWARDER_MBIT)
}

pub(super) fn compute_transmission_time(size_bytes: u64, bandwidth_mbit: u64) -> Duration {
    Duration::from_micros(size_bytes.saturating_mul(8) / bandwidth_mbit)
}

#[cfg(test)]
mod tests;
