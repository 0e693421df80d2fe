//! `quorate job amend` and `quorate job restate`.

use std::path::PathBuf;
use std::time::Duration;

use quorate_client::{AmendmentCheck, AmendmentOptions, JobId, RestatementOptions, format_time};
use quorate_files::escape_terminal_text;
use quorate_types::names::summarize_banks;

use super::connection::ConnectionOptions;
use super::file_options::join_columns;
use super::file_reading::read_within_timeout;
use super::job_creation::{read_list, read_reports};
use super::output::{print_progress, print_result};
use super::table::format_table;

/// The arguments of `job amend`.
#[derive(clap::Args)]
pub struct AmendCommand {
    /// The series
    id: JobId,
    /// Change nothing, and name the banks whose policies would refuse the amendment; exit with status 1 if any does
    #[arg(long)]
    check: bool,
    /// Print the outcome of --check as a JSON object
    #[arg(long, requires = "check")]
    json: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
    #[command(flatten)]
    changes: ChangeArguments,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
#[command(next_help_heading = "Changes")]
struct ChangeArguments {
    /// The new counterparty list, with the columns that the reports of a set or a program name
    #[arg(long, value_name = "FILE")]
    counterparties: Option<PathBuf>,
    /// Read the list from this sheet of a workbook
    #[arg(long, value_name = "NAME", requires = "counterparties")]
    sheet: Option<String>,
    /// The list's own heading of a column, as in counterparty_id=LEI; may be repeated
    #[arg(
        long = "column",
        value_name = "NAME=HEADING",
        requires = "counterparties"
    )]
    columns: Vec<String>,
    /// Replace the reports with the set in this TOML file
    #[arg(long, value_name = "FILE", requires = "counterparties")]
    reports: Option<PathBuf>,
    /// Number of rows of the result
    #[arg(long, value_name = "K")]
    top: Option<usize>,
    /// Release totals rounded to a multiple of this amount; 0.01 makes them exact
    #[arg(long, value_name = "AMOUNT")]
    round_to: Option<String>,
    /// The fewest banks with a nonzero net amount in a released row; 0 removes the rule. No input is carried across a change
    #[arg(long, value_name = "M")]
    min_holders: Option<usize>,
    /// Whether each party stores only a piece of each new input
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    coded_inputs: Option<bool>,
    /// A member that gets the result, in place of the current ones; may be repeated
    #[arg(long = "recipient", value_name = "NAME", value_delimiter = ',')]
    recipients: Vec<String>,
    /// Time after which an occurrence runs without further inputs
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    deadline: Option<Duration>,
    /// Whether an occurrence stays open until its deadline, also after every bank has submitted
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    wait_for_deadline: Option<bool>,
    /// How long a late bank's last input is carried forward
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    max_input_age: Option<Duration>,
    /// Fail with fewer inputs
    #[arg(long, value_name = "N")]
    min_banks: Option<usize>,
}

/// The arguments of `job restate`.
#[derive(clap::Args)]
pub struct RestateCommand {
    /// The finished occurrence, as in hourly@17
    id: JobId,
    /// A name that no other job has had
    new_id: JobId,
    /// The bank that corrects its input
    #[arg(long, value_name = "NAME")]
    bank: String,
    /// Time after which the job fails without that input [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    deadline: Option<Duration>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl AmendCommand {
    /// Runs the command.
    pub fn run_command(mut self) -> anyhow::Result<()> {
        let changes = self.changes;
        let (reports, list) = read_within_timeout(&mut self.connection.timeout, move || {
            let reports = changes.reports.as_deref().map(read_reports).transpose()?;
            let list = changes
                .counterparties
                .as_deref()
                .map(read_list)
                .transpose()?;
            Ok((reports, list))
        })?;
        let options = AmendmentOptions {
            deadline: changes.deadline,
            wait_for_deadline: changes.wait_for_deadline,
            max_input_age: changes.max_input_age,
            min_banks: changes.min_banks,
            recipients: changes.recipients,
            top: changes.top,
            round_to: changes.round_to,
            min_holders: changes.min_holders,
            coded_inputs: changes.coded_inputs,
            reports,
            sheet: changes.sheet,
            column: join_columns(&changes.columns),
        };
        self.connection.run_with_client(async |client, deadline| {
            if self.check {
                let check = (client.check_amendment(&self.id, options, list, deadline)).await?;
                return report_check(&check, self.json);
            }
            let job = client
                .amend_series(&self.id, options, list, deadline)
                .await?;
            let opens_at = format_time(job.instance.get_opening_time());
            print_progress(match job.instance.count_own_amendments() {
                0 => format!(
                    "Series {} already has these parameters; nothing changed",
                    self.id
                ),
                _ => format!(
                    "Series {} is amended from {}, which opens at {opens_at}",
                    self.id,
                    job.get_id()
                ),
            });
            Ok(())
        })
    }
}

/// Prints `check`, and fails if a policy refuses the amendment.
fn report_check(check: &AmendmentCheck, is_json: bool) -> anyhow::Result<()> {
    if is_json {
        print_result(&serde_json::to_string_pretty(check)?)?;
    } else if !check.refusals.is_empty() {
        let rows = check.refusals.iter().map(|refusal| {
            let scope = match refusal.refuses_new_inputs {
                true => "every input",
                false => "its carried input",
            };
            [
                refusal.bank.clone(),
                scope.to_owned(),
                escape_terminal_text(&refusal.cause),
            ]
        });
        print_result(&format_table(["bank", "refuses for", "cause"], rows))?;
    }
    if !check.unchecked_banks.is_empty() {
        print_progress(format_args!(
            "The policies of {} are unknown, because the series keeps no input with their terms",
            summarize_banks(&check.unchecked_banks)
        ));
    }
    let banks = Vec::from_iter(check.refusals.iter().map(|refusal| refusal.bank.clone()));
    anyhow::ensure!(
        banks.is_empty(),
        "the policies of {} would refuse the amendment from {} on; nothing changed",
        summarize_banks(&banks),
        check.job_id
    );
    print_progress(format_args!(
        "No known policy would refuse the amendment from {} on; nothing changed",
        check.job_id
    ));
    Ok(())
}

impl RestateCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        let options = RestatementOptions {
            new_id: self.new_id,
            bank: self.bank.clone(),
            deadline: self.deadline,
        };
        self.connection.run_with_client(async |client, deadline| {
            let job = client
                .restate_occurrence(&self.id, options, deadline)
                .await?;
            print_progress(format_args!(
                "Job {} restates {}; it needs `input submit --restate` from {} by {}",
                job.get_id(),
                self.id,
                self.bank,
                format_time(job.instance.get_deadline())
            ));
            Ok(())
        })
    }
}
