//! The stored form of a report's parameters.

use serde::{Deserialize, Serialize};

use super::holders::HolderRule;
use super::parameters::{ReportParameters, TopKAlgorithm};
use super::utilization::BreachOrder;

/// The fields of [`ReportParameters`] up to the number of the algorithm.
pub(super) type EncodedParameters = (usize, usize, u64, bool, bool, VersionedOptions, u32);

/// The first two variants have the encoding of `shuffle_stage_count` in releases up to 0.3.0.
#[derive(Serialize, Deserialize)]
pub(super) enum VersionedOptions {
    None,
    ShuffleStageCount(u8),
    Extended(Option<u8>, ExtendedOptions),
}

/// The fields that releases up to 0.3.0 lack.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ExtendedOptions {
    holder_rule: Option<HolderRule>,
    has_large_groups: bool,
    breach_order: BreachOrder,
}

impl From<EncodedParameters> for ReportParameters {
    fn from(fields: EncodedParameters) -> Self {
        let (row_count, top_count, unit, is_floored, has_ranks_view, options, number) = fields;
        let (shuffle_stage_count, options) = match options {
            VersionedOptions::None => Default::default(),
            VersionedOptions::ShuffleStageCount(count) => (Some(count), Default::default()),
            VersionedOptions::Extended(count, options) => (count, options),
        };
        let algorithm = TopKAlgorithm::ALL
            .into_iter()
            .find(|&algorithm| algorithm as u32 == number);
        let default = Self::new(row_count, top_count);
        Self {
            rounding_unit_hundredths: unit,
            is_floored,
            has_ranks_view,
            holder_rule: options.holder_rule,
            has_large_groups: options.has_large_groups,
            breach_order: options.breach_order,
            shuffle_stage_count,
            algorithm: algorithm.unwrap_or(default.algorithm),
            unavailable_algorithm_number: algorithm.is_none().then_some(number),
            ..default
        }
    }
}

impl From<ReportParameters> for EncodedParameters {
    fn from(report: ReportParameters) -> Self {
        let options = ExtendedOptions {
            holder_rule: report.holder_rule,
            has_large_groups: report.has_large_groups,
            breach_order: report.breach_order,
        };
        let options = match report.shuffle_stage_count {
            count if options != ExtendedOptions::default() => {
                VersionedOptions::Extended(count, options)
            }
            Some(count) => VersionedOptions::ShuffleStageCount(count),
            None => VersionedOptions::None,
        };
        (
            report.counterparty_count,
            report.top_count,
            report.rounding_unit_hundredths,
            report.is_floored,
            report.has_ranks_view,
            options,
            report.get_stored_algorithm_number(),
        )
    }
}

impl ReportParameters {
    /// Returns the number of the algorithm that the specification names, which this compiler may lack.
    pub fn get_stored_algorithm_number(&self) -> u32 {
        self.unavailable_algorithm_number
            .unwrap_or(self.algorithm as u32)
    }
}
