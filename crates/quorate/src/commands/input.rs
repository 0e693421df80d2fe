//! `quorate input`.

use std::path::PathBuf;
use std::time::Duration;

use quorate_client::{AuditDocument, Job, format_time};
use quorate_files::{CounterpartyList, Exposures, format_amount};
use quorate_protocol::directory::JobId;
use serde::Serialize;

use super::audit::AuditFile;
use super::connection::ConnectionOptions;
use super::output::{print_progress, print_result};
use super::table::format_record;

/// A command of the `input` group.
#[derive(clap::Subcommand)]
pub enum InputCommand {
    /// Secret-share an exposure file and wait until it is saved and in the job's plan
    Submit(SubmitCommand),
    /// Validate an exposure file without sending it, and print its row count and total
    #[command(allow_missing_positional = true)]
    Check(CheckCommand),
}

/// The arguments of `input submit`.
#[derive(clap::Args)]
pub struct SubmitCommand {
    /// The job; the ID of a series names the occurrence that opened last
    id: JobId,
    /// The exposures, with the columns counterparty_id and exposure
    file: PathBuf,
    /// Replace an earlier input with other amounts, if the job has not closed
    #[arg(long)]
    replace: bool,
    /// Save the signed receipt in this file or directory
    #[arg(long, value_name = "PATH")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// The arguments of `input check`.
#[derive(clap::Args)]
pub struct CheckCommand {
    /// Also check the IDs against this job's list, and the job against the bank's policy
    #[arg(requires = "config")]
    id: Option<JobId>,
    /// The exposures, with the columns counterparty_id and exposure
    file: PathBuf,
    /// Also check the IDs against this counterparty list
    #[arg(long, value_name = "FILE")]
    counterparties: Option<PathBuf>,
    /// Print a JSON object
    #[arg(long)]
    json: bool,
    /// The organization's client.toml, to read the job ID
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Give up with exit status 3 after this time
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

#[derive(Serialize)]
struct FileSummary {
    row_count: usize,
    total: String,
}

impl InputCommand {
    /// Runs the command.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Submit(command) => command.run(),
            Self::Check(command) => command.run(),
        }
    }
}

impl SubmitCommand {
    fn run(self) -> anyhow::Result<()> {
        let exposures = Exposures::read_file(&self.file)?;
        let receipt_file = self.receipt.as_deref().map(AuditFile::create).transpose()?;
        self.connection.run_with_client(async |client, deadline| {
            let job = client.get_job(&self.id, deadline).await?;
            let values = job.compute_values(&exposures)?;
            let receipt = client
                .submit_input(&job, values, self.replace, deadline)
                .await?;
            let row_count = exposures.get_row_count();
            print_progress(format_args!(
                "Saved {row_count} rows for {}",
                describe_job(&job)
            ));
            receipt_file.map_or(Ok(()), |file| {
                file.save_document(&AuditDocument::from_receipt(client.get_roster(), &receipt))
            })
        })
    }
}

impl CheckCommand {
    fn run(self) -> anyhow::Result<()> {
        let exposures = Exposures::read_file(&self.file)?;
        if let Some(path) = &self.counterparties {
            exposures.compute_net_amounts(&CounterpartyList::read_file(path)?)?;
        }
        if let Some((id, config)) = self.id.zip(self.config) {
            let timeout = self.timeout;
            ConnectionOptions { config, timeout }.run_with_client(async |client, deadline| {
                let job = client.get_job(&id, deadline).await?;
                job.compute_values(&exposures)?;
                client.check_policy(&job)?;
                print_progress(format_args!(
                    "The file and the policy fit {}",
                    describe_job(&job)
                ));
                Ok(())
            })?;
        } else if self.counterparties.is_none() {
            print_progress(
                "The IDs are not compared with a list; name a job or pass --counterparties",
            );
        }
        let summary = FileSummary {
            row_count: exposures.get_row_count(),
            total: format_amount(exposures.get_total()),
        };
        Ok(print_result(&format_record(&summary, self.json)?)?)
    }
}

/// Names the job with the currency and the time that the amounts must refer to.
fn describe_job(job: &Job) -> String {
    let mut text = format!("job {}", job.get_id());
    if let Some(currency) = &job.instance.get_specification().currency {
        text += &format!(" in {currency}");
    }
    if let Some(time) = job.instance.get_as_of_time() {
        text += &format!(" as of {}", format_time(time));
    }
    text
}
