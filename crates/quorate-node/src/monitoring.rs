//! The HTTP endpoints `/metrics`, `/healthz` and `/readyz`.

use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use crate::event::{Event, EventSender};
use crate::metrics::Snapshot;

const EVENT_LOOP_TIMEOUT: Duration = Duration::from_secs(5);
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Failure = (StatusCode, &'static str);

/// Serves the endpoints until the runtime stops.
pub(crate) async fn serve_monitoring(
    listener: TcpListener,
    sender: EventSender,
) -> std::io::Result<()> {
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(get_health))
        .route("/readyz", get(get_readiness))
        .with_state(sender);
    axum::serve(listener, router).await
}

async fn get_metrics(State(sender): State<EventSender>) -> Result<impl IntoResponse, Failure> {
    let text = request_snapshot(&sender)
        .await?
        .encode_metrics()
        .map_err(|_| {
            (
                StatusCode::INTERNAL_SERVER_ERROR,
                "cannot encode the metrics\n",
            )
        })?;
    Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text))
}

async fn get_health(State(sender): State<EventSender>) -> Result<&'static str, Failure> {
    request_snapshot(&sender).await.map(|_| "ok\n")
}

async fn get_readiness(State(sender): State<EventSender>) -> Result<&'static str, Failure> {
    let is_ready = request_snapshot(&sender).await?.party.is_ready;
    is_ready.then_some("ok\n").ok_or((
        StatusCode::SERVICE_UNAVAILABLE,
        "the party has not synced with a quorum\n",
    ))
}

async fn request_snapshot(sender: &EventSender) -> Result<Snapshot, Failure> {
    let (reply, snapshot) = oneshot::channel();
    sender.send_event(Event::Inspect(reply));
    let result = tokio::time::timeout(EVENT_LOOP_TIMEOUT, snapshot).await;
    result.ok().and_then(Result::ok).ok_or((
        StatusCode::SERVICE_UNAVAILABLE,
        "the event loop does not respond\n",
    ))
}
