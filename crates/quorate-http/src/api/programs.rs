//! Jobs that run users' programs.

use std::time::Duration;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use quorate_client::{AuditDocument, JobDescription, JobOptions, ValueReader};
use quorate_files::{InputOptions, ProgramResult};
use serde::Serialize;
use tokio::sync::watch;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::inputs::SubmitQuery;
use super::jobs::create_job;
use super::results::{ResultFormat, ResultQuery, fetch_result};
use super::{ApiState, ErrorResponses, build_csv_response};
use crate::error::ApiError;
use crate::extract::{InputParameters, JobPath, Parameters, TimeoutQuery};
use crate::upload::TableFile;

/// Arrays that are saved and in the job's plan.
#[derive(Serialize, ToSchema)]
struct SavedArrays {
    /// The job, with the occurrence.
    job_id: String,
    /// Whether the input was saved for the following occurrences, of which `job_id` is the first.
    is_late: bool,
    /// The IDs that `skip_unknown` skipped. No other member learns them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    skipped_ids: Vec<String>,
    /// The signed receipt, which `quorate audit verify` checks offline.
    #[schema(value_type = Object)]
    receipt: AuditDocument,
}

#[derive(Serialize)]
struct CertifiedOutputs {
    #[serde(flatten)]
    result: ProgramResult,
    certificate: AuditDocument,
}

pub(super) fn build_router() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new()
        .routes(routes!(create_program_job, get_program))
        .routes(routes!(submit_arrays))
        .routes(routes!(get_outputs))
}

/// Create a job that runs a program, or a series of them
///
/// The body is the program file. For a program with inputs by ID, it has the further member
/// `counterparties`, which is the text of the list's CSV file. The options of a report and `recipients` are refused.
#[utoipa::path(put, path = "/v1/jobs/{id}/program", tag = "programs",
    params(JobPath, JobOptions, TimeoutQuery), request_body = Object,
    responses((status = 200, description = "The job exists.", body = JobDescription), ErrorResponses))]
async fn create_program_job(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    parameters: Parameters<JobOptions>,
    request: Request,
) -> Result<Json<JobDescription>, ApiError> {
    create_job(&state, parameters, request, move |options, upload| {
        let (program, list) = upload.parse_program()?;
        Ok(options.build_program_with_list(id, program, list.as_ref())?)
    })
    .await
}

/// Download the program of a job, for review
#[utoipa::path(get, path = "/v1/jobs/{id}/program", tag = "programs", params(JobPath, TimeoutQuery),
    responses((status = 200, description = "The program file.", body = Object), ErrorResponses))]
async fn get_program(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters { deadline, .. }: Parameters,
) -> Result<impl IntoResponse, ApiError> {
    let job = state.client.get_job_for_display(&id, deadline).await?;
    let encode_program = move || Ok(job.require_custom_program()?.to_json());
    let text = state
        .run_blocking(&state.client, deadline, encode_program)
        .await?;
    Ok(([(header::CONTENT_TYPE, "application/json")], text))
}

/// Submit the bank's input to a program
///
/// The bank's policy must list the program's digest. The body is the file of `quorate input submit`.
#[utoipa::path(put, path = "/v1/jobs/{id}/arrays", tag = "programs",
    params(JobPath, SubmitQuery, InputOptions, TimeoutQuery),
    request_body(content = TableFile, content_type = "application/octet-stream"),
    responses((status = 200, description = "The input is saved.", body = SavedArrays), ErrorResponses))]
async fn submit_arrays(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    InputParameters(parameters, options): InputParameters<SubmitQuery>,
    request: Request,
) -> Result<Json<SavedArrays>, ApiError> {
    let Parameters {
        query,
        deadline,
        client,
        ..
    } = parameters;
    let as_of = query.as_of.as_deref();
    let client = client.with_elapsed_time(Duration::ZERO);
    // The time between two requests must not show the size of the upload.
    let upload = state.read_upload(&client, deadline, request).await?;
    let parse_upload = move || Ok((upload.parse_input_file(options)?, upload.into_permit()));
    let (file, permit) = state.run_blocking(&client, deadline, parse_upload).await?;
    let job = client.get_job_as_of(&id, as_of, deadline).await?;
    let owned_client = client.clone();
    // A late input is read again for a later occurrence, whose list may lack other IDs.
    let (skipped_sender, skipped_ids) = watch::channel(Vec::new());
    let parse_values = move || {
        job.require_custom_program()?;
        let reader = ValueReader::new(move |job| {
            let (values, _) = owned_client.read_program_values(job, &file)?;
            skipped_sender.send_replace(values.skipped_ids.clone());
            Ok(values)
        });
        Ok((reader.read_values(&job)?, reader, job, permit))
    };
    let (values, reader, job, _permit) =
        state.run_blocking(&client, deadline, parse_values).await?;
    let source = query.find_proof_source(&values)?;
    let receipt = (state.submissions)
        .submit_input(&client, &job, values, query.build_options(reader), deadline)
        .await?;
    let skipped_ids = skipped_ids.borrow().clone();
    Ok(Json(SavedArrays {
        job_id: receipt.job.get_id().to_string(),
        is_late: receipt.record.missed_occurrence.is_some(),
        skipped_ids,
        receipt: client.build_receipt_document(&receipt, source)?,
    }))
}

/// Fetch the outputs of a program, as one of its recipients
#[utoipa::path(get, path = "/v1/jobs/{id}/outputs", tag = "programs",
    params(JobPath, ResultQuery, TimeoutQuery), responses(
    (status = 200, description = "As `quorate job result` prints it. The JSON also has the `certificate`.",
        content((Object = "application/json"), (String = "text/csv"))),
    ErrorResponses))]
async fn get_outputs(
    State(state): State<ApiState>,
    JobPath(id): JobPath,
    Parameters {
        query, deadline, ..
    }: Parameters<ResultQuery>,
) -> Result<Response, ApiError> {
    let (result, certificate) = fetch_result(&state, id, &query, deadline).await?;
    let render_outputs = move || {
        let result = result.to_program_result()?;
        Ok(match query.format {
            ResultFormat::Json => Json(CertifiedOutputs {
                result,
                certificate,
            })
            .into_response(),
            ResultFormat::Csv => build_csv_response(result.render_csv()),
        })
    };
    state
        .run_blocking(&state.client, deadline, render_outputs)
        .await
}
