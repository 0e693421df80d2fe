//! The sample: keys at secret, uniform and independent row indices.
//!
//! The sample is drawn after the first layer of the shuffle, so its comparisons share the rounds of
//! the others. Each digit of an index combines the uniform digits of the permuting banks. A coalition
//! lacks the digits of one of them, or else the permutation of the first layer, so the ranks of the
//! drawn keys do not depend on the inputs. An index past the last row draws the key zero, which is
//! below every row's.

use quorate_math::MatrixShape;

use super::keys::KeyTable;
use super::layout::{SAMPLE_PART, SampleLayout};
use super::shuffle::assert_odd_weight;
use crate::Builder;
use crate::stage::{InputId, NodeId};

impl SampleLayout {
    /// Returns the shape of the result of [`Self::draw_keys`].
    pub fn get_table(&self, key_bit_count: usize) -> KeyTable {
        KeyTable {
            row_count: self.plan.sample_size,
            block_size: 1,
            key_bit_count,
        }
    }

    /// Returns the radix of the two low digits together, and of the high digit.
    pub fn get_selector_radices(&self) -> [usize; 2] {
        [self.radices[0] * self.radices[1], self.radices[2]]
    }

    /// Returns two one-hot arrays `[draw][radix]`, with the radices of the selectors.
    pub fn compute_selectors(&self, builder: &mut Builder, banks: &[usize]) -> [NodeId; 2] {
        let [low, middle, high] = [0, 1, 2].map(|digit| self.combine_digits(builder, banks, digit));
        let shape = MatrixShape {
            batch_count: self.plan.sample_size,
            row_count: self.radices[1],
            inner_count: 1,
            column_count: self.radices[0],
        };
        [builder.multiply_matrices(middle, low, shape), high]
    }

    /// Returns the bits of the drawn keys. `keys` has the bytes of `table`, in any row order.
    pub fn draw_keys(
        &self,
        builder: &mut Builder,
        keys: NodeId,
        table: &KeyTable,
        selectors: [NodeId; 2],
    ) -> NodeId {
        let (size, key_size_bytes) = (table.block_size, table.get_key_size_bytes());
        let axes = [
            (table.row_count / size, size * key_size_bytes),
            (size, 1),
            (key_size_bytes, size),
        ];
        let rows = builder.gather_strided(keys, 0, &axes);
        let [low_radix, high_radix] = self.get_selector_radices();
        let padding = builder.create_constant(
            0,
            (low_radix * high_radix - table.row_count) * key_size_bytes,
        );
        let rows = builder.concatenate_values(&[rows, padding]);
        let low_shape = MatrixShape {
            batch_count: 1,
            row_count: self.plan.sample_size,
            inner_count: low_radix,
            column_count: high_radix * key_size_bytes,
        };
        let high_shape = MatrixShape {
            batch_count: self.plan.sample_size,
            row_count: 1,
            inner_count: high_radix,
            column_count: 8 * key_size_bytes,
        };
        let candidates = builder.multiply_matrices(selectors[0], rows, low_shape);
        // Converting in the first layer leaves the drawn bits in the second, not in the third.
        let candidates = builder.unpack_bytes(candidates);
        builder.multiply_matrices(selectors[1], candidates, high_shape)
    }

    /// Combines the one-hot digits of `banks` by a tree of subtractions modulo the radix.
    fn combine_digits(&self, builder: &mut Builder, banks: &[usize], digit: usize) -> NodeId {
        let (draw_count, radix) = (self.plan.sample_size, self.radices[digit]);
        if let [bank] = *banks {
            let source = InputId {
                bank,
                part: SAMPLE_PART,
            };
            let digits = builder.read_input(source, self.offsets[digit], draw_count * radix);
            assert_odd_weight(builder, digits, radix, 1);
            return digits;
        }
        let (first, second) = banks.split_at(banks.len() / 2);
        let [left, right] = [first, second].map(|banks| self.combine_digits(builder, banks, digit));
        // The cyclic correlation: result[d] = sum over i of left[i] * right[(i + d) % radix].
        let doubled = builder.gather_strided(right, 0, &[(draw_count, radix), (2, 0), (radix, 1)]);
        let rotations = builder.gather_strided(
            doubled,
            0,
            &[(draw_count, 2 * radix), (radix, 1), (radix, 1)],
        );
        let shape = MatrixShape {
            batch_count: draw_count,
            row_count: 1,
            inner_count: radix,
            column_count: radix,
        };
        builder.multiply_matrices(left, rotations, shape)
    }
}
