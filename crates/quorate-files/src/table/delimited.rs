//! Rows of CSV text. The separator is the one under which the header is found.

use csv::{ReaderBuilder, StringRecord};

use super::{Cell, Header, TableReader, count_used_cells};
use crate::error::{FileErrorKind, LineError, check_limit};

const SEPARATORS: [u8; 4] = *b",;\t|";

/// The longest line, which bounds the memory for the cells of a row.
const MAX_LINE_BYTES: usize = 1 << 20;

pub(super) fn read_text<const N: usize>(
    bytes: &[u8],
    reader: &mut TableReader<'_, N>,
) -> Result<(), LineError> {
    // A byte-order mark selects UTF-16.
    let (text, _, _) = encoding_rs::UTF_8.decode(bytes);
    check_line_lengths(&text)?;
    // With the required column alone in a row, any separator matches, so the widest header decides.
    let count_columns = |separator: &u8| {
        let mut records = build_parser(&text, *separator)
            .into_records()
            .take(super::MAX_HEADER_ROW);
        records.find_map(|record| {
            let record = record.ok()?;
            let cells: Vec<_> = record.iter().map(Cell::from_text).collect();
            reader
                .match_header(&cells)
                .map_or(Some(cells.len()), |header| header.map(|_| cells.len()))
        })
    };
    let separator = SEPARATORS.into_iter().rev().max_by_key(count_columns);
    read_records(&text, separator.unwrap_or(b','), reader)
}

fn check_line_lengths(text: &str) -> Result<(), LineError> {
    // A line above the limit covers a whole block.
    let mut blocks = text.as_bytes().chunks_exact(MAX_LINE_BYTES / 2);
    if blocks.all(|block| block.contains(&b'\n')) {
        return Ok(());
    }
    let lines = text.split('\n').enumerate();
    for (index, line) in lines.filter(|(_, line)| line.len() > MAX_LINE_BYTES) {
        let longest_bytes = line.split('\r').map(str::len).max().unwrap_or(0);
        check_limit("the line length in bytes", longest_bytes, MAX_LINE_BYTES)
            .map_err(|kind| kind.attach_line(index + 1))?;
    }
    Ok(())
}

fn build_parser(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    ReaderBuilder::new()
        .delimiter(separator)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes())
}

fn read_records<const N: usize>(
    text: &str,
    separator: u8,
    reader: &mut TableReader<'_, N>,
) -> Result<(), LineError> {
    let mut parser = build_parser(text, separator);
    let mut record = StringRecord::new();
    let mut lines = LineCounter {
        text: text.as_bytes(),
        offset: 0,
        line: 1,
    };
    let mut first_cell_count = None;
    while parser
        .read_record(&mut record)
        .expect("a flexible parser accepts any string")
    {
        let line = lines.advance_to_record(
            record
                .position()
                .map_or(0, |position| position.byte() as usize),
        );
        let source = text
            .get(lines.offset..parser.position().byte() as usize)
            .unwrap_or_default();
        if source.contains('"') && record.iter().any(|cell| has_unclosed_quote(cell, source)) {
            return Err(FileErrorKind::UnclosedQuote.attach_line(line));
        }
        let cells: Vec<_> = record.iter().map(Cell::from_text).collect();
        if count_used_cells(&cells) == 0 {
            continue;
        }
        if let Some(header) = &reader.header {
            let (first_line, first_count) = *first_cell_count.get_or_insert((line, cells.len()));
            if cells.len() == 1 && header.named_count > 1 {
                return Err(FileErrorKind::MissingSeparator(separator.into()).attach_line(line));
            }
            if count_used_cells(&cells) > header.named_count {
                return Err(FileErrorKind::SurplusCells.attach_line(line));
            }
            if may_hide_split_cell(header, first_count, cells.len()) {
                let longer_line = if first_count > cells.len() {
                    first_line
                } else {
                    line
                };
                return Err(FileErrorKind::SurplusCells.attach_line(longer_line));
            }
        }
        if !reader.push_row(line, &cells)? {
            break;
        }
    }
    Ok(())
}

/// An unquoted `1,234.56` can spill into an ignored column and leave only an empty surplus cell. So if
/// the header has such columns, either all rows end in surplus separators or none does.
fn may_hide_split_cell<const N: usize>(
    header: &Header<N>,
    first_count: usize,
    cell_count: usize,
) -> bool {
    header.named_count > header.indices.iter().flatten().count()
        && first_count.max(header.cell_count) != cell_count.max(header.cell_count)
}

/// The parser lets a stray quote swallow the following rows. A real multi-line cell appears in the
/// `source` of its record between two quotes.
fn has_unclosed_quote(cell: &str, source: &str) -> bool {
    cell.bytes().any(is_line_break)
        && !source.contains(&format!("\"{}\"", cell.replace('"', "\"\"")))
}

fn is_line_break(byte: u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

/// Counts lines as an editor does. The parser's own count is off after CR, CRLF and empty lines.
struct LineCounter<'a> {
    text: &'a [u8],
    offset: usize,
    line: usize,
}

impl LineCounter<'_> {
    /// Moves to the first byte from `record_offset` on that is not a line break, and returns its line.
    fn advance_to_record(&mut self, record_offset: usize) -> usize {
        let start = self.offset;
        self.offset = start.max(record_offset);
        let rest = self.text[self.offset..].iter();
        self.offset += rest.take_while(|&&byte| is_line_break(byte)).count();
        let is_line_end = |index: &usize| !self.text[start + index..].starts_with(b"\r\n");
        let breaks = memchr::memchr2_iter(b'\r', b'\n', &self.text[start..self.offset]);
        self.line += breaks.filter(is_line_end).count();
        self.line
    }
}
