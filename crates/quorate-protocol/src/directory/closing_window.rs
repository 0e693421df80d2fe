//! Limits how many registers the closing jobs open at once.
//!
//! A job opens one register per bank. If a pass over all of them outlasts the voting timers, those repeat every
//! vote and start ballots, which lowers the throughput. A job beyond the window therefore opens no register.
//! It still proposes the end of one that is open, so the window of one party never delays that of another.

use super::closing::EndSupport;
use super::{Directory, Job, JobId, JobRegisters};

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
}

impl Directory {
    /// Admits the jobs that wait for the window, or whose proposals were refused, in an order that all parties share.
    pub(super) fn admit_closing_jobs(&mut self) {
        let (mut window, mut queue) = (ClosingWindow::default(), Vec::new());
        for (id, job) in self.iter_open_jobs() {
            if job.ends.closing_support > EndSupport::None {
                window.add_registers(job, self.registers.iter_pending(&id.to_group()).count());
                queue.push((get_position(job), id));
            }
        }
        queue.sort_unstable();
        let is_waiting = |job: &Job| !job.ends.is_admitted || job.ends.has_refusal;
        let waiting_jobs: Vec<(usize, JobId)> = (queue.into_iter().enumerate())
            .filter(|(_, (_, id))| is_waiting(&self.jobs[*id]))
            .map(|(index, (_, id))| (index, id.clone()))
            .collect();
        for (index, id) in waiting_jobs {
            let Some(job) = self.jobs.get_mut(&id) else {
                continue;
            };
            // An end that the peers cannot verify needs their own proposals, so the first job never waits.
            if window.admit_job(job) || index == 0 {
                job.ends.is_admitted = true;
                self.changed_jobs.insert(id);
            }
        }
        self.closing_window = window;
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
