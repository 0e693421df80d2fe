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
use crate::specification::Specification;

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
/// are within [`ReportParameters::compute_group_limit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupBounds {
    /// The argument of both limits.
    pub bank_count: usize,
    /// The digest of the set that has those reports.
    pub program: Digest,
    /// Bit i is set if report i is one of them.
    pub report_mask: u64,
}

/// Bounds what one input adds to a row of one report.
pub struct ReportBounds<'a> {
    specification: &'a Specification,
    /// The bit of the report in [`GroupBounds::report_mask`], or zero.
    report_bit: u64,
    has_large_groups: bool,
    group_size: usize,
    /// The group limit times the number of banks.
    group_capacity: u128,
    detectable_magnitude: u128,
}

impl<'a> ReportBounds<'a> {
    /// Prepares for `report` of the job with `specification`. `report_index` is its index in a set.
    pub fn new(
        specification: &'a Specification,
        report: &ReportParameters,
        report_index: Option<u8>,
    ) -> Self {
        Self {
            specification,
            report_bit: (report_index.and_then(|index| 1u64.checked_shl(index.into())))
                .unwrap_or(0),
            has_large_groups: report.has_large_groups,
            group_size: report.get_max_group_size(),
            group_capacity: report.compute_group_limit(1),
            detectable_magnitude: report.get_detectable_magnitude(),
        }
    }

    /// Returns whether the report runs with the carried `record`, if the others of `bank_count` banks submit to it.
    pub fn can_carry(&self, record: &InputRecord, bank_count: usize) -> bool {
        let fresh_bound = bank_count.saturating_sub(1) as u128 * self.bound_fresh_input(bank_count);
        self.bound_input(record, bank_count) + fresh_bound <= self.detectable_magnitude
    }

    /// Returns the bound of `record`. Its client knew at least `bank_count` banks, unless the job is in a series.
    fn bound_input(&self, record: &InputRecord, bank_count: usize) -> u128 {
        let Some((terms, bounds)) = record
            .get_terms()
            .and_then(|terms| Some((terms, terms.bounds?)))
        else {
            return match record.occurrence {
                Some(_) => self.bound_rows(AMOUNT_LIMIT_HUNDREDTHS.unsigned_abs()),
                // Without terms, an input to a single job is in no other, and its client knew this report.
                None => self.bound_fresh_input(bank_count),
            };
        };
        let group_limit = bounds.groups.map_or(u128::MAX, |groups| {
            // Another list can put other counterparties into the groups of an equal table.
            let is_checked = groups.program == self.specification.program.digest
                && terms.rows.map(|rows| rows.list) == self.specification.counterparties
                && groups.report_mask & self.report_bit != 0;
            match is_checked {
                true => self.compute_group_limit(groups.bank_count),
                // Only a series has the sums by sign checked.
                false if record.occurrence.is_none() => u128::MAX,
                false => compute_gross_limit(groups.bank_count),
            }
        });
        self.bound_rows(bounds.amount_limit).min(group_limit)
    }

    fn bound_fresh_input(&self, bank_count: usize) -> u128 {
        let bound =
            self.bound_rows(compute_amount_limit(bank_count, self.group_size > 1).unsigned_abs());
        match self.has_large_groups {
            true => bound.min(self.compute_group_limit(bank_count)),
            false => bound,
        }
    }

    fn bound_rows(&self, amount_limit: u64) -> u128 {
        u128::from(amount_limit) * self.group_size as u128
    }

    fn compute_group_limit(&self, bank_count: usize) -> u128 {
        self.group_capacity / bank_count.max(1) as u128
    }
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
        self.check_flagged_bounds(roster, (report, report_index), |_| false)
    }

    /// Like [`Self::check_bounds`], for a recipient, which knows the index of each bank that `exceeds_gross_limit`.
    pub fn check_flagged_bounds(
        &self,
        roster: &Roster,
        (report, report_index): (&ReportParameters, Option<u8>),
        exceeds_gross_limit: impl Fn(usize) -> bool,
    ) -> Result<(), JobFailure> {
        let specification = self.job.get_specification();
        let report = ReportBounds::new(specification, report, report_index);
        // Every client has followed the chain to the creator's roster.
        let known_count = (specification.find_roster(roster))
            .map_or(0, |roster| roster.get_bank_count().min(self.inputs.len()));
        let bounds = Vec::from_iter((self.inputs.iter().enumerate()).filter_map(
            |(bank, input)| {
                let record = input.as_ref()?;
                let gross_limit = (specification.get_follow_up().and(record.get_consent()))
                    .and_then(|consent| consent.gross_limit_hundredths)
                    .filter(|_| !exceeds_gross_limit(bank));
                let bound = report.bound_input(record, known_count);
                Some((bank, bound.min(gross_limit.map_or(u128::MAX, u128::from))))
            },
        ));
        if bounds.iter().map(|(_, bound)| bound).sum::<u128>() <= report.detectable_magnitude {
            return Ok(());
        }
        let mean_bound = report.detectable_magnitude / bounds.len() as u128;
        let banks =
            (bounds.iter()).filter_map(|&(bank, bound)| (bound > mean_bound).then_some(bank));
        Err(JobFailure::Execution(format!(
            "a total could overflow undetected: the inputs of {} were not checked for groups of \
             {} rows and {} banks; the report resumes once they submit again",
            summarize_banks(&get_bank_names(roster, banks)),
            report.group_size,
            self.inputs.len()
        )))
    }
}
