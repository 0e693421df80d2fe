//! A bank's exposures, netted per counterparty.

use std::cell::LazyCell;
use std::path::Path;
use std::time::SystemTime;

use foldhash::{HashMap, HashSet};
use zeroize::{Zeroize, Zeroizing};

use crate::amount::{AMOUNT_LIMIT_HUNDREDTHS, AmountError, DecimalParser, Rounding};
use crate::counterparties::{
    CounterpartyList, ID_COLUMN, MAX_COUNTERPARTY_COUNT, check_id, normalize_id,
};
use crate::error::{FileError, FileErrorKind, LineError, check_limit, truncate_cell};
use crate::net_table::{BATCH_SIZE, NetTable};
use crate::options::InputOptions;
use crate::qualifiers::{AS_OF_COLUMN, CURRENCY_COLUMN, Qualifiers};
use crate::subtotals::{SubtotalCheck, has_total_cell};
use crate::sum_row_markers::MarkerCheck;
use crate::sum_rows::{RowAmounts, SumRows};
use crate::table::cell::has_total_word;
use crate::table::{
    Cell, Column, ColumnType, MAX_ROW_COUNT, MemoryCell, OutsideRow, Row, TableLayout, TableSource,
    TableSummary, parse_file, read_table,
};

/// The size of a legal entity identifier.
const USUAL_ID_BYTES: usize = 20;

const AMOUNT_COLUMN: Column = Column::new_required("exposure", ColumnType::Summand);
const COLUMNS: [Column; 4] = [ID_COLUMN, AMOUNT_COLUMN, CURRENCY_COLUMN, AS_OF_COLUMN];

/// How accounting formats display zero.
const ZERO_DASHES: [&str; 4] = ["-", "\u{2013}", "\u{2014}", "\u{2212}"];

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
    /// The line and the ID of a row that totals all others. It is an unknown ID unless it is listed.
    footer: Option<(usize, String)>,
    /// The same for the rows that are labelled as the totals of groups.
    group_totals: Vec<(usize, String)>,
    sum_rows: SumRows,
    is_empty_allowed: bool,
    is_skip_allowed: bool,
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
        let line_count = match source {
            TableSource::Bytes(bytes) => memchr::memchr_iter(b'\n', bytes).count(),
            TableSource::Columns(columns) => columns.first().map_or(0, |(_, cells)| cells.len()),
        };
        let mut builder = ExposuresBuilder::new(options, line_count.min(MAX_COUNTERPARTY_COUNT));
        read_table(source, &COLUMNS, options, |row| builder.add_row(row))
            .and_then(|mut summary| {
                builder.add_ambiguous_rows()?;
                let footer = builder.check_total_rows(source)?;
                let sum_rows = builder.check_sum_rows(source, &summary)?;
                (builder.qualifiers).set_amount_heading(&summary.headings[1]);
                if options.parse_headings(&COLUMNS)?[2].as_deref() != Some("") {
                    (builder.qualifiers).set_format_currencies(summary.format_currencies)?;
                }
                let ignored_columns = &mut summary.layout.ignored_columns;
                (builder.qualifiers).read_further_columns(
                    source,
                    &COLUMNS,
                    options.parse_headings(&COLUMNS)?,
                    options,
                    ignored_columns,
                )?;
                builder.qualifiers.set_as_of_heading(&summary.headings[3]);
                let exposures = Self {
                    layout: summary.layout,
                    outside_rows: summary.outside_rows,
                    footer,
                    sum_rows,
                    ..builder.finish_rows(file_name)?
                };
                let table = &exposures.net_exposures;
                exposures.check_outside_rows(
                    table
                        .get_entries()
                        .iter()
                        .map(|net| table.get_spelling(net)),
                )?;
                Ok(exposures)
            })
            .map_err(|error| error.attach_file(file_name))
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
        let check_options = || {
            options.refuse_sheet()?;
            match options.column {
                Some(_) => Err(FileErrorKind::InvalidOption(
                    "column",
                    "the input has no header".to_owned(),
                )
                .into()),
                None => Ok(()),
            }
        };
        check_options().map_err(|error: LineError| error.attach_file(file_name))?;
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

    fn match_list(
        &self,
        list: &CounterpartyList,
        is_skip_allowed: bool,
    ) -> Result<(Vec<i64>, Vec<String>), FileError> {
        self.check_outside_rows(
            list.iter_counterparties()
                .map(|counterparty| counterparty.id),
        )
        .map_err(|error| error.attach_file(&self.file_name))?;
        let ids = list
            .iter_counterparties()
            .map(|counterparty| normalize_id(counterparty.id));
        if let Some((line, id)) = &self.footer
            && ids.clone().any(|listed_id| listed_id == normalize_id(id))
        {
            let error = FileErrorKind::AmbiguousFooter(id.clone()).attach_line(*line);
            return Err(error.attach_file(&self.file_name));
        }
        (self.check_group_totals(list))
            .and_then(|()| self.sum_rows.check_listed_rows(list))
            .map_err(|error| error.attach_file(&self.file_name))?;
        let table = &self.net_exposures;
        let mut known_count = 0;
        let mut amounts = Vec::with_capacity(list.len());
        let mut remaining_ids = ids.clone();
        while amounts.len() < list.len() {
            let batch = Vec::from_iter(remaining_ids.by_ref().take(BATCH_SIZE));
            for net in table.find_entries(&batch) {
                known_count += usize::from(net.is_some());
                // `finish_rows` checked the range.
                amounts.push(net.map_or(0, |net| *net.hundredths as i64));
            }
        }
        let mut unknown_ids = Vec::new();
        if known_count < table.get_entries().len() {
            let known_ids: HashSet<_> = ids.collect();
            unknown_ids.extend(
                (table.get_entries().iter())
                    .filter(|net| !known_ids.contains(&normalize_id(table.get_spelling(net))))
                    .map(|net| (table.get_spelling(net).to_owned(), net.first_line as usize)),
            );
        }
        if is_skip_allowed || unknown_ids.is_empty() {
            return Ok((amounts, unknown_ids.into_iter().map(|(id, _)| id).collect()));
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

    /// Refuses the total of a group under an ID of `list`.
    fn check_group_totals(&self, list: &CounterpartyList) -> Result<(), LineError> {
        let listed_ids = LazyCell::new(|| {
            HashSet::from_iter(list.iter_counterparties().map(|row| normalize_id(row.id)))
        });
        let mut totals = self.group_totals.iter();
        (totals.find(|(_, id)| listed_ids.contains(&normalize_id(id))))
            .map_or(Ok(()), |(line, id)| {
                Err(FileErrorKind::GroupTotal(id.clone()).attach_line(*line))
            })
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

/// A row that depends on later rows: its amount is like `1,234`.
struct DeferredRow {
    index: usize,
    line: usize,
    id: String,
    amount: Zeroizing<String>,
    is_number: bool,
}

struct ExposuresBuilder<'a> {
    options: &'a InputOptions,
    row_count: usize,
    net_exposures: NetTable,
    qualifiers: Qualifiers,
    parser: DecimalParser,
    ambiguous_rows: Vec<DeferredRow>,
    row_amounts: RowAmounts,
    group_totals: Vec<(usize, String)>,
    /// The normalized IDs of the rows with a word like `Total`.
    labelled_ids: HashSet<String>,
}

impl<'a> ExposuresBuilder<'a> {
    fn new(options: &'a InputOptions, entry_count: usize) -> Self {
        Self {
            options,
            row_count: 0,
            net_exposures: NetTable::with_capacity(entry_count, entry_count * USUAL_ID_BYTES),
            qualifiers: Qualifiers::default(),
            parser: DecimalParser::new(if options.round {
                Rounding::HalfAwayFromZero
            } else {
                Rounding::NoiseOnly
            }),
            ambiguous_rows: Vec::new(),
            row_amounts: RowAmounts::with_capacity(entry_count),
            group_totals: Vec::new(),
            labelled_ids: HashSet::default(),
        }
    }

    fn add_row(&mut self, row: &Row<'_, 4>) -> Result<(), FileErrorKind> {
        let (line, [id, amount, currency, as_of]) = (row.line, row.cells);
        self.row_count += 1;
        check_limit("the number of rows", self.row_count, MAX_ROW_COUNT)?;
        check_id(ID_COLUMN.name, id.text)?;
        self.qualifiers.add_row(line, currency.text, as_of.text)?;
        if has_total_cell(row) {
            self.labelled_ids.insert(normalize_id(id.text).into());
        }
        let index = self.row_amounts.push_row(line, id.text);
        match self.add_amount(index, line, id.text, amount) {
            Err(FileErrorKind::Amount {
                cause: AmountError::Ambiguous,
                ..
            }) => {}
            outcome => return outcome,
        }
        self.ambiguous_rows.push(DeferredRow {
            index,
            line,
            id: id.text.to_owned(),
            amount: amount.text.to_owned().into(),
            is_number: amount.is_number,
        });
        Ok(())
    }

    #[inline]
    fn parse_amount(&mut self, line: usize, amount: Cell<'_>) -> Result<i64, FileErrorKind> {
        match self.parser.parse_cell(line, amount, 2) {
            Ok(hundredths) => Ok(hundredths),
            Err(_) if ZERO_DASHES.contains(&amount.text) => Ok(0),
            Err(_) if amount.text.is_empty() => Err(FileErrorKind::EmptyCell(AMOUNT_COLUMN.name)),
            Err(cause) => Err(FileErrorKind::Amount {
                text: truncate_cell(amount.text),
                cause,
            }),
        }
    }

    #[inline]
    fn add_amount(
        &mut self,
        index: usize,
        line: usize,
        id: &str,
        amount: Cell<'_>,
    ) -> Result<(), FileErrorKind> {
        let hundredths = self.parse_amount(line, amount)?;
        self.row_amounts.hundredths[index] = hundredths;
        self.net_exposures.push_row(line, id, hundredths);
        check_limit(
            "the number of counterparties",
            self.net_exposures.get_entries().len(),
            MAX_COUNTERPARTY_COUNT,
        )
    }

    fn add_ambiguous_rows(&mut self) -> Result<(), LineError> {
        for row in std::mem::take(&mut self.ambiguous_rows) {
            self.add_amount(
                row.index,
                row.line,
                &row.id,
                Cell::new(&row.amount, row.is_number),
            )
            .map_err(|kind| kind.attach_line(row.line))?;
        }
        self.net_exposures.merge_rows();
        Ok(())
    }

    /// Reads `source` again if it may have a total. Refuses a subtotal, and returns a footer.
    fn check_total_rows(
        &mut self,
        source: TableSource<'_>,
    ) -> Result<Option<(usize, String)>, LineError> {
        let (table, mut check) = (&self.net_exposures, SubtotalCheck::default());
        let entries = table.get_entries();
        for id in &self.labelled_ids {
            let ids = [id.into()];
            let nets = table.find_entries(&ids).flatten();
            nets.for_each(|net| check.select_id(table.get_spelling(net)));
        }
        // A total of all rows precedes or follows them.
        let outer_entries = [
            entries.iter().min_by_key(|net| net.first_line),
            entries.iter().max_by_key(|net| net.last_line),
        ];
        (outer_entries.into_iter().flatten())
            .map(|net| table.get_spelling(net))
            .filter(|id| has_total_word(id))
            .for_each(|id| check.select_id(id));
        if check.is_empty() {
            return Ok(None);
        }
        let total = entries.iter().map(|net| *net.hundredths).sum();
        read_table(source, &COLUMNS, self.options, |row| {
            check.add_row(row, || self.parse_amount(row.line, row.cells[1]))
        })?;
        check.check_subtotals()?;
        if self.options.expect_total.is_none() {
            self.group_totals = check.find_parent_subtotals();
        }
        Ok(check.find_footer(total, self.row_count))
    }

    /// Refuses a subtotal that the amounts reveal, and returns the sum rows for the check against a list.
    /// A control total confirms that every row counts.
    fn check_sum_rows(
        &self,
        source: TableSource<'_>,
        summary: &TableSummary<4>,
    ) -> Result<SumRows, LineError> {
        if self.options.expect_total.is_some() {
            return Ok(SumRows::default());
        }
        let has_repeated_ids = self.net_exposures.get_entries().len() < self.row_count;
        let mut sum_rows = self.row_amounts.find_sum_rows(has_repeated_ids);
        sum_rows.check_counterparties()?;
        let ignored_columns =
            (summary.ignored_indices.iter().copied()).zip(&summary.layout.ignored_columns);
        if let Some(mut check) = MarkerCheck::new(&self.row_amounts, &sum_rows, ignored_columns) {
            read_table(source, &COLUMNS, self.options, |row| {
                check.add_row(row);
                Ok(())
            })?;
            check.check_markers()?;
            sum_rows.check_block_totals(&self.row_amounts, &check.find_block_totals())?;
        }
        Ok(sum_rows)
    }

    /// [`Self::add_ambiguous_rows`] must precede this.
    fn finish_rows(self, file_name: &str) -> Result<Exposures, LineError> {
        let out_of_range = (self.net_exposures.get_entries().iter())
            .filter(|net| net.hundredths.abs() >= AMOUNT_LIMIT_HUNDREDTHS.into())
            .min_by_key(|net| net.last_line);
        if let Some(net) = out_of_range {
            let id = self.net_exposures.get_spelling(net).to_owned();
            return Err(FileErrorKind::NetOutOfRange(id).attach_line(net.last_line as usize));
        }
        let exposures = Exposures {
            file_name: file_name.to_owned(),
            row_count: self.row_count,
            net_exposures: self.net_exposures,
            qualifiers: self.qualifiers,
            layout: TableLayout::default(),
            outside_rows: Vec::new(),
            footer: None,
            group_totals: self.group_totals,
            sum_rows: SumRows::default(),
            is_empty_allowed: self.options.allow_empty,
            is_skip_allowed: self.options.skip_unknown,
        };
        self.options
            .check_control_totals(exposures.row_count, exposures.get_total())?;
        Ok(exposures)
    }
}
