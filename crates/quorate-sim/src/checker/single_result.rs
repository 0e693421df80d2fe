//! P1: all clients see one result per job ID.

use super::job_record::Jobs;

pub(super) fn check_jobs(jobs: &Jobs) -> Vec<String> {
    jobs.iter()
        .filter(|(_, job)| job.results.len() > 1)
        .map(|(id, job)| format!("job {id} released different results: {:?}", job.results))
        .collect()
}
