//! Refuses the IDs and groups of a list that an export has replaced or reformatted.
//!
//! Counterparties with the group `NULL` would be added up, and those with `1001.0` would be
//! separated from their parent `1001`.

use std::cell::LazyCell;

use foldhash::{HashMap, HashSet};

use crate::counterparties::{CounterpartyList, normalize_id};
use crate::error::{FileErrorKind, truncate_cell};
use crate::table::cell::is_any_of;

/// How databases, data frames and people write a missing value.
const MISSING_VALUES: &[&str] = &[
    "null",
    "(null)",
    "<null>",
    "[null]",
    "\\n",
    "nan",
    "nat",
    "<na>",
    "n/a",
    "n.a.",
    "n.a",
    "n/v",
    "k.a.",
    "(blank)",
    "(empty)",
    "(leer)",
    "(none)",
    "undefined",
];

/// Missing values that can also be a category, as `NA` is among regions.
const AMBIGUOUS_VALUES: &[&str] = &[
    "na",
    "none",
    "nil",
    "unknown",
    "missing",
    "blank",
    "tbd",
    "not applicable",
    "not available",
    "no group",
];

/// A `group_id` column with more distinct names holds companies, not regions.
const MAX_REGION_COUNT: usize = 8;

/// The longest ISO code of a country.
const MAX_COUNTRY_CODE_BYTES: usize = 3;

/// The error values of spreadsheets that do not end in `!` or `?`.
const ERROR_VALUES: &[&str] = &[
    "#n/a", "#na", "#nv", "#n/b", "#n/d", "#n/v", "#н/д", "#n/a n/a",
];

/// Refuses an `id` that is a spreadsheet's error value, or its rounded display of a long number.
pub(crate) fn check_exported_id(column: &'static str, id: &str) -> Result<(), FileErrorKind> {
    if id.starts_with('#') && (id.ends_with(['!', '?', '#']) || is_any_of(ERROR_VALUES, id)) {
        return Err(build_missing_value_error(column, id));
    }
    if let [
        b'1'..=b'9',
        digits @ ..,
        b'E' | b'e',
        b'+',
        b'0'..=b'9',
        b'0'..=b'9',
    ] = id.as_bytes()
        && digits
            .iter()
            .all(|byte| matches!(byte, b'0'..=b'9' | b'.' | b','))
    {
        return Err(build_number_error(column, id, "a rounded number"));
    }
    Ok(())
}

/// Checks `groups`, the row index and the text of each cell of `column` that groups the rows of
/// `list`. An error has the row index.
pub(crate) fn check_group_ids<'a>(
    column: &'static str,
    list: &CounterpartyList,
    groups: impl Iterator<Item = (usize, &'a str)> + Clone,
) -> Result<(), (usize, FileErrorKind)> {
    let ids = list.iter_counterparties().map(|row| row.id);
    let listed_ids = LazyCell::new(|| HashSet::from_iter(ids.clone().map(normalize_id)));
    let is_listed = |text: &str| listed_ids.contains(&normalize_id(text));
    let texts = groups.clone().map(|(_, text)| text);
    let has_empty_cell = LazyCell::new(|| texts.clone().any(str::is_empty));
    let has_categories = LazyCell::new(|| {
        let mut others = texts
            .clone()
            .filter(|text| !is_any_of(AMBIGUOUS_VALUES, text))
            .peekable();
        others.peek().is_some()
            && others
                .all(|text| text.len() > 1 && !text.contains(char::is_numeric) && !is_listed(text))
    });
    let has_regions = LazyCell::new(|| {
        (texts.clone()).all(|text| text.len() <= MAX_COUNTRY_CODE_BYTES)
            || HashSet::from_iter(texts.clone().map(normalize_id)).len() <= MAX_REGION_COUNT
    });
    // The names of companies look like categories, so a `group_id` is one only as the region `NA`.
    let is_category = |text: &str| {
        *has_categories && (column != "group_id" || is_any_of(&["na"], text) && *has_regions)
    };
    // A lookup of an empty cell gives 0. Groups that are numbered from 0 also have 1.
    let is_zero_missing = LazyCell::new(|| {
        let is_id = |text: &str| {
            is_listed(text) || column == "group_id" && text.contains(char::is_alphabetic)
        };
        texts.clone().any(is_id) && !texts.clone().any(|text| text == "1")
    });
    // For each integer that is written like `1001.0` anywhere, whether it is also written without that.
    let float_spellings = LazyCell::new(|| {
        let integers = texts.clone().chain(ids.clone()).filter_map(parse_integer);
        let floats = integers.clone().filter(|&(_, is_float)| is_float);
        let mut spellings = HashMap::from_iter(floats.map(|(digits, _)| (digits, false)));
        for (digits, _) in integers.filter(|&(_, is_float)| !is_float) {
            spellings
                .entry(digits)
                .and_modify(|has_both| *has_both = true);
        }
        spellings
    });
    for (index, text) in groups.filter(|(_, text)| !text.is_empty()) {
        check_exported_id(column, text).map_err(|kind| (index, kind))?;
        let is_missing = is_any_of(MISSING_VALUES, text)
            || text
                .chars()
                .all(|character| "-\u{2013}\u{2014}.?".contains(character))
            || is_any_of(AMBIGUOUS_VALUES, text) && !*has_empty_cell && !is_category(text)
            || text == "0" && !*has_empty_cell && *is_zero_missing;
        if is_missing && !is_listed(text) {
            return Err((index, build_missing_value_error(column, text)));
        }
        if parse_integer(text).is_some_and(|(digits, _)| float_spellings.get(digits) == Some(&true))
            && !is_listed(text)
        {
            let cause = "a number that the list writes both with and without decimal places";
            return Err((index, build_number_error(column, text, cause)));
        }
    }
    Ok(())
}

/// Returns the significant digits of an integer, and whether it is written like `1001.0`.
fn parse_integer(text: &str) -> Option<(&str, bool)> {
    let (digits, zeros) = text.split_once(['.', ',']).unwrap_or((text, ""));
    let is_integer = digits.parse::<i128>().is_ok()
        && zeros.len() <= 2
        && zeros.bytes().all(|byte| byte == b'0');
    is_integer.then(|| (digits.trim_start_matches('0'), !zeros.is_empty()))
}

fn build_missing_value_error(column: &'static str, text: &str) -> FileErrorKind {
    let text = truncate_cell(text);
    FileErrorKind::MissingValueId { column, text }
}

fn build_number_error(column: &'static str, text: &str, cause: &'static str) -> FileErrorKind {
    let text = truncate_cell(text);
    FileErrorKind::InexactId {
        column,
        text,
        cause,
    }
}
