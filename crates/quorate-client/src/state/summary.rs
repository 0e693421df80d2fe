//! The specification of a job, with names and readable units.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_api::specification::JobInstance;
use quorate_circuit::Program;
use quorate_circuit::report::{BreachOrder, SetReport};
use quorate_files::format_amount;
use quorate_types::ids::MemberId;
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};

use crate::client::{get_bank_name, get_member_name};
use crate::state::job::Job;
use crate::state::status::format_time;

/// What the creator of a job signed. Times are in RFC 3339.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JobSummary {
    /// The job, with the occurrence.
    #[schema(value_type = String)]
    pub id: JobId,
    /// The digest that inputs are bound to.
    pub job_digest: String,
    /// The member that created it.
    pub creator: String,
    /// The members that get the result.
    pub recipients: Vec<String>,
    /// The digest of the program.
    pub program_digest: String,
    /// The digest of the counterparty list.
    pub counterparty_list_digest: Option<String>,
    /// When the job opens.
    pub opened_at: String,
    /// Its deadline.
    pub deadline_at: String,
    /// It fails with fewer inputs.
    pub min_bank_count: usize,
    /// The ISO 4217 code of all amounts.
    pub currency: Option<String>,
    /// The time that the amounts refer to.
    pub as_of: Option<String>,
    /// The period of a series.
    pub period: Option<String>,
    /// How long a series carries an input forward.
    pub max_input_age: Option<String>,
    /// Whether the job stays open until its deadline.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub waits_for_deadline: bool,
    /// Whether each party stores only a piece of each input.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_coded_inputs: bool,
    /// The number of the latest amendment that applies to this occurrence.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amendment: Option<u32>,
    /// The occurrence that this job restates.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restated_job: Option<String>,
    /// The only bank that submits to a restatement.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub correcting_bank: Option<String>,
    /// The job whose inputs this follow-up uses.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inputs_from: Option<String>,
}

/// What a concentration report discloses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct ReportSummary {
    /// The length of the counterparty list.
    pub counterparty_count: usize,
    /// The number of groups, if the list has any.
    pub group_count: Option<usize>,
    /// The number of rows of the result, or the most of all reports of a set together.
    pub result_row_count: usize,
    /// Totals are multiples of this amount.
    pub rounding_unit: String,
    /// The absolute value of a bank's net amount per counterparty is below this.
    pub amount_limit: String,
    /// Whether each bank's negative net amounts count as zero.
    pub is_floored: bool,
    /// Only rows in which at least this many banks have a nonzero net amount are released.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_holders: Option<usize>,
    /// The reports of a set.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reports: Vec<SetReportSummary>,
}

/// One report of a set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct SetReportSummary {
    /// Its name.
    pub name: String,
    /// The most rows that it releases.
    pub top: usize,
    /// The values that select its rows, by column.
    #[serde(rename = "where", skip_serializing_if = "BTreeMap::is_empty")]
    pub filter: BTreeMap<String, String>,
    /// The column that groups the rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group_by: Option<String>,
    /// The column of the limits.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub above: Option<String>,
    /// `utilization`, if the totals above their limits are not ranked by the excess.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub rank_by: Option<BreachOrder>,
    /// The members that get it.
    pub recipients: Vec<String>,
}

impl SetReportSummary {
    fn new(roster: &Roster, report: &SetReport) -> Self {
        Self {
            name: report.name.clone(),
            top: report.parameters.get_result_row_count(),
            filter: report.filter.iter().cloned().collect(),
            group_by: report.group_column.clone(),
            above: report.limit_column.clone(),
            rank_by: Some(report.parameters.breach_order)
                .filter(|&order| order != BreachOrder::Excess),
            recipients: (report.recipients.iter())
                .map(|&index| get_member_name(roster, MemberId(index as u16)))
                .collect(),
        }
    }
}

/// The specification of a job with the options of its program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct JobDescription {
    /// What the creator signed.
    pub job: JobSummary,
    /// The options of a concentration report.
    pub report: Option<ReportSummary>,
}

impl JobSummary {
    /// Summarizes `instance` with the names of `roster`.
    pub fn new(roster: &Roster, instance: &JobInstance) -> Self {
        let specification = instance.get_specification();
        let restatement = specification.get_restatement();
        let format_duration = |duration: Duration| humantime::format_duration(duration).to_string();
        Self {
            id: instance.get_id(),
            job_digest: instance.compute_digest().to_string(),
            creator: get_member_name(roster, instance.definition.signer),
            recipients: (specification.recipients.iter())
                .map(|recipient| get_member_name(roster, recipient.member))
                .collect(),
            program_digest: specification.get_program_digest().to_string(),
            counterparty_list_digest: (specification.counterparties)
                .map(|list| list.digest.to_string()),
            opened_at: format_time(instance.get_opening_time()),
            deadline_at: format_time(instance.get_deadline()),
            min_bank_count: specification.min_bank_count,
            waits_for_deadline: specification.waits_for_deadline,
            has_coded_inputs: specification.has_coded_inputs,
            amendment: specification
                .get_amendment()
                .map(|amendment| amendment.number),
            restated_job: restatement.map(|restatement| restatement.source.to_string()),
            correcting_bank: restatement.map(|restatement| get_bank_name(roster, restatement.bank)),
            inputs_from: (specification.get_follow_up())
                .map(|follow_up| follow_up.source.to_string()),
            currency: specification.currency.clone(),
            as_of: instance.get_as_of_time().map(format_time),
            period: (specification.series).map(|series| format_duration(series.period)),
            max_input_age: (specification.series)
                .map(|series| format_duration(series.max_input_age)),
        }
    }
}

impl Job {
    /// Describes the job with the names of `roster`.
    pub fn build_description(&self, roster: &Roster) -> JobDescription {
        JobDescription {
            job: JobSummary::new(roster, &self.instance),
            report: self.summarize_report(roster),
        }
    }

    /// Returns the options of the job, if it is a concentration report or a set.
    pub fn summarize_report(&self, roster: &Roster) -> Option<ReportSummary> {
        let min_holders = self.program.get_holder_rule().map(|rule| rule.min_count);
        if let Program::ReportSet(set) = &*self.program {
            let units = set
                .reports
                .iter()
                .map(|report| report.parameters.rounding_unit_hundredths);
            return Some(ReportSummary {
                counterparty_count: set.counterparty_count,
                group_count: None,
                result_row_count: set.count_result_rows(),
                rounding_unit: format_amount(units.min()?.into()),
                amount_limit: format_amount(self.get_amount_limit().into()),
                is_floored: set.is_floored,
                min_holders,
                reports: set
                    .reports
                    .iter()
                    .map(|report| SetReportSummary::new(roster, report))
                    .collect(),
            });
        }
        let (Program::Report(parameters), Some(list)) = (&*self.program, &self.counterparties)
        else {
            return None;
        };
        Some(ReportSummary {
            counterparty_count: list.len(),
            group_count: list.has_groups().then_some(parameters.counterparty_count),
            result_row_count: parameters.get_result_row_count(),
            rounding_unit: format_amount(parameters.rounding_unit_hundredths.into()),
            amount_limit: format_amount(self.get_amount_limit().into()),
            is_floored: parameters.is_floored,
            min_holders,
            reports: Vec::new(),
        })
    }
}
