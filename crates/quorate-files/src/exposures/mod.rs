//! A bank's exposures, netted per counterparty.

mod arrays;
mod clauses;
mod day_sample;
mod general_notes;
mod marks;
mod other_columns;
mod reader;
mod renumbered_copies;
mod row_checks;
mod rows;
mod signs;
mod statements;
mod subjects;
mod terms;
mod totals;
mod units;

use quorate_circuit::report::fold_id_case;
use std::path::Path;
use std::time::SystemTime;

use foldhash::HashMap;
use zeroize::Zeroize;

pub(crate) use self::arrays::ArrayRows;
pub(crate) use self::other_columns::OtherColumn;
pub(crate) use self::reader::COLUMNS as EXPOSURE_COLUMNS;
pub(crate) use self::signs::{is_negative_label, is_positive_label};
pub(crate) use self::subjects::InputSubjects;
pub(crate) use self::terms::{check_value_column, has_scale};
use self::totals::GroupTotals;
pub(crate) use self::units::UnitSource;
use crate::counterparties::{CounterpartyList, ID_COLUMN, normalize_id};
use crate::error::{FileError, FileErrorKind, LineError};
use crate::file_source::FileSource;
use crate::net_table::{BATCH_SIZE, NetExposure, NetTable};
use crate::options::InputOptions;
use crate::output::unescape_formula;
use crate::qualifiers::Qualifiers;
use crate::table::cell::trim_padding;
use crate::table::{
    Column, ColumnType, MAX_ROW_COUNT, MemoryCell, OutsideRow, TableLayout, TableSource, parse_file,
};

pub(crate) const AMOUNT_COLUMN: Column = Column::new_required("exposure", ColumnType::Summand);

/// Valid exposures whose IDs have not yet been compared with a counterparty list.
#[derive(derive_more::Debug)]
#[debug("Exposures {{ file_name: {file_name:?}, .. }}")]
pub struct Exposures {
    file_name: String,
    row_count: usize,
    net_exposures: NetTable,
    qualifiers: Qualifiers,
    layout: TableLayout,
    outside_rows: Vec<OutsideRow>,
    group_totals: GroupTotals,
    unit_source: UnitSource,
    is_empty_allowed: bool,
    is_skip_allowed: bool,
    /// Whether the IDs are values in memory, which no reader has unescaped.
    is_in_memory: bool,
    source: Option<FileSource>,
}

impl Exposures {
    /// Reads a CSV file or a workbook.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        parse_file(path, Self::parse_bytes)
    }

    /// Parses the content of a CSV file or a workbook. Errors name it `file_name`.
    pub fn parse_bytes(file_name: &str, bytes: &[u8]) -> Result<Self, FileError> {
        Self::parse_table(
            file_name,
            TableSource::Bytes(bytes),
            &InputOptions::default(),
        )
    }

    /// Parses a file's content or a data frame under `options`. Errors name it `file_name`.
    pub fn parse_table(
        file_name: &str,
        source: TableSource<'_>,
        options: &InputOptions,
    ) -> Result<Self, FileError> {
        let mut exposures = Self::parse_column(file_name, source, options, 2)?;
        if let TableSource::Bytes(bytes) = source {
            exposures.source = Some(FileSource::new(bytes, options));
        }
        Ok(exposures)
    }

    /// Returns the file that the exposures were read from, if any.
    pub fn get_source(&self) -> Option<&FileSource> {
        self.source.as_ref()
    }

    /// Like [`Self::parse_table`], for amounts that the option `round` rounds to `place_count` decimal places.
    pub(crate) fn parse_column(
        file_name: &str,
        source: TableSource<'_>,
        options: &InputOptions,
        place_count: u8,
    ) -> Result<Self, FileError> {
        reader::read_exposures(file_name, source, options, place_count)
            .map_err(|error| error.attach_file(file_name))
    }

    /// Returns an error at the last line of the counterparty `id`.
    pub(crate) fn build_id_error(&self, id: &str, kind: FileErrorKind) -> FileError {
        let net = self.net_exposures.find_entries(&[normalize_id(id)]).next();
        FileError {
            file_name: self.file_name.clone(),
            line: net.flatten().map(|net| net.last_line as usize),
            kind,
        }
    }

    /// Parses pairs of an ID and an amount. The line of an error is the index plus one.
    pub fn from_rows(
        file_name: &str,
        rows: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<str>)>,
    ) -> Result<Self, FileError> {
        let rows = rows.into_iter().map(|(id, amount)| (id, amount, false));
        Self::from_typed_rows(file_name, rows, &InputOptions::default())
    }

    /// Like [`Self::from_rows`], with a flag that marks an amount as the digits of a number. Its
    /// point is always the decimal mark, never a thousands separator.
    pub fn from_typed_rows(
        file_name: &str,
        rows: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<str>, bool)>,
        options: &InputOptions,
    ) -> Result<Self, FileError> {
        (options.refuse_headings()).map_err(|kind| LineError::from(kind).attach_file(file_name))?;
        // One further row shows that the limit is exceeded.
        let cells = rows
            .into_iter()
            .take(MAX_ROW_COUNT + 1)
            .map(|(id, amount, is_number)| {
                let build_cell = if is_number {
                    MemoryCell::Number
                } else {
                    MemoryCell::Text
                };
                (
                    MemoryCell::Text(id.as_ref().to_owned()),
                    build_cell(amount.as_ref().to_owned()),
                )
            });
        let (ids, amounts) = cells.unzip();
        let mut columns = [
            (ID_COLUMN.name.to_owned(), ids),
            (AMOUNT_COLUMN.name.to_owned(), amounts),
        ];
        let exposures = Self::parse_table(file_name, TableSource::Columns(&columns), options);
        columns[1].1.iter_mut().for_each(MemoryCell::zeroize);
        exposures
    }

    /// Returns the number of data rows.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the number of distinct IDs.
    pub fn get_id_count(&self) -> usize {
        self.net_exposures.get_entries().len()
    }

    /// Returns the distinct IDs, as their first rows spell them.
    pub(crate) fn iter_ids(&self) -> impl Iterator<Item = &str> {
        (self.net_exposures.get_entries().iter()).map(|net| self.net_exposures.get_spelling(net))
    }

    pub(crate) fn has_amounts(&self) -> bool {
        (self.net_exposures.get_entries().iter()).any(|net| *net.hundredths != 0)
    }

    pub(crate) fn get_unit_source(&self) -> UnitSource {
        self.unit_source
    }

    /// Returns the sum of all rows in hundredths.
    pub fn get_total(&self) -> i128 {
        let entries = self.net_exposures.get_entries();
        entries.iter().map(|net| *net.hundredths).sum()
    }

    /// Returns the sheet that was read, and the sheets and columns that were not.
    pub fn get_layout(&self) -> &TableLayout {
        &self.layout
    }

    /// Refuses a file whose columns contradict the `currency` or the `as_of` time of its job.
    pub fn check_qualifiers(
        &self,
        currency: Option<&str>,
        as_of: Option<SystemTime>,
    ) -> Result<(), FileError> {
        self.qualifiers
            .check_job(currency, as_of)
            .map_err(|error| error.attach_file(&self.file_name))
    }

    /// Refuses a net amount whose absolute value is not below a job's `limit_hundredths`, a power of ten.
    pub fn check_amount_limit(&self, limit_hundredths: i64) -> Result<(), FileError> {
        reader::check_net_range(&self.net_exposures, limit_hundredths)
            .map_err(|error| error.attach_file(&self.file_name))
    }

    /// Refuses the `values` of this input to a series if all are zero, unless its options allow it.
    pub fn check_series_values(&self, values: &[i64]) -> Result<(), FileError> {
        if self.is_empty_allowed || values.iter().any(|&value| value != 0) {
            return Ok(());
        }
        Err(LineError::from(FileErrorKind::EmptyInput).attach_file(&self.file_name))
    }

    /// Returns the net amount in hundredths of each counterparty of `list`, or all unknown IDs.
    pub fn compute_net_amounts(&self, list: &CounterpartyList) -> Result<Vec<i64>, FileError> {
        Ok(self.match_list(list, false)?.0)
    }

    /// Like [`Self::compute_net_amounts`], but with the option `skip_unknown` it returns the unknown
    /// IDs beside the amounts.
    pub fn compute_listed_amounts(
        &self,
        list: &CounterpartyList,
    ) -> Result<(Vec<i64>, Vec<String>), FileError> {
        self.match_list(list, self.is_skip_allowed)
    }

    /// Returns the row of `list` for each of `ids`, which these exposures must have, and the skipped IDs.
    pub(crate) fn find_list_rows(
        &self,
        ids: &[&str],
        list: &CounterpartyList,
    ) -> Result<(Vec<Option<u32>>, Vec<String>), FileError> {
        let (rows, skipped_ids) = self.match_entries(list, self.is_skip_allowed)?;
        let table = &self.net_exposures;
        let ids = Vec::from_iter(ids.iter().map(|id| normalize_id(trim_padding(id))));
        let find_row = |net| rows[table.get_entries().element_offset(net?)?];
        Ok((
            table.find_entries(&ids).map(find_row).collect(),
            skipped_ids,
        ))
    }

    fn match_list(
        &self,
        list: &CounterpartyList,
        is_skip_allowed: bool,
    ) -> Result<(Vec<i64>, Vec<String>), FileError> {
        let (rows, skipped_ids) = self.match_entries(list, is_skip_allowed)?;
        let mut amounts = vec![0; list.len()];
        for (net, row) in self.net_exposures.get_entries().iter().zip(rows) {
            if let Some(row) = row {
                // The reader checked the range.
                amounts[row as usize] += *net.hundredths as i64;
            }
        }
        Ok((amounts, skipped_ids))
    }

    /// Returns the row of `list` for each distinct ID, and the skipped IDs.
    fn match_entries(
        &self,
        list: &CounterpartyList,
        is_skip_allowed: bool,
    ) -> Result<(Vec<Option<u32>>, Vec<String>), FileError> {
        self.check_outside_rows(
            list.iter_counterparties()
                .map(|counterparty| counterparty.id),
        )
        .map_err(|error| error.attach_file(&self.file_name))?;
        let mut ids = list
            .iter_counterparties()
            .map(|counterparty| normalize_id(counterparty.id));
        self.group_totals
            .check_list(list)
            .map_err(|error| error.attach_file(&self.file_name))?;
        let table = &self.net_exposures;
        let mut rows = vec![None; table.get_entries().len()];
        for first_row in (0..list.len() as u32).step_by(BATCH_SIZE) {
            let batch = Vec::from_iter(ids.by_ref().take(BATCH_SIZE));
            for (net, row) in table.find_entries(&batch).zip(first_row..) {
                if let Some(net) = net
                    && let Some(index) = table.get_entries().element_offset(net)
                    && (rows[index].is_none() || self.has_listed_form(net, list, row)?)
                {
                    rows[index] = Some(row);
                }
            }
        }
        if self.is_in_memory {
            self.match_escaped_ids(list, &mut rows);
        }
        let mut unknown_ids = Vec::from_iter(
            (table.get_entries().iter().zip(&rows))
                .filter(|(_, row)| row.is_none())
                .map(|(net, _)| (table.get_spelling(net).to_owned(), net.first_line as usize)),
        );
        if is_skip_allowed || unknown_ids.is_empty() {
            return Ok((rows, unknown_ids.into_iter().map(|(id, _)| id).collect()));
        }
        let (first, line) = unknown_ids.remove(0);
        let kind = match unknown_ids.is_empty() {
            true => FileErrorKind::UnknownId(first),
            false => FileErrorKind::UnknownIds {
                first,
                others: unknown_ids,
            },
        };
        Err(kind.attach_line(line).attach_file(&self.file_name))
    }

    /// Returns whether the rows of `net` have the Unicode form of `row`. A stored `list` can have two forms of one ID.
    fn has_listed_form(
        &self,
        net: &NetExposure,
        list: &CounterpartyList,
        row: u32,
    ) -> Result<bool, FileError> {
        let spelling = self.net_exposures.get_spelling(net);
        if net.has_mixed_forms {
            return Err(
                self.build_id_error(spelling, FileErrorKind::AmbiguousForm(spelling.to_owned()))
            );
        }
        Ok(fold_id_case(list.get_counterparty(row as usize).id) == fold_id_case(spelling))
    }

    /// Finds the `rows` of the unlisted IDs that a data frame has kept as CSV output escapes them.
    fn match_escaped_ids(&self, list: &CounterpartyList, rows: &mut [Option<u32>]) {
        let mut list_rows = None;
        for (id, row) in self.iter_ids().zip(rows) {
            if row.is_none() && id.contains('\'') {
                let list_rows = list_rows.get_or_insert_with(|| {
                    let ids = list.iter_counterparties().map(|row| normalize_id(row.id));
                    HashMap::from_iter(ids.zip(0u32..))
                });
                *row = list_rows
                    .get(&*normalize_id(&unescape_formula(id)))
                    .copied();
            }
        }
    }

    /// Refuses a row outside the table that has one of `known_ids` and a number.
    fn check_outside_rows<'a>(
        &self,
        known_ids: impl Iterator<Item = &'a str>,
    ) -> Result<(), LineError> {
        let mut candidates = HashMap::default();
        for (row_index, row) in self.outside_rows.iter().enumerate() {
            for text in row.iter_possible_ids() {
                candidates
                    .entry(normalize_id(text))
                    .or_insert((row_index, text));
            }
        }
        if candidates.is_empty() {
            return Ok(());
        }
        match known_ids
            .filter_map(|id| candidates.get(&*normalize_id(id)))
            .min()
        {
            Some(&(row_index, id)) => Err(self.outside_rows[row_index].build_error(id)),
            None => Ok(()),
        }
    }
}
