//! Rows of CSV text. The separator is the one under which the header is found.

use super::alignment::AlignmentCheck;
use super::header::{Header, HeaderSearch, OutsideRow, RowLocation, Schema, matches_column};
use super::records::RecordReader;
use super::truncation::TruncationCheck;
use super::{Cell, ColumnType, Row, TableSummary};
use crate::amount::is_numeric;
use crate::error::{FileErrorKind, LineError};

/// The line terminators of Unicode other than CR and LF. They end lines only in a file without those.
const OTHER_LINE_ENDINGS: [char; 5] = ['\u{b}', '\u{c}', '\u{85}', '\u{2028}', '\u{2029}'];

const SEPARATORS: [u8; 4] = *b",;\t|";

/// The text under one separator, read up to its header.
struct Candidate<'a, const N: usize> {
    separator: u8,
    records: RecordReader<'a>,
    search: HeaderSearch,
    header: Header<N>,
    header_cell_count: usize,
}

pub(super) fn read_text<const N: usize>(
    bytes: &[u8],
    schema: &Schema<'_, N>,
    mut visit_row: impl FnMut(&Row<'_, N>) -> Result<(), LineError>,
) -> Result<TableSummary<N>, LineError> {
    // A byte-order mark selects UTF-16.
    let (mut text, _, has_invalid_bytes) = encoding_rs::UTF_8.decode(bytes);
    if is_one_line(&text) {
        text = text.replace(OTHER_LINE_ENDINGS, "\n").into();
    }
    let Candidate {
        separator,
        mut records,
        mut search,
        header,
        header_cell_count,
    } = select_separator(&text, schema)?;
    let mut alignment = AlignmentCheck::new(schema, &header, header_cell_count, separator);
    let is_ignored = |index: &usize| !header.indices.contains(&Some(*index));
    let ignored_indices = Vec::from_iter((0..header.named_count).filter(is_ignored));
    let mut truncation = TruncationCheck::new(schema, &header);
    let amount_position =
        (schema.columns.iter()).position(|column| column.column_type == ColumnType::Summand);
    let (mut max_cell_count, mut row_count) = (0, 0);
    while let Some(record) = records.read_record()? {
        let mut row = Row {
            line: record.line,
            cells: [Cell::default(); N],
            visit_ignored_cells: &|visit_cell| {
                (ignored_indices.iter())
                    .take_while(|&&index| index < record.get_cell_count())
                    .for_each(|&index| visit_cell(index, record.get_text(index)));
            },
        };
        for (cell, index) in row.cells.iter_mut().zip(&header.indices) {
            if let Some(index) = *index {
                cell.text = record.get_text(index);
            }
        }
        let row_id = row.cells[0].text;
        if row_id.is_empty() && record.iter_texts(0).all(str::is_empty)
            || search.is_repeated_title(schema, &header, record.iter_texts(0).enumerate())
        {
            continue;
        }
        if row_count == 0 && is_rule(record.iter_texts(0))
            || is_row_count(record.get_text(0), row_count)
                && record.iter_texts(1).all(str::is_empty)
        {
            continue;
        }
        row_count += 1;
        if !schema.has_control_total
            && amount_position
                .is_none_or(|position| row.find_scale_note(row.cells[position]).is_none())
        {
            truncation.check_record(&record)?;
            alignment.check_record(&record)?;
        }
        max_cell_count = max_cell_count.max(record.get_cell_count());
        // The checks of the other columns recognize their words despite invalid bytes.
        let is_invalid = |cell: &Cell| cell.text.contains(char::REPLACEMENT_CHARACTER);
        if has_invalid_bytes && let Some(position) = row.cells.iter().position(is_invalid) {
            return Err(
                FileErrorKind::InvalidEncoding(schema.columns[position].name).attach_line(row.line),
            );
        }
        visit_row(&row)?;
    }
    let mut outside_rows = search.take_rows();
    outside_rows.push(check_unused_headings(&header, max_cell_count)?);
    alignment.finish_records()?;
    Ok(header.into_summary(outside_rows))
}

/// Returns whether `cells` are the rule that a database shell writes below its header.
fn is_rule<'a>(mut cells: impl Iterator<Item = &'a str> + Clone) -> bool {
    cells.clone().any(|text| text.len() >= 3)
        && cells.all(|text| text.bytes().all(|byte| b"-=+: ".contains(&byte)))
}

/// Returns whether `text` is a database shell's statement of `row_count`, such as `(3 rows)`.
#[inline]
fn is_row_count(text: &str, row_count: usize) -> bool {
    let words = text
        .strip_prefix('(')
        .and_then(|text| text.strip_suffix(')')?.split_once(' '));
    words.is_some_and(|(count, _)| count.parse() == Ok(row_count))
}

fn is_one_line(text: &str) -> bool {
    !text.trim().contains(['\r', '\n'])
}

/// Rows that have lost their line breaks extend the header past the `max_cell_count` of the other
/// rows. Refuses a number among those headings, and returns them as a row that must have no ID.
fn check_unused_headings<const N: usize>(
    header: &Header<N>,
    max_cell_count: usize,
) -> Result<OutsideRow, LineError> {
    let cells = (header.ignored_columns.iter())
        .filter(|(index, _)| index + 1 >= max_cell_count && max_cell_count < header.named_count)
        .map(|(index, text)| (*index, text.as_str()));
    if (cells.clone()).any(|(index, text)| index >= max_cell_count && is_numeric(text)) {
        return Err(FileErrorKind::JoinedLines.attach_line(header.line));
    }
    Ok(OutsideRow::new(RowLocation::InHeader, header.line, cells))
}

/// With the required column alone in a row, any separator matches, so the widest header decides.
fn select_separator<'a, const N: usize>(
    text: &'a str,
    schema: &Schema<'_, N>,
) -> Result<Candidate<'a, N>, LineError> {
    let mut first_error = None;
    let candidates = SEPARATORS.into_iter().filter_map(|separator| {
        find_header(text, separator, schema).unwrap_or_else(|error| {
            first_error.get_or_insert(error);
            None
        })
    });
    let widest = candidates.min_by_key(|candidate| std::cmp::Reverse(candidate.header_cell_count));
    let build_error = || {
        let has_joined_lines = is_one_line(text)
            && text.contains(|character: char| character.is_ascii_digit())
            && (text.split(SEPARATORS.map(char::from)))
                .any(|cell| matches_column(cell.trim_matches('"'), schema.get_heading(0)));
        match has_joined_lines {
            true => FileErrorKind::JoinedLines.attach_line(1),
            false => schema.build_missing_header_error(),
        }
    };
    widest.ok_or_else(|| first_error.unwrap_or_else(build_error))
}

fn find_header<'a, const N: usize>(
    text: &'a str,
    separator: u8,
    schema: &Schema<'_, N>,
) -> Result<Option<Candidate<'a, N>>, LineError> {
    let mut records = RecordReader::new(text, separator);
    let mut search = HeaderSearch::default();
    while !search.is_exhausted()
        && let Some(record) = records.read_record()?
    {
        let header = search.push_row(schema, record.line, record.iter_texts(0).enumerate())?;
        if let Some(header) = header {
            let header_cell_count = record.get_cell_count();
            return Ok(Some(Candidate {
                separator,
                records,
                search,
                header,
                header_cell_count,
            }));
        }
    }
    Ok(None)
}
