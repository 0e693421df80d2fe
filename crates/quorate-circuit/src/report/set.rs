//! A report set: several reports over one input per bank.
//!
//! The set is small, and has all that a bank's policy reads. The rows and limits of each report are
//! in a blob of their own, its *table*, which a bank loads only to check large groups.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::holders::HolderRule;
use super::mapping::ReportMapping;
use super::parameters::{ReportParameters, TopKAlgorithm};
use crate::ProgramError;

/// The most reports of one set.
pub const MAX_REPORT_COUNT: usize = 64;
const MAX_NAME_BYTES: usize = 64;

/// Named reports that share their inputs and their plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportSet {
    /// Number of amounts in each bank's input.
    pub counterparty_count: usize,
    /// Whether each bank's negative net amounts count as zero.
    pub is_floored: bool,
    /// The reports.
    pub reports: Vec<Arc<SetReport>>,
}

/// One report of a set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetReport {
    /// Unique in the set.
    pub name: String,
    /// The parameters without their mapping. `counterparty_count` is the number of mapped rows.
    pub parameters: ReportParameters,
    /// The set's `counterparty_count`, which is the number of input rows of the table.
    pub input_row_count: usize,
    /// The roster indices of those recipients of the job that get this report.
    pub recipients: Vec<usize>,
    /// The columns and values that select the rows. If empty, no row is dropped.
    pub filter: Vec<(String, String)>,
    /// The column that groups the rows. Without it, no rows are added up.
    pub group_column: Option<String>,
    /// The column of the limits.
    pub limit_column: Option<String>,
    /// The digest of the table, which starts with the encoded [`ReportMapping`].
    pub table_digest: [u8; 32],
    /// The size of the table.
    pub table_size_bytes: u64,
}

impl ReportSet {
    /// Returns parameters that have the input encoding of the set.
    pub fn get_input_parameters(&self) -> ReportParameters {
        let holder_rule = self.get_holder_rule();
        ReportParameters {
            is_floored: self.is_floored,
            holder_rule,
            algorithm: match holder_rule {
                Some(_) => TopKAlgorithm::Shuffle,
                None => TopKAlgorithm::RadixSelect,
            },
            ..ReportParameters::new(self.counterparty_count, 1)
        }
    }

    /// Returns the rule that all reports have, because they share the encoding of the inputs.
    pub fn get_holder_rule(&self) -> Option<HolderRule> {
        self.reports.first()?.parameters.holder_rule
    }

    /// Returns the number of rows that all reports together release at most.
    pub fn count_result_rows(&self) -> usize {
        (self.reports.iter())
            .map(|report| report.parameters.get_result_row_count())
            .sum()
    }

    /// Checks everything that does not need the tables.
    pub fn validate_limits(&self) -> Result<(), ProgramError> {
        let refuse = |cause: String| Err(ProgramError::InvalidParameters(cause));
        self.get_input_parameters().validate_limits()?;
        let count = self.reports.len();
        if !(1..=MAX_REPORT_COUNT).contains(&count) {
            return refuse(format!("{count} reports, expected 1 to {MAX_REPORT_COUNT}"));
        }
        let mut names = BTreeSet::new();
        for report in &self.reports {
            let name = &report.name;
            let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte);
            if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) {
                return refuse(format!(
                    "a report is named {name:?}, expected 1 to {MAX_NAME_BYTES} characters of A-Z, \
                     a-z, 0-9, '-', '_', '.' and ':'"
                ));
            }
            if !names.insert(name) {
                return refuse(format!("two reports are named {name:?}"));
            }
            if report.input_row_count != self.counterparty_count {
                return refuse(format!(
                    "input_row_count of report {name:?} is {}, expected {}",
                    report.input_row_count, self.counterparty_count
                ));
            }
            if report.parameters.has_wide_keys() && report.limit_column.is_none() {
                return refuse(format!(
                    "report {name:?} has rank_by = \"utilization\", which requires above"
                ));
            }
            if report.parameters.holder_rule != self.get_holder_rule() {
                return refuse(format!(
                    "min_holders of report {name:?} differs from that of the first report"
                ));
            }
            report.parameters.validate_limits()?;
        }
        Ok(())
    }
}

impl SetReport {
    /// Returns the parameters with the `mapping` of the table. The banks have approved only what the
    /// report declares, so the mapping may do nothing else.
    pub fn attach_mapping(&self, mapping: ReportMapping) -> Result<ReportParameters, ProgramError> {
        let rows = &mapping.rows;
        let get_targets = || rows.iter_pairs().map(|(_, target)| target);
        let is_declared = rows.get_input_row_count() == self.input_row_count
            && (!self.filter.is_empty() || get_targets().count() == rows.get_input_row_count())
            && (self.group_column.is_some() || get_targets().eq(0..rows.get_output_row_count()))
            && self.limit_column.is_some() == mapping.limits_hundredths.is_some();
        if !is_declared {
            return Err(ProgramError::InvalidParameters(format!(
                "the subset, groups or limits of report {:?} are not those that it declares",
                self.name
            )));
        }
        let parameters = ReportParameters {
            mapping: Some(Arc::new(mapping)),
            ..self.parameters.clone()
        };
        parameters.validate_limits().map(|()| parameters)
    }
}
