//! The public parameters of a report and their limits.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::clos::ClosNetwork;
use super::encoding::EncodedParameters;
use super::filter_first::chunked::ChunkShape;
use super::filter_first::{MAX_SHUFFLED_ROW_COUNT, Shape};
use super::holders::HolderRule;
use super::mapping::ReportMapping;
use super::utilization::{BreachOrder, MAX_UTILIZATION_ROW_COUNT, UtilizationKeys};
use crate::ProgramError;
use crate::integer::MAX_RANKED_COUNT;

/// The largest number of rows in a report's input.
pub const MAX_COUNTERPARTY_COUNT: usize = 5_000_000;

/// The exclusive limit of the absolute value of a bank's net amount per counterparty.
pub const AMOUNT_LIMIT_HUNDREDTHS: i64 = 1_000_000_000_000_000;

/// The limit of one dealer's permutation matrices, which only `shuffle_stage_count` can exceed.
const MAX_MATRIX_BIT_COUNT: u64 = 1 << 30;

/// What a report computes and discloses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedParameters", into = "EncodedParameters")]
pub struct ReportParameters {
    /// Number of rows that are ranked. Without a `mapping`, each bank's input has one amount per row.
    pub counterparty_count: usize,
    /// Number of rows to release. From `counterparty_count` up, all totals are released.
    pub top_count: usize,
    /// Totals are rounded to the nearest multiple of this unit, halves upward, before they are
    /// released. Ranks follow the exact totals. With 1, the totals are exact.
    pub rounding_unit_hundredths: u64,
    /// Whether each bank's negative net amounts count as zero. The bank's client floors them.
    pub is_floored: bool,
    /// Whether the result has the view [`ReportView::Ranks`].
    pub has_ranks_view: bool,
    /// Releases only the rows that enough banks hold. It changes the encoding of the inputs.
    pub holder_rule: Option<HolderRule>,
    /// The order of the rows, if the `mapping` has limits.
    pub breach_order: BreachOrder,
    /// Stages of each Clos network: 1, 3, 5 or 7. More stages make bundles smaller, and cost rounds
    /// and opened bytes. `None` uses a cost model, so set it only to measure (`journal/top-k.md`).
    pub shuffle_stage_count: Option<u8>,
    /// How the largest totals are found. The result is the same.
    pub algorithm: TopKAlgorithm,
    /// The number in a stored specification whose algorithm this compiler lacks or replaces. `algorithm` runs instead.
    pub unavailable_algorithm_number: Option<u32>,
    /// The banks of one plan whose stored inputs [`crate::migration`] converts first. The parties set it.
    pub converted_banks: Vec<usize>,
    /// The number of batches in which a plan's inputs are added up first, if `holder_rule` cannot count them at once.
    /// The parties set it.
    pub holder_batch_count: Option<usize>,
    /// Whether a report in a set declares [`ReportMapping::has_large_groups`], so that banks check its groups.
    pub has_large_groups: bool,
    /// The rows of a report in a set, which [`super::SetReport::attach_mapping`] adds.
    pub mapping: Option<Arc<ReportMapping>>,
}

/// How a report finds the largest totals. `journal/top-k.md` compares the algorithms.
///
/// Specifications store the numbers. A variant can be deleted, but its number is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TopKAlgorithm {
    /// Bits: a shuffle by t+1 permutations, then revealed comparisons. It remains for reports whose
    /// `top_count` is too large to filter first.
    Shuffle = 0,
    /// Integers: an oblivious radix select, whose cost does not depend on the threshold. With
    /// rounded totals or a ranks view, it releases at most 1,024 rows.
    RadixSelect = 1,
    /// Bits: a filter by a secret pivot, then revealed comparisons of the rows above it, which are shuffled.
    FilterFirst = 2,
    /// Bits: such a filter for each chunk of a long list, then [`Self::FilterFirst`] among their survivors.
    ChunkedFilter = 3,
}

impl TopKAlgorithm {
    /// The algorithms of this compiler.
    pub const ALL: [Self; 4] = [
        Self::Shuffle,
        Self::RadixSelect,
        Self::FilterFirst,
        Self::ChunkedFilter,
    ];
}

/// What one recipient gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReportView {
    /// The counterparties in rank order, with their totals.
    Totals,
    /// The counterparties in rank order, for a recipient that is a bank.
    Ranks,
}

impl ReportView {
    /// The inverse of [`Self::get_index`].
    pub fn from_index(index: usize) -> Self {
        match index == Self::Totals.get_index() {
            true => Self::Totals,
            false => Self::Ranks,
        }
    }

    /// Returns the index into [`crate::stage::Release::views`].
    pub fn get_index(self) -> usize {
        self as usize
    }
}

impl ReportParameters {
    /// Returns the parameters of an exact report with one view.
    pub fn new(counterparty_count: usize, top_count: usize) -> Self {
        Self {
            counterparty_count,
            top_count,
            rounding_unit_hundredths: 1,
            is_floored: false,
            has_ranks_view: false,
            holder_rule: None,
            breach_order: BreachOrder::Excess,
            shuffle_stage_count: None,
            algorithm: TopKAlgorithm::Shuffle,
            unavailable_algorithm_number: None,
            converted_banks: Vec::new(),
            holder_batch_count: None,
            has_large_groups: false,
            mapping: None,
        }
    }

    /// Returns the number of rows in the result.
    pub fn get_result_row_count(&self) -> usize {
        self.top_count.min(self.counterparty_count)
    }

    /// Returns whether the result has a row for every counterparty.
    pub fn has_all_rows(&self) -> bool {
        self.top_count >= self.counterparty_count
    }

    /// Returns the number of amounts in each bank's input.
    pub fn get_input_row_count(&self) -> usize {
        (self.mapping.as_ref()).map_or(self.counterparty_count, |mapping| {
            mapping.rows.get_input_row_count()
        })
    }

    /// Returns the limit of each row in hundredths, if only the rows above theirs are released.
    pub fn get_limits(&self) -> Option<&[i64]> {
        self.mapping.as_ref()?.limits_hundredths.as_deref()
    }

    /// Returns the fewest holders of a released row, which is 0 without a rule.
    pub fn get_min_holder_count(&self) -> usize {
        self.holder_rule.map_or(0, |rule| rule.min_count)
    }

    /// Returns whether the keys have the quotients of `utilization`, which are wider than a field element.
    pub(crate) fn has_wide_keys(&self) -> bool {
        self.breach_order == BreachOrder::Utilization
    }

    /// Returns the keys for offset totals of `total_bit_count` bits, if the report is ranked by utilization.
    pub(super) fn create_utilization_keys(
        &self,
        total_bit_count: usize,
    ) -> Option<UtilizationKeys> {
        let limits = self.get_limits().filter(|_| self.has_wide_keys())?;
        Some(UtilizationKeys::new(limits, total_bit_count))
    }

    /// Returns whether the parties erase the selected rows that fail a condition, so that the result can have fewer.
    pub(super) fn erases_rows(&self) -> bool {
        self.get_limits().is_some() || self.holder_rule.is_some()
    }

    /// Returns whether a stage after the selection changes the released rows.
    pub(super) fn has_output_stage(&self) -> bool {
        self.rounding_unit_hundredths > 1 || self.erases_rows()
    }

    /// Returns whether some view lacks the exact totals, so that the parties must order the rows.
    pub(super) fn is_sorted_by_parties(&self) -> bool {
        self.has_ranks_view
            || self.rounding_unit_hundredths > 1
            || self.has_all_rows() && self.erases_rows()
    }

    /// Returns whether the parties compare totals, which they do unless all exact totals are released.
    pub fn has_comparisons(&self) -> bool {
        !self.has_all_rows() || self.is_sorted_by_parties()
    }

    /// Returns whether the parties filter first, with or without chunks. All exact totals need no top-k.
    pub(crate) fn is_filtered_first(&self) -> bool {
        use TopKAlgorithm::{ChunkedFilter, FilterFirst};
        matches!(self.algorithm, FilterFirst | ChunkedFilter) && self.has_comparisons()
    }

    /// Returns whether the parties run [`TopKAlgorithm::ChunkedFilter`].
    pub(crate) fn is_chunked(&self) -> bool {
        self.algorithm == TopKAlgorithm::ChunkedFilter && self.has_comparisons()
    }

    /// Returns `None` if the report has no chunks, or `top_count` is too large for them.
    pub(crate) fn find_chunk_shape(&self, is_dealt: bool) -> Option<ChunkShape> {
        let (row_count, is_sorted) = (self.counterparty_count, self.is_sorted_by_parties());
        (self.is_chunked())
            .then(|| ChunkShape::new(row_count, self.top_count, is_sorted, is_dealt))?
    }

    pub(super) fn get_filter_first_shape(&self) -> Result<Shape, ProgramError> {
        Shape::new(
            self.counterparty_count,
            self.get_result_row_count(),
            self.is_sorted_by_parties(),
        )
        .ok_or_else(|| {
            ProgramError::InvalidParameters(format!(
                "FilterFirst for top_count {} of {} counterparties would shuffle more than \
                 {MAX_SHUFFLED_ROW_COUNT} rows",
                self.top_count, self.counterparty_count
            ))
        })
    }

    /// Checks the parameters against the limits.
    pub fn validate_limits(&self) -> Result<(), ProgramError> {
        let refuse = |cause: String| Err(ProgramError::InvalidParameters(cause));
        let row_count = self.counterparty_count;
        if !(1..=MAX_COUNTERPARTY_COUNT).contains(&row_count) {
            return refuse(format!(
                "counterparty_count is {row_count}, expected 1 to {MAX_COUNTERPARTY_COUNT}"
            ));
        }
        if self.top_count == 0 {
            return refuse("top_count is 0, expected at least 1".into());
        }
        let unit = self.rounding_unit_hundredths;
        if !(1..=AMOUNT_LIMIT_HUNDREDTHS.unsigned_abs()).contains(&unit) {
            return refuse(format!(
                "rounding_unit_hundredths is {unit}, expected 1 to {AMOUNT_LIMIT_HUNDREDTHS}"
            ));
        }
        if let Some(mapping) = &self.mapping {
            mapping.validate_limits(self)?;
        }
        if let Some(rule) = self.holder_rule {
            let limits = self.get_limits().into_iter().flatten();
            rule.validate_limits(limits.map(|limit| limit.unsigned_abs()).max().unwrap_or(0))?;
            if (self.mapping.as_ref()).is_some_and(|mapping| mapping.rows.get_max_group_size() > 1)
            {
                return refuse("group_by cannot be combined with min_holders, which would count a bank once per row of a group; \
                     use a single report whose list has group_id".into());
            }
            if self.algorithm == TopKAlgorithm::RadixSelect {
                return refuse("a radix select cannot apply min_holders".into());
            }
        }
        if self.has_wide_keys() {
            if row_count > MAX_UTILIZATION_ROW_COUNT {
                return refuse(format!(
                    "{row_count} rows, expected at most {MAX_UTILIZATION_ROW_COUNT} with rank_by = \"utilization\""
                ));
            }
            if self
                .get_limits()
                .is_some_and(|limits| limits.iter().any(|&limit| limit < 0))
            {
                return refuse("a negative limit has no utilization".into());
            }
            if let algorithm @ (TopKAlgorithm::RadixSelect | TopKAlgorithm::ChunkedFilter) =
                self.algorithm
            {
                return refuse(format!("{algorithm:?} cannot rank by utilization"));
            }
        }
        let result_row_count = self.get_result_row_count();
        if self.algorithm == TopKAlgorithm::RadixSelect
            && self.is_sorted_by_parties()
            && result_row_count > MAX_RANKED_COUNT
        {
            return refuse(format!(
                "the result has {result_row_count} rows, expected at most {MAX_RANKED_COUNT} for \
                 a radix select with rounded totals or a ranks view"
            ));
        }
        if self.is_chunked() {
            // With PRSS, `adapt_algorithm` replaces chunks that have no shape.
            if self.find_chunk_shape(true).is_none() {
                return refuse(format!(
                    "top_count {} is too large for ChunkedFilter with {row_count} counterparties",
                    self.top_count
                ));
            }
        } else if self.is_filtered_first() {
            self.get_filter_first_shape()?;
        }
        let Some(stage_count) = self.shuffle_stage_count else {
            return Ok(());
        };
        if !ClosNetwork::STAGE_COUNTS.contains(&stage_count) {
            return refuse(format!(
                "shuffle_stage_count is {stage_count}, expected 1, 3, 5 or 7"
            ));
        }
        let bit_count = ClosNetwork::new(row_count, stage_count).get_matrix_bit_count();
        if bit_count > MAX_MATRIX_BIT_COUNT {
            return refuse(format!(
                "shuffle_stage_count {stage_count} needs {bit_count} input bits for {row_count} \
                 counterparties, expected at most {MAX_MATRIX_BIT_COUNT}"
            ));
        }
        Ok(())
    }
}
