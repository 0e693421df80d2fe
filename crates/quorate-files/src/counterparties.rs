//! The counterparty list of a job.

use std::borrow::Cow;
use std::path::Path;

use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Deserializer, Serialize};

use crate::error::{FileError, FileErrorKind, LineError, check_limit};
use crate::output::{escape_formula, write_csv};
use crate::table::{Column, parse_file, read_table};

/// The longest counterparty list.
pub const MAX_COUNTERPARTY_COUNT: usize = 1_000_000;

const MAX_ID_BYTES: usize = 256;
const MAX_NAME_BYTES: usize = 2048;

pub(crate) const ID_COLUMN: Column = Column {
    name: "counterparty_id",
    is_required: true,
};

const COLUMNS: [Column; 3] = [
    ID_COLUMN,
    Column {
        name: "name",
        is_required: false,
    },
    Column {
        name: "group_id",
        is_required: false,
    },
];

/// One row of a counterparty list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counterparty {
    /// Unique in its list, ignoring letter case.
    pub id: String,
    /// Any text, possibly empty.
    pub name: String,
    /// The group of connected counterparties that this one belongs to.
    pub group_id: Option<String>,
}

/// The rows of a report by group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Groups {
    /// The ID of each group, in order of first appearance.
    pub ids: Vec<String>,
    /// For each counterparty, the index of its group in `ids`.
    pub indices: Vec<usize>,
}

/// Between one and [`MAX_COUNTERPARTY_COUNT`] counterparties with distinct IDs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct CounterpartyList(Vec<Counterparty>);

impl CounterpartyList {
    /// Validates `counterparties`. The line of an error is the index plus one.
    pub fn new(counterparties: Vec<Counterparty>) -> Result<Self, FileError> {
        Self::validate_rows(counterparties, |index| index + 1)
            .map_err(|error| error.attach_file("counterparties"))
    }

    /// Reads a CSV file or a workbook.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        parse_file(path, Self::parse_bytes)
    }

    /// Parses the content of a CSV file or a workbook. Errors name it `file_name`.
    pub fn parse_bytes(file_name: &str, bytes: &[u8]) -> Result<Self, FileError> {
        let (mut counterparties, mut lines) = (Vec::new(), Vec::new());
        read_table(bytes, &COLUMNS, |line, [id, name, group_id]| {
            lines.push(line);
            counterparties.push(Counterparty {
                id: id.text.to_owned(),
                name: name.text.to_owned(),
                group_id: (!group_id.text.is_empty()).then(|| group_id.text.to_owned()),
            });
            check_counterparty_count(counterparties.len())
        })
        .and_then(|()| Self::validate_rows(counterparties, |index| lines[index]))
        .map_err(|error| error.attach_file(file_name))
    }

    /// Returns the number of counterparties.
    #[expect(clippy::len_without_is_empty, reason = "a list is never empty")]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Returns the counterparties in list order.
    pub fn get_counterparties(&self) -> &[Counterparty] {
        &self.0
    }

    /// Returns whether any counterparty has a `group_id`.
    pub fn has_groups(&self) -> bool {
        (self.0.iter()).any(|counterparty| counterparty.group_id.is_some())
    }

    /// Assigns each counterparty to the group of its `group_id`, or of its own ID if it has none.
    pub fn get_groups(&self) -> Groups {
        let mut ids = Vec::new();
        let mut group_indices = HashMap::new();
        let assign_group = self.0.iter().map(|counterparty| {
            let id = counterparty.group_id.as_ref().unwrap_or(&counterparty.id);
            *group_indices.entry(normalize_id(id)).or_insert_with(|| {
                ids.push(id.clone());
                ids.len() - 1
            })
        });
        Groups {
            indices: assign_group.collect(),
            ids,
        }
    }

    /// Writes the list as CSV, with text that a spreadsheet would evaluate escaped.
    pub fn to_csv(&self) -> String {
        let column_count = if self.has_groups() { 3 } else { 2 };
        let rows = self.0.iter().map(|Counterparty { id, name, group_id }| {
            let cells = [id, name, group_id.as_deref().unwrap_or_default()];
            cells.into_iter().take(column_count).map(escape_formula)
        });
        write_csv(&COLUMNS.map(|column| column.name)[..column_count], rows)
    }

    fn validate_rows(
        counterparties: Vec<Counterparty>,
        get_line: impl Fn(usize) -> usize,
    ) -> Result<Self, LineError> {
        check_counterparty_count(counterparties.len())?;
        if counterparties.is_empty() {
            return Err(FileErrorKind::EmptyList.into());
        }
        let mut indices = HashMap::with_capacity(counterparties.len());
        for (index, counterparty) in counterparties.iter().enumerate() {
            check_counterparty(counterparty).map_err(|kind| kind.attach_line(get_line(index)))?;
            if let Some(first_index) = indices.insert(normalize_id(&counterparty.id), index) {
                let kind = FileErrorKind::DuplicateId {
                    id: counterparty.id.clone(),
                    first_line: get_line(first_index),
                };
                return Err(kind.attach_line(get_line(index)));
            }
        }
        Ok(Self(counterparties))
    }
}

impl<'de> Deserialize<'de> for CounterpartyList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(Vec::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

fn check_counterparty_count(count: usize) -> Result<(), FileErrorKind> {
    check_limit(
        "the number of counterparties",
        count,
        MAX_COUNTERPARTY_COUNT,
    )
}

fn check_counterparty(counterparty: &Counterparty) -> Result<(), FileErrorKind> {
    check_id(ID_COLUMN.name, &counterparty.id)?;
    if let Some(group_id) = &counterparty.group_id {
        check_id("group_id", group_id)?;
    }
    check_limit(
        "the length of a name in bytes",
        counterparty.name.len(),
        MAX_NAME_BYTES,
    )
}

pub(crate) fn check_id(column: &'static str, id: &str) -> Result<(), FileErrorKind> {
    if id.trim().is_empty() {
        return Err(FileErrorKind::EmptyCell(column));
    }
    // Most IDs are printable ASCII, which a loop without branches confirms.
    let is_printable = |is_printable, byte| is_printable & matches!(byte, b' '..=b'~');
    if !id.bytes().fold(true, is_printable) && id.contains(char::is_control) {
        return Err(FileErrorKind::ControlCharacter(column));
    }
    check_limit("the length of an ID in bytes", id.len(), MAX_ID_BYTES)
}

/// Returns the form in which IDs are compared.
pub(crate) fn normalize_id(id: &str) -> Cow<'_, str> {
    let id = id.trim();
    // Bytes from 'a' up include the lower-case letters and everything outside ASCII.
    if id.bytes().max() >= Some(b'a') {
        Cow::Owned(id.to_uppercase())
    } else {
        Cow::Borrowed(id)
    }
}
