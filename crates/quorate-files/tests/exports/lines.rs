//! Line breaks, quotes and the end of a CSV file.

use super::*;

#[test]
fn every_line_ending_is_read() {
    for ending in ["\u{b}", "\u{c}", "\u{85}", "\u{2028}", "\u{2029}"] {
        let text = "counterparty_id,exposure,currency\nA,100.00,EUR\nB,20.00,EUR\n";
        assert_eq!(
            read_amounts(text.replace('\n', ending), json!({})),
            "[A 100.00, B 20.00]"
        );
        assert_eq!(
            read_groups("counterparty_id\nA\nB".replace('\n', ending) + "\n"),
            "[A, B]"
        );
    }
    assert_csv_cases(&[("exposure,note\nA,1,first\u{2028}second\n", "[A 1.00]")]);
}

#[test]
fn a_file_without_its_line_breaks_is_refused() {
    let refusal = "the file has lost its line breaks";
    for replacement in ["", " ", "\\n", "\u{1e}"] {
        let cases = [
            (
                "counterparty_id,exposure,currency\nA,100.00,EUR\nB,20.00,EUR\n",
                refusal,
            ),
            ("counterparty_id;exposure;\nA;1,5;\n", refusal),
            ("exposure|counterparty_id|note\n100|A|x\n", refusal),
            ("counterparty_id,exposure\nA,100\n", refusal),
            (
                "\"counterparty_id\",\"exposure\",\"note\"\n\"A\",\"100\",\"x\"\n",
                refusal,
            ),
        ];
        assert_cases(&cases, |text| {
            read_amounts(text.replace('\n', replacement), json!({}))
        });
    }
    assert_csv_cases(&[
        ("exposure,noteA,100,x\nB,20,y\n", refusal),
        ("exposure,ifrs9_stage,address_2", "[]"),
        ("exposure,2026,2027\nA,1,2,3\n", "[A 1.00]"),
    ]);
}

#[test]
fn a_quoted_cell_ends_at_its_closing_quote() {
    assert_csv_cases(&[
        (
            "exposure\nA,\"1,000.00\"\nB,\"7,250",
            "line 3: a quoted cell has no matching closing quote",
        ),
        ("exposure,note\nA,1,\"said \"\"yes\"\"", "closing quote"),
        ("exposure\nA,\"100\"5\n", r#""\"100\"5" is malformed"#),
        ("exposure\nA,\"100\" 250\n", "is malformed"),
        ("exposure\n\"G\"7,1\n", "unknown counterparty_id"),
        (
            "name,exposure\nA,\"Acme\" Holdings,\"1\" \r\nB,\"\",\"2\"",
            "[A 1.00, B 2.00]",
        ),
    ]);
}

#[test]
fn a_last_line_that_is_shorter_than_all_others_is_refused() {
    let refusal = "line 5: the file may be truncated";
    let amounts = "exposure\nA,1.00\nA,1.00\nA,1.00\nB,";
    let cases = [
        ("72", refusal),
        ("7250.", refusal),
        ("7250.5", refusal),
        ("72\n", "[A 3.00, B 72.00]"),
        ("72.50", "[A 3.00, B 72.50]"),
        ("\"72\"", "[A 3.00, B 72.00]"),
    ];
    assert_cases(&cases, |end| {
        read_amounts(format!("counterparty_id,{amounts}{end}"), json!({}))
    });
    assert_csv_cases(&[
        ("exposure,ccy\nA,1,EUR\nA,1,EUR\nA,1,EUR\nB,72", refusal),
        ("exposure\nA,1.00\nA,1.5\nA,1.00\nB,72", "[A 3.50, B 72.00]"),
        (
            "exposure,note\nA,1,x\nA,1\nA,1,y\nB,72",
            "[A 3.00, B 72.00]",
        ),
    ]);
    let list = "counterparty_id,name,group_id\nA,a,G\nB,b,G\nC,c,G\nD,Del";
    assert_cases(&[(list, refusal)], |text| read_groups(text));
}

#[test]
fn stray_quotes_do_not_join_rows() {
    let refusal = "line 2: the quotes may enclose";
    assert_csv_cases(&[
        (
            "name,exposure\nA,\"Acme,100\nB,Bolt,200\nC,Tubes 5\",400\n",
            refusal,
        ),
        ("exposure,name\r\nA,1,\"\r\n\r\nB,2,\"\r\n", refusal),
        ("name,exposure\nA,\"Acme,Inc\nLondon,UK\",4\n", "[A 4.00]"),
        ("name,exposure\nA,\"Lot, 5\nLondon, UK\",4\n", "[A 4.00]"),
        ("name,exposure\nA,\"Lot,5\nLondon\",4\n", "[A 4.00]"),
        (
            "name,exposure\nA,\"Lot 1,\nLondon,UK\",4\nB,\"Po, 4\",2\n",
            "[A 4.00, B 2.00]",
        ),
        ("name,exposure\n\"A\",\"Acme,1\nB,Bolt\",4\n", "[A 4.00]"),
    ]);
    let cases = [
        ("A,\"Acme,G\nB,Tubes 5\",H", refusal),
        ("A,\"Acme, Inc.\nLondon, UK\",G", "[G]"),
    ];
    assert_cases(&cases, |rows| {
        read_groups(format!("counterparty_id,name,group_id\n{rows}\n"))
    });
}
