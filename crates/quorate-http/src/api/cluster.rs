//! The organization and the health of the cluster.

use axum::extract::State;
use axum::{Extension, Json};
use quorate_client::{ClusterStatus, TokenRole};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiState, ErrorResponses};
use crate::access::Caller;
use crate::error::ApiError;
use crate::extract::{Parameters, TimeoutQuery};

/// The organization that the server acts for.
#[derive(Serialize, ToSchema)]
struct Organization {
    /// Its name in the roster.
    name: String,
    /// Whether it submits inputs.
    is_bank: bool,
    /// The names of all banks, in roster order.
    banks: Vec<String>,
    /// The names of the members that run a party, in roster order.
    parties: Vec<String>,
    /// The number of parties that may collude: t.
    threshold: usize,
    /// The fingerprint of the roster, in hexadecimal.
    roster_fingerprint: String,
    /// The name of the request's token.
    token_name: String,
    /// The role of the request's token.
    token_role: TokenRole,
    /// The version of the server.
    version: &'static str,
}

pub(super) fn build_router() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new()
        .routes(routes!(get_organization))
        .routes(routes!(get_cluster_status))
}

/// Read which organization the server acts for
#[utoipa::path(get, path = "/v1/organization", tag = "cluster", responses(
    (status = 200, description = "The organization.", body = Organization), ErrorResponses))]
async fn get_organization(
    State(state): State<ApiState>,
    Extension(caller): Extension<Caller>,
) -> Json<Organization> {
    let (roster, member) = (state.client.get_roster(), state.client.get_member());
    Json(Organization {
        name: state.client.get_name().to_owned(),
        is_bank: roster.get_bank(member).is_some(),
        banks: state.client.get_bank_names(),
        parties: roster
            .iter_party_members()
            .map(|member| member.name.clone())
            .collect(),
        threshold: roster.get_parameters().threshold,
        roster_fingerprint: roster.get_fingerprint().to_string(),
        token_name: caller.name,
        token_role: caller.role,
        version: env!("CARGO_PKG_VERSION"),
    })
}

/// Read who is responsive, the slack, and which parties can stop
#[utoipa::path(get, path = "/v1/cluster", tag = "cluster", params(TimeoutQuery), responses(
    (status = 200, description = "At least one party answered.", body = ClusterStatus),
    ErrorResponses))]
async fn get_cluster_status(
    State(state): State<ApiState>,
    Parameters { deadline, .. }: Parameters,
) -> Result<Json<ClusterStatus>, ApiError> {
    Ok(Json(state.client.get_cluster_status(deadline).await?))
}
