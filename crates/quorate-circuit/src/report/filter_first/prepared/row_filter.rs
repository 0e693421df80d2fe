//! The three stages from published rows to the keys of their survivors, for a whole list or for one chunk.

use super::filter::PreparedFilter;
use super::source::{RowForm, RowSource};
use crate::Builder;
use crate::report::filter_first::pivot::Sample;
use crate::report::filter_first::survivors::{CountSetup, MaskedCounts, PreparedCompaction};
use crate::report::holders::ClearedBits;
use crate::report::selection::order_draws;
use crate::report::tuning::count_pairs;
use crate::stage::{NodeId, PRIME_BIT_COUNT};

/// The prepared bits per row of the flags.
const FLAG_TABLE_BIT_COUNT: usize = 64;

/// The gadgets between the publication and the shuffle.
pub(in crate::report::filter_first) struct RowFilter {
    rows: RowSource,
    sample: Sample,
    pivot_rank: usize,
    filter: PreparedFilter,
    pub compaction: PreparedCompaction,
}

impl RowFilter {
    /// The pivot is the draw of `sample` below `pivot_rank` others, and leaves up to `capacity` of `rows`.
    pub(super) fn new(
        rows: RowSource,
        (sample, pivot_rank): (Sample, usize),
        capacity: usize,
    ) -> Self {
        Self {
            rows,
            sample,
            pivot_rank,
            filter: PreparedFilter::new(rows.row_count, rows.bit_count, sample),
            compaction: PreparedCompaction::new(rows.row_count, capacity),
        }
    }

    /// Like [`Self::new`], for `row_count` totals of a report.
    pub fn for_totals(
        (row_count, cleared_bits): (usize, ClearedBits),
        pivot: (Sample, usize),
        capacity: usize,
    ) -> Self {
        let rows = RowSource {
            row_count,
            bit_count: PRIME_BIT_COUNT,
            form: RowForm::Totals(cleared_bits),
        };
        Self::new(rows, pivot, capacity)
    }

    /// Returns about the size of the variables of [`Self::prepare_tables`].
    pub fn estimate_size_bytes(&self) -> usize {
        (self.rows.count_table_bits() + FLAG_TABLE_BIT_COUNT) * self.rows.row_count.div_ceil(8)
            + self.filter.estimate_sample_bytes()
            + self.compaction.get_size_bytes()
    }

    /// Stores the tables. Totals have a conversion mask with the 62 planes `mask_bits`.
    pub fn prepare_tables(&self, builder: &mut Builder, mask_bits: &[NodeId]) {
        let indices = self.filter.prepare_tables(builder);
        self.rows.prepare_tables(builder, mask_bits, Some(&indices));
        self.compaction.prepare_tables(builder);
    }

    /// Keeps the variables of [`Self::prepare_tables`], in each stage before [`Self::order_sample`].
    pub fn retain_tables(&self, builder: &mut Builder) {
        self.rows.retain_tables(builder, Some(self.sample));
        self.filter.retain_tables(builder);
        self.compaction.retain_tables(builder);
    }

    /// Reveals the order of the sample, and the public randomness of the count.
    pub fn order_sample(&self, builder: &mut Builder) {
        self.compaction.reveal_setup(builder);
        self.compaction.retain_tables(builder);
        (self.filter).reveal_order(builder, |builder, indices| {
            self.rows.fetch_draws(builder, indices)
        });
    }

    /// Returns the sizes of the outputs of [`Self::order_sample`] and of [`Self::count_survivors`].
    pub fn get_output_sizes_bytes(&self) -> [usize; 2] {
        let [setup_bytes, counts_bytes] = self.compaction.get_output_sizes_bytes();
        let order_bytes = count_pairs(self.sample.draw_count).div_ceil(8);
        [setup_bytes + order_bytes, counts_bytes]
    }

    /// Returns the pivot and the randomness of the count, from the `output` of [`Self::order_sample`].
    pub fn parse_order(&self, output: &[u8]) -> Option<(usize, CountSetup)> {
        let (setup, order) = self.compaction.parse_setup(output)?;
        let draws = order_draws(self.sample.draw_count, order)?;
        Some((draws[self.pivot_rank], setup))
    }

    /// Reveals the masked counts of the rows above the draw `pivot`, in the stage after [`Self::order_sample`].
    pub fn count_survivors(&self, builder: &mut Builder, pivot: usize, setup: &CountSetup) {
        let complements = self.rows.compute_complements(builder);
        let flags = self.filter.flag_greater_rows(builder, &complements, pivot);
        self.compaction.count_flags(builder, flags, setup);
    }

    /// See [`PreparedCompaction::compact_keys`], which runs in the stage after [`Self::count_survivors`].
    pub fn compact_keys(
        &self,
        builder: &mut Builder,
        indices: (usize, usize),
        counts: &MaskedCounts,
    ) -> NodeId {
        let planes = self.rows.compute_planes(builder, true);
        (self.compaction).compact_keys(builder, &planes, indices, counts)
    }
}
