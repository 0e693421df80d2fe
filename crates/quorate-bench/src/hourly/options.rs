//! The options of the scenarios at the top of the hour.

use std::time::Duration;

/// The options of `hourly`, `hourly-faults`, `hourly-cold` and `slow-bank`.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Options of hourly, hourly-faults, hourly-cold and slow-bank")]
pub struct HourlyOptions {
    /// Makes each job a series, and measures its second occurrence
    #[arg(long)]
    pub series: bool,
    /// Starts each submission at a random time within this interval
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    pub spread: Duration,
    /// The caps of the slow bank in `slow-bank`; the other figures are those of the first
    #[arg(long, value_name = "B", value_delimiter = ',', default_value = "10,1")]
    pub slow_bank_mbit: Vec<f64>,
}
