//! Maps errors to exit statuses.

use quorate::cluster::ClusterError;
use quorate_client::ClientError;
use quorate_files::FileError;
use quorate_node::NodeError;
use quorate_transport::LinksError;

const FAILURE: u8 = 1;
const BAD_USAGE: u8 = 2;
const TIMEOUT: u8 = 3;

/// Returns the exit status for `error`.
pub fn get_exit_status(error: &anyhow::Error) -> u8 {
    if let Some(error) = error.downcast_ref::<ClientError>() {
        return error.get_exit_status();
    }
    if let Some(error) = error.downcast_ref::<ClusterError>() {
        return match error {
            ClusterError::Usage(_) | ClusterError::Config(_) | ClusterError::NoEmulation => {
                BAD_USAGE
            }
            ClusterError::Links(LinksError::Value { .. } | LinksError::Selection { .. }) => {
                BAD_USAGE
            }
            ClusterError::Timeout { .. } => TIMEOUT,
            _ => FAILURE,
        };
    }
    let is_bad_file =
        error.is::<FileError>() || matches!(error.downcast_ref(), Some(NodeError::Config(_)));
    if is_bad_file { BAD_USAGE } else { FAILURE }
}
