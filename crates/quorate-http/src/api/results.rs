//! A recipient's results.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use quorate_client::{AuditDocument, ClientError, FailedJob, JobId, JobResult, ResultCursor};
use quorate_files::{
    CsvColumn, CsvColumns, Report, ReportChanges, ReportComparison, format_amount,
};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiState, ErrorResponses, build_csv_response};
use crate::error::{ApiError, ErrorCode};
use crate::extract::{JobPath, MAX_TIMEOUT, Parameters, TimeoutQuery};

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub(super) enum ResultFormat {
    #[default]
    Json,
    Csv,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ResultQuery {
    /// The name of the report, if the job is a set.
    report: Option<String>,
    /// Waits for an unfinished job, up to the timeout.
    wait: bool,
    /// Takes the newest occurrence of the series that has a result.
    last_finished: bool,
    /// The CSV is that of `quorate job result`. If a bank is absent or stale, it also has the
    /// columns `absent_banks` and `stale_banks`.
    #[param(inline)]
    pub format: ResultFormat,
    /// Adds the column `name` to the CSV of a report.
    names: bool,
    /// The further columns of a report's CSV, separated by commas: `name`, `limit`, `job_id`, `report`,
    /// `as_of`, `currency`, `absent_banks`, `stale_banks`, `skipping_banks`, `possibly_skipping_banks`, `cause`.
    /// For changes, `job_id` and the columns of banks also take the prefix `previous_`.
    #[param(value_type = Option<String>)]
    columns: Option<CsvColumns>,
}

impl ResultQuery {
    fn select_columns(&self, report: &Report) -> CsvColumns {
        let mut columns = self.columns.clone().unwrap_or_default();
        if self.names {
            columns.add_column(CsvColumn::Name);
        }
        let is_complete = report.absent_banks.is_empty() && report.stale_banks.is_empty();
        if self.columns.is_none() && !is_complete {
            columns.add_column(CsvColumn::AbsentBanks);
            columns.add_column(CsvColumn::StaleBanks);
        }
        if self.columns.is_none() && !report.group_floor_banks.is_empty() {
            columns.add_column(CsvColumn::GroupFloorBanks);
        }
        if self.columns.is_none() && !report.possibly_skipping_banks.is_empty() {
            columns.add_column(CsvColumn::PossiblySkippingBanks);
        }
        columns
    }

    fn select_change_columns(&self, comparison: &ReportComparison) -> CsvColumns {
        let mut columns = self.select_columns(&comparison.current);
        if let (None, Some(previous)) = (&self.columns, &comparison.previous) {
            columns.add_previous_notes(previous);
        }
        columns
    }
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct FollowQuery {
    /// The only report of a set to send.
    report: Option<String>,
}

/// One line of a stream of results. An error is the last line.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum ResultLine {
    Report(Box<ReportResult>),
    Failure(FailedJob),
    Error(ApiError),
}

/// The result of a concentration report.
#[derive(Serialize, ToSchema)]
struct ReportResult {
    /// The job, with the occurrence.
    job_id: String,
    /// The name of the report in its set.
    #[serde(skip_serializing_if = "Option::is_none")]
    report: Option<String>,
    /// The ISO 4217 code of the totals.
    currency: Option<String>,
    /// The time that the totals refer to.
    #[schema(format = DateTime)]
    as_of: Option<String>,
    /// The fewest banks with a nonzero amount in a row, if the job omits the rows with fewer.
    #[serde(skip_serializing_if = "Option::is_none")]
    min_holders: Option<usize>,
    /// The rows by descending total.
    rows: Vec<ResultRow>,
    /// The banks whose inputs are in the totals.
    included_banks: Vec<String>,
    /// The banks without an input.
    absent_banks: Vec<String>,
    /// The banks whose inputs were carried forward.
    stale_banks: Vec<String>,
    /// The age of each carried input.
    stale_inputs: Vec<quorate_files::StaleInput>,
    /// The banks that skipped IDs which the list lacks. Their exposures to those are in no row.
    skipping_banks: Vec<String>,
    /// The banks whose inputs do not record whether they did, as none of release 0.3.0 or earlier does.
    possibly_skipping_banks: Vec<String>,
    /// In a floored report by group, the banks whose inputs have the floor of each group's net amount,
    /// as releases up to 0.2.0 saved them, beside others with the floor of each counterparty's.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    group_floor_banks: Vec<String>,
    /// The signed certificate, which `quorate audit verify` checks offline.
    #[schema(value_type = Object)]
    certificate: AuditDocument,
}

/// One counterparty or group.
#[derive(Serialize, ToSchema)]
struct ResultRow {
    /// The position, from 1.
    rank: usize,
    /// The ID as the counterparty list spells it.
    counterparty_id: String,
    /// The name from the counterparty list.
    name: String,
    /// A decimal with 2 decimal places, or null for a recipient that is a bank.
    total_exposure: Option<String>,
    /// The limit, in a report of the totals above their limits.
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<String>,
    /// The stale banks whose inputs lack this row, or have other counterparties in it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    missing_banks: Vec<String>,
}

impl ReportResult {
    fn new(report: Report, certificate: AuditDocument) -> Self {
        let rows = report.rows.into_iter().map(|row| ResultRow {
            rank: row.rank,
            counterparty_id: row.counterparty_id,
            name: row.name,
            missing_banks: row.missing_banks,
            limit: row.limit.map(format_amount),
            total_exposure: row.total_exposure.map(format_amount),
        });
        Self {
            job_id: report.job_id,
            report: report.report,
            currency: report.currency,
            as_of: report.as_of,
            min_holders: report.min_holders,
            rows: rows.collect(),
            included_banks: report.included_banks,
            absent_banks: report.absent_banks,
            stale_banks: report.stale_banks,
            stale_inputs: report.stale_inputs,
            skipping_banks: report.skipping_banks,
            possibly_skipping_banks: report.possibly_skipping_banks,
            group_floor_banks: report.group_floor_banks,
            certificate,
        }
    }
}

pub(super) fn build_router() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new()
        .routes(routes!(get_report))
        .routes(routes!(get_changes))
        .routes(routes!(follow_reports))
}

/// Fetch the result of a report, as its recipient
#[utoipa::path(get, path = "/v1/jobs/{id}/result", tag = "results",
    params(JobPath, ResultQuery, TimeoutQuery), responses(
    (status = 200, description = "The result.",
        content((ReportResult = "application/json"), (String = "text/csv"))),
    ErrorResponses))]
async fn get_report(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters {
        query, deadline, ..
    }: Parameters<ResultQuery>,
) -> Result<Response, ApiError> {
    let (result, certificate) = fetch_result(&state, id, &query, deadline).await?;
    let render_report = move || {
        let report = result.to_report()?;
        Ok(match query.format {
            ResultFormat::Json => Json(ReportResult::new(report, certificate)).into_response(),
            ResultFormat::Csv => {
                build_csv_response(report.render_csv(&query.select_columns(&report)))
            }
        })
    };
    state
        .run_blocking(&state.client, deadline, render_report)
        .await
}

/// Fetch the entries, exits and moves since the previous report of a series
#[utoipa::path(get, path = "/v1/jobs/{id}/changes", tag = "results",
    params(JobPath, ResultQuery, TimeoutQuery), responses(
    (status = 200, description = "The changes.",
        content((ReportChanges = "application/json"), (String = "text/csv"))),
    ErrorResponses))]
async fn get_changes(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters {
        query, deadline, ..
    }: Parameters<ResultQuery>,
) -> Result<Response, ApiError> {
    let (result, _) = fetch_result(&state, id, &query, deadline).await?;
    let comparison = state.client.compare_with_previous(result, deadline).await?;
    let render_changes = move || {
        Ok(match query.format {
            ResultFormat::Json => Json(comparison.compute_changes()).into_response(),
            ResultFormat::Csv => {
                build_csv_response(comparison.render_csv(&query.select_change_columns(&comparison)))
            }
        })
    };
    state
        .run_blocking(&state.client, deadline, render_changes)
        .await
}

/// Stream this and each later report until the series ends
///
/// `timeout` applies to each request to the parties.
#[utoipa::path(get, path = "/v1/jobs/{id}/results", tag = "results",
    params(JobPath, FollowQuery, TimeoutQuery), responses(
    (status = 200, description = "One JSON object per line.", body = ResultLine,
        content_type = "application/x-ndjson"),
    ErrorResponses))]
async fn follow_reports(
    State(mut state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters {
        query,
        deadline,
        timeout,
        ..
    }: Parameters<FollowQuery>,
) -> Result<impl IntoResponse, ApiError> {
    state.client = state.client.with_elapsed_time(Duration::ZERO);
    // Like the later downloads of a follower, this one continues while it makes progress.
    let client = state.client.clone().with_progress_timeout(timeout);
    let id = match client.get_job_for_display(&id, deadline).await {
        // Below quorum the stream waits, and a refusal becomes its last line.
        Err(ClientError::Timeout {
            is_disconnected: false,
            ..
        }) => id,
        job => {
            let job = job?;
            job.require_report()?;
            job.check_recipient(state.client.get_member(), query.report.as_deref())?;
            job.get_id()
        }
    };
    let cursor = ResultCursor::new(id, query.report);
    let lines = futures_util::stream::unfold(Some((state, cursor)), move |position| async move {
        let (state, mut cursor) = position?;
        let line = read_result_line(&state, &mut cursor, timeout)
            .await
            .transpose()?;
        let position = line.is_ok().then_some((state, cursor));
        let text = serde_json::to_string(&line.unwrap_or_else(ResultLine::Error));
        Some((text.map(|text| text + "\n"), position))
    });
    Ok((
        [(header::CONTENT_TYPE, "application/x-ndjson")],
        Body::from_stream(lines),
    ))
}

async fn read_result_line(
    state: &ApiState,
    cursor: &mut ResultCursor,
    timeout: Duration,
) -> Result<Option<ResultLine>, ApiError> {
    let result = match state.client.wait_for_next_result(cursor, timeout).await? {
        Some(Ok(result)) => result,
        Some(Err(failure)) => return Ok(Some(ResultLine::Failure(failure))),
        None => return Ok(None),
    };
    let certificate =
        AuditDocument::from_certificate(state.client.get_roster(), &result.certificate);
    // Other requests must not end the stream by their load.
    let deadline = state.client.compute_deadline(MAX_TIMEOUT);
    let report = state
        .run_blocking(&state.client, deadline, move || Ok(result.to_report()?))
        .await?;
    Ok(Some(ResultLine::Report(Box::new(ReportResult::new(
        report,
        certificate,
    )))))
}

pub(super) async fn fetch_result(
    state: &ApiState,
    mut id: JobId,
    query: &ResultQuery,
    deadline: Timestamp,
) -> Result<(JobResult, AuditDocument), ApiError> {
    let client = &state.client;
    if query.last_finished {
        id = client
            .find_last_finished(&id, query.report.as_deref(), deadline)
            .await?;
    }
    let result = client
        .get_named_result(&id, query.report.as_deref(), query.wait, deadline)
        .await?;
    let is_report_csv =
        matches!(query.format, ResultFormat::Csv) && result.job.get_custom_program().is_none();
    if query.columns.is_some() && !is_report_csv {
        return Err(ApiError::new(
            ErrorCode::InvalidRequest,
            "columns requires a report and format=csv",
        ));
    }
    let certificate = AuditDocument::from_certificate(client.get_roster(), &result.certificate);
    Ok((result, certificate))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_csv_of_changes_names_the_banks_that_the_previous_report_lacked() {
        let current = Report {
            rows: vec![quorate_files::ReportRow::default()],
            ..Report::default()
        };
        let previous = Report {
            job_id: "hourly@1".to_owned(),
            absent_banks: vec!["bank-04".to_owned()],
            ..Report::default()
        };
        let comparison = ReportComparison::new(current, Some(previous));
        let text =
            comparison.render_csv(&ResultQuery::default().select_change_columns(&comparison));
        let lines = Vec::from_iter(text.lines());
        assert!(
            lines[0].ends_with(",previous_job_id,previous_absent_banks"),
            "{text}"
        );
        assert!(lines[1].ends_with(",hourly@1,bank-04"), "{text}");
    }

    #[test]
    fn the_default_csv_names_the_banks_with_floored_groups() {
        let report = Report {
            rows: vec![quorate_files::ReportRow::default()],
            group_floor_banks: vec!["bank-02".to_owned()],
            ..Report::default()
        };
        let text = report.render_csv(&ResultQuery::default().select_columns(&report));
        assert!(
            text.ends_with(",group_floor_banks\n0,,,bank-02\n"),
            "{text}"
        );
    }
}
