//! Changes the members of a running cluster.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;
use quorate::cluster::{CLIENT_CONFIG_FILE_NAME, LocalCluster, MemberChanges};
use quorate_client::NetworkClient;
use quorate_transport::membership::{IDENTITY_FILE_NAME, create_identity_file};
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{BankId, PartySet};
use quorate_types::roster::{Roster, RosterChange};

use crate::testbed::Testbed;
use crate::usage::Usage;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Testbed {
    /// Returns the clients of the banks that run parties.
    pub fn list_operators(&self) -> anyhow::Result<Vec<NetworkClient>> {
        (0..self.cluster.get_parties().len())
            .map(|index| self.get_bank(index).cloned())
            .collect()
    }

    /// Runs `quorate cluster change`, and returns the new roster. [`Self::cluster`] keeps naming the first parties.
    pub async fn change_members(
        &self,
        changes: &MemberChanges,
        timeout: Duration,
    ) -> anyhow::Result<Roster> {
        let mut cluster = LocalCluster::clone(&self.cluster);
        cluster.change_members(changes, timeout).await?;
        Ok(cluster.get_roster().clone())
    }

    /// Waits until `parties` act under `roster`, and have erased the stores of earlier epochs.
    pub async fn wait_for_retirement(
        &self,
        roster: &Roster,
        parties: PartySet,
        timeout: Duration,
    ) -> anyhow::Result<()> {
        let started_at = Instant::now();
        loop {
            let usage =
                tokio::task::block_in_place(|| Usage::sample_parties(&self.cluster, parties));
            let has_value =
                |name, expected| usage.get_values(name) == vec![expected; parties.len()];
            if has_value("quorate_roster_version", f64::from(roster.get_version()))
                && has_value("quorate_is_changing_parties", 0.0)
            {
                return Ok(());
            }
            ensure!(
                started_at.elapsed() < timeout,
                "the previous epoch did not retire within {timeout:?}"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Writes the files of the new `bank`. Returns the change that adds it, and the path of its `client.toml`.
    pub fn create_bank_files(&self, bank: BankId) -> anyhow::Result<(RosterChange, PathBuf)> {
        let (directory, identity) = (
            self.cluster.get_directory().join(bank.to_string()),
            Identity::generate_keys(&mut Entropy::System),
        );
        let config_path = directory.join(CLIENT_CONFIG_FILE_NAME);
        fs::create_dir(&directory)?;
        create_identity_file(&directory.join(IDENTITY_FILE_NAME), &identity)?;
        fs::copy(self.cluster.get_client_config_path(BankId(0)), &config_path)?;
        let added_banks = [(bank.to_string(), identity.get_public_keys())].into();
        Ok((
            RosterChange {
                added_banks,
                ..RosterChange::default()
            },
            config_path,
        ))
    }
}

/// Returns the change that adds the client `name` with a new key, which nobody keeps.
pub fn build_client_addition(name: &str) -> RosterChange {
    let keys = Identity::generate_keys(&mut Entropy::System).get_public_keys();
    RosterChange {
        added_clients: [(name.to_owned(), keys)].into(),
        ..RosterChange::default()
    }
}

/// Returns the change that removes the member `name`.
pub fn build_removal(name: &str) -> RosterChange {
    RosterChange {
        removed_members: [name.to_owned()].into(),
        ..RosterChange::default()
    }
}
