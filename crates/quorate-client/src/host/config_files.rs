//! The files of a client that follow the roster: the chain, the policy and the key.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use quorate_api::policy::Policy;
use quorate_transport::membership::{
    ConfigError, MemberFiles, Membership, MembershipConfig, RosterFile, promote_next_identity,
    read_toml_file, update_file,
};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId};
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};
use toml_edit::{Array, DocumentMut, TableLike};

use crate::roster::consent::PartyConsent;

/// The content of `client.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The organization's key and the roster.
    pub membership: MembershipConfig,
    /// The jobs that a bank submits to.
    #[serde(default)]
    pub policy: Policy,
    /// The parties that a bank submits to.
    #[serde(default, skip_serializing_if = "PartyConsent::is_default")]
    pub consent: PartyConsent,
}

/// The paths of one client's files.
pub(crate) struct ConfigFiles {
    pub config_path: PathBuf,
    pub identity_path: Option<PathBuf>,
    roster_path: PathBuf,
    membership: MembershipConfig,
    /// The keys as they were last read. The `identity_command` runs again only if the roster has none of them.
    identities: Mutex<Vec<Arc<Identity>>>,
    /// Held while the keys are read again, so that concurrent requests run one `identity_command`.
    pub reload_lock: Arc<tokio::sync::Mutex<()>>,
    member: MemberId,
    /// The [`Policy::min_bank_count`] that means all banks in every version that the roster file had.
    bank_count: usize,
    /// The values that a policy without a version can have for all banks: the bank count of each roster version.
    earlier_bank_counts: BTreeSet<usize>,
}

impl ConfigFiles {
    /// Names the files of `config`, which is at `path` and has loaded `files`.
    pub(crate) fn new(
        path: &Path,
        config: &ClientConfig,
        files: &MemberFiles,
        member: MemberId,
    ) -> Result<Self, ConfigError> {
        let roster = &files.roster_file.roster;
        let config_path =
            std::path::absolute(path).map_err(|error| ConfigError::new(path, error))?;
        let versions = std::iter::successors(Some(roster.clone()), Roster::get_parent);
        Ok(Self {
            identity_path: (config.membership.identity_file.as_ref())
                .map(|path| config_path.with_file_name(path)),
            roster_path: config_path.with_file_name(&config.membership.roster_file),
            config_path,
            membership: config.membership.clone(),
            identities: Mutex::new(files.identities.clone()),
            reload_lock: Arc::default(),
            member,
            earlier_bank_counts: (versions.clone().map(|roster| roster.get_bank_count())).collect(),
            bank_count: versions
                .map(|roster| roster.get_banks().len())
                .fold(0, usize::max),
        })
    }

    /// Returns `policy` without a minimum that equals the bank count, so that it also covers added banks.
    pub(crate) fn generalize_policy(&self, mut policy: Policy) -> Policy {
        let is_earlier = policy.version < Policy::VERSION;
        policy.min_bank_count.take_if(|count| {
            *count >= self.bank_count || (is_earlier && self.earlier_bank_counts.contains(count))
        });
        policy.version = Policy::VERSION;
        policy
    }

    /// Reads the keys and the roster again. An `identity_command` can block the caller.
    pub(crate) fn load_files(&self) -> Result<MemberFiles, ConfigError> {
        let files = self.membership.load_files(self.get_directory())?;
        self.identities.lock().clone_from(&files.identities);
        Ok(files)
    }

    fn get_directory(&self) -> &Path {
        self.config_path.parent().unwrap_or(&self.config_path)
    }

    /// Returns the keys as they were last read.
    pub(crate) fn list_identities(&self) -> Vec<Arc<Identity>> {
        self.identities.lock().clone()
    }

    /// Returns the addresses that all members have for the parties of `chain`.
    pub(crate) fn read_addresses(
        &self,
        chain: &Roster,
    ) -> Result<BTreeMap<String, String>, ConfigError> {
        let mut file: RosterFile = read_toml_file(&self.roster_path)?;
        file.advance_to(chain);
        Ok(file.addresses)
    }

    /// Returns the organization's membership in `chain`. It reads the files again, and runs no `identity_command`.
    pub(crate) fn load_membership(&self, chain: &Roster) -> Result<Membership, ConfigError> {
        let files = match self.identity_path.as_ref().map(|_| self.load_files()) {
            Some(Ok(files)) => files,
            _ => {
                (self.membership).load_roster_file(self.get_directory(), self.list_identities())?
            }
        };
        let membership = files.build_membership(chain)?;
        match membership.member == self.member {
            true => Ok(membership),
            false => Err(ConfigError::for_identity(
                self.identity_path.as_deref(),
                "the key belongs to another member",
            )),
        }
    }

    pub(crate) fn read_config(&self) -> Result<ClientConfig, ConfigError> {
        read_toml_file(&self.config_path)
    }

    /// Adds the parties of `approved` to the consent, and `recipients` to the generalized policy. The rest of the file stays.
    pub(crate) fn update_policy(
        &self,
        approved: Option<&Roster>,
        recipients: &BTreeMap<String, Digest>,
    ) -> Result<(), ConfigError> {
        let path = &self.config_path;
        update_file(path, |text| {
            let mut old = self.read_config()?;
            let (mut policy, mut consent) = (
                self.generalize_policy(old.policy.clone()),
                old.consent.clone(),
            );
            // The version alone is no reason to write the file, which may be read-only.
            let old_version = std::mem::replace(&mut old.policy.version, policy.version);
            // The operator has deleted a name whose addition the file has recorded already.
            let added = recipients.iter().filter(|(name, fingerprint)| {
                let known = old.consent.added_recipients.get(*name);
                !old.policy.recipients.contains(name)
                    && known.is_none_or(|known| !known.contains(&fingerprint.to_string()))
            });
            (policy.recipients).extend(added.map(|(name, _)| name.clone()));
            approved.inspect(|roster| consent.approve_parties(roster));
            let mut document: DocumentMut = text
                .parse()
                .map_err(|error| ConfigError::new(path, error))?;
            if policy != old.policy
                && let Some(table) = open_table(document.as_table_mut(), "policy")
            {
                if old_version != policy.version {
                    table.insert("version", toml_edit::value(i64::from(policy.version)));
                }
                if policy.min_bank_count.is_none() {
                    table.remove("min_bank_count");
                }
                append_strings(
                    table,
                    "recipients",
                    &policy.recipients,
                    old.policy.recipients.len(),
                );
            }
            if consent != old.consent
                && let Some(table) = open_table(document.as_table_mut(), "consent")
            {
                append_strings(
                    table,
                    "approved_rosters",
                    &consent.approved_rosters,
                    old.consent.approved_rosters.len(),
                );
            }
            let mut is_changed = policy != old.policy || consent != old.consent;
            for (name, fingerprint) in recipients {
                let (known, fingerprint) = (
                    old.consent.added_recipients.get(name),
                    fingerprint.to_string(),
                );
                // A name that the operator has listed depends on no approval.
                let is_accepted = known.map_or(old.policy.recipients.contains(name), |known| {
                    known.contains(&fingerprint)
                });
                if !is_accepted
                    && let Some(table) = open_table(document.as_table_mut(), "consent")
                    && let Some(table) = open_table(table, "added_recipients")
                {
                    let values =
                        Vec::from_iter(known.into_iter().flatten().cloned().chain([fingerprint]));
                    append_strings(table, name, &values, values.len() - 1);
                    is_changed = true;
                }
            }
            Ok(is_changed.then(|| document.to_string()))
        })
    }

    /// Stores a later `chain`, and ends a key rotation that is in effect, unless a party may still need the old key.
    pub(crate) fn store_chain(&self, chain: &Roster) -> Result<(), ConfigError> {
        // The stored roster tells which minimum means all banks, so the policy goes first.
        if chain.get_banks().len() > self.bank_count {
            self.update_policy(None, &BTreeMap::new())?;
        }
        let outcome = RosterFile::store_chain(&self.roster_path, chain);
        let live_epochs = Vec::from_iter(chain.iter_epochs().take(2));
        (self.identity_path.iter())
            .try_for_each(|path| promote_next_identity(path, &live_epochs))
            .and(outcome)
    }
}

fn open_table<'a>(parent: &'a mut dyn TableLike, name: &str) -> Option<&'a mut dyn TableLike> {
    // Unlike `entry`, `insert` converts the table if `parent` is an inline table.
    if !parent.contains_key(name) {
        parent.insert(name, toml_edit::table());
    }
    parent.get_mut(name)?.as_table_like_mut()
}

/// Extends the array `key` to `values`. It has the first `old_count` of them, or is absent.
fn append_strings(table: &mut dyn TableLike, key: &str, values: &[String], old_count: usize) {
    match table.get_mut(key).and_then(|item| item.as_array_mut()) {
        Some(array) => values[old_count..]
            .iter()
            .for_each(|value| array.push(value)),
        None if values.len() == old_count => {}
        None => drop(table.insert(key, toml_edit::value(Array::from_iter(values)))),
    }
}
