//! IDs and groups keep their identity through exports.

use quorate_files::{
    Counterparty, ListFile, Report, ReportComparison, ReportDefinition, ReportRow,
};

use super::*;

#[test]
fn a_missing_value_forms_no_group() {
    for value in [
        "#N/A", "#REF!", "#NAME?", "#NV", "NULL", "nan", "<NA>", "\\N", "n/a", "-", "None", "NA",
        "0",
    ] {
        let actual = read_groups(format!(
            "counterparty_id,group_id\nA,{value}\nB,{value}\nC,P\nP,P\n"
        ));
        assert!(
            actual.contains("line 2: group_id") && actual.contains("missing value"),
            "{actual}"
        );
    }
    let cases = [
        ("#N/A,G", "counterparty_id \"#N/A\" stands for"),
        ("A,NA\nB,EMEA", "[NA, EMEA]"),
        ("A,NA\nB,\nC,G1", "[NA, B, G1]"),
        ("NA,NA\nB,NA\nC,G1", "[NA, G1]"),
        ("NULL,\nB,NULL", "[NULL]"),
        ("1,0\n2,1", "[0, 1]"),
        ("A,#1\nB,-1", "[#1, -1]"),
    ];
    assert_cases(&cases, |rows| {
        read_groups(format!("counterparty_id,group_id\n{rows}\n"))
    });
}

#[test]
fn a_group_that_was_saved_as_a_float_is_refused() {
    let refusal = "both with and without decimal places";
    let cases = [
        ("1001;\n1002;1001.0", refusal),
        ("007;\n008;7,0", refusal),
        ("A;5\nB;5.00", refusal),
        ("A;1.23457E+11", "a rounded number"),
        ("1;\n1.0;\n1.1;1.0\n2;1", "[1, 1.0]"),
        ("A;1.0\nB;1.0\nC;2.0", "[1.0, 2.0]"),
    ];
    assert_cases(&cases, |rows| {
        read_groups(format!("counterparty_id;group_id\n{rows}\n"))
    });
}

#[test]
fn the_groups_of_a_set_get_the_same_checks() {
    let cases = [
        ("1001,\n1002,1001.0", "line 3: group_by \"1001.0\""),
        ("A,NULL\nB,P", "missing value"),
        ("A,NA\nB,DE", "2 groups"),
    ];
    assert_cases(&cases, |rows| {
        let definitions =
            ReportDefinition::parse_file("set", b"[[report]]\nname='r'\ngroup_by='parent'")
                .unwrap();
        let text = format!("counterparty_id,parent\n{rows}\n");
        match ListFile::parse_table(
            "list",
            TableSource::Bytes(text.as_bytes()),
            &InputOptions::default(),
            definitions,
        ) {
            Ok(file) => format!("{} groups", file.reports[0].group_labels.len()),
            Err(error) => error.to_string(),
        }
    });
}

#[test]
fn a_downloaded_list_is_read_back_unchanged() {
    let ids = [
        "-1", "'-1", "''-1", "+A", "@B", "=\"007\"", "a;-b|=c", "'quoted'", "O'Neil", "\"-x",
    ];
    let rows = ids.map(|id| Counterparty {
        id: id.to_owned(),
        name: format!("{id}\n- \u{fffd}, \"second\" line"),
        group_id: Some(id.to_owned()),
    });
    let list = CounterpartyList::new(rows.into()).unwrap();
    assert_eq!(
        CounterpartyList::parse_bytes("list", list.to_csv().as_bytes()).unwrap(),
        list
    );
    assert_csv_cases(&[("exposure\n'-1,1\n-1,2\n", "[-1 3.00]")]);
}

#[test]
fn a_numeric_id_of_a_workbook_is_read_as_displayed() {
    let refusal = "a number whose format displays other digits";
    assert_sheet_cases(&[
        ("exposure\n1.1~0.0|1\n1.1~0.00|2", "[1.1 1.00, 1.10 2.00]"),
        ("exposure\n7|1\n7~\"G\"#|2", "[7 1.00, G7 2.00]"),
        ("exposure\n4711~#,##0|1\n4711~@|2", "[4711 3.00]"),
        ("exposure\n1.1~0|1", refusal),
        ("exposure\n7~0%|1", refusal),
        ("exposure\n4711~0.0E+00|1", refusal),
    ]);
}

#[test]
fn changes_ignore_the_letter_case_of_ids() {
    let [previous, current] = ["müller", "MÜLLER"].map(|id| Report {
        rows: vec![ReportRow {
            rank: 1,
            counterparty_id: id.to_owned(),
            ..ReportRow::default()
        }],
        ..Report::default()
    });
    let previous = Some(previous);
    assert_eq!(
        ReportComparison::new(current, previous)
            .compute_changes()
            .rows,
        []
    );
}

#[test]
fn rows_in_memory_are_trimmed_like_those_of_a_file() {
    let rows =
        [("A", "G"), ("B", "G\u{200b}"), ("\u{feff}C", "")].map(|(id, group_id)| Counterparty {
            id: id.to_owned(),
            name: String::new(),
            group_id: Some(group_id.to_owned()),
        });
    assert_eq!(
        CounterpartyList::new(rows.into()).unwrap().get_groups().ids,
        ["G", "C"]
    );
}

#[test]
fn a_missing_value_forms_no_group_beside_unlisted_groups() {
    let refusal = "line 2: group_id";
    let names = String::from_iter(('B'..='M').map(|letter| format!("\n{letter},Holding {letter}")));
    let countries = String::from_iter(('B'..='M').map(|letter| format!("\n{letter},A{letter}")));
    let cases = [
        ("A,0\nB,G1\nC,G2", refusal),
        ("A,None\nB,Acme Holding", refusal),
        ("A,no group\nB,Acme Holding", refusal),
        (&format!("A,NA{names}"), refusal),
        (&format!("A,NA{countries}"), "[NA, AB, "),
        ("A,NA\nB,Asia Pacific", "[NA, Asia Pacific]"),
        ("A,0\nB,10\nC,20", "[0, 10, 20]"),
    ];
    assert_cases(&cases, |rows| {
        read_groups(format!("counterparty_id,group_id\n{rows}\n"))
    });
}

#[test]
fn a_quoted_cell_may_follow_a_space() {
    let list = "\"counterparty_id\", \"name\", \"group_id\"\n\"A\", \"Acme, Inc.\", \"\"\n\"B\", \"B\", \"A\"\n";
    assert_eq!(read_groups(list), "[A]");
    assert_csv_cases(&[
        (
            " exposure, \"ccy\"\nA, \"1,234.50\", \"EUR\"\n",
            "[A 1234.50]",
        ),
        (
            " exposure, \"ccy\"\nA, 5, \"JPY\"\n",
            "does not match the job",
        ),
        (
            "name,exposure\nA, \"Acme,5\nB, Bolt\",7\n",
            "line 2: a quote after a space may",
        ),
        ("name,exposure\nA, \"Acme\" AG,5\n", "[A 5.00]"),
    ]);
}

#[test]
fn a_quoted_cell_after_a_space_may_have_a_line_break() {
    let cases = [
        ("\"A\", \"Acme\nHoldings\", \"G\"", "[G]"),
        ("A, \"Acme, Inc.\r\nHoldings\" , G", "[G]"),
        ("A, \"Acme\n\"\"Holdings\"\"\", G", "[G]"),
        ("A,\t\"Acme\nHoldings\",\u{a0}\"G\"", "[G]"),
        ("A, \"Acme, G\nC, \"Cobalt\", G", "[G]"),
        ("A, \"Acme, G\nC, Cobalt\", G", "a quote after a space may"),
        ("A, \"Acme\nHoldings\" AG, G", "no matching closing quote"),
    ];
    assert_cases(&cases, |row| {
        read_groups(format!(
            "counterparty_id, name, group_id\n{row}\nB, Beta, G\n"
        ))
    });
}

#[test]
fn the_unicode_form_of_an_id_does_not_matter_in_a_new_list() {
    let cases = [
        ("A,\u{e9}\nB,e\u{301}\nC,E", "[\u{e9}, E]"),
        ("A,e\u{301}\n\u{c9},\nC,E", "[\u{c9}, E]"),
        ("\u{e9},\ne\u{301},", "line 3"),
    ];
    assert_cases(&cases, |rows| {
        read_groups(format!("counterparty_id,group_id\n{rows}\n"))
    });
}

#[test]
fn a_stored_list_with_two_unicode_forms_keeps_its_groups_and_merges_no_amounts() {
    let rows = [("\u{e9}", "\u{fc}"), ("e\u{301}", "u\u{308}")]
        .map(|(id, group_id)| Some(Counterparty::from((id, "", Some(group_id)))));
    let list = CounterpartyList::from_stored_rows(rows.into_iter(), 0, 0).unwrap();
    assert_eq!(list.get_groups().indices, [0, 1]);
    let cases = [
        ("\u{c9},2\n\u{e9},1", "[300, 0]"),
        ("e\u{301},1\nE\u{301},2", "[0, 300]"),
        ("e\u{301},1\n\u{c9},2", "has two rows in the job's list"),
        ("e\u{301},1\n\u{c9},-1", "has two rows in the job's list"),
    ];
    assert_cases(&cases, |rows| {
        let file = format!("counterparty_id,exposure\n{rows}\n");
        let exposures = Exposures::parse_bytes("input", file.as_bytes()).unwrap();
        (exposures.compute_listed_amounts(&list)).map_or_else(
            |error| error.to_string(),
            |(amounts, _)| format!("{amounts:?}"),
        )
    });
}
