//! P3: while a quorum is responsive, a job takes at most 3 times its no-fault time.

use super::availability::list_quorum_periods;
use super::job_record::Jobs;
use crate::history::History;

pub(super) const MAX_SLOWDOWN: u32 = 3;

pub(super) fn check_jobs(history: &History, jobs: &Jobs) -> Vec<String> {
    let periods = list_quorum_periods(history, history.recovery_time);
    let mut violations = Vec::new();
    for (id, job) in jobs {
        let due_at = job.get_due_time(history.bank_count);
        let Some((due_at, no_fault_time)) = due_at.zip(job.no_fault_time) else {
            continue;
        };
        let start_time = job.get_start_time(history.bank_count);
        let limit = start_time.unwrap_or(due_at) + no_fault_time * MAX_SLOWDOWN;
        let is_promised = periods
            .iter()
            .any(|period| period.start <= due_at && limit <= period.end);
        if is_promised && job.ended_at.is_none_or(|ended_at| ended_at > limit) {
            violations.push(format!(
                "job {id} was due at {due_at:?} and ended at {:?}; its no-fault time is {no_fault_time:?}",
                job.ended_at
            ));
        }
    }
    violations
}
