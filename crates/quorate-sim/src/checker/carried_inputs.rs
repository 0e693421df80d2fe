//! P1 for a series: an occurrence has the newest saved input of each bank, unless that is too old.
//!
//! The checker chooses that input from the submissions, and not from what the plan says about it.

use std::collections::BTreeSet;

use quorate_types::ids::BankId;

use super::corrections::parse_occurrence;
use super::job_record::{JobRecord, Jobs};
use super::removed_banks::collect_removals;
use crate::history::History;

/// Orders the inputs of one bank. A late file replaces the timely one of its occurrence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct InputOrigin {
    occurrence: u32,
    is_late: bool,
}

pub(super) fn check_jobs(history: &History, jobs: &Jobs) -> Vec<String> {
    let (mut violations, removals) = (Vec::new(), collect_removals(history));
    for (id, job) in jobs {
        let (Some(own), Some(max_age), Some((included_banks, _))) = (
            parse_occurrence(id),
            job.max_age_period_count,
            job.results.first(),
        ) else {
            continue;
        };
        let first_banks = (0..history.bank_count).map(BankId::from_index);
        for bank in BTreeSet::from_iter(first_banks.chain(job.added_banks.keys().copied())) {
            let is_usable = |origin: &InputOrigin| own.1 - origin.occurrence <= max_age;
            let expected = find_newest_input(jobs, own, bank).filter(is_usable);
            let used = find_used_input(id, job, bank).filter(|_| included_banks.contains(&bank));
            let may_be_removed = (removals.get(&bank))
                .is_some_and(|removal| used.is_none() && Some(removal.started_at) <= job.ended_at);
            // An input with an unknown outcome may be newer than the expected one.
            if (used < expected && !may_be_removed) || used.is_some_and(|used| !is_usable(&used)) {
                violations.push(format!(
                    "job {id} has the input {used:?} of {bank}; the newest saved one within the maximum age is {expected:?}"
                ));
            }
        }
    }
    violations
}

/// Returns the newest input that `bank` has saved in `series` up to the occurrence `last`, and that no cancellation may have discarded.
fn find_newest_input(
    jobs: &Jobs,
    (series, last): (&str, u32),
    bank: BankId,
) -> Option<InputOrigin> {
    let find_number = |id| {
        let (name, number) = parse_occurrence(id)?;
        (name == series && number <= last).then_some(number)
    };
    let find_input = |(&id, job): (_, &JobRecord)| {
        let occurrence = find_number(id)?;
        let saving_job = job.late_files.get(&bank).and_then(|file| file.1);
        let is_late = saving_job
            .and_then(parse_occurrence)
            .is_some_and(|(_, number)| number <= last);
        let may_be_discarded = job.may_be_cancelled && job.results.is_empty();
        let is_timely = !may_be_discarded && job.get_saved_times().contains_key(&bank);
        (is_late || is_timely).then_some(InputOrigin {
            occurrence,
            is_late,
        })
    };
    jobs.iter().filter_map(find_input).max()
}

fn find_used_input(id: &str, job: &JobRecord, bank: BankId) -> Option<InputOrigin> {
    let missed_job = job.missed_jobs.get(&bank);
    let source = missed_job.or(job.input_sources.get(&bank)).unwrap_or(&id);
    Some(InputOrigin {
        occurrence: parse_occurrence(source)?.1,
        is_late: missed_job.is_some(),
    })
}
