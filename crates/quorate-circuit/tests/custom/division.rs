//! Division by arrays of public and secret divisors.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::refusals::assert_refused;
use crate::{Example, TestResult};

#[test]
fn a_quotient_rounds_down_saturates_and_is_zero_for_a_zero_divisor() -> TestResult {
    let mut example = Example::new();
    let values = [3, 3, -3, -3, 0, 1, 1];
    let dividend = example.add_input(&[7], &[7, -7, 7, -7, 7, 9, -9])?;
    let secret = example.add_input(&[7], &values)?;
    for divisor in [secret, example.builder.create_constant([7], values)?] {
        let builder = &mut example.builder;
        let outputs = [
            builder.divide_arrays(dividend, divisor, 1, None)?,
            builder.compute_modulo(dividend, divisor)?,
            builder.divide_arrays(dividend, divisor, 100, Some(500))?,
        ];
        let expected = [
            [2, -3, -3, 2, 0, 9, -9],
            [1, 2, -2, -1, 0, 0, 0],
            [233, -234, -234, 233, 0, 500, -500],
        ];
        assert_eq!(example.evaluate_arrays(&outputs)?, expected);
    }
    Ok(())
}

/// Returns the bounds of a random range, and elements of all magnitudes within it.
fn generate_operand(max_bit_count: u32, rng: &mut impl Rng) -> Vec<i64> {
    let maximum = (1i64 << rng.random_range(1..max_bit_count + 20).min(max_bit_count)) - 1;
    let minimum = [-maximum, 0, 1, rng.random_range(-maximum..=maximum)][rng.random_range(0..4)];
    let mut values = vec![minimum, maximum, maximum - 1, -1, 0, 1, 3];
    values.extend(
        (0..9)
            .map(|_| rng.random_range(minimum..=maximum) >> rng.random_range(0..=maximum.ilog2())),
    );
    let sign = if rng.random_ratio(1, 4) { -1 } else { 1 };
    Vec::from_iter(
        values
            .into_iter()
            .map(|value| sign * value.clamp(minimum, maximum)),
    )
}

#[test]
fn divisions_are_exact_over_all_ranges() -> TestResult {
    let seed_count = std::env::var("QUORATE_SEED_COUNT").map_or(Ok(40), |count| count.parse())?;
    let mut scaled_count = 0;
    for seed in 0..seed_count {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut example = Example::new();
        let dividend = example.add_input(&[16, 1], &generate_operand(57, &mut rng))?;
        let values = generate_operand(58, &mut rng);
        let divisor = match seed % 2 {
            0 => example.add_input(&[16], &values)?,
            _ => example.builder.create_constant([16], values)?,
        };
        let builder = &mut example.builder;
        let mut outputs = vec![builder.compute_modulo(dividend, divisor)?];
        let factor = 10i64.pow(rng.random_range(0..13));
        for limit in [None, Some(1 << rng.random_range(0..35))] {
            match builder.divide_arrays(dividend, divisor, factor, limit) {
                Ok(quotient) => outputs.push(quotient),
                refusal => assert_refused(refusal, "could overflow"),
            }
        }
        scaled_count += outputs.len() as u64 - 1;
        example.evaluate_arrays(&outputs)?;
    }
    assert!(scaled_count > seed_count);
    Ok(())
}

#[test]
fn a_division_that_could_overflow_is_refused() -> TestResult {
    let mut example = Example::new();
    let amount = example.add_input(&[2], &[0, 1 << 50])?;
    let wide = example.add_input(&[2], &[0, 1 << 58])?;
    for (dividend, divisor, factor, limit, cause) in [
        (wide, amount, 1, None, "the dividend ranges over"),
        (amount, wide, 1, None, "expected less than 2^58"),
        (amount, amount, 0, None, "the factor is 0"),
        (amount, amount, 1, Some(i64::MIN), "the limit is -9"),
        (amount, amount, 10_000, None, "give the division a limit"),
        (amount, amount, 1 << 40, Some(1 << 40), "below 2^59"),
    ] {
        assert_refused(
            example
                .builder
                .divide_arrays(dividend, divisor, factor, limit),
            cause,
        );
    }
    Ok(())
}
