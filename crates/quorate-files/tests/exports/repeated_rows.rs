//! An export that was written several times, and ordinary identical rows.

use super::*;

const HEADER: &str = "counterparty_id|facility_id|exposure\n";
const ROWS: &str = "A|F1|100\nA|F2|50\nA|F2|50\nB|F3|7.5\nC|F4|0\n";

#[test]
fn a_repeated_export_is_refused_until_the_option_states_its_copies() {
    let sorted_rows = String::from_iter(ROWS.lines().map(|row| format!("{row}\n{row}\n")));
    for (text, copy_count) in [
        (format!("{HEADER}{ROWS}{ROWS}"), 2),
        (format!("{HEADER}{ROWS}").repeat(3), 3),
        (format!("\u{feff}{HEADER}{ROWS}").repeat(2), 2),
        (
            format!("Exposures\nAs of|Friday\n{HEADER}{ROWS}").repeat(2),
            2,
        ),
        (format!("{HEADER}{sorted_rows}"), 2),
    ] {
        for bytes in [build_workbook(&[&text]), text.clone().into_bytes()] {
            let read_file = |options| read_amounts(&bytes, options);
            let refusal = read_file(json!({}));
            assert!(
                refusal.contains(&format!("pass --copies {copy_count} ")),
                "{text}: {refusal}"
            );
            let options = json!({"copies": copy_count, "expect_rows": 5});
            assert_eq!(read_file(options), "[A 200.00, B 7.50]");
            assert!(
                read_file(json!({"copies": 1})).starts_with(&format!("[A {}.00", 200 * copy_count))
            );
            for wrong_count in [0, 4] {
                assert!(
                    read_file(json!({"copies": wrong_count})).contains("invalid option --copies")
                );
            }
        }
    }
}

#[test]
fn some_identical_rows_and_equal_tranches_count() {
    assert_csv_cases(&[
        ("exposure\nA,5\nA,5\n", "[A 10.00]"),
        (
            "exposure\nA,5\nA,5\nB,1\nB,1\nC,2\n",
            "[A 10.00, B 2.00, C 2.00]",
        ),
        (
            "tranche,exposure\nA,1,5\nB,1,1\nA,2,5\nB,2,1\n",
            "[A 10.00, B 2.00]",
        ),
    ]);
}

#[test]
fn the_suggested_option_works_if_a_zero_row_has_no_copy() {
    let text = format!("{HEADER}{ROWS}{ROWS}C|F5|0\n");
    assert!(read_amounts(&text, json!({})).contains("pass --copies 2 "));
    assert_eq!(
        read_amounts(&text, json!({"copies": 2})),
        "[A 200.00, B 7.50]"
    );
}

#[test]
fn a_doubled_export_with_row_numbers_is_refused() {
    let build_rows = |label: &str| {
        let rows = ["A,1", "B,2", "C,3", "G7,4", "7,50"];
        String::from_iter(rows.map(|row| format!("{row},{label}\n")))
    };
    let two_runs = build_rows("first") + &build_rows("second");
    let refusal = "pass --copies 2 ";
    assert_csv_cases(&[
        ("exposure,row\nA,5,1\nB,7,2\nA,5,3\nB,7,4\n", refusal),
        ("exposure,row\nA,5,1\nA,5,3\nB,7,2\nB,7,4\n", refusal),
        (
            "exposure,loaded\nA,5,2027-01-06 17:00\nB,7,2027-01-06 17:00\nA,5,2027-01-06 17:05\nB,7,2027-01-06 17:05\n",
            refusal,
        ),
        (&format!("exposure,batch\n{two_runs}"), refusal),
        (&format!("exposure,tranche\n{two_runs}"), "[A 2.00,"),
        (
            "exposure,loan_no\nA,5,1\nA,5,2\nB,7,3\nB,7,4\n",
            "[A 10.00,",
        ),
        ("exposure,desk\nA,5,1\nA,5,2\nB,7,1\nB,7,2\n", "[A 10.00,"),
        (
            "exposure,row,desk\nA,5,1,x\nA,5,2,y\nB,7,3,x\nB,7,4,y\n",
            "[A 10.00,",
        ),
        ("exposure,row\nA,5,1\nA,5,2\n", "[A 10.00]"),
    ]);
    let text = "row,counterparty_id,loan_no,exposure\n1,A,8,5\n2,B,9,7\n3,A,8,5\n4,B,9,7\n";
    assert_eq!(read_amounts(text, json!({"copies": 2})), "[A 5.00, B 7.00]");
    assert_eq!(
        read_amounts(text, json!({"copies": 1})),
        "[A 10.00, B 14.00]"
    );
}

#[test]
fn copies_under_the_keys_of_an_index_without_a_heading_are_refused() {
    let refusal = "pass --copies 2 ";
    let cases = [
        (",$x,A,5$x,B,7$y,A,5$y,B,7", refusal),
        (",,$0,0,A,5$0,1,B,7$1,0,A,5$1,1,B,7", refusal),
        (",$x,A,5$x,C,0$x,B,7$y,B,7$y,A,5", refusal),
        (",$x,A,5$x,B,7$y,A,5$y,B,8", "[A 10.00, B 15.00]"),
        (",$x,A,5$y,A,5", "[A 10.00]"),
        (",$T1,A,5$T2,B,7$T3,A,5$T4,B,7", "[A 10.00, B 14.00]"),
        (",$x,A,5$y,A,5$x,B,7$y,B,7", "[A 10.00, B 14.00]"),
        (
            ",loan,$x,1,A,5$x,2,B,7$y,3,A,5$y,4,B,7",
            "[A 10.00, B 14.00]",
        ),
        ("desk,$x,A,5$x,B,7$y,A,5$y,B,7", "[A 10.00, B 14.00]"),
    ];
    let build_text =
        |text: &str| (text.replacen('$', "counterparty_id,exposure\n", 1)).replace('$', "\n");
    assert_cases(&cases, |text| read_amounts(build_text(text), json!({})));
    for (copy_count, expected) in [(2, "[A 5.00, B 7.00]"), (1, "[A 10.00, B 14.00]")] {
        let options = json!({"copies": copy_count});
        assert_eq!(read_amounts(build_text(cases[0].0), options), expected);
    }
}
