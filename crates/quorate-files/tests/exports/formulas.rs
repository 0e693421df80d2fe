//! Formulas that are not calculated, or that total other rows under another spelling.

use super::*;

const REFUSAL: &str = "is a formula that may not have been calculated";

/// The attributes of `calcPr` in every file of XlsxWriter and openpyxl.
const LIBRARY_ATTRIBUTES: &str = r#"calcId="124519" fullCalcOnLoad="1""#;

/// Returns a workbook whose `calcPr` has `attributes`. The saved value `empty` is empty text.
fn build_formula_workbook(rows: &str, attributes: &str) -> Vec<u8> {
    let bytes = build_workbook(&[&format!("counterparty_id|exposure|a|b\n{rows}")]);
    edit_parts(&bytes, |text| {
        (text.replace(LIBRARY_ATTRIBUTES, attributes)).replace("<v>empty</v>", "<v></v>")
    })
}

#[test]
fn a_formula_of_any_function_has_its_saved_value() {
    let cases = [
        ("A|=C2*D2->10|5|2", "[A 10.00]"),
        ("A|=NPV(C2,D2)->2.5|1|5", "[A 2.50]"),
        ("A|=[1]Sheet1!C2->7|5", "[A 7.00]"),
        ("A|=C2+D2->11|5|=2*3->0", "[A 11.00]"),
        ("=PROPER(C2)->B|9|b", "[B 9.00]"),
    ];
    for attributes in [LIBRARY_ATTRIBUTES, r#"calcId="191029""#] {
        assert_cases(&cases, |rows| {
            read_amounts(build_formula_workbook(rows, attributes), json!({}))
        });
    }
}

#[test]
fn the_placeholder_of_a_library_is_never_a_value() {
    let cases = [
        "A|=C2*D2->0|5|2",
        "A|=C2*D2->0|5|2\nB|=C3*D3->5|5|1",
        "A|=C2*D2->empty|5|2\nB|7",
        "=C2->0|9|A",
        "A|1\n=C3->empty|=D3->empty",
    ];
    assert_cases(&cases.map(|rows| (rows, REFUSAL)), |rows| {
        read_amounts(build_formula_workbook(rows, LIBRARY_ATTRIBUTES), json!({}))
    });
}

#[test]
fn zeros_that_a_converter_has_saved_again_are_refused() {
    let cases = [
        ("A|=C2*D2->0|5|2\nB|7", REFUSAL),
        ("A|=C2*2->0|5|=TODAY()->46393\nB|=C3*2->0|7", REFUSAL),
        ("A|=C2*D2->0|5|0\nB|=C3*D3->5|5|1", "[B 5.00]"),
        ("A|=C2*2->0|5|=TODAY()->46393\nB|7", REFUSAL),
        ("A|1\n=T(C3)->empty|=T(D3)->empty", "[A 1.00]"),
    ];
    assert_cases(&cases, |rows| {
        read_amounts(build_formula_workbook(rows, ""), json!({}))
    });
}

#[test]
fn a_control_total_confirms_a_column_whose_only_formula_is_zero() {
    let bytes = build_formula_workbook("A|=C2*D2->0|5|0\nB|7", "");
    assert_eq!(
        read_amounts(&bytes, json!({"expect_total": "7"})),
        "[B 7.00]"
    );
    assert!(read_amounts(&bytes, json!({})).contains("--expect-total"));
}

#[test]
fn a_formula_is_refused_if_the_workbook_says_that_its_values_are_outdated() {
    let cases = [
        ("A|=C2*D2->7|1|5", REFUSAL),
        ("=C2->A|7|B", REFUSAL),
        ("A|7|=D2*2->7|5\n|=SUM(B2:B2)->3", "[A 7.00]"),
    ];
    for attributes in [
        r#"calcId="191029" fullCalcOnLoad="1""#,
        r#"fullCalcOnLoad="true""#,
        r#"calcId="124519" calcMode="manual" calcOnSave="0""#,
        r#"calcCompleted="0""#,
    ] {
        assert_cases(&cases, |rows| {
            read_amounts(build_formula_workbook(rows, attributes), json!({}))
        });
    }
    assert_cases(&cases, |rows| {
        let bytes = edit_parts(&build_formula_workbook(rows, ""), |text| {
            text.replace(
                "</sheetData>",
                r#"</sheetData><sheetCalcPr fullCalcOnLoad="1"/>"#,
            )
        });
        read_amounts(bytes, json!({}))
    });
}

#[test]
fn a_saved_value_that_contradicts_its_operands_is_refused() {
    let refusal = "is not the result of its formula";
    let cases = [
        ("A|=C2*D2->7|1|5", "line 2: the saved value of B2 "),
        ("A|=C2->7|=D2*2->7|5", "line 2: the saved value of C2 "),
        ("A|=SUM(C2:D2)->7|1|5", refusal),
        ("A|=ROUND(MAX(0,C2-D2)*50%,2)->3.5|9|5", refusal),
        ("A|=C2*$D$2->6|2|3\nB|=C3*$D$2->10|5", "line 3"),
        ("A|=-(C2+D2)*2->-12|1|5", "[A -12.00]"),
        ("A|=ROUND(C2*D2,2)->2.68|2.675|1", "[A 2.68]"),
        ("A|=ROUND(C2/D2,-1)->30|100|3", "[A 30.00]"),
        ("A|=C2/D2->33.33|100|3", "[A 33.33]"),
        ("A|=MIN(C2,D2)->4|4", "[A 4.00]"),
        ("A|=MIN((D2),C2)->4|4", "[A 4.00]"),
        ("A|=MIN((D2),C2)->4|4|3", refusal),
        ("A|=C2^2+D2->14|3|5", "[A 14.00]"),
        ("A|=IF(C2>1,C2,D2)->5|1|5", "[A 5.00]"),
    ];
    assert_cases(&cases, |rows| {
        read_amounts(build_formula_workbook(rows, ""), json!({}))
    });
}

#[test]
fn a_control_total_refuses_an_outdated_value_that_the_workbook_does_not_reveal() {
    let bytes = build_formula_workbook("A|=C2*[1]Rates!A1->7|1|5", "");
    assert_eq!(
        read_amounts(&bytes, json!({"expect_total": "7"})),
        "[A 7.00]"
    );
    let refusal = read_amounts(&bytes, json!({"expect_total": "5"}));
    assert!(
        refusal.contains("7.00") && refusal.contains("5.00"),
        "{refusal}"
    );
}

#[test]
fn a_shared_formula_is_shifted_to_each_of_its_cells() {
    let cases = [
        ("B2*2->2\nB|2|=X->4", "[A 2.00, B 4.00]"),
        ("B$2*2->2\nB|2|=X->2", "[A 2.00, B 2.00]"),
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
fn a_formula_over_its_row_of_a_table_is_no_total() {
    let cases = [("6", "[A 6.00]"), ("0", REFUSAL)];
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
fn a_workbook_that_calculates_with_displayed_values_is_not_compared_with_its_operands() {
    let bytes = build_formula_workbook("A|=C2*D2->1001|1.4|1001", "");
    assert!(read_amounts(&bytes, json!({})).contains("is not the result of its formula"));
    let bytes = edit_parts(&bytes, |text| {
        text.replace("<calcPr ", r#"<calcPr fullPrecision="0" "#)
    });
    assert_eq!(read_amounts(&bytes, json!({})), "[A 1001.00]");
}

/// Reads a workbook of `application` whose `amount` is 1000 times a rate of 1.08456 in `rate_format`.
fn read_converted_amount(application: &str, rate_format: &str, amount: &str) -> String {
    let mut workbook = Workbook::new();
    let rows = format!("counterparty_id|exposure|rate\nA|=1000*C3->{amount}\nB|1");
    let format = Format::new().set_num_format(rate_format);
    (add_sheet(&mut workbook, &rows).write_number_with_format(2, 2, 1.08456, &format)).unwrap();
    let bytes = edit_parts(&workbook.save_to_buffer().unwrap(), |text| {
        (text.replace(LIBRARY_ATTRIBUTES, ""))
            .replace(r#"appName="xl""#, &format!(r#"appName="{application}""#))
    });
    read_amounts(bytes, json!({}))
}

/// LibreOffice calculates with displayed values on request, and does not save that setting.
#[test]
fn a_value_that_was_calculated_from_displayed_operands_is_accepted() {
    for (rate_format, amount) in [("0.00", "1080"), ("#,##0.000", "1085"), ("0%", "1080")] {
        assert_eq!(
            read_converted_amount("Calc", rate_format, amount),
            format!("[A {amount}.00, B 1.00]")
        );
    }
}

#[test]
fn displayed_operands_explain_no_other_outdated_value() {
    for (application, rate_format, amount) in [
        ("xl", "0.00", "1080"),
        ("Calc", "0.00", "1090"),
        ("Calc", "0.000", "1080"),
        ("Calc", "General", "1080"),
        ("Calc", "0.0%", "1080"),
    ] {
        let refusal = read_converted_amount(application, rate_format, amount);
        assert!(
            refusal.contains("is not the result of its formula"),
            "{application}, {rate_format}: {refusal}"
        );
    }
}
