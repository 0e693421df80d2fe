//! No party deletes what a retained job needs, or fails a job that has a result.

use super::job_record::Jobs;
use crate::history::{EventKind, History};

pub(super) fn check_events(history: &History, jobs: &Jobs) -> Vec<String> {
    let has_result = |id: &str| jobs.get(id).is_some_and(|job| !job.results.is_empty());
    let describe_violation = |kind: &EventKind| match kind {
        EventKind::NeededDataDeleted { party, data } => Some(format!("{party} deleted {data}")),
        EventKind::FailureReported { job, reason } if has_result(job) => Some(format!(
            "job {job} has a result, and a party reported its failure: {reason}"
        )),
        _ => None,
    };
    let kinds = history.events.iter().map(|event| &event.kind);
    kinds.filter_map(describe_violation).collect()
}
