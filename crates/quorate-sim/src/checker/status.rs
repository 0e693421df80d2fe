//! A job that a status has shown as ended keeps its state and its end time.

use std::collections::BTreeMap;

use crate::history::{EventKind, History};

pub(super) fn check_events(history: &History) -> Vec<String> {
    // By job, the arrival time and the outcome of the first status that showed an end, and the first end time.
    let (mut outcomes, mut end_times) = (BTreeMap::new(), BTreeMap::new());
    let mut violations = Vec::new();
    for event in &history.events {
        let EventKind::StateReported {
            job,
            requested_at,
            is_finished,
            has_failed,
            finished_at,
        } = &event.kind
        else {
            continue;
        };
        let outcome = (*is_finished, *has_failed);
        if let Some(&(shown_at, earlier)) = outcomes.get(job)
            && shown_at < *requested_at
            && earlier != outcome
        {
            violations.push(format!(
                "(is_finished, has_failed) of job {job} changed from {earlier:?} to {outcome:?} at {:?}",
                event.time
            ));
        }
        if *is_finished || *has_failed {
            outcomes.entry(job).or_insert((event.time, outcome));
        }
        if let Some(time) = finished_at
            && let earlier = *end_times.entry(job).or_insert(time)
            && earlier != time
        {
            violations.push(format!(
                "finished_at of job {job} moved from {earlier:?} to {time:?} at {:?}",
                event.time
            ));
        }
    }
    violations
}
