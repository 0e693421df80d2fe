//! The named tokens.

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use quorate_client::{ProposalGuard, TokenError, TokenRole, TokenSummary};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiState, ErrorResponses};
use crate::error::ApiError;
use crate::extract::Parameters;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct CreateQuery {
    /// What the token permits.
    #[param(inline)]
    role: TokenRole,
}

/// A new token.
#[derive(Serialize, ToSchema)]
struct CreatedToken {
    /// The secret, which cannot be read again.
    token: String,
}

pub(super) fn build_router() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new()
        .routes(routes!(list_tokens))
        .routes(routes!(create_token))
        .routes(routes!(revoke_token))
}

/// List the named tokens
#[utoipa::path(get, path = "/v1/tokens", tag = "tokens", responses(
    (status = 200, description = "The tokens, without their secrets.", body = Vec<TokenSummary>),
    ErrorResponses))]
async fn list_tokens(State(state): State<ApiState>) -> Result<Json<Vec<TokenSummary>>, ApiError> {
    Ok(Json(
        state.token_store.list_tokens().map_err(TokenError::from)?,
    ))
}

/// Create a token
///
/// A name that is in use is refused. If the answer is lost, revoke the token and create it again.
#[utoipa::path(post, path = "/v1/tokens/{name}", tag = "tokens",
    params(("name" = String, Path, description = "Identifies its holder in the log."), CreateQuery),
    responses((status = 200, description = "The token is valid.", body = CreatedToken), ErrorResponses))]
async fn create_token(
    State(state): State<ApiState>,
    Extension(guard): Extension<ProposalGuard>,
    name: Result<Path<String>, PathRejection>,
    Parameters {
        query, deadline, ..
    }: Parameters<CreateQuery>,
) -> Result<Json<CreatedToken>, ApiError> {
    let (Path(name), store) = (name?, state.token_store.clone().with_guard(guard));
    let create = move || Ok(store.create_token(&name, query.role)?.to_string());
    let token = state.run_blocking(&state.client, deadline, create).await?;
    Ok(Json(CreatedToken { token }))
}

/// Revoke a token
#[utoipa::path(post, path = "/v1/tokens/{name}/revoke", tag = "tokens",
    params(("name" = String, Path, description = "The token's name.")),
    responses((status = 204, description = "The token is refused from now on."), ErrorResponses))]
async fn revoke_token(
    State(state): State<ApiState>,
    Extension(guard): Extension<ProposalGuard>,
    name: Result<Path<String>, PathRejection>,
    Parameters { deadline, .. }: Parameters,
) -> Result<StatusCode, ApiError> {
    let (Path(name), store) = (name?, state.token_store.clone().with_guard(guard));
    let revoke = move || Ok(store.revoke_token(&name)?);
    state.run_blocking(&state.client, deadline, revoke).await?;
    Ok(StatusCode::NO_CONTENT)
}
