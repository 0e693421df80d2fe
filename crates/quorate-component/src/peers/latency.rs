//! The round-trip times between all parties, as each party has announced its own.

use std::time::Duration;

use quorate_types::ids::{PartyId, PartySet};

/// Coarse enough that jitter rarely changes an announcement.
const UNIT: Duration = Duration::from_millis(10);

/// A party's round-trip time to each party, in multiples of [`UNIT`].
pub type LatencyRow = Vec<u8>;

/// All parties hold the same matrix, except while an announcement is in flight.
pub struct LatencyMatrix {
    rows: Vec<LatencyRow>,
}

impl LatencyMatrix {
    /// Creates a matrix in which every time is unknown.
    pub fn new(party_count: usize) -> Self {
        Self {
            rows: vec![Vec::new(); party_count],
        }
    }

    /// Updates the row of `party`, which is this party, and returns it for an announcement.
    pub fn publish_row(
        &mut self,
        party: PartyId,
        round_trip_times: &[Option<Duration>],
    ) -> LatencyRow {
        let to_units = |time: Duration| time.div_duration_f32(UNIT) as u8;
        let times = round_trip_times.iter();
        let row: LatencyRow = times.map(|time| time.map_or(u8::MAX, to_units)).collect();
        self.set_row(party, row.clone());
        row
    }

    /// Records the announcement of `party`.
    pub fn set_row(&mut self, party: PartyId, row: LatencyRow) {
        if row.len() == self.rows.len() {
            self.rows[party.to_index()] = row;
        }
    }

    /// Sorts `parties` by the time in which each hears from `quorum_size` of them, itself included.
    pub fn sort_by_quorum_latency(&self, parties: PartySet, quorum_size: usize) -> Vec<PartyId> {
        let mut sorted = Vec::from_iter(parties.iter());
        sorted.sort_by_cached_key(|&party| self.find_quorum_time(party, parties, quorum_size));
        sorted
    }

    /// Returns by how many units the link from `sender` is shorter than the one that completes the quorum of
    /// `receiver` among `parties`. A negative margin means that the receiver has a quorum without it.
    pub fn compute_margin(
        &self,
        (sender, receiver): (PartyId, PartyId),
        parties: PartySet,
        quorum_size: usize,
    ) -> i16 {
        let time = self.get_time(receiver, sender);
        i16::from(
            self.find_quorum_time(receiver, parties, quorum_size)
                .unwrap_or(time),
        ) - i16::from(time)
    }

    fn find_quorum_time(
        &self,
        party: PartyId,
        parties: PartySet,
        quorum_size: usize,
    ) -> Option<u8> {
        let peers = parties.without_party(party).iter();
        let mut times = Vec::from_iter(peers.map(|peer| self.get_time(party, peer)));
        let index = times.len().min(quorum_size - 1).checked_sub(1)?;
        Some(*times.select_nth_unstable(index).1)
    }

    fn get_time(&self, party: PartyId, peer: PartyId) -> u8 {
        (self.rows[party.to_index()].get(peer.to_index()).copied()).unwrap_or(u8::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn order_ignores_the_links_to_other_parties() {
        let mut matrix = LatencyMatrix::new(4);
        let rows = [[0, 9, 20, 1], [9, 0, 8, 30], [20, 8, 0, 2], [1, 30, 2, 0]];
        for (index, row) in (0..).zip(rows) {
            matrix.set_row(PartyId(index), row.to_vec());
        }
        let sort_parties = |count| matrix.sort_by_quorum_latency(PartySet::with_all(count), 3);
        assert_eq!(sort_parties(4), [3, 2, 0, 1].map(PartyId));
        assert_eq!(sort_parties(3), [1, 0, 2].map(PartyId));
        let margins = [(3, 4), (1, 4), (2, 4), (2, 3)].map(|(sender, count)| {
            matrix.compute_margin((PartyId(sender), PartyId(0)), PartySet::with_all(count), 3)
        });
        assert_eq!(margins, [8, 0, -11, 0]);
    }
}
