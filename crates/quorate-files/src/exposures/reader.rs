//! Reads the rows of a bank's file, and refuses the file if it shows that their sum is not its exposure.

use zeroize::Zeroizing;

use super::marks::{MarkCollector, get_column_bit};
use super::other_columns::{OtherColumn, OtherColumns};
use super::rows::{RowRecord, count_copies, hash_cell, hash_id, retain_first_copy};
use super::signs::{SignReader, check_sign_column};
use super::totals::{GroupTotals, check_totals};
use super::units::{check_scale_column, check_statements};
use super::{AMOUNT_COLUMN, Exposures};
use crate::amount::{AMOUNT_LIMIT_HUNDREDTHS, AmountError, DecimalParser, Rounding, split_sign};
use crate::counterparties::{ID_COLUMN, MAX_COUNTERPARTY_COUNT, check_id};
use crate::error::{FileErrorKind, LineError, check_limit, truncate_cell};
use crate::net_table::NetTable;
use crate::options::InputOptions;
use crate::qualifiers::{AS_OF_COLUMN, CURRENCY_COLUMN, Qualifiers};
use crate::scale::Scale;
use crate::table::{
    Cell, Column, ColumnType, MAX_ROW_COUNT, Row, TableSource, TableSummary, matches_column,
    read_table_with_headings,
};

/// The size of a legal entity identifier.
const USUAL_ID_BYTES: usize = 20;

const COLUMN_COUNT: usize = 6;
pub(crate) const COLUMNS: [Column; COLUMN_COUNT] = [
    ID_COLUMN,
    AMOUNT_COLUMN,
    CURRENCY_COLUMN,
    AS_OF_COLUMN,
    Column::new_optional("scale", ColumnType::Text),
    Column::new_optional("sign", ColumnType::Text),
];
const SCALE_POSITION: usize = 4;
const SIGN_POSITION: usize = 5;

/// How accounting formats display zero.
const ZERO_DASHES: [&str; 4] = ["-", "\u{2013}", "\u{2014}", "\u{2212}"];

/// What the options and the other cells of its row say about an amount.
#[derive(Clone, Copy)]
struct AmountTerms {
    scale: Scale,
    is_negated: bool,
}

/// A row that depends on later rows: its amount is like `1,234`.
struct DeferredRow {
    index: usize,
    id: String,
    amount: Zeroizing<String>,
    terms: AmountTerms,
}

struct ExposureReader<'a> {
    options: &'a InputOptions,
    /// The headings that the option `column` assigns.
    headings: [Option<String>; COLUMN_COUNT],
    scale: Option<Scale>,
    signs: SignReader,
    parser: DecimalParser,
    net_exposures: NetTable,
    qualifiers: Qualifiers,
    rows: Vec<RowRecord>,
    deferred_rows: Vec<DeferredRow>,
    marks: MarkCollector,
    other_columns: OtherColumns,
    /// The line and the text of the first row that only states a scale.
    scale_note: Option<(usize, String)>,
    repeated_header_line: Option<usize>,
}

pub(super) fn read_exposures(
    file_name: &str,
    source: TableSource<'_>,
    options: &InputOptions,
    has_control_total: bool,
) -> Result<Exposures, LineError> {
    let line_count = match source {
        TableSource::Bytes(bytes) => memchr::memchr_iter(b'\n', bytes).count(),
        TableSource::Columns(columns) => columns.first().map_or(0, |(_, cells)| cells.len()),
    };
    let mut reader = ExposureReader::new(options, line_count.min(MAX_COUNTERPARTY_COUNT))?;
    let mut headings = reader.headings.clone();
    // A column of one of these names may mean something else, so only the option selects it.
    for position in [SCALE_POSITION, SIGN_POSITION] {
        headings[position].get_or_insert_default();
    }
    let mut summary = read_table_with_headings(source, &COLUMNS, headings, options, |row| {
        reader.add_row(row)
    })?;
    let columns = std::mem::take(&mut reader.other_columns).attach_headings(&summary);
    reader.check_scale_and_signs(&summary, &columns)?;
    reader.add_deferred_rows()?;
    reader.resolve_copies()?;
    let row_count = reader.rows.len();
    let group_totals = if has_control_total {
        summary.outside_rows.clear();
        GroupTotals::default()
    } else {
        reader.check_rows(&columns)?
    };
    reader.read_qualifiers(source, &mut summary)?;
    check_net_range(&reader.net_exposures, AMOUNT_LIMIT_HUNDREDTHS)?;
    let exposures = Exposures {
        file_name: file_name.to_owned(),
        row_count,
        net_exposures: reader.net_exposures,
        qualifiers: reader.qualifiers,
        layout: summary.layout,
        outside_rows: summary.outside_rows,
        group_totals,
        is_empty_allowed: options.allow_empty,
        is_skip_allowed: options.skip_unknown,
        source: None,
    };
    options.check_control_totals(row_count, exposures.get_total())?;
    let table = &exposures.net_exposures;
    exposures.check_outside_rows(
        table
            .get_entries()
            .iter()
            .map(|net| table.get_spelling(net)),
    )?;
    Ok(exposures)
}

impl<'a> ExposureReader<'a> {
    fn new(options: &'a InputOptions, row_count: usize) -> Result<Self, FileErrorKind> {
        let reader = Self {
            options,
            headings: options.parse_headings(&COLUMNS)?,
            scale: options.parse_scale()?,
            signs: SignReader::new(options.negative.as_deref()),
            parser: DecimalParser::new(if options.round {
                Rounding::HalfAwayFromZero
            } else {
                Rounding::NoiseOnly
            }),
            net_exposures: NetTable::with_capacity(row_count, row_count * USUAL_ID_BYTES),
            qualifiers: Qualifiers::default(),
            rows: Vec::with_capacity(row_count),
            deferred_rows: Vec::new(),
            marks: MarkCollector::default(),
            other_columns: OtherColumns::default(),
            scale_note: None,
            repeated_header_line: None,
        };
        let (name, cause) = if reader.scale.is_some() && reader.reads_column(SCALE_POSITION) {
            ("scale", "it excludes --column scale=HEADING")
        } else if options.negative.is_some() && !reader.reads_column(SIGN_POSITION) {
            ("negative", "it requires --column sign=HEADING")
        } else {
            return Ok(reader);
        };
        Err(FileErrorKind::InvalidOption(name, cause.to_owned()))
    }

    fn reads_column(&self, position: usize) -> bool {
        self.headings[position]
            .as_ref()
            .is_some_and(|heading| !heading.is_empty())
    }

    fn add_row(&mut self, row: &Row<'_, COLUMN_COUNT>) -> Result<(), FileErrorKind> {
        let (line, [id, amount, currency, as_of, scale, sign]) = (row.line, row.cells);
        if let Some(text) = row.find_scale_note(amount) {
            self.scale_note.get_or_insert((line, text));
            return Ok(());
        }
        if self.is_header(row) {
            self.repeated_header_line.get_or_insert(line);
            return Ok(());
        }
        let index = self.rows.len();
        check_limit("the number of rows", index + 1, MAX_ROW_COUNT)?;
        check_id(ID_COLUMN.name, id.text)?;
        self.qualifiers.add_row(line, currency.text, as_of.text)?;
        let terms = AmountTerms {
            scale: match scale.text {
                "" => self.scale.unwrap_or_default(),
                text => Scale::parse_cell(text)
                    .ok_or_else(|| FileErrorKind::UnknownScale(truncate_cell(text)))?,
            },
            is_negated: self.signs.is_negative(sign.text)?,
        };
        self.rows.push(RowRecord {
            line: line as u32,
            id_hash: hash_id(id.text),
            content_hash: 0,
            filled_columns: 0,
            hundredths: Zeroizing::new(0),
        });
        let amount_sign = match self.add_amount(index, id.text, amount, terms) {
            Err(FileErrorKind::Amount {
                cause: AmountError::Ambiguous,
                ..
            }) => {
                self.deferred_rows.push(DeferredRow {
                    index,
                    id: id.text.to_owned(),
                    amount: amount.text.to_owned().into(),
                    terms,
                });
                split_sign(amount.text).0
            }
            outcome => outcome.map(|()| self.rows[index].hundredths.signum())?,
        };
        let record = &mut self.rows[index];
        self.marks.start_row(record.line, id.text, record.id_hash);
        (row.visit_ignored_cells)(&mut |column_index, text| {
            if !text.is_empty() {
                record.content_hash ^= hash_cell(column_index, text);
                record.filled_columns |= get_column_bit(column_index);
                self.marks.add_cell(column_index, text);
                self.other_columns
                    .add_cell(line, column_index, text, amount_sign);
            }
        });
        Ok(())
    }

    fn is_header(&self, row: &Row<'_, COLUMN_COUNT>) -> bool {
        [1, 0].into_iter().all(|position| {
            let heading = self.headings[position].as_deref();
            matches_column(
                row.cells[position].text,
                heading.unwrap_or(COLUMNS[position].name),
            )
        })
    }

    #[inline]
    fn add_amount(
        &mut self,
        index: usize,
        id: &str,
        amount: Cell<'_>,
        terms: AmountTerms,
    ) -> Result<(), FileErrorKind> {
        let line = self.rows[index].line as usize;
        let hundredths = match self
            .parser
            .parse_cell(line, amount, terms.scale.get_place_count())
        {
            Ok(..0) if terms.is_negated => return Err(FileErrorKind::DoubleNegation),
            Ok(hundredths) if terms.is_negated => -hundredths,
            Ok(hundredths) => hundredths,
            Err(_) if ZERO_DASHES.contains(&amount.text) => 0,
            Err(_) if amount.text.is_empty() => {
                return Err(FileErrorKind::EmptyCell(AMOUNT_COLUMN.name));
            }
            Err(cause) => {
                let text = truncate_cell(amount.text);
                return Err(FileErrorKind::Amount { text, cause });
            }
        };
        *self.rows[index].hundredths = hundredths;
        self.net_exposures.push_row(line, id, hundredths);
        check_limit(
            "the number of counterparties",
            self.net_exposures.get_entries().len(),
            MAX_COUNTERPARTY_COUNT,
        )
    }

    fn add_deferred_rows(&mut self) -> Result<(), LineError> {
        for row in std::mem::take(&mut self.deferred_rows) {
            self.add_amount(row.index, &row.id, Cell::new(&row.amount, false), row.terms)
                .map_err(|kind| kind.attach_line(self.rows[row.index].line as usize))?;
        }
        self.net_exposures.merge_rows();
        Ok(())
    }

    /// Refuses a stated scale or sign that no option applies or dismisses. A control total does
    /// neither, since it may be in the file's own unit.
    fn check_scale_and_signs(
        &mut self,
        summary: &TableSummary<COLUMN_COUNT>,
        columns: &[OtherColumn],
    ) -> Result<(), LineError> {
        if self.headings[SCALE_POSITION].is_none() {
            let scale = self.scale.unwrap_or_default();
            columns
                .iter()
                .try_for_each(|column| check_scale_column(column, scale))?;
        }
        if self.scale.is_none() && !self.reads_column(SCALE_POSITION) {
            let notes = [
                self.scale_note.take(),
                self.qualifiers.get_currency().cloned(),
            ];
            check_statements(summary, columns, notes.into_iter().flatten())?;
        }
        if self.headings[SIGN_POSITION].is_none() {
            columns.iter().try_for_each(check_sign_column)?;
        }
        Ok(())
    }

    /// Applies the option `copies`.
    fn resolve_copies(&mut self) -> Result<(), FileErrorKind> {
        let Some(copy_count) = self.options.copies.filter(|&count| count != 1) else {
            return Ok(());
        };
        if copy_count == 0 || !count_copies(&self.rows).is_multiple_of(copy_count) {
            let cause = format!("the rows are not {copy_count} identical copies of an export");
            return Err(FileErrorKind::InvalidOption("copies", cause));
        }
        retain_first_copy(&mut self.rows, copy_count);
        self.net_exposures.divide_amounts(copy_count);
        Ok(())
    }

    /// Refuses the evidence that some rows repeat or total others.
    fn check_rows(&mut self, columns: &[OtherColumn]) -> Result<GroupTotals, LineError> {
        self.rows.retain(|row| *row.hundredths != 0);
        if self.options.copies.is_none() {
            // One row that occurs twice is one coincidence.
            let copy_count = count_copies(&self.rows);
            if (2..self.rows.len()).contains(&copy_count) {
                return Err(FileErrorKind::RepeatedRows(copy_count).into());
            }
            if let Some(line) = self.repeated_header_line {
                return Err(FileErrorKind::RepeatedHeader.attach_line(line));
            }
        }
        let marks = std::mem::take(&mut self.marks).into_marks(&self.rows, columns);
        let has_repeated_ids = self
            .net_exposures
            .get_entries()
            .iter()
            .any(|net| net.first_line != net.last_line);
        check_totals(
            &self.rows,
            has_repeated_ids,
            marks,
            self.scale.unwrap_or_default(),
        )
    }

    fn read_qualifiers(
        &mut self,
        source: TableSource<'_>,
        summary: &mut TableSummary<COLUMN_COUNT>,
    ) -> Result<(), LineError> {
        let [id, amount, currency, as_of, ..] = self.headings.clone();
        self.qualifiers.set_amount_heading(&summary.headings[1]);
        if currency.as_deref() != Some("") {
            (self.qualifiers)
                .set_format_currencies(std::mem::take(&mut summary.format_currencies))?;
        }
        self.qualifiers.read_further_columns(
            source,
            &[ID_COLUMN, AMOUNT_COLUMN, CURRENCY_COLUMN, AS_OF_COLUMN],
            [id, amount, currency, as_of],
            self.options,
            &mut summary.layout.ignored_columns,
        )?;
        self.qualifiers.set_as_of_heading(&summary.headings[3]);
        Ok(())
    }
}

/// Refuses a net amount whose absolute value is not below `limit_hundredths`, a power of ten.
pub(super) fn check_net_range(table: &NetTable, limit_hundredths: i64) -> Result<(), LineError> {
    let out_of_range = (table.get_entries().iter())
        .filter(|net| net.hundredths.abs() >= limit_hundredths.into())
        .min_by_key(|net| net.last_line);
    out_of_range.map_or(Ok(()), |net| {
        let (id, exponent) = (
            table.get_spelling(net).to_owned(),
            limit_hundredths.ilog10() - 2,
        );
        Err(FileErrorKind::NetOutOfRange(id, exponent).attach_line(net.last_line as usize))
    })
}
