//! Exports with an ordinary flaw give the clean result or name the cause, and their harmless
//! neighbours are accepted.

// The helpers are test code too, but `allow-unwrap-in-tests` covers only `#[test]` functions.
#![allow(clippy::unwrap_used)]

mod amounts;
mod arrays;
mod database_exports;
mod filters;
mod formulas;
mod further_columns;
mod ids;
mod input_files;
mod input_subjects;
mod lines;
mod list_programs;
mod list_shapes;
mod misreads;
mod open_misreads;
mod ordinary_exports;
mod other_readers;
mod outdated_values;
mod pairs;
mod program_files;
mod qualifiers;
mod repeated_rows;
mod signs;
mod stated_terms;
mod sum_rows;
mod title_phrases;
mod titles_and_notes;
mod totals;
mod units;
mod unknown_words;
mod workbook_cells;
mod workbook_notes;
mod workbooks;

use std::io::{Cursor, Read, Write};
use std::time::{Duration, SystemTime};

use quorate_files::{CounterpartyList, Exposures, InputOptions, TableSource, format_amount};
use rust_xlsxwriter::{Format, Formula, Workbook, Worksheet};
use serde_json::{Value, json};
use zip::write::SimpleFileOptions;
use zip::{ZipArchive, ZipWriter};

/// 2027-01-06T17:00:00Z.
const AS_OF_TIME: Duration = Duration::from_secs(1_799_254_800);

const LIST: &str = "counterparty_id\nA\nB\nTotal\n-1\n1.1\n1.10\n7\nG7\n4711\nC\n";

/// Returns the nonzero amounts of an input to a job in EUR, as in `[A 1.00, B 2.00]`, or its refusal.
fn read_amounts(bytes: impl AsRef<[u8]>, options: Value) -> String {
    let options: InputOptions = serde_json::from_value(options).unwrap();
    let list = CounterpartyList::parse_bytes("list", LIST.as_bytes()).unwrap();
    let read_file = || {
        let exposures =
            Exposures::parse_table("bank", TableSource::Bytes(bytes.as_ref()), &options)?;
        exposures.check_qualifiers(Some("EUR"), Some(SystemTime::UNIX_EPOCH + AS_OF_TIME))?;
        exposures.compute_listed_amounts(&list)
    };
    match read_file() {
        Ok((amounts, _)) => {
            let rows = (list.iter_counterparties().zip(amounts)).filter(|&(_, amount)| amount != 0);
            let rows =
                rows.map(|(row, amount)| format!("{} {}", row.id, format_amount(amount.into())));
            format!("[{}]", Vec::from_iter(rows).join(", "))
        }
        Err(error) => error.to_string(),
    }
}

/// Returns the groups of a list, as in `[A, P]`, or its refusal.
fn read_groups(bytes: impl AsRef<[u8]>) -> String {
    match CounterpartyList::parse_bytes("list", bytes.as_ref()) {
        Ok(list) => format!("[{}]", list.get_groups().ids.join(", ")),
        Err(error) => error.to_string(),
    }
}

/// Each case has an input and a part of the outcome that `read_input` must return.
#[track_caller]
fn assert_cases(cases: &[(&str, &str)], read_input: impl Fn(&str) -> String) {
    let outcomes = cases
        .iter()
        .map(|(input, expected)| (input, expected, read_input(input)));
    let failures =
        Vec::from_iter(outcomes.filter(|(_, expected, actual)| !actual.contains(*expected)));
    assert!(
        failures.is_empty(),
        "input, expected, actual: {failures:#?}"
    );
}

/// Each input is the text after `counterparty_id,`.
#[track_caller]
fn assert_option_cases(options: Value, cases: &[(&str, &str)]) {
    assert_cases(cases, |text| {
        read_amounts(format!("counterparty_id,{text}"), options.clone())
    });
}

/// Each input is the rows above a table with the amount 5.
#[track_caller]
fn assert_title_cases(options: Value, cases: &[(&str, &str)]) {
    assert_cases(cases, |title| {
        read_amounts(
            format!("{title}\ncounterparty_id,exposure\nA,5\n"),
            options.clone(),
        )
    });
}

#[track_caller]
fn assert_csv_cases(cases: &[(&str, &str)]) {
    assert_option_cases(json!({}), cases);
}

/// Each input is the rows below `header`.
#[track_caller]
fn assert_row_cases(header: &str, options: Value, cases: &[(&str, &str)]) {
    assert_cases(cases, |rows| {
        read_amounts(format!("{header}\n{rows}\n"), options.clone())
    });
}

/// Like [`assert_title_cases`], and `--column NAME=` with the name `column` must dismiss each title.
#[track_caller]
fn assert_dismissible_titles(column: &str, cases: &[(&str, &str)]) {
    assert_title_cases(json!({}), cases);
    let accepted = Vec::from_iter(cases.iter().map(|(title, _)| (*title, "[A 5.00]")));
    assert_title_cases(json!({"column": format!("{column}=")}), &accepted);
}

/// Each input is the text of a sheet after `counterparty_id|`.
#[track_caller]
fn assert_sheet_cases(cases: &[(&str, &str)]) {
    assert_cases(cases, |text| {
        read_amounts(
            build_workbook(&[&format!("counterparty_id|{text}")]),
            json!({}),
        )
    });
}

/// Adds a sheet from lines of cells separated by `|`. A formula is written `=text->saved value`,
/// and a formatted number `number~format`.
fn add_sheet<'a>(workbook: &'a mut Workbook, text: &str) -> &'a mut Worksheet {
    let sheet = workbook.add_worksheet();
    for (line, row) in text.lines().zip(0..) {
        for (cell, column) in line.split('|').zip(0..) {
            let (value, code) = cell.split_once('~').unwrap_or((cell, "General"));
            let format = Format::new().set_num_format(code);
            match (cell.split_once("->"), value.parse::<f64>()) {
                (Some((text, value)), _) => {
                    sheet.write(row, column, Formula::new(text).set_result(value))
                }
                (None, Ok(number)) => sheet.write_with_format(row, column, number, &format),
                (None, Err(_)) => sheet.write(row, column, cell),
            }
            .unwrap();
        }
    }
    sheet
}

fn build_workbook(sheets: &[&str]) -> Vec<u8> {
    let mut workbook = Workbook::new();
    for text in sheets {
        add_sheet(&mut workbook, text);
    }
    workbook.save_to_buffer().unwrap()
}

/// Applies `edit_text` to all parts of the workbook `bytes`.
fn edit_parts(bytes: &[u8], edit_text: impl Fn(String) -> String) -> Vec<u8> {
    let mut source = ZipArchive::new(Cursor::new(bytes)).unwrap();
    let mut target = ZipWriter::new(Cursor::new(Vec::new()));
    for index in 0..source.len() {
        let (mut part, mut text) = (source.by_index(index).unwrap(), String::new());
        part.read_to_string(&mut text).unwrap();
        target
            .start_file(part.name().unwrap(), SimpleFileOptions::default())
            .unwrap();
        target.write_all(edit_text(text).as_bytes()).unwrap();
    }
    target.finish().unwrap().into_inner()
}
