//! What the passing of time starts for the open jobs: the ends of their amendment chains and of their slots.

use quorate_types::ids::PartyId;
use quorate_types::time::Timestamp;

use super::deadlines::PassedTimes;
use super::{Directory, Job, JobId, SeriesProposer};
use crate::context::Context;

impl Directory {
    /// Handles key rotation, deadlines and refused proposals.
    pub(crate) fn handle_tick(&mut self, context: &mut Context) {
        if self.registers.is_synced() {
            self.keys.handle_tick(context);
            self.members.handle_tick(&mut self.registers);
        }
        let now = context.get_confirmed_time();
        let mut ids = Vec::from_iter(self.open_jobs.iter_due_chains(now).cloned());
        let jobs = ids.iter().map(|id| (id, &self.jobs[id]));
        (self.chain_ends).propose_due_ends(now, &mut self.registers, jobs);
        ids.retain(|id| self.is_cancelled_early(id, &self.jobs[id]));
        (ids.iter()).for_each(|id| SeriesProposer::new(self).request_final_definition(id));
        self.deadlines.announce_deadline(context, &self.open_jobs);
        self.mark_late_jobs(context);
        let jobs = (&mut self.jobs, &self.open_jobs);
        (self.changed_jobs).extend(
            self.closing_window
                .admit_waiting_jobs(jobs, &self.registers),
        );
    }

    /// Records that the clock of `peer` has passed `deadline`.
    pub(crate) fn record_passed_deadline(
        &mut self,
        context: &Context,
        peer: PartyId,
        deadline: Timestamp,
    ) {
        self.deadlines.record_deadline(context.now, peer, deadline);
        self.mark_late_jobs(context);
    }

    /// Applies a change of the job `id` to the indexes of the open jobs.
    pub(super) fn index_open_job(&mut self, id: &JobId) {
        match self.jobs.get(id).filter(|job| job.get_plan().is_none()) {
            Some(job) => (self.open_jobs).update_job(id, job, self.is_cancelled_early(id, job)),
            None => _ = self.open_jobs.remove_job(id),
        }
    }

    /// An occurrence can be cancelled while its chain is open, and that job needs its definition.
    pub(super) fn is_cancelled_early(&self, id: &JobId, job: &Job) -> bool {
        job.is_amendable && self.is_cancelled(id)
    }

    pub(super) fn find_passed_times(&self, context: &Context) -> PassedTimes {
        (self.deadlines).find_passed_times(context, self.roster.get_parameters().threshold)
    }

    /// Marks the open jobs as changed whose deadline has passed since their last step.
    fn mark_late_jobs(&mut self, context: &Context) {
        let times = self.find_passed_times(context);
        let is_late = |job: &Job| {
            job.get_report().is_none()
                && !job.is_amendable
                && times.get_end_support(job) > job.ends.absence_support
        };
        let ids = (self.open_jobs.iter_deadlines())
            .map_while(|(deadline, id)| times.has_passed(deadline).then_some(id));
        (self.changed_jobs).extend(ids.filter(|id| is_late(&self.jobs[id])).cloned());
    }
}
