//! Counterparty lists and inputs in the forms that `quorate/_tables.py` produces.

use std::path::PathBuf;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use quorate_client::{ClientError, Job, JobOptions, ListSource};
use quorate_files::{
    Exposures, FileError, FileErrorKind, InputFile, InputOptions, InputTarget, ListFile,
    MemoryCell, MemoryColumn, ProgramInput, TableSource, parse_file,
};

use crate::list_orders::ListOrders;
use crate::program::{EncodedInput, decode_input};

/// Errors name a table that has no path by this.
const TABLE_NAME: &str = "table";

/// The cells of one column, for one call.
#[pyclass(module = "quorate._native")]
pub(crate) struct Cells(Vec<MemoryCell>);

#[pymethods]
impl Cells {
    /// `cells` yields the text and the kind of each cell, as `quorate/_cells.py` defines them. It runs
    /// Python code for each, during which other threads and signal handlers get the GIL.
    #[new]
    fn new(cells: &Bound<'_, PyAny>) -> PyResult<Self> {
        let convert_cell = |cell: PyResult<Bound<'_, PyAny>>| match cell?.extract()? {
            (text, 0) => Ok(MemoryCell::Text(text)),
            (text, 1) => Ok(MemoryCell::Number(text)),
            (text, 2) => Ok(MemoryCell::Unsupported(text)),
            (text, 3) => Ok(MemoryCell::Label("Enum", text)),
            (text, 4) => Ok(MemoryCell::Label("bytes", text)),
            (_, kind) => Err(PyValueError::new_err(format!(
                "the kind of a cell is {kind}, expected 0 to 4"
            ))),
        };
        cells
            .try_iter()?
            .map(convert_cell)
            .collect::<PyResult<_>>()
            .map(Self)
    }
}

/// Moves the cells out of a [`Cells`] object, because a copy would hold the GIL.
fn take_cells(cells: &Bound<'_, PyAny>) -> PyResult<Vec<MemoryCell>> {
    Ok(std::mem::take(
        &mut cells.extract::<PyRefMut<'_, Cells>>()?.0,
    ))
}

fn take_optional_cells(cells: &Bound<'_, PyAny>) -> PyResult<Option<Vec<MemoryCell>>> {
    (!cells.is_none()).then(|| take_cells(cells)).transpose()
}

fn take_columns(columns: &Bound<'_, PyAny>) -> PyResult<Vec<MemoryColumn>> {
    let columns: Vec<(String, Bound<'_, PyAny>)> = columns.extract()?;
    (columns.into_iter())
        .map(|(heading, cells)| Ok((heading, take_cells(&cells)?)))
        .collect()
}

#[derive(FromPyObject)]
pub(crate) enum CounterpartyTable {
    Content(PyBackedBytes),
    File(PathBuf),
    Frame(#[pyo3(from_py_with = take_columns)] Vec<MemoryColumn>),
}

#[derive(FromPyObject)]
pub(crate) enum ExposureTable {
    Content(PyBackedBytes),
    File(PathBuf),
    /// Without IDs, the amounts are in the order of the job's list.
    Columns(
        #[pyo3(from_py_with = take_optional_cells)] Option<Vec<MemoryCell>>,
        #[pyo3(from_py_with = take_cells)] Vec<MemoryCell>,
    ),
    Frame(#[pyo3(from_py_with = take_columns)] Vec<MemoryColumn>),
}

pub(crate) enum ParsedExposures {
    ById(Box<Exposures>),
    InListOrder(Vec<MemoryCell>, Box<InputOptions>),
}

#[derive(FromPyObject)]
pub(crate) enum ArrayTable {
    Content(PyBackedBytes),
    File(PathBuf),
    Memory(MemoryArrays),
}

#[derive(FromPyObject)]
pub(crate) enum MemoryArrays {
    /// The arrays, the other columns of their data frame, and the names of those that were a Series.
    Arrays(
        EncodedInput,
        #[pyo3(from_py_with = take_columns)] Vec<MemoryColumn>,
        Vec<String>,
    ),
    /// The IDs, the arrays, and the names of those that were a Series. An input by ID has one row for each ID.
    ArraysById(
        #[pyo3(from_py_with = take_cells)] Vec<MemoryCell>,
        EncodedInput,
        Vec<String>,
    ),
    /// The columns of a file with inputs by ID.
    Frame(#[pyo3(from_py_with = take_columns)] Vec<MemoryColumn>),
}

#[pyfunction]
pub(crate) fn matches_column(heading: &str, name: &str) -> bool {
    quorate_files::matches_column(heading, name)
}

impl CounterpartyTable {
    pub(crate) fn into_source(self) -> Result<ListSource, FileError> {
        let copy_file =
            |name: &str, bytes: &[u8]| Ok(ListSource::File(name.to_owned(), bytes.to_vec().into()));
        match self {
            Self::Content(bytes) => copy_file(TABLE_NAME, &bytes),
            Self::File(path) => parse_file(&path, copy_file),
            Self::Frame(columns) => Ok(ListSource::Columns(columns)),
        }
    }

    pub(crate) fn parse_list(self, options: &mut JobOptions) -> Result<ListFile, FileError> {
        match self {
            Self::Content(bytes) => options.parse_list(TABLE_NAME, &bytes),
            Self::File(path) => parse_file(&path, |name, bytes| options.parse_list(name, bytes)),
            Self::Frame(columns) => {
                options.parse_list_source(TABLE_NAME, TableSource::Columns(&columns))
            }
        }
    }
}

impl ExposureTable {
    /// Parses as much as is possible without the job.
    pub(crate) fn parse_exposures(
        self,
        options: InputOptions,
    ) -> Result<ParsedExposures, ClientError> {
        let parse_bytes = |name: &str, bytes: &[u8]| {
            Exposures::parse_table(name, TableSource::Bytes(bytes), &options)
        };
        Ok(ParsedExposures::ById(Box::new(match self {
            Self::Content(bytes) => parse_bytes(TABLE_NAME, &bytes)?,
            Self::File(path) => parse_file(&path, parse_bytes)?,
            Self::Frame(columns) => {
                Exposures::parse_table(TABLE_NAME, TableSource::Columns(&columns), &options)?
            }
            Self::Columns(Some(ids), amounts) => {
                parse_columns(ids.iter().map(MemoryCell::get_text), &amounts, &options)?
            }
            Self::Columns(None, amounts) => {
                return Ok(ParsedExposures::InListOrder(amounts, Box::new(options)));
            }
        })))
    }
}

impl ParsedExposures {
    /// Returns the exposures by ID. A vector gets the IDs of `job`, and keeps them if it is late for that job.
    pub(crate) fn assign_ids(
        self,
        job: &Job,
        list_orders: &ListOrders,
    ) -> Result<Exposures, ClientError> {
        match self {
            Self::ById(exposures) => Ok(*exposures),
            Self::InListOrder(amounts, options) => {
                list_orders.check_order(job)?;
                let rows = job.require_counterparties()?.iter_counterparties();
                parse_columns(rows.map(|row| row.id), &amounts, &options)
            }
        }
    }
}

/// A program's input whose file has been read, so that every occurrence gets the same content.
pub(crate) enum LoadedArrays {
    File(Box<InputFile>),
    Memory(MemoryArrays, Box<InputOptions>),
}

impl ArrayTable {
    pub(crate) fn load_arrays(self, options: InputOptions) -> Result<LoadedArrays, FileError> {
        let file = match self {
            Self::Content(bytes) => {
                InputFile::parse_bytes(TABLE_NAME, bytes.to_vec().into(), options)
            }
            Self::File(path) => InputFile::read_file(&path, options),
            Self::Memory(arrays) => return Ok(LoadedArrays::Memory(arrays, options.into())),
        };
        Ok(LoadedArrays::File(Box::new(file?)))
    }
}

impl LoadedArrays {
    /// Returns the input to the program of `target`.
    pub(crate) fn read_input(&self, target: InputTarget<'_>) -> Result<ProgramInput, FileError> {
        match self {
            Self::File(file) => file.parse_arrays(target),
            Self::Memory(arrays, options) => arrays.read_input(target, options),
        }
    }
}

impl MemoryArrays {
    fn read_input(
        &self,
        target: InputTarget<'_>,
        options: &InputOptions,
    ) -> Result<ProgramInput, FileError> {
        let require_list = || {
            target.find_input_list().ok_or_else(|| FileError {
                file_name: TABLE_NAME.to_owned(),
                line: None,
                kind: FileErrorKind::ProgramInput("this bank has no inputs by ID".to_owned()),
            })
        };
        match self {
            Self::Arrays(arrays, columns, names) => {
                target.check_array_names(TABLE_NAME, names, options)?;
                let arrays = decode_input(arrays);
                target.check_array_columns(TABLE_NAME, &arrays, columns, options)?;
                Ok(ProgramInput {
                    arrays,
                    ..ProgramInput::default()
                })
            }
            Self::ArraysById(ids, arrays, names) => {
                target.check_array_names(TABLE_NAME, names, options)?;
                let ids = Vec::from_iter(ids.iter().map(MemoryCell::get_text));
                let arrays = (&ids[..], decode_input(arrays));
                target.align_arrays(TABLE_NAME, arrays, options, require_list()?)
            }
            Self::Frame(columns) => {
                let source = TableSource::Columns(columns);
                target.parse_table(TABLE_NAME, source, options, require_list()?)
            }
        }
    }
}

fn parse_columns(
    ids: impl ExactSizeIterator<Item = impl AsRef<str>>,
    amounts: &[MemoryCell],
    options: &InputOptions,
) -> Result<Exposures, ClientError> {
    if ids.len() != amounts.len() {
        let cause = format!("{} amounts for {} counterparties", amounts.len(), ids.len());
        return Err(ClientError::InvalidInput(cause));
    }
    let rows = ids.zip(amounts).map(|(id, amount)| {
        (
            id,
            amount.get_text(),
            matches!(amount, MemoryCell::Number(_)),
        )
    });
    Ok(Exposures::from_typed_rows(TABLE_NAME, rows, options)?)
}
