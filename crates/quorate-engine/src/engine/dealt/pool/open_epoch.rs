//! The epoch changes of a job that has no plan yet.
//!
//! If a responsive party cannot obtain a claimed segment, the parties move to the next attempt, and
//! decide its base and its claims. The job then starts in that attempt without waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::{Timestamp, scale_timeout};
use serde::{Deserialize, Serialize};

use crate::dealer_timers::{ReplacementTimer, has_too_many_excluded};
use crate::engine::attempt::{Attempt, AttemptNumbering};
use crate::preparation::AttemptState;

const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A report expires after this many intervals.
const LIFETIME_INTERVAL_COUNT: u32 = 3;

/// Where one party stands in an open job. It is sent only while the job's randomness is incomplete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenReport {
    /// The party computes no earlier attempt.
    attempt: Attempt,
    /// The unresponsive dealers whose claimed dealings the party lacks.
    missing_dealers: PartySet,
    /// Whether the party asks for the next attempt. It moves there once t+1 parties do.
    requests_next: bool,
}

/// What a party observes in one tick.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    pub now: Timestamp,
    /// When the last freeze of this process ended.
    pub resumed_at: Timestamp,
    pub parameters: SharingParameters,
    pub party: PartyId,
    /// Includes `party`.
    pub responsive_parties: PartySet,
    /// The dealers whose claimed dealings this party lacks.
    pub missing_dealers: PartySet,
    /// Whether a decision about the attempt names another continuity value.
    pub is_outdated: bool,
    /// Whether the memory budget allows dealing a replacement.
    pub is_admitted: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum BaseState {
    /// The first attempt has no register, and always starts from the inputs.
    #[default]
    Decided,
    Unproposed,
    Proposed,
}

/// The attempt that an open job will start in.
#[derive(Default)]
pub(super) struct OpenEpoch {
    attempt: Attempt,
    base: BaseState,
    /// Set once the plan is known. An attempt can then have a snapshot as its base.
    is_closed: bool,
    timer: ReplacementTimer,
    /// The last report of each party, this one included, and its time.
    reports: BTreeMap<PartyId, (OpenReport, Timestamp)>,
}

impl OpenEpoch {
    pub(super) fn get_attempt(&self) -> Attempt {
        self.attempt
    }

    /// Returns what the attempt asks of the preparations. A party that has missed the plan can follow a
    /// claim into a retry, which must not get the bundles of the failed attempt.
    pub(super) fn get_attempt_state(&self) -> AttemptState {
        AttemptState {
            attempt: self.attempt.0,
            first_reusable_attempt: (AttemptNumbering::WITH_EPOCHS.get_first_epoch(self.attempt)).0,
            ..AttemptState::default()
        }
    }

    /// Returns whether `party`, which is this one, lacks a claimed dealing of an unresponsive dealer.
    pub(super) fn is_recovering(&self, party: PartyId) -> bool {
        (self.reports.get(&party)).is_some_and(|(report, _)| !report.missing_dealers.is_empty())
    }

    /// Returns whether no party is known to work toward another attempt.
    pub(super) fn is_settled(&self) -> bool {
        self.base == BaseState::Decided && self.reports.is_empty()
    }

    /// Returns whether a quorum is known to be in the attempt.
    pub(super) fn may_claim(&self) -> bool {
        self.base != BaseState::Unproposed
    }

    /// Moves to `attempt` if it is later.
    pub(super) fn follow_attempt(&mut self, attempt: Attempt) {
        if attempt > self.attempt && !self.is_closed {
            (self.attempt, self.base) = (attempt, BaseState::Unproposed);
            self.timer = ReplacementTimer::default();
        }
    }

    /// Records that the base of `attempt` is decided.
    pub(super) fn record_base(&mut self, attempt: Attempt) {
        self.follow_attempt(attempt);
        if attempt == self.attempt {
            self.base = BaseState::Decided;
        }
    }

    /// Leaves all further epoch changes to the due job.
    pub(super) fn close_job(&mut self) {
        self.is_closed = true;
        self.reports.clear();
    }

    pub(super) fn record_report(&mut self, now: Timestamp, sender: PartyId, report: OpenReport) {
        if !self.is_closed {
            self.reports.insert(sender, (report, now));
        }
    }

    /// Moves to the latest attempt that t+1 parties ask for. Returns the report to send, if one is due.
    pub(super) fn poll_report(&mut self, observation: Observation) -> Option<OpenReport> {
        if self.is_closed {
            return None;
        }
        let Observation {
            now,
            parameters,
            responsive_parties,
            ..
        } = observation;
        let interval = scale_timeout(REPEAT_INTERVAL, parameters.party_count);
        self.reports.retain(|&party, (_, time)| {
            responsive_parties.contains(party) && now - *time < interval * LIFETIME_INTERVAL_COUNT
        });
        let missing_dealers = observation.missing_dealers - responsive_parties;
        // A party with a congested link misses dealers that this party hears.
        let is_confirmed = |(report, _): &&(OpenReport, _)| {
            report.attempt == self.attempt
                && !(report.missing_dealers - responsive_parties).is_empty()
        };
        let blocked_count = self.reports.values().filter(is_confirmed).count();
        let is_unobtainable = (observation.is_outdated
            || has_too_many_excluded(parameters, blocked_count, responsive_parties.len()))
            && observation.is_admitted
            && responsive_parties.len() >= parameters.get_quorum_size();
        let mut report = OpenReport {
            attempt: self.attempt,
            missing_dealers,
            requests_next: (self.timer).poll_expiry(
                (now, observation.resumed_at),
                is_unobtainable,
                self.attempt.0,
                parameters.party_count,
            ),
        };
        let attempt = self.find_requested_attempt(parameters.threshold);
        if attempt > self.attempt {
            self.follow_attempt(attempt);
            report = OpenReport {
                attempt,
                ..OpenReport::default()
            };
        }
        let is_incomplete = self.base != BaseState::Decided
            || report.requests_next
            || !report.missing_dealers.is_empty();
        let is_due = match self.reports.get(&observation.party) {
            None => is_incomplete,
            Some(&(sent, sent_at)) => {
                (sent.attempt, sent.requests_next) != (report.attempt, report.requests_next)
                    || (now - sent_at >= interval && (is_incomplete || sent != report))
            }
        };
        is_due.then(|| {
            self.record_report(now, observation.party, report);
            report
        })
    }

    /// Returns the attempt, once, when its base may be proposed. A quorum has then left the earlier
    /// attempts without a plan, so none of those can commit a layer.
    pub(super) fn poll_proposal(&mut self, quorum_size: usize) -> Option<Attempt> {
        let reporters =
            (self.reports.values()).filter(|(report, _)| report.attempt == self.attempt);
        (self.base == BaseState::Unproposed && reporters.count() >= quorum_size).then(|| {
            self.base = BaseState::Proposed;
            self.attempt
        })
    }

    fn find_requested_attempt(&self, threshold: usize) -> Attempt {
        let read_attempt = |(report, _): &(OpenReport, _)| {
            Attempt((report.attempt.0).saturating_add(u32::from(report.requests_next)))
        };
        let mut attempts = Vec::from_iter(self.reports.values().map(read_attempt));
        attempts.sort_unstable();
        attempts.into_iter().nth_back(threshold).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs parties 0 to 2 of 4 for 2 s. Party 0 lacks a dealing of party 3, which only the first
    /// `suspecting_count` parties find unresponsive. Returns the attempts that they propose.
    fn list_proposals(suspecting_count: u8, closed_count: usize) -> [Option<Attempt>; 3] {
        let mut epochs = [(); 3].map(|_| OpenEpoch::default());
        (epochs.iter_mut().rev().take(closed_count)).for_each(OpenEpoch::close_job);
        for (tick, index) in (0..20).flat_map(|tick| (0..3).map(move |index| (tick, index))) {
            let (now, party) = (Timestamp(tick * 100_000), PartyId(index));
            let observation = Observation {
                now,
                resumed_at: Timestamp(0),
                parameters: SharingParameters::new(4, 1).unwrap(),
                party,
                responsive_parties: PartySet::with_all(4 - usize::from(index < suspecting_count)),
                missing_dealers: PartySet::from_iter((index == 0).then_some(PartyId(3))),
                is_outdated: false,
                is_admitted: true,
            };
            if let Some(report) = epochs[party.to_index()].poll_report(observation) {
                (epochs.iter_mut()).for_each(|epoch| epoch.record_report(now, party, report));
            }
        }
        epochs.map(|mut epoch| epoch.poll_proposal(3))
    }

    #[test]
    fn one_party_that_lacks_a_dealing_moves_all_to_the_next_attempt() {
        assert_eq!(list_proposals(3, 0), [Some(Attempt(1)); 3]);
    }

    #[test]
    fn party_is_recovering_while_it_lacks_a_dealing_of_an_unresponsive_dealer() {
        for (responsive_count, expected) in [(3, true), (4, false)] {
            let (mut epoch, party) = (OpenEpoch::default(), PartyId(0));
            epoch.poll_report(Observation {
                now: Timestamp(0),
                resumed_at: Timestamp(0),
                parameters: SharingParameters::new(4, 1).unwrap(),
                party,
                responsive_parties: PartySet::with_all(responsive_count),
                missing_dealers: PartySet::from_iter([PartyId(3)]),
                is_outdated: false,
                is_admitted: true,
            });
            assert_eq!(epoch.is_recovering(party), expected);
        }
    }

    #[test]
    fn bundles_are_reusable_only_within_one_retry() {
        let mut epoch = OpenEpoch::default();
        let retry = AttemptNumbering::WITH_EPOCHS.get_next_retry(Attempt(0));
        for (attempt, expected) in [(Attempt(1), 0), (retry, retry.0)] {
            epoch.follow_attempt(attempt);
            assert_eq!(epoch.get_attempt_state().first_reusable_attempt, expected);
        }
    }

    #[test]
    fn dealer_that_only_t_parties_suspect_is_kept() {
        assert_eq!(list_proposals(1, 0), [None; 3]);
    }

    #[test]
    fn party_that_knows_the_plan_does_not_count_toward_the_quorum() {
        assert_eq!(list_proposals(3, 1), [None; 3]);
    }
}
