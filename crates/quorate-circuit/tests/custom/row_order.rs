//! Top-k, payloads and quantiles along an axis.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::refusals::assert_refused;
use crate::{Example, TestResult, evaluate_both_ways};

#[test]
fn the_first_axis_has_known_answers() -> TestResult {
    let mut example = Example::new();
    let losses = example.add_input(&[4, 2], &[5, -1, 9, -3, 5, -1, 2, 0])?;
    let builder = &mut example.builder;
    let labels = builder.create_constant([4, 1], [10, 20, 30, 40])?;
    let (values, indices) = builder.find_top_k_along_axis(losses, 2, 0)?;
    let payload = builder.take_along_axis(labels, indices, 0)?;
    let quartile = builder.compute_quantile(losses, [1, 4], 0)?;
    let median = builder.compute_quantile(losses, [1, 2], 0)?;
    assert_eq!(
        example.evaluate_arrays(&[values, indices, payload, quartile, median])?,
        [
            &[9, 0, 5, -1][..],
            &[1, 3, 0, 0],
            &[20, 40, 10, 10],
            &[2, -3],
            &[5, -1]
        ]
    );
    Ok(())
}

#[test]
fn rows_with_ties_agree_with_the_reference() -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let shapes = (1..=13).map(|length| (3, length));
    for (row_count, length) in shapes.chain([(1, 32), (2, 33), (65, 37)]) {
        // The largest scale leaves no room for the index in a key.
        for scale in [0, 1, (1 << 56) + 12_345] {
            let values =
                Vec::from_iter((0..row_count * length).map(|_| scale * rng.random_range(-3..=3)));
            let mut example = Example::new();
            let operand = example.add_input(&[row_count, length], &values)?;
            let labels = Vec::from_iter((0..2 * values.len()).map(|_| rng.random_range(-999..999)));
            let payload = example.add_input(&[2, row_count, length], &labels)?;
            let builder = &mut example.builder;
            let mut outputs = vec![builder.select_ranks(operand, [length - 1, 0], 1)?];
            for count in [1, rng.random_range(1..=length)] {
                let (values, indices) = builder.find_top_k_along_axis(operand, count, -1)?;
                outputs.extend([
                    values,
                    indices,
                    builder.take_along_axis(payload, indices, 2)?,
                    builder.select_ranks(operand, [count - 1], 1)?,
                ]);
            }
            example.evaluate_arrays(&outputs)?;
        }
    }
    Ok(())
}

#[test]
fn a_top_k_with_a_payload_filters_first() -> TestResult {
    let mut example = Example::new();
    let keys = example.add_input(&[300], &Vec::from_iter(0..300))?;
    let payload = example.add_input(&[300], &Vec::from_iter((0..300).rev()))?;
    let (_, indices) = example.builder.find_top_k_along_axis(keys, 3, 0)?;
    let output = example.builder.take_along_axis(payload, indices, 0)?;
    let program = (example.build_program(&[output])?.to_filtered()).ok_or("no filter")?;
    assert_eq!(
        evaluate_both_ways(&program, &[(0, example.arrays)].into())?,
        [[0, 1, 2]]
    );
    Ok(())
}

#[test]
fn a_refused_selection_leaves_the_builder_unchanged() -> TestResult {
    let mut example = Example::new();
    let matrix = example.add_input(&[2, 3], &[0, 1, 2, 3, 2, 1])?;
    let expected = example.build_program(&[matrix])?;
    let builder = &mut example.builder;
    assert_refused(
        builder.find_top_k_along_axis(matrix, 3, 0),
        "count is 3, expected 1 to 2",
    );
    assert_refused(builder.find_top_k_along_axis(matrix, 1, 2), "has no axis 2");
    assert_refused(builder.select_ranks(matrix, [2], 0), "a rank is 2");
    assert_refused(builder.select_ranks(matrix, [], 0), "expected 1 to");
    assert_refused(
        builder.compute_quantile(matrix, [3, 2], 0),
        "the quantile is 3/2",
    );
    assert_refused(
        builder.take_along_axis(matrix, matrix, 1),
        "the indices range over [0, 3], expected 0 to 2",
    );
    assert_eq!(example.build_program(&[matrix])?, expected);
    Ok(())
}
