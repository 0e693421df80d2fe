//! Programs, inputs and plans that are refused.

use std::fmt::Debug;

use quorate_circuit::custom::{BankInput, Input, MAX_MAGNITUDE, ProgramBuilder};
use quorate_circuit::{Program, ProgramError};

use crate::{BANKS, Example, TestResult, create_context};

#[track_caller]
pub fn assert_refused(result: Result<impl Debug, impl ToString + Debug>, expected: &str) {
    let message = result.expect_err(expected).to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn a_possible_overflow_names_its_operation() -> TestResult {
    let mut example = Example::new();
    let wide = example.add_input(&[2], &[-MAX_MAGNITUDE, MAX_MAGNITUDE])?;
    let narrow = example.add_input(&[2], &[1, (1 << 30) - 1])?;
    let builder = &mut example.builder;
    assert_refused(
        builder.add_arrays(wide, narrow),
        "operation 2 (add): the result could overflow",
    );
    assert_refused(
        builder.multiply_arrays(wide, wide),
        "(multiply): the result could overflow",
    );
    assert_refused(
        builder.sum_axes(wide, &[0]),
        "(sum): the result could overflow",
    );
    assert_refused(
        builder.multiply_matrices(narrow, narrow),
        "(matrix_product): the result could overflow",
    );
    assert_refused(
        builder.test_less(wide, narrow),
        "(less): the comparison could overflow",
    );
    assert_refused(
        builder.mark_top_k(wide, 1),
        "(top_k_mask): the comparison could overflow",
    );
    assert_refused(
        builder.divide_array(wide, 10),
        "(divide): the division could overflow",
    );
    let square = builder.multiply_arrays(narrow, narrow)?;
    example.evaluate_arrays(&[square, wide])?;
    Ok(())
}

#[test]
fn malformed_operations_are_refused() -> TestResult {
    let mut example = Example::new();
    let (pair, triple) = (
        example.add_input(&[2], &[0, 2])?,
        example.add_input(&[3], &[0, 1, 2])?,
    );
    let builder = &mut example.builder;
    assert_refused(
        builder.add_arrays(pair, triple),
        "[2] and [3] do not broadcast",
    );
    assert_refused(
        builder.multiply_matrices(pair, triple),
        "have no matrix product",
    );
    assert_refused(
        builder.select_elements(pair, pair, pair),
        "the condition ranges over [0, 2]",
    );
    assert_refused(builder.sum_axes(pair, &[-2]), "has no axis -2");
    assert_refused(builder.divide_array(pair, 0), "the divisor is 0");
    assert_refused(builder.find_top_k(pair, 3), "count is 3, expected 1 to 2");
    assert_refused(builder.reshape_array(pair, [3]), "differ in size");
    assert_refused(builder.take_indices(pair, 0, [2]), "an index is 2");
    assert_refused(
        builder.broadcast_array(pair, [usize::MAX, 2]),
        "expected 1 to 16777216 elements",
    );
    assert_refused(
        builder.declare_input(Input::new("x", [], 0..=1).with_bank("bank-04")),
        "\"bank-04\" is not one of",
    );
    Ok(())
}

#[test]
fn a_program_that_costs_too_much_is_refused() -> TestResult {
    let mut example = Example::new();
    let column = example.add_input(&[4096, 1], &[0, 1].repeat(2048))?;
    let row = example.builder.reshape_array(column, [4096])?;
    let is_less = example.builder.test_less(column, row)?;
    let is_equal = example.builder.test_equal(column, row)?;
    let counts = [is_less, is_equal].map(|flags| example.builder.sum_axes(flags, &[0]).unwrap());
    assert_refused(
        example.build_program(&counts)?.count_stages(true),
        "with dealt randomness, operation 3 (equal): the program needs",
    );
    let mut result = is_less;
    for _ in 0..16 {
        let sums = example.builder.add_arrays(result, row)?;
        result = example.builder.test_less(sums, column)?;
    }
    let count = example.builder.sum_axes(result, &[0])?;
    assert_refused(example.build_program(&[count]), "the program needs");
    Ok(())
}

#[test]
fn inputs_are_checked_and_an_absent_bank_needs_defaults() -> TestResult {
    let mut builder = ProgramBuilder::new(BANKS);
    let limits = builder.declare_input(Input::new("limit", [2], 0..=5).with_bank(BANKS[1]))?;
    builder.declare_output("limits", limits, ["risk-desk"])?;
    let program = builder.build_program()?;
    let create_input =
        |name: &str, values: &[i64]| BankInput::from([(name.to_owned(), values.to_vec())]);
    assert_refused(
        program.flatten_input(1, &create_input("limit", &[5, 6])),
        "element 1 of limit is outside",
    );
    assert_refused(
        program.flatten_input(1, &create_input("limit", &[5])),
        "limit has 1 elements, expected 2",
    );
    assert_refused(
        program.flatten_input(1, &create_input("other", &[5, 5])),
        "no input \"other\"",
    );
    assert_refused(
        program.flatten_input(1, &BankInput::new()),
        "limit is missing",
    );
    assert_refused(
        program.encode_input(1, &[-1, 0]),
        "element 0 of limit is outside",
    );
    assert_refused(program.encode_input(0, &[]), "no input for this bank");
    for elements in [&[0; 8][..], &[0; 24], &[1; 16]] {
        assert_eq!(
            program.decode_output(0, elements),
            Err(ProgramError::MalformedOutput)
        );
    }
    let step = Program::Custom(program).build_step(&create_context(vec![0, 2]), &[]);
    assert_refused(
        step,
        "bank-02 is absent, and its input limit has no default",
    );
    Ok(())
}
