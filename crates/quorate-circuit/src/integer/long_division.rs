//! Floor division of bit planes by restoring long division, two bits per step.
//!
//! With `n = dividend * factor * sign(divisor)` and `d = |divisor|`, a negative `n` has
//! `floor(n / d) = !floor(!n / d)`. So the division is unsigned, and no remainder is tested.

use super::Division;
use super::planes::{Planes, add_planes, select_planes, test_zero};
use crate::Builder;
use crate::gadgets::{
    SumReader, compare_for_product, count_bits, sum_columns, sum_columns_with_carry,
};
use crate::planner::{Planner, Vector};
use crate::stage::{NodeId, Term};

const STEP_BIT_COUNT: usize = 2;

/// The operands of the unsigned division.
struct Operands {
    /// `n`, or `!n` where that is negative.
    numerator: Vec<Vector>,
    /// `d`, and then `3d`, which has two more planes.
    multiples: Vec<Vector>,
    is_negative: Vector,
    is_divisor_nonzero: Vector,
}

impl Planner {
    /// Returns the planes of the saturated quotient, and the bits `divisor != 0`. The quotient is zero where the
    /// divisor is.
    pub fn divide_planes(
        &mut self,
        dividend: &Planes,
        divisor: &Planes,
        division: Division,
    ) -> (Planes, Vector) {
        let [low, high] = division.compute_bounds();
        let max_quotient = high.max(-low).max(1);
        let limit = division
            .limit
            .filter(|&limit| i128::from(limit) < max_quotient);
        let bit_count = count_bits(limit.map_or(max_quotient, i128::from).unsigned_abs());
        let operands = self.prepare_operands(dividend, divisor, division);
        let divisor_bit_count = divisor.bits.len();
        let (low_planes, high_planes) = operands.numerator.split_at(bit_count);
        let mut remainder = high_planes[..high_planes.len().min(divisor_bit_count)].to_vec();
        let mut quotient = Vec::new();
        for next in low_planes.rchunks(STEP_BIT_COUNT) {
            let (digit_bit_count, partial_count) = (next.len(), next.len() + remainder.len());
            let planes = [next, &remainder, &operands.multiples].concat();
            let result_count = digit_bit_count + partial_count.min(divisor_bit_count);
            let mut digit = self.map_planes(&planes, result_count, 1, move |builder, nodes| {
                let (partial, multiples) = nodes.split_at(partial_count);
                find_digit(
                    builder,
                    partial,
                    multiples.split_at(divisor_bit_count),
                    digit_bit_count,
                )
            });
            remainder = digit.split_off(digit_bit_count);
            quotient = [digit, quotient].concat();
        }
        if let Some(limit) = limit {
            // The quotient has lost its high bits where the part of the numerator above them reaches the divisor.
            let [divisor, high] =
                [&operands.multiples[..divisor_bit_count], high_planes].map(|bits| Planes {
                    bits: bits.to_vec(),
                    is_signed: false,
                });
            let is_complete = match high_planes {
                [] => operands.is_divisor_nonzero,
                _ => self.compare_planes(&divisor, &high),
            };
            let planes = [&[operands.is_negative, is_complete], &quotient[..]].concat();
            quotient = self.map_planes(&planes, bit_count, 1, move |builder, nodes| {
                saturate_quotient(builder, nodes[0], nodes[1], &nodes[2..], limit)
            });
        }
        let is_signed = low < 0;
        let planes = [
            &[operands.is_divisor_nonzero, operands.is_negative],
            &quotient[..],
        ]
        .concat();
        let result_count = bit_count + usize::from(is_signed);
        let bits = self.map_planes(&planes, result_count, 0, move |builder, nodes| {
            let mut planes = add_planes(builder, &nodes[2..], &vec![nodes[1]; bit_count]);
            planes.extend(is_signed.then_some(nodes[1]));
            Vec::from_iter(
                planes
                    .into_iter()
                    .map(|plane| builder.multiply_values(nodes[0], plane)),
            )
        });
        (Planes { bits, is_signed }, operands.is_divisor_nonzero)
    }

    fn prepare_operands(
        &mut self,
        dividend: &Planes,
        divisor: &Planes,
        division: Division,
    ) -> Operands {
        let (dividend_format, divisor_format) = (dividend.get_format(), divisor.get_format());
        let [low, high] = division.dividend_range;
        let factor = division.factor;
        let numerator_bit_count = count_bits(high.max(-low).max(1) as u128 * factor as u128);
        let divisor_bit_count = divisor_format.bit_count;
        let may_be_zero = (division.divisor_range[0]..=division.divisor_range[1]).contains(&0);
        let result_count = 2 + numerator_bit_count + 2 * divisor_bit_count + 2;
        let planes = [&dividend.bits[..], &divisor.bits].concat();
        let results = self.map_planes(&planes, result_count, 2, move |builder, nodes| {
            let (dividend, divisor) = nodes.split_at(dividend_format.bit_count);
            let sign = divisor_format.get_sign(builder, divisor);
            let dividend =
                dividend_format.extend_planes(builder, dividend, numerator_bit_count + 1);
            let mut numerator = multiply_by_constant(builder, &dividend, sign, factor);
            let is_negative = match dividend_format.is_signed || divisor_format.is_signed {
                true => numerator[numerator_bit_count],
                false => sign,
            };
            numerator = add_planes(builder, &numerator, &vec![is_negative; numerator_bit_count]);
            let is_zero = match may_be_zero {
                true => test_zero(builder, divisor),
                false => builder.create_constant(0, builder.get_length(sign)),
            };
            let extended = divisor_format.extend_planes(builder, divisor, divisor_bit_count + 2);
            let parts = [
                vec![builder.complement_bits(is_zero), is_negative],
                numerator,
                multiply_by_constant(builder, divisor, sign, 1),
                multiply_by_constant(builder, &extended, sign, 3),
            ];
            parts.concat()
        });
        let (numerator, multiples) = results[2..].split_at(numerator_bit_count);
        Operands {
            numerator: numerator.to_vec(),
            multiples: multiples.to_vec(),
            is_negative: results[1],
            is_divisor_nonzero: results[0],
        }
    }
}

/// Returns `planes * factor`, negated where `is_negated` is set, modulo `2^planes.len()`.
fn multiply_by_constant(
    builder: &mut Builder,
    planes: &[NodeId],
    is_negated: NodeId,
    factor: i64,
) -> Vec<NodeId> {
    let planes = add_planes(builder, planes, &vec![is_negated; planes.len()]);
    let mut columns = vec![Vec::new(); planes.len()];
    let shifts = (0..planes.len().min(i64::BITS as usize)).filter(|shift| factor >> shift & 1 == 1);
    for shift in shifts {
        columns[shift].extend((!builder.is_zero(is_negated)).then_some(is_negated));
        for (column, &plane) in columns[shift..].iter_mut().zip(&planes) {
            column.extend((!builder.is_zero(plane)).then_some(plane));
        }
    }
    sum_columns(
        builder,
        columns,
        builder.get_length(is_negated),
        SumReader::NextLayer,
    )
}

/// Returns the planes of `partial / divisor`, which has `digit_bit_count` bits, and then those of the remainder.
fn find_digit(
    builder: &mut Builder,
    partial: &[NodeId],
    (divisor, tripled): (&[NodeId], &[NodeId]),
    digit_bit_count: usize,
) -> Vec<NodeId> {
    let length = builder.get_length(partial[0]);
    let [zero, one] = [0, 1].map(|bit| builder.create_constant(bit, length));
    let multiples = [divisor, &[&[zero], divisor].concat(), tripled];
    let mut previous = partial[..partial.len().min(divisor.len())].to_vec();
    let mut remainder = Vec::from_iter(previous.iter().map(|&plane| vec![Term::Scaled(1, plane)]));
    let mut digit = vec![Vec::new(); digit_bit_count];
    for (count, multiple) in (1usize..1 << digit_bit_count).zip(multiples) {
        let mut columns = Vec::from_iter((0..divisor.len() + digit_bit_count).map(|bit| {
            let [minuend, subtrahend] =
                [partial, multiple].map(|planes| *planes.get(bit).unwrap_or(&zero));
            vec![minuend, builder.complement_bits(subtrahend)]
        }));
        columns.push(Vec::new());
        let difference =
            sum_columns_with_carry(builder, columns, Some(one), length, SumReader::NextLayer);
        let is_reached = difference[difference.len() - 1];
        // Each multiple that is reached replaces the results of the one before it.
        for (terms, change) in remainder
            .iter_mut()
            .zip(add_planes(builder, &previous, &difference))
        {
            terms.push(Term::Product(is_reached, change));
        }
        for terms in &mut digit[..=count.trailing_zeros() as usize] {
            terms.push(Term::Scaled(1, is_reached));
        }
        previous = difference;
    }
    Vec::from_iter(
        (digit.into_iter().chain(remainder)).map(|terms| builder.sum_terms(length, terms)),
    )
}

/// Limits the unsigned `quotient` so that the signed one is at most `limit` in absolute value. It is above that
/// wherever `is_complete` is not set.
fn saturate_quotient(
    builder: &mut Builder,
    is_negative: NodeId,
    is_complete: NodeId,
    quotient: &[NodeId],
    limit: i64,
) -> Vec<NodeId> {
    let length = builder.get_length(is_negative);
    let [zero, one] = [0, 1].map(|bit| builder.create_constant(bit, length));
    let has_overflowed = builder.complement_bits(is_complete);
    let [lowered, limit] = [limit - 1, limit].map(|bound| {
        Vec::from_iter((0..quotient.len()).map(|bit| [zero, one][(bound >> bit & 1) as usize]))
    });
    let bound = select_planes(builder, is_negative, &lowered, &limit);
    let [left, right] = [
        [quotient, &[has_overflowed]].concat(),
        [&bound[..], &[zero]].concat(),
    ];
    let is_above = compare_for_product(builder, &left, &right, zero);
    select_planes(builder, is_above, &bound, quotient)
}
