//! Formulas whose saved or computed value is no number, and formulas outside the column of amounts.

use super::*;

const OUTDATED_REFUSAL: &str = "is outdated";

/// Returns a workbook that does not ask to be recalculated. The saved value `empty` is empty text.
fn build_calculated_workbook(sheets: &[&str]) -> Vec<u8> {
    edit_parts(&build_workbook(sheets), |text| {
        (text.replace("<v>empty</v>", "<v></v>")).replace(r#" fullCalcOnLoad="1""#, "")
    })
}

#[test]
fn an_outdated_id_is_refused() {
    for formula in [
        "Sheet2!B2",
        "VLOOKUP(C2,Sheet2!A:B,2,FALSE)",
        "INDEX(Sheet2!B:B,MATCH(C2,Sheet2!A:A,0))",
        "_xlfn.XLOOKUP(C2,Sheet2!A:A,Sheet2!B:B,\"\")",
        "IFERROR(VLOOKUP(C2,Sheet2!A:B,2,FALSE),\"\")",
        "IFERROR(VLOOKUP(\"k9\",Sheet2!A:B,2,FALSE),\"B\")",
        "IF(VLOOKUP(C2,Sheet2!A:B,2,0)=\"\",C2,(VLOOKUP(C2,Sheet2!A:B,2,0)))",
        "VLOOKUP(INDEX(Sheet2!A:A,2),Sheet2!A:B,2,FALSE)",
        "IF(C2=\"k2\",\"B\",C2*2)",
    ] {
        let cases = [
            ("B", "[B 9.00]"),
            ("A", "\"Sheet1!A2\" is outdated"),
            ("4711", OUTDATED_REFUSAL),
            ("TRUE", OUTDATED_REFUSAL),
        ];
        for build_bytes in [build_workbook, build_calculated_workbook] {
            assert_cases(&cases, |id| {
                let sheet = format!("counterparty_id|exposure|key\n={formula}->{id}|9|k2");
                let bytes = build_bytes(&[&sheet, "k1|A\nk2|B"]);
                read_amounts(bytes, json!({"sheet": "Sheet1"}))
            });
        }
    }
}

#[test]
fn an_outdated_group_or_currency_is_refused() {
    let cases = [
        ("=C2->G|G", "[G]"),
        ("=C2->G| G ", "[G]"),
        ("=C2->G\r|G\r|", "[G]"),
        ("=\"G\"\"s\"->G\"s", "[G\"s]"),
        ("=C2->G|H", OUTDATED_REFUSAL),
        ("=C2->G|", OUTDATED_REFUSAL),
        ("=C2->empty|", "[A]"),
        ("=C2->empty|G", OUTDATED_REFUSAL),
        ("=C2->12-34|12-34", "[12-34]"),
        ("=C2->12-34|12-35", OUTDATED_REFUSAL),
        ("=C2->1234567890123|1234567890123", "[1234567890123]"),
        ("=C2->1234567890123|1234567890124", OUTDATED_REFUSAL),
        ("=PROPER(C2)->G|g", "[G]"),
    ];
    assert_cases(&cases, |cells| {
        let sheet = format!("counterparty_id|group_id|a\nA|{cells}");
        read_groups(build_calculated_workbook(&[&sheet]))
    });
    assert_sheet_cases(&[
        ("exposure|ccy|a\nA|5|=D2->EUR|EUR", "[A 5.00]"),
        ("exposure|ccy|a\nA|5|=D2->EUR|JPY", OUTDATED_REFUSAL),
        (
            "exposure|ccy|a\nA|5|=PROPER(D2)->EUR|JPY",
            "asks to be recalculated",
        ),
    ]);
}

#[test]
fn an_amount_is_refused_if_it_has_changed_between_text_and_a_number() {
    let cases = [
        ("0|-", "[]"),
        ("9|18", "[A 18.00]"),
        ("9|-", OUTDATED_REFUSAL),
        ("0|18", OUTDATED_REFUSAL),
    ];
    assert_cases(&cases, |cells| {
        let (nominal, value) = cells.split_once('|').unwrap();
        let sheet =
            format!("counterparty_id|exposure|a\nA|=IF(C2=0,\"-\",C2*2)->{value}|{nominal}");
        read_amounts(build_workbook(&[&sheet]), json!({}))
    });
}

#[test]
fn a_spare_row_is_refused_once_its_formulas_give_values() {
    let cases = [
        ("A|17", "[A 17.00]"),
        ("A|17\nB|0", "[A 17.00]"),
        ("A|17\nB|900", "line 3: the saved value of the formula"),
        ("A|0", "line 2: the saved value of the formula"),
    ];
    assert_cases(&cases, |data| {
        let rows = [(1, "A", "17"), (2, "empty", "empty")].map(|(line, id, amount)| {
            let condition = format!("=IF(Sheet2!B{line}>0,Sheet2!");
            format!("{condition}A{line},\"\")->{id}|{condition}B{line},\"\")->{amount}")
        });
        let sheet = format!("counterparty_id|exposure\n{}", rows.join("\n"));
        let bytes = build_calculated_workbook(&[&sheet, data]);
        read_amounts(bytes, json!({"sheet": "Sheet1"}))
    });
}

#[test]
fn an_outdated_operand_is_refused_whatever_its_type() {
    let refusal = "\"Sheet1!C2\" is outdated";
    let cases = [
        ("=IF(C2=\"x\",5,1)->5|=D2->x|x", "[A 5.00]"),
        ("=IF(C2=\"x\",5,1)->5|=D2->x|y", refusal),
        ("=SUM(C2,5)->5|=IF(D2>0,D2,\"\")->empty|0", "[A 5.00]"),
        ("=SUM(C2,5)->5|=IF(D2>0,D2,\"\")->empty|3", refusal),
        ("=IF(C2,5,1)->5|=D2>0->TRUE|3", "[A 5.00]"),
        ("=IF(C2,5,1)->5|=D2>0->TRUE|0", refusal),
        ("=IFERROR(C2,5)->5|=1/D2->#DIV/0!|0", "[A 5.00]"),
        ("=IFERROR(C2,5)->5|=IFNA(1/D2,1)->#DIV/0!|0", "[A 5.00]"),
        ("=IFERROR(C2,5)->5|=1/D2->#DIV/0!|2", refusal),
    ];
    assert_cases(&cases, |cells| {
        let sheet = format!("counterparty_id|exposure|a|b\nA|{cells}");
        read_amounts(build_calculated_workbook(&[&sheet]), json!({}))
    });
}

/// Each saved value is one that a spreadsheet has calculated.
#[test]
fn an_empty_or_invalid_operand_contradicts_no_saved_value() {
    let cases = [
        "=IF(C2=\"\",5,1)->5|=E2->0",
        "=IFERROR(VLOOKUP(\">5\",C2:D2,2,0),5)->5|7|1",
        "=IFERROR(VLOOKUP(INDEX(E2:F2,1),C2:D2,2,0),5)->5|0|1",
        "=IFERROR(SUMIFS(D2:D2,C2:C2,A2,C2:C2,1/E2),5)->5|x|1",
    ];
    assert_cases(&cases.map(|cells| (cells, "[A 5.00]")), |cells| {
        let sheet =
            format!("counterparty_id|exposure|a|b\nA|{cells}\nB|=0+0->0\nB|=1-1+1->1\nB|-1");
        read_amounts(build_calculated_workbook(&[&sheet]), json!({}))
    });
}

#[test]
fn the_usual_functions_of_text_are_evaluated() {
    for (formula, value) in [
        ("C2&\"-\"&D2", "ab-12"),
        ("C2&\" \"&D2+1&F2", "ab 13"),
        ("CONCATENATE(C2,D2)", "ab12"),
        ("_xlfn.CONCAT(UPPER(C2),LOWER(\"X\"))", "ABx"),
        ("TRIM(E2)", "Acme Ltd"),
        ("LEFT(C2)&RIGHT(D2,1)&MID(C2,2,9)", "a2b"),
        ("\"G\"&TEXT(D2,\"0000\")", "G0012"),
        ("VLOOKUP(TRIM(C2),C2:E2,3,0)&F2", "Acme Ltd"),
        ("IF(ISBLANK(F2),C2,D2)", "ab"),
        ("IF(NOT(ISNUMBER(C2)),C2,D2)", "ab"),
        ("IF(ISERROR(MATCH(\"z\",C2:D2,0)),C2,D2)", "ab"),
        ("IF(ISNA(MATCH(12,C2:D2,0)),D2,C2)", "ab"),
    ] {
        let cases = [(value, &*format!("[{value}]")), ("G7", OUTDATED_REFUSAL)];
        assert_cases(&cases, |value| {
            let row = format!("A|={formula}->{value}|ab|12| Acme Ltd ");
            read_groups(build_workbook(&[&format!(
                "counterparty_id|group_id|a|b|c\n{row}"
            )]))
        });
    }
    assert_sheet_cases(&[
        (
            "exposure|a\nA|=IF(LEFT(C2,1)=\"x\",5,1)->5| x",
            "asks to be recalculated",
        ),
        (
            "exposure|as_of\nA|5|=DATE(2027,1,6)->46393",
            "as_of \"46393\"",
        ),
    ]);
}

#[test]
fn a_criterion_that_may_be_a_date_contradicts_no_saved_value() {
    assert_sheet_cases(&[
        (
            "exposure|a|b\nA|=SUMIF(C2:C99,\"31-Dec-2026\",D2:D99)->5|46387|5",
            "[A 5.00]",
        ),
        (
            "exposure|a|b|c\nA|=SUMIFS(D2:D2,A2:A2,A2,C2:C2,E2)->5|46387|5|Dec 31, 2026",
            "[A 5.00]",
        ),
        (
            "exposure|a|b\nA|=SUMIF(C2:C99,\"CP-1\",D2:D99)->7|CP-1|5",
            OUTDATED_REFUSAL,
        ),
        (
            "exposure|a|b\nA|=VLOOKUP(\"CP-1\",C2:D99,2,0)->7|CP-1|5\nB|0|46387|1",
            OUTDATED_REFUSAL,
        ),
    ]);
}

#[test]
fn a_boolean_may_be_saved_as_a_negative_zero() {
    let bytes = build_calculated_workbook(&[
        "counterparty_id|exposure|a|b\nA|=5+C2->5|=-(D2=\"Y\")->FALSE|N",
    ]);
    let bytes = edit_parts(&bytes, |text| text.replace("</f><v>0</v>", "</f><v>-0</v>"));
    assert_eq!(read_amounts(bytes, json!({})), "[A 5.00]");
}

#[test]
fn a_date_as_text_confirms_no_zero() {
    let refusal = "may not have been calculated";
    assert_sheet_cases(&[
        (
            "exposure|a|b\nA|=SUMIF(C2:C99,\"31-Dec-2026\",D2:D99)->0|46387|5",
            refusal,
        ),
        (
            "exposure|a|b|c\nA|=SUMIF(C2:C99,E2,D2:D99)->0|31-Dec-2026|5|46387",
            refusal,
        ),
        (
            "exposure|a|b|c\nA|=SUMIF(C2:C99,E2,D2:D99)->0|CP-1|5|46387",
            "[]",
        ),
    ]);
}

#[test]
fn the_rounding_error_of_a_difference_contradicts_no_saved_value() {
    let cases = [
        ("IF(C2-D2-E2=0,5,1)->5", "[A 5.00]"),
        ("IF(SUM(C2,-D2,-E2)>0,1,5)->5", "[A 5.00]"),
        ("C2-D2-E2->0", "[]"),
        ("IF(C2-D2-E2+0.01>0,1,5)->5", OUTDATED_REFUSAL),
    ];
    assert_cases(&cases, |formula| {
        let sheet = format!(
            "counterparty_id|exposure|a|b|c\nA|={formula}|75000000.4|50000000.1|25000000.3"
        );
        read_amounts(build_workbook(&[&sheet]), json!({}))
    });
}

#[test]
fn a_built_criterion_and_a_part_of_any_name_are_evaluated() {
    for formula in [
        "SUMIF(C2:D2,\"<=\"&C2)",
        "IF(LEFT(E2,2)&RIGHT(E2,4)&MID(E2,2,1)=\"Müllerü\",5,1)",
    ] {
        assert_cases(&[("5", "[A 5.00]"), ("7", OUTDATED_REFUSAL)], |value| {
            let sheet = format!("counterparty_id|exposure|a|b|c\nA|={formula}->{value}|5|9|Müller");
            read_amounts(build_workbook(&[&sheet]), json!({}))
        });
    }
}
