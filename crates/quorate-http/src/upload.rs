//! Reads request bodies within a memory budget, and parses them.

use std::borrow::Cow;
use std::fmt::Display;
use std::sync::Arc;

use axum::body::{Bytes, HttpBody};
use axum::extract::Request;
use axum::http::header;
use http_body_util::BodyExt;
use quorate_circuit::custom::CustomProgram;
use quorate_client::{JobOptions, ListSource};
use quorate_files::{
    Counterparty, CounterpartyList, Exposures, InputFile, InputOptions, ListFile, MAX_FILE_BYTES,
    TableSource,
};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use utoipa::ToSchema;
use utoipa::openapi::schema::{ObjectBuilder, SchemaType, Type};
use zeroize::Zeroizing;

use crate::error::{ApiError, ErrorCode};

/// The total size of the bodies of all unfinished requests.
const BUDGET_BYTES: usize = 2 * MAX_FILE_BYTES;
/// Errors name the upload by this.
const FILE_NAME: &str = "request body";

/// A file in any form that the command line accepts: CSV in any dialect, or xlsx.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(crate) struct TableFile(#[expect(dead_code, reason = "only the schema is used")] Vec<u8>);

/// One row of a counterparty list.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct CounterpartyRow {
    /// Unique in the list, ignoring letter case.
    counterparty_id: String,
    /// Any text.
    #[serde(default)]
    name: String,
    /// Counterparties with the same group ID are added up.
    group_id: Option<String>,
}

/// One row of a bank's input. Repeated IDs are summed.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct ExposureRow<'a> {
    /// An ID of the job's counterparty list.
    #[serde(borrow)]
    #[schema(value_type = String)]
    counterparty_id: Cow<'a, str>,
    #[serde(borrow)]
    #[schema(schema_with = build_exposure_schema, required)]
    exposure: &'a RawValue,
}

fn build_exposure_schema() -> ObjectBuilder {
    let description =
        "An exact decimal with at most 2 decimal places. A JSON number is read from its digits.";
    ObjectBuilder::new()
        .schema_type(SchemaType::from_iter([Type::String, Type::Number]))
        .description(Some(description))
        .examples(["-1250.75"])
}

/// The memory that request bodies share.
#[derive(Clone)]
pub(crate) struct UploadBudget(Arc<Semaphore>);

/// A request body. It holds its part of the budget until it is dropped.
pub(crate) struct Upload {
    bytes: Zeroizing<Vec<u8>>,
    is_json: bool,
    permit: OwnedSemaphorePermit,
}

impl UploadBudget {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }

    /// Reads the body of `request`. A declared length over a limit is refused without reading.
    /// `on_progress` is called whenever data has arrived.
    pub(crate) async fn read_upload(
        &self,
        request: Request,
        on_progress: impl Fn(),
    ) -> Result<Upload, ApiError> {
        if request.headers().contains_key(header::CONTENT_RANGE) {
            let message =
                format!("the {FILE_NAME} must be a whole file; Content-Range is not supported");
            return Err(ApiError::new(ErrorCode::InvalidRequest, message));
        }
        let media_type = (request.headers().get(header::CONTENT_TYPE))
            .and_then(|value| value.to_str().ok()?.split(';').next())
            .map_or_else(String::new, |name| name.trim().to_ascii_lowercase());
        if media_type.starts_with("multipart/") {
            let message = format!(
                "the {FILE_NAME} must be the file itself, as from `curl --data-binary`; \
                 Content-Type {media_type} is not supported"
            );
            return Err(ApiError::new(ErrorCode::InvalidRequest, message));
        }
        let is_json = media_type == "application/json";
        let mut body = request.into_body();
        let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let mut permit = self.reserve_bytes(declared_bytes, 0)?;
        let mut bytes = Zeroizing::new(Vec::with_capacity(declared_bytes));
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| {
                ApiError::new(ErrorCode::InvalidRequest, format!("{FILE_NAME}: {error}"))
            })?;
            let data = frame.into_data().unwrap_or_default();
            permit.merge(self.reserve_bytes(bytes.len() + data.len(), permit.num_permits())?);
            bytes.extend_from_slice(&data);
            on_progress();
        }
        Ok(Upload {
            bytes,
            is_json,
            permit,
        })
    }

    /// Extends a reservation of `reserved_bytes` to at least `total_bytes`.
    fn reserve_bytes(
        &self,
        total_bytes: usize,
        reserved_bytes: usize,
    ) -> Result<OwnedSemaphorePermit, ApiError> {
        if total_bytes > MAX_FILE_BYTES {
            let message = format!("the {FILE_NAME} exceeds the limit of {MAX_FILE_BYTES} bytes");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        let missing_bytes = total_bytes.saturating_sub(reserved_bytes) as u32;
        (self.0.clone().try_acquire_many_owned(missing_bytes)).map_err(|_| {
            let message = format!("concurrent uploads exceed the limit of {BUDGET_BYTES} bytes");
            ApiError::new(ErrorCode::Unavailable, message)
        })
    }
}

impl Upload {
    /// Frees the body, and keeps its reservation for the data that was parsed from it.
    pub(crate) fn into_permit(self) -> OwnedSemaphorePermit {
        self.permit
    }

    /// Returns the body and its reservation.
    pub(crate) fn into_parts(self) -> (Bytes, OwnedSemaphorePermit) {
        (Bytes::from_owner(self.bytes), self.permit)
    }

    pub(crate) fn parse_counterparties(
        &self,
        options: &mut JobOptions,
    ) -> Result<ListFile, ApiError> {
        if !self.is_json {
            return Ok(options.parse_list(FILE_NAME, &self.bytes)?);
        }
        let rows = self.parse_json::<CounterpartyRow>()?.into_iter();
        let counterparties = rows.map(|row| Counterparty {
            id: row.counterparty_id,
            name: row.name,
            group_id: row.group_id,
        });
        Ok(CounterpartyList::new(counterparties.collect())?.into())
    }

    /// Returns the list of an amendment, or `None` for an empty body.
    pub(crate) fn to_list_source(&self) -> Result<Option<ListSource>, ApiError> {
        Ok(match self.is_json {
            _ if self.bytes.is_empty() => None,
            true => Some(ListSource::Rows(
                self.parse_counterparties(&mut JobOptions::default())?.list,
            )),
            false => Some(ListSource::File(
                FILE_NAME.to_owned(),
                self.bytes.to_vec().into(),
            )),
        })
    }

    pub(crate) fn parse_exposures(&self, options: &InputOptions) -> Result<Exposures, ApiError> {
        if !self.is_json {
            return Ok(Exposures::parse_table(
                FILE_NAME,
                TableSource::Bytes(&self.bytes),
                options,
            )?);
        }
        let rows = self.parse_json::<ExposureRow>()?.into_iter().map(|row| {
            // A number keeps its digits, so no amount passes through floating point.
            let text = row.exposure.get();
            let string = text
                .starts_with('"')
                .then(|| serde_json::from_str(text).ok());
            match string.flatten() {
                Some(string) => (row.counterparty_id, Cow::Owned(string), false),
                None => (row.counterparty_id, Cow::Borrowed(text), true),
            }
        });
        Ok(Exposures::from_typed_rows(FILE_NAME, rows, options)?)
    }

    pub(crate) fn parse_input_file(&self, options: InputOptions) -> Result<InputFile, ApiError> {
        Ok(InputFile::parse_bytes(
            FILE_NAME,
            self.bytes.clone(),
            options,
        )?)
    }

    /// Returns the program, and the list in its further member `counterparties`.
    pub(crate) fn parse_program(&self) -> Result<(CustomProgram, Option<ListSource>), ApiError> {
        #[derive(Deserialize)]
        struct ProgramBody {
            counterparties: Option<String>,
        }

        let program = CustomProgram::from_json(&self.bytes).map_err(build_body_error)?;
        let body: ProgramBody = serde_json::from_slice(&self.bytes).map_err(build_body_error)?;
        let to_source = |text: String| ListSource::File("counterparties".to_owned(), text.into());
        Ok((program, body.counterparties.map(to_source)))
    }

    /// Returns the program of a follow-up, or `None` for an empty body.
    pub(crate) fn parse_follow_up_program(&self) -> Result<Option<CustomProgram>, ApiError> {
        if self.bytes.is_empty() {
            return Ok(None);
        }
        match self.parse_program()? {
            (program, None) => Ok(Some(program)),
            _ => Err(build_body_error(
                "a follow-up takes no counterparties, since it has the list of its source",
            )),
        }
    }

    pub(crate) fn parse_proposal(&self) -> Result<quorate_client::ProposalOptions, ApiError> {
        serde_json::from_slice(&self.bytes).map_err(build_body_error)
    }

    fn parse_json<'a, T: Deserialize<'a>>(&'a self) -> Result<Vec<T>, ApiError> {
        serde_json::from_slice(&self.bytes).map_err(build_body_error)
    }
}

fn build_body_error(cause: impl Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidInput, format!("{FILE_NAME}: {cause}"))
}

#[cfg(test)]
mod tests {
    use axum::body::Body;

    use super::*;

    async fn parse_json_total(text: &'static str) -> Result<i128, String> {
        let request = Request::builder().header("content-type", "Application/JSON; charset=utf-8");
        let request = request.body(Body::from(text)).unwrap();
        let upload = UploadBudget::new().read_upload(request, || ()).await;
        let exposures = upload.and_then(|upload| upload.parse_exposures(&InputOptions::default()));
        exposures
            .map(|exposures| exposures.get_total())
            .map_err(|error| error.message)
    }

    #[tokio::test]
    async fn json_amounts_are_exact() {
        let text = r#"[{"counterparty_id": "A", "exposure": 9999999999999.99},
                       {"counterparty_id": "B", "exposure": "-0.07"}]"#;
        assert_eq!(parse_json_total(text).await, Ok(999_999_999_999_992));
    }

    #[tokio::test]
    async fn a_json_number_is_never_read_with_a_thousands_separator() {
        let text = r#"[{"counterparty_id": "A", "exposure": 1.234},
                       {"counterparty_id": "B", "exposure": "2,50"}]"#;
        assert!(parse_json_total(text).await.unwrap_err().contains("1.234"));
    }

    #[test]
    fn the_budget_is_shared_and_returned() {
        let budget = UploadBudget::new();
        let get_code = |size| budget.reserve_bytes(size, 0).err().map(|error| error.code);
        assert_eq!(get_code(MAX_FILE_BYTES + 1), Some(ErrorCode::TooLarge));
        let permits = [(); 2].map(|()| budget.reserve_bytes(MAX_FILE_BYTES, 0).ok());
        assert_eq!(get_code(1), Some(ErrorCode::Unavailable));
        drop(permits);
        assert_eq!(get_code(1), None);
    }
}
