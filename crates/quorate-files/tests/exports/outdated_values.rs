//! A saved value is compared with its formula across sheets, and accepted wherever spreadsheets may differ.

use super::*;

const REFUSAL: &str = "is not the result of its formula";
const TRADES: &str = "trade|amount|desk|code\nx1|10|FX|B\nx2|20|FX|A\nx1|5|IR|B\nx3|=B2*4->40|IR";

/// Reads the `row` of a table beside the sheet `trades`.
fn read_row(row: &str, trades: &str, options: Value) -> String {
    let bytes = build_workbook(&[&format!("counterparty_id|exposure|key\n{row}"), trades]);
    read_amounts(bytes, options)
}

fn read_with_trades(row: &str, trades: &str) -> String {
    read_row(row, trades, json!({"sheet": "Sheet1"}))
}

#[test]
fn an_amount_must_be_the_result_of_its_lookup_condition_or_reference() {
    for (formula, result) in [
        ("Sheet2!B3", 20),
        ("+'Sheet2'!$B$2*2", 20),
        ("SUM(Sheet2!B:B)", 75),
        ("VLOOKUP(C2,Sheet2!A:B,2,FALSE)", 10),
        ("VLOOKUP(\"x\"&2,Sheet2!$A$2:$D$5,2,0)", 20),
        ("IFERROR(VLOOKUP(\"x9\",Sheet2!A:B,2,FALSE()),3)", 3),
        ("_xlfn.XLOOKUP(C2,Sheet2!A2:A5,Sheet2!B2:B5)", 10),
        ("_xlfn.XLOOKUP(C2,Sheet2!A5:A5,Sheet2!B5:B5,4)", 4),
        ("INDEX(Sheet2!B2:B5,MATCH(C2,Sheet2!A2:A5,0))", 10),
        ("INDEX(Sheet2!A:D,MATCH(\"x3\",Sheet2!A:A,0),2)", 40),
        ("SUMIF(Sheet2!A:A,C2,Sheet2!B:B)", 15),
        ("SUMIFS(Sheet2!B:B,Sheet2!A:A,C2,Sheet2!C:C,\"IR\")", 5),
        ("IF(C2=\"x1\",Sheet2!B2,NPV(1,2))", 10),
        ("IF(AND(C2<>\"\",Sheet2!B2>=11),1,2)", 2),
        ("IF(OR(D2=\"\",Sheet2!B2<0),1,2)", 1),
        ("IF(Sheet2!B2>0,Sheet2!B2)", 10),
        ("VLOOKUP(C2,Sheet2!A:B,2,)", 10),
        ("LOOKUP(Sheet2!B5,{0,20,50},{5,7,9})", 7),
        ("LOOKUP(20,Sheet2!B2:B3,Sheet2!B4:B5)", 40),
        ("VLOOKUP(19.5,Sheet2!B2:D3,1)", 10),
        ("VLOOKUP(25,Sheet2!B2:D3,1,TRUE)", 20),
        ("INDEX(Sheet2!B4:B5,MATCH(12,Sheet2!B2:B3,1))", 5),
        ("SUMPRODUCT(Sheet2!B2:B3,Sheet2!B4:B5)", 850),
        ("PRODUCT(Sheet2!B2:B3)/AVERAGE(Sheet2!B3,30)", 8),
        ("ROUNDUP(Sheet2!B2/3,0)+ROUNDDOWN(Sheet2!B3/3,0)", 10),
        ("INT(-Sheet2!B2/3)+TRUNC(Sheet2!B3/3)", 2),
        ("INDEX(Sheet2!B:B,MATCH(C2,Sheet2!A:A,FALSE))", 10),
        ("_xlfn.XLOOKUP(C2,Sheet2!A:A,Sheet2!B:B,0,0,1)", 10),
        ("IFNA(_xlfn.XLOOKUP(\"x9\",Sheet2!A:A,Sheet2!B:B,,,1),3)", 3),
    ] {
        let (saved, expected) = (
            [result, result + 1].map(|value| value.to_string()),
            format!("[A {result}.00]"),
        );
        assert_cases(&[(&saved[0], &expected), (&saved[1], REFUSAL)], |saved| {
            read_with_trades(&format!("A|={formula}->{saved}|x1"), TRADES)
        });
    }
    let row = "A|=VLOOKUP(C2,Sheet2!A:B,2,0)->10|x9";
    assert!(read_with_trades(row, TRADES).contains(REFUSAL));
}

#[test]
fn an_outdated_formula_is_found_behind_a_reference() {
    let (row, trades) = ("A|=Sheet2!B5->40", TRADES.replace("|10|", "|11|"));
    let refusal = read_with_trades(row, &trades);
    assert!(
        refusal.contains("line 2: the saved value of B5 in the sheet \"Sheet2\" "),
        "{refusal}"
    );
}

#[test]
fn an_id_must_be_the_result_of_its_formula_despite_a_control_total() {
    let cases = [
        ("=\"G\"&C2->G7|5|7", "[G7 5.00]"),
        ("=\"G\"&C2->G7|5|8", REFUSAL),
        (
            "=CONCATENATE(UPPER(LEFT(C2,1)),RIGHT(C2,1))->G7|5|g-8",
            REFUSAL,
        ),
        ("=VLOOKUP(C2,Sheet2!A:D,4,0)->B|5|x1", "[B 5.00]"),
        ("=VLOOKUP(C2,Sheet2!A:D,4,0)->B|5|x2", REFUSAL),
        ("=C2->4711|5|4711", "[4711 5.00]"),
        ("=C2->4711|5|4712", REFUSAL),
    ];
    assert_cases(&cases, |row| {
        read_row(row, TRADES, json!({"sheet": "Sheet1", "expect_total": "5"}))
    });
}

#[test]
fn a_formula_keeps_its_saved_value_where_spreadsheets_may_differ() {
    // Each case has a formula, its key, and the first row of the other sheet.
    for (formula, key, trade) in [
        ("VLOOKUP(C2,Sheet2!A:B,2,0)", "ab", "AB|1"),
        ("VLOOKUP(C2,Sheet2!A:B,2,0)", "ab", "ab |1"),
        ("VLOOKUP(C2,Sheet2!A:B,2,0)", "a*", "ab|1"),
        ("VLOOKUP(C2,Sheet2!A:B,2,0)", "Strasse", "Straße|1"),
        ("VLOOKUP(C2,Sheet2!A:B,2,TRUE)", "ab", "ab|1"),
        ("VLOOKUP(C2,Sheet2!A:B,2)", "ab", "ab|1"),
        ("VLOOKUP(C2,Sheet2!A2:B4,2)", "4", "3|1\n9|2\n1|3"),
        ("VLOOKUP(C2+0.2,Sheet2!A2:B3,2)", "0.1", "0|7\n0.3|2"),
        ("ROUNDUP(C2*10,0)", "0.7000000000000001", "ab|1"),
        ("INDEX(Sheet2!B:B,MATCH(C2,Sheet2!A:A,TRUE))", "ab", "ab|1"),
        (
            "_xlfn.XLOOKUP(C2,Sheet2!A:A,Sheet2!B:B,0,0,-1)",
            "ab",
            "ab|1",
        ),
        ("VLOOKUP(C2&\"\",Sheet2!A:B,2,0)", "12", "12|1"),
        ("SUMIF(Sheet2!A:A,\"007\",Sheet2!B:B)", "", "7|1"),
        (
            "SUMIF(Sheet2!A:A,\"31-Dec-2026\",Sheet2!B:B)",
            "",
            "46387|1",
        ),
        ("SUMIF(Sheet2!A:A,C2,Sheet2!B:B)", "46387", "31-Dec-2026|1"),
        ("SUMIF(Sheet2!A:A,C2,Sheet2!B:B)", ">0", "5|1"),
        ("SUMIF(Sheet2!A:A,C2,Sheet2!B2)", "ab", "ab|1"),
        ("SUMIF(Sheet2!A:A,C2,Sheet2!B:B)", "ab", "ab|=[1]Data!A1->0"),
        ("IF(C2=\"\",Sheet2!B2,7)", " ", "ab|1"),
        ("IF(C2>0,7,Sheet2!B2)", "n/a", "ab|1"),
        ("IF(C2+0.2-0.3=0,7,Sheet2!B2)", "0.1", "ab|1"),
        ("SUM(Sheet2:Sheet3!B2)", "", "ab|1"),
        ("[1]Sheet2!B2", "", "ab|1"),
    ] {
        let (row, trades) = (
            format!("A|={formula}->7|{key}"),
            format!("trade|amount\n{trade}"),
        );
        assert_eq!(
            read_with_trades(&row, &trades),
            "[A 7.00]",
            "{row}, {trade}"
        );
    }
}

#[test]
fn the_lookups_of_a_long_table_fit_the_bound_on_work() {
    let trades = String::from_iter((0..8000).map(|id| format!("x{id}|{}\n", id + 1)));
    let rows = (0..8000).map(|id| {
        let saved = id + 1 + usize::from(id == 7999);
        format!(
            "A|=SUMIF(Sheet2!A:A,C{},Sheet2!B:B)->{saved}|x{id}\n",
            id + 2
        )
    });
    let refusal = read_with_trades(&String::from_iter(rows), &trades);
    assert!(refusal.contains("the saved value of B8001 "), "{refusal}");
}

#[test]
fn a_lookup_in_a_named_table_is_computed() {
    for (formula, result) in [
        ("VLOOKUP(C2,Trades,2,FALSE)", 10),
        ("VLOOKUP(C2,Trades[],2,FALSE)", 10),
        ("VLOOKUP(C2,Trades[#All],2,FALSE)", 10),
        ("VLOOKUP(C2,Trades[[#Data],[trade]:[amount]],2,FALSE)", 10),
        ("MATCH(C2,Trades[[#All],[trade]],0)", 2),
        ("INDEX(Trades[#Data],2,2)", 20),
    ] {
        let read_saved_value = |saved: i32| {
            let mut workbook = Workbook::new();
            let rows = format!("counterparty_id|exposure|key\nA|={formula}->{saved}|x1");
            add_sheet(&mut workbook, &rows);
            let table = rust_xlsxwriter::Table::new().set_name("Trades");
            (add_sheet(&mut workbook, TRADES).add_table(0, 0, 4, 3, &table)).unwrap();
            let bytes = workbook.save_to_buffer().unwrap();
            read_amounts(bytes, json!({"sheet": "Sheet1"}))
        };
        assert_eq!(read_saved_value(result), format!("[A {result}.00]"));
        assert!(read_saved_value(result + 1).contains(REFUSAL), "{formula}");
    }
}

#[test]
fn a_lookup_in_the_own_table_is_no_total() {
    let mut workbook = Workbook::new();
    let rows = "counterparty_id|exposure|rate\nA|=2*VLOOKUP(A3,Loans[],3,FALSE)->6|1\nB|5|3";
    let table = rust_xlsxwriter::Table::new().set_name("Loans");
    (add_sheet(&mut workbook, rows).add_table(0, 0, 2, 2, &table)).unwrap();
    let amounts = read_amounts(workbook.save_to_buffer().unwrap(), json!({}));
    assert_eq!(amounts, "[A 6.00, B 5.00]");
}
