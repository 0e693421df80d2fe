//! The named tokens of the HTTP API.

use std::path::PathBuf;

use pyo3::prelude::*;
use quorate_client::TokenStore;

use crate::error::{convert_input_error, encode_json};

/// The tokens of one organization.
#[pyclass(frozen)]
pub(crate) struct Tokens(TokenStore);

#[pymethods]
impl Tokens {
    #[new]
    fn new(config_path: PathBuf) -> PyResult<Self> {
        (TokenStore::open_beside(&config_path).map(Self)).map_err(convert_input_error)
    }

    fn create_token(&self, name: &str, role: &str) -> PyResult<String> {
        let role = role.parse().map_err(convert_input_error)?;
        let secret = self
            .0
            .create_token(name, role)
            .map_err(convert_input_error)?;
        Ok(secret.to_string())
    }

    fn list_tokens(&self) -> PyResult<String> {
        encode_json(&self.0.list_tokens().map_err(convert_input_error)?)
    }

    fn revoke_token(&self, name: &str) -> PyResult<()> {
        self.0.revoke_token(name).map_err(convert_input_error)
    }
}
