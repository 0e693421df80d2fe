//! Builds report sets, and fetches their reports.

use std::sync::Arc;

use bytes::Bytes;
use quorate_api::content_id::ContentId;
use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_api::refusal::Refusal;
use quorate_api::specification::{JobInstance, SpecificationError, decode_table, get_table_id};
use quorate_circuit::Program;
use quorate_circuit::report::{ReportMapping, ReportParameters, ReportSet, SetReport};
use quorate_files::{KeptColumns, ListCells, ReportDefinition, ResolvedReport};
use quorate_types::ids::{MemberId, PartyId, encode_value};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::output::result::{JobResult, build_result, reconstruct_view};
use crate::output::stale_inputs::add_list_changes;
use crate::state::job::{
    Job, download_content, download_job, download_through_cache, read_instance,
};

/// One report of a set, with its table.
pub(crate) struct LoadedReport {
    pub(crate) name: String,
    pub(crate) parameters: ReportParameters,
    /// The ID and the name of each group, or nothing if the rows are counterparties.
    pub(crate) group_labels: Vec<(String, String)>,
}

/// Returns the set of `reports` and their tables. A report takes what it does not define from
/// `defaults` and `default_recipients`.
pub(crate) fn build_set(
    roster: &Roster,
    reports: &[ResolvedReport],
    defaults: &ReportParameters,
    default_recipients: &[MemberId],
) -> Result<(ReportSet, Vec<Bytes>), ClientError> {
    let build_report = |report: &ResolvedReport| {
        let definition = report.definition.clone();
        let find_member = |name: String| {
            roster
                .find_by_name(&name)
                .ok_or(ClientError::UnknownRecipient(name))
        };
        let mut members =
            (definition.recipients.into_iter().map(find_member)).collect::<Result<Vec<_>, _>>()?;
        if members.is_empty() {
            members = default_recipients.to_vec();
        }
        members.sort();
        members.dedup();
        let mapping = ReportMapping {
            bank_count: roster.get_bank_count(),
            rows: report.rows.clone(),
            limits_hundredths: report.limits_hundredths.clone(),
        };
        let table = Bytes::from(encode_value(&(&mapping, &report.group_labels)));
        let mut parameters = ReportParameters {
            counterparty_count: report.rows.get_output_row_count(),
            top_count: definition.top.unwrap_or(defaults.top_count),
            breach_order: definition.rank_by,
            has_ranks_view: members
                .iter()
                .any(|&member| roster.get_bank(member).is_some()),
            has_large_groups: mapping.has_large_groups(),
            mapping: Some(Arc::new(mapping)),
            ..defaults.clone()
        };
        (parameters.validate_limits()).map_err(|error| {
            SpecificationError::Program(format!("report {:?}: {error}", definition.name))
        })?;
        parameters.select_algorithm(roster.get_parameters(), roster.get_bank_count());
        parameters.mapping = None;
        let table_id = ContentId::from_bytes(&table);
        let report = SetReport {
            name: definition.name,
            parameters,
            input_row_count: defaults.counterparty_count,
            recipients: members.iter().map(|member| member.0.into()).collect(),
            filter: definition.filter.into_iter().collect(),
            group_column: definition.group_by,
            limit_column: definition.above,
            table_digest: table_id.digest.0,
            table_size_bytes: table_id.size_bytes,
        };
        Ok((Arc::new(report), table))
    };
    let (reports, tables) = reports
        .iter()
        .map(build_report)
        .collect::<Result<_, ClientError>>()?;
    let set = ReportSet {
        counterparty_count: defaults.counterparty_count,
        is_floored: defaults.is_floored,
        reports,
    };
    Ok((set, tables))
}

/// Returns the report `name` of a set with its index. A set of one report needs no name.
pub(crate) fn find_report(
    job: &Job,
    name: Option<&str>,
) -> Result<(u8, Arc<SetReport>), ClientError> {
    let build_error =
        |cause| ClientError::InvalidOption("report", format!("job {} {cause}", job.get_id()));
    let Program::ReportSet(set) = &*job.program else {
        return Err(build_error("is not a report set".to_owned()));
    };
    let is_named =
        |report: &SetReport| name.map_or(set.reports.len() == 1, |name| report.name == name);
    ((0..)
        .zip(set.reports.iter().cloned())
        .find(|(_, report)| is_named(report)))
    .ok_or_else(|| {
        let names = Vec::from_iter(set.reports.iter().map(|report| report.name.as_str()));
        build_error(format!(
            "is a report set; expected one of {}",
            names.join(", ")
        ))
    })
}

/// Like [`find_report`], and refuses a report that `member` does not receive.
pub(crate) fn find_own_report(
    job: &Job,
    member: MemberId,
    name: Option<&str>,
) -> Result<(u8, Arc<SetReport>), ClientError> {
    let (index, report) = find_report(job, name)?;
    if !report.recipients.contains(&member.0.into()) {
        return Err(Refusal::NotRecipient(job.get_id()).into());
    }
    Ok((index, report))
}

impl Job {
    /// Refuses unless `member` receives the report `name` of this set or, without `name`, any result.
    pub fn check_recipient(&self, member: MemberId, name: Option<&str>) -> Result<(), ClientError> {
        if name.is_some() {
            return find_own_report(self, member, name).map(drop);
        }
        let view = self.instance.get_specification().find_view(member);
        Ok(view
            .map(drop)
            .ok_or_else(|| Refusal::NotRecipient(self.get_id()))?)
    }
}

impl JobResult {
    /// Returns the name of the report in its set.
    pub fn get_report_name(&self) -> Option<&str> {
        Some(&self.set_report.as_ref()?.name)
    }
}

pub(crate) async fn get_named_result<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    name: Option<&str>,
    should_wait: bool,
    deadline: Timestamp,
) -> Result<JobResult, ClientError> {
    if name.is_none() {
        match client.get_result_by_id(id, should_wait, deadline).await {
            Err(ClientError::Refused(Refusal::ReportRequired(_))) => {}
            outcome => return outcome,
        }
    }
    let (party, instance) = read_instance(client, id, should_wait, deadline).await?;
    let job = download_job(client, party, instance, deadline).await?;
    let (index, report) = find_own_report(&job, client.member, name)?;
    let id = job.get_id().with_report(Some(index));
    let (view, table) = tokio::try_join!(
        reconstruct_view(client, &job.instance, Some(index), should_wait, deadline),
        download_content(client, &id, get_table_id(&report), party, deadline)
    )?;
    let result = build_result(client, job, view);
    let bank_count = result.certificate.plan.inputs.len();
    let report = decode_report(client, &result.job, report, table, bank_count).await?;
    check_gross_limits(client, &result, (&report.parameters, Some(index)))?;
    Ok(JobResult {
        set_report: Some(Arc::new(report)),
        ..add_list_changes(client, result, deadline).await?
    })
}

/// Refuses the `report` of a follow-up if it relies on a gross limit that an input exceeds. Only its recipients know that.
fn check_gross_limits<E: Environment>(
    client: &Client<E>,
    result: &JobResult,
    report: (&ReportParameters, Option<u8>),
) -> Result<(), ClientError> {
    let exceeds_limit =
        |bank: usize| result.skip_flags[bank].is_none_or(|flags| flags.exceeds_gross_limit);
    let plan = &result.certificate.plan;
    match plan.job.get_specification().get_follow_up() {
        Some(_)
            if plan
                .check_flagged_bounds(&client.roster, report, exceeds_limit)
                .is_err() =>
        {
            let cause = "a total may have overflowed, because the amounts of a bank are too large for groups of this size";
            Err(ClientError::JobFailed(
                plan.job.get_id(),
                JobFailure::Execution(cause.to_owned()),
            ))
        }
        _ => Ok(()),
    }
}

async fn decode_report<E: Environment>(
    client: &Client<E>,
    job: &Job,
    report: Arc<SetReport>,
    table: Bytes,
    bank_count: usize,
) -> Result<LoadedReport, ClientError> {
    let roster = client.roster.clone();
    let decode_bytes = move || match decode_table(&roster, bank_count, &report, &table) {
        Ok((Program::Report(parameters), labels)) => Some(LoadedReport {
            name: report.name.clone(),
            parameters,
            group_labels: postcard::from_bytes(labels).ok()?,
        }),
        _ => None,
    };
    (client.environment.run_blocking(decode_bytes).await)
        .ok_or_else(|| ClientError::InvalidCounterparties(job.get_id()))
}

/// A job with the tables of its reports, if it is a set.
pub struct JobTables {
    /// The job.
    pub job: Job,
    reports: Vec<ResolvedReport>,
    columns: KeptColumns,
}

impl JobTables {
    /// Returns the job's list with every cell that the job uses or keeps.
    pub fn list_cells(&self) -> Result<ListCells<'_>, ClientError> {
        let mut cells = ListCells::new(self.job.require_counterparties()?);
        cells.add_reports(&self.reports, &self.columns);
        if let Some(list) = self
            .job
            .get_custom_program()
            .and_then(|program| program.get_list())
        {
            cells.add_program(list);
        }
        Ok(cells)
    }
}

/// Downloads the tables of `job`, first from `party`. Any member may.
pub(crate) async fn download_tables<E: Environment>(
    client: &Client<E>,
    job: Job,
    party: PartyId,
    deadline: Timestamp,
) -> Result<JobTables, ClientError> {
    let mut reports = Vec::new();
    if let Program::ReportSet(set) = &*job.program {
        for (index, report) in (0..).zip(&set.reports) {
            let id = job.get_id().with_report(Some(index));
            let table =
                download_content(client, &id, get_table_id(report), party, deadline).await?;
            let loaded = decode_report(client, &job, report.clone(), table, job.bank_count).await?;
            let mapping = (loaded.parameters.mapping)
                .ok_or_else(|| ClientError::InvalidCounterparties(job.get_id()))?;
            let mapping = Arc::unwrap_or_clone(mapping);
            reports.push(ResolvedReport {
                definition: ReportDefinition {
                    name: loaded.name,
                    filter: report.filter.iter().cloned().collect(),
                    group_by: report.group_column.clone(),
                    above: report.limit_column.clone(),
                    ..ReportDefinition::default()
                },
                rows: mapping.rows,
                group_labels: loaded.group_labels,
                limits_hundredths: mapping.limits_hundredths,
            });
        }
    }
    let columns = download_columns(client, party, &job.instance, deadline).await?;
    Ok(JobTables {
        job,
        reports,
        columns,
    })
}

/// Downloads the further columns of the list of `job`, first from `party`.
pub(crate) async fn download_columns<E: Environment>(
    client: &Client<E>,
    party: PartyId,
    job: &JobInstance,
    deadline: Timestamp,
) -> Result<KeptColumns, ClientError> {
    let Some(blob) = job.get_specification().list_columns else {
        return Ok(KeptColumns::default());
    };
    let data = download_through_cache(client, &job.get_id(), blob, party, deadline).await?;
    (client
        .environment
        .run_blocking(move || postcard::from_bytes(&data))
        .await)
        .map_err(|_| ClientError::InvalidCounterparties(job.get_id()))
}
