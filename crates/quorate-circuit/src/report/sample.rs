//! The sample: keys at secret, uniform and independent row indices.
//!
//! The sample is drawn from the unshuffled rows, so its comparisons share the rounds of the shuffle.
//! Each digit of an index combines the uniform digits of t+1 contributors. A coalition lacks the digits of
//! one of them, so the ranks of the drawn keys do not depend on the inputs. An index past the last row
//! draws the key zero, which is below every row's.

use quorate_math::MatrixShape;

use super::contributors::Contributor;
use super::keys::{KeyTable, compare_rows};
use super::layout::{SAMPLE_PART, SampleLayout};
use super::one_hot::assert_one_hot;
use super::query::Partitions;
use super::variables::SELECTORS;
use crate::Builder;
use crate::stage::{InputId, NodeId, RandomVector, VariableId};

impl SampleLayout {
    /// Returns the shape of the bits of the drawn keys.
    pub fn get_table(&self, key_bit_count: usize) -> KeyTable {
        KeyTable {
            row_count: self.plan.sample_size,
            block_size: 1,
            key_bit_count,
        }
    }

    /// Returns the radix of the two low digits together, and of the high digit.
    fn get_selector_radices(&self) -> [usize; 2] {
        [self.radices[0] * self.radices[1], self.radices[2]]
    }

    /// Returns two one-hot arrays `[draw][radix]`, with the radices of the selectors.
    pub fn compute_selectors(
        &self,
        builder: &mut Builder,
        contributors: &[Contributor],
    ) -> [NodeId; 2] {
        let [low, middle, high] =
            [0, 1, 2].map(|digit| self.combine_digits(builder, contributors, digit));
        let shape = MatrixShape {
            batch_count: self.plan.sample_size,
            row_count: self.radices[1],
            inner_count: 1,
            column_count: self.radices[0],
        };
        [builder.multiply_matrices(middle, low, shape), high]
    }

    /// Returns the stored selector with `index`.
    pub fn read_selector(&self, builder: &mut Builder, index: usize) -> NodeId {
        let length = self.plan.sample_size * self.get_selector_radices()[index];
        builder.read_bits(SELECTORS[index], length)
    }

    /// Returns the drawn keys `[draw][byte]`, from one plane per byte of all keys.
    pub fn draw_keys(
        &self,
        builder: &mut Builder,
        byte_planes: &[NodeId],
        selectors: [NodeId; 2],
    ) -> NodeId {
        let candidates = self.select_candidates(builder, byte_planes, selectors[0]);
        self.select_draws(builder, candidates, selectors[1])
    }

    /// Returns the number of keys in the result of [`Self::select_candidates`].
    pub fn count_candidates(&self) -> usize {
        self.plan.sample_size * self.radices[2]
    }

    /// The first half of [`Self::draw_keys`]. Returns the keys `[draw][high digit][byte]`.
    pub fn select_candidates(
        &self,
        builder: &mut Builder,
        byte_planes: &[NodeId],
        selector: NodeId,
    ) -> NodeId {
        let (row_count, key_size_bytes) = (builder.get_length(byte_planes[0]), byte_planes.len());
        let keys = builder.concatenate_values(byte_planes);
        let rows = builder.gather_strided(keys, 0, &[(row_count, 1), (key_size_bytes, row_count)]);
        let [low_radix, high_radix] = self.get_selector_radices();
        let padding =
            builder.create_constant(0, (low_radix * high_radix - row_count) * key_size_bytes);
        let rows = builder.concatenate_values(&[rows, padding]);
        let shape = MatrixShape {
            batch_count: 1,
            row_count: self.plan.sample_size,
            inner_count: low_radix,
            column_count: high_radix * key_size_bytes,
        };
        builder.multiply_matrices(selector, rows, shape)
    }

    /// The second half of [`Self::draw_keys`].
    pub fn select_draws(
        &self,
        builder: &mut Builder,
        candidates: NodeId,
        selector: NodeId,
    ) -> NodeId {
        let shape = MatrixShape {
            batch_count: self.plan.sample_size,
            row_count: 1,
            inner_count: self.radices[2],
            column_count: builder.get_length(candidates) / self.count_candidates(),
        };
        builder.multiply_matrices(selector, candidates, shape)
    }

    /// Stores the `key_bit_count` bits of the drawn keys `draws` in `variable`, and returns the results
    /// of all their pairs. `low_results` has those for the less significant key bits, if there are any.
    pub fn compare_draws(
        &self,
        builder: &mut Builder,
        draws: NodeId,
        key_bit_count: usize,
        variable: VariableId,
        low_results: Option<NodeId>,
    ) -> NodeId {
        let bits = builder.unpack_bytes(draws);
        builder.store_variable(variable, bits);
        let planes = self.get_table(key_bit_count).load_all_rows(builder, bits);
        let pairs = Partitions::list_all_pairs(self.plan.sample_size);
        compare_rows(builder, &planes, &pairs, low_results)
    }

    /// Combines the one-hot digits of `contributors` by a tree of subtractions modulo the radix.
    fn combine_digits(
        &self,
        builder: &mut Builder,
        contributors: &[Contributor],
        digit: usize,
    ) -> NodeId {
        let (draw_count, radix) = (self.plan.sample_size, self.radices[digit]);
        match *contributors {
            [Contributor::Key(subset)] => {
                let index = digit as u8;
                let vector = RandomVector::OneHotDigits { index, radix };
                return builder.read_subset_randomness(subset, vector, draw_count * radix);
            }
            [Contributor::Dealer(dealer)] => {
                let source = InputId::from_dealer(dealer, SAMPLE_PART);
                let digits = builder.read_input(source, self.offsets[digit], draw_count * radix);
                assert_one_hot(builder, digits, radix);
                return digits;
            }
            _ => {}
        }
        let (first, second) = contributors.split_at(contributors.len() / 2);
        let [left, right] =
            [first, second].map(|contributors| self.combine_digits(builder, contributors, digit));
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
