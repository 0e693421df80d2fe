//! The options that only `chaos` has.

use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Options of chaos")]
pub struct ChaosOptions {
    /// No episode of faults starts after this time
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Multiplies the job sizes, which are 1 to 10,000 counterparties
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    pub scale: f64,
    /// Also adds, rekeys and removes parties during the faults
    #[arg(long)]
    pub change_parties: bool,
    /// Counts a job that misses P3 by at most 10 s at the seal of such a change, instead of failing
    #[arg(long)]
    pub expect_seal_pause: bool,
    /// Saves the history to this JSON file
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Checks a saved history and starts no cluster
    #[arg(long, value_name = "FILE")]
    pub check_history: Option<PathBuf>,
}
