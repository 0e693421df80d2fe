//! Creating, describing and cancelling jobs.

use axum::Json;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use quorate_client::{
    AmendmentCheck, AmendmentOptions, JobDescription, JobOptions, JobParameters, JobStatus,
    JobTrace, ListOptions, ListSource, NetworkClient, RestatementOptions,
};
use quorate_types::time::Timestamp;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiState, ErrorResponses, build_csv_response};
use crate::error::{ApiError, ErrorCode};
use crate::extract::{JobPath, Parameters, TimeoutQuery};
use crate::upload::{CounterpartyRow, TableFile, Upload};

pub(super) fn build_router() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new()
        .routes(routes!(list_jobs))
        .routes(routes!(create_report, get_job_status))
        .routes(routes!(get_trace))
        .routes(routes!(get_specification))
        .routes(routes!(get_counterparties))
        .routes(routes!(cancel_job))
        .routes(routes!(amend_series))
        .routes(routes!(check_amendment))
        .routes(routes!(restate_occurrence))
}

/// List jobs by series and time
#[utoipa::path(get, path = "/v1/jobs", tag = "jobs", params(ListOptions, TimeoutQuery), responses(
    (status = 200, description = "A page of jobs, newest first.", body = Vec<JobStatus>),
    ErrorResponses))]
async fn list_jobs(
    State(state): State<ApiState>,
    Parameters {
        query, deadline, ..
    }: Parameters<ListOptions>,
) -> Result<Json<Vec<JobStatus>>, ApiError> {
    Ok(Json(state.client.list_job_page(&query, deadline).await?))
}

/// Create a concentration report or a series of them
///
/// The body is the counterparty list. Repeating the request is a success, and the same ID with
/// other parameters is refused.
#[utoipa::path(put, path = "/v1/jobs/{id}", tag = "jobs", params(JobPath, JobOptions, TimeoutQuery),
    request_body(content(
        (TableFile = "application/octet-stream"), (Vec<CounterpartyRow> = "application/json"))),
    responses((status = 200, description = "The job exists.", body = JobDescription), ErrorResponses))]
async fn create_report(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    parameters: Parameters<JobOptions>,
    request: Request,
) -> Result<Json<JobDescription>, ApiError> {
    create_job(&state, parameters, request, move |mut options, upload| {
        let list = upload.parse_counterparties(&mut options)?;
        Ok(options.build_report(id, list)?)
    })
    .await
}

/// Creates the job that `build_parameters` derives from the query and the body.
pub(super) async fn create_job(
    state: &ApiState,
    Parameters {
        query,
        deadline,
        client,
        ..
    }: Parameters<JobOptions>,
    request: Request,
    build_parameters: impl FnOnce(JobOptions, &Upload) -> Result<JobParameters, ApiError>
    + Send
    + 'static,
) -> Result<Json<JobDescription>, ApiError> {
    let upload = state.read_upload(&client, deadline, request).await?;
    let parse_upload = move || Ok((build_parameters(query, &upload)?, upload.into_permit()));
    let (parameters, _permit) = state.run_blocking(&client, deadline, parse_upload).await?;
    let mut job = client.create_job(&parameters, deadline).await?;
    // A repeated creation returns the first specification of the series.
    let id = job.get_id();
    if id.get_occurrence().is_some() {
        let instance = client.get_amended_instance(&id, deadline).await?;
        if instance.get_specification().get_amendment().is_some() {
            job = client.get_job_for_display(&id, deadline).await?;
        }
    }
    Ok(Json(job.build_description(state.client.get_roster())))
}

/// Change a series from its next occurrence on
///
/// The body is the new counterparty list, or empty. The series keeps what the request omits, and
/// repeating the request is a success.
#[utoipa::path(post, path = "/v1/jobs/{id}/amend", tag = "jobs", params(JobPath, AmendmentOptions, TimeoutQuery),
    request_body(content(
        (Option<TableFile> = "application/octet-stream"), (Option<Vec<CounterpartyRow>> = "application/json"))),
    responses((status = 200, description = "The next occurrence.", body = JobDescription), ErrorResponses))]
async fn amend_series(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters {
        query,
        deadline,
        client,
        ..
    }: Parameters<AmendmentOptions>,
    request: Request,
) -> Result<Json<JobDescription>, ApiError> {
    let (list, _permits) = read_amended_list(&state, &client, deadline, request).await?;
    let job = client.amend_series(&id, query, list, deadline).await?;
    Ok(Json(job.build_description(state.client.get_roster())))
}

/// Name the banks whose policies would refuse an amendment, without making it
#[utoipa::path(post, path = "/v1/jobs/{id}/amend/check", tag = "jobs", params(JobPath, AmendmentOptions, TimeoutQuery),
    request_body(content(
        (Option<TableFile> = "application/octet-stream"), (Option<Vec<CounterpartyRow>> = "application/json"))),
    responses((status = 200, description = "The refusals, if any.", body = AmendmentCheck), ErrorResponses))]
async fn check_amendment(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters {
        query,
        deadline,
        client,
        ..
    }: Parameters<AmendmentOptions>,
    request: Request,
) -> Result<Json<AmendmentCheck>, ApiError> {
    let (list, _permits) = read_amended_list(&state, &client, deadline, request).await?;
    Ok(Json(
        client.check_amendment(&id, query, list, deadline).await?,
    ))
}

/// Returns the list in the body of `request`, and the permits that bound the memory of amendments.
async fn read_amended_list<'a>(
    state: &'a ApiState,
    client: &NetworkClient,
    deadline: Timestamp,
    request: Request,
) -> Result<(Option<ListSource>, impl Send + use<'a>), ApiError> {
    let upload = state.read_upload(client, deadline, request).await?;
    let parse_upload = move || Ok((upload.to_list_source()?, upload.into_permit()));
    let (list, upload_permit) = state.run_blocking(client, deadline, parse_upload).await?;
    let list_permit = state.acquire_list_permit(client, deadline).await?;
    Ok((list, (upload_permit, list_permit)))
}

/// Repeat a finished occurrence as a new job, in which one bank corrects its input
#[utoipa::path(post, path = "/v1/jobs/{id}/restate", tag = "jobs", params(JobPath, RestatementOptions, TimeoutQuery),
    responses((status = 200, description = "The new job exists.", body = JobDescription), ErrorResponses))]
async fn restate_occurrence(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters {
        query,
        deadline,
        client,
        ..
    }: Parameters<RestatementOptions>,
) -> Result<Json<JobDescription>, ApiError> {
    let job = client.restate_occurrence(&id, query, deadline).await?;
    Ok(Json(job.build_description(state.client.get_roster())))
}

/// Read the state and the progress of a job
#[utoipa::path(get, path = "/v1/jobs/{id}", tag = "jobs", params(JobPath, TimeoutQuery), responses(
    (status = 200, description = "Below quorum, the view of the reachable parties.", body = JobStatus),
    ErrorResponses))]
async fn get_job_status(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters { deadline, .. }: Parameters,
) -> Result<Json<JobStatus>, ApiError> {
    Ok(Json(state.client.get_status(&id, deadline).await?))
}

/// Read where the time of a job has gone
#[utoipa::path(get, path = "/v1/jobs/{id}/trace", tag = "jobs", params(JobPath, TimeoutQuery), responses(
    (status = 200, description = "What the reachable parties have measured.", body = JobTrace),
    ErrorResponses))]
async fn get_trace(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters { deadline, .. }: Parameters,
) -> Result<Json<JobTrace>, ApiError> {
    Ok(Json(state.client.get_trace(&[id], deadline).await?))
}

/// Read what a job computes, and for whom
#[utoipa::path(get, path = "/v1/jobs/{id}/specification", tag = "jobs",
    params(JobPath, TimeoutQuery), responses(
    (status = 200, description = "The specification.", body = JobDescription), ErrorResponses))]
async fn get_specification(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters { deadline, .. }: Parameters,
) -> Result<Json<JobDescription>, ApiError> {
    let job = state.client.get_job_for_display(&id, deadline).await?;
    Ok(Json(job.build_description(state.client.get_roster())))
}

/// Download the counterparty list, with every cell that the job uses
#[utoipa::path(get, path = "/v1/jobs/{id}/counterparties", tag = "jobs",
    params(JobPath, TimeoutQuery), responses(
    (status = 200, description = "The list.", body = String, content_type = "text/csv"),
    ErrorResponses))]
async fn get_counterparties(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters { deadline, .. }: Parameters,
) -> Result<impl IntoResponse, ApiError> {
    let tables = state.client.get_job_tables(&id, deadline).await?;
    if tables.job.counterparties.is_none() {
        let message = format!("job {id} has no counterparty list");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    let write_csv = move || Ok(tables.list_cells()?.to_csv());
    let text = state
        .run_blocking(&state.client, deadline, write_csv)
        .await?;
    Ok(build_csv_response(text))
}

/// Cancel a job or an occurrence before it is due, or end a series
#[utoipa::path(post, path = "/v1/jobs/{id}/cancel", tag = "jobs", params(JobPath, TimeoutQuery),
    responses((status = 204, description = "The job is cancelled."), ErrorResponses))]
async fn cancel_job(
    JobPath(id): JobPath,
    Parameters {
        deadline, client, ..
    }: Parameters,
) -> Result<StatusCode, ApiError> {
    client.cancel_job(&id, deadline).await?;
    Ok(StatusCode::NO_CONTENT)
}
