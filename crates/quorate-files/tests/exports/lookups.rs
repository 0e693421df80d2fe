//! The keys of lookups and conditions, as spreadsheets compare them.

use super::*;

/// Returns the outcome for `formula` with the saved `value`. `Sheet2` has keys, amounts and flags.
fn read_formula(formula: &str, value: &str) -> String {
    let mut workbook = Workbook::new();
    add_sheet(
        &mut workbook,
        &format!("counterparty_id|exposure\nA|={formula}->{value}"),
    );
    let sheet = add_sheet(&mut workbook, "Geschäftspartner|ead|intragroup");
    let rows = [
        ("1001", 70, false),
        ("1002", 3, true),
        ("Müller", 11, false),
        ("EUR", 20, false),
        ("EUR", 50, true),
        ("Padded ", 1, true),
    ];
    for ((key, amount, flag), row) in rows.into_iter().zip(1..) {
        sheet.write(row, 0, key).unwrap();
        sheet.write(row, 1, amount).unwrap();
        sheet.write(row, 2, flag).unwrap();
    }
    read_amounts(
        workbook.save_to_buffer().unwrap(),
        json!({"sheet": "Sheet1"}),
    )
}

#[test]
fn a_lookup_is_checked_with_any_kind_of_key() {
    for (formula, value) in [
        ("SUMIF(Sheet2!A:A,Sheet2!A2,Sheet2!B:B)", "70"),
        ("SUMIF(Sheet2!A:A,\"müller\",Sheet2!B:B)", "11"),
        (
            "SUMIFS(Sheet2!B:B,Sheet2!A:A,\"eur\",Sheet2!C:C,FALSE)",
            "20",
        ),
        ("SUMIF(Sheet2!C:C,TRUE,Sheet2!B:B)", "54"),
        ("IFERROR(VLOOKUP(A2,Sheet2!A:B,2,FALSE),4)", "4"),
        ("IFERROR(INDEX(Sheet2!B:B,MATCH(A2,Sheet2!A:A,0)),4)", "4"),
        ("_xlfn.XLOOKUP(A2,Sheet2!A:A,Sheet2!B:B,4)", "4"),
        ("IF(Sheet2!A5=\"EUR\",Sheet2!B5,0)", "20"),
        ("IF(Sheet2!A9=\"EUR\",1,2)", "2"),
        ("IF(Sheet2!C3=TRUE,1,2)", "1"),
    ] {
        let cases = [(value, &*format!("[A {value}.00]")), ("90", "is outdated")];
        assert_cases(&cases, |value| read_formula(formula, value));
    }
    let actual = read_formula("VLOOKUP(A2,Sheet2!A:B,2,FALSE)", "90");
    assert!(actual.contains("is outdated"), "{actual}");
}

#[test]
fn a_key_on_which_spreadsheets_may_disagree_contradicts_no_value() {
    for formula in [
        "SUMIF(Sheet2!A:A,1001,Sheet2!B:B)",
        "SUMIF(Sheet2!A:A,\"01001\",Sheet2!B:B)",
        "SUMIF(Sheet2!A:A,\"MÜLLER\",Sheet2!B:B)",
        "SUMIF(Sheet2!A:A,\"Padded\",Sheet2!B:B)",
        "SUMIF(Sheet2!C:C,0,Sheet2!B:B)",
        "SUMIF(Sheet2!C:C,\"FALSE\",Sheet2!B:B)",
    ] {
        assert_eq!(read_formula(formula, "90"), "[A 90.00]", "{formula}");
    }
}

#[test]
fn each_lookup_of_a_long_table_is_checked() {
    const ROW_COUNT: usize = 2000;
    for formula in [
        "VLOOKUP(KEY,Sheet2!A:C,3,FALSE)",
        "INDEX(Sheet2!C:C,MATCH(KEY,Sheet2!$A$1:$A$9000,0))",
        "SUMIF(Sheet2!A:A,KEY,Sheet2!C:C)",
        "SUMIFS(Sheet2!C:C,Sheet2!A:A,KEY,Sheet2!B:B,\"EUR\")",
        "SUMIFS(Sheet2!C:C,Sheet2!B:B,\"EUR\",Sheet2!A:A,KEY)",
        "SUMIFS(Sheet2!C:C,Sheet2!B:B,Sheet2!$B$1,Sheet2!A:A,KEY)",
        "SUMIFS(Sheet2!C:C,Sheet2!C:C,\">0\",Sheet2!A:A,KEY)",
    ] {
        for prefix in ["k", "10"] {
            let cases = [("1", "[A 2000.00]"), ("2", "\"Sheet1!B2001\" is outdated")];
            assert_cases(&cases, |last_amount| {
                let (mut sheet, mut data) =
                    ("counterparty_id|exposure|key".to_owned(), String::new());
                for line in 2..=ROW_COUNT + 1 {
                    let formula = formula.replace("KEY", &format!("C{line}"));
                    let amount = if line > ROW_COUNT { last_amount } else { "1" };
                    sheet += &format!("\nA|={formula}->1|{prefix}{line}");
                    data += &format!("{prefix}{line}|EUR|{amount}\n");
                }
                read_amounts(build_workbook(&[&sheet, &data]), json!({"sheet": "Sheet1"}))
            });
        }
    }
}

#[test]
fn an_outdated_key_of_a_lookup_is_refused() {
    assert_sheet_cases(&[
        (
            "exposure|a|b|c\nA|=SUMIF(C2:C99,A2,D2:D99)->5|A|5|A\nB|0|=E3->B|1|B",
            "[A 5.00]",
        ),
        (
            "exposure|a|b|c\nA|=SUMIF(C2:C99,A2,D2:D99)->5|A|5|A\nB|0|=E3->B|1|A",
            "\"Sheet1!C3\" is outdated",
        ),
    ]);
}

#[test]
fn sums_over_a_whole_column_leave_the_lookups_checked() {
    let (mut sheet, mut data) = ("counterparty_id|exposure".to_owned(), String::new());
    for line in 2..=2001 {
        sheet += &format!("\n=VLOOKUP({line},Sheet2!A:B,2,0)->A|=MAX(Sheet2!A:A)->2001");
        data += &format!("{line}|{}\n", if line == 2001 { "B" } else { "A" });
    }
    let amounts = read_amounts(build_workbook(&[&sheet, &data]), json!({"sheet": "Sheet1"}));
    assert!(
        amounts.contains("\"Sheet1!A2001\" is outdated"),
        "{amounts}"
    );
}

#[test]
fn a_key_that_differs_by_a_rounding_error_confirms_no_zero() {
    assert_sheet_cases(&[
        (
            "exposure|a|b\nA|=SUMIF(C2:C99,0.3,D2:D99)->0|=0.1+0.2->0|84",
            "may not have been calculated",
        ),
        (
            "exposure|a|b\nA|=SUMIF(C2:C99,0.3,D2:D99)->84|=0.1+0.2->0|84",
            "[A 84.00]",
        ),
        (
            "exposure|a|b\nA|=SUMIF(C2:C99,100000000000001,D2:D99)->7|100000000000002|7",
            "is outdated",
        ),
    ]);
}
