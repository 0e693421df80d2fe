//! Operations that are long enough to be converted to bits, or to be divided into chunks.

use quorate_circuit::{CostEstimate, Program};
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
