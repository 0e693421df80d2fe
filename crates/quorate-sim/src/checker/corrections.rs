//! P1 for amendments and restatements: a job has one list, and a restatement changes one input.

use super::job_record::{JobRecord, Jobs};
use crate::history::{EventKind, History};

pub(super) fn check_jobs(history: &History, jobs: &Jobs) -> Vec<String> {
    let mut violations = Vec::new();
    for (id, job) in jobs {
        if job.lists.len() > 1 {
            violations.push(format!(
                "clients saw job {id} with the lists {:?}",
                job.lists
            ));
        }
        if !job.results.is_empty() && has_source_inputs(jobs, job) == Some(false) {
            violations.push(format!(
                "job {id} differs from its source in more than the corrected input"
            ));
        }
    }
    for event in &history.events {
        let EventKind::SeriesAmended { first_job, list } = &event.kind else {
            continue;
        };
        let first = parse_occurrence(first_job);
        for (id, job) in jobs {
            let is_affected = (first.zip(parse_occurrence(id)))
                .is_some_and(|(first, own)| first.0 == own.0 && first <= own);
            if let Some(old) = job.lists.first().filter(|&old| is_affected && old < list) {
                violations.push(format!(
                    "job {id} has {old:?}, although {list:?} applies from {first_job}"
                ));
            }
        }
    }
    violations
}

pub(super) fn parse_occurrence(id: &str) -> Option<(&str, u32)> {
    let (series, number) = id.split_once('@')?;
    Some((series, number.parse().ok()?))
}

/// Returns whether a restatement has its source's input of every bank but the correcting one.
fn has_source_inputs(jobs: &Jobs, job: &JobRecord) -> Option<bool> {
    let (source_id, correcting_bank) = job.restatement?;
    let source = jobs.get(source_id)?;
    let Some((source_banks, _)) = source.results.first() else {
        return Some(source.failure.is_none());
    };
    let expected = (source_banks.iter().filter(|&&bank| bank != correcting_bank))
        .map(|bank| (bank, source.input_sources.get(bank).unwrap_or(&source_id)));
    Some(expected.eq(&job.input_sources))
}
