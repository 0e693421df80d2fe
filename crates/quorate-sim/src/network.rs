//! Connections between parties and clients, with latency, bandwidth, cuts and redials.
//!
//! Conditions apply between organizations, so a bank's client shares its party's links.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use quorate_types::delivery::Delivery;
use quorate_types::ids::{ClientId, MemberId, PartyId};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::config::ClusterConfig;
use crate::event::{Event, EventQueue};
use crate::link::Link;

/// The time after which a silent connection is reported as lost.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
const MAX_DUPLICATE_DELAY: Duration = Duration::from_secs(4);
const LOCAL_LATENCY: Duration = Duration::from_micros(200);
const SLOW_LINK_LATENCY: Duration = Duration::from_millis(400);
const SLOW_LINK_MBIT: u64 = 1;
const LOSS_PROBABILITY: f64 = 0.2;
/// The payload of a TCP segment at an MTU of 1,500 bytes.
const SEGMENT_BYTES: usize = 1448;

/// A party process or a client process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Endpoint {
    Party(PartyId),
    Client(ClientId),
}

impl Endpoint {
    fn get_member(self) -> MemberId {
        match self {
            Self::Party(party) => MemberId(party.0.into()),
            Self::Client(client) => client.member,
        }
    }

    fn is_client(self) -> bool {
        matches!(self, Self::Client(_))
    }
}

/// The sender and the receiver.
type Route = (Endpoint, Endpoint);

/// What a fault does to the traffic from one organization to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Impairment {
    /// Everything is dropped, and connections have to be established again.
    Cut,
    /// The latency is high and the bandwidth low.
    Slow,
    /// The bulk frames of all links with this impairment and sender share a low bandwidth.
    SlowUplink,
    /// Some messages between parties vanish without notice.
    Lossy,
}

pub enum NetworkEvent {
    Dial(Route),
    /// The receiver sees a new connection, if the link is open.
    Reset(Route),
    /// The receiver notices that the link is gone, unless it has been reopened.
    Timeout(Route),
    /// The link with this ID has transmitted a chunk of a bulk frame.
    Transmitted(Route, u64),
    /// A frame arrives if the link with this ID is still open; without an ID, in any case.
    Arrival(Route, Option<u64>, Bytes),
}

/// What an endpoint learns about a peer.
#[derive(Clone)]
pub enum Signal {
    Connected,
    Disconnected,
    Frame(Bytes),
}

pub struct Network {
    random: ChaCha8Rng,
    latencies: BTreeMap<(MemberId, MemberId), Duration>,
    max_jitter: Duration,
    bandwidth_mbit: u64,
    member_bandwidth_mbit: Option<u64>,
    /// When the uplink and the downlink of each organization have transmitted what they were given.
    member_idle_at: [BTreeMap<MemberId, Duration>; 2],
    max_chunk_bytes: usize,
    duplicate_probability: f64,
    /// The probability that TCP has to retransmit a segment between two organizations.
    segment_loss_probability: f64,
    /// The number of active faults with this effect, sender and receiver.
    impairments: BTreeMap<(Impairment, MemberId, MemberId), u32>,
    endpoints: BTreeSet<Endpoint>,
    links: BTreeMap<Route, Link>,
    dials: BTreeSet<Route>,
    /// When each slow uplink has transmitted what it was given.
    uplink_idle_at: BTreeMap<MemberId, Duration>,
    /// The same for the receivers whose incoming bulk frames share a low bandwidth.
    downlink_idle_at: BTreeMap<MemberId, Duration>,
    link_count: u64,
}

impl Network {
    pub fn new(config: &ClusterConfig, mut random: ChaCha8Rng) -> Self {
        let mut latencies = BTreeMap::new();
        for first in (0..=config.bank_count as u16).map(MemberId) {
            for second in (0..first.0).map(MemberId) {
                let latency = random.random_range(config.latency.clone());
                latencies.extend([((first, second), latency), ((second, first), latency)]);
            }
        }
        Self {
            random,
            latencies,
            max_jitter: config.max_jitter,
            bandwidth_mbit: config.link_bandwidth_mbit,
            member_bandwidth_mbit: config.member_bandwidth_mbit,
            member_idle_at: Default::default(),
            max_chunk_bytes: config.link_chunk_bytes.unwrap_or(usize::MAX),
            duplicate_probability: config.duplicate_probability,
            segment_loss_probability: 0.0,
            impairments: BTreeMap::new(),
            endpoints: BTreeSet::new(),
            links: BTreeMap::new(),
            dials: BTreeSet::new(),
            uplink_idle_at: BTreeMap::new(),
            downlink_idle_at: BTreeMap::new(),
            link_count: 0,
        }
    }

    pub fn add_endpoint(&mut self, queue: &mut EventQueue, endpoint: Endpoint) {
        for peer in self.endpoints.clone() {
            self.schedule_dial(queue, (endpoint, peer), Duration::ZERO);
        }
        self.endpoints.insert(endpoint);
    }

    /// Reports each open link of `endpoint` as a new connection, at both ends.
    pub fn reset_links(&mut self, queue: &mut EventQueue, endpoint: Endpoint) {
        for &route in self
            .links
            .keys()
            .filter(|route| [route.0, route.1].contains(&endpoint))
        {
            queue.schedule_after(
                self.get_latency(route) * 3,
                Event::Network(NetworkEvent::Reset(route)),
            );
        }
    }

    /// Closes the links of `endpoint`. Its peers are notified at once unless it `is_silent`.
    pub fn remove_endpoint(&mut self, queue: &mut EventQueue, endpoint: Endpoint, is_silent: bool) {
        self.endpoints.remove(&endpoint);
        for &peer in &self.endpoints {
            let route = (endpoint, peer);
            self.links.remove(&(peer, endpoint));
            if self.links.remove(&route).is_some() {
                let delay = if is_silent {
                    SILENCE_TIMEOUT
                } else {
                    self.get_latency(route)
                };
                queue.schedule_after(delay, Event::Network(NetworkEvent::Timeout(route)));
            }
        }
    }

    /// Starts or ends one fault's `impairment` of the traffic of each pair of sender and receiver.
    pub fn set_impairment(
        &mut self,
        queue: &mut EventQueue,
        impairment: Impairment,
        pairs: &[(MemberId, MemberId)],
        is_active: bool,
    ) {
        for &(sender, receiver) in pairs {
            let count = self
                .impairments
                .entry((impairment, sender, receiver))
                .or_default();
            *count = if is_active { *count + 1 } else { *count - 1 };
        }
        self.impairments.retain(|_, count| *count > 0);
        let endpoints = self.endpoints.clone();
        for route in endpoints
            .iter()
            .flat_map(|&from| endpoints.iter().map(move |&to| (from, to)))
        {
            if self.is_usable(route) && !self.links.contains_key(&route) {
                let delay = self.random.random_range(Duration::ZERO..MAX_REDIAL_DELAY);
                self.schedule_dial(queue, route, delay);
            } else if !self.is_usable(route) && self.links.remove(&route).is_some() {
                queue.schedule_after(
                    SILENCE_TIMEOUT,
                    Event::Network(NetworkEvent::Timeout(route)),
                );
            }
        }
    }

    pub fn limit_downlink(&mut self, receiver: MemberId) {
        self.downlink_idle_at.entry(receiver).or_default();
    }

    pub fn set_segment_loss(&mut self, probability: f64) {
        self.segment_loss_probability = probability;
    }

    pub fn set_bandwidth(&mut self, bandwidth_mbit: u64) {
        self.bandwidth_mbit = bandwidth_mbit;
    }

    /// Queues `frame`, or drops it if the link is not open.
    pub fn send_frame(
        &mut self,
        queue: &mut EventQueue,
        route: Route,
        frame: Bytes,
        delivery: Delivery,
    ) {
        let transmission_time = self.compute_transmission_time(route, frame.len());
        let mut latency = self.draw_latency(route);
        if matches!(delivery, Delivery::Control) {
            latency += self.draw_retransmission_delay(route, frame.len());
        }
        let Some(link) = self.links.get_mut(&route) else {
            return;
        };
        match delivery {
            Delivery::Control => {
                link.control_idle_at =
                    link.control_idle_at.max(queue.get_time()) + transmission_time;
                link.control_arrival_at =
                    link.control_arrival_at.max(link.control_idle_at + latency);
                let (link_id, arrival_at) = (link.id, link.control_arrival_at);
                self.schedule_arrival(queue, route, link_id, frame, arrival_at);
            }
            Delivery::Bulk {
                class,
                priority,
                tag,
            } => {
                link.push_bulk(frame, class, priority, tag);
                if !link.is_transmitting {
                    self.transmit_bulk(queue, route);
                }
            }
        }
    }

    pub fn cancel_frames(&mut self, route: Route, group: u64, sequences: &Range<u64>) {
        if let Some(link) = self.links.get_mut(&route) {
            link.cancel_frames(group, sequences);
        }
    }

    /// Returns the signals that the receiver of each route gets about its sender.
    pub fn handle_event(
        &mut self,
        queue: &mut EventQueue,
        event: NetworkEvent,
    ) -> Vec<(Route, Signal)> {
        match event {
            NetworkEvent::Dial(route) => return self.open_links(route),
            NetworkEvent::Reset(route) if self.links.contains_key(&route) => {
                return vec![(route, Signal::Connected)];
            }
            NetworkEvent::Timeout(route) if !self.links.contains_key(&route) => {
                return vec![(route, Signal::Disconnected)];
            }
            NetworkEvent::Transmitted(route, link_id) if self.is_open(route, link_id) => {
                self.transmit_bulk(queue, route);
            }
            NetworkEvent::Arrival(route, link_id, frame)
                if link_id.map_or_else(
                    || !self.is_impaired(Impairment::Cut, route),
                    |id| self.is_open(route, id),
                ) =>
            {
                return vec![(route, Signal::Frame(frame))];
            }
            _ => {}
        }
        Vec::new()
    }

    fn schedule_dial(&mut self, queue: &mut EventQueue, (first, second): Route, delay: Duration) {
        let route = (first.min(second), first.max(second));
        if !route.0.is_client() && self.dials.insert(route) {
            let handshake_time = self.get_latency(route) * 3;
            queue.schedule_after(
                delay + handshake_time,
                Event::Network(NetworkEvent::Dial(route)),
            );
        }
    }

    fn open_links(&mut self, route: Route) -> Vec<(Route, Signal)> {
        self.dials.remove(&route);
        let directions = [route, (route.1, route.0)];
        let previous_count = self.link_count;
        for direction in directions {
            if self.is_usable(direction) && !self.links.contains_key(&direction) {
                self.link_count += 1;
                self.links.insert(direction, Link::new(self.link_count));
            }
        }
        let signals = directions
            .into_iter()
            .map(|direction| (direction, Signal::Connected));
        signals
            .filter(|_| self.link_count > previous_count)
            .collect()
    }

    fn transmit_bulk(&mut self, queue: &mut EventQueue, route: Route) {
        let Some(link) = self.links.get_mut(&route) else {
            return;
        };
        let (link_id, chunk) = (link.id, link.pop_bulk(self.max_chunk_bytes));
        link.is_transmitting = chunk.is_some();
        if let Some((size_bytes, frame)) = chunk {
            let mut sent_at = queue.get_time() + self.compute_transmission_time(route, size_bytes);
            sent_at = sent_at.max(self.reserve_member_links(queue.get_time(), route, size_bytes));
            let uplink = (self.is_impaired(Impairment::SlowUplink, route))
                .then(|| self.uplink_idle_at.entry(route.0.get_member()).or_default());
            let downlink = self.downlink_idle_at.get_mut(&route.1.get_member());
            for idle_at in uplink.into_iter().chain(downlink) {
                sent_at = sent_at.max(*idle_at)
                    + Duration::from_micros(size_bytes as u64 * 8 / SLOW_LINK_MBIT);
                *idle_at = sent_at;
            }
            queue.schedule_at(
                sent_at,
                Event::Network(NetworkEvent::Transmitted(route, link_id)),
            );
            let delay = self.draw_retransmission_delay(route, size_bytes);
            let retransmitted_at = sent_at + self.get_latency(route) + delay;
            let link = self.links.get_mut(&route).expect("the link is open");
            if !delay.is_zero() {
                link.bulk_blocked_until = link.bulk_blocked_until.max(retransmitted_at);
            }
            let blocked_until = link.bulk_blocked_until;
            if let Some(frame) = frame {
                let arrival_at = blocked_until.max(sent_at + self.draw_latency(route));
                self.schedule_arrival(queue, route, link_id, frame, arrival_at);
            }
        }
    }

    /// Returns when the sender's uplink and the receiver's downlink have both passed `size_bytes`.
    fn reserve_member_links(&mut self, now: Duration, route: Route, size_bytes: usize) -> Duration {
        let members = [route.0.get_member(), route.1.get_member()];
        let bandwidth_mbit = self.member_bandwidth_mbit;
        let Some(bandwidth_mbit) = bandwidth_mbit.filter(|_| members[0] != members[1]) else {
            return now;
        };
        let duration = Duration::from_nanos(size_bytes as u64 * 8000 / bandwidth_mbit);
        (self.member_idle_at.iter_mut().zip(members)).fold(now, |latest, (idle_times, member)| {
            let idle_at = idle_times.entry(member).or_default();
            *idle_at = now.max(*idle_at) + duration;
            latest.max(*idle_at)
        })
    }

    /// A duplicate models a copy that a relay holds, so it outlives both ends' connections.
    fn schedule_arrival(
        &mut self,
        queue: &mut EventQueue,
        route: Route,
        link_id: u64,
        frame: Bytes,
        time: Duration,
    ) {
        if !route.0.is_client() && !route.1.is_client() {
            if self.random.random_bool(self.duplicate_probability) {
                let delay = self
                    .random
                    .random_range(Duration::ZERO..MAX_DUPLICATE_DELAY);
                let arrival = NetworkEvent::Arrival(route, None, frame.clone());
                queue.schedule_at(time + delay, Event::Network(arrival));
            }
            if self.is_impaired(Impairment::Lossy, route)
                && self.random.random_bool(LOSS_PROBABILITY)
            {
                return;
            }
        }
        queue.schedule_at(
            time,
            Event::Network(NetworkEvent::Arrival(route, Some(link_id), frame)),
        );
    }

    fn is_open(&self, route: Route, link_id: u64) -> bool {
        self.links
            .get(&route)
            .is_some_and(|link| link.id == link_id)
    }

    /// Parties can use one direction alone; a client needs both.
    fn is_usable(&self, (sender, receiver): Route) -> bool {
        let has_client = sender.is_client() || receiver.is_client();
        let is_cut = self.is_impaired(Impairment::Cut, (sender, receiver))
            || (has_client && self.is_impaired(Impairment::Cut, (receiver, sender)));
        sender != receiver
            && !is_cut
            && self.endpoints.contains(&sender)
            && self.endpoints.contains(&receiver)
    }

    fn is_impaired(&self, impairment: Impairment, (sender, receiver): Route) -> bool {
        self.impairments
            .contains_key(&(impairment, sender.get_member(), receiver.get_member()))
    }

    pub fn get_latency(&self, route: Route) -> Duration {
        let members = (route.0.get_member(), route.1.get_member());
        let latency = self
            .latencies
            .get(&members)
            .copied()
            .unwrap_or(LOCAL_LATENCY);
        latency + SLOW_LINK_LATENCY * u32::from(self.is_impaired(Impairment::Slow, route))
    }

    fn draw_latency(&mut self, route: Route) -> Duration {
        self.get_latency(route) + self.random.random_range(Duration::ZERO..=self.max_jitter)
    }

    /// Returns one round trip for each transmission of `size_bytes` in which a segment is lost. This is a lower
    /// bound for TCP, which also has retransmission timeouts and a congestion window.
    fn draw_retransmission_delay(&mut self, route: Route, size_bytes: usize) -> Duration {
        let probability = self.segment_loss_probability;
        let mut delay = Duration::ZERO;
        if probability > 0.0 && route.0.get_member() != route.1.get_member() {
            let mut segment_count = size_bytes.div_ceil(SEGMENT_BYTES);
            loop {
                let segments = (0..segment_count).filter(|_| self.random.random_bool(probability));
                segment_count = segments.count();
                if segment_count == 0 {
                    break;
                }
                delay += 2 * self.get_latency(route);
            }
        }
        delay
    }

    fn compute_transmission_time(&self, route: Route, size_bytes: usize) -> Duration {
        let is_slow = self.is_impaired(Impairment::Slow, route);
        let bandwidth_mbit = if is_slow {
            SLOW_LINK_MBIT
        } else {
            self.bandwidth_mbit
        };
        Duration::from_micros(size_bytes as u64 * 8 / bandwidth_mbit)
    }
}
