//! The top of the hour: every bank starts one `quorate input submit` process per job.

mod batch;
mod commands;
mod cost;
mod options;
mod overload;
mod round;
mod slow_disk;

use tokio::signal::unix::{SignalKind, signal};

pub use self::batch::{SUBMISSION, WAIT, spawn_task};
pub use self::commands::CommandCluster;
pub use self::options::HourlyOptions;
pub use self::round::FAULT_LEAD_TIME;
use self::round::run_round;
use crate::measurement::{Measurement, Summary};
use crate::options::{Options, Scenario};
use crate::scenarios::BURST_JOB_COUNT;

/// Runs all rounds of the scenario in `options`. A signal drops the round, which stops its parties.
pub async fn run_hourly(options: &Options) -> anyhow::Result<Summary> {
    let mut options = options.clone();
    if options.scenario == Scenario::Lossy {
        options.hourly.loss_percent.get_or_insert(1.0);
    }
    let options = &options;
    if options.hourly.loss_percent.is_some() {
        crate::packet_network::enter_namespace()?;
    } else {
        anyhow::ensure!(
            options.hourly.block_udp.is_none(),
            "--block-udp needs --loss-percent"
        );
    }
    let mut termination = signal(SignalKind::terminate())?;
    tokio::select! {
        measurement = run_rounds(options) => Ok(measurement?.build_summary(options.scenario)),
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted by SIGINT"),
        _ = termination.recv() => anyhow::bail!("interrupted by SIGTERM"),
    }
}

async fn run_rounds(options: &Options) -> anyhow::Result<Measurement> {
    anyhow::ensure!(
        options.shuffle_stages.is_none() && !options.radix_select,
        "`job create` has no equivalent of --shuffle-stages or --radix-select"
    );
    let has_slow_bank = matches!(options.scenario, Scenario::SlowBank | Scenario::HourlySet);
    let has_reference = matches!(options.scenario, Scenario::SlowDisk | Scenario::Lossy);
    let default_job_count = if has_slow_bank || has_reference {
        1
    } else {
        BURST_JOB_COUNT
    };
    let job_count = options.jobs.map_or(default_job_count, usize::from);
    let round_count = options.rounds.unwrap_or(if job_count == 1 { 3 } else { 1 });
    let mut measurement = Measurement::default();
    for index in 0..round_count {
        let seed = options.seed.wrapping_mul(1000).wrapping_add(index);
        if options.scenario == Scenario::Overload {
            measurement.merge_round(overload::run_overload(options, seed).await?);
            continue;
        }
        let round = if has_slow_bank {
            run_slow_bank(options, job_count, seed).await?
        } else if has_reference && !options.skip_reference {
            run_with_reference(options, job_count, seed).await?
        } else {
            run_round(options, job_count, None, seed).await?
        };
        eprintln!(
            "round {} of {round_count}: the longest wait was {:.2} s",
            index + 1,
            round.get_longest_seconds(WAIT)
        );
        measurement.merge_round(round);
    }
    Ok(measurement)
}

/// Runs the same links and data as `hourly`, and then with the scenario's faults.
async fn run_with_reference(
    options: &Options,
    job_count: usize,
    seed: u64,
) -> anyhow::Result<Measurement> {
    let mut healthy_options = Options {
        scenario: Scenario::Hourly,
        ..options.clone()
    };
    healthy_options.hourly.loss_percent = options.hourly.loss_percent.map(|_| 0.0);
    let reference = run_round(&healthy_options, job_count, None, seed).await?;
    let mut round = run_round(options, job_count, None, seed).await?;
    let reference_seconds = reference.get_longest_seconds(WAIT);
    round.add_to_mean("no_fault_wait_seconds", [reference_seconds]);
    round.add_to_mean(
        "wait_slowdown",
        [round.get_longest_seconds(WAIT) / reference_seconds],
    );
    round.merge_failures(reference);
    Ok(round)
}

/// Runs the same links and data without a slow bank, and with each of its caps.
async fn run_slow_bank(
    options: &Options,
    job_count: usize,
    seed: u64,
) -> anyhow::Result<Measurement> {
    let mut measurement = Measurement::default();
    let mut reference_seconds = None;
    if !options.skip_reference {
        let round = run_round(options, job_count, None, seed).await?;
        reference_seconds = Some(round.get_longest_seconds(WAIT));
        measurement.add_to_mean("no_fault_wait_seconds", reference_seconds);
        measurement.merge_failures(round);
    }
    let cap_count = if options.scenario == Scenario::HourlySet {
        1
    } else {
        usize::MAX
    };
    for (index, &cap_mbit) in options
        .hourly
        .slow_bank_mbit
        .iter()
        .take(cap_count)
        .enumerate()
    {
        let round = run_round(options, job_count, Some(cap_mbit), seed).await?;
        if round.job_seconds.len() == job_count {
            let seconds = round.get_longest_seconds(WAIT);
            measurement.add_to_mean(&format!("wait_at_{cap_mbit}_mbit_seconds"), [seconds]);
            if let Some(reference_seconds) = reference_seconds {
                let name = format!("slowdown_at_{cap_mbit}_mbit");
                measurement.add_to_mean(&name, [seconds / reference_seconds]);
            }
        }
        match index {
            0 => measurement.merge_round(round),
            _ => measurement.merge_failures(round),
        }
    }
    Ok(measurement)
}
