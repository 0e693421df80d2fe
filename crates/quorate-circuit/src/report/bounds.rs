//! The limits of a bank's amounts, which keep every total from wrapping around in the field.

use super::mapping::ReportMapping;
use super::parameters::{AMOUNT_LIMIT_HUNDREDTHS, ReportParameters};

/// The largest absolute value of a row. With its offset and a rounding unit, it stays below 2^60.
pub(super) const MAX_MAGNITUDE: u128 = (1 << 59) - 2 * AMOUNT_LIMIT_HUNDREDTHS as u128;

/// The range of a row covers at most half of the field, so only a larger absolute value can wrap around into it.
const MAX_DETECTABLE_MAGNITUDE: u128 = 3 * MAX_MAGNITUDE;

/// The limit of an amount leaves room for groups of at least this many rows.
const MIN_GROUP_CAPACITY: u128 = 5;

/// Groups need no check until added banks multiply the bound of their totals by more than this factor.
const MAX_UNCHECKED_GROWTH: u128 = 2;

/// Returns the exclusive limit of the absolute value of an amount in hundredths: [`AMOUNT_LIMIT_HUNDREDTHS`], or the
/// largest power of ten that `bank_count` banks leave room for. With `has_groups`, the parties also add up rows.
pub fn compute_amount_limit(bank_count: usize, has_groups: bool) -> i64 {
    let summand_count = bank_count.max(1) as u128 * if has_groups { MIN_GROUP_CAPACITY } else { 1 };
    AMOUNT_LIMIT_HUNDREDTHS.min(10i64.pow((MAX_MAGNITUDE / summand_count).max(1).ilog10()))
}

/// Returns the exclusive limit, in hundredths, of the sum of one bank's positive amounts in a series whose groups
/// it checks, and that of its negative ones. No grouping of such inputs of `bank_count` banks wraps around.
pub fn compute_gross_limit(bank_count: usize) -> u128 {
    MAX_DETECTABLE_MAGNITUDE / bank_count.max(1) as u128
}

/// Returns whether a table without large groups, built for `first_count` to `bank_count` banks, can be
/// [`ReportMapping::is_outgrown`].
pub fn can_outgrow_tables(first_count: usize, bank_count: usize) -> bool {
    let row_bound = compute_row_bound(bank_count);
    (first_count..bank_count)
        .any(|count| row_bound > MAX_UNCHECKED_GROWTH * compute_row_bound(count))
}

/// Returns an exclusive bound of the absolute sum of one row over `bank_count` banks, in a set with groups.
fn compute_row_bound(bank_count: usize) -> u128 {
    bank_count as u128 * compute_amount_limit(bank_count, true) as u128
}

impl ReportMapping {
    /// Returns the exclusive limit of the absolute value of one bank's net amount for a group, in hundredths.
    /// No total of `bank_count` such amounts overflows.
    pub fn compute_group_limit(&self, bank_count: usize) -> u128 {
        MAX_MAGNITUDE.saturating_sub(self.get_max_limit()) / bank_count.max(1) as u128
    }

    /// Returns whether amounts within their limit can overflow a group's total.
    pub fn has_large_groups(&self) -> bool {
        self.can_exceed(self.bank_count, MAX_MAGNITUDE)
    }

    /// Returns whether the clients of `bank_count` banks check the groups, even if those were not large at first.
    pub fn is_outgrown(&self, bank_count: usize) -> bool {
        self.can_exceed(bank_count, MAX_UNCHECKED_GROWTH * MAX_MAGNITUDE)
    }

    fn can_exceed(&self, bank_count: usize, magnitude: u128) -> bool {
        let group_size = self.rows.get_max_group_size() as u128;
        group_size > 1
            && compute_row_bound(bank_count) * group_size + self.get_max_limit() > magnitude
    }
}

impl ReportParameters {
    /// Returns the largest number of input rows that the parties add up to one row.
    pub fn get_max_group_size(&self) -> usize {
        (self.mapping.as_ref()).map_or(1, |mapping| mapping.rows.get_max_group_size())
    }

    /// Returns [`ReportMapping::compute_group_limit`], which without a mapping applies to a row.
    pub fn compute_group_limit(&self, bank_count: usize) -> u128 {
        (self.mapping.as_ref()).map_or(MAX_MAGNITUDE / bank_count.max(1) as u128, |mapping| {
            mapping.compute_group_limit(bank_count)
        })
    }

    /// Returns the largest absolute total that is either exact or reported as an overflow.
    pub fn get_detectable_magnitude(&self) -> u128 {
        let max_limit = (self.mapping.as_deref()).map_or(0, ReportMapping::get_max_limit);
        MAX_DETECTABLE_MAGNITUDE.saturating_sub(max_limit)
    }
}
