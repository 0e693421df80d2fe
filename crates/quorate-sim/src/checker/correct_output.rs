//! P1: every result is the cleartext result of inputs that may be in the plan.

use std::collections::{BTreeMap, BTreeSet};

use quorate_types::ids::BankId;

use super::Oracle;
use super::job_record::{JobRecord, Jobs, SubmissionRecord};
use crate::history::{InputSeed, SubmitOutcome};
use crate::list_variant::JobLists;

pub(super) fn check_jobs(jobs: &Jobs, oracle: &impl Oracle) -> Vec<String> {
    let mut violations = Vec::new();
    for (id, job) in jobs {
        for (bank, source) in &job.input_sources {
            if jobs.get(source).is_some_and(|source| source.is_cancelled)
                && !job.missed_jobs.contains_key(bank)
            {
                violations.push(format!(
                    "job {id} carries the input of {bank} from the cancelled job {source}"
                ));
            }
        }
        let find_list = |id: &str| jobs.get(id)?.lists.first().copied();
        let lists = JobLists {
            job: find_list(id).unwrap_or_default(),
            carried: (job.input_sources.iter())
                .map(|(&bank, source)| (bank, find_list(source).unwrap_or_default()))
                .collect(),
        };
        for &(banks, output) in &job.results {
            let is_correct = |inputs: &_| oracle.compute_output(id, inputs, &lists) == output;
            if job.is_cancelled {
                violations.push(format!("job {id} was cancelled, and has a result"));
            } else if !has_matching_inputs(jobs, job, banks, &mut BTreeMap::new(), &is_correct) {
                violations.push(format!(
                    "job {id}: output {output:?} is not the result of any admissible inputs of {banks:?}"
                ));
            }
        }
    }
    violations
}

/// Tries every way to extend `chosen` with one admissible input for each of `banks`.
fn has_matching_inputs(
    jobs: &Jobs,
    job: &JobRecord,
    banks: &[BankId],
    chosen: &mut BTreeMap<BankId, InputSeed>,
    is_correct: &impl Fn(&BTreeMap<BankId, InputSeed>) -> bool,
) -> bool {
    let Some((&bank, remaining)) = banks.split_first() else {
        return is_correct(chosen);
    };
    let source = job
        .input_sources
        .get(&bank)
        .map_or(Some(job), |source| jobs.get(source));
    let inputs = match job.missed_jobs.get(&bank) {
        Some(missed) => {
            (jobs.get(missed)).and_then(|missed| Some([missed.late_files.get(&bank)?.0].into()))
        }
        None => source.map(|source| list_admissible_inputs(source, bank)),
    };
    inputs.unwrap_or_default().into_iter().any(|input| {
        chosen.insert(bank, input);
        has_matching_inputs(jobs, job, remaining, chosen, is_correct)
    })
}

/// An input is admissible unless it was refused, or cannot have taken effect after a saved one.
/// A command with an unknown outcome may take effect only before a later one is saved.
fn list_admissible_inputs(job: &JobRecord, bank: BankId) -> BTreeSet<InputSeed> {
    let records = || {
        job.submissions
            .values()
            .filter(|record| record.submission.bank == bank)
    };
    let is_superseded = |record: &SubmissionRecord| {
        records().any(|saved| {
            let is_earlier = record.ended_at < saved.started_at;
            saved.outcome == SubmitOutcome::Saved
                && saved.submission.input != record.submission.input
                && (is_earlier || !record.submission.is_replacement)
        })
    };
    records()
        .filter(|record| record.outcome != SubmitOutcome::Refused && !is_superseded(record))
        .map(|record| record.submission.input)
        .collect()
}
