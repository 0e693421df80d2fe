//! Rows of an xlsx workbook, from the one sheet that has the header.

use std::io::{self, Cursor, Read};

use calamine::{DataRef, Reader, SheetType, Xlsx};

use super::{Cell, TableReader, count_used_cells};
use crate::error::{FileErrorKind, LineError, check_limit};

const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";

/// The container of xls files and of encrypted workbooks.
const COMPOUND_FILE_SIGNATURE: &[u8] = b"\xd0\xcf\x11\xe0";

const MAX_UNCOMPRESSED_BYTES: usize = 512 << 20;

/// Cells further right are ignored, which bounds the work for a sparse row.
const MAX_COLUMN_COUNT: usize = 1024;

pub(super) fn is_workbook(bytes: &[u8]) -> bool {
    bytes.starts_with(ZIP_SIGNATURE) || bytes.starts_with(COMPOUND_FILE_SIGNATURE)
}

pub(super) fn read_sheets<const N: usize>(
    bytes: &[u8],
    reader: &mut TableReader<'_, N>,
) -> Result<(), LineError> {
    check_uncompressed_size(bytes)?;
    let mut workbook = Xlsx::new(Cursor::new(bytes)).map_err(convert_error)?;
    let sheet_names: Vec<String> = (workbook.sheets_metadata().iter())
        .filter(|sheet| sheet.typ == SheetType::WorkSheet)
        .map(|sheet| sheet.name.clone())
        .collect();
    let mut found = None;
    for name in sheet_names {
        reader.title_row_count = 0;
        read_sheet(&mut workbook, &name, reader)?;
        if let Some(header) = reader.header.take()
            && let Some((first_name, _)) = found.replace((name.clone(), header))
        {
            return Err(FileErrorKind::AmbiguousSheet(first_name, name).into());
        }
    }
    reader.header = found.map(|(_, header)| header);
    Ok(())
}

/// Inflates the archive once, because the sizes that it declares may be false.
fn check_uncompressed_size(bytes: &[u8]) -> Result<(), FileErrorKind> {
    let mut archive = zip::ZipArchive::new(Cursor::new(bytes)).map_err(convert_error)?;
    let mut size_bytes = 0;
    for index in 0..archive.len() {
        let entry = archive.by_index(index).map_err(convert_error)?;
        let mut entry = entry.take((MAX_UNCOMPRESSED_BYTES - size_bytes) as u64 + 1);
        size_bytes += io::copy(&mut entry, &mut io::sink()).map_err(convert_error)? as usize;
        check_limit(
            "the uncompressed size in bytes",
            size_bytes,
            MAX_UNCOMPRESSED_BYTES,
        )?;
    }
    Ok(())
}

fn read_sheet<const N: usize>(
    workbook: &mut Xlsx<Cursor<&[u8]>>,
    name: &str,
    reader: &mut TableReader<'_, N>,
) -> Result<(), LineError> {
    let mut source = workbook
        .worksheet_cells_reader(name)
        .map_err(convert_error)?;
    let mut next_cell = source.next_cell().map_err(convert_error)?;
    while let Some(row_index) = next_cell.as_ref().map(|cell| cell.get_position().0) {
        let mut values = Vec::new();
        while let Some(cell) = next_cell.take_if(|cell| cell.get_position().0 == row_index) {
            let column_index = cell.get_position().1 as usize;
            if column_index < MAX_COLUMN_COUNT {
                values.resize(values.len().max(column_index + 1), Default::default());
                values[column_index] = format_value(cell.get_value());
            }
            next_cell = source.next_cell().map_err(convert_error)?;
        }
        let cells: Vec<_> = (values.iter())
            .map(|(text, is_number)| Cell {
                is_number: *is_number,
                ..Cell::from_text(text)
            })
            .collect();
        if count_used_cells(&cells) > 0 && !reader.push_row(row_index as usize + 1, &cells)? {
            break;
        }
    }
    Ok(())
}

/// Returns the text of a cell, and whether it is a number.
fn format_value(value: &DataRef<'_>) -> (String, bool) {
    let text = match value {
        DataRef::Int(number) => return (number.to_string(), true),
        DataRef::Float(number) => {
            // Spreadsheets show 15 significant digits; the rest is binary rounding error.
            let rounded: f64 = format!("{number:.14e}").parse().unwrap_or(*number);
            return (rounded.to_string(), true);
        }
        DataRef::String(text) => text.clone(),
        DataRef::SharedString(text) => (*text).to_owned(),
        DataRef::Bool(value) => value.to_string(),
        DataRef::DateTime(_) | DataRef::DateTimeIso(_) | DataRef::DurationIso(_) => {
            "(a date)".to_owned()
        }
        DataRef::Error(error) => error.to_string(),
        DataRef::Empty => String::new(),
    };
    (text, false)
}

fn convert_error(error: impl std::error::Error) -> FileErrorKind {
    FileErrorKind::Workbook(error.to_string())
}
