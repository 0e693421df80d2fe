//! Whether a party was in contact with its quorum when its epoch decided the retirement of the predecessor.
//!
//! A party that learns the decision after a pause or a partition cannot tell whether its epoch has lost data since.

use quorate_component::peers::timeouts::ANNOUNCEMENT_LIFETIME;
use quorate_types::time::Timestamp;

#[derive(Clone, Copy, Default)]
pub(super) struct RetirementWitness {
    /// The last tick at which the party was in contact with its quorum.
    contact_time: Option<Timestamp>,
    /// The end of the last interruption of that contact.
    resumed_at: Option<Timestamp>,
    /// Whether the party has found the retirement undecided since then.
    is_current: bool,
    /// Whether a tick has found the retirement decided.
    is_retired: bool,
}

impl RetirementWitness {
    /// Records a tick at which the party is in contact with its quorum. `is_retired` tells whether its log has the retirement.
    pub(super) fn record_contact(
        &mut self,
        now: Timestamp,
        is_retired: bool,
        get_caught_up_time: impl FnOnce() -> Option<Timestamp>,
    ) {
        if self.is_retired {
            return;
        }
        if (self.contact_time.replace(now)).is_some_and(|time| now - time > ANNOUNCEMENT_LIFETIME) {
            (self.resumed_at, self.is_current) = (Some(now), false);
        }
        self.is_retired = is_retired;
        self.is_current =
            self.is_current || (!is_retired && get_caught_up_time() >= self.resumed_at);
    }

    pub(super) fn has_witnessed(&self) -> bool {
        self.is_retired && self.is_current
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Each tick has its time and the caught-up time in seconds. Only the last one finds the retirement.
    fn check_witness(ticks: &[(u64, u64)]) -> bool {
        let to_time = |seconds| Timestamp::default() + Duration::from_secs(seconds);
        let mut witness = RetirementWitness::default();
        for (index, &(now, caught_up)) in ticks.iter().enumerate() {
            assert!(!witness.has_witnessed());
            let is_retired = index + 1 == ticks.len();
            witness.record_contact(to_time(now), is_retired, || Some(to_time(caught_up)));
        }
        witness.has_witnessed()
    }

    #[test]
    fn a_retirement_that_is_fetched_after_a_start_or_a_pause_is_not_witnessed() {
        assert!(check_witness(&[(1, 0), (2, 0)]));
        assert!(!check_witness(&[(1, 0)]));
        assert!(!check_witness(&[(1, 1), (20, 1)]));
        assert!(!check_witness(&[(1, 1), (20, 1), (21, 21)]));
        assert!(check_witness(&[(1, 1), (20, 1), (21, 20), (22, 20)]));
    }
}
