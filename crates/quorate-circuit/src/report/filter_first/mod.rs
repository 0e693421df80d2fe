//! The top k at a cost that barely grows with t. `docs/filter-first.md` describes the algorithm.
//!
//! The parties compare all rows with a secret pivot, and shuffle only those above it.

mod cells;
mod compaction;
mod conversion;
mod counter;
mod extension;
mod extraction;
mod integer_result;
mod pivot;
mod progress;
mod report;
mod shape;
#[allow(
    dead_code,
    unused_imports,
    reason = "no report compiles these stages yet"
)]
mod survivors;

use quorate_math::Field;

use self::conversion::Conversion;
pub(super) use self::conversion::get_bundle_mask;
use self::extraction::Extraction;
pub(crate) use self::progress::Progress;
use self::progress::{NextStep, PendingStage, Survivors};
pub(crate) use self::report::{DEALER_STAGE_COUNT, FilteredReport};
use self::shape::Filter;
pub(crate) use self::shape::{MAX_SHUFFLED_ROW_COUNT, Shape};
use super::digits::DigitTable;
use super::keys::{KeyTable, compare_rows, pack_keys};
use super::layout::Layout;
use super::parameters::{ReportParameters, TopKAlgorithm};
use super::query::Partitions;
use super::variables::{DIGITS, KEY_BITS, RESULT_MASK, VariableArray};
use crate::gadgets::{SumReader, sum_columns_modulo_prime};
use crate::stage::{NodeId, PRIME_BIT_COUNT, Stage, VariableId};
use crate::{Builder, Phase, ProgramContext, ProgramError};

/// Returns the number of dealers of the conversion mask.
pub(crate) fn count_dealers(threshold: usize) -> usize {
    Extraction::new(threshold).get_dealer_count()
}

/// What the stages of a selection depend on, besides the plan.
#[derive(Clone, Copy)]
pub(crate) struct Dimensions {
    pub shape: Shape,
    /// The *totals* that are ranked are from 0 to `2^total_bit_count - 1`.
    pub total_bit_count: usize,
    /// The index of the stage after the one that publishes the totals.
    pub first_stage_index: usize,
    /// Whether the top rows are converted back to the prime field.
    pub has_integer_result: bool,
}

impl Dimensions {
    /// Returns a report whose dealers draw the same bundles.
    pub fn get_bundle_parameters(&self) -> ReportParameters {
        ReportParameters {
            algorithm: TopKAlgorithm::FilterFirst,
            ..ReportParameters::new(self.shape.row_count + self.count_results(), 1)
        }
    }

    /// Returns the size of the output of [`FilterFirst::build_result_stage`].
    pub fn get_result_size_bytes(&self) -> usize {
        PRIME_BIT_COUNT * self.count_results().div_ceil(8)
    }

    /// Returns the number of integers that are converted back.
    fn count_results(&self) -> usize {
        2 * self.shape.top_count * usize::from(self.has_integer_result)
    }
}

/// The stages of one plan from its published totals to the top rows.
pub(crate) struct FilterFirst<'a> {
    dimensions: Dimensions,
    shape: Shape,
    context: &'a ProgramContext,
    /// The layout of the keys.
    layout: Layout,
}

impl<'a> FilterFirst<'a> {
    pub fn new(dimensions: Dimensions, context: &'a ProgramContext) -> Result<Self, ProgramError> {
        context.validate_banks()?;
        if context.phase != Phase::Whole {
            return Err(ProgramError::InvalidContext(format!(
                "phase is {:?}, expected Whole for FilterFirst",
                context.phase
            )));
        }
        let shape = dimensions.shape;
        Ok(Self {
            dimensions,
            shape,
            context,
            layout: Layout::new(&ReportParameters::new(shape.row_count, shape.row_count)),
        })
    }

    /// Publishes the masked `totals`, in the last stage of the prime field.
    pub fn publish_totals(
        &self,
        builder: &mut Builder,
        totals: NodeId,
    ) -> Result<(), ProgramError> {
        self.get_conversion()?.publish_totals(builder, totals);
        Ok(())
    }

    /// Builds the stages of the selection that usually follow the pending one, each at its largest size.
    pub fn predict_stages(&self, progress: &Progress) -> Result<Vec<Stage>, ProgramError> {
        let first = match progress {
            Progress::Unpublished => Some(NextStep::Convert),
            Progress::Pending(PendingStage(step)) => self.predict_successor(step),
            Progress::Selected(..) => None,
        };
        std::iter::successors(first, |step| self.predict_successor(step))
            .map(|step| self.compile_stage(&step))
            .collect()
    }

    /// Returns as many rows as will be selected.
    pub fn predict_rows(&self) -> Vec<u32> {
        (0..self.shape.top_count as u32).collect()
    }

    pub fn build_stage(&self, PendingStage(step): &PendingStage) -> Result<Stage, ProgramError> {
        self.compile_stage(step)
    }

    fn compile_stage(&self, step: &NextStep) -> Result<Stage, ProgramError> {
        let mut builder = Builder::new(Field::Binary);
        if self.dimensions.has_integer_result && !matches!(step, NextStep::Convert) {
            builder.retain_variable(RESULT_MASK);
        }
        match step {
            NextStep::Convert => self.convert_totals(&mut builder)?,
            NextStep::Resample(filter) => {
                let totals = self.retain_totals(&mut builder);
                draw_sample(&mut builder, filter, &totals);
            }
            NextStep::OrderSample(filter) => {
                let totals = self.retain_totals(&mut builder);
                filter.sample.reveal_order(&mut builder, totals.len());
                filter.compaction.counter.retain_masks(&mut builder);
            }
            NextStep::CountSurvivors {
                filter,
                pivot,
                products,
            } => {
                self.shape.shuffle.draw_cells(&mut builder);
                let totals = self.retain_totals(&mut builder);
                let flags = (filter.sample).flag_greater_rows(&mut builder, &totals, *pivot);
                filter.compaction.count_flags(&mut builder, flags, products);
            }
            NextStep::Shuffle { survivors, draws } => {
                let keys = self.compute_keys(&mut builder, survivors.as_ref());
                self.shape.shuffle.scatter_rows(&mut builder, keys, draws);
            }
            NextStep::Compare {
                step,
                partitions,
                previous,
            } => self.reveal_comparisons(&mut builder, *step, partitions, previous.as_ref()),
        }
        Ok(builder.compile_stage())
    }

    fn convert_totals(&self, builder: &mut Builder) -> Result<(), ProgramError> {
        let reader = match self.shape.filter {
            Some(_) => SumReader::NextLayer,
            None => SumReader::PlaneOpenings,
        };
        let (row_count, result_count) = (self.shape.row_count, self.dimensions.count_results());
        let columns = self.get_conversion()?.add_published_totals(builder);
        let [columns, result_mask] =
            [(0, row_count), (row_count, result_count)].map(|(start, count)| {
                let mut slice_plane = |&plane| builder.gather_strided(plane, start, &[(count, 1)]);
                Vec::from_iter(
                    columns
                        .iter()
                        .map(|column| Vec::from_iter(column.iter().map(&mut slice_plane))),
                )
            });
        if self.dimensions.has_integer_result {
            let mask = builder.concatenate_values(&result_mask.concat());
            builder.store_variable(RESULT_MASK, mask);
        }
        let totals =
            sum_columns_modulo_prime(builder, columns, self.dimensions.total_bit_count, reader);
        for (variable, &plane) in self.iter_total_variables().zip(&totals) {
            builder.store_variable(variable, plane);
        }
        match &self.shape.filter {
            Some(filter) => draw_sample(builder, filter, &totals),
            None => self.shape.shuffle.draw_cells(builder),
        }
        Ok(())
    }

    /// Returns the keys `[row][byte]` of the `survivors`, or else of all rows.
    fn compute_keys(&self, builder: &mut Builder, survivors: Option<&Survivors>) -> NodeId {
        let totals = self.read_totals(builder);
        if let Some(survivors) = survivors {
            let compaction = survivors.filter.compaction;
            let planes = pack_keys(builder, &self.layout, &totals, compaction.get_row_count());
            return compaction.compact_keys(
                builder,
                &planes,
                &survivors.products,
                &survivors.prefixes,
            );
        }
        let row_count = self.shape.row_count;
        let planes = pack_keys(builder, &self.layout, &totals, row_count);
        let keys = builder.concatenate_values(&planes);
        builder.gather_strided(keys, 0, &[(row_count, 1), (planes.len(), row_count)])
    }

    /// In a short list, the first stage stores one-hot digits, which save the second a round if it
    /// compares all pairs.
    fn reveal_comparisons(
        &self,
        builder: &mut Builder,
        step: usize,
        partitions: &Partitions,
        previous: Option<&Partitions>,
    ) {
        let has_digits = self.shape.is_short() && self.shape.get_planned_step_count() > 1;
        let first_partitions = match step {
            0 if has_digits => Some(partitions),
            1 if has_digits && partitions.is_sorting() => previous,
            _ => None,
        };
        let digit_table = first_partitions
            .and_then(|partitions| DigitTable::new(partitions, self.get_table().key_bit_count));
        let results = match digit_table {
            Some(table) if step > 0 => {
                let digits = builder.read_bits(DIGITS, table.get_length());
                table.compare_all_pairs(builder, digits, partitions)
            }
            _ => {
                let planes = self.load_rows(builder, &partitions.rows);
                if let Some(table) = digit_table {
                    let digits = table.compute_digits(builder, &planes);
                    builder.store_variable(DIGITS, digits);
                }
                compare_rows(builder, &planes, partitions, None)
            }
        };
        builder.reveal_value(results);
        builder.retain_variable(KEY_BITS[1]);
    }

    fn read_totals(&self, builder: &mut Builder) -> Vec<NodeId> {
        let read_plane = |variable| builder.read_bits(variable, self.shape.row_count);
        self.iter_total_variables().map(read_plane).collect()
    }

    /// Returns the bit planes of the totals, and keeps them for the next stage.
    fn retain_totals(&self, builder: &mut Builder) -> Vec<NodeId> {
        (self.iter_total_variables()).for_each(|variable| builder.retain_variable(variable));
        self.read_totals(builder)
    }

    fn get_conversion(&self) -> Result<Conversion<'_>, ProgramError> {
        Conversion::new(
            self.context,
            self.shape.row_count,
            self.dimensions.count_results(),
        )
    }

    fn iter_total_variables(&self) -> impl Iterator<Item = VariableId> + use<> {
        (0..self.dimensions.total_bit_count).map(|bit| VariableArray::TotalBits.get_id(bit))
    }

    /// Returns the shape of the shuffled keys.
    fn get_table(&self) -> KeyTable {
        (self.shape.shuffle)
            .get_table(self.layout.index_bit_count + self.dimensions.total_bit_count)
    }

    /// Returns the bit planes of the keys in the cells `rows`.
    fn load_rows(&self, builder: &mut Builder, rows: &[u32]) -> Vec<NodeId> {
        let table = self.get_table();
        let bits = builder.read_bits(KEY_BITS[1], table.get_length());
        table.load_rows(builder, bits, rows)
    }
}

fn draw_sample(builder: &mut Builder, filter: &Filter, totals: &[NodeId]) {
    filter.sample.draw_candidates(builder, totals);
    filter.compaction.counter.draw_masks(builder);
}
