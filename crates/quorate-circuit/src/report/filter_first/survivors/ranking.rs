//! Shuffles the survivors in one round, and compares them in two rounds per stage.

use rand::CryptoRng;
use zeroize::Zeroizing;

use super::pivots::{ComparisonPlan, SurvivorCounts};
use super::scatter::Scatter;
use crate::gadgets::pack_planes;
use crate::report::contributors::Contributor;
use crate::report::keys::{KeyTable, compare_rows};
use crate::report::namespace::Namespace;
use crate::report::pairs::{PairComparator, PairShape};
use crate::report::query::Partitions;
use crate::report::selection::list_set_bits;
use crate::report::variables::KEY_BITS;
use crate::stage::{NodeId, VariableId};
use crate::{Builder, InputPart};

/// The prepared masks are the bit planes of the mask of the shuffled keys.
const NAMESPACE: Namespace = Namespace::SURVIVORS.get_child(3);
/// The public bytes `[byte][cell]` of the masked keys.
const MASKED_KEYS: VariableId = NAMESPACE.get_variable(0);

/// A larger matrix takes longer to open than the round that it saves.
const MAX_DENSE_ROW_COUNT: usize = 3072;

/// The prepared tables of a shuffle and of the comparisons after it.
#[derive(Clone, Debug)]
pub(in crate::report) struct PreparedRanking {
    key_bit_count: usize,
    /// For the typical number of rows, and for the capacity if that is larger.
    scatters: Vec<Scatter>,
    plan: ComparisonPlan,
    comparator: PairComparator,
}

impl PreparedRanking {
    pub fn new(counts: SurvivorCounts, sorted_count: usize, key_bit_count: usize) -> Self {
        let is_dense = counts.typical <= MAX_DENSE_ROW_COUNT;
        let typical = Scatter::new(counts.typical, is_dense, 0, NAMESPACE.get_variable(1));
        let largest = (typical.get_capacity() < counts.capacity).then(|| {
            Scatter::new(
                counts.capacity,
                false,
                typical.layout.bit_count,
                NAMESPACE.get_variable(2),
            )
        });
        let plan = ComparisonPlan::new(counts, sorted_count);
        let shape = PairShape {
            key_count: typical.get_cell_count(),
            key_bit_count,
            has_low_results: false,
            batches: plan.batches.clone(),
        };
        Self {
            key_bit_count,
            scatters: [typical].into_iter().chain(largest).collect(),
            plan,
            comparator: PairComparator::new(shape, Namespace::SURVIVORS.get_child(4)),
        }
    }

    /// Returns the size of the variables of [`Self::prepare_tables`].
    pub fn get_size_bytes(&self) -> usize {
        let bit_count: usize = self.scatters.iter().map(Scatter::get_variable_length).sum();
        bit_count.div_ceil(8) + self.comparator.get_size_bytes()
    }

    /// Yields the part of a dealer's bundle that follows the conversion mask.
    pub fn iter_dealer_parts(&self) -> impl Iterator<Item = InputPart> {
        (self.scatters.last().into_iter()).map(|scatter| scatter.layout.get_part())
    }

    pub fn draw_dealer_part(&self, rng: &mut impl CryptoRng) -> Zeroizing<Vec<u8>> {
        let size_bytes = self
            .iter_dealer_parts()
            .map(|part| part.get_size_bytes())
            .sum();
        let mut part = Zeroizing::new(vec![0; size_bytes]);
        (self.scatters.iter()).for_each(|scatter| scatter.layout.draw_matrices(rng, &mut part));
        part
    }

    pub fn prepare_tables(&self, builder: &mut Builder, contributors: &[Contributor]) {
        (self.scatters.iter())
            .for_each(|scatter| scatter.prepare_permutation(builder, contributors));
        let mask_planes = self.read_mask_planes(builder, &self.scatters[0]);
        self.comparator.prepare_tables(builder, &mask_planes, None);
    }

    /// Keeps the variables of [`Self::prepare_tables`], in each stage before [`Self::shuffle_keys`].
    pub fn retain_tables(&self, builder: &mut Builder) {
        (self.scatters.iter()).for_each(|scatter| builder.retain_variable(scatter.variable));
        self.comparator.retain_tables(builder);
    }

    /// Moves the `keys` `[byte][row]` to secret cells, stores them, and reveals which cells are occupied.
    pub fn shuffle_keys(&self, builder: &mut Builder, keys: NodeId) {
        let row_count = builder.get_length(keys) / self.key_bit_count.div_ceil(8);
        let scatter = self.get_scatter(row_count);
        let [table, is_occupied] = scatter.scatter_rows(builder, keys, row_count);
        builder.reveal_value(is_occupied);
        let bits = builder.unpack_bytes(table);
        builder.store_variable(KEY_BITS, bits);

        let mask_planes = self.read_mask_planes(builder, scatter);
        let mask = pack_planes(builder, &mask_planes);
        let mask = builder.concatenate_values(&mask);
        let published = builder.publish_masked(table, mask);
        builder.store_published(MASKED_KEYS, published);
        match row_count <= self.scatters[0].get_capacity() {
            true => self.comparator.retain_digits(builder),
            false => self.comparator.store_digits(builder, &mask_planes),
        }
        self.comparator.retain_batches(builder, 0);
    }

    /// Returns the occupied cells, or `None` unless the `output` of [`Self::shuffle_keys`] has one per row.
    pub fn list_occupied_cells(&self, output: &[u8], row_count: usize) -> Option<Vec<u32>> {
        list_set_bits(output, self.get_table(row_count).row_count, row_count)
    }

    /// Returns the shape of the table in which [`Self::shuffle_keys`] stores `row_count` keys.
    pub fn get_table(&self, row_count: usize) -> KeyTable {
        let cell_count = self.get_scatter(row_count).get_cell_count();
        KeyTable {
            row_count: cell_count,
            block_size: cell_count,
            key_bit_count: self.key_bit_count,
        }
    }

    /// Returns the most comparisons of the zero-based comparison stage `step` among `row_count` rows.
    pub fn get_comparison_limit(&self, step: usize, row_count: usize) -> usize {
        self.plan.get_comparison_limit(step, row_count)
    }

    /// Returns partitions of the usual size for each comparison stage among `row_count` rows.
    pub fn predict_partitions(&self, row_count: usize) -> Vec<Partitions> {
        self.plan.predict_partitions(row_count)
    }

    /// Reveals the results of `partitions`, which are within [`Self::get_comparison_limit`].
    pub fn reveal_comparisons(
        &self,
        builder: &mut Builder,
        step: usize,
        row_count: usize,
        partitions: &Partitions,
    ) {
        let table = self.get_table(row_count);
        let results = if step < self.plan.batches.len() {
            let published = builder.read_published(MASKED_KEYS, table.get_length() / 8);
            self.comparator
                .compare_keys(builder, published, partitions, step)
        } else {
            let bits = builder.read_bits(KEY_BITS, table.get_length());
            let planes = table.load_rows(builder, bits, &partitions.rows);
            compare_rows(builder, &planes, partitions, None)
        };
        builder.reveal_value(results);
        builder.retain_variable(KEY_BITS);
        if step + 1 < self.plan.batches.len() && !partitions.is_sorting() {
            builder.retain_variable(MASKED_KEYS);
            self.comparator.retain_digits(builder);
            self.comparator.retain_batches(builder, step + 1);
        }
    }

    fn get_scatter(&self, row_count: usize) -> &Scatter {
        &self.scatters[usize::from(row_count > self.scatters[0].get_capacity())]
    }

    fn read_mask_planes(&self, builder: &mut Builder, scatter: &Scatter) -> Vec<NodeId> {
        let read_plane = |bit| NAMESPACE.read_mask_bits(builder, bit, scatter.get_cell_count());
        (0..self.key_bit_count).map(read_plane).collect()
    }
}
