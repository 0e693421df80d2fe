//! P1 for follow-ups: each has exactly the inputs of its source, and a series has no more than its budget.

use std::collections::BTreeMap;

use super::corrections::parse_occurrence;
use super::job_record::Jobs;
use crate::MAX_FOLLOW_UP_COUNT;

pub(super) fn check_jobs(jobs: &Jobs) -> Vec<String> {
    let (mut violations, mut counts) = (Vec::new(), BTreeMap::new());
    for (id, job) in jobs {
        let Some((source_id, source)) = job.followed_job.and_then(|id| jobs.get_key_value(id))
        else {
            continue;
        };
        let series = parse_occurrence(source_id).map_or(*source_id, |(name, _)| name);
        *counts.entry(series).or_insert(0) += 1;
        if let Some(reason) = job.failure {
            violations.push(format!("the follow-up {id} failed: {reason}"));
        }
        for (banks, _) in source.results.iter().filter(|_| !job.results.is_empty()) {
            let expected = (banks.iter())
                .map(|bank| (bank, source.input_sources.get(bank).unwrap_or(source_id)));
            if !expected.eq(&job.input_sources) || job.missed_jobs != source.missed_jobs {
                violations.push(format!(
                    "the follow-up {id} has other inputs than {source_id}"
                ));
            }
        }
    }
    counts.retain(|_, count| *count > MAX_FOLLOW_UP_COUNT);
    violations.extend(counts.iter().map(|(series, count)| {
        format!("{series} has {count} follow-ups, expected at most {MAX_FOLLOW_UP_COUNT}")
    }));
    violations
}
