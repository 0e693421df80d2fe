//! [`ProgramBuilder`] for `quorate/builder.py`. An operation arrives as the JSON of the program
//! format, except for those that hold long arrays.

use std::sync::Arc;

use pyo3::prelude::*;
use quorate_circuit::custom::{Array, BooleanCircuit, ProgramBuilder};

use crate::error::{convert_program_error, decode_json};
use crate::program::{Program, decode_integers};
use crate::runtime::wait_for_task;

#[pyclass(module = "quorate._native")]
pub(crate) struct Builder(ProgramBuilder);

#[pymethods]
impl Builder {
    #[new]
    fn new(banks: Vec<String>) -> Self {
        Self(ProgramBuilder::new(banks))
    }

    /// Returns the shape, the minimum and the maximum.
    fn get_type(&self, array: usize) -> PyResult<(Vec<usize>, i64, i64)> {
        let array_type = self
            .0
            .get_type(Array(array))
            .map_err(convert_program_error)?;
        Ok((
            array_type.shape.clone(),
            array_type.minimum,
            array_type.maximum,
        ))
    }

    fn push_operation(&mut self, operation: &str) -> PyResult<usize> {
        get_index(
            self.0
                .push_operation(decode_json(operation).map_err(convert_program_error)?),
        )
    }

    fn push_output(&mut self, output: &str) -> PyResult<()> {
        let output = decode_json(output).map_err(convert_program_error)?;
        self.0.push_output(output).map_err(convert_program_error)
    }

    fn create_constant(&mut self, shape: Vec<usize>, values: &[u8]) -> PyResult<usize> {
        get_index(self.0.create_constant(shape, decode_integers(values)))
    }

    fn take_indices(
        &mut self,
        operand: usize,
        axis: isize,
        indices: Vec<usize>,
    ) -> PyResult<usize> {
        get_index(self.0.take_indices(Array(operand), axis, indices))
    }

    fn find_top_k(
        &mut self,
        operand: usize,
        count: usize,
        axis: isize,
    ) -> PyResult<(usize, usize)> {
        let (values, indices) = (self.0.find_top_k_along_axis(Array(operand), count, axis))
            .map_err(convert_program_error)?;
        Ok((values.0, indices.0))
    }

    fn sort_along_axis(&mut self, operand: usize, axis: isize) -> PyResult<(usize, usize)> {
        let (values, indices) =
            (self.0.sort_along_axis(Array(operand), axis)).map_err(convert_program_error)?;
        Ok((values.0, indices.0))
    }

    fn take_along_axis(&mut self, operand: usize, indices: usize, axis: isize) -> PyResult<usize> {
        get_index(self.0.take_along_axis(Array(operand), Array(indices), axis))
    }

    fn select_ranks(&mut self, operand: usize, ranks: Vec<usize>, axis: isize) -> PyResult<usize> {
        get_index(self.0.select_ranks(Array(operand), ranks, axis))
    }

    /// `ranks` is the JSON of the formulas.
    fn select_list_ranks(&mut self, operand: usize, ranks: &str, axis: isize) -> PyResult<usize> {
        let ranks = decode_json(ranks).map_err(convert_program_error)?;
        get_index(self.0.select_list_ranks(Array(operand), ranks, axis))
    }

    fn is_list_axis(&self, array: usize, axis: usize) -> bool {
        self.0.is_list_axis(Array(array), axis)
    }

    fn apply_bristol_circuit(&mut self, text: &str, operands: Vec<usize>) -> PyResult<Vec<usize>> {
        let circuit = BooleanCircuit::from_bristol(text).map_err(convert_program_error)?;
        let operands: Vec<_> = operands.into_iter().map(Array).collect();
        let outputs = self.0.apply_circuit(Arc::new(circuit), &operands);
        Ok(outputs
            .map_err(convert_program_error)?
            .iter()
            .map(|array| array.0)
            .collect())
    }

    fn build_program(&self, python: Python<'_>) -> PyResult<Program> {
        let builder = self.0.clone();
        let program = wait_for_task(python, move || builder.build_program())?;
        program.map(Program).map_err(convert_program_error)
    }
}

fn get_index(array: Result<Array, impl ToString>) -> PyResult<usize> {
    array.map(|array| array.0).map_err(convert_program_error)
}
