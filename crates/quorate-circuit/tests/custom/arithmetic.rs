//! Known answers, extreme operands and costs.

use quorate_circuit::custom::{Array, Input, MAX_MAGNITUDE, Reduction};
use quorate_circuit::machine::{BitShares, ScheduledStage};
use quorate_circuit::{CostEstimate, Program};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Example, TestResult, create_context};

fn compute_cost(example: &Example, output: Array) -> TestResult<CostEstimate> {
    let program = Program::Custom(example.build_program(&[output])?);
    Ok(program.estimate_cost(&create_context(vec![0, 1, 2]))?)
}

#[test]
fn shape_operations_follow_numpy() -> TestResult {
    let mut example = Example::new();
    let matrix = example.add_input(&[2, 3], &[1, 2, 3, 4, 5, 6])?;
    let column = example.add_input(&[2, 1], &[10, 20])?;
    let vector = example.add_input(&[3], &[1, 0, -1])?;
    let builder = &mut example.builder;
    let transposed = builder.transpose_array(matrix, &[-1, 0])?;
    let products = builder.multiply_arrays(matrix, column)?;
    let outputs = [
        transposed,
        builder.add_arrays(column, vector)?,
        builder.multiply_matrices(matrix, transposed)?,
        builder.multiply_matrices(matrix, vector)?,
        builder.multiply_matrices(vector, transposed)?,
        builder.multiply_matrices(vector, vector)?,
        builder.sum_axes(products, &[-1])?,
        builder.reduce_axes(Reduction::Maximum, matrix, Some(&[1]))?,
        builder.reduce_axes(Reduction::Minimum, matrix, None)?,
        builder.slice_array(matrix, 1, 0..3, 2)?,
        builder.take_indices(matrix, 1, [2, 2, 0])?,
        builder.concatenate_arrays(&[matrix, column], 1)?,
    ];
    let expected: [&[i64]; 12] = [
        &[1, 4, 2, 5, 3, 6],
        &[11, 10, 9, 21, 20, 19],
        &[14, 32, 32, 77],
        &[-2, -2],
        &[-2, -2],
        &[2],
        &[60, 300],
        &[3, 6],
        &[1],
        &[1, 3, 4, 6],
        &[3, 3, 1, 6, 6, 4],
        &[1, 2, 3, 10, 4, 5, 6, 20],
    ];
    assert_eq!(example.evaluate_arrays(&outputs)?, expected);
    Ok(())
}

/// With the widest operands, a quarter of all masks wrap around the modulus.
#[test]
fn comparisons_are_exact_at_the_limits_of_every_width() -> TestResult {
    for bit_count in 1..=59 {
        let maximum = (1 << bit_count) - 1;
        let values = [0, 1, maximum / 2, maximum / 2 + 1, maximum - 1, maximum];
        let mut example = Example::new();
        let left = example.add_input(&[48, 1], &values.repeat(8))?;
        let right = example.add_input(&[6], &values)?;
        let builder = &mut example.builder;
        let outputs = [
            builder.test_less(left, right)?,
            builder.test_greater_or_equal(left, right)?,
            builder.test_equal(left, right)?,
            builder.select_maximum(left, right)?,
        ];
        example.evaluate_arrays(&outputs)?;
    }
    Ok(())
}

#[test]
fn division_is_exact_next_to_multiples_of_the_divisor() -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for bit_count in 1..=59 {
        for divisor in [
            1 << bit_count,
            (1 << bit_count) - 1,
            (1 << (bit_count - 1)) + 1,
        ] {
            let minimum = -(rng.random_range(0..=MAX_MAGNITUDE) / divisor * divisor);
            let maximum = minimum + MAX_MAGNITUDE;
            let mut values = vec![minimum, maximum];
            for _ in 0..40 {
                let multiple = rng.random_range(minimum..=maximum).div_euclid(divisor) * divisor;
                values.extend([multiple - 1, multiple].map(|value| value.max(minimum)));
            }
            let mut example = Example::new();
            let dividends = example.add_input(&[values.len()], &values)?;
            let quotients = example.builder.divide_array(dividends, divisor)?;
            example.evaluate_arrays(&[quotients])?;
        }
    }
    Ok(())
}

#[test]
fn top_k_prefers_the_earlier_of_equal_elements() -> TestResult {
    let mut example = Example::new();
    let values = example.add_input(&[7], &[5, -3, 9, 5, 5, 9, 0])?;
    let mask = example.builder.mark_top_k(values, 4)?;
    let (largest, indices) = example.builder.find_top_k(values, 4)?;
    let expected: [&[i64]; 3] = [&[1, 0, 1, 1, 0, 1, 0], &[9, 9, 5, 5], &[2, 5, 0, 3]];
    assert_eq!(
        example.evaluate_arrays(&[mask, largest, indices])?,
        expected
    );
    Ok(())
}

#[test]
fn top_k_equals_a_sort_for_many_lengths_and_widths() -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for length in (1..=20).chain([63, 64, 65, 257, 1000, 15_000]) {
        let limit = 1 << rng.random_range(0..59);
        let values = Vec::from_iter(
            (0..length).map(|_| rng.random_range(-limit..limit) >> rng.random_range(0..60)),
        );
        let mut example = Example::new();
        let values = example.add_input(&[length], &values)?;
        let (largest, indices) = example
            .builder
            .find_top_k(values, rng.random_range(1..=length.min(40)))?;
        let mask = example
            .builder
            .mark_top_k(values, rng.random_range(1..=length))?;
        example.evaluate_arrays(&[mask, largest, indices])?;
    }
    Ok(())
}

#[test]
fn sixty_layers_of_products_take_32_rounds_and_one_opening_each() -> TestResult {
    let mut example = Example::new();
    let factors = example.add_input(&[1000], &[1, -1].repeat(500))?;
    let mut products = factors;
    for _ in 0..60 {
        products = example.builder.multiply_arrays(products, factors)?;
    }
    assert_eq!(
        compute_cost(&example, products)?,
        CostEstimate {
            round_count: 32,
            opened_bytes: 60 * 8000
        }
    );
    example.evaluate_arrays(&[products])?;
    Ok(())
}

#[test]
fn a_comparison_takes_5_rounds_and_a_sum_of_products_opens_one_element() -> TestResult {
    let mut example = Example::new();
    let left = example.add_input(&[2], &[0, (1 << 54) - 1])?;
    let right = example.add_input(&[2], &[0, 3])?;
    let is_less = example.builder.test_less(left, right)?;
    assert_eq!(compute_cost(&example, is_less)?.round_count, 5);
    let products = example.builder.multiply_arrays(left, right)?;
    let sum = example.builder.sum_axes(products, &[0])?;
    assert_eq!(
        compute_cost(&example, sum)?,
        CostEstimate {
            round_count: 1,
            opened_bytes: 8
        }
    );
    Ok(())
}

#[test]
fn a_program_over_a_million_values_is_small_and_its_stages_are_bounded() -> TestResult {
    let mut example = Example::new();
    let builder = &mut example.builder;
    let exposures = builder.declare_input(Input::new("exposure", [1_000_000], 0..=1 << 50))?;
    let totals = builder.sum_axes(exposures, &[0])?;
    let limit = builder.create_scalar(1 << 40)?;
    let is_breached = builder.test_greater(totals, limit)?;
    let program = example.build_program(&[is_breached])?;
    assert!(program.to_json().len() < 1000);
    for is_dealt in [false, true] {
        let context = quorate_circuit::ProgramContext {
            is_dealt,
            ..create_context(vec![0, 1, 2])
        };
        for stage_index in 0..program.count_stages(is_dealt)? {
            let revealed = vec![bytes::Bytes::new(); stage_index];
            let step = Program::Custom(program.clone()).build_step(&context, &revealed)?;
            assert!(
                matches!(step, quorate_circuit::stage::Step::Stage(stage) if ScheduledStage::from(stage.clone()).estimate_memory_bytes(BitShares::Subfield) < 256 << 20)
            );
        }
    }
    Ok(())
}

#[test]
fn a_remainder_is_exact_and_has_the_range_of_its_divisor() -> TestResult {
    let values = [-(1 << 58), -7, -1, 0, 1, 6, (1 << 58) - 1];
    for divisor in [1, 2, 7, 1000, (1 << 58) + 1] {
        let mut example = Example::new();
        let input = example.add_input(&[values.len()], &values)?;
        let remainder = example.builder.compute_remainder(input, divisor)?;
        let program = example.build_program(&[remainder])?;
        let array_type = &program.get_types()[remainder.0];
        assert_eq!([array_type.minimum, array_type.maximum], [0, divisor - 1]);
        assert_eq!(
            example.evaluate_arrays(&[remainder])?,
            [values.map(|value| value.rem_euclid(divisor))]
        );
    }
    Ok(())
}
