//! Comparisons in two rounds, of keys that are published under prepared masks.
//!
//! The preparation stores the one-hot digits of each mask, so those of the keys are local. The first
//! round orders each digit of each pair by a matrix product, and publishes the results under the masks
//! of `chain`. The second round combines the digits.

mod chain;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use self::chain::{Chain, ChainMasks, DigitOrder, MaskTables};
pub use super::namespace::Namespace;
pub use super::query::Partitions;
use crate::Builder;
use crate::gadgets::{encode_one_hot, sum_prefixes};
use crate::integer::multiply_matrix;
use crate::stage::{NodeId, Translation};

const MAX_DIGIT_BIT_COUNT: usize = 10;

/// One prepared bit costs as much as this many multiplications in a matrix product.
const MULTIPLICATIONS_PER_BIT: usize = 256;

/// A bit that the due job opens costs as much as this many prepared ones.
const DUE_BIT_COST: usize = 2;

/// The masks of one call of [`PairComparator::compare_keys`].
#[derive(Clone, Copy, Debug)]
pub struct PairBatch {
    /// The number of pairs whose mask products are all prepared.
    pub prepared_count: usize,
    /// The most pairs. The due job opens most of the products of the others.
    pub capacity: usize,
}

/// The dimensions of a [`PairComparator`].
#[derive(Clone, Debug)]
pub struct PairShape {
    /// The number of masked keys.
    pub key_count: usize,
    /// The number of bits of a key, from 1 to 120.
    pub key_bit_count: usize,
    /// Whether the preparation supplies the result of each pair with equal keys. That needs one batch,
    /// which is prepared up to its capacity.
    pub has_low_results: bool,
    /// At most seven batches.
    pub batches: Vec<PairBatch>,
}

/// The prepared tables for comparisons among one list of keys.
#[derive(Clone, Debug)]
pub struct PairComparator {
    shape: PairShape,
    namespace: Namespace,
    chain: Chain,
}

impl PairComparator {
    /// Returns the comparator with the cheapest number of digits.
    pub fn new(shape: PairShape, namespace: Namespace) -> Self {
        let min_count = shape.key_bit_count.div_ceil(MAX_DIGIT_BIT_COUNT);
        let max_count = Chain::MAX_POSITION_COUNT - usize::from(shape.has_low_results);
        let create_candidate = |digit_count| Self {
            shape: shape.clone(),
            namespace,
            chain: Chain::new(digit_count, shape.has_low_results),
        };
        ((min_count..=max_count.min(shape.key_bit_count)).map(create_candidate))
            .min_by_key(Self::estimate_cost)
            .expect("key_bit_count is from 1 to 120")
    }

    /// Returns the size of the variables of [`Self::prepare_tables`].
    pub fn get_size_bytes(&self) -> usize {
        let product_count: usize = self
            .iter_masks(0)
            .map(|masks| masks.count_prepared_bits())
            .sum();
        (self.shape.key_count * self.count_digit_values() + product_count).div_ceil(8)
    }

    /// Stores the tables for keys whose masks have the bit planes `mask_planes`. `low_results` is in the
    /// order of the results of [`Self::compare_keys`].
    pub fn prepare_tables(
        &self,
        builder: &mut Builder,
        mask_planes: &[NodeId],
        low_results: Option<NodeId>,
    ) {
        self.store_digits(builder, mask_planes);
        for masks in self.iter_masks(0) {
            masks.prepare_products(builder, low_results);
        }
    }

    /// Stores the one-hot digits of masks with the bit planes `mask_planes`, of any length. They replace
    /// the prepared ones.
    pub fn store_digits(&self, builder: &mut Builder, mask_planes: &[NodeId]) {
        for (digit, bits) in self.iter_digits().enumerate() {
            let one_hot = encode_one_hot(builder, &mask_planes[bits]);
            builder.store_variable(self.get_digit_namespace().get_variable(digit), one_hot);
        }
    }

    /// Keeps all variables of [`Self::prepare_tables`] for the next stage.
    pub fn retain_tables(&self, builder: &mut Builder) {
        self.retain_digits(builder);
        self.retain_batches(builder, 0);
    }

    /// Keeps the one-hot digits for the next stage.
    pub fn retain_digits(&self, builder: &mut Builder) {
        for digit in 0..self.chain.digit_count {
            builder.retain_variable(self.get_digit_namespace().get_variable(digit));
        }
    }

    /// Keeps the mask products from `first_batch` on for the next stage.
    pub fn retain_batches(&self, builder: &mut Builder, first_batch: usize) {
        (self.iter_masks(first_batch)).for_each(|masks| masks.retain_products(builder));
    }

    /// Returns whether each pivot of `partitions` is greater than each row after it, in the third layer
    /// after `published`: the public array `[byte][key]` of the masked keys.
    ///
    /// There must be from one pair up to the capacity of `batch`, whose masks no other call may use.
    pub fn compare_keys(
        &self,
        builder: &mut Builder,
        published: NodeId,
        partitions: &Partitions,
        batch: usize,
    ) -> NodeId {
        let (cells, pair_count) = (CellLayout::new(partitions), partitions.count_comparisons());
        let [prepared, others] = self.get_batch_masks(batch);
        let prepared_count = pair_count.min(prepared.capacity);
        let parts = [
            prepared.read_tables(builder, prepared_count),
            others.read_tables(builder, pair_count - prepared_count),
        ];
        let tables = MaskTables::concatenate_parts(builder, parts);
        let spare_namespace = self.get_batch_namespace(batch).get_child(2);
        let orders = Vec::from_iter(self.iter_digits().enumerate().map(|(digit, bits)| {
            let masks = tables.digits[digit];
            let masks = [
                masks.is_greater,
                builder.add_values(&[masks.is_greater, masks.is_equal]),
                spare_namespace.read_mask_bits(builder, digit, cells.masks.len() - 2 * pair_count),
            ];
            let masks = builder.concatenate_values(&masks);
            let masks = builder.gather_list(masks, cells.masks.clone());
            let matrices = self.order_digit(builder, published, partitions, digit, bits);
            let mut start = 0;
            let matrices = Vec::from_iter(matrices.into_iter().map(|matrix| {
                let length = builder.get_length(matrix);
                let mask = builder.gather_strided(masks, start, &[(length, 1)]);
                start += length;
                builder.publish_masked(matrix, mask)
            }));
            let matrices = builder.concatenate_values(&matrices);
            let orders =
                (cells.orders.clone()).map(|indices| builder.gather_list(matrices, indices));
            let is_unequal = builder.add_values(&orders);
            DigitOrder {
                is_greater: orders[0],
                is_equal: builder.complement_bits(is_unequal),
            }
        }));
        self.chain.combine_orders(builder, &orders, &tables)
    }

    /// Returns the matrices of [`CellLayout`] for one `digit`, which has the `bits` of a key.
    fn order_digit(
        &self,
        builder: &mut Builder,
        published: NodeId,
        partitions: &Partitions,
        digit: usize,
        bits: Range<usize>,
    ) -> Vec<NodeId> {
        let key_count = builder.get_length(published) / self.shape.key_bit_count.div_ceil(8);
        let radix = 1 << bits.len();
        let variable = self.get_digit_namespace().get_variable(digit);
        let table = builder.read_bits(variable, radix * key_count);
        let order_bucket = |(range, pivot_count): &(Range<usize>, usize)| {
            let rows = &partitions.rows[range.clone()];
            let is_square = is_square_matrix(rows.len(), *pivot_count);
            let left_count = if is_square { rows.len() } else { *pivot_count };
            let mut translate_rows = |rows: &[u32]| {
                let translation = Translation {
                    bits: bits.clone(),
                    columns: rows.into(),
                };
                builder.translate_columns(table, published, translation)
            };
            let right = translate_rows(rows);
            let left = if is_square {
                right
            } else {
                translate_rows(&rows[..left_count])
            };
            let is_at_most = sum_prefixes(builder, left, left_count);
            let mut bounds = vec![builder.complement_bits(is_at_most)];
            bounds.extend((!is_square).then(|| builder.add_values(&[is_at_most, left])));
            let axes = [
                (bounds.len(), radix * left_count),
                (left_count, 1),
                (radix, left_count),
            ];
            let bounds = builder.concatenate_values(&bounds);
            let bounds = builder.gather_strided(bounds, 0, &axes);
            multiply_matrix(builder, bounds, radix, right)
        };
        partitions.buckets.iter().map(order_bucket).collect()
    }

    /// Yields the bits of each digit, the most significant digit first.
    fn iter_digits(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let (bit_count, digit_count) = (self.shape.key_bit_count, self.chain.digit_count);
        let get_start = move |digit: usize| digit * bit_count / digit_count;
        ((0..digit_count).rev()).map(move |digit| get_start(digit)..get_start(digit + 1))
    }

    fn count_digit_values(&self) -> usize {
        self.iter_digits().map(|bits| 1 << bits.len()).sum()
    }

    /// Returns the cost of the prepared pairs, in prepared bits.
    fn estimate_cost(&self) -> usize {
        let pair_count: usize = (self.shape.batches.iter())
            .map(|batch| batch.prepared_count)
            .sum();
        let cell_cost = DUE_BIT_COST * self.chain.digit_count
            + self.count_digit_values() / MULTIPLICATIONS_PER_BIT;
        8 * self.get_size_bytes() + 2 * pair_count * cell_cost
    }

    fn get_digit_namespace(&self) -> Namespace {
        self.namespace.get_child(0)
    }

    fn get_batch_namespace(&self, batch: usize) -> Namespace {
        self.namespace.get_child(1 + batch)
    }

    /// Returns the masks of the prepared pairs of `batch`, and those of the others.
    fn get_batch_masks(&self, batch: usize) -> [ChainMasks; 2] {
        let PairBatch {
            prepared_count,
            capacity,
        } = self.shape.batches[batch];
        [(0, prepared_count), (1, capacity - prepared_count)].map(|(index, capacity)| ChainMasks {
            chain: self.chain,
            namespace: self.get_batch_namespace(batch).get_child(index),
            capacity,
            has_all_products: index == 0,
        })
    }

    fn iter_masks(&self, first_batch: usize) -> impl Iterator<Item = ChainMasks> {
        (first_batch..self.shape.batches.len())
            .flat_map(|batch| self.get_batch_masks(batch))
            .filter(|masks| masks.capacity > 0)
    }
}

/// Where the pairs are in the concatenated matrices of one digit.
///
/// A bucket's matrix has one column per row. It holds whether each pivot is greater, and then whether
/// each is less. If that is larger than a square, it holds whether each row is greater.
struct CellLayout {
    /// The cell in which each pair's pivot is greater, and the one in which it is less.
    orders: [Arc<[u32]>; 2],
    /// For each cell, its index in the concatenation of `orders` and of the cells of no pair.
    masks: Arc<[u32]>,
}

impl CellLayout {
    fn new(partitions: &Partitions) -> Self {
        let (mut orders, mut start) = ([Vec::new(), Vec::new()], 0);
        for &(ref range, pivot_count) in &partitions.buckets {
            let (size, is_square) = (range.len(), is_square_matrix(range.len(), pivot_count));
            let locate_cell = |left: usize, right: usize| (start + left * size + right) as u32;
            for pivot in 0..pivot_count {
                orders[0].extend((pivot + 1..size).map(|row| locate_cell(pivot, row)));
                orders[1].extend((pivot + 1..size).map(|row| match is_square {
                    true => locate_cell(row, pivot),
                    false => locate_cell(pivot_count + pivot, row),
                }));
            }
            start += size * size.min(2 * pivot_count);
        }
        let mut masks = vec![u32::MAX; start];
        for (index, &cell) in (0..).zip(orders.iter().flatten()) {
            masks[cell as usize] = index;
        }
        let spare_cells = masks.iter_mut().filter(|index| **index == u32::MAX);
        for (index, mask) in (2 * orders[0].len() as u32..).zip(spare_cells) {
            *mask = index;
        }
        Self {
            orders: orders.map(Arc::from),
            masks: masks.into(),
        }
    }
}

fn is_square_matrix(row_count: usize, pivot_count: usize) -> bool {
    row_count <= 2 * pivot_count
}
