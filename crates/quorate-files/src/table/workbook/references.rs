//! Rewrites the references of a formula that name a sheet or a table as ranges of cells.

use std::borrow::Cow;

use foldhash::HashMap;

use super::formula::parse_reference;
use super::package::{SheetEntry, Workbook};
use super::xml::XmlReader;
use crate::error::FileErrorKind;

/// Spreadsheets allow 8,192 characters.
const MAX_FORMULA_BYTES: usize = 32 << 10;

/// A range that formulas name, as in `Loans[ead]`.
pub(super) struct NamedTable {
    sheet_name: String,
    /// The column index and the line of the first cell below the header.
    first_cell: (usize, usize),
    /// The last line above the table's own totals.
    last_line: usize,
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

    /// Returns the cells of the column `name` as a formula in `sheet` would write them.
    fn format_range(&self, name: &str, sheet: &SheetEntry) -> Option<String> {
        // An apostrophe escapes the next character.
        let name = name
            .replace("''", "\0")
            .replace('\'', "")
            .replace('\0', "'")
            .to_lowercase();
        let position = self.column_positions.get(&name);
        let prefix = match self.sheet_name == sheet.name {
            true => String::new(),
            false => format!("'{}'!", self.sheet_name.replace('\'', "''")),
        };
        let letters = format_column(self.first_cell.0 + position?);
        Some(format!(
            "{prefix}${letters}${}:${letters}${}",
            self.first_cell.1, self.last_line
        ))
    }
}

impl Workbook {
    /// Returns `formula` of `sheet` without the name of that sheet, and with a range for each column of a table.
    pub(super) fn localize_references<'a>(
        &self,
        formula: &'a str,
        sheet: &SheetEntry,
    ) -> Cow<'a, str> {
        if !formula.contains(['!', '[']) || formula.len() > MAX_FORMULA_BYTES {
            return formula.into();
        }
        let is_name_character =
            |character: char| character.is_alphanumeric() || "_.\\".contains(character);
        let formula = formula.replace(&format!("'{}'!", sheet.name.replace('\'', "''")), "");
        let mut text = String::new();
        for part in formula.split_inclusive(['!', ']']) {
            let (head, column) = part
                .rsplit_once('[')
                .unwrap_or((part.strip_suffix('!').unwrap_or(""), ""));
            let prefix = head.trim_end_matches(is_name_character);
            let name = &head[prefix.len()..];
            // `[1]Sheet1!A1` and `[1]!Loans[ead]` are in another workbook.
            let is_external = prefix.is_empty() && text.ends_with([']', '!']);
            let range = match column.strip_suffix(']') {
                _ if is_external => None,
                Some(column) => (self.tables.get(&name.to_lowercase()))
                    .and_then(|table| table.format_range(column, sheet)),
                None => (part.ends_with('!') && name == sheet.name).then(String::new),
            };
            match range {
                Some(range) => text.extend([prefix, &range]),
                None => text.push_str(part),
            }
        }
        text.into()
    }
}

fn format_column(column_index: usize) -> String {
    let prefix = (column_index / 26)
        .checked_sub(1)
        .map_or_else(String::new, format_column);
    format!("{prefix}{}", char::from(b'A' + (column_index % 26) as u8))
}
