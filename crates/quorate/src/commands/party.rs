//! `quorate party`.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use quorate_math::allocator::Allocator;
use quorate_node::{
    accept_data_loss, bootstrap_party, check_party, is_on_trial, select_executable,
};

use super::connection::run_future;
use super::output::{flush_logs, print_progress, print_result};

/// A command of the `party` group.
#[derive(clap::Subcommand)]
pub enum PartyCommand {
    /// Run a party in the foreground until SIGTERM or SIGINT
    Run {
        /// The party's party.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Exit when standard input ends, so that the party cannot outlive its parent
        #[arg(long)]
        exit_on_stdin_close: bool,
    },
    /// Print this release if it can read the party's configuration, keys and data; the party may be running
    Check {
        /// The party's party.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Create the storage of a party of a new cluster; refused for a party that is known to have run
    Bootstrap {
        /// How long to wait for peers that have seen this party run
        #[arg(long, value_name = "DURATION", default_value = "3s", value_parser = humantime::parse_duration)]
        timeout: Duration,
        /// The party's party.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Let the peers recover from this stopped party's damaged data, if too few disks are intact
    AcceptDataLoss {
        /// Continue although too few backups are from after the last change of the parties, without the earlier results
        #[arg(long)]
        discard_retired_epochs: bool,
        /// The party's party.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl PartyCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        if let Self::Run { config, .. }
        | Self::Bootstrap { config, .. }
        | Self::AcceptDataLoss { config, .. } = &self
        {
            replace_process(select_executable(config, matches!(self, Self::Run { .. }))?)?;
        }
        match self {
            Self::Check { config } => {
                check_party(&config)?;
                print_result(&crate::RELEASE)?;
            }
            Self::Run {
                config,
                exit_on_stdin_close,
            } => return Self::run_party(&config, exit_on_stdin_close),
            Self::Bootstrap { config, timeout } => {
                run_future(bootstrap_party(&config, timeout))??;
                print_progress(format_args!(
                    "Created the storage of a party of a new cluster"
                ));
            }
            Self::AcceptDataLoss {
                config,
                discard_retired_epochs,
            } => {
                run_future(accept_data_loss(&config, discard_retired_epochs))??;
                print_progress(format_args!("The party's data now counts as complete"));
            }
        }
        Ok(())
    }

    fn run_party(config_path: &Path, exit_on_stdin_close: bool) -> anyhow::Result<()> {
        Allocator::start_retention()?;
        if exit_on_stdin_close {
            std::thread::Builder::new()
                .name("stdin".to_owned())
                .spawn(|| {
                    let _ = io::copy(&mut io::stdin(), &mut io::sink());
                    std::process::exit(0)
                })?;
        }
        match quorate_node::run_party(config_path) {
            // A supervisor does not restart after the status of a configuration error.
            Err(error) if is_on_trial(config_path) => {
                anyhow::bail!("the release on trial cannot run: {error}")
            }
            outcome => replace_process(outcome?),
        }
    }
}

/// Runs any `command` in place of this program, with the same process ID.
fn replace_process(command: Option<Command>) -> anyhow::Result<()> {
    let Some(mut command) = command else {
        return Ok(());
    };
    flush_logs();
    let error = command.exec();
    anyhow::bail!("cannot run {}: {error}", command.get_program().display())
}
