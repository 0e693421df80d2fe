//! Errors of local cluster control.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate_transport::LinksError;
use quorate_transport::membership::ConfigError;
use quorate_types::ids::PartyId;

/// Why an operation on a local cluster failed.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    /// An argument is invalid, or does not fit the cluster.
    #[error("{0}")]
    Usage(String),
    /// A configuration file cannot be read or written.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A change of the members has failed.
    #[error(transparent)]
    Client(#[from] quorate_client::ClientError),
    /// The storage of a party cannot be created.
    #[error(transparent)]
    Bootstrap(#[from] quorate_node::NodeError),
    /// The link conditions cannot be read or written.
    #[error(transparent)]
    Links(#[from] LinksError),
    /// The cluster was created without link options.
    #[error(
        "the cluster has no link emulation; run `cluster up` on a new directory with --latency-ms (0 adds no delay) or --bandwidth-mbit"
    )]
    NoEmulation,
    /// The operating system reported an error.
    #[error("cannot access {}: {cause}", path.display())]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The error.
        cause: io::Error,
    },
    /// Too few loopback ports are free.
    #[error("cannot find {0} free loopback ports")]
    NoFreePorts(usize),
    /// A party exited while it was starting.
    #[error("{party} exited; the end of its log:\n{log_tail}")]
    PartyExited {
        /// The party.
        party: PartyId,
        /// The last lines of `party.log`.
        log_tail: String,
    },
    /// An executable cannot run a party.
    #[error("{0}")]
    FailedCheck(String),
    /// The party has no process.
    #[error("{0} is not running")]
    NotRunning(PartyId),
    /// A party did not answer an HTTP request.
    #[error("cannot read the metrics of {party}: {cause}")]
    Metrics {
        /// The party.
        party: PartyId,
        /// The error.
        cause: String,
    },
    /// A condition did not become true in time.
    #[error("timed out after {timeout:?} waiting until {condition}")]
    Timeout {
        /// The expected condition.
        condition: String,
        /// How long it was awaited.
        timeout: Duration,
    },
}

/// Attaches a path to an I/O error.
pub(super) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T, ClusterError>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T, ClusterError> {
        self.map_err(|cause| ClusterError::Io {
            path: path.to_owned(),
            cause,
        })
    }
}
