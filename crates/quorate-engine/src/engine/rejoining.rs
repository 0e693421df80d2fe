//! The dealt jobs that were open or running when this party started, and that it cannot compute yet.
//!
//! A restart loses shares that only their dealers can send. A party that counted as recovered before it has them
//! again would let the next restart take the job's quorum, which repeats the job's work.

use quorate_component::peers::timeouts::{OPEN_JOB_REJOIN_TIMEOUT, STALE_JOB_AGE};
use quorate_types::ids::PlanDigest;
use quorate_types::time::scale_timeout;

use super::Engine;
use super::progress::Progress;
use crate::engine::context::Context;

impl Engine {
    /// Returns the number of jobs that this party has yet to rejoin. It is `None` until [`Self::update_rejoining_jobs`]
    /// is first called, and never grows.
    pub fn count_rejoining_jobs(&self) -> Option<usize> {
        match self.resources.roster.get_parameters().is_dealt {
            true => Some(self.rejoining_plans.as_ref()?.len() + self.rejoining_jobs.len()),
            false => Some(0),
        }
    }

    /// Returns the number of jobs that this party has yet to rejoin, or whose claimed segments it cannot obtain while they are open.
    pub fn count_recovering_jobs(&self, context: &Context) -> usize {
        let open_jobs = self.open_jobs.iter_recovering_jobs(context);
        open_jobs
            .filter(|job| !self.rejoining_jobs.contains(job))
            .count()
            + self.count_rejoining_jobs().unwrap_or(0)
    }

    /// Removes the jobs that need no further wait. The first call must follow the sync with a quorum, since each peer
    /// reports its jobs when it connects. Each must follow [`Self::handle_tick`], which selects the segments of open jobs.
    pub fn update_rejoining_jobs(&mut self, context: &Context) {
        let mut jobs = std::mem::take(&mut self.rejoining_jobs);
        let mut plans = self.rejoining_plans.take().unwrap_or_else(|| {
            self.rejoining_started_at = context.now;
            jobs.extend(self.open_jobs.iter_jobs());
            let started_plans = self.scheduler.iter_active_jobs().map(|(plan, _)| plan);
            (started_plans.chain(self.early_messages.iter_mentioned_plans())).collect()
        });
        plans.retain(|&plan| self.is_computed_only_by_peers(context, plan));
        let party_count = self.resources.roster.get_parameters().party_count;
        let has_timed_out = context.now - self.rejoining_started_at
            >= scale_timeout(OPEN_JOB_REJOIN_TIMEOUT, party_count);
        jobs.retain(|&job| match self.open_jobs.get_plan(job) {
            Some(plan) if self.is_computed_only_by_peers(context, plan) => {
                plans.insert(plan);
                false
            }
            Some(plan) => self.lacks_first_segments(context, plan),
            // The delay of an open job's epoch change doubles with its attempt, and a relayed dealer causes no change.
            None if has_timed_out => false,
            // A busy dealer may postpone an open job's corrections for long. One that has just stopped can still
            // be responsive through the reports that peers pass on.
            None => (self.open_jobs.get_pool(job)).is_some_and(|pool| {
                let dealers = pool.find_awaited_dealers() & context.peers;
                !(dealers - context.peer_view.direct_peers).is_empty()
            }),
        });
        (self.rejoining_plans, self.rejoining_jobs) = (Some(plans), jobs);
    }

    /// Returns whether `plan` is too recent for the peers' reports, and lacks a claimed correction.
    fn lacks_first_segments(&self, context: &Context, plan: PlanDigest) -> bool {
        self.scheduler.get_job(plan).is_some_and(|job| {
            job.state.is_running()
                && context.get_wall_time() - job.state.assignment.due_at <= STALE_JOB_AGE
                && (job.mode.get_pool()).is_some_and(|pool| !pool.find_awaited_dealers().is_empty())
        })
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
