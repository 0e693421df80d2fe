//! `quorate input submit --manifest`.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use quorate_client::{
    ClientSetup, FileInput, Manifest, ManifestEntry, NetworkClient, SavedEntry, SavedFile,
    SubmissionQueue,
};
use quorate_types::time::Timestamp;
use serde::Serialize;

use super::connection::{PROGRESS_TIMEOUT, SubmissionOptions};
use super::exit_status::{ManifestError, get_exit_status};
use super::file_reading::read_within_timeout;
use super::input::{ReceiptFiles, SavingArguments, parse_input, read_input, report_saved_file};
use super::output::{print_progress, print_result};
use super::progress_line::{end_progress, show_activity, show_summary};

/// Bounds the memory of parsing, which can be several times that of a file.
const MAX_PARSING_THREAD_COUNT: usize = 8;

/// The outcome of one input.
#[derive(Serialize)]
struct InputOutcome {
    job: String,
    file: PathBuf,
    exit_status: u8,
    #[serde(flatten)]
    saved: Option<SavedEntry>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

/// The outcomes so far, in the order of the manifest.
#[derive(Serialize)]
struct Outcomes {
    inputs: Vec<InputOutcome>,
    #[serde(skip)]
    ended_count: usize,
}

impl Outcomes {
    fn record_failure(&mut self, index: usize, error: &anyhow::Error) {
        let outcome = &mut self.inputs[index];
        print_progress(format_args!("error: job {}: {error}", outcome.job));
        (outcome.exit_status, outcome.error) = (get_exit_status(error), Some(error.to_string()));
    }

    fn record_end(&mut self) {
        self.ended_count += 1;
        let (ended_count, total_count) = (self.ended_count, self.inputs.len());
        show_summary(format!("{ended_count} of {total_count} inputs done"));
    }
}

/// Saves all inputs of the manifest at `path`. `defaults` apply to each.
pub fn submit_manifest(
    path: &Path,
    defaults: &SavingArguments,
    connection: &SubmissionOptions,
    is_json: bool,
) -> anyhow::Result<()> {
    quorate_node::disable_huge_pages();
    let owned_path = path.to_owned();
    let timeout = connection.compute_remaining_time();
    let manifest = read_within_timeout(&mut timeout.min(PROGRESS_TIMEOUT), move || {
        Ok(Manifest::read_file(&owned_path)?)
    })?;
    let setup = ClientSetup::load_files(&connection.config)?;
    let mut outcomes = Outcomes {
        inputs: Vec::from_iter(manifest.entries.iter().map(|entry| InputOutcome {
            job: entry.job.to_string(),
            file: entry.file.clone(),
            exit_status: 0,
            saved: None,
            error: None,
        })),
        ended_count: 0,
    };
    let (mut inputs, mut receipt_files) = (Vec::new(), BTreeMap::new());
    // The time between two messages would show the number of a file's rows, so all are parsed first.
    show_activity("parsing the files");
    for (index, outcome) in load_entries(manifest.entries, defaults, connection) {
        match outcome {
            Ok((input, files)) => {
                receipt_files.insert(index, (files, input.settings.with_proof));
                inputs.push((index, input));
            }
            Err(error) => {
                outcomes.record_failure(index, &error);
                outcomes.record_end();
            }
        }
    }
    if !inputs.is_empty() {
        let spread_index = (inputs.len() > 1).then_some(0);
        connection.run_with_client(setup, spread_index, async |client, deadline| {
            save_inputs(client, inputs, receipt_files, &mut outcomes, deadline).await;
            Ok(())
        })?;
    }
    end_progress();
    if is_json {
        print_result(&serde_json::to_string_pretty(&outcomes)?)?;
    }
    let failures = (outcomes.inputs.iter()).filter(|outcome| outcome.exit_status > 0);
    match failures.clone().map(|outcome| outcome.exit_status).max() {
        None => Ok(()),
        Some(exit_status) => Err(ManifestError {
            failed_count: failures.count(),
            input_count: outcomes.inputs.len(),
            exit_status,
        })?,
    }
}

/// Reads and parses the files of `entries` on several threads, and returns the outcomes by index.
fn load_entries(
    entries: Vec<ManifestEntry>,
    defaults: &SavingArguments,
    connection: &SubmissionOptions,
) -> BTreeMap<usize, anyhow::Result<(FileInput, ReceiptFiles)>> {
    let load_entry = |entry: ManifestEntry| {
        // One file cannot hold several receipts.
        let to_directory = |path: &Option<PathBuf>| path.as_ref().map(|path| path.join(""));
        let receipt = entry.receipt.or(to_directory(&defaults.receipt));
        let proof = entry.proof.or(to_directory(&defaults.proof));
        let files = ReceiptFiles::create_files(receipt.as_deref(), proof.as_deref())?;
        let mut settings = defaults.extend_settings(entry.settings);
        settings.with_proof |= proof.is_some();
        let bytes = read_input(connection, &entry.file)?;
        let file = parse_input(connection, &entry.file, bytes, entry.options)?;
        let job = entry.job;
        anyhow::Ok((
            FileInput {
                job,
                file,
                settings,
            },
            files,
        ))
    };
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let thread_count = entries.len().min(core_count).min(MAX_PARSING_THREAD_COUNT);
    let (entries, outcomes) = (
        Mutex::new(entries.into_iter().enumerate()),
        Mutex::default(),
    );
    let take_entry = || entries.lock().next();
    let load_remaining_entries = || {
        while let Some((index, entry)) = take_entry() {
            let outcome = load_entry(entry);
            BTreeMap::insert(&mut outcomes.lock(), index, outcome);
        }
    };
    std::thread::scope(|scope| {
        for _ in 1..thread_count {
            // The other threads do the work of one that cannot start.
            drop(std::thread::Builder::new().spawn_scoped(scope, load_remaining_entries));
        }
        load_remaining_entries();
    });
    outcomes.into_inner()
}

/// Writes the receipts while the later inputs are still being saved.
async fn save_inputs(
    client: &NetworkClient,
    inputs: Vec<(usize, FileInput)>,
    mut receipt_files: BTreeMap<usize, (ReceiptFiles, bool)>,
    outcomes: &mut Outcomes,
    deadline: Timestamp,
) {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let queue = SubmissionQueue::default();
    let submissions = client.submit_files(inputs, &queue, deadline, move |index, outcome| {
        drop(sender.send((index, outcome)));
    });
    let handle_outcomes = async {
        while let Some((index, outcome)) = receiver.recv().await {
            let (files, has_proof) = receipt_files.remove(&index).unwrap_or_default();
            let handle_outcome = async {
                let saved: SavedFile = outcome?;
                report_saved_file(&saved, has_proof);
                outcomes.inputs[index].saved = Some(saved.build_entry(client, has_proof)?);
                files.save_receipts(client, &saved, deadline).await
            };
            if let Err(error) = handle_outcome.await {
                outcomes.record_failure(index, &error);
            }
            outcomes.record_end();
        }
    };
    tokio::join!(submissions, handle_outcomes);
}
