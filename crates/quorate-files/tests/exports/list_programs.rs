//! The lists, the input files and the results of programs with inputs by ID.

use std::collections::BTreeMap;

use quorate_circuit::custom::{CustomProgram, Input, ListColumn, Notation, ProgramBuilder};
use quorate_files::{
    CounterpartyList, InputFile, InputOptions, InputTarget, ListFile, OutputFormat, OutputIds,
    ProgramResult, ReportDefinition, TableSource,
};

type TestResult<T = ()> = Result<T, Box<dyn std::error::Error>>;

const LIST: &str = "counterparty_id,weight\nA,1\n=B,2\nC,3\nD,4\n";
const CLEAN_FILE: &str = "counterparty_id,loan,swap,capital\nC,1.50,7,9\nA,2,3,9\nc,-0.25,1,9\n";

fn bind_program(list: &str) -> TestResult<(CustomProgram, CounterpartyList)> {
    let mut builder = ProgramBuilder::new(["bank-01"]);
    builder.declare_list(10)?;
    let loan = Input::new("loan", [], -9000..=9000).with_notation(Notation::Decimal(2));
    builder.declare_list_input(loan)?;
    let swaps = builder.declare_list_input(Input::new("swap", [], 0..=99))?;
    builder.declare_input(Input::new("capital", [], 1..=99))?;
    let weights = builder.read_list_column(ListColumn {
        name: "weight".to_owned(),
        minimum: 0,
        maximum: 5,
        decimal_place_count: 0,
    })?;
    let weighted = builder.multiply_arrays(swaps, weights)?;
    builder.declare_output("weighted", weighted, ["risk-desk"])?;
    let program = builder.build_program()?;
    let definitions = ReportDefinition::list_for_program(program.get_list().ok_or("no list")?);
    let source = TableSource::Bytes(list.as_bytes());
    let mut file = ListFile::parse_table("list", source, &InputOptions::default(), definitions)?;
    Ok((file.bind_program("list", &program)?, file.list))
}

/// Returns the elements of `loan`, `swap` and `capital`.
fn read_values(content: &str, options: InputOptions) -> TestResult<Vec<i64>> {
    let (program, list) = bind_program(LIST)?;
    let file = InputFile::parse_bytes("in.csv", content.as_bytes().to_vec().into(), options)?;
    let target = InputTarget {
        currency: Some("EUR"),
        is_series: true,
        ..InputTarget::new(&program, 0, Some(&list))
    };
    Ok(program.flatten_input(0, &file.parse_arrays(target)?.arrays)?)
}

fn expect_total(text: &str) -> InputOptions {
    InputOptions {
        expect_total: Some(text.to_owned()),
        ..InputOptions::default()
    }
}

#[test]
fn every_form_of_a_file_gives_the_net_amounts_in_the_order_of_the_list() -> TestResult {
    let expected = [200, 0, 125, 0, 3, 0, 8, 0, 9];
    assert_eq!(read_values(CLEAN_FILE, InputOptions::default())?, expected);
    assert_eq!(
        read_values(CLEAN_FILE, expect_total("loan=3.25,swap=11"))?,
        expected
    );
    let export = "Daily export\n\nCapital;LEI;Swap;Drawn\n;C;7;1,50\n9;A;3;2\n;c;1;(0,25)\n";
    let options = InputOptions {
        column: Some("loan=Drawn,counterparty_id=LEI".to_owned()),
        ..expect_total("loan=3,25")
    };
    assert_eq!(read_values(export, options)?, expected);
    Ok(())
}

#[test]
fn a_column_exposure_that_the_program_does_not_read_is_ignored() -> TestResult {
    for exposure in ["107.1234", "", "n/a"] {
        let content = format!("counterparty_id,loan,swap,capital,exposure\nA,2,3,9,{exposure}\n");
        assert_eq!(
            read_values(&content, InputOptions::default())?,
            [200, 0, 0, 0, 3, 0, 0, 0, 9]
        );
    }
    Ok(())
}

#[test]
fn a_bad_amount_beside_columns_of_text_is_refused_without_the_job() {
    let bytes = b"counterparty_id,name,exposure,note\nA,Acme,n/a,\nB,3,5,\n".to_vec();
    let outcome = InputFile::parse_bytes("in.csv", bytes.into(), InputOptions::default());
    assert_eq!(outcome.err().map(|error| error.line), Some(Some(2)));
}

#[test]
fn each_column_has_the_checks_of_an_exposure_file() {
    let assert_refusal = |content: &str, options, cause: &str| {
        let error = read_values(content, options).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    };
    for (old, new, cause) in [
        ("A,2,3", "X,2,3", "line 3: unknown counterparty_id \"X\""),
        ("A,2,3", "A,2,x", "in.csv, column swap, line 3"),
        (
            "A,2,3",
            "A,2,3.5",
            "line 3: the net swap of \"A\" has more than 0 decimal places",
        ),
        (
            "1.50,7",
            "1.50,99",
            "line 4: the net swap of \"C\" is out of range: expected 0 to 99",
        ),
        (
            "3,9",
            "3,8",
            "line 3: capital is one value for the whole file, but differs from line 2",
        ),
        (",9\n", ",\n", "capital has 0 values"),
        ("swap", "swaps", "column swap"),
        (
            "counterparty_id",
            "In thousands\ncounterparty_id",
            "--scale",
        ),
        (
            CLEAN_FILE,
            "counterparty_id,loan,swap,capital,currency\nA,1,0,9,USD\n",
            "USD",
        ),
        (
            "C,1.50,7,9\nA,2,3,9\nc,-0.25,1,9",
            "A,0,0,9",
            "--allow-empty",
        ),
    ] {
        assert_refusal(
            &CLEAN_FILE.replace(old, new),
            InputOptions::default(),
            cause,
        );
    }
    assert_refusal(CLEAN_FILE, expect_total("loan=3.25,swap=12"), "column swap");
    assert_refusal(CLEAN_FILE, expect_total("3.25"), "NAME=VALUE");
    let options = InputOptions {
        column: Some("swap=loan".to_owned()),
        ..InputOptions::default()
    };
    assert_refusal(CLEAN_FILE, options, "swap needs a heading of its own");
    let options = InputOptions {
        scale: Some("10".to_owned()),
        ..InputOptions::default()
    };
    assert_refusal(CLEAN_FILE, options, "cannot have a scale");
}

#[test]
fn a_list_must_have_the_numbers_that_the_program_declares() {
    for (cell, cause) in [
        ("C,6", "weight of \"C\" is out of range: expected 0 to 5"),
        ("C,", "line 4: \"weight\" is empty"),
    ] {
        let error = bind_program(&LIST.replace("C,3", cell))
            .unwrap_err()
            .to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_result_names_its_rows_and_keeps_their_ids_as_text() -> TestResult {
    let (program, list) = bind_program(LIST)?;
    let bytes = CLEAN_FILE.as_bytes().to_vec().into();
    let file = InputFile::parse_bytes("in.csv", bytes, InputOptions::default())?;
    let input = file.parse_arrays(InputTarget::new(&program, 0, Some(&list)))?;
    let outputs = program.evaluate_outputs(&BTreeMap::from([(0, input.arrays)]))?;
    let result = ProgramResult {
        ids: OutputIds::label_outputs(&program, &list, &outputs),
        outputs,
        ..ProgramResult::default()
    };
    assert_eq!(
        result.render_text(OutputFormat::Csv),
        "output,index,value,id\nweighted,0,3,A\nweighted,1,0,'=B\nweighted,2,24,C\nweighted,3,0,D\n"
    );
    Ok(())
}

/// Returns the swap of a `case`, which is an option, `|` and a file. The program also has `first_input`, a name and a shape.
pub(super) fn read_swap(first_input: (&str, &[usize]), case: &str) -> TestResult<String> {
    let (option, text) = case.split_once('|').unwrap();
    read_swap_file(
        first_input,
        option,
        text.replace("ID", "counterparty_id").into_bytes(),
    )
}

pub(super) fn read_swap_file(
    first_input: (&str, &[usize]),
    option: &str,
    bytes: Vec<u8>,
) -> TestResult<String> {
    let options = match option.split_once('=') {
        Some(("sign", _)) if bytes.contains(&b'+') => serde_json::json!({"column": option}),
        Some(("sign", _)) => serde_json::json!({"column": option, "negative": "Cr"}),
        Some(_) if option.starts_with("1000,") => {
            serde_json::json!({"scale": "1000", "column": option[5..]})
        }
        Some(_) => serde_json::json!({"column": option}),
        None => serde_json::json!({"scale": option}),
    };
    let mut builder = ProgramBuilder::new(["bank-01"]);
    builder.declare_list(10)?;
    for (name, shape) in [first_input, ("swap", &[])] {
        let input = Input::new(name, shape.to_vec(), -9_000_000..=9_000_000);
        let input = builder.declare_list_input(input)?;
        builder.declare_output(name, input, ["risk-desk"])?;
    }
    let source = TableSource::Bytes(b"counterparty_id\nA\n");
    let mut list = ListFile::parse_table("list", source, &InputOptions::default(), Vec::new())?;
    let program = list.bind_program("list", &builder.build_program()?)?;
    let file = InputFile::parse_bytes("in.csv", bytes.into(), serde_json::from_value(options)?)?;
    let target = InputTarget {
        currency: Some("EUR"),
        ..InputTarget::new(&program, 0, Some(&list.list))
    };
    Ok(format!("{:?}", file.parse_arrays(target)?.arrays["swap"]))
}

#[test]
fn the_unit_or_sign_of_one_input_is_not_applied_to_another() {
    let partial = "a unit for other amounts but not for these";
    let cases = [
        (
            "scale=loan_unit|ID,loan,loan_unit,swap,swap_unit\nA,1,EUR k,2,EUR",
            "[2]",
        ),
        (
            "scale=loan_unit|ID,loan,loan_unit,swap\nA,1,EUR k,2",
            partial,
        ),
        ("1000|ID,loan,loan_unit,swap\nA,1,EUR k,2", partial),
        (
            "scale=loan_unit|ID,loan,loan_unit,swap,swap_unit\nA,1,EUR k,2,EUR k",
            "[2000]",
        ),
        ("scale=loan_unit|ID,loan,loan_unit,swap\nA,1,EUR,2", "[2]"),
        ("scale=unit|ID,loan,swap,unit\nA,1,2,EUR k", "[2000]"),
        (
            "1000|Loans in EUR k\nSwaps in EUR m\nID,loan,swap\nA,1,2",
            "Swaps in EUR m",
        ),
        (
            "1000|Loans in EUR k, swaps in EUR m\nID,loan,swap\nA,1,2",
            "swaps in EUR m",
        ),
        (
            "1000|Loans in EUR k\nSwaps in EUR\nID,loan,swap\nA,1,2",
            partial,
        ),
        (
            "1000|Loans in EUR k\nSwaps in EUR k\nID,loan,swap\nA,1,2",
            "[2000]",
        ),
        (
            "1000|Loans and swaps in EUR k\nID,loan,swap\nA,1,2",
            "[2000]",
        ),
        ("1000|Trading book in EUR k\nID,loan,swap\nA,1,2", "[2000]"),
        ("1000|,EUR k,EUR\nID,loan,swap\nA,1,2", partial),
        ("1000|,EUR k,EUR k\nID,loan,swap\nA,1,2", "[2000]"),
        (
            "sign=exposure_sign,loan=exposure|ID,exposure,exposure_sign,swap\nA,1,Cr,2",
            "has the signs of",
        ),
        (
            "sign=loan_amount_sign,loan=loan_amount,swap=loan_value|ID,loan_amount,loan_amount_sign,loan_value\nA,1,Cr,2",
            "has the signs of",
        ),
        (
            "scale=exposure_unit,loan=exposure|ID,exposure,exposure_unit,swap\nA,1,EUR k,2",
            partial,
        ),
        (
            "1000,loan=exposure|Exposures in EUR thousands; swaps in EUR\nID,exposure,swap\nA,1,2",
            partial,
        ),
        (
            "1000,loan=exposure|Exposures and swaps in EUR thousands\nID,exposure,swap\nA,1,2",
            "[2000]",
        ),
        (
            "1000,loan=exposure|Exposure report in EUR thousands\nID,exposure,swap\nA,1,2",
            "[2000]",
        ),
        (
            "1000,loan=amount|All amounts in EUR thousands\nID,amount,swap\nA,1,2",
            "[2000]",
        ),
        (
            "1000|Loan, swap and fee amounts in EUR thousands\nID,loan,swap\nA,1,2",
            "[2000]",
        ),
        (
            "1000|\"Loan, swap and fee amounts in EUR thousands\"\nID,loan,swap\nA,1,2",
            "[2000]",
        ),
        ("1000|,thousands,units\nID,loan,swap\nA,1,2", partial),
        ("1000|,thousands,thousands\nID,loan,swap\nA,1,2", "[2000]"),
        (
            "1000|Loan amounts in EUR thousands\nID,loan,swap\nA,1,2",
            partial,
        ),
        (
            "1000|All amounts in EUR thousands\nID,loan,swap\nA,1,2",
            "[2000]",
        ),
        (
            "scale=loans_unit|ID,loan,loans_unit,swap\nA,1,EUR k,2",
            partial,
        ),
        (
            "sign=loan_sign,loan=loan_amount,swap=swap_amount|ID,loan_amount,loan_sign,swap_amount\nA,1,Cr,2",
            "has the signs of",
        ),
        (
            "sign=amount_sign,loan=loan_amount,swap=swap_amount|ID,loan_amount,amount_sign,swap_amount\nA,1,Cr,2",
            "[-2]",
        ),
        (
            "sign=loan_sign|ID,loan,loan_sign,swap\nA,1,Cr,2",
            "\"loan_sign\" has the signs of",
        ),
        (
            "sign=loan_sign|ID,loan,loan_sign,swap,swap_sign\nA,1,Cr,2,Cr",
            "[-2]",
        ),
        ("sign=sign|ID,loan,swap,sign\nA,1,2,Cr", "[-2]"),
        (
            "1|ID,loan,loan_currency,swap,swap_currency\nA,1,EUR,2,JPY",
            "JPY",
        ),
    ];
    super::assert_cases(&cases, |case| {
        read_swap(("loan", &[]), case).unwrap_or_else(|error| error.to_string())
    });
}
