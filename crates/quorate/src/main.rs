//! The `quorate` command.

mod commands;

use std::process::ExitCode;
use std::sync::LazyLock;
use std::time::Instant;

use clap::Parser;
use quorate_math::allocator::Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// When the command started.
static STARTED_AT: LazyLock<Instant> = LazyLock::new(Instant::now);

static RELEASE: LazyLock<String> = LazyLock::new(|| quorate_release::get_own_release().to_string());

/// Secure multiparty computation that keeps running when parties are slow, cut off or gone
#[derive(Parser)]
#[command(
    version = RELEASE.as_str(),
    after_help = "Exit status: 0 success, 1 failure or refusal, 2 bad usage or bad input file, 3 timeout or no quorum"
)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    LazyLock::force(&STARTED_AT);
    let command = Arguments::parse().command;
    let outcome = quorate_node::disable_core_dumps().map_err(anyhow::Error::from);
    let exit_code = match outcome.and_then(|()| command.run_command()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            commands::end_progress();
            commands::print_progress(format_args!("error: {error}"));
            ExitCode::from(commands::get_exit_status(&error))
        }
    };
    commands::flush_logs();
    exit_code
}
