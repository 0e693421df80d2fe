//! The counterparty list of a job.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::hash::BuildHasher;
use std::path::Path;

use foldhash::{HashMap, HashMapExt, HashSet};
pub use quorate_circuit::report::MAX_COUNTERPARTY_COUNT;
pub(crate) use quorate_circuit::report::normalize_id;
use quorate_circuit::report::{fold_id_case, trim_id};
use serde::{Deserialize, Serialize, Serializer};

use crate::error::{FileError, FileErrorKind, LineError, check_limit, truncate_cell};
use crate::group_ids::{check_exported_id, check_group_ids};
use crate::list_cells::ListCells;
use crate::list_footer::{find_footer, has_sum_footer};
use crate::options::InputOptions;
use crate::table::cell::trim_padding;
use crate::table::{
    Column, ColumnType, MAX_FILE_BYTES, TableSource, TableSummary, parse_file, read_table,
};

/// Errors name a list that is not from a file by this.
const LIST_NAME: &str = "counterparties";
const MAX_ID_BYTES: usize = 256;
const MAX_NAME_BYTES: usize = 2048;

pub(crate) const ID_COLUMN: Column = Column::new_required("counterparty_id", ColumnType::Id);

pub(crate) const COLUMNS: [Column; 3] = [
    ID_COLUMN,
    Column::new_optional("name", ColumnType::Text),
    Column::new_optional("group_id", ColumnType::Id),
];

/// One row of a counterparty list, with owned or borrowed text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counterparty<Text = String> {
    /// Unique in its list, ignoring letter case.
    pub id: Text,
    /// Any text, possibly empty.
    pub name: Text,
    /// The group of connected counterparties that this one belongs to.
    pub group_id: Option<Text>,
}

impl<Text> From<(Text, Text, Option<Text>)> for Counterparty<Text> {
    fn from((id, name, group_id): (Text, Text, Option<Text>)) -> Self {
        Self { id, name, group_id }
    }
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
///
/// It is serialized as a sequence of [`Counterparty`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CounterpartyList {
    /// The ID, name and group ID of every row, concatenated.
    text: String,
    /// For each row, the end offsets of its three cells in `text`.
    cell_ends: Vec<[u32; 3]>,
}

impl CounterpartyList {
    const EMPTY: Self = Self {
        text: String::new(),
        cell_ends: Vec::new(),
    };

    /// Trims and validates `counterparties` like the rows of a file. The line of an error is the index plus one.
    pub fn new(counterparties: Vec<Counterparty>) -> Result<Self, FileError> {
        let mut list = Self::EMPTY;
        (counterparties.iter().zip(1..))
            .try_for_each(|(Counterparty { id, name, group_id }, line)| {
                let row = Counterparty {
                    id: trim_padding(id),
                    name: trim_padding(name),
                    group_id: group_id
                        .as_deref()
                        .map(trim_padding)
                        .filter(|text| !text.is_empty()),
                };
                list.push_row(&row).map_err(|kind| kind.attach_line(line))
            })
            .and_then(|()| list.finish_new_rows(|index| index + 1))
            .map_err(|error| error.attach_file(LIST_NAME))
    }

    /// Validates the `rows` of a stored list. The other arguments only reserve memory.
    pub fn from_stored_rows<'a>(
        rows: impl Iterator<Item = Option<Counterparty<&'a str>>>,
        row_count: usize,
        text_bytes: usize,
    ) -> Option<Self> {
        let mut list = Self {
            text: String::with_capacity(text_bytes),
            cell_ends: Vec::with_capacity(row_count),
        };
        for row in rows {
            list.push_row(&row?).ok()?;
        }
        list.finish_rows(fold_id_case, |index| index + 1).ok()
    }

    /// Reads a CSV file or a workbook.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        parse_file(path, Self::parse_bytes)
    }

    /// Parses the content of a CSV file or a workbook. Errors name it `file_name`.
    pub fn parse_bytes(file_name: &str, bytes: &[u8]) -> Result<Self, FileError> {
        Self::parse_table(file_name, bytes, None, None)
    }

    /// Like [`Self::parse_bytes`], with the options `sheet` and `column` of [`InputOptions`].
    pub fn parse_table(
        file_name: &str,
        bytes: &[u8],
        sheet: Option<String>,
        column: Option<String>,
    ) -> Result<Self, FileError> {
        let options = InputOptions {
            sheet,
            column,
            ..InputOptions::default()
        };
        Self::parse_source(file_name, TableSource::Bytes(bytes), &options)
    }

    pub(crate) fn parse_source(
        file_name: &str,
        source: TableSource<'_>,
        options: &InputOptions,
    ) -> Result<Self, FileError> {
        let (mut list, mut lines) = (Self::EMPTY, Vec::new());
        if let TableSource::Bytes(bytes) = source {
            list.text.reserve(bytes.len());
        }
        read_table(source, &COLUMNS, options, |row| {
            let [id, name, group_id] = row.cells;
            lines.push(row.line);
            list.push_row(&Counterparty {
                id: id.text,
                name: name.text,
                group_id: Some(group_id.text).filter(|text| !text.is_empty()),
            })
        })
        .and_then(|summary| {
            let list = list.finish_new_rows(|index| lines[index])?;
            if has_sum_footer(&list, source, options)? {
                return Err(list
                    .build_footer_error(list.len() - 1)
                    .attach_line(lines[list.len() - 1]));
            }
            list.check_outside_rows(&summary).map(|()| list)
        })
        .map_err(|error| error.attach_file(file_name))
    }

    /// Returns the number of counterparties.
    #[expect(clippy::len_without_is_empty, reason = "a list is never empty")]
    pub fn len(&self) -> usize {
        self.cell_ends.len()
    }

    /// Returns the counterparty at `index`, which must be below [`Self::len`].
    pub fn get_counterparty(&self, index: usize) -> Counterparty<&str> {
        let start = (index.checked_sub(1)).map_or(0, |previous| self.cell_ends[previous][2]);
        let [id_end, name_end, end] = self.cell_ends[index].map(|offset| offset as usize);
        Counterparty {
            id: &self.text[start as usize..id_end],
            name: &self.text[id_end..name_end],
            group_id: (name_end < end).then(|| &self.text[name_end..end]),
        }
    }

    /// Returns the counterparties in list order.
    pub fn iter_counterparties(
        &self,
    ) -> impl ExactSizeIterator<Item = Counterparty<&str>> + DoubleEndedIterator + Clone {
        (0..self.len()).map(|index| self.get_counterparty(index))
    }

    /// Returns whether any counterparty has a `group_id`.
    pub fn has_groups(&self) -> bool {
        (self.cell_ends.iter()).any(|[_, name_end, end]| name_end < end)
    }

    /// Assigns each counterparty to the group of its `group_id`, or of its own ID if it has none.
    pub fn get_groups(&self) -> Groups {
        let mut ids = Vec::new();
        let mut group_indices = HashMap::new();
        let assign_group = self.iter_counterparties().map(|counterparty| {
            let id = counterparty.group_id.unwrap_or(counterparty.id);
            *group_indices.entry(fold_id_case(id)).or_insert_with(|| {
                ids.push(id.to_owned());
                ids.len() - 1
            })
        });
        Groups {
            indices: assign_group.collect(),
            ids,
        }
    }

    /// Returns each of `group_ids` with the name of the counterparty that has this ID, if any has.
    pub fn label_groups(&self, group_ids: Vec<String>) -> Vec<(String, String)> {
        let names = self
            .iter_counterparties()
            .map(|row| (normalize_id(row.id), row.name));
        let names = HashMap::from_iter(names.filter(|(_, name)| !name.is_empty()));
        Vec::from_iter(group_ids.into_iter().map(|id| {
            let name = names.get(&*normalize_id(&id)).copied().unwrap_or_default();
            (id, name.to_owned())
        }))
    }

    /// Writes the list as CSV, with text that a spreadsheet would evaluate escaped.
    pub fn to_csv(&self) -> String {
        ListCells::new(self).to_csv()
    }

    fn push_row(&mut self, row: &Counterparty<&str>) -> Result<(), FileErrorKind> {
        check_limit(
            "the number of counterparties",
            self.len() + 1,
            MAX_COUNTERPARTY_COUNT,
        )?;
        check_id(ID_COLUMN.name, row.id)?;
        if let Some(group_id) = row.group_id {
            check_id("group_id", group_id)?;
        }
        check_limit(
            "the length of a name in bytes",
            row.name.len(),
            MAX_NAME_BYTES,
        )?;
        // The rows of a workbook can share one long name. This limit keeps `text` below 2^32 bytes.
        check_limit(
            "the text of the list in bytes",
            self.text.len(),
            MAX_FILE_BYTES,
        )?;
        let cell_ends = [row.id, row.name, row.group_id.unwrap_or_default()].map(|cell| {
            self.text.push_str(cell);
            self.text.len() as u32
        });
        self.cell_ends.push(cell_ends);
        Ok(())
    }

    /// Refuses the rows that an export has added or damaged. A stored list is never checked for them.
    fn check_new_rows(&self, get_line: impl Fn(usize) -> usize) -> Result<(), LineError> {
        if let Some(index) = find_footer(self) {
            return Err(self.build_footer_error(index).attach_line(get_line(index)));
        }
        let rows = self.iter_counterparties().enumerate();
        let groups = rows
            .clone()
            .map(|(index, row)| (index, row.group_id.unwrap_or_default()));
        (rows.clone())
            .try_for_each(|(index, row)| {
                check_exported_id(ID_COLUMN.name, row.id).map_err(|kind| (index, kind))
            })
            .and_then(|()| check_group_ids("group_id", self, groups))
            .map_err(|(index, kind)| kind.attach_line(get_line(index)))
    }

    fn build_footer_error(&self, index: usize) -> FileErrorKind {
        FileErrorKind::ListFooter(truncate_cell(self.get_counterparty(index).id))
    }

    fn finish_new_rows(self, get_line: impl Fn(usize) -> usize) -> Result<Self, LineError> {
        self.check_new_rows(&get_line)?;
        (self.finish_rows(normalize_id, &get_line)?).unify_group_ids(get_line)
    }

    /// Gives each group one Unicode form, that of its listed ID if it has one, because stored IDs ignore only letter case.
    fn unify_group_ids(self, get_line: impl Fn(usize) -> usize) -> Result<Self, LineError> {
        let is_ascii =
            |row: Counterparty<&str>| row.id.is_ascii() && row.group_id.is_none_or(str::is_ascii);
        if !self.has_groups() || self.iter_counterparties().all(is_ascii) {
            return Ok(self);
        }
        let rows = self.iter_counterparties();
        let mut spellings =
            HashMap::from_iter(rows.clone().map(|row| (normalize_id(row.id), row.id)));
        let mut list = Self::EMPTY;
        for (index, mut row) in rows.enumerate() {
            if let Some(id) = &mut row.group_id {
                let spelling = *spellings.entry(normalize_id(id)).or_insert(id);
                if fold_id_case(spelling) != fold_id_case(id) {
                    *id = spelling;
                }
            }
            (list.push_row(&row)).map_err(|kind| kind.attach_line(get_line(index)))?;
        }
        Ok(list)
    }

    fn finish_rows(
        self,
        fold_id: impl Fn(&str) -> Cow<'_, str> + Copy,
        get_line: impl Fn(usize) -> usize,
    ) -> Result<Self, LineError> {
        if self.cell_ends.is_empty() {
            return Err(FileErrorKind::EmptyList.into());
        }
        match self.find_duplicate_id(fold_id) {
            Some((first_index, index)) => Err(FileErrorKind::DuplicateId {
                id: self.get_counterparty(index).id.to_owned(),
                first_line: get_line(first_index),
            }
            .attach_line(get_line(index))),
            None => Ok(self),
        }
    }

    /// Refuses a row outside the table whose ID is missing from the list, and has the form of the
    /// first or the last ID. A word such as `Cover` has no such form.
    fn check_outside_rows(&self, summary: &TableSummary<3>) -> Result<(), LineError> {
        let classify_id = |id: &str| {
            let has_digit = id.contains(|character: char| character.is_ascii_digit());
            let punctuation = id.replace(char::is_alphanumeric, "");
            (has_digit || !id.contains(char::is_lowercase)).then(|| {
                (
                    id.len(),
                    has_digit,
                    id.contains(char::is_alphabetic),
                    punctuation,
                )
            })
        };
        let forms = [0, self.len() - 1].map(|index| classify_id(self.get_counterparty(index).id));
        let listed_ids = LazyCell::new(|| {
            HashSet::from_iter(self.iter_counterparties().map(|row| normalize_id(row.id)))
        });
        for row in &summary.outside_rows {
            if let Some((_, id)) = row
                .cells
                .iter()
                .find(|(index, _)| Some(*index) == summary.column_indices[0])
                && let form @ Some(_) = classify_id(id)
                && forms.contains(&form)
                && !listed_ids.contains(&normalize_id(id))
            {
                return Err(row.build_error(id));
            }
        }
        Ok(())
    }

    /// Returns the indices of the first and the second occurrence of the first repeated ID.
    fn find_duplicate_id(
        &self,
        fold_id: impl Fn(&str) -> Cow<'_, str> + Copy,
    ) -> Option<(usize, usize)> {
        let ids = self.iter_counterparties().map(|row| fold_id(row.id));
        // Sorted hashes rule out duplicates without the cache miss per row that a table costs.
        let hasher = foldhash::quality::RandomState::default();
        let mut hashes: Vec<u64> = ids.clone().map(|id| hasher.hash_one(id)).collect();
        hashes.sort_unstable();
        if hashes.is_sorted_by(|left, right| left < right) {
            return None;
        }
        let mut indices = HashMap::new();
        (ids.enumerate()).find_map(|(index, id)| Some((indices.insert(id, index)?, index)))
    }
}

impl Serialize for CounterpartyList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter_counterparties())
    }
}

#[inline]
pub(crate) fn check_id(column: &'static str, id: &str) -> Result<(), FileErrorKind> {
    if trim_id(id).is_empty() {
        return Err(FileErrorKind::EmptyCell(column));
    }
    // Most IDs are printable ASCII, which a loop without branches confirms.
    let is_printable = |is_printable, byte| is_printable & matches!(byte, b' '..=b'~');
    if !id.bytes().fold(true, is_printable) && id.contains(char::is_control) {
        return Err(FileErrorKind::ControlCharacter(column));
    }
    check_limit("the length of an ID in bytes", id.len(), MAX_ID_BYTES)
}
