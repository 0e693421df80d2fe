//! Formulas that are outdated, or that total other rows under another spelling.

use super::*;

const OUTDATED_REFUSAL: &str = "is outdated";

#[test]
fn a_saved_value_that_its_operands_contradict_is_refused() {
    for (formula, value) in [
        ("C2+D2*2", "17"),
        ("-(C2-$D$2)/2%", "50"),
        ("SUM(C2:G2, 1)", "12"),
        ("ROUND(MAX(0,C2)/ABS(-3),2)+MIN(C2:D2)", "6.67"),
        ("C2/3", "1.67"),
        ("IF(C2>=5,IF(C2<>D2,C2,0),1/0)", "5"),
        (
            "C2*IFERROR(VLOOKUP(\"usd\",Sheet2!A:B,2,FALSE),\"\")",
            "5.4",
        ),
        ("SUMIF(Sheet3!A:A,A2,Sheet3!C:C)", "5"),
        ("SUMIFS(Sheet3!C1:C9,Sheet3!A1:A9,A2,Sheet3!B1:B9,2)", "4"),
        ("Sheet1!C2*Sheet2!B1+G2", "5.4"),
        ("C2*rate", "5.4"),
        ("D2-C2^2+(-2^2)", "-15"),
        ("PRODUCT(C2:E2)+AVERAGE(C2:E2)", "35.5"),
        ("SUMPRODUCT(Sheet3!B1:B9,Sheet3!C1:C9)", "13"),
        ("IF(AND(E2=\"TEXT\",OR(E2<>A2,C2=D2)),C2,D2)", "5"),
        (
            "INDEX(Sheet3!C:C,MATCH(\"b\",Sheet3!A:A,0))+INDEX(C2:E2,2)",
            "8",
        ),
        ("INDEX(Sheet3!A1:C9,4,3)", "4"),
        ("_xlfn.XLOOKUP(\"B\",Sheet3!A:A,Sheet3!C:C,0)", "2"),
        ("VLOOKUP(3,Sheet3!C2:C4,1)", "2"),
        ("SUM('Sheet2'!B:B)", "1.08"),
    ] {
        let cases = [
            (value, "[A "),
            (
                "99",
                "line 2: the saved value of the formula in \"Sheet1!B2\"",
            ),
        ];
        assert_cases(&cases, |value| {
            let mut workbook = Workbook::new();
            add_sheet(
                &mut workbook,
                &format!("counterparty_id|exposure|a|b|c\nA|={formula}->{value}|5|6|text"),
            );
            add_sheet(&mut workbook, "USD|1.08");
            add_sheet(
                &mut workbook,
                "counterparty_id|stage|ead\nA|1|1\nB|2|2\na|2|4",
            );
            workbook.define_name("rate", "=Sheet2!$B$1").unwrap();
            read_amounts(workbook.save_to_buffer().unwrap(), json!({}))
        });
    }
    assert_sheet_cases(&[
        (
            "exposure|a|b\nA|=C2->7|=D2*2->7|5",
            "\"Sheet1!C2\" is outdated",
        ),
        ("exposure|a|b\nA|=C2->10|=D2*2->10|5", "[A 10.00]"),
        ("exposure|a|b\nA|10|=D2*2->7|5", "[A 10.00]"),
    ]);
}

#[test]
fn a_formula_that_cannot_be_evaluated_keeps_its_saved_value() {
    assert_sheet_cases(&[
        (
            "exposure|a|b\nA|=SUMIF(C2:C3,A2,D2:D3)->1|A|1\nB|0|A |2",
            "[A 1.00]",
        ),
        (
            "exposure|a|b\nA|=SUMIF(C2:C2,\"A*\",D2:D2)->1|AB|1",
            "[A 1.00]",
        ),
        (
            "exposure|a|b\nA|=SUMIF(C2:C2,\">0\",D2:D2)->1|5|1",
            "[A 1.00]",
        ),
        (
            "exposure|a|b\nA|=VLOOKUP(6,C2:D2,2,TRUE)->1|5|1",
            "[A 1.00]",
        ),
        ("exposure|a\nA|=C2^2->25|5", "[A 25.00]"),
        ("exposure|a\nA|=C2*2->10|5.0 ", "[A 10.00]"),
        ("exposure|a\nA|=C2+1->8|=X()->0", "asks to be recalculated"),
        ("exposure|a\nA|=ROUND(C2,2)->1.01|1.005", "[A 1.01]"),
        ("exposure|a\nA|=[1]Sheet1!C2->7|5", "[A 7.00]"),
        ("exposure|a\nA|=C2->7|=B2->7", "[A 7.00]"),
    ]);
    let bytes = build_workbook(&["counterparty_id|exposure|a\nA|=C2/3->2|5"]);
    assert!(read_amounts(&bytes, json!({})).contains(OUTDATED_REFUSAL));
    let bytes = edit_parts(&bytes, |text| {
        text.replace("<calcPr ", r#"<calcPr fullPrecision="0" "#)
    });
    assert_eq!(read_amounts(bytes, json!({})), "[A 2.00]");
}

#[test]
fn a_shared_formula_is_shifted_to_each_of_its_cells() {
    let cases = [
        ("B2*2->2\nB|2|=X->4", "[A 2.00, B 4.00]"),
        ("B$2*2->2\nB|2|=X->2", "[A 2.00, B 2.00]"),
        ("B2*2->2\nB|2|=X->2", OUTDATED_REFUSAL),
        (
            "SUM(C1,B2)->1\nB|2|=X->3",
            "line 3: exposure is a formula over other rows",
        ),
    ];
    assert_cases(&cases, |text| {
        let bytes = build_workbook(&[&format!("counterparty_id|drawn|exposure\nA|1|={text}")]);
        let bytes = edit_parts(&bytes, |text| {
            (text.replace("<f>X</f>", r#"<f t="shared" si="0"/>"#))
                .replace("<f>", r#"<f t="shared" ref="C2:C3" si="0">"#)
        });
        read_amounts(bytes, json!({}))
    });
}

#[test]
fn a_formula_over_its_row_of_a_table_is_evaluated() {
    let cases = [("6", "[A 6.00]"), ("7", OUTDATED_REFUSAL)];
    assert_cases(&cases, |value| {
        let mut workbook = Workbook::new();
        let formula = "=SUM(Book[[#This Row],[drawn]:[un'#drawn]])+Book[[#This Row],[drawn]]";
        let sheet = add_sheet(
            &mut workbook,
            &format!("counterparty_id|exposure|drawn|un#drawn\nA|{formula}->{value}|1|4"),
        );
        sheet
            .add_table(0, 0, 1, 3, &rust_xlsxwriter::Table::new().set_name("Book"))
            .unwrap();
        read_amounts(workbook.save_to_buffer().unwrap(), json!({}))
    });
}

#[test]
fn a_subtotal_is_found_behind_a_name_or_an_offset() {
    let refusal = "line 4: exposure is a formula over other rows";
    let cases = [
        ("SUBTOTAL(9,'sheet1'!B2:B3)", "[A 120.00]"),
        ("SUBTOTAL(9,loans)", "[A 120.00]"),
        ("SUM(loans)", refusal),
        ("SUM(B2:above)", refusal),
        ("SUM(OFFSET(A2,0,1,2))", refusal),
        ("SUM(INDIRECT(\"B2:B3\"))", refusal),
    ];
    assert_cases(&cases, |formula| {
        let mut workbook = Workbook::new();
        add_sheet(
            &mut workbook,
            &format!("counterparty_id|exposure\nA|100\nA|20\nA|={formula}->120"),
        );
        workbook.define_name("loans", "=Sheet1!$B$2:$B$3").unwrap();
        workbook
            .define_name("Sheet1!above", "=Sheet1!A1048576")
            .unwrap();
        read_amounts(workbook.save_to_buffer().unwrap(), json!({}))
    });
}

#[test]
fn a_merged_currency_applies_although_its_first_row_is_a_total() {
    assert_cases(
        &[("JPY", "does not match the job"), ("EUR", "[A 5.00]")],
        |currency| {
            let mut workbook = Workbook::new();
            let sheet = add_sheet(
                &mut workbook,
                "currency|counterparty_id|exposure\n||=SUBTOTAL(9,C3:C3)->5\n|A|5",
            );
            sheet
                .merge_range(1, 0, 2, 0, currency, &Format::new())
                .unwrap();
            read_amounts(workbook.save_to_buffer().unwrap(), json!({}))
        },
    );
}

#[test]
fn an_outdated_value_of_any_function_is_refused() {
    let refusal = "the workbook asks to be recalculated";
    assert_sheet_cases(&[
        (
            "exposure|a|b\nA|=SUMPRODUCT(C2:C2,D2:D2)->7|1|5",
            OUTDATED_REFUSAL,
        ),
        ("exposure|a|b\nA|=NPV(C2,D2)->7|1|5", refusal),
        ("exposure|a|b\nA|=SUMPRODUCT(C2:D2*C2:D2)->7|1|5", refusal),
        (
            "exposure|a|b\nA|=C2->7|=LEN(D2&D2)->7|5",
            "\"Sheet1!C2\" may be",
        ),
        ("exposure|a|b\nA|7|=NPV(D2,D2)->7|5", "[A 7.00]"),
    ]);
    let request = r#"</sheetData><sheetCalcPr fullCalcOnLoad="1"/>"#;
    assert_cases(&[(request, refusal), ("</sheetData>", "[A 2.50]")], |end| {
        let bytes = build_calculated_workbook("=NPV(C2,D2)->2.5|1|5");
        read_amounts(
            edit_parts(&bytes, |text| text.replace("</sheetData>", end)),
            json!({}),
        )
    });
}

/// Returns a workbook that does not ask to be recalculated, with `cells` from the amount on.
fn build_calculated_workbook(cells: &str) -> Vec<u8> {
    let bytes = build_workbook(&[&format!("counterparty_id|exposure|a|b\nA|{cells}")]);
    edit_parts(&bytes, |text| text.replace(r#" fullCalcOnLoad="1""#, ""))
}

/// A known issue: only a spreadsheet engine could tell this workbook from a correct one.
#[test]
#[should_panic(expected = "the outdated value is submitted")]
fn an_outdated_value_is_refused_although_the_workbook_claims_to_be_calculated() {
    let amounts = read_amounts(build_calculated_workbook("=NPV(C2,D2)->7|1|5"), json!({}));
    assert_ne!(amounts, "[A 7.00]", "the outdated value is submitted");
}

#[test]
fn an_error_within_a_formula_contradicts_no_saved_value() {
    let cases = [
        ("=IFERROR(C2*D2,C2)->5|5|=X()->empty", "[A 5.00]"),
        ("=IFERROR(C2*D2,C2)->5|5| ", "[A 5.00]"),
        ("=IFERROR(MIN(C2/D2,1),7)->7|5|0", "[A 7.00]"),
        ("=IFERROR(MAX(C2/D2,1),7)->7|0|0", "[A 7.00]"),
        ("=IFERROR(1/(C2/D2),7)->7|5|0", "[A 7.00]"),
        ("=SUM(C2:D2)->7|5|=X()->empty", OUTDATED_REFUSAL),
        ("=SUMIF(D2:D2,A2,C2:C2)->7|5|=X()->empty", OUTDATED_REFUSAL),
    ];
    assert_cases(&cases, |cells| {
        let bytes = build_workbook(&[&format!("counterparty_id|exposure|a|b\nA|{cells}")]);
        let bytes = edit_parts(&bytes, |text| {
            (text.replace("<v>empty</v>", "<v></v>")).replace(r#" fullCalcOnLoad="1""#, "")
        });
        read_amounts(bytes, json!({}))
    });
}

#[test]
fn an_outdated_value_is_refused_behind_a_test_for_a_missing_value() {
    assert_sheet_cases(&[
        (
            "exposure|a|b\nA|=IF(C2=\"\",0,C2*D2)->7|1|5",
            OUTDATED_REFUSAL,
        ),
        ("exposure|a|b\nA|=IF(C2=\"\",0,C2*D2)->5|1|5", "[A 5.00]"),
        (
            "exposure|a|b\nA|=IF(C2<>\"\",C2,D2)->7||5",
            OUTDATED_REFUSAL,
        ),
        ("exposure|a|b\nA|=IF(C2<>\"\",C2,D2)->5||5", "[A 5.00]"),
        (
            "exposure|a|b\nA|=IFNA(VLOOKUP(A2,C2:D2,2,FALSE),2)->7|X|5",
            OUTDATED_REFUSAL,
        ),
        (
            "exposure|a|b\nA|=IFNA(VLOOKUP(A2,C2:D2,2,FALSE),2)->2|X|5",
            "[A 2.00]",
        ),
        (
            "exposure|a|b\nA|=VLOOKUP(A2,C2:D3,2,FALSE)->7|A|5\nB|0|-|1",
            OUTDATED_REFUSAL,
        ),
    ]);
}

#[test]
fn an_outdated_lookup_is_refused_although_a_key_is_a_date_as_text() {
    let cells = "exposure|a|b\nA|=VLOOKUP(A2,C2:D3,2,FALSE)->7|A|5\nB|0|1/2/2027|1";
    assert_sheet_cases(&[(cells, OUTDATED_REFUSAL)]);
}

/// A known issue: whether padded text matches a key depends on the spreadsheet and its settings.
#[test]
#[should_panic(expected = "input, expected, actual")]
fn an_outdated_lookup_is_refused_although_a_key_may_or_may_not_match() {
    let cells = "exposure|a|b\nA|=SUMIF(C2:C3,A2,D2:D3)->7|A|5\nB|0|A |1";
    assert_sheet_cases(&[(cells, OUTDATED_REFUSAL)]);
}

#[test]
fn the_usual_spellings_of_a_formula_are_evaluated() {
    for (formula, value) in [
        ("C2*D2%", "100"),
        ("C2*1E-2+1e+1", "12"),
        ("IF(C2>0,D2)+IF(C2<0,D2)", "50"),
        ("SUMIF(C2:F2,\">0\")", "250"),
        ("SUMIF(C2:F2,\"<=50\")", "47"),
        ("VLOOKUP(200,C2:D2,2,)", "50"),
        ("(C2>0)*C2+(E2>0)*E2+(F2=\"EUR\")*D2", "250"),
    ] {
        let cases = [
            (value, &*format!("[A {value}.00]")),
            ("9", OUTDATED_REFUSAL),
        ];
        assert_cases(&cases, |value| {
            let sheet =
                format!("counterparty_id|exposure|a|b|c|d\nA|={formula}->{value}|200|50|-3|EUR");
            read_amounts(build_workbook(&[&sheet]), json!({}))
        });
    }
}

#[test]
fn a_saved_zero_is_accepted_only_if_its_operands_give_it() {
    let refusal = "may not have been calculated";
    assert_sheet_cases(&[
        ("exposure|a|b\nA|=C2*D2->0|5|0\nB|=C3*D3->5|5|1", "[B 5.00]"),
        ("exposure|a|b\nA|=C2*D2->0|5|2\nB|=C3*D3->5|5|1", refusal),
        ("exposure|a|b\nA|=C2*D2->0|5|=C2->0", refusal),
        ("exposure|a|b\nA|=X(C2)->0|5|0", refusal),
    ]);
}

#[test]
fn an_amount_is_refused_if_an_operand_in_its_row_is_a_subtotal() {
    let refusal = "line 4: exposure reads D4, which totals other rows";
    let cases = [
        ("=C4+D4->7|4|=SUBTOTAL(9,D2:D3)->3", refusal),
        ("=SUM(C4:D4)->7|4|=SUM(D2:D3)->3", refusal),
        ("=C4->7|=D4+4->7|=D2+D3->3", refusal),
        ("=C4+D4->6|4|=D3->2", "[A 9.00]"),
        ("=C4+D4->7|4|=SUM(C2:C3)->3", "[A 10.00]"),
        ("=C4->4|4|=SUM(D2:D3)->3", "[A 7.00]"),
        ("=C4*$D$4->12|4|=SUM(D2:D3)->3", "[A 15.00]"),
    ];
    assert_cases(&cases, |cells| {
        let sheet = format!("counterparty_id|exposure|a|b\nA|1|1|1\nA|2|2|2\nA|{cells}");
        read_amounts(build_workbook(&[&sheet]), json!({}))
    });
}

#[test]
fn a_selected_empty_cell_contradicts_no_saved_value() {
    let cases = [
        ("MIN(C2,INDEX(D2:E2,1))->700", "[A 700.00]"),
        ("MIN(C2,IFERROR(INDEX(D2:E2,1),1))->700", "[A 700.00]"),
        ("AVERAGE(C2,IF(C2>0,D2,E2))->700", "[A 700.00]"),
        ("PRODUCT(C2,(D2))->700", "[A 700.00]"),
        ("MIN(C2,INDEX(D2:E2,1))->0", "may not have been calculated"),
        ("MIN(C2,INDEX(D2:E2,2))->700", OUTDATED_REFUSAL),
        ("MIN(C2,INDEX(D2:E2,1)*2)->700", OUTDATED_REFUSAL),
        ("MAX(C2,INDEX(D2:E2,1))->9", OUTDATED_REFUSAL),
    ];
    assert_cases(&cases, |formula| {
        let sheet = format!("counterparty_id|exposure|a|b|c\nA|={formula}|700||5");
        read_amounts(build_workbook(&[&sheet]), json!({}))
    });
}

#[test]
fn a_formula_that_sums_the_operands_of_other_rows_to_their_total_is_refused() {
    let refusal = "line 4: exposure is a formula over other rows";
    let cases = [
        ("=SUMPRODUCT(C2:C3,D2:D3)->600|7|9", refusal),
        ("=SUM(C2:C3)*2->600|7|9", refusal),
        ("=ROUND(SUM(C2:C3)*D2,0)->600|7|9", refusal),
        ("=SUMIF(A2:A3,A4,C2:C3)*2->600|7|9", refusal),
        ("=C4*D4->600|=ROUND(SUM(C2:C3),2)->300|2", refusal),
        ("=C4->600|=SUMPRODUCT(C2:C3,D2:D3)->600|9", refusal),
        ("=SUM(C2:C3)->300|7|9", "[A 900.00]"),
        ("=C4*VLOOKUP(100,C2:D3,2,0)->600|300|9", "[A 1200.00]"),
        ("=C4*D4->600|300|2|=SUM(C2:C3)*2->600", "[A 1200.00]"),
    ];
    assert_cases(&cases, |cells| {
        let rows = "A|=C2*D2->200|100|2\nA|=C3*D3->400|200|2";
        let sheet = format!("counterparty_id|exposure|a|b|c\n{rows}\nA|{cells}");
        read_amounts(build_workbook(&[&sheet]), json!({}))
    });
    assert_sheet_cases(&[(
        "exposure|a\nA|=SUM(C3:C4)*2->600|7\nA|200|100\nA|400|200",
        "line 2: exposure is a formula over other rows",
    )]);
}

#[test]
fn a_subtotal_is_found_among_the_operands_of_an_array() {
    let cases = [
        ("=SUM(C2:C3)->300", "totals other rows"),
        ("350", "[A 1300.00]"),
        ("350|=SUM(D2:D3)->0", "[A 1300.00]"),
    ];
    assert_cases(&cases, |operand| {
        let amount = if operand.starts_with("350") { 700 } else { 600 };
        let rows = format!("A|=C2:C4*2->200|100\nA|400|200\nA|{amount}|{operand}");
        let bytes = build_workbook(&[&format!("counterparty_id|exposure|a\n{rows}")]);
        let bytes = edit_parts(&bytes, |text| {
            (text.replace("<f>C2:C4", r#"<f t="array" ref="B2:B4">C2:C4"#))
                .replace(r#" fullCalcOnLoad="1""#, "")
        });
        read_amounts(bytes, json!({}))
    });
}

#[test]
fn a_named_parameter_may_be_a_sum() {
    let mut workbook = Workbook::new();
    let rows = "A|=C2*rate->30|10|=SUM(D3:D4)->3\nB|=C3*rate->60|20|1\nC|=C4*rate->15|5|2";
    add_sheet(
        &mut workbook,
        &format!("counterparty_id|exposure|a|b\n{rows}"),
    );
    workbook.define_name("rate", "=Sheet1!$D$2").unwrap();
    let amounts = read_amounts(workbook.save_to_buffer().unwrap(), json!({}));
    assert_eq!(amounts, "[A 30.00, B 60.00, C 15.00]");
}

#[test]
fn an_operand_with_a_saved_zero_hides_no_outdated_amount() {
    assert_sheet_cases(&[
        ("exposure|a|b|c\nA|=C2+D2->5|5|=E2*2->0|0", "[A 5.00]"),
        ("exposure|a|b|c\nA|=C2+D2->11|5|=E2*2->0|3", "[A 11.00]"),
        ("exposure|a|b|c\nA|=C2+D2->5|5|=E2*2->0|3", OUTDATED_REFUSAL),
        ("exposure|a|b|c\nA|=C2+D2->5|9|=E2*2->0|0", OUTDATED_REFUSAL),
        (
            "exposure|a|b|c\nA|=C2+1->1|=D2->0|=E2->0|3",
            OUTDATED_REFUSAL,
        ),
        ("exposure|a|b|c\nA|=C2+1->7|=D2->0|=C2->0", "[A 7.00]"),
        ("exposure|a|b|c\nA|=C2*D2->0|5|=E2*2->0|0", "[]"),
        (
            "exposure|a|b|c\nA|=C2+D2->5|9|=ROUNDUP(E2,0)->0|0",
            "\"Sheet1!D2\" may be outdated",
        ),
        (
            "exposure|a|b|c\nA|=C2+D2->5|9|=E2+F2->0|0",
            OUTDATED_REFUSAL,
        ),
        (
            "exposure|a|b|c\nA|=C2+D2->5|5|=E2+F2->0|3",
            OUTDATED_REFUSAL,
        ),
        ("exposure|a|b|c\nA|=C2+D2->5|5|=E2+F2->0|0", "[A 5.00]"),
        (
            "exposure|a|b|c\nA|=C2->0|=E2->0|=X()->0",
            "may not have been calculated",
        ),
        (
            "exposure|a|b|c\nA|=C2+1->1|=E2->0|=X()->0\nB|=C2->0",
            "line 3: exposure is a formula that may not",
        ),
    ]);
}
