//! Submits input files to reports or programs: one, or all of a manifest over the client's connections.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use futures_util::stream::{self, FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use quorate_api::job_id::JobId;
use quorate_api::statement::InputReceipt;
use quorate_files::{Exposures, FileSource, InputFile, TableLayout, format_amount};
use quorate_types::time::Timestamp;
use serde::Serialize;
use utoipa::ToSchema;

use crate::error::ClientError;
use crate::host::local_steps::run_blocking;
use crate::input::late::{SubmitOptions, ValueReader};
use crate::input::manifest::InputSettings;
use crate::input::submission::InputValues;
use crate::input::submission_turn::{POLL_INTERVAL, SubmissionQueue, count_current_turns};
use crate::network::NetworkClient;
use crate::output::audit::AuditDocument;
use crate::state::job::Job;

/// The jobs of a manifest that are being read at a time.
const MAX_READ_COUNT: usize = 64;

/// A parsed file, and where it goes.
pub struct FileInput {
    /// The job or series.
    pub job: JobId,
    /// The amounts.
    pub file: InputFile,
    /// How they are saved.
    pub settings: InputSettings,
}

/// What an input file contains.
#[derive(Serialize)]
#[serde(untagged)]
pub enum FileSummary {
    /// The input to a report.
    Exposures {
        /// The number of data rows.
        row_count: usize,
        /// Their sum.
        total: String,
        /// Where the file has them.
        #[serde(flatten)]
        layout: TableLayout,
    },
    /// The input to a program.
    Arrays {
        /// The number of values.
        element_count: usize,
        /// Where the file has them.
        #[serde(flatten)]
        layout: TableLayout,
    },
}

impl From<&Exposures> for FileSummary {
    fn from(exposures: &Exposures) -> Self {
        Self::Exposures {
            row_count: exposures.get_row_count(),
            total: format_amount(exposures.get_total()),
            layout: exposures.get_layout().clone(),
        }
    }
}

/// A file that is saved and in its job's plan.
pub struct SavedFile {
    /// The job that the file is for. That of `receipt` is a later occurrence if the input is late.
    pub job: Job,
    /// The parties' signatures.
    pub receipt: InputReceipt,
    /// What a proof names.
    pub source: Option<FileSource>,
    /// What the file contains.
    pub summary: FileSummary,
    /// The IDs that the saved input omits.
    pub skipped_ids: Vec<String>,
    /// Whether an earlier submission had saved these amounts.
    pub is_repeated: bool,
}

/// A saved input of a manifest, as the command line, the server and Python report it.
#[derive(Serialize, ToSchema)]
pub struct SavedEntry {
    /// The job, with the occurrence. For a late input, that is the first one that uses it.
    pub job_id: String,
    /// Whether the input was saved for the following occurrences.
    pub is_late: bool,
    /// The IDs that `skip_unknown` skipped. No other member learns them.
    pub skipped_ids: Vec<String>,
    /// The signed receipt, which `quorate audit verify` checks offline.
    #[schema(value_type = Object)]
    pub receipt: AuditDocument,
}

impl SavedFile {
    /// Returns the outcome with the receipt, which is a proof if `has_proof`.
    pub fn build_entry(
        &self,
        client: &NetworkClient,
        has_proof: bool,
    ) -> Result<SavedEntry, ClientError> {
        let source = self.source.clone().filter(|_| has_proof);
        Ok(SavedEntry {
            job_id: self.receipt.job.get_id().to_string(),
            is_late: self.receipt.record.missed_occurrence.is_some(),
            skipped_ids: self.skipped_ids.clone(),
            receipt: client.build_receipt_document(&self.receipt, source)?,
        })
    }
}

impl NetworkClient {
    /// Returns the job `id` with the bank's consents in `settings`.
    pub async fn get_input_job(
        &self,
        id: &JobId,
        settings: &InputSettings,
        deadline: Timestamp,
    ) -> Result<Job, ClientError> {
        let job = (self.get_job_as_of(id, settings.as_of.as_deref(), deadline)).await?;
        Ok(Job {
            approved_program: settings.approve,
            ..job.with_restatement_consent(settings.restate)
        })
    }

    /// Returns the values that `file` contributes to `job`, and their reader for another occurrence. It blocks.
    pub fn read_file_values(
        &self,
        job: &Job,
        file: InputFile,
    ) -> Result<(InputValues, FileSummary, ValueReader), ClientError> {
        let client = self.clone();
        if job.get_custom_program().is_some() {
            let (values, layout) = client.read_program_values(job, &file)?;
            let summary = FileSummary::Arrays {
                element_count: values.values.len(),
                layout,
            };
            let reader = move |job: &Job| Ok(client.read_program_values(job, &file)?.0);
            return Ok((values, summary, ValueReader::new(reader)));
        }
        let exposures = file.into_exposures()?;
        let summary = FileSummary::from(&exposures);
        let reader = move |job: &Job| client.compute_report_values(job, &exposures);
        Ok((reader(job)?, summary, ValueReader::new(reader)))
    }

    /// Saves `input` for `job`, which [`Self::get_input_job`] has returned. Without a `queue`, the caller has a turn.
    pub async fn submit_file(
        &self,
        job: Job,
        input: FileInput,
        queue: Option<&SubmissionQueue>,
        deadline: Timestamp,
    ) -> Result<SavedFile, ClientError> {
        let (client, owned_job) = (self.clone(), job.clone());
        let read_values = run_blocking(move || client.read_file_values(&owned_job, input.file));
        let (values, summary, reader) =
            (self.run_computation("matching the IDs", deadline, read_values)).await??;
        // Another occurrence or an amendment may have a list that lacks other IDs.
        let skipped_ids = Arc::new(Mutex::new(values.skipped_ids.clone()));
        let last_skipped_ids = skipped_ids.clone();
        let reader = ValueReader::new(move |job| {
            let values = reader.read_values(job)?;
            last_skipped_ids.lock().clone_from(&values.skipped_ids);
            Ok(values)
        });
        let options = SubmitOptions {
            is_replacement: input.settings.replace,
            needs_proof: input.settings.with_proof,
            amendment_reader: Some(reader.clone()),
            late_reader: input.settings.carry_if_late.then_some(reader),
        };
        let (source, started_at) = (values.source.clone(), Instant::now());
        let receipt = match queue {
            Some(queue) => (queue.submit_input(self, &job, values, options, deadline)).await?,
            None => self.submit_input(&job, values, options, deadline).await?,
        };
        let skipped_ids = skipped_ids.lock().clone();
        Ok(SavedFile {
            // The submission may have corrected the client's wall time.
            is_repeated: self.get_wall_time() - receipt.record.committed_at > started_at.elapsed(),
            job,
            receipt,
            source,
            summary,
            skipped_ids,
        })
    }

    /// Saves all `inputs`, in the order of their jobs, and passes each one's index and outcome to
    /// `handle_outcome` as it ends. An input that fails or waits does not hold up the others.
    pub async fn submit_files(
        &self,
        mut inputs: Vec<(usize, FileInput)>,
        queue: &SubmissionQueue,
        deadline: Timestamp,
        mut handle_outcome: impl FnMut(usize, Result<SavedFile, ClientError>),
    ) {
        let read_job = |(index, input): (usize, FileInput)| async move {
            let job = (self.get_input_job(&input.job, &input.settings, deadline)).await;
            (index, job, input)
        };
        let submit_file = |order: (Timestamp, usize), job, input| async move {
            (
                order,
                self.submit_file(job, input, Some(queue), deadline).await,
            )
        };
        inputs.sort_by_cached_key(|(_, input)| input.job.compute_name_rank());
        let reads = Vec::from_iter(inputs.into_iter().map(read_job));
        let mut reads = stream::iter(reads).buffer_unordered(MAX_READ_COUNT);
        let (mut ready_inputs, mut submissions) = (BTreeMap::new(), FuturesUnordered::new());
        let mut running_orders = BTreeSet::new();
        loop {
            // The parties serve the inputs of later jobs after this one, so it must not wait for them.
            let can_start = ready_inputs.keys().next().is_some_and(|order| {
                let turn_count = count_current_turns(self.get_roster(), self.member);
                running_orders.range(..order).count() < turn_count
                    && running_orders.len() < 2 * turn_count
            });
            tokio::select! {
                biased;
                Some((index, job, input)) = reads.next() => match job {
                    Ok(job) => drop(ready_inputs.insert((job.instance.compute_rank_time(), index), (job, input))),
                    Err(error) => handle_outcome(index, Err(error)),
                },
                () = std::future::ready(()), if can_start => {
                    if let Some((order, (job, input))) = ready_inputs.pop_first() {
                        running_orders.insert(order);
                        submissions.push(submit_file(order, job, input));
                    }
                }
                Some((order, outcome)) = submissions.next() => {
                    running_orders.remove(&order);
                    handle_outcome(order.1, outcome);
                }
                // A gateway's report can add turns.
                () = tokio::time::sleep(POLL_INTERVAL), if !ready_inputs.is_empty() => {}
                else => return,
            }
        }
    }
}
