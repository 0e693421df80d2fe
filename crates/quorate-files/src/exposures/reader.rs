//! Reads the rows of a bank's file, and refuses the file if it shows that their sum is not its exposure.

use zeroize::Zeroizing;

use super::marks::{get_column_bit, is_null_key};
use super::renumbered_copies::disregard_bookkeeping_columns;
use super::row_checks::RowChecks;
use super::rows::{RowRecord, hash_cell, hash_id};
use super::signs::SignReader;
use super::terms::{TermChecks, read_other_qualifiers};
use super::{AMOUNT_COLUMN, Exposures};
use crate::amount::{AMOUNT_LIMIT_HUNDREDTHS, AmountError, DecimalParser, Rounding, get_text_sign};
use crate::counterparties::{ID_COLUMN, MAX_COUNTERPARTY_COUNT, check_id};
use crate::error::{FileErrorKind, LineError, check_limit, truncate_cell};
use crate::net_table::NetTable;
use crate::options::InputOptions;
use crate::qualifiers::{AS_OF_COLUMN, CURRENCY_COLUMN, Qualifiers};
use crate::scale::Scale;
use crate::table::{
    Cell, Column, ColumnType, MAX_ROW_COUNT, Row, TableSource, matches_column,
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
#[derive(Clone, Copy, Default)]
struct AmountTerms {
    scale: Scale,
    is_negated: bool,
}

/// A row that depends on later rows: its amount or its scale is like `1,234`, or its amount like `2.5E7`.
struct DeferredRow {
    index: usize,
    id: String,
    amount: Zeroizing<String>,
    is_number: bool,
    /// The cell of the scale, if it is the ambiguous one.
    scale_text: Option<String>,
    terms: AmountTerms,
}

struct ExposureReader<'a> {
    /// The headings that the option `column` assigns.
    headings: [Option<String>; COLUMN_COUNT],
    signs: SignReader,
    parser: DecimalParser,
    /// Each row is rounded to a multiple of this.
    rounding_unit_hundredths: i64,
    net_exposures: NetTable,
    qualifiers: Qualifiers,
    deferred_rows: Vec<DeferredRow>,
    row_checks: RowChecks,
    term_checks: TermChecks<'a>,
}

/// The option `round` rounds each row to `place_count` decimal places, at most 2.
pub(super) fn read_exposures(
    file_name: &str,
    source: TableSource<'_>,
    options: &InputOptions,
    place_count: u8,
) -> Result<Exposures, LineError> {
    let line_count = match source {
        TableSource::Bytes(bytes) => memchr::memchr_iter(b'\n', bytes).count(),
        TableSource::Columns(columns) => columns.first().map_or(0, |(_, cells)| cells.len()),
    };
    let mut reader =
        ExposureReader::new(options, place_count, line_count.min(MAX_COUNTERPARTY_COUNT))?;
    let mut headings = reader.headings.clone();
    // A column of one of these names may mean something else, so only the option selects it.
    for position in [SCALE_POSITION, SIGN_POSITION] {
        headings[position].get_or_insert_default();
    }
    let mut summary =
        read_table_with_headings(source, &COLUMNS, headings.clone(), options, |row| {
            reader.add_row(row)
        })?;
    let columns = std::mem::take(&mut reader.term_checks.other_columns).attach_headings(&summary);
    // A unit that no option applies is the likelier cause of a refused amount.
    let deferred_outcome = reader.add_deferred_rows();
    let mix_outcome = read_other_qualifiers(
        &mut reader.qualifiers,
        &mut summary,
        &headings,
        &columns,
        options,
    );
    let ExposureReader {
        mut net_exposures,
        mut qualifiers,
        mut row_checks,
        term_checks,
        parser,
        ..
    } = reader;
    let unit = 10i64.pow(term_checks.units.get_file_scale().get_place_count().into());
    let unit_source = term_checks.check_terms(&mut summary, &columns, &parser, &mut qualifiers)?;
    mix_outcome?;
    qualifiers.check_unit_currencies()?;
    deferred_outcome?;
    disregard_bookkeeping_columns(&mut row_checks.rows, &columns, |visit_cell| {
        read_table_with_headings(source, &COLUMNS, headings.clone(), options, |row| {
            (row.visit_ignored_cells)(&mut |index, text| {
                if !text.is_empty() {
                    visit_cell(row.line, index, text);
                }
            });
            Ok(())
        })
        .map(drop)
    })?;
    match row_checks.resolve_copies(options)? {
        1 => {}
        copy_count => net_exposures.divide_amounts(copy_count),
    }
    let row_count = row_checks.rows.len();
    let has_repeated_ids =
        (net_exposures.get_entries().iter()).any(|net| net.first_line != net.last_line);
    let group_totals = row_checks.check_rows(options, &columns, has_repeated_ids, unit)?;
    if options.has_control_total() {
        summary.outside_rows.clear();
    }
    check_net_range(&net_exposures, AMOUNT_LIMIT_HUNDREDTHS)?;
    let exposures = Exposures {
        file_name: file_name.to_owned(),
        row_count,
        net_exposures,
        qualifiers,
        layout: summary.layout,
        outside_rows: summary.outside_rows,
        group_totals,
        unit_source,
        is_empty_allowed: options.allow_empty,
        is_skip_allowed: options.skip_unknown,
        is_in_memory: matches!(source, TableSource::Columns(_)),
        source: None,
    };
    options.check_control_totals(row_count, exposures.get_total())?;
    exposures.check_outside_rows(exposures.iter_ids())?;
    Ok(exposures)
}

impl<'a> ExposureReader<'a> {
    fn new(
        options: &'a InputOptions,
        place_count: u8,
        row_count: usize,
    ) -> Result<Self, FileErrorKind> {
        let (rounding, rounding_unit_hundredths) = match (options.round, place_count) {
            (false, _) => (Rounding::NoiseOnly, 1),
            (true, 2..) => (Rounding::HalfAwayFromZero, 1),
            (true, _) => (Rounding::TowardZero, 10i64.pow(2 - u32::from(place_count))),
        };
        let reader = Self {
            headings: options.parse_headings(&COLUMNS)?,
            signs: SignReader::new(options.negative.as_deref()),
            parser: DecimalParser::new(rounding),
            rounding_unit_hundredths,
            net_exposures: NetTable::with_capacity(row_count, row_count * USUAL_ID_BYTES),
            qualifiers: Qualifiers::default(),
            deferred_rows: Vec::new(),
            row_checks: RowChecks {
                rows: Vec::with_capacity(row_count),
                ..RowChecks::default()
            },
            term_checks: TermChecks::new(options)?,
        };
        let sign_heading = reader.headings[SIGN_POSITION].as_deref();
        if options.negative.is_some() && sign_heading.is_none_or(str::is_empty) {
            let cause = "it requires --column sign=HEADING".to_owned();
            return Err(FileErrorKind::InvalidOption("negative", cause));
        }
        Ok(reader)
    }

    fn add_row(&mut self, row: &Row<'_, COLUMN_COUNT>) -> Result<(), FileErrorKind> {
        let (line, [id, amount, currency, as_of, scale, sign]) = (row.line, row.cells);
        if let Some(text) = row.find_scale_note(amount) {
            self.term_checks.notes.add_note(line, &text);
            return Ok(());
        }
        if self.is_header(row) {
            self.row_checks.repeated_header_line.get_or_insert(line);
            return Ok(());
        }
        self.term_checks.notes.start_row();
        let index = self.row_checks.rows.len();
        check_limit("the number of rows", index + 1, MAX_ROW_COUNT)?;
        check_id(ID_COLUMN.name, id.text)?;
        self.qualifiers.add_row(line, currency.text, as_of.text)?;
        let (mut terms, mut scale_text) = (AmountTerms::default(), None);
        let text_sign = get_text_sign(amount.text);
        // A closed position may have a placeholder as its scale or its sign.
        if text_sign != 0 {
            match self.term_checks.units.read_scale(line, scale, None)? {
                Some(scale) => terms.scale = scale,
                None => scale_text = Some(scale.text.to_owned()),
            }
            terms.is_negated = self.signs.is_negative(sign.text)?;
        }
        self.row_checks.rows.push(RowRecord {
            line: line as u32,
            id_hash: hash_id(id.text),
            content_hash: 0,
            filled_columns: 0,
            placeholder_columns: 0,
            hundredths: Zeroizing::new(0),
        });
        let is_deferred = scale_text.is_some()
            || match self.add_amount(index, id.text, amount, terms) {
                Err(FileErrorKind::Amount {
                    cause: AmountError::Ambiguous | AmountError::RoundedExponent,
                    ..
                }) => true,
                outcome => outcome.map(|()| false)?,
            };
        let RowChecks { rows, marks, .. } = &mut self.row_checks;
        let record = &mut rows[index];
        let mut amount_sign = record.hundredths.signum();
        if is_deferred {
            self.parser.record_mark(line, amount);
            self.deferred_rows.push(DeferredRow {
                index,
                id: id.text.to_owned(),
                amount: amount.text.to_owned().into(),
                is_number: amount.is_number,
                scale_text,
                terms,
            });
            amount_sign = if terms.is_negated {
                -text_sign
            } else {
                text_sign
            };
        }
        let other_columns = &mut self.term_checks.other_columns;
        other_columns.start_row(record.id_hash, amount_sign);
        marks.start_row(record.line, id.text, record.id_hash);
        (row.visit_ignored_cells)(&mut |column_index, text| {
            if !text.is_empty() {
                record.content_hash ^= hash_cell(column_index, text);
                record.filled_columns |= get_column_bit(column_index);
                if is_null_key(text) {
                    record.placeholder_columns |= get_column_bit(column_index);
                }
                marks.add_cell(column_index, text);
                other_columns.add_cell(line, column_index, text, amount_sign);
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
        let record = &mut self.row_checks.rows[index];
        let line = record.line as usize;
        let mut hundredths =
            match self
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
        if let unit @ 2.. = self.rounding_unit_hundredths {
            hundredths = hundredths.saturating_add(hundredths.signum() * (unit / 2)) / unit * unit;
        }
        *record.hundredths = hundredths;
        self.net_exposures.push_row(line, id, hundredths);
        check_limit(
            "the number of counterparties",
            self.net_exposures.get_entries().len(),
            MAX_COUNTERPARTY_COUNT,
        )
    }

    fn add_deferred_rows(&mut self) -> Result<(), LineError> {
        for mut row in std::mem::take(&mut self.deferred_rows) {
            let line = self.row_checks.rows[row.index].line as usize;
            if let Some(text) = &row.scale_text {
                let (units, cell) = (&mut self.term_checks.units, Cell::new(text, false));
                let scale = units.read_scale(line, cell, Some(&self.parser));
                row.terms.scale =
                    (scale.map_err(|kind| kind.attach_line(line))?).unwrap_or_default();
            }
            let amount = Cell::new(&row.amount, row.is_number);
            self.add_amount(row.index, &row.id, amount, row.terms)
                .map_err(|kind| kind.attach_line(line))?;
        }
        self.net_exposures.merge_rows();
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
