//! The options of the scenario on separate hosts.

/// The options of `hosts`.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Options of hosts, whose keys anyone can derive from --seed")]
pub struct HostOptions {
    /// The hosts of the parties, then that of the risk desk, then those that the other banks share. Only the parties' need a port
    #[arg(
        long,
        value_name = "HOST:PORT",
        value_delimiter = ',',
        required_if_eq("scenario", "hosts")
    )]
    pub hosts: Vec<String>,
    /// The zero-based index of this host in --hosts
    #[arg(long, value_name = "I", default_value_t = 0)]
    pub host_index: usize,
    /// Kills the second party for 5 s, and freezes the later ones for 2 s at random. The first counts as slow; cap its link yourself
    #[arg(long, conflicts_with = "down")]
    pub stalls: bool,
    /// Kills this many of the last parties just before the first submissions
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub down: usize,
    /// The most `input submit` processes of one bank at a time
    #[arg(long, value_name = "N", default_value = "30")]
    pub concurrency: std::num::NonZeroUsize,
}
