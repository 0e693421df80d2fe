//! Subtotals without the word `Total`, and the ordinary rows that are sums by coincidence.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const REFUSAL: &str = "delete the subtotal rows";

#[test]
fn a_subtotal_with_a_mark_is_refused() {
    for label in ["All", "*", "Σ", ""] {
        assert_csv_cases(&[
            (
                &format!("name,exposure\nA,Acme,100\nA,Acme,200\nA,{label},300\n"),
                "line 4: the row is labelled as a total",
            ),
            (
                &format!("Obligor,exposure\nA,{label},300\nB,Bolt,5\na,Acme,100\nA,Acme,200\n"),
                "line 2: the row is labelled as a total",
            ),
        ]);
    }
    assert_csv_cases(&[("type,exposure\nA,loan,1\nA,swap,2\nA,(all),3\n", REFUSAL)]);
    assert_sheet_cases(&[("name|exposure\nA|Acme|1\nA|Acme|2\nA|All|3", REFUSAL)]);
}

#[test]
fn a_sum_that_lacks_a_cell_of_all_other_rows_is_refused() {
    assert_csv_cases(&[
        (
            "facility,exposure\nA,F1,100\nA,F2,200\nA,,300\nB,F3,5\nB,,5\nC,F4,0\nC,,0\n",
            "line 4: the row is labelled as a total",
        ),
        (
            "facility,exposure\nA,F1,100\nA,F2,200\nA,,300\nB,,5\n",
            "[A 600.00, B 5.00]",
        ),
    ]);
}

#[test]
fn sums_without_a_mark_are_refused_only_if_they_close_most_groups() {
    let groups = "exposure\nA,100\nA,200\nA,300\nB,5\nB,7\nB,12\n";
    assert_csv_cases(&[
        (groups, REFUSAL),
        (
            &format!("{groups}C,4\nC,4\nG7,1\nG7,1\n7,2\n7,2\n"),
            REFUSAL,
        ),
        (
            &format!("{groups}C,1\nC,3\nC,4\nG7,1\n7,2\n4711,9\n-1,8\n"),
            REFUSAL,
        ),
        ("exposure\nA,3.01\nB,12\nA,1\nB,5\nA,2\nB,7\n", REFUSAL),
        (&format!("{groups}C,4\nG7,1\n7,2\n"), "[A 600.00, B 24.00,"),
        (
            &format!("{groups}C,4\nC,1\n7,2\n7,9\n"),
            "[A 600.00, B 24.00,",
        ),
        ("exposure\nA,1234.56\nA,100.07\nA,1334.63\n", "[A 2669.26]"),
        (
            "exposure\nA,9234.56\nB,7000.07\nC,16234.63\n",
            "C 16234.63]",
        ),
    ]);
}

#[test]
fn a_sum_under_an_unlisted_id_is_an_unknown_id() {
    let text = "counterparty_id,exposure\nA,9234.56\nB,7000.07\nAll,16234.63\n";
    assert!(read_amounts(text, json!({})).contains("unknown counterparty_id \"All\""));
    assert_eq!(
        read_amounts(text, json!({"skip_unknown": true})),
        "[A 9234.56, B 7000.07]"
    );
}

#[test]
fn a_control_total_confirms_that_a_sum_is_an_exposure() {
    let text = "counterparty_id,name,exposure\nA,Acme,1234.56\nA,Acme,100.07\nA,,1334.63\n";
    assert!(read_amounts(text, json!({})).contains("--expect-total"));
    assert_eq!(
        read_amounts(text, json!({"expect_total": "2669.26"})),
        "[A 2669.26]"
    );
}

#[test]
fn an_ordinary_row_may_be_the_sum_of_others() {
    assert_csv_cases(&[
        ("exposure\nA,100\nA,200\nA,300\n", "[A 600.00]"),
        ("exposure\nA,1234.57\nA,1234.57\nA,2469.14\n", "[A 4938.28]"),
        ("exposure\nA,612.37\nA,387.63\nA,1000\n", "[A 2000.00]"),
        (
            "exposure\nA,123.47\nA,987.61\nA,-987.61\nA,123.47\n",
            "[A 246.94]",
        ),
        (
            "exposure\nA,9234.56\nB,7000.07\nC,16234.63\nG7,1\n7,16234.63\n",
            "C 16234.63]",
        ),
        (
            "exposure\nA,-9999.99\nA,9999.97\nA,9999.95\nA,9999.93\n",
            "[A 19999.86]",
        ),
        (
            "type,exposure\nA,loan,100\nA,loan,200\nA,swap,300\n",
            "[A 600.00]",
        ),
        ("name,exposure\nA,Acme,300\nA,,100\nA,,200\n", "[A 600.00]"),
        ("name,exposure\nA,Acme,100\nA,,100\nA,,200\n", "[A 400.00]"),
        (
            "name,exposure\nA,Acme,1\nA,Acme,2\nA,Acme Ltd,3\nB,Bolt,4\nB,Bolt AG,5\n",
            "[A 6.00, B 9.00]",
        ),
        (
            "region,exposure\nA,EU,1\nA,US,2\nA,All,3\nB,All,9\n",
            "[A 6.00, B 9.00]",
        ),
    ]);
}

/// Returns 1 to 6 amounts per counterparty, as multiples of `unit` hundredths with up to `digit_count` digits.
fn generate_amounts(
    random: &mut impl Rng,
    id_count: usize,
    unit: i64,
    digit_count: u32,
) -> Vec<Vec<i64>> {
    let mut generate_rows = |_| {
        Vec::from_iter((0..random.random_range(1..=6)).map(|_| {
            let sign = if random.random_ratio(1, 10) { -1 } else { 1 };
            let limit = 10i64.pow(random.random_range(digit_count.div_ceil(2)..=digit_count));
            sign * unit * random.random_range(1..limit)
        }))
    };
    Vec::from_iter((0..id_count).map(&mut generate_rows))
}

fn is_accepted(amounts: &[Vec<i64>]) -> bool {
    let (mut list, mut text) = (
        "counterparty_id\n".to_owned(),
        "counterparty_id,exposure\n".to_owned(),
    );
    for (index, rows) in amounts.iter().enumerate() {
        list += &format!("C{index}\n");
        text.extend((rows.iter()).map(|&row| format!("C{index},{}\n", format_amount(row.into()))));
    }
    let list = CounterpartyList::parse_bytes("list", list.as_bytes()).unwrap();
    Exposures::parse_bytes("bank", text.as_bytes())
        .and_then(|exposures| exposures.compute_net_amounts(&list))
        .is_ok()
}

#[test]
fn random_files_are_refused_only_with_subtotals() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for (id_count, file_count) in [(30, 100), (300, 10), (10_000, 1)] {
        for (unit, digit_count) in [(100_000_000, 1), (100_000, 3), (100, 5), (1, 7), (1, 11)] {
            for _ in 0..file_count {
                let mut amounts = generate_amounts(&mut random, id_count, unit, digit_count);
                assert!(is_accepted(&amounts), "{amounts:?}");
                for rows in amounts.iter_mut().filter(|rows| rows.len() > 1) {
                    rows.push(rows.iter().sum());
                }
                assert!(!is_accepted(&amounts), "{amounts:?}");
            }
        }
    }
}

#[test]
fn the_subtotal_of_a_group_is_refused_wherever_it_is() {
    let refusal = "is labelled as a total";
    let cases = [
        ("B,UK,100\nB,UK,200\nA,Subtotal,300", refusal),
        ("B,UK,100\nC,US,7\nA,Grand Total,107", refusal),
        ("B,UK,100\nC,US,7\nA,Grand Total,300", "[A 300.00, B"),
        ("B,UK,100\nC,US,200\nA,Acme Total,300", refusal),
        ("A,Total for Acme,300\nB,UK,100\nC,US,200", refusal),
        ("A,AG,100\nB,UK,200\nA,Acme Total,301", refusal),
        ("B,UK,100\nC,US,200\nA,Total SA,300", "[A 300.00, B"),
        ("B,UK,100\nC,US,200\nA,Groupe Total,350", "[A 350.00, B"),
        ("A,Subtotal,1\nB,Subtotal,2", "[A 1.00, B 2.00]"),
    ];
    assert_cases(&cases, |rows| {
        read_amounts(
            format!("counterparty_id,name,exposure\n{rows}\n"),
            json!({}),
        )
    });
}

const NOMINALS: [i64; 11] = [10, 20, 25, 30, 50, 75, 100, 150, 200, 250, 500];

#[test]
fn round_nominals_times_one_rate_are_accepted() {
    assert_csv_cases(&[(
        "exposure\nA,922764.60\nA,1845529.21\nA,2768293.81\n",
        "[A 5536587.62]",
    )]);
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for (id_count, file_count) in [(20, 50), (300, 10), (10_000, 1)] {
        for _ in 0..file_count {
            let mut loans = generate_amounts(&mut random, id_count, 100_000, 3);
            for amount in loans.iter_mut().flatten() {
                *amount = (*amount as f64 / 1.0837).round() as i64;
            }
            let mut generate_lots = |nominals: &[i64], row_count| {
                Vec::from_iter((0..id_count).map(|_| {
                    let price = random.random_range(1e4..1e6);
                    Vec::from_iter((0..random.random_range(1..=row_count)).map(|_| {
                        (*nominals.choose(&mut random).unwrap() as f64 * price).round() as i64
                    }))
                }))
            };
            let bonds = generate_lots(&NOMINALS, 3);
            let forwards = generate_lots(&[1, 2, 3, 5, -1, -2, -3, -5], 8);
            for mut amounts in [loans, bonds, forwards] {
                assert!(is_accepted(&amounts), "{amounts:?}");
                for rows in amounts.iter_mut().filter(|rows| rows.len() > 1) {
                    rows.push(rows.iter().sum());
                }
                assert!(!is_accepted(&amounts), "{amounts:?}");
            }
        }
    }
}

/// Reads `rows` of an ID, a product, a trade ID and an amount against a list of the IDs that start with `C`.
fn check_trade_rows(rows: &[String]) -> Result<(), String> {
    let ids = rows.iter().filter_map(|row| row.split(',').next());
    let ids = BTreeSet::from_iter(ids.filter(|id| id.starts_with('C')));
    let list = format!("counterparty_id\n{}\n", Vec::from_iter(ids).join("\n"));
    let list = CounterpartyList::parse_bytes("list", list.as_bytes()).unwrap();
    let text = format!(
        "counterparty_id,product,trade_id,exposure\n{}\n",
        rows.join("\n")
    );
    Exposures::parse_bytes("bank", text.as_bytes())
        .and_then(|exposures| exposures.compute_net_amounts(&list))
        .map(drop)
        .map_err(|error| error.to_string())
}

#[track_caller]
fn assert_refused_in_both_orders(mut rows: Vec<String>) {
    for _ in 0..2 {
        let outcome = check_trade_rows(&rows);
        assert!(
            outcome.as_ref().is_err_and(|error| error.contains(REFUSAL)),
            "the subtotals count: {outcome:?}"
        );
        rows.reverse();
    }
}

#[test]
fn a_rollup_of_round_amounts_is_refused() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    for id_count in [5, 20, 200, 5_000] {
        for (marker, has_id_totals) in [("", true), ("All", true), ("", false)] {
            let mut rows = Vec::new();
            for id in 0..id_count {
                let mut total = 0;
                for product in &["loan", "bond", "swap"][..random.random_range(1..=3)] {
                    let mut subtotal = 0;
                    for _ in 0..random.random_range(1..=3) {
                        let amount = NOMINALS.choose(&mut random).unwrap() * 10_000;
                        rows.push(format!("C{id},{product},T{},{amount}", rows.len()));
                        subtotal += amount;
                    }
                    rows.push(format!("C{id},{product},{marker},{subtotal}"));
                    total += subtotal;
                }
                rows.extend(has_id_totals.then(|| format!("C{id},{marker},{marker},{total}")));
            }
            assert_refused_in_both_orders(rows);
        }
    }
}

/// Returns the round loans of each group's subsidiaries, each time followed by their sum.
fn generate_group_rows(group_count: usize, parent_prefix: &str, parent_cells: &str) -> Vec<String> {
    let mut random = ChaCha8Rng::seed_from_u64(4);
    let mut rows = Vec::new();
    for group in 0..group_count {
        let mut total = 0;
        for member in 0..random.random_range(2..=4) {
            let amount = NOMINALS.choose(&mut random).unwrap() * 10_000;
            rows.push(format!("C{group}-{member},loan,T1,{amount}"));
            total += amount;
        }
        rows.push(format!("{parent_prefix}{group},{parent_cells},{total}"));
    }
    rows
}

#[test]
fn round_group_subtotals_under_the_ids_of_parents_are_refused() {
    for group_count in [3, 5, 500, 2_000] {
        assert_refused_in_both_orders(generate_group_rows(group_count, "C", ","));
    }
    let error = check_trade_rows(&generate_group_rows(5, "P", ",")).unwrap_err();
    assert!(error.contains("unknown counterparty_id"), "{error}");
}

#[test]
fn round_group_subtotals_without_any_mark_are_refused() {
    assert_refused_in_both_orders(generate_group_rows(500, "C", "loan,T1"));
}

#[test]
fn round_amounts_with_random_empty_cells_are_accepted() {
    let mut random = ChaCha8Rng::seed_from_u64(5);
    let standard_amounts = [[1; 30].as_slice(), &[2, 3]].concat();
    for (row_count, file_count) in [(10, 50), (100, 20), (5_000, 1)] {
        for amounts in [&NOMINALS[..], &[1, 2, 3, 4, 5], &standard_amounts] {
            for empty_share in [0.05, 0.3, 0.8].repeat(file_count) {
                let rows = Vec::from_iter((0..row_count).map(|id| {
                    let trade_id = ["T1", ""][usize::from(random.random_bool(empty_share))];
                    let amount = amounts.choose(&mut random).unwrap() * 10_000;
                    format!("C{id},loan,{trade_id},{amount}")
                }));
                assert_eq!(check_trade_rows(&rows), Ok(()), "{rows:?}");
            }
        }
    }
}

#[test]
fn one_sum_with_the_form_of_a_detail_row_is_an_exposure() {
    let cases = [
        "principal due,T1,88213457.19|interest due,T1,12345678.58|instalment due,T1,100559135.77",
        "gross,T1,100559135.77|loan,T1,88213457.19|interest,T1,12345678.58|guarantee,T1,-100559135.77",
        "loan,T1,100559135.77|of which drawn,T1,88213457.19|of which undrawn,T1,12345678.58",
        "facility,T7,100559135.77|tranche,T8,88213457.19|tranche,T9,12345678.58",
    ];
    let mut random = ChaCha8Rng::seed_from_u64(6);
    let ordinary_rows = Vec::from_iter((0..200).map(|index| {
        let amount = format_amount(random.random_range(100_000..10_000_000));
        format!("C{},loan,T{},{amount}", 1 + index / 2, 10 + index)
    }));
    assert_eq!(check_trade_rows(&ordinary_rows), Ok(()));
    for case in cases {
        let rows = case.split('|').map(|row| format!("C0,{row}"));
        assert_eq!(
            check_trade_rows(&Vec::from_iter(rows.chain(ordinary_rows.clone()))),
            Ok(())
        );
    }
}

#[test]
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

#[test]
fn a_placeholder_marks_a_subtotal_as_an_empty_cell_does() {
    for placeholder in ["NULL", "null", "\\N", "NA", "-"] {
        let read_rows = |rows: &str| {
            let text = format!("counterparty_id,facility_id,exposure\n{rows}");
            read_amounts(text.replace('?', placeholder), json!({}))
        };
        let cases = [
            ("A,F1,100\nA,?,300\nA,F2,200\nB,F3,5\nB,?,5\n", REFUSAL),
            ("A,F1,100\nA,?,300\nA,F2,200\nB,?,5\n", "[A 600.00, B 5.00]"),
            // Placeholders in ordinary rows do not hide the empty cells of the subtotals.
            ("A,F1,100\nA,,307\nA,?,200\nA,?,3\nA,?,4\n", REFUSAL),
        ];
        assert_cases(&cases, read_rows);
        let text = format!(
            "facility_id,collateral_id,exposure\nA,F1,K1,1\nA,F2,K2,2\nA,F3,{placeholder},3\n"
        );
        assert_csv_cases(&[(&text, "[A 6.00]")]);
        for heading in ["customer_account_no,collateral_id", "facility_id,parent_id"] {
            assert_csv_cases(&[(
                &text.replace("facility_id,collateral_id", heading),
                "[A 6.00]",
            )]);
        }
        for heading in ["name", "parent_id", "branch_id"] {
            assert_csv_cases(&[(&text.replace("facility_id", heading), REFUSAL)]);
        }
    }
}
