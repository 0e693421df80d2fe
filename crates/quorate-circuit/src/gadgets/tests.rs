use quorate_math::{Field, PRIME_MODULUS};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::InputKind;
use crate::stage::{InputId, PRIME_BIT_COUNT, Stage};
use crate::testing::evaluate_value;

const LENGTH: usize = 128;

/// Applies `build` to the bit planes of `operands`, and returns the integers of its planes.
fn evaluate_gadget(
    operands: &[[u128; LENGTH]],
    bit_count: usize,
    build: impl FnOnce(&mut Builder, Vec<Vec<NodeId>>) -> Vec<NodeId>,
) -> ([u128; LENGTH], Stage) {
    let source = InputId::from_bank(0, 0);
    let (mut builder, mut data) = (Builder::new(Field::Binary), Vec::new());
    let mut read_plane = |operand: &[u128; LENGTH], bit: usize| {
        data.extend(
            operand
                .iter()
                .rev()
                .fold(0, |plane, value| plane << 1 | value >> bit & 1)
                .to_le_bytes(),
        );
        builder.read_input(source, 8 * data.len() - LENGTH, LENGTH)
    };
    let planes = operands
        .iter()
        .map(|operand| (0..bit_count).map(|bit| read_plane(operand, bit)).collect())
        .collect();
    let results = build(&mut builder, planes);
    let result = builder.concatenate_values(&results);
    let (bits, stage) = evaluate_value(builder, result, &[(source, InputKind::Bits, &data)]);
    let get_integer = |index| {
        bits.chunks(LENGTH).rev().fold(0, |value, plane: &[u64]| {
            value << 1 | u128::from(plane[index])
        })
    };
    (std::array::from_fn(get_integer), stage)
}

/// Returns integers with long runs of equal bits, which exercise long carries.
fn draw_integers(rng: &mut ChaCha8Rng, bit_count: usize) -> [u128; LENGTH] {
    std::array::from_fn(|_| {
        let flip_bits = |value, _| value ^ u128::MAX >> rng.random_range(0..=bit_count);
        let value = (0..2).fold(0, flip_bits);
        [value, !value, rng.random()][rng.random_range(0..3)] >> (128 - bit_count)
    })
}

#[test]
fn comparison_is_right_for_every_width_and_first_differing_bit() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for bit_count in 1..=80 {
        let left = draw_integers(&mut rng, bit_count);
        let right = std::array::from_fn(|index| {
            let difference = (rng.random::<u128>() | 1 << 127) >> (127 - index % bit_count);
            if index < 120 {
                left[index] ^ difference
            } else {
                left[index]
            }
        });
        let (results, stage) = evaluate_gadget(&[left, right], bit_count, |builder, planes| {
            vec![compare_greater(builder, &planes[0], &planes[1])]
        });
        assert_eq!(
            results,
            std::array::from_fn(|index| u128::from(left[index] > right[index]))
        );
        if bit_count == 71 {
            assert_eq!((stage.get_round_count(), stage.openings.len()), (4, 85));
        }
    }
}

#[test]
fn column_sum_equals_integer_sum() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (operand_count, bit_count) in
        (1..=13).flat_map(|count| [1, 2, 7, 31, 51, 64].map(|bits| (count, bits)))
    {
        let operands: Vec<_> = (0..operand_count)
            .map(|_| draw_integers(&mut rng, bit_count))
            .collect();
        for reader in [SumReader::NextLayer, SumReader::PlaneOpenings] {
            let (sums, _) = evaluate_gadget(&operands, bit_count, |builder, planes| {
                let get_column = |bit| {
                    planes
                        .iter()
                        .filter_map(|operand| operand.get(bit).copied())
                        .collect()
                };
                sum_columns(
                    builder,
                    (0..bit_count + 4).map(get_column).collect(),
                    LENGTH,
                    reader,
                )
            });
            assert_eq!(
                sums,
                std::array::from_fn(|index| operands.iter().map(|operand| operand[index]).sum())
            );
        }
    }
}

#[test]
fn division_is_exact_around_multiples_of_the_divisor() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for divisor in [1, 2, 3, 7, 100, 1 << 20, 100_000, 999_999_999_999_999u64] {
        let (addend, wide_divisor) = (rng.random_range(0..=divisor), u128::from(divisor));
        let mut values = draw_integers(&mut rng, 58);
        for (index, value) in values.iter_mut().enumerate().take(64) {
            let multiple = *value / wide_divisor * wide_divisor;
            *value = multiple.saturating_sub(u128::from(addend) + index as u128 % 2);
        }
        let (quotients, _) = evaluate_gadget(&[values], 58, |builder, planes| {
            divide_by_constant(builder, &planes[0], addend, divisor)
        });
        assert_eq!(
            quotients,
            values.map(|value| (value + u128::from(addend)) / wide_divisor)
        );
    }
}

#[test]
fn the_conversion_removes_the_mask_at_every_wrap_around() {
    const MODULUS: u128 = PRIME_MODULUS as u128;
    const EXTREMES: [u128; 6] = [0, 1, (1 << 60) - 1, 1 << 60, MODULUS - 1, MODULUS];
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (summand_count, bit_count) in
        (2..=7).flat_map(|count| (51..=61).map(move |bits| (count, bits)))
    {
        let mut values = draw_integers(&mut rng, bit_count);
        let mut operands =
            Vec::from_iter((0..summand_count).map(|_| draw_integers(&mut rng, PRIME_BIT_COUNT)));
        for index in 0..LENGTH / 2 {
            values[index] = [0, 1, (1 << bit_count) - 1][index % 3];
            for summand in &mut operands {
                summand[index] = EXTREMES[if index < 18 {
                    index / 3
                } else {
                    rng.random_range(0..EXTREMES.len())
                }];
            }
        }
        values
            .iter_mut()
            .for_each(|value| *value = (*value).min(MODULUS - 1));
        let mask_value = |index: usize| {
            operands
                .iter()
                .fold(values[index], |sum, summand| sum + summand[index])
                % MODULUS
        };
        operands.insert(0, std::array::from_fn(mask_value));
        let (direct, _) = evaluate_gadget(&operands, PRIME_BIT_COUNT, |builder, mut planes| {
            let masked = planes.remove(0);
            let ([left, right], carry) = compress_difference(builder, masked, planes);
            let columns = (0..bit_count)
                .map(|bit| vec![left[bit], right[bit]])
                .collect();
            sum_columns_with_carry(builder, columns, Some(carry), LENGTH, SumReader::NextLayer)
        });
        for (actual, value) in direct.into_iter().zip(values) {
            assert!(
                actual == value || value >= 1 << 60 && actual == value + 1,
                "{actual}, expected {value}"
            );
        }
    }
}
