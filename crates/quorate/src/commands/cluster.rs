//! `quorate cluster`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate::cluster::{
    ClusterError, ClusterOptions, LinkChange, LinkSelection, LocalCluster, MemberChanges,
};
use quorate_client::ChangeSummary;

use super::cluster_status::StatusCommand;
use super::connection::run_future;
use super::output::{print_progress, print_result};
use super::roster_change::format_change;

/// A command of the `cluster` group.
#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Show which parties respond, the slack, and whether a party can be stopped now
    Status(StatusCommand),
    /// Create a cluster, or restart its stopped parties, and wait until it accepts jobs
    Up {
        /// The cluster's directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        #[command(flatten)]
        options: ClusterOptions,
        /// Exit with status 3 if no quorum is ready after this time
        #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
        timeout: Duration,
    },
    /// Restart one stopped party and wait until it listens
    Start {
        #[command(flatten)]
        target: PartyTarget,
    },
    /// Install a release for one party, restart it, and wait until it is ready
    Upgrade {
        #[command(flatten)]
        target: PartyTarget,
        /// The `quorate` executable of the release
        #[arg(long, value_name = "FILE")]
        executable: PathBuf,
        /// Exit with status 3 if the party is not ready after this time
        #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
        timeout: Duration,
    },
    /// Change the emulated links of one party
    Link {
        #[command(flatten)]
        target: PartyTarget,
        /// Change only the link to this party
        #[arg(long, value_name = "J")]
        peer: Option<usize>,
        /// Change only what the party sends
        #[arg(long)]
        one_way: bool,
        #[command(flatten)]
        change: LinkOptions,
    },
    /// Change the members, for every organization whose directory exists, and wait until that is in effect
    Change {
        /// The cluster's directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        #[command(flatten)]
        changes: MemberChanges,
        /// Exit with status 3 after this time; repeat the command to continue
        #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
        timeout: Duration,
    },
    /// Stop all parties and keep their data
    Down {
        /// The cluster's directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
}

/// One party of a local cluster.
#[derive(clap::Args)]
pub struct PartyTarget {
    /// The cluster's directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The number of the party, from 1
    #[arg(long, value_name = "I")]
    party: usize,
}

/// The change of `cluster link`.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct LinkOptions {
    /// Drop all traffic silently
    #[arg(long)]
    cut: bool,
    /// Restore the original values
    #[arg(long)]
    heal: bool,
    /// Set the one-way latency
    #[arg(long, value_name = "L")]
    latency_ms: Option<f64>,
    /// Cap the bandwidth
    #[arg(long, value_name = "B")]
    bandwidth_mbit: Option<f64>,
}

impl LinkOptions {
    fn to_change(&self) -> LinkChange {
        match (self.latency_ms, self.bandwidth_mbit) {
            (Some(latency_ms), _) => LinkChange::LatencyMs(latency_ms),
            (_, Some(bandwidth_mbit)) => LinkChange::BandwidthMbit(bandwidth_mbit),
            _ if self.cut => LinkChange::Cut,
            _ => LinkChange::Heal,
        }
    }
}

impl ClusterCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        let executable = std::env::current_exe()?;
        match self {
            Self::Status(command) => command.run_command()?,
            Self::Up {
                directory,
                options,
                timeout,
            } => start_cluster(&directory, &options, timeout, &executable)?,
            Self::Start { target } => {
                let cluster = LocalCluster::open_cluster(&target.directory, &executable)?;
                let party = cluster.find_party(target.party)?;
                let state = if cluster.start_party(party)? {
                    "listening"
                } else {
                    "already running"
                };
                let name = quorate_api::names::get_party_name(cluster.get_roster(), party);
                print_progress(format_args!("{name} is {state}"));
            }
            Self::Upgrade {
                target,
                executable: new_executable,
                timeout,
            } => {
                let cluster = LocalCluster::open_cluster(&target.directory, &executable)?;
                let party = cluster.find_party(target.party)?;
                let release = cluster.upgrade_party(party, &new_executable, timeout)?;
                let name = quorate_api::names::get_party_name(cluster.get_roster(), party);
                print_progress(format_args!(
                    "{name} has installed release {release}, and is ready"
                ));
            }
            Self::Link {
                target,
                peer,
                one_way,
                change,
            } => {
                let cluster = LocalCluster::open_cluster(&target.directory, &executable)?;
                let selection = LinkSelection {
                    member: cluster.get_member(cluster.find_party(target.party)?),
                    peer: peer
                        .map(|number| cluster.find_party(number))
                        .transpose()?
                        .map(|party| cluster.get_member(party)),
                    is_one_way: one_way,
                };
                cluster.change_links(selection, change.to_change())?;
            }
            Self::Change {
                directory,
                changes,
                timeout,
            } => {
                let mut cluster = LocalCluster::open_cluster(&directory, &executable)?;
                run_future(cluster.change_members(&changes, timeout))??;
                print_result(&format_change(&ChangeSummary::new(cluster.get_roster())))?;
                print_progress("The change is in effect");
            }
            Self::Down { directory } => {
                LocalCluster::open_cluster(&directory, &executable)?.stop_cluster()?;
                print_progress("All parties are stopped");
            }
        }
        Ok(())
    }
}

fn start_cluster(
    directory: &Path,
    options: &ClusterOptions,
    timeout: Duration,
    executable: &Path,
) -> Result<(), ClusterError> {
    let is_new = !LocalCluster::has_cluster(directory);
    let cluster = if is_new {
        LocalCluster::create_cluster(directory, options, executable)?
    } else {
        let cluster = LocalCluster::open_cluster(directory, executable)?;
        options.verify_compatible(cluster.get_options())?;
        cluster
    };
    cluster.start_cluster(timeout).inspect_err(|_| {
        if is_new && let Err(error) = cluster.stop_cluster() {
            print_progress(format_args!("cannot stop the started parties: {error}"));
        }
    })?;
    let parameters = cluster.get_roster().get_parameters();
    print_progress(format_args!(
        "The cluster in {} accepts jobs: {} parties, threshold {}, quorum {}, {} banks",
        directory.display(),
        parameters.party_count,
        parameters.threshold,
        parameters.get_quorum_size(),
        cluster.get_banks().len()
    ));
    Ok(())
}
