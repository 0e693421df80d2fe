//! A workbook's note about all amounts counts wherever it is, and describes them as they are displayed.

use rust_xlsxwriter::{Chart, ChartType, Note, Shape};

use super::*;

const TABLE: &str = "counterparty_id|exposure|limit\nA|5|9";
const AMOUNTS: &str = "[A 5.00]";
const REFUSAL: &str = "pass --scale 1000 ";

#[test]
fn a_note_on_a_cover_sheet_may_have_further_cells() {
    let cases = [
        ("1|All amounts are in EUR thousands", REFUSAL),
        ("Note:|All amounts are in EUR thousands", REFUSAL),
        ("2.|Basis|Figures in TEUR unless stated", REFUSAL),
        ("Amounts|EUR thousands\nVersion|3\nRows|1200", REFUSAL),
        ("Bank|Acme|Unit|EUR 1,000", REFUSAL),
        ("exposure|Amount in EUR thousands", REFUSAL),
        ("Note:|All amounts in this report are in JPY", "currency"),
        ("Amounts|JPY", "currency"),
        ("Note:|All amounts are in EUR", AMOUNTS),
        ("Note:|All amounts in EUR; limits in millions", AMOUNTS),
        ("1|Amounts in EUR, limits in EUR m", AMOUNTS),
        ("1|Limits in EUR m, amounts in EUR k", REFUSAL),
        ("1|Amounts in EUR and in thousands", REFUSAL),
        ("Note:|Thousands of loans were migrated", AMOUNTS),
        ("1|Limit amounts are in EUR thousands", AMOUNTS),
        ("1|Amounts above EUR 5 million need approval", AMOUNTS),
        ("limit|Amounts in EUR thousands", AMOUNTS),
        ("collateral|Amount in EUR thousands", AMOUNTS),
        ("Exposures in EUR m|12.5", AMOUNTS),
        ("Total exposure|12.5|EUR m", AMOUNTS),
        ("desk|Exposure (EUR m)\nRates|12", AMOUNTS),
        ("desk|Amounts in EUR m\nRates|12", AMOUNTS),
        ("Exposures|EUR m\nRates|12\nFX|7", AMOUNTS),
        ("Summary|Amounts in EUR m\ndesk|sum\nFX|1\nIR|2", AMOUNTS),
        ("desk|unit|currency\nRates|EUR m|USD", AMOUNTS),
        ("Amount|Currency|USD\n1|EUR|1.08", AMOUNTS),
    ];
    assert_cases(&cases, |cover| {
        read_amounts(build_workbook(&[cover, TABLE]), json!({}))
    });
}

#[test]
fn a_note_beside_the_header_may_have_a_label() {
    let long_note = "Note: unless otherwise stated in the accompanying letter to the supervisor, all amounts are in EUR thousands";
    let long_text = format!("exposure||{long_note}\nA|5");
    let cases = [
        ("exposure||Note: amounts are in TEUR\nA|5", REFUSAL),
        ("exposure||Note: in EUR thousands\nA|5", REFUSAL),
        (&long_text, REFUSAL),
        ("exposure|Notes\nA|5|All amounts in TEUR", REFUSAL),
        ("exposure||Note: limits are in TEUR\nA|5", AMOUNTS),
        ("exposure|Net exposure (EUR m)\nA|5|", AMOUNTS),
        ("exposure|Notes\nA|5|Collateral in TEUR", AMOUNTS),
    ];
    assert_sheet_cases(&cases);
    assert_cases(&cases, |text| {
        let text = format!("counterparty_id|{text}\n");
        read_amounts(text.replace('|', "\t"), json!({}))
    });
}

/// `case` is the location of an annotation, `=` and its text.
fn build_annotated_workbook(case: &str) -> Vec<u8> {
    let (location, text) = case.split_once('=').unwrap();
    let mut workbook = Workbook::new();
    add_sheet(&mut workbook, TABLE);
    add_sheet(&mut workbook, "Cover");
    add_sheet(&mut workbook, "desk|sum\nFX|1\nIR|2");
    let sheet_index = usize::from(location == "cover") + 2 * usize::from(location == "summary");
    let sheet = workbook.worksheet_from_index(sheet_index).unwrap();
    if location == "chart" {
        let mut chart = Chart::new(ChartType::Column);
        chart.add_series().set_values("Sheet3!$B$2:$B$3");
        sheet.insert_chart(5, 5, &chart).unwrap();
    }
    match location {
        "header" => Ok(sheet.set_header(text)),
        "footer" => Ok(sheet.set_footer(text)),
        "B1" => sheet.insert_note(0, 1, &Note::new(text)),
        "C1" => sheet.insert_note(0, 2, &Note::new(text)),
        "B2" => sheet.insert_note(1, 1, &Note::new(text)),
        _ => sheet.insert_shape(0, 4, &Shape::textbox().set_text(text)),
    }
    .unwrap();
    workbook.save_to_buffer().unwrap()
}

#[test]
fn a_comment_a_text_box_or_a_page_header_states_a_unit() {
    let cases = [
        ("B1=All amounts are in EUR thousands", REFUSAL),
        ("B1=in thousands", REFUSAL),
        ("B1=Amounts in JPY", "another currency"),
        ("C1=All amounts are in EUR thousands", REFUSAL),
        ("box=Acme Bank\nAmounts in EUR thousands", REFUSAL),
        ("box=Exposure report (TEUR)", REFUSAL),
        ("box=Exposures as of 2027-01-05", "does not match the job"),
        ("cover=Amounts in EUR thousands", REFUSAL),
        ("chart=All amounts in EUR thousands", REFUSAL),
        ("header=&CAll amounts are in EUR thousands", REFUSAL),
        ("header=&LAcme&R&\"Arial,Bold\"&12&KFF0000TEUR", REFUSAL),
        ("footer=&LPage &P&CAs of 2027-01-05", "does not match"),
        ("B1=Converted from thousands", AMOUNTS),
        ("B1=Only exposures above EUR 5 million", AMOUNTS),
        ("C1=Amounts in EUR thousands", AMOUNTS),
        ("C1=As of 2026-12-31", AMOUNTS),
        ("B2=Original exposure in USD", AMOUNTS),
        ("box=We serve millions of customers", AMOUNTS),
        ("box=Millions of customers", AMOUNTS),
        ("box=Limits in EUR m", AMOUNTS),
        ("chart=Exposures in EUR m", AMOUNTS),
        ("summary=Amounts in EUR m", AMOUNTS),
        ("header=&L&K000000EUR M&&A loans&C&D &T&R&P/&N", AMOUNTS),
    ];
    assert_cases(&cases, |case| {
        read_amounts(build_annotated_workbook(case), json!({}))
    });
    let bytes = build_annotated_workbook("B1=in thousands");
    assert_eq!(
        read_amounts(&bytes, json!({"scale": "1000"})),
        "[A 5000.00]"
    );
    assert_eq!(read_amounts(&bytes, json!({"scale": "1"})), AMOUNTS);
    let bytes = edit_parts(&bytes, |text| text.replace("</commentList>", "</other>"));
    assert!(!read_amounts(&bytes, json!({"scale": "1"})).contains("workbook"));
}

#[test]
fn a_unit_that_the_cell_format_displays_is_not_applied_again() {
    let (saved, scaled) = ("[A 2500000.00]", "[A 2500000000.00]");
    let displayed = "the cell format already divides";
    let ambiguous = "if the unit describes the displayed amounts";
    let cases = [
        ("Amounts in EUR thousands;#,##0,;", ambiguous),
        ("Base unit: EUR thousands;#,##0.0,;", ambiguous),
        ("Amounts in EUR thousands;#,##0,\",000\";", ambiguous),
        ("Amounts in EUR thousands;#,##0,;1", saved),
        ("Amounts in EUR thousands;#,##0,;1000", displayed),
        ("Balances in TEUR;#,##0,.0;1000", displayed),
        ("Amounts in TEUR;#,##0.0,\" k\";", ambiguous),
        ("Amounts in TEUR;#,##0.0,\" k\";1", saved),
        ("Unit: EUR 1000;#,##0,\" EUR\";", ambiguous),
        ("Unit: EUR 1000;#,##0,\" EUR\";1", saved),
        ("Amounts in TEUR\nLimits in EUR m;#,##0.0,\" k\";1", saved),
        ("In millions;0.0,,\"M\";", ambiguous),
        ("In millions;0.0,,\"M\";1", saved),
        ("In millions;0.0,,;1000000", displayed),
        ("In millions;#,##0,;", REFUSAL),
        ("In millions;#,##0,;1000", scaled),
        ("In millions;#,##0,;1000000", displayed),
        ("In thousands;0.0,\" Mio.\";", REFUSAL),
        ("In thousands;0.0,\" Mio.\";1000", scaled),
        ("In thousands;[>=1000]#,##0,;1000", displayed),
        ("In thousands;#,##0;", REFUSAL),
        ("In thousands;#,##0;1000", scaled),
        ("In thousands;0.0,,;", REFUSAL),
        ("Acme Bank;#,##0,;1000", scaled),
    ];
    assert_cases(&cases, |case| {
        let [title, code, scale] = Vec::from_iter(case.split(';'))[..] else {
            unreachable!()
        };
        let text = format!("{title}\ncounterparty_id|exposure\nA|2500000~{code}");
        let options = match scale {
            "" => json!({}),
            _ => json!({"scale": scale}),
        };
        read_amounts(build_workbook(&[&text]), options)
    });
    let plain = build_workbook(&["TEUR\ncounterparty_id|exposure\nA|2500000~#,##0,"]);
    let options = json!({"scale": "1000", "column": "scale="});
    assert_eq!(read_amounts(plain, options), scaled);
    let mixed = build_workbook(&["TEUR\ncounterparty_id|exposure\nA|2500000~#,##0,\nB|7"]);
    assert!(read_amounts(&mixed, json!({})).contains("states a unit"));
    assert!(read_amounts(&mixed, json!({"scale": "1000"})).contains(displayed));
    let bytes = build_workbook(&["counterparty_id|exposure|unit\nA|2500000~#,##0,|thousands"]);
    for options in [json!({"column": "scale=unit"}), json!({"scale": "1000"})] {
        assert!(read_amounts(&bytes, options).contains(displayed));
    }
    assert_eq!(read_amounts(&bytes, json!({"column": "scale="})), saved);
}

#[test]
fn a_unit_that_may_describe_the_saved_values_requires_a_scale() {
    let read_file = |title: &str, code: &str, options| {
        let text = format!("{title}\ncounterparty_id|exposure\nA|2500~{code}");
        read_amounts(build_workbook(&[&text]), options)
    };
    for (title, code) in [
        ("Amounts in EUR thousands", "#,##0.0,\"m\""),
        ("Amounts in EUR thousands", "#,##0.0,\" milj.\""),
        (
            "Source data in EUR thousands, displayed in millions",
            "#,##0.0,",
        ),
        (
            "Amounts in EUR thousands\nDisplayed in millions",
            "#,##0.0,",
        ),
        ("Amounts in EUR thousands\nShown in millions", "#,##0.0,"),
        ("Values stored in EUR thousands", "#,##0.0,"),
    ] {
        let cases = [
            (
                "{}",
                "--scale 1 if the unit describes the displayed amounts, or --scale 1000 if",
            ),
            (r#"{"scale": "1"}"#, "[A 2500.00]"),
            (r#"{"scale": "1000"}"#, "[A 2500000.00]"),
            (r#"{"scale": "100"}"#, "states the unit 1000"),
        ];
        assert_cases(&cases, |options| {
            read_file(title, code, serde_json::from_str(options).unwrap())
        });
    }
    assert!(
        read_file("Limits in TEUR\nLoan book (EUR m)", "0,", json!({})).contains("states a unit")
    );
    let bytes = build_workbook(&["counterparty_id|exposure|unit\nA|2500~0.0,\"m\"|thousands"]);
    assert!(
        read_amounts(&bytes, json!({"column": "scale=unit"}))
            .contains("pass --scale 1000 --column scale=")
    );
    assert_eq!(
        read_amounts(&bytes, json!({"scale": "1000", "column": "scale="})),
        "[A 2500000.00]"
    );
    for (scale, expected) in [("1000", "[A 2500000.00]"), ("1000000", "[A 2500000000.00]")] {
        assert_eq!(
            read_file("Loans in millions", "0.0,", json!({"scale": scale})),
            expected
        );
    }
}

#[test]
fn a_cell_format_does_not_divide_an_amount_saved_as_text() {
    let mixed = "save all amounts as numbers in one format";
    let cases = [
        ("41", mixed),
        ("41.5", mixed),
        ("0", "pass --scale 1 to read the saved values"),
    ];
    assert_cases(&cases, |text| {
        let mut workbook = Workbook::new();
        let sheet = add_sheet(
            &mut workbook,
            "TEUR\ncounterparty_id|exposure\nA|2500000~#,##0,\nB",
        );
        let format = Format::new().set_num_format("#,##0,");
        sheet.write_with_format(3, 1, text, &format).unwrap();
        let bytes = workbook.save_to_buffer().unwrap();
        assert!(read_amounts(&bytes, json!({})).contains("states a unit"));
        assert!(read_amounts(&bytes, json!({"scale": "1"})).starts_with("[A 2500000.00"));
        read_amounts(bytes, json!({"scale": "1000"}))
    });
}

#[test]
fn a_comment_on_another_number_describes_that_number() {
    let (unit, date) = ("in a comment states a unit", "in a comment does not match");
    let cases = [
        (
            "Amounts in EUR\nTier 1 capital|4200=in EUR millions",
            AMOUNTS,
        ),
        (
            "As of 2027-01-06\nTier 1 capital|4200=as of 2026-12-31",
            AMOUNTS,
        ),
        (
            "Amounts in EUR\nTier 1 capital|4200=All amounts in EUR millions",
            unit,
        ),
        ("Amounts in EUR\nTotal|5=in EUR millions", unit),
        ("Amounts in EUR\nLoan book|5=in millions", unit),
        ("Amounts in EUR\nBank|Acme=in EUR millions", unit),
        ("Currency: EUR\nLoan book|5=in EUR millions", unit),
        ("Acme\nTotal|5=as of 2026-12-31", date),
        ("Acme\nVersion|3=Exposures as of 2026-12-31", date),
        ("Acme\nBank|Acme=as of 2026-12-31", date),
    ];
    assert_cases(&cases, |case| {
        let (titles, comment) = case.split_once('=').unwrap();
        let mut workbook = Workbook::new();
        let sheet = add_sheet(&mut workbook, &format!("{titles}\n{TABLE}"));
        sheet.insert_note(1, 1, &Note::new(comment)).unwrap();
        read_amounts(workbook.save_to_buffer().unwrap(), json!({}))
    });
}

#[test]
fn the_caption_of_another_table_or_a_replaced_unit_states_none() {
    let unit = "in sheet \"Sheet2\" states a unit";
    let cases = [
        ("Amounts in EUR=Summary|All amounts in EUR m", AMOUNTS),
        ("Amounts in EUR=Summary|All amounts in millions", unit),
        ("Amounts in EUR=Note:|All amounts in EUR m", unit),
        ("Currency: EUR=Summary|All amounts in EUR m", unit),
        (
            "Acme=2025-03-01|JW|All amounts in thousands replaced by units",
            AMOUNTS,
        ),
        (
            "Acme=2025-03-01|JW|All amounts in thousands replaced by millions",
            unit,
        ),
        (
            "Amounts in EUR=2025-03-01|JW|All amounts in thousands from now on",
            unit,
        ),
    ];
    assert_cases(&cases, |case| {
        let (title, row) = case.split_once('=').unwrap();
        let sheets = [
            &*format!("{title}\n{TABLE}"),
            &format!("{row}\nRegion|Total\nEMEA|4.2\nAPAC|1.1"),
        ];
        read_amounts(build_workbook(&sheets), json!({}))
    });
}

#[test]
fn a_refusal_names_the_location_of_a_note() {
    let cases = [
        (
            "footer=&CLimits in EUR m",
            "in the page header or footer states a unit",
        ),
        (
            "footer=&CAs of 2027-01-05",
            "in the page header or footer does not match",
        ),
        (
            "box=Amounts in JPY",
            "in a text box states another currency",
        ),
        ("B1=in thousands", "in a comment states a unit"),
        ("cover=Amounts in TEUR", "of sheet \"Sheet2\" states a unit"),
    ];
    assert_cases(&cases, |case| {
        read_amounts(build_annotated_workbook(case), json!({}))
    });
}

#[test]
fn the_heading_of_another_column_of_numbers_is_no_note() {
    assert_csv_cases(&[
        ("exposure,Notes (EUR k)\nA,5,7\n", AMOUNTS),
        ("exposure,Note amount (EUR k)\nA,5,7\n", AMOUNTS),
        ("exposure,Total of all exposures in EUR k\nA,5,7\n", AMOUNTS),
        ("exposure,Notes (EUR k)\nA,5,checked\n", REFUSAL),
        ("exposure,Note: in EUR k\nA,5,7\n", REFUSAL),
        ("exposure,Limit (all amounts in EUR k)\nA,5,7\n", REFUSAL),
    ]);
}
