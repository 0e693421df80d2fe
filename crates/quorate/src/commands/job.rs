//! `quorate job`.

use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_LISTED_JOB_COUNT;
use quorate_api::names::format_banks;
use quorate_client::{
    JobDescription, JobStatus, JobSummary, ListOptions, ReportSummary, format_time,
};
use quorate_files::escape_terminal_text;
use serde::Serialize;

use super::connection::ConnectionOptions;
use super::job_correction::{AmendCommand, RestateCommand};
use super::job_creation::CreateCommand;
use super::job_follow_ups::FollowUpsCommand;
use super::job_result::ResultCommand;
use super::job_trace::TraceCommand;
use super::output::{print_progress, print_result};
use super::table::{format_record, format_table};

/// A command of the `job` group.
#[derive(clap::Subcommand)]
pub enum JobCommand {
    /// Create a job or a series of them; repeating the command is a success
    Create(Box<CreateCommand>),
    /// Change a series from its next occurrence on; carried inputs stay valid
    Amend(Box<AmendCommand>),
    /// Repeat a finished occurrence as a new job, in which one bank corrects its input
    Restate(RestateCommand),
    /// Show the specification of a job
    Show {
        #[command(flatten)]
        query: JobQuery,
        /// Print the job's program file instead, to review it
        #[arg(long, conflicts_with = "json")]
        program: bool,
        /// Print the job's counterparty list instead, as CSV, with every cell that the job uses or keeps
        #[arg(long, conflicts_with_all = ["json", "program"])]
        counterparties: bool,
    },
    /// Show the state and the progress of a job
    Status(JobQuery),
    /// Show when the banks and parties ended each phase of jobs, and what the jobs waited for
    Trace(TraceCommand),
    /// Fetch the result of a job, as its recipient
    Result(ResultCommand),
    /// List jobs by series and time, newest first
    List(ListCommand),
    /// List what has been asked of saved inputs, newest first
    FollowUps(FollowUpsCommand),
    /// Show which follow-ups the inputs of a finished job allow, and how many remain
    Budget(JobQuery),
    /// Cancel a job or one occurrence before it is due, or end a series
    Cancel {
        /// The job, the occurrence ID@N, or the series
        id: JobId,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

/// The arguments of `job show`, `job status` and `job budget`.
#[derive(clap::Args)]
pub struct JobQuery {
    /// The job; the ID of a series names the occurrence that opened last
    id: JobId,
    /// Print a JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// The arguments of `job list`.
#[derive(clap::Args)]
pub struct ListCommand {
    /// List only this job, or the occurrences of this series
    id: Option<JobId>,
    #[command(flatten)]
    page: PageOptions,
    /// Print a JSON array of the objects of `job status`
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// Selects one page of a list of jobs.
#[derive(clap::Args)]
pub(super) struct PageOptions {
    /// List only jobs that opened at or after this UTC time
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// List only jobs that opened before this UTC time
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// Continue after this job, the last of the previous page
    #[arg(long, value_name = "ID")]
    after: Option<JobId>,
    /// The size of the page
    #[arg(long, value_name = "N", default_value_t = MAX_LISTED_JOB_COUNT)]
    limit: usize,
}

impl PageOptions {
    pub(super) fn to_list_options(&self, series: Option<JobId>) -> ListOptions {
        ListOptions {
            series,
            since: self.since.clone(),
            until: self.until.clone(),
            after: self.after.clone(),
            limit: Some(self.limit),
            ..ListOptions::default()
        }
    }

    pub(super) fn report_full_page<'a>(&self, mut ids: impl Iterator<Item = &'a JobId>) {
        if let Some(last) = ids.nth(self.limit - 1) {
            print_progress(format_args!(
                "The page is full; continue with --after={last}"
            ));
        }
    }
}

#[derive(Serialize)]
struct FlatDescription {
    #[serde(flatten)]
    job: JobSummary,
    #[serde(flatten)]
    report: Option<ReportSummary>,
}

impl JobCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            Self::Create(command) => command.run_command(),
            Self::Amend(command) => command.run_command(),
            Self::Restate(command) => command.run_command(),
            Self::Show {
                query,
                program,
                counterparties,
            } => query.connection.run_with_client(async |client, deadline| {
                if counterparties {
                    let tables = client.get_job_tables(&query.id, deadline).await?;
                    return Ok(print_result(&tables.list_cells()?.to_csv())?);
                }
                let job = client.get_job_for_display(&query.id, deadline).await?;
                if program {
                    return Ok(print_result(&job.require_custom_program()?.to_json())?);
                }
                let JobDescription { job, report } = job.build_description(client.get_roster());
                let description = FlatDescription { job, report };
                Ok(print_result(&format_record(&description, query.json)?)?)
            }),
            Self::Status(query) => query.connection.run_with_client(async |client, deadline| {
                let status = client.get_status(&query.id, deadline).await?;
                report_missing_quorum(&status);
                Ok(print_result(&format_record(&status, query.json)?)?)
            }),
            Self::Trace(command) => command.run_command(),
            Self::Result(command) => command.run_command(),
            Self::List(command) => command.run_command(),
            Self::FollowUps(command) => command.run_command(),
            Self::Budget(query) => query.connection.run_with_client(async |client, deadline| {
                let budget = client.get_follow_up_budget(&query.id, deadline).await?;
                Ok(print_result(&format_record(&budget, query.json)?)?)
            }),
            Self::Cancel { id, connection } => {
                connection.run_with_client(async |client, deadline| {
                    client.cancel_job(&id, deadline).await?;
                    print_progress(format_args!("Job {id} is cancelled"));
                    Ok(())
                })
            }
        }
    }
}

impl ListCommand {
    fn run_command(self) -> anyhow::Result<()> {
        self.connection.run_with_client(async |client, deadline| {
            let options = self.page.to_list_options(self.id);
            let statuses = client.list_job_page(&options, deadline).await?;
            statuses.iter().take(1).for_each(report_missing_quorum);
            let text = if self.json {
                serde_json::to_string_pretty(&statuses)?
            } else {
                let header = [
                    "id",
                    "state",
                    "opened_at",
                    "fresh inputs",
                    "stale banks",
                    "failure",
                ];
                format_table(header, statuses.iter().map(format_job))
            };
            print_result(&text)?;
            (self.page).report_full_page(statuses.iter().map(|status| &status.id));
            Ok(())
        })
    }
}

fn report_missing_quorum(status: &JobStatus) {
    if !status.has_quorum {
        print_progress(
            "No quorum answered; this is the view of the reachable parties, and may be outdated",
        );
    }
}

fn format_job(status: &JobStatus) -> [String; 6] {
    let failure = status.failure.as_deref().unwrap_or("-");
    [
        status.id.to_string(),
        status.state.to_string(),
        format_time(status.opened_at),
        status.submitted_banks.len().to_string(),
        format_banks(&status.stale_banks),
        escape_terminal_text(failure),
    ]
}
