//! The expected failure of a run with changes of the parties: `journal/bugs/pause-at-the-seal.md`.

use std::time::Duration;

use quorate_sim::checker::{Property, Violation, measure_job_times};
use quorate_sim::history::{EventKind, History};

/// The seal precedes its event in the history by at most this time.
const MAX_REPORT_DELAY: Duration = Duration::from_secs(3);
/// The known issue concerns the jobs that are due within this time after a seal, and adds at most this time.
const MAX_PAUSE: Duration = Duration::from_secs(10);

/// Removes the violations of P3 that the pause at a seal explains, and returns their number.
pub fn remove_seal_misses(history: &History, violations: &mut Vec<Violation>) -> usize {
    let times = measure_job_times(history);
    let meets_seal = |due_at: Duration, ended_at: Duration| {
        (history.events.iter()).any(|event| {
            matches!(event.kind, EventKind::LiveEpochsChanged(_))
                && due_at <= event.time + MAX_PAUSE
                && event.time <= ended_at + MAX_REPORT_DELAY
        })
    };
    let find_prefix = |kind: &EventKind| {
        let EventKind::JobCreated {
            job, no_fault_time, ..
        } = kind
        else {
            return None;
        };
        let result = history.events.iter().find(|event| {
            matches!(&event.kind, EventKind::ResultReceived { job: other, .. } if other == job)
        })?;
        let time = *times.get(job)?;
        (time <= (*no_fault_time)? * 3 + MAX_PAUSE
            && meets_seal(result.time.saturating_sub(time), result.time))
        .then(|| format!("job {job} was due"))
    };
    let prefixes = Vec::from_iter(
        history
            .events
            .iter()
            .filter_map(|event| find_prefix(&event.kind)),
    );
    let is_expected = |violation: &mut Violation| {
        violation.property == Property::Timeliness
            && (prefixes.iter()).any(|prefix| violation.description.starts_with(prefix))
    };
    violations.extract_if(.., is_expected).count()
}
