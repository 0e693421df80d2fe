//! Saves an input that has missed its occurrence in the slot of the first later one that takes inputs.
//!
//! That is an ordinary submission, whose record names the missed occurrence.

use std::sync::Arc;

use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, SlotStatus};
use quorate_api::specification::JobInstance;
use quorate_api::statement::InputReceipt;
use quorate_types::identity::Identity;
use quorate_types::ids::PartyId;
use quorate_types::time::Timestamp;
use zeroize::Zeroizing;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::input::amounts_tag::AmountsFingerprint;
use crate::input::bounds::check_bounds;
use crate::input::submission::{InputValues, commit_input, read_slot, request_slot, upload_input};
use crate::input::terms::{build_late_terms, check_approvals};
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
    /// If present and an amendment has changed the occurrence since it was read, the input is saved for the new definition.
    pub amendment_reader: Option<ValueReader>,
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
///
/// An amendment can change the occurrence after the caller has read it. `amendment_reader` then supplies the values again.
pub(crate) async fn submit_with_options<E: Environment>(
    client: &Client<E>,
    tag_identity: &Arc<Identity>,
    job: &Job,
    mut values: InputValues,
    options: &SubmitOptions,
    deadline: Timestamp,
) -> Result<InputReceipt, ClientError> {
    let mut job = job.clone();
    loop {
        let outcome =
            submit_for_definition(client, tag_identity, &job, values, options, deadline).await;
        let (Err(ClientError::Refused(_)), Some(reader), Some(_)) = (
            &outcome,
            options.amendment_reader.clone(),
            job.instance.get_amendment_deadline(),
        ) else {
            return outcome;
        };
        let get_number =
            |instance: &JobInstance| instance.get_specification().get_amendment_number();
        let (party, instance) = match read_latest_definition(client, &job.instance, deadline).await
        {
            Ok(latest) if get_number(&latest.1) > get_number(&job.instance) => latest,
            _ => return outcome,
        };
        job = Job {
            approved_program: job.approved_program,
            ..download_job(client, party, instance, deadline).await?
        };
        let owned = job.clone();
        values = (client
            .environment
            .run_blocking(move || reader.read_values(&owned)))
        .await?;
    }
}

/// Like [`submit_with_options`], with the definition that `job` has.
async fn submit_for_definition<E: Environment>(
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
    let (missed, source) = (job, job.instance.occurrence);
    let has_unlisted_ids = !values.skipped_ids.is_empty();
    let (mut job, mut values) = (job.clone(), Some(values));
    // The receipt of equal amounts in a closed slot, which a later slot may have replaced.
    let mut closed_receipt = None;
    // The refusal by other amounts in a closed slot. It is void if a later slot has replaced them by these.
    let mut closed_refusal = None;
    loop {
        let id = job.get_id();
        let request = match job.missed_occurrence {
            Some(_) => RequestBody::InspectLateSlot(id.clone()),
            None => RequestBody::GetSlot(id.clone()),
        };
        let read_status = || request_slot(client, request.clone(), false, deadline);
        let status = read_status().await?;
        let has_source = |status: &SlotStatus| status.kept_occurrence >= source;
        let is_job_closed = has_job_closed(&status);
        let is_empty = !status.is_closed && status.position == 0 && !status.has_undecided_input;
        let outcome = if status.kept_occurrence > source {
            Err(Refusal::NewerInput(id.with_occurrence(status.kept_occurrence)).into())
        } else if status.is_discarded() || (is_job_closed && !has_source(&status)) {
            Err(Refusal::JobClosed(id.clone()).into())
        } else if let Some(receipt) = closed_receipt.take_if(|_| is_empty) {
            return Ok(receipt);
        } else if let Some(refusal) = closed_refusal.take_if(|_| !has_source(&status)) {
            return Err(refusal);
        } else {
            let input = match values.take() {
                Some(values) => Ok((job.clone(), values)),
                None => {
                    let file = (reader, has_unlisted_ids);
                    read_late_input(client, [missed, &job], file, &status, deadline).await
                }
            };
            match input {
                Ok((job, values)) => submit_values(job, values).await,
                Err(error @ ClientError::Timeout { .. }) => Err(error),
                // A file that does not fit the closed occurrence differs from its input.
                Err(_) if is_replacement && is_job_closed => {
                    Err(Refusal::JobClosed(id.clone()).into())
                }
                Err(error) => Err(error),
            }
        };
        values = None;
        match outcome {
            // The receipt of a late input says that it is carried, unless a later slot has replaced it.
            // A proof is about the occurrence that has used the file.
            Ok(receipt)
                if is_job_closed
                    && (is_replacement
                        || job.missed_occurrence.is_some() && !options.needs_proof) =>
            {
                (closed_receipt, closed_refusal) = (Some(receipt), None)
            }
            Ok(receipt) => return Ok(receipt),
            Err(ClientError::Refused(Refusal::EarlierPolicy(_))) => {
                (closed_receipt, closed_refusal) = (None, None)
            }
            // A replacement of a closed input continues, whatever amounts that has.
            Err(ClientError::UnknownAmounts(_)) if is_replacement => closed_receipt = None,
            Err(error @ ClientError::UnknownAmounts(_)) if is_job_closed => {
                (closed_receipt, closed_refusal) = (None, Some(error))
            }
            Err(ClientError::Refused(Refusal::JobClosed(_) | Refusal::DiscardedInput(_))) => {
                if !is_replacement
                    && let latest = read_status().await?
                    && has_source(&latest)
                {
                    let refusal = Refusal::AlreadySubmitted(id.clone()).into();
                    if !has_job_closed(&latest) {
                        return Err(refusal);
                    }
                    let is_restored =
                        is_restored_file(client, tag_identity, &job, reader, &latest).await;
                    closed_refusal = (!is_restored).then_some(refusal);
                }
                closed_receipt.take_if(|_| has_source(&status));
            }
            Err(error) => return recover_outcome(error, closed_receipt, closed_refusal),
        }
        let successor = (id.get_successor()).ok_or_else(|| Refusal::JobClosed(id.clone()))?;
        let instance = JobInstance {
            occurrence: successor.get_occurrence().max(status.next_occurrence),
            ..JobInstance::clone(&job.instance)
        };
        let read_job = async {
            let latest = read_latest_definition(client, &instance, deadline).await?;
            download_late_job(client, missed, latest, deadline).await
        };
        job = match read_job.await {
            Ok(job) => job,
            Err(ClientError::Refused(Refusal::UnknownJob(_))) => {
                let refusal = Refusal::SeriesEnded(id.with_occurrence(None));
                if let Some(receipt) = &closed_receipt
                    && receipt.record.missed_occurrence.is_some()
                    && is_cancelled_until_end(client, receipt.job.get_id(), deadline).await?
                {
                    closed_receipt = None;
                }
                return recover_outcome(refusal.into(), closed_receipt, closed_refusal);
            }
            Err(error) => return recover_outcome(error, closed_receipt, closed_refusal),
        };
    }
}

/// Returns whether the occurrence `id` and all later ones of its ended series are cancelled, so that none uses a late input.
async fn is_cancelled_until_end<E: Environment>(
    client: &Client<E>,
    mut id: JobId,
    deadline: Timestamp,
) -> Result<bool, ClientError> {
    loop {
        let status = client.get_status(&id, deadline).await?;
        match id.get_successor() {
            Some(successor) if status.is_cancelled && !status.is_end_of_series => id = successor,
            _ => return Ok(status.is_cancelled),
        }
    }
}

/// Returns whether the job of the slot has closed. A limit can also end the slot of an open job.
fn has_job_closed(status: &SlotStatus) -> bool {
    status.is_closed && (status.next_occurrence.is_some() || !status.is_at_limit())
}

/// Returns whether the cancellation of `job` has restored a late input with the amounts of `reader`. A slot
/// confirms only its last input, so the repetition saves them again.
async fn is_restored_file<E: Environment>(
    client: &Client<E>,
    tag_identity: &Arc<Identity>,
    job: &Job,
    reader: &ValueReader,
    status: &SlotStatus,
) -> bool {
    let Some(tag) = status.kept_tag.filter(|_| status.is_discarded()) else {
        return false;
    };
    let (identity, job, reader) = (tag_identity.clone(), job.clone(), reader.clone());
    let matches_tag = move || {
        reader.read_values(&job).is_ok_and(|input| {
            let (digest, values) = (job.instance.compute_digest(), Zeroizing::new(input.values));
            AmountsFingerprint::new(&identity, digest, &values).matches_tag(tag)
        })
    };
    client.environment.run_blocking(matches_tag).await
}

/// Returns the outcome of the last closed slot if `error` says that no further occurrence can use these amounts.
fn recover_outcome(
    error: ClientError,
    closed_receipt: Option<InputReceipt>,
    closed_refusal: Option<ClientError>,
) -> Result<InputReceipt, ClientError> {
    let is_last_use = matches!(
        error,
        ClientError::Refused(
            Refusal::NewerInput(_) | Refusal::ExpiredInput(_) | Refusal::SeriesEnded(_)
        )
    );
    match closed_refusal.map(Err).or(closed_receipt.map(Ok)) {
        Some(outcome) if is_last_use => outcome,
        _ => Err(error),
    }
}

/// Returns `job` with its final definition, and the values for it. Making the definition final delays the next
/// amendment, so the file and the bank's policy are checked first. `status` is that of the bank's slot.
async fn read_late_input<E: Environment>(
    client: &Client<E>,
    [missed, job]: [&Job; 2],
    (reader, has_unlisted_ids): (&ValueReader, bool),
    status: &SlotStatus,
    deadline: Timestamp,
) -> Result<(Job, InputValues), ClientError> {
    let mut job = job.clone();
    loop {
        client.check_policy(&job)?;
        check_approvals(client, &job, status.approved_version)?;
        let (reader, owned) = (reader.clone(), job.clone());
        let read_values = move || reader.read_values(&owned);
        let values = client.environment.run_blocking(read_values).await?;
        let amounts = Arc::new(Zeroizing::new(values.values.clone()));
        check_bounds(client, &job, amounts, status.slot_count, deadline).await?;
        job.late_terms = Some(
            build_late_terms(client, [missed, &job], deadline)
                .await?
                .into(),
        );
        job.exceeds_missed_list = has_unlisted_ids;
        read_slot(client, (&job.get_id(), true), false, deadline).await?;
        let latest = (PartyId(0), JobInstance::clone(&job.instance));
        let decided = read_amendments(client, latest, ReadPurpose::AwaitedResult, deadline).await?;
        if decided.1 == *job.instance {
            return Ok((job, values));
        }
        job = download_late_job(client, missed, decided, deadline).await?;
    }
}

/// Downloads `instance` from `party`, as the job of a late input for `missed`.
async fn download_late_job<E: Environment>(
    client: &Client<E>,
    missed: &Job,
    (party, instance): (PartyId, JobInstance),
    deadline: Timestamp,
) -> Result<Job, ClientError> {
    if !instance.can_carry_from(missed.instance.occurrence) {
        return Err(Refusal::ExpiredInput(missed.get_id()).into());
    }
    Ok(Job {
        approved_program: missed.approved_program,
        missed_occurrence: missed.instance.occurrence,
        ..download_job(client, party, instance, deadline).await?
    })
}
