//! The files of a client that follow the roster: the chain, the policy and the key.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use quorate_api::policy::Policy;
use quorate_transport::membership::{
    ConfigError, MembershipConfig, RosterFile, promote_next_identity, read_toml_file, update_file,
};
use quorate_types::ids::MemberId;
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};
use toml_edit::{Array, DocumentMut};

/// The content of `client.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The organization's key and the roster.
    pub membership: MembershipConfig,
    /// The jobs that a bank submits to.
    #[serde(default)]
    pub policy: Policy,
}

/// The paths of one client's files.
pub(crate) struct ConfigFiles {
    pub config_path: PathBuf,
    pub identity_path: PathBuf,
    roster_path: PathBuf,
    member: MemberId,
    /// The [`Policy::min_bank_count`] that means all banks in every version that the roster file had.
    bank_count: usize,
}

impl ConfigFiles {
    /// Names the files of `config`, which is at `path` and whose roster file has `roster`.
    pub(crate) fn new(
        path: &Path,
        config: &ClientConfig,
        roster: &Roster,
        member: MemberId,
    ) -> Result<Self, ConfigError> {
        let config_path =
            std::path::absolute(path).map_err(|error| ConfigError::new(path, error))?;
        let versions = std::iter::successors(Some(roster.clone()), Roster::get_parent);
        Ok(Self {
            identity_path: config_path.with_file_name(&config.membership.identity_file),
            roster_path: config_path.with_file_name(&config.membership.roster_file),
            config_path,
            member,
            bank_count: versions
                .map(|roster| roster.get_banks().len())
                .fold(0, usize::max),
        })
    }

    /// Returns `policy` without a minimum that equals the bank count, so that it also covers added banks.
    pub(crate) fn generalize_policy(&self, mut policy: Policy) -> Policy {
        policy
            .min_bank_count
            .take_if(|count| *count >= self.bank_count);
        policy
    }

    pub(crate) fn read_policy(&self) -> Result<Policy, ConfigError> {
        Ok(read_toml_file::<ClientConfig>(&self.config_path)?.policy)
    }

    /// Adds `recipients` to the policy and generalizes it. The rest of the file stays as it is.
    pub(crate) fn update_policy(&self, recipients: &BTreeSet<String>) -> Result<(), ConfigError> {
        let path = &self.config_path;
        update_file(path, |text| {
            let old = self.read_policy()?;
            let mut new = self.generalize_policy(old.clone());
            (new.recipients).extend(
                recipients
                    .iter()
                    .filter(|name| !old.recipients.contains(name))
                    .cloned(),
            );
            if new == old {
                return Ok(None);
            }
            let mut document: DocumentMut = text
                .parse()
                .map_err(|error| ConfigError::new(path, error))?;
            if let Some(table) = document
                .entry("policy")
                .or_insert(toml_edit::table())
                .as_table_like_mut()
            {
                if new.min_bank_count.is_none() {
                    table.remove("min_bank_count");
                }
                let added_names = &new.recipients[old.recipients.len()..];
                match table
                    .get_mut("recipients")
                    .and_then(|item| item.as_array_mut())
                {
                    Some(names) => added_names.iter().for_each(|name| names.push(name)),
                    None => drop(table.insert(
                        "recipients",
                        toml_edit::value(Array::from_iter(&new.recipients)),
                    )),
                }
            }
            Ok(Some(document.to_string()))
        })
    }

    /// Stores a later `chain`, and ends the key rotation of a member without a party if it is in effect.
    pub(crate) fn store_chain(&self, chain: &Roster) -> Result<(), ConfigError> {
        // The stored roster tells which minimum means all banks, so the policy goes first.
        if chain.get_banks().len() > self.bank_count {
            self.update_policy(&BTreeSet::new())?;
        }
        RosterFile::store_chain(&self.roster_path, chain)?;
        match chain
            .iter_epochs()
            .any(|epoch| epoch.get_party(self.member).is_some())
        {
            true => Ok(()),
            false => promote_next_identity(&self.identity_path, chain),
        }
    }
}
