//! Measures a sender's uplink from the answers to its ranges.
//!
//! A range has left the link one idle round trip before its answer arrives. So any run of answered ranges gives a
//! lower bound on the rate, which no burst after a freeze or a retransmission can inflate. The receiver's clock removes
//! the delay of the answer from that bound, because a slow link's other direction is often congested too.

use std::collections::VecDeque;
use std::time::Duration;

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::{TICK_INTERVAL, Timestamp};

use super::message::TransferStatus;
use super::timeouts::{
    COPY_QUEUE_DELAY, EVIDENCE_LIFETIME, IDLE_LIFETIME, MEASUREMENT_ERROR, QUERY_INTERVAL,
    RELAY_QUEUE_DELAY, REPORT_INTERVAL,
};

/// Rates are in bytes per second.
const MBIT: f64 = 125_000.0;
/// From this rate on, a copy for each party is about as quick as one upload to a relay.
const FAST_RATE: f64 = 64.0 * MBIT;
/// Below this rate in bytes per second, other traffic would delay the bank's inputs.
pub const SLOW_RATE: f64 = 25.0 * MBIT;
/// The slowest supported link.
pub const MIN_RATE: f64 = MBIT;
/// What an unmeasured link carries to a relay at once, and the smallest sample that proves a fast link.
pub(super) const FIRST_FLIGHT_BYTES: u64 = 80 << 10;
/// An unmeasured link repeats up to this much of an upload to two further peers, because one could be slow itself.
pub const PROBE_BYTES: usize = 24 << 10;
const MIN_PROVEN_BYTES: u64 = 512 << 10;
const MIN_WINDOW_BYTES: u64 = 64 << 10;
/// What an unmeasured link carries at once if the copies have no other route.
const UNMEASURED_WINDOW_BYTES: u64 = 4 << 20;
const MIN_RANGE_BYTES: u64 = 8 << 10;
const MAX_RANGE_BYTES: u64 = 512 << 10;
const MAX_PACING_GAIN: f64 = 2.0;
const MAX_DELIVERY_COUNT: usize = 128;

/// What the owner of a [`super::Sender`] knows about the other parties.
#[derive(Clone, Default)]
pub struct Peers {
    /// The parties that can get ranges, nearest first, with their round-trip times.
    pub round_trip_times: Vec<(PartyId, Duration)>,
    /// The parties whose round-trip time has not been measured.
    pub estimated_parties: PartySet,
    /// The parties that report themselves as slow.
    pub suspects: PartySet,
    /// The typical delay of heartbeats beyond their latency. The sender's uplink does not cause it.
    pub queueing_delay: Duration,
    /// Whether most heartbeats are overdue, so that the silence of a party says nothing about it.
    pub is_congested: bool,
}

/// A range without an answer.
struct Flight {
    sequence: u64,
    serial_number: u64,
    size_bytes: u64,
    /// What the link had to carry before this range could leave it, the range included.
    backlog_bytes: u64,
    sent_at: Timestamp,
}

struct Delivery {
    size_bytes: u64,
    sent_at: Timestamp,
    left_at: Timestamp,
}

/// The FIFO queue to one party.
#[derive(Default)]
struct Path {
    flights: VecDeque<Flight>,
    in_flight_bytes: u64,
    /// The shortest round trips of the previous and of the current [`IDLE_LIFETIME`]. A longer one would overstate the rate.
    min_round_trip_times: [Option<Duration>; 2],
    round_trip_time: Duration,
    /// The latest that the receiver's clock has been when an answer arrived, relative to this one.
    clock_offset_us: Option<i64>,
    /// How long the last answered range has waited, and when its answer arrived.
    last_delay: (Duration, Timestamp),
}

impl Path {
    fn get_min_round_trip_time(&self) -> Duration {
        let times = self.min_round_trip_times.into_iter().flatten();
        times.min().unwrap_or_default()
    }

    /// Returns how long the last range has waited, unless that was long ago.
    fn get_recent_delay(&self, now: Timestamp) -> Option<Duration> {
        let (delay, time) = self.last_delay;
        (now - time < delay + REPORT_INTERVAL).then_some(delay)
    }

    fn record_round_trip_time(&mut self, time: Duration) {
        let current = &mut self.min_round_trip_times[1];
        *current = Some(current.unwrap_or(time).min(time));
    }

    /// Returns an upper bound on how long a range has waited. It was `sent_at`, and arrived at the receiver's `remote_time`.
    fn measure_delay(
        &mut self,
        now: Timestamp,
        sent_at: Timestamp,
        remote_time: Timestamp,
    ) -> Duration {
        let offset_us = remote_time.0.wrapping_sub(now.0).cast_signed();
        let excess = (now - sent_at).saturating_sub(self.get_min_round_trip_time());
        let answer_delay_us = self
            .clock_offset_us
            .map(|best_us| best_us.saturating_sub(offset_us));
        let answer_delay = answer_delay_us.and_then(|time_us| time_us.try_into().ok());
        // A longer delay of the answer than of the round trip means that the receiver has restarted.
        match answer_delay.map(Duration::from_micros) {
            Some(delay) if delay <= excess + MEASUREMENT_ERROR => excess.saturating_sub(delay),
            _ => {
                self.clock_offset_us = Some(offset_us);
                excess
            }
        }
    }
}

/// What a period of activity has shown.
#[derive(Default)]
struct Estimate {
    deliveries: VecDeque<Delivery>,
    /// The best bounds of the previous and of the current period.
    rates: [f64; 2],
    period_started_at: Timestamp,
    confirmed_bytes: u64,
    is_fast: bool,
    /// Whether a needed range has waited in a queue since the rate was last above [`SLOW_RATE`].
    has_queue: bool,
    /// When the link has carried all ranges, at its rate.
    drained_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Link {
    pub peers: Peers,
    pub reachable_parties: PartySet,
    /// The parties whose answer is overdue. Their ranges have probably left the link, and take none of its window.
    pub late_parties: PartySet,
    /// Those of them that have been late for longer than a retransmission explains.
    pub silent_parties: PartySet,
    /// When a sample last showed that the link is far from slow.
    pub fast_sample_at: Timestamp,
    paths: Vec<Path>,
    estimate: Estimate,
    /// The bytes that occupied the window at the last tick.
    backlog_bytes: u64,
    round_trip_period_started_at: Timestamp,
    active_at: Timestamp,
    observed_at: Timestamp,
    /// The end of this process's last freeze, during which answers were not read.
    pub resumed_at: Timestamp,
}

impl Link {
    fn get_path(&mut self, party: PartyId) -> &mut Path {
        if self.paths.len() <= party.to_index() {
            self.paths.resize_with(party.to_index() + 1, Path::default);
        }
        &mut self.paths[party.to_index()]
    }

    /// Returns the lower bound on the rate, or 0 without a measurement.
    fn get_rate(&self) -> f64 {
        self.estimate.rates[0].max(self.estimate.rates[1])
    }

    pub(super) fn is_measured(&self) -> bool {
        self.estimate.confirmed_bytes > 0
    }

    pub(super) fn is_fast(&self) -> bool {
        self.estimate.is_fast
    }

    pub(super) fn is_slow(&self) -> bool {
        self.estimate.has_queue
    }

    /// Returns whether the link is fast for more than the burst of a traffic shaper.
    pub(super) fn is_proven_fast(&self) -> bool {
        self.is_fast() && self.estimate.confirmed_bytes >= MIN_PROVEN_BYTES
    }

    /// Returns the bytes that the link has been shown to carry in `duration`.
    pub(super) fn compute_capacity(&self, duration: Duration) -> u64 {
        (self.get_rate() * duration.as_secs_f64()) as u64
    }

    /// Returns the round trip to `party`, without the queue that an upload keeps.
    pub(super) fn get_round_trip_time(&self, party: PartyId) -> Duration {
        self.paths
            .get(party.to_index())
            .map_or(Duration::ZERO, |path| {
                let time = path.round_trip_time.saturating_sub(2 * RELAY_QUEUE_DELAY);
                time.max(path.get_min_round_trip_time())
            })
    }

    pub(super) fn get_in_flight_bytes(&self, party: PartyId) -> u64 {
        (self.paths.get(party.to_index())).map_or(0, |path| path.in_flight_bytes)
    }

    /// Returns whether a slow link's ranges still arrive at `party`, after a wait that a retransmission explains.
    pub(super) fn is_delivering(&self, now: Timestamp, party: PartyId) -> bool {
        let delay = self.paths[party.to_index()].get_recent_delay(now);
        self.is_slow() && delay.is_some_and(|delay| delay < QUERY_INTERVAL)
    }

    /// Returns the bytes that occupy the window.
    pub(super) fn sum_in_flight_bytes(&self) -> u64 {
        let parties = (self.reachable_parties - self.late_parties).iter();
        parties.map(|party| self.get_in_flight_bytes(party)).sum()
    }

    /// Returns whether a further range may leave for `relay`, behind `in_flight_bytes`.
    ///
    /// A slow link is paced, because TCP sends at once what a fast link once allowed, and a burst would overflow the queue.
    /// While answers are late, its ranges continue.
    pub(super) fn has_room(&self, now: Timestamp, relay: PartyId, in_flight_bytes: u64) -> bool {
        let has_window = !self.late_parties.contains(relay)
            && in_flight_bytes < self.compute_relay_window(relay);
        let delay = (self.paths.get(relay.to_index())).and_then(|path| path.get_recent_delay(now));
        let may_continue = delay.unwrap_or_default()
            < 2 * (RELAY_QUEUE_DELAY + self.peers.queueing_delay)
            && self.get_in_flight_bytes(relay)
                < self.compute_capacity(self.get_round_trip_time(relay) + QUERY_INTERVAL);
        has_window || (self.is_slow() && may_continue)
    }

    /// Returns whether a slow link has enough to carry for the next ticks.
    pub(super) fn is_paused(&self, now: Timestamp) -> bool {
        self.is_slow() && self.estimate.drained_at > now + 2 * TICK_INTERVAL
    }

    /// Returns the window for an upload to `relay`. It grows by at most a factor of three per round trip.
    fn compute_relay_window(&self, relay: PartyId) -> u64 {
        let confirmed_bytes = self.estimate.confirmed_bytes;
        if confirmed_bytes < FIRST_FLIGHT_BYTES {
            return FIRST_FLIGHT_BYTES + 2 * PROBE_BYTES as u64;
        }
        if self.is_fast() && confirmed_bytes < MIN_PROVEN_BYTES {
            return MIN_PROVEN_BYTES - confirmed_bytes;
        }
        let window_bytes = self.compute_window(self.get_round_trip_time(relay) + RELAY_QUEUE_DELAY);
        window_bytes.min(FIRST_FLIGHT_BYTES + 2 * confirmed_bytes)
    }

    /// Returns the window for copies.
    pub(super) fn compute_copy_window(&self) -> u64 {
        let times = &self.peers.round_trip_times;
        let median = (times.get(times.len() / 2)).map(|&(party, _)| party);
        let round_trip_time = median.map(|party| self.get_round_trip_time(party));
        let window_bytes =
            self.compute_window(round_trip_time.unwrap_or_default() + COPY_QUEUE_DELAY);
        match self.is_slow() {
            true => window_bytes,
            false => window_bytes.max(UNMEASURED_WINDOW_BYTES),
        }
    }

    /// Without the delay that others cause, the window and the measured rate would lower each other.
    fn compute_window(&self, duration: Duration) -> u64 {
        (self.compute_capacity(duration + 2 * self.peers.queueing_delay)).max(MIN_WINDOW_BYTES)
    }

    /// Returns the size of a range at `offset`, which the link carries in about one tick.
    pub(super) fn compute_range_bytes(&self, offset: u64) -> u64 {
        let size_bytes = match self.is_measured() {
            true => self.compute_capacity(TICK_INTERVAL),
            false => offset,
        };
        size_bytes.clamp(MIN_RANGE_BYTES, MAX_RANGE_BYTES)
    }

    /// Notices a freeze of this process.
    pub(super) fn observe_time(&mut self, now: Timestamp) {
        if now - std::mem::replace(&mut self.observed_at, now) > 2 * REPORT_INTERVAL {
            self.resumed_at = now;
        }
    }

    /// The rate is a lower bound, so the link gets what brings its queue to the target within a round trip to `party`.
    /// A range also waits in its socket while TCP's window grows, so only the shortest delay shows that queue.
    fn compute_pacing_gain(&self, now: Timestamp, party: PartyId) -> f64 {
        let delays = self
            .paths
            .iter()
            .flat_map(|path| path.get_recent_delay(now));
        let Some(delay) = delays.min() else {
            return 1.0;
        };
        let target_delay = RELAY_QUEUE_DELAY * 3 / 4 + 2 * self.peers.queueing_delay;
        let round_trip_time = self.get_round_trip_time(party) + TICK_INTERVAL;
        let target_delay = delay.clamp(target_delay, 2 * target_delay);
        let gain = (round_trip_time + target_delay).div_duration_f64(round_trip_time + delay);
        gain.clamp(1.0 / MAX_PACING_GAIN, MAX_PACING_GAIN)
    }

    /// Records a range in the queue to `party`, behind `backlog_bytes`.
    pub(super) fn record_range(
        &mut self,
        now: Timestamp,
        party: PartyId,
        (sequence, serial_number): (u64, u64),
        (size_bytes, backlog_bytes): (u64, u64),
    ) {
        if size_bytes > 0 {
            self.active_at = now;
            let gain = self.compute_pacing_gain(now, party);
            let duration =
                Duration::from_secs_f64(size_bytes as f64 / (gain * self.get_rate()).max(MIN_RATE));
            let drained_at = &mut self.estimate.drained_at;
            *drained_at = (*drained_at).clamp(now, now + RELAY_QUEUE_DELAY) + duration;
        }
        let path = self.get_path(party);
        path.in_flight_bytes += size_bytes;
        path.flights.push_back(Flight {
            sequence,
            serial_number,
            size_bytes,
            backlog_bytes: backlog_bytes + size_bytes,
            sent_at: now,
        });
    }

    /// Forgets the ranges of one transfer to `party`, and returns whether they had any data.
    pub(super) fn remove_ranges(&mut self, party: PartyId, serial_number: u64) -> bool {
        let path = self.get_path(party);
        let previous_bytes = path.in_flight_bytes;
        (path.flights).retain(|flight| flight.serial_number != serial_number);
        path.in_flight_bytes = path.flights.iter().map(|flight| flight.size_bytes).sum();
        path.in_flight_bytes < previous_bytes
    }

    /// Records the answer to a range. Only one that `is_needed` for a quorum can lower the rate,
    /// since the last spare copies measure the slowest receivers.
    pub(super) fn record_answer(
        &mut self,
        now: Timestamp,
        party: PartyId,
        status: &TransferStatus,
        is_needed: bool,
    ) {
        let path = self.get_path(party);
        let Ok(index) =
            (path.flights).binary_search_by_key(&status.sequence, |flight| flight.sequence)
        else {
            return;
        };
        let Flight {
            size_bytes,
            sent_at,
            ..
        } = path.flights[index];
        let flights = path.flights.drain(..=index);
        path.in_flight_bytes -= flights.map(|flight| flight.size_bytes).sum::<u64>();
        // The known round trip was too long, so this range must not prove a high rate.
        let is_outdated = now - sent_at + MEASUREMENT_ERROR < path.get_min_round_trip_time();
        path.record_round_trip_time(now - sent_at);
        let delay = path.measure_delay(now, sent_at, status.time);
        self.classify_party(now, party);
        if size_bytes > 0 {
            let delay = delay.max(u32::from(is_outdated) * RELAY_QUEUE_DELAY / 2);
            self.get_path(party).last_delay = (delay, now);
            let has_waited = delay > RELAY_QUEUE_DELAY / 2 + 2 * self.peers.queueing_delay
                && sent_at >= self.resumed_at;
            let delivery = Delivery {
                size_bytes,
                sent_at,
                left_at: sent_at + delay,
            };
            self.record_delivery(now, delivery, has_waited && is_needed);
        }
    }

    /// A link that `is_limiting` shows its rate. Any other only shows what it was given.
    fn record_delivery(&mut self, now: Timestamp, delivery: Delivery, is_limiting: bool) {
        self.active_at = now;
        let estimate = &mut self.estimate;
        estimate.confirmed_bytes += delivery.size_bytes;
        if is_limiting && now - estimate.period_started_at > COPY_QUEUE_DELAY {
            (estimate.rates, estimate.period_started_at) = ([estimate.rates[1], 0.0], now);
        }
        let (mut size_bytes, mut start, mut end) = (0, delivery.sent_at, delivery.left_at);
        estimate.deliveries.truncate(MAX_DELIVERY_COUNT - 1);
        estimate.deliveries.push_front(delivery);
        for delivery in &estimate.deliveries {
            size_bytes += delivery.size_bytes;
            (start, end) = (start.min(delivery.sent_at), end.max(delivery.left_at));
            let rate = size_bytes as f64 / (end - start + MEASUREMENT_ERROR).as_secs_f64();
            estimate.rates[1] = estimate.rates[1].max(rate);
            estimate.is_fast |= rate >= FAST_RATE && size_bytes >= FIRST_FLIGHT_BYTES;
            if rate >= 2.0 * SLOW_RATE && size_bytes >= MIN_WINDOW_BYTES / 2 {
                self.fast_sample_at = now;
            }
        }
        let rate = self.get_rate();
        self.estimate.is_fast &= rate >= FAST_RATE * 3.0 / 4.0;
        self.estimate.has_queue = (self.estimate.has_queue || is_limiting) && rate < SLOW_RATE;
    }

    /// Applies `peers`, and finds the late ones. A sender that `is_idle` has no undecided transfer. Returns true if the link has stopped being fast without any answer.
    pub(super) fn handle_tick(&mut self, now: Timestamp, peers: Peers, is_idle: bool) -> bool {
        if now - self.round_trip_period_started_at > IDLE_LIFETIME {
            self.round_trip_period_started_at = now;
            for path in &mut self.paths {
                path.min_round_trip_times = [path.min_round_trip_times[1], None];
                path.clock_offset_us = None;
            }
        }
        // The excess over a low estimate would count as a queue, which no lower rate removes.
        for party in (self.peers.estimated_parties - peers.estimated_parties).iter() {
            self.get_path(party).min_round_trip_times = [None; 2];
        }
        for &(party, time) in &peers.round_trip_times {
            let path = self.get_path(party);
            path.round_trip_time = time;
            path.record_round_trip_time(time);
        }
        self.reachable_parties = (peers.round_trip_times.iter().map(|entry| entry.0)).collect();
        (self.peers, self.backlog_bytes) = (peers, self.sum_in_flight_bytes());
        self.peers.is_congested |= self.is_unanswered(now);
        for party in PartySet::with_all(self.paths.len()).iter() {
            self.classify_party(now, party);
        }
        let has_collapsed = self.is_fast()
            && 2 * (self.silent_parties & self.reachable_parties).len()
                > self.reachable_parties.len() + 1;
        // Copies for all parties would cost a link that has become slow far more than a new measurement does.
        let lifetime = match self.is_fast() && is_idle {
            true => QUERY_INTERVAL,
            false => EVIDENCE_LIFETIME,
        };
        if has_collapsed || now - self.active_at > lifetime {
            self.estimate = Estimate::default();
        }
        has_collapsed
    }

    /// Returns whether the link is slow, or whether nothing else explains the missing answers.
    pub(super) fn is_probably_slow(&self) -> bool {
        self.is_slow() || (self.peers.is_congested && !self.is_fast())
    }

    /// Returns whether an unmeasured link has got no answer from a relay and both probed peers, which are healthy.
    fn is_unanswered(&self, now: Timestamp) -> bool {
        let is_overdue = |party: &PartyId| {
            let path = &self.paths[party.to_index()];
            (path.flights.front()).is_some_and(|flight| {
                now - flight.sent_at.max(self.resumed_at)
                    > path.get_min_round_trip_time() + REPORT_INTERVAL
            })
        };
        let parties = (self.reachable_parties - self.peers.suspects).iter();
        !self.is_measured() && parties.filter(is_overdue).count() > 2
    }

    fn classify_party(&mut self, now: Timestamp, party: PartyId) {
        let rate = match self.is_measured() {
            true => self.get_rate(),
            false => MIN_RATE,
        };
        let round_trip_time = self.get_round_trip_time(party) + 2 * self.peers.queueing_delay;
        let (mut is_late, mut is_silent) = (false, false);
        if let Some(oldest) = self.paths[party.to_index()].flights.front() {
            let excess =
                (now - oldest.sent_at.max(self.resumed_at)).saturating_sub(round_trip_time);
            let compute_time = |size_bytes| Duration::from_secs_f64(size_bytes as f64 / rate);
            is_late = excess > compute_time(oldest.backlog_bytes) + RELAY_QUEUE_DELAY;
            // The connections share the link, so later ranges for other parties delay this one too.
            let queue_time = compute_time(oldest.backlog_bytes.max(self.backlog_bytes));
            is_silent = excess > 2 * queue_time + REPORT_INTERVAL;
        }
        for (parties, is_member) in [
            (&mut self.late_parties, is_late && !self.peers.is_congested),
            (&mut self.silent_parties, is_silent),
        ] {
            *parties = parties.without_party(party);
            if is_member {
                parties.insert(party);
            }
        }
    }
}
