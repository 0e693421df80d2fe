//! A bank's input to a user's program: one row per element, with the columns `input` and `value`.

use std::borrow::Cow;
use std::time::SystemTime;

use quorate_circuit::custom::{BankInput, CustomProgram, Input, Notation};
use zeroize::Zeroizing;

use crate::amount::{
    AmountError, DecimalParser, Rounding, SIGNIFICANT_DIGIT_COUNT, format_decimal,
    round_significant_digits,
};
use crate::counterparties::ID_COLUMN;
use crate::error::{FileError, FileErrorKind, LineError, truncate_cell};
use crate::exposures::{EXPOSURE_COLUMNS, check_value_column, has_scale};
use crate::list_input::InputTarget;
use crate::options::InputOptions;
use crate::qualifiers::{AS_OF_COLUMN, CURRENCY_COLUMN};
use crate::table::{
    Cell, Column, ColumnType, Row, TableLayout, TableSource, TableSummary, read_table_with_headings,
};

const INPUT_COLUMN: Column = Column::new_required("input", ColumnType::Text);
const INDEX_COLUMN: Column = Column::new_optional("index", ColumnType::Text);
const VALUE_COLUMN: Column = Column::new_required("value", ColumnType::Number);

const COLUMNS: [Column; 5] = [
    INPUT_COLUMN,
    INDEX_COLUMN,
    VALUE_COLUMN,
    CURRENCY_COLUMN,
    AS_OF_COLUMN,
];

/// Marks an element that no row has set. It is outside the range of every input.
const UNSET: i64 = i64::MIN;

fn read_elements(
    bytes: &[u8],
    options: &InputOptions,
    visit_row: impl FnMut(&Row<'_, 3>) -> Result<(), FileErrorKind>,
) -> Result<TableSummary<3>, LineError> {
    let [headings @ .., _, _] = options.parse_headings(&COLUMNS)?;
    let columns = [INPUT_COLUMN, INDEX_COLUMN, VALUE_COLUMN];
    read_table_with_headings(
        TableSource::Bytes(bytes),
        &columns,
        headings,
        options,
        visit_row,
    )
}

/// Refuses a stated unit or sign of the values, and a contradiction of the `currency` or the `as_of` time
/// of the job. If the job has none, the rows may differ, as in a program over exchange rates.
/// `headings` are those of `key_column`, the values, the currency and the as-of time.
pub(crate) fn check_program_values(
    source: TableSource<'_>,
    key_column: Column,
    mut headings: [Option<String>; 4],
    options: &InputOptions,
    (currency, as_of): (Option<&str>, Option<SystemTime>),
) -> Result<(), LineError> {
    for (heading, is_checked) in
        (headings[2..].iter_mut()).zip([currency.is_some(), as_of.is_some()])
    {
        if !is_checked {
            *heading = Some(String::new());
        }
    }
    let columns = [key_column, VALUE_COLUMN, CURRENCY_COLUMN, AS_OF_COLUMN];
    let qualifiers = check_value_column(source, &columns, headings, options, false, |_| true)?;
    if currency.is_none() && as_of.is_none() {
        return Ok(());
    }
    qualifiers?.check_job(currency, as_of)
}

/// Returns whether `bytes` is a table with the columns of a program's positional input.
pub(crate) fn has_program_header(bytes: &[u8], options: &InputOptions) -> bool {
    let mut has_row = false;
    let outcome = read_elements(bytes, options, |_| {
        has_row = true;
        Ok(())
    });
    has_row || outcome.is_ok()
}

/// Returns the arrays of the zero-based `bank` from a CSV file or a workbook named `file_name`.
///
/// The rows of an input are its elements in row-major order, unless the column `index` numbers them
/// from zero. Every element must have exactly one row and be within the input's range.
pub fn parse_program_table(
    file_name: &str,
    bytes: &[u8],
    options: &InputOptions,
    program: &CustomProgram,
    bank: usize,
) -> Result<(BankInput, TableLayout), FileError> {
    read_positional_file(
        file_name,
        bytes,
        options,
        InputTarget::new(program, bank, None),
    )
}

/// Like [`parse_program_table`], for the job of `target`.
pub(crate) fn read_positional_file(
    file_name: &str,
    bytes: &[u8],
    options: &InputOptions,
    target: InputTarget<'_>,
) -> Result<(BankInput, TableLayout), FileError> {
    let read_rows = |parser| {
        let mut reader = InputReader::new(target.program.iter_inputs(target.bank), parser);
        read_elements(bytes, options, |row| reader.read_row(row.line, row.cells))
            .map(|summary| (reader, summary.layout))
    };
    let read_file = || {
        options.refuse_report_options()?;
        let (mut reader, layout) = read_rows(create_parser(options))?;
        // A later value may have shown what an earlier `1,234` means.
        if reader.ambiguity.is_some() && reader.parser.has_proven_mark() {
            (reader, _) = read_rows(reader.parser)?;
        }
        if let Some(error) = reader.ambiguity {
            return Err(error);
        }
        let [input, _, value, currency, as_of] = options.parse_headings(&COLUMNS)?;
        check_program_values(
            TableSource::Bytes(bytes),
            INPUT_COLUMN,
            [input, value, currency, as_of],
            options,
            (target.currency, target.as_of),
        )?;
        let arrays = reader.arrays.into_iter().map(ArrayReader::finish_array);
        Ok((arrays.collect::<Result<_, _>>()?, layout))
    };
    read_file().map_err(|error: LineError| error.attach_file(file_name))
}

/// Returns the one element of `input` from the amounts of an exposure file. Their cells are equal or empty.
pub(crate) fn parse_scalar_column(
    source: TableSource<'_>,
    options: &InputOptions,
    input: &Input,
    currency: Option<&str>,
) -> Result<Vec<i64>, LineError> {
    let build_error = |cause: &str| FileErrorKind::ProgramInput(format!("{} {cause}", input.name));
    let [id_heading, heading, currency_heading, ..] = options.parse_headings(&EXPOSURE_COLUMNS)?;
    if has_scale(options)? {
        return Err(build_error("is no amount by ID, so the file cannot have a scale").into());
    }
    let mut reader = InputReader::new([input], create_parser(options));
    let mut first: Option<(usize, Zeroizing<String>)> = None;
    let (columns, headings) = (
        [ID_COLUMN, VALUE_COLUMN],
        [id_heading.clone(), heading.clone()],
    );
    read_table_with_headings(source, &columns, headings, options, |row| {
        let value = row.cells[1];
        match &first {
            _ if value.text.is_empty() => Ok(()),
            Some((_, text)) if value.text == **text => Ok(()),
            Some((line, _)) => Err(build_error(&format!(
                "is one value for the whole file, but differs from line {line}"
            ))),
            None => {
                first = Some((row.line, value.text.to_owned().into()));
                let [name, index] = [&input.name, ""].map(|text| Cell::new(text, false));
                reader.read_row(row.line, [name, index, value])
            }
        }
    })?;
    reader.ambiguity.map_or(Ok(()), Err)?;
    let options = InputOptions {
        is_scalar: true,
        ..options.clone()
    };
    let headings = [id_heading, heading, currency_heading, None];
    check_program_values(source, ID_COLUMN, headings, &options, (currency, None))?;
    Ok(reader.arrays.remove(0).finish_array()?.1)
}

fn create_parser(options: &InputOptions) -> DecimalParser {
    DecimalParser::new(match options.round {
        true => Rounding::HalfAwayFromZero,
        false => Rounding::Exact,
    })
}

struct InputReader<'a> {
    arrays: Vec<ArrayReader<'a>>,
    parser: DecimalParser,
    /// The first value that depends on a decimal mark which was not yet known.
    ambiguity: Option<LineError>,
}

struct ArrayReader<'a> {
    input: &'a Input,
    /// The number of elements that one row sets.
    row_width: usize,
    row_count: usize,
    values: Vec<i64>,
}

impl<'a> InputReader<'a> {
    fn new(inputs: impl IntoIterator<Item = &'a Input>, parser: DecimalParser) -> Self {
        Self {
            arrays: inputs.into_iter().map(ArrayReader::new).collect(),
            parser,
            ambiguity: None,
        }
    }

    fn read_row(
        &mut self,
        line: usize,
        [name, index, value]: [Cell<'_>; 3],
    ) -> Result<(), FileErrorKind> {
        let is_named = |array: &ArrayReader| array.input.name.eq_ignore_ascii_case(name.text);
        let Some(position) = self.arrays.iter().position(is_named) else {
            let names: Vec<_> = self.arrays.iter().map(|array| &array.input.name).collect();
            let cause = format!(
                "unknown input {:?}: this bank's inputs are {names:?}",
                truncate_cell(name.text)
            );
            return Err(FileErrorKind::ProgramInput(cause));
        };
        let input = self.arrays[position].input;
        let describe_value = |cause: &str| {
            FileErrorKind::ProgramInput(format!(
                "{} {:?} {cause}",
                input.name,
                truncate_cell(value.text)
            ))
        };
        let Notation::Decimal(place_count) = input.notation else {
            let bits = self.arrays[position].claim_elements(index.text)?;
            write_hexadecimal(value, bits).map_err(|cause| describe_value(&cause))?;
            let is_in_range = bits
                .iter()
                .all(|bit| (input.minimum..=input.maximum).contains(bit));
            return is_in_range
                .then_some(())
                .ok_or_else(|| describe_value("has a bit outside the input's range"));
        };
        let digits = remove_noise(value, place_count).ok_or_else(|| {
            describe_value("has more than the 15 digits that a spreadsheet keeps; write it as text, or in a CSV file")
        })?;
        let number = match self.parser.parse_cell(
            line,
            Cell {
                text: &digits,
                ..value
            },
            place_count,
        ) {
            Ok(number) if (input.minimum..=input.maximum).contains(&number) => number,
            Ok(_) | Err(AmountError::OutOfRange) => {
                let [minimum, maximum] = [input.minimum, input.maximum]
                    .map(|bound| format_decimal(bound.into(), place_count));
                return Err(describe_value(&format!(
                    "is out of range: expected {minimum} to {maximum}"
                )));
            }
            Err(AmountError::Ambiguous) => {
                let cause = "is ambiguous: no other value shows whether its mark separates thousands or decimal places";
                self.ambiguity
                    .get_or_insert_with(|| describe_value(cause).attach_line(line));
                input.minimum
            }
            Err(AmountError::TooManyDecimals) => {
                return Err(describe_value(&format!(
                    "has more than {place_count} decimal places"
                )));
            }
            Err(AmountError::RoundedExponent) => {
                return Err(describe_value(
                    "may be rounded: its exponent form omits digits",
                ));
            }
            Err(cause) => return Err(describe_value(&cause.to_string())),
        };
        self.arrays[position].claim_elements(index.text)?[0] = number;
        Ok(())
    }
}

impl<'a> ArrayReader<'a> {
    fn new(input: &'a Input) -> Self {
        let row_width = input.notation.get_group_length(&input.shape);
        Self {
            input,
            row_width,
            row_count: 0,
            values: vec![UNSET; input.get_element_count()],
        }
    }

    /// Returns the elements of the row with this `index` cell, which is empty for the next row.
    fn claim_elements(&mut self, index: &str) -> Result<&mut [i64], FileErrorKind> {
        let (name, expected_count) = (&self.input.name, self.values.len() / self.row_width);
        let row = if index.is_empty() {
            Some(self.row_count)
        } else {
            index.parse().ok()
        };
        self.row_count += 1;
        let cause = match row.and_then(|row| self.values.chunks_mut(self.row_width).nth(row)) {
            Some(elements) if elements[0] == UNSET => return Ok(elements),
            Some(_) => format!("this index of {name} already has a value"),
            None if index.is_empty() => format!("{name} has more than {expected_count} values"),
            None => format!(
                "the index of {name} is {:?}, expected 0 to {}",
                truncate_cell(index),
                expected_count - 1
            ),
        };
        Err(FileErrorKind::ProgramInput(cause))
    }

    fn finish_array(self) -> Result<(String, Vec<i64>), LineError> {
        let (name, expected_count) = (self.input.name.clone(), self.values.len() / self.row_width);
        if self.row_count < expected_count {
            let cause = format!(
                "{name} has {} values, expected {expected_count}",
                self.row_count
            );
            return Err(FileErrorKind::ProgramInput(cause).into());
        }
        Ok((name, self.values))
    }
}

/// Returns the text of `value`, with the digits that a spreadsheet keeps if it is a workbook's number.
/// Returns `None` if the others may be among the `place_count` decimal places of its input.
fn remove_noise(value: Cell<'_>, place_count: u8) -> Option<Cow<'_, str>> {
    let Some(number) = value
        .is_number
        .then(|| value.text.parse::<f64>().ok())
        .flatten()
    else {
        return Some(value.text.into());
    };
    let (rounded, limit) = (
        round_significant_digits(number),
        10f64.powi(SIGNIFICANT_DIGIT_COUNT as i32),
    );
    let format_places = |number: f64| format!("{number:.*}", usize::from(place_count));
    let is_exact = number.abs() * 10f64.powi(place_count.into()) < limit
        || number.abs() < limit && format_places(number) == format_places(rounded);
    is_exact.then(|| rounded.to_string().into())
}

/// Writes the bits of a hexadecimal number with all its digits, the least significant first.
fn write_hexadecimal(value: Cell<'_>, bits: &mut [i64]) -> Result<(), String> {
    let digit_count = bits.len().div_ceil(4);
    let text = value.text.strip_prefix("0x").unwrap_or(value.text);
    let digits: Option<Vec<u32>> = text.chars().rev().map(|digit| digit.to_digit(16)).collect();
    let digits = digits
        .filter(|digits| digits.len() == digit_count && !value.is_number)
        .filter(|digits| digits[digit_count - 1] >> (bits.len() - 4 * (digit_count - 1)) == 0)
        .ok_or_else(|| {
            format!(
                "is malformed: expected text with {} bits in {digit_count} hexadecimal digits",
                bits.len()
            )
        })?;
    for (index, bit) in bits.iter_mut().enumerate() {
        *bit = (digits[index / 4] >> (index % 4) & 1).into();
    }
    Ok(())
}
