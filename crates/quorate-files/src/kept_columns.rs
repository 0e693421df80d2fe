//! The further columns of the list of a report set, which the job keeps so that follow-ups can name them.

use std::rc::Rc;

use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};

use crate::amount::is_numeric;
use crate::counterparties::{COLUMNS, CounterpartyList};
use crate::error::{FileError, FileErrorKind, LineError};
use crate::list_columns::{ListCell, ListColumns, ListCurrencies};
use crate::options::InputOptions;
use crate::report_set::{ListFile, ReportDefinition};
use crate::table::{ColumnType, MemoryCell, TableSource, matches_column, read_table};

/// The ID and the columns that one pass over the file reads.
const BATCH_WIDTH: usize = 17;

/// The cells of one column. Sectors and parents repeat, so each distinct cell is stored once.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Cells {
    /// Each text, and whether it is a typed number.
    values: Vec<(String, bool)>,
    indices: Vec<u32>,
}

impl Cells {
    fn new(cells: &[ListCell]) -> Self {
        let (mut values, mut known) = (Vec::new(), HashMap::new());
        let indices = Vec::from_iter(cells.iter().map(|cell| {
            *known
                .entry((&cell.text, cell.is_number))
                .or_insert_with(|| {
                    values.push((cell.text.clone(), cell.is_number));
                    values.len() as u32 - 1
                })
        }));
        Self { values, indices }
    }

    fn iter_cells(&self) -> impl Iterator<Item = &(String, bool)> {
        (self.indices.iter()).filter_map(|&index| self.values.get(index as usize))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct KeptColumn {
    heading: String,
    /// The cells as a filter or a grouping reads them, or why they are unreadable.
    categories: Result<Cells, String>,
    /// The cells as limits, or why they are none, if that depends on a title or on the formats of a workbook.
    numbers: Option<Result<Cells, String>>,
    /// What such a file states of the numbers' currency. [`KeptColumns::apply_currency`] moves it into `numbers`.
    #[serde(skip)]
    currencies: ListCurrencies,
}

/// Every column of a list's file but its IDs, names and groups. Titles, notes and other sheets are not kept.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeptColumns(Vec<KeptColumn>);

/// Reads the columns `headings`. A column that cannot be read does not affect the others.
fn read_columns(
    columns: &ListColumns,
    headings: &[&str],
    column_type: ColumnType,
) -> Vec<Result<Vec<ListCell>, String>> {
    let read_batch = |batch: &[&str]| match columns.read_batch::<BATCH_WIDTH>(batch, column_type) {
        Ok(cells) => Vec::from_iter(cells.into_iter().map(Ok)),
        Err(_) => Vec::from_iter(batch.iter().map(|heading| {
            (columns.read_cells(heading, column_type)).map_err(|error| error.kind.to_string())
        })),
    };
    headings
        .chunks(BATCH_WIDTH - 1)
        .flat_map(read_batch)
        .collect()
}

impl KeptColumns {
    /// Reads the further columns of `list`, which has been read from `source` with `options`.
    pub(crate) fn read_table(
        list: &CounterpartyList,
        source: TableSource<'_>,
        options: &InputOptions,
    ) -> Result<Self, LineError> {
        let summary = read_table(source, &COLUMNS, options, |_| Ok(()))?;
        let has_context = summary.layout.sheet.is_some()
            || !summary.outside_rows.is_empty()
            || !summary.annotations.is_empty();
        let mut headings =
            Vec::from_iter(summary.layout.ignored_columns.iter().map(String::as_str));
        headings.retain(|heading| !heading.is_empty());
        let mut columns = ListColumns::new(list, source, options);
        let categories = read_columns(&columns, &headings, ColumnType::Category);
        let has_numbers = |cells: &Result<Vec<ListCell>, _>| {
            has_context && (cells.iter().flatten()).any(|cell| is_numeric(&cell.text))
        };
        let number_headings = (headings.iter().zip(&categories))
            .filter_map(|(&heading, cells)| has_numbers(cells).then_some(heading));
        let mut numbers = read_columns(
            &columns,
            &Vec::from_iter(number_headings),
            ColumnType::Number,
        )
        .into_iter();
        let kept = headings.iter().zip(categories).map(|(&heading, cells)| {
            let numbers = has_numbers(&cells).then(|| numbers.next()).flatten();
            let numbers = numbers.map(|cells| {
                (columns.record_terms(heading)).map_err(|error| error.kind.to_string())?;
                Ok(Cells::new(&cells?))
            });
            KeptColumn {
                heading: heading.to_owned(),
                categories: cells.map(|cells| Cells::new(&cells)),
                numbers,
                currencies: std::mem::take(&mut columns.currencies),
            }
        });
        Ok(Self(kept.collect()))
    }

    /// Returns whether the file has no further column.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes the numbers unreadable for which the file states another currency than the job's `currency`.
    pub fn apply_currency(&mut self, currency: &str) {
        for column in &mut self.0 {
            if let Err(error) = column.currencies.check_currency(currency) {
                column.numbers = Some(Err(error.kind.to_string()));
            }
        }
    }

    /// Drops the cells of the largest column, because all columns together exceed a limit. Returns false if none has any.
    pub fn drop_largest_column(&mut self) -> bool {
        let count_bytes = |column: &&mut KeptColumn| {
            let cells = column.categories.as_ref().ok()?;
            Some(
                cells.indices.len()
                    + cells
                        .values
                        .iter()
                        .map(|(text, _)| text.len())
                        .sum::<usize>(),
            )
        };
        let Some(column) =
            (self.0.iter_mut().filter(|column| column.categories.is_ok())).max_by_key(count_bytes)
        else {
            return false;
        };
        (column.categories, column.numbers) = (Err("it is too large".to_owned()), None);
        true
    }

    /// Yields the heading and the cells of each readable column.
    pub(crate) fn iter_columns(&self) -> impl Iterator<Item = (&str, impl Iterator<Item = &str>)> {
        self.0.iter().filter_map(|column| {
            let cells = column.categories.as_ref().ok()?.iter_cells();
            Some((
                column.heading.as_str(),
                cells.map(|(text, _)| text.as_str()),
            ))
        })
    }

    /// Returns `list` with the reports of `definitions`, which name its columns or these. In the `group_columns`, an empty
    /// cell stands for the row's own ID. Errors name the list `list_name`, and a row by its number.
    pub fn resolve_reports(
        &self,
        (list_name, list): (&str, &CounterpartyList),
        group_columns: &[&str],
        definitions: Vec<ReportDefinition>,
    ) -> Result<ListFile, FileError> {
        let mut table = list.to_columns();
        for KeptColumn {
            heading,
            categories,
            ..
        } in &self.0
        {
            let Ok(cells) = categories else { continue };
            let has_groups = group_columns
                .iter()
                .any(|name| matches_column(heading, name));
            let cells =
                (cells.iter_cells().zip(list.iter_counterparties())).map(
                    |(cell, row)| match cell {
                        (text, _) if text.is_empty() && has_groups => {
                            MemoryCell::Text(row.id.to_owned())
                        }
                        (text, true) => MemoryCell::Number(text.clone()),
                        (text, false) => MemoryCell::Text(text.clone()),
                    },
                );
            table.push((heading.clone(), cells.collect()));
        }
        let options = InputOptions::default();
        let mut columns = ListColumns::new(list, TableSource::Columns(&table), &options);
        let resolve_report = |definition: ReportDefinition| {
            self.check_columns(&definition, &mut columns)?;
            definition.resolve_rows(list, &mut columns)
        };
        let reports = (definitions.into_iter().map(resolve_report))
            .collect::<Result<_, _>>()
            .map_err(|error| error.attach_file(list_name))?;
        let mut currencies = columns.currencies;
        currencies.file_name = list_name.to_owned();
        Ok(ListFile {
            reports,
            currencies,
            ..list.clone().into()
        })
    }

    /// Refuses the unreadable columns that `definition` names, and gives `columns` the limits that the file has stated.
    fn check_columns(
        &self,
        definition: &ReportDefinition,
        columns: &mut ListColumns,
    ) -> Result<(), LineError> {
        let names =
            (definition.filter.keys().chain(&definition.group_by)).map(|name| (name, false));
        for (name, is_limit) in names.chain(definition.above.iter().map(|name| (name, true))) {
            let Some(column) = (self.0.iter()).find(|column| matches_column(&column.heading, name))
            else {
                continue;
            };
            let numbers = column.numbers.as_ref().filter(|_| is_limit);
            let cells = (numbers.unwrap_or(&column.categories).as_ref()).map_err(|cause| {
                FileErrorKind::ReportSet(format!("the column {name:?} is unreadable: {cause}"))
            })?;
            if numbers.is_some() {
                let cells =
                    (cells.iter_cells().zip(1..)).map(|((text, is_number), line)| ListCell {
                        line,
                        text: text.clone(),
                        is_number: *is_number,
                    });
                columns.set_checked_numbers(name, Rc::new(cells.collect()))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIST: &str = "counterparty_id;name;Sector;Parent ID;limit\n\
        A;Alpha;Energy;C;1.000\nB;Beta;retail;;2,5\nC;Gamma;energy;;7\n";

    fn parse_definitions(options: &str) -> Vec<ReportDefinition> {
        let text = format!("[[report]]\nname = 'r'\n{options}");
        ReportDefinition::parse_file("reports", text.as_bytes()).unwrap()
    }

    fn parse_list(bytes: &[u8], options: &str) -> Result<ListFile, FileError> {
        let (source, definitions) = (TableSource::Bytes(bytes), parse_definitions(options));
        ListFile::parse_table("list", source, &InputOptions::default(), definitions)
    }

    /// Resolves `options` against the stored columns of a set that uses none of them.
    fn resolve_stored(bytes: &[u8], currency: &str, options: &str) -> Result<ListFile, FileError> {
        let mut file = parse_list(bytes, "").unwrap();
        file.columns.apply_currency(currency);
        let stored = serde_json::to_string(&file.columns).unwrap();
        let columns: KeptColumns = serde_json::from_str(&stored).unwrap();
        columns.resolve_reports(
            ("list", &file.list),
            &["parent_id"],
            parse_definitions(options),
        )
    }

    #[test]
    fn stored_columns_give_the_reports_of_the_file() {
        for text in [LIST.to_owned(), format!("Counterparties\n{LIST}")] {
            for options in [
                "where = { sector = 'energy' }",
                "group_by = 'parent_id'",
                "above = 'limit'",
            ] {
                let expected = parse_list(text.as_bytes(), options).unwrap().reports;
                assert_eq!(
                    resolve_stored(text.as_bytes(), "EUR", options)
                        .unwrap()
                        .reports,
                    expected
                );
            }
        }
    }

    #[test]
    fn a_filter_on_a_group_column_of_the_source_includes_the_parent() {
        let file = resolve_stored(LIST.as_bytes(), "EUR", "where = { parent_id = 'C' }").unwrap();
        assert_eq!(
            Vec::from_iter(file.reports[0].rows.iter_pairs()),
            [(0, 0), (2, 1)]
        );
    }

    #[test]
    fn a_title_that_states_a_unit_or_another_currency_refuses_stored_limits() {
        for (title, is_refused) in [
            ("Limits in EUR", false),
            ("Limits in USD", true),
            ("Limits in EUR millions", true),
        ] {
            let text = format!("{title}\n{LIST}");
            let error = resolve_stored(text.as_bytes(), "EUR", "above = 'limit'").err();
            assert_eq!(error.is_some(), is_refused, "{title}: {error:?}");
            assert!(resolve_stored(text.as_bytes(), "EUR", "group_by = 'sector'").is_ok());
        }
    }

    #[test]
    fn an_unreadable_column_of_a_workbook_refuses_only_the_reports_that_name_it() {
        use rust_xlsxwriter::{Format, Workbook};
        let mut workbook = Workbook::new();
        let sheet = workbook.add_worksheet();
        let [date, grouped] =
            ["yyyy-mm-dd", "#,##0"].map(|code| Format::new().set_num_format(code));
        sheet
            .write_row(0, 0, ["counterparty_id", "reviewed", "limit"])
            .unwrap();
        sheet.write(1, 0, "A").unwrap();
        sheet.write_with_format(1, 1, 46_000, &date).unwrap();
        sheet.write_with_format(1, 2, 1234, &grouped).unwrap();
        let bytes = workbook.save_to_buffer().unwrap();
        let file = resolve_stored(&bytes, "EUR", "above = 'limit'").unwrap();
        assert_eq!(file.reports[0].limits_hundredths, Some(vec![123_400]));
        let error = resolve_stored(&bytes, "EUR", "group_by = 'reviewed'").unwrap_err();
        assert!(error.to_string().contains("a date"), "{error}");
    }
}
