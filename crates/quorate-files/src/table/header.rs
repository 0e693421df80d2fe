//! Matches the headings of a row with the columns of a kind of file.

use super::annotation::{Annotation, AnnotationKind};
use super::cell::{MAX_EXAMINED_BYTES, iter_words};
use super::{TableLayout, TableSummary};
use crate::amount::is_numeric;
use crate::error::{FileErrorKind, LineError, check_limit, truncate_cell};
use crate::options::InputOptions;
use crate::scale::Scale;

/// The header must be among this many first rows with content.
pub(super) const MAX_HEADER_ROW: usize = 100;

/// The memory for all [`OutsideRow`]s of a file. The cells of a workbook can share their text.
const MAX_OUTSIDE_BYTES: usize = 128 << 20;

/// How the cells of a column are read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ColumnType {
    /// A workbook's number is read as it is displayed.
    Id,
    /// Like `Id`, but it is only compared with a value, so a data frame's may be any number.
    Category,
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
    /// Whether a workbook's `#N/A` is read as text, since it matters only in some rows.
    pub(crate) keeps_error_values: bool,
}

impl Column {
    pub(crate) const fn new_required(name: &'static str, column_type: ColumnType) -> Self {
        Self {
            name,
            aliases: &[],
            keeps_error_values: false,
            column_type,
            is_required: true,
        }
    }

    /// Returns the name and the aliases.
    pub(crate) fn iter_headings(&self) -> impl Iterator<Item = &'static str> + use<> {
        self.aliases.iter().copied().chain([self.name])
    }

    pub(crate) const fn new_optional(name: &'static str, column_type: ColumnType) -> Self {
        Self {
            is_required: false,
            ..Self::new_required(name, column_type)
        }
    }
}

/// Where an [`OutsideRow`] is.
pub(crate) enum RowLocation {
    AboveHeader,
    /// In the columns after the last heading.
    BesideTable,
    /// In the header of a CSV file, after the last column that any row has.
    InHeader,
    /// In the sheet `name`, which may have a table of its own.
    OtherSheet {
        name: String,
        has_table: bool,
    },
}

/// A row with content that is not part of the table.
pub(crate) struct OutsideRow {
    pub(crate) location: RowLocation,
    pub(crate) line: usize,
    /// The column index and the text of its cells with content.
    pub(crate) cells: Vec<(usize, String)>,
    /// The column index and the date of a workbook's first date cell, which `cells` omit.
    pub(crate) date_cell: Option<(usize, String)>,
}

impl OutsideRow {
    pub(super) fn new<'a>(
        location: RowLocation,
        line: usize,
        cells: impl IntoIterator<Item = (usize, &'a str)>,
    ) -> Self {
        let cells = (cells.into_iter())
            .filter(|(_, text)| text.len() <= MAX_EXAMINED_BYTES)
            .map(|(index, text)| (index, text.to_owned()));
        Self {
            location,
            line,
            cells: cells.collect(),
            date_cell: None,
        }
    }

    /// Returns the texts of `cells` with that of `date_cell` among them, if there is one.
    pub(crate) fn list_texts_with_date(&self) -> Option<Vec<&str>> {
        let (date_index, date) = self.date_cell.as_ref()?;
        let mut texts = Vec::from_iter(self.cells.iter().map(|(_, text)| text.as_str()));
        texts.insert(
            self.cells.partition_point(|(index, _)| index < date_index),
            date,
        );
        Some(texts)
    }

    /// Returns the cells that may be the ID of an amount in another cell.
    pub(crate) fn iter_possible_ids(&self) -> impl Iterator<Item = &String> {
        // Without its line break, an amount in the first column is part of the last heading.
        let is_amount = |text: &str| match self.location {
            RowLocation::InHeader => text.contains(|character: char| character.is_ascii_digit()),
            _ => is_numeric(text),
        };
        let texts = self.cells.iter().map(|(_, text)| text);
        let amount_count = texts.clone().filter(|text| is_amount(text)).count();
        texts.filter(move |text| amount_count > usize::from(is_amount(text)))
    }

    /// Returns the refusal of this row as data of the counterparty `id`.
    pub(crate) fn build_error(&self, id: &str) -> LineError {
        let id = truncate_cell(id);
        match &self.location {
            RowLocation::AboveHeader => FileErrorKind::DataAboveHeader(id),
            RowLocation::BesideTable => FileErrorKind::CellWithoutHeading(id),
            RowLocation::InHeader => FileErrorKind::JoinedLines,
            RowLocation::OtherSheet { name, .. } => FileErrorKind::DataInOtherSheet {
                sheet: name.clone(),
                id,
            },
        }
        .attach_line(self.line)
    }

    /// Adds the memory of this row to `total_bytes`, and refuses a total above the limit.
    pub(super) fn reserve_memory(&self, total_bytes: &mut usize) -> Result<(), LineError> {
        let get_size = |cell: &(usize, String)| size_of_val(cell) + cell.1.len();
        *total_bytes += self.cells.iter().map(get_size).sum::<usize>();
        let quantity = "the size in bytes of the cells outside the table";
        check_limit(quantity, *total_bytes, MAX_OUTSIDE_BYTES)
            .map_err(|kind| kind.attach_line(self.line))
    }
}

/// The columns of a kind of file, with the headings that the user assigned to them.
pub(super) struct Schema<'a, const N: usize> {
    pub(super) columns: &'a [Column; N],
    headings: [Option<String>; N],
    /// Whether a control total settles the doubts about rows.
    pub(super) has_control_total: bool,
    /// Whether there is a control total, even one of 0.
    pub(super) has_expected_total: bool,
}

pub(super) struct Header<const N: usize> {
    pub(super) line: usize,
    /// The index in a row of each of the columns.
    pub(super) indices: [Option<usize>; N],
    headings: [String; N],
    /// The number of cells up to the last one with a name.
    pub(super) named_count: usize,
    /// The index and the heading of each other column.
    pub(super) ignored_columns: Vec<(usize, String)>,
    /// The headings that `ignored_columns` truncates.
    long_headings: Vec<Annotation>,
}

impl<'a, const N: usize> Schema<'a, N> {
    pub(super) fn new(
        columns: &'a [Column; N],
        headings: [Option<String>; N],
        options: &InputOptions,
    ) -> Self {
        Self {
            columns,
            headings,
            has_control_total: options.has_control_total(),
            has_expected_total: options.expect_total.is_some(),
        }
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
                [] if column.column_type == ColumnType::Summand => {
                    return self
                        .check_scaled_heading(position, cells)
                        .map(|()| None)
                        .map_err(|kind| kind.attach_line(line));
                }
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
            headings: indices.map(|index| {
                let cell = cells.iter().find(|cell| Some(cell.0) == index);
                cell.map_or_else(String::new, |(_, text)| truncate_cell(text))
            }),
            named_count: cells.last().map_or(0, |(index, _)| index + 1),
            long_headings: (ignored_cells.clone())
                .filter(|(_, text)| {
                    text.len() <= MAX_EXAMINED_BYTES && truncate_cell(text) != *text
                })
                .flat_map(|(_, text)| {
                    Annotation::split_text(AnnotationKind::LongHeading, line, text)
                })
                .collect(),
            ignored_columns: ignored_cells
                .map(|&(index, text)| (index, truncate_cell(text)))
                .collect(),
        }))
    }

    /// Refuses any of `cells` that is the heading of the column at `position` with a unit.
    fn check_scaled_heading(
        &self,
        position: usize,
        cells: &[(usize, &str)],
    ) -> Result<(), FileErrorKind> {
        for &(_, text) in cells {
            if let Some(scale) = Scale::find_statement(text)
                && iter_words(text).any(|word| matches_column(word, self.get_heading(position)))
            {
                return Err(FileErrorKind::ScaledHeading {
                    heading: truncate_cell(text),
                    factor: scale.to_string(),
                });
            }
        }
        Ok(())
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

    pub(super) fn get_heading(&self, position: usize) -> &str {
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
        let (ignored_indices, ignored_columns) = self.ignored_columns.into_iter().unzip();
        TableSummary {
            layout: TableLayout {
                ignored_columns,
                ..TableLayout::default()
            },
            column_indices: self.indices,
            ignored_indices,
            headings: self.headings,
            outside_rows,
            annotations: self.long_headings,
            formats: Default::default(),
        }
    }
}

/// Takes the first rows of one candidate table: a separator's or a sheet's.
#[derive(Default)]
pub(super) struct HeaderSearch {
    outside_rows: Vec<OutsideRow>,
    /// The memory of `outside_rows` and of the rows that were taken.
    pub(super) size_bytes: usize,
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
            let row = OutsideRow::new(RowLocation::AboveHeader, line, cells);
            row.reserve_memory(&mut self.size_bytes)?;
            self.outside_rows.push(row);
        }
        Ok(header)
    }

    /// Sets [`OutsideRow::date_cell`] of the row at `line`, if that row was pushed last.
    pub(super) fn set_date_cell(&mut self, line: usize, date_cell: (usize, String)) {
        if let Some(row) = self.outside_rows.last_mut().filter(|row| row.line == line) {
            row.date_cell = Some(date_cell);
        }
    }

    /// Returns whether `cells`, a row below `header`, has no amount and repeats a row above it, as the
    /// title of an appended export does.
    pub(super) fn is_repeated_title<'a, const N: usize>(
        &'a self,
        schema: &Schema<'_, N>,
        header: &Header<N>,
        cells: impl Iterator<Item = (usize, &'a str)> + Clone,
    ) -> bool {
        let cells = cells.filter(|(_, text)| !text.is_empty());
        let is_equal = |row: &'a OutsideRow| {
            (row.cells
                .iter()
                .map(|(index, text)| (*index, text.as_str())))
            .eq(cells.clone())
        };
        let lacks_amount = |(column, amount_index): (&Column, Option<usize>)| {
            column.column_type == ColumnType::Summand
                && !(cells.clone())
                    .any(|(index, text)| Some(index) == amount_index && is_numeric(text))
        };
        self.outside_rows.iter().any(is_equal)
            && schema.columns.iter().zip(header.indices).any(lacks_amount)
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.outside_rows.len() >= MAX_HEADER_ROW
    }

    /// Returns the rows that were not the header, and restarts the search.
    pub(super) fn take_rows(&mut self) -> Vec<OutsideRow> {
        std::mem::take(&mut self.outside_rows)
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
