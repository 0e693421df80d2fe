//! Splits CSV text into records. A line without a quote is not copied.

use std::ops::Range;

use csv_core::{ReadFieldResult, ReaderBuilder};
use zeroize::Zeroizing;

use super::cell::trim_padding;
use crate::amount::is_numeric;
use crate::error::{FileErrorKind, LineError, check_limit};
use crate::group_ids::is_placeholder;

/// The longest record, which bounds the memory for the cells of a row.
const MAX_LINE_BYTES: usize = 1 << 20;

pub(super) struct Record<'a> {
    /// The first line, counted as an editor does.
    pub(super) line: usize,
    /// Whether a line break or a closing quote shows that the last cell is complete.
    pub(super) is_terminated: bool,
    has_quote: bool,
    text: &'a str,
    cell_ranges: &'a [Range<usize>],
}

impl<'a> Record<'a> {
    pub(super) fn get_cell_count(&self) -> usize {
        self.cell_ranges.len()
    }

    /// Returns the trimmed text of the cell at `index`, which is empty past the end of the record.
    #[inline]
    pub(super) fn get_text(&self, index: usize) -> &'a str {
        let text = (self.cell_ranges.get(index))
            .map_or("", |range| trim_padding(&self.text[range.clone()]));
        // Exports write `="007"`, so that a spreadsheet keeps the leading zeros.
        match text.as_bytes() {
            [b'=', b'"', inner @ .., b'"'] if !inner.contains(&b'"') => {
                trim_padding(&text[2..text.len() - 1])
            }
            _ => text,
        }
    }

    /// Returns whether the cell at `index`, from 2 on, may be the rest of the previous one, as in
    /// `A,Acme, Inc.`. A record that has quotes, or a space after its first separator, is not split.
    pub(super) fn may_continue_text(&self, index: usize) -> bool {
        let get_source = |index: usize| &self.text[self.cell_ranges[index].clone()];
        (get_source(index).strip_prefix(' '))
            .is_some_and(|text| text.starts_with(char::is_alphabetic))
            && !self.has_quote
            && !get_source(1).starts_with(' ')
            && !self.get_text(index - 1).is_empty()
    }

    /// Returns the text of the cells from `first_index` on.
    pub(super) fn iter_texts(&self, first_index: usize) -> impl Iterator<Item = &'a str> + Clone {
        (first_index..self.get_cell_count()).map(|index| self.get_text(index))
    }
}

pub(super) struct RecordReader<'a> {
    whole_text: &'a str,
    /// Whether the text is known to quote its cells, so that no quote is a stray one.
    has_quoting: bool,
    remaining_text: &'a str,
    line: usize,
    separator: u8,
    parser: csv_core::Reader,
    unquoted_bytes: Zeroizing<Vec<u8>>,
    cell_ranges: Vec<Range<usize>>,
}

impl<'a> RecordReader<'a> {
    pub(super) fn new(text: &'a str, separator: u8) -> Self {
        Self {
            whole_text: text,
            has_quoting: false,
            remaining_text: text,
            line: 1,
            separator,
            parser: ReaderBuilder::new().delimiter(separator).build(),
            unquoted_bytes: Zeroizing::default(),
            cell_ranges: Vec::new(),
        }
    }

    /// Returns the next record that is not an empty line.
    #[inline]
    pub(super) fn read_record(&mut self) -> Result<Option<Record<'_>>, LineError> {
        let break_count = self
            .remaining_text
            .bytes()
            .take_while(|&byte| is_line_break(byte))
            .count();
        self.skip_bytes(break_count);
        let (text, line) = (self.remaining_text, self.line);
        if text.is_empty() {
            return Ok(None);
        }
        self.cell_ranges.clear();
        let bytes = text.as_bytes();
        let end = memchr::memchr3(b'\n', b'\r', b'"', bytes).unwrap_or(bytes.len());
        check_line_length(end).map_err(|kind| kind.attach_line(line))?;
        if bytes.get(end) == Some(&b'"') {
            return self
                .read_quoted_record()
                .map(Some)
                .map_err(|kind| kind.attach_line(line));
        }
        let mut start = 0;
        for index in memchr::memchr_iter(self.separator, &bytes[..end]) {
            self.cell_ranges.push(start..index);
            start = index + 1;
        }
        self.cell_ranges.push(start..end);
        self.remaining_text = &text[end..];
        Ok(Some(Record {
            line,
            is_terminated: end < bytes.len(),
            has_quote: false,
            text,
            cell_ranges: &self.cell_ranges,
        }))
    }

    fn read_quoted_record(&mut self) -> Result<Record<'_>, FileErrorKind> {
        let (source, line) = (self.remaining_text, self.line);
        let (mut read_bytes, mut source_start, mut start, mut end) = (0, 0, 0, 0);
        // The most separators within a cell of several lines whose quote follows a space.
        let mut enclosed_separator_count = None;
        loop {
            if read_bytes == source_start {
                let (space_bytes, separator_count) =
                    measure_spaced_quote(&source[read_bytes..], self.separator.into());
                enclosed_separator_count = enclosed_separator_count.max(separator_count);
                read_bytes += space_bytes;
                source_start = read_bytes;
            }
            if end == self.unquoted_bytes.len() {
                self.unquoted_bytes.resize(2 * end + 256, 0);
            }
            let (result, input_bytes, output_bytes) = (self.parser).read_field(
                &source.as_bytes()[read_bytes..],
                &mut self.unquoted_bytes[end..],
            );
            read_bytes += input_bytes;
            end += output_bytes;
            if let Err(error) = check_line_length(read_bytes.saturating_sub(1)) {
                let is_multiline = self.unquoted_bytes[start..end]
                    .iter()
                    .copied()
                    .any(is_line_break);
                return Err(if is_multiline {
                    FileErrorKind::UnclosedQuote
                } else {
                    error
                });
            }
            if matches!(
                result,
                ReadFieldResult::InputEmpty | ReadFieldResult::OutputFull
            ) {
                continue;
            }
            // The parser would join the text before and after a closing quote, as in `"100"5`.
            let cell_source =
                source[source_start..read_bytes].trim_end_matches(|character: char| {
                    character.is_whitespace() || character == self.separator.into()
                });
            if has_text_after_quote(cell_source)? {
                self.unquoted_bytes.truncate(start);
                self.unquoted_bytes.extend(cell_source.bytes());
                end = self.unquoted_bytes.len();
            }
            self.cell_ranges.push(start..end);
            (source_start, start) = (read_bytes, end);
            if result != (ReadFieldResult::Field { record_end: false }) {
                break;
            }
        }
        // Stray quotes in one column of two rows enclose the separators of a whole row.
        if enclosed_separator_count.is_some_and(|count| count + 1 >= self.cell_ranges.len()) {
            return Err(FileErrorKind::AmbiguousQuote);
        }
        self.skip_bytes(read_bytes);
        let text = str::from_utf8(&self.unquoted_bytes[..end])
            .expect("the parser removes whole characters");
        let record = Record {
            line,
            is_terminated: source[..read_bytes].ends_with(['\r', '\n', '"']),
            has_quote: true,
            text,
            cell_ranges: &self.cell_ranges,
        };
        let separator = self.separator.into();
        if !self.has_quoting && has_separate_rows(&record, &source[..read_bytes], separator) {
            let mut lines = self.whole_text.split(['\r', '\n']);
            self.has_quoting = lines.any(|line| has_quoted_separator(line, separator));
            if !self.has_quoting {
                return Err(FileErrorKind::StrayQuotes);
            }
        }
        Ok(record)
    }

    /// Consumes `size_bytes` and counts their line ends. A CRLF counts at its LF.
    #[inline]
    fn skip_bytes(&mut self, size_bytes: usize) {
        let bytes = self.remaining_text.as_bytes();
        let is_line_end =
            |&index: &usize| is_line_break(bytes[index]) && !bytes[index..].starts_with(b"\r\n");
        self.line += (0..size_bytes).filter(is_line_end).count();
        self.remaining_text = &self.remaining_text[size_bytes..];
    }
}

#[inline]
fn check_line_length(size_bytes: usize) -> Result<(), FileErrorKind> {
    check_limit("the line length in bytes", size_bytes, MAX_LINE_BYTES)
}

/// Returns the size of the spaces that `text` starts with, if a quoted cell follows them, and the
/// number of separators within that cell if it has several lines. A quote is text if the next one
/// is missing or starts a cell of a later line.
fn measure_spaced_quote(text: &str, separator: char) -> (usize, Option<usize>) {
    let is_space = |character: char| {
        character.is_whitespace() && ![separator, '\r', '\n'].contains(&character)
    };
    let cell = text.trim_start_matches(is_space);
    let space_bytes = text.len() - cell.len();
    let Some(content) = cell.strip_prefix('"').filter(|_| space_bytes > 0) else {
        return (0, None);
    };
    let Some(end) = find_closing_quote(content) else {
        return (0, None);
    };
    let (content, rest) = (&content[..end], &content[end + 1..]);
    if !has_line_break(content) {
        return (space_bytes, None);
    }
    let is_boundary = |character: Option<char>| {
        character.is_none_or(|character| [separator, '\r', '\n'].contains(&character))
    };
    if is_boundary(content.trim_end_matches(is_space).chars().next_back())
        && !is_boundary(rest.trim_start_matches(is_space).chars().next())
    {
        return (0, None);
    }
    (space_bytes, Some(content.matches(separator).count()))
}

/// Returns whether the `source` of `record` is also several rows of an export that quotes nothing: each line
/// has as many cells as `record`, and no text where that has a number. In prose, a space follows a separator.
fn has_separate_rows(record: &Record<'_>, source: &str, separator: char) -> bool {
    let is_row = |line: &str| {
        line.split(separator).count() == record.get_cell_count()
            && (line.split(separator).map(trim_padding))
                .zip(record.iter_texts(0))
                .all(|(cell, text)| !is_numeric(text) || is_numeric(cell) || is_placeholder(cell))
    };
    let is_unspaced =
        |content: &str| (content.split(separator).skip(1)).all(|cell| !cell.starts_with(' '));
    let mut lines = source.split(['\r', '\n']).filter(|line| !line.is_empty());
    has_line_break(source.trim_end())
        && record.get_cell_count() > 1
        && matches!(Vec::from_iter(source.split('"'))[..], [_, content, _] if is_unspaced(content))
        && lines.all(is_row)
}

/// Returns whether `line` has a quoted cell with a separator and other text.
fn has_quoted_separator(line: &str, separator: char) -> bool {
    Vec::from_iter(line.split('"'))
        .windows(3)
        .step_by(2)
        .any(|parts| {
            (parts[0].is_empty() || parts[0].ends_with(separator))
                && parts[1].trim_matches(separator).contains(separator)
                && (parts[2].is_empty() || parts[2].starts_with(separator))
        })
}

/// Returns the offset of the first quote of `content` that is not doubled.
fn find_closing_quote(content: &str) -> Option<usize> {
    let mut end = content.find('"')?;
    while content[end + 1..].starts_with('"') {
        end += 2 + content[end + 2..].find('"')?;
    }
    Some(end)
}

/// Returns whether the source of a cell continues after its closing quote. Refuses a quote that the
/// file does not close, or that only a later row seems to close.
fn has_text_after_quote(cell_source: &str) -> Result<bool, FileErrorKind> {
    let Some(content) = cell_source.strip_prefix('"') else {
        return Ok(false);
    };
    let end = find_closing_quote(content).ok_or(FileErrorKind::UnclosedQuote)?;
    let has_text = !trim_padding(&content[end + 1..]).is_empty();
    if has_text && has_line_break(cell_source) {
        return Err(FileErrorKind::UnclosedQuote);
    }
    Ok(has_text)
}

fn has_line_break(text: &str) -> bool {
    memchr::memchr2(b'\r', b'\n', text.as_bytes()).is_some()
}

fn is_line_break(byte: u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}
