//! Staggers the parties that could propose one value, so that their proposals rarely compete.

use std::time::Duration;

use crate::ids::{PartyId, PartySet};

/// The time between two consecutive proposers.
#[derive(Clone, Copy)]
pub(crate) struct ProposerDelay(pub(crate) Duration);

impl ProposerDelay {
    /// Returns how long `party` waits for the `candidates` before it. `seed` rotates their order.
    pub(crate) fn compute_delay(self, candidates: PartySet, party: PartyId, seed: u64) -> Duration {
        let candidate_count = candidates.without_party(party).len() as u64 + 1;
        let index = candidates.iter().filter(|&other| other < party).count() as u64;
        self.0 * ((index + seed % candidate_count) % candidate_count) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_candidate_has_its_own_turn() {
        let (delay, parties) = (
            ProposerDelay(Duration::from_secs(1)),
            [1, 4, 6].map(PartyId),
        );
        let list_delays = |seed| {
            parties.map(|party| {
                delay
                    .compute_delay(PartySet::from_iter(parties), party, seed)
                    .as_secs()
            })
        };
        assert_eq!([0, 4].map(list_delays), [[0, 1, 2], [1, 2, 0]]);
    }
}
