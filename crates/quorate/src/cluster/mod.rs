//! A cluster of party processes on this machine, kept in one directory.
//!
//! All methods but [`LocalCluster::change_members`] block, and may be called from several threads for different parties.

mod change;
mod create;
mod error;
mod member;
mod monitoring;
mod options;
mod ports;
mod signals;
mod start;
mod temporary;
mod upgrade;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use quorate_api::names::get_member_name;
use quorate_node::NodeConfig;
use quorate_transport::membership::{ROSTER_FILE_NAME, RosterFile, read_toml_file};
pub use quorate_transport::{LinkChange, LinkSelection, Links, PathConditions};
use quorate_types::ids::{BankSet, MemberId, PartyId, PartySet};
use quorate_types::roster::Roster;

pub use change::MemberChanges;
pub use error::ClusterError;
use error::WithPath;
pub use member::ClusterMember;
pub use monitoring::Metrics;
pub use options::{ClusterOptions, LatencyRange};
pub use ports::allocate_addresses;
pub use start::DEFAULT_START_TIMEOUT;
pub use temporary::TemporaryCluster;
pub use upgrade::write_stamped_executable;

const OPTIONS_FILE_NAME: &str = "cluster.toml";
const LINKS_FILE_NAME: &str = "links.json";
/// The name of a party's configuration file.
pub const PARTY_CONFIG_FILE_NAME: &str = "party.toml";
/// The name of a client's configuration file.
pub const CLIENT_CONFIG_FILE_NAME: &str = "client.toml";
const PID_FILE_NAME: &str = "party.pid";
const LOG_FILE_NAME: &str = "party.log";

/// The directory of a local cluster. Dropping it leaves the parties running.
#[derive(Clone, Debug)]
pub struct LocalCluster {
    directory: PathBuf,
    executable: PathBuf,
    options: ClusterOptions,
    roster: Roster,
    /// Whether the parties that this process starts exit with it.
    is_attached: bool,
}

impl LocalCluster {
    /// Opens the cluster in `directory`. `executable` is the `quorate` binary that runs its parties.
    pub fn open_cluster(directory: &Path, executable: &Path) -> Result<Self, ClusterError> {
        if !Self::has_cluster(directory) {
            return Err(ClusterError::Usage(format!(
                "{} is not a cluster directory: it has no {OPTIONS_FILE_NAME}",
                directory.display()
            )));
        }
        Ok(Self {
            directory: std::path::absolute(directory).with_path(directory)?,
            executable: executable.to_owned(),
            options: read_toml_file(&directory.join(OPTIONS_FILE_NAME))?,
            roster: read_toml_file::<RosterFile>(&directory.join(ROSTER_FILE_NAME))?.roster,
            is_attached: false,
        })
    }

    /// Returns whether `directory` holds a cluster.
    pub fn has_cluster(directory: &Path) -> bool {
        directory.join(OPTIONS_FILE_NAME).exists()
    }

    /// Returns the directory of the cluster.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the options of the cluster, with the defaults of the party count, the threshold, the
    /// committee size and the seed filled in.
    pub fn get_options(&self) -> &ClusterOptions {
        &self.options
    }

    /// Returns the organizations.
    pub fn get_roster(&self) -> &Roster {
        &self.roster
    }

    /// Returns all parties.
    pub fn get_parties(&self) -> PartySet {
        self.roster.get_parties()
    }

    /// Returns all banks.
    pub fn get_banks(&self) -> BankSet {
        self.roster.get_banks()
    }

    /// Returns the member that `id` names, which must be in the cluster.
    pub fn get_member(&self, id: impl ClusterMember) -> MemberId {
        (id.find_member(&self.roster)).expect("the ID comes from the cluster's roster")
    }

    /// Returns the party of `bank-NUMBER`. A bank with another name has its one-based index as its `number`.
    pub fn find_party(&self, number: usize) -> Result<PartyId, ClusterError> {
        let parse_number = |name: &str| name.strip_prefix("bank-")?.parse::<usize>().ok();
        let get_number = |party| {
            let member = self.get_member(party);
            parse_number(self.roster.get_name(member)?)
                .or_else(|| Some(self.roster.get_bank(member)?.to_index() + 1))
        };
        let parties = self.get_parties();
        parties
            .iter()
            .find(|&party| get_number(party) == Some(number))
            .ok_or_else(|| {
                let numbers = Vec::from_iter(parties.iter().filter_map(get_number));
                let numbers = match numbers.iter().copied().eq(1..=parties.len()) {
                    true => format!("1 to {}", parties.len()),
                    false => format!("{numbers:?}"),
                };
                ClusterError::Usage(format!(
                    "there is no party {number}; the parties are numbered {numbers}"
                ))
            })
    }

    /// Returns the member that creates jobs and receives their results.
    pub fn get_risk_desk(&self) -> MemberId {
        let first = self.roster.get_ancestor(0).unwrap_or(self.roster.clone());
        MemberId(first.get_parties().len() as u16)
    }

    /// Returns the path of `client.toml` of a bank or the risk desk.
    pub fn get_client_config_path(&self, member: impl ClusterMember) -> PathBuf {
        self.get_member_directory(member)
            .join(CLIENT_CONFIG_FILE_NAME)
    }

    /// Returns the path of `party.toml`.
    pub fn get_party_config_path(&self, party: PartyId) -> PathBuf {
        self.get_member_directory(party)
            .join(PARTY_CONFIG_FILE_NAME)
    }

    /// Returns the path of `party.log`.
    pub fn get_log_path(&self, party: PartyId) -> PathBuf {
        self.get_member_directory(party).join(LOG_FILE_NAME)
    }

    /// Returns the path of `data/`.
    pub fn get_data_directory(&self, party: PartyId) -> PathBuf {
        self.get_member_directory(party).join("data")
    }

    /// Returns the path of the emulated link conditions, if the cluster has emulation.
    pub fn get_links_path(&self) -> Option<PathBuf> {
        self.options
            .has_emulation()
            .then(|| self.directory.join(LINKS_FILE_NAME))
    }

    /// Changes emulated links, with immediate effect on running parties and clients.
    pub fn change_links(
        &self,
        selection: LinkSelection,
        change: LinkChange,
    ) -> Result<(), ClusterError> {
        let path = self.get_links_path().ok_or(ClusterError::NoEmulation)?;
        Ok(Links::change_file(&path, selection, change)?)
    }

    /// Edits `party.toml`, which takes effect at the next start of `party`.
    pub fn change_party_config(
        &self,
        party: PartyId,
        change: impl FnOnce(&mut NodeConfig),
    ) -> Result<(), ClusterError> {
        let path = self.get_party_config_path(party);
        let mut config = read_toml_file(&path)?;
        change(&mut config);
        let text = toml::to_string(&config).map_err(std::io::Error::other);
        text.and_then(|text| std::fs::write(&path, text))
            .with_path(&path)
    }

    /// Kills `party` and deletes its data directory, which is a lost disk.
    pub fn wipe_party(&self, party: PartyId) -> Result<(), ClusterError> {
        self.kill_party(party)?;
        let path = self.get_data_directory(party);
        match std::fs::remove_dir_all(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => result.with_path(&path),
        }
    }

    /// Scrapes the metrics of `party`.
    pub fn fetch_metrics(&self, party: PartyId) -> Result<Metrics, ClusterError> {
        let metrics = monitoring::fetch_metrics(self.get_metrics_address(party)?);
        metrics.map_err(|error| ClusterError::Metrics {
            party,
            cause: error.to_string(),
        })
    }

    fn get_member_directory(&self, member: impl ClusterMember) -> PathBuf {
        self.directory
            .join(get_member_name(&self.roster, self.get_member(member)))
    }

    fn get_metrics_address(&self, party: PartyId) -> Result<SocketAddr, ClusterError> {
        let config: NodeConfig = read_toml_file(&self.get_party_config_path(party))?;
        config.metrics_address.ok_or_else(|| {
            ClusterError::Usage(format!("{PARTY_CONFIG_FILE_NAME} of {party} has no metrics_address, which a local cluster needs"))
        })
    }
}
