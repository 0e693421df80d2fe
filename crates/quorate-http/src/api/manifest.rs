//! All inputs of a manifest in one request.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Request, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use quorate_client::{FileInput, Manifest, ManifestEntry, SavedEntry};
use quorate_files::{InputFile, MAX_FILE_BYTES};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiState, ErrorResponses};
use crate::error::{ApiError, ErrorCode};
use crate::extract::{Parameters, TimeoutQuery};
use crate::guard::get_header;
use crate::upload::TableFile;

const MANIFEST_PART_NAME: &str = "manifest";

/// A manifest and its files.
#[derive(ToSchema)]
#[expect(dead_code, reason = "only the schema is used")]
struct ManifestForm {
    /// TOML, with one `[[input]]` table of `job`, `file` and any options per input.
    manifest: String,
    /// Each `file` of the manifest is the name of a part, or the file name of one.
    files: Vec<TableFile>,
}

/// The outcome of one input.
#[derive(Serialize, ToSchema)]
struct InputOutcome {
    /// The job, as the manifest names it.
    job: String,
    /// The file, as the manifest names it.
    file: String,
    /// The input, if it is saved and in the job's plan.
    #[serde(flatten)]
    saved: Option<SavedEntry>,
    /// Why it is not known to be.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<ApiError>,
}

/// The outcomes, in the order of the manifest.
#[derive(Serialize, ToSchema)]
struct ManifestOutcome {
    inputs: Vec<InputOutcome>,
    /// If any input has failed, the error with the highest status, which is that of the response.
    #[serde(flatten)]
    error: Option<ApiError>,
}

/// One part of a form.
struct Part {
    name: Option<String>,
    file_name: Option<String>,
    content: Bytes,
}

pub(super) fn build_router() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new().routes(routes!(submit_manifest))
}

/// Submit all inputs of a manifest
///
/// Each input has its own outcome. If any has failed, the response is an error that also has all `inputs`.
#[utoipa::path(put, path = "/v1/inputs", tag = "inputs", params(TimeoutQuery),
    request_body(content((ManifestForm = "multipart/form-data"))),
    responses((status = 200, description = "All inputs are saved.", body = ManifestOutcome), ErrorResponses))]
async fn submit_manifest(
    State(state): State<ApiState>,
    Parameters {
        deadline, client, ..
    }: Parameters,
    mut request: Request,
) -> Result<Response, ApiError> {
    let client = client.with_elapsed_time(Duration::ZERO);
    let content_type = get_header(request.headers(), header::CONTENT_TYPE.as_str());
    let boundary = multer::parse_boundary(content_type.unwrap_or_default()).map_err(|_| {
        let message = "the request body must be multipart/form-data, as from `curl --form`";
        ApiError::new(ErrorCode::InvalidRequest, message)
    })?;
    request.headers_mut().remove(header::CONTENT_TYPE);
    let (body, _permit) = (state.read_upload(&client, deadline, request).await?).into_parts();
    let parts = split_form(body, boundary).await.map_err(|error| {
        ApiError::new(ErrorCode::InvalidRequest, format!("request body: {error}"))
    })?;
    let manifest = parse_manifest(&parts)?;
    let mut outcomes = Vec::from_iter(manifest.entries.iter().map(|entry| InputOutcome {
        job: entry.job.to_string(),
        file: entry.file.display().to_string(),
        saved: None,
        error: None,
    }));
    // The time between two requests would show the number of a file's rows, so all are parsed first.
    let parse_entry = async |entry: ManifestEntry| {
        let content = find_file(&parts, &entry.file)?;
        let parse_file = move || {
            let (name, bytes) = (entry.file.display().to_string(), content.to_vec().into());
            Ok(FileInput {
                file: InputFile::parse_bytes(&name, bytes, entry.options)?,
                job: entry.job,
                settings: entry.settings,
            })
        };
        state.run_blocking(&client, deadline, parse_file).await
    };
    let files = futures_util::future::join_all(manifest.entries.into_iter().map(parse_entry));
    let (mut inputs, mut proof_flags) = (Vec::new(), BTreeMap::new());
    for (index, input) in files.await.into_iter().enumerate() {
        match input {
            Ok(input) => {
                proof_flags.insert(index, input.settings.with_proof);
                inputs.push((index, input));
            }
            Err(error) => outcomes[index].error = Some(error),
        }
    }
    drop(parts);
    let submissions =
        client.submit_files(
            inputs,
            &state.submissions,
            deadline,
            |index, saved| match saved
                .and_then(|saved| saved.build_entry(&client, proof_flags[&index]))
            {
                Ok(entry) => outcomes[index].saved = Some(entry),
                Err(error) => outcomes[index].error = Some(error.into()),
            },
        );
    submissions.await;
    let errors = (outcomes.iter()).filter_map(|outcome| Some((outcome, outcome.error.as_ref()?)));
    let worst = errors.max_by_key(|(_, error)| error.code.get_status());
    let error = worst.map(|(outcome, error)| {
        ApiError::new(
            error.code,
            format!("job {}: {}", outcome.job, error.message),
        )
    });
    let code = error.as_ref().map(|error| error.code);
    let body = Json(ManifestOutcome {
        inputs: outcomes,
        error,
    });
    Ok(match code {
        Some(code) => code.build_response(body),
        None => body.into_response(),
    })
}

async fn split_form(body: Bytes, boundary: String) -> Result<Vec<Part>, multer::Error> {
    let chunks = futures_util::stream::iter([Ok::<_, Infallible>(body)]);
    let (mut form, mut parts) = (multer::Multipart::new(chunks, boundary), Vec::new());
    while let Some(field) = form.next_field().await? {
        parts.push(Part {
            name: field.name().map(str::to_owned),
            file_name: field.file_name().map(str::to_owned),
            content: field.bytes().await?,
        });
    }
    Ok(parts)
}

fn parse_manifest(parts: &[Part]) -> Result<Manifest, ApiError> {
    let path = Path::new(MANIFEST_PART_NAME);
    let build_error = |message: String| ApiError::new(ErrorCode::InvalidInput, message);
    let content = find_file(parts, path)?;
    let text = str::from_utf8(&content)
        .map_err(|error| build_error(format!("{MANIFEST_PART_NAME}: {error}")))?;
    let manifest = Manifest::parse_text(path, text)
        .and_then(|manifest| manifest.refuse_receipt_paths(path).map(|()| manifest))
        .map_err(|error| build_error(error.to_string()))?;
    // A token that may submit must not extend the bank's policy.
    if (manifest.entries.iter()).any(|entry| entry.settings.approve.is_some()) {
        let cause = "the server accepts only the programs of the policy, and no `approve`";
        return Err(build_error(format!("{MANIFEST_PART_NAME}: {cause}")));
    }
    // Several inputs can name one part, and each has its own copy.
    let contents = (manifest.entries.iter()).flat_map(|entry| find_file(parts, &entry.file));
    if contents.map(|content| content.len()).sum::<usize>() > MAX_FILE_BYTES {
        let message = format!("the files of all inputs exceed the limit of {MAX_FILE_BYTES} bytes");
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    Ok(manifest)
}

/// Returns the content of the only part that has `path` as its name or its file name.
fn find_file(parts: &[Part], path: &Path) -> Result<Bytes, ApiError> {
    let is_path = |name: &Option<String>| name.as_deref().map(Path::new) == Some(path);
    let matches = (parts.iter()).filter(|part| is_path(&part.name) || is_path(&part.file_name));
    match Vec::from_iter(matches)[..] {
        [part] => Ok(part.content.clone()),
        ref others => {
            let (path, count) = (path.display(), others.len());
            let message =
                format!("expected one part with the name or file name {path}, got {count}");
            Err(ApiError::new(ErrorCode::InvalidInput, message))
        }
    }
}
