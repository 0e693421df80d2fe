//! Maps errors to exit statuses.

use quorate::cluster::ClusterError;
use quorate_client::{ClientError, TokenError};
use quorate_files::FileError;
use quorate_http::ServerError;
use quorate_node::NodeError;
use quorate_transport::LinksError;
use quorate_transport::membership::ConfigError;

const FAILURE: u8 = 1;
const BAD_USAGE: u8 = 2;
const TIMEOUT: u8 = 3;

/// The arguments of a command are invalid.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(String);

impl UsageError {
    /// Returns the error with the message `cause`.
    pub fn new(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }
}

/// The previous roster epoch has not retired, and lacks this number of parties for its quorum.
#[derive(Debug, thiserror::Error)]
#[error(
    "no quorum of the parties before the last change: {0} of them must return to hand over their data"
)]
pub struct NoOldQuorumError(pub usize);

/// Too few parties are ready.
#[derive(Debug, thiserror::Error)]
#[error("no quorum: {available_count} parties are available, and jobs need {quorum_size}")]
pub struct NoQuorumError {
    /// The number of parties that are ready or only lack a quorum.
    pub available_count: usize,
    /// 2t+1.
    pub quorum_size: usize,
}

/// The parties keep the request, and activate the release once this number of further members have made it.
#[derive(Debug, thiserror::Error)]
#[error(
    "the activation would leave no slack, or has failed twice, so {0} further members must run this command within a day"
)]
pub struct UnconfirmedActivationError(pub usize);

/// The input is saved, so the status of a refusal would be wrong.
#[derive(Debug, thiserror::Error)]
#[error("the input is saved, but its receipt is not; repeat the command to write it: {0}")]
pub struct UnsavedReceiptError(pub anyhow::Error);

/// Some inputs of a manifest have failed.
#[derive(Debug, thiserror::Error)]
#[error("{failed_count} of {input_count} inputs have failed")]
pub struct ManifestError {
    /// The inputs whose exit status is not 0.
    pub failed_count: usize,
    /// All inputs.
    pub input_count: usize,
    /// The highest of their exit statuses.
    pub exit_status: u8,
}

/// Returns the exit status for `error`.
pub fn get_exit_status(error: &anyhow::Error) -> u8 {
    if let Some(error) = error.downcast_ref::<ManifestError>() {
        return error.exit_status;
    }
    if let Some(error) = error.downcast_ref::<ClientError>() {
        return error.get_exit_status();
    }
    if let Some(ServerError::Token(_) | ServerError::RemoteAddress(_)) = error.downcast_ref() {
        return BAD_USAGE;
    }
    if let Some(error) = error.downcast_ref::<ClusterError>() {
        return match error {
            ClusterError::Usage(_) | ClusterError::Config(_) | ClusterError::NoEmulation => {
                BAD_USAGE
            }
            ClusterError::Links(LinksError::Value { .. } | LinksError::Selection) => BAD_USAGE,
            ClusterError::Timeout { .. } => TIMEOUT,
            ClusterError::Client(error) => error.get_exit_status(),
            _ => FAILURE,
        };
    }
    if error.is::<NoQuorumError>()
        || error.is::<NoOldQuorumError>()
        || error.is::<UnconfirmedActivationError>()
        || error.is::<UnsavedReceiptError>()
    {
        return TIMEOUT;
    }
    let is_bad_usage = error.is::<UsageError>()
        || error.is::<ConfigError>()
        || error.is::<FileError>()
        || matches!(
            error.downcast_ref(),
            Some(TokenError::File(_) | TokenError::InvalidName(_) | TokenError::ReservedName)
        )
        || matches!(error.downcast_ref(), Some(NodeError::Config(error)) if !error.is_transient);
    if is_bad_usage { BAD_USAGE } else { FAILURE }
}
