//! A temporary cluster with a client for every organization.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use quorate::cluster::{
    ClusterOptions, DEFAULT_START_TIMEOUT, LatencyRange, LocalCluster, TemporaryCluster,
};
use quorate_client::ClientConfig;
use quorate_node::NodeConfig;
use quorate_types::ids::PartyId;
use tokio::task::block_in_place;

use crate::clients::Clients;
use crate::options::{Options, Scenario};

/// A running cluster and its clients.
#[derive(derive_more::Deref)]
pub struct Testbed {
    pub cluster: TemporaryCluster,
    #[deref]
    clients: Clients,
}

impl Testbed {
    /// Starts the parties on wide-area links drawn from `seed`.
    pub fn start_cluster(
        options: &Options,
        bandwidth_mbit: Option<f64>,
        seed: u64,
    ) -> anyhow::Result<Self> {
        Self::start_on_links(options, Some(LatencyRange::WIDE_AREA), bandwidth_mbit, seed)
    }

    pub fn start_on_loopback(options: &Options) -> anyhow::Result<Self> {
        Self::start_on_links(options, None, None, options.seed)
    }

    fn start_on_links(
        options: &Options,
        latency_ms: Option<LatencyRange>,
        bandwidth_mbit: Option<f64>,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let cluster_options = ClusterOptions {
            latency_ms,
            bandwidth_mbit,
            ..build_cluster_options(options, seed)
        };
        let cluster =
            TemporaryCluster::create_cluster(&cluster_options, &find_executable(options)?)?;
        apply_settings(&cluster, &options.settings)?;
        if options.scenario == Scenario::Chaos {
            allow_restatements(&cluster)?;
        }
        block_in_place(|| cluster.start_cluster(DEFAULT_START_TIMEOUT))?;
        Ok(Self {
            clients: Clients::connect_clients(cluster.get_directory())?,
            cluster,
        })
    }
}

/// Returns the members and the sharing that `options` ask for, without emulated links.
pub fn build_cluster_options(options: &Options, seed: u64) -> ClusterOptions {
    ClusterOptions {
        party_count: options.parties,
        bank_count: options.banks,
        threshold: options.threshold,
        is_dealt: options.dealt,
        committee_size: options.committee_size,
        latency_ms: None,
        bandwidth_mbit: None,
        seed: Some(seed),
        allows_follow_ups: false,
    }
}

fn allow_restatements(cluster: &LocalCluster) -> anyhow::Result<()> {
    for bank in cluster.get_banks().iter() {
        let path = cluster.get_client_config_path(bank);
        let mut config: ClientConfig = toml::from_str(&std::fs::read_to_string(&path)?)?;
        config.policy.restatement_window_seconds = 24 * 3600;
        std::fs::write(path, toml::to_string(&config)?)?;
    }
    Ok(())
}

/// Copies the parties' logs to `output_directory`.
pub fn copy_logs(cluster: &LocalCluster, output_directory: &Path) -> anyhow::Result<()> {
    std::fs::create_dir_all(output_directory)?;
    for party in cluster.get_parties().iter() {
        std::fs::copy(
            cluster.get_log_path(party),
            output_directory.join(format!("{party}.log")),
        )?;
    }
    Ok(())
}

/// Returns the `quorate` binary that `options` name, or else the one beside this binary.
pub fn find_executable(options: &Options) -> anyhow::Result<PathBuf> {
    let path = match &options.executable {
        Some(path) => std::path::absolute(path)?,
        None => std::env::current_exe()?.with_file_name("quorate"),
    };
    ensure!(
        path.exists(),
        "{} is missing; build it with `cargo build --release`",
        path.display()
    );
    Ok(path)
}

/// Applies each `KEY=VALUE` of `settings` to the `party.toml` of every party.
pub fn apply_settings(cluster: &LocalCluster, settings: &[String]) -> anyhow::Result<()> {
    (cluster.get_parties().iter())
        .try_for_each(|party| apply_party_settings(cluster, party, settings))
}

/// Like [`apply_settings`], for one party.
pub fn apply_party_settings(
    cluster: &LocalCluster,
    party: PartyId,
    settings: &[String],
) -> anyhow::Result<()> {
    let mut outcome = Ok(());
    cluster.change_party_config(party, |config| outcome = change_config(config, settings))?;
    outcome
}

fn change_config(config: &mut NodeConfig, settings: &[String]) -> anyhow::Result<()> {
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
