//! The clients of all organizations of a cluster.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::Context;
use quorate_client::{ClientError, NetworkClient};
use quorate_types::ids::BankId;
use tokio::sync::Semaphore;

/// The most clients of banks that are connected at a time, which bounds the file descriptors.
const MAX_BANK_CLIENT_COUNT: usize = 32;

/// The risk desk and the banks.
pub struct Clients {
    pub desk: NetworkClient,
    directory: PathBuf,
    /// The clients that stay connected: all of them, or in a large cluster only the last.
    banks: Vec<Option<NetworkClient>>,
    connection_permits: Semaphore,
}

impl Clients {
    /// Connects the clients that `directory` holds as `NAME/client.toml`.
    pub fn connect_clients(directory: &Path) -> anyhow::Result<Self> {
        let desk = NetworkClient::connect_from_file(&get_config_path(directory, "risk-desk"))?;
        let bank_ids = desk.get_roster().get_banks();
        let banks = bank_ids.iter().map(|bank| {
            let is_kept =
                bank_ids.len() <= MAX_BANK_CLIENT_COUNT || bank.to_index() + 1 == bank_ids.len();
            is_kept
                .then(|| NetworkClient::connect_from_file(&get_config_path(directory, bank)))
                .transpose()
        });
        Ok(Self {
            banks: banks.collect::<Result<_, _>>()?,
            connection_permits: Semaphore::new(MAX_BANK_CLIENT_COUNT / 2),
            directory: directory.to_owned(),
            desk,
        })
    }

    /// Returns the number of banks.
    pub fn get_bank_count(&self) -> usize {
        self.banks.len()
    }

    /// Returns the client of a bank that stays connected.
    pub fn get_bank(&self, bank_index: usize) -> anyhow::Result<&NetworkClient> {
        (self.banks[bank_index].as_ref())
            .with_context(|| format!("the scenario allows at most {MAX_BANK_CLIENT_COUNT} banks"))
    }

    /// Calls `action` with the client of a bank, which connects for the call if it must.
    pub async fn run_with_bank<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        bank_index: usize,
        action: impl FnOnce(NetworkClient) -> F,
    ) -> anyhow::Result<T> {
        if let Some(client) = &self.banks[bank_index] {
            return Ok(action(client.clone()).await?);
        }
        let _permit = self.connection_permits.acquire().await?;
        let path = get_config_path(&self.directory, BankId::from_index(bank_index));
        let client = NetworkClient::connect_from_file(&path)?;
        let outcome = action(client.clone()).await;
        client.close().await;
        Ok(outcome?)
    }
}

fn get_config_path(directory: &Path, name: impl Display) -> PathBuf {
    directory.join(format!("{name}/client.toml"))
}
