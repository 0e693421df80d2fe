//! The file form of a program: JSON, so that a bank can review what it approves.

use serde::{Deserialize, Serialize};

use super::{CustomProgram, Definition, ProgramList};
use crate::ProgramError;

const FORMAT_NAME: &str = "quorate-program";
const FORMAT_VERSION: u32 = 1;

#[derive(Deserialize)]
struct ProgramFile<Program> {
    format: String,
    version: u32,
    program: Program,
}

impl CustomProgram {
    /// Parses and validates the content of a program file.
    pub fn from_json(content: &[u8]) -> Result<Self, ProgramError> {
        let header: ProgramFile<serde::de::IgnoredAny> = parse_file(content)?;
        if (header.format.as_str(), header.version) != (FORMAT_NAME, FORMAT_VERSION) {
            return Err(ProgramError::InvalidParameters(format!(
                "the format is {:?} version {}, expected {FORMAT_NAME:?} version {FORMAT_VERSION}",
                header.format, header.version
            )));
        }
        let program = Self::try_from(parse_file::<Definition>(content)?.program)?;
        match program.get_list().and_then(ProgramList::get_content) {
            Some(_) => Err(ProgramError::InvalidParameters(
                "a program file cannot have the content of a list".to_owned(),
            )),
            None => Ok(program),
        }
    }

    /// Returns the content of a program file, with one line per operation and per output, and without a list.
    pub fn to_json(&self) -> String {
        let Definition {
            banks,
            operations,
            outputs,
        } = &self.to_unbound_definition();
        format!(
            "{{\"format\":\"{FORMAT_NAME}\",\"version\":{FORMAT_VERSION},\"program\":{{\n\
             \"banks\":[{}],\n\"operations\":[\n{}\n],\n\"outputs\":[\n{}\n]}}}}\n",
            join_values(banks, ","),
            join_values(operations, ",\n"),
            join_values(outputs, ",\n"),
        )
    }
}

fn parse_file<'a, Program: Deserialize<'a>>(
    content: &'a [u8],
) -> Result<ProgramFile<Program>, ProgramError> {
    serde_json::from_slice(content)
        .map_err(|error| ProgramError::InvalidParameters(error.to_string()))
}

fn join_values(values: &[impl Serialize], separator: &str) -> String {
    let encode_value = |value| serde_json::to_string(value).expect("a definition has no map keys");
    values
        .iter()
        .map(encode_value)
        .collect::<Vec<_>>()
        .join(separator)
}
