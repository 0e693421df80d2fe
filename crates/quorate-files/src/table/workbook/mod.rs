//! Rows of an xlsx workbook, from the selected sheet or the one sheet that has the header.
//!
//! A cell has its saved value, and no formula is evaluated in its place. `journal/workbook-reader.md` says why no
//! library reads the format.

mod annotations;
mod arrays;
mod evaluator;
mod format_labels;
mod formula;
mod functions;
mod number_format;
mod operand_totals;
mod operands;
mod package;
mod references;
mod rows;
mod saved_values;
mod sheet;
mod surplus;
mod tokens;
mod xml;

use self::annotations::read_annotations;
pub(crate) use self::format_labels::AmountFormats;
use self::package::{Package, SheetEntry, Workbook};
use self::rows::SheetTable;
use self::sheet::{Origin, SheetReader};
use self::surplus::SurplusCheck;
use super::header::{Header, HeaderSearch, RowLocation, Schema};
use super::{Row, TableSummary};
use crate::error::{FileErrorKind, LineError, truncate_cell};

const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";

/// The container of xls files and of encrypted workbooks.
const COMPOUND_FILE_SIGNATURE: &[u8] = b"\xd0\xcf\x11\xe0";

pub(super) fn is_workbook(bytes: &[u8]) -> bool {
    bytes.starts_with(ZIP_SIGNATURE) || bytes.starts_with(COMPOUND_FILE_SIGNATURE)
}

pub(super) fn read_sheets<const N: usize>(
    bytes: &[u8],
    sheet_name: Option<&str>,
    schema: &Schema<'_, N>,
    mut visit_row: impl FnMut(&Row<'_, N>) -> Result<(), LineError>,
) -> Result<TableSummary<N>, LineError> {
    let mut package = Package::open_archive(bytes)?;
    let workbook = &package.read_workbook()?;
    let (mut found, mut outside_rows, mut skipped_total_count) =
        (None::<(&SheetEntry, _)>, Vec::new(), 0);
    let is_readable = |sheet: &SheetEntry| !sheet.is_hidden || sheet_name.is_some();
    let mut search = HeaderSearch::default();
    let mut formats = AmountFormats::default();
    // Annotations have a budget of their own, so that they cannot exhaust that of the cells.
    let (mut annotation_package, mut annotations) = (package.clone(), Vec::new());
    for sheet in select_sheets(workbook, sheet_name)? {
        let sheet_text = &package.read_part(&sheet.path)?;
        let mut reader = SheetReader::new(sheet_text, workbook)?;
        let Some(header) = find_header(&mut reader, &mut search, workbook, schema)? else {
            let rows = search.take_rows();
            let header_index = rows.iter().position(|row| schema.is_unrelated_header(row));
            for mut row in rows.into_iter().take(header_index.unwrap_or(usize::MAX)) {
                row.location = RowLocation::OtherSheet {
                    name: sheet.name.clone(),
                    has_table: header_index.is_some(),
                };
                outside_rows.push(row);
            }
            if header_index.is_none() && !sheet.is_hidden {
                for mut annotation in
                    read_annotations(&mut annotation_package, sheet, sheet_text, None)
                {
                    annotation.other_sheet = Some(sheet.name.clone());
                    annotations.push(annotation);
                }
            }
            continue;
        };
        if let Some((first_sheet, _)) = found {
            return Err(FileErrorKind::AmbiguousSheet(
                first_sheet.name.clone(),
                sheet.name.clone(),
            )
            .into());
        }
        if is_readable(sheet) {
            let table = SheetTable {
                package: &package,
                workbook,
                sheet,
                sheet_text,
                schema,
                header: &header,
                search: &search,
            };
            let mut surplus = SurplusCheck::new(schema, &header);
            skipped_total_count =
                table.read_rows(reader, &mut surplus, &mut formats, &mut visit_row)?;
            for row in surplus.finish_rows()? {
                row.reserve_memory(&mut search.size_bytes)?;
                outside_rows.push(row);
            }
        }
        outside_rows.extend(search.take_rows());
        annotations.extend(read_annotations(
            &mut annotation_package,
            sheet,
            sheet_text,
            Some(header.line),
        ));
        found = Some((sheet, header));
    }
    let (sheet, header) = found.ok_or_else(|| schema.build_missing_header_error())?;
    if !is_readable(sheet) {
        return Err(FileErrorKind::HiddenSheet(sheet.name.clone()).into());
    }
    let mut summary = header.into_summary(outside_rows);
    let names = workbook.sheets.iter().map(|sheet| sheet.name.clone());
    summary.layout.ignored_sheets = names.filter(|name| *name != sheet.name).collect();
    summary.layout.sheet = Some(sheet.name.clone());
    summary.layout.skipped_total_count = skipped_total_count;
    summary.formats = formats;
    summary.annotations.extend(annotations);
    Ok(summary)
}

/// Returns the sheet with `name`, ignoring letter case, or all sheets.
fn select_sheets<'a>(
    workbook: &'a Workbook,
    name: Option<&str>,
) -> Result<&'a [SheetEntry], FileErrorKind> {
    let Some(name) = name else {
        return Ok(&workbook.sheets);
    };
    let sheet = workbook
        .sheets
        .iter()
        .find(|sheet| sheet.name.to_lowercase() == name.to_lowercase());
    sheet.map(std::slice::from_ref).ok_or_else(|| {
        let names = Vec::from_iter(workbook.sheets.iter().map(|sheet| &sheet.name));
        FileErrorKind::InvalidOption(
            "sheet",
            format!("{:?} is not one of {names:?}", truncate_cell(name)),
        )
    })
}

fn find_header<const N: usize>(
    reader: &mut SheetReader<'_>,
    search: &mut HeaderSearch,
    workbook: &Workbook,
    schema: &Schema<'_, N>,
) -> Result<Option<Header<N>>, LineError> {
    let mut cells = Vec::new();
    while !search.is_exhausted()
        && let Some(line) = reader.read_row(&mut cells)?
    {
        // Outside the table, any cell may be an ID, and any formula an amount.
        let texts = Vec::from_iter(cells.iter().map(|cell| {
            match cell.format_value(&schema.columns[0], workbook) {
                Ok((text, _)) => text,
                Err(_) if cell.origin == Origin::UncalculatedFormula => "0".into(),
                Err(_) if cell.is_number() => cell.text.clone(),
                Err(_) => "".into(),
            }
        }));
        let row = cells
            .iter()
            .zip(&texts)
            .map(|(cell, text)| (cell.column_index, &**text));
        if let Some(header) = search.push_row(schema, line, row)? {
            return Ok(Some(header));
        }
        if let Some(date_cell) =
            (cells.iter()).find_map(|cell| Some((cell.column_index, cell.get_date(workbook)?)))
        {
            search.set_date_cell(line, date_cell);
        }
    }
    Ok(None)
}

/// The `cause` may quote the file, so it is truncated and escaped.
fn build_workbook_error(cause: impl ToString) -> FileErrorKind {
    let cause = String::from_iter(cause.to_string().chars().take(200));
    FileErrorKind::Workbook(crate::output::escape_terminal_text(&cause))
}
