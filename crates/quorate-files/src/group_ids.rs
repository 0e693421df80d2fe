//! Refuses the IDs and groups of a list that an export has replaced or reformatted.
//!
//! Counterparties with the group `NULL` would be added up, and those with `1001.0` would be
//! separated from their parent `1001`.

use std::cell::LazyCell;

use foldhash::{HashMap, HashSet};

use crate::counterparties::{CounterpartyList, normalize_id};
use crate::error::{FileErrorKind, truncate_cell};
use crate::table::cell::{is_any_of, iter_words, normalize_heading};

/// How databases, data frames and people write a missing value, without punctuation and spaces.
const MISSING_VALUES: &[&str] = &["null", "nan", "nat", "undefined"];

/// The same for values that are missing only with punctuation, as in `n/a`, `n. a.` and `(blank)`.
const PUNCTUATED_VALUES: &[&str] = &[
    "na", "nv", "nd", "ka", "blank", "empty", "leer", "vide", "none",
];

/// The same for missing values that can also be a category, as `NA` is among regions.
const AMBIGUOUS_VALUES: &[&str] = &[
    "na",
    "none",
    "nil",
    "unknown",
    "missing",
    "blank",
    "empty",
    "tbd",
    "tbc",
    "notapplicable",
    "notavailable",
    "notassigned",
    "notset",
    "unassigned",
    "ungrouped",
    "nogroup",
    "noparent",
    "standalone",
    "keine",
    "ohne",
    "unbekannt",
    "aucun",
];

/// The words of the regions beside which `NA` is North America.
const REGION_WORDS: &[&str] = &[
    "emea", "apac", "apj", "aspac", "latam", "mena", "mea", "ssa", "cee", "cis", "dach", "eu",
    "eea", "uk", "anz", "row", "europe", "asia", "pacific", "africa", "america", "americas",
    "oceania", "nordics", "latin", "middle", "north", "south", "east", "west", "central", "rest",
    "of", "world",
];

/// The words of the headings under which any text is the ID or the name of a group.
const PARENT_WORDS: &[&str] = &["parent", "group", "lei"];

/// The error values of spreadsheets that do not end in `!` or `?`.
const ERROR_VALUES: &[&str] = &[
    "#n/a", "#na", "#nv", "#n/b", "#n/d", "#n/v", "#н/д", "#n/a n/a",
];

/// Returns whether `text` is like `#N/A`.
pub(crate) fn is_error_value(text: &str) -> bool {
    text.starts_with('#') && (text.ends_with(['!', '?', '#']) || is_any_of(ERROR_VALUES, text))
        || text.starts_with("Err:")
}

/// Returns whether `text` stands for a missing value wherever it is, as `NULL`, `n/a` and `-` do.
fn is_missing_value(text: &str) -> bool {
    is_spelling_of(MISSING_VALUES, text)
        || is_any_of(&["\\n"], text)
        || text.contains(|character: char| "/\\.([<".contains(character))
            && is_spelling_of(PUNCTUATED_VALUES, text)
        || text.chars().all(|character| {
            character.is_ascii_punctuation() && !"$+".contains(character)
                || " \u{2013}\u{2014}\u{2212}\u{2026}".contains(character)
        })
}

/// Returns whether `text` can stand for an empty cell.
pub(crate) fn is_placeholder(text: &str) -> bool {
    is_missing_value(text) || is_error_value(text) || is_spelling_of(AMBIGUOUS_VALUES, text)
}

/// Refuses an `id` that is a spreadsheet's error value, or its rounded display of a long number.
pub(crate) fn check_exported_id(column: &'static str, id: &str) -> Result<(), FileErrorKind> {
    if is_error_value(id) {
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
    check_cells((column, column), list, groups.clone(), groups, true)
}

/// Like [`check_group_ids`] for the `selected` ones among all `groups` of a column, given by its
/// name in errors and its heading.
pub(crate) fn check_selected_group_ids<'a>(
    column: (&'static str, &str),
    list: &CounterpartyList,
    groups: impl Iterator<Item = (usize, &'a str)> + Clone,
    selected: impl Iterator<Item = (usize, &'a str)> + Clone,
) -> Result<(), (usize, FileErrorKind)> {
    check_cells(column, list, groups.clone(), selected.clone(), true)?;
    let has_regions = groups.map(|(_, text)| text).any(is_region);
    // An odd cell in another row may hide a default, so the selection is checked by itself too. Only
    // the region `NA` is exempt, since the other regions are in the other rows.
    let others = (selected.clone()).filter(|(_, text)| *text != "NA" || !has_regions);
    check_cells(column, list, selected, others, false)
}

/// Checks `cells` against what all `groups` show about the values of `column`. Without
/// `is_whole_column`, the gaps between numbered groups show nothing.
fn check_cells<'a>(
    (column, heading): (&'static str, &str),
    list: &CounterpartyList,
    groups: impl Iterator<Item = (usize, &'a str)> + Clone,
    cells: impl Iterator<Item = (usize, &'a str)>,
    is_whole_column: bool,
) -> Result<(), (usize, FileErrorKind)> {
    let ids = list.iter_counterparties().map(|row| row.id);
    let listed_ids = LazyCell::new(|| HashSet::from_iter(ids.clone().map(normalize_id)));
    let is_listed = |text: &str| listed_ids.contains(&normalize_id(text));
    let texts = groups.clone().map(|(_, text)| text);
    let has_empty_cell = LazyCell::new(|| texts.clone().any(str::is_empty));
    let has_categories = LazyCell::new(|| {
        let mut others = texts
            .clone()
            .filter(|text| !is_spelling_of(AMBIGUOUS_VALUES, text))
            .peekable();
        others.peek().is_some()
            && others
                .all(|text| text.len() > 1 && !text.contains(char::is_numeric) && !is_listed(text))
    });
    let has_regions = LazyCell::new(|| {
        let is_country =
            |text: &str| text.len() == 2 && text.bytes().all(|byte| byte.is_ascii_uppercase());
        texts.clone().any(is_region) || *has_categories && texts.clone().all(is_country)
    });
    // The names of companies look like categories, so a `group_id` is one only as the region `NA`.
    let is_category = |text: &str| {
        let is_na = is_spelling_of(&["na"], text);
        is_na && (*has_empty_cell || *has_regions)
            || column != "group_id" && (*has_empty_cell || *has_categories)
    };
    // A lookup of an empty cell gives 0, and other defaults are -1 and `FALSE`. Groups that are numbered from 0 also have 1.
    let is_zero_missing = LazyCell::new(|| {
        let has_parent_heading =
            iter_words(&normalize_heading(heading)).any(|word| is_any_of(PARENT_WORDS, word));
        // `GRP100` is an ID under any heading, and `5y` is not.
        let is_id = |text: &str| {
            is_listed(text)
                || has_parent_heading && text.contains(char::is_alphabetic)
                || text.starts_with(char::is_alphabetic)
                    && text.matches(char::is_numeric).count() > 2
        };
        (texts.clone().any(is_id)
            || has_parent_heading && is_whole_column && has_numeric_ids(texts.clone()))
            && !texts
                .clone()
                .any(|text| is_any_of(&["1", "1.0", "true"], text.trim_start_matches('0')))
    });
    let negative_default = LazyCell::new(|| {
        // In another column, -1 can be a category, or a value of a scale such as -1, 0, 1.
        let is_id = |text: &str| {
            column == "group_id"
                || is_listed(text)
                || text.len() > 1 && text.contains(char::is_numeric) && !text.contains(['.', ','])
        };
        find_negative_default(texts.clone(), is_id, is_listed)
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
    // The significant digits of the listed integers that name a group, also as the only member.
    let listed_group_digits = LazyCell::new(|| {
        let group_ids = groups.clone().map(|(index, text)| match text {
            "" => list.get_counterparty(index).id,
            text => text,
        });
        HashSet::from_iter(
            group_ids
                .filter(|id| is_listed(id))
                .filter_map(|id| Some(parse_integer(id)?.0)),
        )
    });
    // The values that the list writes both with and without the apostrophe by which a spreadsheet marks text.
    let marked_values = LazyCell::new(|| {
        let values = texts.clone().chain(ids.clone());
        let marked = values.clone().filter_map(|text| text.strip_prefix('\''));
        let marked = HashSet::from_iter(marked.map(normalize_id));
        let values = values.take_while(|_| !marked.is_empty()).map(normalize_id);
        HashSet::from_iter(values.filter(|text| marked.contains(text)))
    });
    for (index, text) in cells.filter(|(_, text)| !text.is_empty()) {
        if !marked_values.is_empty()
            && marked_values.contains(&normalize_id(text.strip_prefix('\'').unwrap_or(text)))
            && !is_listed(text)
        {
            let cause = "a value that the list writes both with and without a leading apostrophe";
            return Err((index, build_number_error(column, text, cause)));
        }
        check_exported_id(column, text).map_err(|kind| (index, kind))?;
        let is_missing = is_missing_value(text)
            || is_spelling_of(AMBIGUOUS_VALUES, text) && !is_category(text)
            || (parse_integer(text).is_some_and(|(digits, _)| digits.is_empty())
                || is_any_of(&["false"], text)
                || column != "group_id" && text == "-1")
                && *is_zero_missing
            || text.starts_with('-') && *negative_default == Some(text);
        if is_missing && !is_listed(text) {
            return Err((index, build_missing_value_error(column, text)));
        }
        if parse_integer(text).is_some_and(|(digits, _)| float_spellings.get(digits) == Some(&true))
            && !is_listed(text)
        {
            let cause = "a number that the list writes both with and without decimal places";
            return Err((index, build_number_error(column, text, cause)));
        }
        if parse_integer(text).is_some_and(|(digits, _)| listed_group_digits.contains(digits))
            && !is_listed(text)
        {
            let cause = "a number that a counterparty_id has with other leading zeros, which would separate that parent from its group (if they are unrelated, give the groups a prefix)";
            return Err((index, build_number_error(column, text, cause)));
        }
    }
    Ok(())
}

/// Returns whether the letters and digits of `text` are one of the lower-case `values`.
fn is_spelling_of(values: &[&str], text: &str) -> bool {
    let characters = (text.chars().filter(|character| character.is_alphanumeric()))
        .map(|character| character.to_ascii_lowercase());
    values
        .iter()
        .any(|value| value.chars().eq(characters.clone()))
}

/// Returns whether `text` is like `EMEA`, `EU27` or `Asia Pacific`.
fn is_region(text: &str) -> bool {
    let words = iter_words(text).map(|word| word.trim_end_matches(char::is_numeric));
    let mut words = words.filter(|word| !word.is_empty()).peekable();
    words.peek().is_some() && words.all(|word| is_any_of(REGION_WORDS, word))
}

/// Returns whether the positive integers among `texts` are like 4711023 and 5820417. A numbering from 0
/// has small ones, or only round ones such as 1000 and 2000.
fn has_numeric_ids<'a>(texts: impl Iterator<Item = &'a str> + Clone) -> bool {
    let mut integers = (texts.filter_map(|text| Some(parse_integer(text)?.0)))
        .filter(|digits| !digits.is_empty() && !digits.starts_with('-'));
    integers.clone().all(|digits| digits.len() > 2)
        && integers.any(|digits| digits.trim_end_matches('0').len() > 2)
}

/// Returns the only negative group if it is like -1 or -999, as a database or a data frame writes "no
/// group". All other groups must be IDs, and either be several or have a listed one.
fn find_negative_default<'a>(
    texts: impl Iterator<Item = &'a str> + Clone,
    is_id: impl Fn(&str) -> bool,
    is_listed: impl Fn(&str) -> bool,
) -> Option<&'a str> {
    let default = texts.clone().find(|text| text.starts_with('-'))?;
    let digits = parse_integer(default)?.0.strip_prefix('-')?;
    let mut others = texts.filter(|text| !text.is_empty() && *text != default);
    let first_group = others.clone().next()?;
    ((digits == "1" || digits.bytes().all(|byte| byte == b'9'))
        && (is_listed(first_group) || others.clone().any(|text| text != first_group))
        && others.all(|text| !text.starts_with('-') && is_id(text)))
    .then_some(default)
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
