//! Limits how many registers the closing jobs open at once.
//!
//! A job opens one register per bank. If a pass over all of them outlasts the voting timers, those repeat every
//! vote and start ballots, which lowers the throughput. A job beyond the window therefore opens no register.
//! It still proposes the end of one that is open, so the window of one party never delays that of another.

use std::collections::BTreeMap;

use quorate_agreement::register::Registers;

use super::closing::EndSupport;
use super::open_jobs::OpenJobs;
use super::{Job, JobId, JobRegisters};

/// No further job is admitted while the closing jobs have this many undecided registers.
const MAX_REGISTER_COUNT: usize = 8192;

/// The undecided registers of the closing jobs at the last tick, and those of the jobs admitted since.
#[derive(Default)]
pub(super) struct ClosingWindow {
    total_count: usize,
    /// Ends without a permission can stay undecided until a deadline, so they delay no permitted ones.
    permitted_count: usize,
}

impl ClosingWindow {
    fn add_registers(&mut self, job: &Job, register_count: usize) {
        self.total_count += register_count;
        if job.ends.closing_support == EndSupport::Permitted {
            self.permitted_count += register_count;
        }
    }

    /// Counts the admitted `job` among the permitted ones before the next tick, if it has just become one.
    pub(super) fn record_permission(&mut self, job: &Job, previous_support: EndSupport) {
        if job.ends.is_admitted && previous_support < job.ends.closing_support {
            self.permitted_count += job.get_bank_count() + 1;
        }
    }

    /// Admits `job` if the window has capacity, and returns whether it has.
    pub(super) fn admit_job(&mut self, job: &mut Job) -> bool {
        let register_count = match job.ends.closing_support {
            EndSupport::Permitted => self.permitted_count,
            _ => self.total_count,
        };
        let has_capacity = register_count < MAX_REGISTER_COUNT;
        if has_capacity {
            job.ends.is_admitted = true;
            self.add_registers(job, job.get_bank_count() + 1);
        }
        has_capacity
    }

    /// Admits the jobs that wait for the window, or whose proposals were refused, in an order that all parties share.
    /// Returns those jobs.
    pub(super) fn admit_waiting_jobs(
        &mut self,
        (jobs, open_jobs): (&mut BTreeMap<JobId, Job>, &OpenJobs),
        registers: &Registers,
    ) -> Vec<JobId> {
        *self = Self::default();
        let mut queue = Vec::from_iter(open_jobs.iter_ending_jobs());
        for &id in &queue {
            self.add_registers(&jobs[id], registers.iter_pending(&id.to_group()).count());
        }
        queue.sort_by_cached_key(|&id| get_position(&jobs[id]));
        let mut admitted_ids = Vec::new();
        for (index, id) in queue.into_iter().enumerate() {
            // An end that the peers cannot verify needs their own proposals, so the first job never waits.
            if let Some(job) = jobs.get_mut(id)
                && (!job.ends.is_admitted || job.ends.has_refusal)
                && (self.admit_job(job) || index == 0)
            {
                job.ends.is_admitted = true;
                admitted_ids.push(id.clone());
            }
        }
        admitted_ids
    }
}

/// Permitted ends go first, and a backlog of skipped occurrences delays no current job.
fn get_position(job: &Job) -> impl Ord + use<> {
    (
        std::cmp::Reverse(job.ends.closing_support),
        job.is_skipped(),
        job.instance.get_deadline(),
    )
}
