//! Sums of many integers: a carry-save tree, then a parallel prefix adder.

use std::collections::BTreeMap;

use super::carry::{AffineMap, build_carry_chain, measure_chain};
use super::count_bits;
use crate::Builder;
use crate::stage::NodeId;

/// What reads the bit planes of a sum. The adder takes every layer that costs that reader no
/// further round, to open fewer bits.
#[derive(Clone, Copy, Debug)]
pub enum SumReader {
    /// A product, or one opening of several planes. The planes are in an even layer at most.
    NextLayer,
    /// One opening per plane, which takes over the products of an odd last layer.
    PlaneOpenings,
    /// The same, one round later.
    LatePlaneOpenings,
}

/// Returns the sum of `2^i` times each bit plane in `columns[i]`, modulo `2^columns.len()`.
pub fn sum_columns(
    builder: &mut Builder,
    columns: Vec<Vec<NodeId>>,
    length: usize,
    reader: SumReader,
) -> Vec<NodeId> {
    sum_columns_with_carry(builder, columns, None, length, reader)
}

/// Like [`sum_columns`], plus the bits `carry_in`, which cost less than one more plane in a column.
pub fn sum_columns_with_carry(
    builder: &mut Builder,
    columns: Vec<Vec<NodeId>>,
    carry_in: Option<NodeId>,
    length: usize,
    reader: SumReader,
) -> Vec<NodeId> {
    let mut carries = Vec::new();
    let compress = |mut column: Vec<NodeId>| {
        column.append(&mut carries);
        compress_column(builder, column, length, &mut carries)
    };
    let (early, late): (Vec<NodeId>, Vec<NodeId>) = columns.into_iter().map(compress).unzip();
    let propagates: Vec<NodeId> = early
        .iter()
        .zip(&late)
        .map(|(&a, &b)| builder.add_values(&[a, b]))
        .collect();
    let mut chain = build_carry_chain(builder, &early, &propagates, carry_in);
    chain.truncate(late.len());
    let (layer, depth) = measure_chain(builder, &chain);
    let max_layer = match reader {
        SumReader::NextLayer => (layer + depth).next_multiple_of(2),
        SumReader::PlaneOpenings => (layer + depth) | 1,
        SumReader::LatePlaneOpenings => (layer + depth + 2) | 1,
    };
    let states = compute_chain_states(builder, chain, max_layer);
    late.iter()
        .zip(states)
        .map(|(&b, state)| builder.add_values(&[b, state]))
        .collect()
}

/// Returns `(value + addend) / divisor`, rounded down.
///
/// With `value + addend < 2^w` and `divisor <= 2^l`, the quotient is the product with
/// `ceil(2^(w+l) / divisor)`, shifted by `w + l` bits (Granlund and Montgomery). `w` is at most 63,
/// `value` has at least one plane, and `divisor` is not zero.
pub fn divide_by_constant(
    builder: &mut Builder,
    value: &[NodeId],
    addend: u64,
    divisor: u64,
) -> Vec<NodeId> {
    let length = builder.get_length(value[0]);
    let (addend, divisor) = (u128::from(addend), u128::from(divisor));
    let max_dividend = (1 << value.len()) - 1 + addend;
    let shift = count_bits(max_dividend) + count_bits(divisor - 1);
    let multiplier = (1u128 << shift).div_ceil(divisor);
    let one = builder.create_constant(1, length);
    let create_column = |column: usize| {
        let planes = value.iter().take(column + 1).enumerate();
        planes
            .filter(|(bit, _)| multiplier >> (column - bit) & 1 == 1)
            .map(|(_, &plane)| plane)
            .chain(((addend * multiplier) >> column & 1 == 1).then_some(one))
            .collect()
    };
    let columns = (0..shift + count_bits(max_dividend / divisor))
        .map(create_column)
        .collect();
    sum_columns(builder, columns, length, SumReader::NextLayer).split_off(shift)
}

/// Reduces a column to two planes, the earlier one first.
///
/// Each full adder takes the three earliest planes. A zero plane makes the first one a half adder.
fn compress_column(
    builder: &mut Builder,
    mut planes: Vec<NodeId>,
    length: usize,
    carries: &mut Vec<NodeId>,
) -> (NodeId, NodeId) {
    while planes.len() < 2 || !planes.len().is_multiple_of(2) {
        planes.insert(0, builder.create_constant(0, length));
    }
    loop {
        planes.sort_by_key(|&plane| builder.get_layer(plane));
        let [a, b, c, ..] = planes[..] else {
            return (planes[0], planes[1]);
        };
        let (sum, carry) = add_three_planes(builder, [a, b, c]);
        carries.push(carry);
        planes.drain(..3);
        planes.push(sum);
    }
}

/// A full adder. Returns the sum, which is linear, and the carry `(a + b)(a + c) + a`.
pub fn add_three_planes(builder: &mut Builder, [a, b, c]: [NodeId; 3]) -> (NodeId, NodeId) {
    let (left, right) = (builder.add_values(&[a, b]), builder.add_values(&[a, c]));
    let carry = builder.multiply_and_add(left, right, a);
    (builder.add_values(&[left, c]), carry)
}

/// Returns the image of zero under each prefix of `chain`, in `max_layer` at most if its depth allows.
pub(crate) fn compute_chain_states(
    builder: &mut Builder,
    chain: Vec<AffineMap>,
    max_layer: usize,
) -> Vec<NodeId> {
    let ranges = BTreeMap::new();
    PrefixNetwork { chain, ranges }.compute_states(builder, max_layer)
}

/// Computes every prefix of a chain, with Brent-Kung nodes where the depth allows and Sklansky
/// nodes elsewhere.
struct PrefixNetwork {
    chain: Vec<AffineMap>,
    ranges: BTreeMap<(usize, usize), AffineMap>,
}

impl PrefixNetwork {
    fn compute_states(mut self, builder: &mut Builder, max_layer: usize) -> Vec<NodeId> {
        let mut states: Vec<NodeId> = self
            .chain
            .first()
            .map(|map| map.offset)
            .into_iter()
            .collect();
        for end in 2..=self.chain.len() {
            // The candidates extend a shorter prefix, from the longest to a power of two.
            let mut start = if end.is_power_of_two() {
                end / 2
            } else if end > 4 && end % 4 == 3 && max_layer % 2 == 1 {
                // This opens an early factor instead of a late state, so that the later rounds are small.
                end - 3
            } else {
                end & (end - 1)
            };
            loop {
                let map = self.compose_range(builder, start, end);
                let state = builder.multiply_and_add(map.factor, states[start - 1], map.offset);
                if builder.get_layer(state) <= max_layer || start.is_power_of_two() {
                    states.push(state);
                    break;
                }
                start &= start - 1;
            }
        }
        states
    }

    fn compose_range(&mut self, builder: &mut Builder, start: usize, end: usize) -> AffineMap {
        if end - start == 1 {
            return self.chain[start];
        }
        if let Some(&map) = self.ranges.get(&(start, end)) {
            return map;
        }
        let middle = start + (end - start).next_power_of_two() / 2;
        let first = self.compose_range(builder, start, middle);
        let map = self
            .compose_range(builder, middle, end)
            .compose_after(builder, first);
        self.ranges.insert((start, end), map);
        map
    }
}
