//! Maps errors to the exceptions of `quorate.errors`.

use pyo3::prelude::*;
use quorate_client::ClientError;

pyo3::import_exception!(quorate.errors, QuorateError);
pyo3::import_exception!(quorate.errors, InvalidInputError);
pyo3::import_exception!(quorate.errors, ProgramError);
pyo3::import_exception!(quorate.errors, RefusedError);
pyo3::import_exception!(quorate.errors, JobFailedError);
pyo3::import_exception!(quorate.errors, UnfinishedError);
pyo3::import_exception!(quorate.errors, ClusterTimeoutError);

pub(crate) fn convert_client_error(error: ClientError) -> PyErr {
    let message = error.to_string();
    match error {
        ClientError::Refused(_)
        | ClientError::Policy(..)
        | ClientError::UnknownAmounts(_)
        | ClientError::ConnectionRefused(_) => RefusedError::new_err(message),
        ClientError::JobFailed(..) => JobFailedError::new_err(message),
        ClientError::Unfinished(_) => UnfinishedError::new_err(message),
        ClientError::Timeout { .. }
        | ClientError::LocalTimeout(_)
        | ClientError::UnconfirmedChange(_)
        | ClientError::PendingChange(..) => ClusterTimeoutError::new_err(message),
        _ if error.get_exit_status() == 2 => InvalidInputError::new_err(message),
        _ => QuorateError::new_err(message),
    }
}

pub(crate) fn convert_input_error(error: impl ToString) -> PyErr {
    InvalidInputError::new_err(error.to_string())
}

/// Returns the JSON text of `value`.
pub(crate) fn encode_json(value: &impl serde::Serialize) -> PyResult<String> {
    serde_json::to_string(value).map_err(|error| QuorateError::new_err(error.to_string()))
}

/// Parses `text`. An error names no position, because the user never saw this text.
pub(crate) fn decode_json<T: serde::de::DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    serde_json::from_str(text).and_then(serde_json::from_value)
}

pub(crate) fn convert_program_error(error: impl ToString) -> PyErr {
    ProgramError::new_err(quorate_files::escape_terminal_text(&error.to_string()))
}
