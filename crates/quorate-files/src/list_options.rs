//! Reads a new counterparty list with the options that its series keeps.

use foldhash::HashMap;

use crate::counterparties::{COLUMNS, CounterpartyList, normalize_id};
use crate::error::{FileError, FileErrorKind, LineError};
use crate::options::InputOptions;
use crate::report_set::{ListFile, ReportDefinition};
use crate::table::{Column, ColumnType, MemoryCell, MemoryColumn, TableSource, read_table};

/// The columns of a list, and the names that the option `column` can dismiss for its numbers.
const OPTION_COLUMNS: [Column; 6] = {
    let [id, name, group_id] = COLUMNS;
    [
        id,
        name,
        group_id,
        Column::new_optional("currency", ColumnType::Text),
        Column::new_optional("scale", ColumnType::Text),
        Column::new_optional("sign", ColumnType::Text),
    ]
};

/// The heading that is assigned to each of [`OPTION_COLUMNS`].
type Headings = [Option<String>; OPTION_COLUMNS.len()];

/// What the options name and a file lacks.
#[derive(PartialEq)]
enum MissingPart {
    Sheet,
    Heading,
}

/// The options that say where a file has the counterparty list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ListFileOptions {
    /// [`InputOptions::sheet`].
    pub sheet: Option<String>,
    /// [`InputOptions::column`].
    pub column: Option<String>,
}

impl ListFileOptions {
    fn from_headings(sheet: Option<String>, headings: &Headings) -> Self {
        let assignments = (OPTION_COLUMNS.iter().zip(headings))
            .filter_map(|(column, heading)| Some(format!("{}={}", column.name, heading.as_ref()?)));
        let column = Some(Vec::from_iter(assignments).join(",")).filter(|text| !text.is_empty());
        Self { sheet, column }
    }

    fn to_input_options(&self) -> InputOptions {
        InputOptions {
            sheet: self.sheet.clone(),
            column: self.column.clone(),
            ..InputOptions::default()
        }
    }

    fn parse_headings(&self, file_name: &str) -> Result<Headings, FileError> {
        (self.to_input_options().parse_headings(&OPTION_COLUMNS))
            .map_err(|kind| LineError::from(kind).attach_file(file_name))
    }

    /// Returns the canonical form of these options, with the sheet and the headings of `kept` that they omit.
    pub(crate) fn add_omitted(&self, file_name: &str, kept: &Self) -> Result<Self, FileError> {
        let mut headings = self.parse_headings(file_name)?;
        for (heading, kept) in headings.iter_mut().zip(kept.parse_headings(file_name)?) {
            *heading = heading.take().or(kept);
        }
        let sheet = self.sheet.clone().or(kept.sheet.clone());
        Ok(Self::from_headings(sheet, &headings))
    }

    /// Returns these options, followed by their variants with standard headings in place of assigned ones.
    fn list_variants(&self, file_name: &str) -> Result<Vec<Self>, FileError> {
        let mut variants = vec![self.parse_headings(file_name)?];
        for (index, column) in COLUMNS.iter().enumerate() {
            for mut headings in variants.clone() {
                if let Some(heading) = headings[index].as_mut().filter(|text| !text.is_empty()) {
                    *heading = column.name.to_owned();
                    variants.push(headings);
                }
            }
        }
        let build_variant = |headings| Self::from_headings(self.sheet.clone(), headings);
        Ok(variants.iter().map(build_variant).collect())
    }
}

impl CounterpartyList {
    /// Returns the list as a table, so that it can be read with the options that a series keeps. It has
    /// the column `group_id` only if it has groups.
    pub fn to_columns(&self) -> Vec<MemoryColumn> {
        let columns = COLUMNS[..2 + usize::from(self.has_groups())]
            .iter()
            .enumerate();
        Vec::from_iter(columns.map(|(position, column)| {
            let cells = self.iter_counterparties().map(|row| {
                let texts = [row.id, row.name, row.group_id.unwrap_or_default()];
                MemoryCell::Text(texts[position].to_owned())
            });
            (column.name.to_owned(), cells.collect())
        }))
    }
}

impl ListFile {
    /// Like [`Self::parse_table`], with the `kept` options that `named` omits. A file that lacks the kept
    /// sheet is searched for the list, and one that lacks a kept heading must have the standard heading.
    pub fn parse_amended_table(
        file_name: &str,
        source: TableSource<'_>,
        named: &ListFileOptions,
        kept: &ListFileOptions,
        definitions: &[ReportDefinition],
    ) -> Result<Self, FileError> {
        let parse_variant = |variant: &ListFileOptions| {
            let options = named.add_omitted(file_name, variant)?.to_input_options();
            Self::parse_table(file_name, source, &options, definitions.to_vec())
        };
        let find_missing_part =
            |outcome: &Result<Self, FileError>| match outcome.as_ref().err()?.kind {
                FileErrorKind::InvalidOption("sheet", _) => Some(MissingPart::Sheet),
                FileErrorKind::MissingHeader(_) => Some(MissingPart::Heading),
                _ => None,
            };
        let (mut applied, mut outcome) = (kept.clone(), parse_variant(kept));
        if find_missing_part(&outcome) == Some(MissingPart::Sheet) && applied.sheet.take().is_some()
        {
            outcome = parse_variant(&applied);
        }
        if find_missing_part(&outcome) == Some(MissingPart::Heading) {
            let variants = applied.list_variants(file_name)?;
            let mut outcomes = variants.iter().skip(1).map(parse_variant);
            outcome =
                (outcomes.find(|other| find_missing_part(other).is_none())).unwrap_or(outcome);
        }
        if let (Err(FileError { kind, .. }), Some(column)) = (&mut outcome, &kept.column)
            && let FileErrorKind::MissingHeader(headings) = kind
        {
            *kind = FileErrorKind::MissingKeptHeader {
                headings: std::mem::take(headings),
                kept: column.as_str().into(),
            };
        }
        Ok(Self {
            options: named.add_omitted(file_name, kept)?,
            ..outcome?
        })
    }

    /// Returns whether `previous` may have been read with other headings than this list from `source`.
    pub fn suggests_other_headings(
        &self,
        source: TableSource<'_>,
        previous: &CounterpartyList,
    ) -> bool {
        if self.list.has_groups() && !previous.has_groups() {
            return true;
        }
        let has_names =
            |list: &CounterpartyList| list.iter_counterparties().any(|row| !row.name.is_empty());
        let groups = HashMap::from_iter(
            (previous.iter_counterparties())
                .map(|row| (normalize_id(row.id), row.group_id.map(normalize_id))),
        );
        let mut group_matches = (self.list.iter_counterparties())
            .filter_map(|row| {
                Some(*groups.get(&normalize_id(row.id))? == row.group_id.map(normalize_id))
            })
            .peekable();
        let is_consistent = group_matches.peek().is_some()
            && group_matches.all(|is_equal| is_equal)
            && has_names(&self.list) >= has_names(previous);
        let options = self.options.to_input_options();
        !is_consistent
            && !read_table(source, &COLUMNS, &options, |_| Ok(()))
                .is_ok_and(|summary| summary.layout.ignored_columns.is_empty())
    }
}
