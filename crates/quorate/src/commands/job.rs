//! `quorate job`.

use std::path::PathBuf;
use std::time::Duration;

use quorate_client::{JobParameters, JobStatus, ReportOptions};
use quorate_files::{CounterpartyList, OutputFormat};
use quorate_protocol::directory::JobId;
use serde_json::Value;

use super::connection::ConnectionOptions;
use super::output::{print_progress, print_result};

/// A command of the `job` group.
#[derive(clap::Subcommand)]
pub enum JobCommand {
    /// Create a concentration report; repeating the command is a success
    Create(CreateCommand),
    /// Show the state and the progress of a job
    Status {
        /// The job
        id: JobId,
        /// Print a JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Fetch the result of a job, as its recipient
    Result {
        /// The job
        id: JobId,
        /// Wait for an unfinished job, up to the timeout
        #[arg(long)]
        wait: bool,
        /// table, csv or json
        #[arg(long, default_value = "table")]
        format: OutputFormat,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

/// The arguments of `job create`.
#[derive(clap::Args)]
pub struct CreateCommand {
    /// A name that no other job has had
    id: JobId,
    /// The counterparty list, with the columns counterparty_id and name
    #[arg(long, value_name = "FILE")]
    counterparties: PathBuf,
    /// Number of rows of the result
    #[arg(long, value_name = "K", default_value_t = 200)]
    top: usize,
    /// Time after which the job runs without the banks that have not submitted
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    deadline: Duration,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl JobCommand {
    /// Runs the command.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create(command) => command.run(),
            Self::Status {
                id,
                json,
                connection,
            } => connection.run_with_client(async |client, deadline| {
                let status = client.get_status(&id, deadline).await?;
                let text = if json {
                    serde_json::to_string_pretty(&status)?
                } else {
                    format_status(&status)?
                };
                Ok(print_result(&text)?)
            }),
            Self::Result {
                id,
                wait,
                format,
                connection,
            } => connection.run_with_client(async |client, deadline| {
                let job = client.get_job(&id, deadline).await?;
                let report = client.get_result(&job, wait, deadline).await?.to_report()?;
                print_result(&report.render(format))?;
                if format == OutputFormat::Csv && !report.absent_banks.is_empty() {
                    print_progress(format_args!(
                        "Absent banks: {}",
                        report.absent_banks.join(", ")
                    ));
                }
                Ok(())
            }),
        }
    }
}

impl CreateCommand {
    fn run(self) -> anyhow::Result<()> {
        let counterparties = CounterpartyList::read_file(&self.counterparties)?;
        let options = ReportOptions {
            top_count: self.top,
            ..ReportOptions::default()
        };
        let mut parameters = JobParameters::new_report(self.id.clone(), counterparties, &options)?;
        parameters.deadline = self.deadline;
        self.connection.run_with_client(async |client, deadline| {
            client.create_job(&parameters, deadline).await?;
            print_progress(format_args!("Job {} is created", self.id));
            Ok(())
        })
    }
}

/// Returns the fields of the JSON status, one per line.
fn format_status(status: &JobStatus) -> serde_json::Result<String> {
    fn format_value(value: &Value) -> String {
        match value {
            Value::Null => "-".to_owned(),
            Value::String(text) => text.escape_debug().to_string(),
            Value::Array(items) if items.is_empty() => "-".to_owned(),
            Value::Array(items) => items
                .iter()
                .map(format_value)
                .collect::<Vec<_>>()
                .join(", "),
            _ => value.to_string(),
        }
    }
    let status = serde_json::to_value(status)?;
    let fields = status.as_object().into_iter().flatten();
    Ok(fields
        .map(|(name, value)| format!("{name:<18}{}\n", format_value(value)))
        .collect())
}
