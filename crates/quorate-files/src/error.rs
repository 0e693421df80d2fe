//! The refusal of an input file.

use std::fmt;

use crate::amount::AmountError;
use crate::qualifiers::describe_qualifier_options;

/// The number of characters of a cell that an error message quotes.
const MAX_QUOTED_CHARACTERS: usize = 64;

const CONTROL_TOTAL_ADVICE: &str = "if every row is an exposure, confirm their sum with --expect-total, unless the rows in doubt add up to 0";

/// The file, the line and the cause of a refusal. It may quote a cell, so it is for the owner of the
/// file and not for logs.
#[derive(Debug, thiserror::Error)]
pub struct FileError {
    /// The path, or the name that the caller gave.
    pub file_name: String,
    /// The line or spreadsheet row, counted from 1.
    pub line: Option<usize>,
    /// The cause.
    pub kind: FileErrorKind,
}

impl fmt::Display for FileError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.line {
            Some(line) => write!(formatter, "{}, line {line}: {}", self.file_name, self.kind),
            None => write!(formatter, "{}: {}", self.file_name, self.kind),
        }
    }
}

/// The cause of a [`FileError`].
#[derive(Debug, thiserror::Error)]
pub enum FileErrorKind {
    /// The file cannot be read.
    #[error("cannot read the file: {0}")]
    Io(#[from] std::io::Error),
    /// A size or a count is past its limit.
    #[error("{quantity} exceeds the limit of {limit}")]
    LimitExceeded {
        /// What was counted.
        quantity: &'static str,
        /// The largest allowed value.
        limit: usize,
    },
    /// The workbook is damaged, encrypted or of another type.
    #[error("cannot read the workbook ({0}); save it as xlsx without a password, or as CSV")]
    Workbook(String),
    /// More than one sheet has the header.
    #[error("sheets {0:?} and {1:?} both have the header; merge them, or select one with --sheet")]
    AmbiguousSheet(String, String),
    /// Only a hidden sheet has the header.
    #[error(
        "only the hidden sheet {0:?} has the header; select it with --sheet, or name the columns of a visible sheet with --column"
    )]
    HiddenSheet(String),
    /// A sheet without the header may continue the table.
    #[error(
        "sheet {sheet:?} has no header, but a row for {id:?}; move its rows below the header, or exclude it with --sheet"
    )]
    DataInOtherSheet {
        /// The name of that sheet.
        sheet: String,
        /// The ID in the row.
        id: String,
    },
    /// A row above the header is data.
    #[error("the row for {0:?} is above the header; move it below the header, or delete it")]
    DataAboveHeader(String),
    /// A cell of a workbook has no heading, and may belong to the table.
    #[error(
        "{0:?} is in a column without a heading, so the row may be shifted or a number split; correct the row, or give the column a heading"
    )]
    CellWithoutHeading(String),
    /// The rows follow the header without a line break.
    #[error(
        "the header runs into the rows, so the file has lost its line breaks; with curl, use --data-binary instead of --data"
    )]
    JoinedLines,
    /// The file ends within a row.
    #[error(
        "the file may be truncated: its last line has no line break, and fewer cells or decimal places than all other rows; if the line is complete, end it with a line break"
    )]
    TruncatedLine,
    /// A row of a list is not a counterparty.
    #[error(
        "{0:?} looks like a footer or a repeated header; delete the row or, if it is a counterparty, move it above the last one"
    )]
    ListFooter(String),
    /// An ID or a group stands for a missing value.
    #[error(
        "{column} {text:?} stands for a missing value or an error; write the real ID, or leave the cell empty if the counterparty has no group; a real group of this name needs a row with it as the counterparty_id"
    )]
    MissingValueId {
        /// The name of the column.
        column: &'static str,
        /// The cell.
        text: String,
    },
    /// A cell of a data frame is an arbitrary object.
    #[error("{column} has the type {type_name}, expected a string, an exact number or a date")]
    UnsupportedType {
        /// The name of the column.
        column: &'static str,
        /// The type of the cell.
        type_name: String,
    },
    /// The saved value of a formula is missing, outdated or a placeholder.
    #[error(
        "{0} is a formula that may not have been calculated; write its value instead, or recalculate and save the workbook in a spreadsheet"
    )]
    UncalculatedFormula(&'static str),
    /// The formula of this cell gives another result than its saved value.
    #[error(
        "the saved value of {0} is not the result of its formula, so an operand was edited without a calculation; recalculate and save the workbook in a spreadsheet, or write the value instead"
    )]
    OutdatedFormula(String),
    /// Every formula among the amounts has the saved value 0, which a converter may have kept from a library.
    #[error(
        "exposure is a formula that may not have been calculated, since every formula of its column has the value 0; recalculate all formulas and save the workbook or, if 0 is right, confirm the sum with --expect-total"
    )]
    ZeroFormulas,
    /// A formula may be a total of other rows.
    #[error(
        "{0} is a formula over other rows of its column, so they may count twice; delete the row if it is a subtotal, or write its value instead"
    )]
    DependentFormula(&'static str),
    /// The formula of an amount reads this cell of its row, which is a total of other rows.
    #[error(
        "exposure reads {0}, which totals other rows, so they may count twice; delete the row if it is a subtotal, or write its value instead"
    )]
    DependentOperand(String),
    /// A row has a total's label or mark, and the sum of this many other rows.
    #[error(
        "the row is labelled as a total or has the empty cell of one, and its amount is the sum of {0} other row(s); delete the subtotal rows or, {CONTROL_TOTAL_ADVICE}"
    )]
    MarkedTotal(usize),
    /// A row has the sum of this many other rows, as one has in most groups of the file.
    #[error(
        "the amount is the sum of {0} other rows, and such a subtotal closes most groups of the file; delete the subtotal rows or, {CONTROL_TOTAL_ADVICE}"
    )]
    ClosingTotal(usize),
    /// The rows are this many identical copies.
    #[error(
        "every row occurs {0} times, apart from any row number or time, so the export may be duplicated; pass --copies {0} to read one copy or, {CONTROL_TOTAL_ADVICE}"
    )]
    RepeatedRows(usize),
    /// A row repeats the header.
    #[error(
        "the row repeats the header, so the file may hold several exports; keep one or, {CONTROL_TOTAL_ADVICE}"
    )]
    RepeatedHeader,
    /// A title, a heading, a note or the name of the sheet states a unit.
    #[error(
        "{text:?}{} states a unit; pass --scale {factor} to multiply each exposure by it, or --scale 1 if it does not describe them", format_location(.location)
    )]
    StatedScale {
        /// The statement.
        text: String,
        /// Where the text is, such as `a comment`, unless that is a cell of the table's sheet.
        location: Option<Box<str>>,
        /// The factor that it states.
        factor: String,
    },
    /// A text states another unit than the options apply.
    #[error(
        "{text:?}{} states the unit {factor}, which the options do not apply to every exposure; pass --scale {factor} if it describes them all, or else correct the text", format_location(.location)
    )]
    ContradictedScale {
        /// The statement.
        text: String,
        /// Where the text is, such as `a comment`, unless that is a cell of the table's sheet.
        location: Option<Box<str>>,
        /// The factor that it states.
        factor: String,
    },
    /// The options apply a unit by which a cell format only divides the display.
    #[error(
        "the file states the unit {factor} for the displayed amounts, but the cell format already divides the saved value; {remedy}"
    )]
    DisplayedScale {
        /// The factor that the file states.
        factor: String,
        /// The options that read the saved values, or the correction.
        remedy: String,
    },
    /// A cell format divides the saved values, and a stated unit may be theirs or that of the display.
    #[error(
        "{text:?}{} states a unit, and the cell format divides the saved values for display; pass --scale {divided_factor} if the unit describes the displayed amounts, or --scale {factor} if it describes the saved values", format_location(.location)
    )]
    DisplayedOrSavedScale {
        /// The statement.
        text: String,
        /// Where the text is, such as `a comment`, unless that is a cell of the table's sheet.
        location: Option<Box<str>>,
        /// The factor that it states.
        factor: Box<str>,
        /// `factor` divided by the divisor of the format.
        divided_factor: Box<str>,
    },
    /// A scale would also multiply amounts that lack the unit of the others.
    #[error(
        "the file states a unit for other amounts but not for these, and --scale would multiply them all; state the unit of all amounts, or write them in units of 1"
    )]
    PartialScale,
    /// A table states a unit or a sign for numbers to which no option applies one.
    #[error(
        "{text:?}{} states a {term}, which cannot be applied to these numbers; write them with their signs and in units of 1, or pass {option} if it does not describe them", format_location(.location)
    )]
    UnappliedTerm {
        /// The statement.
        text: String,
        /// Where the text is, such as `a comment`, unless that is a cell of the table's sheet.
        location: Option<Box<str>>,
        /// `unit` or `sign`.
        term: &'static str,
        /// The option that dismisses it.
        option: &'static str,
    },
    /// A heading, a title or a note states another currency than the job has.
    #[error(
        "{text:?}{} states another currency, expected {expected}; convert the amounts, or pass --column currency= if it does not describe them", format_location(.location)
    )]
    StatedCurrency {
        /// The statement.
        text: String,
        /// Where the text is, such as `a comment`, unless that is a cell of the table's sheet.
        location: Option<Box<str>>,
        /// The currency of the job.
        expected: String,
    },
    /// The cell format of a positive amount displays a negative one.
    #[error(
        "the cell format {0:?} states a sign that the saved value lacks; save the amounts with their signs, or pass --column sign= if it does not describe them"
    )]
    FormatSign(String),
    /// A cell of the column of scales is like `1.000`.
    #[error(
        "scale {0:?} is ambiguous: no other number shows whether its mark separates thousands or decimal places; write it without the mark"
    )]
    AmbiguousScale(String),
    /// The heading of the amounts has a unit, and so is another heading.
    #[error("the heading {heading:?} states a unit; pass --column {} --scale {factor}", format_assignment("exposure", .heading))]
    ScaledHeading {
        /// The heading.
        heading: String,
        /// The factor that it states.
        factor: String,
    },
    /// A column that is not read states units.
    #[error(
        "the column {heading:?} states the unit {text:?}; pass --column {} to multiply each exposure by its unit, or --column scale= if it does not describe them",
        format_assignment("scale", .heading)
    )]
    ScaleColumn {
        /// The heading of the column.
        heading: String,
        /// The cell.
        text: String,
    },
    /// A cell of the column of scales is none.
    #[error("scale {0:?} is not a unit such as thousands, EUR m or 1000")]
    UnknownScale(String),
    /// The column of scales has numbers like `1` or `100`, and also numbers like `0` or `3`.
    #[error(
        "with {0:?}, the column of scales has both a factor and an exponent; use only powers of ten, or only the exponents 0, 3, 6 and 9"
    )]
    MixedScales(String),
    /// A column that is not read states signs that the amounts lack.
    #[error(
        "the column {heading:?} states a sign; pass --column {} --negative {} to negate the rows with that value, or --column sign= if it does not describe the exposures",
        format_assignment("sign", .heading), quote_argument(.text)
    )]
    SignColumn {
        /// The heading of the column.
        heading: String,
        /// The value that usually stands for a negative amount, or `VALUE` if the notation is unknown.
        text: String,
    },
    /// A cell of the column of signs is none.
    #[error(
        "sign {0:?} is unknown: the column may have + and -, or the value of --negative and one other"
    )]
    UnknownSign(String),
    /// Both an amount and its sign are negative.
    #[error(
        "the exposure and its sign are both negative; pass --column sign= without --negative if the exposures already have their signs"
    )]
    DoubleNegation,
    /// A workbook's cell does not determine an ID.
    #[error("{column} {text:?} is saved as {cause}; export the IDs as text")]
    InexactId {
        /// The name of the column.
        column: &'static str,
        /// The saved value.
        text: String,
        /// The type of the value.
        cause: &'static str,
    },
    /// Two rows state different currencies or as-of times.
    #[error(
        "{column} {text:?} differs from {first_text:?} on line {first_line}; {}", describe_qualifier_options(*.is_currency)
    )]
    MixedValues {
        /// The name of the column.
        column: Box<str>,
        /// Whether it has currencies, and not times.
        is_currency: bool,
        /// The value in this row.
        text: Box<str>,
        /// The first value in the column.
        first_text: Box<str>,
        /// The line of the first value.
        first_line: usize,
    },
    /// The file states another currency or as-of time than its job.
    #[error(
        "{column} {text:?}{} does not {}, expected {expected}; {}", format_location(.location), if *.is_readable { "match the job" } else { "have a known notation" }, describe_qualifier_options(*.is_currency)
    )]
    ContradictsJob {
        /// The name of the column.
        column: Box<str>,
        /// Whether it has a currency, and not a time.
        is_currency: bool,
        /// Whether the value has a known notation.
        is_readable: bool,
        /// The value in the file.
        text: Box<str>,
        /// Where the text is, such as `a comment`, unless that is a cell of the table's sheet.
        location: Option<Box<str>>,
        /// The value of the job.
        expected: Box<str>,
    },
    /// The cell format of an amount displays another currency than its job or an earlier row has.
    #[error(
        "the cell format shows the currency {label:?}, expected {expected}; convert the amount or, if the format does not describe it, ignore the format with --column currency="
    )]
    FormatCurrency {
        /// The code or the symbol in the format.
        label: String,
        /// The other currency.
        expected: String,
    },
    /// The named option is malformed or does not apply to the file.
    #[error("invalid option --{0}: {1}")]
    InvalidOption(&'static str, String),
    /// The number of data rows is not the expected one.
    #[error("the input has {actual} rows, but --expect-rows is {expected}")]
    UnexpectedRowCount {
        /// The number in the file.
        actual: usize,
        /// The value of the option.
        expected: usize,
    },
    /// The sum of the rows is not the expected one.
    #[error("the total is {actual}, but --expect-total is {expected}")]
    UnexpectedTotal {
        /// The sum in the file.
        actual: String,
        /// The value of the option.
        expected: String,
    },
    /// An input to a series is all zero.
    #[error(
        "all net amounts are zero, so the change from the previous report of the series could disclose this bank's amounts; pass --allow-empty if the input is complete"
    )]
    EmptyInput,
    /// No row near the top has the required columns.
    #[error("no header row with the columns {}", .0.join(","))]
    MissingHeader(Vec<String>),
    /// A new list lacks a heading that its series keeps.
    #[error(
        "no header row with the columns {}; the series keeps --column {kept}, so assign another heading with --column NAME=HEADING, or drop an optional column with --column name= or --column group_id=",
        .headings.join(",")
    )]
    MissingKeptHeader {
        /// The headings that the file needs.
        headings: Vec<String>,
        /// The stored value of the option `column`.
        kept: Box<str>,
    },
    /// The header names a column twice.
    #[error("the header has the column {0} twice")]
    DuplicateColumn(&'static str),
    /// A row has more cells than the header.
    #[error("the row has more cells than the header; quote each value that contains the separator")]
    SurplusCells,
    /// A row has fewer cells than the header, and any of them may be the missing one.
    #[error(
        "the row has {actual} cells and the header has {expected}, so its values may be in the wrong columns; add the empty cells"
    )]
    MissingCells {
        /// The number of cells in the row.
        actual: usize,
        /// The number of cells in the header.
        expected: usize,
    },
    /// Two cells may be one text with an unquoted comma.
    #[error(
        "the row may have an unquoted comma within a cell, since a space follows only that comma and other rows have fewer cells; quote each value that contains the separator, or remove the space"
    )]
    SplitText,
    /// Two cells may be one number with an unquoted comma.
    #[error(
        "{0:?} may be one number or two cells; quote each value that contains the separator, and write amounts with 2 decimal places"
    )]
    SplitNumber(String),
    /// A line below the header, such as a footer, is not a row of the table.
    #[error("the line does not contain the header's separator {0:?}")]
    MissingSeparator(char),
    /// A quoted cell runs into the following lines.
    #[error("a quoted cell has no matching closing quote")]
    UnclosedQuote,
    /// Two quotes enclose either a cell of several lines or the end and the start of two rows.
    #[error(
        "a quote after a space may start a cell of several lines, or be text; remove the space before it, or remove the quote"
    )]
    AmbiguousQuote,
    /// Two quotes enclose line breaks, and each of those lines is a whole row if the quotes are text.
    #[error(
        "the quotes may enclose a cell of several lines, or be text in separate rows; remove them, or export the file with all its text quoted"
    )]
    StrayQuotes,
    /// A cell has bytes that are not valid in the file's encoding.
    #[error("{0} is not valid UTF-8; save the file as CSV UTF-8 or as xlsx")]
    InvalidEncoding(&'static str),
    /// A required cell is empty.
    #[error("{0} is empty")]
    EmptyCell(&'static str),
    /// An ID has a line break or another control character.
    #[error("{0} contains a control character")]
    ControlCharacter(&'static str),
    /// An amount is malformed, ambiguous or too large.
    #[error("exposure {text:?} {cause}{}", if *.cause == AmountError::TooManyDecimals { "; pass --round to round each row" } else { "" })]
    Amount {
        /// The start of the cell.
        text: String,
        /// The cause.
        cause: AmountError,
    },
    /// The rows of one counterparty add up to an amount out of range.
    #[error("the net exposure to {0:?} is out of range: its absolute value must be below 10^{1}")]
    NetOutOfRange(String, u32),
    /// A list of release 0.3.0 has two Unicode forms of this ID, and so has the file.
    #[error(
        "counterparty_id {0:?} has two rows in the job's list, which differ only in their Unicode form (NFC or NFD), and the file has both; the list's creator must give them distinct IDs"
    )]
    AmbiguousForm(String),
    /// An ID is not in the job's list.
    #[error("unknown counterparty_id {0:?}: it is not in the job's counterparty list")]
    UnknownId(String),
    /// Several IDs are not in the job's list: the first, and the others with their lines.
    #[error(
        "unknown counterparty_id {first:?}: it is not in the job's counterparty list, and neither is {}",
        .others.iter().map(|(id, line)| format!("{id:?} (line {line})")).collect::<Vec<_>>().join(", ")
    )]
    UnknownIds {
        /// The first unknown ID.
        first: String,
        /// Each further one, with its first line.
        others: Vec<(String, usize)>,
    },
    /// A list has an ID twice.
    #[error(
        "duplicate counterparty_id {id:?}, first on line {first_line} (letter case is ignored)"
    )]
    DuplicateId {
        /// The second spelling.
        id: String,
        /// The line of the first.
        first_line: usize,
    },
    /// A row does not fit the inputs that a program declares, or one is missing.
    #[error("{0}")]
    ProgramInput(String),
    /// The definition of a report set is invalid, or does not fit the list.
    #[error("{0}")]
    ReportSet(String),
    /// A list has no counterparty.
    #[error("the counterparty list is empty")]
    EmptyList,
}

/// A [`FileError`] that lacks the file name.
#[derive(Debug)]
pub(crate) struct LineError {
    pub(crate) line: Option<usize>,
    pub(crate) kind: FileErrorKind,
}

impl FileErrorKind {
    pub(crate) fn attach_line(self, line: usize) -> LineError {
        LineError {
            line: Some(line),
            kind: self,
        }
    }
}

impl From<FileErrorKind> for LineError {
    fn from(kind: FileErrorKind) -> Self {
        Self { line: None, kind }
    }
}

impl LineError {
    pub(crate) fn attach_file(self, file_name: &str) -> FileError {
        FileError {
            file_name: file_name.to_owned(),
            line: self.line,
            kind: self.kind,
        }
    }
}

fn format_location(location: &Option<Box<str>>) -> String {
    (location.as_ref()).map_or_else(String::new, |location| format!(" in {location}"))
}

/// Returns the start of `text`, for an error message.
pub(crate) fn truncate_cell(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTERS) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}

/// Returns the value of `--column` that reads `heading` as `name`. A column without one needs one first.
fn format_assignment(name: &str, heading: &str) -> String {
    let heading = if heading.is_empty() {
        "HEADING"
    } else {
        heading
    };
    quote_argument(&format!("{name}={heading}"))
}

/// Returns `text` as an argument in a suggested command, in quotes if it has special characters.
fn quote_argument(text: &str) -> String {
    match text
        .chars()
        .all(|character| character.is_alphanumeric() || "=_-+/.".contains(character))
    {
        true => text.to_owned(),
        false => format!(
            "'{}'",
            crate::output::escape_terminal_text(text).replace('\'', r"'\''")
        ),
    }
}

/// Refuses a `value` above `limit`.
#[inline]
pub(crate) fn check_limit(
    quantity: &'static str,
    value: usize,
    limit: usize,
) -> Result<(), FileErrorKind> {
    if value > limit {
        return Err(FileErrorKind::LimitExceeded { quantity, limit });
    }
    Ok(())
}
