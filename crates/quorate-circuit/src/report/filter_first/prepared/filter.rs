//! The filter with prepared gadgets: four rounds order the sample, and two compare all rows with one draw.

use quorate_math::Field;

use super::draws::DrawTables;
use super::flags::FlagTables;
use super::indices::DrawIndices;
use super::rows::{DIGIT_BIT_COUNT, RADIX};
use crate::Builder;
use crate::gadgets::{encode_one_hot, pack_planes};
use crate::report::filter_first::pivot::Sample;
use crate::report::namespace::Namespace;
use crate::report::pairs::{PairBatch, PairComparator, PairShape};
use crate::report::query::Partitions;
use crate::report::tuning::count_pairs;
use crate::stage::{NodeId, Translation, VariableId};

/// The one prepared mask is that of [`MASKED_DRAWS`].
const NAMESPACE: Namespace = Namespace::FILTER.get_child(5);
/// The published bits `[bit][draw]` of the drawn totals.
const MASKED_DRAWS: VariableId = NAMESPACE.get_variable(0);
/// The one-hot array `[value][digit][draw]` of their mask, with the digits of the rows.
const MASK_DIGITS: VariableId = NAMESPACE.get_variable(1);

/// The dimensions of a filter.
#[derive(Clone, Debug)]
pub(super) struct PreparedFilter {
    row_count: usize,
    /// The number of bits of a total.
    bit_count: usize,
    sample: Sample,
    comparator: PairComparator,
}

impl PreparedFilter {
    pub fn new(row_count: usize, bit_count: usize, sample: Sample) -> Self {
        let pair_count = count_pairs(sample.draw_count);
        let shape = PairShape {
            key_count: sample.draw_count,
            key_bit_count: bit_count,
            has_low_results: true,
            batches: vec![PairBatch {
                prepared_count: pair_count,
                capacity: pair_count,
            }],
        };
        Self {
            row_count,
            bit_count,
            sample,
            comparator: PairComparator::new(shape, Namespace::SAMPLE_PAIRS),
        }
    }

    /// Returns about the size of the variables that grow with the sample.
    pub fn estimate_sample_bytes(&self) -> usize {
        let bit_count = self.sample.get_block_size()
            + DrawTables::estimate_draw_bits(self.sample.get_block_count());
        self.sample.draw_count * bit_count / 8 + self.comparator.get_size_bytes()
    }

    /// Stores the tables, and returns the indices of the draws.
    pub fn prepare_tables(&self, builder: &mut Builder) -> DrawIndices {
        let indices = DrawIndices::new(builder, self.sample, true);
        FlagTables::new(builder, self.row_count, self.count_digits(), true);
        let mask = self.read_mask(builder);
        let (planes, low_results) = (
            self.split_planes(builder, mask),
            indices.compare_pairs(builder),
        );
        self.comparator
            .prepare_tables(builder, &planes, Some(low_results));
        let planes = self.split_digit_planes(builder, mask);
        let digits = encode_one_hot(builder, &planes);
        builder.store_variable(MASK_DIGITS, digits);
        indices
    }

    /// Keeps the variables of [`Self::prepare_tables`], in each stage before [`Self::reveal_order`].
    pub fn retain_tables(&self, builder: &mut Builder) {
        let mut unused = Builder::new(Field::Binary);
        let indices = DrawIndices::new(&mut unused, self.sample, false);
        self.comparator.retain_tables(builder);
        self.retain_flag_tables(builder, &indices);
    }

    /// Reveals the results of all pairs of draws, in the fourth round. `fetch_draws` returns their bits `[bit][draw]`.
    pub fn reveal_order(
        &self,
        builder: &mut Builder,
        fetch_draws: impl FnOnce(&mut Builder, &DrawIndices) -> NodeId,
    ) {
        let indices = DrawIndices::new(builder, self.sample, false);
        let totals = fetch_draws(builder, &indices);
        let mask = self.read_mask(builder);
        let published = builder.publish_masked(totals, mask);
        builder.store_published(MASKED_DRAWS, published);
        let planes = self.split_planes(builder, published);
        let bytes = pack_planes(builder, &planes);
        let bytes = builder.concatenate_values(&bytes);
        let pairs = Partitions::list_all_pairs(self.sample.draw_count);
        let results = self.comparator.compare_keys(builder, bytes, &pairs, 0);
        builder.reveal_value(results);
        self.retain_flag_tables(builder, &indices);
    }

    /// Returns whether each row ranks above the draw `pivot`, in the stage after [`Self::reveal_order`].
    /// `complements` has the monomials of the rows' complemented digits.
    pub fn flag_greater_rows(
        &self,
        builder: &mut Builder,
        complements: &[Vec<NodeId>],
        pivot: usize,
    ) -> NodeId {
        let (draw_count, digit_count) = (self.sample.draw_count, self.count_digits());
        let published = builder.read_published_plane(MASKED_DRAWS, self.bit_count * draw_count);
        let planes = self.split_digit_planes(builder, published);
        let offsets = pack_planes(builder, &planes)[0];
        let table = builder.read_bits(MASK_DIGITS, RADIX * digit_count * draw_count);
        let translation = Translation {
            bits: 0..DIGIT_BIT_COUNT,
            columns: (0..digit_count)
                .map(|digit| (digit * draw_count + pivot) as u32)
                .collect(),
        };
        let digits = builder.translate_columns(table, offsets, translation);
        let is_earlier = DrawIndices::new(builder, self.sample, false).flag_earlier_rows(
            builder,
            pivot,
            self.row_count,
        );
        FlagTables::new(builder, self.row_count, digit_count, false).flag_greater_rows(
            builder,
            complements,
            digits,
            is_earlier,
        )
    }

    fn retain_flag_tables(&self, builder: &mut Builder, indices: &DrawIndices) {
        let mut unused = Builder::new(Field::Binary);
        FlagTables::new(&mut unused, self.row_count, self.count_digits(), false)
            .retain_variables(builder);
        indices.retain_variables(builder);
        builder.retain_variable(MASK_DIGITS);
    }

    fn count_digits(&self) -> usize {
        self.bit_count.div_ceil(DIGIT_BIT_COUNT)
    }

    fn read_mask(&self, builder: &mut Builder) -> NodeId {
        NAMESPACE.read_mask_bits(builder, 0, self.bit_count * self.sample.draw_count)
    }

    /// Returns the planes of `bits`, an array `[bit][draw]`.
    fn split_planes(&self, builder: &mut Builder, bits: NodeId) -> Vec<NodeId> {
        let draw_count = self.sample.draw_count;
        (0..self.bit_count)
            .map(|bit| builder.gather_strided(bits, bit * draw_count, &[(draw_count, 1)]))
            .collect()
    }

    /// Returns the planes `[digit][draw]` of the digits of `bits`, an array `[bit][draw]`.
    fn split_digit_planes(&self, builder: &mut Builder, bits: NodeId) -> [NodeId; DIGIT_BIT_COUNT] {
        let (draw_count, stride) = (
            self.sample.draw_count,
            DIGIT_BIT_COUNT * self.sample.draw_count,
        );
        let padding = builder.create_constant(0, stride);
        let padded = builder.concatenate_values(&[bits, padding]);
        let axes = [(self.count_digits(), stride), (draw_count, 1)];
        std::array::from_fn(|bit| builder.gather_strided(padded, bit * draw_count, &axes))
    }
}
