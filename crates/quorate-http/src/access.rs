//! Authenticates a request, checks its token's role, and logs who reads a result or changes anything.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::{Method, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use quorate_client::{OWNER_TOKEN_NAME, ProposalGuard, TokenRole, TokenStore};

use crate::error::{ApiError, ErrorCode};
use crate::extract::DEFAULT_TIMEOUT;
use crate::guard::get_header;
use crate::token::{Token, hash_bearer_token};

/// The route whose stream reports an error in its last line.
const RESULT_STREAM_ROUTE: &str = "/v1/jobs/{id}/results";
/// The query parameters that name the object of a request. Others can hold an amount.
const LOGGED_PARAMETERS: [&str; 9] = [
    "report",
    "new_id",
    "inputs_from",
    "bank",
    "fingerprint",
    "role",
    "series",
    "since",
    "until",
];
const MAX_LOGGED_LENGTH: usize = 256;

/// The `tracing` target of the access log, which no filter may disable.
pub const ACCESS_LOG_TARGET: &str = "quorate_http::access";

/// Calls a function that logs, and returns whether its lines have left the process.
pub type LogConfirmation = fn(&dyn Fn()) -> BoxFuture<'static, bool>;

/// The classes of operations.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Permission {
    ReadStatus,
    ReadResults,
    Submit,
    Administer,
}

impl Permission {
    /// A route that is not listed needs an administrator.
    fn from_route(method: &Method, route: &str) -> Self {
        let is_read = matches!(*method, Method::GET | Method::HEAD);
        match route.strip_prefix("/v1/jobs/{id}").unwrap_or(route) {
            "/v1/organization" | "/v1/cluster" | "/v1/roster" | "/v1/jobs" if is_read => {
                Self::ReadStatus
            }
            "/v1/follow-ups" | "/budget" if is_read => Self::ReadStatus,
            "" | "/trace" | "/specification" | "/counterparties" | "/program" if is_read => {
                Self::ReadStatus
            }
            "/result" | "/changes" | "/results" | "/outputs" | "/v1/audit/export" if is_read => {
                Self::ReadResults
            }
            "/input" | "/input/check" | "/arrays" | "/v1/inputs" => Self::Submit,
            _ => Self::Administer,
        }
    }

    /// Returns the role that has it besides an administrator, or `None` if all have it.
    fn get_required_role(self) -> Option<TokenRole> {
        match self {
            Self::ReadStatus => None,
            Self::ReadResults => Some(TokenRole::Viewer),
            Self::Submit => Some(TokenRole::Submitter),
            Self::Administer => Some(TokenRole::Administrator),
        }
    }
}

/// The holder of a request's token.
#[derive(Clone)]
pub(crate) struct Caller {
    pub name: String,
    pub role: TokenRole,
}

impl Caller {
    fn check_permission(&self, permission: Permission) -> Result<(), ApiError> {
        let Self { name, role } = self;
        match permission.get_required_role() {
            Some(required) if ![required, TokenRole::Administrator].contains(role) => {
                Err(ApiError::new(
                    ErrorCode::InsufficientRole,
                    format!(
                        "token {name:?} has the role {role}, and this operation needs the role {required}"
                    ),
                ))
            }
            _ => Ok(()),
        }
    }
}

/// All tokens that the server accepts.
pub(crate) struct Authenticator {
    pub owner: Token,
    pub store: TokenStore,
    pub confirm_log: LogConfirmation,
}

impl Authenticator {
    fn identify_caller(&self, authorization: Option<&str>) -> Result<Caller, ApiError> {
        let refuse = |message| ApiError::new(ErrorCode::Unauthorized, message);
        let authorization = authorization
            .ok_or_else(|| refuse("the header \"Authorization: Bearer <token>\" is missing"))?;
        if self.owner.matches_header(authorization) {
            let (name, role) = (OWNER_TOKEN_NAME.to_owned(), TokenRole::Administrator);
            return Ok(Caller { name, role });
        }
        match hash_bearer_token(authorization).map_or(Ok(None), |hash| self.store.find_token(hash))
        {
            Ok(Some(token)) => Ok(Caller {
                name: token.name,
                role: token.role,
            }),
            Ok(None) => Err(refuse(
                "the bearer token does not match any of the server's tokens; it may be revoked",
            )),
            Err(error) => {
                tracing::error!(%error, "cannot read the named tokens");
                Err(ApiError::new(
                    ErrorCode::Internal,
                    "the server cannot read its tokens; see its log",
                ))
            }
        }
    }
}

/// Refuses a request before its body is read, unless its token permits it.
pub(crate) async fn authorize_request(
    State(authenticator): State<Arc<Authenticator>>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let authorization =
        get_header(request.headers(), header::AUTHORIZATION.as_str()).map(str::to_owned);
    let confirm_log = authenticator.confirm_log;
    let identify_caller = move || authenticator.identify_caller(authorization.as_deref());
    let caller = identify_caller()?;
    let permission = Permission::from_route(request.method(), route.as_str());
    let outcome = caller.check_permission(permission);
    // Before the handler, since a change can take effect although its request never ends.
    if permission != Permission::ReadStatus {
        let is_written = confirm_log(&|| {
            tracing::info!(
                target: ACCESS_LOG_TARGET,
                token = caller.name,
                role = %caller.role,
                method = %request.method(),
                object = describe_object(request.uri()),
                is_permitted = outcome.is_ok(),
                "access"
            )
        });
        if tokio::time::timeout(DEFAULT_TIMEOUT, is_written).await != Ok(true) {
            let message = "the server cannot write its access log; the request has not run";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        // The token may have been revoked while the log was blocked.
        identify_caller()?;
    }
    let identify_again = identify_caller.clone();
    let guard = move || identify_again().map(drop).map_err(|error| error.message);
    (request.extensions_mut()).insert::<ProposalGuard>(Arc::new(guard));
    request.extensions_mut().insert(caller.clone());
    let mut response = match outcome {
        Ok(()) => next.run(request).await,
        Err(error) => error.into_response(),
    };
    // A request that waits for a result, or follows a series, gets none after its token is revoked.
    if permission == Permission::ReadResults {
        identify_caller()?;
        if response.size_hint().exact().is_none() {
            let has_error_line = route.as_str() == RESULT_STREAM_ROUTE;
            response = response.map(|body| guard_stream(body, identify_caller, has_error_line));
        }
    }
    response.extensions_mut().insert(caller);
    Ok(response)
}

/// Ends `body` in place of its first chunk for which `identify_caller` fails. With `has_error_line`, the error
/// is the last line. Otherwise the response is aborted, so that it never looks complete.
fn guard_stream(
    body: Body,
    identify_caller: impl Fn() -> Result<Caller, ApiError> + Send + 'static,
    has_error_line: bool,
) -> Body {
    let state = Some((body.into_data_stream(), identify_caller));
    Body::from_stream(stream::unfold(state, move |state| async move {
        let (mut chunks, identify_caller) = state?;
        let chunk = chunks.next().await?;
        let Err(error) = identify_caller() else {
            return Some((chunk, Some((chunks, identify_caller))));
        };
        let last_chunk = match serde_json::to_string(&error) {
            Ok(line) if has_error_line => Ok((line + "\n").into()),
            _ => Err(axum::Error::new(
                "the token of the request is no longer valid",
            )),
        };
        Some((last_chunk, None))
    }))
}

/// Returns the path of `uri` with the [`LOGGED_PARAMETERS`].
fn describe_object(uri: &Uri) -> String {
    // The handlers decode a name, so its spelling must not keep it out of the log.
    let pairs = Query::<Vec<(String, String)>>::try_from_uri(uri).map(|query| query.0);
    let pairs = (pairs.into_iter().flatten())
        .filter(|(name, _)| LOGGED_PARAMETERS.contains(&name.as_str()))
        .map(|(name, value)| format!("{name}={value}"));
    let text = Vec::from_iter([uri.path().to_owned()].into_iter().chain(pairs)).join(" ");
    text.chars().take(MAX_LOGGED_LENGTH).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_escaped_parameter_name_is_logged_and_an_amount_is_not() {
        let uri = Uri::from_static("/v1/jobs/a/result?re%70ort=all&expect_total=5");
        assert_eq!(describe_object(&uri), "/v1/jobs/a/result report=all");
    }
}
