//! `quorate party`.

use std::io;
use std::path::PathBuf;

use quorate_math::allocator::Allocator;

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
}

impl PartyCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        let Self::Run {
            config,
            exit_on_stdin_close,
        } = self;
        Allocator::start_retention()?;
        if exit_on_stdin_close {
            std::thread::Builder::new()
                .name("stdin".to_owned())
                .spawn(|| {
                    let _ = io::copy(&mut io::stdin(), &mut io::sink());
                    std::process::exit(0)
                })?;
        }
        Ok(quorate_node::run_party(&config)?)
    }
}
