//! P1: all parties see one plan, and all clients one result, per job ID.

use super::job_record::Jobs;

pub(super) fn check_jobs(jobs: &Jobs) -> Vec<String> {
    jobs.iter()
        .filter(|(_, job)| job.results.len() > 1 || job.plans.len() > 1)
        .map(|(id, job)| {
            format!(
                "job {id} has the plans {:?} and the results {:?}",
                job.plans, job.results
            )
        })
        .collect()
}
