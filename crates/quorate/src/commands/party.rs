//! `quorate party`.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

/// Freed memory stays resident this long. With mimalloc's default of 1 s, a job faults in the same
/// pages several times (`journal/allocator.md`).
const PURGE_DELAY: Duration = Duration::from_secs(30);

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
    pub fn run(self) -> anyhow::Result<()> {
        let Self::Run {
            config,
            exit_on_stdin_close,
        } = self;
        quorate_math::allocator::set_purge_delay(PURGE_DELAY);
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
