//! Changes a series from its next occurrence on.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::request::{AmendmentProposal, RequestBody, ResponseBody};
use quorate_api::specification::{Definition, JobInstance, get_table_id};
use quorate_circuit::Program;
use quorate_circuit::report::{ReportParameters, SetReport};
use quorate_files::{
    CounterpartyList, InputOptions, ListFile, MemoryColumn, ReportDefinition, TableSource,
};
use quorate_types::ids::MemberId;
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use serde::Deserialize;

use crate::client::{Client, get_member_name};
use crate::creation::{JobParameters, await_completion};
use crate::environment::Environment;
use crate::error::ClientError;
use crate::exchange::Exchange;
use crate::job::{Job, accept_occurrence, download_job, read_schedule};
use crate::options::{build_error, parse_rounding_unit, split_names};
use crate::report::ReportOptions;

/// The options of `quorate job amend`. The series keeps what they omit.
#[derive(Clone, Debug, Default, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AmendmentOptions {
    /// The time after which an occurrence runs without further inputs.
    #[serde(with = "humantime_serde")]
    #[param(value_type = Option<String>)]
    pub deadline: Option<Duration>,
    /// Whether an occurrence stays open until its deadline, also after every bank has submitted.
    pub wait_for_deadline: Option<bool>,
    /// How long a late bank's input is carried forward.
    #[serde(with = "humantime_serde")]
    #[param(value_type = Option<String>)]
    pub max_input_age: Option<Duration>,
    /// An occurrence fails with fewer inputs.
    pub min_banks: Option<usize>,
    /// The members that get the result, separated by commas.
    #[serde(deserialize_with = "split_names")]
    #[param(value_type = Option<String>)]
    pub recipients: Vec<String>,
    /// The number of rows of a report.
    pub top: Option<usize>,
    /// Totals are rounded to a multiple of this amount; `0.01` makes them exact.
    pub round_to: Option<String>,
    /// The TOML text of the `[[report]]` tables of a set. It needs the list.
    pub reports: Option<String>,
    /// The sheet of a workbook that has the counterparty list.
    pub sheet: Option<String>,
    /// The list file's own headings, as in `counterparty_id=LEI,name=Legal Name`.
    pub column: Option<String>,
}

/// A new counterparty list. Which columns are read depends on the reports of the series.
pub enum ListSource {
    /// The name and the content of a file.
    File(String, Bytes),
    /// A data frame.
    Columns(Vec<MemoryColumn>),
    /// A list without further columns.
    Rows(CounterpartyList),
}

impl AmendmentOptions {
    /// Returns the parameters of `job` with these options and `list`.
    fn build_parameters(
        &self,
        roster: &Roster,
        job: &Job,
        list: Option<&ListSource>,
    ) -> Result<JobParameters, ClientError> {
        let old = job.instance.get_specification();
        let mut series = old
            .series
            .ok_or_else(|| Refusal::NotSeries(old.id.clone()))?;
        series.max_input_age = self.max_input_age.unwrap_or(series.max_input_age);
        let is_set = matches!(*job.program, Program::ReportSet(_));
        let changes = [
            ("top", self.top.is_some()),
            ("recipients", !self.recipients.is_empty()),
            ("round_to", self.round_to.is_some()),
            ("reports", self.reports.is_some()),
            ("sheet", self.sheet.is_some()),
            ("column", self.column.is_some()),
            ("counterparties", list.is_some()),
        ];
        let parameters = match (changes.iter().find(|change| change.1), &*job.program) {
            (None, program) => JobParameters {
                counterparties: job.counterparties.clone(),
                ..JobParameters::new(old.id.clone(), program.clone())
            },
            (Some((name, _)), Program::Custom(_)) => {
                return Err(build_error(name, "it applies only to a report"));
            }
            (Some((name @ ("top" | "recipients"), _)), _) if is_set && self.reports.is_none() => {
                return Err(build_error(name, "for a report set, it requires reports"));
            }
            (_, Program::Report(report)) => self.build_report(job, report, Vec::new(), list)?,
            (_, Program::ReportSet(set)) => {
                let definitions = set
                    .reports
                    .iter()
                    .map(|report| restore_definition(roster, report));
                self.build_report(job, &set.reports[0].parameters, definitions.collect(), list)?
            }
        };
        // A program names its own recipients, and so do the new reports of a set.
        let keeps_recipients = self.recipients.is_empty()
            && job.get_custom_program().is_none()
            && !(is_set && self.reports.is_some());
        Ok(JobParameters {
            recipients: match keeps_recipients {
                true => old
                    .recipients
                    .iter()
                    .map(|entry| get_member_name(roster, entry.member))
                    .collect(),
                false => self.recipients.clone(),
            },
            deadline: self.deadline.unwrap_or(old.deadline),
            waits_for_deadline: self.wait_for_deadline.unwrap_or(old.waits_for_deadline),
            min_bank_count: Some(self.min_banks.unwrap_or(old.min_bank_count)),
            currency: old.currency.clone(),
            as_of: old.as_of,
            series: Some(series),
            ..parameters
        })
    }

    fn build_report(
        &self,
        job: &Job,
        old: &ReportParameters,
        mut definitions: Vec<ReportDefinition>,
        list: Option<&ListSource>,
    ) -> Result<JobParameters, ClientError> {
        let mut options = ReportOptions {
            top_count: self.top.unwrap_or(old.top_count),
            has_all_totals: false,
            rounding_unit_hundredths: (self.round_to.as_deref())
                .map_or(Ok(old.rounding_unit_hundredths), parse_rounding_unit)?,
            is_floored: old.is_floored,
        };
        if let Some(text) = &self.reports {
            definitions = ReportDefinition::parse_file("reports", text.as_bytes())?;
            options.top_count = self.top.unwrap_or(ReportOptions::default().top_count);
        }
        let file_options = InputOptions {
            sheet: self.sheet.clone(),
            column: self.column.clone(),
            ..InputOptions::default()
        };
        let parse_table =
            |name, source| ListFile::parse_table(name, source, &file_options, definitions.clone());
        let list = match list {
            Some(ListSource::File(name, bytes)) => parse_table(name, TableSource::Bytes(bytes))?,
            Some(ListSource::Columns(columns)) => {
                parse_table("table", TableSource::Columns(columns))?
            }
            _ if !definitions.is_empty() || self.sheet.is_some() || self.column.is_some() => {
                return Err(build_error(
                    "counterparties",
                    "this amendment needs the list as a file",
                ));
            }
            Some(ListSource::Rows(list)) => list.clone().into(),
            None => CounterpartyList::clone(job.require_counterparties()?).into(),
        };
        JobParameters::new_report(job.get_id().with_occurrence(None), list, &options)
    }
}

fn restore_definition(roster: &Roster, report: &SetReport) -> ReportDefinition {
    ReportDefinition {
        name: report.name.clone(),
        top: Some(report.parameters.top_count),
        filter: report.filter.iter().cloned().collect(),
        group_by: report.group_column.clone(),
        above: report.limit_column.clone(),
        recipients: (report.recipients.iter())
            .map(|&index| get_member_name(roster, MemberId(index as u16)))
            .collect(),
    }
}

pub(crate) async fn amend_series<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    options: AmendmentOptions,
    list: Option<ListSource>,
    deadline: Timestamp,
) -> Result<Job, ClientError> {
    let (_, mut instance) = read_schedule(client, id, true, deadline).await?;
    if instance.definition.signer != client.member {
        return Err(Refusal::NotCreator(id.clone()).into());
    }
    let mut occurrence = (instance
        .occurrence
        .filter(|_| id.get_occurrence().is_none()))
    .ok_or_else(|| Refusal::NotSeries(id.clone()))?;
    occurrence +=
        u32::from(instance.get_amendment_deadline() <= Some(client.environment.get_wall_time()));
    let changes = Arc::new((options, list));
    loop {
        instance.occurrence = Some(occurrence);
        let current = read_latest_amendment(client, instance.clone(), deadline).await?;
        let (roster, policy, creator) =
            (client.roster.clone(), client.policy.clone(), client.member);
        let (changes, job) = (changes.clone(), current.clone());
        let build = move || {
            let parameters = changes
                .0
                .build_parameters(&roster, &job, changes.1.as_ref())?;
            let list = parameters.counterparties.clone();
            parameters
                .build_specification(&roster, creator, &policy)
                .map(|built| (built, list))
        };
        let ((mut specification, program, blobs), counterparties) =
            client.environment.run_blocking(build).await?;
        let old = &current.instance.definition.value;
        specification.origin = old.specification.origin.clone();
        if specification == old.specification {
            return Ok(current);
        }
        specification.origin = old.specification.build_next_origin(occurrence);
        let created_at = old.created_at;
        instance.definition = Signed::new(
            &client.identity,
            creator,
            Definition {
                specification,
                created_at,
            },
        );
        await_completion(
            client,
            "storing the job's content",
            RequestBody::StoreContent(blobs),
            deadline,
        )
        .await?;
        match propose_amendment(client, &instance, &program, deadline).await? {
            Some(decided) if decided == instance.definition => {
                let (instance, program) = (Arc::new(instance), Arc::new(program));
                return Ok(Job {
                    instance,
                    program,
                    counterparties,
                    ..current
                });
            }
            Some(_) => {}
            None => occurrence += 1,
        }
    }
}

/// Returns the occurrence `instance` under every amendment that has succeeded.
async fn read_latest_amendment<E: Environment>(
    client: &Client<E>,
    instance: JobInstance,
    deadline: Timestamp,
) -> Result<Job, ClientError> {
    let request = RequestBody::GetOccurrence {
        job: instance.get_id(),
        requires_final: false,
    };
    let mut exchange = Exchange::start_request(client, "reading the series", request, deadline);
    let answers = exchange
        .collect_quorum(|_, answer| accept_occurrence(client, &instance, answer))
        .await?;
    let (party, latest) = (answers.into_iter().rev())
        .max_by_key(|(_, instance)| instance.get_specification().get_amendment_number())
        .ok_or_else(|| exchange.build_timeout_error())?;
    download_job(client, party, latest, deadline).await
}

/// Returns the definition that the occurrence then has, or `None` if it can no longer be amended.
async fn propose_amendment<E: Environment>(
    client: &Client<E>,
    instance: &JobInstance,
    program: &Program,
    deadline: Timestamp,
) -> Result<Option<Signed<Definition>>, ClientError> {
    let tables = match program {
        Program::ReportSet(set) => set
            .reports
            .iter()
            .map(|report| get_table_id(report))
            .collect(),
        _ => Vec::new(),
    };
    let definition = instance.definition.clone();
    let request = RequestBody::AmendSeries(Box::new(AmendmentProposal { definition, tables }));
    let mut answers = Exchange::start_request(client, "amending the series", request, deadline)
        .collect_quorum(|_, answer| match answer {
            ResponseBody::Superseded => Some(None),
            answer => accept_occurrence(client, instance, answer).map(Some),
        })
        .await?;
    Ok(answers
        .pop()
        .and_then(|(_, decided)| Some(decided?.definition)))
}
