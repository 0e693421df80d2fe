//! The stages with PRSS, whose preparation stores the products of the masks that the due job uses.
//!
//! Every value depends only on the inputs and on the preparation, so all attempts that share a preparation
//! publish the same values under its masks. A second pivot would break that, so it takes a new preparation.

mod draws;
mod filter;
mod flags;
mod indices;
mod row_filter;
mod rows;
mod shape;
mod source;
mod stored_keys;
mod tables;
#[cfg(test)]
mod tests;

use bytes::Bytes;

use self::flags::GROUP_COUNT;
pub(super) use self::row_filter::RowFilter;
use self::rows::DIGIT_BIT_COUNT;
pub(super) use self::shape::{BLOCK_BIT_COUNT, PreparedShape, SAMPLE_SIZES, estimate_sample_cost};
use self::source::{RowForm, RowSource};
use super::progress::{Interruption, SelectedRows, read_output, replay_selection};
use super::survivors::{CountSetup, MaskedCounts, PreparedRanking, SurvivorCounts};
use super::{Dimensions, MAX_SHUFFLED_ROW_COUNT};
use crate::dealt_mask::DealtMask;
use crate::gadgets::reduce_summands;
use crate::report::contributors::{ContributedMask, Contributor, list_contributors};
use crate::report::query::Partitions;
use crate::report::variables::RESULT_MASK;
use crate::stage::{NodeId, PRIME_BIT_COUNT};
use crate::{Builder, Phase, ProgramContext, ProgramError};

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

/// The gadgets of a selection, which depend only on the program.
pub(super) struct PreparedGadgets {
    dimensions: Dimensions,
    rows: RowSource,
    counts: SurvivorCounts,
    filter: Option<RowFilter>,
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
        let (bit_count, form) = match dimensions.has_stored_keys {
            true => (dimensions.total_bit_count, RowForm::Keys),
            false => (
                (digit_count * DIGIT_BIT_COUNT).min(PRIME_BIT_COUNT),
                RowForm::Totals(dimensions.cleared_bits),
            ),
        };
        let rows = RowSource {
            row_count,
            bit_count,
            form,
        };
        let sorted_count = top_count * usize::from(dimensions.shape.is_sorted);
        Ok(Self {
            dimensions,
            rows,
            counts: shape.counts,
            filter: (shape.filter).map(|pivot| RowFilter::new(rows, pivot, shape.counts.capacity)),
            ranking: PreparedRanking::new(
                shape.counts,
                sorted_count,
                dimensions.count_index_bits() + bit_count,
            ),
        })
    }

    /// Returns about the size of the result of the preparation.
    pub fn estimate_size_bytes(&self) -> usize {
        let row_bytes = self.rows.count_table_bits() * self.rows.row_count.div_ceil(8);
        (self.filter.as_ref()).map_or(row_bytes, RowFilter::estimate_size_bytes)
            + self.ranking.get_size_bytes()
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

    /// Publishes the bytes `[byte][row]` of stored `keys`, in the last stage before the selection.
    pub fn publish_keys(&self, builder: &mut Builder, keys: NodeId) {
        self.gadgets.rows.get_keys().publish_keys(builder, keys);
    }

    /// Keeps the variables of the preparation, in a stage before [`PreparedStep::Convert`].
    pub fn retain_tables(&self, builder: &mut Builder) {
        let gadgets = &self.gadgets;
        match &gadgets.filter {
            Some(filter) => filter.retain_tables(builder),
            None => gadgets.rows.retain_tables(builder, None),
        }
        gadgets.ranking.retain_tables(builder);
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
            let (pivot, setup) = (gadgets.parse_order(output)).ok_or(Interruption::Inconsistent)?;
            output = read_output(outputs, || PreparedStep::CountSurvivors {
                pivot,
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
            (PreparedStep::Convert, Some(filter)) => {
                filter.order_sample(builder);
                ranking.retain_tables(builder);
            }
            (PreparedStep::CountSurvivors { pivot, setup }, Some(filter)) => {
                filter.count_survivors(builder, *pivot, setup);
                ranking.retain_tables(builder);
            }
            (PreparedStep::ShuffleSurvivors(counts), Some(filter)) => {
                let keys = filter.compact_keys(builder, (dimensions.count_index_bits(), 0), counts);
                ranking.shuffle_keys(builder, keys);
            }
        }
    }

    fn prepare_tables(&self, builder: &mut Builder) {
        let gadgets = &self.gadgets;
        let mask_bits = match gadgets.rows.form {
            RowForm::Totals(_) => self.prepare_conversion_mask(builder),
            RowForm::Keys => Vec::new(),
        };
        gadgets.ranking.prepare_tables(builder, &self.contributors);
        match &gadgets.filter {
            Some(filter) => filter.prepare_tables(builder, &mask_bits),
            None => gadgets.rows.prepare_tables(builder, &mask_bits, None),
        }
        if self.phase == Phase::Whole {
            gadgets.rows.retain_published_rows(builder);
        }
    }

    /// Returns the 62 planes of the rows' mask, and stores that of the results.
    fn prepare_conversion_mask(&self, builder: &mut Builder) -> Vec<NodeId> {
        let dimensions = &self.gadgets.dimensions;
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
        mask_bits
    }

    fn shuffle_all_rows(&self, builder: &mut Builder) {
        let gadgets = &self.gadgets;
        let totals = gadgets.rows.compute_planes(builder, false);
        let planes = (gadgets.dimensions).pack_keys(builder, &totals, gadgets.counts.capacity);
        let keys = builder.concatenate_values(&planes);
        gadgets.ranking.shuffle_keys(builder, keys);
    }
}
