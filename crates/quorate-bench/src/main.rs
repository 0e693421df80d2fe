//! `quorate-bench`: runs a scenario on real party processes and checks every result.

mod chaos;
mod clients;
mod committees;
mod faults;
mod floors;
mod hosts;
mod hourly;
mod hundred;
mod jobs;
mod many_jobs;
mod measurement;
mod members;
mod options;
mod packet_network;
mod programs;
mod result_resharing;
mod resume;
mod retention;
mod rolling_restart;
mod rolling_upgrade;
mod roster_change;
mod round;
mod scenarios;
mod testbed;
mod usage;
mod workload;

use std::process::ExitCode;

use clap::Parser;

use crate::options::{Options, Scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> anyhow::Result<ExitCode> {
    let mut options = Options::parse();
    options.parties = options
        .parties
        .or(options.scenario.get_default_party_count());
    let summary = match options.scenario {
        Scenario::Hosts => hosts::run_host(&options).await?,
        Scenario::Chaos => chaos::run_chaos(&options).await?,
        Scenario::Hourly
        | Scenario::HourlyFaults
        | Scenario::HourlyCold
        | Scenario::SlowBank
        | Scenario::SlowDisk
        | Scenario::Overload
        | Scenario::Lossy
        | Scenario::Uneven
        | Scenario::HourlySet => hourly::run_hourly(&options).await?,
        Scenario::RollingUpgrade => rolling_upgrade::run_rolling_upgrade(&options).await?,
        Scenario::RosterChange => roster_change::run_roster_change(&options).await?,
        Scenario::RosterChangeResults => result_resharing::run_result_resharing(&options).await?,
        Scenario::Retention => retention::run_retention(&options).await?,
        Scenario::ManyJobs => many_jobs::run_many_jobs(&options).await?,
        Scenario::Hundred => hundred::run_hundred(&options).await?,
        _ => scenarios::run_scenario(&options).await?,
    };
    println!(
        "{}",
        if options.json {
            serde_json::to_string_pretty(&summary)?
        } else {
            summary.format_table()?
        }
    );
    Ok(if summary.has_passed() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
