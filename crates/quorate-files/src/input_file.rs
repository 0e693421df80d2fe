//! A bank's input file, whose header says whether it is for a report or for a user's program.

use std::collections::BTreeMap;
use std::path::Path;

use zeroize::Zeroizing;

use crate::amount::is_numeric;
use crate::counterparties::ID_COLUMN;
use crate::error::{FileError, FileErrorKind};
use crate::exposures::Exposures;
use crate::file_source::FileSource;
use crate::list_input::{InputTarget, ProgramInput, has_id_column};
use crate::options::InputOptions;
use crate::program_input::{has_program_header, read_positional_file};
use crate::qualifiers::{AS_OF_COLUMN, CURRENCY_COLUMN};
use crate::table::{Column, ColumnType, TableSource, read_file_bytes, read_table_with_headings};

/// An input file that is validated as far as that is possible without its job.
pub struct InputFile {
    file_name: String,
    bytes: Zeroizing<Vec<u8>>,
    options: InputOptions,
    /// A file that may fit a program has the error that a report would give.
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
                Err(error) if may_fit_program(&error, &bytes, &options) => Err(error),
                outcome => Ok(outcome?),
            };
        Ok(Self {
            file_name: file_name.to_owned(),
            bytes,
            options,
            exposures,
        })
    }

    /// Returns the input to a report.
    pub fn into_exposures(self) -> Result<Exposures, FileError> {
        self.exposures
    }

    /// Returns the input to the program of `target`, by ID or by position as the program declares.
    pub fn parse_arrays(&self, target: InputTarget<'_>) -> Result<ProgramInput, FileError> {
        let (file_name, options) = (&self.file_name, &self.options);
        let source = Some(FileSource::new(&self.bytes, options));
        if let Some(list) = target.find_input_list() {
            let input =
                target.parse_table(file_name, TableSource::Bytes(&self.bytes), options, list)?;
            return Ok(ProgramInput { source, ..input });
        }
        let (arrays, layout) = read_positional_file(file_name, &self.bytes, options, target)?;
        Ok(ProgramInput {
            arrays,
            layout,
            source,
            ..ProgramInput::default()
        })
    }
}

/// Returns whether a file that a report refuses with `error` can be the input to a program, whose columns
/// only the job knows.
fn may_fit_program(error: &FileError, bytes: &[u8], options: &InputOptions) -> bool {
    let names_totals = (options.expect_total.as_ref()).is_some_and(|text| text.contains('='));
    match error.kind {
        FileErrorKind::MissingHeader(_) | FileErrorKind::InvalidOption("column", _) => {
            has_program_header(bytes, options) || has_id_column(bytes, options)
        }
        // A program may round its input `exposure` to fewer decimal places.
        FileErrorKind::UnexpectedTotal { .. } if options.round => true,
        _ => names_totals || has_further_columns(bytes, options),
    }
}

/// Returns whether the table has a column of numbers besides those of a report, which a program may read in place of `exposure`.
fn has_further_columns(bytes: &[u8], options: &InputOptions) -> bool {
    let columns = [
        ID_COLUMN,
        Column::new_required("exposure", ColumnType::Text),
        CURRENCY_COLUMN,
        AS_OF_COLUMN,
    ];
    let headings = columns
        .each_ref()
        .map(|column| options.find_heading(column.name));
    // A program refuses an option that assigns `exposure`, unless that is its input.
    if headings[1].is_some() {
        return false;
    }
    // By column, the number of numeric cells minus that of the others.
    let mut balances = BTreeMap::<usize, isize>::new();
    let source = TableSource::Bytes(bytes);
    let outcome = read_table_with_headings(source, &columns, headings, options, |row| {
        (row.visit_ignored_cells)(&mut |index, text| {
            if !matches!(text, "" | "-") {
                *balances.entry(index).or_default() += if is_numeric(text) { 1 } else { -1 };
            }
        });
        Ok(())
    });
    outcome.is_ok() && balances.values().any(|&balance| balance > 0)
}
