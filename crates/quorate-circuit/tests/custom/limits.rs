//! Small programs that would take a party's memory or time are refused before any stage is built.

use std::sync::Arc;

use quorate_circuit::custom::{Array, BooleanCircuit, Gate, Operation};

use crate::refusals::assert_refused;
use crate::{Example, TestResult};

/// Returns a program with a view of the largest size.
fn start_large_example() -> TestResult<(Example, Array)> {
    let mut example = Example::new();
    let input = example.add_input(&[2], &[0, 1])?;
    let view = example.builder.broadcast_array(input, [2, 1 << 22, 2])?;
    Ok((example, view))
}

#[test]
fn the_index_lists_of_a_stage_are_limited() -> TestResult {
    let (mut example, mut view) = start_large_example()?;
    for take_count in 1..=4 {
        view = example.builder.take_indices(view, 0, [1, 0])?;
        let sum = example.builder.sum_axes(view, &[0, 1])?;
        match example.build_program(&[sum]) {
            program if take_count < 4 => drop(program?),
            program => assert_refused(program, "bytes to describe one stage"),
        }
    }
    Ok(())
}

#[test]
fn the_views_of_a_stage_and_of_the_release_are_limited() -> TestResult {
    for is_in_release in [false, true] {
        let mut example = Example::new();
        let mut view = example.add_input(&[2], &[0, 1])?;
        if is_in_release {
            view = example.builder.multiply_arrays(view, view)?;
        }
        for _ in 0..20 {
            view = example.builder.broadcast_array(view, [1 << 23, 2])?;
            view = example.builder.take_indices(view, 0, [0])?;
        }
        assert_refused(
            example.build_program(&[view]),
            "bytes of vectors in one stage",
        );
    }
    Ok(())
}

#[test]
fn a_view_counts_in_every_stage_that_builds_it() -> TestResult {
    let (mut example, view) = start_large_example()?;
    let view = example.builder.take_indices(view, 0, [1, 0])?;
    let factor = example.builder.take_indices(view, 1, [0])?;
    let mut product = factor;
    for _ in 0..10_000 {
        product = example.builder.multiply_arrays(product, factor)?;
    }
    assert_refused(
        example.build_program(&[product]),
        "bytes to describe all stages",
    );
    Ok(())
}

#[test]
fn one_operation_cannot_make_the_plan_large() -> TestResult {
    let mut example = Example::new();
    let operands = vec![example.add_input(&[2], &[0, 1])?; 600_000];
    let joined = example
        .builder
        .push_operation(Operation::Concatenate { operands, axis: 0 })?;
    assert_refused(example.build_program(&[joined]), "600000 operands");

    let chain = Vec::from_iter((0..300_000).map(|wire| Gate::And(wire, 0)));
    for (input_count, gates, output_count, repetition_count, expected) in [
        (1, chain, 1, 1, "300000 layers of AND gates"),
        (1 << 20, Vec::new(), 1, 9, "wires, expected at most"),
        (1, Vec::new(), 1 << 20, 1, "bytes to describe one stage"),
    ] {
        let mut example = Example::new();
        let bit = example.add_input(&[1], &[1])?;
        let bits = example.builder.broadcast_array(bit, [input_count])?;
        let circuit = Arc::new(BooleanCircuit {
            input_widths: vec![input_count],
            gates,
            outputs: vec![vec![0; output_count]],
        });
        let mut outputs = Vec::new();
        for _ in 0..repetition_count {
            outputs.extend(example.builder.apply_circuit(circuit.clone(), &[bits])?);
        }
        assert_refused(example.build_program(&outputs), expected);
    }
    Ok(())
}

#[test]
fn the_cleartext_evaluation_is_limited_although_reshaping_is_free() -> TestResult {
    let (mut example, view) = start_large_example()?;
    let copies = Vec::from_iter((0..40).map(|_| example.builder.reshape_array(view, [1 << 24])));
    let mut outputs = Vec::new();
    for copy in copies {
        outputs.push(example.builder.take_indices(copy?, 0, [0])?);
    }
    example.build_program(&outputs)?;
    assert_refused(
        example.evaluate_arrays(&outputs),
        "bytes of cleartext arrays at once",
    );
    Ok(())
}
