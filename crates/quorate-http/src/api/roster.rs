//! The members, and the changes of them.

use axum::Json;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use quorate_client::{ChangeSummary, ProposalOptions, RosterStatus};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiState, ErrorResponses};
use crate::error::ApiError;
use crate::extract::{Parameters, TimeoutQuery};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct StatusQuery {
    /// Waits until a pending change is in effect.
    #[serde(default)]
    wait: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ApprovalQuery {
    /// The fingerprint of the new roster, in hexadecimal.
    fingerprint: String,
}

pub(super) fn build_router() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new()
        .routes(routes!(get_roster_status))
        .routes(routes!(propose_roster_change))
        .routes(routes!(approve_roster_change))
        .routes(routes!(withdraw_roster_change))
}

/// Read the current members, the pending changes, and whom they wait for
#[utoipa::path(get, path = "/v1/roster", tag = "roster", params(StatusQuery, TimeoutQuery), responses(
    (status = 200, description = "At least one party answered.", body = RosterStatus), ErrorResponses))]
async fn get_roster_status(
    Parameters {
        query,
        deadline,
        client,
        ..
    }: Parameters<StatusQuery>,
) -> Result<Json<RosterStatus>, ApiError> {
    Ok(Json(match query.wait {
        true => client.wait_for_pending_changes(deadline).await?,
        false => client.get_roster_status(deadline).await?,
    }))
}

/// Propose a change of the members, in place of this organization's pending proposal
#[utoipa::path(post, path = "/v1/roster/propose", tag = "roster", params(TimeoutQuery),
    request_body = ProposalOptions, responses(
    (status = 200, description = "The change is pending or in effect.", body = ChangeSummary), ErrorResponses))]
async fn propose_roster_change(
    State(state): State<ApiState>,
    Parameters {
        deadline, client, ..
    }: Parameters,
    request: Request,
) -> Result<Json<ChangeSummary>, ApiError> {
    let upload = state.read_upload(&client, deadline, request).await?;
    let parse_options = move || upload.parse_proposal();
    let options = state.run_blocking(&client, deadline, parse_options).await?;
    let roster = client.propose_from_options(&options, deadline).await?;
    Ok(Json(ChangeSummary::new(&roster)))
}

/// Approve a change, also after it has taken effect, and update this organization's policy
#[utoipa::path(post, path = "/v1/roster/approve", tag = "roster", params(ApprovalQuery, TimeoutQuery), responses(
    (status = 200, description = "The changes that were not approved before.", body = [ChangeSummary]), ErrorResponses))]
async fn approve_roster_change(
    Parameters {
        query,
        deadline,
        client,
        ..
    }: Parameters<ApprovalQuery>,
) -> Result<Json<Vec<ChangeSummary>>, ApiError> {
    let fingerprint = quorate_client::parse_fingerprint(&query.fingerprint)?;
    Ok(Json(
        client.approve_roster_change(fingerprint, deadline).await?,
    ))
}

/// Withdraw this organization's pending proposal
#[utoipa::path(post, path = "/v1/roster/withdraw", tag = "roster", params(TimeoutQuery), responses(
    (status = 204, description = "The organization has no pending proposal."), ErrorResponses))]
async fn withdraw_roster_change(
    Parameters {
        deadline, client, ..
    }: Parameters,
) -> Result<StatusCode, ApiError> {
    client.withdraw_roster_change(deadline).await?;
    Ok(StatusCode::NO_CONTENT)
}
