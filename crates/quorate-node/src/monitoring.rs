//! The HTTP endpoints `/metrics`, `/healthz` and `/readyz`.

use std::collections::VecDeque;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use quorate_transport::{FENCE_REASON, compute_descriptor_share};
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::event::{Event, EventSender};
use crate::metrics::{ProcessState, encode_waiting_metrics};

const MAX_CONNECTION_COUNT: usize = 64;
const EVENT_LOOP_TIMEOUT: Duration = Duration::from_secs(5);
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

const JOINING_REASON: &str = "the party waits for a change of the roster that adds it, or for the peers that confirm its bootstrap or its copied state file\n";
const REPLACED_KEY_REASON: &str =
    "the roster has replaced the identity key of this party; start it with the current key\n";

type Failure = (StatusCode, &'static str);

/// Serves the endpoints until the runtime stops. A connection above the limit closes the oldest
/// one, so idle connections neither use up the file descriptors nor lock out a scraper.
pub(crate) async fn serve_monitoring(mut listener: TcpListener, sender: EventSender) {
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(get_health))
        .route("/readyz", get(get_readiness))
        .with_state(sender);
    let max_connection_count = MAX_CONNECTION_COUNT.min(compute_descriptor_share(32));
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        connections.retain(|connection| !connection.is_finished());
        if connections.len() >= max_connection_count
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
            let _ = oldest.await;
        }
        let service = TowerToHyperService::new(router.clone());
        let connection = http1::Builder::new().serve_connection(TokioIo::new(stream), service);
        connections.push_back(tokio::spawn(connection));
    }
}

async fn get_metrics(State(sender): State<EventSender>) -> Result<impl IntoResponse, Failure> {
    let text = match request_state(&sender).await? {
        ProcessState::Running(snapshot) => snapshot.encode_metrics(),
        ProcessState::WaitingToJoin => encode_waiting_metrics(),
        // The cluster counts on this party, so a failed scrape is a true alert.
        ProcessState::Starting => return Err((StatusCode::SERVICE_UNAVAILABLE, JOINING_REASON)),
        ProcessState::ReplacedKey => {
            return Err((StatusCode::SERVICE_UNAVAILABLE, REPLACED_KEY_REASON));
        }
    };
    let text = text.map_err(|_| {
        (
            StatusCode::INTERNAL_SERVER_ERROR,
            "cannot encode the metrics\n",
        )
    })?;
    Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text))
}

async fn get_health(State(sender): State<EventSender>) -> Result<&'static str, Failure> {
    request_state(&sender).await.map(|_| "ok\n")
}

async fn get_readiness(State(sender): State<EventSender>) -> Result<&'static str, Failure> {
    let snapshot = match request_state(&sender).await? {
        ProcessState::Running(snapshot) => snapshot,
        ProcessState::ReplacedKey => {
            return Err((StatusCode::SERVICE_UNAVAILABLE, REPLACED_KEY_REASON));
        }
        ProcessState::WaitingToJoin | ProcessState::Starting => {
            return Err((StatusCode::SERVICE_UNAVAILABLE, JOINING_REASON));
        }
    };
    if snapshot.is_fenced {
        return Err((StatusCode::SERVICE_UNAVAILABLE, FENCE_REASON));
    }
    if snapshot.storage.health.get_error().is_some() {
        return Err((
            StatusCode::SERVICE_UNAVAILABLE,
            "the disk is full or failing\n",
        ));
    }
    if snapshot.party.responsive_peer_count + 1 < snapshot.quorum_size {
        return Err((
            StatusCode::SERVICE_UNAVAILABLE,
            "the party is not in contact with a quorum\n",
        ));
    }
    if !snapshot.party.is_ready {
        return Err((
            StatusCode::SERVICE_UNAVAILABLE,
            "the party has not synced with a quorum\n",
        ));
    }
    snapshot.party.has_rejoined_jobs.then_some("ok\n").ok_or((
        StatusCode::SERVICE_UNAVAILABLE,
        "the party has not rejoined the running jobs\n",
    ))
}

async fn request_state(sender: &EventSender) -> Result<ProcessState, Failure> {
    let (reply, state) = oneshot::channel();
    sender.send_event(Event::Inspect(reply));
    let result = tokio::time::timeout(EVENT_LOOP_TIMEOUT, state).await;
    result.ok().and_then(Result::ok).ok_or((
        StatusCode::SERVICE_UNAVAILABLE,
        "the event loop does not respond\n",
    ))
}
