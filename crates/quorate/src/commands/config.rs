//! `quorate config`.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use quorate::cluster::{CLIENT_CONFIG_FILE_NAME, PARTY_CONFIG_FILE_NAME};
use quorate_api::names::get_party_name;
use quorate_client::{ClientConfig, PartyConsent, Policy};
use quorate_node::storage::StorageConfig;
use quorate_protocol::directory::DirectoryConfig;
use quorate_transport::membership::{
    ConfigError, IDENTITY_FILE_NAME, MembershipConfig, ROSTER_FILE_NAME, RosterFile,
    create_toml_file, parse_address,
};
use quorate_types::ids::PartyId;
use quorate_types::roster::Roster;
use serde::Serialize;

use super::exit_status::UsageError;
use super::output::print_progress;

/// A command of the `config` group.
#[derive(clap::Subcommand)]
pub enum ConfigCommand {
    /// Check the roster against the agreed fingerprint, and write client.toml and, for a party, party.toml
    Create(CreateCommand),
}

/// The arguments of `config create`.
#[derive(clap::Args)]
pub struct CreateCommand {
    /// The roster fingerprint that all organizations have confirmed to each other
    #[arg(long, value_name = "HEX")]
    fingerprint: String,
    /// Holds identity.key and roster.toml, and gets the new files
    #[arg(long, value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// Get the key from the output of this command, in place of identity.key
    #[arg(long, value_name = "COMMAND")]
    identity_command: Option<String>,
    /// Where the party listens [default: all interfaces, on the port of its roster address]
    #[arg(long, value_name = "IP:PORT")]
    listen_address: Option<SocketAddr>,
    /// Serve metrics and health on this address, without authentication
    #[arg(long, value_name = "IP:PORT")]
    metrics_address: Option<SocketAddr>,
    /// Where the party keeps data/ and party.state [default: DIR]
    #[arg(long, value_name = "DIR")]
    state_directory: Option<PathBuf>,
    /// Dial this address in place of the bank's roster address; may be repeated
    #[arg(long, value_name = "BANK=HOST:PORT", value_parser = parse_override)]
    address_override: Vec<(String, String)>,
    /// Configure a party that a pending change adds to the roster; an existing client.toml stays
    #[arg(long, requires = "listen_address")]
    join: bool,
}

/// The part of `party.toml` that an operator reviews. The other keys keep their defaults.
#[derive(Serialize)]
struct PartyFile {
    listen_address: SocketAddr,
    metrics_address: Option<SocketAddr>,
    membership: MembershipConfig,
    storage: StorageConfig,
    directory: DirectoryConfig,
}

impl CreateCommand {
    pub fn run_command(self) -> anyhow::Result<()> {
        let config = MembershipConfig {
            identity_file: (self.identity_command.is_none()).then(|| IDENTITY_FILE_NAME.into()),
            identity_command: self.identity_command.clone(),
            roster_file: ROSTER_FILE_NAME.into(),
            roster_fingerprint: Some(self.fingerprint.clone()),
            links_file: None,
            address_overrides: self.address_override.iter().cloned().collect(),
        };
        let files = config.load_files(&self.directory)?;
        let roster = &files.roster_file.roster;
        // A party that joins may need the address of another one that the same change adds.
        if !self.join {
            (files.validate_address_names(roster))
                .map_err(|cause| ConfigError::new(&files.roster_path, cause))?;
        }
        let listen_address = match self.join {
            true => self.listen_address,
            false => (roster.get_party(files.build_membership(roster)?.member))
                .map(|party| {
                    self.listen_address
                        .map_or_else(|| derive_listen_address(&files.roster_file, party), Ok)
                })
                .transpose()?,
        };
        let party_file = listen_address
            .map(|address| self.build_party_file(address, &config))
            .transpose()?;
        let [client_path, party_path] =
            [CLIENT_CONFIG_FILE_NAME, PARTY_CONFIG_FILE_NAME].map(|name| self.directory.join(name));
        let keeps_client_file = self.join && client_path.exists();
        if let Some(path) = [&client_path, &party_path]
            .into_iter()
            .skip(keeps_client_file.into())
            .find(|path| path.exists())
        {
            return Err(ConfigError::new(path, "the file exists; edit it or remove it").into());
        }
        // Any client extends the roster file, also by changes that its organization has refused.
        let confirmed = (self.fingerprint.parse().ok())
            .and_then(|fingerprint| roster.find_version(fingerprint))
            .ok_or_else(|| UsageError::new("the roster has no version with this fingerprint"))?;
        let client_file = ClientConfig {
            membership: config,
            policy: build_policy(&confirmed),
            consent: PartyConsent::new(&confirmed),
        };
        if !keeps_client_file {
            write_config_file(&client_path, &client_file)?;
            if confirmed != *roster {
                print_progress(format_args!(
                    "It accepts the parties and recipients of roster version {}, and the roster file has version {}. \
                     To accept those of a later version, pass its confirmed fingerprint, or approve it",
                    confirmed.get_version(),
                    roster.get_version()
                ));
            }
        }
        if let Some(party_file) = party_file {
            write_config_file(&party_path, &party_file)?;
        }
        Ok(())
    }

    fn build_party_file(
        &self,
        listen_address: SocketAddr,
        membership: &MembershipConfig,
    ) -> anyhow::Result<PartyFile> {
        let mut storage = StorageConfig::default();
        if let Some(directory) = &self.state_directory {
            let directory = std::path::absolute(directory)?;
            storage.data_directory = directory.join(storage.data_directory);
            storage.state_file = directory.join(storage.state_file);
        }
        Ok(PartyFile {
            listen_address,
            metrics_address: self.metrics_address,
            membership: membership.clone(),
            storage,
            directory: DirectoryConfig::default(),
        })
    }
}

/// A loopback address stays as it is, so that a trial on one machine is not exposed.
fn derive_listen_address(file: &RosterFile, party: PartyId) -> anyhow::Result<SocketAddr> {
    let name = &get_party_name(&file.roster, party);
    let address = file.addresses.get(name).map_or("", String::as_str);
    let port = (address.rsplit_once(':')).and_then(|(_, port)| port.parse::<u16>().ok());
    let port = port.ok_or_else(|| {
        UsageError::new(format!(
            "the roster has no port for {name}; pass --listen-address"
        ))
    })?;
    Ok(match address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address,
        Ok(SocketAddr::V4(_)) => (Ipv4Addr::UNSPECIFIED, port).into(),
        // A host name may resolve to either family, and this address accepts both.
        _ => (Ipv6Addr::UNSPECIFIED, port).into(),
    })
}

/// Trusts the only member of the first roster that is not a bank. Among several, only `risk-desk` is trusted.
/// Joining approves the earlier changes, so the clients that they have added are recipients too.
fn build_policy(roster: &Roster) -> Policy {
    let mut policy = Policy::default();
    let first = roster.get_ancestor(0).unwrap_or(roster.clone());
    let others = Vec::from_iter(
        first
            .iter_members()
            .filter(|&(id, _)| first.get_bank(id).is_none()),
    );
    if let [(_, desk)] = others[..] {
        policy.creators = vec![desk.name.clone()];
        policy.recipients = vec![desk.name.clone()];
    }
    policy.with_added_clients(roster)
}

fn write_config_file(path: &Path, content: &impl Serialize) -> Result<(), ConfigError> {
    create_toml_file(path, content)?;
    print_progress(format_args!("Wrote {}", path.display()));
    Ok(())
}

fn parse_override(text: &str) -> Result<(String, String), String> {
    let (name, address) = text.split_once('=').ok_or("expected BANK=HOST:PORT")?;
    Ok((name.to_owned(), parse_address(address)?))
}
