//! Jobs on the inputs of finished ones.

use axum::Json;
use axum::extract::{Request, State};
use quorate_client::{
    FollowUpBudget, FollowUpOptions, FollowUpSummary, JobDescription, ListOptions,
};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiState, ErrorResponses};
use crate::error::ApiError;
use crate::extract::{JobPath, Parameters, TimeoutQuery};

pub(super) fn build_router() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new()
        .routes(routes!(create_follow_up))
        .routes(routes!(get_follow_up_budget))
        .routes(routes!(list_follow_ups))
}

/// Create a job on the saved inputs and the list of a finished one
///
/// It runs `reports`, or the program file in the body. Repeating the request is a success, and spends no
/// further budget.
#[utoipa::path(put, path = "/v1/jobs/{id}/follow-up", tag = "follow-ups",
    params(JobPath, FollowUpOptions, TimeoutQuery), request_body = Option<Object>,
    responses((status = 200, description = "The job exists.", body = JobDescription), ErrorResponses))]
async fn create_follow_up(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters {
        query,
        deadline,
        client,
        ..
    }: Parameters<FollowUpOptions>,
    request: Request,
) -> Result<Json<JobDescription>, ApiError> {
    let upload = state.read_upload(&client, deadline, request).await?;
    let parse_upload = move || Ok((upload.parse_follow_up_program()?, upload.into_permit()));
    let (program, _upload_permit) = state.run_blocking(&client, deadline, parse_upload).await?;
    let _permit = state.acquire_list_permit(&client, deadline).await?;
    let options = FollowUpOptions { program, ..query };
    let job = client.create_follow_up(&id, &options, deadline).await?;
    Ok(Json(job.build_description(state.client.get_roster())))
}

/// Read which follow-ups the inputs of a finished job allow, and how many remain
#[utoipa::path(get, path = "/v1/jobs/{id}/budget", tag = "follow-ups", params(JobPath, TimeoutQuery), responses(
    (status = 200, description = "The budget.", body = FollowUpBudget), ErrorResponses))]
async fn get_follow_up_budget(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters { deadline, .. }: Parameters,
) -> Result<Json<FollowUpBudget>, ApiError> {
    Ok(Json(
        state.client.get_follow_up_budget(&id, deadline).await?,
    ))
}

/// List what has been asked of saved inputs
///
/// `series` names the source.
#[utoipa::path(get, path = "/v1/follow-ups", tag = "follow-ups", params(ListOptions, TimeoutQuery), responses(
    (status = 200, description = "A page of follow-ups, newest first.", body = Vec<FollowUpSummary>),
    ErrorResponses))]
async fn list_follow_ups(
    State(state): State<ApiState>,
    Parameters {
        query, deadline, ..
    }: Parameters<ListOptions>,
) -> Result<Json<Vec<FollowUpSummary>>, ApiError> {
    Ok(Json(state.client.list_follow_ups(&query, deadline).await?))
}
