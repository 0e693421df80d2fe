//! The files that make an organization a member of a cluster: its identity key and the roster.

mod identity_command;
mod key_files;
mod key_rotation;

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use quorate_types::identity::Identity;
use quorate_types::ids::MemberId;
use quorate_types::roster::{Member, Roster};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::key_files::create_file;
pub use self::key_files::{
    create_identity_file, create_private_file, create_private_file_for, read_identity_file,
    read_private_file,
};
pub use self::key_rotation::{
    check_identity_replaceable, claim_identity, discard_next_identity, erase_retained_identities,
    get_next_identity_path, prepare_next_identity, promote_next_identity, promote_party_identity,
    read_identity_files, read_next_identity,
};
use crate::TransportConfig;

/// The conventional name of the key file.
pub const IDENTITY_FILE_NAME: &str = "identity.key";
/// The conventional name of a [`RosterFile`].
pub const ROSTER_FILE_NAME: &str = "roster.toml";

/// The `[membership]` table of `party.toml` and `client.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MembershipConfig {
    /// The organization's secret key.
    pub identity_file: Option<PathBuf>,
    /// In place of `identity_file`, a command line that prints the key, and during a rotation also its replacement.
    pub identity_command: Option<String>,
    /// A [`RosterFile`].
    pub roster_file: PathBuf,
    /// Pins the roster: a file without a version that has this fingerprint is refused.
    pub roster_fingerprint: Option<String>,
    /// Enables link emulation with the conditions in this file.
    pub links_file: Option<PathBuf>,
    /// By bank name, a `host:port` to dial in place of the roster's.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub address_overrides: BTreeMap<String, String>,
}

/// The public file from which an organization's entry in the roster is made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberFile {
    /// The `host:port` of a bank's party.
    pub address: Option<String>,
    /// Whether an organization without an `address` is a bank too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_bank: bool,
    /// The name and the public keys.
    pub member: Member,
}

/// The file that all organizations share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterFile {
    /// The parameters and the public keys of every version.
    #[serde(flatten)]
    pub roster: Roster,
    /// By bank name, the `host:port` of its party. Addresses are not part of the fingerprint.
    pub addresses: BTreeMap<String, String>,
}

/// A loaded [`MembershipConfig`].
pub struct Membership {
    /// The organization's keys in the last version of the roster.
    pub identity: Arc<Identity>,
    /// All organizations.
    pub roster: Arc<Roster>,
    /// This organization.
    pub member: MemberId,
    /// The configuration of its endpoints.
    pub transport: TransportConfig,
}

/// A configuration, roster or key file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct ConfigError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub cause: String,
    /// Whether a repetition can succeed with the same files, as after an outage of the secrets store.
    pub is_transient: bool,
}

impl ConfigError {
    /// Returns the error `cause` in the file at `path`.
    pub fn new(path: &Path, cause: impl ToString) -> Self {
        Self {
            path: path.to_owned(),
            cause: cause.to_string(),
            is_transient: false,
        }
    }

    /// Returns the error `cause` in the key file at `identity_path`, or without one, in the `identity_command`.
    pub fn for_identity(identity_path: Option<&Path>, cause: impl ToString) -> Self {
        Self::new(
            identity_path.unwrap_or(Path::new("identity_command")),
            cause,
        )
    }
}

impl MembershipConfig {
    /// Reads and cross-checks the files. Relative paths start at `base_directory`.
    pub fn load_membership(&self, base_directory: &Path) -> Result<Membership, ConfigError> {
        let files = self.load_files(base_directory)?;
        (files.validate_address_names(&files.roster_file.roster))
            .map_err(|cause| ConfigError::new(&files.roster_path, cause))?;
        files.build_membership(&files.roster_file.roster)
    }

    /// Like [`Self::load_membership`], but the key and the names of the addresses need not be in the roster.
    pub fn load_files(&self, base_directory: &Path) -> Result<MemberFiles, ConfigError> {
        let identities = match (&self.identity_file, &self.identity_command) {
            (Some(path), None) => read_identity_files(&base_directory.join(path))?,
            (None, Some(command)) => identity_command::fetch_identities(command, base_directory)?,
            _ => {
                let cause = "expected exactly one of identity_file and identity_command";
                return Err(ConfigError::new(Path::new("[membership]"), cause));
            }
        };
        self.load_roster_file(base_directory, identities)
    }

    /// Like [`Self::load_files`], with `identities` that have been read before.
    pub fn load_roster_file(
        &self,
        base_directory: &Path,
        identities: Vec<Arc<Identity>>,
    ) -> Result<MemberFiles, ConfigError> {
        let identity_path = (self.identity_file.as_ref()).map(|path| base_directory.join(path));
        let roster_path = base_directory.join(&self.roster_file);
        let RosterFile { roster, addresses } = read_toml_file(&roster_path)?;
        let fingerprint = roster.get_fingerprint().to_string();
        if let Some(expected) = &self.roster_fingerprint
            && (expected
                .parse()
                .ok()
                .and_then(|pin| roster.find_version(pin)))
            .is_none()
        {
            let cause = format!("the roster fingerprint is {fingerprint}, expected {expected}");
            return Err(ConfigError::new(&roster_path, cause));
        }
        let files = MemberFiles {
            identities,
            address_overrides: self.address_overrides.clone(),
            links_file: self
                .links_file
                .as_ref()
                .map(|path| base_directory.join(path)),
            roster_file: RosterFile { roster, addresses },
            identity_path,
            roster_path,
        };
        (files.validate_addresses())
            .map_err(|cause| ConfigError::new(&files.roster_path, cause))?;
        Ok(files)
    }
}

/// The files of an organization, which may not be a member yet.
#[derive(Clone)]
pub struct MemberFiles {
    /// The key, and its replacement during a rotation.
    pub identities: Vec<Arc<Identity>>,
    /// The content of the roster file.
    pub roster_file: RosterFile,
    /// The path of the key file, unless a command provides the key.
    pub identity_path: Option<PathBuf>,
    /// The path of the roster file.
    pub roster_path: PathBuf,
    address_overrides: BTreeMap<String, String>,
    links_file: Option<PathBuf>,
}

impl MemberFiles {
    /// Returns the organization's membership in `roster`, which is any version of the file's chain.
    pub fn build_membership(&self, roster: &Roster) -> Result<Membership, ConfigError> {
        let find_member = |identity: &Arc<Identity>| {
            Some((
                roster.find_by_keys(&identity.get_public_keys())?,
                identity.clone(),
            ))
        };
        let (member, identity) = self
            .identities
            .iter()
            .find_map(find_member)
            .ok_or_else(|| {
                let cause = format!(
                    "the key is not in the roster {}",
                    self.roster_path.display()
                );
                ConfigError::for_identity(self.identity_path.as_deref(), cause)
            })?;
        Ok(Membership {
            transport: self.build_transport(roster, &identity),
            identity,
            roster: Arc::new(roster.clone()),
            member,
        })
    }

    /// Returns the configuration with which `identity` connects to the parties of `roster`.
    pub fn build_transport(&self, roster: &Roster, identity: &Identity) -> TransportConfig {
        let addresses = self.collect_addresses(roster);
        TransportConfig {
            signing_key: identity.get_signing_key().clone(),
            member_keys: collect_member_keys(roster),
            party_members: roster.get_roles().parties,
            party_addresses: (roster.iter_party_members())
                .map(|member| addresses.get(&member.name).cloned().unwrap_or_default())
                .collect(),
            roster_fingerprint: roster.get_epoch(),
            links_file: self.links_file.clone(),
        }
    }

    /// The roster file overrides the addresses in its own links, but not those in later ones.
    fn collect_addresses(&self, roster: &Roster) -> BTreeMap<String, String> {
        let iter_added = |version| {
            roster
                .iter_links(version)
                .flat_map(|link| link.change.added_parties.clone())
        };
        (iter_added(0).chain(self.roster_file.addresses.clone()))
            .chain(iter_added(self.roster_file.roster.get_version()))
            .chain(self.address_overrides.clone())
            .collect()
    }

    fn validate_addresses(&self) -> Result<(), String> {
        let roster = &self.roster_file.roster;
        let addresses = self.collect_addresses(roster);
        for bank in roster.iter_party_members() {
            let address = addresses.get(&bank.name);
            parse_address(
                address.ok_or_else(|| format!("addresses has no entry for {}", bank.name))?,
            )?;
        }
        Ok(())
    }

    /// Fails if an address names a member that runs no party in any epoch of `roster`.
    pub fn validate_address_names(&self, roster: &Roster) -> Result<(), String> {
        let mut addresses = self.collect_addresses(roster);
        for epoch in roster.iter_epochs() {
            (epoch.iter_party_members()).for_each(|member| drop(addresses.remove(&member.name)));
        }
        addresses.keys().next().map_or(Ok(()), |name| {
            Err(format!(
                "addresses or address_overrides names {name:?}, which runs no party in this roster"
            ))
        })
    }
}

/// Returns [`TransportConfig::member_keys`] for `roster`.
pub fn collect_member_keys(roster: &Roster) -> BTreeMap<MemberId, [u8; 32]> {
    (roster.iter_members())
        .map(|(id, member)| (id, member.keys.signing_key))
        .collect()
}

impl MemberFile {
    /// Parses the `text` of the file at `path`, and checks its address.
    pub fn parse_text(path: &Path, text: &str) -> Result<Self, ConfigError> {
        let file: Self = parse_toml(path, text)?;
        if let Some(address) = &file.address {
            parse_address(address).map_err(|cause| ConfigError::new(path, cause))?;
        }
        Ok(file)
    }

    /// Reads the files at `paths`.
    pub fn read_files(paths: &[PathBuf]) -> Result<Vec<Self>, ConfigError> {
        let read_file = |path: &PathBuf| {
            Self::parse_text(
                path,
                &fs::read_to_string(path).map_err(|error| ConfigError::new(path, error))?,
            )
        };
        paths.iter().map(read_file).collect()
    }
}

impl RosterFile {
    /// Moves on to `chain` with the addresses of its new parties, if it continues this roster. Returns whether it does.
    pub fn advance_to(&mut self, chain: &Roster) -> bool {
        let chain = chain.get_certified_ancestor();
        if chain == self.roster || chain.find_version(self.roster.get_fingerprint()).is_none() {
            return false;
        }
        for link in chain.iter_links(self.roster.get_version()) {
            self.addresses.extend(link.change.added_parties.clone());
        }
        // The parties of the previous epoch run until it retires.
        let epochs = Vec::from_iter(chain.iter_epochs().take(2));
        (self.addresses).retain(|name, _| {
            (epochs.iter().flat_map(Roster::iter_party_members)).any(|member| member.name == *name)
        });
        self.roster = chain;
        true
    }

    /// Applies [`Self::advance_to`] to the file at `path`.
    pub fn store_chain(path: &Path, chain: &Roster) -> Result<(), ConfigError> {
        update_file(path, |text| {
            let mut file: Self = parse_toml(path, text)?;
            let text = file.advance_to(chain).then(|| toml::to_string(&file));
            text.transpose()
                .map_err(|error| ConfigError::new(path, error))
        })
    }
}

/// Atomically replaces the text of the file at `path` with the result of `update`, if it has one.
/// Concurrent calls take turns.
pub fn update_file(
    path: &Path,
    update: impl FnOnce(&str) -> Result<Option<String>, ConfigError>,
) -> Result<(), ConfigError> {
    let to_error = |error| ConfigError::new(path, error);
    let target = fs::canonicalize(path).map_err(to_error)?;
    let parent = target.parent().unwrap_or(&target);
    let directory = fs::File::open(parent).map_err(to_error)?;
    directory.lock().map_err(to_error)?;
    let Some(text) = update(&fs::read_to_string(&target).map_err(to_error)?)? else {
        return Ok(());
    };
    let replace_durably = || {
        let (mut file, metadata) = (
            tempfile::NamedTempFile::new_in(parent)?,
            fs::metadata(&target)?,
        );
        file.write_all(text.as_bytes())?;
        // Only root can keep another user as the owner.
        let _ = std::os::unix::fs::fchown(&file, Some(metadata.uid()), Some(metadata.gid()));
        file.as_file().set_permissions(metadata.permissions())?;
        file.as_file().sync_all()?;
        file.persist(&target)?;
        directory.sync_all()
    };
    replace_durably().map_err(to_error)
}

/// Parses the TOML file at `path`.
pub fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = fs::read_to_string(path).map_err(|error| ConfigError::new(path, error))?;
    parse_toml(path, &text)
}

/// Parses the content `text` of the TOML file at `path`.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, ConfigError> {
    // The parser's own message quotes the line, which is a secret if `path` is a key file.
    toml::from_str(text).map_err(|error| {
        let prefix = error
            .span()
            .and_then(|span| text.get(..span.start))
            .unwrap_or_default();
        let line_number = prefix.matches('\n').count() + 1;
        ConfigError::new(path, format!("line {line_number}: {}", error.message()))
    })
}

/// Writes `value` to a new TOML file. An existing file is never overwritten.
pub fn create_toml_file(path: &Path, value: &impl Serialize) -> Result<(), ConfigError> {
    let text = toml::to_string(value).map_err(|error| ConfigError::new(path, error))?;
    create_file(path, 0o644, &[&text])
}

/// Checks that `text` is a `host:port`, without resolving the host.
pub fn parse_address(text: &str) -> Result<String, String> {
    let is_name = |host: &str| {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        !host.is_empty() && host.bytes().all(is_allowed)
    };
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<NonZeroU16>().is_ok() && (is_name(host) || text.parse::<SocketAddr>().is_ok())
    });
    (is_valid.then(|| text.to_owned()))
        .ok_or_else(|| format!("address {text:?} is not HOST:PORT, such as mpc.example.com:7400"))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use quorate_math::SharingParameters;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn create_files(directory: &Path) -> MembershipConfig {
        let parameters = SharingParameters::new(3, 1).unwrap();
        let (roster, identities) =
            Roster::generate_local(parameters, &mut ChaCha8Rng::seed_from_u64(1));
        let addresses = (1..=3)
            .map(|number| (format!("bank-0{number}"), format!("127.0.0.1:{number}")))
            .collect();
        create_toml_file(
            &directory.join("roster.toml"),
            &RosterFile { roster, addresses },
        )
        .unwrap();
        create_identity_file(&directory.join("identity.key"), &identities[1]).unwrap();
        toml::from_str("identity_file = 'identity.key'\nroster_file = 'roster.toml'").unwrap()
    }

    fn get_error(config: &MembershipConfig, directory: &Path) -> String {
        config.load_membership(directory).err().unwrap().to_string()
    }

    #[test]
    fn overrides_replace_addresses_of_known_banks_only() {
        let directory = tempfile::tempdir().unwrap();
        let mut config = create_files(directory.path());
        config
            .address_overrides
            .insert("bank-03".into(), "127.0.0.1:9".into());
        let membership = config.load_membership(directory.path()).unwrap();
        assert_eq!(membership.member, MemberId(1));
        assert_eq!(
            membership.transport.party_addresses,
            ["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:9"]
        );
        config
            .address_overrides
            .insert("bank-3".into(), "127.0.0.1:9".into());
        assert!(get_error(&config, directory.path()).contains("\"bank-3\""));
    }

    #[test]
    fn a_key_that_others_can_read_or_that_is_not_in_the_roster_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let config = create_files(directory.path());
        let path = directory.path().join("identity.key");
        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        assert!(get_error(&config, directory.path()).contains("chmod 600"));

        let other_identity = Identity::from_secret_bytes(&[0xab; 32]);
        assert!(create_identity_file(&path, &other_identity).is_err());
        fs::remove_file(&path).unwrap();
        create_identity_file(&path, &other_identity).unwrap();
        assert_eq!(
            fs::read_to_string(&path).unwrap(),
            format!("quorate-identity-v1:{}\n", "ab".repeat(32))
        );
        assert!(get_error(&config, directory.path()).contains("not in the roster"));
        assert!(
            !read_toml_file::<MembershipConfig>(&path)
                .unwrap_err()
                .to_string()
                .contains("abab")
        );
    }
}
