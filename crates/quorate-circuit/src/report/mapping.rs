//! How the rows of a report in a set follow from the rows of the inputs.

use serde::{Deserialize, Serialize};

use super::parameters::{AMOUNT_LIMIT_HUNDREDTHS, ReportParameters};
use super::row_map::RowMap;
use crate::gadgets::count_bits;
use crate::integer::{combine_values, encode_integers};
use crate::stage::NodeId;
use crate::{Builder, ProgramError};

/// The largest absolute value of a row. With its offset and a rounding unit, it stays below 2^60.
pub(super) const MAX_MAGNITUDE: u128 = (1 << 59) - 2 * AMOUNT_LIMIT_HUNDREDTHS as u128;

/// The limit of an amount leaves room for groups of at least this many rows.
const MIN_GROUP_CAPACITY: u128 = 5;

/// Returns the exclusive limit of the absolute value of an amount in hundredths: [`AMOUNT_LIMIT_HUNDREDTHS`], or the
/// largest power of ten that `bank_count` banks leave room for. With `has_groups`, the parties also add up rows.
pub fn compute_amount_limit(bank_count: usize, has_groups: bool) -> i64 {
    let summand_count = bank_count.max(1) as u128 * if has_groups { MIN_GROUP_CAPACITY } else { 1 };
    AMOUNT_LIMIT_HUNDREDTHS.min(10i64.pow((MAX_MAGNITUDE / summand_count).max(1).ilog10()))
}

/// Returns an exclusive bound of the absolute total of a group of `group_size` rows over `bank_count` banks.
fn compute_max_total(bank_count: usize, group_size: usize) -> u128 {
    (bank_count.max(1) as u128 * compute_amount_limit(bank_count, group_size > 1) as u128)
        .saturating_mul(group_size.max(1) as u128)
}

/// A report ranks each mapped total minus its limit, and releases only the rows above their limits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportMapping {
    /// The number of banks whose amounts cannot overflow a total.
    pub bank_count: usize,
    /// The subset and the groups.
    pub rows: RowMap,
    /// The limit of each row of the report, in hundredths.
    pub limits_hundredths: Option<Vec<i64>>,
}

impl ReportMapping {
    /// Widens the totals for `bank_count` banks, as far as their range allows. It never narrows them, because
    /// carried inputs can have the higher amount limit of fewer banks.
    pub fn widen_totals(&mut self, bank_count: usize) {
        let group_size = self.rows.get_max_group_size();
        let capacity = MAX_MAGNITUDE.saturating_sub(self.get_max_limit());
        self.bank_count = (self.bank_count..=bank_count)
            .filter(|&count| compute_max_total(count, group_size) <= capacity)
            .max_by_key(|&count| compute_max_total(count, group_size))
            .unwrap_or(self.bank_count);
    }

    /// Checks that no total of `bank_count` banks wraps around in the field, so that each is exact or reported
    /// as an overflow.
    pub(crate) fn validate_bank_count(&self, bank_count: usize) -> Result<(), ProgramError> {
        let group_size = self.rows.get_max_group_size();
        let capacity = (2 * MAX_MAGNITUDE).saturating_sub(self.get_max_limit());
        if compute_max_total(bank_count, group_size) > capacity {
            return Err(ProgramError::InvalidParameters(format!(
                "a total could overflow undetected: a group of {group_size} rows is too large for {bank_count} banks"
            )));
        }
        Ok(())
    }

    /// Checks the mapping against the `parameters` that have it, and that no row can overflow.
    pub(super) fn validate_limits(
        &self,
        parameters: &ReportParameters,
    ) -> Result<(), ProgramError> {
        let refuse = |cause: String| Err(ProgramError::InvalidParameters(cause));
        let row_count = parameters.counterparty_count;
        self.rows.validate_rows(row_count)?;
        if let Some(limits) = &self.limits_hundredths {
            if limits.len() != row_count {
                return refuse(format!("{} limits, expected {row_count}", limits.len()));
            }
            if parameters.rounding_unit_hundredths > 1 {
                return refuse("limits apply to exact totals, so these cannot be rounded".into());
            }
        }
        if self.compute_max_magnitude() > MAX_MAGNITUDE {
            return refuse(format!(
                "a total could overflow: the largest group has {} rows, expected at most {} with {} \
                 banks and these limits",
                self.rows.get_max_group_size(),
                MAX_MAGNITUDE.saturating_sub(self.get_max_limit()) / self.get_max_row_total(),
                self.bank_count
            ));
        }
        Ok(())
    }

    /// Returns an exclusive bound of the absolute value of a total minus its limit.
    pub(super) fn compute_max_magnitude(&self) -> u128 {
        compute_max_total(self.bank_count, self.rows.get_max_group_size())
            .saturating_add(self.get_max_limit())
    }

    /// Returns the number of bits of an offset value. The top one is set if the value is positive.
    pub(super) fn count_total_bits(&self) -> usize {
        count_bits(self.compute_max_magnitude()) + 1
    }

    /// Returns the mapped `totals` minus the limits. It is local.
    pub(super) fn map_totals(&self, builder: &mut Builder, totals: NodeId) -> NodeId {
        let totals = self.rows.map_values(builder, totals);
        let Some(limits) = &self.limits_hundredths else {
            return totals;
        };
        let limits = builder.create_literal(encode_integers(limits.iter().copied()).into());
        combine_values(builder, &[(1, totals), (-1, limits)], 0)
    }

    fn get_max_row_total(&self) -> u128 {
        let group_size = self.rows.get_max_group_size().max(1);
        compute_max_total(self.bank_count, group_size) / group_size as u128
    }

    fn get_max_limit(&self) -> u128 {
        let limits = self.limits_hundredths.iter().flatten();
        limits
            .fold(0, |max, limit| limit.unsigned_abs().max(max))
            .into()
    }
}
