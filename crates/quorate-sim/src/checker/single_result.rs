//! P1: all parties see one plan, and all clients one result or only a failure, per job ID.

use super::job_record::Jobs;

pub(super) fn check_jobs(jobs: &Jobs) -> Vec<String> {
    jobs.iter()
        .filter(|(_, job)| {
            job.results.len() + usize::from(job.failure.is_some()) > 1 || job.plans.len() > 1
        })
        .map(|(id, job)| {
            format!(
                "job {id} has the plans {:?}, the results {:?} and the failure {:?}",
                job.plans, job.results, job.failure
            )
        })
        .collect()
}
