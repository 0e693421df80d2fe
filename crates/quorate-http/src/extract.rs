//! Extractors whose rejections are [`ApiError`]s.

use std::time::Duration;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::request::Parts;
use quorate_client::{JobId, NetworkClient, ProposalGuard};
use quorate_files::InputOptions;
use quorate_types::time::Timestamp;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use utoipa::IntoParams;

use crate::api::ApiState;
use crate::error::{ApiError, ErrorCode};

pub(crate) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(3600);

/// The job ID in the path.
#[derive(IntoParams)]
#[into_params(names("id"), parameter_in = Path)]
pub(crate) struct JobPath(
    /// The job. `name@N` is occurrence N of a series, and its plain name the latest occurrence.
    #[param(value_type = String, pattern = "^[A-Za-z0-9_.:-]{1,64}(@[1-9][0-9]{0,8})?$")]
    pub JobId,
);

impl FromRequestParts<ApiState> for JobPath {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> Result<Self, ApiError> {
        let Path(id) = Path::from_request_parts(parts, state).await?;
        Ok(Self(id))
    }
}

/// The query parameter that every operation takes.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct TimeoutQuery {
    /// The time after which the server answers 504, at most `1h`. Without it, an upload
    /// continues while it makes progress.
    #[serde(default, with = "humantime_serde")]
    #[param(value_type = Option<String>, default = "60s")]
    timeout: Option<Duration>,
}

/// The query of an operation that has no parameter besides `timeout`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EmptyQuery {}

/// The query parameters of an operation, and the deadline that `timeout` gives.
pub(crate) struct Parameters<T = EmptyQuery> {
    pub query: T,
    pub deadline: Timestamp,
    pub timeout: Duration,
    /// The client for this operation. Its progress extends a default timeout, and it changes nothing once the
    /// request's token is revoked.
    pub client: NetworkClient,
}

impl<T: DeserializeOwned> FromRequestParts<ApiState> for Parameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> Result<Self, ApiError> {
        Self::parse_pairs(
            parts.uri.query().unwrap_or_default().split('&'),
            parts,
            state,
        )
    }
}

/// The query of an operation whose body is a bank's input.
pub(crate) struct InputParameters<T>(pub Parameters<T>, pub InputOptions);

impl<T: DeserializeOwned> FromRequestParts<ApiState> for InputParameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> Result<Self, ApiError> {
        let options = InputOptions::into_params(|| None);
        let is_option = |pair: &&str| {
            options
                .iter()
                .any(|option| pair.split('=').next() == Some(&option.name))
        };
        let (option_pairs, other_pairs): (Vec<_>, Vec<_>) = parts
            .uri
            .query()
            .unwrap_or_default()
            .split('&')
            .partition(is_option);
        Ok(Self(
            Parameters::parse_pairs(other_pairs.into_iter(), parts, state)?,
            parse_query(&option_pairs)?,
        ))
    }
}

impl<T: DeserializeOwned> Parameters<T> {
    fn parse_pairs<'a>(
        pairs: impl Iterator<Item = &'a str>,
        parts: &Parts,
        state: &ApiState,
    ) -> Result<Self, ApiError> {
        // `T` refuses unknown parameters, so it must not see `timeout`.
        let (timeout_pairs, other_pairs): (Vec<_>, Vec<_>) =
            pairs.partition(|pair| pair.starts_with("timeout="));
        let timeout = parse_query::<TimeoutQuery>(&timeout_pairs)?.timeout;
        let client = match timeout {
            Some(_) => state.client.clone(),
            None => (state.client.clone()).with_progress_timeout(DEFAULT_TIMEOUT),
        };
        let guard = parts.extensions.get::<ProposalGuard>().cloned();
        let client = guard
            .into_iter()
            .fold(client, NetworkClient::with_proposal_guard);
        let timeout = timeout.unwrap_or(DEFAULT_TIMEOUT);
        if timeout > MAX_TIMEOUT {
            let message = format!("timeout {timeout:?} exceeds the limit of {MAX_TIMEOUT:?}");
            return Err(ApiError::new(ErrorCode::InvalidRequest, message));
        }
        Ok(Self {
            query: parse_query(&other_pairs)?,
            deadline: state.client.compute_deadline(timeout),
            timeout,
            client,
        })
    }
}

fn parse_query<T: DeserializeOwned>(pairs: &[&str]) -> Result<T, ApiError> {
    let uri = format!("/?{}", pairs.join("&")).parse();
    let uri = uri.map_err(|error| ApiError::new(ErrorCode::InvalidRequest, error))?;
    let Query(query) = Query::try_from_uri(&uri)
        .map_err(|rejection| ApiError::new(ErrorCode::InvalidRequest, rejection.body_text()))?;
    Ok(query)
}
