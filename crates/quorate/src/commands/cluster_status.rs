//! `quorate cluster status`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use quorate_client::{ClusterStatus, PartyHealth};

use super::connection::ConnectionOptions;
use super::exit_status::{NoOldQuorumError, NoQuorumError, UsageError};
use super::output::print_result;
use super::roster_change::format_overview;
use super::table::format_table;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A poll of this length has heard every responsive party, so its outcome counts.
const MIN_POLL_DURATION: Duration = Duration::from_secs(3);

/// The arguments of `cluster status`.
#[derive(clap::Args)]
pub struct StatusCommand {
    /// Print a JSON object
    #[arg(long)]
    json: bool,
    /// Exit 1 unless a quorum remains without this bank's party, or without that of BANK
    #[arg(long, value_name = "BANK")]
    safe_to_stop: Option<Option<String>>,
    /// Exit 1 unless this many further parties could fail
    #[arg(long, value_name = "N", default_value_t = 0)]
    min_slack: u8,
    /// Repeat the check until it passes, up to the timeout
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl StatusCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        self.connection.run_with_client(async |client, deadline| {
            let name = (self.safe_to_stop.as_ref().and_then(Option::as_deref))
                .unwrap_or(client.get_name());
            let started_at = client.compute_deadline(Duration::ZERO);
            let mut status = client.get_cluster_status(deadline).await?;
            let mut party_index = self.find_party_index(&status, name)?;
            while self.wait && self.check_status(&status, party_index).is_err() {
                tokio::time::sleep(POLL_INTERVAL).await;
                let remaining_time = deadline - client.compute_deadline(Duration::ZERO);
                let next_status = match self.safe_to_stop {
                    Some(_) => client.recheck_cluster_status(started_at, deadline).await,
                    None => client.get_cluster_status(deadline).await,
                };
                let is_last_poll = client.compute_deadline(Duration::ZERO) >= deadline;
                // An answer that the deadline cut short would understate the slack. After a longer
                // poll, the previous status is outdated.
                if !is_last_poll || remaining_time >= MIN_POLL_DURATION {
                    status = next_status?;
                    party_index = self.find_party_index(&status, name)?;
                }
                if is_last_poll {
                    break;
                }
            }
            print_result(&if self.json {
                serde_json::to_string_pretty(&status)?
            } else {
                format_status(&status, party_index)
            })?;
            self.check_status(&status, party_index)
        })
    }

    /// Returns the index of the party of `name` in `status`. A change of the parties shifts the indices, and the
    /// client may learn of one during any request.
    fn find_party_index(
        &self,
        status: &ClusterStatus,
        name: &str,
    ) -> Result<Option<usize>, UsageError> {
        match status.parties.iter().position(|party| party.name == name) {
            None if self.safe_to_stop.is_some() => Err(UsageError::new(format!(
                "--safe-to-stop needs the name of a bank in the roster that runs a party, and {name:?} is none; do not stop a removed party, which exits once the new parties hold its data"
            ))),
            index => Ok(index),
        }
    }

    fn check_status(
        &self,
        status: &ClusterStatus,
        party_index: Option<usize>,
    ) -> anyhow::Result<()> {
        let min_slack = isize::from(self.min_slack);
        ensure!(
            status.slack >= 0,
            NoQuorumError {
                available_count: count_available_parties(status),
                quorum_size: status.quorum_size
            }
        );
        ensure!(
            status.missing_old_party_count == 0,
            NoOldQuorumError(status.missing_old_party_count)
        );
        if let Some(index) = party_index.filter(|_| self.safe_to_stop.is_some()) {
            let party = &status.parties[index];
            ensure!(
                party.slack_after_stop >= min_slack,
                "it is not safe to stop {}: the slack would be {}, expected at least {min_slack}",
                party.name,
                party.slack_after_stop
            );
        }
        let slack = status.slack;
        ensure!(
            slack >= min_slack,
            "the slack is {slack}, expected at least {min_slack}"
        );
        Ok(())
    }
}

/// Below quorum, this includes the parties that only lack a quorum to become ready.
fn count_available_parties(status: &ClusterStatus) -> usize {
    status.quorum_size.saturating_add_signed(status.slack)
}

fn format_status(status: &ClusterStatus, party_index: Option<usize>) -> String {
    let header = [
        "party",
        "state",
        "peers",
        "round trips",
        "jobs",
        "missing blobs",
        "key epoch",
        "safe to stop",
        "release",
    ];
    let mut text = format_table(header, status.parties.iter().map(format_party));
    let (prefix, state) = if status.slack < 0 {
        ("Jobs are paused: ", "available")
    } else {
        ("", "ready")
    };
    text += &format!(
        "\n{prefix}{} of {} parties are {state}; the quorum is {} and the slack is {}.\n",
        count_available_parties(status),
        status.parties.len(),
        status.quorum_size,
        status.slack
    );
    if status.missing_old_party_count > 0 {
        text += &format!(
            "Jobs that need earlier inputs or results are paused: the parties before the last change lack {} for their quorum.\n",
            status.missing_old_party_count
        );
    }
    for party in &status.parties {
        if let Some(seconds) = party.clock_error_seconds.filter(|&seconds| seconds != 0) {
            let name = &party.name;
            text += &format!("The clock of {name} differs from the others by {seconds:+} s.\n");
        }
        if party.is_faulty {
            text += &format!(
                "{} has sent corrupted shares. Test its memory.\n",
                party.name
            );
        }
        if let Some(count @ 1..) = party.recovering_job_count {
            text += &format!(
                "{} still recovers the randomness of {count} jobs.\n",
                party.name
            );
        }
        if let Some(error) = &party.disk_error {
            text += &format!("{}: {}.\n", party.name, error.escape_debug());
        }
    }
    text += &format_congestion_control_errors(status);
    text += &format_overview(&status.roster);
    if let Some(party) = party_index.map(|index| &status.parties[index]) {
        text += &format!(
            "It is {} to stop {} now: the slack would be {}.",
            if party.is_safe_to_stop {
                "safe"
            } else {
                "NOT safe"
            },
            party.name,
            party.slack_after_stop
        );
    }
    text
}

/// Returns one line per cause, because all parties of a local cluster have the same.
fn format_congestion_control_errors(status: &ClusterStatus) -> String {
    let mut names_by_error = BTreeMap::<&str, Vec<&str>>::new();
    for party in &status.parties {
        if let Some(error) = &party.congestion_control_error {
            names_by_error.entry(error).or_default().push(&party.name);
        }
    }
    let format_line = |(error, names): (&str, Vec<&str>)| {
        let (names, error) = (names.join(", "), error.escape_debug());
        format!("{names} cannot use BBR, so packet loss slows jobs: {error}.\n")
    };
    names_by_error.into_iter().map(format_line).collect()
}

fn format_party(party: &PartyHealth) -> [String; 9] {
    fn format_cell(value: Option<impl ToString>) -> String {
        value.map_or("-".to_owned(), |value| value.to_string())
    }
    let state = match (party.is_responsive, party.is_ready) {
        (_, true) if party.is_faulty => "faulty",
        (_, true) => "ready",
        _ if party.disk_error.is_some() => "cannot write",
        (true, false) => "not ready",
        (false, false) => "unresponsive",
    };
    let times = party.round_trip_times_microseconds.iter().flatten();
    let times_ms = times.map(|time| time.div_ceil(1000));
    let time_range = times_ms.clone().min().zip(times_ms.max());
    [
        party.name.clone(),
        state.to_owned(),
        format_cell(party.is_responsive.then_some(party.responsive_peers.len())),
        format_cell(time_range.map(|(min, max)| format!("{min}-{max} ms"))),
        format_cell(party.active_job_count),
        format_cell(party.missing_blob_count),
        format_cell(party.key_epoch),
        if party.is_safe_to_stop { "yes" } else { "no" }.to_owned(),
        match (&party.running_release, &party.installed_release) {
            (Some(running), Some(installed)) if running != installed => {
                format!("{running} ({installed} installed)")
            }
            (running, _) => format_cell(running.as_ref()),
        },
    ]
}
