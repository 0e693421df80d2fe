//! A program's file states a unit, a sign or a currency for each of its inputs.

use super::list_programs::{read_swap, read_swap_file};
use super::*;

const PARTIAL_SCALE: &str = "a unit for other amounts but not for these";

fn assert_swaps(first_input: (&str, &[usize]), cases: &[(&str, &str)]) {
    assert_cases(cases, |case| {
        read_swap(first_input, case).unwrap_or_else(|error| error.to_string())
    });
}

/// Reads a swap of 2 with `--scale 1000` under each title.
fn assert_titles(first_name: &str, cases: &[(&str, &str)]) {
    assert_cases(cases, |title| {
        let case = format!("1000|{title}\nID,{first_name},swap\nA,1,2");
        read_swap((first_name, &[]), &case).unwrap_or_else(|error| error.to_string())
    });
}

#[test]
fn each_input_has_the_signs_and_units_of_its_own_column() {
    assert_swaps(
        ("loan", &[]),
        &[
            (
                "sign=loan_sign|ID,loan,loan_sign,swap,swap_sign\nA,1,-,2,+\nA,5,+,7,+",
                "[9]",
            ),
            (
                "sign=loan_sign|ID,loan,loan_sign,swap,swap_sign\nA,1,-,2,+\nA,5,+,7,-",
                "[-5]",
            ),
            (
                "sign=swap_dc|ID,loan,loan_dc,swap,swap_dc\nA,1,Cr,2,Dr\nA,5,Dr,7,Cr",
                "[-5]",
            ),
            (
                "sign=loan_dc|ID,Loan,Loan DC,Swap,Swap DC\nA,1,Cr,2,Dr\nA,5,Dr,7,Cr",
                "[-5]",
            ),
            (
                "1|ID,loan,swap,swap_dc\nA,1,2,D\nA,5,7,C",
                "--column sign=swap_dc",
            ),
            ("1|ID,loan,swap,swap_cd\nA,1,2,D\nA,5,7,C", "[9]"),
            ("1|ID,loan,swap,swap_type\nA,1,2,D\nA,5,7,C", "[9]"),
            (
                "scale=loan_unit|ID,loan,loan_unit,swap,swap_unit\nA,1,k,2,k\nA,5,m,7,m",
                "[7002000]",
            ),
            (
                "scale=loan_unit|ID,loan,loan_unit,swap,swap_unit\nA,1,EUR k,2,EUR m",
                "[2000000]",
            ),
            (
                "scale=loan_unit|ID,loan,loan_unit,swap,swap_unit\nA,1,EUR k,2,USD k",
                "USD k",
            ),
            (
                "1000|ID,loan,loan_unit,swap,swap_unit\nA,1,EUR k,2,EUR m",
                "EUR m",
            ),
            (
                "1000|Amounts in EUR k\nID,loan,swap,swap_unit\nA,1,2,units",
                PARTIAL_SCALE,
            ),
            (
                "1000|Amounts in EUR k\nID,loan,swap,swap_unit\nA,1,2,EUR",
                PARTIAL_SCALE,
            ),
            (
                "1000|In thousands\nID,loan,loan_unit,swap,swap_unit\nA,1,EUR,2,EUR",
                "[2000]",
            ),
            (
                "loan=loan_amount,swap=swap_amount|ID,loan_amount,swap_amount,swap_currency\nA,1,2,USD",
                "USD",
            ),
            (
                "loan=loan_amount,swap=swap_amount|ID,loan_amount,swap_amount,swap_currency\nA,1,2,EUR",
                "[2]",
            ),
        ],
    );
}

#[test]
fn an_assigned_currency_of_one_input_hides_none_of_another() {
    let header = "currency=loan_currency|ID,loan,loan_currency,swap,swap_currency";
    assert_swaps(
        ("loan", &[]),
        &[
            (&format!("{header}\nA,1,EUR,2,USD"), "USD"),
            (&format!("{header}\nA,1,EUR,2,EUR"), "[2]"),
        ],
    );
}

#[test]
fn a_text_names_an_input_with_a_shape_or_another_heading() {
    assert_swaps(
        ("loss", &[2]),
        &[
            (
                "sign=loss_sign|ID,loss_0,loss_1,swap,loss_sign\nA,1,5,2,Cr",
                "has the signs of",
            ),
            (
                "sign=loss_sign|ID,loss_0,loss_1,swap,loss_sign,swap_sign\nA,1,5,2,Cr,Dr",
                "[2]",
            ),
            (
                "sign=loss_0_sign|ID,loss_0,loss_1,swap,loss_0_sign,swap_sign\nA,1,5,2,Cr,Dr",
                "would also negate \"loss_1\"",
            ),
            (
                "scale=loss_unit|ID,loss_0,loss_1,swap,loss_unit\nA,1,5,2,thousands",
                PARTIAL_SCALE,
            ),
            (
                "1000|Loss in EUR thousands\nID,loss_0,loss_1,swap\nA,1,5,2",
                PARTIAL_SCALE,
            ),
            (
                "1000|Losses and swaps in EUR k\nID,loss_0,loss_1,swap\nA,1,5,2",
                "[2000]",
            ),
            ("1|ID,loss_0,loss_1,swap,loss_ccy\nA,1,5,2,USD", "USD"),
        ],
    );
    assert_swaps(
        ("loan", &[]),
        &[
            (
                "1000,loan=Drawn|Loans in EUR k\nID,Drawn,swap\nA,1,2",
                PARTIAL_SCALE,
            ),
            (
                "loan=Drawn|ID,Drawn,loan_unit,swap\nA,1,EUR k,2",
                "--column scale=loan_unit",
            ),
        ],
    );
    assert_swaps(
        ("swap_fee", &[]),
        &[
            (
                "sign=swap_fee_sign|ID,swap_fee,swap_fee_sign,swap\nA,1,Cr,2",
                "has the signs of",
            ),
            (
                "1000|Swap fees and swaps in EUR k\nID,swap_fee,swap\nA,1,2",
                "[2000]",
            ),
        ],
    );
}

#[test]
fn a_title_about_one_input_overrides_a_general_one() {
    assert_titles(
        "loan",
        &[
            ("Amounts in EUR thousands\nSwaps in EUR", PARTIAL_SCALE),
            ("Amounts in EUR thousands (swaps in EUR)", PARTIAL_SCALE),
            ("Amounts in thousands; swaps in units", PARTIAL_SCALE),
            (
                "Amounts in EUR thousands (swaps in millions)",
                "swaps in millions",
            ),
            (
                "Amounts in EUR millions (swaps in thousands)",
                "Amounts in EUR millions",
            ),
            (
                "LOANS IN EUR THOUSANDS\nSWAPS IN EUR MILLIONS",
                "SWAPS IN EUR MILLIONS",
            ),
            (
                "Loans are in EUR thousands\nSwaps are in EUR millions",
                "Swaps are in EUR millions",
            ),
            (
                "Gross loans in EUR k and net swaps in EUR m",
                "net swaps in EUR m",
            ),
            ("Loans (EUR k) and swaps (EUR m)", "swaps (EUR m)"),
            ("Loans in EUR k; swaps in USD k", "USD"),
            ("Loans in EUR k, swaps in USD k", "USD"),
        ],
    );
    assert_titles("loss", &[("Losses in EUR thousands", PARTIAL_SCALE)]);
    assert_titles(
        "security",
        &[("Securities in EUR thousands", PARTIAL_SCALE)],
    );
}

#[test]
fn a_title_with_one_unit_for_all_inputs_is_accepted() {
    let titles = [
        "Loans and swaps by counterparty in EUR thousands",
        "Bank AG: loans and swaps in EUR thousands",
        "Gross loans and swaps in EUR thousands",
        "Loans and interest rate swaps in EUR thousands",
        "Loan book and swaps in EUR thousands",
        "Loans (EUR k) and swaps (EUR k)",
        "Loans and swaps in EUR (thousands)",
        "Loans and swaps in EUR 1.000",
        "Loans and swaps in EUR\nAmounts in EUR thousands",
        "Loans in EUR, amounts in thousands",
        "Loan book report in EUR thousands",
        "Summary of loans in EUR thousands",
        "Amounts in EUR thousands\nSwap limits in EUR millions",
        "Amounts in EUR thousands\nSwaps in the trading book",
        "Amounts in EUR thousands\nSwaps in EUR thousands",
        "Amounts in EUR thousands\nSwaps in USD are converted daily",
    ];
    assert_titles("loan", &titles.map(|title| (title, "[2000]")));
}

/// Each case has the option `scale`, and the name and the title of the loans' sheet and of the swaps' sheet.
#[test]
fn each_sheet_has_its_own_unit_and_currency() {
    let cases = [
        (
            "1000|A|Amounts in EUR thousands|B|Amounts in EUR",
            PARTIAL_SCALE,
        ),
        (
            "1000|A|in EUR thousands|B|Notional in EUR millions",
            "Notional in EUR millions",
        ),
        ("1000|Loans in EUR k||Swaps in EUR|", PARTIAL_SCALE),
        ("1|Loans in EUR||Swaps in USD|", "USD"),
        ("1|A|Amounts in EUR|B|Amounts in USD", "USD"),
        (
            "1000|A|Amounts in EUR thousands|B|Amounts in EUR thousands",
            "[2000]",
        ),
        ("1000|A|Amounts in EUR thousands|B|", "[2000]"),
        ("1000|A|Amounts in thousands|B|Amounts in EUR", "[2000]"),
        ("1000|Loans in EUR k||Swaps in EUR k|", "[2000]"),
        ("1000|Loans||Swaps|", "[2000]"),
        (
            "1000|A|Amounts in EUR thousands|B|Amounts in units",
            PARTIAL_SCALE,
        ),
    ];
    assert_cases(&cases, |case| {
        let (parts, mut workbook) = (Vec::from_iter(case.split('|')), Workbook::new());
        for (sheet, heading) in parts[1..].chunks(2).zip(["loan", "swap"]) {
            let text = format!("{}\ncounterparty_id|{heading}\nA|2", sheet[1]);
            add_sheet(&mut workbook, &text).set_name(sheet[0]).unwrap();
        }
        read_swap_file(("loan", &[]), parts[0], workbook.save_to_buffer().unwrap())
            .unwrap_or_else(|error| error.to_string())
    });
}

#[test]
fn a_column_of_signs_may_be_named_after_the_amounts_of_a_report() {
    let cases = [
        ("EAD,EAD_sign\nA,5,1\nB,7,-1", "--column sign=EAD_sign"),
        ("EAD,EAD_sign\nA,5,\nB,7,-", "--column sign=EAD_sign"),
        (
            "net_exposure,net_exposure_sign\nA,5,D\nB,7,C",
            "--column sign=",
        ),
        ("MtM,MtM D/C\nA,5,D\nB,7,C", "--column sign="),
        ("Saldo,Saldo S/H\nA,5,S\nB,7,H", "--column sign="),
        ("EAD,EAD_sign\nA,5,1\nB,-7,-1", "[A 5.00, B -7.00]"),
        (
            "credit_exposure,debit_credit\nA,5,D\nB,7,C",
            "--column sign=debit_credit",
        ),
        (
            "credit_amount,credit_debit_code\nA,5,1\nB,7,-1",
            "--column sign=",
        ),
        (
            "market_value,currency,market_currency\nA,5,EUR,USD\nB,7,EUR,GBP",
            "USD",
        ),
        ("book_value,book_ccy\nA,5,USD\nB,7,USD", "USD"),
        ("loan_amount,loan_ccy\nA,5,USD\nB,7,JPY", "USD"),
        ("Balance Amt,Balance Currency\nA,5,USD\nB,7,USD", "USD"),
        ("loan_amount,loan_ccy\nA,5,EUR\nB,7,EUR", "[A 5.00, B 7.00]"),
        ("EAD,EAD_class\nA,5,D\nB,7,C", "[A 5.00, B 7.00]"),
    ];
    assert_cases(&cases, |text| {
        let column = format!("exposure={}", text.split(',').next().unwrap());
        read_amounts(
            format!("counterparty_id,{text}\n"),
            json!({"column": column}),
        )
    });
}

#[test]
fn a_list_may_describe_its_limits_in_words_of_signs() {
    let (accepted, refused) = ("accepted", "--column sign=");
    let cases = [
        ("|limit_type|long|short", accepted),
        ("|limit_change|+|-", accepted),
        ("|type|C|D", accepted),
        ("|screening_indicator|negative|positive", accepted),
        (
            "Limits in EUR\nTotal assets in EUR bn|total_assets|12|7",
            accepted,
        ),
        (
            "Limits in EUR\nTrading book in EUR bn|total_assets|12|7",
            "--column scale=",
        ),
        (
            "Total assets in EUR bn|total_assets|12|7",
            "--column scale=",
        ),
        ("|sign|+|-", refused),
        ("|limit_sign|1|-1", refused),
        ("|D/C|D|C", refused),
        ("|side|long|short", refused),
    ];
    assert_cases(&cases, |case| {
        let [title, heading, first, second] = Vec::from_iter(case.split('|'))[..] else {
            unreachable!()
        };
        let text =
            format!("{title}\ncounterparty_id,limit,{heading}\nA,100,{first}\nB,500,{second}\n");
        let definitions = vec![quorate_files::ReportDefinition {
            above: Some("limit".to_owned()),
            ..Default::default()
        }];
        let source = quorate_files::TableSource::Bytes(text.as_bytes());
        quorate_files::ListFile::parse_table("list", source, &InputOptions::default(), definitions)
            .map_or_else(|error| error.to_string(), |_| accepted.into())
    });
}

#[test]
fn no_form_of_a_statement_about_one_input_is_ignored() {
    let disagreement = "disagree";
    assert_swaps(
        ("loan", &[]),
        &[
            (
                "sign=sign|ID,loan,swap,sign,swap_sign\nA,1,2,-,+\nA,3,4,+,-",
                disagreement,
            ),
            (
                "sign=sign|ID,loan,swap,sign,swap_sign\nA,1,2,-,-\nA,3,4,+,+",
                "[2]",
            ),
            (
                "scale=unit|ID,loan,swap,unit,swap_unit\nA,1,2,EUR k,EUR",
                disagreement,
            ),
            (
                "scale=unit|ID,loan,swap,unit,swap_unit\nA,1,2,EUR k,EUR k",
                "[2000]",
            ),
            (
                "sign=loan_side|ID,loan,loan_side,swap,swap_side\nA,1,Cr,2,short",
                "short",
            ),
            (
                "1000|ID,loan,swap\nA,1,2\nLoan amounts in EUR thousands",
                PARTIAL_SCALE,
            ),
            (
                "1000|ID,loan,swap\nA,1,2\nLoan amounts in EUR k\nSwap amounts in EUR k",
                "[2000]",
            ),
        ],
    );
    assert_swaps(
        ("credit", &[]),
        &[
            (
                "1|ID,credit,swap,debit_credit\nA,1,2,D\nA,3,4,C",
                "--column sign=debit_credit",
            ),
            (
                "sign=debit_credit|ID,credit,swap,debit_credit\nA,1,2,Cr",
                "[-2]",
            ),
        ],
    );
    assert_titles(
        "loan",
        &[
            ("Loans EUR k, swaps EUR m", "swaps EUR m"),
            ("Loans EUR k; swaps EUR", PARTIAL_SCALE),
            ("Loans EUR k, swaps EUR k", "[2000]"),
            ("Loans and swaps EUR thousands", "[2000]"),
            (
                "EUR thousands (loans), EUR millions (swaps)",
                "EUR millions (swaps)",
            ),
            ("Amounts in EUR thousands\n,EUR k,EUR", PARTIAL_SCALE),
            ("Amounts in thousands\n,EUR,EUR", "[2000]"),
            (
                "\"EUR thousands (loans), EUR millions (swaps)\"",
                "EUR millions (swaps)",
            ),
        ],
    );
}
