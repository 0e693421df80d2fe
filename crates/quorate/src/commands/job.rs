//! `quorate job`.

use std::path::PathBuf;

use quorate_api::job_id::JobId;
use quorate_client::{
    AuditDocument, ClientError, JobDescription, JobStatus, JobSummary, ReportSummary, format_time,
};
use quorate_files::OutputFormat;
use serde::Serialize;

use super::audit::AuditFile;
use super::connection::ConnectionOptions;
use super::job_correction::{AmendCommand, RestateCommand};
use super::job_creation::CreateCommand;
use super::output::{print_progress, print_result};
use super::table::{format_list, format_record, format_table};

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
        /// Print the job's counterparty list instead, as CSV
        #[arg(long, conflicts_with_all = ["json", "program"])]
        counterparties: bool,
    },
    /// Show the state and the progress of a job
    Status(JobQuery),
    /// Fetch the result of a job, as its recipient
    Result(ResultCommand),
    /// List the newest jobs
    List(ListCommand),
    /// Cancel a job or one occurrence before it is due, or end a series
    Cancel {
        /// The job, the occurrence ID@N, or the series
        id: JobId,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

/// The arguments of `job show` and `job status`.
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

/// The arguments of `job result`.
#[derive(clap::Args)]
pub struct ResultCommand {
    /// The job; the ID of a series names the occurrence that opened last or, with --wait, opens within 5 s
    id: JobId,
    /// The report of a set
    #[arg(long, value_name = "NAME")]
    report: Option<String>,
    /// Wait for an unfinished job, up to the timeout
    #[arg(long)]
    wait: bool,
    /// Take the newest occurrence of the series that has a result
    #[arg(long, conflicts_with = "wait")]
    last_finished: bool,
    /// table, csv or json
    #[arg(long, default_value = "table")]
    format: OutputFormat,
    /// Save the signed certificate in this file or directory
    #[arg(long, value_name = "PATH")]
    certificate: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// The arguments of `job list`.
#[derive(clap::Args)]
pub struct ListCommand {
    /// List only this job, or the occurrences of this series
    id: Option<JobId>,
    /// Print a JSON array of the objects of `job status`
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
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
                let job = client.get_job(&query.id, deadline).await?;
                if counterparties {
                    return Ok(print_result(&job.require_counterparties()?.to_csv())?);
                }
                if program {
                    let program = job
                        .get_custom_program()
                        .ok_or(ClientError::NotCustomProgram(query.id.clone()))?;
                    return Ok(print_result(&program.to_json())?);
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
            Self::Result(command) => command.run_command(),
            Self::List(command) => command.run_command(),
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

impl ResultCommand {
    fn run_command(self) -> anyhow::Result<()> {
        let certificate_file = self
            .certificate
            .as_deref()
            .map(AuditFile::create_file)
            .transpose()?;
        self.connection.run_with_client(async |client, deadline| {
            let mut id = self.id;
            if self.last_finished {
                id = client.find_last_finished(&id, deadline).await?;
            }
            let result = client
                .get_named_result(&id, self.report.as_deref(), self.wait, deadline)
                .await?;
            let (text, notes) = if result.job.get_custom_program().is_some() {
                let outputs = result.to_program_result()?;
                (outputs.render_text(self.format), outputs.list_notes())
            } else {
                let report = result.to_report()?;
                (report.render_text(self.format), report.list_notes())
            };
            if let Some(file) = certificate_file {
                let roster = client.get_roster();
                file.save_document(&AuditDocument::from_certificate(
                    roster,
                    &result.certificate,
                ))?;
            }
            print_result(&text)?;
            if self.format == OutputFormat::Csv {
                notes.iter().for_each(print_progress);
            }
            Ok(())
        })
    }
}

impl ListCommand {
    fn run_command(self) -> anyhow::Result<()> {
        self.connection.run_with_client(async |client, deadline| {
            let statuses = client
                .list_matching_jobs(self.id.as_ref(), deadline)
                .await?;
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
            Ok(print_result(&text)?)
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
        format_list(&status.stale_banks),
        failure.escape_debug().to_string(),
    ]
}
