//! Which parties are slow, and how long a hop normally takes under the current load.

use std::time::Duration;

use super::timeouts::{
    FREEZE_RECOVERY_TIME, HopTimeout, INITIAL_HOP_TIME, MAX_HOP_TIME, REPORT_LIFETIME,
    SUSPICION_DURATION,
};
use crate::ids::{PartyId, PartySet};
use crate::time::Timestamp;

/// The weight of the old estimate, relative to one new sample.
const SMOOTHING_WEIGHT: u32 = 7;

/// The local observations and the peers' reports.
pub(crate) struct PeerHealth {
    threshold: usize,
    hop_time: Duration,
    resumed_at: Timestamp,
    link_reserved_until: Timestamp,
    suspect_until: Vec<Timestamp>,
    reports: Vec<(PartySet, Timestamp)>,
}

impl PeerHealth {
    /// Creates the state with no suspects.
    pub(crate) fn new(party_count: usize, threshold: usize) -> Self {
        Self {
            threshold,
            hop_time: INITIAL_HOP_TIME,
            resumed_at: Timestamp::default(),
            link_reserved_until: Timestamp::default(),
            suspect_until: vec![Timestamp::default(); party_count],
            reports: vec![Default::default(); party_count],
        }
    }

    /// Records the time from sending shares to having those of t+1 parties. A slow minority does
    /// not affect it, and load on all links does.
    pub(crate) fn record_hop_time(&mut self, sent_at: Timestamp, majority_time: Timestamp) {
        if sent_at < self.resumed_at {
            return;
        }
        let sample = majority_time - sent_at;
        self.hop_time =
            (self.hop_time * SMOOTHING_WEIGHT + sample.min(MAX_HOP_TIME)) / (SMOOTHING_WEIGHT + 1);
    }

    /// Discards the hops that span a freeze of this process, which say nothing about the links.
    pub(crate) fn record_resumption(&mut self, now: Timestamp) {
        self.resumed_at = now;
    }

    /// Returns whether pieces that peers dropped during a freeze of this process may be missing.
    pub(crate) fn has_just_resumed(&self, now: Timestamp) -> bool {
        now - self.resumed_at < self.get_timeout(FREEZE_RECOVERY_TIME)
    }

    /// Returns the current length of `timeout`.
    pub(crate) fn get_timeout(&self, timeout: HopTimeout) -> Duration {
        let HopTimeout(base_ms, hop_count) = timeout;
        Duration::from_millis(base_ms) + self.hop_time * hop_count
    }

    /// Records that `parties` hold up a layer, or, for this party, that its disk is slow.
    pub(crate) fn suspect_parties(&mut self, now: Timestamp, parties: PartySet) {
        for party in parties.iter() {
            self.suspect_until[party.to_index()] = now + SUSPICION_DURATION;
        }
    }

    /// Leaves this party's link to its bank's uploads until `time`, and reports the party as slow.
    pub(crate) fn reserve_link_until(&mut self, party: PartyId, time: Timestamp) {
        self.link_reserved_until = time;
        let suspect_until = &mut self.suspect_until[party.to_index()];
        *suspect_until = time.max(*suspect_until);
    }

    /// Returns whether the bank's uploads need the link.
    pub(crate) fn is_link_reserved(&self, now: Timestamp) -> bool {
        now < self.link_reserved_until
    }

    /// Returns whether this party keeps out of jobs, because the others are a quorum without its link.
    pub(crate) fn is_standby(&self, now: Timestamp, healthy_parties: PartySet) -> bool {
        self.is_link_reserved(now) && healthy_parties.len() > 2 * self.threshold
    }

    /// Returns the peers that report themselves as slow, if the others are a quorum without them.
    pub(crate) fn get_standbys(&self, healthy_parties: PartySet) -> PartySet {
        let is_standby = |party: &PartyId| {
            healthy_parties.len() > 2 * self.threshold
                && self.reports[party.to_index()].0.contains(*party)
        };
        let parties = PartySet::with_all(self.reports.len()) - healthy_parties;
        parties.iter().filter(is_standby).collect()
    }

    /// Records the suspects of `sender`.
    pub(crate) fn record_report(&mut self, now: Timestamp, sender: PartyId, suspects: PartySet) {
        self.reports[sender.to_index()] = (suspects, now);
    }

    /// Returns the parties that this party finds slow or unresponsive.
    pub(crate) fn get_own_suspects(
        &self,
        now: Timestamp,
        party: PartyId,
        responsive_peers: PartySet,
    ) -> PartySet {
        let is_slow = |party: &PartyId| self.suspect_until[party.to_index()] > now;
        let slow_parties = PartySet::with_all(self.reports.len())
            .iter()
            .filter(is_slow)
            .collect();
        (PartySet::with_all(self.reports.len()).without_party(party) - responsive_peers)
            | slow_parties
    }

    /// Returns the responsive parties that neither suspect themselves nor are suspected by t+1
    /// others. A party whose own links are slow suspects everyone, so one report is not enough.
    pub(crate) fn get_healthy_parties(
        &self,
        now: Timestamp,
        party: PartyId,
        responsive_peers: PartySet,
    ) -> PartySet {
        let mut suspicion_counts = vec![0; self.reports.len()];
        let parties = PartySet::with_all(self.reports.len());
        for reporter in parties.iter() {
            let suspects = match self.reports[reporter.to_index()] {
                _ if reporter == party => self.get_own_suspects(now, party, responsive_peers),
                (suspects, time) if now - time < REPORT_LIFETIME => suspects & parties,
                _ => continue,
            };
            for suspect in suspects.iter() {
                suspicion_counts[suspect.to_index()] += if suspect == reporter {
                    self.threshold + 1
                } else {
                    1
                };
            }
        }
        let responsive_parties = responsive_peers | PartySet::from_iter([party]);
        responsive_parties
            .iter()
            .filter(|party| suspicion_counts[party.to_index()] <= self.threshold)
            .collect()
    }
}
