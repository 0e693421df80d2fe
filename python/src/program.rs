//! A validated program. Arrays cross the boundary as row-major, native-endian 64-bit integers.

use std::collections::BTreeMap;
use std::path::PathBuf;

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use quorate_circuit::custom::{BankInput, CustomProgram, Notation, OutputArray};
use quorate_client::{ClientError, ProgramSummary, compute_program_digest};
use quorate_files::{InputOptions, InputTarget, ListFileOptions, parse_file};

use crate::error::{convert_input_error, convert_program_error, encode_json};
use crate::runtime::wait_for_task;
use crate::tables::{ArrayTable, CounterpartyTable};

/// The elements of each input, by name.
pub(crate) type EncodedInput = BTreeMap<String, PyBackedBytes>;

/// The name, the shape, the decimal places and the elements of an output.
pub(crate) type EncodedOutput = (String, Vec<usize>, u8, Vec<u8>);

/// The name, the shape and the decimal places of an input, and whether its first axis is over the list.
type InputDescription = (String, Vec<usize>, u8, bool);

#[pyclass(frozen, module = "quorate._native")]
pub(crate) struct Program(pub CustomProgram);

#[pymethods]
impl Program {
    #[staticmethod]
    fn read_file(python: Python<'_>, path: PathBuf) -> PyResult<Self> {
        let read_program =
            move || parse_file(&path, |_, content| Ok(CustomProgram::from_json(content)));
        let program = wait_for_task(python, read_program)?.map_err(convert_program_error)?;
        program.map(Self).map_err(convert_program_error)
    }

    fn encode_file(&self) -> String {
        self.0.to_json()
    }

    fn compute_digest(&self) -> String {
        compute_program_digest(&self.0).to_string()
    }

    fn inspect_program(&self, python: Python<'_>) -> PyResult<String> {
        let program = self.0.clone();
        let summary = wait_for_task(python, move || ProgramSummary::new(&program))?;
        encode_json(&summary.map_err(convert_program_error)?)
    }

    fn list_inputs(&self, bank: &str) -> PyResult<Vec<InputDescription>> {
        let inputs = self.0.iter_inputs(self.find_bank(bank)?);
        let entries = inputs.map(|input| {
            (
                input.name.clone(),
                input.shape.clone(),
                get_decimal_places(input.notation),
                self.0.get_list().is_some_and(|list| list.has_input(input)),
            )
        });
        Ok(entries.collect())
    }

    fn evaluate_outputs(
        &self,
        python: Python<'_>,
        inputs: BTreeMap<String, ArrayTable>,
        list: Option<CounterpartyTable>,
    ) -> PyResult<Vec<EncodedOutput>> {
        let tables = (inputs.into_iter())
            .map(|(bank, table)| Ok((self.find_bank(&bank)?, table)))
            .collect::<PyResult<_>>()?;
        let program = self.0.clone();
        let outputs = wait_for_task(python, move || evaluate_tables(program, tables, list))?;
        outputs.map(encode_outputs).map_err(convert_input_error)
    }
}

impl Program {
    fn find_bank(&self, name: &str) -> PyResult<usize> {
        (self.0.find_bank(name)).ok_or_else(|| {
            convert_input_error(format!("{name:?} is not one of the program's banks"))
        })
    }
}

fn evaluate_tables(
    program: CustomProgram,
    tables: Vec<(usize, ArrayTable)>,
    list: Option<CounterpartyTable>,
) -> Result<Vec<OutputArray>, ClientError> {
    let options = ListFileOptions::default();
    let (program, list) = match list {
        Some(list) => {
            let (program, file) =
                (list.into_source()?).bind_program(&program, &options, &options)?;
            (program, Some(file.list))
        }
        None if program.get_list().is_some() => {
            let cause = "the program has inputs by ID, and needs counterparties";
            return Err(ClientError::InvalidInput(cause.to_owned()));
        }
        None => (program, None),
    };
    let mut inputs = BTreeMap::new();
    for (bank, table) in tables {
        let target = InputTarget::new(&program, bank, list.as_ref());
        inputs.insert(
            bank,
            (table.load_arrays(InputOptions::default())?)
                .read_input(target)?
                .arrays,
        );
    }
    Ok(program.evaluate_outputs(&inputs)?)
}

pub(crate) fn decode_integers(bytes: &[u8]) -> Vec<i64> {
    bytes
        .as_chunks()
        .0
        .iter()
        .copied()
        .map(i64::from_ne_bytes)
        .collect()
}

pub(crate) fn encode_outputs(outputs: Vec<OutputArray>) -> Vec<EncodedOutput> {
    let encode_output = |output: OutputArray| {
        let bytes = output
            .values
            .into_iter()
            .flat_map(i64::to_ne_bytes)
            .collect();
        (
            output.name,
            output.shape,
            get_decimal_places(output.notation),
            bytes,
        )
    };
    outputs.into_iter().map(encode_output).collect()
}

pub(crate) fn decode_input(arrays: &EncodedInput) -> BankInput {
    arrays
        .iter()
        .map(|(name, bytes)| (name.clone(), decode_integers(bytes)))
        .collect()
}

/// Python sees a hexadecimal array as its bits.
fn get_decimal_places(notation: Notation) -> u8 {
    match notation {
        Notation::Decimal(count) => count,
        Notation::Hexadecimal => 0,
    }
}
