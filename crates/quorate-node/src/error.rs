//! Why a party cannot start.

use std::io;
use std::net::SocketAddr;

use quorate_transport::TransportError;
use quorate_transport::membership::ConfigError;

use crate::storage::StorageError;

/// Why a party cannot start.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// A bootstrap would hide the votes of an earlier start.
    #[error(
        "{0}, so a bootstrap is refused. Start the party without one: it recovers any lost data from its peers"
    )]
    LostVolume(String),
    /// The configuration, the roster or the key is unusable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The disk is unusable.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// TLS or link emulation cannot be set up.
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// An address cannot be bound.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The configured address.
        address: SocketAddr,
        /// The error.
        cause: io::Error,
    },
    /// The operating system refused a thread, a signal handler or a limit.
    #[error("cannot set up the process: {0}")]
    Process(#[from] io::Error),
}
