//! When a due job stops counting on claimed dealers that respond, but do not deliver.
//!
//! Only its dealer can send a correction or a bundle, so a claim makes each party that lacks one depend on
//! that dealer's link.

use std::time::Duration;

use quorate_component::context::Context;
use quorate_component::peers::timeouts::SLOW_DEALER_TIMEOUTS;
use quorate_component::retry::Backoff;
use quorate_types::ids::PartySet;
use quorate_types::time::scale_timeout;

use super::stopwatch::Stopwatch;

/// Doubles the timeout with each attempt of a job in which it has expired, so that replacements end
/// if all links are slow.
#[derive(Clone, Copy, Default)]
pub(crate) struct SlowDealerBackoff {
    /// The last such attempt.
    attempt: Option<u32>,
    /// The number of those before it.
    earlier_count: u32,
}

impl SlowDealerBackoff {
    /// Records that a [`SlowDealerTimer`] has expired in `attempt`.
    pub(crate) fn record_expiry(&mut self, attempt: u32) {
        (self.earlier_count, self.attempt) = (self.count_earlier_attempts(attempt), Some(attempt));
    }

    /// Returns the timeout of `attempt` in a cluster of `party_count` parties.
    pub(crate) fn get_timeout(self, attempt: u32, party_count: usize) -> Duration {
        let backoff = Backoff::from_failure_count(self.count_earlier_attempts(attempt));
        scale_timeout(backoff.get_delay(SLOW_DEALER_TIMEOUTS), party_count)
    }

    fn count_earlier_attempts(self, attempt: u32) -> u32 {
        self.earlier_count + u32::from(self.attempt.is_some_and(|last| last != attempt))
    }
}

/// Runs while this party lacks claimed dealings, and a quorum could deal without their dealers.
/// It pauses during a freeze of this party.
#[derive(Default)]
pub(crate) struct SlowDealerTimer {
    stopwatch: Stopwatch,
    is_expired: bool,
}

impl SlowDealerTimer {
    /// Runs the timer for the `missing_dealers`, which are none while no job needs their dealings.
    /// Returns [`Self::is_expired`].
    pub(crate) fn poll_expiry(
        &mut self,
        context: &Context<impl ?Sized>,
        missing_dealers: PartySet,
        quorum_size: usize,
        timeout: Duration,
    ) -> bool {
        let missing_dealers = missing_dealers.without_party(context.party);
        let is_replaceable = !missing_dealers.is_empty()
            && (context.get_responsive_parties() - missing_dealers).len() >= quorum_size;
        let times = (context.now, context.peer_view.resumed_at);
        self.is_expired = (self.stopwatch.poll_elapsed_time(times, is_replaceable))
            .is_some_and(|time| time >= timeout);
        self.is_expired
    }

    /// Returns whether the missing dealers count as unresponsive.
    pub(crate) fn is_expired(&self) -> bool {
        self.is_expired
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::PartyId;
    use quorate_types::time::Timestamp;

    use super::*;

    #[test]
    fn timer_expires_only_while_the_other_dealers_are_a_quorum() {
        let timeout = Duration::from_secs(1);
        let context = &mut Context::with_responsive_peers(Timestamp(0), PartyId(0), 4, ());
        let mut timer = SlowDealerTimer::default();
        let results = [&[2, 3][..], &[2, 3], &[3], &[3], &[]].map(|dealers| {
            context.now = context.now + timeout;
            timer.poll_expiry(
                context,
                dealers.iter().copied().map(PartyId).collect(),
                3,
                timeout,
            )
        });
        assert_eq!(results, [false, false, false, true, false]);
    }

    #[test]
    fn timer_pauses_during_a_freeze_of_this_party() {
        let (timeout, dealers) = (Duration::from_secs(2), PartySet::from_iter([PartyId(3)]));
        let context = &mut Context::with_responsive_peers(Timestamp(0), PartyId(0), 4, ());
        let mut timer = SlowDealerTimer::default();
        let results = [false, false, true, false].map(|was_frozen| {
            context.now = context.now + timeout / 2;
            if was_frozen {
                context.peer_view.resumed_at = context.now;
            }
            timer.poll_expiry(context, dealers, 3, timeout)
        });
        assert_eq!(results, [false, false, false, true]);
    }

    #[test]
    fn timeout_doubles_once_per_attempt_with_an_expiry() {
        let mut backoff = SlowDealerBackoff::default();
        let factors = [5, 5, 7, 7, 8].map(|attempt| {
            backoff.record_expiry(attempt);
            (backoff.get_timeout(attempt, 16)).div_duration_f32(*SLOW_DEALER_TIMEOUTS.start())
        });
        assert_eq!(factors, [1.0, 1.0, 2.0, 2.0, 4.0]);
    }
}
