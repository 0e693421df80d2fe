//! Rows of CSV text. The separator is the one under which the header is found.

use super::alignment::AlignmentCheck;
use super::cell::is_total_label;
use super::header::{Header, HeaderSearch, Schema};
use super::records::RecordReader;
use super::{Cell, Row, TableSummary};
use crate::error::{FileErrorKind, LineError};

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
    let (text, _, _) = encoding_rs::UTF_8.decode(bytes);
    let has_invalid_bytes = memchr::memmem::find(text.as_bytes(), "\u{fffd}".as_bytes()).is_some();
    let Candidate {
        separator,
        mut records,
        search,
        header,
        header_cell_count,
    } = select_separator(&text, schema)?;
    let mut alignment = AlignmentCheck::new(schema, &header, header_cell_count, separator);
    let is_ignored = |index: &usize| !header.indices.contains(&Some(*index));
    let ignored_indices = Vec::from_iter((0..header.named_count).filter(is_ignored));
    while let Some(record) = records.read_record()? {
        let mut row = Row {
            line: record.line,
            cells: [Cell::default(); N],
            has_total_label: false,
        };
        for (cell, index) in row.cells.iter_mut().zip(&header.indices) {
            if let Some(index) = *index {
                cell.text = record.get_text(index);
            }
        }
        let row_id = row.cells[0].text;
        if row_id.is_empty() && record.iter_texts(0).all(str::is_empty) {
            continue;
        }
        alignment.check_record(&record)?;
        // Invalid bytes in the other columns are harmless.
        let is_invalid = |cell: &Cell| cell.text.contains(char::REPLACEMENT_CHARACTER);
        if has_invalid_bytes && let Some(position) = row.cells.iter().position(is_invalid) {
            return Err(
                FileErrorKind::InvalidEncoding(schema.columns[position].name).attach_line(row.line),
            );
        }
        row.has_total_label = (ignored_indices.iter())
            .take_while(|&&index| index < record.get_cell_count())
            .any(|&index| is_total_label(record.get_text(index), row_id));
        visit_row(&row)?;
    }
    alignment.finish_records()?;
    Ok(header.into_summary(search.into_rows()))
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
    widest.ok_or_else(|| first_error.unwrap_or_else(|| schema.build_missing_header_error()))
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
