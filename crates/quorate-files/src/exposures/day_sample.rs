//! Finds a column by which a file repeats its rows for several days, as an extract of a history table does.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::stated_times::is_date;

/// The number of counterparties whose rows are kept.
const SAMPLE_SIZE: usize = 64;
/// Fewer counterparties can have the same days by coincidence.
const MIN_COUNTERPARTY_COUNT: usize = 3;
/// The most distinct cells that are kept for a counterparty.
const MAX_CELL_COUNT: usize = 1024;
const DATE_BYTES: RangeInclusive<usize> = 7..=40;

/// The cells of one counterparty by column index and text, each with its first line and its row count.
type Cells = BTreeMap<(usize, String), (usize, usize)>;

/// The cells that may be dates, of the counterparties with the lowest hashes. So the order of the rows has no effect.
#[derive(Default)]
pub(super) struct DaySample {
    counterparties: BTreeMap<u64, Cells>,
    /// No greater hash enters a full sample.
    max_hash: Option<u64>,
    /// The hash of the current row's counterparty, if that is in the sample.
    row_hash: Option<u64>,
}

impl DaySample {
    #[inline]
    pub(super) fn start_row(&mut self, id_hash: u64) {
        self.row_hash = Some(id_hash).filter(|&hash| self.max_hash.is_none_or(|max| hash <= max));
        if self.row_hash.is_some() {
            self.counterparties.entry(id_hash).or_default();
            if self.counterparties.len() > SAMPLE_SIZE {
                self.counterparties.pop_last();
                self.max_hash = self.counterparties.keys().next_back().copied();
            }
        }
    }

    #[inline]
    pub(super) fn add_cell(&mut self, line: usize, column_index: usize, text: &str) {
        if let Some(cells) = (self.row_hash).and_then(|hash| self.counterparties.get_mut(&hash))
            && DATE_BYTES.contains(&text.len())
            && cells.len() < MAX_CELL_COUNT
        {
            let key = (column_index, text.to_owned());
            cells.entry(key).or_insert((line, 0)).1 += 1;
        }
    }

    /// Returns the first line and the text of the dates in the column at `column_index`, if three quarters of the
    /// counterparties have equally many rows for each of them, and no others. Dates of trades do not have that pattern.
    pub(super) fn list_repeated_days(&self, column_index: usize) -> Vec<(usize, String)> {
        let range = (column_index, String::new())..(column_index + 1, String::new());
        let mut groups = BTreeMap::<Vec<&String>, Vec<&Cells>>::new();
        for cells in self.counterparties.values() {
            let (texts, counts): (Vec<&String>, Vec<&usize>) = (cells.range(range.clone()))
                .map(|((_, text), (_, count))| (text, count))
                .unzip();
            if texts.len() > 1 && counts.iter().all(|count| *count == counts[0]) {
                groups.entry(texts).or_default().push(cells);
            }
        }
        let min_count = MIN_COUNTERPARTY_COUNT.max((3 * self.counterparties.len()).div_ceil(4));
        let group = groups.into_iter().find(|(texts, members)| {
            members.len() >= min_count && texts.iter().all(|text| is_date(text))
        });
        let cells = group
            .iter()
            .flat_map(|(_, members)| members[0].range(range.clone()));
        Vec::from_iter(cells.map(|((_, text), (line, _))| (*line, text.clone())))
    }
}
