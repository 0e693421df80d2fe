//! Converts a bank's arrays to input parts, and a released view to arrays.

use std::collections::BTreeMap;

use quorate_math::{Field, RangeClaim, pack_bits};
use zeroize::Zeroizing;

use super::{CustomProgram, Input, Notation, Output};
use crate::integer::{decode_integers, encode_integers};
use crate::{InputKind, InputPart, ProgramError};

/// The row-major elements of each of a bank's inputs, by name.
pub type BankInput = BTreeMap<String, Vec<i64>>;

/// The value of one output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputArray {
    /// The name of the output.
    pub name: String,
    /// The length of each axis.
    pub shape: Vec<usize>,
    /// How files spell the elements.
    pub notation: Notation,
    /// The elements in row-major order.
    pub values: Vec<i64>,
}

impl Input {
    /// Checks the number and the range of `values`. The error does not quote any of them.
    pub fn validate_values(&self, values: &[i64]) -> Result<(), ProgramError> {
        let Self {
            name,
            shape,
            minimum,
            maximum,
            ..
        } = self;
        let expected_count = self.get_element_count();
        if values.len() != expected_count {
            return Err(ProgramError::InvalidInput(format!(
                "{name} has {} elements, expected {expected_count} for the shape {shape:?}",
                values.len()
            )));
        }
        match values
            .iter()
            .position(|value| !(minimum..=maximum).contains(&value))
        {
            Some(index) => Err(ProgramError::InvalidInput(format!(
                "element {index} of {name} is outside the range from {minimum} to {maximum}"
            ))),
            None => Ok(()),
        }
    }
}

impl CustomProgram {
    /// Checks the `arrays` of the zero-based `bank`, and concatenates them in the order of their
    /// declaration. A client submits that vector.
    pub fn flatten_input(&self, bank: usize, arrays: &BankInput) -> Result<Vec<i64>, ProgramError> {
        let refuse = |cause| Err(ProgramError::InvalidInput(cause));
        let is_unknown = |name: &&String| self.iter_inputs(bank).all(|input| input.name != **name);
        if let Some(name) = arrays.keys().find(is_unknown) {
            return refuse(format!("the program has no input {name:?} for this bank"));
        }
        let mut parts = Vec::new();
        for input in self.iter_inputs(bank) {
            let Some(values) = arrays.get(&input.name) else {
                return refuse(format!("the input {} is missing", input.name));
            };
            input.validate_values(values)?;
            parts.push(values.as_slice());
        }
        Ok(parts.concat())
    }

    /// Checks the flattened `values` of `bank`, and returns its packed cleartext parts.
    pub fn encode_input(
        &self,
        bank: usize,
        mut values: &[i64],
    ) -> Result<Vec<Zeroizing<Vec<u8>>>, ProgramError> {
        let expected_count: usize = self.iter_inputs(bank).map(Input::get_element_count).sum();
        if expected_count == 0 {
            return Err(ProgramError::InvalidInput(
                "the program has no input for this bank".into(),
            ));
        }
        if values.len() != expected_count {
            return Err(ProgramError::InvalidInput(format!(
                "{} elements, expected {expected_count}",
                values.len()
            )));
        }
        let encode_part = |input: &Input| {
            let part;
            (part, values) = values.split_at(input.get_element_count());
            input.validate_values(part)?;
            Ok(Zeroizing::new(match self.get_field() {
                Field::Prime => encode_integers(part.iter().copied()),
                Field::Binary => {
                    let bits = Zeroizing::new(Vec::from_iter(part.iter().map(|&bit| bit as u8)));
                    let mut packed = vec![0; bits.len().div_ceil(8)];
                    pack_bits(&mut packed, &bits);
                    packed
                }
            }))
        };
        self.iter_inputs(bank).map(encode_part).collect()
    }

    /// Returns the outputs of the recipient with the index `view`, from the released `elements`.
    pub fn decode_output(
        &self,
        view: usize,
        elements: &[u8],
    ) -> Result<Vec<OutputArray>, ProgramError> {
        let mut integers = match self.get_field() {
            Field::Prime => decode_integers(elements).ok_or(ProgramError::MalformedOutput)?,
            Field::Binary => elements.iter().map(|&bit| bit.into()).collect(),
        };
        if self.get_report_inputs().is_some() {
            match integers.pop() {
                Some(1) => {}
                Some(0) => {
                    let cause = "a saved amount is outside the range that the program declares";
                    return Err(ProgramError::InvalidInput(cause.to_owned()));
                }
                _ => return Err(ProgramError::MalformedOutput),
            }
        } else if let Some(bank) = self.find_invalid_bank(view, &integers) {
            return Err(ProgramError::InputOutOfRange(bank.clone()));
        }
        let mut rest = integers.as_slice();
        let decode_array = |output: &Output| {
            let array_type = &self.get_types()[output.array.0];
            let values = rest.split_off(..array_type.get_element_count())?;
            let range = array_type.minimum..=array_type.maximum;
            values
                .iter()
                .all(|value| range.contains(value))
                .then(|| self.build_output(output, values.to_vec()))
        };
        let outputs: Option<Vec<_>> = self.iter_outputs(view).map(decode_array).collect();
        outputs
            .filter(|_| rest.is_empty())
            .ok_or(ProgramError::MalformedOutput)
    }

    /// Returns one part per input of `bank`.
    pub(crate) fn get_input_layout(&self, bank: usize) -> Vec<InputPart> {
        let kind = match self.get_field() {
            Field::Binary => InputKind::Bits,
            Field::Prime => InputKind::Integers,
        };
        self.iter_inputs(bank)
            .map(|input| InputPart {
                kind,
                length: input.get_element_count(),
                is_bank_randomness: false,
            })
            .collect()
    }

    /// Returns the declared range of each input of `bank`.
    pub(crate) fn get_input_ranges(&self, bank: usize) -> Vec<RangeClaim> {
        Vec::from_iter(self.iter_inputs(bank).map(|input| RangeClaim {
            element_count: input.get_element_count(),
            minimum: input.minimum,
            maximum: input.maximum,
        }))
    }

    pub(super) fn build_output(&self, output: &Output, values: Vec<i64>) -> OutputArray {
        OutputArray {
            name: output.name.clone(),
            shape: self.get_types()[output.array.0].shape.clone(),
            notation: output.notation,
            values,
        }
    }
}
