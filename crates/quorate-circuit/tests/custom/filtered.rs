//! Programs whose top-k filters first.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_circuit::cleartext::CleartextEvaluator;
use quorate_circuit::custom::{Array, generate_input, generate_program};
use quorate_circuit::stage::{InputSource, Step};
use quorate_circuit::{Phase, Program, ProgramContext, ProgramError, evaluate_cleartext};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{BANKS, Example, TestResult, create_context, evaluate_both_ways};

fn create_example(length: usize, limit: i64, seed: u64) -> TestResult<(Example, Array)> {
    let (mut example, mut rng) = (Example::new(), ChaCha8Rng::seed_from_u64(seed));
    let draw_value = |index| match index {
        0 => -limit,
        1 => limit,
        _ => rng.random_range(-limit..=limit) >> rng.random_range(0..60),
    };
    let values = example.add_input(&[length], &Vec::from_iter((0..length).map(draw_value)))?;
    Ok((example, values))
}

fn evaluate_filtered(example: &Example, outputs: &[Array]) -> TestResult {
    let program = (example.build_program(outputs)?.to_filtered()).ok_or("it cannot filter")?;
    evaluate_both_ways(&program, &BTreeMap::from([(0, example.arrays.clone())])).map(drop)
}

/// Returns a program with one top-k, and the outputs of its stages for fixed inputs and bundles.
fn collect_outputs(mask_seed: u32) -> TestResult<(Program, Vec<Bytes>)> {
    let (mut example, values) = create_example(300, 1 << 40, 1)?;
    let mask = example.builder.mark_top_k(values, 20)?;
    let custom = (example.build_program(&[mask])?.to_filtered()).ok_or("it cannot filter")?;
    let parts = custom.encode_input(0, &custom.flatten_input(0, &example.arrays)?)?;
    let (program, context) = (Program::Custom(custom), create_context(vec![0]));
    let mut evaluator = CleartextEvaluator::default();
    evaluator.set_mask_seed(mask_seed);
    evaluator.set_bundle(InputSource::Bank(0), &program.get_input_layout(0), &parts);
    for &dealer in &context.dealers {
        let parts = program.draw_dealer_parts(
            context.threshold,
            context.is_dealt,
            &mut ChaCha8Rng::seed_from_u64(dealer as u64),
        );
        evaluator.set_bundle(
            InputSource::Dealer(dealer),
            &program.get_dealer_layout(context.threshold, context.is_dealt),
            &parts,
        );
    }
    while let Step::Stage(stage) = program.build_step(&context, evaluator.get_revealed())? {
        let reads_dealer =
            (stage.get_inputs().iter()).any(|id| matches!(id.source, InputSource::Dealer(_)));
        assert!(!reads_dealer || program.needs_dealers(&context, evaluator.get_revealed()));
        evaluator.run_stage(stage)?;
    }
    assert!(!program.needs_dealers(&context, evaluator.get_revealed()));
    let outputs = evaluator.get_revealed().to_vec();
    Ok((program, outputs))
}

#[test]
fn the_outputs_equal_the_reference_for_many_lengths_widths_and_counts() -> TestResult {
    for (length, limit, count) in [
        (2, 1000, 1),
        (7, (1 << 58) - 1, 6),
        (129, 0, 5),
        (200, 1 << 20, 200),
        (1025, 1, 1024),
        (15_000, 3, 40),
        (16_384, (1 << 58) - 1, 300),
    ] {
        let (mut example, values) = create_example(length, limit, 1)?;
        let (largest, indices) = example.builder.find_top_k(values, count)?;
        let mask = example.builder.mark_top_k(values, count.div_ceil(2))?;
        evaluate_filtered(&example, &[mask, largest, indices])?;
    }
    let (mut example, values) = create_example(9000, 1 << 50, 2)?;
    let mask = example.builder.mark_top_k(values, 3)?;
    evaluate_filtered(&example, &[mask])
}

#[test]
fn several_stages_may_precede_and_follow_the_top_k() -> TestResult {
    let (mut example, mut values) = create_example(500, 1 << 30, 1)?;
    let signs = example.add_input(&[500], &[1, -1].repeat(250))?;
    for _ in 0..61 {
        values = example.builder.multiply_arrays(values, signs)?;
    }
    let mask = example.builder.mark_top_k(values, 17)?;
    let selected = example.builder.multiply_arrays(mask, values)?;
    let is_greater = example.builder.test_greater(selected, signs)?;
    evaluate_filtered(&example, &[selected, is_greater, signs])
}

#[test]
fn random_programs_that_can_filter_agree_with_the_reference() -> TestResult {
    let mut filtered_count = 0;
    for seed in 0..2000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let program = generate_program(&BANKS.map(String::from), "risk-desk", 8, &mut rng)?;
        if let Some(program) = program.to_filtered() {
            let inputs =
                (0..BANKS.len()).map(|bank| (bank, generate_input(&program, bank, &mut rng)));
            evaluate_both_ways(&program, &inputs.collect())?;
            filtered_count += 1;
        }
    }
    assert!(filtered_count >= 10, "{filtered_count} programs");
    Ok(())
}

#[test]
fn only_two_operands_or_a_large_count_keep_the_radix_select() -> TestResult {
    let (mut example, values) = create_example(2000, 1 << 20, 1)?;
    let squares = example.builder.multiply_arrays(values, values)?;
    let is_greater = example.builder.test_greater(squares, values)?;
    let filtered_values = example.builder.multiply_arrays(is_greater, values)?;
    let mut mark_top_k = |operand, count| example.builder.mark_top_k(operand, count);
    let [first, second] = [mark_top_k(values, 5)?, mark_top_k(squares, 5)?];
    let [compared, large] = [mark_top_k(filtered_values, 5)?, mark_top_k(values, 1025)?];
    for outputs in [&[squares][..], &[first, second], &[large]] {
        assert!(example.build_program(outputs)?.to_filtered().is_none());
    }
    // No output depends on the other selections.
    evaluate_filtered(&example, &[compared])?;
    evaluate_filtered(&example, &[first])
}

#[test]
fn every_attempt_with_the_same_bundles_reveals_the_same_masked_result() -> TestResult {
    let [mut first, mut second] = [collect_outputs(1)?.1, collect_outputs(2)?.1];
    for outputs in [&mut first, &mut second] {
        outputs.retain(|output| !output.is_empty());
    }
    assert_eq!(first.pop(), second.pop());
    assert_ne!(first, second);
    Ok(())
}

#[test]
fn arbitrary_outputs_give_a_valid_step_or_an_error() -> TestResult {
    let (program, outputs) = collect_outputs(1)?;
    for index in 0..outputs.len() {
        for altered in [vec![], vec![u8::MAX; outputs[index].len()]] {
            let revealed = [&outputs[..index], &[altered.into()]].concat();
            match program.build_step(&create_context(vec![0]), &revealed) {
                Ok(Step::Stage(stage)) => stage.validate_graph()?,
                Ok(Step::Release(release)) => release.validate_graph()?,
                Err(error) => assert!(matches!(error, ProgramError::InconsistentReveal { .. })),
            }
        }
    }
    Ok(())
}

#[test]
fn the_top_200_of_40000_take_half_the_rounds_and_a_twentieth_of_the_bytes() -> TestResult {
    let (mut example, values) = create_example(40_000, 1 << 52, 1)?;
    let (largest, indices) = example.builder.find_top_k(values, 200)?;
    let program = example.build_program(&[largest, indices])?;
    let filtered = Program::Custom(program.to_filtered().ok_or("it cannot filter")?);
    let program = Program::Custom(program);
    assert_eq!(
        postcard::to_stdvec(&filtered)?,
        postcard::to_stdvec(&program)?
    );
    let context = create_context(vec![0]);
    let [old, new] = [
        program.estimate_cost(&context)?,
        filtered.estimate_cost(&context)?,
    ];
    assert!(
        2 * new.round_count <= old.round_count && 20 * new.opened_bytes <= old.opened_bytes,
        "{old:?} and {new:?}"
    );
    let prepared = filtered.estimate_cost(&ProgramContext {
        is_dealt: false,
        dealers: vec![0],
        phase: Phase::Remainder,
        ..context
    })?;
    assert!(
        prepared.round_count <= 20 && prepared.opened_bytes < 1_400_000,
        "{prepared:?}"
    );
    Ok(())
}

/// Most values are equal, so the order of the groups and of their elements decides. The last group is padded.
#[test]
#[ignore = "second tier"]
fn a_long_vector_filters_the_maxima_of_its_groups() -> TestResult {
    let mut values = vec![-1; 500_001];
    for index in (0..values.len()).step_by(10_000) {
        values[index] = index as i64 % 3;
        values[index.saturating_sub(1)] = 1;
    }
    for count in [60, 600] {
        let mut example = Example::new();
        let input = example.add_input(&[values.len()], &values)?;
        let outputs: [Array; 2] = example.builder.find_top_k(input, count)?.into();
        let program = (example.build_program(&outputs)?.to_filtered()).ok_or("it cannot filter")?;
        let parts = program.encode_input(0, &program.flatten_input(0, &example.arrays)?)?;
        let context = ProgramContext {
            is_dealt: false,
            dealers: vec![1],
            ..create_context(vec![0])
        };
        let views = evaluate_cleartext(
            &Program::Custom(program.clone()),
            &context,
            &[(0, parts)].into(),
        )?;
        let expected = program.evaluate_outputs(&[(0, example.arrays)].into());
        assert_eq!(program.decode_output(0, &views[0]), expected);
    }
    Ok(())
}
