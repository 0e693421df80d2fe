//! The refusal of an input file.

use std::fmt;

use crate::amount::AmountError;

/// The number of characters of a cell that an error message quotes.
const MAX_QUOTED_CHARACTERS: usize = 64;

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
    #[error("sheets {0:?} and {1:?} both have the header; keep only one of them")]
    AmbiguousSheet(String, String),
    /// No row near the top has the required columns.
    #[error("no header row with the columns {}", .0.join(","))]
    MissingHeader(Vec<&'static str>),
    /// The header names a column twice.
    #[error("the header has the column {0} twice")]
    DuplicateColumn(&'static str),
    /// A row has more cells than the header.
    #[error("the row has more cells than the header; quote each value that contains the separator")]
    SurplusCells,
    /// A line below the header, such as a footer, is not a row of the table.
    #[error("the line does not contain the header's separator {0:?}")]
    MissingSeparator(char),
    /// A quoted cell runs into the following lines.
    #[error("a quoted cell has no matching closing quote")]
    UnclosedQuote,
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
    #[error("exposure {text:?} {cause}")]
    Amount {
        /// The start of the cell.
        text: String,
        /// The cause.
        cause: AmountError,
    },
    /// The rows of one counterparty add up to an amount out of range.
    #[error("the net exposure to {0:?} is out of range: its absolute value must be below 10^13")]
    NetOutOfRange(String),
    /// An ID is not in the job's list.
    #[error("unknown counterparty_id {0:?}: it is not in the job's counterparty list")]
    UnknownId(String),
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
    /// A list has no counterparty.
    #[error("the counterparty list is empty")]
    EmptyList,
}

/// A [`FileError`] that lacks the file name.
#[derive(Debug)]
pub(crate) struct LineError {
    line: Option<usize>,
    kind: FileErrorKind,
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

/// Returns the start of `text`, for an error message.
pub(crate) fn truncate_cell(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTERS) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}

/// Refuses a `value` above `limit`.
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
