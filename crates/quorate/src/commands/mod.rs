//! The subcommands, one file per group.

mod cluster;
mod connection;
mod demo;
mod exit_status;
mod input;
mod job;
mod output;
mod party;

pub use exit_status::get_exit_status;
pub use output::print_progress;

/// A group of commands.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the concentration report on a temporary cluster and check the result
    Demo(demo::DemoCommand),
    /// Control a cluster of processes on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run one party
    #[command(subcommand)]
    Party(party::PartyCommand),
    /// Create jobs and fetch their status and results
    #[command(subcommand)]
    Job(job::JobCommand),
    /// Submit a bank's exposures
    #[command(subcommand)]
    Input(input::InputCommand),
}

impl Command {
    /// Runs the command to its end.
    pub fn run(self) -> anyhow::Result<()> {
        output::initialize_logging(matches!(self, Self::Party(_)));
        match self {
            Self::Demo(command) => command.run(),
            Self::Cluster(command) => command.run(),
            Self::Party(command) => command.run(),
            Self::Job(command) => command.run(),
            Self::Input(command) => command.run(),
        }
    }
}
