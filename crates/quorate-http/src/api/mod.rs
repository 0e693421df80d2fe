//! The routes under `/v1` and their OpenAPI document.

mod audit;
mod cluster;
mod follow_ups;
mod inputs;
mod jobs;
mod manifest;
mod programs;
mod results;
mod roster;
mod tokens;

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::header;
use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use quorate_client::{NetworkClient, SubmissionQueue, TokenStore};
use quorate_types::time::Timestamp;
use tokio::sync::Semaphore;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{IntoResponses, OpenApi};
use utoipa_axum::router::OpenApiRouter;

use crate::access::{Authenticator, authorize_request};
use crate::error::{ApiError, ErrorCode};
use crate::monitoring::{self, Metrics};
use crate::upload::{Upload, UploadBudget};

/// Bounds the memory of parsing, which can be several times that of a body.
const MAX_BLOCKING_TASK_COUNT: usize = 4;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Quorate",
        description = "Acts for one organization in a Quorate cluster. Every operation on the \
            cluster is idempotent: after a timeout the outcome is unknown, so repeat the request."
    ),
    components(schemas(ApiError)),
    security(("token" = []))
)]
struct ApiDocument;

/// The error responses of every operation.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "only the schema is used")]
enum ErrorResponses {
    /// The request is refused. `code` names the class and `message` the cause.
    #[response(status = "4XX")]
    Refused(ApiError),
    /// The cluster is unavailable or did not answer before the timeout.
    #[response(status = "5XX")]
    Failed(ApiError),
}

/// What all handlers share.
#[derive(Clone)]
pub(crate) struct ApiState {
    pub client: NetworkClient,
    pub metrics: Arc<Metrics>,
    token_store: TokenStore,
    uploads: UploadBudget,
    blocking_permits: Arc<Semaphore>,
    /// An amendment or a follow-up parses its list between two waits for the cluster, so it takes no blocking permit.
    list_permits: Arc<Semaphore>,
    submissions: SubmissionQueue,
}

impl ApiState {
    pub(crate) fn new(
        client: NetworkClient,
        metrics: Arc<Metrics>,
        token_store: TokenStore,
    ) -> Self {
        Self {
            client,
            metrics,
            token_store,
            uploads: UploadBudget::new(),
            blocking_permits: Arc::new(Semaphore::new(MAX_BLOCKING_TASK_COUNT)),
            list_permits: Arc::new(Semaphore::new(MAX_BLOCKING_TASK_COUNT)),
            submissions: SubmissionQueue::default(),
        }
    }

    /// Reads the body of `request` until `deadline`. Its arrival is progress of `client`.
    async fn read_upload(
        &self,
        client: &NetworkClient,
        deadline: Timestamp,
        request: Request,
    ) -> Result<Upload, ApiError> {
        let upload = self
            .uploads
            .read_upload(request, || client.record_progress());
        client
            .run_local_step("reading the request body", deadline, upload)
            .await?
    }

    async fn acquire_list_permit(
        &self,
        client: &NetworkClient,
        deadline: Timestamp,
    ) -> Result<impl Send + use<'_>, ApiError> {
        let step = "waiting for earlier amendments and follow-ups";
        Ok((client.run_local_step(step, deadline, self.list_permits.acquire())).await?)
    }

    /// Runs `task`, whose time grows with the size of a file, off the I/O threads. After `deadline`,
    /// a task that has started keeps its permit until it ends.
    async fn run_blocking<T: Send + 'static>(
        &self,
        client: &NetworkClient,
        deadline: Timestamp,
        task: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let run_task = async {
            let permit = self.blocking_permits.clone().acquire_owned().await;
            tokio::task::spawn_blocking(move || {
                let _permit = permit;
                task()
            })
            .await
        };
        (client
            .run_computation("processing a file", deadline, run_task)
            .await?)
            .map_err(|_| ApiError::new(ErrorCode::Internal, "the request's task panicked"))?
    }
}

/// Returns the API, the monitoring routes and `/openapi.json`.
pub(crate) fn build_router(state: ApiState, authenticator: Authenticator) -> Router {
    let require_token = from_fn_with_state(Arc::new(authenticator), authorize_request);
    let (router, mut document) = OpenApiRouter::with_openapi(ApiDocument::openapi())
        .merge(cluster::build_router())
        .merge(roster::build_router())
        .merge(jobs::build_router())
        .merge(follow_ups::build_router())
        .merge(inputs::build_router())
        .merge(manifest::build_router())
        .merge(results::build_router())
        .merge(programs::build_router())
        .merge(audit::build_router())
        .merge(tokens::build_router())
        .route_layer(require_token)
        .merge(monitoring::build_router())
        .split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    (document.components.get_or_insert_default()).add_security_scheme("token", scheme);
    let text = document
        .to_pretty_json()
        .expect("the document's maps have string keys");
    let response = ([(header::CONTENT_TYPE, "application/json")], text);
    router
        .route("/openapi.json", get(response))
        .with_state(state)
}

fn build_csv_response(text: String) -> Response {
    ([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], text).into_response()
}
