//! Finds the header of a CSV file or a workbook, and yields the named columns of each row.

mod alignment;
mod annotation;
pub(crate) mod cell;
mod delimited;
mod header;
mod memory;
mod records;
mod split_numbers;
mod truncation;
mod workbook;

use std::borrow::Cow;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use serde::Serialize;
use zeroize::Zeroizing;

pub(crate) use self::annotation::{Annotation, AnnotationKind};
pub(crate) use self::cell::Cell;
use self::header::Schema;
pub use self::header::matches_column;
pub(crate) use self::header::{Column, ColumnType, OutsideRow, RowLocation};
pub use self::memory::{MemoryCell, MemoryColumn};
pub(crate) use self::workbook::AmountFormats;
use crate::error::{FileError, FileErrorKind, LineError, check_limit};
use crate::options::InputOptions;
use crate::output::unescape_formula;
use crate::scale::Scale;

/// The largest input file.
pub const MAX_FILE_BYTES: usize = 1 << 30;

/// The largest number of data rows in a file.
pub const MAX_ROW_COUNT: usize = 10_000_000;

/// The longest cell of a column that is used.
const MAX_CELL_BYTES: usize = 2048;

/// The content of a table.
#[derive(Clone, Copy)]
pub enum TableSource<'a> {
    /// A CSV file or a workbook.
    Bytes(&'a [u8]),
    /// A data frame. The line of an error is the row index plus one.
    Columns(&'a [MemoryColumn]),
}

/// The parts of a file that were read, and those that were not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct TableLayout {
    /// The sheet that was read, if the file is a workbook.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sheet: Option<String>,
    /// The other sheets.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ignored_sheets: Vec<String>,
    /// The headings of the columns that were not read.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ignored_columns: Vec<String>,
    /// The number of rows that were skipped because their formula totals other rows.
    #[serde(skip_serializing_if = "is_zero")]
    pub skipped_total_count: usize,
}

impl TableLayout {
    /// Adds the layout of a further sheet of the same workbook.
    pub(crate) fn add_sheet(&mut self, other: &Self) {
        if let Some((names, name)) = self.sheet.as_mut().zip(other.sheet.as_ref()) {
            names.extend([", ", name]);
            self.ignored_sheets.retain(|ignored| ignored != name);
        }
        self.ignored_columns
            .extend_from_slice(&other.ignored_columns);
        self.skipped_total_count += other.skipped_total_count;
    }
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// What [`read_table`] found besides the data rows.
pub(crate) struct TableSummary<const N: usize> {
    pub(crate) layout: TableLayout,
    /// The index in a row of each column.
    pub(crate) column_indices: [Option<usize>; N],
    /// The index in a row of each of [`TableLayout::ignored_columns`].
    pub(crate) ignored_indices: Vec<usize>,
    /// The heading of each column as the file spells it.
    pub(crate) headings: [String; N],
    /// The rows above the header and the first rows of other sheets, which must not be data.
    pub(crate) outside_rows: Vec<OutsideRow>,
    pub(crate) annotations: Vec<Annotation>,
    pub(crate) formats: AmountFormats,
}

/// A data row.
pub(crate) struct Row<'a, const N: usize> {
    pub(crate) line: usize,
    pub(crate) cells: [Cell<'a>; N],
    pub(crate) visit_ignored_cells: &'a dyn Fn(CellVisitor<'_>),
}

impl<const N: usize> Row<'_, N> {
    /// Returns the text of a footnote or a second header row that states a scale, in place of an ID
    /// and its `amount`.
    #[inline]
    pub(crate) fn find_scale_note(&self, amount: Cell<'_>) -> Option<String> {
        let id = self.cells[0].text;
        // A second header row has no ID, and may have a unit such as `(000)` in place of the amount.
        let has_amount = amount
            .text
            .contains(|character| matches!(character, '1'..='9'))
            || !id.is_empty()
                && amount
                    .text
                    .starts_with(|first: char| !first.is_alphabetic());
        if has_amount {
            return None;
        }
        let mut note = None;
        let mut examine_text = |text: &str| {
            if note.is_none() && !Scale::list_mentions(text).is_empty() {
                note = Some(text.to_owned());
            }
        };
        examine_text(id);
        if id.is_empty() {
            examine_text(amount.text);
            (self.visit_ignored_cells)(&mut |_, text| examine_text(text));
        }
        note
    }
}

/// Takes the column index and the text of each cell that belongs to none of the columns.
pub(crate) type CellVisitor<'a> = &'a mut dyn FnMut(usize, &str);

/// Reads `path`, up to [`MAX_FILE_BYTES`], and passes its name and content to `parse`.
pub fn parse_file<T>(
    path: &Path,
    parse: impl FnOnce(&str, &[u8]) -> Result<T, FileError>,
) -> Result<T, FileError> {
    parse(&path.display().to_string(), &read_file_bytes(path)?)
}

/// Reads `path`, up to [`MAX_FILE_BYTES`].
pub fn read_file_bytes(path: &Path) -> Result<Zeroizing<Vec<u8>>, FileError> {
    read_file_with_progress(path, &|| ())
}

/// Like [`read_file_bytes`], and calls `on_progress` after each read.
pub fn read_file_with_progress(
    path: &Path,
    on_progress: &dyn Fn(),
) -> Result<Zeroizing<Vec<u8>>, FileError> {
    struct ObservedFile<'a>(File, &'a dyn Fn());

    impl Read for ObservedFile<'_> {
        fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
            self.0.read(buffer).inspect(|_| self.1())
        }
    }

    let read_bytes = || -> Result<_, FileErrorKind> {
        let file = File::open(path)?;
        let size_bytes = file.metadata()?.len() as usize;
        check_file_size(size_bytes)?;
        // A pipe has no size, so the read is limited too.
        let mut bytes = Zeroizing::new(Vec::with_capacity(size_bytes));
        ObservedFile(file, on_progress)
            .take(MAX_FILE_BYTES as u64 + 1)
            .read_to_end(&mut bytes)?;
        Ok(bytes)
    };
    read_bytes().map_err(|kind| LineError::from(kind).attach_file(&path.display().to_string()))
}

fn check_file_size(size_bytes: usize) -> Result<(), FileErrorKind> {
    check_limit("the file size in bytes", size_bytes, MAX_FILE_BYTES)
}

/// Calls `visit_row` with the cells of `columns` for each data row that has content. The first of
/// `columns` identifies a row.
pub(crate) fn read_table<const N: usize>(
    source: TableSource<'_>,
    columns: &[Column; N],
    options: &InputOptions,
    visit_row: impl FnMut(&Row<'_, N>) -> Result<(), FileErrorKind>,
) -> Result<TableSummary<N>, LineError> {
    read_table_with_headings(
        source,
        columns,
        options.parse_headings(columns)?,
        options,
        visit_row,
    )
}

/// Like [`read_table`], with `headings` instead of the option `column`.
pub(crate) fn read_table_with_headings<const N: usize>(
    source: TableSource<'_>,
    columns: &[Column; N],
    headings: [Option<String>; N],
    options: &InputOptions,
    mut visit_row: impl FnMut(&Row<'_, N>) -> Result<(), FileErrorKind>,
) -> Result<TableSummary<N>, LineError> {
    let schema = Schema::new(columns, headings, options);
    // Only a file has the apostrophes of CSV output.
    let is_file = matches!(source, TableSource::Bytes(_));
    let visit_row = |row: &Row<'_, N>| {
        let longest_bytes = row
            .cells
            .iter()
            .fold(0, |size, cell| cell.text.len().max(size));
        check_limit(
            "the length of a cell in bytes",
            longest_bytes,
            MAX_CELL_BYTES,
        )
        .and_then(
            |()| match is_file && row.cells.iter().any(|cell| cell.text.contains('\'')) {
                true => visit_unescaped_row(row, columns, &mut visit_row),
                false => visit_row(row),
            },
        )
        .map_err(|kind| kind.attach_line(row.line))
    };
    match source {
        TableSource::Bytes(bytes) => {
            check_file_size(bytes.len())?;
            if workbook::is_workbook(bytes) {
                return workbook::read_sheets(bytes, options.sheet.as_deref(), &schema, visit_row);
            }
            options.refuse_sheet()?;
            delimited::read_text(bytes, &schema, visit_row)
        }
        TableSource::Columns(columns) => {
            options.refuse_sheet()?;
            memory::read_columns(columns, &schema, visit_row)
        }
    }
}

/// Removes the apostrophes with which this crate writes an ID such as `-1` into a CSV file.
fn visit_unescaped_row<const N: usize>(
    row: &Row<'_, N>,
    columns: &[Column; N],
    visit_row: impl FnOnce(&Row<'_, N>) -> Result<(), FileErrorKind>,
) -> Result<(), FileErrorKind> {
    let texts: [_; N] = std::array::from_fn(|position| match columns[position].column_type {
        ColumnType::Number | ColumnType::Summand => Cow::Borrowed(row.cells[position].text),
        _ => unescape_formula(row.cells[position].text),
    });
    visit_row(&Row {
        cells: std::array::from_fn(|position| {
            Cell::new(&texts[position], row.cells[position].is_number)
        }),
        ..*row
    })
}
