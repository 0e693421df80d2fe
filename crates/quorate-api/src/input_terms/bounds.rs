//! The limits that a bank's client has applied, and whether those of a plan's inputs fit a report.

use quorate_circuit::report::{
    AMOUNT_LIMIT_HUNDREDTHS, ReportParameters, compute_amount_limit, compute_gross_limit,
};
use quorate_types::ids::Digest;
use quorate_types::names::summarize_banks;
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};

use crate::names::get_bank_names;
use crate::plan::{InputRecord, JobFailure, Plan};

/// The checks that the amounts of an input have passed. They follow from the job and the client's roster,
/// never from the amounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AmountBounds {
    /// The exclusive limit of the absolute value of each amount, in hundredths.
    pub amount_limit: u64,
    /// The further checks, if the job has large groups.
    pub groups: Option<GroupBounds>,
}

/// The sums of an input by sign are within [`compute_gross_limit`], and the net amounts of some reports' groups
/// are within [`quorate_circuit::report::ReportMapping::compute_group_limit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupBounds {
    /// The argument of both limits.
    pub bank_count: usize,
    /// The digest of the set that has those reports.
    pub program: Digest,
    /// Bit i is set if report i is one of them.
    pub report_mask: u64,
}

impl Plan {
    /// Checks that the bounds of the inputs make each total of `report` exact or a detected overflow.
    /// `report_index` is its index in a set.
    pub fn check_bounds(
        &self,
        roster: &Roster,
        report: &ReportParameters,
        report_index: Option<u8>,
    ) -> Result<(), JobFailure> {
        let specification = self.job.get_specification();
        let group_size = report.get_max_group_size();
        let compute_group_limit = |bank_count| {
            (report.mapping.as_ref())
                .map_or(u128::MAX, |mapping| mapping.compute_group_limit(bank_count))
        };
        let bound_rows = |amount_limit: u64| u128::from(amount_limit) * group_size as u128;
        let report_bit = report_index.and_then(|index| 1u64.checked_shl(index.into()));

        // An input to a single job has no terms. Its client knew this report, and the creator's roster.
        let known_count = (specification.find_roster(roster))
            .map_or(0, |roster| roster.get_bank_count().min(self.inputs.len()));
        let mut single_job_bound =
            bound_rows(compute_amount_limit(known_count, group_size > 1).unsigned_abs());
        if report.has_large_groups {
            single_job_bound = single_job_bound.min(compute_group_limit(known_count));
        }
        let group_capacity = compute_group_limit(1);
        let bound_group = |record: &InputRecord| {
            let Some(bounds) = record.get_terms().and_then(|terms| terms.bounds) else {
                return match record.occurrence {
                    Some(_) => bound_rows(AMOUNT_LIMIT_HUNDREDTHS.unsigned_abs()),
                    None => single_job_bound,
                };
            };
            let group_limit = bounds.groups.map_or(u128::MAX, |groups| {
                // Another list can put other counterparties into the groups of an equal table.
                let list = record.get_terms().and_then(|terms| Some(terms.rows?.list));
                let is_checked = (groups.program, list)
                    == (specification.program.digest, specification.counterparties)
                    && report_bit.is_some_and(|bit| groups.report_mask & bit != 0);
                match is_checked {
                    true => group_capacity / groups.bank_count.max(1) as u128,
                    false => compute_gross_limit(groups.bank_count),
                }
            });
            bound_rows(bounds.amount_limit).min(group_limit)
        };
        let bounds = Vec::from_iter(
            (self.inputs.iter().enumerate())
                .filter_map(|(bank, input)| Some((bank, bound_group(input.as_ref()?)))),
        );
        let magnitude = report.get_detectable_magnitude();
        if bounds.iter().map(|(_, bound)| bound).sum::<u128>() <= magnitude {
            return Ok(());
        }
        let mean_bound = magnitude / bounds.len() as u128;
        let banks =
            (bounds.iter()).filter_map(|&(bank, bound)| (bound > mean_bound).then_some(bank));
        Err(JobFailure::Execution(format!(
            "a total could overflow undetected: the inputs of {} were not checked for groups of \
             {group_size} rows and {} banks; the report resumes once they submit again",
            summarize_banks(&get_bank_names(roster, banks)),
            self.inputs.len()
        )))
    }
}
