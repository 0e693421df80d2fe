//! Currencies and dates are recognized by their values, whatever the words around them are.

use super::*;

const AMOUNTS: &str = "[A 5.00, B 7.00]";
const MISMATCH: &str = "does not match the job";

/// Each input is the headings of further columns and their cells in two rows, separated by `|`. Rows
/// before a `#` are titles. The option `column` with the value `dismissal` must accept each.
#[track_caller]
fn assert_column_cases(dismissal: &str, cases: &[(&str, &str)]) {
    assert_cases(cases, |case| {
        let (title, columns) = case.split_once('#').unwrap_or(("", case));
        let [heading, first, second] = Vec::from_iter(columns.split('|'))[..] else {
            unreachable!("{case} does not have three parts");
        };
        let text =
            format!("{title}\ncounterparty_id,exposure,{heading}\nA,5,{first}\nB,7,{second}\n");
        assert_eq!(read_amounts(&text, json!({"column": dismissal})), AMOUNTS);
        read_amounts(text, json!({}))
    });
}

#[test]
fn a_column_of_currencies_is_checked_under_any_heading() {
    let cases = [
        ("Curr|EUR|JPY", "line 4: Curr \"JPY\" differs from \"EUR\""),
        (
            "BaseCurrency|USD|USD",
            "BaseCurrency \"USD\" does not match",
        ),
        ("通貨|jpy|jpy", MISMATCH),
        ("Moneda|PEN|PEN", MISMATCH),
        ("Whg|€|$", "differs from"),
        ("Curr||USD", MISMATCH),
        ("Curr|NULL|USD", MISMATCH),
        (
            "n,amount_currency,reporting_currency|0,JPY,EUR|1,EUR,EUR",
            "differs from",
        ),
        ("Amounts in EUR#Curr|USD|USD", MISMATCH),
        ("Curr|EUR|eur", AMOUNTS),
        ("Whg|€|€", AMOUNTS),
        ("Curr|EUR|NULL", AMOUNTS),
        ("country,rating|CHE,AAA|USA,BBB", AMOUNTS),
        ("desk|USD swaps|JPY swaps", AMOUNTS),
    ];
    assert_column_cases("currency=", &cases);
}

#[test]
fn a_column_with_many_currencies_is_refused() {
    let codes = "AED ARS AUD BGN BRL CAD CHF CLP CNY COP CZK DKK EGP EUR GBP HKD HUF IDR ILS INR ISK JPY KRW \
        KWD MXN MYR NGN NOK";
    let rows = codes
        .split(' ')
        .zip(1..)
        .map(|(code, amount)| format!("A,{amount},{code}\n"));
    let text = format!("counterparty_id,exposure,Curr\n{}", String::from_iter(rows));
    assert!(read_amounts(text, json!({})).contains("differs from"));
}

#[test]
fn a_file_whose_only_date_is_earlier_is_refused() {
    let cases = [
        (
            "AS_OF_DT|2026-12-31|2026-12-31",
            "AS_OF_DT \"2026-12-31\" does not",
        ),
        ("Stichtag|05.01.2027|05.01.2027", MISMATCH),
        ("DT|20261231|20261231", MISMATCH),
        (
            "DT,end|2026-12-31,2031-06-30|2026-12-31,2031-06-30",
            MISMATCH,
        ),
        ("Stichtag: 31.12.2026#x||", MISMATCH),
        ("Stand:31.12.2026#x||", MISMATCH),
        ("Arrêté au 31/12/2026#x||", MISMATCH),
        ("基準日：2026年12月31日#x||", MISMATCH),
        ("EAD_20261231#x||", MISMATCH),
        ("Acme Bank, as of 2027-01-05#x||", MISMATCH),
        (
            "Acme Bank, as of 2027-01-05\nPrinted 2027-01-06#x||",
            MISMATCH,
        ),
        ("AS_OF_DT|2027-01-06|2027-01-06", AMOUNTS),
        ("maturity|2031-06-30|2031-06-30", AMOUNTS),
        ("start|2025-03-01|2026-04-01", AMOUNTS),
        ("default_date|2025-03-01|", AMOUNTS),
        ("default_date|1900-01-01|1900-01-01", AMOUNTS),
        (
            "as_of,rated|2027-01-06,2026-12-31|2027-01-06,2026-12-31",
            AMOUNTS,
        ),
        ("Stichtag 06.01.2027#rated|2026-12-31|2026-12-31", AMOUNTS),
        ("Stichtag 06.01.2027, Vormonat 31.12.2026#x||", AMOUNTS),
        ("Version 1.10.12, Regulation 575/2013, Q4 2026#x||", AMOUNTS),
    ];
    assert_column_cases("as_of=", &cases);
    assert_csv_cases(&[
        ("exposure,DT\nA,5,2026-12-31", MISMATCH),
        ("exposure,start,end\nA,5,2026-12-31,2031-06-30", "[A 5.00]"),
    ]);
    // The serial number 46393 is 2027-01-06.
    assert_sheet_cases(&[
        (
            "exposure|Stichtag\nA|5|46392~dd.mm.yyyy\nB|7|46392~dd.mm.yyyy",
            MISMATCH,
        ),
        (
            "exposure|Stichtag\nA|5|46393~dd.mm.yyyy\nB|7|46393~dd.mm.yyyy",
            AMOUNTS,
        ),
    ]);
}

#[test]
fn the_first_date_after_any_as_of_label_must_match() {
    let cases = [
        ("Positions as of 2027-01-07#x||", MISMATCH),
        ("Acme Bank,,As of:,2027-01-07#x||", MISMATCH),
        (
            "Balances as of 2027-01-05\nFX rates as of 2027-01-06#x||",
            MISMATCH,
        ),
        (
            "Balances as of 2027-01-06\nFX rates as of 2027-01-05#x||",
            AMOUNTS,
        ),
    ];
    assert_column_cases("as_of=", &cases);
}

#[test]
fn a_time_without_a_date_overrides_no_date() {
    let cases = [
        ("as_of_time,DT|17:00,2027-01-05|17:00,2027-01-05", MISMATCH),
        ("Acme, as of 2027-01-05#as_of_time|17:00|17:00", MISMATCH),
        ("as_of_time,DT|16:00,2027-01-06|16:00,2027-01-06", MISMATCH),
        ("as_of_time,DT|17:00,2027-01-06|17:00,2027-01-06", AMOUNTS),
    ];
    assert_column_cases("as_of=", &cases);
}

#[test]
fn an_unlabelled_date_from_years_before_the_job_refuses_no_file() {
    let cases = [
        ("Regulation 575/2013 of 26 June 2013#x||", AMOUNTS),
        ("Template 2.1 (2024-03-01)#x||", AMOUNTS),
        ("bank_code|20041111|20041111", AMOUNTS),
        ("Stichtag|31.12.2025|31.12.2025", MISMATCH),
        ("Acme Bank as of 2013-06-26#x||", MISMATCH),
    ];
    assert_column_cases("as_of=", &cases);
}

#[test]
fn one_rare_code_among_other_values_is_no_currency() {
    assert_csv_cases(&[
        ("exposure,product\nA,1,BND\nA,2,BND\nA,4,LOAN", "[A 7.00]"),
        ("exposure,branch\nA,1,MAD\nA,2,MAD\nA,4,BCN", "[A 7.00]"),
        ("exposure,Curr\nA,1,EUR\nA,2,EUR\nA,4,XAU", "differs from"),
    ]);
}

#[test]
fn the_currency_that_is_named_after_the_amounts_settles_a_mix_in_another_column() {
    let cases = [
        ("exposure_currency,collateral_ccy|EUR,USD|EUR,JPY", AMOUNTS),
        ("collateral_ccy,ExposureCcyCd|USD,EUR|JPY,EUR", AMOUNTS),
        ("collateral_ccy,ExposureCcyCd|USD,EUR|JPY,USD", "differs"),
        ("exposure_currency,Curr|,USD|,JPY", "differs"),
        ("exposure_currency,currency|EUR,USD|EUR,JPY", "differs"),
        ("exposure_currency,Hauswährung|EUR,CHF|EUR,CHF", MISMATCH),
    ];
    assert_column_cases("currency=", &cases);
}

#[test]
fn a_currency_is_recognized_beside_its_name() {
    let cases = [
        ("Curr|EUR - Euro|USD - US Dollar", "differs from"),
        (
            "Whg|Schwedische Krone (SEK)|Schwedische Krone (SEK)",
            MISMATCH,
        ),
        ("Curr|978 - EUR|840 - USD", "differs from"),
        ("Curr|Euro|Japanese Yen", "differs from"),
        ("Curr|USD US Dollar|USD US Dollar", MISMATCH),
        ("currency|USD (US Dollar)|USD (US Dollar)", MISMATCH),
        ("currency|EUR - Euro|EUR - Euro", AMOUNTS),
        ("Curr|Euro (EUR)|Euro (EUR)", AMOUNTS),
        ("book|USD - Rates|JPY - Rates", AMOUNTS),
        ("book|USD - Rates|USD - Credit", AMOUNTS),
        ("pair|USD - JPY|GBP CHF", AMOUNTS),
        ("index|USD-SOFR|GBP-SONIA", AMOUNTS),
        ("branch|MAD - Madrid|BCN - Barcelona", AMOUNTS),
    ];
    assert_column_cases("currency=", &cases);
}

#[test]
fn the_currency_of_other_numbers_refuses_no_file_that_has_its_own() {
    let cases = [
        ("currency,original_currency|EUR,USD|EUR,JPY", AMOUNTS),
        ("ccy,limit,limit_ccy|EUR,9,USD|EUR,8,USD", AMOUNTS),
        (
            "reporting_currency,OrigAmt,OrigCcy|EUR,9,USD|EUR,8,JPY",
            AMOUNTS,
        ),
        ("reporting_currency,Curr|EUR,USD|EUR,JPY", "differs"),
        (
            "reporting_currency,loan_id,loan_ccy|EUR,9,USD|EUR,8,JPY",
            "differs",
        ),
        (
            "reporting_currency,book,book_ccy|EUR,FX,USD|EUR,IR,JPY",
            "differs",
        ),
        ("currency,amount_currency|EUR,USD|EUR,JPY", "differs"),
        ("currency,Curr|EUR,USD|EUR,USD", MISMATCH),
        ("limit,limit_ccy|9,USD|8,JPY", "differs"),
    ];
    assert_column_cases("currency=", &cases);
}

#[test]
fn a_column_whose_only_day_is_shortly_after_the_job_is_refused() {
    let cases = [
        ("Stichtag|07.01.2027|07.01.2027", MISMATCH),
        ("DT|20270131|20270131", MISMATCH),
        ("maturity|2027-03-31|2027-03-31", AMOUNTS),
        ("loaded|2027-01-07 06:12:33|2027-01-07 06:12:33", AMOUNTS),
        (
            "DT,loaded|2027-01-06,2027-01-07|2027-01-06,2027-01-07",
            AMOUNTS,
        ),
        ("Stichtag 06.01.2027#loaded|2027-01-07|2027-01-07", AMOUNTS),
        ("Printed 2027-01-07#x||", AMOUNTS),
    ];
    assert_column_cases("as_of=", &cases);
    assert_csv_cases(&[("exposure,maturity\nA,5,2027-01-15", "[A 5.00]")]);
}

#[test]
fn the_time_of_the_export_confirms_no_earlier_day() {
    for (time, expected) in [("06:12:33", MISMATCH), ("17:00:00", AMOUNTS)] {
        let row = format!("2027-01-05,2027-01-06 {time}");
        assert_column_cases("as_of=", &[(&format!("DT,TS|{row}|{row}"), expected)]);
    }
}

#[test]
fn a_labelled_date_of_any_year_must_match() {
    let cases = [
        ("As of 1999-12-31#x||", MISMATCH),
        ("Exposures as of 31.12.2199#x||", MISMATCH),
        ("Founded 1999-12-31#x||", AMOUNTS),
    ];
    assert_column_cases("as_of=", &cases);
}

/// Returns the refusal of a table with 300 counterparties. `list_days` returns the days of each one's rows.
fn find_day_refusal(list_days: impl Fn(usize) -> Vec<String>, is_by_day: bool) -> Option<String> {
    let rows = (0..300).flat_map(|id| list_days(id).into_iter().map(move |day| (day, id)));
    let mut rows = Vec::from_iter(rows.zip(0usize..));
    if is_by_day {
        rows.sort();
    }
    let rows = (rows.iter())
        .map(|((day, id), index)| format!("C{id},{}.37,{day}\n", 1009 + index * index % 7919));
    let text = format!("counterparty_id,exposure,DT\n{}", String::from_iter(rows));
    let exposures = Exposures::parse_bytes("bank", text.as_bytes()).unwrap();
    let outcome = exposures.check_qualifiers(None, Some(SystemTime::UNIX_EPOCH + AS_OF_TIME));
    outcome.err().map(|error| error.to_string())
}

#[test]
fn a_table_that_repeats_its_rows_for_several_days_is_refused() {
    let list_days = |month, days: std::ops::RangeInclusive<usize>| {
        Vec::from_iter(days.map(|day| format!("{month}-{day:02}")))
    };
    for is_by_day in [false, true] {
        for (month, days) in [("2027-01", 5..=6), ("2027-01", 6..=7), ("2026-12", 1..=31)] {
            // Every 20th counterparty is new on the last day.
            let list_rows = |id: usize| match id % 20 {
                0 => list_days(month, *days.end()..=*days.end()),
                _ => vec![list_days(month, days.clone()); 1 + id % 3].concat(),
            };
            let refusal = find_day_refusal(list_rows, is_by_day).unwrap_or_default();
            assert!(
                refusal.contains("differs from"),
                "{month} {days:?}: {refusal}"
            );
        }
        let list_trade_days = |id: usize| {
            let bits = (id as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
            Vec::from_iter((0..2).map(|row| format!("2027-01-0{}", 5 + (bits >> row & 1))))
        };
        assert_eq!(find_day_refusal(list_trade_days, is_by_day), None);
        let list_maturities = |_| list_days("2027-01", 20..=22);
        assert_eq!(find_day_refusal(list_maturities, is_by_day), None);
    }
}
