//! When the randomness of an open job is replaced because a responsive party cannot obtain it.
//!
//! Such a party does not count toward the job's quorum, so the job would tolerate fewer faults than
//! the cluster does.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_types::time::{Timestamp, scale_timeout};

use super::stopwatch::Stopwatch;

/// Exceeds a reconnect, and a restart of a dealer's process.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
/// The delay doubles with each later attempt, so that a rolling restart causes few replacements.
const LAST_UNDELAYED_ATTEMPT: u32 = 3;
const MAX_DOUBLING_COUNT: u32 = 12;

/// A cluster above this size tolerates one excluded party per [`PARTIES_PER_TOLERATED_PARTY`] further ones.
const MAX_INTOLERANT_PARTY_COUNT: usize = 16;
const PARTIES_PER_TOLERATED_PARTY: usize = 6;

/// Returns whether `excluded_count` of `responsive_count` parties justify a replacement. In a large cluster some party
/// is nearly always behind, so a few do only if the others exceed a quorum by less than their limit.
pub(crate) fn has_too_many_excluded(
    parameters: SharingParameters,
    excluded_count: usize,
    responsive_count: usize,
) -> bool {
    let max_count = (parameters.party_count).saturating_sub(MAX_INTOLERANT_PARTY_COUNT)
        / PARTIES_PER_TOLERATED_PARTY;
    let spare_count = responsive_count.saturating_sub(parameters.get_quorum_size() + max_count);
    excluded_count > max_count.min(spare_count)
}

/// Runs while a responsive party cannot obtain the randomness of one job. It pauses during a freeze of this party.
#[derive(Default)]
pub(crate) struct ReplacementTimer {
    stopwatch: Stopwatch,
}

impl ReplacementTimer {
    /// Returns whether the randomness of `attempt` is to be replaced. The timer restarts unless it
    /// `is_unobtainable`. `times` are the current one and the end of the last freeze.
    pub(crate) fn poll_expiry(
        &mut self,
        times: (Timestamp, Timestamp),
        is_unobtainable: bool,
        attempt: u32,
        party_count: usize,
    ) -> bool {
        let doubling_count =
            (attempt.saturating_sub(LAST_UNDELAYED_ATTEMPT)).min(MAX_DOUBLING_COUNT);
        let delay = scale_timeout(REPLACEMENT_DELAY, party_count) * (1 << doubling_count);
        (self.stopwatch.poll_elapsed_time(times, is_unobtainable)).is_some_and(|time| time >= delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_cluster_with_spare_parties_tolerates_excluded_ones() {
        for (party_count, responsive_count, expected) in [
            (16, 16, 1),
            (31, 30, 3),
            (100, 99, 15),
            (100, 85, 5),
            (100, 67, 1),
        ] {
            let parameters = SharingParameters::with_default_threshold(party_count).unwrap();
            let min_count =
                (0..).find(|&count| has_too_many_excluded(parameters, count, responsive_count));
            assert_eq!(
                min_count,
                Some(expected),
                "{responsive_count} of {party_count}"
            );
        }
    }

    /// Polls once per second.
    fn poll_states<const N: usize>(attempt: u32, states: [bool; N]) -> [bool; N] {
        let (mut timer, mut now) = (ReplacementTimer::default(), Timestamp(0));
        states.map(|is_unobtainable| {
            now = now + Duration::from_secs(1);
            timer.poll_expiry((now, Timestamp(0)), is_unobtainable, attempt, 16)
        })
    }

    #[test]
    fn timer_restarts_when_the_dealer_returns() {
        assert_eq!(
            poll_states(0, [true, false, true, true]),
            [false, false, false, true]
        );
    }

    #[test]
    fn timer_pauses_during_a_freeze_of_this_party() {
        let mut timer = ReplacementTimer::default();
        let results = [(0, 0), (60, 60), (61, 60)].map(|(now_s, resumed_at_s)| {
            let times = (
                Timestamp(now_s * 1_000_000),
                Timestamp(resumed_at_s * 1_000_000),
            );
            timer.poll_expiry(times, true, 0, 16)
        });
        assert_eq!(results, [false, false, true]);
    }

    #[test]
    fn delay_doubles_with_later_attempts() {
        assert_eq!(poll_states(3, [true; 2]), [false, true]);
        assert_eq!(
            poll_states(5, [true; 5]),
            [false, false, false, false, true]
        );
    }
}
