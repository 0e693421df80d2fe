//! Finds the header of a CSV file or a workbook, and yields the named columns of each row.

mod delimited;
mod workbook;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use zeroize::Zeroizing;

use crate::error::{FileError, FileErrorKind, LineError, check_limit};

/// The largest input file.
pub const MAX_FILE_BYTES: usize = 256 << 20;

/// The largest number of data rows in a file.
pub const MAX_ROW_COUNT: usize = 5_000_000;

/// The header must be among this many first rows with content.
const MAX_HEADER_ROW: usize = 100;

/// A column that a kind of file has.
pub(crate) struct Column {
    pub(crate) name: &'static str,
    pub(crate) is_required: bool,
}

/// The trimmed text of a cell.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cell<'a> {
    pub(crate) text: &'a str,
    /// Whether this is a workbook's number, which is written with a decimal point and no grouping.
    pub(crate) is_number: bool,
}

impl<'a> Cell<'a> {
    pub(crate) fn from_text(text: &'a str) -> Self {
        // Invisible characters arrive with text pasted from web pages.
        let is_padding = |character: char| {
            character.is_whitespace() || matches!(character, '\u{200b}' | '\u{feff}')
        };
        Self {
            text: text.trim_matches(is_padding),
            is_number: false,
        }
    }
}

/// Reads `path`, up to [`MAX_FILE_BYTES`], and passes its name and content to `parse`.
pub fn parse_file<T>(
    path: &Path,
    parse: impl FnOnce(&str, &[u8]) -> Result<T, FileError>,
) -> Result<T, FileError> {
    parse(&path.display().to_string(), &read_file_bytes(path)?)
}

/// Reads `path`, up to [`MAX_FILE_BYTES`].
pub fn read_file_bytes(path: &Path) -> Result<Zeroizing<Vec<u8>>, FileError> {
    let read_bytes = || -> Result<_, FileErrorKind> {
        let file = File::open(path)?;
        let size_bytes = file.metadata()?.len() as usize;
        check_file_size(size_bytes)?;
        // A pipe has no size, so the read is limited too.
        let mut bytes = Zeroizing::new(Vec::with_capacity(size_bytes));
        file.take(MAX_FILE_BYTES as u64 + 1)
            .read_to_end(&mut bytes)?;
        Ok(bytes)
    };
    read_bytes().map_err(|kind| LineError::from(kind).attach_file(&path.display().to_string()))
}

fn check_file_size(size_bytes: usize) -> Result<(), FileErrorKind> {
    check_limit("the file size in bytes", size_bytes, MAX_FILE_BYTES)
}

/// Calls `visit_row` with the line and the cells of `columns` for each data row that has content.
pub(crate) fn read_table<const N: usize>(
    bytes: &[u8],
    columns: &[Column; N],
    mut visit_row: impl FnMut(usize, [Cell<'_>; N]) -> Result<(), FileErrorKind>,
) -> Result<(), LineError> {
    check_file_size(bytes.len())?;
    let mut reader = TableReader {
        columns,
        visit_row: &mut visit_row,
        header: None,
        title_row_count: 0,
    };
    if workbook::is_workbook(bytes) {
        workbook::read_sheets(bytes, &mut reader)?;
    } else {
        delimited::read_text(bytes, &mut reader)?;
    }
    if reader.header.is_none() {
        let required = columns.iter().filter(|column| column.is_required);
        return Err(
            FileErrorKind::MissingHeader(required.map(|column| column.name).collect())
                .attach_line(1),
        );
    }
    Ok(())
}

struct Header<const N: usize> {
    /// The index in a row of each of the columns.
    indices: [Option<usize>; N],
    /// The number of cells, trailing empty ones included.
    cell_count: usize,
    /// The number of cells up to the last one with a name.
    named_count: usize,
}

type RowVisitor<'a, const N: usize> =
    dyn FnMut(usize, [Cell<'_>; N]) -> Result<(), FileErrorKind> + 'a;

/// Takes the rows of one candidate table after another: a separator's or a sheet's.
struct TableReader<'a, const N: usize> {
    columns: &'a [Column; N],
    visit_row: &'a mut RowVisitor<'a, N>,
    header: Option<Header<N>>,
    title_row_count: usize,
}

impl<const N: usize> TableReader<'_, N> {
    /// Takes a row with content. Returns false if the candidate has too many rows without a header.
    fn push_row(&mut self, line: usize, cells: &[Cell<'_>]) -> Result<bool, LineError> {
        let Some(header) = &self.header else {
            self.header = self
                .match_header(cells)
                .map_err(|kind| kind.attach_line(line))?;
            self.title_row_count += 1;
            return Ok(self.header.is_some() || self.title_row_count < MAX_HEADER_ROW);
        };
        let get_cell = |index: Option<usize>| index.and_then(|index| cells.get(index).copied());
        let selected = header
            .indices
            .map(|index| get_cell(index).unwrap_or_default());
        // Invalid bytes in the other columns are harmless.
        if let Some(index) = selected.iter().position(|cell| {
            !cell.text.is_ascii() && cell.text.contains(char::REPLACEMENT_CHARACTER)
        }) {
            return Err(FileErrorKind::InvalidEncoding(self.columns[index].name).attach_line(line));
        }
        (self.visit_row)(line, selected).map_err(|kind| kind.attach_line(line))?;
        Ok(true)
    }

    fn match_header(&self, cells: &[Cell<'_>]) -> Result<Option<Header<N>>, FileErrorKind> {
        let mut indices = [None; N];
        let mut duplicate_name = None;
        for (column, index) in self.columns.iter().zip(&mut indices) {
            let mut matches =
                (0..cells.len()).filter(|&index| matches_column(cells[index].text, column.name));
            *index = matches.next();
            if index.is_none() && column.is_required {
                return Ok(None);
            }
            duplicate_name = duplicate_name.or(matches.next().map(|_| column.name));
        }
        if let Some(name) = duplicate_name {
            return Err(FileErrorKind::DuplicateColumn(name));
        }
        Ok(Some(Header {
            indices,
            cell_count: cells.len(),
            named_count: count_used_cells(cells),
        }))
    }
}

/// Returns the number of cells up to the last one with content.
fn count_used_cells(cells: &[Cell<'_>]) -> usize {
    cells
        .iter()
        .rposition(|cell| !cell.text.is_empty())
        .map_or(0, |index| index + 1)
}

/// Returns whether the header cell `heading` names the column `name`.
pub fn matches_column(heading: &str, name: &str) -> bool {
    normalize_name(heading).eq(normalize_name(name))
}

/// Ignores letter case and word separators. A unit, as in `exposure (%)`, makes another name.
fn normalize_name(name: &str) -> impl Iterator<Item = char> {
    (name.chars())
        .filter(|character| !character.is_whitespace() && !matches!(character, '_' | '-' | '.'))
        .map(|character| character.to_ascii_lowercase())
}
