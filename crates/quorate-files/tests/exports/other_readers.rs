//! A list's numbers, a program's columns, its scalars and its positional file have the checks of a bank's file.

use quorate_circuit::custom::{Input, Notation, ProgramBuilder};
use quorate_files::{
    InputFile, InputTarget, ListFile, ListFileOptions, MemoryCell, ProgramInput, ReportDefinition,
};

use super::*;

/// Reads `bytes` for a job in EUR whose program has `loan` and `swap` by ID and the scalar `capital`, or
/// without `has_list` only that scalar. `swap` has no decimal places.
fn read_input(bytes: &[u8], has_list: bool, options: Value) -> Result<ProgramInput, String> {
    let mut builder = ProgramBuilder::new(["bank-01"]);
    let range = -1_000_000_000..=1_000_000_000;
    if has_list {
        builder.declare_list(10).unwrap();
        let loan = Input::new("loan", [], range.clone()).with_notation(Notation::Decimal(1));
        builder.declare_list_input(loan).unwrap();
        (builder.declare_list_input(Input::new("swap", [], range.clone()))).unwrap();
    }
    let capital = (builder.declare_input(Input::new("capital", [], range))).unwrap();
    (builder.declare_output("capital", capital, ["risk-desk"])).unwrap();
    let mut program = builder.build_program().unwrap();
    let list = CounterpartyList::parse_bytes("list", b"counterparty_id\nA\nB\n-7\n").unwrap();
    if has_list {
        program = (ListFile::from(list.clone()).bind_program("list", &program)).unwrap();
    }
    let target = InputTarget {
        currency: Some("EUR"),
        ..InputTarget::new(&program, 0, has_list.then_some(&list))
    };
    let options = serde_json::from_value(options).unwrap();
    InputFile::parse_bytes("bank", bytes.to_vec().into(), options)
        .and_then(|file| file.parse_arrays(target))
        .map_err(|error| error.to_string())
}

/// Returns the arrays of [`read_input`], as in `{"capital": [9]}`, or the refusal.
fn read_arrays(bytes: impl AsRef<[u8]>, has_list: bool, options: Value) -> String {
    read_input(bytes.as_ref(), has_list, options)
        .map_or_else(|error| error, |input| format!("{:?}", input.arrays))
}

#[test]
fn a_stated_unit_of_a_limit_is_refused_until_it_is_dismissed() {
    for (text, heading) in [
        ("counterparty_id|Limit (EUR m)\nA|250", "Limit (EUR m)"),
        ("In EUR millions\ncounterparty_id|limit\nA|250", "limit"),
        ("counterparty_id|limit|unit\nA|250|millions", "limit"),
        ("counterparty_id|limit|limit_unit\nA|250|M", "limit"),
        ("counterparty_id|limit\nA|250~0\" TEUR\"", "limit"),
    ] {
        let bytes = build_workbook(&[text]);
        let definitions = [ReportDefinition {
            above: Some(heading.to_owned()),
            ..ReportDefinition::default()
        }];
        let read_list = |named: &ListFileOptions, kept: &ListFileOptions| {
            let source = TableSource::Bytes(&bytes);
            ListFile::parse_amended_table("list", source, named, kept, &definitions)
        };
        let mut options = ListFileOptions::default();
        let refusal = read_list(&options, &options).unwrap_err().to_string();
        assert!(refusal.contains("--column scale= "), "{text}: {refusal}");
        options.column = Some("scale=".to_owned());
        let kept = (read_list(&options, &ListFileOptions::default()).unwrap()).options;
        let file = read_list(&ListFileOptions::default(), &kept).unwrap();
        assert_eq!(file.reports[0].limits_hundredths, Some(vec![25_000]));
    }
}

#[test]
fn the_limits_of_the_selected_rows_must_be_in_the_currency_of_the_job() {
    let cases = [
        ("limit", "differs from"),
        ("limit, currency=usd", "expected EUR"),
        ("limit, currency=eur", "accepted"),
        ("limit_eur", "accepted"),
        ("limit_usd", "another currency"),
    ];
    assert_cases(&cases, |case| {
        let (heading, currency) = case.split_once(", currency=").unzip();
        let heading = heading.unwrap_or(case);
        let definition = ReportDefinition {
            above: Some(heading.to_owned()),
            filter: FromIterator::from_iter(
                (currency.into_iter()).map(|code| ("currency".to_owned(), code.to_owned())),
            ),
            ..ReportDefinition::default()
        };
        let text = format!("counterparty_id,currency,{heading}\nA,EUR,5\nB,USD,7\n");
        let (source, options) = (TableSource::Bytes(text.as_bytes()), InputOptions::default());
        let file = ListFile::parse_table("list", source, &options, vec![definition]).unwrap();
        file.check_currency(None).unwrap();
        (file.check_currency(Some("EUR")))
            .map_or_else(|error| error.to_string(), |()| "accepted".into())
    });
}

#[test]
fn one_scale_needs_the_same_unit_for_every_column() {
    let cases = [
        ("loan (EUR k),swap (EUR m)", "states the unit 1000000"),
        (
            "loan (EUR k),swap (EUR)",
            "column swap (EUR): the file states a unit for other amounts",
        ),
        ("loan (EUR k),swap (TEUR)", r#""swap": [2000]"#),
        ("drawn,swaps", r#""swap": [2000]"#),
    ];
    let mut builder = ProgramBuilder::new(["bank-01"]);
    builder.declare_list(2).unwrap();
    let [_, swaps] = ["loan", "swap"].map(|name| {
        builder
            .declare_list_input(Input::new(name, [], 0..=9000))
            .unwrap()
    });
    builder
        .declare_output("swaps", swaps, ["risk-desk"])
        .unwrap();
    let list = CounterpartyList::parse_bytes("list", b"counterparty_id\nA\n").unwrap();
    let program = ListFile::from(list.clone())
        .bind_program("list", &builder.build_program().unwrap())
        .unwrap();
    assert_cases(&cases, |headings| {
        let text = format!("counterparty_id,{headings}\nA,1,2\n");
        let column = format!("loan={}", headings.replace(',', ",swap="));
        let options = serde_json::from_value(json!({"scale": "1000", "column": column})).unwrap();
        (InputTarget::new(&program, 0, Some(&list)).parse_table(
            "bank",
            TableSource::Bytes(text.as_bytes()),
            &options,
            &list,
        ))
        .map_or_else(
            |error| error.to_string(),
            |input| format!("{:?}", input.arrays),
        )
    });
}

#[test]
fn a_positional_file_and_a_scalar_have_the_checks_of_units_and_currencies() {
    let cases = [
        ("In EUR millions\ninput,value\ncapital,9\n", "states a unit"),
        ("input,value,unit\ncapital,9,EUR m\n", "states a unit"),
        ("input,value,currency\ncapital,9,TEUR\n", "states a unit"),
        ("input,value,D/C\ncapital,9,C\n", "states a sign"),
        (
            "Amounts in JPY\ninput,value\ncapital,9\n",
            "another currency",
        ),
        ("Amounts in EUR\ninput,value,unit\ncapital,9,HQ\n", "[9]"),
    ];
    assert_cases(&cases, |text| {
        let options = json!({"scale": "1", "column": "scale=,sign=,currency="});
        assert_eq!(read_arrays(text, false, options), r#"{"capital": [9]}"#);
        read_arrays(text, false, json!({}))
    });
    let cases = [
        ("Capital (EUR m)", "states a unit"),
        ("Capital (USD)", "another currency"),
        ("Capital (EUR)", "[9]"),
    ];
    assert_cases(&cases, |heading| {
        let text = format!("counterparty_id,loan,swap,{heading}\nA,1,2,9\n");
        read_arrays(text, true, json!({"column": format!("capital={heading}")}))
    });
}

#[test]
fn a_control_total_confirms_only_its_own_column() {
    let text = "counterparty_id,product,loan,swap,capital\n\
        A,loan,10,0,9\nA,IRS,0,5,\nA,FX,0,7,\nA,Subtotal swaps,0,12,\n";
    let cases = [
        ("loan=10", "labelled as a total"),
        ("swap=24", "[24, 0, 0]"),
    ];
    assert_cases(&cases, |total| {
        read_arrays(text, true, json!({"expect_total": total}))
    });
}

#[test]
fn the_skipped_ids_of_every_sheet_are_reported() {
    let bytes = build_workbook(&[
        "counterparty_id|loan|capital\nA|1|9\nX|2\nY|3",
        "counterparty_id|swap\nB|4\nx|5",
    ]);
    let input = read_input(&bytes, true, json!({"skip_unknown": true})).unwrap();
    assert_eq!(input.skipped_ids, ["X", "Y"]);
    assert_eq!(input.id_count, 4);
    assert_eq!(input.layout.ignored_sheets, [""; 0]);
}

#[test]
fn an_input_by_id_is_rounded_once() {
    let cases = [
        ("0.1490,2.4950", r#""loan": [1, 0, 0], "swap": [2, 0, 0]"#),
        ("-0.15,-2.5", r#""loan": [-2, 0, 0], "swap": [-3, 0, 0]"#),
        ("0,2.4999999999999996", r#""swap": [3, 0, 0]"#),
        ("0,2.4999995", r#""swap": [2, 0, 0]"#),
    ];
    assert_cases(&cases, |amounts| {
        let text = format!("counterparty_id,capital,loan,swap\nA,9,{amounts}\n");
        read_arrays(text, true, json!({"round": true}))
    });
}

#[test]
fn only_the_cells_of_a_file_are_unescaped() {
    let list = CounterpartyList::parse_bytes("list", b"counterparty_id\n''-2\n'-2\n-7\n").unwrap();
    let exposures = Exposures::from_rows("rows", [("'-2", "1"), ("-2", "2"), ("'-7", "4")]);
    let amounts = exposures.unwrap().compute_net_amounts(&list).unwrap();
    assert_eq!(amounts, [100, 200, 400]);
    let ids = vec![MemoryCell::Text("'-2".to_owned())];
    let columns = [("counterparty_id".to_owned(), ids)];
    let source = TableSource::Columns(&columns);
    let file = ListFile::parse_table("frame", source, &InputOptions::default(), Vec::new());
    assert_eq!(file.unwrap().list.get_counterparty(0).id, "'-2");
}

#[test]
fn a_scalar_has_the_signs_of_its_own_column_only() {
    let cases = [
        ("capital_sign\nA,1,2,9,negative", "states a sign"),
        ("capital_sign\nA,1,2,-9,negative", "[-9]"),
        ("capital_sign\nA,1,2,9,positive", "[9]"),
        ("sign\nA,-1,-2,9,negative", "[9]"),
    ];
    assert_cases(&cases, |text| {
        let text = format!("counterparty_id,loan,swap,capital,{text}\n");
        assert!(read_arrays(&text, true, json!({"column": "sign="})).contains("9]"));
        read_arrays(text, true, json!({}))
    });
}
