//! The offline verification of receipts, certificates and exports.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;

use pyo3::prelude::*;
use quorate_files::FileSource;
use quorate_transport::membership::{RosterFile, read_toml_file};

use crate::error::{convert_input_error, encode_json};

/// The content of a file, or its path.
#[derive(FromPyObject)]
pub(crate) enum DocumentSource {
    Bytes(pyo3::pybacked::PyBackedBytes),
    Path(PathBuf),
}

impl DocumentSource {
    fn open_reader(&self) -> io::Result<Box<dyn Read + '_>> {
        Ok(match self {
            Self::Bytes(bytes) => Box::new(&bytes[..]),
            Self::Path(path) => Box::new(File::open(path)?),
        })
    }
}

/// Returns the JSON array of the verdicts on `documents`.
#[pyfunction]
pub(crate) fn verify_documents(
    documents: Vec<DocumentSource>,
    roster_path: PathBuf,
    input: Option<DocumentSource>,
) -> PyResult<String> {
    let RosterFile { roster, .. } = read_toml_file(&roster_path).map_err(convert_input_error)?;
    let hash_source = |source: DocumentSource| FileSource::hash_content(source.open_reader()?);
    let input_hash = input
        .map(hash_source)
        .transpose()
        .map_err(convert_input_error)?;
    let files = documents.iter().map(DocumentSource::open_reader);
    encode_json(&quorate_client::verify_files(
        &roster,
        files,
        input_hash.as_deref(),
    ))
}
