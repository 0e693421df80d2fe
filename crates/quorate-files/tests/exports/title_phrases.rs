//! A title states its unit, currency and date in any order, and text that resembles a statement is ignored.

use super::*;

const AMOUNTS: &str = "[A 5.00]";

/// `titles` are separated by `|`. Each is read as CSV cells and as one quoted cell.
#[track_caller]
fn assert_titles(titles: &str, expected: &str) {
    let texts = titles.split('|');
    let texts = Vec::from_iter(texts.flat_map(|title| [title.to_owned(), format!("\"{title}\"")]));
    let cases = Vec::from_iter(texts.iter().map(|text| (text.as_str(), expected)));
    assert_title_cases(json!({}), &cases);
}

#[test]
fn a_factor_after_the_label_of_a_unit_is_a_unit() {
    assert_titles(
        "Unit: EUR 1,000|Unit,EUR 1000|Einheit: EUR 1.000|Scale: EUR 1,000|Unit: 1,000 EUR|Unit: € 1'000|\
         Unit of measure: EUR 1000|Currency unit: EUR 1 thousand|Unit: 1 TEUR|Unit: 1000 (thousands)|\
         Report 7,Unit,EUR 1000|1 unit = EUR 1000",
        "pass --scale 1000 ",
    );
    assert_titles(
        "Unit: EUR 1 million|Unit: 1 million EUR|Units: €1m|Unit: 1M|in 1000 TEUR|Einheit: 1 Mio. EUR|Amounts in EUR 1m|\
         Unit: EUR 1 million unless stated",
        "pass --scale 1000000 ",
    );
    assert_titles(
        "Unit: EUR 100 million|Unit: hundred million EUR",
        "pass --scale 100000000 ",
    );
    assert_titles("Unit: EUR 1000 million", "pass --scale 1000000000 ");
    assert_titles(
        "Unit: EUR 1|Unit: EUR|Business unit: EUR 1000|Risk factor: EUR 1M|Rounding unit: EUR 1000|\
         Trading unit: EUR 1 million|Denomination: EUR 1000|Exposure: EUR 1 million|Maturing in 1m|Exposure in 1m|Unit 1M|\
         Threshold per unit: EUR 1 million|Unit: EUR 1M swaps|Unit limit: EUR 1 million|Swaps in EUR 1M",
        AMOUNTS,
    );
    assert_title_cases(
        json!({"scale": "1000"}),
        &[
            ("Unit: EUR 1000", "[A 5000.00]"),
            ("Unit: JPY 1000", "another currency"),
            ("Unit: JPY 1 thousand", "another currency"),
            ("Unit: 1 thousand JPY", "another currency"),
            ("TEUR\nUnit: EUR 1 million", "states the unit 1000000"),
        ],
    );
}

#[test]
fn an_acronym_a_code_or_a_negation_is_no_unit() {
    assert_titles(
        "EUR M&A loans|Loans (M&A)|Money market (MM) exposures|NACE section (K)|Amounts in EUR instead of thousands|\
         Amounts in EUR and not in thousands|\
         Amounts in EUR, not in thousands|Amounts in EUR (not thousands)|Beträge nicht in TEUR|\
         Amounts are not stated in thousands or millions|In units rather than EUR thousands",
        AMOUNTS,
    );
    assert_titles(
        "M&A loans in EUR m|Money market (EUR MM)|Money market (MM) exposures (MM)|Exposures (MM)|\
         Mortgages (M)|Exposures by section (M)|Retail segment (M)|NACE section (K) in millions|Sector (m)|\
         Not in thousands but in millions|Not in thousands, in millions|Where not stated, in millions|\
         Amounts if not stated in millions|Amounts not in millions are marked|Loans in EUR m & swaps|Amounts not in USD in millions",
        "pass --scale 1000000 ",
    );
    assert_titles(
        "Counterparty exposures - investment grade (MM)|Large exposures annex (MM)|Annex (M)|Monthly MtM (MM)|\
         Exposures by NACE section (M)|Commitments whether drawn or not in EUR millions|\
         Drawn and not in millions|Amounts are instead in millions|Amounts are instead EUR millions",
        "pass --scale 1000000 ",
    );
    assert_titles("Investment grade (K)", "pass --scale 1000 ");
    assert_csv_cases(&[("exposure\nA,5\nAmounts are not in thousands,\n", AMOUNTS)]);
}

#[test]
fn the_date_of_a_title_is_found_beside_other_statements() {
    let titles = "Exposures in EUR as of DATE|Exposures as of DATE in EUR|As of DATE (EUR)|\
        As of date,DATE,Currency,EUR|Currency: EUR,As of: DATE|Currency,EUR,As of,DATE|Net exposures as of DATE|\
        Counterparties by exposure as of DATE|Return for large exposures as of DATE|Extract for exposures as of DATE|\
        Large exposures as of DATE|Exposure report (as of DATE)|Acme Bank Q4 exposures as at DATE|\
        Exposures by counterparty (EUR) as of DATE 17:00 CET|As of date,DATE,Bank,Acme|\
        As of DATE, amounts in EUR|Report of large exposures - as of DATE - final|Net balances as of DATE|\
        Exposures as of DATE in EUR at ECB rates|As of:DATE|Amounts in EUR (as of DATE)";
    assert_titles(
        &titles.replace("DATE", "2027-01-05"),
        "does not match the job",
    );
    assert_titles(&titles.replace("DATE", "2027-01-06"), AMOUNTS);
    assert_titles(&titles.replace("DATE", "January 6, 2027"), AMOUNTS);
    let titles = "FX rates in EUR as of DATE|EUR/USD as of DATE|Exposures in EUR at ECB rates as of DATE|\
        Exposures in EUR, FX rates as of DATE|Ratings (as of DATE)|Ratings of exposures as of DATE|\
        Tier 1 capital per large exposure as of DATE|\
        Previous exposures as of DATE|Includes exposures as of DATE|Compared with exposures as of DATE|\
        Exposure limits as of DATE|Collateral values as of DATE|USD,1.08,As of,DATE|\
        Exposures by rating as of DATE|Counterparty data in EUR as of DATE|\
        Exposure report date DATE|Change in exposures as of DATE|Exposures net of collateral as of DATE";
    assert_titles(
        &titles.replace("DATE", "2027-01-05"),
        "does not match the job",
    );
    assert_titles(
        &titles.replace("DATE", "2027-01-05 - As of 2027-01-06"),
        AMOUNTS,
    );
    assert_title_cases(
        json!({}),
        &[
            ("As of 2027-01-05 UTC", "2027-01-05"),
            ("Amounts (EUR) as of 2027-01-05", "2027-01-05"),
            (
                "As of 2027-01-06\nExposures in EUR as of 2027-01-05",
                "2027-01-05",
            ),
            (
                "As of 2027-01-06\nDefaulted exposures as of 2026-12-31",
                AMOUNTS,
            ),
        ],
    );
    // The serial number 46393 is 2027-01-06.
    let cases = [
        ("As of|46392~yyyy-mm-dd|Currency|EUR", "2027-01-05"),
        ("Currency|EUR|As of|46392~yyyy-mm-dd", "2027-01-05"),
        ("As of|46393~yyyy-mm-dd|Currency|EUR", AMOUNTS),
        ("As of|46393~yyyy-mm-dd|Currency|JPY", "another currency"),
        ("As of 2027-01-06|Printed|46394~yyyy-mm-dd", AMOUNTS),
        ("As of 2027-01-06\nFX rates|as of|46392~yyyy-mm-dd", AMOUNTS),
    ];
    assert_cases(&cases, |title| {
        let text = format!("{title}\ncounterparty_id|exposure\nA|5");
        read_amounts(build_workbook(&[&text]), json!({}))
    });
}

#[test]
fn the_currency_of_a_title_is_found_after_a_date_or_a_label() {
    let titles = "Exposures as of 2027-01-06 (CCY)|As of 6 January 2027 (CCY)|Exposures as of 2027-01-06, CCY|\
        Exposures as of 2027-01-06 18:00 CET in CCY|Exposure report (as of 2027-01-06, CCY)|Unit: CCY|\
        Amounts: CCY|Amounts,CCY|Balances in CCY|Einheit: CCY|Amounts in CCY, not in USD";
    assert_titles(&titles.replace("CCY", "JPY"), "another currency");
    assert_titles(&titles.replace("CCY", "EUR"), AMOUNTS);
    assert_titles("Amounts in JPY, not in EUR", "another currency");
    assert_titles(
        "FX rates as of 2027-01-06 (USD)|As of: 2027-01-06, limits (USD)|As of,2027-01-06,USD,1.08|\
         Business unit: USD|Unit: USD swaps|Limit amount: USD|Exposures: USD 5 million|Nostro balances in USD|\
         Balances in USD are converted",
        AMOUNTS,
    );
    assert_title_cases(json!({}), &[("Currency: EUR\nBalances in USD", AMOUNTS)]);
}

#[test]
fn an_as_of_time_may_have_a_zone_or_the_format_of_a_database() {
    let times = "2027-01-DAY 18:00:00 CET|2027-01-DAY 17:00:00 GMT|DAYJAN2027:17:00:00|DAYJAN27:17:00:00|\
        2027/01/DAY 17:00:00.000|2027.01.DAY|DAY.01.2027 18:00 MEZ|01/DAY/2027 12:00 PM ET|\
        DAY.01.2027 18:00:00 +01:00|2027-01-DAY 22:30 GMT+5:30|DAY-JAN-27 05.00.00.000000 PM";
    for (day, expected) in [("06", AMOUNTS), ("05", "does not match the job")] {
        let times = times.replace("DAY", day);
        let cases = Vec::from_iter(times.split('|').map(|time| (time, expected)));
        assert_cases(&cases, |time| {
            let text = format!("counterparty_id,exposure,as_of\nA,5,{time}\n");
            read_amounts(text, json!({}))
        });
    }
    assert_csv_cases(&[
        ("exposure,as_of\nA,5,18:00 CET\n", AMOUNTS),
        ("exposure,as_of\nA,5,2027-01-06 17:00 CET\n", "does not"),
        ("exposure,as_of\nA,5,2027-01-06 17:00 XYZT\n", "does not"),
        ("exposure,as_of\nA,5,06JAN2027:16:00:00\n", "does not"),
        (
            "exposure,as_of\nA,2,2027-07-06 12:00 ET\nA,3,2027-07-06 17:00 UTC\n",
            "differs from",
        ),
    ]);
    assert_titles("As of: 2027-01-07 09:30 JST", AMOUNTS);
}

#[test]
fn a_term_or_a_product_is_no_sign() {
    let sign = "states a sign";
    assert_csv_cases(&[
        ("exposure,loan_type\nA,2,short\nA,3,long\n", AMOUNTS),
        ("exposure,DepositClass\nA,2,short\nA,3,long\n", AMOUNTS),
        ("exposure,interest_period\nA,2,short\nA,3,long\n", AMOUNTS),
        ("exposure,position_type\nA,2,Credit\nA,3,Credit\n", AMOUNTS),
        ("exposure,loan_type\nA,2,Dr\nA,3,Cr\n", sign),
        ("exposure,loan_side\nA,2,short\nA,3,long\n", sign),
        ("exposure,trade_type\nA,2,short\nA,3,long\n", sign),
        ("exposure,period_side\nA,2,short\nA,3,long\n", sign),
        ("exposure,period_balance\nA,2,Dr\nA,3,Cr\n", sign),
        ("exposure,position_type\nA,2,short\nA,3,short\n", sign),
        ("exposure,position_type\nA,2,Debit\nA,3,Credit\n", sign),
        ("exposure,position_type\nA,2,Cr\nA,3,Cr\n", sign),
        ("exposure,posting_type\nA,2,Credit\nA,3,Credit\n", sign),
    ]);
}

#[test]
fn a_title_with_an_earlier_day_is_refused_whatever_its_words_are() {
    let titles = "Report for large exposures as of DATE|Acme report for the exposures as of DATE|\
        Return on large exposures as of DATE|Next Bank exposures as of DATE|\
        Bank for Trade exposures as of DATE|Exposures to banks as of DATE|As of DATE amounts are in EUR|\
        As of DATE, guarantees are included|Exposures as of DATE (previous day)|As of,DATE,2027-01-06|\
        Exposures as of DATE and 2027-01-06|Exposures as of DATE were restated|As of,DATE,EUR/USD,1.08";
    let titles = titles.replace("DATE", "2027-01-05");
    assert_titles(&titles, "does not match the job");
    let titles = titles.replace('|', "\nFX rates as of 2027-01-06|");
    assert_titles(&titles, "does not match the job");
}

#[test]
fn the_date_of_something_related_to_the_exposures_yields_to_their_own() {
    let titles = "Tier 1 capital for large exposures|Reconciled to exposures|Delta to exposures|\
        Supersedes the exposures report|Next exposures report";
    let dates = " as of 2027-01-05\nAs of 2027-01-06";
    assert_titles(
        &(titles.replace('|', &format!("{dates}|")) + dates),
        AMOUNTS,
    );
}
