//! Runs a range of simulator seeds, or replays one with a trace.

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Args, Parser, Subcommand};
use quorate_engine::engine::EngineConfig;
use quorate_sim::checker::measure_job_times;
use quorate_sim::history::{DealingFault, EventKind, History, SubmitOutcome};
use quorate_sim::{ActionDigest, Scenario};
use rayon::prelude::*;

const FAILED_SEEDS: &str = "FAILED seeds";

/// What the seeds have exercised, by name.
type Totals = BTreeMap<&'static str, usize>;

/// Runs Quorate's parties and clients under simulated faults, and checks the promises.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Args)]
struct SeedRange {
    /// The first seed. Those from 1000000000 on use dealt randomness. Add 10000000000 for coded inputs.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1000)]
    seed_count: u64,
}

impl SeedRange {
    fn list_seeds(&self) -> impl ParallelIterator<Item = u64> {
        (self.first_seed..self.first_seed.saturating_add(self.seed_count)).par_bridge()
    }
}

#[derive(Subcommand)]
enum Command {
    /// Runs consecutive seeds in parallel, and prints those that fail.
    Run(SeedRange),
    /// Prints for each seed a digest of every action of every party.
    Digest(SeedRange),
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
    let totals = match Arguments::parse().command {
        Command::Run(range) => {
            let started_at = Instant::now();
            let totals = range
                .list_seeds()
                .map(run_seed)
                .reduce(Totals::new, add_totals);
            println!("{} seeds in {:.1?}", range.seed_count, started_at.elapsed());
            totals
        }
        Command::Digest(range) => {
            let lines: BTreeMap<_, _> = range
                .list_seeds()
                .map(|seed| (seed, digest_seed(seed)))
                .collect();
            lines
                .iter()
                .for_each(|(seed, line)| println!("{seed} {line}"));
            Totals::new()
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
                rollbacks,
                party_changes,
                ..
            } = Scenario::from_seed(seed);
            println!("{config:?}");
            jobs.iter().for_each(|job| println!("{job:?}"));
            faults.iter().for_each(|fault| println!("{fault:?}"));
            (party_changes.iter()).for_each(|change| println!("{change:?}"));
            rollbacks
                .iter()
                .for_each(|rollback| println!("{rollback:?}"));
            run_seed(seed)
        }
    };
    totals
        .iter()
        .for_each(|(name, count)| println!("{count:>9} {name}"));
    ExitCode::from(u8::from(totals.contains_key(FAILED_SEEDS)))
}

/// Runs `seed`, and prints the cause if it fails.
fn run_seed(seed: u64) -> Totals {
    match catch_unwind(|| Scenario::from_seed(seed).run_simulation()) {
        Ok(Ok(history)) => return count_events(&history),
        Ok(Err(error)) if catch_unwind(|| is_delayed_by_budget(seed)).unwrap_or(false) => {
            println!("seed {seed} (small memory budget): {error}")
        }
        Ok(Err(error)) => println!("seed {seed}: {error}"),
        Err(_) => println!("seed {seed}: panic"),
    }
    Totals::from([(FAILED_SEEDS, 1)])
}

/// Returns whether `seed` has a small memory budget, fails only by jobs that end late, and passes with the default budget.
fn is_delayed_by_budget(seed: u64) -> bool {
    let scenario = Scenario::from_seed(seed);
    let mut control = scenario.clone();
    control.config.engine.memory_budget_bytes = EngineConfig::default().memory_budget_bytes;
    scenario.config.engine.memory_budget_bytes < control.config.engine.memory_budget_bytes
        && (scenario.run_simulation_except(&mut |violation| violation.is_late_resumption())).is_ok()
        && control.run_simulation().is_ok()
}

/// Returns the digest of the actions of `seed`, and whether the seed passes.
fn digest_seed(seed: u64) -> String {
    let digest = ActionDigest::default();
    let outcome = catch_unwind(|| {
        let mut scenario = Scenario::from_seed(seed);
        scenario.config.action_digest = Some(digest.clone());
        scenario.run_simulation()
    });
    let verdict = if matches!(outcome, Ok(Ok(_))) {
        "passed"
    } else {
        "FAILED"
    };
    format!("{} {verdict}", digest.get_digest())
}

fn count_events(history: &History) -> Totals {
    let mut totals = Totals::from([
        ("passed seeds", 1),
        ("jobs with a result", measure_job_times(history).len()),
    ]);
    for event in &history.events {
        let name = match event.kind {
            EventKind::JobCreated {
                no_fault_time: None,
                ..
            } => "jobs without a time limit",
            EventKind::JobCreated { .. } => "jobs with a time limit",
            EventKind::JobCancelled { .. } => "jobs cancelled",
            EventKind::SubmitEnded(_, SubmitOutcome::Saved) => "submissions saved",
            EventKind::SubmitEnded(_, SubmitOutcome::Refused) => "submissions refused",
            EventKind::SubmitEnded(_, SubmitOutcome::Unknown) => {
                "submissions with an unknown outcome"
            }
            EventKind::FaultStarted { .. } => "faults",
            EventKind::RosterChanged { .. } => "roster changes",
            EventKind::ResultReceived {
                ref included_banks, ..
            } if included_banks
                .iter()
                .any(|bank| bank.to_index() >= history.bank_count) =>
            {
                "results with an added bank"
            }
            EventKind::DealingFaultSeen {
                fault,
                is_before_due,
            } => match (fault, is_before_due) {
                (DealingFault::IncompleteDealing, false) => "dealers lost halfway",
                (DealingFault::IncompleteDealing, true) => "dealers lost halfway, before due",
                (DealingFault::RestoredDealer, false) => "dealings repeated after a restore",
                (DealingFault::RestoredDealer, true) => {
                    "dealings repeated after a restore, before due"
                }
                (DealingFault::InterruptedEpoch, _) => "epoch changes during an epoch change",
            },
            _ => continue,
        };
        *totals.entry(name).or_default() += 1;
    }
    totals
}

fn add_totals(mut totals: Totals, other: Totals) -> Totals {
    for (name, count) in other {
        *totals.entry(name).or_default() += count;
    }
    totals
}
