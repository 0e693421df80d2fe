//! The request log, `/metrics`, `/healthz` and `/readyz`. None of them holds job data.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{MatchedPath, Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::access::Caller;
use crate::api::ApiState;
use crate::error::{ApiError, ErrorCode};

const READINESS_TIMEOUT: Duration = Duration::from_secs(2);
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    method: &'static str,
    route: String,
    status: u16,
}

/// The metrics of the server.
pub(crate) struct Metrics {
    registry: Registry,
    durations: Family<RequestLabels, Histogram>,
    pub refused_connections: Counter,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let durations: Family<_, Histogram> =
            Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.004, 2.5, 12)));
        let refused_connections = Counter::default();
        let mut registry = Registry::with_prefix("quorate_http");
        registry.register(
            "request_duration_seconds",
            "Time from the request's headers to the response",
            durations.clone(),
        );
        registry.register(
            "refused_connections",
            "Connections over the limit",
            refused_connections.clone(),
        );
        Self {
            registry,
            durations,
            refused_connections,
        }
    }
}

/// Counts and logs a request by its route pattern, so that no text of the client is recorded.
pub(crate) async fn record_request(
    State(metrics): State<Arc<Metrics>>,
    request: Request,
    next: Next,
) -> Response {
    let started_at = Instant::now();
    let method = (["GET", "PUT", "POST"].into_iter())
        .find(|name| request.method() == *name)
        .unwrap_or("other");
    let matched_path = request.extensions().get::<MatchedPath>();
    let route = matched_path.map_or("other", MatchedPath::as_str).to_owned();
    let response = next.run(request).await;
    let (status, seconds) = (
        response.status().as_u16(),
        started_at.elapsed().as_secs_f64(),
    );
    let token = (response.extensions().get::<Caller>()).map(|caller| caller.name.as_str());
    match response.extensions().get::<ErrorCode>() {
        Some(code) => tracing::info!(
            token,
            method,
            route,
            status,
            seconds,
            ?code,
            "request failed"
        ),
        None if method == "GET" => {
            tracing::debug!(token, method, route, status, seconds, "request")
        }
        None => tracing::info!(token, method, route, status, seconds, "request"),
    }
    let labels = RequestLabels {
        method,
        route,
        status,
    };
    metrics.durations.get_or_create(&labels).observe(seconds);
    response
}

/// Returns the routes that need no token.
pub(crate) fn build_router() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new()
        .routes(routes!(get_health))
        .routes(routes!(get_readiness))
        .routes(routes!(get_metrics))
}

/// Check that the server responds
#[utoipa::path(get, path = "/healthz", tag = "monitoring", security(()),
    responses((status = 200, description = "The server responds.", body = String)))]
async fn get_health() -> &'static str {
    "ok\n"
}

/// Check that a quorum of parties is ready
#[utoipa::path(get, path = "/readyz", tag = "monitoring", security(()), responses(
    (status = 200, description = "2t+1 parties are ready.", body = String),
    (status = 503, description = "Fewer were ready within 2 s.", body = ApiError)))]
async fn get_readiness(State(state): State<ApiState>) -> Result<&'static str, ApiError> {
    let deadline = state.client.compute_deadline(READINESS_TIMEOUT);
    let readiness = state.client.wait_until_ready(deadline).await;
    readiness.map_err(|error| ApiError::new(ErrorCode::Unavailable, error))?;
    Ok("ok\n")
}

/// Read the server's Prometheus metrics
#[utoipa::path(get, path = "/metrics", tag = "monitoring", security(()), responses(
    (status = 200, description = "OpenMetrics text.", body = String,
        content_type = "application/openmetrics-text")))]
async fn get_metrics(State(state): State<ApiState>) -> Result<impl IntoResponse, ApiError> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &state.metrics.registry)
        .map_err(|error| ApiError::new(ErrorCode::Internal, error))?;
    Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text))
}
