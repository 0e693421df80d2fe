//! Which inputs and results a repeated "safe to stop" check covers.

use std::collections::BTreeMap;

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

/// A check that is repeated until it passes.
///
/// It covers what was decided before its start, and before the last stop of any party that has not
/// recovered since. Anything later has 2t+1 holders of its own, of which the check approves the loss of one.
pub struct SafetyCheck {
    started_at: Timestamp,
    /// The parties that may have lost data, each with its readiness and the first poll that found it so.
    unrecovered_parties: BTreeMap<PartyId, (bool, Timestamp)>,
}

impl SafetyCheck {
    /// Returns a check that was first made at `started_at`.
    pub fn new(started_at: Timestamp) -> Self {
        Self {
            started_at,
            unrecovered_parties: BTreeMap::new(),
        }
    }

    /// Records a poll of `parties` that ended at `now`, and returns the time up to which the check covers
    /// decisions. `dated_parties` are the `ready_parties` that report a `complete_age`, which a party does
    /// only once it holds everything that was decided before its own start.
    pub(super) fn record_poll(
        &mut self,
        now: Timestamp,
        parties: PartySet,
        ready_parties: PartySet,
        dated_parties: PartySet,
    ) -> Timestamp {
        let build_entry = |party| {
            let is_ready = ready_parties.contains(party);
            let previous = (self.unrecovered_parties.get(&party).copied())
                .filter(|&(was_ready, _)| was_ready == is_ready);
            (party, previous.unwrap_or((is_ready, now)))
        };
        self.unrecovered_parties = (parties - dated_parties).iter().map(build_entry).collect();
        let times = self.unrecovered_parties.values().map(|&(_, time)| time);
        times.fold(self.started_at, Timestamp::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn check_covers_the_time_before_the_last_change_of_an_unrecovered_party() {
        let (mut check, mut now) = (SafetyCheck::new(Timestamp(0)), 0);
        // The last party stops, returns without its data, and recovers.
        let polls = [(4, 4), (3, 3), (3, 3), (4, 3), (4, 3), (4, 4)];
        let times = polls.map(|(ready_count, dated_count)| {
            now += 1;
            let [parties, ready, dated] = [4, ready_count, dated_count].map(PartySet::with_all);
            check.record_poll(Timestamp(now), parties, ready, dated).0
        });
        assert_eq!(times, [0, 2, 2, 4, 4, 0]);
    }
}
