//! Which parties are slow, and how long a hop normally takes under the current load.

use std::time::Duration;

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::PeerView;
use super::timeouts::{HopTimeout, INITIAL_HOP_TIME, MAX_HOP_TIME};

/// The weight of the old estimate, relative to one new sample.
const SMOOTHING_WEIGHT: u32 = 7;
/// A peer is distant if its round-trip time exceeds that of the nearest quorum by this factor,
/// which is the slowdown that P3 allows.
const DISTANT_ROUND_TRIP_FACTOR: u32 = 3;
/// A shorter round-trip time is never distant, so that jitter in a local network adds no members.
const MIN_DISTANT_ROUND_TRIP_TIME: Duration = Duration::from_millis(100);

/// What this party's jobs have observed. [`super::Router`] announces it and adds the peers' reports.
pub struct PeerHealth {
    hop_time: Duration,
    suspect_until: Vec<Timestamp>,
}

impl PeerHealth {
    /// Creates the state with no suspects.
    pub fn new(party_count: usize) -> Self {
        Self {
            hop_time: INITIAL_HOP_TIME,
            suspect_until: vec![Timestamp::default(); party_count],
        }
    }

    /// Records the time from sending shares to having those of t+1 parties. A slow minority does
    /// not affect it, and load on all links does.
    pub fn record_hop_time(&mut self, sample: Duration) {
        self.hop_time =
            (self.hop_time * SMOOTHING_WEIGHT + sample.min(MAX_HOP_TIME)) / (SMOOTHING_WEIGHT + 1);
    }

    /// Records that `parties` hold up a layer, or, for this party, that its disk or its link is slow.
    pub fn suspect_until(&mut self, parties: PartySet, time: Timestamp) {
        for party in parties.iter() {
            let suspect_until = &mut self.suspect_until[party.to_index()];
            *suspect_until = time.max(*suspect_until);
        }
    }

    /// Ends the suspicion of `party`.
    pub fn end_suspicion(&mut self, party: PartyId) {
        self.suspect_until[party.to_index()] = Timestamp::default();
    }

    /// Returns the parties that are suspected of being slow at `now`.
    pub fn get_slow_parties(&self, now: Timestamp) -> PartySet {
        let parties = PartySet::with_all(self.suspect_until.len()).iter();
        parties
            .filter(|party| self.suspect_until[party.to_index()] > now)
            .collect()
    }

    /// Returns the current length of `timeout`.
    pub fn get_timeout(&self, timeout: HopTimeout) -> Duration {
        let HopTimeout(base_ms, hop_count) = timeout;
        Duration::from_millis(base_ms) + self.hop_time * hop_count
    }
}

/// Returns the `parties` that neither suspect themselves nor are suspected in more than `threshold`
/// of the `reports`. A party whose own links are slow suspects everyone, so one report is not enough.
pub(super) fn select_healthy_parties(
    parties: PartySet,
    reports: &[(PartyId, PartySet)],
    threshold: usize,
) -> PartySet {
    let is_healthy = |&party: &PartyId| {
        let mut reporters = reports
            .iter()
            .filter(|(_, suspects)| suspects.contains(party));
        reporters.clone().count() <= threshold && reporters.all(|&(reporter, _)| reporter != party)
    };
    let suspects = (reports.iter()).fold(PartySet::default(), |union, report| union | report.1);
    (parties - suspects) | (parties & suspects).iter().filter(is_healthy).collect()
}

/// Returns those of `parties` that are much further from `party` than its nearest quorum among them.
pub(super) fn find_distant_peers(
    view: &PeerView,
    parties: PartySet,
    party: PartyId,
    quorum_size: usize,
) -> PartySet {
    let peers = parties.without_party(party);
    let mut times = Vec::from_iter(peers.iter().map(|peer| view.get_round_trip_time(peer)));
    if times.len() < quorum_size {
        return PartySet::default();
    }
    let quorum_time = *times.select_nth_unstable(quorum_size.saturating_sub(2)).1;
    let max_time = (quorum_time * DISTANT_ROUND_TRIP_FACTOR).max(MIN_DISTANT_ROUND_TRIP_TIME);
    let is_distant = |&peer: &PartyId| view.get_round_trip_time(peer) > max_time;
    peers.iter().filter(is_distant).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_distant_only_relative_to_a_healthy_quorum() {
        let count_distant_peers = |times_ms: [u64; 4], healthy_count| {
            let view = PeerView {
                round_trip_times: &times_ms.map(|time_ms| Some(Duration::from_millis(time_ms))),
                ..PeerView::default()
            };
            find_distant_peers(&view, PartySet::with_all(healthy_count), PartyId(0), 3).len()
        };
        assert_eq!(count_distant_peers([0, 181, 40, 60], 4), 1);
        assert_eq!(count_distant_peers([0, 180, 40, 60], 4), 0);
        assert_eq!(count_distant_peers([0, 800, 40, 60], 3), 0);
        assert_eq!(count_distant_peers([0, 800, 840, 860], 4), 0);
        assert_eq!(count_distant_peers([0, 100, 1, 1], 4), 0);
    }

    #[test]
    fn suspicion_lasts_until_its_latest_end() {
        let (mut health, parties) = (PeerHealth::new(4), PartySet::with_all(2));
        health.suspect_until(parties, Timestamp(9));
        health.suspect_until(PartySet::with_all(3), Timestamp(5));
        let counts = [4, 5, 9].map(|time| health.get_slow_parties(Timestamp(time)).len());
        assert_eq!(counts, [3, 2, 0]);
    }

    #[test]
    fn timeouts_follow_the_hop_time_up_to_a_limit() {
        let mut health = PeerHealth::new(4);
        (0..100).for_each(|_| health.record_hop_time(60 * MAX_HOP_TIME));
        let timeout = health.get_timeout(HopTimeout(0, 2));
        assert!(MAX_HOP_TIME < timeout && timeout <= 2 * MAX_HOP_TIME);
    }
}
