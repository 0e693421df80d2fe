//! `quorate input`.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use quorate_api::job_id::JobId;
use quorate_client::{
    ClientSetup, InputValues, Job, NetworkClient, ParsingTurn, SubmitOptions, ValueReader,
    format_time,
};
use quorate_files::{
    CounterpartyList, Exposures, InputFile, InputOptions, TableLayout, format_amount,
    read_file_bytes, read_file_with_progress,
};
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;
use serde::Serialize;

use super::audit_file::AuditFile;
use super::connection::{PROGRESS_TIMEOUT, SubmissionOptions};
use super::exit_status::UnsavedReceiptError;
use super::file_options::InputArguments;
use super::file_reading::{read_with_progress_timeout, read_within_timeout};
use super::output::{print_progress, print_result};
use super::progress_line::show_activity;
use super::table::format_record;

/// A command of the `input` group.
#[derive(clap::Subcommand)]
pub enum InputCommand {
    /// Secret-share an input file and wait until it is saved and in the job's plan
    Submit(SubmitCommand),
    /// Validate an input file without sending it, and print its row count, its total and what was ignored
    #[command(allow_missing_positional = true)]
    Check(CheckCommand),
}

/// The arguments of `input submit`.
#[derive(clap::Args)]
pub struct SubmitCommand {
    /// The job; the ID of a series names the occurrence that opened last or opens within 5 s
    id: JobId,
    /// The columns are counterparty_id and exposure for a report. A program has counterparty_id and its inputs by ID, or else input and value
    file: PathBuf,
    /// Replace an earlier input with other amounts, if the job has not closed
    #[arg(long)]
    replace: bool,
    /// If the occurrence has closed, save the input for the following ones, which report the bank as stale
    #[arg(long)]
    carry_if_late: bool,
    /// The UTC time that the amounts refer to. It selects the occurrence of a series, and must fit any other job
    #[arg(long, value_name = "TIME")]
    as_of: Option<String>,
    /// Save the signed receipt in this file or directory
    #[arg(long, value_name = "PATH")]
    receipt: Option<PathBuf>,
    /// Save a receipt that also shows FILE to be the input; its reader can test guesses of FILE
    #[arg(long, value_name = "PATH")]
    proof: Option<PathBuf>,
    #[command(flatten)]
    approval: ApprovalOption,
    #[command(flatten)]
    connection: SubmissionOptions,
    #[command(flatten)]
    input: InputArguments,
}

/// The arguments of `input check`.
#[derive(clap::Args)]
pub struct CheckCommand {
    /// Also check the IDs against this job's list, and the job against the bank's policy
    #[arg(requires = "config")]
    id: Option<JobId>,
    /// The columns are counterparty_id and exposure for a report. A program has counterparty_id and its inputs by ID, or else input and value
    file: PathBuf,
    /// Also check the IDs against this counterparty list
    #[arg(long, value_name = "FILE", conflicts_with = "id")]
    counterparties: Option<PathBuf>,
    /// The UTC time that the amounts refer to. It selects the occurrence of a series, and must fit any other job
    #[arg(long, value_name = "TIME", requires = "id")]
    as_of: Option<String>,
    #[command(flatten)]
    approval: ApprovalOption,
    /// Print a JSON object
    #[arg(long)]
    json: bool,
    /// The organization's client.toml, to read the job ID
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Exit with status 3 after this time [default: after 60s without progress]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    input: InputArguments,
}

#[derive(clap::Args)]
struct ApprovalOption {
    /// Accept the program with this digest, from `program inspect`, although the policy lacks it
    #[arg(long, value_name = "DIGEST")]
    approve: Option<Digest>,
    /// Consent to a restatement, whose recipients can compute this bank's correction
    #[arg(long)]
    restate: bool,
}

#[derive(Serialize)]
#[serde(untagged)]
enum FileSummary {
    Exposures {
        row_count: usize,
        total: String,
        #[serde(flatten)]
        layout: TableLayout,
    },
    Arrays {
        element_count: usize,
        #[serde(flatten)]
        layout: TableLayout,
    },
}

impl SubmitCommand {
    pub fn run_command(self) -> anyhow::Result<()> {
        let [receipt_file, proof_file] = [&self.receipt, &self.proof]
            .map(|path| path.as_deref().map(AuditFile::create_file).transpose());
        let (receipt_file, proof_file) = (receipt_file?, proof_file?);
        run_with_input(
            &self.connection,
            (&self.id, self.as_of.as_deref()),
            true,
            (&self.file, self.input.to_options()),
            async |client, job, file, deadline| {
                let job = self.approval.apply_to(job);
                let (values, summary, reader) = read_values(client, &job, file)?;
                let options = SubmitOptions {
                    is_replacement: self.replace,
                    needs_proof: proof_file.is_some(),
                    amendment_reader: Some(reader.clone()),
                    late_reader: self.carry_if_late.then_some(reader),
                };
                let (source, started_at) = (values.source.clone(), Instant::now());
                let receipt = client.submit_input(&job, values, options, deadline).await?;
                let content = match summary {
                    FileSummary::Exposures { row_count, .. } => format!("{row_count} rows"),
                    FileSummary::Arrays { element_count, .. } => {
                        format!("{element_count} elements")
                    }
                };
                let (mut job, saved_at) = (describe_job(&job), receipt.record.committed_at);
                // The submission may have corrected the client's wall time.
                let is_repeated = client.get_wall_time() - saved_at > started_at.elapsed();
                if receipt.record.missed_occurrence.is_some() {
                    let id = receipt.job.get_id();
                    // A proof also confirms a late input that a later one has replaced.
                    job += &match is_repeated && proof_file.is_some() {
                        true => format!(", as a late input to {id}"),
                        false => format!(", as a late input that counts from {id} on"),
                    };
                }
                print_progress(if is_repeated {
                    let saved_at = format_time(saved_at);
                    format!(
                        "These {content} were already saved at {saved_at} for {job}; nothing changed"
                    )
                } else {
                    format!("Saved {content} for {job}")
                });
                for (file, source) in [(receipt_file, None), (proof_file, source)] {
                    let Some(mut file) = file else { continue };
                    let document = client.build_receipt_document(&receipt, source)?;
                    (file.save_document(client, &document, deadline).await)
                        .map_err(UnsavedReceiptError)?;
                }
                Ok(())
            },
        )
    }
}

impl CheckCommand {
    pub fn run_command(self) -> anyhow::Result<()> {
        let summary = if let Some((id, config)) = self.id.zip(self.config) {
            let timeout = self.timeout;
            let connection = SubmissionOptions { config, timeout };
            run_with_input(
                &connection,
                (&id, self.as_of.as_deref()),
                false,
                (&self.file, self.input.to_options()),
                async |client, job, file, deadline| {
                    let job = self.approval.apply_to(job);
                    let (values, summary, _) = read_values(client, &job, file)?;
                    client.check_input(&job, values.values, deadline).await?;
                    print_progress(format_args!(
                        "The file and the policy fit {}",
                        describe_job(&job)
                    ));
                    Ok(summary)
                },
            )?
        } else {
            let exposures =
                InputFile::read_file(&self.file, self.input.to_options())?.into_exposures()?;
            match &self.counterparties {
                Some(path) => {
                    let list = CounterpartyList::read_file(path)?;
                    report_skipped_ids(&exposures.compute_listed_amounts(&list)?.1);
                }
                None => print_progress(
                    "The IDs are not compared with a list; name a job or pass --counterparties",
                ),
            }
            summarize_exposures(&exposures)
        };
        Ok(print_result(&format_record(&summary, self.json)?)?)
    }
}

impl ApprovalOption {
    fn apply_to(&self, job: Job) -> Job {
        let job = job.with_restatement_consent(self.restate);
        match self.approve {
            Some(digest) => job.with_approval(digest),
            None => job,
        }
    }
}

/// Runs `operation` with the job `id` and the file at `path`, which is parsed before any party is
/// contacted. The time between two messages would otherwise show the number of its rows.
fn run_with_input<T>(
    connection: &SubmissionOptions,
    (id, as_of): (&JobId, Option<&str>),
    is_submission: bool,
    (path, options): (&Path, InputOptions),
    operation: impl AsyncFnOnce(&NetworkClient, Job, InputFile, Timestamp) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    quorate_node::disable_huge_pages();
    let (file_name, path) = (path.display().to_string(), path.to_owned());
    let bytes = match connection.timeout {
        Some(mut timeout) => read_within_timeout(&mut timeout, move || Ok(read_file_bytes(&path)?)),
        None => read_with_progress_timeout(PROGRESS_TIMEOUT, move |on_progress| {
            Ok(read_file_with_progress(&path, on_progress)?)
        }),
    }?;
    let setup = ClientSetup::load_files(&connection.config)?;
    show_activity("waiting for the bank's other submissions");
    let turn = setup.wait_for_turn(connection.compute_remaining_time() / 2);
    show_activity("parsing the file");
    let parse_file = move |_: &dyn Fn()| {
        let _turn = ParsingTurn::wait_for_turn();
        Ok(InputFile::parse_bytes(&file_name, bytes, options)?)
    };
    // Parsing waits for nothing, so all of its time is progress.
    let file = read_with_progress_timeout(connection.compute_remaining_time(), parse_file)?;
    connection.run_with_client(setup, turn.get_spread_index(), async |client, deadline| {
        let job = client.get_job_as_of(id, as_of, deadline).await?;
        tokio::select! {
            biased;
            never = client.announce_input(&job), if is_submission => match never {},
            outcome = operation(client, job.clone(), file, deadline) => outcome,
        }
    })
}

/// Returns the values that `file` contributes to `job`, and their reader for a later occurrence.
fn read_values(
    client: &NetworkClient,
    job: &Job,
    file: InputFile,
) -> anyhow::Result<(InputValues, FileSummary, ValueReader)> {
    let client = client.clone();
    if job.get_custom_program().is_some() {
        let (values, layout) = client.read_program_values(job, &file)?;
        report_skipped_ids(&values.skipped_ids);
        let summary = FileSummary::Arrays {
            element_count: values.values.len(),
            layout,
        };
        let reported_ids = values.skipped_ids.clone();
        let reader = move |job: &Job| {
            let (values, _) = client.read_program_values(job, &file)?;
            if values.skipped_ids != reported_ids {
                report_skipped_ids(&values.skipped_ids);
            }
            Ok(values)
        };
        return Ok((values, summary, ValueReader::new(reader)));
    }
    let exposures = file.into_exposures()?;
    let (summary, reported_ids) = (summarize_exposures(&exposures), OnceLock::new());
    let reader = move |job: &Job| {
        let values = client.compute_report_values(job, &exposures)?;
        if reported_ids.get() != Some(&values.skipped_ids) {
            report_skipped_ids(&values.skipped_ids);
            reported_ids.get_or_init(|| values.skipped_ids.clone());
        }
        Ok(values)
    };
    Ok((reader(job)?, summary, ValueReader::new(reader)))
}

fn report_skipped_ids(ids: &[String]) {
    if !ids.is_empty() {
        print_progress(format_args!(
            "Skipped the IDs that are not in the list: {ids:?}"
        ));
    }
}

fn summarize_exposures(exposures: &Exposures) -> FileSummary {
    FileSummary::Exposures {
        row_count: exposures.get_row_count(),
        total: format_amount(exposures.get_total()),
        layout: exposures.get_layout().clone(),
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
