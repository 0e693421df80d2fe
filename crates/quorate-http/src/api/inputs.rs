//! A bank's inputs.

use std::time::Duration;

use axum::Json;
use axum::extract::{Request, State};
use quorate_client::{
    AuditDocument, ClientError, InputValues, Job, JobId, SubmitOptions, ValueReader,
};
use quorate_files::{Exposures, FileSource, InputOptions, TableLayout, format_amount};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, watch};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiState, ErrorResponses};
use crate::error::ApiError;
use crate::extract::{InputParameters, JobPath, Parameters, TimeoutQuery};
use crate::upload::{ExposureRow, TableFile};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SubmitQuery {
    /// Replaces an earlier input with other amounts, if the job has not closed.
    #[serde(default)]
    replace: bool,
    /// If the occurrence has closed, saves the input for the following ones, which report the bank as stale.
    #[serde(default)]
    carry_if_late: bool,
    /// Makes the receipt an input proof, which shows the body to be the input. Its reader can test guesses of the body.
    #[serde(default)]
    with_proof: bool,
    /// Consents to a restatement, whose recipients can compute this bank's correction.
    #[serde(default)]
    restate: bool,
    /// The UTC time that the amounts refer to. It selects the occurrence of a series, and must fit any other job.
    pub as_of: Option<String>,
}

impl SubmitQuery {
    /// Returns the file of `values`, if the request is for its proof.
    pub(super) fn find_proof_source(
        &self,
        values: &InputValues,
    ) -> Result<Option<FileSource>, ClientError> {
        self.with_proof.then(|| values.require_source()).transpose()
    }

    pub(super) fn build_options(&self, reader: ValueReader) -> SubmitOptions {
        SubmitOptions {
            is_replacement: self.replace,
            needs_proof: self.with_proof,
            amendment_reader: Some(reader.clone()),
            late_reader: self.carry_if_late.then_some(reader),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct CheckQuery {
    /// Consents to a restatement, whose recipients can compute this bank's correction.
    #[serde(default)]
    restate: bool,
    /// The UTC time that the amounts refer to. It selects the occurrence of a series, and must fit any other job.
    as_of: Option<String>,
}

/// An input that is saved and in the job's plan.
#[derive(Serialize, ToSchema)]
struct SavedInput {
    /// The job, with the occurrence. For a late input, that is the first one that uses it.
    job_id: String,
    /// Whether the input was saved for the following occurrences.
    is_late: bool,
    /// The number of data rows.
    row_count: usize,
    /// The IDs that `skip_unknown` skipped. No other member learns them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    skipped_ids: Vec<String>,
    /// The signed receipt, which `quorate audit verify` checks offline.
    #[schema(value_type = Object)]
    receipt: AuditDocument,
}

/// A valid input that was not sent.
#[derive(Serialize, ToSchema)]
struct CheckedInput {
    /// The job, with the occurrence.
    job_id: String,
    /// The number of data rows.
    row_count: usize,
    /// The IDs that `skip_unknown` would skip.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    skipped_ids: Vec<String>,
    /// The sum of all rows.
    total: String,
    #[serde(flatten)]
    layout: TableLayout,
}

/// An upload that fits its job.
struct ValidInput {
    job: Job,
    values: InputValues,
    row_count: usize,
    total: String,
    layout: TableLayout,
    exposures: Exposures,
    _permit: OwnedSemaphorePermit,
}

pub(super) fn build_router() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new()
        .routes(routes!(submit_input))
        .routes(routes!(check_input))
}

/// Submit the bank's input
///
/// Secret-shares the amounts and answers once they are saved and in the job's plan. Repeating the
/// request with the same amounts is a success.
#[utoipa::path(put, path = "/v1/jobs/{id}/input", tag = "inputs",
    params(JobPath, SubmitQuery, InputOptions, TimeoutQuery),
    request_body(content(
        (TableFile = "application/octet-stream"), (Vec<ExposureRow> = "application/json"))),
    responses((status = 200, description = "The input is saved.", body = SavedInput), ErrorResponses))]
async fn submit_input(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    InputParameters(parameters, options): InputParameters<SubmitQuery>,
    request: Request,
) -> Result<Json<SavedInput>, ApiError> {
    let as_of = parameters.query.as_of.as_deref();
    let input = read_input(&state, &id, as_of, &parameters, options, request).await?;
    let Parameters {
        query,
        deadline,
        client,
        ..
    } = parameters;
    let job = input.job.clone().with_restatement_consent(query.restate);
    let source = query.find_proof_source(&input.values)?;
    let (skipped_sender, skipped_ids) = watch::channel(input.values.skipped_ids.clone());
    let (owned_client, exposures) = (client.clone(), input.exposures);
    let options = query.build_options(ValueReader::new(move |job| {
        let values = owned_client.compute_report_values(job, &exposures)?;
        skipped_sender.send_replace(values.skipped_ids.clone());
        Ok(values)
    }));
    let receipt =
        ((state.submissions).submit_input(&client, &job, input.values, options, deadline)).await?;
    let skipped_ids = skipped_ids.borrow().clone();
    Ok(Json(SavedInput {
        receipt: client.build_receipt_document(&receipt, source)?,
        skipped_ids,
        job_id: receipt.job.get_id().to_string(),
        is_late: receipt.record.missed_occurrence.is_some(),
        row_count: input.row_count,
    }))
}

/// Validate an input against the job and the bank's policy, without sending it
#[utoipa::path(post, path = "/v1/jobs/{id}/input/check", tag = "inputs",
    params(JobPath, CheckQuery, InputOptions, TimeoutQuery),
    request_body(content(
        (TableFile = "application/octet-stream"), (Vec<ExposureRow> = "application/json"))),
    responses((status = 200, description = "The input is valid.", body = CheckedInput), ErrorResponses))]
async fn check_input(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    InputParameters(parameters, options): InputParameters<CheckQuery>,
    request: Request,
) -> Result<Json<CheckedInput>, ApiError> {
    let as_of = parameters.query.as_of.as_deref();
    let input = read_input(&state, &id, as_of, &parameters, options, request).await?;
    let job = (input.job.clone()).with_restatement_consent(parameters.query.restate);
    (parameters
        .client
        .check_input(&job, input.values.values, parameters.deadline))
    .await?;
    Ok(Json(CheckedInput {
        job_id: input.job.get_id().to_string(),
        row_count: input.row_count,
        skipped_ids: input.values.skipped_ids,
        total: input.total,
        layout: input.layout,
    }))
}

/// Receives and parses the upload before any request, whose time would show the number of its rows.
async fn read_input<T>(
    state: &ApiState,
    id: &JobId,
    as_of: Option<&str>,
    parameters: &Parameters<T>,
    options: InputOptions,
    request: Request,
) -> Result<ValidInput, ApiError> {
    let client = &parameters.client.clone().with_elapsed_time(Duration::ZERO);
    let deadline = parameters.deadline;
    let upload = state.read_upload(client, deadline, request).await?;
    let parse_upload = move || Ok((upload.parse_exposures(&options)?, upload.into_permit()));
    let (exposures, permit) = state.run_blocking(client, deadline, parse_upload).await?;
    let job = client.get_job_as_of(id, as_of, deadline).await?;
    let owned_client = client.clone();
    let validate_input = move || {
        let values = owned_client.compute_report_values(&job, &exposures)?;
        Ok(ValidInput {
            values,
            job,
            row_count: exposures.get_row_count(),
            total: format_amount(exposures.get_total()),
            layout: exposures.get_layout().clone(),
            exposures,
            _permit: permit,
        })
    };
    state.run_blocking(client, deadline, validate_input).await
}
