//! P2: a saved input is durable at 2t+1 parties, and is not lost.

use super::availability::list_unlocatable_periods;
use super::job_record::Jobs;
use super::removed_banks::collect_removals;
use crate::history::{EventKind, History};

pub(super) fn check_jobs(history: &History, jobs: &Jobs) -> Vec<String> {
    let threshold = history
        .iter_parameters()
        .map(|epoch| epoch.threshold)
        .fold(0, usize::max);
    let mut violations = Vec::new();
    for event in &history.events {
        if let EventKind::InputInspected {
            job,
            bank,
            durable_count,
            quorum_size,
        } = &event.kind
            && *durable_count < *quorum_size
        {
            violations.push(format!(
                "job {job}: the input of {bank} was reported as saved with {durable_count} durable copies; expected {quorum_size}"
            ));
        }
    }
    let unlocatable_periods = list_unlocatable_periods(history);
    let removals = collect_removals(history);
    for (id, job) in jobs {
        let may_be_removed = |bank: &_| {
            removals
                .get(bank)
                .is_some_and(|removal| Some(removal.started_at) <= job.ended_at)
        };
        let mut saved_times = job.get_saved_times();
        saved_times.retain(|bank, _| !may_be_removed(bank));
        // A restatement needs every bank of its source.
        let source = job.restatement.and_then(|(source, _)| jobs.get(source));
        let may_lack_bank = (source.iter().flat_map(|source| &source.results))
            .any(|(banks, _)| banks.iter().any(may_be_removed));
        for (banks, _) in &job.results {
            let missing = saved_times.keys().filter(|bank| {
                !banks.contains(bank)
                    || job.input_sources.contains_key(bank)
                    || job.missed_jobs.contains_key(bank)
            });
            violations.extend(
                missing.map(|bank| format!("job {id}: the result omits the saved input of {bank}")),
            );
        }
        // A job fails after a bounded number of attempts that compute on corrupted values.
        let may_exhaust_attempts = unlocatable_periods
            .iter()
            .any(|period| Some(period.start) <= job.ended_at && job.created_at <= Some(period.end));
        if let Some(reason) = job.failure
            && saved_times.len() >= job.restatement.map_or(threshold + 2, |_| 1)
            && !may_exhaust_attempts
            && !may_lack_bank
            && !job.may_be_cancelled
        {
            violations.push(format!(
                "job {id} failed with {} saved inputs: {reason}",
                saved_times.len()
            ));
        }
    }
    violations
}
