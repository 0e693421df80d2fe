//! The dealt jobs that were running when this party started, and that it cannot compute yet.
//!
//! A restart loses shares that only their dealers can send. A party that counted as recovered before it has them
//! again would let the next restart take the job's quorum, which repeats the job's work.

use std::collections::BTreeSet;

use quorate_types::ids::PlanDigest;

use super::Engine;
use super::progress::Progress;
use crate::engine::context::Context;

impl Engine {
    /// Returns the number of jobs that this party has yet to rejoin. It is `None` until [`Self::update_rejoining_jobs`]
    /// is first called, and never grows.
    pub fn count_rejoining_jobs(&self) -> Option<usize> {
        match self.resources.roster.get_parameters().is_dealt {
            true => self.rejoining_plans.as_ref().map(BTreeSet::len),
            false => Some(0),
        }
    }

    /// Removes the jobs that need no further wait. The first call must follow the sync with a quorum, since each peer
    /// reports its jobs when it connects.
    pub fn update_rejoining_jobs(&mut self, context: &Context) {
        let mut plans = self.rejoining_plans.take().unwrap_or_else(|| {
            let started_plans = self.scheduler.iter_active_jobs().map(|(plan, _)| plan);
            (started_plans.chain(self.early_messages.iter_mentioned_plans())).collect()
        });
        plans.retain(|&plan| self.is_computed_only_by_peers(context, plan));
        self.rejoining_plans = Some(plans);
    }

    /// Returns whether t+1 peers compute `plan`, and this party has not joined them.
    fn is_computed_only_by_peers(&self, context: &Context, plan: PlanDigest) -> bool {
        let is_computing =
            |peer: &Progress| peer.has_joined && !peer.has_failed && peer.get_result().is_none();
        let peers = match self.scheduler.get_job(plan).map(|job| &job.state) {
            Some(job) if job.has_joined || !job.is_running() => return false,
            Some(job) => job.reports.find_peers(context.peers, is_computing),
            None => self.early_messages.find_peers(plan, is_computing),
        };
        peers.len() > self.resources.roster.get_parameters().threshold
    }
}
