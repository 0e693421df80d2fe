//! The commands of `quorate roster` that talk to the cluster.

use std::path::PathBuf;

use quorate_api::names::{format_banks, format_list};
use quorate_client::{
    ChangeSummary, ClientConfig, ProposalOptions, RosterStatus, parse_fingerprint,
};
use quorate_transport::membership::{MemberFile, RosterFile, read_toml_file};
use quorate_types::ids::Digest;

use super::connection::ConnectionOptions;
use super::output::{print_progress, print_result};
use super::table::format_table;

/// A command that reads or changes the roster of a running cluster.
#[derive(clap::Subcommand)]
pub enum ChangeCommand {
    /// Propose a change of the members, in place of this organization's pending proposal
    Propose {
        #[command(flatten)]
        options: ProposeOptions,
        /// Print a JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Approve a change, also after it has taken effect, and update this organization's policy
    Approve {
        /// The fingerprint of the new roster, which the proposer has confirmed out of band
        #[arg(value_parser = parse_fingerprint)]
        fingerprint: Digest,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Withdraw this organization's pending proposal
    Withdraw {
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Show the current members, the pending changes, and whom they wait for
    Status {
        /// Wait until a pending change is in effect, up to the timeout
        #[arg(long)]
        wait: bool,
        /// Print a JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Print the current roster file, for a new member or an auditor
    Export {
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

/// What `roster propose` changes.
#[derive(clap::Args)]
#[group(required = true)]
pub struct ProposeOptions {
    /// Add the member whose file `key generate` wrote; may be repeated
    #[arg(long, value_name = "FILE")]
    add: Vec<PathBuf>,
    /// Remove this member; may be repeated
    #[arg(long, value_name = "NAME")]
    remove: Vec<String>,
    /// Remove the party of this bank, which still submits; may be repeated
    #[arg(long, value_name = "NAME")]
    remove_party: Vec<String>,
    /// Replace a member's key with the one in this member file; may be repeated
    #[arg(long, value_name = "FILE")]
    rekey: Vec<PathBuf>,
    /// The largest number of colluding parties that learn nothing [default: the nearest allowed one]
    #[arg(long, value_name = "T")]
    threshold: Option<usize>,
    /// Do not wait for the banks whose inputs would move to other parties; erase those inputs unless they approve
    #[arg(long)]
    drop_unapproved_inputs: bool,
}

impl ChangeCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            Self::Propose {
                options,
                json,
                connection,
            } => {
                let options = ProposalOptions {
                    add: MemberFile::read_files(&options.add)?,
                    rekey: MemberFile::read_files(&options.rekey)?,
                    remove: options.remove,
                    remove_party: options.remove_party,
                    threshold: options.threshold,
                    drop_unapproved_inputs: options.drop_unapproved_inputs,
                };
                connection.run_with_client(async |client, deadline| {
                    let summary =
                        ChangeSummary::new(&client.propose_from_options(&options, deadline).await?);
                    print_result(&match json {
                        true => serde_json::to_string_pretty(&summary)?,
                        false => format_change(&summary),
                    })?;
                    print_next_step(&summary, client.get_chain().get_version());
                    Ok(())
                })
            }
            Self::Approve {
                fingerprint,
                connection,
            } => connection.run_with_client(async |client, deadline| {
                for summary in client.approve_roster_change(fingerprint, deadline).await? {
                    print_result(&format_change(&summary))?;
                }
                print_progress(format_args!(
                    "{} has approved roster {fingerprint}",
                    client.get_name()
                ));
                Ok(())
            }),
            Self::Withdraw { connection } => {
                connection.run_with_client(async |client, deadline| {
                    client.withdraw_roster_change(deadline).await?;
                    print_progress(format_args!(
                        "{} has no pending proposal",
                        client.get_name()
                    ));
                    Ok(())
                })
            }
            Self::Status {
                wait,
                json,
                connection,
            } => connection.run_with_client(async |client, deadline| {
                let status = match wait {
                    true => client.wait_for_pending_changes(deadline).await?,
                    false => client.get_roster_status(deadline).await?,
                };
                Ok(print_result(&match json {
                    true => serde_json::to_string_pretty(&status)?,
                    false => format_status(&status),
                })?)
            }),
            Self::Export { connection } => connection.run_with_client(async |client, deadline| {
                client.wait_for_roster(&[], deadline).await?;
                let config: ClientConfig = read_toml_file(&connection.config)?;
                let mut file: RosterFile = read_toml_file(
                    &connection
                        .config
                        .with_file_name(config.membership.roster_file),
                )?;
                file.advance_to(&client.get_chain());
                Ok(print_result(&toml::to_string(&file)?)?)
            }),
        }
    }
}

/// Says what the proposed change still needs, if the roster is at `current_version`.
pub fn print_next_step(summary: &ChangeSummary, current_version: u32) {
    match summary.version <= current_version {
        true => print_progress("The change is in effect"),
        false => print_progress(format_args!(
            "The change takes effect once the members that `quorate roster status` names have run `quorate roster approve {}`",
            summary.fingerprint
        )),
    }
}

/// Returns what a version changes and discloses, and then its fingerprint.
pub fn format_change(summary: &ChangeSummary) -> String {
    format!(
        "Roster version {}:\n{}roster fingerprint: {}",
        summary.version,
        format_differences(summary),
        summary.fingerprint
    )
}

fn format_differences(summary: &ChangeSummary) -> String {
    let disclosures = summary
        .disclosures
        .iter()
        .map(|text| format!("  Note: {text}\n"));
    (summary
        .changes
        .iter()
        .map(|text| format!("  {text}\n"))
        .chain(disclosures))
    .collect()
}

/// Returns the role of a member in a table.
pub fn format_role(is_bank: bool, has_party: bool) -> &'static str {
    match (is_bank, has_party) {
        (true, true) => "bank",
        (true, false) => "bank, no party",
        (false, true) => "party",
        (false, false) => "no party",
    }
}

/// Returns the size of the roster, and its pending changes.
pub fn format_overview(status: &RosterStatus) -> String {
    let mut text = format!(
        "Roster version {} has {} members, {} of them banks{}.\n",
        status.version,
        status.members.len(),
        status
            .members
            .iter()
            .filter(|member| member.is_bank)
            .count(),
        if status.has_quorum {
            ""
        } else {
            "; no quorum has confirmed that"
        }
    );
    for change in &status.pending_changes {
        text += &format!(
            "Pending change {}, proposed by {}:\n{}  approved by: {}\n",
            change.summary.fingerprint,
            format_list(&change.proposed_by),
            format_differences(&change.summary),
            format_banks(&change.approved_by)
        );
        text += &format!("  {}\n", change.progress);
    }
    text
}

fn format_status(status: &RosterStatus) -> String {
    let rows = status.members.iter().map(|member| {
        [
            member.name.clone(),
            format_role(member.is_bank, member.has_party).to_owned(),
            member.key_fingerprint.clone(),
        ]
    });
    let mut text =
        format_table(["name", "role", "key fingerprint"], rows) + "\n" + &format_overview(status);
    for summary in &status.unapproved_changes {
        text += &format!(
            "This organization has not approved version {}, {}:\n{}",
            summary.version,
            summary.fingerprint,
            format_differences(summary)
        );
    }
    text + &format!("roster fingerprint: {}", status.fingerprint)
}
