//! The distinct values of the columns that are not read, which may state a scale or a sign.

use crate::group_ids::is_placeholder;
use crate::stated_currencies::is_same_text;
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
pub(super) struct OtherColumn {
    /// Empty if the column has none.
    pub(super) heading: String,
    /// The first distinct values, apart from the empty one.
    pub(super) values: Vec<ColumnValue>,
    /// The number of rows with a nonzero amount and a further value.
    pub(super) further_row_count: usize,
    /// The number of all rows with a nonzero amount.
    pub(super) table_row_count: usize,
    /// Whether most rows have further values, so that the remaining rows are not examined.
    is_free_text: bool,
}

impl OtherColumn {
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
}

impl OtherColumns {
    /// Counts a row whose amount has the sign of `amount`.
    #[inline]
    pub(super) fn start_row(&mut self, amount: i64) {
        self.row_count += usize::from(amount != 0);
    }

    /// Takes a cell with content, of a row whose amount has the sign of `amount`.
    #[inline]
    pub(super) fn add_cell(&mut self, line: usize, index: usize, text: &str, amount: i64) {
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
        for column in &mut self.columns {
            column.table_row_count = self.row_count;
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
