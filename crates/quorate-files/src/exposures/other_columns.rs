//! The distinct values of the columns that are not read, which may state a scale, a sign, a currency or a date.

use super::day_sample::DaySample;
use crate::amount::is_numeric;
use crate::group_ids::is_placeholder;
use crate::stated_currencies::{
    find_other_code, is_currency_cell, is_same_text, split_described_code,
};
use crate::stated_times::is_date;
use crate::table::TableSummary;
use crate::table::cell::MAX_EXAMINED_BYTES;

/// A column of scales or signs has at most this many distinct values.
const MAX_VALUE_COUNT: usize = 12;

pub(super) struct ColumnValue {
    pub(super) text: String,
    pub(super) first_line: usize,
    pub(super) has_positive_amount: bool,
    pub(super) has_negative_amount: bool,
    /// The number of its rows with a nonzero amount.
    pub(super) row_count: usize,
}

impl ColumnValue {
    /// Returns whether the value can show that its column has no units or signs.
    pub(super) fn is_significant(&self) -> bool {
        self.row_count > 0 && !is_placeholder(&self.text)
    }
}

#[derive(Default)]
pub(crate) struct OtherColumn {
    /// Empty if the column has none.
    pub(crate) heading: String,
    /// The first distinct values, apart from the empty one.
    pub(super) values: Vec<ColumnValue>,
    /// The number of rows with a nonzero amount and a further value.
    pub(super) further_row_count: usize,
    /// The number of all rows with a nonzero amount.
    pub(crate) table_row_count: usize,
    /// The first line and the text of each day for which the table repeats its rows.
    pub(crate) repeated_days: Vec<(usize, String)>,
    /// Whether it has no heading and follows the columns that are read, as a table of rates may.
    is_beside_table: bool,
    /// Whether most rows have further values, so that the remaining rows are not examined.
    is_free_text: bool,
}

impl OtherColumn {
    /// Returns the heading, or `default` if it has none.
    pub(crate) fn get_name<'a>(&'a self, default: &'a str) -> &'a str {
        if self.heading.is_empty() {
            default
        } else {
            &self.heading
        }
    }

    /// Returns the first line and the text of the significant values. If there are further values, those of
    /// the rows without an amount stand for them.
    pub(crate) fn iter_values(&self) -> impl Iterator<Item = (usize, &str)> {
        (self.values.iter())
            .filter(|value| value.is_significant() || self.further_row_count > 0)
            .map(|value| (value.first_line, &*value.text))
    }

    /// Returns whether most values are currencies, or most rows with a value have one. One rare code, such as
    /// the product `BND` beside `LOAN`, is a coincidence.
    pub(crate) fn has_currencies(&self) -> bool {
        let texts = self.iter_values().map(|(_, text)| text);
        let currencies = Vec::from_iter(texts.filter(|text| is_currency_cell(text)));
        let is_rare_code = matches!(currencies[..], [text] if find_other_code(text).is_some());
        !self.is_beside_table
            && (self.has_described_codes()
                || 2 * currencies.len() > self.iter_values().count()
                || !is_rare_code && self.has_majority(|value| is_currency_cell(&value.text)))
    }

    /// Returns whether all values are like `SEK - Swedish Krona`, with one description per code. The books
    /// `EUR - Rates`, `EUR - Credit` and `USD - Rates` are not.
    fn has_described_codes(&self) -> bool {
        let pairs = self
            .iter_values()
            .map(|(_, text)| split_described_code(text));
        Option::<Vec<_>>::from_iter(pairs).is_some_and(|pairs| {
            let is_unique = |(code, name): &(&str, &str)| {
                (pairs.iter())
                    .filter(|other| other.0 == *code || other.1 == *name)
                    .count()
                    == 1
            };
            !pairs.is_empty() && pairs.iter().all(is_unique)
        })
    }

    pub(crate) fn has_numbers(&self) -> bool {
        self.iter_values().next().is_some() && self.iter_values().all(|(_, text)| is_numeric(text))
    }

    /// Returns the line and the text of the column's only value, if that is a date and most rows have it.
    pub(crate) fn find_only_date(&self) -> Option<(usize, &str)> {
        let mut values = self.values.iter().filter(|value| value.is_significant());
        let (value, None) = (values.next()?, values.next()) else {
            return None;
        };
        (2 * value.row_count > self.table_row_count
            && !self.is_beside_table
            && is_date(&value.text))
        .then_some((value.first_line, &value.text))
    }

    /// Returns whether each row is known to have a value of its own.
    pub(super) fn identifies_rows(&self) -> bool {
        self.values
            .iter()
            .filter(|value| value.is_significant())
            .count()
            == self.table_row_count
    }

    /// Returns whether `is_known` holds for the values of most rows that have a significant one.
    pub(super) fn has_majority(&self, is_known: impl Fn(&ColumnValue) -> bool) -> bool {
        let (mut known_count, mut other_count) = (0, self.further_row_count);
        for value in &self.values {
            if is_known(value) {
                known_count += value.row_count;
            } else if value.is_significant() {
                other_count += value.row_count;
            }
        }
        known_count > other_count
    }
}

/// The columns by their index in a row.
#[derive(Default)]
pub(super) struct OtherColumns {
    columns: Vec<OtherColumn>,
    row_count: usize,
    day_sample: DaySample,
}

impl OtherColumns {
    /// Counts a row of the counterparty with `id_hash`, whose amount has the sign of `amount`.
    #[inline]
    pub(super) fn start_row(&mut self, id_hash: u64, amount: i64) {
        self.day_sample.start_row(id_hash);
        self.row_count += usize::from(amount != 0);
    }

    /// Takes a cell with content, of a row whose amount has the sign of `amount`.
    #[inline]
    pub(super) fn add_cell(&mut self, line: usize, index: usize, text: &str, amount: i64) {
        self.day_sample.add_cell(line, index, text);
        let column = self.get_column(index);
        if column.is_free_text {
            return;
        }
        let (values, row_count) = (&mut column.values, usize::from(amount != 0));
        if let Some(value) = (values.iter_mut()).find(|value| is_same_text(&value.text, text)) {
            value.has_positive_amount |= amount > 0;
            value.has_negative_amount |= amount < 0;
            value.row_count += row_count;
        } else if values.len() < MAX_VALUE_COUNT && text.len() <= MAX_EXAMINED_BYTES {
            values.push(ColumnValue {
                text: text.to_owned(),
                first_line: line,
                has_positive_amount: amount > 0,
                has_negative_amount: amount < 0,
                row_count,
            });
        } else {
            column.further_row_count += row_count;
            let listed_count: usize = values.iter().map(|value| value.row_count).sum();
            column.is_free_text = column.further_row_count > listed_count + MAX_VALUE_COUNT;
        }
    }

    /// Returns the columns by their index, with the headings of `summary`.
    pub(super) fn attach_headings<const N: usize>(
        mut self,
        summary: &TableSummary<N>,
    ) -> Vec<OtherColumn> {
        for (&index, heading) in summary
            .ignored_indices
            .iter()
            .zip(&summary.layout.ignored_columns)
        {
            self.get_column(index).heading.clone_from(heading);
        }
        let last_index = summary.column_indices.iter().flatten().max();
        for (index, column) in self.columns.iter_mut().enumerate() {
            column.table_row_count = self.row_count;
            column.repeated_days = self.day_sample.list_repeated_days(index);
            column.is_beside_table = column.heading.is_empty() && Some(&index) > last_index;
        }
        self.columns
    }

    fn get_column(&mut self, index: usize) -> &mut OtherColumn {
        if index >= self.columns.len() {
            self.columns.resize_with(index + 1, OtherColumn::default);
        }
        &mut self.columns[index]
    }
}
