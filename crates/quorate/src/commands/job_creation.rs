//! `quorate job create`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_client::{
    FollowUpOptions, Job, JobOptions, JobState, ListSource, NetworkClient, format_time,
};
use quorate_files::{FileError, ReportDefinition, parse_file};
use quorate_types::time::Timestamp;

use super::connection::ConnectionOptions;
use super::file_options::join_columns;
use super::file_reading::read_within_timeout;
use super::output::print_progress;
use super::program::read_program;

/// The limit for the status of a job that exists, which only adds to the message of a success.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// The options that a follow-up takes from its source, or has no use for.
const SOURCE_OPTIONS: [&str; 14] = [
    "deadline",
    "wait_for_deadline",
    "every",
    "min_banks",
    "currency",
    "as_of",
    "counterparties",
    "sheet",
    "columns",
    "all_totals",
    "round_to",
    "floor",
    "min_holders",
    "coded_inputs",
];

/// The arguments of `job create`.
#[derive(clap::Args)]
pub struct CreateCommand {
    /// A name that no other job has had
    id: JobId,
    /// Time after which the job runs without further inputs [default: 10m, or the period if shorter]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    deadline: Option<Duration>,
    /// Stay open until the deadline, so that the last bank can still replace its input
    #[arg(long)]
    wait_for_deadline: bool,
    /// Make a series, whose occurrences ID@1, ID@2, ... open now and then at the multiples of this period
    #[arg(long, value_name = "PERIOD", value_parser = humantime::parse_duration)]
    every: Option<Duration>,
    /// Start the periods of the series at this UTC time; no occurrence opens before it
    #[arg(long, value_name = "TIME", requires = "every")]
    start_at: Option<String>,
    /// How long a late bank's last input is carried forward [default: a day, or 3 periods if longer]
    #[arg(long, value_name = "DURATION", requires = "every", value_parser = humantime::parse_duration)]
    max_input_age: Option<Duration>,
    /// Fail with fewer inputs [default: all banks for a series, else min_bank_count of client.toml]
    #[arg(long, value_name = "N")]
    min_banks: Option<usize>,
    /// A member that gets the result; may be repeated. A bank gets ranks only [default: the creator]
    #[arg(long = "recipient", value_name = "NAME", value_delimiter = ',')]
    recipients: Vec<String>,
    /// The ISO 4217 code of all amounts
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
    /// The UTC time that the amounts refer to, such as 2027-01-06T17:00:00Z; it advances in a series
    #[arg(long, value_name = "TIME")]
    as_of: Option<String>,
    /// Run this program file instead of the concentration report; with inputs by ID, it needs --counterparties
    #[arg(long, value_name = "FILE", conflicts_with_all = ["reports", "top", "all_totals", "round_to", "floor", "min_holders", "coded_inputs"])]
    program: Option<PathBuf>,
    /// Run --reports or --program on the saved inputs and the list of this finished job; every bank must have consented
    #[arg(long, value_name = "SOURCE", conflicts_with_all = SOURCE_OPTIONS)]
    inputs_from: Option<JobId>,
    #[command(flatten)]
    connection: ConnectionOptions,
    #[command(flatten)]
    report: ReportArguments,
}

/// What a concentration report discloses.
#[derive(clap::Args)]
#[command(next_help_heading = "Report")]
struct ReportArguments {
    /// The counterparty list: counterparty_id, name and, to add up connected ones, group_id
    #[arg(long, value_name = "FILE", required_unless_present_any = ["program", "inputs_from"])]
    counterparties: Option<PathBuf>,
    /// Read the list from this sheet of a workbook
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    /// The list's own heading of a column, as in counterparty_id=LEI; may be repeated
    #[arg(long = "column", value_name = "NAME=HEADING")]
    columns: Vec<String>,
    /// Make a set of the reports in this TOML file, from one input per bank
    #[arg(long, value_name = "FILE")]
    reports: Option<PathBuf>,
    /// Number of rows of the result [default: 200]
    #[arg(long, value_name = "K")]
    top: Option<usize>,
    /// Release the totals of all counterparties; each bank's policy must allow it
    #[arg(long, conflicts_with = "top")]
    all_totals: bool,
    /// Release totals rounded to a multiple of this amount, such as 1000
    #[arg(long, value_name = "AMOUNT")]
    round_to: Option<String>,
    /// Count each bank's negative net amounts as zero
    #[arg(long)]
    floor: bool,
    /// Release only counterparties to which at least M included banks have a nonzero net amount
    #[arg(long, value_name = "M")]
    min_holders: Option<usize>,
    /// Whether each party stores only a piece of each input [default: above 13 parties, and from 32 banks on]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    coded_inputs: Option<bool>,
}

/// Returns the text of the file that defines a report set. Errors name the file.
pub(super) fn read_reports(path: &Path) -> Result<String, FileError> {
    parse_file(path, |name, bytes| {
        ReportDefinition::parse_file(name, bytes)?;
        Ok(String::from_utf8_lossy(bytes).into_owned())
    })
}

/// Returns the content of a list file, whose columns depend on the job.
pub(super) fn read_list(path: &Path) -> Result<ListSource, FileError> {
    parse_file(path, |name, bytes| {
        Ok(ListSource::File(name.to_owned(), bytes.to_vec().into()))
    })
}

impl CreateCommand {
    fn create_follow_up(mut self, inputs_from: JobId) -> anyhow::Result<()> {
        let options = read_within_timeout(&mut self.connection.timeout, move || {
            Ok(FollowUpOptions {
                inputs_from,
                reports: self
                    .report
                    .reports
                    .as_deref()
                    .map(read_reports)
                    .transpose()?,
                top: self.report.top,
                recipients: self.recipients,
                program: self.program.as_deref().map(read_program).transpose()?,
            })
        })?;
        self.connection.run_with_client(async |client, deadline| {
            let job = client
                .create_follow_up(&self.id, &options, deadline)
                .await?;
            let specification = job.instance.get_specification();
            print_progress(format_args!(
                "Job {} uses the inputs of {} banks from {}",
                self.id,
                specification.min_bank_count,
                specification.get_source().unwrap_or(&options.inputs_from)
            ));
            Ok(())
        })
    }

    /// Runs the command.
    pub fn run_command(mut self) -> anyhow::Result<()> {
        if let Some(source) = self.inputs_from.take() {
            return self.create_follow_up(source);
        }
        let mut options = JobOptions {
            deadline: self.deadline,
            wait_for_deadline: self.wait_for_deadline,
            every: self.every,
            start_at: self.start_at,
            max_input_age: self.max_input_age,
            min_banks: self.min_banks,
            recipients: self.recipients,
            currency: self.currency,
            as_of: self.as_of,
            top: self.report.top,
            all_totals: self.report.all_totals,
            round_to: self.report.round_to,
            floor: self.report.floor,
            min_holders: self.report.min_holders,
            coded_inputs: self.report.coded_inputs,
            reports: None,
            sheet: self.report.sheet,
            column: join_columns(&self.report.columns),
        };
        let id = self.id.clone();
        let parameters = read_within_timeout(&mut self.connection.timeout, move || {
            options.reports = self
                .report
                .reports
                .as_deref()
                .map(read_reports)
                .transpose()?;
            Ok(match (self.program, self.report.counterparties) {
                (Some(path), list) => {
                    let list = list.as_deref().map(read_list).transpose()?;
                    options.build_program_with_list(id, read_program(&path)?, list.as_ref())?
                }
                (None, path) => {
                    let list = parse_file(&path.unwrap_or_default(), |name, bytes| {
                        options.parse_list(name, bytes)
                    })?;
                    options.build_report(id, list)?
                }
            })
        })?;
        self.connection.run_with_client(async |client, deadline| {
            let started_at = client.get_wall_time();
            let job = client.create_job(&parameters, deadline).await?;
            let created_at = job.instance.definition.value.created_at;
            let is_new = (started_at..=client.get_wall_time()).contains(&created_at);
            let read_instance = async |job: &Job| match is_new || self.every.is_none() {
                true => Ok((*job.instance).clone()),
                false => client.get_amended_instance(&job.get_id(), deadline).await,
            };
            let instance = read_instance(&job).await?;
            let kind = if self.every.is_some() {
                "Series"
            } else {
                "Job"
            };
            print_progress(format_args!(
                "{kind} {} {}; it needs the inputs of at least {} banks",
                self.id,
                if is_new {
                    "is created"
                } else {
                    "already exists"
                },
                instance.get_specification().min_bank_count
            ));
            if !is_new && let Some(cause) = describe_closing(client, &job, deadline).await {
                print_progress(format_args!("{} accepts no inputs: {cause}", job.get_id()));
                return Ok(());
            }
            let numbers = job.instance.occurrence.into_iter();
            let numbers = numbers.flat_map(|number| [number, number.saturating_add(1)]);
            for job in numbers.filter_map(|number| job.with_occurrence(number)) {
                // An amendment can start with the next occurrence, and the series can end before it.
                let Ok(instance) = read_instance(&job).await else {
                    break;
                };
                let as_of = instance.get_as_of_time().map(format_time);
                print_progress(format_args!(
                    "{} accepts inputs from {} to {}{}",
                    job.get_id(),
                    format_time(instance.get_opening_time()),
                    format_time(instance.get_deadline()),
                    as_of.map_or(String::new(), |time| format!(", as of {time}"))
                ));
            }
            Ok(())
        })
    }
}

/// Returns why `job` has stopped collecting inputs, if its status says that it has.
async fn describe_closing(
    client: &NetworkClient,
    job: &Job,
    deadline: Timestamp,
) -> Option<String> {
    let deadline = deadline.min(client.compute_deadline(STATUS_TIMEOUT));
    let status = client.get_status(&job.get_id(), deadline).await.ok()?;
    match status.state {
        JobState::Collecting => None,
        JobState::Running | JobState::Paused => Some("the job is due".to_owned()),
        JobState::Finished => Some("the job has finished".to_owned()),
        JobState::Failed => status.failure,
    }
}
