//! Error responses.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use quorate_api::refusal::Refusal;
use quorate_client::{ClientError, TokenError};
use quorate_files::FileError;
use serde::Serialize;
use utoipa::ToSchema;

/// The class of an error. Each has one HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ErrorCode {
    InvalidRequest,
    Unauthorized,
    CrossSiteRequest,
    Forbidden,
    InsufficientRole,
    OutsidePolicy,
    NotFound,
    MethodNotAllowed,
    Conflict,
    Unfinished,
    Deleted,
    TooLarge,
    UnknownHost,
    InvalidInput,
    JobFailed,
    Internal,
    ClusterRefused,
    Unavailable,
    Timeout,
}

impl ErrorCode {
    pub(crate) fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidRequest => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::CrossSiteRequest
            | Self::Forbidden
            | Self::InsufficientRole
            | Self::OutsidePolicy => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::Conflict | Self::Unfinished | Self::JobFailed => StatusCode::CONFLICT,
            Self::Deleted => StatusCode::GONE,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::UnknownHost => StatusCode::MISDIRECTED_REQUEST,
            Self::InvalidInput => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::ClusterRefused => StatusCode::BAD_GATEWAY,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Self::Timeout => StatusCode::GATEWAY_TIMEOUT,
        }
    }

    /// Returns the response with this code's status and headers, and with `body`.
    pub(crate) fn build_response(self, body: impl IntoResponse) -> Response {
        let mut response = (self.get_status(), body).into_response();
        // The request log reads the code. It never sees the message, which can hold an amount.
        response.extensions_mut().insert(self);
        let (name, value) = match self {
            Self::Unauthorized => (header::WWW_AUTHENTICATE, "Bearer"),
            Self::Unavailable => (header::RETRY_AFTER, "1"),
            _ => return response,
        };
        (response.headers_mut()).insert(name, HeaderValue::from_static(value));
        response
    }

    fn from_refusal(refusal: &Refusal) -> Self {
        match refusal {
            Refusal::UnknownJob(_) | Refusal::UnknownRoster(_) => Self::NotFound,
            Refusal::DeletedJob(_) => Self::Deleted,
            Refusal::BankAsCreator
            | Refusal::NotCreator(_)
            | Refusal::NotBank
            | Refusal::NotMember
            | Refusal::NotCorrectingBank(_)
            | Refusal::NotRecipient(_) => Self::Forbidden,
            Refusal::ConflictingJob(_)
            | Refusal::NotOpen(_)
            | Refusal::NotSeries(_)
            | Refusal::SeriesEnded(_)
            | Refusal::NotRestatable(_)
            | Refusal::RestatementWindow(..)
            | Refusal::TooManyRestatements(_)
            | Refusal::JobClosed(_)
            | Refusal::FollowUp(..)
            | Refusal::FollowUpInput(_)
            | Refusal::DiscardedInput(_)
            | Refusal::AlreadySubmitted(_)
            | Refusal::AlreadyDue(_)
            | Refusal::JoinedLater(_)
            | Refusal::RosterChange(_)
            | Refusal::RemovedBanks(_)
            | Refusal::NewerInput(_)
            | Refusal::ExpiredInput(_)
            | Refusal::TooManyRevisions
            | Refusal::TooManyUploads => Self::Conflict,
            Refusal::Specification(_) | Refusal::UnprovenRange(_) => Self::InvalidInput,
            Refusal::TooManyJobs => Self::Unavailable,
            _ => Self::ClusterRefused,
        }
    }
}

/// The body of every error response.
#[derive(Serialize, ToSchema)]
pub(crate) struct ApiError {
    /// The class of the error, for programs.
    pub code: ErrorCode,
    /// The cause, for people. It can quote a cell of the uploaded file.
    pub message: String,
    /// The line of the uploaded file, or the one-based index in a JSON array.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<usize>,
}

impl ApiError {
    pub(crate) fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self {
            code,
            message: message.to_string(),
            line: None,
        }
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::new(ErrorCode::InvalidRequest, rejection.body_text())
    }
}

impl From<FileError> for ApiError {
    fn from(error: FileError) -> Self {
        Self {
            line: error.line,
            ..Self::new(ErrorCode::InvalidInput, error)
        }
    }
}

impl From<TokenError> for ApiError {
    fn from(error: TokenError) -> Self {
        let code = match error {
            TokenError::File(_) => ErrorCode::Internal,
            TokenError::InvalidName(_) | TokenError::ReservedName => ErrorCode::InvalidRequest,
            TokenError::DuplicateName(_) | TokenError::TooManyTokens => ErrorCode::Conflict,
            TokenError::Unauthorized(_) => ErrorCode::Unauthorized,
            TokenError::UnknownName(_) => ErrorCode::NotFound,
        };
        Self::new(code, error)
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        let code = match error {
            ClientError::File(error) => return error.into(),
            ClientError::Refused(ref refusal) => ErrorCode::from_refusal(refusal),
            ClientError::Policy(..) | ClientError::UnapprovedParties(_) => ErrorCode::OutsidePolicy,
            ClientError::InvalidCounterparties(_)
            | ClientError::UnknownAmounts(_)
            | ClientError::NotCustomProgram(_)
            | ClientError::NotReport(_) => ErrorCode::Conflict,
            ClientError::Unauthorized(_) => ErrorCode::Unauthorized,
            ClientError::JobFailed(..) => ErrorCode::JobFailed,
            ClientError::Unfinished(_) => ErrorCode::Unfinished,
            ClientError::Timeout { .. }
            | ClientError::LocalTimeout(_)
            | ClientError::UnconfirmedChange(_)
            | ClientError::PendingChange(..) => ErrorCode::Timeout,
            ClientError::Config(ref cause) if cause.is_transient => ErrorCode::Unavailable,
            ClientError::ConnectionRefused(_) => ErrorCode::ClusterRefused,
            _ if error.get_exit_status() == 2 => ErrorCode::InvalidInput,
            _ => ErrorCode::Internal,
        };
        Self::new(code, error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        self.code.build_response(Json(self))
    }
}
