//! The options of a new job as users write them, for the command line, the HTTP API and Python.

use std::time::{Duration, SystemTime};

use quorate_api::job_id::JobId;
use quorate_circuit::Program;
use quorate_circuit::custom::CustomProgram;
use quorate_files::{
    FileError, InputOptions, ListFile, ListFileOptions, ReportDefinition, TableSource, parse_amount,
};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Deserializer};

use crate::definition::amendment::ListSource;
use crate::definition::creation::JobParameters;
use crate::error::ClientError;
use crate::programs::report::ReportOptions;

/// The options of a new job. The names are those of `quorate job create`.
#[derive(Clone, Debug, Default, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct JobOptions {
    /// The time after which the job runs without further inputs: `10m`, or the period if shorter.
    #[serde(with = "humantime_serde")]
    #[param(value_type = Option<String>)]
    pub deadline: Option<Duration>,
    /// The job stays open until its deadline, so that the last bank can still replace its input.
    pub wait_for_deadline: bool,
    /// Makes a series whose occurrences open at this interval, such as `1h`.
    #[serde(with = "humantime_serde")]
    #[param(value_type = Option<String>)]
    pub every: Option<Duration>,
    /// A UTC time at which a period of the series starts. No occurrence opens before it. By default,
    /// periods start at the multiples of `every`, and the first occurrence opens at once.
    pub start_at: Option<String>,
    /// How long a series carries a late bank's input forward: a day, or 3 periods if longer.
    #[serde(with = "humantime_serde")]
    #[param(value_type = Option<String>)]
    pub max_input_age: Option<Duration>,
    /// The job fails with fewer inputs: all banks for a series, else the policy's `min_bank_count`.
    pub min_banks: Option<usize>,
    /// The members that get the result, separated by commas. The default is the creator.
    #[serde(deserialize_with = "split_names")]
    #[param(value_type = Option<String>)]
    pub recipients: Vec<String>,
    /// The ISO 4217 code of all amounts.
    pub currency: Option<String>,
    /// The UTC time that the amounts refer to, such as `2027-01-06T17:00:00Z`.
    pub as_of: Option<String>,
    /// The number of rows of a report. The default is 200.
    pub top: Option<usize>,
    /// A report releases the totals of all counterparties.
    pub all_totals: bool,
    /// A report rounds its totals to a multiple of this amount, such as `1000`.
    pub round_to: Option<String>,
    /// A report counts each bank's negative net amounts as zero.
    pub floor: bool,
    /// A report releases only rows in which at least this many included banks have a nonzero net amount.
    pub min_holders: Option<usize>,
    /// Whether each party stores only a piece of a report's inputs. By default it does above 13 parties, and from 32 banks on.
    pub coded_inputs: Option<bool>,
    /// Makes a report set. It is the TOML text of the `[[report]]` tables, which name columns of the list.
    pub reports: Option<String>,
    /// The sheet of a workbook that has the counterparty list.
    pub sheet: Option<String>,
    /// The list file's own headings, as in `counterparty_id=LEI,name=Legal Name`.
    pub column: Option<String>,
}

impl JobOptions {
    /// Parses the content of a list file, and consumes the options `reports`, `sheet` and `column`.
    pub fn parse_list(&mut self, file_name: &str, bytes: &[u8]) -> Result<ListFile, FileError> {
        self.parse_list_source(file_name, TableSource::Bytes(bytes))
    }

    /// Like [`Self::parse_list`], for any table.
    pub fn parse_list_source(
        &mut self,
        file_name: &str,
        source: TableSource<'_>,
    ) -> Result<ListFile, FileError> {
        let definitions = (self.reports.take())
            .map(|text| ReportDefinition::parse_file("reports", text.as_bytes()))
            .transpose()?;
        let options = InputOptions {
            sheet: self.sheet.take(),
            column: self.column.take(),
            ..InputOptions::default()
        };
        ListFile::parse_table(file_name, source, &options, definitions.unwrap_or_default())
    }

    /// Returns the concentration report or the report set `id` over `list`.
    pub fn build_report(
        self,
        id: JobId,
        list: impl Into<ListFile>,
    ) -> Result<JobParameters, ClientError> {
        if self.reports.is_some() {
            return Err(build_error("reports", "it needs the list as a file"));
        }
        if self.all_totals && self.top.is_some() {
            return Err(build_error("top", "it cannot be combined with all_totals"));
        }
        let defaults = ReportOptions::default();
        let rounding_unit = self
            .round_to
            .as_deref()
            .map(parse_rounding_unit)
            .transpose()?;
        let options = ReportOptions {
            top_count: self.top.unwrap_or(defaults.top_count),
            has_all_totals: self.all_totals,
            rounding_unit_hundredths: rounding_unit.unwrap_or(defaults.rounding_unit_hundredths),
            is_floored: self.floor,
        };
        let list: ListFile = list.into();
        list.check_currency(self.currency.as_deref())?;
        self.apply_options(JobParameters::new_report(id, list, &options)?)
    }

    /// Returns the job `id` that runs a user's `program`.
    pub fn build_program(
        self,
        id: JobId,
        program: CustomProgram,
    ) -> Result<JobParameters, ClientError> {
        self.build_program_with_list(id, program, None)
    }

    /// Like [`Self::build_program`], with the `list` that a program with inputs by ID needs.
    pub fn build_program_with_list(
        mut self,
        id: JobId,
        program: CustomProgram,
        list: Option<&ListSource>,
    ) -> Result<JobParameters, ClientError> {
        let report_options = [
            ("top", self.top.is_some()),
            ("all_totals", self.all_totals),
            ("round_to", self.round_to.is_some()),
            ("floor", self.floor),
            ("min_holders", self.min_holders.is_some()),
            ("coded_inputs", self.coded_inputs.is_some()),
            ("reports", self.reports.is_some()),
        ];
        if let Some((name, _)) = report_options.into_iter().find(|&(_, is_set)| is_set) {
            return Err(build_error(name, "it applies only to a report"));
        }
        let parameters = match list {
            Some(list) => {
                let (sheet, column) = (self.sheet.take(), self.column.take());
                let named = ListFileOptions { sheet, column };
                let bound = list.bind_program(&program, &named, &ListFileOptions::default())?;
                bound.1.check_currency(self.currency.as_deref())?;
                JobParameters::new_list_program(id, bound)
            }
            None if program.get_list().is_some() => {
                let cause = "it is required, because the program has inputs by ID";
                return Err(build_error("counterparties", cause));
            }
            None => JobParameters::new(id, Program::Custom(program)),
        };
        self.apply_options(parameters)
    }

    fn apply_options(self, parameters: JobParameters) -> Result<JobParameters, ClientError> {
        let file_options = [("sheet", &self.sheet), ("column", &self.column)];
        if let Some((name, _)) = file_options.into_iter().find(|(_, value)| value.is_some()) {
            return Err(build_error(name, "it applies only to the file of a list"));
        }
        let mut parameters = JobParameters {
            recipients: self.recipients,
            min_bank_count: self.min_banks,
            min_holder_count: self.min_holders,
            has_coded_inputs: self.coded_inputs,
            waits_for_deadline: self.wait_for_deadline,
            currency: self.currency.map(|code| code.to_ascii_uppercase()),
            as_of: parse_time("as_of", self.as_of.as_deref())?,
            ..parameters
        };
        match (self.every, self.max_input_age) {
            (Some(period), max_input_age) => parameters.set_period(period, max_input_age),
            (None, Some(_)) => return Err(build_error("max_input_age", "it requires every")),
            (None, None) => {}
        }
        if let Some(start_at) = parse_time("start_at", self.start_at.as_deref())? {
            let series = (parameters.series.as_mut())
                .ok_or_else(|| build_error("start_at", "it requires every"))?;
            *series = series.with_start_time(start_at);
        }
        parameters.deadline = self.deadline.unwrap_or(parameters.deadline);
        Ok(parameters)
    }
}

pub(crate) fn build_error(name: &'static str, cause: impl ToString) -> ClientError {
    ClientError::InvalidOption(name, cause.to_string())
}

pub(crate) fn split_names<'a, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Vec<String>, D::Error> {
    let names = String::deserialize(deserializer)?;
    Ok(names.split(',').map(str::to_owned).collect())
}

pub(crate) fn parse_rounding_unit(text: &str) -> Result<u64, ClientError> {
    let hundredths = parse_amount(text)
        .map_err(|cause| build_error("round_to", format!("the amount {cause}")))?;
    (u64::try_from(hundredths).ok().filter(|&unit| unit > 0))
        .ok_or_else(|| build_error("round_to", "expected an amount of at least 0.01"))
}

/// Parses the option `name`. A time without `Z` is refused, because it may be meant as local time.
pub(crate) fn parse_time(
    name: &'static str,
    text: Option<&str>,
) -> Result<Option<Timestamp>, ClientError> {
    let Some(text) = text else { return Ok(None) };
    let cause = "expected a UTC time in RFC 3339, such as 2027-01-06T17:00:00Z";
    (humantime::parse_rfc3339(text).ok())
        .and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok())
        .map(|elapsed| Some(Timestamp::default() + elapsed))
        .ok_or_else(|| build_error(name, cause))
}
