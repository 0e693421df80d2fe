//! A known issue: a file with a flaw is, byte for byte, another file without one.

use super::*;

/// The same rows are three loans of 100, 200 and 300.
#[test]
#[should_panic(expected = "the subtotal counts twice")]
fn a_round_subtotal_without_any_mark_is_refused() {
    let text = "counterparty_id,exposure\nA,100\nA,200\nA,300\n";
    let amounts = read_amounts(text, json!({}));
    assert_ne!(amounts, "[A 600.00]", "the subtotal counts twice");
}

/// The same rows are two loans and their subtotal, under an unknown label or with an empty cell.
#[test]
#[should_panic(expected = "input, expected, actual")]
fn an_exposure_that_looks_like_a_subtotal_is_accepted() {
    assert_csv_cases(&[
        (
            "product,exposure\nA,principal,8821.19\nA,interest,1234.57\nA,instalment,10055.76\n",
            "[A 20111.52]",
        ),
        (
            "maturity,exposure\nA,2028,1000000\nA,2029,1000000\nA,,2000000\n",
            "[A 4000000.00]",
        ),
    ]);
}
