//! The results that are not settled at this party, and the order in which it works on them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use quorate_types::ids::PlanDigest;
use quorate_types::time::Timestamp;

use super::shares::{Sharing, Tag};

/// A result that this party must keep.
#[derive(Clone, Copy)]
pub(crate) struct Requirement {
    pub due_at: Timestamp,
    /// Whether the party has a snapshot of the job, from which it may be able to derive its shares.
    pub has_snapshot: bool,
    /// Whether only shares can serve the result, because the job is archived or has another compiler version.
    pub is_final: bool,
    /// Whether an earlier roster epoch has computed it.
    pub is_inherited: bool,
}

pub(super) struct UnsettledResult {
    pub requirement: Requirement,
    /// What the last derivation has given. It outlasts the shares, so peers can check theirs at any time.
    pub derived: Option<Box<(Sharing, Tag)>>,
    pub has_failed_derivation: bool,
    postponed_at: Option<Timestamp>,
}

/// The last key is the next: the newest result that has not timed out, or else the earliest timeout.
type QueueKey = (Reverse<Option<Timestamp>>, Timestamp, PlanDigest);

impl UnsettledResult {
    fn get_queue_key(&self, plan: PlanDigest) -> QueueKey {
        (Reverse(self.postponed_at), self.requirement.due_at, plan)
    }
}

#[derive(Default)]
pub(super) struct ResultQueue {
    results: BTreeMap<PlanDigest, UnsettledResult>,
    /// The results that wait for their turn.
    queue: BTreeSet<QueueKey>,
    /// The final results without a file, or with a provisional one.
    missing_plans: BTreeSet<PlanDigest>,
    /// Those of them whose loss has been proven, each with whether no party has started since. One that
    /// has may have restored a backup.
    lost_plans: BTreeMap<PlanDigest, bool>,
}

impl ResultQueue {
    pub(super) fn get_result(&self, plan: PlanDigest) -> Option<&UnsettledResult> {
        self.results.get(&plan)
    }

    pub(super) fn get_result_mut(&mut self, plan: PlanDigest) -> Option<&mut UnsettledResult> {
        self.results.get_mut(&plan)
    }

    /// Queues the result of `plan`, or updates its requirement.
    pub(super) fn insert_result(&mut self, plan: PlanDigest, requirement: Requirement) {
        let result = self.results.entry(plan).or_insert(UnsettledResult {
            requirement,
            derived: None,
            has_failed_derivation: false,
            postponed_at: None,
        });
        self.queue.remove(&result.get_queue_key(plan));
        result.requirement = requirement;
        self.queue.insert(result.get_queue_key(plan));
    }

    /// Queues the result of `plan` behind all others.
    pub(super) fn postpone_result(&mut self, now: Timestamp, plan: PlanDigest) {
        if let Some(result) = self.results.get_mut(&plan) {
            self.queue.remove(&result.get_queue_key(plan));
            result.postponed_at = Some(now);
            self.queue.insert(result.get_queue_key(plan));
        }
    }

    pub(super) fn remove_result(&mut self, plan: PlanDigest) {
        if let Some(result) = self.results.remove(&plan) {
            self.queue.remove(&result.get_queue_key(plan));
        }
        self.set_stored(plan, true);
    }

    pub(super) fn pop_plan(&mut self) -> Option<PlanDigest> {
        self.queue.pop_last().map(|(.., plan)| plan)
    }

    /// Records whether the party has a file of `plan`.
    pub(super) fn set_stored(&mut self, plan: PlanDigest, is_stored: bool) {
        if !is_stored && (self.results.get(&plan)).is_some_and(|result| result.requirement.is_final)
        {
            self.missing_plans.insert(plan);
        } else {
            self.missing_plans.remove(&plan);
            self.lost_plans.remove(&plan);
        }
    }

    /// Records whether the loss of a missing result is proven. Returns whether it was before.
    pub(super) fn set_lost(&mut self, plan: PlanDigest, is_lost: bool) -> bool {
        match is_lost && self.missing_plans.contains(&plan) {
            true => self.lost_plans.insert(plan, true).is_some(),
            false => self.lost_plans.remove(&plan).is_some(),
        }
    }

    pub(super) fn is_lost(&self, plan: PlanDigest) -> bool {
        self.lost_plans.contains_key(&plan)
    }

    pub(super) fn count_lost_results(&self) -> usize {
        (self.lost_plans.values().filter(|&&is_current| is_current)).count()
    }

    pub(super) fn has_current_loss_proof(&self, plan: PlanDigest) -> bool {
        self.lost_plans.get(&plan) == Some(&true)
    }

    /// Queues the lost results again. After a party `has_started`, they count as missing until the next proof.
    pub(super) fn retry_lost_results(&mut self, now: Timestamp, has_started: bool) {
        (self.lost_plans.values_mut()).for_each(|is_current| *is_current &= !has_started);
        for plan in Vec::from_iter(self.lost_plans.keys().copied()) {
            self.postpone_result(now, plan);
        }
    }

    /// Returns the number of missing results without a current proof of their loss.
    pub(super) fn count_missing_results(&self) -> usize {
        self.missing_plans.len() - self.count_lost_results()
    }
}
