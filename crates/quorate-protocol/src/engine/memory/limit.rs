//! The budget that is in force. A small one is raised while it would break a promise about time.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

/// No budget is raised above this, which is half the default and a third of the largest stage.
const MAX_RAISED_BYTES: usize = 512 << 20;
/// How long due jobs wait for memory until the budget is raised. They must resume within 30 s.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(20);
/// The budget returns to its setting after this long without its cause, so that stages are not
/// preempted between two jobs.
const RAISE_DURATION: Duration = Duration::from_secs(5);

/// What the due jobs of a party do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DueJobs {
    /// There is none, or no quorum for them.
    Absent,
    Admitted,
    /// One or more lack memory.
    Waiting,
}

/// The parties of one tick.
#[derive(Clone, Copy)]
pub(crate) struct Availability {
    pub peers: PartySet,
    /// The peers that are responsive and not slow.
    pub healthy_peers: PartySet,
    pub quorum_size: usize,
    pub has_quorum: bool,
}

#[derive(Default)]
pub(super) struct BudgetLimit {
    configured_bytes: usize,
    /// The setting of each peer that has announced it.
    peer_bytes: BTreeMap<PartyId, usize>,
    waiting_since: Option<Timestamp>,
    /// Until when the budget is raised for a long wait.
    overdue_until: Timestamp,
    /// The budget with which this party replaces an absent one, and until when.
    replacement: (usize, Timestamp),
}

impl BudgetLimit {
    pub(super) fn new(configured_bytes: usize) -> Self {
        Self {
            configured_bytes,
            ..Self::default()
        }
    }

    pub(super) fn set_peer_budget(&mut self, peer: PartyId, budget_bytes: usize) {
        self.peer_bytes.insert(peer, budget_bytes);
    }

    /// Returns the budget at `now`.
    pub(super) fn update_budget(
        &mut self,
        now: Timestamp,
        parties: Availability,
        due_jobs: DueJobs,
    ) -> usize {
        self.waiting_since =
            (due_jobs == DueJobs::Waiting).then(|| self.waiting_since.unwrap_or(now));
        let is_overdue = (self.waiting_since).is_some_and(|time| now - time >= MAX_WAIT_DURATION);
        if is_overdue || (now < self.overdue_until && due_jobs != DueJobs::Absent) {
            self.overdue_until = now + RAISE_DURATION;
        }
        if let Some(budget_bytes) = self.find_replaced_budget(parties) {
            self.replacement = (budget_bytes, now + RAISE_DURATION);
        }
        let raised_bytes = match self.replacement {
            _ if now < self.overdue_until => MAX_RAISED_BYTES,
            (budget_bytes, until) if now < until => budget_bytes.min(MAX_RAISED_BYTES),
            _ => 0,
        };
        self.configured_bytes.max(raised_bytes)
    }

    /// Returns the budget that a quorum has without faults, if the healthy parties with that budget are no
    /// quorum. An absent peer that has announced none counts with the largest known one.
    fn find_replaced_budget(&self, parties: Availability) -> Option<usize> {
        let max_bytes = *self.peer_bytes.values().max()?;
        if max_bytes <= self.configured_bytes || !parties.has_quorum {
            return None;
        }
        let find_quorum_budget = |peers: PartySet| {
            let get_budget = |peer| *self.peer_bytes.get(&peer).unwrap_or(&max_bytes);
            let mut budgets = Vec::from_iter(peers.iter().map(get_budget));
            budgets.push(self.configured_bytes);
            budgets.sort_unstable();
            budgets.into_iter().nth_back(parties.quorum_size - 1)
        };
        let budget_bytes = find_quorum_budget(parties.peers)?;
        (find_quorum_budget(parties.healthy_peers) < Some(budget_bytes)).then_some(budget_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL_BYTES: usize = 10 << 20;

    /// Party 0 of 5 with a quorum of 3, of whose peers the first `healthy_count` are healthy.
    fn select_parties(healthy_count: usize) -> Availability {
        Availability {
            peers: PartySet::with_all(5).without_party(PartyId(0)),
            healthy_peers: PartySet::with_all(healthy_count + 1).without_party(PartyId(0)),
            quorum_size: 3,
            has_quorum: healthy_count >= 2,
        }
    }

    #[test]
    fn budget_is_raised_only_while_faults_leave_no_quorum_of_larger_ones() {
        for (peer_bytes, healthy_count, expected_bytes) in [
            ([1 << 30; 4], 3, SMALL_BYTES),
            ([1 << 30; 4], 2, MAX_RAISED_BYTES),
            ([1 << 30; 4], 1, SMALL_BYTES),
            ([64 << 20; 4], 2, 64 << 20),
            ([SMALL_BYTES; 4], 2, SMALL_BYTES),
            ([SMALL_BYTES, 64 << 20, 64 << 20, 64 << 20], 3, 64 << 20),
            ([1 << 30, 1 << 30, SMALL_BYTES, SMALL_BYTES], 2, SMALL_BYTES),
        ] {
            let mut limit = BudgetLimit::new(SMALL_BYTES);
            for (peer, budget_bytes) in (1..).map(PartyId).zip(peer_bytes) {
                limit.set_peer_budget(peer, budget_bytes);
            }
            let (now, parties) = (Timestamp(0), select_parties(healthy_count));
            let budget_bytes = limit.update_budget(now, parties, DueJobs::Admitted);
            assert_eq!(
                budget_bytes, expected_bytes,
                "{peer_bytes:?}, {healthy_count}"
            );
            let (now, parties) = (now + RAISE_DURATION, select_parties(4));
            assert_eq!(
                limit.update_budget(now, parties, DueJobs::Admitted),
                SMALL_BYTES
            );
        }
    }

    #[test]
    fn a_long_wait_raises_only_a_small_budget_until_the_due_jobs_have_ended() {
        for configured_bytes in [SMALL_BYTES, 1 << 30] {
            let mut limit = BudgetLimit::new(configured_bytes);
            let raised_bytes = configured_bytes.max(MAX_RAISED_BYTES);
            for (seconds, due_jobs, expected_bytes) in [
                (0, DueJobs::Waiting, configured_bytes),
                (19, DueJobs::Waiting, configured_bytes),
                (20, DueJobs::Waiting, raised_bytes),
                (24, DueJobs::Admitted, raised_bytes),
                (28, DueJobs::Absent, raised_bytes),
                (29, DueJobs::Absent, configured_bytes),
                (30, DueJobs::Waiting, configured_bytes),
            ] {
                let now = Timestamp(0) + Duration::from_secs(seconds);
                let budget_bytes = limit.update_budget(now, select_parties(4), due_jobs);
                assert_eq!(budget_bytes, expected_bytes, "after {seconds} s");
            }
        }
    }
}
