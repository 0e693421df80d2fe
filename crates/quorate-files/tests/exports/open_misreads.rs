//! Known issues: nothing that the reader knows tells these files from others with another meaning.

use super::*;

/// The same rows are three loans of 100, 200 and 300.
#[test]
#[should_panic(expected = "the subtotal counts twice")]
fn a_round_subtotal_without_any_mark_is_refused() {
    let text = "counterparty_id,exposure\nA,100\nA,200\nA,300\n";
    let amounts = read_amounts(text, json!({}));
    assert_ne!(amounts, "[A 600.00]", "the subtotal counts twice");
}

/// The title is Estonian for "in thousands", and could as well be a bank's name.
#[test]
#[should_panic(expected = "the unit is lost")]
fn a_unit_in_unknown_words_is_refused() {
    let amounts = read_amounts("Tuhandetes\ncounterparty_id,exposure\nA,5\n", json!({}));
    assert_ne!(amounts, "[A 5.00]", "the unit is lost");
}

/// The rate has been changed to 25%, for which a spreadsheet computes 8. The reader does not compute `NPV`.
#[test]
#[should_panic(expected = "the outdated value counts")]
fn an_outdated_value_of_any_function_is_refused() {
    let bytes = build_workbook(&["counterparty_id|exposure|rate\nA|=NPV(C2,10)->5|0.25"]);
    let amounts = read_amounts(bytes, json!({}));
    assert_ne!(amounts, "[A 5.00]", "the outdated value counts");
}

/// The title is French for 31 December 2026.
#[test]
#[should_panic(expected = "the date is not checked")]
fn a_date_with_an_unknown_month_name_is_checked() {
    let text = "31 décembre 2026\ncounterparty_id,exposure\nA,5\n";
    let outcome = read_amounts(text, json!({}));
    assert_ne!(outcome, "[A 5.00]", "the date is not checked");
}

/// With the headings `last_trade` and `period_start,period_end`, the same cells are valid.
#[test]
#[should_panic(expected = "each file is accepted")]
fn outdated_rows_beside_the_day_of_the_job_are_refused() {
    let files = [
        "Stichtag\nA,2,05.01.2027\nA,3,06.01.2027",
        "DT,loaded\nA,2,2027-01-05,2027-01-06\nA,3,2027-01-05,2027-01-06",
    ];
    let is_refused =
        |text| read_amounts(format!("counterparty_id,exposure,{text}"), json!({})) != "[A 5.00]";
    assert!(files.into_iter().any(is_refused), "each file is accepted");
}

#[test]
#[should_panic(expected = "a text about other numbers refuses the file")]
fn a_text_about_other_numbers_refuses_no_file() {
    let texts = [
        "RWA by exposure as of 2026-12-31\ncounterparty_id,exposure\nA,5\n",
        "counterparty_id,exposure,currency,notional,amount_currency\nA,5,EUR,2.7m,USD\n",
    ];
    for text in texts {
        let options = json!({"column": "as_of=,currency="});
        assert_eq!(read_amounts(text, options), "[A 5.00]");
    }
    assert!(
        (texts.iter()).any(|text| read_amounts(text, json!({})) == "[A 5.00]"),
        "a text about other numbers refuses the file"
    );
}
