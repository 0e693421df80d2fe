//! Infers the types of quotients and remainders.

use super::array_type::ArrayType;
use super::shape::broadcast_shapes;
use super::typing::check_condition;
use crate::integer::{
    Division, MAX_ARRAY_DIVISOR, MAX_DIFFERENCE, MAX_DIVIDEND, MAX_RADICAND, MAX_SPAN,
};

const MAX_DIVISOR: i64 = 1 << 59;

pub(super) fn infer_division(operand: &ArrayType, divisor: i64) -> Result<ArrayType, String> {
    check_condition((1..=MAX_DIVISOR).contains(&divisor), || {
        format!("the divisor is {divisor}, expected 1 to 2^59")
    })?;
    let span = operand.maximum.abs_diff(operand.minimum)
        + operand.minimum.rem_euclid(divisor).unsigned_abs();
    check_condition(span <= MAX_SPAN, || {
        format!(
            "the division could overflow: the operand ranges over {:?}, expected a range narrower than 2^60",
            operand.get_range()
        )
    })?;
    ArrayType::new(
        operand.shape.clone(),
        operand
            .get_bounds()
            .map(|bound| bound.div_euclid(divisor.into())),
    )
}

pub(super) fn infer_quotient(
    dividend: &ArrayType,
    divisor: &ArrayType,
    factor: i64,
    limit: Option<i64>,
) -> Result<ArrayType, String> {
    for (role, operand, maximum) in [
        ("dividend", dividend, MAX_DIVIDEND),
        ("divisor", divisor, MAX_ARRAY_DIVISOR),
    ] {
        let range = operand.get_range();
        check_condition(
            range.iter().all(|bound| bound.unsigned_abs() <= maximum),
            || {
                format!(
                    "the division could overflow: the {role} ranges over {range:?}, expected less than \
                 2^{} in absolute value",
                    maximum.count_ones()
                )
            },
        )?;
    }
    for (name, value) in [("factor", factor), ("limit", limit.unwrap_or(1))] {
        check_condition((1..=MAX_ARRAY_DIVISOR as i64).contains(&value), || {
            format!("the {name} is {value}, expected 1 to 2^58-1")
        })?;
    }
    let division = Division {
        dividend_range: dividend.get_range(),
        divisor_range: divisor.get_range(),
        factor,
        limit,
    };
    if let Some(limit) = division.get_dividend_limit() {
        check_condition(
            limit.saturating_mul(factor + 1) <= MAX_DIFFERENCE as i64,
            || {
                format!(
                    "the division could overflow: the limit is {limit} and the factor {factor}, expected \
                 limit * (factor + 1) below 2^59"
                )
            },
        )?;
    }
    let saturate_bound =
        |bound: i128| limit.map_or(bound, |limit| bound.clamp((-limit).into(), limit.into()));
    let shape = dividend
        .with_shape(broadcast_shapes(&dividend.shape, &divisor.shape)?)?
        .shape;
    ArrayType::new(shape, division.compute_bounds().map(saturate_bound))
        .map_err(|cause| format!("{cause}; give the division a limit"))
}

pub(super) fn infer_modulo(dividend: &ArrayType, divisor: &ArrayType) -> Result<ArrayType, String> {
    let [low, high] = divisor.get_bounds();
    ArrayType::new(
        infer_quotient(dividend, divisor, 1, None)?.shape,
        [(low + 1).min(0), (high - 1).max(0)],
    )
}

pub(super) fn infer_square_root(operand: &ArrayType) -> Result<ArrayType, String> {
    check_condition(
        operand.minimum >= 0 && operand.maximum <= MAX_RADICAND,
        || {
            format!(
                "the operand ranges over {:?}, expected 0 to 2^58-1; clamp it with minimum and maximum",
                operand.get_range()
            )
        },
    )?;
    ArrayType::new(operand.shape.clone(), operand.get_bounds().map(i128::isqrt))
}
