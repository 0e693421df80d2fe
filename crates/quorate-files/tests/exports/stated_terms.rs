//! No placeholder, spelling or unrelated option hides a unit, a sign or a currency that a file states.

use quorate_files::MemoryCell;

use super::*;

#[test]
fn a_dash_in_place_of_the_cents_is_no_minus_sign() {
    let refusal = "may stand for zero cents or for a minus sign";
    let cases = [
        ("4'800'000.-", refusal),
        ("4.800.000,-", refusal),
        ("80.\u{2212}", refusal),
        ("80. -", refusal),
        ("100,25-", "[A -100.25]"),
        ("5-", "[A -5.00]"),
    ];
    assert_cases(&cases, |amount| {
        read_amounts(format!("counterparty_id;exposure\nA;{amount}\n"), json!({}))
    });
}

#[test]
fn a_minor_unit_is_not_its_currency() {
    let read_total = |text: &str, options| {
        let (text, options) = (
            format!("counterparty_id,{text}"),
            serde_json::from_value(options).unwrap(),
        );
        Exposures::parse_table("bank", TableSource::Bytes(text.as_bytes()), &options)
            .and_then(|file| file.check_qualifiers(Some("GBP"), None).map(|()| file))
            .map_or_else(
                |error| error.to_string(),
                |file| format!("[{}]", format_amount(file.get_total())),
            )
    };
    let pence = "exposure,currency\nA,500,GBp\n";
    let cases = [
        ("exposure,currency\nA,5,GBP\nB,700,GBp\n", "differs from"),
        (pence, "pass --scale 0.01 "),
        ("exposure,currency,ccy\nA,5,GBP,GBp\n", "pass --scale 0.01 "),
        ("exposure,unit\nA,5,GBP\nB,700,GBp\n", "scale=unit"),
        ("exposure,currency\nA,5,gbp\nB,7,Gbp\nC,1,GBP\n", "[13.00]"),
        ("exposure,quote_ccy\nA,5,GBp\nB,7,USD\n", "differs from"),
    ];
    assert_cases(&cases, |text| read_total(text, json!({})));
    assert_eq!(read_total(pence, json!({"scale": "0.01"})), "[5.00]");
}

#[test]
fn a_currency_in_a_heading_or_a_title_must_be_that_of_the_job() {
    let (refusal, amounts) = ("states another currency", "[A 5.00]");
    let cases = [
        ("Exposure (JPY)", refusal),
        ("exposure_jpy", refusal),
        ("ExposureUSD", refusal),
        ("EAD ($)", refusal),
        ("exposure_eur", amounts),
        ("USD loans in EUR", amounts),
    ];
    assert_cases(&cases, |heading| {
        let text = format!("counterparty_id,{heading}\nA,5\n");
        let column = format!("exposure={heading}");
        let dismissal = json!({"column": format!("{column},currency=")});
        assert_eq!(read_amounts(&text, dismissal), amounts);
        read_amounts(&text, json!({"column": column}))
    });
    assert_title_cases(
        json!({"scale": "1"}),
        &[
            ("All amounts in JPY", refusal),
            ("Currency:,JPY", refusal),
            ("As of,2027-01-06,Reporting currency,USD", refusal),
            ("Exposures in thousands of US dollars", refusal),
            ("Daily report (USD m)", refusal),
            ("TUSD", refusal),
            ("All amounts in euros", amounts),
            ("Exposures in USD converted to EUR", amounts),
            ("USD swaps desk", amounts),
            ("FX rate,USD,1.08", amounts),
            ("Trade currency: USD", amounts),
            ("Loans above USD 5 million", amounts),
        ],
    );
}

#[test]
fn an_unknown_value_does_not_disable_the_check_of_its_column() {
    let (sign, unit) = ("states a sign", "states the unit");
    let long_note = format!("exposure,type\nA,9,Dr\nA,4,Cr\nB,1,{}\n", "x".repeat(300));
    assert_csv_cases(&[
        ("exposure,side\nA,9,long\nA,4,short\nC,0,flat\n", sign),
        ("exposure,side\nA,9,long\nA,4,short\nC,1,flat\n", sign),
        ("exposure,side\nA,9,L\nA,4,S\nC,1,F\n", sign),
        ("exposure,side\nA,0,L\nA,4,S\n", sign),
        ("exposure,type\nA,9,Dr\nA,4,Cr\nC,0,0\n", sign),
        ("exposure,type\nA,9,D\nA,4,C\nB,1,NULL\nC,1,-\n", sign),
        (&long_note, sign),
        ("exposure,sign\nA,9,1.00\nA,4,-1.00\n", "--negative -1.00 "),
        ("exposure,is_negative\nA,9,Y\nB,4,\n", "--negative Y "),
        ("exposure,is_negative\nA,9,1\n", "--negative 1 "),
        ("exposure,sign\nA,9,liability\nB,4,\n", sign),
        ("exposure,multiplier\nA,5,1000\nC,0,NULL\n", unit),
        ("exposure,multiplier\nA,5,1000\nB,5,1000\nC,1,open\n", unit),
        ("exposure,multiplier\nA,5,1000.0000\n", unit),
        ("exposure,multiplier\nA,5,-1000\n", unit),
        ("exposure,scale\nA,5,3.0\nB,5,6.0\n", unit),
        ("exposure,basis\nA,5,TEUR\nB,5,TEUR\nC,1,other\n", unit),
        ("exposure,is_negative\nA,9,N\nB,4,\n", "[A 9.00, B 4.00]"),
        ("exposure,is_negative\nA,-9,Y\nB,4,\n", "[A -9.00, B 4.00]"),
        ("exposure,type\nA,1,B\nA,2,C\nA,4,D\n", "[A 7.00]"),
        (
            "exposure,type\nA,1,long\nA,2,medium\nA,4,short\n",
            "[A 7.00]",
        ),
        ("exposure,unit\nA,1,1000\nA,2,1000\nA,4,HQ\n", "[A 7.00]"),
        (
            "exposure,multiplier\nA,1,100\nA,2,10\nA,4,250\n",
            "[A 7.00]",
        ),
        ("exposure,book\nA,9,long\nA,4,short\nC,0,flat\n", sign),
        (
            "exposure,bucket\nA,1,long\nA,0,medium\nA,4,short\n",
            "[A 5.00]",
        ),
        ("exposure,entry\nA,1,Credit\nA,0,Manual\n", "[A 1.00]"),
        ("exposure,unit\nA,1,MM\nA,0,FX\n", "[A 1.00]"),
        ("exposure,factor\nA,1,0.01\nA,0,0.5\n", "[A 1.00]"),
        ("exposure,default_flag\nA,1,1\nA,2,0\nA,4,-1\n", "[A 7.00]"),
        ("exposure,factor\nA,1.50,1.000\n", "[A 1.50]"),
    ]);
    assert_option_cases(
        json!({"column": "sign=side,scale=unit", "negative": "short"}),
        &[(
            "exposure,side,unit\nC,0,flat,NULL\nA,9,long,k\nA,4,short,k\n",
            "[A 5000.00]",
        )],
    );
}

#[test]
fn another_spelling_of_the_negative_value_is_not_positive() {
    let cases = [
        ("1 1.0", "[A -4.00, B 9.00]"),
        ("-1 -1.00", "[A -4.00, B 9.00]"),
        ("C CR", "sign \"CR\" is unknown"),
        ("1 True", "sign \"True\" is unknown"),
        ("C D", "[A 4.00, B 9.00]"),
    ];
    assert_cases(&cases, |case| {
        let (negative, cell) = case.split_once(' ').unwrap();
        read_amounts(
            format!("counterparty_id,exposure,flag\nA,4,{cell}\nB,9,\n"),
            json!({"column": "sign=flag", "negative": negative}),
        )
    });
}

#[test]
fn invalid_bytes_hide_no_unit_or_sign() {
    let cases = [
        (
            "counterparty_id;exposure;Einheit\nA;5;T€\n",
            "states the unit",
        ),
        (
            "counterparty_id;exposure;Unité\nA;5;1000\n",
            "states the unit",
        ),
        (
            "Beträge in T€\ncounterparty_id;exposure\nA;5\n",
            "states a unit",
        ),
        (
            "counterparty_id;exposure;sens\nA;9;Débit\nA;4;Crédit\n",
            "UTF-8",
        ),
        (
            "Müller, Köln, à M. Roy\ncounterparty_id;exposure;name\nA;5;Möbel\n",
            "[A 5.00]",
        ),
    ];
    assert_cases(&cases, |text| {
        read_amounts(encoding_rs::WINDOWS_1252.encode(text).0, json!({}))
    });
}

#[test]
fn a_number_format_states_a_unit_or_a_sign_unless_it_only_changes_the_display() {
    let (sign, amounts) = ("the cell format", "[A 5.00]");
    assert_sheet_cases(&[
        ("exposure\nA|9~0.00\" Dr\"\nB|5~0.00\" Cr\"", sign),
        ("exposure\nA|5~-0.00", sign),
        ("exposure\nA|5~\\(0.00\\)", sign),
        ("exposure\nA|5~#,##0\" TEUR\"", "pass --scale 1000 "),
        ("exposure\nA|5~0.0\" Mio. €\"", "pass --scale 1000000 "),
        ("exposure\nA|5~0.0,\" Mio.\"", "pass --scale 1000 "),
        ("exposure\nA|5~0.0,,\"M\"", amounts),
        ("exposure\nA|5~#,##0,\" TEUR\"", amounts),
        ("exposure\nA|5~#,##0,", amounts),
        (
            "exposure\nA|5~[>=1000000]0.0,,\"M\";[>=1000]0.0,\"K\";0",
            amounts,
        ),
        ("exposure\nA|5~[<0]\\(0.00\\);0.00", amounts),
        ("exposure\nA|5~#,##0\".-\"", amounts),
        (
            "exposure\nA|5~_-* #,##0.00\\ [$€-407]_-;\\-* #,##0.00",
            amounts,
        ),
        ("exposure\nA|5~0.00\" Cr\";0.00\" Dr\"", amounts),
        ("exposure\nA|-5~0.00\" Dr\";0.00\" Cr\"", "[A -5.00]"),
    ]);
    let cases = [
        ("A|5~0\" TEUR\"\nB|0", "[A 5000.00]"),
        ("A|5~0\" TEUR\"\nB|7~0\" Mio.\"", "--scale"),
        ("A|5~0\" TEUR\"\nB|7", "--scale"),
    ];
    assert_cases(&cases, |rows| {
        let bytes = build_workbook(&[&format!("counterparty_id|exposure\n{rows}")]);
        read_amounts(bytes, json!({"scale": "1000"}))
    });
}

#[test]
fn a_multiplier_is_a_number_with_the_decimal_mark_of_its_file() {
    let options = json!({"column": "scale=multiplier"});
    let cases = [
        ("A;1.50;1.000\nB;2.25;1000.000", "[A 1.50, B 2250.00]"),
        ("A;1.50;1.000", "[A 1.50]"),
        ("A;1,50;1.000", "[A 1500.00]"),
        ("A;5;1,000\nB;7;1,000,000", "[A 5000.00, B 7000000.00]"),
        ("A;5;1.000", "is ambiguous"),
        ("A;5;-1000", "is not a unit"),
        ("A;5;-1000 EUR", "is not a unit"),
        ("A;5;000", "[A 5000.00]"),
    ];
    assert_row_cases(
        "counterparty_id;exposure;multiplier",
        options.clone(),
        &cases,
    );
    let columns = [
        ("counterparty_id", "A"),
        ("exposure", "5"),
        ("multiplier", "1.000"),
    ]
    .map(|(heading, text)| match text {
        "A" => (heading.to_owned(), vec![MemoryCell::Text(text.into())]),
        _ => (heading.to_owned(), vec![MemoryCell::Number(text.into())]),
    });
    for options in [options, json!({})] {
        let options = serde_json::from_value(options).unwrap();
        let exposures = Exposures::parse_table("frame", TableSource::Columns(&columns), &options);
        assert_eq!(exposures.unwrap().get_total(), 500);
    }
    let cases = ["-1", "-1000", ".1", "1e30", "10^30", "1.000"];
    assert_cases(
        &cases.map(|text| (text, "invalid option --scale")),
        |text| read_amounts("counterparty_id,exposure\nA,5\n", json!({"scale": text})),
    );
}

#[test]
fn a_scale_answers_only_the_unit_that_it_applies() {
    let (refusal, amounts) = ("states the unit 1000000", "[A 5000.00]");
    assert_title_cases(
        json!({"scale": "1000"}),
        &[
            ("All amounts in EUR millions", refusal),
            ("TEUR\nAll amounts in EUR millions", refusal),
            ("EUR k,EUR m", refusal),
            ("EUR m,EUR k", amounts),
            ("Amounts in EUR thousands\nLimits in EUR m", amounts),
            ("Limits in millions and exposures in thousands", amounts),
        ],
    );
    assert_option_cases(
        json!({"scale": "1000"}),
        &[("exposure\nin thousands,\nA,1\nin millions,\nB,2\n", refusal)],
    );
    let cases = [
        ("A,5,EUR", "unit"),
        ("A,5,", "unit"),
        ("A,5,1", "unit"),
        ("A,5,kEUR\nB,7,EUR m", "[A 5000.00, B 7000000.00]"),
    ];
    let header = "In thousands\ncounterparty_id,exposure,unit";
    assert_row_cases(header, json!({"column": "scale=unit"}), &cases);
    assert_option_cases(
        json!({"column": "scale=unit"}),
        &[("exposure,unit,multiplier\nA,5,EUR,1000\n", "multiplier")],
    );
}

#[test]
fn noise_is_measured_after_scaling() {
    assert_option_cases(
        json!({"scale": "1000000"}),
        &[
            ("exposure\nA,0.000007125\n", "more than 2 decimal places"),
            ("exposure\nA,0.30000000000000004\n", "[A 300000.00]"),
            ("exposure\nA,0.009999999999990905\n", "[A 10000.00]"),
        ],
    );
}

#[test]
fn a_control_total_confirms_only_rows_that_change_it() {
    let subtotals = "type,exposure\nA,x,1\nA,y,2\nA,Subtotal,3\nB,x,-4\nB,y,1\nB,Subtotal,-3\n";
    assert_option_cases(
        json!({"expect_total": "0"}),
        &[
            ("exposure\nA,5\nB,-5\nA,5\nB,-5\n", "--copies 2"),
            (subtotals, "labelled as a total"),
            ("exposure\nA,5\nB,-5\n", "[A 5.00, B -5.00]"),
            (
                "type,exposure\nA,x,1\nA,y,2\nA,Total,3\nB,x,-6\n",
                "[A 6.00, B -6.00]",
            ),
        ],
    );
    assert_option_cases(
        json!({"expect_total": "7"}),
        &[(&format!("{subtotals}C,x,7\n"), "labelled as a total")],
    );
}
