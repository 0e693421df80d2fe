//! Matches the headings of a row with the columns of a kind of file.

use super::cell::MAX_EXAMINED_BYTES;
use super::{TableLayout, TableSummary};
use crate::error::{FileErrorKind, LineError, truncate_cell};

/// The header must be among this many first rows with content.
const MAX_HEADER_ROW: usize = 100;

/// The number of cells that an [`OutsideRow`] keeps.
const MAX_OUTSIDE_CELL_COUNT: usize = 32;

/// How the cells of a column are read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ColumnType {
    /// A workbook's number is read as it is displayed.
    Id,
    Text,
    Number,
    /// A number that is summed over the rows, so no row may total other rows.
    Summand,
}

/// A column that a kind of file has.
pub(crate) struct Column {
    pub(crate) name: &'static str,
    /// The headings that stand for the column if none has its name.
    pub(crate) aliases: &'static [&'static str],
    pub(crate) column_type: ColumnType,
    pub(crate) is_required: bool,
}

impl Column {
    pub(crate) const fn new_required(name: &'static str, column_type: ColumnType) -> Self {
        Self {
            name,
            aliases: &[],
            column_type,
            is_required: true,
        }
    }

    pub(crate) const fn new_optional(name: &'static str, column_type: ColumnType) -> Self {
        Self {
            is_required: false,
            ..Self::new_required(name, column_type)
        }
    }
}

/// A row with content that is not part of the table.
pub(crate) struct OutsideRow {
    /// The name of its sheet, unless the row is above the header.
    pub(super) other_sheet: Option<String>,
    line: usize,
    /// The column index and the text of its first cells with content.
    pub(crate) cells: Vec<(usize, String)>,
}

impl OutsideRow {
    /// Returns the refusal of this row as data of the counterparty `id`.
    pub(crate) fn build_error(&self, id: &str) -> LineError {
        let id = truncate_cell(id);
        match self.other_sheet.clone() {
            Some(sheet) => FileErrorKind::DataInOtherSheet { sheet, id },
            None => FileErrorKind::DataAboveHeader(id),
        }
        .attach_line(self.line)
    }
}

/// The columns of a kind of file, with the headings that the user assigned to them.
pub(super) struct Schema<'a, const N: usize> {
    pub(super) columns: &'a [Column; N],
    headings: [Option<String>; N],
}

pub(super) struct Header<const N: usize> {
    pub(super) line: usize,
    /// The index in a row of each of the columns.
    pub(super) indices: [Option<usize>; N],
    /// The number of cells up to the last one with a name.
    pub(super) named_count: usize,
    /// The index and the heading of each other column.
    pub(super) ignored_columns: Vec<(usize, String)>,
}

impl<'a, const N: usize> Schema<'a, N> {
    pub(super) fn new(columns: &'a [Column; N], headings: [Option<String>; N]) -> Self {
        Self { columns, headings }
    }

    /// Returns the index among the columns of the one that holds numbers.
    pub(super) fn find_number_column(&self) -> Option<usize> {
        (self.columns.iter()).position(|column| {
            matches!(column.column_type, ColumnType::Number | ColumnType::Summand)
        })
    }

    /// Returns the header, if `cells`, each with its column index, name all required columns.
    pub(super) fn match_header(
        &self,
        line: usize,
        cells: &[(usize, &str)],
    ) -> Result<Option<Header<N>>, LineError> {
        let find_cells = |names: &[&str]| -> Vec<usize> {
            let is_named = |text| {
                names
                    .iter()
                    .any(|name| !name.is_empty() && matches_column(text, name))
            };
            (cells
                .iter()
                .filter(|(_, text)| is_named(text))
                .map(|&(index, _)| index))
            .collect()
        };
        let mut indices = [None; N];
        let mut error = None;
        for (position, column) in self.columns.iter().enumerate() {
            let mut matches = find_cells(&[self.get_heading(position)]);
            if matches.is_empty() && self.headings[position].is_none() {
                matches = find_cells(column.aliases);
                matches.truncate(1);
            }
            match matches[..] {
                [] if self.is_required(position) => return Ok(None),
                [] => {}
                [index] if indices.contains(&Some(index)) => {
                    let cause = format!("{} has the heading of another column", column.name);
                    error.get_or_insert(FileErrorKind::InvalidOption("column", cause));
                }
                [index] => indices[position] = Some(index),
                _ => _ = error.get_or_insert(FileErrorKind::DuplicateColumn(column.name)),
            }
        }
        if let Some(kind) = error {
            return Err(kind.attach_line(line));
        }
        let ignored_cells = cells
            .iter()
            .filter(|(index, _)| !indices.contains(&Some(*index)));
        Ok(Some(Header {
            line,
            indices,
            named_count: cells.last().map_or(0, |(index, _)| index + 1),
            ignored_columns: ignored_cells
                .map(|&(index, text)| (index, truncate_cell(text)))
                .collect(),
        }))
    }

    pub(super) fn build_missing_header_error(&self) -> LineError {
        let required = (0..N).filter(|&position| self.is_required(position));
        let headings = required.map(|position| self.get_heading(position).to_owned());
        FileErrorKind::MissingHeader(headings.collect()).attach_line(1)
    }

    /// Returns whether `row` is the header of a table about something else, as
    /// `counterparty_id,limit` is and `counterparty_id,exposure (EUR)` is not.
    pub(super) fn is_unrelated_header(&self, row: &OutsideRow) -> bool {
        let mut texts = row.cells.iter().map(|(_, text)| text);
        let resembles_number_column = |text: &String| {
            self.find_number_column().is_some_and(|position| {
                let name = String::from_iter(normalize_name(self.get_heading(position)));
                String::from_iter(normalize_name(text)).contains(&name)
            })
        };
        texts
            .clone()
            .any(|text| matches_column(text, self.get_heading(0)))
            && !texts.any(resembles_number_column)
    }

    fn get_heading(&self, position: usize) -> &str {
        self.headings[position]
            .as_deref()
            .unwrap_or(self.columns[position].name)
    }

    fn is_required(&self, position: usize) -> bool {
        (self.headings[position].as_ref()).map_or(self.columns[position].is_required, |heading| {
            !heading.is_empty()
        })
    }
}

impl<const N: usize> Header<N> {
    pub(super) fn into_summary(self, outside_rows: Vec<OutsideRow>) -> TableSummary<N> {
        let ignored_columns = self
            .ignored_columns
            .into_iter()
            .map(|(_, heading)| heading)
            .collect();
        TableSummary {
            layout: TableLayout {
                ignored_columns,
                ..TableLayout::default()
            },
            column_indices: self.indices,
            outside_rows,
        }
    }
}

/// Takes the first rows of one candidate table: a separator's or a sheet's.
#[derive(Default)]
pub(super) struct HeaderSearch {
    outside_rows: Vec<OutsideRow>,
}

impl HeaderSearch {
    /// Takes the index and the trimmed text of a row's cells. Returns the header if they are one.
    pub(super) fn push_row<'a, const N: usize>(
        &mut self,
        schema: &Schema<'_, N>,
        line: usize,
        cells: impl Iterator<Item = (usize, &'a str)>,
    ) -> Result<Option<Header<N>>, LineError> {
        let cells = Vec::from_iter(cells.filter(|(_, text)| !text.is_empty()));
        if cells.is_empty() {
            return Ok(None);
        }
        let header = schema.match_header(line, &cells)?;
        if header.is_none() {
            let cells = (cells.into_iter())
                .filter(|(_, text)| text.len() <= MAX_EXAMINED_BYTES)
                .take(MAX_OUTSIDE_CELL_COUNT)
                .map(|(index, text)| (index, text.to_owned()));
            self.outside_rows.push(OutsideRow {
                other_sheet: None,
                line,
                cells: cells.collect(),
            });
        }
        Ok(header)
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.outside_rows.len() >= MAX_HEADER_ROW
    }

    pub(super) fn into_rows(self) -> Vec<OutsideRow> {
        self.outside_rows
    }
}

/// Returns whether the header cell `heading` names the column `name`.
pub fn matches_column(heading: &str, name: &str) -> bool {
    heading.len() <= MAX_EXAMINED_BYTES && normalize_name(heading).eq(normalize_name(name))
}

/// Ignores letter case and word separators. A unit, as in `exposure (%)`, makes another name.
fn normalize_name(name: &str) -> impl Iterator<Item = char> {
    (name.chars())
        .filter(|character| !character.is_whitespace() && !matches!(character, '_' | '-' | '.'))
        .map(|character| character.to_ascii_lowercase())
}
