//! Creates a follow-up, which asks another question of the inputs of a finished job.

use std::sync::Arc;

use quorate_api::follow_up::FollowUpRefusal;
use quorate_api::job_id::JobId;
use quorate_api::list_change::{ChangedRows, ListChange};
use quorate_api::plan::Plan;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::specification::{Definition, JobInstance, Specification, decode_table};
use quorate_circuit::Program;
use quorate_circuit::custom::{CustomProgram, ListContent, ProgramList};
use quorate_files::{KeptColumns, ListFile, ReportDefinition};
use quorate_types::ids::{BankId, PartyId};
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use serde::Deserialize;

use crate::client::{Client, get_bank_name};
use crate::definition::content::JobContent;
use crate::definition::creation::JobParameters;
use crate::definition::options::{build_error, split_names};
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::programs::report::ReportOptions;
use crate::programs::report_set::download_columns;
use crate::requests::exchange::Exchange;
use crate::roster::chain::follow_chain;
use crate::state::job::{Job, download_job, download_stored_list, read_definition};
use crate::state::status::find_last_result;

/// The options of `quorate job create --inputs-from`. All others are those of the source.
#[derive(Clone, Debug, Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FollowUpOptions {
    /// The finished job or occurrence whose inputs are used. A series stands for its newest result.
    #[param(value_type = String)]
    pub inputs_from: JobId,
    /// The TOML text of the `[[report]]` tables, which name columns of the source's list.
    pub reports: Option<String>,
    /// The number of rows of a report that defines none. The default is 200.
    pub top: Option<usize>,
    /// The members that get a report that names none, separated by commas. The default is the creator.
    #[serde(default, deserialize_with = "split_names")]
    #[param(value_type = Option<String>)]
    pub recipients: Vec<String>,
    /// A program in place of `reports`, whose digest every bank has approved.
    #[serde(skip)]
    pub program: Option<CustomProgram>,
}

impl FollowUpOptions {
    /// Returns the options of a follow-up with the `[[report]]` tables of `reports`.
    pub fn with_reports(inputs_from: JobId, reports: &str) -> Self {
        Self {
            inputs_from,
            reports: Some(reports.to_owned()),
            top: None,
            recipients: Vec::new(),
            program: None,
        }
    }

    /// Returns the options of a follow-up that runs `program`.
    pub fn with_program(inputs_from: JobId, program: CustomProgram) -> Self {
        Self {
            reports: None,
            program: Some(program),
            ..Self::with_reports(inputs_from, "")
        }
    }

    fn build_parameters(
        self,
        id: JobId,
        source: &Job,
        columns: &KeptColumns,
    ) -> Result<JobParameters, ClientError> {
        let parameters = match (self.reports, self.program, self.top) {
            (Some(reports), None, top) => build_reports(id, (source, columns), &reports, top)?,
            (None, Some(program), None) => bind_program(id, (source, columns), program)?,
            (None, Some(_), Some(_)) => {
                return Err(build_error("top", "it applies only to a report"));
            }
            _ => {
                return Err(build_error(
                    "inputs_from",
                    "it requires either reports or a program",
                ));
            }
        };
        Ok(JobParameters {
            recipients: self.recipients,
            ..parameters
        })
    }
}

/// Returns the list of the report or set `source`, with the reports of `definitions`.
fn resolve_reports(
    (source, columns): (&Job, &KeptColumns),
    definitions: Vec<ReportDefinition>,
) -> Result<ListFile, ClientError> {
    let reports = match &*source.program {
        Program::ReportSet(set) => &set.reports[..],
        _ => &[],
    };
    let group_columns = Vec::from_iter(
        reports
            .iter()
            .filter_map(|report| report.group_column.as_deref()),
    );
    let list = (&*name_list(source), &**source.require_counterparties()?);
    let list = columns.resolve_reports(list, &group_columns, definitions)?;
    list.check_currency(source.instance.get_specification().currency.as_deref())?;
    Ok(list)
}

fn name_list(source: &Job) -> String {
    format!("the list of job {}", source.get_id())
}

fn build_reports(
    id: JobId,
    (source, columns): (&Job, &KeptColumns),
    reports: &str,
    top: Option<usize>,
) -> Result<JobParameters, ClientError> {
    let rules = match &*source.program {
        Program::Report(report) => report,
        Program::ReportSet(set) => &set.reports[0].parameters,
        Program::Custom(_) => return Err(ClientError::NotReport(source.get_id())),
    };
    let definitions = ReportDefinition::parse_file("reports", reports.as_bytes())?;
    let list = resolve_reports((source, columns), definitions)?;
    let options = ReportOptions {
        top_count: top.unwrap_or(ReportOptions::default().top_count),
        has_all_totals: false,
        rounding_unit_hundredths: rules.rounding_unit_hundredths,
        is_floored: rules.is_floored,
    };
    let mut parameters = JobParameters::new_report(id, list, &options)?;
    if let Program::Report(report) = &mut parameters.program {
        report.holder_rule = rules.holder_rule;
    }
    Ok(parameters)
}

fn bind_program(
    id: JobId,
    (source, columns): (&Job, &KeptColumns),
    program: CustomProgram,
) -> Result<JobParameters, ClientError> {
    let bound = match (program.get_list(), &*source.program) {
        (None, Program::Custom(_)) => program,
        (None, _) => program.for_report_inputs()?,
        (Some(list), Program::Custom(other)) => program.bind_list(select_content(list, other)?)?,
        (Some(list), _) => {
            resolve_reports((source, columns), ReportDefinition::list_for_program(list))?
                .bind_program(&name_list(source), &program)?
        }
    };
    Ok(JobParameters {
        counterparties: source.counterparties.clone(),
        ..JobParameters::new(id, Program::Custom(bound))
    })
}

/// Returns what `list` reads of the columns of the program `source`, which keeps no others.
fn select_content(list: &ProgramList, source: &CustomProgram) -> Result<ListContent, ClientError> {
    let (source, content) = (source.get_list())
        .and_then(|source| Some((source, source.get_content()?)))
        .ok_or_else(|| build_error("program", "it has a list, and the source has none"))?;
    let mut content = content.clone();
    let find_place_count = |list: &ProgramList, name: &str| {
        let mut columns = list.iter_number_columns();
        Some(
            columns
                .find(|column| column.name == name)?
                .decimal_place_count,
        )
    };
    (content.numbers)
        .retain(|name, _| find_place_count(list, name) == find_place_count(source, name));
    (content.groups).retain(|name, _| list.iter_group_columns().any(|(other, _)| other == name));
    Ok(content)
}

/// Returns the parameters of the follow-up `id`.
pub(crate) async fn build_follow_up<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    options: FollowUpOptions,
    deadline: Timestamp,
) -> Result<JobParameters, ClientError> {
    let read_plan = |source| read_source_plan(client, source, deadline);
    let (party, plan) = read_finished(client, &options.inputs_from, read_plan, deadline).await?;
    let (source, columns) = tokio::try_join!(
        download_job(client, party, plan.job.clone(), deadline),
        download_columns(client, party, &plan.job, deadline)
    )?;
    let id = id.clone();
    let build_parameters = move || options.build_parameters(id, &source, &columns);
    Ok(JobParameters {
        source: Some(Arc::new(plan)),
        ..client.environment.run_blocking(build_parameters).await?
    })
}

/// Calls `read_source` with `id`, or with the newest result if that is the ID of a series.
pub(crate) async fn read_finished<E: Environment, T, F: Future<Output = Result<T, ClientError>>>(
    client: &Client<E>,
    id: &JobId,
    read_source: impl Fn(JobId) -> F,
    deadline: Timestamp,
) -> Result<T, ClientError> {
    match read_source(id.clone()).await {
        Err(ClientError::Refused(refusal))
            if refusal.get_follow_up_rule() == Some(&FollowUpRefusal::Unfinished)
                && id.get_occurrence().is_none() =>
        {
            read_source((find_last_result(client, id, None, deadline).await?).ok_or(refusal)?).await
        }
        outcome => outcome,
    }
}

/// Returns a plan of `id` that t+1 parties describe alike, and a party that has sent it.
async fn read_source_plan<E: Environment>(
    client: &Client<E>,
    id: JobId,
    deadline: Timestamp,
) -> Result<(PartyId, Plan), ClientError> {
    let request = RequestBody::GetSourcePlan(id);
    let mut exchange = Exchange::start_request(client, "reading the source", request, deadline);
    let mut answers: Vec<(PartyId, Plan)> = Vec::new();
    loop {
        let (party, ResponseBody::SourcePlan(plan)) = exchange.receive_answer().await? else {
            continue;
        };
        let source = (plan.job.clone(), plan.describe_source());
        answers.push((party, *plan));
        let is_equal =
            |(_, other): &&(_, Plan)| other.job == source.0 && other.describe_source() == source.1;
        if answers.iter().filter(is_equal).count() > client.roster.get_parameters().threshold {
            // A party that lags lacks the banks' latest approvals.
            let count_approvals = |(_, plan): &&(_, Plan)| {
                let records = plan.inputs.iter().flatten();
                records
                    .map(|record| record.approved_recipients.len())
                    .sum::<usize>()
            };
            let answer = answers
                .iter()
                .rev()
                .filter(is_equal)
                .max_by_key(count_approvals);
            let (party, plan) = answer
                .cloned()
                .ok_or_else(|| exchange.build_timeout_error())?;
            let version = plan.job.get_specification().roster_version;
            follow_chain(client, |roster| roster.get_version() >= version, deadline).await?;
            return Ok((party, plan));
        }
    }
}

/// Refuses a follow-up that the parties would fail after it has spent the budget, unless its ID exists.
pub(crate) async fn check_follow_up<E: Environment>(
    client: &Client<E>,
    source: &Plan,
    job: (&Specification, &Program, &JobContent),
    deadline: Timestamp,
) -> Result<(), ClientError> {
    let Err(refusal) = find_refusal(client, source, job, deadline).await? else {
        return Ok(());
    };
    match read_definition(client, &job.0.id, deadline).await {
        Err(ClientError::Refused(Refusal::UnknownJob(_))) => {
            Err(Refusal::FollowUp(source.job.get_id(), Box::new(refusal)).into())
        }
        outcome => outcome.map(drop),
    }
}

/// Applies the checks that the parties make before they compute.
async fn find_refusal<E: Environment>(
    client: &Client<E>,
    source: &Plan,
    (specification, program, content): (&Specification, &Program, &JobContent),
    deadline: Timestamp,
) -> Result<Result<(), FollowUpRefusal>, ClientError> {
    // The parties check the windows by their own clocks.
    let definition = Definition {
        specification: specification.clone(),
        created_at: Timestamp::default(),
    };
    let plan = Plan {
        job: JobInstance {
            definition: Signed::new(&client.roster, &client.identity, client.member, definition),
            occurrence: None,
        },
        ..source.clone()
    };
    let mut changes: Vec<(ChangedRows, ListChange)> = Vec::new();
    for (bank, input) in (0..).map(BankId).zip(&plan.inputs) {
        let Some(record) = input else { continue };
        let rows = record.find_changed_rows(&plan.job, program);
        if let Some(rows) = rows.filter(|rows| changes.iter().all(|(other, _)| other != rows)) {
            changes.push((
                rows,
                compare_lists(client, &source.job.get_id(), rows, deadline).await?,
            ));
        }
        let change = changes.iter().find(|(other, _)| Some(*other) == rows);
        let change = change.map(|(_, change)| change);
        if let Err(violation) = record.check_use(&client.roster, &plan.job, program, change) {
            return Ok(Err(FollowUpRefusal::Policy {
                bank: get_bank_name(&client.roster, bank),
                cause: violation.to_string(),
            }));
        }
    }
    let reports = match program {
        Program::ReportSet(set) => &set.reports[..],
        _ => &[],
    };
    for ((index, report), table) in (0..).zip(reports).zip(&content.tables) {
        if report.group_column.is_some()
            && let (Program::Report(parameters), _) = decode_table(
                &client.roster,
                client.roster.get_bank_count(),
                report,
                table,
            )?
            && plan
                .check_bounds(&client.roster, &parameters, Some(index))
                .is_err()
        {
            return Ok(Err(FollowUpRefusal::LargeGroups(report.name.clone())));
        }
    }
    Ok(Ok(()))
}

async fn compare_lists<E: Environment>(
    client: &Client<E>,
    source: &JobId,
    rows: ChangedRows,
    deadline: Timestamp,
) -> Result<ListChange, ClientError> {
    let [old, new] = (rows.rows)
        .map(|rows| download_stored_list(client, source, rows.list, PartyId(0), deadline));
    let lists = [old.await?, new.await?];
    (client
        .environment
        .run_blocking(move || ListChange::compare_lists(rows, lists))
        .await)
        .ok_or_else(|| ClientError::InvalidCounterparties(source.clone()))
}
