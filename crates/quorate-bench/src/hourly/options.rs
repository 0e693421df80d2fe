//! The options of the scenarios at the top of the hour.

use std::time::Duration;

/// The options of `hourly`, `hourly-faults`, `hourly-cold`, `slow-bank` and `slow-disk`.
#[derive(Clone, clap::Args)]
#[command(
    next_help_heading = "Options of hourly, hourly-faults, hourly-cold, slow-bank and slow-disk"
)]
pub struct HourlyOptions {
    /// Prints where the time of each round has gone, from `job trace`
    #[arg(long)]
    pub trace: bool,
    /// Makes each job a series, and measures its second occurrence
    #[arg(long)]
    pub series: bool,
    /// The period of the series, without the spread. It is also the deadline
    #[arg(long, value_name = "DURATION", default_value = "45s", value_parser = humantime::parse_duration)]
    pub period: Duration,
    /// The percentage of banks that miss the second occurrence, whose job time then counts from its deadline
    #[arg(long, value_name = "P", default_value_t = 0, requires = "series", value_parser = clap::value_parser!(u8).range(..100))]
    pub late_percent: u8,
    /// Creates each report with this `--min-holders`
    #[arg(long, value_name = "M", default_value_t = 0)]
    pub min_holders: usize,
    /// Creates each report with this `--coded-inputs`
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub coded_inputs: Option<bool>,
    /// Starts each submission at a random time within this interval
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    pub spread: Duration,
    /// Starts one `input submit --manifest` process per bank, in place of one per bank and job
    #[arg(long, conflicts_with = "spread")]
    pub manifest: bool,
    /// The caps of the slow bank in `slow-bank`; the other figures are those of the first
    #[arg(long, value_name = "B", value_delimiter = ',', default_value = "10,1")]
    pub slow_bank_mbit: Vec<f64>,
    /// What `slow-disk` adds to each sync
    #[arg(long, value_name = "DURATION", default_value = "500ms", value_parser = humantime::parse_duration)]
    pub sync_delay: Duration,
    /// Puts the links below TCP, where they lose this share of the packets [default: 1 in `lossy`]
    #[arg(long, value_name = "P")]
    pub loss_percent: Option<f64>,
    /// Makes those links drop UDP
    #[arg(long, value_name = "DIRECTIONS")]
    pub block_udp: Option<crate::packet_network::UdpBlock>,
    /// The time from the first submission to that block [default: it precedes the cluster]
    #[arg(long, value_name = "DURATION", requires = "block_udp", value_parser = humantime::parse_duration)]
    pub block_udp_after: Option<Duration>,
}
