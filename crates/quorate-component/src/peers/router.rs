//! Pairwise reachability, and routes around cut links.
//!
//! Every party announces in its heartbeats which parties it hears and suspects, and passes on the
//! announcements that the receiver does not get directly. The result is a directed graph, in which a
//! message follows a shortest path. Routes affect only progress, never safety. A passed-on announcement
//! can be forged, so a clock counts only from its party's own heartbeat.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use itertools::Itertools;
use quorate_math::SharingParameters;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::health::{find_distant_peers, select_healthy_parties};
use super::queueing_delay::QueueingDelay;
use super::timeouts::{
    BRIEF_ABSENCE_DURATION, FREEZE_THRESHOLD, HEARTBEAT_INTERVAL_PER_PARTY,
    INITIAL_ROUND_TRIP_TIME, MAX_SILENCE_EXTENSION, MIN_HEARTBEAT_INTERVAL, RECENT_PEER_DURATION,
    REGISTER_LAG_TIMEOUT, RELAY_DELAY, REPORT_ORDER_LIFETIME, STANDBY_SILENCE_EXTENSION,
};
use super::{ClockOffset, Session};

const SILENT_INTERVAL_COUNT: u32 = 4;
/// In a larger cluster, some party usually lags by seconds. It must neither count as silent, nor revive a
/// crashed party by passing on an old report.
const MAX_PROMPT_PARTY_COUNT: usize = 32;
/// What each further party adds to the time for which a peer may be silent.
const SILENCE_EXTENSION_PER_PARTY: Duration = Duration::from_millis(60);
/// There, a report that precedes a known one of its session by less than this is never accepted again.
const STALE_REPORT_WINDOW: Duration = Duration::from_secs(120);
/// A working relay is replaced only by one whose round trip is shorter by a quarter and by this much.
const MIN_RELAY_GAIN_MS: u32 = 20;

/// The parties that `party` heard from shortly before `time`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LinkReport {
    party: PartyId,
    time: Timestamp,
    session: Session,
    /// In the sender's own report, the wall clock of its host.
    wall_time: Option<Timestamp>,
    /// In the sender's own report, a time that the receiver's monotonic clock has passed by then.
    receiver_time: Option<Timestamp>,
    /// The roster version of `party`, if it has synced and has not accepted the seal of its epoch.
    roster_version: Option<u32>,
    heard_parties: PartySet,
    /// The parties that `party` finds unresponsive or slow, which may include itself.
    suspects: PartySet,
    /// The round-trip time between `party` and the party that has passed the report on.
    round_trip_ms: Option<u16>,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    last_message_at: Option<Timestamp>,
    /// Whether a connection is missing. The other one may still carry heartbeats.
    is_disconnected: bool,
    queueing_delay: QueueingDelay,
    /// When the peer last had a direct route, or last lost an indirect one.
    reached_at: Timestamp,
    recent_until: Timestamp,
    /// The latest report and the local time of its arrival.
    report: Option<(LinkReport, Timestamp)>,
    /// The offset of the peer's wall clock, if its own heartbeats have bounded it.
    clock_offset: Option<ClockOffset>,
    /// When the last of those arrived.
    clock_read_at: Timestamp,
    /// A local time after which the peer has reported that it is unsealed, and knows no later roster than this party.
    roster_confirmed_at: Option<Timestamp>,
    /// Since when every path to the peer has led through other parties.
    indirect_since: Option<Timestamp>,
    round_trip_ms: Option<u16>,
    /// The party that forwards messages to the peer.
    relay: Option<PartyId>,
    /// The session that the messages through `relay` have named so far.
    relayed_session: Option<Session>,
}

/// One party's view of the links.
pub struct Router {
    party: PartyId,
    parameters: SharingParameters,
    clock_offset: ClockOffset,
    session: Session,
    peers: Vec<Peer>,
    /// The round-trip time from each possible relay to each target, by relay and target.
    onward_round_trips_ms: BTreeMap<(PartyId, PartyId), u16>,
    responsive_peers: PartySet,
    suspects: PartySet,
    view: PeerView<'static>,
    round_trip_times: Vec<Option<Duration>>,
    heartbeat_interval: Duration,
    roster_version: Option<u32>,
    next_heartbeat_at: Timestamp,
    /// A change of the suspects advances at most one heartbeat per interval.
    next_early_heartbeat_at: Timestamp,
    last_event_at: Timestamp,
    is_link_slow: bool,
    /// When the parties other than the self-suspects were last a near quorum.
    substituted_at: Timestamp,
    started_at: Timestamp,
}

/// What every component may read about the links, as of the last tick.
#[derive(Clone, Copy, Default)]
pub struct PeerView<'a> {
    /// The peers whose messages arrive without a relay.
    pub direct_peers: PartySet,
    /// The peers that were responsive within [`RECENT_PEER_DURATION`].
    pub recent_peers: PartySet,
    /// The responsive parties, with this one, that are not faulty, and that neither they themselves nor
    /// t+1 others find slow.
    pub healthy_parties: PartySet,
    /// The parties that report themselves as slow, such as those with a saturated link.
    pub self_suspects: PartySet,
    /// The `self_suspects`, if the healthy parties are a quorum that is not much further away. They keep out of jobs.
    pub standbys: PartySet,
    /// The healthy peers whose direct heartbeat is not overdue by half an interval.
    pub punctual_peers: PartySet,
    /// The healthy peers that are much further away than the nearest healthy quorum. Late pieces reveal
    /// such a peer only after a timeout, which can be longer than a whole job.
    pub distant_peers: PartySet,
    /// The responsive parties, with this one, whose votes may be late: those that are unhealthy or distant, and
    /// the peers that have not synced.
    pub late_voters: PartySet,
    /// Whether the heartbeats of most peers are delayed, which this party's own link explains best.
    pub is_link_congested: bool,
    /// The median delay of the peers' heartbeats beyond their latency.
    pub queueing_delay: Duration,
    /// Whether any healthy party does not hear another one directly.
    pub has_cut_links: bool,
    /// When the last freeze of this process ended.
    pub resumed_at: Timestamp,
    /// Where messages need a relay.
    pub relaying: Relaying,
    /// The round-trip time to each party, if it has been measured.
    pub round_trip_times: &'a [Option<Duration>],
    /// How far this host's clock is ahead of the peers', or 0 if it agrees with them.
    pub clock_error_seconds: i64,
    /// A time after which n-2t parties, this one included, were synced and unsealed, and knew no later roster.
    pub roster_confirmed_at: Option<Timestamp>,
}

impl PeerView<'_> {
    /// Returns whether no seal was decided, and no later roster was certified, more than [`REGISTER_LAG_TIMEOUT`] before `now`.
    pub fn is_roster_confirmed(&self, now: Timestamp) -> bool {
        self.roster_confirmed_at
            .is_some_and(|time| now - time <= REGISTER_LAG_TIMEOUT)
    }

    /// Returns the measured round-trip time to `peer`, or the initial estimate.
    pub fn get_round_trip_time(&self, peer: PartyId) -> Duration {
        let time = self.round_trip_times.get(peer.to_index()).copied();
        time.flatten().unwrap_or(INITIAL_ROUND_TRIP_TIME)
    }
}

/// Where messages need a relay.
#[derive(Clone, Copy, Debug, Default)]
pub struct Relaying {
    /// The peers whose messages cost the bandwidth of a relay too.
    pub relayed_peers: PartySet,

    /// If `relayed_peers` is not empty, a large set of parties that all hear each other directly.
    pub clique: PartySet,
}

/// The outcome of [`Router::update_routes`].
#[derive(Default)]
pub struct RouteChanges {
    /// Peers that became responsive.
    pub returned_peers: PartySet,
    /// Peers whose messages take another path from now on, so that earlier ones may be lost.
    pub rerouted_peers: PartySet,
}

impl Router {
    /// Creates a router that has heard from no peer.
    pub fn new(party: PartyId, parameters: SharingParameters, now: Timestamp) -> Self {
        let party_count = parameters.party_count;
        Self {
            party,
            parameters,
            clock_offset: ClockOffset::default(),
            session: Session::default(),
            peers: vec![Peer::default(); party_count],
            onward_round_trips_ms: BTreeMap::new(),
            responsive_peers: PartySet::default(),
            suspects: PartySet::default(),
            view: PeerView::default(),
            round_trip_times: Vec::new(),
            roster_version: None,
            heartbeat_interval: MIN_HEARTBEAT_INTERVAL
                .max(HEARTBEAT_INTERVAL_PER_PARTY * party_count as u32),
            next_heartbeat_at: now,
            next_early_heartbeat_at: now,
            last_event_at: now,
            is_link_slow: false,
            substituted_at: Timestamp::default(),
            started_at: now,
        }
    }

    /// Returns the peers that report their links and that a path leads to.
    pub fn get_responsive_peers(&self) -> PartySet {
        self.responsive_peers
    }

    /// Returns the peers that were responsive within [`BRIEF_ABSENCE_DURATION`].
    pub fn get_present_peers(&self, now: Timestamp) -> PartySet {
        let is_present = |peer: &PartyId| {
            (now + RECENT_PEER_DURATION) - self.peers[peer.to_index()].recent_until
                < BRIEF_ABSENCE_DURATION
        };
        self.responsive_peers | self.view.recent_peers.iter().filter(is_present).collect()
    }

    /// Returns whether the present parties are a quorum without `excluded_parties`, and without those that are distant
    /// when these are counted too.
    pub fn has_near_quorum_without(&self, now: Timestamp, excluded_parties: PartySet) -> bool {
        let parties = self.get_present_peers(now)
            | self.get_reported_parties()
            | PartySet::from_iter([self.party]);
        let quorum_size = self.parameters.get_quorum_size();
        let distant_peers = find_distant_peers(&self.get_view(0), parties, self.party, quorum_size);
        (parties - excluded_parties - distant_peers).len() >= quorum_size
    }

    /// If this party's link is slow, returns the parties that the peer with the latest message calls healthy.
    /// Its own queue would otherwise make it look needed, and the traffic of jobs would then keep that queue full.
    fn get_reported_parties(&self) -> PartySet {
        let reports =
            (self.peers.iter()).filter_map(|peer| Some((peer.report?.0, peer.last_message_at?)));
        (reports
            .filter(|_| self.is_link_slow)
            .max_by_key(|&(_, time)| time))
        .map_or_else(PartySet::default, |(report, _)| {
            ((report.heard_parties | PartySet::from_iter([report.party])) - report.suspects)
                & PartySet::with_all(self.peers.len())
        })
    }

    /// Returns the links as of the last [`Self::update_routes`].
    pub fn get_view(&self, clock_error_seconds: i64) -> PeerView<'_> {
        PeerView {
            round_trip_times: &self.round_trip_times,
            clock_error_seconds,
            ..self.view
        }
    }

    /// Sets the measured round-trip time to each party.
    pub fn set_round_trip_times(&mut self, round_trip_times: &[Option<Duration>]) {
        round_trip_times.clone_into(&mut self.round_trip_times);
        for (peer, time) in self.peers.iter_mut().zip(round_trip_times) {
            peer.round_trip_ms = time.and_then(|time| time.as_millis().try_into().ok());
        }
    }

    /// Sets the offset of this host's wall clock, which the heartbeats announce.
    pub fn set_clock_offset(&mut self, offset: ClockOffset) {
        self.clock_offset = offset;
    }

    /// Sets whether this party's own link is known to be slow.
    pub fn set_link_slow(&mut self, is_slow: bool) {
        self.is_link_slow = is_slow;
    }

    /// Sets the session of this process, which the heartbeats announce.
    pub fn set_session(&mut self, session: Session) {
        self.session = session;
    }

    /// Sets the roster version that the heartbeats report. A party that is sealed or not synced has none.
    pub fn set_roster_version(&mut self, roster_version: Option<u32>) {
        self.roster_version = roster_version;
    }

    /// Returns the session in the latest report of `peer`.
    pub fn get_session(&self, peer: PartyId) -> Option<Session> {
        Some(self.peers.get(peer.to_index())?.report?.0.session)
    }

    /// Returns the offset of the wall clock of each peer that has recently sent it.
    pub fn list_clock_offsets(&self, now: Timestamp) -> Vec<(PartyId, ClockOffset)> {
        (PartySet::with_all(self.peers.len()).iter())
            .filter(|&party| self.is_recent(now, party, self.peers[party.to_index()].clock_read_at))
            .filter_map(|party| Some((party, self.peers[party.to_index()].clock_offset?)))
            .collect()
    }

    /// Returns the party that must forward messages to `target`, unless they go directly.
    pub fn get_relay(&self, target: PartyId) -> Option<PartyId> {
        self.peers.get(target.to_index())?.relay
    }

    /// Returns where messages need a relay.
    pub(crate) fn get_relaying(&self, now: Timestamp) -> Relaying {
        let relayed_peers: PartySet = (self.responsive_peers.iter())
            .filter(|&peer| self.get_relay(peer).is_some())
            .collect();

        Relaying {
            relayed_peers,

            clique: if relayed_peers.is_empty() {
                PartySet::default()
            } else {
                self.find_clique(now)
            },
        }
    }

    /// Selects parties greedily, in descending order of their number of two-way links.
    fn find_clique(&self, now: Timestamp) -> PartySet {
        let parties = PartySet::with_all(self.peers.len());
        let heard_sets: Vec<PartySet> = (parties.iter())
            .map(|party| match self.get_report(now, party) {
                _ if party == self.party => self.get_heard_parties(now),
                Some(report) => report.heard_parties & parties,
                None => PartySet::default(),
            })
            .collect();
        let find_neighbors = |party: PartyId| -> (PartyId, PartySet) {
            let heard_parties = heard_sets[party.to_index()].iter();
            let is_mutual = |other: &PartyId| heard_sets[other.to_index()].contains(party);
            (party, heard_parties.filter(is_mutual).collect())
        };
        let mut candidates: Vec<_> = parties.iter().map(find_neighbors).collect();
        candidates.sort_by_key(|(_, neighbors)| Reverse(neighbors.len()));
        let mut clique = PartySet::default();
        for (party, neighbors) in candidates {
            if (clique - neighbors).is_empty() {
                clique.insert(party);
            }
        }
        clique
    }

    /// Records the time of an event. A freeze of this process does not count as silence of a peer.
    /// Returns the duration of the freeze, if there was one.
    pub fn advance_time(&mut self, now: Timestamp) -> Option<Duration> {
        let gap = now - std::mem::replace(&mut self.last_event_at, now);
        if gap > FREEZE_THRESHOLD {
            self.view.resumed_at = now;
            for peer in &mut self.peers {
                peer.last_message_at = peer.last_message_at.map(|time| time + gap);
                peer.report = peer.report.map(|(report, time)| (report, time + gap));
                peer.clock_read_at = peer.clock_read_at + gap;
            }
        }
        (gap > FREEZE_THRESHOLD).then_some(gap)
    }

    /// Records that the link from `sender` works. Returns whether it was silent before.
    pub fn record_message(&mut self, now: Timestamp, sender: PartyId) -> bool {
        let peer = &mut self.peers[sender.to_index()];
        if peer.is_disconnected {
            return false;
        }
        let previous_time = peer.last_message_at.replace(now);
        previous_time.is_none_or(|time| !self.is_recent(now, sender, time))
    }

    /// Records that all connections to `peer` are ready, so that its messages count again.
    pub fn record_connection(&mut self, peer: PartyId) {
        self.peers[peer.to_index()].is_disconnected = false;
    }

    /// Records that the connection to `peer` closed, which is faster than a timeout. The report of
    /// an already silent `peer` stays valid, because another party has forwarded it.
    pub fn record_disconnect(&mut self, peer: PartyId) {
        let was_heard = self.get_heard_parties(self.last_event_at).contains(peer);
        let peer = &mut self.peers[peer.to_index()];
        (peer.last_message_at, peer.queueing_delay) = Default::default();
        peer.is_disconnected = true;
        if was_heard && let Some((_, received_at)) = &mut peer.report {
            *received_at = Timestamp::default();
        }
    }

    /// Applies the reports of a heartbeat.
    pub fn handle_heartbeat(&mut self, now: Timestamp, sender: PartyId, reports: &[LinkReport]) {
        let heard_parties = self.get_heard_parties(now);
        let was_frozen = self.is_recent(now, self.party, self.view.resumed_at);
        self.read_clock(now, sender, reports);
        let has_lagging_parties = self.peers.len() > MAX_PROMPT_PARTY_COUNT;
        for mut report in (reports.iter().copied()).filter(|report| report.party != self.party) {
            let Some(peer) = self.peers.get_mut(report.party.to_index()) else {
                continue;
            };
            if report.party == sender {
                peer.queueing_delay.record_heartbeat(now, report.time);
            }
            if let Some(time_ms) = report.round_trip_ms {
                (self.onward_round_trips_ms).insert((sender, report.party), time_ms);
            }
            // A report from the time of this party's freeze says nothing about the link from it.
            let was_heard =
                (peer.report).is_some_and(|(known, _)| known.heard_parties.contains(self.party));
            if was_frozen && was_heard {
                report.heard_parties.insert(self.party);
            }
            let is_newer = peer.report.is_none_or(|(known, received_at)| {
                let is_stale = has_lagging_parties
                    && report.session == known.session
                    && known.time - report.time < STALE_REPORT_WINDOW;
                report.time > known.time || (now - received_at > REPORT_ORDER_LIFETIME && !is_stale)
            });
            if report.party == sender || (is_newer && !heard_parties.contains(report.party)) {
                peer.report = Some((report, now));
            }
        }
    }

    /// Returns the latest version of the roster that a responsive peer has reported.
    pub fn find_latest_roster_version(&self) -> Option<u32> {
        (self.get_responsive_peers().iter())
            .filter_map(|peer| {
                self.peers[peer.to_index()]
                    .report
                    .as_ref()?
                    .0
                    .roster_version
            })
            .max()
    }

    /// Reads the clock of `sender` from its own heartbeat, which may have been forwarded.
    pub fn read_clock(&mut self, now: Timestamp, sender: PartyId, reports: &[LinkReport]) {
        let Some(report) = reports.first() else {
            return;
        };
        // A time outside this range is that of an earlier process.
        let max_transit_time = (report.receiver_time)
            .filter(|time| (self.started_at..=now).contains(time))
            .map(|time| now - time);
        let peer = &mut self.peers[sender.to_index()];
        peer.clock_read_at = now;
        peer.roster_confirmed_at = max_transit_time.and(report.receiver_time).filter(|_| {
            report.roster_version.is_some() && report.roster_version <= self.roster_version
        });
        peer.clock_offset = report.wall_time.and_then(|time| {
            ClockOffset::new(now, time).estimate_peer_offset(
                max_transit_time,
                peer.clock_offset,
                self.clock_offset,
            )
        });
    }

    /// Returns whether `receiver` hears too few clocks directly, and gets this party's only through a relay.
    pub fn needs_forwarded_clock(&self, now: Timestamp, receiver: PartyId) -> bool {
        let hears_few =
            |report: LinkReport| report.heard_parties.len() < 2 * self.parameters.threshold;
        self.get_relay(receiver).is_some() && self.get_report(now, receiver).is_some_and(hears_few)
    }

    /// Returns all peers at least once per heartbeat interval. While `is_sending` another message to
    /// all peers, heartbeats go up to half an interval early, to share its packets.
    pub fn poll_heartbeat_receivers(&mut self, now: Timestamp, is_sending: bool) -> PartySet {
        let max_advance = self.heartbeat_interval / 2 * u32::from(is_sending);
        if now + max_advance < self.next_heartbeat_at {
            return PartySet::default();
        }
        self.next_heartbeat_at = now + self.heartbeat_interval;
        PartySet::with_all(self.peers.len()).without_party(self.party)
    }

    /// Returns this party's report, and those of the parties without a two-way link to `receiver`.
    pub fn build_heartbeat(&self, now: Timestamp, receiver: PartyId) -> Vec<LinkReport> {
        let heard_parties = self.get_heard_parties(now);
        let own_report = LinkReport {
            party: self.party,
            time: now,
            session: self.session,
            wall_time: Some(self.clock_offset.to_wall_time(now)),
            receiver_time: (self.peers[receiver.to_index()].report)
                .filter(|&(_, received_at)| self.is_recent(now, receiver, received_at))
                .map(|(report, received_at)| report.time + (now - received_at)),
            roster_version: self.roster_version,
            heard_parties,
            suspects: self.suspects,
            round_trip_ms: None,
        };
        if self.is_link_backlogged(receiver) {
            return vec![own_report];
        }
        let receiver_report = self.get_report(now, receiver);
        let direct_parties = receiver_report
            .map(|report| report.heard_parties)
            .unwrap_or_default();
        let other_parties = PartySet::with_all(self.peers.len()).without_party(receiver);
        let other_reports = (other_parties.iter())
            .filter_map(|party| self.get_report(now, party))
            .filter(|report| {
                !(direct_parties.contains(report.party) && report.heard_parties.contains(receiver))
            })
            .map(|report| (report, &self.peers[report.party.to_index()]))
            .map(|(report, peer)| LinkReport {
                wall_time: None,
                receiver_time: None,
                round_trip_ms: peer.round_trip_ms,
                ..report
            });
        std::iter::once(own_report).chain(other_reports).collect()
    }

    /// Returns whether this party or `peer` is a standby whose link has no capacity for n reports per heartbeat.
    fn is_link_backlogged(&self, peer: PartyId) -> bool {
        self.peers[peer.to_index()].queueing_delay.get_delay() > self.heartbeat_interval / 2
            && !(self.view.standbys & PartySet::from_iter([self.party, peer])).is_empty()
    }

    /// Recomputes the shortest paths from this party.
    pub fn update_routes(&mut self, now: Timestamp) -> RouteChanges {
        let confirmation_times = (self
            .peers
            .iter()
            .filter_map(|peer| peer.roster_confirmed_at))
        .chain(self.roster_version.map(|_| now));
        // Every quorum has one of n-2t parties.
        self.view.roster_confirmed_at = (confirmation_times.sorted())
            .nth_back(self.parameters.party_count - self.parameters.get_quorum_size());
        let mut unreached: Vec<_> = PartySet::with_all(self.peers.len())
            .iter()
            .filter_map(|party| self.get_report(now, party))
            .collect();
        // Parties start the search at different indices, which spreads the forwarding load.
        let rotation = unreached.partition_point(|report| report.party < self.party);
        unreached.rotate_left(rotation);
        unreached.sort_by_key(|report| !self.view.healthy_parties.contains(report.party));
        let mut next_hops = vec![None; self.peers.len()];
        let mut queue = VecDeque::from([self.party]);
        while let Some(sender) = queue.pop_front() {
            unreached.retain(|report| {
                let is_reached = report.heard_parties.contains(sender);
                if is_reached {
                    next_hops[report.party.to_index()] =
                        next_hops[sender.to_index()].or(Some(report.party));
                    queue.push_back(report.party);
                }
                !is_reached
            });
        }

        let mut changes = RouteChanges::default();
        let previous_peers = std::mem::take(&mut self.responsive_peers);
        let is_indirect = |(index, hop): (usize, &Option<PartyId>)| {
            hop.is_some_and(|hop| hop.to_index() != index)
        };
        let needs_relays = next_hops.iter().enumerate().any(is_indirect)
            && self.find_clique(now).len() < self.parameters.get_quorum_size();
        for party in PartySet::with_all(self.peers.len()).iter() {
            let next_hop = next_hops[party.to_index()];
            let relay = (next_hop.filter(|&hop| hop != party))
                .map(|hop| self.find_fastest_relay(now, party).unwrap_or(hop));
            let peer = &mut self.peers[party.to_index()];
            if next_hop == Some(party) || (relay.is_none() && peer.indirect_since.is_some()) {
                peer.reached_at = now;
            }
            peer.indirect_since = relay.map(|_| peer.indirect_since.unwrap_or(now));
            let has_waited = (peer.indirect_since).is_some_and(|time| now - time >= RELAY_DELAY);
            let was_reached = peer.relay.is_some() || now - peer.reached_at < RELAY_DELAY;
            // A message to a peer without a connection would be lost, however soon that peer is heard.
            let is_urgent = needs_relays && (was_reached || peer.is_disconnected);
            let relay = relay.filter(|_| has_waited || is_urgent);
            let session = relay.and(peer.report).map(|(report, _)| report.session);
            if (peer.relay, peer.relayed_session) != (relay, session) {
                (peer.relay, peer.relayed_session) = (relay, session);
                changes.rerouted_peers.insert(party);
            }
            if next_hop.is_some() {
                self.responsive_peers.insert(party);
                peer.recent_until = now + RECENT_PEER_DURATION;
            }
        }
        changes.returned_peers = self.responsive_peers - previous_peers;
        let is_recent = |peer: &PartyId| now < self.peers[peer.to_index()].recent_until;
        let peers = self.view.recent_peers | self.responsive_peers;
        self.view.recent_peers = peers.iter().filter(is_recent).collect();
        self.view.direct_peers = self.get_heard_parties(now);
        self.view.relaying = self.get_relaying(now);
        changes
    }

    /// Combines `slow_parties`, which this party has observed, with the reports of the peers. A change
    /// of its own suspects makes the next heartbeat due.
    pub fn update_health(
        &mut self,
        now: Timestamp,
        slow_parties: PartySet,
        faulty_parties: PartySet,
    ) {
        let parties = PartySet::with_all(self.peers.len());
        let responsive_parties = self.responsive_peers | PartySet::from_iter([self.party]);
        let suspects = (parties - responsive_parties) | slow_parties;
        if std::mem::replace(&mut self.suspects, suspects) != suspects
            && now >= self.next_early_heartbeat_at
        {
            self.next_heartbeat_at = now;
            self.next_early_heartbeat_at = now + self.heartbeat_interval;
        }
        let reports = parties.iter().flat_map(|party| self.get_report(now, party));
        let reports: Vec<_> = reports
            .map(|report| (report.party, report.suspects))
            .chain([(self.party, suspects)])
            .collect();
        let healthy_parties = select_healthy_parties(
            responsive_parties - faulty_parties,
            &reports,
            self.parameters.threshold,
        );
        // The heartbeats of a party with a saturated link are late, so its last report stays valid.
        let is_self_suspect = |&party: &PartyId| match self.peers[party.to_index()].report {
            Some((report, _)) => report.suspects.contains(party),
            None => party == self.party && suspects.contains(party),
        };
        let is_punctual = |peer: &PartyId| {
            let last_message_at = self.peers[peer.to_index()].last_message_at;
            last_message_at.is_some_and(|time| now - time <= self.heartbeat_interval * 3 / 2)
        };
        self.view.self_suspects = parties.iter().filter(is_self_suspect).collect();
        let (quorum_size, view) = (self.parameters.get_quorum_size(), self.get_view(0));
        let find_distant = |parties| find_distant_peers(&view, parties, self.party, quorum_size);
        // A reservation outlasts its cause, so a distant peer is no substitute for a near self-suspect.
        let substitutes =
            healthy_parties | (self.get_reported_parties() - view.self_suspects - faulty_parties);
        let substitutes =
            substitutes - find_distant(substitutes | (view.self_suspects & responsive_parties));
        self.view.distant_peers = find_distant(healthy_parties);
        let has_substitutes = substitutes.len() >= quorum_size;
        if has_substitutes {
            self.substituted_at = now;
        }
        // A slow link cannot stand in for a party that is frozen for a moment, and no member leaves a committee.
        let is_brief = self.is_link_slow && now - self.substituted_at < BRIEF_ABSENCE_DURATION;
        self.view.standbys = match has_substitutes || is_brief {
            true => self.view.self_suspects,
            false => PartySet::default(),
        };
        let is_unsynced = |&peer: &PartyId| {
            (self.get_report(now, peer)).is_some_and(|report| report.roster_version.is_none())
        };
        self.view.late_voters = (responsive_parties - healthy_parties)
            | self.view.distant_peers
            | self.responsive_peers.iter().filter(is_unsynced).collect();
        self.view.punctual_peers = healthy_parties.iter().filter(is_punctual).collect();
        // A link that falls silent without a queueing delay is cut. Health is ignored, because a congested
        // party suspects itself, which would make its peers count as congested too.
        let is_uncut = |peer: &PartyId| {
            self.view.direct_peers.contains(*peer)
                || self.peers[peer.to_index()].queueing_delay.get_delay()
                    > self.heartbeat_interval / 2
        };
        let unrelayed_peers = self.view.recent_peers - self.view.relaying.relayed_peers;
        let uncut_peers: PartySet = unrelayed_peers.iter().filter(is_uncut).collect();
        self.view.is_link_congested =
            2 * uncut_peers.iter().filter(is_punctual).count() < uncut_peers.len();
        let get_delay = |peer: PartyId| self.peers[peer.to_index()].queueing_delay.get_delay();
        let mut delays = Vec::from_iter(uncut_peers.iter().map(get_delay));
        delays.sort_unstable();
        self.view.queueing_delay = delays.get(delays.len() / 2).copied().unwrap_or_default();
        self.view.healthy_parties = healthy_parties;
        self.view.has_cut_links = healthy_parties.iter().any(|party| {
            let heard_parties = (self.get_report(now, party))
                .map_or(self.view.direct_peers, |report| report.heard_parties);
            !(healthy_parties.without_party(party) - heard_parties).is_empty()
        });
    }

    /// Returns the relay with the shortest round trip to `target`, if a single relay reaches it.
    fn find_fastest_relay(&self, now: Timestamp, target: PartyId) -> Option<PartyId> {
        let parties =
            self.get_report(now, target)?.heard_parties & PartySet::with_all(self.peers.len());
        let relays = (parties
            .iter()
            .filter_map(|party| self.get_report(now, party)))
        .filter(|relay| relay.heard_parties.contains(self.party));
        let fastest = relays.min_by_key(|relay| {
            let times_ms = (self.peers[relay.party.to_index()].round_trip_ms)
                .zip(self.onward_round_trips_ms.get(&(relay.party, target)));
            let cost_ms =
                match times_ms.map(|(first, &onward)| u32::from(first) + u32::from(onward)) {
                    Some(time_ms) if self.get_relay(target) == Some(relay.party) => time_ms,
                    Some(time_ms) => time_ms + time_ms / 3 + MIN_RELAY_GAIN_MS,
                    None => u32::MAX,
                };
            let is_slow = !self.view.healthy_parties.contains(relay.party);
            (is_slow, cost_ms, relay.party < self.party)
        });
        Some(fastest?.party)
    }

    /// Returns the peers whose messages arrive without a relay.
    pub(crate) fn get_heard_parties(&self, now: Timestamp) -> PartySet {
        let is_heard = |party: &PartyId| {
            self.peers[party.to_index()]
                .last_message_at
                .is_some_and(|time| self.is_recent(now, *party, time))
        };
        PartySet::with_all(self.peers.len())
            .iter()
            .filter(is_heard)
            .collect()
    }

    fn get_report(&self, now: Timestamp, party: PartyId) -> Option<LinkReport> {
        let (report, received_at) = self.peers[party.to_index()].report?;
        self.is_recent(now, party, received_at).then_some(report)
    }

    /// Returns whether `party` is not silent yet, if it was last heard at `time`. Each return from
    /// silence makes both ends repeat messages, which would keep a backlogged link saturated.
    fn is_recent(&self, now: Timestamp, party: PartyId, time: Timestamp) -> bool {
        let mut extension = 2 * self.peers[party.to_index()].queueing_delay.get_delay();
        if party != self.party {
            let party_count = self.peers.len().saturating_sub(MAX_PROMPT_PARTY_COUNT);
            extension += SILENCE_EXTENSION_PER_PARTY * party_count as u32;
        }
        // A slow link loses heartbeats to its full queue, and nobody waits for a standby.
        let standbys = self.view.standbys;
        if party != self.party
            && (standbys.contains(party) || (self.is_link_slow && standbys.contains(self.party)))
        {
            extension = extension.max(STANDBY_SILENCE_EXTENSION);
        }
        now - time
            <= self.heartbeat_interval * SILENT_INTERVAL_COUNT
                + extension.min(MAX_SILENCE_EXTENSION)
    }
}

#[cfg(test)]
mod clock_tests;
#[cfg(test)]
mod congestion_tests;
#[cfg(test)]
mod tests;
