//! Finds the [sum rows](crate::sum_rows) whose other cells differ from those of all ordinary rows: by an
//! empty cell, by a word like `All`, or by another name for their counterparty.

use foldhash::HashMap;

use crate::error::LineError;
use crate::sum_row_blocks::{BlockTotal, find_block_totals};
use crate::sum_rows::{RowAmounts, SumRow, SumRows, hash_id};
use crate::table::cell::{MAX_EXAMINED_BYTES, has_total_word, is_any_of, iter_words};
use crate::table::{Row, matches_column};

/// Columns that have one value per counterparty.
const NAME_HEADINGS: &[&str] = &[
    "name",
    "legal_name",
    "counterparty",
    "counterparty_name",
    "cpty_name",
    "obligor",
    "obligor_name",
    "borrower",
    "borrower_name",
    "customer",
    "customer_name",
    "client",
    "client_name",
];

/// Words that label a total, and that are too usual to be a hint by themselves.
const WEAK_LABELS: &[&str] = &[
    "all",
    "alle",
    "tous",
    "overall",
    "combined",
    "consolidated",
    "aggregate",
    "aggregated",
    "summary",
    "result",
    "rollup",
    "group",
    "net",
    "tot",
    "ttl",
    "σ",
    "*",
];

/// Sets of columns, as bits. Those after the 64th are not examined.
#[derive(Clone, Copy, Default)]
struct Markers {
    empty_columns: u128,
    labelled_columns: u128,
    name_hash: Option<u64>,
}

pub(crate) struct MarkerCheck<'a> {
    amounts: &'a RowAmounts,
    name_index: Option<usize>,
    /// The columns with a heading, apart from the ID and the amount.
    other_columns: u128,
    /// By row index. `is_complete` refers to the rows of the counterparty.
    sum_rows: HashMap<usize, SumRow>,
    suspects: Vec<(SumRow, Markers)>,
    /// The markers that ordinary rows have too.
    usual_markers: Markers,
    /// The name of each counterparty in its ordinary rows, by hash, unless any has several.
    names: Option<HashMap<u64, Option<u64>>>,
    /// The index of each nonzero row, with its empty columns and its labelled ones.
    row_markers: Vec<(usize, [u128; 2])>,
    row_count: usize,
}

/// The bits of the currency and of the as-of time.
const QUALIFIER_BITS: [u128; 2] = [1 << 64, 1 << 65];

fn get_column_bit(index: usize) -> u128 {
    if index < 64 { 1 << index } else { 0 }
}

impl<'a> MarkerCheck<'a> {
    /// Returns `None` if no row can be a subtotal. `ignored_columns` has indices and headings.
    pub(crate) fn new<'b>(
        amounts: &'a RowAmounts,
        sums: &SumRows,
        mut ignored_columns: impl Iterator<Item = (usize, &'b String)> + Clone,
    ) -> Option<Self> {
        let file_rows = (sums.by_file.iter().flat_map(|search| &search.rows))
            .filter(|row| row.has_own_summand)
            .map(|row| {
                let mut row = *row;
                row.is_complete = false;
                row
            });
        let own_rows = sums.by_counterparty.iter().flat_map(|search| &search.rows);
        let mut rows = Vec::from_iter(file_rows.chain(own_rows.copied()));
        rows.sort_by_key(|row| (row.is_complete, row.summand_count));
        let other_columns = (ignored_columns.clone())
            .fold(QUALIFIER_BITS.iter().sum(), |bits: u128, (index, _)| {
                bits | get_column_bit(index)
            });
        let is_name = |heading| {
            NAME_HEADINGS
                .iter()
                .any(|name| matches_column(heading, name))
        };
        let searches = sums.by_file.iter().chain(&sums.by_counterparty);
        let has_sum_row =
            (searches.flat_map(|search| &search.rows)).any(|row| row.summand_count > 1);
        has_sum_row.then(|| Self {
            amounts,
            name_index: ignored_columns
                .find_map(|(index, heading)| is_name(heading).then_some(index)),
            other_columns,
            sum_rows: HashMap::from_iter(rows.into_iter().map(|row| (row.index, row))),
            suspects: Vec::new(),
            usual_markers: Markers::default(),
            names: Some(HashMap::default()),
            row_markers: Vec::new(),
            row_count: 0,
        })
    }

    /// Takes each row of the file in turn.
    pub(crate) fn add_row(&mut self, row: &Row<'_, 4>) {
        let index = self.row_count;
        self.row_count += 1;
        if self.amounts.hundredths[index] == 0 {
            return;
        }
        let (markers, sum_row) = (self.read_markers(row), self.sum_rows.get(&index));
        (self.row_markers).push((index, [markers.empty_columns, markers.labelled_columns]));
        match sum_row {
            Some(row) if row.summand_count > 1 => self.suspects.push((*row, markers)),
            Some(row) if row.is_complete => {}
            _ => self.usual_markers.labelled_columns |= markers.labelled_columns,
        }
        if sum_row.is_none_or(|row| !row.is_complete) {
            self.usual_markers.empty_columns |= markers.empty_columns;
            self.names.take_if(|names| {
                let name_hash = names.entry(self.amounts.id_hashes[index]);
                *name_hash.or_insert(markers.name_hash) != markers.name_hash
            });
        }
    }

    /// Refuses the first sum row with a marker that no ordinary row has.
    pub(crate) fn check_markers(&self) -> Result<(), LineError> {
        let usual = self.usual_markers;
        let subtotal = self.suspects.iter().find(|(row, markers)| {
            let usual_name = (self.names.as_ref())
                .and_then(|names| *names.get(&self.amounts.id_hashes[row.index])?);
            markers.labelled_columns & !usual.labelled_columns != 0
                || markers.empty_columns & !usual.empty_columns != 0
                || usual_name.is_some() && usual_name != markers.name_hash
        });
        subtotal.map_or(Ok(()), |(row, _)| Err(row.build_error()))
    }

    /// Returns the subtotals that any one marker reveals, below their summands or above them.
    pub(crate) fn find_block_totals(&self) -> Vec<BlockTotal> {
        let mut totals = Vec::new();
        for kind in 0..2 {
            let rows = (self.row_markers.iter()).map(|(index, columns)| (*index, columns[kind]));
            let (union, intersection) = (rows.clone())
                .fold((0, u128::MAX), |bits, (_, columns)| {
                    (bits.0 | columns, bits.1 & columns)
                });
            let bits = (0..u128::BITS).map(|shift| 1 << shift);
            for bit in bits.filter(|bit| union & !intersection & bit != 0) {
                let rows = (rows.clone()).map(|(index, columns)| (index, columns & bit != 0));
                totals.extend(find_block_totals(self.amounts, rows.clone()));
                totals.extend(find_block_totals(self.amounts, rows.rev()));
            }
        }
        totals
    }

    fn read_markers(&self, row: &Row<'_, 4>) -> Markers {
        let mut markers = Markers {
            empty_columns: self.other_columns,
            ..Markers::default()
        };
        for (cell, bit) in row.cells[2..].iter().zip(QUALIFIER_BITS) {
            if !cell.text.is_empty() {
                markers.empty_columns &= !bit;
            }
        }
        (row.visit_ignored_cells)(&mut |index, text| {
            if text.is_empty() {
                return;
            }
            markers.empty_columns &= !get_column_bit(index);
            if text.len() > MAX_EXAMINED_BYTES {
                return;
            }
            if has_weak_label(text) {
                markers.labelled_columns |= get_column_bit(index);
            }
            if Some(index) == self.name_index {
                markers.name_hash = Some(hash_id(text));
            }
        });
        markers
    }
}

/// Returns whether `text` has a word like `All`, `Total` or `TotalExposure`.
fn has_weak_label(text: &str) -> bool {
    let is_compound = |word: &str| {
        let word = word.to_ascii_lowercase();
        word != "total"
            && (word.starts_with("total") && !word.starts_with("totalreturn")
                || word.ends_with("total"))
    };
    is_any_of(WEAK_LABELS, text)
        || has_total_word(text)
        || iter_words(text).any(|word| is_any_of(WEAK_LABELS, word) || is_compound(word))
}
