//! The command line.

use std::path::PathBuf;
use std::time::Duration;

/// Runs a scenario on real party processes, through the real client, and checks every result.
#[derive(Clone, clap::Parser)]
#[command(version)]
pub struct Options {
    pub scenario: Scenario,
    /// Seed of the latencies, the data and the faults
    #[arg(long, value_name = "S", default_value_t = 1)]
    pub seed: u64,
    /// Print the figures as a JSON object
    #[arg(long)]
    pub json: bool,
    /// Number of repetitions, each on a new cluster with new latencies [default: by scenario]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    pub rounds: Option<u64>,
    /// The `quorate` executable [default: the one beside this program]. Only `hourly`,
    /// `hourly-faults`, `hourly-cold`, `slow-bank` and `slow-disk` can run that of another release
    #[arg(long, value_name = "FILE")]
    pub executable: Option<PathBuf>,
    /// The later release of `rolling-upgrade`, from `scripts/build-next-release` [default: a copy of
    /// the executable that names a later release, with the same compiler and storage format]
    #[arg(long, value_name = "FILE")]
    pub next_executable: Option<PathBuf>,
    /// Parties that `rolling-upgrade` kills when the last bank has installed the release
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub failed_parties: usize,
    /// The period of the series of `rolling-upgrade`
    #[arg(long, value_name = "DURATION", default_value = "25s", value_parser = humantime::parse_duration)]
    pub series_period: Duration,
    /// Opens those series at equal intervals, so that jobs run at all times
    #[arg(long)]
    pub staggered: bool,
    /// Time from the jobs' creation to the first submission
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = humantime::parse_duration)]
    pub lead_time: Duration,
    /// Omits the rounds without faults that a scenario is compared with
    #[arg(long)]
    pub skip_reference: bool,
    /// Number of parties [default: 11, or by scenario]
    #[arg(long, value_name = "N")]
    pub parties: Option<usize>,
    /// Number of banks; those after the last party run none [default: one per party]
    #[arg(long, value_name = "B", default_value_if("scenario", "uneven", "120"))]
    pub banks: Option<usize>,
    /// Largest coalition that learns nothing [default: the smallest allowed]
    #[arg(long, value_name = "T")]
    pub threshold: Option<usize>,
    /// Deals the randomness even with 13 parties or fewer
    #[arg(long)]
    pub dealt: bool,
    /// The rounds of `hundred`
    #[arg(long, value_delimiter = ',', default_value = "healthy,down,stalls")]
    pub variants: Vec<crate::hundred::Variant>,
    /// The time from due to the outages of `hundred`, which sets it for each round.
    #[arg(skip)]
    pub outage_delay: Duration,
    /// The numbers of jobs at which `retention` measures, in ascending order
    #[arg(long, value_name = "N", value_delimiter = ',', default_value = "5000")]
    pub retained_jobs: Vec<usize>,
    /// Number of counterparties
    #[arg(
        long,
        value_name = "N",
        default_value_t = 40_000,
        default_value_if("scenario", "many-jobs", "2000")
    )]
    pub counterparties: usize,
    /// Cap on each party's traffic in each direction
    #[arg(
        long,
        value_name = "B",
        default_value_t = 1000.0,
        default_value_if("scenario", "uneven", "25")
    )]
    pub bandwidth_mbit: f64,
    /// Number of jobs in a round [default: by scenario]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..), default_value_if("scenario", "uneven", "10"), default_value_if("scenario", "many-jobs", "1000"))]
    pub jobs: Option<u16>,
    /// Number of parties that hold a job's live state [default: all]
    #[arg(long, value_name = "M")]
    pub committee_size: Option<usize>,
    /// Stages of each shuffle network: 1, 3, 5 or 7 [default: by cost]
    #[arg(long, value_name = "N")]
    pub shuffle_stages: Option<u8>,
    /// Uses the radix select [default: by cost]
    #[arg(long, conflicts_with = "shuffle_stages")]
    pub radix_select: bool,
    /// Sets a key of every party.toml, such as engine.memory_budget_bytes=300000000
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<String>,
    /// Copies the parties' logs to this directory after each round
    #[arg(long, value_name = "DIR")]
    pub log_directory: Option<PathBuf>,
    #[command(flatten)]
    pub hourly: crate::hourly::HourlyOptions,
    #[command(flatten)]
    pub hosts: crate::hosts::HostOptions,
    #[command(flatten)]
    pub chaos: crate::chaos::ChaosOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// 30 jobs, for which all banks start `input submit` at once
    Hourly,
    /// `hourly` with the faults of `burst-faults`, from 1 s before the submissions
    HourlyFaults,
    /// `hourly` with the jobs created just before the submissions
    HourlyCold,
    /// `hourly` with one job, and one bank on a slow link
    SlowBank,
    /// `hourly` with one job, slow syncs at one party, and n-(2t+1) other parties killed
    SlowDisk,
    /// `slow-bank` at its first cap, whose one job has 30 reports
    HourlySet,
    /// The submissions of 10 jobs at 16 parties, and then ten times as many within the same time
    Overload,
    /// `hourly` with one job, and with the delay and 1% of loss below TCP; needs Linux and iproute2
    Lossy,
    /// `hourly` with 120 banks on 25 Mbit/s, ten lists of 120 to 40,000 rows, and the faults of `hourly-faults`
    Uneven,
    /// `hourly` on separate hosts, each of which runs this command with its own --host-index
    Hosts,
    /// One job, whose last input is late
    Single,
    /// 30 jobs due at once
    Burst,
    /// The burst with one party killed, one on a 10 Mbit/s link, and random 2 s freezes
    BurstFaults,
    /// One job with n-(2t+1) parties killed, frozen or cut off, before or during it
    FourDown,
    /// The burst with a committee of 2t+2, and two members killed together
    HandoffStorm,
    /// One job with a bank and its party away past the deadline
    LateBank,
    /// The burst with all parties killed, and 2t+1 restarted
    Resume,
    /// 300 jobs of 500 to 400,000 counterparties, in bursts
    Mixed,
    /// One job of 4 million integer multiplications, 60 layers deep, without a bandwidth cap
    Multiply,
    /// 30 of those due at once
    MultiplyBurst,
    /// One job of 40,000 comparisons of 54-bit integers, without a bandwidth cap
    Compare,
    /// One job at 100 parties: without faults, with 33 down, and with random 2 s freezes
    Hundred,
    /// The burst at 31 parties, while every party in turn is killed and restarted
    RollingRestart,
    /// Every bank in turn installs a later release under 30 series, and then the cluster switches
    RollingUpgrade,
    /// Memory, disk, start-up and repair with many archived jobs, at 4 parties on loopback
    Retention,
    /// A job of 2,000 counterparties alone and beside 1,000 open ones, and then the export of all results
    ManyJobs,
    /// Members and parties join, change their keys and leave under 30 series, with n-(2t+1) parties down
    RosterChange,
    /// A party changes its key, and `--retained-jobs` results move under due jobs and reads
    RosterChangeResults,
    /// Random faults under load, with the history checked against the promises
    Chaos,
}

impl Scenario {
    pub fn get_default_party_count(self) -> Option<usize> {
        match self {
            Self::Hundred => Some(100),
            Self::Overload => Some(16),
            Self::RollingRestart => Some(31),
            Self::Retention => Some(4),
            _ => None,
        }
    }
}
