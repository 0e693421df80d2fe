//! Writes users' text so that it stays text in a spreadsheet and in a terminal.

use std::borrow::Cow;

///  Where a spreadsheet that expects another separator starts a cell, even between quotes.
const CELL_BOUNDARIES: [char; 5] = [';', '\t', '|', '\r', '\n'];

/// Apostrophes are skipped too, so that [`unescape_formula`] can tell `'-1` from an escaped `-1`.
fn is_formula(part: &str) -> bool {
    part.trim_start_matches(|character: char| {
        character.is_whitespace() || matches!(character, '"' | '\'')
    })
    .starts_with(['=', '+', '-', '@'])
}

/// Prefixes an apostrophe to each part of `text` that a spreadsheet would evaluate as a formula.
pub(crate) fn escape_formula(text: &str) -> Cow<'_, str> {
    let parts = text.split_inclusive(CELL_BOUNDARIES);
    if !parts.clone().any(is_formula) {
        return Cow::Borrowed(text);
    }
    parts
        .flat_map(|part| [if is_formula(part) { "'" } else { "" }, part])
        .collect()
}

/// The inverse of [`escape_formula`].
pub(crate) fn unescape_formula(text: &str) -> Cow<'_, str> {
    (text.split_inclusive(CELL_BOUNDARIES))
        .map(|part| (part.strip_prefix('\'').filter(|rest| is_formula(rest))).unwrap_or(part))
        .collect()
}

/// Replaces the characters that move the cursor or reverse the text direction.
pub fn escape_terminal_text(text: &str) -> String {
    let is_unsafe = |character: char| {
        character.is_control()
            || matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    text.replace(is_unsafe, " ")
}

/// Like [`write_csv`], with last columns that name the same banks in each row.
pub(crate) fn write_result_csv<'a>(
    header: &[&str],
    rows: impl Iterator<Item = impl IntoIterator<Item = Cow<'a, str>>>,
    bank_columns: &[(&str, &[String])],
) -> String {
    let format_cell = |banks: &[String]| escape_formula(&banks.join(" ")).into_owned();
    let (names, cells): (Vec<_>, Vec<_>) = (bank_columns.iter())
        .map(|&(name, banks)| (name, format_cell(banks)))
        .unzip();
    let rows = rows.map(|row| row.into_iter().chain(cells.iter().cloned().map(Cow::Owned)));
    write_csv(&[header, &names].concat(), rows)
}

/// Writes a header and rows of the same length.
pub(crate) fn write_csv<'a>(
    header: &[&str],
    rows: impl Iterator<Item = impl IntoIterator<Item = Cow<'a, str>>>,
) -> String {
    let write_rows = || -> csv::Result<Vec<u8>> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.write_record(header)?;
        for row in rows {
            for cell in row {
                writer.write_field(cell.as_bytes())?;
            }
            writer.write_record(None::<&[u8]>)?;
        }
        Ok(writer.into_inner().map_err(|error| error.into_error())?)
    };
    let bytes = write_rows().expect("rows have the length of the header");
    String::from_utf8(bytes).expect("cells are UTF-8")
}

/// Returns one line per row, with two spaces between the columns. A cell that is longer than
/// `max_width` does not widen its column.
pub fn align_columns<const N: usize>(
    rows: &[[impl AsRef<str>; N]],
    right_aligned_columns: &[usize],
    max_width: usize,
) -> String {
    let widths: [usize; N] = std::array::from_fn(|column| {
        let lengths = rows.iter().map(|row| row[column].as_ref().chars().count());
        lengths.max().unwrap_or(0).min(max_width)
    });
    let mut table = String::new();
    for row in rows {
        let cells = (0..N).filter(|&column| widths[column] > 0).map(|column| {
            let (cell, width) = (row[column].as_ref(), widths[column]);
            match right_aligned_columns.contains(&column) {
                true => format!("{cell:>width$}  "),
                false => format!("{cell:<width$}  "),
            }
        });
        table.extend([String::from_iter(cells).trim_end(), "\n"]);
    }
    table
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_separator_turns_a_part_of_a_cell_into_a_formula() {
        for (text, expected) in [
            ("a;=1+1", "a;'=1+1"),
            ("-a\t @b\n\"+c", "'-a\t' @b\n'\"+c"),
            ("a-b; c=d", "a-b; c=d"),
        ] {
            assert_eq!(escape_formula(text), expected);
        }
    }
}
