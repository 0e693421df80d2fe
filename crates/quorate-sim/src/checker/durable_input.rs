//! P2: a saved input is durable at 2t+1 parties, and is not lost.

use std::time::Duration;

use quorate_types::ids::BankId;

use super::availability::{find_max_threshold, list_unlocatable_periods};
use super::job_record::Jobs;
use super::removed_banks::collect_removals;
use crate::history::{EventKind, History};

pub(super) fn check_jobs(history: &History, jobs: &Jobs) -> Vec<String> {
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
        let may_be_removed = |bank: &BankId| {
            removals.get(bank).is_some_and(|removal| {
                (job.closed_at).is_none_or(|closed_at| removal.started_at <= closed_at)
            })
        };
        let mut saved_times = job.get_saved_times();
        saved_times.retain(|bank, _| !may_be_removed(bank));
        // A restatement needs every bank of its source.
        let source = job.restatement.and_then(|(source, _)| jobs.get(source));
        let lacks_removed_bank = |reason: &str| {
            let mut banks =
                (source.iter().flat_map(|source| &source.results)).flat_map(|(banks, _)| *banks);
            let (_, missing_names) = reason.split_once("; missing: ").unwrap_or_default();
            banks.any(|bank| may_be_removed(bank) && missing_names == bank.to_string())
        };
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
        let lifetime = job.created_at.unwrap_or_default()..job.closed_at.unwrap_or(Duration::MAX);
        // The workload asks for no minimum, so its creator signs t+2 of the roster that it knows.
        let signed_minimum = (job.signed_minimum)
            .min(find_max_threshold(history, Duration::ZERO..lifetime.start) + 2);
        let required_count = signed_minimum.max(find_max_threshold(history, lifetime) + 2);
        if let Some(reason) = job.failure
            && saved_times.len() >= job.restatement.map_or(required_count, |_| 1)
            && !may_exhaust_attempts
            && !lacks_removed_bank(reason)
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
