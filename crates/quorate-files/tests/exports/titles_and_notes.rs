//! A title's currency and date are compared with the job's, and a note about some amounts is not.

use quorate_files::{ListFile, ReportDefinition};

use super::*;

const AMOUNTS: &str = "[A 5.00]";
const CURRENCY_REFUSAL: &str = "another currency";

fn read_titled_amounts(title: &str) -> String {
    let text = format!("{title}\ncounterparty_id,exposure\nA,5\n");
    read_amounts(text, json!({}))
}

#[test]
fn usual_titles_state_the_currency_of_the_amounts() {
    let titles = "Amounts in Japanese yen|Amounts in Swiss francs|Figures in Hong Kong dollars|\
        Amounts denominated in USD|Amounts are stated in USD|Amounts (USD)|Exposure report (USD)|\
        Currency: BHD|All amounts in KES|Amounts in USD converted at ECB rates";
    let cases = Vec::from_iter(titles.split('|').map(|title| (title, CURRENCY_REFUSAL)));
    assert_cases(&cases, read_titled_amounts);
    let titles = "Amounts (EUR)|Includes loans denominated in USD|Limits are in USD|Limit amount (USD)|\
        FX rates (USD)|Currency: ALL|Currency: LCY|EXPOSURES IN TOP 10|Exposures in Japanese banks";
    let cases = Vec::from_iter(titles.split('|').map(|title| (title, AMOUNTS)));
    assert_cases(&cases, read_titled_amounts);
    assert_csv_cases(&[("exposure,Exposure (USD)\nA,5,\n", AMOUNTS)]);
}

#[test]
fn a_note_about_the_amounts_in_one_currency_is_no_statement_about_all() {
    let cases = [
        ("Exposures in USD are converted at the ECB rate", AMOUNTS),
        ("Amounts in USD and GBP have been translated", AMOUNTS),
        (
            "All amounts in EUR\nExposures in USD at the ECB rate",
            AMOUNTS,
        ),
        (
            "Amounts in EUR unless stated\nValues in USD converted daily",
            AMOUNTS,
        ),
        ("Currency: EUR\nExposures denominated in USD", AMOUNTS),
        ("All amounts in EUR\nCurrency: USD", CURRENCY_REFUSAL),
        (
            "All amounts in USD\nExposures in EUR converted daily",
            CURRENCY_REFUSAL,
        ),
        (
            "Amounts in USD for Q4\nExposures in EUR converted daily",
            CURRENCY_REFUSAL,
        ),
        ("Amounts in USD are rounded", CURRENCY_REFUSAL),
    ];
    assert_cases(&cases, read_titled_amounts);
}

#[test]
fn a_list_that_states_the_currency_of_its_limits_may_have_other_currencies() {
    let cases = [
        (
            "counterparty_id,limit,limit_ccy,limit_currency\nA,5,EUR,EUR",
            "accepted",
        ),
        (
            "Limits in EUR\ncounterparty_id,currency,limit\nA,EUR,5\nB,USD,7",
            "accepted",
        ),
        (
            "All amounts in EUR\ncounterparty_id,currency,limit\nA,EUR,5\nB,USD,7",
            "accepted",
        ),
        (
            "counterparty_id,currency,limit,limit_ccy\nA,EUR,5,EUR\nB,USD,7,EUR",
            "accepted",
        ),
        (
            "counterparty_id,limit,Limit currency\nA,5,USD",
            "expected EUR",
        ),
        (
            "Limits in USD\ncounterparty_id,currency,limit\nA,EUR,5\nB,USD,7",
            CURRENCY_REFUSAL,
        ),
        (
            "Limits in EUR\ncounterparty_id,limit,limit_ccy\nA,5,EUR\nB,7,USD",
            "differs from",
        ),
        (
            "All credit limits in USD\ncounterparty_id,limit\nA,5",
            CURRENCY_REFUSAL,
        ),
        (
            "Limits in USD\ncounterparty_id,limit\nA,5",
            CURRENCY_REFUSAL,
        ),
        (
            "counterparty_id,currency,limit\nA,EUR,5\nB,USD,7",
            "--column currency= ",
        ),
    ];
    assert_cases(&cases, |text| {
        let definitions = vec![ReportDefinition {
            above: Some("limit".to_owned()),
            ..ReportDefinition::default()
        }];
        let text = format!("{text}\n");
        let (source, options) = (TableSource::Bytes(text.as_bytes()), InputOptions::default());
        let file = ListFile::parse_table("list", source, &options, definitions).unwrap();
        (file.check_currency(Some("EUR")))
            .map_or_else(|error| error.to_string(), |()| "accepted".into())
    });
}

#[test]
fn an_as_of_title_with_a_time_or_a_date_cell_must_have_the_date_of_the_job() {
    let refusal = "does not match the job";
    let cases = [
        ("As of: 2027-01-05 17:00", refusal),
        ("As of 01-06-2027", AMOUNTS),
        ("As of 06-01-2027", AMOUNTS),
        ("As of 01-05-2027", refusal),
        ("As of: 2027-01-05T17:00:00Z", refusal),
        ("As of: 2027-01-06 18:00", AMOUNTS),
        ("As of: 2027-01-07T02:00:00+09:00", AMOUNTS),
        ("As of: 2027-01-06T20:00:00-05:00", AMOUNTS),
        ("As of: 18:00", AMOUNTS),
        ("As of 2026-01-01 guarantees are included", refusal),
    ];
    assert_cases(&cases, read_titled_amounts);
    // The serial number 46393 is 2027-01-06.
    let cases = [
        ("As of:|46392~yyyy-mm-dd", refusal),
        ("As of:|46392.5~yyyy-mm-dd hh:mm", refusal),
        ("As of:|46393~dd.mm.yyyy", AMOUNTS),
        ("As of:|46393.5~yyyy-mm-dd hh:mm", AMOUNTS),
        ("Printed:|46394~yyyy-mm-dd", AMOUNTS),
    ];
    assert_cases(&cases, |title| {
        let text = format!("{title}\ncounterparty_id|exposure\nA|5");
        read_amounts(build_workbook(&[&text]), json!({}))
    });
}

#[test]
fn a_title_states_its_day_currency_or_unit_among_other_words() {
    let accepted = "[A 1.00]";
    let cases = [
        ("Exposures as of 2027-01-05", "2027-01-05"),
        ("Exposures as of 2027-01-06", accepted),
        ("FX rates as of 2027-01-05\nAs of 2027-01-06", accepted),
        ("As of: 5 January 2027", "5 January 2027"),
        ("As of January 5, 2027", "January 5"),
        ("As of January 6, 2027", accepted),
        ("As of: 2027-01-05 17:00 CET", "2027-01-05"),
        // The job's time is 02:00 of that day in Tokyo.
        ("As of: 2027-01-07 02:00 JST", accepted),
        ("As of: 2027-01-07 02:00 XYZT", "2027-01-07"),
        ("As of:,2027-01-05,Currency:,EUR", "2027-01-05"),
        ("As of 2027-01-05 vs 2027-01-06", "2027-01-05"),
        ("COB date: 2027-01-05", "2027-01-05"),
        ("Report date: 2027-01-07", accepted),
        ("As of 2027-01-05 EOD", "2027-01-05"),
        ("As of: 2027-01-05 (final)", "2027-01-05"),
        ("As of: 2027-01-05 17:00 ET", "2027-01-05"),
        ("As of: 2027-01-06 12:00 ET (final)", accepted),
        ("Currency code: USD", "USD"),
        ("Base currency: USD", "USD"),
        ("Base currency: USD\nAmounts in EUR", accepted),
        (",USD", "USD"),
        (",EUR,USD", accepted),
        ("FX rate,USD,1.08", accepted),
        ("Exposure by counterparty in USD", "USD"),
        ("Amounts in USD (1 EUR = 1.08 USD)", "USD"),
        ("Amounts in EUR (1 EUR = 1.08 USD)", accepted),
        ("Amounts in 100 millions", "--scale 100000000 "),
        ("Amounts in tens of thousands", "--scale 10000 "),
        ("Exposures above 100 million", accepted),
        ("Exposures in 10 million buckets", accepted),
    ];
    assert_cases(&cases, |title| {
        read_amounts(
            format!("{title}\ncounterparty_id,exposure\nA,1\n"),
            json!({}),
        )
    });
}

#[test]
fn a_precision_is_no_unit() {
    let titles = "Amounts rounded to cents|All amounts in euros and cents|Rounded to the nearest cent|\
        Amounts in EUR (rounded to whole cents)|EUR without cents|Beträge auf volle Cent gerundet";
    let cases = Vec::from_iter(titles.split('|').map(|title| (title, AMOUNTS)));
    assert_cases(&cases, read_titled_amounts);
    let titles = "Amounts in whole cents|Amounts converted to cents|In cents (rounded to whole cents)|\
        Amounts in euro cents|Amounts rounded and in cents|Amounts converted to cents (rounded)|Rounded amounts converted to cents";
    let cases = Vec::from_iter(titles.split('|').map(|title| (title, "--scale 0.01 ")));
    assert_cases(&cases, read_titled_amounts);
}

#[test]
fn a_title_about_reference_data_states_nothing_about_the_amounts() {
    let cases = [
        (
            "Counterparty data as of 2026-12-31\nAs of 2027-01-06",
            AMOUNTS,
        ),
        ("Counterparty currency: USD", AMOUNTS),
        (
            "Counterparty credit exposures as of 2027-01-05",
            "2027-01-05",
        ),
        ("As of: 2027-01-05 Currency: EUR", "2027-01-05"),
    ];
    assert_cases(&cases, read_titled_amounts);
}

#[test]
fn an_index_without_a_heading_may_have_the_currencies() {
    let cases = [
        ("\nUSD,A,5\nJPY,B,7", "differs from"),
        ("\nUSD,A,5", "does not match the job"),
        ("\nEUR,A,5", AMOUNTS),
        ("\nlong,A,5\nshort,B,7", "states a sign"),
        ("\nUSD,A,2\nRetail,A,3", AMOUNTS),
        (",currency\nUSD,A,5,EUR", "does not match the job"),
    ];
    assert_cases(&cases, |text| {
        read_amounts(format!(",counterparty_id,exposure{text}\n"), json!({}))
    });
}

#[test]
fn a_denomination_beside_the_currency_of_the_amounts_is_that_of_the_instrument() {
    assert_csv_cases(&[
        (
            "exposure,currency,denomination\nA,2,EUR,USD\nA,3,EUR,EUR\n",
            AMOUNTS,
        ),
        ("exposure,denomination\nA,2,USD\nA,3,EUR\n", "differs from"),
        (
            "exposure,reporting_currency,unit\nA,5,EUR,USD\n",
            "does not match the job",
        ),
    ]);
}
