//! The stages with PRSS, whose preparation stores the products of the masks that the due job uses.
//!
//! Every value depends only on the inputs and on the preparation, so all attempts that share a preparation
//! publish the same values under its masks. A second pivot would break that, so it takes a new preparation.

mod draws;
mod filter;
mod flags;
mod indices;
mod rows;
mod shape;
mod tables;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use quorate_math::Field;

use self::filter::PreparedFilter;
use self::flags::GROUP_COUNT;
use self::rows::{DIGIT_BIT_COUNT, RowTables};
pub(super) use self::shape::PreparedShape;
use super::progress::{Interruption, SelectedRows, read_output, replay_selection};
use super::survivors::{
    CountSetup, MaskedCounts, PreparedCompaction, PreparedRanking, SurvivorCounts,
};
use super::{Dimensions, MAX_SHUFFLED_ROW_COUNT};
use crate::dealt_mask::DealtMask;
use crate::gadgets::reduce_summands;
use crate::report::contributors::{ContributedMask, Contributor, list_contributors};
use crate::report::query::Partitions;
use crate::report::selection::order_draws;
use crate::report::variables::{MASKED_SUM, RESULT_MASK};
use crate::stage::{NodeId, PRIME_BIT_COUNT};
use crate::{Builder, Phase, ProgramContext, ProgramError};

/// The prepared bits per row of [`RowTables`], and of the flags.
const ROW_TABLE_BIT_COUNT: usize = 302;
const FLAG_TABLE_BIT_COUNT: usize = 64;

/// A stage, with the public values that it depends on.
pub(super) enum PreparedStep {
    /// The preparation. It is a stage of the job only if that has no phases.
    Prepare,
    /// Converts the totals, and orders the sample or, without a filter, shuffles all rows.
    Convert,
    CountSurvivors {
        pivot: usize,
        setup: CountSetup,
    },
    ShuffleSurvivors(MaskedCounts),
    /// The zero-based comparison stage `step` among `row_count` shuffled rows.
    Compare {
        step: usize,
        row_count: usize,
        partitions: Partitions,
    },
}

/// The gadgets between the conversion and the shuffle.
struct FilterGadgets {
    filter: PreparedFilter,
    draw_count: usize,
    pivot_rank: usize,
    compaction: PreparedCompaction,
}

/// The gadgets of a selection, which depend only on the program.
pub(super) struct PreparedGadgets {
    dimensions: Dimensions,
    /// The number of bits of a total that are ranked.
    bit_count: usize,
    counts: SurvivorCounts,
    filter: Option<FilterGadgets>,
    pub ranking: PreparedRanking,
}

impl PreparedGadgets {
    pub fn new(dimensions: Dimensions) -> Result<Self, ProgramError> {
        let (row_count, top_count) = (dimensions.shape.row_count, dimensions.shape.top_count);
        let shape = PreparedShape::new(row_count, top_count).ok_or_else(|| {
            ProgramError::InvalidParameters(format!(
                "with PRSS, FilterFirst for top_count {top_count} of {row_count} rows would shuffle more than \
                 {MAX_SHUFFLED_ROW_COUNT} rows"
            ))
        })?;
        let digit_count =
            (dimensions.total_bit_count.div_ceil(DIGIT_BIT_COUNT)).max(GROUP_COUNT - 1);
        let bit_count = (digit_count * DIGIT_BIT_COUNT).min(PRIME_BIT_COUNT);
        let sorted_count = top_count * usize::from(dimensions.shape.is_sorted);
        Ok(Self {
            dimensions,
            bit_count,
            counts: shape.counts,
            filter: shape.filter.map(|(sample, pivot_rank)| FilterGadgets {
                filter: PreparedFilter::new(row_count, bit_count, sample),
                draw_count: sample.draw_count,
                pivot_rank,
                compaction: PreparedCompaction::new(row_count, shape.counts.capacity),
            }),
            ranking: PreparedRanking::new(
                shape.counts,
                sorted_count,
                dimensions.count_index_bits() + bit_count,
            ),
        })
    }

    /// Returns about the size of the result of the preparation.
    pub fn estimate_size_bytes(&self) -> usize {
        let plane_size_bytes = self.dimensions.shape.row_count.div_ceil(8);
        let filter_bytes = self.filter.as_ref().map_or(0, |gadgets| {
            FLAG_TABLE_BIT_COUNT * plane_size_bytes
                + gadgets.filter.estimate_sample_bytes()
                + gadgets.compaction.get_size_bytes()
        });
        ROW_TABLE_BIT_COUNT * plane_size_bytes + filter_bytes + self.ranking.get_size_bytes()
    }

    fn read_rows(&self, builder: &mut Builder) -> RowTables {
        RowTables::new(
            builder,
            self.dimensions.shape.row_count,
            self.bit_count,
            None,
        )
    }
}

/// The stages of one plan.
pub(super) struct PreparedStages {
    gadgets: PreparedGadgets,
    contributors: Vec<Contributor>,
    phase: Phase,
}

impl PreparedStages {
    pub fn new(dimensions: Dimensions, context: &ProgramContext) -> Result<Self, ProgramError> {
        Ok(Self {
            gadgets: PreparedGadgets::new(dimensions)?,
            contributors: list_contributors(context)?,
            phase: context.phase,
        })
    }

    /// Returns the conversion mask, which has the spare masks of the results after those of the rows.
    pub fn get_mask(&self) -> ContributedMask<'_> {
        ContributedMask {
            summand: DealtMask {
                length: self.gadgets.dimensions.get_mask_length(),
                first_part: 0,
            },
            contributors: &self.contributors,
        }
    }

    /// Keeps the variables of the preparation, in a stage before [`PreparedStep::Convert`].
    pub fn retain_tables(&self, builder: &mut Builder) {
        let gadgets = &self.gadgets;
        (gadgets.read_rows(&mut Builder::new(Field::Binary))).retain_variables(builder);
        gadgets.ranking.retain_tables(builder);
        if let Some(FilterGadgets {
            filter, compaction, ..
        }) = &gadgets.filter
        {
            filter.retain_tables(builder);
            compaction.retain_tables(builder);
        }
        if gadgets.dimensions.has_integer_result {
            builder.retain_variable(RESULT_MASK);
        }
    }

    /// Returns the number of stages from the publication of the totals to the end of the shuffle.
    pub fn count_fixed_stages(&self) -> usize {
        usize::from(self.phase == Phase::Whole) + 1 + 2 * usize::from(self.gadgets.filter.is_some())
    }

    /// Consumes the `outputs` of the selection's stages.
    pub fn replay_stages(
        &self,
        outputs: &mut &[Bytes],
    ) -> Result<SelectedRows, Interruption<PreparedStep>> {
        let PreparedGadgets {
            dimensions,
            ranking,
            ..
        } = &self.gadgets;
        if self.phase == Phase::Whole {
            read_output(outputs, || PreparedStep::Prepare)?;
        }
        let mut output = read_output(outputs, || PreparedStep::Convert)?;
        let mut row_count = dimensions.shape.row_count;
        if let Some(gadgets) = &self.gadgets.filter {
            let (setup, order) =
                (gadgets.compaction.parse_setup(output)).ok_or(Interruption::Inconsistent)?;
            let draws = order_draws(gadgets.draw_count, order).ok_or(Interruption::Inconsistent)?;
            output = read_output(outputs, || PreparedStep::CountSurvivors {
                pivot: draws[gadgets.pivot_rank],
                setup: setup.clone(),
            })?;
            let counts = (gadgets.compaction.parse_counts(setup, output))
                .ok_or(Interruption::Inconsistent)?;
            row_count = counts.get_total();
            if !(dimensions.shape.top_count..=self.gadgets.counts.capacity).contains(&row_count) {
                return Err(Interruption::UnusableSample(row_count));
            }
            output = read_output(outputs, || PreparedStep::ShuffleSurvivors(counts))?;
        }
        let cells =
            (ranking.list_occupied_cells(output, row_count)).ok_or(Interruption::Inconsistent)?;
        let rows = replay_selection(
            dimensions.shape,
            cells,
            outputs,
            |step| ranking.get_comparison_limit(step, row_count),
            |step, partitions, _| PreparedStep::Compare {
                step,
                row_count,
                partitions,
            },
        )?;
        Ok(SelectedRows {
            table: ranking.get_table(row_count),
            rows,
        })
    }

    /// Returns the steps of a run with the median number of survivors.
    pub fn list_typical_steps(&self) -> Vec<PreparedStep> {
        let row_count = self.gadgets.counts.median;
        let mut steps =
            Vec::from_iter((self.phase == Phase::Whole).then_some(PreparedStep::Prepare));
        steps.push(PreparedStep::Convert);
        if let Some(gadgets) = &self.gadgets.filter {
            let counts = gadgets.compaction.predict_counts(row_count);
            let setup = counts.setup.clone();
            steps.extend([
                PreparedStep::CountSurvivors { pivot: 0, setup },
                PreparedStep::ShuffleSurvivors(counts),
            ]);
        }
        let partitions = self
            .gadgets
            .ranking
            .predict_partitions(row_count)
            .into_iter()
            .enumerate();
        steps.extend(partitions.map(|(step, partitions)| PreparedStep::Compare {
            step,
            row_count,
            partitions,
        }));
        steps
    }

    /// Returns the table of the shuffled keys in the run of [`Self::list_typical_steps`].
    pub fn predict_table(&self) -> crate::report::keys::KeyTable {
        self.gadgets.ranking.get_table(self.gadgets.counts.median)
    }

    pub fn build_step(&self, builder: &mut Builder, step: &PreparedStep) {
        let PreparedGadgets {
            dimensions,
            ranking,
            filter,
            ..
        } = &self.gadgets;
        if dimensions.has_integer_result && !matches!(step, PreparedStep::Prepare) {
            builder.retain_variable(RESULT_MASK);
        }
        match (step, filter) {
            (PreparedStep::Prepare, _) => self.prepare_tables(builder),
            (
                PreparedStep::Compare {
                    step,
                    row_count,
                    partitions,
                },
                _,
            ) => ranking.reveal_comparisons(builder, *step, *row_count, partitions),
            (_, None) => self.shuffle_all_rows(builder),
            (PreparedStep::Convert, Some(gadgets)) => self.order_sample(builder, gadgets),
            (PreparedStep::CountSurvivors { pivot, setup }, Some(gadgets)) => {
                let rows = self.gadgets.read_rows(builder);
                let borrows = rows.read_borrows(builder);
                let complements =
                    rows.compute_complements(builder, &borrows, dimensions.cleared_bits);
                let flags = gadgets
                    .filter
                    .flag_greater_rows(builder, &complements, *pivot);
                gadgets.compaction.count_flags(builder, flags, setup);
                rows.retain_borrows(builder);
                builder.retain_variable(MASKED_SUM);
                ranking.retain_tables(builder);
            }
            (PreparedStep::ShuffleSurvivors(counts), Some(gadgets)) => {
                let rows = self.gadgets.read_rows(builder);
                let borrows = rows.read_borrows(builder);
                let totals = rows.compute_planes(builder, &borrows, dimensions.cleared_bits);
                let keys = gadgets.compaction.compact_keys(
                    builder,
                    &totals,
                    dimensions.count_index_bits(),
                    counts,
                );
                ranking.shuffle_keys(builder, keys);
            }
        }
    }

    fn prepare_tables(&self, builder: &mut Builder) {
        let PreparedGadgets {
            dimensions,
            bit_count,
            filter,
            ranking,
            ..
        } = &self.gadgets;
        let row_count = dimensions.shape.row_count;
        let summands = self.get_mask().read_summands(builder);
        let planes = reduce_summands(builder, summands);
        let [mask_bits, spare_bits] = [(0, row_count), (row_count, dimensions.count_results())]
            .map(|(start, count)| {
                Vec::from_iter(
                    planes
                        .iter()
                        .map(|&plane| builder.gather_strided(plane, start, &[(count, 1)])),
                )
            });
        RowTables::new(builder, row_count, *bit_count, Some(&mask_bits));
        ranking.prepare_tables(builder, &self.contributors);
        if let Some(gadgets) = filter {
            gadgets.filter.prepare_tables(builder, &mask_bits);
            gadgets.compaction.prepare_tables(builder);
        }
        if dimensions.has_integer_result {
            // Bit 61 has the weight 1 modulo the prime.
            let zero = builder.create_constant(0, dimensions.count_results());
            let columns = (0..PRIME_BIT_COUNT).flat_map(|bit| {
                [
                    spare_bits[bit],
                    spare_bits
                        .get(PRIME_BIT_COUNT + bit)
                        .copied()
                        .unwrap_or(zero),
                ]
            });
            let mask = builder.concatenate_values(&Vec::from_iter(columns));
            builder.store_variable(RESULT_MASK, mask);
        }
        if self.phase == Phase::Whole {
            builder.retain_variable(MASKED_SUM);
        }
    }

    /// The rows' borrows have the four rounds of the sample.
    fn order_sample(&self, builder: &mut Builder, gadgets: &FilterGadgets) {
        let rows = self.gadgets.read_rows(builder);
        let borrows = rows.publish_borrows(builder, 4);
        rows.store_borrows(builder, &borrows);
        builder.retain_variable(MASKED_SUM);
        gadgets.compaction.reveal_setup(builder);
        gadgets.compaction.retain_tables(builder);
        gadgets
            .filter
            .reveal_order(builder, self.gadgets.dimensions.cleared_bits);
        self.gadgets.ranking.retain_tables(builder);
    }

    fn shuffle_all_rows(&self, builder: &mut Builder) {
        let rows = self.gadgets.read_rows(builder);
        let borrows = rows.publish_borrows(builder, 3);
        let totals: Vec<NodeId> =
            rows.compute_planes(builder, &borrows, self.gadgets.dimensions.cleared_bits);
        let planes =
            self.gadgets
                .dimensions
                .pack_keys(builder, &totals, self.gadgets.counts.capacity);
        let keys = builder.concatenate_values(&planes);
        self.gadgets.ranking.shuffle_keys(builder, keys);
    }
}
