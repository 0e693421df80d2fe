//! Submits all inputs of a manifest.

use std::path::PathBuf;

use futures_util::stream::{self, StreamExt};
use pyo3::exceptions::PyBaseException;
use pyo3::prelude::*;
use quorate_client::{
    ClientError, FileInput, Manifest, ManifestEntry, NetworkClient, SavedEntry, SubmissionQueue,
};
use quorate_files::{InputFile, read_file_bytes};
use quorate_types::time::Timestamp;

use crate::error::{convert_client_error, encode_json};
use crate::runtime::run_blocking;

/// Bounds the memory of parsing, which can be several times that of a file.
const MAX_PARSING_COUNT: usize = 8;

/// The job, the file, and either the JSON of the saved input or the exception.
pub(crate) type EncodedOutcome = (String, PathBuf, Option<String>, Option<Py<PyBaseException>>);

/// The outcome of one input.
pub(crate) struct InputOutcome {
    job: String,
    file: PathBuf,
    has_proof: bool,
    outcome: Option<Result<SavedEntry, ClientError>>,
}

impl InputOutcome {
    pub(crate) fn encode_outcome(self, python: Python<'_>) -> PyResult<EncodedOutcome> {
        let (saved, error) = match self.outcome.transpose() {
            Ok(saved) => (saved.as_ref().map(encode_json).transpose()?, None),
            Err(error) => (None, Some(convert_client_error(error).into_value(python))),
        };
        Ok((self.job, self.file, saved, error))
    }
}

/// Returns the outcomes in the order of the manifest at `path`.
pub(crate) async fn submit_manifest(
    client: NetworkClient,
    queue: SubmissionQueue,
    path: PathBuf,
    deadline: Timestamp,
) -> Result<Vec<InputOutcome>, ClientError> {
    let read_manifest = run_blocking(move || {
        let manifest = Manifest::read_file(&path)?;
        manifest.refuse_receipt_paths(&path).map(|()| manifest)
    });
    let manifest = (client.run_local_step("reading a file", deadline, read_manifest)).await??;
    let mut outcomes = Vec::from_iter(manifest.entries.iter().map(|entry| InputOutcome {
        job: entry.job.to_string(),
        file: entry.file.clone(),
        has_proof: entry.settings.with_proof,
        outcome: None,
    }));
    // The time between two requests would show the number of a file's rows, so all are parsed first.
    let loads = Vec::from_iter(
        manifest
            .entries
            .into_iter()
            .map(|entry| load_entry(&client, entry, deadline)),
    );
    let loaded: Vec<_> = stream::iter(loads)
        .buffered(MAX_PARSING_COUNT)
        .collect()
        .await;
    let mut inputs = Vec::new();
    for (index, input) in loaded.into_iter().enumerate() {
        match input {
            Ok(input) => inputs.push((index, input)),
            Err(error) => outcomes[index].outcome = Some(Err(error)),
        }
    }
    let submissions = client.submit_files(inputs, &queue, deadline, |index, saved| {
        let entry = saved.and_then(|saved| saved.build_entry(&client, outcomes[index].has_proof));
        outcomes[index].outcome = Some(entry);
    });
    submissions.await;
    Ok(outcomes)
}

async fn load_entry(
    client: &NetworkClient,
    entry: ManifestEntry,
    deadline: Timestamp,
) -> Result<FileInput, ClientError> {
    let name = entry.file.display().to_string();
    let read_file = run_blocking(move || read_file_bytes(&entry.file));
    let bytes = (client.run_local_step("reading a file", deadline, read_file)).await??;
    let parse_file = run_blocking(move || InputFile::parse_bytes(&name, bytes, entry.options));
    Ok(FileInput {
        file: (client.run_computation("parsing a file", deadline, parse_file)).await??,
        job: entry.job,
        settings: entry.settings,
    })
}
