//! The rows that `where` and `group_by` select, under every spelling of a value.

use quorate_files::{ListFile, ReportDefinition};

use super::*;

const AMBIGUITY_REFUSAL: &str = "may or may not be";

/// Returns the row count of the report `definition`, or its refusal. `column` is a heading and
/// its cells, separated by `|`.
fn count_rows(column: &str, definition: &str, options: Value) -> String {
    let (heading, cells) = column.split_once('|').unwrap();
    let mut text = format!("counterparty_id;{heading}\n");
    text.extend((cells.split('|').zip(0..)).map(|(cell, index)| format!("C{index};{cell}\n")));
    let definition = format!("[[report]]\nname = 'r'\n{definition}");
    let definitions = ReportDefinition::parse_file("set", definition.as_bytes()).unwrap();
    let (source, options) = (
        TableSource::Bytes(text.as_bytes()),
        serde_json::from_value(options),
    );
    match ListFile::parse_table("list", source, &options.unwrap(), definitions) {
        Ok(file) => format!("{} rows", file.reports[0].rows.get_output_row_count()),
        Err(error) => error.to_string(),
    }
}

#[test]
fn a_filter_drops_no_row_for_the_spelling_of_its_value() {
    let cases = [
        ("2.5 in weight|2.5|2.50|0.75", "2 rows"),
        ("2.5 in weight|2,50|2,50|1,00", "2 rows"),
        ("2.5 in weight|2.5|2,5|25", "2 rows"),
        ("2.5 in weight|2.5|2.50|3", AMBIGUITY_REFUSAL),
        ("2 in stage|2|2,00|+2|2.0|20|-2|0.2", "4 rows"),
        ("2 in stage|2|02", AMBIGUITY_REFUSAL),
        ("0 in weight|0|0,00|-0.0|1", "3 rows"),
        ("0.5 in weight|0.5|.5|5e-1|50%|50,0 %|5%", "5 rows"),
        ("-1 in notch|-1|(1)|\u{2212}1|1", "3 rows"),
        ("1000 in band|1000|1 000|1,000.00|1E3|1", "4 rows"),
        ("1000 in band|1000|1,000", AMBIGUITY_REFUSAL),
        ("1 in band|1|1.000", AMBIGUITY_REFUSAL),
        ("1 in weight|1|1.000|0.125", "2 rows"),
        ("1.1 in section|1.1|1.10|1.2.3", "1 rows"),
        ("1 in Branch Code|1|01|1E0", "1 rows"),
        ("true in flag|True|TRUE|False", "2 rows"),
        ("true in flag|True|1|0", AMBIGUITY_REFUSAL),
        ("energy in sector|Energy|#N/A", AMBIGUITY_REFUSAL),
        ("0 in flag|False|1|0", AMBIGUITY_REFUSAL),
    ];
    assert_cases(&cases, |case| {
        let (value, column) = case.split_once(" in ").unwrap();
        let (heading, _) = column.split_once('|').unwrap();
        count_rows(
            column,
            &format!("where = {{ '{heading}' = '{value}' }}"),
            json!({}),
        )
    });
}

#[test]
fn the_spelling_of_a_number_splits_no_group() {
    let cases = [
        ("weight|2.5|2.50|3", AMBIGUITY_REFUSAL),
        ("weight|0.5|0,5|3", AMBIGUITY_REFUSAL),
        ("weight|0|0.5|0.5|1.5", "3 rows"),
        ("code|1.1|1.10|1.1", "2 rows"),
    ];
    assert_cases(&cases, |column| {
        let (heading, _) = column.split_once('|').unwrap();
        count_rows(column, &format!("group_by = '{heading}'"), json!({}))
    });
}

#[test]
fn a_report_reads_a_column_that_the_list_ignores() {
    let cases = [
        ("group_by = 'group_id'", "2 rows"),
        ("where = { group_id = 'G2' }", "1 rows"),
    ];
    assert_cases(&cases, |definition| {
        count_rows(
            "group_id|G1|G1|G2",
            definition,
            json!({"column": "group_id="}),
        )
    });
}

#[test]
fn a_default_beside_listed_ids_is_no_group() {
    assert_eq!(
        read_groups("counterparty_id,group_id\nA,-1\nB,G2\n"),
        "[-1, G2]"
    );
    for default in ["FALSE", "-1", "0.0"] {
        let column = format!("parent|C1|C1|{default}|{default}");
        let outcome = count_rows(&column, "group_by = 'parent'", json!({}));
        assert!(outcome.starts_with("list, line 4"), "{outcome}");
    }
    assert_eq!(
        count_rows("flag|TRUE|FALSE|FALSE", "group_by = 'flag'", json!({})),
        "2 rows"
    );
}

#[test]
fn the_only_negative_id_among_several_groups_is_no_group() {
    let refusal = "stands for a missing value";
    let cases = [
        ("G1|G2|-1|-1", refusal),
        ("0|1|-1|-1", refusal),
        ("1001|1002||-999|-999", refusal),
        ("1001.0|1002.0|-1.0|-1.0", refusal),
        ("C0|C0|-1|-1", refusal),
        ("-1|-2|-3|-1", "[-1, -2, -3]"),
        ("512|-734|88|-734", "[512, -734, 88]"),
    ];
    assert_cases(&cases, |cells| {
        let rows = (cells.split('|').zip(0..)).map(|(cell, index)| format!("C{index},{cell}\n"));
        read_groups(format!(
            "counterparty_id,group_id\n{}",
            String::from_iter(rows)
        ))
    });
    assert_eq!(
        read_groups("counterparty_id,group_id\n-1,-1\nA,-1\nB,G1\nC,G2\n"),
        "[-1, G1, G2]"
    );
    let cases = [
        ("G1|G2|-1|-1", refusal),
        ("1001|1002|-1|-1", refusal),
        ("0|1|-1|-1", "3 rows"),
        ("Energy|Retail|-1|-1", "3 rows"),
    ];
    assert_cases(&cases, |cells| {
        count_rows(&format!("a|{cells}"), "group_by = 'a'", json!({}))
    });
}

#[test]
fn a_code_that_ends_in_zeros_proves_no_quantity() {
    let cases = [
        ("64.20|64.2|36.00", AMBIGUITY_REFUSAL),
        ("64.20|64.19|36.00", "1 rows"),
    ];
    assert_cases(&cases, |cells| {
        count_rows(
            &format!("nace|{cells}"),
            "where = { nace = '64.20' }",
            json!({}),
        )
    });
    assert_eq!(
        count_rows(
            "weight|2.50|1.00|3",
            "where = { weight = '2.5' }",
            json!({})
        ),
        "1 rows"
    );
}

#[test]
fn an_error_value_is_refused_only_in_a_row_that_the_filter_may_select() {
    let cases = [
        ("a;b|x;y|#N/A;z|z;#N/A", "1 rows"),
        (
            "a;b|x;y|#N/A;y",
            "line 3: report \"r\": \"a\" has the error value",
        ),
        ("a;b|x;y|x;#N/A", "leave the cell empty"),
        ("a;b|x;y|x;", "1 rows"),
    ];
    assert_cases(&cases, |columns| {
        count_rows(columns, "where = { a = 'x', b = 'y' }", json!({}))
    });
}

#[test]
fn leading_zeros_separate_no_parent_from_its_group() {
    let refusal = "other leading zeros";
    let cases = [
        ("0001001,\n0001002,1001", refusal),
        ("0001001,0001001\n0001002,1001", refusal),
        ("1001,\n1002,0001001", refusal),
        ("0001001,1001\n0001002,1001", "[1001]"),
        ("001,2\n002,1\n003,", "[2, 1, 003]"),
        ("007,\n7,\n8,7", "[007, 7]"),
    ];
    assert_cases(&cases, |rows| {
        read_groups(format!("counterparty_id,group_id\n{rows}\n"))
    });
}

#[test]
fn a_filter_hides_no_sign_of_a_missing_group() {
    let refusal = "line 4: group_by";
    let cases = [
        ("a;b|x;C0|x;C0|y;0|y;0", refusal),
        ("a;b|x;C0|x;C0|y;-1|y;-1", refusal),
        ("a;b|x;G1|x;G2|y;-999|y;-999", refusal),
        ("a;b|x;|x;1|y;0|y;C0", refusal),
        ("a;b|x;0|x;NULL|y;C0|y;C0", "1 rows"),
        ("a;b|x;1|x;2|y;0|y;0", "1 rows"),
        ("a;b|x;EMEA|x;APAC|y;NA|y;NA", "1 rows"),
    ];
    assert_cases(&cases, |columns| {
        count_rows(columns, "where = { a = 'y' }\ngroup_by = 'b'", json!({}))
    });
}

#[test]
fn an_error_cell_of_a_workbook_is_refused_only_in_a_row_that_the_filter_may_select() {
    let sheet =
        "counterparty_id|a|b|limit\nA|x|y|5\nB|z|ERROR|ERROR".replace("ERROR", "=NA()->#N/A");
    let bytes = build_workbook(&[&sheet]);
    let cases = [
        ("where = { a = 'x', b = 'y' }", "1 reports"),
        ("where = { a = 'x' }\ngroup_by = 'b'", "1 reports"),
        ("where = { a = 'x' }\nabove = 'limit'", "1 reports"),
        ("where = { b = 'y' }", "line 3"),
        ("group_by = 'b'", "line 3"),
        ("above = 'limit'", "line 3"),
    ];
    assert_cases(&cases, |definition| {
        let definition = format!("[[report]]\nname = 'r'\n{definition}");
        let definitions = ReportDefinition::parse_file("set", definition.as_bytes()).unwrap();
        let source = TableSource::Bytes(&bytes);
        match ListFile::parse_table("list", source, &InputOptions::default(), definitions) {
            Ok(file) => format!("{} reports", file.reports.len()),
            Err(error) => error.to_string(),
        }
    });
}

#[test]
fn the_unicode_form_of_a_value_splits_no_group_and_drops_no_row() {
    let column = "city|Z\u{fc}rich|Zu\u{308}rich|ZU\u{308}RICH|Zurich";
    for (definition, expected) in [
        ("group_by = 'city'", "2 rows"),
        ("where = { city = 'Z\u{fc}rich' }", "3 rows"),
        ("where = { city = 'zu\u{308}rich' }", "3 rows"),
    ] {
        assert_eq!(count_rows(column, definition, json!({})), expected);
    }
}

#[test]
fn a_filter_has_the_parent_under_the_assigned_heading_of_the_groups() {
    let cases = [
        ("where = { parent = 'C0' }", "2 rows"),
        ("where = { group_id = 'C0' }", "2 rows"),
    ];
    assert_cases(&cases, |definition| {
        count_rows(
            "parent||C0|",
            definition,
            json!({"column": "group_id=parent"}),
        )
    });
}
