//! How the rows of a report in a set follow from the rows of the inputs.

use serde::{Deserialize, Serialize};

use super::bounds::MAX_MAGNITUDE;
use super::parameters::{AMOUNT_LIMIT_HUNDREDTHS, ReportParameters};
use super::row_map::RowMap;
use crate::gadgets::count_bits;
use crate::integer::{combine_values, encode_integers};
use crate::stage::NodeId;
use crate::{Builder, ProgramError};

/// The exclusive bound of the absolute value of a row's limit, which applies to the total of up to 100 banks.
pub const MAX_LIMIT_HUNDREDTHS: i64 = 100 * AMOUNT_LIMIT_HUNDREDTHS;

/// A report ranks each mapped total minus its limit, and releases only the rows above their limits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportMapping {
    /// The number of banks that the totals have room for.
    pub bank_count: usize,
    /// The subset and the groups.
    pub rows: RowMap,
    /// The limit of each row of the report, in hundredths.
    pub limits_hundredths: Option<Vec<i64>>,
}

impl ReportMapping {
    /// Widens the totals for `bank_count` banks, as far as their range allows.
    pub fn widen_totals(&mut self, bank_count: usize) {
        self.bank_count = self.bank_count.max(bank_count);
    }

    /// Checks the mapping against the `parameters` that have it, and that its limits are below [`MAX_LIMIT_HUNDREDTHS`].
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
        // A higher one would let the creator choose the group limit, at which a bank's client refuses its input.
        if self.get_max_limit() >= MAX_LIMIT_HUNDREDTHS as u128 {
            return refuse(format!(
                "the largest limit is {} hundredths, expected less than {MAX_LIMIT_HUNDREDTHS}",
                self.get_max_limit()
            ));
        }
        Ok(())
    }

    /// Returns an exclusive bound of the absolute value of a total minus its limit, beyond which it overflows.
    /// It assumes the highest amount limit, which a carried input can have whatever the number of banks is.
    pub(super) fn compute_max_magnitude(&self) -> u128 {
        (self.bank_count.max(1) as u128 * AMOUNT_LIMIT_HUNDREDTHS as u128)
            .saturating_mul(self.rows.get_max_group_size().max(1) as u128)
            .saturating_add(self.get_max_limit())
            .min(MAX_MAGNITUDE)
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

    /// Returns the largest absolute value of a limit.
    pub(super) fn get_max_limit(&self) -> u128 {
        let limits = self.limits_hundredths.iter().flatten();
        limits
            .fold(0, |max, limit| limit.unsigned_abs().max(max))
            .into()
    }
}
