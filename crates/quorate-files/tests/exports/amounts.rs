//! Decimal marks and rounding.

use super::*;

#[test]
fn an_exponent_without_a_mark_proves_no_mark() {
    assert_csv_cases(&[
        ("exposure\nA,1.250\nB,0E-8\n", "ambiguous"),
        ("exposure\nA,\"1,25\"\nB,5E-2\n", "[A 1.25, B 0.05]"),
        ("exposure\nA,1.250\nB,5.0E-1\n", "[A 1.25, B 0.50]"),
    ]);
}

#[test]
fn a_csv_file_and_a_workbook_are_rounded_alike() {
    let cases = [
        ("2.674999999999999", "[A 2.68]"),
        ("-1234.5649999999998", "[A -1234.57]"),
        ("0.004999999999999999", "[A 0.01]"),
        ("2.67499999999999", "[A 2.67]"),
        ("2.674999999999994", "[A 2.67]"),
        ("0.00499999999999999", "[]"),
    ];
    let options = json!({"round": true});
    assert_cases(&cases, |amount| {
        read_amounts(
            format!("counterparty_id,exposure\nA,{amount}\n"),
            options.clone(),
        )
    });
    assert_cases(&cases, |amount| {
        read_amounts(
            build_workbook(&[&format!("counterparty_id|exposure\nA|{amount}")]),
            options.clone(),
        )
    });
}
