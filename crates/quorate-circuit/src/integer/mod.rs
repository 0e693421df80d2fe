//! Circuits over the integers modulo 2^61-1: comparison, division and the selection of the largest elements.
//! With PRSS, long vectors are converted to bit `planes` for them. They open only masked values.
//! `docs/programs.md` describes the algorithms.

mod arithmetic;
mod counting;
mod division;
mod groups;
mod long_division;
mod masking;
mod merge_network;
mod planes;
mod radix_select;
mod range_test;
mod ranking;
mod row_order;
mod search;
mod square_root;

use quorate_math::{MatrixShape, PRIME_MODULUS};

use crate::Builder;
use crate::gadgets::compute_monomials;
use crate::stage::{NodeId, Term};

pub(crate) use arithmetic::{MAX_DIFFERENCE, MAX_SPAN};
pub(crate) use division::{Division, MAX_ARRAY_DIVISOR, MAX_DIVIDEND};
pub(crate) use groups::Groups;
pub(crate) use planes::{PlaneFormat, Planes};
pub(crate) use range_test::test_outside_range;
pub(crate) use ranking::MAX_RANKED_COUNT;
pub(crate) use row_order::Rows;
pub(crate) use square_root::MAX_RADICAND;

/// The largest absolute value of an integer. The field has one element for each such integer.
pub const MAX_MAGNITUDE: i64 = (1 << 60) - 1;

/// Returns the field element of `value`.
pub(crate) fn encode_integer(value: i64) -> u64 {
    value.rem_euclid(PRIME_MODULUS as i64) as u64
}

/// Returns the integer of smallest absolute value that `element` stands for.
pub(crate) fn decode_integer(element: u64) -> i64 {
    let element = (element % PRIME_MODULUS) as i64;
    if element > MAX_MAGNITUDE {
        element - PRIME_MODULUS as i64
    } else {
        element
    }
}

/// Returns the little-endian field elements of `values`, without an intermediate copy.
pub(crate) fn encode_integers(values: impl ExactSizeIterator<Item = i64>) -> Vec<u8> {
    let mut elements = Vec::with_capacity(8 * values.len());
    elements.extend(values.flat_map(|value| encode_integer(value).to_le_bytes()));
    elements
}

/// Returns the integers of little-endian field `elements`, or `None` if one is incomplete.
pub(crate) fn decode_integers(elements: &[u8]) -> Option<Vec<i64>> {
    let (elements, rest) = elements.as_chunks();
    let decode_element = |&element| decode_integer(u64::from_le_bytes(element));
    rest.is_empty()
        .then(|| elements.iter().map(decode_element).collect())
}

/// Returns the sum of the `summands`, each times its coefficient, plus `constant`.
pub(crate) fn combine_values(
    builder: &mut Builder,
    summands: &[(i64, NodeId)],
    constant: i64,
) -> NodeId {
    let length = builder.get_length(summands[0].1);
    let constant = (constant, builder.create_constant(1, length));
    let terms = summands.iter().chain([&constant]);
    builder.sum_terms(
        length,
        terms.map(|&(coefficient, value)| Term::Scaled(encode_integer(coefficient), value)),
    )
}

/// Returns a public row-major matrix with `get_entry(row, column)` in each entry.
pub(crate) fn create_matrix(
    builder: &mut Builder,
    row_count: usize,
    column_count: usize,
    get_entry: impl Fn(usize, usize) -> i64,
) -> NodeId {
    let entries = (0..row_count * column_count)
        .map(|index| get_entry(index / column_count, index % column_count));
    builder.create_literal(encode_integers(entries).into())
}

/// Returns the product of two row-major matrices with the common dimension `inner_count`.
pub(crate) fn multiply_matrix(
    builder: &mut Builder,
    left: NodeId,
    inner_count: usize,
    right: NodeId,
) -> NodeId {
    let shape = MatrixShape {
        batch_count: 1,
        row_count: builder.get_length(left) / inner_count,
        inner_count,
        column_count: builder.get_length(right) / inner_count,
    };
    builder.multiply_matrices(left, right, shape)
}

/// Returns the coefficient of each monomial in the polynomial that equals `function` on all
/// integers of `bit_count` bits (the Moebius transform).
fn compute_coefficients(bit_count: usize, function: impl Fn(usize) -> i64) -> Vec<i64> {
    let mut coefficients: Vec<i64> = (0..1 << bit_count).map(function).collect();
    for bit in (0..bit_count).map(|index| 1 << index) {
        for subset in (0..coefficients.len()).filter(|subset| subset & bit != 0) {
            coefficients[subset] -= coefficients[subset ^ bit];
        }
    }
    coefficients
}

/// Returns the number of bits of `value`, and 1 for zero.
fn count_bits(value: u64) -> usize {
    crate::gadgets::count_bits(value.into()).max(1)
}
