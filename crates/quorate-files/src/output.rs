//! Writes users' text so that it stays text in a spreadsheet and in a terminal.

use std::borrow::Cow;

/// Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
pub(crate) fn escape_formula(text: &str) -> Cow<'_, str> {
    if text.trim_start().starts_with(['=', '+', '-', '@']) {
        Cow::Owned(format!("'{text}"))
    } else {
        Cow::Borrowed(text)
    }
}

/// Replaces the characters that move the cursor or reverse the text direction.
pub(crate) fn escape_terminal_text(text: &str) -> String {
    let is_unsafe = |character: char| {
        character.is_control()
            || matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    text.replace(is_unsafe, " ")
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
