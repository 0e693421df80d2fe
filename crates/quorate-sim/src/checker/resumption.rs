//! P4: a job resumes from its committed layer within 30 seconds of quorum returning.

use std::collections::BTreeMap;
use std::time::Duration;

use super::availability::list_quorum_periods;
use super::job_record::Jobs;
use super::timeliness::MAX_SLOWDOWN;
use crate::history::{Event, EventKind, History};

/// The time within which a paused job resumes.
pub const RESUME_TIMEOUT: Duration = Duration::from_secs(30);
/// A job without a no-fault time may outlast [`RESUME_TIMEOUT`] while it advances this often.
const MAX_PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn check_jobs(history: &History, jobs: &Jobs) -> Vec<String> {
    let periods = list_quorum_periods(history, Duration::ZERO);
    let mut violations = check_committed_layers(history);
    violations.extend(check_reported_commits(history));
    let progress_times = collect_progress_times(history);
    for (id, job) in jobs {
        let Some(due_at) = job.get_due_time(history.bank_count) else {
            continue;
        };
        let allowance = RESUME_TIMEOUT + job.no_fault_time.unwrap_or_default() * MAX_SLOWDOWN;
        let extensions = progress_times
            .get(id)
            .filter(|_| job.no_fault_time.is_none());
        let limit = periods.iter().find_map(|period| {
            let start = period.start.max(due_at);
            let mut limit = start + allowance;
            for &time in extensions.into_iter().flatten() {
                if time <= limit {
                    limit = limit.max(time + MAX_PROGRESS_INTERVAL);
                }
            }
            (limit <= period.end).then_some((start, limit))
        });
        match (job.ended_at, limit) {
            (None, _) => violations.push(format!("job {id} was due at {due_at:?} and never ended")),
            (Some(ended_at), Some((start, limit))) if ended_at > limit => violations.push(format!(
                "job {id} was due and had a quorum from {start:?}, but ended at {ended_at:?}"
            )),
            _ => {}
        }
    }
    violations
}

/// Returns the times at which a status of each job showed a later layer than the one before it.
fn collect_progress_times(history: &History) -> BTreeMap<&str, Vec<Duration>> {
    let mut layers = BTreeMap::new();
    let mut times: BTreeMap<&str, Vec<Duration>> = BTreeMap::new();
    for event in &history.events {
        if let EventKind::StatusReceived { job, layer, .. } = &event.kind
            && layers
                .insert(job, layer)
                .is_some_and(|previous| previous < layer)
        {
            times.entry(job).or_default().push(event.time);
        }
    }
    times
}

/// Removes the `commits` that end at the event with `index`. After an upgrade, a finished report that too few
/// parties have stored is computed again too.
fn discard_commits<Layers>(history: &History, index: usize, commits: &mut BTreeMap<&str, Layers>) {
    let is_upgrade = |event: &Event| event.kind == EventKind::CompilerUpgraded;
    match &history.events[index].kind {
        EventKind::CompilerUpgraded => commits.clear(),
        EventKind::ReportRestarted { job, report }
            if history.events[..index].iter().any(is_upgrade) =>
        {
            commits.retain(|id, _| id != job && id != report)
        }
        _ => {}
    }
}

/// A later status shows at least the layer that an earlier one reported as committed, also after
/// disks were damaged or memory was corrupted.
fn check_committed_layers(history: &History) -> Vec<String> {
    let mut commits: BTreeMap<&str, BTreeMap<u64, Duration>> = BTreeMap::new();
    let mut violations = Vec::new();
    for (index, event) in history.events.iter().enumerate() {
        discard_commits(history, index, &mut commits);
        if let EventKind::StatusReceived {
            job,
            requested_at,
            layer,
            committed_layer,
        } = &event.kind
        {
            let first_seen = commits.entry(job).or_default();
            let mut later_layers = first_seen.range(layer + 1..);
            if let Some((committed, _)) = later_layers.find(|(_, seen_at)| *seen_at < requested_at)
            {
                violations.push(format!(
                    "job {job} was at layer {layer} at {:?}, after layer {committed} was committed",
                    event.time
                ));
            }
            first_seen.entry(*committed_layer).or_insert(event.time);
        }
    }
    violations
}

/// A status with `has_quorum` shows at least the committed layer of every earlier one.
fn check_reported_commits(history: &History) -> Vec<String> {
    let mut commits: BTreeMap<&str, BTreeMap<u32, Duration>> = BTreeMap::new();
    let mut violations = Vec::new();
    for (index, event) in history.events.iter().enumerate() {
        discard_commits(history, index, &mut commits);
        if let EventKind::CommitReported {
            job,
            requested_at,
            committed_layer,
        } = &event.kind
        {
            let first_seen = commits.entry(job).or_default();
            let mut later_layers = first_seen.range(committed_layer + 1..);
            if let Some((earlier, _)) = later_layers.find(|(_, seen_at)| *seen_at < requested_at) {
                violations.push(format!(
                    "the committed layer of job {job} fell from {earlier} to {committed_layer} at {:?}",
                    event.time
                ));
            }
            first_seen.entry(*committed_layer).or_insert(event.time);
        }
    }
    violations
}
