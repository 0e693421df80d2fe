//! Which progress the peers have yet to be told.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_component::peers::timeouts::FULL_ANNOUNCEMENT_INTERVAL;
use quorate_types::ids::PlanDigest;
use quorate_types::time::{TICK_INTERVAL, Timestamp, scale_timeout};

use super::progress::Progress;

/// A standby repeats its progress this many times less often, because its link may be slow.
const STANDBY_INTERVAL_FACTOR: u32 = 5;

/// What this party has announced last.
#[derive(Default)]
pub(crate) struct Announcer {
    /// Each with whether it has to be repeated.
    progress: BTreeMap<PlanDigest, (Progress, bool)>,
    last_full_at: Option<Timestamp>,
    next_layer_at: Timestamp,
    paused_until: Timestamp,
}

impl Announcer {
    /// Makes the next announcement include `plan`, if it is active.
    pub(crate) fn forget_progress(&mut self, plan: PlanDigest) {
        self.progress.remove(&plan);
    }

    /// Returns whether this tick may announce changes. Every peer handles each announcement, so a large cluster
    /// batches those of several ticks.
    pub(crate) fn poll_announcement(&mut self, now: Timestamp, party_count: usize) -> bool {
        let is_due = now >= self.paused_until;
        if is_due {
            self.paused_until = now + (scale_timeout(TICK_INTERVAL, party_count) - TICK_INTERVAL);
        }
        is_due
    }

    /// Returns whether everything is to be announced now.
    pub(crate) fn poll_full_announcement(&mut self, now: Timestamp, is_standby: bool) -> bool {
        let factor = if is_standby {
            STANDBY_INTERVAL_FACTOR
        } else {
            1
        };
        let is_due = (self.last_full_at)
            .is_none_or(|time| now - time >= FULL_ANNOUNCEMENT_INTERVAL * factor);
        if is_due {
            self.last_full_at = Some(now);
        }
        is_due
    }

    /// Returns those of `jobs` to announce. Changes of only the layer are `layer_interval` apart.
    pub(crate) fn select_plans(
        &mut self,
        now: Timestamp,
        jobs: Vec<(PlanDigest, Progress)>,
        is_full: bool,
        layer_interval: Duration,
    ) -> Vec<PlanDigest> {
        let (mut plans, is_layer_due) = (Vec::new(), now >= self.next_layer_at);
        for (plan, progress) in jobs {
            let (previous, layer) = (self.progress.get(&plan).copied(), progress.layer);
            let is_known = previous.is_some_and(|(previous, needs_repetition)| {
                !needs_repetition
                    && (!is_layer_due || previous.layer == layer)
                    && Progress { layer, ..previous } == progress
            });
            if is_known && !is_full {
                continue;
            }
            plans.push(plan);
            // Peers follow a single party to another attempt only after a second report. A job can
            // leave its first attempt before its first report.
            let get_attempt = |progress: Progress| (progress.attempt, progress.has_failed);
            let (previous, _) = previous.unwrap_or_default();
            let needs_repetition = get_attempt(previous) != get_attempt(progress);
            self.progress.insert(plan, (progress, needs_repetition));
        }
        if is_layer_due && !plans.is_empty() {
            self.next_layer_at = now + layer_interval;
        }
        plans
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::Digest;

    use super::*;
    use crate::engine::Attempt;

    /// Returns whether each `(attempt, layer)` is announced, at one tick per millisecond.
    fn announce_states<const N: usize>(states: [(u32, u32); N]) -> [bool; N] {
        let (mut announcer, mut now) = (Announcer::default(), Timestamp(0));
        states.map(|(attempt, layer)| {
            let progress = Progress {
                attempt: Attempt(attempt),
                layer,
                ..Progress::default()
            };
            now = now + Duration::from_millis(1);
            let jobs = vec![(PlanDigest(Digest([0; 32])), progress)];
            !(announcer.select_plans(now, jobs, false, Duration::from_millis(2))).is_empty()
        })
    }

    #[test]
    fn standby_repeats_its_progress_less_often() {
        let mut announcer = Announcer::default();
        let repetitions = [(0, false), (1, true), (4, true), (5, true), (6, false)].map(
            |(seconds, is_standby)| {
                announcer.poll_full_announcement(Timestamp(seconds * 1_000_000), is_standby)
            },
        );
        assert_eq!(repetitions, [true, false, false, true, true]);
    }

    #[test]
    fn only_a_large_cluster_batches_the_changes_of_several_ticks() {
        let counts = [16, 100].map(|party_count| {
            let mut announcer = Announcer::default();
            let times = (0..60).map(|tick| Timestamp(0) + TICK_INTERVAL * tick);
            (times.filter(|&now| announcer.poll_announcement(now, party_count))).count()
        });
        assert_eq!(counts, [60, 10]);
    }

    #[test]
    fn new_attempt_is_announced_twice() {
        assert_eq!(
            announce_states([(0, 0), (1, 0), (1, 0), (1, 0)]),
            [true, true, true, false]
        );
    }

    #[test]
    fn attempt_that_starts_before_the_previous_one_is_announced_twice_is_repeated() {
        assert_eq!(announce_states([(1, 0); 3]), [true, true, false]);
        assert_eq!(
            announce_states([(0, 0), (1, 0), (2, 0), (2, 0), (2, 0)]),
            [true, true, true, true, false]
        );
    }

    #[test]
    fn change_of_only_the_layer_waits_for_the_interval() {
        assert_eq!(
            announce_states([(0, 0), (0, 1), (0, 1)]),
            [true, false, true]
        );
    }
}
