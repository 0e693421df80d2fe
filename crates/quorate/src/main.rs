//! The `quorate` command.

mod commands;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Secure multiparty computation that keeps running when parties are slow, cut off or gone
#[derive(Parser)]
#[command(
    version,
    after_help = "Exit status: 0 success, 1 failure or refusal, 2 bad usage or bad input file, 3 timeout or no quorum"
)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    match Arguments::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            commands::print_progress(format_args!("error: {error}"));
            ExitCode::from(commands::get_exit_status(&error))
        }
    }
}
