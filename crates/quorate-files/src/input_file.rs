//! A bank's input file, whose header says whether it is for a report or for a user's program.

use std::path::Path;
use std::time::SystemTime;

use quorate_circuit::custom::{BankInput, CustomProgram};
use zeroize::Zeroizing;

use crate::error::{FileError, FileErrorKind};
use crate::exposures::Exposures;
use crate::file_source::FileSource;
use crate::options::InputOptions;
use crate::program_input::{check_program_qualifiers, has_program_header, parse_program_table};
use crate::table::{TableLayout, TableSource, read_file_bytes};

/// An input file that is validated as far as that is possible without its job.
pub struct InputFile {
    file_name: String,
    bytes: Zeroizing<Vec<u8>>,
    options: InputOptions,
    /// The error is that of a missing header, if the file has the header of a program's input.
    exposures: Result<Exposures, FileError>,
}

impl InputFile {
    /// Reads a CSV file or a workbook.
    pub fn read_file(path: &Path, options: InputOptions) -> Result<Self, FileError> {
        Self::parse_bytes(&path.display().to_string(), read_file_bytes(path)?, options)
    }

    /// Parses the content of a CSV file or a workbook. Errors name it `file_name`.
    pub fn parse_bytes(
        file_name: &str,
        bytes: Zeroizing<Vec<u8>>,
        options: InputOptions,
    ) -> Result<Self, FileError> {
        let exposures =
            match Exposures::parse_table(file_name, TableSource::Bytes(&bytes), &options) {
                Err(error)
                    if matches!(
                        error.kind,
                        FileErrorKind::MissingHeader(_) | FileErrorKind::InvalidOption("column", _)
                    ) && has_program_header(&bytes, &options) =>
                {
                    Err(error)
                }
                outcome => Ok(outcome?),
            };
        Ok(Self {
            file_name: file_name.to_owned(),
            bytes,
            options,
            exposures,
        })
    }

    /// Hashes the file.
    pub fn compute_source(&self) -> FileSource {
        FileSource::new(&self.bytes, &self.options)
    }

    /// Returns the input to a report.
    pub fn into_exposures(self) -> Result<Exposures, FileError> {
        self.exposures
    }

    /// Refuses the input to a program if it contradicts the `currency` or the `as_of` time of its job.
    pub fn check_program_qualifiers(
        &self,
        currency: Option<&str>,
        as_of: Option<SystemTime>,
    ) -> Result<(), FileError> {
        check_program_qualifiers(&self.bytes, &self.options, currency, as_of)
            .map_err(|error| error.attach_file(&self.file_name))
    }

    /// Returns the arrays that the zero-based `bank` supplies to `program`, and where they were found.
    pub fn parse_arrays(
        &self,
        program: &CustomProgram,
        bank: usize,
    ) -> Result<(BankInput, TableLayout), FileError> {
        parse_program_table(&self.file_name, &self.bytes, &self.options, program, bank)
    }
}
