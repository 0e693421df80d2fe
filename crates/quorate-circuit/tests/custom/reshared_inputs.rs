//! Inputs that have moved from earlier parties.

use std::sync::Arc;

use quorate_circuit::custom::{BooleanCircuit, Gate};
use quorate_circuit::machine::{BitShares, ScheduledStage};
use quorate_circuit::stage::Step;
use quorate_circuit::{Program, ProgramContext};

use crate::input_products::multiplies_input_shares;
use crate::{Example, TestResult, create_context};

#[test]
fn a_reshared_input_bit_counts_as_a_byte() -> TestResult {
    const ROW_COUNT: usize = 1 << 16;
    let mut example = Example::new();
    let bits = example.add_input(&[ROW_COUNT, 2], &[0, 1])?;
    let circuit = Arc::new(BooleanCircuit {
        input_widths: vec![2],
        gates: vec![Gate::And(0, 1)],
        outputs: vec![vec![2]],
    });
    let outputs = example.builder.apply_circuit(circuit, &[bits])?;
    let program = Program::Custom(example.build_program(&outputs)?);
    let Step::Stage(stage) = program.build_step(&create_context(vec![0]), &[])? else {
        return Err("the program has no stage".into());
    };
    let stage = ScheduledStage::from(stage);
    let [own_bytes, other_bytes, reshared_bytes] = [&[][..], &[1], &[0]]
        .map(|banks| stage.estimate_remaining_memory_bytes(BitShares::Subfield, banks)[0]);
    assert_eq!(other_bytes, own_bytes);
    assert_eq!(reshared_bytes - own_bytes, 2 * (ROW_COUNT - ROW_COUNT / 8));
    Ok(())
}

/// No mask's label names the sharing of a moved input, so after a rollback a second sharing can meet the same masks.
#[test]
#[should_panic(expected = "a product reads the moved shares")]
fn no_stage_multiplies_the_shares_of_a_moved_input() {
    let mut example = Example::new();
    let values = example.add_input(&[2], &[0, 9]).unwrap();
    let squares = example.builder.multiply_arrays(values, values).unwrap();
    let program = Program::Custom(example.build_program(&[squares]).unwrap());
    let context = ProgramContext {
        reshared_banks: vec![0],
        ..create_context(vec![0])
    };
    let mut revealed = Vec::new();
    while let Step::Stage(stage) = program.build_step(&context, &revealed).unwrap() {
        assert!(
            !multiplies_input_shares(&stage, &[]),
            "a product reads the moved shares"
        );
        revealed.push(bytes::Bytes::new());
    }
}
