//! `quorate upgrade`.

use std::time::Duration;

use anyhow::{bail, ensure};
use quorate_client::{ClientError, ClientSetup, UpgradeStatus};
use quorate_release::{ActivationRequest, Release};
use quorate_transport::membership::Membership;

use super::connection::{ConnectionOptions, run_future};
use super::exit_status::{NoQuorumError, UnconfirmedActivationError};
use super::output::{print_progress, print_result};
use super::table::format_table;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The roster file may lack a change of the parties. A client of another protocol cannot fetch that.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(3);

/// A command of the `upgrade` group.
#[derive(clap::Subcommand)]
pub enum UpgradeCommand {
    /// Show the active release, and what each party runs and has installed
    Status {
        /// Print a JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Activate the release that most parties have installed, without waiting for the others
    Activate {
        /// Exit 1 unless this many ready parties beyond a quorum have installed it
        #[arg(long, value_name = "N", default_value_t = 1)]
        min_slack: u8,
        /// Also wait until a quorum is ready with that release
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

impl UpgradeCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        let (Self::Status { connection, .. } | Self::Activate { connection, .. }) = &self;
        let roster_error = connection.run_with_client(async |client, deadline| {
            let deadline =
                deadline.min(client.compute_deadline(ROSTER_TIMEOUT.min(connection.timeout / 2)));
            Ok(client.get_roster_status(deadline).await.err())
        })?;
        let setup = ClientSetup::load_files(&connection.config)?;
        let cluster = Cluster {
            membership: setup.get_membership(),
            timeout: connection.timeout,
        };
        run_future(async {
            let status = cluster.fetch_status(None).await?;
            if let Some(error @ ClientError::ConnectionRefused(_)) = roster_error
                && (status.parties.iter()).all(|party| party.running_release.is_none())
            {
                return Err(error.into());
            }
            match self {
                Self::Status { json, .. } => {
                    print_result(&match json {
                        true => serde_json::to_string_pretty(&status)?,
                        false => format_status(&status),
                    })?;
                    check_quorum(&status)
                }
                Self::Activate {
                    min_slack, wait, ..
                } => {
                    cluster
                        .activate_release(status, min_slack.into(), wait)
                        .await
                }
            }
        })?
    }
}

struct Cluster<'a> {
    membership: &'a Membership,
    /// Counts from the start of the command.
    timeout: Duration,
}

impl Cluster<'_> {
    fn compute_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(crate::STARTED_AT.elapsed())
    }

    async fn fetch_status(
        &self,
        activation: Option<ActivationRequest>,
    ) -> Result<UpgradeStatus, ClientError> {
        UpgradeStatus::fetch_status(self.membership, activation, self.compute_remaining_time())
            .await
    }

    async fn activate_release(
        &self,
        mut status: UpgradeStatus,
        min_slack: usize,
        wait: bool,
    ) -> anyhow::Result<()> {
        let (roster, member) = (&self.membership.roster, self.membership.member);
        ensure!(
            roster.get_party(member).is_some() || roster.get_bank(member).is_none(),
            "a bank without a party cannot activate a release"
        );
        check_quorum(&status)?;
        let trial_number = status.next_trial_number;
        let activation = (status.find_next_release().cloned()).map(|release| ActivationRequest {
            release,
            trial_number,
            min_slack,
        });
        let release = match (&activation, &status.active_release) {
            (Some(ActivationRequest { release, .. }), _) => {
                let (count, quorum_size) =
                    (status.count_installations(release), status.quorum_size);
                ensure!(
                    count >= quorum_size + min_slack,
                    "{count} ready parties have installed release {release}, expected at least {}: the quorum of {quorum_size} and a --min-slack of {min_slack}",
                    quorum_size + min_slack
                );
                release.clone()
            }
            (None, Some(release)) => release.clone(),
            (None, None) => bail!("no party knows the active release yet"),
        };
        // That count is about another member's request.
        status.missing_request_count = 0;
        while status.active_release.as_ref() != Some(&release)
            || (wait && !status.has_quorum(&release))
        {
            let is_current_trial = activation.is_none() || status.next_trial_number > trial_number;
            ensure!(
                !(is_current_trial && status.failed_release.as_ref() == Some(&release)),
                "release {release} has failed, and the parties have returned to the previous one"
            );
            let is_last_poll = self.compute_remaining_time() <= POLL_INTERVAL;
            if status.missing_request_count > 0 && (!wait || is_last_poll) {
                return Err(UnconfirmedActivationError(status.missing_request_count).into());
            }
            if is_last_poll {
                return Err(ClientError::LocalTimeout(
                    "waiting for the activation, which needs a quorum without missing blobs, a final active release and no change of the parties. It may still take effect",
                ).into());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            status = self.fetch_status(activation.clone()).await?;
        }
        print_progress(format_args!("Release {release} is active"));
        Ok(())
    }
}

/// Fewer answers may omit a decision.
fn check_quorum(status: &UpgradeStatus) -> anyhow::Result<()> {
    let parties = status.parties.iter();
    let available_count = parties
        .filter(|party| party.running_release.is_some())
        .count();
    let quorum_size = status.quorum_size;
    ensure!(
        available_count >= quorum_size,
        NoQuorumError {
            available_count,
            quorum_size
        }
    );
    Ok(())
}

fn format_status(status: &UpgradeStatus) -> String {
    let format_release =
        |release: &Option<Release>| release.as_ref().map_or("-".to_owned(), Release::to_string);
    let rows = status.parties.iter().map(|party| {
        let state = match party.running_release {
            None => "unresponsive",
            Some(_) if party.is_ready => "ready",
            Some(_) => "not ready",
        };
        [
            party.name.clone(),
            state.to_owned(),
            format_release(&party.running_release),
            format_release(&party.installed_release),
        ]
    });
    let mut text = format_table(["party", "state", "running", "installed"], rows);
    let active_release = format_release(&status.active_release);
    text += &match status.active_release {
        Some(_) => format!("\nThe active release is {active_release}.\n"),
        None => "\nNo party that answers knows the active release.\n".to_owned(),
    };
    if status.final_release != status.active_release {
        let release = format_release(&status.final_release);
        text += &format!("It is on trial, so keep the executable of {release}.\n");
    }
    if let Some(release) = &status.failed_release {
        text += &format!("Release {release} has failed. Only `upgrade activate` tries it again.\n");
    }
    if let Some(release) = status.find_next_release() {
        let (count, party_count) = (status.count_installations(release), status.parties.len());
        text +=
            &format!("{count} of {party_count} parties are ready and have installed {release}.\n");
    }
    for party in &status.parties {
        let name = &party.name;
        if party.installed_release.is_some() && party.installed_release < status.active_release {
            text += &format!("{name} cannot take part until it installs {active_release}.\n");
        }
        if let Some(error) = &party.error {
            text += &format!("{name}: {}.\n", error.escape_debug());
        }
    }
    text
}
