//! Operations that are long enough to be converted to bits, or to be divided into chunks.

use bytes::Bytes;
use quorate_circuit::custom::Reduction;
use quorate_circuit::stage::Step;
use quorate_circuit::{CostEstimate, Program, ProgramContext, evaluate_cleartext};
use quorate_math::SharingParameters;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Array, BANKS, Example, Input, TestResult};

/// Declares an input of `bit_count` bits, in which both bounds occur.
fn add_random_input(example: &mut Example, shape: &[usize], bit_count: usize) -> TestResult<Array> {
    let mut rng = ChaCha8Rng::seed_from_u64(example.arrays.len() as u64);
    let maximum = (1 << bit_count) - 1;
    let others =
        std::iter::repeat_with(|| rng.random_range(0..=maximum) >> rng.random_range(0..bit_count));
    let values = [0, maximum]
        .into_iter()
        .chain(others)
        .take(shape.iter().product());
    example.add_input(shape, &Vec::from_iter(values))
}

fn count_cost(example: &Example, outputs: &[Array]) -> TestResult<CostEstimate> {
    let program = Program::Custom(example.build_program(outputs)?);
    Ok(program.estimate_cost(&program.create_context(SharingParameters::new(11, 3)?, 3))?)
}

#[test]
fn long_operations_open_a_fifth_of_their_cost_in_the_prime_field() -> TestResult {
    let (mut example, length) = (Example::new(), 40_000);
    let left = add_random_input(&mut example, &[length], 41)?;
    let right = add_random_input(&mut example, &[length], 41)?;
    let ranks = Vec::from_iter((1..10).map(|decile| decile * length / 10));
    let builder = &mut example.builder;
    for (output, prime_bytes) in [
        (builder.test_less(left, right)?, 890),
        (builder.divide_arrays(left, right, 1, None)?, 42_000),
        (builder.select_ranks(left, ranks, 0)?, 18_400),
    ] {
        let cost = count_cost(&example, &[output])?;
        assert!(
            5 * cost.opened_bytes < prime_bytes * length as u64,
            "{cost:?}"
        );
    }
    Ok(())
}

#[test]
fn an_array_is_converted_once_for_several_thresholds() -> TestResult {
    let mut example = Example::new();
    let values = add_random_input(&mut example, &[20_000], 50)?;
    let mut outputs = Vec::new();
    for bit in 40..48 {
        let threshold = example.builder.create_scalar(3 << bit)?;
        outputs.push(example.builder.test_greater(values, threshold)?);
    }
    let [first, all] = [
        count_cost(&example, &outputs[..1])?,
        count_cost(&example, &outputs)?,
    ];
    assert!(
        all.opened_bytes < 2 * first.opened_bytes,
        "{first:?}, {all:?}"
    );
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn chunks_and_groups_of_rows_agree_with_the_reference() -> TestResult {
    let mut example = Example::new();
    let table = add_random_input(&mut example, &[90_001, 3], 4)?;
    let divisors = add_random_input(&mut example, &[90_001, 1], 2)?;
    let builder = &mut example.builder;
    let (values, indices) = builder.find_top_k_along_axis(table, 2, 1)?;
    let quotients = builder.divide_arrays(values, divisors, 1, Some(9))?;
    example.evaluate_arrays(&[indices, quotients]).map(|_| ())
}

#[test]
fn sort_is_stable_beyond_the_limit_of_a_top_k() -> TestResult {
    let mut example = Example::new();
    let values = add_random_input(&mut example, &[1025], 3)?;
    let (sorted, indices) = example.builder.sort_along_axis(values, 0)?;
    let mut expected = Vec::from_iter(example.arrays["input_0"].iter().copied().zip(0..));
    expected.sort_unstable();
    let (values, expected_indices): (Vec<_>, Vec<_>) = expected.into_iter().unzip();
    assert_eq!(
        example.evaluate_arrays(&[sorted, indices])?,
        [values, expected_indices]
    );
    Ok(())
}

#[test]
fn square_roots_are_exact_around_squares_up_to_the_limit() -> TestResult {
    for max_root in [1i64, 2, 5, 1000, (1 << 28) + 1, 1 << 29] {
        let roots = [1, max_root / 3 + 1, max_root / 2 + 1, max_root];
        let mut values =
            Vec::from_iter(roots.iter().flat_map(|root| [root * root - 1, root * root]));
        values.retain(|&value| value < 1 << 58);
        let mut example = Example::new();
        let input = example.add_input(&[values.len()], &values)?;
        let output = example.builder.compute_square_root(input)?;
        let roots = &example.evaluate_arrays(&[output])?[0];
        for (root, value) in roots.iter().zip(&values) {
            assert!(
                (root * root..(root + 1) * (root + 1)).contains(value),
                "{root}, {value}"
            );
        }
    }
    Ok(())
}

#[test]
fn a_top_k_that_is_within_the_limits_only_with_its_filter_is_accepted() -> TestResult {
    let mut example = Example::new();
    let input = Input::new("values", [4_000_000], 0..=1 << 50).with_bank(BANKS[0]);
    let values = example.builder.declare_input(input)?;
    let (_, indices) = example.builder.find_top_k(values, 200)?;
    let cost = count_cost(&example, &[indices])?;
    assert!(cost.opened_bytes < 250 * 4_000_000, "{cost:?}");
    Ok(())
}

#[test]
fn the_quantiles_of_quotients_read_their_converted_bits() -> TestResult {
    let mut example = Example::new();
    let dividends = add_random_input(&mut example, &[5000], 20)?;
    let divisors = add_random_input(&mut example, &[5000], 12)?;
    let quotients = example
        .builder
        .divide_arrays(dividends, divisors, 10, Some(1000))?;
    let zero = example.builder.create_scalar(0)?;
    let copies = example.builder.add_arrays(quotients, zero)?;
    let [direct, copied] = [quotients, copies]
        .map(|array| example.builder.select_ranks(array, vec![7, 2500, 4999], 0));
    let (direct, copied) = (direct?, copied?);
    assert!(
        count_cost(&example, &[direct])?.round_count < count_cost(&example, &[copied])?.round_count
    );
    example.evaluate_arrays(&[direct]).map(drop)
}

#[test]
#[ignore = "second tier"]
fn a_large_result_is_converted_back_under_late_random_bits() -> TestResult {
    let mut example = Example::new();
    let values = add_random_input(&mut example, &[80_000, 2], 54)?;
    let maxima = example
        .builder
        .reduce_axes(Reduction::Maximum, values, Some(&[1]))?;
    let program = example.build_program(&[maxima])?;
    let parts = program.encode_input(0, &program.flatten_input(0, &example.arrays)?)?;
    let (job, context) = (
        Program::Custom(program.clone()),
        ProgramContext::with_banks(1, [0]),
    );
    let fields = (0..program.get_stage_count()).map(|index| {
        match job.build_step(&context, &vec![Bytes::new(); index]) {
            Ok(Step::Stage(stage)) => Some(stage.field),
            _ => None,
        }
    });
    let mut fields = Vec::from_iter(fields);
    fields.dedup();
    assert_eq!(fields.len(), 5, "{fields:?}");
    let views = evaluate_cleartext(&job, &context, &[(0, parts)].into())?;
    assert_eq!(
        program.decode_output(0, &views[0]),
        program.evaluate_outputs(&[(0, example.arrays)].into())
    );
    Ok(())
}
