//! The subcommands, one file per group.

mod audit;
mod audit_file;
mod cluster;
mod cluster_status;
mod config;
mod connection;
mod demo;
mod exit_status;
mod file_options;
mod file_reading;
mod input;
mod input_manifest;
mod job;
mod job_correction;
mod job_creation;
mod job_follow_ups;
mod job_result;
mod job_trace;
mod key;
mod log_queue;
mod output;
mod party;
mod program;
mod progress_line;
mod roster;
mod roster_change;
mod samples;
mod serve;
mod table;
mod token;
mod upgrade;

pub use exit_status::get_exit_status;
pub use output::{flush_logs, print_progress};
pub use progress_line::end_progress;

/// A group of commands.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the concentration report on a temporary cluster and check the result
    Demo(demo::DemoCommand),
    /// Write a sample counterparty list and the exposures of 11 banks
    Samples(samples::SamplesCommand),
    /// Show a cluster's health, or control a cluster of processes on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Generate or rotate an organization's keys
    #[command(subcommand)]
    Key(key::KeyCommand),
    /// Assemble, compare and change the list of organizations
    #[command(subcommand)]
    Roster(roster::RosterCommand),
    /// Write an organization's configuration files
    #[command(subcommand)]
    Config(config::ConfigCommand),
    /// Run one party
    #[command(subcommand)]
    Party(party::PartyCommand),
    /// Show the releases of the parties, or activate one early
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Create jobs and fetch their status and results
    #[command(subcommand)]
    Job(job::JobCommand),
    /// Check and submit a bank's inputs
    #[command(subcommand)]
    Input(input::InputCommand),
    /// Inspect, evaluate and import users' own programs
    #[command(subcommand)]
    Program(program::ProgramCommand),
    /// Verify receipts and certificates
    #[command(subcommand)]
    Audit(audit::AuditCommand),
    /// Serve the HTTP API and the dashboard of one organization
    Serve(serve::ServeCommand),
    /// Create, list and revoke the tokens of the HTTP API
    #[command(subcommand)]
    Token(token::TokenCommand),
}

impl Command {
    /// Runs the command to its end.
    pub fn run_command(self) -> anyhow::Result<()> {
        if matches!(self, Self::Input(_) | Self::Job(_)) {
            quorate_math::allocator::Allocator::start_prefaulting();
        }
        output::initialize_logging(matches!(self, Self::Party(_) | Self::Serve(_)))?;
        match self {
            Self::Demo(command) => command.run_command(),
            Self::Cluster(command) => command.run_command(),
            Self::Key(command) => command.run_command(),
            Self::Roster(command) => command.run_command(),
            Self::Config(config::ConfigCommand::Create(command)) => command.run_command(),
            Self::Party(command) => command.run_command(),
            Self::Upgrade(command) => command.run_command(),
            Self::Job(command) => command.run_command(),
            Self::Input(input::InputCommand::Submit(command)) => command.run_command(),
            Self::Input(input::InputCommand::Check(command)) => command.run_command(),
            Self::Program(command) => command.run_command(),
            Self::Audit(command) => command.run_command(),
            Self::Samples(command) => command.run_command(),
            Self::Token(command) => command.run_command(),
            Self::Serve(command) => command.run_command(),
        }
    }
}
