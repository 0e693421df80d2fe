//! The export of a period's results.

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use quorate_client::{ClientError, ExportOptions};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiState, ErrorResponses};
use crate::error::ApiError;
use crate::extract::{Parameters, TimeoutQuery};

pub(super) fn build_router() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new().routes(routes!(export_results))
}

/// Stream this member's results of a period, with its signature and their certificates
///
/// `timeout` applies to each request to the parties. A later error aborts the response, and
/// `quorate audit verify` refuses an incomplete export.
#[utoipa::path(get, path = "/v1/audit/export", tag = "results", params(ExportOptions, TimeoutQuery), responses(
    (status = 200, description = "The file of `quorate audit export`.", body = String,
        content_type = "application/x-ndjson"),
    ErrorResponses))]
async fn export_results(
    State(state): State<ApiState>,
    Parameters { query, timeout, .. }: Parameters<ExportOptions>,
) -> Result<impl IntoResponse, ApiError> {
    let mut export = state.client.start_export(&query, timeout).await?;
    let first_lines = export.read_lines().await?;
    let later_lines = stream::try_unfold(export, |mut export| async move {
        Ok::<_, ClientError>(export.read_lines().await?.map(|text| (text, export)))
    });
    Ok((
        [(header::CONTENT_TYPE, "application/x-ndjson")],
        Body::from_stream(stream::iter(first_lines.map(Ok)).chain(later_lines)),
    ))
}
