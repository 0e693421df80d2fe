//! The file `party.toml`.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use quorate_engine::engine::EngineConfig;
use quorate_math::SharingParameters;
use quorate_protocol::directory::DirectoryConfig;
use quorate_protocol::host::Chain;
use quorate_transport::membership::{ConfigError, MemberFiles, MembershipConfig, read_toml_file};
use serde::{Deserialize, Serialize};

use crate::NodeError;
use crate::storage::StorageConfig;
use crate::upgrade::select_written_format;

pub(crate) const NO_PARTY_CAUSE: &str =
    "identity_file holds the key of a member that is not a bank with a party";

/// The configuration of a party process. Relative paths start at the directory of the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Where peers and clients connect.
    pub listen_address: SocketAddr,
    /// Where metrics and health are served, without authentication.
    pub metrics_address: Option<SocketAddr>,
    /// Holds the process ID, and is locked while the process runs.
    pub pid_file: Option<PathBuf>,
    /// Threads for arithmetic. The default is the number of cores.
    pub compute_thread_count: Option<NonZeroUsize>,
    /// Threads for sockets and TLS. With 1, they share the thread of the event loop. The default is 2 above 100 banks
    /// and from 4 cores on, and otherwise 1.
    pub io_thread_count: Option<NonZeroUsize>,
    /// The identity key and the roster.
    pub membership: MembershipConfig,
    /// The disk.
    #[serde(default)]
    pub storage: StorageConfig,
    /// Job execution.
    #[serde(default)]
    pub engine: EngineConfig,
    /// Jobs and inputs.
    #[serde(default)]
    pub directory: DirectoryConfig,
}

impl NodeConfig {
    /// Reads and validates the file at `path` and the files that it names, including the stored chain.
    pub(crate) fn load_file(path: &Path) -> Result<(Self, MemberFiles, Chain), NodeError> {
        let mut config: Self = read_toml_file(path)?;
        let base_directory = path.parent().unwrap_or(path);
        let storage = &mut config.storage;
        for relative_path in [&mut storage.data_directory, &mut storage.state_file]
            .into_iter()
            .chain(&mut storage.spool_directory)
            .chain(&mut config.pid_file)
        {
            *relative_path = base_directory.join(&relative_path);
        }
        let files = config.membership.load_files(base_directory)?;
        let chain =
            (config.storage).load_chain(files.roster_file.roster.clone(), &files.identities)?;
        let roster = chain.get_roster();
        select_written_format(&config.storage, roster);
        if let Err(cause) = files.validate_address_names(roster) {
            tracing::warn!("{cause}: the address applies once a change adds that party");
        }
        // After a change of the parties, and to a party that joins, the nearest valid size applies.
        let is_first_party = roster.get_epoch_version() == 0
            && (files.build_membership(roster))
                .is_ok_and(|own| roster.get_party(own.member).is_some());
        validate_committee_size(
            (config.engine.committee_size).filter(|_| is_first_party),
            roster.get_parameters(),
        )
        .map_err(|cause| ConfigError::new(path, cause))?;
        Ok((config, files, chain))
    }
}

/// Checks that a committee can form a quorum and fits the cluster.
pub fn validate_committee_size(
    committee_size: Option<usize>,
    parameters: SharingParameters,
) -> Result<(), String> {
    let (quorum_size, party_count) = (parameters.get_quorum_size(), parameters.party_count);
    match committee_size {
        Some(size) if !(quorum_size..=party_count).contains(&size) => Err(format!(
            "the committee size is {size}; expected {quorum_size} (the quorum) to {party_count} (all parties)"
        )),
        _ => Ok(()),
    }
}
