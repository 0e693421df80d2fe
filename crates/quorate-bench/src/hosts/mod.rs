//! The top of the hour on separate hosts. Every host runs the same command with its own index.
//!
//! The hosts exchange nothing but Quorate's own messages: the keys, the amounts and the faults derive from the
//! seed, and the start of a round from the opening time of its jobs.

mod banks;
mod books;
mod desk;
mod faults;
mod options;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use quorate::cluster::TemporaryCluster;
use quorate_client::{JobStatus, NetworkClient};
use quorate_types::ids::{BankId, MemberId, PartyId};
use tokio::task::block_in_place;

pub use self::options::HostOptions;
use crate::hourly::CommandCluster;
use crate::jobs::CALL_TIMEOUT;
use crate::measurement::{Measurement, Summary};
use crate::options::Options;
use crate::scenarios::BURST_JOB_COUNT;
use crate::testbed::{apply_party_settings, build_cluster_options, find_executable};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The risk desk creates this job after its last round.
const LAST_JOB_ID: &str = "end";

/// The members on this host.
struct Host<'a> {
    options: &'a Options,
    cluster: Arc<CommandCluster>,
    party: Option<PartyId>,
    banks: Vec<BankId>,
    /// That of its first member.
    client: NetworkClient,
}

/// Returns the index of the host of `member`. The members' IDs are the parties', the risk desk's, and the other banks'.
fn find_host_index(member: MemberId, party_count: usize, host_count: usize) -> usize {
    let (index, first_shared_index) = (member.0 as usize, party_count + 1);
    match index.checked_sub(first_shared_index) {
        Some(offset) => first_shared_index + offset % (host_count - first_shared_index),
        None => index,
    }
}

/// Runs this host's part of all rounds.
pub async fn run_host(options: &Options) -> anyhow::Result<Summary> {
    let host = Host::start_host(options)?;
    let mut measurement = Measurement::default();
    for round in 0..options.rounds.unwrap_or(1) {
        measurement.merge_round(match host.banks.is_empty() {
            true => desk::run_round(&host, round).await?,
            false => banks::run_round(&host, round).await?,
        });
    }
    if host.banks.is_empty() {
        desk::create_last_job(&host).await?;
    } else if host
        .party
        .is_some_and(|party| !faults::is_down(&host, party))
    {
        host.wait_for_job(LAST_JOB_ID).await?;
        // The other hosts need a quorum until they have seen that job too.
        tokio::time::sleep(5 * POLL_INTERVAL).await;
    }
    Ok(measurement.build_summary(options.scenario))
}

impl<'a> Host<'a> {
    fn start_host(options: &'a Options) -> anyhow::Result<Self> {
        let (addresses, own_index) = (&options.hosts.hosts, options.hosts.host_index);
        let cluster_options = build_cluster_options(options, options.seed);
        let (resolved, parameters) = cluster_options.resolve_defaults()?;
        let party_count = parameters.party_count;
        let other_bank_count = resolved.bank_count.unwrap_or(party_count) - party_count;
        let host_counts =
            party_count + 1 + other_bank_count.min(1)..=party_count + 1 + other_bank_count;
        ensure!(
            host_counts.contains(&addresses.len()) && own_index < addresses.len(),
            "--hosts has {} entries and --host-index is {own_index}; these members need {} to {} hosts",
            addresses.len(),
            host_counts.start(),
            host_counts.end(),
        );
        let is_own = |member| find_host_index(member, party_count, addresses.len()) == own_index;
        let executable = find_executable(options)?;
        let cluster = TemporaryCluster::create_host(
            &cluster_options,
            &executable,
            &addresses[..party_count],
            is_own,
        )?;
        let party = (cluster.get_parties().iter()).find(|&party| is_own(cluster.get_member(party)));
        if let Some(party) = party {
            apply_party_settings(&cluster, party, &options.settings)?;
            block_in_place(|| cluster.start_party(party))?;
        }
        let banks = Vec::from_iter(
            (cluster.get_banks().iter()).filter(|&bank| is_own(cluster.get_member(bank))),
        );
        let member =
            (banks.first()).map_or(cluster.get_risk_desk(), |&bank| cluster.get_member(bank));
        Ok(Self {
            options,
            client: NetworkClient::connect_from_file(&cluster.get_client_config_path(member))?,
            cluster: Arc::new(CommandCluster::from_cluster(cluster, executable, options)),
            party,
            banks,
        })
    }

    fn list_job_ids(&self, round: u64) -> Vec<String> {
        let job_count = self.options.jobs.map_or(BURST_JOB_COUNT, usize::from);
        Vec::from_iter((0..job_count).map(|index| format!("round-{round}-job-{index}")))
    }

    /// Returns the time at which the banks submit to the jobs `ids`, once the first of them exists.
    async fn wait_for_start_time(&self, ids: &[String]) -> anyhow::Result<Instant> {
        let opened_at = Duration::from_micros(self.wait_for_job(&ids[0]).await?.opened_at.0);
        let remaining =
            (opened_at + self.options.lead_time).checked_sub(std::time::UNIX_EPOCH.elapsed()?);
        remaining
            .map(|remaining| Instant::now() + remaining)
            .ok_or_else(|| {
                anyhow::anyhow!(
                    "this host was not ready at the start of the submissions; raise --lead-time"
                )
            })
    }

    async fn wait_for_job(&self, id: &str) -> anyhow::Result<JobStatus> {
        let (id, timeout_at) = (id.parse()?, Instant::now() + CALL_TIMEOUT);
        loop {
            match (self
                .client
                .get_status(&id, self.client.compute_deadline(10 * POLL_INTERVAL)))
            .await
            {
                Err(_) if Instant::now() < timeout_at => tokio::time::sleep(POLL_INTERVAL).await,
                outcome => return Ok(outcome?),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn banks_without_a_party_share_the_hosts_after_the_risk_desk() {
        let indices = (0..9).map(|id| find_host_index(MemberId(id), 3, 6));
        assert!(indices.eq([0, 1, 2, 3, 4, 5, 4, 5, 4]));
    }
}
