//! `quorate input`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_client::{
    ClientSetup, FileInput, FileSummary, InputSettings, Job, NetworkClient, ParsingTurn, SavedFile,
    SubmissionTurn, format_time,
};
use quorate_files::{CounterpartyList, InputFile, InputOptions, read_file_with_progress};
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;
use zeroize::Zeroizing;

use super::audit_file::AuditFile;
use super::connection::{PROGRESS_TIMEOUT, SubmissionOptions};
use super::exit_status::{UnsavedReceiptError, UsageError};
use super::file_options::InputArguments;
use super::file_reading::{read_with_progress_timeout, read_within_timeout};
use super::input_manifest::submit_manifest;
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
    #[arg(required_unless_present = "manifest")]
    id: Option<JobId>,
    /// The columns are counterparty_id and exposure for a report. A program has counterparty_id and its inputs by ID, or else input and value
    #[arg(required_unless_present = "manifest")]
    file: Option<PathBuf>,
    /// Save all inputs that this TOML file lists, each as an [[input]] table with job, file and any options
    #[arg(long, value_name = "FILE", conflicts_with_all = ["id", "file", "InputArguments"])]
    manifest: Option<PathBuf>,
    /// Print the outcome and the receipt of each input of the manifest as a JSON object
    #[arg(long, conflicts_with_all = ["id", "file"])]
    json: bool,
    #[command(flatten)]
    saving: SavingArguments,
    #[command(flatten)]
    connection: SubmissionOptions,
    #[command(flatten)]
    input: InputArguments,
}

/// How an input is saved, or each input of a manifest.
#[derive(clap::Args)]
pub struct SavingArguments {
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
    pub receipt: Option<PathBuf>,
    /// Save a receipt that also shows FILE to be the input; its reader can test guesses of FILE
    #[arg(long, value_name = "PATH")]
    pub proof: Option<PathBuf>,
    #[command(flatten)]
    approval: ApprovalOption,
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

/// Where the receipt and the proof of an input are written.
#[derive(Default)]
pub struct ReceiptFiles {
    receipt: Option<AuditFile>,
    proof: Option<AuditFile>,
}

impl ReceiptFiles {
    /// Checks that the paths accept files. Call it before the input is submitted.
    pub fn create_files(receipt: Option<&Path>, proof: Option<&Path>) -> anyhow::Result<Self> {
        Ok(Self {
            receipt: receipt.map(AuditFile::create_file).transpose()?,
            proof: proof.map(AuditFile::create_file).transpose()?,
        })
    }

    /// Writes the documents of `saved`.
    pub async fn save_receipts(
        self,
        client: &NetworkClient,
        saved: &SavedFile,
        deadline: Timestamp,
    ) -> anyhow::Result<()> {
        for (file, source) in [(self.receipt, None), (self.proof, saved.source.clone())] {
            let Some(mut file) = file else { continue };
            let document = client.build_receipt_document(&saved.receipt, source)?;
            (file.save_document(client, &document, deadline).await).map_err(UnsavedReceiptError)?;
        }
        Ok(())
    }
}

impl SavingArguments {
    /// Adds the arguments to `settings`, whose own values take precedence.
    pub fn extend_settings(&self, settings: InputSettings) -> InputSettings {
        InputSettings {
            as_of: settings.as_of.or(self.as_of.clone()),
            replace: settings.replace || self.replace,
            carry_if_late: settings.carry_if_late || self.carry_if_late,
            restate: settings.restate || self.approval.restate,
            with_proof: settings.with_proof || self.proof.is_some(),
            approve: settings.approve.or(self.approval.approve),
        }
    }
}

impl SubmitCommand {
    pub fn run_command(self) -> anyhow::Result<()> {
        if let Some(path) = &self.manifest {
            return submit_manifest(path, &self.saving, &self.connection, self.json);
        }
        let (id, path) = (self.id.zip(self.file))
            .ok_or_else(|| UsageError::new("expected ID and FILE, or --manifest"))?;
        let (receipt, proof) = (self.saving.receipt.as_deref(), self.saving.proof.as_deref());
        let files = ReceiptFiles::create_files(receipt, proof)?;
        let settings = self.saving.extend_settings(InputSettings::default());
        run_with_input(
            &self.connection,
            (id, settings),
            (&path, self.input.to_options()),
            async |client, job, input, turn, deadline| {
                let saved = client.submit_file(job, input, None, deadline).await?;
                drop(turn);
                report_saved_file(&saved, proof.is_some());
                files.save_receipts(client, &saved, deadline).await
            },
        )
    }
}

impl CheckCommand {
    pub fn run_command(self) -> anyhow::Result<()> {
        let summary = if let Some((id, config)) = self.id.zip(self.config) {
            let timeout = self.timeout;
            let settings = InputSettings {
                as_of: self.as_of,
                restate: self.approval.restate,
                approve: self.approval.approve,
                ..InputSettings::default()
            };
            run_with_input(
                &SubmissionOptions { config, timeout },
                (id, settings),
                (&self.file, self.input.to_options()),
                async |client, job, input, _turn, deadline| {
                    let (values, summary, _) = client.read_file_values(&job, input.file)?;
                    report_skipped_ids(&values.skipped_ids);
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
            FileSummary::from(&exposures)
        };
        Ok(print_result(&format_record(&summary, self.json)?)?)
    }
}

/// Runs `operation` with the job `id` and the file at `path`, which is parsed before any party is
/// contacted. The time between two messages would otherwise show the number of its rows.
fn run_with_input<T>(
    connection: &SubmissionOptions,
    (id, settings): (JobId, InputSettings),
    (path, options): (&Path, InputOptions),
    operation: impl AsyncFnOnce(
        &NetworkClient,
        Job,
        FileInput,
        SubmissionTurn,
        Timestamp,
    ) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    quorate_node::disable_huge_pages();
    let bytes = read_input(connection, path)?;
    show_activity("waiting for the bank's other submissions");
    let max_wait = connection.compute_remaining_time() / 2;
    let turn = SubmissionTurn::wait_for_turn(&connection.config, &id, max_wait);
    let setup = ClientSetup::load_files(&connection.config)?;
    setup.publish_turn_count(&connection.config);
    show_activity("parsing the file");
    let parsing_turn = ParsingTurn::wait_for_turn(&id, connection.compute_remaining_time() / 2);
    let file = parse_input(connection, path, bytes, options)?;
    drop(parsing_turn);
    connection.run_with_client(setup, turn.get_spread_index(), async |client, deadline| {
        let job = client.get_input_job(&id, &settings, deadline).await?;
        let input = FileInput {
            job: id,
            file,
            settings,
        };
        operation(client, job, input, turn, deadline).await
    })
}

/// Reads the file at `path` within the timeout of `connection`.
pub fn read_input(
    connection: &SubmissionOptions,
    path: &Path,
) -> anyhow::Result<Zeroizing<Vec<u8>>> {
    let path = path.to_owned();
    let read_file = move |on_progress: &dyn Fn()| Ok(read_file_with_progress(&path, on_progress)?);
    match connection.timeout {
        Some(_) => read_within_timeout(&mut connection.compute_remaining_time(), move || {
            read_file(&|| ())
        }),
        None => read_with_progress_timeout(PROGRESS_TIMEOUT, read_file),
    }
}

/// Parses the `bytes` of the file at `path`. That waits for nothing, so only `--timeout` ends it.
pub fn parse_input(
    connection: &SubmissionOptions,
    path: &Path,
    bytes: Zeroizing<Vec<u8>>,
    options: InputOptions,
) -> anyhow::Result<InputFile> {
    let file_name = path.display().to_string();
    read_within_timeout(&mut connection.compute_remaining_time(), move || {
        Ok(InputFile::parse_bytes(&file_name, bytes, options)?)
    })
}

/// Tells the user what was saved. `has_proof` says whether a proof was requested.
pub fn report_saved_file(saved: &SavedFile, has_proof: bool) {
    report_skipped_ids(&saved.skipped_ids);
    let content = match saved.summary {
        FileSummary::Exposures { row_count, .. } => format!("{row_count} rows"),
        FileSummary::Arrays { element_count, .. } => format!("{element_count} elements"),
    };
    let (mut job, record) = (describe_job(&saved.job), &saved.receipt.record);
    if record.missed_occurrence.is_some() {
        let id = saved.receipt.job.get_id();
        // A proof also confirms a late input that a later one has replaced.
        job += &match saved.is_repeated && has_proof {
            true => format!(", as a late input to {id}"),
            false => format!(", as a late input that counts from {id} on"),
        };
    }
    print_progress(if saved.is_repeated {
        let saved_at = format_time(record.committed_at);
        format!("These {content} were already saved at {saved_at} for {job}; nothing changed")
    } else {
        format!("Saved {content} for {job}")
    });
}

fn report_skipped_ids(ids: &[String]) {
    if !ids.is_empty() {
        print_progress(format_args!(
            "Skipped the IDs that are not in the list: {ids:?}"
        ));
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
