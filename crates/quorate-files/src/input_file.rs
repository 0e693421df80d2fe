//! A bank's input file, whose header says whether it is for a report or for a user's program.

use std::path::Path;

use quorate_circuit::custom::{BankInput, CustomProgram};
use zeroize::Zeroizing;

use crate::error::{FileError, FileErrorKind};
use crate::exposures::Exposures;
use crate::program_input::{has_program_header, parse_program_input};
use crate::table::read_file_bytes;

/// An input file that is validated as far as that is possible without its job.
pub struct InputFile {
    file_name: String,
    bytes: Zeroizing<Vec<u8>>,
    /// The error is that of a missing header, if the file has the header of a program's input.
    exposures: Result<Exposures, FileError>,
}

impl InputFile {
    /// Reads a CSV file or a workbook.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        Self::parse_bytes(&path.display().to_string(), read_file_bytes(path)?)
    }

    /// Parses the content of a CSV file or a workbook. Errors name it `file_name`.
    pub fn parse_bytes(file_name: &str, bytes: Zeroizing<Vec<u8>>) -> Result<Self, FileError> {
        let exposures = match Exposures::parse_bytes(file_name, &bytes) {
            Err(error)
                if matches!(error.kind, FileErrorKind::MissingHeader(_))
                    && has_program_header(&bytes) =>
            {
                Err(error)
            }
            outcome => Ok(outcome?),
        };
        Ok(Self {
            file_name: file_name.to_owned(),
            bytes,
            exposures,
        })
    }

    /// Returns the input to a report.
    pub fn into_exposures(self) -> Result<Exposures, FileError> {
        self.exposures
    }

    /// Returns the arrays that the zero-based `bank` supplies to `program`.
    pub fn parse_arrays(
        &self,
        program: &CustomProgram,
        bank: usize,
    ) -> Result<BankInput, FileError> {
        parse_program_input(&self.file_name, &self.bytes, program, bank)
    }
}
