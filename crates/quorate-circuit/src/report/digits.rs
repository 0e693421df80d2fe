//! All pairs of a bucket in three rounds instead of four, from one-hot digits of the keys.
//!
//! A partition stage computes the digits of its rows beside its comparisons. In the next stage one
//! matrix product per digit and bucket orders that digit for all pairs, and four more layers
//! combine up to 16 digits.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_math::MatrixShape;

use super::query::Partitions;
use crate::Builder;
use crate::gadgets::{combine_digit_orders, encode_one_hot};
use crate::stage::NodeId;

const MAX_DIGIT_COUNT: usize = 16;

/// Wider digits have too many one-hot entries.
const MAX_DIGIT_BIT_COUNT: usize = 6;

/// Above this number of rows, opening their digits takes longer than the round that they save.
const MAX_ROW_COUNT: usize = 10_000;

/// The shape of a one-hot array `[value][digit][row]`.
pub(super) struct DigitTable {
    rows: Vec<u32>,
    digit_bit_count: usize,
    digit_count: usize,
}

impl DigitTable {
    /// Returns the table that the stage of `partitions` stores, if a later stage profits from it.
    pub fn new(partitions: &Partitions, key_bit_count: usize) -> Option<Self> {
        let digit_bit_count = key_bit_count.div_ceil(MAX_DIGIT_COUNT);
        (!partitions.is_sorting()
            && partitions.rows.len() <= MAX_ROW_COUNT
            && digit_bit_count <= MAX_DIGIT_BIT_COUNT)
            .then(|| Self {
                rows: partitions.rows.clone(),
                digit_bit_count,
                digit_count: key_bit_count.div_ceil(digit_bit_count),
            })
    }

    /// Returns the number of elements of the array.
    pub fn get_length(&self) -> usize {
        self.get_radix() * self.digit_count * self.rows.len()
    }

    /// Returns the array for the bit planes of the rows.
    pub fn compute_digits(&self, builder: &mut Builder, planes: &[NodeId]) -> NodeId {
        let zero = builder.create_constant(0, self.rows.len());
        let join_digits = |bit: usize| {
            let digits = planes.chunks(self.digit_bit_count);
            let parts: Vec<NodeId> = digits
                .map(|digit| digit.get(bit).copied().unwrap_or(zero))
                .collect();
            builder.concatenate_values(&parts)
        };
        let digit_planes: Vec<NodeId> = (0..self.digit_bit_count).map(join_digits).collect();
        encode_one_hot(builder, &digit_planes)
    }

    /// Returns the results of `partitions`, all of whose rows are pivots and in this table.
    pub fn compare_all_pairs(
        &self,
        builder: &mut Builder,
        digits: NodeId,
        partitions: &Partitions,
    ) -> NodeId {
        let table_indices: BTreeMap<u32, usize> = self.rows.iter().copied().zip(0..).collect();
        let mut matrices = Vec::new();
        let (mut upper, mut lower) = (Vec::new(), Vec::new());
        let mut cell_count = 0;
        for (range, _) in &partitions.buckets {
            let indices: Vec<usize> = partitions.rows[range.clone()]
                .iter()
                .map(|row| table_indices[row])
                .collect();
            let size = indices.len();
            matrices.push((self.order_digits(builder, digits, &indices), size * size));
            for left in 0..size {
                upper.extend(
                    (left + 1..size).map(|right| (cell_count + left * size + right) as u32),
                );
                lower.extend(
                    (left + 1..size).map(|right| (cell_count + right * size + left) as u32),
                );
            }
            cell_count += size * size;
        }
        let triangles: [Arc<[u32]>; 2] = [upper.into(), lower.into()];
        let gather_orders = |digit: usize| {
            let slice_digit = |&(matrix, length): &(NodeId, usize)| {
                builder.gather_strided(matrix, digit * length, &[(length, 1)])
            };
            let parts: Vec<NodeId> = matrices.iter().map(slice_digit).collect();
            let cells = builder.concatenate_values(&parts);
            triangles
                .clone()
                .map(|indices| builder.gather_list(cells, indices))
        };
        let orders: Vec<[NodeId; 2]> = (0..self.digit_count).map(gather_orders).collect();
        combine_digit_orders(builder, &orders)
    }

    /// Returns the bits `[digit][left][right]`: whether the digit of the left row is greater.
    fn order_digits(&self, builder: &mut Builder, digits: NodeId, indices: &[usize]) -> NodeId {
        let (radix, size) = (self.get_radix(), indices.len());
        let mut list = Vec::with_capacity(self.digit_count * radix * size);
        for digit in 0..self.digit_count {
            for value in 0..radix {
                let offset = (value * self.digit_count + digit) * self.rows.len();
                list.extend(indices.iter().map(|index| (offset + index) as u32));
            }
        }
        let columns = builder.gather_list(digits, list.into());
        let rows = builder.gather_strided(
            columns,
            0,
            &[(self.digit_count, radix * size), (size, 1), (radix, size)],
        );
        let is_greater = (0..self.digit_count * radix * radix)
            .map(|cell| u8::from(cell / radix % radix > cell % radix));
        let is_greater = builder.create_literal(is_greater.collect());
        let create_shape = |row_count| MatrixShape {
            batch_count: self.digit_count,
            row_count,
            inner_count: radix,
            column_count: size,
        };
        let exceeds_column = builder.multiply_matrices(is_greater, columns, create_shape(radix));
        builder.multiply_matrices(rows, exceeds_column, create_shape(size))
    }

    fn get_radix(&self) -> usize {
        1 << self.digit_bit_count
    }
}
