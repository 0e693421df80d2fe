//! What a column of units, a second column or a title says is checked too, and a list's groups stay whole.

use quorate_circuit::custom::{Input, ProgramBuilder};
use quorate_files::{InputFile, InputTarget, ListFile, ReportDefinition};

use super::*;

/// Returns the list's rows in each row of the report `definition`, as in `[(0, 0), (1, 0)]`, or the refusal.
fn resolve_rows(definition: &str, text: &str) -> String {
    let definition = format!("[[report]]\nname = 'r'\n{definition}");
    let definitions = ReportDefinition::parse_file("set", definition.as_bytes()).unwrap();
    let text = format!("counterparty_id,{text}\n");
    let (source, options) = (TableSource::Bytes(text.as_bytes()), InputOptions::default());
    ListFile::parse_table("list", source, &options, definitions).map_or_else(
        |error| error.to_string(),
        |file| format!("{:?}", Vec::from_iter(file.reports[0].rows.iter_pairs())),
    )
}

#[test]
fn a_default_group_is_refused_beside_empty_cells_and_unlisted_parents() {
    let refusal = "missing value";
    assert_cases(
        &["0", "FALSE", "0.00"].map(|text| (text, refusal)),
        |text| {
            read_groups(format!(
                "counterparty_id,group_id\nA,\nB,A\nC,{text}\nD,{text}\n"
            ))
        },
    );
    let cases = [
        ("parent_id\nA,\nB,A\nC,0", refusal),
        ("parent_id\nA,Acme Holding\nB,0", refusal),
        ("owner\nA,GRP100\nB,0", refusal),
        ("parent_id\nA,0\nB,1\nC,", "[(0, 0), (1, 1), (2, 2)]"),
        ("tenor\nA,0\nB,5y\nC,", "[(0, 0), (1, 1), (2, 2)]"),
    ];
    assert_cases(&cases, |text| {
        let heading = text.lines().next().unwrap();
        resolve_rows(&format!("group_by = '{heading}'"), text)
    });
}

#[test]
fn the_currency_in_a_column_of_units_must_be_that_of_the_job() {
    for (column, cases) in [
        (
            "scale=unit",
            [
                ("A,5,EUR m\nB,9,JPY m", "differs from"),
                ("A,5,TUSD", "another currency"),
                ("A,5,€k\nB,9,EUR", "[A 5000.00, B 9.00]"),
            ],
        ),
        (
            "exposure=exposure",
            [
                ("A,5,EUR\nB,9,JPY", "differs from"),
                ("A,5,JPY", "does not match the job"),
                ("A,5,USD\nB,9,Retail", "[A 5.00, B 9.00]"),
            ],
        ),
    ] {
        assert_cases(&cases, |rows| {
            let text = format!("counterparty_id,exposure,unit\n{rows}\n");
            let dismissal = json!({"column": format!("{column},currency=")});
            assert!(read_amounts(&text, dismissal).starts_with("[A 5"));
            read_amounts(&text, json!({"column": column}))
        });
    }
}

#[test]
fn a_second_column_of_signs_or_units_must_agree_with_the_assigned_one() {
    let cases = [
        (
            "side\nA,9,D,k,long\nB,4,C,k,long\nC,7,D,k,short",
            "\"side\" states a sign",
        ),
        (
            "multiplier\nA,9,D,k,1\nB,4,C,k,1000",
            "\"multiplier\" states the unit",
        ),
        (
            "side\nA,9,D,k,long\nB,4,C,k,short",
            "[A 9000.00, B -4000.00]",
        ),
        (
            "multiplier\nA,9,D,k,1000\nB,4,C,k,1000",
            "[A 9000.00, B -4000.00]",
        ),
    ];
    assert_cases(&cases, |text| {
        let text = format!("counterparty_id,exposure,D/C,unit,{text}\n");
        let read_file = |column| read_amounts(&text, json!({"column": column, "negative": "C"}));
        let amounts = read_file("sign=D/C,sign=,scale=,scale=unit");
        assert!(amounts.starts_with("[A 9000.00, B -4000.00"), "{amounts}");
        read_file("sign=D/C,scale=unit")
    });
}

#[test]
fn the_as_of_date_above_the_header_must_be_that_of_the_job() {
    let (refusal, amounts) = ("does not match the job", "[A 5.00]");
    let cases = [
        ("As of:,2020-01-01", refusal),
        ("As at 05.01.2027", refusal),
        ("As of,2027-01-06", amounts),
        ("As of,Q4 2026", amounts),
        ("Rates as of 2027-01-05", refusal),
        ("Rates as of 2027-01-05\nAs of 2027-01-06", amounts),
        ("Report date,2027-01-07", amounts),
    ];
    assert_dismissible_titles("as_of", &cases);
}

#[test]
fn an_unquoted_comma_in_a_name_forms_no_group() {
    let cases = [
        (
            "A,Acme, Inc.\nB,Bolt\nC,Core, Inc.",
            "line 2: the row may have an unquoted comma",
        ),
        ("A,\"Acme, Inc.\"\nB,Bolt,A", "[A]"),
        ("A, Acme\nB, Bolt, A", "[A]"),
        ("A,Acme,\nB,Bolt, A", "[A]"),
    ];
    assert_cases(&cases, |rows| {
        read_groups(format!("counterparty_id,name,group_id\n{rows}\n"))
    });
}

#[test]
fn a_filter_on_a_group_includes_its_parent() {
    let cases = [
        ("where = { group_id = 'a' }", "[(0, 0), (1, 1)]"),
        (
            "where = { parent = 'A' }\ngroup_by = 'parent'",
            "[(0, 0), (1, 0)]",
        ),
        ("where = { parent = 'A' }", "[(1, 0)]"),
        ("where = { group_id = '' }", "[(0, 0), (2, 1)]"),
    ];
    assert_cases(&cases, |definition| {
        resolve_rows(definition, "group_id,parent\nA,,\nB,A,A\nC,,")
    });
}

#[test]
fn other_spaces_neither_hide_a_row_from_a_filter_nor_split_a_group() {
    let cases = [
        (
            "where = { sector = 'real estate' }",
            "[(0, 0), (1, 1), (2, 2)]",
        ),
        ("group_by = 'sector'", "write them alike"),
    ];
    assert_cases(&cases, |definition| {
        resolve_rows(
            definition,
            "sector\nA,Real Estate\nB,Real\u{a0}Estate\nC,Real  Estate",
        )
    });
}

#[test]
fn a_program_input_named_exposure_has_the_control_total_of_its_own_rounding() {
    let mut builder = ProgramBuilder::new(["bank-01"]);
    builder.declare_list(2).unwrap();
    let amounts = builder
        .declare_list_input(Input::new("exposure", [], 0..=9))
        .unwrap();
    builder
        .declare_output("amounts", amounts, ["risk-desk"])
        .unwrap();
    let list = CounterpartyList::parse_bytes("list", b"counterparty_id\nA\n").unwrap();
    let program = builder.build_program().unwrap();
    let program = ListFile::from(list.clone())
        .bind_program("list", &program)
        .unwrap();
    let options = serde_json::from_value(json!({"round": true, "expect_total": "2"})).unwrap();
    let bytes = b"counterparty_id,exposure\nA,2.4950\n".to_vec();
    let file = InputFile::parse_bytes("bank", bytes.into(), options).unwrap();
    let input = file.parse_arrays(InputTarget::new(&program, 0, Some(&list)));
    assert_eq!(input.unwrap().arrays["exposure"], [2]);
}

#[test]
fn a_second_column_that_leaves_the_amounts_unchanged_is_accepted() {
    let cases = [
        (
            "sign\nA,\"1,250\",C,k,-\nB,20.50,D,k,+",
            "[A -1250000.00, B 20500.00]",
        ),
        (
            "multiplier\nA,9,D,k,1\nB,4,C,k,1",
            "[A 9000.00, B -4000.00]",
        ),
        (
            "side\nA,9,D,k,long\nA,4,C,k,long\nB,7,D,k,short\nB,1,C,k,short",
            "[A 5000.00, B 6000.00]",
        ),
    ];
    assert_cases(&cases, |text| {
        let text = format!("counterparty_id,exposure,D/C,unit,{text}\n");
        let column = "sign=D/C,scale=unit";
        read_amounts(text, json!({"column": column, "negative": "C"}))
    });
    let text = "counterparty_id,exposure,D/C,sign\nA,\"1,250\",C,-\nB,20.50,D,+\n";
    let options = json!({"column": "sign=D/C", "negative": "C"});
    assert_eq!(read_amounts(text, options), "[A -1250.00, B 20.50]");
}

#[test]
fn a_space_after_each_separator_is_no_unquoted_comma() {
    let rows = [
        "A, \"Acme, Inc.\", G",
        "A, 3M Company, G",
        "A, , G",
        "A,, G",
        "A,  Acme, G",
    ];
    assert_cases(&rows.map(|row| (row, "[G, B]")), |row| {
        read_groups(format!("counterparty_id, name, group_id\n{row}\nB, Bolt\n"))
    });
}

#[test]
fn the_group_zero_is_a_default_among_numeric_ids() {
    let cases = [
        ("A,0\nB,\nC,4711023\nD,5820417", "missing value"),
        ("A,0\nB,101\nC,205", "missing value"),
        ("A,0\nB,1000\nC,2000", "[0, 1000, 2000]"),
        ("A,0\nB,7\nC,123", "[0, 7, 123]"),
    ];
    assert_cases(&cases, |rows| {
        read_groups(format!("counterparty_id,group_id\n{rows}\n"))
    });
    let definition = "group_by = 'parent'\nwhere = { desk = 'x' }";
    let rows = resolve_rows(definition, "parent,desk\nA,0,x\nB,1,y\nC,123,x");
    assert_eq!(rows, "[(0, 0), (2, 1)]");
}

#[test]
fn a_currency_column_that_is_named_after_the_amounts_describes_them() {
    let cases = [
        ("EAD,EAD_CCY\nA,1,EUR\nB,2,JPY", "JPY"),
        ("EAD,EAD currency\nA,1,KZT", "KZT"),
        ("EAD,EAD_CCY_CODE\nA,1,EUR\nB,2,JPY", "JPY"),
        ("EAD,EAD_CCY_CD\nA,1,JPY", "JPY"),
        ("EAD,ead_currency_code\nA,1,EUR", "[A 1.00]"),
        ("EAD,amount_currency\nA,1,JPY", "JPY"),
        (
            "EAD,original_amount,amount_currency\nA,1,160,JPY",
            "amount_currency",
        ),
        (
            "EAD,currency,notional,amount_currency\nA,1,EUR,160,JPY",
            "amount_currency",
        ),
        ("EAD,reporting_currency,amount_currency\nA,1,EUR,JPY", "JPY"),
        (
            "EAD,currency,trade_id,amount_currency\nA,1,EUR,1001,JPY",
            "JPY",
        ),
        (
            "EAD,currency,notional,amount_currency\nA,1,EUR,$2700,USD",
            "amount_currency",
        ),
        ("EAD,limit_ccy_code\nA,1,JPY", "JPY"),
        ("EAD,EAD_CCY\nA,1,GBp", "--scale 0.01"),
        ("EAD,EAD_CCY\nA,1,eur\nB,2,", "[A 1.00, B 2.00]"),
        // Some ledgers have the amount in its original currency under that heading.
        ("EAD,EAD_CCY\nA,1,160\nB,2,2", "[A 1.00, B 2.00]"),
        ("EAD,limit_ccy\nA,1,JPY", "JPY"),
        ("EAD,unit\nA,1,EUR\nB,2,KZT", "KZT"),
        ("EAD,unit\nA,1,AMD\nB,2,PEN", "PEN"),
    ];
    assert_option_cases(json!({"column": "exposure=EAD"}), &cases);
    let text = "counterparty_id,EAD,EAD_CCY\nA,1,JPY";
    assert_eq!(
        read_amounts(text, json!({"column": "exposure=EAD,currency="})),
        "[A 1.00]"
    );
    let text = "counterparty_id,EAD (KZT)\nA,1";
    let outcome = read_amounts(text, json!({"column": "exposure=EAD (KZT)"}));
    assert!(outcome.contains("KZT"), "{outcome}");
}
