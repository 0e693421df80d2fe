//! The file that defines a report set, and the rows that it gives each report.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashMapExt, HashSet};
use quorate_circuit::report::{BreachOrder, MAX_REPORT_COUNT, RowMap};
use serde::Deserialize;

use crate::categories::CategoryColumn;
use crate::counterparties::{CounterpartyList, check_id, normalize_id};
use crate::error::{FileError, FileErrorKind, LineError, check_limit, truncate_cell};
use crate::group_ids::{check_selected_group_ids, is_error_value};
use crate::kept_columns::KeptColumns;
use crate::list_columns::{ListCell, ListColumns, ListCurrencies};
use crate::list_options::ListFileOptions;
use crate::options::InputOptions;
use crate::output::escape_terminal_text;
use crate::table::{ColumnType, TableSource};

const MAX_DEFINITION_BYTES: usize = 64 << 10;

/// One `[[report]]` table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportDefinition {
    /// Unique in the set.
    pub name: String,
    /// The number of rows. The default is that of the job.
    pub top: Option<usize>,
    /// The report has only the rows with all of these values, by column.
    #[serde(default, rename = "where")]
    pub filter: BTreeMap<String, String>,
    /// The report has one row per value of this column.
    pub group_by: Option<String>,
    /// The report has only the totals strictly above this column.
    pub above: Option<String>,
    /// The decimal places of `above` beyond the 2 of an amount, if a program reads that column.
    #[serde(skip)]
    pub extra_place_count: u8,
    /// The order of those totals.
    #[serde(default)]
    pub rank_by: BreachOrder,
    /// The members that get the report. The default is the recipients of the job.
    #[serde(default)]
    pub recipients: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DefinitionFile {
    report: Vec<ReportDefinition>,
}

/// A definition with the rows that it takes from one list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResolvedReport {
    /// The definition.
    pub definition: ReportDefinition,
    /// The map from the rows of the list to those of the report.
    pub rows: RowMap,
    /// With `group_by`, the ID and the name of each row of the report.
    pub group_labels: Vec<(String, String)>,
    /// With `above`, the limit of each row of the report, with the definition's `extra_place_count` further digits.
    pub limits_hundredths: Option<Vec<i64>>,
}

/// A counterparty list, with the reports of a set if there is one.
#[derive(Clone, Debug)]
pub struct ListFile {
    /// The list.
    pub list: CounterpartyList,
    /// The reports.
    pub reports: Vec<ResolvedReport>,
    /// The options that the list was read with.
    pub options: ListFileOptions,
    /// The further columns of the list of a set.
    pub columns: KeptColumns,
    pub(crate) currencies: ListCurrencies,
}

impl From<CounterpartyList> for ListFile {
    fn from(list: CounterpartyList) -> Self {
        Self {
            list,
            reports: Vec::new(),
            options: ListFileOptions::default(),
            columns: KeptColumns::default(),
            currencies: ListCurrencies::default(),
        }
    }
}

impl ListFile {
    /// Reads a list and the columns that `definitions` name. Errors name it `file_name`.
    pub fn parse_table(
        file_name: &str,
        source: TableSource<'_>,
        options: &InputOptions,
        definitions: Vec<ReportDefinition>,
    ) -> Result<Self, FileError> {
        let list = CounterpartyList::parse_source(file_name, source, options)?;
        let mut columns = ListColumns::new(&list, source, options);
        // The definitions for the columns of a program have no names.
        let is_set = definitions.iter().any(|report| !report.name.is_empty());
        let reports = (definitions.into_iter())
            .map(|definition| definition.resolve_rows(&list, &mut columns))
            .collect::<Result<_, _>>()
            .map_err(|error| error.attach_file(file_name))?;
        let named = ListFileOptions {
            sheet: options.sheet.clone(),
            column: options.column.clone(),
        };
        let mut currencies = columns.currencies;
        currencies.file_name = file_name.to_owned();
        let columns = is_set.then(|| KeptColumns::read_table(&list, source, options));
        Ok(Self {
            columns: (columns
                .transpose()
                .map_err(|error| error.attach_file(file_name))?)
            .unwrap_or_default(),
            list,
            reports,
            options: named.add_omitted(file_name, &ListFileOptions::default())?,
            currencies,
        })
    }

    /// Refuses limits, or the numbers that a program reads, in another currency than the job's `currency`.
    pub fn check_currency(&self, currency: Option<&str>) -> Result<(), FileError> {
        currency.map_or(Ok(()), |currency| self.currencies.check_currency(currency))
    }
}

impl ReportDefinition {
    /// Parses the TOML file of a set. Errors name it `file_name`.
    pub fn parse_file(file_name: &str, bytes: &[u8]) -> Result<Vec<Self>, FileError> {
        let parse_bytes = || {
            check_limit("the file size in bytes", bytes.len(), MAX_DEFINITION_BYTES)?;
            let file: DefinitionFile = toml::from_slice(bytes).map_err(|error| {
                let offset = error.span().map_or(0, |span| span.start);
                let line = 1 + bytes
                    .iter()
                    .take(offset)
                    .filter(|&&byte| byte == b'\n')
                    .count();
                FileErrorKind::ReportSet(escape_terminal_text(error.message())).attach_line(line)
            })?;
            check_limit("the number of reports", file.report.len(), MAX_REPORT_COUNT)?;
            if file.report.is_empty() {
                return Err(FileErrorKind::ReportSet("expected at least one report".into()).into());
            }
            Ok(file.report)
        };
        parse_bytes().map_err(|error: LineError| error.attach_file(file_name))
    }

    pub(crate) fn resolve_rows(
        self,
        list: &CounterpartyList,
        columns: &mut ListColumns,
    ) -> Result<ResolvedReport, LineError> {
        if self
            .filter
            .keys()
            .chain(&self.group_by)
            .chain(&self.above)
            .any(|name| name.trim().is_empty())
        {
            return Err(self.build_error("a column name is empty").into());
        }
        if self.rank_by == BreachOrder::Utilization && self.above.is_none() {
            return Err(self
                .build_error("rank_by = \"utilization\" requires above")
                .into());
        }
        let mut sources = Vec::from_iter(0..list.len());
        // An ambiguous cell matters only if no other column excludes its row.
        let mut ambiguous_rows = BTreeMap::new();
        for (column, value) in &self.filter {
            let cells = columns.read_text(column, ColumnType::Category)?;
            let categories = CategoryColumn::new(column, &cells);
            let filter = categories.parse_filter(value);
            let has_groups = (self.group_by.iter().map(String::as_str).chain(["group_id"]))
                .any(|name| columns.is_same_column(column, name));
            for source in std::mem::take(&mut sources) {
                // A parent without a group belongs to the group of its own ID.
                let is_parent = has_groups
                    && cells[source].text.is_empty()
                    && filter.matches_text(list.get_counterparty(source).id);
                let is_match = is_parent
                    .then_some(true)
                    .or_else(|| filter.matches_cell(&cells[source]));
                if is_match.is_none() {
                    ambiguous_rows.insert(source, (column, cells.clone(), value));
                }
                sources.extend((is_match != Some(false)).then_some(source));
            }
        }
        for &source in &sources {
            if let Some((column, cells, value)) = ambiguous_rows.get(&source) {
                return Err(self.build_spelling_error(column, &cells[source], value));
            }
        }
        if sources.is_empty() {
            return Err(self
                .build_error(&format!("no row has {:?}", self.filter))
                .into());
        }
        let mut targets = vec![None; list.len()];
        let (mut group_labels, mut row_count) = (Vec::new(), sources.len());
        if let Some(column) = &self.group_by {
            let cells = columns.read_text(column, ColumnType::Id)?;
            let texts = sources
                .iter()
                .map(|&source| (source, cells[source].text.as_str()));
            let all_texts = cells.iter().map(|cell| cell.text.as_str()).enumerate();
            check_selected_group_ids(("group_by", column), list, all_texts, texts)
                .map_err(|(source, kind)| kind.attach_line(cells[source].line))?;
            let listed_ids = HashSet::from_iter(list.iter_counterparties().map(|row| row.id));
            let unlisted_cells = (sources.iter().map(|&source| &cells[source]))
                .filter(|cell| !listed_ids.contains(cell.text.as_str()));
            if let Some([first, second]) =
                CategoryColumn::new(column, &cells).find_split_group(unlisted_cells)
            {
                return Err(self.build_spelling_error(column, second, &first.text));
            }
            let (mut groups, mut group_ids) = (HashMap::new(), Vec::new());
            for source in sources {
                let id = match cells[source].text.as_str() {
                    "" => list.get_counterparty(source).id,
                    text => text,
                };
                check_id("group_by", id).map_err(|kind| kind.attach_line(cells[source].line))?;
                targets[source] = Some(*groups.entry(normalize_id(id)).or_insert_with(|| {
                    group_ids.push(id.to_owned());
                    group_ids.len() - 1
                }));
            }
            group_labels = list.label_groups(group_ids);
            row_count = group_labels.len();
        } else {
            for (target, source) in sources.into_iter().enumerate() {
                targets[source] = Some(target);
            }
        }
        let rows = RowMap::new(targets, row_count);
        let limits_hundredths = (self.above.as_ref())
            .map(|column| {
                self.resolve_limits(
                    &rows,
                    column,
                    &columns.read_limits(column, &rows, 2 + self.extra_place_count)?,
                )
            })
            .transpose()?;
        Ok(ResolvedReport {
            definition: self,
            rows,
            group_labels,
            limits_hundredths,
        })
    }

    /// Returns the limit of each row of the report. The `cells` of a group must not differ.
    fn resolve_limits(
        &self,
        rows: &RowMap,
        column: &str,
        cells: &[(usize, Option<i64>)],
    ) -> Result<Vec<i64>, LineError> {
        let column = truncate_cell(column);
        let mut limits = vec![(0, None); rows.get_output_row_count()];
        for (source, target) in rows.iter_pairs() {
            match (limits[target], cells[source]) {
                (_, (line, Some(..0))) if self.rank_by == BreachOrder::Utilization => {
                    let cause = format!("{column:?} is negative, so it has no utilization");
                    return Err(self.build_error(&cause).attach_line(line));
                }
                ((_, None), cell) => limits[target] = cell,
                ((first_line, Some(first)), (line, Some(limit))) if first != limit => {
                    let cause =
                        format!("{column:?} differs from line {first_line} of the same group");
                    return Err(self.build_error(&cause).attach_line(line));
                }
                _ => {}
            }
        }
        let build_error = |line| {
            self.build_error(&format!("{column:?} is empty"))
                .attach_line(line)
        };
        (limits.into_iter())
            .map(|(line, limit)| limit.ok_or_else(|| build_error(line)))
            .collect()
    }

    fn build_spelling_error(&self, column: &str, cell: &ListCell, value: &str) -> LineError {
        let [column, text, value] = [column, &cell.text, value].map(truncate_cell);
        let cause = if is_error_value(&cell.text) {
            format!(
                "{column:?} has the error value {text:?}, so the row may or may not be {value:?}; write the real value, or leave the cell empty to omit the row"
            )
        } else {
            format!(
                "{column:?} has {text:?}, which may or may not be {value:?}; write them alike, or add the word \"code\" to the heading if they differ"
            )
        };
        self.build_error(&cause).attach_line(cell.line)
    }

    fn build_error(&self, cause: &str) -> FileErrorKind {
        FileErrorKind::ReportSet(match self.name.as_str() {
            "" => cause.to_owned(),
            name => format!("report {:?}: {cause}", truncate_cell(name)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIST: &str = "counterparty_id;name;Sector;Parent ID;limit;cap\n\
        A;Alpha;Energy;C;1.000;1\nB;Beta;retail;;2,5;2\nC;Gamma;energy;;;3\n";

    fn resolve_report(options: &str) -> Result<ResolvedReport, FileError> {
        let text = format!("[[report]]\nname = 'r'\n{options}");
        let definitions = ReportDefinition::parse_file("reports", text.as_bytes())?;
        let source = TableSource::Bytes(LIST.as_bytes());
        Ok(
            ListFile::parse_table("list", source, &InputOptions::default(), definitions)?
                .reports
                .remove(0),
        )
    }

    #[test]
    fn a_filter_ignores_letter_case() {
        let report = resolve_report("where = { sector = 'energy' }").unwrap();
        assert_eq!(report.rows, RowMap::new([Some(0), None, Some(1)], 2));
        let report = resolve_report("where = { counterparty_id = 'b' }").unwrap();
        assert_eq!(report.rows, RowMap::new([None, Some(0), None], 1));
    }

    #[test]
    fn a_group_has_the_name_of_its_parent_and_the_limit_of_any_member() {
        let report = resolve_report("group_by = 'parent_id'\nabove = 'limit'").unwrap();
        assert_eq!(report.rows, RowMap::new([0, 1, 0].map(Some), 2));
        assert_eq!(report.group_labels[0], ("C".to_owned(), "Gamma".to_owned()));
        assert_eq!(report.limits_hundredths, Some(vec![100_000, 250]));
    }

    #[test]
    fn refusals_name_their_cause() {
        for (options, expected) in [
            ("above = 'limit'", "\"limit\" is empty"),
            ("above = 'sector'", "has \"Energy\""),
            (
                "above = 'cap'\ngroup_by = 'parent_id'",
                "differs from line 2",
            ),
            ("group_by = 'country'", "country"),
            ("rank_by = 'utilization'", "requires above"),
            (
                "above = 'cap'\nrank_by = 'percent'",
                "expected `excess` or `utilization`",
            ),
            ("group_by = ''", "a column name is empty"),
            ("where = { sector = 'mining' }", "no row has"),
            ("groupby = 'sector'", "unknown field `groupby`"),
        ] {
            let error = resolve_report(options).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
