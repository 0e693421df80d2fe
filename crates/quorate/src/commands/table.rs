//! Aligned text for terminals.

use quorate_api::names::format_list;
use quorate_files::escape_terminal_text;
use quorate_types::names::MAX_LISTED_NAME_COUNT;
use serde::Serialize;
use serde_json::Value;

/// A longer cell does not widen its column.
const MAX_COLUMN_WIDTH: usize = 128;

/// Returns `header` and `rows` in left-aligned columns.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(header.map(str::to_owned))
        .chain(rows)
        .collect();
    quorate_files::align_columns(&rows, &[], MAX_COLUMN_WIDTH)
}

/// Returns `record` as JSON, or with one field per line. The field of a long list has its length, and each
/// item follows the record on a line of its own, after the name of the field.
pub fn format_record(record: &impl Serialize, is_json: bool) -> serde_json::Result<String> {
    if is_json {
        return serde_json::to_string_pretty(record);
    }
    let record = serde_json::to_value(record)?;
    let fields = record.as_object().into_iter().flatten();
    let width = fields
        .clone()
        .map(|(name, _)| name.len())
        .max()
        .unwrap_or(0);
    let (mut text, mut lists) = (String::new(), String::new());
    for (name, value) in fields {
        let format_line = |value: &Value| format!("{name:width$}  {}\n", format_value(value));
        match value.as_array() {
            Some(items) if items.len() > MAX_LISTED_NAME_COUNT => {
                text += &format_line(&format!("{}, listed below", items.len()).into());
                lists.push('\n');
                lists.extend(items.iter().map(format_line));
            }
            _ => text += &format_line(value),
        }
    }
    Ok(text + &lists)
}

fn format_value(value: &Value) -> String {
    match value {
        Value::Null => "-".to_owned(),
        Value::String(text) => escape_terminal_text(text),
        Value::Array(items) => format_list(&Vec::from_iter(items.iter().map(format_value))),
        Value::Object(fields) => {
            let fields = fields
                .iter()
                .map(|(name, value)| format!("{name}={}", format_value(value)));
            Vec::from_iter(fields).join(" ")
        }
        _ => value.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_is_counted_in_the_record_and_listed_after_it() {
        let record = serde_json::json!({"banks": Vec::from_iter(1..=20), "state": "running"});
        let text = format_record(&record, false).unwrap();
        assert!(
            text.starts_with("banks  20, listed below\nstate  running\n\nbanks  1\n"),
            "{text}"
        );
        assert!(text.ends_with("banks  20\n"));
    }

    #[test]
    fn a_value_has_no_json_syntax_and_only_control_characters_are_replaced() {
        let value = serde_json::json!([{"bank": "the input's \u{1b}", "seconds": 3}]);
        assert_eq!(format_value(&value), "bank=the input's   seconds=3");
    }
}
