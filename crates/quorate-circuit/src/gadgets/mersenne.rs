//! The bits of `x = c - r` modulo `p = 2^61 - 1`, for a public `c` and a secret sum `r` of several
//! 61-bit integers.
//!
//! Modulo `p`, a carry out of the top bit enters bit 0, and the complement of an integer is its
//! negative. The circuits give the low bits of `x` if `x < 2^60`, and otherwise those of `x` or of
//! `x + 1`. So bit 60 is always that of `x`.

use quorate_math::PRIME_MODULUS;

use super::adder::add_three_planes;
use super::{SumReader, apply_to_each, sum_columns_with_carry};
use crate::Builder;
use crate::stage::{NodeId, PRIME_BIT_COUNT};

const TOP_BIT: usize = PRIME_BIT_COUNT - 1;

/// Returns two integers and a carry whose sum modulo `2^61` is `masked` minus the `summands`.
///
/// The two integers add up to `x` or to `x + p`, and only in the latter case does one have its top
/// bit set. They are not both `p`, because `masked` is less.
pub fn compress_difference(
    builder: &mut Builder,
    masked: Vec<NodeId>,
    mut summands: Vec<Vec<NodeId>>,
) -> ([Vec<NodeId>; 2], NodeId) {
    for plane in summands.iter_mut().flatten() {
        *plane = builder.complement_bits(*plane);
    }
    summands.push(masked);
    let pair = compress_summands(builder, summands);
    let top_bits = pair.each_ref().map(|planes| planes[TOP_BIT]);
    (pair, compute_end_around_carry(builder, top_bits))
}

/// Reduces each of the 61 `columns` to two planes. The sum of `2^i` times each plane in column `i` stays
/// the same modulo `p`.
pub fn compress_columns_modulo_prime(
    builder: &mut Builder,
    mut columns: Vec<Vec<NodeId>>,
) -> Vec<Vec<NodeId>> {
    let length = builder.get_length(columns[0][0]);
    let zero = builder.create_constant(0, length);
    insert_half_adders(&mut columns, zero);
    let mut layer = 0;
    while columns.iter().any(|column| column.len() > 2) {
        for bit in 0..PRIME_BIT_COUNT {
            columns[bit].sort_by_key(|&plane| builder.get_layer(plane));
            while let [a, b, c, ..] = columns[bit][..]
                && builder.get_layer(c) <= layer
            {
                let (sum, carry) = add_three_planes(builder, [a, b, c]);
                columns[bit].splice(..3, [sum]);
                columns[(bit + 1) % PRIME_BIT_COUNT].push(carry);
            }
        }
        layer += 1;
    }
    columns.iter_mut().for_each(|column| column.resize(2, zero));
    columns
}

/// Returns the 61 planes of the sum of the `columns` modulo `p`, for one opening each.
/// A sum of zero may give `p`.
pub fn add_modulo_prime(builder: &mut Builder, columns: Vec<Vec<NodeId>>) -> Vec<NodeId> {
    let columns = compress_columns_modulo_prime(builder, columns);
    let length = builder.get_length(columns[0][0]);
    // The carry out of the first copy is the end-around carry into the second.
    let columns = [columns.clone(), columns].concat();
    sum_columns_with_carry(builder, columns, None, length, SumReader::PlaneOpenings)
        .split_off(PRIME_BIT_COUNT)
}

/// Returns the `length` elements of the prime field whose planes from [`add_modulo_prime`] a stage has revealed as `output`.
pub(crate) fn decode_revealed_planes(output: &[u8], length: usize) -> Option<Vec<u64>> {
    let plane_size_bytes = length.div_ceil(8);
    let decode_element = |index: usize| {
        let planes = output.chunks(plane_size_bytes).rev();
        let bits = planes.map(|plane| u64::from(plane[index / 8] >> (index % 8) & 1));
        bits.fold(0, |sum, bit| sum << 1 | bit) % PRIME_MODULUS
    };
    (output.len() == PRIME_BIT_COUNT * plane_size_bytes)
        .then(|| (0..length).map(decode_element).collect())
}

/// Returns the `bit_count` low planes of `x`: the sum modulo `p` of `columns` from
/// [`compress_columns_modulo_prime`]. Some bit of each element must be zero.
pub fn sum_columns_modulo_prime(
    builder: &mut Builder,
    mut columns: Vec<Vec<NodeId>>,
    bit_count: usize,
    reader: SumReader,
) -> Vec<NodeId> {
    let length = builder.get_length(columns[0][0]);
    // With a carry of 1 into the top column, the carry out of it is that of `compute_end_around_carry`.
    columns.insert(0, columns[TOP_BIT].clone());
    columns.truncate(1 + bit_count);
    let one = builder.create_constant(1, length);
    sum_columns_with_carry(builder, columns, Some(one), length, reader).split_off(1)
}

/// Adds `zero` to each column that has an odd number of planes with the carries into it. Its first adder
/// is then a half adder, and its last one does not wait for the last of those carries.
fn insert_half_adders(columns: &mut [Vec<NodeId>], zero: NodeId) {
    let count_adders = |carry_count: usize, column: &Vec<NodeId>| {
        (carry_count + column.len()).saturating_sub(1) / 2
    };
    let mut carry_count = columns.iter().fold(0, count_adders);
    for column in columns {
        if (carry_count + column.len()) % 2 == 1 {
            column.insert(0, zero);
        }
        carry_count = count_adders(carry_count, column);
    }
}

/// Returns whether two integers with these `top_bits` add up to `x + p` and not to `x`.
fn compute_end_around_carry(builder: &mut Builder, top_bits: [NodeId; 2]) -> NodeId {
    let parity = builder.add_values(&top_bits);
    builder.multiply_and_add(top_bits[0], top_bits[1], parity)
}

/// Reduces at least two `summands` to two with the same sum modulo `p`, by a carry-save tree.
fn compress_summands(builder: &mut Builder, mut summands: Vec<Vec<NodeId>>) -> [Vec<NodeId>; 2] {
    while let [a, b, c, ..] = &summands[..] {
        let columns = Vec::from_iter((0..PRIME_BIT_COUNT).map(|bit| vec![a[bit], b[bit], c[bit]]));
        let results = apply_to_each(builder, &columns, |builder, column| {
            <[_; 2]>::from(add_three_planes(builder, [column[0], column[1], column[2]])).into()
        });
        let (sums, mut carries): (Vec<_>, Vec<_>) =
            results.iter().map(|result| (result[0], result[1])).unzip();
        carries.rotate_right(1);
        summands.splice(..3, [sums, carries]);
        summands.sort_by_key(|planes| builder.get_layer(planes[0]));
    }
    [0, 1].map(|index| std::mem::take(&mut summands[index]))
}

/// Returns the 62 planes of an integer below `1.5 * 2^61` that equals the sum of at least two `summands`
/// modulo `p`. Each plane is the result of an opening.
pub fn reduce_summands(builder: &mut Builder, summands: Vec<Vec<NodeId>>) -> Vec<NodeId> {
    let [left, right] = compress_summands(builder, summands);
    let length = builder.get_length(left[0]);
    let mut columns = Vec::from_iter((0..TOP_BIT).map(|bit| vec![left[bit], right[bit]]));
    // A half adder moves the carry of the top bits to bit 0. The last column is the guard bit.
    let carry = builder.multiply_values(left[TOP_BIT], right[TOP_BIT]);
    columns.push(vec![builder.add_values(&[left[TOP_BIT], right[TOP_BIT]])]);
    columns.push(Vec::new());
    let mut bits = sum_columns_with_carry(
        builder,
        columns,
        Some(carry),
        length,
        SumReader::PlaneOpenings,
    );
    bits.iter_mut()
        .for_each(|bit| *bit = builder.open_sum(*bit));
    bits
}
