//! Connects the concentration report's files to jobs, inputs and results.

use std::collections::BTreeSet;
use std::sync::Arc;

use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_api::specification::SpecificationError;
use quorate_circuit::report::{
    HolderRule, MAX_COUNTERPARTY_COUNT, ReportParameters, ReportView, RowMap, compute_amount_limit,
};
use quorate_circuit::{Program, ProgramError};
use quorate_files::{
    CounterpartyList, Exposures, Groups, ListFile, Report, ReportRow, ReportScope, StaleInput,
};

use crate::client::Client;
use crate::definition::creation::JobParameters;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::input::submission::InputValues;
use crate::output::result::JobResult;
use crate::output::series_results::FailedJob;
use crate::state::job::Job;
use crate::state::status::format_time;

const DEFAULT_TOP_COUNT: usize = 200;

/// What a report discloses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReportOptions {
    /// The number of rows.
    pub top_count: usize,
    /// Releases every total instead of the largest `top_count`.
    pub has_all_totals: bool,
    /// Totals are rounded to a multiple of this unit; 1 keeps them exact.
    pub rounding_unit_hundredths: u64,
    /// Whether each bank's negative net amounts count as zero.
    pub is_floored: bool,
}

impl Default for ReportOptions {
    fn default() -> Self {
        Self {
            top_count: DEFAULT_TOP_COUNT,
            has_all_totals: false,
            rounding_unit_hundredths: 1,
            is_floored: false,
        }
    }
}

impl JobParameters {
    /// Returns a concentration report with one row per group of `list`, or the set of its reports.
    pub fn new_report(
        id: JobId,
        list: impl Into<ListFile>,
        options: &ReportOptions,
    ) -> Result<Self, ClientError> {
        let ListFile {
            list,
            reports,
            options: list_options,
            columns,
            ..
        } = list.into();
        let top_count = if options.has_all_totals {
            MAX_COUNTERPARTY_COUNT
        } else {
            options.top_count
        };
        let row_count = find_groups(&list)
            .filter(|_| reports.is_empty())
            .map_or(list.len(), |groups| groups.ids.len());
        let parameters = ReportParameters {
            rounding_unit_hundredths: options.rounding_unit_hundredths,
            is_floored: options.is_floored,
            ..ReportParameters::new(row_count, top_count)
        };
        parameters
            .validate_limits()
            .map_err(|error| SpecificationError::Program(error.to_string()))?;
        Ok(Self {
            counterparties: Some(Arc::new(list)),
            reports: reports.into(),
            list_options,
            list_columns: Arc::new(columns),
            ..Self::new(id, Program::Report(parameters))
        })
    }
}

impl Job {
    /// Returns the values that a bank submits to a report: its net amount per group, in hundredths.
    ///
    /// Refuses exposures that state another currency or as-of time, and an all-zero input to a series
    /// or to a restatement of one of its occurrences.
    pub fn compute_values(&self, exposures: &Exposures) -> Result<Vec<i64>, ClientError> {
        self.check_qualifiers(exposures)?;
        let (list, groups) = self.get_input_rows()?;
        self.finish_values(exposures, exposures.compute_net_amounts(list)?, groups)
    }

    /// Returns the exclusive limit of the absolute value of a net amount in a report, in hundredths.
    pub fn get_amount_limit(&self) -> i64 {
        find_amount_limit(&self.program, self.bank_count)
    }

    fn check_qualifiers(&self, exposures: &Exposures) -> Result<(), ClientError> {
        let specification = self.instance.get_specification();
        let as_of = self.get_input_as_of_time();
        Ok(exposures.check_qualifiers(specification.currency.as_deref(), as_of)?)
    }

    fn finish_values(
        &self,
        exposures: &Exposures,
        mut amounts: Vec<i64>,
        groups: Option<Groups>,
    ) -> Result<Vec<i64>, ClientError> {
        let specification = self.instance.get_specification();
        exposures.check_amount_limit(self.get_amount_limit())?;
        if specification.series.is_some() || specification.get_restatement().is_some() {
            exposures.check_series_values(&amounts)?;
        }
        // The encoding floors each value, which for a group would be after its members are netted.
        if groups.is_none() || !self.is_floored_report() {
            return self.sum_groups(amounts, groups);
        }
        amounts
            .iter_mut()
            .for_each(|amount| *amount = (*amount).max(0));
        self.sum_groups(amounts, groups)
    }

    /// Refuses `values` for a report that are not all within [`Self::get_amount_limit`].
    pub(crate) fn check_amounts(&self, values: &[i64]) -> Result<(), ProgramError> {
        let limit = self.get_amount_limit().unsigned_abs();
        let index = values
            .iter()
            .position(|value| value.unsigned_abs() >= limit);
        match index.filter(|_| self.get_custom_program().is_none()) {
            Some(index) => Err(ProgramError::InvalidInput(format!(
                "the amount at index {index} is not below {limit} hundredths in absolute value"
            ))),
            None => Ok(()),
        }
    }

    /// Returns whether this is a single report with `--floor`.
    pub(crate) fn is_floored_report(&self) -> bool {
        matches!(&*self.program, Program::Report(report) if report.is_floored)
    }

    fn sum_groups(
        &self,
        amounts: Vec<i64>,
        groups: Option<Groups>,
    ) -> Result<Vec<i64>, ClientError> {
        let Some(groups) = groups else {
            return Ok(amounts);
        };
        let mut totals = vec![0i128; groups.ids.len()];
        for (&index, amount) in groups.indices.iter().zip(amounts) {
            totals[index] += i128::from(amount);
        }
        let limit = self.get_amount_limit();
        let exponent = limit.ilog10() - 2;
        let check_range = |(total, id): (i128, &String)| {
            let is_in_range = total.abs() < limit.into();
            let cause = || {
                format!(
                    "the net amount of group {id:?} is not below 10^{exponent} in absolute value"
                )
            };
            is_in_range
                .then_some(total as i64)
                .ok_or_else(|| ClientError::InvalidInput(cause()))
        };
        totals
            .into_iter()
            .zip(&groups.ids)
            .map(check_range)
            .collect()
    }

    /// Refuses a job that runs a user's program.
    pub fn require_report(&self) -> Result<(), ClientError> {
        self.require_counterparties()?;
        self.get_custom_program()
            .map_or(Ok(()), |_| Err(ClientError::NotReport(self.get_id())))
    }

    /// Returns the list, and its groups if a bank adds them up before it submits.
    fn get_input_rows(&self) -> Result<(&CounterpartyList, Option<Groups>), ClientError> {
        self.require_report()?;
        if let (Program::ReportSet(set), Some(list)) = (&*self.program, &self.counterparties)
            && list.len() == set.counterparty_count
        {
            return Ok((list, None));
        }
        if let (Program::Report(parameters), Some(list)) = (&*self.program, &self.counterparties) {
            let groups = find_groups(list);
            if groups
                .as_ref()
                .map_or(list.len(), |groups| groups.ids.len())
                == parameters.counterparty_count
            {
                return Ok((list, groups));
            }
        }
        Err(ClientError::InvalidCounterparties(self.get_id()))
    }
}

/// Returns [`Job::get_amount_limit`] of a job with `program`.
pub(crate) fn find_amount_limit(program: &Program, bank_count: usize) -> i64 {
    match program.get_holder_rule() {
        Some(rule) => rule.get_amount_limit(),
        None => compute_amount_limit(bank_count, has_groups(program)),
    }
}

/// Returns whether the parties add up rows for a report of `program`.
pub(crate) fn has_groups(program: &Program) -> bool {
    matches!(program, Program::ReportSet(set)
        if set.reports.iter().any(|report| report.group_column.is_some()))
}

/// Returns the rule for `min_count` of `bank_count` banks. That of a series leaves room for a quarter more banks.
pub(crate) fn build_holder_rule(
    min_count: usize,
    bank_count: usize,
    is_series: bool,
) -> Result<Option<HolderRule>, ClientError> {
    if min_count > bank_count {
        let cause =
            format!("it is {min_count}, expected at most the number of banks, {bank_count}");
        return Err(ClientError::InvalidOption("min_holders", cause));
    }
    let spare_count = usize::from(is_series) * bank_count.div_ceil(4);
    Ok((min_count > 0).then(|| HolderRule::new(min_count, bank_count + spare_count)))
}

pub(crate) fn compute_report_values<E: Environment>(
    client: &Client<E>,
    job: &Job,
    exposures: &Exposures,
) -> Result<InputValues, ClientError> {
    job.check_qualifiers(exposures)?;
    let (list, groups) = job.get_input_rows()?;
    let (amounts, skipped_ids) = exposures.compute_listed_amounts(list)?;
    (client
        .policy
        .check_skipped_ids(skipped_ids.len(), exposures.get_id_count()))
    .map_err(|violation| ClientError::Policy(job.get_id(), violation))?;
    Ok(InputValues {
        values: job.finish_values(exposures, amounts, groups)?,
        skipped_ids,
        source: exposures.get_source().cloned(),
    })
}

/// Returns the rows of a report that have one of its `input_rows` that `is_mismatched`.
fn find_missing_rows(input_rows: &RowMap, is_mismatched: &[bool]) -> BTreeSet<usize> {
    (input_rows.iter_pairs())
        .filter_map(|(source, target)| is_mismatched[source].then_some(target))
        .collect()
}

impl JobResult {
    /// Returns the rows that this concentration report ranks.
    pub(crate) fn build_scope(&self) -> Result<ReportScope<'_>, ClientError> {
        let (list, groups) = self.job.get_input_rows()?;
        let parameters = match (&self.set_report, &*self.job.program) {
            (Some(report), _)
                if report.parameters.get_input_row_count() == list.len()
                    && report.parameters.counterparty_count <= list.len() =>
            {
                &report.parameters
            }
            (None, Program::Report(parameters)) => parameters,
            _ => return Err(ClientError::InvalidCounterparties(self.job.get_id())),
        };
        let (rows, group_labels) = match groups {
            Some(Groups { ids, indices }) => (
                RowMap::new(indices.into_iter().map(Some), ids.len()),
                list.label_groups(ids),
            ),
            None => (
                map_input_rows(parameters),
                (self.set_report.as_ref()).map_or(Vec::new(), |report| report.group_labels.clone()),
            ),
        };
        Ok(ReportScope {
            list,
            rows,
            group_labels,
            parameters,
        })
    }

    /// Decodes the result of a concentration report. If a total has overflowed, the error is
    /// [`ClientError::JobFailed`]. No earlier step detects that, so no request to the parties depends on it.
    pub fn to_report(&self) -> Result<Report, ClientError> {
        let ReportScope {
            list,
            group_labels: labels,
            parameters,
            ..
        } = self.build_scope()?;
        let input_rows = map_input_rows(parameters);
        let mut sources = Vec::from_iter(0..parameters.counterparty_count);
        for (source, target) in input_rows.iter_pairs() {
            sources[target] = source;
        }
        let mut mismatched_banks = vec![Vec::new(); parameters.counterparty_count];
        for (bank, is_mismatched) in &self.list_changes {
            for row in find_missing_rows(&input_rows, is_mismatched) {
                mismatched_banks[row].push(bank.clone());
            }
        }
        let has_totals = self.view == ReportView::Totals.get_index();
        let view = if has_totals {
            ReportView::Totals
        } else {
            ReportView::Ranks
        };

        let rows = parameters
            .decode_output(self.format, view, &self.output)
            .map_err(|error| match error {
                ProgramError::Overflow => self.build_overflow_error(),
                error => error.into(),
            })?
            .into_iter()
            .zip(1..)
            .map(|(row, rank)| {
                let (counterparty_id, name) = match labels.get(row.counterparty_index) {
                    Some(label) => label.clone(),
                    None => {
                        let counterparty = list.get_counterparty(sources[row.counterparty_index]);
                        (counterparty.id.to_owned(), counterparty.name.to_owned())
                    }
                };
                ReportRow {
                    rank,
                    counterparty_id,
                    name,
                    total_exposure: row.total_hundredths.map(i128::from),
                    missing_banks: std::mem::take(&mut mismatched_banks[row.counterparty_index]),
                    limit: parameters
                        .get_limits()
                        .map(|limits| limits[row.counterparty_index].into()),
                }
            });
        Ok(Report {
            job_id: self.job.get_id().to_string(),
            report: self.set_report.as_ref().map(|report| report.name.clone()),
            currency: self.job.instance.get_specification().currency.clone(),
            as_of: self.job.instance.get_as_of_time().map(format_time),
            min_holders: parameters.holder_rule.map(|rule| rule.min_count),
            rows: rows.collect(),
            included_banks: self.included_banks.clone(),
            absent_banks: self.absent_banks.clone(),
            stale_banks: self.stale_banks.clone(),
            stale_inputs: self.list_stale_inputs(),
            skipping_banks: self.skipping_banks.clone(),
            possibly_skipping_banks: self.possibly_skipping_banks.clone(),
            group_floor_banks: self.group_floor_banks.clone(),
        })
    }

    /// Returns [`Self::stale_inputs`], and for a report each with the number of rows that it lacks.
    pub fn list_stale_inputs(&self) -> Vec<StaleInput> {
        let mut inputs = self.stale_inputs.clone();
        if !self.list_changes.is_empty()
            && let Ok(scope) = self.build_scope()
        {
            let input_rows = map_input_rows(scope.parameters);
            for input in &mut inputs {
                let change = (self.list_changes.iter()).find(|(bank, _)| *bank == input.bank);
                input.missing_row_count = change
                    .map(|(_, is_mismatched)| find_missing_rows(&input_rows, is_mismatched).len())
                    .filter(|&count| count > 0);
            }
        }
        inputs
    }

    fn build_overflow_error(&self) -> ClientError {
        let failure = JobFailure::Execution(ProgramError::Overflow.to_string());
        ClientError::JobFailed(self.job.get_id(), failure)
    }

    /// Returns the failure of a report in which a total has overflowed.
    pub fn find_overflow(&self) -> Option<FailedJob> {
        let parameters = match (&self.set_report, &*self.job.program) {
            (Some(report), _) => &report.parameters,
            (None, Program::Report(parameters)) => parameters,
            _ => return None,
        };
        let rows =
            parameters.decode_output(self.format, ReportView::from_index(self.view), &self.output);
        (rows == Err(ProgramError::Overflow)).then(|| FailedJob {
            job_id: self.job.get_id(),
            report: self.get_report_name().map(str::to_owned),
            failure: JobFailure::Execution(ProgramError::Overflow.to_string()).to_string(),
        })
    }
}

/// Returns the view that a recipient is entitled to, and adds it to the program.
pub(crate) fn assign_view(parameters: &mut ReportParameters, is_bank: bool) -> usize {
    parameters.has_ranks_view |= is_bank;
    choose_view(is_bank)
}

pub(crate) fn choose_view(is_bank: bool) -> usize {
    if is_bank {
        ReportView::Ranks
    } else {
        ReportView::Totals
    }
    .get_index()
}

fn find_groups(list: &CounterpartyList) -> Option<Groups> {
    list.has_groups().then(|| list.get_groups())
}

/// Returns the report's row for each row of an input.
fn map_input_rows(parameters: &ReportParameters) -> RowMap {
    let row_count = parameters.counterparty_count;
    match &parameters.mapping {
        Some(mapping) => mapping.rows.clone(),
        None => RowMap::new((0..row_count).map(Some), row_count),
    }
}
