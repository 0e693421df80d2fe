//! Saves an input that has missed its occurrence in the slot of the first later one that takes inputs.
//!
//! That is an ordinary submission, whose record names the missed occurrence.

use std::sync::Arc;

use quorate_api::refusal::Refusal;
use quorate_api::request::SlotStatus;
use quorate_api::specification::JobInstance;
use quorate_api::statement::InputReceipt;
use quorate_types::identity::Identity;
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::input::submission::{InputValues, commit_input, read_slot, upload_input};
use crate::input::upload::UploadGoal;
use crate::state::job::{Job, ReadPurpose, download_job, read_amendments, read_latest_definition};

/// Computes a bank's values for a job. A later occurrence can have another list or program.
#[derive(Clone)]
pub struct ValueReader(Arc<ReadFunction>);

type ReadFunction = dyn Fn(&Job) -> Result<InputValues, ClientError> + Send + Sync;

impl ValueReader {
    /// Returns the reader that calls `read_values`, which may block.
    pub fn new(
        read_values: impl Fn(&Job) -> Result<InputValues, ClientError> + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(read_values))
    }

    /// Returns the values for `job`.
    pub fn read_values(&self, job: &Job) -> Result<InputValues, ClientError> {
        self.0(job)
    }
}

/// How an input is submitted. A `bool` converts to `is_replacement`.
#[derive(Clone, Default)]
pub struct SubmitOptions {
    /// Whether the input may replace other amounts for the same occurrence.
    pub is_replacement: bool,
    /// Whether the caller needs a proof of the file. A replacement then also replaces equal amounts from another file.
    pub needs_proof: bool,
    /// If present and the occurrence has closed, the input is saved for the following occurrences.
    pub late_reader: Option<ValueReader>,
}

impl From<bool> for SubmitOptions {
    fn from(is_replacement: bool) -> Self {
        Self {
            is_replacement,
            ..Self::default()
        }
    }
}

/// Saves `values` for `job`, or if `options` allow it, as a late input. `tag_identity` has the key of the amounts tag.
pub(crate) async fn submit_with_options<E: Environment>(
    client: &Client<E>,
    tag_identity: &Arc<Identity>,
    job: &Job,
    values: InputValues,
    options: &SubmitOptions,
    deadline: Timestamp,
) -> Result<InputReceipt, ClientError> {
    let is_replacement = options.is_replacement;
    let submit_values = |job: Job, values| async move {
        let (input, goal) = ((values, options), UploadGoal::Proposal);
        let (input, upload) =
            upload_input(client, tag_identity.clone(), &job, input, goal, deadline).await?;
        commit_input(client, input, upload, deadline).await
    };
    let reader = options.late_reader.as_ref();
    let Some(reader) = reader.filter(|_| job.instance.occurrence.is_some()) else {
        return submit_values(job.clone(), values).await;
    };
    let (mut job, mut values, source) = (job.clone(), Some(values), job.instance.occurrence);
    // The receipt of equal amounts in a closed slot, which a later slot may have replaced.
    let mut closed_receipt = None;
    loop {
        let id = job.get_id();
        let read_status = || {
            read_slot(
                client,
                (&id, job.missed_occurrence.is_some()),
                false,
                deadline,
            )
        };
        let status = read_status().await?;
        let has_source = |status: SlotStatus| status.kept_occurrence >= source;
        let outcome = if status.kept_occurrence > source {
            Err(Refusal::NewerInput(id.with_occurrence(status.kept_occurrence)).into())
        } else if status.is_discarded() || (status.is_closed && !has_source(status)) {
            Err(Refusal::JobClosed(id.clone()).into())
        } else {
            let (reader, owned) = (reader.clone(), job.clone());
            let values = match values.take() {
                Some(values) => values,
                None => {
                    client
                        .environment
                        .run_blocking(move || reader.read_values(&owned))
                        .await?
                }
            };
            submit_values(job.clone(), values).await
        };
        values = None;
        let next_job = match outcome {
            Ok(receipt) if is_replacement && status.is_closed => {
                closed_receipt = Some(receipt);
                open_successor(client, &job, deadline).await
            }
            Err(ClientError::Refused(Refusal::JobClosed(_))) => {
                if !is_replacement && has_source(read_status().await?) {
                    return Err(Refusal::AlreadySubmitted(id).into());
                }
                closed_receipt.take_if(|_| has_source(status));
                open_successor(client, &job, deadline).await
            }
            Err(error) => Err(error),
            Ok(receipt) => return Ok(receipt),
        };
        job = match (next_job, closed_receipt.clone()) {
            (
                Err(ClientError::Refused(
                    Refusal::NewerInput(_) | Refusal::ExpiredInput(_) | Refusal::SeriesEnded(_),
                )),
                Some(receipt),
            ) => return Ok(receipt),
            (next_job, _) => next_job?,
        };
    }
}

/// Returns the successor of the closed `job` with its final definition, for the same amounts.
async fn open_successor<E: Environment>(
    client: &Client<E>,
    job: &Job,
    deadline: Timestamp,
) -> Result<Job, ClientError> {
    let (id, source) = (job.get_id(), job.get_source_occurrence());
    let next_id = id
        .get_successor()
        .ok_or_else(|| Refusal::JobClosed(id.clone()))?;
    let check_age = |instance: &JobInstance| {
        (instance.can_carry_from(source).then_some(()))
            .ok_or_else(|| Refusal::ExpiredInput(id.with_occurrence(source)))
    };
    let read_job = async {
        let instance = JobInstance {
            occurrence: next_id.get_occurrence(),
            ..JobInstance::clone(&job.instance)
        };
        // Reading the slot ends the occurrence's amendments, which a useless input must not cause.
        let latest = read_latest_definition(client, &instance, deadline).await?;
        check_age(&latest.1)?;
        read_slot(client, (&next_id, true), false, deadline).await?;
        let (party, instance) =
            read_amendments(client, latest, ReadPurpose::AwaitedResult, deadline).await?;
        check_age(&instance)?;
        download_job(client, party, instance, deadline).await
    };
    match read_job.await {
        Err(ClientError::Refused(Refusal::UnknownJob(_))) => {
            Err(Refusal::SeriesEnded(id.with_occurrence(None)).into())
        }
        next_job => Ok(Job {
            approved_program: job.approved_program,
            missed_occurrence: source,
            ..next_job?
        }),
    }
}
