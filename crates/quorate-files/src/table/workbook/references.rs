//! Rewrites a formula so that it refers to cells directly: without shared formulas, defined names,
//! tables or the name of its own sheet.

use std::rc::Rc;

use foldhash::{HashMap, HashSet};

use super::formula::parse_reference;
use super::package::{SheetEntry, Workbook};
use super::tokens::{iter_tokens, unquote_sheet_name};
use super::xml::XmlReader;
use crate::error::{FileErrorKind, check_limit};

/// The text of all formulas that are resolved for one sheet. Many cells can share a long one.
const MAX_RESOLVED_BYTES: usize = 512 << 20;

/// Names can refer to other names, up to this depth.
const MAX_NAME_DEPTH: usize = 4;

/// The column index and the line of a cell.
pub(super) type Position = (usize, usize);

/// A rectangle of cells.
#[derive(Clone)]
pub(super) struct CellRange {
    pub(super) is_in_other_sheet: bool,
    pub(super) first: Position,
    pub(super) last: Position,
}

/// Parses the range that the `tokens` of a resolved formula start with. Also returns the remaining tokens.
pub(super) fn parse_range<'a>(tokens: &'a [&'a str]) -> Option<(CellRange, &'a [&'a str])> {
    let (is_in_other_sheet, tokens) = match tokens {
        [_, "!", rest @ ..] => (true, rest),
        _ => (false, tokens),
    };
    let (mut first, last, rest) = match tokens {
        [_, "(", ..] => return None,
        [first, ":", last, rest @ ..] => (parse_reference(first)?, parse_reference(last)?, rest),
        [cell, rest @ ..] => {
            let cell = parse_reference(cell).filter(|&(_, line)| line != usize::MAX)?;
            (cell, cell, rest)
        }
        [] => return None,
    };
    if first.1 == usize::MAX {
        first.1 = 1;
    }
    let range = CellRange {
        is_in_other_sheet,
        first,
        last,
    };
    (first.0 <= last.0 && first.1 <= last.1).then_some((range, rest))
}

/// The text of a formula, which other cells may share.
#[derive(Clone)]
pub(super) struct Formula {
    pub(super) text: Rc<str>,
    /// The cell that the relative references of `text` are written for.
    pub(super) anchor: Position,
}

/// A range that formulas name, as in `Loans[ead]`.
pub(super) struct NamedTable {
    sheet_name: String,
    /// The column index and the line of the first cell below the header.
    first_cell: Position,
    /// The last line above the table's own totals.
    last_line: usize,
    /// The first and the last cell, with the header and the totals.
    corners: [Position; 2],
    /// The position of each column, by lower-case name.
    column_positions: HashMap<String, usize>,
}

impl NamedTable {
    /// Returns the lower-case name and the table that `text` defines in `sheet`.
    pub(super) fn parse_part(
        text: &str,
        sheet: &SheetEntry,
    ) -> Result<Option<(String, Self)>, FileErrorKind> {
        let mut reader = XmlReader::new(text);
        let Some(element) = reader.find_element("table")? else {
            return Ok(None);
        };
        let range = element.get_attribute("ref")?.unwrap_or_default();
        let corners = (range.split_once(':'))
            .and_then(|(first, last)| parse_reference(first).zip(parse_reference(last)));
        let (Some(name), Some((first, last))) = (element.get_attribute("displayName")?, corners)
        else {
            return Ok(None);
        };
        let header_count = element.parse_attribute("headerRowCount")?.unwrap_or(1);
        let totals_count = element.parse_attribute("totalsRowCount")?.unwrap_or(0);
        let mut table = Self {
            sheet_name: sheet.name.clone(),
            first_cell: (first.0, first.1.saturating_add(header_count)),
            last_line: last.1.saturating_sub(totals_count),
            corners: [first, last],
            column_positions: HashMap::default(),
        };
        for position in 0..=last.0.saturating_sub(first.0) {
            if let Some(column) = reader.find_element("tableColumn")? {
                let name = column.get_attribute("name")?.unwrap_or_default();
                table.column_positions.insert(name.to_lowercase(), position);
            }
        }
        Ok(Some((name.to_lowercase(), table)))
    }

    /// Returns the cells that `selector`, such as `[ead]` or `[[#This Row],[drawn]:[undrawn]]`, names at `line`.
    /// A selector without columns needs `has_whole_tables`.
    fn format_range(&self, selector: &str, line: usize, has_whole_tables: bool) -> Option<String> {
        let inner = strip_brackets(selector)?;
        let (specifier, inner) = match inner.split_once("],") {
            Some((specifier, columns)) if specifier.starts_with("[#") => {
                (&specifier[1..], columns.trim_start())
            }
            _ if inner.starts_with('#') => (inner, ""),
            _ => ("#Data", inner),
        };
        let lines = match specifier {
            "#This Row" => [line; 2],
            "#Data" => [self.first_cell.1, self.last_line],
            "#All" => self.corners.map(|corner| corner.1),
            _ => return None,
        };
        if inner.is_empty() {
            let [first, last] =
                [0, 1].map(|corner| format_position((self.corners[corner].0, lines[corner])));
            return has_whole_tables.then(|| format!("{first}:{last}"));
        }
        let names = match Vec::from_iter(iter_tokens(inner))[..] {
            _ if !inner.starts_with('[') => [inner; 2],
            [name] => [strip_brackets(name)?; 2],
            [first, ":", last] => [strip_brackets(first)?, strip_brackets(last)?],
            _ => return None,
        };
        let [first, last] = [0, 1].map(|corner| {
            // An apostrophe escapes the next character.
            let parts = names[corner].split("''").map(|part| part.replace('\'', ""));
            let name = Vec::from_iter(parts).join("'").to_lowercase();
            let letters = format_column(self.first_cell.0 + self.column_positions.get(&name)?);
            Some(format!("{letters}{}", lines[corner]))
        });
        Some(if first == last {
            first?
        } else {
            format!("{}:{}", first?, last?)
        })
    }
}

fn strip_brackets(text: &str) -> Option<&str> {
    text.strip_prefix('[')?.strip_suffix(']')
}

pub(super) struct FormulaResolver<'a> {
    workbook: &'a Workbook,
    resolved_bytes: usize,
    /// Whether whole tables are resolved. A lookup in the amounts' own table would then seem to total them.
    pub(super) has_whole_tables: bool,
}

impl<'a> FormulaResolver<'a> {
    pub(super) fn new(workbook: &'a Workbook) -> Self {
        Self {
            workbook,
            resolved_bytes: 0,
            has_whole_tables: false,
        }
    }

    /// Returns the cells such as `$H$2` that `formula` reads in every row, also under a defined name.
    pub(super) fn list_parameters(
        &self,
        formula: &Formula,
        sheet: &SheetEntry,
    ) -> HashSet<Position> {
        let tokens = iter_tokens(&formula.text)
            .flat_map(|token| iter_tokens(self.workbook.find_name(token, sheet).unwrap_or(token)));
        (tokens.filter(|token| token.rfind('$').is_some_and(|offset| offset > 0)))
            .filter_map(parse_reference)
            .collect()
    }

    /// Returns the text that `formula` has at `position` of `sheet`.
    pub(super) fn resolve_formula(
        &mut self,
        formula: &Formula,
        sheet: &SheetEntry,
        position: Position,
    ) -> Result<String, FileErrorKind> {
        self.resolve_text(&formula.text, sheet, [formula.anchor, position], 0)
    }

    fn resolve_text(
        &mut self,
        source: &str,
        sheet: &SheetEntry,
        [anchor, position]: [Position; 2],
        depth: usize,
    ) -> Result<String, FileErrorKind> {
        self.resolved_bytes += source.len();
        check_limit(
            "the size of all formulas in bytes",
            self.resolved_bytes,
            MAX_RESOLVED_BYTES,
        )?;
        let workbook = self.workbook;
        let (mut text, mut tokens) = (String::new(), iter_tokens(source).peekable());
        while let Some(token) = tokens.next() {
            let next_token = tokens.peek().copied().unwrap_or_default();
            // `[1]Sheet1!A1` and `[1]!Loans[ead]` are in another workbook.
            let is_local = !text.ends_with([']', '!']);
            if is_local && next_token == "!" && sheet.has_name(&unquote_sheet_name(token)) {
                tokens.next();
            } else if is_local
                && !workbook.tables.is_empty()
                && (next_token.starts_with('[')
                    || !matches!(next_token, "(" | "!" | ":") && !text.ends_with(':'))
                && let Some(table) = workbook.tables.get(&token.to_lowercase())
                && let selector = Some(next_token).filter(|token| token.starts_with('['))
                && let Some(range) =
                    table.format_range(selector.unwrap_or("[]"), position.1, self.has_whole_tables)
            {
                tokens.next_if(|_| selector.is_some());
                if table.sheet_name != sheet.name {
                    text += &format!("'{}'!", table.sheet_name.replace('\'', "''"));
                }
                text += &range;
            } else if matches!(next_token, "(" | "!") || next_token.starts_with('[') {
                text += token;
            } else if let Some((_, line)) = parse_reference(token)
                && (line != usize::MAX || next_token == ":" || text.ends_with(':'))
            {
                text +=
                    &shift_reference(token, anchor, position).unwrap_or_else(|| "#REF!".to_owned());
            } else if is_local
                && depth < MAX_NAME_DEPTH
                && let Some(definition) = workbook.find_name(token, sheet)
            {
                let definition = self.resolve_text(definition, sheet, [position; 2], depth + 1)?;
                let has_operator = iter_tokens(&definition).any(|token| "+-*/^&%".contains(token));
                text += &if has_operator {
                    format!("({definition})")
                } else {
                    definition
                };
            } else {
                text += token;
            }
        }
        Ok(text)
    }
}

/// Returns whether all references of `formula` are like `$B$7`.
pub(super) fn has_absolute_references(formula: &str) -> bool {
    let next_tokens = iter_tokens(formula).skip(1).chain([""]);
    iter_tokens(formula)
        .zip(next_tokens)
        .all(|(token, next_token)| match parse_reference(token) {
            _ if matches!(next_token, "(" | "!") => true,
            Some((_, usize::MAX)) => next_token != ":" || token.starts_with('$'),
            Some(_) => token.matches('$').count() == 2,
            None => true,
        })
}

/// Returns `reference` as a copy from the cell `anchor` to the cell `position` changes it.
fn shift_reference(reference: &str, anchor: Position, position: Position) -> Option<String> {
    let (mut column_index, mut line) = parse_reference(reference)?;
    if !reference.starts_with('$') {
        column_index = (column_index + position.0).checked_sub(anchor.0)?;
    }
    if line == usize::MAX {
        return Some(format_column(column_index));
    }
    if !reference[1..].contains('$') {
        line = line.checked_add(position.1)?.checked_sub(anchor.1)?;
    }
    Some(format_position((column_index, line)))
}

/// Returns a reference like `B7`.
pub(super) fn format_position((column_index, line): Position) -> String {
    format!("{}{line}", format_column(column_index))
}

fn format_column(column_index: usize) -> String {
    let prefix = (column_index / 26)
        .checked_sub(1)
        .map_or_else(String::new, format_column);
    format!("{prefix}{}", char::from(b'A' + (column_index % 26) as u8))
}
