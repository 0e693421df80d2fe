//! How long a party stays out of jobs after its bank has needed the link.

use std::time::Duration;

use quorate_types::time::Timestamp;

/// A reservation outlasts the need by at least this time.
pub(super) const MIN_DURATION: Duration = Duration::from_secs(1);
/// A longer need shows a slow link, on which one job's traffic would delay the next submission.
const MAX_FAST_LINK_NEED: Duration = Duration::from_millis(700);
const SLOW_LINK_FACTOR: u32 = 10;
const MAX_DURATION: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct LinkReservation {
    needed_since: Timestamp,
    needed_at: Option<Timestamp>,
    slow_until: Timestamp,
}

impl LinkReservation {
    /// Returns whether the link is needed, and has been for longer than a fast link would be.
    pub(super) fn is_needed(&self, now: Timestamp) -> bool {
        (self.needed_at).is_some_and(|time| {
            now - time < MIN_DURATION / 2 && time - self.needed_since >= MAX_FAST_LINK_NEED
        })
    }

    /// Returns the end of the reservation, if its need has shown a slow link.
    pub(super) fn get_slow_link_end(&self) -> Timestamp {
        self.slow_until
    }

    /// Returns true once if the link was measured as fast at `sample_time`, after it was last needed.
    pub(super) fn poll_release(&mut self, sample_time: Timestamp) -> bool {
        let is_released = self.needed_at.take_if(|time| *time < sample_time).is_some();
        if is_released {
            self.slow_until = Timestamp::default();
        }
        is_released
    }

    /// Records that the link is needed, and returns the end of the reservation.
    pub(super) fn record_need(&mut self, now: Timestamp) -> Timestamp {
        if (self.needed_at.replace(now)).is_none_or(|time| now - time > MIN_DURATION) {
            self.needed_since = now;
        }
        let excess = (now - self.needed_since).saturating_sub(MAX_FAST_LINK_NEED);
        let end = now + (excess * SLOW_LINK_FACTOR).clamp(MIN_DURATION, MAX_DURATION);
        if !excess.is_zero() {
            self.slow_until = self.slow_until.max(end);
        }
        end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_uninterrupted_need_gives_a_long_reservation() {
        let mut reservation = LinkReservation::default();
        let durations = [0, 1, 2, 3, 10].map(|seconds| {
            let now = Timestamp(0) + Duration::from_secs(seconds);
            (reservation.record_need(now) - now).as_secs()
        });
        assert_eq!(durations, [1, 3, 13, 20, 1]);
    }

    #[test]
    fn a_link_counts_as_slow_from_a_long_need_until_a_fast_sample() {
        let mut reservation = LinkReservation::default();
        let get_time = |seconds| Timestamp(0) + Duration::from_secs(seconds);
        let ends = [10, 11].map(|seconds| {
            reservation.record_need(get_time(seconds));
            reservation.get_slow_link_end()
        });
        assert_eq!(ends, [get_time(0), get_time(14)]);
        assert!(reservation.poll_release(get_time(12)));
        assert_eq!(reservation.get_slow_link_end(), get_time(0));
    }
}
