//! Starts party processes and waits for them.

use std::fs::{self, OpenOptions};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use quorate_types::ids::{PartyId, PartySet};

use super::monitoring::{fetch_page, wait_until};
use super::{ClusterError, LocalCluster, WithPath};

/// How long a start waits for the parties to listen, and then to accept jobs, by default.
pub const DEFAULT_START_TIMEOUT: Duration = Duration::from_secs(120);
/// A party that was killed just now may still hold its lock for this long.
const EXIT_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Once a quorum is ready, the other parties get this long. They may be frozen or cut off.
const POST_QUORUM_GRACE_PERIOD: Duration = Duration::from_secs(5);
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const LOG_TAIL_LINE_COUNT: usize = 5;

impl LocalCluster {
    /// Starts the stopped parties and waits until the cluster accepts jobs.
    pub fn start_cluster(&self, timeout: Duration) -> Result<(), ClusterError> {
        self.start_parties(self.get_parties())?;
        self.wait_until_ready(timeout)
    }

    /// Starts `party` and waits until it listens. Returns false if it was already running.
    pub fn start_party(&self, party: PartyId) -> Result<bool, ClusterError> {
        Ok(!self.start_parties(PartySet::from_iter([party]))?.is_empty())
    }

    /// Starts the stopped ones of `parties` together, waits until they listen, and returns them.
    pub fn start_parties(&self, parties: PartySet) -> Result<PartySet, ClusterError> {
        let stopped_parties = match self.wait_until_stopped(parties, EXIT_GRACE_PERIOD) {
            Ok(()) => parties,
            Err(_) => parties - self.find_running_parties(parties)?,
        };
        let processes: Vec<_> = stopped_parties
            .iter()
            .map(|party| self.spawn_party(party))
            .collect::<Result<_, _>>()?;
        for (party, process) in stopped_parties.iter().zip(processes) {
            let address = self.get_metrics_address(party)?;
            wait_until(&format!("{party} listens"), DEFAULT_START_TIMEOUT, || {
                if process.is_finished() {
                    return Err(ClusterError::PartyExited {
                        party,
                        log_tail: self.read_log_tail(party, LOG_TAIL_LINE_COUNT),
                    });
                }
                Ok(self.find_process_id(party)?.is_some()
                    && fetch_page(address, "healthz", PROBE_TIMEOUT).is_ok())
            })?;
        }
        Ok(stopped_parties)
    }

    /// Waits until all running parties accept jobs, or a quorum has done so for a few seconds.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<(), ClusterError> {
        let quorum_size = self.roster.get_parameters().get_quorum_size();
        let mut pending: Vec<SocketAddr> = (self.find_running_parties(self.get_parties())?.iter())
            .map(|party| self.get_metrics_address(party))
            .collect::<Result<_, _>>()?;
        let running_count = pending.len();
        let mut quorum_ready_at = None;
        let result = wait_until(
            &format!("a quorum of {quorum_size} parties accepts jobs"),
            timeout,
            || {
                pending.retain(|&address| fetch_page(address, "readyz", PROBE_TIMEOUT).is_err());
                if running_count - pending.len() < quorum_size {
                    return Ok(false);
                }
                let elapsed = quorum_ready_at.get_or_insert_with(Instant::now).elapsed();
                Ok(pending.is_empty() || elapsed > POST_QUORUM_GRACE_PERIOD)
            },
        );
        if quorum_ready_at.is_some() {
            Ok(())
        } else {
            result
        }
    }

    /// Returns the last `line_count` lines of the log of `party`, or nothing if it is unreadable.
    pub fn read_log_tail(&self, party: PartyId, line_count: usize) -> String {
        let text = fs::read_to_string(self.get_log_path(party)).unwrap_or_default();
        let lines: Vec<&str> = text.lines().collect();
        lines[lines.len().saturating_sub(line_count)..].join("\n")
    }

    /// Returns a thread that reaps the process and ends with it.
    fn spawn_party(&self, party: PartyId) -> Result<JoinHandle<()>, ClusterError> {
        let log_path = self.get_log_path(party);
        let log_file = OpenOptions::new()
            .create(true)
            .append(true)
            .open(&log_path)
            .with_path(&log_path)?;
        let executable = self.find_executable(party);
        let mut child = Command::new(&executable)
            .args(["party", "run", "--config"])
            .arg(self.get_party_config_path(party))
            .args(self.is_attached.then_some("--exit-on-stdin-close"))
            .stdin(if self.is_attached {
                Stdio::piped()
            } else {
                Stdio::null()
            })
            .stdout(Stdio::null())
            .stderr(log_file)
            // Signals for the caller's process group, such as Ctrl-C, must not reach the party.
            .process_group(0)
            .spawn()
            .with_path(&executable)?;
        std::thread::Builder::new()
            .name("reaper".to_owned())
            .spawn(move || {
                let _open_stdin = child.stdin.take();
                let _ = child.wait();
            })
            .with_path(&self.executable)
    }
}
