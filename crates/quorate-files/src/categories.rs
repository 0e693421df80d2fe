//! Decides whether two spellings in a column of `where` or `group_by` are one value.
//!
//! `2.5` and `2.50` are one number, but `1.1` and `1.10` can be two codes, and so can `7` and `007`.

use foldhash::HashMap;

use crate::amount::{DecimalParser, ExactNumber, Rounding, is_numeric};
use crate::counterparties::normalize_id;
use crate::group_ids::is_error_value;
use crate::list_columns::ListCell;
use crate::table::Cell;
use crate::table::cell::{is_any_of, iter_words};

/// The words of a heading whose values are codes.
const CODE_WORDS: &[&str] = &["code", "id", "key", "section", "version"];

/// What a column shows about the meaning of its digits.
pub(crate) struct CategoryColumn {
    parser: DecimalParser,
    /// Whether the heading has one of [`CODE_WORDS`], or a cell is like `1.2.3`.
    has_codes: bool,
    /// Whether a cell is like `0.75`, or like `1.00` in a column with one number of decimal places.
    /// Codes such as `36.00` stand beside codes such as `64.2`.
    has_quantities: bool,
}

/// The value that a filter selects.
pub(crate) struct FilterValue<'a> {
    column: &'a CategoryColumn,
    text: String,
    readings: Vec<ExactNumber>,
}

impl CategoryColumn {
    pub(crate) fn new(heading: &str, cells: &[ListCell]) -> Self {
        let mut column = Self {
            parser: DecimalParser::new(Rounding::HalfAwayFromZero),
            has_codes: iter_words(heading).any(|word| is_any_of(CODE_WORDS, word)),
            has_quantities: false,
        };
        let (mut has_zero_fraction, mut has_other_precision) = (false, false);
        for cell in cells {
            let Some((integer, fraction)) = cell.text.rsplit_once(['.', ',']) else {
                continue;
            };
            if column
                .parser
                .parse_cell(cell.line, Cell::new(&cell.text, false), 2)
                .is_ok()
            {
                column.has_quantities |= integer == "0";
                has_zero_fraction |= fraction == "00";
                has_other_precision |= fraction.len() != 2;
            } else if integer.contains('.') && !is_numeric(&cell.text) {
                column.has_codes |= cell.text.split('.').all(|part| part.parse::<u8>().is_ok());
            }
        }
        column.has_quantities |= has_zero_fraction && !has_other_precision;
        column
    }

    pub(crate) fn parse_filter(&self, value: &str) -> FilterValue<'_> {
        // The decimal mark of the list says nothing about that of the filter.
        let (parser, cell) = (DecimalParser::new(Rounding::Exact), Cell::new(value, false));
        FilterValue {
            column: self,
            text: normalize_id(cell.text).into(),
            readings: parser.list_readings(cell),
        }
    }

    /// Returns two of `cells` that spell one decimal number differently, or differ only in their spaces.
    pub(crate) fn find_split_group<'a>(
        &self,
        cells: impl Iterator<Item = &'a ListCell>,
    ) -> Option<[&'a ListCell; 2]> {
        let (mut first_cells, mut first_texts) = (HashMap::default(), HashMap::default());
        cells.take_while(|_| !self.has_codes).find_map(|cell| {
            if cell.text.contains(char::is_whitespace) {
                let text = normalize_id(&cell.text);
                let first: &ListCell = first_texts.entry(join_words(&text)).or_insert(cell);
                if normalize_id(&first.text) != text {
                    return Some([first, cell]);
                }
            }
            let [number] = <[_; 1]>::try_from(self.list_readings(cell)).ok()?;
            let pair = [*first_cells.entry(number).or_insert(cell), cell];
            (pair[0].text != cell.text && pair.iter().any(|cell| cell.text.contains(['.', ','])))
                .then_some(pair)
        })
    }

    fn list_readings(&self, cell: &ListCell) -> Vec<ExactNumber> {
        self.parser
            .list_readings(Cell::new(&cell.text, cell.is_number))
    }
}

impl FilterValue<'_> {
    /// Returns whether `text` is this value, apart from its letter case and its spaces.
    pub(crate) fn matches_text(&self, text: &str) -> bool {
        (normalize_id(text).split_whitespace()).eq(self.text.split_whitespace())
    }

    /// Returns whether `cell` has this value, or `None` if that is ambiguous.
    pub(crate) fn matches_cell(&self, cell: &ListCell) -> Option<bool> {
        let texts = [&*normalize_id(&cell.text), &*self.text];
        if self.matches_text(&cell.text) {
            return Some(true);
        }
        let is_one_flag = [["true", "1"], ["false", "0"]]
            .iter()
            .any(|spellings| texts.iter().all(|text| is_any_of(spellings, text)));
        if is_one_flag || is_error_value(&cell.text) {
            return None;
        }
        if self.readings.is_empty() {
            return Some(false);
        }
        let readings = self.column.list_readings(cell);
        if !readings.iter().any(|number| self.readings.contains(number)) {
            return Some(false);
        }
        let fractions = texts.map(|text| text.rsplit_once(['.', ',']).map_or("", |parts| parts.1));
        let zero_counts = texts.map(count_leading_zeros);
        let has_other_padding = zero_counts[0] != zero_counts[1];
        let may_be_outline_numbers = fractions[0] != fractions[1]
            && texts.iter().all(|text| {
                let is_positive = |part: &str| part.parse::<u64>().is_ok_and(|number| number > 0);
                text.contains('.') && text.split('.').all(is_positive)
            });
        if self.column.has_codes && !cell.is_number {
            return (has_other_padding || may_be_outline_numbers || fractions == [""; 2])
                .then_some(false);
        }
        let is_ambiguous = has_other_padding
            || readings.len().max(self.readings.len()) > 1
            || may_be_outline_numbers && !cell.is_number && !self.column.has_quantities;
        (!is_ambiguous).then_some(true)
    }
}

/// Returns `text` with one space between its words.
fn join_words(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ")
}

/// Returns the number of zeros that pad `text`: 2 for `007`, and none for `0.5`.
fn count_leading_zeros(text: &str) -> usize {
    let pairs = text.as_bytes().windows(2);
    pairs
        .take_while(|pair| pair[0] == b'0' && pair[1].is_ascii_digit())
        .count()
}
