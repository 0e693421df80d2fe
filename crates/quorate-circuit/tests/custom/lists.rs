//! Programs over a counterparty list.

use std::collections::BTreeMap;

use quorate_circuit::custom::{
    Array, BankInput, CustomProgram, Input, ListContent, ListGroups, ProgramBuilder, Reduction,
};
use quorate_circuit::report::RowMap;
use quorate_circuit::{Program, ProgramContext, ProgramError, evaluate_cleartext};

use crate::{BANKS, TestResult, create_context, evaluate_both_ways};

const MAX_ROW_COUNT: usize = 6;

/// Returns a builder with the totals of an input that has two columns.
fn create_builder() -> TestResult<(ProgramBuilder, Array)> {
    let mut builder = ProgramBuilder::new(BANKS);
    builder.declare_list(MAX_ROW_COUNT)?;
    let amounts =
        builder.declare_list_input(Input::new("amount", [2], -99..=99).with_default(0))?;
    let totals = builder.sum_axes(amounts, &[0])?;
    Ok((builder, totals))
}

/// Outputs the totals, their sums by sector for each row, and the median of the rows' larger totals.
fn build_program() -> TestResult<CustomProgram> {
    let (mut builder, totals) = create_builder()?;
    let columns = builder.transpose_array(totals, &[1, 0])?;
    let sums = builder.sum_groups(columns, "sector", 3)?;
    let sums = builder.reshape_array(sums, [2, 1, 3])?;
    let larger = builder.reduce_axes(Reduction::Maximum, totals, Some(&[1]))?;
    for (name, array) in [
        ("total", totals),
        ("sum", builder.expand_groups(sums)?),
        ("median", builder.compute_quantile(larger, [1, 2], 0)?),
    ] {
        builder.declare_output(name, array, ["risk-desk"])?;
    }
    Ok(builder.build_program()?)
}

fn build_content(sectors: &[usize]) -> ListContent {
    let groups = ListGroups {
        ids: (0..=*sectors.iter().max().unwrap_or(&0))
            .map(|index| index.to_string())
            .collect(),
        indices: sectors.into(),
    };
    ListContent {
        row_count: sectors.len(),
        numbers: BTreeMap::new(),
        groups: BTreeMap::from([("sector".to_owned(), groups)]),
    }
}

fn build_input(amounts: &[i64]) -> BankInput {
    BankInput::from([("amount".to_owned(), amounts.to_vec())])
}

#[test]
fn one_program_fits_lists_of_any_length() -> TestResult {
    let program = build_program()?;
    let evaluate_list = |sectors, amounts| {
        let bound = program.bind_list(build_content(sectors))?;
        assert_eq!(bound.to_json(), program.to_json());
        let source = serde_json::to_string(&bound)?;
        let file = format!(r#"{{"format":"quorate-program","version":1,"program":{source}}}"#);
        let error = CustomProgram::from_json(file.as_bytes()).unwrap_err();
        assert!(error.to_string().contains("content of a list"), "{error}");
        evaluate_both_ways(&bound, &BTreeMap::from([(1, build_input(amounts))]))
    };
    assert_eq!(
        evaluate_list(&[0], &[4, -5])?,
        [vec![4, -5], vec![4, -5], vec![4]]
    );
    assert_eq!(
        evaluate_list(&[0, 1, 0], &[1, 2, 30, 4, 5, 60])?[1..],
        [vec![6, 30, 6, 62, 4, 62], vec![30]]
    );
    for (sectors, cause) in [
        (&[0; 7][..], "7 counterparties"),
        (&[0, 1, 2, 3], "4 groups"),
    ] {
        let error = program.bind_list(build_content(sectors)).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
    Ok(())
}

#[test]
fn a_carried_input_is_mapped_to_the_rows_of_the_new_list() -> TestResult {
    let old = build_program()?.bind_list(build_content(&[0, 0]))?;
    let new = old.bind_list(build_content(&[0, 1, 0]))?;
    let parts = BTreeMap::from([
        (0, new.encode_input(0, &[10, 20, 30, 40, 50, 60])?),
        (2, old.encode_input(2, &[1, 2, 3, 4])?),
    ]);
    let evaluate_map = |targets: [Option<usize>; 2]| {
        let context = ProgramContext {
            input_maps: BTreeMap::from([(2, RowMap::new(targets, 3).into())]),
            ..create_context(vec![0, 2])
        };
        evaluate_cleartext(&Program::Custom(new.clone()), &context, &parts)
    };
    let outputs = new.decode_output(0, &evaluate_map([Some(2), Some(0)])?[0])?;
    assert_eq!(outputs[0].values, [13, 24, 30, 40, 51, 62]);
    // A sum of two rows could leave the declared range.
    assert!(evaluate_map([Some(1), Some(1)]).is_err());
    Ok(())
}

#[test]
fn a_divisor_per_group_is_inverted_once_per_group() -> TestResult {
    let build_shares = |is_expanded_last: bool| -> TestResult<_> {
        let (mut builder, totals) = create_builder()?;
        let sums = builder.sum_groups(totals, "sector", 2)?;
        let mut divisors = builder.expand_groups(sums)?;
        if !is_expanded_last {
            divisors = builder.reshape_array(divisors, [MAX_ROW_COUNT, 2])?;
        }
        let shares = builder.divide_arrays(totals, divisors, 100, None)?;
        builder.declare_output("share", shares, ["risk-desk"])?;
        let program = (builder.build_program()?).bind_list(build_content(&[0, 1, 0, 0, 1, 0]))?;
        let amounts = build_input(&[1, 0, 3, -4, 2, 0, 3, 0, 9, 1, 4, 0]);
        let outputs = evaluate_both_ways(&program, &BTreeMap::from([(0, amounts)]))?;
        assert_eq!(outputs[0], [10, 0, 25, 133, 20, 0, 30, 0, 75, -34, 40, 0]);
        Ok((Program::Custom(program).estimate_cost(&create_context(vec![0]))?).opened_bytes)
    };
    assert!(2 * build_shares(true)? < build_shares(false)?);
    Ok(())
}

#[test]
fn an_operation_that_depends_on_a_position_in_the_list_is_refused() -> TestResult {
    let (mut builder, totals) = create_builder()?;
    let rows = builder.sum_axes(totals, &[1])?;
    let constant = builder.create_constant([MAX_ROW_COUNT], [0, 1, 2, 3, 4, 5])?;
    let sectors = builder.sum_groups(rows, "sector", MAX_ROW_COUNT)?;
    let (_, indices) = builder.find_top_k(rows, 2)?;
    builder.take_along_axis(rows, indices, 0)?;
    let outcomes: [Result<_, ProgramError>; 11] = [
        builder.add_arrays(rows, constant),
        builder.add_arrays(rows, sectors),
        builder.multiply_matrices(constant, totals),
        builder.slice_array(rows, 0, 0..2, 1),
        builder.take_indices(totals, 0, [1]),
        builder.concatenate_arrays(&[rows, rows], 0),
        builder.reshape_array(totals, [2, MAX_ROW_COUNT]),
        builder.select_ranks(rows, [0], 0),
        builder.take_along_axis(rows, constant, 0),
        builder.take_along_axis(constant, indices, 0),
        builder.take_along_axis(sectors, indices, 0),
    ];
    for (index, outcome) in outcomes.into_iter().enumerate() {
        let error = outcome.unwrap_err().to_string();
        assert!(error.contains("the list"), "case {index}: {error}");
    }
    let error = builder
        .declare_list_input(Input::new("rate", [], 1..=9))
        .unwrap_err();
    assert!(error.to_string().contains("must include 0"));
    builder.declare_output("row", rows, ["risk-desk"])?;
    builder.build_program()?;
    Ok(())
}

#[test]
fn the_bounds_of_the_builder_hold_for_every_list() -> TestResult {
    let mut builder = ProgramBuilder::new(BANKS);
    let row_count = builder.declare_list(MAX_ROW_COUNT)?;
    let amounts = builder.declare_list_input(Input::new("amount", [], 0..=9).with_default(0))?;
    let totals = builder.reduce_axes(Reduction::Maximum, amounts, Some(&[0]))?;
    let terms = builder.add_arrays(totals, row_count)?;
    let sums = builder.sum_groups(terms, "sector", MAX_ROW_COUNT)?;
    let arrays = [
        row_count,
        sums,
        builder.sum_axes(terms, &[0])?,
        builder.multiply_matrices(terms, terms)?,
    ];
    let mut ranges = Vec::new();
    for (index, array) in arrays.into_iter().enumerate() {
        let array_type = builder.get_type(array)?;
        ranges.push(array_type.minimum..=array_type.maximum);
        builder.declare_output(&format!("output_{index}"), array, ["risk-desk"])?;
    }
    let program = builder.build_program()?;
    for (length, amount) in [(1, 0), (MAX_ROW_COUNT, 9)] {
        let bound = program.bind_list(build_content(&vec![0; length]))?;
        let inputs = BTreeMap::from([(1, build_input(&vec![amount; length]))]);
        for (values, range) in evaluate_both_ways(&bound, &inputs)?.iter().zip(&ranges) {
            assert!(range.contains(&values[0]), "{values:?} is not in {range:?}");
        }
    }
    Ok(())
}
