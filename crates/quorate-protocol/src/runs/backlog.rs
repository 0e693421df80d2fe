//! The decided jobs of which this party has stored nothing, as after a lost disk or a long absence.
//!
//! Most of them have finished elsewhere, and there may be a year of them. So the party queries its
//! peers about a bounded number at a time, and the engine gets a job together with their answers.
//! It then fetches the result, and loads no input.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::job_id::JobId;
use quorate_component::peers::timeouts::{BACKLOG_FETCH_TIMEOUT, BACKLOG_QUERY_TIMEOUT};
use quorate_engine::engine::ReportedState;
use quorate_types::ids::PlanDigest;
use quorate_types::time::Timestamp;

use super::Runs;
use crate::directory::{Directory, Job};

/// The window is this many peer reports, within [`WINDOW_SIZE_LIMITS`] jobs.
const WINDOW_REPORT_COUNT: usize = 3072;
const WINDOW_SIZE_LIMITS: (usize, usize) = (32, 256);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Queued,
    /// The job is queried on the next tick, even if the window is full.
    Urgent,
    Queried,
    /// The engine has the job, and is expected to fetch its result.
    Fetching,
}

struct Entry {
    id: JobId,
    due_at: Timestamp,
    state: State,
}

pub(super) struct Backlog {
    window_size: usize,
    /// By plan digest.
    entries: BTreeMap<PlanDigest, Entry>,
    /// The queued and urgent jobs. The last one is queried next.
    queue: BTreeSet<(bool, Timestamp, PlanDigest)>,
    /// The queried and fetching jobs, with the time of their timeout.
    window: BTreeMap<PlanDigest, Timestamp>,
}

impl Entry {
    fn get_queue_key(&self, plan: PlanDigest) -> (bool, Timestamp, PlanDigest) {
        (self.state == State::Urgent, self.due_at, plan)
    }
}

impl Backlog {
    pub(super) fn new(party_count: usize) -> Self {
        let (min_size, max_size) = WINDOW_SIZE_LIMITS;
        Self {
            window_size: (WINDOW_REPORT_COUNT / party_count).clamp(min_size, max_size),
            entries: BTreeMap::new(),
            queue: BTreeSet::new(),
            window: BTreeMap::new(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(super) fn contains_job(&self, plan: PlanDigest) -> bool {
        self.entries.contains_key(&plan)
    }

    pub(super) fn get_job_id(&self, plan: PlanDigest) -> Option<&JobId> {
        Some(&self.entries.get(&plan)?.id)
    }

    pub(super) fn add_job(&mut self, plan: PlanDigest, id: JobId, due_at: Timestamp) {
        let state = State::Queued;
        let entry = Entry { id, due_at, state };
        self.queue.insert(entry.get_queue_key(plan));
        self.entries.insert(plan, entry);
    }

    pub(super) fn remove_job(&mut self, plan: PlanDigest) -> Option<JobId> {
        let entry = self.entries.remove(&plan)?;
        self.queue.remove(&entry.get_queue_key(plan));
        self.window.remove(&plan);
        Some(entry.id)
    }

    /// Returns whether the engine must not get the job yet.
    pub(super) fn is_deferred(&self, plan: PlanDigest) -> bool {
        (self.entries.get(&plan)).is_some_and(|entry| entry.state != State::Fetching)
    }

    /// Moves a job that a client or a peer waits for to the front of the queue.
    pub(super) fn prioritize_job(&mut self, plan: PlanDigest) {
        if let Some(entry) = self.entries.get_mut(&plan)
            && self.queue.remove(&entry.get_queue_key(plan))
        {
            entry.state = State::Urgent;
            self.queue.insert(entry.get_queue_key(plan));
        }
    }

    /// Applies what the peers report about `plan`. Returns its job if that is no longer deferred.
    pub(super) fn record_report(
        &mut self,
        now: Timestamp,
        plan: PlanDigest,
        state: ReportedState,
    ) -> Option<JobId> {
        match state {
            _ if !self.is_deferred(plan) => None,
            ReportedState::Finished => self.start_fetch(now, plan),
            ReportedState::Unfinished => self.remove_job(plan),
            ReportedState::Unknown => {
                self.prioritize_job(plan);
                None
            }
        }
    }

    /// Applies the timeouts. Returns the jobs that are no longer deferred.
    pub(super) fn expire_jobs(&mut self, now: Timestamp) -> Vec<JobId> {
        let expired = Vec::from_iter(self.window.extract_if(.., |_, time| now >= *time));
        let restart = |(plan, _)| self.record_report(now, plan, ReportedState::Finished);
        expired.into_iter().filter_map(restart).collect()
    }

    /// Returns the plans to query: the urgent ones, and with `may_fill_window` the newest others.
    pub(super) fn take_queries(
        &mut self,
        now: Timestamp,
        may_fill_window: bool,
    ) -> Vec<PlanDigest> {
        let mut plans = Vec::new();
        while let Some(&(is_urgent, _, plan)) = self.queue.last()
            && (is_urgent || (may_fill_window && self.window.len() < self.window_size))
        {
            self.enter_window(plan, State::Queried, now + BACKLOG_QUERY_TIMEOUT);
            plans.push(plan);
        }
        plans
    }

    /// Returns the plans whose queries are pending.
    pub(super) fn list_queried_plans(&self) -> Vec<PlanDigest> {
        Vec::from_iter((self.window.keys().copied()).filter(|&plan| self.is_deferred(plan)))
    }

    fn start_fetch(&mut self, now: Timestamp, plan: PlanDigest) -> Option<JobId> {
        (self.enter_window(plan, State::Fetching, now + BACKLOG_FETCH_TIMEOUT)).cloned()
    }

    fn enter_window(
        &mut self,
        plan: PlanDigest,
        state: State,
        timeout_at: Timestamp,
    ) -> Option<&JobId> {
        let entry = self.entries.get_mut(&plan)?;
        self.queue.remove(&entry.get_queue_key(plan));
        self.window.insert(plan, timeout_at);
        entry.state = state;
        Some(&entry.id)
    }
}

impl Runs {
    /// Yields the due jobs that do not count as active, because they may have finished: those of the
    /// backlog, and those that the engine does not have yet. A set stands for its reports until those exist.
    pub(crate) fn iter_uncounted_jobs<'a>(
        &'a self,
        directory: &'a Directory,
    ) -> impl Iterator<Item = &'a Job> {
        let is_unstarted = |id: &&JobId| {
            self.get_started_decision(id).is_none()
                && (directory.get_job(id).and_then(Job::get_plan))
                    .is_some_and(|plan| !self.backlog.contains_job(plan.digest))
        };
        (self.backlog.entries.values().map(|entry| &entry.id))
            .chain(self.active_jobs.iter().filter(is_unstarted))
            .filter(|id| !directory.get_archive().contains_job(id))
            .filter(|id| directory.iter_reports(id).next().is_none())
            .filter_map(|id| directory.get_job(id))
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::Digest;

    use super::*;

    const NOW: Timestamp = Timestamp(1000);

    fn get_plan(index: u8) -> PlanDigest {
        PlanDigest(Digest([index; 32]))
    }

    /// Returns a backlog of jobs 0 to 99, oldest first, whose newest 32 have been queried.
    fn build_backlog() -> Backlog {
        let mut backlog = Backlog::new(100);
        for index in 0..100 {
            let id = index.to_string().parse().unwrap();
            backlog.add_job(get_plan(index), id, Timestamp(index.into()));
        }
        assert_eq!(backlog.take_queries(NOW, false), []);
        let expected = Vec::from_iter((68..100).rev().map(get_plan));
        assert_eq!(backlog.take_queries(NOW, true), expected);
        backlog
    }

    #[test]
    fn a_finished_job_occupies_the_window_until_its_result_is_stored() {
        let mut backlog = build_backlog();
        let id = backlog.record_report(NOW, get_plan(99), ReportedState::Finished);
        assert!(id.is_some() && !backlog.is_deferred(get_plan(99)));
        assert_eq!(backlog.take_queries(NOW, true), []);
        backlog.remove_job(get_plan(99));
        assert_eq!(backlog.take_queries(NOW, true), [get_plan(67)]);
    }

    #[test]
    fn a_job_that_peers_run_bypasses_the_window() {
        let mut backlog = build_backlog();
        assert_eq!(
            backlog.record_report(NOW, get_plan(0), ReportedState::Unknown),
            None
        );
        assert_eq!(backlog.take_queries(NOW, false), [get_plan(0)]);
        let id = backlog.record_report(NOW, get_plan(0), ReportedState::Unfinished);
        assert!(id.is_some() && !backlog.contains_job(get_plan(0)));
    }

    #[test]
    fn unanswered_jobs_start_and_later_leave_the_window() {
        let mut backlog = build_backlog();
        let now = NOW + BACKLOG_QUERY_TIMEOUT;
        assert_eq!(backlog.expire_jobs(now).len(), 32);
        assert_eq!(backlog.take_queries(now, true), []);
        assert_eq!(backlog.expire_jobs(now + BACKLOG_FETCH_TIMEOUT), []);
        assert_eq!(
            backlog
                .take_queries(now + BACKLOG_FETCH_TIMEOUT, true)
                .len(),
            32
        );
    }
}
