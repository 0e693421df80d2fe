//! `quorate job result`.

use std::io::{self, Write};
use std::path::PathBuf;

use quorate_circuit::Program;
use quorate_client::{
    AuditDocument, ClientError, FailedJob, JobId, JobResult, NetworkClient, ResultCursor,
};
use quorate_files::{CsvColumn, CsvColumns, OutputFormat};
use quorate_types::time::Timestamp;

use super::audit_file::AuditFile;
use super::connection::ConnectionOptions;
use super::output::{print_progress, print_result};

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
    /// Print the entries, exits and moves since the previous report of the series
    #[arg(long)]
    changes: bool,
    /// Print this and each later result until the series ends; the timeout applies to each request
    #[arg(long)]
    follow: bool,
    /// table, csv or json
    #[arg(long, default_value = "table")]
    format: OutputFormat,
    /// Further CSV columns, of name,limit,job_id,report,as_of,currency,absent_banks,stale_banks,skipping_banks,cause
    #[arg(long, value_name = "NAMES")]
    columns: Option<CsvColumns>,
    /// Save the signed certificate in this file or directory
    #[arg(long, value_name = "PATH")]
    certificate: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl ResultCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        if self.columns.is_some() && self.format != OutputFormat::Csv {
            return Err(ClientError::InvalidOption(
                "columns",
                "it requires --format csv".to_owned(),
            )
            .into());
        }
        let mut certificate_file = (self.certificate.as_deref())
            .map(AuditFile::create_file)
            .transpose()?;
        self.connection.run_with_client(async |client, deadline| {
            let mut id = self.id.clone();
            if self.last_finished {
                id = client
                    .find_last_finished(&id, self.report.as_deref(), deadline)
                    .await?;
            }
            if self.follow {
                return self.follow_results(client, id, certificate_file).await;
            }
            let result = client
                .get_named_result(&id, self.report.as_deref(), self.wait, deadline)
                .await?;
            save_certificate(client, &result, &mut certificate_file, deadline).await?;
            let columns = self.select_columns(&result);
            let (text, notes) = self
                .render_result(client, result, &columns, deadline)
                .await?;
            print_result(&text)?;
            self.print_notes(&notes);
            Ok(())
        })
    }

    async fn follow_results(
        &self,
        client: &NetworkClient,
        id: JobId,
        mut certificate_file: Option<AuditFile>,
    ) -> anyhow::Result<()> {
        let timeout = self.connection.timeout;
        let mut cursor = ResultCursor::new(id.clone(), self.report.clone());
        let (mut header_columns, mut has_outcome) = (None, false);
        while let Some(outcome) = client.wait_for_next_view(&mut cursor, timeout).await? {
            has_outcome = true;
            let result = match outcome {
                Ok(result) => result,
                Err(failure) => {
                    print_failure(failure);
                    continue;
                }
            };
            let deadline = client.compute_deadline(timeout);
            save_certificate(client, &result, &mut certificate_file, deadline).await?;
            let has_header = header_columns.is_some();
            let columns = header_columns.get_or_insert_with(|| self.select_columns(&result));
            // An overflowed report causes the same requests as any other.
            let overflow = result.find_overflow();
            let outcome = self.render_result(client, result, columns, deadline).await;
            if let (Some(failure), Err(ClientError::JobFailed(..))) = (overflow, &outcome) {
                print_failure(failure);
                header_columns.take_if(|_| !has_header);
                continue;
            }
            let (text, notes) = outcome?;
            let text = match self.format {
                // JSON strings have no raw line breaks, so this only removes the indentation.
                OutputFormat::Json => text.lines().map(str::trim_start).chain(["\n"]).collect(),
                OutputFormat::Csv if has_header => text.split_inclusive('\n').skip(1).collect(),
                _ => text,
            };
            match io::stdout().write_all(text.as_bytes()) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => break,
                outcome => outcome?,
            }
            self.print_notes(&notes);
        }
        if !has_outcome {
            print_progress(format_args!(
                "The series has ended, so no result follows from {id}; --last-finished fetches its last one"
            ));
        }
        Ok(())
    }

    /// Returns the text and the notes.
    async fn render_result(
        &self,
        client: &NetworkClient,
        result: JobResult,
        columns: &CsvColumns,
        deadline: Timestamp,
    ) -> Result<(String, Vec<String>), ClientError> {
        if self.changes {
            let comparison = if self.follow {
                client
                    .wait_for_comparison(result, self.connection.timeout)
                    .await?
            } else {
                client.compare_with_previous(result, deadline).await?
            };
            let text = match self.format {
                OutputFormat::Csv => comparison.render_csv(columns),
                format => comparison.render_text(format),
            };
            return Ok((text, comparison.list_notes()));
        }
        if result.job.get_custom_program().is_some() {
            if self.columns.is_some() {
                let cause = format!("job {} is not a report", result.job.get_id());
                return Err(ClientError::InvalidOption("columns", cause));
            }
            let outputs = result.to_program_result()?;
            return Ok((outputs.render_text(self.format), outputs.list_notes()));
        }
        let report = result.to_report()?;
        let text = match self.format {
            OutputFormat::Csv => report.render_csv(columns),
            format => report.render_text(format),
        };
        Ok((text, report.list_notes()))
    }

    /// With `--follow`, all reports share one header, and each row names its report. An amendment
    /// can turn a single report into a set, so its header has the columns of a set too.
    fn select_columns(&self, result: &JobResult) -> CsvColumns {
        let mut columns = self.columns.clone().unwrap_or_default();
        if self.follow {
            columns.add_column(CsvColumn::JobId);
            if matches!(*result.job.program, Program::ReportSet(_)) {
                columns.add_column(CsvColumn::Report);
                columns.add_column(CsvColumn::Limit);
            }
            for column in [
                CsvColumn::MissingBanks,
                CsvColumn::Report,
                CsvColumn::Limit,
                CsvColumn::SkippingBanks,
            ] {
                columns.add_column(column);
            }
            if self.changes {
                columns.add_column(CsvColumn::Cause);
            }
        }
        columns
    }

    fn print_notes(&self, notes: &[String]) {
        if self.format == OutputFormat::Csv {
            notes.iter().for_each(print_progress);
        }
    }
}

async fn save_certificate(
    client: &NetworkClient,
    result: &JobResult,
    file: &mut Option<AuditFile>,
    deadline: Timestamp,
) -> anyhow::Result<()> {
    if let Some(file) = file {
        let document = AuditDocument::from_certificate(client.get_roster(), &result.certificate);
        file.save_document(client, &document, deadline).await?;
    }
    Ok(())
}

fn print_failure(job: FailedJob) {
    let (id, failure) = (job.job_id, job.failure);
    let prefix = (job.report).map_or(String::new(), |name| format!("report {name} of "));
    print_progress(format_args!("{prefix}job {id} failed: {failure}"));
}
