//! The recipient's side: a released view becomes rows.
//!
//! Only the [`OutputFormat`] and what the report discloses determine the rows, so the result of any
//! compiler version decodes.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::bounds::MAX_MAGNITUDE;
use super::layout::OVERFLOW_BIT;
use super::parameters::{ReportParameters, ReportView};
use super::radix;
use crate::gadgets::count_bits;
use crate::integer::decode_integers;
use crate::{OutputFormat, ProgramError};

/// One row of the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReportRow {
    /// Zero-based index into the banks' amounts.
    pub counterparty_index: usize,
    /// The combined exposure, or `None` in [`ReportView::Ranks`].
    pub total_hundredths: Option<i64>,
}

impl ReportParameters {
    /// Returns the rows in rank order, from the reconstructed elements of `view`.
    pub fn decode_output(
        &self,
        format: OutputFormat,
        view: ReportView,
        elements: &[u8],
    ) -> Result<Vec<ReportRow>, ProgramError> {
        self.validate_limits()?;
        let mut rows = match format {
            OutputFormat::Keys {
                index_bit_count: bit_count @ ..32,
                total_offset,
            } => self.decode_keys((bit_count.into(), total_offset), view, elements),
            OutputFormat::Totals => {
                (self.decode_ring_totals(elements)).ok_or(ProgramError::MalformedOutput)
            }
            OutputFormat::Integers => radix::decode_rows(self, view, elements),
            OutputFormat::Keys { .. } | OutputFormat::Arrays(_) => {
                Err(ProgramError::MalformedOutput)
            }
        }?;
        let mut totals = rows.iter().filter_map(|row| row.total_hundredths);
        if !self.has_comparisons()
            && totals.any(|total| u128::from(total.unsigned_abs()) > MAX_MAGNITUDE)
        {
            return Err(ProgramError::Overflow);
        }
        if let Some(limits) = self.get_limits() {
            for row in &mut rows {
                let limit = limits[row.counterparty_index];
                row.total_hundredths = row
                    .total_hundredths
                    .map(|excess| excess.saturating_add(limit));
            }
        }
        Ok(rows)
    }

    fn decode_ring_totals(&self, elements: &[u8]) -> Option<Vec<ReportRow>> {
        let integers = decode_integers(elements)?;
        let totals = integers.strip_prefix(&[0])?;
        let create_row = |(counterparty_index, &total)| ReportRow {
            counterparty_index,
            total_hundredths: Some(total),
        };
        let mut rows = Vec::from_iter(totals.iter().enumerate().map(create_row));
        rows.sort_by_key(|row| Reverse(row.total_hundredths));
        (!self.has_comparisons() && rows.len() == self.counterparty_count).then_some(rows)
    }

    fn decode_keys(
        &self,
        (index_bit_count, total_offset): (usize, u64),
        view: ReportView,
        elements: &[u8],
    ) -> Result<Vec<ReportRow>, ProgramError> {
        let (_, key_bytes) = postcard::take_from_bytes::<u16>(elements)
            .map_err(|_| ProgramError::MalformedOutput)?;
        let key_size_bytes = key_bytes.len() / self.get_result_row_count();
        if key_size_bytes == 0 || key_size_bytes * self.get_result_row_count() != key_bytes.len() {
            return Err(ProgramError::MalformedOutput);
        }
        let mut keys = Vec::from_iter(key_bytes.chunks(key_size_bytes));
        if !self.is_sorted_by_parties() {
            keys.sort_unstable_by(|left, right| right.iter().rev().cmp(left.iter().rev()));
        }
        let total_bit_count = count_bits(total_offset.into()) + 1;
        let utilization =
            (self.create_utilization_keys(total_bit_count)).filter(|_| view == ReportView::Totals);
        let read_key = |bytes: &[u8]| match &utilization {
            Some(utilization) => utilization.narrow_key(bytes, index_bit_count),
            None => (bytes.iter()).try_rfold(0u128, |key, &byte| {
                Some(key.checked_mul(256)? | u128::from(byte))
            }),
        };
        let keys: Option<Vec<u128>> = keys.into_iter().map(read_key).collect();
        let mut keys = keys.ok_or(ProgramError::MalformedOutput)?;
        let overflow_shift = match view {
            ReportView::Totals => index_bit_count + OVERFLOW_BIT,
            ReportView::Ranks => index_bit_count,
        };
        if keys.iter().any(|key| key >> overflow_shift != 0) {
            return Err(ProgramError::Overflow);
        }
        keys.retain(|&key| key != 0 || !self.erases_rows());
        let unit = self.rounding_unit_hundredths;
        let offset = i64::try_from(total_offset).map_err(|_| ProgramError::MalformedOutput)?;
        let mut indices = BTreeSet::new();
        let decode_row = |key: u128| {
            let counterparty_index = !(key as usize) & ((1 << index_bit_count) - 1);
            let offset_total = (key >> index_bit_count).checked_mul(unit.into())?;
            let total = i64::try_from(offset_total).ok()? - offset;
            let is_valid =
                counterparty_index < self.counterparty_count && indices.insert(counterparty_index);
            let total_hundredths = (view == ReportView::Totals).then_some(total);
            is_valid.then_some(ReportRow {
                counterparty_index,
                total_hundredths,
            })
        };
        let rows: Option<_> = keys.into_iter().map(decode_row).collect();
        rows.ok_or(ProgramError::MalformedOutput)
    }
}
