//! Subtotals and footers, and the counterparties that resemble them.

use rust_xlsxwriter::Table;

use super::*;

const SUBTOTAL_REFUSAL: &str = "the row is labelled as a total";

#[test]
fn a_subtotal_is_refused_under_any_label() {
    for label in [
        "Acme Ltd Total",
        "Total for Acme Ltd",
        "Subtotal EUR",
        "** TOTAL **",
        "Sum of exposure",
        "Total (2 loans)",
        "Acme Ltd - Sub-Total",
        "Итого",
        "Acme 合計",
    ] {
        assert_csv_cases(&[
            (
                &format!("name,exposure\nA,Acme Ltd,100\nA,Acme Ltd,200\nA,{label},300\n"),
                SUBTOTAL_REFUSAL,
            ),
            (
                &format!("name,exposure\nA,{label},300\nB,Bolt,5\na,Acme,100\nA,Acme,200\n"),
                SUBTOTAL_REFUSAL,
            ),
        ]);
    }
    assert_csv_cases(&[
        (
            "name,exposure\nA,Total SA,10\nA,Total SA,20\nA,Total SA Total,30\n",
            SUBTOTAL_REFUSAL,
        ),
        (
            "name,type,exposure\nA,Total,loan,10\nA,Total,Subtotal,10\n",
            SUBTOTAL_REFUSAL,
        ),
        (
            "type,exposure\nA,swap,7\nA,loan,10\nA,loan,20\nA,Total loans,30\n",
            SUBTOTAL_REFUSAL,
        ),
        (
            "type,exposure\nA,loan,1.01\nA,loan,1.01\nA,Total loans,2.01\n",
            SUBTOTAL_REFUSAL,
        ),
    ]);
    assert_sheet_cases(&[(
        "name|exposure\nA|Acme|1\nA|Acme|2\nA|Acme Total|3",
        SUBTOTAL_REFUSAL,
    )]);
}

#[test]
fn a_name_or_a_comment_with_the_word_total_is_accepted() {
    assert_csv_cases(&[
        (
            "name,exposure\nA,Total SA,10\nA,Total SA,10\nA,Total SA,20\n",
            "[A 40.00]",
        ),
        (
            "note,exposure\nA,,10\nA,Group total limit applies,10\n",
            "[A 20.00]",
        ),
        ("name,exposure\nA,Total SA,10\nA,,25\n", "[A 35.00]"),
        (
            "type,exposure\nA,loan,10\nA,Total Return Swap,10\n",
            "[A 20.00]",
        ),
        (
            "note,exposure\nA,,10\nA,lump sum,25\nB,sum insured,35\n",
            "[A 35.00, B 35.00]",
        ),
    ]);
}

#[test]
fn a_footer_is_refused_although_its_label_is_a_listed_id() {
    assert_csv_cases(&[
        (
            "exposure\nA,100\nB,20\n\nTOTAL,120\n",
            "line 5: the row is labelled as a total",
        ),
        (
            "exposure\nTotal,120\nA,100\nB,20\n",
            "line 2: the row is labelled as a total",
        ),
        (
            "exposure\nA,100\nB,20\nTotal,50\n",
            "[A 100.00, B 20.00, Total 50.00]",
        ),
        (
            "exposure\nA,100\nTotal,60\nTotal,40\n",
            "[A 100.00, Total 100.00]",
        ),
        (
            "name,exposure\nA,Acme,100\nTotal,Total SA,100\n",
            "[A 100.00, Total 100.00]",
        ),
    ]);
    let text = "counterparty_id,exposure\nA,100\nGrand Total,100\n";
    assert_eq!(
        read_amounts(text, json!({"skip_unknown": true})),
        "[A 100.00]"
    );
}

#[test]
fn the_footer_of_a_list_is_refused() {
    let refusal = "looks like a footer";
    let cases = [
        (
            ",name,limit\nC1,Acme,500\nC2,Beta,700\n\nTotal,,1200\n",
            "line 5: \"Total\" looks like",
        ),
        (",limit\nA,500\nB,700\nTotal,1200\n", refusal),
        (",name\nA,\nB,Beta\nCount,2\n", refusal),
        (",name\nA,Acme\nCounterparty ID,name\nB,Beta\n", refusal),
        (",name\n------,----\nA,Acme\n", "[A]"),
        (",name\nA,Acme\n------,----\n", refusal),
        ("\nA\nB\n(2 rows affected)\n", "[A, B]"),
        ("\nC1\nC2\nTotal: 2\n", refusal),
    ];
    assert_cases(&cases, |text| read_groups(format!("counterparty_id{text}")));
    let sheet = "counterparty_id|name|limit\nC1|Acme|5\nC2|Beta|7\nTotal||=SUM(C2:C3)->12";
    assert_cases(&[(sheet, refusal)], |text| {
        read_groups(build_workbook(&[text]))
    });
}

#[test]
fn a_list_may_end_with_the_counterparty_total() {
    let cases = [
        (
            ",name,limit\nC1,Acme,100\nC2,Beta,200\n\nTotal,Total SA,300\n",
            "[C1, C2, Total]",
        ),
        (
            ",limit\nShell,500\nBP,100\nTotal,700\n",
            "[Shell, BP, Total]",
        ),
        (",name\nA,Acme\nTotal,\nB,Beta\n", "[A, Total, B]"),
        (",name\nA,Acme\nTotal,Total\n", "[A, Total]"),
        (",name\nC1,Acme\nOther banks,\n", "[C1, Other banks]"),
        ("\nC1\nC2\nTOTAL\n", "[C1, C2, TOTAL]"),
        ("\nShell\nTotal SA\n", "[Shell, Total SA]"),
        ("\n\nA\n\nB\n\nTotal\n", "[A, B, Total]"),
    ];
    assert_cases(&cases, |text| read_groups(format!("counterparty_id{text}")));
}

#[test]
fn a_sum_over_another_table_is_an_amount() {
    let cases = [
        (
            "B|Total Capital SA|=SUM(Loans[ead])->700",
            "[A 100.00, B 700.00]",
        ),
        (
            "Total||=SUBTOTAL(109,loans[EAD])->700",
            "[A 100.00, Total 700.00]",
        ),
        ("Total||=SUBTOTAL(109,Book[exposure])->100", "[A 100.00]"),
        ("A||=SUBTOTAL(9,Sheet1!C2:C2)->100", "[A 100.00]"),
        (
            "A|Total return swap|=SUM(C2:C2)->100",
            "a formula over other rows",
        ),
        ("A|Acme Total|=SUM(C2:C2)->100", "[A 100.00]"),
        (
            "B|Bolt Total|=SUM(C4:C4)->5\nB|Bolt|5",
            "[A 100.00, B 5.00]",
        ),
        (
            "B|Total Capital SA|=SUM(C2:C2)->100",
            "line 3: exposure is a formula over other rows",
        ),
    ];
    assert_cases(&cases, |rows| {
        let mut workbook = Workbook::new();
        let text = format!("counterparty_id|name|exposure\nA|Acme|100\n{rows}");
        let sheet = add_sheet(&mut workbook, &text);
        sheet
            .add_table(0, 0, 1, 2, &Table::new().set_name("Book"))
            .unwrap();
        let sheet = add_sheet(&mut workbook, "loan|type|ead\nL1|x|300\nL2|x|400");
        sheet
            .add_table(0, 0, 2, 2, &Table::new().set_name("Loans"))
            .unwrap();
        read_amounts(workbook.save_to_buffer().unwrap(), json!({}))
    });
}

#[test]
fn the_subtotal_of_a_group_is_refused_under_the_id_of_a_member() {
    assert_csv_cases(&[
        (
            "name,exposure\nC,Cargo,7\nA,Acme,100\nB,Bolt,200\nA,Acme Group Total,300\n",
            "line 5: the row is labelled as a total",
        ),
        (
            "name,exposure\nA,Total of the group,300\nB,Total SA,200\nA,Acme,100\nC,Cargo,7\n",
            "line 2: the row is labelled as a total",
        ),
        (
            "name,exposure\nA,Acme,7\nB,Bolt,100\nC,Cargo,200\nA,guaranteed by Total SA,300\n",
            "[A 307.00, B 100.00, C 200.00]",
        ),
        (
            "name,exposure\nA,Total SA,100\nB,Bolt,200\nA,Total SA,300\n",
            "[A 400.00, B 200.00]",
        ),
    ]);
}

#[test]
fn a_label_that_is_also_a_name_must_have_the_sum() {
    assert_csv_cases(&[
        ("region,exposure\nA,Oise,100\nA,Somme,350\n", "[A 450.00]"),
        ("type,exposure\nA,x,1\nA,y,2\nA,Somme,3\n", SUBTOTAL_REFUSAL),
        (
            "type,exposure\nA,x,1\nA,y,2\nA,Gesamtbetrag,3\n",
            SUBTOTAL_REFUSAL,
        ),
        (
            "type,exposure\nA,loan,10\nA,Lump-sum loan,10\n",
            "[A 20.00]",
        ),
    ]);
}
