//! Runs a range of simulator seeds, or replays one with a trace.

use std::panic::catch_unwind;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use quorate_sim::Scenario;
use rayon::prelude::*;

/// Runs Quorate's parties and clients under simulated faults, and checks the promises.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs consecutive seeds in parallel, and prints those that fail.
    Run {
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        /// The number of seeds.
        #[arg(long, default_value_t = 1000)]
        seed_count: u64,
    },
    /// Runs one seed, and prints its scenario and its events.
    Replay {
        /// The seed.
        seed: u64,
        /// `info` shows clients and faults, `debug` the parties' logs, and `trace` every message.
        #[arg(long, default_value = "info")]
        level: tracing::Level,
    },
}

fn main() -> ExitCode {
    let failure_count = match Arguments::parse().command {
        Command::Run {
            first_seed,
            seed_count,
        } => {
            let started_at = Instant::now();
            let seeds = (first_seed..first_seed.saturating_add(seed_count)).par_bridge();
            let failure_count = seeds.filter(|&seed| !run_seed(seed)).count();
            println!(
                "{failure_count} of {seed_count} seeds failed in {:.1?}",
                started_at.elapsed()
            );
            failure_count
        }
        Command::Replay { seed, level } => {
            tracing_subscriber::fmt()
                .with_max_level(level)
                .without_time()
                .with_target(false)
                .with_ansi(false)
                .init();
            let Scenario {
                config,
                jobs,
                faults,
                ..
            } = Scenario::generate(seed);
            println!("{config:?}");
            jobs.iter().for_each(|job| println!("{job:?}"));
            faults.iter().for_each(|fault| println!("{fault:?}"));
            usize::from(!run_seed(seed))
        }
    };
    ExitCode::from(u8::from(failure_count > 0))
}

/// Returns whether `seed` passes, and prints the cause if it does not.
fn run_seed(seed: u64) -> bool {
    match catch_unwind(|| Scenario::generate(seed).run()) {
        Ok(Ok(_)) => return true,
        Ok(Err(error)) => println!("seed {seed}: {error}"),
        Err(_) => println!("seed {seed}: panic"),
    }
    false
}
