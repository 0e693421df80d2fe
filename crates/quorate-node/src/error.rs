//! Why a party cannot start.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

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
    /// Accepting a loss of data would replace a restored backup by an empty store.
    #[error(
        "{} has a backup from before the end of the change of the parties at roster version {successor_version}, whose previous epoch has retired. Run the command at banks with a later backup, or delete data_directory to give this one up. {}",
        path.display(), format_recovery_steps(*successor_version, chain_path)
    )]
    RetiredBackup {
        /// The directory of the restored store.
        path: PathBuf,
        /// The roster version that has ended its epoch.
        successor_version: u32,
        /// The file with the certificate of the retirement.
        chain_path: PathBuf,
    },
    /// Accepting a loss of data would discard what other banks may have restored of a retired epoch.
    #[error(
        "this party has no data from after the end of the change of the parties at roster version {successor_version}, and other banks may have backups of the retired epoch. If a bank has a later backup, run the command there. {}. If no bank has a backup to continue from, or the parties have discarded that epoch before, pass --discard-retired-epochs",
        format_recovery_steps(*successor_version, chain_path)
    )]
    MissingRetirement {
        /// The roster version that has ended the retired epoch.
        successor_version: u32,
        /// The file with the certificate of the retirement.
        chain_path: PathBuf,
    },
    /// Too few parties have shares from after a retirement, and others may have those of the retired epoch.
    #[error(
        "only {store_count} of the {required_count} parties that a result needs have reported data from after the end of the change of the parties at roster version {successor_version}, and {} may have earlier backups. Start all parties, and repeat the command. {}. A bank whose only backup is later starts without it. To continue from the later data, and lose the stored results and inputs, pass --discard-retired-epochs",
        holder_names.join(", "), format_recovery_steps(*successor_version, chain_path)
    )]
    TooFewLaterStores {
        /// The number of parties with a store from after the retirement.
        store_count: usize,
        /// t+1 in their epoch.
        required_count: usize,
        /// The members that have a retired store, or had a party in that epoch and have not answered.
        holder_names: Vec<String>,
        /// The roster version that has ended the retired epoch.
        successor_version: u32,
        /// The file with the certificate of the retirement.
        chain_path: PathBuf,
    },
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

/// Returns the steps that repeat the change of the parties at `successor_version` from backups.
fn format_recovery_steps(successor_version: u32, chain_path: &Path) -> String {
    format!(
        "To continue from the earlier backups, all parties of that epoch and of the next one stop, delete {} and data_directory, restore their backups and their keys of both epochs, and start again with a roster.toml that has version {successor_version} and no later change of the parties. A party that has missed the change keeps its data_directory, and deletes only roster.chain and epochs/{successor_version} in it",
        chain_path.display()
    )
}
