//! A temporary cluster with a client for every organization.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use quorate::cluster::{ClusterOptions, DEFAULT_START_TIMEOUT, LatencyRange, TemporaryCluster};
use quorate_client::{ClientError, NetworkClient};
use quorate_node::NodeConfig;
use quorate_protocol::ids::MemberId;
use tokio::sync::Semaphore;
use tokio::task::block_in_place;

use crate::options::Options;

/// The bandwidth of each party, in each direction, unless a scenario has no cap.
pub const BANDWIDTH_MBIT: f64 = 1000.0;

/// The most clients of banks that are connected at a time, which bounds the file descriptors.
const MAX_BANK_CLIENT_COUNT: usize = 32;

/// A running cluster and its clients.
pub struct Testbed {
    pub cluster: TemporaryCluster,
    /// The clients that stay connected: all of them, or in a large cluster only the last.
    banks: Vec<Option<NetworkClient>>,
    connection_permits: Semaphore,
    pub desk: NetworkClient,
}

impl Testbed {
    /// Starts the parties on wide-area links drawn from `seed`.
    pub fn start_cluster(
        options: &Options,
        bandwidth_mbit: Option<f64>,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let cluster_options = ClusterOptions {
            party_count: options.parties,
            threshold: options.threshold,
            is_dealt: options.dealt,
            committee_size: options.committee_size,
            latency_ms: Some(LatencyRange::WIDE_AREA),
            bandwidth_mbit,
            seed: Some(seed),
        };
        let cluster = TemporaryCluster::create(&cluster_options, &find_party_executable()?)?;
        for party in cluster.get_parties().iter() {
            let mut outcome = Ok(());
            cluster.change_party_config(party, |config| {
                outcome = apply_settings(config, &options.settings)
            })?;
            outcome?;
        }
        block_in_place(|| cluster.start_cluster(DEFAULT_START_TIMEOUT))?;
        let party_count = cluster.get_parties().len();
        let banks = cluster.get_parties().iter().map(|party| {
            let is_kept =
                party_count <= MAX_BANK_CLIENT_COUNT || party.to_index() + 1 == party_count;
            is_kept
                .then(|| NetworkClient::connect_from_file(&cluster.get_client_config_path(party)))
                .transpose()
        });
        Ok(Self {
            banks: banks.collect::<Result<_, _>>()?,
            connection_permits: Semaphore::new(MAX_BANK_CLIENT_COUNT / 2),
            desk: NetworkClient::connect_from_file(
                &cluster.get_client_config_path(cluster.get_risk_desk()),
            )?,
            cluster,
        })
    }

    /// Returns the client of a bank that stays connected.
    pub fn get_bank(&self, bank_index: usize) -> anyhow::Result<&NetworkClient> {
        (self.banks[bank_index].as_ref())
            .with_context(|| format!("the scenario allows at most {MAX_BANK_CLIENT_COUNT} parties"))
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
        let path = self
            .cluster
            .get_client_config_path(MemberId(bank_index as u16));
        let client = NetworkClient::connect_from_file(&path)?;
        let outcome = action(client.clone()).await;
        client.close().await;
        Ok(outcome?)
    }

    /// Returns how many parties may be unresponsive.
    pub fn get_slack(&self) -> usize {
        let parameters = self.cluster.get_roster().get_parameters();
        parameters.party_count - parameters.get_quorum_size()
    }

    /// Copies the parties' logs to `output_directory`.
    pub fn copy_logs(&self, output_directory: &Path) -> anyhow::Result<()> {
        std::fs::create_dir_all(output_directory)?;
        for party in self.cluster.get_parties().iter() {
            std::fs::copy(
                self.cluster.get_log_path(party),
                output_directory.join(format!("{party}.log")),
            )?;
        }
        Ok(())
    }
}

/// Returns the `quorate` binary beside this one.
pub fn find_party_executable() -> anyhow::Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name("quorate");
    ensure!(
        path.exists(),
        "{} is missing; build it with `cargo build --release`",
        path.display()
    );
    Ok(path)
}

fn apply_settings(config: &mut NodeConfig, settings: &[String]) -> anyhow::Result<()> {
    let mut table = serde_json::to_value(&*config)?;
    for setting in settings {
        let (key, value) = setting
            .split_once('=')
            .with_context(|| format!("--set {setting}: expected KEY=VALUE"))?;
        let entry = key
            .split('.')
            .fold(&mut table, |table, name| &mut table[name]);
        *entry = value.parse().with_context(|| format!("--set {setting}"))?;
    }
    *config = serde_json::from_value(table).context("--set")?;
    Ok(())
}
