//! Moves the keys of secretly flagged rows to the front in one round, and reveals only their number.
//!
//! The rows are put in a public random order, and form groups with at most [`SLOT_COUNT`] flags. In the
//! first layer, each group sums its keys by slot. In the second, index `j` of the result takes slot
//! `j % SLOT_COUNT` of the group that has flag `j`.

use std::ops::Range;
use std::sync::Arc;

use quorate_math::MatrixShape;

use super::super::compaction::order_rows;
use super::counter::{CountSetup, FlagCounter, MaskedCounts};
use super::slots::{self, CODE_SIZE_BYTES, DECODER, MaskPowers, SLOT_COUNT};
use crate::Builder;
use crate::gadgets::{pack_planes, sum_prefixes};
use crate::integer::multiply_matrix;
use crate::report::namespace::Namespace;
use crate::stage::{NodeId, Term, VariableId};

/// With this mean, a group overflows with probability below 2^-52.3 by Chernoff's bound, and any group of
/// [`PreparedCompaction::MAX_CAPACITY`] flags with less than 2^-40.
const MEAN_FLAG_COUNT: usize = 12;

/// A group cannot make the count wrap around from one tested value to another.
const MAX_GROUP_SIZE: usize = 4096;

/// Bounds the transposed keys that are in memory at a time.
const CHUNK_ROW_COUNT: usize = 1 << 13;

/// The flags, in the public order.
const FLAGS: VariableId = Namespace::SURVIVORS.get_child(2).get_variable(0);

/// The dimensions of a compaction.
#[derive(Clone, Copy, Debug)]
pub(in crate::report) struct PreparedCompaction {
    counter: FlagCounter,
}

impl PreparedCompaction {
    /// The most flagged rows.
    pub const MAX_CAPACITY: usize = 60_000;

    /// Returns the compaction of up to `capacity` of `row_count` rows.
    pub fn new(row_count: usize, capacity: usize) -> Self {
        let counter = FlagCounter {
            length: row_count,
            test_stride: get_max_group_size(row_count, capacity),
        };
        Self { counter }
    }

    /// Returns the size of the variables of [`Self::prepare_tables`].
    pub fn get_size_bytes(&self) -> usize {
        self.counter.get_size_bytes() + CODE_SIZE_BYTES * self.counter.get_draw_count()
    }

    pub fn prepare_tables(&self, builder: &mut Builder) {
        let masks = self.counter.prepare_masks(builder);
        slots::prepare_powers(builder, masks);
    }

    /// Keeps the variables of [`Self::prepare_tables`], in each stage before [`Self::count_flags`].
    pub fn retain_tables(&self, builder: &mut Builder) {
        self.counter.retain_steps(builder);
        self.counter.retain_digits(builder);
        slots::retain_powers(builder);
    }

    /// Reveals randomness that depends on no input, in a stage of the due job before [`Self::count_flags`].
    pub fn reveal_setup(&self, builder: &mut Builder) {
        self.counter.reveal_setup(builder);
    }

    /// Returns the sizes of the outputs of [`Self::reveal_setup`] and of [`Self::count_flags`].
    pub fn get_output_sizes_bytes(&self) -> [usize; 2] {
        [self.counter.get_setup_size_bytes(), 2 * self.counter.length]
    }

    /// Parses the result of [`Self::reveal_setup`] at the start of `output`, and returns the rest too.
    pub fn parse_setup<'a>(&self, output: &'a [u8]) -> Option<(CountSetup, &'a [u8])> {
        let (setup, rest) = output.split_at_checked(self.counter.get_setup_size_bytes())?;
        Some((self.counter.parse_setup(setup)?, rest))
    }

    /// Reveals the masked prefix sums of `flags`, in the layer after them.
    pub fn count_flags(&self, builder: &mut Builder, flags: NodeId, setup: &CountSetup) {
        let flags = builder.gather_list(flags, order_rows(self.counter.length, setup.seed));
        builder.store_variable(FLAGS, flags);
        self.counter.reveal_counts(builder, flags, setup);
        self.counter.retain_digits(builder);
        slots::retain_powers(builder);
    }

    /// Parses the `output` of [`Self::count_flags`].
    pub fn parse_counts(&self, setup: CountSetup, output: &[u8]) -> Option<MaskedCounts> {
        self.counter.parse_counts(setup, output)
    }

    /// Returns revealed values of the right sizes, for `total` flags.
    pub fn predict_counts(&self, total: usize) -> MaskedCounts {
        self.counter.predict_counts(total)
    }

    /// Returns the flagged keys `[byte][row]` in layer 2 of the stage after [`Self::count_flags`]. A key is
    /// the bit planes `totals` above `index_bit_count` bits of the complemented row index, which starts at `first_index`.
    ///
    /// The total of `counts` must be from 1 to the capacity. If a group overflows, the check fails.
    pub fn compact_keys(
        &self,
        builder: &mut Builder,
        totals: &[NodeId],
        (index_bit_count, first_index): (usize, usize),
        counts: &MaskedCounts,
    ) -> NodeId {
        let FlagCounter {
            length,
            test_stride,
        } = self.counter;
        let group_size = get_max_group_size(length, counts.get_total()) / test_stride * test_stride;
        let group_count = length.div_ceil(group_size);
        let flags = [
            builder.read_bits(FLAGS, length),
            builder.create_constant(0, group_count * group_size - length),
        ];
        let order = order_rows(length, counts.setup.seed);
        let padding = std::iter::repeat_n(0, group_count * group_size - length);
        let order: Arc<[u32]> = order.iter().copied().chain(padding).collect();
        let rows = GroupedRows {
            totals: (totals
                .iter()
                .map(|&plane| builder.gather_list(plane, order.clone())))
            .collect(),
            index_bit_count,
            first_index: first_index as u32,
            counts,
            group_size,
            order,
            flags: builder.concatenate_values(&flags),
            powers: MaskPowers::read_variables(builder, self.counter.get_draw_count()),
        };
        let chunk_size = CHUNK_ROW_COUNT / group_size;
        let chunks = ((0..group_count).step_by(chunk_size))
            .map(|start| rows.sum_codes(builder, start..group_count.min(start + chunk_size)));
        let chunks = Vec::from_iter(chunks);
        let (sums, size_bytes) = (
            builder.concatenate_values(&chunks),
            rows.get_key_size_bytes(),
        );
        let axes = [
            (CODE_SIZE_BYTES, 8 * size_bytes),
            (8, 1),
            (size_bytes, 8),
            (group_count, CODE_SIZE_BYTES * 8 * size_bytes),
        ];
        let sums = builder.gather_strided(sums, 0, &axes);
        let decoder = builder.create_literal(DECODER.clone());
        // `[slot][byte][group]`.
        let cells = multiply_matrix(builder, decoder, 8 * CODE_SIZE_BYTES, sums);

        let period_count = (counts.get_total() + 1).div_ceil(SLOT_COUNT);
        let selector = self.select_groups(builder, counts, group_size, period_count);
        let shape = MatrixShape {
            batch_count: SLOT_COUNT,
            row_count: size_bytes,
            inner_count: group_count,
            column_count: period_count,
        };
        let keys = builder.multiply_matrices(cells, selector, shape);
        let axes = [
            (size_bytes, period_count),
            (period_count, 1),
            (SLOT_COUNT, size_bytes * period_count),
        ];
        let keys = builder.gather_strided(keys, 0, &axes);
        let axes = [
            (size_bytes, period_count * SLOT_COUNT),
            (counts.get_total(), 1),
        ];
        builder.gather_strided(keys, 0, &axes)
    }

    /// Returns the bits `[slot][group][period]`: whether the group has flag `period * SLOT_COUNT + slot`.
    /// Asserts that each group starts within `period_count` periods, and ends within one more.
    fn select_groups(
        &self,
        builder: &mut Builder,
        counts: &MaskedCounts,
        group_size: usize,
        period_count: usize,
    ) -> NodeId {
        let (group_count, index_count) = (
            self.counter.length.div_ceil(group_size),
            period_count * SLOT_COUNT,
        );
        let (boundaries, stride) = (
            (0..=group_count).map(|group| group * group_size),
            group_count + 1,
        );
        let is_prefix = (self.counter).test_prefixes(builder, counts, boundaries, index_count);
        let reaches_prefix = [
            sum_prefixes(builder, is_prefix, stride),
            builder.create_constant(1, SLOT_COUNT * stride + 1),
        ];
        let reaches_prefix = builder.concatenate_values(&reaches_prefix);

        let period_length = SLOT_COUNT * stride;
        let terms = Vec::from_iter((0..period_count).map(|period| {
            let [starts, ends] =
                [(is_prefix, 0), (reaches_prefix, period_length + 1)].map(|(bits, offset)| {
                    builder.gather_strided(
                        bits,
                        period * period_length + offset,
                        &[(period_length, 1)],
                    )
                });
            Term::Product(starts, ends)
        }));
        let fits = builder.sum_terms(period_length, terms);
        let fits = builder.sum_axis(fits, SLOT_COUNT, stride);
        let overflows = builder.complement_bits(fits);
        builder.assert_zero(overflows);

        let length = index_count * stride;
        let sides = [0, 1].map(|side| builder.gather_strided(reaches_prefix, side, &[(length, 1)]));
        let has_index = builder.add_values(&sides);
        let axes = [
            (SLOT_COUNT, stride),
            (group_count, 1),
            (period_count, SLOT_COUNT * stride),
        ];
        builder.gather_strided(has_index, 0, &axes)
    }
}

fn get_max_group_size(row_count: usize, flag_count: usize) -> usize {
    (MEAN_FLAG_COUNT * row_count / flag_count).clamp(SLOT_COUNT, MAX_GROUP_SIZE)
}

/// The operands of the first layer. Unflagged copies of row 0 fill the last group.
struct GroupedRows<'a> {
    /// The bit planes, in the public order.
    totals: Vec<NodeId>,
    index_bit_count: usize,
    first_index: u32,
    counts: &'a MaskedCounts,
    group_size: usize,
    order: Arc<[u32]>,
    flags: NodeId,
    powers: MaskPowers,
}

impl GroupedRows<'_> {
    fn get_key_size_bytes(&self) -> usize {
        (self.index_bit_count + self.totals.len()).div_ceil(8)
    }

    /// Returns the array `[group][code byte][key byte][code bit]`: the sum of the keys whose code has that bit.
    fn sum_codes(&self, builder: &mut Builder, groups: Range<usize>) -> NodeId {
        let (group_size, plane_count) = (self.group_size, 8 * self.get_key_size_bytes());
        let positions = groups.start * group_size..groups.end * group_size;
        let length = positions.len();
        let rows = &self.order[positions.clone()];
        // The planes `[bit][byte]`.
        let bits = (0..8).flat_map(|bit| (bit..plane_count).step_by(8));
        let planes = Vec::from_iter(bits.map(|bit| {
            match bit.checked_sub(self.index_bit_count) {
                None => builder.create_literal(
                    rows.iter()
                        .map(move |row| (!(self.first_index + row) >> bit & 1) as u8)
                        .collect(),
                ),
                Some(bit) if bit < self.totals.len() => {
                    builder.gather_strided(self.totals[bit], positions.start, &[(length, 1)])
                }
                Some(_) => builder.create_constant(0, length),
            }
        }));
        let keys = builder.concatenate_values(&planes);
        let keys = builder.gather_strided(keys, 0, &[(length, 1), (plane_count, length)]);
        let flags = builder.gather_strided(self.flags, positions.start, &[(length, 1)]);
        let codes = self
            .powers
            .encode_slots(builder, self.counts, positions, flags);
        let axes = [
            (groups.len(), group_size),
            (CODE_SIZE_BYTES, length),
            (group_size, 1),
        ];
        let codes = builder.gather_strided(codes, 0, &axes);
        let shape = MatrixShape {
            batch_count: groups.len(),
            row_count: CODE_SIZE_BYTES,
            inner_count: group_size,
            column_count: plane_count,
        };
        let sums = builder.multiply_matrices(codes, keys, shape);
        let bits = builder.unpack_bytes(sums);
        let axes = [
            (groups.len() * CODE_SIZE_BYTES, 8 * plane_count),
            (plane_count, 1),
        ];
        let planes = Vec::from_iter(
            (0..8).map(|bit| builder.gather_strided(bits, bit * plane_count, &axes)),
        );
        pack_planes(builder, &planes)[0]
    }
}
