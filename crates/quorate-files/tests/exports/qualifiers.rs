//! The currency and as-of columns.

use super::*;

#[test]
fn every_currency_and_time_column_is_checked() {
    let currencies =
        "reporting_currency,exposure_currency,exposure\nA,EUR,JPY,16000\nB,EUR,EUR,2\n";
    assert_csv_cases(&[
        (
            currencies,
            "line 3: exposure_currency \"EUR\" differs from \"JPY\"",
        ),
        (
            "currency,CCY,exposure\nA,EUR,JPY,1\n",
            "ccy \"JPY\" does not match the job",
        ),
        (
            "report_date,position_date,exposure\nA,2027-01-06,2027-01-05,1\n",
            "position_date \"2027-01-05\"",
        ),
        (
            "cob_date,as_of_time,exposure\nA,2027-01-06,2027-01-06T09:00:00Z,1\n",
            "as_of_time",
        ),
        (
            "as_of_date,as_of_time,exposure\nA,2027-01-06,09:00,1\n",
            "as_of_time \"09:00\"",
        ),
        (
            "as_of_date,as_of_time,exposure\nA,2027-01-06,17:00:00,1\n",
            "[A 1.00]",
        ),
        (
            "as_of_date,as_of_time,exposure\nA,2027-01-06,18:00:00+01:00,1\n",
            "[A 1.00]",
        ),
        (
            "as_of,cob_date,ccy,currency,exposure\nA,20270106,06.01.2027,eur,EUR,1\n",
            "[A 1.00]",
        ),
    ]);
    assert_sheet_cases(&[
        ("currency|ccy|exposure\nA|EUR|JPY|1", "ccy \"JPY\""),
        (
            "as_of_date|as_of_time|exposure\nA|46393~d-mmm|0.7083333333333334~hh:mm|1",
            "[A 1.00]",
        ),
    ]);
    for column in ["currency=reporting_currency", "currency="] {
        let actual = read_amounts(
            format!("counterparty_id,{currencies}"),
            json!({"column": column}),
        );
        assert_eq!(actual, "[A 16000.00, B 2.00]");
    }
}

#[test]
fn midnight_is_a_day_only_under_the_heading_of_a_date() {
    let refusal = "or its date without a time";
    assert_csv_cases(&[
        ("as_of_time,exposure\nA,2027-01-06 00:00:00,1\n", refusal),
        ("as_of,exposure\nA,2027-01-06T00:00,1\n", refusal),
        ("as_at,exposure\nA,1/6/2027 12:00 AM,1\n", refusal),
        (
            "as_of_date,as_of_time,exposure\nA,2027-01-06,00:00:00,1\n",
            refusal,
        ),
        ("as_of,exposure\nA,2027-01-06,1\n", "[A 1.00]"),
        ("as_of,exposure\nA,06 Jan 2027,1\n", "[A 1.00]"),
        (
            "COB Date,exposure\nA,2027-01-06 00:00:00.000,1\n",
            "[A 1.00]",
        ),
    ]);
    assert_sheet_cases(&[
        ("as_of|exposure\nA|46393~yyyy-mm-dd hh:mm|1", refusal),
        ("as_of|exposure\nA|46393~yyyy-mm-dd|1", "[A 1.00]"),
        (
            "as_of_date|exposure\nA|46393~yyyy-mm-dd hh:mm|1",
            "[A 1.00]",
        ),
    ]);
}

#[test]
fn a_heading_that_names_the_currency_of_the_amounts_overrides_that_of_the_deals() {
    let cases = [
        ("exposure_eur", "[A 100.00, B 2.00]"),
        ("EAD (EUR)", "[A 100.00, B 2.00]"),
        ("ead", "line 3: ccy \"EUR\" differs from \"JPY\""),
    ];
    assert_cases(&cases, |heading| {
        read_amounts(
            format!(
                "counterparty_id,reporting_currency,ccy,{heading}\nA,EUR,JPY,100\nB,EUR,EUR,2\n"
            ),
            json!({"column": format!("exposure={heading}")}),
        )
    });
}

#[test]
fn a_time_may_have_an_offset_as_databases_write_it() {
    let refusal = "does not match the job";
    let cases = [
        ("report_date\nA,1,2027-01-06T00:00:00Z", "[A 1.00]"),
        ("report_date\nA,1,2027-01-06 00:00:00 +01:00", "[A 1.00]"),
        ("report_date\nA,1,2027-01-07T00:00:00+09:00", "[A 1.00]"),
        ("report_date\nA,1,2027-01-06T00:00:00+09:00", refusal),
        ("report_date\nA,1,2027-01-05T00:00:00Z", refusal),
        ("report_date\nA,1,2027-01-06T01:00:00+01:00", refusal),
        ("as_of\nA,1,2027-01-06T00:00:00Z", refusal),
        ("as_of\nA,1,2027-01-06 18:00:00.0000000 +01:00", "[A 1.00]"),
        ("as_of\nA,1,2027-01-06 17:00:00.0000000 -01:00", refusal),
    ];
    assert_cases(&cases, |text| {
        read_amounts(format!("counterparty_id,exposure,{text}\n"), json!({}))
    });
}

#[test]
fn the_currency_in_the_format_of_an_amount_must_be_that_of_the_job() {
    let refusal = "line 2: the cell format shows the currency";
    assert_sheet_cases(&[
        ("exposure\nA|5~[$JPY] #,##0", refusal),
        ("exposure\nA|5~#,##0.00\\ [$\u{a5}-411]", refusal),
        ("exposure\nA|5~#,##0.00 \"USD\"", refusal),
        ("exposure\nA|5~0\\ \\C\\H\\F", refusal),
        ("exposure\nA|5~_(\"$\"* #,##0.00_)", refusal),
        ("exposure\nA|5~\u{a3}0.00", refusal),
        ("exposure|ccy\nA|5~[$JPY] 0|EUR", refusal),
        ("exposure\nA|5~[$EUR] 0\nB|7~[$JPY] 0", "line 3"),
        ("exposure|ccy\nA|5~\"$\"0|EUR", "[A 5.00]"),
        (
            "exposure\nA|5~[$EUR] 0\nB|7~0 [$\u{20ac}-407]",
            "[A 5.00, B 7.00]",
        ),
        ("exposure\nA|5~[$-409]0.00\nB|0~[$JPY] 0", "[A 5.00]"),
        (
            "exposure\nA|5~0\\ _\u{a3}\nB|7~0 \"NET\"",
            "[A 5.00, B 7.00]",
        ),
        ("exposure|nominal\nA|5|800~[$JPY] 0", "[A 5.00]"),
    ]);
    let bytes = build_workbook(&["counterparty_id|exposure\nA|5~\"$\"0\nB|7~[$JPY] 0"]);
    let error = Exposures::parse_bytes("bank", &bytes).unwrap_err();
    assert!(error.to_string().contains("line 3"), "{error}");
    let amounts = read_amounts(bytes, json!({"column": "currency="}));
    assert_eq!(amounts, "[A 5.00, B 7.00]");
}

#[test]
fn a_symbol_in_a_format_fits_only_its_own_currencies() {
    let refusal = "the cell format shows the currency";
    let cases = [
        ("USD [$HK$-C04]", refusal),
        ("USD \"R$\"", refusal),
        ("USD [$RD$-1C0A]", refusal),
        ("USD [$R-1C09]", refusal),
        ("EUR [$Fr.-807]", refusal),
        ("EUR [$\u{e3f}-41E]", refusal),
        ("GBP [$lei-418]", refusal),
        ("USD [$US$-409]", "accepted"),
        ("USD [$$-409]", "accepted"),
        ("HKD [$HK$-C04]", "accepted"),
        ("DOP [$RD$-1C0A]", "accepted"),
        ("CHF [$Fr.-807]", "accepted"),
        ("CNY [$RMB]", "accepted"),
        ("RON [$lei-418]", "accepted"),
    ];
    assert_cases(&cases, |case| {
        let (currency, symbol) = case.split_once(' ').unwrap();
        let bytes = build_workbook(&[&format!("counterparty_id|exposure\nA|5~{symbol}0.00")]);
        let exposures = Exposures::parse_bytes("bank", &bytes).unwrap();
        (exposures.check_qualifiers(Some(currency), None))
            .map_or_else(|error| error.to_string(), |()| "accepted".to_owned())
    });
}
